//! A manager that `manager recover` has started changes nothing until it forms its quorum.

use worldcut_protocol::ids::NodeId;

use super::{Cluster, SECOND, to_manager};

impl Cluster {
    pub(in crate::tests) fn start_forced_manager(&mut self, survivors: &[NodeId]) {
        self.options.forced_voters = Some(survivors.iter().copied().collect());
        self.start_node(survivors[0]);
        self.options.forced_voters = None;
    }
}

/// Returns five managers without a quorum, of which the first waits for the second to recover it.
fn start_waiting_recovery() -> Cluster {
    let mut cluster = Cluster::launch(5, 2);
    (1..4).for_each(|index| cluster.kill_node(to_manager(index)));
    cluster.run_for(2 * SECOND);
    cluster.start_forced_manager(&[0, 1].map(to_manager));
    cluster.run_for(SECOND);
    cluster
}

#[test]
fn a_waiting_recovery_passes_no_wall_clock_term_to_the_other_managers() {
    let mut cluster = start_waiting_recovery();
    (2..4).for_each(|index| cluster.start_node(to_manager(index)));
    cluster.expect_progress(15 * SECOND);
    assert!(cluster.newest.term < 100, "the term is {}", cluster.newest.term);
}

#[test]
fn a_recovery_that_has_timed_out_forces_no_quorum_later() {
    let mut cluster = start_waiting_recovery();
    cluster.run_for(14 * SECOND);
    cluster.start_node(to_manager(1));
    cluster.run_for(6 * SECOND);
    assert_eq!(cluster.newest.generation, 1);
    cluster.start_all();
    cluster.expect_progress(3 * SECOND);
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn a_recovery_deposes_no_working_leader_that_it_or_a_peer_can_reach() {
    for is_leader_reachable in [true, false] {
        let mut cluster = Cluster::launch(3, 3);
        let (leader, follower) = (cluster.get_leader(), cluster.list_followers()[0]);
        let term = cluster.newest.term;
        cluster.disconnect(follower, |peer| peer == leader && !is_leader_reachable);
        cluster.start_forced_manager(&[follower]);
        cluster.run_for(15 * SECOND);
        assert_eq!((cluster.newest.term, cluster.newest.generation), (term, 1));
    }
}

#[test]
fn a_recovery_replaces_a_running_leader_whose_catalog_is_stale() {
    let mut cluster = Cluster::launch(3, 3);
    let old_disks = [0, 1, 2].map(to_manager).map(|id| (id, cluster.copy_disk(id)));
    cluster.run_for(SECOND);
    cluster.kill_all();
    cluster.disks.extend(old_disks);
    cluster.start_all();
    cluster.forget_terms();
    cluster.run_for(3 * SECOND);
    cluster.expect_blocked("but the catalog ends at");
    let follower = cluster.list_followers()[0];
    cluster.start_forced_manager(&[follower]);
    cluster.expect_progress(5 * SECOND);
}
