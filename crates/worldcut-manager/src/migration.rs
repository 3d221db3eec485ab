//! Converts the catalogs and Raft entries of formats 1 to 4, which are positional.
//!
//! These types are frozen. See [`worldcut_protocol::migration`].

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};
use worldcut_protocol::codec::{self, DecodeError, tagged};
use worldcut_protocol::lineage::{Lineage, Restore};
use worldcut_protocol::migration::{
    KeptSnapshot, NodeId, Placement, RetentionReason, Role, SnapshotInfo, Topology, convert,
};

use crate::catalog;

/// Format 1 has no world id, and `()` converts to `None`.
pub(crate) type Format1Placement = Placement<(), Restores>;

/// What format 1 has in place of a lineage.
#[derive(Deserialize)]
pub(crate) struct Restores(Vec<Restore>);

impl Serialize for Restores {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Lineage::from_restores(&self.0).serialize(serializer)
    }
}

type RequestKey = (NodeId, u64);

#[derive(Serialize, Deserialize)]
struct Catalog<P> {
    placement: Option<P>,
    newest: SnapshotInfo,
    highest_epoch: u64,
    completed_count: u64,
    recent_snapshots: Vec<SnapshotInfo>,
    rollbacks: Vec<RollbackInfo>,
    fault: Option<Fault>,
    kept: BTreeMap<u64, KeptSnapshot>,
    owners: BTreeMap<u64, Vec<NodeId>>,
    drained: Vec<NodeId>,
    target_topology: Option<Topology>,
    #[serde(skip_serializing)]
    operations: Vec<(RequestKey, Operation)>,
    last_rewrite_id: u64,
    needs_reconstruction: bool,
}

/// The fields that follow those of [`Catalog`] from format 2 on.
#[derive(Deserialize)]
struct LaterFields {
    is_forked: bool,
    id_count: u64,
    backup_unix_time_ms: Option<u64>,
    probations: BTreeMap<NodeId, Probation>,
}

#[derive(Serialize, Deserialize)]
struct RollbackInfo {
    generation: u32,
    base: u64,
    unix_time_ms: u64,
    cause: String,
    lost_servers: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct Fault {
    description: String,
    unix_time_ms: u64,
    is_halted: bool,
}

#[derive(Serialize, Deserialize)]
struct Probation {
    cause: ProbationCause,
    repeat_count: u32,
    generation: u32,
    end_unix_time_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
enum ProbationCause {
    Slowness,
    Failures,
}

#[derive(Serialize, Deserialize)]
struct SnapshotRequest {
    stage: RequestStage,
    retention: Option<RetentionReason>,
    name: Option<String>,
    is_full: bool,
}

#[derive(Serialize, Deserialize)]
enum RequestStage {
    Rewriting { rewrite_id: u64 },
    Cutting { first_epoch: u64 },
}

#[derive(Serialize, Deserialize)]
enum Operation {
    Pending(SnapshotRequest),
    Created(SnapshotInfo),
    Done,
    Failed(String),
    Removal(Topology),
    FatalBuilds(Vec<u64>),
    ForkedBranch(Box<Placement>),
    IdleTick(u64),
    RestartDrain,
}

#[derive(Serialize, Deserialize)]
enum Change<P> {
    Complete(SnapshotInfo),
    SetBase(SnapshotInfo),
    SetPlacement(Box<P>),
    RecordRollback(RollbackInfo),
    SetFault(Option<Fault>),
    Keep(KeptSnapshot),
    Release(u64),
    SetDrained { server: NodeId, is_drained: bool },
    SetTargetTopology(Option<Topology>),
    SetOperation(RequestKey, Operation),
    SetIdCount(u64),
    RecordFork,
    SetHosts(BTreeMap<u32, String>),
    RecordBackup(u64),
    SetProbation(NodeId, Probation),
    StartReconstruction,
    // Only `convert_operation` produces the remaining variants.
    SetFatalBuilds(Vec<u64>),
    SetForkedBranch(Box<Placement>),
    SetIdleTick(u64),
    DrainForRestart(NodeId),
    SetRestartLease(Option<u32>),
}

/// Format 4 stores five fields of the catalog as operations, under keys that no request has.
fn convert_operation<P>(key @ (node, _): RequestKey, operation: Operation) -> Option<Change<P>> {
    Some(match (operation, node.role) {
        (Operation::FatalBuilds(hashes), _) => Change::SetFatalBuilds(hashes),
        (Operation::ForkedBranch(placement), _) => Change::SetForkedBranch(placement),
        (Operation::IdleTick(tick), _) => Change::SetIdleTick(tick),
        // A store had the index of its machine.
        (Operation::RestartDrain, Role::Store) => Change::SetRestartLease(Some(node.index)),
        (Operation::Done, Role::Store) => Change::SetRestartLease(None),
        (Operation::RestartDrain, _) => Change::DrainForRestart(node),
        // This marked the results that were to expire next.
        (Operation::Done, Role::Manager) => return None,
        (operation, _) => Change::SetOperation(key, operation),
    })
}

/// Converts the data of a Raft checkpoint whose placement has type `P`.
pub(crate) fn convert_catalog<P: Serialize + DeserializeOwned>(
    mut bytes: &[u8],
) -> Result<Vec<u8>, DecodeError> {
    let old: Catalog<P> = codec::decode_next(&mut bytes)?;
    let mut catalog: catalog::Catalog = convert(&old)?;
    if !bytes.is_empty() {
        let later: LaterFields = codec::decode(bytes)?;
        (catalog.is_forked, catalog.id_count) = (later.is_forked, later.id_count);
        catalog.backup_unix_time_ms = later.backup_unix_time_ms;
        catalog.probations = convert(&later.probations)?;
    }
    let changes =
        old.operations.into_iter().filter_map(|(key, it)| convert_operation::<P>(key, it));
    catalog.apply_changes(convert(&Vec::from_iter(changes))?);
    Ok(tagged::encode(&catalog))
}

/// Converts the data of a Raft entry whose placements have type `P`.
pub(crate) fn convert_changes<P: Serialize + DeserializeOwned>(
    bytes: &[u8],
) -> Result<Vec<u8>, DecodeError> {
    let changes = codec::decode::<Vec<Change<P>>>(bytes)?.into_iter();
    Ok(tagged::encode(&Vec::from_iter(changes.filter_map(|change| match change {
        Change::SetOperation(key, operation) => convert_operation(key, operation),
        change => Some(change),
    }))))
}
