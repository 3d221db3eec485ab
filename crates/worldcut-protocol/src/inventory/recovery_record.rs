//! The part of the catalog that is not in the placement, and that `manager recover` needs.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, Generation, NodeId};
use crate::lineage::{HistoryId, Lineage, SnapshotRef};
use crate::protocol::admin::SnapshotInfo;

/// The leader sends it to every store, which saves it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecoveryRecord {
    pub history: HistoryId,
    pub version: RecordVersion,
    /// The snapshots that only an operator removes, and without `is_retained` those that are pinned
    /// only for readers.
    pub snapshots: Vec<SnapshotInfo>,
    /// The servers that an operator has drained.
    pub drained: BTreeSet<NodeId>,
    /// The stores whose removal has begun or finished.
    pub departing_stores: BTreeSet<NodeId>,
    /// Those of the generations that have ended, oldest first.
    pub completions: Vec<Completion>,
}

/// Orders the records of one history and of its ancestors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordVersion {
    /// The catalog's generation, newest snapshot and placement version at the record's last change.
    pub catalog: (Generation, Epoch, u64),
    pub term: u64,
    /// Counts the changes within `term`.
    pub sequence: u64,
}

/// Consecutive epochs that no rollback has abandoned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completion {
    pub first_epoch: Epoch,
    pub last: SnapshotRef,
}

impl Completion {
    /// Returns the epochs, unless `lineage` gives them to another history.
    pub fn get_epochs(&self, lineage: &Lineage) -> Option<std::ops::RangeInclusive<Epoch>> {
        (lineage.locate(self.last.epoch) == self.last).then_some(self.first_epoch..=self.last.epoch)
    }
}
