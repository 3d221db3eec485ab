//! Cold starts whose catalog lacks the last entries.

use std::time::Duration;

use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminRequest, RecoveryChoice};
use worldcut_sim::{DiskImages, Fault, Plan, Simulation};

use super::pay_durably;
use super::recoveries::DATA_LOSS;
use crate::support::*;

/// Returns a cluster that lost power before a store had saved the completion of a durable payment,
/// and its disks from before that payment. The managers have those old disks.
fn lose_last_completion(plan: Plan) -> Result<(Simulation, DiskImages)> {
    let mut simulation = start_cluster(plan)?;
    simulation.run_for(milliseconds(1_500))?;
    let images = simulation.copy_disks();
    pay_durably(&mut simulation, 0)?;
    let mut nodes = simulation.list_nodes();
    simulation.power_off(&nodes);
    nodes.retain(|node| node.role == Role::Manager);
    simulation.replace_disks(&nodes, Some(&images));
    Ok((simulation, images))
}

fn start_without(simulation: &mut Simulation, late_stores: &[NodeId]) {
    let mut nodes = simulation.list_nodes();
    nodes.retain(|node| !late_stores.contains(node));
    simulation.power_on(&nodes, milliseconds(10));
}

/// The checker fails a generation whose base is older than the newest complete snapshot.
pub fn start_one_snapshot_behind(plan: Plan) -> Result {
    let (mut simulation, _) = lose_last_completion(plan)?;
    start_without(&mut simulation, &[]);
    simulation.finish().map(drop)
}

#[test]
fn a_catalog_that_is_one_snapshot_behind_adopts_it_from_the_stores() -> Result {
    for machine_count in [3, 6] {
        start_one_snapshot_behind(Plan {
            machine_count,
            server_count: machine_count,
            ..build_manual_plan()
        })?;
    }
    Ok(())
}

#[test]
fn one_current_store_among_old_ones_supplies_the_last_snapshot() -> Result {
    let (mut simulation, images) = lose_last_completion(build_manual_plan())?;
    let expected = simulation.get_newest_snapshot().epoch;
    simulation.replace_disks(&STORES[1..], Some(&images));
    start_without(&mut simulation, &[]);
    wait_for_completion(&mut simulation)?;
    assert_eq!(simulation.get_placement().base, expected);
    simulation.finish().map(drop)
}

/// Store 0 has saved the placement of the second generation, but no watermark of it.
#[test]
fn one_current_store_blocks_a_cold_start_whose_catalog_lacks_the_last_generation() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    pay_durably(&mut simulation, 0)?;
    simulation.run_for(milliseconds(1_000))?;
    simulation.power_off(&simulation.list_nodes());
    let images = simulation.copy_disks();
    start_without(&mut simulation, &[]);
    simulation.hold_messages(|_, to, message| match message {
        Message::Directive(directive) => directive.generation > 1 && to == STORES[0],
        message => matches!(message, Message::Write(_)) && to == STORES[2],
    });
    simulation.request_snapshot();
    simulation.run_until("generation 2 saves", |it| it.get_newest_snapshot().generation > 1)?;
    let expected = simulation.get_newest_snapshot().epoch;
    simulation.power_off(&simulation.list_nodes());
    simulation.discard_messages();
    simulation.replace_disks(&[&MANAGERS[..], &STORES[1..]].concat(), Some(&images));
    start_without(&mut simulation, &[]);
    simulation.run_for(milliseconds(5_000))?;
    assert!(get_blocked_reason(&mut simulation)?.contains("manager recover"));
    assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
    simulation.finish()?;
    // Store 0 may also have the next epoch of that generation.
    assert!((expected..=expected + 1).contains(&simulation.get_placement().base));
    Ok(())
}

#[test]
fn a_cold_start_waits_for_stores_that_cannot_read_the_last_snapshot() -> Result {
    let faults: [fn(NodeId) -> Fault; 2] = [
        |node| Fault::MisreadDisk { node, suffix: ".log".into(), offset: 0 },
        |node| Fault::FailReads { node, suffix: ".log", offset: 0, restarts: false },
    ];
    for (build_fault, duration_ms) in faults.into_iter().flat_map(|it| [(it, 5_000), (it, 60_000)])
    {
        let (mut simulation, _) = lose_last_completion(build_manual_plan())?;
        for store in STORES {
            simulation.inject_fault(build_fault(store), milliseconds(duration_ms));
        }
        start_without(&mut simulation, &[]);
        simulation.run_for(milliseconds(duration_ms))?;
        simulation.finish()?;
    }
    Ok(())
}

