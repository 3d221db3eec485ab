//! Reports connects and disconnects to the game, and finds connections that ended unreported.

use std::collections::BTreeMap;

use super::{CONNECTION_KEY, ConnectionRow};
use crate::api::{ClientConnected, ClientDisconnected, Context, Message, Origin, Sender};
use crate::api::{Stored, TimerRow};
use crate::codec;
use crate::ids::{NodeId, Tick};
use crate::protocol::session::{EventKind, Refusal};
use crate::rows::tag;
use crate::world::Dispatcher;
use crate::world::Invocation;

const CHECK_PERIOD_TICKS: Tick = 100;
/// A gateway that leaves the checks of this many periods unanswered has no connections any more.
const MAX_UNANSWERED_COUNT: u32 = 3;

/// For each gateway that has not answered, the number of checks and the tick of the last.
#[derive(Default)]
pub(crate) struct UnansweredChecks(BTreeMap<NodeId, (u32, Tick)>);

impl UnansweredChecks {
    pub(crate) fn record_answer(&mut self, gateway: NodeId) {
        self.0.remove(&gateway);
    }

    /// Counts at most one check in each period, and returns whether `gateway` is gone.
    fn record_check(&mut self, gateway: NodeId, tick: Tick) -> bool {
        let (count, last_tick) = self.0.entry(gateway).or_insert((0, tick));
        if tick > *last_tick + 2 * CHECK_PERIOD_TICKS {
            // The gateway has had no connection here meanwhile, and may have returned.
            (*count, *last_tick) = (0, tick);
        } else if tick >= *last_tick + CHECK_PERIOD_TICKS {
            (*count, *last_tick) = (*count + 1, tick);
        }
        *count >= MAX_UNANSWERED_COUNT
    }
}

impl Dispatcher<'_> {
    /// Periodically asks each connection's gateway whether it still has it, and closes those that
    /// have not attached again since a rollback before the previous check, or whose gateway is gone.
    pub(crate) fn check_connections(&mut self) {
        let is_due = (self.shard.summary.tick + u64::from(self.shard.id.0))
            .is_multiple_of(CHECK_PERIOD_TICKS);
        if !is_due {
            return;
        }
        let generation = self.executor.generation;
        let checked_generation = std::mem::replace(&mut self.shard.checked_generation, generation);
        let mut abandoned = Vec::new();
        for (&actor, &connection) in &self.shard.table.indexes.connections {
            let is_gateway_gone = connection.generation == generation
                && (self.executor.unanswered_checks)
                    .record_check(connection.gateway, self.executor.tick);
            let kind = match is_gateway_gone {
                true => EventKind::Refused(Refusal::Reconnect),
                false => EventKind::CheckConnection { actor },
            };
            let event = connection.build_event(self.executor, self.shard.id, kind);
            self.executor.events.extend(event);
            if is_gateway_gone {
                // If the gateway returns, the connection must attach again, as after a rollback.
                abandoned.push((actor, ConnectionRow { generation: generation - 1, ..connection }));
            } else if connection.generation < checked_generation {
                abandoned.push((actor, connection));
            }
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
            // Timers run by tick and then by id, and neither keeps its order in a migration.
            let tags = [ClientConnected::TAG, ClientDisconnected::TAG];
            let next_id = { self.executor.staging.counters }.generate_internal_id(self.shard.id);
            let earliest_ticks = self.list_rows(tag::TIMER).filter_map(|(id, row)| {
                let timer: TimerRow = codec::decode(row).ok()?;
                tags.contains(&timer.message.tag).then(|| timer.due + u64::from(id > next_id))
            });
            let due = earliest_ticks.max().unwrap_or(0);
            self.start_timer(due.saturating_sub(self.get_tick()), message);
        }
    }
}
