//! Stores that are slow or full still free their garbage.

use std::time::Duration;

use rand::RngExt;
use worldcut_protocol::archive::LayerId;
use worldcut_protocol::settings::StoreSettings;

use super::cluster::{Cluster, SHARDS, get_store_id};
use super::{SECOND, build_cluster};
use crate::space::SHARED_RESERVE_BYTES;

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

/// Like [`build_cluster_with_small_disk`], but the disk is small from the start, and each base is a
/// write of its own, so that the store chooses the size of every file.
fn build_cluster_with_small_files(seed: u64, base_count: u64) -> Cluster {
    let mut cluster = Cluster::with_shard_count(seed, 48);
    cluster.settings.segment_bytes = StoreSettings::default().segment_bytes;
    cluster.start_store(0);
    let max_row_bytes = std::mem::replace(&mut cluster.max_row_bytes, 1_000);
    let blocks = cluster.build_snapshot(true);
    cluster.max_row_bytes = max_row_bytes;
    cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES + base_count * cluster.block_bytes);
    cluster.run_for(SECOND);
    for base in blocks.chunk_by(|left, right| left.layer == right.layer) {
        assert_eq!(cluster.send_write(&[0, 1, 2], base).len(), 3);
    }
    cluster.complete = blocks[0].layer.to;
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
fn a_store_whose_disk_one_shard_has_filled_with_logs_recovers() {
    for (seed, pin_period) in [(0, usize::MAX), (1, usize::MAX), (2, 100)] {
        let mut cluster = Cluster::with_shard_count(seed, 1);
        cluster.settings.fold_percent = 100_000;
        cluster.start_store(0);
        cluster.complete_snapshots(1);
        cluster.max_row_bytes = 1_000;
        cluster.complete_snapshots(30);
        cluster.run_for(3 * SECOND);
        let used_bytes = cluster.get_status(0).disk_bytes;
        cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES + 20 * used_bytes);
        // The writes outpace compaction.
        let merge_delay_ms = std::mem::replace(&mut cluster.settings.merge_delay_ms, 600_000);
        cluster.start_store(0);
        fill_store(&mut cluster, pin_period);
        cluster.settings.merge_delay_ms = merge_delay_ms;
        cluster.start_store(0);
        cluster.change_placement(|placement| placement.pinned.clear());
        cluster.run_for(60 * SECOND);
        let status = cluster.get_status(0);
        assert!(status.disk_error.is_none(), "seed {seed}: {status:?}");
        assert!(status.disk_bytes < 10 * used_bytes, "seed {seed}: {status:?}");
        let layer = LayerId { shard: SHARDS[0], from: 0, to: cluster.complete };
        let image = cluster.fetch_image(&[0], layer, |_, _| {});
        assert!(image.as_ref() == cluster.snapshots[&layer.to].first(), "seed {seed}");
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

/// Returns the free space of store 0 as a multiple of compaction's reserve.
fn measure_free_reserves(cluster: &Cluster) -> f64 {
    let status = cluster.get_status(0);
    (status.free_bytes.unwrap() - SHARED_RESERVE_BYTES) as f64 / (status.disk_bytes / 8) as f64
}

fn assert_store_stays_writable(mut cluster: Cluster, seed: u64) {
    fill_store(&mut cluster, 4);
    cluster.run_for(5 * SECOND);
    cluster.change_placement(|placement| placement.pinned.clear());
    let mut has_recovered = false;
    for step in 0..1_200 {
        cluster.run_for(Duration::from_millis(5));
        let status = cluster.get_status(0);
        let is_writable = status.disk_error.is_none() && measure_free_reserves(&cluster) > 1.0;
        assert!(is_writable || !has_recovered, "seed {seed}: the store is full again: {status:?}");
        has_recovered = is_writable;
        if has_recovered && step % 20 == 0 {
            cluster.complete_snapshot(false);
        }
    }
    assert!(has_recovered, "seed {seed}");
}

#[test]
fn a_store_that_has_recovered_from_a_full_disk_does_not_fill_it_again() {
    for seed in 0..8 {
        assert_store_stays_writable(build_cluster_with_small_files(seed, 2 + seed % 2), seed);
    }
}

#[test]
fn a_recovered_store_does_not_fill_its_disk_to_empty_a_large_file() {
    for seed in 0..4 {
        let settings = Cluster::new(seed).settings;
        assert_store_stays_writable(
            build_cluster_with_small_disk(seed, 2 + seed % 2, settings),
            seed,
        );
    }
}

#[test]
fn compaction_on_a_full_disk_waits_for_the_removal_of_the_files_that_it_has_emptied() {
    for seed in 0..4 {
        let mut cluster = build_cluster_with_small_files(seed, 2);
        fill_store(&mut cluster, 4);
        cluster.run_for(5 * SECOND);
        cluster.change_placement(|placement| placement.pinned.clear());
        let initial_reserves = measure_free_reserves(&cluster);
        let mut min_reserves = initial_reserves;
        for _ in 0..600 {
            cluster.run_for(Duration::from_millis(5));
            min_reserves = min_reserves.min(measure_free_reserves(&cluster));
        }
        let used_reserves = initial_reserves - min_reserves;
        assert!(used_reserves < 0.4, "seed {seed}: compaction has used {used_reserves} reserves");
    }
}

#[test]
fn new_bases_leave_the_reserve_free_while_the_old_ones_cannot_be_removed() {
    // Pins keep the old bases in the first case, and the other shards of their file in the second.
    for (fold_percent, pin_period) in [(1, 4), (100, 120)] {
        let settings = StoreSettings { fold_percent, ..Cluster::new(1).settings };
        let mut cluster = build_cluster_with_small_disk(1, 2, settings);
        fill_store(&mut cluster, pin_period);
        cluster.run_for(5 * SECOND);
        let reserves = measure_free_reserves(&cluster);
        assert!(reserves > 0.75, "fold_percent = {fold_percent}: {reserves} reserves are free");
    }
}

#[test]
fn a_store_that_is_low_on_space_writes_no_second_base_beside_a_pinned_one() {
    let settings = StoreSettings { fold_percent: 1, ..Cluster::new(1).settings };
    let mut cluster = build_cluster_with_small_disk(1, 2, settings);
    let base_bytes = cluster.get_status(0).disk_bytes;
    cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES + base_bytes * 14 / 10);
    cluster.pin_snapshot();
    cluster.run_for(SECOND);
    cluster.complete_snapshots(3);
    cluster.run_for(5 * SECOND);
    let disk_bytes = cluster.get_status(0).disk_bytes;
    assert!(disk_bytes < base_bytes * 11 / 10, "{disk_bytes} bytes for bases of {base_bytes}");
}

