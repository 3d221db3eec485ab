//! Tests of the log's files. The simulator tests the log in a cluster.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::codec;
use worldcut_protocol::disk::{Disk, MemoryDisk};
use worldcut_protocol::ids::{Currency, Epoch, ItemId, ObjectId, ShardId};
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::protocol::session::Principal;
use worldcut_protocol::protocol::transfers::{KeyFilter, LogPosition};
use worldcut_protocol::transfers::{
    Batch, Carrier, Cause, Coverage, Entry, Key, Movement, Record, RecordId, Span,
};

use super::files::{DAY_MS, Limits, LogFiles, MAX_PAGE_READ_COUNT, compute_max_age_ms};
use super::scrub::SegmentScrub;
use super::segment::Segment;

const HISTORY: HistoryId = HistoryId(1);
const SHARD: ShardId = ShardId(0);
const UNLIMITED: Limits = Limits {
    max_bytes: u64::MAX,
    max_age_ms: u64::MAX,
    max_aged_epoch: Epoch::MAX,
    can_append: true,
};
const EPOCH_MS: u64 = 1_000;

fn build_coverage(first: Epoch, last: Epoch) -> Coverage {
    vec![Span { history: HISTORY, shard: SHARD, first, last }].into()
}

/// Returns `count` payments among `object_count` objects, of which the low ids are the busiest. One in
/// four also has an item.
fn build_batch(epoch: Epoch, count: u32, object_count: u64) -> Batch {
    let (mut random, mut entries) = (Pcg64Mcg::seed_from_u64(epoch), Vec::new());
    for index in 0..count {
        let mut draw_rank = || (object_count as f64).powf(random.random()) as u64;
        let [object, receiver] = [(); 2].map(|()| ObjectId(draw_rank() << 14));
        let (id, seq) = (RecordId { epoch, shard: SHARD, index }, random.random_range(1..100_000));
        let item = ItemId(random.random_range(0..8 * object_count));
        let record = Record {
            object,
            movement: Movement::Send {
                transfer: id,
                receiver: Some(receiver),
                carrier: Carrier::Request,
            },
            unix_time_ms: epoch * EPOCH_MS + u64::from(index) * EPOCH_MS / u64::from(count),
            handler: "Pay",
            cause: Cause::Action { actor: object, principal: Principal::Player, session: 1, seq },
            note: "",
            amounts: [(Currency::GOLD, random.random_range(1..1_000))].into_iter().collect(),
            items: (index % 4 == 0).then_some(item).into_iter().collect(),
        };
        codec::encode_into(&Entry { history: HISTORY, id, record }, &mut entries);
    }
    Batch { coverage: build_coverage(epoch, epoch), entries: entries.into() }
}

fn list_entries(bytes: &[u8]) -> Vec<Entry<'_>> {
    Entry::decode_all(bytes).map(|entry| entry.unwrap().0).collect()
}

/// Follows the replies of a query to their end, and also returns their number.
fn search_key(
    files: &LogFiles,
    disk: &MemoryDisk,
    key: Key,
    min_unix_time_ms: u64,
) -> (Batch, usize) {
    let (mut next, mut batches) = (Some(LogPosition::default()), Vec::new());
    while let Some(start) = next {
        let filter = KeyFilter { min_unix_time_ms, ..KeyFilter::new(key) };
        let excerpt = files.contents.search_key(disk, filter, start);
        next = excerpt.next;
        batches.push(excerpt.batch);
    }
    let coverage = Coverage::from_union(batches.iter().map(|batch| &batch.coverage));
    let entries = batches.iter().flat_map(|batch| &batch.entries).copied().collect();
    (Batch { coverage, entries }, batches.len())
}

/// Returns a disk with one indexed and one unindexed segment, of three epochs each.
fn write_two_segments() -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new(1));
    for epochs in [1..=3, 4..=6] {
        let mut files = LogFiles::open(disk.clone()).unwrap();
        for epoch in epochs {
            files.add_batch(&build_batch(epoch, 50, 100));
            files.save(UNLIMITED).unwrap();
        }
    }
    disk
}

