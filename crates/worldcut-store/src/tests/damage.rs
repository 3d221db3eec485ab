//! Damaged files count for nothing until they are verified, and are deleted only with the leader's proof.

use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::store_status::DeletionProof;

use super::cluster::{Cluster, SHARDS, get_store_id};
use super::read_errors::{assert_store_resumes, build_cluster_with_last_copy};
use super::{SECOND, build_cluster};
use crate::file::parse_file_name;
use crate::space::SHARED_RESERVE_BYTES;
use crate::startup_scan::StartupScan;

const GROUP: [usize; 3] = [0, 1, 2];

/// Returns a cluster whose stores each have a base and nine unmerged deltas, in several files.
fn build_cluster_without_merges() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.settings.merge_delay_ms = 6_000_000;
    cluster.has_transfer_sections = true;
    GROUP.into_iter().for_each(|store| cluster.start_store(store));
    for snapshot_count in [1, 3, 3, 3] {
        cluster.complete_snapshots(snapshot_count);
        cluster.run_for(2 * SECOND);
    }
    cluster
}

/// Flips a bit in the first shard's layer that ends at `to`. Returns the name of its file.
fn corrupt_layer(cluster: &Cluster, store: usize, to: Epoch) -> String {
    let index = StartupScan::read(cluster.disks[store].clone()).unwrap().index;
    let layer = index.get_graph(SHARDS[0]).list_layers().find(|layer| layer.key.id.to == to);
    let block = &layer.expect("the store has the layer").blocks[0];
    cluster.disks[store].corrupt_byte(&block.file.name, block.offset);
    block.file.name.clone()
}

fn has_file(cluster: &Cluster, store: usize, name: &str) -> bool {
    cluster.list_file_names(store).iter().any(|other| other == name)
}

fn has_damage(cluster: &Cluster, store: usize) -> bool {
    cluster.list_file_names(store).iter().any(|name| name.ends_with(".damaged"))
        || cluster.get_status(store).replicas[&0].has_unverified_data
}

fn get_newest_epoch(cluster: &Cluster, store: usize) -> Option<Epoch> {
    cluster.get_status(store).replicas.get(&0)?.newest_epoch
}

/// Sends the next snapshot's deltas to `stores` once, and returns how many count as its replicas.
fn count_acknowledgements(cluster: &mut Cluster, stores: &[usize]) -> usize {
    let blocks = cluster.build_snapshot(false);
    cluster.send_write(stores, &blocks).values().filter(|it| it.incomplete.is_empty()).count()
}

#[test]
fn saving_pauses_while_every_replica_misreads_and_then_resumes_with_nothing_lost() {
    for (must_restart, is_full) in [(false, false), (false, true), (true, false), (true, true)] {
        eprintln!("must_restart = {must_restart}, is_full = {is_full}");
        let mut cluster = build_cluster_without_merges();
        for store in GROUP {
            if is_full {
                cluster.disks[store].set_capacity(SHARED_RESERVE_BYTES);
            }
            cluster.disks[store].set_misreads(3..u64::MAX, 0x55);
            if must_restart {
                cluster.start_store(store);
            }
        }
        cluster.run_for(5 * SECOND);
        assert_eq!(count_acknowledgements(&mut cluster, &GROUP), 0);
        cluster.start_generation(cluster.complete);
        assert!(!cluster.can_restore(&GROUP, cluster.complete));
        cluster.run_for(700 * SECOND);
        for disk in &cluster.disks {
            disk.set_misreads(0..0, 0);
            disk.set_capacity(1 << 30);
        }
        cluster.run_for(10 * SECOND);
        cluster.assert_replicas_converge();
        assert_eq!(count_acknowledgements(&mut cluster, &GROUP), 3);
        assert!(!GROUP.into_iter().any(|store| has_damage(&cluster, store)));
    }
}

