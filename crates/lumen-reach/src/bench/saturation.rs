//! Finds out whether the load generator, and not the cluster, has limited a run.
//!
//! Latencies count from an action's scheduled time, so every delay of a worker is in them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use worldcut::cluster::Cluster;
use worldcut_protocol::ids::Role;

use super::clock::RunClock;
use super::latency::{Latencies, WINDOW_S};
use super::recording::ClientSummary;

/// A single thread that is runnable for more of a window than this has a queue.
const MAX_UTILIZATION: f64 = 0.85;
/// A delay of the generator is a limit if it exceeds both this and [`MAX_DELAY_FRACTION`] of the
/// window's p99 to `durable`.
const MIN_DELAY_MS: f64 = 5.0;
const MAX_DELAY_FRACTION: f64 = 0.25;
/// All workers have the same mix of players and gateways, so their medians should be alike.
const MAX_MEDIAN_RATIO: f64 = 2.0;
const MIN_MEDIAN_SAMPLE_COUNT: u64 = 200;
/// A host whose median TCP handshake takes longer has a queue in its network path.
const MAX_HANDSHAKE_MS: f64 = 20.0;
const HANDSHAKE_PERIOD: Duration = Duration::from_millis(500);

/// What one worker has measured of itself, by the index of the window.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WorkerUsage {
    pub index: u32,
    pub windows: BTreeMap<u32, WorkerWindow>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WorkerWindow {
    /// From each action's scheduled time until the worker has handled it.
    pub send_delays: Latencies,
    elapsed_s: f64,
    running_s: f64,
    /// The time for which the thread was runnable and had no core.
    queued_s: f64,
}

/// Reads the scheduler's counters of the calling thread. Only Linux has them.
#[derive(Default)]
pub struct ThreadMeter {
    /// The time of the last reading, and its running and queued times.
    last_reading: Option<[f64; 3]>,
}

impl ThreadMeter {
    const PERIOD_S: f64 = 0.5;

    /// Adds the thread's times since the last reading to `window`, if a reading is due at `time_s`.
    pub fn update_window(&mut self, time_s: f64, window: &mut WorkerWindow) {
        if self.last_reading.is_some_and(|[last_s, ..]| time_s < last_s + Self::PERIOD_S) {
            return;
        }
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let mut times_ns = text.split_whitespace().map_while(|field| field.parse::<f64>().ok());
        let [running_s, queued_s] = [(); 2].map(|()| times_ns.next().unwrap_or(0.0) / 1e9);
        if let Some(last) = self.last_reading.replace([time_s, running_s, queued_s]) {
            window.elapsed_s += time_s - last[0];
            window.running_s += running_s - last[1];
            window.queued_s += queued_s - last[2];
        }
    }
}

/// The TCP handshakes of one load host with random gateways, by the index of the window. The
/// gateway's kernel answers them, so they measure only the network.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HostHandshakes {
    share_index: u32,
    windows: BTreeMap<u32, Latencies>,
}

impl HostHandshakes {
    pub async fn measure(cluster: &Cluster, share_index: u32, clock: RunClock, end_s: f64) -> Self {
        let topology = cluster.get_topology();
        let addresses = Vec::from_iter(topology.list_nodes(Role::Gateway).filter_map(|gateway| {
            let node = topology.nodes.get(&gateway)?;
            Some((topology.machines.get(&node.machine)?.host.as_str(), node.public_port?))
        }));
        let mut handshakes = Self { share_index, windows: BTreeMap::new() };
        clock.sleep_until(0.0).await;
        while clock.get_time_s() < end_s && !cluster.is_on_loopback() {
            let Some(address) = addresses.choose(&mut rand::rng()).copied() else { break };
            let (index, start) = ((clock.get_time_s() / WINDOW_S) as u32, Instant::now());
            // A refusal is a round trip too. A lost gateway is too rare to move the median.
            _ = tokio::time::timeout(HANDSHAKE_PERIOD, TcpStream::connect(address)).await;
            handshakes.windows.entry(index).or_default().record(start.elapsed().as_secs_f64());
            tokio::time::sleep_until((start + HANDSHAKE_PERIOD).into()).await;
        }
        handshakes
    }
}

/// `docs/benchmark.md` and the README of this crate define each field.
#[derive(Debug, Default, Serialize)]
pub struct GeneratorReport {
    pub is_limit: bool,
    pub limits: Vec<String>,
    pub worker_count: usize,
    pub cpu_cores: f64,
    pub max_utilization: f64,
    pub send_delay_p99_ms: f64,
}

