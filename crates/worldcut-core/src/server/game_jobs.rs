//! Runs the game's jobs on other threads. Their rows are the queue; nothing here is saved.

use std::sync::Arc;

use worldcut_protocol::ids::{ShardId, Tick};
use worldcut_protocol::node::{GAME_JOB_THREAD_COUNT, JobClass, Time};
use worldcut_protocol::protocol::traffic::Pressure;
use worldcut_protocol::quarantine::{HandlerId, MAX_JOB_TICKS, RunningJob};

use super::{Effects, Event, JobResult, Server};
use crate::api::{Error, JOB_TIMEOUT, JobOutput, MAX_MESSAGE_BYTES, Result, decode_job_handler};
use crate::world::{Dispatcher, Value};

/// The most that the results of the running jobs, and of those that have just ended, add to a queue.
const RESERVED_QUEUE_BYTES: usize = 2 * GAME_JOB_THREAD_COUNT * MAX_MESSAGE_BYTES;

/// No job starts in this many ticks before an isolation. They include its delay after the interruption.
const ISOLATION_LEAD_TICKS: Tick = MAX_JOB_TICKS + MAX_JOB_TICKS / 10;

/// The jobs that occupy a thread. They outlast a rollback, since nothing can interrupt them.
#[derive(Default)]
pub(super) struct GameJobs {
    started: Vec<StartedJob>,
    /// The index of the shard whose job starts next, so that shards take turns.
    next_shard_index: usize,
}

struct StartedJob {
    id: JobId,
    handler: HandlerId,
    deadline: Time,
}

/// A job's row is valid only in one run: after a rollback, another job can have its key.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct JobId {
    run_id: u64,
    shard: ShardId,
    key: u64,
}

impl Server {
    /// Starts waiting jobs on the free threads, and fails those that cannot finish in time.
    pub(super) fn poll_game_jobs(&mut self, now: Time, effects: &mut Effects) {
        if self.game.jobs.is_empty() || !self.run.is_running {
            return;
        }
        let overdue = self.game_jobs.started.iter().filter(|job| now >= job.deadline);
        let overdue = Vec::from_iter(overdue.map(|job| job.id));
        for &id in &overdue {
            let message = format!("a job has run for over {JOB_TIMEOUT:?}");
            self.finish_game_job(id, Err(Error::new(Error::LIMIT_EXCEEDED, message)));
        }
        if overdue.len() == GAME_JOB_THREAD_COUNT {
            while let Some((id, _)) = self.take_waiting_job() {
                let message = format!("every job thread of {} is hung", self.config.id);
                self.finish_game_job(id, Err(Error::new(Error::OVERLOADED, message)));
            }
        }
        let max_count = GAME_JOB_THREAD_COUNT.min(overdue.len() + self.compute_max_job_count());
        while self.game_jobs.started.len() < max_count
            && let Some((id, row)) = self.take_waiting_job()
        {
            let (handler, deadline) = (decode_job_handler(&row), now + JOB_TIMEOUT);
            self.game_jobs.started.push(StartedJob { id, handler, deadline });
            let game = Arc::clone(&self.game);
            effects.spawn(JobClass::Game, move || Event(JobResult::Game(id, game.run_job(&row))));
        }
        // An overdue job has failed, so no rollback replays it.
        let jobs = self.game_jobs.started.iter().filter(|job| now < job.deadline);
        let jobs = jobs.map(|job| RunningJob { handler: job.handler, key: job.id.key });
        self.executor.process.tracker.set_jobs(jobs, self.executor.tick);
    }

    /// Returns how many jobs may run, beside the overdue ones.
    fn compute_max_job_count(&self) -> usize {
        match self.directive.and_then(|(_, directive)| directive.job_isolation_tick) {
            _ if !self.has_space_for_results() => 0,
            Some(first_tick) if self.executor.tick >= first_tick => 1,
            Some(first_tick) if self.executor.tick + ISOLATION_LEAD_TICKS >= first_tick => 0,
            _ => GAME_JOB_THREAD_COUNT,
        }
    }

    /// A result cannot be refused, so jobs stop before their results would make the server refuse other work.
    fn has_space_for_results(&self) -> bool {
        let limit = self.config.settings.server.max_queue_bytes;
        let byte_count =
            self.run.inbox.get_cost().max(self.run.channels.get_unacknowledged_bytes());
        byte_count <= limit.saturating_sub(RESERVED_QUEUE_BYTES).max(limit / 2)
            && !self.executor.congested.values().any(|peer| *peer == Pressure::Full)
    }

    pub(super) fn handle_game_job(&mut self, id: JobId, result: Result<JobOutput>) {
        self.game_jobs.started.retain(|job| job.id != id);
        self.finish_game_job(id, result);
    }

    /// Returns the oldest job of the next shard that has one which is neither running nor quarantined.
    fn take_waiting_job(&mut self) -> Option<(JobId, Value)> {
        (0..self.shards.len()).find_map(|_| {
            let index = self.game_jobs.next_shard_index % self.shards.len();
            self.game_jobs.next_shard_index = index + 1;
            let (&shard, owned) = self.shards.get_index_mut(index)?;
            let quarantined = &self.executor.quarantined;
            let owned = self.executor.owns_shard(shard).then_some(owned)?;
            let mut jobs = owned.shard.list_jobs(quarantined);
            jobs.find_map(|(key, row)| {
                let id = JobId { run_id: self.run.id, shard, key };
                let is_waiting = self.game_jobs.started.iter().all(|job| job.id != id);
                is_waiting.then(|| (id, row.clone()))
            })
        })
    }

    fn finish_game_job(&mut self, id: JobId, result: Result<JobOutput>) {
        if id.run_id == self.run.id
            && self.executor.owns_shard(id.shard)
            && let Some(owned) = self.shards.get_mut(&id.shard)
        {
            let (game, executor) = (&*self.game, &mut self.executor);
            Dispatcher { game, shard: &mut owned.shard, executor }.finish_job(id.key, result);
        }
    }
}
