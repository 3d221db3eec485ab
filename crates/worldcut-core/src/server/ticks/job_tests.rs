//! Tests of the scheduling of the game's jobs.

use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::node::{GAME_JOB_THREAD_COUNT, Job, Node};
use worldcut_protocol::protocol::control::Directive;

use super::tests::start_server;
use super::*;
use crate::api::{Error, Game, JOB_TIMEOUT, Message, Result};
use crate::server::{Effects, Event};

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, reply = u64, crate = crate::api)]
struct Square(u64);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, crate = crate::api)]
struct Record;

struct Fixture {
    server: Server,
    /// The value or the error code that each continuation has received.
    results: Arc<Mutex<Vec<Result<u64, String>>>>,
}

impl Fixture {
    fn new(job_count: u64) -> Self {
        let (mut game, results) = (Game::new(Default::default()), Arc::new(Mutex::new(Vec::new())));
        game.add_job(|Square(value)| Ok(value * value));
        let recorded = results.clone();
        game.add_continuation(move |cx, Record, result: Result<u64>| {
            recorded.lock().unwrap().push(result.map_err(|error| error.code.into()));
            cx.reply(())
        });
        game.set_genesis(move |zone| {
            for value in 0..job_count {
                let zone_object = ObjectId::from_zone(zone.get_shard());
                _ = zone
                    .run_handler(zone_object, |cx| cx.start_job(Square(value), Record))
                    .unwrap();
            }
        });
        Self { server: start_server(game), results }
    }

    /// Delivers all replies, and returns the jobs that the server starts at `now`.
    fn poll_jobs(&mut self, now: Time) -> Vec<Job<Event>> {
        let mut effects = Effects::default();
        self.server.poll_game_jobs(now, &mut effects);
        self.server.flush_outputs(&mut effects);
        while !self.server.run.inbox.is_empty() {
            self.server.run_world(now);
        }
        effects.jobs
    }

    fn finish_jobs(&mut self, jobs: Vec<Job<Event>>) {
        for job in jobs {
            self.server.handle_event(Time::ZERO, (job.work)(), &mut Effects::default());
        }
    }
}

#[test]
fn a_result_from_before_a_rollback_is_dropped_and_its_job_runs_again() {
    let mut fixture = Fixture::new(6);
    let jobs = fixture.poll_jobs(Time::ZERO);
    assert_eq!((jobs.len(), fixture.poll_jobs(Time::ZERO).len()), (GAME_JOB_THREAD_COUNT, 0));
    fixture.server.run.id += 1;
    fixture.finish_jobs(jobs);
    for expected_count in [4, 2, 0] {
        let jobs = fixture.poll_jobs(Time::ZERO);
        assert_eq!(jobs.len(), expected_count);
        fixture.finish_jobs(jobs);
    }
    assert_eq!(*fixture.results.lock().unwrap(), [0, 1, 4, 9, 16, 25].map(Ok));
}

#[test]
fn hung_jobs_fail_once_and_so_do_those_that_wait_for_their_threads() {
    let mut fixture = Fixture::new(5);
    let jobs = fixture.poll_jobs(Time::ZERO);
    assert!(fixture.poll_jobs(JOB_TIMEOUT).is_empty());
    fixture.finish_jobs(jobs);
    assert!(fixture.poll_jobs(JOB_TIMEOUT).is_empty());
    let mut expected = vec![Err(Error::LIMIT_EXCEEDED.into()); 4];
    expected.push(Err(Error::OVERLOADED.into()));
    assert_eq!(*fixture.results.lock().unwrap(), expected);
}

#[test]
fn isolated_jobs_wait_for_their_tick_and_then_run_one_at_a_time() {
    let mut fixture = Fixture::new(6);
    let directive = Directive { job_isolation_tick: Some(100), ..Default::default() };
    fixture.server.directive = Some((fixture.server.config.id, directive));
    assert!(fixture.poll_jobs(Time::ZERO).is_empty());
    fixture.server.executor.tick = 100;
    assert_eq!([(); 2].map(|()| fixture.poll_jobs(Time::ZERO).len()), [1, 0]);
    // A hung job does not stop the others.
    assert_eq!(fixture.poll_jobs(JOB_TIMEOUT).len(), 1);
    fixture.server.directive = None;
    assert_eq!(fixture.poll_jobs(JOB_TIMEOUT).len(), 2);
}

#[test]
fn jobs_run_as_usual_long_before_the_tick_of_their_isolation() {
    let mut fixture = Fixture::new(6);
    let directive = Directive { job_isolation_tick: Some(1_000), ..Default::default() };
    fixture.server.directive = Some((fixture.server.config.id, directive));
    assert_eq!(fixture.poll_jobs(Time::ZERO).len(), GAME_JOB_THREAD_COUNT);
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3, reply = String, crate = crate::api)]
struct Generate;

#[test]
fn jobs_wait_while_large_results_fill_the_inbox() {
    const JOB_COUNT: usize = 60;
    let mut game = Game::new(Default::default());
    game.add_job(|Generate| Ok("x".repeat(1_000_000)));
    game.add_continuation(|cx, Record, _: Result<String>| cx.reply(()));
    game.set_genesis(|zone| {
        let object = ObjectId::from_zone(zone.get_shard());
        for _ in 0..JOB_COUNT {
            _ = zone.run_handler(object, |cx| cx.start_job(Generate, Record)).unwrap();
        }
    });
    let mut fixture = Fixture { server: start_server(game), results: Arc::default() };
    let mut finished_count = 0;
    // No continuation runs meanwhile.
    for _ in 0..JOB_COUNT {
        let mut effects = Effects::default();
        fixture.server.poll_game_jobs(Time::ZERO, &mut effects);
        fixture.server.flush_outputs(&mut effects);
        finished_count += effects.jobs.len();
        fixture.finish_jobs(effects.jobs);
    }
    let cost = fixture.server.run.inbox.get_cost();
    assert!(
        cost <= fixture.server.config.settings.server.max_queue_bytes,
        "the inbox has {cost} bytes"
    );
    for _ in 0..JOB_COUNT {
        let jobs = fixture.poll_jobs(Time::ZERO);
        finished_count += jobs.len();
        fixture.finish_jobs(jobs);
    }
    assert_eq!(finished_count, JOB_COUNT);
}
