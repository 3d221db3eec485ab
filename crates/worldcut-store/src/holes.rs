//! Frees the garbage inside a file that is too large for compaction's reserve to take the rest.
//!
//! Such a file was written on a larger disk, or by an earlier release. Its released ranges are
//! recorded before they are overwritten with holes, so that no start indexes a block in them.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use worldcut_protocol::disk::{RecordFile, decode_record};

use super::file::File;

pub(super) const EXTENSION: &str = ".holes";
/// A file system frees only whole pages.
const PAGE_BYTES: u64 = 4 << 10;

/// The ranges of one file that no `StoredBlock` refers to any more.
#[derive(Default)]
pub(super) struct Garbage(Mutex<Ranges>);

#[derive(Default)]
struct Ranges {
    /// Those that [`File::release_garbage`] has not examined.
    new: Vec<Range<u64>>,
    examined: Vec<Range<u64>>,
    /// Those that may contain holes, in ascending order.
    released: Vec<Range<u64>>,
    /// The file has a record of `released` that has yet to be read.
    is_record_unread: bool,
}

/// Returns the whole pages of `range`.
fn get_pages(range: &Range<u64>) -> Range<u64> {
    range.start.next_multiple_of(PAGE_BYTES)..range.end - range.end % PAGE_BYTES
}

fn sum_page_bytes(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(get_pages).map(|pages| pages.end - pages.start).sum()
}

fn get_record_file(name: &str) -> RecordFile<'_> {
    RecordFile { name, temporary_name: "holes.new", version: 1 }
}

impl Garbage {
    fn lock_ranges(&self) -> MutexGuard<'_, Ranges> {
        self.0.lock().expect("no operation on the ranges panics")
    }

    pub(super) fn add_range(&self, range: Range<u64>) {
        self.lock_ranges().new.push(range);
    }

    pub(super) fn set_record_unread(&self) {
        self.lock_ranges().is_record_unread = true;
    }

    pub(super) fn has_new_ranges(&self) -> bool {
        !self.lock_ranges().new.is_empty()
    }

    pub(super) fn has_released_ranges(&self) -> bool {
        let ranges = self.lock_ranges();
        ranges.is_record_unread || !ranges.released.is_empty()
    }

    /// Returns whether the block at `offset` may have been overwritten with a hole.
    pub(super) fn is_released(&self, offset: u64) -> bool {
        let released = &self.lock_ranges().released;
        let index = released.partition_point(|range| range.end <= offset);
        released.get(index).is_some_and(|range| range.contains(&offset))
    }

    /// Joins adjacent ranges. Returns those with a whole page, which count as released from now on.
    ///
    /// No job may call this: it can outlive the store, whose drop makes every block garbage.
    pub(super) fn mark_released(&self) -> Vec<Range<u64>> {
        let Ranges { new, examined, released, .. } = &mut *self.lock_ranges();
        examined.append(new);
        examined.sort_unstable_by_key(|range| range.start);
        examined.dedup_by(|next, last| {
            let is_adjacent = next.start <= last.end;
            if is_adjacent {
                last.end = last.end.max(next.end);
            }
            is_adjacent
        });
        *released = examined.iter().filter(|it| !get_pages(it).is_empty()).cloned().collect();
        released.clone()
    }
}

impl File {
    pub(super) fn get_holes_name(&self) -> String {
        format!("{}{EXTENSION}", self.name)
    }

    /// Reads the record of the file's holes, if it is unread. If it is damaged, every block has to be
    /// verified.
    pub(super) fn read_holes(&self) -> io::Result<()> {
        if !self.garbage.lock_ranges().is_record_unread {
            return Ok(());
        }
        let name = self.get_holes_name();
        let record = get_record_file(&name).read(&*self.disk);
        let record = record.map_err(|error| io::Error::other(format!("{name}: {error}")))?;
        self.garbage.lock_ranges().is_record_unread = false;
        let ranges = record.and_then(|(_, bytes)| decode_record(&mut &bytes[..]).ok().flatten());
        let Some::<Vec<Range<u64>>>(ranges) = ranges else {
            self.is_damaged.store(true, Relaxed);
            return Ok(());
        };
        self.block_bytes.fetch_add(ranges.iter().map(|it| it.end - it.start).sum(), Relaxed);
        self.hole_bytes.store(sum_page_bytes(&ranges), Relaxed);
        // The process may have stopped before it made the holes, so they are made again.
        *self.garbage.lock_ranges() =
            Ranges { new: ranges.clone(), released: ranges, ..Ranges::default() };
        Ok(())
    }

    /// Frees the whole pages of `ranges`, which come from [`Garbage::mark_released`]. This blocks.
    pub(super) fn release_garbage(&self, ranges: Vec<Range<u64>>) -> io::Result<()> {
        if ranges.is_empty() {
            return Ok(());
        }
        let name = self.get_holes_name();
        let record_file = get_record_file(&name);
        record_file.replace(&*self.disk, &record_file.encode(&ranges))?;
        let result =
            ranges.iter().try_for_each(|it| self.disk.punch_hole(&self.name, get_pages(it)));
        self.hole_bytes.store(if result.is_ok() { sum_page_bytes(&ranges) } else { 0 }, Relaxed);
        self.space.measure_free_bytes(&*self.disk);
        result
    }
}
