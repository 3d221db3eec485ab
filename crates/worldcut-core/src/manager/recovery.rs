//! Starts generations: the first one, rollbacks, cold starts and restores. Between them it admits
//! and removes the members that own no shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;

use super::catalog::{Catalog, Change, Fault, Operation, edit_placement};
use super::eviction::Evictions;
use super::exits::ExitCheck;
use super::failover::{Preloads, Targets, assign_lost_shards};
use super::health::Health;
use super::links::Link;
use super::observations::{LeaderContext, Observations};
use super::quarantine::Quarantine;
use super::{ManagerOptions, groups, join_names, reconstruction};
use crate::defect::Defect;
use crate::ids::{NodeId, Role, ShardId};
use crate::lineage::{Cause, HistoryId, Lineage};
use crate::node::Effects;
use crate::origin::Origin;
use crate::placement::{Member, Placement};
use crate::protocol::admin::{ABANDONED_BY_ROLLBACK, RecoveryChoice, RollbackInfo, SnapshotInfo};
use crate::protocol::control::MAX_OPEN_SNAPSHOTS;
use crate::protocol::probe::{Probe, ProbePath};
use crate::settings::Settings;
use crate::topology::Topology;

/// How long a rollback waits for the failure of the other servers of a failed machine.
pub const GATHER_DELAY: Duration = Duration::from_millis(15);
/// The same, while one of them does not answer. The world could not resume without it either.
const MAX_GATHER_DELAY: Duration = Duration::from_millis(500);

/// A second fault within this time halts the world.
const FAULT_RECURRENCE_MS: u64 = 10 * 60 * 1000;

/// Why a generation that is due cannot start.
#[derive(Clone, Debug)]
pub enum StartError {
    /// Nodes that are expected to report soon.
    Waiting(String),
    /// Something that may need an operator.
    Blocked(String),
}

#[derive(Default)]
pub struct Recovery {
    pub evictions: Evictions,
    pub preloads: Preloads,
    pub quarantine: Quarantine,
    /// Present while a new generation is due, whatever the cause and the error.
    exit_check: Option<ExitCheck>,
    /// The probes that the last review has asked for.
    due_probes: Vec<(Link, ProbePath)>,
    /// The last review put off a rollback, because more losses may be about to show.
    pub is_gathering: bool,
    pub start_error: Option<StartError>,
    /// What an operator has chosen for the pending recovery.
    pub choice: Option<RecoveryChoice>,
}

/// The servers of the next generation.
pub struct MemberPlan {
    /// The members that keep their state.
    survivors: BTreeMap<NodeId, Member>,
    /// The live servers that would join empty.
    joining: BTreeSet<NodeId>,
    /// The other members, with the cause of each loss.
    lost: BTreeMap<NodeId, String>,
}

impl MemberPlan {
    fn contains(&self, server: NodeId) -> bool {
        self.survivors.contains_key(&server) || self.joining.contains(&server)
    }

    /// Returns whether a survivor shows that the catalog is the newest. One without shards does not:
    /// a leader with an old catalog may have admitted it.
    fn has_surviving_owner(&self, context: LeaderContext) -> bool {
        self.survivors.keys().any(|server| context.rounds.is_essential(*server))
    }

    pub fn list_members(&self, health: &Health, joined_version: u64) -> BTreeMap<NodeId, Member> {
        let joining = self.joining.iter().map(|server| {
            let incarnation = health.servers[server].status.incarnation;
            (*server, Member { incarnation, joined_version })
        });
        self.survivors.clone().into_iter().chain(joining).collect()
    }
}

impl Recovery {
    /// Returns whether the current generation is about to end.
    pub fn is_pending(&self) -> bool {
        self.exit_check.is_some()
    }

    pub fn send_probes<E>(&mut self, leader: NodeId, health: &Health, effects: &mut Effects<E>) {
        for (link, path) in self.due_probes.drain(..) {
            Probe::new(leader, link, path, health.clock).forward(effects);
        }
    }

    /// Takes a probe that has returned, and returns whether a rollback was waiting only for it.
    pub fn handle_probe(&mut self, probe: &Probe, health: &Health) -> bool {
        self.evictions.handle_probe(probe, health);
        self.exit_check.as_mut().is_some_and(|check| check.handle_probe(probe))
    }

