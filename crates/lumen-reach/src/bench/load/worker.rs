//! One worker's event loop, and the orders that it takes from its parent.

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::sync::mpsc::error::TryRecvError;
use tokio_tungstenite::Connector;
use worldcut::cluster::Cluster;
use worldcut::websocket::Poller;
use worldcut_client::{Session, SessionOptions};
use worldcut_protocol::ids::{NodeId, ObjectId, Role};
use worldcut_protocol::protocol::session::Principal;

use super::Share;
use super::bot::Character;
use super::group::PlayerGroup;
use super::link::{Delivery, Gateways, Handshake};
use super::live::{LivePlayer, LiveSchedule};
use super::player::Player;
use super::recorder::Recorder;
use super::schedule::Schedule;
use super::steps::Steps;
use crate::bench::TOKEN_LIFETIME;
use crate::bench::clock::RunClock;
use crate::bench::recording::RecordingWriter;
use crate::workload::{EventKind, Layout, Workload};

const MAINTENANCE_PERIOD: Duration = Duration::from_millis(50);
const INBOX_CAPACITY: usize = 4096;
const READ_BUFFER_BYTES: usize = 16 << 10;
/// This many players' sockets are read before their frames are handled, so that neither step evicts the
/// other's code from the caches. The frames count as having arrived after the last of those reads.
const READ_BATCH_PLAYER_COUNT: usize = 32;
const LOGIN_TIMEOUT: Duration = Duration::from_secs(120);

/// The first line of a worker's standard input.
#[derive(Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub cluster_directory: PathBuf,
    /// The workload, as [`Workload::parse`] takes it.
    pub parameters: serde_json::Value,
    pub share: Share,
    pub output_path: PathBuf,
    /// How long after the end of the load every action must be durable.
    pub drain_timeout: Duration,
}

/// Each further line.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// The warm-up has just started, at this time.
    Start(SystemTime),
    /// The workload's event with this index has just begun on `nodes`.
    Event { index: usize, nodes: Vec<NodeId> },
}

/// Runs a worker process: prints a line when its players are logged in, and ends when their
/// actions are durable. The end of standard input means that the parent is gone.
pub fn serve_standard_input() -> Result<()> {
    let first_line = std::io::stdin().lines().next().context("no assignment")??;
    let (sender, orders) = mpsc::channel(16);
    std::thread::spawn(move || {
        let lines = std::io::stdin().lines().map_while(Result::ok);
        let mut orders = lines.map_while(|line| serde_json::from_str(&line).ok());
        orders.try_for_each(|order| sender.blocking_send(order).ok())
    });
    let assignment: Assignment = serde_json::from_str(&first_line)?;
    let is_remote = !Cluster::open(&assignment.cluster_directory)?.is_on_loopback();
    let steps =
        Steps::choose(&Workload::parse(&assignment.parameters)?, assignment.share, is_remote);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(run_worker(assignment, steps, orders, || println!("ready")))
}

/// Logs the players in, calls `report_login`, and plays from [`Order::Start`] on.
pub async fn run_worker(
    assignment: Assignment,
    mut steps: Steps,
    mut orders: mpsc::Receiver<Order>,
    report_login: impl FnOnce(),
) -> Result<()> {
    let (mut worker, mut inbox) = Worker::new(&assignment)?;
    let mut report_login = Some(report_login);
    let mut next_maintenance = Instant::now();
    let login_deadline = Instant::now() + LOGIN_TIMEOUT;
    loop {
        steps.wait_for_step(&worker.poller, worker.group.has_handshakes()).await;
        while let Ok(handshake) = inbox.try_recv() {
            let now = worker.update_time();
            worker.group.finish_handshake(handshake, now)?;
        }
        worker.read_sockets()?;
        worker.run_step();
        match orders.try_recv() {
            Ok(order) => worker.handle_order(order),
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => return Ok(()),
        }
        let now = Instant::now();
        if now < next_maintenance {
            continue;
        }
        next_maintenance = now + MAINTENANCE_PERIOD;
        worker.group.recorder.record_thread_usage();
        worker.group.maintain_connections(now);
        if let Some(report_login) = report_login.take_if(|_| worker.group.is_logged_in()) {
            report_login();
        } else if report_login.is_some() && now > login_deadline {
            let error = worker.group.recorder.last_error.map(|error| error.to_string());
            let cause = error.unwrap_or("no gateway answered".to_owned());
            bail!("the players could not log in within {LOGIN_TIMEOUT:?}: {cause}");
        } else if worker.check_end() {
            return worker.group.finish_recording();
        }
    }
}

struct Worker {
    workload: Workload,
    schedule: Schedule,
    live_schedule: LiveSchedule,
    group: PlayerGroup,
    clock: Option<RunClock>,
    drain_timeout_s: f64,
    poller: Poller,
    read_buffer: Vec<u8>,
    deliveries: Vec<Delivery>,
}

