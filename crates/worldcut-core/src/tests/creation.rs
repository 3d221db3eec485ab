//! Objects that a handler creates, with an initializer or with a first message.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use serde::{Deserialize, Serialize};
use serde_json::json;
use worldcut_protocol::protocol::traffic::Pressure;

use super::*;
use crate::api::{Asset, Error, MAX_OBJECT_BYTES, Position, Sender};

const GOLD: Currency = Currency::GOLD;
const CREATOR: ObjectId = ObjectId(0);

#[derive(Debug, PartialEq, Serialize, Deserialize, Component)]
#[worldcut(tag = 1, crate = crate::api)]
struct Name(String);

/// Names its object, and mints gold. An empty name is an error.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, crate = crate::api)]
struct SetUp(String);

fn create_world() -> TestWorld {
    TestWorld::new(|game| {
        game.add_component::<Name>();
        game.add_handler("player", |cx, SetUp(name)| {
            if name.is_empty() {
                return Err(Error::new("empty_name", "the name is empty"));
            }
            cx.set((), Name(name));
            cx.mint_currency(GOLD, 1, 0)?;
            cx.notify_player(CREATOR, ())?;
            cx.reply(())
        });
        game.add_tick_handler("player", |cx| cx.mint_currency(Currency(1), 1, 0));
    })
}

/// Has an effect of every kind, and leaves the object with 6 gold and an item in zone 1.
fn initialize_player(cx: &mut Context) -> Result<()> {
    assert_eq!((cx.get_kind(), cx.get_sender()), ("player", Sender::Object(CREATOR)));
    cx.set((), Name("Ada".into()));
    cx.mint_currency(GOLD, 10, 0)?;
    cx.destroy_assets(Pocket::Main, &[Asset::Amount(GOLD, 1)], 0)?;
    cx.credit_assets(CREATOR, Pocket::Main, &[Asset::Amount(GOLD, 2)])?;
    cx.move_assets(Pocket::Main, Pocket::Attached, &[Asset::Amount(GOLD, 1)])?;
    cx.mint_item((), 0)?;
    cx.publish_event("initialized")?;
    cx.start_timer(2, SetUp("Grace".into()));
    cx.set_ticking(true);
    cx.create_object_with("pet", |cx| cx.migrate_to(ShardId(2)))?;
    cx.set_position(Position { x: 150.0, y: 50.0 })
}

fn count_objects(world: &mut TestWorld) -> [usize; 3] {
    world.deliver_all_messages();
    [0, 1, 2].map(|shard| world.run_system(ShardId(shard), |zone| zone.get_object_count() - 1))
}

/// Audits the world, and returns the events of zone 0.
fn read_events(world: &mut TestWorld) -> Vec<Json> {
    world.take_snapshot();
    world.connect_client(CREATOR, Principal::Service(1));
    let result = world.run_action(CREATOR, json!({"kind": "read_events", "shard": 0}));
    serde_json::from_value(result.unwrap()["events"].take()).unwrap()
}

#[test]
fn an_initializer_commits_and_rolls_back_with_its_creator() {
    let mut world = create_world();
    let result = world.run_handler(CREATOR, |cx| {
        cx.mint_currency(GOLD, 100, 0)?;
        cx.credit_object(CREATOR, Pocket::Main)?;
        let player = cx.create_object_with("player", initialize_player)?;
        assert_eq!((cx.get_kind(), cx.find::<Name>(())?), ("zone", None));
        Ok((player, cx.mint_item((), 0)?))
    });
    let (player, own_item) = result.unwrap();
    assert_eq!(world.get_component(player, ()), Ok(Name("Ada".into())));
    assert_eq!(count_objects(&mut world), [0, 1, 1]);
    assert_eq!([player, CREATOR].map(|id| world.get_balance(id, GOLD)), [6, 103]);
    assert!(matches!(world.list_items(player)[..], [item] if item != own_item));
    world.roll_back();
    assert_eq!(count_objects(&mut world), [0; 3]);

    let create_player = |cx: &mut Context| cx.create_object_with("player", initialize_player);
    let player = world.run_handler(CREATOR, create_player).unwrap();
    assert_eq!(read_events(&mut world).len(), 1);
    world.run_ticks(3);
    assert_eq!(world.get_component(player, ()), Ok(Name("Grace".into())));
    assert_eq!(world.get_balance(player, Currency(1)), 3);
}

