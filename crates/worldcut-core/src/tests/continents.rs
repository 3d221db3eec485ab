//! Tests of continents: migration between cells, mirrors, views, splits and closing.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::*;
use crate::api::{
    CELL_KIND, Error, MAX_CONTINENT_CELLS, MAX_SPACE_MEMBERS, MemberLeft, Position, SpaceOptions,
};

const SIZE: f32 = 400.0;
const VIEW_RADIUS: f32 = 30.0;
/// A capacity that no test reaches.
const NO_SPLITS: u32 = u32::MAX;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, crate = crate::api)]
struct Enter {
    space: ObjectId,
    position: Position,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize, Component)]
#[worldcut(tag = 2, visible, crate = crate::api)]
struct Counter(u32);

fn increment_counter(cx: &mut Context) -> Result<()> {
    let Counter(count) = cx.find(())?.unwrap_or_default();
    cx.set((), Counter(count + 1));
    Ok(())
}

fn create_world(seed: u64, register_more: impl FnOnce(&mut Game)) -> TestWorld {
    let register = |game: &mut Game| {
        game.add_component::<Counter>();
        game.add_action("enter", |cx, enter: Enter| cx.call(enter.space, enter, &[]));
        game.add_handler("land", |cx, Enter { position, .. }| {
            cx.admit_member(cx.get_sending_object()?, position)
        });
        register_more(game);
    };
    TestWorld::with_options(register, Json::Null, WorldMap::new(16, 1), seed)
}

fn build_options(cell_count: usize, capacity: u32) -> SpaceOptions {
    let options = SpaceOptions::new(SIZE, SIZE).with_height(50.0).with_view_radius(VIEW_RADIUS);
    options.with_cells(cell_count, capacity)
}

/// With four cells, the borders are at 200 on both axes.
fn create_continent(world: &mut TestWorld, cell_count: usize, capacity: u32) -> ObjectId {
    let continent = world.create_space("land", build_options(cell_count, capacity), |_| Ok(()));
    world.deliver_all_messages();
    continent
}

fn create_member(world: &mut TestWorld, creator: ObjectId, [x, y]: [f32; 2]) -> ObjectId {
    let create = |cx: &mut Context| cx.create_member("deer", Position { x, y }, increment_counter);
    world.run_handler(creator, create).unwrap()
}

fn create_player(world: &mut TestWorld, space: ObjectId, [x, y]: [f32; 2]) -> ObjectId {
    let player =
        world.create_object(ShardId(0), "player", |cx| cx.set_position(Position::default()));
    let enter = json!({"kind": "enter", "space": space, "position": {"x": x, "y": y}});
    world.run_action(player, enter).unwrap();
    player
}

fn move_member(world: &mut TestWorld, member: ObjectId, [x, y]: [f32; 2]) {
    world.run_handler(member, |cx| cx.set_position(Position { x, y })).unwrap();
}

fn draw_point(world: &mut TestWorld, range: std::ops::Range<f32>) -> [f32; 2] {
    [(); 2].map(|()| world.executor.process.random.random_range(range.clone()))
}

fn find_nearby(world: &mut TestWorld, object: ObjectId, radius: f32) -> Vec<ObjectId> {
    let list_ids = |cx: &mut Context| Ok(Vec::from_iter(cx.find_nearby(radius).map(|(id, _)| id)));
    let mut ids = world.run_handler(object, list_ids).unwrap();
    ids.sort();
    ids
}

fn take_view(world: &mut TestWorld, player: ObjectId) -> Vec<Json> {
    world.run_ticks(30);
    world.take_updates(player).pop().unwrap()["objects"].as_array().unwrap().clone()
}

fn count_objects(world: &TestWorld, kind: &str) -> usize {
    let count_in_shard = |shard: &crate::world::Shard| {
        let objects = shard.table.get_objects().iter();
        objects.filter(|(_, object)| shard.table.get_kind(object) == Some(kind)).count()
    };
    world.shards.iter().map(count_in_shard).sum()
}

