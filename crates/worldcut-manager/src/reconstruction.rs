//! Starts the generation that follows `manager recover`, or an operator's choice between forks.

mod discovery;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use worldcut_protocol::defect::Defects;
use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role};
use worldcut_protocol::inventory::{RecoveryRecord, Relation};
use worldcut_protocol::lineage::{Cause, Lineage};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{RecoveryChoice, SnapshotInfo};
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::settings::Settings;
use worldcut_protocol::topology::Topology;

use self::discovery::plan_topology_extension;
use super::branches::{Branch, Branches};
use super::catalog::{Catalog, Change, KeptSnapshot, Operation, RetentionReason};
use super::completions::list_completions;
use super::failover::{Targets, assign_lost_shards};
use super::generations::{
    StartError, build_initial_placement, list_live_servers, start_generation,
};
use super::health::Health;
use super::join_names;
use super::observations::Observations;
use super::retention::stop_retaining;
use super::topology_change::compute_recovered_target;

/// A recovery skips this many generations and placement versions, in case the lost managers used
/// some that no surviving node has seen.
const SKIPPED_GENERATIONS: Generation = 16;
const SKIPPED_VERSIONS: u64 = 1 << 20;

const UNKNOWN_ORDER: &str =
    "a recovery has ended this request; `snapshot list` shows whether its snapshot exists";

/// Says whether the stores alone would let a recovery finish. A tool asks this first, because
/// forcing a quorum overwrites the logs of managers that return later.
///
/// # Errors
/// With what may be lost, or with the branches among which an operator must choose.
pub fn check_recovery(
    topology: &Arc<Topology>,
    settings: &Settings,
    statuses: &BTreeMap<NodeId, StoreStatus>,
    choice: Option<RecoveryChoice>,
) -> Result<(), String> {
    let empty = Branch::new(build_empty_placement(topology, settings), (0, 0));
    let statuses = statuses.iter().map(|(store, status)| (*store, status));
    let branches = Branches::new(empty, topology, statuses, Defects::default());
    select_branch(&branches, choice, false).map(drop)
}

fn build_empty_placement(topology: &Arc<Topology>, settings: &Settings) -> Placement {
    Placement { generation: 0, version: 0, ..build_initial_placement(topology, settings) }
}

fn collect_branches<'a>(observed: &'a Observations, catalog: &Catalog) -> Branches<'a> {
    let Observations { config, health, .. } = observed;
    let placement = catalog.placement.as_deref().cloned();
    let placement =
        placement.unwrap_or_else(|| build_empty_placement(&config.topology, &config.settings));
    let stores = health.stores.iter().filter(|(store, _)| health.is_up(**store));
    let mut branches = Branches::new(
        Branch::new(placement, (catalog.get_generation(), catalog.newest.id)),
        &config.topology,
        stores.map(|(store, record)| (*store, &record.status)),
        config.defects,
    );
    if let Some(placement) = &catalog.placement {
        let (completions, lineage) = (list_completions(catalog), placement.lineage.clone());
        let ended = completions.iter().filter_map(|completion| completion.get_epochs(&lineage));
        let recent = catalog.recent_snapshots.iter().map(|info| info.id);
        let recent = recent.chain(catalog.rollbacks.iter().map(|it| it.base)).map(|id| id..=id);
        let current = placement.first_epoch..=catalog.newest.id;
        branches.catalog_epochs = (ended.chain(recent).chain([current]).collect(), lineage);
    }
    branches
}

/// Says whether `choice` may let the leader's recovery finish, once it has queried every store.
pub(super) fn check_choice(
    observed: &Observations,
    catalog: &Catalog,
    choice: RecoveryChoice,
) -> Result<(), String> {
    let branches = collect_branches(observed, catalog);
    if plan_topology_extension(&observed.config, catalog, &branches).is_some() {
        return Ok(());
    }
    select_branch(&branches, Some(choice), catalog.is_forked).map(drop)
}

fn select_branch(
    branches: &Branches,
    choice: Option<RecoveryChoice>,
    is_forked: bool,
) -> Result<(Branch, Cause), String> {
    let proven = if is_forked { Err(branches.describe_fork()) } else { branches.find_proven() };
    let choice = match (proven, choice) {
        (Ok(branch), None) => return Ok((branch.clone(), Cause::Recovery)),
        (Ok(branch), Some(RecoveryChoice { history: None, .. }))
            if branches.is_whole(branch, branch.snapshot) =>
        {
            return Ok((branch.clone(), Cause::Recovery));
        }
        (Err(reason), None) => return Err(reason),
        (_, Some(choice)) => choice,
    };
    let branch = branches.find_chosen(choice)?;
    let missing = branches.list_unproven_stores(&branch);
    if is_forked && branches.branches.len() == 1 && !missing.is_empty() && !choice.accepts_data_loss
    {
        return Err(format!(
            "the other branch, with its retained snapshots, may be on {}; start them, or give it up \
             with `--accept-data-loss`",
            join_names(missing)
        ));
    }
    Ok((branch, Cause::Fork))
}