#[test]
fn a_failed_initializer_has_no_effect_and_its_creator_can_continue() {
    let endings: [(fn(&mut Context) -> _, _); 4] = [
        (|_| Err(Error::new("name_taken", "")), "name_taken"),
        (|_| resume_unwind(Box::new(())), "panic"),
        (
            |cx| cx.destroy_assets(Pocket::Main, &[Asset::All], 0).and(cx.destroy_object()),
            Error::FORBIDDEN,
        ),
        (|cx| cx.mint_item("x".repeat(MAX_OBJECT_BYTES), 0).map(drop), Error::LIMIT_EXCEEDED),
    ];
    for (end_initializer, expected_code) in endings {
        let mut world = create_world();
        let result = world.run_handler(CREATOR, |cx| {
            cx.mint_currency(GOLD, 100, 0)?;
            let initialize = |cx: &mut Context| initialize_player(cx).and(end_initializer(cx));
            let result =
                catch_unwind(AssertUnwindSafe(|| cx.create_object_with("player", initialize)));
            Ok(result.map_or("panic".into(), |result| result.unwrap_err().code))
        });
        assert_eq!(result.unwrap(), expected_code);
        assert_eq!((count_objects(&mut world), world.get_balance(CREATOR, GOLD)), ([0; 3], 100));
        assert!(read_events(&mut world).is_empty());
    }
}

#[test]
fn a_failed_creator_discards_its_initialized_object() {
    let mut world = create_world();
    let result: Result<()> = world.run_handler(CREATOR, |cx| {
        cx.create_object_with("player", initialize_player)?;
        Err(Error::new("failed", ""))
    });
    assert_eq!(result.unwrap_err().code, "failed");
    world.run_handler(CREATOR, |cx| cx.create_object_with("chest", |_| Ok(()))).unwrap();
    assert_eq!(count_objects(&mut world), [1, 0, 0]);
    assert!(read_events(&mut world).is_empty());
}

#[test]
fn an_initializer_runs_in_the_zone_of_an_offloaded_creator() {
    let (mut world, position) = (create_world(), Position { x: 80.0, y: 50.0 });
    let creator = world.create_object(ShardId(0), "player", |cx| cx.set_position(position));
    world.split_zone(ShardId(0), ShardId(10));
    world.finish_splits();
    let get_shards = |cx: &mut Context| Ok((cx.get_shard(), cx.get_host_shard()));
    let pet = world.run_handler(creator, |cx| {
        cx.create_object_with("pet", |cx| {
            assert_eq!(get_shards(cx), Ok((ShardId(0), ShardId(10))));
            cx.set_position(position)
        })
    });
    assert_eq!(world.run_handler(pet.unwrap(), get_shards), Ok((ShardId(0), ShardId(10))));
}

fn create_player(world: &mut TestWorld, name: &str) -> Result<ObjectId> {
    world.run_handler(CREATOR, |cx| cx.create_object("player", SetUp(name.into())))
}

#[test]
fn no_object_is_created_while_its_first_handler_is_quarantined() {
    let mut world = create_world();
    world.set_quarantine::<SetUp>(true);
    assert_eq!(create_player(&mut world, "Ada").unwrap_err().code, Error::QUARANTINED);
    assert_eq!(count_objects(&mut world), [0; 3]);
}

