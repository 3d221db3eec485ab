//! The positional encoding of rows and messages: postcard. Metadata uses [`tagged`].

pub mod tagged;

use std::marker::PhantomData;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// Bytes that are not a valid encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {type_name}: {cause}")]
pub struct DecodeError {
    type_name: &'static str,
    cause: String,
}

impl DecodeError {
    #[cold]
    pub fn new<T>(cause: impl ToString) -> Self {
        Self { type_name: std::any::type_name::<T>(), cause: cause.to_string() }
    }
}

/// Appends the encoding of `value` to `buffer`.
///
/// # Panics
/// If the `Serialize` implementation of `T` fails, or has a sequence of unknown length.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(buffer)).expect("the type supports postcard");
}

/// Returns the encoding of `value`. See [`encode_into`].
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer
}

/// Decodes a value that fills `bytes` exactly.
#[inline]
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(DecodeError::new::<T>)
}

/// Decodes a value from the start of `bytes`, and advances `bytes` past it.
#[inline]
pub fn decode_next<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(DecodeError::new::<T>)?;
    *bytes = rest;
    Ok(value)
}

/// Appends slices with `memcpy`; postcard's `Extend` flavor copies them through an iterator.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();
    type PushError = std::convert::Infallible;
    type FinalizeError = std::convert::Infallible;

    #[inline]
    fn try_push(&mut self, byte: u8) -> Result<(), Self::PushError> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> Result<(), Self::PushError> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> Result<(), Self::FinalizeError> {
        Ok(())
    }
}

/// Decodes a sequence of `T`, or a map whose entries are `T`, and keeps nothing.
pub(crate) struct Skipped<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Skipped<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(PhantomData))
    }
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for Skipped<T> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Self, A::Error> {
        while sequence.next_element::<T>()?.is_some() {}
        Ok(self)
    }
}

/// A borrowed byte string. Serde would otherwise encode `&[u8]` one element at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Slice<'a>(pub &'a [u8]);

impl Serialize for Slice<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}
