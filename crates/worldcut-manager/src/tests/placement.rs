//! Replica groups, handoffs and the balancer.

mod last_copies;
mod needless_copies;
mod repair_deadlines;
mod store_space;

use std::collections::BTreeSet;
use std::sync::Arc;

use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::placement::ReplicaGroup;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};

use super::{Cluster, SECOND, to_server, to_store};

fn count_groups(cluster: &Cluster, store: NodeId) -> usize {
    cluster.get_placement().groups.iter().filter(|group| group.stores.contains(&store)).count()
}

fn has_even_groups(cluster: &Cluster) -> bool {
    let is_settled = |group: &ReplicaGroup| group.retiring.is_empty() && group.stores.len() == 3;
    cluster.get_placement().groups.iter().all(is_settled)
        && cluster.topology.list_nodes(Role::Store).all(|store| count_groups(cluster, store) == 3)
}

#[test]
fn a_machines_shards_are_divided_evenly_among_four_groups_with_its_store() {
    for (server_count, expected_groups_per_server) in [(12, 4), (48, 1)] {
        let placement = Cluster::launch(12, server_count).get_placement();
        let list_groups = |is_selected: &dyn Fn(NodeId) -> bool| -> BTreeSet<u32> {
            let shards = placement.shards.iter().filter(|shard| is_selected(shard.server));
            shards.map(|shard| shard.group).collect()
        };
        assert_eq!(list_groups(&|server| server.index == 5).len(), expected_groups_per_server);
        let groups = list_groups(&|server| server.index % 12 == 5).into_iter();
        let local =
            groups.filter(|it| placement.groups[*it as usize].stores.contains(&to_store(5)));
        assert_eq!(local.count(), 4);
        for group in 0..48 {
            let shards = placement.shards.iter().filter(|shard| shard.group == group);
            assert_eq!(shards.count(), placement.shards.len() / 48);
        }
    }
}

#[test]
fn initial_groups_are_even_local_and_span_racks() {
    let cluster = Cluster::launch(6, 6);
    let placement = cluster.get_placement();
    assert!(has_even_groups(&cluster));
    for shard in &placement.shards {
        let stores = &placement.groups[shard.group as usize].stores;
        assert!(stores.contains(&to_store(shard.server.index)));
        assert_eq!(stores.iter().map(|store| store.index / 2).collect::<BTreeSet<_>>().len(), 3);
    }
}

#[test]
fn a_dead_store_retires_until_its_successors_are_whole_and_is_used_again_when_it_returns() {
    let mut cluster = Cluster::launch(6, 6);
    let before = cluster.get_placement();
    for store in (1..6).map(to_store) {
        let groups = (0..).zip(&before.groups).filter(|(_, group)| group.stores.contains(&store));
        let held: Vec<u32> = groups.map(|(index, _)| index).collect();
        cluster.edit_store_status(store, move |status| {
            status.replicas.retain(|index, _| held.contains(index))
        });
    }
    cluster.kill_node(to_store(0));
    cluster.run_for(8 * SECOND);
    assert_eq!(count_groups(&cluster, to_store(0)), 3);
    cluster.run_for(20 * SECOND);
    let count_retiring = |cluster: &Cluster| -> usize {
        cluster.get_placement().groups.iter().map(|group| group.retiring.len()).sum()
    };
    assert_eq!((count_groups(&cluster, to_store(0)), count_retiring(&cluster)), (0, 3));
    cluster.status_edits.clear();
    cluster.run_until(SECOND, |cluster| count_retiring(cluster) == 0);
    cluster.start_node(to_store(0));
    cluster.run_until(60 * SECOND, has_even_groups);
    let version = cluster.get_placement().version;
    cluster.run_for(20 * SECOND);
    assert_eq!((cluster.get_placement().version, cluster.newest.generation), (version, 1));
}

