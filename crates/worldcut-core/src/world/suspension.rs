//! Keeps a message whose handler cannot run now, and whose failure nobody could make up for: the
//! reply for a quarantined continuation, or the first message of a new object.
//!
//! The whole envelope becomes a [`tag::SUSPENDED`] row of its object, so it is saved, rolled back and
//! migrated with that. Its assets stay in the envelope, where no other handler can spend them. A
//! later tick removes the row and sends the envelope again, in one step.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use worldcut_protocol::codec;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::protocol::traffic::Pressure;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{Body, Envelope, RowKey, tag};

use super::{Dispatcher, Value};

/// The most suspended messages that one tick of a shard examines, and the most bytes that it sends.
const MAX_EXAMINED_COUNT: usize = 256;
const MAX_RESUMED_BYTES: usize = 1 << 20;

/// Identifies a [`tag::SUSPENDED`] row. The rows of one handler are adjacent in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SuspendedMessage {
    handler_tag: u32,
    object: ObjectId,
    sequence: u32,
}

impl SuspendedMessage {
    pub(super) fn from_row(object: ObjectId, RowKey { key, .. }: RowKey) -> Self {
        Self { handler_tag: (key >> u32::BITS) as u32, object, sequence: key as u32 }
    }

    fn get_row_key(self) -> RowKey {
        RowKey::new(
            tag::SUSPENDED,
            u64::from(self.handler_tag) << u32::BITS | u64::from(self.sequence),
        )
    }

    /// Returns an entry for `handler_tag` on `object` that is not in `index`.
    fn allocate(index: &BTreeSet<Self>, handler_tag: u32, object: ObjectId) -> Self {
        let build_entry = |sequence| Self { handler_tag, object, sequence };
        let last = index.range(build_entry(0)..=build_entry(u32::MAX)).next_back();
        let mut sequence = last.map_or(0, |last| last.sequence);
        while index.contains(&build_entry(sequence)) {
            sequence = sequence.wrapping_add(1);
        }
        build_entry(sequence)
    }
}

impl Dispatcher<'_> {
    /// Returns the tag of the continuation that `envelope` would run, if that is quarantined.
    #[inline]
    pub(super) fn find_quarantined_continuation(&self, envelope: &Envelope) -> Option<u32> {
        let (object, quarantined) = (envelope.to, &self.executor.quarantined);
        let Body::Reply { call_id, .. } = envelope.body else { return None };
        if quarantined.is_empty() {
            return None;
        }
        let tag = self.shard.find_continuation_tag(object, call_id)?;
        HandlerId { object, tag }.is_quarantined(quarantined).then_some(tag)
    }

    /// Stores `envelope` in its object, until the handler with `handler_tag` may run there.
    pub(super) fn suspend_message(&mut self, envelope: &Envelope, handler_tag: u32) {
        let index = &self.shard.table.indexes.suspended_messages;
        let key = SuspendedMessage::allocate(index, handler_tag, envelope.to).get_row_key();
        let row = Value::encode(envelope, &mut self.executor.scratch);
        self.shard.table.write_row(envelope.to, key, Some(row));
    }

    /// Sends suspended messages whose handler is not quarantined. A tick that reaches a limit leaves
    /// a cursor for the next one, so that messages which stay suspended block no others.
    pub(super) fn resume_messages(&mut self) {
        let mut byte_count = 0;
        for _ in 0..MAX_EXAMINED_COUNT {
            if self.executor.pressure != Pressure::Normal || byte_count >= MAX_RESUMED_BYTES {
                return;
            }
            let start = self.shard.suspension_cursor.take().map_or(Unbounded, Excluded);
            let mut entries = self.shard.table.indexes.suspended_messages.range((start, Unbounded));
            let Some(&entry) = entries.next() else { return };
            let is_quarantined = |object| {
                HandlerId { object, tag: entry.handler_tag }
                    .is_quarantined(&self.executor.quarantined)
            };
            if is_quarantined(HandlerId::ALL_OBJECTS) {
                let last =
                    SuspendedMessage { object: ObjectId(u64::MAX), sequence: u32::MAX, ..entry };
                self.shard.suspension_cursor = Some(last);
                continue;
            }
            self.shard.suspension_cursor = Some(entry);
            if !is_quarantined(entry.object) {
                byte_count += self.resume_message(entry);
            }
        }
    }

    /// Returns the size of the message.
    fn resume_message(&mut self, entry: SuspendedMessage) -> usize {
        let (table, key) = (&mut self.shard.table, entry.get_row_key());
        let row = table.get_row(entry.object, key).expect("the index follows the rows").clone();
        table.write_row(entry.object, key, None);
        let envelope: Envelope = codec::decode(&row).expect("only the engine writes envelopes");
        // The object may have migrated since the envelope was addressed.
        self.send_envelope(&Envelope {
            shard: self.shard.id,
            forwarded_migration_count: None,
            ..envelope
        });
        row.len()
    }
}
