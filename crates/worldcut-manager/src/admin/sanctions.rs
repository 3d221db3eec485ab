//! Kicks, bans and unbans players.

use rand::RngExt;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::protocol::admin::AdminReply;
use worldcut_protocol::protocol::bans::{MAX_BAN_COUNT, Sanction};

use super::{Evaluator, NOT_STARTED, Step, StepResult, WaitingRequest};
use crate::catalog::{Change, Operation, RequestKey};

impl Evaluator<'_> {
    pub(super) fn propose_sanction(
        &self,
        key: RequestKey,
        actor: ObjectId,
        sanction: Sanction,
    ) -> StepResult {
        let bans = &self.context.catalog.bans;
        let is_banned = bans.banned_actors.contains(&actor);
        if sanction == Sanction::Unban && !is_banned {
            return Err(format!("player {actor} is not banned"));
        }
        if sanction == Sanction::Ban && !is_banned && bans.banned_actors.len() >= MAX_BAN_COUNT {
            return Err(format!("{MAX_BAN_COUNT} players are banned, which is the limit"));
        }
        let version = self.leader_id.create_rng(self.context.catalog.checkpoint_revision).random();
        Ok(Step::Propose(vec![
            Change::ApplySanction { actor, sanction, version },
            Change::SetOperation(key, Operation::Done),
        ]))
    }

    pub(super) fn report_sanction(&mut self, waiting: &mut WaitingRequest) -> StepResult {
        let (health, version) = (self.context.health, self.context.catalog.bans.version);
        let is_saved = self.poll_checkpoint_sync(waiting)?;
        let is_applied = health.are_bans_applied(&self.context.placement.topology, version);
        Ok(if is_saved && is_applied { Step::Reply(AdminReply::Done) } else { NOT_STARTED })
    }
}
