//! Verifies the checksums of the transfer log's files, so that damage is repaired while other stores still
//! have intact copies.
//!
//! It shares [`Work::Scrub`] with the [archive's scrub](crate::scrub), but has passes of its own, so a large
//! log does not suspend those of the archive.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use worldcut_protocol::bulk::{Budget, Work};
use worldcut_protocol::disk::Disk;
use worldcut_protocol::node::Time;

use super::page::PagedFile;
use super::query::read_segment;
use super::segment::Segment;
use crate::scrub::STEP_BYTES;

/// The progress in one segment. It moves into the job of each step.
pub(crate) struct SegmentScrub {
    segment: Arc<Segment>,
    /// The value of [`Segment::is_damaged`] before the first step.
    was_damaged: bool,
    /// The remaining files, each with its end offset, or `None` before the first step. The last is next.
    files: Option<Vec<(PagedFile, u64)>>,
    offset: u64,
    /// The bytes that the last step has verified.
    step_bytes: u64,
    has_failed: bool,
}

impl SegmentScrub {
    pub(super) fn new(segment: Arc<Segment>) -> Self {
        let was_damaged = segment.is_damaged.load(Relaxed);
        Self { segment, was_damaged, files: None, offset: 0, step_bytes: 0, has_failed: false }
    }

    pub(super) fn is_finished(&self) -> bool {
        self.has_failed || self.files.as_ref().is_some_and(Vec::is_empty)
    }

    /// Verifies up to [`STEP_BYTES`], and updates [`Segment::is_damaged`]. It blocks.
    pub(super) fn run_step(&mut self, disk: &dyn Disk) {
        self.step_bytes = 0;
        self.has_failed = self.verify_pages(disk).is_none();
        // A file that is not found counts too. If it has only expired, nothing reads the flag again.
        if self.has_failed || self.was_damaged && self.is_finished() {
            self.segment.is_damaged.store(self.has_failed, Relaxed);
        }
    }

    fn verify_pages(&mut self, disk: &dyn Disk) -> Option<()> {
        let segment = &*self.segment;
        if self.files.is_none() {
            self.files = Some(read_segment(segment, || segment.list_valid_pages(disk))?);
        }
        let files = self.files.as_mut()?;
        while let Some((file, end_offset)) = files.last() {
            if self.offset >= *end_offset {
                disk.release_cache(&file.name);
                files.pop();
                self.offset = 0;
            } else if self.step_bytes < STEP_BYTES / 2 {
                let offsets = self.offset..(self.offset + STEP_BYTES).min(*end_offset);
                let offset = read_segment(segment, || file.verify_pages(disk, offsets.clone()))?;
                self.step_bytes += offset - std::mem::replace(&mut self.offset, offset);
            } else {
                break;
            }
        }
        Some(())
    }
}

pub(super) struct LogScrubber {
    pass_period: Duration,
    next_pass_time: Time,
    /// The segments that the pass has not begun. New ones may appear faster than it can read them.
    remaining_numbers: Range<u64>,
    unfinished_scrub: Option<SegmentScrub>,
    /// No step starts before this time, which is [`Time::MAX`] while one runs.
    resume_time: Time,
}

impl LogScrubber {
    pub(super) fn new(pass_period: Duration) -> Self {
        Self {
            pass_period,
            next_pass_time: Time::ZERO,
            remaining_numbers: 0..0,
            unfinished_scrub: None,
            resume_time: Time::ZERO,
        }
    }

    /// Returns the scrub whose next step is due, if `budget` admits it. `segments` are sorted by number.
    pub(super) fn start_step(
        &mut self,
        now: Time,
        segments: &[Arc<Segment>],
        budget: &mut Budget,
    ) -> Option<SegmentScrub> {
        let is_in_pass = self.unfinished_scrub.is_some() || !self.remaining_numbers.is_empty();
        if now < self.resume_time || !is_in_pass && now < self.next_pass_time {
            return None;
        }
        if !is_in_pass {
            self.remaining_numbers = 0..segments.last()?.number + 1;
            self.next_pass_time = now + self.pass_period;
        }
        if now < budget.request_step(now, Work::Scrub) {
            return None;
        }
        let scrub = self.unfinished_scrub.take().or_else(|| {
            let numbers = &mut self.remaining_numbers;
            let segment = segments.iter().find(|segment| numbers.contains(&segment.number));
            numbers.start = segment.map_or(numbers.end, |segment| segment.number + 1);
            segment.cloned().map(SegmentScrub::new)
        })?;
        self.resume_time = Time::MAX;
        Some(scrub)
    }

    pub(super) fn finish_step(&mut self, now: Time, scrub: SegmentScrub, budget: &mut Budget) {
        budget.charge_bytes(Work::Scrub, scrub.step_bytes);
        // While all reads fail, the store would otherwise begin to copy its whole log again.
        let has_new_damage = scrub.has_failed && !scrub.was_damaged;
        self.resume_time = if has_new_damage { now + self.pass_period } else { now };
        self.unfinished_scrub = Some(scrub).filter(|scrub| !scrub.is_finished());
    }
}
