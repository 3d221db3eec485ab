//! The measurements that tell the causes of a long tick gap apart.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A tick gap of more than two periods.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LongTickGap {
    /// As in [`super::control::ServerLoad::tick_gaps_ms`].
    pub gap_ms: u32,
    /// The elapsed time in the game's handlers and systems.
    pub handler_time: Duration,
    /// `None` if the operating system does not provide it.
    pub thread: Option<ThreadUsage>,
}

/// What the operating system reports about the tick thread, from one tick's start to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ThreadUsage {
    pub cpu_time: Duration,
    pub run_queue_time: Duration,
    pub minor_fault_count: u64,
    pub major_fault_count: u64,
    /// The longest delay of a timer of another thread, which shares no lock with the tick thread.
    /// If that thread is real-time, only a stall of the host or of the process causes one.
    pub timer_delay: Duration,
    pub is_timer_realtime: bool,
}

impl fmt::Display for LongTickGap {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} ms in handlers", self.handler_time.as_millis())?;
        let Some(thread) = self.thread else { return Ok(()) };
        write!(
            formatter,
            ", {} ms of CPU time, {} ms in the run queue, {} minor and {} major page faults; \
             an independent {} thread stalled for {} ms",
            thread.cpu_time.as_millis(),
            thread.run_queue_time.as_millis(),
            thread.minor_fault_count,
            thread.major_fault_count,
            if thread.is_timer_realtime { "real-time" } else { "normal-priority" },
            thread.timer_delay.as_millis(),
        )
    }
}
