//! A read that fails proves neither that data is missing nor that it is corrupt.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use worldcut_protocol::disk::{Disk, MemoryDisk};
use worldcut_protocol::lineage::HistoryId;

use super::cluster::{Cluster, get_store_id};
use super::{SECOND, build_cluster};
use crate::file::{File, FileKind, FileTable};
use crate::frame::write_frame;
use crate::record_retry::ADOPTION_DELAY;
use crate::space::SHARED_RESERVE_BYTES;
use crate::startup_scan::StartupScan;

const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// Returns a cluster in which only store 0 has the data, with its deltas in one unclosed log.
pub(super) fn build_cluster_with_last_copy() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.settings.segment_bytes = 1 << 20;
    cluster.start_store(0);
    cluster.kill_store(2);
    cluster.complete_snapshots(6);
    (0..2).for_each(|store| cluster.kill_store(store));
    cluster
}

fn restart_with_read_errors(cluster: &mut Cluster, suffix: &str, offsets: Range<u64>) {
    cluster.disks[0].set_unreadable(suffix, offsets);
    cluster.start_store(0);
}

pub(super) fn assert_store_resumes(cluster: &mut Cluster) {
    cluster.disks[0].set_unreadable("", 0..0);
    cluster.run_for(10 * SECOND);
    assert!(cluster.can_restore(&[0], cluster.complete), "the store does not resume");
    assert_eq!(cluster.get_status(0).read_error, None);
    cluster.disks[0].lose_power();
    cluster.start_store(0);
    assert!(cluster.can_restore(&[0], cluster.complete));
}

#[test]
fn a_store_reports_keeps_and_later_serves_whichever_part_of_a_log_it_could_not_read() {
    for sixteenth in 0..=16 {
        let mut cluster = build_cluster_with_last_copy();
        let files = cluster.disks[0].list_files().unwrap();
        let (name, length) = files.iter().rfind(|(name, _)| name.ends_with(".log")).unwrap();
        let start = (length - 1) * sixteenth / 16;
        restart_with_read_errors(&mut cluster, name, start..*length);
        cluster.run_for(20 * SECOND);
        assert!(cluster.list_file_names(0).contains(name), "offset {start}");
        assert!(cluster.get_status(0).read_error.is_some_and(|error| error.contains(name)));
        assert_store_resumes(&mut cluster);
    }
}

#[test]
fn no_single_read_of_wrong_bytes_changes_what_a_store_reports_at_its_start() {
    let mut cluster = build_cluster_with_last_copy();
    let intact_disk = MemoryDisk::clone(&cluster.disks[0]);
    let mut start_with_misreads = |indices, value| {
        cluster.disks[0] = Arc::new(intact_disk.clone());
        cluster.disks[0].set_misreads(indices, value);
        cluster.start_store(0);
        let status = cluster.get_status(0);
        let report = (status.newest_known, status.inventory, status.read_error);
        (!cluster.disks[0].has_pending_misreads()).then_some(report)
    };
    let expected = start_with_misreads(0..0, 0).unwrap();
    assert!(expected.1.as_ref().is_some_and(|inventory| !inventory.epochs.is_empty()));
    for (index, value) in (0..).flat_map(|index| [(index, 0), (index, 0x55)]) {
        let Some(actual) = start_with_misreads(index..index + 1, value) else { break };
        assert!(actual == expected, "index = {index}, value = {value}: {:?}", actual.2);
    }
}

#[test]
fn a_store_serves_the_files_that_returned_wrong_bytes_for_seconds_after_its_start() {
    for (first_index, value) in [(0, 0), (0, 0x55), (5, 0), (12, 0x55)] {
        let mut cluster = build_cluster_with_last_copy();
        cluster.disks[0].set_misreads(first_index..u64::MAX, value);
        cluster.start_store(0);
        cluster.run_for(5 * SECOND);
        cluster.disks[0].set_misreads(0..0, 0);
        assert_store_resumes(&mut cluster);
    }
}

#[test]
fn a_listed_file_whose_reads_fail_with_enoent_is_reported_and_later_served() {
    let mut cluster = build_cluster_with_last_copy();
    cluster.disks[0].set_read_error_kind(std::io::ErrorKind::NotFound);
    restart_with_read_errors(&mut cluster, ".bulk", WHOLE_FILE);
    cluster.run_for(5 * SECOND);
    let read_error = cluster.get_status(0).read_error;
    assert!(read_error.as_ref().is_some_and(|it| it.contains("cannot read")), "{read_error:?}");
    assert_store_resumes(&mut cluster);
}

