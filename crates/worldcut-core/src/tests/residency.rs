//! What a game sees of nonresident objects.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use worldcut_derive::{Component, Message};
use worldcut_protocol::rows::{RowKey, tag};

use super::*;
use crate::api::{Blob, Error, MAX_OBJECT_BYTES};
use crate::world::{LoadPriority, Value};

const SHARD: ShardId = ShardId(0);

/// The ticks and timers that an object has seen. It is cold.
#[derive(Default, Serialize, Deserialize, Component)]
#[worldcut(crate = crate::api, tag = 1)]
struct Log(Vec<u64>);

#[derive(Serialize, Deserialize, Component)]
#[worldcut(crate = crate::api, tag = 2, visible)]
struct Color(u8);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = crate::api, tag = 3)]
struct Append(u64);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = crate::api, tag = 4)]
struct Paint(u8);

/// Sends an [`Append`] to `to`.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = crate::api, tag = 20)]
struct Forward {
    to: ObjectId,
}

struct Canvas;

impl Blob for Canvas {
    const TAG: u32 = 5;
}

fn append_entry(context: &mut Context, entry: u64) -> Result<()> {
    let Log(mut entries) = context.get(())?;
    entries.push(entry);
    context.set((), Log(entries));
    Ok(())
}

fn create_world() -> (TestWorld, ObjectId) {
    let mut world = TestWorld::new(|game| {
        game.add_component::<Log>();
        game.add_component::<Color>();
        game.add_blob::<Canvas>();
        game.add_tick_handler("mule", |context| append_entry(context, context.get_tick()));
        game.add_handler("mule", |context, Append(entry)| {
            append_entry(context, entry)?;
            context.reply(())
        });
        game.add_handler("mule", |context, Paint(color)| {
            context.set((), Color(color));
            context.reply(())
        });
        game.declare_hot_handler::<Paint>();
    });
    let object = world.create_object(SHARD, "mule", |context| {
        context.set((), Log::default());
        Ok(())
    });
    (world, object)
}

/// Leaves the shard as a lazy load would, and returns the cold rows of `object`.
fn unload_object(world: &mut TestWorld, object: ObjectId) -> Vec<(RowKey, Value)> {
    let (shard, key) = (&mut world.shards[0], RowKey::new(tag::FIRST_COMPONENT + 1, 0));
    let row = shard.table.get_row(object, key).unwrap().clone();
    shard.table.write_row(object, key, None);
    shard.mark_nonresident(1, Default::default());
    world.take_snapshot();
    vec![(key, row)]
}

fn read_log(world: &mut TestWorld, object: ObjectId) -> Vec<u64> {
    world.get_component::<Log>(object, ()).unwrap().0
}

#[test]
fn a_system_is_refused_and_causes_a_miss_unless_its_handler_is_hot() {
    let (mut world, object) = create_world();
    let rows = unload_object(&mut world, object);
    let paint = |context: &mut Context| {
        context.set((), Color(1));
        Ok(())
    };
    world.run_system(SHARD, |zone| zone.run_hot_handler(object, paint)).unwrap();
    world.run_handler(ObjectId::from_zone(SHARD), |context| context.find::<Log>(())).unwrap();
    assert!(world.shards[0].residency.take_misses().is_empty());
    assert_eq!(world.run_handler(object, paint).unwrap_err().code, Error::NOT_RESIDENT);
    assert!(world.shards[0].residency.take_misses().keys().eq([&object]));
    world.shards[0].install_cold_rows(object, rows, 1).unwrap();
    world.run_handler(object, paint).unwrap();
}

#[test]
fn a_hot_handler_fails_on_any_use_of_cold_rows_even_if_they_are_resident() {
    let (mut world, object) = create_world();
    let handlers: [fn(&mut Context) -> Result<()>; 8] = [
        |context| context.find::<Log>(()).map(drop),
        |context| context.get_next::<Log>(None).map(drop),
        |context| {
            context.set((), Log::default());
            Ok(())
        },
        |context| {
            context.set_blob::<Canvas>(0, b"new");
            Ok(())
        },
        |context| {
            context.remove_blob::<Canvas>(0);
            Ok(())
        },
        |context| context.patch_blob::<Canvas>(0, 0, b"new"),
        |context| context.migrate_to(ShardId(1)),
        |context| context.destroy_object(),
    ];
    for (index, handler) in handlers.into_iter().enumerate() {
        let result = world.run_system(SHARD, |zone| zone.run_hot_handler(object, handler));
        assert_eq!(result.unwrap_err().code, Error::INTERNAL, "handler {index}");
    }
    assert!(read_log(&mut world, object).is_empty());
}

