//! Opens, extends and expires the transfer log's segments. Every call blocks, so only jobs make them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::transfers::{Batch, Coverage};

use super::marker::Marker;
use super::segment::{
    Segment, format_entries_name, format_index_name, parse_segment_number, remove_segment_files,
};

/// A segment ends at either limit. A query reads one page of each, and a start reads the whole last one.
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
const MAX_SEGMENT_FRAME_COUNT: usize = 2048;
/// A log of limited size has at least this many segments, so that it expires in small steps.
const MIN_SEGMENT_COUNT: u64 = 8;
/// A frame is the unit of a read by epochs. Only one delta's records can make it larger than this.
pub(super) const TARGET_FRAME_BYTES: usize = 1 << 20;
/// While writes fail, unsaved entries beyond this size are dropped, and later repaired from peers.
const MAX_UNSAVED_BYTES: usize = 64 << 20;
pub(super) const DAY_MS: u64 = 24 * 3600 * 1000;
/// A refill extends the log by at least this many epochs at a time.
const MIN_REFILL_EPOCH_COUNT: Epoch = 1024;

/// What the log has at one time.
#[derive(Clone, Default)]
pub(super) struct Contents {
    /// By number.
    pub segments: Vec<Arc<Segment>>,
    /// Entries that are in no segment yet.
    pub unsaved: Vec<Batch>,
    /// That of `unsaved` and of the segments that are not damaged.
    pub coverage: Coverage,
    /// A gap up to this epoch is due to age or to a lack of space.
    pub expired_epoch: Epoch,
    /// The store neither adds nor repairs entries up to this epoch. A refill lowers it.
    pub floor_epoch: Epoch,
}

/// The size and the age above which the oldest segments expire.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub max_bytes: u64,
    pub max_age_ms: u64,
    /// Without it the unsaved entries stay in memory.
    pub can_append: bool,
}

pub(super) struct LogFiles {
    disk: Arc<dyn Disk>,
    pub contents: Contents,
    /// The file lengths of each segment that could not be opened yet.
    unopened: BTreeMap<u64, [u64; 2]>,
    last_number: u64,
    /// The last segment takes further frames.
    is_appending: bool,
    /// The last epoch that has exceeded `max_age_ms`. No refill goes below it.
    age_marker: Marker,
    /// The last epoch that may have been lost for lack of space.
    space_marker: Marker,
    /// The `max_bytes` at which entries last expired, or 0 since the start.
    exhausted_bytes: u64,
}

