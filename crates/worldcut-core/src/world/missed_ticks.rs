//! Runs an object's tick handler for the ticks that it has missed in a migration or a catch-up.
//!
//! The target may be ahead of the source, and goes on while the object is in transit. A ticking
//! object therefore carries the last tick of its handler, and the target runs the later ones in order.

use worldcut_protocol::ids::{ObjectId, Tick};
use worldcut_protocol::rows::RowKey;

use super::dispatch::Dispatcher;
use super::{Shard, TickTask, Value};

/// A shard skips the missed ticks beyond this many, and an object that has more skips them all.
/// One that has waited for its cold rows skips only the oldest.
pub(crate) const MAX_MISSED_TICKS: u64 = 200;

/// Returns the value of [`super::Object::tick_stamp`] for `tick`. It is never 0.
fn get_tick_stamp(tick: Tick) -> u16 {
    (tick % u64::from(u16::MAX)) as u16 + 1
}

impl Shard {
    /// Returns whether the current tick plus `offset` is a multiple of `period`, or a tick that was
    /// skipped right before it is.
    pub(crate) fn is_period_due(&self, period: u64, offset: u64) -> bool {
        (self.summary.tick + offset) % period <= self.skipped_tick_count
    }

    /// Returns whether a round of views or mirrors may run, and if so records it. Mirrors expire by
    /// the number of rounds, so missed ticks cause at most one in two ticks of the server.
    pub(super) fn admit_round(&mut self, server_tick: Tick) -> bool {
        let is_admitted = !self.is_catching_up || server_tick >= self.last_round_tick + 2;
        if is_admitted {
            self.last_round_tick = server_tick;
        }
        is_admitted
    }

    /// Returns the tick that the handlers of `id` see: the first one that its tick handler has missed,
    /// or else [`Self::get_latest_tick`]. It therefore decreases neither in a catch-up nor in a migration.
    #[inline]
    pub(crate) fn get_object_tick(&self, id: ObjectId) -> Tick {
        let tick = self.get_latest_tick(id);
        let next_tick = self.table.indexes.handled_ticks.get(&id).map(|handled| handled + 1);
        let first_tick = tick.saturating_sub(MAX_MISSED_TICKS);
        match next_tick {
            Some(next) if next >= first_tick => next.min(tick),
            Some(_) if self.residency.delays_tick_handler(id) => first_tick,
            _ => tick,
        }
    }

    /// Returns whether the tick handler of `id` is behind both this shard and the one that it came from.
    ///
    /// It must then run before the next tick. Otherwise one that migrates in every run would never catch up.
    pub(crate) fn is_late_arrival(&self, id: ObjectId) -> bool {
        let indexes = &self.table.indexes;
        let ticks = indexes.handled_ticks.get(&id).zip(indexes.arrivals.get(&id));
        ticks.is_some_and(|(handled, source_tick)| *handled < self.summary.tick.min(*source_tick))
    }

    /// Records that the tick handler of `id` has yet to run for the current tick.
    pub(crate) fn record_deferred_tick(&mut self, id: ObjectId) {
        let stamp = get_tick_stamp(self.summary.tick);
        if self.table.get_object(id).is_some_and(|it| it.is_ticking && it.tick_stamp != stamp)
            && !self.table.indexes.handled_ticks.contains_key(&id)
        {
            self.write_handled_tick(id, self.get_latest_tick(id).saturating_sub(1));
        }
    }

    /// Returns whether the tick handler of `id` has waited for its cold rows, and is behind `tick`.
    #[inline]
    pub(crate) fn has_load_backlog(&self, id: ObjectId, tick: Tick) -> bool {
        self.load_backlogs.contains(&id) && self.get_object_tick(id) < tick
    }

    /// Gives an object that is about to leave a [`RowKey::HANDLED_TICK`] row, if it is ticking.
    pub(super) fn record_handled_tick(&mut self, id: ObjectId) {
        let object = self.table.get_object(id).expect("a handler just ran on the object");
        if object.is_ticking && !self.table.indexes.handled_ticks.contains_key(&id) {
            // The current tick may not have reached the object yet.
            let tick = self.get_latest_tick(id);
            let previous_tick = tick.saturating_sub(1);
            let is_waiting = object.tick_stamp == get_tick_stamp(previous_tick);
            self.write_handled_tick(id, if is_waiting { previous_tick } else { tick });
        }
    }

