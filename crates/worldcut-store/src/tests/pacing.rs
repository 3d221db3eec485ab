//! When compaction yields to a recovery, and how fast repairs run.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::disk::Disk;

use super::SECOND;
use super::cluster::{Cluster, STORE_COUNT, get_store_id};
use crate::maintenance::LOADING_DURATION;

const POLL_PERIOD: Duration = Duration::from_millis(100);
const MERGE_DELAY: Duration = Duration::from_secs(10);
const REPAIR_BYTES_PER_S: u64 = 2 << 20;
/// A repair accepts up to four chunks at once, and then waits for as long as they would take.
const MAX_FETCH_WINDOW_BYTES: u64 = 8 << 20;
const SPARE: usize = 3;

/// Returns a cluster whose stores each have one closed log, which is due in `MERGE_DELAY - SECOND`.
fn build_cluster_with_closed_log() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.settings.merge_delay_ms = MERGE_DELAY.as_millis() as u64;
    (0..STORE_COUNT).for_each(|store| cluster.start_store(store));
    cluster.complete_snapshots(4);
    cluster.run_for(SECOND);
    cluster
}

fn has_compacted(cluster: &Cluster, store: usize) -> bool {
    cluster.disks[store].list_files().unwrap().iter().any(|(name, _)| name.ends_with(".pack"))
}

/// Returns the time until each assigned store compacts. Calls `intervene` once in a `POLL_PERIOD`.
fn measure_compaction_delays(
    cluster: &mut Cluster,
    mut intervene: impl FnMut(&mut Cluster),
) -> [Duration; 3] {
    let (start, mut delays) = (cluster.now, [None; 3]);
    while delays.contains(&None) && cluster.now < start + 2 * MERGE_DELAY {
        intervene(cluster);
        cluster.run_for(POLL_PERIOD);
        for (store, delay) in delays.iter_mut().enumerate() {
            *delay = delay.or(has_compacted(cluster, store).then(|| cluster.now - start));
        }
    }
    delays.map(|delay| delay.expect("every store compacts"))
}

#[test]
fn a_rollback_pauses_compaction_for_a_different_time_on_each_store() {
    let mut cluster = build_cluster_with_closed_log();
    cluster.start_generation(cluster.complete);
    let delays = measure_compaction_delays(&mut cluster, |_| {});
    let expected = LOADING_DURATION..LOADING_DURATION + MERGE_DELAY + SECOND;
    assert!(delays.iter().all(|delay| expected.contains(delay)), "{delays:?}");
    let seconds = BTreeSet::from(delays.map(|delay| delay.as_secs()));
    assert!(seconds.len() > 1, "{delays:?}");
    cluster.assert_replicas_converge();
}

#[test]
fn a_loading_server_defers_the_compaction_of_its_source_without_starving_it() {
    let mut cluster = build_cluster_with_closed_log();
    cluster.run_for(MERGE_DELAY - SECOND * 3 / 2);
    let [source, others @ ..] = measure_compaction_delays(&mut cluster, |cluster| {
        assert!(cluster.can_restore(&[0], cluster.complete));
    });
    assert!(others.iter().all(|delay| *delay < SECOND), "{others:?}");
    assert!((LOADING_DURATION..LOADING_DURATION + SECOND).contains(&source), "{source:?}");
}

/// Returns a cluster whose spare store has just been assigned about 85 MiB.
fn build_cluster_with_new_replica(repair_bytes_per_s: u64) -> Cluster {
    let mut cluster = Cluster::with_shard_count(1, 3);
    cluster.settings.repair_bytes_per_s = repair_bytes_per_s;
    cluster.start_store(SPARE);
    let max_row_bytes = std::mem::replace(&mut cluster.max_row_bytes, 1 << 20);
    cluster.complete_snapshot(true);
    cluster.max_row_bytes = max_row_bytes;
    cluster.run_for(SECOND);
    cluster.change_placement(|placement| placement.groups[0].stores[0] = get_store_id(SPARE));
    cluster
}

/// Completes a snapshot in each `period`, for `duration`.
fn run_snapshots(cluster: &mut Cluster, period: Duration, duration: Duration) {
    let end = cluster.now + duration;
    while cluster.now < end {
        cluster.complete_snapshot(false);
        cluster.snapshots.remove(&(cluster.complete - 1));
        cluster.run_for(period);
    }
}

#[test]
fn the_repair_of_a_new_replica_runs_at_the_configured_rate() {
    let mut cluster = build_cluster_with_new_replica(REPAIR_BYTES_PER_S);
    for elapsed_s in [8, 16] {
        run_snapshots(&mut cluster, SECOND / 2, 8 * SECOND);
        let min_bytes = (elapsed_s - 1) * REPAIR_BYTES_PER_S;
        let expected = min_bytes..min_bytes + 2 * REPAIR_BYTES_PER_S + MAX_FETCH_WINDOW_BYTES;
        let actual = cluster.get_status(SPARE).repaired_bytes;
        assert!(expected.contains(&actual), "{elapsed_s} s: expected {expected:?}, found {actual}");
    }
}

#[test]
fn late_ticks_at_either_end_slow_a_repair_without_stopping_it() {
    let [on_time, late_source, late_target] = [&[][..], &[1, 2], &[SPARE]].map(|late_stores| {
        let mut cluster = build_cluster_with_new_replica(64 << 20);
        for store in late_stores {
            cluster.tick_delays[*store] = Duration::from_millis(30);
        }
        run_snapshots(&mut cluster, SECOND / 2, 5 * SECOND);
        cluster.get_status(SPARE).repaired_bytes >> 20
    });
    assert!(on_time > 80, "{on_time} MiB");
    assert!((15..50).contains(&late_source), "{late_source} MiB");
    assert!((15..28).contains(&late_target), "{late_target} MiB");
}

#[test]
fn compaction_keeps_up_with_fast_writes_although_ticks_stay_late() {
    let mut cluster = Cluster::new(1);
    cluster.settings.segment_bytes = 128 << 20;
    (0..STORE_COUNT).for_each(|store| cluster.start_store(store));
    cluster.kill_store(2);
    cluster.complete_snapshot(true);
    cluster.run_for(SECOND);
    (cluster.tick_delays, cluster.max_row_bytes) = ([SECOND; STORE_COUNT], 512 << 10);
    run_snapshots(&mut cluster, SECOND / 50, 6 * SECOND);
    let files = cluster.disks[0].list_files().unwrap();
    let log_count = files.iter().filter(|(name, _)| name.ends_with(".log")).count();
    assert!((1..=6).contains(&log_count), "{log_count} logs after {} bytes", cluster.block_bytes);
}

#[test]
fn a_repair_is_not_paced_once_snapshots_have_stopped() {
    build_cluster_with_new_replica(REPAIR_BYTES_PER_S).assert_replicas_converge();
}

#[test]
fn a_repair_is_paced_between_infrequent_snapshots_until_one_is_awaited() {
    let mut cluster = build_cluster_with_new_replica(REPAIR_BYTES_PER_S);
    cluster.cut = Some(cluster.complete);
    cluster.run_for(8 * SECOND);
    let repaired_bytes = cluster.get_status(SPARE).repaired_bytes;
    assert!(repaired_bytes < 9 * REPAIR_BYTES_PER_S + MAX_FETCH_WINDOW_BYTES, "{repaired_bytes}");
    cluster.cut = Some(cluster.complete + 1);
    cluster.assert_replicas_converge();
}
