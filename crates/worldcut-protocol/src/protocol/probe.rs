//! Probes, with which the leader tests a link between two other nodes.
//!
//! A probe carries its whole route, so the nodes on it keep no state and run no timer.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Lane, Message};
use crate::ids::NodeId;
use crate::node::Effects;

/// It fills the smallest TCP segment to which the transport falls back, so a link that drops such
/// segments fails its probes.
static PADDING: [u8; 1_024] = [0; _];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProbePath {
    /// From the server to its peer and back, on this lane.
    Link(Lane),
    /// The same, but through the leader. It shows whether both nodes are quick enough to answer.
    Reference,
    /// To the server and back, without its peer.
    Echo,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub server: NodeId,
    pub peer: NodeId,
    pub path: ProbePath,
    /// On the leader's clock.
    pub send_time: Duration,
    /// The lane of the current hop.
    pub lane: Lane,
    /// The hops after it, in reverse order.
    route: Vec<(NodeId, Lane)>,
    /// [`PADDING`] on the two hops of the tested link, and otherwise empty.
    padding: Bytes,
}

impl Probe {
    /// Returns a probe that starts and ends at `leader`.
    pub fn new(
        leader: NodeId,
        (server, peer): (NodeId, NodeId),
        path: ProbePath,
        send_time: Duration,
    ) -> Self {
        let lane = Lane::Control;
        let mut route = match path {
            ProbePath::Link(link) => {
                vec![(server, lane), (peer, link), (server, link), (leader, lane)]
            }
            ProbePath::Reference => {
                [server, leader, peer, leader, server, leader].map(|node| (node, lane)).into()
            }
            ProbePath::Echo => vec![(server, lane), (leader, lane)],
        };
        route.reverse();
        Self { server, peer, path, send_time, lane, route, padding: Bytes::new() }
    }

    pub fn has_returned(&self) -> bool {
        self.route.is_empty()
    }

    /// Sends the probe to the next node on its route, if there is one.
    pub fn forward<E>(mut self, effects: &mut Effects<E>) {
        if let Some((node, lane)) = self.route.pop() {
            let is_tested =
                matches!(self.path, ProbePath::Link(_)) && matches!(self.route.len(), 1 | 2);
            let padding = Bytes::from_static(if is_tested { &PADDING } else { &[] });
            effects.send(node, Message::Probe(Box::new(Self { lane, padding, ..self })));
        }
    }
}
