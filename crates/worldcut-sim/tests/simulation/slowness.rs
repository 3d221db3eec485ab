//! Machines that are slow, and servers that keep crashing.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_sim::game::{Operation, Work};
use worldcut_sim::{Congestion, Fault, Plan, Simulation, StopMode};

use crate::support::*;

const SEED: u64 = 9;
const DELAY: Duration = milliseconds(150);

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[derive(Clone, Copy, Debug)]
pub enum Slowness {
    Sending,
    Receiving,
    MessageLoss,
    /// TCP repairs it.
    PacketLoss,
}

fn build_plan(machine_count: u32, server_count: u32) -> Plan {
    let plan = Plan { machine_count, server_count, has_views: false, ..Plan::without_faults(SEED) };
    Plan { mean_action_gap: milliseconds(100), ..plan }
}

pub fn slow_down_machine(
    simulation: &mut Simulation,
    machine: u32,
    slowness: Slowness,
    duration: Duration,
) {
    let topology = &simulation.get_placement().topology;
    let is_local = |node: &NodeId| topology.get_machine(*node) == Some(machine);
    let (local, remote) = list_all_nodes(simulation).into_iter().partition(is_local);
    let (senders, receivers, delay, loss_probability) = match slowness {
        Slowness::Sending => (local, remote, DELAY, 0.0),
        Slowness::Receiving => (remote, local, DELAY, 0.0),
        Slowness::MessageLoss => (local, list_all_nodes(simulation), Duration::ZERO, 0.15),
        Slowness::PacketLoss => (local, remote, Duration::ZERO, 0.15),
    };
    let is_retransmitted = matches!(slowness, Slowness::PacketLoss);
    let congestion = Congestion { senders, receivers, delay, loss_probability, is_retransmitted };
    simulation.inject_fault(Fault::Congestion(congestion), duration);
}

fn list_empty_servers(simulation: &Simulation) -> Vec<NodeId> {
    let placement = simulation.get_placement();
    let servers = placement.topology.list_nodes(Role::Server);
    servers.filter(|it| placement.shards.iter().all(|shard| shard.server != *it)).collect()
}

fn list_servers(simulation: &Simulation, machines: &[u32]) -> Vec<NodeId> {
    let topology = &simulation.get_placement().topology;
    let servers = topology.list_nodes(Role::Server);
    servers.filter(|server| machines.contains(&topology.nodes[server].machine)).collect()
}

fn find_leader_machine(simulation: &mut Simulation) -> Result<u32> {
    let leader = simulation.get_status()?.leader;
    Ok(simulation.get_placement().topology.nodes[&leader].machine)
}

/// Returns how long it took until exactly `expected` were empty.
fn wait_for_empty_servers(simulation: &mut Simulation, expected: &[NodeId]) -> Result<Duration> {
    let start_time = simulation.get_time();
    while list_empty_servers(simulation) != expected {
        let empty = list_empty_servers(simulation);
        let is_overdue = simulation.get_time() > start_time + seconds(120);
        assert!(!is_overdue, "expected {expected:?} to be empty, found {empty:?}");
        simulation.run_for(milliseconds(50))?;
    }
    Ok(simulation.get_time() - start_time)
}

fn assert_warning(simulation: &mut Simulation, expected: &str) -> Result {
    let warnings = simulation.get_status()?.warnings;
    assert!(warnings.iter().any(|it| it.contains(expected)), "no {expected:?} in {warnings:?}");
    Ok(())
}

/// Asserts that no snapshot of the next two seconds waits for a slow machine.
fn assert_fast_snapshots(simulation: &mut Simulation) -> Result {
    simulation.run_for(seconds(1))?;
    let epoch = simulation.get_newest_snapshot().epoch;
    simulation.run_for(seconds(2))?;
    let snapshots = simulation.get_status()?.recent_snapshots.into_iter();
    let durations_ms =
        Vec::from_iter(snapshots.filter(|it| it.id > epoch).map(|it| it.duration_ms));
    assert!(
        durations_ms.len() >= 5 && durations_ms.iter().all(|ms| *ms < 75.0),
        "{durations_ms:?}"
    );
    Ok(())
}

