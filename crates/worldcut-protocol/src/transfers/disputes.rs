//! Epochs of one history that a branch of a fork has completed, and another has abandoned in a rollback.
//!
//! The lineage takes them for ancestors of both branches. The stores of the second branch cover them without
//! any entry, like every abandoned epoch, so only an entry proves that a store has such an epoch.

use serde::{Deserialize, Serialize};

use super::{Batch, Coverage, Entry, Span};
use crate::ids::Epoch;
use crate::lineage::{HistoryId, SnapshotRef};
use crate::placement::{Placement, RECENT_GENERATION_END_COUNT};

/// The epochs `first_epoch..=last_epoch` of `history`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EpochRange {
    pub history: HistoryId,
    pub first_epoch: Epoch,
    pub last_epoch: Epoch,
}

impl EpochRange {
    fn contains(&self, snapshot: SnapshotRef) -> bool {
        self.history == snapshot.history
            && (self.first_epoch..=self.last_epoch).contains(&snapshot.epoch)
    }
}

impl Placement {
    /// Adds the [`Self::disputed_epochs`] between `branches`, which has the last placement of each.
    pub fn record_disputed_epochs(&mut self, branches: &[&Placement]) {
        let ranges = &mut self.disputed_epochs;
        for branch in branches {
            ranges.extend(&branch.disputed_epochs);
            ranges.extend(branches.iter().flat_map(|other| branch.list_abandoned_ends(other)));
        }
        ranges.sort_unstable();
        ranges.dedup_by(|next, previous| {
            let is_adjacent =
                next.history == previous.history && next.first_epoch <= previous.last_epoch + 1;
            if is_adjacent {
                previous.last_epoch = previous.last_epoch.max(next.last_epoch);
            }
            is_adjacent
        });
    }

    /// Lists the last epochs of the histories of `other` that this branch has skipped in a rollback.
    fn list_abandoned_ends(&self, other: &Self) -> impl Iterator<Item = EpochRange> {
        let current = (self.generation, self.lineage.locate(self.first_epoch));
        // Before these, the list may omit any entry.
        let old_count = self.generation_ends.len().saturating_sub(RECENT_GENERATION_END_COUNT);
        other.lineage.list_histories().iter().filter_map(move |history| {
            let (last_generation, last_epoch) = history.end?;
            let ends = self.generation_ends[old_count..].iter().chain([&current]);
            let (_, next_end) =
                ends.clone().find(|it| it.1.history == history.id && it.0 > last_generation)?;
            let shared_ends = ends.filter(|(generation, end)| {
                *generation <= last_generation && end.history == history.id || *end == history.base
            });
            let shared_epoch = shared_ends.map(|(_, end)| end.epoch).max()?;
            let first_epoch = history.first_epoch.max(shared_epoch + 1);
            (first_epoch..next_end.epoch).contains(&last_epoch).then_some(EpochRange {
                history: history.id,
                first_epoch,
                last_epoch,
            })
        })
    }

    /// Returns whether `descendant` has the effects of epoch `ancestor`.
    pub fn is_ancestor(&self, ancestor: SnapshotRef, descendant: SnapshotRef) -> bool {
        let is_bypassed = |range: &EpochRange| {
            let next = SnapshotRef { history: range.history, epoch: range.last_epoch + 1 };
            range.contains(ancestor) && self.lineage.is_ancestor(next, descendant)
        };
        self.lineage.is_ancestor(ancestor, descendant)
            && !self.disputed_epochs.iter().any(is_bypassed)
    }

    /// Returns [`Self::disputed_epochs`] for every shard.
    pub fn build_disputed_coverage(&self) -> Coverage {
        let ranges = self.disputed_epochs.iter();
        let ranges = ranges.map(|it| (it.history, it.first_epoch..=it.last_epoch));
        Coverage::from_ranges(ranges, Vec::from_iter(self.topology.map.list_shards()).into_iter())
    }
}

impl Batch {
    /// Removes the epochs of `disputed` that have no entry in this batch from its coverage.
    pub(super) fn remove_unproven_coverage(&mut self, disputed: &Coverage) {
        if self.coverage.intersect(disputed).is_empty() {
            return;
        }
        let entries = Entry::decode_all(&self.entries).flatten();
        let proven = entries.map(|(Entry { history, id, .. }, _)| Span {
            history,
            shard: id.shard,
            first: id.epoch,
            last: id.epoch,
        });
        self.coverage = self.coverage.subtract(&disputed.subtract(&proven.collect()));
    }
}
