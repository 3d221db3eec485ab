//! Sibling histories that have used the same epochs.
//!
//! Layers and retained snapshots are named by epoch alone, so a lineage gives each epoch to one
//! history. After a fork that is the chosen one, and the other's snapshots of those epochs are void.

use std::ops::Range;

use super::{History, Lineage};
use crate::ids::Epoch;

/// No store has a layer this many epochs beyond the newest snapshot that it knows of the layer's
/// history. Every later history begins further away.
pub const MAX_EPOCH_LAG: u64 = 1 << 20;

impl Lineage {
    /// Like [`Self::merge`], but the `snapshots`, and every snapshot that the lineage itself names,
    /// stay in their histories. A history of `others` that overlaps them begins after them instead.
    pub fn merge_after<'a>(&mut self, others: impl Iterator<Item = &'a Self>, snapshots: &[Epoch]) {
        let named = self.0.iter().flat_map(|history| {
            [history.first_epoch, history.base.epoch, history.end.map_or(0, |(_, end)| end)]
        });
        let named = Vec::from_iter(named.chain(snapshots.iter().copied()));
        let mut others = Vec::from_iter(others.cloned());
        let histories = others.iter_mut().flat_map(|other| &mut other.0);
        for history in histories.filter(|it| self.find_history(it.id).is_none()) {
            let overlapped = self.locate(history.first_epoch).history;
            let used = named.iter().filter(|epoch| self.locate(**epoch).history == overlapped);
            history.first_epoch = used.map(|epoch| epoch + 1).fold(history.first_epoch, Epoch::max);
        }
        others.iter().for_each(|other| self.merge(other));
    }

    /// Lists the epochs that `other` gives to another history, among those that a store may have if
    /// it has this lineage and knows of no epoch above `highest_epoch`.
    pub fn list_reassigned_epochs(&self, highest_epoch: Epoch, other: &Self) -> Vec<Range<Epoch>> {
        let current = self.get_current();
        let get_limit = |history: &History| match history.end {
            _ if history.id == current.id => highest_epoch.max(current.first_epoch) + MAX_EPOCH_LAG,
            Some((_, end)) => end.max(history.first_epoch) + MAX_EPOCH_LAG,
            None => Epoch::MAX,
        };
        let mut starts = Vec::from_iter(self.0.iter().chain(&other.0).map(|it| it.first_epoch));
        starts.sort_unstable();
        let ends = starts.iter().skip(1).chain([&Epoch::MAX]);
        let ranges = starts.iter().zip(ends).filter_map(|(&start, &end)| {
            let id =
                Some(self.locate(start).history).filter(|id| *id != other.locate(start).history);
            Some(start..end.min(get_limit(self.find_history(id?)?)))
        });
        ranges.filter(|range| !range.is_empty()).collect()
    }

    /// Returns whether `other` gives snapshot `epoch` and all its ancestors to the same histories.
    pub fn is_located_equally(&self, epoch: Epoch, other: &Self) -> bool {
        self.list_ancestry(self.locate(epoch)).all(|last| {
            let first_epoch = self.find_history(last.history).map_or(0, |it| it.first_epoch);
            [first_epoch, last.epoch].into_iter().all(|it| other.locate(it) == self.locate(it))
        })
    }
}