/// Asserts that each of `members`, which are at rest, finds exactly the others within the view radius.
fn assert_exact_searches(world: &mut TestWorld, members: &[ObjectId]) {
    let read_position = |id: &ObjectId| world.run_handler(*id, |cx| Ok(cx.get_position(*id)));
    let positions =
        Vec::from_iter(members.iter().map(read_position).map(|it| it.unwrap().unwrap()));
    for (member, center) in members.iter().zip(&positions) {
        let is_near = |at: &Position| {
            (at.x - center.x).powi(2) + (at.y - center.y).powi(2) <= VIEW_RADIUS.powi(2)
        };
        let others = members.iter().zip(&positions).filter(|(id, at)| *id != member && is_near(at));
        let expected = Vec::from_iter(BTreeSet::from_iter(others.map(|(id, _)| *id)));
        assert_eq!(find_nearby(world, *member, f32::INFINITY), expected, "at {center:?}");
    }
}

#[test]
fn a_member_migrates_beyond_the_hysteresis_of_its_cell() {
    let mut world = create_world(0, |_| {});
    let continent = create_continent(&mut world, 4, NO_SPLITS);
    let corners = [[10.0, 10.0], [390.0, 10.0], [10.0, 390.0], [390.0, 390.0]];
    let members = corners.map(|corner| create_member(&mut world, continent, corner));
    let shards = members.map(|member| world.find_shard(member).unwrap());
    assert_eq!(BTreeSet::from(shards).len(), 4);
    assert_eq!(BTreeSet::from_iter(world.list_cell_shards(continent)), BTreeSet::from(shards));
    let player = create_player(&mut world, continent, [390.0, 10.0]);
    world.run_handler(player, |cx| cx.set_height(7.0)).unwrap();
    for (point, index) in
        [([197.0, 10.0], 1), ([195.0, 10.0], 0), ([203.0, 9.0], 0), ([999.0; 2], 3)]
    {
        move_member(&mut world, player, point);
        assert_eq!(world.find_shard(player), Some(shards[index]));
    }
    let read_state = |cx: &mut Context| {
        Ok((cx.get_space(), cx.get_position(player), cx.get_height(player), cx.get_shard()))
    };
    let expected = (Some(continent), Some(Position { x: SIZE, y: SIZE }), Some(7.0), shards[3]);
    assert_eq!(world.run_handler(player, read_state).unwrap(), expected);
    assert_eq!(world.list_members(continent).len(), 5);
    world.run_handler(player, |cx| cx.leave_space()).unwrap();
    assert_eq!(world.find_shard(player), Some(ShardId(0)));
    assert_eq!(world.list_members(continent).len(), 4);
}

#[test]
fn searches_reads_and_views_cross_cells_but_no_spaces() {
    let mut world = create_world(0, |game| game.enable_views(60.0));
    // Every shard has a cell of both continents, and objects of the main map are at the same positions.
    let triples = [(); 2].map(|()| {
        let continent = create_continent(&mut world, 16, NO_SPLITS);
        let player = create_player(&mut world, continent, [190.0, 190.0]);
        [continent, player, create_member(&mut world, continent, [205.0, 205.0])]
    });
    let outsiders = [190.0, 205.0].map(|x| {
        world.create_object(ShardId(0), "player", |cx| cx.set_position(Position { x, y: x }))
    });
    world.run_ticks(30);
    assert_eq!(find_nearby(&mut world, outsiders[0], 60.0), [outsiders[1]]);
    for [_, player, own] in triples {
        assert_ne!(world.find_shard(player), world.find_shard(own));
        assert_eq!(find_nearby(&mut world, player, 60.0), [own]);
        for other in [triples[0][2], triples[1][2], outsiders[1]] {
            let reads = world.run_handler(player, |cx| {
                let (kind, counter) =
                    (cx.get_visible_kind(other), cx.get_visible::<Counter>(other, ()));
                Ok([cx.get_position(other).is_some(), kind.is_some(), counter.is_some()])
            });
            assert_eq!(reads.unwrap(), [other == own; 3]);
            assert!(
                world.run_handler(outsiders[0], |cx| Ok(cx.get_position(own))).unwrap().is_none()
            );
        }
        world.run_handler(own, |cx| cx.set_height(20.0).and(increment_counter(cx))).unwrap();
        let view = take_view(&mut world, player);
        assert_eq!(Vec::from_iter(view.iter().map(|it| &it["id"])), [&json!(player), &json!(own)]);
        let expected = json!({"Counter": {"0": 2}, "worldcut::Height": {"0": 20.0}});
        assert_eq!(view[1]["components"], expected);
        world.run_handler(own, |cx| cx.set_height(25.0)).unwrap();
        assert_eq!(take_view(&mut world, player).len(), 1);
    }
}

