//! A world that continues another cluster's snapshot, instead of being created by the game.
//!
//! Its first generation is like any new world's: servers obtain their shards without the stores,
//! write them as bases, and take no action until that snapshot has passed the audit.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::archive::Block;
use crate::ids::{ObjectId, ShardId};
use crate::lineage::{HistoryId, Lineage, Restore};

/// Where a cluster's history starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The snapshot, and a generation and an epoch above all that earlier clusters used.
    pub restore: Restore,
    /// The histories of the earlier clusters. Format 1 has `earlier_restores` in their place.
    #[serde(default)]
    pub earlier_lineage: Option<Lineage>,
    #[serde(default)]
    pub earlier_restores: Vec<Restore>,
    /// The tags of the handlers that an operator had quarantined in the earlier cluster.
    #[serde(default)]
    pub quarantined_tags: Vec<u32>,
    /// The players that were banned there.
    #[serde(default)]
    pub banned_actors: BTreeSet<ObjectId>,
}

impl Origin {
    /// Returns the lineage with which the cluster starts, whose current history is `id`.
    pub fn build_lineage(&self, id: HistoryId) -> Lineage {
        let earlier = self.earlier_lineage.clone();
        let mut lineage = earlier.unwrap_or_else(|| Lineage::from_restores(&self.earlier_restores));
        // A history that had just begun when the copy was made may have drawn a higher epoch.
        lineage.truncate_after(self.restore.first_epoch - 1);
        lineage.add_restore(id, self.restore);
        lineage
    }
}

/// Passes the blocks of one shard of the origin's snapshot to a callback, in order. It may block.
pub type OriginReader = Arc<
    dyn Fn(ShardId, &mut dyn FnMut(&[Block]) -> Result<(), String>) -> Result<(), String>
        + Send
        + Sync,
>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_history_without_snapshots_may_have_drawn_a_higher_epoch_than_the_origin() {
        let unfinished = Restore { snapshot: 5, generation: 2, first_epoch: 9_000 };
        let origin = Origin {
            restore: Restore { snapshot: 7, generation: 2_000, first_epoch: 8_000 },
            earlier_lineage: Some(Lineage::from_restores(&[unfinished])),
            earlier_restores: Vec::new(),
            quarantined_tags: Vec::new(),
            banned_actors: Default::default(),
        };
        let lineage = origin.build_lineage(HistoryId(1));
        let first_epochs = lineage.list_histories().iter().map(|history| history.first_epoch);
        assert_eq!(Vec::from_iter(first_epochs), [1, 8_000]);
    }
}
