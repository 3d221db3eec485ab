//! The frames that wait in a router, and when each peer's are written.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;

use super::{Endpoint, Periods};
use crate::ids::NodeId;
use crate::node::Time;

/// A report waits for this fraction of a long linger.
const REPORT_LINGER_DIVISOR: u32 = 4;
const MIN_REPORT_PERIOD: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub(super) enum Priority {
    Normal,
    /// For a manager. A router has one link toward the leader, which can afford a short period. But
    /// a packet for each report would saturate the leader's host, on which all those links converge.
    Report,
    Urgent,
}

struct Queue {
    frames: Vec<u8>,
    period: Duration,
    /// The earliest time of the next write.
    due_time: Time,
    write_time: Time,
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
    pub(super) fn get_buffer(&mut self, peer: Endpoint, priority: Priority) -> &mut Vec<u8> {
        let queue = self.queues.entry(peer).or_insert_with(|| {
            let period = match peer.get_node() {
                node if !self.local_nodes.contains(&node) => self.periods.remote,
                node => self.periods.get_local_period(node.role),
            };
            Queue { frames: Vec::new(), period, due_time: Time::ZERO, write_time: Time::ZERO }
        });
        if queue.frames.is_empty() {
            self.waiting_peers.push(peer);
        }
        match priority {
            Priority::Normal => {}
            Priority::Report => {
                let period = MIN_REPORT_PERIOD.max(queue.period / REPORT_LINGER_DIVISOR);
                queue.due_time = queue.due_time.min(queue.write_time + period);
            }
            Priority::Urgent => queue.due_time = Time::ZERO,
        }
        &mut queue.frames
    }

    /// Returns how long a frame for `peer` waits, unless an urgent one follows it.
    pub(super) fn get_wait(&self, now: Time, peer: Endpoint) -> Duration {
        self.queues.get(&peer).map_or(Duration::ZERO, |queue| queue.due_time.saturating_sub(now))
    }

    /// Adapts the period of the link to `peer` to the `delay` of the packets on it.
    pub(super) fn set_queue_delay(&mut self, peer: Endpoint, delay: Duration) {
        if let Some(queue) = self.queues.get_mut(&peer)
            && !self.local_nodes.contains(&peer.get_node())
        {
            queue.period = self.periods.compute_linger(delay);
        }
    }

    /// Passes each waiting peer's frames to `take`, which removes all of them or none.
    pub(super) fn offer_frames(&mut self, mut take: impl FnMut(Endpoint, &mut Vec<u8>)) {
        self.waiting_peers.retain(|peer| {
            let queue = self.queues.get_mut(peer).expect("a waiting peer has a queue");
            take(*peer, &mut queue.frames);
            !queue.frames.is_empty()
        });
    }

    /// Passes each due peer's frames to `write`, and starts its next period.
    pub(super) fn write_due(&mut self, now: Time, mut write: impl FnMut(Endpoint, &mut Vec<u8>)) {
        self.waiting_peers.retain(|peer| {
            let queue = self.queues.get_mut(peer).expect("a waiting peer has a queue");
            let is_due = queue.due_time <= now + self.periods.step / 2;
            if is_due {
                write(*peer, &mut queue.frames);
                queue.frames.clear();
                (queue.write_time, queue.due_time) = (now, now + queue.period);
            }
            !is_due
        });
    }
}
