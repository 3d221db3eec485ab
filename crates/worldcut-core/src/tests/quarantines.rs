//! What the watchdog attributes to a handler, and what a quarantine costs the other handlers.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::*;
use crate::api::{Error, MAX_PENDING_JOBS, ObjectKey, Position, SpaceOptions, Stored};
use crate::world::Executor;

const SHARD: ShardId = ShardId(0);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, crate = crate::api)]
struct Join {
    guild: String,
}

/// Mints one gold.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, crate = crate::api)]
struct Grow;

/// Creates an object whose first message is [`Grow`].
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3, crate = crate::api)]
struct Sow;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 4, crate = crate::api)]
struct FindPath;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 5, crate = crate::api)]
struct Appraise;

/// What the watchdog would have read in each run of game code.
#[derive(Clone, Default)]
struct Samples(Arc<Mutex<Vec<(u64, HandlerId)>>>);

impl Samples {
    fn record_sample(&self, executor: &Executor) {
        self.0.lock().unwrap().push(executor.process.tracker.get_running_handler().unwrap());
    }

    fn take_samples(&self) -> Vec<(u64, HandlerId)> {
        std::mem::take(&mut self.0.lock().unwrap())
    }
}

fn create_world() -> (TestWorld, ObjectId, Samples) {
    let samples = Samples::default();
    let mut world = TestWorld::new(|game| {
        let [first, second, third, fourth] = [(); 4].map(|()| samples.clone());
        game.add_action("join", |cx, join: Join| {
            cx.call(ObjectKey::new("guild", &join.guild), join, &[])
        });
        game.add_keyed_kind("guild", move |cx| {
            first.record_sample(cx.executor);
            Ok(())
        });
        game.add_handler("guild", move |cx, _: Join| {
            second.record_sample(cx.executor);
            cx.reply(())
        });
        game.add_tick_handler("room", move |cx| {
            third.record_sample(cx.executor);
            Ok(())
        });
        game.add_space_system("room", "visit", move |space| {
            let record_sample = |cx: &mut Context| {
                fourth.record_sample(cx.executor);
                Ok(())
            };
            (0..2).for_each(|_| space.run_handler(space.get_id(), record_sample).unwrap());
        });
        game.add_default_handler(|cx, Grow| {
            cx.mint_currency(Currency::GOLD, 1, 0)?;
            cx.reply(())
        });
        game.add_default_handler(|cx, Sow| {
            cx.create_object("crop", Grow)?;
            cx.mint_currency(Currency::GOLD, 10, 0)?;
            cx.reply(())
        });
        game.add_job(|FindPath| Ok(()));
        game.add_job(|Appraise| Ok(()));
        game.add_continuation(|cx, Grow, _: Result<()>| {
            cx.mint_currency(Currency::GOLD, 1, 0)?;
            cx.reply(())
        });
    });
    let player = world.create_object(SHARD, "player", |_| Ok(()));
    world.take_snapshot();
    (world, player, samples)
}

/// Runs a tick of [`SHARD`], and returns the number of its tasks.
fn count_tick_tasks(world: &mut TestWorld) -> usize {
    let mut progress = TickProgress::default();
    world.run_system(SHARD, |zone| {
        (0..).take_while(|_| !zone.dispatcher.run_tick_step(&mut progress)).count()
    })
}

#[test]
fn the_handler_of_a_new_key_has_one_id_in_all_generations() {
    let (mut world, player, samples) = create_world();
    let join_guild = |world: &mut TestWorld, guild: &str| {
        world.run_action(player, json!({"kind": "join", "guild": guild})).map_err(|it| it.code)
    };
    let handlers = [(); 2].map(|()| {
        join_guild(&mut world, "wolves").unwrap();
        world.roll_back();
        Vec::from_iter(samples.take_samples().into_iter().map(|(_, handler)| handler))
    });
    assert_eq!(handlers.concat(), [handlers[0][0]; 4]);
    world.executor.quarantined.insert(handlers[0][0]);
    assert_eq!(join_guild(&mut world, "wolves"), Err(Error::QUARANTINED.into()));
    assert_eq!(samples.take_samples(), []);
    (0..100).for_each(|index| _ = join_guild(&mut world, &index.to_string()).unwrap());
}

