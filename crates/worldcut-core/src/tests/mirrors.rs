//! Searches and mirrors, through failed handlers, rollbacks, shard moves and an unreliable network.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use super::TestWorld;
use crate::api::{Component, Error, ObjectId, Position, Result, ShardId, WorldMap};
use crate::world::{BorderSet, Dispatcher, Mirrors};

const RADIUS: f32 = 30.0;

#[derive(Debug, PartialEq, Serialize, Deserialize, Component)]
#[worldcut(tag = 1, visible, crate = crate::api)]
struct Health(u32);

fn create_world(zone_count: u32, seed: u64) -> TestWorld {
    let map = WorldMap::new(zone_count, 1);
    TestWorld::with_options(|game| game.add_component::<Health>(), Json::Null, map, seed)
}

fn create_monster(world: &mut TestWorld, position: Position) -> ObjectId {
    world.create_object(world.executor.map.find_shard(position), "monster", |context| {
        context.set((), Health(0));
        context.set_position(position)
    })
}

/// Runs a round in every zone, and returns the packets without delivering them.
fn run_round(world: &mut TestWorld) -> Vec<BorderSet> {
    world.run_ticks(2);
    refresh_all_mirrors(world)
}

fn refresh_all_mirrors(world: &mut TestWorld) -> Vec<BorderSet> {
    for shard in &mut world.shards {
        Dispatcher { game: &world.game, shard, executor: &mut world.executor }
            .refresh_mirrors(RADIUS);
    }
    std::mem::take(&mut world.executor.border_sets)
}

fn deliver_sets(world: &mut TestWorld, sets: impl IntoIterator<Item = BorderSet>) {
    sets.into_iter().for_each(|set| world.shards[set.to.to_index()].mirrors.accept_set(set));
}

/// Runs rounds without loss, and returns the number of operations in their packets.
fn run_reliable_rounds(world: &mut TestWorld, round_count: usize) -> usize {
    let mut operation_count = 0;
    for _ in 0..round_count {
        let sets = run_round(world);
        operation_count += sets.iter().map(BorderSet::count_operations).sum::<usize>();
        deliver_sets(world, sets);
    }
    operation_count
}

fn list_seen(world: &mut TestWorld, observer: ObjectId) -> Vec<(ObjectId, Position, u32)> {
    let seen = world.run_handler(observer, |context| {
        let get_health = |id| context.get_visible::<Health>(id, ()).unwrap().0;
        Ok(Vec::from_iter(context.find_nearby(RADIUS).map(|(id, at)| (id, at, get_health(id)))))
    });
    let mut seen = seen.unwrap();
    seen.sort_by_key(|(id, ..)| *id);
    seen
}

fn check_searches(world: &mut TestWorld, monsters: &[ObjectId], seed: u64) {
    let mut states = Vec::from_iter(monsters.iter().map(|&id| {
        let Health(health) = world.get_component(id, ()).unwrap();
        let position = world.run_handler(id, |context| Ok(context.get_position(id)));
        (id, position.unwrap().unwrap(), health)
    }));
    states.sort_by_key(|(id, ..)| *id);
    for &(observer, center, _) in &states {
        let (map, mut expected) = (world.executor.map, states.clone());
        expected
            .retain(|(id, at, _)| *id != observer && map.measure_distance(center, *at) <= RADIUS);
        assert_eq!(list_seen(world, observer), expected, "seed {seed}, observer {observer}");
    }
}

#[test]
fn a_search_inside_a_zone_reads_exactly_what_is_committed() {
    let mut world = create_world(16, 0);
    let (near, far) = (Position { x: 20.0, y: 10.0 }, Position { x: 90.0, y: 90.0 });
    let caster = create_monster(&mut world, Position { x: 10.0, y: 10.0 });
    let target = create_monster(&mut world, near);
    run_reliable_rounds(&mut world, 2);
    world.take_snapshot();
    let failure: Result<()> = world.run_handler(target, |context| {
        context.set_position(far)?;
        Err(Error::new("failed", ""))
    });
    assert!(failure.is_err());
    assert_eq!(list_seen(&mut world, caster), [(target, near, 0)]);
    world.run_handler(target, |context| context.set_position(far)).unwrap();
    assert_eq!(list_seen(&mut world, caster), []);
    world.roll_back();
    assert_eq!(list_seen(&mut world, caster), [(target, near, 0)]);
}

