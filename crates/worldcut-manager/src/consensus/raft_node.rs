//! A running Raft node: drives the library's `RawNode`, writes its log, applies the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use raft::prelude::{
    ConfChange, ConfChangeType, Message as RaftMessage, MessageType, RawNode, Ready, Snapshot,
};
use raft::{GetEntriesContext, INVALID_ID, SnapshotStatus, StateRole};
use rand::RngExt;
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::codec;
use worldcut_protocol::disk::{Disk, encode_record};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::{Effects, JobClass, NodeConfig, Time};
use worldcut_protocol::timeouts::{
    CONTACT_TIMEOUT, ELECTION_TICKS, RAFT_HEARTBEAT_TICKS, RAFT_TICK_PERIOD,
};

use super::backoff::ElectionBackoff;
use super::election::Election;
use super::image::{self, Append, Image, Protobuf};
use super::membership::{PendingDemotion, RecentChange};
use super::restart::{PeerRole, PeerState};
use super::slow_votes::PendingVotes;
use super::{PeerMessage, apply_entry, forced_quorum, send_to_peer, to_node_id, to_raft_id};
use crate::Event;
use crate::catalog::{Catalog, Change};
use crate::probation::is_on_slow_machine;

/// A write that takes this long counts as failed, which bounds the entries that wait behind it.
const WRITE_TIMEOUT_TICKS: u32 = 400;

/// One write to the log file, and the messages that must not be sent before it is durable.
#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    /// Whether `bytes` replace the file instead of extending it.
    is_replacement: bool,
    ready_number: u64,
    /// The term that the file holds after this write.
    term: u64,
    messages: Vec<RaftMessage>,
}

pub(crate) struct RaftNode {
    pub(super) node: RawNode<Image>,
    /// The state at `applied_index`.
    pub catalog: Catalog,
    /// Follows the commit index even where the library's own applied index waits for the local
    /// disk, so that a leader's slow disk delays nothing.
    pub applied_index: u64,
    /// The term of the last entry with changes that this Raft node has applied.
    applied_change_term: Option<u64>,
    /// The term in which this manager, as the leader, has found its catalog stale.
    pub stale_term: Option<u64>,
    /// The nodes whose hosts had much steal time when this manager last resigned.
    pub avoided_nodes: BTreeSet<NodeId>,
    /// The same, if its quorum has lost entries. See [`super::newer_log`].
    pub outdated_term: Option<u64>,
    /// The manager whose log this leader has last accepted, and when.
    pub(super) accepted_offer: Option<(NodeId, Time)>,
    /// When this manager abandons an unfinished recovery. See [`super::forced_quorum`].
    pub(super) recovery_deadline: Time,
    disk: Arc<dyn Disk>,
    rng: Pcg64Mcg,
    start_time: Time,
    pub next_tick_time: Time,
    election_ticks: usize,
    /// The last term that had a leader.
    led_term: u64,
    backoff: ElectionBackoff,
    previous_leader: Option<NodeId>,
    pending: Batch,
    writing: Option<Batch>,
    write_tick_count: u32,
    /// 0 until the first write has finished.
    synced_term: u64,
    appended_bytes: usize,
    max_log_bytes: usize,
    /// Replaces the log's prefix once that prefix is on the local disk.
    next_checkpoint: Option<Snapshot>,
    /// See [`super::membership`].
    pub(super) last_change: Option<RecentChange>,
    pub(super) pending_demotion: Option<PendingDemotion>,
    last_message_times: BTreeMap<u64, Time>,
    pub(super) election: Election,
    pub(super) pending_votes: PendingVotes,
    /// The term and number of the last confirmation that was requested, started, and completed.
    requested: (u64, u64),
    started: (u64, u64),
    confirmed: (u64, u64),
}

