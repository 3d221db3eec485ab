//! Binds an object to a connection, and finds or creates the connection's session.

use worldcut_protocol::protocol::session::{ConnectionId, EventKind, Refusal, Resume, Revocation};
use worldcut_protocol::rows::{RowKey, tag};
use xxhash_rust::xxh3::xxh3_64;

use super::continuity::{Divergence, SessionRecords};
use super::eviction::SUMMARY_ID_HASH;
use super::wall_clock_terms;
use super::{Caller, ConnectionRow, Hello, MAX_RESULT_COST, SessionRow};
use crate::api::{ClientConnected, Context, Result};

/// A new session evicts the oldest of an object that has this many.
const MAX_SESSION_COUNT: usize = 8;

/// Where a client continues.
struct Continuation {
    /// Its session and the session's number, or `None` if it needs a new one.
    session: Option<(u64, SessionRow)>,
    ack_seq: u64,
    restored: Option<Revocation>,
}

impl Context<'_> {
    pub(super) fn attach_connection(
        &mut self,
        caller: Caller,
        previous: Option<ConnectionRow>,
        mut hello: Hello,
    ) -> Result<EventKind> {
        let generation = self.executor.generation;
        let id_hash = xxh3_64(hello.session.as_bytes()).max(SUMMARY_ID_HASH + 1);
        let sessions = self.list_sessions()?;
        hello.resume = hello.resume.map(|it| wall_clock_terms::convert_resume(it, &sessions));
        let (evicted, attached_generation) =
            previous.map(|row| (row.evicted, row.generation)).unwrap_or_default();
        let records = SessionRecords { sessions: &sessions, id_hash, evicted, attached_generation };
        let Continuation { session, ack_seq, restored } =
            match self.find_continuation(caller.connection, &hello, &records)? {
                Ok(continuation) => continuation,
                Err(refusal) => return Ok(EventKind::Refused(refusal)),
            };
        if let Some((previous, resume)) = previous.zip(hello.resume.or(hello.expired_resume))
            && is_later_login(previous, resume, &records)
            // The connections of two sibling histories have no order.
            && !self.executor.lineage.has_fork_after(previous.generation)
        {
            return Ok(EventKind::Refused(Refusal::LaterLogin { restored }));
        }
        let mut connection = ConnectionRow {
            id: caller.connection,
            generation,
            is_open: true,
            gateway: caller.gateway,
            principal: hello.principal,
            session_number: 0,
            session_count: previous.map_or(0, |row| row.session_count),
            evicted,
        };
        let (number, mut session) =
            session.map_or_else(|| self.create_session(&mut connection, &records), Ok)?;

        // A repeated request must not acknowledge actions that started after the first one.
        if session.confirmed != caller.connection {
            self.acknowledge_results(number, &mut session, ack_seq);
        }
        self.write_row(RowKey::new(tag::SESSIONS, number), &session);
        self.write_row(RowKey::CONNECTION, &ConnectionRow { session_number: number, ..connection });
        self.remove_row(RowKey::CHECK_COUNT);
        if let Some(previous) = previous.filter(|row| row.is_open && row.id != caller.connection) {
            self.notify_connection(&previous, EventKind::Refused(Refusal::Replaced));
        }
        if previous.is_none_or(|row| !row.is_open) {
            self.report_presence(ClientConnected);
        }
        let resume = Resume {
            created: session.created,
            created_generation: Some(session.generation),
            connection: caller.connection,
            generation,
            history: Some(self.executor.lineage.get_current().id),
        };
        let SessionRow { next_seq, ack_seq, .. } = session;
        Ok(EventKind::Attached { next_seq, ack_seq, resume, restored })
    }

    fn find_continuation(
        &self,
        connection: ConnectionId,
        hello: &Hello,
        records: &SessionRecords,
    ) -> Result<Result<Continuation, Refusal>> {
        let lineage = &self.executor.lineage;
        // A session that has lost results keeps its rows, so only `created` tells it from its successor.
        let (restored, successor_of) = match self.find_divergence(hello, records)? {
            Divergence::None => (None, None),
            Divergence::Restored(revocation) => (Some(revocation), None),
            Divergence::Lost(_) if hello.resume.is_some_and(|it| it.connection == connection) => {
                return Ok(Err(Refusal::Reconnect));
            }
            Divergence::Lost(revocation) => (Some(revocation), hello.resume),
            Divergence::Unknown => return Ok(Err(Refusal::HistoryLost)),
        };
        let first_generation = lineage.find_last_restore().map_or(0, |it| it.first_generation);
        let is_from_other_branch = restored.is_some()
            && hello.resume.is_some_and(|it| !lineage.descends_from(it.get_history(lineage)));
        // What the client knew before a restore no longer applies.
        let (resume, ack_seq) =
            if restored.is_some() { (None, 0) } else { (hello.resume, hello.ack_seq) };
        let found = records.sessions.iter().rfind(|(_, session)| {
            session.id_hash == records.id_hash
                && session.generation >= first_generation
                && resume.is_none_or(|it| session.created >= it.created)
                && successor_of.is_none_or(|it| session.created > it.created)
        });
        Ok(match found {
            Some((_, session))
                if session.confirmed != connection
                    && resume.is_some_and(|resume| resume.connection < session.confirmed) =>
            {
                Err(Refusal::Replaced)
            }
            // Only a history whose end is not recorded can lack these results here.
            Some((_, session))
                if ack_seq >= session.next_seq
                    && resume.is_some_and(|it| it.history != Some(lineage.get_current().id)) =>
            {
                Err(Refusal::HistoryLost)
            }
            // The client has acted here and then in another branch, so the session cannot restart.
            Some((_, session))
                if is_from_other_branch
                    && session.next_seq > 1
                    && session.confirmed != connection =>
            {
                Err(Refusal::HistoryLost)
            }
            // An unknown session was either evicted, or undone with all its actions by a rollback.
            None if ack_seq > 0 || resume.is_some_and(|it| records.may_be_evicted(it)) => {
                Err(Refusal::SessionExpired)
            }
            _ => Ok(Continuation { session: found.copied(), ack_seq, restored }),
        })
    }

    /// Returns a new session of `connection` and its number, and evicts the sessions that it displaces.
    fn create_session(
        &mut self,
        connection: &mut ConnectionRow,
        &SessionRecords { sessions, id_hash, .. }: &SessionRecords,
    ) -> Result<(u64, SessionRow)> {
        // Results that no client returns for must not keep a new session from acting.
        let is_large = self.object.get_result_cost() > MAX_RESULT_COST / 4 * 3;
        let kept_count = if is_large { 0 } else { MAX_SESSION_COUNT - 1 };
        let sessions = Vec::from_iter(sessions.iter().copied().filter(|(_, it)| !it.is_summary()));
        self.evict_sessions(connection, &sessions[..sessions.len().saturating_sub(kept_count)])?;
        connection.session_count += 1;
        let session = SessionRow {
            id_hash,
            created: connection.id,
            generation: connection.generation,
            confirmed: ConnectionId::default(),
            next_seq: 1,
            ack_seq: 0,
        };
        Ok((connection.session_count, session))
    }
}

/// Returns whether `current` is the open connection of a later session, which has replaced the client
/// that holds `resume`. That client has then missed [`Refusal::Replaced`].
fn is_later_login(current: ConnectionRow, resume: Resume, records: &SessionRecords) -> bool {
    let session = records.sessions.iter().find(|(number, _)| *number == current.session_number);
    current.is_open
        // A rollback can reopen a connection that had closed before the client's last attachment.
        && current.id > resume.connection
        && session.is_some_and(|(_, it)| it.id_hash != records.id_hash && it.created > resume.created)
}
