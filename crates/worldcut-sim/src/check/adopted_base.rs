//! P1: the one kept snapshot that may have fewer than two copies, and for how long.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::replicas::Requirement;

/// An older snapshot that `--accept-data-loss` has chosen. No store had to keep it until then.
pub(super) struct AdoptedBase {
    epoch: Epoch,
    /// The stores that have reported each shard as whole since. A disk does not show that, because
    /// it may still have the files of layers that its store has discarded.
    whole_stores: BTreeMap<ShardId, BTreeSet<NodeId>>,
}

impl AdoptedBase {
    pub fn new(epoch: Epoch) -> Self {
        Self { epoch, whole_stores: BTreeMap::new() }
    }

    pub fn record_status(&mut self, store: NodeId, status: &StoreStatus, placement: &Placement) {
        let id = status.synced_generation.map(|(history, _)| (history, status.placement_version));
        let is_whole = |shard: &ShardId| {
            id == Some(placement.get_id())
                && status.has_replica(
                    placement,
                    placement.shards[shard.to_index()].group,
                    Requirement::AllSince(status.recent_epoch),
                )
        };
        for shard in placement.topology.map.list_shards().filter(is_whole) {
            self.whole_stores.entry(shard).or_default().insert(store);
        }
    }

    /// Returns whether `epoch` is this snapshot, and `shard` has not had two whole stores yet.
    pub fn needs_repair(&self, shard: ShardId, epoch: Epoch) -> bool {
        epoch == self.epoch && self.whole_stores.get(&shard).is_none_or(|it| it.len() < 2)
    }
}
