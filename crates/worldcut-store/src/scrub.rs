//! Looks for damage before anything needs the data.
//!
//! A pass verifies every block once in `store.scrub_period_ms`. A probe reads one frame directory
//! several times in each failure timeout, so that an idle store also notices a disk whose reads fail.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use worldcut_protocol::bulk::{Budget, Work};
use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::settings::Settings;

use super::file::{File, FileTable};
use super::frame::{Frame, ReadFault, verify_frame};
use super::{Event, StoreEvent};

/// One job reads frames until it has passed this size.
pub(super) const STEP_BYTES: u64 = 2 << 20;
const PROBES_PER_TIMEOUT: u32 = 4;

/// The outcome of a probe, or of one step of a pass.
pub(super) struct ScrubStep {
    pub file: Arc<File>,
    is_probe: bool,
    /// The offset of the next frame, unless a read has failed.
    pub result: Result<u64, ReadFault>,
}

pub(super) struct Scrubber {
    pass_period: Duration,
    /// The file number and offset of the next step.
    cursor: (u64, u64),
    /// The pass ends with this file. New files may appear faster than it can read them.
    last_number: u64,
    next_pass: Time,
    /// When the running step started.
    pub step_start: Option<Time>,
    probe_period: Duration,
    /// The number of the last probed file.
    probed_number: u64,
    next_probe: Time,
    /// When the running probe started.
    pub probe_start: Option<Time>,
}

/// Verifies the frames of one step from offset `start`, and returns their end.
fn verify_frames(file: &File, start: u64) -> Result<u64, ReadFault> {
    let (mut offset, limit) = (start, file.synced_length.load(Relaxed));
    while offset < limit.min(start + STEP_BYTES) {
        offset = verify_frame(file, offset, limit)?;
    }
    Ok(offset)
}

impl Scrubber {
    pub(super) fn new(settings: &Settings) -> Self {
        Self {
            pass_period: Duration::from_millis(settings.store.scrub_period_ms),
            cursor: (0, 0),
            last_number: 0,
            next_pass: Time::ZERO,
            step_start: None,
            probe_period: settings.failure.get_timeout() / PROBES_PER_TIMEOUT,
            probed_number: 0,
            next_probe: Time::ZERO,
            probe_start: None,
        }
    }

    /// Starts the step and the probe that are due. Both skip damaged files, which have their own job.
    pub(super) fn poll(
        &mut self,
        now: Time,
        budget: &mut Budget,
        files: &FileTable,
        effects: &mut Effects<StoreEvent>,
    ) {
        if self.step_start.is_none()
            && (self.cursor != (0, 0) || now >= self.next_pass)
            && now >= budget.request_step(now, Work::Scrub)
        {
            self.start_step(now, files, effects);
        }
        if self.probe_start.is_none() && now >= self.next_probe {
            self.start_probe(now, files, effects);
        }
    }

    fn start_step(&mut self, now: Time, files: &FileTable, effects: &mut Effects<StoreEvent>) {
        if self.cursor == (0, 0) {
            (self.next_pass, self.last_number) = (now + self.pass_period, files.get_last_number());
        }
        let next_file = files.list_files_from(self.cursor.0).find(|file| !file.is_damaged());
        let Some(file) = next_file.filter(|file| file.number <= self.last_number).cloned() else {
            self.cursor = (0, 0);
            return;
        };
        if file.number != self.cursor.0 {
            self.cursor = (file.number, 0);
        }
        self.step_start = Some(now);
        let offset = self.cursor.1;
        effects.spawn(JobClass::Background, move || {
            let result = verify_frames(&file, offset);
            StoreEvent(Event::Scrubbed(ScrubStep { file, is_probe: false, result }))
        });
    }

    fn start_probe(&mut self, now: Time, files: &FileTable, effects: &mut Effects<StoreEvent>) {
        self.next_probe = now + self.probe_period;
        let mut candidates =
            files.list_files_from(self.probed_number + 1).chain(files.list_files());
        // A probe would keep a file without live blocks from its removal.
        let file = candidates.find(|file| {
            file.has_live_blocks() && !file.is_damaged() && file.synced_length.load(Relaxed) > 0
        });
        let Some(file) = file.cloned() else { return };
        (self.probe_start, self.probed_number) = (Some(now), file.number);
        // The wait for a background thread on a busy host would count as a hung read.
        effects.spawn(JobClass::Urgent, move || {
            let frame = Frame::read(&file, 0, file.synced_length.load(Relaxed));
            let result = frame.map(|frame| frame.end);
            StoreEvent(Event::Scrubbed(ScrubStep { file, is_probe: true, result }))
        });
    }

    pub(super) fn finish_step(&mut self, step: &ScrubStep, budget: &mut Budget) {
        if step.is_probe {
            self.probe_start = None;
            return;
        }
        let ((number, start), end) = (self.cursor, step.result.as_ref().ok().copied());
        budget.charge_bytes(Work::Scrub, end.map_or(0, |end| end - start));
        let next_offset = end.filter(|end| *end < step.file.synced_length.load(Relaxed));
        let next_offset = next_offset.filter(|end| *end >= start + STEP_BYTES);
        self.cursor = next_offset.map_or((number + 1, 0), |offset| (number, offset));
        self.step_start = None;
    }
}
