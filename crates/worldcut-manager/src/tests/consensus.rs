//! Failover, the restart rule, disk faults, standbys and `manager recover`.

mod erased_log;
mod forced_quorum;
mod newer_log;
mod unreadable_log;
mod voters;

use std::collections::BTreeSet;
use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::topology::Topology;

use super::{Cluster, SECOND, to_manager, to_server};

#[test]
fn losing_the_leader_causes_no_rollback() {
    let mut cluster = Cluster::launch(3, 3);
    let killed = cluster.get_leader();
    cluster.kill_node(killed);
    cluster.expect_progress(SECOND / 2);
    cluster.start_node(killed);
    cluster.run_for(SECOND);
    cluster.paused.insert(cluster.get_leader());
    cluster.expect_progress(SECOND);
    cluster.run_for(3 * SECOND);
    cluster.paused.clear();
    cluster.run_for(3 * SECOND);
    cluster.expect_progress(SECOND);
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn leaders_that_keep_stalling_are_replaced_less_and_less_often() {
    let mut cluster = Cluster::launch(3, 3);
    let first_term = cluster.newest.term;
    for _ in 0..8 {
        cluster.paused.insert(cluster.get_leader());
        cluster.run_for(SECOND);
        cluster.paused.clear();
        cluster.run_for(SECOND / 4);
    }
    assert_eq!(cluster.newest.term - first_term, 3);
    cluster.run_for(30 * SECOND);
    cluster.paused.insert(cluster.get_leader());
    cluster.expect_progress(SECOND);
}

/// Checks that no election follows `term` while `stale` waits for the paused `leader`, and resumes it.
fn expect_wait_for_leader(cluster: &mut Cluster, stale: NodeId, leader: NodeId, term: u64) {
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.newest.term, term, "managers that lack committed entries elected a leader");
    cluster.expect_blocked(&format!("{stale} has restarted and waits for {leader}"));
    cluster.paused.clear();
    cluster.broken_links.clear();
    cluster.expect_progress(3 * SECOND);
}

