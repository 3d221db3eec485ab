//! Tests of view differences, view policies and owner-only components.

use serde::{Deserialize, Serialize};
use serde_json::json;
use worldcut_protocol::protocol::session::{EventKind, RequestKind};

use super::*;
use crate::api::Position;

const RADIUS: f32 = 30.0;

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 1, key = u64, visible, crate = crate::api)]
struct Buff(u32);

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 2, owner_only, crate = crate::api)]
struct Mana(u32);

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 3, visible, crate = crate::api)]
struct Stealth;

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 4, crate = crate::api)]
struct Detection;

fn register(game: &mut Game) {
    game.add_component::<Buff>();
    game.add_component::<Mana>();
    game.add_component::<Stealth>();
    game.add_component::<Detection>();
}

fn create_player(world: &mut TestWorld, kind: &'static str, position: Position) -> ObjectId {
    let player = world.create_object(ShardId(0), kind, |context| context.set_position(position));
    world.connect_client(player, Principal::Player);
    player
}

fn set_component<C: Component>(world: &mut TestWorld, object: ObjectId, key: C::Key, value: C) {
    let result = world.run_handler(object, |context| {
        context.set(key, value);
        Ok(())
    });
    result.unwrap();
}

fn get_position(world: &mut TestWorld, object: ObjectId) -> Position {
    world.run_handler(object, |context| Ok(context.get_position(object))).unwrap().unwrap()
}

fn draw_position(world: &mut TestWorld) -> Position {
    let [x, y] = [(); 2].map(|()| world.executor.process.random.random_range(-50.0..50.0));
    Position { x, y }
}

fn take_last_view(world: &mut TestWorld, player: ObjectId) -> Json {
    world.take_updates(player).pop().unwrap()["objects"].take()
}

fn describe_object(world: &mut TestWorld, id: ObjectId, is_owner: bool) -> Json {
    // The text of an `f32` is shorter than that of the `f64` that `json!` would make of it.
    let position = serde_json::to_string(&get_position(world, id)).unwrap();
    let mut object: Json = serde_json::from_str(&position).unwrap();
    (object["id"], object["kind"]) = (json!(id), json!("player"));
    for key in 0..3 {
        if let Ok(Buff(value)) = world.get_component(id, key) {
            object["components"]["Buff"][key.to_string()] = value.into();
        }
    }
    if let (Ok(Mana(value)), true) = (world.get_component(id, ()), is_owner) {
        object["components"]["Mana"]["0"] = value.into();
    }
    object
}

#[test]
fn each_view_equals_a_scan_after_any_changes_keyframes_and_rollbacks() {
    const MAX_OBJECT_COUNT: usize = 6;
    let mut world = TestWorld::new(|game| {
        register(game);
        game.add_system(|zone| zone.refresh_views(RADIUS, MAX_OBJECT_COUNT));
    });
    let players = [(); 20].map(|()| {
        let position = draw_position(&mut world);
        create_player(&mut world, "player", position)
    });
    world.take_snapshot();
    for step in 0..300 {
        let random = &mut world.executor.process.random;
        let (player, key) = (players[random.random_range(0..20)], random.random_range(0..3));
        match random.random_range(0..12) {
            0 => world.take_snapshot(),
            1 => world.roll_back(),
            2 => assert!(world.send_request(player, RequestKind::Keyframe)),
            3 => set_component(&mut world, player, (), Mana(step)),
            4..7 => set_component(&mut world, player, key, Buff(step)),
            7..9 => _ = world.run_handler(player, |context| context.remove::<Buff>(key)),
            _ => {
                let position = draw_position(&mut world);
                world.run_handler(player, |context| context.set_position(position)).unwrap();
            }
        }
        world.run_ticks(5);
        let (map, mut ranked) =
            (world.executor.map, players.map(|id| (id, get_position(&mut world, id))));
        for (observer, center) in ranked {
            ranked.sort_by_key(|(_, position)| map.measure_distance(center, *position).to_bits());
            let nearest = ranked.into_iter().take(MAX_OBJECT_COUNT);
            let visible = nearest.filter(|(_, at)| map.measure_distance(center, *at) <= RADIUS);
            let expected = Json::from_iter(
                visible.map(|(id, _)| describe_object(&mut world, id, id == observer)),
            );
            assert_eq!(take_last_view(&mut world, observer), expected, "step {step}");
        }
    }
}

