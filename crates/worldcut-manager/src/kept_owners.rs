//! The server of each shard in each kept snapshot, in a form that is small enough for a checkpoint.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::placement::Placement;

/// Returns each shard's server in snapshot `id`, which is of the generation of `placement`.
pub(super) fn list_owners(placement: &Placement, id: Epoch) -> Vec<NodeId> {
    placement.topology.map.list_shards().map(|shard| placement.get_owner(shard, id)).collect()
}

/// For each snapshot, the index of each shard whose server differs from that in the previous
/// snapshot, and the index of that server.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct KeptOwners(BTreeMap<Epoch, Vec<(usize, u32)>>);

impl KeptOwners {
    /// `snapshots` is in ascending order, and has the server of each shard.
    pub(super) fn new<'a>(snapshots: impl Iterator<Item = (Epoch, &'a [NodeId])>) -> Self {
        let mut previous: &[NodeId] = &[];
        let entries = snapshots.filter(|(_, owners)| !owners.is_empty()).map(|(id, owners)| {
            let previous = std::mem::replace(&mut previous, owners);
            // Most snapshots share one list, which needs no comparison.
            let candidates = if std::ptr::eq(previous, owners) { &[] } else { owners };
            let moves = candidates.iter().enumerate();
            let moves = moves.filter(|(shard, owner)| previous.get(*shard) != Some(owner));
            (id, moves.map(|(shard, owner)| (shard, owner.index)).collect())
        });
        Self(entries.collect())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Lists the argument of [`Self::new`].
    pub(super) fn list_snapshots(&self) -> impl Iterator<Item = (Epoch, Vec<NodeId>)> {
        self.0.iter().scan(Vec::new(), |owners, (id, moves)| {
            for &(shard, index) in moves {
                let owner = NodeId::new(Role::Server, index);
                owners.resize(owners.len().max(shard + 1), owner);
                owners[shard] = owner;
            }
            Some((*id, owners.clone()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_moves_are_stored_and_every_list_is_restored() {
        let snapshots = [(3, [0, 1, 2]), (5, [0, 1, 2]), (8, [0, 2, 2]), (9, [0, 1, 2])];
        let snapshots = snapshots
            .map(|(id, indices)| (id, indices.map(|it| NodeId::new(Role::Server, it)).to_vec()));
        let kept = KeptOwners::new(snapshots.iter().map(|(id, owners)| (*id, &owners[..])));
        assert_eq!(Vec::from_iter(kept.0.values().map(Vec::len)), [3, 0, 1, 1]);
        assert_eq!(Vec::from_iter(kept.list_snapshots()), snapshots);
    }
}
