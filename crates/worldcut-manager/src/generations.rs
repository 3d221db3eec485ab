//! Builds the placement of a new generation, and checks that it can start.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::RngExt;
use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role, ShardId};
use worldcut_protocol::lineage::{Cause, HistoryId, Lineage, SnapshotRef};
use worldcut_protocol::origin::Origin;
use worldcut_protocol::placement::{Member, Placement, RECENT_GENERATION_END_COUNT};
use worldcut_protocol::protocol::admin::{Conflict, RollbackInfo};
use worldcut_protocol::protocol::bans::BanList;
use worldcut_protocol::protocol::control::MAX_OPEN_SNAPSHOTS;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::replicas::StoreStatuses;
use worldcut_protocol::rollbacks::RESUMED_AFTER_SHUTDOWN;
use worldcut_protocol::settings::Settings;
use worldcut_protocol::topology::Topology;

use super::catalog::{Catalog, Change, Completion, Fault, Operation, SUPERSEDED_RESTORE};
use super::failover::{Targets, assign_lost_shards, list_avoided_servers};
use super::health::Health;
use super::observations::{LeaderContext, Observations};
use super::planner::layout::build_initial_layout;
use super::reserved_machine::{list_reserved_servers, reassign_shards};
use super::{builds, join_names, lost_chains, patches};

/// A second fault within this time halts the world.
const FAULT_RECURRENCE_MS: u64 = 10 * 60 * 1000;

const COLD_START: &str = "cold start: no server has survived";

/// Why a generation that is due cannot start.
#[derive(Clone, Debug)]
pub(super) enum StartError {
    /// Nodes that are expected to report soon.
    Waiting(String),
    /// Something that may need an operator.
    Blocked(String),
}

impl StartError {
    /// Returns a wait for nodes that blocks the cluster once this leader has led for a failure timeout.
    pub(super) fn after_timeout(health: &Health, reason: String) -> Self {
        if health.clock > health.timeout { Self::Blocked(reason) } else { Self::Waiting(reason) }
    }
}

/// The servers of the next generation.
#[derive(Default)]
pub(super) struct MemberPlan {
    /// The members that keep their state.
    pub survivors: BTreeMap<NodeId, Member>,
    /// The live servers that would join empty.
    pub joining: BTreeSet<NodeId>,
    /// The other members, with the cause of each loss.
    pub lost: BTreeMap<NodeId, String>,
}

impl MemberPlan {
    fn contains(&self, server: NodeId) -> bool {
        self.survivors.contains_key(&server) || self.joining.contains(&server)
    }

    /// Returns whether a survivor shows that the catalog is the newest. One without shards does not:
    /// a leader with an old catalog may have admitted it.
    pub(super) fn has_surviving_owner(&self, context: LeaderContext) -> bool {
        self.survivors.keys().any(|server| context.rounds.is_essential(*server))
    }

    pub(super) fn list_members(
        &self,
        health: &Health,
        joined_version: u64,
    ) -> BTreeMap<NodeId, Member> {
        let joining = self.joining.iter().map(|server| {
            let incarnation = health.servers[server].status.incarnation;
            (*server, Member { incarnation, joined_version })
        });
        self.survivors.clone().into_iter().chain(joining).collect()
    }
}

