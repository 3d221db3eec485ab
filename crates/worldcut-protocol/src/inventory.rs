//! What a store knows of the catalog. It outlives the managers' logs, and exposes a stale one.

mod checkpoint;
mod epoch_set;
mod fragments;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::checkpoint::{Checkpoint, CheckpointVersion};
pub use self::epoch_set::EpochSet;
pub use self::fragments::{Fragment, REPAIR_ORIGIN_COUNT, can_join_fragments};
use crate::ids::{Epoch, Generation, ShardId, Tick};
use crate::lineage::{Cause, HistoryId, Lineage};
use crate::placement::{Pins, Placement};

/// The part of a store's status that a leader of another history, or of none, needs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    pub catalog_copy: CatalogCopy,
    /// The epochs to which the store has a whole path, for each shard.
    pub epochs: BTreeMap<ShardId, EpochSet>,
    /// For each shard, the layers to which the store has no path.
    pub fragments: BTreeMap<ShardId, Vec<Fragment>>,
    /// The snapshots that the store knows to be complete, with their ancestors. It may lack them.
    pub complete_epochs: EpochSet,
    pub checkpoint: Arc<Checkpoint>,
    /// The `recovery` file cannot be read, so `checkpoint` is empty and proves nothing.
    pub is_checkpoint_unread: bool,
    pub idle_tick: IdleTick,
}

/// The part of every store's status that shows whether the catalog has lost its last entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredHead {
    /// The history, generation and version of the newest placement, even from before a restart.
    pub placement: Option<(HistoryId, Generation, u64)>,
    /// The highest snapshot that the `pins` and `recovery` files name. The watermark may be lower.
    pub highest_snapshot: Epoch,
    /// The epochs above the watermark to which each shard has a path. Empty once the leader has cut.
    pub open_epochs: BTreeMap<ShardId, EpochSet>,
    /// False while the store rewrites the blocks that its last process may not have synced.
    pub is_synced: bool,
    /// The store's files are copies, as from a backup, and no leader has confirmed since that it is current.
    pub is_copy: bool,
    /// The store has started without a layer, or without a record of an original, and no leader has confirmed since that it is current.
    pub has_started_empty: bool,
}

/// In `history`, `snapshot` lacks no change up to `tick`. A store has this only in memory. The
/// tick in its checkpoint is up to a minute older.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdleTick {
    pub history: HistoryId,
    pub snapshot: Epoch,
    pub tick: Tick,
}

/// The part of the catalog that a store keeps on its disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CatalogCopy {
    pub pins: Pins,
    /// `None` on an empty disk, and on one of format 1.
    pub placement: Option<Arc<Placement>>,
}

impl CatalogCopy {
    pub fn get_lineage(&self) -> Option<&Lineage> {
        self.placement.as_ref().map(|placement| &placement.lineage)
    }

    /// Compares a store that has this copy, and knows that snapshot `complete` is, with `other`.
    pub fn compare(&self, complete: Epoch, other: &Lineage) -> Relation {
        Relation::between(self.get_lineage().unwrap_or(other), complete, other)
    }
}

/// How one node's knowledge relates to another lineage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// The other lineage accounts for every snapshot that the node knows to be complete.
    Covered,
    /// The node knows that the other lineage's current history has ended.
    Newer,
    /// Each has a history or a snapshot that the other lacks.
    Diverged,
}

impl Relation {
    /// Compares a node that has `lineage`, and knows that snapshot `complete` is, with `other`.
    pub fn between(lineage: &Lineage, complete: Epoch, other: &Lineage) -> Self {
        let other_id = other.get_current().id;
        if lineage.get_current().id != other_id && lineage.find_history(other_id).is_some() {
            return Self::Newer;
        }
        // During a restore, `complete` is the restored snapshot and not the highest.
        let ends = lineage.list_histories().iter().filter_map(|history| history.end);
        let highest = ends.map(|(_, epoch)| epoch).fold(complete, Epoch::max);
        let highest = lineage.locate(highest);
        // Two recoveries of one history may adopt different epochs that never completed.
        let is_recovered_twice = lineage.is_recovered(highest.epoch)
            && (other.list_histories().iter())
                .any(|it| it.cause == Cause::Recovery && it.base.history == highest.history);
        if other.contains(highest) || is_recovered_twice { Self::Covered } else { Self::Diverged }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lineage::History;

    fn continue_snapshot(cause: Cause, epoch: Epoch) -> Lineage {
        let mut lineage = Lineage::default();
        let (id, base, first) = (HistoryId(epoch), lineage.locate(epoch), *lineage.get_current());
        lineage.set_end(first.id, Some((1, epoch)));
        lineage.add_history(History { id, cause, base, first_epoch: 1_000 * epoch, ..first });
        lineage
    }

    #[test]
    fn an_epoch_that_only_a_recovery_adopted_proves_no_fork_of_another_recovery() {
        let lineage = continue_snapshot(Cause::Recovery, 8);
        let relations = [Cause::Recovery, Cause::ColdStart]
            .map(|cause| Relation::between(&lineage, 8, &continue_snapshot(cause, 7)));
        assert_eq!(relations, [Relation::Covered, Relation::Diverged]);
    }
}
