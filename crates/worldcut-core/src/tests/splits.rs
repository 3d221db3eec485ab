//! Tests of split zones: where objects go, and what they and their game see meanwhile.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::*;
use crate::api::{BORDER_HYSTERESIS, Message, Position};

/// It has the area from (100, 100) to (200, 200).
const ZONE: ShardId = ShardId(5);
/// One is adjacent to [`ZONE`], and the others are not.
const SECONDARIES: [ShardId; 3] = [ShardId(15), ShardId(6), ShardId(3)];
const VIEW_RADIUS: f32 = 40.0;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, crate = crate::api)]
struct Hatch;

fn register(game: &mut Game) {
    game.enable_views(VIEW_RADIUS);
    game.add_handler("egg", |context, Hatch| {
        context.set_position(context.get_map().get_zone_center(context.get_shard()))?;
        context.reply(())
    });
}

fn create_object(world: &mut TestWorld, x: f32, y: f32) -> ObjectId {
    let position = Position { x, y };
    let shard = world.executor.map.find_shard(position);
    world.create_object(shard, "player", |context| context.set_position(position))
}

fn move_object(world: &mut TestWorld, object: ObjectId, x: f32, y: f32) {
    world.run_handler(object, |context| context.set_position(Position { x, y })).unwrap();
}

/// Creates `count` objects in [`ZONE`], on a line from x = 110 to 190.
fn create_row(world: &mut TestWorld, count: usize) -> Vec<ObjectId> {
    let get_x = |index| 110.0 + 80.0 * index as f32 / (count - 1) as f32;
    (0..count).map(|index| create_object(world, get_x(index), 150.0)).collect()
}

fn count_objects(world: &TestWorld, shard: ShardId) -> usize {
    world.shards[shard.to_index()].table.indexes.positions.get_count()
}

fn get_zone(world: &mut TestWorld, object: ObjectId) -> ShardId {
    world.run_handler(object, |context| Ok(context.get_shard())).unwrap()
}

/// Returns a world in which the first secondary has [`ZONE`] from x = 150 on, and the objects there.
fn create_split_world() -> (TestWorld, Vec<ObjectId>) {
    let mut world = TestWorld::new(register);
    let objects = create_row(&mut world, 10);
    world.split_zone(ZONE, SECONDARIES[0]);
    world.finish_splits();
    (world, objects)
}

#[test]
fn splits_halve_even_a_dense_crowd_and_a_merge_returns_it() {
    let mut world = TestWorld::new(register);
    for _ in 0..400 {
        let [x, y] = [(); 2].map(|()| world.executor.process.random.random_range(181.0..187.0));
        create_object(&mut world, x, y);
    }
    SECONDARIES.into_iter().for_each(|secondary| world.split_zone(ZONE, secondary));
    world.finish_splits();
    for shard in SECONDARIES.into_iter().chain([ZONE]) {
        assert!((75..=125).contains(&count_objects(&world, shard)), "shard {shard}");
    }
    world.merge_zone(ZONE);
    world.finish_splits();
    world.take_snapshot();
    assert_eq!(count_objects(&world, ZONE), 400);
    let mut indexes = world.shards.iter().map(|shard| &shard.table.indexes);
    assert!(
        indexes.all(|indexes| indexes.offloaded_objects.is_empty() && indexes.splits.is_empty())
    );
}

#[test]
fn migration_is_paced_although_every_object_moves_on_every_tick() {
    let mut world = TestWorld::new(register);
    let objects = create_row(&mut world, 300);
    let changes: [fn(&mut TestWorld); 2] =
        [|world| world.split_zone(ZONE, SECONDARIES[0]), |world| world.merge_zone(ZONE)];
    for (start_change, expected_count) in changes.into_iter().zip([150, 0]) {
        start_change(&mut world);
        for _ in 0..50 {
            let before = count_objects(&world, SECONDARIES[0]);
            for object in &objects {
                let step = |cx: &mut Context| cx.set_position(cx.get_position(*object).unwrap());
                world.run_handler(*object, step).unwrap();
            }
            world.run_ticks(1);
            assert!(count_objects(&world, SECONDARIES[0]).abs_diff(before) <= 32);
        }
        assert!(count_objects(&world, SECONDARIES[0]).abs_diff(expected_count) <= 2);
    }
}

#[test]
fn a_tick_also_migrates_for_those_that_its_shard_has_skipped() {
    let mut world = TestWorld::new(register);
    create_row(&mut world, 600);
    world.split_zone(ZONE, SECONDARIES[0]);
    while count_objects(&world, SECONDARIES[0]) == 0 {
        world.run_ticks(1);
    }
    world.shards[ZONE.to_index()].skipped_tick_count = 4;
    world.run_ticks(1);
    assert_eq!(count_objects(&world, SECONDARIES[0]), 32 + 5 * 32);
}

