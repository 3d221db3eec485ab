//! Game code that misuses the API, and players who push it to its limits.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::json;
use worldcut_protocol::protocol::traffic::Pressure;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{Meta, RowKey};

use super::*;
use crate::api::{
    Asset, Blob, Error, MAX_EVENT_BYTES, MAX_MESSAGE_BYTES, MAX_OBJECT_BYTES, MAX_TAG, Message,
    Sender, Stored, ZONE_KIND,
};
use crate::world::Value;

const GOLD: Currency = Currency::GOLD;

/// The action and request of [`create_world`].
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, reply = String, crate = crate::api)]
struct Run {
    #[serde(default)]
    text: String,
}

impl Run {
    fn with_length(length: usize) -> Self {
        Self { text: "x".repeat(length) }
    }
}

struct Filler;

impl Blob for Filler {
    const TAG: u32 = 2;
}

type RunHandler = fn(&mut Context, Run) -> crate::api::Outcome<Run>;

/// Returns a world, and a player with 10 gold. `handler` serves both the action and the request.
fn create_world(handler: RunHandler) -> (TestWorld, ObjectId) {
    let mut world = TestWorld::new(|game| {
        game.add_blob::<Filler>();
        game.add_action("run", handler);
        game.add_default_handler(handler);
    });
    let player = world.create_object(ShardId(0), "player", |cx| cx.mint_currency(GOLD, 10, 0));
    (world, player)
}

fn run_action(world: &mut TestWorld, player: ObjectId, text: &str) -> Result<Json> {
    world.run_action(player, json!({"kind": "run", "text": text}))
}

#[track_caller]
fn expect_code<T>(result: Result<T>, expected: &str) {
    assert_eq!(result.map(drop).map_err(|error| error.code.into_owned()), Err(expected.into()));
}

fn mint_large_items(context: &mut Context, mebibyte_count: usize) -> Result<()> {
    (0..mebibyte_count).try_for_each(|_| context.mint_item("x".repeat(1 << 20), 0).map(drop))
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 100, crate = crate::api)]
struct ForgedMigration(ObjectId, ShardId);

#[test]
fn a_message_cannot_take_the_tag_of_a_builtin_one() {
    let (mut world, player) = create_world(|cx, run| cx.reply(run.text));
    let forged = ForgedMigration(player, ShardId(3));
    expect_code(world.run_handler(player, |cx| cx.send(player, forged, &[])), Error::INTERNAL);
    let forged = ForgedMigration(player, ShardId(3));
    expect_code(world.run_handler(player, |cx| Ok(cx.start_timer(1, forged))), Error::INTERNAL);
    let action = json!({"kind": "migrate_object", "object": player, "shard": 3});
    expect_code(world.run_action(player, action), Error::FORBIDDEN);
    world.run_ticks(2);
    assert_eq!(world.find_shard(player), Some(ShardId(0)));
}

#[test]
#[should_panic(expected = "above MAX_TAG")]
fn a_type_cannot_be_registered_with_a_reserved_tag() {
    #[derive(Serialize, Deserialize, Stored)]
    #[worldcut(tag = HandlerId::TICK_TAG, crate = crate::api)]
    struct Reserved;
    TestWorld::new(|game| game.add_type::<Reserved>());
}

#[test]
fn a_reply_that_failed_does_not_replace_the_one_before() {
    let (mut world, player) = create_world(|cx, run| {
        let step = cx.reply(run.text);
        _ = cx.reply("x".repeat(MAX_MESSAGE_BYTES));
        step
    });
    assert!(run_action(&mut world, player, "first") == Ok(json!("first")));
}

#[test]
fn a_creation_that_failed_leaves_no_object() {
    let (mut world, player) = create_world(|cx, run| {
        _ = cx.create_object("chest", Run::with_length(MAX_MESSAGE_BYTES));
        cx.reply(run.text)
    });
    run_action(&mut world, player, "").unwrap();
    expect_code(
        world.run_system(ShardId(0), |zone| zone.create_object(ZONE_KIND, |_| Ok(()))),
        Error::FORBIDDEN,
    );
    assert_eq!(world.run_system(ShardId(0), |zone| zone.get_object_count()), 2);
    world.take_snapshot();
}

