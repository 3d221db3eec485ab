//! Refills of large shards, beside evacuations.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;

use super::{Cluster, SECOND, to_server};

/// A balancing handoff brings a server only one shard of this size.
const SHARD_BYTES: u64 = 400 << 20;

#[test]
fn a_refill_that_is_interrupted_near_its_end_leaves_no_server_overfull() {
    let mut cluster = Cluster::launch(3, 6);
    for index in 0..6 {
        cluster.edit_server_status(to_server(index), |status| {
            let shards = status.load.iter_mut().flat_map(|load| &mut load.shards);
            shards.for_each(|shard| shard.live_bytes = SHARD_BYTES);
        });
    }
    cluster.start_node(to_server(0));
    cluster.run_until(SECOND, |cluster| cluster.count_shards(to_server(0)) == 0);
    cluster.run_until(20 * SECOND, |cluster| cluster.count_shards(to_server(0)) == 3);
    // The new leader has no queue of moves, as after an evacuation.
    cluster.start_node(cluster.get_leader());
    cluster.run_until(20 * SECOND, |cluster| cluster.count_shards(to_server(0)) == 4);
}

#[test]
fn a_refill_does_not_wait_for_a_slow_evacuation() {
    let (mut cluster, [refilled, leaving]) = (Cluster::launch(3, 6), [0, 5].map(to_server));
    cluster.run_request(AdminRequest::DrainServer { server: refilled });
    // A drain waits for the cold rows of its source.
    cluster.edit_server_status(leaving, |status| {
        let shards = status.load.iter().flat_map(|load| &load.shards);
        status.residency.partial_shards = shards.map(|it| it.shard).collect();
    });
    cluster.ask_managers(1, &AdminRequest::DrainServer { server: leaving });
    cluster.run_until(SECOND, |cluster| cluster.get_placement().handoff.is_some());
    cluster.run_request(AdminRequest::UndrainServer { server: refilled });
    cluster.run_until(5 * SECOND, |cluster| cluster.count_shards(refilled) >= 4);
    assert!(cluster.count_shards(leaving) > 0);
}

#[test]
fn a_resident_shard_leaves_another_host_whose_server_loads_cold_rows() {
    for (host_count, expected_count) in [(1, 0), (3, 4)] {
        let (mut cluster, refilled) = (Cluster::new(1, 3, 3), to_server(0));
        let machines = Arc::make_mut(&mut cluster.topology).machines.iter_mut();
        machines.for_each(|(index, machine)| machine.host = format!("host-{}", index % host_count));
        let mut cluster = cluster.create_world();
        cluster.run_request(AdminRequest::DrainServer { server: refilled });
        for index in [1, 2] {
            cluster.edit_server_status(to_server(index), move |status| {
                status.residency.partial_shards = vec![ShardId(4 * index as u16)];
            });
        }
        cluster.run_for(SECOND);
        cluster.run_request(AdminRequest::UndrainServer { server: refilled });
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.count_shards(refilled), expected_count);
    }
}

#[test]
#[should_panic(expected = "the refill waits for the cold rows")]
fn known_issue_an_empty_server_gets_a_second_large_shard_while_the_first_loads() {
    let (mut cluster, refilled) = (Cluster::launch(3, 6), to_server(0));
    cluster.start_node(refilled);
    for server in (0..6).map(to_server) {
        cluster.edit_server_status(server, move |status| {
            for load in status.load.iter_mut().flat_map(|load| &mut load.shards) {
                load.live_bytes = SHARD_BYTES;
                status.residency.partial_shards.extend((server == refilled).then_some(load.shard));
            }
        });
    }
    cluster.run_until(SECOND, |cluster| cluster.count_shards(refilled) == 0);
    cluster.run_until(20 * SECOND, |cluster| cluster.count_shards(refilled) > 0);
    cluster.run_for(30 * SECOND);
    assert!(cluster.count_shards(refilled) > 1, "the refill waits for the cold rows");
}

/// Makes each shard lack its cold rows for `stream_duration` after it has arrived on a server, and gives
/// another machine much steal time every 4 s. `clock` must follow the cluster's time.
fn edit_statuses(cluster: &mut Cluster, clock: &Rc<Cell<Duration>>, stream_duration: Duration) {
    let (placement, machine_count) =
        (cluster.get_placement(), cluster.topology.machines.len() as u64);
    for server in placement.topology.list_nodes(Role::Server) {
        let shards =
            placement.topology.map.list_shards().filter(|it| placement.get_owner(*it, 0) == server);
        let end_times = RefCell::new(BTreeMap::from_iter(shards.map(|it| (it, Duration::ZERO))));
        let clock = clock.clone();
        cluster.edit_server_status(server, move |status| {
            let previous = end_times.take();
            for load in status.load.iter_mut().flat_map(|load| &mut load.shards) {
                load.live_bytes = SHARD_BYTES;
                let end_time =
                    previous.get(&load.shard).copied().unwrap_or(clock.get() + stream_duration);
                end_times.borrow_mut().insert(load.shard, end_time);
                status
                    .residency
                    .partial_shards
                    .extend((clock.get() < end_time).then_some(load.shard));
            }
        });
    }
    for machine in 0..machine_count {
        let clock = clock.clone();
        let edit = move |message: &mut Message| {
            let index = clock.get().as_secs() / 4;
            if let Message::GatewayStatus(status) = message
                && (index..index + 2).any(|it| it * 37 % machine_count == machine)
            {
                status.steal_percent = 60;
            }
        };
        cluster.status_edits.insert(NodeId::new(Role::Gateway, machine as u32), Box::new(edit));
    }
}

#[test]
#[ignore = "takes a minute; run it after a change of the balancer"]
fn the_customers_cluster_is_balanced_three_minutes_after_the_return_of_a_zone() {
    let mut cluster = Cluster::new(1, 125, 250);
    let machines = Arc::make_mut(&mut cluster.topology).machines.iter_mut();
    machines.for_each(|(index, machine)| machine.rack = index / 42);
    cluster.settings.snapshot.interval_ms = 500;
    let mut cluster = cluster.with_voter_count(5).with_shards_per_server(8).create_world();
    let clock = Rc::new(Cell::new(cluster.now));
    edit_statuses(&mut cluster, &clock, 12 * SECOND);
    let mut zone = cluster.list_all();
    zone.retain(|node| cluster.topology.nodes[node].machine >= 84);
    for elapsed_s in 0..270 {
        match elapsed_s {
            20 => zone.iter().for_each(|node| cluster.kill_node(*node)),
            70 => cluster.start_all(),
            _ => {}
        }
        cluster.run_for(SECOND);
        clock.set(cluster.now);
        let mut counts = Vec::from_iter((0..250).map(|it| cluster.count_shards(to_server(it))));
        counts.retain(|count| *count > 0);
        counts.sort_unstable();
        let ratio = (counts[counts.len() - 1] * counts.len()) as f64 / 2_000.0;
        if elapsed_s % 10 == 0 {
            let quantiles = [0, 1, 2, 3, 4].map(|it| counts[(counts.len() - 1) * it / 4]);
            eprintln!(
                "{elapsed_s} s: {} owners with {quantiles:?} shards, {ratio:.2}",
                counts.len()
            );
        }
        assert!(elapsed_s < 250 || ratio <= 1.25, "{counts:?}");
    }
}
