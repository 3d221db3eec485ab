//! Turns readings of the zones' counters into expected and actual counts of background operations.

use anyhow::Result;
use worldcut_protocol::settings::TICK_PERIOD;

use super::check::pace::MAX_TICK_GAP_MS;
use super::operator::LOAD_STEP_S;
use super::recording::{Interval, Rate, RateLog};
use crate::game::actions::FractionalCounters;
use crate::workload::{Load, Workload};

const MAX_TICK_GAP_S: f64 = MAX_TICK_GAP_MS as f64 / 1e3;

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
    /// Returns the time since `earlier` for which operations are due: that of the counted ticks,
    /// since results that arrive 2 s apart can differ by 39 or 41 of them. If the next tick was more
    /// than a tick gap away at `request_time_s`, world time was lost, and the wall clock counts.
    ///
    /// A tick precedes its result, so the quickest result so far limits the time of all later ticks.
    fn align_time(&mut self, earlier: &Self, request_time_s: f64) -> f64 {
        let tick_count = self.counters.tick as f64 - earlier.counters.tick as f64;
        let mut time_s = earlier.time_s + tick_count * TICK_PERIOD.as_secs_f64();
        if time_s <= request_time_s - MAX_TICK_GAP_S {
            time_s = self.time_s;
        }
        self.time_s = self.time_s.min(time_s);
        time_s - earlier.time_s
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
        let zone_count = self.zones.len() as f64;
        let zones = self.zones.iter_mut().zip(&earlier.zones);
        let total_s: f64 =
            zones.map(|(zone, earlier)| zone.align_time(earlier, self.span.start_s)).sum();
        let start_s = earlier.sum_zones(|zone| zone.time_s) / zone_count;
        let interval = Interval::new(start_s, start_s + total_s / zone_count);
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

/// Takes a reading, and logs the rates since `previous`. A reading that takes longer than a tick gap
/// is repeated at once, because only the next one shows whether world time stopped during it.
pub async fn log_next_reading<F: Future<Output = Result<Option<Reading>>>>(
    mut read_counters: impl FnMut() -> F,
    previous: &mut Option<Reading>,
    workload: &Workload,
    log: &mut RateLog,
) -> Result<()> {
    for _ in 0..2 {
        let Some(mut reading) = read_counters().await? else { break };
        if let Some(earlier) = previous {
            reading.log_rates(earlier, workload, log);
        }
        if previous.insert(reading).span.get_length_s() <= MAX_TICK_GAP_S {
            break;
        }
    }
    Ok(())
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
        check_readings(periods, 0.0, latency_s)
    }

    fn check_readings(periods: &[(u64, f64)], first_latency_s: f64, latency_s: f64) -> (f64, bool) {
        let (workload, mut log) = (create_workload(), RateLog::default());
        let (mut counters, mut time_s) = (FractionalCounters::default(), 0.7);
        let mut earlier = create_reading(counters, time_s, time_s + first_latency_s);
        for (tick_count, migration_count) in periods {
            counters.tick += tick_count;
            counters.migrations += migration_count;
            time_s += 2.0;
            let mut reading = create_reading(counters, time_s, time_s + latency_s);
            reading.log_rates(&earlier, &workload, &mut log);
            earlier = reading;
        }
        check_log(&log, time_s + 2.0)
    }

    fn create_workload() -> Workload {
        let workload = json!({
            "cluster": {"machines": 1, "servers": 2},
            "world": {"objects": 100, "kind_mix": {"character": 1}},
            "load": {"migrations_per_min": 6_000},
        });
        Workload::parse(&workload).unwrap()
    }

    fn create_reading(counters: FractionalCounters, start_s: f64, time_s: f64) -> Reading {
        let zones = vec![ZoneReading { counters, time_s }];
        Reading { zones, span: Interval::new(start_s, time_s) }
    }

    fn check_log(log: &RateLog, duration_s: f64) -> (f64, bool) {
        let steady_state = SteadyState { duration_s, disturbances: Vec::new() };
        let mut violations = Violations::default();
        let fractions = check_rates([log].into_iter(), &steady_state, &mut violations);
        (fractions[&Rate::Migrations], violations.list_rules().is_empty())
    }

    #[tokio::test]
    async fn a_stall_during_the_last_reading_is_a_violation_but_its_latency_is_not() {
        for (last_tick, is_valid) in [(48, true), (40, false)] {
            let readings = [(0, 0.7, 0.7), (40, 2.7, 3.1), (last_tick, 3.1, 3.1)];
            let mut readings = readings.into_iter().map(|(tick, start_s, time_s)| {
                let migrations = tick as f64 * 5.0;
                let counters = FractionalCounters { tick, migrations, ..Default::default() };
                create_reading(counters, start_s, time_s)
            });
            let (workload, mut previous, mut log) = (create_workload(), None, RateLog::default());
            for _ in 0..2 {
                let read_counters = || std::future::ready(Ok(readings.next()));
                log_next_reading(read_counters, &mut previous, &workload, &mut log).await.unwrap();
            }
            assert_eq!(check_log(&log, 4.0).1, is_valid, "last_tick = {last_tick}");
        }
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
    fn a_late_first_result_hides_no_dropped_operations_and_no_later_stall() {
        for latency_s in [0.09, 0.4] {
            let (fraction, is_valid) = check_readings(&[(40, 200.0)], latency_s, 0.0);
            assert!(is_valid && (fraction - 1.0).abs() < 1e-9, "reached {fraction}");
            for periods in [&[(40, 170.0)][..], &[(40, 200.0), (37, 185.0)]] {
                assert!(!check_readings(periods, latency_s, 0.0).1, "{periods:?} is valid");
            }
        }
    }

    #[test]
    fn world_time_that_stops_or_runs_slowly_is_a_violation() {
        for periods in [&[(0, 0.0)][..], &[(37, 185.0)], &[(39, 195.0); 15]] {
            assert!(!check_periods(periods, 0.0).1, "{periods:?} is valid");
        }
    }
}
