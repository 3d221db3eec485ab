//! Replicates the [`Catalog`] through Raft.
//!
//! A manager is either restarted ([`restart`]) or a running [`RaftNode`]. A disk error sends it
//! back to the first state, so one mechanism repairs an old, empty, corrupt or failing disk.

mod backoff;
mod election;
mod forced_quorum;
mod image;
mod membership;
mod newer_log;
mod raft_node;
mod restart;
mod slow_votes;
mod unread_log;
mod voters;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use raft::prelude::{Entry, EntryType};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::defect::Defect;
use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::{Incarnation, NodeId, Role};
use worldcut_protocol::node::{Effects, NodeConfig, Time};
use worldcut_protocol::protocol::Message;

use self::forced_quorum::{ForcedQuorum, is_recovery_unfinished};
use self::image::{Image, LogPosition, Protobuf};
use self::newer_log::{LogOffer, Progress};
pub(super) use self::raft_node::RaftNode;
use self::restart::{PeerState, Restart};
use self::unread_log::UnreadLog;
use super::catalog::Catalog;
use super::{Event, ManagerOptions};

/// The time after a disk error before the manager tries to join again.
const DISK_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
enum PeerMessage {
    Raft(Box<Protobuf<raft::prelude::Message>>),
    /// From a restarted manager, whose most complete log ends at `position`. The receiver makes
    /// `fence_term` or a higher term durable.
    LogQuery {
        nonce: u64,
        position: LogPosition,
        fence_term: Option<u64>,
    },
    /// `log` is present if it is more complete than the query's.
    LogReply {
        nonce: u64,
        state: PeerState,
        log: Option<Box<Image>>,
    },
    /// To a late leader. It has no answer, but provokes a refusal if the process has exited.
    Ping,
    /// See [`election`].
    ConfirmVote {
        term: u64,
        round: u64,
    },
    VoteConfirmed {
        term: u64,
        round: u64,
        incarnation: Incarnation,
    },
    /// See [`newer_log`]. `id` is the sender's incarnation and clock.
    LogOffer {
        id: (Incarnation, Time),
        progress: Progress,
    },
    /// `term` is the leader's, unless it declines the offer.
    OfferReply {
        id: (Incarnation, Time),
        term: Option<u64>,
    },
    /// See [`slow_votes`].
    VotePending {
        term: u64,
    },
    ExtendElection {
        term: u64,
    },
}

fn send_to_peer(to: NodeId, message: &PeerMessage, effects: &mut Effects<Event>) {
    effects.send(to, Message::Consensus(codec::encode(message).into()));
}

/// Raft reserves id 0.
fn to_raft_id(manager: NodeId) -> u64 {
    u64::from(manager.index) + 1
}

fn to_node_id(raft_id: u64) -> NodeId {
    NodeId::new(Role::Manager, (raft_id - 1) as u32)
}

/// Returns whether `entry` has changes of the catalog.
fn apply_entry(catalog: &mut Catalog, entry: &Entry) -> bool {
    let has_changes = entry.get_entry_type() == EntryType::EntryNormal && !entry.data.is_empty();
    if has_changes {
        catalog.apply_changes(codec::tagged::decode(&entry.data).expect("the leader encoded it"));
    }
    has_changes
}

/// Returns the sets of voters that may be in force, by the most complete log on `disks`.
pub fn read_voter_sets<'a>(disks: impl Iterator<Item = &'a dyn Disk>) -> Vec<BTreeSet<NodeId>> {
    let images = disks.filter_map(|disk| Image::read_file(disk).ok().flatten());
    let newest = images.max_by_key(|image| (image.get_position(), image.hard_state.0.commit));
    newest.map(|image| image.list_voter_sets()).unwrap_or_default()
}

fn build_empty_log(NodeConfig { topology, settings, .. }: &NodeConfig) -> Image {
    let voter_count = settings.manager.get_voter_count(topology.machines.len());
    Image::new(topology.list_nodes(Role::Manager), voter_count)
}

enum Phase {
    Restarted(Box<Restart>),
    Running(Box<RaftNode>),
}

pub(super) struct Consensus {
    config: NodeConfig,
    may_create_world: bool,
    disk: Arc<dyn Disk>,
    rng: Pcg64Mcg,
    phase: Phase,
    /// The write of a fence or of a stopped Raft node is still running, so no other may start.
    is_writing: bool,
    /// Why the last Raft node stopped, until another one has written its log.
    stop_cause: Option<String>,
    /// While present, this manager answers no peer, so that two such logs never count as empty.
    unread_log: Option<UnreadLog>,
    /// The log from which this manager started, until a leader has a catalog as new.
    offer: Option<LogOffer>,
}

