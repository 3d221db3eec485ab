//! Finds the actions of a returning client that the world no longer has.

use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::{Epoch, Generation};
use worldcut_protocol::lineage::Continuity;
use worldcut_protocol::protocol::session::{ConnectionId, Resume, Revocation};

use super::eviction::MAX_SUMMARY_COUNT;
use super::wall_clock_terms::has_wall_clock_term;
use super::{Hello, SessionRow, get_action_key};
use crate::api::{Context, Result};

/// How the world differs from what a client was told.
pub(super) enum Divergence {
    None,
    /// A restore or a fork has made every earlier session void.
    Restored(Revocation),
    /// A cold start from old disks has lost actions of this session, or may have.
    Lost(Revocation),
    /// The world may lack any of the client's durable actions.
    Unknown,
}

/// What an object knows of the client's session.
pub(super) struct SessionRecords<'a> {
    /// Its sessions and summaries, with their numbers, oldest first.
    pub sessions: &'a [(u64, SessionRow)],
    pub id_hash: u64,
    /// See [`super::ConnectionRow::evicted`].
    pub evicted: ConnectionId,
    /// That of the object's newest attachment. No session was evicted in a later one.
    pub attached_generation: Generation,
}

impl SessionRecords<'_> {
    /// A connection that stays open through a restore creates a session before it and one after it.
    fn find_resumed(&self, resume: Resume) -> Option<&(u64, SessionRow)> {
        let generations = resume.created_generation.map_or(0..=resume.generation, |it| it..=it);
        let is_resumed =
            |it: &SessionRow| it.created == resume.created && generations.contains(&it.generation);
        self.sessions.iter().rfind(|(_, session)| is_resumed(session))
    }

    /// Tells an evicted session from one that a rollback has undone.
    pub(super) fn may_be_evicted(&self, resume: Resume) -> bool {
        resume.created <= self.evicted
            || self.find_resumed(resume).is_some_and(|(_, it)| it.is_summary())
    }

    /// Returns whether an eviction after `last_generation` may have removed the resumed session, whose
    /// rows would show which of its actions the world has.
    fn may_be_evicted_after(&self, resume: Resume, last_generation: Generation) -> bool {
        self.find_resumed(resume).is_none()
            && resume.created <= self.evicted
            && self.attached_generation > last_generation
            && !self.was_evicted_by(resume, last_generation)
    }

    /// Returns whether the resumed session, which has no row, was provably evicted by the end of
    /// `last_generation`: the world had a later session then, and has removed no summary that is as new.
    fn was_evicted_by(&self, resume: Resume, last_generation: Generation) -> bool {
        let rows = self.sessions.iter().map(|(_, row)| row);
        let mut summaries = rows.clone().filter(|it| it.is_summary());
        let mut ordered_rows = rows.filter(|it| !has_wall_clock_term(it.created));
        ordered_rows.any(|it| it.generation <= last_generation && it.created > resume.created)
            && (summaries.clone().count() < MAX_SUMMARY_COUNT
                || summaries.any(|it| it.created < resume.created))
    }

    fn build_revocation(&self, resume: Resume, snapshot: Epoch) -> Revocation {
        let first_seq = match self.find_resumed(resume) {
            Some((_, session)) => Some(session.next_seq),
            None => (resume.created > self.evicted).then_some(1),
        };
        Revocation { snapshot, first_seq }
    }
}

impl Context<'_> {
    pub(super) fn find_divergence(
        &self,
        hello: &Hello,
        records: &SessionRecords,
    ) -> Result<Divergence> {
        let Some(resume) = hello.resume else { return Ok(Divergence::None) };
        let lineage = &self.executor.lineage;
        let history = lineage.find_history(resume.get_history(lineage));
        let continuity = match history {
            Some(_) => resume.check_continuity(lineage),
            None => lineage.check_ancestors(hello.ancestors),
        };
        let end = history.and_then(|it| it.end);
        // The session that a restore has ended must not stand in for its successor.
        let restore = lineage.find_last_restore().filter(|_| end.is_some());
        let restore = restore.filter(|_| !matches!(continuity, Continuity::Restored(_)));
        let first_generation = restore.map_or(0, |it| it.first_generation);
        let ended_count = records.sessions.partition_point(|it| it.1.generation < first_generation);
        let records = &SessionRecords { sessions: &records.sessions[ended_count..], ..*records };
        let revoke_after = |snapshot| records.build_revocation(resume, snapshot);
        if continuity != Continuity::Intact
            && self.executor.process.defects.contains(Defect::CompareRestoresByNumber)
            && let Some(restore) = lineage.find_last_restore()
        {
            return Ok(Divergence::Restored(revoke_after(restore.base.epoch)));
        }
        Ok(match (continuity, end) {
            (Continuity::Restored(snapshot), _) => {
                // After a cold start from old disks, the client may have seen later snapshots.
                let acknowledged = hello.ack_seq;
                let is_limited = acknowledged > 0
                    && records.find_resumed(resume).is_none_or(|it| it.1.next_seq <= acknowledged)
                    || end.is_some_and(|(_, last_epoch)| hello.durable_epoch.epoch > last_epoch);
                let limit = end.filter(|_| is_limited).map_or(snapshot, |(_, epoch)| epoch);
                Divergence::Restored(revoke_after(snapshot.min(limit)))
            }
            (_, Some(end)) if self.has_lost_results(hello, resume, records, end)? => {
                Divergence::Lost(revoke_after(end.1))
            }
            // The client has the epoch of each durable action, so it can tell which ones follow the end.
            (Continuity::Intact, Some((last_generation, last_epoch)))
                if !hello.durable_epoch.is_exact
                    && records.may_be_evicted_after(resume, last_generation) =>
            {
                Divergence::Lost(revoke_after(last_epoch))
            }
            (Continuity::Intact, _) => Divergence::None,
            (Continuity::Unknown, _) => Divergence::Unknown,
        })
    }

    /// Returns whether the client has seen more of its history than the recorded end. An action that
    /// was under way at that end finishes again, and may have another result.
    fn has_lost_results(
        &self,
        hello: &Hello,
        resume: Resume,
        records: &SessionRecords,
        (last_generation, last_epoch): (Generation, Epoch),
    ) -> Result<bool> {
        let has_restarted = (records.sessions.iter())
            .any(|(_, it)| it.id_hash == records.id_hash && it.created > resume.created);
        if resume.generation > last_generation || hello.durable_epoch.epoch > last_epoch {
            return Ok(true);
        }
        let Some((number, session)) = records.find_resumed(resume) else {
            // Unless it was evicted, the session began after that end.
            return Ok(hello.ack_seq > 0 && (has_restarted || resume.created > records.evicted));
        };
        if has_restarted || hello.ack_seq >= session.next_seq {
            return Ok(true);
        }
        if session.is_summary() {
            return Ok(!hello.durable_epoch.is_exact && hello.ack_seq > session.ack_seq);
        }
        for seq in session.ack_seq + 1..=hello.ack_seq {
            let result = self.read_result(get_action_key(*number, seq))?;
            if result.is_none_or(|result| result.epoch > last_epoch) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
