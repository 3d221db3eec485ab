//! Takes each [`Handoff`] through its steps. The balancer chooses the moves.
//!
//! An *evacuation* moves shards that must leave their server. It starts at once, beside any others,
//! and cancels the moves that only balance if it needs their memory. Those start one handoff at a time,
//! and not beside an evacuation that has just started.
//! Handoffs preload concurrently, and take their last cuts in the order in which they become ready.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, Generation, NodeId, ShardId};
use worldcut_protocol::placement::{Handoff, ShardPlacement};
use worldcut_protocol::protocol::control::{LoadFailure, ServerStatus};
use worldcut_protocol::replicas::Requirement;

use super::balancer::{Balancer, list_unevacuable_servers};
use super::catalog::{Change, edit_placement};
use super::handoff_links::{HandoffLinks, MoveStep};
use super::join_names;
use super::observations::LeaderContext;
use super::planner::shards::MemoryPlan;
use super::reserved_machine::list_evacuated_members;
use super::residency::find_resident_owner;

/// A preload that takes this many failure timeouts is cancelled, so that others can proceed.
const PRELOAD_TIMEOUTS: u32 = 150;

/// A balancing handoff brings a server about this many bytes at most, and the rest follows after
/// [`BATCH_PAUSE`]. A moving shard is in memory twice, and its source's allocator returns the pages
/// only after some seconds (`journal/decisions/restore.md`).
const MAX_BATCH_BYTES: u64 = 512 << 20;
const BATCH_PAUSE: Duration = Duration::from_secs(5);

/// Every snapshot waits while the targets load the layers after their preload. Above this many, they
/// first preload a newer snapshot, for as long as each such pass halves the backlog.
const MAX_BACKLOG_EPOCHS: u64 = 16;

/// No balancing handoff starts or takes its last cut while an evacuation is younger than this.
const EVACUATION_PRIORITY_TIME: Duration = Duration::from_secs(1);

/// Each handoff pins a snapshot on every store.
const MAX_HANDOFF_COUNT: usize = 16;

/// The target of each shard.
type Moves = BTreeMap<ShardId, NodeId>;

/// What this leader has seen of a shard's preload.
#[derive(Clone, Copy)]
struct PreloadProgress {
    start_time: Duration,
    /// The epochs that the last pass had to catch up on, unless it was the first.
    backlog: Option<u64>,
}

impl PreloadProgress {
    /// Returns whether the targets should catch up on `backlog` epochs before the last cut.
    fn needs_pass(self, backlog: u64) -> bool {
        backlog > MAX_BACKLOG_EPOCHS && self.backlog.is_none_or(|last| 2 * backlog <= last)
    }
}

#[derive(Default)]
pub(super) struct Handoffs {
    balancer: Balancer,
    pub links: HandoffLinks,
    /// The generation for which `evacuation` and `queue` were planned.
    generation: Generation,
    /// The evacuation whose links are being verified.
    evacuation: Moves,
    /// The balancing moves that have not started.
    queue: Moves,
    /// A batch has been taken from `queue`.
    is_queue_started: bool,
    /// When a balancing handoff was last in progress.
    active_time: Duration,
    preloads: BTreeMap<ShardId, PreloadProgress>,
}

impl Handoffs {
    /// Every member has reported this leader's term, and none is lost. See
    /// [`Balancer::plan_balancing`] for `splitting`.
    pub(super) fn plan_changes(
        &mut self,
        context: LeaderContext,
        splitting: &BTreeSet<NodeId>,
    ) -> Option<Vec<Change>> {
        self.follow_placement(context);
        let change = match &context.placement.handoff {
            Some(handoff @ Handoff { last_epoch: Some(last), .. }) => {
                finish_handoff(context, handoff, *last).or_else(|| self.start_evacuation(context))
            }
            _ => (self.cancel_failed_moves(context))
                .or_else(|| self.start_evacuation(context))
                .or_else(|| self.finish_preload(context))
                .or_else(|| self.start_balancing(context, splitting)),
        };
        change.map(|change| vec![change])
    }

