//! Opens, extends and expires the transfer log's segments. Every call blocks, so only jobs make them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::transfers::{Batch, Coverage};

use super::marker::Marker;
use super::page::PagedFile;
use super::segment::{
    Segment, format_entries_name, format_index_name, parse_segment_number, remove_segment_files,
};
use super::uptime::UptimeSamples;

/// A segment ends at either limit. A query reads one page of each, and a start reads the whole last one.
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
const MAX_SEGMENT_FRAME_COUNT: usize = 2048;
/// A segment also ends at the log's size or its limit divided by this, so that the log expires in small steps.
const MIN_SEGMENT_COUNT: u64 = 8;
/// The log's size does not end a segment below this.
const MIN_SEGMENT_BYTES: u64 = 64 << 10;
/// Entries that are this many epochs older than the newest saved ones are a *backfill*. It has segments of
/// its own, because a segment expires with its newest entry.
const BACKFILL_EPOCH_COUNT: Epoch = 1024;
/// A frame is the unit of a read by epochs. Only one delta's records can make it larger than this.
pub(super) const TARGET_FRAME_BYTES: usize = 1 << 20;
pub(super) const DAY_MS: u64 = 24 * 3600 * 1000;
/// A refill extends the log by at least this many epochs at a time.
const MIN_REFILL_EPOCH_COUNT: Epoch = 1024;

/// An invalid page counts as torn after this many saves, which take about an hour, unless it may hide a gap.
pub(super) const MAX_PAGE_READ_COUNT: u32 = 800;

/// The page at which the scan of a segment has stopped. It is usually torn, but a disk may have returned
/// wrong bytes, on every replica at once. So the segment is neither indexed nor removed yet.
struct InvalidPage {
    lengths: [u64; 2],
    offset: u64,
    read_count: u32,
}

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
    /// Records up to this epoch have exceeded the maximum age.
    pub aged_epoch: Epoch,
    /// If a segment cannot be read to its end, the last epoch that precedes that part in the log.
    pub epoch_before_unread_part: Option<Epoch>,
    /// The numbers of the segments that cannot be opened, or read to their end.
    pub unread_numbers: BTreeSet<u64>,
    /// The store neither adds nor repairs entries up to this epoch. A refill lowers it.
    pub floor_epoch: Epoch,
    /// The `max_bytes` at which entries have expired, until a refill has more or they are too old anyway.
    pub exhausted_bytes: Option<u64>,
}

impl Contents {
    /// Lists the number of each damaged segment, with its epochs above the floor that the log lacks
    /// otherwise, if it has any.
    pub(super) fn list_damaged_epochs(&self) -> impl Iterator<Item = (u64, Coverage)> {
        let damaged = self.segments.iter().filter(|segment| segment.is_damaged.load(Relaxed));
        damaged.filter_map(|segment| {
            let epochs = segment.coverage.clip(self.floor_epoch + 1..=Epoch::MAX);
            let epochs = epochs.subtract(&self.coverage);
            (!epochs.is_empty()).then_some((segment.number, epochs))
        })
    }
}

/// The size and the age above which the oldest segments expire.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub max_bytes: u64,
    pub max_age_ms: u64,
    /// No later epoch expires by age.
    pub max_aged_epoch: Epoch,
    /// Without it the unsaved entries stay in memory.
    pub can_append: bool,
}

/// Returns the [`Limits::max_age_ms`] that keeps each record for `day_count` days, even after a step of a
/// clock has added a day to its age.
pub(super) fn compute_max_age_ms(day_count: u64) -> u64 {
    day_count.saturating_add(1).saturating_mul(DAY_MS)
}

