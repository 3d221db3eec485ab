//! Measures the snapshot rounds of a large cluster without faults, clients or checkers.
//!
//! Nodes take no time to compute, so a duration is that of the protocol on the given links.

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

use crate::cluster::{Cluster, HostEvent, Outputs};
use crate::plan::Plan;
use crate::random::{Latency, Random, Stream};
use crate::simulation::{Event, LIVENESS_TIMEOUT};

/// The time from the world's start until the measurement's.
const WARMUP_DURATION: Duration = Duration::from_millis(400);

/// A cluster and its load. The default delays are those of 32 virtual machines with relays. Each
/// message takes 0.5 to 1.5 times the mean.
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
    /// The mean delay between two servers.
    #[arg(long, default_value_t = 16.0)]
    pub world_delay_ms: f64,
    /// The mean delay between a manager and a node of another role.
    #[arg(long, default_value_t = 8.0)]
    pub control_delay_ms: f64,
    /// The mean delay of deltas and Raft messages, which is also about the time of an `fsync`.
    #[arg(long, default_value_t = 3.5)]
    pub direct_delay_ms: f64,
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
        let known = self.gateway_epochs.insert(gateway, complete).unwrap_or(complete);
        for epoch in known + 1..=complete {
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

    fn build_report(self, server_count: u32) -> Option<ScaleReport> {
        let (rounds, snapshot_count) = (self.list_durations_ms(0), self.completion_times.len());
        let divisor = snapshot_count as f64 * f64::from(server_count);
        Some(ScaleReport {
            snapshot_count,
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
    random: Random,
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
        for (to, message) in std::mem::take(&mut self.outputs).sends {
            self.send_message(node, to, message);
        }
        true
    }

    fn send_message(&mut self, from: NodeId, to: NodeId, message: Message) {
        let is_between_managers = from.role == Role::Manager && to.role == Role::Manager;
        let mean_delay = convert_delay(match message.get_lane() {
            Lane::World => self.options.world_delay_ms,
            Lane::Control if !is_between_managers => self.options.control_delay_ms,
            _ => self.options.direct_delay_ms,
        });
        let send_time = self.cluster.get_time();
        let arrival = send_time + mean_delay / 2 + self.random.draw_duration(mean_delay);
        if let Message::Directive(directive) = &message {
            self.is_running |= directive.is_running;
            self.measurement.cut_times.entry(directive.cut).or_insert(send_time);
            if to.role == Role::Gateway {
                self.measurement.record_completion(arrival, to, directive.complete);
            }
        }
        if self.is_running {
            self.measurement.record_message((from, to), &message);
        }
        let event = Event::Host(to, HostEvent::Message { from, send_time, message });
        self.cluster.queue.schedule_event(arrival, event);
    }

    fn run_for(&mut self, duration: Duration) {
        let deadline = self.cluster.get_time() + duration;
        while self.run_event(deadline) {}
    }
}

fn convert_delay(delay_ms: f64) -> Duration {
    Duration::from_secs_f64(delay_ms / 1e3)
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
        jobs: Latency::without_outliers(convert_delay(options.direct_delay_ms)),
        ..Plan::without_faults(1)
    };
    let interval_ms = &mut plan.settings.snapshot.interval_ms;
    *interval_ms = options.interval_ms.unwrap_or(*interval_ms);
    plan
}

/// Returns `None` if too few snapshots complete within `options.duration_ms`.
pub fn measure_scale(options: ScaleOptions) -> Option<ScaleReport> {
    let plan = build_plan(&options);
    let mut run = ScaleRun {
        random: Random::new(plan.seed, Stream::Workload),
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
    run.run_for(Duration::from_millis(run.options.duration_ms));
    run.measurement.build_report(run.options.servers)
}
