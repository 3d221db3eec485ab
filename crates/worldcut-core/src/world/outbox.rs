//! Batches of encoded envelopes, each with a length prefix.

use smallvec::SmallVec;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::traffic::Batch;
use worldcut_protocol::rows::Envelope;
use worldcut_protocol::varint::measure_varint;

/// A batch ends with the message that takes it past this size.
const TARGET_BATCH_BYTES: usize = 256 << 10;

/// A migration, a batch or a deferred message of this size is passed on by reference.
pub(crate) const MIN_LARGE_MESSAGE_BYTES: usize = TARGET_BATCH_BYTES;

/// A server's buffer keeps its allocation if the capacity is in this range. A smaller batch is
/// likely to fit inline the next time, which saves a cache miss.
const KEPT_CAPACITIES: std::ops::RangeInclusive<usize> = 512..=64 << 10;

/// Returns a batch whose only message is `envelope`, whose bytes it copies once.
pub(super) fn encode_batch(envelope: &Envelope) -> Batch {
    let length = postcard::serialized_size(envelope).expect("Envelope supports postcard");
    Batch::encode_in_place(&(length, envelope), measure_varint(length as u64) + length)
}

/// In a large cluster a batch has one or two messages, and this takes one cache line.
type BatchBuffer = SmallVec<[u8; 56]>;

/// A batch that leaves the [`Outbox`].
pub(crate) enum DrainedBatch<'a> {
    Open(&'a [u8]),
    Full(Batch),
}

impl DrainedBatch<'_> {
    pub(crate) fn to_batch(&self) -> Batch {
        match self {
            Self::Open(bytes) => Batch::from(*bytes),
            Self::Full(batch) => batch.clone(),
        }
    }
}

impl std::ops::Deref for DrainedBatch<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Open(bytes) => bytes,
            Self::Full(batch) => batch,
        }
    }
}

/// The messages that handlers have sent since the last flush.
#[derive(Default)]
pub(crate) struct Outbox {
    /// The open batch of each server.
    batches: Vec<BatchBuffer>,
    /// The servers whose open batch is not empty.
    destinations: Vec<u32>,
    /// Oldest first.
    full_batches: Vec<(NodeId, Batch)>,
}

impl Outbox {
    #[inline]
    pub(crate) fn push_message(&mut self, server: NodeId, message: &[u8]) {
        if self.batches.len() <= server.index as usize {
            self.batches.resize_with(server.index as usize + 1, BatchBuffer::new);
        }
        let batch = &mut self.batches[server.index as usize];
        if batch.is_empty() {
            self.destinations.push(server.index);
        } else if batch.len() > TARGET_BATCH_BYTES {
            self.full_batches.push((server, Batch::from(&std::mem::take(batch)[..])));
        }
        match message.len() {
            length @ ..0x80 => batch.push(length as u8),
            length => batch.extend_from_slice(&worldcut_protocol::codec::encode(&length)),
        }
        batch.extend_from_slice(message);
    }

    /// Queues `batch` without a copy, after the earlier messages for `server`.
    pub(super) fn push_batch(&mut self, server: NodeId, batch: Batch) {
        if let Some(index) = self.destinations.iter().position(|it| *it == server.index) {
            self.destinations.remove(index);
            let open_batch = std::mem::take(&mut self.batches[server.index as usize]);
            self.full_batches.push((server, Batch::from(&open_batch[..])));
        }
        self.full_batches.push((server, batch));
    }

    pub(super) fn prefetch_batches(&self) {
        super::prefetch_value(&self.batches[..]);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.destinations.is_empty() && self.full_batches.is_empty()
    }

    /// Removes the messages as batches, in the order of sending for each server.
    pub(crate) fn drain_batches(&mut self, mut visit: impl FnMut(NodeId, &DrainedBatch)) {
        for (server, batch) in self.full_batches.drain(..) {
            visit(server, &DrainedBatch::Full(batch));
        }
        for server in self.destinations.drain(..) {
            let batch = &mut self.batches[server as usize];
            visit(NodeId::new(Role::Server, server), &DrainedBatch::Open(batch));
            match KEPT_CAPACITIES.contains(&batch.capacity()) {
                true => batch.clear(),
                false => *batch = BatchBuffer::new(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;
    use worldcut_protocol::codec;
    use worldcut_protocol::envelope::list_messages;
    use worldcut_protocol::ids::{ObjectId, ShardId};
    use worldcut_protocol::rows::{AttachedAssets, Body};

    use super::*;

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

    #[test]
    fn a_pushed_batch_has_the_encoding_of_its_envelope_and_keeps_its_order() {
        let (mut outbox, server) = (Outbox::default(), NodeId::new(Role::Server, 2));
        let row = vec![7; MIN_LARGE_MESSAGE_BYTES];
        let (attached, body) = (AttachedAssets::default(), Body::Split { row: codec::Slice(&row) });
        let envelope = Envelope {
            shard: ShardId(0),
            to: ObjectId(1),
            forwarded_migration_count: None,
            attached,
            body,
            trace: Default::default(),
        };
        let (mut expected, mut actual) = (Vec::new(), Vec::new());
        for index in 0..3 {
            outbox.push_batch(server, encode_batch(&envelope));
            assert!(!outbox.is_empty());
            outbox.push_message(server, &[index]);
            expected.extend([vec![codec::encode(&envelope)], vec![vec![index]]]);
        }
        outbox.drain_batches(|_, batch| {
            actual.push(Vec::from_iter(list_messages(batch).map(Vec::from)));
        });
        assert!(actual == expected && outbox.is_empty());
    }
}
