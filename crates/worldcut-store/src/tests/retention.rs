//! Compaction and garbage collection.

use worldcut_protocol::archive::{FetchEvent, LayerId};
use worldcut_protocol::disk::Disk;

use super::cluster::{Cluster, SHARDS, get_store_id};
use super::{SECOND, build_cluster};
use crate::file::parse_file_name;
use crate::space::SHARED_RESERVE_BYTES;

/// Returns the bytes that a restore of the newest snapshot reads from store 0.
fn measure_restore_bytes(cluster: &mut Cluster) -> usize {
    let mut byte_count = 0;
    for shard in SHARDS {
        let path = LayerId { shard, from: 0, to: cluster.complete };
        let image = cluster.fetch_image(&[0], path, |_, event| {
            if let FetchEvent::Blocks(blocks) = event {
                byte_count += blocks.iter().map(|block| block.bytes.len()).sum::<usize>();
            }
        });
        assert_eq!(image.as_ref(), Some(&cluster.snapshots[&path.to][shard.to_index()]));
    }
    byte_count
}

#[test]
fn disk_use_levels_off_and_compaction_writes_little() {
    (1..=4).for_each(assert_disk_use_levels_off);
}

fn assert_disk_use_levels_off(seed: u64) {
    let mut cluster = build_cluster(seed, 3_000);
    cluster.assert_replicas_converge();
    let status = cluster.get_status(0);
    assert!(status.disk_bytes < cluster.block_bytes / 20, "{status:?}");
    assert_eq!(status.repaired_bytes, 0);
    assert!(status.written_bytes < cluster.block_bytes * 3, "{status:?}");
    let files = cluster.disks[0].list_files().unwrap();
    let archive_files = files.iter().filter(|(name, _)| parse_file_name(name).is_some());
    assert!(archive_files.count() < 8, "{files:?}");
    assert_eq!(files.iter().map(|(_, length)| length).sum::<u64>(), status.disk_bytes);
    // The number of files rises between two new bases, so a single sample depends on its phase.
    for window_index in 0..3 {
        let entry_counts = Vec::from_iter((0..20).map(|_| {
            cluster.complete_snapshots(25);
            cluster.run_for(4 * SECOND);
            cluster.list_file_names(0).len()
        }));
        assert!(
            entry_counts.iter().any(|count| *count < 10),
            "seed {seed}, window_index = {window_index}: {entry_counts:?}"
        );
    }
}

#[test]
fn pins_share_data_and_do_not_lengthen_a_restore() {
    let mut cluster = build_cluster(1, 200);
    cluster.run_for(2 * SECOND);
    let shard_bytes = measure_restore_bytes(&mut cluster);
    for _ in 0..100 {
        cluster.pin_snapshot();
        cluster.complete_snapshots(3);
    }
    cluster.assert_replicas_converge();
    assert!(measure_restore_bytes(&mut cluster) < 3 * shard_bytes);
    assert!(cluster.get_status(0).disk_bytes < 30 * shard_bytes as u64);

    cluster.change_placement(|placement| placement.pinned.clear());
    cluster.assert_replicas_converge();
    assert!(cluster.get_status(0).disk_bytes < 5 * shard_bytes as u64);
}

#[test]
fn a_restore_branches_from_a_pin_and_keeps_later_pins() {
    let mut cluster = build_cluster(1, 40);
    let old_pin = cluster.pin_snapshot();
    cluster.complete_snapshot(true);
    cluster.complete_snapshots(40);
    cluster.pin_snapshot();
    cluster.complete_snapshots(40);
    let revoked = cluster.complete;
    cluster.start_generation(old_pin);
    cluster.complete_snapshots(100);
    cluster.assert_replicas_converge();
    assert!(!cluster.can_restore(&[0, 1, 2], revoked));
}

#[test]
fn nothing_is_merged_across_a_pin_of_a_placement_that_has_not_arrived() {
    let mut cluster = build_cluster(1, 20);
    cluster.is_placement_sent = false;
    let pin = cluster.pin_snapshot();
    cluster.complete_snapshots(200);
    cluster.run_for(3 * SECOND);
    assert!(cluster.can_restore(&[0], pin));
}

#[test]
fn a_catalog_that_is_older_than_the_disk_deletes_nothing() {
    let mut cluster = build_cluster(1, 5);
    let old_complete = cluster.pin_snapshot();
    let old_placement = cluster.placement.clone();
    cluster.start_generation(cluster.complete);
    cluster.complete_snapshots(20);
    cluster.run_for(2 * SECOND);
    let newest = cluster.complete;

    (cluster.placement, cluster.complete) = (old_placement, old_complete);
    // To this catalog, everything after `old_complete` was abandoned.
    (cluster.placement.base, cluster.placement.first_epoch) = (old_complete, 1_000);
    cluster.kill_store(0);
    cluster.run_for(SECOND);
    cluster.start_store(0);
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_status(0).newest_known, (2, newest));
    assert!(cluster.can_restore(&[0], newest));
}

