//! Decides whether a result that waits for `durable` causes a cut before the interval has passed
//! (`journal/decisions/round-latency.md`).
//!
//! A round costs every server and store the same whatever it saves, so only a small cluster with
//! idle time can afford more of them.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::control::ServerLoad;
use worldcut_protocol::settings::SnapshotSettings;

/// Rounds then take at most about one core in the whole cluster.
const INTERVAL_PER_SERVER: Duration = Duration::from_millis(1);
/// Each layer takes space in three indexes until it is merged, so this bounds the stores' memory.
const INTERVAL_PER_SHARD: Duration = Duration::from_micros(60);
/// A server is busy once its handlers take this share of its time, and until they take half of that.
const BUSY_FRACTION: f32 = 0.1;

#[derive(Default)]
pub(super) struct DemandPolicy {
    busy_servers: BTreeSet<NodeId>,
}

impl DemandPolicy {
    pub(super) fn record_load(&mut self, server: NodeId, load: &ServerLoad) {
        if load.busy_fraction >= BUSY_FRACTION {
            self.busy_servers.insert(server);
        } else if load.busy_fraction < BUSY_FRACTION / 2.0 {
            self.busy_servers.remove(&server);
        }
    }

    /// Returns the shortest time between a cut and the next one on demand, or `None` if there are none.
    /// `min_interval` is the pacer's.
    pub(super) fn compute_interval(
        &self,
        settings: &SnapshotSettings,
        (owners, shard_count): (&BTreeSet<NodeId>, usize),
        min_interval: Duration,
    ) -> Option<Duration> {
        let interval = (INTERVAL_PER_SERVER * owners.len() as u32)
            .max(INTERVAL_PER_SHARD * shard_count as u32)
            .max(min_interval);
        // A smaller gain is not worth the servers' additional statuses.
        let is_useful = 3 * interval <= 2 * Duration::from_millis(settings.interval_ms);
        (settings.cut_on_demand
            && settings.interval_ms <= SnapshotSettings::default().interval_ms
            && is_useful
            && self.busy_servers.is_disjoint(owners))
        .then_some(interval)
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::Role;

    use super::*;

    fn compute_interval_ms(
        policy: &DemandPolicy,
        settings: &SnapshotSettings,
        (server_count, shard_count, min_interval_ms): (u32, usize, u64),
    ) -> Option<u128> {
        let owners = (0..server_count).map(|index| NodeId::new(Role::Server, index)).collect();
        let min_interval = Duration::from_millis(min_interval_ms);
        Some(policy.compute_interval(settings, (&owners, shard_count), min_interval)?.as_millis())
    }

    #[test]
    fn only_a_small_cluster_with_a_short_interval_cuts_on_demand() {
        let (policy, settings) = (DemandPolicy::default(), SnapshotSettings::default());
        let clusters =
            [(3, 48, 1), (3, 48, 8), (3, 100, 1), (3, 48, 11), (11, 11, 0), (3, 3_072, 0)];
        let intervals_ms = clusters.map(|it| compute_interval_ms(&policy, &settings, it));
        assert_eq!(intervals_ms, [Some(3), Some(8), Some(6), None, None, None]);
        for settings in [
            SnapshotSettings { interval_ms: 16, ..settings },
            SnapshotSettings { cut_on_demand: false, ..settings },
        ] {
            assert_eq!(compute_interval_ms(&policy, &settings, clusters[0]), None);
        }
    }

    #[test]
    fn one_busy_owner_ends_cuts_on_demand_until_its_load_has_halved() {
        let mut policy = DemandPolicy::default();
        let states = [(0, 0.07), (7, 0.9), (0, 0.1), (1, 0.0), (0, 0.07), (0, 0.04)];
        let states = states.map(|(index, busy_fraction)| {
            let load = ServerLoad { busy_fraction, ..ServerLoad::default() };
            policy.record_load(NodeId::new(Role::Server, index), &load);
            compute_interval_ms(&policy, &SnapshotSettings::default(), (3, 48, 0)).is_some()
        });
        assert_eq!(states, [true, true, false, false, false, true]);
    }
}
