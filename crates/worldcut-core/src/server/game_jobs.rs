//! Runs the game's jobs on other threads. Their rows are the queue; nothing here is saved.

use std::sync::Arc;

use worldcut_protocol::ids::ShardId;
use worldcut_protocol::node::{GAME_JOB_THREAD_COUNT, JobClass, Time};

use super::{Effects, Event, JobResult, Server};
use crate::api::{Error, JOB_TIMEOUT, JobOutput, Result};
use crate::world::{Dispatcher, Value};

/// The jobs that occupy a thread. They outlast a rollback, since nothing can interrupt them.
#[derive(Default)]
pub(super) struct GameJobs {
    deadlines: Vec<(JobId, Time)>,
    /// The index of the shard whose job starts next, so that shards take turns.
    next_shard_index: usize,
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
        let overdue = self.game_jobs.deadlines.iter().filter(|(_, deadline)| now >= *deadline);
        let overdue = Vec::from_iter(overdue.map(|(id, _)| *id));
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
        while self.game_jobs.deadlines.len() < GAME_JOB_THREAD_COUNT
            && let Some((id, row)) = self.take_waiting_job()
        {
            self.game_jobs.deadlines.push((id, now + JOB_TIMEOUT));
            let game = Arc::clone(&self.game);
            effects.spawn(JobClass::Game, move || Event(JobResult::Game(id, game.run_job(&row))));
        }
    }

    pub(super) fn handle_game_job(&mut self, id: JobId, result: Result<JobOutput>) {
        self.game_jobs.deadlines.retain(|(other, _)| *other != id);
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
                let is_waiting = self.game_jobs.deadlines.iter().all(|(other, _)| *other != id);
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
