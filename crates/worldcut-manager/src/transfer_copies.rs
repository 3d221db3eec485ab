//! Keeps a store in the cluster until the members of each group have copied its transfer records.
//!
//! A store keeps its log when it leaves a group, so only a removal or a drain waits for the copies.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::capacity::RepairPlan;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::replicas::StoreStatuses;
use worldcut_protocol::transfers::Copies;

use super::join_names;
use super::observations::LeaderContext;
use super::retirement::is_abandoned;

/// Each of these bytes that a store has fetched counts as one step of a removal or a drain.
const BYTES_PER_STEP: u64 = 16 << 20;

/// Returns whether `store` runs, and its last save of the log has not failed.
pub(super) fn can_copy(LeaderContext { health, .. }: LeaderContext, store: NodeId) -> bool {
    health.is_writable(store)
        && health.get_store_status(store).is_some_and(|it| !it.transfer_log.has_failed)
}

/// Lists the departing stores that have not failed, and may have records that a member lacks. A member
/// that cannot copy them delays the removal only if no other has them.
pub(super) fn list_needed_departing_stores(context: LeaderContext) -> Vec<NodeId> {
    let LeaderContext { catalog, placement, health, .. } = context;
    let copies = Copies::new(context.get_replicas());
    let is_copied = |(&index, &epoch)| {
        let members = placement.groups.get(index as usize).into_iter().flat_map(|it| &it.stores);
        let has_copy = |member: &NodeId| copies.has_copy(*member, index, epoch);
        members.clone().any(has_copy)
            && members.filter(|member| can_copy(context, **member)).all(has_copy)
    };
    let is_needed = |store: &NodeId| {
        health.get_store_status(*store).is_none_or(|status| {
            status.placement_version != placement.version
                || status.transfer_log.is_extracting
                || !status.transfer_log.last_epochs.iter().all(is_copied)
        })
    };
    let stores = placement.topology.list_nodes(Role::Store);
    let departing = stores.filter(|it| catalog.is_departing(*it) && !is_abandoned(context, *it));
    departing.filter(is_needed).collect()
}

/// Returns a number that grows while any store copies the log.
pub(super) fn count_copy_steps(LeaderContext { health, .. }: LeaderContext) -> u64 {
    health.stores.values().map(|it| it.status.transfer_log.repaired_bytes / BYTES_PER_STEP).sum()
}

/// Names, in the plan of each member, the stores that it has yet to ask for the records that it lacks.
pub(super) fn add_sources(context: LeaderContext, plans: &mut BTreeMap<NodeId, RepairPlan>) {
    let mut states = context.health.stores.values().flat_map(|it| it.status.replicas.values());
    if states.all(|state| state.transfers.answered_sources.is_none()) {
        return;
    }
    let copies = Copies::new(context.get_replicas());
    for (index, _) in copies.list_sources() {
        for member in &context.placement.groups[index as usize].stores {
            for source in copies.list_unasked_sources(*member, index) {
                plans.entry(*member).or_default().transfer_sources.insert(source);
            }
        }
    }
}

/// Returns a warning if a running member lacks a copy of its group's log.
pub(super) fn describe_missing_copies(context: LeaderContext) -> Option<String> {
    let copies = Copies::new(context.get_replicas());
    let members = copies.list_sources().flat_map(|(index, _)| copies.list_copying_members(index));
    let members = BTreeSet::from_iter(members);
    (!members.is_empty()).then(|| {
        format!("the transfer log lacks a copy until {} can fetch and save it", join_names(members))
    })
}
