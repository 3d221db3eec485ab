//! A node's end of the routers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use smallvec::SmallVec;

use super::authenticator::{Authenticator, Tag, schedule_exchanges};
use super::copies::{Copies, count_turns};
use super::frame::{Header, Kind, Ping, Pong, split_frames};
use super::placements::Placements;
use super::uplink::Uplink;
use super::{Grid, Periods, cost};
use crate::codec::{self, DecodeError};
use crate::defect::{Defect, Defects};
use crate::ids::{Generation, NodeId, Role};
use crate::node::Time;
use crate::protocol::control::BatchCounts;
use crate::protocol::{Lane, Message};
use crate::settings::{HEARTBEAT_PERIOD, HEARTBEAT_SLACK, Settings};
use crate::topology::Topology;

type Receivers = SmallVec<[(NodeId, Tag); 1]>;

/// Decides which of a node's messages go through routers, and frames them.
pub struct Port {
    id: NodeId,
    uplink: Uplink,
    authenticator: Authenticator,
    /// The first entry is for the next heartbeat period.
    exchange_schedule: VecDeque<Vec<NodeId>>,
    pub periods: Periods,
    pub defects: Defects,
    is_mesh_possible: bool,
    is_control_routed: bool,
    copies: Copies,
    placements: Placements,
    queue_delay: Duration,
    /// The current router's [`Pong::unroutable_nodes`].
    unroutable_nodes: Vec<NodeId>,
    /// The only router has stalled repeatedly, and the cluster is small enough to do without it.
    is_router_stalling: bool,
    is_router_dispensable: bool,
    /// Frames for the current router, and the time at which the first was added.
    frames: Vec<u8>,
    first_frame_time: Time,
    /// Reused for the encoding of each control message.
    message_buffer: Vec<u8>,
    next_heartbeat: Time,
}

impl Port {
    /// Returns `None` if node `id` connects directly to its peers.
    pub fn new(
        id: NodeId,
        core_count: usize,
        topology: &Topology,
        settings: &Settings,
        authenticator: Authenticator,
    ) -> Option<Self> {
        let grid = Grid::new(topology, &settings.transport).filter(|_| id.role != Role::Tool)?;
        Some(Self {
            id,
            uplink: Uplink::new(&grid, id),
            authenticator,
            exchange_schedule: schedule_exchanges(id, topology),
            periods: Periods::new(id, core_count, (topology, &grid), &settings.transport),
            defects: Defects::default(),
            is_mesh_possible: cost::is_mesh_possible(topology),
            is_control_routed: settings.transport.relay_control.unwrap_or(true),
            copies: Copies::new(id, core_count, topology.nodes.len(), &settings.failure),
            placements: Placements::default(),
            queue_delay: Duration::ZERO,
            unroutable_nodes: Vec::new(),
            is_router_stalling: false,
            is_router_dispensable: grid.list_routers().len() == 1 && cost::is_mesh_small(topology),
            frames: Vec::new(),
            first_frame_time: Time::ZERO,
            message_buffer: Vec::new(),
            next_heartbeat: Time::ZERO,
        })
    }

    /// Continues the exchanges of `previous`, which was the port for another topology.
    pub fn inherit_peers(&mut self, previous: Self) {
        (self.authenticator, self.placements) = (previous.authenticator, previous.placements);
        self.copies.inherit_peers(previous.copies);
    }

    /// Returns how long one of `silent_count` nodes may wait for its turn to exchange direct copies
    /// with the leader, on any number of cores.
    pub fn compute_max_turn_delay(silent_count: usize) -> Duration {
        HEARTBEAT_PERIOD * (count_turns(silent_count, cost::count_direct_peers(1)) - 1) as u32
    }

    fn is_routing(&self) -> bool {
        self.uplink.has_router() && !self.is_router_stalling || !self.is_mesh_possible
    }

    /// Returns how long messages wait in the node's router. See
    /// [`crate::node::Node::set_transport_delay`].
    pub fn get_queue_delay(&self) -> Duration {
        match self.is_routing() {
            true if self.uplink.is_searching() => HEARTBEAT_PERIOD,
            true => self.queue_delay,
            false => Duration::ZERO,
        }
    }

