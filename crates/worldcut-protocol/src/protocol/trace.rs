//! Which machine and which step the recent snapshots waited for. Only the leader's memory has it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, NodeId};

/// The steps of a snapshot, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// The announcement's way to a server, and the way of the server's report back to the leader.
    Cut,
    /// The server waits for the messages in flight, and encodes its part.
    Seal,
    /// A quorum of stores syncs the part.
    Write,
    /// The managers commit the completion.
    Commit,
}

impl Step {
    pub const ALL: [Self; 4] = [Self::Cut, Self::Seal, Self::Write, Self::Commit];

    pub fn get_name(self) -> &'static str {
        ["cut", "seal", "write", "commit"][self as usize]
    }
}

/// One snapshot, and the node and step that delayed it most.
///
/// *Lateness* is how long after the median server a step ended, less that of the earlier steps.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotTrace {
    pub id: Epoch,
    /// From the cut until the commit.
    pub duration_ms: f32,
    pub machine: u32,
    pub node: NodeId,
    pub step: Step,
    pub lateness_ms: f32,
}

/// The lateness of one machine in one step. In each snapshot, its latest node counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lateness {
    /// The number of snapshots that this machine and step delayed most.
    pub awaited_count: u32,
    pub mean_ms: f32,
    pub max_ms: f32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TraceSummary {
    pub snapshot_count: u32,
    /// How long each step took for the median server, as a mean over the snapshots.
    pub step_durations_ms: BTreeMap<Step, f32>,
    /// By machine index.
    pub machines: BTreeMap<u32, BTreeMap<Step, Lateness>>,
    /// The slowest snapshots, at most one for each second, slowest first.
    pub slowest: Vec<SnapshotTrace>,
}
