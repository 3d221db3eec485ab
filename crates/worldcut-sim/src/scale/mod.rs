//! Measures a large cluster, without clients or checkers, in steady state or through events.
//!
//! A thread pays [`CpuCosts`] for the transport, and the CPU time that the real code has taken to
//! handle each of its inputs. The threads of a machine share its cores.

mod cores;
mod report;

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use rustix::time::{ClockId, clock_gettime};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_protocol::protocol::{Lane, Message};
use worldcut_protocol::router::Endpoint;
use worldcut_protocol::settings::TICK_PERIOD;
use worldcut_protocol::topology::WorldMap;

use self::cores::Cores;
use self::report::Measurement;
pub use self::report::{EventReport, ScaleReport, Volume};
use crate::cluster::{Cluster, CpuCosts, NodeEvent, Outputs, ProcessEvent, StopMode};
use crate::network::{NetworkProfile, Outage};
use crate::operator::OPERATOR;
use crate::plan::Plan;
use crate::random::{Latency, Random, Stream};
use crate::simulation::{Event, LIVENESS_TIMEOUT};

/// The time from the world's start until the measurement's, and from there until the first event.
const WARMUP_DURATION: Duration = Duration::from_millis(400);
const KEY_EXCHANGE_DURATION: Duration = Duration::from_secs(10);
const PARTITION_DURATION: Duration = Duration::from_secs(3);
/// The CPU time of a TCP and a TLS handshake, at each end.
const CONNECTION_COST: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum ScaleEvent {
    /// The servers of the last machine are drained.
    Drain,
    /// The leader's process is killed.
    KillLeader,
    /// Every process of the last machine is killed.
    KillMachine,
    /// The leader's machine loses power.
    LoseLeader,
    /// The leader's rack loses power.
    LoseLeaderRack,
    /// The last machine loses power.
    LoseMachine,
    /// The rack in the middle loses power.
    LoseRack,
    /// The rack in the middle is cut off for 3 s.
    PartitionRack,
}

impl ScaleEvent {
    fn stops_leader(&self) -> bool {
        matches!(self, Self::KillLeader | Self::LoseLeader | Self::LoseLeaderRack)
    }
}

/// A cluster and its load. Each delay is uniform between zero and twice its mean.
#[derive(Clone, Debug, clap::Args)]
pub struct ScaleOptions {
    #[arg(long, default_value_t = 250)]
    pub servers: u32,
    #[arg(long, default_value_t = 8)]
    pub servers_per_machine: u32,
    /// Replaces `--servers-per-machine`.
    #[arg(long)]
    pub machines: Option<u32>,
    #[arg(long, default_value_t = 10)]
    pub machines_per_rack: u32,
    /// Default: that of a new cluster.
    #[arg(long)]
    pub shards_per_server: Option<u32>,
    /// The messages that each server sends in a second.
    #[arg(long, default_value_t = 8_000)]
    pub messages_per_s: u32,
    /// The time that each server's game logic takes in each tick.
    #[arg(long, default_value_t = 0.0)]
    pub tick_cpu_ms: f64,
    /// Runs that game logic in one system, and not in slices of at most 1 ms.
    #[arg(long)]
    pub indivisible: bool,
    /// Default: that of `snapshot.interval_ms`.
    #[arg(long)]
    pub interval_ms: Option<u64>,
    /// The cores of each machine, from which routers derive their periods.
    #[arg(long, default_value_t = 8)]
    pub cores: usize,
    /// The cores of a machine that runs a manager. Default: `--cores`.
    #[arg(long)]
    pub manager_cores: Option<usize>,
    /// The mean delay between two machines.
    #[arg(long, default_value_t = 1.0)]
    pub link_delay_ms: f64,
    /// The share of the packets whose delay is up to ten times as long. Later ones on their link
    /// wait for them.
    #[arg(long, default_value_t = 0.0)]
    pub slow_packet_fraction: f64,
    /// The mean time of a job, such as an `fsync`.
    #[arg(long, default_value_t = 1.5)]
    pub job_delay_ms: f64,
    /// The CPU time of each write to a socket, and of each read.
    #[arg(long, default_value_t = CpuCosts::TYPICAL.packet.as_micros() as u64)]
    pub packet_cost_us: u64,
    /// The simulated CPU time for each unit that the real code takes here. With 0, a run repeats
    /// exactly.
    #[arg(long, default_value_t = 1.0)]
    pub cpu_factor: f64,
    /// The machines start at random times within this period.
    #[arg(long, default_value_t = 0)]
    pub start_period_ms: u64,
    /// What happens during the measurement: the first event shortly after its start. May be repeated.
    #[arg(long = "event")]
    pub events: Vec<ScaleEvent>,
    /// The simulated time between two events.
    #[arg(long, default_value_t = 2_000)]
    pub event_interval_ms: u64,
    /// Further simulated time before the measurement.
    #[arg(long, default_value_t = 0)]
    pub settling_ms: u64,
    /// The simulated time that is measured, beside the intervals between events.
    #[arg(long, default_value_t = 2_000)]
    pub duration_ms: u64,
}

