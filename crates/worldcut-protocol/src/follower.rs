//! Which directives and placements a server or a gateway follows.
//!
//! Terms, generations, versions and epochs order events only within one history. After a cold start
//! from old disks, the managers reuse the numbers that a partitioned node already knows.

use crate::lineage::HistoryId;
use crate::placement::Placement;
use crate::protocol::control::Directive;

#[derive(Default)]
pub struct Follower {
    /// The term of the last accepted directive.
    pub term: u64,
    /// Its history, unless it had no generation.
    pub history: Option<HistoryId>,
}

impl Follower {
    /// Returns whether `directive` is from the newest leader. A lower term counts only if its history
    /// is unknown to `placement`, and the previous leader has been silent for the failure timeout.
    pub fn accept_directive(
        &mut self,
        directive: &Directive,
        placement: Option<&Placement>,
        has_leader_timed_out: bool,
    ) -> bool {
        let history = (directive.generation > 0).then_some(directive.history);
        let next = Self { term: directive.term, history };
        let is_accepted =
            next.term >= self.term || has_leader_timed_out && next.is_superseded(placement);
        if is_accepted {
            *self = next;
        }
        is_accepted
    }

    /// Returns whether the leader is in a history that `placement` does not know. The node must then
    /// neither compare the numbers of `placement` with other nodes' nor report them.
    pub fn is_superseded(&self, placement: Option<&Placement>) -> bool {
        let known = self.history.zip(placement);
        known.is_some_and(|(history, placement)| placement.lineage.find_history(history).is_none())
    }

    /// Returns whether `new` replaces `old`. Between two siblings, the leader's history decides.
    pub fn is_replacement(&self, new: &Placement, old: Option<&Placement>) -> bool {
        old.is_none_or(|old| new.is_newer_than(old).unwrap_or(self.history == Some(new.get_id().0)))
    }
}
