//! When compaction yields to a recovery, and how fast repairs run.

use std::collections::BTreeSet;
use std::time::Duration;

use super::SECOND;
use super::cluster::{Cluster, STORE_COUNT, get_store_id};
use crate::disk::Disk;
use crate::store::throttle::RECOVERY_DURATION;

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
    let expected = RECOVERY_DURATION..RECOVERY_DURATION + MERGE_DELAY + SECOND;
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
    assert!((RECOVERY_DURATION..RECOVERY_DURATION + SECOND).contains(&source), "{source:?}");
}

/// Returns a cluster whose spare store has just been assigned about 50 MB.
fn build_cluster_with_new_replica() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.settings.repair_bytes_per_s = REPAIR_BYTES_PER_S;
    cluster.start_store(SPARE);
    let max_row_bytes = std::mem::replace(&mut cluster.max_row_bytes, 1 << 20);
    cluster.complete_snapshot(true);
    cluster.max_row_bytes = max_row_bytes;
    cluster.run_for(SECOND);
    cluster.change_placement(|placement| placement.groups[0].stores[0] = get_store_id(SPARE));
    cluster
}

#[test]
fn the_repair_of_a_new_replica_starts_slowly_and_reaches_the_configured_rate() {
    let mut cluster = build_cluster_with_new_replica();
    let start = cluster.now;
    // The rate is an eighth of the setting for 4 s, and then rises to all of it at 32 s.
    for (elapsed_s, full_rate_s) in [(8, 1), (16, 4), (24, 8), (36, 19)] {
        while cluster.now < start + elapsed_s * SECOND {
            cluster.complete_snapshot(false);
            cluster.snapshots.remove(&(cluster.complete - 1));
            cluster.run_for(SECOND / 2);
        }
        let min_bytes = full_rate_s * REPAIR_BYTES_PER_S;
        let expected = min_bytes..min_bytes + 2 * REPAIR_BYTES_PER_S + MAX_FETCH_WINDOW_BYTES;
        let actual = cluster.get_status(SPARE).repaired_bytes;
        assert!(expected.contains(&actual), "{elapsed_s} s: expected {expected:?}, found {actual}");
    }
}

#[test]
fn a_repair_is_not_paced_once_snapshots_have_stopped() {
    build_cluster_with_new_replica().assert_replicas_converge();
}