struct ScaleRun {
    cpu_factor: f64,
    cluster: Cluster,
    cores: Cores<(NodeId, NodeEvent)>,
    connections: HashSet<(Endpoint, Endpoint, Lane)>,
    /// Indexed by machine.
    connection_counts: Vec<u32>,
    /// The last manager that has announced a running world.
    leader: Option<NodeId>,
    measurement: Measurement,
}

impl ScaleRun {
    fn new(options: &ScaleOptions) -> Self {
        let mut cluster = Cluster::new(Arc::new(build_plan(options)));
        if options.slow_packet_fraction > 0.0 {
            cluster.network.enable_fifo_links();
        }
        let (topology, mut random) = (cluster.topology.clone(), Random::new(1, Stream::Plan));
        let mut core_counts = vec![options.cores; topology.machines.len()];
        let start_period = Duration::from_millis(options.start_period_ms);
        let start_times =
            Vec::from_iter(core_counts.iter().map(|_| random.draw_duration(start_period)));
        for (node, address) in &topology.nodes {
            let machine = address.machine as usize;
            if node.role == Role::Manager {
                core_counts[machine] = options.manager_cores.unwrap_or(options.cores);
            }
            let start_time = start_times[machine] + random.draw_duration(TICK_PERIOD);
            cluster.stop_node(*node, StopMode::Crash, start_time);
        }
        if options.events.iter().any(ScaleEvent::stops_leader) {
            // The world waits for this server, and meanwhile every manager gets the nodes' keys.
            let start_time = start_period + KEY_EXCHANGE_DURATION;
            cluster.stop_node(NodeId::new(Role::Server, 0), StopMode::Crash, start_time);
        }
        Self {
            cpu_factor: options.cpu_factor,
            cluster,
            connections: HashSet::default(),
            connection_counts: vec![0; core_counts.len()],
            cores: Cores::new(core_counts.into_iter()),
            leader: None,
            measurement: Measurement::default(),
        }
    }

    fn find_machine(&self, node: NodeId) -> Option<usize> {
        self.cluster.topology.get_machine(node).map(|machine| machine as usize)
    }

    /// Returns false if no event is due by `deadline`.
    fn run_event(&mut self, deadline: Time) -> bool {
        let core_deadline = self.cores.get_deadline();
        let event = match self.cluster.queue.pop_event(deadline.min(core_deadline)) {
            Some(Event::Node(node, event)) => self.find_machine(node).and_then(|machine| {
                self.cores.admit_event(self.cluster.get_time(), machine, (node, event))
            }),
            Some(_) => None,
            None if core_deadline <= deadline => self.cores.pop_event(),
            None => return false,
        };
        if let Some((node, event)) = event {
            self.run_step(node, event);
        }
        true
    }

