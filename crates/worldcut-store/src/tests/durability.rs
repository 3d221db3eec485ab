//! What an acknowledgement promises, under crashes and disk faults.

use std::sync::Arc;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use worldcut_protocol::archive::{LayerId, LayerWriter};
use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::disk::{Disk, MemoryDisk};

use super::cluster::{Cluster, SHARDS, STORE_COUNT, get_store_id};
use super::{SECOND, build_cluster};
use crate::startup_scan::StartupScan;

/// Returns whether store 0 still has an acknowledged snapshot after a power loss.
fn survives_power_loss(seed: u64, defects: Defects) -> bool {
    let mut cluster = Cluster::new(seed);
    cluster.defects = defects;
    cluster.start_store(0);
    cluster.kill_store(2);
    cluster.complete_snapshots(5);
    cluster.kill_store(1);
    cluster.disks[0].lose_power();
    cluster.start_store(0);
    cluster.can_restore(&[0], cluster.complete)
}

#[test]
fn acknowledged_writes_survive_a_power_loss_unless_the_sync_is_skipped() {
    assert!((0..20).all(|seed| survives_power_loss(seed, Defects::default())));
    assert!(!(0..20).all(|seed| survives_power_loss(seed, Defects(Some(Defect::SkipFsync)))));
}

#[test]
fn a_delta_counts_only_once_the_gap_before_it_is_filled() {
    let mut cluster = build_cluster(1, 0);
    let first = cluster.build_snapshot(false);
    cluster.complete += 1;
    let second = cluster.build_snapshot(false);
    cluster.complete -= 1;
    let layers: Vec<_> = second.iter().map(|block| block.layer).collect();
    assert_eq!(cluster.send_write(&[0], &second)[&0].incomplete, layers);
    assert_eq!(cluster.send_write(&[0], &first)[&0].incomplete, []);
    assert_eq!(cluster.send_write(&[0], &second)[&0].incomplete, []);

    cluster.defects = Defects(Some(Defect::CountBrokenChain));
    cluster.start_store(1);
    assert_eq!(cluster.send_write(&[1], &second)[&1].incomplete, []);
}

#[test]
fn a_base_counts_only_once_every_block_has_arrived() {
    let mut cluster = Cluster::new(1);
    cluster.run_for(SECOND);
    (cluster.max_row_bytes, cluster.is_placement_sent) = (100_000, false);
    let blocks = cluster.build_snapshot(true);
    assert!(!blocks[0].is_last);
    assert_eq!(cluster.send_write(&[0], &blocks[1..])[&0].incomplete, [blocks[0].layer]);
    cluster.start_store(0);
    assert_eq!(cluster.send_write(&[0], &blocks[..1])[&0].incomplete, []);
    assert_eq!(cluster.send_write(&[0], &blocks[1..])[&0].incomplete, []);
    assert!(cluster.can_restore(&[0], 1));
}

#[test]
fn a_base_that_no_complete_snapshot_has_yet_is_repaired_for_the_next_delta() {
    let mut cluster = Cluster::new(1);
    let base = cluster.build_snapshot(true);
    cluster.send_write(&[0, 1], &base);
    cluster.kill_store(1);
    cluster.complete = 1;
    let delta = cluster.build_snapshot(false);
    cluster.complete = 0;
    assert_ne!(cluster.send_write(&[2], &delta)[&2].incomplete, []);
    cluster.run_for(SECOND);
    assert_eq!(cluster.send_write(&[2], &delta)[&2].incomplete, []);
}

#[test]
fn a_replica_that_trails_the_quorum_briefly_fetches_nothing() {
    let mut cluster = build_cluster(1, 2);
    cluster.run_for(SECOND);
    let blocks = cluster.build_snapshot(false);
    cluster.send_write(&[0, 1], &blocks);
    cluster.complete += 1;
    cluster.run_for(SECOND / 4);
    cluster.post_write(&[2], &blocks);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status(2).repaired_bytes, 0);
}

#[test]
fn a_replica_in_sync_reports_that_it_lacks_the_newest_snapshot() {
    let mut cluster = build_cluster(1, 2);
    cluster.run_for(SECOND);
    let blocks = cluster.build_snapshot(false);
    cluster.send_write(&[0, 1], &blocks);
    cluster.complete += 1;
    cluster.run_for(SECOND / 10);
    let get_newest = |cluster: &Cluster, store| cluster.get_status(store).replicas[&0].newest_epoch;
    assert_eq!([0, 2].map(|store| cluster.list_in_sync_groups(store)), [[0], [0]]);
    assert_eq!(get_newest(&cluster, 0), Some(cluster.complete));
    assert_eq!(get_newest(&cluster, 2), Some(cluster.complete - 1));
    cluster.run_for(SECOND);
    assert_eq!(get_newest(&cluster, 2), Some(cluster.complete));
}