#[test]
fn a_member_that_crosses_borders_is_always_found_once_and_a_destroyed_one_disappears() {
    let mut world = create_world(0, |_| {});
    let continent = create_continent(&mut world, 4, NO_SPLITS);
    let corners = [[190.0, 190.0], [210.0, 190.0], [210.0, 210.0], [190.0, 210.0]];
    let observers = corners.map(|corner| create_member(&mut world, continent, corner));
    let walker = create_member(&mut world, continent, corners[0]);
    let count_sightings = |world: &mut TestWorld| {
        observers.map(|it| find_nearby(world, it, 99.0).iter().filter(|id| **id == walker).count())
    };
    world.run_ticks(6);
    for step in 1..40 {
        move_member(&mut world, walker, corners[step % 4]);
        assert_eq!(count_sightings(&mut world), [1; 4], "in step {step}");
        world.run_ticks(step as u64 % 3);
    }
    world.run_handler(walker, |cx| cx.destroy_object()).unwrap();
    world.run_ticks(6);
    assert_eq!(count_sightings(&mut world), [0; 4]);
}

#[test]
fn searches_are_exact_after_random_moves_splits_and_rollbacks() {
    for seed in 0..8 {
        let mut world = create_world(seed, |_| {});
        let continent = create_continent(&mut world, 1 + seed as usize % 3, 25);
        let members = Vec::from_iter((0..120).map(|_| {
            let point = draw_point(&mut world, 120.0..280.0);
            create_member(&mut world, continent, point)
        }));
        world.take_snapshot();
        for _ in 0..500 {
            let index = world.executor.process.random.random_range(0..members.len());
            let point = draw_point(&mut world, 120.0..280.0);
            move_member(&mut world, members[index], point);
            (0..index % 5).for_each(|_| _ = world.deliver_message());
            world.run_tick();
            match index {
                0 => world.roll_back(),
                1..20 => world.take_snapshot(),
                _ => {}
            }
        }
        world.run_ticks(40);
        assert!(world.list_cell_shards(continent).len() > 3, "seed {seed}");
        assert_exact_searches(&mut world, &members);
    }
}

#[test]
fn a_crowded_cell_is_split_at_a_limited_pace_and_hides_no_member_meanwhile() {
    let mut world = create_world(0, |_| {});
    let continent = create_continent(&mut world, 1, 80);
    let members = Vec::from_iter((0..200).map(|_| {
        let point = draw_point(&mut world, 30.0..50.0);
        create_member(&mut world, continent, point)
    }));
    let mut shards = Vec::from_iter(members.iter().map(|id| world.find_shard(*id)));
    for tick in 0..400 {
        world.run_ticks(1);
        let current = Vec::from_iter(members.iter().map(|id| world.find_shard(*id)));
        assert!(current.iter().zip(&shards).filter(|(a, b)| a != b).count() <= 32);
        shards = current;
        for member in members.iter().skip(tick % 20).step_by(20) {
            assert_eq!(find_nearby(&mut world, *member, VIEW_RADIUS).len(), 199, "in tick {tick}");
        }
    }
    let cells = world.list_cell_shards(continent);
    let count_members = |cell: &ShardId| shards.iter().filter(|it| **it == Some(*cell)).count();
    let counts = Vec::from_iter(cells.iter().map(count_members));
    assert!(
        counts.len() == 4 && counts.iter().all(|count| (30..=80).contains(count)),
        "{counts:?}"
    );
}

