//! Measures the world lane alone, with one process per node on loopback and no game logic.
//!
//! Each server sends one-way messages to random servers on every tick. Each gateway sends actions
//! that take four hops: to a server, to a second server, and back through the first.
//!
//! `cargo bench -p worldcut --bench transport -- --servers 250 --set 'mode="direct"'`

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use clap::Parser;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use worldcut::runtime::{Credentials, FaultHooks, run_node};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::{Effects, Node, NodeConfig, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::traffic::{Payload, Traffic};
use worldcut_protocol::settings::{Settings, TICK_PERIOD};
use worldcut_protocol::topology::{Machine, Topology, WorldMap};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Not 127.0.0.1, where a cluster may be using the same ports.
const HOST: &str = "127.0.0.77";
const MESSAGE_BYTES: usize = 32;
const ACTION_PERIOD: Duration = Duration::from_millis(1);
const WARMUP: Duration = Duration::from_secs(3);
const DURATION: Duration = Duration::from_secs(4);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 250)]
    servers: u32,
    #[arg(long, default_value_t = 32)]
    machines: u32,
    #[arg(long, default_value_t = 2_000_000.0)]
    messages_per_s: f64,
    #[arg(long, default_value_t = 80_000.0)]
    actions_per_s: f64,
    /// A key of the `transport` settings and its value, in TOML.
    #[arg(long)]
    set: Vec<String>,
    /// The nodes listen on consecutive ports from this one.
    #[arg(long, default_value_t = 5_000)]
    first_port: u16,
    #[arg(long, hide = true)]
    bench: bool,
    /// In a child process: its [`Assignment`] as JSON.
    #[arg(long, hide = true)]
    assignment: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Assignment {
    id: NodeId,
    credentials_directory: PathBuf,
    measurement_start: SystemTime,
}

/// What one node measured.
#[derive(Default, Serialize, Deserialize)]
struct Report {
    cpu_s: f64,
    message_count: usize,
    latencies_us: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
struct Action {
    start: Time,
    /// The remaining hops, last first.
    route: Vec<NodeId>,
}

struct Probe {
    id: NodeId,
    servers: Vec<NodeId>,
    period: Duration,
    count_per_period: f64,
    next_send: Time,
    measurement_start: Time,
    /// Present from `measurement_start` on.
    report: Option<Report>,
}

impl Probe {
    fn choose_server(&self) -> NodeId {
        *self.servers.choose(&mut rand::rng()).expect("the cluster has a server")
    }

    fn send_load(&self, now: Time, effects: &mut Effects<()>) {
        let count = (self.count_per_period + rand::random::<f64>()) as usize;
        let mut batches = BTreeMap::<NodeId, Vec<u8>>::new();
        for server in (0..count).map(|_| self.choose_server()) {
            if self.id.role == Role::Server {
                batches.entry(server).or_default().extend([0; MESSAGE_BYTES]);
            } else {
                let route = vec![self.id, server, self.choose_server()];
                effects.send(server, wrap_bytes(1, codec::encode(&Action { start: now, route })));
            }
        }
        effects.sends.extend(batches.into_iter().map(|(to, bytes)| (to, wrap_bytes(0, bytes))));
    }
}

/// Color 0 holds one-way messages, and color 1 an [`Action`].
fn wrap_bytes(color: u64, bytes: Vec<u8>) -> Message {
    let payload = Payload::Unsaved { color, bytes: bytes.into() };
    Message::Traffic(Traffic {
        generation: 1,
        channel_id: 1,
        acknowledged: 1_000,
        pressure: Default::default(),
        busy_percent: 0,
        payload,
    })
}

fn get_cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

impl Node for Probe {
    type Event = ();

    fn handle_message(
        &mut self,
        now: Time,
        _: NodeId,
        message: Message,
        effects: &mut Effects<()>,
    ) {
        let Message::Traffic(Traffic { payload: Payload::Unsaved { color, bytes }, .. }) = message
        else {
            return;
        };
        if color == 0 {
            self.report
                .iter_mut()
                .for_each(|report| report.message_count += bytes.len() / MESSAGE_BYTES);
            return;
        }
        let mut action: Action = codec::decode(&bytes).expect("color 1 holds an action");
        if let Some(to) = action.route.pop() {
            effects.send(to, wrap_bytes(1, codec::encode(&action)));
        } else if let Some(report) = &mut self.report {
            report.latencies_us.push((now - action.start).as_micros() as u32);
        }
    }

