//! The tick loop. A tick is a sequence of short steps, and the queued work runs between them.

#[cfg(test)]
mod actor_limit_tests;
#[cfg(test)]
mod job_tests;
#[cfg(test)]
mod migration_tests;
mod mirror_waits;
#[cfg(test)]
mod move_tests;
#[cfg(test)]
mod resume_tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use worldcut_protocol::ids::{ShardId, Tick};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::traffic::Flow;
use worldcut_protocol::settings::TICK_PERIOD;

use super::Server;
use super::scheduler::MAX_UNPLANNED_COST;
use super::step::{Clock, STEP_TIME, Step};
use crate::world::{Dispatcher, MAX_MISSED_TICKS, Shard, TickProgress, TickTask};

/// The most ticks that a server runs without waiting, to keep its schedule.
pub(super) const MAX_LATE_TICKS: u64 = 2;

/// A tick should start within this time of being due, and end this long before the next one is.
const TICK_MARGIN: Duration = Duration::from_millis(10);

/// A tick defers its remaining timers and tick handlers once those have taken this long.
const HANDLER_BUDGET: Duration = Duration::from_millis(20);

/// A shard that has missed ticks, in a move or a pause, runs them while the server's tick has taken
/// less than this. A server whose regular tick takes longer is overloaded, and its shards skip them.
const CATCH_UP_BUDGET: Duration = Duration::from_millis(30);

/// Tick handlers are timed together for about this long. A reading of the clock takes a fifth of
/// the time of a simple one.
const BATCH_TIME: Duration = Duration::from_micros(20);
const MAX_BATCH_LENGTH: f32 = 64.0;

/// Reading the routes of this many shards in order takes as long as one message's cache misses there.
const SHARDS_PER_MISS: usize = 128;

/// The longest tick gap that the scheduler plans for. Estimates can be low, and the promise is 100 ms.
const MAX_PLANNED_GAP: Duration = Duration::from_millis(75);

/// A gap is at risk if it is expected to exceed [`MAX_PLANNED_GAP`] by this much.
const URGENCY_MARGIN: Duration = Duration::from_millis(10);

/// This many ticks in a row may take over two periods, as on a host that loses CPU time, before the
/// scheduler expects that of the next one and stops defending its gap.
const MAX_STALLED_TICKS: u32 = 8;

#[derive(Default)]
pub(super) struct Ticker {
    /// The start of the last tick of this run, and when the next one is due.
    last_start: Option<Time>,
    due: Option<Time>,
    last_end: Time,
    /// The shards that have yet to finish the current tick, last first.
    pending_shards: Vec<ShardId>,
    /// The length of that list at the start of the tick.
    shard_count: usize,
    progress: BTreeMap<ShardId, TickProgress>,
    /// The shards that run no game code until they have their mirrors.
    pub mirror_waits: BTreeSet<ShardId>,
    /// Every shard has had its regular tick, and `pending_shards` make up for missed ones.
    is_catching_up: bool,
    /// How many regular ticks in a row have left no time for missed ones.
    long_tick_count: u32,
    /// The time that the current tick's steps have taken, and the part of it outside systems.
    work_time: Duration,
    handler_time: Duration,
    /// The last tick's `work_time`, subject to [`MAX_STALLED_TICKS`].
    previous_work_time: Duration,
    /// How many ticks in a row have had a `work_time` of over two periods.
    stalled_tick_count: u32,
    /// How many tick handlers like the last ones fit in [`BATCH_TIME`].
    max_batch_length: u32,
    /// The time that queued work has taken since the tick started.
    pub queued_work_time: Duration,
    /// The memory that journals and in-flight logs held at the start of the tick.
    pub journal_bytes: usize,
}

impl Ticker {
    pub(super) fn is_in_tick(&self) -> bool {
        !self.pending_shards.is_empty()
    }

    pub(super) fn get_due_time(&self) -> Time {
        self.due.unwrap_or_default()
    }

    fn reset_work_time(&mut self) {
        let work_time = std::mem::take(&mut self.work_time);
        let is_stalled = work_time > 2 * TICK_PERIOD;
        self.stalled_tick_count =
            if is_stalled { self.stalled_tick_count.saturating_add(1) } else { 0 };
        if !is_stalled || self.stalled_tick_count > MAX_STALLED_TICKS {
            self.previous_work_time = work_time;
        }
    }

    /// Returns the cost of the slowest handler that may start at `now`, between two ticks.
    pub(super) fn get_gap_slack(&self, now: Time) -> Duration {
        (self.last_start.unwrap_or(now) + MAX_PLANNED_GAP)
            .saturating_sub(now)
            .max(MAX_UNPLANNED_COST)
    }

