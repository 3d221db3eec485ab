//! Which managers vote, and which of them a cold start needs.

use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::topology::{MachineIndex, Topology};

use super::{Cluster, SECOND, to_manager};
use crate::{NodeAllocator, SequentialAllocator, read_voter_sets};

/// Returns a running cluster whose first managers are on `manager_machines`, as after its growth.
/// The managers that the leader adds have been started.
fn launch_grown_cluster(racks: &[u32], manager_machines: &[MachineIndex]) -> Cluster {
    let mut cluster = Cluster::new(1, racks.len() as u32, 2);
    let topology = Arc::make_mut(&mut cluster.topology);
    topology.machines.values_mut().zip(racks).for_each(|(machine, rack)| machine.rack = *rack);
    topology.nodes.retain(|node, _| node.role != Role::Manager);
    for machine in manager_machines {
        SequentialAllocator.add_node(topology, Role::Manager, *machine).unwrap();
    }
    cluster.options.node_allocator = Some(Arc::new(SequentialAllocator));
    let mut cluster = cluster.create_world();
    start_added_nodes(&mut cluster);
    cluster
}

/// Runs for 15 s, and starts the nodes that are added to the topology meanwhile.
fn start_added_nodes(cluster: &mut Cluster) {
    for _ in 0..15 {
        let topology = cluster.get_placement().topology.clone();
        let added = Topology::clone(&topology).difference(&cluster.topology);
        cluster.topology = topology;
        added.nodes.into_keys().for_each(|node| cluster.start_node(node));
        cluster.run_for(SECOND);
    }
}

fn list_voter_machines(cluster: &mut Cluster) -> Vec<MachineIndex> {
    let voters = cluster.get_status().voters;
    Vec::from_iter(voters.iter().map(|voter| cluster.topology.nodes[voter].machine))
}

/// Returns the numbers of voters in the first three racks, in ascending order.
fn count_voters_by_rack(cluster: &mut Cluster) -> [usize; 3] {
    let machines = list_voter_machines(cluster);
    let racks = Vec::from_iter(machines.iter().map(|it| cluster.topology.machines[it].rack));
    let mut counts = [0, 1, 2].map(|rack| racks.iter().filter(|it| **it == rack).count());
    counts.sort_unstable();
    counts
}

fn start_cold_without(cluster: &mut Cluster, lost: NodeId) {
    cluster.kill_all();
    cluster.broken_links.clear();
    cluster.start_all();
    cluster.kill_node(lost);
}

#[test]
fn the_voters_of_a_grown_cluster_move_to_a_machine_each() {
    for (machine_count, manager_machines) in [(3, [0, 0, 0]), (4, [0, 1, 0]), (5, [0, 0, 0])] {
        let racks = Vec::from_iter(0..machine_count);
        let mut cluster = launch_grown_cluster(&racks, &manager_machines);
        let mut machines = list_voter_machines(&mut cluster);
        machines.sort_unstable();
        assert_eq!(machines, racks);
        assert_eq!(cluster.newest.generation, 1);
    }
}

#[test]
fn racks_that_were_added_later_get_voters() {
    let mut cluster = launch_grown_cluster(&[0, 0, 0, 0, 0, 0, 1, 1, 2, 2], &[0, 1, 2, 3, 4, 5]);
    assert_eq!(count_voters_by_rack(&mut cluster), [1, 2, 2]);
}