    fn handle_event(&mut self, _: Time, (): (), _: &mut Effects<()>) {}

    fn poll(&mut self, now: Time, effects: &mut Effects<()>) -> Time {
        while self.next_send <= now {
            self.next_send += self.period;
            self.send_load(now, effects);
        }
        if now >= self.measurement_start + DURATION {
            if let Some(mut report) = self.report.take() {
                report.cpu_s = get_cpu_seconds() - report.cpu_s;
                println!("{}", serde_json::to_string(&report).expect("a report supports JSON"));
            }
            if now >= self.measurement_start + DURATION + 5 * TICK_PERIOD {
                std::process::exit(0);
            }
        } else if now >= self.measurement_start && self.report.is_none() {
            self.report = Some(Report { cpu_s: get_cpu_seconds(), ..Report::default() });
        }
        self.next_send
    }
}

fn run_probe(options: &Options, topology: Topology, assignment: Assignment) -> Result<()> {
    let Assignment { id, credentials_directory, measurement_start } = assignment;
    let (period, rate) = match id.role {
        Role::Server => (TICK_PERIOD, options.messages_per_s / f64::from(options.servers)),
        _ => (ACTION_PERIOD, options.actions_per_s / f64::from(options.machines)),
    };
    let credentials = Credentials::load(&credentials_directory)?;
    let measurement_start = measurement_start.duration_since(SystemTime::now())?;
    let probe = Probe {
        id,
        servers: topology.list_nodes(Role::Server).collect(),
        period,
        count_per_period: rate * period.as_secs_f64(),
        next_send: measurement_start.saturating_sub(WARMUP) + period.mul_f64(rand::random()),
        measurement_start,
        report: None,
    };
    let settings =
        Settings { transport: toml::from_str(&options.set.join("\n"))?, ..Settings::default() };
    let topology = Arc::new(topology);
    let config = NodeConfig { id, incarnation: 1, topology, settings, defects: Default::default() };
    run_node(probe, &config, &credentials, &FaultHooks::default())
}

fn collect_reports(topology: &Topology) -> Result<Vec<Report>> {
    let directory = tempfile::tempdir()?;
    Credentials::generate(directory.path())?;
    let startup_time = Duration::from_millis(10) * topology.nodes.len() as u32;
    let measurement_start = SystemTime::now() + startup_time + WARMUP;
    let mut readers = Vec::new();
    for id in topology.list_nodes(Role::Gateway).chain(topology.list_nodes(Role::Server)) {
        let credentials_directory = directory.path().into();
        let assignment = Assignment { id, credentials_directory, measurement_start };
        let child = Command::new(std::env::current_exe()?)
            .args(std::env::args().skip(1))
            .args(["--assignment", &serde_json::to_string(&assignment)?])
            .stdout(Stdio::piped())
            .spawn()?;
        readers.push(std::thread::spawn(|| child.wait_with_output()));
    }
    let outputs = readers.into_iter().map(|reader| reader.join().expect("the thread only waits"));
    outputs.map(|output| Ok(serde_json::from_slice(&output?.stdout)?)).collect()
}

fn main() -> Result<()> {
    let options = Options::parse();
    let machines = (0..options.machines).map(|rack| Machine { host: HOST.into(), rack });
    let mut ports = options.first_port..;
    let map = WorldMap::new(options.servers, 1);
    let topology =
        Topology::new(machines.collect(), map, |_| ports.next().expect("a port is left"));
    if let Some(assignment) = &options.assignment {
        return run_probe(&options, topology, serde_json::from_str(assignment)?);
    }

    let reports = collect_reports(&topology)?;
    let sum_rate =
        |get: fn(&Report) -> f64| reports.iter().map(get).sum::<f64>() / DURATION.as_secs_f64();
    let mut latencies: Vec<_> = reports.iter().flat_map(|report| &report.latencies_us).collect();
    latencies.sort_unstable();
    let get_percentile_ms = |percent: usize| {
        latencies.get(latencies.len() * percent / 100).map_or(f64::NAN, |us| f64::from(**us) / 1e3)
    };
    println!(
        "{:.2} cores, {:.0} messages/s, {:.0} actions/s, four hops: p50 {:.1} ms, p99 {:.1} ms",
        sum_rate(|report| report.cpu_s),
        sum_rate(|report| report.message_count as f64),
        sum_rate(|report| report.latencies_us.len() as f64),
        get_percentile_ms(50),
        get_percentile_ms(99),
    );
    Ok(())
}
