//! Tells a client what has become of its durable actions if it cannot continue its session.
//!
//! An evicted session, or that of a missing actor, has no rows, so the gateway decides from the lineage.

use worldcut_client::protocol::{GatewayError, GatewayFrame, SyncFrame};
use worldcut_protocol::lineage::{Continuity, Lineage};
use worldcut_protocol::protocol::session::{ConnectionId, Refusal, Resume, Revocation};

use super::cluster_state::ClusterState;
use super::context::Context;
use super::resume::{append_suffix, encode_resume};
use super::session::{Session, build_refusal_error};

impl Session {
    /// Sends the notice of a restore, if one is due, to a client whose `Attach` has got `refusal`.
    pub(super) fn send_last_notice(
        &mut self,
        refusal: Refusal,
        connection: ConnectionId,
        context: &mut Context,
    ) -> Result<(), GatewayError> {
        let (cluster, expired_resume) = (context.cluster, self.expired_resume.as_deref().copied());
        let restored = match refusal {
            Refusal::UnknownActor => {
                self.find_revocation(self.resume.or(expired_resume), cluster)?
            }
            Refusal::LaterLogin { restored } => {
                restored.or(self.find_revocation(expired_resume, cluster)?)
            }
            Refusal::SessionExpired | Refusal::Destroyed { .. } => None,
            Refusal::Replaced | Refusal::HistoryLost | Refusal::Reconnect | Refusal::Overloaded => {
                return Ok(());
            }
        };
        self.check_losses(restored.and_then(|it| it.first_seq), cluster)?;
        let Some(Revocation { snapshot, first_seq }) = restored else { return Ok(()) };
        self.losses.record_restore(cluster.get_placement());
        let (generation, history) = (cluster.get_generation(), cluster.get_history());
        let resume = Resume {
            created: connection,
            created_generation: Some(generation),
            connection,
            generation,
            history,
        };
        context.send_frame(GatewayFrame::Sync(SyncFrame {
            generation,
            next_seq: 1,
            actor: self.identity.actor.to_string(),
            resume: append_suffix(
                &encode_resume(resume, &cluster.list_ancestors()),
                &self.losses,
                None,
                &self.signature,
            ),
            restored: Some(snapshot),
            revoked_seq: first_seq,
            lossless: false,
        }));
        Ok(())
    }

    /// Fails if the world may have an action that the client was told is lost. `next_seq` is that of
    /// the resumed session in the world, if it is known.
    pub(super) fn check_losses(
        &self,
        next_seq: Option<u64>,
        cluster: &ClusterState,
    ) -> Result<(), GatewayError> {
        let resume = self.resume.or(self.expired_resume.as_deref().copied());
        match resume.zip(cluster.get_lineage()) {
            Some((resume, lineage)) if self.losses.may_be_revived(resume, next_seq, lineage) => {
                Err(build_refusal_error(Refusal::HistoryLost, self.identity))
            }
            _ => Ok(()),
        }
    }

    /// Returns what the world lacks of the history of `resume`. Fails if it has no record of that.
    pub(super) fn find_revocation(
        &self,
        resume: Option<Resume>,
        cluster: &ClusterState,
    ) -> Result<Option<Revocation>, GatewayError> {
        let known = resume.zip(cluster.get_lineage());
        match known.map(|(resume, lineage)| self.check_continuity(resume, lineage)) {
            None | Some(Continuity::Intact) => Ok(None),
            Some(Continuity::Restored(snapshot)) => {
                Ok(Some(Revocation { snapshot, first_seq: None }))
            }
            Some(Continuity::Unknown) => {
                Err(build_refusal_error(Refusal::HistoryLost, self.identity))
            }
        }
    }

    /// After a cold start from old disks, the client may have seen more of its history than the
    /// recorded end. Nothing after that end is in the world.
    fn check_continuity(&self, resume: Resume, lineage: &Lineage) -> Continuity {
        let Some(history) = lineage.find_history(resume.get_history(lineage)) else {
            return lineage.check_ancestors(&self.ancestors);
        };
        let end = history.end.filter(|&(last_generation, last_epoch)| {
            !self.durable_epoch.is_exact
                || resume.generation > last_generation
                || self.durable_epoch.epoch > last_epoch
        });
        match (resume.check_continuity(lineage), end) {
            (Continuity::Restored(snapshot), Some((_, last_epoch))) => {
                Continuity::Restored(snapshot.min(last_epoch))
            }
            (_, Some((_, last_epoch))) => Continuity::Restored(last_epoch),
            (continuity, None) => continuity,
        }
    }
}