    /// The same during a tick. Queued work gets at most as much time as the tick has had, and an
    /// eighth of that beyond [`MAX_PLANNED_GAP`]. A slow handler must let the tick end in its period.
    fn get_tick_slack(&self, now: Time) -> Option<Duration> {
        let elapsed = now.saturating_sub(self.last_start?);
        if self.queued_work_time > self.work_time {
            None
        } else if self.previous_work_time > 2 * TICK_PERIOD {
            // No schedule keeps the gaps of such ticks short.
            Some(Duration::MAX)
        } else {
            let remaining_work = self.previous_work_time.saturating_sub(self.work_time);
            let slack =
                TICK_PERIOD.saturating_sub(elapsed + remaining_work).max(MAX_UNPLANNED_COST);
            (!self.is_gap_too_long(now) || self.queued_work_time <= self.work_time / 8)
                .then_some(slack)
        }
    }

    /// Returns whether the current tick is expected to reach [`MAX_PLANNED_GAP`], and deferring other
    /// work could keep its gap within the promise.
    pub(super) fn is_gap_too_long(&self, now: Time) -> bool {
        self.is_in_tick() && self.compute_gap_deadline(now).is_some_and(|deadline| now >= deadline)
    }

    /// Returns the time from which the work that remains at `now` would end after [`MAX_PLANNED_GAP`].
    fn compute_gap_deadline(&self, now: Time) -> Option<Time> {
        let start = self.last_start.filter(|_| self.previous_work_time <= 2 * TICK_PERIOD)?;
        // Each step is followed by a poll. The limit keeps one preemption from being extrapolated.
        let overhead = now.saturating_sub(start + self.work_time + self.queued_work_time);
        let overhead_ratio = overhead.div_duration_f32(self.work_time).min(1.0);
        let remaining_time = self.estimate_remaining_work().mul_f32(1.0 + overhead_ratio);
        Some((start + MAX_PLANNED_GAP).saturating_sub(remaining_time))
    }

    /// Expects the tick to take as long as the last one, or longer if its shards so far have been slow.
    fn estimate_remaining_work(&self) -> Duration {
        let Some(later_count) = self.pending_shards.len().checked_sub(1) else { return Time::ZERO };
        // The first tick of a run has the largest backlog, and no predecessor to predict it.
        let is_first = self.previous_work_time.is_zero();
        let expected_work = if is_first { TICK_PERIOD } else { self.previous_work_time };
        let started_count = self.shard_count.saturating_sub(later_count).max(1);
        let extrapolated = match self.is_catching_up {
            true => Duration::ZERO,
            false => self.work_time * later_count as u32 / started_count as u32,
        };
        expected_work.saturating_sub(self.work_time).max(extrapolated)
    }
}

impl Server {
    /// Returns the time by which the current tick should end, or else the next one start.
    pub fn get_tick_deadline(&self) -> Time {
        match self.run.ticker.due {
            Some(due) if self.run.ticker.is_in_tick() => due.saturating_sub(TICK_MARGIN),
            Some(due) => due + TICK_MARGIN,
            None => Time::MAX,
        }
    }

    /// Returns the period in which the thread needs a whole core to keep the current gap within the
    /// promise. It ends when that is broken.
    pub fn get_urgent_period(&self, now: Time) -> Range<Time> {
        let ticker = &self.run.ticker;
        let times = ticker.compute_gap_deadline(now).zip(ticker.last_start);
        times.map_or(Time::ZERO..Time::ZERO, |(deadline, start)| {
            deadline + URGENCY_MARGIN..start + 2 * TICK_PERIOD
        })
    }

    /// Runs the remaining systems of a shard that has started them, just before a cut.
    ///
    /// After [`MAX_PLANNED_GAP`] the server should serve the network again, and the snapshot names the
    /// rest. A patch cannot tell systems with one name apart, so those get a quarter of the failure timeout.
    /// No system starts after that time, which includes a long step that no heartbeat has followed.
    pub(super) fn finish_systems(&mut self) {
        let shard = self.run.ticker.pending_shards.last().copied();
        let shard = shard.filter(|shard| !self.run.ticker.mirror_waits.contains(shard));
        let Some(shard) = shard.filter(|shard| self.runs_shard(*shard)) else { return };
        let mut step = Step::new(self.clock.clone(), Time::ZERO);
        let max_time = Duration::from_millis(self.config.settings.failure.timeout_ms) / 4;
        while let Some(progress) = self.run.ticker.progress.get_mut(&shard)
            && self.run.scheduler.unreported_time + step.now < max_time
            && (step.now < MAX_PLANNED_GAP || progress.is_between_namesakes(&self.game))
            && let Some(task) = progress.take_remaining_system()
        {
            let cost = self.run_tick_work(shard, &mut step, |it| it.run_tick_task(task));
            self.tick_phase.record_system(cost);
        }
        self.run.ticker.work_time += step.now;
        self.run.scheduler.record_step(step.now);
    }

