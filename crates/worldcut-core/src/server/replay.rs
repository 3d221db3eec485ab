//! After a rollback, sends again the logged batches that their receivers had not received.

use std::collections::BTreeMap;

use super::Server;
use super::inbox::Inbox;
use crate::ids::ShardId;
use crate::sender_log::{Received, Record, is_record};
use crate::world::{list_messages, peek_shard, push_message};

#[derive(Default)]
pub(super) struct Replay {
    pub received: BTreeMap<ShardId, Received>,
    /// The records whose shard has not been loaded yet.
    pending: Vec<Vec<u8>>,
}

impl Replay {
    /// Keeps the records of `batch`, and passes its messages to `inbox`.
    pub fn divide_batch(&mut self, batch: &[u8], inbox: &mut Inbox) {
        let mut messages = Vec::new();
        for message in list_messages(batch) {
            match is_record(message) {
                true => self.pending.push(message.to_vec()),
                false => push_message(&mut messages, message),
            }
        }
        inbox.push_batch(&messages);
    }
}

impl Server {
    /// Returns whether it has posted anything.
    pub(super) fn resolve_records(&mut self) -> bool {
        let Replay { received, pending } = &mut self.run.replay;
        let mut has_posted = false;
        for record in pending.extract_if(.., |record| received.contains_key(&peek_shard(record))) {
            if let Some((shard, Record::Sent { sender, batches })) = Record::decode(&record) {
                for message in received[&shard].list_missing(sender, &batches) {
                    self.executor.post_message(peek_shard(message), message);
                    has_posted = true;
                }
            }
        }
        has_posted
    }
}
