//! Completes the last snapshot before a cold start, in which no server survives to confirm the catalog.
//!
//! Clients learn of a completion before any store has saved it. So if the managers' disks are old,
//! the only trace of the last durable snapshot is its layers, which look like those of an open one.
//! The leader therefore finishes the round of the newest epoch of which the stores have every shard:
//! it audits that *candidate*, waits until a quorum of every group has it, and commits it as complete.
//! The next generation then starts from the newest complete snapshot, like any other.

use std::collections::BTreeSet;

use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::inventory::StoredHead;
use worldcut_protocol::placement::ReplicaGroup;

use super::catalog::Change;
use super::generations::{MemberPlan, StartError, check_readiness};
use super::join_names;
use super::observations::LeaderContext;
use super::stored_audits::StoredAudits;

const ADVICE: &str =
    "start or repair them, or give those actions up with `manager recover --accept-data-loss`";

/// The cluster is blocked if a candidate has no quorum after this many failure timeouts. Its copy may
/// first wait for a source that is down.
const COPY_TIMEOUTS: u32 = 3;

#[derive(Default)]
pub(super) struct ColdStart {
    /// An audited epoch that waited for its quorum in the last reconciliation.
    pub candidate: Option<Epoch>,
}

impl ColdStart {
    /// Returns the changes that complete an epoch before the next generation starts, if there is one.
    /// `accepts_data_loss` says that an operator has given up whatever no quorum of running stores has.
    pub(super) fn plan_completion(
        &mut self,
        context: LeaderContext,
        member_plan: &MemberPlan,
        audits: &mut StoredAudits,
        accepts_data_loss: bool,
    ) -> Result<Option<Vec<Change>>, StartError> {
        let LeaderContext { catalog, rounds, placement, health, .. } = context;
        if rounds.is_cut_known || member_plan.has_surviving_owner(context) || catalog.newest.id == 0
        {
            return Ok(None);
        }
        check_readiness(context, member_plan)?;
        if !accepts_data_loss {
            check_required_stores(context)?;
        }
        check_quorum_reported(context)?;
        let shards = || placement.topology.map.list_shards();
        let has_quorum = |shard, epoch| {
            let synced = list_holders(context, shard, epoch).filter(|(_, head)| head.is_synced);
            synced.count() >= placement.get_group(shard).get_quorum()
        };
        let is_available = |shard, epoch| match accepts_data_loss {
            true => has_quorum(shard, epoch),
            false => list_holders(context, shard, epoch).next().is_some(),
        };
        let failed = audits.list_failed();
        let candidate = list_open_epochs(context).into_iter().rfind(|epoch| {
            !failed.contains(&placement.lineage.locate(*epoch))
                && shards().all(|shard| is_available(shard, *epoch))
        });
        let Some(epoch) = candidate else { return Ok(None) };
        let list_stores =
            |shard| Vec::from_iter(list_holders(context, shard, epoch).map(|it| it.0));
        let snapshot = placement.lineage.locate(epoch);
        let audit = audits.poll_audit(health.clock, snapshot, placement, list_stores)?;
        let unreplicated = Vec::from_iter(shards().filter(|shard| !has_quorum(*shard, epoch)));
        if unreplicated.is_empty() {
            tracing::info!("completing snapshot {epoch}, which a quorum of every group has");
            let mut changes =
                vec![Change::Complete(audit.build_info(placement, context.unix_time_ms))];
            changes.extend(catalog.plan_id_count(audit.total.max_id_count));
            return Ok(Some(changes));
        }
        self.candidate = Some(epoch);
        let stores = unreplicated.into_iter().flat_map(|shard| {
            let holders = list_stores(shard);
            let stores = placement.get_group(shard).stores.iter();
            stores.filter(move |store| !holders.contains(store))
        });
        let reason = format!(
            "the cold start waits for {} to copy epoch {epoch}, which may have durable actions; \
             {ADVICE}",
            join_names(BTreeSet::from_iter(stores))
        );
        match health.clock > audit.start_time + health.timeout * COPY_TIMEOUTS {
            true => Err(StartError::Blocked(reason)),
            false => Err(StartError::Waiting(reason)),
        }
    }
}

