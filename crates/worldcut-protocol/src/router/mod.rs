//! Routers put the messages of many pairs of nodes into each packet.
//!
//! Each node has a [`Port`], which exchanges frames with the [`Router`] of its host. Routers form a
//! [`Grid`] and have links to their row and column, so a message crosses the network at most twice.
//! They hold only soft state. Where no route to a node's router works, the last router that the
//! message reaches connects to the node itself.

mod authenticator;
mod copies;
mod cost;
mod frame;
mod grid;
mod markers;
mod placements;
mod port;
mod queues;
mod round_cost;
mod routes;
mod stalls;
#[cfg(test)]
mod tests;
mod uplink;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::authenticator::Authenticator;
use self::authenticator::Tag;
pub use self::cost::Periods;
use self::frame::{Header, Kind, Ping, Pong};
pub use self::frame::{find_sending_node, has_urgent_frame, split_frames};
pub use self::grid::{Grid, RouterIndex};
use self::markers::{Combiner, Output, Stage};
pub use self::port::Port;
use self::queues::{Priority, Queues};
pub use self::round_cost::compute_cut_interval;
use self::routes::Routes;
use self::stalls::Stalls;
use crate::codec::{self, DecodeError};
use crate::defect::{Defect, Defects};
use crate::ids::NodeId;
use crate::node::Time;
use crate::placement::Placement;
use crate::protocol::Message;
use crate::protocol::marker::Marker;
use crate::settings::{HEARTBEAT_PERIOD, TransportSettings};
use crate::timeouts::MAX_SILENT_PERIOD_COUNT;
use crate::topology::Topology;

/// A router that gets a frame with this hop count connects to the receiving node itself.
const LAST_HOP_COUNT: u8 = 3;

/// A router without a neighbor reports a node as unroutable after this many periods of silence.
const UNROUTABLE_PERIOD_COUNT: u32 = 3 * MAX_SILENT_PERIOD_COUNT;

/// One end of a link. A router is a thread of a gateway, and has that gateway's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Endpoint {
    Node(NodeId),
    Router(NodeId),
}

impl Endpoint {
    pub fn get_node(self) -> NodeId {
        let (Self::Node(node) | Self::Router(node)) = self;
        node
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => write!(formatter, "{node}"),
            Self::Router(node) => write!(formatter, "the router of {node}"),
        }
    }
}

/// The state machine of one router, for one topology.
///
/// The driver passes every available packet to `handle_packet`, and calls `poll`.
pub struct Router {
    id: NodeId,
    pub defects: Defects,
    grid: Grid,
    own_index: RouterIndex,
    routes: Routes,
    queues: Queues,
    combiner: Option<Combiner>,
    /// The heartbeat periods since each node whose home this is has sent a ping, and the nodes
    /// for which that is too many.
    silent_period_counts: Vec<(NodeId, u32)>,
    detached_nodes: Vec<NodeId>,
    /// For each node of another router, the periods without its ping and without a live neighbor.
    foreign_silent_period_counts: Vec<(NodeId, u32)>,
    /// Nodes of another machine have this router as their home.
    is_shared: bool,
    stalls: Stalls,
    next_heartbeat: Time,
    /// When the next poll is due if the router is busy, and how late the last two were.
    step_time: Option<Time>,
    step_delays: [Duration; 2],
}

impl Router {
    /// Creates the router of gateway `id`, unless the cluster has no routers.
    ///
    /// A node with another version of the topology may use a gateway that is not in the grid. That
    /// one acts in place of its own router.
    pub fn new(
        id: NodeId,
        core_count: usize,
        topology: &Topology,
        settings: &TransportSettings,
    ) -> Option<Self> {
        let grid = Grid::new(topology, settings)?;
        let own_index = grid.find_home(id)?;
        let periods = Periods::new(id, core_count, (topology, &grid), settings);
        let counts = topology.nodes.keys().map(|node| (*node, 0));
        let (silent_period_counts, mut foreign_silent_period_counts): (Vec<_>, _) =
            counts.partition(|(node, _)| grid.find_home(*node) == Some(own_index));
        if !cost::is_bypass_affordable(grid.list_routers().len()) {
            foreign_silent_period_counts.clear();
        }
        let mut machines = silent_period_counts.iter().map(|(node, _)| topology.get_machine(*node));
        Some(Self {
            id,
            is_shared: machines.any(|machine| machine != topology.get_machine(id)),
            stalls: Stalls::default(),
            own_index,
            routes: Routes::new(&grid, own_index, periods.remote),
            queues: Queues::new(periods, topology.list_host_nodes(id).collect()),
            defects: Defects::default(),
            combiner: None,
            silent_period_counts,
            foreign_silent_period_counts,
            detached_nodes: Vec::new(),
            next_heartbeat: Time::ZERO,
            step_time: None,
            step_delays: Default::default(),
            grid,
        })
    }

    /// Tells the router whose batch counts to wait for, and which hosts to route around.
    pub fn set_placement(&mut self, placement: &Arc<Placement>) {
        self.routes.set_placement(&self.grid, placement);
        let previous = self.combiner.take();
        self.combiner = Some(Combiner::new(&self.grid, self.own_index, placement, previous));
    }

