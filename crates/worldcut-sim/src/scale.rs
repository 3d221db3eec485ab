//! Measures the snapshot rounds of a large cluster without faults, clients or checkers.
//!
//! Threads pay [`CpuCosts`] for the transport, and each has a core to itself. Handlers and state
//! machines take no simulated time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use worldcut_core::codec;
use worldcut_core::ids::{Epoch, NodeId, Role};
use worldcut_core::node::Time;
use worldcut_core::protocol::traffic::{Payload, Traffic};
use worldcut_core::protocol::{Lane, Message};
use worldcut_core::settings::TICK_PERIOD;
use worldcut_core::topology::WorldMap;

use crate::cluster::{Cluster, CpuCosts, Outputs};
use crate::network::NetworkProfile;
use crate::plan::Plan;
use crate::random::Latency;
use crate::simulation::{Event, LIVENESS_TIMEOUT};

/// The time from the world's start until the measurement's.
const WARMUP_DURATION: Duration = Duration::from_millis(400);

/// A cluster and its load. Each delay is uniform between zero and twice its mean.
#[derive(Clone, Debug, clap::Args)]
pub struct ScaleOptions {
    #[arg(long, default_value_t = 250)]
    pub servers: u32,
    #[arg(long, default_value_t = 8)]
    pub servers_per_machine: u32,
    /// Default: that of a new cluster.
    #[arg(long)]
    pub shards_per_server: Option<u32>,
    /// The messages that each server sends in a second.
    #[arg(long, default_value_t = 8_000)]
    pub messages_per_s: u32,
    /// Default: that of `snapshot.interval_ms`.
    #[arg(long)]
    pub interval_ms: Option<u64>,
    /// The cores of each machine, from which routers derive their periods.
    #[arg(long, default_value_t = 8)]
    pub cores: usize,
    /// The mean delay between two machines.
    #[arg(long, default_value_t = 1.0)]
    pub link_delay_ms: f64,
    /// The mean time of a job, such as an `fsync`.
    #[arg(long, default_value_t = 1.5)]
    pub job_delay_ms: f64,
    /// The CPU time of each write to a socket, and of each read.
    #[arg(long, default_value_t = CpuCosts::TYPICAL.packet.as_micros() as u64)]
    pub packet_cost_us: u64,
    /// The simulated time that is measured.
    #[arg(long, default_value_t = 2_000)]
    pub duration_ms: u64,
}

/// What [`measure_scale`] found. Costs are means for one complete snapshot.
#[derive(Debug, Serialize)]
pub struct ScaleReport {
    pub snapshot_count: usize,
    /// From the announcement of a cut until the last gateway knows that it is complete.
    pub median_round_ms: f64,
    /// The same from the cut before, which is the longest that a result waits for `durable`.
    pub max_wait_ms: f64,
    /// The real time that the managers' state machines took, without encoding and transport.
    pub manager_cpu_ms: f64,
    /// The share of its time that the median and the busiest thread of each kind spent on the transport.
    pub transport_load: BTreeMap<String, [f64; 2]>,
    /// What the managers sent and received.
    pub manager: Volume,
    /// What all nodes sent, divided by the number of servers.
    pub per_server: BTreeMap<&'static str, Volume>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Volume {
    pub message_count: f64,
    pub byte_count: f64,
}

impl Volume {
    fn add_message(&mut self, byte_count: usize) {
        self.message_count += 1.0;
        self.byte_count += byte_count as f64;
    }

    fn divide_by(self, divisor: f64) -> Self {
        Self { message_count: self.message_count / divisor, byte_count: self.byte_count / divisor }
    }
}

#[derive(Default)]
struct Measurement {
    cut_times: BTreeMap<Epoch, Time>,
    /// The newest complete snapshot that each gateway knows, and when the last one learned of each.
    gateway_epochs: BTreeMap<NodeId, Epoch>,
    completion_times: BTreeMap<Epoch, Time>,
    manager_cpu_time: Duration,
    manager: Volume,
    volumes: BTreeMap<&'static str, Volume>,
}

impl Measurement {
    fn record_message(&mut self, (from, to): (NodeId, NodeId), message: &Message) {
        let byte_count = codec::encode(message).len();
        self.volumes.entry(classify_message(message)).or_default().add_message(byte_count);
        if from.role == Role::Manager || to.role == Role::Manager {
            self.manager.add_message(byte_count);
        }
    }

    fn record_completion(&mut self, arrival: Time, gateway: NodeId, complete: Epoch) {
        let known = self.gateway_epochs.entry(gateway).or_insert(complete);
        for epoch in std::mem::replace(known, complete.max(*known)) + 1..=complete {
            let time = self.completion_times.entry(epoch).or_default();
            *time = arrival.max(*time);
        }
    }

    /// Returns the sorted times to each completion from the cut `cut_count` epochs before its own.
    fn list_durations_ms(&self, cut_count: Epoch) -> Vec<f64> {
        let durations = self.completion_times.iter().filter_map(|(epoch, time)| {
            Some((*time - *self.cut_times.get(&(epoch - cut_count))?).as_secs_f64() * 1e3)
        });
        let mut durations: Vec<_> = durations.collect();
        durations.sort_by(f64::total_cmp);
        durations
    }