#[test]
fn only_the_messages_of_a_hot_handler_do_not_wait() {
    let (mut world, object) = create_world();
    unload_object(&mut world, object);
    let send_messages = |context: &mut Context| {
        context.send(object, Append(1), &[])?;
        context.send(object, Paint(1), &[])
    };
    world.run_handler(ObjectId::from_zone(SHARD), send_messages).unwrap();
    let awaited =
        world.in_flight.iter().map(|it| world.shards[0].find_awaited_object(&world.game, it));
    assert!(awaited.eq([Some(object), None]));
}

#[test]
fn the_miss_of_a_message_has_the_priority_of_its_cause() {
    let mut world = TestWorld::new(|game| {
        game.add_handler("mule", |context, Append(_)| context.reply(()));
        let forward = |context: &mut Context, Forward { to }| {
            context.send(to, Append(1), &[])?;
            context.reply(())
        };
        game.add_handler("mule", forward);
        game.add_action("forward", forward);
    });
    let sender = world.create_object(ShardId(1), "mule", |_| Ok(()));
    let [by_system, by_timer, by_action] =
        [(); 3].map(|()| world.create_object(SHARD, "mule", |_| Ok(())));
    world.run_handler(sender, |cx| Ok(cx.start_timer(1, Forward { to: by_timer }))).unwrap();
    world.shards[0].mark_nonresident(1, Default::default());
    world.run_tick();
    world.run_handler(sender, |context| context.send(by_system, Append(1), &[])).unwrap();
    world.submit_action(sender, serde_json::json!({"kind": "forward", "to": by_action}));
    for message in &world.in_flight {
        assert!(world.shards[0].find_awaited_object(&world.game, message).is_some());
    }
    let expected = [
        (by_system, LoadPriority::Tick),
        (by_timer, LoadPriority::Tick),
        (by_action, LoadPriority::Request),
    ];
    assert_eq!(world.shards[0].residency.take_misses(), expected.into());
}

#[test]
fn a_tick_handler_makes_up_for_each_tick_that_it_waited() {
    let (mut world, object) = create_world();
    world
        .run_handler(object, |context| {
            context.set_ticking(true);
            Ok(())
        })
        .unwrap();
    world.run_ticks(2);
    let rows = unload_object(&mut world, object);
    world.run_ticks(3);
    world.shards[0].install_cold_rows(object, rows, 1).unwrap();
    world.run_ticks(1);
    assert_eq!(read_log(&mut world, object), [1, 2, 3, 4, 5, 6]);
}

#[test]
fn timers_keep_their_order_if_the_rows_arrive_between_two_of_them() {
    let (mut world, object) = create_world();
    for entry in [1, 2] {
        world.run_handler(object, |context| Ok(context.start_timer(1, Append(entry)))).unwrap();
    }
    let (rows, mut progress) = (unload_object(&mut world, object), TickProgress::default());
    world.run_system(SHARD, |zone| zone.dispatcher.run_tick_step(&mut progress));
    world.shards[0].install_cold_rows(object, rows, 1).unwrap();
    world.run_system(SHARD, |zone| while !zone.dispatcher.run_tick_step(&mut progress) {});
    world.run_ticks(1);
    assert_eq!(read_log(&mut world, object), [1, 2]);
}

#[test]
fn a_timer_fires_although_an_undone_one_with_its_id_has_waited() {
    let (mut world, object) = create_world();
    let rows = unload_object(&mut world, object);
    let start_timer = |world: &mut TestWorld, delay_ticks| {
        let handler =
            |context: &mut Context| Ok(context.start_timer(delay_ticks, Append(delay_ticks)));
        world.run_system(SHARD, |zone| zone.run_hot_handler(object, handler)).unwrap()
    };
    let undone_id = start_timer(&mut world, 1);
    world.run_ticks(2);
    world.roll_back();
    assert_eq!(start_timer(&mut world, 5), undone_id);
    world.shards[0].install_cold_rows(object, rows, 1).unwrap();
    world.run_ticks(6);
    assert_eq!(read_log(&mut world, object), [5]);
}

