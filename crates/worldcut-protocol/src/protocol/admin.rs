//! Operators' requests to the managers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::control::{GatewayStatus, ServerLoad};
use super::store_status::StoreStatus;
use super::telemetry::HandlerUsage;
use super::trace::TraceSummary;
use super::trust::CertificateInfo;
use crate::departure::{DepartureKind, Obstacle};
use crate::ids::{Epoch, Generation, Incarnation, NodeId, ShardId, Tick};
use crate::lineage::HistoryId;
use crate::node::{ForeignPeer, Time};
use crate::placement::Placement;
use crate::quarantine::HandlerReport;
use crate::settings::TransportMode;
use crate::split::ZoneLoad;
use crate::topology::{MachineIndex, Topology};

/// Starts the cause of a restore's rollback.
pub const OPERATOR_RESTORED: &str = "an operator restored snapshot";

/// Starts the cause of a rollback that lets servers write shards that no store has.
pub const SHARDS_NEED_REWRITE: &str = "the stores have lost shards that need a rewrite";

/// A tool repeats a request, with the same id, until it has a reply other than `Pending` or
/// `NotLeader`. A repeat has no second effect while the catalog has its result, even at a new
/// leader. With [`AdminRequest::Once`] it never has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Answered by `Status`.
    GetStatus,
    /// Answered by `Sequence`.
    GetSequence,
    /// Like `request`, but fails if the catalog may have lost its result. `sequence` is the answer to a
    /// `GetSequence` that preceded the first attempt.
    Once { sequence: u64, request: Box<AdminRequest> },
    /// Answered by `Topology`, by any manager, for a tool that lacks the leader's address. The driver
    /// of any other node answers with `Routing`, so this also shows whether a node runs.
    GetTopology,
    /// Answered by `Snapshot` when a snapshot cut after the request is complete. With `is_full`,
    /// every server first rewrites all its state.
    CreateSnapshot { is_full: bool, is_retained: bool, name: Option<String> },
    /// Answered by `Snapshots`: the retained ones and the newest complete one, oldest first.
    ListSnapshots,
    /// Stops retaining a snapshot. Answered by `Done`.
    DeleteSnapshot { id: Epoch },
    /// Keeps a snapshot, or the newest complete one, readable for the next minute.
    /// Answered by `Pinned`. One that was superseded seconds ago gets that answer too, but is not
    /// kept: stores may merge it while it is being read. Without `id`, the pin lasts only seconds if
    /// disk space is limited, so a reader repeats the request with the id.
    PinSnapshot { id: Option<Epoch> },
    /// Answered by `Snapshot` when the old snapshot has been republished under a new epoch. A running
    /// world first completes a snapshot, which is retained.
    RestoreSnapshot { id: Epoch },
    /// Moves every shard off a server, and assigns it no more. Answered by `Done`.
    DrainServer { server: NodeId },
    /// Lets a drained server take shards again. Answered by `Done`.
    UndrainServer { server: NodeId },
    /// Divides a zone into at least `cell_count` cells on as many servers, which the balancer does
    /// not merge. Answered by `Done` when the objects have moved and a complete snapshot has that.
    SplitZone { zone: ShardId, cell_count: usize },
    /// Makes a zone whole again. Answered like `SplitZone`.
    MergeZone { zone: ShardId },
    /// Adds and removes machines and nodes. Answered by `Done` once removed nodes hold no shard,
    /// replica or vote. `expected` makes a concurrent change fail instead of being overwritten.
    /// Removals that are in progress continue.
    SetTopology { expected: Arc<Topology>, topology: Arc<Topology> },
    /// Like `RestoreSnapshot`, unless snapshot `id` has ever been restored. Then it changes
    /// nothing, and is answered by `Done` once that restore is durable.
    RestoreSnapshotOnce { id: Epoch },
    /// From a watchdog or supervisor. Answered by `Done` once the handler is quarantined, or by
    /// `Failed` if it is not known to be fatal.
    ReportHandler(HandlerReport),
    /// Quarantines the handler with `tag` on all objects, or releases it on all. Answered by `Done`.
    SetQuarantine { tag: u32, is_quarantined: bool },
    /// Ends a recovery that waits for an operator. Answered by `Done` once a generation has started.
    /// It has no effect once the tool stops repeating it.
    FinishRecovery(RecoveryChoice),
    /// Reports that a backup has snapshot `id`, which completed at `unix_time_ms`. Answered by
    /// `Done`.
    RecordBackup { id: Epoch, unix_time_ms: u64 },
    /// Like `RestoreSnapshotOnce`, but fails instead of starting a restore.
    AwaitRestore { id: Epoch },
    /// Answered by `RemovedNodes`.
    ListRemovedNodes,
    /// Like `DrainServer`, and records that a restart is the cause unless the server is drained.
    DrainForRestart { server: NodeId },
    /// Like `UndrainServer` if that record exists. `DrainServer` and `UndrainServer` delete it.
    UndrainAfterRestart { server: NodeId },
    /// Changes the lease under which `machine` restarts. Answered by `Done`.
    RestartLease { machine: MachineIndex, action: LeaseAction },
    /// Like [`super::Message::Stop`], for any node. It first answers `Done`, once no supervisor can
    /// restart a node of its machine.
    StopMachine,
    /// Announces that `machine` is about to stop. Answered at once by `StopProgress`. The announcement
    /// expires if the machine keeps running and does not repeat it.
    PrepareStop { machine: MachineIndex },
    /// Begins a [patch](crate::patch) unless that has begun, and adds a standby for each server of
    /// `machine` that has none. They get `ports`, of which there must be enough. Answered by `Done`.
    PreparePatch { program_hash: u64, machine: MachineIndex, ports: Vec<u16> },
    /// Answered by `Done` once the standbys are ready and the world is pausing. The leader then
    /// finishes the activation by itself, or sets [`crate::patch::Patch::failure`].
    ActivatePatch { program_hash: u64 },
    /// Answered by `Done` once the standbys of a patch that is not active are retiring.
    AbortPatch { program_hash: u64 },
    /// Answered by `Done` once every gateway that is up has applied it, and the stores have saved it.
    Sanction { actor: crate::ids::ObjectId, sanction: super::bans::Sanction },
    /// Answered by `Bans`.
    ListBans,
    /// Lets the next generation have another type hash, because the world is about to be shut down.
    /// `suspension_ms` is present if a snapshot has every accepted action: no gateway accepts another
    /// one for that long. Answered by `Done`.
    AllowTypeChange { suspension_ms: Option<u64> },
    /// Admits servers with this build again if a patch has replaced it, because `machine restart`
    /// is about to install it. Answered by `Done`.
    AllowProgram { program_hash: u64, executable_hash: u64 },
    /// Asks whether `machines` may leave now. Answered at once by `Obstacles`.
    CheckDeparture { machines: BTreeSet<MachineIndex>, kind: DepartureKind },
    /// Answered by `Summary`. Whatever every machine may ask at once uses this instead of `GetStatus`.
    GetSummary,
}