/// Returns the share of the members that the first cell has, after 400 have arrived in each of 40 seconds.
fn measure_first_cell_percent(ticks_per_s: usize, skipped_count: u64) -> usize {
    let mut world = create_world(0, |_| {});
    let continent = create_continent(&mut world, 1, 500);
    let (first_cell, mut members) = (world.find_shard(continent), Vec::new());
    for _ in 0..40 * ticks_per_s {
        for _ in 0..400 / ticks_per_s {
            let point = draw_point(&mut world, 0.0..SIZE);
            members.push(create_member(&mut world, continent, point));
        }
        world.executor.tick += skipped_count;
        for shard in &mut world.shards {
            shard.summary.tick += skipped_count;
            shard.skipped_tick_count = skipped_count;
        }
        world.run_ticks(1);
    }
    100 * members.iter().filter(|id| world.find_shard(**id) == first_cell).count() / members.len()
}

/// A late server skips the ticks that any other server has run.
#[test]
fn splits_relieve_a_cell_that_skips_ticks() {
    let percent = measure_first_cell_percent(2, 9);
    assert!(percent < 25, "the first cell has {percent}% of the members");
}

/// Splits and migrations advance by ticks, and arrivals do not. Here every server is late.
#[test]
#[should_panic(expected = "the late cell stays crowded")]
fn known_issue_splits_relieve_a_cell_whose_ticks_are_late() {
    let [on_time_percent, late_percent] = [20, 2].map(|rate| measure_first_cell_percent(rate, 0));
    assert!(on_time_percent < 25, "{on_time_percent}%");
    assert!(late_percent < 25, "the late cell stays crowded, with {late_percent}% of the members");
}

#[test]
fn a_system_runs_in_each_cell_with_members_and_the_tick_handler_once() {
    let mut world = create_world(0, |game| {
        game.add_tick_handler("land", increment_counter);
        game.add_named_system("zone", |zone| assert_eq!(zone.list_positions().count(), 0));
        game.add_space_system("land", "graze", |space| {
            for (member, _) in Vec::from_iter(space.list_positions()) {
                let continent = space.run_handler(member, |cx| Ok(cx.get_space())).unwrap();
                assert_eq!(continent, Some(space.get_id()));
                space.run_handler(member, increment_counter).unwrap();
            }
            space.run_handler(space.get_local_object(), increment_counter).unwrap();
        });
    });
    let continent = create_continent(&mut world, 4, NO_SPLITS);
    let members =
        [[10.0; 2], [20.0; 2], [390.0; 2]].map(|at| create_member(&mut world, continent, at));
    world.deliver_all_messages();
    world.run_ticks(5);
    assert_eq!(world.get_component(continent, ()), Ok(Counter(5)));
    assert_eq!(members.map(|id| world.get_component::<Counter>(id, ()).unwrap().0), [6; 3]);
    let mut counts = Vec::from_iter(
        list_cell_objects(&mut world, continent)
            .into_iter()
            .map(|cell| world.get_component::<Counter>(cell, ()).unwrap_or_default().0),
    );
    counts.sort_unstable();
    assert_eq!(counts, [0, 0, 5, 5]);
}

fn list_cell_objects(world: &mut TestWorld, continent: ObjectId) -> Vec<ObjectId> {
    let cells = world.shards.iter().filter_map(|it| it.table.indexes.spaces.get_cell(continent));
    cells.map(|cell| cell.object).collect()
}

#[test]
fn a_continent_hears_of_a_member_that_another_has_created_in_a_cell() {
    let mut world = create_world(0, |game| {
        game.add_handler("land", |cx, MemberLeft { kind, .. }| {
            assert_eq!(kind, "deer");
            increment_counter(cx).and_then(|()| cx.reply(()))
        });
    });
    let continent = create_continent(&mut world, 4, NO_SPLITS);
    let [parent, far] = [[10.0; 2], [390.0; 2]].map(|at| create_member(&mut world, continent, at));
    let child = create_member(&mut world, parent, [380.0; 2]);
    assert_eq!(world.find_shard(child), world.find_shard(far));
    assert_eq!(world.get_space(child), Some(continent));
    world.run_handler(child, |cx| cx.destroy_object()).unwrap();
    world.run_ticks(3);
    assert_eq!(world.get_component(continent, ()), Ok(Counter(1)));
}

