//! Runs the simulated nodes: delivers their messages, and schedules their polls and jobs.

mod lifecycle;
mod metrics;
mod transport;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use slab::Slab;
use worldcut_core::gateway::{self, Gateway, HeldResults, SocketId};
use worldcut_protocol::disk::MemoryDisk;
use worldcut_protocol::ids::{Epoch, Incarnation, NodeId, Role};
use worldcut_protocol::node::{JobClass, Time};
use worldcut_protocol::origin::{Origin, OriginReader};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::{Lane, Message};
use worldcut_protocol::router::Endpoint;
use worldcut_protocol::topology::Topology;

pub use self::transport::CpuCosts;
use self::transport::{Packet, RouterEvent, Transport};
use crate::faults::restore_hidden_files;
use crate::game;
use crate::network::Network;
use crate::plan::Plan;
use crate::process::{AnyEvent, AnyJob, InterruptibleDisk, Program, RemovalLog};
use crate::queue::EventQueue;
use crate::random::{Random, Stream};
use crate::simulation::Event;

/// The simulated cost of a poll that asks to be repeated at once.
const POLL_DURATION: Duration = Duration::from_micros(50);
/// How often inputs are batched instead of being followed by a poll at once.
const BATCH_PROBABILITY: f64 = 0.2;
/// The longest extra time that a job takes on a slow node.
const SLOW_JOB_LIMIT: Duration = Duration::from_millis(400);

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
    /// Only a gateway has any.
    held_results: HeldResults,
    transport: Transport,
    /// The [`CpuCosts`] that the threads of the node and of its router have paid.
    transport_time: Duration,
    router_time: Duration,
}

/// The state of a node that outlives its processes.
struct NodeSlot {
    process: Option<Process>,
    disk: Arc<MemoryDisk>,
    /// It also applies to a disk that replaces this one.
    capacity_bytes: Option<u64>,
    stop_mode: StopMode,
    start_time: Time,
    /// Messages that were sent to or from this node before this time are lost.
    reset_time: Time,
    slow_until: Time,
    /// Until when the jobs that read the disk do not return, and those that write to it.
    hang_end_times: [Time; 2],
    /// When the writes so far end. See [`Plan::store_bytes_per_s`].
    write_end_time: Time,
}

/// What one poll of a node produced.
#[derive(Default)]
pub(crate) struct Outputs {
    pub sends: Vec<(NodeId, Message)>,
    pub sockets: Vec<(SocketId, gateway::Output)>,
    /// How many more results a gateway holds than before the poll.
    pub held_result_count: usize,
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
    /// The servers that a patch has started from another build than the plan's.
    pub builds: BTreeMap<NodeId, crate::game::Build>,
    /// The option with which each of these managers starts the next time, and only then.
    pub forced_voters: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// The backup from which the cluster was created.
    pub origin: Option<(Origin, OriginReader)>,
    /// The nodes that start without `origin`.
    pub nodes_without_origin: Vec<NodeId>,
    pub removal_log: RemovalLog,
    pub plan: Arc<Plan>,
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
            builds: BTreeMap::new(),
            origin: None,
            nodes_without_origin: Vec::new(),
            removal_log: RemovalLog::default(),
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
            // A patch uses the names of the servers that the previous one has removed.
            if !old_topology.nodes.contains_key(&node) && node.role == Role::Server {
                self.slots.remove(&node);
            }
            self.slots.entry(node).or_insert_with(|| {
                let delay = self.random.draw_duration(Duration::from_millis(20));
                let start_time = self.queue.get_time() + delay;
                self.queue.schedule_event(start_time, Event::Node(node, NodeEvent::Start));
                NodeSlot {
                    process: None,
                    disk: Arc::new(MemoryDisk::new(self.random.draw_u64())),
                    capacity_bytes: None,
                    stop_mode: StopMode::Crash,
                    start_time,
                    reset_time: Time::ZERO,
                    slow_until: Time::ZERO,
                    hang_end_times: [Time::ZERO; 2],
                    write_end_time: Time::ZERO,
                }
            });
        }
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        self.slots[&node].process.is_some()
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

    /// Returns what a power loss now would leave of the disk of `node`, without its transient faults.
    pub fn copy_disk(&self, node: NodeId) -> MemoryDisk {
        let copy = MemoryDisk::clone(self.get_disk(node));
        copy.set_error_probability(0.0);
        copy.set_unreadable("", 0..0);
        copy.set_misread_bytes("", 0..0);
        copy.set_quota(None);
        copy.lose_power();
        restore_hidden_files(&copy);
        copy
    }

    /// Returns `None` if `node` is not running.
    pub fn get_incarnation(&self, node: NodeId) -> Option<Incarnation> {
        Some(self.slots.get(&node)?.process.as_ref()?.incarnation)
    }

    fn get_slot(&mut self, node: NodeId) -> &mut NodeSlot {
        self.slots.get_mut(&node).expect("the node is in the topology")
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
                let is_for_port = matches!(message, Message::KeyShare(_) | Message::CopyRequest);
                let delivery = (!is_for_port).then_some((from, message));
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
                        process.disk.take_accesses();
                        let result = ProcessEvent::Local(process.jobs.remove(index)());
                        let hangs =
                            process.disk.take_accesses().into_iter().zip(slot.hang_end_times);
                        let end_times =
                            hangs.filter_map(|(has_access, time)| has_access.then_some(time));
                        let (mut end_time, byte_count) = (now, process.disk.take_appended_bytes());
                        if let Some(rate) = self.plan.store_bytes_per_s
                            && node.role == Role::Store
                            && byte_count > 0
                        {
                            let duration = Duration::from_secs_f64(byte_count as f64 / rate as f64);
                            end_time = slot.write_end_time.max(now) + duration;
                            slot.write_end_time = end_time;
                        }
                        let time = end_times.fold(end_time, Time::max)
                            + self.plan.jobs.draw_delay(&mut self.random) / 2;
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
            let gateway = gateway.expect("the role matches the type");
            let (held, mut frames) = (&mut process.held_results, gateway.drain_outputs().collect());
            let old_count = held.get_held_count();
            held.exchange_outputs(clock, gateway.get_connection_count(), &mut frames);
            outputs.held_result_count += held.get_held_count().saturating_sub(old_count);
            outputs.sockets.append(&mut frames);
        }
        for (class, job) in jobs {
            let mut delay = match class {
                JobClass::Inline => Duration::ZERO,
                JobClass::Urgent => self.plan.jobs.draw_delay(&mut self.random),
                JobClass::Background | JobClass::Game => {
                    self.plan.jobs.draw_delay(&mut self.random) * 4
                }
            };
            if now < slot.slow_until && class != JobClass::Inline {
                delay += self.random.draw_duration(SLOW_JOB_LIMIT);
            }
            let event = ProcessEvent::RunJob(process.jobs.insert(job));
            process.schedule_event(&mut self.queue, node, now + delay, event);
        }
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