/// Commits snapshots on the leader and one follower, gives that follower its old disk back, and
/// lets it meet only the follower that missed them.
fn run_stale_majority(defects: Defects) {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.defects = defects;
    let mut cluster = cluster.create_world();
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    let (stale, lagging) = (followers[0], followers[1]);
    cluster.disconnect(lagging, |peer| peer == leader);
    let old_disk = cluster.copy_disk(stale);
    cluster.run_for(SECOND);
    let term = cluster.newest.term;
    cluster.paused.insert(leader);
    cluster.disks.insert(stale, old_disk);
    cluster.start_node(stale);
    expect_wait_for_leader(&mut cluster, stale, leader, term);
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn a_restarted_manager_does_not_vote_until_it_has_caught_up() {
    run_stale_majority(Defects::default());
}

#[test]
#[should_panic(expected = "managers that lack committed entries elected a leader")]
fn without_the_restart_rule_a_stale_majority_elects_a_leader() {
    run_stale_majority(Defects(Some(Defect::SkipRestartRule)));
}

#[test]
fn a_cold_start_waits_for_every_voter_and_takes_the_most_complete_log() {
    let mut cluster = Cluster::launch(3, 3);
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    let old_disk = cluster.copy_disk(followers[0]);
    cluster.run_for(SECOND);
    cluster.kill_all();
    cluster.disks.insert(followers[0], old_disk);
    cluster.disks.remove(&followers[1]);
    cluster.start_all();
    cluster.kill_node(leader);
    cluster.expect_no_progress(3 * SECOND);
    cluster.expect_blocked(&format!("waits for {leader}"));
    let owners = cluster.get_placement().shards.clone();
    cluster.start_node(leader);
    cluster.expect_progress(SECOND);
    assert_eq!(cluster.newest.generation, 2);
    assert_eq!(cluster.get_placement().shards, owners);
}

#[test]
fn a_log_with_any_damaged_byte_is_repaired() {
    let mut cluster = Cluster::launch(3, 3);
    for round in 0..12 {
        let id = to_manager(round % 3);
        cluster.kill_node(id);
        match round {
            0 => cluster.disks[&id].corrupt_byte("catalog.log", 8),
            _ => drop(cluster.disks[&id].corrupt_random_byte().unwrap()),
        }
        cluster.start_node(id);
        cluster.run_for(SECOND);
    }
    cluster.kill_node(to_manager(0));
    cluster.expect_progress(SECOND);
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn a_manager_with_a_failing_disk_leaves_the_quorum_until_it_works() {
    let mut cluster = Cluster::launch(3, 3);
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    cluster.disks[&leader].set_error_probability(1.0);
    cluster.run_for(SECOND);
    cluster.expect_progress(SECOND);
    assert!(!cluster.get_status().nodes[&leader].is_up);
    cluster.disks[&followers[0]].set_error_probability(1.0);
    cluster.expect_no_progress(4 * SECOND);
    cluster.expect_blocked("cannot write its log");
    cluster.disks[&leader].set_error_probability(0.0);
    cluster.expect_progress(3 * SECOND);
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn the_leaders_slow_disk_delays_no_snapshot() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.disk_delays.insert(cluster.get_leader(), 2 * SECOND);
    for _ in 0..40 {
        cluster.expect_progress(SECOND / 4);
    }
}

#[test]
fn slow_commits_of_the_idle_tick_do_not_starve_a_completion() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.disk_delays.extend((0..3).map(|index| (to_manager(index), 2 * SECOND)));
    let mut complete_epochs = Vec::new();
    for second in 1..=30 {
        for server in (0..3).map(to_server) {
            cluster.edit_server_status(server, move |status| {
                (status.unchanged_since, status.finished_tick) = (Some(0), 20 * second);
            });
        }
        let request =
            AdminRequest::CreateSnapshot { is_full: false, is_retained: false, name: None };
        if second > 10 {
            cluster.ask_managers(1, &request);
        }
        cluster.run_for(SECOND);
        complete_epochs.push(cluster.newest.complete);
    }
    assert!(complete_epochs[29] > complete_epochs[9], "{complete_epochs:?}");
}

#[test]
fn managers_whose_disks_are_all_slow_still_elect_a_leader() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.disk_delays.extend((0..3).map(|index| (to_manager(index), SECOND)));
    cluster.kill_node(cluster.get_leader());
    cluster.expect_progress(30 * SECOND);
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn a_disk_stall_that_has_ended_gives_no_rack_a_second_vote() {
    // The racks have 2, 2 and 1 machines, so the last rack has no standby.
    let mut cluster = Cluster::new(1, 5, 3).with_voter_count(3).create_world();
    cluster.run_for(10 * SECOND);
    let topology = cluster.topology.clone();
    let get_rack = |voter: &NodeId| topology.machines[&topology.nodes[voter].machine].rack;
    let stalled = list_voting_followers(&mut cluster).into_iter().find(|it| get_rack(it) == 2);
    cluster.disk_delays.insert(stalled.unwrap(), 6 * SECOND);
    cluster.run_for(5 * SECOND);
    cluster.disk_delays.clear();
    cluster.run_for(15 * SECOND);
    let voters = cluster.get_status().voters;
    assert_eq!(BTreeSet::from_iter(voters.iter().map(get_rack)).len(), 3, "{voters:?}");
}

#[test]
fn a_voter_with_a_slow_disk_blocks_no_election() {
    check_election_with_slow_voter(4, 4);
}

#[test]
fn a_voter_with_a_slow_disk_blocks_no_election_beside_standbys() {
    check_election_with_slow_voter(5, 3);
}

#[test]
fn a_voter_with_a_slow_disk_blocks_no_election_of_three_managers() {
    check_election_with_slow_voter(3, 3);
}

#[test]
fn a_pending_vote_does_not_delay_an_election_among_the_other_voters() {
    let mut cluster = Cluster::new(1, 3, 3).with_voter_count(3).create_world();
    cluster.run_for(5 * SECOND);
    let (leader, slow_voter) = (cluster.get_leader(), list_voting_followers(&mut cluster)[1]);
    cluster.disk_delays.insert(slow_voter, 9 * SECOND);
    cluster.kill_node(leader);
    cluster.run_for(2 * SECOND);
    let complete = cluster.newest.complete;
    cluster.start_node(leader);
    cluster.run_for(4 * SECOND);
    assert!(cluster.newest.complete > complete, "the election still waits for {slow_voter}");
}

#[test]
fn a_pending_vote_does_not_delay_an_election_after_a_voter_with_an_old_log_has_returned() {
    let mut cluster = Cluster::new(1, 5, 3).with_voter_count(5).create_world();
    cluster.run_for(5 * SECOND);
    let followers = list_voting_followers(&mut cluster);
    let (slow_voter, cut_off_voter) = (followers[2], followers[3]);
    cluster.disconnect(cut_off_voter, |_| true);
    cluster.run_for(SECOND / 2);
    cluster.kill_node(cluster.get_leader());
    // Its first slow write is that of its vote.
    cluster.run_for(SECOND / 50);
    cluster.disk_delays.insert(slow_voter, 9 * SECOND);
    cluster.run_for(3 * SECOND);
    cluster.expect_no_progress(SECOND);
    let complete = cluster.newest.complete;
    cluster.broken_links.clear();
    cluster.run_for(3 * SECOND);
    assert!(cluster.newest.complete > complete, "the election still waits for {slow_voter}");
}

fn check_election_with_slow_voter(machine_count: u32, voter_count: usize) {
    let mut cluster = launch_with_slow_voter(machine_count, voter_count);
    cluster.kill_node(cluster.get_leader());
    cluster.run_for(SECOND);
    let complete = cluster.newest.complete;
    cluster.run_for(120 * SECOND);
    assert!(cluster.newest.complete > complete, "the managers have elected no leader");
}

fn list_voting_followers(cluster: &mut Cluster) -> Vec<NodeId> {
    let leader = cluster.get_leader();
    cluster.get_status().voters.into_iter().filter(|voter| *voter != leader).collect()
}

fn launch_with_slow_voter(machine_count: u32, voter_count: usize) -> Cluster {
    let mut cluster =
        Cluster::new(1, machine_count, 3).with_voter_count(voter_count).create_world();
    cluster.run_for(5 * SECOND);
    let followers = list_voting_followers(&mut cluster);
    assert_eq!(followers.len(), voter_count - 1);
    cluster.disk_delays.insert(followers[0], 8 * SECOND);
    cluster.run_for(24 * SECOND);
    cluster
}

#[test]
fn the_log_file_does_not_grow_with_uptime() {
    let mut cluster = Cluster::launch(3, 3);
    let measure_peak = |cluster: &mut Cluster| {
        let lengths = (0..100).map(|_| {
            cluster.run_for(SECOND / 5);
            cluster.disks[&to_manager(0)].list_files().unwrap()[0].1
        });
        lengths.max().unwrap()
    };
    let (first_peak, second_peak) = (measure_peak(&mut cluster), measure_peak(&mut cluster));
    assert!(second_peak < first_peak * 5 / 4, "{first_peak} grew to {second_peak}");
}

#[test]
fn a_standby_replaces_a_dead_voter_which_returns_as_the_standby() {
    let mut cluster = Cluster::new(1, 4, 4).with_voter_count(3).create_world();
    cluster.kill_node(to_manager(0));
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.get_status().voters, [1, 2, 3].map(to_manager));
    cluster.start_node(to_manager(1));
    cluster.run_for(SECOND);
    cluster.start_node(to_manager(0));
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status().voters, [1, 2, 3].map(to_manager));
    cluster.kill_node(to_manager(2));
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.get_status().voters, [0, 1, 3].map(to_manager));
    assert_eq!(cluster.newest.generation, 1);
    cluster.kill_all();
    cluster.start_all();
    cluster.kill_node(to_manager(2));
    cluster.expect_progress(2 * SECOND);
}

