//! The limits of memory and capacity on probations, drains, refills and failovers.

use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;

use super::{Cluster, SECOND, to_server};

const SHARD_BYTES: u64 = 1 << 30;

#[test]
fn a_slow_machine_is_emptied_only_if_the_others_have_the_memory() {
    for (available_bytes, expected_count) in [(SHARD_BYTES, 4), (16 * SHARD_BYTES, 0)] {
        let mut cluster = Cluster::launch(4, 4);
        for index in 0..4 {
            cluster.edit_server_status(to_server(index), |status| {
                let shards = status.load.iter_mut().flat_map(|load| &mut load.shards);
                shards.for_each(|shard| shard.live_bytes = SHARD_BYTES);
            });
            let edit = move |message: &mut Message| {
                if let Message::GatewayStatus(status) = message {
                    status.retransmission_percent = if index == 3 { 20 } else { 0 };
                    status.available_memory_bytes = Some(available_bytes);
                }
            };
            cluster.status_edits.insert(NodeId::new(Role::Gateway, index), Box::new(edit));
        }
        cluster.run_for(15 * SECOND);
        assert_eq!(cluster.count_shards(to_server(3)), expected_count);
    }
}

/// Makes `machine` lose packets until its server is empty, and waits until its probation has ended.
fn run_probation(cluster: &mut Cluster, machine: u32) {
    let gateway = NodeId::new(Role::Gateway, machine);
    let edit = |message: &mut Message| {
        if let Message::GatewayStatus(status) = message {
            status.retransmission_percent = 20;
        }
    };
    cluster.status_edits.insert(gateway, Box::new(edit));
    cluster.run_until(20 * SECOND, |cluster| cluster.count_shards(to_server(machine)) == 0);
    cluster.status_edits.remove(&gateway);
    cluster.run_for(25 * SECOND);
    assert!(cluster.get_status().warnings.iter().all(|it| !it.contains("on probation")));
}

#[test]
fn a_new_leader_continues_the_time_for_which_a_server_has_been_healthy() {
    let mut cluster = Cluster::launch(6, 6);
    let set_lossy = |cluster: &mut Cluster, percent| {
        let edit = move |message: &mut Message| {
            if let Message::GatewayStatus(status) = message {
                status.retransmission_percent = percent;
            }
        };
        cluster.status_edits.insert(NodeId::new(Role::Gateway, 5), Box::new(edit));
    };
    let restart_leader = |cluster: &mut Cluster| cluster.start_node(cluster.get_leader());
    // Only the second healthy period counts.
    for healthy_duration in [10 * SECOND, 12 * SECOND] {
        set_lossy(&mut cluster, 20);
        cluster.run_for(5 * SECOND);
        set_lossy(&mut cluster, 0);
        cluster.run_for(healthy_duration);
    }
    restart_leader(&mut cluster);
    cluster.run_for(6 * SECOND);
    assert_eq!(cluster.count_shards(to_server(5)), 0);
    cluster.run_until(5 * SECOND, |cluster| cluster.count_shards(to_server(5)) > 0);
}

#[test]
fn a_large_cluster_keeps_up_to_an_eighth_of_its_machines_empty_after_their_probations() {
    let mut cluster = Cluster::launch(32, 32);
    let list_empty = |cluster: &Cluster| list_empty_servers(cluster, 32);
    (20..24).for_each(|machine| run_probation(&mut cluster, machine));
    assert_eq!(list_empty(&cluster), [20, 21, 22, 23]);
    run_probation(&mut cluster, 24);
    cluster.kill_node(to_server(25));
    cluster.run_for(5 * SECOND);
    assert_eq!(list_empty(&cluster), [21, 22, 23, 24, 25]);
    cluster.run_request(AdminRequest::UndrainServer { server: to_server(21) });
    cluster.run_until(10 * SECOND, |cluster| list_empty(cluster) == [22, 23, 24, 25]);
}

fn set_steal_percent(cluster: &mut Cluster, machine: u32, percent: u32) {
    let edit = move |message: &mut Message| {
        if let Message::GatewayStatus(status) = message {
            status.steal_percent = percent;
        }
    };
    cluster.status_edits.insert(NodeId::new(Role::Gateway, machine), Box::new(edit));
}

fn list_empty_servers(cluster: &Cluster, server_count: u32) -> Vec<u32> {
    Vec::from_iter((0..server_count).filter(|it| cluster.count_shards(to_server(*it)) == 0))
}

