//! Advances the snapshots that operators have ordered: the rewrite, the cut and the reply.

use super::catalog::{Catalog, Change, KeptSnapshot, Operation, OrderStage, SnapshotOrder};
use super::observations::LeaderContext;
use crate::ids::Epoch;
use crate::protocol::admin::SnapshotInfo;

/// Returns the number of owners that have finished a rewrite, and the number of owners.
pub(super) fn count_rewrites(context: LeaderContext, rewrite_id: u64) -> (u64, u64) {
    let owners = context.rounds.get_owners(context.rounds.cut + 1);
    let statuses = owners
        .iter()
        .filter_map(|owner| context.health.get_member_status(context.placement, *owner));
    let finished = statuses.filter(|status| status.finished_rewrite_id == rewrite_id);
    (finished.count() as u64, owners.len() as u64)
}

/// Orders the snapshot that follows a rewrite, once every base is durable.
pub(super) fn finish_rewrite(context: LeaderContext) -> Option<Vec<Change>> {
    // The target of a handoff has yet to rewrite the shards that it gets.
    let rewrite_id =
        context.catalog.get_rewrite_id().filter(|_| context.placement.handoff.is_none())?;
    let (finished_count, owner_count) = count_rewrites(context, rewrite_id);
    let stage = OrderStage::Rewriting { rewrite_id };
    let (key, order) = context.catalog.list_orders().find(|(_, order)| order.stage == stage)?;
    let stage = OrderStage::Cutting { first_epoch: context.rounds.cut + 1 };
    let operation = Operation::Pending(SnapshotOrder { stage, ..order.clone() });
    (finished_count == owner_count).then(|| vec![Change::SetOperation(key, operation)])
}

/// Returns the highest epoch that must be cut for the pending orders, or 0.
pub(super) fn get_requested_epoch(catalog: &Catalog) -> Epoch {
    let epochs = catalog.list_orders().filter_map(|(_, order)| match order.stage {
        OrderStage::Cutting { first_epoch } => Some(first_epoch.max(catalog.newest.id + 1)),
        OrderStage::Rewriting { .. } => None,
    });
    epochs.max().unwrap_or(0)
}

/// Finishes the orders that the completion of `info` satisfies. A snapshot has one name, so a
/// second named order waits for the next.
pub(super) fn fulfill_orders(catalog: &Catalog, info: &SnapshotInfo) -> Vec<Change> {
    let (mut info, mut hold, mut keys) = (info.clone(), None, Vec::new());
    for (key, order) in catalog.list_orders() {
        let is_due =
            matches!(order.stage, OrderStage::Cutting { first_epoch } if first_epoch <= info.id);
        if is_due && (order.name.is_none() || info.name.is_none()) {
            info.name = info.name.or(order.name.clone());
            hold = hold.max(order.hold);
            keys.push(key);
        }
    }
    info.is_retained = hold.is_some();
    let replies =
        keys.into_iter().map(|key| Change::SetOperation(key, Operation::Created(info.clone())));
    replies
        .chain(hold.map(|hold| Change::Keep(KeptSnapshot { info: info.clone(), hold })))
        .collect()
}
