//! One fetch of cold rows, from its request to the installation of each object.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use worldcut_protocol::archive::{BlockError, Fetch, ObjectSet, RowQuery, Selection};
use worldcut_protocol::ids::{Epoch, NodeId, ObjectId};
use worldcut_protocol::node::{JobClass, Time};

use super::decoding::{DecodeQueue, LoadStep};
use super::{Effects, Event, JobResult};
use crate::world::{ColdRows, Shard};

/// One batch is decoded while another is installed.
const DECODED_BATCH_COUNT: usize = 2;

pub(super) struct ColdRead {
    pub id: u64,
    pub fetch: Fetch,
    /// The oldest and the newest snapshot from which the rows may come, unless a checksum proves them.
    pub min_epoch: Epoch,
    pub snapshot: Epoch,
    /// It has a [fallback query](crate::world::Residency::build_fallback_query), if one exists.
    pub is_fallback: bool,
    pub queue: DecodeQueue,
    pub start_time: Time,
    /// When the read started, or last received rows.
    pub progress_time: Time,
    objects: ObjectSet,
    rows: ColdRows,
}

#[derive(PartialEq, Eq)]
pub(super) enum ReadState {
    Waiting,
    /// The step's budget has ended before the rows that have arrived.
    Installing,
    Finished,
}

impl ColdRead {
    pub(super) fn new(
        id: u64,
        fetch: Fetch,
        epochs: RangeInclusive<Epoch>,
        objects: ObjectSet,
        now: Time,
    ) -> Self {
        Self {
            id,
            fetch,
            min_epoch: *epochs.start(),
            snapshot: *epochs.end(),
            is_fallback: false,
            queue: DecodeQueue::new(0, None),
            start_time: now,
            progress_time: now,
            objects,
            rows: ColdRows::default(),
        }
    }

    /// Sends `strict_query` to `stores` instead of the fallback query. They have supplied invalid rows, and
    /// would otherwise keep answering before a store with a newer snapshot.
    pub(super) fn exclude_from_fallback(
        &mut self,
        stores: &BTreeSet<NodeId>,
        strict_query: &RowQuery,
    ) {
        for store in stores {
            self.fetch.override_selection(*store, Selection::Rows(strict_query.clone()));
        }
    }

    /// Returns whether this read has named `object`, which a stream does not.
    pub(super) fn is_listed(&self, object: ObjectId) -> bool {
        matches!(&self.objects, ObjectSet::Listed(ids) if ids.binary_search(&object).is_ok())
    }

    /// Starts the decoding of what has arrived, sends the requests that are due, and returns the time
    /// of the next call.
    pub(super) fn poll_fetch(&mut self, now: Time, class: JobClass, effects: &mut Effects) -> Time {
        let (loader_id, fetch) = (self.id, &mut self.fetch);
        for decode in self.queue.start_jobs(DECODED_BATCH_COUNT, false, &mut || fetch.take_event())
        {
            effects.spawn(class, move || Event(JobResult::Decoded { loader_id, step: decode() }));
        }
        let deadline = fetch.poll(now, &mut effects.sends);
        if self.queue.has_step() { now } else { deadline }
    }

    /// Installs the objects whose rows have arrived, until it has subtracted all of `row_budget`.
    pub(super) fn install_objects(
        &mut self,
        now: Time,
        shard: &mut Shard,
        row_budget: &mut usize,
    ) -> Result<ReadState, BlockError> {
        while let Some(object) = self.find_next_object(shard) {
            if !self.rows.covers_object(object) {
                match self.queue.pop_step() {
                    None => return Ok(ReadState::Waiting),
                    Some(LoadStep::Blocks(blocks)) => {
                        self.rows.replace_blocks(blocks?);
                        self.progress_time = now;
                    }
                    // Another store repeats the rows from the start.
                    Some(LoadStep::Restart) => {}
                    Some(LoadStep::Done) => {
                        self.rows.cover_remaining_objects();
                        self.progress_time = now;
                    }
                }
                continue;
            }
            if *row_budget == 0 {
                return Ok(ReadState::Installing);
            }
            let rows = self.rows.take_object(object)?;
            *row_budget = row_budget.saturating_sub(1 + rows.len());
            shard.install_cold_rows(object, rows, self.min_epoch)?;
        }
        Ok(ReadState::Finished)
    }