#[test]
fn the_deltas_of_one_snapshot_share_one_sync() {
    let mut cluster = build_cluster(1, 2);
    let blocks = cluster.build_snapshot(false);
    let sync_count = cluster.disks[0].get_sync_count();
    cluster.post_write(&[0], &blocks[..1]);
    cluster.run_for(SECOND / 100);
    assert_eq!(cluster.send_write(&[0], &blocks[1..])[&0].incomplete, []);
    assert_eq!(cluster.disks[0].get_sync_count(), sync_count + 2, "one frame and its marker");
}

#[test]
fn a_write_of_an_old_generation_or_with_a_corrupt_block_is_ignored() {
    let mut cluster = build_cluster(1, 2);
    let mut blocks = cluster.build_snapshot(false);
    blocks[0].index += 1;
    assert!(cluster.send_write(&[0], &blocks).is_empty());
    blocks[0].index -= 1;
    cluster.start_generation(cluster.complete);
    cluster.run_for(2 * SECOND);
    cluster.placement.generation -= 1;
    cluster.start_store(0);
    assert!(cluster.send_write(&[0], &blocks).is_empty());
}

#[test]
fn a_failing_disk_acknowledges_nothing_and_recovers() {
    let mut cluster = build_cluster(1, 20);
    cluster.disks[0].set_error_probability(1.0);
    let blocks = cluster.build_snapshot(false);
    assert!(cluster.send_write(&[0], &blocks).is_empty());
    cluster.start_store(0);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_status(0).disk_error.as_deref(), Some("injected disk error"));
    assert!(cluster.can_restore(&[0], cluster.complete));

    cluster.disks[0].set_error_probability(0.0);
    cluster.assert_replicas_converge();
    assert_eq!(cluster.get_status(0).disk_error, None);
}

#[test]
fn a_block_whose_sync_failed_before_a_restart_is_written_again_before_it_counts() {
    for seed in 0..100 {
        let mut cluster = build_cluster(seed, 1);
        let blocks = cluster.build_snapshot(false);
        cluster.disks[0].set_error_probability(0.5);
        cluster.send_write(&[0], &blocks);
        cluster.disks[0].set_error_probability(0.0);
        cluster.start_store(0);
        assert_eq!(cluster.send_write(&[0], &blocks)[&0].incomplete, []);
        cluster.disks[0].lose_power();
        cluster.start_store(0);
        assert!(cluster.can_restore(&[0], blocks[0].layer.to), "seed {seed}");
    }
}

#[test]
fn scrubbing_finds_and_repairs_a_flipped_byte() {
    for seed in 0..40 {
        let mut cluster = build_cluster(seed, 30);
        cluster.pin_snapshot();
        cluster.complete_snapshots(30);
        cluster.run_for(2 * SECOND);
        let files = cluster.disks[0].list_files().unwrap();
        let (name, length) = files.iter().max_by_key(|(_, length)| *length).unwrap();
        // The last bytes are the trailer, which holds no data.
        cluster.disks[0].corrupt_byte(name, cluster.random.random_range(0..length - 16));
        cluster.run_for(5 * SECOND);
        let files = cluster.disks[0].list_files().unwrap();
        assert!(files.iter().all(|file| file.0 != *name), "seed {seed}: {name} remains");
        cluster.assert_replicas_converge();
    }
}

/// Corrupts the first frame of the open file of store 0 whose name ends with `extension`.
fn build_cluster_with_damaged_frame(extension: &str) -> Cluster {
    let mut cluster = Cluster::new(1);
    (cluster.settings.segment_bytes, cluster.settings.segment_age_ms) = (1 << 20, 60_000);
    cluster.start_store(0);
    cluster.kill_store(2);
    cluster.complete_snapshots(5);
    let name = cluster.list_file_names(0).into_iter().rfind(|it| it.ends_with(extension));
    cluster.disks[0].corrupt_byte(&name.unwrap(), 0);
    cluster
}

#[test]
fn an_open_file_with_a_damaged_frame_is_replaced_before_the_segment_age() {
    for (extension, snapshot_count) in [(".log", 0), (".log", 3), (".bulk", 0), (".bulk", 3)] {
        let mut cluster = build_cluster_with_damaged_frame(extension);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.get_status(0).corrupt_block_count, 1);
        cluster.complete_snapshots(snapshot_count);
        cluster.kill_store(1);
        cluster.disks[0].lose_power();
        cluster.start_store(0);
        let is_restored = cluster.can_restore(&[0], cluster.complete);
        assert!(is_restored, "extension = {extension}, snapshot_count = {snapshot_count}");
    }
}

