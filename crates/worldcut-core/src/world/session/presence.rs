//! Reports connects and disconnects to the game, and finds connections that ended unreported.

use std::collections::BTreeMap;

use worldcut_protocol::codec;
use worldcut_protocol::ids::{ObjectId, ShardId, Tick};
use worldcut_protocol::protocol::session::{ConnectionId, EventKind, Refusal};
use worldcut_protocol::rows::{RowKey, tag};

use super::ConnectionRow;
use super::gateway_checks::CHECK_PERIOD_TICKS;
use crate::api::{
    ClientConnected, ClientDisconnected, Context, Message, Origin, Sender, Stored, TimerRow,
};
use crate::world::{Dispatcher, Invocation};

/// The connections whose `Detach` has not found their actor, and the tick in which it came.
#[derive(Default)]
pub(crate) struct MissedDetaches(BTreeMap<ConnectionId, Tick>);

impl Dispatcher<'_> {
    /// Periodically checks every connection.
    pub(crate) fn check_connections(&mut self) {
        let shard = &mut *self.shard;
        let tick = shard.summary.tick;
        // A check that skipped ticks have delayed does not shorten the next period.
        let is_due = match shard.checked_generation == self.executor.generation {
            true => tick >= shard.last_check_tick + CHECK_PERIOD_TICKS,
            false => shard.is_period_due(CHECK_PERIOD_TICKS, shard.id.0.into()),
        };
        if !is_due {
            return;
        }
        shard.last_check_tick = tick;
        shard.missed_detaches.0.retain(|_, detach_tick| tick < *detach_tick + CHECK_PERIOD_TICKS);
        shard.min_connection_generation =
            std::mem::replace(&mut shard.checked_generation, self.executor.generation);
        for actor in Vec::from_iter(shard.table.indexes.connections.keys().copied()) {
            self.check_connection(actor);
        }
    }

    /// Asks the gateway of `actor` whether it still has the connection. Closes one that has been
    /// detached, has not attached again for a period since a rollback, or whose gateway is gone.
    ///
    /// It also runs at each arrival, since a migrating actor can miss its `Detach` and every period.
    pub(in crate::world) fn check_connection(&mut self, actor: ObjectId) {
        let Some(mut connection) = self.shard.table.indexes.connections.get(&actor).copied() else {
            return;
        };
        let is_detached = self.shard.missed_detaches.0.remove(&connection.id).is_some();
        // A later rollback may have undone the attachments of an earlier generation.
        let has_had_period = self.shard.min_connection_generation == self.executor.generation;
        let mut has_ended =
            is_detached || has_had_period && connection.generation < self.executor.generation;
        if !has_ended && connection.generation == self.executor.generation {
            has_ended = self.record_check(actor, connection.gateway);
            let kind = match has_ended {
                true => EventKind::Refused(Refusal::Reconnect),
                false => EventKind::CheckConnection { actor },
            };
            let event = connection.build_event(self.executor, self.shard.id, kind);
            self.executor.events.extend(event);
            // If the gateway returns, the connection must attach again, as after a rollback.
            connection.generation -= u32::from(has_ended);
        }
        if has_ended {
            let slot = self.shard.table.find_object(actor).expect("it has a connection row");
            let invocation = Invocation::new(slot, Sender::Timer, Origin::Discard);
            self.execute_engine_step(invocation, |context| {
                context.close_connection(connection);
                Ok(())
            });
        }
    }

    /// Closes `connection` if its actor arrives within a period.
    pub(super) fn record_missed_detach(&mut self, connection: ConnectionId) {
        self.shard.missed_detaches.0.insert(connection, self.shard.summary.tick);
    }

    /// Tells the gateway of `actor`, whose client may send no further request.
    pub(in crate::world) fn announce_destruction(&mut self, actor: ObjectId) {
        if let Some(connection) = self.shard.table.indexes.connections.get(&actor) {
            let event = connection.build_event(self.executor, self.shard.id, EventKind::Destroyed);
            self.executor.events.extend(event);
        }
    }

    /// Prepares the connection of an `actor` that is about to migrate to `target`.
    pub(in crate::world) fn redirect_connection(&mut self, actor: ObjectId, target: ShardId) {
        if let Some(connection) = self.shard.table.indexes.connections.get(&actor)
            && let Some((gateway, event)) =
                connection.build_event(self.executor, target, EventKind::Departed)
        {
            self.executor.events.push((gateway, event));
            self.export_check_count(actor, gateway);
        }
    }
}

impl Context<'_> {
    pub(super) fn close_connection(&mut self, connection: ConnectionRow) {
        if connection.is_open {
            self.write_row(RowKey::CONNECTION, &ConnectionRow { is_open: false, ..connection });
            self.remove_row(RowKey::CHECK_COUNT);
            self.record_move(None);
            self.report_presence(ClientDisconnected);
        }
    }

    pub(super) fn report_presence<M: Message>(&mut self, message: M) {
        if self.game.has_handler(M::TAG, Some(self.get_kind())) {
            // Timers run by tick and then by id, and neither keeps its order in a migration.
            let tags = [ClientConnected::TAG, ClientDisconnected::TAG];
            let next_id = { self.executor.staging.counters }.generate_internal_id(self.shard.id);
            let timers = self.list_rows(tag::TIMER).filter_map(|(id, row)| {
                let timer: TimerRow = codec::decode(row).ok()?;
                tags.contains(&timer.message.tag).then_some((timer.due, id > next_id))
            });
            let mut timers = Vec::from_iter(timers);
            timers.sort_unstable();
            // The engine's own are due in consecutive ticks, so one after a gap is the game's.
            let (mut last_due, mut due) = (self.get_tick(), 0);
            for (timer_due, has_higher_id) in timers {
                if timer_due > last_due + 1 {
                    break;
                }
                last_due = last_due.max(timer_due);
                due = due.max(timer_due + u64::from(has_higher_id));
            }
            self.start_timer(due.saturating_sub(self.get_tick()), message);
        }
    }
}