/// Pauses `server` for `stall` in each `period`, `count` times.
fn stall_server(
    simulation: &mut Simulation,
    server: NodeId,
    (stall, period): (Duration, Duration),
    count: usize,
) -> Result {
    (0..count).try_for_each(|_| {
        simulation.inject_fault(Fault::Pause(vec![server]), stall);
        simulation.run_for(period)
    })
}

/// Submits a payment every 10 ms for `duration`. Returns their times to `durable`, longest first.
fn measure_latencies(simulation: &mut Simulation, duration: Duration) -> Result<Vec<Duration>> {
    let (start_time, player_count) = (simulation.get_time(), simulation.get_plan().player_count);
    let (mut pending, mut latencies) = (Vec::new(), Vec::new());
    for index in 0.. {
        let time = simulation.get_time() - start_time;
        let durable =
            pending.extract_if(.., |(action, _)| simulation.get_outcome(*action).is_some());
        latencies.extend(durable.map(|(_, submit_time)| time - submit_time));
        if time < duration {
            let [from, to] = [index, index + 5].map(|player| player % player_count);
            pending.push((submit_payment(simulation, from, to), time));
        } else if pending.is_empty() {
            break;
        }
        assert!(time < duration + seconds(10), "{} payments are not durable", pending.len());
        simulation.run_for(milliseconds(10))?;
    }
    latencies.sort_by(|a, b| b.cmp(a));
    Ok(latencies)
}

/// Returns a grid of routers in which each player uses the gateway of its actor's machine.
fn start_grid() -> Result<Simulation> {
    start_seeded_grid(SEED)
}

fn start_seeded_grid(seed: u64) -> Result<Simulation> {
    let plan = Plan { seed, player_count: 16, credits_per_tick: 8, ..build_plan(16, 16) };
    let mut simulation = start_cluster(plan.with_routers())?;
    for index in 0..16 {
        simulation.connect_player(index as usize, NodeId::new(Role::Gateway, index))?;
    }
    Ok(simulation)
}

/// The last of `relay_count` routers of four machines stalls.
fn check_stalling_router(relay_count: u32) {
    let measure_longest_latency = || -> Result<Duration> {
        let mut plan = Plan { credits_per_tick: 2, ..build_plan(4, 4) }.with_routers();
        plan.settings.transport.relay_count = relay_count;
        let mut simulation = start_cluster(plan)?;
        for player in 0..4 {
            simulation.connect_player(player, GATEWAYS[2])?;
        }
        let gateway = GATEWAYS[relay_count as usize - 1];
        stall_server(&mut simulation, gateway, (milliseconds(400), seconds(2)), 10)?;
        simulation.inject_fault(Fault::Pause(vec![gateway]), milliseconds(400));
        Ok(measure_latencies(&mut simulation, milliseconds(500))?[0])
    };
    let latency = measure_longest_latency().unwrap();
    assert!(latency < milliseconds(250), "payments wait for the shared router: {latency:?}");
}

#[test]
fn machines_leave_a_shared_router_that_stalls() {
    check_stalling_router(2);
}

#[test]
fn machines_bypass_the_only_router_while_it_stalls() {
    check_stalling_router(1);
}

#[test]
fn no_payment_waits_for_a_lossy_router_once_its_machine_is_empty() -> Result {
    [SEED, 25, 81, 84, 92].into_iter().try_for_each(check_lossy_router)
}

fn check_lossy_router(seed: u64) -> Result {
    let mut simulation = start_seeded_grid(seed)?;
    slow_down_machine(&mut simulation, 3, Slowness::PacketLoss, seconds(6));
    let servers = list_servers(&simulation, &[3]);
    wait_for_empty_servers(&mut simulation, &servers)?;
    simulation.connect_player(3, GATEWAYS[0])?;
    let latencies = measure_latencies(&mut simulation, seconds(3))?;
    assert!(latencies[0] < milliseconds(60), "seed {seed}: {:?}", &latencies[..10]);
    Ok(())
}

