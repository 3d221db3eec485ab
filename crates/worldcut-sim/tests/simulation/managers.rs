//! The managers resume by themselves after machine losses and cold starts.

use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_sim::{Fault, Outage, Plan, Simulation, StopMode};

use crate::support::*;

fn start_machines(machine_count: u32) -> Result<Simulation> {
    let (server_count, mean_action_gap) = (machine_count, milliseconds(200));
    let mut plan = Plan { machine_count, server_count, mean_action_gap, ..Plan::without_faults(1) };
    plan.has_views = false;
    let mut simulation = start_cluster(plan)?;
    simulation.inject_fault(Fault::BackUpDisks, Duration::ZERO);
    simulation.start_load();
    simulation.run_for(milliseconds(500))?;
    Ok(simulation)
}

fn destroy_machine(simulation: &mut Simulation, node: NodeId) {
    let nodes = simulation.get_placement().topology.list_host_nodes(node).collect();
    simulation.inject_fault(Fault::Destroy(nodes), Duration::ZERO);
}

fn cut_site_power(simulation: &mut Simulation) {
    let nodes = list_all_nodes(simulation);
    simulation.inject_fault(Fault::Stop(nodes, StopMode::PowerLoss), milliseconds(100));
}

/// Returns the leader, and the other voters.
fn get_voters(simulation: &mut Simulation) -> Result<(NodeId, Vec<NodeId>)> {
    let mut status = simulation.get_status()?;
    status.voters.retain(|voter| *voter != status.leader);
    Ok((status.leader, status.voters))
}

#[test]
fn the_leader_may_crash_a_second_after_a_voters_machine_is_lost() -> Result {
    for machine_count in 4..=6 {
        let mut simulation = start_machines(machine_count)?;
        let (leader, followers) = get_voters(&mut simulation)?;
        destroy_machine(&mut simulation, followers[0]);
        simulation.run_for(milliseconds(1_000))?;
        simulation.inject_fault(Fault::RevertDisk(leader), milliseconds(200));
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn a_cold_start_tolerates_a_lost_machine_and_a_stale_or_empty_disk() -> Result {
    for machine_count in [4, 5] {
        for damage_disk in [Fault::RevertDisk, Fault::WipeDisk] {
            let mut simulation = start_machines(machine_count)?;
            let (leader, followers) = get_voters(&mut simulation)?;
            destroy_machine(&mut simulation, leader);
            simulation.inject_fault(damage_disk(followers[0]), Duration::ZERO);
            cut_site_power(&mut simulation);
            simulation.finish()?;
        }
    }
    Ok(())
}

/// The fourth voter has just been promoted when another's machine is lost and the site loses power.
#[test]
fn a_cold_start_right_after_a_promotion_tolerates_a_lost_machine() -> Result {
    for lost_index in 0..3 {
        let mut simulation = start_machines(4)?;
        let (_, followers) = get_voters(&mut simulation)?;
        simulation
            .inject_fault(Fault::Stop(vec![followers[2]], StopMode::Crash), milliseconds(4_000));
        simulation.run_for(milliseconds(3_900))?;
        let old_voters = simulation.get_status()?.voters;
        assert_eq!(old_voters.len(), 3);
        while simulation.get_status()?.voters == old_voters {}
        destroy_machine(&mut simulation, old_voters[lost_index]);
        cut_site_power(&mut simulation);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn a_cold_start_after_a_partition_of_two_voters_tolerates_a_lost_machine() -> Result {
    let mut simulation = start_machines(5)?;
    let (leader, followers) = get_voters(&mut simulation)?;
    simulation.inject_fault(isolate_nodes(&followers[2..]), milliseconds(5_000));
    simulation.run_for(milliseconds(4_990))?;
    destroy_machine(&mut simulation, leader);
    cut_site_power(&mut simulation);
    simulation.finish().map(drop)
}

#[test]
fn the_world_outlasts_one_machine_loss_after_another() {
    let total = run_seeds(0..10, |seed| Plan::from_seed(seed).with_machine_losses());
    assert!(total.rollback_count >= 30, "{total:?}");
}

#[test]
fn the_managers_never_block_if_no_fault_precedes_a_machine_loss() {
    let total = run_seeds(0..10, |seed| Plan {
        has_faults_only_after_losses: true,
        ..Plan::from_seed(seed).with_machine_losses()
    });
    assert!(total.rollback_count >= 30, "{total:?}");
}

#[test]
fn a_recovery_after_machine_losses_keeps_the_newest_snapshot() {
    run_seeds(989..990, |seed| Plan::from_seed_with_periodic_cuts(seed).with_machine_losses());
}

fn cut_links(simulation: &mut Simulation, sides: [&[NodeId]; 2], duration: Duration) {
    let [senders, receivers] = sides.map(Vec::from);
    let outage = Outage { senders, receivers, is_two_way: true, lane: None, is_buffered: false };
    simulation.inject_fault(Fault::Outage(outage), duration);
}

/// Of five voters, one acknowledges a rollback, forgets it, and restarts while the leader is
/// paused. The leader then reaches one more voter, while the other three elect its successor.
pub fn forget_an_acknowledgement_of_a_paused_leader(plan: Plan) -> Result {
    let mut simulation = start_cluster(Plan { machine_count: 5, ..plan })?;
    let (leader, followers) = get_voters(&mut simulation)?;
    let (late, stale, majority) = (followers[0], followers[3], &followers[1..]);
    simulation.inject_fault(Fault::BackUpDisks, Duration::ZERO);
    cut_links(&mut simulation, [&[leader], &followers[..3]], milliseconds(250));
    simulation.inject_fault(Fault::Stop(vec![SERVERS[0]], StopMode::Crash), milliseconds(1_100));
    simulation.run_for(milliseconds(200))?;

    // The three running followers cannot reach each other, so they elect no leader yet.
    simulation.inject_fault(Fault::Pause(vec![leader]), milliseconds(1_030));
    cut_links(&mut simulation, [&[leader], majority], milliseconds(6_000));
    cut_links(&mut simulation, [&[late], &followers[1..3]], milliseconds(6_000));
    simulation.inject_fault(Fault::RevertDisk(stale), milliseconds(1_000));
    simulation.run_for(milliseconds(1_020))?;
    cut_links(&mut simulation, [&[late], &[stale]], milliseconds(5_000));
    simulation.finish().map(drop)
}

#[test]
fn a_forgotten_acknowledgement_commits_nothing() -> Result {
    forget_an_acknowledgement_of_a_paused_leader(build_manual_plan())
}