#[test]
fn pins_that_were_damaged_at_the_start_are_read_again() {
    let mut cluster = build_cluster_with_last_copy();
    cluster.is_placement_sent = false;
    cluster.disks[0].corrupt_byte("pins", 20);
    cluster.start_store(0);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_status(0).read_error.as_deref(), Some("pins is damaged or missing"));
    // This flips the bit back.
    cluster.disks[0].corrupt_byte("pins", 20);
    assert_store_resumes(&mut cluster);
}

#[test]
fn one_read_of_wrong_bytes_fails_no_fetch() {
    let mut cluster = build_cluster_with_last_copy();
    cluster.settings.scrub_period_ms = 600_000;
    cluster.start_store(0);
    cluster.run_for(20 * SECOND);
    cluster.disks[0].set_misreads(0..1, 0x55);
    assert!(cluster.can_restore(&[0], cluster.complete));
    assert!(!cluster.disks[0].has_pending_misreads());
    assert_eq!(cluster.get_status(0).corrupt_block_count, 0);
}

#[test]
fn a_retiring_store_keeps_its_unread_files_without_a_time_limit() {
    let mut cluster = build_cluster_with_last_copy();
    cluster.change_placement(|placement| {
        placement.groups[0].stores[0] = get_store_id(3);
        placement.groups[0].retiring = vec![get_store_id(0)];
    });
    cluster.kill_store(3);
    restart_with_read_errors(&mut cluster, ".bulk", WHOLE_FILE);
    cluster.run_for(605 * SECOND);
    assert_store_resumes(&mut cluster);
}

#[test]
fn a_retiring_store_keeps_a_block_whose_read_fails_and_stays_a_possible_source() {
    let mut cluster = build_cluster_with_last_copy();
    let pin = cluster.pin_snapshot();
    cluster.change_placement(|placement| {
        placement.groups[0].stores = vec![get_store_id(2), get_store_id(3)];
        placement.groups[0].retiring = vec![get_store_id(0)];
    });
    cluster.start_store(0);
    cluster.disks[0].set_unreadable(".bulk", WHOLE_FILE);
    cluster.start_store(2);
    cluster.complete_snapshot(true);
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_status(0).read_error.is_some());
    let sources = cluster.get_status(3).replicas[&0].silent_sources.clone().unwrap();
    assert!(sources.contains(&get_store_id(0)), "{sources:?}");
    cluster.disks[0].set_unreadable("", 0..0);
    cluster.assert_replicas_converge();
    assert!(cluster.can_restore(&[3], pin));
}

#[test]
fn a_file_that_stays_unreadable_is_repaired_and_removed_with_a_proof() {
    let mut cluster = build_cluster(1, 5);
    cluster.is_proof_sent = false;
    let name = cluster.list_file_names(0).into_iter().find(|it| it.ends_with(".bulk")).unwrap();
    restart_with_read_errors(&mut cluster, &name, WHOLE_FILE);
    cluster.assert_replicas_converge();
    cluster.run_for(605 * SECOND);
    assert!(cluster.list_file_names(0).contains(&name));
    cluster.is_proof_sent = true;
    cluster.run_for(2 * SECOND);
    assert!(!cluster.list_file_names(0).contains(&name));
    assert_eq!(cluster.get_status(0).read_error, None);
}

#[test]
fn unreadable_pins_are_not_replaced_before_they_have_been_read() {
    let mut cluster = build_cluster(1, 5);
    cluster.pin_snapshot();
    cluster.run_for(SECOND);
    let expected = cluster.placement.get_pins();
    restart_with_read_errors(&mut cluster, "pins", WHOLE_FILE);
    cluster.placement.pinned.clear();
    cluster.placement.version -= 1;
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_status(0).read_error.is_some_and(|error| error.contains("pins")));
    assert_store_resumes(&mut cluster);
    cluster.start_store(0);
    assert_eq!(cluster.get_status(0).inventory.unwrap().catalog_copy.pins, expected);
}

#[test]
fn a_store_with_a_bad_sector_joins_a_new_history_after_a_delay() {
    for suffix in ["pins", "1.bulk"] {
        let mut cluster = build_cluster(1, 5);
        restart_with_read_errors(&mut cluster, suffix, WHOLE_FILE);
        cluster.start_history(HistoryId(1));
        cluster.run_for(ADOPTION_DELAY - SECOND);
        assert_eq!(cluster.get_status(0).placement_version, 0, "{suffix}");
        cluster.run_for(2 * SECOND);
        cluster.assert_replicas_converge();
    }
}

