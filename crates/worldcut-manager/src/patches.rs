//! Takes a [`Patch`] through its stages. [`super::admin`] begins, activates and aborts it.
//!
//! ```text
//! Preparing ─▶ Pausing ─▶ Checking ─▶ Starting ─▶ Retiring
//!     ▲──────────┴───────────┴───────────┘
//! ```
//!
//! The stage is in the placement, so a new leader, a cold start and a catalog reconstruction all
//! continue it. Only the entries into and out of `Starting` change the build, each for all shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::lineage::SnapshotRef;
use worldcut_protocol::patch::{PATCH_ACTIVATED, Patch, PatchStage, StandbyState};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::control::LoadFailure;
use worldcut_protocol::topology::Topology;

use super::builds::replace_programs;
use super::catalog::{Catalog, Change, KeptSnapshot, RetentionReason, edit_placement};
use super::failover::{Targets, assign_lost_shards};
use super::generations::{MemberPlan, advance_generation, start_generation};
use super::observations::LeaderContext;
use super::residency::has_retained_copies;

/// The shortest time between two changes of [`Patch::preload`]. Each is a new placement for every node.
const FOLLOW_PERIOD: Duration = Duration::from_secs(5);

// These are multiples of the failure timeout.
/// The longest that the old build stays paused under one leader.
const PAUSE_TIMEOUTS: u32 = 2;
/// The time that the new build has for its first snapshot.
const START_TIMEOUTS: u32 = 5;
/// The time that standbys have to exit, once they retain no shard.
const RETIREMENT_TIMEOUTS: u32 = 2;

#[derive(Default)]
pub(super) struct Patches {
    /// The stage at the last call of [`Self::follow_stage`].
    stage: Option<PatchStage>,
    /// When this leader first saw that stage, or a pause. `Checking` continues the time of `Pausing`.
    start_time: Duration,
    /// When `preload` last changed.
    follow_time: Duration,
    /// The shards that some standby has checked at a preload, even if they have moved since.
    checked_shards: Option<(SnapshotRef, BTreeSet<ShardId>)>,
    /// While `Pausing`, the first epoch that is cut after every owner has paused.
    pub final_epoch: Option<Epoch>,
}

impl Patches {
    /// Must see every committed stage.
    pub(super) fn follow_stage(&mut self, context: LeaderContext) {
        let LeaderContext { placement, health, rounds, .. } = context;
        let stage = placement.get_patch_stage();
        let previous = std::mem::replace(&mut self.stage, stage);
        if let Some(stage) = stage.filter(|_| previous != stage) {
            tracing::info!("the patch is in stage {stage:?}");
        }
        if previous != stage && stage != Some(PatchStage::Checking) || previous.is_none() {
            self.start_time = health.clock;
        }
        self.checked_shards.take_if(|_| stage != Some(PatchStage::Preparing));
        self.final_epoch.take_if(|_| stage != Some(PatchStage::Pausing));
        let has_paused = |owner: &NodeId| {
            let status = health.get_member_status(placement, *owner);
            status.is_some_and(|status| status.placement_version == placement.version)
        };
        if stage == Some(PatchStage::Pausing)
            && self.final_epoch.is_none()
            && rounds.is_cut_known
            && rounds.get_owners(Epoch::MAX).iter().all(has_paused)
        {
            self.final_epoch = Some(rounds.cut + 1);
        }
    }

    /// Returns the change that accompanies the completion of snapshot `epoch`, if it is the final one.
    pub(super) fn plan_check(&self, placement: &Placement, epoch: Epoch) -> Option<Change> {
        self.final_epoch.filter(|final_epoch| epoch >= *final_epoch)?;
        Some(edit_patch(placement, |it| (it.stage, it.preload) = (PatchStage::Checking, epoch)))
    }