#[test]
fn a_rollback_keeps_installed_rows_and_undoes_later_changes() {
    let (mut world, object) = create_world();
    world.run_handler(object, |context| append_entry(context, 1)).unwrap();
    let rows = unload_object(&mut world, object);
    world.shards[0].install_cold_rows(object, rows, 1).unwrap();
    world.run_handler(object, |context| append_entry(context, 2)).unwrap();
    world.run_handler(object, |context| context.migrate_to(ShardId(1))).unwrap();
    world.roll_back();
    assert_eq!(read_log(&mut world, object), [1]);
}

#[test]
fn a_tick_handler_skips_no_tick_if_the_rows_arrive_in_the_middle_of_one() {
    for step_count in 1..=4 {
        let (mut world, object) = create_world();
        let start_ticking = |context: &mut Context| {
            context.set_ticking(true);
            Ok(())
        };
        world.run_handler(object, start_ticking).unwrap();
        world.create_object(SHARD, "rock", start_ticking);
        let (rows, mut progress) = (unload_object(&mut world, object), TickProgress::default());
        world.run_ticks(3);
        let mut run_step = |world: &mut TestWorld| {
            world.run_system(SHARD, |zone| zone.dispatcher.run_tick_step(&mut progress))
        };
        let has_ended = (0..step_count).any(|_| run_step(&mut world));
        world.shards[0].install_cold_rows(object, rows, 1).unwrap();
        while !has_ended && !run_step(&mut world) {}
        world.run_ticks(1);
        assert_eq!(read_log(&mut world, object), [1, 2, 3, 4, 5], "after {step_count} steps");
    }
}

#[test]
fn a_tick_handler_that_has_waited_for_over_200_ticks_runs_the_last_200() {
    let (mut world, object) = create_world();
    let start_ticking = |context: &mut Context| {
        context.set_ticking(true);
        Ok(())
    };
    world.run_handler(object, start_ticking).unwrap();
    let rows = unload_object(&mut world, object);
    world.run_ticks(250);
    world.shards[0].install_cold_rows(object, rows, 1).unwrap();
    world.run_ticks(2);
    assert_eq!(read_log(&mut world, object), Vec::from_iter(51..=252));
}

#[test]
fn rows_from_before_an_eviction_are_not_installed() {
    let (mut world, object) = create_world();
    let old_rows = unload_object(&mut world, object);
    let shard = &mut world.shards[0];
    shard.build_resident_set(1, world.game.get_hot_tags(), Default::default());
    shard.install_cold_rows(object, old_rows.clone(), 1).unwrap();
    let set_log = |context: &mut Context| {
        context.set((), Log(vec![7]));
        Ok(())
    };
    world.run_handler(object, set_log).unwrap();
    let (shard, key) = (&mut world.shards[0], old_rows[0].0);
    let new_rows = vec![(key, shard.table.get_row(object, key).unwrap().clone())];
    shard.record_cold_changes(5);
    shard.summary.tick += 100;
    let evicted_counts =
        [4, 4, 5].map(|saved_epoch| shard.visit_resident_object(0, saved_epoch, Duration::ZERO));
    assert_eq!(evicted_counts, [0, 0, 1]);
    shard.install_cold_rows(object, old_rows, 4).unwrap();
    assert!(!shard.residency.is_resident(object));
    shard.install_cold_rows(object, new_rows, 5).unwrap();
    assert_eq!(read_log(&mut world, object), [7]);
}

#[test]
fn an_evicted_object_accepts_only_rows_of_the_size_that_it_had() {
    let (mut world, object) = create_world();
    let rows = unload_object(&mut world, object);
    let shard = &mut world.shards[0];
    shard.build_resident_set(1, world.game.get_hot_tags(), Default::default());
    shard.install_cold_rows(object, rows.clone(), 1).unwrap();
    shard.summary.tick += 100;
    assert_eq!(shard.visit_resident_object(0, 1, Duration::ZERO), 1);
    let longer_row = (rows[0].0, Value::from(&[0; 100][..]));
    let empty_row = (RowKey::new(rows[0].0.tag, 1), Value::EMPTY);
    for wrong_rows in [Vec::new(), vec![longer_row], vec![rows[0].clone(), empty_row]] {
        assert!(shard.install_cold_rows(object, wrong_rows, 1).is_err());
        assert!(!shard.residency.is_resident(object));
    }
    shard.install_cold_rows(object, rows, 1).unwrap();
    assert!(shard.residency.is_resident(object));
}

