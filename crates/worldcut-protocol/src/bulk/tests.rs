//! The budget on a model of a machine, whose ticks wait behind the bulk work that it has accepted.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Budget, CONTROL_PERIOD, MIB, Work};
use crate::ids::{NodeId, Role};
use crate::node::Time;
use crate::protocol::bulk::{BulkReport, Signal};
use crate::settings::StoreSettings;

const STEP: Duration = Duration::from_millis(10);
const STEP_BYTES: u64 = 64 << 10;

struct Machine {
    budget: Budget,
    now: Time,
    spare_mib_per_s: f64,
    /// The delay without bulk work.
    base_delay: Duration,
    /// Added to the duration of snapshots in every second period, whatever the bulk work.
    snapshot_jitter: Duration,
    queued_mib: f64,
    /// The grant of each server that is rewriting, in MiB/s.
    grants: Vec<f64>,
}

struct Measurement {
    mib_per_s: BTreeMap<Work, f64>,
    max_added_delay: Duration,
}

impl Machine {
    fn new(spare_mib_per_s: f64) -> Self {
        Self {
            budget: Budget::new(&StoreSettings::default()),
            now: Time::ZERO,
            spare_mib_per_s,
            base_delay: Duration::from_millis(2),
            snapshot_jitter: Duration::ZERO,
            queued_mib: 0.0,
            grants: Vec::new(),
        }
    }

    /// Runs the rewrites, and as much of `works` as the budget admits.
    fn run_for(&mut self, seconds: u32, works: &[Work]) -> Measurement {
        let mut result = Measurement { mib_per_s: BTreeMap::new(), max_added_delay: Time::ZERO };
        let end = self.now + Duration::from_secs(seconds.into());
        while self.now < end {
            self.budget.advance_time(self.now);
            self.renew_grants();
            let rewritten_mib = self.grants.iter().sum::<f64>() * STEP.as_secs_f64();
            let mut steps = vec![(Work::Rewrite, rewritten_mib)];
            for &work in works {
                while self.budget.request_step(self.now, work) == self.now {
                    self.budget.charge_bytes(work, STEP_BYTES);
                    steps.push((work, STEP_BYTES as f64 / MIB));
                }
            }
            for (work, mib) in steps {
                *result.mib_per_s.entry(work).or_default() += mib / f64::from(seconds);
                self.queued_mib += mib;
            }
            let served_mib = self.spare_mib_per_s * STEP.as_secs_f64();
            self.queued_mib = (self.queued_mib - served_mib).max(0.0);
            let added_delay = Duration::from_secs_f64(self.queued_mib / self.spare_mib_per_s);
            self.budget.record_delay(Signal::Tick, self.base_delay + added_delay);
            let period_index = (self.now.as_millis() / CONTROL_PERIOD.as_millis()) as u32;
            self.budget.record_delay(Signal::Snapshot, self.snapshot_jitter * (period_index % 2));
            result.max_added_delay = result.max_added_delay.max(added_delay);
            self.now += STEP;
        }
        result
    }

    fn renew_grants(&mut self) {
        if self.now.as_millis().is_multiple_of(CONTROL_PERIOD.as_millis()) {
            for (index, grant) in (0..).zip(&mut self.grants) {
                let report = BulkReport { is_rewriting: true, is_limited: true, delays: [].into() };
                let server = NodeId::new(Role::Server, index);
                let reply = self.budget.handle_report(self.now, server, report);
                *grant = reply.expect("the report asks for a grant").bytes_per_s / MIB;
            }
        }
    }
}

#[test]
fn all_work_together_uses_the_spare_capacity_with_a_short_queue() {
    for (spare_mib_per_s, server_count) in [(20.0, 1), (20.0, 16), (60.0, 4), (300.0, 16)] {
        let mut machine = Machine::new(spare_mib_per_s);
        machine.run_for(5, &[]);
        machine.grants = vec![0.0; server_count];
        let Measurement { mib_per_s, max_added_delay } =
            machine.run_for(120, &[Work::Repair, Work::Compaction, Work::Scrub]);
        let case = format!("{spare_mib_per_s} MiB/s, {server_count} servers: {mib_per_s:?}");
        assert!(max_added_delay < Duration::from_millis(60), "{case}: {max_added_delay:?}");
        assert!(mib_per_s.values().sum::<f64>() > spare_mib_per_s / 2.0, "{case}");
        assert!(mib_per_s.values().all(|rate| *rate >= 1.0), "{case}");
    }
}