    /// Writes the rest of each shard's tick into the shard, just before a cut.
    pub(super) fn save_unfinished_ticks(&mut self) {
        let get_tick = |id| self.shards.get(&id).map(|owned| owned.shard.summary.tick);
        let mut deferred = self.run.tick_queue.list_handlers(get_tick);
        for (id, owned) in self.shards.iter_mut().filter(|(id, _)| self.executor.owns_shard(**id)) {
            let progress = self.run.ticker.progress.entry(*id).or_default();
            let handlers = deferred.remove(id).unwrap_or_default();
            owned.shard.save_unfinished_tick(&self.game, progress, handlers);
        }
    }

    /// Makes `shard` continue with the tick that its snapshot has interrupted, if any.
    pub(super) fn resume_unfinished_tick(&mut self, shard: &mut Shard) {
        let progress = shard.load_unfinished_tick(&self.game);
        self.run.ticker.progress.insert(shard.id, progress);
    }

    /// See [`worldcut_protocol::protocol::control::ServerStatus::finished_tick`].
    pub(super) fn get_finished_tick(&self) -> Tick {
        let ticks = self.shards.values().map(|owned| owned.shard.summary.tick.saturating_sub(1));
        ticks.min().filter(|_| self.run.tick_queue.deferred.is_empty()).unwrap_or(0)
    }

    /// Advances the shards to the end of `idle_tick`, before their first handler of a generation.
    pub(super) fn skip_idle_ticks(&mut self, idle_tick: Tick) {
        self.executor.tick = self.executor.tick.max(idle_tick);
        for (id, owned) in &mut self.shards {
            if owned.shard.summary.tick < idle_tick {
                (owned.shard.summary.tick, owned.shard.skipped_tick_count) = (idle_tick, 0);
                owned.shard.reset_tick_stamps(|_| false);
                self.run.ticker.progress.remove(id);
            }
        }
    }

    /// Runs a step of the tick that is under way or due. Returns the cost of the slowest queued
    /// handler that may follow, or `None` if the tick's next step must.
    pub(super) fn advance_tick(&mut self, step: &mut Step) -> Option<Duration> {
        let start = step.now;
        let Some(due) = self.run.ticker.due else {
            // The driver learns the first tick's deadline only after this poll.
            let (index, may_align) = (self.config.id.index, !self.reporter.is_host_crowded);
            self.run.ticker.due =
                Some(self.tick_phase.schedule_first_tick(start, index, may_align));
            return Some(self.run.ticker.get_gap_slack(start));
        };
        if !self.run.ticker.is_in_tick() {
            if start < due {
                return Some(self.run.ticker.get_gap_slack(start));
            }
            self.start_tick(start, due);
        }
        let coarse_clock = self.coarse_clock.as_ref().unwrap_or(&self.clock).clone();
        while step.has_time()
            && let Some(&shard) = self.run.ticker.pending_shards.last()
        {
            let mut progress = std::mem::take(self.run.ticker.progress.entry(shard).or_default());
            while step.has_time() {
                if self.continue_shard_tick(shard, &mut progress, &coarse_clock, step).is_none() {
                    self.finish_shard_tick(self.run.ticker.work_time + (step.now - start));
                    break;
                }
            }
            self.run.ticker.progress.insert(shard, progress);
        }
        let ticker = &mut self.run.ticker;
        ticker.work_time += step.now - start;
        if ticker.is_in_tick() {
            return ticker.get_tick_slack(step.now);
        }
        ticker.last_end = step.now;
        self.tick_phase.record_tick_end(step.now, !self.reporter.is_host_crowded);
        if self.are_views_starting() {
            return Some(self.run.ticker.get_gap_slack(step.now));
        }
        // No later moment is further from the next tick.
        Some(Duration::MAX)
    }

    /// A shard's first views take several rounds, and a slow handler after each tick would stretch them.
    fn are_views_starting(&self) -> bool {
        self.executor.process.has_views
            && self.shards.values().any(|owned| owned.shard.are_views_starting(self.executor.tick))
    }

