//! The transfer log on disks that are short of space.

use std::time::Duration;

use worldcut_protocol::capacity::{COMPACTION_RESERVE_DIVISOR, SHARED_RESERVE_BYTES};
use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::protocol::Message;
use worldcut_sim::{Fault, Plan, Simulation, StopMode};

use crate::support::*;
use crate::transfers::{SETTLING_TIME, build_merging_plan};

const AMPLE_CAPACITY_BYTES: u64 = 1 << 40;

/// Returns a cluster whose stores have merged most deltas, and have several segments each.
fn start_cluster_with_segments() -> Result<Simulation> {
    let mut simulation = start_cluster(Plan { credits_per_tick: 5, ..build_merging_plan() })?;
    for store in STORES.into_iter().cycle().take(12) {
        simulation.run_for(Duration::from_secs(2))?;
        simulation.inject_fault(Fault::Stop(vec![store], StopMode::Crash), milliseconds(100));
    }
    simulation.run_for(SETTLING_TIME)?;
    Ok(simulation)
}

fn set_free_bytes(simulation: &mut Simulation, stores: &[NodeId], free_bytes: u64) {
    for &store in stores {
        simulation.set_disk_capacity(store, simulation.get_used_bytes(store) + free_bytes);
    }
}

/// Checks that `store` alone supplies the whole log, which grows between the two reads.
fn check_replica(simulation: &mut Simulation, store: NodeId) -> Result {
    let expected = simulation.check_transfer_log()?;
    let actual = simulation.read_transfers(None, Some(store))?;
    assert!(expected.missing.is_empty(), "all stores lack {:?}", expected.missing);
    assert!(actual.missing.is_empty(), "{store} lacks {:?}", actual.missing);
    let expected = expected.list_entries();
    assert!(expected.len() > 1_000 && actual.list_entries().starts_with(&expected));
    Ok(())
}

#[test]
fn disks_that_another_program_fills_keep_a_log_whose_expiry_would_not_help() -> Result {
    let mut simulation = start_cluster_with_segments()?;
    set_free_bytes(&mut simulation, &STORES, 0);
    simulation.run_for(SETTLING_TIME)?;
    set_free_bytes(&mut simulation, &STORES, AMPLE_CAPACITY_BYTES);
    simulation.run_for(SETTLING_TIME)?;
    STORES.into_iter().try_for_each(|store| check_replica(&mut simulation, store))
}

#[test]
fn a_store_expires_only_its_oldest_records_for_deltas_and_then_fetches_them_again() -> Result {
    let mut simulation = start_cluster_with_segments()?;
    set_free_bytes(&mut simulation, &STORES[..1], SHARED_RESERVE_BYTES);
    let full_epoch = simulation.get_newest_snapshot().epoch;
    // The refill must not precede the read.
    simulation.hold_messages(|from, _, it| {
        from == STORES[0] && matches!(it, Message::TransferRequest(_))
    });
    simulation.run_for(milliseconds(500))?;
    set_free_bytes(&mut simulation, &STORES[..1], AMPLE_CAPACITY_BYTES);
    let log = simulation.read_transfers(None, Some(STORES[0]))?;
    assert!(!log.missing.clip(0..=1).is_empty(), "the oldest segment has not expired");
    assert!(log.expired_epoch < full_epoch * 2 / 3, "{} of {full_epoch}", log.expired_epoch);
    simulation.release_messages();
    simulation.run_for(2 * SETTLING_TIME)?;
    check_replica(&mut simulation, STORES[0])
}

#[test]
fn a_reader_waits_for_a_stopped_store_although_the_others_have_expired_the_records() -> Result {
    let mut simulation = start_cluster_with_segments()?;
    simulation.power_off(&STORES[2..]);
    set_free_bytes(&mut simulation, &STORES[..2], SHARED_RESERVE_BYTES);
    simulation.run_for(milliseconds(500))?;
    set_free_bytes(&mut simulation, &STORES[..2], AMPLE_CAPACITY_BYTES);
    let log = simulation.read_transfers(None, None)?;
    assert!((1..=log.expired_epoch).contains(&log.missing.find_last_epoch()), "{:?}", log.missing);
    assert_eq!(log.possible_sources, STORES[2..]);
    Ok(())
}

