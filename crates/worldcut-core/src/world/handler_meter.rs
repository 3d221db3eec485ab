//! Counts the runs, errors and time of each handler, and logs its errors at a limited rate.

use std::collections::HashMap;
use std::time::Duration;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use worldcut_protocol::ids::{ObjectId, Tick};
use worldcut_protocol::protocol::telemetry::{HandlerCounters, HandlerUsage};
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::settings::TICK_PERIOD;
use xxhash_rust::xxh3::xxh3_64;

use crate::api::{Error, Game};

/// A minute: the shortest time between two lines for one handler and error code.
const LOG_PERIOD_TICKS: Tick = 1_200;

/// The number of ticks over which the busy time is averaged.
const SMOOTHING_TICKS: u32 = 10;

#[derive(Default)]
pub(crate) struct HandlerMeter {
    /// By tag.
    counters: IndexMap<u32, HandlerCounters, FixedState>,
    /// The index in `counters` of the latest handler. The next one usually has the same tag.
    recent_index: usize,
    /// The index of the current task's first handler, which is charged its time, and the latest one.
    task_handlers: Option<(usize, HandlerId)>,
    /// By tag and a hash of the error code. One byte of it bounds the map, whatever codes occur.
    last_log_ticks: HashMap<(u32, u8), Tick, FixedState>,
    /// The time of all tasks, of which each tick removes the share 1 / [`SMOOTHING_TICKS`].
    recent_busy_time: Duration,
}

impl HandlerMeter {
    #[inline]
    pub(crate) fn record_run(&mut self, handler: HandlerId) {
        if self.counters.get_index(self.recent_index).is_none_or(|(tag, _)| *tag != handler.tag) {
            let entry = self.counters.entry(handler.tag);
            self.recent_index = entry.index();
            entry.or_default();
        }
        self.counters[self.recent_index].run_count += 1;
        self.task_handlers.get_or_insert((self.recent_index, handler)).1 = handler;
    }

    /// Counts and logs a failure of the latest handler.
    pub(crate) fn record_error(&mut self, game: &Game, tick: Tick, error: &Error) {
        let Some((_, HandlerId { object, tag })) = self.task_handlers else { return };
        let counters = self.counters.entry(tag).or_default();
        counters.error_count += 1;
        let error_count = counters.error_count;
        if self.admit_log_line(tag, &error.code, tick) {
            let (handler, error) = (game.handler_names.get(&tag), error.truncate());
            let (code, cause) = (&*error.code, &*error.message);
            tracing::info!(handler, tag, %object, code, cause, error_count, "a handler failed");
        }
    }

    /// Logs the `error` of work on `object` that has no caller. `tag` is that of its message, if known.
    #[cold]
    pub(crate) fn log_discarded_error(
        &mut self,
        game: &Game,
        tick: Tick,
        (object, tag): (ObjectId, Option<u32>),
        error: &Error,
    ) {
        // If a handler has returned the error, this period already has a line for it.
        if self.admit_log_line(tag.unwrap_or(u32::MAX), &error.code, tick) {
            let message_type = tag.and_then(|tag| Some(game.types.get(&tag)?.name));
            let (code, cause) = (&*error.code, &*error.message);
            tracing::info!(message_type, tag, %object, code, cause, "no caller receives an error");
        }
    }

    /// Returns true at most once per period for each `tag` and `code`.
    pub(crate) fn admit_log_line(&mut self, tag: u32, code: &str, tick: Tick) -> bool {
        let key = (tag, xxh3_64(code.as_bytes()) as u8);
        // A rollback or a restore lowers the tick.
        let is_due = self
            .last_log_ticks
            .get(&key)
            .is_none_or(|last| last.abs_diff(tick) >= LOG_PERIOD_TICKS);
        if is_due {
            self.last_log_ticks.insert(key, tick);
        }
        is_due
    }

    /// Takes the time of one action, message, timer, tick handler or system.
    #[inline]
    pub(crate) fn finish_task(&mut self, cost: Duration) {
        self.recent_busy_time += cost;
        if let Some((index, _)) = self.task_handlers.take() {
            self.counters[index].busy_time += cost;
        }
    }

    /// Returns the moving average of the share of a tick that tasks take. Call it once in each tick.
    pub(crate) fn update_busy_percent(&mut self) -> u8 {
        let mean_time = self.recent_busy_time / SMOOTHING_TICKS;
        self.recent_busy_time -= mean_time;
        (100.0 * mean_time.div_duration_f32(TICK_PERIOD)).min(100.0) as u8
    }

    pub(crate) fn list_usage(&self, game: &Game) -> Vec<HandlerUsage> {
        Vec::from_iter(game.handler_names.iter().map(|(&tag, name)| {
            let counters = self.counters.get(&tag).copied().unwrap_or_default();
            HandlerUsage { tag, name: name.clone(), counters }
        }))
    }
}

impl Game {
    /// Lists every handler, with counters of zero.
    #[doc(hidden)]
    pub fn list_handlers(&self) -> Vec<HandlerUsage> {
        HandlerMeter::default().list_usage(self)
    }
}
