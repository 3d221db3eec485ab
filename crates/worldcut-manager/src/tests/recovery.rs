//! Which failures cause a rollback, and who owns the shards afterwards.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::protocol::admin::ClusterState;
use worldcut_protocol::protocol::control::INCOMPATIBLE_BUILD;

use super::{Cluster, SECOND, to_server, to_store};

#[test]
fn a_pause_below_a_second_of_any_node_causes_no_rollback() {
    let mut cluster = Cluster::launch(3, 3);
    for id in cluster.list_all() {
        cluster.paused.insert(id);
        cluster.run_for(Duration::from_millis(990));
        cluster.paused.clear();
        cluster.expect_progress(2 * SECOND);
    }
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn managers_that_were_all_paused_remove_no_server() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.paused.extend(cluster.list_all());
    cluster.run_for(10 * SECOND);
    cluster.paused.retain(|id| id.role != Role::Manager);
    cluster.run_for(SECOND / 2);
    cluster.paused.clear();
    cluster.expect_progress(SECOND);
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn a_leader_that_reaches_only_the_managers_resigns() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.disconnect(cluster.get_leader(), |peer| peer.role != Role::Manager);
    cluster.run_for(SECOND);
    cluster.expect_progress(2 * SECOND);
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn the_servers_of_one_machine_are_lost_in_one_rollback() {
    for is_silent in [false, true] {
        let mut cluster = Cluster::launch(4, 12);
        let (lost, before) = ([3, 7, 11].map(to_server), cluster.get_placement());
        match is_silent {
            true => cluster.paused.extend(lost),
            false => lost.into_iter().for_each(|server| cluster.kill_node(server)),
        }
        let timeout = Duration::from_millis(if is_silent { 2_100 } else { 200 });
        cluster.run_until(timeout, |cluster| cluster.newest.generation > 1);
        cluster.expect_progress(SECOND);
        let rollbacks = cluster.get_status().rollbacks;
        assert_eq!(rollbacks.iter().map(|info| &info.lost_servers).collect::<Vec<_>>(), [&lost]);
        let after = cluster.get_placement();
        for (old, new) in before.shards.iter().zip(&after.shards) {
            assert_eq!(old.server != new.server, lost.contains(&old.server));
        }
        assert!(
            after.members.keys().all(|server| (5..=6).contains(&cluster.count_shards(*server)))
        );
    }
}

#[test]
fn a_lost_shard_without_a_local_replica_avoids_the_machines_of_managers() {
    let mut cluster = Cluster::launch(24, 72);
    let (lost, before) = ([7, 31, 55].map(to_server), cluster.get_placement());
    lost.into_iter().for_each(|server| cluster.kill_node(server));
    cluster.run_until(SECOND, |cluster| cluster.newest.generation > 1);
    cluster.expect_progress(SECOND);
    let (after, topology) = (cluster.get_placement(), &before.topology);
    let moved =
        before.shards.iter().zip(&after.shards).filter(|(old, _)| lost.contains(&old.server));
    let machines = moved.clone().map(|(_, new)| topology.get_machine(new.server));
    // At most eight of them have a replica.
    assert_eq!(BTreeSet::from_iter(machines).len(), 12);
    for (_, shard) in moved {
        let is_local = |node| topology.get_machine(node) == topology.get_machine(shard.server);
        let has_replica = after.groups[shard.group as usize].list_holders().any(is_local);
        assert!(has_replica || !topology.list_nodes(Role::Manager).any(is_local), "{shard:?}");
    }
}

#[test]
fn a_rollback_follows_the_failure_timeout_without_waiting_for_a_reconciliation() {
    for phase_ms in [0, 15, 30, 45] {
        let mut cluster = Cluster::launch(3, 3);
        cluster.run_for(Duration::from_millis(phase_ms));
        cluster.paused.insert(to_server(1));
        // The last status, an entry that is being committed and the rollback take seven messages.
        cluster.run_until(Duration::from_millis(2_035), |cluster| cluster.newest.generation > 1);
    }
}

#[test]
fn one_rollback_covers_a_machine_whose_processes_exit_100_ms_apart() {
    let mut cluster = Cluster::launch(4, 12);
    let lost = [3, 7, 11].map(to_server);
    cluster.paused.insert(lost[2]);
    lost[..2].iter().for_each(|server| cluster.kill_node(*server));
    cluster.run_for(Duration::from_millis(100));
    cluster.kill_node(lost[2]);
    expect_one_rollback(cluster, &lost);
}

#[test]
fn one_rollback_covers_a_machine_although_a_status_arrives_after_its_first_exit() {
    let mut cluster = Cluster::launch(4, 8);
    let (lost, leader) = ([3, 7].map(to_server), cluster.get_leader());
    cluster.kill_node(lost[0]);
    // The second server's statuses still arrive, but it answers nothing.
    cluster.broken_links.insert((leader, lost[1]));
    cluster.run_for(Duration::from_millis(300));
    cluster.broken_links.clear();
    cluster.kill_node(lost[1]);
    expect_one_rollback(cluster, &lost);
}

#[test]
fn an_outage_of_every_router_bans_no_server_and_is_no_inconsistency() {
    let mut cluster = Cluster::launch(3, 3);
    let servers = [0, 1, 2].map(to_server);
    for server in servers {
        cluster.edit_server_status(server, move |status| {
            status.unreachable = servers.into_iter().filter(|peer| *peer != server).collect();
            (status.is_transport_congested, status.sealed, status.parts) = (true, 0, Vec::new());
        });
    }
    cluster.run_for(70 * SECOND);
    assert_eq!(cluster.get_placement().generation, 1);
    cluster.status_edits.clear();
    cluster.expect_progress(SECOND);
}

fn expect_one_rollback(mut cluster: Cluster, expected: &[NodeId]) {
    cluster.run_for(SECOND);
    let rollbacks = cluster.get_status().rollbacks;
    assert_eq!(rollbacks.iter().map(|info| &info.lost_servers).collect::<Vec<_>>(), [expected]);
}

#[test]
fn lost_shards_go_to_different_machines() {
    let mut cluster = Cluster::launch(6, 24);
    let before = cluster.get_placement();
    cluster.paused.insert(to_server(5));
    cluster.run_until(3 * SECOND, |cluster| cluster.newest.generation > 1);
    let after = cluster.get_placement();
    let moved = before.shards.iter().zip(&after.shards).filter(|(old, new)| old != new);
    let machines =
        BTreeSet::from_iter(moved.map(|(_, new)| after.topology.get_machine(new.server)));
    assert_eq!(machines.len(), 4);
}

#[test]
fn an_election_does_not_delay_detecting_the_loss_of_the_leaders_machine() {
    for (pause_ms, expected_generation) in [(1_700, 1), (2_200, 2)] {
        let mut cluster = Cluster::launch(3, 3);
        let machine = cluster.topology.get_machine(cluster.get_leader());
        let nodes = cluster
            .list_all()
            .into_iter()
            .filter(|id| cluster.topology.get_machine(*id) == machine);
        cluster.paused = nodes.collect();
        cluster.run_for(Duration::from_millis(pause_ms));
        cluster.paused.clear();
        cluster.expect_progress(SECOND);
        assert_eq!(cluster.newest.generation, expected_generation);
    }
}

#[test]
fn a_refusal_from_before_a_servers_start_is_ignored() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.kill_node(to_server(0));
    cluster.run_for(SECOND);
    cluster.start_node(to_server(0));
    cluster.run_until(SECOND, |cluster| cluster.get_placement().members.len() == 3);
    let version = cluster.get_placement().members[&to_server(0)].joined_version;
    cluster.report_refusal(cluster.get_leader(), to_server(0));
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_placement().members[&to_server(0)].joined_version, version);
}