/// The log is readable up to the catalog's snapshot.
#[test]
fn a_cold_start_waits_for_stores_that_misread_only_the_end_of_their_logs() {
    for offset in (0..800).step_by(50) {
        let (mut simulation, _) = lose_last_completion(build_manual_plan()).unwrap();
        for node in STORES {
            let fault = Fault::MisreadDisk { node, suffix: ".log".into(), offset };
            simulation.inject_fault(fault, milliseconds(5_000));
        }
        start_without(&mut simulation, &[]);
        simulation.run_for(milliseconds(5_000)).unwrap();
        simulation.finish().unwrap();
    }
}

#[test]
fn an_old_store_alone_does_not_decide_the_base() -> Result {
    let (mut simulation, images) = lose_last_completion(build_manual_plan())?;
    simulation.replace_disks(&STORES[..1], Some(&images));
    start_without(&mut simulation, &STORES[1..]);
    simulation.run_for(milliseconds(10_000))?;
    assert!(get_blocked_reason(&mut simulation)?.contains("too few stores"));
    simulation.power_on(&STORES[1..], Duration::ZERO);
    simulation.finish().map(drop)
}

#[test]
fn a_catalog_that_lacks_a_saved_placement_blocks_until_it_is_reconstructed() -> Result {
    for request in [
        AdminRequest::CreateSnapshot { is_full: false, is_retained: true, name: None },
        AdminRequest::SetQuarantine { tag: 9_999, is_quarantined: true },
    ] {
        let mut simulation = start_cluster(build_manual_plan())?;
        simulation.run_for(milliseconds(1_500))?;
        let images = simulation.copy_disks();
        let request = simulation.send_admin_request(request);
        simulation.wait_for_reply(request)?;
        simulation.run_for(milliseconds(30))?;
        let expected = simulation.get_placement().clone();
        simulation.power_off(&simulation.list_nodes());
        simulation.replace_disks(&MANAGERS, Some(&images));
        start_without(&mut simulation, &[]);
        assert!(!has_progress(&mut simulation, milliseconds(5_000))?);
        assert!(get_blocked_reason(&mut simulation)?.contains("but the catalog ends at"));
        assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
        wait_for_completion(&mut simulation)?;
        assert!(simulation.get_placement().pinned.is_superset(&expected.pinned));
        assert_eq!(simulation.get_placement().quarantined, expected.quarantined);
    }
    Ok(())
}

/// Returns a cluster whose cold start has found an open epoch that only store 0 has, and the last
/// complete snapshot. No store can copy the epoch.
fn find_single_copy(plan: Plan) -> Result<(Simulation, Epoch)> {
    let mut simulation = start_cluster(plan)?;
    pay_durably(&mut simulation, 0)?;
    let complete = simulation.get_newest_snapshot().epoch;
    simulation.run_for(milliseconds(1_000))?;
    simulation.hold_messages(|from, to, message| match message {
        Message::Write(_) => to != STORES[0],
        message => matches!(message, Message::Fetch(_)) && from.role == Role::Store,
    });
    cut_servers(&mut simulation, &SERVERS)?;
    simulation.run_for(milliseconds(200))?;
    simulation.power_off(&simulation.list_nodes());
    start_without(&mut simulation, &[]);
    simulation.run_for(milliseconds(10_000))?;
    assert!(get_blocked_reason(&mut simulation)?.contains("store-1, store-2 to copy epoch"));
    assert_eq!(simulation.get_placement().generation, 1);
    assert_eq!(simulation.get_status()?.newest_complete_snapshot, complete);
    Ok((simulation, complete))
}

fn wait_for_second_generation(simulation: &mut Simulation) -> Result<Epoch> {
    simulation.run_until("a generation starts", |it| it.get_placement().generation > 1)?;
    Ok(simulation.get_placement().base)
}

