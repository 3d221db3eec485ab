//! Splits the large groups of a failed store, so that more stores share its repair
//! (`journal/decisions/replica-layout.md`).
//!
//! Every part has the members of the whole, so a split moves no data and changes no quorum. The first
//! part keeps the group's index, and the others get new ones. A report from before the split therefore
//! holds for the smaller group too. One from after it says nothing about the shards that have left.

use worldcut_protocol::placement::Placement;

use super::ReplicaPlanner;
use super::usage::is_in_sync;
use crate::catalog::{Change, edit_placement};

/// No split exceeds this number of groups, since each costs the leader time in every snapshot.
const MAX_GROUP_COUNT: usize = 1_024;

impl ReplicaPlanner<'_> {
    /// Returns a change that splits groups whose failed member is about to be replaced.
    pub(crate) fn plan_splits(&self) -> Option<Change> {
        let placement = self.context.placement;
        let mut indices = Vec::from_iter((0..self.groups.len()).filter(|it| self.needs_copy(*it)));
        // After the loss of a zone every store is a target anyway, but few groups lack a quorum.
        if indices.iter().any(|index| self.lacks_quorum(*index)) {
            indices.retain(|index| self.lacks_quorum(*index));
        }
        let store_count = self.stores.values().filter(|info| info.is_candidate).count();
        let max_part_count = store_count.checked_div(indices.len())?;
        let mut group_count = placement.groups.len();
        let splits = Vec::from_iter(indices.into_iter().filter_map(|index| {
            let part_count = self.count_useful_parts(index).min(max_part_count);
            let part_count = part_count.min(MAX_GROUP_COUNT.saturating_sub(group_count) + 1);
            group_count += part_count.saturating_sub(1);
            (part_count > 1).then_some((index, part_count))
        }));
        (!splits.is_empty()).then(|| {
            edit_placement(placement, |next| {
                splits.into_iter().for_each(|(index, count)| split_group(next, index, count));
            })
        })
    }

    /// Returns whether a member of the group at `index` is replaced within half a failure timeout. The
    /// other members report the sizes of the parts in that time.
    fn needs_copy(&self, index: usize) -> bool {
        let (health, stores) = (self.context.health, &self.groups[index].stores);
        let is_due = |store| {
            !health.is_writable(store)
                && !self.is_full(store)
                && health.get_store_outage(store) + health.timeout / 2 > self.get_max_outage(index)
        };
        stores.len() <= self.group_size
            && stores.iter().any(|store| is_due(*store))
            && stores.iter().any(|store| is_in_sync(self.context, index, *store))
    }

    /// Returns the number of parts at which each is as large as a group of a new, scattered layout.
    /// A group that one store copies in a second is not worth a split.
    fn count_useful_parts(&self, index: usize) -> usize {
        let (shards, settings) = (&self.context.placement.shards, &self.context.settings.store);
        if self.usage.get_group_bytes(index) < settings.repair_bytes_per_s {
            return 1;
        }
        let max_count = settings.groups_per_machine.max(1);
        let part_size = shards.len().div_ceil(self.stores.len().saturating_mul(max_count));
        let group_size = shards.iter().filter(|shard| shard.group as usize == index).count();
        (group_size / part_size).min(max_count)
    }
}

/// Divides the group at `index` into `part_count` groups. The shards of one server stay together where
/// the sizes allow it, because a server writes once to each member of each of its groups.
fn split_group(placement: &mut Placement, index: usize, part_count: usize) {
    tracing::info!("splitting group {index} into {part_count}, to repair it to more stores");
    let Placement { groups, shards, topology, .. } = placement;
    let mut shards = Vec::from_iter(shards.iter_mut().filter(|it| it.group as usize == index));
    shards.sort_by_key(|shard| (topology.get_machine(shard.server), shard.server));
    let shard_count = shards.len();
    for (position, shard) in shards.into_iter().enumerate() {
        if let Some(offset) = (position * part_count / shard_count).checked_sub(1) {
            shard.group = (groups.len() + offset) as u32;
        }
    }
    groups.resize(groups.len() + part_count - 1, groups[index].clone());
}
