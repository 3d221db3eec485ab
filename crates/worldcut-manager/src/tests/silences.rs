//! Several nodes are silent or late at once.

use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::node::{Effects, Time};
use worldcut_protocol::protocol::control::ServerStatus;

use super::{Cluster, SECOND, to_manager, to_server};
use crate::build_initial_placement;
use crate::catalog::Catalog;
use crate::health::Health;
use crate::histories::LeaderId;
use crate::observations::LeaderContext;
use crate::rounds::Rounds;
use crate::self_test::SelfTest;

#[test]
fn one_rollback_covers_servers_that_fall_silent_within_half_a_timeout() {
    for gap in [450, 850].map(Duration::from_millis) {
        let (mut cluster, lost) = (Cluster::launch(6, 6), [4, 5].map(to_server));
        cluster.paused.insert(lost[0]);
        cluster.run_for(gap);
        cluster.paused.insert(lost[1]);
        cluster.run_until(2 * SECOND, |cluster| cluster.newest.generation > 1);
        cluster.expect_progress(2 * SECOND);
        let rollbacks = cluster.get_status().rollbacks;
        assert_eq!(Vec::from_iter(rollbacks.iter().map(|info| &info.lost_servers)), [&lost]);
    }
}

#[test]
fn a_new_leader_of_a_large_cluster_starts_no_self_test_during_its_takeover() {
    for (machine_count, expected_ms) in [(5, 0), (400, 2_900)] {
        let Cluster { topology, settings, defects, .. } =
            Cluster::new(1, machine_count, machine_count);
        let mut placement = build_initial_placement(&topology, &Default::default());
        placement.members = Cluster::launch(5, 5).get_placement().members.clone();
        let (placement, catalog) = (Arc::new(placement), Catalog::default());
        let rounds = Rounds::new(placement.clone(), &catalog, true);
        let mut health = Health::new(Time::ZERO, &settings.failure);
        let (mut self_test, mut effects) = (SelfTest::default(), Effects::<()>::default());
        let start_time_ms = (0..5_000).step_by(100).find(|&time_ms| {
            let now = Time::from_millis(time_ms);
            health.advance_clock(now, true);
            for server in placement.members.keys() {
                let status = ServerStatus { sequence: time_ms, ..ServerStatus::default() };
                health.record_server(*server, status);
            }
            let context = LeaderContext {
                catalog: &catalog,
                placement: &placement,
                rounds: &rounds,
                health: &health,
                settings: &settings,
                unix_time_ms: time_ms,
                snapshot_age_ms: 0,
                leader: to_manager(0),
                leader_id: LeaderId { incarnation: 1, term: 2, defects },
            };
            self_test.send_probes(now, (to_manager(0), context), SECOND, &mut effects);
            !effects.sends.is_empty()
        });
        assert_eq!(start_time_ms, Some(expected_ms));
    }
}
