//! The restart rule. A manager cannot tell that its disk is old, so after any start it stays out
//! of Raft until it has copied whatever it may have promised before.
//!
//! It probes its peers, and may join when it has fresh replies from either
//!
//! - every other voter; or
//! - a majority of the voters, none of them restarted, and the leader of their highest term.
//!
//! It then takes the most complete log and the highest term, and does not vote in that term.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::prelude::ConfState;
use serde::{Deserialize, Serialize};

use super::image::{INITIAL_POSITION, Image, LogPosition, build_checkpoint};
use super::{PeerMessage, send_to_peer, to_raft_id};
use crate::ids::NodeId;
use crate::manager::{Event, join_names};
use crate::node::{Effects, Time};

const PROBE_PERIOD: Duration = Duration::from_millis(100);

/// The last reply of a candidate that has died could name a term that never gets a leader.
const REPLY_LIFETIME: Duration = Duration::from_secs(2);

/// Added to the term and index by `manager recover`, to pass any that the lost managers reached.
const FORCED_POSITION_STEP: LogPosition = (1 << 20, 1 << 32);

/// A manager's answer to a probe.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PeerState {
    pub term: u64,
    pub is_restarted: bool,
    pub is_leader: bool,
}

pub struct Restart {
    id: NodeId,
    /// Identifies the replies that were sent after this restart.
    nonce: u64,
    /// The most complete log so far, with the highest term so far.
    pub image: Image,
    replies: BTreeMap<NodeId, PeerState>,
    reply_times: BTreeMap<NodeId, Time>,
    pub earliest_join_time: Time,
    pub next_probe_time: Time,
    /// See [`crate::manager::ManagerOptions::forced_voters`].
    survivors: Option<BTreeSet<NodeId>>,
}

impl Restart {
    pub fn new(
        id: NodeId,
        nonce: u64,
        image: Image,
        earliest_join_time: Time,
        survivors: Option<BTreeSet<NodeId>>,
    ) -> Self {
        Self {
            id,
            nonce,
            image,
            replies: BTreeMap::new(),
            reply_times: BTreeMap::new(),
            earliest_join_time,
            next_probe_time: earliest_join_time,
            survivors,
        }
    }

    pub fn send_probes(
        &mut self,
        now: Time,
        managers: impl Iterator<Item = NodeId>,
        effects: &mut Effects<Event>,
    ) {
        if now < self.next_probe_time {
            return;
        }
        self.next_probe_time = now + PROBE_PERIOD;
        self.replies.retain(|peer, _| now < self.reply_times[peer] + REPLY_LIFETIME);
        let voters = self.image.list_voter_sets().into_iter().flatten();
        let peers: BTreeSet<_> = managers.chain(voters).filter(|peer| *peer != self.id).collect();
        let probe = PeerMessage::Probe { nonce: self.nonce, position: self.image.get_position() };
        for peer in peers {
            send_to_peer(peer, &probe, effects);
        }
    }

    pub fn handle_reply(
        &mut self,
        now: Time,
        from: NodeId,
        nonce: u64,
        state: PeerState,
        log: Option<Image>,
    ) {
        if nonce != self.nonce {
            return;
        }
        let term = self.image.hard_state.0.term.max(state.term);
        if let Some(log) = log.filter(|log| log.get_position() > self.image.get_position()) {
            self.image = log;
        }
        self.image.hard_state.0.term = term;
        self.replies.insert(from, state);
        self.reply_times.insert(from, now);
    }

    /// Returns why this manager may not join yet, or `None` if it may.
    pub fn find_obstacle(&self, may_create_world: bool) -> Option<String> {
        let missing = match &self.survivors {
            Some(survivors) => self.list_missing_survivors(survivors),
            None => {
                let sets = self.image.list_voter_sets();
                sets.iter().flat_map(|voters| self.list_missing_voters(voters)).collect()
            }
        };
        if !missing.is_empty() {
            return Some(format!(
                "{} has restarted and waits for {}; if they are lost, run `manager recover`",
                self.id,
                join_names(missing)
            ));
        }
        let is_empty = self.image.get_position() == INITIAL_POSITION;
        (is_empty && !may_create_world && self.survivors.is_none()).then(|| {
            "the managers' catalog is empty although the world exists; \
             restore a manager's data directory, or run `manager recover`"
                .to_string()
        })
    }

