//! Tests of a shard that resumes from a snapshot whose cut interrupted its tick.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

use super::tests::start_server;
use super::*;
use crate::api::{Context, Game, Message};
use crate::archive::Tail;
use crate::server::cut::OwnedShard;
use crate::server::{Effects, Run};

const OBJECT_COUNT: usize = 40;
const SYSTEM_COUNT: usize = 2;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, crate = crate::api)]
struct Alarm;

/// Advances the server's clock, and records the ticks in which each piece of game code has run.
#[derive(Default)]
struct Recorder {
    time_us: AtomicU64,
    ticks: Mutex<BTreeMap<String, Vec<Tick>>>,
}

impl Recorder {
    fn record_run(&self, name: String, tick: Tick, cost_us: u64) {
        self.time_us.fetch_add(cost_us, Relaxed);
        self.ticks.lock().unwrap().entry(name).or_default().push(tick);
    }
}

/// Each object has a timer in every tick, and a tick handler of `cost_us`.
fn create_game(recorder: &Arc<Recorder>, cost_us: u64) -> Game {
    let mut game = Game::new(Default::default());
    game.set_genesis(|zone| {
        for _ in 0..OBJECT_COUNT {
            let initialize = |context: &mut Context| {
                context.set_ticking(true);
                context.start_timer(1, Alarm);
                Ok(())
            };
            zone.create_object("worker", initialize).unwrap();
        }
    });
    let [for_timers, for_handlers] = [recorder.clone(), recorder.clone()];
    game.add_handler("worker", move |context, Alarm| {
        for_timers.record_run(format!("timer {}", context.get_id()), context.get_tick(), 30);
        context.start_timer(1, Alarm);
        context.reply(())
    });
    game.add_tick_handler("worker", move |context| {
        let name = format!("handler {}", context.get_id());
        for_handlers.record_run(name, context.get_tick(), cost_us);
        Ok(())
    });
    for index in 0..SYSTEM_COUNT {
        let recorder = recorder.clone();
        game.add_system(move |zone| {
            recorder.record_run(format!("system {index}"), zone.get_tick(), 1_000);
        });
    }
    game
}

/// Cuts, discards all that a snapshot lacks, and runs the shard from there.
fn resume_from_cut(server: &mut Server) {
    let epoch = server.executor.epoch;
    server.advance_epoch(epoch + 1, &mut Effects::default());
    assert!(!server.has_changes(), "the cut has left a change for the next epoch");
    let shard = server.shards.pop().unwrap().1.shard;
    let tail = Tail { summary: shard.summary.clone(), ..Tail::default() };
    server.run = Run { is_running: true, ..Run::default() };
    server.activate_shard(OwnedShard::new(shard, epoch, tail), epoch);
}

/// Resumes `resume_count` times in a row after each possible number of steps of the first ticks.
fn check_resumed_ticks(cost_us: u64, resume_count: usize) {
    for step_count in 0..250 {
        let recorder = Arc::new(Recorder::default());
        let (mut server, clock) = (start_server(create_game(&recorder, cost_us)), recorder.clone());
        server.set_clock(Arc::new(move || Duration::from_micros(clock.time_us.load(Relaxed))));
        let run_step = |server: &mut Server| {
            let now = (server.clock)();
            server.run_world(now);
            let deadline_us = server.get_work_deadline(now).as_micros() as u64;
            recorder.time_us.fetch_max(deadline_us, Relaxed);
        };
        (0..step_count).for_each(|_| run_step(&mut server));
        let last_tick = server.executor.tick;
        (0..resume_count).for_each(|_| resume_from_cut(&mut server));
        while server.executor.tick < last_tick + 4 {
            run_step(&mut server);
        }
        let ticks = recorder.ticks.lock().unwrap();
        assert_eq!(ticks.len(), 2 * OBJECT_COUNT + SYSTEM_COUNT);
        for (name, ticks) in ticks.iter() {
            let actual = Vec::from_iter(ticks.iter().copied().filter(|tick| *tick <= last_tick));
            assert_eq!(actual, Vec::from_iter(1..=last_tick), "{name} after {step_count} steps");
            assert!(ticks.is_sorted_by(|a, b| a < b), "{name} after {step_count} steps: {ticks:?}");
        }
    }
}

#[test]
fn a_resumed_shard_finishes_the_tick_that_its_cut_interrupted() {
    check_resumed_ticks(100, 1);
}

#[test]
fn a_second_cut_keeps_a_tick_that_has_yet_to_resume() {
    check_resumed_ticks(100, 2);
}

#[test]
fn a_resumed_shard_runs_the_tick_handlers_that_were_deferred_at_its_cut() {
    check_resumed_ticks(600, 1);
}
