//! Batches of encoded envelopes, each with a length prefix.

use std::ops::Range;

use crate::codec::{self, Slice};
use crate::ids::{Currency, NodeId, ObjectId, Role, ShardId};

/// A batch ends with the message that takes it past this size.
const TARGET_BATCH_BYTES: usize = 256 << 10;

pub(crate) fn push_message(batch: &mut Vec<u8>, message: &[u8]) {
    codec::encode_into(&Slice(message), batch);
}

/// Removes the first message from `batch`.
pub(crate) fn split_message<'a>(batch: &mut &'a [u8]) -> Option<&'a [u8]> {
    (!batch.is_empty())
        .then(|| codec::decode_next::<Slice>(batch).expect("only the engine writes batches").0)
}

pub(crate) fn list_messages(mut batch: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || split_message(&mut batch))
}

/// Returns the first field of an encoded envelope.
pub(crate) fn peek_shard(mut message: &[u8]) -> ShardId {
    codec::decode_next(&mut message).expect("only the engine writes envelopes")
}

/// Returns the first two fields of an encoded envelope.
pub(crate) fn peek_destination(mut message: &[u8]) -> (ShardId, ObjectId) {
    codec::decode_next(&mut message).expect("only the engine writes envelopes")
}

/// Returns the cargo of an encoded envelope if that is a credit of one amount. It is the most
/// frequent message, and this takes a fraction of the time of decoding an envelope.
#[inline]
pub(crate) fn peek_credit(mut message: &[u8]) -> Option<(Currency, u64)> {
    /// An empty list of items, and [`crate::rows::Body::Credit`].
    const CREDIT_SUFFIX: [u8; 2] = [0, 2];
    message = message.strip_suffix(&CREDIT_SUFFIX)?;
    let fields: (ShardId, ObjectId, Option<u64>, usize, _) =
        postcard::from_bytes_exact(message).ok()?;
    let (.., amount_count, amount) = fields;
    (amount_count == 1).then_some(amount)
}

/// The messages that handlers have sent since the last flush, chained by destination.
#[derive(Default)]
pub(crate) struct Outbox {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    /// Each destination server, and the index of its first entry.
    chains: Vec<(u32, usize)>,
    /// The index of each server's last entry, or of an entry for another server if it has none.
    last_entries: Vec<u32>,
    batch: Vec<u8>,
}

struct Entry {
    server: u32,
    range: Range<usize>,
    /// The index of the next entry for the same server.
    next: Option<u32>,
}

impl Outbox {
    pub fn push_message(&mut self, server: NodeId, message: &[u8]) {
        let (server, start, index) = (server.index, self.bytes.len(), self.entries.len());
        push_message(&mut self.bytes, message);
        if self.last_entries.len() <= server as usize {
            self.last_entries.resize(server as usize + 1, 0);
        }
        let last_index = std::mem::replace(&mut self.last_entries[server as usize], index as u32);
        match self.entries.get_mut(last_index as usize).filter(|last| last.server == server) {
            Some(last) => last.next = Some(index as u32),
            None => self.chains.push((server, index)),
        }
        self.entries.push(Entry { server, range: start..self.bytes.len(), next: None });
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Removes the messages as batches, in the order of sending for each server.
    pub fn drain_batches(&mut self, mut visit: impl FnMut(NodeId, &[u8])) {
        for (server, first_index) in self.chains.drain(..) {
            let get_next = |entry: &&Entry| Some(&self.entries[entry.next? as usize]);
            for entry in std::iter::successors(Some(&self.entries[first_index]), get_next) {
                self.batch.extend_from_slice(&self.bytes[entry.range.clone()]);
                if entry.next.is_none() || self.batch.len() > TARGET_BATCH_BYTES {
                    visit(NodeId::new(Role::Server, server), &self.batch);
                    self.batch.clear();
                }
            }
        }
        self.entries.clear();
        self.bytes.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;
    use crate::rows::{Body, Cargo, Envelope};

    #[test]
    fn only_a_credit_of_one_amount_is_peeked() {
        let amount = (Currency(300), u64::MAX);
        // The encoding of the arrival ends like that of a credit.
        let bodies = [Body::Credit, Body::Arrival { shard: ShardId(0), migration_count: 2 }];
        for (body, amount_count) in
            bodies.iter().flat_map(|body| [0, 1, 2].map(|count| (body, count)))
        {
            let cargo = Cargo { amounts: vec![amount; amount_count].into(), items: Vec::new() };
            let (shard, to, stamp) = (ShardId(200), ObjectId(7), Some(1));
            let message = codec::encode(&Envelope { shard, to, stamp, cargo, body: body.clone() });
            let expected = (*body == Body::Credit && amount_count == 1).then_some(amount);
            assert_eq!(peek_credit(&message), expected);
        }
    }

    #[test]
    fn each_flush_gives_each_server_its_own_messages_in_order() {
        let (mut outbox, mut random) = (Outbox::default(), Pcg64Mcg::seed_from_u64(1));
        for flush in 0..200 {
            let [mut expected, mut actual] = [(); 2].map(|()| BTreeMap::<_, Vec<Vec<u8>>>::new());
            for index in 0..random.random_range(0..20) {
                let server = NodeId::new(Role::Server, random.random_range(0..8));
                let byte_count = if random.random_bool(0.05) { TARGET_BATCH_BYTES } else { 3 };
                let message = expected.entry(server).or_default().push_mut(vec![index; byte_count]);
                outbox.push_message(server, message);
            }
            outbox.drain_batches(|server, batch| {
                actual.entry(server).or_default().extend(list_messages(batch).map(Vec::from));
            });
            assert!(actual == expected && outbox.is_empty(), "flush {flush}");
        }
    }
}
