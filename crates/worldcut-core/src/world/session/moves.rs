//! Orders a move to another gateway among the connections of other sessions.
//!
//! A move is no login, so it displaces none that is later than the connection that it continues.
//! Such a login may still be older than the move, and then has to open a newer connection.

use worldcut_protocol::protocol::session::{ConnectionId, Refusal, RequestKind};
use worldcut_protocol::rows::{RowKey, tag};
use xxhash_rust::xxh3::xxh3_64;

use super::{ConnectionRow, SessionRow};
use crate::api::{Context, Result};

impl Context<'_> {
    /// Returns why `current` keeps the connection `id` from being served, if it does.
    pub(super) fn check_order(
        &self,
        current: ConnectionRow,
        id: ConnectionId,
        request: &RequestKind,
    ) -> Result<Option<Refusal>> {
        if let RequestKind::Attach { session, moved_from, resume, .. } = request {
            let row: Option<SessionRow> =
                self.decode_row(RowKey::new(tag::SESSIONS, current.session_number))?;
            if let Some(row) = row.filter(|row| row.id_hash != xxh3_64(session.as_bytes())) {
                // An earlier session may have reconnected while this one was between two connections.
                let is_later_session = resume.is_some_and(|it| it.created > row.created);
                let current_order = self.decode_row(RowKey::MOVED_FROM)?.unwrap_or(current.id);
                if !is_later_session
                    && current_order.min(current.id) > moved_from.unwrap_or(id).min(id)
                {
                    return Ok(Some(Refusal::Replaced));
                }
                return Ok((current.id > id).then_some(Refusal::Reconnect));
            }
        }
        Ok((current.id > id).then_some(Refusal::Replaced))
    }

    pub(super) fn record_move(&mut self, moved_from: Option<ConnectionId>) {
        match moved_from {
            Some(id) => self.write_row(RowKey::MOVED_FROM, &id),
            None => self.remove_row(RowKey::MOVED_FROM),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_keeps_its_stored_form() {
        assert_eq!(
            worldcut_protocol::codec::encode(&ConnectionId { term: 3, counter: 300 }),
            [3, 172, 2]
        );
    }
}
