//! The leader's directives and the nodes' status. Both carry state, so a lost one needs no resend.
//!
//! A snapshot takes three steps, and those of successive snapshots overlap:
//!
//! 1. **Cut.** The leader announces `e` and its time. Each server then cuts, and sends out its [`BatchCounts`].
//!    Routers add them up in markers, or else the leader does, and answers with a [`BatchTotal`].
//! 2. **Seal.** When that many batches have arrived, every message of the snapshot for that server
//!    has been applied or logged. The server writes its part, once, and sends its [`PartReport`].
//! 3. **Complete.** When [`StoreReport`]s or the servers say that every part is durable, and the
//!    audit passes, the leader commits `e` through Raft and announces `complete = e`. That also
//!    supersedes any earlier open snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Lane;
use super::latency::LatencyHistogram;
use super::residency::{ResidencyLoad, ResidencyStatus};
use super::tick_gap::LongTickGap;
use crate::audit::Audit;
use crate::ids::{Epoch, Generation, Incarnation, NodeId, ShardId, Tick};
use crate::lineage::HistoryId;
use crate::node::Time;
use crate::quarantine::HandlerId;
use crate::split::{CellLoad, Split};

/// The leader announces no cut above `max(complete, first_epoch - 1) + MAX_OPEN_SNAPSHOTS`, which
/// lets the next generation choose a first epoch that was never used.
pub const MAX_OPEN_SNAPSHOTS: u64 = 16;

/// A node ignores a directive whose `term` is lower than one that it has seen, and acts on the epochs
/// only when it has a placement of this history and generation with at least `placement_version`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directive {
    /// The sender's Raft term.
    pub term: u64,
    pub history: HistoryId,
    pub generation: Generation,
    pub placement_version: u64,
    /// Every shard is loaded, and `complete` has been audited and on a quorum, so servers run handlers.
    /// Once true, it holds for the rest of the generation.
    pub is_running: bool,
    /// The last snapshot had no changes, so the leader waits for a server that `has_changes`.
    pub is_idle: bool,
    /// A server reports at once that it [`ServerStatus::has_new_results`].
    pub cuts_on_demand: bool,
    /// The world waits for a node or an operator, even if this generation has run.
    pub is_blocked: bool,
    /// The newest cut of this generation whose time has come, or 0.
    pub cut: Epoch,
    /// The newest announced cut of this generation, or 0, and its time on the leader's clock. A server
    /// that waits for that time acts as if the directive had been delayed, so no clock affects a result.
    pub scheduled_cut: Epoch,
    pub scheduled_time: Time,
    /// The newest snapshot of this generation that every server has sealed, or 0. It acknowledges
    /// every batch up to that color.
    pub sealed: Epoch,
    /// The newest complete snapshot; the generation's base until one of its own completes.
    pub complete: Epoch,
    /// The leader has started this generation or cut in it, so no store has a complete snapshot
    /// after `complete`. Until then the leader's catalog may be from old disks.
    pub is_confirmed: bool,
    /// When nonzero, an open epoch that a cold start will complete. Stores that lack it copy it.
    pub candidate: Epoch,
    /// The highest tick that a server has reported in this generation.
    pub tick: Tick,
    /// Snapshot `complete` lacks no change up to this tick, so no shard starts a generation before it.
    pub idle_tick: Tick,
    /// The shortest interval that the cluster sustains. Retransmission timeouts grow with it.
    pub min_interval_ms: u32,
    /// When nonzero, servers rewrite every shard as a new base, once for each value.
    pub rewrite_id: u64,
    /// Snapshots wait for a slow machine until its shards have moved, so preloads are not paced.
    pub is_evacuating: bool,
    /// No running gateway has a connection, so bulk work may add longer delays.
    pub has_no_clients: bool,
    /// The newest list for which a command may have returned. Servers drop the actions and inputs of
    /// a gateway with an older one.
    pub enforced_bans: Option<super::bans::BanRevision>,
    /// Processes keep ending while jobs run. To show the cause, each server starts no job that could
    /// run until this tick, and then one at a time.
    pub job_isolation_tick: Option<Tick>,
    /// On the leader's clock.
    pub send_time: Time,
}

/// The leader's choice for the groups whose members lack the newest snapshot. A server changes nothing
/// for a group in neither set. A base only adds a layer, so an outdated verdict is harmless.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainVerdict {
    pub generation: Generation,
    /// The newest complete snapshot. A later one ends the verdict.
    pub complete: Epoch,
    /// No store supplies these groups, so the owners of their shards write new bases.
    pub lost_groups: BTreeSet<u32>,
    /// A holder is supplying these groups, so their unfinished bases are cancelled.
    pub repairing_groups: BTreeSet<u32>,
}

