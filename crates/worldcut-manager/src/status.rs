//! Describes the cluster to operators.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role, SERIAL_COUNT, get_serial_offset};
use worldcut_protocol::node::Time;
use worldcut_protocol::patch::PatchStage;
use worldcut_protocol::placement::ReplicaGroup;
use worldcut_protocol::protocol::admin::{
    BlockedCause, ClusterState, ClusterStatus, ClusterSummary, NodeStatus,
};
use worldcut_protocol::protocol::control::LoadFailure;

use super::catalog::Catalog;
use super::consensus::RaftNode;
use super::generations::StartError;
use super::groups::REPLICA_COUNT;
use super::observations::{LeaderContext, Observations};
use super::planned_stops;
use super::recovery::Recovery;
use super::trace::TRACE_WINDOW;
use super::{join_names, lost_chains, patches, planner, retention, splitter, topology_change};

/// A deposed leader loses its quorum, and so its clock stops, well within this time. One that is
/// still behind the stores afterwards has really lost entries.
const STALENESS_DELAY: Duration = Duration::from_millis(500);

const LISTED_SNAPSHOT_COUNT: usize = 64;

/// See [`NodeStatus::is_silent`].
const MAX_SILENCE: Duration = Duration::from_secs(1);

/// The share of a shard's serials from which their use is among the warnings.
const ID_WARNING_PERCENT: u64 = 50;

/// How long a fault that a rollback repaired stays among the warnings.
const FAULT_WARNING_MS: u64 = 24 * 60 * 60 * 1000;

/// Returns whether the catalog may be old without the status saying so: a new leader has no status
/// of a store yet, or one has just contradicted it. Either lasts at most [`STALENESS_DELAY`].
pub(super) fn is_catalog_unverified(observed: &Observations, time_as_leader: Duration) -> bool {
    match &observed.staleness {
        Some((_, since)) => observed.health.clock <= *since + STALENESS_DELAY,
        None => observed.health.stores.is_empty() && time_as_leader <= STALENESS_DELAY,
    }
}

pub(super) fn build_summary(
    observed: &Observations,
    recovery: &Recovery,
    catalog: &Catalog,
) -> ClusterSummary {
    let health = &observed.health;
    let servers = observed.get_topology().list_nodes(Role::Server).filter(|it| health.is_up(*it));
    let program_hashes =
        servers.filter_map(|it| Some((it, health.servers.get(&it)?.status.program_hash?)));
    let states = observed.get_context(catalog).map(patches::list_standby_states);
    ClusterSummary {
        state: get_state(observed, recovery, catalog),
        placement: catalog.placement.clone(),
        program_hashes: program_hashes.collect(),
        standbys: states.into_iter().flatten().map(|(_, id, state)| (id, state)).collect(),
    }
}

