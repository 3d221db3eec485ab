//! Prewritten logs: their syncs, their reuse, and how a scan tells a lost frame from a torn one.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::disk::{Disk, MemoryDisk};

use super::SECOND;
use super::cluster::{Cluster, STORE_COUNT, get_store_id};
use super::read_errors::{edit_file, has_scanned_corruption};
use crate::file::File;
use crate::frame::{Frame, has_magic};
use crate::space::SHARED_RESERVE_BYTES;
use crate::startup_scan::StartupScan;

fn run_snapshots(cluster: &mut Cluster, duration: Duration) {
    let end = cluster.now + duration;
    while cluster.now < end {
        cluster.complete_snapshot(false);
        cluster.run_for(SECOND / 50);
    }
}

/// Store 2 is no replica, so store 0 has every complete snapshot.
fn build_idle_cluster(seed: u64, shard_count: usize) -> Cluster {
    let mut cluster = Cluster::with_shard_count(seed, shard_count);
    cluster.change_placement(|placement| placement.groups[0].stores.truncate(2));
    (cluster.settings.segment_bytes, cluster.settings.segment_age_ms) = (4 << 20, 2_000);
    (0..STORE_COUNT).for_each(|store| cluster.start_store(store));
    cluster
}

/// Returns the newest log of `disk` if it is prewritten and not closed, and its frames' ends.
fn find_open_log(disk: &Arc<MemoryDisk>) -> Option<(Arc<File>, Vec<u64>)> {
    let files = StartupScan::read(disk.clone()).unwrap().files;
    let file = files.list_files().rfind(|it| it.name.ends_with(".log"))?.clone();
    let (capacity, mut ends) = (file.layout.get()?.capacity, vec![0]);
    while let Ok(frame) = Frame::read(&file, ends[ends.len() - 1], capacity) {
        ends.push(Some(frame.end).filter(|_| !frame.is_closing)?);
    }
    Some((file, ends))
}

/// A cluster whose store 0 has acknowledged a frame of a prewritten log.
struct LastFrame {
    cluster: Cluster,
    name: String,
    /// The frame's bytes without its padding.
    offsets: Range<usize>,
    /// The disk before that frame.
    old_disk: MemoryDisk,
}

impl LastFrame {
    /// After 3 s the log overwrites filler, and after 15 s an emptied log.
    fn write(shard_count: usize, duration: Duration) -> Self {
        let mut cluster = build_idle_cluster(1, shard_count);
        cluster.max_row_bytes = 2_000 / shard_count;
        run_snapshots(&mut cluster, duration);
        for _ in 0..100 {
            let old_disk = MemoryDisk::clone(&cluster.disks[0]);
            run_snapshots(&mut cluster, SECOND / 1000);
            let Some((file, ends)) = find_open_log(&cluster.disks[0]) else { continue };
            let [_, _, _, .., start, end] = ends[..] else { continue };
            let (offset, entry) = Frame::read(&file, start, end).unwrap().entries.pop().unwrap();
            let offsets = start as usize..offset as usize + entry.length as usize;
            if offsets.len() > 1_536 {
                return Self { cluster, name: file.name.clone(), offsets, old_disk };
            }
        }
        panic!("store 0 has no prewritten log");
    }

    fn list_cases() -> [Self; 3] {
        // The directory of 60 shards spans two sectors.
        [(2, 3), (2, 15), (60, 8)].map(|(count, seconds)| Self::write(count, seconds * SECOND))
    }

    fn read_frame(&self) -> Vec<u8> {
        let length = self.offsets.len().next_multiple_of(4096);
        self.cluster.disks[0].read_at(&self.name, self.offsets.start as u64, length).unwrap()
    }
}

#[test]
fn a_frame_of_a_busy_log_takes_one_sync() {
    let LastFrame { mut cluster, .. } = LastFrame::write(2, 3 * SECOND);
    let sync_counts = Vec::from_iter((0..21).map(|_| {
        let old_count = cluster.disks[0].get_sync_count();
        run_snapshots(&mut cluster, SECOND / 1000);
        cluster.disks[0].get_sync_count() - old_count
    }));
    // Compaction and the next spare add syncs to some.
    assert!(sync_counts.iter().filter(|count| **count == 1).count() > 10, "{sync_counts:?}");
}

