//! Tests of resources.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::*;
use crate::api::{Error, MAX_RESOURCE_BYTES, Message, Stored};
use crate::compatibility::CompatibilityReport;

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 1, crate = crate::api)]
struct Drops {
    rate: u32,
    #[serde(default)]
    padding: String,
}

fn register(game: &mut Game) {
    game.add_resource("drops", Drops { rate: 1, padding: String::new() });
}

/// Returns the rates that the zones can read.
fn read_rates(world: &mut TestWorld) -> BTreeSet<u32> {
    let results =
        (0..16).map(|shard| world.run_system(ShardId(shard), |zone| zone.get_resource::<Drops>()));
    let results =
        results.filter(|it| !it.as_ref().is_err_and(|error| error.code == Error::OVERLOADED));
    results.map(|result| result.unwrap().rate).collect()
}

#[test]
fn a_resource_is_replaced_checked_by_patches_and_reset() {
    let mut world = TestWorld::new(register);
    let padding = "a".repeat(MAX_RESOURCE_BYTES - 9);
    world.replace_resource("drops", Some(json!({"rate": 2, "padding": padding}))).unwrap();
    assert_eq!(read_rates(&mut world), [2].into());
    let check_patch = |world: &TestWorld| {
        let rows = world.shards[5].table.list_rows().map(|(id, key, row)| (id, key, &row[..]));
        CompatibilityReport::check_shard(&Game::new(Json::Null), rows, &Default::default())
            .unwrap()
            .describe_failure()
    };
    assert!(check_patch(&world).unwrap().contains("as Resource"));
    world.replace_resource("drops", None).unwrap();
    assert_eq!((read_rates(&mut world), check_patch(&world)), ([1].into(), None));
}

#[test]
fn a_resource_whose_json_exceeds_a_reply_is_read_in_pages() {
    // JSON has six bytes for each of these control characters.
    let expected = json!({"rate": 2, "padding": "\u{1}\u{1}\u{1}\u{1}\u{1}\u{1}é".repeat(32_000)});
    let (mut world, operator) = (TestWorld::new(register), ObjectId::from_zone(ShardId(7)));
    world.replace_resource("drops", Some(expected.clone())).unwrap();
    world.connect_client(operator, Principal::Operator);
    let mut actual = String::new();
    loop {
        let action = json!({"kind": "read_resource_page", "name": "drops", "offset": actual.len()});
        let page = world.run_action(operator, action).unwrap();
        world.take_snapshot();
        actual += page["json"].as_str().unwrap();
        if page["is_last"] == true {
            break;
        }
    }
    assert!(actual.len() > crate::api::MAX_MESSAGE_BYTES);
    assert!(actual.parse::<Json>().unwrap() == expected);
}

#[test]
fn an_invalid_replacement_fails_with_its_cause_and_changes_nothing() {
    let mut world = TestWorld::new(register);
    for (name, value, expected) in [
        ("loot", json!({"rate": 2}), r#"it has ["drops"]"#),
        ("drops", json!({"rate": "high"}), "rate: invalid type"),
        ("drops", json!({"rate": 2, "pading": "a"}), "unknown field pading"),
        ("drops", json!({"rate": 2, "padding": "a".repeat(MAX_RESOURCE_BYTES)}), "above 262144"),
    ] {
        let error = world.replace_resource(name, Some(value)).unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }
    let player = world.create_object(ShardId(0), "player", |_| Ok(()));
    let action = json!({"kind": "replace_resource", "name": "drops", "value": {"rate": 2}});
    assert_eq!(world.run_action(player, action).unwrap_err().code, Error::FORBIDDEN);
    assert_eq!(read_rates(&mut world), [1].into());
}

#[test]
fn all_handlers_of_an_epoch_see_one_value_however_slow_the_messages_are() {
    for seed in 0..60 {
        let mut world = TestWorld::with_options(register, Json::Null, WorldMap::new(16, 1), seed);
        let operator = ObjectId::from_zone(ShardId(7));
        world.connect_client(operator, Principal::Operator);
        let action = json!({"kind": "replace_resource", "name": "drops", "value": {"rate": 2}});
        let action = world.submit_action(operator, action);
        world.take_snapshot();
        let mut rates = BTreeMap::<_, BTreeSet<_>>::new();
        while !matches!(world.get_action_state(action), ActionState::Durable(_)) {
            match world.executor.process.random.random_range(0..12 + seed) {
                0..8 => world.take_snapshot(),
                8 => world.roll_back(),
                9 => world.run_tick(),
                _ => _ = world.deliver_message(),
            }
            let seen = read_rates(&mut world);
            rates.entry(world.executor.epoch).or_default().extend(seen);
        }
        assert!(rates.values().all(|seen| seen.len() <= 1), "seed {seed}: {rates:?}");
        assert!(rates.values().flatten().is_sorted(), "seed {seed}: {rates:?}");
        assert_eq!(read_rates(&mut world), [2].into());
    }
}

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 2, crate = crate::api)]
struct Day(u32);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3, crate = crate::api)]
enum Reset {
    Drops(u32),
    Day(u32),
}

#[test]
fn the_replacements_of_timers_wait_for_the_one_under_way() {
    for seed in 0..10 {
        let mut world = TestWorld::with_options(register, Json::Null, WorldMap::new(16, 1), seed);
        world.game.add_resource("day", Day(0));
        world.game.add_handler("calendar", |cx, reset| match reset {
            Reset::Drops(rate) => cx.replace_resource(&Drops { rate, padding: String::new() }),
            Reset::Day(day) => cx.replace_resource(&Day(day)),
        });
        let calendar = world.create_object(ShardId(3), "calendar", |cx| {
            cx.start_timer(1, Reset::Drops(2));
            (1..=5).for_each(|day| _ = cx.start_timer(day.into(), Reset::Day(day)));
            Ok(())
        });
        for _ in 0..100 {
            world.run_ticks(1);
            world.take_snapshot();
        }
        assert_eq!(read_rates(&mut world), [2].into(), "seed {seed}");
        let day = world.run_handler(calendar, |cx| cx.get_resource::<Day>()).unwrap();
        assert_eq!(day.0, 5, "seed {seed}");
        // That fails while a call has no reply.
        world.run_handler(calendar, |cx| cx.destroy_object()).unwrap();
    }
}