#[test]
fn a_delayed_status_of_an_old_incarnation_is_ignored() {
    let mut cluster = Cluster::launch(3, 3);
    let old_status = cluster.nodes.get_mut(&to_server(0)).unwrap().build_status(&[0.0; 12]);
    cluster.start_node(to_server(0));
    cluster.run_until(5 * SECOND, |cluster| {
        cluster.newest.generation == 2 && cluster.count_shards(to_server(0)) == 4
    });
    cluster.send_message(to_server(0), cluster.get_leader(), old_status);
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.newest.generation, 2);
}

#[test]
fn a_server_that_was_declared_lost_rejoins_empty_and_gets_its_shards_back() {
    let mut cluster = Cluster::launch(3, 3);
    let before = cluster.get_placement();
    cluster.paused.insert(to_server(1));
    cluster.run_for(3 * SECOND);
    cluster.paused.clear();
    cluster.run_for(3 * SECOND);
    let after = cluster.get_placement();
    assert_eq!((after.generation, &after.shards), (2, &before.shards));
    assert!(after.members[&to_server(1)].joined_version > before.version);
}

#[test]
fn only_a_link_that_also_fails_probes_removes_a_server_and_only_once() {
    let mut cluster = Cluster::launch(3, 4);
    for index in 0..4 {
        let peers = if index == 1 { vec![0, 2, 3] } else { vec![1] };
        cluster.edit_server_status(to_server(index), move |status| {
            status.unreachable = peers.iter().copied().map(to_server).collect();
        });
    }
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_status().rollbacks, []);
    cluster.broken_links.extend([0, 2, 3].map(|peer| (to_server(1), to_server(peer))));
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_status().rollbacks[0].lost_servers, [to_server(1)]);
    cluster.run_for(120 * SECOND);
    cluster.expect_progress(SECOND);
    assert_eq!(cluster.get_status().rollbacks.len(), 1);
}

