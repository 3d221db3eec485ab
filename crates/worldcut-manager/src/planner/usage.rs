//! The projected use of each store's disk: its measured size, plus the rest of its unfinished copies.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use worldcut_protocol::capacity::{
    CopyClass, GroupUsage, compute_capacity_bytes, compute_min_transfer_bytes,
};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::placement::ReplicaGroup;
use worldcut_protocol::replicas::Requirement;

use crate::drains::DrainedStores;
use crate::observations::LeaderContext;

/// A copy starts only if it would still fit after growing by its size divided by this. Otherwise the
/// first deltas would cancel a copy that only just fits.
const GROWTH_MARGIN_DIVISOR: u64 = 8;

/// Above this use of its capacity a store is low on space, and periodic snapshots are removed.
pub(super) const LOW_SPACE_PERCENT: u64 = 66;

/// After this time without a completion, a replica that lacks the newest snapshot has a gap.
const STALL_TIMEOUT_MS: u64 = 1_000;

#[derive(Clone, Copy)]
pub(super) struct StoreSpace {
    capacity_bytes: u64,
    archive_bytes: u64,
    /// The part of `capacity_bytes` that the transfer log yields only to a [`CopyClass::Quorum`].
    transfer_bytes: u64,
    /// The bytes that unfinished copies still have to write, indexed by [`CopyClass`].
    incoming_bytes: [u64; 3],
    /// The part of `archive_bytes` that is neither garbage nor of a group which the store has left.
    retained_bytes: u64,
    pub copy_count: usize,
}

impl StoreSpace {
    /// A quorum does not wait for lower classes, which a store pauses and the planner then cancels.
    fn get_projected_bytes(&self, class: CopyClass) -> u64 {
        let class_count = if class == CopyClass::Quorum { 1 } else { self.incoming_bytes.len() };
        self.archive_bytes.saturating_add(self.incoming_bytes[..class_count].iter().sum())
    }

    /// Returns the bytes that further copies of `class` may take, or `None` if those that have been
    /// assigned exceed its limit.
    pub(super) fn get_available_bytes(&self, class: CopyClass) -> Option<u64> {
        let transfer_bytes = if class == CopyClass::Quorum { 0 } else { self.transfer_bytes };
        let max_bytes = class.get_max_archive_bytes(self.capacity_bytes - transfer_bytes);
        max_bytes.checked_sub(self.get_projected_bytes(class))
    }

    pub(super) fn can_start_copy(&self, class: CopyClass, byte_count: u64) -> bool {
        let margin_bytes =
            if class == CopyClass::Quorum { 0 } else { byte_count / GROWTH_MARGIN_DIVISOR };
        self.get_available_bytes(class) >= Some(byte_count + margin_bytes)
    }

    /// Returns the percentage of the capacity in use after all copies and one of `byte_count` bytes.
    pub(super) fn get_projected_percent(&self, byte_count: u64) -> u64 {
        self.to_percent(self.get_projected_bytes(CopyClass::Redundancy).saturating_add(byte_count))
    }

    /// Returns the percentage in use once the store has dropped its garbage and the groups that it has left.
    pub(super) fn get_remaining_percent(&self) -> u64 {
        self.to_percent(self.retained_bytes)
    }

    /// Returns whether the measured size, without any projection, exceeds the limit of `class`.
    pub(super) fn exceeds_limit(&self, class: CopyClass) -> bool {
        self.capacity_bytes == 0
            || self.archive_bytes > class.get_max_archive_bytes(self.capacity_bytes)
    }

    fn to_percent(self, byte_count: u64) -> u64 {
        byte_count.saturating_mul(100).checked_div(self.capacity_bytes).unwrap_or(100)
    }
}

pub(super) struct DiskUsage {
    /// The size of one replica of each group.
    group_bytes: Vec<u64>,
    /// For each group, the stores that have data of it, and its size.
    held_bytes: Vec<Vec<(NodeId, u64)>>,
    /// Every store that has reported.
    pub stores: BTreeMap<NodeId, StoreSpace>,
    pub drained_stores: DrainedStores,
    /// The unfinished copies, by group index and target.
    pub copies: BTreeMap<(usize, NodeId), CopyClass>,
}

impl DiskUsage {
    pub(super) fn measure(context: LeaderContext) -> Self {
        let LeaderContext { health, placement, .. } = context;
        let stores = health.stores.iter().map(|(store, record)| {
            let status = &record.status;
            let has_left = |index: u32| {
                placement.groups.get(index as usize).is_none_or(|it| !it.stores.contains(store))
            };
            let retained = status.group_usage.iter().filter(|(index, _)| !has_left(**index));
            let free_bytes = status.free_bytes.unwrap_or(u64::MAX);
            let capacity_bytes = compute_capacity_bytes(free_bytes, status.disk_bytes);
            let min_transfer_bytes = compute_min_transfer_bytes(capacity_bytes);
            let space = StoreSpace {
                capacity_bytes,
                archive_bytes: status.disk_bytes,
                transfer_bytes: status.transfer_log.disk_bytes.min(min_transfer_bytes),
                incoming_bytes: [0; 3],
                retained_bytes: retained.map(|(_, usage)| usage.byte_count).sum(),
                copy_count: 0,
            };
            (*store, space)
        });
        let group_bytes = (0..placement.groups.len()).map(|it| measure_group_bytes(context, it));
        let mut held_bytes = vec![Vec::new(); placement.groups.len()];
        for (store, record) in health.stores.iter() {
            for (index, usage) in record.status.group_usage.range(..held_bytes.len() as u32) {
                held_bytes[*index as usize].push((*store, usage.byte_count));
            }
        }
        let mut usage = Self {
            held_bytes,
            group_bytes: group_bytes.collect(),
            stores: stores.collect(),
            drained_stores: DrainedStores::new(context),
            copies: BTreeMap::new(),
        };
        for (index, group) in placement.groups.iter().enumerate() {
            for (store, class) in classify_copies(context, &usage.drained_stores, index, group) {
                usage.add_copy(index, store, class);
            }
        }
        usage
    }

