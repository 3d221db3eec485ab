//! The data behind the dashboard.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use utoipa::ToSchema;
use worldcut_protocol::ids::{Role, ShardId};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{ClusterStatus, SnapshotInfo};
use worldcut_protocol::protocol::latency::LATENCY_BOUNDS_MS;
use worldcut_protocol::replicas::Requirement;
use worldcut_protocol::topology::ZONE_SIZE;
use worldcut_protocol::transfers::Copies;

use super::SnapshotReport;
use crate::cluster::{Cluster, Status};

/// The lists are empty while no manager can answer.
#[derive(Serialize, ToSchema)]
pub(super) struct Overview {
    status: Status,
    /// Without a leader, every value but the addresses is unknown.
    has_leader: bool,
    is_demo: bool,
    /// Nothing has changed since the newest snapshot.
    is_idle: bool,
    snapshot_interval_ms: u64,
    retained_snapshots: Vec<SnapshotReport>,
    completed_snapshot_count: u64,
    /// Oldest first. Each has passed the audit, or it would not have completed.
    recent_snapshots: Vec<SnapshotReport>,
    /// Oldest first. A patch, and a start after `down`, undo no action and are not among them.
    rollbacks: Vec<Rollback>,
    zones: Vec<Zone>,
    servers: Vec<ServerCounters>,
    replica_groups: Vec<ReplicaHealth>,
    /// For each duration in milliseconds, the tick gaps of all running servers that took it.
    tick_gap_counts: BTreeMap<u32, u64>,
    /// For each bucket's upper bound in milliseconds, the actions of all running gateways that became
    /// durable in that time. The last bucket also has the slower ones.
    durable_latency_counts: BTreeMap<u32, u64>,
}

#[derive(Serialize, ToSchema)]
struct Rollback {
    generation: u32,
    base: u64,
    unix_time_ms: u64,
    cause: String,
}

#[derive(Serialize, ToSchema)]
struct Zone {
    column: u32,
    row: u32,
    /// The index of the server that owns the zone's shard.
    server: u32,
    /// The index of the server to which the shard is moving.
    target: Option<u32>,
    object_count: u32,
    busy_fraction: f32,
}

/// Counts since the server's process started.
#[derive(Serialize, ToSchema)]
struct ServerCounters {
    index: u32,
    tick_count: u64,
    cross_server_message_count: u64,
    migration_count: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct ReplicaHealth {
    pub store_count: usize,
    /// The stores that are up, can write, and hold all of the group's data.
    pub intact_count: usize,
    pub quorum: usize,
    /// A store that is up has yet to copy the group's transfer log.
    pub lacks_transfers: bool,
}

impl Overview {
    pub(super) fn new(
        status: Status,
        view: Option<ClusterStatus>,
        mut listed: Vec<SnapshotInfo>,
        cluster: &Cluster,
    ) -> Self {
        listed.retain(|snapshot| snapshot.is_retained);
        let view = view.as_ref();
        let placed = view.and_then(|view| Some((view, view.placement.as_deref()?)));
        let nodes = view.iter().flat_map(|view| &view.nodes).filter(|(_, node)| node.is_up);
        let (mut servers, mut tick_gap_counts) = (Vec::new(), BTreeMap::new());
        let mut durable_latency_counts = BTreeMap::new();
        for gateway in nodes.clone().filter_map(|(_, node)| node.gateway) {
            let bounds_ms = LATENCY_BOUNDS_MS.iter().chain(LATENCY_BOUNDS_MS.last());
            for (bound_ms, count) in bounds_ms.zip(gateway.durable_latencies.counts) {
                *durable_latency_counts.entry(*bound_ms).or_default() += count;
            }
        }
        for (id, load) in nodes.filter_map(|(id, node)| Some((id, node.server.as_ref()?))) {
            servers.push(ServerCounters {
                index: id.index,
                tick_count: load.tick_count,
                cross_server_message_count: load.cross_server_message_count,
                migration_count: load.migration_count,
            });
            for (gap_ms, count) in &load.tick_gaps_ms {
                *tick_gap_counts.entry(*gap_ms).or_default() += count;
            }
        }
        let snapshots = view.iter().flat_map(|view| &view.recent_snapshots);
        let rollbacks =
            view.iter().flat_map(|view| view.list_lossy_rollbacks()).map(|rollback| Rollback {
                generation: rollback.generation,
                base: rollback.base,
                unix_time_ms: rollback.unix_time_ms,
                cause: rollback.cause.clone(),
            });
        Self {
            status,
            has_leader: view.is_some(),
            is_demo: cluster.directory.is_demo(),
            is_idle: view.is_some_and(|view| view.is_idle),
            snapshot_interval_ms: view
                .map_or(cluster.get_config().get_settings().snapshot.interval_ms, |view| {
                    view.snapshot_interval_ms
                }),
            retained_snapshots: listed.into_iter().map(Into::into).collect(),
            completed_snapshot_count: view.map_or(0, |view| view.completed_count),
            recent_snapshots: snapshots.cloned().map(Into::into).collect(),
            rollbacks: rollbacks.collect(),
            zones: placed.map(|(view, placement)| list_zones(view, placement)).unwrap_or_default(),
            servers,
            replica_groups: view.map(list_replica_health).unwrap_or_default(),
            tick_gap_counts,
            durable_latency_counts,
        }
    }
}

/// Returns the zones in shard order.
fn list_zones(view: &ClusterStatus, placement: &Placement) -> Vec<Zone> {
    let map = placement.topology.map;
    let build_zone = |shard: ShardId| {
        let origin = map.get_zone_origin(shard);
        let server = placement.shards[shard.to_index()].server;
        let loads = view.nodes.get(&server).and_then(|node| node.server.as_ref());
        let load = loads.and_then(|loads| loads.shards.iter().find(|load| load.shard == shard));
        let target = placement.find_move(shard).map(|(_, target)| target);
        Zone {
            column: (origin.x / ZONE_SIZE) as u32,
            row: (origin.y / ZONE_SIZE) as u32,
            server: server.index,
            target: target.map(|target| target.index),
            object_count: load.map_or(0, |load| load.object_count),
            busy_fraction: load.map_or(0.0, |load| load.busy_fraction),
        }
    };
    map.list_shards().map(build_zone).collect()
}

/// Returns the health of each replica group that has a shard.
pub(super) fn list_replica_health(view: &ClusterStatus) -> Vec<ReplicaHealth> {
    let Some(replicas) = view.get_replicas() else { return Vec::new() };
    let (placement, copies) = (replicas.placement, Copies::new(replicas));
    // A group has only two stores while no third has the disk space.
    let expected_count = placement.topology.list_nodes(Role::Store).take(3).count();
    let indices = BTreeSet::from_iter(placement.shards.iter().map(|shard| shard.group));
    let build_health = |index| {
        let group = &placement.groups[index as usize];
        ReplicaHealth {
            store_count: expected_count,
            intact_count: replicas.count_writable_replicas(index, Requirement::InSync),
            quorum: group.get_quorum(),
            lacks_transfers: copies.list_copying_members(index).next().is_some(),
        }
    };
    indices.into_iter().map(build_health).collect()
}