#[test]
fn a_late_leader_delays_under_1_percent_of_ten_seconds_by_over_750_ms() -> Result {
    let mut simulation = start_grid()?;
    let machine = find_leader_machine(&mut simulation)?;
    slow_down_machine(&mut simulation, machine, Slowness::Sending, seconds(6));
    let latencies = measure_latencies(&mut simulation, seconds(4))?;
    assert!(latencies[10] <= milliseconds(750), "{:?}", &latencies[..=10]);
    assert_eq!(list_empty_servers(&simulation), list_servers(&simulation, &[machine]));
    Ok(())
}

#[test]
fn a_slow_machine_loses_its_shards_and_the_leadership_and_quorums_hide_the_rest() -> Result {
    for slowness in
        [Slowness::Sending, Slowness::Receiving, Slowness::MessageLoss, Slowness::PacketLoss]
    {
        for leader_offset in [0, 1] {
            let mut simulation = start_loaded_cluster(build_plan(3, 6))?;
            let machine = (find_leader_machine(&mut simulation)? + leader_offset) % 3;
            slow_down_machine(&mut simulation, machine, slowness, seconds(11));
            let servers = list_servers(&simulation, &[machine]);
            let delay = wait_for_empty_servers(&mut simulation, &servers)?;
            assert!(delay < milliseconds(3_300), "{slowness:?} on machine {machine}: {delay:?}");
            assert_fast_snapshots(&mut simulation)?;
            assert_ne!(find_leader_machine(&mut simulation)?, machine);
            assert_warning(&mut simulation, &format!("of machine-{machine}"))?;
            assert_eq!(simulation.finish()?.rollback_count, 0);
        }
    }
    Ok(())
}

#[test]
fn a_machine_returns_after_a_probation_that_grows_and_outlives_the_leader() -> Result {
    let mut simulation = start_cluster(build_plan(3, 3))?;
    for expected_s in [20, 80] {
        slow_down_machine(&mut simulation, 2, Slowness::Sending, seconds(30));
        simulation.run_for(seconds(15))?;
        let leader = simulation.get_status()?.leader;
        simulation.inject_fault(Fault::Stop(vec![leader], StopMode::Crash), seconds(1));
        simulation.run_for(seconds(15))?;
        assert_eq!(list_empty_servers(&simulation), [SERVERS[2]]);
        let delay = wait_for_empty_servers(&mut simulation, &[])?;
        assert!((expected_s..expected_s + 15).contains(&delay.as_secs()), "{delay:?}");
    }
    let statistics = simulation.finish()?;
    assert_eq!((statistics.rollback_count, statistics.handoff_count), (0, 4));
    Ok(())
}