#[test]
fn a_long_error_is_truncated() {
    let (mut world, player) = create_world(|_, _| {
        let text = "€".repeat(MAX_MESSAGE_BYTES);
        Err(Error::new(text.clone(), text))
    });
    let Error { code, message } = run_action(&mut world, player, "").unwrap_err();
    assert_eq!((code.len(), message.len()), (1023, 1023));
}

#[test]
fn a_result_with_too_much_json_fails_its_handler() {
    let (mut world, player) = create_world(|cx, _| {
        cx.mint_currency(GOLD, 1, 0)?;
        cx.reply("\0".repeat(MAX_MESSAGE_BYTES - 8))
    });
    expect_code(run_action(&mut world, player, ""), Error::LIMIT_EXCEEDED);
    assert_eq!(world.get_balance(player, GOLD), 10);
}

#[test]
fn one_handler_cannot_send_or_publish_without_bound() {
    let (mut world, player) = create_world(|cx, run| cx.reply(run.text));
    let credit = world.run_handler(player, |cx| {
        mint_large_items(cx, 33)?;
        cx.credit_object(ObjectId::from_zone(ShardId(1)), Pocket::Main)
    });
    expect_code(credit, Error::LIMIT_EXCEEDED);
    let events = world.run_handler(player, |cx| {
        (0..100).try_for_each(|_| cx.publish_event("x".repeat(MAX_EVENT_BYTES - 2)).map(drop))
    });
    expect_code(events, Error::OVERLOADED);
    world.take_snapshot();
}

#[test]
fn a_player_that_credits_have_made_too_large_can_still_discard_items() {
    let (mut world, player) = create_world(|cx, run| {
        cx.destroy_assets(Pocket::Main, &[Asset::All], 0)?;
        cx.reply(run.text)
    });
    for _ in 0..4 {
        let credit = world.run_handler(ObjectId::from_zone(ShardId(1)), |cx| {
            mint_large_items(cx, 10)?;
            cx.credit_object(player, Pocket::Main)
        });
        credit.unwrap();
    }
    world.deliver_all_messages();
    run_action(&mut world, player, "").unwrap();
    assert_eq!(world.list_items(player), []);
}

#[test]
fn unacknowledged_results_do_not_shield_a_player_from_writes_or_migration() {
    let (mut world, player) = create_world(|cx, run| cx.reply(run.text));
    let half_full = vec![0; MAX_OBJECT_BYTES / 2];
    let set_blob = |world: &mut TestWorld, key, bytes: &[u8]| {
        world.run_handler(player, |cx| {
            cx.set_blob::<Filler>(key, bytes);
            Ok(())
        })
    };
    for _ in 0..12 {
        run_action(&mut world, player, &"x".repeat(1_000_000)).unwrap();
    }
    set_blob(&mut world, 0, &half_full).unwrap();
    expect_code(set_blob(&mut world, 1, &half_full), Error::LIMIT_EXCEEDED);
    world.run_handler(player, |cx| cx.migrate_to(ShardId(1))).unwrap();
}

#[test]
fn pipelined_calls_cannot_store_results_without_bound() {
    let (mut world, player) = create_world(|cx, run| match cx.get_sender() {
        Sender::Player => cx.call(cx.get_id(), run, &[]),
        _ => cx.reply("x".repeat(run.text.parse().unwrap())),
    });
    let actions = [(1_000_000, 80), (500, 1_000)].map(|(length, count)| {
        let action = json!({"kind": "run", "text": length.to_string()});
        Vec::from_iter((0..count).map(|_| world.submit_action(player, &action)))
    });
    world.deliver_all_messages();
    let is_refused = |action: &ActionId| match world.get_action_state(*action) {
        ActionState::Provisional(result) => result.is_err_and(|e| e.code == Error::LIMIT_EXCEEDED),
        state => panic!("the action is {state:?}"),
    };
    let [large_count, small_count] = actions.map(|ids| ids.into_iter().filter(is_refused).count());
    assert!((31..=32).contains(&large_count) && small_count == 0, "{large_count}, {small_count}");
}

#[test]
fn a_new_session_evicts_results_that_would_keep_it_from_acting() {
    let (mut world, player) = create_world(|cx, run| cx.reply(run.text));
    for _ in 0..34 {
        run_action(&mut world, player, &"x".repeat(1_000_000)).unwrap();
    }
    assert!(world.attach_session(player, "new".into(), Principal::Player));
    run_action(&mut world, player, "").unwrap();
}

