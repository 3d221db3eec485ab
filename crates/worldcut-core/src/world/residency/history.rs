//! The snapshots that a table has passed through, and those of a lazy load that changed cold rows.
//!
//! With both, a store that lags can supply every object that has not changed since its newest snapshot.

use std::collections::{HashMap, VecDeque};
use std::ops::RangeInclusive;

use foldhash::fast::FixedState;
use worldcut_protocol::ids::{Epoch, ObjectId};

use crate::world::DecodedBlock;

/// Each rollback adds a range, and a query may repeat them all.
const MAX_RANGE_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct TableHistory {
    /// In ascending order.
    ancestor_epochs: VecDeque<RangeInclusive<Epoch>>,
    /// The end of the last loaded layer whose changes to cold rows are not in `change_epochs`.
    merged_epoch: Option<Epoch>,
    /// The last loaded epoch that changed a cold row of each object, until the table runs.
    change_epochs: HashMap<ObjectId, Epoch, FixedState>,
}

impl TableHistory {
    pub(crate) fn record_block(&mut self, block: &DecodedBlock) {
        let layer = block.layer;
        self.change_epochs.extend(block.dropped_changes.iter().map(|(id, _)| (*id, layer.to)));
        if block.is_last {
            self.record_layer(layer.from, layer.to);
            if layer.from == 0 || block.ends_paged_layer || !block.is_hot_only {
                self.merged_epoch = Some(layer.to);
            }
        }
    }

    /// Records that the load has applied changes to the cold rows of `object`, up to `epoch`.
    pub(super) fn record_change(&mut self, object: ObjectId, epoch: Epoch) {
        self.change_epochs.insert(object, epoch);
    }

    /// Records that the table, which has run since snapshot `parent`, has cut `epoch`.
    pub(crate) fn record_cut(&mut self, parent: Epoch, epoch: Epoch) {
        (self.merged_epoch, self.change_epochs) = Default::default();
        self.record_layer(parent, epoch);
    }

    /// Forgets the epochs after `from`, which a rollback has abandoned, and appends `to`.
    fn record_layer(&mut self, from: Epoch, to: Epoch) {
        let ranges = &mut self.ancestor_epochs;
        while ranges.pop_back_if(|range| *range.start() > from).is_some() {}
        if let Some(last) = ranges.back_mut() {
            let end = from.min(*last.end());
            *last = *last.start()..=if end + 1 == to { to } else { end };
        }
        if ranges.back().is_none_or(|last| *last.end() != to) {
            ranges.push_back(to..=to);
        }
        ranges.drain(..ranges.len().saturating_sub(MAX_RANGE_COUNT));
    }

    /// Returns the first epoch since which the load has found the cold rows of `object` unchanged.
    pub(super) fn find_min_epoch(&self, object: ObjectId) -> Option<Epoch> {
        Some(self.merged_epoch?.max(self.change_epochs.get(&object).copied().unwrap_or(0)))
    }

    /// Lists the table's snapshots, without the ranges that end before `min_epoch`.
    pub(super) fn list_ancestors(&self, min_epoch: Epoch) -> Vec<RangeInclusive<Epoch>> {
        self.ancestor_epochs.iter().filter(|range| *range.end() >= min_epoch).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_epochs_that_a_rollback_abandons_are_no_ancestors() {
        let mut history = TableHistory::default();
        for (parent, epoch) in [(0, 3), (3, 4), (4, 5), (4, 8), (8, 9), (4, 12), (12, 13)] {
            history.record_cut(parent, epoch);
        }
        assert_eq!(history.list_ancestors(4), [3..=4, 12..=13]);
        assert_eq!(history.list_ancestors(5), [12..=13]);
    }
}
