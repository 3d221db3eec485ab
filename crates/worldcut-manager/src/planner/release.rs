//! Frees the space of a group that a store has left, without waiting for a third replica or for the
//! next snapshot. Both may need that very space.

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::replicas::{Requirement, StoreStatuses};

use super::usage::get_usage;
use crate::observations::LeaderContext;

/// Returns whether the retiring `store` is low on space, and a quorum of the group at `index` has
/// every pin and every epoch, open or complete, for which `store` can have been counted.
pub(crate) fn may_release_for_space(context: LeaderContext, index: usize, store: NodeId) -> bool {
    let LeaderContext { placement, catalog, health, rounds, .. } = context;
    let (group, replicas) = (&placement.groups[index], context.get_replicas());
    let needs_space = health.get_store_status(store).is_some_and(|status| {
        status.is_low_on_space() && status.placement_version == placement.version
    });
    // A server with an older placement may still count `store` for a new epoch.
    let is_outdated = |server: &NodeId| {
        let status = health.get_member_status(placement, *server);
        rounds.is_essential(*server)
            && status.is_none_or(|it| it.placement_version < placement.version)
    };
    if !needs_space
        || replicas.get_state(store, index as u32).is_none_or(|state| state.has_unverified_data)
        || placement.members.keys().any(is_outdated)
    {
        return false;
    }
    let max_epoch = get_usage(context, index, store).max_epoch;
    let epoch = if max_epoch < placement.first_epoch { placement.base } else { max_epoch };
    let requirements = [Requirement::Recent, Requirement::AllSince(epoch.min(catalog.newest.id))];
    let supersedes_store = |member: &&NodeId| {
        requirements.into_iter().all(|it| replicas.has_replica(**member, index as u32, it))
            && get_usage(context, index, **member).min_epoch >= epoch
    };
    group.stores.iter().filter(supersedes_store).count() >= group.get_quorum()
}