impl Consensus {
    pub(super) fn open(
        config: NodeConfig,
        disk: Arc<dyn Disk>,
        options: &ManagerOptions,
    ) -> io::Result<Self> {
        let survivors = options.forced_voters.clone();
        if survivors.as_ref().is_some_and(|survivors| !survivors.contains(&config.id)) {
            let message = format!("forced_voters {survivors:?} does not include {}", config.id);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let (image, unread_log) = match Image::read_file(&*disk) {
            Ok(image) => (image, None),
            Err(error) => (None, Some(UnreadLog::new(error)?)),
        };
        let forced = survivors.map(|it| ForcedQuorum::new(config.id, it, options.unix_time_ms));
        let mut rng = Pcg64Mcg::seed_from_u64(config.incarnation);
        let is_ignored = forced.is_none() && image.as_ref().is_some_and(is_recovery_unfinished);
        if is_ignored {
            tracing::warn!("ignoring the log of a `manager recover` that did not finish");
        }
        let offer = image.as_ref().filter(|_| forced.is_none()).map(LogOffer::new);
        let image = image.filter(|_| !is_ignored).unwrap_or_else(|| build_empty_log(&config));
        let restart = Restart::new(config.id, rng.random(), image, Time::ZERO, forced);
        Ok(Self {
            config,
            may_create_world: options.may_create_world && !is_ignored,
            disk,
            rng,
            phase: Phase::Restarted(Box::new(restart)),
            is_writing: false,
            stop_cause: None,
            unread_log,
            offer,
        })
    }

    pub(super) fn get_raft_node(&mut self) -> Option<&mut RaftNode> {
        match &mut self.phase {
            Phase::Running(raft_node) => Some(raft_node),
            Phase::Restarted(_) => None,
        }
    }

    pub(super) fn list_awaited_voter_sets(&self) -> Vec<BTreeSet<NodeId>> {
        match &self.phase {
            Phase::Restarted(restart) => restart.image.list_voter_sets(),
            Phase::Running(_) => Vec::new(),
        }
    }

    /// Returns the leader, if it is in contact, and why this manager cannot act as one.
    pub(super) fn describe_state(&self, now: Time) -> (Option<NodeId>, String) {
        let id = self.config.id;
        if let Some(unread) = &self.unread_log {
            return (None, format!("{id} {}", unread.error));
        }
        match (&self.phase, &self.stop_cause) {
            (_, Some(cause)) => (None, format!("{id} is out of service: {cause}")),
            (Phase::Restarted(restart), None) => {
                let wait_reason = restart.find_wait_reason(self.may_create_world);
                (None, wait_reason.unwrap_or_else(|| format!("{id} is starting")))
            }
            (Phase::Running(raft_node), None) => match raft_node.get_leader() {
                Some(leader) if leader != id && raft_node.is_in_contact(now, leader) => {
                    (Some(leader), format!("{leader} is the leader"))
                }
                _ => {
                    let voters = super::join_names(raft_node.list_voters());
                    (None, format!("{id} waits for a quorum of {voters}"))
                }
            },
        }
    }

    pub(super) fn handle_message(
        &mut self,
        now: Time,
        from: NodeId,
        bytes: &[u8],
        effects: &mut Effects<Event>,
    ) {
        self.expire_recovery(now);
        match (codec::decode(bytes), &mut self.phase) {
            (Ok(PeerMessage::Raft(message)), Phase::Running(raft_node)) => {
                match raft_node.has_lost_entries(&message.0) {
                    true => self.leave_quorum(now, "its log lacks acknowledged entries".into()),
                    false => raft_node.handle_message(now, message.0, effects),
                }
            }
            (Ok(PeerMessage::ConfirmVote { term, round }), Phase::Running(raft_node)) => {
                raft_node.confirm_vote(from, term, round, effects);
            }
            (
                Ok(PeerMessage::VoteConfirmed { term, round, incarnation }),
                Phase::Running(raft_node),
            ) => {
                raft_node.count_vote(from, (term, round), incarnation);
            }
            (Ok(PeerMessage::VotePending { term }), Phase::Running(raft_node)) => {
                raft_node.record_pending_vote(from, term, effects);
            }
            (Ok(PeerMessage::ExtendElection { term }), Phase::Running(raft_node)) => {
                raft_node.extend_election(term);
            }
            (Ok(PeerMessage::LogQuery { .. }), _) if self.unread_log.is_some() => {}
            (Ok(PeerMessage::LogQuery { nonce, position, fence_term }), phase) => {
                match (phase, fence_term) {
                    (Phase::Restarted(restart), Some(term)) => restart.accept_fence(term),
                    (Phase::Running(raft_node), Some(term)) => raft_node.accept_fence(term),
                    (_, None) => {}
                }
                let (state, image) = self.get_peer_state(now);
                let log = (image.get_position() > position).then(|| Box::new(image.clone()));
                send_to_peer(from, &PeerMessage::LogReply { nonce, state, log }, effects);
            }
            (Ok(PeerMessage::LogReply { nonce, state, log }), Phase::Restarted(restart)) => {
                restart.handle_reply(now, from, nonce, state, log.map(|log| *log));
            }
            (Ok(PeerMessage::LogOffer { id, progress }), Phase::Running(raft_node)) => {
                if let Some(is_accepted) = raft_node.answer_offer(now, from, progress) {
                    let term = is_accepted.then(|| raft_node.get_term());
                    send_to_peer(from, &PeerMessage::OfferReply { id, term }, effects);
                }
            }
            (Ok(PeerMessage::OfferReply { id, term }), _) if id.0 == self.config.incarnation => {
                match (&mut self.offer, term) {
                    (Some(offer), Some(term)) => offer.record_acceptance(id.1, term),
                    (offer, _) => *offer = None,
                }
            }
            (Ok(_), _) => {}
            (Err(error), _) => tracing::warn!("dropped a message from {from}: {error}"),
        }
    }

    pub(super) fn handle_foreign_peer(&mut self, now: Time, peer: NodeId) {
        if let Phase::Restarted(restart) = &mut self.phase {
            restart.handle_foreign_peer(now, peer);
        }
    }

    fn get_peer_state(&self, now: Time) -> (PeerState, &Image) {
        match &self.phase {
            Phase::Restarted(restart) => (restart.get_state(), &restart.image),
            Phase::Running(raft_node) => (raft_node.get_state(now), raft_node.node.store()),
        }
    }

    pub(super) fn handle_write(
        &mut self,
        now: Time,
        result: io::Result<()>,
        effects: &mut Effects<Event>,
    ) {
        self.expire_recovery(now);
        match (&mut self.phase, result) {
            (Phase::Running(raft_node), Ok(())) => {
                self.stop_cause = None;
                raft_node.finish_write(effects);
            }
            (Phase::Restarted(restart), Ok(())) => restart.finish_write(),
            (_, Err(error)) => self.leave_quorum(now, format!("cannot write its log: {error}")),
        }
        self.is_writing = false;
    }

    /// Continues with an empty log, as a restart would, if an unfinished recovery has timed out. This
    /// precedes every step that could send the recovery's term.
    fn expire_recovery(&mut self, now: Time) {
        let is_expired = match &mut self.phase {
            Phase::Restarted(restart) => restart.expire_recovery(now),
            Phase::Running(raft_node) => raft_node.is_recovery_expired(now),
        };
        if !is_expired {
            return;
        }
        let (id, log) = (self.config.id, build_empty_log(&self.config));
        let mut restart = Restart::new(id, self.rng.random(), log, now, None);
        restart.ignores_unfinished_recovery = true;
        restart.recovery_failure = match &mut self.phase {
            Phase::Restarted(previous) => previous.recovery_failure.take(),
            Phase::Running(raft_node) => {
                self.is_writing = raft_node.is_writing();
                self.offer = Some(LogOffer::new(raft_node.node.store()));
                Some(format!("{id} was paused, or had no contact with most of the cluster"))
            }
        };
        tracing::warn!("abandoning a `manager recover` that did not finish in time");
        (self.phase, self.may_create_world) = (Phase::Restarted(Box::new(restart)), false);
    }

    /// Stops the Raft node, if it runs, and delays the next write.
    fn leave_quorum(&mut self, now: Time, cause: String) {
        if self.stop_cause.as_ref() != Some(&cause) {
            tracing::error!("{} leaves the quorum: {cause}", self.config.id);
        }
        self.stop_cause = Some(cause);
        let retry_time = now + DISK_RETRY_DELAY;
        match &mut self.phase {
            Phase::Restarted(restart) => restart.earliest_join_time = retry_time,
            Phase::Running(raft_node) => {
                self.is_writing = raft_node.is_writing();
                let (nonce, image) = (self.rng.random(), raft_node.node.store().clone());
                let restart = Restart::new(self.config.id, nonce, image, retry_time, None);
                self.phase = Phase::Restarted(Box::new(restart));
            }
        }
    }

    /// Returns the time of the next call.
    pub(super) fn poll(&mut self, now: Time, effects: &mut Effects<Event>) -> Time {
        self.expire_recovery(now);
        if self.get_raft_node().is_some_and(|raft_node| raft_node.is_write_overdue()) {
            self.leave_quorum(now, "a write to its log has timed out".into());
        }
        self.advance_offer(now, effects);
        self.advance_restart(now, effects);
        match &mut self.phase {
            Phase::Restarted(restart) => {
                restart.send_queries(now, self.config.topology.list_nodes(Role::Manager), effects);
                restart.next_query_time
            }
            Phase::Running(raft_node) => {
                raft_node.run_timers(now, effects);
                raft_node.advance(effects);
                raft_node.next_tick_time
            }
        }
    }

    /// Repeats the offer of this manager's log, or forces a quorum if a leader has accepted it.
    fn advance_offer(&mut self, now: Time, effects: &mut Effects<Event>) {
        self.answer_own_offer(now);
        let is_writing = self.is_writing || self.get_raft_node().is_some_and(|it| it.is_writing());
        let Some(offer) = &mut self.offer else { return };
        offer.poll(now, &self.config, effects);
        if !is_writing && let Some(image) = offer.build_forced_image(now, self.config.id) {
            tracing::warn!(
                "{} has a newer catalog than the leader, and replaces it",
                self.config.id
            );
            self.offer = None;
            self.join_raft(now, image);
        }
    }

    /// A manager may be elected after the old quorum has overwritten its log.
    fn answer_own_offer(&mut self, now: Time) {
        let (Some(offer), Phase::Running(raft_node)) = (&mut self.offer, &mut self.phase) else {
            return;
        };
        match raft_node.answer_offer(now, self.config.id, offer.progress) {
            Some(true) => offer.record_acceptance(now, raft_node.get_term()),
            Some(false) => self.offer = None,
            None => {}
        }
    }

    /// Joins Raft if the restart rule allows it, and otherwise writes any fence that is due.
    fn advance_restart(&mut self, now: Time, effects: &mut Effects<Event>) {
        let Phase::Restarted(restart) = &mut self.phase else { return };
        if let Some(unread) = &mut self.unread_log {
            let may_be_replaced = restart.has_intact_peers()
                && (restart.needs_fence() || restart.find_wait_reason(false).is_none());
            match unread.retry_read(now, &*self.disk) {
                Some(log) => {
                    self.offer = log.as_ref().map(LogOffer::new);
                    log.into_iter().for_each(|log| restart.adopt_own_log(log));
                }
                None if may_be_replaced && unread.has_timed_out(now) => {
                    tracing::warn!("{}; replacing it by the peers' log", unread.error);
                }
                None => return,
            }
            self.unread_log = None;
        }
        let is_accepted = self.offer.as_ref().is_some_and(LogOffer::is_accepted);
        if is_accepted || self.is_writing || now < restart.earliest_join_time {
            return;
        }
        let image = match restart.find_wait_reason(self.may_create_world) {
            _ if self.config.defects.contains(Defect::SkipRestartRule) => restart.image.clone(),
            Some(_)
                if self.config.defects.contains(Defect::SkipTermFence) && restart.needs_fence() =>
            {
                restart.build_image()
            }
            Some(_) => {
                self.is_writing = restart.write_fence(&self.disk, effects);
                return;
            }
            None => restart.build_image(),
        };
        self.join_raft(now, image);
    }

    fn join_raft(&mut self, now: Time, image: Image) {
        tracing::debug!("joining Raft at log position {:?}", image.get_position());
        let rng = Pcg64Mcg::from_rng(&mut self.rng);
        let raft_node = RaftNode::new(&self.config, image, self.disk.clone(), rng, now);
        self.phase = Phase::Running(Box::new(raft_node));
    }
}