    fn build_report(
        self,
        server_count: u32,
        transport_load: BTreeMap<String, [f64; 2]>,
    ) -> Option<ScaleReport> {
        let (rounds, snapshot_count) = (self.list_durations_ms(0), self.completion_times.len());
        let divisor = snapshot_count as f64 * f64::from(server_count);
        Some(ScaleReport {
            snapshot_count,
            transport_load,
            median_round_ms: *rounds.get(rounds.len() / 2)?,
            max_wait_ms: *self.list_durations_ms(1).last()?,
            manager_cpu_ms: self.manager_cpu_time.as_secs_f64() * 1e3 / snapshot_count as f64,
            manager: self.manager.divide_by(snapshot_count as f64),
            per_server: self.volumes.iter().map(|(k, v)| (*k, v.divide_by(divisor))).collect(),
        })
    }
}

fn classify_message(message: &Message) -> &'static str {
    match message {
        Message::Traffic(Traffic { payload: Payload::Acknowledgement, .. }) => "acknowledgements",
        Message::Traffic(_) => "batches",
        Message::ServerStatus(_) => "statuses",
        Message::Write(_) | Message::Written(_) => "archive",
        _ if message.get_lane() == Lane::Control => "other_control",
        _ => "other",
    }
}

struct ScaleRun {
    options: ScaleOptions,
    cluster: Cluster,
    outputs: Outputs,
    is_running: bool,
    measurement: Measurement,
}

impl ScaleRun {
    /// Returns false if no event is due by `deadline`.
    fn run_event(&mut self, deadline: Time) -> bool {
        let Some(Event::Host(node, event)) = self.cluster.queue.pop_event(deadline) else {
            return false;
        };
        let start_time = (node.role == Role::Manager).then(Instant::now);
        self.cluster.handle_event(node, event, &mut self.outputs);
        self.measurement.manager_cpu_time += start_time.map_or(Duration::ZERO, |it| it.elapsed());
        let Outputs { mut sends, was_polled, complete, .. } = std::mem::take(&mut self.outputs);
        if node.role == Role::Gateway && complete > 0 {
            self.measurement.record_completion(self.cluster.get_time(), node, complete);
        }
        sends.iter().for_each(|(to, message)| self.observe_send(node, *to, message));
        if was_polled {
            self.cluster.send_messages(node, &mut sends);
        }
        true
    }

    fn observe_send(&mut self, from: NodeId, to: NodeId, message: &Message) {
        if let Message::Directive(directive) = message {
            self.is_running |= directive.is_running;
            self.measurement.cut_times.entry(directive.cut).or_insert(self.cluster.get_time());
        }
        if self.is_running {
            self.measurement.record_message((from, to), message);
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let deadline = self.cluster.get_time() + duration;
        while self.run_event(deadline) {}
    }
}

fn convert_delay(mean_ms: f64) -> Latency {
    Latency::without_outliers(Duration::from_secs_f64(2.0 * mean_ms / 1e3))
}

fn build_plan(options: &ScaleOptions) -> Plan {
    let default_shard_count = WorldMap::get_default_shards_per_server(options.servers);
    let shards_per_server = options.shards_per_server.unwrap_or(default_shard_count);
    let messages_per_tick = f64::from(options.messages_per_s) * TICK_PERIOD.as_secs_f64();
    let mut plan = Plan {
        machine_count: options.servers.div_ceil(options.servers_per_machine).max(3),
        server_count: options.servers,
        shards_per_server,
        player_count: 0,
        has_views: false,
        credits_per_tick: (messages_per_tick / f64::from(shards_per_server)).ceil() as u32,
        network: NetworkProfile {
            latency: convert_delay(options.link_delay_ms),
            ..NetworkProfile::RELIABLE
        },
        jobs: convert_delay(options.job_delay_ms),
        core_count: options.cores,
        costs: CpuCosts {
            packet: Duration::from_micros(options.packet_cost_us),
            ..CpuCosts::TYPICAL
        },
        ..Plan::without_faults(1).with_routers()
    };
    let interval_ms = &mut plan.settings.snapshot.interval_ms;
    *interval_ms = options.interval_ms.unwrap_or(*interval_ms);
    plan
}

/// Returns `None` if too few snapshots complete within `options.duration_ms`.
pub fn measure_scale(options: ScaleOptions) -> Option<ScaleReport> {
    let plan = build_plan(&options);
    let mut run = ScaleRun {
        cluster: Cluster::new(Arc::new(plan)),
        outputs: Outputs::default(),
        is_running: false,
        measurement: Measurement::default(),
        options,
    };
    while !run.is_running && run.run_event(LIVENESS_TIMEOUT) {}
    run.run_for(WARMUP_DURATION);
    let Measurement { cut_times, gateway_epochs, .. } = run.measurement;
    run.measurement = Measurement { cut_times, gateway_epochs, ..Measurement::default() };
    let nodes = Vec::from_iter(run.cluster.topology.nodes.keys().copied());
    let start_times = Vec::from_iter(nodes.iter().map(|node| run.cluster.get_cpu_times(*node)));
    let duration = Duration::from_millis(run.options.duration_ms);
    run.run_for(duration);
    let mut loads = BTreeMap::<_, Vec<f64>>::new();
    for (node, start_times) in nodes.into_iter().zip(start_times) {
        let kinds = [format!("{:?}", node.role).to_lowercase(), "router".into()];
        let thread_count = if node.role == Role::Gateway { 2 } else { 1 };
        let times = run.cluster.get_cpu_times(node).into_iter().zip(start_times);
        for (kind, (time, start_time)) in kinds.into_iter().zip(times).take(thread_count) {
            loads.entry(kind).or_default().push((time - start_time).div_duration_f64(duration));
        }
    }
    let loads = loads.into_iter().map(|(kind, mut loads)| {
        loads.sort_by(f64::total_cmp);
        (kind, [loads[loads.len() / 2], loads[loads.len() - 1]])
    });
    run.measurement.build_report(run.options.servers, loads.collect())
}