#[test]
fn a_rack_that_returns_gets_its_vote_back() {
    let mut cluster = Cluster::new(1, 6, 2).with_voter_count(3).create_world();
    cluster.kill_node(to_manager(2));
    cluster.run_for(4 * SECOND);
    assert_eq!(count_voters_by_rack(&mut cluster), [0, 1, 2]);
    cluster.start_all();
    cluster.run_for(2 * SECOND);
    assert_eq!(count_voters_by_rack(&mut cluster), [1, 1, 1]);
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn a_vacancy_gives_no_machine_half_of_the_votes() {
    let mut cluster = launch_grown_cluster(&[0, 1, 2, 3], &[0, 1, 2, 3, 0]);
    cluster.kill_node(to_manager(3));
    cluster.run_for(4 * SECOND);
    assert_eq!(list_voter_machines(&mut cluster), [0, 1, 2]);
}

#[test]
fn status_expects_no_second_voter_on_a_machine() {
    let mut cluster = Cluster::new(1, 4, 2);
    Arc::make_mut(&mut cluster.topology).nodes.get_mut(&to_manager(3)).unwrap().machine = 0;
    let mut cluster = cluster.create_world();
    cluster.run_for(2 * SECOND);
    let status = cluster.get_status();
    assert_eq!(status.voters.len(), 3);
    assert!(!status.warnings.iter().any(|it| it.contains("voting")), "{:?}", status.warnings);
}

#[test]
fn a_removal_that_needs_a_successor_for_its_voter_finishes_once_a_machine_is_added() {
    let mut cluster = launch_grown_cluster(&[0, 1, 2, 3], &[0, 1, 2, 3]);
    let topology = cluster.topology.clone();
    let lost = topology.nodes.iter().filter(|(_, address)| address.machine == 3);
    lost.for_each(|(node, _)| cluster.kill_node(*node));
    cluster.run_for(12 * SECOND);
    let removal = cluster.build_removal(2);
    cluster.ask_managers(1, &removal);
    cluster.run_for(3 * SECOND);
    let addition = cluster.build_change(|topology| {
        topology.machines.insert(4, topology.machines[&0].clone());
        SequentialAllocator.add_node(topology, Role::Store, 4).unwrap();
    });
    cluster.ask_managers(2, &addition);
    start_added_nodes(&mut cluster);
    assert!(!cluster.topology.machines.contains_key(&2), "the removal has not finished");
    assert_eq!(list_voter_machines(&mut cluster), [0, 1, 4]);
}

#[test]
fn a_voter_that_status_lists_counts_at_a_cold_start() {
    let mut cluster = Cluster::launch(4, 2);
    cluster.kill_node(to_manager(3));
    cluster.run_for(4 * SECOND);
    cluster.disk_delays.extend((0..4).map(|index| (to_manager(index), SECOND / 5)));
    cluster.start_all();
    assert!((0..200).any(|_| cluster.get_status().voters.len() == 4));
    start_cold_without(&mut cluster, to_manager(0));
    cluster.disk_delays.clear();
    cluster.expect_progress(5 * SECOND);
}

#[test]
fn any_four_of_five_managers_start_cold_after_a_partition_of_two() {
    let mut cluster = Cluster::launch(5, 2);
    (3..5).for_each(|index| cluster.disconnect(to_manager(index), |_| true));
    cluster.run_for(10 * SECOND);
    start_cold_without(&mut cluster, to_manager(0));
    cluster.expect_progress(5 * SECOND);
}

#[test]
fn two_voters_that_are_lost_together_are_both_demoted_in_the_end() {
    let mut cluster = Cluster::launch(5, 2);
    (3..5).for_each(|index| cluster.kill_node(to_manager(index)));
    cluster.run_for(32 * SECOND);
    cluster.kill_node(to_manager(0));
    cluster.run_for(SECOND);
    cluster.expect_progress(2 * SECOND);
}

#[test]
fn two_of_three_managers_start_cold_once_they_have_recorded_the_loss_of_the_third() {
    for is_disk_stale in [false, true] {
        let mut cluster = Cluster::launch(3, 3);
        let old_disk = cluster.copy_disk(to_manager(0));
        cluster.kill_node(to_manager(2));
        cluster.run_for(8 * SECOND);
        cluster.kill_all();
        cluster.disks.extend(is_disk_stale.then_some((to_manager(0), old_disk)));
        start_cold_without(&mut cluster, to_manager(2));
        cluster.expect_progress(5 * SECOND);
        cluster.start_all();
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_status().voters.len(), 3);
    }
}

#[test]
fn a_stale_disk_and_a_demoted_voter_do_not_start_cold() {
    let mut cluster = Cluster::launch(3, 3);
    let old_disk = cluster.copy_disk(to_manager(0));
    cluster.kill_node(to_manager(1));
    cluster.run_for(8 * SECOND);
    cluster.kill_all();
    cluster.disks.insert(to_manager(0), old_disk);
    start_cold_without(&mut cluster, to_manager(2));
    cluster.expect_no_progress(30 * SECOND);
    cluster.expect_blocked("waits for manager-2");
}

