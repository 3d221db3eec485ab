//! Converts the positional versions of `pins` and `recovery`.
//!
//! These types are frozen. See [`worldcut_protocol::migration`].

use std::collections::BTreeMap;
use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use worldcut_protocol::codec::{DecodeError, Slice, tagged};
use worldcut_protocol::disk::decode_record;
use worldcut_protocol::migration::{
    KeptSnapshot, NodeId, Placement, RetentionReason, SnapshotInfo, SnapshotRef, convert,
};

#[derive(Serialize, Deserialize)]
struct Pins {
    source: (u32, u64),
    snapshots: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
struct PinsFile {
    pins: Pins,
    placement: Option<Placement>,
}

/// What `recovery` had in place of a checkpoint. It converts to a catalog.
#[derive(Default, Serialize, Deserialize)]
struct RecoveryRecord {
    #[serde(skip_serializing)]
    history: u64,
    /// The catalog's generation, snapshot and placement version, a term, and a counter.
    #[serde(skip_serializing)]
    version: (u32, u64, u64, u64, u64),
    #[serde(skip_serializing)]
    snapshots: Vec<SnapshotInfo>,
    drained: Vec<NodeId>,
    #[serde(skip_serializing)]
    _departing_stores: Vec<NodeId>,
    completions: Vec<Completion>,
    #[serde(skip_deserializing)]
    kept: BTreeMap<u64, KeptSnapshot>,
}

#[derive(Serialize)]
struct RecoveryFile<'a> {
    fence: Option<(u64, u64)>,
    checkpoint: Checkpoint<'a>,
}

#[derive(Serialize)]
struct Checkpoint<'a> {
    version: CheckpointVersion,
    catalog: Slice<'a>,
}

#[derive(Serialize)]
struct CheckpointVersion {
    history: u64,
    generation: u32,
    snapshot: u64,
    placement_version: u64,
    revision: u64,
}

#[derive(Serialize, Deserialize)]
struct Completion {
    first_epoch: u64,
    last: SnapshotRef,
}

/// Decodes the `records` of a `pins` file of any `version`.
pub(crate) fn decode_pins<T: DeserializeOwned>(
    version: u32,
    mut records: &[u8],
) -> io::Result<Option<T>> {
    let result = match version {
        1 => decode_record(&mut records)?.map(|pins| convert(&PinsFile { pins, placement: None })),
        2 => decode_record::<PinsFile>(&mut records)?.as_ref().map(convert),
        _ => decode_record(&mut records)?.map(tagged::decode),
    };
    result.transpose().map_err(io::Error::other)
}

/// Decodes the `records` of a `recovery` file of any `version`.
pub(crate) fn decode_recovery<T: DeserializeOwned>(
    version: u32,
    mut records: &[u8],
) -> io::Result<Option<T>> {
    let result = match version {
        1 => decode_record(&mut records)?.map(|(fence, snapshots)| {
            convert_record(fence, RecoveryRecord { snapshots, ..Default::default() })
        }),
        2 => decode_record(&mut records)?.map(|(fence, record)| convert_record(fence, record)),
        _ => decode_record(&mut records)?.map(tagged::decode),
    };
    result.transpose().map_err(io::Error::other)
}

fn convert_record<T: DeserializeOwned>(
    fence: Option<(u64, u64)>,
    mut record: RecoveryRecord,
) -> Result<T, DecodeError> {
    for info in std::mem::take(&mut record.snapshots) {
        let retention =
            if info.is_retained { RetentionReason::Manual } else { RetentionReason::Reading };
        record.kept.insert(info.id, KeptSnapshot { info, retention });
    }
    let (history, (generation, snapshot, placement_version, ..)) = (record.history, record.version);
    let version =
        CheckpointVersion { history, generation, snapshot, placement_version, revision: 0 };
    let catalog = tagged::encode(&record);
    convert(&RecoveryFile { fence, checkpoint: Checkpoint { version, catalog: Slice(&catalog) } })
}