#[test]
fn steal_time_empties_a_machine_at_once_unless_most_have_it_or_the_cluster_is_small() {
    for (machine_count, usual_percent, expected) in [(8, 2, &[6][..]), (8, 5, &[]), (7, 2, &[])] {
        let mut cluster = Cluster::launch(machine_count, machine_count);
        cluster.run_for(2 * SECOND);
        (0..machine_count).for_each(|it| set_steal_percent(&mut cluster, it, usual_percent));
        set_steal_percent(&mut cluster, 6, 40);
        cluster.run_for(SECOND);
        assert_eq!(list_empty_servers(&cluster, machine_count), expected);
    }
}

#[test]
fn an_evacuation_avoids_machines_with_steal_time_and_does_not_excuse_its_targets() {
    let mut cluster = Cluster::launch(16, 16);
    cluster.run_for(2 * SECOND);
    (0..6).for_each(|machine| set_steal_percent(&mut cluster, machine, 20));
    set_steal_percent(&mut cluster, 15, 40);
    cluster.run_for(SECOND);
    let targets = Vec::from_iter((0..16).filter(|it| cluster.count_shards(to_server(*it)) > 4));
    assert_eq!(targets, [6, 7, 8, 9]);
    set_steal_percent(&mut cluster, 6, 40);
    cluster.run_for(SECOND);
    assert_eq!(list_empty_servers(&cluster, 16), [6, 15]);
}

#[test]
fn a_repeated_probation_yields_to_a_slow_machine_after_the_duration_of_a_first_one() {
    let mut cluster = Cluster::launch(8, 8);
    run_probation(&mut cluster, 6);
    cluster.run_until(30 * SECOND, |cluster| list_empty_servers(cluster, 8).is_empty());
    for (machine, percent) in [(6, 40), (6, 27), (7, 40)] {
        set_steal_percent(&mut cluster, machine, percent);
        cluster.run_for(5 * SECOND);
        assert_eq!(list_empty_servers(&cluster, 8), [6]);
    }
    cluster.run_until(15 * SECOND, |cluster| list_empty_servers(cluster, 8) == [7]);
}

#[test]
fn a_machine_with_far_more_steal_time_takes_over_a_probation_at_once() {
    let mut cluster = Cluster::launch(8, 8);
    cluster.run_for(2 * SECOND);
    for (machine, percent, expected) in [(6, 40, &[6][..]), (7, 54, &[6]), (7, 55, &[6, 7])] {
        set_steal_percent(&mut cluster, machine, percent);
        cluster.run_for(2 * SECOND);
        assert_eq!(list_empty_servers(&cluster, 8), expected);
    }
    set_steal_percent(&mut cluster, 6, 0);
    cluster.run_until(2 * SECOND, |cluster| list_empty_servers(cluster, 8) == [7]);
}

#[test]
fn a_machine_needs_more_steal_time_for_a_probation_while_cold_rows_are_streamed() {
    let mut cluster = Cluster::launch(8, 8);
    cluster.edit_server_status(to_server(5), |status| {
        status.residency.partial_shards = vec![ShardId(20)];
    });
    cluster.run_for(2 * SECOND);
    for (percent, expected) in [(40, &[][..]), (45, &[6])] {
        set_steal_percent(&mut cluster, 6, percent);
        cluster.run_for(2 * SECOND);
        assert_eq!(list_empty_servers(&cluster, 8), expected);
    }
}

#[test]
fn a_machine_with_a_high_long_average_of_steal_time_gets_no_shards() {
    let (mut cluster, server) = (Cluster::launch(8, 8), to_server(5));
    cluster.run_request(AdminRequest::DrainServer { server });
    let edit = |message: &mut Message| {
        if let Message::GatewayStatus(status) = message {
            status.long_steal_percent = 25;
        }
    };
    cluster.status_edits.insert(NodeId::new(Role::Gateway, 5), Box::new(edit));
    cluster.run_for(2 * SECOND);
    cluster.run_request(AdminRequest::UndrainServer { server });
    set_steal_percent(&mut cluster, 6, 40);
    cluster.run_for(3 * SECOND);
    assert_eq!(list_empty_servers(&cluster, 8), [5, 6]);
}

#[test]
fn steal_time_starts_no_probation_before_the_world_runs() {
    let mut cluster = Cluster::launch(8, 8);
    cluster.run_for(2 * SECOND);
    cluster.edit_server_status(to_server(0), |status| status.is_loaded &= status.generation == 1);
    cluster.kill_node(to_server(7));
    cluster.run_until(5 * SECOND, |cluster| cluster.get_placement().generation > 1);
    set_steal_percent(&mut cluster, 6, 40);
    cluster.run_for(2 * SECOND);
    cluster.status_edits.clear();
    cluster.run_for(3 * SECOND);
    assert_eq!(list_empty_servers(&cluster, 8), [7]);
}