#[test]
fn repair_joins_replicas_that_each_have_another_corrupt_layer() {
    for must_restart in [false, true] {
        let mut cluster = build_cluster_without_merges();
        let names = GROUP.map(|store| corrupt_layer(&cluster, store, [1, 5, 9][store]));
        if must_restart {
            GROUP.into_iter().for_each(|store| cluster.start_store(store));
        }
        cluster.run_for(20 * SECOND);
        cluster.assert_replicas_converge();
        assert!(!GROUP.into_iter().any(|store| has_file(&cluster, store, &names[store])));
    }
}

#[test]
fn a_permanent_gap_of_the_transfer_log_keeps_no_repaired_log_whose_sections_are_saved() {
    let mut cluster = build_cluster_without_merges();
    cluster.has_transfer_sections = false;
    cluster.complete_snapshots(1);
    let name = corrupt_layer(&cluster, 0, 5);
    cluster.run_for(20 * SECOND);
    let status = cluster.get_status(0);
    assert!(status.transfer_log.unavailable_epochs.is_some());
    assert!(status.read_error.is_none() && !status.replicas[&0].has_unverified_data);
    assert!(!cluster.list_file_names(0).iter().any(|other| other.starts_with(&name)));
}

#[test]
fn the_file_of_a_pin_that_no_store_can_repair_stays_while_the_stores_keep_saving() {
    let mut cluster = build_cluster_without_merges();
    cluster.pin_snapshot();
    cluster.complete_snapshot(true);
    let names = GROUP.map(|store| corrupt_layer(&cluster, store, 5));
    let count_files = |cluster: &Cluster| {
        GROUP.into_iter().filter(|store| has_file(cluster, *store, &names[*store])).count()
    };
    cluster.run_for(700 * SECOND);
    cluster.complete_snapshots(5);
    assert_eq!(count_files(&cluster), 3);
    for status in GROUP.map(|store| cluster.get_status(store)) {
        assert_eq!((status.disk_error, status.read_error), (None, None));
        assert!(status.replicas[&0].has_unverified_data);
    }
    cluster.change_placement(|placement| placement.pinned.clear());
    cluster.assert_replicas_converge();
    assert_eq!(count_files(&cluster), 0);
}

/// Damages an older pin on every store, and then calls `damage_file`, which returns a file of store 0.
fn check_deletion_beside_lost_pin(damage_file: fn(&mut Cluster) -> String) {
    let mut cluster = build_cluster_without_merges();
    cluster.pin_snapshot();
    cluster.complete_snapshot(true);
    let needed_names = GROUP.map(|store| corrupt_layer(&cluster, store, 5));
    cluster.run_for(10 * SECOND);
    let name = damage_file(&mut cluster);
    cluster.run_for(60 * SECOND);
    cluster.complete_snapshots(5);
    cluster.run_for(SECOND);
    assert!(cluster.can_restore(&[0], cluster.complete));
    assert!(GROUP.into_iter().all(|store| has_file(&cluster, store, &needed_names[store])));
    assert!(!has_file(&cluster, 0, &name), "an unrelated pin keeps the repaired file");
}

#[test]
fn a_repaired_file_is_deleted_although_no_store_can_repair_an_older_pin() {
    check_deletion_beside_lost_pin(|cluster| corrupt_layer(cluster, 0, cluster.complete));
}

#[test]
#[should_panic(expected = "an unrelated pin keeps the repaired file")]
fn known_issue_a_file_with_an_unreadable_frame_is_deleted_although_an_older_pin_is_lost() {
    check_deletion_beside_lost_pin(|cluster| {
        let name = corrupt_layer(cluster, 0, cluster.complete);
        cluster.disks[0].corrupt_byte(&name, 0);
        cluster.start_store(0);
        name
    });
}

