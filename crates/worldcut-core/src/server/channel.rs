//! Exactly-once delivery of batches between servers, over a transport that may lose them.
//!
//! Batches are delivered in any order, since the cut does not need FIFO channels. A sealed
//! snapshot proves that every batch of its color has arrived, so while snapshots are frequent they
//! stand in for nearly all explicit acknowledgements.
//!
//! In a large cluster a batch has one or two messages, and each is for another peer. All peers
//! therefore share one retransmission queue, and the state of a peer is one cache line.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use crate::ids::{Epoch, Generation, NodeId, Role};
use crate::node::Time;
use crate::placement::Placement;
use crate::protocol::Message;
use crate::protocol::traffic::{Payload, Traffic};

/// Timers count scans, not time, so that a server that was paused blames no peer.
const SCAN_PERIOD: Duration = Duration::from_millis(50);
const ACKNOWLEDGEMENT_SCANS: u64 = 4;
const RETRANSMISSION_SCANS: u64 = 7;

type Sends = Vec<(NodeId, Message)>;

#[derive(Default)]
struct Channel {
    /// 0 while the peer is not a member.
    id: u64,
    next_sequence: u64,
    /// The peer has every batch below this, and said so at this scan.
    acknowledged_below: u64,
    acknowledged_scan: u64,
    /// Every batch below this has arrived.
    received_below: u64,
    /// The highest color that has arrived and not been acknowledged, or 0, and the scan at which
    /// the first such batch arrived.
    owed_color: Epoch,
    owed_scan: u64,
}

impl Channel {
    fn build_message(&mut self, generation: Generation, payload: Payload) -> Message {
        self.owed_color = 0;
        let (channel_id, acknowledged) = (self.id, self.received_below);
        Message::Traffic(Traffic { generation, channel_id, acknowledged, payload })
    }

    fn owe_acknowledgement(&mut self, color: Epoch, scan: u64) {
        if self.owed_color == 0 {
            self.owed_scan = scan;
        }
        self.owed_color = self.owed_color.max(color);
    }
}

struct SentBatch {
    peer: u32,
    sequence: u64,
    color: Epoch,
    scan: u64,
    messages: Bytes,
}

/// A server's channels to all the others, within one generation.
#[derive(Default)]
pub(super) struct Channels {
    generation: Generation,
    /// Indexed by server.
    channels: Vec<Channel>,
    /// The peer and sequence number of each batch that has arrived ahead of an earlier one.
    received_early: BTreeSet<(u32, u64)>,
    /// The batches that may not have arrived, oldest first.
    sent: VecDeque<SentBatch>,
    sent_bytes: usize,
    scan: u64,
    next_scan: Time,
}

impl Channels {
    /// Opens a channel to each new member, and discards those to servers that left or restarted.
    pub fn update_members(&mut self, own_id: NodeId, placement: &Placement) {
        self.generation = placement.generation;
        let own_version = placement.members[&own_id].joined_version;
        let last_index = placement.members.keys().next_back().map_or(0, |server| server.index);
        let channel_count = self.channels.len().max(last_index as usize + 1);
        self.channels.resize_with(channel_count, Channel::default);
        for (index, channel) in (0..).zip(&mut self.channels) {
            let member = placement.members.get(&NodeId::new(Role::Server, index));
            let id = member.map_or(0, |member| member.joined_version.max(own_version));
            if channel.id != id {
                *channel = Channel { id, ..Channel::default() };
                self.received_early.retain(|(peer, _)| *peer != index);
                self.sent.retain(|batch| batch.peer != index);
            }
        }
    }

    /// Returns the size of the batches that were unacknowledged at the last scan, or sent since.
    pub fn get_unacknowledged_bytes(&self) -> usize {
        self.sent_bytes
    }

    pub fn send_batch(&mut self, to: NodeId, color: Epoch, messages: Bytes, sends: &mut Sends) {
        let channel = &mut self.channels[to.index as usize];
        let (peer, sequence, scan) = (to.index, channel.next_sequence, self.scan);
        channel.next_sequence += 1;
        self.sent_bytes += messages.len();
        self.sent.push_back(SentBatch { peer, sequence, color, scan, messages: messages.clone() });
        let payload = Payload::Batch { sequence, color, is_retransmission: false, messages };
        sends.push((to, channel.build_message(self.generation, payload)));
    }

