//! Carries messages as the real driver does: directly, or as frames through ports and routers.

use std::sync::Arc;
use std::time::Duration;

use worldcut_core::gateway::Gateway;
use worldcut_protocol::ids::{Incarnation, NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::{Lane, Message};
use worldcut_protocol::router::{Authenticator, Endpoint, Port, Router, split_frames};
use worldcut_protocol::topology::Topology;

use super::{Cluster, NodeEvent, Process, ProcessEvent};
use crate::plan::Plan;
use crate::simulation::Event;

/// The CPU time that the transport takes on the thread of a node or a router, and that of game logic.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuCosts {
    /// For each write to a socket, and for each read.
    pub packet: Duration,
    /// For each message that a node encodes or decodes.
    pub message: Duration,
    /// For each frame that a router reads.
    pub frame: Duration,
    /// For the game logic of each zone in each tick.
    pub zone_tick: Duration,
    /// One system does the game logic of all of a server's zones. Otherwise it runs in slices.
    pub is_tick_indivisible: bool,
}

impl CpuCosts {
    /// A write and its read cost what the routers' cost model assumes.
    pub const TYPICAL: Self = Self {
        packet: Duration::from_micros(60),
        message: Duration::from_micros(1),
        frame: Duration::from_nanos(100),
        zone_tick: Duration::ZERO,
        is_tick_indivisible: false,
    };
}

/// Frames between a router and a node or another router.
#[derive(Clone)]
pub(crate) struct Packet {
    pub from: Endpoint,
    pub to: Endpoint,
    pub send_time: Time,
    pub bytes: Vec<u8>,
}

/// A process's port, and the router of a gateway.
pub(super) struct Transport {
    id: NodeId,
    incarnation: Incarnation,
    topology: Arc<Topology>,
    placement: Option<Arc<Placement>>,
    pub port: Option<Port>,
    router: Option<Router>,
    next_router_poll: Time,
    router_busy_until: Time,
}

impl Transport {
    pub fn new(id: NodeId, incarnation: Incarnation, topology: Arc<Topology>, plan: &Plan) -> Self {
        let Plan { core_count, settings, .. } = plan;
        let build_router = || Router::new(id, *core_count, &topology, &settings.transport);
        let mut router = (id.role == Role::Gateway).then(build_router).flatten();
        let authenticator =
            Authenticator::new(std::array::from_fn(|index| incarnation.to_le_bytes()[index % 8]));
        let mut port = Port::new(id, *core_count, &topology, settings, authenticator);
        router.iter_mut().for_each(|router| router.defects = plan.defects);
        port.iter_mut().for_each(|port| port.defects = plan.defects);
        Self {
            id,
            incarnation,
            placement: None,
            port,
            router,
            topology,
            next_router_poll: Time::MAX,
            router_busy_until: Time::ZERO,
        }
    }

    /// Shows a new placement to the router.
    pub fn observe_placement(&mut self, placement: &Arc<Placement>) {
        if self.placement.as_ref().is_none_or(|old| placement.is_newer_than(old) != Some(false)) {
            self.router.iter_mut().for_each(|router| router.set_placement(placement));
            self.placement = Some(Arc::clone(placement));
        }
    }

    fn set_topology(&mut self, topology: Arc<Topology>, plan: &Plan) {
        let old = std::mem::replace(self, Self::new(self.id, self.incarnation, topology, plan));
        if let (Some(port), Some(old_port)) = (&mut self.port, old.port) {
            port.inherit_peers(old_port);
        }
        old.placement.inspect(|placement| self.observe_placement(placement));
    }
}

impl Cluster {
    fn get_process(&mut self, node: NodeId) -> &mut Process {
        self.get_slot(node).process.as_mut().expect("the node is running")
    }

    /// Sends what the last poll of `node` produced, and leaves `sends` empty.
    pub fn send_messages(&mut self, node: NodeId, sends: &mut Vec<(NodeId, Message)>) {
        let (now, plan) = (self.get_time(), Arc::clone(&self.plan));
        let process = self.slots.get_mut(&node).and_then(|slot| slot.process.as_mut());
        let process = process.expect("the node was just polled");
        let (clock, mut packets) = (process.read_clock(now), Vec::new());
        process.spend_time(now, plan.costs.message * sends.len() as u32);
        if let Some(gateway) = process.program.get_node().downcast_mut::<Gateway>() {
            gateway.retransmission_percent = self.network.get_retransmission_percent(node);
        }
        let (counts, topology) = process.program.take_transport_effects();
        let topology = topology.filter(|topology| *topology != process.transport.topology);
        if let Some(port) = &mut process.transport.port {
            counts.iter().for_each(|counts| port.send_counts(clock, counts));
            port.route_messages(clock, sends);
            let is_busy = process.is_busy && topology.is_none();
            let write = |router, bytes: &mut Vec<u8>| packets.push((router, bytes.clone()));
            let delay = port.poll(clock, is_busy, write) - clock;
            process.program.set_transport_delay(port.get_queue_delay());
            process.schedule_poll(&mut self.queue, node, now + delay);
        }
        if let Some(topology) = topology {
            process.transport.set_topology(topology, &plan);
            self.schedule_router_poll(node, now);
        }
        for (router, bytes) in packets {
            let send_time = self.get_process(node).spend_time(now, plan.costs.packet);
            let (from, to) = (Endpoint::Node(node), Endpoint::Router(router));
            self.send_packet(Packet { from, to, send_time, bytes });
        }
        for (to, message) in sends.drain(..) {
            let send_time = self.get_process(node).spend_time(now, plan.costs.packet);
            self.send_message_at(send_time, node, to, message);
        }
    }

