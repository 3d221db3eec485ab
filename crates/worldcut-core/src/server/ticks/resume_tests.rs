//! Tests of a shard that resumes from a snapshot whose cut interrupted its tick, or after a pause.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use worldcut_protocol::archive::Tail;
use worldcut_protocol::envelope::peek_shard;

use super::tests::{start_server, start_server_with_map};
use super::*;
use crate::api::{Context, Game, Message, Position, WorldMap, Zone};
use crate::compatibility::CompatibilityReport;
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
    /// Those of all timers and tick handlers, in the order of their runs.
    object_ticks: Mutex<Vec<Tick>>,
}

impl Recorder {
    fn start_server(self: &Arc<Self>, game: Game) -> Server {
        let (mut server, clock) = (start_server(game), self.clone());
        server.set_clock(Arc::new(move || Duration::from_micros(clock.time_us.load(Relaxed))));
        server
    }

    fn run_step(&self, server: &mut Server) {
        let now = (server.clock)();
        server.run_world(now);
        self.time_us.fetch_max(server.get_work_deadline(now).as_micros() as u64, Relaxed);
    }

    fn record_run(&self, name: String, tick: Tick, cost_us: u64) {
        self.time_us.fetch_add(cost_us, Relaxed);
        self.object_ticks.lock().unwrap().extend((!name.starts_with("system")).then_some(tick));
        self.ticks.lock().unwrap().entry(name).or_default().push(tick);
    }
}

fn initialize_worker(context: &mut Context) -> crate::api::Result<()> {
    context.set_ticking(true);
    context.start_timer(1, Alarm);
    Ok(())
}