    /// Queues the `sends` that routers carry, and leaves those that need a direct connection.
    pub fn route_messages(&mut self, now: Time, sends: &mut Vec<(NodeId, Message)>) {
        if self.is_routing() {
            self.take_routed_messages(now, sends);
        }
        sends.splice(..0, self.authenticator.sends.drain(..));
    }

    fn take_routed_messages(&mut self, now: Time, sends: &mut Vec<(NodeId, Message)>) {
        for copies in sends.chunk_by(|(_, a), (_, b)| is_same_announcement(a, b)) {
            let (to, message) = &copies[0];
            match self.select_kind(*to, message) {
                Some(Kind::Control) => self.append_control(now, copies),
                Some(kind) => self.append_value(now, kind, *to, message),
                None => {}
            }
        }
        sends.retain(|(to, message)| self.select_kind(*to, message) != Some(Kind::Message));
        let control = sends.iter().filter(|(to, it)| self.select_kind(*to, it).is_some());
        let mut receivers = Vec::from_iter(control.map(|(to, _)| *to));
        self.copies.select_receivers(now, &mut receivers);
        self.authenticator.request_missing_shares(&receivers);
        if self.defects.contains(Defect::SkipDirectCopies) {
            receivers.clear();
        }
        sends.retain(|(to, message)| {
            self.select_kind(*to, message).is_none() || receivers.binary_search(to).is_ok()
        });
        sends.extend(self.copies.build_requests(now, &receivers));
    }

    fn select_kind(&self, to: NodeId, message: &Message) -> Option<Kind> {
        match message.get_lane() {
            _ if to == self.id || to.role == Role::Tool => None,
            Lane::World if self.unroutable_nodes.binary_search(&to).is_ok() => None,
            Lane::World => Some(Kind::Message),
            _ => (self.is_control_routed && message.is_routed_control()).then_some(Kind::Control),
        }
    }

    /// Queues a server's counts for the markers of its own router.
    pub fn send_counts(&mut self, now: Time, counts: &(Generation, BatchCounts)) {
        // Without markers, servers get their totals from the leader.
        if !self.is_router_stalling {
            self.append_value(now, Kind::Counts, self.uplink.get_home(), counts);
        }
    }

    /// Queues one frame for the `copies` of a control message. It omits receivers without a key,
    /// which get direct copies, since nothing has been accepted from them through the routers.
    fn append_control(&mut self, now: Time, copies: &[(NodeId, Message)]) {
        let mut message = std::mem::take(&mut self.message_buffer);
        message.clear();
        let compressed = self.placements.compress_message(&copies[0].1);
        codec::encode_into(compressed.as_ref().unwrap_or(&copies[0].1), &mut message);
        let digest = blake3::hash(&message);
        let add_tag = |&(to, _): &_| Some((to, self.authenticator.create_tag(to, &digest)?));
        match &Receivers::from_iter(copies.iter().filter_map(add_tag))[..] {
            [] => {}
            [(to, tag)] => self.append_frame(now, Kind::Control, *to, tag, &message),
            all @ [(to, _), ..] => self.append_frame(now, Kind::Multicast, *to, &all, &message),
        }
        self.message_buffer = message;
    }

    fn append_value(&mut self, now: Time, kind: Kind, to: NodeId, value: &impl Serialize) {
        self.append_frame(now, kind, to, value, &[]);
    }

    fn append_frame(
        &mut self,
        now: Time,
        kind: Kind,
        to: NodeId,
        value: &impl Serialize,
        suffix: &[u8],
    ) {
        if self.frames.is_empty() {
            self.first_frame_time = now;
        }
        if kind.is_urgent() {
            self.first_frame_time = Time::ZERO;
        }
        Header::new(kind, self.id, to).append_frame(&mut self.frames, |payload| {
            codec::encode_into(value, payload);
            payload.extend_from_slice(suffix);
        });
    }

