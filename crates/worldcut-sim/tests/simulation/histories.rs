//! Recoveries, forks, restores and backups.

mod abandoned_epochs;
mod checkpoints;
pub mod cold_starts;
mod data_loss;
mod idle_time;
mod named_snapshots;
mod operator_state;
mod recoveries;

use std::time::Duration;

use worldcut_client::Outcome;
use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminRequest, RecoveryChoice};
use worldcut_protocol::topology::{Machine, NodeAddress, Topology};
use worldcut_sim::game::ActionIndex;
use worldcut_sim::{Disaster, DiskImages, Fault, Plan, Simulation, StopMode};

use crate::support::*;

/// Cuts the power and empties the managers' disks. Every other node but `off_stores` starts again.
fn lose_catalog(simulation: &mut Simulation, off_stores: &[NodeId]) {
    let mut nodes = simulation.list_nodes();
    simulation.power_off(&nodes);
    simulation.replace_disks(&MANAGERS, None);
    nodes.retain(|node| node.role != Role::Manager && !off_stores.contains(node));
    simulation.power_on(&nodes, milliseconds(10));
}

fn pay_durably(simulation: &mut Simulation, player: usize) -> Result {
    let payment = submit_payment(simulation, player, 2);
    wait_for_result(simulation, payment)?;
    take_snapshot(simulation)?;
    assert!(matches!(wait_for_outcome(simulation, payment)?, Outcome::Durable(_)));
    Ok(())
}

fn recover_and_finish(mut simulation: Simulation) -> Result {
    assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
    simulation.finish().map(drop)
}

fn hide_placements_from_stores(simulation: &mut Simulation) {
    simulation.hold_messages(|_, to, message| {
        to.role == Role::Store && matches!(message, Message::Placement(_))
    });
}

#[test]
fn every_promise_holds_across_each_kind_of_disaster() {
    for disaster in Disaster::ALL {
        let total =
            run_seeds(0..12, |seed| Plan { disasters: vec![disaster], ..Plan::from_seed(seed) });
        assert!(total.history_count >= 12, "{disaster:?} began {} histories", total.history_count);
    }
}

pub fn recover_from_a_lagging_store(plan: Plan) -> Result {
    let mut simulation = start_cluster(plan)?;
    simulation.power_off(&STORES[..1]);
    pay_durably(&mut simulation, 0)?;
    lose_catalog(&mut simulation, &STORES[1..]);
    let refusal = simulation.recover_managers(&MANAGERS, None)?.unwrap_err();
    assert!(refusal.contains("may be only on store-1, store-2"), "{refusal}");

    // The leader applies the rule too, since stores may stop after the command has asked them.
    simulation.force_quorum(&MANAGERS);
    assert!(!has_progress(&mut simulation, milliseconds(8_000))?);
    simulation.power_on(&STORES[1..2], Duration::ZERO);
    wait_for_completion(&mut simulation)?;
    simulation.power_on(&STORES[2..], Duration::ZERO);
    simulation.finish().map(drop)
}

#[test]
fn a_recovery_waits_for_all_holders_but_one() -> Result {
    recover_from_a_lagging_store(build_manual_plan())
}

/// The new history's placement does not reach the stores.
fn lose_the_catalog_after_an_unrecorded_cold_start(plan: Plan) -> Result {
    let mut simulation = start_cluster(plan)?;
    hide_placements_from_stores(&mut simulation);
    let nodes = simulation.list_nodes();
    simulation.inject_fault(Fault::Stop(nodes, StopMode::Crash), milliseconds(10));
    simulation.run_for(milliseconds(1_500))?;
    submit_payment(&mut simulation, 0, 1);
    simulation.run_for(milliseconds(100))?;
    simulation.request_snapshot();
    simulation.run_for(milliseconds(200))?;
    lose_catalog(&mut simulation, &[]);
    simulation.discard_messages();
    recover_and_finish(simulation)
}

#[test]
fn no_snapshot_completes_in_a_history_that_a_recovery_would_miss() -> Result {
    lose_the_catalog_after_an_unrecorded_cold_start(build_manual_plan())
}

#[test]
fn a_recovery_never_applies_an_action_that_a_rollback_reported_as_lost() -> Result {
    lose_the_catalog_after_an_unrecorded_rollback(build_manual_plan())
}

pub fn lose_the_catalog_after_an_unrecorded_rollback(plan: Plan) -> Result {
    let mut simulation = start_cluster(plan)?;
    let payment = submit_payment(&mut simulation, 0, 1);
    wait_for_result(&mut simulation, payment)?;
    // Every layer of the payment's epoch is stored, but no node learns that.
    simulation.hold_messages(|from, to, message| match message {
        Message::Placement(_) | Message::Directive(_) => to.role == Role::Store,
        Message::Write(write) => write.generation > 1,
        Message::StoreStatus(_) | Message::Fetched(_) => false,
        _ => from.role == Role::Store,
    });
    cut_servers(&mut simulation, &SERVERS)?;
    simulation.run_for(milliseconds(100))?;
    force_rollback(&mut simulation, SERVERS[2])?;
    simulation.run_for(milliseconds(500))?;
    lose_catalog(&mut simulation, &[]);
    simulation.discard_messages();
    recover_and_finish(simulation)
}

