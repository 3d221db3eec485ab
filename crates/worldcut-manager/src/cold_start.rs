//! Chooses the base of a cold start, in which no server survives to confirm the catalog.
//!
//! Clients learn of a completion before any store has saved it. So if the managers' disks are old,
//! the only trace of the last durable snapshot is its layers, which look like those of an open one.
//! A cold start therefore continues the newest epoch of which the stores have every shard:
//!
//! - If a quorum of every group has it, it becomes complete.
//! - Otherwise it becomes the base of a history that takes no client until its first snapshot. If its
//!   only copy of a shard is lost before then, the world returns to [`Catalog::fallback`].

use std::collections::BTreeSet;

use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::inventory::StoredHead;
use worldcut_protocol::lineage::Cause;
use worldcut_protocol::placement::ReplicaGroup;
use worldcut_protocol::protocol::admin::SnapshotInfo;

use super::catalog::{Catalog, Change};
use super::failover::Targets;
use super::generations::{
    COLD_START, MemberPlan, StartError, begin_next_history, build_next_generation, check_readiness,
    start_generation,
};
use super::join_names;
use super::observations::LeaderContext;

/// Returns the changes that replace or precede an ordinary rollback, if there are any.
/// `accepts_data_loss` says that an operator has given up the stores that are missing.
pub(super) fn plan_base(
    context: LeaderContext,
    member_plan: &MemberPlan,
    accepts_data_loss: bool,
) -> Result<Option<Vec<Change>>, StartError> {
    let LeaderContext { catalog, rounds, placement, unix_time_ms, .. } = context;
    let fallback = find_due_fallback(context);
    let is_catalog_confirmed = rounds.is_cut_known || member_plan.has_surviving_owner(context);
    if fallback.is_none() && (is_catalog_confirmed || catalog.newest.id == 0) {
        return Ok(None);
    }
    check_readiness(context, member_plan)?;
    if !accepts_data_loss {
        check_policy(context)?;
    }
    if let Some(fallback) = fallback {
        let cause = format!(
            "no store can supply epoch {}, which is not known to have completed",
            catalog.newest.id
        );
        return plan_history(context, member_plan, fallback.clone(), cause).map(Some);
    }
    check_quorum_reported(context)?;
    let generation = placement.generation;
    let build_info = |id| SnapshotInfo { id, generation, unix_time_ms, ..Default::default() };
    let epochs = list_open_epochs(context);
    let shards = || placement.topology.map.list_shards();
    let has_quorum = |shard, epoch| {
        let synced = list_holders(context, shard, epoch).filter(|head| head.is_synced);
        synced.count() >= placement.get_group(shard).get_quorum()
    };
    if let Some(id) = epochs.iter().rfind(|id| shards().all(|shard| has_quorum(shard, **id))) {
        tracing::info!("completing snapshot {id}, which a quorum of every replica group has");
        return Ok(Some(vec![Change::SetBase(build_info(*id))]));
    }
    let has_copy = |shard, epoch| list_holders(context, shard, epoch).next().is_some();
    let Some(id) = epochs.iter().rfind(|id| shards().all(|shard| has_copy(shard, **id))) else {
        return Ok(None);
    };
    let mut changes = plan_history(context, member_plan, build_info(*id), COLD_START.into())?;
    changes.push(Change::SetFallback(catalog.fallback.as_ref().unwrap_or(&catalog.newest).clone()));
    Ok(Some(changes))
}

/// Returns [`Catalog::fallback`] if a running store of some shard's group cannot supply the base.
pub(super) fn find_due_fallback(context: LeaderContext<'_>) -> Option<&SnapshotInfo> {
    let LeaderContext { catalog, placement, health, .. } = context;
    catalog.fallback.as_ref().filter(|_| {
        let statuses =
            placement.members.keys().filter_map(|it| health.get_member_status(placement, *it));
        let mut shards = statuses.flat_map(|status| &status.missing_shards);
        shards.any(|shard| placement.get_group(*shard).list_holders().any(|it| health.is_up(it)))
    })
}