impl RaftNode {
    pub(crate) fn new(
        node_config: &NodeConfig,
        image: Image,
        disk: Arc<dyn Disk>,
        rng: Pcg64Mcg,
        now: Time,
    ) -> Self {
        let config = raft::Config {
            id: to_raft_id(node_config.id),
            heartbeat_tick: RAFT_HEARTBEAT_TICKS,
            election_tick: ELECTION_TICKS.start,
            max_election_tick: ELECTION_TICKS.end,
            applied: image.get_checkpoint_index(),
            max_size_per_msg: 1 << 20,
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft_node = Self {
            catalog: image.decode_catalog(),
            applied_index: image.get_checkpoint_index(),
            led_term: image.hard_state.0.term,
            node: RawNode::new(&config, image, &logger).expect("the configuration is valid"),
            applied_change_term: None,
            stale_term: None,
            avoided_nodes: BTreeSet::new(),
            outdated_term: None,
            accepted_offer: None,
            recovery_deadline: now + forced_quorum::TIMEOUT,
            disk,
            rng,
            start_time: now,
            next_tick_time: now + RAFT_TICK_PERIOD,
            election_ticks: ELECTION_TICKS.start,
            backoff: ElectionBackoff::default(),
            previous_leader: None,
            pending: Batch::default(),
            writing: None,
            write_tick_count: 0,
            synced_term: 0,
            appended_bytes: 0,
            max_log_bytes: node_config.settings.manager.max_log_bytes,
            next_checkpoint: None,
            last_change: None,
            pending_demotion: None,
            last_message_times: BTreeMap::new(),
            election: Election::new(node_config.incarnation),
            pending_votes: PendingVotes::default(),
            requested: (0, 0),
            started: (0, 0),
            confirmed: (0, 0),
        };
        raft_node.rewrite_file();
        raft_node.skip_election_timeout();
        raft_node
    }

    pub(crate) fn get_term(&self) -> u64 {
        self.node.raft.term
    }

    pub(crate) fn get_leader(&self) -> Option<NodeId> {
        Some(self.node.raft.leader_id).filter(|id| *id != INVALID_ID).map(to_node_id)
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub(super) fn get_state(&self, now: Time) -> PeerState {
        let role = match self.get_leader() {
            _ if self.is_leader() => PeerRole::Leader,
            Some(leader) if self.is_in_contact(now, leader) => PeerRole::Follower,
            _ => PeerRole::Leaderless,
        };
        let is_catalog_stale = self.is_leader() && self.stale_term == Some(self.get_term());
        PeerState { term: self.get_term(), synced_term: self.synced_term, role, is_catalog_stale }
    }

    /// Rejects the leaders and candidates of every term below `term` from now on.
    pub(super) fn accept_fence(&mut self, term: u64) {
        if term > self.get_term() {
            // The skipped terms are not failed elections.
            self.led_term += term - self.get_term();
            self.node.raft.become_follower(term, INVALID_ID);
        }
    }

    /// Returns whether this manager leads, and has applied every entry of earlier terms.
    pub(crate) fn is_established_leader(&self) -> bool {
        self.is_leader() && self.node.raft.raft_log.match_term(self.applied_index, self.get_term())
    }

    /// Returns whether the catalog has a change that the current leader has proposed.
    pub(crate) fn has_change_of_leader(&self) -> bool {
        self.get_leader().is_some() && self.applied_change_term == Some(self.get_term())
    }

    /// Returns whether the catalog is the state to which a new proposal would apply.
    pub(crate) fn can_propose(&self) -> bool {
        let raft = &self.node.raft;
        self.is_leader()
            && raft.lead_transferee.is_none()
            && self.applied_index == raft.raft_log.last_index()
    }

    pub(crate) fn list_voters(&self) -> Vec<NodeId> {
        let voters = self.node.raft.prs().conf().voters().ids();
        let mut voters: Vec<_> = voters.iter().map(to_node_id).collect();
        voters.sort_unstable();
        voters
    }

    /// Returns the last other manager that this manager has followed.
    pub(crate) fn get_previous_leader(&self) -> Option<NodeId> {
        self.previous_leader
    }

    /// Returns the time since the last Raft message of `manager`. Only a leader contacts every peer.
    pub(crate) fn get_silence(&self, now: Time, manager: NodeId) -> Duration {
        match to_raft_id(manager) {
            id if id == self.node.raft.id => Duration::ZERO,
            id => now - self.last_message_times.get(&id).copied().unwrap_or(self.start_time),
        }
    }

    pub(crate) fn is_in_contact(&self, now: Time, manager: NodeId) -> bool {
        let id = to_raft_id(manager);
        (id == self.node.raft.id || self.last_message_times.contains_key(&id))
            && self.get_silence(now, manager) < CONTACT_TIMEOUT
    }

    pub(crate) fn has_quorum_contact(&self, now: Time) -> bool {
        let voters = self.list_voters();
        voters.iter().filter(|voter| self.is_in_contact(now, **voter)).count() > voters.len() / 2
    }

    pub(crate) fn propose_changes(&mut self, changes: &[Change]) {
        self.node.propose(Vec::new(), codec::tagged::encode(changes)).expect("`can_propose` holds");
    }

    /// Asks a quorum to confirm that this manager still leads. Returns the confirmation's number.
    pub(crate) fn request_confirmation(&mut self) -> u64 {
        self.requested = (self.get_term(), self.started.1 + 1);
        self.requested.1
    }

    /// One confirmation at a time covers every request that was made before its start.
    fn start_confirmation(&mut self) {
        let term = self.get_term();
        let is_idle = self.started.0 < term || self.confirmed >= self.started;
        if is_idle && self.requested > self.started && self.requested.0 == term && self.is_leader()
        {
            self.started = self.requested;
            self.node.read_index(codec::encode(&self.started));
        }
    }

    pub(crate) fn is_confirmed(&self, number: u64) -> bool {
        self.confirmed >= (self.get_term(), number)
    }

    pub(crate) fn are_elections_frequent(&self, now: Time) -> bool {
        self.backoff.get_factor(now) > 1
    }

    /// Hands leadership to another voter, if one is in contact. Those on slow machines come last, and
    /// the rest take turns, so that two slow ones do not pass it back and forth.
    pub(crate) fn resign(&mut self, now: Time, reason: &str) {
        self.transfer_leadership(now, 0, reason);
    }

    /// Like [`Self::resign`], but prefers the voters that have acknowledged entry `min_index`.
    pub(super) fn transfer_leadership(&mut self, now: Time, min_index: u64, reason: &str) {
        let is_peer = |voter: &NodeId| to_raft_id(*voter) != self.node.raft.id;
        let peers = self.list_voters().into_iter().filter(is_peer);
        let peers = peers.filter(|peer| self.is_in_contact(now, *peer));
        let get_rank = |peer: &NodeId| {
            let id = to_raft_id(*peer);
            let is_behind = self.node.raft.prs().get(id).is_some_and(|it| it.matched < min_index);
            (
                self.catalog.is_stopping(*peer),
                is_on_slow_machine(&self.catalog, *peer),
                is_behind,
                self.avoided_nodes.contains(peer),
                id < self.node.raft.id,
            )
        };
        if let Some(successor) = peers.min_by_key(get_rank) {
            tracing::info!("transferring leadership to {successor}, since {reason}");
            self.node.transfer_leader(to_raft_id(successor));
        }
    }

    /// The library orders the successor to campaign only once, and a transfer blocks all proposals.
    fn repeat_transfer(&mut self) {
        let raft = &mut self.node.raft;
        let last_index = raft.raft_log.last_index();
        let is_current = |id: &u64| raft.prs().get(*id).is_some_and(|it| it.matched == last_index);
        if let Some(successor) = raft.lead_transferee.filter(is_current) {
            raft.send_timeout_now(successor);
        }
    }

    /// Campaigns soon if `peer`, whose process has exited, was the leader.
    pub(crate) fn handle_refusal(&mut self, peer: NodeId) {
        if !self.is_leader() && self.get_leader() == Some(peer) {
            self.node.raft.leader_id = INVALID_ID;
            self.skip_election_timeout();
        }
    }

    /// Staggers the first campaigns after a leader's loss, so that they do not split the vote. Even
    /// the earliest comes after the other voters' leases on that leader have ended.
    fn stagger_election(&mut self) {
        let is_earlier = |voter: &&NodeId| {
            to_raft_id(**voter) < self.node.raft.id && Some(**voter) != self.previous_leader
        };
        let rank = self.list_voters().iter().filter(is_earlier).count();
        self.election_ticks = (ELECTION_TICKS.start + 1 + 2 * rank).min(ELECTION_TICKS.end - 1);
    }

    /// Skips the wait for a leader that is known not to exist.
    fn skip_election_timeout(&mut self) {
        self.stagger_election();
        self.node.raft.election_elapsed = ELECTION_TICKS.start;
    }

    /// Returns whether the leader counts on entries that this manager lacks. The library would
    /// panic on such a message.
    pub(crate) fn has_lost_entries(&self, message: &RaftMessage) -> bool {
        message.get_msg_type() == MessageType::MsgHeartbeat
            && message.term >= self.get_term()
            && message.commit > self.node.raft.raft_log.last_index()
    }

    pub(crate) fn handle_message(
        &mut self,
        now: Time,
        message: RaftMessage,
        effects: &mut Effects<Event>,
    ) {
        self.last_message_times.insert(message.from, now);
        let sender = to_node_id(message.from);
        if message.get_msg_type() == MessageType::MsgTimeoutNow && !self.can_campaign() {
            return;
        }
        match self.is_unconfirmed_vote(&message) {
            true => self.hold_vote(message, effects),
            false => self.step_message(message),
        }
        if self.get_leader() == Some(sender) {
            self.extend_recovery(now);
        }
    }

    pub(super) fn step_message(&mut self, message: RaftMessage) {
        if let Err(error) = self.node.step(message) {
            tracing::debug!("dropped a Raft message: {error}");
        }
    }

    /// The library requires a candidate's log to be durable, and a checkpoint in it to be applied.
    fn can_campaign(&self) -> bool {
        let log = &self.node.raft.raft_log;
        self.writing.is_none() && log.persisted == log.last_index()
    }

    /// Lists the messages that wait for a write.
    pub(super) fn list_held_messages(&self) -> impl Iterator<Item = &RaftMessage> {
        self.writing.iter().chain([&self.pending]).flat_map(|batch| &batch.messages)
    }

    pub(crate) fn is_write_overdue(&self) -> bool {
        self.write_tick_count > WRITE_TIMEOUT_TICKS
    }

    /// Advances Raft's timers by at most one tick, so that a pause of this process expires none.
    pub(crate) fn run_timers(&mut self, now: Time, effects: &mut Effects<Event>) {
        if now < self.next_tick_time {
            return;
        }
        let mut period = RAFT_TICK_PERIOD;
        if self.get_leader().is_some() {
            if self.led_term != self.get_term() {
                self.led_term = self.get_term();
                self.backoff.record_election(now);
            }
            if !self.is_leader() {
                period *= self.backoff.get_factor(now);
                self.previous_leader = self.get_leader();
                self.stagger_election();
            }
        }
        // An election takes two writes, so on slow disks it needs a longer timeout.
        let failed_election_count = (self.get_term() - self.led_term).saturating_sub(1).min(8);
        self.next_tick_time = now + period * (1 + failed_election_count as u32);
        self.write_tick_count += u32::from(self.writing.is_some());
        if self.write_tick_count > 1 {
            self.report_pending_vote(effects);
        }
        if self.is_leader() {
            self.resume_after_checkpoints();
            self.repeat_transfer();
            self.node.tick();
        } else if self.can_campaign() {
            // This replaces the library's own draw, which is not seeded.
            self.node.raft.set_randomized_election_timeout(self.election_ticks);
            if self.node.tick() {
                self.election_ticks = self.rng.random_range(ELECTION_TICKS);
            }
            let is_late = self.node.raft.election_elapsed > 2 * RAFT_HEARTBEAT_TICKS;
            if let Some(leader) = self.get_leader().filter(|_| is_late) {
                send_to_peer(leader, &PeerMessage::Ping, effects);
            }
        }
    }

    /// Performs everything that the library asks for.
    pub(crate) fn advance(&mut self, effects: &mut Effects<Event>) {
        loop {
            if self.node.has_ready() {
                let ready = self.node.ready();
                self.handle_ready(ready, effects);
            }
            self.apply_committed_entries();
            self.start_confirmation();
            self.compact_log();
            self.start_write(effects);
            if !self.node.has_ready() {
                return;
            }
        }
    }

    fn handle_ready(&mut self, mut ready: Ready, effects: &mut Effects<Event>) {
        send_messages(ready.take_messages(), effects);
        let entries = ready.take_entries().into_iter().map(Protobuf).collect();
        let append = Append { hard_state: Protobuf(self.node.raft.hard_state()), entries };
        if ready.snapshot().is_empty() {
            if ready.must_sync() {
                encode_record(&append, &mut self.pending.bytes);
            }
            self.node.mut_store().apply_append(append);
        } else {
            let mut image = Image::from_checkpoint(ready.snapshot().clone());
            image.apply_append(append);
            self.catalog = image.decode_catalog();
            self.applied_index = image.get_checkpoint_index();
            self.next_checkpoint = None;
            self.last_change = None;
            *self.node.mut_store() = image;
            self.rewrite_file();
        }
        for state in ready.take_read_states() {
            let context = codec::decode(&state.request_ctx).expect("this manager encoded it");
            self.confirmed = self.confirmed.max(context);
        }
        // A heartbeat response promises no entry, so a slow disk need not look like a dead peer.
        // Nor does a pre-vote, and those that one write released together would split the vote.
        let is_urgent = |message: &RaftMessage| {
            use MessageType::{MsgHeartbeatResponse, MsgRequestPreVoteResponse};
            self.synced_term > 0
                && matches!(
                    message.get_msg_type(),
                    MsgHeartbeatResponse | MsgRequestPreVoteResponse
                )
        };
        let (urgent, held): (Vec<_>, _) =
            ready.take_persisted_messages().into_iter().partition(is_urgent);
        self.pending.messages.extend(held.into_iter().map(|it| self.election.sign_vote(it)));
        self.pending.ready_number = ready.number();
        self.node.advance_append_async(ready);
        send_messages(urgent, effects);
    }

    fn apply_committed_entries(&mut self) {
        let log = &self.node.raft.raft_log;
        let context = GetEntriesContext::empty(false);
        let entries = log.slice(self.applied_index + 1, log.committed + 1, None, context);
        for entry in entries.expect("unapplied entries are not compacted") {
            if apply_entry(&mut self.catalog, &entry) {
                self.applied_change_term = Some(entry.term);
            }
            self.applied_index = entry.index;
            self.appended_bytes += entry.data.len();
            if let Some(change) = image::parse_membership_change(&entry) {
                self.apply_membership_change(&change);
            } else if let Some(change) = self.last_change.take_if(|_| !entry.data.is_empty())
                && !change.is_settled
            {
                self.last_change = Some(RecentChange { is_settled: true, ..change });
                self.take_checkpoint();
            }
        }
        let log = &self.node.raft.raft_log;
        self.node.advance_apply_to(log.committed.min(log.persisted));
    }

    fn apply_membership_change(&mut self, change: &ConfChange) {
        self.node.apply_conf_change(change).expect("the leader proposes valid changes");
        // A voter can be elected before it knows that its demotion is committed. The library would
        // let it lead on, and panic once it has been removed.
        if self.is_leader() && !self.node.raft.promotable() {
            self.node.raft.become_follower(self.get_term(), INVALID_ID);
        }
        let is_promotion = change.get_change_type() == ConfChangeType::AddNode;
        let promoted = is_promotion.then(|| to_node_id(change.node_id));
        self.last_change = Some(RecentChange { promoted, is_settled: false });
    }

    fn take_checkpoint(&mut self) {
        let raft = &self.node.raft;
        let term = raft.raft_log.term(self.applied_index).expect("the entry is in the log");
        let members = raft.prs().conf().to_conf_state();
        let position = (term, self.applied_index);
        self.next_checkpoint = Some(image::build_checkpoint(&self.catalog, position, members));
        self.appended_bytes = 0;
    }

    fn compact_log(&mut self) {
        let checkpoint_bytes = self.node.store().checkpoint.0.data.len();
        let is_due = self.appended_bytes > checkpoint_bytes.max(self.max_log_bytes);
        if is_due && self.last_change.is_none_or(|change| change.is_settled) {
            self.take_checkpoint();
        }
        let durable_index = self.node.raft.raft_log.applied;
        let is_durable = |next: &mut Snapshot| next.get_metadata().index <= durable_index;
        if let Some(checkpoint) = self.next_checkpoint.take_if(is_durable) {
            self.node.mut_store().compact_to(checkpoint);
            self.rewrite_file();
        }
    }

    fn rewrite_file(&mut self) {
        self.pending.bytes = self.node.store().encode_file();
        self.pending.is_replacement = true;
    }

    pub(crate) fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    fn start_write(&mut self, effects: &mut Effects<Event>) {
        if self.writing.is_some() {
            return;
        }
        let mut batch = mem::take(&mut self.pending);
        if batch.bytes.is_empty() {
            return self.finish_batch(batch, effects);
        }
        let (disk, bytes) = (self.disk.clone(), mem::take(&mut batch.bytes));
        let write = if batch.is_replacement { image::replace_file } else { image::append_to_file };
        effects.spawn(JobClass::Urgent, move || Event(write(&*disk, &bytes)));
        self.writing = Some(Batch { term: self.node.store().hard_state.0.term, ..batch });
    }

    pub(crate) fn finish_write(&mut self, effects: &mut Effects<Event>) {
        let batch = self.writing.take().expect("one write is outstanding");
        self.synced_term = batch.term;
        self.write_tick_count = 0;
        self.finish_batch(batch, effects);
    }

    fn finish_batch(&mut self, batch: Batch, effects: &mut Effects<Event>) {
        self.node.on_persist_ready(batch.ready_number);
        send_messages(batch.messages, effects);
    }

    /// The transport gives no delivery report, so every checkpoint counts as delivered. If it was
    /// lost, the follower rejects the next probe and the library sends it again.
    fn resume_after_checkpoints(&mut self) {
        let progress = self.node.raft.prs().iter();
        let waiting = progress.filter(|(_, progress)| progress.pending_snapshot != 0);
        for id in waiting.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.node.report_snapshot(id, SnapshotStatus::Finish);
        }
    }
}

fn send_messages(messages: Vec<RaftMessage>, effects: &mut Effects<Event>) {
    for message in messages {
        let to = to_node_id(message.to);
        send_to_peer(to, &PeerMessage::Raft(Box::new(Protobuf(message))), effects);
    }
}
