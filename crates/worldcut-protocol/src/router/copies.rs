//! Decides which routed control messages also go over a direct connection.
//!
//! Silence between the leader and a node would cause a rollback, so each sends such copies while it
//! receives nothing from the other through the routers. A route may fail in one direction only, so
//! the leader answers copies with copies, and a node answers the leader's [`Message::CopyRequest`].
//! At a change of leader all nodes are silent
//! at once, and their handshakes and packets would saturate its host. So in a large cluster they
//! take turns.

use std::time::Duration;

use foldhash::HashMap;

use super::cost;
use crate::ids::{NodeId, Role};
use crate::node::Time;
use crate::protocol::Message;
use crate::settings::{FailureSettings, HEARTBEAT_PERIOD, HEARTBEAT_SLACK};
use crate::timeouts::MAX_CONTROL_SILENCE;

/// A node has a turn within this many heartbeats, well before it is banned for not hearing the
/// leader.
const MAX_TURN_COUNT: usize = 30;

#[derive(Clone, Copy, Default)]
struct Peer {
    /// Until when the routers alone suffice.
    routed_until: Time,
    /// Until when its last copy is answered with copies.
    answered_until: Time,
    /// Until when its last [`Message::CopyRequest`] is.
    requested_until: Time,
    /// The highest send time or sequence number of its routed heartbeats.
    heartbeat_order: u64,
}

pub(super) struct Copies {
    id: NodeId,
    /// The peers with which a manager exchanges copies in one heartbeat period.
    max_peer_count: usize,
    node_count: usize,
    max_silence: Duration,
    peers: HashMap<NodeId, Peer>,
}

impl Copies {
    pub(super) fn new(
        id: NodeId,
        core_count: usize,
        node_count: usize,
        failure: &FailureSettings,
    ) -> Self {
        Self {
            id,
            max_peer_count: cost::count_direct_peers(core_count),
            node_count,
            max_silence: MAX_CONTROL_SILENCE.min(failure.get_timeout() / 4),
            peers: HashMap::default(),
        }
    }

    pub(super) fn inherit_peers(&mut self, previous: Self) {
        self.peers = previous.peers;
    }

    /// Returns whether `message` shows that the route from `from` works now. A late duplicate does
    /// not, so between a server and a manager only heartbeats count, which have an order.
    pub(super) fn check_freshness(&mut self, from: NodeId, message: &Message) -> bool {
        let order = match message {
            Message::Directive(directive) => directive.send_time.as_micros() as u64,
            Message::ServerStatus(status) => status.sequence,
            _ => return from.role != Role::Server && self.id.role != Role::Server,
        };
        let peer = self.peers.entry(from).or_default();
        peer.heartbeat_order = peer.heartbeat_order.max(order);
        peer.heartbeat_order == order
    }

    pub(super) fn record_routed_message(&mut self, now: Time, from: NodeId) {
        self.peers.entry(from).or_default().routed_until = now + self.max_silence;
    }

    /// The process of `peer` is a new one.
    pub(super) fn forget_peer(&mut self, peer: NodeId) {
        self.peers.remove(&peer);
    }

    pub(super) fn record_copy(&mut self, now: Time, from: NodeId) {
        self.peers.entry(from).or_default().answered_until = now + self.max_silence / 2;
    }

    /// The request lasts until the manager's next heartbeat, which repeats it.
    pub(super) fn record_request(&mut self, now: Time, from: NodeId) {
        self.peers.entry(from).or_default().requested_until =
            now + HEARTBEAT_PERIOD + HEARTBEAT_SLACK;
    }

    /// Returns a manager's requests for those of `receivers` that are silent on the routed path.
    pub(super) fn build_requests(&self, now: Time, receivers: &[NodeId]) -> Vec<(NodeId, Message)> {
        let silent = receivers.iter().filter(|receiver| {
            self.id.role == Role::Manager
                && receiver.role != Role::Manager
                && self.peers.get(receiver).is_none_or(|peer| peer.routed_until <= now)
        });
        Vec::from_iter(silent.map(|receiver| (*receiver, Message::CopyRequest)))
    }

