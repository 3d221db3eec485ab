//! Reads only the indexed fields of an encoded [`Record`](super::Record), and validates the others.
//!
//! Three stores each read every record twice, which with serde was half of the transfer log's CPU time
//! (`journal/decisions/store-cost.md`). A test checks that both decoders accept the same inputs.

use super::{Entry, Key, Record};
use crate::codec::DecodeError;
use crate::ids::{ItemId, ObjectId};
use crate::varint::{take_long_varint, take_slice, take_varint};

/// The fields of a record by which the transfer log indexes and expires it.
pub struct RecordKeys<'a> {
    object: ObjectId,
    pub unix_time_ms: u64,
    /// The encoded ids, without their count.
    items: &'a [u8],
}

impl<'a> RecordKeys<'a> {
    /// Decodes the [`Record`] at the start of `bytes`, and advances `bytes` past it.
    pub fn decode_record(bytes: &mut &'a [u8]) -> Result<Self, DecodeError> {
        take_record(bytes).ok_or_else(|| DecodeError::new::<Record>("a field is invalid"))
    }

    /// Like [`Self::decode_record`], for an [`Entry`].
    pub fn decode_entry(bytes: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let header = take_long_varint(bytes).and_then(|_history| skip_record_id(bytes));
        header.ok_or_else(|| DecodeError::new::<Entry>("the history or the id is invalid"))?;
        Self::decode_record(bytes)
    }

    /// Returns the keys of [`Record::list_keys`].
    pub fn list_keys(&self) -> impl Iterator<Item = Key> {
        let mut items = self.items;
        let ids = std::iter::from_fn(move || take_varint(&mut items));
        ids.map(|id| Key::Item(ItemId(id))).chain([Key::Object(self.object)])
    }
}

#[inline]
fn take_record<'a>(bytes: &mut &'a [u8]) -> Option<RecordKeys<'a>> {
    let object = ObjectId(take_long_varint(bytes)?);
    skip_movement(bytes)?;
    let unix_time_ms = take_long_varint(bytes)?;
    skip_string(bytes)?;
    skip_cause(bytes)?;
    skip_string(bytes)?;
    for _ in 0..take_varint(bytes)? {
        take_narrow_varint::<u16>(bytes)?;
        take_long_varint(bytes)?;
    }
    let item_count = take_varint(bytes)?;
    let items = *bytes;
    skip_varints(bytes, item_count)?;
    Some(RecordKeys { object, unix_time_ms, items: &items[..items.len() - bytes.len()] })
}

/// Decodes an integer of type `T`, whose encoding may be no longer than that of its maximum.
#[inline(always)]
fn take_narrow_varint<T: TryFrom<u64>>(bytes: &mut &[u8]) -> Option<T> {
    let min_rest_length = bytes.len().saturating_sub((8 * size_of::<T>()).div_ceil(7));
    take_varint(bytes).filter(|_| bytes.len() >= min_rest_length)?.try_into().ok()
}

#[inline(always)]
fn skip_varints(bytes: &mut &[u8], count: u64) -> Option<()> {
    (0..count).try_for_each(|_| take_long_varint(bytes).map(drop))
}

#[inline(always)]
fn skip_string(bytes: &mut &[u8]) -> Option<()> {
    take_slice(bytes).filter(|text| text.is_ascii() || str::from_utf8(text).is_ok()).map(drop)
}

#[inline(always)]
fn skip_record_id(bytes: &mut &[u8]) -> Option<()> {
    take_long_varint(bytes)?;
    take_narrow_varint::<u16>(bytes)?;
    take_narrow_varint::<u32>(bytes).map(drop)
}

/// Decodes the tag of an `Option`, and returns whether a value follows.
#[inline(always)]
fn take_option_tag(bytes: &mut &[u8]) -> Option<bool> {
    bytes.split_off_first().filter(|tag| **tag <= 1).map(|tag| *tag == 1)
}

#[inline(always)]
fn skip_movement(bytes: &mut &[u8]) -> Option<()> {
    const CARRIER_COUNT: u32 = 4;
    match take_narrow_varint::<u32>(bytes)? {
        // `Send`
        0 => {
            skip_record_id(bytes)?;
            if take_option_tag(bytes)? {
                take_long_varint(bytes)?;
            }
        }
        // `Receive`
        1 => {
            if take_option_tag(bytes)? {
                skip_record_id(bytes)?;
                take_long_varint(bytes)?;
            }
        }
        // `Mint` and `Destroy`
        2 | 3 => return take_narrow_varint::<u16>(bytes).map(drop),
        _ => return None,
    }
    (take_narrow_varint::<u32>(bytes)? < CARRIER_COUNT).then_some(())
}