#[test]
fn a_handler_of_work_under_way_can_credit_when_the_queues_are_full() {
    let (mut world, player) = create_world(|cx, run| {
        cx.credit_object(ObjectId::from_zone(ShardId(1)), Pocket::Main)?;
        cx.reply(run.text)
    });
    world.run_handler(player, |cx| cx.send(player, Run::with_length(0), &[])).unwrap();
    world.executor.pressure = Pressure::Full;
    expect_code(run_action(&mut world, player, ""), Error::OVERLOADED);
    assert_eq!(world.get_balance(ObjectId::from_zone(ShardId(1)), GOLD), 10);
}

#[test]
fn a_system_cannot_create_objects_under_pressure() {
    let (mut world, _) = create_world(|cx, run| cx.reply(run.text));
    world.executor.pressure = Pressure::High;
    let result = world.run_system(ShardId(0), |zone| zone.create_object("chest", |_| Ok(())));
    expect_code(result, Error::OVERLOADED);
}

#[test]
fn a_tick_is_refused_before_an_action_and_once_it_has_used_its_allowance() {
    let (mut world, player) = create_world(|cx, run| cx.reply(run.text));
    let send_request = |world: &mut TestWorld| {
        world.run_handler(player, |cx| cx.send(player, Run::with_length(0), &[]))
    };
    world.executor.send_allowance = Some(1);
    send_request(&mut world).unwrap();
    expect_code(send_request(&mut world), Error::OVERLOADED);
    (world.executor.send_allowance, world.executor.pressure) = (Some(9), Pressure::Elevated);
    expect_code(send_request(&mut world), Error::OVERLOADED);
    world.executor.send_allowance = None;
    run_action(&mut world, player, "").unwrap();
}

/// A type whose deserialization stands for one that hangs or overflows the stack.
#[derive(Serialize, Message)]
#[worldcut(tag = 3, reply = Fatal, crate = crate::api)]
struct Fatal;

impl<'de> Deserialize<'de> for Fatal {
    fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        assert!(IS_WRITING.get(), "deserialized");
        Ok(Self)
    }
}

thread_local!(static IS_WRITING: Cell<bool> = const { Cell::new(false) });

/// Lets a [`Fatal`] pass the check with which `write` decodes what it has encoded.
fn write_fatal<T>(write: impl FnOnce() -> T) -> T {
    IS_WRITING.set(true);
    let result = write();
    IS_WRITING.set(false);
    result
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 4, reply = Fatal, crate = crate::api)]
struct GetFatal;

#[test]
fn a_quarantine_covers_the_deserialization_of_actions_and_replies() {
    let mut world = TestWorld::new(|game| {
        game.add_action("fatal", |cx, Fatal| cx.reply(Fatal));
        game.add_action("call", |cx, GetFatal| cx.call(cx.get_id(), GetFatal, &[]));
        game.add_action("call_then", |cx, GetFatal| {
            write_fatal(|| cx.call_then(cx.get_id(), GetFatal, &[], Fatal))
        });
        game.add_default_handler(|cx, GetFatal| write_fatal(|| cx.reply(Fatal)));
        game.add_continuation(|cx, Fatal, _: Result<Fatal>| cx.reply(Fatal));
    });
    let object = world.create_object(ShardId(0), "player", |_| Ok(()));
    world.executor.quarantined.insert(HandlerId { object, tag: Fatal::TAG });
    for kind in ["fatal", "call"] {
        expect_code(world.run_action(object, json!({"kind": kind})), Error::QUARANTINED);
    }
    // Decoding the continuation or its reply would panic, and so finish the action.
    let action = world.submit_action(object, json!({"kind": "call_then"}));
    world.run_ticks(3);
    assert_eq!(world.get_action_state(action), ActionState::Pending);
}

