//! Lengthens the followers' election timeout while leaders change in quick succession.
//!
//! A leader of an overloaded cluster can miss its heartbeats. Its successor has the same load, and
//! every node's new connection on top of it, so with a fixed timeout no leader would last.

use std::time::Duration;

use worldcut_protocol::node::Time;

/// Each period without a new leader undoes one step of the backoff.
const STABLE_PERIOD: Duration = Duration::from_secs(10);

/// The first election and the next one change nothing; each further one doubles the timeout.
const FREE_ELECTION_COUNT: u32 = 2;
const MAX_DOUBLING_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct ElectionBackoff {
    election_count: u32,
    last_election_time: Time,
}

impl ElectionBackoff {
    pub(super) fn record_election(&mut self, now: Time) {
        let count = self.count_recent_elections(now) + 1;
        self.election_count = count.min(FREE_ELECTION_COUNT + MAX_DOUBLING_COUNT);
        self.last_election_time = now;
    }

    pub(super) fn get_factor(&self, now: Time) -> u32 {
        1 << self.count_recent_elections(now).saturating_sub(FREE_ELECTION_COUNT)
    }

    fn count_recent_elections(&self, now: Time) -> u32 {
        let period_count = (now - self.last_election_time).div_duration_f64(STABLE_PERIOD);
        self.election_count.saturating_sub(period_count as u32)
    }
}
