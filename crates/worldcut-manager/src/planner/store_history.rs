//! What the planner remembers of each store between two plans.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::capacity::CopyClass;
use worldcut_protocol::ids::NodeId;

use super::disk_scores::DiskScores;
use super::store_lateness::StoreLateness;
use super::usage::DiskUsage;
use crate::health::Health;

/// How long a store whose disk has filled gets no replica that another store could keep.
const FULL_STORE_BACKOFF: Duration = Duration::from_mins(10);
/// A store that has freed space reports its error for up to this long.
const ERROR_CLEARING_DELAY: Duration = Duration::from_secs(6);
/// Copies may exceed their limit for this many failure timeouts, in which a compaction may free space.
const OVERCOMMIT_TIMEOUTS: u32 = 2;
/// After that, a store gets only copies for a quorum for this many failure timeouts.
const OVERCOMMIT_BACKOFF_TIMEOUTS: u32 = 15;

#[derive(Default)]
pub(crate) struct StoreHistory {
    /// The number of plans that this leader has begun.
    pub(super) plan_count: usize,
    /// When each store last was full, within [`FULL_STORE_BACKOFF`].
    pub(super) full_times: BTreeMap<NodeId, Duration>,
    /// The stores whose disk errors their lack of space explains, and when that last held.
    pub(super) exhaustion_times: BTreeMap<NodeId, Duration>,
    /// When each store last reported a disk error, within the failure timeout.
    pub(super) error_times: BTreeMap<NodeId, Duration>,
    /// When each store last was in `overcommitted_stores`, within the backoff.
    pub(super) overcommit_times: BTreeMap<NodeId, Duration>,
    /// The stores whose unfinished copies must be cancelled, because they do not fit.
    pub(super) overcommitted_stores: BTreeSet<NodeId>,
    pub(super) disk_scores: DiskScores,
    pub(super) lateness: StoreLateness,
    /// Since when the unfinished copies of each store have exceeded the limit of the lowest class.
    excess_start_times: BTreeMap<NodeId, Duration>,
}

impl StoreHistory {
    pub(super) fn record_statuses(&mut self, health: &Health, usage: &DiskUsage) {
        let Health { clock, timeout, .. } = *health;
        self.full_times.retain(|_, time| clock < *time + FULL_STORE_BACKOFF);
        self.error_times.retain(|_, time| clock < *time + timeout);
        self.overcommit_times.retain(|_, it| clock < *it + timeout * OVERCOMMIT_BACKOFF_TIMEOUTS);
        self.exhaustion_times.retain(|_, time| clock < *time + ERROR_CLEARING_DELAY);
        self.overcommitted_stores.clear();
        let start_times = std::mem::take(&mut self.excess_start_times);
        for (&store, record) in health.stores.iter().filter(|(store, _)| health.is_up(**store)) {
            let has_error = record.status.disk_error.is_some();
            if has_error {
                self.error_times.insert(store, clock);
                if record.status.is_low_on_space() {
                    self.full_times.insert(store, clock);
                }
            }
            let space = &usage.stores[&store];
            if has_error && space.exceeds_limit(CopyClass::Evacuation) {
                self.exhaustion_times.insert(store, clock);
            }
            if space.copy_count > 0 && space.get_available_bytes(CopyClass::Redundancy).is_none() {
                let start_time = start_times.get(&store).copied().unwrap_or(clock);
                self.excess_start_times.insert(store, start_time);
                if has_error || clock > start_time + timeout * OVERCOMMIT_TIMEOUTS {
                    self.overcommitted_stores.insert(store);
                    self.overcommit_times.insert(store, clock);
                }
            }
        }
        self.lateness.update_durations(health);
        self.disk_scores.update_scores(health, |store| {
            let is_full = self
                .full_times
                .get(&store)
                .is_some_and(|time| clock < *time + ERROR_CLEARING_DELAY);
            let status = &health.stores[&store].status;
            // A single such peer may be the faulty one.
            let peers = status.unreachable_stores.iter().filter(|peer| health.is_writable(**peer));
            status.has_slow_disk
                || peers.count() >= 2
                || self.error_times.contains_key(&store) && !is_full
        });
    }
}
