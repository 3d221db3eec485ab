//! Counts a vote only if its voter still remembers it once a majority has voted.
//!
//! From four voters up, the restart rule does not need the candidate's reply. A voter that loses its
//! disk could then forget a vote that only the candidate knows of, and help to elect another leader
//! in the same term. Once a majority has the term, every later restart learns it from one of them.
//!
//! They must have it at one instant, or each could forget it before the next has voted. So a majority
//! confirms in one *round*, which starts after their votes, and from the processes that cast them.

use std::collections::{BTreeMap, BTreeSet};

use raft::StateRole;
use raft::prelude::{Message as RaftMessage, MessageType};
use worldcut_protocol::ids::{Incarnation, NodeId};
use worldcut_protocol::node::Effects;

use super::restart::compute_restart_quorum;
use super::{PeerMessage, RaftNode, send_to_peer, to_node_id, to_raft_id};
use crate::Event;

struct HeldVote {
    message: RaftMessage,
    first_round: u64,
    confirmed_rounds: BTreeSet<u64>,
}

pub(super) struct Election {
    incarnation: Incarnation,
    round: u64,
    held_votes: BTreeMap<NodeId, HeldVote>,
}

impl Election {
    pub(super) fn new(incarnation: Incarnation) -> Self {
        Self { incarnation, round: 0, held_votes: BTreeMap::new() }
    }

    pub(super) fn holds_vote(&self, voter: NodeId, term: u64) -> bool {
        self.held_votes.get(&voter).is_some_and(|held| held.message.term == term)
    }

    /// Adds this process's incarnation to `message` if it is a vote, whose context Raft ignores.
    pub(super) fn sign_vote(&self, mut message: RaftMessage) -> RaftMessage {
        if message.get_msg_type() == MessageType::MsgRequestVoteResponse {
            message.context = self.incarnation.to_le_bytes().to_vec().into();
        }
        message
    }
}

impl RaftNode {
    /// Returns whether `message` is a vote for this candidate that needs a confirmation.
    pub(super) fn is_unconfirmed_vote(&self, message: &RaftMessage) -> bool {
        if message.get_msg_type() != MessageType::MsgRequestVoteResponse {
            return false;
        }
        let voter_count = self.list_voters().len();
        !message.reject
            && message.term == self.get_term()
            && self.node.raft.state == StateRole::Candidate
            && compute_restart_quorum(voter_count) < voter_count
    }

    /// Holds `vote`, and starts a round of confirmations if the held votes and its own are a majority.
    pub(super) fn hold_vote(&mut self, vote: RaftMessage, effects: &mut Effects<Event>) {
        let (term, voters) = (vote.term, self.list_voters());
        let Election { round, held_votes, .. } = &mut self.election;
        *round += 1;
        let held =
            HeldVote { message: vote, first_round: *round, confirmed_rounds: BTreeSet::new() };
        held_votes.insert(to_node_id(held.message.from), held);
        held_votes.retain(|voter, held| held.message.term == term && voters.contains(voter));
        if held_votes.len() + 1 > voters.len() / 2 {
            for voter in held_votes.keys() {
                send_to_peer(*voter, &PeerMessage::ConfirmVote { term, round: *round }, effects);
            }
        }
    }

    pub(crate) fn confirm_vote(
        &self,
        candidate: NodeId,
        term: u64,
        round: u64,
        effects: &mut Effects<Event>,
    ) {
        if (self.get_term(), self.node.raft.vote) == (term, to_raft_id(candidate)) {
            let incarnation = self.election.incarnation;
            send_to_peer(
                candidate,
                &PeerMessage::VoteConfirmed { term, round, incarnation },
                effects,
            );
        }
    }

