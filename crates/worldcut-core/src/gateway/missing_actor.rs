//! Tells a client what has become of its durable actions if the world no longer has its actor.
//!
//! The session's rows are gone with the actor, so the gateway decides from the lineage alone.

use worldcut_client::protocol::{GatewayFrame, SyncFrame};
use worldcut_protocol::lineage::{Continuity, Lineage};
use worldcut_protocol::protocol::session::{ConnectionId, Refusal, Resume};

use super::context::Context;
use super::resume::encode_resume;
use super::session::Session;

impl Session {
    /// Sends the notice of a restore if one is due, and returns why `connection` then ends.
    pub(super) fn report_missing_actor(
        &self,
        connection: ConnectionId,
        context: &mut Context,
    ) -> Refusal {
        let cluster = context.cluster;
        let known = self.resume.zip(cluster.get_lineage());
        match known.map(|(resume, lineage)| self.check_continuity(resume, lineage)) {
            Some(Continuity::Unknown) => return Refusal::HistoryLost,
            Some(Continuity::Restored(snapshot)) => {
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
                    resume: encode_resume(resume, &cluster.list_ancestors()),
                    restored: Some(snapshot),
                    // The actor may have been in the snapshot, and have been destroyed since.
                    revoked_seq: None,
                }));
            }
            Some(Continuity::Intact) | None => {}
        }
        Refusal::UnknownActor
    }

    /// After a cold start from old disks, the client may have seen more of its history than the
    /// recorded end. Nothing after that end is in the world.
    fn check_continuity(&self, resume: Resume, lineage: &Lineage) -> Continuity {
        let Some(history) = lineage.find_history(resume.get_history(lineage)) else {
            return lineage.check_ancestors(&self.ancestors);
        };
        let end = history.end.filter(|&(last_generation, last_epoch)| {
            self.ack_seq > 0
                || resume.generation > last_generation
                || self.get_durable_epoch() > last_epoch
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
