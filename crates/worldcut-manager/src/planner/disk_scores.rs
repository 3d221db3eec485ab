//! One decaying score for each store's disk, from 0 for a healthy one to 1.
//!
//! The score rises while the disk is slow or has just failed, or its store reaches no source, and decays otherwise, so intermittent
//! faults add up. Replicas move only to a clearly better store, so a fault of all disks moves none.

use std::collections::BTreeMap;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;

use crate::health::Health;

/// The time constant of the rise, in failure timeouts.
const RISE_TIMEOUTS: u32 = 30;
/// That of the decay. It is long, since a disk may look healthy only because its replicas have left.
const DECAY_TIME: Duration = Duration::from_secs(400);
/// A continuous fault reaches this score after 15 failure timeouts. The quorum hides a shorter one.
const DEGRADED_SCORE: f64 = 0.4;
/// A degraded disk stays so until its score is below this.
const RECOVERED_SCORE: f64 = 0.2;

#[derive(Default)]
struct DiskScore {
    value: f64,
    is_degraded: bool,
}

#[derive(Default)]
pub(super) struct DiskScores {
    scores: BTreeMap<NodeId, DiskScore>,
    update_time: Duration,
}

impl DiskScores {
    /// Advances the scores to `health.clock`. `is_faulty` applies to the time since the last call.
    pub(super) fn update_scores(&mut self, health: &Health, is_faulty: impl Fn(NodeId) -> bool) {
        let elapsed = (health.clock - self.update_time).min(health.timeout);
        self.update_time = health.clock;
        self.scores.retain(|store, _| health.stores.contains_key(store));
        for store in health.stores.keys().copied() {
            let DiskScore { value, is_degraded } = self.scores.entry(store).or_default();
            let (target, time_constant) = match health.is_up(store) && is_faulty(store) {
                true => (1.0, health.timeout * RISE_TIMEOUTS),
                false => (0.0, DECAY_TIME),
            };
            *value += (target - *value) * elapsed.div_duration_f64(time_constant).min(1.0);
            *is_degraded = *value >= if *is_degraded { RECOVERED_SCORE } else { DEGRADED_SCORE };
        }
    }

    pub(super) fn is_degraded(&self, store: NodeId) -> bool {
        self.scores.get(&store).is_some_and(|score| score.is_degraded)
    }

    /// Returns whether `other` is degraded, and `store` has less than half of its score.
    pub(super) fn is_clearly_better(&self, store: NodeId, other: NodeId) -> bool {
        let get_score = |store| self.scores.get(&store).map_or(0.0, |score| score.value);
        self.is_degraded(other) && 2.0 * get_score(store) < get_score(other)
    }
}
