//! Takes one [`Handoff`] at a time through its steps. The balancer chooses the moves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, Generation, NodeId, ShardId};
use worldcut_protocol::placement::Handoff;
use worldcut_protocol::protocol::admin::INCOMPATIBLE_BUILD;
use worldcut_protocol::protocol::control::ServerStatus;

use super::balancer::Balancer;
use super::catalog::{Change, edit_placement};
use super::handoff_links::HandoffLinks;
use super::join_names;
use super::observations::LeaderContext;

/// A preload that takes this many failure timeouts is cancelled, so that others can proceed.
const PRELOAD_TIMEOUTS: u32 = 150;

/// One handoff brings a server about this many bytes at most, and the rest follows after
/// [`BATCH_PAUSE`]. A moving shard is in memory twice, and its source's allocator returns the pages
/// only after some seconds (`journal/decisions/restore.md`).
const MAX_BATCH_BYTES: u64 = 512 << 20;
const BATCH_PAUSE: Duration = Duration::from_secs(5);

/// Every snapshot waits while the targets load the layers after their preload. Above this many, they
/// first preload a newer snapshot, for as long as each such pass halves the backlog.
const MAX_BACKLOG_EPOCHS: u64 = 16;

#[derive(Default)]
pub(super) struct Handoffs {
    balancer: Balancer,
    /// The planned moves that have not started, and the generation for which they were planned.
    queue: BTreeMap<ShardId, NodeId>,
    generation: Generation,
    /// A batch has been taken from `queue`.
    is_queue_started: bool,
    pub links: HandoffLinks,
    /// When a handoff was last in progress.
    active_time: Duration,
    start_time: Duration,
    /// The epochs that the last pass of the preload had to catch up on, unless it was the first.
    backlog: Option<u64>,
}

impl Handoffs {
    /// Every member has reported this leader's term, and none is lost. See
    /// [`Balancer::plan_moves`] for `splitting`.
    pub(super) fn plan_changes(
        &mut self,
        context: LeaderContext,
        splitting: &BTreeSet<NodeId>,
    ) -> Option<Vec<Change>> {
        if context.placement.handoff.is_some() {
            self.active_time = context.health.clock;
        }
        let change = match &context.placement.handoff {
            None => self.start_handoff(context, splitting),
            Some(handoff @ Handoff { last_epoch: None, .. }) => {
                self.finish_preload(context, handoff)
            }
            Some(handoff @ Handoff { last_epoch: Some(last), .. }) => {
                finish_handoff(context, handoff, *last)
            }
        };
        change.map(|change| vec![change])
    }

    fn start_handoff(
        &mut self,
        context: LeaderContext,
        splitting: &BTreeSet<NodeId>,
    ) -> Option<Change> {
        let preload = context.catalog.newest.id;
        // A full snapshot takes minutes. Only the moves off a server that must be emptied go ahead.
        let is_leaving = |server: &NodeId| {
            !context.catalog.is_assignable(*server) && context.rounds.is_essential(*server)
        };
        let is_deferred = context.catalog.get_rewrite_id().is_some()
            && !context.placement.members.keys().any(is_leaving);
        if preload < context.placement.first_epoch || is_deferred {
            return None;
        }
        let LeaderContext { placement, catalog, health, .. } = context;
        self.queue.retain(|shard, target| {
            self.generation == placement.generation
                && placement.members.contains_key(target)
                && catalog.is_assignable(*target)
                && !self.links.has_failed(context, *shard, *target)
        });
        if self.queue.is_empty() {
            let failed_links = self.links.get_failed_links();
            self.queue = self.balancer.plan_moves(context, splitting, failed_links)?;
            (self.generation, self.is_queue_started) = (placement.generation, false);
        }
        if self.is_queue_started && health.clock < self.active_time + BATCH_PAUSE
            || !self.links.verify_moves(context, &self.queue)
        {
            return None;
        }
        self.is_queue_started = true;
        let targets = self.take_batch(context);
        let servers = join_names(targets.values().collect::<BTreeSet<_>>());
        tracing::info!(
            "preloading snapshot {preload} to move {} shards to {servers}",
            targets.len()
        );
        (self.start_time, self.backlog) = (context.health.clock, None);
        let handoff = Handoff { targets, preload, last_epoch: None };
        Some(edit_placement(context.placement, |next| next.handoff = Some(handoff)))
    }