#[test]
fn an_epoch_with_one_copy_becomes_the_base_once_it_is_complete() -> Result {
    let (mut simulation, complete) = find_single_copy(build_manual_plan())?;
    simulation.discard_messages();
    assert_eq!(wait_for_second_generation(&mut simulation)?, complete + 1);
    let snapshots = simulation.get_status()?.recent_snapshots;
    let [previous, base] = [complete, complete + 1]
        .map(|id| snapshots.iter().find(|it| it.id == id).expect("the snapshot is complete"));
    assert_eq!(
        (base.gold_supply, base.object_count),
        (previous.gold_supply, previous.object_count)
    );
    simulation.finish().map(drop)
}

fn lose_only_copy_of_candidate(plan: Plan) -> Result<(Simulation, Epoch)> {
    let (mut simulation, complete) = find_single_copy(plan)?;
    simulation.power_off(&STORES[..1]);
    simulation.discard_messages();
    Ok((simulation, complete))
}

#[test]
fn the_loss_of_an_open_epoch_leaves_the_last_complete_snapshot() -> Result {
    for is_disk_lost in [false, true] {
        let (mut simulation, complete) = lose_only_copy_of_candidate(build_manual_plan())?;
        assert_eq!(wait_for_second_generation(&mut simulation)?, complete);
        simulation.replace_disks(&STORES[..usize::from(is_disk_lost)], None);
        simulation.power_on(&STORES[..1], Duration::ZERO);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn an_operator_gives_up_an_open_epoch_that_no_store_can_copy() -> Result {
    let (mut simulation, complete) = find_single_copy(build_manual_plan())?;
    assert!(simulation.get_status()?.is_recovery_pending);
    assert_eq!(simulation.finish_recovery(DATA_LOSS)?, Ok(()));
    assert_eq!(wait_for_second_generation(&mut simulation)?, complete);
    simulation.discard_messages();
    simulation.finish().map(drop)
}

#[test]
fn an_operator_ends_the_wait_for_stores_that_misread_their_logs() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    pay_durably(&mut simulation, 0)?;
    let complete = simulation.get_newest_snapshot().epoch;
    simulation.power_off(&simulation.list_nodes());
    for node in [STORES[0], STORES[1]] {
        let fault = Fault::MisreadDisk { node, suffix: ".log".into(), offset: 0 };
        simulation.inject_fault(fault, milliseconds(60_000));
    }
    start_without(&mut simulation, &[]);
    simulation.run_for(milliseconds(20_000))?;
    assert!(get_blocked_reason(&mut simulation)?.contains("waits for store-0, store-1,"));
    let choice = RecoveryChoice::from_history(simulation.get_placement().get_id().0);
    let refusal = simulation.finish_recovery(choice)?.unwrap_err();
    assert!(refusal.contains("--accept-data-loss"), "{refusal}");
    assert_eq!(simulation.recover_managers(&[], Some(DATA_LOSS))?, Ok(()));
    assert_eq!(wait_for_second_generation(&mut simulation)?, complete);
    simulation.run_for(milliseconds(40_000))?;
    simulation.finish().map(drop)
}

/// The stores have an open epoch whose in-flight log has lost a payment.
#[test]
fn a_stored_epoch_that_fails_its_audit_is_not_used() -> Result {
    for is_catalog_lost in [false, true] {
        let defects = Defects(Some(Defect::SkipLateMessages));
        let mut simulation = start_cluster(Plan { defects, ..build_manual_plan() })?;
        pay_durably(&mut simulation, 0)?;
        let complete = simulation.get_newest_snapshot().epoch;
        simulation.hold_messages(|_, _, message| matches!(message, Message::Traffic(_)));
        submit_payment(&mut simulation, 0, 1);
        simulation.run_for(milliseconds(100))?;
        cut_servers(&mut simulation, &SERVERS)?;
        simulation.release_messages();
        simulation.hold_messages(|_, _, message| {
            matches!(message, Message::StoreReport(_) | Message::Written(_))
        });
        simulation.run_for(milliseconds(200))?;
        simulation.power_off(&simulation.list_nodes());
        simulation.discard_messages();
        simulation.replace_disks(&MANAGERS[..if is_catalog_lost { 3 } else { 0 }], None);
        simulation.hold_messages(|_, _, message| matches!(message, Message::ShardAudit(_)));
        start_without(&mut simulation, &[]);
        if is_catalog_lost {
            simulation.run_for(milliseconds(5_000))?;
            assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
        }
        wait_for_held_message(&mut simulation)?;
        simulation.release_messages();
        assert_eq!(wait_for_second_generation(&mut simulation)?, complete);
    }
    Ok(())
}

fn build_strict_plan() -> Plan {
    let mut plan = build_manual_plan();
    plan.settings.manager.cold_start_needs_all_stores = true;
    plan
}

#[test]
fn a_cold_start_that_needs_all_stores_waits_for_the_only_current_one() -> Result {
    let (mut simulation, images) = lose_last_completion(build_strict_plan())?;
    simulation.replace_disks(&STORES[1..], Some(&images));
    start_without(&mut simulation, &STORES[..1]);
    assert!(!has_progress(&mut simulation, milliseconds(60_000))?);
    assert!(get_blocked_reason(&mut simulation)?.contains("the cold start waits for store-0,"));
    simulation.power_on(&STORES[..1], Duration::ZERO);
    simulation.finish().map(drop)
}

#[test]
#[should_panic(expected = "the world has resumed from old disks")]
fn known_issue_a_cold_start_from_old_disks_does_not_wait_for_the_current_store() {
    let (mut simulation, images) = lose_last_completion(build_manual_plan()).unwrap();
    simulation.replace_disks(&STORES[1..], Some(&images));
    start_without(&mut simulation, &STORES[..1]);
    // The simulator's own checks may notice the loss first.
    let has_resumed = has_progress(&mut simulation, milliseconds(60_000)).unwrap_or(true);
    assert!(!has_resumed, "the world has resumed from old disks");
}

/// The power fails during a write of stores 0 and 1. Without its sync marker, neither can show that its
/// log has lost nothing.
fn start_with_torn_logs(has_markers: bool) -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    pay_durably(&mut simulation, 0)?;
    simulation.power_off(&simulation.list_nodes());
    for node in [STORES[0], STORES[1]] {
        let index = simulation.tear_newest_log(node);
        if !has_markers {
            let fault = Fault::TruncateSyncMarker { node, index, byte_count: u64::MAX };
            simulation.inject_fault(fault, milliseconds(10));
        }
    }
    start_without(&mut simulation, &[]);
    simulation.finish().map(drop)
}

