//! The transfer log. Every random schedule also ends with [`Simulation::check_transfer_log`].

use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminRequest, RecoveryChoice};
use worldcut_protocol::transfers::{Cause, Key, Movement};
use worldcut_sim::{Fault, Plan, Simulation, StopMode, TransferLog};

use crate::support::*;

/// Longer than a store takes to extract, repair and save its records.
pub const SETTLING_TIME: Duration = Duration::from_secs(8);

pub fn check_whole_log(simulation: &mut Simulation) -> Result<TransferLog> {
    simulation.finish()?;
    let log = simulation.check_transfer_log()?;
    assert!(log.missing.is_empty(), "{:?}", log.missing);
    Ok(log)
}

/// Checks that `store` alone supplies the whole log, which has records.
pub fn check_replica(simulation: &mut Simulation, store: NodeId) -> Result {
    let (expected, actual) =
        (check_whole_log(simulation)?, simulation.read_transfers(None, Some(store))?);
    assert!(actual.missing.is_empty(), "{store} lacks {:?}", actual.missing);
    assert!(actual.list_entries().len() > 20 && actual.list_entries() == expected.list_entries());
    Ok(())
}

/// Returns a plan whose stores merge and remove deltas long before they would save their records.
pub fn build_merging_plan() -> Plan {
    let mut plan = Plan::without_faults(1);
    (plan.settings.store.segment_age_ms, plan.settings.store.merge_delay_ms) = (200, 100);
    plan
}

#[test]
fn a_rollback_discards_records_with_their_effects() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let payer = simulation.get_plan().get_player(0);
    let kept = submit_payment(&mut simulation, 0, 1);
    wait_for_result(&mut simulation, kept)?;
    let epoch = take_snapshot(&mut simulation)?.epoch;
    let lost = submit_payment(&mut simulation, 0, 1);
    wait_for_result(&mut simulation, lost)?;
    // The stores receive the deltas of the second payment, but its snapshot never completes.
    simulation.hold_messages(|from, _, message| {
        from == SERVERS[2] && matches!(message, Message::Write(_))
    });
    cut_servers(&mut simulation, &SERVERS)?;
    simulation.run_for(milliseconds(100))?;
    force_rollback(&mut simulation, SERVERS[2])?;
    simulation.discard_messages();
    check_whole_log(&mut simulation)?;

    let log = simulation.read_transfers(Some(Key::Object(payer)), None)?;
    let mut sends = log.list_entries();
    sends.retain(|entry| matches!(entry.record.movement, Movement::Send { .. }));
    let [send] = &sends[..] else { panic!("expected one payment, found {sends:?}") };
    assert!(send.id.epoch <= epoch);
    assert!(matches!(send.record.cause, Cause::Action { actor, seq: 1, .. } if actor == payer));
    Ok(())
}

fn hold_deltas_during_full_snapshot(duration: Duration) -> Result<TransferLog> {
    let mut simulation = start_loaded_cluster(Plan::without_faults(1))?;
    let lost_epoch = simulation.get_server_epoch(SERVERS[0]) + 1;
    let end_time = simulation.get_time() + duration;
    simulation.hold_messages(move |_, _, message| match message {
        Message::Write(write) => !write.is_bulk() && write.blocks[0].layer.to == lost_epoch,
        _ => false,
    });
    wait_for_held_message(&mut simulation)?;
    request_retained_snapshot(&mut simulation, true);
    simulation.run_for(end_time - simulation.get_time())?;
    simulation.discard_messages();
    simulation.finish()?;
    simulation.check_transfer_log()
}

#[test]
fn a_full_snapshot_does_not_replace_deltas_that_no_store_has() -> Result {
    for duration_s in [1, 5, 20] {
        let log = hold_deltas_during_full_snapshot(Duration::from_secs(duration_s))?;
        assert!(log.missing.is_empty(), "after {duration_s} s: {:?}", log.missing);
    }
    Ok(())
}