#[test]
fn starved_servers_that_then_die_do_not_extend_the_timeout() {
    let mut cluster = Cluster::launch(3, 3);
    let starved = [0, 1].map(to_server);
    for server in starved {
        cluster.edit_server_status(server, |status| status.heartbeat_delay_ms = 500);
    }
    cluster.run_for(SECOND);
    cluster.paused.extend(starved);
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_status().rollbacks[0].lost_servers, starved);
}

#[test]
fn a_server_that_receives_no_directive_is_removed() {
    let mut cluster = Cluster::launch(3, 3);
    let leader = cluster.get_leader();
    cluster.broken_links.insert((leader, to_server(2)));
    cluster.edit_server_status(to_server(2), move |status| status.unreachable = vec![leader]);
    cluster.run_for(SECOND);
    cluster.expect_progress(15 * SECOND);
    cluster.run_for(60 * SECOND);
    assert_eq!((cluster.newest.generation, cluster.count_shards(to_server(2))), (2, 0));
}

#[test]
fn a_server_is_removed_for_a_missing_part_only_if_working_stores_do_not_answer_it() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.edit_server_status(to_server(0), |status| status.parts.clear());
    cluster.expect_no_progress(60 * SECOND);
    cluster.edit_server_status(to_server(0), |status| {
        (status.parts, status.unreachable) = (vec![], vec![to_store(0), to_store(1)])
    });
    for store in [0, 1].map(to_store) {
        cluster.edit_store_status(store, |status| status.disk_error = Some("no space".into()));
    }
    cluster.expect_no_progress(60 * SECOND);
    let status = cluster.get_status();
    assert!(status.warnings.contains(&"the disk of store-1 is failing: no space".to_string()));
    assert_eq!(status.rollbacks, []);
    cluster.status_edits.retain(|id, _| id.role == Role::Server);
    cluster.expect_progress(15 * SECOND);
    assert_eq!(cluster.get_status().rollbacks[0].lost_servers, [to_server(0)]);
}

#[test]
fn missing_shards_block_without_an_older_base() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.edit_server_status(to_server(1), |status| {
        if status.generation > 1 {
            (status.is_loaded, status.missing_shards) = (false, vec![ShardId(2)]);
        }
    });
    [to_server(0), to_store(0), to_store(1)].into_iter().for_each(|id| cluster.kill_node(id));
    cluster.expect_no_progress(60 * SECOND);
    cluster.expect_blocked("no store can supply shards 2");
    assert!(!cluster.nodes[&to_server(2)].directive.is_running);
    cluster.status_edits.clear();
    cluster.expect_no_progress(SECOND);
    cluster.expect_blocked("too few stores can record generation 2");
    cluster.start_node(to_store(0));
    cluster.expect_progress(SECOND);
    assert_eq!((cluster.newest.generation, cluster.get_status().state), (2, ClusterState::Running));
}

