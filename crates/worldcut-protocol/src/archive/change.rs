//! One change to one row, and its encoding.
//!
//! The bytes are those that postcard would write. The codec is written out because stores decode
//! every change of the world three times, and Serde's was a fifth slower to merge
//! (`journal/decisions/archive.md`).

use crate::codec::{DecodeError, Slice};
use crate::columns::{Column, Word};
use crate::ids::{MAX_SHARD_COUNT, ObjectId, ShardId, pack_unique_id};
use crate::rows::RowKey;
use crate::varint::{
    push_long_varint, push_slice, push_varint, take_long_varint, take_slice, take_varint,
};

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
    pub fn encode_into(&self, buffer: &mut Vec<u8>) {
        push_long_varint(buffer, self.object.0);
        push_varint(buffer, self.key.tag.into());
        push_varint(buffer, self.key.key);
        match self.operation {
            Operation::Put(value) => {
                push_varint(buffer, PUT);
                push_slice(buffer, value.0);
            }
            Operation::Remove => push_varint(buffer, REMOVE),
            Operation::Patch { offset, bytes } => {
                push_varint(buffer, PATCH);
                push_varint(buffer, offset as u64);
                push_slice(buffer, bytes.0);
            }
        }
    }

    /// Decodes a change from the start of `bytes`, and advances `bytes` past it.
    #[inline(always)]
    pub fn decode_next(bytes: &mut &'a [u8]) -> Result<Self, DecodeError> {
        take_change(bytes).ok_or_else(build_decode_error)
    }

    /// Like [`Self::decode_next`], for the output of [`push_column_change`].
    #[inline(always)]
    pub(super) fn decode_next_in_column(
        column: Column,
        shard: ShardId,
        bytes: &mut &'a [u8],
    ) -> Result<Self, DecodeError> {
        take_column_change(column, shard, bytes).ok_or_else(build_decode_error)
    }
}

fn build_decode_error() -> DecodeError {
    DecodeError::new::<Change>("it is truncated or invalid")
}

/// Appends a change to `column` in `shard`. An object's home is left out if it is `shard`.
#[inline]
pub(super) fn push_column_change(
    buffer: &mut Vec<u8>,
    column: Column,
    shard: ShardId,
    object: ObjectId,
    word: Word,
) {
    let (serial, home) = (object.0 / MAX_SHARD_COUNT as u64, object.get_home());
    push_long_varint(buffer, serial << 1 | u64::from(home != shard));
    if home != shard {
        push_varint(buffer, home.0.into());
    }
    column.push_word(buffer, word);
}

#[inline(always)]
fn take_column_change<'a>(
    column: Column,
    shard: ShardId,
    bytes: &mut &'a [u8],
) -> Option<Change<'a>> {
    let packed_serial = take_long_varint(bytes)?;
    let home = match packed_serial & 1 {
        0 => shard,
        _ => ShardId(take_varint(bytes).filter(|home| *home < MAX_SHARD_COUNT as u64)? as u16),
    };
    let (object, row) = (ObjectId(pack_unique_id(home, packed_serial >> 1)?), *bytes);
    let operation = match column.take_word(bytes)? {
        Word::ABSENT => Operation::Remove,
        _ => Operation::Put(Slice(&row[..row.len() - bytes.len()])),
    };
    Some(Change { object, key: column.get_key(), operation })
}

#[inline(always)]
fn take_change<'a>(bytes: &mut &'a [u8]) -> Option<Change<'a>> {
    let object = ObjectId(take_long_varint(bytes)?);
    let key = RowKey::new(take_varint(bytes)?.try_into().ok()?, take_long_varint(bytes)?);
    let operation = match take_varint(bytes)? {
        PUT => Operation::Put(Slice(take_slice(bytes)?)),
        REMOVE => Operation::Remove,
        PATCH => {
            let offset = take_varint(bytes)?.try_into().ok()?;
            Operation::Patch { offset, bytes: Slice(take_slice(bytes)?) }
        }
        _ => return None,
    };
    Some(Change { object, key, operation })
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