#[test]
fn a_first_message_runs_once_after_a_quarantine_or_an_overload() {
    for (is_quarantined, pressure) in [(true, Pressure::Normal), (false, Pressure::Full)] {
        let mut world = create_world();
        let player = create_player(&mut world, "Ada").unwrap();
        world.set_quarantine::<SetUp>(is_quarantined);
        world.executor.pressure = pressure;
        world.run_ticks(3);
        assert_eq!(world.get_balance(player, GOLD), 0);
        world.executor.pressure = Pressure::Normal;
        world.run_handler(player, |cx| cx.migrate_to(ShardId(5))).unwrap();
        world.take_snapshot();
        world.roll_back();
        world.set_quarantine::<SetUp>(false);
        world.run_ticks(3);
        assert_eq!(world.get_balance(player, GOLD), 1);
    }
}

#[test]
fn the_back_end_gets_an_event_for_a_first_message_that_fails_and_for_no_later_one() {
    let mut world = create_world();
    let players = ["", "Ada"].map(|name| create_player(&mut world, name).unwrap());
    world.run_ticks(3);
    for player in players {
        world.run_handler(CREATOR, |cx| cx.send(player, SetUp(String::new()), &[])).unwrap();
    }
    world.run_ticks(3);
    let [event] = &read_events(&mut world)[..] else { panic!("expected one event") };
    let error = json!({"code": "empty_name", "message": "the name is empty"});
    let expected =
        json!({"object": players[0], "kind": "player", "creator": CREATOR, "error": error});
    assert_eq!((&event["name"], &event["value"]), (&json!("FirstMessageFailed"), &expected));
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3, crate = crate::api)]
struct FinishSignUp;

#[test]
fn a_continuation_is_not_lost_to_the_quarantine_of_a_first_message_that_it_sends() {
    let mut world = create_world();
    world.game.add_default_handler(|cx, FinishSignUp| cx.reply(()));
    world.game.add_continuation(|cx, FinishSignUp, _: Result<()>| {
        let player = cx.create_object("player", SetUp("Ada".into()))?;
        cx.set((), Name(player.to_string()));
        cx.reply(())
    });
    world.set_quarantine::<SetUp>(true);
    let result = world.run_handler(CREATOR, |cx| {
        cx.mint_currency(GOLD, 1, 0)?;
        cx.call_then(CREATOR, FinishSignUp, &[], FinishSignUp).map(drop)
    });
    result.unwrap();
    world.run_ticks(2);
    let Name(player) = world.get_component(CREATOR, ()).unwrap();
    world.set_quarantine::<SetUp>(false);
    world.run_ticks(2);
    assert_eq!(world.get_component(ObjectId(player.parse().unwrap()), ()), Ok(Name("Ada".into())));
}

#[test]
fn the_suspended_first_message_of_a_destroyed_object_is_dropped() {
    let mut world = create_world();
    let player = create_player(&mut world, "Ada").unwrap();
    world.set_quarantine::<SetUp>(true);
    world.run_ticks(2);
    world.run_handler(player, |cx| cx.destroy_object()).unwrap();
    world.set_quarantine::<SetUp>(false);
    world.run_ticks(2);
    assert_eq!(count_objects(&mut world), [0; 3]);
    assert!(read_events(&mut world).is_empty());
}

#[test]
fn the_call_of_a_migrating_initializer_is_answered_once_despite_a_rollback() {
    let mut world = create_world();
    world.game.add_default_handler(|cx, FinishSignUp| cx.reply(()));
    world.game.add_continuation(|cx, FinishSignUp, _: Result<()>| {
        cx.mint_currency(GOLD, 1, 0)?;
        cx.reply(())
    });
    let player = world.run_handler(CREATOR, |cx| {
        cx.create_object_with("player", |cx| {
            cx.mint_currency(GOLD, 10, 0)?;
            cx.migrate_to(ShardId(2))?;
            cx.call_then(CREATOR, FinishSignUp, &[Asset::All], FinishSignUp).map(drop)
        })
    });
    world.take_snapshot();
    world.run_ticks(2);
    world.roll_back();
    world.run_ticks(2);
    assert_eq!(world.get_balance(player.unwrap(), GOLD), 11);
    world.take_snapshot();
}
