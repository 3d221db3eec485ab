//! Measures the share of this host's CPU time that its hypervisor withholds.

use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

const SAMPLE_PERIOD: Duration = Duration::from_millis(250);
/// The weights of a sample in the two moving averages, which so cover about 1 s and 30 s.
const SAMPLE_WEIGHTS: [f64; 2] = [1.0 / 4.0, 1.0 / 120.0];
/// A sample counts for this share at most, so that a single pause of the host adds only 20%.
const MAX_SAMPLE_SHARE: f64 = 0.8;

/// The sums over all cores since the host's start, in the kernel's clock ticks.
#[derive(Clone, Copy, Debug, PartialEq)]
struct CpuTimes {
    steal: u64,
    total: u64,
}

#[derive(Default)]
pub(crate) struct StealMeter {
    sample_time: Option<Instant>,
    times: Option<CpuTimes>,
    mean_shares: [f64; 2],
}

impl StealMeter {
    /// Returns the short and the long average. Both are 0 where the operating system reports no steal time.
    pub(crate) fn measure_percents(&mut self) -> [u32; 2] {
        if self.sample_time.is_none_or(|time| time.elapsed() >= SAMPLE_PERIOD) {
            self.sample_time = Some(Instant::now());
            read_cpu_times().into_iter().for_each(|times| self.add_sample(times));
        }
        self.mean_shares.map(|share| (100.0 * share) as u32)
    }

    fn add_sample(&mut self, times: CpuTimes) {
        if let Some(last) = self.times.replace(times).filter(|last| last.total < times.total) {
            let steal = times.steal.saturating_sub(last.steal);
            let share = (steal as f64 / (times.total - last.total) as f64).min(MAX_SAMPLE_SHARE);
            for (mean, weight) in self.mean_shares.iter_mut().zip(SAMPLE_WEIGHTS) {
                *mean += (share - *mean) * weight;
            }
        }
    }
}

fn read_cpu_times() -> Option<CpuTimes> {
    let file = std::fs::File::open("/proc/stat").ok()?;
    parse_cpu_times(&BufReader::new(file).lines().next()?.ok()?)
}

/// Steal time is the eighth column. The later ones repeat parts of the earlier ones.
fn parse_cpu_times(line: &str) -> Option<CpuTimes> {
    let columns = line.strip_prefix("cpu ")?.split_whitespace().take(8);
    let times: Vec<u64> = columns.map(|column| column.parse().ok()).collect::<Option<_>>()?;
    Some(CpuTimes { steal: *times.get(7)?, total: times.iter().sum() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_total_excludes_the_columns_of_guests() {
        let times = parse_cpu_times("cpu  10 0 5 60 1 0 4 20 7 0");
        assert_eq!(times, Some(CpuTimes { steal: 20, total: 100 }));
        assert_eq!(parse_cpu_times("cpu  10 0 5 60"), None);
    }

    #[test]
    fn a_second_of_steal_time_counts_for_more_than_a_single_long_pause() {
        let measure_percent = |samples: &[(u64, u64)]| {
            let mut meter = StealMeter::default();
            samples.iter().for_each(|&(steal, total)| meter.add_sample(CpuTimes { steal, total }));
            (100.0 * meter.mean_shares[0]).round()
        };
        assert_eq!(measure_percent(&[(0, 0), (800, 800)]), 20.0);
        assert_eq!(measure_percent(&[(0, 0), (40, 100), (80, 200), (120, 300), (160, 400)]), 27.0);
    }
}