#[test]
fn a_power_loss_after_merges_loses_no_record() -> Result {
    for delay_ms in [1_500, 4_000, 6_000] {
        let mut simulation = start_loaded_cluster(build_merging_plan())?;
        simulation.run_for(milliseconds(delay_ms))?;
        let nodes = simulation.list_nodes();
        simulation.inject_fault(Fault::Stop(nodes, StopMode::PowerLoss), milliseconds(300));
        check_whole_log(&mut simulation)?;
    }
    Ok(())
}

#[test]
fn each_store_repairs_the_records_of_its_lost_disk() -> Result {
    let mut simulation = start_loaded_cluster(build_merging_plan())?;
    for store in STORES {
        simulation.inject_fault(Fault::WipeDisk(store), milliseconds(300));
        simulation.finish()?;
        simulation.run_for(SETTLING_TIME)?;
    }
    STORES.into_iter().try_for_each(|store| check_replica(&mut simulation, store))
}

fn start_cluster_with_damaged_segment() -> Result<Simulation> {
    let mut simulation = start_loaded_cluster(build_merging_plan())?;
    simulation.finish()?;
    damage_first_segment(&mut simulation)?;
    Ok(simulation)
}

fn damage_first_segment(simulation: &mut Simulation) -> Result {
    // A restart gives the first segment its index, so that no later start reads its entries.
    for _ in 0..2 {
        simulation.run_for(SETTLING_TIME)?;
        simulation.inject_fault(Fault::Stop(vec![STORES[0]], StopMode::Crash), milliseconds(100));
    }
    simulation.run_for(SETTLING_TIME)?;
    simulation.power_off(&STORES[..1]);
    let mut images = simulation.copy_disks();
    images.corrupt_file(STORES[0], "transfers-0000000001.entries", 20);
    simulation.replace_disks(&STORES[..1], Some(&images));
    simulation.power_on(&STORES[..1], Duration::ZERO);
    simulation.finish().map(drop)
}

#[test]
fn a_store_replaces_a_damaged_segment_of_shards_that_it_no_longer_holds() -> Result {
    let plan = Plan { machine_count: 4, server_count: 4, ..build_merging_plan() };
    let mut simulation = start_loaded_cluster(plan)?;
    simulation.finish()?;
    simulation.run_for(SETTLING_TIME)?;
    let expected = simulation.read_transfers(None, Some(STORES[0]))?;
    let drain = simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[0] });
    simulation.wait_for_reply(drain)?;
    let is_holder = |simulation: &Simulation| {
        let mut groups = simulation.get_placement().groups.iter();
        groups.any(|group| group.list_holders().any(|store| store == STORES[0]))
    };
    simulation.power_off(&STORES[..1]);
    simulation.run_until("the store has left its groups", |it| !is_holder(it))?;
    simulation.power_on(&STORES[..1], Duration::ZERO);
    damage_first_segment(&mut simulation)?;
    simulation.run_for(2 * SETTLING_TIME)?;
    let warnings = simulation.get_status()?.warnings;
    assert!(!is_holder(&simulation) && !warnings.concat().contains("damaged"), "{warnings:?}");
    let (expected, actual) =
        (expected.list_entries(), simulation.read_transfers(None, Some(STORES[0]))?);
    assert!(expected.len() > 20 && actual.list_entries().starts_with(&expected));
    Ok(())
}

#[test]
fn a_damaged_segment_is_replaced_from_other_stores() -> Result {
    let mut simulation = start_cluster_with_damaged_segment()?;
    assert!(!simulation.read_transfers(None, Some(STORES[0]))?.missing.is_empty());
    simulation.run_for(SETTLING_TIME)?;
    check_replica(&mut simulation, STORES[0])
}

