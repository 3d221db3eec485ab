//! The replicated state machine: everything that must survive a change of leader.
//!
//! The leader has one proposal outstanding at a time, so each one applies to exactly the catalog
//! from which it was computed. Changes are therefore plain assignments, with no conflict to detect.
//!
//! Every type in a [`Catalog`] or a [`Change`] is stored by its names. [`worldcut_protocol::codec::tagged`]
//! lists the compatible changes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{Epoch, Generation, Incarnation, NodeId, ObjectId, Tick};
use worldcut_protocol::lineage::SnapshotRef;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{Conflict, RollbackInfo, SnapshotInfo};
use worldcut_protocol::protocol::bans::{BanList, Sanction};
use worldcut_protocol::topology::{Hosts, MachineIndex, Topology};

use super::builds::TypeLock;
use super::kept_owners::{KeptOwners, list_owners};
use super::probation_record::Probation;
use super::result_expiry::{remove_expired_results, remove_unretained_result};

/// About five seconds at the default interval, in which a tool can still name a snapshot.
const MAX_RECENT_SNAPSHOTS: usize = 320;
const MAX_ROLLBACKS: usize = 128;
const MAX_COMPLETIONS: usize = 1024;

/// [`Catalog::id_count`] rises in steps of this size, so that few completions have to change it.
const ID_COUNT_STEP: u64 = 1 << 24;

pub(super) const SUPERSEDED_RESTORE: &str =
    "another restore or a recovery has superseded this restore before it finished";

/// The tool that sent an admin request, and the request's id.
pub(super) type RequestKey = (NodeId, u64);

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
    /// A drain or an undrain has changed the catalog, and must not do so again.
    Applied,
    Created(SnapshotInfo),
    Done,
    Failed(String),
    Conflict(Conflict),
    /// A change of the topology that removes these machines and nodes.
    Removal(Arc<Topology>),
    /// A restore has waited this long for a snapshot of the world that it replaces.
    Saving {
        elapsed_ms: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct OperationRecord {
    pub key: RequestKey,
    pub operation: Operation,
    /// The value of [`Catalog::next_operation_sequence`] when `operation` was set.
    pub sequence: u64,
}

/// The epochs of one generation that no rollback has abandoned.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Completion {
    pub first_epoch: Epoch,
    pub last: SnapshotRef,
}

impl Completion {
    /// Returns `None` if snapshot `last` precedes the generation of `placement`.
    pub(super) fn new(placement: &Placement, last: Epoch) -> Option<Self> {
        let (first_epoch, last) = (placement.first_epoch, placement.lineage.locate(last));
        (first_epoch <= last.epoch).then_some(Self { first_epoch, last })
    }
}