    /// Ends the tick of the last pending shard. After the last one, those that are behind tick again.
    fn finish_shard_tick(&mut self, work_time: Duration) {
        let ticker = &mut self.run.ticker;
        ticker.pending_shards.pop();
        let has_time = work_time < CATCH_UP_BUDGET;
        if ticker.is_catching_up && !has_time {
            ticker.pending_shards.clear();
        }
        if ticker.is_in_tick() {
            return;
        }
        if !ticker.is_catching_up {
            ticker.long_tick_count =
                if has_time { 0 } else { ticker.long_tick_count.saturating_add(1) };
        }
        (ticker.is_catching_up, ticker.handler_time) = (true, Duration::ZERO);
        for (&id, owned) in self.shards.iter_mut().filter(|_| has_time) {
            if owned.shard.summary.tick < self.executor.tick
                && self.executor.owns_shard(id)
                && !owned.shard.mirrors.is_awaited()
            {
                owned.shard.is_catching_up = true;
                ticker.pending_shards.push(id);
            }
        }
        self.record_deferred_ticks();
    }

    /// Makes the deferred tick handlers of each shard that is catching up run once for each tick.
    /// Missed ticks leave them no time to run in between, and a mere preemption defers one.
    fn record_deferred_ticks(&mut self) {
        for (shard, object) in self.run.tick_queue.list_ticking_objects() {
            let owned = self.shards.get_mut(&shard).filter(|_| self.executor.owns_shard(shard));
            if let Some(owned) = owned.filter(|owned| owned.shard.is_catching_up) {
                owned.shard.record_deferred_tick(object);
            }
        }
    }

    fn start_tick(&mut self, now: Time, due: Time) {
        let run = &mut self.run;
        run.grants.record_tick(now - due, self.transport_delay);
        let ticker = &mut run.ticker;
        let ready_time = due.max(ticker.last_end).max(run.scheduler.slow_handler_end);
        let gap = ticker.last_start.replace(now).map(|start| now.saturating_sub(start));
        let work_times = [ticker.work_time, ticker.queued_work_time];
        if let Some(usage) = self.meter.record_tick(now, gap, work_times) {
            run.grants.record_thread_usage(usage);
        }
        // A late tick shortens the next gap, which keeps the rate; a long delay is not made up.
        let next_due = (due + TICK_PERIOD).max(now.saturating_sub(TICK_PERIOD));
        ticker.due =
            Some(self.tick_phase.schedule_next_tick(next_due, !self.reporter.is_host_crowded));
        ticker.pending_shards.extend(self.shards.keys().rev());
        ticker.progress.retain(|shard, _| self.shards.contains_key(shard));
        ticker.shard_count = ticker.pending_shards.len();
        ticker.reset_work_time();
        (ticker.handler_time, ticker.queued_work_time) = Default::default();
        run.requests.start_tick(now);
        run.inbox.deferred.decay_costs();
        run.tick_queue.start_tick();
        self.run.ticker.journal_bytes = self.sum_journal_bytes() + self.sum_in_flight_bytes();
        // One long tick can be a pause of the process.
        let max_missed = if self.run.ticker.long_tick_count > 1 { 0 } else { MAX_MISSED_TICKS };
        let first_tick = self.executor.tick.saturating_sub(max_missed);
        for (id, owned) in self.shards.iter_mut().filter(|(id, _)| self.executor.owns_shard(**id)) {
            let is_resumed = self.run.ticker.progress.get(id).is_some_and(TickProgress::is_in_tick);
            let shard = &mut owned.shard;
            let count = if is_resumed { 0 } else { first_tick.saturating_sub(shard.summary.tick) };
            shard.skipped_tick_count += count;
            shard.summary.tick += count;
            shard.is_catching_up = false;
        }
        self.run.ticker.is_catching_up = false;
        self.executor.tick += 1;
        if self.run.admission.count_sends() * SHARDS_PER_MISS > self.executor.owners.len() {
            self.executor.prefetch_routes();
            self.run.channels.prefetch_channels();
        }
        self.update_admission(now.saturating_sub(ready_time));
    }