    /// Ends a pause, on the new build or on the old one. No member is lost.
    pub(super) fn plan_activation(&self, context: LeaderContext) -> Option<Vec<Change>> {
        let LeaderContext { catalog, placement, health, rounds, .. } = context;
        let patch = placement.patch.as_ref().filter(|_| placement.is_paused())?;
        let mut is_ready = patch.stage == PatchStage::Checking;
        for (server, standby, state) in list_standby_states(context) {
            match state {
                StandbyState::Refused(cause) => return Some(resume_world(placement, cause)),
                _ if !rounds.is_essential(server) => {}
                StandbyState::Ready => {}
                StandbyState::Loading { .. } | StandbyState::Following => is_ready = false,
                StandbyState::Down if !health.is_lost(standby) => is_ready = false,
                StandbyState::Down | StandbyState::OtherBuild => {
                    return Some(resume_world(placement, format!("{standby} has stopped")));
                }
            }
        }
        let max_pause = health.timeout * PAUSE_TIMEOUTS;
        if !is_ready || !rounds.is_fenced() || catalog.newest.id != patch.preload {
            let cause = || format!("the final snapshot was not checked within {max_pause:?}");
            return (health.clock > self.start_time + max_pause)
                .then(|| resume_world(placement, cause()));
        }
        let stage = PatchStage::Starting { old_type_hash: catalog.type_hash };
        let (mut next, mut changes) = swap_servers(context, stage)?;
        next.lossless_generation = next.generation;
        let mut info = catalog.find_snapshot(patch.preload)?.clone();
        info.name.get_or_insert_with(|| format!("before-patch-{}", next.generation));
        changes.push(Change::Keep(KeptSnapshot { info, retention: RetentionReason::Manual }));
        changes.extend(start_swapped_generation(context, next, PATCH_ACTIVATED.into()));
        Some(changes)
    }

    /// Returns the world to the old build, if the new one has completed no snapshot in time.
    pub(super) fn plan_reversal(&mut self, context: LeaderContext) -> Option<Vec<Change>> {
        let LeaderContext { catalog, placement, health, rounds, .. } = context;
        let patch = placement.patch.as_ref().filter(|patch| is_starting(patch))?;
        // Until then, the stores may have a durable snapshot of the new build that the catalog lacks.
        if !rounds.is_cut_known {
            self.start_time = health.clock;
        }
        let timeout = health.timeout * START_TIMEOUTS;
        if catalog.newest.id > patch.preload || health.clock <= self.start_time + timeout {
            return None;
        }
        // A machine that is off and has no shard is of no use to either build.
        let mut states = list_standby_states(context);
        states.retain(|(server, _, it)| *it != StandbyState::Down || rounds.is_essential(*server));
        if 2 * states.iter().filter(|(.., it)| *it == StandbyState::Ready).count() <= states.len() {
            return None;
        }
        let (mut next, mut changes) = swap_servers(context, PatchStage::Preparing)?;
        let mut cause = format!("the new build completed no snapshot within {timeout:?}");
        let last = catalog.rollbacks.back().filter(|last| last.cause != PATCH_ACTIVATED);
        cause.extend(last.map(|last| format!(" ({})", last.cause)));
        next.patch.iter_mut().for_each(|patch| patch.failure = Some(cause.clone()));
        changes.push(Change::SetFault(None));
        changes.extend(start_swapped_generation(context, next, cause));
        Some(changes)
    }

    /// Returns whether every shard has been checked at the preload of `patch`.
    fn record_checks(&mut self, context: LeaderContext, patch: &Patch) -> bool {
        let LeaderContext { placement, health, .. } = context;
        let preload = placement.lineage.locate(patch.preload);
        self.checked_shards.take_if(|(snapshot, _)| *snapshot != preload);
        let (_, checked) = self.checked_shards.get_or_insert((preload, BTreeSet::new()));
        for (server, standby) in placement.list_standbys() {
            let status = health.servers.get(&standby).map(|record| &record.status).filter(|it| {
                (it.generation, it.placement_version) == (placement.generation, placement.version)
                    && it.program_hash == Some(patch.program_hash)
            });
            let shards = status.into_iter().flat_map(|status| &status.preloaded_shards);
            checked.extend(shards.filter(|it| placement.shards[it.to_index()].server == server));
        }
        checked.len() == placement.shards.len()
    }