/// A machine that has announced its stop, and has not returned. See [`super::planned_stops`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PlannedStop {
    /// Its processes at the announcement. Any other one proves that the machine has returned.
    pub incarnations: BTreeMap<NodeId, Incarnation>,
    /// The machine may stop its nodes.
    pub is_released: bool,
    /// If it was released because the whole world stops, a snapshot with every accepted action.
    pub final_snapshot: Option<Epoch>,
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
    /// Adds nodes to the placement, and leaves [`Catalog::needs_reconstruction`] set.
    ExtendTopology(Arc<Topology>),
    /// Sets [`Catalog::needs_reconstruction`] without an operator.
    StartReconstruction,
    SetFatalBuilds(BTreeSet<u64>),
    SetForkedBranch(Arc<Placement>),
    SetIdleTick(Tick),
    /// Drains a server, and adds it to [`Catalog::restart_drains`].
    DrainForRestart(NodeId),
    SetPlannedStop(MachineIndex, Option<PlannedStop>),
    /// Only in the logs of earlier releases, in which at most one machine had a lease.
    SetRestartLease(Option<MachineIndex>),
    SetRestartLeases(BTreeSet<MachineIndex>),
    /// See [`Catalog::with_checkpoint`].
    AdoptCheckpoint(Box<Catalog>),
    /// Sets [`Catalog::type_hash`].
    SetTypeHash(Option<u64>),
    SetTypeLock(TypeLock),
    /// Sets [`Catalog::replaced_programs`].
    SetReplacedPrograms(BTreeSet<u64>),
    /// Adds the standbys of a patch to [`Catalog::removals`], in place of their earlier entries.
    RecordRemoval(Arc<Topology>),
    /// See [`BanList::apply_sanction`].
    ApplySanction {
        actor: ObjectId,
        sanction: Sanction,
        version: u64,
    },
    SetBans(Arc<BanList>),
    /// See [`super::result_expiry`].
    ExpireResults {
        end_sequence: u64,
    },
    /// Sets [`Catalog::shard_memory_mib`].
    SetShardMemory(Vec<u32>),
    /// Sets [`Probation::recovery_unix_time_ms`].
    SetRecoveryTime(NodeId, Option<u64>),
    /// Extends [`Catalog::known_programs`].
    AddKnownPrograms(BTreeSet<u64>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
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
    /// Those of the generations that have ended, oldest first.
    pub completions: VecDeque<Completion>,
    pub fault: Option<Fault>,
    pub kept: BTreeMap<Epoch, KeptSnapshot>,
    /// Each shard's server, in the snapshots from the key up to the next key.
    pub(super) owners: BTreeMap<Epoch, Vec<NodeId>>,
    /// What a checkpoint has instead of `owners`. It is empty in the managers' catalog.
    #[serde(skip_serializing_if = "KeptOwners::is_empty")]
    pub kept_owners: KeptOwners,
    /// Servers, and the gateway of each drained machine that has no server.
    pub drained: BTreeSet<NodeId>,
    /// Those of `drained` that are drained only for a restart.
    pub restart_drains: BTreeSet<NodeId>,
    /// The machines that `machine restart` may restart.
    #[serde(alias = "restart_lease", deserialize_with = "deserialize_leases")]
    pub restart_leases: BTreeSet<MachineIndex>,
    pub planned_stops: BTreeMap<MachineIndex, PlannedStop>,
    /// The topology that replaces the placement's once the nodes that it omits are empty.
    pub target_topology: Option<Arc<Topology>>,
    /// The machines and nodes of every removal, so that their names are never used again.
    pub removals: Vec<Arc<Topology>>,
    /// In order of [`OperationRecord::sequence`].
    pub(super) operations: VecDeque<OperationRecord>,
    pub next_operation_sequence: u64,
    /// `operations` may lack a result whose sequence number is below this.
    pub first_known_sequence: u64,
    pub last_rewrite_id: u64,
    /// Counts the changes for which [`Catalog::needs_checkpoint`] holds.
    pub checkpoint_revision: u64,
    /// `manager recover` has forced this catalog, which may lack the lost managers' last entries.
    /// The next placement starts a generation that accounts for them.
    pub needs_reconstruction: bool,
    /// The catalog `needs_reconstruction` because of a fork, so an operator must choose a branch.
    pub is_forked: bool,
    /// While `is_forked`, the placement of the store that proved the fork.
    pub forked_branch: Option<Arc<Placement>>,
    /// Snapshot `newest` lacks no change up to this tick. Each new `newest` resets it to 0.
    pub idle_tick: Tick,
    /// The program hashes under which the automatically quarantined handlers were fatal.
    pub fatal_builds: BTreeSet<u64>,
    /// A bound on the id counter of every shard in every complete snapshot.
    pub id_count: u64,
    /// A backup has every action that was durable at this time.
    pub backup_unix_time_ms: Option<u64>,
    pub probations: BTreeMap<NodeId, Probation>,
    /// The type hash of the build that last ran the world. See [`super::builds`].
    pub type_hash: Option<u64>,
    pub type_lock: TypeLock,
    /// The program hashes and executable hashes of the builds that live patches have replaced.
    pub replaced_programs: BTreeSet<u64>,
    /// The same hashes of every build that a server has reported to any leader.
    pub known_programs: BTreeSet<u64>,
    pub bans: Arc<BanList>,
    /// About the memory that each shard needs. It is empty while all of them are small.
    pub shard_memory_mib: Vec<u32>,
}

/// Also reads the optional machine that earlier releases stored.
fn deserialize_leases<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeSet<MachineIndex>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Leases {
        Set(BTreeSet<MachineIndex>),
        Single(Option<MachineIndex>),
    }
    Ok(match Leases::deserialize(deserializer)? {
        Leases::Set(machines) => machines,
        Leases::Single(machine) => BTreeSet::from_iter(machine),
    })
}

