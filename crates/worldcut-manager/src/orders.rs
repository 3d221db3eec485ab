//! Advances the snapshots that operators have ordered: the rewrite, the cut and the reply.

use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::protocol::admin::SnapshotInfo;
use worldcut_protocol::replicas::StoreStatuses;

use super::catalog::{Catalog, Change, KeptSnapshot, Operation, RequestStage, SnapshotRequest};
use super::join_names;
use super::observations::LeaderContext;

/// Returns the number of owners that have finished a rewrite, and the number of owners.
pub(super) fn count_rewrites(context: LeaderContext, rewrite_id: u64) -> (u64, u64) {
    let owners = context.rounds.get_owners(context.rounds.cut + 1);
    let statuses = owners
        .iter()
        .filter_map(|owner| context.health.get_member_status(context.placement, *owner));
    let finished = statuses.filter(|status| status.finished_rewrite_id == rewrite_id);
    (finished.count() as u64, owners.len() as u64)
}

/// Fails the orders of the running rewrite, if the live stores with space for it are no quorum of some group.
pub(super) fn fail_refused_rewrite(context: LeaderContext) -> Option<Vec<Change>> {
    let LeaderContext { catalog, placement, health, .. } = context;
    let rewrite_id = catalog.get_rewrite_id()?;
    let has_refused = |store: &&NodeId| {
        health.get_store_status(**store).is_some_and(|it| it.refused_rewrite_id == rewrite_id)
    };
    let stores = placement.groups.iter().find_map(|group| {
        let stores = Vec::from_iter(group.stores.iter().filter(has_refused));
        let usable = group.stores.iter().filter(|it| !health.is_lost(**it) && !has_refused(it));
        let lacks_quorum = usable.count() < group.get_quorum();
        (lacks_quorum && !stores.is_empty()).then_some(stores)
    })?;
    let message = format!(
        "the full snapshot does not fit on the disks of {}; delete retained snapshots, or add disk space",
        join_names(stores)
    );
    let stage = RequestStage::Rewriting { rewrite_id };
    let orders = catalog.list_snapshot_requests().filter(|(_, order)| order.stage == stage);
    Some(
        orders
            .map(|(key, _)| Change::SetOperation(key, Operation::Failed(message.clone())))
            .collect(),
    )
}

/// Orders the snapshot that follows a rewrite, once every base is durable.
pub(super) fn finish_rewrite(context: LeaderContext) -> Option<Vec<Change>> {
    // While shards change owners, neither the source's status nor the target's covers them.
    let is_changing_owners = context.placement.list_handoffs().any(|it| it.last_epoch.is_some());
    let rewrite_id = context.catalog.get_rewrite_id().filter(|_| !is_changing_owners)?;
    let (finished_count, owner_count) = count_rewrites(context, rewrite_id);
    let stage = RequestStage::Rewriting { rewrite_id };
    let (key, order) =
        context.catalog.list_snapshot_requests().find(|(_, order)| order.stage == stage)?;
    let stage = RequestStage::Cutting { first_epoch: context.rounds.cut + 1 };
    let operation = Operation::Pending(SnapshotRequest { stage, ..order.clone() });
    (finished_count == owner_count).then(|| vec![Change::SetOperation(key, operation)])
}

/// Returns the highest epoch that must be cut for the pending orders, or 0.
pub(super) fn get_requested_epoch(catalog: &Catalog) -> Epoch {
    let epochs = catalog.list_snapshot_requests().filter_map(|(_, order)| match order.stage {
        RequestStage::Cutting { first_epoch } => Some(first_epoch.max(catalog.newest.id + 1)),
        RequestStage::Rewriting { .. } => None,
    });
    epochs.max().unwrap_or(0)
}

/// Finishes the orders that the completion of `info` satisfies. A snapshot has one name, so a
/// second named order waits for the next.
pub(super) fn fulfill_orders(catalog: &Catalog, info: &SnapshotInfo) -> Vec<Change> {
    let (mut info, mut retention, mut keys) = (info.clone(), None, Vec::new());
    for (key, order) in catalog.list_snapshot_requests() {
        let is_due =
            matches!(order.stage, RequestStage::Cutting { first_epoch } if first_epoch <= info.id);
        if is_due && (order.name.is_none() || info.name.is_none()) {
            info.name = info.name.or(order.name.clone());
            retention = retention.max(order.retention);
            keys.push(key);
        }
    }
    info.is_retained = retention.is_some();
    let replies =
        keys.into_iter().map(|key| Change::SetOperation(key, Operation::Created(info.clone())));
    replies
        .chain(
            retention.map(|retention| Change::Keep(KeptSnapshot { info: info.clone(), retention })),
        )
        .collect()
}