    /// Passes `event` to a thread of `node`, and charges its cost to that thread and its machine.
    fn run_step(&mut self, node: NodeId, event: NodeEvent) {
        let now = self.cluster.get_time();
        let _span =
            (node.role == Role::Manager).then(|| tracing::error_span!("at", time = ?now).entered());
        let thread = match &event {
            NodeEvent::Packet(packet) => packet.to,
            NodeEvent::Process(_, ProcessEvent::Router(_)) => Endpoint::Router(node),
            _ => Endpoint::Node(node),
        };
        let machine = self.find_machine(node).expect("a core has admitted the event");
        let link = match &event {
            NodeEvent::Packet(packet) => Some((packet.from, Lane::World)),
            NodeEvent::Message { from, message, .. } => {
                Some((Endpoint::Node(*from), message.get_lane()))
            }
            _ => None,
        };
        if let Some((from, lane)) = link {
            self.open_connection(from, thread, lane);
            if self.find_machine(from.get_node()) != Some(machine) {
                self.measurement.record_packet(machine, matches!(event, NodeEvent::Message { .. }));
            }
        }
        let is_poll = matches!(event, NodeEvent::Process(_, ProcessEvent::Poll));
        let (mut outputs, paid_time) = (Outputs::default(), self.cluster.get_cpu_time(thread));
        let mut real_time = measure_call(|| self.cluster.handle_event(node, event, &mut outputs));
        if node.role == Role::Gateway && outputs.complete > 0 {
            self.measurement.record_completion(now, node, outputs.complete);
        }
        for (to, message) in &outputs.sends {
            if matches!(message, Message::Directive(directive) if directive.is_running) {
                self.leader = Some(node);
            }
            self.measurement.record_message(now, (node, *to), message);
        }
        if outputs.was_polled {
            self.cluster.spend_cpu_time(thread, real_time.mul_f64(self.cpu_factor));
            real_time = measure_call(|| self.cluster.send_messages(node, &mut outputs.sends));
        } else if is_poll {
            // The thread is busy, and a charge would postpone its poll again.
            real_time = Duration::ZERO;
        }
        self.cluster.spend_cpu_time(thread, real_time.mul_f64(self.cpu_factor));
        let cost = self.cluster.get_cpu_time(thread) - paid_time;
        self.cores.finish_event(now, machine, cost);
        self.measurement.record_step(thread, machine, cost);
    }

    /// Charges both ends for a handshake, unless they are connected already.
    fn open_connection(&mut self, from: Endpoint, to: Endpoint, lane: Lane) {
        if self.connections.insert((from.min(to), from.max(to), lane)) {
            for machine in [from, to].map(|end| self.find_machine(end.get_node())) {
                let Some(machine) = machine else { continue };
                self.connection_counts[machine] += 1;
                self.cores.occupy_core(self.cluster.get_time(), machine, CONNECTION_COST);
            }
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let deadline = self.cluster.get_time() + duration;
        while self.run_event(deadline) {}
    }

    fn inject_event(&mut self, event: ScaleEvent, leader: NodeId) {
        let topology = self.cluster.topology.clone();
        let last_machine = topology.machines.len() as u32 - 1;
        let get_rack = |machine: u32| topology.machines[&machine].rack;
        let is_affected = |node: &NodeId| {
            let machine = topology.nodes[node].machine;
            match event {
                ScaleEvent::Drain => machine == last_machine && node.role == Role::Server,
                ScaleEvent::KillLeader => *node == leader,
                ScaleEvent::LoseLeader => machine == topology.nodes[&leader].machine,
                ScaleEvent::LoseLeaderRack => {
                    get_rack(machine) == get_rack(topology.nodes[&leader].machine)
                }
                ScaleEvent::KillMachine | ScaleEvent::LoseMachine => machine == last_machine,
                ScaleEvent::LoseRack | ScaleEvent::PartitionRack => {
                    get_rack(machine) == get_rack(last_machine / 2)
                }
            }
        };
        let (nodes, others): (Vec<_>, _) = topology.nodes.keys().copied().partition(is_affected);
        let cluster = &mut self.cluster;
        self.measurement.record_event(cluster.get_time());
        match event {
            ScaleEvent::Drain => {
                for (request_id, server) in (1..).zip(nodes) {
                    let request = AdminRequest::DrainServer { server };
                    let message = Message::AdminRequest { request_id, request };
                    cluster.send_message(OPERATOR, leader, message);
                }
            }
            ScaleEvent::KillLeader | ScaleEvent::KillMachine => {
                for node in nodes {
                    cluster.stop_node(node, StopMode::Crash, Time::MAX);
                }
            }
            ScaleEvent::LoseLeader
            | ScaleEvent::LoseLeaderRack
            | ScaleEvent::LoseMachine
            | ScaleEvent::LoseRack => {
                for node in nodes {
                    cluster.stop_node(node, StopMode::PowerLoss, Time::MAX);
                }
            }
            ScaleEvent::PartitionRack => {
                let end_time = cluster.get_time() + PARTITION_DURATION;
                cluster.network.start_outage(Outage::between(nodes, others), end_time);
            }
        }
    }
}

/// Returns the CPU time of `call`, which other processes do not affect as they do its duration.
fn measure_call(call: impl FnOnce()) -> Duration {
    let start_time = clock_gettime(ClockId::ThreadCPUTime);
    call();
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start_time).unwrap_or_default()
}

