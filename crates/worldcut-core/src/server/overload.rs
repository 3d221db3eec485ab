//! Detects overload by delay, long before any queue is full (`journal/overload.md`).
//!
//! The byte limits bound memory, but a server that gets a small share of a core needs seconds for a
//! full queue. Snapshots then wait, timers retransmit, and the extra work sustains the overload.

use std::time::Duration;

use crate::node::Time;
use crate::protocol::traffic::Pressure;
use crate::settings::TICK_PERIOD;

/// The times that messages wait in the inbox above which its pressure is elevated, and high.
const ELEVATED_INBOX_DELAY: Duration = Duration::from_millis(150);
const HIGH_INBOX_DELAY: Duration = Duration::from_millis(600);

/// A tick that starts this long after it was due is late.
const MAX_TICK_DELAY: Duration = Duration::from_millis(25);
/// A late tick adds this to a score, and a punctual one subtracts 1.
const LATE_TICK_SCORE: u32 = 3;
/// The limit starts at this score. One pause makes only two ticks late.
const MAX_SCORE: u32 = 8 * LATE_TICK_SCORE;
/// After this many ticks in a row that take longer than the period, the game is the cause.
const MIN_OVERRUN_COUNT: u32 = 8;
const DECREASE_FACTOR: f32 = 0.75;
const INCREASE_FACTOR: f32 = 1.05;

/// Times one message of the inbox after another.
#[derive(Default)]
pub(super) struct InboxDelay {
    /// The messages to apply, up to and including the timed one.
    remaining_count: usize,
    current: Duration,
    previous: Duration,
    last_update: Time,
}

impl InboxDelay {
    /// Records that `applied_count` messages have left the inbox, and `queued_count` are in it.
    pub fn record_step(&mut self, now: Time, applied_count: usize, queued_count: usize) {
        // The cap keeps a pause of the process from counting as a backlog.
        self.current += (now - std::mem::replace(&mut self.last_update, now)).min(TICK_PERIOD);
        self.remaining_count = self.remaining_count.saturating_sub(applied_count);
        if queued_count == 0 {
            *self = Self { last_update: now, ..Self::default() };
        } else if self.remaining_count == 0 {
            (self.previous, self.remaining_count) =
                (std::mem::take(&mut self.current), queued_count);
        }
    }

    pub fn get_pressure(&self) -> Pressure {
        match self.current.max(self.previous) {
            delay if delay > HIGH_INBOX_DELAY => Pressure::High,
            delay if delay > ELEVATED_INBOX_DELAY => Pressure::Elevated,
            _ => Pressure::Normal,
        }
    }
}

/// Limits the messages that each shard's systems, timers and tick handlers send in one tick, while
/// the server lacks the CPU time to start its ticks, or its relay is congested. Actions keep their
/// capacity.
#[derive(Default)]
pub(super) struct Throttle {
    score: u32,
    /// The consecutive ticks whose own steps took longer than the period.
    overrun_count: u32,
    /// At least 1, so that the world goes on whatever makes the ticks late.
    limit: Option<f32>,
    /// The most messages that a shard has sent in the current tick.
    peak_count: u32,
}

impl Throttle {
    pub fn get_limit(&self) -> u32 {
        self.limit.map_or(u32::MAX, |limit| limit as u32)
    }

    pub fn record_shard(&mut self, sent_count: u32) {
        self.peak_count = self.peak_count.max(sent_count);
    }

    /// Adapts the limit to a tick that starts `delay` late, after one whose steps took `work_time`.
    /// If those alone always overrun the period, the slower ticks already limit what they send. A
    /// preemption makes only some of them look that long.
    pub fn start_tick(&mut self, delay: Duration, work_time: Duration, is_relay_congested: bool) {
        let peak_count = std::mem::take(&mut self.peak_count) as f32;
        self.overrun_count =
            if work_time > TICK_PERIOD { self.overrun_count.saturating_add(1) } else { 0 };
        let is_late = delay > MAX_TICK_DELAY && self.overrun_count < MIN_OVERRUN_COUNT;
        if !is_late && !is_relay_congested {
            self.score = self.score.saturating_sub(1);
            let is_needed = |limit: &f32| self.score > 0 || *limit < 2.0 * peak_count;
            self.limit = self.limit.filter(is_needed).map(|limit| limit * INCREASE_FACTOR);
        } else if self.score < MAX_SCORE && self.limit.is_none() {
            self.score += LATE_TICK_SCORE;
        } else {
            if self.limit.is_none() {
                tracing::warn!(
                    is_late,
                    is_relay_congested,
                    "a tick's sends may fail as overloaded"
                );
            }
            let used = self.limit.map_or(peak_count, |limit| limit.min(peak_count));
            (self.score, self.limit) = (MAX_SCORE, Some((used * DECREASE_FACTOR).max(1.0)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATE: Duration = Duration::from_millis(60);

    /// Runs ticks in which a shard tries to send 100 messages, and returns how many the last sent.
    fn run_ticks(throttle: &mut Throttle, count: u32, delay: Duration, work_time: Duration) -> u32 {
        for _ in 0..count {
            throttle.start_tick(delay, work_time, false);
            throttle.record_shard(throttle.get_limit().min(100));
        }
        throttle.peak_count
    }

    #[test]
    fn only_lasting_delays_limit_sends_and_the_limit_ends_after_them() {
        let mut throttle = Throttle::default();
        assert_eq!(run_ticks(&mut throttle, 3, LATE * 15, Duration::ZERO), 100);
        assert_eq!(run_ticks(&mut throttle, 100, LATE, TICK_PERIOD * 2), 100);
        assert_eq!(run_ticks(&mut throttle, 100, LATE, Duration::ZERO), 1);
        assert!(run_ticks(&mut throttle, 20, Duration::ZERO, Duration::ZERO) < 10);
        run_ticks(&mut throttle, 100, Duration::ZERO, Duration::ZERO);
        assert_eq!(throttle.get_limit(), u32::MAX);
    }

    #[test]
    fn a_relay_that_stays_congested_limits_the_sends_of_punctual_ticks() {
        let mut throttle = Throttle::default();
        let limits = Vec::from_iter((0..30).map(|_| {
            throttle.start_tick(Duration::ZERO, Duration::ZERO, true);
            throttle.record_shard(throttle.get_limit().min(100));
            throttle.get_limit()
        }));
        assert_eq!([limits[7], limits[8], limits[29]], [u32::MAX, 75, 1]);
    }

    #[test]
    fn pressure_follows_the_delay_of_a_backlog_and_not_its_length_or_a_pause() {
        let measure_pressure = |step_ms: u64, step_count: u64, queued_count| {
            let mut delay = InboxDelay::default();
            for step in 1..=step_count {
                delay.record_step(Time::from_millis(step_ms * step), 500, queued_count);
            }
            delay.get_pressure()
        };
        assert_eq!(measure_pressure(1, 1_000, 50_000), Pressure::Normal);
        assert_eq!(measure_pressure(1_000, 3, 5_000), Pressure::Normal);
        for step_count in 30..100 {
            assert_eq!(measure_pressure(30, step_count, 5_000), Pressure::Elevated);
            assert_eq!(measure_pressure(30, step_count, 50_000), Pressure::High);
        }
    }
}
