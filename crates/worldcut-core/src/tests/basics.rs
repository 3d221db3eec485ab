//! Tests of actions, space and the outbox, which run on a [`TestWorld`] as a game's tests do.

use std::any::type_name;

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::*;
use crate::api::{BORDER_HYSTERESIS, Error, MAX_EVENT_BYTES, Message, Position};

#[derive(Debug, PartialEq, Serialize, Deserialize, Component)]
#[worldcut(tag = 1, visible, crate = crate::api)]
struct Health(u32);

#[derive(Debug, Serialize, Deserialize, Component)]
#[worldcut(tag = 2, crate = crate::api)]
struct Secret;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3, crate = crate::api)]
struct Announce {
    text: String,
    should_fail: Option<bool>,
}

fn register(game: &mut Game) {
    game.add_component::<Health>();
    game.add_component::<Secret>();
    game.add_system(|zone| zone.refresh_views(30.0, 4));
    game.add_action("announce", |context, action: Announce| {
        context.publish_event(&action)?;
        match action.should_fail {
            Some(true) => Err(Error::new("failed", "")),
            _ => context.reply(()),
        }
    });
}

fn create_player(world: &mut TestWorld, x: f32, y: f32) -> ObjectId {
    let player = world.create_object(ShardId(0), "player", |context| {
        context.set((), Health(7));
        context.set((), Secret);
        context.set_position(Position { x, y })
    });
    world.connect_client(player, Principal::Player);
    player
}

fn move_object(world: &mut TestWorld, object: ObjectId, x: f32, y: f32) {
    world.run_handler(object, |context| context.set_position(Position { x, y })).unwrap();
}

fn list_seen(frame: &Json) -> Vec<ObjectId> {
    let objects = frame["objects"].as_array().unwrap().iter();
    objects.map(|object| ObjectId::deserialize(&object["id"]).unwrap()).collect()
}

fn get_last_view(world: &mut TestWorld, player: ObjectId) -> Vec<ObjectId> {
    list_seen(world.take_updates(player).last().unwrap())
}

#[test]
fn a_view_crosses_borders_and_the_edge_of_the_map_and_has_only_visible_components() {
    let mut world = TestWorld::new(register);
    let observer = create_player(&mut world, 2.0, 2.0);
    let near = create_player(&mut world, 390.0, 390.0);
    let far = create_player(&mut world, 360.0, 2.0);
    world.run_ticks(3);
    let frame = world.take_updates(observer).pop().unwrap();
    assert_eq!(list_seen(&frame), [observer, near]);
    let components = json!({"Health": {"0": 7}});
    let expected =
        json!({"id": near, "kind": "player", "x": 390.0, "y": 390.0, "components": components});
    assert_eq!(frame["objects"][1], expected);
    let checks = world.run_handler(observer, |context| {
        let position = Position { x: 390.0, y: 390.0 };
        assert_eq!(Vec::from_iter(context.find_nearby(30.0)), [(near, position)]);
        assert_eq!((context.get_position(near), context.get_position(far)), (Some(position), None));
        assert_eq!(context.get_visible_kind(near), Some("player"));
        assert_eq!(context.get_visible(near, ()), Some(Health(7)));
        assert!(context.get_visible::<Secret>(near, ()).is_none());
        Ok(())
    });
    checks.unwrap();
}

#[test]
fn a_world_of_one_zone_wraps_and_a_crowd_is_cut_to_the_nearest() {
    let mut world = TestWorld::with_options(register, Json::Null, WorldMap::new(1, 1), 0);
    let players = [1.0, 99.0, 5.0, 90.0, 20.0].map(|x| create_player(&mut world, x, 50.0));
    world.run_ticks(2);
    assert_eq!(get_last_view(&mut world, players[0]), players[..4]);
}

#[test]
fn views_and_searches_agree_with_a_scan_of_every_object() {
    for (seed, (zone_count, player_count)) in (0..).zip([(1, 300), (2, 40), (16, 600)]) {
        let map = WorldMap::new(zone_count, 1);
        let mut world = TestWorld::with_options(register, Json::Null, map, seed);
        let players = Vec::from_iter((0..player_count).map(|_| {
            let [x, y] =
                [(); 2].map(|()| world.executor.process.random.random_range(-120.0..120.0));
            (create_player(&mut world, x, y), map.wrap_position(Position { x, y }))
        }));
        world.run_ticks(3);
        for (player, center) in players.iter().copied() {
            let distances = players.iter().map(|(id, at)| (map.measure_distance(center, *at), *id));
            let mut expected = Vec::from_iter(distances.filter(|(distance, _)| *distance <= 30.0));
            expected.sort_by(|first, second| first.0.total_cmp(&second.0));
            let count = world.run_handler(player, |context| Ok(context.find_nearby(30.0).count()));
            assert_eq!(count, Ok(expected.len() - 1));
            let nearest = Vec::from_iter(expected.iter().take(4).map(|(_, id)| *id));
            assert_eq!(get_last_view(&mut world, player), nearest);
        }
    }
}

