//! The mechanisms that shorten the time to `durable`.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_sim::{CpuCosts, Fault, Plan, Simulation, StopMode};

use crate::support::*;

/// Returns the mean time to `durable` of 100 payments, which start at all phases of a tick.
fn measure_mean_latency(mut plan: Plan) -> Result<Duration> {
    plan.has_views = false;
    let mut simulation = start_cluster(plan)?;
    simulation.run_for(milliseconds(2_000))?;
    let mut total = Duration::ZERO;
    for index in 0..100 {
        simulation.run_for(milliseconds(index % 7))?;
        let start_time = simulation.get_time();
        let action = submit_payment(&mut simulation, index as usize % 3, (index as usize + 1) % 3);
        wait_for_outcome(&mut simulation, action)?;
        total += simulation.get_time() - start_time;
    }
    simulation.finish()?;
    Ok(total / 100)
}

fn build_continuous_plan(server_count: u32, costs: CpuCosts) -> Plan {
    let mut plan = Plan { server_count, shards_per_server: 4, costs, ..build_manual_plan() };
    plan.settings.snapshot.interval_ms = 15;
    plan
}

#[test]
fn a_result_causes_an_early_cut_in_a_small_idle_cluster() -> Result {
    let [periodic, on_demand] = [false, true].map(|cut_on_demand| {
        let mut plan = build_continuous_plan(3, CpuCosts::default());
        plan.settings.snapshot.cut_on_demand = cut_on_demand;
        measure_mean_latency(plan)
    });
    let (periodic, on_demand) = (periodic?, on_demand?);
    assert!(on_demand + milliseconds(2) < periodic, "{on_demand:?} against {periodic:?}");
    Ok(())
}

/// Returns a cluster of three hosts that cuts every 25 ms.
fn start_periodic_cluster() -> Result<Simulation> {
    let plan = build_continuous_plan(3, CpuCosts::default());
    let mut plan = Plan { load_duration: milliseconds(5_000), ..plan };
    (plan.settings.snapshot.interval_ms, plan.mean_action_gap) = (25, milliseconds(3));
    start_loaded_cluster(plan)
}

#[test]
fn a_server_cuts_at_the_announced_times_while_nothing_reaches_it() -> Result {
    let mut simulation = start_periodic_cluster()?;
    simulation.hold_messages(|_, to, _| to == SERVERS[0]);
    let mut epochs = vec![simulation.get_server_epoch(SERVERS[0])];
    for _ in 0..2 {
        simulation.run_for(milliseconds(25))?;
        epochs.push(simulation.get_server_epoch(SERVERS[0]));
    }
    assert_eq!(epochs[1..], [epochs[0] + 1, epochs[0] + 2]);
    simulation.release_messages();
    simulation.finish().map(drop)
}

#[test]
fn a_ticket_is_sent_only_when_its_epoch_starts() -> Result {
    let mut simulation = start_periodic_cluster()?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Tickets { .. }));
    simulation.move_player(0, GATEWAYS[1]);
    wait_for_held_message(&mut simulation)?;
    let (_, _, Message::Tickets { first, .. }) = simulation.get_held_messages()[0] else {
        panic!("expected tickets")
    };
    simulation.run_for(milliseconds(10))?;
    assert_eq!(simulation.get_server_epoch(SERVERS[0]), first.epoch);
    simulation.release_messages();
    simulation.finish().map(drop)
}

#[test]
fn a_busy_cluster_keeps_its_interval() -> Result {
    let costs = CpuCosts { zone_tick: milliseconds(2), ..CpuCosts::default() };
    let mut plan = Plan { load_duration: milliseconds(5_000), ..build_continuous_plan(3, costs) };
    (plan.settings.snapshot.cut_on_demand, plan.mean_action_gap) = (true, milliseconds(3));
    let mut simulation = start_loaded_cluster(plan)?;
    simulation.run_for(milliseconds(1_500))?;
    let first_epoch = simulation.get_server_epoch(SERVERS[0]);
    simulation.run_for(milliseconds(1_500))?;
    let cut_count = simulation.get_server_epoch(SERVERS[0]) - first_epoch;
    assert!((80..=101).contains(&cut_count), "{cut_count} cuts in 1.5 s");
    Ok(())
}

