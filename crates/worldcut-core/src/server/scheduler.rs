//! Divides the tick thread's time (`journal/decisions/scheduler.md`).
//!
//! Polls alternate between a step of the tick and one of the queued work. The four [`Class`]es of
//! that work share its time equally, and so do the flows within a class. A handler cannot be
//! interrupted, so one that is expected to be slow starts only where the next tick can wait for it.

use std::time::Duration;

use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::traffic::Flow;
use worldcut_protocol::settings::TICK_PERIOD;

use super::Server;
use super::requests::RequestFlow;
use super::step::{STEP_TIME, Step};

/// A handler with an estimate up to this starts at any time. Brief preemptions cause such estimates.
pub(super) const MAX_UNPLANNED_COST: Duration = Duration::from_millis(10);

/// No handler follows a step of over two tick periods for the excess divided by this. Following a
/// new leader, or sealing a snapshot, takes several round trips of this thread.
const PAUSE_DIVISOR: u32 = 16;

/// After a large reply, deferred messages wait while more than this is unacknowledged, for at most
/// [`REPLY_WINDOW_TICKS`]. No snapshot is sealed until those bytes have arrived.
const REPLY_WINDOW_BYTES: usize = 4 << 20;
const REPLY_WINDOW_TICKS: u64 = 10;

/// Any deadline in the future makes the driver write to its sockets before the next poll.
const FLUSH_DELAY: Duration = Duration::from_micros(1);

#[derive(Clone, Copy)]
enum Class {
    Requests,
    Inbox,
    DeferredMessages,
    DeferredTasks,
}

const CLASSES: [Class; 4] =
    [Class::Requests, Class::Inbox, Class::DeferredMessages, Class::DeferredTasks];

/// What a class would run next.
enum Turn {
    Request(RequestFlow),
    Inbox,
    DeferredMessage(Flow),
    DeferredTask(Flow),
}

#[derive(Default)]
pub(super) struct Scheduler {
    /// The virtual time up to which each class has been served, and that of the last turn's start.
    finish_times: [Duration; CLASSES.len()],
    virtual_time: Duration,
    /// Set if the next poll runs queued work even though a tick is due or under way: the cost of
    /// the slowest handler that it may start.
    next_max_cost: Option<Duration>,
    /// The last step stopped before a slow handler, so that its outputs do not wait for that.
    is_flushing: bool,
    /// The last step outlasted a tick period, and the rest of its poll ran on the time before it. The
    /// next poll runs no handler, so that the heartbeat and acknowledgements wait for only one.
    has_stalled: bool,
    /// Neither does any poll before this time.
    resume_time: Time,
    /// The time of such steps since the last pause or heartbeat.
    pub unreported_time: Duration,
    /// The current poll runs no handler for either reason.
    is_pausing: bool,
    /// When the last handler that was expected to be slow ended.
    pub slow_handler_end: Time,
}

impl Scheduler {
    pub(super) fn record_step(&mut self, duration: Duration) {
        if duration > TICK_PERIOD {
            self.has_stalled = true;
            self.unreported_time += duration;
        }
    }
}

impl Server {
    /// Runs handlers for one step.
    pub(super) fn run_world(&mut self, now: Time) {
        if !self.may_run_handlers() {
            return;
        }
        self.update_pressure();
        let scheduler = &mut self.run.scheduler;
        scheduler.is_pausing =
            std::mem::take(&mut scheduler.has_stalled) || now < scheduler.resume_time;
        if scheduler.is_pausing {
            scheduler.unreported_time = Duration::ZERO;
            return;
        }
        let mut step = Step::new(self.clock.clone(), now);
        self.continue_mirror_waits(&mut step);
        let max_cost = self.run.scheduler.next_max_cost.take();
        match max_cost.or_else(|| self.advance_tick(&mut step)) {
            Some(max_cost) if step.now == now => self.run_queued_work(max_cost, &mut step),
            // The driver first delivers what has arrived during the tick's step.
            max_cost => self.run.scheduler.next_max_cost = max_cost,
        }
        self.defer_late_arrivals();
        let (scheduler, duration) = (&mut self.run.scheduler, step.now - now);
        scheduler.record_step(duration);
        if let Some(excess) = duration.checked_sub(2 * TICK_PERIOD) {
            scheduler.resume_time = step.now + excess / PAUSE_DIVISOR;
            scheduler.slow_handler_end = scheduler.resume_time;
        }
        self.run.inbox.update_delay(now);
    }

