//! The copy of the catalog that the leader sends to every store, for `manager recover`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, Generation};
use crate::lineage::HistoryId;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub version: CheckpointVersion,
    /// The tagged encoding of the catalog, which only managers read. Empty on a new disk.
    pub catalog: Bytes,
}

/// The state of the catalog when a checkpoint was taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointVersion {
    pub history: HistoryId,
    pub generation: Generation,
    /// The newest snapshot.
    pub snapshot: Epoch,
    pub placement_version: u64,
    /// Counts the changes that need a new checkpoint.
    pub revision: u64,
}

impl CheckpointVersion {
    /// Returns whether a checkpoint of this version has every change that one of `other` has.
    pub fn includes(self, other: Self) -> bool {
        self.history == other.history && self >= other
    }
}