#[test]
fn a_client_that_misses_a_stale_cold_start_and_a_restore_learns_of_its_loss() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    pay_durably(&mut simulation, 0)?;
    let images = simulation.copy_disks();
    pay_durably(&mut simulation, 0)?;
    simulation.set_player_online(0, false);
    simulation.start_from_stale_disks(&images, &[])?;
    let request = request_retained_snapshot(&mut simulation, false);
    let id = wait_for_snapshot(&mut simulation, request)?.epoch;
    let request = simulation.send_admin_request(AdminRequest::RestoreSnapshot { id });
    wait_for_snapshot(&mut simulation, request)?;
    simulation.finish().map(drop)
}

/// Returns a payment that has its result, and the snapshot in which it is under way.
fn pay_across_cut(simulation: &mut Simulation) -> Result<(ActionIndex, Epoch)> {
    simulation.hold_messages(|_, _, message| matches!(message, Message::Traffic(_)));
    let payment = submit_payment(simulation, 0, 2);
    wait_for_held_message(simulation)?;
    simulation.run_for(milliseconds(20))?;
    let request = cut_servers(simulation, &SERVERS)?;
    simulation.release_messages();
    let start_epoch = wait_for_snapshot(simulation, request)?.epoch;
    wait_for_result(simulation, payment)?;
    Ok((payment, start_epoch))
}

#[test]
fn a_client_learns_that_a_stale_cold_start_has_lost_the_second_half_of_its_action() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let (payment, _) = pay_across_cut(&mut simulation)?;
    let images = simulation.copy_disks();
    take_snapshot(&mut simulation)?;
    assert!(matches!(wait_for_outcome(&mut simulation, payment)?, Outcome::Durable(_)));
    simulation.start_from_stale_disks(&images, &[])?;
    simulation.connect_player(0, GATEWAYS[1])?;
    simulation.finish().map(drop)
}

fn restart_cluster(simulation: &mut Simulation) -> Result {
    let nodes = simulation.list_nodes();
    simulation.inject_fault(Fault::Stop(nodes, StopMode::Crash), milliseconds(10));
    wait_for_completion(simulation)
}

/// Continues from `images` until a late store blocks the cluster, and returns both histories.
fn prove_fork(simulation: &mut Simulation, images: &DiskImages) -> Result<[HistoryId; 2]> {
    simulation.run_for(milliseconds(1_000))?;
    let first = simulation.get_history();
    simulation.start_from_stale_disks(images, &STORES[..1])?;
    Ok([first, start_late_store(simulation)?])
}

/// Starts the store that a stale cold start lacked, and returns the history that it blocks.
fn start_late_store(simulation: &mut Simulation) -> Result<HistoryId> {
    take_snapshot(simulation)?;
    simulation.power_on(&STORES[..1], milliseconds(1_000));
    simulation.run_for(milliseconds(1_500))?;
    simulation.request_snapshot();
    assert!(!has_progress(simulation, milliseconds(3_000))?);
    assert!(get_blocked_reason(simulation)?.contains("has forked"));
    Ok(simulation.get_history())
}

fn choose_and_finish(mut simulation: Simulation, history: HistoryId) -> Result {
    assert_eq!(simulation.finish_recovery(RecoveryChoice::from_history(history))?, Ok(()));
    simulation.finish().map(drop)
}

#[test]
fn a_client_that_misses_both_branches_of_a_fork_learns_of_its_loss() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let images = simulation.copy_disks();
    pay_durably(&mut simulation, 0)?;
    simulation.set_player_online(0, false);
    restart_cluster(&mut simulation)?;
    let [_, second] = prove_fork(&mut simulation, &images)?;
    choose_and_finish(simulation, second)
}