    /// Restores the stamps after a load or a rollback. The current tick has reached every ticking
    /// object for which `is_pending` is false.
    pub(crate) fn reset_tick_stamps(&mut self, is_pending: impl Fn(ObjectId) -> bool) {
        for (id, slot) in Vec::from_iter(self.table.list_ticking()) {
            let tick = self.summary.tick.saturating_sub(is_pending(id).into());
            self.table.set_tick_stamp(slot, get_tick_stamp(tick));
        }
    }

    /// Lists the tasks that bring each arrived object's handler up to the tick before the current one.
    pub(super) fn list_missed_ticks(&mut self) -> Vec<TickTask> {
        let (mut tasks, tick) = (Vec::new(), self.summary.tick);
        self.load_backlogs.retain(|id| self.table.indexes.handled_ticks.contains_key(id));
        for id in Vec::from_iter(self.table.indexes.handled_ticks.keys().copied()) {
            if !self.table.get_object(id).is_some_and(|object| object.is_ticking) {
                self.table.write_row(id, RowKey::HANDLED_TICK, None);
            } else if !self.has_had_tick(id) && self.admit_tick(id, self.get_object_tick(id)) {
                let first_tick = self.get_object_tick(id);
                tasks.extend((first_tick..tick).map(|tick| TickTask::MissedTick(id, tick)));
            }
        }
        tasks
    }

    /// Records that the handler of `id` is about to see `tick`. Returns false if it already has.
    fn advance_handled_tick(&mut self, id: ObjectId, tick: Tick) -> bool {
        let is_hidden = self.has_had_tick(id);
        match self.table.indexes.handled_ticks.get(&id) {
            Some(&handled) if handled >= tick || is_hidden && handled + 1 < tick => return false,
            // It is over `MAX_MISSED_TICKS` behind the shard that it came from.
            Some(_) if tick < self.get_object_tick(id) => return false,
            // Regular ticks omit a hidden object, so its row has to last.
            Some(_) if tick < self.summary.tick || is_hidden => self.write_handled_tick(id, tick),
            Some(_) => self.table.write_row(id, RowKey::HANDLED_TICK, None),
            None => return tick == self.summary.tick && !is_hidden,
        }
        true
    }

    /// Makes a later tick run the handler of `id` for `tick`, which it has to miss.
    fn postpone_tick(&mut self, id: ObjectId, tick: Tick) {
        self.load_backlogs.insert(id);
        if tick == self.summary.tick
            && !self.has_had_tick(id)
            && !self.table.indexes.handled_ticks.contains_key(&id)
        {
            self.write_handled_tick(id, tick.saturating_sub(1));
        }
    }

    fn write_handled_tick(&mut self, id: ObjectId, tick: Tick) {
        self.table.write_row(id, RowKey::HANDLED_TICK, Some(Value::encode(&tick, &mut Vec::new())));
    }
}

impl Dispatcher<'_> {
    /// Runs the tick handler of `id` up to the current tick, if it is a late arrival.
    pub(crate) fn catch_up_late_arrival(&mut self, id: ObjectId) {
        if self.shard.is_late_arrival(id) {
            let ticks = self.shard.get_object_tick(id)..=self.shard.summary.tick;
            ticks.for_each(|tick| self.run_tick_handler(id, tick));
            // The current tick may have yet to list the object.
            if self.shard.table.get_object(id).is_some() {
                self.shard.record_handled_tick(id);
            }
        }
    }

    /// Runs the tick handler of `id` for `tick`, which is at most the shard's.
    #[inline]
    pub(super) fn run_tick_handler(&mut self, id: ObjectId, tick: Tick) {
        let (game, table) = (self.game, &self.shard.table);
        let slot = table.find_object(id).filter(|slot| table.get_slot(*slot).1.is_ticking);
        if slot.is_some() && !self.shard.admit_tick(id, tick) {
            return self.shard.postpone_tick(id, tick);
        }
        let Some(slot) = slot.filter(|_| self.shard.advance_handled_tick(id, tick)) else { return };
        self.shard.table.set_tick_stamp(slot, get_tick_stamp(tick));
        self.executor.max_object_tick = tick;
        self.watch_task(|dispatcher| {
            // A tick handler has no caller to report an error to, so nobody knows a failed one's ids.
            let counters = dispatcher.shard.summary.counters;
            if dispatcher.run_handler(id, |context| game.run_tick_handler(context)).is_err() {
                dispatcher.shard.summary.counters = counters;
            }
            if !game.space_systems.is_empty() {
                dispatcher.run_space_systems(id);
            }
        });
        self.executor.max_object_tick = Tick::MAX;
    }
}