#[test]
fn the_twelve_successors_of_a_dead_store_share_no_machine_with_a_manager() {
    let mut cluster = Cluster::launch(24, 24);
    let count_all_groups =
        |cluster: &Cluster| Vec::from_iter((0..24).map(|it| count_groups(cluster, to_store(it))));
    let before = count_all_groups(&cluster);
    cluster.kill_node(to_store(6));
    cluster.run_until(15 * SECOND, |cluster| count_groups(cluster, to_store(6)) == 0);
    let after = count_all_groups(&cluster);
    assert_eq!(after[..6], before[..6]);
    assert_eq!(before.iter().zip(after).filter(|(old, new)| *new > **old).count(), 12);
}

#[test]
fn a_group_without_a_quorum_gets_new_stores_sooner() {
    let mut cluster = Cluster::launch(6, 6);
    let stores = cluster.get_placement().groups[0].stores.clone();
    stores[..2].iter().for_each(|store| cluster.kill_node(*store));
    cluster
        .run_until(3 * SECOND, |cluster| cluster.get_placement().groups[0].retiring == stores[..2]);
}

#[test]
fn a_server_is_refilled_with_large_shards_in_batches() {
    let mut cluster = Cluster::launch(3, 3);
    for server in (0..3).map(to_server) {
        cluster.edit_server_status(server, |status| {
            let loads = status.load.iter_mut().flat_map(|load| &mut load.shards);
            loads.for_each(|load| load.live_bytes = 200 << 20);
        });
    }
    let before = cluster.get_placement();
    cluster.start_node(to_server(0));
    cluster.run_until(SECOND, |cluster| cluster.count_shards(to_server(0)) == 0);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.count_shards(to_server(0)), 2);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_placement().shards, before.shards);
}

#[test]
fn a_refill_continues_while_another_server_has_unmeasured_shards() {
    let mut cluster = Cluster::launch(3, 6);
    for index in 0..6 {
        cluster.edit_server_status(to_server(index), move |status| {
            for load in status.load.iter_mut() {
                load.shards.iter_mut().for_each(|shard| shard.live_bytes = 400 << 20);
                load.shards.retain(|_| index != 5);
            }
        });
    }
    cluster.start_node(to_server(0));
    cluster.run_until(SECOND, |cluster| cluster.count_shards(to_server(0)) == 0);
    cluster.run_until(5 * SECOND, |cluster| cluster.count_shards(to_server(0)) == 1);
    // The new leader has no queue of moves, as after an evacuation.
    cluster.start_node(cluster.get_leader());
    cluster.run_until(20 * SECOND, |cluster| cluster.count_shards(to_server(0)) == 4);
}

#[test]
fn a_drained_server_can_restart_without_a_rollback_and_take_shards_again() {
    let mut cluster = Cluster::launch(3, 4);
    let (server, before) = (to_server(2), cluster.get_placement());
    assert!(matches!(cluster.run_request(AdminRequest::DrainServer { server }), AdminReply::Done));
    assert_eq!(cluster.count_shards(server), 0);
    cluster.start_node(server);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.count_shards(server), 0);
    assert!(matches!(
        cluster.run_request(AdminRequest::UndrainServer { server }),
        AdminReply::Done
    ));
    cluster.run_for(SECOND);
    assert_eq!((cluster.newest.generation, &cluster.get_placement().shards), (1, &before.shards));
}

/// Starts to drain server 0, and runs until the handoff has or has not a last epoch.
fn start_handoff(cluster: &mut Cluster, has_last_epoch: bool) {
    cluster.ask_managers(1, &AdminRequest::DrainServer { server: to_server(0) });
    cluster.run_until(SECOND, |cluster| {
        let handoff = cluster.get_placement().handoff.clone();
        handoff.is_some_and(|handoff| handoff.last_epoch.is_some() == has_last_epoch)
    });
}

#[test]
fn a_handoff_survives_the_loss_of_the_leader_at_any_step() {
    for delay_ms in (0..200).step_by(10) {
        let mut cluster = Cluster::launch(3, 3);
        start_handoff(&mut cluster, false);
        cluster.run_for(SECOND * delay_ms / 1000);
        cluster.kill_node(cluster.get_leader());
        cluster.run_until(3 * SECOND, |cluster| cluster.count_shards(to_server(0)) == 0);
        cluster.expect_progress(SECOND);
        assert_eq!(cluster.newest.generation, 1);
    }
}