#[test]
fn a_branch_counts_whose_store_has_only_the_layers_after_the_fork() -> Result {
    for choice_index in 0..2 {
        let mut simulation = start_cluster(build_manual_plan())?;
        let images = simulation.copy_disks();
        simulation.hold_messages(|_, to, message| {
            to == STORES[0] && matches!(message, Message::Fetched(_))
        });
        simulation.power_off(&STORES[..1]);
        simulation.replace_disks(&STORES[..1], None);
        simulation.power_on(&STORES[..1], Duration::ZERO);
        simulation.run_for(milliseconds(300))?;
        pay_durably(&mut simulation, 0)?;
        let snapshot = simulation.get_newest_snapshot().epoch;
        let histories = prove_fork(&mut simulation, &images)?;
        simulation.discard_messages();
        let choice = RecoveryChoice::from_history(histories[choice_index]);
        assert_eq!(simulation.finish_recovery(choice)?, Ok(()));
        let placement = simulation.get_placement();
        let is_kept = [placement.base == snapshot, placement.pinned.contains(&snapshot)];
        assert!(is_kept[choice_index], "choice_index = {choice_index}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn a_restored_open_epoch_of_an_abandoned_branch_completes_before_handlers_run() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let images = simulation.copy_disks();
    pay_durably(&mut simulation, 0)?;
    simulation.run_for(milliseconds(1_500))?;
    let last_complete = simulation.get_newest_snapshot().epoch;
    simulation.hold_messages(|_, _, message| {
        matches!(message, Message::StoreReport(_) | Message::Written(_))
    });
    simulation.request_snapshot();
    simulation.run_for(milliseconds(200))?;
    simulation.power_off(&simulation.list_nodes());
    simulation.discard_messages();
    simulation.start_from_stale_disks(&images, &STORES[..1])?;
    take_snapshot(&mut simulation)?;
    simulation.power_on(&STORES[..1], Duration::ZERO);
    simulation.run_for(milliseconds(1_500))?;
    let choice = RecoveryChoice::from_history(simulation.get_history());
    assert_eq!(simulation.finish_recovery(choice)?, Ok(()));
    let id = last_complete + 1;
    let pinned = &simulation.get_placement().pinned;
    assert!(pinned.contains(&id), "snapshot {id} is not in {pinned:?}");
    simulation.run_for(milliseconds(2_000))?;
    let request = simulation.send_admin_request(AdminRequest::RestoreSnapshot { id });
    simulation.wait_for_reply(request)?;
    assert_eq!(simulation.get_placement().base, id);
    simulation.finish().map(drop)
}

/// Either branch may have drawn the higher epochs, and so the higher connection ids.
#[test]
fn connected_clients_and_all_stores_follow_either_choice() -> Result {
    for seed in 0..12 {
        let mut simulation = start_cluster(Plan { seed, ..build_manual_plan() })?;
        let images = simulation.copy_disks();
        restart_cluster(&mut simulation)?;
        pay_durably(&mut simulation, 0)?;
        let histories = prove_fork(&mut simulation, &images)?;
        choose_and_finish(simulation, histories[seed as usize % 2])?;
    }
    Ok(())
}

#[test]
fn a_cold_start_begins_a_history_although_an_empty_server_was_admitted_first() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    simulation.power_off(&SERVERS[2..]);
    wait_for_completion(&mut simulation)?;
    let (images, history) = (simulation.copy_disks(), simulation.get_history());
    simulation.start_from_stale_disks(&images, &[])?;
    simulation.power_on(&SERVERS[..2], milliseconds(1_000));
    wait_for_completion(&mut simulation)?;
    assert_ne!(simulation.get_history(), history);
    simulation.finish().map(drop)
}

#[test]
fn a_recovery_from_an_old_catalog_queries_the_stores_that_were_added_since() -> Result {
    let mut simulation = start_cluster(Plan::without_faults(1))?;
    let (images, expected) = (simulation.copy_disks(), simulation.get_placement().topology.clone());
    let mut topology = Topology::clone(&expected);
    for (machine, old_store) in (3..).zip(&STORES[..2]) {
        topology
            .machines
            .insert(machine, Machine { host: format!("host-{machine}"), rack: machine });
        let address = topology.nodes.remove(old_store).expect("the cluster has three stores");
        topology
            .nodes
            .insert(NodeId::new(Role::Store, machine), NodeAddress { machine, ..address });
    }
    let request = AdminRequest::SetTopology { expected, topology: topology.into() };
    let request = simulation.send_admin_request(request);
    simulation.wait_for_reply(request)?;
    pay_durably(&mut simulation, 0)?;
    simulation.power_off(&MANAGERS);
    simulation.replace_disks(&MANAGERS, Some(&images));
    recover_and_finish(simulation)
}

#[test]
fn a_second_recovery_skips_a_generation_that_only_gateways_know() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    hide_placements_from_stores(&mut simulation);
    for _ in 0..2 {
        let (history, generation) =
            (simulation.get_history(), simulation.get_placement().generation);
        simulation.power_off(&MANAGERS);
        simulation.replace_disks(&MANAGERS, None);
        simulation.inject_fault(Fault::Stop(SERVERS.into(), StopMode::Crash), milliseconds(10));
        assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
        simulation.run_until("a history begins", |it| it.get_history() != history)?;
        assert!(simulation.get_placement().generation > generation);
        simulation.run_for(milliseconds(50))?;
    }
    simulation.discard_messages();
    simulation.finish().map(drop)
}

#[test]
fn a_client_whose_whole_session_is_on_the_other_branch_learns_of_its_loss() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    // The session before the restore has the same connection, and more actions.
    (0..3).try_for_each(|_| pay_durably(&mut simulation, 0))?;
    let request = request_retained_snapshot(&mut simulation, false);
    let (id, history) =
        (wait_for_snapshot(&mut simulation, request)?.epoch, simulation.get_history());
    // The restore begins a new session, which no snapshot on these disks has.
    let request = simulation.send_admin_request(AdminRequest::RestoreSnapshot { id });
    simulation.run_until("the restore begins", |it| it.get_history() != history)?;
    let images = simulation.copy_disks();
    simulation.wait_for_reply(request)?;
    simulation.run_for(milliseconds(500))?;
    pay_durably(&mut simulation, 0)?;
    let [_, second] = prove_fork(&mut simulation, &images)?;
    choose_and_finish(simulation, second)
}
