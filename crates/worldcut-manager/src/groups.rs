//! Commits the planner's changes of the replica groups, and the sizes of the shards.
//!
//! A failed store is replaced at once, since it holds up nothing by leaving. A working store leaves
//! only after its successor, added as a further member, holds all the data.

use std::cell::LazyCell;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::node::Effects;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::MAX_OPEN_SNAPSHOTS;

use super::Event;
use super::catalog::{Change, edit_placement};
use super::handoff_links::{HandoffLinks, list_group_servers};
use super::observations::LeaderContext;
use super::planner::{ReplicaPlanner, StoreHistory, may_release_for_space, plan_stored_sizes};
use super::retirement::Retirement;

pub(super) const REPLICA_COUNT: usize = 3;

/// A store is replaced after an outage of this many failure timeouts. Copying its data costs more
/// than waiting for a restart.
pub(super) const REPLACEMENT_TIMEOUTS: u32 = 5;

#[derive(Default)]
pub(super) struct GroupMaintenance {
    last_change_time: Duration,
    next_reconciliation_time: Duration,
    history: StoreHistory,
    /// No later snapshot can have counted a store that the last change retired.
    last_affected_epoch: Option<Epoch>,
}

impl GroupMaintenance {
    pub(super) fn plan_changes(
        &mut self,
        context: LeaderContext,
        links: &mut HandoffLinks,
        effects: &mut Effects<Event>,
    ) -> Option<Vec<Change>> {
        let health = context.health;
        if health.clock < self.next_reconciliation_time {
            return None;
        }
        self.next_reconciliation_time = health.clock + health.timeout / 8;
        let last_affected_epoch =
            *self.last_affected_epoch.get_or_insert(context.rounds.cut + MAX_OPEN_SNAPSHOTS);
        // This delay lets every server learn of the last change.
        let is_settled = health.clock > self.last_change_time + health.timeout;
        let mut planner = ReplicaPlanner::new(context, &mut self.history);
        if let Some(change) = planner.plan_splits() {
            return Some(vec![change]);
        }
        planner.plan_repairs();
        let group_servers = LazyCell::new(|| list_group_servers(context));
        for (index, group) in context.placement.groups.iter().enumerate() {
            planner.restore_fast_quorum(index);
            if is_settled && planner.groups[index] == *group {
                shrink_group(&mut planner, index, last_affected_epoch, links, &group_servers);
            }
        }
        if is_settled {
            planner.balance_stores();
        }
        let mut plans = planner.build_repair_plans();
        super::transfer_copies::add_sources(context, &mut plans);
        for (store, plan) in plans {
            effects.send(store, Message::RepairPlan(plan));
        }
        let groups = planner.groups;
        let changed = groups.iter().zip(&context.placement.groups).enumerate();
        let mut changed = changed.filter(|(_, (new, old))| new != old).peekable();
        if changed.peek().is_none() {
            return plan_stored_sizes(context).map(|change| vec![change]);
        }
        changed.for_each(|(index, (group, _))| tracing::info!("group {index} becomes {group:?}"));
        (self.last_change_time, self.last_affected_epoch) = (health.clock, None);
        Some(vec![edit_placement(context.placement, |next| next.groups = groups)])
    }
}

/// Once the remaining stores are in sync, retires a surplus store or forgets the retiring ones.
fn shrink_group(
    planner: &mut ReplicaPlanner,
    index: usize,
    last_affected_epoch: Epoch,
    links: &mut HandoffLinks,
    group_servers: &LazyCell<Vec<Vec<NodeId>>, impl FnOnce() -> Vec<Vec<NodeId>>>,
) {
    let (context, group) = (planner.context, &mut planner.groups[index]);
    let retirement = Retirement { context, index: index as u32, last_affected_epoch };
    group.retiring.retain(|store| !may_release_for_space(context, index, *store));
    if group.stores.len() <= planner.group_size {
        return group.retiring.retain(|store| !retirement.may_release(*store));
    }
    let surplus = planner.choose_surplus(&planner.groups[index].stores);
    if retirement.may_retire(surplus)
        && links.verify_retirement(context, index as u32, surplus, &group_servers[index])
    {
        planner.retire_store(index, surplus);
    }
}
