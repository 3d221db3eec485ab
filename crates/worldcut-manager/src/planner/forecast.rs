//! Tells operators which replicas do not fit now, and what would not fit after the loss of a zone.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::capacity::CopyClass;
use worldcut_protocol::failure_domains::has_racks;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::ZoneLossForecast;
use worldcut_protocol::replicas::Requirement;
use worldcut_protocol::timeouts::MAX_REPLICA_LAG;

use super::shards::ResidentRows;
use super::stores::get_group_size;
use super::usage::{DiskUsage, get_copy_class};
use crate::groups::REPLICA_COUNT;
use crate::join_names;
use crate::observations::LeaderContext;

/// Returns whether operators are told that `store` is no replica of the group at `index`.
///
/// Just after any change of the groups, a store is in sync only with the very newest snapshot. Here it
/// may trail that as much as at other times.
pub(crate) fn is_replica_missing(context: LeaderContext, index: u32, store: NodeId) -> bool {
    let LeaderContext { catalog, health, unix_time_ms, .. } = context;
    let is_only_trailing = || {
        let state = health.stores.get(&store)?.status.replicas.get(&index)?;
        let lag_ms = MAX_REPLICA_LAG.as_millis() as u64;
        let mut snapshots = catalog.recent_snapshots.iter();
        let required = snapshots.rfind(|it| it.unix_time_ms + lag_ms <= unix_time_ms)?;
        Some(
            health.is_up(store) && state.is_repair_finished() && state.newest_epoch? >= required.id,
        )
    };
    !context.get_replicas().has_replica(store, index, Requirement::InSync)
        && is_only_trailing() != Some(true)
}

/// Returns a warning if some groups lack a replica for which no working store has the space.
pub(crate) fn describe_space_shortage(context: LeaderContext) -> Option<String> {
    let LeaderContext { placement, catalog, health, .. } = context;
    let is_candidate = |store: &NodeId| health.is_writable(*store) && !catalog.is_departing(*store);
    let group_size = get_group_size(context);
    let groups = placement.groups.iter().enumerate().filter(|(_, group)| {
        group.stores.iter().filter(|store| is_candidate(store)).count() < group_size
    });
    let mut groups = groups.peekable();
    let usage = groups.peek().map(|_| DiskUsage::measure(context))?;
    let candidates = Vec::from_iter(usage.stores.iter().filter(|(store, _)| is_candidate(store)));
    let (mut indices, mut classes) = (Vec::new(), BTreeSet::new());
    for (index, group) in groups {
        let writable_count = group.stores.iter().filter(|it| health.is_writable(**it)).count();
        let class = get_copy_class(context, &usage.drained_stores, group, writable_count);
        let mut others = candidates.iter().filter(|it| !group.stores.contains(it.0)).peekable();
        if others.peek().is_some()
            && !others.any(|it| it.1.can_start_copy(class, usage.get_missing_bytes(index, *it.0)))
        {
            indices.push(index);
            classes.insert(class);
        }
    }
    let effect = match classes.first()? {
        CopyClass::Quorum => "snapshots wait for disk space",
        CopyClass::Evacuation => "cannot finish removing a machine",
        CopyClass::Redundancy => "some shards stay at two replicas",
    };
    let byte_count = indices.iter().map(|index| usage.get_group_bytes(*index)).sum();
    Some(format!(
        "{effect}: no store has the disk space for another replica of groups {}, which take {}; add a \
         machine, enlarge the disks, or delete snapshots",
        join_names(indices),
        format_size(byte_count)
    ))
}

/// What the running nodes of one zone hold, and what they could take.
#[derive(Default)]
struct Zone {
    machine_count: usize,
    store_count: usize,
    voter_count: usize,
    /// The groups that have a quorum only with this zone.
    dependent_group_count: usize,
    replica_bytes: u64,
    available_disk_bytes: u64,
    shard_memory_bytes: u64,
    /// With `server.max_resident_bytes`, what the shards' evictable rows take besides.
    evictable_bytes: u64,
    /// The evictable rows that the servers would take before they reach that limit.
    spare_resident_bytes: u64,
    available_memory_bytes: u64,
}

