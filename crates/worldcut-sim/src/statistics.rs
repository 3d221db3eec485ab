//! What a run did, which shows that it exercised what it claims to check.

use std::time::Duration;

/// Equal plans give equal statistics.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub simulated_time: Duration,
    pub event_count: u64,
    pub fault_count: u64,
    pub rollback_count: u64,
    /// The histories that followed the first, in the final lineage.
    pub history_count: u64,
    pub handoff_count: u64,
    /// The handoffs that finished while another was preloading.
    pub concurrent_handoff_count: u64,
    pub snapshot_count: u64,
    /// This and the next three are sums over all complete snapshots.
    pub in_flight_count: u64,
    pub migrating_object_count: u64,
    pub parked_message_count: u64,
    pub offloaded_count: u64,
    pub durable_action_count: u64,
    pub lost_action_count: u64,
    /// The results that a gateway delayed for their `durable` notice, at least.
    pub held_result_count: u64,
    /// Covers the time, sender and receiver of every message; see
    /// [`Plan::hashes_messages`](crate::Plan::hashes_messages).
    pub trace_hash: u64,
}

impl Statistics {
    /// The sum does not depend on the order of the runs.
    pub fn add_run(&mut self, other: &Self) {
        self.simulated_time += other.simulated_time;
        self.event_count += other.event_count;
        self.fault_count += other.fault_count;
        self.rollback_count += other.rollback_count;
        self.history_count += other.history_count;
        self.handoff_count += other.handoff_count;
        self.concurrent_handoff_count += other.concurrent_handoff_count;
        self.snapshot_count += other.snapshot_count;
        self.in_flight_count += other.in_flight_count;
        self.migrating_object_count += other.migrating_object_count;
        self.parked_message_count += other.parked_message_count;
        self.offloaded_count += other.offloaded_count;
        self.durable_action_count += other.durable_action_count;
        self.lost_action_count += other.lost_action_count;
        self.held_result_count += other.held_result_count;
        self.trace_hash ^= other.trace_hash;
    }
}