/// The lost managers may have committed more than the catalog has, so the world continues from the
/// newest snapshot that the stores hold.
pub(super) fn plan_generation(
    observed: &Observations,
    catalog: &Catalog,
    choice: Option<RecoveryChoice>,
) -> Result<Vec<Change>, StartError> {
    let (health, topology) = (&observed.health, observed.get_topology());
    let has_reported = |node: NodeId| match node.role {
        Role::Server | Role::Gateway => health.is_up(node),
        Role::Store => health.is_up(node) && health.stores[&node].status.inventory.is_some(),
        _ => true,
    };
    let missing = Vec::from_iter(topology.nodes.keys().filter(|node| !has_reported(**node)));
    let waiting = StartError::Waiting(format!("waiting for {}", join_names(&missing)));
    if !missing.is_empty() && health.clock < observed.inventory_request_time + 2 * health.timeout {
        return Err(waiting);
    }
    let branches = collect_branches(observed, catalog);
    if let Some(changes) = plan_topology_extension(&observed.config, catalog, &branches) {
        return Ok(changes);
    }
    let (branch, cause) =
        select_branch(&branches, choice, catalog.is_forked).map_err(StartError::Blocked)?;
    let branch = &branch;
    let mut next = build_placement(observed, catalog, &branches, branch, cause);
    let member_plan = list_live_servers(&next.topology, health);
    next.members = member_plan.list_members(health, next.version);
    if next.members.is_empty() {
        return Err(waiting);
    }
    let stores = next.topology.list_nodes(Role::Store);
    let removed = stores.filter(|it| !health.is_up(*it) && branches.is_removed(branch, *it));
    let removed_machines = removed.filter_map(|store| next.topology.get_machine(store)).collect();
    let record =
        branches.find_record(branch).filter(|it| it.version.catalog >= catalog.get_version());
    let mut changes = plan_drains(catalog, record, &next);
    let settings = &observed.config.settings.manager;
    let target = compute_recovered_target(catalog, &next.topology, &removed_machines, settings);
    changes.push(Change::SetTargetTopology(target));
    let mut updated_catalog = catalog.clone();
    updated_catalog.apply_changes(changes.clone());
    assign_lost_shards(
        &mut next,
        &BTreeSet::new(),
        &Targets::new(),
        &BTreeSet::new(),
        &updated_catalog,
        health,
    )
    .map_err(StartError::Blocked)?;
    let description = match cause {
        Cause::Fork => format!("an operator chose history {}", branch.get_id()),
        _ => observed
            .recovery_cause
            .clone()
            .unwrap_or("an operator ran `manager recover`, or a newer catalog has returned".into()),
    };
    let adoptions = adopt_snapshots(catalog, &branches, branch, &next.lineage, cause);
    changes.extend(start_generation(
        catalog,
        observed.unix_time_ms,
        next,
        &member_plan,
        description,
    ));
    let (id, generation) = (branch.snapshot, branch.generation);
    let base = catalog.find_snapshot(id).cloned();
    changes.push(Change::SetBase(base.unwrap_or(SnapshotInfo {
        id,
        generation,
        ..Default::default()
    })));
    // The lost managers may have finished these orders with a snapshot that the catalog lacks.
    let named = catalog
        .list_snapshot_requests()
        .filter(|(_, it)| it.name.is_some() && id != catalog.newest.id);
    changes.extend(
        named.map(|(key, _)| Change::SetOperation(key, Operation::Failed(UNKNOWN_ORDER.into()))),
    );
    // A base ends the idle tick, which still holds if the base is the same.
    let catalog_tick = if id == catalog.newest.id { catalog.idle_tick } else { 0 };
    let idle_tick = Some(catalog_tick.max(branches.find_idle_tick(branch))).filter(|it| *it > 0);
    changes.extend(idle_tick.map(Change::SetIdleTick));
    changes.extend(adoptions);
    Ok(changes)
}

