//! The frames that wait in a router, and when each peer's are written.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;

use super::{Endpoint, Periods};
use crate::ids::{NodeId, Role};
use crate::node::Time;

struct Queue {
    frames: Vec<u8>,
    period: Duration,
    /// The earliest time of the next write.
    due_time: Time,
}

pub(super) struct Queues {
    pub periods: Periods,
    local_nodes: BTreeSet<NodeId>,
    queues: HashMap<Endpoint, Queue>,
    /// The peers that have frames, longest waiting first.
    waiting_peers: Vec<Endpoint>,
}

impl Queues {
    pub(super) fn new(periods: Periods, local_nodes: BTreeSet<NodeId>) -> Self {
        Self { periods, local_nodes, queues: HashMap::default(), waiting_peers: Vec::new() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting_peers.is_empty()
    }

    /// Returns the buffer to which the caller appends a frame for `peer`.
    #[inline]
    pub(super) fn get_buffer(&mut self, peer: Endpoint, is_urgent: bool) -> &mut Vec<u8> {
        let queue = self.queues.entry(peer).or_insert_with(|| {
            let period = match peer.get_node() {
                node if !self.local_nodes.contains(&node) => self.periods.remote,
                NodeId { role: Role::Server | Role::Store, .. } => self.periods.server,
                _ => self.periods.step,
            };
            Queue { frames: Vec::new(), period, due_time: Time::ZERO }
        });
        if queue.frames.is_empty() {
            self.waiting_peers.push(peer);
        }
        if is_urgent {
            queue.due_time = Time::ZERO;
        }
        &mut queue.frames
    }

    /// Passes each due peer's frames to `write`, and starts its next period.
    pub(super) fn write_due(&mut self, now: Time, mut write: impl FnMut(Endpoint, &mut Vec<u8>)) {
        self.waiting_peers.retain(|peer| {
            let queue = self.queues.get_mut(peer).expect("a waiting peer has a queue");
            let is_due = queue.due_time <= now + self.periods.step / 2;
            if is_due {
                write(*peer, &mut queue.frames);
                queue.frames.clear();
                queue.due_time = now + queue.period;
            }
            !is_due
        });
    }
}