    /// Passes the votes to Raft once a majority has confirmed them in `round`.
    pub(crate) fn count_vote(
        &mut self,
        voter: NodeId,
        (term, round): (u64, u64),
        incarnation: Incarnation,
    ) {
        let voter_count = self.list_voters().len();
        let held_votes = &mut self.election.held_votes;
        let Some(held) = held_votes.get_mut(&voter) else { return };
        let is_same_vote =
            held.message.term == term && held.message.context[..] == incarnation.to_le_bytes();
        if !is_same_vote || round < held.first_round {
            return;
        }
        held.confirmed_rounds.insert(round);
        let confirmed = held_votes.values().filter(|held| held.confirmed_rounds.contains(&round));
        let votes = Vec::from_iter(confirmed.map(|held| held.message.clone()));
        if votes.len() + 1 > voter_count / 2 {
            votes.into_iter().for_each(|vote| self.step_message(vote));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::SeedableRng;
    use rand_pcg::Pcg64Mcg;
    use worldcut_protocol::defect::Defects;
    use worldcut_protocol::disk::MemoryDisk;
    use worldcut_protocol::ids::Role;
    use worldcut_protocol::node::{NodeConfig, Time};
    use worldcut_protocol::protocol::Message;
    use worldcut_protocol::topology::{Machine, Topology, WorldMap};

    use super::super::{Consensus, Image, Phase};
    use super::*;
    use crate::ManagerOptions;

    /// Five voters whose timers never run.
    struct Voters {
        voters: Vec<Consensus>,
        in_flight: Vec<(NodeId, NodeId, Message)>,
    }

    /// Returns a voter that has joined with an empty log.
    fn start_voter(index: u32) -> Consensus {
        let machines = vec![Machine { host: String::new(), rack: 0 }; 5];
        let topology =
            Arc::new(Topology::with_voter_count(machines, WorldMap::new(1, 1), 5, |_| 0));
        let image = Image::new(topology.list_nodes(Role::Manager), 5);
        let (id, settings, defects) =
            (NodeId::new(Role::Manager, index), Default::default(), Defects::default());
        let config = NodeConfig { id, incarnation: 0, topology, settings, defects };
        let (disk, rng) = (Arc::new(MemoryDisk::new(0)), Pcg64Mcg::seed_from_u64(0));
        let raft_node = RaftNode::new(&config, image, disk.clone(), rng, Time::ZERO);
        let consensus = Consensus::open(config, disk, &ManagerOptions::default()).unwrap();
        Consensus { phase: Phase::Running(Box::new(raft_node)), ..consensus }
    }

    impl Voters {
        fn get_raft_node(&mut self, index: usize) -> &mut RaftNode {
            self.voters[index].get_raft_node().unwrap()
        }

        /// Runs `step` on a voter, and then the writes that follow from it.
        fn run_step(
            &mut self,
            index: usize,
            step: impl FnOnce(&mut Consensus, &mut Effects<Event>),
        ) {
            let (voter, mut effects) = (&mut self.voters[index], Effects::default());
            step(voter, &mut effects);
            voter.poll(Time::ZERO, &mut effects);
            while let Some(job) = effects.jobs.pop() {
                voter.handle_write(Time::ZERO, (job.work)().0, &mut effects);
                voter.poll(Time::ZERO, &mut effects);
            }
            let sends = effects.sends.into_iter();
            self.in_flight.extend(sends.map(|(to, message)| (voter.config.id, to, message)));
        }

        fn start_campaign(&mut self, index: usize) {
            self.run_step(index, |voter, _| {
                voter.get_raft_node().unwrap().node.campaign().unwrap()
            });
        }

        /// Delivers the messages within `group`, for `hop_count` hops. The others stay in flight.
        fn deliver_messages(&mut self, group: &[u32], hop_count: usize) {
            for _ in 0..hop_count {
                let messages = self.in_flight.extract_if(.., |(from, to, _)| {
                    group.contains(&from.index) && group.contains(&to.index)
                });
                for (from, to, message) in Vec::from_iter(messages) {
                    let Message::Consensus(bytes) = message else { unreachable!() };
                    self.run_step(to.index as usize, |voter, effects| {
                        voter.handle_message(Time::ZERO, from, &bytes, effects);
                    });
                }
            }
        }
    }

    #[test]
    fn a_vote_that_a_lost_disk_has_erased_elects_no_second_leader() {
        let mut voters =
            Voters { voters: (0..5).map(start_voter).collect(), in_flight: Vec::new() };
        voters.start_campaign(0);
        // The pre-vote, and then the vote of voter 1 only.
        voters.deliver_messages(&[0, 1, 2], 2);
        voters.deliver_messages(&[0, 1], 10);
        voters.voters[1] = start_voter(1);
        voters.start_campaign(4);
        voters.deliver_messages(&[1, 3, 4], 10);
        voters.deliver_messages(&[0, 1, 2], 10);
        assert!((0..5).all(|index| voters.get_raft_node(index).get_term() == 2));
        let leaders =
            Vec::from_iter((0..5).filter(|index| voters.get_raft_node(*index).is_leader()));
        assert_eq!(leaders, [4]);
    }

    #[test]
    fn votes_that_two_lost_disks_have_erased_in_turn_elect_no_second_leader() {
        let mut voters =
            Voters { voters: (0..5).map(start_voter).collect(), in_flight: Vec::new() };
        voters.start_campaign(0);
        voters.deliver_messages(&[0, 1, 2], 2);
        voters.deliver_messages(&[0, 2], 10);
        voters.voters[2] = start_voter(2);
        // Voter 1 votes and confirms, and then forgets that too.
        voters.deliver_messages(&[0, 1], 10);
        voters.voters[1] = start_voter(1);
        voters.deliver_messages(&[0, 3], 10);
        voters.start_campaign(4);
        voters.deliver_messages(&[1, 2, 4], 10);
        assert!((0..5).all(|index| voters.get_raft_node(index).get_term() == 2));
        let leaders =
            Vec::from_iter((0..5).filter(|index| voters.get_raft_node(*index).is_leader()));
        assert_eq!(leaders, [4]);
    }
}
