//! Exactly-once delivery of batches between servers, over a transport that may lose them.
//!
//! Batches are delivered in any order, since the cut does not need FIFO channels. A sealed
//! snapshot proves that every batch of its color has arrived, so while snapshots are frequent they
//! stand in for nearly all explicit acknowledgements.
//!
//! In a large cluster a batch has one or two messages, and each is for another peer. All peers
//! therefore share one retransmission queue, and the state of a peer is one cache line. The batches
//! of an unreachable peer leave that queue, so a scan takes no longer as an outage goes on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::traffic::{Batch, Flow, Payload, Pressure, Traffic};
use worldcut_protocol::timeouts::{
    ACKNOWLEDGEMENT_SCANS, MIN_PEER_TIMEOUT, RETRANSMISSION_SCANS, SCAN_PERIOD,
};

/// A congested server says so on every scan, and its peers forget it after this many.
const CONGESTION_SCANS: u64 = 3;
/// A congested peer is more likely behind than missing a batch, and each copy slows it further.
const CONGESTION_BACKOFF: u64 = 2;
/// The same for this server's transport, which would have to carry a copy of every batch.
const TRANSPORT_BACKOFF: u64 = 4;
/// A request for missing batches covers this many sequence numbers at most.
const MAX_MISSING_SPAN: u64 = 64;
/// Only this many batches, the oldest, are repeated to an unreachable peer.
const MAX_PROBE_COUNT: usize = 64;
/// One scan repeats about this many batches to the peers that are reachable again.
const MAX_REPLAY_COUNT: usize = 4_096;

type Sends = Vec<(NodeId, Message)>;

#[derive(Default)]
struct Channel {
    /// 0 for this server itself, and while the peer is not a member.
    id: u64,
    next_sequence: u64,
    /// The peer has every batch below this, and said so at this scan.
    acknowledged_below: u64,
    acknowledged_scan: u64,
    /// Every batch below this has arrived.
    received_below: u64,
    /// The highest color that has arrived and not been acknowledged, or 0, and the scan at which
    /// the first such batch arrived.
    unacknowledged_color: Epoch,
    unacknowledged_scan: u64,
    /// The peer is in [`Channels::recent_senders`].
    is_recent_sender: bool,
}

struct SentBatch {
    peer: u32,
    sequence: u64,
    color: Epoch,
    scan: u64,
    messages: Batch,
}

impl SentBatch {
    /// Returns the peer and the payload of a retransmission.
    fn to_copy(&self) -> (u32, Payload) {
        let (sequence, color, messages) = (self.sequence, self.color, self.messages.clone());
        (self.peer, Payload::Batch { sequence, color, is_retransmission: true, messages })
    }
}

/// The unacknowledged batches for a peer that is or was unreachable.
#[derive(Default)]
struct Backlog {
    /// By sequence number.
    batches: BTreeMap<u64, SentBatch>,
    byte_count: usize,
}

impl Backlog {
    fn add_batch(&mut self, batch: SentBatch) {
        self.byte_count += batch.messages.len();
        self.batches.insert(batch.sequence, batch);
    }

    fn pop_first_if(&mut self, predicate: impl FnOnce(&SentBatch) -> bool) -> Option<SentBatch> {
        let batch = self.batches.first_entry().filter(|entry| predicate(entry.get()))?.remove();
        self.byte_count -= batch.messages.len();
        Some(batch)
    }
}

/// A server's channels to all the others, within one generation.
#[derive(Default)]
pub(super) struct Channels {
    generation: Generation,
    /// Indexed by server.
    channels: Vec<Channel>,
    /// The peer and sequence number of each batch that has arrived ahead of an earlier one.
    received_early: BTreeSet<(u32, u64)>,
    /// The peers that may await an acknowledgement, and those that have sent a batch since this
    /// server came under pressure. A scan visits no others.
    recent_senders: Vec<u32>,
    /// The batches that may not have arrived, unless they are in a backlog.
    sent: Vec<SentBatch>,
    backlogs: BTreeMap<u32, Backlog>,
    /// The size of both.
    sent_bytes: usize,
    /// The peer and sequence number of each batch that has been reported missing since the last poll.
    missing: BTreeSet<(u32, u64)>,
    /// The pressure of this server's inbox, which every packet reports.
    pub pressure: Pressure,
    /// [`Traffic::busy_percent`] of this server, and the last one of each server, by its index.
    pub busy_percent: u8,
    pub peer_busy_percents: Vec<u8>,
    /// The pressure that peers have reported, and the scan of each report.
    congested: BTreeMap<NodeId, (Pressure, u64)>,
    /// The same for single flows: this server's, which every scan reports, and those of its peers.
    pub flow_pressures: Vec<(Flow, Pressure)>,
    congested_flows: BTreeMap<Flow, (Pressure, u64)>,
    /// See [`worldcut_protocol::protocol::control::Directive::min_interval_ms`].
    pub min_interval: Duration,
    pub is_transport_congested: bool,
    /// This server has handed off its last shard, so no later batch will reveal a lost one.
    pub has_stopped_sending: bool,
    pub failure_timeout: Duration,
    /// The periods of the last scans, as many as make up the time after which a peer is unreachable.
    scan_periods: VecDeque<Duration>,
    scan: u64,
    next_scan: Time,
}

