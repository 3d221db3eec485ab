//! Reads the metadata that earlier formats stored positionally.
//!
//! These types are frozen. Their order describes bytes that users have, and their names are those of
//! the first tagged format. [`convert`] therefore needs no change when a current type gains a field.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, tagged};

/// Converts a frozen type to the current type that has the same field names.
pub fn convert<T: DeserializeOwned>(old: &impl Serialize) -> Result<T, DecodeError> {
    tagged::decode(&tagged::encode(old))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Manager,
    Server,
    Store,
    Gateway,
    Tool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId {
    pub role: Role,
    pub index: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Topology {
    machines: BTreeMap<u32, Machine>,
    nodes: BTreeMap<NodeId, NodeAddress>,
    map: WorldMap,
}

#[derive(Clone, Serialize, Deserialize)]
struct Machine {
    host: String,
    rack: u32,
}

#[derive(Clone, Serialize, Deserialize)]
struct NodeAddress {
    machine: u32,
    port: u16,
    public_port: Option<u16>,
}

#[derive(Clone, Serialize, Deserialize)]
struct WorldMap {
    blocks: Grid,
    zones_per_block: Grid,
}

#[derive(Clone, Serialize, Deserialize)]
struct Grid {
    columns: u32,
    rows: u32,
}

/// Format 1 has other types for `world` and `lineage`.
#[derive(Serialize, Deserialize)]
pub struct Placement<World = Option<u64>, Lineage = Vec<History>> {
    version: u64,
    generation: u32,
    base: u64,
    first_epoch: u64,
    world: World,
    lineage: Lineage,
    topology: Topology,
    members: BTreeMap<NodeId, Member>,
    shards: Vec<ShardPlacement>,
    groups: Vec<ReplicaGroup>,
    handoff: Option<Handoff>,
    pinned: Vec<u64>,
    quarantined: Vec<HandlerId>,
}

#[derive(Serialize, Deserialize)]
pub struct History {
    id: u64,
    cause: Cause,
    base: SnapshotRef,
    first_generation: u32,
    first_epoch: u64,
    first_term: u64,
    end: Option<(u32, u64)>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Cause {
    Creation,
    ColdStart,
    Recovery,
    Restore,
    Fork,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotRef {
    history: u64,
    epoch: u64,
}

#[derive(Serialize, Deserialize)]
struct Member {
    incarnation: u64,
    joined_version: u64,
}

#[derive(Serialize, Deserialize)]
struct ShardPlacement {
    server: NodeId,
    group: u32,
}

#[derive(Serialize, Deserialize)]
struct ReplicaGroup {
    stores: Vec<NodeId>,
    retiring: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct Handoff {
    targets: BTreeMap<u16, NodeId>,
    preload: u64,
    last_epoch: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct HandlerId {
    object: u64,
    tag: u32,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotInfo {
    pub id: u64,
    generation: u32,
    name: Option<String>,
    pub is_retained: bool,
    unix_time_ms: u64,
    tick: u64,
    duration_ms: f32,
    byte_count: u64,
    in_flight_count: u64,
    object_count: u64,
    gold_supply: u64,
    slowest_server: Option<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub enum RetentionReason {
    Reading,
    Automatic,
    Manual,
}

#[derive(Serialize, Deserialize)]
pub struct KeptSnapshot {
    pub info: SnapshotInfo,
    pub retention: RetentionReason,
}