#[test]
fn a_slow_server_is_emptied_before_it_has_its_cold_rows_but_a_drained_one_is_not() {
    for (is_slow, expected_count) in [(true, 0), (false, 4)] {
        let (mut cluster, server) = (Cluster::launch(8, 8), to_server(6));
        cluster.edit_server_status(server, |status| {
            status.residency.partial_shards = vec![ShardId(24)];
        });
        cluster.run_for(2 * SECOND);
        match is_slow {
            true => set_steal_percent(&mut cluster, 6, 55),
            false => _ = cluster.ask_managers(1_000, &AdminRequest::DrainServer { server }),
        }
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.count_shards(server), expected_count);
    }
}

/// Reports that `machine` has the memory for `shard_count` more shards, whatever it loads.
fn set_spare_memory(cluster: &mut Cluster, machine: u32, shard_count: u64) {
    let edit = move |message: &mut Message| {
        if let Message::GatewayStatus(status) = message {
            status.available_memory_bytes = Some(shard_count * SHARD_BYTES * 13 / 10);
        }
    };
    cluster.status_edits.insert(NodeId::new(Role::Gateway, machine), Box::new(edit));
}

/// Returns one machine for each of `spare_counts`, with one server of four large shards.
fn launch_with_spare_memory(spare_counts: [u64; 4]) -> Cluster {
    let mut cluster = Cluster::launch(4, 4);
    for (index, shard_count) in (0..).zip(spare_counts) {
        cluster.edit_server_status(to_server(index), |status| {
            let shards = status.load.iter_mut().flat_map(|load| &mut load.shards);
            shards.for_each(|shard| shard.live_bytes = SHARD_BYTES);
        });
        set_spare_memory(&mut cluster, index, shard_count);
    }
    cluster.run_for(2 * SECOND);
    cluster
}

fn list_shard_counts(cluster: &Cluster) -> [usize; 4] {
    [0, 1, 2, 3].map(|index| cluster.count_shards(to_server(index)))
}

#[test]
fn a_failover_gives_each_machine_only_the_shards_that_fit() {
    let mut cluster = launch_with_spare_memory([0, 1, 3, 0]);
    cluster.kill_node(to_server(3));
    cluster.run_until(5 * SECOND, |cluster| cluster.count_shards(to_server(3)) == 0);
    assert_eq!(list_shard_counts(&cluster), [4, 5, 7, 0]);
}

#[test]
fn a_failover_that_fits_nowhere_waits_for_memory_and_says_so() {
    let mut cluster = launch_with_spare_memory([1, 1, 1, 0]);
    cluster.kill_node(to_server(3));
    cluster.run_for(3 * SECOND);
    cluster.expect_blocked("no server has the memory for shards 15, which need 1280 MiB");
    set_spare_memory(&mut cluster, 0, 2);
    cluster.expect_progress(2 * SECOND);
    assert_eq!(list_shard_counts(&cluster), [6, 5, 5, 0]);
}

#[test]
fn a_failover_among_evicting_servers_needs_memory_for_the_growth_of_their_rows() {
    // Each server has four shards. The limit and the rows are in units of one shard's live bytes.
    for (limit, evictable_count, evicted_count, spare_counts, expected_counts) in [
        // Rows that cannot be evicted exceed any limit.
        (4, 0, 0, [0, 1, 3, 0], [4, 5, 7, 0]),
        // A server below its limit loads every row, including those that the last owner had evicted.
        (16, 1, 0, [0, 1, 3, 0], [4, 5, 7, 0]),
        (16, 1, 1, [1, 2, 6, 0], [4, 5, 7, 0]),
        // A server evicts once it has reached its limit.
        (5, 1, 1, [0, 1, 0, 0], [4, 8, 4, 0]),
        (4, 1, 1, [0; 4], [6, 5, 5, 0]),
    ] {
        let mut cluster = launch_with_spare_memory(spare_counts);
        for index in 0..4 {
            cluster.edit_server_status(to_server(index), move |status| {
                let Some(load) = &mut status.load else { return };
                load.residency.max_resident_bytes = limit * SHARD_BYTES;
                for shard in &mut load.shards {
                    shard.live_bytes = SHARD_BYTES;
                    shard.evictable_bytes = evictable_count * SHARD_BYTES;
                    shard.evicted_bytes = evicted_count * SHARD_BYTES;
                }
            });
        }
        cluster.run_for(2 * SECOND);
        cluster.kill_node(to_server(3));
        cluster.run_until(5 * SECOND, |cluster| cluster.count_shards(to_server(3)) == 0);
        let mut counts = list_shard_counts(&cluster);
        if spare_counts == [0; 4] {
            counts.sort_by_key(|count| std::cmp::Reverse(*count));
        }
        assert_eq!(counts, expected_counts, "limit {limit}, spare_counts {spare_counts:?}");
    }
}