#[test]
fn ids_of_missing_shards_and_ignored_errors_move_nothing() {
    let (mut world, player) = create_world(|cx, run| cx.reply(run.text));
    let (gold, missing_object) = (Asset::Amount(GOLD, 6), ObjectId(u64::MAX));
    let errors = world.run_handler(player, |cx| {
        Ok([
            cx.send(missing_object, Run::with_length(0), &[gold]),
            cx.credit_object(missing_object, Pocket::Main),
            cx.migrate_to(ShardId(u16::MAX)),
            cx.send(player, Run::with_length(0), &[gold, gold]),
            cx.send(player, Run::with_length(MAX_MESSAGE_BYTES), &[gold]),
            cx.move_assets(Pocket::Main, Pocket::Escrow(u64::MAX), &[gold]),
            cx.destroy_assets(Pocket::Main, &[gold, Asset::Item(ItemId(7))], 0),
            cx.mint_currency(GOLD, u64::MAX, 0),
        ])
    });
    assert!(errors.unwrap().iter().all(Result::is_err));
    assert!(!world.deliver_message());
    assert_eq!(world.get_balance(player, GOLD), 10);
    world.take_snapshot();
}

#[test]
fn an_object_is_not_destroyed_with_a_call_or_with_assets_that_it_gains_afterwards() {
    let (mut world, player) = create_world(|cx, run| {
        cx.destroy_assets(Pocket::Main, &[Asset::All], 0)?;
        cx.destroy_object()?;
        match run.text.as_str() {
            "call" => return cx.call(cx.get_id(), run, &[]),
            "mint" => cx.mint_currency(GOLD, 1, 0)?,
            _ => cx.migrate_to(ShardId(1))?,
        }
        cx.reply(run.text)
    });
    expect_code(run_action(&mut world, player, "call"), Error::FORBIDDEN);
    expect_code(run_action(&mut world, player, "mint"), Error::FORBIDDEN);
    assert_eq!(run_action(&mut world, player, "migrate"), Ok(json!("migrate")));
    assert_eq!(world.find_shard(player), None);
    world.take_snapshot();
}

#[test]
fn a_system_may_reply_and_call_and_its_continuation_may_destroy() {
    let mut world = TestWorld::new(|game| {
        game.add_default_handler(|cx, run: Run| {
            cx.move_assets(Pocket::Attached, Pocket::Main, &[Asset::All])?;
            cx.reply(run.text)
        });
        game.add_continuation(|cx, run: Run, _: Result<String>| {
            cx.destroy_object()?;
            cx.reply(run.text)
        });
    });
    let recipient = ObjectId::from_zone(ShardId(1));
    let object = world.create_object(ShardId(0), "monster", |cx| {
        cx.mint_currency(GOLD, 10, 0)?;
        _ = cx.reply(())?;
        _ = cx.call_then(recipient, Run::with_length(0), &[Asset::All], Run::with_length(0))?;
        cx.migrate_to(ShardId(2))
    });
    world.deliver_all_messages();
    assert_eq!((world.find_shard(object), world.get_balance(recipient, GOLD)), (None, 10));
    world.take_snapshot();
}

#[test]
fn messages_follow_an_object_that_has_migrated_more_than_four_billion_times() {
    let (mut world, player) = create_world(|cx, run| cx.reply(run.text));
    let meta = Meta { kind: "player", migration_count: u32::MAX.into() };
    let row = Value::encode(&meta, &mut Vec::new());
    world.shards[0].table.write_row(player, RowKey::META, Some(row));
    let migrate_and_credit = |cx: &mut Context| {
        cx.credit_object(player, Pocket::Main)?;
        cx.migrate_to(ShardId(1))
    };
    world.run_handler(player, migrate_and_credit).unwrap();
    world.deliver_all_messages();
    assert_eq!(world.get_balance(player, GOLD), 10);
}

#[test]
fn the_error_of_a_quarantined_subscription_rule_or_input_names_it() {
    let mut world = TestWorld::new(|game| {
        game.add_topic::<u32>("news", |_| true);
        game.add_input("steer", |_, _: Json| Ok(()));
    });
    let player = world.create_object(ShardId(0), "player", |_| Ok(()));
    let tags = world.game.handler_names.iter().filter(|(tag, _)| **tag >= 1 << 31);
    world.executor.quarantined = tags.map(|(&tag, _)| HandlerId { object: player, tag }).collect();
    let error = world.read_subscription(player, player, "news").unwrap_err();
    assert_eq!(error.code, Error::QUARANTINED);
    assert!(error.message.starts_with("the rule of subscription news on"), "{error}");
    world.send_input(player, serde_json::json!({"kind": "steer"}));
    let updates = Json::from(world.take_updates(player)).to_string();
    assert!(updates.contains("the steer input of"), "{updates}");
}
