//! The effects of a running handler. One buffer is reused, so a message allocates nothing here.

use super::table::get_row_bytes;
use super::{Object, Value};
use crate::archive::IdCounters;
use crate::codec;
use crate::ids::{MAX_SHARD_COUNT, NodeId, ObjectId, ShardId};
use crate::protocol::session::SessionEvent;
use crate::rows::{Envelope, Holding, RowKey, tag};

#[derive(Default)]
pub(crate) struct Staging {
    /// The handler starts a chain of messages, so it is the first to be refused under pressure.
    pub is_new_work: bool,
    /// Sorted by key. `None` removes the row.
    pub rows: Vec<(RowKey, Option<Value>)>,
    /// Encoded envelopes, and the destination and end offset of each.
    pub message_bytes: Vec<u8>,
    pub message_ends: Vec<(ShardId, usize)>,
    /// Events and their gateways.
    pub events: Vec<(NodeId, SessionEvent)>,
    /// Ledger entries and their reasons.
    pub mints: Vec<(Holding, u16)>,
    pub destructions: Vec<(Holding, u16)>,
    /// The first rows of new objects.
    pub new_objects: Vec<(ObjectId, RowKey, Value)>,
    /// Events and records of repairs to add to the zone's object.
    pub outbox_rows: Vec<(RowKey, Value)>,
    pub counters: IdCounters,
    /// Assets have been put in the attached pocket, so some may have to be returned.
    pub has_used_attached: bool,
    pub step_count: u32,
    /// The tag and version of the value in `reply_bytes`.
    pub reply_type: Option<(u32, u16)>,
    pub reply_bytes: Vec<u8>,
    pub migration_target: Option<ShardId>,
    pub is_destroyed: bool,
}

impl Staging {
    /// Discards everything, for a handler that starts from `counters`.
    pub fn reset(&mut self, counters: IdCounters, is_new_work: bool) {
        self.is_new_work = is_new_work;
        self.rows.clear();
        self.message_bytes.clear();
        self.message_ends.clear();
        self.events.clear();
        self.mints.clear();
        self.destructions.clear();
        self.new_objects.clear();
        self.outbox_rows.clear();
        self.counters = counters;
        self.has_used_attached = false;
        self.step_count = 0;
        self.reply_type = None;
        self.migration_target = None;
        self.is_destroyed = false;
    }

    pub fn stage_row(&mut self, key: RowKey, value: Option<Value>) {
        match self.search_row(key) {
            Ok(index) => self.rows[index].1 = value,
            Err(index) => self.rows.insert(index, (key, value)),
        }
    }

    pub fn stage_message(&mut self, envelope: &Envelope) {
        codec::encode_into(envelope, &mut self.message_bytes);
        self.message_ends.push((envelope.shard, self.message_bytes.len()));
    }

    /// Reads a row of `object` as it would be after a commit.
    pub fn read_row<'a>(&'a self, object: &'a Object, key: RowKey) -> Option<&'a [u8]> {
        match self.search_row(key) {
            Ok(index) => self.rows[index].1.as_deref(),
            Err(_) => object.get_row(key).map(|value| &**value),
        }
    }

    /// Reads the first row with `tag` and a key above `after`, as it would be after a commit.
    pub fn read_next_row<'a>(
        &'a self,
        object: &'a Object,
        tag: u32,
        mut after: Option<u64>,
    ) -> Option<(u64, &'a [u8])> {
        loop {
            let first = RowKey::new(tag, after.map_or(Some(0), |key| key.checked_add(1))?);
            let (Ok(index) | Err(index)) = self.search_row(first);
            let staged = self.rows.get(index).map(|(key, value)| (*key, value.as_ref()));
            let stored = object.list_rows(first).next().map(|(key, value)| (key, Some(value)));
            // Of two equal keys, `min_by_key` returns the first: the staged one.
            match staged.into_iter().chain(stored).min_by_key(|(key, _)| *key)? {
                (key, _) if key.tag != tag => return None,
                (key, Some(value)) => return Some((key.key, value)),
                (key, None) => after = Some(key.key),
            }
        }
    }

    /// Returns the size that `object` would have after a commit, if that is above `limit`.
    pub fn find_excess_size(&self, object: &Object, limit: usize) -> Option<usize> {
        let rows = self.rows.iter().filter(|(key, _)| key.tag != tag::ACTION);
        let added: usize = rows.clone().map(|(_, value)| get_row_bytes(value.as_deref())).sum();
        let upper_bound = Some(object.get_byte_count() + added).filter(|bound| *bound > limit)?;
        let replaced = rows.filter_map(|(key, _)| object.get_row(*key));
        let removed: usize = replaced.map(|value| get_row_bytes(Some(value))).sum();
        Some(upper_bound - removed).filter(|size| *size > limit)
    }

    fn search_row(&self, key: RowKey) -> Result<usize, usize> {
        self.rows.binary_search_by_key(&key, |(key, _)| *key)
    }
}

impl IdCounters {
    /// Returns an id that no other row in the surviving history of the world has had.
    pub(crate) fn generate_internal_id(&mut self, shard: ShardId) -> u64 {
        self.internal += 1;
        self.internal * MAX_SHARD_COUNT as u64 + u64::from(shard.0)
    }
}