#[test]
fn a_restore_keeps_the_abandoned_records() -> Result {
    let mut simulation = start_loaded_cluster(build_merging_plan())?;
    let request = request_retained_snapshot(&mut simulation, false);
    let id = wait_for_snapshot(&mut simulation, request)?.epoch;
    simulation.run_for(milliseconds(500))?;
    let request = simulation.send_admin_request(AdminRequest::RestoreSnapshot { id });
    simulation.wait_for_reply(request)?;
    // The abandoned records are repaired like any others.
    simulation.inject_fault(Fault::WipeDisk(STORES[0]), milliseconds(300));
    simulation.finish()?;
    simulation.run_for(SETTLING_TIME)?;
    check_replica(&mut simulation, STORES[0])?;

    let (log, lineage) = (check_whole_log(&mut simulation)?, &simulation.get_placement().lineage);
    let abandoned_epochs = id + 1..lineage.get_current().first_epoch;
    assert!(log.list_entries().iter().any(|entry| abandoned_epochs.contains(&entry.id.epoch)));
    Ok(())
}

#[test]
fn stores_that_restart_after_a_fork_keep_the_records_of_the_abandoned_branch() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let (images, chosen_history) = (simulation.copy_disks(), simulation.get_history());
    take_snapshot(&mut simulation)?;
    simulation.run_for(milliseconds(1_000))?;
    simulation.start_from_stale_disks(&images, &STORES[..1])?;
    take_snapshot(&mut simulation)?;
    simulation.connect_player(0, GATEWAYS[1])?;
    let payment = submit_payment(&mut simulation, 0, 1);
    wait_for_result(&mut simulation, payment)?;
    take_snapshot(&mut simulation)?;
    let abandoned_history = simulation.get_history();
    simulation.power_on(&STORES[..1], Duration::ZERO);
    simulation.run_for(milliseconds(1_500))?;
    assert_eq!(simulation.finish_recovery(RecoveryChoice::from_history(chosen_history))?, Ok(()));
    simulation.inject_fault(Fault::Stop(STORES.into(), StopMode::Crash), milliseconds(10));
    simulation.finish()?;
    let payer = Key::Object(simulation.get_plan().get_player(0));
    let log = simulation.read_transfers(Some(payer), None)?;
    assert!(log.list_entries().iter().any(|entry| entry.history == abandoned_history));
    Ok(())
}

#[test]
fn a_reader_asks_again_until_a_store_has_extracted_the_newest_epoch() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(1))?;
    simulation.hold_messages(|_, to, message| {
        STORES.contains(&to) && matches!(message, Message::Directive(_))
    });
    assert!(has_progress(&mut simulation, milliseconds(100))?);
    let (start_time, key) =
        (simulation.get_time(), Key::Object(simulation.get_plan().get_player(0)));
    // The stores never learn that the last epochs are complete, so none may count as lacking them.
    let log = simulation.read_transfers(Some(key), None)?;
    assert!(
        !log.missing.is_empty() && log.possible_sources == STORES,
        "{:?}",
        log.possible_sources
    );
    assert!(simulation.get_time() > start_time + Duration::from_secs(3));
    Ok(())
}

#[test]
fn a_cluster_from_a_backup_reports_the_earlier_records_as_missing() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(1))?;
    simulation.finish()?;
    let mut backup = simulation.push_backup()?;
    simulation.restore_backup(&mut backup)?;
    simulation.finish()?;
    simulation.finish()?;
    let first_epoch = simulation.get_placement().lineage.get_current().first_epoch;
    let log = simulation.check_transfer_log()?;
    assert!(!log.missing.is_empty() && log.missing.find_last_epoch() < first_epoch);
    let entries = log.list_entries();
    assert!(
        !entries.is_empty() && entries.iter().all(|entry| entry.id.epoch >= first_epoch),
        "{entries:?}"
    );
    Ok(())
}

#[test]
fn the_log_expires_at_its_size_limit_and_says_so() -> Result {
    let mut plan = Plan { credits_per_tick: 5, ..Plan::without_faults(1) };
    plan.settings.retention.max_transfer_bytes = 400_000;
    let mut simulation = start_cluster(plan)?;
    simulation.run_for(Duration::from_secs(62))?;
    let log = simulation.check_transfer_log()?;
    assert!(
        !log.missing.is_empty() && log.missing.find_last_epoch() <= log.expired_epoch,
        "{:?} {}",
        log.missing,
        log.expired_epoch
    );
    assert!(log.list_entries().len() > 1_000);
    // No store fetches what it has expired.
    simulation.hold_messages(|_, _, message| matches!(message, Message::TransferRequest(_)));
    simulation.run_for(SETTLING_TIME)?;
    assert!(simulation.get_held_messages().is_empty());
    Ok(())
}

