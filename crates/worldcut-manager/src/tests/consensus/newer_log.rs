//! A quorum that has started from old disks yields to a manager with the newer catalog.

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::AdminRequest;

use super::{Cluster, SECOND, to_manager, to_server};

/// Returns a stopped cluster in which only the `current` managers know that server 0 is drained.
fn revert_disks(current: &[NodeId], restart_count: usize) -> Cluster {
    let mut cluster = Cluster::launch(6, 3);
    let managers = cluster.topology.list_nodes(Role::Manager).filter(|id| !current.contains(id));
    let old_disks = Vec::from_iter(managers.map(|id| (id, cluster.copy_disk(id))));
    // The newer log ends in a lower term than the stale leader's, in the same, or in a higher one.
    for _ in 0..restart_count {
        cluster.start_node(cluster.get_leader());
        cluster.run_for(SECOND);
    }
    cluster.run_request(AdminRequest::DrainServer { server: to_server(0) });
    cluster.run_for(SECOND);
    cluster.kill_all();
    cluster.disks.extend(old_disks);
    cluster.forget_terms();
    cluster
}

fn expect_newer_catalog(mut cluster: Cluster) {
    cluster.expect_progress(5 * SECOND);
    cluster.run_for(15 * SECOND);
    let status = cluster.get_status();
    assert!(status.nodes[&to_server(0)].is_drained);
    assert_eq!((status.voters.len(), status.rollbacks.len()), (5, 1));
}

#[test]
fn a_blocked_world_resumes_when_managers_with_the_newer_catalog_return() {
    let managers = [4, 5].map(to_manager);
    for current in [&managers[..1], &managers] {
        for restart_count in 0..5 {
            let mut cluster = revert_disks(current, restart_count);
            cluster.start_all();
            current.iter().for_each(|id| cluster.kill_node(*id));
            cluster.expect_no_progress(5 * SECOND);
            cluster.expect_blocked("but the catalog ends at");
            cluster.start_all();
            expect_newer_catalog(cluster);
        }
    }
}

#[test]
fn the_newer_catalog_counts_although_its_manager_joined_before_the_stores_started() {
    let mut cluster = revert_disks(&[to_manager(4)], 0);
    for indices in [0..4, 4..5] {
        indices.for_each(|index| cluster.start_node(to_manager(index)));
        cluster.run_for(3 * SECOND);
    }
    cluster.start_all();
    expect_newer_catalog(cluster);
}

#[test]
fn a_manager_that_is_interrupted_while_it_replaces_the_leader_offers_its_catalog_again() {
    for is_paused in [false, true] {
        let id = to_manager(4);
        let mut cluster = revert_disks(&[id], 0);
        cluster.start_all();
        cluster.kill_node(id);
        cluster.run_for(5 * SECOND);
        let term = cluster.newest.term;
        cluster.start_node(id);
        cluster.run_until(3 * SECOND, |cluster| cluster.newest.term > term);
        match is_paused {
            true => drop(cluster.paused.insert(id)),
            false => cluster.kill_node(id),
        }
        cluster.run_for(12 * SECOND);
        cluster.paused.clear();
        cluster.start_all();
        expect_newer_catalog(cluster);
    }
}