pub(super) fn build_status(
    now: Time,
    observed: &Observations,
    recovery: &Recovery,
    raft_node: &RaftNode,
) -> ClusterStatus {
    let (catalog, health) = (&raft_node.catalog, &observed.health);
    let ClusterSummary { state, placement, program_hashes, standbys } =
        build_summary(observed, recovery, catalog);
    let released = planned_stops::list_released_storeless_machines(catalog);
    let build_node_status = |node: NodeId| NodeStatus {
        is_up: match node.role {
            Role::Manager => raft_node.is_in_contact(now, node),
            _ => health.is_up(node),
        },
        is_silent: node.role != Role::Manager && health.get_silence(node) > MAX_SILENCE,
        is_drained: catalog.drained.contains(&node),
        has_other_types: (observed.get_context(catalog))
            .is_some_and(|context| super::builds::has_other_types(context, node)),
        is_restarting: (observed.get_topology().get_machine(node))
            .is_some_and(|machine| catalog.restart_leases.contains(&machine)),
        is_switched_off: !health.is_up(node)
            && (observed.get_topology().get_machine(node)).is_some_and(|it| released.contains(&it)),
        program_hash: program_hashes.get(&node).copied(),
        standby: standbys.get(&node).cloned(),
        server: health.servers.get(&node).and_then(|record| record.load.clone()),
        store: health.stores.get(&node).map(|record| record.status.clone()),
        gateway: health.gateways.get(&node).copied(),
        ..NodeStatus::default()
    };
    let nodes = observed.get_topology().nodes.keys();
    let mut nodes: BTreeMap<_, _> = nodes.map(|node| (*node, build_node_status(*node))).collect();
    for (gateway, status) in health.list_serving_gateways(observed.get_topology()) {
        let lacks_trust = status.is_none_or(|it| it.trust_hash != observed.trust_hash);
        nodes.entry(gateway).and_modify(|node| node.lacks_trust = lacks_trust);
    }
    let voters = raft_node.list_settled_voters();
    let mut warnings = list_node_warnings(observed, recovery, &nodes, &voters);
    if let Some(context) = observed.get_context(catalog) {
        warnings.extend(list_archive_warnings(context));
    }
    let newest = &catalog.newest;
    let running = observed.get_context(catalog).filter(|_| state == ClusterState::Running);
    let removing = observed.get_context(catalog).filter(|_| catalog.target_topology.is_some());
    warnings.extend(running.and_then(describe_low_tick_rate));
    ClusterStatus {
        state,
        save_stall: running.and_then(|context| super::save_stall::find_save_stall(now, context)),
        is_catalog_stale: observed.staleness.is_some()
            && find_blocked_reason(observed, recovery, catalog).is_some(),
        removal_obstacle: removing.and_then(|context| {
            super::retirement::describe_waiting_removal(context)
                .or_else(|| topology_change::describe_waiting_removal(context))
                .or_else(|| super::planner::describe_space_shortage(context))
        }),
        is_recovery_pending: recovery.awaits_choice(observed, catalog),
        leader: observed.config.id,
        zone_loss: running.map(|context| {
            planner::forecast_zone_loss(context, &voters, |it| raft_node.is_in_contact(now, it))
        }),
        voters,
        expected_voter_count: observed.get_voter_count(),
        placement,
        newest_complete_snapshot: newest.id,
        milliseconds_since_snapshot: observed.snapshot_age.get_age_ms(now, newest.id),
        snapshot_interval_ms: observed.config.settings.snapshot.interval_ms,
        is_idle: running.is_some_and(|context| context.rounds.is_fully_saved()),
        unchanged_since: running.and_then(|context| context.rounds.find_unchanged_since()),
        backup_age_ms: catalog
            .backup_unix_time_ms
            .map(|time_ms| observed.unix_time_ms.abs_diff(time_ms)),
        completed_count: catalog.completed_count,
        recent_snapshots: catalog
            .recent_snapshots
            .iter()
            .rev()
            .take(LISTED_SNAPSHOT_COUNT)
            .rev()
            .cloned()
            .collect(),
        trace: observed
            .rounds
            .as_ref()
            .map(|it| it.tracer.summarize(TRACE_WINDOW))
            .unwrap_or_default(),
        rollbacks: catalog.rollbacks.iter().cloned().collect(),
        nodes,
        foreign_peers: Vec::new(),
        handlers: Vec::new(),
        game_metrics: Vec::new(),
        certificates: BTreeMap::new(),
        split_zones: observed
            .get_context(catalog)
            .map(splitter::list_split_zones)
            .unwrap_or_default(),
        warnings,
    }
}

pub(super) fn get_state(
    observed: &Observations,
    recovery: &Recovery,
    catalog: &Catalog,
) -> ClusterState {
    let is_running = observed.get_context(catalog).is_some_and(|context| {
        let has_loss = || {
            let mut members = context.placement.members.iter();
            members.any(|(server, member)| {
                context.rounds.is_essential(*server)
                    && context.health.describe_loss(*server, member).is_some()
            })
        };
        context.is_running() && context.rounds.is_fenced() && !recovery.is_pending() && !has_loss()
    });
    match find_blockage(observed, recovery, catalog) {
        Some((cause, reason)) => ClusterState::Blocked { cause, reason },
        // Its generation and newest snapshot may be older than the world's.
        None if catalog.needs_reconstruction => ClusterState::Blocked {
            cause: BlockedCause::Reconstruction,
            reason: "`manager recover` waits for nodes, to rebuild the catalog".into(),
        },
        None if is_running && observed.is_authoritative(catalog) => ClusterState::Running,
        None if catalog.highest_epoch == 0 => ClusterState::Starting,
        None => ClusterState::Recovering,
    }
}

/// Returns why the world cannot run until a node returns or an operator acts, if that is so.
pub(super) fn find_blocked_reason(
    observed: &Observations,
    recovery: &Recovery,
    catalog: &Catalog,
) -> Option<String> {
    find_blockage(observed, recovery, catalog).map(|(_, reason)| reason)
}