#[test]
fn a_group_is_not_in_sync_while_its_blocks_follow_a_damaged_frame() {
    let mut cluster = build_cluster_with_damaged_frame(".bulk");
    let deadline = cluster.now + 5 * SECOND;
    while cluster.get_status(0).corrupt_block_count == 0 {
        assert!(cluster.now < deadline, "scrubbing has not found the damaged frame");
        cluster.run_for(SECOND / 1000);
    }
    let in_sync_groups = cluster.list_in_sync_groups(0);
    cluster.kill_store(1);
    cluster.disks[0].lose_power();
    cluster.start_store(0);
    assert!(
        in_sync_groups.is_empty() || cluster.can_restore(&[0], cluster.complete),
        "the store reported groups in sync that a restart loses: {in_sync_groups:?}"
    );
}

#[test]
fn a_store_that_missed_merged_deltas_fetches_them_and_not_the_base() {
    let mut cluster = Cluster::new(1);
    cluster.max_row_bytes = 100_000;
    cluster.complete_snapshot(true);
    let base_bytes = cluster.block_bytes;
    cluster.max_row_bytes = 200;
    cluster.complete_snapshots(50);
    cluster.kill_store(2);
    cluster.complete_snapshots(50);
    cluster.start_generation(cluster.complete);
    cluster.complete_snapshots(50);
    cluster.run_for(2 * SECOND);
    cluster.start_store(2);
    cluster.assert_replicas_converge();
    assert!(cluster.get_status(2).written_bytes < base_bytes / 10);
}

#[test]
fn a_new_replica_converges_under_load_and_the_retired_one_is_emptied() {
    let mut cluster = build_cluster(1, 50);
    cluster.pin_snapshot();
    cluster.complete_snapshots(50);
    cluster.change_placement(|placement| {
        placement.groups[0].retiring = vec![placement.groups[0].stores[0]];
        placement.groups[0].stores[0] = get_store_id(3);
    });
    let last_on_retiring = cluster.complete;
    cluster.complete_snapshots(100);
    assert_eq!(cluster.list_in_sync_groups(3), [0]);
    assert!(cluster.can_restore(&[0], last_on_retiring));

    cluster.change_placement(|placement| placement.groups[0].retiring.clear());
    cluster.assert_replicas_converge();
    let files = cluster.disks[0].list_files().unwrap();
    let (_, catalog_bytes) = files.iter().find(|(name, _)| name == "pins").unwrap();
    assert!(cluster.get_status(0).disk_bytes - catalog_bytes < 200);
    let status = cluster.get_status(3);
    assert!((1..status.written_bytes).contains(&status.repaired_bytes), "{status:?}");
}

/// Harms at most one replica's data, so that the others can always repair it.
fn inject_fault(cluster: &mut Cluster, backup: &mut Option<(usize, MemoryDisk)>) {
    let store = *cluster.list_assigned_stores().choose(&mut cluster.random).unwrap();
    match cluster.random.random_range(0..7) {
        0 => {
            for index in 0..STORE_COUNT {
                cluster.disks[index].lose_power();
                cluster.start_store(index);
            }
        }
        1 => cluster.kill_store(store),
        2 => cluster.disks[store].set_error_probability(0.3),
        3 => drop(cluster.disks[store].corrupt_random_byte()),
        4 => *backup = Some((store, MemoryDisk::clone(&cluster.disks[store]))),
        5 => {
            let (store, disk) = backup.take().unwrap_or((store, MemoryDisk::new(0)));
            cluster.disks[store] = Arc::new(disk);
            cluster.start_store(store);
        }
        _ => {
            let assigned = cluster.list_assigned_stores();
            let spare = (0..STORE_COUNT).find(|index| !assigned.contains(index)).unwrap();
            cluster
                .change_placement(|placement| placement.groups[0].stores[0] = get_store_id(spare));
        }
    }
}

fn change_history(cluster: &mut Cluster) {
    let pin = cluster.placement.pinned.iter().copied().choose(&mut cluster.random);
    match (cluster.random.random_range(0..6), pin) {
        (0, _) => cluster.complete_snapshot(true),
        (1, _) => {
            let abandoned = cluster.build_snapshot(false);
            cluster.send_write(&cluster.list_assigned_stores(), &abandoned);
            cluster.start_generation(cluster.complete);
        }
        (2, Some(pin)) => cluster.start_generation(pin),
        (3, Some(pin)) => cluster.change_placement(|p| p.pinned.retain(|epoch| *epoch != pin)),
        _ => drop(cluster.pin_snapshot()),
    }
}