#[test]
#[should_panic(expected = "the two remaining managers elect no leader")]
fn known_issue_a_cold_start_needs_each_of_three_voters() {
    let mut cluster = Cluster::launch(3, 3);
    start_cold_without(&mut cluster, to_manager(2));
    let term = cluster.newest.term;
    cluster.run_for(30 * SECOND);
    assert!(cluster.newest.term > term, "the two remaining managers elect no leader");
}

/// The demotion of a silent voter is due before the leader has noticed the loss of another.
#[test]
fn a_cold_start_needs_no_voter_that_was_lost_just_before_the_demotion_of_another() {
    let mut cluster = Cluster::launch(4, 2);
    let followers = cluster.list_followers();
    let timeout = Duration::from_millis(cluster.settings.failure.timeout_ms);
    cluster.disconnect(followers[0], |_| true);
    cluster.run_for(timeout - SECOND / 2);
    // Without snapshots, no other proposal is outstanding when the demotion is due.
    cluster.paused.insert(NodeId::new(Role::Server, 0));
    cluster.run_for(SECOND * 2 / 5);
    cluster.disconnect(followers[1], |_| true);
    cluster.run_for(SECOND);
    let term = cluster.newest.term;
    start_cold_without(&mut cluster, followers[1]);
    cluster.run_for(30 * SECOND);
    assert!(cluster.newest.term > term, "three of four voters elect no leader");
}

#[test]
fn the_status_lists_no_voter_whose_demotion_is_in_the_leaders_log() {
    let mut cluster = Cluster::launch(4, 4);
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    cluster.kill_node(followers[0]);
    cluster.disk_delays.insert(followers[1], SECOND / 4);
    cluster.run_until(5 * SECOND, |cluster| {
        let sets = read_voter_sets([&*cluster.disks[&leader] as _].into_iter());
        sets.iter().any(|voters| !voters.contains(&followers[0]))
    });
    assert!(!cluster.get_status().voters.contains(&followers[0]));
}

#[test]
fn a_removed_leader_chooses_a_successor_that_has_every_entry() {
    for follower_index in 0..3 {
        let mut cluster = Cluster::new(1, 5, 3).with_voter_count(4).create_world();
        cluster.run_for(5 * SECOND);
        let (leader, mut followers) = (cluster.get_leader(), cluster.get_status().voters);
        followers.retain(|voter| *voter != leader);
        let slow_voter = followers[follower_index];
        cluster.disk_delays.insert(slow_voter, 3 * SECOND);
        let expected = cluster.topology.clone();
        let mut topology = Topology::clone(&expected);
        topology.nodes.remove(&leader);
        cluster.ask_managers(1, &AdminRequest::SetTopology { expected, topology: topology.into() });
        cluster.run_for(2 * SECOND);
        let successor = cluster.get_leader();
        assert!(![leader, slow_voter].contains(&successor), "{successor} leads after {leader}");
    }
}

#[test]
fn a_slow_voter_gives_no_machine_a_second_vote() {
    let mut cluster = launch_grown_cluster(&[0, 1, 2], &[0, 1, 2, 0]);
    let follower = cluster.list_followers().pop().unwrap();
    cluster.disk_delays.insert(follower, 6 * SECOND);
    cluster.run_for(15 * SECOND);
    assert_eq!(list_voter_machines(&mut cluster), [0, 1, 2]);
}

/// Returns four voters that commit no entry for minutes, and the follower whose disk is slow.
fn launch_with_long_interval() -> (Cluster, NodeId) {
    let mut cluster = Cluster::new(1, 4, 2);
    cluster.settings.snapshot.interval_ms = 300_000;
    cluster.start_all();
    cluster.run_for(20 * SECOND);
    let follower = cluster.list_followers()[1];
    cluster.disk_delays.insert(follower, 8 * SECOND);
    (cluster, follower)
}

#[test]
fn a_voter_whose_disk_became_slow_after_the_last_entry_blocks_no_election() {
    let (mut cluster, _) = launch_with_long_interval();
    cluster.run_for(40 * SECOND);
    let term = cluster.newest.term;
    cluster.kill_node(cluster.get_leader());
    cluster.run_for(60 * SECOND);
    assert!(cluster.newest.term > term, "the managers have elected no leader");
}

