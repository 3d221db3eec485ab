//! Finds the stores whose disks work, but stay too slow to keep a current replica.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::NodeId;

use super::health::Health;

/// Every write must be slow for this many failure timeouts. The quorum hides a shorter episode.
const SLOW_DISK_TIMEOUTS: u32 = 15;

/// How long a disk then counts as slow. It may be fast only because its replicas have left.
const SLOW_DISK_BACKOFF: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(super) struct SlowDisks {
    /// Since when each store has reported `has_slow_disk` without an interruption.
    start_times: BTreeMap<NodeId, Duration>,
    backoff_end_times: BTreeMap<NodeId, Duration>,
}

impl SlowDisks {
    pub(super) fn record_statuses(&mut self, health: &Health) {
        self.backoff_end_times.retain(|_, end_time| health.clock < *end_time);
        for (store, record) in &health.stores {
            if !record.status.has_slow_disk || !health.is_up(*store) {
                self.start_times.remove(store);
                continue;
            }
            let start_time = *self.start_times.entry(*store).or_insert(health.clock);
            if health.clock > start_time + health.timeout * SLOW_DISK_TIMEOUTS {
                self.backoff_end_times.insert(*store, health.clock + SLOW_DISK_BACKOFF);
            }
        }
    }

    pub(super) fn list_stores(&self) -> BTreeSet<NodeId> {
        self.backoff_end_times.keys().copied().collect()
    }
}
