//! Measures how long shards run with nonresident objects, and what waits for those.

use std::fmt;

use serde::{Deserialize, Serialize};
use worldcut_protocol::protocol::residency::ResidencyLoad;

use super::latency::Latencies;

/// The sum of the servers' reports since the start of the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ResidencyLog {
    miss_latencies: Latencies,
    refusal_count: u64,
    #[serde(default)]
    eviction_count: u64,
    max_partial_ms: u32,
}

/// The README of this crate defines each field.
#[derive(Debug, PartialEq, Serialize)]
pub struct ResidencyReport {
    resident_ms: u32,
    misses: u64,
    miss_p50_ms: Option<f64>,
    miss_p99_ms: Option<f64>,
    miss_max_ms: Option<f64>,
    refusals: u64,
    evictions: u64,
}

impl ResidencyLog {
    /// Adds the difference between two reports of one process.
    pub fn add_load(&mut self, earlier: &ResidencyLoad, later: &ResidencyLoad) {
        for (latency_ms, count) in &later.miss_latencies_ms {
            let counts = earlier.miss_latencies_ms.iter().filter(|(it, _)| it == latency_ms);
            let new_count = count.saturating_sub(counts.map(|(_, count)| count).sum());
            if new_count > 0 {
                self.miss_latencies.record_count(u64::from(*latency_ms) * 1_000, new_count);
            }
        }
        self.refusal_count += later.refusal_count.saturating_sub(earlier.refusal_count);
        self.eviction_count += later.eviction_count.saturating_sub(earlier.eviction_count);
        if later.partial_ms != earlier.partial_ms {
            self.max_partial_ms = self.max_partial_ms.max(later.partial_ms);
        }
    }

    /// Returns `None` if no shard has run with a nonresident object.
    pub fn build_report(&self) -> Option<ResidencyReport> {
        let get_quantile_ms = |it| self.miss_latencies.get_quantile_ms(it).map(f64::floor);
        (self.max_partial_ms > 0 || self.miss_latencies.get_count() + self.eviction_count > 0).then(
            || ResidencyReport {
                resident_ms: self.max_partial_ms,
                misses: self.miss_latencies.get_count(),
                miss_p50_ms: get_quantile_ms(0.5),
                miss_p99_ms: get_quantile_ms(0.99),
                miss_max_ms: get_quantile_ms(1.0),
                refusals: self.refusal_count,
                evictions: self.eviction_count,
            },
        )
    }
}

impl fmt::Display for ResidencyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { resident_ms, misses, refusals, evictions, .. } = self;
        let [p50, p99, max] =
            [self.miss_p50_ms, self.miss_p99_ms, self.miss_max_ms].map(super::report::format_ms);
        match evictions {
            0 => write!(formatter, "all objects after {resident_ms} ms; ")?,
            _ => write!(formatter, "{evictions} evictions; ")?,
        }
        write!(formatter, "{refusals} refused handlers; ")?;
        write!(formatter, "{misses} misses with p50 {p50}, p99 {p99}, max {max}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_follows_the_first_report_is_counted() {
        let build_load = |miss_latencies_ms, refusal_count, partial_ms| ResidencyLoad {
            miss_latencies_ms,
            refusal_count,
            partial_ms,
            ..ResidencyLoad::default()
        };
        let (first, mut log) = (build_load(vec![(900, 5)], 7, 9_000), ResidencyLog::default());
        log.add_load(&first, &first);
        assert_eq!(log.build_report(), None);
        log.add_load(&first, &build_load(vec![(3, 2), (900, 5)], 8, 400));
        let report = log.build_report().unwrap();
        assert_eq!((report.resident_ms, report.misses, report.refusals), (400, 2, 1));
        assert_eq!(report.miss_max_ms, Some(3.0));
    }
}
