//! What the leader waits for before it releases a stopping machine.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, StopProgress};
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::topology::MachineIndex;

use super::{Cluster, SECOND, to_server, to_store};

/// Repeats the announcement of each of `machines` for `duration`, and returns the last answers.
fn request_stops(
    cluster: &mut Cluster,
    machines: &[MachineIndex],
    duration: Duration,
) -> Vec<StopProgress> {
    let end_time = cluster.now + duration;
    loop {
        let request_stop =
            |&machine| match cluster.run_request(AdminRequest::PrepareStop { machine }) {
                AdminReply::StopProgress(progress) => progress,
                reply => panic!("unexpected {reply:?}"),
            };
        let answers = Vec::from_iter(machines.iter().map(request_stop));
        if cluster.now >= end_time {
            return answers;
        }
    }
}

fn count_released(answers: &[StopProgress]) -> usize {
    answers.iter().filter(|it| matches!(it, StopProgress::Released { .. })).count()
}

fn retain_snapshot(cluster: &mut Cluster) -> Epoch {
    let request = AdminRequest::CreateSnapshot { is_full: false, is_retained: true, name: None };
    match cluster.run_request(request) {
        AdminReply::Snapshot(snapshot) => snapshot.id,
        reply => panic!("unexpected {reply:?}"),
    }
}

/// Stops the three machines of group 0, while `edit` changes the status of each store. It also gets
/// whether that store is one of the three.
fn check_group_stop(cluster: &mut Cluster, edit: impl Fn(&mut StoreStatus, bool) + Copy + 'static) {
    let machines =
        Vec::from_iter(cluster.get_placement().groups[0].stores.iter().map(|it| it.index));
    for index in 0..6 {
        let is_source = machines.contains(&index);
        cluster.edit_store_status(to_store(index), move |status| edit(status, is_source));
    }
    let answers = request_stops(cluster, &machines, 15 * SECOND);
    assert_eq!(count_released(&answers), 1, "{answers:?}");
    let last_copies = answers.iter().filter(|it| matches!(it, StopProgress::LastCopy { .. }));
    assert_eq!(last_copies.count(), 2, "{answers:?}");
    cluster.status_edits.clear();
    assert_eq!(count_released(&request_stops(cluster, &machines, 3 * SECOND)), 3);
}

#[test]
fn a_stop_waits_until_two_other_stores_have_every_retained_snapshot() {
    // The other stores may be copying the snapshot, or may have found no source so far.
    for silent_sources in [None, Some(&[] as &[NodeId])] {
        let mut cluster = Cluster::launch(6, 6);
        let id = retain_snapshot(&mut cluster);
        check_group_stop(&mut cluster, move |status, is_source| {
            let state = status.replicas.get_mut(&0).filter(|_| !is_source);
            state.into_iter().for_each(|state| state.add_missing_pin(id, silent_sources));
        });
    }
}

#[test]
fn a_stop_waits_until_two_other_stores_have_the_transfer_log() {
    check_group_stop(&mut Cluster::launch(6, 6), |status, is_source| {
        status.transfer_log.last_epochs.extend(is_source.then_some((0, 1)));
        status.replicas.entry(0).and_modify(|state| state.transfers.is_copying = !is_source);
    });
}

#[test]
fn a_stop_does_not_wait_for_a_snapshot_that_no_store_has() {
    let mut cluster = Cluster::launch(4, 4);
    let id = retain_snapshot(&mut cluster);
    for store in (0..4).map(to_store) {
        cluster.edit_store_status(store, move |status| {
            status.replicas.values_mut().for_each(|state| state.add_missing_pin(id, Some(&[])));
        });
    }
    assert_eq!(count_released(&request_stops(&mut cluster, &[3], 5 * SECOND)), 1);
}

#[test]
fn the_shards_of_a_stopping_machine_are_spread_although_a_server_is_empty() {
    let mut cluster = Cluster::launch(6, 6);
    let server = to_server(0);
    cluster.run_request(AdminRequest::DrainServer { server });
    // No refill starts, and no evacuation ends, while every shard lacks cold rows.
    for index in 1..6 {
        cluster.edit_server_status(to_server(index), |status| {
            status.residency.partial_shards = (0..24).map(ShardId).collect();
        });
    }
    cluster.run_for(SECOND);
    cluster.run_request(AdminRequest::UndrainServer { server });
    request_stops(&mut cluster, &[5], 2 * SECOND);
    let placement = cluster.get_placement();
    let evacuations = placement.list_handoffs().filter(|handoff| handoff.is_evacuation);
    let targets = Vec::from_iter(evacuations.flat_map(|handoff| handoff.targets.values()));
    assert!(!targets.is_empty(), "the evacuation has not started");
    assert_eq!(BTreeSet::from_iter(&targets).len(), targets.len(), "{targets:?}");
}