/// Returns a cluster without spare memory, whose servers each have four shards and room for `limit`.
fn launch_with_resident_limit(limit: u64, evictable_bytes: u64) -> Cluster {
    let mut cluster = launch_with_spare_memory([0; 4]);
    for index in 0..4 {
        cluster.edit_server_status(to_server(index), move |status| {
            let Some(load) = &mut status.load else { return };
            load.residency.max_resident_bytes = limit * SHARD_BYTES;
            for shard in &mut load.shards {
                (shard.live_bytes, shard.evictable_bytes) = (SHARD_BYTES, evictable_bytes);
            }
        });
    }
    cluster.run_for(2 * SECOND);
    cluster
}

#[test]
fn the_forecast_of_a_loss_counts_the_evictable_rows_that_the_survivors_would_load() {
    for (limit, is_short) in [(4, false), (16, true)] {
        let forecast = launch_with_resident_limit(limit, SHARD_BYTES).get_status().zone_loss;
        assert_eq!(forecast.unwrap().missing_memory_bytes > 0, is_short, "limit {limit}");
    }
}

#[test]
#[should_panic(expected = "the shards have moved")]
fn known_issue_a_new_leader_checks_the_memory_for_rows_that_cannot_be_evicted() {
    let mut cluster = launch_with_resident_limit(4, 0);
    cluster.settings.server.max_resident_bytes = 4 * SHARD_BYTES as usize;
    cluster.kill_all();
    cluster.start_all();
    cluster.kill_node(to_server(3));
    cluster.run_for(10 * SECOND);
    assert_eq!(list_shard_counts(&cluster), [4; 4], "the shards have moved");
}

#[test]
fn a_drain_and_a_refill_wait_for_memory() {
    let (mut cluster, server) = (launch_with_spare_memory([0; 4]), to_server(3));
    cluster.ask_managers(1_000, &AdminRequest::DrainServer { server });
    cluster.run_for(3 * SECOND);
    assert_eq!(list_shard_counts(&cluster), [4; 4]);
    let expected = "not emptied because the other servers lack memory: server-3";
    assert!(cluster.get_status().warnings.contains(&expected.to_string()));
    set_spare_memory(&mut cluster, 1, 4);
    cluster.run_until(2 * SECOND, |cluster| cluster.count_shards(server) == 0);
    cluster.run_request(AdminRequest::UndrainServer { server });
    cluster.run_for(10 * SECOND);
    assert_eq!(list_shard_counts(&cluster), [4, 8, 4, 0]);
    set_spare_memory(&mut cluster, 3, 4);
    cluster.run_until(30 * SECOND, |cluster| list_shard_counts(cluster) == [4; 4]);
}

#[test]
fn a_cold_start_without_a_server_waits_for_the_memory_of_its_shards() {
    let mut cluster = launch_with_spare_memory([4; 4]);
    cluster.kill_all();
    cluster.start_all();
    cluster.kill_node(to_server(3));
    cluster.run_for(10 * SECOND);
    assert_eq!(list_shard_counts(&cluster), [4; 4], "shards went to machines without memory");
    cluster.expect_blocked("no server has the memory for shards 12, 13, 14, 15");
    set_spare_memory(&mut cluster, 1, 8);
    cluster.expect_progress(2 * SECOND);
    assert_eq!(list_shard_counts(&cluster), [4, 8, 4, 0]);
}

/// The estimate has a margin, so a world that has run on its machines may seem not to fit on them.
#[test]
fn a_cold_start_gives_a_shard_that_fits_nowhere_to_its_last_owner() {
    let mut cluster = launch_with_spare_memory([3; 4]);
    cluster.kill_all();
    cluster.start_all();
    cluster.expect_progress(10 * SECOND);
    assert_eq!(list_shard_counts(&cluster), [4; 4]);
}

#[test]
fn a_process_that_falls_silent_after_two_probations_gets_no_shards_until_it_is_restarted() {
    let (mut cluster, server) = (Cluster::launch(4, 4), to_server(3));
    for _ in 0..4 {
        cluster.run_until(60 * SECOND, |cluster| cluster.count_shards(server) > 0);
        cluster.paused.insert(server);
        cluster.run_for(3 * SECOND);
        cluster.paused.remove(&server);
    }
    cluster.run_for(170 * SECOND);
    assert_eq!((cluster.newest.generation, cluster.count_shards(server)), (5, 0));
    let warnings = cluster.get_status().warnings;
    assert!(warnings.iter().any(|it| it.contains("until a restart")), "{warnings:?}");
    cluster.start_node(server);
    cluster.run_until(170 * SECOND, |cluster| cluster.count_shards(server) > 0);
}