#[test]
fn a_server_that_rarely_runs_is_named_and_emptied_alone() -> Result {
    let mut simulation = start_loaded_cluster(build_plan(3, 6))?;
    stall_server(&mut simulation, SERVERS[1], (milliseconds(1_470), milliseconds(1_500)), 6)?;
    assert_eq!(list_empty_servers(&simulation), [SERVERS[1]]);
    assert_warning(&mut simulation, "for being slow, until healthy for 20 s: server-1 of")?;
    simulation.inject_fault(Fault::Pause(vec![SERVERS[1]]), milliseconds(1_470));
    assert_fast_snapshots(&mut simulation)?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

#[test]
fn a_single_stall_moves_nothing_but_intermittent_ones_do() -> Result {
    let mut simulation = start_cluster(build_plan(3, 3))?;
    stall_server(&mut simulation, SERVERS[1], (milliseconds(1_400), seconds(30)), 2)?;
    slow_down_machine(&mut simulation, 1, Slowness::Sending, milliseconds(800));
    simulation.run_for(seconds(30))?;
    assert_eq!(simulation.get_statistics().handoff_count, 0);
    stall_server(&mut simulation, SERVERS[1], (milliseconds(400), seconds(2)), 15)?;
    assert_eq!(list_empty_servers(&simulation), [SERVERS[1]]);
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

#[test]
fn several_machines_are_emptied_at_once_up_to_an_eighth_of_all() -> Result {
    let mut simulation = start_loaded_cluster(build_plan(9, 9))?;
    let faults = [(5, Slowness::Sending), (6, Slowness::Receiving), (8, Slowness::Sending)];
    for (machine, slowness) in faults {
        slow_down_machine(&mut simulation, machine, slowness, seconds(8));
    }
    simulation.run_for(seconds(7))?;
    let empty = BTreeSet::from_iter(list_empty_servers(&simulation));
    assert_eq!(empty.len(), 2);
    assert!(empty.is_subset(&BTreeSet::from_iter(list_servers(&simulation, &[5, 6, 8]))));
    assert_warning(&mut simulation, "the limit of machines on probation is reached")?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

#[test]
fn a_replica_group_with_two_slow_stores_replaces_one() -> Result {
    let mut simulation = start_loaded_cluster(build_plan(9, 9))?;
    for machine in [6, 7] {
        slow_down_machine(&mut simulation, machine, Slowness::Sending, seconds(9));
    }
    let servers = list_servers(&simulation, &[6, 7]);
    wait_for_empty_servers(&mut simulation, &servers)?;
    assert_fast_snapshots(&mut simulation)?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    assert!(simulation.get_placement().groups.iter().all(|group| group.stores.len() == 3));
    Ok(())
}

#[test]
fn a_handoff_is_cancelled_if_its_target_turns_slow_during_the_preload() -> Result {
    let mut simulation = start_cluster(build_plan(5, 5))?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Fetched(_)));
    simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[2] });
    simulation.run_for(milliseconds(200))?;
    let handoff = simulation.get_placement().handoff.clone().expect("the drain has started");
    assert!(handoff.targets.values().eq(&SERVERS[..1]));
    slow_down_machine(&mut simulation, 0, Slowness::Sending, seconds(4));
    simulation.run_for(seconds(3))?;
    assert_eq!(simulation.finish()?.handoff_count, 1);
    assert_eq!(list_empty_servers(&simulation), [SERVERS[0], SERVERS[2]]);
    Ok(())
}

#[test]
fn nothing_moves_while_most_machines_are_slow() -> Result {
    for healthy_offset in [0, 1] {
        let mut simulation = start_loaded_cluster(build_plan(5, 5))?;
        let leader_machine = find_leader_machine(&mut simulation)?;
        for offset in 2..5 {
            let machine = (leader_machine + healthy_offset + offset) % 5;
            slow_down_machine(&mut simulation, machine, Slowness::Sending, seconds(10));
        }
        simulation.run_for(seconds(10))?;
        assert_eq!(find_leader_machine(&mut simulation)?, leader_machine);
        assert_eq!(simulation.finish()?.handoff_count, 0);
    }
    Ok(())
}

#[test]
fn a_slow_machine_keeps_its_shards_if_too_few_servers_would_remain() -> Result {
    let mut simulation = start_loaded_cluster(build_plan(4, 4))?;
    simulation.inject_fault(Fault::Stop(vec![SERVERS[1]], StopMode::Crash), seconds(8));
    slow_down_machine(&mut simulation, 3, Slowness::Sending, seconds(7));
    simulation.run_for(seconds(6))?;
    assert_eq!(list_empty_servers(&simulation), [SERVERS[1]]);
    assert_warning(&mut simulation, "the other servers lack capacity: server-3")?;
    simulation.finish().map(drop)
}

