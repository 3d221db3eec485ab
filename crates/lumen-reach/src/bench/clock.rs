//! The workload's clock.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// Counts seconds from the end of the warm-up, so it is negative during the warm-up.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    warmup_start: Instant,
    warmup_s: f64,
}

impl RunClock {
    /// Reads the wall clock only here, so that the processes of one machine agree on the start.
    pub fn new(warmup_start: SystemTime, warmup_s: f64) -> Self {
        Self { warmup_start: Instant::now() - warmup_start.elapsed().unwrap_or_default(), warmup_s }
    }

    pub fn get_time_s(self) -> f64 {
        self.warmup_start.elapsed().as_secs_f64() - self.warmup_s
    }

    pub async fn sleep_until(self, time_s: f64) {
        let offset = Duration::from_secs_f64((time_s + self.warmup_s).max(0.0));
        tokio::time::sleep_until(self.warmup_start + offset).await;
    }
}