    /// Describes why shards that must leave their servers cannot.
    pub(super) fn list_warnings(&self, context: LeaderContext) -> BTreeSet<String> {
        let mut warnings = self.links.list_warnings(context);
        if context.placement.shards.iter().any(|it| !context.catalog.is_assignable(it.server)) {
            let servers = list_unevacuable_servers(context, &[]);
            warnings.extend((!servers.is_empty()).then(|| {
                format!(
                    "not emptied because the other servers lack memory: {}",
                    join_names(servers)
                )
            }));
        }
        warnings
    }

    /// Drops the planned moves that are no longer possible, and the progress of those that have ended.
    fn follow_placement(&mut self, context: LeaderContext) {
        let LeaderContext { placement, catalog, health, .. } = context;
        let generation = std::mem::replace(&mut self.generation, placement.generation);
        for moves in [&mut self.evacuation, &mut self.queue] {
            moves.retain(|shard, target| {
                generation == placement.generation
                    && placement.members.contains_key(target)
                    && catalog.is_assignable(*target)
                    && !self.links.has_failed(context, *shard, *target)
            });
        }
        let evacuated = LazyCell::new(|| list_evacuated_members(context));
        self.evacuation.retain(|shard, _| {
            self.links.must_move(context, *shard)
                || evacuated.contains(&placement.shards[shard.to_index()].server)
        });
        if placement.list_handoffs().any(|handoff| !handoff.is_evacuation) {
            self.active_time = health.clock;
        }
        let new = PreloadProgress { start_time: health.clock, backlog: None };
        let shards = placement.list_moves().map(|(shard, _)| shard);
        self.preloads = shards.map(|it| (it, *self.preloads.get(&it).unwrap_or(&new))).collect();
    }

    fn cancel_failed_moves(&mut self, context: LeaderContext) -> Option<Change> {
        let mut moves = context.placement.list_moves();
        let reason = moves.find_map(|(shard, it)| self.find_move_failure(context, shard, it))?;
        tracing::warn!("cancelling a handoff, since {reason}");
        self.queue.clear();
        Some(edit_placement(context.placement, |next| {
            next.retain_moves(|shard, it| self.find_move_failure(context, shard, it).is_none());
        }))
    }

    /// Returns why the preload of `shard` on `target` cannot lead to a move, if it cannot.
    fn find_move_failure(
        &mut self,
        context: LeaderContext,
        shard: ShardId,
        target: NodeId,
    ) -> Option<String> {
        let LeaderContext { placement, catalog, health, rounds, .. } = context;
        // The ban of an owner would cost a rollback, so it only stops being a target.
        if let Some(status) = health.get_member_status(placement, target)
            && let Some(error) = &status.load_error
            && matches!(error, LoadFailure::IncompatibleBuild { .. })
            && rounds.is_essential(target)
        {
            self.balancer.incompatible_servers.insert(target, status.incarnation);
            Some(format!("{target} cannot take shards: {error}"))
        } else if self.links.has_failed(context, shard, target) {
            Some(format!("{target} cannot reach the stores of shard {shard}"))
        } else if !catalog.is_assignable(target) {
            Some(format!("{target} is being emptied"))
        } else {
            let duration = health.clock - self.preloads[&shard].start_time;
            (duration > health.timeout * PRELOAD_TIMEOUTS)
                .then(|| format!("{target} has not taken shard {shard} within {duration:.0?}"))
        }
    }

