//! Requests to restore a snapshot.

use std::time::Duration;

use super::{Evaluator, NOT_STARTED, Step, StepResult, WaitingRequest};
use crate::ids::Epoch;
use crate::inventory::has_snapshot;
use crate::lineage::Cause;
use crate::manager::catalog::{
    Change, Hold, KeptSnapshot, Operation, OrderStage, SUPERSEDED_RESTORE, SnapshotOrder,
};
use crate::manager::generations::StartError;
use crate::manager::observations::LeaderContext;
use crate::manager::retention;
use crate::placement::ShardPlacement;
use crate::protocol::admin::AdminReply;

/// How long a restore waits for a snapshot of the running world, beyond [`SAVE_DURATION_FACTOR`] times
/// the duration of the slowest recent one. A world that cannot save any more may need the restore.
const SAVE_TIMEOUT: Duration = Duration::from_secs(20);
const SAVE_DURATION_FACTOR: u64 = 4;
/// A restore starts only this soon after a repeat of its request, so not after an interruption.
const START_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RestoreProgress {
    /// The first epoch that was cut after the request, and when the wait for it ends.
    save_epoch: Option<Epoch>,
    save_deadline: Option<Duration>,
    /// The request has waited for another request's restore of the same snapshot.
    is_following: bool,
}

impl Evaluator<'_> {
    pub(super) fn restore_snapshot(
        &mut self,
        waiting: &mut WaitingRequest,
        id: Epoch,
    ) -> StepResult {
        let LeaderContext { catalog, health, .. } = self.context;
        let base = self.find_snapshot(id)?;
        if health.list_unavailable_snapshots().contains(&id) {
            return Err(format!("cannot restore: no running store has all of snapshot {id}"));
        }
        if let Some(step) = self.save_replaced_world(&mut waiting.restore) {
            // Snapshot `id` may be the newest, which the next one supersedes.
            self.retention.renew_lease(id, health.clock);
            let pin = || Change::Keep(KeptSnapshot { info: base.clone(), hold: Hold::Reading });
            return Ok(if catalog.kept.contains_key(&id) {
                step
            } else {
                Step::Propose(vec![pin()])
            });
        }
        if let Some(result) = self.await_stored_copy(&waiting.restore, id) {
            return result;
        }
        let mut changes = match self.recovery.plan_restore(self.context, base) {
            Ok(changes) if health.clock < waiting.repeat_time + START_TIMEOUT => changes,
            Ok(_) | Err(StartError::Waiting(_)) => return Ok(NOT_STARTED),
            Err(StartError::Blocked(reason)) => {
                return Err(format!("cannot restore now: {reason}"));
            }
        };
        changes.push(retention::retain_replaced(self.find_snapshot(catalog.newest.id)?, id));
        let stage = OrderStage::Cutting { first_epoch: catalog.highest_epoch + 1 };
        let order =
            SnapshotOrder { stage, hold: Some(Hold::Automatic), name: None, is_full: false };
        changes.push(Change::SetOperation(waiting.key, Operation::Pending(order)));
        Ok(Step::Propose(changes))
    }

    /// Returns the wait for a snapshot with all play up to the request, unless that is complete or
    /// the world does not run.
    fn save_replaced_world(&self, progress: &mut RestoreProgress) -> Option<Step> {
        let LeaderContext { catalog, rounds, health, .. } = self.context;
        let deadline = *progress.save_deadline.get_or_insert_with(|| {
            let durations_ms = catalog.recent_snapshots.iter().map(|info| info.duration_ms as u64);
            let max_duration_ms = durations_ms.max().unwrap_or(0);
            health.clock
                + SAVE_TIMEOUT
                + Duration::from_millis(SAVE_DURATION_FACTOR * max_duration_ms)
        });
        if !rounds.is_running || self.blocked_reason.is_some() || health.clock >= deadline {
            return None;
        }
        if !rounds.is_cut_known {
            return Some(NOT_STARTED);
        }
        let epoch = *progress.save_epoch.get_or_insert(rounds.cut + 1);
        (catalog.newest.id < epoch).then_some(Step::AwaitSnapshot(epoch))
    }

    /// Returns the wait for a store of each group to confirm snapshot `id`, or the refusal at its end.
    ///
    /// A store reports a missing snapshot only once it has the newest. Until then the servers may
    /// have the only copy of the world, which the restore frees. A blocked world has none to lose.
    fn await_stored_copy(&self, progress: &RestoreProgress, id: Epoch) -> Option<StepResult> {
        let LeaderContext { placement, health, .. } = self.context;
        let is_confirmed = |shard: &ShardPlacement| {
            let stores = placement.groups[shard.group as usize].list_holders();
            let running = Vec::from_iter(stores.filter(|it| health.is_up(*it)));
            // With most of a group down, the restore blocks until those stores return.
            running.len() < 2
                || running.iter().any(|it| has_snapshot(&health.stores[it].status, shard.group, id))
        };
        if self.blocked_reason.is_some() || placement.shards.iter().all(is_confirmed) {
            return None;
        }
        if Some(health.clock) < progress.save_deadline {
            return Some(Ok(NOT_STARTED));
        }
        Some(Err(format!(
            "cannot restore now: the running stores have not confirmed that they have all of \
                 snapshot {id}; start every store, and repeat the command when they have caught up"
        )))
    }

    /// Returns `None` if snapshot `id` has never been restored, or only by restores that were
    /// superseded before a snapshot completed. The lineage lists every restore for good, so this
    /// holds for any tool at any later time.
    pub(super) fn follow_earlier_restore(
        &self,
        waiting: &mut WaitingRequest,
        id: Epoch,
    ) -> Option<StepResult> {
        let LeaderContext { catalog, placement, .. } = self.context;
        let current_id = placement.lineage.get_current().id;
        let mut is_restoring = false;
        for history in placement.lineage.list_histories() {
            // A cold start continues an unfinished restore in a history with the same base.
            is_restoring =
                history.base.epoch == id && (is_restoring || history.cause == Cause::Restore);
            let last_epoch = match history.id == current_id {
                true => catalog.highest_epoch,
                false => history.end.map_or(Epoch::MAX, |(_, epoch)| epoch),
            };
            if is_restoring && last_epoch >= history.first_epoch {
                return Some(Ok(Step::Reply(AdminReply::Done)));
            }
        }
        if is_restoring {
            waiting.restore.is_following = true;
            return Some(Ok(NOT_STARTED));
        }
        // A repeat of the request must not undo the restore that has superseded the awaited one.
        let failure =
            Change::SetOperation(waiting.key, Operation::Failed(SUPERSEDED_RESTORE.into()));
        waiting.restore.is_following.then(|| Ok(Step::Propose(vec![failure])))
    }
}
