//! A recovery keeps the time that an idle world has spent since its last snapshot.

use worldcut_protocol::ids::NodeId;
use worldcut_sim::Simulation;

use crate::support::*;

fn start_idle_world() -> Simulation {
    let mut plan = build_manual_plan();
    plan.settings.snapshot.interval_ms = 15;
    start_cluster(plan).unwrap()
}

fn check_idle_time(lost_managers: &[NodeId], restarted_stores: &[NodeId]) {
    let mut simulation = start_idle_world();
    simulation.run_for(milliseconds(30_000)).unwrap();
    simulation.power_off(&[&MANAGERS[..], restarted_stores].concat());
    simulation.power_on(restarted_stores, milliseconds(100));
    simulation.replace_disks(lost_managers, None);
    check_recovered_tick(simulation, 570..630);
}

fn check_recovered_tick(mut simulation: Simulation, expected: std::ops::Range<u64>) {
    assert_eq!(simulation.recover_managers(&MANAGERS, None).unwrap(), Ok(()));
    simulation
        .run_until("the world resumes", |it| it.get_newest_snapshot().generation > 1)
        .unwrap();
    let shard_count = simulation.get_placement().shards.len() as u64;
    let tick = simulation.get_newest_snapshot().tick_sum / shard_count;
    assert!(expected.contains(&tick), "the world resumed at tick {tick}, not in {expected:?}");
}

#[test]
fn an_idle_world_keeps_its_time_if_one_catalog_survives() {
    check_idle_time(&MANAGERS[1..], &[]);
    check_idle_time(&MANAGERS[1..], &STORES);
}

#[test]
fn an_idle_world_keeps_its_time_without_any_catalog_if_one_store_keeps_running() {
    check_idle_time(&MANAGERS, &[]);
    check_idle_time(&MANAGERS, &STORES[1..]);
}

#[test]
fn an_idle_world_keeps_its_time_after_an_outdated_leader_has_directed_the_stores() {
    let mut simulation = start_idle_world();
    let images = simulation.copy_disks();
    submit_loot(&mut simulation, 0);
    simulation.run_for(milliseconds(30_000)).unwrap();
    simulation.power_off(&MANAGERS);
    simulation.replace_disks(&MANAGERS, Some(&images));
    simulation.power_on(&MANAGERS, milliseconds(100));
    simulation.run_for(milliseconds(5_000)).unwrap();
    simulation.power_off(&MANAGERS);
    check_recovered_tick(simulation, 570..630);
}

#[test]
fn an_idle_world_loses_under_a_minute_without_any_catalog_if_every_store_restarts() {
    for (idle_time_ms, expected) in [(61_500, 1_200..1_260), (170_000, 2_400..3_430)] {
        let mut simulation = start_idle_world();
        simulation.run_for(milliseconds(idle_time_ms)).unwrap();
        super::lose_catalog(&mut simulation, &[]);
        check_recovered_tick(simulation, expected);
    }
}

#[test]
#[should_panic(expected = "the world resumed at tick")]
fn known_issue_an_idle_world_keeps_its_last_minute_without_any_catalog_if_every_store_restarts() {
    check_idle_time(&MANAGERS, &STORES);
}
