//! Adapts the rate of a rewrite to what the cluster can spare (`journal/real-machines.md`).
//!
//! Most of a rewrite's cost is in the kernels of the replicas' hosts, where no thread priority
//! applies. So the rate follows its effect, as TCP's does: it rises steadily while ticks and
//! snapshots are on time, and falls by a factor when one is late.

use std::time::Duration;

use crate::ids::Epoch;
use crate::node::Time;

/// Fractions of `snapshot.rewrite_mib_per_s`. The minimum lets a rewrite finish under any load.
/// It also starts there, because all servers start at once.
const MIN_FRACTION: f64 = 0.125;
const INCREASE_PER_TICK: f64 = 0.0025;
const DECREASE_FACTOR: f64 = 0.7;

/// A tick that starts this long after it was due is late. Long gaps are the tail of the same
/// distribution, so a host that often has such delays is close to having one.
const MAX_TICK_DELAY: Duration = Duration::from_millis(5);
/// A snapshot is late if it exceeds the baseline by half, and by at least this.
const MIN_SNAPSHOT_SLACK: Duration = Duration::from_millis(40);

pub(super) struct Pace {
    fraction: f64,
    pub next_step: Time,
    /// A moving average of the time from a cut to its completion, without a rewrite.
    baseline: Option<Duration>,
    last_cut: Epoch,
    /// The snapshot that is being timed, and when it was cut.
    timed_snapshot: Option<(Epoch, Time)>,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            fraction: MIN_FRACTION,
            next_step: Time::ZERO,
            baseline: None,
            last_cut: 0,
            timed_snapshot: None,
        }
    }
}

impl Pace {
    pub fn reset_rate(&mut self) {
        self.fraction = MIN_FRACTION;
    }

    /// Sets [`Self::next_step`] after a step of `byte_count` bytes.
    pub fn record_step(&mut self, now: Time, byte_count: usize, max_mib_per_s: u64) {
        let bytes_per_s = max_mib_per_s.max(1) as f64 * f64::from(1 << 20) * self.fraction;
        self.next_step = now + Duration::from_secs_f64(byte_count as f64 / bytes_per_s);
    }

    /// Records a tick that started `delay` after it was due.
    pub fn record_tick(&mut self, delay: Duration) {
        match delay > MAX_TICK_DELAY {
            true => self.decrease_rate(),
            false => self.fraction = (self.fraction + INCREASE_PER_TICK).min(1.0),
        }
    }

    /// Times one snapshot after another, given the newest `cut` and `complete` epochs.
    pub fn record_epochs(&mut self, now: Time, cut: Epoch, complete: Epoch, is_rewriting: bool) {
        if let Some((_, start)) = self.timed_snapshot.take_if(|(epoch, _)| *epoch <= complete) {
            let duration = now - start;
            let baseline = self.baseline.unwrap_or(duration);
            let limit = baseline + MIN_SNAPSHOT_SLACK.max(baseline / 2);
            if !is_rewriting {
                // The cap keeps one stalled snapshot from dominating the average.
                self.baseline = Some((baseline * 7 + duration.min(limit)) / 8);
            } else if duration > limit {
                self.decrease_rate();
            }
        }
        if std::mem::replace(&mut self.last_cut, cut) < cut && complete < cut {
            self.timed_snapshot.get_or_insert((cut, now));
        }
    }

    fn decrease_rate(&mut self) {
        self.fraction = (self.fraction * DECREASE_FACTOR).max(MIN_FRACTION);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the rate in MiB/s that `pace` allows with a maximum of 64.
    fn measure_rate(pace: &mut Pace) -> f64 {
        pace.record_step(Time::ZERO, 1 << 20, 64);
        (1.0 / pace.next_step.as_secs_f64()).round()
    }

    fn run_snapshot(pace: &mut Pace, epoch: Epoch, duration_ms: u64, is_rewriting: bool) {
        let start = Time::from_secs(epoch);
        pace.record_epochs(start, epoch, epoch - 1, is_rewriting);
        pace.record_epochs(start + Duration::from_millis(duration_ms), epoch, epoch, is_rewriting);
    }

    #[test]
    fn the_rate_follows_the_ticks_within_its_bounds() {
        let mut pace = Pace::default();
        assert_eq!(measure_rate(&mut pace), 8.0);
        (0..1_000).for_each(|_| pace.record_tick(Duration::ZERO));
        assert_eq!(measure_rate(&mut pace), 64.0);
        (0..1_000).for_each(|_| pace.record_tick(MAX_TICK_DELAY * 2));
        assert_eq!(measure_rate(&mut pace), 8.0);
    }

    #[test]
    fn only_a_snapshot_that_is_slower_than_the_baseline_lowers_the_rate() {
        let mut pace = Pace { fraction: 0.5, ..Pace::default() };
        run_snapshot(&mut pace, 1, 200, false);
        run_snapshot(&mut pace, 2, 5_000, false);
        run_snapshot(&mut pace, 3, 290, true);
        assert_eq!(measure_rate(&mut pace), 32.0);
        run_snapshot(&mut pace, 4, 400, true);
        assert_eq!(measure_rate(&mut pace), 22.0);
    }
}