/// Returns a cluster whose store 0 is full, with a log that is far larger than compaction's reserve.
fn build_cluster_with_large_log() -> Cluster {
    let mut cluster = Cluster::with_shard_count(1, 48);
    cluster.settings = StoreSettings::default();
    cluster.start_store(0);
    cluster.complete_snapshots(100);
    let used_bytes = cluster.get_status(0).disk_bytes;
    cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES + used_bytes + used_bytes / 7);
    fill_store(&mut cluster, usize::MAX);
    cluster
}

#[test]
fn a_store_recovers_from_a_full_disk_with_files_from_a_larger_one() {
    let mut cluster = build_cluster_with_large_log();
    cluster.run_for(90 * SECOND);
    assert_eq!(cluster.get_status(0).disk_error, None, "the store stays full");
}

#[test]
fn transient_read_errors_in_an_oversized_file_do_not_fill_a_store() {
    let mut cluster = build_cluster_with_small_disk(1, 2, Cluster::new(1).settings);
    let base_bytes = cluster.get_status(0).disk_bytes;
    cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES + base_bytes * 14 / 10);
    cluster.run_for(SECOND);
    cluster.disks[0].set_unreadable(".bulk", 0..u64::MAX);
    assert!(!cluster.can_restore(&[0], cluster.complete));
    cluster.disks[0].set_unreadable("", 0..0);
    cluster.run_for(20 * SECOND);
    cluster.complete_snapshots(5);
    cluster.run_for(90 * SECOND);
    let disk_error = cluster.get_status(0).disk_error;
    assert_eq!(disk_error, None, "the store stays full after the read errors");
}

#[test]
fn an_oversized_file_with_a_damaged_frame_fills_no_disk_and_is_moved_once_there_is_space() {
    let mut cluster = build_cluster_with_small_disk(1, 2, Cluster::new(1).settings);
    let base_bytes = cluster.get_status(0).disk_bytes;
    cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES + base_bytes * 14 / 10);
    cluster.complete_snapshots(1);
    let name = cluster.list_file_names(0).into_iter().find(|name| name.ends_with(".bulk"));
    cluster.disks[0].corrupt_byte(&name.unwrap(), 0);
    cluster.run_for(60 * SECOND);
    assert!(cluster.list_in_sync_groups(0).is_empty() && measure_free_reserves(&cluster) > 1.0);
    cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES + base_bytes * 3);
    cluster.run_for(15 * SECOND);
    cluster.assert_replicas_converge();
}

