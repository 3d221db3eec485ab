//! One shard's work in one tick, divided into short steps so that the network is served between.

use std::panic::{AssertUnwindSafe, catch_unwind};

use super::Invocation;
use crate::api::{Error, Origin, Sender, TimerRow, Zone};
use crate::codec;
use crate::ids::ObjectId;
use crate::protocol::traffic::Pressure;
use crate::quarantine::HandlerId;
use crate::rows::{RowKey, tag};

/// The most timers or tick handlers in one step.
const STEP_HANDLER_COUNT: usize = 64;

/// How far a shard has come in the current tick.
#[derive(Default)]
pub(crate) enum TickProgress {
    #[default]
    Starting,
    /// The timers that were due at the start, last first.
    Timers(Vec<(ObjectId, u64)>),
    TickHandlers(Vec<ObjectId>),
    /// The index of the next system.
    Systems(usize),
}

impl Zone<'_> {
    /// Runs the next step of the current tick, and returns whether it was the last.
    pub(crate) fn run_tick_step(&mut self, progress: &mut TickProgress) -> bool {
        let game = self.game;
        if matches!(progress, TickProgress::Starting) {
            self.migrate_misplaced_objects();
        }
        loop {
            let indexes = &self.shard.table.indexes;
            *progress = match progress {
                TickProgress::Starting => {
                    let due = indexes.timers.iter().take_while(|timer| timer.0 <= self.get_tick());
                    let mut timers: Vec<_> = due.map(|(_, object, id)| (*object, *id)).collect();
                    timers.reverse();
                    TickProgress::Timers(timers)
                }
                TickProgress::Timers(timers) if timers.is_empty() => {
                    TickProgress::TickHandlers(indexes.ticking.iter().rev().copied().collect())
                }
                TickProgress::Timers(timers) => {
                    take_step(timers).for_each(|(object, id)| self.fire_timer(object, id));
                    return false;
                }
                TickProgress::TickHandlers(objects) if objects.is_empty() => {
                    TickProgress::Systems(0)
                }
                TickProgress::TickHandlers(objects) => {
                    for object in take_step(objects) {
                        if self.shard.table.indexes.ticking.contains(&object) {
                            // A tick handler has no caller to report an error to.
                            _ = self.run_handler(object, |context| game.run_tick_handler(context));
                        }
                    }
                    return false;
                }
                TickProgress::Systems(index) => {
                    let tag = HandlerId::FIRST_SYSTEM_TAG + *index as u32;
                    let handler = HandlerId { object: self.get_zone_object(), tag };
                    if let Some(system) = game.systems.get(*index)
                        && (!game.needs_whole_zones(system) || self.shard.is_whole_zone())
                        && self.executor.enter_handler(handler).is_ok()
                    {
                        // The panic hook has logged it, and each handler so far was atomic.
                        _ = catch_unwind(AssertUnwindSafe(|| (system.run)(self)));
                        self.executor.probe.leave_handler();
                    }
                    *index += 1;
                    return *index >= game.systems.len();
                }
            };
        }
    }

    /// Runs a timer's handler and removes the timer. Under overload or quarantine it stays due.
    fn fire_timer(&mut self, object: ObjectId, timer_id: u64) {
        let (table, key) = (&self.shard.table, RowKey::new(tag::TIMER, timer_id));
        // The timer may have been canceled, or have migrated, since the tick started.
        let (Some(slot), Some(row)) = (table.find_object(object), table.get_row(object, key))
        else {
            return;
        };
        if self.executor.pressure != Pressure::Normal {
            return;
        }
        let (game, row) = (self.game, row.clone());
        let timer: TimerRow = codec::decode(&row).expect("only the engine writes timer rows");
        let invocation = Invocation::new(slot, Sender::Timer, Origin::Discard);
        let result = self.execute_handler(Invocation { is_new_work: true, ..invocation }, |cx| {
            cx.remove_row(key);
            game.run_handler(cx, timer.message)?;
            cx.conclude_step()
        });
        let temporary_codes = [Error::OVERLOADED, Error::QUARANTINED];
        if let Some(error) = result.err().filter(|error| !temporary_codes.contains(&&*error.code)) {
            // A timer has no caller, and these codes mean a mistake in the game, not a decision.
            let codes = [Error::UNREADABLE, Error::UNSUPPORTED, Error::LIMIT_EXCEEDED];
            if codes.contains(&&*error.code) {
                tracing::warn!(%object, tag = timer.message.tag, %error, "dropping a timer");
            }
            self.shard.table.write_row(object, key, None);
        }
    }
}

/// Removes one step's worth of work from the end of `work`.
fn take_step<T>(work: &mut Vec<T>) -> impl Iterator<Item = T> {
    work.drain(work.len().saturating_sub(STEP_HANDLER_COUNT)..).rev()
}
