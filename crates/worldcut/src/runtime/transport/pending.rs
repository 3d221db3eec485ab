//! The frames that wait in a relay, and the order in which its peers get them on one host.
//!
//! A write to a server wakes it, with cold caches, and it answers with a packet of its own. That
//! costs several times as much as a write to another relay, which polls anyway. So a relay with
//! many servers and few neighbors runs several cycles per linger, and serves only a share of its
//! servers in each (`journal/transport.md`).

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use worldcut_core::ids::Role;

use super::link::Endpoint;

/// A shorter cycle would spend more time in the relay's own wake-ups than it saves.
const MIN_CYCLE: Duration = Duration::from_millis(4);

/// The halves of a cycle. Between them, the nodes have time to answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// Gateways, and at most this many servers and stores.
    Nodes {
        write_count: usize,
    },
    Relays,
}

/// How a relay divides the linger.
#[derive(Clone, Copy)]
pub struct Cadence {
    pub cycle: Duration,
    linger: Duration,
    server_count: usize,
}

impl Cadence {
    /// Makes the writes to other relays about as many as those to servers.
    pub fn new(linger: Duration, server_count: usize, neighbor_count: usize) -> Self {
        let max_cycle_count = linger.div_duration_f32(MIN_CYCLE) as usize;
        let cycle_count = (server_count / neighbor_count.max(1)).min(max_cycle_count).max(1);
        Self { cycle: linger / cycle_count as u32, linger, server_count }
    }

    /// Returns how many servers get a write, `elapsed` after the last ones did. It depends on the
    /// time, so that a relay whose cycles run late still serves every server once per linger.
    pub fn count_writes(self, elapsed: Duration) -> usize {
        match elapsed.max(self.cycle) {
            elapsed if elapsed >= self.linger => usize::MAX,
            elapsed => {
                (elapsed * self.server_count as u32).div_duration_f32(self.linger).ceil() as usize
            }
        }
    }
}

#[derive(Default)]
pub struct PendingFrames {
    frames: HashMap<Endpoint, Vec<u8>>,
    /// The peers that have frames, longest waiting first.
    peers: VecDeque<Endpoint>,
}

impl PendingFrames {
    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    /// Returns the buffer to which the caller appends frames for `peer`.
    pub fn get_buffer(&mut self, peer: Endpoint) -> &mut Vec<u8> {
        let frames = self.frames.entry(peer).or_default();
        if frames.is_empty() {
            self.peers.push_back(peer);
        }
        frames
    }

    /// Passes the frames that are due in `phase` to `write`, which must empty the buffer.
    pub fn write_due(&mut self, phase: Phase, write: impl FnMut(Endpoint, &mut Vec<u8>)) {
        let mut written_count = 0;
        let is_due = |peer: Endpoint| match (peer, peer.get_node().role, phase) {
            (Endpoint::Relay(_), ..) => phase == Phase::Relays,
            // A snapshot waits for the leader several times.
            (_, Role::Manager, _) => true,
            (.., Phase::Relays) => false,
            (_, Role::Gateway, _) => true,
            (.., Phase::Nodes { write_count }) => {
                written_count += 1;
                written_count <= write_count
            }
        };
        self.write_if(is_due, write);
    }

    /// Like [`Self::write_due`], for the peers that `is_due` selects.
    pub fn write_if(
        &mut self,
        mut is_due: impl FnMut(Endpoint) -> bool,
        mut write: impl FnMut(Endpoint, &mut Vec<u8>),
    ) {
        self.peers.retain(|peer| {
            let is_due = is_due(*peer);
            if is_due {
                write(*peer, self.frames.get_mut(peer).expect("a listed peer has a buffer"));
            }
            !is_due
        });
    }
}

#[cfg(test)]
mod tests {
    use worldcut_core::ids::NodeId;

    use super::*;

    const LINGER: Duration = Duration::from_millis(12);

    #[test]
    fn busy_servers_are_each_served_once_per_linger_and_gateways_in_every_cycle() {
        let cadence = Cadence::new(LINGER, 30, 7);
        let servers = (0..30).map(|index| Endpoint::Node(NodeId::new(Role::Server, index)));
        let gateway = Endpoint::Node(NodeId::new(Role::Gateway, 0));
        let (mut pending, mut write_counts) = (PendingFrames::default(), HashMap::default());
        for _ in 0..10 * LINGER.as_millis() / cadence.cycle.as_millis() {
            servers.clone().chain([gateway]).for_each(|peer| pending.get_buffer(peer).push(0));
            let phase = Phase::Nodes { write_count: cadence.count_writes(cadence.cycle) };
            pending.write_due(phase, |peer, frames| {
                *write_counts.entry(peer).or_insert(0) += 1;
                frames.clear();
            });
        }
        assert_eq!(write_counts.remove(&gateway), Some(30));
        assert_eq!(Vec::from_iter(write_counts.into_values()), [10; 30]);
    }

    #[test]
    fn a_late_cycle_serves_more_servers() {
        let cadence = Cadence::new(LINGER, 30, 7);
        assert_eq!(cadence.count_writes(LINGER / 2), 15);
        assert!(cadence.count_writes(LINGER) >= 30);
    }

    #[test]
    fn a_relay_with_more_neighbors_than_servers_has_one_cycle_per_linger() {
        assert_eq!(Cadence::new(LINGER, 8, 31).cycle, LINGER);
    }
}