#[test]
fn repair_gets_most_of_a_scarce_budget() {
    let rates = Machine::new(50.0).run_for(60, &[Work::Repair, Work::Compaction]).mib_per_s;
    assert!(rates[&Work::Repair] > 3.0 * rates[&Work::Compaction], "{rates:?}");
}

#[test]
fn settings_limit_the_rates_on_a_fast_machine() {
    let mut machine = Machine::new(10_000.0);
    machine.run_for(20, &[Work::Repair, Work::Scrub]);
    let rates = machine.run_for(20, &[Work::Repair, Work::Scrub]).mib_per_s;
    assert!((60.0..64.2).contains(&rates[&Work::Repair]), "{rates:?}");
    assert!((7.5..8.1).contains(&rates[&Work::Scrub]), "{rates:?}");
}

#[test]
fn an_overloaded_machine_keeps_the_minimum_rates_times_their_urgency() {
    let mut machine = Machine::new(1.0);
    machine.budget.set_urgency(Work::Compaction, 4.0);
    let works = [Work::Repair, Work::Compaction, Work::Scrub];
    let rates = machine.run_for(60, &works).mib_per_s;
    assert_eq!(works.map(|work| rates[&work].round()), [4.0, 16.0, 1.0]);
}

#[test]
fn a_lasting_delay_that_bulk_work_does_not_cause_becomes_the_baseline() {
    let mut machine = Machine::new(200.0);
    machine.run_for(20, &[Work::Repair]);
    machine.base_delay *= 10;
    machine.run_for(2, &[Work::Repair]);
    assert!(machine.run_for(2, &[Work::Repair]).mib_per_s[&Work::Repair] < 5.0);
    machine.run_for(60, &[Work::Repair]);
    assert!(machine.run_for(10, &[Work::Repair]).mib_per_s[&Work::Repair] > 60.0);
}

#[test]
fn snapshot_jitter_limits_the_rate_only_while_clients_are_connected() {
    let measure = |has_clients| {
        let mut machine = Machine::new(200.0);
        machine.snapshot_jitter = Duration::from_millis(100);
        machine.budget.set_has_clients(has_clients);
        machine.run_for(60, &[Work::Compaction])
    };
    assert!(measure(true).mib_per_s[&Work::Compaction] < 5.0);
    let Measurement { mib_per_s, max_added_delay } = measure(false);
    assert!(mib_per_s[&Work::Compaction] > 140.0, "{mib_per_s:?}");
    assert!(max_added_delay < Duration::from_millis(100), "{max_added_delay:?}");
}

#[test]
#[should_panic(expected = "jitter keeps the rate low")]
fn known_issue_jitter_that_bulk_work_does_not_cause_leaves_it_the_spare_capacity() {
    let mut machine = Machine::new(200.0);
    machine.snapshot_jitter = Duration::from_millis(100);
    machine.budget.set_has_clients(true);
    let rate = machine.run_for(60, &[Work::Compaction]).mib_per_s[&Work::Compaction];
    assert!(rate > 100.0, "jitter keeps the rate low: {rate} MiB/s");
}

#[test]
fn new_work_does_not_inherit_an_unused_rate() {
    let mut machine = Machine::new(1_000.0);
    assert!(machine.run_for(20, &[Work::Preload]).mib_per_s[&Work::Preload] > 200.0);
    machine.run_for(20, &[]);
    assert!(machine.run_for(1, &[Work::Preload]).mib_per_s[&Work::Preload] < 10.0);
}

#[test]
fn a_short_read_by_a_tool_needs_no_ramp_and_is_still_paced() {
    let measure_rate = |work| Machine::new(1.0).run_for(2, &[work]).mib_per_s[&work];
    assert_eq!(measure_rate(Work::Preload).round(), 8.0);
    let rate = measure_rate(Work::ToolRead);
    assert!((250.0..260.0).contains(&rate), "{rate} MiB/s");
}