fn convert_delay(mean_ms: f64) -> Latency {
    Latency::without_outliers(Duration::from_secs_f64(2.0 * mean_ms / 1e3))
}

fn build_plan(options: &ScaleOptions) -> Plan {
    let default_shard_count = WorldMap::get_default_shards_per_server(options.servers);
    let shards_per_server = options.shards_per_server.unwrap_or(default_shard_count);
    let messages_per_tick = f64::from(options.messages_per_s) * TICK_PERIOD.as_secs_f64();
    let default_machine_count = options.servers.div_ceil(options.servers_per_machine);
    let mut plan = Plan {
        machine_count: options.machines.unwrap_or(default_machine_count).max(3),
        machines_per_rack: options.machines_per_rack,
        server_count: options.servers,
        shards_per_server,
        player_count: 0,
        has_views: false,
        credits_per_tick: (messages_per_tick / f64::from(shards_per_server)).ceil() as u32,
        network: NetworkProfile {
            latency: Latency {
                outlier_probability: options.slow_packet_fraction,
                outlier_limit: convert_delay(10.0 * options.link_delay_ms).limit,
                ..convert_delay(options.link_delay_ms)
            },
            ..NetworkProfile::RELIABLE
        },
        jobs: convert_delay(options.job_delay_ms),
        core_count: options.cores,
        limits_cut_rate: true,
        costs: CpuCosts {
            packet: Duration::from_micros(options.packet_cost_us),
            zone_tick: Duration::from_secs_f64(options.tick_cpu_ms / 1e3) / shards_per_server,
            is_tick_indivisible: options.indivisible,
            ..CpuCosts::TYPICAL
        },
        ..Plan::without_faults(1).with_routers()
    };
    let interval_ms = &mut plan.settings.snapshot.interval_ms;
    *interval_ms = options.interval_ms.unwrap_or(*interval_ms);
    plan
}

/// Returns `None` if the world does not start, or too few snapshots complete.
pub fn measure_scale(options: &ScaleOptions) -> Option<ScaleReport> {
    let mut run = ScaleRun::new(options);
    while run.leader.is_none() && run.run_event(LIVENESS_TIMEOUT) {}
    run.run_for(WARMUP_DURATION + Duration::from_millis(options.settling_ms));
    run.measurement = Measurement::default();
    let start_time = run.cluster.get_time();
    let status_request = Message::AdminRequest { request_id: 0, request: AdminRequest::GetStatus };
    run.cluster.send_message(OPERATOR, run.leader?, status_request);
    run.run_for(WARMUP_DURATION);
    for (index, event) in options.events.iter().enumerate() {
        if index > 0 {
            run.run_for(Duration::from_millis(options.event_interval_ms));
        }
        run.inject_event(*event, run.leader?);
    }
    run.run_for(Duration::from_millis(options.duration_ms).saturating_sub(WARMUP_DURATION));
    let period = start_time..run.cluster.get_time();
    run.measurement.build_report(period, options.servers, &run.connection_counts)
}