/// Lists the stores that must run and read their files before a cold start begins.
///
/// With `manager.cold_start_needs_all_stores` that is every store. Otherwise it is those that alone may have
/// the last complete snapshot: the ones with a `read_error` that form a group's quorum, and the stopped
/// ones if the start [`relies_on_copies`].
pub(super) fn list_required_stores(context: LeaderContext) -> Vec<NodeId> {
    let LeaderContext { placement, health, settings, rounds, .. } = context;
    if rounds.is_cut_known {
        return Vec::new();
    }
    let has_read_error =
        |it: &NodeId| health.is_up(*it) && health.stores[it].status.read_error.is_some();
    let stores = placement.topology.list_nodes(Role::Store);
    if settings.manager.cold_start_needs_all_stores {
        return stores.filter(|it| !health.is_up(*it) || has_read_error(it)).collect();
    }
    let missing = stores.filter(|it| !health.is_up(*it));
    let mut required =
        BTreeSet::from_iter(relies_on_copies(context).then_some(missing).into_iter().flatten());
    let groups = placement.groups.iter();
    let groups =
        groups.filter(|it| it.list_holders().filter(has_read_error).count() >= it.get_quorum());
    required.extend(groups.flat_map(|group| group.list_holders().filter(has_read_error)));
    required.into_iter().collect()
}

/// Returns whether some group has a quorum of running stores, but none has one without the stores whose
/// files are copies. Those may be older than the last complete snapshot. A store that has started empty
/// beside them is no original either, since it can have repaired itself from them.
fn relies_on_copies(context: LeaderContext) -> bool {
    let health = context.health;
    let find_head = |store| health.is_up(store).then(|| &health.stores[&store].status.head);
    let mut stores = context.placement.topology.list_nodes(Role::Store);
    stores.any(|store| find_head(store).is_some_and(|head| head.is_copy))
        && has_group_quorum(context, |store| health.is_up(store))
        && !has_group_quorum(context, |store| {
            find_head(store).is_some_and(|head| !head.is_copy && !head.has_started_empty)
        })
}

fn has_group_quorum(context: LeaderContext, is_counted: impl Fn(NodeId) -> bool) -> bool {
    let count_stores =
        |group: &ReplicaGroup| group.list_holders().filter(|it| is_counted(*it)).count();
    context.placement.groups.iter().any(|group| count_stores(group) >= group.get_quorum())
}

fn check_required_stores(context: LeaderContext) -> Result<(), StartError> {
    let stores = list_required_stores(context);
    if stores.is_empty() {
        return Ok(());
    }
    let reason = format!(
        "the cold start waits for {}, which may have durable actions after snapshot {}; {ADVICE}",
        join_names(stores),
        context.catalog.newest.id
    );
    Err(StartError::after_timeout(context.health, reason))
}

/// Any two of a group's three stores include one that has the last complete snapshot. No generation
/// runs without them either, so this wait costs nothing.
fn check_quorum_reported(context: LeaderContext) -> Result<(), StartError> {
    let LeaderContext { placement, health, .. } = context;
    if has_group_quorum(context, |store| health.is_up(store)) {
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
) -> impl Iterator<Item = (NodeId, &StoredHead)> {
    let LeaderContext { placement, health, .. } = context;
    let stores = placement.get_group(shard).list_holders().filter(|store| health.is_up(*store));
    stores.map(|store| (store, &health.stores[&store].status.head)).filter(move |(_, head)| {
        head.placement.is_some_and(|(history, ..)| history == placement.get_id().0)
            && head.open_epochs.get(&shard).is_some_and(|epochs| epochs.contains(epoch))
    })
}