pub(super) fn plan_first_generation(
    Observations { config, leader_id, health, .. }: &Observations,
    origin: Option<&Origin>,
) -> Result<Vec<Change>, StartError> {
    let topology = &config.topology;
    let reserved = list_reserved_servers(config.id, topology, &config.settings.manager);
    let mut placement = build_placement_without(topology, &config.settings, &reserved);
    let id = HistoryId(leader_id.create_rng(placement.version).random());
    placement.lineage = Lineage::new(id);
    if let Some(origin @ Origin { restore, .. }) = origin {
        (placement.generation, placement.first_epoch) = (restore.generation, restore.first_epoch);
        placement.lineage = origin.build_lineage(id);
        let object = HandlerId::ALL_OBJECTS_BY_OPERATOR;
        placement
            .quarantined
            .extend(origin.quarantined_tags.iter().map(|&tag| HandlerId { object, tag }));
    }
    let mut missing =
        topology.list_nodes(Role::Server).filter(|server| !health.is_up(*server)).peekable();
    if missing.peek().is_some() {
        return Err(StartError::Waiting(format!("waiting for {}", join_names(missing))));
    }
    check_stores_reported(&placement, health).map_err(StartError::Waiting)?;
    let member_plan = list_live_servers(&placement, health, None);
    let excluded = topology.list_nodes(Role::Server).filter(|it| !member_plan.contains(*it));
    let excluded = join_names(excluded);
    if !excluded.is_empty() {
        return Err(StartError::Blocked(format!(
            "the binary of {excluded} has other stored types or handlers than that of the other \
             servers; start every server with the same binary"
        )));
    }
    placement.members = member_plan.list_members(health, placement.version);
    tracing::info!("creating the world on {} servers", placement.members.len());
    let bans = origin.filter(|origin| !origin.banned_actors.is_empty()).map(|origin| {
        let banned_actors = origin.banned_actors.clone();
        Change::SetBans(Arc::new(BanList { version: id.0, banned_actors, ..Default::default() }))
    });
    Ok([Change::SetPlacement(Box::new(placement))].into_iter().chain(bans).collect())
}

/// Returns the placement of a new world, without members.
pub(crate) fn build_initial_placement(topology: &Arc<Topology>, settings: &Settings) -> Placement {
    build_placement_without(topology, settings, &BTreeSet::new())
}

/// Like [`build_initial_placement`], but the `reserved` servers get no shard.
fn build_placement_without(
    topology: &Arc<Topology>,
    settings: &Settings,
    reserved: &BTreeSet<NodeId>,
) -> Placement {
    let servers: Vec<_> = topology.list_nodes(Role::Server).collect();
    let shard_count = topology.map.get_shard_count();
    // These are the map's initial servers, unless the map comes from a cluster of another size.
    let mut owners =
        Vec::from_iter((0..shard_count).map(|i| servers[i * servers.len() / shard_count]));
    reassign_shards(&mut owners, reserved, topology);
    let (groups, shards) =
        build_initial_layout(topology, &owners, settings.store.groups_per_machine);
    Placement {
        version: 1,
        generation: 1,
        base: 0,
        first_epoch: 1,
        world: None,
        lineage: Lineage::default(),
        topology: topology.clone(),
        members: BTreeMap::new(),
        shards,
        groups,
        handoff: None,
        later_handoffs: Vec::new(),
        pinned: BTreeSet::new(),
        quarantined: BTreeSet::new(),
        patch: None,
        lossless_generation: 0,
        generation_ends: Vec::new(),
        disputed_epochs: Vec::new(),
    }
}

/// Lists the live servers that have `type_hash`, by default the most common one.
pub(super) fn list_live_servers(
    placement: &Placement,
    health: &Health,
    type_hash: Option<u64>,
) -> MemberPlan {
    let live = || placement.list_active_servers().filter(|server| health.is_up(*server));
    let type_hash = type_hash.or(builds::find_common_type_hash(live(), health).map(|it| it.0));
    let joining = live().filter(|it| builds::describe_mismatch(*it, type_hash, health).is_none());
    MemberPlan { survivors: BTreeMap::new(), joining: joining.collect(), lost: BTreeMap::new() }
}

/// Checks that a store of every group has had the chance to show that the catalog is stale.
fn check_stores_reported(placement: &Placement, health: &Health) -> Result<(), String> {
    let has_reported = |store: NodeId| health.stores.contains_key(&store);
    let is_silent = |shard: &ShardId| !placement.get_group(*shard).list_holders().any(has_reported);
    let shards: Vec<_> = placement.topology.map.list_shards().filter(is_silent).collect();
    let stores = shards.iter().flat_map(|shard| placement.get_group(*shard).list_holders());
    let stores = join_names(stores.collect::<BTreeSet<_>>());
    match shards.is_empty() {
        true => Ok(()),
        false => Err(format!("no replica of shards {} is up: start {stores}", join_names(shards))),
    }
}

