//! The frames to and from a router: a little-endian `u32` length, a [`Header`], and a payload.
//!
//! A router forwards over a million frames a second, so the header has a fixed layout and the
//! payload of a message is never decoded on its way.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::queues::Priority;
use crate::codec;
use crate::ids::{NodeId, Role};
use crate::node::Time;

const HEADER_BYTES: usize = 9;
const INDEX_BITS: u32 = 29;
const ROLES: [Role; 4] = [Role::Manager, Role::Server, Role::Store, Role::Gateway];
const KINDS: [Kind; 8] = [
    Kind::Message,
    Kind::Urgent,
    Kind::Control,
    Kind::Multicast,
    Kind::Counts,
    Kind::Marker,
    Kind::Ping,
    Kind::Pong,
];

/// What the payload is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// A message.
    Message,
    /// A message that waits for no linger.
    Urgent,
    /// An authentication tag, and then an urgent message to or from a manager.
    Control,
    /// A list of nodes with their tags, and then a manager's urgent message for each of them.
    Multicast,
    /// A server's generation and batch counts, for its router.
    Counts,
    /// A stage and a marker, for the router of gateway `to`.
    Marker,
    /// The sender's time.
    Ping,
    /// A [`Pong`].
    Pong,
}

impl Kind {
    /// Returns whether a snapshot waits for the last frame of this kind.
    pub(super) fn is_urgent(self) -> bool {
        !matches!(self, Self::Message | Self::Ping | Self::Pong)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Header {
    pub kind: Kind,
    /// How many links between routers the frame has crossed.
    pub hop_count: u8,
    pub from: NodeId,
    pub to: NodeId,
}

/// A router's answer to a ping.
#[derive(Serialize, Deserialize)]
pub(super) struct Pong {
    /// [`Ping::time`], plus the time for which this answer waits for its link's period.
    pub ping_time: Time,
    pub queue_delay: Duration,
    pub has_recent_stall: bool,
    pub has_repeated_stalls: bool,
    /// For another router: the index of each neighbor's gateway that answers, and its round trip
    /// in microseconds.
    pub round_trips_us: Vec<(u32, u32)>,
    /// For another router: the gateway index, in ascending order, of each router that the sender
    /// cannot reach over one link or two.
    pub unreachable: Vec<u32>,
    /// For a node: the nodes to which the sender has no route, in ascending order.
    pub unroutable_nodes: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Ping {
    /// When the sender expects to write it.
    pub time: Time,
    /// The sender is a node that has had no answer from its own router for some time.
    pub is_home_silent: bool,
}

fn pack_node(node: NodeId) -> [u8; 4] {
    ((node.role as u32) << INDEX_BITS | node.index).to_le_bytes()
}

fn unpack_node(bytes: &[u8]) -> Option<NodeId> {
    let packed = u32::from_le_bytes(*bytes.first_chunk()?);
    Some(NodeId::new(*ROLES.get((packed >> INDEX_BITS) as usize)?, packed % (1 << INDEX_BITS)))
}

impl Header {
    pub(super) fn new(kind: Kind, from: NodeId, to: NodeId) -> Self {
        Self { kind, hop_count: 0, from, to }
    }

    pub(super) fn get_priority(self) -> Priority {
        match self.kind {
            Kind::Multicast => Priority::Urgent,
            kind if !kind.is_urgent() => Priority::Normal,
            _ if self.to.role == Role::Manager => Priority::Report,
            _ => Priority::Urgent,
        }
    }

    /// Appends a frame with the payload that `write_payload` appends.
    #[inline]
    pub(super) fn append_frame(
        self,
        buffer: &mut Vec<u8>,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = buffer.len();
        let mut prefix = [0; 4 + HEADER_BYTES];
        prefix[4] = self.hop_count << 4 | self.kind as u8;
        prefix[5..9].copy_from_slice(&pack_node(self.from));
        prefix[9..].copy_from_slice(&pack_node(self.to));
        buffer.extend_from_slice(&prefix);
        write_payload(buffer);
        let length = (buffer.len() - start - 4) as u32;
        buffer[start..start + 4].copy_from_slice(&length.to_le_bytes());
    }

    pub(super) fn append_value(self, buffer: &mut Vec<u8>, value: &impl Serialize) {
        self.append_frame(buffer, |payload| codec::encode_into(value, payload));
    }

    /// Splits a frame, without its length, into its header and payload.
    #[inline]
    pub(super) fn parse(body: &[u8]) -> Option<(Self, &[u8])> {
        let (bytes, payload) = body.split_first_chunk::<HEADER_BYTES>()?;
        let (kind, hop_count) = (*KINDS.get(usize::from(bytes[0] & 15))?, bytes[0] >> 4);
        let (from, to) = (unpack_node(&bytes[1..])?, unpack_node(&bytes[5..])?);
        Some((Self { kind, hop_count, from, to }, payload))
    }
}

/// Returns the node whose message a frame holds, or `None` for a frame that a router has made.
pub fn find_sending_node(body: &[u8]) -> Option<NodeId> {
    let (Header { kind, from, .. }, _) = Header::parse(body)?;
    matches!(kind, Kind::Message | Kind::Urgent | Kind::Control | Kind::Multicast).then_some(from)
}

/// Returns whether `packet` should wake a node that would otherwise read it at the end of its period.
pub fn has_urgent_frame(packet: &[u8]) -> bool {
    let mut frames = split_frames(packet).filter_map(Header::parse);
    frames.any(|(header, _)| matches!(header.get_priority(), Priority::Urgent))
}

/// Lists the frames of `packet`, each without its length.
pub fn split_frames(mut packet: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = packet.split_first_chunk()?;
        let body;
        (body, packet) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some(body)
    })
}