#[test]
fn a_cold_start_ends_although_two_logs_are_torn() -> Result {
    start_with_torn_logs(true)
}

#[test]
#[should_panic(expected = "the cold start waits for store-0, store-1")]
fn known_issue_a_cold_start_ends_although_two_torn_logs_lack_their_sync_markers() {
    start_with_torn_logs(false).unwrap();
}

#[test]
fn only_an_operator_gives_up_a_store_that_the_cold_start_needs() -> Result {
    let mut waiting = start_cluster(build_strict_plan())?;
    waiting.power_off(&waiting.list_nodes());
    start_without(&mut waiting, &STORES[..1]);
    for mut simulation in [waiting, lose_only_copy_of_candidate(build_strict_plan())?.0] {
        assert!(!has_progress(&mut simulation, milliseconds(20_000))?);
        assert!(simulation.get_status()?.is_recovery_pending);
        assert_eq!(simulation.finish_recovery(DATA_LOSS)?, Ok(()));
        pay_durably(&mut simulation, 0)?;
    }
    Ok(())
}

#[test]
fn the_loss_of_both_disks_of_a_durable_action_and_of_its_server_blocks_the_cluster() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    simulation.power_off(&STORES[2..]);
    pay_durably(&mut simulation, 0)?;
    let nodes = [SERVERS, STORES].concat();
    simulation.power_off(&nodes);
    simulation.replace_disks(&STORES[..2], None);
    simulation.power_on(&nodes, milliseconds(100));
    assert!(!has_progress(&mut simulation, milliseconds(20_000))?);
    assert!(get_blocked_reason(&mut simulation)?.contains("no store can supply shards"));
    Ok(())
}

/// The stores' disks are full, and they misread for over a minute after a cold start.
#[test]
fn full_stores_keep_the_last_copy_of_the_base_through_long_misreads() {
    let disasters = vec![worldcut_sim::Disaster::LaggingCatalog];
    worldcut_sim::run_plan(Plan { disasters, ..Plan::from_seed_with_periodic_cuts(720_370) })
        .unwrap();
}