    fn send_packet(&mut self, packet: Packet) {
        let (from, to) = (packet.from.get_node(), packet.to.get_node());
        let link = (from, to, Lane::World);
        let is_local = self.topology.get_machine(from) == self.topology.get_machine(to);
        let arrival = match is_local {
            true => self.network.find_local_arrival(packet.send_time, link),
            false => self.network.draw_arrival(packet.send_time, link, &mut self.random),
        };
        let Some(arrival) = arrival else { return };
        if !is_local && let Some(time) = self.network.draw_duplicate(arrival, &mut self.random) {
            self.queue.schedule_event(time, Event::Node(to, NodeEvent::Packet(packet.clone())));
        }
        self.queue.schedule_event(arrival, Event::Node(to, NodeEvent::Packet(packet)));
    }

    pub(super) fn schedule_router_poll(&mut self, node: NodeId, time: Time) {
        let process = self.slots.get_mut(&node).and_then(|slot| slot.process.as_mut());
        let Some(process) = process.filter(|it| it.transport.router.is_some()) else { return };
        let time = time.max(process.transport.router_busy_until);
        if time < process.transport.next_router_poll {
            process.transport.next_router_poll = time;
            let event = ProcessEvent::Router(RouterEvent::Poll);
            process.schedule_event(&mut self.queue, node, time, event);
        }
    }

    /// Runs the router's thread of `node`, which is neither stopped nor paused.
    pub(super) fn run_router(&mut self, node: NodeId, event: RouterEvent) {
        let (now, costs) = (self.get_time(), self.plan.costs);
        let process = self.get_process(node);
        let clock = process.read_clock(now);
        let Transport { router, next_router_poll, router_busy_until, .. } = &mut process.transport;
        let Some(router) = router else { return };
        let mut spend_time = |cost| {
            process.router_time += cost;
            *router_busy_until = now.max(*router_busy_until) + cost;
            *router_busy_until
        };
        let mut packets = Vec::new();
        let poll_time = match event {
            RouterEvent::Packet(Packet { from, bytes, .. }) => {
                router.handle_packet(clock, from, &bytes);
                spend_time(costs.packet + costs.frame * split_frames(&bytes).count() as u32);
                if router.is_idle() { now } else { Time::MAX }
            }
            RouterEvent::Refusal(peer) => return router.handle_refusal(Endpoint::Router(peer)),
            RouterEvent::Poll if now < *next_router_poll => return,
            RouterEvent::Poll => {
                *next_router_poll = Time::MAX;
                let deadline = router.poll(clock, |to, bytes| {
                    let (from, send_time) = (Endpoint::Router(node), spend_time(costs.packet));
                    packets.push(Packet { from, to, send_time, bytes: bytes.clone() });
                });
                now + deadline.saturating_sub(clock)
            }
        };
        packets.into_iter().for_each(|packet| self.send_packet(packet));
        self.schedule_router_poll(node, poll_time);
    }

    /// Returns the CPU time that `thread` has paid so far.
    pub fn get_cpu_time(&self, thread: Endpoint) -> Duration {
        match (&self.slots[&thread.get_node()].process, thread) {
            (Some(process), Endpoint::Node(_)) => process.transport_time,
            (Some(process), Endpoint::Router(_)) => process.router_time,
            (None, _) => Duration::ZERO,
        }
    }

    /// Occupies `thread` for `cost`, if it is running.
    pub fn spend_cpu_time(&mut self, thread: Endpoint, cost: Duration) {
        let now = self.get_time();
        match (&mut self.get_slot(thread.get_node()).process, thread) {
            (Some(process), Endpoint::Node(_)) => _ = process.spend_time(now, cost),
            (Some(Process { transport, router_time, .. }), Endpoint::Router(_)) => {
                *router_time += cost;
                transport.router_busy_until = transport.router_busy_until.max(now) + cost;
            }
            (None, _) => {}
        }
    }
}

pub(crate) enum RouterEvent {
    Poll,
    Packet(Packet),
    /// The gateway of another router is not running.
    Refusal(NodeId),
}
