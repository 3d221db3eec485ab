//! Keeps each shard's size in the catalog, because the leader of a cold start has had no load report.

use worldcut_protocol::ids::ShardId;

use crate::catalog::{Catalog, Change};
use crate::observations::LeaderContext;

const MIB: u64 = 1 << 20;
/// The sizes are stored again once one is off by both this much and an eighth.
const MIN_DRIFT_MIB: u32 = 8;

/// Returns the change that updates [`Catalog::shard_memory_mib`], if it is outdated.
pub(crate) fn plan_stored_sizes(context: LeaderContext) -> Option<Change> {
    let LeaderContext { catalog, placement, health, .. } = context;
    let sizes = placement.topology.map.list_shards().map(|shard| {
        u32::try_from(health.shard_sizes.get_memory_bytes(shard) / MIB).unwrap_or(u32::MAX)
    });
    let sizes = Vec::from_iter(sizes);
    let has_drifted = sizes.iter().enumerate().any(|(index, size)| {
        let stored = catalog.shard_memory_mib.get(index).copied().unwrap_or(0);
        size.abs_diff(stored) >= MIN_DRIFT_MIB.max(stored / 8)
    });
    has_drifted.then_some(Change::SetShardMemory(sizes))
}

/// Lists the memory in bytes that each shard needed when the sizes were last stored.
pub(crate) fn list_stored_sizes(catalog: &Catalog) -> impl Iterator<Item = (ShardId, u64)> {
    let sizes = catalog.shard_memory_mib.iter().zip(0..);
    sizes.map(|(size, index)| (ShardId(index), u64::from(*size) * MIB))
}