#[test]
fn a_corrupt_frame_is_reported_and_a_torn_one_is_not() {
    let mut cluster = build_cluster_with_last_copy();
    let name = cluster.list_file_names(0).into_iter().rfind(|it| it.ends_with(".log")).unwrap();
    cluster.disks[0].append(&name, &[&[7; 40]]).unwrap();
    assert!(!has_scanned_corruption(MemoryDisk::clone(&cluster.disks[0])));
    cluster.disks[0].corrupt_byte(&name, 0);
    (0..3).for_each(|store| cluster.start_store(store));
    assert_eq!(cluster.get_status(0).read_error, Some(format!("{name} is corrupt")));
    cluster.assert_replicas_converge();
    assert_eq!(cluster.get_status(0).read_error, None);
}

/// Returns a cluster in a rollback whose base is only on store 0, in several logs on a full disk.
fn build_cluster_with_last_copy_on_full_disk() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.settings.merge_delay_ms = 600_000;
    cluster.start_store(0);
    cluster.kill_store(2);
    for _ in 0..3 {
        cluster.complete_snapshots(3);
        cluster.run_for(2 * SECOND);
    }
    cluster.kill_store(1);
    cluster.start_generation(cluster.complete);
    cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES);
    cluster
}

#[test]
fn a_store_that_is_low_on_space_keeps_the_layers_that_follow_an_unread_one() {
    let mut cluster = build_cluster_with_last_copy_on_full_disk();
    let names = cluster.list_file_names(0);
    let first_log = names.iter().find(|name| name.ends_with(".log")).unwrap();
    restart_with_read_errors(&mut cluster, first_log, WHOLE_FILE);
    cluster.run_for(10 * SECOND);
    assert_store_resumes(&mut cluster);
}

#[test]
fn a_store_that_is_low_on_space_keeps_its_layers_however_long_it_misreads_from_its_start() {
    let mut cluster = build_cluster_with_last_copy_on_full_disk();
    let names = cluster.list_file_names(0);
    let first_log = names.iter().find(|name| name.ends_with(".log")).unwrap();
    cluster.disks[0].corrupt_byte(first_log, 0);
    cluster.start_store(0);
    cluster.run_for(120 * SECOND);
    // This flips the bit back.
    cluster.disks[0].corrupt_byte(first_log, 0);
    assert_store_resumes(&mut cluster);
}

#[test]
fn a_running_store_that_is_low_on_space_keeps_the_layers_that_follow_a_misread_one() {
    let mut cluster = build_cluster_with_last_copy_on_full_disk();
    let files = cluster.disks[0].list_files().unwrap();
    let (name, length) = files.iter().find(|(name, _)| name.ends_with(".log")).unwrap();
    (0..*length).for_each(|offset| cluster.disks[0].corrupt_byte(name, offset));
    assert!(!cluster.can_restore(&[0], cluster.complete));
    cluster.run_for(60 * SECOND);
    // This flips the bits back.
    (0..*length).for_each(|offset| cluster.disks[0].corrupt_byte(name, offset));
    assert_store_resumes(&mut cluster);
}

/// Returns the name of store 0's newest log, and the offsets of a frame that is then added to it.
fn write_last_frame(cluster: &mut Cluster) -> (String, Range<u64>) {
    let find_log = |cluster: &Cluster| {
        let files = cluster.disks[0].list_files().unwrap();
        files.into_iter().rfind(|(name, _)| name.ends_with(".log")).unwrap()
    };
    cluster.settings.segment_bytes = 1 << 20;
    cluster.settings.segment_age_ms = 60_000;
    cluster.disks[0].set_sector_bytes(512);
    cluster.start_store(0);
    cluster.kill_store(2);
    cluster.complete_snapshots(3);
    let (name, start) = find_log(cluster);
    cluster.complete_snapshots(1);
    (name, start..find_log(cluster).1)
}

pub(super) fn has_scanned_corruption(disk: MemoryDisk) -> bool {
    let scan = StartupScan::read(Arc::new(disk)).unwrap();
    scan.damage.describe_loss(&Default::default(), 0).is_some()
}

#[test]
fn a_corrupt_last_frame_of_an_unclosed_file_is_reported() {
    let mut cluster = Cluster::new(1);
    let (name, offsets) = write_last_frame(&mut cluster);
    let intact_disk = MemoryDisk::clone(&cluster.disks[0]);
    for offset in offsets {
        cluster.disks[0] = Arc::new(intact_disk.clone());
        cluster.disks[0].corrupt_byte(&name, offset);
        cluster.start_store(0);
        let read_error = cluster.get_status(0).read_error;
        assert!(read_error.is_some(), "the store reports no loss at offset {offset}");
    }
}

