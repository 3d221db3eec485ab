//! Keeps Raft's membership equal to the topology's managers, with live ones as the voters.
//!
//! A change is *settled* once a later proposal has been committed. Until then a candidate that has
//! not applied the change can still win among the old voters, so the restart rule must query those
//! too. Every Raft node takes a checkpoint at that proposal, which drops the old voters from its log.
//! A new member needs that checkpoint as well: it accepts only one that lists it.
//!
//! A log shows that commit only with the next entry. So the leader makes a second proposal at once,
//! after which every restart quorum has a log that needs only the new voters.

use std::collections::BTreeSet;

use raft::prelude::{ConfChange, ConfChangeType};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::Time;
use worldcut_protocol::topology::MachineIndex;

use super::voters::{Member, VoterPlanner};
use super::{RaftNode, to_node_id, to_raft_id};
use crate::observations::Observations;

/// The most committed entries that a standby may lack when it is promoted.
const MAX_STANDBY_LAG: u64 = 16;

/// A membership change after which fewer than two proposals have been applied.
#[derive(Clone, Copy)]
pub(super) struct RecentChange {
    pub promoted: Option<NodeId>,
    pub is_settled: bool,
}

/// A demotion that waits for a quorum to confirm the leadership. If another voter has just been lost,
/// the proposal could not be committed, but a restart would need all of the smaller set of voters.
#[derive(Clone, Copy)]
pub(super) struct PendingDemotion {
    voter: NodeId,
    term: u64,
    confirmation: u64,
}

impl RaftNode {
    /// Returns whether [`Self::update_membership`] should be called before its next regular call.
    pub(crate) fn is_demotion_confirmed(&self) -> bool {
        self.pending_demotion.is_some_and(|it| self.is_confirmed(it.confirmation))
    }

    /// Returns the voters and the standbys.
    pub(crate) fn list_members(&self) -> BTreeSet<NodeId> {
        self.node.raft.prs().iter().map(|(id, _)| to_node_id(*id)).collect()
    }

    /// Returns the voters, without one whose promotion a restart may not know to be settled, or whose
    /// demotion it may already find in the log.
    pub(crate) fn list_settled_voters(&self) -> Vec<NodeId> {
        let promoted = self.last_change.and_then(|change| change.promoted);
        let proposed = self.node.store().list_voter_sets().pop().unwrap_or_default();
        let is_settled = |voter: &NodeId| Some(*voter) != promoted && proposed.contains(voter);
        self.list_voters().into_iter().filter(is_settled).collect()
    }

    /// Returns the managers that a commit or a restart may need. Until a membership change is
    /// settled, that includes former voters.
    pub(crate) fn list_needed_managers(&self) -> BTreeSet<NodeId> {
        match self.last_change {
            Some(_) => self.list_members(),
            None => self.list_voters().into_iter().collect(),
        }
    }

    /// Proposes the next step towards a membership of `managers`, if the leader can propose.
    /// Returns whether none is left.
    pub(crate) fn update_membership(
        &mut self,
        now: Time,
        observed: &Observations,
        managers: &BTreeSet<NodeId>,
        drained_machines: &BTreeSet<MachineIndex>,
    ) -> bool {
        let term = self.get_term();
        let pending = self.pending_demotion.take().filter(|pending| pending.term == term);
        if !self.can_propose() || self.node.raft.has_pending_conf() {
            return false;
        }
        if self.last_change.is_some() {
            self.propose_changes(&[]);
            return false;
        }
        let (voters, members) = (self.list_voters(), self.list_members());
        let leader = to_node_id(self.node.raft.id);
        let describe_member = |id: NodeId| Member {
            is_voter: voters.contains(&id),
            is_removed: !managers.contains(&id),
            is_stopping: self.catalog.is_stopping(id),
            is_drained: observed
                .get_topology()
                .get_machine(id)
                .is_some_and(|it| drained_machines.contains(&it)),
            is_in_contact: self.is_in_contact(now, id),
            is_current: id == leader || self.is_current(now, id),
            silence: self.get_silence(now, id),
        };
        let planner = VoterPlanner {
            leader,
            members: members.iter().map(|id| (*id, describe_member(*id))).collect(),
            topology: observed.get_topology(),
            settings: &observed.config.settings.manager,
            timeout: observed.health.timeout,
            clock: observed.health.clock,
        };
        if let Some(added) = managers.difference(&members).next() {
            self.propose_membership(ConfChangeType::AddLearnerNode, *added);
        } else if let Some(departing) = planner.choose_demotion() {
            match pending.filter(|pending| pending.voter == departing) {
                _ if departing == leader => {
                    self.transfer_leadership(
                        now,
                        self.applied_index,
                        "this manager is to stop voting",
                    );
                }
                Some(pending) if self.is_confirmed(pending.confirmation) => {
                    self.propose_membership(ConfChangeType::AddLearnerNode, departing);
                }
                Some(pending) => self.pending_demotion = Some(pending),
                None => {
                    let confirmation = self.request_confirmation();
                    self.pending_demotion =
                        Some(PendingDemotion { voter: departing, term, confirmation });
                }
            }
        } else if let Some(successor) = planner.choose_promotion() {
            self.propose_membership(ConfChangeType::AddNode, successor);
        } else if let Some(removed) = members.difference(managers).find(|it| !voters.contains(it)) {
            self.propose_membership(ConfChangeType::RemoveNode, *removed);
        } else {
            return true;
        }
        false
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
