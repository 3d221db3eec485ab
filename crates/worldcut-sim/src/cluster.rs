//! Runs the simulated nodes: their clocks, jobs, disks, pauses and restarts.

mod transport;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use slab::Slab;
use worldcut_core::disk::MemoryDisk;
use worldcut_core::gateway::{self, Gateway, SocketId};
use worldcut_core::ids::{Epoch, Incarnation, NodeId, Role};
use worldcut_core::manager::{Manager, ManagerOptions};
use worldcut_core::node::{JobClass, NodeConfig, Time};
use worldcut_core::origin::{Origin, OriginReader};
use worldcut_core::placement::Placement;
use worldcut_core::protocol::{Lane, Message};
use worldcut_core::router::Endpoint;
use worldcut_core::server::Server;
use worldcut_core::store::Store;
use worldcut_core::topology::Topology;

pub use self::transport::CpuCosts;
use self::transport::{Packet, RouterEvent, Transport};
use crate::faults::SequentialAllocator;
use crate::game;
use crate::network::Network;
use crate::plan::Plan;
use crate::process::{AnyEvent, AnyJob, InterruptibleDisk, Program, build_program};
use crate::queue::EventQueue;
use crate::random::{Random, Stream};
use crate::simulation::Event;

/// The simulated cost of a poll that asks to be repeated at once.
const POLL_DURATION: Duration = Duration::from_micros(50);
/// How often inputs are batched instead of being followed by a poll at once.
const BATCH_PROBABILITY: f64 = 0.2;
/// The time between two attempts to start a node whose disk fails.
const START_RETRY_PERIOD: Duration = Duration::from_millis(200);
/// The longest extra time that a job takes on a slow node.
const SLOW_JOB_LIMIT: Duration = Duration::from_millis(400);
const MAX_CLOCK_SKEW_MS: u64 = 10_000;

/// Something that happens to a node.
pub(crate) enum NodeEvent {
    Start,
    Resume,
    Message {
        from: NodeId,
        send_time: Time,
        message: Message,
    },
    Packet(Packet),
    /// Has no effect once the process with this incarnation has stopped.
    Process(Incarnation, ProcessEvent),
}

pub(crate) enum ProcessEvent {
    Poll,
    RunJob(usize),
    Local(AnyEvent),
    Refusal(Endpoint),
    Router(RouterEvent),
}

/// How a process stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopMode {
    /// The host refuses connections, and unsynced writes stay in its page cache.
    Crash,
    /// The host is silent, and unsynced writes are lost or torn.
    PowerLoss,
}

struct Process {
    program: Box<dyn Program>,
    incarnation: Incarnation,
    start_time: Time,
    /// The node's clock at `start_time`. Clocks of different nodes are unrelated.
    clock_origin: Time,
    disk: Arc<InterruptibleDisk>,
    jobs: Slab<AnyJob>,
    next_poll: Time,
    resume_time: Time,
    paused_events: Vec<NodeEvent>,
    /// How often the game's system has run in this process.
    system_run_count: Arc<AtomicU64>,
    work_clock: game::WorkClock,
    /// When the handlers of the last poll end. No poll starts earlier.
    busy_until: Time,
    /// The last poll asked to be repeated at once.
    is_busy: bool,
    transport: Transport,
    /// The [`CpuCosts`] that the threads of the node and of its router have paid.
    transport_time: Duration,
    router_time: Duration,
}

/// The state of a node that outlives its processes.
struct NodeSlot {
    process: Option<Process>,
    disk: Arc<MemoryDisk>,
    stop_mode: StopMode,
    start_time: Time,
    /// Messages that were sent to or from this node before this time are lost.
    reset_time: Time,
    slow_until: Time,
}

/// What one poll of a node produced.
#[derive(Default)]
pub(crate) struct Outputs {
    pub sends: Vec<(NodeId, Message)>,
    pub sockets: Vec<(SocketId, gateway::Output)>,
    pub has_ticked: bool,
    /// The caller must pass `sends` to [`Cluster::send_messages`], even if there are none.
    pub was_polled: bool,
    /// The newest complete snapshot in the directives that the node received.
    pub complete: Epoch,
    /// The placements that the node received.
    pub placements: Vec<Arc<Placement>>,
}

impl Outputs {
    fn observe_message(&mut self, message: &Message) {
        match message {
            Message::Placement(placement) => self.placements.push(Arc::clone(placement)),
            Message::Directive(directive) => self.complete = self.complete.max(directive.complete),
            _ => {}
        }
    }
}