    /// Sends `bytes` once, with no guarantee that they arrive.
    pub fn send_unsaved(&mut self, to: NodeId, color: Epoch, bytes: Bytes, sends: &mut Sends) {
        let payload = Payload::Unsaved { color, bytes };
        sends.push((to, self.channels[to.index as usize].build_message(self.generation, payload)));
    }

    /// Returns the payload, unless it is a repeat or belongs to another generation or channel.
    /// Without `has_capacity` it refuses a batch, which then counts against its sender's limit.
    pub fn receive(
        &mut self,
        from: NodeId,
        traffic: Traffic,
        has_capacity: bool,
    ) -> Option<Payload> {
        let channel = self.channels.get_mut(from.index as usize)?;
        if (traffic.generation, traffic.channel_id) != (self.generation, channel.id) {
            return None;
        }
        if traffic.acknowledged > channel.acknowledged_below {
            (channel.acknowledged_below, channel.acknowledged_scan) =
                (traffic.acknowledged, self.scan);
        }
        let Payload::Batch { sequence, color, .. } = traffic.payload else {
            return Some(traffic.payload);
        };
        let is_next = has_capacity && sequence == channel.received_below;
        if is_next {
            channel.received_below += 1;
            while self.received_early.remove(&(from.index, channel.received_below)) {
                channel.received_below += 1;
            }
        }
        let is_accepted = is_next
            || has_capacity
                && sequence > channel.received_below
                && self.received_early.insert((from.index, sequence));
        // After a repeat or a refusal the sender is waiting, whatever has been sealed.
        channel.owe_acknowledgement(if is_accepted { color } else { Epoch::MAX }, self.scan);
        is_accepted.then_some(traffic.payload)
    }

    /// Sends overdue acknowledgements and retransmissions. Snapshots up to `sealed` are sealed.
    pub fn poll(&mut self, now: Time, sealed: Epoch, sends: &mut Sends) -> Time {
        if now < self.next_scan {
            return self.next_scan;
        }
        self.scan += 1;
        self.sent.retain(|batch| {
            batch.color > sealed
                && batch.sequence >= self.channels[batch.peer as usize].acknowledged_below
        });
        self.sent_bytes = self.sent.iter().map(|batch| batch.messages.len()).sum();
        for batch in &self.sent {
            let silent_scans = self.count_silent_scans(batch);
            if silent_scans.is_multiple_of(RETRANSMISSION_SCANS) {
                let (sequence, color, messages) =
                    (batch.sequence, batch.color, batch.messages.clone());
                let payload = Payload::Batch { sequence, color, is_retransmission: true, messages };
                let message =
                    self.channels[batch.peer as usize].build_message(self.generation, payload);
                sends.push((NodeId::new(Role::Server, batch.peer), message));
            }
        }
        for (index, channel) in (0..).zip(&mut self.channels) {
            if channel.owed_color <= sealed {
                channel.owed_color = 0;
            } else if self.scan >= channel.owed_scan + ACKNOWLEDGEMENT_SCANS {
                let message = channel.build_message(self.generation, Payload::Acknowledgement);
                sends.push((NodeId::new(Role::Server, index), message));
            }
        }
        self.next_scan = now + SCAN_PERIOD;
        self.next_scan
    }

    /// Lists the servers that have acknowledged nothing for `timeout`.
    pub fn list_unreachable(&self, timeout: Duration) -> Vec<NodeId> {
        // A single lost retransmission must not be enough.
        let limit = (timeout.div_duration_f64(SCAN_PERIOD) as u64).max(3 * RETRANSMISSION_SCANS);
        let old = self.sent.iter().take_while(|batch| self.scan - batch.scan > limit);
        let silent = old.filter(|batch| self.count_silent_scans(batch) > limit);
        let peers: BTreeSet<_> = silent.map(|batch| batch.peer).collect();
        peers.into_iter().map(|index| NodeId::new(Role::Server, index)).collect()
    }

    /// Returns the scans since `batch` was sent, or since its peer last acknowledged an earlier one.
    fn count_silent_scans(&self, batch: &SentBatch) -> u64 {
        self.scan - batch.scan.max(self.channels[batch.peer as usize].acknowledged_scan)
    }
}
