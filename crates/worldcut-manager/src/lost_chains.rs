//! Decides between repair and rewrite for a group whose members lack the newest snapshot.
//!
//! While any running holder has it, a retiring one included, the members copy it from there. Otherwise
//! the chain is lost, and the owners write the group's shards as new bases, each from a cut.
//!
//! No cut is possible once all open snapshots are used, or while the target of a handoff waits for the
//! stores. A generation in which every server keeps its state ends both. It also returns a shard that
//! its owner cannot load to a server with a spare copy (`server/spare_copies.rs`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, Incarnation, NodeId, ShardId};
use worldcut_protocol::node::Effects;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::SHARDS_NEED_REWRITE;
use worldcut_protocol::protocol::control::ChainVerdict;
use worldcut_protocol::replicas::{Requirement, StoreStatuses};
use worldcut_protocol::settings::HEARTBEAT_PERIOD;

use super::observations::LeaderContext;
use super::{Event, join_names};

/// The failure timeouts for which a rewrite must be stalled before the rollback.
const STALL_TIMEOUTS: u32 = 2;
/// A chain that a holder reports is lost too if no member copies a byte for this many failure timeouts.
/// The holder may be unreachable for them, or the gap may be in an open epoch.
const REPAIR_TIMEOUTS: u32 = 5;

/// The state of a group that cannot take parts. Any change of it restarts the group's timeout.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Gap {
    WithoutSource,
    /// Has the sum of the members' `repaired_bytes`.
    WithSource(u64),
}

/// The newest snapshot, and each running store's incarnation and whether it is low on space.
type RollbackConditions = (Epoch, Vec<(Incarnation, bool)>);

#[derive(Default)]
pub(super) struct LostChains {
    verdict: Arc<ChainVerdict>,
    next_verdict_time: Duration,
    /// By group index, with the time of the last change.
    gaps: BTreeMap<u32, (Gap, Duration)>,
    /// The newest cut and the newest complete snapshot of a stalled rewrite, and since when.
    stall: Option<((Epoch, Epoch), Duration)>,
    /// The conditions under which a rollback to the newest snapshot has been tried.
    tried_conditions: BTreeSet<RollbackConditions>,
}

impl LostChains {
    /// Updates the verdict, and sends it to the owners of the shards that it concerns.
    pub(super) fn send_verdict(&mut self, context: LeaderContext, effects: &mut Effects<Event>) {
        let LeaderContext { placement, health, catalog, .. } = context;
        if health.clock < self.next_verdict_time {
            return;
        }
        self.next_verdict_time = health.clock + HEARTBEAT_PERIOD;
        super::residency::send_releases(context, effects);
        let (generation, complete) = (placement.generation, catalog.newest.id);
        if self.verdict.generation != generation && is_rewrite_rollback(context) {
            self.tried_conditions.retain(|(snapshot, _)| *snapshot == complete);
            self.tried_conditions.insert(get_rollback_conditions(context));
        }
        let mut old_gaps = std::mem::take(&mut self.gaps);
        if (self.verdict.generation, self.verdict.complete) != (generation, complete) {
            old_gaps.clear();
        }
        let mut verdict = ChainVerdict { generation, complete, ..ChainVerdict::default() };
        for (index, gap) in list_gaps(context) {
            let (old_gap, since) = old_gaps.get(&index).copied().unwrap_or((gap, health.clock));
            let since = if old_gap == gap { since } else { health.clock };
            self.gaps.insert(index, (gap, since));
            let timeout_count = if gap == Gap::WithoutSource { 1 } else { REPAIR_TIMEOUTS };
            if health.clock > since + health.timeout * timeout_count {
                verdict.lost_groups.insert(index);
            } else if matches!((old_gap, gap), (Gap::WithSource(old), Gap::WithSource(new)) if new > old)
            {
                verdict.repairing_groups.insert(index);
            }
        }
        let groups = &verdict.lost_groups | &verdict.repairing_groups;
        self.verdict = Arc::new(verdict);
        let shards = placement.topology.map.list_shards().take_while(|_| !groups.is_empty());
        let shards = shards.filter(|it| groups.contains(&placement.shards[it.to_index()].group));
        let owners =
            shards.flat_map(|it| [0, Epoch::MAX].map(|epoch| placement.get_owner(it, epoch)));
        for owner in BTreeSet::from_iter(owners) {
            effects.send(owner, Message::ChainVerdict(self.verdict.clone()));
        }
    }

