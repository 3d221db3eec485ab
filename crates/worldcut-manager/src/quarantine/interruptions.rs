//! Finds the handler or the job that keeps ending servers without notice.
//!
//! A kill interrupts whatever is running, but a rollback replays only a fatal handler or job. Jobs run
//! beside each other and beside handlers, so a repeat first starts the *isolation* of jobs: none runs
//! while a fatal handler would be replayed, and then each server runs one at a time.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use worldcut_protocol::ids::{Generation, Incarnation, Tick};
use worldcut_protocol::quarantine::{HandlerId, RunningJob};

/// A fatal handler ends this many processes on the same object, within [`MAX_REPLAY_TICKS`] of the
/// world's time. A fatal job ends as many.
const FATAL_INTERRUPTION_COUNT: usize = 3;
const MAX_REPLAY_TICKS: Tick = 20;
/// An object that no snapshot has gets another id in each replay. A handler is therefore also fatal if it is
/// interrupted on this many new objects, in as many generations: within [`MAX_REPLAY_TICKS`], or by exits.
const FATAL_GENERATION_COUNT: usize = 6;
const MAX_REMEMBERED_INTERRUPTIONS: usize = 4096;
/// Isolated jobs start this long after the interruption, so a handler that they interrupt is no replay.
const JOB_DELAY_TICKS: Tick = 2 * MAX_REPLAY_TICKS;
const ISOLATION_DURATION: Duration = Duration::from_secs(60);

/// The game code that was running when a process ended.
pub(super) struct Interruption {
    pub handler: Option<HandlerId>,
    pub jobs: Vec<RunningJob>,
    pub tick: Tick,
    pub generation: Generation,
    pub incarnation: Incarnation,
    /// The object of `handler` was created in `generation`. An older one was saved, and keeps its id.
    pub is_object_new: bool,
    pub has_exited: bool,
}

impl Interruption {
    /// If any of its code is in `fatal`, forgets the rest.
    fn retain_fatal(&mut self, fatal: &BTreeSet<HandlerId>) {
        let is_fatal = |handler: &HandlerId| handler.is_quarantined(fatal);
        if self.handler.iter().chain(self.jobs.iter().map(|job| &job.handler)).any(is_fatal) {
            self.handler = self.handler.filter(is_fatal);
            self.jobs.retain(|job| is_fatal(&job.handler));
        }
    }

    fn is_near(&self, other: &Self) -> bool {
        self.tick.abs_diff(other.tick) <= MAX_REPLAY_TICKS
    }

    fn has_tag(&self, tag: u32) -> bool {
        self.handler.is_some_and(|handler| handler.tag == tag)
    }
}

#[derive(Default)]
pub(crate) struct Interruptions {
    /// Newest first, with one for each process.
    entries: VecDeque<Interruption>,
    /// The tick from which isolated jobs start, and the end of the isolation.
    isolation: Option<(Tick, Duration)>,
}

impl Interruptions {
    /// See [`worldcut_protocol::protocol::control::Directive::job_isolation_tick`].
    pub(crate) fn get_isolation_tick(&self, clock: Duration) -> Option<Tick> {
        self.isolation.filter(|(_, end)| clock < *end).map(|(tick, _)| tick)
    }

    /// Returns the handler or job that `interruption` shows to be fatal, and whether it is on all objects.
    pub(super) fn record_interruption(
        &mut self,
        interruption: Interruption,
        fatal: &BTreeSet<HandlerId>,
        clock: Duration,
    ) -> Option<(HandlerId, bool)> {
        let get_id = |it: &Interruption| (it.incarnation, it.generation, it.tick);
        self.entries.retain(|other| get_id(other) != get_id(&interruption));
        self.entries.push_front(interruption);
        self.entries.truncate(MAX_REMEMBERED_INTERRUPTIONS);
        self.entries.iter_mut().for_each(|entry| entry.retain_fatal(fatal));
        let last = &self.entries[0];
        if last.jobs.is_empty() {
            return self.check_handler(last);
        }
        let mut replays =
            self.entries.iter().filter(|it| it.generation != last.generation && it.is_near(last));
        let has_replayed_handler =
            last.handler.is_some_and(|handler| replays.clone().any(|it| it.has_tag(handler.tag)));
        let repeat_count = last.jobs.iter().map(|job| self.count_generations(last, job)).max()?;
        if repeat_count > 1 || replays.any(|it| !it.jobs.is_empty()) {
            self.isolation = Some((last.tick + JOB_DELAY_TICKS, clock + ISOLATION_DURATION));
        }
        let is_only_cause = last.jobs.len() == 1 && !has_replayed_handler;
        (is_only_cause && repeat_count >= FATAL_INTERRUPTION_COUNT)
            .then_some((last.jobs[0].handler, false))
    }

    /// Like [`Self::record_interruption`], if `last` has no job.
    fn check_handler(&self, last: &Interruption) -> Option<(HandlerId, bool)> {
        let handler = last.handler?;
        let entries = self.entries.iter().filter(|it| it.has_tag(handler.tag));
        let repeats = entries.clone().filter(|it| it.handler == last.handler && it.is_near(last));
        let (objects, generations): (BTreeSet<_>, BTreeSet<_>) = entries
            .filter(|it| it.is_object_new && (it.is_near(last) || it.has_exited && last.has_exited))
            .map(|it| (it.handler, it.generation))
            .unzip();
        let is_fatal_on_all = objects.len().min(generations.len()) >= FATAL_GENERATION_COUNT;
        (is_fatal_on_all || repeats.count() >= FATAL_INTERRUPTION_COUNT)
            .then_some((handler, is_fatal_on_all))
    }

    /// Counts the generations in which `job`, which is one of `last`, has been interrupted.
    fn count_generations(&self, last: &Interruption, job: &RunningJob) -> usize {
        let entries = self.entries.iter().filter(|entry| {
            // A job that no snapshot has is started again with another key.
            let may_be_restart =
                entry.tick.abs_diff(last.tick) <= JOB_DELAY_TICKS + MAX_REPLAY_TICKS;
            entry.jobs.iter().any(|it| it == job || it.handler == job.handler && may_be_restart)
        });
        BTreeSet::from_iter(entries.map(|entry| entry.generation)).len()
    }
}
