//! Catalog reconstruction: starts the generation that follows `manager recover`, or an operator's choice
//! between forks. The stores' layers determine its base, and their checkpoint the rest of the catalog.

mod adoption;
mod discovery;
pub mod procedure;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use worldcut_protocol::defect::Defects;
use worldcut_protocol::ids::{Generation, NodeId, Role};
use worldcut_protocol::inventory::Relation;
use worldcut_protocol::lineage::Cause;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{RecoveryChoice, SnapshotInfo};
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::settings::Settings;
use worldcut_protocol::topology::Topology;

use self::adoption::build_catalog;
use self::discovery::plan_topology_extension;
use super::branches::{Branch, Branches};
use super::builds::exclude_inactive_builds;
use super::catalog::{Catalog, Change, Operation, RetentionReason};
use super::failover::{Targets, assign_lost_shards};
use super::generations::{
    StartError, build_initial_placement, list_live_servers, start_generation,
};
use super::health::Health;
use super::join_names;
use super::observations::Observations;
use super::stored_audits::StoredAudits;
use super::topology_change::compute_recovered_target;

/// A reconstruction skips this many generations and placement versions, in case the lost managers used
/// some that no surviving node has seen.
const SKIPPED_GENERATIONS: Generation = 16;
const SKIPPED_VERSIONS: u64 = 1 << 20;

const UNKNOWN_ORDER: &str =
    "a recovery has ended this request; `snapshot list` shows whether its snapshot exists";

/// Says whether the stores alone would let a reconstruction finish. A tool asks this first, because
/// forcing a quorum overwrites the logs of managers that return later.
///
/// # Errors
/// With what may be lost, or with the branches among which an operator must choose.
fn check_stores(
    topology: &Arc<Topology>,
    settings: &Settings,
    statuses: &BTreeMap<NodeId, StoreStatus>,
    choice: Option<RecoveryChoice>,
) -> Result<(), String> {
    let empty = Branch::new(build_empty_placement(topology, settings), (0, 0));
    let statuses = statuses.iter().map(|(store, status)| (*store, status));
    let branches = Branches::new(empty, topology, statuses, Vec::new(), Defects::default());
    select_branch(&branches, choice, false).map(drop)
}

fn build_empty_placement(topology: &Arc<Topology>, settings: &Settings) -> Placement {
    Placement { generation: 0, version: 0, ..build_initial_placement(topology, settings) }
}

fn collect_branches<'a>(
    observed: &'a Observations,
    catalog: &Catalog,
    audits: &StoredAudits,
) -> Branches<'a> {
    let Observations { config, health, .. } = observed;
    let placement = catalog.placement.as_deref().cloned();
    let placement =
        placement.unwrap_or_else(|| build_empty_placement(&config.topology, &config.settings));
    let stores = health.stores.iter().filter(|(store, _)| health.is_up(**store));
    let mut branches = Branches::new(
        Branch::new(placement, (catalog.get_generation(), catalog.newest.id)),
        &config.topology,
        stores.map(|(store, record)| (*store, &record.status)),
        audits.list_failed(),
        config.defects,
    );
    if catalog.get_generation() > 0 {
        branches.catalogs.insert(catalog.get_version(), catalog.clone());
    }
    branches
}

/// Says whether `choice` may let the leader's reconstruction finish, once it has queried every store.
pub(super) fn check_choice(
    observed: &Observations,
    catalog: &Catalog,
    choice: RecoveryChoice,
    audits: &StoredAudits,
) -> Result<(), String> {
    let branches = collect_branches(observed, catalog, audits);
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
    let (branch, cause) = select_snapshot(branches, choice, is_forked)?;
    if !choice.is_some_and(|choice| choice.accepts_data_loss) {
        branches.check_checkpoints(&branch)?;
    }
    Ok((branch, cause))
}