    /// Leaves those of `receivers` that get copies now, in ascending order.
    pub(super) fn select_receivers(&self, now: Time, receivers: &mut Vec<NodeId>) {
        let get_peer = |id: &NodeId| self.peers.get(id).copied().unwrap_or_default();
        // If both ends answered copies with copies, they would never stop.
        let is_manager = self.id.role == Role::Manager;
        receivers.retain(|receiver| {
            let peer = get_peer(receiver);
            peer.routed_until <= now
                || now < peer.requested_until
                || is_manager && now < peer.answered_until
        });
        receivers.sort_unstable();
        receivers.dedup();
        let silent_count = receivers.len();
        let has_turn = |node: NodeId, peer_count: usize| {
            let period_index = (now.as_millis() / HEARTBEAT_PERIOD.as_millis()) as usize;
            let turn_count = count_turns(peer_count, self.max_peer_count);
            (period_index + node.index as usize).is_multiple_of(turn_count)
        };
        // A node cannot know how many others are silent, unless the manager has made room for it.
        receivers.retain(|receiver| match is_manager {
            true => has_turn(*receiver, silent_count),
            false => {
                let Peer { answered_until, requested_until, .. } = get_peer(receiver);
                now < answered_until.max(requested_until) || has_turn(self.id, self.node_count)
            }
        });
    }
}

/// Returns the heartbeat periods in which each of `peer_count` peers has one turn.
pub(super) fn count_turns(peer_count: usize, max_peer_count: usize) -> usize {
    peer_count.div_ceil(max_peer_count).clamp(1, MAX_TURN_COUNT)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const LEADER: NodeId = NodeId::new(Role::Manager, 0);

    fn select_receivers(copies: &Copies, now: Time, mut receivers: Vec<NodeId>) -> Vec<NodeId> {
        copies.select_receivers(now, &mut receivers);
        receivers
    }

    fn list_servers() -> impl Iterator<Item = NodeId> {
        (0..1_000).map(|index| NodeId::new(Role::Server, index))
    }

    #[test]
    fn a_new_leader_connects_to_a_thousand_servers_in_turns_and_then_only_to_a_silent_one() {
        let mut copies = Copies::new(LEADER, 1, 3_000, &FailureSettings::default());
        let (silent, mut connected) = (NodeId::new(Role::Server, 777), BTreeSet::new());
        for period_index in 0..3 * MAX_TURN_COUNT as u32 {
            let now = HEARTBEAT_PERIOD * period_index;
            let receivers = select_receivers(&copies, now, list_servers().collect());
            assert!(receivers.len() <= 2 * cost::count_direct_peers(1), "{receivers:?}");
            connected.extend(receivers);
            for server in connected.iter().filter(|server| **server != silent) {
                copies.record_routed_message(now, *server);
            }
        }
        assert_eq!(connected.len(), 1_000);
        assert_eq!(
            select_receivers(&copies, Time::from_secs(9), list_servers().collect()),
            [silent]
        );
    }

    #[test]
    fn a_node_of_a_large_cluster_waits_for_its_turn_unless_the_leader_sends_it_copies() {
        let copy_counts =
            [(20, false), (3_000, false), (3_000, true)].map(|(node_count, is_asked)| {
                let id = NodeId::new(Role::Server, 7);
                let mut copies = Copies::new(id, 1, node_count, &FailureSettings::default());
                let counts = (0..60).map(|index| HEARTBEAT_PERIOD * index).map(|now| {
                    if is_asked {
                        copies.record_copy(now, LEADER);
                    }
                    select_receivers(&copies, now, vec![LEADER]).len()
                });
                counts.sum::<usize>()
            });
        assert_eq!(copy_counts, [60, 2, 60]);
    }
}
