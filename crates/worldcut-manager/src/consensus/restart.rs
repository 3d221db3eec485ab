//! The restart rule. A manager cannot tell that its disk is old, so after any start it stays out
//! of Raft until it has copied whatever it may have promised before.
//!
//! It queries its peers. A *restart quorum* is `n - majority + 2` of the `n` voters, so it shares two
//! voters with any majority, and one of those has a current disk. The manager counts itself, and
//! may join when it has fresh replies from
//!
//! - every voter; or
//! - the leader of the highest term reported, and a restart quorum or a running majority; or
//! - a restart quorum that has synced a *fence*: a term above all that such a quorum reported.
//!
//! It then takes the most complete log and the highest term, and does not vote in that term.
//!
//! The fence replaces the leader's reply. A partitioned leader may hold an acknowledgement that a
//! stale disk has forgotten, and could commit that entry with one more. After the fence too few
//! voters accept its term.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::{Effects, JobClass, Time};

use super::forced_quorum::{ForcedQuorum, is_recovery_unfinished};
use super::image::{INITIAL_POSITION, Image, replace_file};
use super::{PeerMessage, send_to_peer, to_raft_id};
use crate::{Event, join_names};

const QUERY_PERIOD: Duration = Duration::from_millis(100);

/// The last reply of a candidate that has died could name a term that never gets a leader.
const REPLY_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum PeerRole {
    /// Restarted with an empty disk.
    Wiped,
    Restarted,
    /// Running, but not in contact with a leader.
    Leaderless,
    Follower,
    Leader,
}

/// A manager's answer to a `LogQuery`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PeerState {
    pub term: u64,
    /// The highest term that it has made durable since it last restarted or joined.
    pub synced_term: u64,
    pub role: PeerRole,
    /// It leads, and a node has shown that its catalog is not the newest.
    pub is_catalog_stale: bool,
}

/// Returns the size of a restart quorum: 3 of 3 voters, 3 of 4, or 4 of 5.
pub(super) fn compute_restart_quorum(voter_count: usize) -> usize {
    let majority = voter_count / 2 + 1;
    voter_count.min(voter_count + 2 - majority)
}

pub(super) struct Restart {
    id: NodeId,
    role: PeerRole,
    /// Identifies the replies that were sent after this restart.
    nonce: u64,
    /// The most complete log so far, with the highest term so far.
    pub image: Image,
    replies: BTreeMap<NodeId, PeerState>,
    reply_times: BTreeMap<NodeId, Time>,
    /// The fence that this manager waits for. It is valid for the voters of `image`.
    fence_term: Option<u64>,
    /// The highest fence that this manager or a peer waits for.
    term_to_sync: u64,
    synced_term: u64,
    /// The term that the outstanding write makes durable.
    writing_term: Option<u64>,
    pub earliest_join_time: Time,
    pub next_query_time: Time,
    forced: Option<ForcedQuorum>,
    /// What `forced` was waiting for when it timed out.
    pub recovery_failure: Option<String>,
    /// This manager has abandoned a recovery, and must not copy its log back from another survivor.
    pub ignores_unfinished_recovery: bool,
}

impl Restart {
    pub(super) fn new(
        id: NodeId,
        nonce: u64,
        image: Image,
        earliest_join_time: Time,
        forced: Option<ForcedQuorum>,
    ) -> Self {
        let is_empty = image.get_position() == INITIAL_POSITION;
        Self {
            id,
            role: if is_empty { PeerRole::Wiped } else { PeerRole::Restarted },
            nonce,
            image,
            replies: BTreeMap::new(),
            reply_times: BTreeMap::new(),
            fence_term: None,
            term_to_sync: 0,
            synced_term: 0,
            writing_term: None,
            earliest_join_time,
            next_query_time: earliest_join_time,
            forced,
            recovery_failure: None,
            ignores_unfinished_recovery: false,
        }
    }

    /// Continues as an ordinary restart once a recovery has timed out. Returns whether it has just
    /// done so with the log of an earlier, unfinished recovery.
    pub(super) fn expire_recovery(&mut self, now: Time) -> bool {
        let Some(forced) = self.forced.take_if(|it| it.advance_time(now)) else { return false };
        let reason = forced.find_wait_reason(&self.replies);
        let failure = format!("{} {}", self.id, reason.as_deref().unwrap_or("was paused"));
        tracing::warn!("`manager recover` timed out: {failure}");
        self.recovery_failure = Some(failure);
        is_recovery_unfinished(&self.image)
    }

    pub(super) fn get_state(&self) -> PeerState {
        let (term, synced_term) = (self.image.hard_state.0.term, self.synced_term);
        PeerState { term, synced_term, role: self.role, is_catalog_stale: false }
    }