/// Each object has a timer in every tick, and a tick handler of `cost_us`.
fn create_game(recorder: &Arc<Recorder>, cost_us: u64) -> Game {
    let mut game = Game::new(Default::default());
    game.set_genesis(|zone| {
        for _ in 0..OBJECT_COUNT {
            zone.create_object("worker", initialize_worker).unwrap();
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
    activate_last_cut(server, epoch);
}

fn activate_last_cut(server: &mut Server, epoch: u64) {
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
        let mut server = recorder.start_server(create_game(&recorder, cost_us));
        (0..step_count).for_each(|_| recorder.run_step(&mut server));
        let last_tick = server.executor.tick;
        (0..resume_count).for_each(|_| resume_from_cut(&mut server));
        while server.executor.tick < last_tick + 4 {
            recorder.run_step(&mut server);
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

/// Returns the ticks that four systems of `cost_us` see, if a patch inserts another one before them
/// after a cut that follows `step_count` steps.
fn record_patched_systems(cost_us: u64, step_count: usize) -> BTreeMap<String, Vec<Tick>> {
    let recorder = Arc::new(Recorder::default());
    let create_game = |is_patched: bool| {
        let mut game = Game::new(Default::default());
        if is_patched {
            game.add_system(|_| {});
        }
        for index in 0..4 {
            let recorder = recorder.clone();
            game.add_system(move |zone| {
                recorder.record_run(format!("system {index}"), zone.get_tick(), cost_us);
            });
        }
        game
    };
    let mut server = recorder.start_server(create_game(false));
    (0..step_count).for_each(|_| recorder.run_step(&mut server));
    let epoch = server.executor.epoch;
    server.advance_epoch(epoch + 1, &mut Effects::default());
    server.game = Arc::new(create_game(true));
    activate_last_cut(&mut server, epoch);
    (0..50).for_each(|_| recorder.run_step(&mut server));
    recorder.ticks.lock().unwrap().clone()
}

fn check_patched_systems(cost_us: u64) {
    for step_count in 0..20 {
        for (name, ticks) in record_patched_systems(cost_us, step_count) {
            let expected = Vec::from_iter(1..=ticks.len().max(3) as u64);
            assert_eq!(ticks, expected, "{name} has the wrong ticks after {step_count} steps");
        }
    }
}

#[test]
fn a_patch_that_adds_a_system_makes_no_other_miss_or_repeat_a_tick() {
    check_patched_systems(2_000);
}

#[test]
fn a_patch_omits_no_system_that_was_too_slow_for_the_cut() {
    check_patched_systems(80_000);
}

#[test]
fn a_patch_repeats_no_system_that_was_too_slow_for_the_cut() {
    for step_count in 0..20 {
        for (name, ticks) in record_patched_systems(80_000, step_count) {
            assert!(ticks.is_sorted_by(|a, b| a < b), "{name} after {step_count} steps: {ticks:?}");
        }
    }
}

/// Cuts after `step_count` steps of a game with the systems 0 to 3, and resumes with the systems
/// `new_indexes`. Returns false if the compatibility check refuses that patch.
fn check_patch(
    add_system: fn(&mut Game, usize, Arc<Recorder>),
    new_indexes: &[usize],
    step_count: usize,
) -> bool {
    let recorder = Arc::new(Recorder::default());
    let [old_game, new_game] = [&[0, 1, 2, 3], new_indexes].map(|indexes| {
        let mut game = Game::new(Default::default());
        indexes.iter().for_each(|index| add_system(&mut game, *index, recorder.clone()));
        game.set_build(indexes.iter().fold(1, |hash, index| hash * 8 + *index as u64));
        game
    });
    let mut server = recorder.start_server(old_game);
    server.shards[0].shard.record_build(&server.game);
    (0..step_count).for_each(|_| recorder.run_step(&mut server));
    let (epoch, cut_tick) = (server.executor.epoch, server.executor.tick);
    server.advance_epoch(epoch + 1, &mut Effects::default());
    let rows = server.shards[0].shard.table.list_rows().map(|(id, key, row)| (id, key, &row[..]));
    let report = CompatibilityReport::check_shard(&new_game, rows, &Default::default()).unwrap();
    if let Some(failure) = report.describe_failure() {
        assert!(failure.starts_with("an interrupted tick in zone 0"), "{failure}");
        return false;
    }
    server.game = Arc::new(new_game);
    activate_last_cut(&mut server, epoch);
    resume_from_cut(&mut server);
    (0..50).for_each(|_| recorder.run_step(&mut server));
    for index in new_indexes.iter().filter(|index| **index < 4) {
        let ticks = &recorder.ticks.lock().unwrap()[&format!("system {index}")];
        // The overloaded server may skip a later tick.
        let expected = Vec::from_iter(1..=cut_tick + 1);
        assert_eq!(
            ticks[..expected.len()],
            expected,
            "system {index} of {new_indexes:?} after {step_count} steps"
        );
    }
    true
}

fn check_all_patches(add_system: fn(&mut Game, usize, Arc<Recorder>)) {
    for new_indexes in [&[4, 0, 1, 2, 3][..], &[3, 2, 1, 0], &[1, 2, 3], &[0, 1, 3]] {
        assert!((0..20).all(|step_count| check_patch(add_system, new_indexes, step_count)));
    }
}

fn create_system(index: usize, cost_us: u64, recorder: Arc<Recorder>) -> impl Fn(&mut Zone) {
    move |zone| recorder.record_run(format!("system {index}"), zone.get_tick(), cost_us)
}

/// Adds a system of 80 ms, whose Rust name contains `INDEX`.
fn add_function<const INDEX: usize>(game: &mut Game, recorder: Arc<Recorder>) {
    game.add_system(move |zone| {
        recorder.record_run(format!("system {INDEX}"), zone.get_tick(), 80_000)
    });
}

#[test]
fn a_patch_resumes_the_systems_that_were_too_slow_for_the_cut_by_their_names() {
    check_all_patches(|game, index, recorder| {
        let registrations = [
            add_function::<0>,
            add_function::<1>,
            add_function::<2>,
            add_function::<3>,
            add_function::<4>,
        ];
        registrations[index](game, recorder);
    });
}

#[test]
fn a_patch_may_add_remove_and_reorder_the_slow_closures_of_one_function() {
    check_all_patches(|game, index, recorder| {
        game.add_system(create_system(index, 80_000, recorder))
    });
}

#[test]
fn a_patch_resumes_named_systems_of_any_duration() {
    check_all_patches(|game, index, recorder| {
        game.add_named_system(&format!("step {index}"), create_system(index, 300_000, recorder));
    });
}

#[test]
fn a_patch_is_refused_only_if_the_cut_had_to_separate_the_closures_that_it_changes() {
    let add_closure =
        |game: &mut Game, index, recorder| game.add_system(create_system(index, 300_000, recorder));
    let count_refusals =
        |indexes| (0..20).filter(|count| !check_patch(add_closure, indexes, *count)).count();
    assert_eq!(count_refusals(&[0, 1, 2, 3]), 0);
    assert!((1..10).contains(&count_refusals(&[4, 0, 1, 2, 3])));
}

#[test]
fn a_patch_that_reorders_separated_closures_is_refused_or_runs_each_once() {
    let add_closure =
        |game: &mut Game, index, recorder| game.add_system(create_system(index, 300_000, recorder));
    let refusals = (0..20).filter(|count| !check_patch(add_closure, &[3, 2, 1, 0], *count));
    assert!((1..10).contains(&refusals.count()));
}

#[test]
fn a_resumed_tick_reports_the_ticks_that_were_skipped_before_it() {
    for step_count in 0..40 {
        let recorder = Arc::new(Recorder::default());
        let mut game = Game::new(Default::default());
        // The systems are too slow for a cut to finish them.
        for (index, cost_us) in [80_000, 80_000, 1_000].into_iter().enumerate() {
            let recorder = recorder.clone();
            game.add_system(move |zone| {
                for tick in zone.get_tick() - zone.get_skipped_tick_count()..=zone.get_tick() {
                    let cost_us = if tick == zone.get_tick() { cost_us } else { 0 };
                    recorder.record_run(format!("system {index}"), tick, cost_us);
                }
            });
        }
        let mut server = recorder.start_server(game);
        for index in 0..80 {
            if index == step_count {
                resume_from_cut(&mut server);
            }
            // A directive carries the tick of the other servers.
            server.executor.tick += u64::from(!server.run.ticker.is_in_tick());
            recorder.run_step(&mut server);
        }
        for (name, ticks) in recorder.ticks.lock().unwrap().iter() {
            let expected = Vec::from_iter(1..=ticks.len().max(10) as u64);
            assert_eq!(*ticks, expected, "{name} after {step_count} steps");
        }
    }
}

#[test]
fn deferred_handlers_at_a_cut_do_not_hide_the_ticks_that_were_skipped_before_the_next() {
    for resume_count in 1..=2 {
        let (recorder, seen) = (Arc::new(Recorder::default()), Arc::new(Mutex::new(Vec::new())));
        let (mut game, system_seen) = (create_game(&recorder, 3_000), seen.clone());
        game.add_system(move |zone| {
            system_seen.lock().unwrap().push((zone.get_tick(), zone.get_skipped_tick_count()));
        });
        let mut server = recorder.start_server(game);
        while server.run.ticker.is_in_tick() || server.run.tick_queue.deferred.is_empty() {
            recorder.run_step(&mut server);
        }
        // The server's tick has skipped two, and other shards precede this one.
        let shard = &mut server.shards[0].shard;
        (shard.summary.tick, shard.skipped_tick_count) = (shard.summary.tick + 2, 2);
        let tick = shard.summary.tick;
        server.executor.tick = tick;
        seen.lock().unwrap().clear();
        (0..resume_count).for_each(|_| resume_from_cut(&mut server));
        while seen.lock().unwrap().is_empty() {
            recorder.run_step(&mut server);
        }
        assert_eq!(seen.lock().unwrap()[0], (tick + 1, 2), "after {resume_count} cuts");
    }
}

#[test]
fn the_tick_of_an_object_never_goes_back_while_its_deferred_handler_catches_up() {
    let recorder = Arc::new(Recorder::default());
    // The handler falls behind only if it takes longer than the systems.
    let mut game = create_game(&recorder, 8_000);
    game.set_genesis(|zone| _ = zone.create_object("worker", initialize_worker).unwrap());
    let mut server = recorder.start_server(game);
    server.executor.tick = 18;
    while server.executor.tick < 40 {
        recorder.run_step(&mut server);
    }
    let object_ticks = recorder.object_ticks.lock().unwrap();
    assert!(object_ticks.is_sorted(), "{object_ticks:?}");
    let ticks = recorder.ticks.lock().unwrap();
    assert_eq!(ticks["handler 16384"][..38], Vec::from_iter(1..=38));
}

#[test]
fn the_first_views_after_a_load_have_an_object_whose_migration_was_in_flight() {
    for (first_tick, x, y) in
        [0, 1].into_iter().flat_map(|it| [(it, 105.0, 95.0), (it, 95.0, 105.0)])
    {
        let (mut game, counts) = (Game::new(Default::default()), Arc::new(Mutex::new(Vec::new())));
        let (system_counts, corner) = (counts.clone(), Position { x: 100.0, y: 100.0 });
        game.enable_views(30.0);
        game.add_system(move |zone| {
            let has_views = zone.dispatcher.shard.mirrors.is_complete;
            if has_views && [0, 1, 4, 5].contains(&zone.get_shard().0) {
                system_counts.lock().unwrap().push(zone.find_nearby(corner, 20.0).count());
            }
        });
        let mut server = start_server_with_map(game, WorldMap::new(16, 1));
        server.executor.owners = vec![server.config.id; 16];
        server.shards.values_mut().for_each(|owned| owned.shard.summary.tick = first_tick);
        let (game, executor) = (&*server.game, &mut server.executor);
        let mut dispatcher = Dispatcher { game, shard: &mut server.shards[0].shard, executor };
        let walker = dispatcher.get_zone().create_object("walker", |_| Ok(())).unwrap();
        dispatcher.run_handler(walker, |cx| cx.set_position(Position { x, y })).unwrap();
        server.flush_outputs(&mut Effects::default());
        let in_flight = server.run.inbox.share_messages();
        server.run = Run { is_running: true, ..Run::default() };
        for (id, OwnedShard { mut shard, .. }) in std::mem::take(&mut server.shards) {
            let mut tail = Tail { summary: shard.summary.clone(), ..Tail::default() };
            let messages = in_flight.list_messages().filter(|it| peek_shard(it) == id);
            messages.for_each(|message| tail.in_flight.push_message(message));
            shard.mirrors = Default::default();
            server.activate_shard(OwnedShard::new(shard, 0, tail), 0);
        }
        server.set_clock(Arc::new(|| Duration::ZERO));
        for time_ms in 0..500 {
            server.run_world(Time::from_millis(time_ms));
            server.flush_outputs(&mut Effects::default());
        }
        let counts = counts.lock().unwrap();
        assert_eq!(*counts, vec![1; counts.len().max(16)], "from tick {first_tick} to ({x}, {y})");
    }
}

/// A step's time is ahead of the clock by the minimum costs of its handlers.
#[test]
fn a_late_tick_may_start_before_the_time_that_the_last_step_has_reached() {
    let mut server = start_server(Game::new(Default::default()));
    let (now, first_tick) = (Time::from_secs(1), server.executor.tick);
    server.start_tick(now + Duration::from_nanos(250), Time::ZERO);
    server.start_tick(now, server.run.ticker.get_due_time());
    assert_eq!(server.executor.tick, first_tick + 2);
}

#[test]
fn a_heartbeat_separates_two_long_systems_although_a_cut_is_due() {
    // The first system is long, or else the cut runs the first long one.
    for first_cost_us in [1_200_000, 2_000] {
        let (mut game, recorder) = (Game::new(Default::default()), Arc::new(Recorder::default()));
        for cost_us in [first_cost_us, 1_200_000, 1_200_000] {
            let recorder = recorder.clone();
            game.add_system(move |zone| {
                recorder.record_run("system".into(), zone.get_tick(), cost_us)
            });
        }
        let mut server = recorder.start_server(game);
        let count_runs = || recorder.ticks.lock().unwrap().get("system").map_or(0, Vec::len);
        while count_runs() == 0 {
            recorder.run_step(&mut server);
        }
        server.advance_epoch(server.executor.epoch + 2, &mut Effects::default());
        recorder.run_step(&mut server);
        let time_us = recorder.time_us.load(Relaxed);
        assert!(time_us < 1_500_000, "the server has been silent for {time_us} µs");
        (0..100).take_while(|_| count_runs() < 3).for_each(|_| recorder.run_step(&mut server));
        assert_eq!(recorder.ticks.lock().unwrap()["system"], [1; 3]);
    }
}