#[test]
fn a_cold_start_goes_on_without_a_server_that_stays_down() {
    let mut cluster = Cluster::launch(3, 4);
    cluster.kill_all();
    cluster.start_all();
    cluster.kill_node(to_server(3));
    cluster.expect_no_progress(SECOND);
    cluster.expect_progress(3 * SECOND);
    assert_eq!(cluster.newest.generation, 2);
}

#[test]
fn a_new_leader_removes_no_server_while_first_reports_keep_arriving() {
    let mut cluster = Cluster::launch(6, 12);
    for index in 8..12 {
        // The leader ignores a status of another term.
        cluster.edit_server_status(to_server(index), |status| status.term = 0);
    }
    cluster.kill_node(cluster.get_leader());
    for index in 8..12 {
        cluster.run_for(SECOND);
        cluster.edit_server_status(to_server(index), |_| {});
    }
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_placement().generation, 1);
}

#[test]
fn owners_with_an_incompatible_build_are_removed_unless_most_members_have_it() {
    for incompatible_count in [2, 3] {
        let mut cluster = Cluster::launch(4, 4);
        for index in 0..4 {
            cluster.edit_server_status(to_server(index), move |status| {
                status.program_hash = Some((index < incompatible_count).into());
                if index == 0 {
                    (status.is_loaded, status.load_error) =
                        (false, Some(super::build_incompatibility()));
                }
            });
        }
        cluster.run_for(SECOND);
        if incompatible_count == 2 {
            cluster.expect_progress(SECOND);
            assert_eq!((cluster.newest.generation, cluster.count_shards(to_server(0))), (2, 0));
        } else {
            cluster.expect_blocked(INCOMPATIBLE_BUILD);
            assert_eq!(cluster.get_placement().generation, 1);
        }
    }
}

#[test]
fn servers_that_lose_their_stores_at_different_times_are_removed_in_one_rollback() {
    let mut cluster = Cluster::launch(6, 6);
    for index in [4, 5] {
        cluster.edit_server_status(to_server(index), |status| {
            status.unreachable = vec![to_store(0), to_store(1)];
        });
        cluster.run_for(2 * SECOND);
    }
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_placement().members.len(), 4);
    assert_eq!(cluster.newest.generation, 2);
}

/// A server reports only the stores that it uses, so only a probe shows this fault in time.
#[test]
fn a_rollback_gives_no_shard_to_a_server_that_cannot_reach_its_stores() {
    let mut cluster = Cluster::launch(6, 6);
    let (server, stores) = (to_server(1), [3, 4, 5].map(to_store));
    let shard_count = cluster.count_shards(server);
    cluster.disconnect(server, |peer| stores.contains(&peer));
    cluster.kill_node(to_server(3));
    cluster.run_until(5 * SECOND, |cluster| cluster.get_placement().generation == 2);
    if cluster.count_shards(server) > shard_count {
        cluster.edit_server_status(server, move |status| status.unreachable = stores.to_vec());
    }
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.newest.generation, 2, "one lost server has cost several rollbacks");
}

#[test]
fn a_cold_start_from_copied_and_empty_stores_waits_for_the_late_one() {
    for has_copies in [true, false] {
        let mut cluster = Cluster::launch(6, 6);
        let empty_stores = cluster.get_placement().groups[0].stores[..2].to_vec();
        let stores = (0..6).map(super::to_store);
        let late_store = stores.clone().rfind(|it| !empty_stores.contains(it)).unwrap();
        cluster.kill_all();
        for store in stores {
            let is_empty = empty_stores.contains(&store);
            cluster.edit_store_status(store, move |status| {
                status.head.is_copy = has_copies && !is_empty;
                status.head.has_started_empty = is_empty;
            });
        }
        cluster.start_all();
        cluster.kill_node(late_store);
        if has_copies {
            cluster.run_for(10 * SECOND);
            cluster.expect_blocked(&format!("the cold start waits for {late_store}"));
            cluster.start_node(late_store);
        }
        cluster.expect_progress(10 * SECOND);
    }
}