#[test]
fn a_frame_of_a_crowd_has_only_what_changed() {
    let mut world = TestWorld::with_options(register, Json::Null, WorldMap::new(1, 1), 0);
    let players = Vec::from_iter((0..64).map(|index| {
        let position = Position { x: 40.0 + (index % 8) as f32, y: 40.0 + (index / 8) as f32 };
        create_player(&mut world, "player", position)
    }));
    let measure_largest_frame = |world: &mut TestWorld| {
        world.run_system(ShardId(0), |zone| {
            zone.refresh_views(RADIUS, 64);
            let sizes =
                zone.dispatcher.executor.events.iter().map(|(_, event)| match &event.kind {
                    EventKind::View { frame, .. } => frame.len(),
                    other => panic!("expected a view, found {other:?}"),
                });
            sizes.max().unwrap_or(0)
        })
    };
    let sizes = [(); 3].map(|()| measure_largest_frame(&mut world));
    assert!(matches!(sizes, [0, (1_000..), 2]), "{sizes:?}");
    for &player in &players {
        let Position { x, y } = get_position(&mut world, player);
        let position = Position { x: x + 0.37, y: y - 0.41 };
        world.run_handler(player, |context| context.set_position(position)).unwrap();
    }
    assert!((64 * 7..64 * 8).contains(&measure_largest_frame(&mut world)));
}

#[test]
fn a_policy_hides_objects_and_its_priority_precedes_distance() {
    let mut world = TestWorld::new(|game| {
        register(game);
        game.add_system(|zone| zone.refresh_views(RADIUS, 3));
        game.set_view_policy(|observer, other| {
            assert!(observer.find::<Mana>(()).is_none_or(|Mana(value)| value > 0), "a game's bug");
            let is_hidden = other.get_visible::<Stealth>(()).is_some()
                && observer.find::<Detection>(()).is_none();
            (!is_hidden).then(|| u8::from(other.get_kind() == "boss"))
        });
    });
    let objects =
        [("player", 95.0), ("player", 105.0), ("player", 83.0), ("player", 82.0), ("boss", 120.0)];
    let [observer, rogue, near, _, boss] =
        objects.map(|(kind, x)| create_player(&mut world, kind, Position { x, y: 50.0 }));
    let list_seen = |world: &mut TestWorld| {
        world.run_ticks(3);
        let view = take_last_view(world, observer);
        Json::from_iter(view.as_array().unwrap().iter().map(|object| object["id"].clone()))
    };
    assert_eq!(list_seen(&mut world), json!([observer, rogue, boss]));
    set_component(&mut world, rogue, (), Stealth);
    assert_eq!(list_seen(&mut world), json!([observer, near, boss]));

    // The policy panics in one round, after the observer's objects have been refreshed.
    set_component(&mut world, observer, (), Detection);
    set_component(&mut world, near, (), Mana(0));
    world.run_tick();
    set_component(&mut world, near, (), Mana(1));
    assert_eq!(list_seen(&mut world), json!([observer, rogue, boss]));
}

#[test]
fn a_panic_of_the_policy_hides_only_its_pair() {
    let mut world = TestWorld::new(|game| {
        register(game);
        game.add_system(|zone| zone.refresh_views(RADIUS, 3));
        game.set_view_policy(|observer, other| {
            if observer.find::<Detection>(()).is_some() && other.get_kind() == "boss" {
                std::panic::resume_unwind(Box::new(()));
            }
            Some(0)
        });
    });
    let [faulty, other, boss] = [("player", 50.0), ("player", 51.0), ("boss", 53.0)]
        .map(|(kind, x)| create_player(&mut world, kind, Position { x, y: 50.0 }));
    set_component(&mut world, faulty, (), Detection);
    world.run_ticks(3);
    for (observer, expected) in
        [(faulty, json!([faulty, other])), (other, json!([other, faulty, boss]))]
    {
        let view = take_last_view(&mut world, observer);
        let ids = view.as_array().unwrap().iter().map(|object| object["id"].clone());
        assert_eq!(Json::from_iter(ids), expected);
    }
}

