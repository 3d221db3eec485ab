//! Tests of spaces: isolation, entering, closing, systems and views.

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::*;
use crate::api::{
    Error, MAX_SPACE_MEMBERS, MemberLeft, Position, SpaceClosing, SpaceOptions, ZONE_KIND,
};

const CENTER: Position = Position { x: 50.0, y: 50.0 };

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, crate = crate::api)]
struct Enter {
    space: ObjectId,
}

#[derive(Default, Serialize, Deserialize, Component)]
#[worldcut(tag = 2, key = u32, visible, crate = crate::api)]
struct Counter(u32);

fn increment_counter(cx: &mut Context, key: u32) -> Result<()> {
    let Counter(count) = cx.find(key)?.unwrap_or_default();
    cx.set(key, Counter(count + 1));
    Ok(())
}

fn read_counter(world: &mut TestWorld, object: ObjectId, key: u32) -> u32 {
    world.get_component::<Counter>(object, key).unwrap_or_default().0
}

fn register(game: &mut Game) {
    game.add_component::<Counter>();
    game.add_action("enter", |cx, enter: Enter| cx.call(enter.space, enter, &[]));
    game.add_handler("cave", |cx, _: Enter| cx.admit_member(cx.get_sending_object()?, CENTER));
}

fn create_world(seed: u64, register_more: impl FnOnce(&mut Game)) -> TestWorld {
    let register_all = |game: &mut Game| {
        register(game);
        register_more(game);
    };
    TestWorld::with_options(register_all, Json::Null, WorldMap::new(16, 1), seed)
}

fn create_cave(world: &mut TestWorld, shard: u16) -> ObjectId {
    let options = SpaceOptions::new(100.0, 100.0).with_shard(ShardId(shard));
    world.create_space("cave", options, |_| Ok(()))
}

fn create_player(world: &mut TestWorld) -> ObjectId {
    world.create_object(ShardId(0), "player", |cx| cx.set_position(CENTER))
}

fn create_member(world: &mut TestWorld, space: ObjectId, position: Position) -> ObjectId {
    let create =
        |cx: &mut Context| cx.create_member("bat", position, |bat| increment_counter(bat, 0));
    world.run_handler(space, create).unwrap()
}

fn enter_space(world: &mut TestWorld, player: ObjectId, space: ObjectId) -> Result<Json> {
    world.run_action(player, json!({"kind": "enter", "space": space}))
}

