//! Decides whether the disk is failing. The leader replaces a store that reports so for long enough.

use std::time::Duration;

use worldcut_protocol::node::Time;
use worldcut_protocol::timeouts::MAX_WRITE_TIMEOUT;

use super::Store;
use super::frame::WriteError;

const EMPTY_FRAME_DELAY: Duration = Duration::from_millis(500);
/// A write that has not failed again for this long is no longer being retransmitted.
const WRITE_FAILURE_EXPIRY: Duration = MAX_WRITE_TIMEOUT.saturating_mul(2);
/// The same on a disk that the next writes or merges would probably fill again.
const NEARLY_FULL_EXPIRY: Duration = Duration::from_secs(60);
/// A job other than the log's hangs after this many failure timeouts. It may wait for a core.
pub(super) const JOB_TIMEOUTS: u32 = 4;
/// The same for a compaction that writes nothing, which may have much to read first.
const COMPACTION_TIMEOUTS: u32 = 30;

/// The last write that failed.
pub(super) struct WriteFailure {
    error: String,
    time: Time,
    byte_count: usize,
}

impl Store {
    pub(super) fn record_write_failure(
        &mut self,
        now: Time,
        error: &WriteError,
        byte_count: usize,
    ) {
        let failure = WriteFailure { error: error.to_string(), time: now, byte_count };
        match error {
            WriteError::Io(_) => self.write_failure = Some(failure),
            WriteError::ReadBack { .. } => _ = self.read_failure.get_or_insert(failure),
        }
        self.update_disk_error(now);
    }

    /// A smaller frame than the one that failed proves nothing: a quota may leave room for it. Nor does
    /// one that only just fits while compaction frees space.
    pub(super) fn record_write_success(&mut self, now: Time, byte_count: usize) {
        self.read_failure = None;
        self.write_failure.take_if(|failure| match self.files.space.is_nearly_full() {
            true => now >= failure.time + NEARLY_FULL_EXPIRY,
            false => byte_count >= failure.byte_count || now >= failure.time + WRITE_FAILURE_EXPIRY,
        });
        self.update_disk_error(now);
    }

    pub(super) fn check_disk(&mut self, now: Time) {
        self.update_disk_error(now);
        // An empty frame saves the watermark of an idle world, and probes a disk that has failed.
        let needs_frame = self.synced_watermark.0 < self.watermark
            || self.write_failure.is_some()
            || self.read_failure.is_some()
            || self.was_log_slow
            || self.was_log_overdue;
        if needs_frame && self.log.is_idle_for(now, EMPTY_FRAME_DELAY) {
            self.log.enqueue(Vec::new(), None);
        }
    }

    fn update_disk_error(&mut self, now: Time) {
        let error = self.write_failure.as_ref().map(|failure| failure.error.clone());
        let error = error.or_else(|| self.catalog.write_error.clone());
        let timeout = self.config.settings.failure.get_timeout();
        let read_failure = self.read_failure.as_ref().filter(|it| now >= it.time + timeout);
        let error = error.or_else(|| read_failure.map(|failure| failure.error.clone()));
        let error = self.describe_hung_job(now).or(error);
        if let (None, Some(error)) = (&self.disk_error, &error) {
            tracing::error!(error, "the archive's disk is failing");
            self.is_status_due = true;
        }
        self.disk_error = error;
    }

    /// A hung disk returns no error, and the leader must not evict the servers that wait for it.
    fn describe_hung_job(&mut self, now: Time) -> Option<String> {
        let timeout = self.config.settings.failure.get_timeout();
        if self.was_log_overdue || self.log.is_overdue(now, timeout) {
            return Some(format!("a write is taking longer than failure.timeout_ms ({timeout:?})"));
        }
        let bulk_duration = self.bulk.is_writing().then(|| self.bulk.get_frame_duration(now));
        let read_start_times = [self.streams.get_read_start_time(), self.scrubber.step_start];
        let read_duration = read_start_times.into_iter().flatten().min().map(|time| now - time);
        let probe_duration = self.scrubber.probe_start.map(|time| now - time);
        let jobs = [
            ("a bulk write", bulk_duration, JOB_TIMEOUTS),
            ("a write of pins", self.catalog.measure_write_duration(now), JOB_TIMEOUTS),
            ("a read", read_duration, JOB_TIMEOUTS),
            ("a read probe", probe_duration, JOB_TIMEOUTS),
            (
                "a verification",
                self.damage.verification_start.map(|it| now - it),
                COMPACTION_TIMEOUTS,
            ),
            ("a compaction", self.compactor.measure_stall(now), COMPACTION_TIMEOUTS),
        ];
        let (job, _, count) =
            jobs.into_iter().find(|(_, it, count)| *it > Some(timeout * *count))?;
        Some(format!("{job} is taking longer than {count} times failure.timeout_ms ({timeout:?})"))
    }
}
