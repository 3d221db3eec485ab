//! Frees the garbage inside a file that is too large for compaction's reserve to take the rest.
//!
//! Such a file was written while the disk had more space. `FILE.holes` lists the freed ranges before
//! they become holes, so that no scan indexes a block in them. A damaged file gets no new holes.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, MutexGuard};

use worldcut_protocol::disk::{RecordFile, decode_record};

use super::file::{File, FileTable};
use super::frame::{Frame, ReadFault};
use super::index::Index;
use super::prewritten::PAGE_BYTES;

pub(super) const EXTENSION: &str = ".holes";

#[derive(Default)]
pub(super) struct Holes {
    /// The contents of `FILE.holes`, in ascending order.
    ranges: Vec<Range<u64>>,
    /// That file exists, and no read of it has succeeded yet.
    pub is_unread: bool,
    /// The file's garbage when the last job began to free it.
    examined_bytes: u64,
}

impl Holes {
    pub(super) fn has_record(&self) -> bool {
        self.is_unread || !self.ranges.is_empty()
    }

    pub(super) fn contains(&self, offset: u64) -> bool {
        let index = self.ranges.partition_point(|range| range.end <= offset);
        self.ranges.get(index).is_some_and(|range| range.contains(&offset))
    }
}

/// Returns the whole pages of `range`. A file system frees only those.
fn get_pages(range: &Range<u64>) -> Range<u64> {
    range.start.next_multiple_of(PAGE_BYTES)..range.end - range.end % PAGE_BYTES
}

fn sum_page_bytes(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(get_pages).map(|pages| pages.end - pages.start).sum()
}

fn get_record_file(name: &str) -> RecordFile<'_> {
    RecordFile { name, temporary_name: "holes.new", version: 1 }
}

/// Returns the work of a job that frees the garbage of one oversized file, if any has more of it.
pub(super) fn plan_holes(files: &FileTable, index: &Index) -> Option<impl FnOnce() + use<>> {
    let mut candidates = files.list_files().filter(|file| {
        file.is_oversized()
            && file.is_closed_and_intact()
            && !file.has_unsaved_transfers.load(Relaxed)
            && file.get_garbage_bytes() > file.lock_holes().examined_bytes
    });
    let (file, live_offsets) = candidates.find_map(|file| {
        let blocks = index.list_blocks().filter(|block| Arc::ptr_eq(&block.file, file));
        let indexed_bytes: u64 = blocks.clone().map(|block| u64::from(block.entry.length)).sum();
        // Otherwise a fetch, a job or a partial layer has further live blocks.
        (indexed_bytes == file.live_bytes.load(Relaxed))
            .then(|| (file.clone(), BTreeSet::from_iter(blocks.map(|block| block.offset))))
    })?;
    file.lock_holes().examined_bytes = file.get_garbage_bytes();
    // An open file is not verified, so none of its blocks returns to the index during the job.
    file.is_open.store(true, Relaxed);
    Some(move || {
        if let Err(error) = file.punch_holes(&live_offsets) {
            tracing::debug!(file = file.name, %error, "cannot free a part of a file");
        }
        file.is_open.store(false, Relaxed);
    })
}

impl File {
    pub(super) fn get_holes_name(&self) -> String {
        format!("{}{EXTENSION}", self.name)
    }

    pub(super) fn lock_holes(&self) -> MutexGuard<'_, Holes> {
        self.holes.lock().expect("no operation on the holes panics")
    }

    /// Reads `FILE.holes` if it is unread. Returns false if its bytes are invalid.
    pub(super) fn read_holes(&self) -> io::Result<bool> {
        if !self.lock_holes().is_unread {
            return Ok(true);
        }
        let name = self.get_holes_name();
        let record = get_record_file(&name).read(&*self.disk);
        let record = record.map_err(|error| io::Error::other(format!("{name}: {error}")))?;
        let ranges = record.and_then(|(_, bytes)| decode_record(&mut &bytes[..]).ok().flatten());
        let Some::<Vec<Range<u64>>>(ranges) = ranges else { return Ok(false) };
        // This garbage is examined again, since the process may have stopped before it made the holes.
        self.block_bytes.fetch_add(ranges.iter().map(|it| it.end - it.start).sum(), Relaxed);
        self.hole_bytes.store(sum_page_bytes(&ranges), Relaxed);
        *self.lock_holes() = Holes { ranges, ..Holes::default() };
        Ok(true)
    }

    /// Frees the whole pages of the blocks that are not at `live_offsets`. This blocks.
    pub(super) fn punch_holes(&self, live_offsets: &BTreeSet<u64>) -> Result<(), ReadFault> {
        let mut ranges = self.lock_holes().ranges.clone();
        let (mut offset, limit) = (0, self.synced_length.load(Relaxed));
        while offset < limit {
            let frame = Frame::read(self, offset, limit)?;
            let garbage = frame.entries.iter().filter(|(offset, _)| !live_offsets.contains(offset));
            ranges.extend(garbage.map(|(offset, entry)| *offset..offset + u64::from(entry.length)));
            offset = frame.end;
        }
        ranges.sort_unstable_by_key(|range| range.start);
        ranges
            .dedup_by(|next, last| (next.start == last.end).then(|| last.end = next.end).is_some());
        ranges.retain(|range| !get_pages(range).is_empty());
        if ranges.is_empty() {
            return Ok(());
        }
        self.lock_holes().ranges.clone_from(&ranges);
        let name = self.get_holes_name();
        let record_file = get_record_file(&name);
        record_file.replace(&*self.disk, &record_file.encode(&ranges))?;
        ranges.iter().try_for_each(|range| self.disk.punch_hole(&self.name, get_pages(range)))?;
        self.hole_bytes.store(sum_page_bytes(&ranges), Relaxed);
        self.space.measure_free_bytes(&*self.disk);
        Ok(())
    }
}