#[test]
fn segments_that_are_misread_at_a_start_are_whole_once_the_disk_recovers() {
    for (first_offset, restarts) in [(0, false), (0, true), (3_000, false), (3_000, true)] {
        let disk = write_two_segments();
        disk.set_misread_bytes("", first_offset..u64::MAX);
        let mut files = LogFiles::open(disk.clone()).unwrap();
        (0..20).for_each(|_| files.save(UNLIMITED).unwrap());
        assert!(!files.contents.coverage.contains(HISTORY, SHARD, 6));
        disk.set_misread_bytes("", 0..0);
        if restarts {
            files = LogFiles::open(disk.clone()).unwrap();
        }
        files.save(UNLIMITED).unwrap();
        let batch = files.contents.read_epochs(&*disk, &build_coverage(1, 6)).batch;
        assert_eq!(list_entries(&batch.entries).len(), 300, "from offset {first_offset}");
    }
}

#[test]
fn a_torn_segment_is_indexed_or_removed_after_its_last_read() {
    let disk = write_two_segments();
    for name in ["transfers-0000000002.entries", "transfers-0000000003.entries"] {
        disk.append(name, &[&[7; 30]]).unwrap();
    }
    let mut files = LogFiles::open(disk.clone()).unwrap();
    (0..MAX_PAGE_READ_COUNT).for_each(|_| files.save(UNLIMITED).unwrap());
    assert_eq!(files.contents.coverage, build_coverage(1, 6));
    let (last_name, _) = disk.list_files().unwrap().into_iter().max().unwrap();
    assert_eq!(last_name, "transfers-0000000002.index");
}

#[test]
fn a_misread_segment_that_may_hide_a_gap_never_counts_as_torn() {
    let disk = write_two_segments();
    disk.set_misread_bytes("2.entries", 0..u64::MAX);
    let mut files = LogFiles::open(disk.clone()).unwrap();
    assert_eq!(files.contents.epoch_before_unread_part, Some(3));
    files.may_hide_gap = true;
    (0..2 * MAX_PAGE_READ_COUNT).for_each(|_| files.save(UNLIMITED).unwrap());
    disk.set_misread_bytes("", 0..0);
    files.save(UNLIMITED).unwrap();
    assert_eq!(files.contents.coverage, build_coverage(1, 6));
    assert_eq!(files.contents.epoch_before_unread_part, None);
}

#[test]
fn a_search_finds_the_entries_of_required_epochs_whatever_their_time() {
    let disk = write_two_segments();
    let files = LogFiles::open(disk.clone()).unwrap();
    let key = Key::Object(ObjectId(1 << 14));
    let filter = KeyFilter { key, min_unix_time_ms: u64::MAX, first_required_epoch: 3 };
    let actual = files.contents.search_key(&*disk, filter, LogPosition::default()).batch;
    let (expected, _) = search_key(&files, &disk, key, 3 * EPOCH_MS);
    assert!(!actual.entries.is_empty() && actual == expected);
}

#[test]
fn a_search_equals_a_scan_in_indexed_open_and_unsaved_data() {
    let (disk, mut all_entries) = (Arc::new(MemoryDisk::new(1)), Vec::new());
    let mut files = LogFiles::open(disk.clone()).unwrap();
    for epoch in 1..=40 {
        let batch = build_batch(epoch, 4_000, 30);
        all_entries.extend_from_slice(&batch.entries);
        files.add_batch(&batch);
        files.add_batch(&batch);
        if epoch % 3 == 0 {
            files.save(UNLIMITED).unwrap();
        }
        if epoch % 15 == 0 {
            files = LogFiles::open(disk.clone()).unwrap();
        }
    }
    let mut max_reply_count = 0;
    let objects = [1, 29, 31].map(|rank| Key::Object(ObjectId(rank << 14)));
    for key in objects.into_iter().chain([Key::Item(ItemId(5)), Key::Item(ItemId(1 << 14))]) {
        for min_unix_time_ms in [0, 20_500] {
            let mut expected = list_entries(&all_entries);
            expected.retain(|Entry { record, .. }| {
                record.unix_time_ms >= min_unix_time_ms && record.list_keys().any(|it| it == key)
            });
            let (batch, reply_count) = search_key(&files, &disk, key, min_unix_time_ms);
            assert!(list_entries(&batch.entries) == expected, "{key:?}");
            assert_eq!(batch.coverage, build_coverage(1, 40));
            max_reply_count = max_reply_count.max(reply_count);
        }
    }
    assert!(max_reply_count > 1);
}

