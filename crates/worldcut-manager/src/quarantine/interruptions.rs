//! Finds the handler or the job that keeps ending servers without notice.
//!
//! A kill interrupts whatever is running, but a rollback replays only a fatal handler or job. Jobs run
//! beside each other and beside handlers, so a repeat first starts the *isolation* of jobs: none runs
//! while a fatal handler would be replayed, and then each server runs one at a time.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use worldcut_protocol::ids::{Generation, Incarnation, Tick};
use worldcut_protocol::quarantine::{HandlerId, MAX_JOB_TICKS, RunningJob};

/// A fatal handler ends this many processes on the same object, within [`MAX_REPLAY_TICKS`] of the
/// world's time. A fatal job ends as many by exits.
const FATAL_INTERRUPTION_COUNT: usize = 3;
const MAX_REPLAY_TICKS: Tick = 20;
/// An object that no snapshot has gets another id in each replay. A handler is therefore also fatal if it is
/// interrupted on this many new objects, in as many generations: within [`MAX_REPLAY_TICKS`], or by exits.
/// A job needs as many kills, since it runs long enough for each ordinary one to interrupt it.
const FATAL_GENERATION_COUNT: usize = 6;
const MAX_REMEMBERED_INTERRUPTIONS: usize = 4096;
/// Isolated jobs start this long after the interruption, so a handler that they interrupt is no replay.
const JOB_DELAY_TICKS: Tick = 2 * MAX_REPLAY_TICKS;
const ISOLATION_DURATION: Duration = Duration::from_secs(60);

/// The game code that was running when a process ended.
pub(super) struct Interruption {
    pub handler: Option<HandlerId>,
    pub jobs: Vec<RunningJob>,
    /// The tags of those `jobs` whose caller was created in `generation`.
    pub new_job_tags: Vec<u32>,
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

    /// Returns whether `job`, which is one of `other`, may have run here too.
    fn may_have_job(&self, other: &Self, job: &RunningJob) -> bool {
        self.jobs.iter().any(|it| it.handler == job.handler)
            || [self, other].iter().all(|it| it.new_job_tags.contains(&job.handler.tag))
    }
}

#[derive(Default)]
pub(crate) struct Interruptions {
    /// Newest first, with one for each process.
    entries: VecDeque<Interruption>,
    /// The tick from which isolated jobs start, and the end of the isolation.
    isolation: Option<(Tick, Duration)>,
    /// See [`Self::find_first_isolated_tick`].
    first_isolated_tick: Tick,
}

impl Interruptions {
    /// See [`worldcut_protocol::protocol::control::Directive::job_isolation_tick`].
    /// The replay up to that tick can take as long as the interval between snapshots.
    pub(crate) fn get_isolation_tick(&self, clock: Duration, world_tick: Tick) -> Option<Tick> {
        let (tick, end) = self.isolation?;
        (clock < end || world_tick < tick + MAX_JOB_TICKS).then_some(tick)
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
        let verdict = self.check_handler(last);
        if verdict.is_some() || last.jobs.is_empty() {
            return verdict;
        }
        let mut replays =
            self.entries.iter().filter(|it| it.generation != last.generation && it.is_near(last));
        let has_replayed_handler =
            last.handler.is_some_and(|handler| replays.clone().any(|it| it.has_tag(handler.tag)));
        let repeats = last.jobs.iter().map(|job| self.list_job_repeats(last, job));
        let repeats = repeats.max_by_key(Vec::len)?;
        let must_isolate = repeats.len() > 1 || replays.any(|it| !it.jobs.is_empty());
        // Only a system or a tick handler is likely to be running at each end by chance.
        let recent = || repeats.iter().take(FATAL_INTERRUPTION_COUNT);
        let has_repeated_handler = last.handler.is_some_and(|handler| {
            !handler.may_run_in_each_tick() && recent().all(|it| it.has_tag(handler.tag))
        });
        let is_fatal = last.jobs.len() == 1
            && !(has_replayed_handler || has_repeated_handler)
            && (repeats.iter().filter(|it| it.has_exited).count() >= FATAL_INTERRUPTION_COUNT
                || repeats.len() >= FATAL_GENERATION_COUNT);
        if must_isolate {
            self.first_isolated_tick = self.find_first_isolated_tick(last).unwrap_or(last.tick);
            self.isolation = Some((last.tick + JOB_DELAY_TICKS, clock + ISOLATION_DURATION));
        }
        is_fatal.then_some((last.jobs[0].handler, false))
    }

    /// Like [`Self::record_interruption`], for the handler. A job that explains the same ends excuses it.
    fn check_handler(&self, last: &Interruption) -> Option<(HandlerId, bool)> {
        let handler = last.handler?;
        let entries = self.entries.iter().filter(|it| it.has_tag(handler.tag));
        let repeats = entries.clone().filter(|it| it.handler == last.handler && it.is_near(last));
        let is_repeated = |job| repeats.clone().all(|it| it.may_have_job(last, job));
        if last.jobs.iter().any(is_repeated) {
            return None;
        }
        let (objects, generations): (BTreeSet<_>, BTreeSet<_>) = entries
            .filter(|it| it.is_object_new && (it.is_near(last) || it.has_exited && last.has_exited))
            .map(|it| (it.handler, it.generation))
            .unzip();
        let is_fatal_on_all =
            last.jobs.is_empty() && objects.len().min(generations.len()) >= FATAL_GENERATION_COUNT;
        (is_fatal_on_all || repeats.count() >= FATAL_INTERRUPTION_COUNT)
            .then_some((handler, is_fatal_on_all))
    }

    /// Returns the tick of the end that began the isolations, if `last` may be of a job that they postponed.
    fn find_first_isolated_tick(&self, last: &Interruption) -> Option<Tick> {
        let (tick, _) = self.isolation?;
        (tick..=tick + MAX_JOB_TICKS).contains(&last.tick).then_some(self.first_isolated_tick)
    }

    /// Lists an interruption of `job`, which is one of `last`, for each generation that has any.
    fn list_job_repeats(&self, last: &Interruption, job: &RunningJob) -> Vec<&Interruption> {
        let mut generations = BTreeSet::new();
        let first_tick = self.find_first_isolated_tick(last).unwrap_or(last.tick);
        let margin = JOB_DELAY_TICKS + MAX_REPLAY_TICKS;
        let entries = self.entries.iter().filter(|entry| {
            // A job that no snapshot has is started again with another key.
            let may_be_restart =
                (first_tick.saturating_sub(margin)..=last.tick + margin).contains(&entry.tick);
            entry.jobs.iter().any(|it| it == job || it.handler == job.handler && may_be_restart)
        });
        entries.filter(|entry| generations.insert(entry.generation)).collect()
    }
}