    /// Reports that the process of `peer` is not running.
    pub fn handle_refusal(&mut self, peer: Endpoint) {
        if let Some(router) = self.grid.find_router(peer.get_node()) {
            self.routes.handle_refusal(&self.grid, router);
        }
    }

    /// Handles whole frames from `peer`.
    pub fn handle_packet(&mut self, now: Time, peer: Endpoint, packet: &[u8]) {
        for (header, payload) in split_frames(packet).filter_map(Header::parse) {
            if matches!(header.kind, Kind::Message | Kind::Urgent | Kind::Control) {
                self.forward_frame(header, payload);
            } else if let Err(error) = self.handle_frame(now, peer, header, payload) {
                tracing::error!("dropping a frame from {peer}: {error}");
            }
        }
    }

    fn handle_frame(
        &mut self,
        now: Time,
        peer: Endpoint,
        header: Header,
        mut payload: &[u8],
    ) -> Result<(), DecodeError> {
        match header.kind {
            Kind::Multicast => {
                let receivers = codec::decode_next(&mut payload)?;
                self.forward_multicast(header, receivers, payload);
            }
            Kind::Counts if header.to == self.id => {
                let (generation, counts) = codec::decode(payload)?;
                if let Some(combiner) = &self.combiner {
                    let marker = combiner.build_marker(header.from, generation, &counts);
                    self.combine_marker(Stage::Host, marker);
                }
            }
            Kind::Marker if header.to == self.id => {
                let (stage, marker) = codec::decode(payload)?;
                self.combine_marker(stage, marker);
            }
            Kind::Ping => self.answer_ping(now, peer, codec::decode(payload)?),
            Kind::Pong => {
                if let Some(router) = self.grid.find_router(header.from) {
                    self.routes.handle_pong(now, router, codec::decode(payload)?);
                }
            }
            _ => self.forward_frame(header, payload),
        }
        Ok(())
    }

    /// Returns where a frame for `node` goes next, and its hop count there.
    #[inline]
    fn find_next_hop(&self, node: NodeId, hop_count: u8) -> (Endpoint, u8) {
        let next = match self.grid.find_home(node) {
            Some(home)
                if self.defects.contains(Defect::RequireForwarder)
                    && !self.grid.are_neighbors(self.own_index, home) =>
            {
                Some((self.grid.list_forwarders(self.own_index, home)[0], 1))
            }
            Some(home) if home != self.own_index => {
                self.routes.find_next_hop(home, hop_count).map(|router| (router, hop_count + 1))
            }
            // The node may be cut off from this router alone.
            _ if hop_count < LAST_HOP_COUNT && self.detached_nodes.contains(&node) => {
                let neighbor = self.routes.find_live_neighbor(&self.grid, node.index);
                neighbor.map(|router| (router, LAST_HOP_COUNT))
            }
            _ => None,
        };
        match next {
            Some((router, count)) => (Endpoint::Router(self.grid.list_routers()[router]), count),
            None => (Endpoint::Node(node), hop_count),
        }
    }

    #[inline]
    fn forward_frame(&mut self, header: Header, payload: &[u8]) {
        let (peer, hop_count) = self.find_next_hop(header.to, header.hop_count);
        let buffer = self.queues.get_buffer(peer, header.get_priority());
        Header { hop_count, ..header }.append_frame(buffer, |it| it.extend_from_slice(payload));
    }

    /// Sends one copy of `message` on each link that leads to any of `receivers`.
    fn forward_multicast(&mut self, header: Header, receivers: Vec<(NodeId, Tag)>, message: &[u8]) {
        let find_hop = |(node, tag)| (self.find_next_hop(node, header.hop_count), (node, tag));
        let mut hops = Vec::from_iter(receivers.into_iter().map(find_hop));
        hops.sort_unstable();
        for share in hops.chunk_by(|a, b| a.0 == b.0) {
            let (peer, hop_count) = share[0].0;
            let buffer = self.queues.get_buffer(peer, Priority::Urgent);
            Header { hop_count, ..header }.append_frame(buffer, |payload| {
                codec::encode_into(&Vec::from_iter(share.iter().map(|it| &it.1)), payload);
                payload.extend_from_slice(message);
            });
        }
    }

    fn combine_marker(&mut self, stage: Stage, marker: Marker) {
        let Some(combiner) = &mut self.combiner else { return };
        for output in combiner.add_marker(&self.grid, stage, marker, self.defects) {
            let (kind, to, payload) = match output {
                Output::Router(router, stage, marker) if router == self.own_index => {
                    self.combine_marker(stage, marker);
                    continue;
                }
                Output::Router(router, stage, marker) => (
                    Kind::Marker,
                    self.grid.list_routers()[router],
                    codec::encode(&(stage, marker)),
                ),
                Output::Server(server, marker) => {
                    (Kind::Urgent, server, codec::encode(&Message::Marker(Box::new(marker))))
                }
            };
            self.forward_frame(Header::new(kind, self.id, to), &payload);
        }
    }

