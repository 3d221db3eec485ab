//! One change to one row, and its encoding.
//!
//! The bytes are those that postcard would write. The codec is written out because stores decode
//! every change of the world three times, and Serde's was a fifth slower to merge (`journal/archive.md`).

use crate::codec::{DecodeError, Slice};
use crate::ids::ObjectId;
use crate::rows::RowKey;

const PUT: u64 = 0;
const REMOVE: u64 = 1;
const PATCH: u64 = 2;

/// One change to one row. The changes of a layer apply in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Serialize))]
pub struct Change<'a> {
    pub object: ObjectId,
    pub key: RowKey,
    pub operation: Operation<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Serialize))]
pub enum Operation<'a> {
    Put(Slice<'a>),
    /// Removing a row that does not exist has no effect.
    Remove,
    /// Overwrites part of a component's row, whose length does not change.
    Patch {
        offset: usize,
        bytes: Slice<'a>,
    },
}

impl<'a> Change<'a> {
    #[inline]
    pub(super) fn encode_into(&self, buffer: &mut Vec<u8>) {
        push_varint(buffer, self.object.0);
        push_varint(buffer, self.key.tag.into());
        push_varint(buffer, self.key.key);
        match self.operation {
            Operation::Put(value) => {
                push_varint(buffer, PUT);
                push_slice(buffer, value);
            }
            Operation::Remove => push_varint(buffer, REMOVE),
            Operation::Patch { offset, bytes } => {
                push_varint(buffer, PATCH);
                push_varint(buffer, offset as u64);
                push_slice(buffer, bytes);
            }
        }
    }

    /// Decodes a change from the start of `bytes`, and advances `bytes` past it.
    #[inline(always)]
    pub(super) fn decode_next(bytes: &mut &'a [u8]) -> Result<Self, DecodeError> {
        take_change(bytes).ok_or_else(|| DecodeError::new::<Self>("it is truncated or invalid"))
    }
}

#[inline]
fn push_varint(buffer: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        buffer.push(value as u8 | 0x80);
        value >>= 7;
    }
    buffer.push(value as u8);
}

#[inline]
fn push_slice(buffer: &mut Vec<u8>, Slice(bytes): Slice) {
    push_varint(buffer, bytes.len() as u64);
    buffer.extend_from_slice(bytes);
}

#[inline(always)]
fn take_change<'a>(bytes: &mut &'a [u8]) -> Option<Change<'a>> {
    let object = ObjectId(take_long_varint(bytes)?);
    let key = RowKey::new(take_varint(bytes)?.try_into().ok()?, take_long_varint(bytes)?);
    let operation = match take_varint(bytes)? {
        PUT => Operation::Put(take_slice(bytes)?),
        REMOVE => Operation::Remove,
        PATCH => {
            let offset = take_varint(bytes)?.try_into().ok()?;
            Operation::Patch { offset, bytes: take_slice(bytes)? }
        }
        _ => return None,
    };
    Some(Change { object, key, operation })
}

#[inline(always)]
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return (shift < u64::BITS - 1 || byte <= 1).then_some(value);
        }
    }
    None
}

/// Like [`take_varint`], but up to eight bytes take no branch that depends on their number.
#[inline(always)]
fn take_long_varint(bytes: &mut &[u8]) -> Option<u64> {
    let word = bytes.first_chunk().map_or(u64::MAX, |chunk| u64::from_le_bytes(*chunk));
    let end_marks = !word & 0x8080_8080_8080_8080;
    if end_marks == 0 {
        return take_varint(bytes);
    }
    *bytes = &bytes[end_marks.trailing_zeros() as usize / 8 + 1..];
    // Each step joins adjacent groups of bits: 7 to 14, 28 and 56.
    let groups = word & (end_marks ^ (end_marks - 1));
    let groups = groups & 0x007f_007f_007f_007f | (groups & 0x7f00_7f00_7f00_7f00) >> 1;
    let groups = groups & 0x0000_3fff_0000_3fff | (groups & 0x3fff_0000_3fff_0000) >> 2;
    Some(groups & 0x0fff_ffff | groups >> 32 << 28)
}

#[inline(always)]
fn take_slice<'a>(bytes: &mut &'a [u8]) -> Option<Slice<'a>> {
    let length: usize = take_varint(bytes)?.try_into().ok()?;
    bytes.split_off(..length).map(Slice)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn the_encoding_is_that_of_postcard_and_no_prefix_of_it_decodes() {
        let numbers = (0..u64::BITS).flat_map(|shift| [1 << shift, u64::MAX >> shift]).chain([0]);
        for number in numbers {
            let value = vec![7; number as usize % 300];
            let patch = Operation::Patch { offset: number as usize, bytes: Slice(&value) };
            for operation in [Operation::Put(Slice(&value)), Operation::Remove, patch] {
                let key = RowKey::new(number as u32, !number);
                let change = Change { object: ObjectId(number), key, operation };
                let mut bytes = Vec::new();
                change.encode_into(&mut bytes);
                assert_eq!(bytes, codec::encode(&change));
                assert_eq!(Change::decode_next(&mut &bytes[..]), Ok(change));
                assert!((0..bytes.len()).all(|end| take_change(&mut &bytes[..end]).is_none()));
            }
        }
    }

    #[test]
    fn a_number_out_of_range_or_an_unknown_operation_is_refused() {
        let long_id = [&[0xff; 9][..], &[2, 0, 0, 1]].concat();
        let long_tag = [0, 0xff, 0xff, 0xff, 0xff, 0x10, 0, 1];
        for bytes in [&long_id[..], &long_tag, &[0, 0, 0, 3], &[0x80; 20]] {
            assert_eq!(take_change(&mut &bytes[..]), None, "{bytes:?}");
        }
    }
}
