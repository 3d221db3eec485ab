//! Measures for how long each server on probation has been up and not slow.
//!
//! The catalog has the start of each such period that has lasted for a while, so that a new leader, or the
//! server's successor after a patch, continues it.

use std::collections::BTreeMap;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;

use crate::catalog::Change;
use crate::observations::LeaderContext;

/// A shorter period is not recorded, which bounds the commits for a machine that is slow now and then.
const MIN_RECORDED_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Recoveries {
    durations: BTreeMap<NodeId, Duration>,
    /// On [`crate::health::Health::clock`].
    update_time: Duration,
}

impl Recoveries {
    /// Advances the duration of each server on probation, and returns the changes that record them.
    pub(super) fn update_durations(
        &mut self,
        LeaderContext { catalog, health, unix_time_ms, .. }: LeaderContext,
        is_healthy: impl Fn(NodeId) -> bool,
    ) -> Vec<Change> {
        let elapsed = health.clock - std::mem::replace(&mut self.update_time, health.clock);
        let (previous, mut changes) = (std::mem::take(&mut self.durations), Vec::new());
        for (&server, probation) in catalog.probations.iter().filter(|(_, it)| it.is_active()) {
            let recorded_ms = probation.recovery_unix_time_ms;
            let duration = match previous.get(&server) {
                _ if !is_healthy(server) => Duration::ZERO,
                Some(duration) => *duration + elapsed,
                None => Duration::from_millis(
                    recorded_ms.map_or(0, |it| unix_time_ms.saturating_sub(it)),
                ),
            };
            self.durations.insert(server, duration);
            let start_ms = (duration >= MIN_RECORDED_DURATION)
                .then(|| unix_time_ms.saturating_sub(duration.as_millis() as u64));
            if start_ms.is_some() != recorded_ms.is_some() {
                changes.push(Change::SetRecoveryTime(server, start_ms));
            }
        }
        changes
    }

    pub(super) fn get_duration(&self, server: NodeId) -> Duration {
        self.durations.get(&server).copied().unwrap_or_default()
    }
}