/// Adopts the drains of `record`, which is not older than `catalog`. Without one, it ends those that
/// the placement `next` shows to be outdated.
fn plan_drains(
    catalog: &Catalog,
    record: Option<&RecoveryRecord>,
    next: &Placement,
) -> Vec<Change> {
    let has_gained_shard = |server: NodeId| {
        let known_shards = catalog.placement.iter().flat_map(|placement| &placement.shards);
        known_shards
            .zip(&next.shards)
            .any(|(old, new)| old.server != server && new.server == server)
    };
    let is_drained = |server: NodeId| match record {
        Some(record) if record.drained.contains(&server) => {
            next.topology.nodes.contains_key(&server)
        }
        Some(_) if !catalog.restart_drains.contains(&server) => false,
        _ => catalog.drained.contains(&server) && !has_gained_shard(server),
    };
    let servers = catalog.drained.iter().chain(record.iter().flat_map(|record| &record.drained));
    let changed = servers.filter(|it| is_drained(**it) != catalog.drained.contains(it));
    changed.map(|&server| Change::SetDrained { server, is_drained: is_drained(server) }).collect()
}

/// Returns the placement that continues `branch`, without its members.
fn build_placement(
    observed: &Observations,
    catalog: &Catalog,
    branches: &Branches,
    branch: &Branch,
    cause: Cause,
) -> Placement {
    let health = &observed.health;
    let mut next = Placement {
        base: branch.snapshot,
        handoff: None,
        later_handoffs: Vec::new(),
        ..branch.placement.clone()
    };
    next.topology = update_addresses(&next.topology, observed.get_topology());
    if branch.snapshot != catalog.newest.id || cause == Cause::Fork {
        // The data may be on other stores, so none discards anything until the groups are whole.
        for group in &mut next.groups {
            let stores = next.topology.list_nodes(Role::Store);
            group.retiring = stores.filter(|store| !group.stores.contains(store)).collect();
        }
    }
    let servers = health.servers.values().map(|record| &record.status);
    let servers = servers.map(|it| (it.generation, it.epoch, it.placement_version));
    let stores = health.stores.values().map(|record| &record.status);
    let stores = stores.map(|it| (it.newest_known.0, it.newest_known.1, it.placement_version));
    let gateways = health.gateways.values().map(|it| (it.generation, 0, it.placement_version));
    let mut last_placements = Vec::from_iter(branches.branches.iter().map(|it| &it.placement));
    if cause == Cause::Fork {
        last_placements.extend(list_absent_branches(health, branch));
        last_placements.extend(catalog.forked_branch.as_deref());
    }
    // An abandoned branch ran the same build, so its quarantines hold for the chosen one too.
    next.quarantined.extend(last_placements.iter().flat_map(|it| &it.quarantined));
    // A placement of generation 0 only lists the nodes to query.
    let committed = catalog.placement.as_deref().filter(|placement| placement.generation > 0);
    let placements = last_placements.iter().copied().chain(committed);
    let placements = Vec::from_iter(placements);
    let known = placements.iter().map(|it| (it.generation, it.first_epoch, it.version));
    for (generation, epoch, version) in servers.chain(stores).chain(gateways).chain(known) {
        next.generation = next.generation.max(generation + SKIPPED_GENERATIONS);
        next.first_epoch = next.first_epoch.max(epoch).max(catalog.highest_epoch);
        next.version = next.version.max(version + SKIPPED_VERSIONS);
    }
    let snapshots = Vec::from_iter(branch.pins.snapshots.iter().copied().chain([branch.snapshot]));
    next.lineage.merge_after(placements.iter().map(|it| &it.lineage), &snapshots);
    // An open end accepts whatever a store that returns later knows of that history.
    last_placements.iter().for_each(|it| next.lineage.set_end(it.get_id().0, None));
    if cause == Cause::Recovery {
        next.lineage.set_end(branch.get_id(), Some((branch.generation, branch.snapshot)));
    }
    observed.leader_id.begin_history(&mut next, catalog, cause);
    next
}

/// Returns `saved` with the addresses at which its machines and nodes are in `current`.
fn update_addresses(saved: &Topology, current: &Topology) -> Arc<Topology> {
    let mut topology = saved.clone();
    for (index, machine) in &mut topology.machines {
        machine.clone_from(current.machines.get(index).unwrap_or(&saved.machines[index]));
    }
    for (node, address) in &mut topology.nodes {
        let moved = current.nodes.get(node).filter(|it| it.machine == address.machine);
        address.clone_from(moved.unwrap_or(&saved.nodes[node]));
    }
    Arc::new(topology)
}

