//! Turns a run's recording into the benchmark report.

use std::collections::BTreeMap;
use std::fmt;

use indicatif::HumanBytes;
use serde::Serialize;
use worldcut_core::settings::Settings;

use super::check::Violations;
use super::check::pace::{self, QuietTime};
use super::check::recount::SnapshotReport;
use super::check::timeline::{EventReport, Timeline};
use super::latency::{Latencies, WINDOW_S, Window};
use super::recording::{ActionCounts, ClientSummary, ClusterSummary, Interval, Rate, Usage};

/// `docs/benchmark.md` defines each field. One that nothing measured is `null`.
#[derive(Debug, Serialize)]
pub struct Report {
    pub valid: bool,
    violations: Vec<String>,
    unchecked: Vec<&'static str>,
    durable_latency_ms: LatencyReport,
    result_latency_ms: LatencyReport,
    windows: Vec<WindowReport>,
    tick_gap_ms: TickGapReport,
    min_ticks_per_s: Option<f64>,
    actions: ActionCounts,
    failures: BTreeMap<String, u64>,
    cross_server_messages_per_s: f64,
    migrations_per_min: f64,
    changed_bytes_per_s: f64,
    rollbacks: usize,
    #[serde(flatten)]
    usage: Usage,
    events: Vec<EventReport>,
    rates_reached: BTreeMap<Rate, f64>,
    checked_snapshots: Vec<SnapshotReport>,
}

#[derive(Debug, Serialize)]
struct LatencyReport {
    p50: Option<f64>,
    p99: Option<f64>,
    max: Option<f64>,
    worst_window_p99: Option<f64>,
}

#[derive(Debug, Serialize)]
struct WindowReport {
    start_s: u32,
    action_count: u64,
    durable_p99_ms: f64,
    result_p99_ms: f64,
    has_rollback: bool,
}

#[derive(Debug, Serialize)]
struct TickGapReport {
    p99: Option<f64>,
    max: Option<f64>,
}

/// Everything that a report is computed from.
pub struct ReportInput<'a> {
    pub duration_s: f64,
    pub server_count: u32,
    pub settings: &'a Settings,
    pub cluster: &'a ClusterSummary,
    pub clients: &'a [ClientSummary],
    pub snapshots: Vec<SnapshotReport>,
    /// Those that were found in the snapshots.
    pub violations: Violations,
}

impl Report {
    pub fn new(input: ReportInput) -> Self {
        let ReportInput { duration_s, cluster, clients, mut violations, .. } = input;
        let observations = &cluster.observations;
        let timeline = Timeline::new(cluster, clients, input.settings, input.server_count);
        timeline.check_rollbacks(&mut violations);
        violations.add_violations(&cluster.violations);
        violations.add_violations(&observations.violations);
        let (mut actions, mut failures) = (ActionCounts::default(), BTreeMap::new());
        for summary in clients {
            violations.add_violations(&summary.violations);
            actions += summary.actions;
            for (code, count) in &summary.failures {
                *failures.entry(code.clone()).or_default() += count;
            }
        }

        let samples = &observations.server_samples;
        let gap_samples = samples.iter().filter(|sample| !timeline.spans_own_fault(sample));
        let gaps = pace::check_tick_gaps(gap_samples, &mut violations);
        let quiet_time = QuietTime { duration_s, disturbances: timeline.list_disturbances() };
        let server_rates = pace::check_server_rates(samples, &quiet_time, &mut violations);
        let rate_logs = clients.iter().map(|summary| &summary.rates).chain([&cluster.rates]);
        let rates_reached = pace::check_rates(rate_logs, &quiet_time, &mut violations);

        let windows = merge_windows(clients, duration_s, &timeline.list_outages());
        let violations = violations.list_descriptions();
        let unchecked = [
            server_rates.min_ticks_per_s.is_none().then_some("tick_rate"),
            rates_reached.is_empty().then_some("rate"),
        ];
        Self {
            valid: violations.is_empty(),
            violations,
            unchecked: unchecked.into_iter().flatten().collect(),
            durable_latency_ms: LatencyReport::new(&windows, |window| &window.durable),
            result_latency_ms: LatencyReport::new(&windows, |window| &window.result),
            windows: (0..).zip(&windows).map(WindowReport::new).collect(),
            tick_gap_ms: TickGapReport {
                p99: gaps.get_quantile_ms(0.99).map(f64::floor),
                max: gaps.get_quantile_ms(1.0).map(f64::floor),
            },
            min_ticks_per_s: server_rates.min_ticks_per_s,
            actions,
            failures,
            cross_server_messages_per_s: server_rates.cross_server_messages_per_s,
            migrations_per_min: server_rates.migrations_per_s * 60.0,
            changed_bytes_per_s: server_rates.changed_bytes_per_s,
            rollbacks: observations.rollbacks.len(),
            usage: observations.usage.clone(),
            events: timeline.report_events(),
            rates_reached,
            checked_snapshots: input.snapshots,
        }
    }
}