    pub fn plan_changes(
        &mut self,
        observed: &Observations,
        catalog: &Catalog,
        options: &ManagerOptions,
    ) -> Option<Vec<Change>> {
        let health = &observed.health;
        self.is_gathering = false;
        self.choice.take_if(|_| !catalog.is_recovered);
        let plan = match observed.get_context(catalog) {
            _ if catalog.is_recovered => {
                reconstruction::plan_generation(observed, catalog, self.choice)
            }
            _ if catalog.highest_epoch == 0 && !options.may_create_world => Err(StartError::Blocked(
                "the catalog has no snapshot although the world exists; restore a manager's data \
                 directory, or run `manager recover`"
                    .into(),
            )),
            None => plan_first_generation(observed, options.origin.as_ref()),
            Some(context) => {
                self.start_error = None;
                if let Some(change) = self.quarantine.plan_change(context) {
                    return Some(vec![change]);
                }
                self.due_probes.extend(self.evictions.review(context));
                let member_plan = self.plan_members(context, false);
                let fault = self.find_fault(context);
                if fault.is_none()
                    && !member_plan.lost.keys().any(|lost| context.rounds.is_essential(*lost))
                {
                    self.exit_check = None;
                    return update_members(context, &member_plan).map(|change| vec![change]);
                }
                self.is_gathering = self.gather_exits(context);
                if self.is_gathering {
                    return None;
                }
                plan_rollback(context, &self.plan_members(context, true), &self.preloads.targets, fault)
            }
        };
        self.start_error = plan.as_ref().err().cloned();
        let check = self.exit_check.take().unwrap_or_else(|| ExitCheck::new(health.clock));
        self.exit_check = plan.is_err().then_some(check);
        plan.ok()
    }

    /// Returns whether the rollback that is due should wait for more losses to show.
    fn gather_exits(&mut self, context: LeaderContext) -> bool {
        let check = self.exit_check.get_or_insert_with(|| ExitCheck::new(context.health.clock));
        let delay = context.health.clock - check.start_time;
        if !(GATHER_DELAY..MAX_GATHER_DELAY).contains(&delay) {
            return delay < GATHER_DELAY;
        }
        self.due_probes.extend(check.review(context));
        !check.awaited.is_empty()
    }

    /// Returns the changes that start a generation from the older snapshot `base`.
    pub fn plan_restore(
        &self,
        context: LeaderContext,
        base: &SnapshotInfo,
    ) -> Result<Vec<Change>, StartError> {
        let member_plan = self.plan_members(context, true);
        let mut placement = build_next_generation(context, &member_plan, &Targets::new())?;
        placement.base = base.id;
        begin_next_history(context, &mut placement, Cause::Restore);
        let cause = format!("an operator restored snapshot {}", base.id);
        let mut changes =
            start_generation(context.catalog, context.unix_time_ms, placement, &member_plan, cause);
        changes.extend([Change::SetBase(base.clone()), Change::SetFault(None)]);
        Ok(changes)
    }

    fn find_fault(&self, context: LeaderContext) -> Option<String> {
        let fault =
            context.rounds.fault.clone().or_else(|| self.evictions.find_lost_messages(context));
        fault.filter(|_| context.catalog.get_halting_fault().is_none())
    }

    /// With `is_rolling_back`, the servers that are about to time out count as lost too.
    fn plan_members(&self, context: LeaderContext, is_rolling_back: bool) -> MemberPlan {
        let LeaderContext { placement, health, .. } = context;
        let (mut survivors, mut lost) = (BTreeMap::new(), BTreeMap::new());
        for (server, member) in &placement.members {
            let is_failing = is_rolling_back && health.is_nearly_lost(*server);
            let is_removable = context.catalog.is_departing(*server) && !context.is_in_use(*server);
            let cause = (health.describe_loss(*server, member))
                .or_else(|| self.evictions.get_cause(*server, health).map(str::to_string))
                .or_else(|| is_failing.then(|| format!("{server} was silent")))
                .or_else(|| is_removable.then(|| format!("{server} was removed")));
            match cause {
                Some(cause) => drop(lost.insert(*server, cause)),
                None => drop(survivors.insert(*server, *member)),
            }
        }
        let joining = health.servers.iter().filter(|(server, record)| {
            let (server, status) = (**server, &record.status);
            let member = placement.members.get(&server);
            // A former member must have seen a placement without itself, and so dropped its state.
            let is_empty = member.is_none_or(|member| member.incarnation != status.incarnation)
                && [0, placement.version].contains(&status.placement_version);
            is_empty
                && health.is_up(server)
                && !health.is_nearly_lost(server)
                && !context.catalog.is_departing(server)
                && self.evictions.is_admissible(server, is_rolling_back, health)
        });
        MemberPlan { survivors, joining: joining.map(|(server, _)| *server).collect(), lost }
    }
}

/// Changes the membership without a rollback. No essential server is in `member_plan.lost`.
fn update_members(context: LeaderContext, member_plan: &MemberPlan) -> Option<Change> {
    if member_plan.lost.is_empty() && member_plan.joining.is_empty() {
        return None;
    }
    member_plan.lost.values().for_each(|cause| tracing::info!("removing an empty member: {cause}"));
    member_plan.joining.iter().for_each(|server| tracing::info!("admitting {server}"));
    Some(edit_placement(context.placement, |next| {
        next.members = member_plan.list_members(context.health, next.version);
        next.handoff.take_if(|handoff| {
            handoff.targets.values().any(|target| member_plan.lost.contains_key(target))
        });
    }))
}