    /// Plans the steps for which no player waits.
    pub(super) fn plan_maintenance(&mut self, context: LeaderContext) -> Option<Vec<Change>> {
        let LeaderContext { catalog, placement, health, .. } = context;
        let patch = placement.patch.as_ref()?;
        // `machine remove` takes both servers of a pair.
        let is_present = |server: &NodeId| placement.topology.nodes.contains_key(server);
        if !patch.standbys.values().all(is_present) {
            let pairs = placement.list_standbys().filter(|(_, standby)| is_present(standby));
            return Some(vec![edit_patch(placement, |it| it.standbys = pairs.collect())]);
        }
        // An old server supplies the cold rows that the stores lose before its successor has them.
        if patch.stage == PatchStage::Retiring
            && patch.standbys.values().any(|it| has_retained_copies(context, *it))
        {
            self.start_time = health.clock;
        }
        let is_checked = patch.stage == PatchStage::Preparing && self.record_checks(context, patch);
        let has_newer_snapshot = catalog.newest.id > patch.preload;
        match patch.stage {
            PatchStage::Preparing
                if has_newer_snapshot && health.clock >= self.follow_time + FOLLOW_PERIOD =>
            {
                // A new `preload` restarts every unfinished or refused load. That costs little if the
                // shard was checked before it moved, and frequent moves would otherwise hold it for good.
                let is_unfinished = |state: &StandbyState| {
                    state.is_loading() || matches!(state, StandbyState::Refused(_))
                };
                if !is_checked
                    && list_standby_states(context).iter().any(|(.., state)| is_unfinished(state))
                    && !has_lost_snapshot(context, patch)
                {
                    return None;
                }
                self.follow_time = health.clock;
                Some(vec![advance_preload(context, is_checked)])
            }
            PatchStage::Starting { .. } if has_newer_snapshot => {
                tracing::info!("the patch is active, since snapshot {}", catalog.newest.id);
                Some(vec![edit_patch(placement, |patch| patch.stage = PatchStage::Retiring)])
            }
            PatchStage::Retiring
                if patch.standbys.values().all(|standby| health.is_lost(*standby))
                    || health.clock > self.start_time + health.timeout * RETIREMENT_TIMEOUTS =>
            {
                Some(remove_standbys(context))
            }
            _ => None,
        }
    }
}

pub(super) fn is_starting(patch: &Patch) -> bool {
    matches!(patch.stage, PatchStage::Starting { .. })
}

pub(super) fn edit_patch(placement: &Placement, edit: impl FnOnce(&mut Patch)) -> Change {
    edit_placement(placement, |next| edit(next.patch.as_mut().expect("a patch is in progress")))
}

/// `is_checked` says that every shard has been checked at the present preload.
pub(super) fn advance_preload(context: LeaderContext, is_checked: bool) -> Change {
    let placement = context.placement;
    let unavailable = context.get_replicas().list_unavailable_snapshots();
    edit_patch(placement, |patch| {
        let checked = if is_checked { Some(patch.preload) } else { patch.checked_snapshot };
        patch.checked_snapshot = checked.filter(|id| !unavailable.contains(id));
        patch.preload = context.catalog.newest.id;
    })
}

/// Returns whether the stores have lost a snapshot that a standby may be waiting for.
fn has_lost_snapshot(context: LeaderContext, patch: &Patch) -> bool {
    let unavailable = context.get_replicas().list_unavailable_snapshots();
    patch.checked_snapshot.iter().chain([&patch.preload]).any(|id| unavailable.contains(id))
}

