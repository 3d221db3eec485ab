//! A store that has the last copy of a snapshot keeps it through temporary damage.

use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::Epoch;

use super::SECOND;
use super::cluster::Cluster;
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
