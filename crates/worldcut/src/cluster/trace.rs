//! The snapshot trace, as `status` reports it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::Serialize;
use utoipa::ToSchema;
use worldcut_protocol::protocol::trace::TraceSummary;

use super::format_machine;

/// What the snapshots of the last minute waited for. A step is `cut`, `seal`, `write` or `commit`.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct TraceReport {
    /// The number of snapshots that the report covers.
    pub snapshot_count: u32,
    /// The mean duration of each step, for the median server.
    pub step_durations_ms: BTreeMap<&'static str, f32>,
    /// Each machine and step that a snapshot waited for, most frequent first.
    pub awaited: Vec<AwaitedStep>,
    /// Slowest first, and at most one for each second.
    pub slowest: Vec<SlowSnapshot>,
}

/// Lateness is the time that a step added to a machine's delay against the median server.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AwaitedStep {
    /// The machine's name, such as `machine-3`.
    pub machine: String,
    /// `cut`, `seal`, `write` or `commit`.
    pub step: &'static str,
    /// The snapshots that this machine and step delayed most.
    pub snapshot_count: u32,
    /// Over all snapshots.
    pub mean_lateness_ms: f32,
    /// The highest lateness in one snapshot.
    pub max_lateness_ms: f32,
}

/// One snapshot, and what delayed it most.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct SlowSnapshot {
    /// The snapshot's id.
    pub id: u64,
    /// From the cut until the commit.
    pub duration_ms: f32,
    /// The machine of `node`.
    pub machine: String,
    /// The node for which it waited.
    pub node: String,
    /// `cut`, `seal`, `write` or `commit`.
    pub step: &'static str,
    /// The time that the step added, against the median server.
    pub lateness_ms: f32,
}

impl From<&TraceSummary> for TraceReport {
    fn from(summary: &TraceSummary) -> Self {
        let mut awaited = Vec::new();
        for (machine, steps) in &summary.machines {
            let steps = steps.iter().filter(|(_, lateness)| lateness.awaited_count > 0);
            awaited.extend(steps.map(|(step, lateness)| AwaitedStep {
                machine: format_machine(*machine),
                step: step.get_name(),
                snapshot_count: lateness.awaited_count,
                mean_lateness_ms: lateness.mean_ms,
                max_lateness_ms: lateness.max_ms,
            }));
        }
        awaited.sort_by_key(|step| Reverse(step.snapshot_count));
        let slowest = summary.slowest.iter().map(|trace| SlowSnapshot {
            id: trace.id,
            duration_ms: trace.duration_ms,
            machine: format_machine(trace.machine),
            node: trace.node.to_string(),
            step: trace.step.get_name(),
            lateness_ms: trace.lateness_ms,
        });
        let durations = summary.step_durations_ms.iter();
        Self {
            snapshot_count: summary.snapshot_count,
            step_durations_ms: durations.map(|(step, value)| (step.get_name(), *value)).collect(),
            awaited,
            slowest: slowest.collect(),
        }
    }
}