#[test]
fn failed_writes_and_power_losses_leave_exactly_the_entries_that_are_claimed() {
    for seed in 0..100 {
        let (disk, mut saved_epochs) = (Arc::new(MemoryDisk::new(seed)), Coverage::default());
        let mut files = LogFiles::open(disk.clone()).unwrap();
        for epoch in 1..=12 {
            files.add_batch(&build_batch(epoch, 500, 30));
            disk.set_error_probability(0.2);
            if files.save(UNLIMITED).is_ok() {
                saved_epochs = files.contents.coverage.clone();
            }
            disk.set_error_probability(0.0);
            if epoch % 4 == 0 {
                disk.lose_power();
                files = LogFiles::open(disk.clone()).unwrap();
                assert!(saved_epochs.subtract(&files.contents.coverage).is_empty(), "seed {seed}");
            }
        }
        let has_damage = files.contents.segments.iter().any(|it| scrub_segment(it, &disk));
        assert!(!has_damage, "seed {seed}: a torn frame counts as damage");
        let Batch { coverage, entries } =
            files.contents.read_epochs(&*disk, &build_coverage(1, 12)).batch;
        assert_eq!(coverage, files.contents.coverage, "seed {seed}");
        let epochs = coverage.list_spans().flat_map(|span| span.first..=span.last);
        let expected = Vec::from_iter(epochs.flat_map(|epoch| build_batch(epoch, 500, 30).entries));
        assert!(entries == expected, "seed {seed}");
    }
}

#[test]
fn old_segments_expire_and_a_restart_remembers_that() {
    let disk = Arc::new(MemoryDisk::new(1));
    for epoch in 1..=10 {
        let mut files = LogFiles::open(disk.clone()).unwrap();
        files.add_batch(&build_batch(epoch, 10, 30));
        files.save(Limits { max_age_ms: 3 * EPOCH_MS, ..UNLIMITED }).unwrap();
    }
    let mut files = LogFiles::open(disk.clone()).unwrap();
    files.add_batch(&build_batch(2, 10, 30));
    assert_eq!(
        (files.contents.expired_epoch, &files.contents.coverage),
        (5, &build_coverage(6, 10))
    );
    assert_eq!(disk.list_files().unwrap().len(), 5 + 4 + 1);
}

/// The markers are empty, so these names are their whole stored format.
#[test]
fn the_markers_of_format_6_are_read() {
    let disk = Arc::new(MemoryDisk::new(1));
    for name in ["transfers-expired-5", "transfers-evicted-70", "transfers-evicted-900"] {
        disk.append(name, &[]).unwrap();
    }
    let mut files = LogFiles::open(disk).unwrap();
    files.start_refill(1_000, u64::MAX);
    assert_eq!((files.contents.expired_epoch, files.contents.floor_epoch), (900, 5));
}

#[test]
fn a_step_of_a_clock_expires_at_most_one_day_of_records() {
    let (disk, day_epoch_count) = (Arc::new(MemoryDisk::new(1)), DAY_MS / EPOCH_MS);
    let limits = Limits { max_age_ms: 7 * DAY_MS / 2, ..UNLIMITED };
    for day in [1, 2, 3, 4, 400] {
        let mut files = LogFiles::open(disk.clone()).unwrap();
        files.add_batch(&build_batch(day * day_epoch_count, 10, 30));
        files.save(limits).unwrap();
    }
    let mut files = LogFiles::open(disk).unwrap();
    files.save(limits).unwrap();
    assert_eq!(files.contents.expired_epoch, day_epoch_count);
}

#[test]
fn a_step_of_a_clock_expires_no_record_before_its_retention_period() {
    let (disk, day_epoch_count) = (Arc::new(MemoryDisk::new(1)), DAY_MS / EPOCH_MS);
    let limits = Limits { max_age_ms: compute_max_age_ms(1), ..UNLIMITED };
    for epoch in [1, 60, 400 * day_epoch_count, 400 * day_epoch_count + 60] {
        let mut files = LogFiles::open(disk.clone()).unwrap();
        files.add_batch(&build_batch(epoch, 10, 30));
        (0..2).for_each(|_| files.save(limits).unwrap());
        assert_eq!(files.contents.expired_epoch, 0, "epoch {epoch}");
    }
}

