//! Routers on a grid, and the markers that they sum.

use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::router::Grid;
use worldcut_sim::{Check, CpuCosts, Fault, Outage, Plan, Simulation, StopMode, Violation};

use crate::support::*;

/// Much longer than the failure timeout.
const FAULT_DURATION: Duration = Duration::from_secs(8);

/// Runs until the faults are repaired, which must cost no rollback and leave snapshots completing.
fn expect_continuous_play(mut simulation: Simulation) -> Result {
    simulation.run_for(FAULT_DURATION / 2)?;
    simulation.request_snapshot();
    let has_progress = has_progress(&mut simulation, FAULT_DURATION / 4)?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    let detail = "no snapshot completed during the fault".into();
    has_progress.then_some(()).ok_or(Violation { check: Check::Liveness, detail })
}

/// Each server sends to the others on every tick, and no player acts.
fn start_busy_cluster(plan: Plan) -> Result<Simulation> {
    let (has_views, credits_per_tick, costs) = (false, 4, CpuCosts::TYPICAL);
    start_cluster(Plan { has_views, credits_per_tick, costs, ..plan.with_routers() })
}

pub fn lose_a_router(plan: Plan) -> Result {
    let faults = [
        Fault::Stop(vec![GATEWAYS[1]], StopMode::PowerLoss),
        Fault::Stop(vec![GATEWAYS[0]], StopMode::Crash),
        Fault::Stop(GATEWAYS.into(), StopMode::Crash),
        Fault::Pause(GATEWAYS[..2].into()),
        isolate_nodes(&GATEWAYS[..1]),
        Fault::Outage(Outage::between(vec![GATEWAYS[0]], vec![SERVERS[0], MANAGERS[0]])),
    ];
    faults.into_iter().try_for_each(|fault| {
        let mut simulation = start_busy_cluster(plan.clone())?;
        simulation.inject_fault(fault, FAULT_DURATION);
        expect_continuous_play(simulation)
    })
}

#[test]
fn losing_a_router_causes_no_rollback() -> Result {
    lose_a_router(build_manual_plan())
}

/// The routers are those of one host and of several, and the link fails in either or both directions.
#[test]
fn a_server_that_is_cut_off_from_its_router_stops_no_snapshot() -> Result {
    let (server, gateway) = (vec![SERVERS[0]], vec![GATEWAYS[0]]);
    let outages = [
        Outage::between(server.clone(), gateway.clone()),
        Outage { is_two_way: false, ..Outage::between(server.clone(), gateway.clone()) },
        Outage { is_two_way: false, ..Outage::between(gateway, server) },
    ];
    for (relay_count, outage) in [1, 3].into_iter().flat_map(|n| outages.clone().map(|it| (n, it)))
    {
        let (has_views, credits_per_tick) = (false, 4);
        let mut plan = Plan { has_views, credits_per_tick, ..build_manual_plan().with_routers() };
        plan.settings.transport.relay_count = relay_count;
        let mut simulation = start_cluster(plan)?;
        println!("relay_count = {relay_count}, {outage:?}");
        simulation.inject_fault(Fault::Outage(outage), FAULT_DURATION);
        expect_continuous_play(simulation)?;
    }
    Ok(())
}

/// Machines 2 and 3 share the routers of machines 0 and 1.
fn start_cluster_with_two_routers() -> Result<Simulation> {
    let (machine_count, server_count, player_count) = (4, 4, 4);
    let plan = Plan { machine_count, server_count, player_count, ..build_manual_plan() };
    let mut plan = Plan { has_views: false, credits_per_tick: 4, ..plan.with_routers() };
    plan.settings.transport.relay_count = 2;
    start_cluster(plan)
}

fn list_machine_nodes(index: usize) -> Vec<NodeId> {
    [MANAGERS, SERVERS, STORES, GATEWAYS].map(|nodes| nodes[index]).into()
}

#[test]
fn a_router_that_is_cut_off_from_the_other_routers_machine_stops_no_snapshot() -> Result {
    let mut simulation = start_cluster_with_two_routers()?;
    let outage = Outage::between(vec![GATEWAYS[0]], list_machine_nodes(1));
    simulation.inject_fault(Fault::Outage(outage), FAULT_DURATION);
    expect_continuous_play(simulation)
}

#[test]
fn a_broken_link_between_the_machines_of_both_routers_removes_no_other_server() -> Result {
    let mut simulation = start_cluster_with_two_routers()?;
    let outage = Outage::between(list_machine_nodes(0), list_machine_nodes(1));
    simulation.inject_fault(Fault::Outage(outage), 6 * FAULT_DURATION);
    for _ in 0..4 {
        simulation.run_for(FAULT_DURATION)?;
        simulation.request_snapshot();
        assert!(has_progress(&mut simulation, FAULT_DURATION / 4)?, "no snapshot completes");
    }
    assert_eq!(simulation.finish()?.rollback_count, 1);
    Ok(())
}

pub fn lose_both_forwarders(plan: Plan) -> Result {
    let mut simulation = start_busy_cluster(Plan { machine_count: 13, server_count: 13, ..plan })?;
    let settings = &simulation.get_plan().settings.transport;
    let grid = Grid::new(&simulation.get_placement().topology, settings).expect("it has routers");
    let forwarders = grid.list_forwarders(0, grid.get_width() + 1);
    let gateways = Vec::from_iter(forwarders.iter().map(|router| grid.list_routers()[*router]));
    assert_eq!(gateways.len(), 2);
    simulation.inject_fault(Fault::Stop(gateways, StopMode::PowerLoss), FAULT_DURATION);
    expect_continuous_play(simulation)
}

