//! Converts the positional versions of `pins` and `recovery`.
//!
//! These types are frozen. See [`worldcut_protocol::migration`].

use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use worldcut_protocol::codec::tagged;
use worldcut_protocol::disk::decode_record;
use worldcut_protocol::migration::{NodeId, Placement, SnapshotInfo, SnapshotRef, convert};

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

#[derive(Serialize, Deserialize)]
struct RecoveryFile {
    fence: Option<(u64, u64)>,
    record: RecoveryRecord,
}

#[derive(Default, Serialize, Deserialize)]
struct RecoveryRecord {
    history: u64,
    version: RecordVersion,
    snapshots: Vec<SnapshotInfo>,
    drained: Vec<NodeId>,
    departing_stores: Vec<NodeId>,
    completions: Vec<Completion>,
}

#[derive(Default, Serialize, Deserialize)]
struct RecordVersion {
    catalog: (u32, u64, u64),
    term: u64,
    sequence: u64,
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
            convert(&RecoveryFile {
                fence,
                record: RecoveryRecord { snapshots, ..Default::default() },
            })
        }),
        2 => decode_record::<RecoveryFile>(&mut records)?.as_ref().map(convert),
        _ => decode_record(&mut records)?.map(tagged::decode),
    };
    result.transpose().map_err(io::Error::other)
}
