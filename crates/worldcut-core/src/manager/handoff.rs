//! Takes one [`Handoff`] at a time through its steps. The balancer chooses the moves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::balancer::Balancer;
use super::catalog::{Change, edit_placement};
use super::join_names;
use super::leader::View;
use crate::ids::{Epoch, Generation, NodeId, ShardId};
use crate::placement::Handoff;
use crate::protocol::control::ServerStatus;

/// A preload that takes this many failure timeouts is cancelled, so that others can proceed.
const PRELOAD_TIMEOUTS: u32 = 150;

/// One handoff brings a server about this many bytes at most, and the rest follows after
/// [`BATCH_PAUSE`]. A moving shard is in memory twice, and its source's allocator returns the pages
/// only after some seconds (`journal/restore.md`).
const MAX_BATCH_BYTES: u64 = 512 << 20;
const BATCH_PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Handoffs {
    balancer: Balancer,
    /// The planned moves that have not started, and the generation for which they were planned.
    queue: BTreeMap<ShardId, NodeId>,
    generation: Generation,
    /// When a handoff was last in progress.
    active_time: Duration,
    start_time: Duration,
}

impl Handoffs {
    /// Every member has reported this leader's term, and none is lost. See
    /// [`Balancer::plan_moves`] for `splitting`.
    pub fn plan_changes(
        &mut self,
        view: View,
        splitting: &BTreeSet<NodeId>,
    ) -> Option<Vec<Change>> {
        if view.placement.handoff.is_some() {
            self.active_time = view.health.clock;
        }
        let change = match &view.placement.handoff {
            None => self.start_handoff(view, splitting),
            Some(handoff @ Handoff { last_epoch: None, .. }) => self.finish_preload(view, handoff),
            Some(handoff @ Handoff { last_epoch: Some(last), .. }) => {
                finish_handoff(view, handoff, *last)
            }
        };
        change.map(|change| vec![change])
    }

    fn start_handoff(&mut self, view: View, splitting: &BTreeSet<NodeId>) -> Option<Change> {
        let preload = view.catalog.newest.id;
        // A full snapshot takes minutes. Only the moves off a server that must be emptied go ahead.
        let is_leaving = |server: &NodeId| {
            !view.catalog.is_assignable(*server) && view.rounds.is_essential(*server)
        };
        let is_deferred = view.catalog.get_rewrite_id().is_some()
            && !view.placement.members.keys().any(is_leaving);
        if preload < view.placement.first_epoch || is_deferred {
            return None;
        }
        let View { placement, catalog, health, .. } = view;
        self.queue.retain(|_, target| {
            self.generation == placement.generation
                && placement.members.contains_key(target)
                && catalog.is_assignable(*target)
        });
        if self.queue.is_empty() {
            self.queue = self.balancer.plan_moves(view, splitting)?;
            self.generation = placement.generation;
        } else if health.clock < self.active_time + BATCH_PAUSE {
            return None;
        }
        let targets = self.take_batch(view);
        let servers = join_names(targets.values().collect::<BTreeSet<_>>());
        tracing::info!(
            "preloading snapshot {preload} to move {} shards to {servers}",
            targets.len()
        );
        self.start_time = view.health.clock;
        let handoff = Handoff { targets, preload, last_epoch: None };
        Some(edit_placement(view.placement, |next| next.handoff = Some(handoff)))
    }

    /// Takes moves from the queue: at least one for each target.
    fn take_batch(&mut self, view: View) -> BTreeMap<ShardId, NodeId> {
        let get_bytes = |shard: ShardId| {
            let owner = view.health.servers.get(&view.placement.shards[shard.to_index()].server)?;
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

    fn finish_preload(&self, view: View, handoff: &Handoff) -> Option<Change> {
        let View { placement, health, rounds, .. } = view;
        if health.clock > self.start_time + health.timeout * PRELOAD_TIMEOUTS
            || view.catalog.newest.id > handoff.preload
                && health.list_unavailable_snapshots().contains(&handoff.preload)
        {
            tracing::warn!("cancelling a handoff whose targets have not preloaded");
            return Some(edit_placement(placement, |next| next.handoff = None));
        }
        // The moved shards stop from the last epoch until its snapshot completes, and the loss of a
        // target then needs a rollback. So every group must be writable and every member responsive,
        // except those that are known to be slow.
        let is_ready = rounds.is_cut_known
            && check_targets(view, handoff, |status| {
                status.is_preloaded && status.placement_version == placement.version
            })
            && (0..placement.groups.len()).all(|index| health.has_quorum(placement, index))
            && placement.members.keys().all(|server| {
                health.is_responsive(*server) || view.catalog.is_on_probation(*server)
            });
        let handoff = Handoff { last_epoch: Some(rounds.cut + 1), ..handoff.clone() };
        is_ready.then(|| edit_placement(placement, |next| next.handoff = Some(handoff)))
    }
}

fn finish_handoff(view: View, handoff: &Handoff, last_epoch: Epoch) -> Option<Change> {
    let is_finished = view.catalog.newest.id >= last_epoch
        && check_targets(view, handoff, |status| status.epoch > last_epoch && status.is_loaded);
    is_finished.then(|| {
        tracing::info!("moved {} shards after epoch {last_epoch}", handoff.targets.len());
        edit_placement(view.placement, |next| {
            for (shard, target) in &handoff.targets {
                next.shards[shard.to_index()].server = *target;
            }
            next.handoff = None;
        })
    })
}

fn check_targets(view: View, handoff: &Handoff, check: impl Fn(&ServerStatus) -> bool) -> bool {
    let mut targets = handoff.targets.values();
    targets.all(|target| view.health.get_member_status(view.placement, *target).is_some_and(&check))
}