impl LogFiles {
    pub(super) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let lengths = BTreeMap::from_iter(disk.list_files()?);
        let get_length = |name: String| lengths.get(&name).copied().unwrap_or(0);
        let numbers = lengths.keys().filter_map(|name| parse_segment_number(name));
        let unopened = BTreeMap::from_iter(numbers.map(|number| {
            (number, [format_entries_name(number), format_index_name(number)].map(get_length))
        }));
        let [age_marker, space_marker] = ["transfers-expired-", "transfers-evicted-"]
            .map(|prefix| Marker::parse(prefix, lengths.keys()));
        let expired_epoch = age_marker.epoch.max(space_marker.epoch);
        let mut files = Self {
            disk,
            contents: Contents { expired_epoch, floor_epoch: expired_epoch, ..Contents::default() },
            last_number: unopened.keys().copied().max().unwrap_or(0),
            unopened,
            is_appending: false,
            age_marker,
            space_marker,
            exhausted_bytes: 0,
        };
        files.open_segments();
        files.update_coverage();
        Ok(files)
    }

    fn open_segments(&mut self) {
        let (disk, segments) = (&*self.disk, &mut self.contents.segments);
        self.unopened.retain(|&number, &mut lengths| {
            let result = match lengths {
                [0, _] => remove_segment_files(disk, number),
                _ => Segment::open(disk, number, lengths).map(|it| segments.push(Arc::new(it))),
            };
            result
                .inspect_err(|error| tracing::debug!(%error, number, "cannot open transfers"))
                .is_err()
        });
        segments.sort_by_key(|segment| segment.number);
    }

    fn update_coverage(&mut self) {
        let Contents { segments, unsaved, coverage, .. } = &mut self.contents;
        let intact = segments.iter().filter(|segment| !segment.is_damaged.load(Relaxed));
        let saved = intact.map(|segment| &segment.coverage);
        *coverage = Coverage::from_union(saved.chain(unsaved.iter().map(|batch| &batch.coverage)));
    }

    pub(super) fn get_disk_bytes(&self) -> u64 {
        let opened = self.contents.segments.iter().map(|segment| segment.get_disk_bytes());
        opened.chain(self.unopened.values().flatten().copied()).sum()
    }

    /// Adds the part of `batch` that the log lacks, in memory.
    pub(super) fn add_batch(&mut self, batch: &Batch) {
        let Contents { unsaved, coverage, floor_epoch, .. } = &mut self.contents;
        let epochs = batch.coverage.subtract(coverage).clip(*floor_epoch + 1..=Epoch::MAX);
        let Some(batch) = batch.restrict(&epochs).ok().filter(|_| !epochs.is_empty()) else {
            return;
        };
        *coverage = Coverage::from_union([&*coverage, &epochs]);
        match unsaved.last_mut() {
            Some(last) if last.entries.len() + batch.entries.len() <= TARGET_FRAME_BYTES => {
                last.coverage = Coverage::from_union([&last.coverage, &epochs]);
                last.entries = [&last.entries[..], &batch.entries].concat().into();
            }
            _ => unsaved.push(batch),
        }
    }

    /// Expires what exceeds `limits`, makes the unsaved entries durable, and writes the missing indexes.
    pub(super) fn save(&mut self, limits: Limits) -> io::Result<()> {
        self.open_segments();
        let expiry = self.expire_segments(limits);
        self.save_markers();
        let result = match limits.can_append {
            true => self.append_unsaved(limits).and(expiry).and(self.write_indexes()),
            false => Err(io::ErrorKind::StorageFull.into()),
        };
        let unsaved = &mut self.contents.unsaved;
        if unsaved.iter().map(|batch| batch.entries.len()).sum::<usize>() > MAX_UNSAVED_BYTES {
            unsaved.clear();
        }
        self.update_coverage();
        result.and(self.remove_superseded_segments())
    }

    fn append_unsaved(&mut self, limits: Limits) -> io::Result<()> {
        let Contents { segments, unsaved, .. } = &mut self.contents;
        let max_bytes = MAX_SEGMENT_BYTES.min(limits.max_bytes / MIN_SEGMENT_COUNT);
        while !unsaved.is_empty() {
            if !self.is_appending {
                self.last_number += 1;
                segments.push(Arc::new(Segment::new(self.last_number)));
            }
            let segment = Arc::make_mut(segments.last_mut().expect("one takes frames"));
            let count = unsaved.len().min(1 + max_bytes as usize / TARGET_FRAME_BYTES / 2);
            self.is_appending = false;
            segment.append_frames(&*self.disk, &unsaved[..count])?;
            unsaved.drain(..count);
            self.is_appending = segment.file.length < max_bytes
                && segment.count_unindexed_frames() < Some(MAX_SEGMENT_FRAME_COUNT)
                && !segment.is_damaged.load(Relaxed);
        }
        Ok(())
    }

    fn write_indexes(&mut self) -> io::Result<()> {
        let segments = self.contents.segments.iter_mut().rev().skip(usize::from(self.is_appending));
        let mut unindexed = segments.filter(|segment| segment.count_unindexed_frames() > Some(0));
        unindexed.try_for_each(|segment| Arc::make_mut(segment).write_index(&*self.disk))
    }

    /// Removes the segments without a frame, and the damaged ones whose entries are saved elsewhere.
    fn remove_superseded_segments(&mut self) -> io::Result<()> {
        let segments = self.contents.segments.iter().cloned();
        let (suspect, intact): (Vec<_>, Vec<_>) =
            segments.partition(|it| it.is_damaged.load(Relaxed) || it.coverage.is_empty());
        let sources = intact.iter().take_while(|_| !suspect.is_empty());
        let saved = Coverage::from_union(sources.map(|segment| &segment.coverage));
        let mut superseded = suspect.iter().filter(|it| it.coverage.subtract(&saved).is_empty());
        superseded.try_for_each(|segment| self.remove_segment(segment.number))
    }

    fn remove_segment(&mut self, number: u64) -> io::Result<()> {
        remove_segment_files(&*self.disk, number)?;
        self.contents.segments.retain(|segment| segment.number != number);
        self.unopened.remove(&number);
        self.is_appending &= number != self.last_number;
        Ok(())
    }

    /// Removes the oldest segments until the others and the unsaved entries are within `limits`.
    fn expire_segments(&mut self, limits: Limits) -> io::Result<()> {
        let Limits { max_bytes, max_age_ms, can_append } = limits;
        let mut segments = self.contents.segments.clone();
        segments.sort_by_cached_key(|segment| segment.coverage.find_last_epoch());
        let ages = compute_ages(&segments).into_iter();
        let ages = Vec::from_iter(ages.take_while(|age| age.is_none_or(|age| age > max_age_ms)));
        let old_count = ages.iter().rposition(Option::is_some).map_or(0, |index| index + 1);

        let unsaved = self.contents.unsaved.iter().filter(|_| can_append);
        let unsaved_bytes: u64 = unsaved.map(|batch| batch.entries.len() as u64 + 1).sum();
        let is_full = |files: &Self| files.get_disk_bytes() + unsaved_bytes > max_bytes;
        while let Some(&number) = self.unopened.keys().next().filter(|_| is_full(self)) {
            self.remove_segment(number)?;
        }
        for (index, segment) in segments.iter().enumerate() {
            if index >= old_count && !is_full(self) {
                break;
            }
            let last_epoch = segment.coverage.find_last_epoch();
            if index < old_count {
                self.age_marker.epoch = self.age_marker.epoch.max(last_epoch);
                self.contents.floor_epoch = self.contents.floor_epoch.max(last_epoch);
            } else {
                self.evict_epochs(last_epoch, max_bytes);
            }
            self.save_markers();
            self.remove_segment(segment.number)?;
        }
        if is_full(self) && can_append {
            for batch in std::mem::take(&mut self.contents.unsaved) {
                self.evict_epochs(batch.coverage.find_last_epoch(), max_bytes);
            }
        }
        Ok(())
    }

    /// Stops repairing the epochs up to `last_epoch`, which do not fit in `max_bytes`.
    pub(super) fn evict_epochs(&mut self, last_epoch: Epoch, max_bytes: u64) {
        self.mark_lack_of_space(last_epoch);
        self.contents.floor_epoch = self.contents.floor_epoch.max(last_epoch);
        self.exhausted_bytes = max_bytes;
    }

    /// From the next save on, readers attribute any gap up to `last_epoch` to expiry.
    pub(super) fn mark_lack_of_space(&mut self, last_epoch: Epoch) {
        self.space_marker.epoch = self.space_marker.epoch.max(last_epoch);
    }

    /// Forgets the expiry of all epochs after `last_epoch`.
    pub(super) fn limit_expiry(&mut self, last_epoch: Epoch) {
        let Self { age_marker, space_marker, contents, .. } = self;
        for epoch in [&mut age_marker.epoch, &mut space_marker.epoch, &mut contents.floor_epoch] {
            *epoch = last_epoch.min(*epoch);
        }
        self.save_markers();
    }

    fn save_markers(&mut self) {
        self.contents.expired_epoch = self.age_marker.epoch.max(self.space_marker.epoch);
        self.age_marker.save(&*self.disk);
        self.space_marker.save(&*self.disk);
    }

    /// Lowers the floor by one step if `max_bytes` has room for it, so that the newest of the evicted
    /// entries are repaired first. `complete` is the newest epoch.
    pub(super) fn start_refill(&mut self, complete: Epoch, max_bytes: u64) {
        let unsaved_bytes = self.contents.unsaved.iter().map(|batch| batch.entries.len() as u64);
        let used_bytes = self.get_disk_bytes() + unsaved_bytes.sum::<u64>();
        let has_grown = max_bytes - max_bytes / 8 > self.exhausted_bytes;
        if has_grown && used_bytes < max_bytes / 4 * 3 {
            let floor_epoch = self.contents.floor_epoch;
            let divisor = if used_bytes < max_bytes / 8 * 3 { 1 } else { 4 };
            let step = (complete.saturating_sub(floor_epoch) / divisor).max(MIN_REFILL_EPOCH_COUNT);
            self.contents.floor_epoch = floor_epoch.saturating_sub(step).max(self.age_marker.epoch);
        }
    }
}

/// Returns the age in milliseconds of the newest record of each of the `segments`, which are oldest first.
///
/// A store has no wall clock, so the present is the latest start of a segment. A server's clock can be
/// wrong, so each segment makes the earlier ones older by at most a day.
fn compute_ages(segments: &[Arc<Segment>]) -> Vec<Option<u64>> {
    let (mut now_ms, mut elapsed_ms) = (0, 0);
    let segment_ends = Vec::from_iter(segments.iter().map(|segment| {
        let times = segment.times.as_ref()?;
        elapsed_ms += times.start().saturating_sub(now_ms).min(DAY_MS);
        now_ms = now_ms.max(*times.start());
        Some((*times.end(), elapsed_ms))
    }));
    let compute_age = |(end_ms, earlier_elapsed_ms): (u64, u64)| {
        now_ms.saturating_sub(end_ms).min(elapsed_ms - earlier_elapsed_ms)
    };
    segment_ends.into_iter().map(|end| end.map(compute_age)).collect()
}
