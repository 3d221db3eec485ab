//! Batches of encoded envelopes, each with a length prefix.

use bytes::{Bytes, BytesMut};

use crate::codec::{self, Slice};
use crate::ids::{NodeId, ObjectId, Role, ShardId};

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

/// The messages that handlers have sent since the last flush.
#[derive(Default)]
pub(crate) struct Mail {
    bytes: Vec<u8>,
    /// The destination server of each message, and its range in `bytes`.
    entries: Vec<(u32, usize, usize)>,
}

impl Mail {
    pub fn post_message(&mut self, server: NodeId, message: &[u8]) {
        let start = self.bytes.len();
        push_message(&mut self.bytes, message);
        self.entries.push((server.index, start, self.bytes.len()));
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Removes the messages as batches that share one allocation, in the order of sending for
    /// each server.
    pub fn drain_batches(&mut self, mut visit: impl FnMut(NodeId, Bytes)) {
        if self.is_empty() {
            return;
        }
        self.entries.sort_unstable();
        let mut batch = BytesMut::with_capacity(self.bytes.len());
        let mut entries = self.entries.drain(..).peekable();
        while let Some((server, start, end)) = entries.next() {
            batch.extend_from_slice(&self.bytes[start..end]);
            if batch.len() > TARGET_BATCH_BYTES
                || entries.peek().is_none_or(|next| next.0 != server)
            {
                visit(NodeId::new(Role::Server, server), batch.split().freeze());
            }
        }
        self.bytes.clear();
    }
}