    /// Returns the lowest requested object that `shard` lacks, and that the read has not passed. One that
    /// is evicted behind the read needs another.
    fn find_next_object(&self, shard: &Shard) -> Option<ObjectId> {
        let (next, residency) = (self.rows.get_next_object()?, &shard.residency);
        match &self.objects {
            ObjectSet::From(first) => {
                let late_object =
                    residency.accepts_late_rows().then(|| self.rows.find_object(next));
                residency
                    .list_nonresident(next.max(*first))
                    .take(1)
                    .chain(late_object.flatten())
                    .min()
            }
            ObjectSet::Listed(ids) => {
                let remaining = &ids[ids.partition_point(|id| *id < next)..];
                remaining.iter().copied().find(|id| !residency.is_resident(*id))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::archive::{
        Block, Change, FetchEvent, HotTags, LayerId, Operation, Tail,
    };
    use worldcut_protocol::codec::{self, Slice};
    use worldcut_protocol::ids::ShardId;
    use worldcut_protocol::rows::{Meta, RowKey, tag};

    use super::*;
    use crate::world::Value;

    const SHARD: ShardId = ShardId(0);
    const COLD_KEY: RowKey = RowKey::new(tag::FIRST_COMPONENT, 0);

    fn deliver_rows(read: &mut ColdRead, shard: &mut Shard, objects: &[ObjectId]) {
        let mut changes = Vec::new();
        for &object in objects {
            let operation = Operation::Put(Slice(b"row"));
            Change { object, key: COLD_KEY, operation }.encode_into(&mut changes);
        }
        let layer = LayerId { shard: SHARD, from: 0, to: 1 };
        let block = Block::from_changes(layer, 0, changes, Some(&Tail::default()));
        let mut event = Some(FetchEvent::Blocks(vec![block]));
        for decode in read.queue.start_jobs(1, false, &mut || event.take()) {
            read.queue.handle_decoded(decode());
        }
        read.install_objects(Time::ZERO, shard, &mut 100).unwrap();
    }

    #[test]
    fn an_object_that_is_evicted_after_a_read_has_discarded_its_rows_stays_nonresident() {
        let ids = [0, 1, 2, 3].map(|serial| ObjectId::from_genesis(SHARD, serial));
        for objects in [ObjectSet::From(ids[0]), ObjectSet::Listed(ids.into())] {
            let mut shard = Shard::new(SHARD);
            let meta = codec::encode(&Meta { kind: "chest", migration_count: 0 });
            for id in ids {
                shard.table.write_row(id, RowKey::META, Some(meta[..].into()));
            }
            shard.mark_nonresident(1, Default::default());
            shard.build_resident_set(1, HotTags::default(), Default::default());
            for id in [ids[1], ids[2]] {
                shard.install_cold_rows(id, vec![(COLD_KEY, Value::from(&b"row"[..]))], 1).unwrap();
            }
            shard.summary.tick += 100;
            let fetch = Fetch::new(1, SHARD, 0, Default::default(), Vec::new());
            let mut read = ColdRead::new(1, fetch, 1..=1, objects, Time::ZERO);
            deliver_rows(&mut read, &mut shard, &ids[..2]);
            deliver_rows(&mut read, &mut shard, &ids[2..3]);
            assert_eq!(shard.visit_resident_object(0, 1, Time::ZERO), 1);
            deliver_rows(&mut read, &mut shard, &ids[3..]);
            assert_eq!(ids.map(|id| shard.residency.is_resident(id)), [true, false, true, true]);
        }
    }
}
