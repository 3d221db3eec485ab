//! Turns a run's recording into the benchmark report.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use indicatif::HumanBytes;
use serde::Serialize;
use worldcut_protocol::settings::Settings;

use super::check::Violations;
use super::check::pace::{self, SteadyState};
use super::check::recount::SnapshotReport;
use super::check::timeline::{EventReport, Timeline};
use super::cohorts::Cohort;
use super::control::{ControlReport, ControlSummary};
use super::latency::{Latencies, WINDOW_S, Window};
use super::recording::{ActionCounts, ClientSummary, ClusterSummary, Interval, Rate, Usage};
use super::residency::ResidencyReport;
use super::saturation::{GeneratorReport, HostHandshakes};

/// `docs/benchmark.md` and the README of this crate define each field.
/// One that nothing measured is `null`.
#[derive(Debug, Serialize)]
pub struct Report {
    pub valid: bool,
    violations: Vec<String>,
    unchecked: Vec<&'static str>,
    load_generator: GeneratorReport,
    durable_latency_ms: LatencyReport,
    result_latency_ms: LatencyReport,
    #[serde(flatten)]
    cohorts: CohortReport,
    outage_s: f64,
    gateway_moves: u64,
    windows: Vec<WindowReport>,
    tick_gap_ms: TickGapReport,
    control: Option<ControlReport>,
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
    residency: Option<ResidencyReport>,
    rates_reached: BTreeMap<Rate, f64>,
    checked_snapshots: Vec<SnapshotReport>,
}

#[derive(Debug, Serialize)]
struct CohortReport {
    worst_gateway: Option<String>,
    worst_gateway_durable_latency_ms: LatencyReport,
    hot_object_durable_latency_ms: LatencyReport,
    connected_client_durable_latency_ms: LatencyReport,
    move_result_latency_ms: LatencyReport,
    input_latency_ms: LatencyReport,
    chat_latency_ms: LatencyReport,
    chat_gaps: u64,
    quote_latency_ms: LatencyReport,
}

#[derive(Debug, Default, Serialize)]
struct LatencyReport {
    p50: Option<f64>,
    p99: Option<f64>,
    max: Option<f64>,
    worst_window_p99: Option<f64>,
    worst_window_p99_with_rollbacks: Option<f64>,
}

#[derive(Debug, Serialize)]
struct WindowReport {
    start_s: u32,
    action_count: u64,
    durable_p50_ms: f64,
    durable_p99_ms: f64,
    result_p50_ms: f64,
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
    pub controls: &'a [ControlSummary],
    pub handshakes: &'a [HostHandshakes],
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
        let gap_samples = Vec::from_iter(gap_samples);
        let gaps = pace::check_tick_gaps(gap_samples.iter().copied(), &mut violations);
        let steady_state = SteadyState { duration_s, disturbances: timeline.list_disturbances() };
        let server_rates = pace::check_server_rates(samples, &steady_state, &mut violations);
        let rate_logs = clients.iter().map(|summary| &summary.rates).chain([&cluster.rates]);
        let rates_reached = pace::check_rates(rate_logs, &steady_state, &mut violations);

