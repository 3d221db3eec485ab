//! Applies a session's inputs, each at most once and never after a later one.
//!
//! The number of the last one is a row of the actor, so it migrates and is rolled back with the
//! input's effects. A gateway or a client can therefore repeat its newest input at any time.
//!
//! [`RowKey::INPUT`] is that of the session with the last input. An earlier session can resume, so
//! its row moves to the key that is its number, and stays while the actor has that session.

use serde::{Deserialize, Serialize};
use serde_json::json;
use worldcut_protocol::codec;
use worldcut_protocol::protocol::session::EventKind;
use worldcut_protocol::rows::{RowKey, tag};

use super::{Caller, ConnectionRow};
use crate::api::{Context, Error};
use crate::world::{Dispatcher, Invocation, Object};

/// It is part of the archive format.
#[derive(Serialize, Deserialize)]
struct InputRow {
    session_number: u64,
    number: u64,
}

impl ConnectionRow {
    /// Returns the number of the last input that the connection's session has had applied to `actor`.
    pub(crate) fn find_input_number(&self, actor: &Object) -> Option<u64> {
        [RowKey::INPUT, RowKey::new(tag::INPUT, self.session_number)].into_iter().find_map(|key| {
            let row: InputRow = codec::decode(actor.get_row(key)?).ok()?;
            (row.session_number == self.session_number).then_some(row.number)
        })
    }
}

impl Context<'_> {
    /// Records input `number`, and returns whether its handler has to run.
    pub(super) fn start_input(
        &mut self,
        caller: Caller,
        connection: ConnectionRow,
        number: u64,
        is_repeat: bool,
    ) -> bool {
        if is_repeat {
            self.answer_caller(caller, EventKind::InputApplied { number });
        }
        let is_new = connection.find_input_number(self.object) < Some(number);
        if is_new {
            let session_number = connection.session_number;
            self.move_input_row(session_number);
            self.write_row(RowKey::INPUT, &InputRow { session_number, number });
        }
        is_new
    }

    /// Frees [`RowKey::INPUT`] for `session_number`, and removes the rows of evicted sessions.
    fn move_input_row(&mut self, session_number: u64) {
        let last = self.read_row(RowKey::INPUT).and_then(|row| codec::decode::<InputRow>(row).ok());
        let Some(last) = last.filter(|row| row.session_number != session_number) else { return };
        self.write_row(RowKey::new(tag::INPUT, last.session_number), &last);
        let numbers = self.list_rows_after(tag::INPUT, Some(RowKey::INPUT.key)).map(|(key, _)| key);
        for number in Vec::from_iter(numbers) {
            if self.read_row(RowKey::new(tag::SESSIONS, number)).is_none() {
                self.remove_row(RowKey::new(tag::INPUT, number));
            }
        }
    }
}

impl Dispatcher<'_> {
    /// A failure reaches the client as an `update`.
    pub(super) fn run_input(&mut self, invocation: Invocation, number: u64, json: &[u8]) {
        let game = self.game;
        let result = self.execute_handler(invocation, |context| game.run_input(context, json));
        if let Err(error) = result {
            self.execute_engine_step(invocation, |context| {
                context.report_input_error(number, &error.truncate())
            });
        }
    }
}

impl Context<'_> {
    fn report_input_error(&mut self, number: u64, error: &Error) -> crate::api::Result<()> {
        let (generation, tick) = (self.executor.generation, self.get_tick());
        let frame = json!({
            "type": "update",
            "generation": generation,
            "tick": tick,
            "input": number,
            "input_error": error,
        });
        if let Some(connection) = self.decode_row::<ConnectionRow>(RowKey::CONNECTION)? {
            let kind = EventKind::Update { actor: self.id, json: frame.to_string().into() };
            self.notify_connection(&connection, kind);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_input_row_keeps_its_stored_form() {
        assert_eq!(codec::encode(&InputRow { session_number: 3, number: 300 }), [3, 172, 2]);
    }
}