#[test]
fn an_object_changes_cells_and_zones_only_beyond_the_hysteresis() {
    let (mut world, objects) = create_split_world();
    let (near, far) = (BORDER_HYSTERESIS - 0.5, BORDER_HYSTERESIS + 0.5);
    let next_zone = ShardId(6);
    for (x, zone, holder) in [
        (150.0 + near, ZONE, ZONE),
        (150.0 + far, ZONE, SECONDARIES[0]),
        (150.0 - near, ZONE, SECONDARIES[0]),
        (200.0 + near, ZONE, SECONDARIES[0]),
        (200.0 + far, next_zone, next_zone),
        (200.0 - near, next_zone, next_zone),
        (200.0 - far, ZONE, SECONDARIES[0]),
        (150.0 - far, ZONE, ZONE),
    ] {
        move_object(&mut world, objects[0], x, 150.0);
        let migration_count = world.executor.process.statistics.migration_count;
        world.run_ticks(25);
        assert_eq!(world.executor.process.statistics.migration_count, migration_count, "x = {x}");
        let actual = (get_zone(&mut world, objects[0]), world.find_shard(objects[0]));
        assert_eq!(actual, (zone, Some(holder)), "x = {x}");
    }
}

#[test]
fn an_offloaded_object_stays_in_its_zone_and_so_does_what_it_creates() {
    let (mut world, objects) = create_split_world();
    let offloaded = objects[9];
    assert_eq!(
        (world.find_shard(offloaded), get_zone(&mut world, offloaded)),
        (Some(SECONDARIES[0]), ZONE)
    );
    let [egg, chest] = ["egg", "chest"]
        .map(|kind| world.run_handler(offloaded, |cx| cx.create_object(kind, Hatch)).unwrap());
    world.run_ticks(11);
    let position = world.run_handler(egg, |context| Ok(context.get_position(egg)));
    assert_eq!(position, Ok(Some(Position { x: 150.0, y: 150.0 })));
    assert_eq!((world.find_shard(chest), get_zone(&mut world, chest)), (Some(ZONE), ZONE));

    // The secondary's own zone is another zone, although the object needs no migration to get there.
    world.run_handler(offloaded, |context| context.migrate_to(SECONDARIES[0])).unwrap();
    let position = world.run_handler(offloaded, |context| Ok(context.get_position(offloaded)));
    assert_eq!(position, Ok(Some(Position { x: 390.0, y: 350.0 })));
    assert_eq!(get_zone(&mut world, offloaded), SECONDARIES[0]);
}

#[test]
fn the_zone_object_sees_objects_far_from_the_cell_of_its_shard() {
    let (mut world, objects) = create_split_world();
    move_object(&mut world, objects[9], 199.0, 150.0);
    world.run_ticks(4);
    let seen = world.run_handler(ObjectId::from_zone(ZONE), |cx| Ok(cx.get_position(objects[9])));
    assert_eq!(seen, Ok(Some(Position { x: 199.0, y: 150.0 })));
}

#[test]
fn a_zone_object_with_a_position_stays_and_delays_no_split() {
    let (mut world, zone_object) = (TestWorld::new(register), ObjectId::from_zone(ZONE));
    move_object(&mut world, zone_object, 190.0, 150.0);
    world.split_zone(ZONE, SECONDARIES[0]);
    world.finish_splits();
    move_object(&mut world, zone_object, 195.0, 150.0);
    assert_eq!(world.find_shard(zone_object), Some(ZONE));
}

#[test]
#[should_panic(expected = "allow_zone_splits")]
fn a_game_with_a_system_is_not_split_unless_it_allows_that() {
    TestWorld::new(|game| game.add_system(|_| {})).split_zone(ZONE, SECONDARIES[0]);
}

#[test]
fn a_system_that_a_patch_adds_skips_the_shards_of_a_split_zone_until_it_is_merged() {
    let (mut world, objects) = create_split_world();
    world.game.add_system(|zone| {
        let result = zone.run_handler(zone.get_zone_object(), |context| {
            context.mint_currency(Currency::GOLD, 1, 0)
        });
        result.unwrap();
    });
    let count_runs = |world: &mut TestWorld| {
        [ZONE, SECONDARIES[0], SECONDARIES[1]]
            .map(|shard| world.get_balance(ObjectId::from_zone(shard), Currency::GOLD))
    };
    move_object(&mut world, objects[9], 120.0, 150.0);
    world.run_ticks(5);
    assert_eq!(count_runs(&mut world), [0, 0, 5]);
    let nearby = world.run_handler(objects[0], |context| Ok(context.get_position(objects[9])));
    assert_eq!(nearby, Ok(Some(Position { x: 120.0, y: 150.0 })), "views are still refreshed");

    world.merge_zone(ZONE);
    world.finish_splits();
    let before = count_runs(&mut world);
    world.run_ticks(5);
    assert_eq!(count_runs(&mut world), before.map(|count| count + 5));
}