#[test]
fn only_changes_near_a_border_are_sent() {
    let mut world = create_world(16, 0);
    let corner = Position { x: 99.0, y: 99.0 };
    // Their full sets take more than one round.
    let crowd = Vec::from_iter((0..3_000).map(|_| create_monster(&mut world, corner)));
    let observer = create_monster(&mut world, Position { x: 110.0, y: 110.0 });
    let walker = create_monster(&mut world, Position { x: 50.0, y: 50.0 });
    run_reliable_rounds(&mut world, 5);
    assert_eq!(run_reliable_rounds(&mut world, 50), 0);
    assert_eq!(list_seen(&mut world, observer).len(), crowd.len());
    for (x, expected_count) in [(55.0, 0), (90.0, 1), (91.0, 1), (91.0, 0), (50.0, 1)] {
        world.run_handler(walker, |context| context.set_position(Position { x, y: 50.0 })).unwrap();
        assert_eq!(run_reliable_rounds(&mut world, 5), expected_count, "x = {x}");
    }
}

#[test]
fn a_batch_of_moves_migrates_skips_failures_and_rolls_back() {
    let mut world = create_world(16, 0);
    let [start, inside, outside, invalid] =
        [90.0, 95.0, 110.0, f32::NAN].map(|x| Position { x, y: 50.0 });
    let ids = [(); 3].map(|()| create_monster(&mut world, start));
    world.take_snapshot();
    let moves = [(ids[0], invalid), (ObjectId(77), inside), (ids[1], inside), (ids[2], outside)];
    world.run_system(ShardId(0), |zone| {
        assert_eq!(zone.set_positions(&moves).unwrap_err().code, Error::LIMIT_EXCEEDED);
        assert_eq!(Vec::from_iter(zone.list_positions()), [(ids[0], start), (ids[1], inside)]);
        assert_eq!(Vec::from_iter(zone.find_nearby(inside, 1.0)), [(ids[1], inside)]);
    });
    assert_eq!(world.find_shard(ids[2]), Some(ShardId(1)));
    world.roll_back();
    assert_eq!(world.run_system(ShardId(0), |zone| zone.find_nearby(start, 1.0).count()), 3);
}

#[test]
fn a_handler_that_moves_into_a_split_zone_and_back_leaves_its_object_at_home() {
    let mut world = create_world(16, 0);
    let home = Position { x: 50.0, y: 50.0 };
    let monster = create_monster(&mut world, home);
    world.split_zone(ShardId(1), ShardId(9));
    world.finish_splits();
    let result = world.run_handler(monster, |context| {
        context.set_position(Position { x: 190.0, y: 90.0 })?;
        context.set_position(home)
    });
    assert_eq!((result, world.find_shard(monster)), (Ok(()), Some(ShardId(0))));
    assert_eq!(world.run_handler(monster, |context| Ok(context.get_shard())), Ok(ShardId(0)));
}

/// Moves, wounds or replaces `monster`.
fn change_monster(world: &mut TestWorld, monster: &mut ObjectId, random: &mut Pcg64Mcg) {
    let [x, y] = [(); 2].map(|()| random.random_range(-40.0..40.0));
    let choice = random.random_range(0..10);
    let result = world.run_handler(*monster, |context| match choice {
        0 => context.destroy_object(),
        1..4 => {
            context.set((), Health(random.random()));
            Ok(())
        }
        _ => {
            let old = context.get_position(context.get_id()).unwrap();
            context.set_position(Position { x: old.x + x, y: old.y + y })
        }
    });
    result.unwrap();
    if choice == 0 {
        *monster = create_monster(world, Position { x, y });
    }
}