impl AdminRequest {
    /// Returns whether a late second execution could do harm, so that tools send it in [`Self::Once`].
    pub fn must_run_once(&self) -> bool {
        !matches!(
            self,
            Self::GetStatus
                | Self::GetSummary
                | Self::GetSequence
                | Self::Once { .. }
                | Self::GetTopology
                | Self::CreateSnapshot { is_retained: false, name: None, .. }
                | Self::ListSnapshots
                | Self::PinSnapshot { .. }
                | Self::ReportHandler(_)
                | Self::FinishRecovery(_)
                | Self::AwaitRestore { .. }
                | Self::ListRemovedNodes
                | Self::ListBans
                | Self::RestartLease { .. }
                | Self::PrepareStop { .. }
                | Self::CheckDeparture { .. }
        )
    }
}

/// Whether a machine that has sent [`AdminRequest::PrepareStop`] may stop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StopProgress {
    /// Its stop may cause a rollback.
    Draining { reason: String },
    /// It has no shard, but a quorum or a copy needs one of its nodes.
    Needed { reason: String },
    /// It may stop. With a `final_snapshot`, which has every accepted action, the whole world stops.
    Released { final_snapshot: Option<Epoch> },
    /// It has no shard, but only stopping machines have a retained snapshot or a transfer record.
    LastCopy { reason: String },
    /// The whole world stops, and the final snapshot is not complete.
    Saving,
}

/// The machines that have a restart lease are in one rack, and the world can spare all of them at once.
/// `UndrainServer` for their servers waits until the lease ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum LeaseAction {
    /// Waits until the leases that exclude this one are released or have expired.
    Acquire,
    /// Fails if another request has ended the lease.
    Renew,
    Release,
}