impl Channels {
    /// Opens a channel to each new member, and discards those to servers that left or restarted.
    pub(super) fn update_members(&mut self, own_id: NodeId, placement: &Placement) {
        self.generation = placement.generation;
        let own_version = placement.members[&own_id].joined_version;
        let last_index = placement.members.keys().next_back().map_or(0, |server| server.index);
        let channel_count = self.channels.len().max(last_index as usize + 1);
        self.channels.resize_with(channel_count, Channel::default);
        self.peer_busy_percents.resize(channel_count, 0);
        for (index, channel) in (0..).zip(&mut self.channels) {
            let member = placement.members.get(&NodeId::new(Role::Server, index));
            let member = member.filter(|_| index != own_id.index);
            let id = member.map_or(0, |member| member.joined_version.max(own_version));
            if channel.id != id {
                *channel = Channel { id, ..Channel::default() };
                self.received_early.retain(|(peer, _)| *peer != index);
                self.sent.retain(|batch| batch.peer != index);
                self.backlogs.remove(&index);
                self.recent_senders.retain(|peer| *peer != index);
            }
        }
    }

    /// Returns the size of the batches that were unacknowledged at the last scan, or sent since.
    pub(super) fn get_unacknowledged_bytes(&self) -> usize {
        self.sent_bytes
    }

    #[cfg(test)]
    pub(super) fn set_unacknowledged_bytes(&mut self, byte_count: usize) {
        self.sent_bytes = byte_count;
    }

    /// Lists the peers that have lately reported pressure.
    pub(super) fn list_congested(&self) -> impl Iterator<Item = (NodeId, Pressure)> {
        self.congested.iter().map(|(peer, (pressure, _))| (*peer, *pressure))
    }

    /// Lists the flows that peers have lately reported, and this server's own.
    pub(super) fn list_congested_flows(&self) -> impl Iterator<Item = (Flow, Pressure)> {
        let reported = self.congested_flows.iter().map(|(flow, (pressure, _))| (*flow, *pressure));
        reported.chain(self.flow_pressures.iter().copied())
    }

    pub(super) fn prefetch_channels(&self) {
        crate::world::prefetch_value(&self.channels[..]);
    }

    pub(super) fn send_batch(
        &mut self,
        to: NodeId,
        color: Epoch,
        messages: Batch,
        sends: &mut Sends,
    ) {
        let channel = &mut self.channels[to.index as usize];
        let (peer, sequence, scan) = (to.index, channel.next_sequence, self.scan);
        channel.next_sequence += 1;
        self.sent_bytes += messages.len();
        self.sent.push(SentBatch { peer, sequence, color, scan, messages: messages.clone() });
        self.send_payload(
            peer,
            Payload::Batch { sequence, color, is_retransmission: false, messages },
            sends,
        );
    }

    /// Sends `bytes` once, with no guarantee that they arrive.
    pub(super) fn send_unsaved(
        &mut self,
        to: NodeId,
        color: Epoch,
        bytes: Bytes,
        sends: &mut Sends,
    ) {
        self.send_payload(to.index, Payload::Unsaved { color, bytes }, sends);
    }

    fn send_payload(&mut self, peer: u32, payload: Payload, sends: &mut Sends) {
        let channel = &mut self.channels[peer as usize];
        channel.unacknowledged_color = 0;
        let (channel_id, acknowledged) = (channel.id, channel.received_below);
        let Self { generation, pressure, busy_percent, .. } = *self;
        let traffic =
            Traffic { generation, channel_id, acknowledged, pressure, busy_percent, payload };
        sends.push((NodeId::new(Role::Server, peer), Message::Traffic(traffic)));
    }

