//! Answers a query from the transfer log's contents. It blocks, so only a job calls it.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use worldcut_protocol::disk::Disk;
use worldcut_protocol::protocol::transfers::{Excerpt, KeyFilter, LogPosition};
use worldcut_protocol::transfers::{Batch, Coverage, Entry};

use super::files::{Contents, TARGET_FRAME_BYTES};
use super::page::{PageKind, build_invalid_data_error};
use super::segment::Segment;

/// A reply ends once it has this size, or its job has read this many pages or frames.
const TARGET_REPLY_BYTES: usize = TARGET_FRAME_BYTES;
const MAX_PAGE_COUNT: usize = 2048;
const MAX_FRAME_COUNT: usize = 256;

/// Runs `read` on `segment` up to twice, and marks the segment as damaged if both attempts fail.
pub(super) fn read_segment<T>(segment: &Segment, read: impl Fn() -> io::Result<T>) -> Option<T> {
    let result = read().or_else(|_| read());
    if let Err(error) = &result
        && error.kind() != io::ErrorKind::NotFound
        && !segment.is_damaged.swap(true, Relaxed)
    {
        tracing::warn!(file = segment.file.name, %error, "cannot read the transfer log");
    }
    result.ok()
}

/// Returns the encoded `entries` that match `filter`.
fn filter_entries(entries: &[u8], filter: KeyFilter) -> io::Result<Vec<u8>> {
    let mut matches = Vec::new();
    for entry in Entry::decode_all(entries) {
        let (Entry { id, record, .. }, bytes) = entry.map_err(build_invalid_data_error)?;
        if filter.is_in_period(record.unix_time_ms, id.epoch)
            && record.list_keys().any(|it| it == filter.key)
        {
            matches.extend_from_slice(bytes);
        }
    }
    Ok(matches)
}

impl Contents {
    fn build_excerpt(
        &self,
        coverage: Coverage,
        entries: Vec<u8>,
        next: Option<LogPosition>,
    ) -> Excerpt {
        let batch = Batch { coverage, entries: entries.into() };
        let Self { expired_epoch, aged_epoch, .. } = *self;
        // The reads for this excerpt may have found damage, which `self.coverage` still includes.
        let damaged = self.segments.iter().filter(|segment| segment.is_damaged.load(Relaxed));
        let unreadable = Coverage::from_union(damaged.map(|segment| &segment.coverage));
        Excerpt { batch, next, expired_epoch, aged_epoch, pending_epoch: None, unreadable }
    }

    /// A segment counts as covered in the reply that reaches its end. After a failed read the search
    /// continues with the next segment, so no later reply does.
    pub(super) fn search_key(
        &self,
        disk: &dyn Disk,
        filter: KeyFilter,
        start: LogPosition,
    ) -> Excerpt {
        let (mut covered, mut entries, mut page_count) = (Vec::new(), Vec::new(), 0);
        'segments: for segment in
            self.segments.iter().filter(|it| it.number >= start.segment_number)
        {
            let offsets = match &segment.times {
                Some(times)
                    if filter.is_in_period(*times.end(), segment.coverage.find_last_epoch()) =>
                {
                    read_segment(segment, || segment.find_pages(disk, filter.key))
                }
                _ => Some(Vec::new()),
            };
            let Some(offsets) = offsets else { continue };
            let positions = offsets
                .into_iter()
                .map(|offset| LogPosition { segment_number: segment.number, offset });
            for position in positions.filter(|position| *position >= start) {
                if entries.len() >= TARGET_REPLY_BYTES || page_count >= MAX_PAGE_COUNT {
                    return self.build_excerpt(
                        Coverage::from_union(covered),
                        entries,
                        Some(position),
                    );
                }
                page_count += 1;
                let matches = read_segment(segment, || {
                    let page =
                        segment.file.read_page(disk, position.offset.into(), PageKind::Entries)?;
                    filter_entries(&page.0, filter)
                });
                let Some(mut matches) = matches else { continue 'segments };
                entries.append(&mut matches);
            }
            covered.push(&segment.coverage);
        }
        for batch in &self.unsaved {
            if let Ok(mut matches) = filter_entries(&batch.entries, filter) {
                entries.append(&mut matches);
                covered.push(&batch.coverage);
            }
        }
        self.build_excerpt(Coverage::from_union(covered), entries, None)
    }

    /// Returns entries of `epochs`, usually the oldest that the log has. A damaged segment still
    /// supplies its intact frames.
    pub(super) fn read_epochs(&self, disk: &dyn Disk, epochs: &Coverage) -> Excerpt {
        let segments = self.segments.iter().filter(|it| !it.coverage.intersect(epochs).is_empty());
        let frames = segments.flat_map(|segment| {
            let frames = read_segment(segment, || segment.find_frames(disk, epochs));
            let frames = frames.into_iter().flatten();
            frames.filter_map(|frame| read_segment(segment, || segment.read_frame(disk, &frame)))
        });
        let (mut missing, mut entries, mut next) = (epochs.clone(), Vec::new(), None);
        for (index, batch) in frames.chain(self.unsaved.iter().cloned()).enumerate() {
            let Ok(batch) = batch.restrict(&missing) else { continue };
            missing = missing.subtract(&batch.coverage);
            entries.extend_from_slice(&batch.entries);
            if entries.len() >= TARGET_REPLY_BYTES || index >= MAX_FRAME_COUNT {
                next = Some(LogPosition::default());
                break;
            }
        }
        self.build_excerpt(epochs.subtract(&missing), entries, next)
    }
}
