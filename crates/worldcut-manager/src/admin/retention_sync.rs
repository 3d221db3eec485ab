//! Delays the reply to a change of the retained snapshots or the bans until the stores have synced it.
//! `manager recover` reads that change from them.

use std::time::Duration;

use worldcut_protocol::inventory::CheckpointVersion;
use worldcut_protocol::placement::ReplicaGroup;
use worldcut_protocol::protocol::admin::{AdminReply, SnapshotInfo};
use worldcut_protocol::protocol::store_status::StoreStatus;

use super::{Evaluator, Step, StepResult, WaitingRequest};
use crate::observations::LeaderContext;

const CREATION_SYNC_TIMEOUT: Duration = Duration::from_secs(60);
/// For a deletion, which full stores may need to free space, and for a shutdown.
const OPTIONAL_SYNC_TIMEOUT: Duration = Duration::from_secs(5);

const SYNCING: Step = Step::Wait { finished_steps: 0, total_steps: 1 };

#[derive(Clone, Copy)]
pub(super) struct RetentionSync {
    /// Every checkpoint from this version on has the request's change.
    checkpoint_version: CheckpointVersion,
    start_time: Duration,
}

/// Returns whether every set of stores that suffices for a recovery has one that `is_synced`.
fn has_synced_quorum(context: LeaderContext, is_synced: impl Fn(&StoreStatus) -> bool) -> bool {
    let LeaderContext { placement, health, .. } = context;
    let statuses = health.stores.values().map(|record| &record.status).filter(|status| {
        status.synced_generation.is_some_and(|(history, _)| history == placement.get_id().0)
            && is_synced(status)
    });
    Some(statuses.count()) >= placement.groups.iter().map(ReplicaGroup::get_quorum).min()
}

impl Evaluator<'_> {
    fn start_sync(&mut self, waiting: &mut WaitingRequest) -> RetentionSync {
        // Versions are comparable only within one history.
        let history = self.context.placement.get_id().0;
        waiting.retention_sync.take_if(|it| it.checkpoint_version.history != history);
        *waiting.retention_sync.get_or_insert_with(|| RetentionSync {
            checkpoint_version: self.checkpoint_sender.update_checkpoint(self.context),
            start_time: self.context.health.clock,
        })
    }

    /// Returns whether a quorum has synced a checkpoint with the change that `waiting` has made.
    pub(super) fn poll_checkpoint_sync(
        &mut self,
        waiting: &mut WaitingRequest,
    ) -> Result<bool, String> {
        let RetentionSync { checkpoint_version, start_time } = self.start_sync(waiting);
        let is_synced =
            |it: &StoreStatus| it.synced_checkpoint_version.includes(checkpoint_version);
        match has_synced_quorum(self.context, is_synced) {
            false if self.context.health.clock >= start_time + CREATION_SYNC_TIMEOUT => Err(
                "the request has taken effect, but too few stores have saved it; start or repair \
                     the stores, or `manager recover` may drop it"
                    .into(),
            ),
            is_synced => Ok(is_synced),
        }
    }

    /// Replies once a quorum has the change that `waiting` has made, or after a short timeout.
    pub(super) fn report_after_optional_sync(&mut self, waiting: &mut WaitingRequest) -> Step {
        let start_time = self.start_sync(waiting).start_time;
        let is_finished = self.context.health.clock >= start_time + OPTIONAL_SYNC_TIMEOUT
            || self.poll_checkpoint_sync(waiting) == Ok(true);
        if is_finished { Step::Reply(AdminReply::Done) } else { SYNCING }
    }

    /// Replies with `info`. If it is retained, a quorum must first have synced its pin and name.
    pub(super) fn report_creation(
        &mut self,
        waiting: &mut WaitingRequest,
        info: &SnapshotInfo,
    ) -> StepResult {
        let (id, reply) = (info.id, Step::Reply(AdminReply::Snapshot(info.clone())));
        if !info.is_retained || !self.context.catalog.kept.contains_key(&id) {
            return Ok(reply);
        }
        let RetentionSync { checkpoint_version, start_time } = self.start_sync(waiting);
        let is_synced = |status: &StoreStatus| {
            status.highest_synced_pin >= id
                && status.synced_checkpoint_version.includes(checkpoint_version)
        };
        if has_synced_quorum(self.context, is_synced) {
            Ok(reply)
        } else if self.context.health.clock < start_time + CREATION_SYNC_TIMEOUT {
            Ok(SYNCING)
        } else {
            Err(format!(
                "the request has taken effect with snapshot {id}, but too few stores have saved that \
                 it is retained; start or repair the stores, or `manager recover` may drop it"
            ))
        }
    }
}
