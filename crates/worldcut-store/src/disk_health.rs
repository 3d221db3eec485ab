//! Decides whether the disk is failing. The leader replaces a store that reports so for long enough.

use std::time::Duration;

use worldcut_protocol::node::Time;
use worldcut_protocol::timeouts::{MAX_REPLICA_LAG, MAX_WRITE_TIMEOUT};

use super::frame::WriteError;
use super::space::Space;

/// A write that has not failed again for this long is no longer being retransmitted.
const WRITE_FAILURE_EXPIRY: Duration = MAX_WRITE_TIMEOUT.saturating_mul(2);
/// The same on a disk that the next writes or merges would probably fill again.
const NEARLY_FULL_EXPIRY: Duration = Duration::from_secs(60);
/// A job other than the log's hangs after this many failure timeouts. It may wait for a core.
pub(super) const JOB_TIMEOUTS: u32 = 4;
/// The same for a verification, and a compaction that writes nothing. Both may have much to read.
pub(super) const LONG_JOB_TIMEOUTS: u32 = 30;

struct WriteFailure {
    error: String,
    time: Time,
    byte_count: usize,
}

#[derive(Default)]
pub(super) struct DiskHealth {
    /// The time that the last frame of the log took. The next one probably takes as long.
    pub log_duration: Duration,
    /// The last write that failed.
    write_failure: Option<WriteFailure>,
    /// The first of the read-backs that have failed since the last successful write.
    read_failure: Option<WriteFailure>,
    /// Why the disk is failing, as of the last [`Self::update_error`].
    pub error: Option<String>,
}

impl DiskHealth {
    pub(super) fn is_slow(&self) -> bool {
        self.log_duration > MAX_REPLICA_LAG
    }

    /// A disk that cannot read back its writes is no replica.
    pub(super) fn is_readable(&self) -> bool {
        self.read_failure.is_none()
    }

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
    }

    /// A smaller frame than the one that failed proves nothing: a quota may leave room for it. Nor does
    /// one that only just fits while compaction frees space.
    pub(super) fn record_write_success(&mut self, now: Time, byte_count: usize, space: &Space) {
        self.read_failure = None;
        self.write_failure.take_if(|failure| match space.fits_after_expiry(0) {
            false => now >= failure.time + NEARLY_FULL_EXPIRY,
            true => byte_count >= failure.byte_count || now >= failure.time + WRITE_FAILURE_EXPIRY,
        });
    }

    /// Returns whether only a further write can show that a fault has ended.
    pub(super) fn needs_write(&self, timeout: Duration) -> bool {
        self.write_failure.is_some()
            || !self.is_readable()
            || self.log_duration > MAX_REPLICA_LAG.min(timeout)
    }

    /// Returns whether the disk has begun to fail. `hung_job` describes a job that has not returned, and
    /// `catalog_error` is that of the last write of `pins`.
    pub(super) fn update_error(
        &mut self,
        now: Time,
        timeout: Duration,
        hung_job: Option<String>,
        catalog_error: Option<&String>,
    ) -> bool {
        let read_failure = self.read_failure.as_ref().filter(|it| now >= it.time + timeout);
        let error = self.write_failure.as_ref().map(|failure| &failure.error).or(catalog_error);
        let error = hung_job.or_else(|| error.or(read_failure.map(|it| &it.error)).cloned());
        let is_new = self.error.is_none() && error.is_some();
        if is_new {
            tracing::error!(error, "the archive's disk is failing");
        }
        self.error = error;
        is_new
    }
}
