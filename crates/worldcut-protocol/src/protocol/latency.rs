//! The histogram in which a gateway counts the times from an action's arrival to its `durable` notice.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The inclusive upper bound of each bucket but the last, which has none.
pub const LATENCY_BOUNDS_MS: [u32; 13] =
    [5, 10, 20, 35, 50, 75, 100, 150, 250, 500, 1_000, 2_500, 10_000];

/// Counts since the start of a process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    /// One count for each of [`LATENCY_BOUNDS_MS`], and one for longer times. They are not cumulative.
    pub counts: [u64; LATENCY_BOUNDS_MS.len() + 1],
    pub sum_us: u64,
}

impl LatencyHistogram {
    pub fn record_latency(&mut self, latency: Duration) {
        let latency_us = latency.as_micros() as u64;
        let is_exceeded = |bound_ms: &u32| u64::from(*bound_ms) * 1_000 < latency_us;
        self.counts[LATENCY_BOUNDS_MS.partition_point(is_exceeded)] += 1;
        self.sum_us += latency_us;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_includes_its_upper_bound() {
        let mut histogram = LatencyHistogram::default();
        for latency_us in [0, 5_000, 5_001, 250_000, 250_001, 60_000_000] {
            histogram.record_latency(Duration::from_micros(latency_us));
        }
        assert_eq!(histogram.counts, [2, 1, 0, 0, 0, 0, 0, 0, 1, 1, 0, 0, 0, 1]);
        assert_eq!(histogram.sum_us, 60_510_002);
    }
}
