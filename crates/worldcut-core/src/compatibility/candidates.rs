//! Collects from a stored type's values the encodings that may serve its tracer as samples.

use std::any::type_name;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use serde::Serialize;
use worldcut_protocol::codec;

use super::round_trip::{ChildVisitor, visit_children};

#[derive(Default)]
pub(super) struct Candidates {
    /// One value for each path within the type, by the path's hash. One for each Rust type would not
    /// do, because `deserialize_with` validates a single field.
    pub encodings: BTreeMap<u64, Vec<u8>>,
    /// The values that enclose the next child, innermost last.
    ancestors: Vec<Ancestor>,
}

struct Ancestor {
    type_name: &'static str,
    path_hash: u64,
    /// `path_hash`, extended by the variants that the value has.
    variant_hash: u64,
    child_count: usize,
    /// The number of children after which their paths repeat.
    period: usize,
}

fn extend_path(path_hash: u64, position: usize) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((path_hash, position))
}

impl Ancestor {
    fn new(type_name: &'static str, path_hash: u64) -> Self {
        Self { type_name, path_hash, variant_hash: path_hash, child_count: 0, period: usize::MAX }
    }
}

impl Candidates {
    pub(super) fn add_value<T: Serialize>(&mut self, value: &T) {
        self.ancestors = vec![Ancestor::new(type_name::<T>(), 0)];
        visit_children(value, self);
    }

    fn get_parent(&mut self) -> &mut Ancestor {
        self.ancestors.last_mut().expect("the stored value encloses every child")
    }
}

impl ChildVisitor for &mut Candidates {
    fn enter_child<T: Serialize + ?Sized>(&mut self, child: &T) {
        let parent = self.get_parent();
        let path_hash = extend_path(parent.variant_hash, parent.child_count % parent.period);
        parent.child_count += 1;
        // A recursive type repeats its first path, so the number of paths is bounded.
        let first = self.ancestors.iter().find(|ancestor| ancestor.type_name == type_name::<T>());
        let path_hash = first.map_or(path_hash, |ancestor| ancestor.path_hash);
        self.encodings.entry(path_hash).or_insert_with(|| codec::encode(child));
        self.ancestors.push(Ancestor::new(type_name::<T>(), path_hash));
    }

    fn leave_child(&mut self) {
        self.ancestors.pop();
    }

    fn visit_variant(&mut self, index: u32) {
        let parent = self.get_parent();
        parent.variant_hash = extend_path(parent.variant_hash, index as usize);
    }

    fn visit_collection(&mut self, period: usize) {
        self.get_parent().period = period;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, Clone)]
    struct Tree(u32, Vec<Tree>);

    #[test]
    fn the_candidates_grow_with_neither_the_length_nor_the_depth_of_a_value() {
        let [small, large] = [2, 5].map(|size| {
            let tree = (0..size).fold(Tree(0, Vec::new()), |tree, _| Tree(0, vec![tree; size]));
            let mut candidates = Candidates::default();
            candidates.add_value(&tree);
            candidates.encodings.len()
        });
        assert_eq!(large, small);
    }
}