fn find_blockage(
    observed: &Observations,
    recovery: &Recovery,
    catalog: &Catalog,
) -> Option<(BlockedCause, String)> {
    if let Some((staleness, since)) = &observed.staleness {
        return (observed.health.clock > *since + STALENESS_DELAY)
            .then(|| (BlockedCause::Other, staleness.to_string()));
    }
    if let Some(StartError::Blocked(reason)) = &recovery.start_error {
        return Some((BlockedCause::Other, reason.clone()));
    }
    if let Some(fault) = catalog.get_halting_fault() {
        let reason = format!(
            "an inconsistency has recurred ({}); restart every server with a corrected build, or \
             run `snapshot restore`",
            fault.description
        );
        return Some((BlockedCause::Other, reason));
    }
    let context @ LeaderContext { placement, health, rounds, .. } =
        observed.get_context(catalog)?;
    // A rollback is about to give the shards of these servers to others.
    let mut replaced = recovery.evictions.list_evicted_servers(context);
    replaced.extend(lost_chains::list_stalled_servers(context));
    let statuses = health.list_member_statuses(placement);
    let statuses = statuses.filter(|(it, _)| health.is_up(*it) && !replaced.contains(it));
    // The target of a handoff is not loading a shard of its own, and so blocks nothing.
    let mut loading = statuses.clone().filter(|(_, status)| !status.is_loaded);
    if let Some((server, error)) = loading.find_map(|(id, it)| Some((id, it.load_error.as_ref()?)))
    {
        let cause = match error {
            LoadFailure::IncompatibleBuild { .. } => BlockedCause::IncompatibleBuild,
            LoadFailure::Import { .. } => BlockedCause::Other,
        };
        return Some((cause, format!("{error} (reported by {server})")));
    }
    let shards: BTreeSet<_> = statuses.flat_map(|(_, status)| &status.missing_shards).collect();
    let can_record = |group: &ReplicaGroup| {
        group.list_holders().filter(|store| health.is_writable(*store)).count()
            >= group.get_quorum()
    };
    let is_waiting = !rounds.is_running && !rounds.is_recorded && health.clock > health.timeout;
    if shards.is_empty() && is_waiting && !placement.groups.iter().any(can_record) {
        let generation = placement.generation;
        let reason = format!("too few stores can record generation {generation}; start another");
        return Some((BlockedCause::Other, reason));
    }
    let holders = shards.iter().flat_map(|shard| placement.get_group(**shard).list_holders());
    let holders = join_names(holders.collect::<BTreeSet<_>>());
    (!shards.is_empty()).then(|| {
        let (shards, id) = (join_names(shards), catalog.newest.id);
        let reason = format!(
            "no store can supply shards {shards} of snapshot {id}; their replicas are on {holders}"
        );
        (BlockedCause::Other, reason)
    })
}

fn list_node_warnings(
    observed: &Observations,
    recovery: &Recovery,
    nodes: &BTreeMap<NodeId, NodeStatus>,
    voters: &[NodeId],
) -> Vec<String> {
    let mut warnings = Vec::new();
    if let Some(StartError::Waiting(reason)) = &recovery.start_error {
        warnings.push(reason.clone());
    }
    if observed.get_topology().machines.len() == 1 {
        warnings.push(
            "the cluster has one machine, so one replica: use it for development only".into(),
        );
    }
    let stage = observed.rounds.as_ref().and_then(|rounds| rounds.placement.get_patch_stage());
    let has_retired = |it: &NodeStatus| it.standby.is_some() && stage == Some(PatchStage::Retiring);
    let down = nodes.iter().filter(|(_, it)| !it.is_up && !it.is_switched_off && !has_retired(it));
    let down = Vec::from_iter(down.map(|(node, _)| node));
    if !down.is_empty() {
        warnings.push(format!("down or out of service: {}", join_names(down)));
    }
    let voter_count =
        voters.iter().filter(|voter| nodes.get(voter).is_some_and(|status| status.is_up)).count();
    if voter_count < observed.get_voter_count() {
        warnings.push(format!("only {voter_count} voting managers are in service"));
    }
    for (node, status) in nodes.iter().filter(|(_, status)| status.standby.is_none()) {
        warnings.extend(recovery.evictions.describe_exclusion(*node, &observed.health));
        let server = observed.health.servers.get(node).map(|record| &record.status);
        if let Some(error) = server.filter(|s| s.is_loaded).and_then(|s| s.load_error.as_ref()) {
            warnings.push(format!("{node} cannot take shards: {error}"));
        }
        if status.server.as_ref().is_some_and(|load| load.residency.exceeds_limit) {
            warnings.push(format!(
                "{node} exceeds server.max_resident_bytes with rows that it cannot evict"
            ));
        }
        let Some(store) = &status.store else { continue };
        if let Some(error) = &store.disk_error {
            warnings.push(format!("the disk of {node} is failing: {error}"));
        }
        if let Some(error) = &store.read_error {
            warnings.push(format!("{node} may lack data: {error}"));
        }
        if store.corrupt_block_count > 0 {
            let count = store.corrupt_block_count;
            warnings.push(format!("{node} has found {count} unreadable or corrupt blocks"));
        }
        if store.transfer_log.lacks_space {
            warnings.push(format!("{node} is expiring transfer records for lack of disk space"));
        }
        if let count @ 1.. = store.transfer_log.damaged_segment_count {
            warnings.push(format!("{node} has {count} damaged segments of the transfer log"));
        }
        if !store.transfer_log.unreadable_files.is_empty() {
            let names = store.transfer_log.unreadable_files.join(", ");
            warnings.push(format!(
                "{node} cannot read {names}; `transfers follow` waits for their records unless \
                 another store has them"
            ));
        }
        let settings = &observed.config.settings.retention;
        warnings.extend(retention::describe_excess(*node, store, settings));
    }
    warnings
}