#[test]
fn every_replica_converges_after_random_faults_on_a_branching_history() {
    for seed in 0..40 {
        eprintln!("seed {seed}");
        let (mut cluster, mut backup) = (build_cluster(seed, 3), None);
        cluster.fault_probability = 0.05;
        for _ in 0..8 {
            inject_fault(&mut cluster, &mut backup);
            for _ in 0..3 {
                let count = cluster.random.random_range(0..25);
                cluster.complete_snapshots(count);
                change_history(&mut cluster);
            }
            for index in 0..STORE_COUNT {
                cluster.disks[index].set_error_probability(0.0);
                cluster.start_store(index);
            }
            cluster.assert_replicas_converge();
        }
    }
}

#[test]
fn a_restart_does_not_index_a_block_that_was_found_corrupt() {
    let mut cluster = build_cluster(1, 0);
    cluster.kill_store(1);
    cluster.kill_store(2);
    let list_readable_shards = |cluster: &Cluster| -> Vec<_> {
        let mut graphs = StartupScan::read(cluster.disks[0].clone()).unwrap().index.graphs;
        graphs.retain(|_, graph| graph.is_reachable(cluster.complete));
        graphs.into_keys().collect()
    };
    cluster.run_for(5 * SECOND);
    let shards = list_readable_shards(&cluster);
    let index = StartupScan::read(cluster.disks[0].clone()).unwrap().index;
    let block = &index.get_graph(shards[0]).list_layers().next().unwrap().blocks[0];
    cluster.disks[0].corrupt_byte(&block.file.name, block.offset);
    assert_eq!(list_readable_shards(&cluster), shards, "a restart reads only directories");

    cluster.run_for(5 * SECOND);
    assert_eq!(list_readable_shards(&cluster), shards[1..]);
}

#[test]
fn scrubbing_returns_to_old_files_while_new_ones_appear_faster_than_it_reads() {
    let mut cluster = Cluster::new(1);
    cluster.settings.segment_bytes = 1;
    // Compaction would read the old files too.
    cluster.settings.merge_delay_ms = 600_000;
    cluster.start_store(0);
    cluster.complete_snapshot(true);
    let index = StartupScan::read(cluster.disks[0].clone()).unwrap().index;
    let block = &index.graphs.values().next().unwrap().list_layers().next().unwrap().blocks[0];
    let write_files = |cluster: &mut Cluster, count| {
        for _ in 0..count {
            cluster.complete_snapshot(false);
            cluster.run_for(SECOND / 20);
        }
    };
    write_files(&mut cluster, 40);
    cluster.disks[0].corrupt_byte(&block.file.name, block.offset);
    write_files(&mut cluster, 200);
    assert_eq!(cluster.get_status(0).corrupt_block_count, 1);
}

#[test]
fn a_copy_whose_sync_failed_does_not_displace_the_original_at_a_restart() {
    let mut cluster = Cluster::new(1);
    // The file must stay open. The copy of a closed one has a trailer, which proves a sync.
    cluster.settings.segment_bytes = 1 << 20;
    cluster.start_store(0);
    let base = cluster.build_snapshot(true);
    assert_eq!(cluster.send_write(&[0], &base)[&0].incomplete, []);
    (0..3).for_each(|index| cluster.kill_store(index));
    // As if a compaction had copied each file, failed to sync the copy, and been killed.
    let disk = cluster.disks[0].clone();
    for (index, (name, length)) in disk.list_files().unwrap().into_iter().enumerate() {
        let copy_name = format!("{:010}.pack", 100 + index);
        disk.append(&copy_name, &[&disk.read_at(&name, 0, length as usize).unwrap()]).unwrap();
    }
    disk.set_error_probability(1.0);
    cluster.start_store(0);
    cluster.run_for(SECOND);
    cluster.kill_store(0);
    disk.set_error_probability(0.0);
    let names: Vec<_> = disk.list_files().unwrap().into_iter().map(|(name, _)| name).collect();
    assert!(names.iter().any(|name| name.ends_with(".bulk")), "{names:?}");
}

#[test]
fn the_lost_write_of_an_unchanged_shard_is_a_gap() {
    let mut cluster = build_cluster(1, 0);
    let [first, second] = [1, 2].map(|from| {
        let mut blocks = Vec::new();
        for (shard, image) in SHARDS.into_iter().zip(&cluster.snapshots[&1]) {
            let mut writer = LayerWriter::new(LayerId { shard, from, to: from + 1 });
            writer.finish_delta(&image.tail, &image.tail, &mut blocks);
        }
        blocks
    });
    assert!(first.iter().all(|block| block.bytes.len() < 16));
    cluster.post_write(&[0], &first[..1]);
    assert_eq!(cluster.send_write(&[0], &second)[&0].incomplete, [second[1].layer]);
    assert_eq!(cluster.send_write(&[0], &first[1..])[&0].incomplete, []);
    cluster.snapshots.insert(3, cluster.snapshots[&1].clone());
    assert!(cluster.can_restore(&[0], 3));
}