#[test]
fn full_disks_on_every_store_are_no_damage_and_need_no_proof_to_free_space() {
    let mut cluster = build_cluster(1, 10);
    cluster.is_proof_sent = false;
    cluster.disks.iter().for_each(|disk| disk.set_capacity(SHARED_RESERVE_BYTES + (256 << 10)));
    while count_acknowledgements(&mut cluster, &GROUP) >= 2 {
        cluster.complete += 1;
        cluster.pin_snapshot();
    }
    cluster.run_for(30 * SECOND);
    let is_full = |store: &usize| cluster.get_status(*store).disk_error.is_some();
    assert!(GROUP.into_iter().filter(is_full).count() >= 2);
    assert!(!GROUP.into_iter().any(|store| has_damage(&cluster, store)));
    cluster.change_placement(|placement| placement.pinned.clear());
    cluster.run_for(10 * SECOND);
    cluster.assert_replicas_converge();
    cluster.start_generation(cluster.complete);
    cluster.complete_snapshots(3);
}

#[test]
fn a_store_keeps_the_shards_of_an_exchanged_volume_until_their_group_has_a_quorum() {
    let mut cluster = build_cluster_without_merges();
    (1..3).for_each(|store| cluster.kill_store(store));
    let exchange_volumes = |cluster: &mut Cluster| {
        cluster.disks.swap(0, 3);
        [0, 3].into_iter().for_each(|store| cluster.start_store(store));
    };
    exchange_volumes(&mut cluster);
    cluster.disks[3].set_capacity(SHARED_RESERVE_BYTES);
    cluster.run_for(700 * SECOND);
    assert!(cluster.can_restore(&[3], cluster.complete));
    cluster.start_store(1);
    cluster.run_for(5 * SECOND);
    assert!(!cluster.can_restore(&[3], cluster.complete));
}

#[test]
fn blocks_behind_a_damaged_frame_count_toward_no_status_or_acknowledgement_but_are_served() {
    let mut cluster = build_cluster_without_merges();
    (1..3).for_each(|store| cluster.kill_store(store));
    // Compaction cannot move the blocks.
    cluster.hung_jobs = Some((0, worldcut_protocol::node::JobClass::Background));
    let name = cluster.list_file_names(0).into_iter().find(|name| name.ends_with(".bulk"));
    cluster.disks[0].corrupt_byte(&name.unwrap(), 0);
    cluster.run_for(5 * SECOND);
    assert_eq!(get_newest_epoch(&cluster, 0), None);
    assert!(cluster.get_status(0).replicas[&0].has_unverified_data);
    assert_eq!(count_acknowledgements(&mut cluster, &[0]), 0);
    assert!(cluster.can_restore(&[0], cluster.complete));
    cluster.hung_jobs = None;
    cluster.run_for(2 * SECOND);
    assert_eq!(get_newest_epoch(&cluster, 0), Some(cluster.complete));
    assert_store_resumes(&mut cluster);
}

#[test]
fn repaired_blocks_count_only_once_they_have_been_read_back() {
    let mut cluster = build_cluster(1, 5);
    cluster.disks[3].set_unreadable(".bulk", 0..u64::MAX);
    cluster.change_placement(|placement| placement.groups[0].stores.push(get_store_id(3)));
    for _ in 0..500 {
        cluster.run_for(SECOND / 100);
        assert_eq!(get_newest_epoch(&cluster, 3).unwrap_or(0), 0);
    }
    cluster.disks[3].set_unreadable("", 0..0);
    cluster.assert_replicas_converge();
}

/// Returns a cluster whose leader sends no proof, and the name of a file that store 0 has repaired.
fn build_cluster_with_repaired_file() -> (Cluster, String) {
    let mut cluster = build_cluster_without_merges();
    cluster.is_proof_sent = false;
    let name = corrupt_layer(&cluster, 0, 5);
    cluster.run_for(10 * SECOND);
    cluster.assert_replicas_converge();
    (cluster, name)
}

