//! Checks that the servers kept ticking, and that the load reached the workload's rates.

use std::collections::BTreeMap;

use worldcut_protocol::ids::NodeId;

use super::Violations;
use crate::bench::latency::Latencies;
use crate::bench::recording::{Attainment, Interval, Rate, RateLog, ServerSample};

pub const MAX_TICK_GAP_MS: u32 = 100;
const MIN_TICKS_PER_S: f64 = 19.8;
const MIN_RATE_FRACTION: f64 = 0.98;

/// A tick that is 50 ms late, which is allowed, lowers the rate by 1% over this time. Over a
/// shorter time, one tick is added for each span, at whose end such a tick would be missing.
const MIN_TICK_RATE_SPAN_S: f64 = 5.0;

/// The part of a run in which no fault permits a lower rate.
pub struct SteadyState {
    pub duration_s: f64,
    pub disturbances: Vec<Interval>,
}

impl SteadyState {
    pub fn contains(&self, interval: Interval) -> bool {
        interval.start_s >= 0.0
            && interval.end_s <= self.duration_s
            && !self.disturbances.iter().any(|disturbance| disturbance.overlaps(interval))
    }
}

/// Returns the tick gaps of `samples`.
pub fn check_tick_gaps<'a>(
    samples: impl Iterator<Item = &'a ServerSample>,
    violations: &mut Violations,
) -> Latencies {
    let mut gaps = Latencies::default();
    for ServerSample { server, interval, tick_gaps_ms, long_tick_gaps, .. } in samples {
        for (gap_ms, count) in tick_gaps_ms {
            gaps.record_count(u64::from(*gap_ms) * 1000, *count);
            if *gap_ms > MAX_TICK_GAP_MS {
                let Interval { start_s, end_s } = interval;
                let details = long_tick_gaps.iter().find(|gap| gap.gap_ms == *gap_ms);
                let details = details.map(|gap| format!(" ({gap})")).unwrap_or_default();
                let example = format_args!(
                    "{server} took {gap_ms} ms between {start_s:.1} s and {end_s:.1} s{details}"
                );
                violations.add_violation("tick_gap", example);
            }
        }
    }
    gaps
}

/// The servers' rates outside faults.
#[derive(Debug, Default)]
pub struct ServerRates {
    pub min_ticks_per_s: Option<f64>,
    pub cross_server_messages_per_s: f64,
    pub migrations_per_s: f64,
    pub changed_bytes_per_s: f64,
}

/// One server's ticks outside faults.
#[derive(Default)]
struct SteadyTicks {
    tick_count: u64,
    time_s: f64,
    /// The number of runs of adjacent samples, and the end of the last.
    span_count: u64,
    end_s: Option<f64>,
}

impl SteadyTicks {
    fn add_sample(&mut self, sample: &ServerSample) {
        let Interval { start_s, end_s } = sample.interval;
        let is_adjacent = self.end_s.replace(end_s).is_some_and(|last_s| start_s < last_s + 0.01);
        self.span_count += u64::from(!is_adjacent);
        self.tick_count += sample.tick_count;
        self.time_s += sample.interval.get_length_s();
    }

    fn is_long(&self) -> bool {
        self.time_s >= MIN_TICK_RATE_SPAN_S
    }

    fn is_too_slow(&self) -> bool {
        let late_count = if self.is_long() { 0 } else { self.span_count };
        ((self.tick_count + late_count) as f64) < MIN_TICKS_PER_S * self.time_s
    }
}

pub fn check_server_rates(
    samples: &[ServerSample],
    steady_state: &SteadyState,
    violations: &mut Violations,
) -> ServerRates {
    let samples: Vec<_> = samples.iter().filter(|it| steady_state.contains(it.interval)).collect();
    let mut ticks_by_server = BTreeMap::<NodeId, SteadyTicks>::new();
    for sample in &samples {
        ticks_by_server.entry(sample.server).or_default().add_sample(sample);
    }
    let has_long_span = ticks_by_server.values().any(SteadyTicks::is_long);
    let mut min_ticks_per_s = None::<f64>;
    for (server, ticks) in ticks_by_server {
        let ticks_per_s = ticks.tick_count as f64 / ticks.time_s;
        if ticks.is_too_slow() {
            let example = format_args!("{server} ran {ticks_per_s:.2} ticks/s outside faults");
            violations.add_violation("tick_rate", example);
        }
        // The report prefers the precise rates, but has a number in a short run too.
        if ticks.is_long() || !has_long_span {
            min_ticks_per_s = Some(ticks_per_s.min(min_ticks_per_s.unwrap_or(ticks_per_s)));
        }
    }
    ServerRates {
        min_ticks_per_s,
        cross_server_messages_per_s: sum_rates(&samples, |it| it.cross_server_message_count),
        migrations_per_s: sum_rates(&samples, |sample| sample.migration_count),
        changed_bytes_per_s: sum_rates(&samples, |sample| sample.changed_bytes),
    }
}