#[test]
fn a_slow_machine_returns_at_once_if_too_few_servers_remain() -> Result {
    let mut simulation = start_loaded_cluster(build_plan(4, 4))?;
    slow_down_machine(&mut simulation, 3, Slowness::Sending, seconds(8));
    let slow_servers = list_servers(&simulation, &[3]);
    wait_for_empty_servers(&mut simulation, &slow_servers)?;
    simulation.inject_fault(Fault::Stop(vec![SERVERS[1]], StopMode::Crash), seconds(5));
    assert!(wait_for_empty_servers(&mut simulation, &[SERVERS[1]])? < seconds(4));
    simulation.finish().map(drop)
}

#[test]
fn a_slow_machine_keeps_its_shards_if_the_others_are_too_busy() -> Result {
    let mut simulation = start_cluster(build_plan(3, 3))?;
    for player in 0..3 {
        let work = Work::Spawn(Work::Tick(160, Work::Compute { cost_us: 8_000 }.into()).into());
        simulation.submit_action(player, Operation::Work(Work::Repeat(4, work.into())));
    }
    simulation.run_for(seconds(1))?;
    slow_down_machine(&mut simulation, 2, Slowness::Sending, seconds(5));
    simulation.run_for(seconds(4))?;
    assert_warning(&mut simulation, "the other servers lack capacity: server-2")?;
    assert_eq!(simulation.get_statistics().handoff_count, 0);
    simulation.finish().map(drop)
}

#[test]
fn a_server_that_crashes_whenever_it_has_shards_causes_few_rollbacks() -> Result {
    let mut simulation = start_cluster(Plan { shards_per_server: 2, ..build_plan(3, 3) })?;
    let end_time = simulation.get_time() + seconds(40);
    while simulation.get_time() < end_time {
        if list_empty_servers(&simulation).is_empty() {
            force_rollback(&mut simulation, SERVERS[1])?;
        }
        simulation.run_for(milliseconds(50))?;
    }
    assert_eq!(simulation.get_statistics().rollback_count, 3);
    assert_warning(&mut simulation, "repeated failures, until healthy for 40 s: server-1")?;
    let request = AdminRequest::UndrainServer { server: SERVERS[1] };
    simulation.send_admin_request(request);
    assert!(wait_for_empty_servers(&mut simulation, &[])? < seconds(2));
    simulation.finish().map(drop)
}

#[test]
fn a_delay_that_follows_a_shard_empties_only_one_machine() -> Result {
    let mut simulation = start_cluster(build_plan(9, 9))?;
    let mut owners = BTreeSet::new();
    for _ in 0..300 {
        let owner = simulation.get_placement().shards[5].server;
        owners.insert(owner);
        let (senders, receivers) = (vec![owner], list_all_nodes(&simulation));
        let congestion = Congestion { senders, receivers, delay: DELAY, ..Congestion::default() };
        simulation.inject_fault(Fault::Congestion(congestion), milliseconds(100));
        simulation.run_for(milliseconds(100))?;
    }
    assert_eq!(owners.len(), 2);
    assert_warning(&mut simulation, "the delay has followed shards from another server")?;
    simulation.finish().map(drop)
}

#[test]
fn a_target_catches_up_after_a_slow_preload_before_snapshots_wait_for_it() -> Result {
    let mut simulation = start_cluster(Plan { credits_per_tick: 2, ..build_plan(3, 3) })?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Fetched(_)));
    simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[1] });
    simulation.run_for(seconds(2))?;
    let epoch = simulation.get_newest_snapshot().epoch;
    simulation.release_messages();
    let find_last_preload = |simulation: &Simulation| {
        let handoff = simulation.get_placement().handoff.as_ref()?;
        handoff.last_epoch.and(Some(handoff.preload))
    };
    simulation.run_until("the last epoch is chosen", |it| find_last_preload(it).is_some())?;
    assert!(find_last_preload(&simulation) >= Some(epoch));
    wait_for_empty_servers(&mut simulation, &[SERVERS[1]])?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

