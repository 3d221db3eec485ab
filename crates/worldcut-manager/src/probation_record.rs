//! The catalog's record of a probation.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{Generation, Incarnation};

pub(super) const FIRST_SLOWNESS_DURATION: Duration = Duration::from_secs(20);

/// Each repeat multiplies the duration by this, up to [`MAX_DURATION`].
const GROWTH_FACTOR: u32 = 4;

const MAX_DURATION: Duration = Duration::from_secs(60 * 60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Cause {
    Slowness,
    Failures,
}

/// A server's current or last probation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Probation {
    pub cause: Cause,
    pub repeat_count: u32,
    /// The generation in which it started.
    pub generation: Generation,
    /// `None` while it lasts.
    pub end_unix_time_ms: Option<u64>,
    /// Since when the server has been up and not slow, once that has lasted for some seconds.
    #[serde(default)]
    pub recovery_unix_time_ms: Option<u64>,
    /// The server's process when it started.
    #[serde(default)]
    pub incarnation: Option<Incarnation>,
    /// That process has failed with shards after two probations, in which it was healthy without them.
    #[serde(default)]
    pub is_indefinite: bool,
}

impl Probation {
    pub(super) fn is_active(&self) -> bool {
        self.end_unix_time_ms.is_none()
    }

    /// Ends it, so that the next one is no repeat.
    pub(super) fn cancel(&mut self) {
        self.end_unix_time_ms = Some(0);
    }

    pub(super) fn is_cancelled(&self) -> bool {
        self.end_unix_time_ms == Some(0)
    }

    /// Returns whether no healthy time of the server's `current` process ends the probation.
    pub(super) fn needs_restart(&self, current: Option<Incarnation>) -> bool {
        self.is_indefinite && current == self.incarnation
    }

    /// Returns for how long the server must be up and on time.
    pub(super) fn get_duration(&self) -> Duration {
        let first = match self.cause {
            Cause::Slowness => FIRST_SLOWNESS_DURATION,
            Cause::Failures => Duration::from_secs(10),
        };
        first.saturating_mul(GROWTH_FACTOR.saturating_pow(self.repeat_count)).min(MAX_DURATION)
    }
}