#[test]
fn only_the_cold_rows_of_an_unpinned_object_count_as_evictable() {
    let (mut world, object) = create_world();
    let (shard, key) = (&mut world.shards[0], RowKey::new(tag::FIRST_COMPONENT + 1, 0));
    shard.build_resident_set(1, world.game.get_hot_tags(), Default::default());
    let row = Value::from(&[0; 1_000][..]);
    shard.table.write_row(object, key, Some(row.clone()));
    shard.table.write_row(object, RowKey::TICKING, Some(Value::EMPTY));
    assert_eq!(shard.estimate_evictable_bytes(Duration::ZERO), 0);
    shard.table.write_row(object, RowKey::TICKING, None);
    let measure_rows = |shard: &crate::world::Shard| {
        (shard.estimate_evictable_bytes(Duration::ZERO), shard.residency.evicted_bytes)
    };
    assert_eq!(measure_rows(shard), (1_020, 0));
    assert_eq!(shard.visit_resident_object(0, 1, Duration::ZERO), 1);
    assert_eq!(measure_rows(shard), (0, 1_000));
    shard.install_cold_rows(object, vec![(key, row)], 1).unwrap();
    assert_eq!(measure_rows(shard), (1_020, 0));
}

#[test]
fn objects_of_uneven_size_do_not_inflate_the_pinned_rows() {
    // The first object is always in the sample, and the second never.
    for (large_index, is_large_pinned) in [(0, true), (1, false)] {
        let mut world = TestWorld::new(|_| {});
        let (shard, key) = (&mut world.shards[0], RowKey::new(tag::FIRST_COMPONENT + 1, 0));
        let mut expected = 0;
        for index in 0..640 {
            let object = ObjectId(100_000 + index);
            let length = if index == large_index { 100_000 } else { 1_000 };
            shard.table.write_row(object, key, Some(Value::from(&vec![0; length][..])));
            match (index == large_index) == is_large_pinned {
                true => shard.table.write_row(object, RowKey::TICKING, Some(Value::EMPTY)),
                false => expected += length as u64,
            }
        }
        shard.build_resident_set(1, world.game.get_hot_tags(), Default::default());
        let estimate = shard.estimate_evictable_bytes(Duration::ZERO);
        assert!(estimate >= expected / 2, "{estimate} evictable bytes, expected {expected}");
    }
}

#[test]
fn each_journal_entry_is_visited_once_for_its_cold_change() {
    let (mut world, object) = create_world();
    let hot_tags = world.game.get_hot_tags();
    world.take_snapshot();
    let (shard, key) = (&mut world.shards[0], RowKey::new(tag::FIRST_COMPONENT + 1, 0));
    shard.build_resident_set(1, hot_tags, Default::default());
    let row = shard.table.get_row(object, key).cloned();
    shard.table.write_row(object, key, row);
    shard.record_cold_changes(5);
    // A second visit would record this epoch.
    shard.record_cold_changes(6);
    assert_eq!(
        [4, 5].map(|saved_epoch| shard.visit_resident_object(0, saved_epoch, Duration::ZERO)),
        [0, 1]
    );
}

#[test]
fn only_a_limited_size_of_missed_objects_is_protected_from_eviction() {
    let (mut world, _) = create_world();
    let set_log = |context: &mut Context| {
        context.set((), Log(vec![7; 1_000]));
        Ok(())
    };
    let objects = [(); 4].map(|()| world.create_object(SHARD, "mule", set_log));
    let rows = objects.map(|object| unload_object(&mut world, object));
    let shard = &mut world.shards[0];
    shard.build_resident_set(1, world.game.get_hot_tags(), Default::default());
    for (object, rows) in objects.into_iter().zip(rows) {
        shard.install_cold_rows(object, rows, 1).unwrap();
        shard.protect_awaited_object(object, LoadPriority::Tick);
    }
    let max_bytes = 2 * shard.table.get_object(objects[0]).unwrap().get_byte_count();
    assert!(!shard.limit_awaited_bytes(max_bytes));
    shard.summary.tick += 10;
    assert!(shard.limit_awaited_bytes(max_bytes));
    for index in (0..shard.count_resident_entries()).rev() {
        shard.visit_resident_object(index, 1, Duration::ZERO);
    }
    assert_eq!(objects.map(|it| shard.residency.is_resident(it)), [false, false, true, true]);
}