fn plan_first_generation(
    Observations { config, leader_id, health, .. }: &Observations,
    origin: Option<&Origin>,
) -> Result<Vec<Change>, StartError> {
    let topology = &config.topology;
    let mut placement = build_initial_placement(topology, &config.settings);
    let id = HistoryId(leader_id.create_rng(placement.version).random());
    placement.lineage = Lineage::new(id);
    if let Some(origin @ Origin { restore, .. }) = origin {
        (placement.generation, placement.first_epoch) = (restore.generation, restore.first_epoch);
        placement.lineage = origin.build_lineage(id);
    }
    let mut missing =
        topology.list_nodes(Role::Server).filter(|server| !health.is_up(*server)).peekable();
    if missing.peek().is_some() {
        return Err(StartError::Waiting(format!("waiting for {}", join_names(missing))));
    }
    check_stores_reported(&placement, health).map_err(StartError::Waiting)?;
    placement.members = list_live_servers(topology, health).list_members(health, placement.version);
    tracing::info!("creating the world on {} servers", placement.members.len());
    Ok(vec![Change::SetPlacement(Box::new(placement))])
}

/// Returns the placement of a new world, without members.
pub fn build_initial_placement(topology: &Arc<Topology>, settings: &Settings) -> Placement {
    let groups = groups::build_initial_groups(topology);
    let servers: Vec<_> = topology.list_nodes(Role::Server).collect();
    let shard_count = topology.map.get_shard_count();
    // These are the map's initial servers, unless the map comes from a cluster of another size.
    let owners = Vec::from_iter((0..shard_count).map(|i| servers[i * servers.len() / shard_count]));
    let shards =
        groups::place_initial_shards(topology, &groups, &owners, settings.store.groups_per_machine);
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
        pinned: BTreeSet::new(),
        quarantined: BTreeSet::new(),
    }
}

pub fn list_live_servers(topology: &Topology, health: &Health) -> MemberPlan {
    let joining = topology.list_nodes(Role::Server).filter(|server| health.is_up(*server));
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

fn plan_rollback(
    context: LeaderContext,
    member_plan: &MemberPlan,
    preloaded: &Targets,
    fault: Option<String>,
) -> Result<Vec<Change>, StartError> {
    let mut placement = build_next_generation(context, member_plan, preloaded)?;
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
        None if is_cold_start => "cold start: no server has survived".to_string(),
        None => join_names(member_plan.lost.values()),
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

fn begin_next_history(context: LeaderContext, next: &mut Placement, cause: Cause) {
    let end = (context.placement.generation, context.catalog.highest_epoch);
    next.lineage.set_end(context.placement.lineage.get_current().id, Some(end));
    context.leader_id.begin_history(next, context.catalog, cause);
}

fn build_next_generation(
    context: LeaderContext,
    member_plan: &MemberPlan,
    preloaded: &Targets,
) -> Result<Placement, StartError> {
    check_readiness(context, member_plan)?;
    let LeaderContext { catalog, placement: old, .. } = context;
    let mut next = Placement {
        version: old.version + 1,
        generation: old.generation + 1,
        base: catalog.newest.id,
        first_epoch: catalog.highest_epoch.max(old.first_epoch - 1) + MAX_OPEN_SNAPSHOTS + 1,
        members: member_plan.list_members(context.health, old.version + 1),
        handoff: None,
        ..old.clone()
    };
    for shard in old.topology.map.list_shards() {
        next.shards[shard.to_index()].server = old.get_owner(shard, catalog.newest.id + 1);
    }
    assign_lost_shards(
        &mut next,
        &member_plan.survivors.keys().copied().collect(),
        preloaded,
        catalog,
    );
    Ok(next)
}

fn check_readiness(context: LeaderContext, member_plan: &MemberPlan) -> Result<(), StartError> {
    let health = context.health;
    let escalate = |reason| match health.clock > health.timeout {
        true => StartError::Blocked(reason),
        false => StartError::Waiting(reason),
    };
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
        return Err(escalate("no server is up".into()));
    };
    // Servers start at different times, and the first few may not have the memory for every shard.
    let owners = context.rounds.get_owners(context.catalog.newest.id + 1);
    let missing: Vec<_> = owners.iter().filter(|owner| !member_plan.contains(**owner)).collect();
    let timeout_count = if 2 * missing.len() > owners.len() { 10 } else { 1 };
    match missing.is_empty() || min_uptime > health.timeout * timeout_count {
        true => Ok(()),
        false => Err(StartError::Waiting(format!("waiting for {}", join_names(missing)))),
    }
}

pub fn start_generation(
    catalog: &Catalog,
    unix_time_ms: u64,
    placement: Placement,
    member_plan: &MemberPlan,
    cause: String,
) -> Vec<Change> {
    let (generation, base) = (placement.generation, placement.base);
    tracing::warn!("starting generation {generation} from snapshot {base}: {cause}");
    let failure = format!("{ABANDONED_BY_ROLLBACK}: {cause}");
    let abandoned = catalog.list_orders().filter(|(_, order)| order.is_full);
    let mut changes: Vec<_> = abandoned
        .map(|(key, _)| Change::SetOperation(key, Operation::Failed(failure.clone())))
        .collect();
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
