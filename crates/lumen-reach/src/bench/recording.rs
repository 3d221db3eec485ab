//! What a run records, and the file that carries it from the load generators to the checker.
//!
//! A recording is a sequence of entries in any order, so files merge by concatenation. Times are
//! seconds since the end of the warm-up, on the monotonic clock of the process that saw them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Epoch, Generation, ItemId, NodeId, ObjectId};
use worldcut_protocol::protocol::admin::{RollbackInfo, SnapshotInfo};
use worldcut_protocol::protocol::tick_gap::LongTickGap;

use super::check::Violations;
use super::check::recount::Recount;
use super::cohorts::CohortLatencies;
use super::control::ControlSummary;
use super::latency::Window;
use super::load::Share;
use super::network::NetworkRates;
use super::saturation::{HostHandshakes, WorkerUsage};

#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    Action(ActionRecord),
    Clients(Share, Box<ClientSummary>),
    Cluster(Box<ClusterSummary>),
    /// The recount of a share of one snapshot's shards.
    Recount(Share, Box<Recount>),
    Control(Box<ControlSummary>),
    Handshakes(HostHandshakes),
}

/// One economic action that became durable, or whose outcome is unknown: after a restore, or because
/// it had not finished when the run ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ActionRecord {
    pub actor: ObjectId,
    /// The object that loses what the actor gains; `None` if the action mints or destroys.
    pub counterparty: Option<ObjectId>,
    pub gain: Gain,
    /// The generation of the action's last submission.
    pub generation: Generation,
    /// A snapshot that was complete before that submission, and so holds no part of the action.
    pub floor: Epoch,
    /// The epoch of the durable result; `None` if the outcome is unknown.
    pub epoch: Option<Epoch>,
}

/// The change of an actor's assets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gain {
    pub gold: i64,
    pub added_items: Vec<ItemId>,
    pub removed_items: Vec<ItemId>,
}

/// What the players of one load generator process saw.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ClientSummary {
    pub windows: BTreeMap<u32, Window>,
    pub cohorts: CohortLatencies,
    /// How often a player followed an affinity hint, the login and the warm-up included.
    pub gateway_move_count: u64,
    /// How often a subscriber was told that it may have missed chat lines.
    pub chat_gap_count: u64,
    pub actions: ActionCounts,
    /// The number of durable failures with each error code.
    pub failures: BTreeMap<String, u64>,
    pub rates: RateLog,
    pub recoveries: BTreeMap<Disruption, Recovery>,
    /// For each generation, the newest snapshot that a `durable` notice named.
    pub newest_durable: BTreeMap<Generation, Epoch>,
    /// For each generation, when the first notice of that snapshot arrived.
    pub newest_durable_times_s: BTreeMap<Generation, f64>,
    /// When a gateway closed or lost a connection that had its `sync`.
    pub close_times_s: Vec<f64>,
    pub usage: WorkerUsage,
    pub violations: Violations,
}

/// Counts of the actions that were scheduled after the warm-up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ActionCounts {
    pub scheduled: u64,
    pub durable: u64,
    pub succeeded: u64,
    /// Submissions that a rollback undid. Each was resubmitted.
    pub lost: u64,
    /// Submissions that were refused. Each was resubmitted.
    pub overloaded: u64,
}

impl std::ops::AddAssign for ActionCounts {
    fn add_assign(&mut self, other: Self) {
        self.scheduled += other.scheduled;
        self.durable += other.durable;
        self.succeeded += other.succeeded;
        self.lost += other.lost;
        self.overloaded += other.overloaded;
    }
}

/// A quantity that the workload prescribes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rate {
    Actions,
    ViewUpdates,
    Reconnects,
    SimulationMessages,
    PayloadWrites,
    Migrations,
    Spawns,
    Despawns,
    Inputs,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Attainment {
    pub expected: f64,
    pub actual: f64,
}

/// The expected and actual count of each rate, between two whole seconds after the warm-up.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RateLog(pub BTreeMap<(Rate, u32, u32), Attainment>);

impl RateLog {
    pub fn add_counts(&mut self, rate: Rate, time_s: f64, expected: f64, actual: f64) {
        self.add_span(rate, Interval::new(time_s, time_s), expected, actual);
    }

    pub fn add_span(&mut self, rate: Rate, span: Interval, expected: f64, actual: f64) {
        if span.start_s >= 0.0 {
            let key = (rate, span.start_s as u32, span.end_s as u32 + 1);
            let attainment = self.0.entry(key).or_default();
            attainment.expected += expected;
            attainment.actual += actual;
        }
    }
}

/// Something after which players measure how soon they can play again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Disruption {
    /// The workload's event with this index.
    Event(usize),
    /// The rollback that started this generation.
    Rollback(Generation),
}

/// The players' view of one [`Disruption`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recovery {
    /// When the event began, or when the oldest action that the rollback found unanswered was sent.
    pub start_s: f64,
    /// For each player, when the rollback's `sync` arrived.
    pub sync_times_s: Vec<f64>,
    /// For each player, when its first new action had a result.
    pub result_times_s: Vec<f64>,
    /// For each player, when its first new action became durable.
    pub durable_times_s: Vec<f64>,
    /// The arrival times of the oldest and the newest provisional result that was undone.
    pub undone: Option<Interval>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    pub start_s: f64,
    pub end_s: f64,
}

