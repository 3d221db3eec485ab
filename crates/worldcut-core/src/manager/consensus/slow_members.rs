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

/// The backoff ends early after this many consecutive entries, each acknowledged within this delay.
const RECOVERY_ENTRY_COUNT: u32 = 3;
const MAX_RECOVERY_DELAY: Duration = Duration::from_secs(1);

/// While a member is slow, the leader proposes an empty entry after this time without one.
const PROBE_ENTRY_DELAY: Duration = Duration::from_secs(1);

struct Backoff {
    end_time: Duration,
    timely_entry_count: u32,
}

/// The times are on the clock of the leader of `term`, which stands still while that is paused.
#[derive(Default)]
pub(super) struct SlowMembers {
    term: u64,
    /// The committed index that each member is to acknowledge, and since when.
    awaited_indices: BTreeMap<NodeId, (u64, Duration)>,
    backoffs: BTreeMap<NodeId, Backoff>,
    /// The applied index, and when it was first observed.
    last_entry: (u64, Duration),
}

impl SlowMembers {
    pub(super) fn contains(&self, member: NodeId) -> bool {
        self.backoffs.contains_key(&member)
    }

    pub(super) fn needs_probe_entry(&self, clock: Duration) -> bool {
        !self.backoffs.is_empty() && clock >= self.last_entry.1 + PROBE_ENTRY_DELAY
    }
}

impl RaftNode {
    pub(super) fn update_slow_members(&mut self, now: Time, clock: Duration) {
        let (term, voters) = (self.get_term(), self.list_voters());
        let mut slow = std::mem::take(&mut self.slow_members);
        if slow.term != term {
            slow = SlowMembers { term, ..SlowMembers::default() };
        }
        slow.backoffs
            .retain(|_, it| clock < it.end_time && it.timely_entry_count < RECOVERY_ENTRY_COUNT);
        if slow.last_entry.0 != self.applied_index {
            slow.last_entry = (self.applied_index, clock);
        }
        let previous_indices = std::mem::take(&mut slow.awaited_indices);
        for (id, progress) in self.node.raft.prs().iter() {
            let member = to_node_id(*id);
            let is_measured = voters.contains(&member) || slow.contains(member);
            if !is_measured || *id == self.node.raft.id || !self.is_in_contact(now, member) {
                continue;
            }
            let previous = previous_indices.get(&member);
            let awaited = previous.filter(|it| progress.matched < it.0);
            let (index, start_time) = awaited.copied().unwrap_or((self.applied_index, clock));
            slow.awaited_indices.insert(member, (index, start_time));
            if clock > start_time + MAX_ACKNOWLEDGEMENT_DELAY {
                let end_time = clock + SLOW_MEMBER_BACKOFF;
                slow.backoffs.insert(member, Backoff { end_time, timely_entry_count: 0 });
            } else if let Some(backoff) = slow.backoffs.get_mut(&member)
                && let Some(&(previous_index, previous_time)) = previous
            {
                backoff.timely_entry_count = match clock > previous_time + MAX_RECOVERY_DELAY {
                    true => 0,
                    false => backoff.timely_entry_count + u32::from(previous_index < index),
                };
            }
        }
        self.slow_members = slow;
    }
}