#[test]
fn a_slowly_migrating_object_is_in_every_frame_exactly_once() {
    for seed in 0..20 {
        let mut world = TestWorld::with_options(register, Json::Null, WorldMap::new(16, 1), seed);
        // One observer in each of the zones that the walker crosses, and one in a third zone.
        let observers = [(92.0, 92.0), (108.0, 92.0), (92.0, 108.0)]
            .map(|(x, y)| create_player(&mut world, x, y));
        let walker = create_player(&mut world, 90.0, 90.0);
        world.run_ticks(3);
        observers.iter().chain([&walker]).for_each(|player| drop(world.take_updates(*player)));
        for step in 0..40 {
            let x = if step % 2 == 0 { 110.0 } else { 90.0 };
            move_object(&mut world, walker, x, 90.0);
            for _ in 0..world.executor.process.random.random_range(0..5) {
                world.run_tick();
            }
            world.find_shard(walker);
            for _ in 0..world.executor.process.random.random_range(0..3) {
                world.run_tick();
            }
        }
        for player in observers.into_iter().chain([walker]) {
            let frames = world.take_updates(player);
            assert!(frames.len() > 10);
            for mut seen in frames.iter().map(list_seen) {
                seen.sort();
                assert_eq!(seen, [observers[0], observers[1], observers[2], walker], "seed {seed}");
            }
        }
    }
}

#[test]
fn an_object_that_leaves_or_is_destroyed_disappears() {
    let mut world = TestWorld::new(register);
    let observer = create_player(&mut world, 95.0, 50.0);
    let [departing, destroyed] = [90.0, 110.0].map(|x| create_player(&mut world, x, 50.0));
    world.run_ticks(3);
    assert_eq!(get_last_view(&mut world, observer), [observer, departing, destroyed]);
    move_object(&mut world, departing, 250.0, 250.0);
    world.run_handler(destroyed, |context| context.destroy_object()).unwrap();
    world.run_ticks(2);
    assert_eq!(get_last_view(&mut world, observer), [observer]);
}

#[test]
fn no_frame_after_a_rollback_shows_what_it_undid() {
    let mut world = TestWorld::new(register);
    let observer = create_player(&mut world, 95.0, 50.0);
    let saved = create_player(&mut world, 110.0, 50.0);
    world.take_snapshot();
    let undone = create_player(&mut world, 120.0, 50.0);
    world.run_ticks(3);
    assert_eq!(get_last_view(&mut world, observer), [observer, saved, undone]);
    world.roll_back();
    world.run_ticks(3);
    let frames = world.take_updates(observer);
    assert_eq!(frames.len(), 2);
    for frame in frames {
        assert_eq!((&frame["generation"], list_seen(&frame)), (&json!(2), vec![observer, saved]));
    }
}

#[test]
fn an_object_migrates_only_beyond_the_hysteresis() {
    let mut world = TestWorld::new(register);
    let walker = create_player(&mut world, 50.0, 50.0);
    let (inside, outside) = (BORDER_HYSTERESIS - 0.5, BORDER_HYSTERESIS + 0.5);
    for (offset, shard) in [(inside, 0), (-inside, 0), (outside, 1), (-inside, 1), (-outside, 0)] {
        move_object(&mut world, walker, 100.0 + offset, 50.0);
        assert_eq!(world.find_shard(walker), Some(ShardId(shard)), "offset {offset}");
    }
}

#[test]
fn a_notification_follows_its_player_and_is_discarded_with_a_failed_handler() {
    let mut world = TestWorld::new(register);
    let [sender, player] = [50.0, 250.0].map(|x| create_player(&mut world, x, 50.0));
    world.run_handler(sender, |context| context.notify_player(player, Health(1))).unwrap();
    let failure = world.run_handler(player, |context| {
        context.notify_player(player, Health(2))?;
        context.get::<Health>(()).and(Err::<(), _>(Error::new("failed", "")))
    });
    assert_eq!(failure.unwrap_err().code, "failed");
    world.deliver_all_messages();
    let event = json!({"name": "Health", "path": type_name::<Health>(), "value": 1});
    let expected = json!({"type": "update", "generation": 1, "tick": 0, "event": event});
    assert_eq!(world.take_updates(player), [expected]);
}