pub(crate) struct Cluster {
    pub queue: EventQueue<Event>,
    pub network: Network,
    pub topology: Arc<Topology>,
    /// True until a snapshot has completed, like the option that a new cluster directory sets.
    pub may_create_world: bool,
    /// The option with which each of these managers starts the next time, and only then.
    pub forced_voters: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// The backup from which the cluster was created.
    pub origin: Option<(Origin, OriginReader)>,
    plan: Arc<Plan>,
    random: Random,
    slots: BTreeMap<NodeId, NodeSlot>,
}

impl Cluster {
    pub fn new(plan: Arc<Plan>) -> Self {
        let mut cluster = Self {
            queue: EventQueue::new(),
            network: Network::new(plan.network),
            topology: Arc::new(plan.build_topology()),
            may_create_world: true,
            forced_voters: BTreeMap::new(),
            origin: None,
            random: Random::new(plan.seed, Stream::Cluster),
            plan,
            slots: BTreeMap::new(),
        };
        cluster.set_topology(Arc::clone(&cluster.topology));
        cluster
    }

    /// Replaces the configured topology. Its new nodes start, and the others stop for good.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        let old_topology = std::mem::replace(&mut self.topology, Arc::clone(&topology));
        for &node in old_topology.nodes.keys().filter(|node| !topology.nodes.contains_key(node)) {
            self.stop_node(node, StopMode::Crash, Time::MAX);
        }
        for &node in topology.nodes.keys() {
            self.slots.entry(node).or_insert_with(|| {
                let delay = self.random.draw_duration(Duration::from_millis(20));
                let start_time = self.queue.get_time() + delay;
                self.queue.schedule_event(start_time, Event::Node(node, NodeEvent::Start));
                NodeSlot {
                    process: None,
                    disk: Arc::new(MemoryDisk::new(self.random.draw_u64())),
                    stop_mode: StopMode::Crash,
                    start_time,
                    reset_time: Time::ZERO,
                    slow_until: Time::ZERO,
                }
            });
        }
    }

    /// Returns whether `node` will never start again.
    pub fn is_lost(&self, node: NodeId) -> bool {
        self.slots[&node].start_time == Time::MAX
    }

    pub fn get_time(&self) -> Time {
        self.queue.get_time()
    }

    pub fn get_disk(&self, node: NodeId) -> &Arc<MemoryDisk> {
        &self.slots[&node].disk
    }

    /// Returns what a power loss now would leave of the disk of `node`.
    pub fn copy_disk(&self, node: NodeId) -> MemoryDisk {
        let copy = MemoryDisk::clone(self.get_disk(node));
        copy.set_error_probability(0.0);
        copy.lose_power();
        copy
    }

    /// Returns `None` if `node` is not running.
    pub fn get_incarnation(&self, node: NodeId) -> Option<Incarnation> {
        Some(self.slots.get(&node)?.process.as_ref()?.incarnation)
    }

    fn get_slot(&mut self, node: NodeId) -> &mut NodeSlot {
        self.slots.get_mut(&node).expect("the node is in the topology")
    }

    /// Gives a stopped node another disk.
    pub fn replace_disk(&mut self, node: NodeId, disk: MemoryDisk) {
        self.get_slot(node).disk = Arc::new(disk);
    }

    pub fn reset_connections(&mut self, node: NodeId) {
        self.get_slot(node).reset_time = self.get_time();
    }

    pub fn slow_jobs(&mut self, node: NodeId, end_time: Time) {
        self.get_slot(node).slow_until = end_time;
    }

    /// Freezes the process and its jobs. Its clock keeps running.
    pub fn pause_node(&mut self, node: NodeId, resume_time: Time) {
        if let Some(process) = &mut self.get_slot(node).process {
            process.resume_time = process.resume_time.max(resume_time);
            self.queue.schedule_event(resume_time, Event::Node(node, NodeEvent::Resume));
        }
    }

    /// Stops `node` in the middle of its jobs, and starts it again at `start_time`.
    pub fn stop_node(&mut self, node: NodeId, mode: StopMode, start_time: Time) {
        if self.is_lost(node) {
            return;
        }
        let write_count = self.random.draw_between(0, 4);
        let slot = self.get_slot(node);
        if let Some(mut process) = slot.process.take() {
            process.disk.interrupt_after(write_count);
            process.jobs.drain().for_each(|job| drop(job()));
        }
        if mode == StopMode::PowerLoss {
            slot.disk.lose_power();
        }
        (slot.stop_mode, slot.start_time) = (mode, start_time);
        self.queue.schedule_event(start_time, Event::Node(node, NodeEvent::Start));
    }

    /// Sends `message` over a direct connection.
    pub fn send_message(&mut self, from: NodeId, to: NodeId, message: Message) {
        self.send_message_at(self.get_time(), from, to, message);
    }

    fn send_message_at(&mut self, send_time: Time, from: NodeId, to: NodeId, message: Message) {
        let link = (from, to, message.get_lane());
        let Some(arrival) = self.network.draw_arrival(send_time, link, &mut self.random) else {
            return;
        };
        let build_event =
            |message| Event::Node(to, NodeEvent::Message { from, send_time, message });
        if let Some(arrival) = self.network.draw_duplicate(arrival, &mut self.random) {
            self.queue.schedule_event(arrival, build_event(message.clone()));
        }
        self.queue.schedule_event(arrival, build_event(message));
    }

    /// Applies `event`, and adds to `outputs` if the node was polled.
    pub fn handle_event(&mut self, node: NodeId, event: NodeEvent, outputs: &mut Outputs) {
        let now = self.get_time();
        let Some(slot) = self.slots.get(&node) else { return };
        let is_reset = |from, send_time| {
            self.slots.get(&from).into_iter().chain([slot]).any(|slot| send_time < slot.reset_time)
        };
        match (event, &slot.process) {
            (NodeEvent::Start, None) if now >= slot.start_time => self.start_node(node),
            (NodeEvent::Resume, Some(process)) if now >= process.resume_time => {
                self.resume_node(node);
            }
            (NodeEvent::Message { from, message, .. }, None) => {
                if slot.stop_mode == StopMode::Crash && message.get_lane() != Lane::World {
                    self.send_refusal(Endpoint::Node(node), Endpoint::Node(from));
                }
            }
            (NodeEvent::Packet(packet), None) if slot.stop_mode == StopMode::Crash => {
                self.send_refusal(packet.to, packet.from);
            }
            (NodeEvent::Message { from, send_time, .. }, _) if is_reset(from, send_time) => {}
            (NodeEvent::Packet(it), _) if is_reset(it.from.get_node(), it.send_time) => {}
            (event, _) => self.run_process(node, event, outputs),
        }
    }

    fn run_process(&mut self, node: NodeId, event: NodeEvent, outputs: &mut Outputs) {
        let now = self.get_time();
        let slot = self.slots.get_mut(&node).expect("the node is in the topology");
        let Some(process) = &mut slot.process else { return };
        if now < process.resume_time {
            return process.paused_events.push(event);
        }
        let clock = process.read_clock(now);
        let may_batch = match event {
            NodeEvent::Message { from, message, .. } => {
                if let Some(port) = &mut process.transport.port {
                    port.observe_direct_message(clock, from, &message);
                }
                let delivery =
                    (!matches!(message, Message::KeyShare(_))).then_some((from, message));
                process.receive_packet(now, delivery, self.plan.costs, outputs);
                true
            }
            NodeEvent::Packet(packet @ Packet { to: Endpoint::Router(_), .. }) => {
                return self.run_router(node, RouterEvent::Packet(packet));
            }
            NodeEvent::Packet(packet) => {
                let Some(port) = &mut process.transport.port else { return };
                let mut messages = Vec::new();
                port.handle_packet(clock, &packet.bytes, |from, it| messages.push((from, it)))
                    .expect("routers forward frames unchanged");
                process.receive_packet(now, messages, self.plan.costs, outputs);
                true
            }
            NodeEvent::Process(incarnation, event) if incarnation == process.incarnation => {
                match event {
                    ProcessEvent::Poll if now < process.next_poll => return,
                    ProcessEvent::Poll => process.next_poll = Time::MAX,
                    ProcessEvent::Local(event) => process.program.handle_event(clock, event),
                    ProcessEvent::Refusal(Endpoint::Node(peer)) => {
                        process.program.handle_refusal(clock, peer);
                    }
                    ProcessEvent::Refusal(Endpoint::Router(router)) => {
                        process
                            .transport
                            .port
                            .iter_mut()
                            .for_each(|it| it.handle_refusal(clock, router));
                    }
                    ProcessEvent::Router(event) => return self.run_router(node, event),
                    ProcessEvent::RunJob(index) => {
                        let result = ProcessEvent::Local(process.jobs.remove(index)());
                        let time = now + self.plan.jobs.draw_delay(&mut self.random) / 2;
                        return process.schedule_event(&mut self.queue, node, time, result);
                    }
                }
                process.next_poll != Time::MAX
            }
            _ => return,
        };
        if may_batch && self.random.draw_bool(BATCH_PROBABILITY) {
            return process.schedule_poll(&mut self.queue, node, now + POLL_DURATION);
        }
        self.poll_process(node, outputs);
    }

    fn poll_process(&mut self, node: NodeId, outputs: &mut Outputs) {
        let now = self.get_time();
        let slot = self.slots.get_mut(&node).expect("the node is in the topology");
        let Some(process) = &mut slot.process else { return };
        if now < process.busy_until {
            return process.schedule_poll(&mut self.queue, node, process.busy_until);
        }
        let work_start = process.work_clock.get_time();
        let (clock, mut jobs) = (process.read_clock(now), Vec::new());
        let deadline = process.program.poll(clock, &mut outputs.sends, &mut jobs);
        process.busy_until = now + (process.work_clock.get_time() - work_start);
        (process.is_busy, outputs.was_polled) = (deadline <= clock, true);
        let delay = deadline.saturating_sub(clock).max(POLL_DURATION);
        process.schedule_poll(&mut self.queue, node, now.saturating_add(delay));
        outputs.has_ticked |= process.system_run_count.swap(0, Ordering::Relaxed) > 0;
        if node.role == Role::Gateway {
            let gateway = process.program.get_node().downcast_mut::<Gateway>();
            outputs.sockets.extend(gateway.expect("the role matches the type").drain_outputs());
        }
        for (class, job) in jobs {
            let mut delay = match class {
                JobClass::Inline => Duration::ZERO,
                JobClass::Urgent => self.plan.jobs.draw_delay(&mut self.random),
                JobClass::Background => self.plan.jobs.draw_delay(&mut self.random) * 4,
            };
            if now < slot.slow_until && class != JobClass::Inline {
                delay += self.random.draw_duration(SLOW_JOB_LIMIT);
            }
            let event = ProcessEvent::RunJob(process.jobs.insert(job));
            process.schedule_event(&mut self.queue, node, now + delay, event);
        }
    }

    /// Delivers what arrived during the pause. The node may be polled before it sees any of it.
    fn resume_node(&mut self, node: NodeId) {
        let Some(process) = &mut self.get_slot(node).process else { return };
        let mut events = std::mem::take(&mut process.paused_events);
        if self.random.draw_bool(0.5) {
            events.sort_by_key(|event| {
                matches!(event, NodeEvent::Message { .. } | NodeEvent::Packet(_))
            });
        }
        let now = self.get_time();
        events
            .into_iter()
            .for_each(|event| self.queue.schedule_event(now, Event::Node(node, event)));
    }

    fn send_refusal(&mut self, refuser: Endpoint, caller: Endpoint) {
        let event = match (caller, refuser) {
            (Endpoint::Node(_), _) => ProcessEvent::Refusal(refuser),
            (_, Endpoint::Router(peer)) => ProcessEvent::Router(RouterEvent::Refusal(peer)),
            (_, Endpoint::Node(_)) => return,
        };
        let (refuser, caller) = (refuser.get_node(), caller.get_node());
        let (now, link) = (self.get_time(), (refuser, caller, Lane::Control));
        let process = self.slots.get(&caller).and_then(|slot| slot.process.as_ref());
        let arrival = self.network.draw_arrival(now, link, &mut self.random);
        // No connection exists that could buffer a refusal during an outage.
        let arrival = arrival.filter(|time| *time <= now + self.plan.network.latency.outlier_limit);
        if let (Some(process), Some(arrival)) = (process, arrival) {
            process.schedule_event(&mut self.queue, caller, arrival, event);
        }
    }

    fn start_node(&mut self, node: NodeId) {
        let now = self.get_time();
        match self.spawn_process(node) {
            Ok(mut process) => {
                process.schedule_poll(&mut self.queue, node, now);
                self.get_slot(node).process = Some(process);
                self.schedule_router_poll(node, now);
            }
            Err(error) => {
                tracing::warn!(%node, %error, "the node failed to start");
                self.stop_node(node, StopMode::Crash, now + START_RETRY_PERIOD);
            }
        }
    }

    fn spawn_process(&mut self, node: NodeId) -> io::Result<Process> {
        let (now, incarnation) = (self.get_time(), self.random.draw_u64());
        let config = NodeConfig {
            id: node,
            incarnation,
            topology: Arc::clone(&self.topology),
            settings: self.plan.settings.clone(),
            defects: self.plan.defects,
        };
        let disk = Arc::new(InterruptibleDisk::new(Arc::clone(self.get_disk(node))));
        let (system_run_count, work_clock) = (Arc::default(), game::WorkClock::default());
        let program = match node.role {
            Role::Manager => {
                // A recovery takes its term from the wall clock, which must not have gone back.
                let skew_ms = self.random.draw_between(0, MAX_CLOCK_SKEW_MS);
                let is_recovery = self.forced_voters.contains_key(&node);
                let skew_ms = if is_recovery { MAX_CLOCK_SKEW_MS } else { skew_ms };
                let options = ManagerOptions {
                    has_new_hosts: false,
                    may_create_world: self.may_create_world,
                    unix_time_ms: skew_ms + now.as_millis() as u64,
                    forced_voters: self.forced_voters.remove(&node),
                    origin: self.origin.as_ref().map(|(origin, _)| origin.clone()),
                    node_allocator: self
                        .plan
                        .has_machine_losses
                        .then(|| Arc::new(SequentialAllocator) as _),
                };
                build_program(Manager::open(config, disk.clone(), options)?)
            }
            Role::Server => {
                let game =
                    game::build_game(&self.plan, Arc::clone(&system_run_count), work_clock.clone());
                let (mut server, clock) = (Server::new(config, Arc::new(game)), work_clock.clone());
                server.set_clock(Arc::new(move || clock.get_time()));
                // Linux advances its coarse clock every 4 ms by default.
                let clock = work_clock.clone();
                server.set_coarse_clock(Arc::new(move || {
                    Duration::from_millis(clock.get_time().as_millis() as u64 / 4 * 4)
                }));
                if self.plan.limits_cut_rate {
                    server.set_core_count(self.plan.core_count);
                }
                if let Some((_, reader)) = &self.origin {
                    server.set_origin_reader(Arc::clone(reader));
                }
                build_program(server)
            }
            Role::Store => build_program(Store::open(config, disk.clone())?),
            Role::Gateway => build_program(Gateway::new(config)),
            Role::Tool => unreachable!("a topology has no tools"),
        };
        Ok(Process {
            program,
            incarnation,
            start_time: now,
            clock_origin: self.random.choose_one(&[Time::ZERO, Time::from_secs(86_400)]),
            disk,
            jobs: Slab::new(),
            next_poll: Time::MAX,
            resume_time: Time::ZERO,
            paused_events: Vec::new(),
            system_run_count,
            work_clock,
            busy_until: Time::ZERO,
            is_busy: false,
            transport: Transport::new(node, incarnation, Arc::clone(&self.topology), &self.plan),
            transport_time: Duration::ZERO,
            router_time: Duration::ZERO,
        })
    }
}