    /// Returns the payload, unless it is a repeat or belongs to another generation or channel.
    pub(super) fn receive(&mut self, from: NodeId, traffic: Traffic) -> Option<Payload> {
        let channel = self.channels.get_mut(from.index as usize)?;
        if (traffic.generation, traffic.channel_id) != (self.generation, channel.id) {
            return None;
        }
        if let Some(busy_percent) = self.peer_busy_percents.get_mut(from.index as usize) {
            *busy_percent = traffic.busy_percent;
        }
        match traffic.pressure {
            Pressure::Normal => self.congested.remove(&from),
            pressure => self.congested.insert(from, (pressure, self.scan)),
        };
        if let Payload::FlowPressures(pressures) = &traffic.payload {
            let reports = pressures.iter().map(|(flow, pressure)| (*flow, (*pressure, self.scan)));
            self.congested_flows.extend(reports);
        }
        if let Payload::Missing(sequences) = &traffic.payload {
            self.missing.extend(sequences.iter().map(|sequence| (from.index, *sequence)));
        }
        if traffic.acknowledged > channel.acknowledged_below {
            (channel.acknowledged_below, channel.acknowledged_scan) =
                (traffic.acknowledged, self.scan);
        }
        let Payload::Batch { sequence, color, .. } = traffic.payload else {
            return Some(traffic.payload);
        };
        let is_new = sequence == channel.received_below
            || sequence > channel.received_below
                && self.received_early.insert((from.index, sequence));
        if sequence == channel.received_below {
            channel.received_below += 1;
            while self.received_early.remove(&(from.index, channel.received_below)) {
                channel.received_below += 1;
            }
        }
        if !std::mem::replace(&mut channel.is_recent_sender, true) {
            self.recent_senders.push(from.index);
        }
        if channel.unacknowledged_color == 0 {
            channel.unacknowledged_scan = self.scan;
        }
        // A repeat shows that the sender is waiting, whatever has been sealed.
        channel.unacknowledged_color =
            if is_new { channel.unacknowledged_color.max(color) } else { Epoch::MAX };
        is_new.then_some(traffic.payload)
    }

    /// Sends overdue acknowledgements and retransmissions. Snapshots up to `sealed` are sealed.
    pub(super) fn poll(&mut self, now: Time, sealed: Epoch, sends: &mut Sends) -> Time {
        if now >= self.next_scan {
            let period = self.choose_scan_period();
            // Slow handlers leave few scans within the time that a peer waits.
            let is_late = now - self.next_scan > self.failure_timeout.max(MIN_PEER_TIMEOUT) / 8;
            self.next_scan = (self.next_scan + period).max(now + period / 2);
            self.scan += 1;
            self.congested.retain(|_, (_, scan)| self.scan <= *scan + CONGESTION_SCANS);
            self.congested_flows.retain(|_, (_, scan)| self.scan <= *scan + CONGESTION_SCANS);
            self.retransmit_batches(sealed, sends);
            self.report_missing_batches(sends);
            self.send_acknowledgements(sealed, is_late, sends);
        }
        let missing = std::mem::take(&mut self.missing);
        if !missing.is_empty() && !self.is_transport_congested {
            let recent = self.sent.iter().filter(|it| missing.contains(&(it.peer, it.sequence)));
            let find_old = |(peer, sequence): &_| self.backlogs.get(peer)?.batches.get(sequence);
            let copies = missing.iter().filter_map(find_old).chain(recent).map(SentBatch::to_copy);
            self.send_copies(copies.collect(), sends);
        }
        // A running server wakes for its tick before this, so a scan needs no wake-up of its own.
        self.next_scan + SCAN_PERIOD
    }

    /// A batch is sealed within two intervals. In a saturated cluster that must still come before
    /// the timers, or acknowledgements and retransmissions would add to the load.
    fn choose_scan_period(&mut self) -> Duration {
        let timeout = self.failure_timeout.max(MIN_PEER_TIMEOUT);
        let max_period = timeout / (RETRANSMISSION_SCANS + ACKNOWLEDGEMENT_SCANS) as u32;
        let period = (self.min_interval * 2 / 3).clamp(SCAN_PERIOD, max_period);
        self.scan_periods.push_back(period);
        while self.scan_periods.iter().skip(1).sum::<Duration>() >= timeout {
            self.scan_periods.pop_front();
        }
        period
    }

