//! The classes in which a store's disk space and bandwidth are allocated.
//!
//! The leader plans with these limits and each store enforces them, so a wrong estimate of a size
//! can delay a copy but cannot take the space that deltas need.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, NodeId};

/// For a manager's log and the cluster directory's small files, which may share the file system.
pub const SHARED_RESERVE_BYTES: u64 = 4 << 20;
/// Compaction alone may use free space of the archive's size divided by this, up to the maximum.
pub const COMPACTION_RESERVE_DIVISOR: u64 = 8;
pub const MAX_COMPACTION_RESERVE_BYTES: u64 = 2 << 30;

/// Why a store copies a replica group, in descending order of priority. Deltas precede all classes:
/// they stop only at compaction's reserve, which is at 89% of the capacity or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CopyClass {
    /// No snapshot can complete until the copy has finished.
    Quorum,
    /// The copy replaces a store that an operator removes.
    Evacuation,
    /// The copy is a third replica, or improves the distribution of replicas.
    Redundancy,
}

impl CopyClass {
    /// Returns the archive size at which copies of this class stop on a store of `capacity_bytes`.
    pub fn get_max_archive_bytes(self, capacity_bytes: u64) -> u64 {
        let headroom_bytes = match self {
            Self::Quorum => (capacity_bytes / 7).min(2 * MAX_COMPACTION_RESERVE_BYTES),
            Self::Evacuation => capacity_bytes / 6,
            Self::Redundancy => capacity_bytes / 5,
        };
        capacity_bytes - headroom_bytes
    }
}

/// Returns the size to which an archive of `archive_bytes` could grow.
pub fn compute_capacity_bytes(free_bytes: u64, archive_bytes: u64) -> u64 {
    free_bytes.saturating_add(archive_bytes).saturating_sub(SHARED_RESERVE_BYTES)
}

/// Returns the size up to which the transfer log expires only for writes that a snapshot waits for.
pub fn compute_min_transfer_bytes(capacity_bytes: u64) -> u64 {
    capacity_bytes / 16
}

/// Returns whether `archive_bytes` is over two thirds of the capacity.
pub fn is_low_on_space(free_bytes: u64, archive_bytes: u64) -> bool {
    free_bytes < SHARED_RESERVE_BYTES + archive_bytes / 2
}

/// What one store has of one replica group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupUsage {
    /// The size of the indexed layers, including partial ones.
    pub byte_count: u64,
    /// The minimum and the maximum, over the group's shards, of the highest reachable epoch, which
    /// may be open. A shard without a base counts as 0.
    pub min_epoch: Epoch,
    pub max_epoch: Epoch,
}

/// The copies that a store makes or supplies, and that are above [`CopyClass::Redundancy`] or have
/// a deadline. It replaces the previous plan, and expires after the failure timeout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairPlan {
    /// By the group's index and the store that copies it.
    pub classes: BTreeMap<(u32, NodeId), CopyClass>,
    /// The rates at which the store must write and supply copies to meet their deadlines.
    pub min_write_bytes_per_s: u64,
    pub min_read_bytes_per_s: u64,
    /// The running stores that may have transfer records for which the store has found no source.
    pub transfer_sources: BTreeSet<NodeId>,
}

impl RepairPlan {
    pub fn get_class(&self, group_index: u32, target: NodeId) -> CopyClass {
        self.classes.get(&(group_index, target)).copied().unwrap_or(CopyClass::Redundancy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_stops_before_the_next_higher_one_and_all_stop_before_deltas() {
        for capacity_bytes in (16..48).map(|shift| 1_u64 << shift) {
            let limits = [CopyClass::Redundancy, CopyClass::Evacuation, CopyClass::Quorum]
                .map(|class| class.get_max_archive_bytes(capacity_bytes));
            assert!(limits.is_sorted_by(|left, right| left < right), "{limits:?}");
            let reserve_bytes =
                (limits[2] / COMPACTION_RESERVE_DIVISOR).min(MAX_COMPACTION_RESERVE_BYTES);
            assert!(capacity_bytes - limits[2] > reserve_bytes * 5 / 4, "{capacity_bytes}");
        }
    }
}