    /// Lists the silent nodes that no other router can reach in this one's place. If most of its own
    /// are silent, the cause is probably an overload, which direct connections would make worse.
    ///
    /// The nodes of a router that has stopped ping this one instead. If they do not, their router is
    /// behind a broken link, and so may they be.
    fn list_unroutable_nodes(&self) -> Vec<NodeId> {
        if 2 * self.detached_nodes.len() > self.silent_period_counts.len()
            || self.has_live_neighbor()
        {
            return Vec::new();
        }
        let counts = self.silent_period_counts.iter().chain(&self.foreign_silent_period_counts);
        let silent = counts.filter(|(_, count)| *count > UNROUTABLE_PERIOD_COUNT);
        let mut nodes = Vec::from_iter(silent.map(|(node, _)| *node));
        nodes.sort_unstable();
        nodes
    }

    fn has_live_neighbor(&self) -> bool {
        self.routes.find_live_neighbor(&self.grid, 0).is_some()
    }

    fn answer_ping(&mut self, now: Time, peer: Endpoint, Ping { time, is_home_silent }: Ping) {
        // If a neighbor stalls too, the cause is probably an overload, which failovers would make worse.
        if self.is_shared && self.stalls.are_repeated() && self.routes.are_neighbors_healthy() {
            return;
        }
        let (mut round_trips_us, mut unreachable) = (Vec::new(), Vec::new());
        let mut unroutable_nodes = Vec::new();
        match peer {
            Endpoint::Router(_) => {
                round_trips_us = self.routes.list_round_trips_us(&self.grid);
                unreachable.clone_from(&self.routes.unreachable);
            }
            Endpoint::Node(node) => {
                if let Ok(index) = self.silent_period_counts.binary_search_by_key(&node, |it| it.0)
                    && !is_home_silent
                {
                    self.silent_period_counts[index].1 = 0;
                    self.detached_nodes.retain(|other| *other != node);
                }
                let foreign_counts = &mut self.foreign_silent_period_counts;
                if let Ok(index) = foreign_counts.binary_search_by_key(&node, |it| it.0) {
                    foreign_counts[index].1 = 0;
                }
                unroutable_nodes = self.list_unroutable_nodes();
            }
        }
        // A pause of the process delays only one step.
        let queue_delay = self.step_delays[0].min(self.step_delays[1]);
        let has_recent_stall = self.stalls.has_recent_stall();
        let pong = Pong {
            ping_time: time + self.queues.get_wait(now, peer),
            queue_delay,
            has_recent_stall,
            has_repeated_stalls: self.stalls.are_repeated(),
            round_trips_us,
            unreachable,
            unroutable_nodes,
        };
        self.send_value(peer, Kind::Pong, &pong);
    }

    fn send_value(&mut self, peer: Endpoint, kind: Kind, value: &impl Serialize) {
        let buffer = self.queues.get_buffer(peer, Priority::Normal);
        Header::new(kind, self.id, peer.get_node()).append_value(buffer, value);
    }

    fn run_heartbeat(&mut self, now: Time) {
        self.next_heartbeat = now + HEARTBEAT_PERIOD;
        self.stalls.record_heartbeat(now);
        for (node, count) in &mut self.silent_period_counts {
            if *count == MAX_SILENT_PERIOD_COUNT {
                self.detached_nodes.push(*node);
            }
            *count = count.saturating_add(1);
        }
        let is_isolated = !self.has_live_neighbor();
        for (_, count) in &mut self.foreign_silent_period_counts {
            *count = if is_isolated { count.saturating_add(1) } else { 0 };
        }
        for router in self.routes.start_period(&self.grid) {
            let peer = Endpoint::Router(self.grid.list_routers()[router]);
            let ping = Ping { time: now + self.queues.get_wait(now, peer), is_home_silent: false };
            self.send_value(peer, Kind::Ping, &ping);
            self.queues.set_queue_delay(peer, self.routes.get_queue_delay(router));
        }
    }

    /// Returns whether the last poll found nothing to do. The driver then polls on the next packet.
    /// Otherwise it lets packets accumulate until the deadline, so that no sender pays for a wake-up.
    pub fn is_idle(&self) -> bool {
        self.step_time.is_none()
    }

    /// Offers the frames that [`Router::poll`] has left waiting. A link on which a write costs
    /// nothing takes them, and its reader keeps to the period instead.
    pub fn offer_waiting_frames(&mut self, take: impl FnMut(Endpoint, &mut Vec<u8>)) {
        self.queues.offer_frames(take);
    }

    /// Passes each packet that is due to `write`, and returns the time of the next call.
    pub fn poll(&mut self, now: Time, write: impl FnMut(Endpoint, &mut Vec<u8>)) -> Time {
        if now >= self.next_heartbeat {
            self.run_heartbeat(now);
        }
        self.step_delays = [now.saturating_sub(self.step_time.unwrap_or(now)), self.step_delays[0]];
        self.step_time = (!self.queues.is_empty()).then_some(now + self.queues.periods.step);
        self.queues.write_due(now, write);
        self.step_time.unwrap_or(self.next_heartbeat)
    }
}