    /// Runs or defers the next task of `shard`, or a batch of its tick handlers. Returns `None` if
    /// its tick has ended.
    fn continue_shard_tick(
        &mut self,
        shard: ShardId,
        progress: &mut TickProgress,
        coarse_clock: &Clock,
        step: &mut Step,
    ) -> Option<()> {
        let owned = self.shards.get_mut(&shard).filter(|_| self.executor.owns_shard(shard))?;
        let (game, executor, run) = (&*self.game, &mut self.executor, &mut self.run);
        let mut dispatcher = Dispatcher { game, shard: &mut owned.shard, executor };
        if dispatcher.shard.mirrors.is_awaited() {
            dispatcher.count_mirror_tick();
            return None;
        }
        let mut task = dispatcher.take_tick_task(progress)?;
        let is_over_budget = run.ticker.handler_time > HANDLER_BUDGET;
        if run.tick_queue.defer_task(&dispatcher, task, is_over_budget) {
            owned.usage.busy_time += step.measure_cost();
            return Some(());
        }
        // A timer's row is gone once it has run. A tick handler's type is needed only if it was slow.
        let timer_type =
            matches!(task, TickTask::Timer(..)).then(|| dispatcher.find_task_type(task));
        let is_tick_handler = matches!(task, TickTask::TickHandler(_));
        let max_length = if is_tick_handler { run.ticker.max_batch_length } else { 0 };
        let mut queue = std::mem::take(&mut run.tick_queue);
        let (start, mut length, mut has_clock_advanced) = (coarse_clock(), 1, false);
        let cost = self.run_tick_work(shard, step, |dispatcher| {
            dispatcher.run_tick_task(task);
            loop {
                has_clock_advanced = coarse_clock() != start;
                let has_room = !has_clock_advanced && length < max_length;
                let Some(next) = has_room.then(|| dispatcher.take_tick_handler(progress)).flatten()
                else {
                    break;
                };
                length += 1;
                if !queue.defer_task(dispatcher, next, is_over_budget) {
                    // The last handler is charged the whole batch, since a slow one ends it.
                    dispatcher.executor.process.handler_meter.finish_task(Duration::ZERO);
                    task = next;
                    dispatcher.run_tick_task(task);
                }
            }
        });
        self.run.tick_queue = queue;
        if is_tick_handler {
            self.run.ticker.max_batch_length =
                (BATCH_TIME * length).div_duration_f32(cost).min(MAX_BATCH_LENGTH) as u32;
        }
        let Some(object) = task.get_object() else {
            self.tick_phase.record_system(cost);
            return Some(());
        };
        self.run.ticker.handler_time += cost;
        // If neither holds, the slow handler is unknown. It took less than the clock's resolution.
        if cost > STEP_TIME && (length == 1 || has_clock_advanced) {
            let owned = self.shards.get_mut(&shard)?;
            let dispatcher = Dispatcher {
                game: &self.game,
                shard: &mut owned.shard,
                executor: &mut self.executor,
            };
            if let Some(task_type) = timer_type.unwrap_or_else(|| dispatcher.find_task_type(task)) {
                self.run.tick_queue.deferred.charge_flow(Flow::Object(object), cost);
                self.run.tick_queue.deferred.charge_flow(Flow::Type(shard, task_type), cost);
            }
        }
        Some(())
    }