/// An operator's confirmation of a recovery that may lose durable actions.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecoveryChoice {
    /// The branch to continue. It may be omitted if the stores know only one.
    pub history: Option<HistoryId>,
    /// The stores that are missing will not return, so an earlier snapshot of the branch will do.
    pub accepts_data_loss: bool,
}

impl RecoveryChoice {
    /// Returns the choice of the newest snapshot of history `id`.
    pub fn from_history(id: HistoryId) -> Self {
        Self { history: Some(id), accepts_data_loss: false }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminReply {
    /// `reason` says why this manager cannot answer, such as a missing quorum.
    NotLeader {
        leader: Option<NodeId>,
        reason: String,
    },
    Pending {
        finished_steps: u64,
        total_steps: u64,
    },
    Failed(String),
    Conflict(Conflict),
    Done,
    Status(#[serde(with = "crate::codec::tagged::positional")] Box<ClusterStatus>),
    /// The result of every later request gets at least this sequence number.
    Sequence(u64),
    Topology(Arc<Topology>),
    /// A store's answer to any request. It has the inventory.
    Store(Box<StoreStatus>),
    Snapshot(SnapshotInfo),
    Snapshots(Vec<SnapshotInfo>),
    /// `owners` has each shard's server in that snapshot; `placement` locates the replicas now.
    Pinned {
        snapshot: SnapshotInfo,
        owners: Vec<NodeId>,
        placement: Arc<Placement>,
    },
    /// Every machine and node that has been removed from the topology, at its last address.
    RemovedNodes(Arc<Topology>),
    /// A gateway's answer to `SuspendClients`.
    Suspended(Suspension),
    StopProgress(StopProgress),
    Bans(BTreeSet<crate::ids::ObjectId>),
    /// A node's answer to `Trust`: all that it has saved.
    Trust(Box<super::trust::Trust>),
    /// The `transport.mode` and `transport.relay_count` of a process, and whether it has ever
    /// received a leader's directive.
    Routing {
        routing: (TransportMode, u32),
        has_followed_leader: bool,
        /// See [`crate::node::Node::get_complete_epoch`].
        complete: Epoch,
    },
    Obstacles(BTreeSet<Obstacle>),
    Summary(#[serde(with = "crate::codec::tagged::positional")] Box<ClusterSummary>),
}

/// A failure after which a new request with the same purpose may succeed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Conflict {
    /// A `SetTopology` has lost to another change, and has had no effect.
    #[error("the topology has changed since it was read; try again")]
    TopologyChanged,
    #[error("the full snapshot was abandoned by a rollback: {cause}")]
    Rollback { cause: String },
}

/// The reasons for [`ClusterState::Blocked`] that tools treat differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockedCause {
    /// A server's game cannot read the stored world.
    IncompatibleBuild,
    /// A catalog reconstruction is in progress, and has found no obstacle.
    Reconstruction,
    Other,
}

/// Identifies a period in which one process of a gateway has served no client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspension {
    pub incarnation: Incarnation,
    pub start_time: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClusterState {
    Starting,
    Running,
    Recovering,
    Blocked { cause: BlockedCause, reason: String },
}

/// The worst effects that the loss of any one rack would have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneLossForecast {
    /// Racks have names or several machines.
    pub has_zones: bool,
    pub zone_count: usize,
    pub largest_zone: String,
    pub keeps_manager_quorum: bool,
    pub keeps_replica_quorums: bool,
    pub missing_memory_bytes: u64,
    pub missing_disk_bytes: u64,
    /// One message for each of the four conditions above that fails.
    pub shortages: Vec<String>,
}

/// The part of a [`ClusterStatus`] that is cheap to build: it has no report of any node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterSummary {
    pub state: ClusterState,
    /// `None` until the first generation starts.
    pub placement: Option<Arc<Placement>>,
    /// The [`NodeStatus::program_hash`] of each server that has one.
    pub program_hashes: BTreeMap<NodeId, u64>,
    /// The [`NodeStatus::standby`] of each standby.
    pub standbys: BTreeMap<NodeId, crate::patch::StandbyState>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub state: ClusterState,
    /// Present while the world runs and a snapshot is overdue.
    pub save_stall: Option<super::save_stall::SaveStall>,
    /// The cluster is blocked because every manager has lost entries, so `manager recover` applies.
    pub is_catalog_stale: bool,
    /// The managers have a quorum, and the next generation starts from what the stores hold.
    pub is_recovery_pending: bool,
    pub leader: NodeId,
    pub voters: Vec<NodeId>,
    /// The number of voters that the leader's settings ask for.
    pub expected_voter_count: usize,
    /// `None` until the first generation starts.
    pub placement: Option<Arc<Placement>>,
    pub newest_complete_snapshot: Epoch,
    pub milliseconds_since_snapshot: u64,
    /// The leader's setting, which may differ from that of another manager.
    pub snapshot_interval_ms: u64,
    /// Nothing has changed since the newest complete snapshot, so its age is no concern.
    pub is_idle: bool,
    /// In an idle world, a complete snapshot after which nothing has changed. The later ones, such as
    /// those that each new leader takes, are empty.
    pub unchanged_since: Option<Epoch>,
    /// Since the newest backup was last known to be current. `None` before the first push.
    pub backup_age_ms: Option<u64>,
    /// The number of snapshots that have ever completed.
    pub completed_count: u64,
    /// The most recent snapshots, oldest first.
    pub recent_snapshots: Vec<SnapshotInfo>,
    /// The snapshots of the last minute, as far as this leader completed them.
    pub trace: TraceSummary,
    /// The most recent rollbacks, oldest first.
    pub rollbacks: Vec<RollbackInfo>,
    pub nodes: BTreeMap<NodeId, NodeStatus>,
    /// Present while the world runs.
    pub zone_loss: Option<ZoneLossForecast>,
    /// The nodes that run with the data of another world.
    pub foreign_peers: Vec<ForeignPeer>,
    /// The zones that are split, or are being split or merged.
    pub split_zones: Vec<ZoneLoad>,
    /// The totals of all servers, which the leader's driver fills in.
    pub handlers: Vec<HandlerUsage>,
    /// The same for the game's own metrics.
    pub game_metrics: Vec<super::telemetry::GameMetric>,
    /// The nodes that last reported each certificate, which the leader's driver fills in.
    pub certificates: BTreeMap<CertificateInfo, Vec<NodeId>>,
    /// Why the removal of a store cannot finish. It is also among the `warnings`.
    pub removal_obstacle: Option<String>,
    /// Conditions that need an operator, such as a failing disk or a missing replica.
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub is_up: bool,
    /// The leader has had no status of it for a second, which may be less than the failure timeout.
    pub is_silent: bool,
    /// An operator has drained this server, so it is given no shards.
    pub is_drained: bool,
    /// A running server's hash of its executable and the game's parameters.
    pub program_hash: Option<u64>,
    pub standby: Option<crate::patch::StandbyState>,
    /// This server is up, but may not join, because the catalog has fixed another type hash, or
    /// a patch has replaced its program.
    pub has_other_types: bool,
    /// This gateway may be serving clients, and has not applied the leader's revocations and keys.
    pub lacks_trust: bool,
    /// Its machine has a restart lease.
    pub is_restarting: bool,
    /// It is down because its machine, which has no store, has stopped as planned. That is no fault.
    pub is_switched_off: bool,
    /// A hash of its executable, which the leader's driver fills in, like the next four fields.
    pub build: Option<u64>,
    /// See [`super::telemetry::Telemetry::routing`].
    pub routing: Option<(TransportMode, u32)>,
    /// See [`super::telemetry::Telemetry::disk_id`].
    pub disk_id: Option<u64>,
    /// When the certificate of the node's public port expires.
    pub public_expiry_unix_time_s: Option<u64>,
    pub sent_bytes: Option<super::telemetry::SentBytes>,
    pub server: Option<ServerLoad>,
    pub store: Option<StoreStatus>,
    pub gateway: Option<GatewayStatus>,
}

impl NodeStatus {
    pub fn is_responsive(&self) -> bool {
        self.is_up && !self.is_silent
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SnapshotInfo {
    pub id: Epoch,
    pub generation: Generation,
    pub name: Option<String>,
    pub is_retained: bool,
    /// The leader's wall clock, for operators only.
    pub unix_time_ms: u64,
    pub tick: Tick,
    /// From the cut until every part was durable.
    pub duration_ms: f32,
    pub byte_count: u64,
    pub in_flight_count: u64,
    pub object_count: u64,
    pub gold_supply: u64,
    pub slowest_server: Option<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RollbackInfo {
    /// The generation that the rollback started.
    pub generation: Generation,
    pub base: Epoch,
    pub unix_time_ms: u64,
    pub cause: String,
    pub lost_servers: Vec<NodeId>,
}