impl Worker {
    fn new(assignment: &Assignment) -> Result<(Self, mpsc::Receiver<Handshake>)> {
        let Assignment { cluster_directory, parameters, share, output_path, drain_timeout } =
            assignment;
        let workload = Workload::parse(parameters)?;
        let cluster = Cluster::open(cluster_directory)?;
        let topology = cluster.get_topology();
        let layout = Layout::new(&workload, topology.map);
        let session_id = format!("bot-{:016x}", rand::random::<u64>());
        let (live, warmup_s, player_count) =
            (workload.live, workload.warmup_s, workload.get_max_player_count());
        let create_player = |(rank, actor): (usize, ObjectId)| {
            let token =
                cluster.issue_token_with_lifetime(actor, Principal::Player, TOKEN_LIFETIME)?;
            let options =
                SessionOptions { token, session_id: session_id.clone(), resubmit_lost: false };
            let (mut session, rank_fraction) =
                (Session::new(options), rank as f64 / f64::from(player_count));
            let live = LivePlayer::new(live, rank_fraction, warmup_s, &mut session);
            Ok(Player::new(Character::new(actor, &layout), session, live, topology.map))
        };
        let actors = layout.list_players().take(player_count as usize).enumerate();
        let actors = actors.skip(share.index as usize).step_by(share.count as usize);
        let players = actors.map(create_player).collect::<Result<_>>()?;
        let live_schedule =
            LiveSchedule::new(live, share.count_ranks(player_count), share.index == 0, warmup_s);
        let (sender, inbox) = mpsc::channel(INBOX_CAPACITY);
        let urls = topology.list_nodes(Role::Gateway).zip(cluster.list_gateway_urls());
        let tls_config = cluster.build_client_options(String::new())?.tls_config;
        let (poller, registry) = Poller::new()?;
        let gateways = Gateways::new(urls, tls_config.map(Connector::Rustls), sender, registry);
        let recorder = Recorder::new(RecordingWriter::create(output_path)?, workload.duration_s);
        let group = PlayerGroup::new(players, *share, layout, &workload.load, gateways, recorder);
        let (schedule, drain_timeout_s) =
            (Schedule::new(&workload, *share), drain_timeout.as_secs_f64());
        Ok((
            Self {
                schedule,
                live_schedule,
                workload,
                group,
                clock: None,
                drain_timeout_s,
                poller,
                read_buffer: vec![0; READ_BUFFER_BYTES],
                deliveries: Vec::new(),
            },
            inbox,
        ))
    }

    fn read_sockets(&mut self) -> Result<()> {
        let mut events = Vec::new();
        self.poller
            .take_events(|key, may_have_closed| events.push((key as usize, may_have_closed)));
        for events in events.chunks(READ_BATCH_PLAYER_COUNT) {
            for event in events {
                self.group.read_links(*event, &mut self.read_buffer, &mut self.deliveries);
            }
            let now = self.update_time();
            self.deliveries.drain(..).try_for_each(|it| self.group.handle_delivery(it, now))?;
            self.run_step();
        }
        Ok(())
    }

    fn update_time(&mut self) -> Instant {
        self.group.recorder.time_s = self.clock.map_or(f64::NEG_INFINITY, RunClock::get_time_s);
        Instant::now()
    }

    fn run_step(&mut self) {
        let now = self.update_time();
        while let Some(arrival) = self.schedule.pop_arrival(self.group.recorder.time_s) {
            self.update_load();
            self.group.handle_arrival(arrival);
        }
        self.update_load();
        let live_time_s = self.group.recorder.time_s.min(self.workload.duration_s);
        self.group.send_live_load(&mut self.live_schedule, live_time_s);
        self.group.fire_timers(now);
    }

    fn update_load(&mut self) {
        if let Some(load) = self.schedule.take_changed_load() {
            self.group.set_load(load);
        }
    }

    fn handle_order(&mut self, order: Order) {
        self.update_time();
        match order {
            Order::Start(time) => self.clock = Some(RunClock::new(time, self.workload.warmup_s)),
            Order::Event { index, nodes } => {
                if let EventKind::Disconnect { fraction, over_s } = self.workload.events[index].kind
                {
                    self.group.drop_clients(&nodes, fraction, over_s);
                }
                self.group.send_event_probes(index);
            }
        }
    }

    /// Returns whether the run is over, and records a violation if it left actions unfinished.
    fn check_end(&mut self) -> bool {
        let overrun_s = self.group.recorder.time_s - self.workload.duration_s;
        if overrun_s < 0.0 {
            return false;
        }
        let unfinished_count = self.group.get_unfinished_count();
        if unfinished_count > 0 && overrun_s > self.drain_timeout_s {
            self.group.recorder.record_unfinished(unfinished_count, overrun_s);
        }
        unfinished_count == 0 || overrun_s > self.drain_timeout_s
    }
}