    fn retransmit_batches(&mut self, sealed: Epoch, sends: &mut Sends) {
        let (mut sent, mut backlogs) =
            (std::mem::take(&mut self.sent), std::mem::take(&mut self.backlogs));
        let has_arrived = |batch: &SentBatch| {
            batch.color <= sealed
                || batch.sequence < self.channels[batch.peer as usize].acknowledged_below
        };
        sent.retain(|batch| !has_arrived(batch));
        let overdue = sent.iter().filter(|batch| self.is_overdue(batch));
        let mut unreachable = BTreeSet::from_iter(overdue.map(|batch| batch.peer));
        for (peer, backlog) in &mut backlogs {
            while backlog.pop_first_if(has_arrived).is_some() {}
            unreachable.extend(self.has_overdue_batch(backlog).then_some(*peer));
        }
        for batch in sent.extract_if(.., |batch| unreachable.contains(&batch.peer)) {
            backlogs.entry(batch.peer).or_default().add_batch(batch);
        }
        let (mut copies, recent_count) = (Vec::new(), sent.len());
        let replay_count = MAX_REPLAY_COUNT.div_ceil(backlogs.len().max(1));
        backlogs.retain(|peer, backlog| {
            if unreachable.contains(peer) {
                let probes = backlog.batches.values().take(MAX_PROBE_COUNT);
                copies.extend(probes.filter(|it| self.is_copy_due(it)).map(SentBatch::to_copy));
            } else {
                sent.extend(
                    std::iter::from_fn(|| backlog.pop_first_if(|_| true)).take(replay_count),
                );
            }
            !backlog.batches.is_empty()
        });
        for (index, batch) in sent.iter().enumerate() {
            if index >= recent_count && !self.is_transport_congested || self.is_copy_due(batch) {
                copies.push(batch.to_copy());
            }
        }
        self.sent_bytes = sent.iter().map(|batch| batch.messages.len()).sum::<usize>()
            + backlogs.values().map(|backlog| backlog.byte_count).sum::<usize>();
        (self.sent, self.backlogs) = (sent, backlogs);
        self.send_copies(copies, sends);
    }

    fn is_copy_due(&self, batch: &SentBatch) -> bool {
        let is_congested = self.congested.contains_key(&NodeId::new(Role::Server, batch.peer));
        let backoff = match (self.is_transport_congested, is_congested) {
            (true, _) => TRANSPORT_BACKOFF,
            (false, true) => CONGESTION_BACKOFF,
            (false, false) => 1,
        };
        let scan_count = if self.has_stopped_sending { 1 } else { RETRANSMISSION_SCANS };
        self.count_silent_scans(batch).is_multiple_of(scan_count * backoff)
    }

    fn send_copies(&mut self, copies: Vec<(u32, Payload)>, sends: &mut Sends) {
        copies.into_iter().for_each(|(peer, payload)| self.send_payload(peer, payload, sends));
    }

    /// A gap shows a loss long before the sender's timeout does, and a mere delay causes none.
    fn report_missing_batches(&mut self, sends: &mut Sends) {
        let last_sequences = BTreeMap::from_iter(self.received_early.iter().copied());
        for (peer, last) in last_sequences {
            let first = self.channels[peer as usize].received_below;
            let sequences = first..last.min(first + MAX_MISSING_SPAN);
            let missing = sequences.filter(|it| !self.received_early.contains(&(peer, *it)));
            self.send_payload(peer, Payload::Missing(missing.collect()), sends);
        }
    }

    fn send_acknowledgements(&mut self, sealed: Epoch, is_late: bool, sends: &mut Sends) {
        let has_pressure = self.pressure != Pressure::Normal || !self.flow_pressures.is_empty();
        let mut peers = std::mem::take(&mut self.recent_senders);
        peers.retain(|&peer| {
            let channel = &mut self.channels[peer as usize];
            if channel.unacknowledged_color <= sealed {
                channel.unacknowledged_color = 0;
            }
            let is_unacknowledged = channel.unacknowledged_color != 0;
            let is_due = is_unacknowledged
                && (is_late || self.scan >= channel.unacknowledged_scan + ACKNOWLEDGEMENT_SCANS);
            channel.is_recent_sender = is_unacknowledged || has_pressure;
            if !self.flow_pressures.is_empty() {
                self.send_payload(peer, Payload::FlowPressures(self.flow_pressures.clone()), sends);
            } else if is_due || has_pressure {
                self.send_payload(peer, Payload::Acknowledgement, sends);
            }
            is_unacknowledged || has_pressure
        });
        self.recent_senders = peers;
    }