/// The store restarts after each hour, and the wall clock then steps forward by two days.
#[test]
fn repeated_steps_of_a_clock_expire_records_only_after_their_retention_period() {
    const DAY_COUNT: u64 = 2;
    let (disk, step_epoch_count) = (Arc::new(MemoryDisk::new(1)), 2 * DAY_MS / EPOCH_MS);
    for hour in 0..24 * 8 {
        let (mut files, epoch) = (LogFiles::open(disk.clone()).unwrap(), hour * step_epoch_count);
        for (uptime_s, complete) in [(0, epoch), (3_600, epoch + 1)] {
            let now = Duration::from_secs(uptime_s);
            let max_aged_epoch = files.uptime.advance_time(now, complete, DAY_COUNT);
            let max_age_ms = compute_max_age_ms(DAY_COUNT);
            files.add_batch(&build_batch(epoch + 1, 10, 30));
            files.save(Limits { max_age_ms, max_aged_epoch, ..UNLIMITED }).unwrap();
        }
        let expired_hour_count = files.contents.expired_epoch.div_ceil(step_epoch_count);
        let expected = (hour + 1).saturating_sub(24 * DAY_COUNT) / 24 * 24;
        assert_eq!(expired_hour_count, expected, "hour {hour}");
        let names = disk.list_files().unwrap().into_iter();
        assert!(names.filter(|it| it.0.contains("uptime")).count() as u64 <= DAY_COUNT + 2);
    }
}

#[test]
fn records_that_precede_a_disk_expire_by_their_own_times() {
    let mut files = LogFiles::open(Arc::new(MemoryDisk::new(1))).unwrap();
    assert_eq!(files.uptime.advance_time(Duration::ZERO, 700, 90), 700);
    assert_eq!(files.uptime.advance_time(Duration::from_hours(48), 900, 90), 700);
}

#[test]
fn records_expire_by_age_after_a_forward_step_of_a_clock_has_been_corrected() {
    let (disk, day_epoch_count) = (Arc::new(MemoryDisk::new(1)), DAY_MS / EPOCH_MS);
    let limits = Limits { max_age_ms: 7 * DAY_MS / 2, ..UNLIMITED };
    for day in 1..=12 {
        let clock_day = if day == 3 { 400 } else { day };
        let mut batch = build_batch(clock_day * day_epoch_count, 10, 30);
        let mut entries = list_entries(&batch.entries);
        entries.iter_mut().for_each(|entry| entry.id.epoch = day);
        batch.entries = entries.iter().flat_map(codec::encode).collect();
        batch.coverage = build_coverage(day, day);
        let mut files = LogFiles::open(disk.clone()).unwrap();
        files.add_batch(&batch);
        files.save(limits).unwrap();
        files.save(limits).unwrap();
        // The step makes the records around it up to two days younger, and none older.
        let expected_days =
            day.saturating_sub(if day < 10 { 6 } else { 4 })..=day.saturating_sub(4);
        assert!(expected_days.contains(&files.contents.expired_epoch), "day {day}");
    }
}

#[test]
fn a_log_far_below_its_limit_expires_in_small_steps() {
    let mut files = LogFiles::open(Arc::new(MemoryDisk::new(1))).unwrap();
    for epoch in 1..=200 {
        files.add_batch(&build_batch(epoch, 300, 30));
        files.save(UNLIMITED).unwrap();
    }
    let max_bytes = files.get_disk_bytes() / 2;
    files.save(Limits { max_bytes, ..UNLIMITED }).unwrap();
    assert!((max_bytes * 3 / 4..=max_bytes).contains(&files.get_disk_bytes()));
    assert_eq!(files.contents.coverage, build_coverage(files.contents.expired_epoch + 1, 200));
}

#[test]
fn a_backfill_expires_before_the_entries_that_were_saved_with_it() {
    const NEW_EPOCH: Epoch = 10_000;
    let disk = Arc::new(MemoryDisk::new(1));
    let mut files = LogFiles::open(disk.clone()).unwrap();
    for index in 0..10 {
        files.add_batch(&build_batch(NEW_EPOCH + index, 100, 30));
        if index > 0 {
            files.add_batch(&build_batch(index, 100, 30));
        }
        files.save(UNLIMITED).unwrap();
    }
    // A further backfill that does not fit displaces no newer entries.
    files.add_batch(&build_batch(10, 1_000, 30));
    files.save(Limits { max_bytes: files.get_disk_bytes(), ..UNLIMITED }).unwrap();
    assert_eq!(files.contents.coverage, build_coverage(NEW_EPOCH, NEW_EPOCH + 9));
    assert_eq!(files.contents.expired_epoch, 10);
    assert_eq!(LogFiles::open(disk).unwrap().contents.coverage, files.contents.coverage);
}

