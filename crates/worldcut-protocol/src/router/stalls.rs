//! Detects that a router's own process stalls again and again.
//!
//! Probation empties a slow machine, but other machines may share its router. Such a router stops
//! answering pings, so that its nodes and neighbors bypass it as if it had stopped. The only router of a
//! small cluster reports its stalls instead, and the nodes connect directly.

use std::collections::VecDeque;
use std::time::Duration;

use crate::node::Time;
use crate::settings::HEARTBEAT_PERIOD;

/// A heartbeat that is this late counts as a stall.
const MIN_STALL_DURATION: Duration = HEARTBEAT_PERIOD.saturating_mul(2);
const STALL_EXPIRY: Duration = Duration::from_secs(30);
const REPEATED_STALL_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct Stalls {
    last_heartbeat_time: Option<Time>,
    /// The end of each stall within [`STALL_EXPIRY`].
    end_times: VecDeque<Time>,
}

impl Stalls {
    pub(super) fn record_heartbeat(&mut self, now: Time) {
        let gap = now - self.last_heartbeat_time.replace(now).unwrap_or(now);
        self.end_times.extend((gap >= HEARTBEAT_PERIOD + MIN_STALL_DURATION).then_some(now));
        self.end_times.retain(|time| now < *time + STALL_EXPIRY);
    }

    pub(super) fn has_recent_stall(&self) -> bool {
        !self.end_times.is_empty()
    }

    pub(super) fn are_repeated(&self) -> bool {
        self.end_times.len() >= REPEATED_STALL_COUNT
    }
}