#[test]
fn closing_in_any_order_returns_the_players_keeps_all_assets_and_ends_every_cell() {
    for seed in 0..60 {
        let mut world = create_world(seed, |game| {
            // Each deer wanders, and some have young until their cell is closing.
            game.add_tick_handler("deer", |cx| {
                let [x, y] = [(); 2].map(|()| (cx.generate_random() % SIZE as u64) as f32);
                if cx.get_space().is_some() && x < 60.0 {
                    _ = cx.create_member("deer", Position { x: y, y: x }, |young| {
                        young.set_ticking(true);
                        if y < 200.0 { young.mint_currency(Currency::GOLD, 1, 0) } else { Ok(()) }
                    });
                }
                cx.set_position(Position { x, y })
            });
        });
        let continent = world.create_space("land", build_options(3, 3), |land| {
            (0..6).try_for_each(|_| {
                let start_ticking = |deer: &mut Context| {
                    deer.set_ticking(true);
                    Ok(())
                };
                land.create_member("deer", Position::default(), start_ticking).map(drop)
            })
        });
        let players = [(); 4].map(|()| world.create_object(ShardId(1), "player", |_| Ok(())));
        for tick in 0..40 {
            if tick == seed % 25 {
                let close = |cx: &mut Context| {
                    players.iter().try_for_each(|id| cx.add_member(*id, Position::default()))?;
                    cx.close_space(seed % 4)
                };
                world.run_handler(continent, close).unwrap();
            }
            world.run_tick();
            (0..10 + seed).for_each(|_| _ = world.deliver_message());
            world.take_snapshot();
        }
        world.run_ticks(30);
        world.take_snapshot();
        assert_eq!((world.find_shard(continent), count_objects(&world, CELL_KIND)), (None, 0));
        assert!(world.shards.iter().all(|it| it.table.indexes.spaces.get_member_count() == 0));
        assert_eq!(players.map(|id| world.find_shard(id)), [Some(ShardId(1)); 4]);
        let gold: i128 = world.shards.iter().map(|shard| shard.get_supply(Currency::GOLD)).sum();
        assert_eq!(count_objects(&world, "deer") as i128, gold, "seed {seed}");
    }
}

#[test]
fn a_cell_cannot_move_close_or_be_destroyed_and_outlasts_its_continent_with_assets() {
    let mut world = create_world(0, |_| {});
    let continent = create_continent(&mut world, 2, NO_SPLITS);
    let cell = list_cell_objects(&mut world, continent)[0];
    let attempts: [fn(&mut Context) -> Result<()>; 3] =
        [|cx| cx.migrate_to(ShardId(0)), |cx| cx.close_space(0), |cx| cx.destroy_object()];
    for attempt in attempts {
        assert_eq!(world.run_handler(cell, attempt).unwrap_err().code, Error::FORBIDDEN);
    }
    assert!(world.run_handler(continent, |cx| cx.destroy_object()).is_err());
    world.run_handler(cell, |cx| cx.mint_currency(Currency::GOLD, 5, 0)).unwrap();
    world.run_handler(continent, |cx| cx.close_space(0)).unwrap();
    let error = world.run_handler(continent, |cx| cx.add_member(cell, Position::default()));
    assert_eq!(error.unwrap_err().code, Error::SPACE_CLOSED);
    world.run_ticks(8);
    assert_eq!((world.find_shard(continent), count_objects(&world, CELL_KIND)), (None, 1));
    assert_eq!(world.get_balance(cell, Currency::GOLD), 5);
}

#[test]
fn a_continent_has_limits_of_its_own() {
    let mut world = create_world(0, |_| {});
    let zone = ObjectId::from_zone(ShardId(0));
    for (cell_count, capacity) in [(0, 1), (MAX_CONTINENT_CELLS + 1, 1), (1, 0)] {
        let options = build_options(cell_count, capacity);
        let result = world.run_handler(zone, |cx| cx.create_space("land", options, |_| Ok(())));
        assert_eq!(result.unwrap_err().code, Error::LIMIT_EXCEEDED);
    }
    let continent = create_continent(&mut world, MAX_CONTINENT_CELLS, NO_SPLITS);
    assert_eq!(world.list_cell_shards(continent).len(), 16);
    (0..=MAX_SPACE_MEMBERS).for_each(|_| _ = create_member(&mut world, continent, [1.0; 2]));
}