#[test]
fn mirrors_converge_after_lost_packets_shard_moves_splits_and_rollbacks() {
    for seed in 0..60 {
        let mut world = create_world([2, 4, 9][seed as usize % 3], seed);
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let mut monsters = Vec::from_iter((0..60).map(|_| {
            let [x, y] = [(); 2].map(|()| random.random_range(0.0..200.0));
            create_monster(&mut world, Position { x, y })
        }));
        world.take_snapshot();
        let (mut saved_monsters, mut delayed) = (monsters.clone(), Vec::new());
        let fault_rate = [0.0, 0.05, 0.3][seed as usize / 3 % 3];
        for round in 0..60 {
            for _ in 0..random.random_range(0..30) {
                let index = random.random_range(0..monsters.len());
                change_monster(&mut world, &mut monsters[index], &mut random);
            }
            match (round, random.random_range(0..30)) {
                (10, _) => world.split_zone(ShardId(0), ShardId(1)),
                (40, 0..15) => world.merge_zone(ShardId(0)),
                (_, 0..3) => {
                    // A shard moves to another server at a cut.
                    world.take_snapshot();
                    saved_monsters.clone_from(&monsters);
                    let index = random.random_range(0..world.shards.len());
                    world.shards[index].mirrors = Mirrors::default();
                }
                (_, 3) => {
                    world.roll_back();
                    monsters.clone_from(&saved_monsters);
                    delayed.clear();
                }
                _ => {}
            }
            let mut sets = run_round(&mut world);
            sets.append(&mut delayed);
            sets.shuffle(&mut random);
            delayed.extend(sets.iter().filter(|_| random.random_bool(fault_rate)).cloned());
            sets.retain(|_| !random.random_bool(fault_rate));
            deliver_sets(&mut world, sets);
        }
        // Without loss only the departed objects have to expire, and no set.
        run_reliable_rounds(&mut world, if fault_rate == 0.0 { 12 } else { 22 });
        world.finish_splits();
        run_reliable_rounds(&mut world, 2);
        check_searches(&mut world, &monsters, seed);
    }
}

fn move_monster(world: &mut TestWorld, monster: ObjectId, x: f32) {
    world.run_handler(monster, |context| context.set_position(Position { x, y: 50.0 })).unwrap();
}

#[test]
fn an_object_that_is_destroyed_just_after_a_crossing_disappears_at_once() {
    let mut world = create_world(16, 0);
    let [observer, arrow] =
        [90.0, 99.0].map(|x| create_monster(&mut world, Position { x, y: 50.0 }));
    run_reliable_rounds(&mut world, 3);
    move_monster(&mut world, arrow, 105.0);
    assert_eq!(list_seen(&mut world, observer).len(), 1);
    world.run_handler(arrow, |context| context.destroy_object()).unwrap();
    assert_eq!(list_seen(&mut world, observer), []);
}

#[test]
fn a_departed_object_stays_in_sight_when_the_tick_of_its_server_jumps_after_a_pause() {
    let mut world = create_world(16, 0);
    let [observer, walker] =
        [90.0, 99.0].map(|x| create_monster(&mut world, Position { x, y: 50.0 }));
    run_reliable_rounds(&mut world, 3);
    move_monster(&mut world, walker, 105.0);
    // A directive carries the tick of the other servers.
    world.executor.tick += 20;
    refresh_all_mirrors(&mut world);
    assert_eq!(list_seen(&mut world, observer).len(), 1);
}

/// Returns a world whose shard 1 sends one full set in each round, and two observers beside that shard.
fn create_dense_world() -> (TestWorld, [ObjectId; 2]) {
    let mut world = create_world(16, 0);
    (0..1_100).for_each(|_| _ = create_monster(&mut world, Position { x: 125.0, y: 75.0 }));
    let observers = [95.0, 105.0].map(|x| create_monster(&mut world, Position { x, y: 105.0 }));
    (world, observers)
}