/// `repair` is the cause from [`lost_chains::LostChains::reconcile`].
pub(super) fn plan_rollback(
    context: LeaderContext,
    member_plan: &MemberPlan,
    preloaded: &Targets,
    avoided: &BTreeSet<NodeId>,
    fault: Option<String>,
    repair: Option<String>,
) -> Result<Vec<Change>, StartError> {
    let mut placement = build_next_generation(context, member_plan, preloaded, avoided)?;
    let is_cold_start = member_plan.survivors.is_empty();
    // A leader that began the history knows all of it. Otherwise its catalog may be from old disks.
    let history = context.placement.lineage.get_current();
    if !member_plan.has_surviving_owner(context)
        && placement.base != 0
        && history.first_term != context.leader_id.term
        && !context.leader_id.defects.contains(Defect::SkipColdStartHistory)
    {
        begin_next_history(context, &mut placement, Cause::ColdStart);
    }
    let cause = match &fault {
        Some(fault) => fault.clone(),
        None if is_cold_start && context.catalog.is_shut_down(context.placement.generation) => {
            RESUMED_AFTER_SHUTDOWN.to_string()
        }
        None if is_cold_start => COLD_START.to_string(),
        None => join_names(repair.iter().chain(member_plan.lost.values())),
    };
    let mut changes =
        start_generation(context.catalog, context.unix_time_ms, placement, member_plan, cause);
    if let Some(description) = fault {
        tracing::error!("rolling back because of an inconsistency: {description}");
        let unix_time_ms = context.unix_time_ms;
        let is_recent =
            |last: &Fault| last.unix_time_ms.abs_diff(unix_time_ms) < FAULT_RECURRENCE_MS;
        let is_halted = context.catalog.fault.as_ref().is_some_and(is_recent);
        changes.push(Change::SetFault(Some(Fault { description, unix_time_ms, is_halted })));
    } else if is_cold_start && context.catalog.get_halting_fault().is_some() {
        changes.push(Change::SetFault(None));
    }
    Ok(changes)
}

pub(super) fn begin_next_history(context: LeaderContext, next: &mut Placement, cause: Cause) {
    let end = (context.placement.generation, context.catalog.highest_epoch);
    next.lineage.set_end(context.placement.lineage.get_current().id, Some(end));
    context.leader_id.begin_history(next, context.catalog, cause);
}

/// Returns the first epoch after those that a generation may have cut. [`super::completions`] applies
/// this to past rollbacks, so it is part of the catalog's format.
pub(super) fn compute_first_epoch(highest_epoch: Epoch, previous_first_epoch: Epoch) -> Epoch {
    highest_epoch.max(previous_first_epoch - 1) + MAX_OPEN_SNAPSHOTS + 1
}