fn get_position(world: &mut TestWorld, object: ObjectId) -> Option<Position> {
    world.run_handler(object, |cx| Ok(cx.get_position(object))).unwrap()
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

#[test]
fn no_search_read_or_view_crosses_spaces() {
    let mut world = create_world(0, |game| game.enable_views(60.0));
    // All three maps are in one shard, and each has a player and another object at one position.
    let mut pairs = vec![[create_player(&mut world), create_player(&mut world)]];
    world.run_handler(pairs[0][1], |cx| increment_counter(cx, 0)).unwrap();
    for _ in 0..2 {
        let (cave, player) = (create_cave(&mut world, 0), create_player(&mut world));
        world.run_ticks(30);
        enter_space(&mut world, player, cave).unwrap();
        pairs.push([player, create_member(&mut world, cave, CENTER)]);
    }
    let neighbor = world
        .create_object(ShardId(1), "player", |cx| cx.set_position(Position { x: 105.0, y: 50.0 }));
    for &[player, own] in &pairs {
        for &[_, other] in &pairs {
            let reads = world.run_handler(player, |cx| {
                let (position, kind) = (cx.get_position(other), cx.get_visible_kind(other));
                Ok([
                    position.is_some(),
                    kind.is_some(),
                    cx.get_visible::<Counter>(other, 0).is_some(),
                ])
            });
            assert_eq!(reads.unwrap(), [other == own; 3]);
        }
        assert_eq!(find_nearby(&mut world, player, 10.0), [own]);
        world.connect_client(player, Principal::Player);
        let ids = Vec::from_iter(take_view(&mut world, player).iter().map(|it| it["id"].clone()));
        let expected = [player, own].into_iter().chain((own == pairs[0][1]).then_some(neighbor));
        assert_eq!(ids, Vec::from_iter(expected.map(|id| json!(id))));
    }
    assert_eq!(find_nearby(&mut world, neighbor, 60.0), pairs[0]);
}

#[test]
fn a_view_shows_the_space_the_heights_and_changes_within_the_space_radius() {
    let mut world = create_world(0, |game| game.enable_views(5.0));
    let options = SpaceOptions::new(200.0, 100.0).with_height(50.0).with_view_radius(30.0);
    let (tower, player) =
        (world.create_space("cave", options, |_| Ok(())), create_player(&mut world));
    enter_space(&mut world, player, tower).unwrap();
    let bat = create_member(&mut world, tower, Position { x: 70.0, y: 50.0 });
    world.run_handler(bat, |cx| cx.set_height(20.0)).unwrap();
    let view = take_view(&mut world, player);
    let space = &view[0]["components"]["worldcut::Space"]["0"];
    assert_eq!((&space["id"], &space["kind"]), (&json!(tower), &json!("cave")));
    assert_eq!(
        view[1]["components"],
        json!({"Counter": {"0": 1}, "worldcut::Height": {"0": 20.0}})
    );
    world.run_handler(bat, |cx| increment_counter(cx, 0)).unwrap();
    assert_eq!(take_view(&mut world, player)[1]["components"]["Counter"]["0"], 2);
    world.run_handler(bat, |cx| cx.set_height(25.0)).unwrap();
    assert_eq!(take_view(&mut world, player).len(), 1);
    world.run_handler(player, |cx| cx.leave_space()).unwrap();
    assert_eq!(take_view(&mut world, player)[0].get("components"), None);
}

#[test]
fn searches_equal_a_scan_in_small_and_large_spaces_and_after_a_rollback() {
    for member_count in [20, 300] {
        let mut world = create_world(member_count, |_| {});
        let options = SpaceOptions::new(300.0, 150.0).with_height(40.0);
        let space = world.create_space("cave", options, |_| Ok(()));
        let members =
            Vec::from_iter((0..member_count).map(|_| create_member(&mut world, space, CENTER)));
        for round in 0..4 {
            world.take_snapshot();
            for &member in &members {
                let [x, y, height] = [330.0, 170.0, 45.0]
                    .map(|max| world.executor.process.random.random_range(-10.0..max));
                let move_member = |cx: &mut Context| {
                    cx.set_position(Position { x, y }).and(cx.set_height(height))
                };
                world.run_handler(member, move_member).unwrap();
            }
            if round % 2 == 1 {
                members
                    .iter()
                    .step_by(2)
                    .for_each(|it| world.run_handler(*it, |cx| cx.destroy_object()).unwrap());
                world.roll_back();
            }
            let points = Vec::from_iter(members.iter().map(|&id| {
                let read =
                    |cx: &mut Context| Ok(cx.get_position(id).zip(cx.get_height(id)).unwrap());
                let (Position { x, y }, height) = world.run_handler(id, read).unwrap();
                assert!((0.0..=300.0).contains(&x) && (0.0..=150.0).contains(&y) && height <= 40.0);
                (id, [x, y, height])
            }));
            for (&(id, center), radius) in
                points.iter().zip([15.0, 60.0, 200.0, f32::INFINITY].repeat(5))
            {
                let measure = |point: [f32; 3]| {
                    (0..3).map(|axis| (point[axis] - center[axis]).powi(2)).sum::<f32>()
                };
                let near =
                    points.iter().filter(|it| it.0 != id && measure(it.1) <= radius * radius);
                assert_eq!(
                    find_nearby(&mut world, id, radius),
                    Vec::from_iter(near.map(|it| it.0))
                );
            }
        }
    }
}

#[test]
fn a_member_returns_to_where_it_entered_its_first_space() {
    let mut world = create_world(0, |game| {
        game.add_handler("cave", |cx, left: MemberLeft| {
            assert_eq!(left.kind, "player");
            increment_counter(cx, 0)?;
            cx.reply(())
        });
    });
    let (caves, player) =
        ([5, 9].map(|shard| create_cave(&mut world, shard)), create_player(&mut world));
    let start = Position { x: 10.0, y: 20.0 };
    world.run_handler(player, |cx| cx.set_position(start)).unwrap();
    for cave in [caves[0], caves[0], caves[1]] {
        enter_space(&mut world, player, cave).unwrap();
        assert_eq!(world.get_space(player), Some(cave));
        assert_eq!(world.find_shard(player), world.find_shard(cave));
    }
    assert_eq!(caves.map(|cave| world.list_members(cave)), [vec![], vec![player]]);
    world.run_handler(player, |cx| cx.leave_space()).unwrap();
    assert_eq!(
        (get_position(&mut world, player), world.find_shard(player)),
        (Some(start), Some(ShardId(0)))
    );
    world.run_ticks(2);
    assert_eq!(caves.map(|cave| read_counter(&mut world, cave, 0)), [1, 1]);
}

#[test]
fn zone_systems_skip_members_and_space_systems_run_only_in_occupied_spaces() {
    let mut world = create_world(0, |game| {
        game.add_system(|zone| {
            let picked = Vec::from_iter((0..20).map(|_| zone.pick_random_object().0));
            let placed = Vec::from_iter(zone.list_positions().map(|(id, _)| id));
            let known = ObjectId::from_genesis(ShardId(0), 0);
            for id in picked
                .into_iter()
                .chain(placed)
                .chain(Vec::from_iter(zone.list_players()))
                .chain([known])
            {
                _ = zone.run_handler(id, |cx| increment_counter(cx, 1));
            }
        });
        game.set_genesis(|zone| _ = zone.create_object("player", |_| Ok(())));
        game.add_space_system("cave", "count", |space| {
            let outsider = ObjectId::from_genesis(ShardId(0), 0);
            let members = Vec::from_iter(space.list_positions().map(|(id, _)| id));
            for id in members.into_iter().chain([space.get_id(), outsider]) {
                _ = space.run_handler(id, |cx| increment_counter(cx, 2));
            }
        });
    });
    let [occupied, other, empty] = [0; 3].map(|shard| create_cave(&mut world, shard));
    let player = ObjectId::from_genesis(ShardId(0), 0);
    enter_space(&mut world, player, occupied).unwrap();
    let bat = create_member(&mut world, other, CENTER);
    world.run_ticks(5);
    assert_eq!([player, bat].map(|id| read_counter(&mut world, id, 1)), [0, 0]);
    // The player's own space runs a handler on it twice in each tick.
    let counts = [player, bat, occupied, empty].map(|id| read_counter(&mut world, id, 2));
    assert_eq!(counts, [10, 5, 5, 0]);
}

#[test]
fn an_empty_space_neither_ticks_nor_changes() {
    let mut world =
        create_world(0, |game| game.add_tick_handler("cave", |cx| increment_counter(cx, 0)));
    let (cave, player) = (create_cave(&mut world, 3), create_player(&mut world));
    enter_space(&mut world, player, cave).unwrap();
    world.run_ticks(3);
    world.run_handler(player, |cx| cx.leave_space()).unwrap();
    world.deliver_all_messages();
    world.run_ticks(3);
    world.take_snapshot();
    world.run_ticks(10);
    assert_eq!(world.shards[3].table.get_journal_bytes(), 0);
    assert_eq!(read_counter(&mut world, cave, 0), 3);
}

#[test]
fn a_closing_space_refuses_entries_tells_its_members_and_destroys_no_assets() {
    let mut world = create_world(0, |game| {
        game.add_handler("player", |cx, _: SpaceClosing| {
            increment_counter(cx, cx.get_space().is_some().into())?;
            cx.reply(())
        });
    });
    let (cave, [inside, outside]) =
        (create_cave(&mut world, 7), [(); 2].map(|()| create_player(&mut world)));
    enter_space(&mut world, inside, cave).unwrap();
    let [bat, chest, avatar] = [(); 3].map(|()| create_member(&mut world, cave, CENTER));
    world.run_handler(chest, |cx| cx.mint_currency(Currency::GOLD, 9, 0)).unwrap();
    world.connect_client(avatar, Principal::Player);
    assert_eq!(
        world.run_handler(cave, |cx| cx.destroy_object()).unwrap_err().code,
        Error::FORBIDDEN
    );
    world.set_quarantine::<SpaceClosing>(true);
    world.run_handler(cave, |cx| cx.close_space(5)).unwrap();
    assert_eq!(enter_space(&mut world, outside, cave).unwrap_err().code, Error::SPACE_CLOSED);
    let spawn = |cx: &mut Context| cx.create_member("bat", CENTER, |_| Ok(()));
    assert_eq!(world.run_handler(bat, spawn).unwrap_err().code, Error::SPACE_CLOSED);
    world.run_ticks(4);
    assert_eq!(world.list_members(cave).len(), 4);
    world.run_ticks(10);
    assert_eq!(world.list_members(cave), [inside]);
    world.set_quarantine::<SpaceClosing>(false);
    world.run_ticks(10);
    assert_eq!((read_counter(&mut world, inside, 1), world.get_space(inside)), (1, None));
    assert_eq!([cave, bat].map(|id| world.find_shard(id)), [None, None]);
    assert_eq!((world.get_balance(chest, Currency::GOLD), world.get_space(avatar)), (9, None));
}

#[test]
fn a_closed_space_that_holds_assets_stays() {
    let mut world = create_world(0, |_| {});
    let cave = create_cave(&mut world, 7);
    world
        .run_handler(cave, |cx| cx.mint_currency(Currency::GOLD, 9, 0).and(cx.close_space(0)))
        .unwrap();
    world.run_ticks(10);
    assert_eq!(world.get_balance(cave, Currency::GOLD), 9);
}

#[test]
fn misuse_fails_with_an_error_that_names_the_cause() {
    let mut world = create_world(0, |_| {});
    let (cave, player) = (create_cave(&mut world, 7), create_player(&mut world));
    let bat = create_member(&mut world, cave, CENTER);
    type Handler = fn(&mut Context) -> Result<()>;
    let cases: [(ObjectId, Handler, &str); 8] = [
        (cave, |cx| cx.migrate_to(ShardId(1)), "cannot move"),
        (cave, |cx| cx.set_position(CENTER), "cannot move"),
        (bat, |cx| cx.migrate_to(ShardId(1)), "must first leave"),
        (bat, |cx| cx.set_height(1.0), "no space with a height"),
        (bat, |cx| cx.close_space(0), "is not a space"),
        (player, |cx| cx.leave_space(), "is in no space"),
        (player, |cx| cx.create_member("bat", CENTER, |_| Ok(())).map(drop), "is not a space"),
        (
            player,
            |cx| cx.create_space("cave", SpaceOptions::new(f32::NAN, 1.0), |_| Ok(())).map(drop),
            "size_x",
        ),
    ];
    for (object, handler, expected) in cases {
        let error = world.run_handler(object, handler).unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }
    let zone = ObjectId::from_zone(ShardId(2));
    assert!(enter_space(&mut world, zone, cave).unwrap_err().message.contains(ZONE_KIND));
    world
        .run_handler(cave, |cx| cx.add_member(ObjectId::from_genesis(ShardId(1), 99), CENTER))
        .unwrap();
    assert_eq!(world.list_members(cave), [bat]);
    (1..MAX_SPACE_MEMBERS).for_each(|_| _ = create_member(&mut world, cave, CENTER));
    assert_eq!(enter_space(&mut world, player, cave).unwrap_err().code, Error::LIMIT_EXCEEDED);
}

#[test]
fn records_and_memberships_agree_after_any_order_of_messages_and_rollbacks() {
    for seed in 0..150 {
        let mut world = create_world(seed, |_| {});
        let players = [(); 3].map(|()| create_player(&mut world));
        let (mut spaces, mut bats) = (Vec::new(), Vec::new());
        world.take_snapshot();
        for _ in 0..120 {
            let draw: usize = world.executor.process.random.random_range(0..1 << 20);
            let (player, choice) = (players[draw / 16 % 3], draw / 64);
            let space = spaces.iter().rev().nth(choice % 3).copied().unwrap_or(player);
            let bat = bats.iter().rev().nth(choice % 3).copied().unwrap_or(space);
            // A failure is expected whenever the object is gone, or its space is closing.
            _ = match draw % 16 {
                0 => world.run_handler(player, |cx| {
                    spaces.push(cx.create_space("cave", SpaceOptions::new(9.0, 9.0), |cave| {
                        bats.push(cave.create_member("bat", CENTER, |_| Ok(()))?);
                        cave.add_member(player, CENTER)
                    })?);
                    Ok(())
                }),
                1..=3 => world.run_handler(space, |cx| cx.add_member(player, CENTER)),
                4 => world.run_handler(player, |cx| cx.leave_space()),
                5 => world.run_handler(space, |cx| cx.close_space(choice as u64 % 2)),
                6 => world.run_handler(bat, |cx| {
                    cx.create_member("bat", CENTER, |_| Ok(())).map(|id| bats.push(id))
                }),
                7 if bat != player => world.run_handler(bat, |cx| cx.destroy_object()),
                8 => {
                    world.take_snapshot();
                    continue;
                }
                9 if choice.is_multiple_of(3) => {
                    world.roll_back();
                    continue;
                }
                10 | 11 => {
                    world.run_tick();
                    continue;
                }
                _ => {
                    world.deliver_message();
                    continue;
                }
            };
        }
        world.run_ticks(20);
        spaces.retain(|space| world.find_shard(*space).is_some());
        bats.retain(|bat| world.find_shard(*bat).is_some());
        let mut recorded = Vec::new();
        for &space in &spaces {
            recorded.extend(world.list_members(space).into_iter().map(|member| (member, space)));
        }
        let mut actual = Vec::from_iter(
            players.iter().chain(&bats).filter_map(|&id| Some((id, world.get_space(id)?))),
        );
        recorded.sort();
        actual.sort();
        assert_eq!(recorded, actual, "seed {seed}");
        spaces.iter().for_each(|space| world.run_handler(*space, |cx| cx.close_space(0)).unwrap());
        world.run_ticks(20);
        assert!(
            spaces.iter().chain(&bats).all(|id| world.find_shard(*id).is_none()),
            "seed {seed}"
        );
        assert_eq!(
            players.map(|id| get_position(&mut world, id)),
            [Some(CENTER); 3],
            "seed {seed}"
        );
        world.take_snapshot();
    }
}

#[test]
fn a_system_picks_its_zones_objects_evenly_in_a_few_draws_among_many_members() {
    const PICK_COUNT: usize = 900;
    let mut world = create_world(0, |_| {});
    let (cave, player) = (create_cave(&mut world, 0), create_player(&mut world));
    (0..3_000).for_each(|_| _ = create_member(&mut world, cave, CENTER));
    let assert_picks = |world: &mut TestWorld, others: &[ObjectId]| {
        world.run_ticks(2);
        world.executor.is_in_tick_function = true;
        let (mut start, mut counts) = (world.executor.process.random.clone(), BTreeMap::new());
        for _ in 0..PICK_COUNT {
            let id = world.run_system(ShardId(0), |zone| zone.pick_random_object().0);
            *counts.entry(id).or_insert(0) += 1;
        }
        world.executor.is_in_tick_function = false;
        let expected = [ObjectId::from_zone(ShardId(0)), cave].into_iter().chain(others.to_vec());
        assert_eq!(Vec::from_iter(counts.keys().copied()), Vec::from_iter(expected));
        assert!(counts.values().all(|count| *count > PICK_COUNT * 3 / 4 / counts.len()));
        let end: u64 = world.executor.process.random.random();
        assert!((0..2 * PICK_COUNT).any(|_| start.random::<u64>() == end), "it made many draws");
    };
    assert_picks(&mut world, &[player]);
    world.take_snapshot();
    enter_space(&mut world, player, cave).unwrap();
    let newcomer = create_player(&mut world);
    assert_picks(&mut world, &[newcomer]);
    world.roll_back();
    assert_picks(&mut world, &[player]);
}