/// Returns whether a scrub of `segment` finds damage.
fn scrub_segment(segment: &Arc<Segment>, disk: &MemoryDisk) -> bool {
    let mut scrub = SegmentScrub::new(segment.clone());
    while !scrub.is_finished() {
        scrub.run_step(disk);
    }
    segment.is_damaged.load(Relaxed)
}

#[test]
fn a_scrub_finds_damage_in_either_file_and_forgets_it_once_reads_succeed() {
    let disk = Arc::new(MemoryDisk::new(1));
    let mut files = LogFiles::open(disk.clone()).unwrap();
    // The segment takes several steps.
    files.add_batch(&build_batch(1, 150_000, 1_000_000));
    files.save(UNLIMITED).unwrap();
    let segment = files.contents.segments[0].clone();
    assert!(segment.file.length > 2 * crate::scrub::STEP_BYTES && !scrub_segment(&segment, &disk));
    let names = disk.list_files().unwrap();
    assert_eq!(names.len(), 2);
    for (name, length) in names {
        let intact_bytes = disk.read_at(&name, 0, length as usize).unwrap();
        for offset in [0, 7, length / 3, length / 2, length - 100] {
            let mut damaged_bytes = intact_bytes.clone();
            damaged_bytes[offset as usize] ^= 0x10;
            for (bytes, expected) in [(&damaged_bytes, true), (&intact_bytes, false)] {
                disk.remove_file(&name).unwrap();
                disk.append(&name, &[bytes]).unwrap();
                assert_eq!(scrub_segment(&segment, &disk), expected, "{name} at {offset}");
            }
        }
    }
}

#[test]
fn a_refill_starts_at_the_newest_evicted_epochs_and_stops_at_those_that_are_too_old() {
    const STEP: Epoch = 10_000;
    let disk = Arc::new(MemoryDisk::new(1));
    let limits = Limits { max_age_ms: 7 * STEP * EPOCH_MS / 2, ..UNLIMITED };
    for epoch in (1..=10).map(|index| index * STEP) {
        let mut files = LogFiles::open(disk.clone()).unwrap();
        files.add_batch(&build_batch(epoch, 100, 30));
        files.save(limits).unwrap();
    }
    let mut files = LogFiles::open(disk.clone()).unwrap();
    let (age_epoch, max_bytes) = (files.contents.expired_epoch, files.get_disk_bytes() / 2);
    files.save(Limits { max_bytes, ..UNLIMITED }).unwrap();
    let evicted_epoch = files.contents.floor_epoch;
    assert!(0 < age_epoch && age_epoch < evicted_epoch && evicted_epoch < 10 * STEP);
    files.start_refill(10 * STEP, max_bytes);
    assert_eq!(files.contents.floor_epoch, evicted_epoch);

    disk.lose_power();
    let mut files = LogFiles::open(disk).unwrap();
    let floors = [(); 5].map(|()| {
        files.start_refill(10 * STEP, u64::MAX);
        files.contents.floor_epoch
    });
    assert!(floors[0] < evicted_epoch && floors[0] > age_epoch, "{floors:?}");
    assert_eq!((floors[4], files.contents.expired_epoch), (age_epoch, evicted_epoch));
}

/// Writes a log of `WORLDCUT_RECORD_COUNT` records to the directory `WORLDCUT_TRANSFER_LOG`, for
/// `scripts/time-transfer-queries`.
#[test]
#[ignore = "it writes the input of a benchmark"]
fn write_large_log() {
    const BATCH_RECORD_COUNT: u32 = 16_000;
    let directory = std::path::PathBuf::from(std::env::var("WORLDCUT_TRANSFER_LOG").unwrap());
    let record_count: u64 = std::env::var("WORLDCUT_RECORD_COUNT").unwrap().parse().unwrap();
    let disk = Arc::new(MemoryDisk::new(1));
    let mut files = LogFiles::open(disk.clone()).unwrap();
    for epoch in 1..=record_count / u64::from(BATCH_RECORD_COUNT) {
        files.add_batch(&build_batch(epoch, BATCH_RECORD_COUNT, 30_000_000));
        files.save(UNLIMITED).unwrap();
    }
    LogFiles::open(disk.clone()).unwrap().save(UNLIMITED).unwrap();
    for (name, length) in disk.list_files().unwrap() {
        std::fs::write(directory.join(&name), disk.read_at(&name, 0, length as usize).unwrap())
            .unwrap();
    }
}
