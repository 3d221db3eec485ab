//! One shard's work in one tick, as a sequence of tasks between which the server can do other work.

mod system_names;
mod unfinished;

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{ObjectId, Tick};
use worldcut_protocol::protocol::traffic::Pressure;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{RowKey, tag};

pub(crate) use self::unfinished::{CUT_ROW_KEYS, DeferredHandlers, can_resume_systems};
use worldcut_protocol::transfers::Cause;

use super::dispatch::Dispatcher;
use super::indexes::TimerEntry;
use super::table::Table;
use super::{ContinuationRetry, Invocation, PREFETCH_COUNT};
use crate::api::{
    Error, FIRST_WALL_CLOCK_DUE, Origin, Sender, Stored, TimerRow, Zone, get_wall_clock_due,
};

/// The most due timers that one tick lists. The next tick continues after them, so that those which
/// stay due block no others.
const MAX_LISTED_TIMER_COUNT: usize = 32_768;

/// One call of game code. Snapshots store it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum TickTask {
    /// The object, and the id of its timer.
    Timer(ObjectId, u64),
    TickHandler(ObjectId),
    /// The object's tick handler, for a tick before the current one.
    MissedTick(ObjectId, Tick),
    /// The index of the system.
    System(usize),
}

impl TickTask {
    pub(crate) fn get_object(self) -> Option<ObjectId> {
        match self {
            Self::Timer(object, _) | Self::TickHandler(object) | Self::MissedTick(object, _) => {
                Some(object)
            }
            Self::System(_) => None,
        }
    }
}

/// How far a shard has come in the current tick.
#[derive(Default)]
pub(crate) struct TickProgress {
    phase: Phase,
    /// The remaining tasks of the phase, last first.
    tasks: Vec<TickTask>,
    /// The same for tick handlers: each object, and the slot that it had at the start of the phase.
    ticking_objects: Vec<(ObjectId, usize)>,
    /// The objects that a resumed tick omits when it lists its tick handlers.
    excluded_objects: BTreeSet<ObjectId>,
    /// The last timer that a tick listed, if more were due.
    timer_cursor: Option<TimerEntry>,
    /// The skipped ticks that the next tick reports, if a resumed one has only deferred handlers left.
    next_skipped_count: u64,
}

/// Snapshots store it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Finished,
    Timers,
    TickHandlers,
    Systems,
}