/// Advises a server to load `shards`, whose owner is silent, so that a rollback to `base` would find
/// them in memory. It replaces the previous one, and expires after the failure timeout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preload {
    pub generation: Generation,
    pub base: Epoch,
    pub shards: Vec<ShardId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServerStatus {
    pub incarnation: Incarnation,
    /// Increases with each status of an incarnation, so that a reordered one can be ignored.
    pub sequence: u64,
    /// The term of the server's newest directive, and its history unless it had no generation.
    pub term: u64,
    pub history: Option<HistoryId>,
    /// The generation and version of the server's placement, or 0 if that does not know `history`.
    pub generation: Generation,
    pub placement_version: u64,
    /// The current epoch: one more than the last cut.
    pub epoch: Epoch,
    pub tick: Tick,
    /// Every shard that the server owns in `epoch` is in memory.
    pub is_loaded: bool,
    /// Every shard that this placement's handoff, or a [`Preload`], moves here has been preloaded.
    pub is_preloaded: bool,
    /// Those of them that have been preloaded so far.
    #[serde(default)]
    pub preloaded_shards: Vec<ShardId>,
    /// The shards that a standby has checked at an earlier snapshot than its patch's preload.
    #[serde(default)]
    pub following_shards: Vec<ShardId>,
    /// Shards whose hot or cold rows the server must load, and that nobody can supply.
    pub missing_shards: Vec<ShardId>,
    /// Other servers' shards that this one has in memory at the generation's base.
    pub spare_shards: Vec<ShardId>,
    pub residency: ResidencyStatus,
    /// Why the server cannot load a shard, if the stores are not the cause.
    pub load_error: Option<LoadFailure>,
    /// See `worldcut_core::compatibility::Build`.
    pub program_hash: Option<u64>,
    /// The same without the game's parameters.
    pub executable_hash: Option<u64>,
    pub type_hash: Option<u64>,
    /// Rows changed, or messages were sent, in the current epoch.
    pub has_changes: bool,
    /// If the server is idle, the last epoch of this generation in which it had a change, or 0.
    pub unchanged_since: Option<Epoch>,
    /// A tick that each of the server's shards has finished, or 0 while tasks of a tick are deferred.
    pub finished_tick: Tick,
    /// The server needs a cut now, to start a base or to bound its journal.
    pub needs_cut: bool,
    /// An action has finished in the current epoch, so a client waits for its snapshot.
    pub has_new_results: bool,
    /// Results or events of the current epoch fill a budget that only their snapshot frees.
    pub is_budget_low: bool,
    /// The server has so many bytes of messages in flight, or of parts that wait for the stores, that
    /// each open snapshot is costly.
    pub has_large_backlog: bool,
    /// The groups of which a quorum has answered that it lacks the chain that a part extends.
    pub broken_groups: BTreeSet<u32>,
    /// The leader has declared a chain lost, so no snapshot can complete without that cut.
    pub needs_repair_cut: bool,
    /// See [`crate::router::compute_cut_interval`].
    pub host_interval: Duration,
    /// If the server's ticks start when the leader's clock is a multiple of the period, how long after
    /// such a time they usually end.
    pub aligned_tick_end: Option<Duration>,
    /// The counts for which the leader of `term` has sent no [`BatchTotal`], oldest first.
    pub batch_counts: Vec<BatchCounts>,
    /// Every batch for this server with a color up to this has arrived.
    pub sealed: Epoch,
    /// Parts that are not known to be complete, oldest first. Each is listed when it is written,
    /// when it is known to be durable, and once in each heartbeat period.
    pub parts: Vec<PartReport>,
    /// The last `rewrite_id` whose bases are all durable on a quorum.
    pub finished_rewrite_id: u64,
    /// The last [`Directive::send_time`] plus the time since it arrived, so that the leader can
    /// compute a round trip. Time in which a directive was overdue is not added.
    pub echo_time: Option<Time>,
    /// The recent mean of how late the server has sent its heartbeats, as when it lacks CPU time.
    pub heartbeat_delay_ms: u32,
    /// The delay from [`crate::node::Node::set_transport_delay`] is above the server's target.
    pub is_transport_congested: bool,
    /// The nodes that have been silent for the failure timeout: servers that owe an acknowledgement,
    /// stores that a part waits for, and the leader.
    pub unreachable: Vec<NodeId>,
    /// The stores that the server cannot use, and on which lane. A server that has been removed
    /// repeats its last list, so that any leader knows what to probe before it readmits it.
    pub failed_stores: BTreeMap<NodeId, Lane>,
    /// An inconsistency that only a rollback repairs.
    pub fault: Option<String>,
    /// The handler that ended this server's previous process, until it has been quarantined.
    pub fatal_handler: Option<HandlerId>,
    /// Another executable had last run one of the shards that this generation has loaded.
    pub has_new_build: bool,
    /// Present about twice a second.
    pub load: Option<ServerLoad>,
}

/// Starts each description of a build that cannot read the stored values.
pub const INCOMPATIBLE_BUILD: &str = "the build cannot read the stored world";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum LoadFailure {
    #[error("{INCOMPATIBLE_BUILD}: shard {shard} has {cause}")]
    IncompatibleBuild { shard: ShardId, cause: String },
    #[error("cannot import shard {shard}: {cause}")]
    Import { shard: ShardId, cause: String },
}