    /// Returns the cause of a rollback, if only that lets the servers write their bases.
    pub(super) fn reconcile(&mut self, context: LeaderContext) -> Option<String> {
        if let cause @ Some(_) = super::residency::find_lost_new_rows(context) {
            return cause;
        }
        let LeaderContext { placement, health, rounds, catalog, .. } = context;
        let (servers, epochs) = (list_stalled_servers(context), (rounds.cut, catalog.newest.id));
        let last = self.stall.filter(|(last_epochs, _)| *last_epochs == epochs);
        self.stall = (!servers.is_empty()).then(|| last.unwrap_or((epochs, health.clock)));
        let (_, since) = self.stall?;
        // A rollback would remove a silent owner, and its copy with it.
        let mut owners = placement.members.keys().filter(|server| rounds.is_essential(**server));
        let is_due = health.clock > since + health.timeout * STALL_TIMEOUTS
            && owners.all(|server| health.is_responsive(*server))
            && !self.tried_conditions.contains(&get_rollback_conditions(context));
        is_due.then(|| format!("{SHARDS_NEED_REWRITE}, which stalled on {}", join_names(servers)))
    }
}

/// Returns whether a stalled rewrite has started this generation, and nothing has been saved since.
fn is_rewrite_rollback(LeaderContext { catalog, placement, .. }: LeaderContext) -> bool {
    catalog.rollbacks.back().is_some_and(|rollback| {
        (rollback.generation, rollback.base) == (placement.generation, catalog.newest.id)
            && rollback.cause.starts_with(SHARDS_NEED_REWRITE)
    })
}

fn get_rollback_conditions(
    LeaderContext { catalog, health, .. }: LeaderContext,
) -> RollbackConditions {
    let statuses = health.stores.keys().filter_map(|store| health.get_store_status(*store));
    (catalog.newest.id, statuses.map(|it| (it.incarnation, it.is_low_on_space())).collect())
}

/// Lists the groups that lack a chain, and of which enough members work to take a new base.
fn list_gaps(context: LeaderContext) -> impl Iterator<Item = (u32, Gap)> {
    let LeaderContext { placement, health, .. } = context;
    let statuses = health.list_member_statuses(placement).map(|(_, status)| status);
    let broken_groups = BTreeSet::from_iter(statuses.flat_map(|status| &status.broken_groups));
    (0..).zip(&placement.groups).filter_map(move |(index, group)| {
        let members = group.stores.iter().filter_map(|store| health.get_store_status(*store));
        let members = members.filter(|it| it.disk_error.is_none());
        let gap = if is_chain_lost(context, index as usize) {
            Gap::WithoutSource
        } else if broken_groups.contains(&index) {
            Gap::WithSource(members.clone().map(|status| status.repaired_bytes).sum())
        } else {
            return None;
        };
        (members.count() >= group.get_quorum()).then_some((index, gap))
    })
}

/// Returns whether no running holder of the group at `index` has the newest complete snapshot.
fn is_chain_lost(context: LeaderContext, index: usize) -> bool {
    context.get_replicas().list_replicas(index as u32, Requirement::Recent).next().is_none()
}

/// Lists the shards whose chains are lost.
fn list_lost_shards(context: LeaderContext) -> Vec<ShardId> {
    let Placement { groups, shards, topology, .. } = context.placement;
    let is_lost = Vec::from_iter((0..groups.len()).map(|index| is_chain_lost(context, index)));
    let get_group = |shard: &ShardId| shards[shard.to_index()].group as usize;
    let has_loss = is_lost.contains(&true);
    let shards = topology.map.list_shards().take_while(|_| has_loss);
    Vec::from_iter(shards.filter(|shard| is_lost[get_group(shard)]))
}

