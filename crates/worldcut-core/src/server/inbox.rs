//! Messages that have arrived and have not been applied.

use crate::ids::ShardId;
use crate::world::{list_messages, peek_shard, push_message};

/// What a message counts for in the limit, beside its bytes. It keeps a backlog of small messages
/// to about a tick of work, and with it the in-flight log that every snapshot must write.
const MESSAGE_COST: usize = 512;

/// One contiguous batch, so that a message costs no allocation and the next ones are in view.
#[derive(Default)]
pub(super) struct Inbox {
    bytes: Vec<u8>,
    /// The messages before this offset have been applied.
    start: usize,
    message_count: usize,
    /// Messages for shards that are still being loaded.
    held: Vec<u8>,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.start == self.bytes.len()
    }

    pub fn get_message_count(&self) -> usize {
        self.message_count
    }

    /// Returns the size of the backlog, for comparison with `server.max_queue_bytes`.
    pub fn get_cost(&self) -> usize {
        self.get_messages().len() + self.held.len() + self.message_count * MESSAGE_COST
    }

    /// Returns the queued messages as a batch, oldest first.
    pub fn get_messages(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    pub fn push_batch(&mut self, batch: &[u8]) {
        self.message_count += list_messages(batch).count();
        self.bytes.extend_from_slice(batch);
    }

    /// Removes the oldest `count` messages, of `byte_count` bytes, and keeps the batch `held` until
    /// [`Inbox::release_held`].
    pub fn remove_messages(&mut self, count: usize, byte_count: usize, held: &[u8]) {
        self.message_count -= count;
        self.start += byte_count;
        self.held.extend_from_slice(held);
        if self.start >= self.bytes.len() / 2 {
            self.bytes.drain(..std::mem::take(&mut self.start));
        }
    }

    pub fn release_held(&mut self) {
        let held = std::mem::take(&mut self.held);
        self.push_batch(&held);
    }

    /// Drops the messages for shards that `is_kept` rejects.
    pub fn retain_shards(&mut self, is_kept: impl Fn(ShardId) -> bool) {
        let kept = filter_batch(self.get_messages(), is_kept);
        *self = Self { held: std::mem::take(&mut self.held), ..Self::default() };
        self.push_batch(&kept);
    }
}

/// Returns the messages of `batch` that are for shards that `is_kept` accepts.
pub(super) fn filter_batch(batch: &[u8], is_kept: impl Fn(ShardId) -> bool) -> Vec<u8> {
    let mut kept = Vec::with_capacity(batch.len());
    let messages = list_messages(batch).filter(|message| is_kept(peek_shard(message)));
    messages.for_each(|message| push_message(&mut kept, message));
    kept
}