#[test]
fn the_log_yields_its_space_before_a_snapshot_is_removed() -> Result {
    let mut plan = Plan { credits_per_tick: 20, ..build_merging_plan() };
    plan.settings.retention.period_s = 2;
    let mut simulation = start_cluster(plan)?;
    simulation.run_for(Duration::from_secs(11))?;
    let pinned = simulation.get_placement().pinned.clone();
    assert!(pinned.len() > 2 && simulation.read_transfers(None, None)?.expired_epoch == 0);
    // What stays free is the reserve of all stores, so the archive can grow only into the log's space.
    for store in STORES {
        simulation.set_disk_capacity(store, simulation.get_used_bytes(store) + (4 << 20));
    }
    simulation.run_for(Duration::from_secs(3))?;
    assert!(has_progress(&mut simulation, milliseconds(300))?);
    assert!(simulation.get_placement().pinned.is_superset(&pinned));
    let log = simulation.read_transfers(None, None)?;
    assert!(
        log.expired_epoch > 0 && log.missing.clip(log.expired_epoch + 1..=Epoch::MAX).is_empty()
    );
    Ok(())
}

#[test]
fn a_reader_that_never_takes_its_replies_delays_no_snapshot() -> Result {
    let measure_snapshot_rate = |has_reader: bool| {
        let mut simulation = start_loaded_cluster(Plan::without_faults(1))?;
        let (end_time, first_epoch) = (
            simulation.get_time() + Duration::from_secs(6),
            simulation.get_newest_snapshot().epoch,
        );
        simulation.hold_messages(|_, _, message| matches!(message, Message::TransferReply(_)));
        if has_reader {
            assert!(!simulation.read_transfers(None, None)?.missing.is_empty());
            assert!(simulation.get_held_messages().len() > 5);
        }
        simulation.run_for(end_time.saturating_sub(simulation.get_time()))?;
        let elapsed = simulation.get_time() - (end_time - Duration::from_secs(6));
        Ok((simulation.get_newest_snapshot().epoch - first_epoch) as f64 / elapsed.as_secs_f64())
    };
    assert!(measure_snapshot_rate(true)? > 0.98 * measure_snapshot_rate(false)?);
    Ok(())
}

#[test]
fn damage_is_repaired_before_a_query_reads_it() -> Result {
    let mut simulation = start_cluster_with_damaged_segment()?;
    simulation.run_for(4 * SETTLING_TIME)?;
    let log = simulation.read_transfers(None, Some(STORES[0]))?;
    assert!(log.missing.is_empty(), "nothing has scrubbed the segment");
    assert_eq!(simulation.get_status()?.warnings, [""; 0]);
    Ok(())
}

/// Restarts every store while the `misreading_stores` misread their first log, whose deltas are merged and
/// whose records are not saved yet.
fn misread_unsaved_records(
    misreading_stores: &[NodeId],
    offset: u64,
    duration: Duration,
) -> Result<Simulation> {
    let mut simulation = start_loaded_cluster(build_merging_plan())?;
    simulation.run_for(milliseconds(1_000))?;
    for &node in misreading_stores {
        let names = simulation.list_file_names(node).into_iter();
        let suffix = names.filter(|name| name.ends_with(".log")).min().expect("it has a log");
        simulation.inject_fault(Fault::MisreadDisk { node, suffix, offset }, duration);
    }
    simulation.inject_fault(Fault::Stop(STORES.into(), StopMode::Crash), milliseconds(10));
    Ok(simulation)
}

fn count_files(simulation: &Simulation, extension: &str) -> usize {
    let names = STORES.into_iter().flat_map(|store| simulation.list_file_names(store));
    names.filter(|name| name.ends_with(extension)).count()
}

