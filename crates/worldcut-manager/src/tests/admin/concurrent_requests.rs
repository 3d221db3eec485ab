//! Requests that overlap, because their commands are concurrent or were interrupted.

use std::sync::Arc;

use worldcut_protocol::disk::MemoryDisk;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::topology::{MachineIndex, NodeAddress, Topology};

use super::expect_failure;
use crate::tests::{Cluster, SECOND, to_manager, to_server};

impl Cluster {
    pub(in crate::tests) fn build_change(&self, edit: impl FnOnce(&mut Topology)) -> AdminRequest {
        let expected = self.get_placement().topology.clone();
        let mut topology = expected.clone();
        edit(Arc::make_mut(&mut topology));
        AdminRequest::SetTopology { expected, topology }
    }

    pub(in crate::tests) fn build_removal(&self, machine: MachineIndex) -> AdminRequest {
        self.build_change(|topology| {
            topology.machines.remove(&machine);
            topology.nodes.retain(|_, address| address.machine != machine);
        })
    }
}

fn build_addition(cluster: &Cluster, node: NodeId) -> AdminRequest {
    let address = NodeAddress { machine: 0, port: 0, public_port: None };
    cluster.build_change(|topology| _ = topology.nodes.insert(node, address))
}

#[track_caller]
fn expect_done(reply: AdminReply) {
    assert!(matches!(reply, AdminReply::Done), "{reply:?}");
}

#[test]
fn concurrent_removals_and_an_addition_all_finish_while_snapshots_complete() {
    let mut cluster = Cluster::launch(6, 6);
    let gateway = NodeId::new(Role::Gateway, 6);
    let requests =
        [cluster.build_removal(4), cluster.build_removal(5), build_addition(&cluster, gateway)];
    for (request_id, request) in (1..).zip(&requests) {
        cluster.ask_managers(request_id, request);
    }
    cluster.expect_progress(SECOND);
    for (request_id, request) in (1..).zip(requests) {
        expect_done(cluster.finish_request(request_id, request));
    }
    let topology = cluster.get_placement().topology.clone();
    assert_eq!(Vec::from_iter(topology.machines.keys().copied()), [0, 1, 2, 3]);
    assert!(topology.nodes.contains_key(&gateway));
}

#[test]
fn a_removal_is_checked_together_with_those_in_progress() {
    let mut cluster = Cluster::launch(4, 4);
    let [first, second] = [2, 3].map(|machine| cluster.build_removal(machine));
    cluster.ask_managers(1, &first);
    expect_failure(cluster.finish_request(2, second), "2 manager nodes");
    expect_done(cluster.finish_request(1, first));
}

#[test]
fn only_one_of_two_equal_additions_succeeds_and_its_repeat_does_after_a_later_change() {
    let mut cluster = Cluster::launch(3, 3);
    let addition = build_addition(&cluster, to_server(3));
    expect_done(cluster.finish_request(1, addition.clone()));
    expect_failure(cluster.finish_request(2, addition.clone()), "has changed");
    expect_done(cluster.finish_request(3, build_addition(&cluster, to_server(4))));
    cluster.kill_node(cluster.get_leader());
    expect_done(cluster.finish_request(1, addition));
}

#[test]
fn an_unfinished_drain_does_not_undo_a_later_undrain() {
    let mut cluster = Cluster::launch(3, 3);
    let server = to_server(2);
    cluster.ask_managers(1, &AdminRequest::DrainServer { server });
    expect_done(cluster.finish_request(2, AdminRequest::UndrainServer { server }));
    cluster.run_for(SECOND);
    assert!(!cluster.get_status().nodes[&server].is_drained);
    cluster.kill_node(cluster.get_leader());
    expect_failure(cluster.finish_request(1, AdminRequest::DrainServer { server }), "later");
}

#[test]
fn a_removal_that_would_leave_only_drained_servers_fails() {
    let mut cluster = Cluster::launch(4, 4);
    for server in (0..3).map(to_server) {
        expect_done(cluster.run_request(AdminRequest::DrainServer { server }));
    }
    expect_failure(cluster.run_request(cluster.build_removal(3)), "drained");
}

/// Recovers the quorum from the log of manager 0 on `disk`.
fn recover_from_disk(cluster: &mut Cluster, disk: Arc<MemoryDisk>) {
    let topology = cluster.topology.clone();
    topology.list_nodes(Role::Manager).for_each(|manager| cluster.kill_node(manager));
    cluster.disks.insert(to_manager(0), disk);
    cluster.start_forced_manager(&[to_manager(0)]);
    cluster.expect_progress(10 * SECOND);
    (1..4).for_each(|index| cluster.start_node(to_manager(index)));
    cluster.run_for(10 * SECOND);
}

#[test]
fn a_recovery_continues_a_removal_and_keeps_the_nodes_that_were_added_later() {
    for is_finished in [true, false] {
        let mut cluster = Cluster::launch(5, 5);
        let removal = cluster.build_removal(4);
        cluster.paused.insert(to_server(4));
        cluster.ask_managers(1, &removal);
        cluster.run_for(SECOND / 5);
        let disk = cluster.copy_disk(to_manager(0));
        cluster.paused.clear();
        if is_finished {
            expect_done(cluster.finish_request(1, removal));
            expect_done(cluster.run_request(build_addition(&cluster, to_server(5))));
            cluster.topology = cluster.get_placement().topology.clone();
            cluster.start_all();
            cluster.run_for(SECOND);
        }
        recover_from_disk(&mut cluster, disk);
        let topology = cluster.get_placement().topology.clone();
        assert!(!topology.machines.contains_key(&4));
        assert_eq!(topology.nodes.contains_key(&to_server(5)), is_finished);
    }
}

#[test]
fn a_recovery_repeats_no_drain_of_a_server_that_has_taken_shards_since() {
    let mut cluster = Cluster::launch(4, 3);
    let server = to_server(2);
    expect_done(cluster.run_request(AdminRequest::DrainServer { server }));
    cluster.run_for(SECOND);
    let disk = cluster.copy_disk(to_manager(0));
    expect_done(cluster.run_request(AdminRequest::UndrainServer { server }));
    cluster.run_until(60 * SECOND, |cluster| cluster.count_shards(server) > 0);
    cluster.run_for(SECOND);
    recover_from_disk(&mut cluster, disk);
    assert!(!cluster.get_status().nodes[&server].is_drained);
}