/// How many batches of one color a server sent to each other server.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BatchCounts {
    pub epoch: Epoch,
    /// For each receiver, its index minus that of the one before, and its count. An entry encodes
    /// in about two bytes, and a server that got no batch has none.
    entries: Vec<(u32, u32)>,
}

impl BatchCounts {
    /// `counts` is indexed by server.
    pub fn new(epoch: Epoch, counts: &[u32]) -> Self {
        let mut previous_index = 0;
        let entries = (0..)
            .zip(counts)
            .filter(|(_, count)| **count > 0)
            .map(|(index, count)| (index - std::mem::replace(&mut previous_index, index), *count));
        Self { epoch, entries: entries.collect() }
    }

    /// Lists each receiver's index and count.
    pub fn list_counts(&self) -> impl Iterator<Item = (usize, u32)> {
        self.entries.iter().scan(0, |index, (distance, count)| {
            *index += *distance as usize;
            Some((*index, *count))
        })
    }
}

/// How many batches of one color all servers together sent to the receiver of this message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchTotal {
    pub term: u64,
    pub generation: Generation,
    pub epoch: Epoch,
    pub batch_count: u64,
    /// See [`Directive::sealed`], which has no announcement of its own.
    pub sealed: Epoch,
}

/// One server's share of one snapshot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartReport {
    pub epoch: Epoch,
    /// The time from the server's own cut until it sent this report.
    pub age: Duration,
    pub audit: Audit,
    pub change_count: u64,
    pub byte_count: u64,
    /// A quorum of each replica group has acknowledged the part, with the chain that it extends.
    pub is_durable: bool,
}

/// What a store has synced of the snapshots that it does not know to be complete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreReport {
    /// See [`crate::placement::Placement::get_id`].
    pub placement: (HistoryId, u64),
    /// Each epoch and group index for which every shard of the group has a path from a base.
    pub synced: Vec<(Epoch, u32)>,
}

/// Measurements of a server. Counters run from the start of its process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServerLoad {
    /// The generation in which `shards` were measured.
    pub generation: Generation,
    /// The game works with split zones.
    pub allows_splits: bool,
    pub shards: Vec<ShardLoad>,
    /// The fraction of the last second that the tick thread spent in handlers and tick functions.
    pub busy_fraction: f32,
    pub tick_count: u64,
    /// The process's monotonic time at the start of its newest tick, in microseconds.
    pub tick_time_us: u64,
    /// For each duration in milliseconds, rounded up, the number of tick gaps that took it.
    /// Gaps that span a rollback are left out.
    pub tick_gaps_ms: Vec<(u32, u64)>,
    pub max_tick_gap_ms: f32,
    /// The newest long gaps of the last seconds.
    pub long_tick_gaps: Vec<LongTickGap>,
    pub cross_server_message_count: u64,
    /// Objects sent to another server.
    pub migration_count: u64,
    pub overloaded_count: u64,
    /// The bytes of row values that handlers changed.
    pub changed_bytes: u64,
    #[serde(default)]
    pub residency: ResidencyLoad,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardLoad {
    pub shard: ShardId,
    pub object_count: u32,
    /// The bytes of all row keys and values.
    pub live_bytes: u64,
    /// About the part of `live_bytes` that the server may evict.
    pub evictable_bytes: u64,
    /// The size of the rows that it has evicted. Those that it has never loaded have no known size.
    pub evicted_bytes: u64,
    /// This shard's share of [`ServerLoad::busy_fraction`].
    pub busy_fraction: f32,
    /// The split of the shard's own zone, if that was ever split.
    pub split: Option<Box<Split>>,
    /// Its cell of its own zone, which is all of a whole one, and the cells that it hosts.
    pub cells: Vec<CellLoad>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayStatus {
    pub incarnation: Incarnation,
    pub generation: Generation,
    pub placement_version: u64,
    pub connection_count: u32,
    /// The share of its recent TCP segments that the gateway's host had to send again.
    pub retransmission_percent: u32,
    /// The share of that host's CPU time that its hypervisor has withheld in about the last second.
    pub steal_percent: u32,
    /// The same in about the last 30 s.
    pub long_steal_percent: u32,
    /// How much more memory the processes of that host can use, if it is known.
    pub available_memory_bytes: Option<u64>,
    /// The times from the arrival of an action until its `durable` notice.
    pub durable_latencies: LatencyHistogram,
    pub players: super::logins::PlayerCounts,
    /// See [`super::bans::BanList::version`].
    pub ban_version: u64,
    /// See [`crate::node::Node::set_trust_hash`].
    pub trust_hash: u64,
    /// It has had no directive for the failure timeout, and so acts as a gateway that is cut off.
    pub has_leader_timed_out: bool,
}
