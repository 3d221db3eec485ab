//! Keeps Raft's membership equal to the topology's managers, with live ones as the voters.
//!
//! A change is *settled* once a later proposal has been committed. Until then a candidate that has
//! not applied the change can still win among the old voters, so the restart rule must query those
//! too. Every Raft node takes a checkpoint at that proposal, which drops the old voters from its log.
//! A new member needs that checkpoint as well: it accepts only one that lists it.

use std::collections::BTreeSet;

use raft::prelude::{ConfChange, ConfChangeType};

use super::{RaftNode, to_node_id, to_raft_id};
use crate::ids::NodeId;
use crate::manager::health::Health;
use crate::node::Time;
use crate::settings::VOTER_COUNTS;

/// The most committed entries that a standby may lack when it is promoted.
const MAX_STANDBY_LAG: u64 = 16;

impl RaftNode {
    /// Returns the voters and the standbys.
    pub(crate) fn list_members(&self) -> BTreeSet<NodeId> {
        self.node.raft.prs().iter().map(|(id, _)| to_node_id(*id)).collect()
    }

    /// Proposes the next step towards a membership of `managers`, if the leader can propose.
    ///
    /// A dead voter uses up the one absence that the restart rule tolerates. So it is demoted before
    /// its successor is promoted, and also without a successor while more than three voters remain.
    pub(crate) fn update_membership(
        &mut self,
        now: Time,
        health: &Health,
        managers: &BTreeSet<NodeId>,
        voter_count: usize,
    ) {
        if !self.can_propose() || self.node.raft.has_pending_conf() {
            return;
        }
        if self.is_membership_unsettled {
            return self.propose_changes(&[]);
        }
        let (voters, members) = (self.list_voters(), self.list_members());
        let mut standbys = members.iter().copied().filter(|member| !voters.contains(member));
        let is_ready =
            |standby: &NodeId| managers.contains(standby) && self.is_current(now, *standby);
        let successor = standbys.clone().find(is_ready);
        let is_departing = |voter: &NodeId| {
            !managers.contains(voter)
                || self.get_silence(now, *voter).min(health.clock) > health.timeout
        };
        let can_demote = voters.len() + usize::from(successor.is_some()) > *VOTER_COUNTS.start();
        let mut demotable =
            voters.iter().copied().filter(|voter| self.has_quorum_without(now, *voter));
        let surplus = demotable.clone().next_back().filter(|_| voters.len() > voter_count);
        let departing = demotable.find(is_departing).filter(|_| can_demote);
        if let Some(added) = managers.difference(&members).next() {
            self.propose_membership(ConfChangeType::AddLearnerNode, *added);
        } else if let Some(departing) = departing.or(surplus) {
            match to_raft_id(departing) == self.node.raft.id {
                true => self.resign(now),
                false => self.propose_membership(ConfChangeType::AddLearnerNode, departing),
            }
        } else if let Some(successor) = successor.filter(|_| voters.len() < voter_count) {
            self.propose_membership(ConfChangeType::AddNode, successor);
        } else if let Some(removed) = standbys.find(|standby| !managers.contains(standby)) {
            self.propose_membership(ConfChangeType::RemoveNode, removed);
        }
    }

    fn has_quorum_without(&self, now: Time, voter: NodeId) -> bool {
        let mut others = self.list_voters();
        others.retain(|other| *other != voter);
        self.has_majority_contact(now, &others)
    }

    fn is_current(&self, now: Time, standby: NodeId) -> bool {
        let progress = self.node.raft.prs().get(to_raft_id(standby));
        let matched = progress.map_or(0, |progress| progress.matched);
        self.is_in_contact(now, standby)
            && matched > 0
            && matched + MAX_STANDBY_LAG >= self.applied_index
    }

    fn propose_membership(&mut self, change_type: ConfChangeType, manager: NodeId) {
        tracing::info!("proposing {change_type:?} for {manager}");
        let change = ConfChange { change_type, node_id: to_raft_id(manager), ..Default::default() };
        self.node.propose_conf_change(Vec::new(), change).expect("`can_propose` holds");
    }
}