#[test]
fn the_last_epoch_is_cut_only_when_every_member_knows_it() {
    let mut cluster = Cluster::launch(3, 3);
    start_handoff(&mut cluster, true);
    let placement = cluster.get_placement();
    let (version, last_epoch) = (placement.version, placement.handoff.as_ref().unwrap().last_epoch);
    cluster.edit_server_status(to_server(1), move |status| status.placement_version = version - 1);
    cluster.run_for(SECOND);
    assert_eq!(Some(cluster.newest.cut + 1), last_epoch);
    cluster.status_edits.clear();
    cluster.run_until(SECOND, |cluster| cluster.count_shards(to_server(0)) == 0);
}

#[test]
fn evacuations_start_during_another_ones_last_cut_and_then_share_one() {
    let mut cluster = Cluster::launch(8, 8);
    start_handoff(&mut cluster, true);
    let target = cluster.get_placement().list_moves().next().unwrap().1;
    cluster.edit_server_status(target, |status| status.is_loaded = false);
    for index in [6, 7] {
        let count = cluster.get_placement().list_handoffs().count();
        cluster.ask_managers(index.into(), &AdminRequest::DrainServer { server: to_server(index) });
        cluster.run_until(SECOND, |it| it.get_placement().list_handoffs().count() > count);
    }
    cluster.status_edits.clear();
    cluster.run_until(SECOND, |cluster| cluster.count_shards(to_server(0)) == 0);
    cluster.run_until(SECOND, |cluster| cluster.count_shards(to_server(6)) < 4);
    assert_eq!([6, 7].map(|index| cluster.count_shards(to_server(index))), [0, 0]);
}

#[test]
fn losing_an_empty_target_cancels_its_handoff_without_a_rollback() {
    let mut cluster = Cluster::launch(3, 3);
    let server = to_server(0);
    cluster.run_request(AdminRequest::DrainServer { server });
    cluster.edit_server_status(server, |status| status.is_preloaded = false);
    cluster.run_request(AdminRequest::UndrainServer { server });
    cluster.run_for(SECOND);
    let placement = cluster.get_placement();
    assert!(placement.pinned.contains(&placement.handoff.as_ref().unwrap().preload));
    cluster.kill_node(server);
    cluster.run_until(SECOND, |cluster| cluster.get_placement().handoff.is_none());
    assert_eq!(cluster.newest.generation, 1);
}

/// Returns six servers, of which server 0 is empty and has been undrained, but never preloads.
fn start_refill(edit_statuses: impl FnOnce(&mut Cluster)) -> Cluster {
    let (mut cluster, server) = (Cluster::launch(3, 6), to_server(0));
    cluster.run_request(AdminRequest::DrainServer { server });
    cluster.edit_server_status(server, |status| status.is_preloaded = false);
    edit_statuses(&mut cluster);
    cluster.run_for(SECOND);
    cluster.run_request(AdminRequest::UndrainServer { server });
    cluster.run_for(SECOND);
    cluster
}

#[test]
fn an_evacuation_cancels_no_balancing_move_of_other_servers() {
    let mut cluster = start_refill(|_| {});
    let before = cluster.get_placement();
    let moves = Vec::from_iter(before.list_moves());
    let get_source = |shard: ShardId| before.shards[shard.to_index()].server;
    let server = get_source(moves[0].0);
    cluster.ask_managers(1, &AdminRequest::DrainServer { server });
    cluster.run_for(2 * SECOND);
    let after = cluster.get_placement();
    for (shard, target) in moves {
        let (handoff, new_target) = after.find_move(shard).expect("the move continues");
        assert_eq!((new_target, handoff.is_evacuation), (target, get_source(shard) == server));
    }
}

#[test]
fn a_server_that_lacks_cold_rows_delays_only_its_own_balancing_moves() {
    let partial = to_server(1);
    let cluster = start_refill(|cluster| {
        cluster.edit_server_status(partial, |status| {
            let loads = status.load.iter().flat_map(|load| &load.shards);
            status.residency.partial_shards = loads.map(|load| load.shard).collect();
        });
    });
    let placement = cluster.get_placement();
    let sources = Vec::from_iter(placement.list_moves().map(|it| placement.get_owner(it.0, 0)));
    assert!(!sources.is_empty() && !sources.contains(&partial), "{sources:?}");
}