    fn start_evacuation(&mut self, context: LeaderContext) -> Option<Change> {
        let placement = context.placement;
        if !has_snapshot(context) || placement.list_handoffs().count() >= MAX_HANDOFF_COUNT {
            return None;
        }
        // A handoff with a last epoch can no longer change.
        let may_edit = placement.handoff.as_ref().is_none_or(|it| it.last_epoch.is_none());
        if may_edit && let Some(change) = self.separate_urgent_moves(context) {
            return Some(change);
        }
        if self.evacuation.is_empty() {
            self.evacuation = self.balancer.plan_evacuation(context, self.links.get_failed_links());
            if may_edit && let Some(change) = self.free_memory_for_evacuation(context) {
                return Some(change);
            }
        }
        if self.evacuation.is_empty() {
            return None;
        }
        self.queue.clear();
        (self.links.verify_moves(context, MoveStep::Preload, &self.evacuation))
            .then(|| start_handoff(context, std::mem::take(&mut self.evacuation), true))
    }

    /// Makes an evacuation of those balancing moves whose shards must now leave their servers, so
    /// that they wait for no other.
    fn separate_urgent_moves(&mut self, context: LeaderContext) -> Option<Change> {
        let balancing = context.placement.list_handoffs().find(|it| !it.is_evacuation)?;
        let mut targets = balancing.targets.clone();
        targets.retain(|shard, _| self.links.must_move(context, *shard));
        if targets.is_empty() {
            return None;
        }
        self.queue.clear();
        Some(edit_placement(context.placement, |next| {
            next.retain_moves(|shard, _| !targets.contains_key(&shard));
            let evacuation = Handoff { targets, is_evacuation: true, ..balancing.clone() };
            next.set_handoffs(Vec::from_iter(next.list_handoffs().cloned().chain([evacuation])));
        }))
    }

    /// Cancels the balancing moves if `evacuation` could move more shards without them.
    fn free_memory_for_evacuation(&mut self, context: LeaderContext) -> Option<Change> {
        context.placement.list_handoffs().find(|it| !it.is_evacuation)?;
        let mut urgent = context.placement.clone();
        urgent
            .set_handoffs(context.placement.list_handoffs().filter(|it| it.is_evacuation).cloned());
        let context = LeaderContext { placement: &urgent, ..context };
        let moves = self.balancer.plan_evacuation(context, self.links.get_failed_links());
        (moves.len() > self.evacuation.len()).then(|| {
            tracing::info!(
                "cancelling the balancing moves, since an evacuation needs their memory"
            );
            (self.evacuation, self.queue) = Default::default();
            edit_placement(&urgent, |_| {})
        })
    }

    fn start_balancing(
        &mut self,
        context: LeaderContext,
        splitting: &BTreeSet<NodeId>,
    ) -> Option<Change> {
        let handoffs = || context.placement.list_handoffs();
        // A move would restart or postpone the shard's base for a full snapshot.
        if handoffs().any(|it| !it.is_evacuation || self.is_new(context, it))
            || handoffs().count() + 1 >= MAX_HANDOFF_COUNT
            || !self.evacuation.is_empty()
            || !has_snapshot(context)
            || context.catalog.get_rewrite_id().is_some()
        {
            return None;
        }
        if self.queue.is_empty() {
            let failed_links = self.links.get_failed_links();
            self.queue = self.balancer.plan_balancing(context, splitting, failed_links)?;
            self.is_queue_started = false;
        }
        if self.is_queue_started && context.health.clock < self.active_time + BATCH_PAUSE
            || !self.links.verify_moves(context, MoveStep::Preload, &self.queue)
        {
            return None;
        }
        let targets = self.take_batch(context);
        self.is_queue_started |= !targets.is_empty();
        (!targets.is_empty()).then(|| start_handoff(context, targets, false))
    }

