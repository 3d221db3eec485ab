//! The time budget of one run of handlers, after which the server turns to its other duties.

use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::node::Time;

/// Returns monotonic time from any origin. A server reads it after each handler, and uses only the
/// differences within one poll.
pub type Clock = Arc<dyn Fn() -> Duration + Send + Sync>;

/// A step starts no handler after this time. A handler that takes longer is *slow*.
pub(super) const STEP_TIME: Duration = Duration::from_millis(1);

/// The least that a handler is charged, so that a step ends even if the [`Clock`] stands still.
const MIN_COST: Duration = Duration::from_nanos(250);

pub(super) struct Step {
    clock: Clock,
    last_reading: Duration,
    /// The time at which the last handler ended.
    pub now: Time,
    end: Time,
}

impl Step {
    pub(super) fn new(clock: Clock, now: Time) -> Self {
        Self { last_reading: clock(), clock, now, end: now + STEP_TIME }
    }

    pub(super) fn has_time(&self) -> bool {
        self.now < self.end
    }

    /// Returns the time since the previous call, or since the start of the step.
    pub(super) fn measure_cost(&mut self) -> Duration {
        self.measure_total_cost(1)
    }

    /// Like [`Self::measure_cost`], after `task_count` tasks.
    pub(super) fn measure_total_cost(&mut self, task_count: u32) -> Duration {
        let reading = (self.clock)();
        let cost = (reading - std::mem::replace(&mut self.last_reading, reading))
            .max(MIN_COST * task_count);
        self.now += cost;
        cost
    }
}
