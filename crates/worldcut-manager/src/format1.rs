//! Converts the catalog of format 1. These types are frozen: they describe bytes that users have.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::Deserialize;
use worldcut_protocol::codec::{self, DecodeError};
use worldcut_protocol::ids::{Epoch, Generation, NodeId};
use worldcut_protocol::lineage::{Lineage, Restore};
use worldcut_protocol::placement::{self, Handoff, Member, ReplicaGroup, ShardPlacement};
use worldcut_protocol::protocol::admin::{RollbackInfo, SnapshotInfo};
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::topology::Topology;

use super::catalog::{self, Fault, KeptSnapshot, Operation, RequestKey};

/// The index of `Change::SetPlacement`, the only variant whose encoding has changed.
const SET_PLACEMENT_VARIANT: u8 = 2;

#[derive(Deserialize)]
struct Placement {
    version: u64,
    generation: Generation,
    base: Epoch,
    first_epoch: Epoch,
    restores: Vec<Restore>,
    topology: Arc<Topology>,
    members: BTreeMap<NodeId, Member>,
    shards: Vec<ShardPlacement>,
    groups: Vec<ReplicaGroup>,
    handoff: Option<Handoff>,
    pinned: BTreeSet<Epoch>,
    quarantined: BTreeSet<HandlerId>,
}

#[derive(Deserialize)]
struct Catalog {
    placement: Option<Placement>,
    newest: SnapshotInfo,
    highest_epoch: Epoch,
    completed_count: u64,
    recent_snapshots: VecDeque<SnapshotInfo>,
    rollbacks: VecDeque<RollbackInfo>,
    fault: Option<Fault>,
    kept: BTreeMap<Epoch, KeptSnapshot>,
    owners: BTreeMap<Epoch, Vec<NodeId>>,
    drained: BTreeSet<NodeId>,
    target_topology: Option<Arc<Topology>>,
    operations: VecDeque<(RequestKey, Operation)>,
    last_rewrite_id: u64,
    is_recovered: bool,
}

impl From<Placement> for placement::Placement {
    fn from(old: Placement) -> Self {
        Self {
            version: old.version,
            generation: old.generation,
            base: old.base,
            first_epoch: old.first_epoch,
            world: None,
            lineage: Lineage::from_restores(&old.restores),
            topology: old.topology,
            members: old.members,
            shards: old.shards,
            groups: old.groups,
            handoff: old.handoff,
            pinned: old.pinned,
            quarantined: old.quarantined,
        }
    }
}

/// Converts the data of a Raft checkpoint.
pub(super) fn convert_catalog(bytes: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let old: Catalog = codec::decode(bytes)?;
    Ok(codec::encode(&catalog::Catalog {
        placement: old.placement.map(|placement| Arc::new(placement.into())),
        newest: old.newest,
        highest_epoch: old.highest_epoch,
        completed_count: old.completed_count,
        recent_snapshots: old.recent_snapshots,
        rollbacks: old.rollbacks,
        fault: old.fault,
        kept: old.kept,
        owners: old.owners,
        drained: old.drained,
        target_topology: old.target_topology,
        operations: old.operations,
        last_rewrite_id: old.last_rewrite_id,
        is_recovered: old.is_recovered,
        ..Default::default()
    }))
}

/// Converts the data of a Raft entry.
pub(super) fn convert_changes(mut bytes: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let mut changes = Vec::new();
    for _ in 0..codec::decode_next::<usize>(&mut bytes)? {
        changes.push(match bytes.first() {
            Some(&SET_PLACEMENT_VARIANT) => {
                let (_, old): (u8, Placement) = codec::decode_next(&mut bytes)?;
                catalog::Change::SetPlacement(Box::new(old.into()))
            }
            _ => codec::decode_next(&mut bytes)?,
        });
    }
    Ok(codec::encode(&changes))
}