/// Removes the older `ends` whose transfer records are on the disks of a quorum of each group. A store that
/// is down may have the only deltas of the others, and needs the end to tell them from abandoned ones.
fn trim_generation_ends(context: LeaderContext, ends: &mut Vec<(Generation, SnapshotRef)>) {
    let Some(old_count) = ends.len().checked_sub(RECENT_GENERATION_END_COUNT) else { return };
    let LeaderContext { placement, health, .. } = context;
    let replicas = context.get_replicas();
    let find_saved_epoch = |index: u32| {
        let group = &placement.groups[index as usize];
        let states = group.stores.iter().filter_map(|store| replicas.get_state(*store, index));
        let mut epochs = Vec::from_iter(states.map(|state| state.transfers.epoch));
        epochs.sort_unstable();
        epochs.into_iter().nth_back(group.get_quorum().saturating_sub(1)).unwrap_or(0)
    };
    let groups = BTreeSet::from_iter(placement.shards.iter().map(|shard| shard.group));
    let saved_epoch = groups.into_iter().map(find_saved_epoch).min().unwrap_or(0);
    // The reported epochs skip these gaps, which end when their records would expire.
    let stores = placement.topology.list_nodes(Role::Store);
    let statuses = stores.filter_map(|store| health.get_store_status(store));
    let gaps = statuses.filter_map(|status| status.transfer_log.unavailable_epochs.clone());
    let gaps = BTreeSet::from_iter(gaps.map(|gap| gap.into_inner()));
    let (mut previous_epoch, mut index) = (0, 0);
    ends.retain(|(_, SnapshotRef { epoch, .. })| {
        let first_epoch = std::mem::replace(&mut previous_epoch, *epoch) + 1;
        index += 1;
        index > old_count
            || *epoch > saved_epoch
            || gaps.iter().any(|(first, last)| first <= epoch && *last >= first_epoch)
    });
}

/// Returns the placement of the next generation, in which every shard still has its old server.
pub(super) fn advance_generation(context: LeaderContext, member_plan: &MemberPlan) -> Placement {
    let LeaderContext { catalog, placement: old, .. } = context;
    let mut generation_ends = old.generation_ends.clone();
    generation_ends
        .extend(Completion::new(old, catalog.highest_epoch).map(|it| (old.generation, it.last)));
    trim_generation_ends(context, &mut generation_ends);
    Placement {
        generation_ends,
        version: old.version + 1,
        generation: old.generation + 1,
        base: catalog.newest.id,
        first_epoch: compute_first_epoch(catalog.highest_epoch, old.first_epoch),
        members: member_plan.list_members(context.health, old.version + 1),
        handoff: None,
        later_handoffs: Vec::new(),
        ..old.clone()
    }
}

pub(super) fn build_next_generation(
    context: LeaderContext,
    member_plan: &MemberPlan,
    preloaded: &Targets,
    avoided: &BTreeSet<NodeId>,
) -> Result<Placement, StartError> {
    check_readiness(context, member_plan)?;
    let LeaderContext { catalog, placement: old, .. } = context;
    let mut next = advance_generation(context, member_plan);
    for shard in old.topology.map.list_shards() {
        let holder = Some(lost_chains::find_holder(context, shard));
        let holder = holder.filter(|holder| member_plan.survivors.contains_key(holder));
        next.shards[shard.to_index()].server =
            holder.unwrap_or_else(|| old.get_owner(shard, catalog.newest.id + 1));
    }
    assign_lost_shards(
        &mut next,
        &member_plan.survivors.keys().copied().collect(),
        preloaded,
        &(avoided | &list_avoided_servers(context)),
        catalog,
        context.health,
    )
    .map_err(StartError::Blocked)?;
    Ok(next)
}

/// A start waits this many failure timeouts if most of the owners are missing.
const MISSING_MAJORITY_TIMEOUTS: u32 = 10;