pub(super) struct LogFiles {
    disk: Arc<dyn Disk>,
    pub contents: Contents,
    /// The file lengths of each segment that could not be opened yet.
    unopened: BTreeMap<u64, [u64; 2]>,
    /// By segment number. A segment without a valid frame is also in `unopened`.
    invalid_pages: BTreeMap<u64, InvalidPage>,
    last_number: u64,
    /// The segment that takes further new entries. It is the last one, so a search that is in progress
    /// finds the entries that were unsaved when it began.
    current_number: Option<u64>,
    /// The segment that takes further entries before `backfill_end_epoch`, while each save has some.
    backfill_number: Option<u64>,
    backfill_end_epoch: Epoch,
    /// The last epoch that has exceeded `max_age_ms`. No refill goes below it.
    age_marker: Marker,
    /// The last epoch that may have been lost for lack of space.
    space_marker: Marker,
    /// The log lacks epochs that an invalid page may hide, so none counts as torn.
    pub may_hide_gap: bool,
    /// No archive file has an unsaved section up to this epoch. It bounds what an unreadable one may have.
    pub saved_marker: Marker,
    pub uptime: UptimeSamples,
}

impl LogFiles {
    pub(super) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let lengths = BTreeMap::from_iter(disk.list_files()?);
        let get_length = |name: String| lengths.get(&name).copied().unwrap_or(0);
        let numbers = lengths.keys().filter_map(|name| parse_segment_number(name));
        let unopened = BTreeMap::from_iter(numbers.map(|number| {
            (number, [format_entries_name(number), format_index_name(number)].map(get_length))
        }));
        let [age_marker, space_marker, saved_marker] =
            ["transfers-expired-", "transfers-evicted-", "transfers-saved-"]
                .map(|prefix| Marker::parse(prefix, lengths.keys()));
        let expired_epoch = age_marker.epoch.max(space_marker.epoch);
        let mut files = Self {
            disk,
            contents: Contents {
                expired_epoch,
                aged_epoch: age_marker.epoch,
                floor_epoch: expired_epoch,
                ..Contents::default()
            },
            last_number: unopened.keys().copied().max().unwrap_or(0),
            unopened,
            invalid_pages: BTreeMap::new(),
            current_number: None,
            backfill_number: None,
            backfill_end_epoch: 0,
            age_marker,
            space_marker,
            may_hide_gap: false,
            saved_marker,
            uptime: UptimeSamples::parse(lengths.keys()),
        };
        files.open_segments();
        files.update_coverage();
        Ok(files)
    }

    /// Queues each segment whose invalid page can now be read, to be opened again.
    fn retry_invalid_pages(&mut self) {
        let Self { disk, contents, unopened, invalid_pages, may_hide_gap, .. } = self;
        invalid_pages.retain(|&number, InvalidPage { lengths, offset, read_count }| {
            let file = PagedFile { name: format_entries_name(number), length: lengths[0] };
            disk.release_cache(&file.name);
            *read_count += u32::from(!*may_hide_gap);
            if file.verify_pages(&**disk, *offset..*offset).is_ok() {
                contents.segments.retain(|segment| segment.number != number);
                unopened.insert(number, *lengths);
                return false;
            }
            if *read_count == MAX_PAGE_READ_COUNT {
                unopened.entry(number).and_modify(|lengths| lengths[0] = 0);
            }
            *read_count < MAX_PAGE_READ_COUNT
        });
    }

    fn open_segments(&mut self) {
        self.retry_invalid_pages();
        let (disk, segments) = (&*self.disk, &mut self.contents.segments);
        self.unopened.retain(|&number, &mut lengths| {
            let result = match lengths {
                _ if self.invalid_pages.contains_key(&number) => return true,
                [0, _] => remove_segment_files(disk, number),
                _ => Segment::open(disk, number, lengths).and_then(|(segment, invalid_offset)| {
                    if let Some(offset) = invalid_offset {
                        self.invalid_pages
                            .insert(number, InvalidPage { lengths, offset, read_count: 0 });
                        if segment.coverage.is_empty() {
                            return Err(io::ErrorKind::InvalidData.into());
                        }
                    }
                    segments.push(Arc::new(segment));
                    Ok(())
                }),
            };
            result
                .inspect_err(|error| tracing::debug!(%error, number, "cannot open transfers"))
                .is_err()
        });
        segments.sort_by_key(|segment| segment.number);
    }

    fn update_coverage(&mut self) {
        let Contents { segments, unsaved, coverage, unread_numbers, .. } = &mut self.contents;
        let intact = segments.iter().filter(|segment| !segment.is_damaged.load(Relaxed));
        let saved = intact.map(|segment| &segment.coverage);
        *coverage = Coverage::from_union(saved.chain(unsaved.iter().map(|batch| &batch.coverage)));
        self.backfill_end_epoch = coverage.find_last_epoch().saturating_sub(BACKFILL_EPOCH_COUNT);
        *unread_numbers = self.unopened.keys().chain(self.invalid_pages.keys()).copied().collect();
        let unread_number = unread_numbers.first();
        self.contents.epoch_before_unread_part = unread_number.map(|number| {
            let earlier = segments.iter().filter(|segment| segment.number <= *number);
            earlier.map(|segment| segment.coverage.find_last_epoch()).max().unwrap_or(0)
        });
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
        let is_backfill = |batch: &Batch| is_before(batch, self.backfill_end_epoch);
        match unsaved.iter_mut().rfind(|other| is_backfill(other) == is_backfill(&batch)) {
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
        self.update_coverage();
        if !self.contents.segments.is_empty() {
            self.uptime.save(&*self.disk);
        }
        result.and(self.remove_superseded_segments())
    }

    fn append_unsaved(&mut self, limits: Limits) -> io::Result<()> {
        let end_epoch = self.backfill_end_epoch;
        self.contents.unsaved.sort_by_cached_key(|batch| !is_before(batch, end_epoch));
        let backfill_count = self.contents.unsaved.partition_point(|it| is_before(it, end_epoch));
        let number = self.backfill_number.take().filter(|_| backfill_count > 0);
        self.backfill_number = self.append_batches(number, backfill_count, limits)?;
        let number = self.current_number.take().filter(|number| *number == self.last_number);
        self.current_number = self.append_batches(number, self.contents.unsaved.len(), limits)?;
        Ok(())
    }

    /// Moves the first `batch_count` unsaved batches to segment `open_number`, and to new ones. Returns the
    /// segment that takes further frames.
    fn append_batches(
        &mut self,
        mut open_number: Option<u64>,
        mut batch_count: usize,
        limits: Limits,
    ) -> io::Result<Option<u64>> {
        while batch_count > 0 {
            let step_bytes = (self.get_disk_bytes() / MIN_SEGMENT_COUNT).max(MIN_SEGMENT_BYTES);
            let max_bytes =
                MAX_SEGMENT_BYTES.min(limits.max_bytes / MIN_SEGMENT_COUNT).min(step_bytes);
            let Contents { segments, unsaved, .. } = &mut self.contents;
            let index = segments.iter().rposition(|segment| {
                Some(segment.number) == open_number && !segment.is_damaged.load(Relaxed)
            });
            let index = index.unwrap_or_else(|| {
                self.last_number += 1;
                segments.push(Arc::new(Segment::new(self.last_number)));
                segments.len() - 1
            });
            let segment = Arc::make_mut(&mut segments[index]);
            let count = batch_count.min(1 + max_bytes as usize / TARGET_FRAME_BYTES / 2);
            segment.append_frames(&*self.disk, &unsaved[..count])?;
            unsaved.drain(..count);
            batch_count -= count;
            let has_capacity = segment.file.length < max_bytes
                && segment.count_unindexed_frames() < Some(MAX_SEGMENT_FRAME_COUNT);
            open_number = has_capacity.then_some(segment.number);
        }
        Ok(open_number)
    }

    fn write_indexes(&mut self) -> io::Result<()> {
        let open_numbers = [self.current_number, self.backfill_number];
        let mut unindexed = self.contents.segments.iter_mut().rev().filter(|segment| {
            segment.count_unindexed_frames() > Some(0)
                && !open_numbers.contains(&Some(segment.number))
                && !self.invalid_pages.contains_key(&segment.number)
        });
        unindexed.try_for_each(|segment| Arc::make_mut(segment).write_index(&*self.disk))
    }

    /// Removes the segments without a frame, and the damaged ones whose entries are saved elsewhere.
    fn remove_superseded_segments(&mut self) -> io::Result<()> {
        let segments = self.contents.segments.iter().cloned();
        let (mut suspect, intact): (Vec<_>, Vec<_>) =
            segments.partition(|it| it.is_damaged.load(Relaxed) || it.coverage.is_empty());
        suspect.retain(|segment| !self.invalid_pages.contains_key(&segment.number));
        let sources = intact.iter().take_while(|_| !suspect.is_empty());
        let saved = Coverage::from_union(sources.map(|segment| &segment.coverage));
        let mut superseded = suspect.iter().filter(|it| it.coverage.subtract(&saved).is_empty());
        superseded.try_for_each(|segment| self.remove_segment(segment.number))
    }

    fn remove_segment(&mut self, number: u64) -> io::Result<()> {
        remove_segment_files(&*self.disk, number)?;
        self.contents.segments.retain(|segment| segment.number != number);
        self.unopened.remove(&number);
        self.invalid_pages.remove(&number);
        Ok(())
    }

    /// Removes the oldest entries, saved or not, until the others are within `limits`.
    fn expire_segments(&mut self, limits: Limits) -> io::Result<()> {
        let mut segments = self.contents.segments.clone();
        segments.sort_by_cached_key(|segment| segment.coverage.find_last_epoch());
        let may_be_old = |it: &Arc<Segment>| it.coverage.find_last_epoch() <= limits.max_aged_epoch;
        let ages = compute_ages(&segments).into_iter().take(segments.partition_point(may_be_old));
        let is_old = |age: &Option<u64>| age.is_none_or(|age| age > limits.max_age_ms);
        let ages = Vec::from_iter(ages.take_while(is_old));
        let old_count = ages.iter().rposition(Option::is_some).map_or(0, |index| index + 1);

        for (index, segment) in segments.iter().enumerate() {
            let last_epoch = segment.coverage.find_last_epoch();
            if index < old_count {
                self.age_marker.epoch = self.age_marker.epoch.max(last_epoch);
                self.contents.floor_epoch = self.contents.floor_epoch.max(last_epoch);
                self.contents.exhausted_bytes.take_if(|_| last_epoch >= self.space_marker.epoch);
            } else {
                self.evict_unsaved(last_epoch, limits);
                self.evict_unopened(segment.number, last_epoch, limits)?;
                if !self.exceeds_limit(limits) {
                    return Ok(());
                }
                self.evict_epochs(last_epoch, limits.max_bytes);
            }
            self.save_markers();
            self.remove_segment(segment.number)?;
        }
        self.evict_unopened(u64::MAX, self.contents.coverage.find_last_epoch(), limits)?;
        self.evict_unsaved(Epoch::MAX, limits);
        Ok(())
    }

    fn exceeds_limit(&self, limits: Limits) -> bool {
        let unsaved = self.contents.unsaved.iter().filter(|_| limits.can_append);
        let unsaved_bytes: u64 = unsaved.map(|batch| batch.entries.len() as u64 + 1).sum();
        self.get_disk_bytes() + unsaved_bytes > limits.max_bytes
    }

    /// Drops unsaved batches before `end_epoch`, oldest first, while the log exceeds `limits`.
    fn evict_unsaved(&mut self, end_epoch: Epoch, limits: Limits) {
        while limits.can_append && self.exceeds_limit(limits) {
            let epochs = self.contents.unsaved.iter().map(|it| it.coverage.find_last_epoch());
            let oldest = epochs.zip(0..).min().filter(|(epoch, _)| *epoch < end_epoch);
            let Some((last_epoch, index)) = oldest else { return };
            self.contents.unsaved.remove(index);
            self.evict_epochs(last_epoch, limits.max_bytes);
        }
    }

    /// Removes unopened segments before `end_number` while the log exceeds `limits`. Their epochs are
    /// unknown, and are assumed to end at `last_epoch`.
    fn evict_unopened(
        &mut self,
        end_number: u64,
        last_epoch: Epoch,
        limits: Limits,
    ) -> io::Result<()> {
        while let Some((&number, _)) = self.unopened.range(..end_number).next()
            && self.exceeds_limit(limits)
        {
            self.mark_lack_of_space(last_epoch);
            self.save_markers();
            self.remove_segment(number)?;
        }
        Ok(())
    }

    /// Stops repairing the epochs up to `last_epoch`, which do not fit in `max_bytes`.
    pub(super) fn evict_epochs(&mut self, last_epoch: Epoch, max_bytes: u64) {
        self.mark_lack_of_space(last_epoch);
        self.contents.floor_epoch = self.contents.floor_epoch.max(last_epoch);
        self.contents.exhausted_bytes = Some(max_bytes);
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
        self.contents.aged_epoch = self.age_marker.epoch;
        self.age_marker.save(&*self.disk);
        self.space_marker.save(&*self.disk);
    }

    /// Lowers the floor by one step if `max_bytes` has room for it, so that the newest of the evicted
    /// entries are repaired first. `complete` is the newest epoch.
    pub(super) fn start_refill(&mut self, complete: Epoch, max_bytes: u64) {
        let unsaved_bytes = self.contents.unsaved.iter().map(|batch| batch.entries.len() as u64);
        let used_bytes = self.get_disk_bytes() + unsaved_bytes.sum::<u64>();
        self.contents.exhausted_bytes.take_if(|old_bytes| max_bytes - max_bytes / 8 > *old_bytes);
        if self.contents.exhausted_bytes.is_none() && used_bytes < max_bytes / 4 * 3 {
            let floor_epoch = self.contents.floor_epoch;
            let divisor = if used_bytes < max_bytes / 8 * 3 { 1 } else { 4 };
            let step = (complete.saturating_sub(floor_epoch) / divisor).max(MIN_REFILL_EPOCH_COUNT);
            self.contents.floor_epoch = floor_epoch.saturating_sub(step).max(self.age_marker.epoch);
        }
    }
}