#[test]
fn an_object_that_enters_a_dense_shard_that_has_moved_stays_in_sight_of_its_other_neighbors() {
    let (mut world, observers) = create_dense_world();
    let walker = create_monster(&mut world, Position { x: 99.0, y: 95.0 });
    run_reliable_rounds(&mut world, 12);
    world.take_snapshot();
    world.shards[1].mirrors = Mirrors::default();
    world.shards[1].mark_moved(&world.game);
    world.run_handler(walker, |cx| cx.set_position(Position { x: 105.0, y: 95.0 })).unwrap();
    for round in 0..15 {
        run_reliable_rounds(&mut world, 1);
        assert_eq!(observers.map(|id| list_seen(&mut world, id).len()), [2, 2], "in round {round}");
    }
    world.run_handler(walker, |context| context.destroy_object()).unwrap();
    run_reliable_rounds(&mut world, 1);
    assert_eq!(observers.map(|id| list_seen(&mut world, id).len()), [1, 1]);
}

/// Does to the mirrors of the shard with `index` what its move to another server does.
fn move_shard(world: &mut TestWorld, index: usize) {
    let mut sets = Vec::new();
    world.shards[index].send_last_changes(&world.game, world.executor.epoch, &mut sets);
    world.take_snapshot();
    deliver_sets(world, sets);
    world.shards[index].mirrors = Mirrors::default();
    world.shards[index].mark_moved(&world.game);
}

#[test]
fn an_object_that_is_gone_disappears_within_a_round_while_its_dense_shard_moves() {
    for is_destroyed in [true, false] {
        let (mut world, observers) = create_dense_world();
        let start = Position { x: 105.0, y: 95.0 };
        let monsters = [(); 20].map(|()| create_monster(&mut world, start));
        run_reliable_rounds(&mut world, 12);
        for (round, monster) in monsters.into_iter().enumerate() {
            match is_destroyed {
                true => world.run_handler(monster, |context| context.destroy_object()).unwrap(),
                false => move_monster(&mut world, monster, 150.0),
            }
            if round == 0 {
                move_shard(&mut world, 1);
            }
            run_reliable_rounds(&mut world, 1);
            let counts = observers.map(|id| list_seen(&mut world, id).len());
            assert_eq!(counts, [monsters.len() - round; 2], "in round {round}");
        }
    }
}

#[test]
fn a_mirror_follows_its_object_while_a_dense_shard_moves() {
    let (mut world, [observer, _]) = create_dense_world();
    let [old, new] = [105.0, 110.0].map(|x| Position { x, y: 95.0 });
    let walker = create_monster(&mut world, old);
    run_reliable_rounds(&mut world, 12);
    move_shard(&mut world, 1);
    world.run_handler(walker, |context| context.set_position(new)).unwrap();
    run_reliable_rounds(&mut world, 1);
    let seen = list_seen(&mut world, observer);
    assert!(seen.contains(&(walker, new, 0)), "the mirror is over a round old");
}

#[test]
fn mirrors_are_exact_after_every_round_while_a_dense_shard_moves() {
    let (mut world, _) = create_dense_world();
    let start = Position { x: 105.0, y: 95.0 };
    let mut monsters = vec![create_monster(&mut world, start)];
    run_reliable_rounds(&mut world, 12);
    for round in 0..20 {
        let position = Position { x: start.x + round as f32 / 2.0, ..start };
        monsters.push(create_monster(&mut world, position));
        world.run_handler(monsters[0], |context| context.set_position(position)).unwrap();
        if round == 0 {
            move_shard(&mut world, 1);
        }
        let result = world.run_handler(monsters[0], |context| {
            context.set((), Health(round + 1));
            Ok(())
        });
        result.unwrap();
        run_reliable_rounds(&mut world, 1);
        for shard in [0, 4, 5].map(ShardId) {
            let shown = world.run_handler(ObjectId::from_zone(shard), |cx| {
                let has_all = monsters.iter().all(|id| cx.get_position(*id).is_some());
                Ok((has_all, cx.get_position(monsters[0]), cx.get_visible(monsters[0], ())))
            });
            let expected = (true, Some(position), Some(Health(round + 1)));
            assert_eq!(shown, Ok(expected), "shard {shard}, round {round}");
        }
    }
}