    /// Lists the servers that have acknowledged nothing for the failure timeout.
    pub(super) fn list_unreachable(&self) -> Vec<NodeId> {
        let silent = self.backlogs.iter().filter(|(_, backlog)| self.has_overdue_batch(backlog));
        silent.map(|(peer, _)| NodeId::new(Role::Server, *peer)).collect()
    }

    fn has_overdue_batch(&self, backlog: &Backlog) -> bool {
        backlog.batches.values().next().is_some_and(|batch| self.is_overdue(batch))
    }

    /// Returns whether the peer of `batch` has been silent for the failure timeout.
    fn is_overdue(&self, batch: &SentBatch) -> bool {
        self.count_silent_scans(batch) > self.scan_periods.len() as u64
    }

    /// Returns the scans since `batch` was sent, or since its peer last acknowledged an earlier one.
    fn count_silent_scans(&self, batch: &SentBatch) -> u64 {
        self.scan - batch.scan.max(self.channels[batch.peer as usize].acknowledged_scan)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId::new(Role::Server, 1);

    fn build_channels(min_interval: Duration) -> Channels {
        let channels = Vec::from_iter((0..100).map(|_| Channel { id: 1, ..Channel::default() }));
        let failure_timeout = Duration::from_secs(2);
        Channels { channels, min_interval, failure_timeout, ..Channels::default() }
    }

    #[test]
    fn a_silent_peer_is_reported_after_the_failure_timeout_at_any_cut_interval() {
        for interval_ms in [0, 90, 150, 300] {
            let mut channels = build_channels(Duration::from_millis(interval_ms));
            let mut sends = Vec::new();
            channels.send_batch(PEER, 1, Batch::encode(&0, &mut Vec::new()), &mut sends);
            let mut times = (0..400).map(|index| SCAN_PERIOD * index);
            let report_time = times.find(|now| {
                channels.poll(*now, 0, &mut sends);
                channels.list_unreachable() == [PEER]
            });
            let time_ms = report_time.unwrap().as_millis();
            assert!(
                (2_000..2_300).contains(&time_ms),
                "{time_ms} ms at interval_ms = {interval_ms}"
            );
            assert!(sends.len() > 1, "no retransmission at interval_ms = {interval_ms}");
        }
    }

    /// Passes `sends` to `channels`, and returns the number of new batches among them.
    fn deliver_traffic(channels: &mut Channels, sends: Sends) -> usize {
        let payloads = sends.into_iter().filter_map(|(_, message)| match message {
            Message::Traffic(traffic) => channels.receive(PEER, traffic),
            message => panic!("expected traffic, got {message:?}"),
        });
        payloads.filter(|payload| matches!(payload, Payload::Batch { .. })).count()
    }

    #[test]
    fn a_scan_has_bounded_work_during_and_after_a_long_outage_and_every_batch_arrives() {
        const SCAN_BATCH_COUNT: usize = 100;
        let [mut sender, mut receiver] = [Duration::ZERO; 2].map(build_channels);
        let (batch, mut received_count) = (Batch::encode(&0, &mut Vec::new()), 0);
        for index in 0..1_050 {
            let (now, is_cut_off, mut sends) = (SCAN_PERIOD * index, index < 1_000, Vec::new());
            for _ in (0..SCAN_BATCH_COUNT).filter(|_| is_cut_off) {
                sender.send_batch(PEER, 1, batch.clone(), &mut sends);
            }
            sender.poll(now, 0, &mut sends);
            assert!(sends.len() < 2 * MAX_REPLAY_COUNT, "{} sends in scan {index}", sends.len());
            if is_cut_off {
                assert!(sender.sent.len() < 50 * SCAN_BATCH_COUNT, "scan {index}");
                let sent_count = (index as usize + 1) * SCAN_BATCH_COUNT;
                assert_eq!(sender.get_unacknowledged_bytes(), sent_count * batch.len());
                assert!(index < 50 || sender.list_unreachable() == [PEER], "scan {index}");
            } else {
                received_count += deliver_traffic(&mut receiver, std::mem::take(&mut sends));
                receiver.poll(now, 0, &mut sends);
                deliver_traffic(&mut sender, sends);
            }
        }
        assert_eq!(received_count, 1_000 * SCAN_BATCH_COUNT);
        assert_eq!((sender.get_unacknowledged_bytes(), sender.list_unreachable()), (0, vec![]));
    }

    #[test]
    fn saturation_and_congestion_thin_out_retransmissions() {
        let conditions =
            [(0, false, false), (150, false, false), (0, true, false), (0, false, true)];
        let counts = conditions.map(|(interval_ms, is_peer_congested, is_transport_congested)| {
            let mut channels = build_channels(Duration::from_millis(interval_ms));
            channels.is_transport_congested = is_transport_congested;
            channels.send_batch(PEER, 1, Batch::encode(&0, &mut Vec::new()), &mut Vec::new());
            let mut sends = Vec::new();
            for index in 0..60 {
                let report = (Pressure::from_usage(200, 100), channels.scan);
                channels.congested.extend(is_peer_congested.then_some((PEER, report)));
                channels.poll(SCAN_PERIOD * index, 0, &mut sends);
            }
            sends.len()
        });
        assert_eq!(counts, [8, 4, 4, 2]);
    }

    #[test]
    fn a_server_that_has_stopped_sending_repeats_its_last_batches_on_every_scan() {
        let mut channels = build_channels(Duration::ZERO);
        channels.send_batch(PEER, 1, Batch::encode(&0, &mut Vec::new()), &mut Vec::new());
        channels.has_stopped_sending = true;
        let mut sends = Vec::new();
        (0..6).for_each(|index| {
            _ = channels.poll(SCAN_PERIOD * index, (index / 3).into(), &mut sends)
        });
        assert_eq!(sends.len(), 3);
    }

    #[test]
    fn pressure_is_reported_while_it_lasts_and_only_to_peers_that_have_sent_a_batch() {
        let [mut sender, mut receiver] = [Duration::ZERO; 2].map(build_channels);
        let mut sends = Vec::new();
        sender.send_batch(PEER, 1, Batch::encode(&0, &mut Vec::new()), &mut sends);
        let Some((_, Message::Traffic(traffic))) = sends.pop() else { panic!("expected a batch") };
        receiver.receive(PEER, traffic);
        for index in 0..20 {
            receiver.pressure = Pressure::from_usage(if index < 10 { 200 } else { 0 }, 100);
            receiver.poll(SCAN_PERIOD * index, 1, &mut sends);
        }
        assert_eq!(Vec::from_iter(sends.iter().map(|(to, _)| *to)), [PEER; 10]);
        assert!(receiver.recent_senders.is_empty());
    }

    #[test]
    fn a_gap_makes_the_sender_repeat_only_the_missing_batch_within_one_scan() {
        let [mut sender, mut receiver] = [Duration::ZERO; 2].map(build_channels);
        let mut sends = Vec::new();
        for _ in 0..4 {
            sender.send_batch(PEER, 1, Batch::encode(&0, &mut Vec::new()), &mut sends);
        }
        sends.remove(1);
        for channels in [&mut receiver, &mut sender] {
            for (_, message) in std::mem::take(&mut sends) {
                let Message::Traffic(traffic) = message else { panic!("expected traffic") };
                channels.receive(PEER, traffic);
            }
            channels.poll(Time::ZERO, 0, &mut sends);
        }
        let [(_, Message::Traffic(traffic))] = &sends[..] else { panic!("sent {sends:?}") };
        assert!(matches!(traffic.payload, Payload::Batch { sequence: 1, .. }));
    }

    #[test]
    fn the_first_scan_after_a_long_handler_acknowledges_every_batch() {
        let [mut sender, mut receiver] = [Duration::ZERO; 2].map(build_channels);
        let mut sends = Vec::new();
        sender.send_batch(PEER, 1, Batch::encode(&0, &mut Vec::new()), &mut sends);
        let Some((_, Message::Traffic(traffic))) = sends.pop() else { panic!("expected a batch") };
        receiver.receive(PEER, traffic);
        receiver.poll(Time::ZERO, 0, &mut sends);
        assert!(sends.is_empty());
        receiver.poll(Time::from_millis(1_200), 0, &mut sends);
        assert!(matches!(&sends[..], [(PEER, Message::Traffic(Traffic { acknowledged: 1, .. }))]));
    }
}
