//! Streams the evicted rows of a shard from the stores into a new base, without installing them.
//!
//! The scan of a base yields the rows that were in memory at its cut. The others are equal in that cut
//! and in the newest snapshot that was complete then, whatever happens to their objects afterwards.

use std::sync::Arc;

use worldcut_protocol::archive::{BlockError, ColdSize, ObjectSet, RowQuery};
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::node::{JobClass, Time};
use worldcut_protocol::placement::{Placement, ReplicaGroup};

use super::cold_read::ColdRead;
use super::decoding::LoadStep;
use super::loading::rank_stores;
use super::{Effects, Server};
use crate::world::{ColdRows, RowImage};

pub(super) struct EvictedRows {
    pub read: ColdRead,
    /// The objects that were nonresident at the cut, in ascending order.
    objects: Arc<Vec<(ObjectId, Option<ColdSize>)>>,
    /// The number of `objects` whose rows have been taken.
    taken_count: usize,
    /// Since when no store has been able to supply the rows.
    pub failure_time: Option<Time>,
    strict_query: RowQuery,
    /// See [`crate::world::Residency::build_fallback_query`].
    fallback_query: Option<RowQuery>,
}

/// Returns rows for the base. It runs in the job that encodes them.
pub(super) type RowBatch = Box<dyn FnOnce() -> Result<Vec<RowImage>, BlockError> + Send>;

impl EvictedRows {
    /// Returns the lowest object whose rows have yet to be taken.
    pub(super) fn get_next_object(&self) -> Option<ObjectId> {
        self.objects.get(self.taken_count).map(|(object, _)| *object)
    }

    /// Returns the time of the next call. Without `is_urgent`, the stores' bulk budget paces the read.
    pub(super) fn poll_read(
        &mut self,
        now: Time,
        group: &ReplicaGroup,
        is_urgent: bool,
        effects: &mut Effects,
    ) -> Time {
        let read = &mut self.read;
        read.fetch.set_urgent(is_urgent);
        read.fetch.add_stores(group.list_holders());
        self.failure_time = read.fetch.is_unavailable().then(|| self.failure_time.unwrap_or(now));
        read.poll_fetch(now, JobClass::Background, effects)
    }

    /// Takes the next rows that have arrived.
    pub(super) fn take_batch(&mut self) -> Result<Option<RowBatch>, BlockError> {
        let mut rows = ColdRows::default();
        match self.read.queue.pop_step() {
            None => return Ok(None),
            Some(LoadStep::Blocks(blocks)) => rows.replace_blocks(blocks?),
            // Another store repeats the rows from the start.
            Some(LoadStep::Restart) => {}
            Some(LoadStep::Done) => rows.cover_remaining_objects(),
        }
        let (start, objects) = (self.taken_count, self.objects.clone());
        let end = start.max(objects.partition_point(|(id, _)| rows.covers_object(*id)));
        self.taken_count = end;
        Ok(Some(Box::new(move || rows.into_images(&objects[start..end]))))
    }
}

impl Server {
    /// Prepares the read of the rows that `shard` lacks now, if any.
    pub(super) fn create_evicted_rows(&mut self, shard: ShardId) -> Option<EvictedRows> {
        let residency = &self.shards.get(&shard)?.shard.residency;
        let objects = Arc::new(Vec::from_iter(residency.list_missing_sizes()));
        let all_objects = ObjectSet::From(objects.first()?.0);
        let query = residency.build_query(all_objects, self.game.get_hot_tags());
        let fallback_query = residency.build_fallback_query(&query);
        let error_count = self.run.rewrite.read_error_count;
        let stores = rank_stores(self.config.id, shard, error_count, self.placement.as_ref()?);
        let read =
            self.create_read(Time::ZERO, shard, query.clone(), self.executor.complete, stores);
        Some(EvictedRows {
            read,
            objects,
            taken_count: 0,
            failure_time: None,
            strict_query: query,
            fallback_query,
        })
    }

    /// Continues the read for the current base with its fallback query, if no store has the newest snapshot.
    pub(super) fn start_base_fallback(
        &mut self,
        now: Time,
        placement: &Placement,
        effects: &mut Effects,
    ) {
        let (complete, rewrite) = (self.executor.complete, &mut self.run.rewrite);
        let Some((shard, rows)) = rewrite.get_evicted_rows() else { return };
        let is_due = rows.read.snapshot == complete && rows.failure_time.is_some();
        let Some(query) = rows.fallback_query.take_if(|_| is_due) else { return };
        let strict_query = rows.strict_query.clone();
        let stores = rank_stores(self.config.id, shard, 0, placement);
        let mut read = self.create_read(now, shard, query, complete, stores);
        // Each failed check costs the base another cut, so a store gets one attempt.
        if let Some((snapshot, stores)) = self.run.rewrite.rejected_stores.get(&shard)
            && *snapshot == complete
        {
            read.exclude_from_fallback(stores, &strict_query);
        }
        if let Some((_, rows)) = self.run.rewrite.get_evicted_rows() {
            std::mem::replace(&mut rows.read, read).fetch.cancel(&mut effects.sends);
        }
    }
}