/// Returns whether a waiting activation goes before probations and moves, after each of which a standby
/// would have to load a further shard. The new servers make up for them. It does not if it also waits
/// for something else, or if shards must leave a server that is out of service.
pub(super) fn may_suspend_moves(context: LeaderContext) -> bool {
    let LeaderContext { catalog, placement, rounds, .. } = context;
    let mut owners = placement.members.keys().filter(|server| rounds.is_essential(**server));
    placement.get_patch_stage() == Some(PatchStage::Preparing)
        && placement.handoff.as_ref().is_none_or(|handoff| handoff.last_epoch.is_none())
        && catalog.get_rewrite_id().is_none()
        && catalog.target_topology.is_none()
        && owners.all(|server| catalog.is_in_service(*server))
}

pub(super) fn cancel_moves(placement: &Placement) -> Option<Vec<Change>> {
    placement.handoff.as_ref()?;
    tracing::info!("cancelling the moves of shards, since a patch is to be activated");
    Some(vec![edit_placement(placement, |next| next.set_handoffs([]))])
}

/// Adapts the patch of `next`, which starts a generation for `cause`. That ends any pause.
pub(super) fn follow_generation(next: &mut Placement, cause: &str) {
    let (is_paused, base) = (next.is_paused(), next.base);
    let ancestors = next.lineage.get_current().first_epoch..=base;
    let Some(patch) = next.patch.as_mut() else { return };
    if is_paused {
        patch.stage = PatchStage::Preparing;
        patch.failure = Some(format!("the world rolled back: {cause}"));
    } else if is_starting(patch) && base > patch.preload {
        patch.stage = PatchStage::Retiring;
    }
    // Any other `preload` would restart the unfinished loads, while the hosts are busiest.
    if patch.stage != PatchStage::Preparing || !ancestors.contains(&patch.preload) {
        (patch.preload, patch.checked_snapshot) = (base, None);
    }
}

/// Lists each server that has a standby, that standby, and its state.
pub(super) fn list_standby_states(context: LeaderContext) -> Vec<(NodeId, NodeId, StandbyState)> {
    let LeaderContext { placement, health, .. } = context;
    let Some(patch) = &placement.patch else { return Vec::new() };
    let mut shard_counts = BTreeMap::<NodeId, usize>::new();
    placement.shards.iter().for_each(|shard| *shard_counts.entry(shard.server).or_default() += 1);
    let find_state = |server: NodeId, standby: NodeId| {
        let Some(record) = health.servers.get(&standby).filter(|_| health.is_up(standby)) else {
            return StandbyState::Down;
        };
        let status = &record.status;
        let has_build = match patch.stage {
            PatchStage::Starting { old_type_hash } => status.type_hash == old_type_hash,
            _ => status.program_hash == Some(patch.program_hash),
        };
        if !has_build {
            return StandbyState::OtherBuild;
        }
        // An earlier status is about an earlier `preload`.
        let is_current = status.placement_version == placement.version;
        if is_current
            && let Some(error @ LoadFailure::IncompatibleBuild { .. }) = &status.load_error
        {
            return StandbyState::Refused(error.to_string());
        }
        let count_shards = |shards: &[ShardId]| {
            shards.iter().filter(|it| placement.shards[it.to_index()].server == server).count()
        };
        let current_count = count_shards(&status.preloaded_shards);
        let loaded_count = current_count + count_shards(&status.following_shards);
        let shard_count = shard_counts.get(&server).copied().unwrap_or(0);
        if is_current && current_count == shard_count {
            StandbyState::Ready
        } else if loaded_count == shard_count && status.placement_version > 0 {
            StandbyState::Following
        } else {
            StandbyState::Loading { loaded_count, shard_count }
        }
    };
    placement.list_standbys().map(|(it, standby)| (it, standby, find_state(it, standby))).collect()
}

fn resume_world(placement: &Placement, failure: String) -> Vec<Change> {
    tracing::warn!("the patch is not activated, and the old build resumes: {failure}");
    vec![edit_patch(placement, |it| {
        (it.stage, it.failure) = (PatchStage::Preparing, Some(failure))
    })]
}