#[test]
fn no_power_loss_during_a_write_is_reported_as_corruption() {
    let mut cluster = Cluster::new(1);
    cluster.max_row_bytes = 1_000;
    let (name, offsets) = write_last_frame(&mut cluster);
    let bytes = cluster.disks[0].read_at(&name, 0, offsets.end as usize).unwrap();
    let (synced, unsynced) = bytes.split_at(offsets.start as usize);
    let files = BTreeMap::from_iter(cluster.disks[0].list_files().unwrap());
    let marker = vec![0; files[&format!("{name}.synced")] as usize - 1];
    for seed in 0..2_000 {
        let disk = MemoryDisk::new(seed);
        disk.set_sector_bytes(512);
        disk.append(&name, &[synced]).unwrap();
        let marker_name = format!("{name}.synced");
        disk.append(&marker_name, &[&marker]).and_then(|()| disk.sync_file(&marker_name)).unwrap();
        disk.sync_file(&name).and_then(|()| disk.sync_directory()).unwrap();
        disk.append(&name, &[unsynced]).unwrap();
        disk.lose_power();
        assert!(!has_scanned_corruption(disk), "seed {seed}");
    }
}

/// Replaces the contents of store 0's file `name` with what `edit` makes of them.
pub(super) fn edit_file(cluster: &Cluster, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let disk = &cluster.disks[0];
    let (_, length) = disk.list_files().unwrap().into_iter().find(|file| file.0 == name).unwrap();
    let mut bytes = disk.read_at(name, 0, length as usize).unwrap();
    edit(&mut bytes);
    disk.remove_file(name).and_then(|()| disk.append(name, &[&bytes])).unwrap();
}

/// A power loss during the write can leave the same bytes in the file.
#[test]
fn a_last_frame_whose_sectors_were_erased_is_reported() {
    let edits: [fn(&mut Vec<u8>, usize); 6] = [
        |bytes, start| bytes[start..].fill(0),
        |bytes, start| bytes[start..].fill(0x55),
        |bytes, start| bytes[(start + 512).next_multiple_of(512)..][..512].fill(0),
        |bytes, start| bytes.truncate(start),
        |bytes, _| bytes.truncate(bytes.len() - 1),
        |bytes, _| bytes.fill(0),
    ];
    // Without a marker, a file that ends between two frames is that of an old disk.
    let cases = (0..6).map(|index| (index, true)).chain([0, 1, 2, 4, 5].map(|it| (it, false)));
    for (index, has_marker) in cases {
        let (mut cluster, edit) = (Cluster::new(1), edits[index]);
        cluster.max_row_bytes = 1_000;
        let (name, offsets) = write_last_frame(&mut cluster);
        cluster.disks[0].lose_power();
        if !has_marker {
            cluster.disks[0].remove_file(&format!("{name}.synced")).unwrap();
        }
        edit_file(&cluster, &name, |bytes| edit(bytes, offsets.start as usize));
        (0..3).for_each(|store| cluster.start_store(store));
        let read_error = cluster.get_status(0).read_error;
        assert!(read_error.is_some(), "no loss after edit {index}, has_marker = {has_marker}");
        cluster.run_for(15 * SECOND);
        cluster.assert_replicas_converge();
        assert_eq!(cluster.get_status(0).read_error, None, "edit {index}");
    }
}

#[test]
fn a_power_loss_before_the_acknowledgement_of_a_write_is_no_loss() {
    let mut cluster = Cluster::new(1);
    let (name, offsets) = write_last_frame(&mut cluster);
    let length = (offsets.end - offsets.start) as usize;
    let frame = cluster.disks[0].read_at(&name, offsets.start, length).unwrap();
    let intact_disk = MemoryDisk::clone(&cluster.disks[0]);
    for length in 1..=frame.len() {
        let disk = intact_disk.clone();
        disk.append(&name, &[&frame[..length]]).unwrap();
        assert!(!has_scanned_corruption(disk), "length = {length}");
    }
}