#[test]
fn each_flipped_bit_in_the_last_frame_of_a_prewritten_log_is_reported() {
    for LastFrame { cluster, name, offsets, .. } in LastFrame::list_cases() {
        let disk = &cluster.disks[0];
        assert!(!has_scanned_corruption(MemoryDisk::clone(disk)));
        let header_offsets = offsets.start..offsets.start + 40;
        for offset in header_offsets.chain(offsets.clone().step_by(offsets.len() / 100)) {
            let disk = MemoryDisk::clone(disk);
            disk.corrupt_byte(&name, offset as u64);
            assert!(has_scanned_corruption(disk), "offset {offset} of {offsets:?}");
        }
    }
}

#[test]
fn an_erased_or_truncated_last_frame_of_a_prewritten_log_is_reported_and_repaired() {
    type Edit = fn(&mut Vec<u8>, Range<usize>);
    let edits: [Edit; 8] = [
        |bytes, frame| bytes[frame.start..].fill(0),
        |bytes, frame| bytes[frame.start..].fill(0x55),
        |bytes, frame| bytes[frame].fill(0),
        |bytes, frame| bytes[frame.start..][..512].fill(0xff),
        |bytes, frame| bytes[frame.start + 512..][..512].fill(0),
        |bytes, frame| bytes.truncate(frame.start),
        |bytes, frame| bytes.truncate(frame.end - 1),
        |bytes, _| bytes.fill(0),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        for (seconds, has_marker) in [(3, false), (15, true)] {
            let LastFrame { mut cluster, name, offsets, .. } =
                LastFrame::write(2, seconds * SECOND);
            cluster.disks[0].lose_power();
            if !has_marker {
                cluster.disks[0].remove_file(&format!("{name}.synced")).unwrap();
            }
            edit_file(&cluster, &name, |bytes| edit(bytes, offsets));
            (0..3).for_each(|store| cluster.start_store(store));
            assert!(cluster.get_status(0).read_error.is_some(), "edit {index}, {seconds} s");
            cluster.run_for(15 * SECOND);
            cluster.assert_replicas_converge();
            assert_eq!(cluster.get_status(0).read_error, None, "edit {index}, {seconds} s");
        }
    }
}

#[test]
fn no_subset_of_the_sectors_of_an_interrupted_overwrite_is_reported() {
    for case in LastFrame::list_cases() {
        let (frame, start) = (case.read_frame(), case.offsets.start as u64);
        for mask in 0..128_u64 {
            let disk = case.old_disk.clone();
            for (index, sector) in (0..).zip(frame.chunks(512)) {
                if mask >> (index % 7) & 1 == 1 {
                    disk.overwrite(&case.name, start + 512 * index, &[sector]).unwrap();
                }
            }
            assert!(!has_scanned_corruption(disk), "mask = {mask:#b}");
        }
    }
}

#[test]
fn a_lost_write_before_the_last_frame_of_a_prewritten_log_is_reported() {
    let mut case = LastFrame::write(2, 15 * SECOND);
    let (start, name) = (case.offsets.start as u64, &case.name);
    let old_bytes = case.old_disk.read_at(name, start, case.read_frame().len()).unwrap();
    run_snapshots(&mut case.cluster, SECOND / 1000);
    case.cluster.disks[0].overwrite(name, start, &[&old_bytes]).unwrap();
    assert!(has_scanned_corruption(MemoryDisk::clone(&case.cluster.disks[0])));
}

#[test]
fn a_missing_prewritten_log_is_reported() {
    let LastFrame { cluster, name, .. } = LastFrame::write(2, 3 * SECOND);
    cluster.disks[0].lose_power();
    cluster.disks[0].remove_file(&name).unwrap();
    assert!(has_scanned_corruption(MemoryDisk::clone(&cluster.disks[0])));
}

#[test]
fn acknowledged_overwrites_survive_a_power_loss_unless_the_sync_is_skipped() {
    let survives_power_loss = |seed: u64, defects| {
        let mut cluster = build_idle_cluster(seed, 2);
        cluster.defects = defects;
        cluster.start_store(0);
        run_snapshots(&mut cluster, 4 * SECOND + seed as u32 * SECOND / 3);
        cluster.kill_store(1);
        cluster.disks[0].lose_power();
        cluster.start_store(0);
        cluster.get_status(0).read_error.is_none() && cluster.can_restore(&[0], cluster.complete)
    };
    assert!((0..20).all(|seed| survives_power_loss(seed, Defects::default())));
    assert!(!(0..20).all(|seed| survives_power_loss(seed, Defects(Some(Defect::SkipFsync)))));
}