/// In quadratic time, the zone and the client would each move about 10 TB.
#[test]
fn edits_of_many_rows_take_linear_time() {
    const ROW_COUNT: u64 = 400_000;
    let mut world = TestWorld::new(|game| {
        register(game);
        game.add_system(|zone| zone.refresh_views(RADIUS, 1));
    });
    let player = create_player(&mut world, "player", Position { x: 50.0, y: 50.0 });
    let mut edit_rows = |keys: std::ops::Range<u64>, is_removal| {
        let result = world.run_handler(player, |context| {
            keys.for_each(|key| match is_removal {
                true => _ = context.remove::<Buff>(key),
                false => context.set(key, Buff(0)),
            });
            Ok(())
        });
        result.unwrap();
        world.run_ticks(1);
        let view = world.take_updates(player).pop();
        view.map(|view| view["objects"][0]["components"]["Buff"].as_object().unwrap().len() as u64)
    };
    (0..4).for_each(|_| _ = edit_rows(ROW_COUNT - 1..ROW_COUNT, false));
    assert_eq!(edit_rows(ROW_COUNT / 2..ROW_COUNT, false), Some(ROW_COUNT / 2));
    assert_eq!(edit_rows(0..ROW_COUNT / 2, false), Some(ROW_COUNT));
    assert_eq!(edit_rows(0..ROW_COUNT - 1, true), Some(1));
}

#[derive(Serialize, Deserialize)]
struct Current<T>(T);

#[derive(Serialize, Deserialize)]
struct Maximum<T>(T);

macro_rules! implement_visible_component {
    ($type:ty, $tag:literal) => {
        impl crate::api::Stored for $type {
            const TAG: u32 = $tag;
        }

        impl Component for $type {
            type Key = ();
            const VISIBLE: bool = true;
        }
    };
}

implement_visible_component!(Current<Mana>, 5);
implement_visible_component!(Maximum<Mana>, 6);
implement_visible_component!(pet::Mana, 7);

mod pet {
    #[derive(serde::Serialize, serde::Deserialize)]
    pub(super) struct Mana(pub u32);
}

#[test]
fn no_two_components_share_a_name_in_a_view() {
    let mut world = TestWorld::new(|game| {
        register(game);
        game.add_component::<Current<Mana>>();
        game.add_component::<Maximum<Mana>>();
        game.add_component::<pet::Mana>();
        game.enable_views(RADIUS);
    });
    let player = create_player(&mut world, "player", Position { x: 50.0, y: 50.0 });
    set_component(&mut world, player, 0, Buff(1));
    set_component(&mut world, player, (), Current(Mana(2)));
    set_component(&mut world, player, (), Maximum(Mana(3)));
    set_component(&mut world, player, (), Mana(4));
    set_component(&mut world, player, (), pet::Mana(5));
    world.run_ticks(10);
    let expected = json!({
        "Buff": {"0": 1},
        "Current<Mana>": {"0": 2},
        "Maximum<Mana>": {"0": 3},
        "worldcut_core::tests::views::Mana": {"0": 4},
        "worldcut_core::tests::views::pet::Mana": {"0": 5},
    });
    assert_eq!(take_last_view(&mut world, player)[0]["components"], expected);
}

#[test]
fn a_view_follows_a_player_that_returns_to_a_zone_between_two_of_its_rounds() {
    // Neighboring zones refresh their views in alternate ticks.
    for first_tick in [10, 11] {
        let mut world = TestWorld::new(|game| game.enable_views(RADIUS));
        let player = create_player(&mut world, "player", Position { x: 50.0, y: 50.0 });
        world.run_ticks(first_tick);
        for x in [150.0, 50.0] {
            let position = Position { x, y: 50.0 };
            world.run_handler(player, |context| context.set_position(position)).unwrap();
            world.deliver_all_messages();
            world.run_ticks(1);
        }
        world.run_ticks(10);
        assert_eq!(take_last_view(&mut world, player)[0]["x"], 50.0, "first_tick {first_tick}");
    }
}
