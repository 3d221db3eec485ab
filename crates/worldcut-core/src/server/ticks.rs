//! The tick loop. A tick is a sequence of short steps, and messages are applied between them.

use std::time::Duration;

use super::Server;
use super::meter::Activity;
use super::overload::{InboxDelay, Throttle};
use crate::api::Zone;
use crate::ids::ShardId;
use crate::node::Time;
use crate::protocol::traffic::Pressure;
use crate::settings::TICK_PERIOD;
use crate::world::TickProgress;

/// Fewer messages than this are not worth the extra poll that would time them.
const MIN_TIMED_MESSAGE_COUNT: u32 = 64;

/// The number of evenly spaced times within a period at which servers tick.
const PHASE_COUNT: u32 = 25;

/// The most ticks that a server runs without waiting, to keep its schedule.
pub(super) const MAX_LATE_TICKS: u64 = 2;

/// During a tick, the server turns to everything else once per this much of the tick's own work.
/// A backlog of messages therefore cannot stretch a short tick, and a long tick delays no message.
const TICK_SLICE: Duration = Duration::from_millis(1);

/// A tick should start within this time of being due, and end this long before the next one is.
const TICK_MARGIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Ticker {
    /// The start of the last tick of this run, and when the next one is due.
    last_start: Option<Time>,
    due: Option<Time>,
    /// The shards that have yet to finish the current tick, last first.
    pending_shards: Vec<ShardId>,
    progress: TickProgress,
    /// The time of the current slice's first step.
    slice_start: Option<Time>,
    /// The messages that the current shard has sent in this tick.
    sent_count: u32,
    throttle: Throttle,
    inbox_delay: InboxDelay,
    /// The memory that journals held at the start of the tick.
    pub journal_bytes: usize,
}

impl Ticker {
    pub fn is_in_tick(&self) -> bool {
        !self.pending_shards.is_empty()
    }
}

impl Server {
    /// Runs one step of the current tick, unless there is none or its slice has ended.
    pub(super) fn continue_tick(&mut self, now: Time) -> bool {
        let ticker = &mut self.run.ticker;
        if !ticker.is_in_tick() || now >= *ticker.slice_start.get_or_insert(now) + TICK_SLICE {
            ticker.slice_start = None;
            return false;
        }
        let ticked_shard = self.run_tick_step();
        self.meter.start_interval(now, Activity::Tick(ticked_shard));
        true
    }

    /// Returns the time by which the current tick should end, or else the next one start.
    pub fn get_tick_deadline(&self) -> Time {
        match self.run.ticker.due {
            Some(due) if self.run.ticker.is_in_tick() => due.saturating_sub(TICK_MARGIN),
            Some(due) => due + TICK_MARGIN,
            None => Time::MAX,
        }
    }

    /// Starts a tick if one is due, applies some messages, and returns when there is more to do.
    pub(super) fn run_world(&mut self, now: Time) -> Time {
        if !self.run.is_running {
            return Time::MAX;
        }
        self.update_pressure();
        // Servers start at one directive. Their ticks would stay in phase, and arrive as one burst.
        let phase =
            TICK_PERIOD * (self.config.id.index % PHASE_COUNT * 7 % PHASE_COUNT) / PHASE_COUNT;
        let due = *self.run.ticker.due.get_or_insert(now + phase);
        if now >= due && !self.run.ticker.is_in_tick() {
            self.start_tick(now, due);
        }
        let message_count = self.apply_messages();
        let queued_count = self.run.inbox.get_message_count();
        self.run.ticker.inbox_delay.record_step(now, message_count as usize, queued_count);
        if message_count >= MIN_TIMED_MESSAGE_COUNT {
            self.meter.start_interval(now, Activity::Messages(message_count));
        } else if !self.run.ticker.is_in_tick() {
            return self.run.ticker.due.unwrap_or(now);
        }
        now
    }

    fn start_tick(&mut self, now: Time, due: Time) {
        self.run.rewrite.pace.record_tick(now - due);
        let ticker = &mut self.run.ticker;
        let work_time = std::mem::take(&mut self.meter.tick_work_time);
        ticker.throttle.start_tick(now - due, work_time, self.is_relay_congested);
        self.meter.record_tick(now, ticker.last_start.replace(now).map(|start| now - start));
        // A late tick shortens the next gap, which keeps the rate; a long delay is not made up.
        ticker.due = Some((due + TICK_PERIOD).max(now.saturating_sub(TICK_PERIOD)));
        ticker.pending_shards.extend(self.shards.keys().rev());
        self.run.ticker.journal_bytes = self.sum_journal_bytes();
        self.executor.tick += 1;
    }

    /// Returns the shard whose step it ran.
    fn run_tick_step(&mut self) -> ShardId {
        let ticker = &mut self.run.ticker;
        let id = *ticker.pending_shards.last().expect("a tick is under way");
        let owned = self.shards.get_mut(&id).filter(|_| self.executor.owns_shard(id));
        let allowance = ticker.throttle.get_limit().saturating_sub(ticker.sent_count);
        self.executor.send_allowance = Some(allowance);
        let is_finished = owned.is_none_or(|owned| {
            let (game, executor) = (&*self.game, &mut self.executor);
            Zone { game, shard: &mut owned.shard, executor }.run_tick_step(&mut ticker.progress)
        });
        let remaining = self.executor.send_allowance.take().unwrap_or_default();
        ticker.sent_count += allowance - remaining;
        if is_finished {
            ticker.throttle.record_shard(std::mem::take(&mut ticker.sent_count));
            ticker.pending_shards.pop();
            ticker.progress = TickProgress::default();
        }
        id
    }

    fn update_pressure(&mut self) {
        let (settings, run) = (&self.config.settings.server, &mut self.run);
        let inbox = Pressure::from_usage(run.inbox.get_cost(), settings.max_queue_bytes)
            .max(run.ticker.inbox_delay.get_pressure());
        let sent =
            Pressure::from_usage(run.channels.get_unacknowledged_bytes(), settings.max_queue_bytes);
        let journal = Pressure::from_usage(run.ticker.journal_bytes, settings.max_journal_bytes);
        run.channels.pressure = inbox;
        self.executor.congested = run.channels.list_congested().collect();
        // A peer that fills up although no one addresses it gets forwarded messages, which only
        // stopping all new work can stem.
        let is_peer_full = self.executor.congested.values().any(|peer| *peer == Pressure::Full);
        let peers = if is_peer_full { Pressure::High } else { Pressure::Normal };
        self.executor.pressure = inbox.max(sent).max(journal).max(peers);
    }
}