#[test]
fn a_stop_that_waits_only_for_cold_rows_reports_no_rollback() {
    let mut cluster = Cluster::launch(4, 4);
    let shard = ShardId::default();
    let owner = cluster.get_placement().get_owner(shard, 0);
    for server in (0..4).map(to_server) {
        cluster.edit_server_status(server, move |status| match server == owner {
            true => status.residency.retained_shards = vec![(shard, 1)],
            false => status.residency.partial_shards = vec![shard],
        });
    }
    let answers = request_stops(&mut cluster, &[owner.index], 10 * SECOND);
    assert_eq!(cluster.count_shards(owner), 0);
    assert!(matches!(answers[0], StopProgress::Needed { .. }), "{answers:?}");
    cluster.status_edits.clear();
    assert_eq!(count_released(&request_stops(&mut cluster, &[owner.index], SECOND)), 1);
}

#[test]
fn a_stop_first_moves_the_shards_whose_owner_needs_its_store_for_a_quorum() {
    let mut cluster = Cluster::launch(5, 5);
    let placement = cluster.get_placement();
    let shard = placement.shards[0];
    let mut stores = placement.groups[shard.group as usize].stores.clone();
    stores.retain(|store| store.index != shard.server.index);
    cluster.disconnect(shard.server, |peer| peer == stores[0]);
    let (machines, end_time) = ([stores[1].index], cluster.now + 20 * SECOND);
    while count_released(&request_stops(&mut cluster, &machines, Duration::ZERO)) == 0 {
        assert!(cluster.now < end_time, "machine-{} was not released", machines[0]);
    }
    let placement = cluster.get_placement();
    for owned in placement.shards.iter().filter(|it| it.server == shard.server) {
        let members = placement.groups[owned.group as usize].stores.iter();
        assert!(members.filter(|store| !stores[..2].contains(store)).count() >= 2, "{owned:?}");
    }
}

#[test]
fn a_stop_waits_for_a_server_that_loads_cold_rows_of_its_store() {
    let mut cluster = Cluster::launch(4, 4);
    let (placement, shard) = (cluster.get_placement(), ShardId::default());
    let owner = placement.get_owner(shard, 0);
    let store =
        *placement.get_group(shard).stores.iter().find(|it| it.index != owner.index).unwrap();
    cluster.edit_server_status(owner, move |status| status.residency.partial_shards = vec![shard]);
    assert_eq!(count_released(&request_stops(&mut cluster, &[store.index], 10 * SECOND)), 0);
    cluster.status_edits.clear();
    assert_eq!(count_released(&request_stops(&mut cluster, &[store.index], SECOND)), 1);
}

/// Waits for a final snapshot. It first kills the gateways, since fake ones confirm no suspension.
fn stop_world(cluster: &mut Cluster, machines: &[MachineIndex]) {
    let gateways = Vec::from_iter(cluster.topology.list_nodes(Role::Gateway));
    gateways.into_iter().for_each(|gateway| cluster.kill_node(gateway));
    let answers = request_stops(cluster, machines, 8 * SECOND);
    let is_final = |it| matches!(it, &StopProgress::Released { final_snapshot: Some(_) });
    assert!(answers.iter().any(is_final), "{answers:?}");
}

#[test]
fn a_machine_that_starts_and_stops_again_does_not_get_its_earlier_release() {
    let mut cluster = Cluster::new(1, 4, 4).with_voter_count(3).create_world();
    stop_world(&mut cluster, &[0, 1, 2, 3]);
    cluster.kill_all();
    let nodes = cluster.list_all().into_iter().filter(|node| node.index < 3);
    nodes.for_each(|node| cluster.start_node(node));
    cluster.expect_progress(30 * SECOND);
    for _ in 0..20 {
        let answers = request_stops(&mut cluster, &[3], Duration::ZERO);
        let is_final = matches!(answers[0], StopProgress::Released { final_snapshot: Some(_) });
        assert!(!is_final, "{answers:?}");
    }
    assert_eq!(count_released(&request_stops(&mut cluster, &[3], 3 * SECOND)), 1);
}

#[test]
fn the_world_does_not_stop_while_a_returning_server_joins() {
    let mut cluster = Cluster::launch(5, 2);
    (0..5).for_each(|index| cluster.kill_node(NodeId::new(Role::Gateway, index)));
    assert_eq!(count_released(&request_stops(&mut cluster, &[0], 8 * SECOND)), 1);
    cluster.kill_node(to_server(0));
    cluster.start_node(to_store(0));
    cluster.run_for(SECOND / 2);
    let answers = request_stops(&mut cluster, &[1], 2 * SECOND);
    assert!(matches!(answers[0], StopProgress::Draining { .. }), "{answers:?}");
    cluster.start_node(to_server(0));
    let answers = request_stops(&mut cluster, &[1], 8 * SECOND);
    assert_eq!(answers, [StopProgress::Released { final_snapshot: None }]);
}
