//! Requests to restore a snapshot.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::protocol::admin::AdminReply;
use worldcut_protocol::replicas::Requirement;
use worldcut_protocol::timeouts::MAX_REPLICA_LAG;

use super::{Evaluator, NOT_STARTED, Step, StepResult, WaitingRequest};
use crate::catalog::{
    Change, KeptSnapshot, Operation, RequestKey, RequestStage, RetentionReason, SUPERSEDED_RESTORE,
    SnapshotRequest,
};
use crate::generations::StartError;
use crate::lost_chains::find_live_holder;
use crate::observations::LeaderContext;
use crate::{join_names, retention};

/// How long a restore waits for a snapshot of the running world, beyond [`SAVE_DURATION_FACTOR`] times
/// the duration of the slowest recent one. A world that cannot save any more may need the restore.
const SAVE_TIMEOUT: Duration = Duration::from_secs(20);
const SAVE_DURATION_FACTOR: u64 = 4;
/// The catalog records the wait in steps of this size, so that a new leader continues it.
const SAVE_RECORD_PERIOD: Duration = Duration::from_secs(1);
/// A restore starts only this soon after a repeat of its request, so not after an interruption.
const START_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RestoreProgress {
    /// The first epoch that was cut after the request, and when the wait for it ends.
    save_epoch: Option<Epoch>,
    save_deadline: Option<Duration>,
    /// When this leader's wait began, and how long earlier leaders had waited.
    save_start: Option<(Duration, Duration)>,
    /// The duration that the catalog has, and when this leader first saw it.
    last_record: Option<(Duration, Duration)>,
    /// Until when no snapshot completes, so that the stores can confirm the newest one.
    pause_deadline: Option<Duration>,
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
        if self.context.get_replicas().list_unavailable_snapshots().contains(&id) {
            return Err(format!("cannot restore: no running store has all of snapshot {id}"));
        }
        let is_repeated = health.clock < waiting.repeat_time + START_TIMEOUT;
        let step = match self.save_replaced_world(waiting.key, &mut waiting.restore) {
            None => self.await_stored_copies(&mut waiting.restore, id, is_repeated)?,
            step => {
                (self.is_restore_saving, waiting.restore.pause_deadline) = (true, None);
                step
            }
        };
        if let Some(step) = step {
            // Snapshot `id` may be the newest, which the next one supersedes.
            self.retention.renew_lease(id, health.clock);
            let pin = || {
                Change::Keep(KeptSnapshot {
                    info: base.clone(),
                    retention: RetentionReason::Reading,
                })
            };
            return Ok(if catalog.kept.contains_key(&id) {
                step
            } else {
                Step::Propose(vec![pin()])
            });
        }
        let mut changes = match self.recovery.plan_restore(self.context, base) {
            Ok(changes) if is_repeated => changes,
            Ok(_) | Err(StartError::Waiting(_)) => return Ok(NOT_STARTED),
            Err(StartError::Blocked(reason)) => {
                return Err(format!("cannot restore now: {reason}"));
            }
        };
        changes.push(retention::retain_replaced(self.find_snapshot(catalog.newest.id)?, id));
        let stage = RequestStage::Cutting { first_epoch: catalog.highest_epoch + 1 };
        let order = SnapshotRequest {
            stage,
            retention: Some(RetentionReason::Automatic),
            name: None,
            is_full: false,
        };
        changes.push(Change::SetOperation(waiting.key, Operation::Pending(order)));
        Ok(Step::Propose(changes))
    }

    /// Returns the wait for a snapshot with all play up to the request, unless that is complete or
    /// the world does not run.
    fn save_replaced_world(&self, key: RequestKey, progress: &mut RestoreProgress) -> Option<Step> {
        let LeaderContext { catalog, rounds, health, .. } = self.context;
        let recorded_duration = match catalog.find_operation(key) {
            Some(Operation::Saving { elapsed_ms }) => Duration::from_millis(*elapsed_ms),
            _ => Duration::ZERO,
        };
        let (start_time, inherited_duration) =
            *progress.save_start.get_or_insert((health.clock, recorded_duration));
        let deadline = *progress.save_deadline.get_or_insert_with(|| {
            let durations_ms = catalog.recent_snapshots.iter().map(|info| info.duration_ms as u64);
            let max_duration_ms = durations_ms.max().unwrap_or(0);
            let timeout =
                SAVE_TIMEOUT + Duration::from_millis(SAVE_DURATION_FACTOR * max_duration_ms);
            // The earlier leader may have been why no snapshot completed, so this one tries too.
            health.clock + timeout.saturating_sub(inherited_duration).max(health.timeout)
        });
        if !rounds.is_running || self.blocked_reason.is_some() || health.clock >= deadline {
            return None;
        }
        if !rounds.is_cut_known {
            return Some(NOT_STARTED);
        }
        let mut epoch = *progress.save_epoch.get_or_insert(rounds.cut + 1);
        // An operator's snapshot keeps its name, and its deletion must leave the replaced world.
        if catalog
            .kept
            .get(&catalog.newest.id)
            .is_some_and(|kept| kept.retention == RetentionReason::Manual)
        {
            epoch = epoch.max(catalog.newest.id + 1);
        }
        let elapsed = inherited_duration + (health.clock - start_time);
        // The period starts at a record's commit, or slow commits would leave no time for a completion.
        let last_record =
            progress.last_record.filter(|(duration, _)| *duration == recorded_duration);
        let (_, commit_time) =
            *progress.last_record.insert(last_record.unwrap_or((recorded_duration, health.clock)));
        let is_record_due = health.clock >= commit_time + SAVE_RECORD_PERIOD;
        let operation = Operation::Saving { elapsed_ms: elapsed.as_millis() as u64 };
        (catalog.newest.id < epoch).then(|| match is_record_due {
            true => Step::Propose(vec![Change::SetOperation(key, operation)]),
            false => Step::AwaitSnapshot(epoch),
        })
    }

    /// Returns the wait for the stores' confirmations that the restore of snapshot `id` needs, or the
    /// refusal at its end.
    ///
    /// In a busy world every status is a few snapshots old. So once the stores have recent snapshots,
    /// completions pause until the stores have either confirmed the newest or reported a gap.
    fn await_stored_copies(
        &mut self,
        progress: &mut RestoreProgress,
        id: Epoch,
        is_repeated: bool,
    ) -> Result<Option<Step>, String> {
        let LeaderContext { placement, health, .. } = self.context;
        let require_recent = |id| match placement.pinned.contains(&id) {
            true => Requirement::Snapshot(id),
            false => Requirement::Recent,
        };
        let pause_deadline = progress.pause_deadline.take();
        let result = self.check_stored_copies(id, require_recent).and_then(|()| {
            let result = self.check_stored_copies(id, Requirement::Snapshot);
            let deadline = health.clock + MAX_REPLICA_LAG + health.timeout;
            progress.pause_deadline =
                (result.is_err() && is_repeated).then(|| pause_deadline.unwrap_or(deadline));
            result
        });
        self.are_completions_paused |= Some(health.clock) < progress.pause_deadline;
        match result {
            Ok(()) => Ok(None),
            Err(_) if Some(health.clock) < progress.pause_deadline.or(progress.save_deadline) => {
                Ok(Some(NOT_STARTED))
            }
            Err(reason) => Err(format!("cannot restore now: {reason}")),
        }
    }

    /// Checks that the restore of snapshot `id` neither blocks a world that runs, nor frees the only
    /// copy of a shard. A stopped store confirms nothing, since its disk may be lost.
    fn check_stored_copies(
        &self,
        id: Epoch,
        get_requirement: impl Fn(Epoch) -> Requirement,
    ) -> Result<(), String> {
        let context @ LeaderContext { placement, catalog, .. } = self.context;
        let list_unconfirmed = |id: Epoch| {
            Vec::from_iter(placement.topology.map.list_shards().filter(|shard| {
                let group = placement.shards[shard.to_index()].group;
                context.get_replicas().count_replicas(group, get_requirement(id)) == 0
            }))
        };
        let unsaved = list_unconfirmed(catalog.newest.id);
        let holders =
            Vec::from_iter(unsaved.iter().filter_map(|it| find_live_holder(context, *it)));
        let is_blocked = self.blocked_reason.is_some();
        if is_blocked && holders.is_empty() {
            return Ok(());
        }
        if !list_unconfirmed(id).is_empty() {
            return Err(format!(
                "the running stores have not confirmed that they have all of snapshot {id}; start \
                 every store, and repeat the command when they have caught up"
            ));
        }
        // If no running node has some shard, the others cannot be saved, and only a restore helps.
        if holders.is_empty() || is_blocked && holders.len() < unsaved.len() {
            return Ok(());
        }
        Err(format!(
            "the running stores have not confirmed that they have shards {} of the world that it \
             would replace; start every store and repeat the command when they have caught up, or \
             stop {} to give those shards up",
            join_names(unsaved),
            join_names(BTreeSet::from_iter(holders))
        ))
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
        match placement.lineage.is_restore_finished(id, catalog.highest_epoch) {
            Some(true) => return Some(Ok(Step::Reply(AdminReply::Done))),
            Some(false) => {
                waiting.restore.is_following = true;
                return Some(Ok(NOT_STARTED));
            }
            None => {}
        }
        // A repeat of the request must not undo the restore that has superseded the awaited one.
        let failure =
            Change::SetOperation(waiting.key, Operation::Failed(SUPERSEDED_RESTORE.into()));
        waiting.restore.is_following.then(|| Ok(Step::Propose(vec![failure])))
    }
}
