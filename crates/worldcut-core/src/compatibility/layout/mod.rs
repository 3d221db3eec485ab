//! The layout of a stored type: what each byte of its positional encoding means.
//!
//! Bytes often decode under another layout, as another value. So each shard records the layout of
//! every tag and version that it has run. [`Layout`] is part of the archive format.

#[cfg(test)]
mod tests;
mod tracer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::tracer::is_tracing_layout;

/// A longer tuple is an array, whose elements all have one type.
const MAX_TRACED_ELEMENT_COUNT: usize = 64;

/// Layouts by tag and version.
pub(crate) type Layouts = BTreeMap<(u32, u16), Layout>;

/// Encoded values, with which the tracer passes the elements that reject its own samples.
pub(crate) type Samples = BTreeSet<Vec<u8>>;

/// A graph of the types that a type contains, with itself at index 0. It omits the names of types,
/// and wrappers that add no bytes, such as `Box` and newtypes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout(Vec<Node>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Node {
    format: Format,
    /// The index in the graph of each field, variant or element.
    children: Vec<usize>,
}

/// What a `Deserialize` implementation requests from its deserializer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Format {
    /// The tracer cannot reach the value, because no sample passes an element before it.
    Unknown,
    Primitive(String),
    Option,
    Sequence,
    Map,
    Tuple(usize),
    Struct(Vec<String>),
    Enum(Vec<String>),
}

impl Layout {
    #[cfg(test)]
    fn trace_type<T: DeserializeOwned>() -> Self {
        Self::trace_with_samples::<T>(&mut Samples::new())
    }

    /// Removes those of `samples` that it does not need.
    pub(crate) fn trace_with_samples<T: DeserializeOwned>(samples: &mut Samples) -> Self {
        let (mut layout, mut search) = (Self(Vec::new()), tracer::Search::new(samples));
        layout.add_node(&mut |path| search.trace_path::<T>(path), &[], &mut BTreeMap::new());
        *samples = search.used_samples;
        layout
    }

    /// Returns whether the tracer has reached every value.
    pub(crate) fn is_complete(&self) -> bool {
        // An enum lists its aliases as variants, which no value has.
        let parents = self.0.iter().filter(|node| !matches!(node.format, Format::Enum(_)));
        parents
            .flat_map(|node| &node.children)
            .all(|child| self.0[*child].format != Format::Unknown)
    }

    /// Adds the value at `path` and its descendants, unless its type is in `indices`.
    fn add_node(
        &mut self,
        trace_path: &mut dyn FnMut(&[usize]) -> tracer::Request,
        path: &[usize],
        indices: &mut BTreeMap<tracer::Request, usize>,
    ) -> usize {
        let (request, index) = (trace_path(path), self.0.len());
        let format = request.format.clone();
        if request.visitor_name.is_some() {
            let first_index = *indices.entry(request).or_insert(index);
            if first_index != index {
                return first_index;
            }
        }
        let child_count = format.count_children();
        self.0.push(Node { format, children: Vec::new() });
        for position in 0..child_count {
            let child = self.add_node(trace_path, &[path, &[position]].concat(), indices);
            self.0[index].children.push(child);
        }
        index
    }

    /// Describes a difference through which `self` could misread bytes of the `stored` layout.
    /// With `is_strict`, that includes a value that only `stored` reaches.
    pub(crate) fn find_conflict(&self, stored: &Self, is_strict: bool) -> Option<String> {
        let mut visited = BTreeSet::new();
        let mut queue = VecDeque::from([(0, 0, "self".to_owned())]);
        while let Some((old_index, new_index, path)) = queue.pop_front() {
            if !visited.insert((old_index, new_index)) {
                continue;
            }
            let (old, new) = (&stored.0[old_index], &self.0[new_index]);
            let is_hidden = is_strict && new.format == Format::Unknown && old.format != new.format;
            if is_hidden || !old.format.is_compatible(&new.format) {
                return Some(format!("`{path}` was {} and is now {}", old.format, new.format));
            }
            for (position, children) in old.children.iter().zip(&new.children).enumerate() {
                let name = old.format.get_child_name(position);
                queue.push_back((*children.0, *children.1, format!("{path}.{name}")));
            }
        }
        None
    }
}

impl Format {
    fn count_children(&self) -> usize {
        match self {
            Self::Unknown | Self::Primitive(_) => 0,
            Self::Option | Self::Sequence => 1,
            Self::Map => 2,
            Self::Tuple(length) => MAX_TRACED_ELEMENT_COUNT.min(*length),
            Self::Struct(names) | Self::Enum(names) => names.len(),
        }
    }

    fn get_child_name(&self, position: usize) -> String {
        match self {
            Self::Struct(names) | Self::Enum(names) => names[position].clone(),
            Self::Map => ["key", "value"][position].into(),
            Self::Option => "Some".into(),
            Self::Sequence => "element".into(),
            _ => position.to_string(),
        }
    }

    fn is_compatible(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Unknown, _) | (_, Self::Unknown) => true,
            // A variant that was removed from the end fails to decode, so it is never misread.
            (Self::Enum(old), Self::Enum(new)) => old.starts_with(new) || new.starts_with(old),
            _ => self == other,
        }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unknown => write!(formatter, "unknown"),
            Self::Primitive(name) => write!(formatter, "{name}"),
            Self::Option => write!(formatter, "an option"),
            Self::Sequence => write!(formatter, "a sequence"),
            Self::Map => write!(formatter, "a map"),
            Self::Tuple(length) => write!(formatter, "a tuple or array of length {length}"),
            Self::Struct(names) => write!(formatter, "struct {{ {} }}", names.join(", ")),
            Self::Enum(names) => write!(formatter, "enum {{ {} }}", names.join(", ")),
        }
    }
}
