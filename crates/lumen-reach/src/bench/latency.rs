//! Latency histograms that can be stored and merged.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// The length of the windows in which the benchmark computes percentiles.
pub const WINDOW_S: f64 = 10.0;

/// Durations in microseconds, to three significant digits.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Latencies {
    pub fn record(&mut self, duration_s: f64) {
        self.record_count((duration_s * 1e6).round() as u64, 1);
    }

    pub fn add_latencies(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns `None` if nothing was recorded.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1e3)
    }

    pub fn record_count(&mut self, duration_us: u64, count: u64) {
        self.0.record_n(duration_us, count).expect("the histogram resizes itself");
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are supported"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        for (duration_us, count) in buckets {
            latencies.record_count(duration_us, count);
        }
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        let buckets = latencies.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

/// The latencies of the economic actions of one window.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Window {
    pub result: Latencies,
    pub durable: Latencies,
}

impl Window {
    pub fn add_window(&mut self, other: &Self) {
        self.result.add_latencies(&other.result);
        self.durable.add_latencies(&other.durable);
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::codec;

    use super::*;

    #[test]
    fn quantiles_survive_encoding_and_merging() {
        let mut halves = [Latencies::default(), Latencies::default()];
        for duration_ms in 1..=1000 {
            halves[duration_ms % 2].record(duration_ms as f64 / 1e3);
        }
        let mut merged = Latencies::default();
        assert_eq!(merged.get_quantile_ms(0.5), None);
        for half in &halves {
            merged.add_latencies(&codec::decode(&codec::encode(half)).unwrap());
        }
        for (quantile, expected_ms) in [(0.5, 500.0), (0.99, 990.0), (1.0, 1000.0)] {
            let actual_ms = merged.get_quantile_ms(quantile).unwrap();
            assert!((expected_ms..expected_ms + 1.0).contains(&actual_ms), "{actual_ms}");
        }
    }
}