/// Stands for an amount that is unknown, and cannot overflow a sum over all machines.
const UNLIMITED_BYTES: u64 = 1 << 48;

/// Returns the worst effects that the loss of any one zone would have on the cluster as it is now.
pub(crate) fn forecast_zone_loss(
    context: LeaderContext,
    voters: &[NodeId],
    is_up: impl Fn(NodeId) -> bool,
) -> ZoneLossForecast {
    let running_voters = Vec::from_iter(voters.iter().copied().filter(|voter| is_up(*voter)));
    let LeaderContext { placement, settings, .. } = context;
    let (machines, zones) = (&placement.topology.machines, measure_zones(context, &running_voters));
    let has_zones = has_racks(machines) || !settings.manager.zone_names.is_empty();
    let format_zone = |rack: u32| match settings.manager.zone_names.get(rack as usize) {
        Some(name) => format!("zone {name}"),
        None if has_zones => format!("rack {rack}"),
        None => format!(
            "machine-{}",
            machines.iter().find(|it| it.1.rack == rack).map_or(0, |it| *it.0)
        ),
    };
    // Returns the largest value of `measure`, and the name of the first zone that has it.
    let find_worst = |measure: &dyn Fn(&Zone) -> u64| {
        let worst = zones.iter().rev().max_by_key(|(_, zone)| measure(zone));
        worst.map_or((0, String::new()), |(rack, zone)| (measure(zone), format_zone(*rack)))
    };
    let sum_zones = |measure: fn(&Zone) -> u64| zones.values().map(measure).sum::<u64>();
    let mut shortages = Vec::new();

    let (voter_count, zone) = find_worst(&|zone| zone.voter_count as u64);
    let remaining_count = sum_zones(|zone| zone.voter_count as u64) - voter_count;
    let keeps_manager_quorum = 2 * remaining_count > voters.len() as u64;
    if !keeps_manager_quorum {
        shortages.push(format!(
            "without {zone}, {remaining_count} of {} voting managers would remain and the world would \
             stop; run managers in three zones",
            voters.len()
        ));
    }
    let (group_count, zone) = find_worst(&|zone| zone.dependent_group_count as u64);
    if group_count > 0 {
        shortages.push(format!(
            "without {zone}, {group_count} of {} replica groups would lack a quorum and saving would \
             stop; run about as many stores in each of three zones",
            placement.groups.len()
        ));
    }
    let total_bytes = sum_zones(|zone| zone.available_memory_bytes);
    let spare_bytes = sum_zones(|zone| zone.spare_resident_bytes);
    let (missing_memory_bytes, zone) = find_worst(&|zone| {
        let loaded_bytes = zone.evictable_bytes.min(spare_bytes - zone.spare_resident_bytes);
        (zone.shard_memory_bytes + loaded_bytes)
            .saturating_sub(total_bytes - zone.available_memory_bytes)
    });
    if missing_memory_bytes > 0 {
        shortages.push(format!(
            "the shards of {zone} would not fit in the other machines' memory; add {} outside it",
            format_size(missing_memory_bytes)
        ));
    }
    let total_bytes = sum_zones(|zone| zone.available_disk_bytes);
    let store_count = sum_zones(|zone| zone.store_count as u64) as usize;
    let (missing_disk_bytes, zone) = find_worst(&|zone| {
        let needed_bytes =
            if store_count - zone.store_count < REPLICA_COUNT { 0 } else { zone.replica_bytes };
        needed_bytes.saturating_sub(total_bytes - zone.available_disk_bytes)
    });
    let usable_percent = CopyClass::Redundancy.get_max_archive_bytes(100);
    let missing_disk_bytes = (missing_disk_bytes * 100).div_ceil(usable_percent);
    if missing_disk_bytes > 0 {
        shortages.push(format!(
            "the replicas of {zone} would not fit on the other disks, so some shards would stay at \
             two replicas; add {} outside it",
            format_size(missing_disk_bytes)
        ));
    }
    ZoneLossForecast {
        has_zones,
        zone_count: zones.len(),
        largest_zone: find_worst(&|zone| zone.machine_count as u64).1,
        keeps_manager_quorum,
        keeps_replica_quorums: group_count == 0,
        missing_memory_bytes,
        missing_disk_bytes,
        shortages,
    }
}