const SERVICE: ObjectId = ObjectId(5);

fn create_outbox_world() -> (TestWorld, ObjectId) {
    let mut world = TestWorld::new(register);
    world.connect_client(SERVICE, Principal::Service(1));
    let player = create_player(&mut world, 50.0, 50.0);
    (world, player)
}

fn read_events(world: &mut TestWorld, acknowledged: &Json) -> Vec<Json> {
    let action = json!({"kind": "read_events", "shard": 0, "acknowledged": acknowledged});
    Vec::deserialize(&world.run_action(SERVICE, action).unwrap()["events"]).unwrap()
}

#[test]
fn an_event_is_released_only_after_its_snapshot_and_repeated_until_acknowledged() {
    let (mut world, player) = create_outbox_world();
    let announce = |text| json!({"kind": "announce", "text": text});
    world.run_action(player, announce("saved")).unwrap();
    let failing = json!({"kind": "announce", "text": "failed", "should_fail": true});
    world.run_action(player, failing).unwrap_err();
    assert!(read_events(&mut world, &Json::Null).is_empty());
    world.take_snapshot();
    world.run_action(player, announce("undone")).unwrap();
    let events = read_events(&mut world, &Json::Null);
    assert_eq!(Vec::from_iter(events.iter().map(|event| &event["value"]["text"])), ["saved"]);
    assert_eq!((&events[0]["name"], &events[0]["object"]), (&json!("Announce"), &json!(player)));
    assert!(read_events(&mut world, &events[0]["id"]).is_empty());

    world.roll_back();
    world.run_action(player, announce("later")).unwrap();
    world.take_snapshot();
    assert_eq!(read_events(&mut world, &Json::Null)[0], events[0]);
    let rest = read_events(&mut world, &events[0]["id"]);
    assert_eq!(Vec::from_iter(rest.iter().map(|event| &event["value"]["text"])), ["later"]);
}

#[test]
fn acknowledging_an_event_of_another_history_removes_none() {
    let (mut world, player) = create_outbox_world();
    world.run_action(player, json!({"kind": "announce", "text": "unread"})).unwrap();
    world.take_snapshot();
    let undone_id = world.run_handler(player, |cx| cx.publish_event("undone")).unwrap();
    world.roll_back();
    let events = read_events(&mut world, &json!(undone_id));
    assert_eq!(Vec::from_iter(events.iter().map(|event| &event["value"]["text"])), ["unread"]);
}

#[test]
fn the_outbox_refuses_players_foreign_ids_large_events_and_overflow() {
    let (mut world, player) = create_outbox_world();
    let read = json!({"kind": "read_events", "shard": 1, "acknowledged": "16384"});
    assert_eq!(world.run_action(player, &read).unwrap_err().code, Error::FORBIDDEN);
    assert_eq!(world.run_action(SERVICE, &read).unwrap_err().code, Error::INVALID_ACTION);
    let announce = |size| json!({"kind": "announce", "text": "x".repeat(size)});
    let error = world.run_action(player, announce(MAX_EVENT_BYTES)).unwrap_err();
    assert_eq!(error.code, Error::LIMIT_EXCEEDED);

    let large = announce(MAX_EVENT_BYTES - 40);
    let error = (0..100).find_map(|_| world.run_action(player, &large).err()).unwrap();
    assert_eq!(error.code, Error::OVERLOADED);
    world.take_snapshot();
    let events = read_events(&mut world, &Json::Null);
    read_events(&mut world, &events.last().unwrap()["id"]);
    world.run_action(player, &large).unwrap();
}

#[test]
fn an_outbox_that_is_an_eighth_full_asks_for_a_snapshot() {
    let (mut world, player) = create_outbox_world();
    let announce = json!({"kind": "announce", "text": "x".repeat(15 << 10)});
    let is_requested = Vec::from_iter((0..10).map(|_| {
        world.run_action(player, &announce).unwrap();
        world.executor.low_budget_epoch == Some(world.executor.epoch)
    }));
    assert_eq!(is_requested.iter().position(|it| *it), Some(8));
}

