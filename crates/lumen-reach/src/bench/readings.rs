//! Turns readings of the zones' counters into expected and actual counts of background operations.

use worldcut_core::settings::TICK_PERIOD;

use super::check::pace::MAX_TICK_GAP_MS;
use super::operator::LOAD_STEP_S;
use super::recording::{Interval, Rate, RateLog};
use crate::game::actions::FractionalCounters;
use crate::workload::{Load, Workload};

/// Each background rate, with its value in a load and its counter in a zone.
type BackgroundRate = (Rate, fn(&Load) -> f64, fn(&FractionalCounters) -> f64);
const BACKGROUND_RATES: [BackgroundRate; 5] = [
    (Rate::SimulationMessages, |it| it.simulation_messages_per_s, |it| it.simulation_messages),
    (Rate::PayloadWrites, |it| it.payload_writes_per_s, |it| it.payload_writes),
    (Rate::Migrations, |it| it.migrations_per_min / 60.0, |it| it.migrations),
    (Rate::Spawns, |it| it.spawns_per_s, |it| it.spawns),
    (Rate::Despawns, Load::get_despawns_per_s, |it| it.despawns),
];

pub struct ZoneReading {
    pub counters: FractionalCounters,
    /// When the result arrived, until [`Self::align_time`] has run.
    pub time_s: f64,
}

impl ZoneReading {
    /// Counters advance once a tick, so results that arrive 2 s apart can differ by 39 or 41 ticks.
    /// This makes the time since `earlier` that of the counted ticks. The counters were read between
    /// `request_time_s` and the arrival. The time stays within a tick gap of that interval, so a zone
    /// whose world time falls behind still misses its rates.
    fn align_time(&mut self, earlier: &Self, request_time_s: f64) {
        let tick_count = self.counters.tick as f64 - earlier.counters.tick as f64;
        let time_s = earlier.time_s + tick_count * TICK_PERIOD.as_secs_f64();
        let max_gap_s = f64::from(MAX_TICK_GAP_MS) / 1e3;
        if request_time_s - max_gap_s < time_s && time_s < self.time_s + max_gap_s {
            self.time_s = time_s;
        }
    }
}

/// The counters of every zone, in the order of the shards.
pub struct Reading {
    pub zones: Vec<ZoneReading>,
    /// From the first request to the last result.
    pub span: Interval,
}

impl Reading {
    /// Adds the expected and actual count of each rate since `earlier` to `log`.
    pub fn log_rates(&mut self, earlier: &Self, workload: &Workload, log: &mut RateLog) {
        for (zone, earlier_zone) in self.zones.iter_mut().zip(&earlier.zones) {
            zone.align_time(earlier_zone, self.span.start_s);
        }
        let get_mean_time_s = |it: &Self| it.sum_zones(|zone| zone.time_s) / it.zones.len() as f64;
        let interval = Interval::new(get_mean_time_s(earlier), get_mean_time_s(self));
        for (rate, get_rate, get_count) in BACKGROUND_RATES {
            let sum_counts = |it: &Self| it.sum_zones(|zone| get_count(&zone.counters));
            let expected = integrate_rate(workload, interval, rate, get_rate);
            let actual = sum_counts(self) - sum_counts(earlier);
            log.add_span(rate, earlier.span.cover(self.span), expected, actual);
        }
    }

    fn sum_zones(&self, get_value: impl Fn(&ZoneReading) -> f64) -> f64 {
        self.zones.iter().map(get_value).sum()
    }
}

fn integrate_rate(
    workload: &Workload,
    interval: Interval,
    rate: Rate,
    get_rate: fn(&Load) -> f64,
) -> f64 {
    let step_count = (interval.get_length_s() / LOAD_STEP_S).ceil();
    let step_s = interval.get_length_s() / step_count;
    let integrate_step = |step: u32| {
        let start_s = interval.start_s + f64::from(step) * step_s;
        let load = workload.get_load(start_s + step_s / 2.0);
        let burst_s =
            load.burst.integrate_factor(start_s + step_s) - load.burst.integrate_factor(start_s);
        let has_bursts = matches!(rate, Rate::SimulationMessages | Rate::PayloadWrites);
        get_rate(&load) * if has_bursts { burst_s } else { step_s }
    };
    (0..step_count as u32).map(integrate_step).sum()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::bench::check::Violations;
    use crate::bench::check::pace::{SteadyState, check_rates};

    /// Checks a zone that should make 5 migrations in each tick. Each of `periods` has the ticks and
    /// migrations between two requests that are 2 s apart. Each result but the first takes
    /// `latency_s`. Returns the fraction of the rate that was reached, and whether that is valid.
    fn check_periods(periods: &[(u64, f64)], latency_s: f64) -> (f64, bool) {
        let workload = json!({
            "cluster": {"machines": 1, "servers": 2},
            "world": {"objects": 100, "kind_mix": {"character": 1}},
            "load": {"migrations_per_min": 6_000},
        });
        let (workload, mut log) = (Workload::parse(&workload).unwrap(), RateLog::default());
        let create_reading = |counters, start_s, time_s| Reading {
            zones: vec![ZoneReading { counters, time_s }],
            span: Interval::new(start_s, time_s),
        };
        let (mut counters, mut time_s) = (FractionalCounters::default(), 0.7);
        let mut earlier = create_reading(counters, time_s, time_s);
        for (tick_count, migration_count) in periods {
            counters.tick += tick_count;
            counters.migrations += migration_count;
            time_s += 2.0;
            let mut reading = create_reading(counters, time_s, time_s + latency_s);
            reading.log_rates(&earlier, &workload, &mut log);
            earlier = reading;
        }
        let steady_state = SteadyState { duration_s: time_s + 2.0, disturbances: Vec::new() };
        let mut violations = Violations::default();
        let fractions = check_rates([&log].into_iter(), &steady_state, &mut violations);
        (fractions[&Rate::Migrations], violations.list_rules().is_empty())
    }

    #[test]
    fn the_phase_of_a_reading_within_a_tick_does_not_change_the_rate() {
        for period in [(39, 195.0), (40, 200.0), (41, 205.0)] {
            let (fraction, is_valid) = check_periods(&[period], 0.0);
            assert!(is_valid && (fraction - 1.0).abs() < 1e-9, "{period:?} reached {fraction}");
        }
    }

    #[test]
    fn dropped_operations_are_a_violation_at_any_phase() {
        for period in [(39, 190.0), (40, 194.0), (41, 199.0)] {
            assert!(!check_periods(&[period], 0.0).1, "{period:?} is valid");
        }
    }

    #[test]
    fn a_late_result_does_not_change_the_rate() {
        let (fraction, is_valid) = check_periods(&[(40, 200.0)], 0.4);
        assert!(is_valid && (fraction - 1.0).abs() < 1e-9, "reached {fraction}");
        for period in [(40, 194.0), (37, 185.0)] {
            assert!(!check_periods(&[period], 0.4).1, "{period:?} is valid");
        }
    }

    #[test]
    fn world_time_that_stops_or_runs_slowly_is_a_violation() {
        for periods in [&[(0, 0.0)][..], &[(37, 185.0)], &[(39, 195.0); 15]] {
            assert!(!check_periods(periods, 0.0).1, "{periods:?} is valid");
        }
    }
}
