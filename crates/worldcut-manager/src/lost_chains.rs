//! Gets shards saved again that servers have in memory and no store has, as after two lost disks.
//!
//! Their owners write new bases, each from a cut. No cut is possible once all open snapshots are
//! used, or while the target of a handoff waits for the stores. A generation in which every server
//! keeps its state ends both. It also returns a shard that its owner cannot load to a server with a
//! spare copy (`server/spare_copies.rs`).

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::SHARDS_NEED_REWRITE;
use worldcut_protocol::replicas::Requirement;

use super::join_names;
use super::observations::LeaderContext;

/// The failure timeouts for which a repair must be stalled before the rollback.
const STALL_TIMEOUTS: u32 = 2;

#[derive(Default)]
pub(super) struct LostChains {
    /// The newest cut and the newest complete snapshot of a stalled repair, and since when.
    stall: Option<((Epoch, Epoch), Duration)>,
}

impl LostChains {
    /// Returns the cause of a rollback, if only that lets the servers write their bases.
    pub(super) fn reconcile(&mut self, context: LeaderContext) -> Option<String> {
        let LeaderContext { placement, health, rounds, catalog, .. } = context;
        let (servers, epochs) = (list_stalled_servers(context), (rounds.cut, catalog.newest.id));
        let last = self.stall.filter(|(last_epochs, _)| *last_epochs == epochs);
        self.stall = (!servers.is_empty()).then(|| last.unwrap_or((epochs, health.clock)));
        let (_, since) = self.stall?;
        // A rollback would remove a silent owner, and its copy with it.
        let mut owners = placement.members.keys().filter(|server| rounds.is_essential(**server));
        let is_due = health.clock > since + health.timeout * STALL_TIMEOUTS
            && owners.all(|server| health.is_responsive(*server));
        is_due.then(|| format!("{SHARDS_NEED_REWRITE}, which stalled on {}", join_names(servers)))
    }
}

/// Returns whether no holder of the group at `index` has the group's newest complete snapshot.
pub(super) fn is_chain_lost(context: LeaderContext, index: usize) -> bool {
    context.get_replicas().count_replicas(index as u32, Requirement::Recent) == 0
}

/// Lists the shards whose chains are lost.
fn list_lost_shards(context: LeaderContext) -> Vec<ShardId> {
    let Placement { groups, shards, topology, .. } = context.placement;
    let is_lost = Vec::from_iter((0..groups.len()).map(|index| is_chain_lost(context, index)));
    let get_group = |shard: &ShardId| shards[shard.to_index()].group as usize;
    Vec::from_iter(topology.map.list_shards().filter(|shard| is_lost[get_group(shard)]))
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