    fn run_queued_work(&mut self, max_cost: Duration, step: &mut Step) {
        let (start, has_flushed) = (step.now, std::mem::take(&mut self.run.scheduler.is_flushing));
        while step.has_time()
            && let Some((class, turn, estimate)) = self.choose_turn(max_cost)
        {
            if estimate > MAX_UNPLANNED_COST && step.now > start && !has_flushed {
                self.run.scheduler.next_max_cost = Some(max_cost);
                self.run.scheduler.is_flushing = true;
                return;
            }
            self.run_turn(class, turn, estimate, step);
        }
    }

    /// Returns the time of the next poll that has handlers to run.
    pub(super) fn get_work_deadline(&self, now: Time) -> Time {
        let (ticker, scheduler) = (&self.run.ticker, &self.run.scheduler);
        if !self.may_run_handlers() {
            Time::MAX
        } else if scheduler.is_flushing || scheduler.is_pausing {
            scheduler.resume_time.max(now + FLUSH_DELAY)
        } else if ticker.is_in_tick()
            || scheduler.has_stalled
            || scheduler.next_max_cost.is_some()
            || self.find_due_mirror_wait().is_some()
            || self.choose_turn(ticker.get_gap_slack(now)).is_some()
        {
            now
        } else {
            ticker.get_due_time()
        }
    }

    /// Returns the next turn whose estimated cost is at most `max_cost`, and that cost.
    fn choose_turn(&self, max_cost: Duration) -> Option<(Class, Turn, Duration)> {
        let run = &self.run;
        let turns = CLASSES.into_iter().filter_map(|class| match class {
            Class::Requests => {
                let (flow, estimate) = run.requests.queues.find_next(max_cost)?;
                Some((class, Turn::Request(flow), estimate))
            }
            Class::Inbox => {
                run.inbox.has_arrivals().then_some((class, Turn::Inbox, Duration::ZERO))
            }
            Class::DeferredMessages if self.is_reply_window_full() => None,
            Class::DeferredMessages => {
                let (flow, estimate) = run.inbox.deferred.find_next(max_cost)?;
                Some((class, Turn::DeferredMessage(flow), estimate))
            }
            Class::DeferredTasks => {
                let (flow, estimate) = run.tick_queue.deferred.find_next(max_cost)?;
                Some((class, Turn::DeferredTask(flow), estimate))
            }
        });
        turns.min_by_key(|(class, ..)| run.scheduler.finish_times[*class as usize])
    }

    fn is_reply_window_full(&self) -> bool {
        let executor = &self.executor;
        self.run.channels.get_unacknowledged_bytes() > REPLY_WINDOW_BYTES
            && executor
                .large_reply_tick
                .is_some_and(|tick| executor.tick < tick + REPLY_WINDOW_TICKS)
    }

    fn run_turn(&mut self, class: Class, turn: Turn, estimate: Duration, step: &mut Step) {
        let start = step.now;
        match turn {
            Turn::Request(flow) => self.serve_request(flow, step),
            Turn::Inbox => self.apply_arrivals(step),
            Turn::DeferredMessage(flow) => {
                self.executor.large_reply_tick = None;
                self.apply_deferred_message(flow, step);
            }
            Turn::DeferredTask(flow) => self.run_deferred_task(flow, step),
        }
        self.run.ticker.queued_work_time += step.now - start;
        let scheduler = &mut self.run.scheduler;
        let finish_time = &mut scheduler.finish_times[class as usize];
        scheduler.virtual_time = scheduler.virtual_time.max(*finish_time);
        *finish_time = scheduler.virtual_time + (step.now - start);
        if estimate > STEP_TIME {
            scheduler.slow_handler_end = step.now;
        }
    }
}
