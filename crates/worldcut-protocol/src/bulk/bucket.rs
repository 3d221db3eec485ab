//! A token bucket for steps whose size is known only afterwards.

use std::time::Duration;

use crate::node::Time;

/// The unused rate that may accumulate, as time.
const MAX_BURST: Duration = Duration::from_millis(50);

/// A step may start unless the balance is negative. A new rate also applies to the existing debt.
#[derive(Default)]
pub struct TokenBucket {
    balance_bytes: f64,
    last_refill: Time,
}

impl TokenBucket {
    /// Refills at `bytes_per_s`, which is positive and may be infinite. Returns when the next step
    /// may start, which is `now` if there is no debt.
    pub fn refill_tokens(&mut self, now: Time, bytes_per_s: f64) -> Time {
        let elapsed = now - std::mem::replace(&mut self.last_refill, now);
        self.balance_bytes = match bytes_per_s.is_finite() {
            true => (self.balance_bytes + bytes_per_s * elapsed.as_secs_f64())
                .min(bytes_per_s * MAX_BURST.as_secs_f64()),
            false => 0.0,
        };
        let delay_ms = (-self.balance_bytes / bytes_per_s * 1e3).max(0.0).ceil();
        now + Duration::from_millis(delay_ms as u64)
    }

    pub fn charge_bytes(&mut self, byte_count: u64) {
        self.balance_bytes -= byte_count as f64;
    }
}
