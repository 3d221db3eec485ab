//! The control: a thread that does a server's `tick_cpu_ms` in every tick, without the engine.
//!
//! A tick gap that the control on the same host has too is the host's. The report lists both; the
//! control excuses no violation.

use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::settings::TICK_PERIOD;

use super::Plan;
use super::check::pace::MAX_TICK_GAP_MS;
use super::clock::RunClock;
use super::latency::Latencies;
use super::recording::{Entry, Interval, RecordingWriter, ServerSample};
use super::run::wait_for_workers;
use crate::game::burn_cpu;
use crate::workload::Workload;

/// The most by which the run's clocks on two hosts are expected to differ.
const MAX_CLOCK_SKEW_S: f64 = 1.0;
/// The shortest time between two requests of a host that only waits for the run to start.
const MIN_POLL_PERIOD: Duration = Duration::from_millis(500);
/// The text report lists this many hosts.
const MAX_PRINTED_HOST_COUNT: usize = 5;

/// What the control of one host measured after the warm-up.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ControlSummary {
    /// The servers on that host.
    servers: BTreeSet<NodeId>,
    gaps: Latencies,
    /// The gaps above [`MAX_TICK_GAP_MS`].
    long_gaps: Vec<Interval>,
}

/// Runs the control until the end of the load, and writes its recording to `path`.
pub async fn record_control(plan: &Plan, clock: RunClock, path: &Path) -> Result<()> {
    let mut writer = RecordingWriter::create(path)?;
    let nodes = plan.cluster.list_nodes(None)?.into_iter();
    let servers = nodes.filter(|it| it.role == Role::Server && plan.cluster.is_local(*it));
    let (workload, (sender, receiver)) = (plan.workload.clone(), oneshot::channel());
    let summary = ControlSummary { servers: servers.collect(), ..ControlSummary::default() };
    std::thread::Builder::new()
        .name("control".into())
        .spawn(move || _ = sender.send(run_ticks(&workload, clock, summary)))?;
    writer.append_entry(&Entry::Control(Box::new(receiver.await?)))?;
    writer.finish()
}

/// Runs only the control, from the time at which `worker_count` workers start.
pub async fn record_only_control(plan: &Plan, worker_count: u32, path: &Path) -> Result<()> {
    wait_for_workers(plan, worker_count, MIN_POLL_PERIOD).await?;
    record_control(plan, RunClock::new(SystemTime::now(), plan.workload.warmup_s), path).await
}

fn run_ticks(workload: &Workload, clock: RunClock, mut summary: ControlSummary) -> ControlSummary {
    let (mut due, mut last_start_s) = (Instant::now(), clock.get_time_s());
    while last_start_s < workload.duration_s {
        burn_cpu(Duration::from_secs_f64(workload.get_load(last_start_s).tick_cpu_ms / 1e3));
        // Like a server, it makes up for one late tick, and not for a long delay.
        due = (due + TICK_PERIOD).max(Instant::now() - TICK_PERIOD);
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let start_s = clock.get_time_s();
        summary.record_gap(Interval::new(std::mem::replace(&mut last_start_s, start_s), start_s));
    }
    summary
}

impl ControlSummary {
    fn record_gap(&mut self, gap: Interval) {
        if gap.end_s >= 0.0 {
            let gap_ms = (gap.get_length_s() * 1e3).ceil() as u64;
            self.gaps.record_count(gap_ms * 1_000, 1);
            self.long_gaps.extend((gap_ms > MAX_TICK_GAP_MS.into()).then_some(gap));
        }
    }

    fn has_long_gap_near(&self, Interval { start_s, end_s }: Interval) -> bool {
        let interval = Interval::new(start_s - MAX_CLOCK_SKEW_S, end_s + MAX_CLOCK_SKEW_S);
        self.long_gaps.iter().any(|gap| gap.overlaps(interval))
    }
}

/// The README of this crate defines each field.
#[derive(Debug, Serialize)]
pub struct ControlReport {
    p99_gap_ms: Option<f64>,
    max_gap_ms: Option<f64>,
    /// The host whose servers had the most long gaps comes first.
    hosts: Vec<HostReport>,
}

#[derive(Debug, Default, PartialEq, Serialize)]
struct HostReport {
    servers: Vec<String>,
    server_max_gap_ms: Option<u32>,
    server_long_gap_count: u64,
    coincident_gap_count: u64,
    control_max_gap_ms: Option<f64>,
    control_long_gap_count: usize,
}