pub(super) fn check_readiness(
    context: LeaderContext,
    member_plan: &MemberPlan,
) -> Result<(), StartError> {
    let health = context.health;
    let escalate = |reason| StartError::after_timeout(health, reason);
    let unheard: Vec<_> =
        member_plan.survivors.keys().filter(|server| !health.is_up(**server)).collect();
    if !unheard.is_empty() {
        return Err(StartError::Waiting(format!("waiting for {}", join_names(unheard))));
    }
    // Survivors confirm the catalog's generation, and should stop playing even if nothing loads.
    if member_plan.survivors.is_empty() || health.stores.is_empty() {
        check_stores_reported(context.placement, health).map_err(escalate)?;
    }
    // Any store may know of a newer snapshot, which would become a fork once the world has resumed.
    let stores = context.placement.topology.list_nodes(Role::Store);
    let unheard = Vec::from_iter(stores.filter(|store| !health.stores.contains_key(store)));
    if !member_plan.has_surviving_owner(context)
        && !unheard.is_empty()
        && health.clock <= health.timeout
    {
        return Err(StartError::Waiting(format!("waiting for {}", join_names(unheard))));
    }
    if !member_plan.survivors.is_empty() {
        return Ok(());
    }
    let Some(min_uptime) =
        member_plan.joining.iter().map(|server| health.get_uptime(*server)).min()
    else {
        let refusal = builds::describe_refused_servers(context);
        let is_early = health.clock <= health.timeout * MISSING_MAJORITY_TIMEOUTS;
        if refusal.is_some() && is_early && builds::is_build_undecided(context) {
            return Err(StartError::Waiting("waiting for most servers".into()));
        }
        return Err(escalate(refusal.unwrap_or("no server is up".into())));
    };
    // Servers start at different times, and the first few may not have the memory for every shard.
    let owners = context.rounds.get_owners(context.catalog.newest.id + 1);
    let is_evicted =
        |owner: NodeId| health.describe_loss(owner, &context.placement.members[&owner]).is_none();
    let missing = owners.iter().filter(|it| !member_plan.contains(**it) && !is_evicted(**it));
    let missing: Vec<_> = missing.collect();
    let timeout_count =
        if 2 * missing.len() > owners.len() { MISSING_MAJORITY_TIMEOUTS } else { 1 };
    match missing.is_empty() || min_uptime > health.timeout * timeout_count {
        true => Ok(()),
        false => Err(StartError::Waiting(format!("waiting for {}", join_names(missing)))),
    }
}

pub(super) fn start_generation(
    catalog: &Catalog,
    unix_time_ms: u64,
    mut placement: Placement,
    member_plan: &MemberPlan,
    cause: String,
) -> Vec<Change> {
    patches::follow_generation(&mut placement, &cause);
    let (generation, base) = (placement.generation, placement.base);
    tracing::warn!("starting generation {generation} from snapshot {base}: {cause}");
    let failure = Conflict::Rollback { cause: cause.clone() };
    let abandoned = catalog.list_snapshot_requests().filter(|(_, order)| order.is_full);
    let mut changes: Vec<_> = abandoned
        .map(|(key, _)| Change::SetOperation(key, Operation::Conflict(failure.clone())))
        .collect();
    let is_new_base = base != catalog.newest.id;
    let superseded =
        catalog.list_snapshot_requests().filter(|(_, order)| is_new_base && order.is_restore());
    let fail_restore =
        |key| Change::SetOperation(key, Operation::Failed(SUPERSEDED_RESTORE.into()));
    changes.extend(superseded.map(|(key, _)| fail_restore(key)));
    let lost_servers = member_plan.lost.keys().copied().collect();
    changes.extend([
        Change::RecordRollback(RollbackInfo {
            generation,
            base,
            unix_time_ms,
            cause,
            lost_servers,
        }),
        Change::SetPlacement(Box::new(placement)),
    ]);
    changes
}

/// Returns whether a recovery from the stores would find the current generation.
///
/// Until then the generation does not run. Otherwise that recovery could miss its snapshots, or
/// continue an epoch that it abandoned, with actions that were reported as lost. A recovery queries
/// all stores but one, so the quorum of any one shard is enough.
pub(super) fn is_generation_recorded(
    LeaderContext { placement, health, leader_id, .. }: LeaderContext,
) -> bool {
    let generation = Some((placement.lineage.get_current().id, placement.generation));
    let has_synced = |store: &NodeId| {
        health.stores.get(store).is_some_and(|record| record.status.synced_generation == generation)
    };
    let mut groups = placement.topology.map.list_shards().map(|shard| placement.get_group(shard));
    groups.any(|group| group.list_holders().filter(has_synced).count() >= group.get_quorum())
        || leader_id.defects.contains(Defect::RunUnrecordedGeneration)
}