#[test]
fn no_write_error_or_power_loss_of_a_busy_log_is_reported_as_a_loss() {
    for seed in 0..40 {
        let mut cluster = build_idle_cluster(seed, 2);
        cluster.change_placement(|placement| placement.groups[0].stores.push(get_store_id(2)));
        run_snapshots(&mut cluster, 2 * SECOND + seed as u32 * SECOND / 5);
        cluster.disks[0].set_error_probability(0.05);
        run_snapshots(&mut cluster, SECOND);
        cluster.disks[0].set_error_probability(0.0);
        cluster.disks[0].lose_power();
        cluster.start_store(0);
        assert_eq!(cluster.get_status(0).read_error, None, "seed {seed}");
        cluster.assert_replicas_converge();
    }
}

#[test]
fn the_frames_of_an_overwritten_log_are_not_indexed() {
    let mut cluster = LastFrame::write(2, 15 * SECOND).cluster;
    let mut old_frame_count = 0;
    for _ in 0..30 {
        run_snapshots(&mut cluster, SECOND / 1000);
        let Some((file, ends)) = find_open_log(&cluster.disks[0]) else { continue };
        old_frame_count += usize::from(has_magic(&file.read_at(ends[ends.len() - 1], 8).unwrap()));
        let index = StartupScan::read(cluster.disks[0].clone()).unwrap().index;
        let mut blocks = index.list_blocks().filter(|block| block.file.name == file.name);
        assert!(blocks.all(|block| block.entry.key.id.to + ends.len() as u64 > cluster.complete));
    }
    assert!(old_frame_count > 5, "old_frame_count = {old_frame_count}");
}

#[test]
fn emptied_logs_are_reused_so_filler_is_not_written_for_good() {
    let [appended_bytes, prewritten_bytes] = [false, true].map(|is_prewritten| {
        let mut cluster = build_idle_cluster(1, 2);
        (cluster.settings.prewrite_logs, cluster.max_row_bytes) = (is_prewritten, 2_000);
        cluster.start_store(0);
        run_snapshots(&mut cluster, 12 * SECOND);
        let old_bytes = cluster.get_status(0).written_bytes;
        while cluster.now < 42 * SECOND {
            run_snapshots(&mut cluster, SECOND / 1000);
            assert!(!cluster.get_status(0).replicas[&0].has_unverified_data, "a read has failed");
        }
        let has_spare = cluster.list_file_names(0).iter().any(|name| name.ends_with(".spare"));
        assert_eq!(has_spare || find_open_log(&cluster.disks[0]).is_some(), is_prewritten);
        cluster.get_status(0).written_bytes - old_bytes
    });
    assert!(prewritten_bytes < appended_bytes * 115 / 100, "{prewritten_bytes}, {appended_bytes}");
}

#[test]
fn a_log_of_large_frames_is_prewritten_without_any_filler() {
    let mut cluster = build_idle_cluster(1, 2);
    (cluster.settings.segment_bytes, cluster.max_row_bytes) = (64 << 20, 20_000);
    cluster.start_store(0);
    let mut prewritten_count = 0;
    for _ in 0..60 {
        run_snapshots(&mut cluster, SECOND / 4);
        cluster.snapshots.retain(|epoch, _| *epoch == cluster.complete);
        prewritten_count += usize::from(find_open_log(&cluster.disks[0]).is_some());
        for (name, length) in cluster.disks[0].list_files().unwrap() {
            if name.ends_with(".spare") && length > 0 {
                assert!(has_magic(&cluster.disks[0].read_at(&name, 0, 8).unwrap()));
            }
        }
    }
    assert!(prewritten_count > 30, "prewritten_count = {prewritten_count}");
}

#[test]
fn spares_are_removed_when_space_is_low_or_the_world_is_idle_and_at_a_start() {
    let events: [fn(&mut Cluster); 3] = [
        |cluster| {
            let disk = &cluster.disks[0];
            disk.set_capacity(SHARED_RESERVE_BYTES + disk.get_used_bytes() * 9 / 8);
            run_snapshots(cluster, SECOND);
        },
        |cluster| cluster.run_for(8 * SECOND),
        |cluster| {
            cluster.start_store(0);
            cluster.run_for(SECOND);
        },
    ];
    for (index, run_event) in events.into_iter().enumerate() {
        let mut cluster = build_idle_cluster(1, 2);
        let has_spare =
            |it: &Cluster| it.list_file_names(0).iter().any(|it| it.ends_with(".spare"));
        while !has_spare(&cluster) {
            assert!(cluster.now < 10 * SECOND, "store 0 has no spare");
            run_snapshots(&mut cluster, SECOND / 50);
        }
        run_event(&mut cluster);
        assert!(!has_spare(&cluster), "event {index}");
    }
}
