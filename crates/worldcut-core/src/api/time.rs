//! Wall-clock time, and timers that are due at such a time.

use std::time::{Duration, SystemTime};

use worldcut_protocol::ids::Tick;

use super::{Context, Message, TimerId};

/// A timer whose `due` is this plus `n` fires at Unix time `n` in milliseconds. Earlier releases stored
/// any tick there, so the range avoids round numbers, which a game may have used for "never".
pub(crate) const FIRST_WALL_CLOCK_DUE: Tick = 0xa5c3 << 48;

/// Later times, after the year 6000, count as this one.
const MAX_UNIX_TIME_MS: u128 = 1 << 47;

/// Returns the highest `due` of a wall-clock timer that may fire at `unix_time`.
pub(crate) fn get_wall_clock_due(unix_time: Duration) -> Tick {
    FIRST_WALL_CLOCK_DUE + unix_time.as_millis().min(MAX_UNIX_TIME_MS) as u64
}

impl Context<'_> {
    /// Returns the wall-clock time of this object's server. It is constant during a handler.
    ///
    /// Unlike [`Self::get_tick`], it advances during downtime and never goes back in a rollback. It is
    /// only as exact as the hosts' clocks, so it can step back when the object changes servers.
    pub fn get_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.executor.process.unix_time
    }

    /// Like [`Self::start_timer`], for the first tick in which [`Self::get_time`] has reached `time`.
    /// A timer that becomes due while the cluster is down fires once after the restart.
    pub fn start_timer_at<M: Message>(&mut self, time: SystemTime, message: M) -> TimerId {
        let unix_time = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let rounded_up = unix_time.saturating_add(Duration::from_nanos(999_999));
        self.write_timer(get_wall_clock_due(rounded_up), message)
    }
}