#[test]
fn a_handler_stays_tracked_during_its_commit() {
    let (mut world, player, _) = create_world();
    let handler = |cx: &mut Context| {
        cx.call_game(Grow::TAG, |cx| {
            // The commit panics when it finds no such object to migrate.
            cx.executor.staging.new_object_targets.push((ObjectId(12_345 << 14), ShardId(1)));
            Ok(())
        })?;
        // The serializer of a reply runs like this.
        cx.call_game(Sow::TAG, |_| Ok(()))
    };
    catch_unwind(AssertUnwindSafe(|| world.run_handler(player, handler))).unwrap_err();
    let tracked = world.executor.process.tracker.get_running_handler().map(|(_, it)| it);
    assert_eq!(tracked, Some(HandlerId { object: player, tag: Grow::TAG }));
}

#[test]
fn the_game_code_of_one_task_shares_one_timeout() {
    let (mut world, player, samples) = create_world();
    let count_runs = || {
        let sequences = samples.take_samples().into_iter().map(|(sequence, _)| sequence);
        let sequences = Vec::from_iter(sequences);
        Vec::from_iter(sequences.chunk_by(PartialEq::eq).map(<[_]>::len))
    };
    world.run_action(player, json!({"kind": "join", "guild": "wolves"})).unwrap();
    assert_eq!(count_runs(), [2], "a key's initializer and handler");

    let room = world.create_space("room", SpaceOptions::new(9.0, 9.0), |_| Ok(()));
    let position = Position { x: 1.0, y: 1.0 };
    world.run_handler(room, |cx| cx.create_member("cat", position, |_| Ok(()))).unwrap();
    world.run_ticks(3);
    samples.take_samples();
    world.run_ticks(2);
    assert_eq!(count_runs(), [3, 3], "a space's tick handler and system");
    assert_eq!(world.executor.process.tracker.get_running_handler(), None);
}

#[test]
fn timers_that_wait_for_a_release_are_no_tasks_of_a_tick_and_then_run_once() {
    for quarantines_all_objects in [false, true] {
        let (mut world, player, _) = create_world();
        let idle_task_count = count_tick_tasks(&mut world);
        let object = if quarantines_all_objects { HandlerId::ALL_OBJECTS } else { player };
        world.executor.quarantined.insert(HandlerId { object, tag: Grow::TAG });
        let start_timers = |cx: &mut Context| Ok([(); 3].map(|()| cx.start_timer(1, Grow)));
        let [canceled, ..] = world.run_handler(player, start_timers).unwrap();
        if quarantines_all_objects {
            world.run_handler(player, |cx| Ok(cx.start_timer(1, Sow))).unwrap();
        }
        world.take_snapshot();
        assert!(count_tick_tasks(&mut world) >= idle_task_count + 3);
        assert_eq!(count_tick_tasks(&mut world), idle_task_count);

        // A rollback restores the timer that the first round cancels.
        for cancels_timer in [true, false] {
            let cancel_timer = |cx: &mut Context| {
                cancels_timer.then(|| cx.cancel_timer(canceled));
                Ok(())
            };
            world.run_ticks(2);
            world.run_handler(player, cancel_timer).unwrap();
            assert_eq!(world.get_balance(player, Currency::GOLD), 0);
            let quarantined = std::mem::take(&mut world.executor.quarantined);
            world.run_ticks(3);
            let expected = 3 - u64::from(cancels_timer) + 10 * u64::from(quarantines_all_objects);
            assert_eq!(world.get_balance(player, Currency::GOLD), expected);
            assert!(world.shards[0].table.indexes.timers.is_empty());
            world.executor.quarantined = quarantined;
            world.roll_back();
        }
    }
}

#[test]
fn quarantined_jobs_leave_the_whole_limit_to_the_others() {
    for quarantines_all_objects in [false, true] {
        let (mut world, player, _) = create_world();
        let find_path = |cx: &mut Context| cx.start_job(FindPath, Grow).map(drop);
        (0..MAX_PENDING_JOBS).for_each(|_| world.run_handler(player, find_path).unwrap());
        let object = if quarantines_all_objects { HandlerId::ALL_OBJECTS } else { player };
        world.executor.quarantined.insert(HandlerId { object, tag: FindPath::TAG });
        world.run_tick();

        let appraise = |cx: &mut Context| cx.start_job(Appraise, Grow).map(drop);
        (0..MAX_PENDING_JOBS).for_each(|_| world.run_handler(player, appraise).unwrap());
        assert_eq!(world.run_handler(player, appraise).unwrap_err().code, Error::OVERLOADED);
        world.deliver_all_messages();
        assert_eq!(world.get_balance(player, Currency::GOLD), MAX_PENDING_JOBS as u64);
        assert_eq!(world.run_handler(player, find_path).unwrap_err().code, Error::QUARANTINED);
        world.executor.quarantined.clear();
        world.deliver_all_messages();
        assert_eq!(world.get_balance(player, Currency::GOLD), 2 * MAX_PENDING_JOBS as u64);
    }
}
