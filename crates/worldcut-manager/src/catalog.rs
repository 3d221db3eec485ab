//! The replicated state machine: everything that must survive a change of leader.
//!
//! The leader has one proposal outstanding at a time, so each one applies to exactly the catalog
//! from which it was computed. Changes are therefore plain assignments, with no conflict to detect.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role, Tick};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{RollbackInfo, SnapshotInfo};
use worldcut_protocol::topology::{Hosts, Topology};

use super::probation_record::Probation;
use super::result_expiry::remove_expired_results;

/// About five seconds at the default interval, in which a tool can still name a snapshot.
const MAX_RECENT_SNAPSHOTS: usize = 320;
const MAX_ROLLBACKS: usize = 128;

pub(super) const SUPERSEDED_RESTORE: &str =
    "another restore or a recovery has superseded this restore before it finished";

/// The tool that sent an admin request, and the request's id.
pub(super) type RequestKey = (NodeId, u64);

/// The key of [`Operation::FatalBuilds`]. No node has this id.
const FATAL_BUILDS_KEY: RequestKey = (NodeId::new(Role::Manager, u32::MAX), 0);
/// The key of [`Operation::ForkedBranch`].
const FORKED_BRANCH_KEY: RequestKey = (FATAL_BUILDS_KEY.0, 1);
/// The key of [`Operation::IdleTick`].
pub(super) const IDLE_TICK_KEY: RequestKey = (FATAL_BUILDS_KEY.0, 2);
/// The key of the marker of [`super::result_expiry`], which is an [`Operation::Done`].
pub(super) const EXPIRY_MARKER_KEY: RequestKey = (FATAL_BUILDS_KEY.0, 3);

/// Why stores keep a snapshot that is not the newest, from the weakest reason to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum RetentionReason {
    /// It is not retained, but a tool may still be reading it.
    Reading,
    /// The retention policy chose it, and removes it.
    Automatic,
    /// An operator asked for it, and only an operator removes it.
    Manual,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct KeptSnapshot {
    pub info: SnapshotInfo,
    pub retention: RetentionReason,
}

/// An admin request that waits for a new snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SnapshotRequest {
    pub stage: RequestStage,
    pub retention: Option<RetentionReason>,
    pub name: Option<String>,
    /// A rollback fails the order, since it may abandon the rewritten bases.
    pub is_full: bool,
}

