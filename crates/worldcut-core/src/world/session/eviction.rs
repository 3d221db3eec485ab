//! Evicts sessions. One that precedes a cold start leaves a summary in place of its row.
//!
//! The cold start may have been from old disks. The summary tells which of the session's actions the
//! world has, which a client without `durable_epoch` cannot learn otherwise.

use worldcut_protocol::protocol::session::SavedResult;
use worldcut_protocol::rows::{RowKey, tag};

use super::{ConnectionRow, SessionRow, get_action_key};
use crate::api::{Context, Result};

/// The `id_hash` of a summary, and of no session. It is part of the archive format.
pub(super) const SUMMARY_ID_HASH: u64 = 0;
/// An object keeps the summaries of its newest evicted sessions.
pub(super) const MAX_SUMMARY_COUNT: usize = 8;

impl SessionRow {
    pub(super) fn is_summary(&self) -> bool {
        self.id_hash == SUMMARY_ID_HASH
    }
}

impl Context<'_> {
    /// Ignores the summaries in `sessions`.
    pub(super) fn evict_sessions(
        &mut self,
        connection: &mut ConnectionRow,
        sessions: &[(u64, SessionRow)],
    ) -> Result<()> {
        for &(number, session) in sessions.iter().filter(|(_, it)| !it.is_summary()) {
            connection.evicted = connection.evicted.max(session.created);
            let key = RowKey::new(tag::SESSIONS, number);
            match self.build_summary(number, session)? {
                Some(summary) => self.write_row(key, &summary),
                None => self.remove_row(key),
            }
            self.remove_results(number, session.ack_seq + 1..session.next_seq);
        }
        let summaries = self.list_sessions()?.into_iter().filter(|(_, it)| it.is_summary());
        for (number, _) in summaries.rev().skip(MAX_SUMMARY_COUNT) {
            self.remove_row(RowKey::new(tag::SESSIONS, number));
        }
        Ok(())
    }

    /// A summary's `ack_seq` is the highest that its client can send without having lost a result.
    fn build_summary(&self, number: u64, session: SessionRow) -> Result<Option<SessionRow>> {
        let histories = self.executor.lineage.list_histories();
        let mut later =
            histories.iter().skip(1).filter(|it| it.first_generation > session.generation);
        if later.all(|it| it.cause.is_revoking()) {
            return Ok(None);
        }
        // An action that was under way at the end of a history may have had another result in it.
        let spans_end = |result: SavedResult| {
            let mut ends = histories.iter().filter_map(|it| it.end);
            ends.any(|(_, last_epoch)| (result.start_epoch..result.epoch).contains(&last_epoch))
        };
        let mut ack_seq = session.ack_seq;
        while self
            .read_result(get_action_key(number, ack_seq + 1))?
            .is_some_and(|it| !spans_end(it))
        {
            ack_seq += 1;
        }
        Ok(Some(SessionRow { id_hash: SUMMARY_ID_HASH, ack_seq, ..session }))
    }
}