/// Returns each window of the run, and whether it overlaps one of `outages`.
fn merge_windows(
    clients: &[ClientSummary],
    duration_s: f64,
    outages: &[Interval],
) -> Vec<(Window, bool)> {
    let merge_window = |index: u32| {
        let mut merged = Window::default();
        let parts = clients.iter().filter_map(|summary| summary.windows.get(&index));
        parts.for_each(|part| merged.add_window(part));
        let start_s = f64::from(index) * WINDOW_S;
        let interval = Interval::new(start_s, start_s + WINDOW_S);
        (merged, outages.iter().any(|outage| outage.overlaps(interval)))
    };
    (0..(duration_s / WINDOW_S).ceil() as u32).map(merge_window).collect()
}

impl LatencyReport {
    /// If every window has a rollback, `worst_window_p99` is the worst of them all.
    fn new(windows: &[(Window, bool)], get_latencies: fn(&Window) -> &Latencies) -> Self {
        let mut all = Latencies::default();
        windows.iter().for_each(|(window, _)| all.add_latencies(get_latencies(window)));
        let find_worst_p99 = |has_rollback: bool| {
            let windows = windows.iter().filter(|window| window.1 == has_rollback);
            let p99s = windows.filter_map(|window| get_latencies(&window.0).get_quantile_ms(0.99));
            p99s.reduce(f64::max)
        };
        Self {
            p50: all.get_quantile_ms(0.5),
            p99: all.get_quantile_ms(0.99),
            max: all.get_quantile_ms(1.0),
            worst_window_p99: find_worst_p99(false).or_else(|| find_worst_p99(true)),
        }
    }
}

impl WindowReport {
    fn new((index, (window, has_rollback)): (u32, &(Window, bool))) -> Self {
        Self {
            start_s: index * WINDOW_S as u32,
            action_count: window.durable.get_count(),
            durable_p99_ms: window.durable.get_quantile_ms(0.99).unwrap_or(0.0),
            result_p99_ms: window.result.get_quantile_ms(0.99).unwrap_or(0.0),
            has_rollback: *has_rollback,
        }
    }
}

fn format_ms(value_ms: Option<f64>) -> String {
    value_ms.map_or("-".to_owned(), |value_ms| format!("{value_ms:.0} ms"))
}

impl fmt::Display for LatencyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [worst, p50, p99, max] =
            [self.worst_window_p99, self.p50, self.p99, self.max].map(format_ms);
        write!(formatter, "worst window p99 {worst}; whole run p50 {p50}, p99 {p99}, max {max}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_row = |label: &str, text: String| writeln!(formatter, "{label:<16}{text}");
        let Self { usage, tick_gap_ms, .. } = self;
        let ActionCounts { scheduled, durable, succeeded, lost, overloaded } = self.actions;
        write_row("durable latency", self.durable_latency_ms.to_string())?;
        write_row("result latency", self.result_latency_ms.to_string())?;
        let [p99, max] = [tick_gap_ms.p99, tick_gap_ms.max].map(format_ms);
        let delay = format_ms(Some(usage.max_scheduling_delay_ms));
        write_row(
            "tick gap",
            format!("p99 {p99}, max {max}; an idle thread overslept by {delay}"),
        )?;
        let actions = format!(
            "{scheduled} scheduled, {durable} durable, {succeeded} succeeded, {lost} lost, \
             {overloaded} overloaded"
        );
        write_row("actions", actions)?;
        let world = format!(
            "{:.0} cross-server messages/s, {:.0} migrations/min, {} snapshots, {} rollbacks",
            self.cross_server_messages_per_s,
            self.migrations_per_min,
            usage.snapshots_completed,
            self.rollbacks
        );
        write_row("world", world)?;
        let write_rate = usage.archive_write_bytes_per_s as u64;
        let [rss, live, archive, write_rate] =
            [usage.rss_bytes, usage.live_bytes, usage.archive_bytes, write_rate].map(HumanBytes);
        write_row("nodes", format!("{:.1} cores, {rss} RSS for {live} live", usage.cpu_cores))?;
        write_row("archive", format!("{archive}, written at {write_rate}/s"))?;
        for event in &self.events {
            let [resume, durable_resume, lost_play] =
                [event.resume_ms, event.durable_resume_ms, Some(event.lost_play_ms)].map(format_ms);
            let text = format!(
                "{} {} at {:.1} s: resume {resume}, durable {durable_resume}, lost play {lost_play}",
                event.kind, event.target, event.at_s
            );
            write_row("event", text)?;
        }
        self.violations
            .iter()
            .try_for_each(|violation| write_row("violation", violation.clone()))?;
        if !self.unchecked.is_empty() {
            let rules = self.unchecked.join(", ");
            write_row("unchecked", format!("{rules}: the run has no reading outside faults"))?;
        }
        write!(formatter, "{}", if self.valid { "valid" } else { "not valid" })
    }
}