/// Lists the stores that must run and read their files before a cold start begins.
///
/// With `manager.cold_start_needs_all_stores` that is every store. Otherwise it is those with a
/// `read_error` that form a group's quorum, since only they may have the last complete snapshot.
pub(super) fn list_required_stores(context: LeaderContext) -> Vec<NodeId> {
    let LeaderContext { placement, health, settings, rounds, catalog, .. } = context;
    if rounds.is_cut_known && catalog.fallback.is_none() {
        return Vec::new();
    }
    let has_read_error =
        |it: &NodeId| health.is_up(*it) && health.stores[it].status.read_error.is_some();
    if settings.manager.cold_start_needs_all_stores {
        let stores = placement.topology.list_nodes(Role::Store);
        return stores.filter(|it| !health.is_up(*it) || has_read_error(it)).collect();
    }
    let groups = placement.groups.iter();
    let groups =
        groups.filter(|it| it.list_holders().filter(has_read_error).count() >= it.get_quorum());
    let stores = groups.flat_map(|group| group.list_holders().filter(has_read_error));
    BTreeSet::from_iter(stores).into_iter().collect()
}

fn check_policy(context: LeaderContext) -> Result<(), StartError> {
    let stores = list_required_stores(context);
    if stores.is_empty() {
        return Ok(());
    }
    let reason = format!(
        "the cold start waits for {}, which may have durable actions after snapshot {}; start or \
         repair them, or give those actions up with `manager recover --accept-data-loss`",
        join_names(stores),
        context.catalog.fallback.as_ref().unwrap_or(&context.catalog.newest).id
    );
    Err(StartError::after_timeout(context.health, reason))
}

/// Any two of a group's three stores include one that has the last complete snapshot. No generation
/// runs without them either, so this wait costs nothing.
fn check_quorum_reported(context: LeaderContext) -> Result<(), StartError> {
    let LeaderContext { placement, health, .. } = context;
    let has_quorum = |group: &ReplicaGroup| {
        group.list_holders().filter(|store| health.is_up(*store)).count() >= group.get_quorum()
    };
    if placement.groups.iter().any(has_quorum) {
        return Ok(());
    }
    let generation = placement.generation + 1;
    let reason = format!("too few stores can record generation {generation}; start another");
    Err(StartError::after_timeout(health, reason))
}

/// Lists the epochs of the catalog's generation that it does not know to be complete, and of which
/// some store has the first shard.
fn list_open_epochs(context: LeaderContext) -> BTreeSet<Epoch> {
    let LeaderContext { catalog, placement, health, rounds, leader_id, .. } = context;
    let heads = health.stores.values().map(|record| &record.status.head);
    // A later generation may have told clients that the actions of these epochs are lost.
    let is_abandoned = heads
        .clone()
        .filter_map(|it| it.placement)
        .any(|(_, generation, _)| generation > placement.generation);
    if is_abandoned
        || rounds.fault.is_some()
        || leader_id.defects.contains(Defect::IgnoreOpenEpochs)
    {
        return BTreeSet::new();
    }
    let first_epoch = placement.first_epoch.max(catalog.highest_epoch + 1);
    let epochs = heads.filter_map(|it| it.open_epochs.get(&ShardId(0))).flat_map(|it| it.iter());
    epochs.filter(|epoch| *epoch >= first_epoch).collect()
}

/// Lists the running stores of the catalog's history that have `shard` at the open `epoch`.
fn list_holders(
    context: LeaderContext<'_>,
    shard: ShardId,
    epoch: Epoch,
) -> impl Iterator<Item = &StoredHead> {
    let LeaderContext { placement, health, .. } = context;
    let stores = placement.get_group(shard).list_holders().filter(|store| health.is_up(*store));
    stores.map(|store| &health.stores[&store].status.head).filter(move |head| {
        head.placement.is_some_and(|(history, ..)| history == placement.get_id().0)
            && head.open_epochs.get(&shard).is_some_and(|epochs| epochs.contains(epoch))
    })
}

/// Begins a history from `base`. Its cause keeps clients out until a new snapshot is complete.
fn plan_history(
    context: LeaderContext,
    member_plan: &MemberPlan,
    base: SnapshotInfo,
    cause: String,
) -> Result<Vec<Change>, StartError> {
    let mut changes = vec![Change::SetBase(base)];
    let catalog = &mut Catalog::clone(context.catalog);
    catalog.apply_changes(changes.clone());
    let context = LeaderContext { catalog, ..context };
    let mut next = build_next_generation(context, member_plan, &Targets::new(), &BTreeSet::new())?;
    begin_next_history(context, &mut next, Cause::Recovery);
    changes.extend(start_generation(catalog, context.unix_time_ms, next, member_plan, cause));
    Ok(changes)
}