#[test]
fn an_action_is_durable_or_lost_after_a_rollback() {
    let (mut world, player) = create_outbox_world();
    let announce = json!({"kind": "announce", "text": ""});
    let finished = world.submit_action(player, &announce);
    let started = world.submit_action(SERVICE, json!({"kind": "read_events", "shard": 1}));
    world.take_snapshot();
    let lost = world.submit_action(player, &announce);
    world.deliver_all_messages();
    world.roll_back();
    assert_eq!(world.get_action_state(finished), ActionState::Durable(Ok(Json::Null)));
    assert_eq!(world.get_action_state(started), ActionState::Pending);
    world.run_action(player, &announce).unwrap();
    assert!(matches!(world.get_action_state(started), ActionState::Provisional(Ok(_))));
    assert_eq!(world.get_action_state(lost), ActionState::Lost);
}

#[test]
fn a_position_that_is_not_finite_is_refused() {
    let mut world = TestWorld::new(register);
    let player = create_player(&mut world, 150.0, 50.0);
    for (x, y) in [(f32::INFINITY, 0.0), (0.0, f32::NAN)] {
        let result = world.run_handler(player, |context| context.set_position(Position { x, y }));
        assert_eq!(result.unwrap_err().code, Error::LIMIT_EXCEEDED);
    }
    let position = world.run_handler(player, |context| Ok(context.get_position(player)));
    assert_eq!(position.unwrap(), Some(Position { x: 150.0, y: 50.0 }));
}

#[test]
fn an_invalid_field_is_named_and_a_unit_action_ignores_unknown_fields() {
    #[derive(Serialize, Deserialize, Message)]
    #[worldcut(tag = 4, crate = crate::api)]
    struct Wave;

    let mut world = TestWorld::new(|game| {
        register(game);
        game.add_action("wave", |context, Wave| context.reply(()));
    });
    let player = create_player(&mut world, 0.0, 0.0);
    let error = world.run_action(player, json!({"kind": "announce", "text": 5})).unwrap_err();
    assert!(error.message.contains("announce action: text: invalid type"), "{error}");
    world.run_action(player, json!({"kind": "wave", "hand": "left"})).unwrap();
}

#[test]
#[expect(clippy::unit_arg)]
fn an_unregistered_type_cannot_act_as_another_with_its_tag() {
    #[derive(Serialize, Deserialize, Component)]
    #[worldcut(tag = 1, crate = crate::api)]
    struct Mana(u32);

    impl crate::api::Message for Mana {
        type Reply = ();
    }

    impl crate::api::Blob for Mana {
        const TAG: u32 = 1;
    }

    let mut world = TestWorld::new(register);
    let player = create_player(&mut world, 0.0, 0.0);
    let misuses: [fn(&mut Context) -> Result<()>; 7] = [
        |context| Ok(context.set((), Mana(1))),
        |context| context.get::<Mana>(()).map(drop),
        |context| context.get_next::<Mana>(None).map(drop),
        |context| Ok(context.set_blob::<Mana>(0, &[1])),
        |context| Ok(context.remove_blob::<Mana>(0)),
        |context| context.mint_item(Mana(1), 0).map(drop),
        |context| context.send(context.get_id(), Mana(1), &[]),
    ];
    for misuse in misuses {
        assert_eq!(world.run_handler(player, misuse).unwrap_err().code, Error::INTERNAL);
    }
    assert_eq!(world.run_handler(player, |context| context.get(())).ok(), Some(Health(7)));
}

#[test]
fn events_of_two_types_with_one_name_have_different_paths() {
    mod auction {
        #[derive(serde::Serialize)]
        pub(super) struct Health;
    }
    let (mut world, player) = create_outbox_world();
    world.connect_client(player, Principal::Player);
    let send_events = |context: &mut Context| {
        context.notify_player(player, Health(1))?;
        context.notify_player(player, auction::Health)?;
        context.publish_event(Health(1))?;
        context.publish_event(auction::Health)
    };
    world.run_handler(player, send_events).unwrap();
    let notifications = world.take_updates(player).into_iter().map(|it| it["event"].clone());
    world.take_snapshot();
    let expected = [type_name::<Health>(), type_name::<auction::Health>()];
    let expected = expected.map(|path| (json!("Health"), json!(path)));
    for events in [Vec::from_iter(notifications), read_events(&mut world, &Json::Null)] {
        let names = events.iter().map(|event| (event["name"].clone(), event["path"].clone()));
        assert_eq!(Vec::from_iter(names), expected);
    }
}