#[test]
fn a_delay_that_follows_the_leadership_moves_it_rarely() -> Result {
    let mut simulation = start_cluster(build_plan(5, 5))?;
    let mut leaders = Vec::new();
    while simulation.get_time() < seconds(9) {
        let leader = simulation.get_status()?.leader;
        if leaders.last() != Some(&leader) {
            leaders.push(leader);
            let (senders, receivers) = (vec![leader], list_servers(&simulation, &[0, 1, 2, 3, 4]));
            let congestion =
                Congestion { senders, receivers, delay: DELAY, ..Congestion::default() };
            simulation.inject_fault(Fault::Congestion(congestion), seconds(9));
        }
        simulation.run_for(milliseconds(100))?;
    }
    assert_eq!(leaders.len(), 2, "{leaders:?}");
    simulation.finish().map(drop)
}

#[test]
fn a_handoff_does_not_wait_for_an_emptied_server() -> Result {
    let mut simulation = start_cluster(build_plan(5, 5))?;
    stall_server(&mut simulation, SERVERS[1], (milliseconds(1_470), milliseconds(1_500)), 6)?;
    simulation.inject_fault(Fault::Pause(vec![SERVERS[1]]), milliseconds(1_470));
    simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[2] });
    assert!(wait_for_empty_servers(&mut simulation, &SERVERS[1..])? < seconds(1));
    simulation.finish().map(drop)
}

#[test]
fn stalls_that_move_among_many_machines_empty_none_and_do_not_hide_a_slow_one() -> Result {
    let mut simulation = start_cluster(build_plan(12, 12))?;
    for index in 0..50 {
        let server = NodeId::new(Role::Server, 7 + index % 5);
        stall_server(&mut simulation, server, (milliseconds(400), milliseconds(600)), 1)?;
    }
    assert_eq!(simulation.get_statistics().handoff_count, 0);
    slow_down_machine(&mut simulation, 6, Slowness::Sending, seconds(8));
    let servers = list_servers(&simulation, &[6]);
    assert!(wait_for_empty_servers(&mut simulation, &servers)? < seconds(7));
    simulation.finish().map(drop)
}

/// Returns the longest times to `durable` of payments between fast servers, before and during the drain of
/// a server whose links have `source_delay`. Those of a server that stays have 30 ms.
fn measure_drain_latencies(seed: u64, source_delay: Duration) -> Result<[Duration; 2]> {
    let mut plan = Plan { seed, player_count: 3, ..build_plan(5, 5) };
    (plan.settings.snapshot.interval_ms, plan.settings.manager.balance) = (20, false);
    let mut simulation = start_cluster(plan)?;
    let [staying, server] = [3, 4].map(|index| NodeId::new(Role::Server, index));
    for (slow, delay) in [(staying, milliseconds(30)), (server, source_delay)] {
        let mut others = list_all_nodes(&simulation);
        others.retain(|node| *node != staying && *node != server);
        for (senders, receivers) in [(vec![slow], others.clone()), (others, vec![slow])] {
            let congestion = Congestion { senders, receivers, delay, ..Congestion::default() };
            simulation.inject_fault(Fault::Congestion(congestion), seconds(6));
        }
    }
    simulation.run_for(seconds(1))?;
    let before = measure_latencies(&mut simulation, seconds(1))?[0];
    simulation.send_admin_request(AdminRequest::DrainServer { server });
    let during = measure_latencies(&mut simulation, seconds(2))?[0];
    assert_eq!(list_empty_servers(&simulation), [server]);
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok([before, during])
}

#[test]
fn the_handoff_from_a_slow_server_delays_other_payments_by_under_60_ms() -> Result {
    for source_delay in [30, 80].map(milliseconds) {
        let mut total = Duration::ZERO;
        for seed in 1..=5 {
            let [before, during] = measure_drain_latencies(seed, source_delay)?;
            total += during.saturating_sub(before);
        }
        assert!(total / 5 < milliseconds(60), "{:?} with {source_delay:?}", total / 5);
    }
    Ok(())
}