    /// Takes at least one move for each target from the queue, and drops those that no longer fit.
    /// A move stays queued while its shard lacks cold rows, or any shard of either server does on the
    /// target's host, whose memory is then understated.
    fn take_batch(&mut self, context: LeaderContext) -> Moves {
        let LeaderContext { placement, health, .. } = context;
        let topology = &placement.topology;
        let list_partial_shards =
            |server| Some(&health.get_member_status(placement, server)?.residency.partial_shards);
        let get_host = |server| Some(&topology.machines.get(&topology.get_machine(server)?)?.host);
        let get_source = |shard: ShardId| placement.shards[shard.to_index()].server;
        let mut shard_counts = BTreeMap::<NodeId, usize>::new();
        placement.shards.iter().for_each(|it| *shard_counts.entry(it.server).or_default() += 1);
        // An evacuation may clear the queue before the next batch, so the fullest sources go first.
        let mut batch = Vec::from_iter(self.queue.iter().map(|(shard, target)| (*shard, *target)));
        batch.sort_by_cached_key(|(shard, _)| Reverse(shard_counts[&get_source(*shard)]));
        let mut bytes_by_target = BTreeMap::<NodeId, u64>::new();
        batch.retain(|(shard, target)| {
            let source = get_source(*shard);
            let is_source_ready = list_partial_shards(source).is_some_and(|it| {
                it.is_empty() || !it.contains(shard) && get_host(source) != get_host(*target)
            });
            if !is_source_ready || !list_partial_shards(*target).is_some_and(|it| it.is_empty()) {
                return false;
            }
            let is_first = !bytes_by_target.contains_key(target);
            let byte_count = bytes_by_target.entry(*target).or_default();
            *byte_count = byte_count.saturating_add(health.shard_sizes.get_memory_bytes(*shard));
            is_first || *byte_count <= MAX_BATCH_BYTES
        });
        let batch = batch.into_iter().filter_map(|(shard, _)| self.queue.remove_entry(&shard));
        let mut memory = MemoryPlan::with_handoffs(placement, health);
        batch.filter(|(shard, it)| memory.place_shard(*shard, [((), *it)]).is_some()).collect()
    }

    /// Advances the oldest handoff whose targets have preloaded, or whose snapshot is unavailable.
    /// Evacuations go first, and those that are ready together share one last cut.
    fn finish_preload(&mut self, context: LeaderContext) -> Option<Change> {
        let LeaderContext { placement, catalog, rounds, .. } = context;
        placement.handoff.as_ref()?;
        let mut handoffs = Vec::from_iter(placement.list_handoffs().cloned());
        let unavailable = context.get_replicas().list_unavailable_snapshots();
        let is_lost =
            |it: &Handoff| it.preload < catalog.newest.id && unavailable.contains(&it.preload);
        if let Some(index) = handoffs.iter().position(is_lost) {
            let preload = handoffs.remove(index).preload;
            tracing::warn!("cancelling a handoff, since no store can supply snapshot {preload}");
            return Some(edit_placement(placement, |next| next.set_handoffs(handoffs)));
        }
        // A last cut takes about two rounds, for which an evacuation that has just started would wait.
        let is_evacuation_near =
            handoffs.iter().any(|it| it.is_evacuation && self.is_new(context, it));
        let is_ready =
            |it: &Handoff| (it.is_evacuation || !is_evacuation_near) && is_preloaded(context, it);
        let preloaded = (0..handoffs.len()).filter(|it| is_ready(&handoffs[*it]));
        let index = preloaded.min_by_key(|index| !handoffs[*index].is_evacuation)?;
        if !can_stop_shards(context) {
            return None;
        }
        let needs_pass =
            |it: &Handoff| self.get_progress(it).needs_pass(catalog.newest.id - it.preload);
        if needs_pass(&handoffs[index]) {
            let handoff = &mut handoffs[index];
            let progress = self.preloads.get_mut(handoff.targets.keys().next()?)?;
            progress.backlog = Some(catalog.newest.id - handoff.preload);
            handoff.preload = catalog.newest.id;
        } else {
            let mut first = handoffs.remove(index);
            for other in
                handoffs.extract_if(.., |it| it.is_evacuation && is_ready(it) && !needs_pass(it))
            {
                first.targets.extend(other.targets);
                first.preload = first.preload.max(other.preload);
            }
            if !self.links.verify_moves(context, MoveStep::LastCut, &first.targets) {
                return None;
            }
            handoffs.insert(0, Handoff { last_epoch: Some(rounds.choose_last_epoch()), ..first });
        }
        Some(edit_placement(placement, |next| next.set_handoffs(handoffs)))
    }

