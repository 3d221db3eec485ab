//! A log that could not be read at the start. An error proves nothing about its contents, so it is
//! read again. If the error lasts, the log counts as the one stale disk that a restart tolerates.

use std::io;
use std::time::Duration;

use worldcut_protocol::disk::Disk;
use worldcut_protocol::node::Time;

use super::DISK_RETRY_DELAY;
use super::image::Image;

/// How long the reads must fail before the peers' log may replace this one.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct UnreadLog {
    pub error: io::Error,
    first_read_time: Option<Time>,
    next_read_time: Time,
}

/// Returns whether the file is intact, but not one that this build reads.
fn is_format_error(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::Unsupported | io::ErrorKind::InvalidData)
}

impl UnreadLog {
    /// Passes on an error of the format, which no repeat can end.
    pub(super) fn new(error: io::Error) -> io::Result<Self> {
        if is_format_error(&error) {
            return Err(error);
        }
        tracing::error!("{error}");
        Ok(Self { error, first_read_time: None, next_read_time: Time::ZERO })
    }

    /// Reads the file again if that is due, and returns its log once that succeeds. This blocks, as at
    /// the start: the manager serves nothing meanwhile.
    pub(super) fn retry_read(&mut self, now: Time, disk: &dyn Disk) -> Option<Option<Image>> {
        self.first_read_time.get_or_insert(now);
        if now < self.next_read_time {
            return None;
        }
        self.next_read_time = now + DISK_RETRY_DELAY;
        Image::read_file(disk).map_err(|error| self.error = error).ok()
    }

    pub(super) fn has_timed_out(&self, now: Time) -> bool {
        self.first_read_time.is_some_and(|time| now >= time + READ_TIMEOUT)
            && !is_format_error(&self.error)
    }
}