#[test]
fn an_object_that_leaves_a_moving_shard_and_is_then_gone_disappears_within_a_round() {
    // It is destroyed, or leaves the sight of all neighbors, or that of all but its old shard.
    let ends = [None, Some(Position { x: 50.0, y: 50.0 }), Some(Position { x: 95.0, y: 50.0 })];
    for (move_index, end) in ends.into_iter().flat_map(|end| (0..4).map(move |index| (index, end)))
    {
        let (mut world, observers) = create_dense_world();
        let walker = create_monster(&mut world, Position { x: 101.0, y: 95.0 });
        run_reliable_rounds(&mut world, 12);
        for step in 0..4 {
            if step == move_index {
                move_shard(&mut world, 1);
            }
            let crossing = Position { x: 95.0, y: 95.0 };
            match (step, end) {
                (0, _) => world.run_handler(walker, |cx| cx.set_position(crossing)).unwrap(),
                (1, _) => world.deliver_all_messages(),
                (2, Some(end)) => world.run_handler(walker, |cx| cx.set_position(end)).unwrap(),
                (2, None) => world.run_handler(walker, |cx| cx.destroy_object()).unwrap(),
                _ => {}
            }
        }
        for round in 0..15 {
            run_reliable_rounds(&mut world, 1);
            let counts = observers.map(|id| list_seen(&mut world, id).len());
            assert_eq!(counts, [1, 1], "move before step {move_index}, {end:?}, round {round}");
        }
    }
}

/// Runs rounds in which shard 1 postpones sets, because all but shard 0 and `receivers` request one.
fn run_backlogged_rounds(world: &mut TestWorld, receivers: &[ShardId], round_count: usize) {
    for _ in 0..round_count {
        let others =
            world.shards.iter_mut().filter(|it| it.id.0 > 1 && !receivers.contains(&it.id));
        others.for_each(|shard| shard.mirrors = Mirrors::default());
        run_reliable_rounds(world, 1);
    }
}

#[test]
fn an_object_that_enters_a_backlogged_shard_is_not_shown_again_at_its_old_position() {
    let [start, old, new] = [99.0, 105.0, 110.0].map(|x| Position { x, y: 95.0 });
    // It leaves the sight of all neighbors, or of all but its old shard, or it is destroyed.
    let ends = [Some(Position { x: 150.0, y: 50.0 }), Some(Position { x: 105.0, y: 50.0 }), None];
    for (round_count, end) in [15, 5].into_iter().flat_map(|count| ends.map(|end| (count, end))) {
        let (mut world, observers) = create_dense_world();
        let receivers = [world.find_shard(observers[0]).unwrap()];
        let walker = create_monster(&mut world, start);
        run_reliable_rounds(&mut world, 12);
        run_backlogged_rounds(&mut world, &receivers, 3);
        for position in [old, new] {
            world.run_handler(walker, |context| context.set_position(position)).unwrap();
        }
        run_backlogged_rounds(&mut world, &receivers, round_count);
        let result = world.run_handler(walker, |context| match end {
            Some(position) => context.set_position(position),
            None => context.destroy_object(),
        });
        result.unwrap();
        for round in 0..5 {
            for shard in [ShardId(0), ShardId(1), receivers[0]] {
                let shown = world.shards[shard.to_index()].get_visible_position(walker);
                assert_ne!(shown, Some(old), "{shard}, round {round_count} + {round}, {end:?}");
            }
            run_backlogged_rounds(&mut world, &receivers, 1);
        }
    }
}

