//! The unfinished jobs of a zone. Quarantined ones are kept apart, so that they delay no others.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::quarantine::HandlerId;

use super::object::get_row_bytes;
use crate::api::decode_job_handler;

#[derive(Default)]
pub(crate) struct JobIndex {
    pub runnable: JobQueue,
    pub suspended: JobQueue,
    /// The quarantines by which the jobs are divided.
    quarantined: BTreeSet<HandlerId>,
}

#[derive(Default)]
pub(crate) struct JobQueue {
    /// The handler and the size of each job, by its id.
    pub jobs: BTreeMap<u64, (HandlerId, usize)>,
    pub byte_count: usize,
}

impl JobIndex {
    /// Accounts for the new `row` of the job `id`, or for its removal.
    pub(super) fn update_row(&mut self, id: u64, row: Option<&[u8]>) {
        for queue in [&mut self.runnable, &mut self.suspended] {
            queue.byte_count -= queue.jobs.remove(&id).map_or(0, |(_, size)| size);
        }
        if let Some(handler) = row.map(decode_job_handler) {
            self.insert_job(id, handler, get_row_bytes(row));
        }
    }

    /// Divides the jobs again, if `quarantined` has changed.
    pub(crate) fn apply_quarantines(&mut self, quarantined: &BTreeSet<HandlerId>) {
        if self.quarantined != *quarantined {
            let empty = Self { quarantined: quarantined.clone(), ..Self::default() };
            let Self { runnable, suspended, .. } = std::mem::replace(self, empty);
            for (id, (handler, size)) in runnable.jobs.into_iter().chain(suspended.jobs) {
                self.insert_job(id, handler, size);
            }
        }
    }

    fn insert_job(&mut self, id: u64, handler: HandlerId, size: usize) {
        let is_quarantined = handler.is_quarantined(&self.quarantined);
        let queue = if is_quarantined { &mut self.suspended } else { &mut self.runnable };
        queue.jobs.insert(id, (handler, size));
        queue.byte_count += size;
    }
}
