//! Messages that have arrived and have not been applied.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};

use crate::ids::ShardId;
use crate::world::{list_messages, peek_shard, push_message, split_message};

#[derive(Default)]
pub(super) struct Inbox {
    batches: VecDeque<Bytes>,
    /// Messages for shards that are still being loaded.
    held: Vec<u8>,
    queued_bytes: usize,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn get_byte_count(&self) -> usize {
        self.queued_bytes + self.held.len()
    }

    pub fn list_batches(&self) -> impl Iterator<Item = &Bytes> {
        self.batches.iter()
    }

    pub fn push_batch(&mut self, batch: Bytes) {
        if !batch.is_empty() {
            self.queued_bytes += batch.len();
            self.batches.push_back(batch);
        }
    }

    /// Removes the oldest message and passes it to `apply`, which returns false to hold it until
    /// [`Inbox::release_held`]. Returns the message's size, or `None` if there was none.
    pub fn apply_next(&mut self, apply: impl FnOnce(&[u8]) -> bool) -> Option<usize> {
        let batch = self.batches.front_mut()?;
        let mut rest = &batch[..];
        let message = split_message(&mut rest)?;
        if !apply(message) {
            push_message(&mut self.held, message);
        }
        let byte_count = batch.len() - rest.len();
        batch.advance(byte_count);
        self.queued_bytes -= byte_count;
        self.batches.pop_front_if(|batch| batch.is_empty());
        Some(byte_count)
    }

    pub fn release_held(&mut self) {
        let held = std::mem::take(&mut self.held);
        self.push_batch(held.into());
    }

    /// Drops the messages for shards that `is_kept` rejects.
    pub fn retain_shards(&mut self, is_kept: impl Fn(ShardId) -> bool) {
        self.queued_bytes = 0;
        for batch in std::mem::take(&mut self.batches) {
            self.push_batch(filter_batch(&batch, &is_kept));
        }
    }
}

/// Returns the messages of `batch` that are for shards that `is_kept` accepts.
pub(super) fn filter_batch(batch: &[u8], is_kept: impl Fn(ShardId) -> bool) -> Bytes {
    let mut kept = Vec::with_capacity(batch.len());
    let messages = list_messages(batch).filter(|message| is_kept(peek_shard(message)));
    messages.for_each(|message| push_message(&mut kept, message));
    kept.into()
}