impl SnapshotRequest {
    /// Returns whether the snapshot republishes a restored one. No other order has that hold.
    pub(super) fn is_restore(&self) -> bool {
        self.retention == Some(RetentionReason::Automatic)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum RequestStage {
    Rewriting {
        rewrite_id: u64,
    },
    /// Any complete snapshot from `first_epoch` on satisfies the order.
    Cutting {
        first_epoch: Epoch,
    },
}

/// The state of an admin request that is not idempotent by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Operation {
    Pending(SnapshotRequest),
    Created(SnapshotInfo),
    Done,
    Failed(String),
    /// A change of the topology that removes these machines and nodes. The catalog keeps it for
    /// good, so that their names are never used again.
    Removal(Arc<Topology>),
    /// The program hashes under which the automatically quarantined handlers were fatal. The leader
    /// writes it without a request, and the catalog keeps it until the next one replaces it.
    FatalBuilds(BTreeSet<u64>),
    /// The placement of the store that proved the fork, while [`Catalog::is_forked`].
    ForkedBranch(Arc<Placement>),
    /// [`Catalog::newest`] lacks no change up to this tick. It ends with that snapshot.
    IdleTick(Tick),
    /// The server in the key is drained only for a restart. For a store, its machine has the lease
    /// of a restart.
    RestartDrain,
}

/// An audit failure, or an inconsistency that a server reported.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Fault {
    pub description: String,
    pub unix_time_ms: u64,
    /// The fault has recurred, so the world takes no actions.
    pub is_halted: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Change {
    /// Marks a snapshot of the current generation complete.
    Complete(SnapshotInfo),
    /// Makes an older snapshot the base of later generations, until a new one completes.
    SetBase(SnapshotInfo),
    /// The catalog derives [`Placement::pinned`] itself.
    SetPlacement(Box<Placement>),
    RecordRollback(RollbackInfo),
    SetFault(Option<Fault>),
    /// Applies to the newest snapshot or a kept one.
    Keep(KeptSnapshot),
    Release(Epoch),
    /// Undraining a server also cancels its probation.
    SetDrained {
        server: NodeId,
        is_drained: bool,
    },
    SetTargetTopology(Option<Arc<Topology>>),
    SetOperation(RequestKey, Operation),
    /// Raises [`Catalog::id_count`].
    SetIdCount(u64),
    /// A store has proved that the history forked. See [`Catalog::is_forked`].
    RecordFork,
    /// Gives machines new addresses, in the placement and in the target topology.
    SetHosts(Hosts),
    /// Sets [`Catalog::backup_unix_time_ms`].
    RecordBackup(u64),
    SetProbation(NodeId, Probation),
    /// Adds nodes to the placement of a catalog that `is_recovered`, which it remains.
    ExtendTopology(Arc<Topology>),
    /// Sets [`Catalog::is_recovered`] without an operator.
    StartRecovery,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Catalog {
    /// `None` until the first generation starts.
    pub placement: Option<Arc<Placement>>,
    /// The snapshot from which the next generation would start. Its id is 0 before the first.
    pub newest: SnapshotInfo,
    /// The highest epoch that ever completed. It is above `newest.id` only during a restore.
    pub highest_epoch: Epoch,
    pub completed_count: u64,
    pub recent_snapshots: VecDeque<SnapshotInfo>,
    pub rollbacks: VecDeque<RollbackInfo>,
    pub fault: Option<Fault>,
    pub kept: BTreeMap<Epoch, KeptSnapshot>,
    /// Each shard's server, in the snapshots from the key up to the next key.
    pub(super) owners: BTreeMap<Epoch, Vec<NodeId>>,
    pub drained: BTreeSet<NodeId>,
    /// The topology that replaces the placement's once the nodes that it omits are empty.
    pub target_topology: Option<Arc<Topology>>,
    pub(super) operations: VecDeque<(RequestKey, Operation)>,
    pub last_rewrite_id: u64,
    /// `manager recover` has forced this catalog, which may lack the lost managers' last entries.
    /// The next placement starts a generation that accounts for them.
    pub is_recovered: bool,
    /// The catalog `is_recovered` because of a fork, and waits for an operator to choose a branch.
    pub is_forked: bool,
    /// A bound on the id counter of every shard in every complete snapshot.
    pub id_count: u64,
    /// A backup has every action that was durable at this time.
    pub backup_unix_time_ms: Option<u64>,
    pub probations: BTreeMap<NodeId, Probation>,
}

impl Catalog {
    /// Applies one log entry.
    pub(super) fn apply_changes(&mut self, changes: Vec<Change>) {
        let version = self.get_placement_version();
        for change in changes {
            self.apply_change(change);
        }
        let pinned = self.list_pinned();
        self.prune_owners(&pinned);
        if let Some(placement) = self.placement.as_mut().filter(|current| current.pinned != pinned)
        {
            let placement = Arc::make_mut(placement);
            placement.version = placement.version.max(version + 1);
            placement.pinned = pinned;
        }
    }

    fn apply_change(&mut self, change: Change) {
        match change {
            Change::Complete(info) => {
                self.completed_count += 1;
                push_bounded(&mut self.recent_snapshots, info.clone(), MAX_RECENT_SNAPSHOTS);
                self.set_newest(info);
            }
            Change::SetBase(info) => self.set_newest(info),
            Change::SetPlacement(placement) => {
                self.placement = Some(Arc::from(placement));
                (self.is_recovered, self.is_forked) = (false, false);
                self.operations.retain(|(key, _)| *key != FORKED_BRANCH_KEY);
            }
            Change::RecordRollback(info) => push_bounded(&mut self.rollbacks, info, MAX_ROLLBACKS),
            Change::SetFault(fault) => self.fault = fault,
            Change::Keep(mut kept) => {
                kept.info.is_retained = kept.retention > RetentionReason::Reading;
                self.kept.insert(kept.info.id, kept);
            }
            Change::Release(id) => drop(self.kept.remove(&id)),
            Change::SetDrained { server, is_drained: true } => {
                self.drained.insert(server);
                self.remove_restart_drain(server);
            }
            Change::SetDrained { server, is_drained: false } => {
                self.drained.remove(&server);
                self.remove_restart_drain(server);
                self.probations.entry(server).and_modify(Probation::cancel);
            }
            Change::SetProbation(server, probation) => {
                _ = self.probations.insert(server, probation)
            }
            Change::SetTargetTopology(topology) => self.target_topology = topology,
            Change::ExtendTopology(topology) => {
                if let Some(placement) = self.placement.as_mut().map(Arc::make_mut) {
                    (placement.version, placement.topology) = (placement.version + 1, topology);
                }
            }
            Change::SetHosts(hosts) => self.set_hosts(&hosts),
            Change::RecordBackup(time_ms) => self.backup_unix_time_ms = Some(time_ms),
            Change::SetOperation(key, operation) => self.set_operation(key, operation),
            Change::SetIdCount(count) => self.id_count = self.id_count.max(count),
            Change::StartRecovery => self.is_recovered = true,
            Change::RecordFork => (self.is_recovered, self.is_forked) = (true, true),
        }
    }

    fn set_newest(&mut self, info: SnapshotInfo) {
        self.operations.retain(|(key, _)| *key != IDLE_TICK_KEY);
        if let Some(placement) = self.placement.as_ref().filter(|_| info.id > self.highest_epoch) {
            let shards = placement.topology.map.list_shards();
            let owners: Vec<_> = shards.map(|shard| placement.get_owner(shard, info.id)).collect();
            if self.owners.values().next_back() != Some(&owners) {
                self.owners.insert(info.id, owners);
            }
        }
        self.highest_epoch = self.highest_epoch.max(info.id);
        self.newest = SnapshotInfo { name: None, is_retained: false, ..info };
    }

    fn set_hosts(&mut self, hosts: &Hosts) {
        let Some(placement) = self.placement.as_mut().map(Arc::make_mut) else { return };
        placement.version += 1;
        for topology in self.target_topology.iter_mut().chain([&mut placement.topology]) {
            if let Some(changed) = topology.with_hosts(hosts) {
                *topology = Arc::new(changed);
            }
        }
    }

    fn set_operation(&mut self, key: RequestKey, operation: Operation) {
        remove_expired_results(&mut self.operations, key);
        self.operations.retain(|(other, _)| *other != key);
        self.operations.push_back((key, operation));
        self.last_rewrite_id = self.get_rewrite_id().unwrap_or(self.last_rewrite_id);
    }

    fn list_pinned(&self) -> BTreeSet<Epoch> {
        let handoff = self.placement.as_ref().and_then(|placement| placement.handoff.as_ref());
        let restored = Some(self.newest.id).filter(|id| *id < self.highest_epoch);
        let preload = handoff.map(|handoff| handoff.preload);
        self.kept.keys().copied().chain(preload).chain(restored).collect()
    }

    fn prune_owners(&mut self, pinned: &BTreeSet<Epoch>) {
        let starts: Vec<Epoch> = self.owners.keys().copied().collect();
        let oldest_recent = self.recent_snapshots.front().map_or(Epoch::MAX, |info| info.id);
        for range in starts.windows(2).filter(|range| range[1] <= oldest_recent) {
            if pinned.range(range[0]..range[1]).next().is_none() {
                self.owners.remove(&range[0]);
            }
        }
    }

    pub(super) fn get_placement_version(&self) -> u64 {
        self.placement.as_ref().map_or(0, |placement| placement.version)
    }

    pub(super) fn get_generation(&self) -> Generation {
        self.placement.as_ref().map_or(0, |placement| placement.generation)
    }

    /// Returns a value that only grows along a history and its descendants.
    pub(super) fn get_version(&self) -> (Generation, Epoch, u64) {
        (self.get_generation(), self.newest.id, self.get_placement_version())
    }

    /// Returns a kept snapshot or the newest one.
    pub(super) fn find_snapshot(&self, id: Epoch) -> Option<&SnapshotInfo> {
        let kept = self.kept.get(&id).map(|kept| &kept.info);
        kept.or(Some(&self.newest).filter(|newest| newest.id == id && id != 0))
    }

    /// Returns each shard's server in a kept or recent snapshot.
    pub(super) fn get_owners(&self, id: Epoch) -> Vec<NodeId> {
        // A snapshot that `manager recover` found can be older than every entry.
        let entry = self.owners.range(..=id).next_back().or(self.owners.first_key_value());
        entry.map(|(_, owners)| owners.clone()).unwrap_or_default()
    }

    pub(super) fn find_operation(&self, key: RequestKey) -> Option<&Operation> {
        self.operations.iter().find(|(other, _)| *other == key).map(|(_, operation)| operation)
    }

    /// See [`Operation::FatalBuilds`].
    pub(super) fn get_fatal_builds(&self) -> BTreeSet<u64> {
        match self.find_operation(FATAL_BUILDS_KEY) {
            Some(Operation::FatalBuilds(hashes)) => hashes.clone(),
            _ => BTreeSet::new(),
        }
    }

    /// See [`Operation::IdleTick`]. Returns 0 without one.
    pub(super) fn get_idle_tick(&self) -> Tick {
        match self.find_operation(IDLE_TICK_KEY) {
            Some(Operation::IdleTick(tick)) => *tick,
            _ => 0,
        }
    }

    /// See [`Operation::ForkedBranch`].
    pub(super) fn get_forked_branch(&self) -> Option<&Placement> {
        match self.find_operation(FORKED_BRANCH_KEY)? {
            Operation::ForkedBranch(placement) => Some(placement),
            _ => None,
        }
    }

    /// See [`Operation::RestartDrain`].
    pub(super) fn is_drained_for_restart(&self, server: NodeId) -> bool {
        self.find_operation(get_restart_drain_key(server)).is_some()
    }

    /// See [`Operation::RestartDrain`].
    pub(super) fn find_restarting_store(&self) -> Option<NodeId> {
        self.operations.iter().find_map(|((node, _), operation)| {
            matches!((node.role, operation), (Role::Store, Operation::RestartDrain))
                .then_some(*node)
        })
    }

    fn remove_restart_drain(&mut self, server: NodeId) {
        self.operations.retain(|(key, _)| *key != get_restart_drain_key(server));
    }

    fn list_removals(&self) -> impl Iterator<Item = &Topology> {
        self.operations.iter().filter_map(|(_, operation)| match operation {
            Operation::Removal(removed) => Some(&**removed),
            _ => None,
        })
    }

    /// Returns the machines and nodes that were removed before `current`, at their last addresses.
    pub(super) fn collect_removed(&self, current: &Topology) -> Topology {
        let empty =
            Topology { machines: BTreeMap::new(), nodes: BTreeMap::new(), map: current.map };
        self.list_removals().fold(empty, Topology::union).difference(current)
    }

    /// Returns the pending orders, oldest first.
    pub(super) fn list_snapshot_requests(
        &self,
    ) -> impl Iterator<Item = (RequestKey, &SnapshotRequest)> {
        self.operations.iter().filter_map(|(key, operation)| match operation {
            Operation::Pending(order) => Some((*key, order)),
            _ => None,
        })
    }

    /// Returns the id of the rewrite in progress, if any.
    pub(super) fn get_rewrite_id(&self) -> Option<u64> {
        self.list_snapshot_requests().find_map(|(_, order)| match order.stage {
            RequestStage::Rewriting { rewrite_id } => Some(rewrite_id),
            RequestStage::Cutting { .. } => None,
        })
    }

    /// Returns the fault that keeps the world from running, if any.
    pub(super) fn get_halting_fault(&self) -> Option<&Fault> {
        self.fault.as_ref().filter(|fault| fault.is_halted)
    }

    /// Returns whether `node` is being removed from the topology.
    pub(super) fn is_departing(&self, node: NodeId) -> bool {
        self.target_topology.as_ref().is_some_and(|target| !target.nodes.contains_key(&node))
    }

    pub(super) fn is_on_probation(&self, server: NodeId) -> bool {
        self.probations.get(&server).is_some_and(Probation::is_active)
    }

    /// Returns whether `server` may be given shards.
    pub(super) fn is_assignable(&self, server: NodeId) -> bool {
        !self.drained.contains(&server)
            && !self.is_departing(server)
            && !self.is_on_probation(server)
    }
}

/// Returns the change that replaces `placement` by its next version, as modified by `edit`.
pub(super) fn edit_placement(placement: &Placement, edit: impl FnOnce(&mut Placement)) -> Change {
    let mut next = Box::new(placement.clone());
    next.version += 1;
    edit(&mut next);
    Change::SetPlacement(next)
}

/// Returns the change that replaces [`Catalog::get_fatal_builds`] by `hashes`.
pub(super) fn set_fatal_builds(hashes: BTreeSet<u64>) -> Change {
    Change::SetOperation(FATAL_BUILDS_KEY, Operation::FatalBuilds(hashes))
}

/// Returns the changes that record a fork, which a store with `placement` has proved.
pub(super) fn record_fork(placement: Option<Arc<Placement>>) -> Vec<Change> {
    let branch = placement.map(Operation::ForkedBranch);
    let branch = branch.map(|operation| Change::SetOperation(FORKED_BRANCH_KEY, operation));
    branch.into_iter().chain([Change::RecordFork]).collect()
}

/// Returns the key of [`Operation::RestartDrain`]. No request has this id.
pub(super) fn get_restart_drain_key(server: NodeId) -> RequestKey {
    (server, u64::MAX)
}

fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, max_length: usize) {
    if queue.len() == max_length {
        queue.pop_front();
    }
    queue.push_back(value);
}
