//! Sessions that the third release saved after a failed `manager recover`.
//!
//! Their connection ids contain a term from the wall clock, and so exceed every later id. They have
//! no order among those, so they expire.

use worldcut_protocol::protocol::session::{ConnectionId, Resume};
use worldcut_protocol::rows::RowKey;

use super::{Caller, ConnectionRow, SessionRow};
use crate::api::{Context, Result};

/// No history reaches this epoch, and the wall clock's terms passed it in 2004.
const MIN_WALL_CLOCK_TERM: u64 = 1 << 52;

pub(super) fn has_wall_clock_term(id: ConnectionId) -> bool {
    id.term >= MIN_WALL_CLOCK_TERM
}

/// Returns `resume`, as that of an evicted session if it has such a term and is not in `sessions`.
pub(super) fn convert_resume(resume: Resume, sessions: &[(u64, SessionRow)]) -> Resume {
    let is_evicted = has_wall_clock_term(resume.created)
        && sessions.iter().all(|(_, session)| session.created != resume.created);
    if is_evicted { Resume { created: ConnectionId::default(), ..resume } } else { resume }
}

impl Context<'_> {
    /// Returns the object's connection. If its term would lock `caller` out, this first evicts every
    /// session, and orders the connection just before those of the current history.
    pub(super) fn load_connection(&mut self, caller: Caller) -> Result<Option<ConnectionRow>> {
        let mut current: Option<ConnectionRow> = self.decode_row(RowKey::CONNECTION)?;
        if let Some(row) = current.as_mut().filter(|row| has_wall_clock_term(row.id))
            && !has_wall_clock_term(caller.connection)
        {
            let sessions = self.list_sessions()?;
            self.evict_sessions(row, &sessions)?;
            let term = self.executor.lineage.get_current().first_epoch - 1;
            row.id = ConnectionId { term, counter: u64::MAX };
            row.evicted = row.id;
            self.write_row(RowKey::CONNECTION, row);
        }
        Ok(current)
    }
}