impl Process {
    fn receive_packet(
        &mut self,
        now: Time,
        messages: impl IntoIterator<Item = (NodeId, Message)>,
        costs: CpuCosts,
        outputs: &mut Outputs,
    ) {
        self.spend_time(now, costs.packet);
        for (from, message) in messages {
            self.spend_time(now, costs.message);
            outputs.observe_message(&message);
            if let Message::Placement(placement) = &message {
                self.transport.observe_placement(placement);
            }
            self.program.handle_message(self.read_clock(now), from, message);
        }
    }

    /// Occupies the node's thread for `cost`, and returns when that ends.
    fn spend_time(&mut self, now: Time, cost: Duration) -> Time {
        if cost.is_zero() {
            return now;
        }
        self.transport_time += cost;
        self.busy_until = self.busy_until.max(now) + cost;
        self.busy_until
    }

    fn read_clock(&self, now: Time) -> Time {
        self.clock_origin + (now - self.start_time)
    }

    fn schedule_event(
        &self,
        queue: &mut EventQueue<Event>,
        node: NodeId,
        time: Time,
        event: ProcessEvent,
    ) {
        queue.schedule_event(time, Event::Node(node, NodeEvent::Process(self.incarnation, event)));
    }

    fn schedule_poll(&mut self, queue: &mut EventQueue<Event>, node: NodeId, time: Time) {
        if time < self.next_poll {
            self.next_poll = time;
            self.schedule_event(queue, node, time, ProcessEvent::Poll);
        }
    }
}