#[test]
fn two_hosts_exchange_messages_without_either_of_their_forwarders() -> Result {
    lose_both_forwarders(build_manual_plan())
}

pub fn pause_every_router(plan: Plan) -> Result {
    let mut simulation = start_cluster(Plan { has_views: false, ..plan.with_routers() })?;
    simulation.inject_fault(Fault::Pause(GATEWAYS.into()), FAULT_DURATION);
    expect_continuous_play(simulation)
}

#[test]
fn the_leader_tries_a_direct_path_before_it_removes_a_server() -> Result {
    pause_every_router(build_manual_plan())
}

#[test]
fn silent_routers_cost_a_busy_world_no_rollback() -> Result {
    let mut simulation = start_busy_cluster(build_manual_plan())?;
    simulation.inject_fault(Fault::Pause(GATEWAYS.into()), 2 * FAULT_DURATION);
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

/// While the nodes fail over, late duplicates of directives make a broken route seem to work.
#[test]
fn two_gateways_that_only_send_cause_no_rollback_at_a_short_timeout() -> Result {
    for indices in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        for delay_ms in (0..100).step_by(25) {
            let mut plan = Plan { machine_count: 4, ..build_manual_plan() };
            plan.settings.failure.timeout_ms = 500;
            plan.network.duplicate_probability = 0.5;
            plan.network.duplicate_delay_limit = milliseconds(2_000);
            let mut simulation = start_loaded_cluster(plan.with_routers())?;
            simulation.run_for(milliseconds(delay_ms))?;
            let nodes = indices.map(|index| NodeId::new(Role::Gateway, index)).into();
            let fault = Fault::Isolate {
                nodes,
                drops_incoming: true,
                drops_outgoing: false,
                is_buffered: true,
            };
            simulation.inject_fault(fault, milliseconds(1_500));
            assert_eq!(simulation.finish()?.rollback_count, 0);
        }
    }
    Ok(())
}

#[test]
fn a_server_that_only_receives_through_the_routers_reports_directly() -> Result {
    let mut simulation = start_cluster(build_manual_plan().with_routers())?;
    let outage = Outage { is_two_way: false, ..Outage::between(vec![SERVERS[2]], GATEWAYS.into()) };
    simulation.inject_fault(Fault::Outage(outage), milliseconds(4_000));
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

fn withhold_leader_totals(simulation: &mut Simulation) {
    simulation.hold_messages(|_, _, message| matches!(message, Message::BatchTotal(_)));
}

#[test]
fn markers_alone_seal_snapshots_although_packets_are_duplicated() -> Result {
    for machine_count in [3, 14] {
        let mut plan = Plan { machine_count, server_count: 16, ..Plan::without_faults(1) };
        plan.network.duplicate_probability = 0.5;
        plan.network.duplicate_delay_limit = milliseconds(1);
        let mut simulation = start_busy_cluster(plan)?;
        withhold_leader_totals(&mut simulation);
        (0..20).try_for_each(|_| wait_for_completion(&mut simulation))?;
        assert_eq!(simulation.get_placement().generation, 1);
    }
    Ok(())
}

/// The payee's router has the markers of the other hosts long before that of the payer's.
pub fn delay_one_hosts_marker(plan: Plan) -> Result {
    let mut simulation = start_cluster(Plan { has_views: false, ..plan.with_routers() })?;
    simulation.hold_messages(|from, to, message| match message {
        Message::Traffic(_) => from == SERVERS[0],
        Message::Directive(_) => to == SERVERS[0],
        _ => false,
    });
    submit_payment(&mut simulation, 0, 1);
    simulation.run_for(milliseconds(20))?;
    let request = cut_servers(&mut simulation, &SERVERS[1..])?;
    simulation.run_for(milliseconds(20))?;
    simulation.release_messages();
    simulation.run_for(milliseconds(500))?;
    assert_eq!(wait_for_snapshot(&mut simulation, request)?.in_flight_count, 1);
    simulation.finish().map(drop)
}

#[test]
fn a_server_seals_only_when_markers_cover_every_owner() -> Result {
    delay_one_hosts_marker(build_manual_plan())
}

pub fn lose_a_marker(plan: Plan) -> Result {
    let mut simulation = start_cluster(Plan { has_views: false, ..plan.with_routers() })?;
    take_snapshot(&mut simulation)?;
    let outage = Outage::between(vec![SERVERS[2]], GATEWAYS.into());
    simulation
        .inject_fault(Fault::Outage(Outage { is_two_way: false, ..outage }), milliseconds(90));
    take_snapshot(&mut simulation)?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

#[test]
fn a_snapshot_completes_although_a_marker_is_lost() -> Result {
    lose_a_marker(build_manual_plan())
}

/// The payer's server seals the snapshot while every copy of its batch is being lost.
pub fn lose_a_batch_of_a_sealed_sender(plan: Plan) -> Result {
    let mut simulation = start_cluster(Plan { has_views: false, ..plan.with_routers() })?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Traffic(_)));
    submit_payment(&mut simulation, 0, 1);
    wait_for_held_message(&mut simulation)?;
    let request = cut_servers(&mut simulation, &SERVERS)?;
    simulation.run_for(milliseconds(300))?;
    simulation.discard_messages();
    wait_for_snapshot(&mut simulation, request)?;
    simulation.finish().map(drop)
}

#[test]
fn only_the_global_seal_acknowledges_a_batch() -> Result {
    lose_a_batch_of_a_sealed_sender(build_manual_plan())
}
