//! Measures a server's tick rate from its load reports.

use worldcut_protocol::protocol::control::ServerLoad;
use worldcut_protocol::settings::TICK_PERIOD;

const WINDOW_MS: u64 = 5_000;
/// A rate below this fraction of the nominal one is low.
const LOW_RATE_FRACTION: f64 = 0.85;

#[derive(Default)]
pub(super) struct TickRate {
    /// The number of tick gaps, and their sum in milliseconds, at the start of the current window.
    /// They omit the gaps that span a rollback.
    window_start: (u64, u64),
    /// The ticks per second of the last window, if that was low.
    pub low_rate: Option<f64>,
}

impl TickRate {
    pub(super) fn record_load(&mut self, load: &ServerLoad) {
        let gaps = load.tick_gaps_ms.iter();
        let gap_count: u64 = gaps.clone().map(|(_, count)| count).sum();
        let sum_ms: u64 = gaps.map(|(gap_ms, count)| u64::from(*gap_ms) * count).sum();
        let (start_count, start_ms) = self.window_start;
        // The counters of a restarted server begin at 0.
        if load.shards.is_empty() || gap_count < start_count || sum_ms < start_ms {
            *self = Self { window_start: (gap_count, sum_ms), low_rate: None };
        } else if sum_ms >= start_ms + WINDOW_MS {
            let rate = 1e3 * (gap_count - start_count) as f64 / (sum_ms - start_ms) as f64;
            let is_low = rate * TICK_PERIOD.as_secs_f64() < LOW_RATE_FRACTION;
            *self = Self { window_start: (gap_count, sum_ms), low_rate: is_low.then_some(rate) };
        }
    }
}
