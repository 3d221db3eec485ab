//! Chooses when in the period a server's tick starts (`journal/decisions/round-latency.md`).
//!
//! A round waits for every tick thread. If ticks are spread over the period, some server is always
//! inside a long system, so servers that have one start their ticks together, on the leader's clock.
//! All others stay spread, which evens out their hosts' CPU use and packets.

use std::time::Duration;

use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::settings::TICK_PERIOD;

const PERIOD_US: i64 = TICK_PERIOD.as_micros() as i64;

/// The number of evenly spaced times within a period at which spread ticks start.
const PHASE_COUNT: u32 = 25;
/// A system that runs for longer than this delays rounds enough to align the ticks.
const LONG_SYSTEM_TIME: Duration = Duration::from_millis(4);
/// Ticks are aligned while this many of the last 32 had a long system. Preemptions cause fewer.
const MIN_LONG_TICK_COUNT: u32 = 8;
/// One tick gap differs from the period by at most this much while the phase moves.
const MAX_SHIFT_US: i64 = 2_000;
/// The offset of the leader's clock is the minimum over one to two windows of this length.
const OFFSET_WINDOW: Duration = Duration::from_secs(2);

/// It outlasts rollbacks, so that a new generation's first ticks are aligned too.
#[derive(Default)]
pub(super) struct TickPhase {
    /// One bit for each recent tick, the newest lowest: whether it had a long system.
    long_ticks: u32,
    leader_clock: Option<LeaderClock>,
    /// See [`worldcut_protocol::protocol::control::ServerStatus::aligned_tick_end`].
    pub aligned_tick_end: Option<Duration>,
}

/// The time at which a directive arrives, less its `send_time`. The minimum has the least delay.
struct LeaderClock {
    term: u64,
    window_start: Time,
    /// Of the previous window and the current one.
    min_offsets_us: [i64; 2],
}

impl LeaderClock {
    fn get_offset_us(&self) -> i64 {
        self.min_offsets_us[0].min(self.min_offsets_us[1])
    }
}

impl TickPhase {
    pub(super) fn record_directive(&mut self, now: Time, directive: &Directive) {
        let offset_us = now.as_micros() as i64 - directive.send_time.as_micros() as i64;
        self.leader_clock.take_if(|clock| clock.term != directive.term);
        let (term, min_offsets_us) = (directive.term, [offset_us; 2]);
        let clock = self.leader_clock.get_or_insert(LeaderClock {
            term,
            window_start: now,
            min_offsets_us,
        });
        if now >= clock.window_start + OFFSET_WINDOW {
            (clock.window_start, clock.min_offsets_us) =
                (now, [clock.min_offsets_us[1], offset_us]);
        }
        clock.min_offsets_us[1] = clock.min_offsets_us[1].min(offset_us);
    }

    /// Converts a `time` of the leader whose directive was recorded last to this server's clock.
    pub(super) fn convert_leader_time(&self, time: Time) -> Time {
        let offset_us = self.leader_clock.as_ref().map_or(i64::MIN, LeaderClock::get_offset_us);
        Time::from_micros((time.as_micros() as u64).saturating_add_signed(offset_us))
    }

    pub(super) fn record_system(&mut self, cost: Duration) {
        self.long_ticks |= u32::from(cost > LONG_SYSTEM_TIME);
    }

    /// Updates the moving average of the times at which aligned ticks end.
    pub(super) fn record_tick_end(&mut self, now: Time, may_align: bool) {
        let lead_us = self.measure_lead_us(now).filter(|_| may_align);
        self.aligned_tick_end = lead_us.map(|lead_us| {
            let end = Duration::from_micros((PERIOD_US - lead_us) as u64);
            (self.aligned_tick_end.unwrap_or(end) * 7 + end) / 8
        });
    }

    /// Returns when a run's first tick is due. Servers start at one directive, so without a phase
    /// of their own their ticks would arrive as one burst.
    pub(super) fn schedule_first_tick(
        &self,
        now: Time,
        server_index: u32,
        may_align: bool,
    ) -> Time {
        now + match self.measure_lead_us(now).filter(|_| may_align) {
            Some(lead_us) => Duration::from_micros(lead_us as u64),
            None => TICK_PERIOD * (server_index % PHASE_COUNT * 7 % PHASE_COUNT) / PHASE_COUNT,
        }
    }

    /// Starts a tick, and moves `next_due`, the time of the next one, toward the nearest aligned time.
    pub(super) fn schedule_next_tick(&mut self, next_due: Time, may_align: bool) -> Time {
        let lead_us = self.measure_lead_us(next_due).filter(|_| may_align).unwrap_or(0);
        self.long_ticks <<= 1;
        match lead_us <= PERIOD_US / 2 {
            true => next_due + Duration::from_micros(lead_us.min(MAX_SHIFT_US) as u64),
            false => {
                next_due - Duration::from_micros((PERIOD_US - lead_us).min(MAX_SHIFT_US) as u64)
            }
        }
    }

    /// Returns how long after `time` the leader's clock is a multiple of the period, if the ticks
    /// should be aligned.
    fn measure_lead_us(&self, time: Time) -> Option<i64> {
        let offset_us = self.leader_clock.as_ref()?.get_offset_us();
        let lead_us = (offset_us - time.as_micros() as i64).rem_euclid(PERIOD_US);
        (self.long_ticks.count_ones() >= MIN_LONG_TICK_COUNT).then_some(lead_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 100 ticks with one system of `system_ms`, and returns their times on the leader's clock,
    /// which is `lag_ms` behind the server's. Directives take 0 to 9 ms.
    fn list_tick_times_ms(lag_ms: u64, system_ms: u64, may_align: bool) -> Vec<u64> {
        let (mut phase, lag) = (TickPhase::default(), Duration::from_millis(lag_ms));
        let mut due = phase.schedule_first_tick(Time::from_secs(10), 1, may_align);
        Vec::from_iter((0..100).map(|index| {
            let send_time = due - lag - Duration::from_millis(index * 7 % 10);
            phase.record_directive(due, &Directive { send_time, ..Directive::default() });
            due = phase.schedule_next_tick(due + TICK_PERIOD, may_align);
            phase.record_system(Duration::from_millis(system_ms));
            (due - lag).as_millis() as u64
        }))
    }

    #[test]
    fn ticks_with_a_long_system_move_gradually_to_the_leaders_phase() {
        for lag_ms in 1_000..1_050 {
            let times_ms = list_tick_times_ms(lag_ms, 20, true);
            assert!(times_ms[25..].iter().all(|time_ms| time_ms % 50 == 0), "{times_ms:?}");
            assert!(times_ms.windows(2).all(|it| (48..=52).contains(&(it[1] - it[0]))));
        }
    }

    #[test]
    fn ticks_keep_their_phase_with_short_systems_and_on_a_crowded_host() {
        for (system_ms, may_align) in [(2, true), (20, false)] {
            let times_ms = list_tick_times_ms(1_000, system_ms, may_align);
            assert!(times_ms.iter().all(|time_ms| time_ms % 50 == 14), "{times_ms:?}");
        }
    }
}
