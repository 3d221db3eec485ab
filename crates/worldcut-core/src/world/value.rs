//! The bytes of a row.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{self, Slice};

const INLINE_CAPACITY: usize = 22;

/// An immutable byte string that is cheap to clone, so that the table, the journal and a
/// background writer can hold the same row. Balances and most items need no allocation.
#[derive(Clone, Debug)]
pub(crate) enum Value {
    Inline { length: u8, bytes: [u8; INLINE_CAPACITY] },
    Shared(Arc<[u8]>),
}

impl Value {
    /// Encodes `value`, using `scratch` as a temporary buffer.
    pub fn encode(value: &impl Serialize, scratch: &mut Vec<u8>) -> Self {
        scratch.clear();
        codec::encode_into(value, scratch);
        Self::from(&scratch[..])
    }

    /// Concatenates `parts`, using `scratch` as a temporary buffer.
    pub fn from_parts(parts: &[&[u8]], scratch: &mut Vec<u8>) -> Self {
        scratch.clear();
        parts.iter().for_each(|part| scratch.extend_from_slice(part));
        Self::from(&scratch[..])
    }

    /// Returns the bytes for writing, after copying them if they are shared.
    pub fn make_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Inline { length, bytes } => &mut bytes[..usize::from(*length)],
            Self::Shared(bytes) => Arc::make_mut(bytes),
        }
    }
}

impl From<&[u8]> for Value {
    fn from(source: &[u8]) -> Self {
        if source.len() > INLINE_CAPACITY {
            return Self::Shared(source.into());
        }
        let mut bytes = [0; INLINE_CAPACITY];
        bytes[..source.len()].copy_from_slice(source);
        Self::Inline { length: source.len() as u8, bytes }
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Slice(self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from)
    }
}

impl Deref for Value {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Self::Shared(bytes) => bytes,
        }
    }
}
