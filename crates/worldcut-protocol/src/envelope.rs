//! Reads and writes encoded [`Envelope`]s without decoding them. In a batch, each has a length prefix.

use crate::codec;
use crate::ids::{Currency, ObjectId, ShardId};
use crate::rows::{Body, Envelope};
use crate::varint::{
    push_long_varint, push_slice, push_varint, take_long_varint, take_slice, take_varint,
};

/// An empty list of items, and [`crate::rows::Body::Credit`].
const CREDIT_SUFFIX: [u8; 2] = [0, 2];

pub fn push_message(batch: &mut Vec<u8>, message: &[u8]) {
    push_slice(batch, message);
}

/// Removes the first message from `batch`.
#[inline]
pub fn split_message<'a>(batch: &mut &'a [u8]) -> Option<&'a [u8]> {
    (!batch.is_empty()).then(|| take_slice(batch).expect("only the engine writes batches"))
}

pub fn list_messages(mut batch: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || split_message(&mut batch))
}

/// Returns the first field of an encoded envelope.
#[inline]
pub fn peek_shard(message: &[u8]) -> ShardId {
    peek_destination(message).0
}

/// Returns the first two fields of an encoded envelope.
#[inline]
pub fn peek_destination(mut message: &[u8]) -> (ShardId, ObjectId) {
    take_destination(&mut message).expect("only the engine writes envelopes")
}

#[inline(always)]
fn take_destination(message: &mut &[u8]) -> Option<(ShardId, ObjectId)> {
    Some((ShardId(take_varint(message)?.try_into().ok()?), ObjectId(take_long_varint(message)?)))
}

/// Appends the envelope of a credit of one amount. It is the most frequent message, and this takes
/// a fraction of the time of encoding an [`crate::rows::Envelope`]. Its trace may follow.
#[inline]
pub fn push_credit(buffer: &mut Vec<u8>, shard: ShardId, to: ObjectId, attached: (Currency, u64)) {
    push_long_varint(buffer, shard.0.into());
    push_long_varint(buffer, to.0);
    // No `forwarded_migration_count`, and one amount.
    buffer.extend_from_slice(&[0, 1]);
    push_varint(buffer, attached.0.0.into());
    push_varint(buffer, attached.1);
    buffer.extend_from_slice(&CREDIT_SUFFIX);
}

/// Returns the assets of an encoded envelope if that is a credit of one amount.
#[inline]
pub fn peek_credit(message: &[u8]) -> Option<(Currency, u64)> {
    split_credit(message).map(|(attached, _)| attached)
}

/// Like [`peek_credit`], and also returns the encoded trace.
#[inline]
pub fn split_credit(mut message: &[u8]) -> Option<((Currency, u64), &[u8])> {
    take_destination(&mut message)?;
    let has_stamp = *message.split_off_first()? != 0;
    if has_stamp {
        take_varint(&mut message)?;
    }
    message = message.strip_prefix(&[1])?;
    let attached =
        (Currency(take_varint(&mut message)?.try_into().ok()?), take_varint(&mut message)?);
    Some((attached, message.strip_prefix(&CREDIT_SUFFIX)?))
}

/// Returns the migrating object, if the encoded envelope `message` is a migration.
pub fn peek_migration(message: &[u8]) -> Option<ObjectId> {
    if peek_credit(message).is_some() {
        return None;
    }
    let envelope: Envelope = codec::decode(message).expect("only the engine writes envelopes");
    matches!(envelope.body, Body::Migration { .. }).then_some(envelope.to)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::AttachedAssets;
    use crate::transfers::{Cause, Trace};

    #[test]
    fn only_a_credit_of_one_amount_is_peeked() {
        let amount = (Currency(300), u64::MAX);
        // The encoding of the arrival ends like that of a credit.
        let bodies = [Body::Credit, Body::Arrival { shard: ShardId(0), migration_count: 2 }];
        for (body, amount_count) in
            bodies.iter().flat_map(|body| [0, 1, 2].map(|count| (body, count)))
        {
            let attached =
                AttachedAssets { amounts: vec![amount; amount_count].into(), items: Vec::new() };
            let (shard, to, forwarded_migration_count) = (ShardId(200), ObjectId(7), Some(1));
            let message = codec::encode(&Envelope {
                shard,
                to,
                forwarded_migration_count,
                attached,
                body: body.clone(),
                trace: Trace::Cause(Cause::Timer),
            });
            let expected = (*body == Body::Credit && amount_count == 1).then_some(amount);
            assert_eq!(peek_credit(&message), expected);
        }
    }

    #[test]
    fn a_pushed_credit_has_the_encoding_of_its_envelope() {
        for number in (0..u64::BITS).map(|shift| u64::MAX >> shift) {
            let (shard, to) = (ShardId(number as u16), ObjectId(number));
            let (amount, mut message) = ((Currency(number as u16), number), Vec::new());
            push_credit(&mut message, shard, to, amount);
            let attached = AttachedAssets { amounts: [amount].into(), items: Vec::new() };
            let expected = Envelope {
                shard,
                to,
                forwarded_migration_count: None,
                attached,
                body: Body::Credit,
                trace: Trace::Absent,
            };
            assert_eq!(codec::decode(&message).as_ref(), Ok(&expected));
            message.extend(Trace::EXCLUDED_IN_TICK);
            let expected = Envelope { trace: Trace::Excluded(Cause::Tick), ..expected };
            assert_eq!(codec::decode(&message).as_ref(), Ok(&expected));
            assert_eq!((peek_credit(&message), message), (Some(amount), codec::encode(&expected)));
        }
    }
}
