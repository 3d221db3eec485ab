//! Links that break while both ends keep running, and links that are only slow.

use std::time::Duration;

use worldcut_protocol::codec;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::{Lane, Message};
use worldcut_sim::{Fault, Outage, Plan, Simulation, StopMode};

use crate::support::*;

fn start_cluster_with_outage(outage: Outage, duration: Duration) -> Result<Simulation> {
    let plan = Plan { mean_action_gap: milliseconds(200), ..Plan::without_faults(4) };
    let mut simulation = start_loaded_cluster(Plan { shards_per_server: 2, ..plan })?;
    simulation.inject_fault(Fault::Outage(outage), duration);
    Ok(simulation)
}

fn build_one_way_outage(senders: &[NodeId], receivers: &[NodeId]) -> Outage {
    Outage { is_two_way: false, ..Outage::between(senders.into(), receivers.into()) }
}

fn wait_for_all_members(simulation: &mut Simulation) -> Result {
    simulation.run_until("every server is a member", |it| it.get_placement().members.len() == 3)
}

#[test]
fn a_lasting_one_way_partition_costs_one_rollback_at_most() -> Result {
    const DURATION: Duration = Duration::from_secs(60);
    for (senders, receivers) in [
        (&SERVERS[..1], &SERVERS[1..2]),
        (&SERVERS[..1], &MANAGERS[..]),
        (&MANAGERS[..], &SERVERS[..1]),
        (&SERVERS[..1], &STORES[..]),
        (&STORES[..], &SERVERS[..1]),
        (&MANAGERS[..1], &SERVERS[..]),
    ] {
        let outage = build_one_way_outage(senders, receivers);
        let mut simulation = start_cluster_with_outage(outage, DURATION)?;
        simulation.run_for(DURATION)?;
        let statistics = simulation.get_statistics();
        let description = format!("{senders:?} to {receivers:?}: {statistics:?}");
        assert!(statistics.rollback_count <= 1, "{description}");
        assert!(statistics.snapshot_count >= 50, "{description}");
        wait_for_all_members(&mut simulation)?;
        simulation.finish()?;
    }
    Ok(())
}

/// Returns the rollbacks and the excluded servers after an outage between the last two of four
/// machines. It affects `server_count` of at least three servers of each, and only one link has traffic at first.
fn partition_machines(server_count: usize) -> Result<(u64, Vec<NodeId>)> {
    let total_count = 4 * server_count.max(3);
    let player_count = 2 * total_count;
    let plan =
        Plan { machine_count: 4, server_count: total_count as u32, ..Plan::without_faults(4) };
    let mut simulation = start_cluster(Plan { player_count, has_views: false, ..plan })?;
    let placement = simulation.get_placement().clone();
    let get_machine = |server: NodeId| placement.topology.get_machine(server).unwrap();
    let list_servers = |machine| {
        let servers = placement.members.keys().copied().filter(|it| get_machine(*it) == machine);
        Vec::from_iter(servers.take(server_count))
    };
    let find_player = |server| {
        let get_shard = |index| simulation.get_plan().get_player(index).get_home();
        (0..player_count)
            .find(|index| placement.shards[get_shard(*index).to_index()].server == server)
    };
    let [senders, receivers] = [2, 3].map(list_servers);
    let [payers, payees] = [&senders, &receivers]
        .map(|servers| Vec::from_iter(servers.iter().map(|it| find_player(*it).unwrap())));
    let outage = Outage::between(senders, receivers);
    simulation.inject_fault(Fault::Outage(outage), Duration::from_secs(20));
    for (payer, payee) in payers.into_iter().zip(payees).step_by((server_count / 2).max(1)) {
        submit_payment(&mut simulation, payer, payee);
        simulation.run_for(Duration::from_secs(5))?;
    }
    let members = &simulation.get_placement().members;
    let excluded = placement.members.keys().copied().filter(|it| !members.contains_key(it));
    let excluded = Vec::from_iter(excluded);
    assert!(excluded.iter().all(|it| get_machine(*it) == get_machine(excluded[0])), "{excluded:?}");
    Ok((simulation.finish()?.rollback_count, excluded))
}

#[test]
fn a_partition_of_two_machines_costs_one_rollback_although_most_of_its_links_are_idle() -> Result {
    let (rollback_count, excluded) = partition_machines(3)?;
    assert_eq!((rollback_count, excluded.len()), (1, 3), "{excluded:?}");
    Ok(())
}

