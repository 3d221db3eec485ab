//! Measures how often something happens.

use std::time::Duration;

use worldcut_protocol::node::Time;

/// Several ticks, since a server sends its views in bursts.
const SAMPLE_PERIOD: Duration = Duration::from_millis(200);

pub struct RateMeter {
    sample_start: Time,
    count: usize,
    rate_per_s: u32,
}

impl RateMeter {
    pub fn new(now: Time) -> Self {
        Self { sample_start: now, count: 0, rate_per_s: 0 }
    }

    /// Adds `count` events, and returns the rate of the last finished sample.
    pub fn measure_rate(&mut self, now: Time, count: usize) -> u32 {
        self.count += count;
        let elapsed = now - self.sample_start;
        if elapsed >= SAMPLE_PERIOD {
            let rate_per_s = (self.count as f64 / elapsed.as_secs_f64()) as u32;
            *self = Self { rate_per_s, ..Self::new(now) };
        }
        self.rate_per_s
    }
}