fn is_before(batch: &Batch, end_epoch: Epoch) -> bool {
    batch.coverage.find_last_epoch() < end_epoch
}

/// Returns the age in milliseconds of the newest record of each of the `segments`, which are oldest first.
///
/// A store has no wall clock, so the present is the start of the last segment. A server's clock can be
/// wrong, so each segment changes the age of the earlier ones by at most a day, in either direction.
fn compute_ages(segments: &[Arc<Segment>]) -> Vec<Option<u64>> {
    let mut starts = segments.iter().rev().filter_map(|it| Some(*it.times.as_ref()?.start()));
    let now_ms = starts.next().unwrap_or(0);
    // The start of the next segment, and the time from then until now.
    let (mut next_start_ms, mut elapsed_ms) = (now_ms, 0_i64);
    let mut ages = Vec::from_iter(segments.iter().rev().map(|segment| {
        let (start_ms, end_ms) = segment.times.clone()?.into_inner();
        let step_ms =
            (next_start_ms as i64 - start_ms as i64).clamp(-(DAY_MS as i64), DAY_MS as i64);
        // A record in the future has a wrong time, but it precedes the next segment.
        let age_ms = match now_ms.checked_sub(end_ms) {
            Some(age_ms) => (age_ms as i64).min(elapsed_ms + step_ms),
            None => elapsed_ms,
        };
        (next_start_ms, elapsed_ms) = (start_ms, elapsed_ms + step_ms);
        Some(age_ms.max(0) as u64)
    }));
    ages.reverse();
    ages
}
