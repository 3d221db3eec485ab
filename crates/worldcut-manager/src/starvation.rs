//! Finds the servers that have caused a rollback and still miss heartbeats.
//!
//! Such a server may lack the CPU time for shards, and would cause another rollback with them. The
//! limits of [`super::lateness`] compare machines, and miss it if most machines have one.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;

use super::observations::LeaderContext;
use super::probation::REPEAT_WINDOW_MS;

/// A status that is this late ends a stall.
pub(super) const MIN_STALL_DURATION: Duration = Duration::from_millis(150);
/// Two stalls within this time count until the first is this old.
const STALL_EXPIRY: Duration = Duration::from_secs(20);

/// When the last two stalls of a process ended, on [`super::health::Health::clock`].
#[derive(Default)]
pub(super) struct Stalls {
    last_end_time: Option<Duration>,
    previous_end_time: Option<Duration>,
}

impl Stalls {
    pub(super) fn record_stall(&mut self, clock: Duration) {
        self.previous_end_time = self.last_end_time.replace(clock);
    }

    /// A single stall, such as a pause, counts only for the `observation_time` in which a second may follow.
    fn are_ongoing(&self, clock: Duration, observation_time: Duration) -> bool {
        self.last_end_time.is_some_and(|time| clock < time + observation_time)
            || self.previous_end_time.is_some_and(|time| clock < time + STALL_EXPIRY)
    }
}

/// Lists the servers that should get no shards. There are none if half of the assignable ones stall,
/// since the cause is then an overload or the leader.
pub(super) fn list_starved_servers(context: LeaderContext) -> BTreeSet<NodeId> {
    let LeaderContext { catalog, health, unix_time_ms, .. } = context;
    let rollbacks = catalog.rollbacks.iter();
    let recent = rollbacks.filter(|it| unix_time_ms.abs_diff(it.unix_time_ms) < REPEAT_WINDOW_MS);
    let is_stalling = |server: &NodeId| {
        let record = health.servers.get(server);
        record.is_some_and(|it| it.stalls.are_ongoing(health.clock, health.timeout / 2))
    };
    let starved =
        BTreeSet::from_iter(recent.flat_map(|it| &it.lost_servers).copied().filter(is_stalling));
    let assignable = || health.servers.keys().filter(|it| catalog.is_assignable(**it));
    let steady_count = assignable().filter(|it| health.is_up(**it) && !is_stalling(it)).count();
    if 2 * steady_count > assignable().count() { starved } else { BTreeSet::new() }
}
