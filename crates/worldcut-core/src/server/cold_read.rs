//! One fetch of cold rows, from its request to the installation of each object.

use std::ops::RangeInclusive;

use worldcut_protocol::archive::{BlockError, Fetch, ObjectSet};
use worldcut_protocol::ids::{Epoch, ObjectId};
use worldcut_protocol::node::{JobClass, Time};

use super::decoding::{DecodeQueue, LoadStep};
use super::{Effects, Event, JobResult};
use crate::world::{ColdRows, Shard};

/// One batch is decoded while another is installed.
const DECODED_BATCH_COUNT: usize = 2;

pub(super) struct ColdRead {
    pub id: u64,
    pub fetch: Fetch,
    /// The oldest and the newest snapshot from which the rows may come.
    pub min_epoch: Epoch,
    pub snapshot: Epoch,
    pub queue: DecodeQueue,
    /// When the read started, or last received rows.
    pub progress_time: Time,
    objects: ObjectSet,
    /// The lowest id that has yet to be installed, or `None` after the highest possible one.
    next_object: Option<ObjectId>,
    rows: ColdRows,
    /// `rows` is complete for every requested object up to this one.
    last_complete_object: Option<ObjectId>,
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
            queue: DecodeQueue::new(0, None),
            progress_time: now,
            objects,
            next_object: Some(ObjectId(0)),
            rows: ColdRows::default(),
            last_complete_object: None,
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
            if Some(object) > self.last_complete_object {
                match self.queue.pop_step() {
                    None => return Ok(ReadState::Waiting),
                    Some(LoadStep::Blocks(blocks)) => {
                        self.rows = ColdRows::from_blocks(blocks?);
                        self.last_complete_object = self.rows.get_last_object();
                        self.progress_time = now;
                    }
                    // Another store repeats the rows from the start.
                    Some(LoadStep::Restart) => {}
                    Some(LoadStep::Done) => {
                        self.last_complete_object = Some(ObjectId(u64::MAX));
                        self.progress_time = now;
                    }
                }
                continue;
            }
            if *row_budget == 0 {
                return Ok(ReadState::Installing);
            }
            let rows = self.rows.take_object(object);
            *row_budget = row_budget.saturating_sub(1 + rows.len());
            shard.install_cold_rows(object, rows, self.min_epoch);
            self.next_object = object.0.checked_add(1).map(ObjectId);
        }
        Ok(ReadState::Finished)
    }

    /// Returns the lowest requested object from `next_object` on that `shard` still lacks.
    fn find_next_object(&self, shard: &Shard) -> Option<ObjectId> {
        let (next, residency) = (self.next_object?, &shard.residency);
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
