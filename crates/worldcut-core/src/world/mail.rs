//! Batches of encoded envelopes, each with a length prefix.

use bytes::Bytes;

use crate::codec::{self, Slice};
use crate::ids::{NodeId, Role, ShardId};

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

/// The messages that handlers have sent since the last flush, by destination server.
#[derive(Default)]
pub(crate) struct Mail {
    /// Indexed by server. The buffers keep their capacity.
    buffers: Vec<Vec<u8>>,
    nonempty_servers: Vec<u32>,
    full_batches: Vec<(NodeId, Bytes)>,
}

impl Mail {
    pub fn post_message(&mut self, server: NodeId, message: &[u8]) {
        let index = server.index as usize;
        if index >= self.buffers.len() {
            self.buffers.resize_with(index + 1, Vec::new);
        }
        let buffer = &mut self.buffers[index];
        if buffer.is_empty() {
            self.nonempty_servers.push(server.index);
        }
        push_message(buffer, message);
        if buffer.len() > TARGET_BATCH_BYTES {
            self.full_batches.push((server, std::mem::take(buffer).into()));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.nonempty_servers.is_empty()
    }

    /// Removes every batch, in the order of sending for each server.
    pub fn drain_batches(&mut self, mut visit: impl FnMut(NodeId, Bytes)) {
        self.full_batches.drain(..).for_each(|(server, batch)| visit(server, batch));
        for index in self.nonempty_servers.drain(..) {
            let buffer = &mut self.buffers[index as usize];
            if !buffer.is_empty() {
                visit(NodeId::new(Role::Server, index), Bytes::copy_from_slice(buffer));
                buffer.clear();
            }
        }
    }
}