#[test]
fn a_backlogged_shard_ends_the_departure_of_an_object_that_arrived_over_a_second_ago() {
    let (mut world, _) = create_dense_world();
    let walker = create_monster(&mut world, Position { x: 150.0, y: 399.0 });
    let shard = world.find_shard(walker).unwrap();
    run_backlogged_rounds(&mut world, &[], 3);
    // The set for `shard` stays postponed, so it never gets a newer copy.
    for (y, round_count) in [(5.0, 15), (50.0, 1)] {
        assert!(world.shards[shard.to_index()].get_visible_position(walker).is_some());
        world.run_handler(walker, |cx| cx.set_position(Position { x: 150.0, y })).unwrap();
        run_backlogged_rounds(&mut world, &[shard], round_count);
    }
    assert_eq!(world.shards[shard.to_index()].get_visible_position(walker), None);
}

#[test]
fn the_first_views_wait_for_a_dense_neighbor_that_is_sending_other_sets() {
    let (mut world, observers) = create_dense_world();
    create_monster(&mut world, Position { x: 105.0, y: 95.0 });
    for round in 0..20 {
        let mut sets = run_round(&mut world);
        // The dense shard starts late.
        if round < 9 {
            world.shards[1].mirrors = Mirrors::default();
            sets.retain(|set| set.from != ShardId(1));
        }
        let shards = [95.0, 105.0].map(|x| world.executor.map.find_shard(Position { x, y: 105.0 }));
        for (observer, shard) in observers.into_iter().zip(shards) {
            if world.shards[shard.to_index()].mirrors.is_complete || round == 19 {
                assert_eq!(list_seen(&mut world, observer).len(), 2, "in round {round}");
            }
        }
        deliver_sets(&mut world, sets);
    }
    assert!(world.shards.iter().all(|shard| shard.mirrors.is_complete));
}

#[test]
fn a_departed_object_stays_in_sight_while_its_old_shard_moves() {
    let mut world = create_world(16, 0);
    let [observer, walker] =
        [(95.0, 105.0), (99.0, 95.0)].map(|(x, y)| create_monster(&mut world, Position { x, y }));
    run_reliable_rounds(&mut world, 3);
    world.run_handler(walker, |cx| cx.set_position(Position { x: 105.0, y: 95.0 })).unwrap();
    let moved = &mut world.shards[0];
    moved.mirrors = Mirrors::default();
    moved.mark_moved(&world.game);
    world.take_snapshot();
    // The moved shard reports before the walker's new one does.
    let (game, shard, executor) = (&world.game, &mut world.shards[0], &mut world.executor);
    Dispatcher { game, shard, executor }.refresh_mirrors(RADIUS);
    let sets = std::mem::take(&mut world.executor.border_sets);
    deliver_sets(&mut world, sets);
    assert_eq!(list_seen(&mut world, observer).len(), 1);

    world.run_handler(walker, |context| context.destroy_object()).unwrap();
    run_reliable_rounds(&mut world, 3);
    assert_eq!(list_seen(&mut world, observer), []);
}

#[test]
fn an_object_that_migrates_before_the_first_round_after_a_load_stays_in_sight() {
    let mut world = create_world(16, 0);
    let [observer, walker] =
        [(95.0, 105.0), (99.0, 95.0)].map(|(x, y)| create_monster(&mut world, Position { x, y }));
    world.run_handler(walker, |cx| cx.set_position(Position { x: 105.0, y: 95.0 })).unwrap();
    let sets = refresh_all_mirrors(&mut world);
    deliver_sets(&mut world, sets);
    assert!(world.shards.iter().all(|shard| shard.table.find_object(walker).is_none()));
    assert_eq!(list_seen(&mut world, observer).len(), 1);
}

#[test]
fn a_game_without_views_does_not_keep_an_object_that_migrates_just_after_a_load() {
    for tick_count in 0..25 {
        let mut world = create_world(16, 0);
        let [observer, walker] = [(95.0, 105.0), (99.0, 105.0)]
            .map(|(x, y)| create_monster(&mut world, Position { x, y }));
        world.run_ticks(tick_count);
        world.run_handler(walker, |cx| cx.set_position(Position { x: 105.0, y: 105.0 })).unwrap();
        world.run_ticks(3);
        assert_eq!(list_seen(&mut world, observer), [], "after {tick_count} ticks");
    }
}