/// Returns the next generation's placement, in which servers and standbys have changed roles, and the
/// changes that make the catalog follow that. Returns `None` if the standbys cannot hold the world.
fn swap_servers(context: LeaderContext, stage: PatchStage) -> Option<(Placement, Vec<Change>)> {
    let LeaderContext { catalog, placement, health, .. } = context;
    let states = list_standby_states(context).into_iter();
    // The successor of a server that is no member may be partitioned too, so it needs the probes.
    // A reversal takes every old server, since the new build may have failed on any.
    let is_reversal = stage == PatchStage::Preparing;
    let states =
        states.filter(|(server, ..)| is_reversal || placement.members.contains_key(server));
    let joining = states.filter(|(.., it)| *it == StandbyState::Ready || it.is_loading());
    let joining = BTreeSet::from_iter(joining.map(|(_, standby, _)| standby));
    let mut changes = vec![Change::SetTypeHash(health.servers[joining.first()?].status.type_hash)];
    changes.push(replace_programs(context, &joining));
    let member_plan = MemberPlan { joining: joining.clone(), ..MemberPlan::default() };
    let mut next = advance_generation(context, &member_plan);
    let patch = next.patch.as_mut()?;
    for shard in &mut next.shards {
        shard.server = patch.standbys.get(&shard.server).copied().unwrap_or(shard.server);
    }
    patch.standbys = placement.list_standbys().map(|(server, standby)| (standby, server)).collect();
    (patch.stage, patch.preload, patch.checked_snapshot) = (stage, next.base, None);
    assign_lost_shards(&mut next, &joining, &Targets::new(), &BTreeSet::new(), catalog, health)
        .ok()?;
    for (server, standby) in placement.list_standbys() {
        changes.extend(copy_drain(catalog, server, standby));
        changes.extend(transfer_probation(catalog, server, standby));
    }
    Some((next, changes))
}

/// Returns the change that makes `standby` drained as `server` is, for the same reason, unless it is so.
pub(super) fn copy_drain(catalog: &Catalog, server: NodeId, standby: NodeId) -> Option<Change> {
    let get_drain = |it| (catalog.drained.contains(it), catalog.restart_drains.contains(it));
    match get_drain(&server) {
        drain if drain == get_drain(&standby) => None,
        (_, true) => Some(Change::DrainForRestart(standby)),
        (is_drained, false) => Some(Change::SetDrained { server: standby, is_drained }),
    }
}

/// Returns the changes that give `standby` the probation of `server`, or the record of its last one.
fn transfer_probation(catalog: &Catalog, server: NodeId, standby: NodeId) -> Vec<Change> {
    let cancel = |node| {
        let mut probation = *catalog.probations.get(&node).filter(|it| !it.is_cancelled())?;
        probation.cancel();
        Some(Change::SetProbation(node, probation))
    };
    let inherited = catalog.probations.get(&server).map(|it| Change::SetProbation(standby, *it));
    inherited.or_else(|| cancel(standby)).into_iter().chain(cancel(server)).collect()
}

fn start_swapped_generation(context: LeaderContext, next: Placement, cause: String) -> Vec<Change> {
    start_generation(context.catalog, context.unix_time_ms, next, &MemberPlan::default(), cause)
}

/// Ends the patch. The standbys' names count as removed, and only a later patch uses them again.
fn remove_standbys(LeaderContext { catalog, placement, .. }: LeaderContext) -> Vec<Change> {
    let mut removed =
        Topology { machines: BTreeMap::new(), ..Topology::clone(&placement.topology) };
    removed.nodes.retain(|node, _| placement.is_standby(*node));
    let remove = |it: &Arc<Topology>| Arc::new(Topology::clone(it).difference(&removed));
    let drained = removed.nodes.keys().filter(|server| catalog.drained.contains(server));
    let mut changes =
        Vec::from_iter(drained.map(|&server| Change::SetDrained { server, is_drained: false }));
    changes.extend([
        Change::SetTargetTopology(catalog.target_topology.as_ref().map(remove)),
        edit_placement(placement, |it| (it.topology, it.patch) = (remove(&it.topology), None)),
    ]);
    changes.push(Change::RecordRemoval(Arc::new(removed)));
    changes
}