    fn is_new(&self, context: LeaderContext, handoff: &Handoff) -> bool {
        context.health.clock < self.get_progress(handoff).start_time + EVACUATION_PRIORITY_TIME
    }

    fn get_progress(&self, handoff: &Handoff) -> PreloadProgress {
        self.preloads[handoff.targets.keys().next().expect("a handoff has a move")]
    }
}

/// Returns whether this generation has a snapshot that targets could preload.
fn has_snapshot(context: LeaderContext) -> bool {
    context.catalog.newest.id >= context.placement.first_epoch
}

fn start_handoff(context: LeaderContext, targets: Moves, is_evacuation: bool) -> Change {
    let preload = context.catalog.newest.id;
    let servers = join_names(targets.values().collect::<BTreeSet<_>>());
    tracing::info!("preloading snapshot {preload} to move {} shards to {servers}", targets.len());
    let handoff = Handoff { targets, preload, last_epoch: None, is_evacuation };
    let handoffs = context.placement.list_handoffs().cloned().chain([handoff]);
    edit_placement(context.placement, |next| next.set_handoffs(handoffs))
}

/// Each source must have all of its shard too, since it supplies the target if the stores cannot. Every
/// snapshot waits for a slow source, so a group without a missing replica is enough for that one.
fn is_preloaded(context: LeaderContext, handoff: &Handoff) -> bool {
    let LeaderContext { placement, health, .. } = context;
    handoff.targets.iter().all(|(shard, target)| {
        let has_preload = health.get_member_status(placement, *target).is_some_and(|status| {
            status.placement_version == placement.version
                && (status.is_preloaded || status.preloaded_shards.contains(shard))
        });
        let ShardPlacement { server: source, group } = placement.shards[shard.to_index()];
        let can_rely_on_stores = || {
            context.catalog.is_on_probation(source)
                && context.get_replicas().count_replicas(group, Requirement::Recent)
                    >= placement.groups[group as usize].stores.len()
        };
        has_preload && (find_resident_owner(context, *shard).is_some() || can_rely_on_stores())
    })
}

/// The moved shards stop from the last epoch until its snapshot completes, and the loss of a target
/// then needs a rollback. So every group must be writable and every member responsive, except those
/// that are known to be slow, and those that have been emptied and may be shutting down.
fn can_stop_shards(context: LeaderContext) -> bool {
    let LeaderContext { placement, catalog, health, rounds, .. } = context;
    rounds.is_cut_known
        && (0..placement.groups.len())
            .all(|index| context.get_replicas().has_write_quorum(index as u32))
        && placement.members.keys().all(|&server| {
            health.is_responsive(server)
                || catalog.is_on_probation(server)
                || !catalog.is_assignable(server) && !rounds.is_essential(server)
        })
}

fn finish_handoff(context: LeaderContext, handoff: &Handoff, last_epoch: Epoch) -> Option<Change> {
    let is_finished = context.catalog.newest.id >= last_epoch
        && check_targets(context, handoff, |status| status.epoch > last_epoch && status.is_loaded);
    is_finished.then(|| {
        tracing::info!("moved {} shards after epoch {last_epoch}", handoff.targets.len());
        edit_placement(context.placement, |next| {
            for (shard, target) in &handoff.targets {
                next.shards[shard.to_index()].server = *target;
            }
            next.retain_moves(|shard, _| !handoff.targets.contains_key(&shard));
        })
    })
}

fn check_targets(
    context: LeaderContext,
    handoff: &Handoff,
    check: impl Fn(&ServerStatus) -> bool,
) -> bool {
    let mut targets = handoff.targets.values();
    targets.all(|target| {
        context.health.get_member_status(context.placement, *target).is_some_and(&check)
    })
}