        let outages = timeline.list_outages();
        let windows = merge_windows(clients, duration_s, &outages);
        let rollback_flags = Vec::from_iter(windows.iter().map(|(_, has_rollback)| *has_rollback));
        let is_steady = |has_rollback: bool| !has_rollback || !rollback_flags.contains(&false);
        let steady_windows = (0..).zip(&windows).filter(|(_, window)| is_steady(window.1));
        let steady_p99s_ms = BTreeMap::from_iter(steady_windows.map(|(index, (window, _))| {
            (index, window.durable.get_quantile_ms(0.99).unwrap_or(0.0))
        }));
        let violations = violations.list_descriptions();
        let unchecked = [
            server_rates.min_ticks_per_s.is_none().then_some("tick_rate"),
            rates_reached.is_empty().then_some("rate"),
        ];
        Self {
            valid: violations.is_empty(),
            violations,
            unchecked: unchecked.into_iter().flatten().collect(),
            load_generator: GeneratorReport::new(clients, input.handshakes, &steady_p99s_ms),
            durable_latency_ms: LatencyReport::new(&rollback_flags, |index| {
                windows[index].0.durable.clone()
            }),
            result_latency_ms: LatencyReport::new(&rollback_flags, |index| {
                windows[index].0.result.clone()
            }),
            cohorts: CohortReport::new(clients, &rollback_flags),
            outage_s: measure_union_s(outages, duration_s),
            gateway_moves: clients.iter().map(|summary| summary.gateway_move_count).sum(),
            windows: (0..).zip(&windows).map(WindowReport::new).collect(),
            tick_gap_ms: TickGapReport {
                p99: gaps.get_quantile_ms(0.99).map(f64::floor),
                max: gaps.get_quantile_ms(1.0).map(f64::floor),
            },
            control: ControlReport::new(input.controls, &gap_samples),
            min_ticks_per_s: server_rates.min_ticks_per_s,
            actions,
            failures,
            cross_server_messages_per_s: server_rates.cross_server_messages_per_s,
            migrations_per_min: server_rates.migrations_per_s * 60.0,
            changed_bytes_per_s: server_rates.changed_bytes_per_s,
            rollbacks: observations.rollbacks.len(),
            usage: observations.usage.clone(),
            events: timeline.report_events(),
            residency: observations.residency.build_report(),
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

/// Returns how much of the time from 0 to `duration_s` is in at least one of `intervals`.
fn measure_union_s(mut intervals: Vec<Interval>, duration_s: f64) -> f64 {
    intervals.sort_by(|first, second| first.start_s.total_cmp(&second.start_s));
    let (mut total_s, mut covered_s) = (0.0, 0.0);
    for Interval { start_s, end_s } in intervals {
        let end_s = end_s.clamp(covered_s, duration_s);
        total_s += end_s - start_s.clamp(covered_s, end_s);
        covered_s = end_s;
    }
    total_s
}

impl CohortReport {
    fn new(clients: &[ClientSummary], rollback_flags: &[bool]) -> Self {
        let parts = || clients.iter().map(|summary| &summary.cohorts);
        let report_cohort = |cohort| {
            LatencyReport::new(rollback_flags, |index| {
                let mut merged = Latencies::default();
                parts().for_each(|part| part.merge_window(cohort, index as u32, &mut merged));
                merged
            })
        };
        let gateways = BTreeSet::from_iter(parts().flat_map(|part| part.list_gateways()));
        let reports = gateways.into_iter().map(|it| (it, report_cohort(Cohort::Gateway(it))));
        let get_p99 = |report: &LatencyReport| report.worst_window_p99.unwrap_or(0.0);
        let worst =
            reports.max_by(|first, second| get_p99(&first.1).total_cmp(&get_p99(&second.1)));
        let (worst_gateway, worst_report) = worst.unzip();
        Self {
            worst_gateway: worst_gateway.map(|gateway| gateway.to_string()),
            worst_gateway_durable_latency_ms: worst_report.unwrap_or_default(),
            hot_object_durable_latency_ms: report_cohort(Cohort::HotObjects),
            connected_client_durable_latency_ms: report_cohort(Cohort::ConnectedClients),
            move_result_latency_ms: report_cohort(Cohort::Moves),
            input_latency_ms: report_cohort(Cohort::Inputs),
            chat_latency_ms: report_cohort(Cohort::ChatLines),
            chat_gaps: clients.iter().map(|summary| summary.chat_gap_count).sum(),
            quote_latency_ms: report_cohort(Cohort::Quotes),
        }
    }
}

impl LatencyReport {
    /// `rollback_flags` says for each window whether it has a rollback. If every window with
    /// actions has one, `worst_window_p99` is the worst of them all.
    fn new(rollback_flags: &[bool], get_window: impl Fn(usize) -> Latencies) -> Self {
        let (mut all, mut p99s) = (Latencies::default(), Vec::new());
        for (index, has_rollback) in rollback_flags.iter().enumerate() {
            let window = get_window(index);
            all.add_latencies(&window);
            p99s.extend(window.get_quantile_ms(0.99).map(|p99| (p99, *has_rollback)));
        }
        let worst_of_all = p99s.iter().map(|(p99, _)| *p99).reduce(f64::max);
        let steady_p99s = p99s.iter().filter(|(_, has_rollback)| !has_rollback);
        Self {
            p50: all.get_quantile_ms(0.5),
            p99: all.get_quantile_ms(0.99),
            max: all.get_quantile_ms(1.0),
            worst_window_p99: steady_p99s.map(|(p99, _)| *p99).reduce(f64::max).or(worst_of_all),
            worst_window_p99_with_rollbacks: worst_of_all,
        }
    }
}

impl WindowReport {
    fn new((index, (window, has_rollback)): (u32, &(Window, bool))) -> Self {
        Self {
            start_s: index * WINDOW_S as u32,
            action_count: window.durable.get_count(),
            durable_p50_ms: window.durable.get_quantile_ms(0.5).unwrap_or(0.0),
            durable_p99_ms: window.durable.get_quantile_ms(0.99).unwrap_or(0.0),
            result_p50_ms: window.result.get_quantile_ms(0.5).unwrap_or(0.0),
            result_p99_ms: window.result.get_quantile_ms(0.99).unwrap_or(0.0),
            has_rollback: *has_rollback,
        }
    }
}

pub fn format_ms(value_ms: Option<f64>) -> String {
    value_ms.map_or("-".to_owned(), |value_ms| format!("{value_ms:.0} ms"))
}

impl fmt::Display for LatencyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [worst, p50, p99, max] =
            [self.worst_window_p99, self.p50, self.p99, self.max].map(format_ms);
        let worst_of_all = format_ms(self.worst_window_p99_with_rollbacks);
        write!(formatter, "worst window p99 {worst}, with rollbacks {worst_of_all}; ")?;
        write!(formatter, "whole run p50 {p50}, p99 {p99}, max {max}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_row = |label: &str, text: String| writeln!(formatter, "{label:<16}{text}");
        let Self { usage, tick_gap_ms, .. } = self;
        let ActionCounts { scheduled, durable, succeeded, lost, overloaded } = self.actions;
        write_row("durable latency", self.durable_latency_ms.to_string())?;
        let cohorts = &self.cohorts;
        if let Some(gateway) = &cohorts.worst_gateway {
            let latency = &cohorts.worst_gateway_durable_latency_ms;
            write_row("  worst gateway", format!("{latency} ({gateway})"))?;
        }
        write_row("  hot objects", cohorts.hot_object_durable_latency_ms.to_string())?;
        write_row("  connected", cohorts.connected_client_durable_latency_ms.to_string())?;
        write_row("result latency", self.result_latency_ms.to_string())?;
        write_row("  move", cohorts.move_result_latency_ms.to_string())?;
        for (label, latency, suffix) in [
            ("input to view", &cohorts.input_latency_ms, String::new()),
            ("chat line", &cohorts.chat_latency_ms, format!("; {} gaps", cohorts.chat_gaps)),
            ("quote", &cohorts.quote_latency_ms, String::new()),
        ] {
            if latency.p99.is_some() {
                write_row(label, format!("{latency}{suffix}"))?;
            }
        }
        if self.rollbacks > 0 {
            let excluded_count = self.windows.iter().filter(|window| window.has_rollback).count();
            let (outage_s, window_count) = (self.outage_s, self.windows.len());
            write_row(
                "outage",
                format!("{outage_s:.1} s, in {excluded_count} of {window_count} windows"),
            )?;
        }
        let [p99, max] = [tick_gap_ms.p99, tick_gap_ms.max].map(format_ms);
        let delay = format_ms(Some(usage.max_scheduling_delay_ms));
        write_row(
            "tick gap",
            format!("p99 {p99}, max {max}; an idle thread overslept by {delay}"),
        )?;
        for line in self.control.iter().flat_map(ControlReport::list_lines) {
            write_row("  control", line)?;
        }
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
        let network = &usage.network_bytes_per_s;
        let [machines, racks, clients] =
            [network.between_machines, network.between_racks, network.to_clients]
                .map(|rate| HumanBytes(rate as u64));
        write_row(
            "network",
            format!(
                "{machines}/s between machines, {racks}/s of it between racks; {clients}/s to clients"
            ),
        )?;
        let GeneratorReport { worker_count, cpu_cores, limits, .. } = &self.load_generator;
        let verdict = if limits.is_empty() { "not the limit" } else { "THE LIMIT of this run" };
        write_row(
            "load generator",
            format!("{worker_count} workers, {cpu_cores:.1} cores; {verdict}"),
        )?;
        limits.iter().try_for_each(|limit| write_row("", limit.clone()))?;
        for event in &self.events {
            let [resume, durable_resume, lost_play] =
                [event.resume_ms, event.durable_resume_ms, Some(event.lost_play_ms)].map(format_ms);
            let text = format!(
                "{} {} at {:.1} s: resume {resume}, durable {durable_resume}, lost play {lost_play}",
                event.kind, event.target, event.at_s
            );
            write_row("event", text)?;
            if event.rollbacks > 0 {
                let [sync, median_sync, median_resume] =
                    [event.sync_ms, event.median_sync_ms, event.median_resume_ms].map(format_ms);
                write_row(
                    "",
                    format!("sync {sync}; median sync {median_sync}, resume {median_resume}"),
                )?;
            }
        }
        if let Some(residency) = &self.residency {
            write_row("residency", residency.to_string())?;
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

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::{NodeId, Role};

    use super::*;

    #[test]
    fn a_slow_gateway_with_few_actions_is_reported_with_and_without_rollbacks() {
        let mut clients = [ClientSummary::default(), ClientSummary::default()];
        for (gateway, window, latency_s, count) in
            [(0, 0, 0.1, 1_000), (1, 0, 0.9, 2), (2, 0, 0.2, 9), (1, 1, 3.0, 1), (2, 1, 4.0, 1)]
        {
            let cohort = Cohort::Gateway(NodeId::new(Role::Gateway, gateway));
            (0..count)
                .for_each(|it| clients[it % 2].cohorts.record_latency(cohort, window, latency_s));
        }
        let report = CohortReport::new(&clients, &[false, true]);
        assert_eq!(report.worst_gateway.unwrap(), "gateway-1");
        let latency = report.worst_gateway_durable_latency_ms;
        assert!((900.0..915.0).contains(&latency.worst_window_p99.unwrap()));
        assert!((3_000.0..3_050.0).contains(&latency.worst_window_p99_with_rollbacks.unwrap()));
        assert_eq!(report.hot_object_durable_latency_ms.p99, None);
    }

    #[test]
    fn outages_count_once_and_only_within_the_run() {
        let outages = [(3.0, 5.0), (-1.0, 1.0), (3.5, 4.0), (4.0, 6.0), (9.0, 12.0), (13.0, 14.0)];
        let outages = outages.map(|(start_s, end_s)| Interval::new(start_s, end_s));
        assert_eq!(measure_union_s(outages.into(), 10.0), 5.0);
    }
}
