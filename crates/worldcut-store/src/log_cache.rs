//! Decides when the log leaves the page cache.
//!
//! Growing the cache can take longer than the sync (`journal/decisions/archive.md`), so a slow log releases
//! its pages. Otherwise it stays cached, for compaction and above all for a rollback.

use std::time::Duration;

use worldcut_protocol::node::Time;

/// A log frame that takes this long delays the next snapshot.
const SLOW_FRAME_DURATION: Duration = Duration::from_millis(100);
/// How long the log counts as slow after such a frame.
const RELEASE_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct LogCache {
    release_until: Time,
}

impl LogCache {
    /// Records that a frame took `duration` to write and sync. Returns whether the log is slow.
    pub(super) fn record_frame(&mut self, now: Time, duration: Duration) -> bool {
        if duration >= SLOW_FRAME_DURATION {
            self.release_until = now + RELEASE_DURATION;
        }
        now < self.release_until
    }
}