#[test]
fn five_voters_outlast_a_dead_manager_and_a_restarted_one() {
    let mut cluster = Cluster::launch(5, 2);
    cluster.kill_node(to_manager(0));
    cluster.start_node(to_manager(1));
    cluster.run_for(2 * SECOND);
    cluster.kill_node(to_manager(2));
    cluster.expect_progress(SECOND);
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn dead_voters_are_demoted_down_to_three_and_their_old_logs_decide_nothing() {
    let mut cluster = Cluster::launch(6, 2);
    let old_disk = cluster.copy_disk(to_manager(3));
    for index in 0..3 {
        cluster.kill_node(to_manager(index));
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.get_status().voters, Vec::from_iter((index + 1..6).map(to_manager)));
    }
    cluster.kill_node(to_manager(5));
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_status().voters, [3, 4, 5].map(to_manager));

    // Four of the five original voters start, and the only current one has a stale disk.
    cluster.kill_all();
    cluster.disks.insert(to_manager(3), old_disk);
    cluster.start_all();
    (4..6).for_each(|index| cluster.kill_node(to_manager(index)));
    let term = cluster.newest.term;
    cluster.expect_no_progress(3 * SECOND);
    assert_eq!(cluster.newest.term, term);
    cluster.start_all();
    cluster.expect_progress(3 * SECOND);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status().voters.len(), 5);
}