fn get_busy_fraction(cluster: &Cluster, server: NodeId) -> f32 {
    let placement = cluster.get_placement();
    let shards = placement.shards.iter().zip(&cluster.busy_fractions);
    shards.filter(|(shard, _)| shard.server == server).map(|(_, fraction)| fraction).sum()
}

#[test]
fn the_balancer_offloads_a_hot_server_and_then_moves_nothing() {
    let mut cluster = Cluster::launch(3, 6);
    let version = cluster.get_placement().version;
    cluster.busy_fractions[..4].fill(0.027);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_placement().version, version);
    cluster.busy_fractions[..4].fill(0.09);
    cluster.run_for(10 * SECOND);
    let mut loads: Vec<_> =
        (0..6).map(|index| get_busy_fraction(&cluster, to_server(index))).collect();
    loads.sort_by(f32::total_cmp);
    assert!(loads[5] < 2.0 * loads[2], "{loads:?}");
    let version = cluster.get_placement().version;
    cluster.run_for(20 * SECOND);
    assert_eq!((cluster.get_placement().version, cluster.newest.generation), (version, 1));
}

#[test]
fn uneven_load_on_lightly_loaded_servers_moves_nothing() {
    let mut cluster = Cluster::launch(3, 6);
    let version = cluster.get_placement().version;
    for server_index in 0..6 {
        cluster.busy_fractions.fill(0.01);
        cluster.busy_fractions[server_index * 4..][..4].fill(0.045);
        cluster.run_for(8 * SECOND);
    }
    assert_eq!(cluster.get_placement().version, version);
}

#[test]
fn a_shard_that_is_hot_by_itself_is_isolated_instead_of_passed_around() {
    let mut cluster = Cluster::launch(3, 6);
    cluster.busy_fractions[0] = 0.6;
    cluster.run_for(20 * SECOND);
    let placement = cluster.get_placement();
    assert_eq!((placement.shards[0].server, cluster.count_shards(to_server(0))), (to_server(0), 1));
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_placement().version, placement.version);
}

#[test]
fn servers_that_rejoin_one_after_another_each_get_their_own_shards_back() {
    let mut cluster = Cluster::launch(3, 4);
    let before = cluster.get_placement();
    (0..2).for_each(|index| cluster.kill_node(to_server(index)));
    for index in 0..2 {
        cluster.run_for(SECOND / 2);
        cluster.start_node(to_server(index));
    }
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_placement().shards, before.shards);
}

#[test]
fn without_balancing_an_empty_server_is_still_refilled() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.settings.manager.balance = false;
    let mut cluster = cluster.create_world();
    let before = cluster.get_placement();
    cluster.busy_fractions[..4].fill(0.2);
    cluster.start_node(to_server(1));
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_placement().shards, before.shards);
}

#[test]
fn a_retiring_store_stays_while_it_may_have_the_last_copy_of_a_snapshot() {
    let mut cluster = Cluster::launch(6, 6);
    for store in (1..6).map(to_store) {
        cluster.edit_store_status(store, |status| {
            status.replicas.entry(0).or_default().add_missing_pin(2, Some(&[to_store(0)]));
        });
    }
    cluster.kill_node(to_store(0));
    cluster.run_for(30 * SECOND);
    let groups = &cluster.get_placement().groups;
    assert_eq!(groups[0].retiring, [to_store(0)]);
    assert!(groups[1..].iter().all(|group| group.retiring.is_empty()));
}

#[test]
fn a_retiring_store_on_an_empty_disk_stays_until_a_lost_snapshot_is_found() {
    let mut cluster = Cluster::launch(6, 6);
    for store in (1..6).map(to_store) {
        cluster.edit_store_status(store, |status| {
            status.replicas.entry(0).or_default().add_missing_pin(2, Some(&[]));
        });
    }
    cluster.kill_node(to_store(0));
    cluster.run_for(30 * SECOND);
    cluster.start_node(to_store(0));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_placement().groups[0].retiring, [to_store(0)]);
    for store in (1..6).map(to_store) {
        cluster.edit_store_status(store, |_| {});
    }
    cluster.run_for(30 * SECOND);
    assert!(cluster.get_placement().groups[0].retiring.is_empty());
}