    pub(super) fn send_queries(
        &mut self,
        now: Time,
        managers: impl Iterator<Item = NodeId>,
        effects: &mut Effects<Event>,
    ) {
        if now < self.next_query_time {
            return;
        }
        self.next_query_time = now + QUERY_PERIOD;
        self.replies.retain(|peer, _| now < self.reply_times[peer] + REPLY_LIFETIME);
        let voters = self.image.list_voter_sets().into_iter().flatten();
        let peers: BTreeSet<_> = managers.chain(voters).filter(|peer| *peer != self.id).collect();
        // A manager that cannot write the fence itself must not interrupt the others' election.
        let fence_term = self.fence_term.filter(|term| *term <= self.synced_term);
        let position = self.image.get_position();
        let query = PeerMessage::LogQuery { nonce: self.nonce, position, fence_term };
        for peer in peers {
            send_to_peer(peer, &query, effects);
        }
    }

    pub(super) fn handle_reply(
        &mut self,
        now: Time,
        from: NodeId,
        nonce: u64,
        state: PeerState,
        log: Option<Image>,
    ) {
        if nonce != self.nonce
            || self.ignores_unfinished_recovery && log.as_ref().is_some_and(is_recovery_unfinished)
        {
            return;
        }
        self.merge_log(state.term, log);
        self.replies.insert(from, state);
        self.reply_times.insert(from, now);
    }

    fn merge_log(&mut self, term: u64, log: Option<Image>) {
        let term = self.image.hard_state.0.term.max(term);
        if let Some(log) = log.filter(|log| log.get_position() > self.image.get_position()) {
            if log.list_voter_sets() != self.image.list_voter_sets() {
                self.fence_term = None;
            }
            self.image = log;
        }
        self.image.hard_state.0.term = term;
    }

    /// Takes this manager's own `log`, which it has read only now.
    pub(super) fn adopt_own_log(&mut self, log: Image) {
        if self.forced.is_none() && is_recovery_unfinished(&log) {
            return;
        }
        if log.get_position() > INITIAL_POSITION {
            self.role = PeerRole::Restarted;
        }
        self.merge_log(log.hard_state.0.term, Some(log));
    }

    /// Returns whether a peer's log may replace this manager's own, which it cannot read.
    pub(super) fn has_intact_peers(&self) -> bool {
        self.forced.is_some()
            || self.image.get_position() > INITIAL_POSITION
                && self.replies.values().all(|state| state.role > PeerRole::Wiped)
    }

    /// A manager with another world's data acknowledges nothing until it has restarted, so it counts
    /// as an empty disk. Requiring a majority keeps that manager from counting the others so.
    pub(super) fn handle_foreign_peer(&mut self, now: Time, peer: NodeId) {
        let has_majority = |voters: &BTreeSet<NodeId>| {
            self.count_voters(voters, |state| state.role > PeerRole::Wiped) > voters.len() / 2
        };
        if self.image.list_voter_sets().iter().all(has_majority) {
            let (synced_term, role) = (u64::MAX, PeerRole::Wiped);
            let state = PeerState { term: 0, synced_term, role, is_catalog_stale: false };
            self.handle_reply(now, peer, self.nonce, state, None);
        }
    }

    /// Returns whether a fence is all that this manager lacks. While a peer follows a leader it waits
    /// for that leader's reply instead. An empty log cannot use a fence: its voters are a guess.
    pub(super) fn needs_fence(&self) -> bool {
        self.forced.is_none()
            && self.image.get_position() > INITIAL_POSITION
            && self.get_newest_role() < Some(PeerRole::Follower)
            && self.has_restart_quorum(|_| true)
            && !self.list_missing_voters().is_empty()
    }

    pub(super) fn accept_fence(&mut self, term: u64) {
        self.term_to_sync = self.term_to_sync.max(term);
    }

    /// Chooses a fence if one is needed, and starts to write the highest one. Returns whether a write
    /// has started.
    pub(super) fn write_fence(
        &mut self,
        disk: &Arc<dyn Disk>,
        effects: &mut Effects<Event>,
    ) -> bool {
        if self.fence_term.is_none() && self.needs_fence() {
            let term = self.image.hard_state.0.term + 1;
            let missing = join_names(self.list_missing_voters());
            tracing::info!("raising the term to {term}, to join without {missing}");
            self.fence_term = Some(term);
            self.accept_fence(term);
        }
        if self.synced_term >= self.term_to_sync {
            return false;
        }
        let (mut image, disk) = (self.image.clone(), disk.clone());
        image.hard_state.0.term = image.hard_state.0.term.max(self.term_to_sync);
        self.writing_term = Some(image.hard_state.0.term);
        effects.spawn(JobClass::Urgent, move || Event(replace_file(&*disk, &image.encode_file())));
        true
    }