fn select_snapshot(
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
/// newest epoch that the stores hold and that passes its audit.
pub(super) fn plan_generation(
    observed: &Observations,
    catalog: &Catalog,
    choice: Option<RecoveryChoice>,
    audits: &mut StoredAudits,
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
    let branches = collect_branches(observed, catalog, audits);
    if let Some(changes) = plan_topology_extension(&observed.config, catalog, &branches) {
        return Ok(changes);
    }
    let (branch, cause) =
        select_branch(&branches, choice, catalog.is_forked).map_err(StartError::Blocked)?;
    let branch = &branch;
    if branch.snapshot > branch.recorded_snapshot {
        let snapshot = branch.placement.lineage.locate(branch.snapshot);
        let list_holders = |shard| branches.list_layer_holders(branch, shard);
        audits.poll_audit(health.clock, snapshot, &branch.placement, list_holders)?;
    }
    let mut next = build_placement(observed, catalog, &branches, branch, cause);
    // The checkpoint of an earlier generation may lack a patch. And no shutdown can open the lock
    // during a reconstruction, so that must not wait for servers with the stored type hash.
    let checkpoint = (branches.find_catalog(branch))
        .filter(|(version, _)| version.generation == branch.placement.generation)
        .map(|(_, checkpoint)| checkpoint);
    let fixed_hash = (checkpoint.and_then(Catalog::get_fixed_type_hash))
        .filter(|hash| !list_live_servers(&next, health, Some(*hash)).joining.is_empty());
    let mut member_plan = list_live_servers(&next, health, fixed_hash);
    if let Some(checkpoint) = checkpoint {
        let is_locked = fixed_hash.is_some();
        exclude_inactive_builds(&mut member_plan.joining, checkpoint, is_locked, &next, health)
            .map_err(StartError::Blocked)?;
    }
    next.members = member_plan.list_members(health, next.version);
    if next.members.is_empty() {
        return Err(waiting);
    }
    let stores = next.topology.list_nodes(Role::Store);
    let removed = stores.filter(|it| !health.is_up(*it) && branches.is_removed(branch, *it));
    let removed_machines = removed.filter_map(|store| next.topology.get_machine(store)).collect();
    let mut updated_catalog = build_catalog(catalog, &branches, branch, &next);
    if fixed_hash.is_none() {
        updated_catalog.type_lock = Default::default();
    }
    let settings = &observed.config.settings.manager;
    updated_catalog.target_topology =
        compute_recovered_target(&updated_catalog, &next.topology, &removed_machines, settings);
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
    let mut changes = vec![Change::AdoptCheckpoint(Box::new(updated_catalog))];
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
    let retained = catalog
        .list_snapshot_requests()
        .filter(|(_, it)| it.retention == Some(RetentionReason::Manual) && id != catalog.newest.id);
    changes.extend(
        retained.map(|(key, _)| Change::SetOperation(key, Operation::Failed(UNKNOWN_ORDER.into()))),
    );
    changes.push(Change::SetIdleTick(branches.find_idle_tick(branch)));
    Ok(changes)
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
    if cause == Cause::Fork {
        // The lineage has no end of any branch, and a store needs one to extract its transfer records.
        for Branch { placement, generation, snapshot, .. } in &branches.branches {
            let end = (*generation, placement.lineage.locate(*snapshot));
            next.generation_ends.extend(placement.generation_ends.iter().copied().chain([end]));
        }
        next.generation_ends.sort_by_key(|(generation, end)| (end.epoch, end.history, *generation));
        next.generation_ends.dedup();
    }
    // An abandoned branch ran the same build, so its quarantines hold for the chosen one too.
    next.quarantined.extend(last_placements.iter().flat_map(|it| &it.quarantined));
    // A placement of generation 0 only lists the nodes to query.
    let committed = catalog.placement.as_deref().filter(|placement| placement.generation > 0);
    let placements = last_placements.iter().copied().chain(committed);
    let placements = Vec::from_iter(placements);
    if cause == Cause::Fork {
        next.record_disputed_epochs(&placements);
    }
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
    let id_source = branches.catalogs.values().max_by_key(|it| it.id_count).unwrap_or(catalog);
    observed.leader_id.begin_history(&mut next, id_source, cause);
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

#[cfg(test)]
pub(crate) mod tests;