#[test]
#[should_panic(expected = "an untested link has caused a rollback")]
fn known_issue_a_partition_of_two_machines_with_17_servers_each_costs_one_rollback() {
    let (rollback_count, _) = partition_machines(17).unwrap();
    assert!(rollback_count <= 1, "an untested link has caused a rollback");
}

#[test]
fn a_partition_of_two_servers_excludes_no_other_server_of_their_machines() -> Result {
    let (rollback_count, excluded) = partition_machines(1)?;
    assert_eq!((rollback_count, excluded.len()), (1, 1), "{excluded:?}");
    Ok(())
}

/// Crashes the leader while an outage keeps a server out. The only warning `observation_s` later
/// must be `expected_warning`, and the server must return without a second rollback.
fn check_exclusion_across_leaders(
    mut simulation: Simulation,
    observation_s: u64,
    expected_warning: &str,
) -> Result {
    let leader = simulation.get_status()?.leader;
    simulation.inject_fault(Fault::Stop(vec![leader], StopMode::Crash), Duration::from_secs(5));
    simulation.run_for(Duration::from_secs(observation_s))?;
    assert_eq!(simulation.get_status()?.warnings, [expected_warning]);
    wait_for_all_members(&mut simulation)?;
    assert_eq!(simulation.finish()?.rollback_count, 1);
    Ok(())
}

#[test]
fn a_new_leader_does_not_readmit_a_partitioned_server() -> Result {
    let outage = build_one_way_outage(&SERVERS[..1], &SERVERS[1..2]);
    let mut simulation = start_cluster_with_outage(outage, Duration::from_secs(40))?;
    simulation.run_for(Duration::from_secs(10))?;
    check_exclusion_across_leaders(simulation, 25, "server-1 cannot join until it reaches server-0")
}

/// Returns a cluster in which a lasting partition from `server-0` keeps `server-1` out.
fn start_cluster_with_excluded_server() -> Result<Simulation> {
    let outage = build_one_way_outage(&SERVERS[..1], &SERVERS[1..2]);
    let mut simulation = start_cluster_with_outage(outage, Duration::from_secs(60))?;
    simulation.run_for(Duration::from_secs(8))?;
    assert!(!simulation.get_placement().members.contains_key(&SERVERS[1]));
    Ok(simulation)
}

fn expect_lasting_exclusion(mut simulation: Simulation, rollback_count: u64) -> Result {
    for _ in 0..200 {
        simulation.run_for(milliseconds(100))?;
        let members = &simulation.get_placement().members;
        assert!(!SERVERS[..2].iter().all(|it| members.contains_key(it)), "{members:?}");
    }
    assert_eq!(simulation.finish()?.rollback_count, rollback_count);
    Ok(())
}

#[test]
fn a_rollback_just_after_an_election_does_not_readmit_a_partitioned_server() -> Result {
    for crashed_server in [SERVERS[2], SERVERS[0]] {
        let mut simulation = start_cluster_with_excluded_server()?;
        let nodes = vec![simulation.get_status()?.leader, crashed_server];
        simulation.inject_fault(Fault::Stop(nodes, StopMode::Crash), milliseconds(50));
        expect_lasting_exclusion(simulation, 2)?;
    }
    Ok(())
}

#[test]
fn a_new_leader_admits_no_server_before_every_member_has_reported() -> Result {
    let mut simulation = start_cluster_with_excluded_server()?;
    let leader = simulation.get_status()?.leader;
    simulation.inject_fault(Fault::Stop(vec![leader], StopMode::Crash), Duration::from_secs(5));
    simulation.inject_fault(Fault::Pause(vec![SERVERS[0]]), milliseconds(900));
    expect_lasting_exclusion(simulation, 1)
}

#[test]
fn a_new_leader_does_not_readmit_a_server_that_cannot_use_the_stores() -> Result {
    let outage = build_one_way_outage(&SERVERS[..1], &STORES);
    let mut simulation = start_cluster_with_outage(outage, Duration::from_secs(70))?;
    simulation.run_for(Duration::from_secs(18))?;
    let expected_warning = "server-0 cannot join until it reaches store-0, store-1, store-2";
    check_exclusion_across_leaders(simulation, 45, expected_warning)
}

