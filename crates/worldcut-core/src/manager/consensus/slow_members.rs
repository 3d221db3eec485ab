//! Finds the voters that answer heartbeats, but whose writes take too long for an election.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{RaftNode, to_node_id};
use crate::ids::NodeId;
use crate::node::Time;

/// A voter is slow if it is in contact, and has not acknowledged a committed entry for this long.
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(4);

/// How long it then counts as slow. It may be current only because there is no new entry.
const SLOW_MEMBER_BACKOFF: Duration = Duration::from_secs(60);

/// The times are on the clock of the leader of `term`, which stands still while that is paused.
#[derive(Default)]
pub(super) struct SlowMembers {
    term: u64,
    /// The committed index that each member is to acknowledge, and since when.
    awaited_indices: BTreeMap<NodeId, (u64, Duration)>,
    backoff_end_times: BTreeMap<NodeId, Duration>,
}

impl SlowMembers {
    pub(super) fn contains(&self, member: NodeId) -> bool {
        self.backoff_end_times.contains_key(&member)
    }
}

impl RaftNode {
    pub(super) fn update_slow_members(&mut self, now: Time, clock: Duration) {
        let (term, voters) = (self.get_term(), self.list_voters());
        let mut slow = std::mem::take(&mut self.slow_members);
        if slow.term != term {
            slow = SlowMembers { term, ..SlowMembers::default() };
        }
        slow.backoff_end_times.retain(|_, end_time| clock < *end_time);
        let previous_indices = std::mem::take(&mut slow.awaited_indices);
        for (id, progress) in self.node.raft.prs().iter() {
            let member = to_node_id(*id);
            let is_measured = voters.contains(&member) || slow.contains(member);
            if !is_measured || *id == self.node.raft.id || !self.is_in_contact(now, member) {
                continue;
            }
            let awaited = previous_indices.get(&member).filter(|it| progress.matched < it.0);
            let (index, start_time) = awaited.copied().unwrap_or((self.applied_index, clock));
            slow.awaited_indices.insert(member, (index, start_time));
            if clock > start_time + MAX_ACKNOWLEDGEMENT_DELAY {
                slow.backoff_end_times.insert(member, clock + SLOW_MEMBER_BACKOFF);
            }
        }
        self.slow_members = slow;
    }
}
