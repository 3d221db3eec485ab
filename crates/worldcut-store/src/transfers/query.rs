//! Answers a query from the transfer log's contents. It blocks, so only a job calls it.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use worldcut_protocol::disk::Disk;
use worldcut_protocol::protocol::transfers::{Excerpt, LogPosition};
use worldcut_protocol::transfers::{Batch, Coverage, Entry, Key};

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

/// Returns the encoded `entries` that have `key`, from `min_unix_time_ms` on.
fn filter_entries(entries: &[u8], key: Key, min_unix_time_ms: u64) -> io::Result<Vec<u8>> {
    let mut matches = Vec::new();
    for entry in Entry::decode_all(entries) {
        let (Entry { record, .. }, bytes) = entry.map_err(build_invalid_data_error)?;
        if record.unix_time_ms >= min_unix_time_ms && record.list_keys().any(|it| it == key) {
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
        Excerpt { batch, next, expired_epoch: self.expired_epoch }
    }

    /// A segment counts as covered in the reply that reaches its end. After a failed read the search
    /// continues with the next segment, so no later reply does.
    pub(super) fn search_key(
        &self,
        disk: &dyn Disk,
        (key, min_unix_time_ms): (Key, u64),
        start: LogPosition,
    ) -> Excerpt {
        let (mut covered, mut entries, mut page_count) = (Vec::new(), Vec::new(), 0);
        'segments: for segment in
            self.segments.iter().filter(|it| it.number >= start.segment_number)
        {
            let offsets = match &segment.times {
                Some(times) if *times.end() >= min_unix_time_ms => {
                    read_segment(segment, || segment.find_pages(disk, key))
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
                    filter_entries(&page.0, key, min_unix_time_ms)
                });
                let Some(mut matches) = matches else { continue 'segments };
                entries.append(&mut matches);
            }
            covered.push(&segment.coverage);
        }
        for batch in &self.unsaved {
            if let Ok(mut matches) = filter_entries(&batch.entries, key, min_unix_time_ms) {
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
