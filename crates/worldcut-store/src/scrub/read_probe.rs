//! Tells a disk whose reads fail from one that has a bad block, by reading from several files.
//!
//! Repair hides such a disk: it replaces each unreadable layer with a copy that nothing reads back.
//! The probe also runs without any error, so that stores notice a common fault at the same time.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use worldcut_protocol::node::{Effects, JobClass, Time};

use crate::file::{File, FileTable};
use crate::frame::{Frame, FrameError};
use crate::{Event, StoreEvent};

/// A probe reads the first frame directory of this many of the newest files.
const MAX_FILE_COUNT: usize = 8;
const PROBES_PER_TIMEOUT: u32 = 4;

/// The outcome of one probe.
struct ProbeResult {
    file_count: usize,
    errors: Vec<String>,
}

impl ProbeResult {
    fn read_files(
        files: Vec<Arc<File>>,
        must_bypass_cache: bool,
        started_read_count: &AtomicUsize,
    ) -> Self {
        let mut result = Self { file_count: 0, errors: Vec::new() };
        for file in files {
            started_read_count.fetch_add(1, Relaxed);
            if must_bypass_cache {
                file.disk.release_cache(&file.name);
            }
            match Frame::read(&file, 0, file.length.load(Relaxed)) {
                // A frame that was never synced may be torn.
                Err(FrameError::Corrupt) if file.synced_length.load(Relaxed) == 0 => continue,
                // A newer file is intact, so this is past damage, which the store may have to keep.
                Err(FrameError::Corrupt) if result.errors.len() < result.file_count => continue,
                Err(error) => result.errors.push(format!("{}: {error}", file.name)),
                Ok(_) => {}
            }
            result.file_count += 1;
        }
        result
    }
}

/// The state that a probe's job shares with the store.
#[derive(Default)]
struct RunningProbe {
    started_read_count: AtomicUsize,
    result: OnceLock<ProbeResult>,
}

#[derive(Default)]
pub(crate) struct ReadProbe {
    running_probe: Option<Arc<RunningProbe>>,
    /// The running probe's `started_read_count`, and when a poll first saw that value.
    progress: (usize, Time),
    next_probe_time: Time,
    /// The store's count of damaged blocks at the start of the last probe.
    corrupt_block_count: u64,
    /// When the probes began to fail.
    first_failure_time: Option<Time>,
    /// Present once they have failed for the failure timeout.
    pub error: Option<String>,
    /// Whether `error` is present and the last probe could read no file, not even the newest.
    pub is_disk_unreadable: bool,
}

impl ReadProbe {
    /// Records the result of a finished probe, and starts the next one if it is due.
    pub(crate) fn poll(
        &mut self,
        now: Time,
        timeout: Duration,
        files: &FileTable,
        corrupt_block_count: u64,
        effects: &mut Effects<StoreEvent>,
    ) {
        let finished_probe = self.running_probe.take_if(|probe| probe.result.get().is_some());
        if let Some(result) = finished_probe.as_ref().and_then(|probe| probe.result.get()) {
            self.record_result(now, timeout, result);
        }
        let read_count =
            self.running_probe.as_ref().map_or(0, |probe| probe.started_read_count.load(Relaxed));
        if read_count != self.progress.0 {
            self.progress = (read_count, now);
        }
        if self.running_probe.is_some() || now < self.next_probe_time {
            return;
        }
        self.next_probe_time = now + timeout / PROBES_PER_TIMEOUT;
        // The page cache can hide a failing disk, but recoveries need it while the disk works.
        let must_bypass_cache =
            self.first_failure_time.is_some() || corrupt_block_count > self.corrupt_block_count;
        self.corrupt_block_count = corrupt_block_count;
        // Slow probes follow each other without a gap, and would keep an unused file from removal.
        let files = files.list_files().rev().filter(|file| Arc::strong_count(file) > 1);
        let files = files.filter(|file| file.length.load(Relaxed) > 0);
        let files = Vec::from_iter(files.take(MAX_FILE_COUNT).cloned());
        let probe = self.running_probe.insert(Arc::default()).clone();
        effects.spawn(JobClass::Background, move || {
            let RunningProbe { started_read_count, result } = &*probe;
            result.get_or_init(|| {
                ProbeResult::read_files(files, must_bypass_cache, started_read_count)
            });
            StoreEvent(Event::Finished)
        });
    }

    /// Returns when the running read began. A probe that waits for a thread has none.
    pub(crate) fn get_read_start_time(&self) -> Option<Time> {
        let (read_count, start_time) = self.progress;
        (read_count > 0).then_some(start_time)
    }

    /// A failure begins when most files are unreadable, and lasts while more than one is.
    fn record_result(&mut self, now: Time, timeout: Duration, result: &ProbeResult) {
        let ProbeResult { file_count, errors } = result;
        let error_count = errors.len();
        let is_failing =
            2 * error_count > *file_count || self.first_failure_time.is_some() && error_count > 1;
        self.first_failure_time = is_failing.then(|| self.first_failure_time.unwrap_or(now));
        self.error = self.first_failure_time.filter(|time| now >= *time + timeout).map(|_| {
            format!("reads fail in {error_count} of {file_count} files, such as {}", errors[0])
        });
        self.is_disk_unreadable = self.error.is_some() && error_count == *file_count;
    }
}