/// Repeats the announcement that `machine` is about to stop, until `is_done` holds.
fn prepare_stop(cluster: &mut Cluster, machine: MachineIndex, is_done: impl Fn(&Cluster) -> bool) {
    for request_id in 0..5 {
        cluster.ask_managers(request_id, &AdminRequest::PrepareStop { machine });
        for _ in 0..1_000 {
            cluster.run_for(SECOND / 1_000);
            if is_done(cluster) {
                return;
            }
        }
    }
    panic!("the condition is still false 5 s after machine-{machine} announced its stop");
}

#[test]
fn the_leader_may_crash_as_soon_as_a_stopping_voter_is_demoted() {
    let mut cluster = Cluster::new(1, 4, 4).with_voter_count(3).create_world();
    cluster.run_for(2 * SECOND);
    let (leader, voters) = (cluster.get_leader(), cluster.get_status().voters);
    let stopping = voters.into_iter().find(|voter| *voter != leader).unwrap();
    let machine = cluster.topology.nodes[&stopping].machine;
    prepare_stop(&mut cluster, machine, |cluster| {
        let disks =
            cluster.disks.iter().filter(|(id, _)| id.role == Role::Manager && **id != leader);
        let sets = read_voter_sets(disks.map(|(_, disk)| &**disk as _));
        sets.iter().any(|voters| !voters.contains(&stopping))
    });
    cluster.kill_node(leader);
    cluster.run_for(2 * SECOND);
    cluster.expect_progress(2 * SECOND);
}

fn set_drained(cluster: &mut Cluster, machines: &[MachineIndex], is_drained: bool) {
    for server in machines.iter().map(|index| NodeId::new(Role::Server, *index)) {
        let reply = cluster.run_request(match is_drained {
            true => AdminRequest::DrainServer { server },
            false => AdminRequest::UndrainServer { server },
        });
        assert!(matches!(reply, AdminReply::Done), "{reply:?}");
    }
}

#[test]
fn a_drain_ends_once_its_vote_has_moved_to_a_standby() {
    for index in 0..3 {
        let mut cluster = Cluster::new(1, 4, 4).with_voter_count(3).create_world();
        let machine = list_voter_machines(&mut cluster)[index];
        set_drained(&mut cluster, &[machine], true);
        for _ in 0..2 {
            let machines = list_voter_machines(&mut cluster);
            assert!(machines.len() == 3 && !machines.contains(&machine), "{machines:?}");
            cluster.run_for(10 * SECOND);
        }
    }
}

#[test]
fn drained_machines_keep_only_a_minority_of_the_votes() {
    for (machine_count, drained, expected_count) in
        [(3, &[0][..], 3), (5, &[0, 1], 5), (5, &[0, 1, 2], 3), (6, &[0, 1, 2, 3], 3)]
    {
        let mut cluster = Cluster::launch(machine_count, machine_count);
        set_drained(&mut cluster, drained, true);
        let machines = list_voter_machines(&mut cluster);
        let drained_count = machines.iter().filter(|it| drained.contains(it)).count();
        assert!(
            machines.len() == expected_count && 2 * drained_count < expected_count,
            "{machines:?}"
        );
        cluster.run_for(10 * SECOND);
        assert_eq!(list_voter_machines(&mut cluster), machines);
        set_drained(&mut cluster, drained, false);
        cluster.run_for(2 * SECOND);
        assert_eq!(list_voter_machines(&mut cluster).len(), machine_count.min(5) as usize);
    }
}

#[test]
fn a_drained_standby_replaces_a_removed_voter_if_no_other_can() {
    let mut cluster = Cluster::new(1, 4, 4).with_voter_count(3).create_world();
    let machines = list_voter_machines(&mut cluster);
    let standby = (0..4).find(|machine| !machines.contains(machine)).unwrap();
    set_drained(&mut cluster, &[standby, machines[0]], true);
    let expected = cluster.topology.clone();
    let mut topology = Topology::clone(&expected);
    topology.nodes.retain(|id, it| id.role != Role::Manager || it.machine != machines[1]);
    cluster.ask_managers(1, &AdminRequest::SetTopology { expected, topology: topology.into() });
    cluster.run_for(5 * SECOND);
    let voters = list_voter_machines(&mut cluster);
    assert!(voters.len() == 3 && voters.contains(&standby), "{voters:?}");
}
