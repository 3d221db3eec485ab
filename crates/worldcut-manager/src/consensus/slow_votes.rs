//! Keeps an election open while the vote that decides it waits for a slow disk.
//!
//! A write may take far longer than an election timeout, and each new term would need another one.
//! These messages only postpone timeouts. No vote counts before it is durable.

use std::collections::BTreeSet;

use raft::StateRole;
use raft::prelude::{Message as RaftMessage, MessageType};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::Effects;

use super::image::Protobuf;
use super::{PeerMessage, RaftNode, send_to_peer, to_node_id, to_raft_id};
use crate::Event;

/// The voters that have reported an unwritten vote for this candidate in `term`.
#[derive(Default)]
pub(super) struct PendingVotes {
    term: u64,
    voters: BTreeSet<NodeId>,
}

impl RaftNode {
    /// Tells the candidate of this term if the vote for it waits for a write.
    pub(super) fn report_pending_vote(&self, effects: &mut Effects<Event>) {
        let term = self.get_term();
        let vote = self.list_held_messages().find(|it| {
            it.get_msg_type() == MessageType::MsgRequestVoteResponse
                && !it.reject
                && it.term == term
        });
        if let Some(vote) = vote {
            send_to_peer(to_node_id(vote.to), &PeerMessage::VotePending { term }, effects);
        }
    }

    /// Postpones the supporters' timeouts if the pending votes complete a majority. If a majority
    /// has already answered, a new election among those is quicker.
    pub(crate) fn record_pending_vote(
        &mut self,
        voter: NodeId,
        term: u64,
        effects: &mut Effects<Event>,
    ) {
        if term != self.get_term() || self.node.raft.state != StateRole::Candidate {
            return;
        }
        if self.pending_votes.term != term {
            self.pending_votes = PendingVotes { term, voters: BTreeSet::new() };
        }
        self.pending_votes.voters.insert(voter);
        let get_answer = |voter: &NodeId| {
            let answer = self.node.raft.prs().votes().get(&to_raft_id(*voter)).copied();
            answer.or(self.election.holds_vote(*voter, term).then_some(true))
        };
        let is_supporter = |voter: &&NodeId| {
            get_answer(voter).unwrap_or_else(|| self.pending_votes.voters.contains(voter))
        };
        let voters = self.list_voters();
        let is_majority = |count: usize| count > voters.len() / 2;
        let supporters = Vec::from_iter(voters.iter().filter(is_supporter));
        let silent_voters =
            voters.iter().filter(|it| !is_supporter(it) && get_answer(it).is_none());
        let silent_voters = Vec::from_iter(silent_voters.copied());
        if is_majority(supporters.len())
            && !is_majority(voters.iter().filter_map(get_answer).count())
        {
            for voter in supporters.into_iter().filter(|it| to_raft_id(**it) != self.node.raft.id) {
                send_to_peer(*voter, &PeerMessage::ExtendElection { term }, effects);
            }
            self.extend_election(term);
        }
        silent_voters.into_iter().for_each(|voter| self.repeat_vote_request(voter, effects));
    }

    /// The library asks each voter once. One that has missed that may lack the log to campaign itself.
    fn repeat_vote_request(&self, voter: NodeId, effects: &mut Effects<Event>) {
        let raft = &self.node.raft;
        let mut request = RaftMessage {
            from: raft.id,
            to: to_raft_id(voter),
            term: raft.term,
            index: raft.raft_log.last_index(),
            log_term: raft.raft_log.last_term(),
            ..Default::default()
        };
        request.set_msg_type(MessageType::MsgRequestVote);
        send_to_peer(voter, &PeerMessage::Raft(Box::new(Protobuf(request))), effects);
    }

    pub(crate) fn extend_election(&mut self, term: u64) {
        if term == self.get_term() && self.get_leader().is_none() {
            self.node.raft.election_elapsed = 0;
        }
    }
}