#[test]
fn random_faults_break_no_promise_with_cuts_on_demand_or_long_systems() {
    run_seeds(0..60, |seed| {
        let mut plan = Plan::from_seed(seed);
        (plan.settings.snapshot.interval_ms, plan.settings.snapshot.cut_on_demand) = (15, true);
        if seed % 3 == 0 {
            plan.costs.zone_tick = milliseconds(6) / plan.shards_per_server;
            plan.costs.is_tick_indivisible = true;
        }
        plan.settings.manager.reserve_leader_machine = Some(seed % 4 == 0);
        plan
    });
}

#[test]
fn a_long_system_on_every_server_delays_an_action_by_less_than_its_own_length() -> Result {
    let [sliced, indivisible] = [false, true].map(|is_tick_indivisible| {
        let zone_tick = milliseconds(5);
        let costs = CpuCosts { zone_tick, is_tick_indivisible, ..CpuCosts::TYPICAL };
        measure_mean_latency(build_continuous_plan(9, costs))
    });
    let (sliced, indivisible) = (sliced?, indivisible?);
    assert!(indivisible < sliced + milliseconds(20), "{indivisible:?} against {sliced:?}");
    Ok(())
}

/// Lists the machines whose servers own no shard, and returns that of the leader.
fn list_empty_machines(simulation: &mut Simulation) -> Result<(Vec<u32>, u32)> {
    let leader = simulation.get_status()?.leader;
    let placement = simulation.get_placement();
    let get_machine = |node: NodeId| placement.topology.nodes[&node].machine;
    let used = BTreeSet::from_iter(placement.shards.iter().map(|shard| get_machine(shard.server)));
    let machines = placement.topology.machines.keys().copied();
    Ok((machines.filter(|machine| !used.contains(machine)).collect(), get_machine(leader)))
}

#[test]
fn the_leaders_machine_owns_no_shard_also_after_a_drain_a_failure_and_an_election() -> Result {
    let mut plan =
        Plan { machine_count: 4, server_count: 8, shards_per_server: 3, ..build_manual_plan() };
    plan.settings.snapshot.interval_ms = 300;
    plan.settings.manager.reserve_leader_machine = Some(true);
    plan.settings.manager.balance = true;
    let mut simulation = start_cluster(plan)?;
    let expect_reserved_machine = |simulation: &mut Simulation, delay_ms| {
        simulation.run_for(milliseconds(delay_ms))?;
        let (empty_machines, leader_machine) = list_empty_machines(simulation)?;
        assert_eq!(empty_machines, [leader_machine], "at {:?}", simulation.get_time());
        Ok(leader_machine)
    };
    let first_machine = expect_reserved_machine(&mut simulation, 3_000)?;
    let placement = simulation.get_placement();
    assert!(placement.generation == 1 && placement.handoff.is_none());
    let server = simulation.get_placement().shards[0].server;
    let request = simulation.send_admin_request(AdminRequest::DrainServer { server });
    simulation.wait_for_reply(request)?;
    expect_reserved_machine(&mut simulation, 0)?;
    let request = simulation.send_admin_request(AdminRequest::UndrainServer { server });
    simulation.wait_for_reply(request)?;

    let leader = simulation.get_status()?.leader;
    let owner = simulation.get_placement().shards[0].server;
    simulation.inject_fault(Fault::Stop(vec![leader, owner], StopMode::Crash), milliseconds(5_000));
    assert_ne!(expect_reserved_machine(&mut simulation, 15_000)?, first_machine);
    simulation.finish().map(drop)
}
