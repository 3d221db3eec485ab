//! Finds the rate of bulk work at which no delay exceeds its baseline by more than a target.

use std::collections::BTreeMap;
use std::time::Duration;

use super::MIB;
use crate::protocol::bulk::Signal;

/// The rate also starts here, because all machines start a full snapshot at once.
const MIN_BYTES_PER_S: f64 = 4.0 * MIB;
/// Up to this rate, a lasting delay is attributed to other causes than bulk work.
const MAX_BASELINE_BYTES_PER_S: f64 = 2.0 * MIN_BYTES_PER_S;
const MAX_BYTES_PER_S: f64 = 8192.0 * MIB;
/// The growth in a period without added delay. It falls to zero as a delay nears its target.
const MAX_GROWTH: f64 = 0.2;
const MIN_DECREASE_FACTOR: f64 = 0.5;
/// A rate that limits no work is untested, so it shrinks by this factor in each period.
const UNUSED_DECAY_FACTOR: f64 = 0.9;
/// The weight of one period in a baseline's moving average.
const BASELINE_WEIGHT: f64 = 1.0 / 16.0;

/// Returns the delay that bulk work may add to the mean of `signal`.
fn get_target(signal: Signal) -> Duration {
    Duration::from_millis(match signal {
        Signal::RunQueue => 2,
        Signal::Tick | Signal::Link => 5,
        Signal::Log => 20,
        Signal::Snapshot => 25,
    })
}

/// Like [`get_target`], while no client is connected. Nobody then waits for a log or a snapshot, but
/// ticks must stay on time, and no node may appear to have failed.
fn get_target_without_clients(signal: Signal) -> Duration {
    Duration::from_millis(match signal {
        Signal::RunQueue => 8,
        Signal::Tick | Signal::Link => 20,
        Signal::Log => 80,
        Signal::Snapshot => 400,
    })
}

/// The sum and count of each signal's samples in one period.
#[derive(Default)]
pub struct DelaySamples(BTreeMap<Signal, (Duration, u32)>);

impl DelaySamples {
    pub fn record_delay(&mut self, signal: Signal, delay: Duration) {
        let (sum, count) = self.0.entry(signal).or_default();
        (*sum, *count) = (sum.saturating_add(delay), *count + 1);
    }

    pub fn take_means(&mut self) -> BTreeMap<Signal, Duration> {
        let sums = std::mem::take(&mut self.0).into_iter();
        sums.map(|(signal, (sum, count))| (signal, sum / count)).collect()
    }
}

pub(super) struct Controller {
    pub samples: DelaySamples,
    pub has_clients: bool,
    bytes_per_s: f64,
    /// Each signal's usual delay at the minimum rate, in seconds.
    baselines: BTreeMap<Signal, f64>,
}

impl Controller {
    pub(super) fn new() -> Self {
        let samples = DelaySamples::default();
        Self {
            samples,
            has_clients: true,
            bytes_per_s: MIN_BYTES_PER_S,
            baselines: BTreeMap::new(),
        }
    }

    pub(super) fn get_rate(&self) -> f64 {
        self.bytes_per_s
    }

    pub(super) fn reset_rate(&mut self) {
        self.bytes_per_s = MIN_BYTES_PER_S;
    }

    /// Ends a period. `is_limiting` says whether any work has waited for the rate in it.
    pub(super) fn adjust_rate(&mut self, is_limiting: bool) {
        let congestion = self.measure_congestion();
        let mut factor = match congestion > 1.0 {
            true => congestion.recip().max(MIN_DECREASE_FACTOR),
            false => 1.0 + MAX_GROWTH * (1.0 - congestion) * (1.0 - congestion),
        };
        if !is_limiting {
            factor = factor.min(UNUSED_DECAY_FACTOR);
        }
        self.bytes_per_s = (self.bytes_per_s * factor).clamp(MIN_BYTES_PER_S, MAX_BYTES_PER_S);
    }

    /// Consumes the samples, and returns the largest ratio of an added delay to its target.
    ///
    /// A baseline rises only near the minimum rate. It thus follows the game's load, or a disk that
    /// has become slower, but never absorbs the delay that a higher rate causes.
    fn measure_congestion(&mut self) -> f64 {
        let mut congestion = 0.0_f64;
        for (signal, mean) in self.samples.take_means() {
            let target = match self.has_clients {
                true => get_target(signal),
                false => get_target_without_clients(signal),
            };
            let (delay, target) = (mean.as_secs_f64(), target.as_secs_f64());
            let baseline = self.baselines.entry(signal).or_insert(delay);
            let added_delay = delay - *baseline;
            // The cap keeps one stall from dominating the average.
            let max_rise = if self.bytes_per_s > MAX_BASELINE_BYTES_PER_S { 0.0 } else { target };
            *baseline += BASELINE_WEIGHT * added_delay.min(max_rise);
            congestion = congestion.max(added_delay / target);
        }
        congestion
    }
}
