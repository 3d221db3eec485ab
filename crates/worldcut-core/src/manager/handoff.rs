//! Takes one [`Handoff`] at a time through its steps. The balancer chooses the moves.

use std::collections::BTreeSet;
use std::time::Duration;

use super::balancer::Balancer;
use super::catalog::{Change, edit_placement};
use super::join_names;
use super::leader::View;
use crate::ids::{Epoch, NodeId};
use crate::placement::Handoff;
use crate::protocol::control::ServerStatus;

/// A preload that takes this many failure timeouts is cancelled, so that others can proceed.
const PRELOAD_TIMEOUTS: u32 = 150;

#[derive(Default)]
pub struct Handoffs {
    balancer: Balancer,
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
        if preload < view.placement.first_epoch || view.catalog.get_rewrite_id().is_some() {
            return None;
        }
        let targets = self.balancer.plan_moves(view, splitting)?;
        let servers = join_names(targets.values().collect::<BTreeSet<_>>());
        tracing::info!(
            "preloading snapshot {preload} to move {} shards to {servers}",
            targets.len()
        );
        self.start_time = view.health.clock;
        let handoff = Handoff { targets, preload, last_epoch: None };
        Some(edit_placement(view.placement, |next| next.handoff = Some(handoff)))
    }

    fn finish_preload(&self, view: View, handoff: &Handoff) -> Option<Change> {
        let View { placement, health, rounds, .. } = view;
        if health.clock > self.start_time + health.timeout * PRELOAD_TIMEOUTS {
            tracing::warn!("cancelling a handoff whose targets have not preloaded");
            return Some(edit_placement(placement, |next| next.handoff = None));
        }
        // The moved shards stop from the last epoch until its snapshot completes, and the loss of a
        // target then needs a rollback. So every group must be writable and every member responsive.
        let is_ready = rounds.is_cut_known
            && check_targets(view, handoff, |status| {
                status.is_preloaded && status.placement_version == placement.version
            })
            && (0..placement.groups.len()).all(|index| health.has_quorum(placement, index))
            && placement.members.keys().all(|server| health.is_responsive(*server));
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