impl GeneratorReport {
    /// `steady_p99s_ms` has the p99 to `durable` of the main number's windows. In the others
    /// the workers repeat seconds of actions at once, which `resume_ms` includes.
    pub fn new(
        clients: &[ClientSummary],
        hosts: &[HostHandshakes],
        steady_p99s_ms: &BTreeMap<u32, f64>,
    ) -> Self {
        let mut report = Self { worker_count: clients.len(), ..Self::default() };
        for windows in clients.iter().map(|summary| summary.usage.windows.values()) {
            let elapsed_s: f64 = windows.clone().map(|window| window.elapsed_s).sum();
            let running_s: f64 = windows.map(|window| window.running_s).sum();
            report.cpu_cores += running_s / elapsed_s.max(ThreadMeter::PERIOD_S);
        }
        let mut limits = Limits::default();
        for (index, p99_ms) in steady_p99s_ms {
            let max_delay_ms = MIN_DELAY_MS.max(MAX_DELAY_FRACTION * p99_ms);
            limits.start_s = f64::from(*index) * WINDOW_S;
            for WorkerUsage { index: worker, windows } in clients.iter().map(|it| &it.usage) {
                let Some(window) = windows.get(index) else { continue };
                let utilization = (window.running_s + window.queued_s) / window.elapsed_s.max(1.0);
                report.max_utilization = report.max_utilization.max(utilization);
                limits.check_value("utilization", utilization, MAX_UTILIZATION, || {
                    format!(
                        "worker {worker} was runnable for {:.0}% of the time",
                        utilization * 1e2
                    )
                });
                let delay_ms = window.send_delays.get_quantile_ms(0.99).unwrap_or(0.0);
                report.send_delay_p99_ms = report.send_delay_p99_ms.max(delay_ms);
                limits.check_value("send_delay", delay_ms, max_delay_ms, || {
                    format!("worker {worker} sent 1% of its actions over {delay_ms:.0} ms late")
                });
            }
            check_medians(clients, *index, &mut limits);
            for HostHandshakes { share_index, windows } in hosts {
                let median_ms = windows.get(index).and_then(|it| it.get_quantile_ms(0.5));
                let median_ms = median_ms.unwrap_or(0.0);
                limits.check_value("network", median_ms, MAX_HANDSHAKE_MS, || {
                    format!("the TCP handshakes of load host {share_index} took {median_ms:.0} ms")
                });
            }
        }
        report.limits = limits.worst.into_values().map(|(_, text)| text).collect();
        Self { is_limit: !report.limits.is_empty(), ..report }
    }
}

fn check_medians(clients: &[ClientSummary], window_index: u32, limits: &mut Limits) {
    let mut medians = Vec::from_iter(clients.iter().filter_map(|summary| {
        let latencies = &summary.windows.get(&window_index)?.durable;
        let median_ms = latencies.get_quantile_ms(0.5)?;
        (latencies.get_count() >= MIN_MEDIAN_SAMPLE_COUNT)
            .then_some((median_ms, summary.usage.index))
    }));
    medians.sort_by(|first, second| first.0.total_cmp(&second.0));
    if let [(min_ms, fastest), .., (max_ms, slowest)] = medians[..] {
        limits.check_value("imbalance", max_ms, MAX_MEDIAN_RATIO * min_ms + MIN_DELAY_MS, || {
            format!(
                "the median to `durable` was {max_ms:.0} ms at worker {slowest}, and {min_ms:.0} ms \
                 at worker {fastest}"
            )
        });
    }
}

/// The highest value above its threshold of each kind, with its description.
#[derive(Default)]
struct Limits {
    /// Of the window that is being checked.
    start_s: f64,
    worst: BTreeMap<&'static str, (f64, String)>,
}

impl Limits {
    fn check_value(
        &mut self,
        kind: &'static str,
        value: f64,
        threshold: f64,
        describe: impl FnOnce() -> String,
    ) {
        if value > self.worst.get(kind).map_or(threshold, |(worst, _)| threshold.max(*worst)) {
            let text = format!("{kind}: {} in the window from {} s", describe(), self.start_s);
            self.worst.insert(kind, (value, text));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_worker(index: u32, busy_s: f64, delay_ms: u64, latency_ms: u64) -> ClientSummary {
        let mut summary = ClientSummary::default();
        let (running_s, queued_s) = (busy_s / 2.0, busy_s / 2.0);
        let mut window =
            WorkerWindow { elapsed_s: 10.0, running_s, queued_s, ..Default::default() };
        window.send_delays.record_count(delay_ms * 1_000, 1_000);
        summary.usage = WorkerUsage { index, windows: [(0, window)].into() };
        summary.windows.entry(0).or_default().durable.record_count(latency_ms * 1_000, 1_000);
        summary
    }

    #[test]
    fn each_sign_of_saturation_is_reported_and_a_slow_cluster_is_none() {
        for (worker, handshake_ms, p99_ms, expected) in [
            (create_worker(1, 5.0, 20, 150), 1, 100.0, None),
            (create_worker(1, 5.0, 200, 150), 1, 5_000.0, None),
            (create_worker(1, 9.0, 1, 100), 1, 100.0, Some("utilization: worker 1")),
            (create_worker(1, 5.0, 30, 100), 1, 100.0, Some("send_delay: worker 1")),
            (create_worker(1, 5.0, 1, 900), 1, 1_000.0, Some("imbalance:")),
            (create_worker(1, 5.0, 1, 100), 300, 1_000.0, Some("network:")),
        ] {
            let mut host = HostHandshakes::default();
            host.windows.entry(0).or_default().record_count(handshake_ms * 1_000, 20);
            let (clients, hosts) = ([create_worker(0, 1.0, 1, 100), worker], [host]);
            let report = GeneratorReport::new(&clients, &hosts, &[(0, p99_ms)].into());
            assert_eq!(report.limits.len(), usize::from(expected.is_some()), "{report:?}");
            assert!(expected.is_none_or(|it| report.is_limit && report.limits[0].starts_with(it)));
            assert!(!GeneratorReport::new(&clients, &hosts, &BTreeMap::new()).is_limit);
        }
    }
}