#[test]
fn only_the_misses_of_ticks_throttle_the_reads_for_ticks() {
    for (priority, expected) in [(LoadPriority::Request, true), (LoadPriority::Tick, false)] {
        let (mut world, _) = create_world();
        let set_log = |context: &mut Context| {
            context.set((), Log(vec![7; 1_000]));
            Ok(())
        };
        let objects = [(); 4].map(|()| world.create_object(SHARD, "mule", set_log));
        let shard = &mut world.shards[0];
        shard.build_resident_set(1, world.game.get_hot_tags(), Default::default());
        for _ in 0..3 {
            objects.into_iter().for_each(|it| shard.protect_awaited_object(it, priority));
            shard.protect_awaited_object(objects[0], LoadPriority::Tick);
            assert_eq!(shard.limit_awaited_bytes(1_500), expected);
            shard.summary.tick += 10;
        }
    }
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(crate = crate::api, tag = 6, visible, key = u64)]
struct Banner(String);

const BANNER_BYTES: usize = 512 << 10;

/// Returns a world whose object is evictable, and has space for only one [`Banner`].
fn create_full_object() -> (TestWorld, ObjectId) {
    let mut world = TestWorld::new(|game| {
        game.add_component::<Banner>();
        game.add_blob::<Canvas>();
    });
    let object = world.create_object(SHARD, "mule", |context| {
        let keys = 0..(MAX_OBJECT_BYTES / BANNER_BYTES - 2) as u64;
        keys.for_each(|key| context.set_blob::<Canvas>(key, &[0; BANNER_BYTES]));
        Ok(())
    });
    world.take_snapshot();
    world.shards[0].build_resident_set(1, world.game.get_hot_tags(), Default::default());
    (world, object)
}

fn set_banner(world: &mut TestWorld, object: ObjectId, key: u64, length: usize) -> Result<()> {
    let handler = |context: &mut Context| {
        context.set(key, Banner("x".repeat(length)));
        Ok(())
    };
    world.run_system(SHARD, |zone| zone.run_hot_handler(object, handler))
}

#[test]
fn the_evicted_rows_of_an_object_count_towards_its_size_limit() {
    let (mut world, object) = create_full_object();
    assert!(world.shards[0].visit_resident_object(0, 1, Duration::ZERO) > 0);
    set_banner(&mut world, object, 0, BANNER_BYTES).unwrap();
    let error = set_banner(&mut world, object, 1, BANNER_BYTES).unwrap_err();
    assert_eq!(error.code, Error::LIMIT_EXCEEDED);
    assert!(world.shards[0].residency.take_misses().is_empty());
}

/// Returns a world like that of [`create_full_object`], after a lazy load.
fn load_full_object() -> (TestWorld, ObjectId) {
    let (mut world, object) = create_full_object();
    world.shards[0].visit_resident_object(0, 1, Duration::ZERO);
    world.shards[0].mark_nonresident(1, Default::default());
    (world, object)
}

#[test]
fn only_large_growth_fetches_cold_rows_of_unknown_size() {
    let (mut world, object) = load_full_object();
    for (length, expected_count) in [(100, 0), (BANNER_BYTES, 1), (BANNER_BYTES, 0)] {
        set_banner(&mut world, object, 0, length).unwrap();
        assert_eq!(world.shards[0].residency.take_misses().len(), expected_count);
    }
}

#[test]
#[should_panic(expected = "the object has exceeded its limit")]
fn known_issue_cold_rows_that_have_never_loaded_count_towards_the_size_limit() {
    let (mut world, object) = load_full_object();
    set_banner(&mut world, object, 0, BANNER_BYTES).unwrap();
    let result = set_banner(&mut world, object, 1, BANNER_BYTES);
    assert!(result.is_err(), "the object has exceeded its limit");
}

#[test]
fn a_wall_clock_timer_needs_its_object_from_2_s_before_it_is_due() {
    let (mut world, object) = create_world();
    let due_time = SystemTime::UNIX_EPOCH + Duration::from_secs(100);
    world.run_handler(object, |context| Ok(context.start_timer_at(due_time, Append(1)))).unwrap();
    world.take_snapshot();
    let shard = &mut world.shards[0];
    shard.build_resident_set(1, world.game.get_hot_tags(), Default::default());
    let unix_times = [98_000, 97_999].map(Duration::from_millis);
    assert_eq!(unix_times.map(|time| shard.visit_resident_object(0, 1, time)), [0, 1]);
    assert_eq!(unix_times.map(|time| shard.list_prefetched_objects(false, time).count()), [1, 0]);
}