#[test]
fn a_restarted_manager_that_cannot_reach_the_leader_does_not_replace_it() {
    let mut cluster = Cluster::launch(5, 2);
    let (leader, follower) = (cluster.get_leader(), cluster.list_followers()[0]);
    let term = cluster.newest.term;
    cluster.disconnect(follower, |peer| peer == leader);
    cluster.start_node(follower);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.newest.term, term);
}

fn force_quorum(cluster: &mut Cluster, survivors: &[NodeId]) {
    (0..3).for_each(|index| cluster.kill_node(to_manager(index)));
    cluster.options.forced_voters = Some(survivors.iter().copied().collect());
    survivors.iter().for_each(|survivor| cluster.start_node(*survivor));
    cluster.options.forced_voters = None;
    cluster.expect_progress(3 * SECOND);
}

#[test]
fn a_catalog_that_is_behind_the_stores_blocks_until_it_is_recovered() {
    let mut cluster = Cluster::launch(3, 3);
    let managers = [0, 1, 2].map(to_manager);
    let old_disks = managers.map(|id| (id, cluster.copy_disk(id)));
    cluster.start_node(to_server(0));
    cluster.run_for(3 * SECOND);
    cluster.kill_all();
    cluster.disks.extend(old_disks);
    cluster.start_all();
    // The stale managers reuse the lost terms, which only the restarted nodes have forgotten.
    cluster.forget_terms();
    cluster.expect_no_progress(3 * SECOND);
    cluster.expect_blocked("but the catalog ends at");
    force_quorum(&mut cluster, &managers);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status().voters, managers);
}

#[test]
fn a_recovered_catalog_keeps_exactly_the_snapshots_that_the_lost_one_kept() {
    let mut cluster = Cluster::launch(3, 3);
    let create_snapshot = |cluster: &mut Cluster| {
        let request =
            AdminRequest::CreateSnapshot { is_full: false, is_retained: true, name: None };
        match cluster.run_request(request) {
            AdminReply::Snapshot(info) => info.id,
            reply => panic!("unexpected {reply:?}"),
        }
    };
    let deleted = create_snapshot(&mut cluster);
    let managers = [0, 1, 2].map(to_manager);
    let old_disks = managers.map(|id| (id, cluster.copy_disk(id)));
    let created = create_snapshot(&mut cluster);
    cluster.run_request(AdminRequest::DeleteSnapshot { id: deleted });
    cluster.run_for(62 * SECOND);
    let expected = cluster.get_placement().pinned.clone();
    assert!(expected.contains(&created) && !expected.contains(&deleted));
    cluster.disks.extend(old_disks);
    force_quorum(&mut cluster, &managers);
    assert_eq!(cluster.get_placement().pinned, expected);
}

#[test]
fn empty_catalogs_never_create_a_second_world() {
    let mut cluster = Cluster::launch(3, 3);
    // The last announcement arrives: one that reached no node is known to the catalogs alone.
    cluster.run_for(SECOND / 200);
    cluster.kill_all();
    cluster.disks.clear();
    cluster.start_all();
    cluster.expect_no_progress(3 * SECOND);
    cluster.expect_blocked("catalog is empty");
    let complete = cluster.newest.complete;
    force_quorum(&mut cluster, &[0, 1, 2].map(to_manager));
    assert_eq!(cluster.get_placement().base, complete);
}

#[test]
fn a_recovery_queries_the_stores_that_only_other_stores_know() {
    let mut cluster = Cluster::new(1, 6, 3).with_voter_count(3).create_world();
    cluster.topology.clone().list_nodes(Role::Manager).for_each(|id| cluster.kill_node(id));
    cluster.disks.clear();
    let mut old = Topology::clone(&cluster.topology);
    old.machines.retain(|index, _| *index < 4);
    old.nodes.retain(|_, address| address.machine < 4);
    let current = std::mem::replace(&mut cluster.topology, old.into());
    cluster.start_forced_manager(&[to_manager(0)]);
    cluster.topology = current;
    cluster.expect_progress(3 * SECOND);
    assert_eq!(cluster.get_placement().lineage.list_histories().len(), 2);
}