/// Waits for the end of the faults, and checks that the log is whole and that no released file remains.
fn check_log_after_misreads(simulation: &mut Simulation) -> Result {
    simulation.finish()?;
    simulation.run_for(2 * SETTLING_TIME)?;
    check_whole_log(simulation)?;
    assert_eq!(count_files(simulation, ".released"), 0);
    Ok(())
}

#[test]
fn unsaved_records_outlive_a_short_misread_on_every_store() -> Result {
    for offset in [0, 500, 1_000, 2_000] {
        let mut simulation = misread_unsaved_records(&STORES, offset, milliseconds(300))?;
        simulation.finish()?;
        simulation.run_for(SETTLING_TIME)?;
        let log = simulation.check_transfer_log()?;
        assert!(log.missing.is_empty(), "from offset {offset}: {:?}", log.missing);
    }
    Ok(())
}

#[test]
fn unsaved_records_outlive_a_long_misread_on_every_store() -> Result {
    for offset in [0, 500, 1_000, 2_000] {
        let duration = Duration::from_secs(10);
        check_log_after_misreads(&mut misread_unsaved_records(&STORES, offset, duration)?)?;
    }
    Ok(())
}

#[test]
fn a_reader_waits_for_the_stores_that_misread_the_missing_records() -> Result {
    let mut simulation = misread_unsaved_records(&STORES, 0, Duration::from_secs(20))?;
    simulation.run_for(SETTLING_TIME)?;
    let log = simulation.read_transfers(None, None)?;
    assert!(
        !log.missing.is_empty() && log.possible_sources == STORES,
        "{:?}",
        log.possible_sources
    );
    check_log_after_misreads(&mut simulation)
}

#[test]
fn stores_that_have_left_their_group_keep_a_misread_log() -> Result {
    let mut simulation = start_loaded_cluster(Plan { machine_count: 6, ..build_merging_plan() })?;
    simulation.run_for(milliseconds(1_000))?;
    let stores = simulation.get_placement().get_group(ShardId(0)).stores.clone();
    for &node in &stores {
        let names = simulation.list_file_names(node).into_iter();
        let suffix = names.filter(|name| name.ends_with(".log")).min().expect("it has a log");
        let fault = Fault::MisreadDisk { node, suffix, offset: 0 };
        simulation.inject_fault(fault, Duration::from_secs(30));
    }
    simulation.power_off_until_replaced(&stores);
    simulation.run_for(Duration::from_secs(3))?;
    let log = simulation.read_transfers(None, None)?;
    assert!(
        !log.missing.is_empty() && log.possible_sources == stores,
        "{:?}",
        log.possible_sources
    );
    simulation.power_on(&stores, Duration::ZERO);
    check_log_after_misreads(&mut simulation)
}

#[test]
fn a_released_log_outlives_a_cold_start_and_does_not_delay_it() -> Result {
    let mut simulation = misread_unsaved_records(&STORES, 0, Duration::from_secs(20))?;
    simulation.run_for(SETTLING_TIME)?;
    assert_eq!(count_files(&simulation, ".released"), STORES.len());
    let nodes = [&MANAGERS[..], &SERVERS, &STORES].concat();
    simulation.inject_fault(Fault::Stop(nodes, StopMode::PowerLoss), milliseconds(10));
    let last_epoch = simulation.get_newest_snapshot().epoch;
    simulation.run_for(SETTLING_TIME)?;
    assert!(simulation.get_newest_snapshot().epoch > last_epoch + 10);
    assert_eq!(count_files(&simulation, ".released"), STORES.len());
    check_log_after_misreads(&mut simulation)
}

#[test]
fn an_unreadable_log_is_removed_once_peers_have_supplied_its_records() -> Result {
    let mut simulation = misread_unsaved_records(&STORES[..1], 0, Duration::from_secs(20))?;
    simulation.run_for(milliseconds(200))?;
    assert_eq!(count_files(&simulation, ".damaged"), 1);
    simulation.run_for(2 * SETTLING_TIME)?;
    assert_eq!(count_files(&simulation, ".damaged") + count_files(&simulation, ".released"), 0);
    check_replica(&mut simulation, STORES[0])
}
