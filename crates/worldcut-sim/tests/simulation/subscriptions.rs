//! Inputs, topics and subscriptions. See [`Plan::has_subscriptions`] for what every run checks.

use worldcut_protocol::defect::Defect;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::session::{EventKind, RequestKind};
use worldcut_sim::{Check, Disaster, Plan, Simulation};

use crate::support::*;

fn add_subscriptions(plan: Plan) -> Plan {
    Plan { has_subscriptions: true, ..plan }
}

#[test]
fn subscriptions_and_inputs_survive_random_faults() {
    let total = run_seeds(0..60, |seed| add_subscriptions(Plan::from_seed(seed)));
    assert!(total.rollback_count > 10 && total.handoff_count > 0, "{total:?}");
}

#[test]
fn subscriptions_and_inputs_survive_restores_and_cold_starts() {
    let build_plan = |seed| Plan {
        disasters: vec![[Disaster::RestoreTree, Disaster::StaleColdStart][seed as usize % 2]],
        ..add_subscriptions(Plan::from_seed(seed))
    };
    assert!(run_seeds(0..6, build_plan).history_count > 6);
}

#[test]
fn each_message_arrives_once_while_subscribers_migrate_and_move_on_a_lossy_network() -> Result {
    let mut plan = add_subscriptions(Plan::without_faults(1));
    plan.settings.manager.balance = false;
    (plan.network.loss_probability, plan.network.duplicate_probability) = (0.05, 0.1);
    let mut simulation = start_loaded_cluster(plan)?;
    simulation.run_until("the topic has started", |simulation| {
        (0..4).all(|player| simulation.get_sightings(player).beat_count > 0)
    })?;
    for step in 0..40 {
        simulation.move_player(step % 4, GATEWAYS[step % 3]);
        simulation.run_for(milliseconds(100))?;
    }
    assert!(simulation.finish()?.migrating_object_count > 0);
    for sightings in (0..4).map(|player| simulation.get_sightings(player)) {
        assert!(sightings.gap_count == 0 && sightings.beat_count > 60, "{sightings:?}");
    }
    Ok(())
}

#[test]
fn a_rollback_is_a_gap_in_a_topic() -> Result {
    let mut simulation = start_cluster(add_subscriptions(Plan::without_faults(1)))?;
    force_rollback(&mut simulation, SERVERS[2])?;
    simulation.run_until("the client sees a gap", |it| it.get_sightings(0).gap_count == 1)
}

#[test]
fn an_input_that_was_delayed_across_a_migration_is_dropped() -> Result {
    let mut simulation = start_cluster(add_subscriptions(build_manual_plan()))?;
    simulation.hold_messages(|_, _, message| match message {
        Message::SessionRequests(batch) => {
            batch.requests.iter().any(|it| matches!(it.kind, RequestKind::Input { number: 1, .. }))
        }
        _ => false,
    });
    simulation.send_input(0, None);
    wait_for_held_message(&mut simulation)?;
    for shard in [1, 0] {
        simulation.send_input(0, Some(worldcut_protocol::ids::ShardId(shard)));
        simulation.run_for(milliseconds(300))?;
    }
    simulation.release_messages();
    simulation.run_for(milliseconds(100))?;
    let player = simulation.get_plan().get_player(0);
    assert_eq!(take_snapshot(&mut simulation)?.get_input_number(player), 3);
    Ok(())
}

/// Only subscriptions tell player 2 of a cut, after which `observe` has waited for something that
/// they show. Returns whether the snapshot holds the input or the action that the player then sends.
fn react_across_the_cut(plan: Plan, observe: fn(&mut Simulation) -> Result) -> Result<[bool; 2]> {
    let mut simulation = start_cluster(Plan { has_views: false, ..add_subscriptions(plan) })?;
    (0..3).try_for_each(|player| simulation.connect_player(player, GATEWAYS[player]))?;
    simulation.run_for(milliseconds(200))?;
    simulation.hold_messages(|_, to, message| match message {
        Message::Directive(_) | Message::Traffic(_) => [SERVERS[2], GATEWAYS[2]].contains(&to),
        Message::SessionRequests(batch) if to == SERVERS[2] => {
            batch.requests.iter().all(|it| matches!(it.kind, RequestKind::Feed(_)))
        }
        Message::SessionEvents(batch) if to == GATEWAYS[2] => {
            batch.events.iter().all(|it| matches!(it.kind, EventKind::CheckConnection { .. }))
        }
        _ => false,
    });
    let request = cut_servers(&mut simulation, &SERVERS[..1])?;
    observe(&mut simulation)?;
    simulation.send_input(2, None);
    simulation.run_for(milliseconds(20))?;
    let action = submit_loot(&mut simulation, 2);
    wait_for_result(&mut simulation, action)?;

    simulation.release_messages();
    let snapshot = wait_for_snapshot(&mut simulation, request)?;
    let player = simulation.get_plan().get_player(2);
    Ok([snapshot.get_input_number(player) > 0, snapshot.has_started(action)])
}

#[test]
fn what_a_client_does_after_a_message_is_in_no_earlier_snapshot() -> Result {
    let wait_for_beat = |simulation: &mut Simulation| {
        let count = simulation.get_sightings(2).beat_count;
        simulation.run_until("a beat arrives", |it| it.get_sightings(2).beat_count > count + 1)
    };
    assert_eq!(react_across_the_cut(build_manual_plan(), wait_for_beat)?, [false; 2]);
    let defective_plan = build_manual_plan().with_defect(Defect::SkipActionColor);
    assert_eq!(react_across_the_cut(defective_plan, wait_for_beat)?, [true; 2]);
    Ok(())
}

#[test]
fn what_a_client_does_after_a_changed_row_is_in_no_earlier_snapshot() -> Result {
    let wait_for_receipt = |simulation: &mut Simulation| {
        let cause = submit_loot(simulation, 0);
        simulation.run_until("a row arrives", |it| it.get_sightings(2).actions.contains(&cause))
    };
    assert_eq!(react_across_the_cut(build_manual_plan(), wait_for_receipt)?, [false; 2]);
    let defective_plan = build_manual_plan().with_defect(Defect::SkipActionColor);
    let violation = react_across_the_cut(defective_plan, wait_for_receipt).unwrap_err();
    assert_eq!(violation.check, Check::ClientCausality);
    Ok(())
}