#[test]
fn a_rollback_at_any_tick_of_a_split_leaves_a_world_that_finishes_it() {
    for tick_count in 0..45 {
        let mut world =
            TestWorld::with_options(register, Json::Null, WorldMap::new(16, 1), tick_count);
        create_row(&mut world, 100);
        world.split_zone(ZONE, SECONDARIES[0]);
        world.run_ticks(tick_count);
        world.run_tick();
        world.take_snapshot();
        world.run_ticks(15);
        world.roll_back();
        world.finish_splits();
        world.take_snapshot();
        assert_eq!([ZONE, SECONDARIES[0]].map(|shard| count_objects(&world, shard)), [50, 50]);
    }
}

/// Checks that the frame of the walker at `index` has each walker once if it is well within the
/// view radius, and not at all if it is well outside.
fn check_frame(frame: &Json, index: usize, walkers: &[(ObjectId, Position)], map: WorldMap) {
    let objects = frame["objects"].as_array().unwrap().iter();
    let seen = Vec::from_iter(objects.map(|object| ObjectId::deserialize(&object["id"]).unwrap()));
    assert_eq!(BTreeSet::from_iter(&seen).len(), seen.len(), "{frame}");
    for (id, position) in walkers {
        let distance = map.measure_distance(walkers[index].1, *position);
        let is_seen = seen.contains(id);
        assert!(is_seen || distance > VIEW_RADIUS - 8.0, "{id} at {position:?} is not in {frame}");
        assert!(!is_seen || distance < VIEW_RADIUS + 8.0, "{id} at {position:?} is in {frame}");
    }
}

#[test]
fn walkers_see_each_other_without_a_gap_or_a_duplicate_through_splits_and_merges() {
    // On the narrower maps, zones and cells are adjacent on both sides.
    for (seed, zone_count) in (0..).zip([16, 16, 4, 3]) {
        let map = WorldMap::new(zone_count, 1);
        let mut world = TestWorld::with_options(register, Json::Null, map, seed);
        let mut walkers = Vec::from_iter((0..30).map(|_| {
            let [x, y] = [(); 2].map(|()| world.executor.process.random.random_range(30.0..130.0));
            let walker = create_object(&mut world, x, y);
            world.connect_client(walker, Principal::Player);
            (walker, Position { x, y })
        }));
        let steps = Vec::from_iter(
            (0..30)
                .map(|_| [(); 2].map(|()| world.executor.process.random.random_range(-0.4..0.4))),
        );
        let (mut frame_counts, mut max_offloaded_count) = ([0; 30], 0);
        for tick in 0..420 {
            let last = ShardId(zone_count as u16 - 1);
            match tick {
                10 => world.split_zone(ShardId(0), last),
                80 => world.split_zone(ShardId(1), ShardId(0)),
                150 => world.split_zone(ShardId(0), ShardId(1)),
                270 => world.merge_zone(ShardId(0)),
                340 => world.merge_zone(ShardId(1)),
                _ => {}
            }
            let direction = if tick / 70 % 2 == 0 { 1.0 } else { -1.0 };
            for ((walker, position), [x, y]) in walkers.iter_mut().zip(&steps) {
                let next =
                    Position { x: position.x + x * direction, y: position.y + y * direction };
                *position = map.wrap_position(next);
                move_object(&mut world, *walker, position.x, position.y);
            }
            // The migrations of this tick's steps are in flight while the views are refreshed.
            world.run_ticks(1);
            for (index, (walker, _)) in walkers.iter().enumerate() {
                for frame in world.take_updates(*walker) {
                    check_frame(&frame, index, &walkers, map);
                    frame_counts[index] += 1;
                }
            }
            let offloaded_objects =
                world.shards.iter().map(|shard| shard.table.indexes.offloaded_objects.len());
            max_offloaded_count = max_offloaded_count.max(offloaded_objects.sum());
        }
        assert!(frame_counts.iter().all(|count| *count >= 195), "{frame_counts:?}");
        assert!(max_offloaded_count >= 8, "{max_offloaded_count}");
    }
}

#[test]
fn a_split_migrates_each_nonresident_object_in_the_tick_after_it_has_loaded() {
    let mut world = TestWorld::new(register);
    create_row(&mut world, 400);
    world.split_zone(ZONE, SECONDARIES[0]);
    let mut loaded = Vec::new();
    for _ in 0..100 {
        // Every other object has been evicted.
        let shard = &mut world.shards[ZONE.to_index()];
        shard.mark_nonresident(1, Default::default());
        loaded.drain(..).for_each(|object| shard.mark_kept(object));
        world.run_ticks(1);
        loaded.extend(world.shards[ZONE.to_index()].residency.take_misses().into_keys());
    }
    assert_eq!(count_objects(&world, SECONDARIES[0]), 200);
}
