//! Stores that are slow or full still free their garbage.

use std::time::Duration;

use super::cluster::{Cluster, get_store_id};
use super::{SECOND, build_cluster};
use crate::settings::StoreSettings;
use crate::store::space::SHARED_RESERVE_BYTES;

#[test]
fn a_store_that_always_trails_the_quorum_collects_garbage_and_merges() {
    let mut cluster = build_cluster(1, 5);
    cluster.job_duration = SECOND * 7 / 10;
    cluster.complete_snapshots(600);
    let disk_bytes = cluster.get_status(0).disk_bytes;
    assert!(disk_bytes < cluster.block_bytes / 3, "{disk_bytes} of {}", cluster.block_bytes);
    cluster.job_duration = Duration::ZERO;
    cluster.assert_replicas_converge();
}

/// Returns a cluster of 48 shards whose store 0 has room for `base_count` copies of the world.
fn build_cluster_with_small_disk(seed: u64, base_count: u64, settings: StoreSettings) -> Cluster {
    let mut cluster = Cluster::with_shard_count(seed, 48);
    cluster.settings = settings;
    cluster.start_store(0);
    let max_row_bytes = std::mem::replace(&mut cluster.max_row_bytes, 1_000);
    cluster.complete_snapshot(true);
    cluster.max_row_bytes = max_row_bytes;
    cluster.run_for(SECOND);
    cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES + base_count * cluster.block_bytes);
    cluster
}

/// Writes snapshots until store 0 is full, and pins every `pin_period`th.
fn fill_store(cluster: &mut Cluster, pin_period: usize) {
    for index in 1..1_000 {
        if cluster.get_status(0).disk_error.is_some() {
            return;
        }
        cluster.complete_snapshot(false);
        if index % pin_period == 0 {
            cluster.pin_snapshot();
        }
    }
    panic!("the store has not filled");
}

fn assert_store_recovers(cluster: &mut Cluster, seed: u64) {
    cluster.change_placement(|placement| placement.pinned.clear());
    cluster.run_for(60 * SECOND);
    let status = cluster.get_status(0);
    assert!(status.disk_error.is_none(), "seed {seed}: {status:?}");
    cluster.assert_replicas_converge();
}

#[test]
fn a_store_whose_log_has_filled_its_disk_recovers() {
    for seed in 0..2 {
        let mut cluster = build_cluster_with_small_disk(seed, 3, StoreSettings::default());
        fill_store(&mut cluster, usize::MAX);
        assert_store_recovers(&mut cluster, seed);
    }
}

#[test]
fn a_store_of_many_shards_that_pins_have_filled_recovers() {
    for seed in 0..6 {
        let settings = Cluster::new(seed).settings;
        let mut cluster = build_cluster_with_small_disk(seed, 2 + seed % 2, settings);
        fill_store(&mut cluster, 4);
        assert_store_recovers(&mut cluster, seed);
    }
}

#[test]
fn compaction_continues_while_groups_keep_changing() {
    let mut cluster = Cluster::new(1);
    cluster.settings.merge_delay_ms = 2_000;
    cluster.start_store(0);
    for index in 0..10 {
        cluster.change_placement(|placement| {
            placement.groups[0].retiring = vec![get_store_id(3); index % 2];
        });
        cluster.complete_snapshots(5);
        cluster.run_for(SECOND);
    }
    let names = cluster.list_file_names(0);
    assert!(names.iter().any(|name| name.ends_with(".pack")), "{names:?}");
}