impl ControlReport {
    /// Returns `None` if no host ran a control. `samples` are those whose gaps count for validity.
    pub fn new(controls: &[ControlSummary], samples: &[&ServerSample]) -> Option<Self> {
        let mut gaps = Latencies::default();
        controls.iter().for_each(|control| gaps.add_latencies(&control.gaps));
        let mut hosts = Vec::from_iter(controls.iter().map(|it| HostReport::new(it, samples)));
        hosts.sort_by_key(|it| std::cmp::Reverse((it.server_long_gap_count, it.server_max_gap_ms)));
        let [p99_gap_ms, max_gap_ms] =
            [0.99, 1.0].map(|it| gaps.get_quantile_ms(it).map(f64::floor));
        (!hosts.is_empty()).then_some(Self { p99_gap_ms, max_gap_ms, hosts })
    }

    /// Returns a summary, and a line for each of the first hosts on which a server had a long gap.
    pub fn list_lines(&self) -> Vec<String> {
        let [p99, max] = [self.p99_gap_ms, self.max_gap_ms].map(Option::unwrap_or_default);
        let summary = format!("p99 {p99} ms, max {max} ms, on {} hosts", self.hosts.len());
        let hosts = self.hosts.iter().filter(|host| host.server_long_gap_count > 0);
        let lines = hosts.take(MAX_PRINTED_HOST_COUNT).map(HostReport::to_string);
        std::iter::once(summary).chain(lines).collect()
    }
}

impl HostReport {
    fn new(control: &ControlSummary, samples: &[&ServerSample]) -> Self {
        let mut report = Self {
            servers: control.servers.iter().map(NodeId::to_string).collect(),
            control_max_gap_ms: control.gaps.get_quantile_ms(1.0).map(f64::floor),
            control_long_gap_count: control.long_gaps.len(),
            ..Self::default()
        };
        for sample in samples.iter().filter(|sample| control.servers.contains(&sample.server)) {
            for &(gap_ms, count) in &sample.tick_gaps_ms {
                report.server_max_gap_ms = report.server_max_gap_ms.max(Some(gap_ms));
                if gap_ms > MAX_TICK_GAP_MS {
                    report.server_long_gap_count += count;
                    let is_coincident = control.has_long_gap_near(sample.interval);
                    report.coincident_gap_count += if is_coincident { count } else { 0 };
                }
            }
        }
        report
    }
}

impl fmt::Display for HostReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the host of {}: its servers had {} gaps above {MAX_TICK_GAP_MS} ms, \
             {} of them beside one of the control's {}",
            self.servers.first().map_or("no server", String::as_str),
            self.server_long_gap_count,
            self.coincident_gap_count,
            self.control_long_gap_count
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_is_coincident_only_with_a_long_gap_of_the_control_on_its_host_at_that_time() {
        let get_server = |index| NodeId::new(Role::Server, index);
        let controls = [(0, 0.15), (1, 0.1)].map(|(index, gap_s)| {
            let servers = [get_server(index)].into();
            let mut control = ControlSummary { servers, ..ControlSummary::default() };
            control.record_gap(Interval::new(-2.0, -1.0));
            control.record_gap(Interval::new(0.0, gap_s));
            control
        });
        let samples = [(0, 0.0, 120), (0, 9.0, 130), (0, 0.5, 100), (1, 0.0, 140)];
        let samples = samples.map(|(index, start_s, gap_ms)| ServerSample {
            server: get_server(index),
            interval: Interval::new(start_s, start_s + 0.5),
            tick_count: 10,
            tick_gaps_ms: vec![(50, 9), (gap_ms, 1)],
            long_tick_gaps: Vec::new(),
            cross_server_message_count: 0,
            migration_count: 0,
            changed_bytes: 0,
        });
        let report = ControlReport::new(&controls, &samples.each_ref()).unwrap();
        let counts = Vec::from_iter(report.hosts.iter().map(|host| {
            (host.server_long_gap_count, host.coincident_gap_count, host.control_long_gap_count)
        }));
        assert_eq!((counts, report.max_gap_ms), (vec![(2, 1, 1), (1, 0, 0)], Some(150.0)));
        assert!(ControlReport::new(&[], &samples.each_ref()).is_none());
    }
}
