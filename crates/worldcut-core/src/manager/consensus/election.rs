//! Counts a vote only if its voter still remembers it once a majority has voted.
//!
//! From four voters up, the restart rule does not need the candidate's reply. A voter that loses its
//! disk could then forget a vote that only the candidate knows of, and help to elect another leader
//! in the same term. Once a majority has the term, every later restart learns it from one of them.

use raft::StateRole;
use raft::prelude::{Message as RaftMessage, MessageType};

use super::restart::compute_restart_quorum;
use super::{PeerMessage, RaftNode, send_to_peer, to_node_id, to_raft_id};
use crate::ids::NodeId;
use crate::manager::Event;
use crate::node::Effects;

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

    /// Holds `vote`, and asks for confirmations if the held votes and its own are a majority.
    pub(super) fn hold_vote(&mut self, vote: RaftMessage, effects: &mut Effects<Event>) {
        let (term, voters) = (vote.term, self.list_voters());
        self.held_votes.insert(to_node_id(vote.from), vote);
        self.held_votes.retain(|voter, held| held.term == term && voters.contains(voter));
        if self.held_votes.len() + 1 > voters.len() / 2 {
            for voter in self.held_votes.keys() {
                send_to_peer(*voter, &PeerMessage::ConfirmVote { term }, effects);
            }
        }
    }

    pub(crate) fn confirm_vote(&self, candidate: NodeId, term: u64, effects: &mut Effects<Event>) {
        if (self.get_term(), self.node.raft.vote) == (term, to_raft_id(candidate)) {
            send_to_peer(candidate, &PeerMessage::VoteConfirmed { term }, effects);
        }
    }

    pub(crate) fn count_vote(&mut self, voter: NodeId, term: u64) {
        if let Some(vote) = self.held_votes.get(&voter).filter(|vote| vote.term == term) {
            self.step_message(vote.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::SeedableRng;
    use rand_pcg::Pcg64Mcg;

    use super::super::{Consensus, Image, Phase};
    use super::*;
    use crate::defect::Defects;
    use crate::disk::MemoryDisk;
    use crate::ids::Role;
    use crate::manager::ManagerOptions;
    use crate::node::{NodeConfig, Time};
    use crate::protocol::Message;
    use crate::topology::{Machine, Topology, WorldMap};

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
}