/// Returns a running cluster of `machine_count` machines, with `rack_size` in each rack.
fn launch_with_racks(machine_count: u32, rack_size: u32) -> Cluster {
    let mut cluster = Cluster::new(1, machine_count, machine_count);
    let machines = &mut Arc::make_mut(&mut cluster.topology).machines;
    (0..).zip(machines.values_mut()).for_each(|(index, machine)| machine.rack = index / rack_size);
    cluster.create_world()
}

#[test]
fn every_group_spans_three_racks_again_after_the_outage_of_a_rack() {
    for (machine_count, rack_size) in [(15, 5), (18, 6), (12, 3)] {
        let mut cluster = launch_with_racks(machine_count, rack_size);
        let stores = (2 * rack_size..3 * rack_size).map(to_store);
        stores.clone().for_each(|store| cluster.kill_node(store));
        cluster.run_for(20 * SECOND);
        stores.for_each(|store| cluster.start_node(store));
        cluster.run_for(200 * SECOND);
        let placement = cluster.get_placement();
        for group in &placement.groups {
            let racks = BTreeSet::from_iter(group.stores.iter().map(|it| it.index / rack_size));
            assert_eq!(racks.len(), 3, "machine_count = {machine_count}: {group:?}");
        }
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.get_placement().groups, placement.groups);
    }
}

#[test]
fn groups_span_racks_again_with_stores_that_were_full_once_those_have_ample_space() {
    for (free_bytes, expected_rack_count) in [(1 << 30, 2), (8 << 30, 3)] {
        let mut cluster = launch_with_racks(9, 3);
        let set_space = |cluster: &mut Cluster, free_bytes: u64| {
            for store in (6..9).map(to_store) {
                cluster.edit_store_status(store, move |status| {
                    status.disk_error = (free_bytes == 0).then(|| "no space".into());
                    (status.disk_bytes, status.free_bytes) = (3 << 30, Some(free_bytes));
                });
            }
        };
        set_space(&mut cluster, 0);
        cluster.run_for(150 * SECOND);
        set_space(&mut cluster, free_bytes);
        cluster.run_for(100 * SECOND);
        let placement = cluster.get_placement();
        let rack_counts = placement.groups.iter().map(|group| {
            BTreeSet::from_iter(group.stores.iter().map(|store| store.index / 3)).len()
        });
        assert_eq!(rack_counts.min(), Some(expected_rack_count), "free_bytes = {free_bytes}");
    }
}

#[test]
fn a_store_that_trails_just_after_a_change_of_groups_is_no_missing_replica() {
    for (lag, expected) in [(1, false), (100, true)] {
        let mut cluster = Cluster::launch(3, 3);
        cluster.run_for(10 * SECOND);
        cluster.edit_store_status(to_store(0), move |status| {
            for state in status.replicas.values_mut() {
                status.recent_epoch = state.newest_epoch.unwrap_or(0);
                state.newest_epoch = Some(status.recent_epoch.saturating_sub(lag));
            }
        });
        cluster.run_for(SECOND);
        let warnings = cluster.get_status().warnings;
        assert_eq!(warnings.iter().any(|it| it.contains("a replica is missing")), expected);
    }
}

#[test]
fn the_only_store_of_a_rack_takes_at_most_a_third_more_groups_than_the_mean() {
    let mut cluster = launch_with_racks(11, 5);
    cluster.run_for(100 * SECOND);
    assert_eq!(count_groups(&cluster, to_store(10)), 12);
}

#[test]
fn no_store_is_replaced_after_a_disk_error_that_all_stores_had() {
    let mut cluster = Cluster::launch(6, 6);
    let expected_groups = cluster.get_placement().groups.clone();
    for store in (0..6).map(to_store) {
        cluster.edit_store_status(store, |status| status.disk_error = Some("EIO".into()));
    }
    cluster.run_for(30 * SECOND);
    for store in (0..6).map(to_store) {
        cluster.edit_store_status(store, |_| {});
        cluster.run_for(SECOND / 5);
    }
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_placement().groups, expected_groups);
}