#[test]
fn clients_leave_a_gateway_that_can_only_receive() -> Result {
    let mut simulation = start_cluster(Plan { player_count: 6, ..Plan::without_faults(4) })?;
    let nodes = vec![GATEWAYS[0]];
    let fault =
        Fault::Isolate { nodes, drops_incoming: false, drops_outgoing: true, is_buffered: false };
    simulation.inject_fault(fault, Duration::from_secs(30));
    simulation.run_for(Duration::from_secs(3))?;
    force_rollback(&mut simulation, SERVERS[0])?;
    let actions = Vec::from_iter((0..6).map(|player| submit_loot(&mut simulation, player)));
    simulation.run_for(Duration::from_secs(10))?;
    assert!(actions.into_iter().all(|action| simulation.get_outcome(action).is_some()));
    simulation.finish().map(drop)
}

#[test]
fn a_backlog_of_world_traffic_causes_no_rollback() -> Result {
    for (senders, is_buffered) in [(&SERVERS[..], true), (&SERVERS[..1], true), (&SERVERS, false)] {
        let outage = build_one_way_outage(senders, &SERVERS);
        let outage = Outage { lane: Some(Lane::World), is_buffered, ..outage };
        let mut simulation = start_cluster_with_outage(outage, Duration::from_secs(20))?;
        assert!(!has_progress_after(&mut simulation, Duration::from_secs(10))?);
        assert_eq!(simulation.finish()?.rollback_count, 0);
    }
    Ok(())
}

#[test]
fn the_timeout_grows_while_most_servers_are_starved_and_only_then() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(4))?;
    for round in 0..16 {
        simulation.inject_fault(Fault::Pause(SERVERS.into()), milliseconds(600));
        if round == 4 {
            simulation.inject_fault(Fault::Pause(vec![SERVERS[0]]), milliseconds(5_000));
        }
        simulation.run_for(milliseconds(620))?;
    }
    simulation.run_for(Duration::from_secs(4))?;
    assert_eq!(simulation.get_placement().generation, 1);
    simulation.inject_fault(Fault::Pause(vec![SERVERS[0]]), milliseconds(5_000));
    simulation.run_for(milliseconds(2_200))?;
    assert_eq!(simulation.get_placement().generation, 2);
    simulation.finish().map(drop)
}

#[test]
fn a_link_that_carries_only_probes_counts_as_broken_after_a_long_timeout() -> Result {
    let outage = build_one_way_outage(&SERVERS[..1], &SERVERS[1..2]);
    let outage = Outage { lane: Some(Lane::World), ..outage };
    let mut simulation = start_cluster_with_outage(outage, Duration::from_secs(70))?;
    assert!(has_progress_after(&mut simulation, Duration::from_secs(65))?);
    assert_eq!(simulation.finish()?.rollback_count, 1);
    Ok(())
}

/// Returns whether a snapshot completes in the second after `delay`.
fn has_progress_after(simulation: &mut Simulation, delay: Duration) -> Result<bool> {
    simulation.run_for(delay)?;
    has_progress(simulation, Duration::from_secs(1))
}

#[test]
fn a_link_that_drops_only_large_packets_costs_one_early_rollback() -> Result {
    let mut simulation = start_cluster(Plan { credits_per_tick: 2, ..Plan::without_faults(4) })?;
    simulation.hold_messages(|from, to, message| {
        // The batches of this game stand for large ones.
        let is_large =
            matches!(message, Message::Traffic(_)) || codec::encode(message).len() > 1_000;
        is_large && from == SERVERS[0] && SERVERS[1..].contains(&to)
    });
    // The checker accepts only an injected fault as the cause of a rollback.
    let outage = build_one_way_outage(&SERVERS[..1], &SERVERS[1..]);
    let outage = Fault::Outage(Outage { lane: Some(Lane::World), ..outage });
    simulation.inject_fault(outage, Duration::from_secs(6));
    simulation.run_for(Duration::from_secs(6))?;
    assert!(has_progress(&mut simulation, milliseconds(500))?);
    simulation.run_for(Duration::from_secs(15))?;
    assert!(!simulation.get_placement().members.contains_key(&SERVERS[0]));
    simulation.discard_messages();
    wait_for_all_members(&mut simulation)?;
    assert_eq!(simulation.get_statistics().rollback_count, 1);
    Ok(())
}
