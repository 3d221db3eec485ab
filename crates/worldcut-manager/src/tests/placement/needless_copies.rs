//! Copies that the planner defers, ends or never starts.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use worldcut_protocol::capacity::GroupUsage;
use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;

use crate::tests::cluster::Cluster;
use crate::tests::{SECOND, to_server, to_store};

/// Makes `stores` report 1 GiB for each of their present groups, no progress of any copy, and round
/// trips that are longer by `delay`.
fn freeze_copies(cluster: &mut Cluster, stores: Range<u32>, delay: Duration) {
    let groups = cluster.get_placement().groups.clone();
    for store in stores.map(to_store) {
        let groups = groups.iter().zip(0..).filter(|(group, _)| group.stores.contains(&store));
        let indices = Vec::from_iter(groups.map(|(_, index)| index));
        cluster.edit_store_status(store, move |status| {
            let usage = GroupUsage { byte_count: 1 << 30, min_epoch: 1, max_epoch: 1 };
            status.group_usage = indices.iter().map(|index| (*index, usage)).collect();
            status.replicas.retain(|index, _| indices.contains(index));
            status.directive_echo.1 = status.directive_echo.1.saturating_sub(delay);
        });
    }
}

/// Returns a cluster of three racks with `rack_size` machines each, whose copies never finish.
fn launch_racks(rack_size: u32) -> Cluster {
    let mut cluster = Cluster::new(1, 3 * rack_size, 3 * rack_size);
    let machines = &mut std::sync::Arc::make_mut(&mut cluster.topology).machines;
    machines.iter_mut().for_each(|(index, machine)| machine.rack = index / rack_size);
    let mut cluster = cluster.create_world();
    freeze_copies(&mut cluster, 0..3 * rack_size, Duration::ZERO);
    cluster
}

fn has_further_member(cluster: &Cluster) -> bool {
    cluster.get_placement().groups.iter().any(|group| group.stores.len() > 3)
}

fn has_retiring_store(cluster: &Cluster) -> bool {
    cluster.get_placement().groups.iter().any(|group| !group.retiring.is_empty())
}

#[test]
fn a_returned_rack_is_reinstated_in_a_group_with_a_further_member() {
    let mut cluster = launch_racks(4);
    (8..12).for_each(|index| cluster.kill_node(to_store(index)));
    cluster.run_until(15 * SECOND, has_retiring_store);
    let expected = cluster.get_placement().topology.clone();
    let mut topology = (*expected).clone();
    topology.machines.remove(&7);
    topology.nodes.retain(|_, address| address.machine != 7);
    cluster.ask_managers(1, &AdminRequest::SetTopology { expected, topology: topology.into() });
    cluster.run_until(5 * SECOND, has_further_member);
    (8..12).for_each(|index| cluster.start_node(to_store(index)));
    cluster.run_for(2 * SECOND);
    for group in &cluster.get_placement().groups {
        let racks = BTreeSet::from_iter(group.stores.iter().map(|store| store.index / 4));
        assert_eq!(racks.len(), 3, "{group:?}");
    }
}

#[test]
fn a_returned_store_replaces_the_copy_in_its_rack_in_a_group_with_a_further_member() {
    let mut cluster = launch_racks(4);
    let stores = cluster.get_placement().groups[0].stores.clone();
    let (departing, stopped) = (stores[1].index, stores[2]);
    let expected = cluster.get_placement().topology.clone();
    let mut topology = (*expected).clone();
    topology.machines.remove(&departing);
    topology.nodes.retain(|_, address| address.machine != departing);
    cluster.ask_managers(1, &AdminRequest::SetTopology { expected, topology: topology.into() });
    cluster.kill_node(stopped);
    cluster.run_until(15 * SECOND, |it| it.get_placement().groups[0].retiring == [stopped]);
    assert_eq!(cluster.get_placement().groups[0].stores.len(), 4);
    cluster.start_node(stopped);
    cluster.run_until(2 * SECOND, |it| it.get_placement().groups[0].stores.contains(&stopped));
}

#[test]
fn the_third_replicas_of_a_lost_rack_wait_for_the_cold_rows_for_a_limited_time() {
    for is_loading_endless in [false, true] {
        let mut cluster = launch_racks(3);
        cluster
            .edit_server_status(to_server(0), |it| it.residency.partial_shards = vec![ShardId(0)]);
        (6..9).for_each(|index| cluster.kill_node(to_store(index)));
        cluster.run_for(20 * SECOND);
        assert!(!has_retiring_store(&cluster));
        cluster.status_edits.retain(|node, _| is_loading_endless || *node != to_server(0));
        cluster.run_until(SECOND * if is_loading_endless { 105 } else { 1 }, has_retiring_store);
    }
}

#[test]
fn two_probations_move_a_replica_only_if_both_stores_are_late_for_as_long_as_its_copy_takes() {
    for delay in [Duration::ZERO, SECOND / 2] {
        let mut cluster = launch_racks(3);
        let groups = cluster.get_placement().groups.clone();
        let group = groups.iter().find(|it| it.stores.iter().all(|it| it.index % 3 == 2));
        for store in &group.expect("a group has the last store of each rack").stores[1..] {
            freeze_copies(&mut cluster, store.index..store.index + 1, delay);
            let edit = |message: &mut Message| {
                if let Message::GatewayStatus(status) = message {
                    status.retransmission_percent = 20;
                }
            };
            cluster.status_edits.insert(NodeId::new(Role::Gateway, store.index), Box::new(edit));
        }
        cluster.run_for(50 * SECOND);
        let warnings = cluster.get_status().warnings;
        assert_eq!(warnings.iter().filter(|it| it.contains("on probation for")).count(), 2);
        assert!(!has_further_member(&cluster));
        cluster.run_for(20 * SECOND);
        assert_eq!(has_further_member(&cluster), !delay.is_zero());
    }
}
