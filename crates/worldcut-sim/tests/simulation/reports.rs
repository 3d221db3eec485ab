//! Kinds of failure that other games and snapshot systems have reported. Each test has the
//! circumstances of one kind; the checkers look for its effect.

use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_sim::{Fault, FaultKind, OperationKind, Plan, StopMode};

use crate::support::*;

fn focus_operations(plan: Plan, kinds: &[OperationKind]) -> Plan {
    Plan { operation_weights: kinds.iter().map(|kind| (*kind, 1)).collect(), ..plan }
}

/// A logout or a forced save keeps one side of a transfer, and a crash reverts the other.
#[test]
fn both_sides_of_a_transfer_roll_back_together() {
    let operations =
        [OperationKind::Loot, OperationKind::Give, OperationKind::Pay, OperationKind::Tip];
    let faults = [FaultKind::Reconnect, FaultKind::Snapshot, FaultKind::Crash];
    let total = run_seeds(0..30, |seed| focus_operations(focus_faults(seed, &faults), &operations));
    assert!(total.rollback_count > 0 && total.lost_action_count > 0 && total.in_flight_count > 0);
}

/// Two databases are restored to different times.
#[test]
fn a_cold_restart_keeps_every_durable_action() {
    let total = run_seeds(0..20, |seed| focus_faults(seed, &[FaultKind::ClusterRestart]));
    assert!(total.rollback_count >= 10 && total.lost_action_count > 0);
}

/// Messages reach the old copy of an object, or an old location update overwrites a newer one.
#[test]
fn payments_and_escrow_follow_objects_that_never_stop_migrating() {
    use OperationKind::{OpenChest, Pay, PayChest, Tip, Wander};
    let faults = [FaultKind::Pause, FaultKind::WorldLaneOutage, FaultKind::ConnectionReset];
    let operations = [Wander, Wander, Pay, Tip, OpenChest, PayChest];
    let total = run_seeds(0..30, |seed| focus_operations(focus_faults(seed, &faults), &operations));
    assert!(total.migrating_object_count > 0 && total.parked_message_count > 0);
}

/// In-flight state goes to the wrong owner when a snapshot is restored onto other servers.
#[test]
fn in_flight_messages_are_restored_onto_fewer_or_more_servers() {
    let faults =
        [FaultKind::Drain, FaultKind::TopologyChange, FaultKind::Restore, FaultKind::Crash];
    let total = run_seeds(0..30, |seed| focus_faults(seed, &faults));
    assert!(total.handoff_count > 0 && total.rollback_count > 0 && total.in_flight_count > 0);
}

/// A commit that succeeded looks failed, and the cleanup deletes its data.
#[test]
fn a_commit_with_an_unknown_outcome_loses_no_data() {
    let faults = [FaultKind::DiskErrors, FaultKind::Partition, FaultKind::PowerLoss];
    assert!(run_seeds(0..30, |seed| focus_faults(seed, &faults)).rollback_count > 0);
}

/// A restore trips over a truncated or corrupt copy, or a leftover file of another snapshot.
#[test]
fn recovery_skips_a_corrupt_or_stale_replica() {
    let faults = [FaultKind::DiskCorruption, FaultKind::DiskLoss, FaultKind::Crash];
    assert!(run_seeds(0..30, |seed| focus_faults(seed, &faults)).rollback_count > 0);
}

/// An older save finishes last and overwrites a newer one, or a late reply from before a recovery
/// completes a snapshot.
#[test]
fn late_writes_and_reports_change_nothing() -> Result {
    for has_rollback in [false, true] {
        let mut simulation = start_loaded_cluster(Plan::without_faults(1))?;
        simulation.hold_messages(move |from, to, message| match message {
            Message::Write(_) => to == STORES[0],
            Message::ServerStatus(status) => {
                has_rollback
                    && from == SERVERS[0]
                    && status.generation == 1
                    && !status.parts.is_empty()
            }
            _ => false,
        });
        simulation.run_for(milliseconds(300))?;
        if has_rollback {
            force_rollback(&mut simulation, SERVERS[1])?;
        }
        wait_for_completion(&mut simulation)?;
        assert!(simulation.get_held_messages().len() >= 3);
        assert_eq!(simulation.finish()?.rollback_count, u64::from(has_rollback));
    }
    Ok(())
}