    /// Takes moves from the queue: at least one for each target.
    fn take_batch(&mut self, context: LeaderContext) -> BTreeMap<ShardId, NodeId> {
        let get_bytes = |shard: ShardId| {
            let owner =
                context.health.servers.get(&context.placement.shards[shard.to_index()].server)?;
            let mut loads = owner.load.as_ref()?.shards.iter();
            loads.find(|load| load.shard == shard).map(|load| load.live_bytes)
        };
        let mut bytes_by_target = BTreeMap::<NodeId, u64>::new();
        let batch = self.queue.extract_if(.., |shard, target| {
            let is_first = !bytes_by_target.contains_key(target);
            let byte_count = bytes_by_target.entry(*target).or_default();
            *byte_count += get_bytes(*shard).unwrap_or(0);
            is_first || *byte_count <= MAX_BATCH_BYTES
        });
        batch.collect()
    }

    fn finish_preload(&mut self, context: LeaderContext, handoff: &Handoff) -> Option<Change> {
        let LeaderContext { placement, health, rounds, .. } = context;
        // The ban of an owner would cost a rollback, so it only stops being a target.
        for target in handoff.targets.values().filter(|it| rounds.is_essential(**it)) {
            let Some(status) = health.get_member_status(placement, *target) else { continue };
            if let Some(error) = &status.load_error
                && error.starts_with(INCOMPATIBLE_BUILD)
            {
                tracing::warn!("cancelling a handoff, since {target} cannot take shards: {error}");
                self.balancer.incompatible_servers.insert(*target, status.incarnation);
                self.queue.clear();
                return Some(edit_placement(placement, |next| next.handoff = None));
            }
        }
        if handoff.targets.iter().any(|(shard, it)| self.links.has_failed(context, *shard, *it)) {
            tracing::warn!("cancelling a handoff whose targets cannot reach their stores");
            self.queue.clear();
            return Some(edit_placement(placement, |next| next.handoff = None));
        }
        if health.clock > self.start_time + health.timeout * PRELOAD_TIMEOUTS
            || !handoff.targets.values().all(|target| context.catalog.is_assignable(*target))
            || context.catalog.newest.id > handoff.preload
                && context.get_replicas().list_unavailable_snapshots().contains(&handoff.preload)
        {
            tracing::warn!(
                "cancelling a handoff whose targets have not preloaded, or are being emptied"
            );
            return Some(edit_placement(placement, |next| next.handoff = None));
        }
        // The moved shards stop from the last epoch until its snapshot completes, and the loss of a
        // target then needs a rollback. So every group must be writable and every member responsive,
        // except those that are known to be slow.
        let is_ready = rounds.is_cut_known
            && check_targets(context, handoff, |status| {
                status.is_preloaded && status.placement_version == placement.version
            })
            && (0..placement.groups.len())
                .all(|index| context.get_replicas().has_write_quorum(index as u32))
            && placement.members.keys().all(|server| {
                health.is_responsive(*server) || context.catalog.is_on_probation(*server)
            });
        if !is_ready {
            return None;
        }
        let mut handoff = handoff.clone();
        let backlog = context.catalog.newest.id - handoff.preload;
        if backlog > MAX_BACKLOG_EPOCHS && self.backlog.is_none_or(|last| 2 * backlog <= last) {
            (handoff.preload, self.backlog) = (context.catalog.newest.id, Some(backlog));
        } else if self.links.verify_moves(context, &handoff.targets) {
            handoff.last_epoch = Some(rounds.cut + 1);
        } else {
            return None;
        }
        Some(edit_placement(placement, |next| next.handoff = Some(handoff)))
    }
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
            next.handoff = None;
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