    /// Runs `work` within the shard's allowance of sends, and returns its cost.
    pub(super) fn run_tick_work(
        &mut self,
        shard: ShardId,
        step: &mut Step,
        work: impl FnOnce(&mut Dispatcher),
    ) -> Duration {
        let allowance = self.run.admission.get_allowance(shard);
        self.executor.send_allowance = Some(allowance);
        let cost = self.run_metered(shard, step, work);
        let remaining = self.executor.send_allowance.take().unwrap_or_default();
        self.run.admission.record_sends(shard, allowance - remaining);
        cost
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;
    use std::sync::atomic::{AtomicU32, AtomicU64};
    use std::sync::{Arc, Mutex};

    use worldcut_protocol::ids::{NodeId, Role};
    use worldcut_protocol::node::NodeConfig;
    use worldcut_protocol::protocol::control::Directive;
    use worldcut_protocol::protocol::session::{Principal, RequestKind, SessionRequest};
    use worldcut_protocol::topology::{Machine, Topology, WorldMap};

    use super::super::cut::OwnedShard;
    use super::*;
    use crate::api::Game;
    use crate::world::Executor;

    /// Returns a running server with one shard.
    pub(super) fn start_server(game: Game) -> Server {
        start_server_with_map(game, WorldMap::new(1, 1))
    }

    /// Returns a running server that has every shard of `map`.
    pub(super) fn start_server_with_map(game: Game, map: WorldMap) -> Server {
        let machines = vec![Machine { host: "localhost".into(), rack: 0 }];
        let topology = Arc::new(Topology::new(machines, map, |_| 0));
        let (id, settings, defects) =
            (NodeId::new(Role::Server, 0), Default::default(), Default::default());
        let config = NodeConfig { id, incarnation: 0, topology, settings, defects };
        let mut server = Server::new(config, Arc::new(game));
        for shard_id in map.list_shards() {
            let executor = Executor::new(id, map, 0, defects);
            let (shard, tail) = Shard::create(shard_id, &server.game, executor);
            server.shards.insert(shard_id, OwnedShard::new(shard, 0, tail));
        }
        server.run.is_running = true;
        server
    }

    #[test]
    fn the_directive_of_a_new_leader_ends_the_wait_for_the_cuts_of_the_last() {
        let (mut server, mut effects) =
            (start_server(Game::new(Default::default())), Default::default());
        let (leader, scheduled_time) = (NodeId::new(Role::Manager, 0), Time::from_secs(1));
        let directive =
            Directive { term: 1, scheduled_cut: 3, scheduled_time, ..Default::default() };
        server.handle_directive(Time::ZERO, leader, directive, &mut effects);
        server.follow_cuts(&directive, &mut effects);
        assert_eq!(server.make_due_cuts(Time::ZERO, &mut effects), scheduled_time);
        assert!(server.executor.epoch <= 1);
        let directive = Directive { term: 2, ..Default::default() };
        server.handle_directive(Time::ZERO, leader, directive, &mut effects);
        assert_eq!(server.executor.epoch, 4);
    }

    /// Returns the gap of a tick of 40 steps of 1 ms under an unlimited backlog, if each poll takes
    /// `poll_time` more.
    fn compute_gap(previous_work_time: Duration, poll_time: Duration) -> Duration {
        let (last_start, pending_shards) = (Some(Time::ZERO), vec![ShardId(0)]);
        let mut ticker =
            Ticker { last_start, pending_shards, previous_work_time, ..Ticker::default() };
        let mut now = Time::ZERO;
        for _ in 0..40 {
            ticker.work_time += STEP_TIME;
            now += STEP_TIME + poll_time;
            if ticker.get_tick_slack(now).is_some() {
                ticker.queued_work_time += STEP_TIME;
                now += STEP_TIME;
            }
        }
        now
    }

    #[test]
    fn a_backlog_leaves_time_for_the_polls_of_a_long_tick() {
        // A previous time of 0 is that of the first tick of a run.
        for previous_ms in [40, 0] {
            let gap = compute_gap(Duration::from_millis(previous_ms), Duration::from_micros(600));
            assert!(gap <= MAX_PLANNED_GAP + 3 * STEP_TIME, "{gap:?} after {previous_ms} ms");
        }
        let gap = compute_gap(Duration::from_millis(40), Duration::ZERO);
        assert!(gap >= MAX_PLANNED_GAP, "the backlog got only {gap:?} - 40ms");
    }

    /// Returns a ticker that has run 2 of 8 shards in `work_ms`, after ticks of `previous_ms`.
    fn build_ticker(previous_ms: &[u64], work_ms: u64) -> Ticker {
        let (last_start, pending_shards) = (Some(Time::ZERO), vec![ShardId(0); 7]);
        let mut ticker = Ticker { last_start, pending_shards, shard_count: 8, ..Ticker::default() };
        for time_ms in previous_ms {
            ticker.work_time = Duration::from_millis(*time_ms);
            ticker.reset_work_time();
        }
        Ticker { work_time: Duration::from_millis(work_ms), ..ticker }
    }

    #[test]
    fn a_tick_whose_first_shards_are_slow_expects_a_long_gap() {
        let is_too_long = |ms| build_ticker(&[24], ms).is_gap_too_long(Time::from_millis(ms));
        assert_eq!([6, 18, 20].map(is_too_long), [false, false, true]);
    }

    #[test]
    fn gaps_are_defended_after_stalled_ticks_unless_every_tick_is_that_long() {
        let is_defended = |previous_ms: &[u64]| {
            build_ticker(previous_ms, 30).is_gap_too_long(Time::from_millis(30))
        };
        assert!(is_defended(&[24, 150, 150]));
        assert!(!is_defended(&[150; MAX_STALLED_TICKS as usize + 1]));
    }

    #[test]
    fn the_first_tick_of_a_run_has_a_deadline_before_it_starts() {
        let (mut server, now) = (start_server(Game::new(Default::default())), Time::from_secs(1));
        server.run_world(now);
        assert_eq!((server.executor.tick, server.get_tick_deadline()), (0, now + TICK_MARGIN));
        assert_eq!(server.get_work_deadline(now), now);
        server.run_world(now);
        assert_eq!(server.executor.tick, 1);
    }

    /// Returns the ticks that each of 80 tick handlers of `cost_us` sees in 5 s, if the server has
    /// missed `missed_count` ticks at the start. The first handler of each tick in `stalled_ticks`
    /// takes 40 ms more, as in a preemption.
    fn record_ticks(cost_us: u64, missed_count: u64, stalled_ticks: &[u64]) -> Vec<Vec<u64>> {
        let stalled_ticks = Mutex::new(stalled_ticks.to_vec());
        let (mut game, time_us) = (Game::new(Default::default()), Arc::new(AtomicU64::new(0)));
        let ticks = Arc::new(Mutex::new(BTreeMap::<_, Vec<u64>>::new()));
        let (handler_time_us, clock_time_us, seen) =
            (time_us.clone(), time_us.clone(), ticks.clone());
        game.set_genesis(|zone| {
            for _ in 0..80 {
                let initialize = |cx: &mut crate::api::Context| {
                    cx.set_ticking(true);
                    Ok(())
                };
                zone.create_object("worker", initialize).unwrap();
            }
        });
        game.add_tick_handler("worker", move |cx| {
            let stall =
                stalled_ticks.lock().unwrap().extract_if(.., |it| *it == cx.get_tick()).next();
            handler_time_us.fetch_add(cost_us + stall.map_or(0, |_| 40_000), Relaxed);
            seen.lock().unwrap().entry(cx.get_id()).or_default().push(cx.get_tick());
            Ok(())
        });
        let mut server = start_server(game);
        server.set_clock(Arc::new(move || Duration::from_micros(clock_time_us.load(Relaxed))));
        server.executor.tick = missed_count;
        while time_us.fetch_add(100, Relaxed) < 5_000_000 {
            server.run_world((server.clock)());
        }
        ticks.lock().unwrap().values().cloned().collect()
    }

    #[test]
    fn missed_ticks_run_their_tick_handlers() {
        for ticks in record_ticks(50, 14, &[]) {
            assert!(
                ticks.len() > 110 && ticks.iter().copied().eq(1..=ticks.len() as u64),
                "{ticks:?}"
            );
        }
    }

    #[test]
    fn one_preemption_costs_no_handler_a_missed_tick() {
        for stalled_tick in 1..20 {
            for ticks in record_ticks(50, 40, &[stalled_tick]) {
                let expected = Vec::from_iter(1..=ticks.len().max(130) as u64);
                assert_eq!(ticks, expected, "with a preemption in tick {stalled_tick}");
            }
        }
    }

    #[test]
    fn a_tick_handler_that_migrates_in_every_run_catches_up_after_a_slow_migration() {
        let (mut game, ticks) = (Game::new(Default::default()), Arc::new(Mutex::new(Vec::new())));
        game.set_genesis(|zone| {
            if zone.get_shard() == ShardId(0) {
                let initialize = |cx: &mut crate::api::Context| {
                    cx.set_ticking(true);
                    Ok(())
                };
                zone.create_object("monster", initialize).unwrap();
            }
        });
        let seen = ticks.clone();
        game.add_tick_handler("monster", move |cx| {
            seen.lock().unwrap().push(cx.get_tick());
            cx.migrate_to(ShardId(cx.get_tick() as u16 % 2))
        });
        let mut server = start_server_with_map(game, WorldMap::new(2, 1));
        server.executor.owners = vec![server.config.id; 2];
        let time_us = Arc::new(AtomicU64::new(0));
        let clock_time_us = time_us.clone();
        server.set_clock(Arc::new(move || Duration::from_micros(clock_time_us.load(Relaxed))));
        while time_us.fetch_add(500, Relaxed) < 2_475_000 {
            server.run_world((server.clock)());
            if server.executor.tick >= 10 {
                server.flush_outputs(&mut Default::default());
            }
        }
        assert_eq!(*ticks.lock().unwrap(), Vec::from_iter(1..=50));
    }

    #[test]
    fn a_server_that_starts_only_every_second_tick_refreshes_views() {
        // The shard makes up for the other ticks, unless the system makes it skip them.
        for (system_cost_us, first_tick) in [(0, 0), (0, 1), (40_000, 0), (40_000, 1)] {
            let (mut game, time_us) = (Game::new(Default::default()), Arc::new(AtomicU64::new(0)));
            let [system_time_us, clock_time_us] = [time_us.clone(), time_us.clone()];
            game.enable_views(10.0);
            game.add_system(move |_| _ = system_time_us.fetch_add(system_cost_us, Relaxed));
            let mut server = start_server(game);
            server.set_clock(Arc::new(move || Duration::from_micros(clock_time_us.load(Relaxed))));
            for index in 0..40 {
                // A directive carries the tick of the other servers.
                let tick = first_tick + 2 * index;
                server.executor.tick = tick;
                while server.executor.tick == tick || server.run.ticker.is_in_tick() {
                    time_us.fetch_add(100, Relaxed);
                    server.run_world((server.clock)());
                }
            }
            let count = server.shards[0].shard.mirrors.round_count;
            assert!(
                (35..=41).contains(&count),
                "{count} rounds from tick {first_tick} with a system of {system_cost_us} µs"
            );
        }
    }

    #[test]
    fn slow_handlers_wait_for_the_first_rounds_of_a_loaded_shard_with_players() {
        let mut game = Game::new(Default::default());
        game.enable_views(10.0);
        let mut server = start_server(game);
        server.executor.process.has_views = true;
        let (actor, connection) =
            (worldcut_protocol::ids::ObjectId::from_zone(ShardId(0)), Default::default());
        let kind = RequestKind::Attach {
            session: "s".into(),
            ack_seq: 0,
            durable_epoch: Default::default(),
            resume: None,
            expired_resume: None,
            ancestors: Vec::new(),
            principal: Principal::Player,
            moved_from: None,
        };
        let request = SessionRequest { shard: ShardId(0), actor, connection, kind };
        let (game, executor) = (&*server.game, &mut server.executor);
        Dispatcher { game, shard: &mut server.shards[0].shard, executor }
            .serve_session_request(NodeId::new(Role::Gateway, 0), &request);
        let mut times = (0..20).map(|index| TICK_PERIOD * index);
        let admits_slow_handler = |now| {
            server.advance_tick(&mut Step::new(server.clock.clone(), now)) == Some(Duration::MAX)
        };
        assert!(times.any(admits_slow_handler));
        // The first round asks for the neighbors' mirrors, and the second sends views.
        assert_eq!(server.shards[0].shard.mirrors.round_count, 2);
    }

    #[test]
    fn later_large_replies_do_not_extend_the_wait_of_a_deferred_message() {
        let mut server = start_server(Game::new(Default::default()));
        server.run.channels.set_unacknowledged_bytes(5 << 20);
        // Its shard is not loaded, so the server only moves it out of the queue.
        let batch = worldcut_protocol::codec::encode(&worldcut_protocol::codec::Slice(&[1; 32]));
        server.run.inbox.defer_message(Flow::Type(ShardId(1), 1), batch.into());
        for time_ms in 0..700 {
            server.executor.record_large_reply();
            server.run_world(Time::from_millis(time_ms));
            assert!(time_ms > 400 || !server.run.inbox.is_empty(), "no wait at {time_ms} ms");
        }
        assert!(server.run.inbox.is_empty());
    }

    #[test]
    fn a_deferred_tick_handler_sees_no_tick_twice() {
        let mut game = Game::new(Default::default());
        game.add_tick_handler(crate::api::ZONE_KIND, |_| Ok(()));
        let (mut server, shard) = (start_server(game), ShardId(0));
        let task = TickTask::TickHandler(worldcut_protocol::ids::ObjectId::from_zone(shard));
        let is_skipped = |server: &mut Server, tick, is_over_budget| {
            let (game, executor) = (&*server.game, &mut server.executor);
            let dispatcher = Dispatcher { game, shard: &mut server.shards[0].shard, executor };
            dispatcher.shard.summary.tick = tick;
            server.run.tick_queue.defer_task(&dispatcher, task, is_over_budget)
        };
        assert!(is_skipped(&mut server, 1, true));
        // Tick 2 has started, and has yet to reach the object.
        server.shards[0].shard.summary.tick = 2;
        let flow = Flow::Type(shard, u32::MAX);
        server.run_deferred_task(flow, &mut Step::new(server.clock.clone(), Time::ZERO));
        assert!(is_skipped(&mut server, 2, false));
        assert!(!is_skipped(&mut server, 3, false));
    }

    /// The driver writes the heartbeat to its socket only if a poll's deadline is in the future.
    #[test]
    fn a_pause_separates_two_long_handlers() {
        let (mut game, run_count) = (Game::new(Default::default()), Arc::new(AtomicU32::new(0)));
        let [system_count, clock_count] = [run_count.clone(), run_count.clone()];
        game.add_system(move |_| _ = system_count.fetch_add(1, Relaxed));
        let mut server = start_server(game);
        server
            .set_clock(Arc::new(move || Duration::from_millis(1_200) * clock_count.load(Relaxed)));
        let (mut now, mut wait_time) = (Time::ZERO, TICK_PERIOD);
        for _ in 0..20 {
            let start = (server.clock)();
            server.run_world(now);
            let (cost, deadline) = ((server.clock)() - start, server.get_work_deadline(now));
            if cost.is_zero() {
                wait_time += deadline.saturating_sub(now);
            } else {
                assert!(std::mem::take(&mut wait_time) >= TICK_PERIOD, "no pause before {now:?}");
            }
            now = deadline.max(now + cost);
        }
        assert!(run_count.load(Relaxed) > 2);
    }
}