#[test]
fn one_survivor_recovers_the_quorum_and_others_join_it() {
    let mut cluster = Cluster::launch(3, 3);
    let survivor = cluster.list_followers()[1];
    cluster.disks.retain(|id, _| *id == survivor);
    force_quorum(&mut cluster, &[survivor]);
    cluster.start_all();
    cluster.run_for(SECOND);
    cluster.kill_node(survivor);
    cluster.expect_progress(SECOND);
}

#[test]
fn a_replaced_leader_issues_no_ticket() {
    let mut cluster = Cluster::launch(3, 3);
    let (gateway, old_leader) = (NodeId::new(Role::Gateway, 0), cluster.get_leader());
    let request_ticket = |cluster: &mut Cluster, leader| {
        cluster.send_message(gateway, leader, Message::TicketRequest { request_id: 1, count: 5 });
        cluster.run_for(SECOND / 20);
        cluster.replies.pop().map(|reply| match reply {
            Message::Tickets { first, .. } => first,
            other => panic!("unexpected {other:?}"),
        })
    };
    let first = request_ticket(&mut cluster, old_leader).unwrap();
    let second = request_ticket(&mut cluster, old_leader).unwrap();
    assert_eq!(second.connection.counter, first.connection.counter + 5);
    cluster.paused.insert(old_leader);
    cluster.disconnect(old_leader, |peer| peer != gateway);
    cluster.run_for(2 * SECOND);
    cluster.paused.clear();
    assert_eq!(request_ticket(&mut cluster, old_leader), None);
    let (new_leader, cut) = (cluster.get_leader(), cluster.newest.cut);
    let third = request_ticket(&mut cluster, new_leader).unwrap();
    assert!(third.connection > second.connection && third.epoch > cut);
}

/// Applies one fault to a manager. Only manager 0 loses data, since a quorum cannot outlive more.
fn inject_manager_fault(cluster: &mut Cluster) {
    let managers: Vec<_> = cluster.topology.list_nodes(Role::Manager).collect();
    let [id, peer] = [(); 2].map(|()| *managers.choose(&mut cluster.rng).unwrap());
    match cluster.rng.random_range(0..10) {
        0 => cluster.kill_node(id),
        1 => drop(cluster.paused.insert(id)),
        2 => cluster.disconnect(id, |_| true),
        3 => drop(cluster.broken_links.insert((id, peer))),
        4 => drop(cluster.disk_delays.insert(id, Duration::from_millis(150))),
        5 => {
            cluster.disks[&id].lose_power();
            cluster.start_node(id);
        }
        6 => {
            cluster.disks.remove(&to_manager(0));
            cluster.start_node(to_manager(0));
        }
        7 => cluster.disks[&id].set_error_probability(0.3),
        _ => heal_faults(cluster),
    }
}

fn heal_faults(cluster: &mut Cluster) {
    cluster.paused = BTreeSet::new();
    cluster.broken_links.clear();
    cluster.disk_delays.clear();
    cluster.disks.values().for_each(|disk| disk.set_error_probability(0.0));
    cluster.start_all();
}

#[test]
fn random_faults_of_managers_lose_nothing_and_cause_no_rollback() {
    for seed in 0..52 {
        let result = panic::catch_unwind(AssertUnwindSafe(|| {
            let machine_count = 3 + seed as u32 % 4;
            let voter_count = match (seed, machine_count) {
                (40.., _) => 4,
                (_, ..5) => 3,
                _ => 5,
            };
            let cluster = Cluster::new(seed, machine_count, 2);
            let mut cluster = cluster.with_voter_count(voter_count).create_world();
            cluster.loss_probability = 0.02;
            for _ in 0..25 {
                inject_manager_fault(&mut cluster);
                let duration = Duration::from_millis(cluster.rng.random_range(0..1_500));
                cluster.run_for(duration);
            }
            heal_faults(&mut cluster);
            cluster.expect_progress(10 * SECOND);
            assert_eq!(cluster.get_status().rollbacks, []);
        }));
        assert!(result.is_ok(), "seed {seed} failed");
    }
}