/// Lists the servers whose removal may free the only copy of a shard.
pub(super) fn list_sole_holders(context: LeaderContext) -> BTreeSet<NodeId> {
    let shards = list_lost_shards(context).into_iter().filter(|_| context.catalog.newest.id != 0);
    BTreeSet::from_iter(shards.map(|shard| find_holder(context, shard)))
}

/// Returns the server that has `shard` in memory at the newest complete snapshot, if any has.
pub(super) fn find_holder(context: LeaderContext, shard: ShardId) -> NodeId {
    find_live_holder(context, shard).unwrap_or_else(|| find_assigned_holder(context, shard))
}

/// Returns the owner of `shard`. At a handoff's last epoch that is the source, until the target has
/// loaded it.
fn find_assigned_holder(context: LeaderContext, shard: ShardId) -> NodeId {
    let LeaderContext { placement, health, catalog, .. } = context;
    let base = catalog.newest.id;
    let [source, target] = [base, base + 1].map(|epoch| placement.get_owner(shard, epoch));
    let is_alive = |server: NodeId| {
        let member = placement.members.get(&server);
        member.is_some_and(|member| health.describe_loss(server, member).is_none())
    };
    let has_loaded = |server: NodeId| {
        let status = health.get_member_status(placement, server);
        status.is_some_and(|status| status.epoch > base && status.is_loaded)
    };
    match source != target && is_alive(source) && !(is_alive(target) && has_loaded(target)) {
        true => source,
        false => target,
    }
}

/// Returns the result of [`find_assigned_holder`]. If that server is lost or has reported that it cannot
/// load `shard`, returns one with a spare copy, which need not be a member yet.
pub(super) fn find_live_holder(context: LeaderContext, shard: ShardId) -> Option<NodeId> {
    let LeaderContext { placement, health, .. } = context;
    let holder = find_assigned_holder(context, shard);
    let status = health.get_member_status(placement, holder);
    let has_shard = health.describe_loss(holder, placement.members.get(&holder)?).is_none()
        && status.is_none_or(|status| !status.missing_shards.contains(&shard));
    if has_shard || context.catalog.newest.id != placement.base {
        return has_shard.then_some(holder);
    }
    let servers = health.servers.iter().filter(|(server, record)| {
        record.status.spare_shards.contains(&shard) && has_current_spares(context, **server)
    });
    servers.map(|(server, _)| *server).max_by_key(|server| placement.members.contains_key(server))
}

/// Returns whether `server` is up, and its spare copies are of the newest complete snapshot.
fn has_current_spares(context: LeaderContext, server: NodeId) -> bool {
    let LeaderContext { placement, health, catalog, .. } = context;
    catalog.newest.id == placement.base
        && health.is_up(server)
        && health.servers[&server].status.generation == placement.generation
}

/// Returns whether `server` has a spare copy of a shard that its owner lacks.
pub(super) fn has_needed_spare(context: LeaderContext, server: NodeId) -> bool {
    let record = context.health.servers.get(&server);
    let mut shards = record.into_iter().flat_map(|record| &record.status.spare_shards);
    shards.any(|shard| find_live_holder(context, *shard) == Some(server))
}

/// Lists the servers that wait for a cut to write a lost shard, or for the stores to supply one
/// that its source still has. Enough stores must work to take a new base.
pub(super) fn list_stalled_servers(context: LeaderContext) -> BTreeSet<NodeId> {
    let LeaderContext { placement, health, rounds, .. } = context;
    BTreeSet::from_iter(list_lost_shards(context).into_iter().filter_map(|shard| {
        let group = placement.get_group(shard);
        let writable = group.stores.iter().filter(|store| health.is_writable(**store));
        let (holder, owner) = (find_holder(context, shard), placement.get_owner(shard, Epoch::MAX));
        let holder_status = health.get_member_status(placement, holder)?;
        let needs_cut = holder_status.needs_repair_cut && holder_status.epoch == rounds.cut + 1;
        let owner_status = health.get_member_status(placement, owner).filter(|_| owner != holder);
        let is_missing = owner_status.is_some_and(|status| status.missing_shards.contains(&shard));
        let server = if is_missing { owner } else { holder };
        (writable.count() >= group.get_quorum() && (needs_cut || is_missing)).then_some(server)
    }))
}
