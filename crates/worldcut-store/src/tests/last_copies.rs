//! A store that has the last copy of a snapshot keeps it through temporary damage.

use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::Epoch;

use super::SECOND;
use super::cluster::Cluster;
use super::read_errors::{assert_store_resumes, build_cluster_with_last_copy};
use crate::file::parse_file_name;
use crate::space::SHARED_RESERVE_BYTES;

/// Returns a cluster of stopped stores, and the snapshots of store 0. That store has merged layers of
/// two generations, and lacks the newest snapshots, of which one is pinned.
fn build_cluster_with_trailing_store(seed: u64) -> (Cluster, Vec<Epoch>) {
    let mut cluster = Cluster::new(seed);
    cluster.kill_store(2);
    let mut epochs = Vec::new();
    for index in 0..4 {
        cluster.complete_snapshots(25);
        epochs.push(cluster.pin_snapshot());
        if index == 1 {
            // This is a restore for an even `seed`, and a rollback for an odd one.
            cluster.start_generation(epochs[seed as usize % 2]);
        }
    }
    cluster.complete_snapshots(15);
    epochs.push(cluster.complete);
    cluster.kill_store(0);
    cluster.start_store(2);
    cluster.complete_snapshots(5);
    cluster.pin_snapshot();
    cluster.complete_snapshots(5);
    (1..4).for_each(|store| cluster.kill_store(store));
    (cluster, epochs)
}

#[test]
fn garbage_collection_on_a_trailing_store_keeps_every_snapshot_whichever_file_is_misread() {
    for (seed, is_full) in (0..2).flat_map(|seed| [(seed, false), (seed, true)]) {
        for case_index in 0.. {
            let (mut cluster, epochs) = build_cluster_with_trailing_store(seed);
            let disk = cluster.disks[0].clone();
            let mut files = disk.list_files().unwrap();
            files.retain(|(name, _)| parse_file_name(name).is_some());
            let Some((name, length)) = files.get(case_index / 2) else { break };
            let offset = case_index as u64 % 2 * length / 2;
            if is_full {
                disk.set_capacity(SHARED_RESERVE_BYTES);
            }
            disk.corrupt_byte(name, offset);
            cluster.start_store(0);
            cluster.run_for(70 * SECOND);
            if cluster.list_file_names(0).contains(name) {
                // This flips the bit back.
                disk.corrupt_byte(name, offset);
            }
            disk.set_capacity(1 << 30);
            cluster.run_for(5 * SECOND);
            for epoch in epochs {
                assert!(
                    cluster.can_restore(&[0], epoch),
                    "snapshot {epoch} is lost: seed {seed}, is_full = {is_full}, {name} at {offset}"
                );
            }
        }
    }
}

/// With the short marker, each kind of misread of the last frames looks like a torn write.
#[test]
fn misread_frames_that_a_truncated_sync_marker_omits_are_kept_and_later_served() {
    for (sixteenth, is_full) in (0..16).flat_map(|it| [(it, false), (it, true)]) {
        eprintln!("sixteenth = {sixteenth}, is_full = {is_full}");
        let mut cluster = build_cluster_with_last_copy();
        cluster.start_generation(cluster.complete);
        let disk = cluster.disks[0].clone();
        let files = disk.list_files().unwrap();
        let (name, length) = files.iter().rfind(|(name, _)| name.ends_with(".log")).unwrap();
        let marker_name = format!("{name}.synced");
        disk.remove_file(&marker_name).unwrap();
        disk.append(&marker_name, &[&[0]]).unwrap();
        if is_full {
            disk.set_capacity(SHARED_RESERVE_BYTES);
        }
        disk.set_misread_bytes(name, length * sixteenth / 16..u64::MAX);
        cluster.start_store(0);
        cluster.run_for(10 * SECOND);
        disk.set_misread_bytes("", 0..0);
        disk.set_capacity(1 << 30);
        assert_store_resumes(&mut cluster);
    }
}

#[test]
fn a_torn_write_moves_no_block_and_reports_no_damage() {
    let mut cluster = super::build_cluster(1, 0);
    cluster.is_proof_sent = false;
    cluster.kill_store(0);
    let name = cluster.list_file_names(0).into_iter().find(|it| it.ends_with(".bulk")).unwrap();
    cluster.disks[0].append(&name, &[&[0; 40]]).unwrap();
    cluster.start_store(0);
    for _ in 0..50 {
        cluster.run_for(SECOND / 10);
        let status = cluster.get_status(0);
        assert_eq!((status.read_error, status.corrupt_block_count), (None, 0));
        assert!(!cluster.list_file_names(0).iter().any(|it| it.ends_with(".damaged")));
    }
    assert!(cluster.list_file_names(0).contains(&name));
    assert_eq!(cluster.list_in_sync_groups(0), [0]);
    assert!(!cluster.get_status(0).replicas[&0].has_unverified_data);
}

/// Store 0 has each block twice. It reads the older file only after the newer one has become corrupt.
#[test]
fn a_block_that_becomes_readable_replaces_its_unverified_copy() {
    let mut cluster = build_cluster_with_last_copy();
    cluster.start_generation(cluster.complete);
    let disk = cluster.disks[0].clone();
    let files = disk.list_files().unwrap();
    let (name, length) = files.iter().rfind(|(name, _)| name.ends_with(".log")).unwrap();
    let copy_name = "0000000900.log";
    disk.append(copy_name, &[&disk.read_at(name, 0, *length as usize).unwrap()]).unwrap();
    disk.set_capacity(SHARED_RESERVE_BYTES);
    disk.set_unreadable(name, 0..u64::MAX);
    cluster.start_store(0);
    disk.corrupt_byte(copy_name, 0);
    cluster.run_for(5 * SECOND);
    disk.set_unreadable("", 0..0);
    cluster.run_for(10 * SECOND);
    disk.set_capacity(1 << 30);
    cluster.start_store(0);
    assert!(cluster.can_restore(&[0], cluster.complete));
}