#[test]
fn a_store_that_restarts_on_a_full_disk_frees_released_snapshots() {
    let mut cluster = build_cluster(1, 0);
    for _ in 0..20 {
        cluster.pin_snapshot();
        cluster.complete_snapshot(true);
    }
    cluster.complete_snapshots(1);
    cluster.disks[0].set_error_probability(1.0);
    cluster.start_store(0);
    let full_bytes = cluster.get_status(0).disk_bytes;
    cluster.change_placement(|placement| placement.pinned.clear());
    cluster.run_for(3 * SECOND);
    assert!(cluster.get_status(0).disk_bytes < full_bytes / 2);
    assert!(cluster.can_restore(&[0], cluster.complete));
}

#[test]
fn an_idle_store_writes_nothing() {
    let mut cluster = build_cluster(1, 100);
    cluster.run_for(5 * SECOND);
    let written_bytes = cluster.get_status(0).written_bytes;
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_status(0).written_bytes, written_bytes);
}

#[test]
fn the_pins_survive_a_power_loss_and_an_older_placement() {
    let mut cluster = build_cluster(1, 5);
    let old_placement = cluster.placement.clone();
    cluster.pin_snapshot();
    cluster.run_for(SECOND);
    let expected = cluster.placement.get_pins();
    cluster.kill_store(0);
    cluster.placement = old_placement;
    cluster.start_store(0);
    cluster.run_for(SECOND);
    cluster.disks[0].lose_power();
    cluster.start_store(0);
    assert_eq!(cluster.get_status(0).inventory.unwrap().catalog_copy.pins, expected);
}

#[test]
fn a_store_that_pins_have_filled_leaves_a_reserve_and_recovers_when_they_are_released() {
    (1..=8).chain([63, 76, 81]).for_each(fill_store_and_release_pins);
}

fn fill_store_and_release_pins(seed: u64) {
    let mut cluster = build_cluster(seed, 10);
    cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES + (256 << 10));
    let mut has_warned = false;
    for _ in 0..1_000 {
        let status = cluster.get_status(0);
        if status.disk_error.is_some() {
            break;
        }
        has_warned |= status.is_low_on_space();
        cluster.pin_snapshot();
        cluster.complete_snapshots(3);
    }
    assert!(has_warned && cluster.get_status(0).disk_error.is_some());
    cluster.complete_snapshots(100);
    // The store's own list of pins is among the small files for which the reserve exists.
    assert!(cluster.disks[0].measure_free_bytes() > Some(SHARED_RESERVE_BYTES - 4096));

    // The layers of the released pins lead to the remaining ones.
    let kept = cluster.placement.pinned.iter().copied().rev().step_by(20).collect();
    cluster.change_placement(|placement| placement.pinned = kept);
    cluster.assert_replicas_converge();
    let status = cluster.get_status(0);
    assert!(status.disk_error.is_none() && !status.is_low_on_space(), "{status:?}");
}

#[test]
fn a_store_without_the_newest_snapshot_reports_the_pins_that_it_has() {
    let mut cluster = build_cluster(1, 3);
    cluster.pin_snapshot();
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status(0).replicas[&0].missing_pins, [].into());
    cluster.kill_store(0);
    cluster.complete_snapshots(3);
    let missed_pin = cluster.pin_snapshot();
    (1..3).for_each(|store| cluster.kill_store(store));
    cluster.start_store(0);
    cluster.run_for(SECOND);
    let state = &cluster.get_status(0).replicas[&0];
    assert_eq!(state.missing_pins, [missed_pin].into());
    assert!(state.newest_epoch < Some(cluster.complete), "{state:?}");
}

/// A refill schedules again after each layer, so a longer list would make it quadratic.
#[test]
fn a_refill_schedules_one_pin_of_each_shard_at_a_time() {
    let mut cluster = Cluster::new(1);
    for _ in 0..40 {
        cluster.complete_snapshots(1);
        cluster.pin_snapshot();
    }
    cluster.run_for(2 * SECOND);
    cluster.change_placement(|placement| placement.groups[0].stores[0] = get_store_id(3));
    cluster.assert_replicas_converge();
    let count = cluster.get_store(3).repairer.max_candidate_count;
    assert!((1..=2 * SHARDS.len()).contains(&count), "max_candidate_count = {count}");
}