#[test]
fn an_emptied_file_with_a_torn_write_is_removed_once_the_group_has_a_quorum() {
    let mut cluster = Cluster::new(1);
    let (name, _) = write_last_frame(&mut cluster);
    cluster.disks[0].append(&name, &[&[0; 40]]).unwrap();
    cluster.kill_store(0);
    cluster.start_store(2);
    cluster.complete_snapshots(1);
    (1..3).for_each(|store| cluster.kill_store(store));
    cluster.start_store(0);
    cluster.run_for(60 * SECOND);
    assert!(cluster.list_in_sync_groups(0).is_empty());
    assert!(cluster.list_file_names(0).contains(&name));
    (1..3).for_each(|store| cluster.start_store(store));
    cluster.run_for(5 * SECOND);
    let names = cluster.list_file_names(0);
    assert!(!names.iter().any(|other| other.starts_with(&name)), "{name} is in {names:?}");
}

#[test]
fn the_marker_of_a_file_that_was_never_durable_is_no_loss_and_is_removed() {
    let mut cluster = build_cluster(1, 5);
    let name = "0000000900.log.synced".to_owned();
    cluster.disks[0].append(&name, &[]).unwrap();
    cluster.start_store(0);
    assert_eq!(cluster.get_status(0).read_error, None);
    cluster.run_for(SECOND);
    assert!(cluster.list_file_names(0).contains(&name));
    // The second start finds a file with a higher number.
    cluster.start_store(0);
    assert_eq!(cluster.get_status(0).read_error, None);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status(0).read_error, None);
    assert!(!cluster.list_file_names(0).contains(&name));
}

#[test]
fn the_name_of_a_missing_file_with_an_empty_marker_is_not_reused_after_two_starts() {
    let mut cluster = build_cluster(1, 5);
    let name = "0000000900.log.synced".to_owned();
    cluster.disks[0].append(&name, &[]).unwrap();
    // The first start can create no file with a higher number.
    cluster.disks[0].set_quota(Some(cluster.disks[0].get_used_bytes()));
    cluster.start_store(0);
    cluster.run_for(SECOND);
    let mut names = cluster.list_file_names(0);
    assert!(names.contains(&name), "the marker is not in {names:?}");
    names.retain(|other| *other != name);
    let parse_number = |name: &String| name.split('.').next()?.parse::<u64>().ok();
    assert!(names.iter().filter_map(parse_number).all(|number| number < 900), "{names:?}");
    let scan = StartupScan::read(cluster.disks[0].clone()).unwrap();
    assert!(scan.files.get_last_number() >= 900);
}

#[test]
fn a_missing_file_whose_marker_remains_is_reported() {
    let mut cluster = Cluster::new(1);
    let (name, _) = write_last_frame(&mut cluster);
    cluster.disks[0].remove_file(&name).unwrap();
    (0..3).for_each(|store| cluster.start_store(store));
    assert!(cluster.get_status(0).read_error.is_some(), "the store reports no loss");
    cluster.run_for(15 * SECOND);
    cluster.assert_replicas_converge();
    assert_eq!(cluster.get_status(0).read_error, None);
    assert!(!cluster.list_file_names(0).contains(&format!("{name}.synced")));
}

#[test]
fn a_removal_that_fails_before_a_power_loss_leaves_no_marker_without_its_file() {
    for seed in 0..200 {
        let disk = Arc::new(MemoryDisk::new(seed));
        let file = FileTable::new(disk.clone()).create_file(FileKind::Log);
        disk.append(&file.name, &[&[0]]).unwrap();
        file.mark_frame_synced(0).and_then(|()| file.finish_sync_marker()).unwrap();
        disk.set_error_probability(0.3);
        File::remove_all(vec![file.clone()]);
        disk.set_error_probability(0.0);
        disk.lose_power();
        assert_ne!(disk.list_files().unwrap(), [(file.get_sync_marker_name(), 1)], "seed {seed}");
    }
}

#[test]
fn a_file_without_a_valid_frame_is_reported_without_its_sync_marker() {
    for length in [0, 1, 5_000] {
        let disk = MemoryDisk::new(0);
        disk.append("0000000001.log", &[&vec![0; length]]).unwrap();
        assert!(has_scanned_corruption(disk), "length = {length}");
    }
}

#[test]
fn no_interrupted_first_write_or_removal_of_a_torn_file_is_reported() {
    for seed in 0..2_000 {
        let disk = Arc::new(MemoryDisk::new(seed));
        let file = FileTable::new(disk.clone()).create_file(FileKind::Log);
        disk.set_error_probability(0.2);
        if write_frame(&file, Default::default(), Vec::new(), Default::default()).is_ok() {
            _ = disk.append(&file.name, &[&[0; 40]]);
        }
        if seed % 2 == 0 {
            File::remove_all(vec![file]);
        }
        disk.set_error_probability(0.0);
        disk.lose_power();
        assert!(!has_scanned_corruption(MemoryDisk::clone(&disk)), "seed {seed}");
    }
}
