//! Immutable byte strings that need no allocation when they are short.

use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{self, Slice};

/// The holes that shorter strings leave are not worth two atomic operations.
const MIN_SWAPPED_BYTES: usize = 256;

/// A byte string that is cheap to clone: up to `CAPACITY` bytes are copied, and more are shared.
#[derive(Clone, Debug)]
pub enum SmallBytes<const CAPACITY: usize> {
    Inline { length: u8, bytes: [u8; CAPACITY] },
    Shared(Arc<[u8]>),
}

impl<const CAPACITY: usize> SmallBytes<CAPACITY> {
    pub const EMPTY: Self = Self::Inline { length: 0, bytes: [0; CAPACITY] };

    /// Encodes `value`, using `scratch` as a temporary buffer.
    #[inline]
    pub fn encode(value: &impl Serialize, scratch: &mut Vec<u8>) -> Self {
        let mut bytes = [0; CAPACITY];
        if let Ok(encoded) = postcard::to_slice(value, &mut bytes) {
            return Self::Inline { length: encoded.len() as u8, bytes };
        }
        scratch.clear();
        codec::encode_into(value, scratch);
        Self::from(&scratch[..])
    }

    /// Encodes a long `value` of exactly `byte_count` bytes, with no temporary buffer.
    pub fn encode_in_place(value: &impl Serialize, byte_count: usize) -> Self {
        let mut bytes = Self::Shared(std::iter::repeat_n(0, byte_count).collect());
        let length = postcard::to_slice(value, bytes.make_mut()).ok().map(|it| it.len());
        assert_eq!(length, Some(byte_count), "`byte_count` must be the length of the encoding");
        bytes
    }

    /// Concatenates `parts`, using `scratch` as a temporary buffer.
    pub fn from_parts(parts: &[&[u8]], scratch: &mut Vec<u8>) -> Self {
        scratch.clear();
        parts.iter().for_each(|part| scratch.extend_from_slice(part));
        Self::from(&scratch[..])
    }

    /// Exchanges the memory of two long, unshared strings of one length. Each keeps its bytes.
    #[inline]
    pub fn swap_allocations(&mut self, other: &mut Self) {
        if let (Self::Shared(left), Self::Shared(right)) = (self, other)
            && left.len() == right.len()
            && left.len() >= MIN_SWAPPED_BYTES
            && let (Some(left_bytes), Some(right_bytes)) = (Arc::get_mut(left), Arc::get_mut(right))
        {
            left_bytes.swap_with_slice(right_bytes);
            std::mem::swap(left, right);
        }
    }

    /// Like an assignment of a clone. That would pass through the stack in overlapping pieces, and
    /// stall the processor when it reads them back.
    #[inline(always)]
    pub fn copy_from(&mut self, source: &Self) {
        match (self, source) {
            (
                Self::Inline { length, bytes },
                Self::Inline { length: new_length, bytes: new_bytes },
            ) => {
                *length = *new_length;
                bytes.copy_from_slice(new_bytes);
            }
            (target, _) => *target = source.clone(),
        }
    }

    /// Copies only an inline string.
    pub fn to_bytes(&self) -> Bytes {
        match self {
            Self::Inline { .. } => Bytes::copy_from_slice(self),
            Self::Shared(bytes) => Bytes::from_owner(bytes.clone()),
        }
    }

    /// Returns the bytes for writing, after copying them if they are shared.
    pub fn make_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Inline { length, bytes } => &mut bytes[..usize::from(*length)],
            Self::Shared(bytes) => Arc::make_mut(bytes),
        }
    }
}

impl<const CAPACITY: usize> From<&[u8]> for SmallBytes<CAPACITY> {
    fn from(source: &[u8]) -> Self {
        const { assert!(CAPACITY <= u8::MAX as usize) };
        if source.len() > CAPACITY {
            return Self::Shared(source.into());
        }
        let mut bytes = [0; CAPACITY];
        bytes[..source.len()].copy_from_slice(source);
        Self::Inline { length: source.len() as u8, bytes }
    }
}

impl<const CAPACITY: usize> Serialize for SmallBytes<CAPACITY> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Slice(self).serialize(serializer)
    }
}

impl<'de, const CAPACITY: usize> Deserialize<'de> for SmallBytes<CAPACITY> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from)
    }
}

impl<const CAPACITY: usize> Deref for SmallBytes<CAPACITY> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Self::Shared(bytes) => bytes,
        }
    }
}
