//! A node's end of the routers.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;

use super::frame::{Header, Kind, Pong, split_frames};
use super::uplink::Uplink;
use super::{Grid, Periods, cost};
use crate::codec::{self, DecodeError};
use crate::defect::{Defect, Defects};
use crate::ids::{Generation, NodeId, Role};
use crate::node::Time;
use crate::protocol::control::BatchCounts;
use crate::protocol::{Lane, Message};
use crate::settings::{HEARTBEAT_PERIOD, HEARTBEAT_SLACK, Settings};
use crate::timeouts::MAX_CONTROL_SILENCE;
use crate::topology::Topology;

/// Decides which of a node's messages go through routers, and frames them.
///
/// Silence between the leader and a node would cause a rollback, so each also sends directly once
/// it has not heard the other through the routers for a part of the failure timeout.
pub struct Port {
    id: NodeId,
    uplink: Uplink,
    pub periods: Periods,
    pub defects: Defects,
    is_mesh_possible: bool,
    is_control_routed: bool,
    max_control_silence: Duration,
    /// Until when the routers alone suffice for each peer's control messages.
    routed_until: HashMap<NodeId, Time>,
    /// Until when each node that has sent this manager a direct copy gets such copies too.
    copied_until: HashMap<NodeId, Time>,
    queue_delay: Duration,
    /// Frames for the current router, and the time at which the first was added.
    frames: Vec<u8>,
    first_frame_time: Time,
    next_heartbeat: Time,
}

impl Port {
    /// Returns `None` if node `id` connects directly to its peers.
    pub fn new(
        id: NodeId,
        core_count: usize,
        topology: &Topology,
        settings: &Settings,
    ) -> Option<Self> {
        let grid = Grid::new(topology, &settings.transport).filter(|_| id.role != Role::Tool)?;
        Some(Self {
            id,
            uplink: Uplink::new(&grid, id),
            periods: Periods::new(id, core_count, (topology, &grid), &settings.transport),
            defects: Defects::default(),
            is_mesh_possible: cost::is_mesh_possible(topology),
            is_control_routed: settings.transport.relay_control.unwrap_or(true),
            max_control_silence: MAX_CONTROL_SILENCE.min(settings.failure.get_timeout() / 4),
            routed_until: HashMap::default(),
            copied_until: HashMap::default(),
            queue_delay: Duration::ZERO,
            frames: Vec::new(),
            first_frame_time: Time::ZERO,
            next_heartbeat: Time::ZERO,
        })
    }

    fn is_routing(&self) -> bool {
        self.uplink.has_router() || !self.is_mesh_possible
    }

    /// Returns how long messages wait in the node's router. See [`crate::node::Node::set_transport_delay`].
    pub fn get_queue_delay(&self) -> Duration {
        match self.is_routing() {
            true if self.uplink.is_searching() => HEARTBEAT_PERIOD,
            true => self.queue_delay,
            false => Duration::ZERO,
        }
    }

    /// Queues the `sends` that routers carry, and leaves those that need a direct connection.
    pub fn route_messages(&mut self, now: Time, sends: &mut Vec<(NodeId, Message)>) {
        if !self.is_routing() {
            return;
        }
        for copies in sends.chunk_by(|(_, a), (_, b)| is_same_announcement(a, b)) {
            let (to, message) = &copies[0];
            match self.select_kind(*to, message) {
                Some(_) if copies.len() > 1 => {
                    let receivers = Vec::from_iter(copies.iter().map(|(to, _)| to));
                    self.append_value(now, Kind::Multicast, *to, &(receivers, message));
                }
                Some(kind) => self.append_value(now, kind, *to, message),
                None => {}
            }
        }
        sends.retain(|(to, message)| match self.select_kind(*to, message) {
            Some(Kind::Message) => false,
            Some(_) if self.defects.contains(Defect::SkipDirectCopies) => false,
            Some(_) => self.needs_direct_copy(now, *to),
            None => true,
        });
    }

    fn select_kind(&self, to: NodeId, message: &Message) -> Option<Kind> {
        match message.get_lane() {
            _ if to == self.id || to.role == Role::Tool => None,
            Lane::World => Some(Kind::Message),
            _ => (self.is_control_routed && message.is_routed_control()).then_some(Kind::Urgent),
        }
    }

    fn needs_direct_copy(&self, now: Time, peer: NodeId) -> bool {
        self.routed_until.get(&peer).is_none_or(|time| *time <= now)
            || self.copied_until.get(&peer).is_some_and(|time| now < *time)
    }

    /// Queues a server's counts for the markers of its own router.
    pub fn send_counts(&mut self, now: Time, counts: &(Generation, BatchCounts)) {
        self.append_value(now, Kind::Counts, self.uplink.get_home(), counts);
    }

    fn append_value(&mut self, now: Time, kind: Kind, to: NodeId, value: &impl serde::Serialize) {
        if self.frames.is_empty() {
            self.first_frame_time = now;
        }
        if kind.is_urgent() {
            self.first_frame_time = Time::ZERO;
        }
        Header::new(kind, self.id, to).append_value(&mut self.frames, value);
    }

    /// Passes each message in the whole frames of `packet` to `deliver`, with its sender.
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
                Kind::Message => deliver(from, codec::decode(payload)?),
                Kind::Urgent | Kind::Multicast => {
                    if kind == Kind::Multicast {
                        codec::decode_next::<codec::Skipped<NodeId>>(&mut payload)?;
                    }
                    self.routed_until.insert(from, now + self.max_control_silence);
                    deliver(from, codec::decode(payload)?);
                }
                Kind::Pong => {
                    self.uplink.handle_pong(from);
                    if from == self.uplink.get_router() {
                        self.queue_delay = codec::decode::<Pong>(payload)?.queue_delay;
                    }
                }
                Kind::Counts | Kind::Marker | Kind::Ping => {}
            }
        }
        Ok(())
    }

    /// Records a message that came over a direct connection.
    pub fn observe_direct_message(&mut self, now: Time, from: NodeId, message: &Message) {
        // If both ends answered copies with copies, they would never stop.
        if self.id.role == Role::Manager && message.is_routed_control() {
            self.copied_until.insert(from, now + self.max_control_silence / 2);
        }
    }

    /// Reports that the process of the gateway `router` is not running.
    pub fn handle_refusal(&mut self, now: Time, router: NodeId) {
        if self.uplink.handle_refusal(router) {
            self.append_value(now, Kind::Ping, self.uplink.get_router(), &now);
        }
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
            if !self.defects.contains(Defect::KeepLostRouter) {
                self.uplink.start_period();
            }
            let (home, router) = (self.uplink.get_home(), self.uplink.get_router());
            self.append_value(now, Kind::Ping, router, &now);
            if router != home {
                let mut packet = Vec::new();
                Header::new(Kind::Ping, self.id, home).append_value(&mut packet, &now);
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
