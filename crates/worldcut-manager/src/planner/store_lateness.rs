//! Measures for how long each store has been later than the others.
//!
//! A probation shows only that a machine's servers are slow, and most end sooner than a copy would.

use std::time::Duration;

use worldcut_protocol::ids::NodeId;

use crate::health::Health;
use crate::lateness::{TOLERANCE, find_median};
use crate::node_table::NodeTable;

/// Time on time counts for this fraction of late time, so that intermittent lateness adds up.
const RECOVERY_DIVISOR: u32 = 4;
const MAX_LATE_DURATION: Duration = Duration::from_mins(2);

#[derive(Default)]
pub(super) struct StoreLateness {
    late_durations: NodeTable<Duration>,
    update_time: Duration,
}

impl StoreLateness {
    /// Applies the stores' last round trips to the time since the last call.
    pub(super) fn update_durations(&mut self, health: &Health) {
        let elapsed = (health.clock - self.update_time).min(health.timeout / 4);
        self.update_time = health.clock;
        let running = health.stores.iter().filter(|(store, _)| health.is_up(**store));
        let median = find_median(running.clone().map(|(_, record)| record.round_trip), Ord::cmp);
        for (store, record) in running {
            let duration = self.late_durations.get_or_insert_default(*store);
            *duration = match record.round_trip > 2 * median + TOLERANCE {
                true => (*duration + elapsed).min(MAX_LATE_DURATION),
                false => duration.saturating_sub(elapsed / RECOVERY_DIVISOR),
            };
        }
    }

    /// Returns whether `store` has been late for `duration`, or for as long as is measured.
    pub(super) fn was_late_for(&self, store: NodeId, duration: Duration) -> bool {
        self.late_durations.get(&store).is_some_and(|it| *it >= duration.min(MAX_LATE_DURATION))
    }
}