#[test]
fn a_repaired_file_is_deleted_after_no_timeout_and_only_with_a_proof_that_covers_it() {
    let edits: [fn(&mut DeletionProof); 6] = [
        |proof| proof.incarnation ^= 1,
        |proof| proof.request_time -= SECOND / 1000,
        |proof| proof.placement.1 += 1,
        |proof| proof.groups = [1].into(),
        |proof| (proof.groups, proof.last_unproven_pins) = ([].into(), [(0, proof.epoch)].into()),
        |proof| proof.has_open_epochs = true,
    ];
    let (mut cluster, name) = build_cluster_with_repaired_file();
    cluster.run_for(700 * SECOND);
    for (index, edit) in edits.into_iter().enumerate() {
        let mut proof = cluster.build_proof(0).unwrap();
        edit(&mut proof);
        cluster.post_message(0, Message::DeletionProof(proof));
        cluster.run_for(2 * SECOND);
        assert!(has_file(&cluster, 0, &name), "index = {index}");
    }
    cluster.post_message(0, Message::DeletionProof(cluster.build_proof(0).unwrap()));
    cluster.run_for(2 * SECOND);
    assert!(!has_file(&cluster, 0, &name) && !has_damage(&cluster, 0));
}

#[test]
fn a_proof_that_was_requested_before_a_failed_read_deletes_nothing() {
    let (mut cluster, _) = build_cluster_with_repaired_file();
    let delayed_proof = cluster.build_proof(0).unwrap();
    let name = corrupt_layer(&cluster, 0, 9);
    cluster.run_for(10 * SECOND);
    cluster.assert_replicas_converge();
    cluster.post_message(0, Message::DeletionProof(delayed_proof));
    cluster.run_for(2 * SECOND);
    assert!(has_file(&cluster, 0, &name));
}

#[test]
fn misread_files_without_sync_markers_stay_on_a_full_disk_and_are_later_served() {
    for (first_index, value) in (0..12).flat_map(|index| [(index, 0), (index, 0x55)]) {
        let mut cluster = build_cluster_with_last_copy();
        cluster.start_generation(cluster.complete);
        let mut names = cluster.list_file_names(0);
        for name in names.iter().filter(|name| name.ends_with(".synced")) {
            cluster.disks[0].remove_file(name).unwrap();
        }
        names.retain(|name| parse_file_name(name).is_some());
        cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES);
        cluster.disks[0].set_misreads(first_index..u64::MAX, value);
        cluster.start_store(0);
        cluster.run_for(60 * SECOND);
        assert!(names.iter().all(|name| has_file(&cluster, 0, name)), "{first_index}, {value}");
        cluster.disks[0].set_misreads(0..0, 0);
        cluster.disks[0].set_capacity(1 << 30);
        assert_store_resumes(&mut cluster);
    }
}

/// Each disk has the space for deltas, but not for a second copy of its bases.
#[test]
#[should_panic(expected = "saving stops although every block is readable")]
fn known_issue_two_stores_that_cannot_move_the_blocks_behind_a_damaged_frame_keep_saving() {
    let mut cluster = Cluster::new(1);
    (cluster.settings.segment_bytes, cluster.max_row_bytes) = (64 << 20, 50_000);
    GROUP.into_iter().for_each(|store| cluster.start_store(store));
    cluster.complete_snapshots(1);
    cluster.max_row_bytes = 10;
    cluster.run_for(2 * SECOND);
    for disk in &cluster.disks[..2] {
        disk.set_capacity(SHARED_RESERVE_BYTES + disk.get_used_bytes() * 3 / 2);
    }
    cluster.complete_snapshots(1);
    for store in 0..2 {
        let name = cluster.list_file_names(store).into_iter().find(|name| name.ends_with(".bulk"));
        cluster.disks[store].corrupt_byte(&name.unwrap(), 0);
    }
    cluster.run_for(20 * SECOND);
    assert!(cluster.can_restore(&[0], cluster.complete));
    let replica_count = count_acknowledgements(&mut cluster, &GROUP);
    assert!(replica_count >= 2, "saving stops although every block is readable");
}