#[test]
fn a_crash_of_full_stores_leaves_no_gap_that_is_not_reported_as_expired() -> Result {
    for (free_bytes, delay_ms) in [0, SHARED_RESERVE_BYTES]
        .into_iter()
        .flat_map(|free_bytes| [60, 120, 300, 900].map(|delay_ms| (free_bytes, delay_ms)))
    {
        let mut simulation = start_cluster(Plan { credits_per_tick: 5, ..build_merging_plan() })?;
        simulation.run_for(Duration::from_secs(3))?;
        set_free_bytes(&mut simulation, &STORES, free_bytes);
        simulation.run_for(milliseconds(delay_ms))?;
        simulation.inject_fault(Fault::Stop(STORES.into(), StopMode::PowerLoss), milliseconds(300));
        set_free_bytes(&mut simulation, &STORES, AMPLE_CAPACITY_BYTES);
        simulation.run_for(SETTLING_TIME)?;
        let log = simulation.check_transfer_log()?;
        let gaps = log.missing.clip(log.expired_epoch + 1..=Epoch::MAX);
        assert!(gaps.is_empty(), "{free_bytes} free bytes for {delay_ms} ms: {gaps:?}");
    }
    Ok(())
}

/// Returns a cluster in which each store's log has less than a quarter of the size of its archive.
fn start_cluster_with_small_log() -> Result<Simulation> {
    let plan = Plan { credits_per_tick: 5, canvas_bytes: 1 << 20, ..build_merging_plan() };
    let mut simulation = start_cluster(plan)?;
    simulation.run_for(Duration::from_secs(60))?;
    let archive_bytes = get_archive_bytes(&mut simulation)?;
    let log_bytes = simulation.get_used_bytes(STORES[0]) - archive_bytes;
    assert!(log_bytes < archive_bytes / 4, "{log_bytes} and {archive_bytes} bytes");
    Ok(simulation)
}

fn get_archive_bytes(simulation: &mut Simulation) -> Result<u64> {
    Ok(simulation.get_status()?.nodes[&STORES[0]].store.as_ref().expect("it is up").disk_bytes)
}

fn count_expiry_warnings(simulation: &mut Simulation) -> Result<usize> {
    let warnings = simulation.get_status()?.warnings;
    Ok(warnings.iter().filter(|it| it.contains("transfer records for lack of disk space")).count())
}

#[test]
fn a_small_log_loses_only_its_oldest_records_on_disks_that_just_refuse_deltas() -> Result {
    let mut simulation = start_cluster_with_small_log()?;
    let full_epoch = simulation.get_newest_snapshot().epoch;
    assert_eq!(count_expiry_warnings(&mut simulation)?, 0);
    let reserve_bytes = get_archive_bytes(&mut simulation)? / COMPACTION_RESERVE_DIVISOR;
    set_free_bytes(&mut simulation, &STORES, SHARED_RESERVE_BYTES + reserve_bytes - 1_000);
    simulation.run_for(Duration::from_secs(3))?;
    assert!(has_progress(&mut simulation, milliseconds(300))?);
    let log = simulation.check_transfer_log()?;
    assert!(
        (1..full_epoch / 2).contains(&log.expired_epoch),
        "{} of {full_epoch}",
        log.expired_epoch
    );
    assert!(log.missing.find_last_epoch() <= log.expired_epoch);
    assert_eq!(count_expiry_warnings(&mut simulation)?, STORES.len());

    set_free_bytes(&mut simulation, &STORES, AMPLE_CAPACITY_BYTES);
    simulation.run_for(2 * SETTLING_TIME)?;
    assert_eq!(count_expiry_warnings(&mut simulation)?, 0);
    Ok(())
}