    fn list_missing_voters(&self, voters: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let peers = || voters.iter().copied().filter(|voter| *voter != self.id);
        let replies = peers().filter_map(|voter| self.replies.get(&voter));
        let active_count = replies.filter(|state| !state.is_restarted).count();
        // An acknowledgement from before the restart may yet commit an entry that only the leader
        // holds, so a majority without the leader is not enough.
        let newest = self.replies.values().max_by_key(|state| (state.term, state.is_leader));
        let has_leader = newest.is_some_and(|state| state.is_leader);
        if has_leader && active_count > voters.len() / 2 {
            return BTreeSet::new();
        }
        peers().filter(|voter| !self.replies.contains_key(voter)).collect()
    }

    /// The first survivor collects the others' logs; they wait until it leads.
    fn list_missing_survivors(&self, survivors: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let peers = survivors.iter().copied().filter(|survivor| *survivor != self.id);
        if self.is_forcing_quorum() {
            return peers.filter(|peer| !self.replies.contains_key(peer)).collect();
        }
        let is_leader = |peer: &NodeId| self.replies.get(peer).is_some_and(|state| state.is_leader);
        let has_leader = survivors.iter().any(is_leader);
        peers.take(1).filter(|_| !has_leader).collect()
    }

    fn is_forcing_quorum(&self) -> bool {
        self.survivors.as_ref().is_some_and(|survivors| survivors.first() == Some(&self.id))
    }

    /// Returns the state with which this manager joins Raft.
    pub fn build_image(&self) -> Image {
        let mut image = match self.is_forcing_quorum() {
            true => self.force_quorum(),
            false => self.image.clone(),
        };
        // A vote for itself bars a vote for another, and does not make it a candidate.
        image.hard_state.0.vote = to_raft_id(self.id);
        image
    }

    /// Commits the whole log, with this manager as the only voter. As the leader it then adds the
    /// others.
    fn force_quorum(&self) -> Image {
        let mut catalog = self.image.decode_catalog();
        for entry in &self.image.entries {
            super::apply_entry(&mut catalog, &entry.0);
        }
        catalog.is_recovered = true;
        let term = self.image.hard_state.0.term + FORCED_POSITION_STEP.0;
        let index = self.image.get_position().1 + FORCED_POSITION_STEP.1;
        let members = ConfState::from(([to_raft_id(self.id)], []));
        Image::from_checkpoint(build_checkpoint(&catalog, (term, index), members))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::Role;

    const NONCE: u64 = 7;
    const FOLLOWER: PeerState = PeerState { term: 4, is_restarted: false, is_leader: false };
    const LEADER: PeerState = PeerState { is_leader: true, ..FOLLOWER };
    const RESTARTED: PeerState = PeerState { is_restarted: true, ..FOLLOWER };

    /// Restarts the first of five voters, and gives it the replies of the next ones.
    fn restart_with_replies(nonce: u64, replies: &[PeerState]) -> Restart {
        let managers = || (0..5).map(|index| NodeId::new(Role::Manager, index));
        let id = NodeId::new(Role::Manager, 0);
        let mut restart = Restart::new(id, NONCE, Image::new(managers(), 5), Time::ZERO, None);
        for (peer, state) in managers().skip(1).zip(replies) {
            restart.handle_reply(Time::ZERO, peer, nonce, *state, None);
        }
        restart
    }

    #[test]
    fn joining_needs_every_peer_or_a_running_majority_with_its_newest_leader() {
        for (replies, may_join) in [
            (&[LEADER, FOLLOWER, FOLLOWER][..], true),
            (&[RESTARTED; 4], true),
            (&[LEADER, FOLLOWER], false),
            (&[LEADER, FOLLOWER, RESTARTED], false),
            (&[FOLLOWER; 3], false),
            (&[LEADER, FOLLOWER, PeerState { term: 5, ..FOLLOWER }], false),
        ] {
            let obstacle = restart_with_replies(NONCE, replies).find_obstacle(true);
            assert_eq!(obstacle.is_none(), may_join, "{replies:?}");
        }
    }

    #[test]
    fn replies_to_an_earlier_restart_do_not_count() {
        assert!(restart_with_replies(NONCE + 1, &[FOLLOWER; 4]).find_obstacle(true).is_some());
    }

    #[test]
    fn the_highest_term_is_adopted_with_its_vote_spent() {
        let replies = [FOLLOWER, PeerState { term: 9, ..RESTARTED }, FOLLOWER, FOLLOWER];
        let restart = restart_with_replies(NONCE, &replies);
        let state = restart.build_image().hard_state.0;
        assert_eq!((state.term, state.vote), (9, to_raft_id(restart.id)));
    }
}
