//! 250 servers on 63 machines in three zones, with half-full disks.

use worldcut_protocol::ids::Role;
use worldcut_sim::{Fault, Plan, StopMode};

use super::{SECOND, Scenario, build_plan};
use crate::support::*;

const ZONE_SIZE: u32 = 21;
/// The size of a store's archive in the new world: twelve groups of one shard.
const ARCHIVE_BYTES: u64 = 1_230_000;

/// With `groups_per_machine` = 1 the world has the ring of an earlier release.
fn start_scenario(seed: u64, groups_per_machine: usize) -> Result<Scenario> {
    let mut plan = Plan {
        machine_count: 3 * ZONE_SIZE,
        machines_per_rack: ZONE_SIZE,
        server_count: 250,
        shards_per_server: 1,
        player_count: 250,
        canvas_bytes: 100_000,
        ..build_plan(seed).with_routers()
    };
    plan.settings.snapshot.interval_ms = 400;
    plan.settings.store.repair_bytes_per_s = 100_000;
    plan.settings.store.groups_per_machine = groups_per_machine;
    Scenario::start_with_plan(plan, ARCHIVE_BYTES, 50)
}

#[test]
#[ignore = "takes minutes; run it after a change of the planner"]
fn a_machine_and_then_a_zone_are_lost_and_return_with_stale_disks() -> Result {
    let mut scenario = start_scenario(1, 4)?;
    scenario.lose_machines(&[17], 36 * SECOND)?;
    scenario.expect_saving(9 * SECOND)?;
    assert_eq!(scenario.count_min_replicas(), 3);
    scenario.lose_machines(&Vec::from_iter(2 * ZONE_SIZE..3 * ZONE_SIZE), 24 * SECOND)?;
    scenario.expect_saving(18 * SECOND)?;
    assert_eq!(scenario.count_min_replicas(), 3);
    scenario.finish(2)
}

#[test]
#[ignore = "takes minutes; run it after a change of the planner"]
fn a_zone_and_then_a_machine_are_lost_and_return_with_stale_disks() -> Result {
    let mut scenario = start_scenario(2, 4)?;
    scenario.lose_machines(&Vec::from_iter(0..ZONE_SIZE), 30 * SECOND)?;
    scenario.expect_saving(4 * SECOND)?;
    scenario.lose_machines(&[38], 24 * SECOND)?;
    scenario.expect_saving(18 * SECOND)?;
    scenario.finish(2)
}

#[test]
#[ignore = "takes minutes; run it after a change of the planner"]
fn an_existing_world_loses_a_machine_and_then_a_zone() -> Result {
    let mut scenario = start_scenario(3, 1)?;
    let simulation = &mut scenario.simulation;
    simulation.edit_settings(|settings| settings.store.groups_per_machine = 4);
    let managers = simulation.get_placement().topology.list_nodes(Role::Manager).collect();
    simulation.inject_fault(Fault::Stop(managers, StopMode::Crash), SECOND / 10);
    simulation.run_for(3 * SECOND)?;
    scenario.lose_machines(&[17], 40 * SECOND)?;
    scenario.expect_saving(11 * SECOND)?;
    assert_eq!(scenario.simulation.get_placement().groups.len(), 72);
    assert_eq!(scenario.count_min_replicas(), 3);
    scenario.lose_machines(&Vec::from_iter(2 * ZONE_SIZE..3 * ZONE_SIZE), 24 * SECOND)?;
    scenario.expect_saving(18 * SECOND)?;
    scenario.finish(2)
}