#[test]
fn a_split_hides_no_neighbor_in_a_game_without_views() {
    let mut world = create_world(16, 0);
    let positions = (0..10).map(|index| Position { x: 30.0 + 3.0 * index as f32, y: 50.0 });
    let monsters = Vec::from_iter(positions.map(|position| create_monster(&mut world, position)));
    world.split_zone(ShardId(0), ShardId(10));
    world.finish_splits();
    assert!(monsters.iter().any(|id| world.find_shard(*id) == Some(ShardId(10))));
    world.run_ticks(2);
    check_searches(&mut world, &monsters, 0);

    world.merge_zone(ShardId(0));
    world.finish_splits();
    world.run_handler(monsters[9], |context| context.destroy_object()).unwrap();
    world.run_ticks(4);
    check_searches(&mut world, &monsters[..9], 0);
}

#[test]
fn an_object_that_leaves_just_after_a_crossing_disappears_within_a_round() {
    for route in [&[105.0, 180.0][..], &[105.0, 250.0], &[105.0, 250.0, 180.0]] {
        let mut world = create_world(16, 0);
        let [observer, walker] =
            [90.0, 99.0].map(|x| create_monster(&mut world, Position { x, y: 50.0 }));
        run_reliable_rounds(&mut world, 3);
        route.iter().for_each(|x| move_monster(&mut world, walker, *x));
        run_reliable_rounds(&mut world, 1);
        assert_eq!(list_seen(&mut world, observer), [], "{route:?}");
    }
}

#[test]
fn no_zone_shows_a_teleporting_object_at_a_position_that_is_two_rounds_old() {
    for seed in 0..200 {
        let (mut world, mut random) = (create_world(16, seed), Pcg64Mcg::seed_from_u64(seed));
        let mut position = Position { x: 99.0, y: 99.0 };
        let walker = create_monster(&mut world, position);
        run_reliable_rounds(&mut world, 3);
        // The positions that it has had between each two rounds. It is destroyed before round 20.
        let mut history = vec![vec![position]];
        for round in 0..25 {
            history.push(Vec::from_iter((round <= 20).then_some(position)));
            for _ in 0..if round <= 20 { random.random_range(0..4) } else { 0 } {
                let [x, y] = [(); 2].map(|()| random.random_range(50.0..250.0));
                position = Position { x, y };
                world.run_handler(walker, |context| context.set_position(position)).unwrap();
                history[round + 1].push(position);
            }
            if round == 20 {
                world.run_handler(walker, |context| context.destroy_object()).unwrap();
            }
            run_reliable_rounds(&mut world, 1);
            let recent = history[round..].concat();
            for shard in &world.shards {
                let shown = shard.get_visible_position(walker);
                let is_recent = shown.is_none_or(|shown| recent.contains(&shown));
                assert!(is_recent, "seed {seed}, round {round}, shard {}: {shown:?}", shard.id);
            }
        }
    }
}