fn describe_low_tick_rate(LeaderContext { health, rounds, .. }: LeaderContext) -> Option<String> {
    let servers =
        health.servers.iter().filter(|(id, _)| health.is_up(**id) && rounds.is_essential(**id));
    let rates =
        BTreeMap::from_iter(servers.filter_map(|(id, it)| Some((id, it.tick_rate.low_rate?))));
    let min_rate = rates.values().copied().reduce(f64::min)?;
    Some(format!(
        "the tick rate of {} is low, down to {min_rate:.0} ticks/s; find the costly handlers with \
         `handler list`, or add servers",
        join_names(rates.keys())
    ))
}

fn list_archive_warnings(context: LeaderContext) -> Vec<String> {
    let LeaderContext { catalog, placement, .. } = context;
    let mut warnings = Vec::new();
    if let Some(fault) = &catalog.fault
        && context.unix_time_ms.abs_diff(fault.unix_time_ms) < FAULT_WARNING_MS
    {
        warnings.push(format!(
            "the world was rolled back after an inconsistency: {}",
            fault.description
        ));
    }
    warnings.extend(
        placement.patch.as_ref().map(|_| "a patch is in progress; see `patch status`".into()),
    );
    warnings.extend(placement.quarantined.iter().map(|handler| format!("quarantined: {handler}")));
    let offset =
        get_serial_offset(placement.generation, placement.lineage.get_current().first_epoch);
    let used_percent = 100 * (offset + catalog.id_count) / SERIAL_COUNT;
    if used_percent >= ID_WARNING_PERCENT {
        warnings.push(format!(
            "{used_percent}% of the range of ids is used; each rollback, cold start and restore skips some"
        ));
    }
    if catalog.highest_epoch == 0 {
        return warnings;
    }
    let (mut degraded, mut unwritable) = (Vec::new(), Vec::new());
    let replicas = context.get_replicas();
    for (index, group) in (0..).zip(&placement.groups) {
        let is_intact = |store: &&NodeId| !planner::is_replica_missing(context, index, **store);
        if !replicas.has_write_quorum(index) {
            unwritable.push(index);
        } else if group.stores.iter().filter(is_intact).count()
            < group.stores.len().min(REPLICA_COUNT)
        {
            degraded.push(index);
        }
    }
    if !unwritable.is_empty() {
        warnings.push(format!(
            "snapshots wait for a quorum of replica groups {}",
            join_names(unwritable)
        ));
    }
    let mut unavailable = replicas.list_unavailable_snapshots();
    unavailable.retain(|id| catalog.find_snapshot(*id).is_some_and(|info| info.is_retained));
    if !unavailable.is_empty() {
        warnings.push(format!(
            "no running store has all of snapshots {}; bring back a store's disk, or run \
             `snapshot delete`",
            join_names(unavailable)
        ));
    }
    warnings.extend(super::retirement::describe_waiting_removal(context));
    warnings.extend(topology_change::describe_waiting_removal(context));
    warnings.extend(super::drains::describe_unfinished_drain(context));
    warnings.extend(planner::describe_space_shortage(context));
    warnings.extend(super::transfer_copies::describe_missing_copies(context));
    if !degraded.is_empty() {
        warnings.push(format!("a replica is missing in groups {}", join_names(degraded)));
    }
    warnings
}