/// Lists the placements of stores that are down and had a branch that `chosen` lacks.
fn list_absent_branches<'a>(health: &'a Health, chosen: &Branch) -> Vec<&'a Placement> {
    let absent = health.stores.iter().filter(|(store, _)| !health.is_up(**store));
    let placements = absent.filter_map(|(_, record)| {
        let copy = &record.status.inventory.as_ref()?.catalog_copy;
        let relation = copy.compare(record.status.newest_known.1, &chosen.placement.lineage);
        copy.placement.as_deref().filter(|_| relation == Relation::Diverged)
    });
    placements.collect()
}

/// Keeps the snapshots that `chosen` had pinned, and of each branch that is given up the last one
/// and the pinned ones that are whole. Only an operator removes those that the catalog lacks.
/// A snapshot is not kept if the new `lineage` gives its epoch, or an ancestor's, to another history.
fn adopt_snapshots(
    catalog: &Catalog,
    branches: &Branches,
    chosen: &Branch,
    lineage: &Lineage,
    cause: Cause,
) -> Vec<Change> {
    let keep = |prefix: &str, id: Epoch| {
        let known = catalog.find_snapshot(id).or(branches.find_snapshot_info(id));
        let mut info = known.cloned().unwrap_or(SnapshotInfo { id, ..Default::default() });
        let saved_name = branches.find_snapshot_info(id).and_then(|it| it.name.clone());
        info.name = info.name.or(saved_name).or_else(|| Some(format!("{prefix}-{id}")));
        Change::Keep(KeptSnapshot { info, retention: RetentionReason::Manual })
    };
    // The stores that are left of a branch may know of a pin for which they lack layers.
    let end = chosen.placement.first_epoch.max(chosen.snapshot + 1);
    let pins = BTreeSet::from_iter(chosen.pins.snapshots.range(..end).copied());
    let is_void = |id: Epoch, old: &Placement| !old.lineage.is_located_equally(id, lineage);
    let is_released = |id: &&Epoch| {
        !pins.contains(id)
            && (cause == Cause::Recovery || catalog.placement.iter().any(|it| is_void(**id, it)))
    };
    let released = catalog.kept.keys().filter(is_released).map(|id| Change::Release(*id));
    // The records of a fork's branches have no order.
    let record = branches.find_record(chosen).filter(|_| cause == Cause::Recovery);
    let is_deleted = |id: Epoch| record.is_some_and(|record| proves_deletion(record, catalog, id));
    let deleted = catalog.kept.iter().filter(|(id, kept)| {
        kept.retention == RetentionReason::Manual && pins.contains(id) && is_deleted(**id)
    });
    // An operator may since have retained a snapshot that the catalog keeps only for a while.
    let lacks_hold = |id: Epoch| {
        catalog.kept.get(&id).is_none_or(|kept| {
            kept.retention < RetentionReason::Manual
                && branches.find_snapshot_info(id).is_some()
                && !is_deleted(id)
        })
    };
    // Another branch of a fork may have retained them.
    let unretained = match cause {
        Cause::Recovery => branches.collect_unretained_pins(chosen),
        _ => BTreeMap::new(),
    };
    let unknown = pins.iter().filter(|id| lacks_hold(**id) && !unretained.contains_key(id));
    let others = branches.branches.iter().filter(|branch| branch.get_id() != chosen.get_id());
    let abandoned = others.flat_map(|branch| {
        let is_unknown = |id: &Epoch| lacks_hold(*id) && !pins.contains(id);
        let last = Some(branch.snapshot).filter(|id| *id != chosen.snapshot);
        let ids = branch.pins.snapshots.iter().copied().filter(is_unknown).chain(last);
        ids.filter(|id| branches.is_whole(branch, *id) && !is_void(*id, &branch.placement))
    });
    released
        .chain(deleted.map(|(_, kept)| stop_retaining(&kept.info)))
        .chain(unretained.values().map(|info| stop_retaining(info)))
        .chain(unknown.map(|id| keep("recovered", *id)))
        .chain(abandoned.map(|id| keep("abandoned", id)))
        .collect()
}

/// Returns whether `record` lacks snapshot `id`, although it is later than any hold of an operator
/// that `catalog` has on it. Only the newest snapshot can get that hold without a new version.
fn proves_deletion(record: &RecoveryRecord, catalog: &Catalog, id: Epoch) -> bool {
    let has_ended = catalog.placement.as_ref().is_some_and(|it| {
        it.get_id().0 != record.history && it.lineage.find_history(record.history).is_some()
    });
    let is_later = (record.version.catalog, catalog.newest.id) > (catalog.get_version(), id);
    is_later && !has_ended && record.snapshots.iter().all(|it| it.id != id || !it.is_retained)
}

#[cfg(test)]
mod tests;