#[inline(always)]
fn skip_cause(bytes: &mut &[u8]) -> Option<()> {
    match take_narrow_varint::<u32>(bytes)? {
        // `Engine`, `Genesis`, `Tick` and `Timer`
        0..=3 => Some(()),
        // `Action`, whose principal is a `Player`, a `Service` or an `Operator`
        4 => {
            take_long_varint(bytes)?;
            match take_narrow_varint::<u32>(bytes)? {
                0 | 2 => {}
                1 => _ = take_narrow_varint::<u32>(bytes)?,
                _ => return None,
            }
            skip_varints(bytes, 2)
        }
        // `Input` and `Command`
        5 | 6 => skip_varints(bytes, 1),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64;

    use super::super::{Carrier, Cause, Movement, RecordId};
    use super::*;
    use crate::codec;
    use crate::ids::{Currency, ShardId};
    use crate::lineage::HistoryId;
    use crate::protocol::session::Principal;

    /// Returns an integer whose number of significant bits is uniform.
    fn generate_integer(rng: &mut Pcg64) -> u64 {
        rng.random::<u64>() >> rng.random_range(0..u64::BITS)
    }

    fn generate_entry(rng: &mut Pcg64) -> Entry<'static> {
        let [a, b, c, d, e, f] = std::array::from_fn(|_| generate_integer(rng));
        let id = RecordId { epoch: a, shard: ShardId(b as u16), index: c as u32 };
        let (actor, reason) = (ObjectId(d), e as u16);
        let carriers = [Carrier::Request, Carrier::Reply, Carrier::Credit, Carrier::Refund];
        let (carrier, is_some) = (carriers[rng.random_range(0..4)], rng.random::<bool>());
        let movements = [
            Movement::Send { transfer: id, receiver: is_some.then_some(actor), carrier },
            Movement::Receive { source: is_some.then_some((id, actor)), carrier },
            Movement::Mint { reason },
            Movement::Destroy { reason },
        ];
        let principals = [Principal::Player, Principal::Service(f as u32), Principal::Operator];
        let actions =
            principals.map(|principal| Cause::Action { actor, principal, session: a, seq: b });
        let others = [Cause::Input { actor }, Cause::Command { id: c }];
        let fieldless = [Cause::Engine, Cause::Genesis, Cause::Tick, Cause::Timer];
        let (causes, texts) = ([&actions[..], &others, &fieldless].concat(), ["", "Pay", "größe"]);
        let record = Record {
            object: ObjectId(generate_integer(rng)),
            movement: movements[rng.random_range(0..movements.len())],
            unix_time_ms: generate_integer(rng),
            handler: texts[rng.random_range(0..texts.len())],
            cause: causes[rng.random_range(0..causes.len())],
            note: texts[rng.random_range(0..texts.len())],
            amounts: (0..rng.random_range(0..4))
                .map(|_| (Currency(generate_integer(rng) as u16), generate_integer(rng)))
                .collect(),
            items: (0..rng.random_range(0..6)).map(|_| ItemId(generate_integer(rng))).collect(),
        };
        Entry { history: HistoryId(f), id, record }
    }

    /// Asserts that both decoders give the same result for `bytes`, and returns whether it is valid.
    fn compare_decoders(bytes: &[u8]) -> bool {
        let (mut expected_rest, mut rest) = (bytes, bytes);
        let expected =
            codec::decode_next(&mut expected_rest).ok().map(|Entry { record, .. }| {
                (Vec::from_iter(record.list_keys()), record.unix_time_ms, expected_rest)
            });
        let keys = RecordKeys::decode_entry(&mut rest).ok();
        let actual = keys.map(|keys| (Vec::from_iter(keys.list_keys()), keys.unix_time_ms, rest));
        assert_eq!(actual, expected, "{bytes:?}");
        expected.is_some()
    }

    #[test]
    fn the_result_is_that_of_serde_for_valid_truncated_and_corrupt_entries() {
        let (mut rng, mut valid_counts) = (Pcg64::seed_from_u64(1), [0; 2]);
        for _ in 0..400 {
            let mut bytes = codec::encode(&generate_entry(&mut rng));
            let length = bytes.len();
            assert!(compare_decoders(&bytes));
            assert!((0..length).all(|end| !compare_decoders(&bytes[..end])));
            // With these bytes, the fields of another variant can decode.
            bytes.extend([0; 32]);
            for index in 0..length {
                let original = bytes[index];
                // The small values include the next unused tag of each enum.
                for value in (0..=8).chain([original ^ 0x80, 0x80, 0xff, rng.random()]) {
                    bytes[index] = value;
                    valid_counts[usize::from(compare_decoders(&bytes))] += 1;
                }
                bytes[index] = original;
            }
        }
        assert!(valid_counts.iter().all(|count| *count > 10_000), "{valid_counts:?}");
    }
}