/// Returns the world's mean rate of a counter. Servers come and go, so it adds up their rates at
/// each whole second that `samples` cover, and averages those sums.
fn sum_rates(samples: &[&ServerSample], get_count: fn(&ServerSample) -> u64) -> f64 {
    let mut seconds = BTreeMap::<i64, f64>::new();
    for sample in samples {
        let Interval { start_s, end_s } = sample.interval;
        for second in start_s.ceil() as i64..end_s.ceil() as i64 {
            let rate = get_count(sample) as f64 / sample.interval.get_length_s();
            *seconds.entry(second).or_default() += rate;
        }
    }
    // At the edge of the steady state, only some servers have a sample that is wholly inside it.
    let is_interior =
        |second: i64| seconds.contains_key(&(second - 1)) && seconds.contains_key(&(second + 1));
    let rates: Vec<_> = seconds.iter().filter(|(second, _)| is_interior(**second)).collect();
    rates.iter().map(|(_, rate)| **rate).sum::<f64>() / rates.len().max(1) as f64
}

/// Returns the fraction of each of the workload's nonzero rates that was reached outside faults.
pub fn check_rates<'a>(
    logs: impl Iterator<Item = &'a RateLog>,
    steady_state: &SteadyState,
    violations: &mut Violations,
) -> BTreeMap<Rate, f64> {
    let mut totals = BTreeMap::<Rate, Attainment>::new();
    for ((rate, start_s, end_s), attainment) in logs.flat_map(|log| &log.0) {
        if steady_state.contains(Interval::new(f64::from(*start_s), f64::from(*end_s))) {
            let total = totals.entry(*rate).or_default();
            total.expected += attainment.expected;
            total.actual += attainment.actual;
        }
    }
    totals.retain(|_, total| total.expected > 0.0);
    for (rate, Attainment { expected, actual }) in &totals {
        // The players' counts are whole, so a fraction of an operation is not yet due.
        if *actual < (expected * MIN_RATE_FRACTION).floor() {
            let example = format_args!("{rate:?} reached {actual:.0} of {expected:.0}");
            violations.add_violation("rate", example);
        }
    }
    totals.into_iter().map(|(rate, total)| (rate, total.actual / total.expected)).collect()
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::Role;

    use super::*;

    /// Returns 20 s whose second half is disturbed.
    fn create_steady_state() -> SteadyState {
        SteadyState { duration_s: 20.0, disturbances: vec![Interval::new(10.0, 20.0)] }
    }

    fn create_sample(server_index: u32, start_s: f64, tick_count: u64) -> ServerSample {
        ServerSample {
            server: NodeId::new(Role::Server, server_index),
            interval: Interval::new(start_s, start_s + 1.0),
            tick_count,
            tick_gaps_ms: vec![(50, tick_count)],
            long_tick_gaps: Vec::new(),
            cross_server_message_count: 100,
            migration_count: 0,
            changed_bytes: 0,
        }
    }

    #[test]
    fn a_tick_gap_may_reach_100_ms() {
        for (gap_ms, expected_rules) in [(100, vec![]), (101, vec!["tick_gap"])] {
            let sample =
                ServerSample { tick_gaps_ms: vec![(gap_ms, 1)], ..create_sample(0, 0.0, 1) };
            let mut violations = Violations::default();
            check_tick_gaps([&sample].into_iter(), &mut violations);
            assert_eq!(violations.list_rules(), expected_rules);
        }
    }

    #[test]
    fn slow_ticks_are_a_violation_only_outside_faults() {
        for (slow_second, expected_rules) in [(12, vec![]), (4, vec!["tick_rate"])] {
            let samples = (0..20).flat_map(|second| {
                let tick_count = if second == slow_second { 15 } else { 20 };
                let start_s = f64::from(second);
                [create_sample(0, start_s, tick_count), create_sample(1, start_s + 0.5, 20)]
            });
            let mut violations = Violations::default();
            let samples: Vec<_> = samples.collect();
            let rates = check_server_rates(&samples, &create_steady_state(), &mut violations);
            assert_eq!(violations.list_rules(), expected_rules);
            assert_eq!(rates.cross_server_messages_per_s, 200.0);
        }
    }

    #[test]
    fn a_short_steady_state_permits_only_one_late_tick() {
        for (tick_count, expected_rules) in [(19, vec![]), (18, vec!["tick_rate"])] {
            let samples = [create_sample(0, 0.0, 20), create_sample(0, 1.0, tick_count)];
            let mut violations = Violations::default();
            check_server_rates(&samples, &create_steady_state(), &mut violations);
            assert_eq!(violations.list_rules(), expected_rules);
        }
    }

    #[test]
    fn even_a_short_measurement_must_reach_98_percent() {
        for (actual, expected_rules) in [(5880.0, vec![]), (5879.0, vec!["rate"])] {
            let (mut log, mut violations) = (RateLog::default(), Violations::default());
            log.add_span(Rate::SimulationMessages, Interval::new(0.7, 2.7), 6000.0, actual);
            check_rates([&log].into_iter(), &create_steady_state(), &mut violations);
            assert_eq!(violations.list_rules(), expected_rules);
        }
    }

    #[test]
    fn a_low_rate_is_a_violation_only_outside_faults() {
        for (slow_second, expected_rules) in [(12, vec![]), (4, vec!["rate"])] {
            let mut log = RateLog::default();
            for second in 0..20 {
                let actual = if second == slow_second { 70.0 } else { 100.0 };
                log.add_counts(Rate::Actions, f64::from(second), 100.0, actual);
            }
            let mut violations = Violations::default();
            check_rates([&log].into_iter(), &create_steady_state(), &mut violations);
            assert_eq!(violations.list_rules(), expected_rules);
        }
    }
}
