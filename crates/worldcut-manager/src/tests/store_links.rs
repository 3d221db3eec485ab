//! No handoff or rollback gives a shard to a server that cannot write to the shard's stores.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_protocol::topology::Topology;

use super::{Cluster, SECOND, to_server, to_store};

/// Disconnects `servers` from `store_count` stores of the first shard of server 0.
fn disconnect_from_stores(cluster: &mut Cluster, servers: &[NodeId], store_count: usize) {
    let placement = cluster.get_placement();
    let shard = placement.shards.iter().find(|shard| shard.server == to_server(0)).unwrap();
    let stores = &placement.groups[shard.group as usize].stores[..store_count];
    for server in servers {
        cluster.disconnect(*server, |peer| stores.contains(&peer));
    }
}

/// Returns six machines with one replica group each, so that a server's shards share three stores.
fn launch_cluster(server_count: u32) -> Cluster {
    let mut cluster = Cluster::new(1, 6, server_count);
    cluster.settings.store.groups_per_machine = 1;
    cluster.create_world()
}

/// Returns the owners of the shards whose first store is store 0.
fn list_owners(cluster: &Cluster) -> BTreeSet<NodeId> {
    let placement = cluster.get_placement();
    let shards = placement.shards.iter();
    let shards = shards.filter(|it| placement.groups[it.group as usize].stores[0] == to_store(0));
    shards.map(|shard| shard.server).collect()
}

fn start_drain(cluster: &mut Cluster) {
    cluster.ask_managers(1, &AdminRequest::DrainServer { server: to_server(0) });
}

#[track_caller]
fn wait_for_drain(cluster: &mut Cluster, timeout: Duration) {
    cluster.run_until(timeout, |cluster| cluster.count_shards(to_server(0)) == 0);
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn a_drain_avoids_a_server_that_reaches_no_write_quorum() {
    for (store_count, is_expected_owner) in [(1, true), (2, false), (3, false)] {
        let mut cluster = launch_cluster(6);
        let server = to_server(3);
        disconnect_from_stores(&mut cluster, &[server], store_count);
        // One store suffices for a preload.
        cluster.edit_server_status(server, move |status| status.is_preloaded &= store_count < 3);
        start_drain(&mut cluster);
        wait_for_drain(&mut cluster, 10 * SECOND);
        assert_eq!(list_owners(&cluster).contains(&server), is_expected_owner, "{store_count}");
    }
}

#[test]
fn a_handoff_is_planned_again_if_its_target_loses_the_stores_during_the_preload() {
    let mut cluster = launch_cluster(6);
    let server = to_server(3);
    cluster.edit_server_status(server, |status| status.is_preloaded = false);
    start_drain(&mut cluster);
    cluster.run_until(SECOND, |cluster| cluster.get_placement().handoff.is_some());
    cluster.run_for(SECOND);
    disconnect_from_stores(&mut cluster, &[server], 2);
    cluster.status_edits.clear();
    wait_for_drain(&mut cluster, 10 * SECOND);
    assert!(!list_owners(&cluster).contains(&server));
}

#[test]
fn a_drain_without_a_target_names_the_cause_and_finishes_when_a_link_returns() {
    let mut cluster = launch_cluster(6);
    disconnect_from_stores(&mut cluster, &[1, 2, 3, 4, 5].map(to_server), 2);
    start_drain(&mut cluster);
    cluster.run_for(30 * SECOND);
    assert_eq!(list_owners(&cluster), [to_server(0)].into());
    let warnings = cluster.get_status().warnings;
    let expected = "server-3 cannot take shards: it reaches too few of store-0";
    assert!(warnings.iter().any(|it| it.starts_with(expected)), "{warnings:?}");
    cluster.broken_links.retain(|link| link.0 != to_server(3) && link.1 != to_server(3));
    wait_for_drain(&mut cluster, 3 * SECOND);
    assert_eq!(list_owners(&cluster), [to_server(3)].into());
    assert_eq!(cluster.get_status().warnings, [""; 0]);
}

#[test]
fn a_restarted_server_is_refilled_from_the_groups_that_it_reaches() {
    let mut cluster = launch_cluster(6);
    let server = to_server(0);
    disconnect_from_stores(&mut cluster, &[server], 2);
    cluster.start_node(server);
    cluster.run_for(30 * SECOND);
    assert!(!list_owners(&cluster).contains(&server));
    assert!(cluster.count_shards(server) >= 3);
}

#[test]
fn a_rollback_probes_each_further_choice() {
    for (server_count, machines) in [(12, 3..4), (96, 3..4), (12, 2..5), (96, 1..5)] {
        let mut cluster = launch_cluster(server_count);
        let servers = (0..server_count).filter(|index| machines.contains(&(index % 6)));
        let servers = Vec::from_iter(servers.map(to_server));
        disconnect_from_stores(&mut cluster, &servers, 2);
        cluster.kill_node(to_server(0));
        cluster.run_until(SECOND, |cluster| cluster.get_placement().generation == 2);
        let owners = list_owners(&cluster);
        assert!(!servers.iter().any(|it| owners.contains(it)), "{machines:?}: {owners:?}");
    }
}

/// Requests the removal of the machine of a store of server 0. `servers` reach only that store and
/// store 0. Returns the store.
fn start_removal(cluster: &mut Cluster, servers: &[NodeId]) -> NodeId {
    let store = cluster.get_placement().groups[0].stores[1];
    for server in servers {
        cluster.disconnect(*server, |it| {
            it.role == Role::Store && ![store, to_store(0)].contains(&it)
        });
    }
    let mut topology = Topology::clone(&cluster.topology);
    topology.machines.remove(&store.index);
    topology.nodes.retain(|_, address| address.machine != store.index);
    let (expected, topology) = (cluster.topology.clone(), Arc::new(topology));
    cluster.ask_managers(1, &AdminRequest::SetTopology { expected, topology });
    store
}

#[test]
fn a_store_retires_after_the_shards_have_left_a_server_that_depends_on_it() {
    let mut cluster = launch_cluster(6);
    let store = start_removal(&mut cluster, &[to_server(0)]);
    cluster.run_until(30 * SECOND, |it| !it.get_placement().groups[0].stores.contains(&store));
    assert!(!list_owners(&cluster).contains(&to_server(0)));
    cluster.run_until(30 * SECOND, |it| !it.get_placement().topology.nodes.contains_key(&store));
    assert_eq!((cluster.count_shards(to_server(0)), cluster.newest.generation), (0, 1));
}

#[test]
fn a_store_on_which_every_server_depends_retires_when_the_links_return() {
    let mut cluster = launch_cluster(6);
    let store = start_removal(&mut cluster, &[0, 1, 2, 3, 4, 5].map(to_server));
    cluster.run_for(30 * SECOND);
    assert!(cluster.get_placement().groups[0].stores.contains(&store));
    let warnings = cluster.get_status().warnings;
    assert!(
        warnings.iter().any(|it| it.starts_with("server-0 cannot take shards")),
        "{warnings:?}"
    );
    cluster.broken_links.clear();
    cluster.run_until(30 * SECOND, |it| !it.get_placement().topology.nodes.contains_key(&store));
}