/// Makes the store at `index` report what one does whose syncs take over `MAX_REPLICA_LAG` in a busy world.
pub(super) fn slow_down_disk(cluster: &mut Cluster, index: u32) {
    cluster.edit_store_status(to_store(index), |status| {
        status.has_slow_disk = true;
        status
            .replicas
            .values_mut()
            .for_each(|it| it.newest_epoch = status.recent_epoch.checked_sub(1));
    });
}

fn launch_with_lagging_store() -> Cluster {
    let mut cluster = Cluster::launch(5, 5);
    slow_down_disk(&mut cluster, 1);
    cluster
}

#[test]
fn a_store_that_keeps_lagging_is_replaced() {
    let mut cluster = launch_with_lagging_store();
    cluster.run_for(120 * SECOND);
    assert_eq!(count_groups(&cluster, to_store(1)), 0, "the lagging store is still a member");
    let expected_groups = cluster.get_placement().groups.clone();
    assert!(expected_groups.iter().all(|it| it.stores.len() == 3 && it.retiring.is_empty()));

    cluster.edit_store_status(to_store(1), |_| {});
    cluster.run_for(300 * SECOND);
    assert_eq!(cluster.get_placement().groups, expected_groups);
    cluster.run_for(360 * SECOND);
    assert!(count_groups(&cluster, to_store(1)) > 0, "the backoff does not end");
}

#[test]
fn a_lagging_store_is_replaced_although_some_of_its_writes_exceed_the_timeout() {
    let mut cluster = launch_with_lagging_store();
    for _ in 0..12 {
        cluster.edit_store_status(to_store(1), |status| {
            (status.has_slow_disk, status.disk_error) = (true, Some("a write is overdue".into()));
            status.replicas.clear();
        });
        cluster.run_for(SECOND);
        slow_down_disk(&mut cluster, 1);
        cluster.run_for(9 * SECOND);
    }
    assert_eq!(count_groups(&cluster, to_store(1)), 0, "the lagging store is still a member");
}

#[test]
fn no_replica_moves_if_a_disk_is_slow_briefly_or_no_faster_store_is_free() {
    for (machine_count, slow_count, duration_s) in [(5, 1, 10), (5, 5, 120), (3, 1, 120)] {
        let mut cluster = Cluster::launch(machine_count, machine_count);
        let expected_groups = cluster.get_placement().groups.clone();
        (0..slow_count).for_each(|index| slow_down_disk(&mut cluster, index));
        cluster.run_for(duration_s * SECOND);
        assert_eq!(
            cluster.get_placement().groups,
            expected_groups,
            "{slow_count} of {machine_count}"
        );
    }
}

#[test]
fn groups_are_balanced_while_a_store_keeps_lagging() {
    let mut cluster = launch_with_lagging_store();
    cluster.kill_node(to_store(4));
    cluster.run_for(30 * SECOND);
    assert_eq!(count_groups(&cluster, to_store(4)), 0);
    cluster.start_node(to_store(4));
    cluster.run_for(120 * SECOND);
    assert!(count_groups(&cluster, to_store(4)) > 0, "the returned store gets no group");
}

#[test]
fn a_store_whose_disk_has_just_become_slow_is_no_successor_while_a_fast_one_is_free() {
    for index in 1..8 {
        let mut cluster = Cluster::launch(8, 8);
        slow_down_disk(&mut cluster, index);
        cluster.kill_node(to_store(0));
        cluster.run_for(12 * SECOND);
        let counts = [0, index].map(|index| count_groups(&cluster, to_store(index)));
        assert_eq!(counts, [0, 3], "index = {index}");
    }
}

#[test]
fn two_lagging_stores_of_one_group_are_replaced() {
    let mut cluster = launch_with_lagging_store();
    slow_down_disk(&mut cluster, 2);
    cluster.run_for(240 * SECOND);
    let group_counts = [1, 2].map(|index| count_groups(&cluster, to_store(index)));
    assert_eq!(group_counts, [0, 0], "a lagging store is still a member");
}
