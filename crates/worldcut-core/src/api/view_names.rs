//! The names under which components appear in views. A client merges the rows of equal names.

use std::collections::BTreeMap;

use super::output::format_event_name;

/// The type's path and the unique name of each visible or owner-only component, by its tag.
#[derive(Default)]
pub(crate) struct ViewNames(BTreeMap<u32, (&'static str, String)>);

impl ViewNames {
    /// Components whose names would be equal get their paths instead.
    ///
    /// # Panics
    /// If another component has `path`, as one from another version of a crate can.
    pub(super) fn add_component(&mut self, tag: u32, path: &'static str) {
        let (short_name, mut is_shared) = (format_event_name(path), false);
        for (&other_tag, (other_path, other_name)) in &mut self.0 {
            if other_tag != tag && format_event_name(other_path) == short_name {
                assert!(*other_path != path, "components {other_tag} and {tag} are both {path}");
                (*other_name, is_shared) = (String::from(*other_path), true);
            }
        }
        self.0.insert(tag, (path, String::from(if is_shared { path } else { &short_name })));
    }

    /// Adds a row of the engine itself. It has no path, so it changes the name of no component.
    pub(super) fn add_engine_row(&mut self, tag: u32, name: &str) {
        self.0.insert(tag, ("", name.into()));
    }

    pub(crate) fn get_name(&self, tag: u32) -> Option<&str> {
        self.0.get(&tag).map(|(_, name)| name.as_str())
    }
}
