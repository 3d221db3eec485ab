//! Faults in memory for a silent server's shards while the failure timeout runs.
//!
//! The first touch of fresh memory is most of the cost of loading a shard, above all in a virtual
//! machine. A survivor pays it early, and frees the memory just before its loaders allocate.

use super::{Effects, Event, JobResult, Server, free_value};
use crate::node::{JobClass, Time};
use crate::settings::HEARTBEAT_PERIOD;

const BUFFER_BYTES: usize = 32 << 20;
const MAX_JOB_COUNT: usize = 4;
/// A server is suspected after the failure timeout divided by this.
const SUSPICION_DIVISOR: u32 = 4;

#[derive(Default)]
pub(super) struct Reserve {
    buffers: Vec<Vec<u8>>,
    target_count: usize,
    job_count: usize,
    next_check: Time,
}

impl Reserve {
    pub fn add_buffer(&mut self, buffer: Vec<u8>) {
        self.job_count -= 1;
        self.buffers.push(buffer);
    }

    /// Grows the reserve toward `target_count` buffers, or frees it if that is 0.
    fn resize(&mut self, effects: &mut Effects) {
        if self.target_count == 0 && !self.buffers.is_empty() {
            free_value(std::mem::take(&mut self.buffers), BUFFER_BYTES, effects);
        }
        while self.job_count
            < MAX_JOB_COUNT.min(self.target_count.saturating_sub(self.buffers.len()))
        {
            self.job_count += 1;
            // Zeroed memory would be mapped but not touched.
            effects.spawn(JobClass::Urgent, || Event(JobResult::Reserved(vec![1; BUFFER_BYTES])));
        }
    }
}

/// Returns a survivor's share of the suspects' bytes, if all servers are the size of this one.
/// A server that suspects half of the members is probably cut off itself.
fn estimate_share(own_bytes: usize, suspect_count: usize, member_count: usize) -> usize {
    let survivor_count = member_count.saturating_sub(suspect_count);
    if suspect_count < survivor_count { own_bytes * suspect_count / survivor_count } else { 0 }
}

impl Server {
    pub(super) fn poll_reserve(&mut self, now: Time, effects: &mut Effects) {
        if !self.run.is_running {
            self.reserve.target_count = 0;
        } else if now >= self.reserve.next_check {
            self.reserve.next_check = now + HEARTBEAT_PERIOD;
            let timeout = self.config.settings.failure.get_timeout();
            let suspects = self.run.channels.list_silent(timeout / SUSPICION_DIVISOR);
            let own_bytes = self.shards.values().map(|owned| owned.shard.table.get_byte_count());
            let member_count = self.placement.as_ref().map_or(0, |p| p.members.len());
            let share = estimate_share(own_bytes.sum(), suspects.len(), member_count);
            self.reserve.target_count = share / BUFFER_BYTES;
        }
        self.reserve.resize(effects);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_survivor_reserves_its_share_unless_it_is_in_the_minority() {
        let shares = [0, 2, 4, 7].map(|suspect_count| estimate_share(600, suspect_count, 8));
        assert_eq!(shares, [0, 200, 0, 0]);
    }

    #[test]
    fn the_reserve_grows_to_its_target_and_is_then_freed() {
        let (mut reserve, mut effects) = (Reserve::default(), Effects::default());
        reserve.target_count = MAX_JOB_COUNT + 1;
        for expected_job_count in [MAX_JOB_COUNT, 1, 0] {
            reserve.resize(&mut effects);
            assert_eq!(effects.jobs.len(), expected_job_count);
            effects.jobs.drain(..).for_each(|_| reserve.add_buffer(Vec::new()));
        }
        reserve.target_count = 0;
        reserve.resize(&mut effects);
        assert!(reserve.buffers.is_empty());
    }
}
