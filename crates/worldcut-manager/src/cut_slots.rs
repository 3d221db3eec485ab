//! Places cuts around the aligned ticks of servers with long systems
//! (`journal/decisions/round-latency.md`).
//!
//! Ticks start whenever the leader's clock is a multiple of the period, and no round advances until
//! they end. Evenly spaced cuts can fall just before the actions that waited for a tick have finished,
//! or just too late to be sealed before the next one. Each period has three cuts instead: one during
//! the tick, one after those actions, and the last one that can be sealed in time.

use std::time::Duration;

use worldcut_protocol::node::Time;
use worldcut_protocol::settings::TICK_PERIOD;

const SLOT_COUNT: u32 = 3;
/// Measurements count for one to two windows of this length.
const WINDOW: Duration = Duration::from_millis(500);
/// The leader's timer may be this late.
const TIMER_DELAY: Duration = Duration::from_millis(1);
/// If less time than this is left between two slots, the cuts are evenly spaced.
const MIN_SLOT_DISTANCE: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Default)]
struct Measurements {
    /// The latest [`worldcut_protocol::protocol::control::ServerStatus::aligned_tick_end`].
    tick_end: Option<Duration>,
    /// The shortest time from a cut until every server had reported its part.
    seal_time: Option<Duration>,
}

#[derive(Default)]
pub(super) struct CutSlots {
    window_start: Time,
    /// Of the previous window and the current one.
    windows: [Measurements; 2],
}

impl CutSlots {
    pub(super) fn record_tick_end(&mut self, now: Time, tick_end: Option<Duration>) {
        if now >= self.window_start + WINDOW {
            (self.window_start, self.windows) = (now, [self.windows[1], Measurements::default()]);
        }
        self.windows[1].tick_end = self.windows[1].tick_end.max(tick_end);
    }

    pub(super) fn record_seal_time(&mut self, seal_time: Duration) {
        let shortest = self.windows[1].seal_time.get_or_insert(seal_time);
        *shortest = seal_time.min(*shortest);
    }

    /// Returns the first slot after `last_cut_time`, or `None` if cuts should be `interval` apart.
    pub(super) fn find_next_slot(&self, last_cut_time: Time, interval: Duration) -> Option<Time> {
        let tick_end = self.windows.iter().filter_map(|it| it.tick_end).max()?;
        let seal_time = self.windows.iter().filter_map(|it| it.seal_time).min()?;
        // An action's remaining hops take about as long as two seals.
        let first = tick_end + 2 * seal_time;
        let last = TICK_PERIOD.checked_sub(seal_time * 3 / 2 + TIMER_DELAY)?;
        let is_suitable = (TICK_PERIOD / (SLOT_COUNT + 1)..=TICK_PERIOD / SLOT_COUNT)
            .contains(&interval)
            && first + MIN_SLOT_DISTANCE <= last;
        let offset_us = last_cut_time.as_micros() % TICK_PERIOD.as_micros();
        let offset = Duration::from_micros(offset_us as u64);
        let slots = [tick_end / 2, first, last, TICK_PERIOD + tick_end / 2];
        // The slots move with the measurements, and must not cause a second cut for one of them.
        let slot = slots.into_iter().find(|slot| *slot > offset + MIN_SLOT_DISTANCE / 2)?;
        is_suitable.then(|| last_cut_time + slot - offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists the times of the five cuts after one at 1,000 ms, as far as they have slots.
    fn list_cut_times_ms(
        tick_end_ms: Option<u64>,
        seal_time_ms: u64,
        interval_ms: u64,
    ) -> Vec<u128> {
        let (mut slots, start_time) = (CutSlots::default(), Time::from_secs(1));
        slots.record_tick_end(start_time, tick_end_ms.map(Duration::from_millis));
        slots.record_seal_time(Duration::from_millis(seal_time_ms));
        let find_next =
            |time: &Time| slots.find_next_slot(*time, Duration::from_millis(interval_ms));
        let times = std::iter::successors(Some(start_time), find_next);
        times.skip(1).take(5).map(|time| time.as_millis()).collect()
    }

    #[test]
    fn cuts_follow_an_aligned_tick_and_end_in_time_for_the_next() {
        assert_eq!(list_cut_times_ms(Some(24), 2, 15), [1_012, 1_028, 1_046, 1_062, 1_078]);
    }

    #[test]
    fn there_are_no_slots_without_aligned_ticks_or_idle_time_or_at_another_interval() {
        for (tick_end_ms, seal_time_ms, interval_ms) in [
            (None, 2, 15),
            (Some(40), 2, 15),
            (Some(24), 40, 15),
            (Some(24), 2, 17),
            (Some(24), 2, 5),
        ] {
            assert!(list_cut_times_ms(tick_end_ms, seal_time_ms, interval_ms).is_empty());
        }
    }
}