impl Dispatcher<'_> {
    /// Runs the next task of the current tick, and returns true if there was none.
    pub(crate) fn run_tick_step(&mut self, progress: &mut TickProgress) -> bool {
        self.take_tick_task(progress).map(|task| self.run_tick_task(task)).is_none()
    }

    /// Returns the next task of the current tick. The call after `None` starts another tick.
    #[inline]
    pub(crate) fn take_tick_task(&mut self, progress: &mut TickProgress) -> Option<TickTask> {
        let TickProgress { phase, tasks, ticking_objects, excluded_objects, timer_cursor, .. } =
            progress;
        while tasks.is_empty() {
            match phase {
                Phase::Finished => {
                    *phase = Phase::Timers;
                    self.shard.summary.tick += 1;
                    self.shard.remove_past_arrivals();
                    self.shard.remove_expired_tombstones();
                    self.refresh_cell_mirrors();
                    self.refresh_continent_mirrors();
                    self.check_cell_splits();
                    self.migrate_misplaced_objects();
                    self.check_connections();
                    self.update_feeds();
                    self.resume_messages();
                    self.continue_index_builds();
                    self.push_events();
                    self.shard.table.indexes.apply_quarantines(&self.executor.quarantined);
                    for timer in self.list_due_timers(timer_cursor.take()) {
                        tasks.push(TickTask::Timer(timer.1, timer.2));
                        if tasks.len() == MAX_LISTED_TIMER_COUNT {
                            *timer_cursor = Some(timer);
                            break;
                        }
                    }
                }
                Phase::Timers => {
                    *phase = Phase::TickHandlers;
                    tasks.append(&mut self.shard.list_missed_ticks());
                    ticking_objects.extend(self.shard.table.list_ticking());
                    if !self.shard.table.indexes.arrivals.is_empty() {
                        ticking_objects.retain(|(id, _)| !self.shard.has_had_tick(*id));
                    }
                    if !excluded_objects.is_empty() {
                        ticking_objects.retain(|(id, _)| !excluded_objects.remove(id));
                        excluded_objects.clear();
                    }
                    ticking_objects.reverse();
                    prefetch_last_chunk(&self.shard.table, ticking_objects);
                }
                Phase::TickHandlers => {
                    if !ticking_objects.is_empty() {
                        return self.take_tick_handler(progress);
                    }
                    *phase = Phase::Systems;
                    tasks.extend((0..self.game.systems.len()).map(TickTask::System));
                }
                Phase::Systems => {
                    *phase = Phase::Finished;
                    self.shard.skipped_tick_count =
                        std::mem::take(&mut progress.next_skipped_count);
                    return None;
                }
            }
            tasks.reverse();
        }
        tasks.pop()
    }

    /// Lists the due timers after `cursor`: those with a tick, and then those with a wall-clock time.
    fn list_due_timers(&self, cursor: Option<TimerEntry>) -> impl Iterator<Item = TimerEntry> {
        let wall_clock_dues =
            FIRST_WALL_CLOCK_DUE..=get_wall_clock_due(self.executor.process.unix_time);
        [0..=self.shard.summary.tick, wall_clock_dues].into_iter().flat_map(move |dues| {
            let first = (*dues.start(), ObjectId(0), 0);
            let start = cursor.filter(|cursor| *cursor >= first).map_or(Included(first), Excluded);
            let timers = self.shard.table.indexes.timers.range((start, Unbounded)).copied();
            timers.take_while(move |timer| dues.contains(&timer.0))
        })
    }

    /// Returns the next task if that is a tick handler, and not the tick's first one.
    #[inline]
    pub(crate) fn take_tick_handler(&self, progress: &mut TickProgress) -> Option<TickTask> {
        let (id, slot) = progress.ticking_objects.pop()?;
        if progress.ticking_objects.len().is_multiple_of(PREFETCH_COUNT) {
            prefetch_last_chunk(&self.shard.table, &progress.ticking_objects);
        }
        self.shard.table.suggest_slot(slot);
        Some(TickTask::TickHandler(id))
    }

    /// Returns a number that tasks with the same game code share: the tag of a timer's message, or
    /// one for a ticking object's kind. Returns `None` if the timer or the object is gone.
    pub(crate) fn find_task_type(&self, task: TickTask) -> Option<u32> {
        let table = &self.shard.table;
        match task {
            TickTask::Timer(object, id) => {
                let row = table.get_row(object, RowKey::new(tag::TIMER, id))?;
                Some(codec::decode::<TimerRow>(row).ok()?.message.tag)
            }
            TickTask::TickHandler(object) | TickTask::MissedTick(object, _) => {
                Some(u32::MAX - table.get_slot(table.find_object(object)?).1.kind_index)
            }
            TickTask::System(index) => Some(self.game.systems[index].tag),
        }
    }

    pub(crate) fn run_tick_task(&mut self, task: TickTask) {
        let game = self.game;
        match task {
            TickTask::Timer(object, id) => self.fire_timer(object, id),
            TickTask::TickHandler(object) => self.run_tick_handler(object, self.shard.summary.tick),
            TickTask::MissedTick(object, tick) => self.run_tick_handler(object, tick),
            TickTask::System(index) => {
                let (system, object) = (&game.systems[index], ObjectId::from_zone(self.shard.id));
                let by_index =
                    HandlerId { object, tag: HandlerId::FIRST_SYSTEM_TAG + index as u32 };
                if (!game.needs_unsplit_zones(system) || self.shard.is_unsplit_zone())
                    && !(system.is_unnamed && by_index.is_quarantined(&self.executor.quarantined))
                {
                    let handler = HandlerId { object, tag: system.tag };
                    self.run_system(handler, |mut zone| (system.run)(&mut zone));
                }
            }
        }
    }

    /// Runs `system`, unless `handler` is quarantined.
    pub(crate) fn run_system(&mut self, handler: HandlerId, system: impl FnOnce(Zone)) {
        // A space's tick handler and systems share a task, and each system owns its handlers' commits.
        if let Some(task) = &mut self.executor.watched_task {
            task.owner = None;
        }
        self.watch_task(|dispatcher| {
            if dispatcher.executor.enter_handler(handler).is_ok() {
                dispatcher.executor.is_in_tick_function = true;
                // The panic hook has logged it, and each handler so far was atomic.
                let result = catch_unwind(AssertUnwindSafe(|| system(dispatcher.get_zone())));
                let error = result.err().map(|_| Error::new(Error::INTERNAL, "it panicked"));
                dispatcher.executor.leave_handler(dispatcher.game, error.as_ref());
                dispatcher.executor.is_in_tick_function = false;
            }
        });
    }

    /// Runs a timer's handler and removes the timer. Under overload it stays due, and under a
    /// quarantine it waits for the release.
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
        let now = match timer.due < FIRST_WALL_CLOCK_DUE {
            true => self.shard.get_object_tick(object),
            false => get_wall_clock_due(self.executor.process.unix_time),
        };
        if timer.due > now || !self.shard.admit_timer(object, (timer.due, timer_id)) {
            return;
        }
        let entry = (timer.due, object, timer_id);
        self.executor.refused_handler = None;
        if timer.message.tag == ContinuationRetry::TAG {
            self.retry_continuation(slot, key, timer.message);
            return self.suspend_timer(entry);
        }
        let counters = self.shard.summary.counters;
        let invocation =
            Invocation::new(slot, Sender::Timer, Origin::Discard).with_cause(Cause::Timer);
        let result = self.execute_handler(Invocation { is_new_work: true, ..invocation }, |cx| {
            cx.remove_row(key);
            game.run_handler(cx, timer.message)?;
            cx.conclude_step()
        });
        if result.is_err() {
            // Nobody receives the error, so nobody knows the ids that the handler has generated.
            self.shard.summary.counters = counters;
        }
        if result.as_ref().is_err_and(|error| error.code == Error::QUARANTINED) {
            self.suspend_timer(entry);
        }
        if let Some(error) = result.err().filter(|error| !error.is_temporary()) {
            // A timer has no caller, and these codes mean a mistake in the game, not a decision.
            let codes = [Error::UNREADABLE, Error::UNSUPPORTED, Error::LIMIT_EXCEEDED];
            let (tag, tick) = (timer.message.tag, self.executor.tick);
            if codes.contains(&&*error.code)
                && self.executor.process.handler_meter.admit_log_line(tag, "dropped timer", tick)
            {
                tracing::warn!(%object, tag, %error, "dropping a timer");
            }
            self.shard.table.write_row(object, key, None);
        }
    }

    /// Omits `timer` from later ticks until the release of the handler, if any, that it has needed:
    /// its own, or that of a first message or a job.
    fn suspend_timer(&mut self, timer: TimerEntry) {
        let (indexes, executor) = (&mut self.shard.table.indexes, &mut *self.executor);
        if let Some(handler) = executor.refused_handler.take()
            && indexes.timers.remove(&timer)
        {
            let on_all_objects = HandlerId { object: HandlerId::ALL_OBJECTS, ..handler };
            let is_global = on_all_objects.is_quarantined(&executor.quarantined);
            let handler = if is_global { on_all_objects } else { handler };
            indexes.suspended_timers.entry(handler).or_default().insert(timer);
        }
    }
}

/// Prefetches the components and the spatial index for the last chunk of `ticking_objects`.
fn prefetch_last_chunk(table: &Table, ticking_objects: &[(ObjectId, usize)]) {
    let mut chunks = ticking_objects.chunks(PREFETCH_COUNT).rev();
    let [chunk, next_chunk] = [(); 2].map(|()| chunks.next().unwrap_or_default());
    next_chunk.iter().for_each(|(_, slot)| table.get_objects().prefetch_index(*slot));
    let objects = chunk.iter().rev().filter_map(|(_, slot)| table.get_objects().get_value(*slot));
    table.indexes.positions.prefetch_moves(objects.clone());
    objects.for_each(|object| object.prefetch_components());
}