impl Catalog {
    /// Applies one log entry.
    pub(super) fn apply_changes(&mut self, changes: Vec<Change>) {
        let version = self.get_placement_version();
        for change in changes {
            self.checkpoint_revision += u64::from(self.needs_checkpoint(&change));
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
                self.record_owners(info.id);
                self.set_newest(info);
            }
            Change::SetBase(info) => {
                // The placement is already that of the next generation.
                if self.owners.is_empty() {
                    self.record_owners(info.id);
                }
                self.set_newest(info);
            }
            Change::AdoptCheckpoint(checkpoint) => {
                *self = std::mem::take(self).with_checkpoint(*checkpoint);
                for (id, owners) in std::mem::take(&mut self.kept_owners).list_snapshots() {
                    self.set_owners(id, owners);
                }
            }
            Change::SetPlacement(placement) => {
                if let Some(old) =
                    self.placement.as_ref().filter(|it| it.generation != placement.generation)
                    && let Some(completion) = Completion::new(old, self.highest_epoch)
                {
                    push_bounded(&mut self.completions, completion, MAX_COMPLETIONS);
                }
                self.placement = Some(Arc::from(placement));
                (self.needs_reconstruction, self.is_forked) = (false, false);
                self.forked_branch = None;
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
                self.restart_drains.remove(&server);
            }
            Change::SetDrained { server, is_drained: false } => {
                self.drained.remove(&server);
                self.restart_drains.remove(&server);
                self.probations.entry(server).and_modify(Probation::cancel);
            }
            Change::DrainForRestart(server) => {
                self.drained.insert(server);
                self.restart_drains.insert(server);
            }
            Change::SetPlannedStop(machine, Some(stop)) => {
                _ = self.planned_stops.insert(machine, stop)
            }
            Change::SetPlannedStop(machine, None) => _ = self.planned_stops.remove(&machine),
            Change::SetRestartLease(machine) => self.restart_leases = BTreeSet::from_iter(machine),
            Change::SetRestartLeases(machines) => self.restart_leases = machines,
            Change::SetTypeLock(lock) => self.type_lock = lock,
            Change::SetFatalBuilds(hashes) => self.fatal_builds = hashes,
            Change::SetForkedBranch(placement) => self.forked_branch = Some(placement),
            Change::ApplySanction { actor, sanction, version } => {
                Arc::make_mut(&mut self.bans).apply_sanction(actor, sanction, version)
            }
            Change::SetShardMemory(sizes) => self.shard_memory_mib = sizes,
            Change::SetBans(bans) => self.bans = bans,
            Change::SetReplacedPrograms(hashes) => self.replaced_programs = hashes,
            Change::AddKnownPrograms(hashes) => self.known_programs.extend(hashes),
            Change::SetTypeHash(hash) => self.type_hash = hash,
            Change::RecordRemoval(removed) => {
                for earlier in &mut self.removals {
                    Arc::make_mut(earlier).nodes.retain(|it, _| !removed.nodes.contains_key(it));
                }
                self.removals.retain(|earlier| !earlier.nodes.is_empty());
                self.removals.push(removed);
            }
            Change::SetIdleTick(tick) => self.idle_tick = tick,
            Change::ExpireResults { end_sequence } => remove_expired_results(self, end_sequence),
            Change::SetProbation(server, probation) => {
                _ = self.probations.insert(server, probation)
            }
            Change::SetRecoveryTime(server, time_ms) => {
                self.probations.entry(server).and_modify(|it| it.recovery_unix_time_ms = time_ms);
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
            Change::StartReconstruction => self.needs_reconstruction = true,
            Change::RecordFork => (self.needs_reconstruction, self.is_forked) = (true, true),
        }
    }

    fn record_owners(&mut self, id: Epoch) {
        if let Some(placement) = self.placement.as_ref().filter(|_| id > self.highest_epoch) {
            self.set_owners(id, list_owners(placement, id));
        }
    }

    fn set_owners(&mut self, id: Epoch, owners: Vec<NodeId>) {
        if self.owners.range(..=id).next_back().is_none_or(|(_, current)| *current != owners) {
            self.owners.insert(id, owners);
        }
    }

    fn set_newest(&mut self, info: SnapshotInfo) {
        self.idle_tick = 0;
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
        remove_unretained_result(&mut self.operations);
        if let Operation::Removal(removed) = &operation {
            self.removals.push(removed.clone());
        }
        self.operations.retain(|record| record.key != key);
        let sequence = self.next_operation_sequence;
        self.operations.push_back(OperationRecord { key, operation, sequence });
        self.next_operation_sequence += 1;
        self.last_rewrite_id = self.get_rewrite_id().unwrap_or(self.last_rewrite_id);
    }

