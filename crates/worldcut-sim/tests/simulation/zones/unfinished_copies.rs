//! Groups with a member that lacks bases, although it replaces no lost store.

use std::collections::BTreeSet;

use worldcut_protocol::ids::Role;
use worldcut_protocol::protocol::Message;
use worldcut_sim::{Fault, Simulation, StopMode};

use super::{ARCHIVE_BYTES, SECOND, Scenario, ZONE_SIZE, build_plan, to_store};
use crate::support::*;

#[test]
fn a_store_that_missed_the_creation_of_the_world_copies_at_a_minimum_rate() -> Result {
    let (mut simulation, store) = (Simulation::new(build_plan(0)), to_store(4));
    simulation.hold_messages(move |_, to, message| {
        to == store && matches!(message, Message::Write(_) | Message::Fetched(_))
    });
    simulation.create_world()?;
    simulation.start_load();
    simulation.run_for(SECOND)?;
    simulation.discard_messages();

    // The budget never falls below 4 MiB/s, which suffices for so small a world. So check the plan.
    simulation.hold_messages(move |_, to, message| {
        to == store && matches!(message, Message::RepairPlan(_))
    });
    simulation.run_for(SECOND / 2)?;
    let rates = simulation.get_held_messages().iter().map(|(.., message)| match message {
        Message::RepairPlan(plan) => plan.min_write_bytes_per_s,
        _ => 0,
    });
    let rate = rates.max().unwrap_or(0);
    assert!(rate > ARCHIVE_BYTES / 35, "min_write_bytes_per_s = {rate}");
    simulation.release_messages();
    simulation.run_for(15 * SECOND)?;
    let warnings = simulation.get_status()?.warnings;
    assert!(warnings.iter().all(|warning| !warning.contains("replica")), "{warnings:?}");
    simulation.finish().map(drop)
}

#[test]
fn a_group_that_loses_a_store_while_it_moves_a_replica_still_spans_the_zones() -> Result {
    let mut scenario = Scenario::start(1, 40)?;
    let simulation = &mut scenario.simulation;
    // The store is replaced, and then regains replicas as a fourth member. Those copies are held.
    let returned = to_store(4);
    simulation.inject_fault(Fault::Stop(vec![returned], StopMode::Crash), 20 * SECOND);
    simulation.run_for(19 * SECOND)?;
    simulation.hold_messages(move |from, to, message| {
        to == returned && from.role == Role::Store && matches!(message, Message::Fetched(_))
    });
    simulation.inject_fault(Fault::WipeDisk(returned), SECOND);
    let find_move = |simulation: &Simulation| {
        simulation.get_placement().groups.iter().position(|group| group.stores.len() == 4)
    };
    simulation.run_until("a group has a fourth member", |it| find_move(it).is_some())?;
    let index = find_move(simulation).unwrap();
    let list_members = |it: &Simulation| it.get_placement().groups[index].stores.clone();
    let is_in_other_zone = |machine: u32| machine / ZONE_SIZE != returned.index / ZONE_SIZE;
    let lost = list_members(simulation).into_iter().find(|it| is_in_other_zone(it.index)).unwrap();

    simulation.inject_fault(Fault::Stop(vec![lost], StopMode::PowerLoss), 20 * SECOND);
    simulation.run_until("the lost store has left", |it| !list_members(it).contains(&lost))?;
    let members = list_members(simulation);
    let zones = BTreeSet::from_iter(members.iter().map(|store| store.index / ZONE_SIZE));
    assert_eq!(zones.len(), 3, "{members:?}");
    simulation.discard_messages();
    scenario.finish(0)
}
