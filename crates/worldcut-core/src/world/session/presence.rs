//! Reports connects and disconnects to the game, and finds connections that ended unreported.

use super::{CONNECTION_KEY, ConnectionRow};
use crate::api::{ClientDisconnected, Context, Message, Origin, Sender, Stored};
use crate::ids::Tick;
use crate::protocol::session::EventKind;
use crate::world::Dispatcher;
use crate::world::Invocation;

const CHECK_PERIOD_TICKS: Tick = 100;

impl Dispatcher<'_> {
    /// Periodically asks each connection's gateway whether it still has it, and closes those that
    /// have not attached again since a rollback before the previous check.
    pub(crate) fn check_connections(&mut self) {
        let is_due =
            (self.executor.tick + u64::from(self.shard.id.0)).is_multiple_of(CHECK_PERIOD_TICKS);
        if !is_due || !self.game.has_handler(ClientDisconnected::TAG, None) {
            return;
        }
        let generation = self.executor.generation;
        let checked_generation = std::mem::replace(&mut self.shard.checked_generation, generation);
        let mut abandoned = Vec::new();
        for (&actor, &connection) in &self.shard.table.indexes.connections {
            let event = connection.build_event(
                self.executor,
                self.shard.id,
                EventKind::CheckConnection { actor },
            );
            self.executor.events.extend(event);
            abandoned.extend(
                (connection.generation < checked_generation).then_some((actor, connection)),
            );
        }
        for (actor, connection) in abandoned {
            let slot = self.shard.table.find_object(actor).expect("it has a connection row");
            let invocation = Invocation::new(slot, Sender::Timer, Origin::Discard);
            self.execute_engine_step(invocation, |context| {
                context.close_connection(connection);
                Ok(())
            });
        }
    }
}

impl Context<'_> {
    pub(super) fn close_connection(&mut self, connection: ConnectionRow) {
        if connection.is_open {
            self.write_row(CONNECTION_KEY, &ConnectionRow { is_open: false, ..connection });
            self.report_presence(ClientDisconnected);
        }
    }

    pub(super) fn report_presence<M: Message>(&mut self, message: M) {
        if self.game.has_handler(M::TAG, Some(self.get_kind())) {
            self.start_timer(1, message);
        }
    }
}