    fn list_pinned(&self) -> BTreeSet<Epoch> {
        let handoffs = self.placement.iter().flat_map(|placement| placement.list_handoffs());
        let restored = Some(self.newest.id).filter(|id| *id < self.highest_epoch);
        let patch = self.placement.as_ref().and_then(|placement| placement.patch.as_ref());
        let checked = patch.and_then(|patch| patch.checked_snapshot);
        let preloads = handoffs.map(|handoff| handoff.preload).chain(patch.map(|it| it.preload));
        self.kept.keys().copied().chain(preloads).chain(checked).chain(restored).collect()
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

    /// Returns the change that makes `id_count` cover a snapshot's `max_id_count`, if it does not.
    pub(super) fn plan_id_count(&self, max_id_count: u64) -> Option<Change> {
        let is_exceeded = max_id_count > self.id_count;
        is_exceeded.then(|| Change::SetIdCount(max_id_count.next_multiple_of(ID_COUNT_STEP)))
    }

    pub(super) fn get_placement_version(&self) -> u64 {
        self.placement.as_ref().map_or(0, |placement| placement.version)
    }

    pub(super) fn get_generation(&self) -> Generation {
        self.placement.as_ref().map_or(0, |placement| placement.generation)
    }

    /// Lists `completions`, and that of the current generation.
    pub(super) fn list_completions(&self) -> impl Iterator<Item = Completion> {
        let current =
            self.placement.as_ref().and_then(|it| Completion::new(it, self.highest_epoch));
        self.completions.iter().copied().chain(current)
    }

    /// Returns a kept snapshot or the newest one.
    pub(super) fn find_snapshot(&self, id: Epoch) -> Option<&SnapshotInfo> {
        let kept = self.kept.get(&id).map(|kept| &kept.info);
        kept.or(Some(&self.newest).filter(|newest| newest.id == id && id != 0))
    }

    /// Returns each shard's server in a kept or recent snapshot.
    pub(super) fn get_owners(&self, id: Epoch) -> &[NodeId] {
        // A snapshot that `manager recover` found can be older than every entry.
        let entry = self.owners.range(..=id).next_back().or(self.owners.first_key_value());
        entry.map_or(&[], |(_, owners)| owners)
    }

    pub(super) fn find_operation(&self, key: RequestKey) -> Option<&Operation> {
        self.operations.iter().find(|record| record.key == key).map(|record| &record.operation)
    }

    /// Returns the machines and nodes that were removed before `current`, at their last addresses.
    pub(super) fn collect_removed(&self, current: &Topology) -> Topology {
        let empty =
            Topology { machines: BTreeMap::new(), nodes: BTreeMap::new(), map: current.map };
        self.removals.iter().fold(empty, |all, removed| all.union(removed)).difference(current)
    }

    /// Returns the pending orders, oldest first.
    pub(super) fn list_snapshot_requests(
        &self,
    ) -> impl Iterator<Item = (RequestKey, &SnapshotRequest)> {
        self.operations.iter().filter_map(|record| match &record.operation {
            Operation::Pending(order) => Some((record.key, order)),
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
        self.is_in_service(server) && !self.is_on_probation(server)
    }

    /// Returns whether `server` should have shards, unless it is on probation.
    pub(super) fn is_in_service(&self, server: NodeId) -> bool {
        !self.drained.contains(&server)
            && !self.is_departing(server)
            && !self.is_stopping(server)
            && !self.placement.as_ref().is_some_and(|placement| placement.is_standby(server))
    }

    /// Lists the machines that an operator has drained with all their servers, other than for a restart.
    pub(super) fn list_drained_machines(&self) -> BTreeSet<MachineIndex> {
        let Some(placement) = self.placement.as_ref().filter(|_| !self.drained.is_empty()) else {
            return BTreeSet::new();
        };
        let topology = &placement.topology;
        let drained = &self.drained - &self.restart_drains;
        let nodes = drained.iter().filter(|node| !placement.is_standby(**node));
        let mut machines = BTreeSet::from_iter(nodes.filter_map(|it| topology.get_machine(*it)));
        let others = placement.list_active_servers().filter(|server| !drained.contains(server));
        others.filter_map(|it| topology.get_machine(it)).for_each(|it| _ = machines.remove(&it));
        machines
    }

    /// Returns whether the machine of `node` has a [`PlannedStop`].
    pub(super) fn is_stopping(&self, node: NodeId) -> bool {
        let placement = self.placement.as_ref().filter(|_| !self.planned_stops.is_empty());
        let machine = placement.and_then(|placement| placement.topology.get_machine(node));
        machine.is_some_and(|machine| self.planned_stops.contains_key(&machine))
    }
}

/// Returns the change that replaces `placement` by its next version, as modified by `edit`.
pub(super) fn edit_placement(placement: &Placement, edit: impl FnOnce(&mut Placement)) -> Change {
    let mut next = Box::new(placement.clone());
    next.version += 1;
    edit(&mut next);
    Change::SetPlacement(next)
}

/// Returns the changes that record a fork, which a store with `placement` has proved.
pub(super) fn record_fork(placement: Option<Arc<Placement>>) -> Vec<Change> {
    placement.map(Change::SetForkedBranch).into_iter().chain([Change::RecordFork]).collect()
}

fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, max_length: usize) {
    while queue.len() >= max_length {
        queue.pop_front();
    }
    queue.push_back(value);
}