/// Routing still points at a server that is stopping.
#[test]
fn draining_a_server_under_load_loses_no_action() -> Result {
    let mut simulation =
        start_loaded_cluster(Plan { shards_per_server: 3, ..Plan::without_faults(2) })?;
    let request = simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[0] });
    assert!(matches!(simulation.wait_for_reply(request)?, AdminReply::Done));
    simulation.inject_fault(Fault::Stop(vec![SERVERS[0]], StopMode::Crash), milliseconds(500));
    simulation.run_for(milliseconds(500))?;
    let statistics = simulation.finish()?;
    assert!(statistics.handoff_count > 0);
    assert_eq!((statistics.rollback_count, statistics.lost_action_count), (0, 0));
    Ok(())
}

/// A full save blocks the tick.
#[test]
fn a_full_snapshot_on_slow_disks_stops_no_tick() -> Result {
    let mut simulation =
        start_loaded_cluster(Plan { canvas_bytes: 20_000, ..Plan::without_faults(3) })?;
    for node in SERVERS.into_iter().chain(STORES) {
        simulation.inject_fault(Fault::SlowJobs(node), milliseconds(2_000));
    }
    let request = request_retained_snapshot(&mut simulation, true);
    wait_for_snapshot(&mut simulation, request)?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

/// Two concurrent saves share their progress, so one of them skips rows.
#[test]
fn overlapping_full_snapshots_are_both_whole() -> Result {
    let mut simulation =
        start_loaded_cluster(Plan { canvas_bytes: 20_000, ..Plan::without_faults(3) })?;
    simulation.hold_messages(|from, _, message| {
        from == SERVERS[0] && matches!(message, Message::Write(write) if write.is_bulk())
    });
    let first = request_retained_snapshot(&mut simulation, true);
    wait_for_held_message(&mut simulation)?;
    let second = request_retained_snapshot(&mut simulation, true);
    simulation.run_for(milliseconds(300))?;
    simulation.release_messages();
    wait_for_snapshot(&mut simulation, first)?;
    wait_for_snapshot(&mut simulation, second)?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

/// A player who changes servers while the old one lags gets an older inventory.
#[test]
fn a_migration_from_a_slow_server_carries_the_newest_state() {
    let operations = [OperationKind::Wander, OperationKind::Loot, OperationKind::Give];
    let faults = [FaultKind::Pause, FaultKind::SlowJobs, FaultKind::Reconnect];
    let total = run_seeds(0..30, |seed| focus_operations(focus_faults(seed, &faults), &operations));
    assert!(total.migrating_object_count > 0 && total.durable_action_count > 0);
}

/// A crash leaves a full save partly written, and the restart loads it.
#[test]
fn a_full_snapshot_that_a_crash_interrupts_is_never_loaded() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let base = simulation.get_newest_snapshot().epoch;
    let action = submit_payment(&mut simulation, 0, 1);
    wait_for_result(&mut simulation, action)?;
    simulation.hold_messages(|from, _, message| {
        from == SERVERS[0] && matches!(message, Message::Write(_))
    });
    let request = request_retained_snapshot(&mut simulation, true);
    simulation.run_for(milliseconds(500))?;
    assert!(!simulation.get_held_messages().is_empty());

    force_rollback(&mut simulation, SERVERS[0])?;
    assert_eq!(simulation.get_placement().base, base);
    assert!(matches!(simulation.wait_for_reply(request)?, AdminReply::Conflict(_)));
    assert_eq!(simulation.finish()?.lost_action_count, 1);
    Ok(())
}

/// A full disk gives a partial save and no warning.
#[test]
fn full_disks_delay_snapshots_and_show_in_the_status() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(4))?;
    for store in &STORES[..2] {
        simulation.inject_fault(Fault::FailDisk(*store, 1.0), milliseconds(3_000));
    }
    simulation.run_for(milliseconds(200))?;
    assert!(!has_progress(&mut simulation, milliseconds(2_000))?);
    let warnings = simulation.get_status()?.warnings;
    assert!(warnings.iter().any(|warning| warning.contains("injected disk error")), "{warnings:?}");
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}