    /// Records the success of the write that [`Self::write_fence`] started, if there is one.
    pub(super) fn finish_write(&mut self) {
        if let Some(term) = self.writing_term.take() {
            self.synced_term = term;
            self.next_query_time = Time::ZERO;
            self.image.hard_state.0.term = self.image.hard_state.0.term.max(term);
        }
    }

    /// Returns why this manager may not join yet, or `None` if it may.
    pub(super) fn find_wait_reason(&self, may_create_world: bool) -> Option<String> {
        if let Some(forced) = &self.forced {
            let reason = forced.find_wait_reason(&self.replies)?;
            return Some(format!("{} {reason}, for `manager recover`", self.id));
        }
        let reason = self.find_ordinary_wait_reason(may_create_world)?;
        Some(match &self.recovery_failure {
            Some(failure) => format!("`manager recover` timed out: {failure}. Now {reason}"),
            None => reason,
        })
    }

    fn find_ordinary_wait_reason(&self, may_create_world: bool) -> Option<String> {
        let missing = self.list_missing_voters();
        if !missing.is_empty() {
            return Some(format!(
                "{} has restarted and waits for {}; if they are lost, run `manager recover`",
                self.id,
                join_names(missing)
            ));
        }
        let is_empty = self.image.get_position() == INITIAL_POSITION;
        (is_empty && !may_create_world).then(|| {
            "the managers' catalog is empty although the world exists; \
             restore a manager's data directory, or run `manager recover`"
                .to_string()
        })
    }

    /// Returns the voters that have not replied, or none if the other replies suffice.
    fn list_missing_voters(&self) -> BTreeSet<NodeId> {
        let sets = self.image.list_voter_sets();
        let has_running_majority = |voters: &BTreeSet<NodeId>| {
            self.count_voters(voters, |state| state.role > PeerRole::Restarted) > voters.len() / 2
        };
        let has_leaders_log = self.get_newest_role() == Some(PeerRole::Leader)
            && (self.has_restart_quorum(|_| true) || sets.iter().all(has_running_majority));
        let is_synced = |term| self.has_restart_quorum(|state| state.synced_term >= term);
        if has_leaders_log || self.fence_term.is_some_and(is_synced) {
            return BTreeSet::new();
        }
        sets.into_iter().flatten().filter(|voter| self.find_state(*voter).is_none()).collect()
    }

    /// Returns the highest role among the replies that have the highest term.
    fn get_newest_role(&self) -> Option<PeerRole> {
        self.replies.values().map(|state| (state.term, state.role)).max().map(|(_, role)| role)
    }

    /// Returns whether `predicate` holds for a restart quorum of every set that may be in force.
    /// The quorum tolerates one stale disk, so only one empty disk counts.
    fn has_restart_quorum(&self, predicate: impl Fn(&PeerState) -> bool) -> bool {
        self.image.list_voter_sets().iter().all(|voters| {
            let is_wiped = |state: &PeerState| predicate(state) && state.role == PeerRole::Wiped;
            let excess_count = self.count_voters(voters, is_wiped).saturating_sub(1);
            let count = self.count_voters(voters, &predicate) - excess_count;
            count >= compute_restart_quorum(voters.len())
        })
    }

    fn count_voters(
        &self,
        voters: &BTreeSet<NodeId>,
        predicate: impl Fn(&PeerState) -> bool,
    ) -> usize {
        voters.iter().filter_map(|voter| self.find_state(*voter)).filter(predicate).count()
    }

    fn find_state(&self, manager: NodeId) -> Option<PeerState> {
        if manager == self.id {
            Some(self.get_state())
        } else {
            self.replies.get(&manager).copied()
        }
    }

    /// Returns the state with which this manager joins Raft.
    pub(super) fn build_image(&self) -> Image {
        let mut image = match self.forced.as_ref().filter(|forced| forced.is_first_survivor()) {
            Some(forced) => forced.build_image(&self.image),
            None => self.image.clone(),
        };
        // A vote for itself bars a vote for another, and does not make it a candidate.
        image.hard_state.0.vote = to_raft_id(self.id);
        image
    }
}

#[cfg(test)]
mod tests {
    use raft::prelude::ConfState;
    use worldcut_protocol::disk::MemoryDisk;
    use worldcut_protocol::ids::Role;

    use super::super::image::build_checkpoint;
    use super::*;

