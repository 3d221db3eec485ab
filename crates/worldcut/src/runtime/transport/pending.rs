//! The frames that wait in a relay, and the order in which its peers get them.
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
const MIN_CYCLE: Duration = Duration::from_millis(2);

/// The halves of a cycle. Between them, the nodes have time to answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Nodes,
    Relays,
}

/// How a relay divides the linger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cadence {
    pub cycle: Duration,
    /// The most servers and stores that get a write in one cycle.
    pub write_count: usize,
}

impl Cadence {
    /// Makes the writes to other relays about 1.5 times as many as those to servers.
    pub fn new(linger: Duration, server_count: usize, neighbor_count: usize) -> Self {
        let max_cycle_count = linger.div_duration_f32(MIN_CYCLE) as usize;
        let cycle_count = (server_count * 3 / (neighbor_count.max(1) * 2)).min(max_cycle_count);
        match cycle_count {
            0 | 1 => Self { cycle: linger, write_count: usize::MAX },
            _ => Self {
                cycle: linger / cycle_count as u32,
                write_count: server_count.div_ceil(cycle_count),
            },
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
    pub fn write_due(
        &mut self,
        phase: Phase,
        cadence: Cadence,
        mut write: impl FnMut(Endpoint, &mut Vec<u8>),
    ) {
        let mut server_writes = 0..cadence.write_count;
        self.peers.retain(|peer| {
            let is_due = match (*peer, peer.get_node().role) {
                (Endpoint::Relay(_), _) => phase == Phase::Relays,
                // A snapshot waits for the leader several times.
                (_, Role::Manager) => true,
                (_, Role::Gateway) => phase == Phase::Nodes,
                _ => phase == Phase::Nodes && server_writes.next().is_some(),
            };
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
            pending.write_due(Phase::Nodes, cadence, |peer, frames| {
                *write_counts.entry(peer).or_insert(0) += 1;
                frames.clear();
            });
        }
        assert_eq!(write_counts.remove(&gateway), Some(60));
        assert_eq!(Vec::from_iter(write_counts.into_values()), [10; 30]);
    }

    #[test]
    fn a_relay_with_more_neighbors_than_servers_has_one_cycle_per_linger() {
        assert_eq!(Cadence::new(LINGER, 8, 31), Cadence { cycle: LINGER, write_count: usize::MAX });
    }
}
