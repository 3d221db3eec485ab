//! Reads that return wrong bytes for a while during a store's start cost no intact data.

use std::sync::Arc;

use worldcut_protocol::disk::{Disk, MemoryDisk};

use super::SECOND;
use super::cluster::Cluster;
use super::read_errors::{assert_store_resumes, build_cluster_with_last_copy};
use crate::space::SHARED_RESERVE_BYTES;
use crate::startup_scan::StartupScan;

fn find_newest_file(cluster: &Cluster, suffix: &str) -> (String, u64) {
    let files = cluster.disks[0].list_files().unwrap();
    files.into_iter().rfind(|(name, _)| name.ends_with(suffix)).unwrap()
}

/// Starts store 0 while the byte at `offset` of file `name` reads wrongly, which lasts for 5 s.
fn restart_with_misread_byte(cluster: &mut Cluster, name: &str, offset: u64) {
    cluster.disks[0].corrupt_byte(name, offset);
    cluster.start_store(0);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_status(0).read_error.is_some());
    // This flips the bit back.
    cluster.disks[0].corrupt_byte(name, offset);
}

#[test]
fn a_store_reports_and_keeps_its_files_whichever_read_is_the_first_wrong_one() {
    for (first_index, value) in (0..).flat_map(|index| [(index, 0), (index, 0x55)]) {
        let mut cluster = build_cluster_with_last_copy();
        let intact_disk = MemoryDisk::clone(&cluster.disks[0]);
        cluster.start_store(0);
        let expected = cluster.get_status(0).inventory;
        for read_count in (2..8).chain([1_000_000]) {
            cluster.disks[0] = Arc::new(intact_disk.clone());
            cluster.disks[0].set_misreads(first_index..first_index + read_count, value);
            cluster.start_store(0);
            let status = cluster.get_status(0);
            assert!(
                status.inventory == expected || status.read_error.is_some(),
                "a false witness: first_index = {first_index}, read_count = {read_count}"
            );
        }
        if cluster.get_status(0).read_error.is_none() {
            return assert!(first_index > 10);
        }
        cluster.run_for(SECOND);
        cluster.disks[0].set_misreads(0..0, 0);
        assert_store_resumes(&mut cluster);
    }
}

#[test]
fn a_store_keeps_the_first_blocks_of_a_layer_whose_last_frame_is_misread() {
    let mut cluster = Cluster::new(1);
    cluster.max_row_bytes = 100_000;
    cluster.kill_store(2);
    let blocks = cluster.build_snapshot(true);
    for block in blocks.chunks(1) {
        cluster.post_write(&[0], block);
        cluster.run_for(2 * SECOND);
    }
    assert!(blocks[blocks.len() - 1].index > 0);
    (0..2).for_each(|store| cluster.kill_store(store));
    cluster.start_generation(blocks[0].layer.to);
    let (name, _) = find_newest_file(&cluster, ".bulk");
    restart_with_misread_byte(&mut cluster, &name, 0);
    assert_store_resumes(&mut cluster);
}

#[test]
fn a_misread_block_of_an_unreachable_layer_is_reported_only_until_it_is_read() {
    let mut cluster = Cluster::new(1);
    cluster.settings.segment_age_ms = 60_000;
    cluster.complete_snapshots(2);
    cluster.kill_store(0);
    cluster.complete_snapshots(2);
    (1..3).for_each(|store| cluster.kill_store(store));
    cluster.start_store(0);
    cluster.run_for(2 * SECOND);
    let delta = cluster.build_snapshot(false);
    cluster.send_write(&[0], &delta);
    let (name, length) = find_newest_file(&cluster, ".log");
    restart_with_misread_byte(&mut cluster, &name, length - 1);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_status(0).read_error, None);
}

#[test]
fn a_store_reports_damaged_data_until_its_misreads_end() {
    for must_restart in [false, true] {
        let mut cluster = build_cluster_with_last_copy();
        cluster.start_store(0);
        cluster.run_for(20 * SECOND);
        cluster.disks[0].set_misreads(0..1_000_000, 0x55);
        if must_restart {
            cluster.start_store(0);
        } else {
            assert!(!cluster.can_restore(&[0], cluster.complete));
        }
        // A restarted store reports no group until it has a placement, and so stays a possible source.
        assert!(
            cluster
                .get_status(0)
                .replicas
                .get(&0)
                .map_or(must_restart, |it| it.has_unverified_data),
            "must_restart = {must_restart}"
        );
        for _ in 0..600 {
            cluster.run_for(SECOND / 10);
            assert!(cluster.get_status(0).replicas.values().all(|it| it.has_unverified_data));
        }
        assert!(cluster.get_status(0).replicas[&0].has_unverified_data);
        cluster.disks[0].set_misreads(0..0, 0);
        cluster.run_for(20 * SECOND);
        assert!(
            !cluster.get_status(0).replicas[&0].has_unverified_data,
            "must_restart = {must_restart}"
        );
    }
}

/// A read of a whole frame has only one wrong byte, so its later blocks pass each verification.
#[test]
fn a_block_that_passes_its_verification_and_fails_each_fetch_is_retried_with_backoff() {
    let mut cluster = build_cluster_with_last_copy();
    cluster.disks[1] = Arc::new(MemoryDisk::new(0));
    let index = StartupScan::read(cluster.disks[0].clone()).unwrap().index;
    let first_block = index.list_blocks().find(|it| it.entry.key.id.from == 0).unwrap();
    cluster.disks[0].set_misread_bytes(&first_block.file.name, first_block.offset..u64::MAX);
    // Compaction would move the blocks.
    cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES);
    (0..2).for_each(|store| cluster.start_store(store));
    cluster.run_for(10 * SECOND);
    let old_count = cluster.get_status(0).corrupt_block_count;
    cluster.run_for(20 * SECOND);
    let count = cluster.get_status(0).corrupt_block_count - old_count;
    assert!((1..=20).contains(&count), "count = {count}");
}
