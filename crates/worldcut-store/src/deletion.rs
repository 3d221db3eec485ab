//! Deletes data that may be the last copy of a snapshot, which needs the leader's [`DeletionProof`].
//!
//! Garbage collection drops only layers that the store's own newer data supersedes. All other
//! deletions are here. Each proof is used once, on its arrival, and no timeout replaces it.

use std::collections::BTreeSet;

use worldcut_protocol::ids::{Epoch, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::store_status::{DeletionProof, DeletionRequest};

use super::damage::{Damage, NeededPins};
use super::index::{Graph, Index};
use super::requirements::Requirements;

/// What the store deletes once it has a proof for one group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Deletion {
    /// The shards of a group that the store has left.
    ReleasedShards,
    /// The layers of earlier generations, in shards that have no snapshot of this one. The store
    /// needs their space to catch up.
    StaleLayers,
    /// The damaged files that have no live block. They may have any shard, so every group must be proven.
    DamagedFiles,
}

#[derive(Default)]
pub(super) struct Deletions {
    /// Each with its group's index.
    pending: BTreeSet<(u32, Deletion)>,
    /// No status since this time has counted any of the data that `pending` would delete.
    request_time: Time,
}

fn get_group_index(requirements: &Requirements, shard: ShardId) -> Option<u32> {
    Some(requirements.placement.shards.get(shard.to_index())?.group)
}

fn find_shard_deletion(
    requirements: &Requirements,
    shard: ShardId,
    graph: &Graph,
) -> Option<(u32, Deletion)> {
    let group_index = get_group_index(requirements, shard)?;
    if requirements.is_released(shard, graph) {
        return Some((group_index, Deletion::ReleasedShards));
    }
    let needs_space = requirements.is_low_on_space
        && requirements.find_newest(graph) < Some(requirements.placement.first_epoch)
        && !requirements.is_in_sync(graph);
    needs_space.then_some((group_index, Deletion::StaleLayers))
}

/// Returns the last pin for which the store still needs what its damaged files have of `shard`, or 0.
/// Returns `None` if it needs all of that.
///
/// A proof does not show damage that the other stores have yet to find, and a repair from them does.
/// So the store first repairs the shard, unless it may need the files' space for that. A retiring
/// store repairs nothing.
fn find_last_unrepaired_pin(
    requirements: &Requirements,
    shard: ShardId,
    index: &Index,
) -> Option<Epoch> {
    let (group, graph) = (requirements.placement.get_group(shard), index.get_graph(shard));
    if !group.stores.contains(&requirements.id) {
        return (!group.retiring.contains(&requirements.id)).then_some(0);
    }
    if requirements.is_low_on_space {
        return Some(0);
    }
    requirements.find_head(graph).filter(|head| graph.is_verified(*head))?;
    let mut pins = requirements.placement.pinned.iter().copied();
    Some(pins.rfind(|pin| !graph.is_verified(*pin)).unwrap_or(0))
}

/// `find_unproven_pin` returns the last pin of a group that no quorum has, or 0.
fn find_needed_pins(
    requirements: &Requirements,
    index: &Index,
    find_unproven_pin: impl Fn(u32) -> Option<Epoch>,
) -> Option<NeededPins> {
    let pins = requirements.placement.topology.map.list_shards().map(|shard| {
        let unproven_pin = find_unproven_pin(get_group_index(requirements, shard)?)?;
        Some((shard, unproven_pin.max(find_last_unrepaired_pin(requirements, shard, index)?)))
    });
    pins.filter(|pin| pin.is_none_or(|(_, epoch)| epoch > 0)).collect::<Option<_>>().map(NeededPins)
}

fn list_deletions(
    requirements: &Requirements,
    index: &Index,
    damage: &Damage,
) -> BTreeSet<(u32, Deletion)> {
    let graphs = index.graphs.iter();
    let mut deletions = BTreeSet::new();
    deletions
        .extend(graphs.filter_map(|(id, graph)| find_shard_deletion(requirements, *id, graph)));
    if !damage.is_empty()
        && find_needed_pins(requirements, index, |_| Some(0))
            .is_some_and(|pins| damage.has_unneeded_file(&pins))
    {
        let shards = requirements.placement.shards.iter();
        deletions.extend(shards.map(|shard| (shard.group, Deletion::DamagedFiles)));
    }
    deletions
}

impl Deletions {
    pub(super) fn build_request(&self) -> Option<DeletionRequest> {
        let groups = BTreeSet::from_iter(self.pending.iter().map(|(group, _)| *group));
        (!groups.is_empty()).then_some(DeletionRequest { time: self.request_time, groups })
    }

    /// Makes any proof that is under way void. It may count data of this store that has since failed a read.
    pub(super) fn withdraw_request(&mut self) {
        self.pending.clear();
    }

    pub(super) fn update_request(
        &mut self,
        now: Time,
        requirements: &Requirements,
        index: &Index,
        damage: &Damage,
    ) {
        let deletions = list_deletions(requirements, index, damage);
        if !deletions.is_subset(&self.pending) {
            self.request_time = now;
        }
        self.pending = deletions;
    }

    /// Makes the pending deletions that `proof` covers. `requirements` must be current.
    pub(super) fn apply_proof(
        &mut self,
        now: Time,
        proof: &DeletionProof,
        requirements: &Requirements,
        index: &mut Index,
        damage: &mut Damage,
    ) {
        self.update_request(now, requirements, index, damage);
        if proof.request_time < self.request_time
            || proof.placement != requirements.placement.get_id()
        {
            return;
        }
        index.graphs.retain(|shard, graph| {
            let deletion = find_shard_deletion(requirements, *shard, graph);
            let deletion = deletion.filter(|(group, _)| proof.groups.contains(group));
            if let Some((_, Deletion::StaleLayers)) = deletion {
                requirements.drop_stale_layers(graph);
            }
            !matches!(deletion, Some((_, Deletion::ReleasedShards)))
        });
        let find_unproven_pin = |group| match proof.groups.contains(&group) {
            true => Some(0),
            false => proof.last_unproven_pins.get(&group).copied(),
        };
        // A damaged file may hide a snapshot that the store has acknowledged and that is still open.
        if !proof.has_open_epochs
            && self.pending.iter().any(|it| it.1 == Deletion::DamagedFiles)
            && let Some(pins) = find_needed_pins(requirements, index, find_unproven_pin)
        {
            damage.release_files(index, &pins);
        }
        self.withdraw_request();
    }
}