impl Interval {
    pub fn new(start_s: f64, end_s: f64) -> Self {
        Self { start_s, end_s }
    }

    pub fn get_length_s(self) -> f64 {
        self.end_s - self.start_s
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start_s < other.end_s && other.start_s < self.end_s
    }

    /// Returns the smallest interval that contains both.
    pub fn cover(self, other: Self) -> Self {
        Self::new(self.start_s.min(other.start_s), self.end_s.max(other.end_s))
    }
}

/// What the coordinator did to the cluster, and what the managers reported to it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ClusterSummary {
    /// In the order of the workload's events.
    pub events: Vec<EventRecord>,
    pub snapshots: SnapshotLog,
    pub observations: Observations,
    /// Those of the background simulation.
    pub rates: RateLog,
    pub violations: Violations,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventRecord {
    pub kind: String,
    pub target: String,
    pub impact: Impact,
    pub nodes: Vec<NodeId>,
    /// Ends at infinity if the fault is never undone.
    pub interval: Interval,
    /// Someone else injects the fault, so `interval` is only the workload's plan.
    pub is_external: bool,
}

/// Which checks an event suspends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Impact {
    /// An ordinary operation, which suspends no check.
    None,
    /// Rates may drop while the fault lasts.
    Degrades,
    /// The nodes are silent; servers are lost if that outlasts the failure timeout.
    Silences,
    /// The nodes' processes end.
    Terminates,
    /// `snapshot restore`.
    Restores,
    /// Like `Degrades`, and the nodes also miss ticks.
    Throttles,
    /// `patch activate`, which pauses play and starts one generation that undoes nothing.
    Patches,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotId {
    pub epoch: Epoch,
    pub generation: Generation,
}

impl From<&SnapshotInfo> for SnapshotId {
    fn from(info: &SnapshotInfo) -> Self {
        Self { epoch: info.id, generation: info.generation }
    }
}

/// The retained snapshots that the checker reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SnapshotLog {
    /// Taken before the first action.
    pub initial: SnapshotId,
    pub under_load: Vec<SnapshotId>,
    /// The restored snapshot of each generation that `snapshot restore` started.
    pub restores: BTreeMap<Generation, SnapshotId>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Observations {
    pub server_samples: Vec<ServerSample>,
    /// Each rollback of the run, with the time at which the status first listed it.
    pub rollbacks: BTreeMap<Generation, (RollbackInfo, f64)>,
    pub usage: Usage,
    pub residency: super::residency::ResidencyLog,
    pub violations: Violations,
}

/// The difference between two consecutive load reports of one server process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerSample {
    pub server: NodeId,
    pub interval: Interval,
    pub tick_count: u64,
    /// Each duration in milliseconds, and the number of tick gaps that took it.
    pub tick_gaps_ms: Vec<(u32, u64)>,
    pub long_tick_gaps: Vec<LongTickGap>,
    pub cross_server_message_count: u64,
    pub migration_count: u64,
    pub changed_bytes: u64,
}

/// The resources that the cluster used after the warm-up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub snapshots_completed: u64,
    /// Of the nodes that run on the coordinator's machine.
    pub cpu_cores: f64,
    pub cpu_cores_by_role: BTreeMap<String, f64>,
    /// The peak of the sum over the same nodes.
    pub rss_bytes: u64,
    pub live_bytes: u64,
    pub archive_bytes: u64,
    pub archive_write_bytes_per_s: f64,
    /// The part of the writes that replaces lost replicas.
    pub archive_repair_bytes_per_s: f64,
    pub network_bytes_per_s: NetworkRates,
    /// The longest that an otherwise idle thread of the coordinator overslept: a stall of the
    /// machine.
    pub max_scheduling_delay_ms: f64,
}

/// Appends entries to a new recording.
pub struct RecordingWriter {
    file: BufWriter<File>,
    buffer: Vec<u8>,
}

impl RecordingWriter {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {path:?}"))?;
        Ok(Self { file: BufWriter::new(file), buffer: Vec::new() })
    }

    pub fn append_entry(&mut self, entry: &Entry) -> Result<()> {
        self.buffer.clear();
        codec::encode_into(entry, &mut self.buffer);
        self.file.write_all(&u32::try_from(self.buffer.len())?.to_le_bytes())?;
        Ok(self.file.write_all(&self.buffer)?)
    }

    pub fn append_recording(&mut self, path: &Path) -> Result<()> {
        std::io::copy(&mut File::open(path)?, &mut self.file)?;
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.file.flush().context("cannot write the recording")
    }
}

/// Calls `visit` for each entry of the recordings at `paths`.
pub fn visit_entries(paths: &[PathBuf], mut visit: impl FnMut(Entry)) -> Result<()> {
    paths.iter().try_for_each(|path| {
        visit_file(path, &mut visit).with_context(|| format!("cannot read the recording {path:?}"))
    })
}

fn visit_file(path: &Path, visit: &mut impl FnMut(Entry)) -> Result<()> {
    let mut file = BufReader::new(File::open(path)?);
    let mut buffer = Vec::new();
    while !file.fill_buf()?.is_empty() {
        let mut length = [0; 4];
        file.read_exact(&mut length)?;
        buffer.clear();
        file.by_ref().take(u32::from_le_bytes(length).into()).read_to_end(&mut buffer)?;
        visit(codec::decode(&buffer)?);
    }
    Ok(())
}