#[test]
fn intermittent_read_faults_on_every_store_fill_none_that_is_low_on_space() {
    for seed in 0..4 {
        let mut cluster = build_cluster_with_small_disk(seed, 2, Cluster::new(1).settings);
        let base_bytes = cluster.get_status(0).disk_bytes;
        cluster
            .disks
            .iter()
            .for_each(|it| it.set_capacity(SHARED_RESERVE_BYTES + base_bytes * 14 / 10));
        for _ in 0..2_000 {
            for disk in &cluster.disks {
                let range = 0..if cluster.random.random_bool(0.3) { u64::MAX } else { 0 };
                if seed % 2 == 0 {
                    disk.set_unreadable("", range)
                } else {
                    disk.set_misreads(range, 0x55)
                }
            }
            cluster.run_step();
        }
        for disk in &cluster.disks {
            disk.set_unreadable("", 0..0);
            disk.set_misreads(0..0, 0);
        }
        cluster.run_for(5 * SECOND);
        cluster.complete_snapshots(3);
        cluster.assert_replicas_converge();
        let statuses = [0, 1, 2].map(|store| cluster.get_status(store));
        assert!(statuses.iter().all(|it| it.disk_error.is_none()), "seed {seed}: {statuses:?}");
        assert!(statuses.iter().any(|it| it.corrupt_block_count > 0), "seed {seed} met no fault");
    }
}

#[test]
fn holes_are_no_damage_to_a_scrub_or_a_start() {
    let mut cluster = build_cluster_with_garbage();
    let mut has_had_holes = false;
    for _ in 0..10 {
        cluster.run_for(SECOND * 3 / 2);
        assert_eq!(cluster.get_status(0).corrupt_block_count, 0);
        cluster.disks[0].lose_power();
        cluster.start_store(0);
        assert_eq!(cluster.get_status(0).read_error, None);
        let names = cluster.list_file_names(0);
        assert!(!names.iter().any(|name| name.ends_with(".damaged")), "{names:?}");
        has_had_holes |= names.iter().any(|name| name.ends_with(".holes"));
    }
    assert!(has_had_holes);
    assert_store_recovers(&mut cluster, 1);
}

/// Returns a cluster whose store 0 is full, and about to make holes in its files.
fn build_cluster_with_garbage() -> Cluster {
    let mut cluster = build_cluster_with_small_disk(1, 2, Cluster::new(1).settings);
    fill_store(&mut cluster, 4);
    cluster.change_placement(|placement| placement.pinned.clear());
    cluster
}

fn build_cluster_with_holes() -> Cluster {
    let mut cluster = build_cluster_with_garbage();
    let has_holes = (0..150).any(|_| {
        cluster.run_for(SECOND / 10);
        cluster.list_file_names(0).iter().any(|name| name.ends_with(".holes"))
    });
    assert!(has_holes);
    cluster
}

#[test]
fn a_job_that_outlives_its_store_frees_no_live_block() {
    let mut cluster = build_cluster_with_holes();
    cluster.job_duration = SECOND / 5;
    // Each start makes the holes again.
    for tenth_count in 1..30 {
        cluster.run_for(SECOND * tenth_count / 10);
        cluster.stop_store(0);
        cluster.start_store(0);
        let epochs = cluster.get_status(0).inventory.unwrap().epochs;
        let shard_count = epochs.values().filter(|epochs| **epochs != Default::default()).count();
        assert_eq!(shard_count, cluster.placement.shards.len());
    }
}

#[test]
fn a_file_is_not_scanned_until_the_record_of_its_holes_has_been_read() {
    let mut cluster = build_cluster_with_holes();
    cluster.disks[0].set_unreadable(".holes", 0..u64::MAX);
    cluster.start_store(0);
    assert!(cluster.get_status(0).read_error.is_some_and(|error| error.contains(".holes")));
    cluster.disks[0].set_unreadable("", 0..0);
    cluster.run_for(2 * SECOND);
    let status = cluster.get_status(0);
    assert_eq!((status.read_error, status.corrupt_block_count), (None, 0));
}

#[test]
fn the_error_of_a_full_disk_lasts_for_a_minute_if_writes_only_just_fit() {
    let mut cluster = build_cluster(1, 0);
    cluster.complete_snapshot(true);
    cluster.run_for(3 * SECOND);
    let used_bytes = cluster.get_status(0).disk_bytes;
    let set_free_bytes = |cluster: &Cluster, free_bytes| {
        cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES + used_bytes + free_bytes);
    };
    set_free_bytes(&cluster, 0);
    cluster.pin_snapshot();
    cluster.run_for(SECOND);
    // Compaction's reserve is an eighth, and the error ends at one and a half reserves.
    set_free_bytes(&cluster, used_bytes / 6);
    cluster.run_for(55 * SECOND);
    assert!(cluster.get_status(0).disk_error.is_some());
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_status(0).disk_error, None);
}

#[test]
fn the_failed_repairs_of_a_full_store_keep_no_files_on_its_peers() {
    let mut cluster = build_cluster(1, 5);
    cluster.disks[0].set_capacity(0);
    for _ in 0..10 {
        cluster.max_row_bytes = 40_000;
        cluster.complete_snapshot(true);
        cluster.run_for(SECOND);
    }
    cluster.max_row_bytes = 100;
    cluster.complete_snapshot(true);
    cluster.run_for(3 * SECOND);
    for store in 1..3 {
        let disk_bytes = cluster.get_status(store).disk_bytes;
        assert!(disk_bytes < 100_000, "store {store} has {disk_bytes} bytes");
    }
}