    pub(super) fn get_group_bytes(&self, index: usize) -> u64 {
        self.group_bytes[index]
    }

    /// Returns the bytes that `store` lacks of the group at `index`.
    pub(super) fn get_missing_bytes(&self, index: usize, store: NodeId) -> u64 {
        self.group_bytes[index].saturating_sub(self.get_held_bytes(index, store))
    }

    fn get_held_bytes(&self, index: usize, store: NodeId) -> u64 {
        self.held_bytes[index].iter().find(|it| it.0 == store).map_or(0, |it| it.1)
    }

    pub(super) fn add_copy(&mut self, index: usize, store: NodeId, class: CopyClass) {
        let missing_bytes = self.get_missing_bytes(index, store);
        if let Some(space) = self.stores.get_mut(&store) {
            space.incoming_bytes[class as usize] += missing_bytes;
            space.copy_count += 1;
            self.copies.insert((index, store), class);
        }
    }

    /// Records that `store` leaves the group at `index`.
    pub(super) fn remove_replica(&mut self, index: usize, store: NodeId) {
        let missing_bytes = self.get_missing_bytes(index, store);
        let held_bytes = self.get_held_bytes(index, store);
        let Some(space) = self.stores.get_mut(&store) else { return };
        space.retained_bytes = space.retained_bytes.saturating_sub(held_bytes);
        if let Some(class) = self.copies.remove(&(index, store)) {
            space.incoming_bytes[class as usize] -= missing_bytes;
            space.copy_count -= 1;
        }
    }
}

/// Returns what `store` last reported of the group at `index`.
pub(super) fn get_usage(context: LeaderContext, index: usize, store: NodeId) -> GroupUsage {
    let record = context.health.stores.get(&store);
    record.and_then(|it| it.status.group_usage.get(&(index as u32))).copied().unwrap_or_default()
}

pub(super) fn is_in_sync(context: LeaderContext, index: usize, store: NodeId) -> bool {
    context.get_replicas().has_replica(store, index as u32, Requirement::InSync)
}

/// Returns whether `store` has a base of every shard of the group at `index`. It may lack deltas.
pub(super) fn has_finished_copy(context: LeaderContext, index: usize, store: NodeId) -> bool {
    context.catalog.highest_epoch == 0
        || get_usage(context, index, store).min_epoch > 0
        || is_in_sync(context, index, store)
}

/// Takes the smallest replica that is in sync, since the others have layers that await a merge.
fn measure_group_bytes(context: LeaderContext, index: usize) -> u64 {
    let group = &context.placement.groups[index];
    let get_bytes = |store| get_usage(context, index, store).byte_count;
    let in_sync = group.stores.iter().copied().filter(|it| is_in_sync(context, index, *it));
    let min_bytes = in_sync.map(get_bytes).min();
    min_bytes.or_else(|| group.list_holders().map(get_bytes).max()).unwrap_or(0)
}

/// Lists the running members of `group`, which is at `index`, that are still copying it. Those with
/// the most data complete the quorum.
fn classify_copies(
    context: LeaderContext,
    drained_stores: &DrainedStores,
    index: usize,
    group: &ReplicaGroup,
) -> Vec<(NodeId, CopyClass)> {
    let LeaderContext { catalog, health, .. } = context;
    let is_intact = |store: &NodeId| match context.snapshot_age_ms > STALL_TIMEOUT_MS {
        true => {
            is_in_sync(context, index, *store)
                || get_usage(context, index, *store).min_epoch >= catalog.newest.id
        }
        false => has_finished_copy(context, index, *store),
    };
    let running = group.stores.iter().copied().filter(|store| health.is_up(*store));
    let (intact, mut copying): (Vec<_>, Vec<_>) = running.partition(is_intact);
    copying.sort_by_key(|store| {
        Reverse((health.is_writable(*store), get_usage(context, index, *store).byte_count))
    });
    let intact_count = intact
        .iter()
        .filter(|store| health.is_writable(**store) && !context.catalog.is_stopping(**store))
        .count();
    let classes =
        (intact_count..).map(|count| get_copy_class(context, drained_stores, group, count));
    copying.into_iter().zip(classes).collect()
}

/// Returns the class of the copy that follows `replica_count` working replicas of `group`.
pub(super) fn get_copy_class(
    context: LeaderContext,
    drained_stores: &DrainedStores,
    group: &ReplicaGroup,
    replica_count: usize,
) -> CopyClass {
    if replica_count < group.get_quorum() {
        CopyClass::Quorum
    } else if group
        .list_holders()
        .any(|store| context.catalog.is_departing(store) || drained_stores.contains(store))
    {
        CopyClass::Evacuation
    } else {
        CopyClass::Redundancy
    }
}