#[test]
fn walkers_at_a_corner_are_neither_outdated_nor_missing_while_its_dense_shards_move() {
    const SHARD_INDEXES: [usize; 4] = [0, 1, 4, 5];
    for seed in 0..12 {
        let (mut world, mut random) = (create_world(16, seed), Pcg64Mcg::seed_from_u64(seed));
        let draw_position = |random: &mut Pcg64Mcg| {
            let [x, y] = [(); 2].map(|()| random.random_range(75.0..125.0));
            Position { x, y }
        };
        (0..4_400).for_each(|_| _ = create_monster(&mut world, draw_position(&mut random)));
        if seed % 2 == 1 {
            world.split_zone(ShardId(1), ShardId(10));
            world.finish_splits();
        }
        // The position of each walker in each round. It is `None` before and after its life.
        let mut histories = BTreeMap::<ObjectId, Vec<Option<Position>>>::new();
        run_reliable_rounds(&mut world, 15);
        for round in 0..60 {
            let position = draw_position(&mut random);
            histories.insert(create_monster(&mut world, position), vec![None, None]);
            for (id, history) in &mut histories {
                let position = (history.len() < 9).then(|| draw_position(&mut random));
                history.push(position);
                match position {
                    Some(position) => {
                        world.run_handler(*id, |cx| cx.set_position(position)).unwrap()
                    }
                    None if history.len() > 10 => {}
                    None => {
                        let position = draw_position(&mut random);
                        world.run_handler(*id, |cx| cx.set_position(position)).unwrap();
                        if random.random_bool(0.15) {
                            move_shard(&mut world, SHARD_INDEXES[random.random_range(0..4)]);
                        }
                        world.run_handler(*id, |cx| cx.destroy_object()).unwrap();
                    }
                }
            }
            run_reliable_rounds(&mut world, 1);
            let shards = SHARD_INDEXES.map(|index| &world.shards[index]);
            for shard in shards.into_iter().filter(|shard| shard.mirrors.is_complete) {
                for (id, history) in &histories {
                    let (shown, recent) =
                        (shard.get_visible_position(*id), &history[history.len() - 2..]);
                    assert!(
                        recent.contains(&shown),
                        "seed {seed}, round {round}, shard {}: {shown:?}, not {recent:?}",
                        shard.id
                    );
                }
            }
        }
    }
}

#[test]
fn a_rollback_restores_the_mirrors_until_a_build_without_views_has_run() {
    let mut world = create_world(4, 0);
    world.game.add_system(|zone| zone.refresh_views(RADIUS, 1));
    let [observer, _] = [94.0, 106.0].map(|x| create_monster(&mut world, Position { x, y: 20.0 }));
    world.run_ticks(2);
    world.take_snapshot();
    world.game.systems.clear();
    world.executor.process.has_views = false;
    world.roll_back();
    let counts = [0, 10, 200].map(|tick_count| {
        world.run_ticks(tick_count);
        list_seen(&mut world, observer).len()
    });
    assert_eq!(counts, [1, 1, 0]);
}

/// Starts the wait of `shard` as after a load, and runs its first round. No neighbor answers.
fn start_mirror_wait(world: &mut TestWorld, shard: ShardId) {
    world.shards[shard.to_index()].mirrors = Mirrors::default();
    assert!(world.shards[shard.to_index()].await_mirrors());
    assert!(continue_mirror_wait(world, shard));
}

/// Returns whether `shard` still waits.
fn continue_mirror_wait(world: &mut TestWorld, shard: ShardId) -> bool {
    world.run_system(shard, |zone| zone.dispatcher.continue_mirror_wait());
    world.shards[shard.to_index()].mirrors.is_awaited()
}

#[test]
fn the_wait_for_mirrors_ends_promptly_if_a_merge_ends_after_its_first_round() {
    let (mut world, secondary) = (create_world(4, 0), ShardId(3));
    _ = [20.0, 80.0].map(|x| create_monster(&mut world, Position { x, y: 20.0 }));
    world.split_zone(ShardId(0), secondary);
    world.finish_splits();
    start_mirror_wait(&mut world, secondary);
    let mirrors = std::mem::take(&mut world.shards[3].mirrors);
    world.merge_zone(ShardId(0));
    world.finish_splits();
    world.shards[3].mirrors = mirrors;
    assert!((0..2).any(|_| !continue_mirror_wait(&mut world, secondary)));
}

#[test]
fn the_wait_for_mirrors_times_out_without_further_rounds() {
    let (mut world, shard) = (create_world(4, 0), ShardId(0));
    world.run_system(shard, |zone| zone.refresh_views(RADIUS, 1));
    start_mirror_wait(&mut world, shard);
    for _ in 0..140 {
        world.run_system(shard, |zone| zone.dispatcher.count_mirror_tick());
    }
    assert!(world.shards[0].can_continue_mirror_wait(world.executor.tick));
    assert!(!continue_mirror_wait(&mut world, shard));
}
