//! Chooses the next promotion or demotion: live managers vote, on as many machines and racks as
//! possible.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::settings::{ManagerSettings, VOTER_COUNTS};
use worldcut_protocol::topology::Topology;

/// The third voter is demoted after this many failure timeouts. The other two are needed for every
/// commit either way, but only then can they restart without it.
const THIRD_VOTER_TIMEOUTS: u32 = 3;

/// The same for the fourth, if it fell silent together with another manager. That is often a
/// partition, after which any three of the four can start cold; of three, all would be needed.
const PARTITIONED_VOTER_TIMEOUTS: u32 = 15;

/// What the leader knows of a member of the Raft group.
pub(super) struct Member {
    pub is_voter: bool,
    /// It is no longer in the topology, or is about to leave it.
    pub is_removed: bool,
    /// Its machine has announced a stop.
    pub is_stopping: bool,
    /// An operator has drained its machine, and may destroy it.
    pub is_drained: bool,
    pub is_in_contact: bool,
    /// It is in contact, and has nearly every entry.
    pub is_current: bool,
    /// The time since its last message, which may precede this leader's election.
    pub silence: Duration,
}

pub(super) struct VoterPlanner<'a> {
    pub leader: NodeId,
    pub members: BTreeMap<NodeId, Member>,
    pub topology: &'a Topology,
    pub settings: &'a ManagerSettings,
    /// The failure timeout, and how long this leader has been able to measure silences.
    pub timeout: Duration,
    pub clock: Duration,
}

impl VoterPlanner<'_> {
    fn list_voters(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.members.iter().filter(|(_, member)| member.is_voter).map(|(id, _)| *id)
    }

    fn list_successors(&self) -> impl Iterator<Item = NodeId> + Clone {
        let voter_count = self.list_voters().filter(|it| !self.members[it].is_removed).count();
        let allows_drained = voter_count < *VOTER_COUNTS.start()
            || 2 * (self.count_drained_voters() + 1) < voter_count + 1;
        let is_ready = move |it: &Member| {
            !it.is_voter
                && !it.is_removed
                && !it.is_stopping
                && it.is_current
                && (allows_drained || !it.is_drained)
        };
        self.members.iter().filter(move |(_, member)| is_ready(member)).map(|(id, _)| *id)
    }

    fn count_drained_voters(&self) -> usize {
        self.members.values().filter(|it| it.is_voter && it.is_drained).count()
    }

    /// Returns whether `manager` must give up its vote because its machine is stopping. That gains
    /// nothing unless two other managers can go on without the stopping ones.
    fn must_yield(&self, manager: NodeId) -> bool {
        let can_stay = |it: &&Member| it.is_in_contact && !it.is_stopping && !it.is_removed;
        self.members[&manager].is_stopping && self.members.values().filter(can_stay).count() >= 2
    }

    /// By default no machine gets a second vote, unless fewer than three could vote otherwise.
    fn get_voter_count(&self) -> usize {
        let managers =
            self.list_voters().filter(|it| !self.must_yield(*it)).chain(self.list_successors());
        let machines = BTreeSet::from_iter(managers.map(|it| self.topology.get_machine(it)));
        self.settings.get_voter_count(machines.len().min(self.topology.machines.len()))
    }

    /// Counts the voters but `ignored` that share the machine of `manager`, and then its rack.
    fn count_colocated(&self, manager: NodeId, ignored: NodeId) -> (usize, usize) {
        let get_machine = |node| self.topology.get_machine(node);
        let get_rack = |node| get_machine(node).map(|it| self.topology.machines[&it].rack);
        let others = self.list_voters().filter(|voter| *voter != manager && *voter != ignored);
        (
            others.clone().filter(|other| get_machine(*other) == get_machine(manager)).count(),
            others.filter(|other| get_rack(*other) == get_rack(manager)).count(),
        )
    }

    fn has_quorum_without(&self, voter: NodeId) -> bool {
        let others = self.list_voters().filter(|other| *other != voter);
        others.clone().filter(|other| self.members[other].is_in_contact).count()
            > others.count() / 2
    }

    /// A dead voter uses up the one absence that the restart rule tolerates. So it is demoted before
    /// its successor is promoted, and also without a successor. A live one first gets its successor,
    /// and is then the surplus voter: two remaining voters could not survive the loss of either.
    fn is_departing(&self, voter: NodeId) -> bool {
        let Member { is_removed, is_drained, is_in_contact, silence, .. } = self.members[&voter];
        let (voter_count, has_successor) =
            (self.list_voters().count(), self.list_successors().next().is_some());
        if self.must_yield(voter) && voter_count > 2 && !(is_in_contact && has_successor) {
            return true;
        }
        // The destruction of the drained machines must leave a majority.
        if is_drained
            && voter_count > *VOTER_COUNTS.start()
            && 2 * self.count_drained_voters() >= voter_count
            && self.members.values().filter(|it| it.is_voter && !it.is_drained).count() >= 2
        {
            return true;
        }
        let remaining_count = voter_count - 1 + usize::from(has_successor);
        let is_silent_too = |it: &Member| {
            !it.is_voter && !it.is_removed && it.silence.abs_diff(silence) < self.timeout
        };
        let timeout_count = match remaining_count {
            count if is_removed && count >= *VOTER_COUNTS.start() => return true,
            ..2 => return false,
            2 => THIRD_VOTER_TIMEOUTS,
            3 if !has_successor && self.members.values().any(is_silent_too) => {
                PARTITIONED_VOTER_TIMEOUTS
            }
            _ => 1,
        };
        silence.min(self.clock) > self.timeout * timeout_count
    }

    pub(super) fn choose_demotion(&self) -> Option<NodeId> {
        let demotable = self.list_voters().filter(|voter| self.has_quorum_without(*voter));
        let surplus = demotable.clone().max_by_key(|voter| {
            let Member { is_in_contact, is_drained, .. } = self.members[voter];
            let colocated_counts = self.count_colocated(*voter, *voter);
            (
                !is_in_contact,
                self.must_yield(*voter),
                is_drained,
                colocated_counts,
                *voter != self.leader,
            )
        });
        let departing = demotable.clone().filter(|voter| self.is_departing(*voter));
        // The leader is last, so that its successor is not a departing voter too.
        let departing = departing.min_by_key(|voter| *voter == self.leader);
        departing.or(surplus.filter(|_| self.list_voters().count() > self.get_voter_count()))
    }

    /// Without a vacancy, a standby is promoted if it would share less than a voter does, or replace a
    /// stopping or drained one. That voter is then the surplus one, so the number of live voters never drops.
    pub(super) fn choose_promotion(&self) -> Option<NodeId> {
        let is_steady = self.list_voters().all(|voter| self.members[&voter].is_current);
        let is_improvement = |standby: NodeId, voter: NodeId| {
            let colocated_counts = self.count_colocated(standby, voter);
            match (self.members[&standby].is_drained, self.members[&voter].is_drained) {
                (false, true) => colocated_counts.0 == 0,
                (false, false) => {
                    self.count_drained_voters() == 0
                        && colocated_counts < self.count_colocated(voter, voter)
                }
                (true, _) => false,
            }
        };
        let replaces_voter = |standby| {
            self.list_voters()
                .any(|voter| self.must_yield(voter) || is_steady && is_improvement(standby, voter))
        };
        let (count, expected) = (self.list_voters().count(), self.get_voter_count());
        let successors = self
            .list_successors()
            .filter(|standby| count < expected || count == expected && replaces_voter(*standby));
        successors.min_by_key(|it| (self.members[it].is_drained, self.count_colocated(*it, *it)))
    }
}