/// Returns the zones by their racks.
fn measure_zones(context: LeaderContext, voters: &[NodeId]) -> BTreeMap<u32, Zone> {
    let LeaderContext { placement, catalog, health, .. } = context;
    let (topology, usage) = (&placement.topology, DiskUsage::measure(context));
    let get_rack = |node: NodeId| topology.machines[&topology.nodes[&node].machine].rack;
    let mut zones = BTreeMap::<u32, Zone>::new();
    topology.machines.values().for_each(|it| zones.entry(it.rack).or_default().machine_count += 1);
    for voter in voters.iter().filter(|voter| topology.nodes.contains_key(voter)) {
        zones.entry(get_rack(*voter)).or_default().voter_count += 1;
    }
    for (index, group) in placement.groups.iter().enumerate() {
        let stores = group.stores.iter().filter(|store| health.is_writable(**store));
        let finished = stores.clone().filter(|it| !usage.copies.contains_key(&(index, **it)));
        for store in stores {
            zones.entry(get_rack(*store)).or_default().replica_bytes +=
                usage.get_group_bytes(index);
        }
        let racks = Vec::from_iter(finished.map(|store| get_rack(*store)));
        for rack in BTreeSet::from_iter(&racks) {
            let remaining_count = racks.iter().filter(|other| *other != rack).count();
            zones.entry(*rack).or_default().dependent_group_count +=
                usize::from(remaining_count < group.get_quorum());
        }
    }
    let sizes = (0..placement.groups.len()).map(|index| usage.get_group_bytes(index));
    let mean_group_bytes = (sizes.sum::<u64>() / placement.groups.len().max(1) as u64).max(1);
    for store in topology.list_nodes(Role::Store).filter(|store| health.is_writable(*store)) {
        let byte_count = usage.stores[&store].get_available_bytes(CopyClass::Redundancy);
        let byte_count = byte_count.unwrap_or(0).min(UNLIMITED_BYTES);
        let zone = zones.entry(get_rack(store)).or_default();
        zone.store_count += 1;
        // A group is not divided among stores.
        zone.available_disk_bytes += byte_count - byte_count % mean_group_bytes;
    }
    let mut server_machines = BTreeSet::new();
    for server in topology.list_nodes(Role::Server).filter(|server| health.is_up(*server)) {
        let (load, zone) =
            (&health.servers[&server].load, zones.entry(get_rack(server)).or_default());
        for shard in load.iter().flat_map(|load| &load.shards).map(|load| load.shard) {
            let byte_count = health.shard_sizes.get_memory_bytes(shard);
            zone.shard_memory_bytes += byte_count;
            zone.evictable_bytes += health.shard_sizes.get_max_memory_bytes(shard) - byte_count;
        }
        let rows = load.as_ref().and_then(ResidentRows::from_load);
        zone.spare_resident_bytes += rows.map_or(0, |it| it.get_spare_bytes().min(UNLIMITED_BYTES));
        server_machines
            .extend(topology.get_machine(server).filter(|_| catalog.is_assignable(server)));
    }
    let memory = health.gateways.iter().filter_map(|(gateway, status)| {
        Some((topology.get_machine(*gateway)?, status.available_memory_bytes?))
    });
    let memory = BTreeMap::from_iter(memory);
    for machine in server_machines {
        zones.entry(topology.machines[&machine].rack).or_default().available_memory_bytes +=
            memory.get(&machine).map_or(UNLIMITED_BYTES, |it| UNLIMITED_BYTES.min(*it));
    }
    zones
}

/// Rounds up, since the result is an amount to add.
fn format_size(byte_count: u64) -> String {
    match byte_count >> 30 {
        0..10 => format!("{} MiB", byte_count.div_ceil(1 << 20)),
        _ => format!("{} GiB", byte_count.div_ceil(1 << 30)),
    }
}
