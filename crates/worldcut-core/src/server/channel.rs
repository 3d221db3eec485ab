//! Exactly-once delivery of batches between servers, over a transport that may lose them.
//!
//! Batches are delivered in any order, since the cut does not need FIFO channels. A sealed
//! snapshot proves that every batch of its color has arrived, so while snapshots are frequent they
//! stand in for nearly all explicit acknowledgements.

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
const ACKNOWLEDGEMENT_SCANS: u32 = 3;
const RETRANSMISSION_SCANS: u32 = 6;

type Sends = Vec<(NodeId, Message)>;

#[derive(Default)]
struct Channel {
    /// 0 while the peer is not a member.
    id: u64,
    next_sequence: u64,
    /// The color and bytes of the batches just below `next_sequence`.
    unacknowledged: VecDeque<(Epoch, Bytes)>,
    /// The scans since `unacknowledged` last shrank or was empty.
    silent_scans: u32,
    /// Every batch below this has arrived.
    received_below: u64,
    received_above: BTreeSet<u64>,
    /// The highest color that has arrived and not been acknowledged, and the scans since then.
    owed_acknowledgement: Option<(Epoch, u32)>,
}

impl Channel {
    fn get_first_unacknowledged(&self) -> u64 {
        self.next_sequence - self.unacknowledged.len() as u64
    }

    /// Forgets the oldest `count` batches, and returns their size.
    fn release_batches(&mut self, count: usize) -> usize {
        if count > 0 {
            self.silent_scans = 0;
        }
        self.unacknowledged.drain(..count).map(|(_, batch)| batch.len()).sum()
    }

    fn build_message(&mut self, generation: Generation, payload: Payload) -> Message {
        self.owed_acknowledgement = None;
        let (channel_id, acknowledged) = (self.id, self.received_below);
        Message::Traffic(Traffic { generation, channel_id, acknowledged, payload })
    }

    /// Returns whether batch `sequence` is new.
    fn accept_batch(&mut self, sequence: u64, color: Epoch) -> bool {
        let is_new = sequence == self.received_below
            || sequence > self.received_below && self.received_above.insert(sequence);
        if sequence == self.received_below {
            self.received_below += 1;
            while self.received_above.remove(&self.received_below) {
                self.received_below += 1;
            }
        }
        // A repeat shows that the sender is waiting, whatever has been sealed.
        let color = if is_new { color } else { Epoch::MAX };
        let (highest_color, _) = self.owed_acknowledgement.get_or_insert((color, 0));
        *highest_color = color.max(*highest_color);
        is_new
    }
}

/// A server's channels to all the others, within one generation.
#[derive(Default)]
pub(super) struct Channels {
    generation: Generation,
    /// Indexed by server.
    channels: Vec<Channel>,
    unacknowledged_bytes: usize,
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
                self.unacknowledged_bytes -= channel.release_batches(channel.unacknowledged.len());
                *channel = Channel { id, ..Channel::default() };
            }
        }
    }

    pub fn get_unacknowledged_bytes(&self) -> usize {
        self.unacknowledged_bytes
    }

    pub fn send_batch(&mut self, to: NodeId, color: Epoch, messages: Bytes, sends: &mut Sends) {
        let channel = &mut self.channels[to.index as usize];
        self.unacknowledged_bytes += messages.len();
        channel.unacknowledged.push_back((color, messages.clone()));
        let sequence = channel.next_sequence;
        channel.next_sequence += 1;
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
        let count = traffic.acknowledged.saturating_sub(channel.get_first_unacknowledged());
        self.unacknowledged_bytes -= channel.release_batches(count as usize);
        match traffic.payload {
            Payload::Batch { .. } if !has_capacity => {
                channel.owed_acknowledgement.get_or_insert((Epoch::MAX, 0));
                None
            }
            Payload::Batch { sequence, color, .. } if !channel.accept_batch(sequence, color) => {
                None
            }
            payload => Some(payload),
        }
    }

    /// Sends overdue acknowledgements and retransmissions. Snapshots up to `sealed` are sealed.
    pub fn poll(&mut self, now: Time, sealed: Epoch, sends: &mut Sends) -> Time {
        if now < self.next_scan {
            return self.next_scan;
        }
        for (index, channel) in (0..).zip(&mut self.channels) {
            let peer = NodeId::new(Role::Server, index);
            let arrived_count =
                channel.unacknowledged.partition_point(|(color, _)| *color <= sealed);
            self.unacknowledged_bytes -= channel.release_batches(arrived_count);
            channel.silent_scans += u32::from(!channel.unacknowledged.is_empty());
            if channel.silent_scans > 0 && channel.silent_scans % RETRANSMISSION_SCANS == 0 {
                let batches = channel.unacknowledged.clone();
                for (sequence, (color, messages)) in
                    (channel.get_first_unacknowledged()..).zip(batches)
                {
                    let payload =
                        Payload::Batch { sequence, color, is_retransmission: true, messages };
                    sends.push((peer, channel.build_message(self.generation, payload)));
                }
            }
            match &mut channel.owed_acknowledgement {
                None => {}
                Some((color, _)) if *color <= sealed => channel.owed_acknowledgement = None,
                Some((_, scans)) if *scans + 1 < ACKNOWLEDGEMENT_SCANS => *scans += 1,
                Some(_) => {
                    sends.push((
                        peer,
                        channel.build_message(self.generation, Payload::Acknowledgement),
                    ));
                }
            }
        }
        self.next_scan = now + SCAN_PERIOD;
        self.next_scan
    }

    /// Lists the servers that have acknowledged nothing for `timeout`.
    pub fn list_unreachable(&self, timeout: Duration) -> Vec<NodeId> {
        // A single lost retransmission must not be enough.
        let timeout = timeout.max(SCAN_PERIOD * RETRANSMISSION_SCANS * 3);
        let channels = (0..).zip(&self.channels);
        let silent = channels.filter(|(_, channel)| SCAN_PERIOD * channel.silent_scans > timeout);
        silent.map(|(index, _)| NodeId::new(Role::Server, index)).collect()
    }
}