    /// Passes each message in the whole frames of `packet` to `deliver`, with its sender.
    /// Only a marker or a message of the world lane is accepted without a valid tag.
    pub fn handle_packet(
        &mut self,
        now: Time,
        packet: &[u8],
        mut deliver: impl FnMut(NodeId, Message),
    ) -> Result<(), DecodeError> {
        for (Header { kind, from, .. }, mut payload) in
            split_frames(packet).filter_map(Header::parse)
        {
            match kind {
                Kind::Message | Kind::Urgent => {
                    let message: Message = codec::decode(payload)?;
                    if message.get_lane() == Lane::World || matches!(message, Message::Marker(_)) {
                        deliver(from, message);
                    }
                }
                Kind::Control | Kind::Multicast => {
                    let tag = match kind {
                        Kind::Control => Some(codec::decode_next(&mut payload)?),
                        _ => codec::decode_next::<Receivers>(&mut payload)?.first().map(|it| it.1),
                    };
                    if tag.is_some_and(|tag| self.authenticator.verify_tag(from, tag, payload)) {
                        let message = codec::decode(payload)?;
                        if self.copies.check_freshness(from, &message) {
                            self.copies.record_routed_message(now, from);
                        }
                        if let Some(message) = self.placements.expand_message(from, message) {
                            deliver(from, message);
                        }
                    }
                }
                Kind::Pong => {
                    self.uplink.handle_pong(from);
                    if from == self.uplink.get_router() {
                        let pong: Pong = codec::decode(payload)?;
                        self.queue_delay = pong.queue_delay;
                        self.is_router_stalling =
                            self.is_router_dispensable && pong.has_repeated_stalls;
                        if self.is_mesh_possible {
                            self.unroutable_nodes = pong.unroutable_nodes;
                        }
                    }
                }
                Kind::Counts | Kind::Marker | Kind::Ping => {}
            }
        }
        Ok(())
    }

    /// Records a message that came over a direct connection.
    pub fn observe_direct_message(&mut self, now: Time, from: NodeId, message: &Message) {
        if let Message::KeyShare(share) = message
            && self.authenticator.handle_share(from, share)
        {
            self.copies.forget_peer(from);
        }
        self.placements.record_message(from, message);
        if message.get_lane() == Lane::World && from.role != Role::Tool {
            self.uplink.handle_bypass();
        }
        if message.is_routed_control() && from.role != Role::Tool {
            self.copies.record_copy(now, from);
        } else if let (Role::Manager, Message::CopyRequest) = (from.role, message) {
            self.copies.record_request(now, from);
        }
    }

    /// Reports that the process of the gateway `router` is not running.
    pub fn handle_refusal(&mut self, now: Time, router: NodeId) {
        if self.uplink.handle_refusal(router) {
            self.append_value(now, Kind::Ping, self.uplink.get_router(), &self.build_ping(now));
        }
    }

    fn build_ping(&self, time: Time) -> Ping {
        Ping { time, is_home_silent: self.uplink.is_home_silent() }
    }

    /// Passes the packets that are due to `write`, with their routers, and returns the latest time
    /// of the next call. While the node `is_busy`, its frames accumulate for one step of its router.
    pub fn poll(
        &mut self,
        now: Time,
        is_busy: bool,
        mut write: impl FnMut(NodeId, &mut Vec<u8>),
    ) -> Time {
        if now >= self.next_heartbeat {
            self.next_heartbeat = now + HEARTBEAT_PERIOD;
            if self.is_control_routed {
                self.authenticator.start_period(&self.exchange_schedule[0]);
                self.exchange_schedule.rotate_left(1);
            }
            if !self.defects.contains(Defect::KeepLostRouter) {
                self.uplink.start_period();
            }
            let (home, router) = (self.uplink.get_home(), self.uplink.get_router());
            let ping = self.build_ping(now);
            self.append_value(now, Kind::Ping, router, &ping);
            if router != home {
                let mut packet = Vec::new();
                Header::new(Kind::Ping, self.id, home).append_value(&mut packet, &ping);
                write(home, &mut packet);
            }
        }
        if !self.frames.is_empty() && (!is_busy || now >= self.first_frame_time + self.periods.step)
        {
            write(self.uplink.get_router(), &mut self.frames);
            self.frames.clear();
        }
        self.next_heartbeat + HEARTBEAT_SLACK
    }
}

fn is_same_announcement(a: &Message, b: &Message) -> bool {
    match (a, b) {
        (Message::Directive(a), Message::Directive(b)) => a == b,
        (Message::Placement(a), Message::Placement(b)) => Arc::ptr_eq(a, b),
        _ => false,
    }
}