    const NONCE: u64 = 7;
    const FOLLOWER: PeerState =
        PeerState { term: 4, synced_term: 4, role: PeerRole::Follower, is_catalog_stale: false };
    const LEADER: PeerState = PeerState { role: PeerRole::Leader, ..FOLLOWER };
    const RESTARTED: PeerState = PeerState { role: PeerRole::Restarted, ..FOLLOWER };
    const WIPED: PeerState = PeerState { role: PeerRole::Wiped, ..FOLLOWER };

    /// Restarts the first of five voters, and gives it the replies of the next ones.
    fn restart_with_replies(nonce: u64, replies: &[PeerState]) -> Restart {
        let members = ConfState::from((1..=5, []));
        let image = Image::from_checkpoint(build_checkpoint(&Default::default(), (2, 9), members));
        let id = NodeId::new(Role::Manager, 0);
        let mut restart = Restart::new(id, NONCE, image, Time::ZERO, None);
        deliver_replies(&mut restart, nonce, replies);
        restart
    }

    fn deliver_replies(restart: &mut Restart, nonce: u64, replies: &[PeerState]) {
        for (index, state) in (1..).zip(replies) {
            let peer = NodeId::new(Role::Manager, index);
            restart.handle_reply(Time::ZERO, peer, nonce, *state, None);
        }
    }

    /// Returns a manager that has synced the fence of term 5, which no peer has yet.
    fn restart_with_fence() -> Restart {
        let mut restart = restart_with_replies(NONCE, &[RESTARTED; 3]);
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new(0));
        assert!(restart.write_fence(&disk, &mut Effects::default()));
        restart.finish_write();
        restart
    }

    #[test]
    fn joining_without_a_fence_needs_every_peer_or_a_quorum_with_its_newest_leader() {
        for (replies, may_join) in [
            (&[LEADER, FOLLOWER, FOLLOWER][..], true),
            (&[LEADER, FOLLOWER, RESTARTED], true),
            (&[RESTARTED; 4], true),
            (&[LEADER, FOLLOWER], false),
            (&[FOLLOWER; 3], false),
            (&[RESTARTED; 3], false),
            (&[LEADER, FOLLOWER, PeerState { term: 5, ..FOLLOWER }], false),
        ] {
            let wait_reason = restart_with_replies(NONCE, replies).find_wait_reason(true);
            assert_eq!(wait_reason.is_none(), may_join, "{replies:?}");
        }
    }

    #[test]
    fn a_fence_needs_a_restart_quorum_that_follows_no_leader() {
        for (replies, expected) in [
            (&[RESTARTED; 3][..], true),
            (&[RESTARTED, RESTARTED, WIPED], true),
            (&[RESTARTED, WIPED, WIPED], false),
            (&[RESTARTED; 2], false),
            (&[RESTARTED; 4], false),
            (&[RESTARTED, RESTARTED, FOLLOWER], false),
        ] {
            assert_eq!(restart_with_replies(NONCE, replies).needs_fence(), expected, "{replies:?}");
        }
    }

    #[test]
    fn a_fence_counts_once_a_restart_quorum_has_synced_it() {
        let mut restart = restart_with_fence();
        let unsynced = PeerState { term: 5, ..RESTARTED };
        let synced = PeerState { synced_term: 5, ..unsynced };
        deliver_replies(&mut restart, NONCE, &[synced, synced, unsynced]);
        assert!(restart.find_wait_reason(false).is_some());
        deliver_replies(&mut restart, NONCE, &[synced; 3]);
        assert_eq!(restart.find_wait_reason(false), None);
    }

    #[test]
    fn a_log_with_other_voters_invalidates_the_fence() {
        let mut restart = restart_with_fence();
        let members = ConfState::from(([1, 2, 3, 4, 6], []));
        let log = Image::from_checkpoint(build_checkpoint(&Default::default(), (4, 20), members));
        let synced = PeerState { term: 5, synced_term: 5, ..RESTARTED };
        restart.handle_reply(Time::ZERO, NodeId::new(Role::Manager, 1), NONCE, synced, Some(log));
        deliver_replies(&mut restart, NONCE, &[synced; 3]);
        assert!(restart.needs_fence());
    }

    #[test]
    fn replies_to_an_earlier_restart_do_not_count() {
        assert!(restart_with_replies(NONCE + 1, &[FOLLOWER; 4]).find_wait_reason(true).is_some());
    }

    #[test]
    fn the_highest_term_is_adopted_with_its_vote_spent() {
        let replies = [FOLLOWER, PeerState { term: 9, ..RESTARTED }, FOLLOWER, FOLLOWER];
        let restart = restart_with_replies(NONCE, &replies);
        let state = restart.build_image().hard_state.0;
        assert_eq!((state.term, state.vote), (9, to_raft_id(restart.id)));
    }
}
