//! The watchdog sees the game's serializers wherever the engine calls them on the tick thread.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::json;
use worldcut_protocol::quarantine::HandlerTracker;

use super::*;
use crate::api::{Error, Stored};

/// The object of zone 0.
const COORDINATOR: ObjectId = ObjectId(0);

thread_local! {
    static TRACKER: RefCell<Arc<HandlerTracker>> = RefCell::default();
    /// What the watchdog would have read whenever a [`Sword`] was decoded.
    static SAMPLES: RefCell<BTreeSet<Option<HandlerId>>> = RefCell::default();
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 1, crate = crate::api)]
struct Sword(#[serde(deserialize_with = "deserialize_level")] u8);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, crate = crate::api)]
struct Reforge;

fn deserialize_level<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u8, D::Error> {
    let handler = TRACKER.with_borrow(|it| it.get_running_handler()).map(|(_, handler)| handler);
    SAMPLES.with_borrow_mut(|samples| samples.insert(handler));
    u8::deserialize(deserializer)
}

fn create_world() -> (TestWorld, ObjectId) {
    let mut world = TestWorld::new(|game| {
        game.add_component::<Sword>();
        game.add_resource("sword", Sword(1));
        game.add_default_handler(|cx, Reforge| cx.replace_resource(&Sword(3)));
    });
    let player =
        world.create_object(ShardId(1), "player", |cx| cx.mint_item(Sword(2), 0).map(drop));
    world.take_snapshot();
    TRACKER.set(world.executor.process.tracker.clone());
    SAMPLES.take();
    (world, player)
}

#[test]
fn the_items_subscription_is_tracked_and_quarantined() {
    let (mut world, player) = create_world();
    world.read_subscription(player, player, "items").unwrap();
    let tag = HandlerId::compute_tick_tag("subscription:items");
    let handler = HandlerId { object: player, tag };
    assert_eq!(SAMPLES.take(), [Some(handler)].into());
    world.executor.quarantined.insert(handler);
    let error = world.read_subscription(player, player, "items").unwrap_err();
    assert_eq!((&*error.code, SAMPLES.take()), (Error::QUARANTINED, [].into()));
    world.read_subscription(player, player, "balances").unwrap();
}

#[test]
fn the_check_of_a_resource_is_tracked_and_quarantined() {
    let (mut world, _) = create_world();
    world.replace_resource("sword", Some(json!(2))).unwrap();
    let (samples, handler) = (SAMPLES.take(), HandlerId { object: COORDINATOR, tag: Sword::TAG });
    assert!(samples.contains(&Some(handler)) && !samples.contains(&None), "{samples:?}");
    world.executor.quarantined.insert(handler);
    let error = world.replace_resource("sword", Some(json!(3))).unwrap_err();
    assert_eq!(error.code, Error::QUARANTINED);
    world.replace_resource("sword", None).unwrap();
}

#[test]
fn a_timer_replaces_a_quarantined_resource_after_the_release() {
    let (mut world, player) = create_world();
    world.executor.quarantined.insert(HandlerId { object: COORDINATOR, tag: Sword::TAG });
    world.run_handler(player, |cx| Ok(cx.start_timer(1, Reforge))).unwrap();
    for expected in [1, 3] {
        for _ in 0..50 {
            world.run_ticks(1);
            world.take_snapshot();
        }
        assert_eq!(world.run_handler(player, |cx| cx.get_resource::<Sword>()).unwrap().0, expected);
        world.executor.quarantined.clear();
    }
}

#[test]
fn the_checks_of_planned_repairs_are_tracked() {
    let (mut world, player) = create_world();
    world.connect_client(COORDINATOR, Principal::Operator);
    let recreation = json!({"item": ItemId(player.0 + 1_000), "tag": 1, "row": [0, 7],
        "scanned_snapshot": world.executor.complete,
        "scanned_generation": world.executor.generation});
    let replacement = json!({"set_component": {"tag": 1, "rows": [[0, [0, 7]]]}});
    for (id, change) in [(1, json!({"recreate": recreation})), (2, json!({"repair": replacement}))]
    {
        let repairs = [json!({"id": id, "object": player, "description": "", "change": change})];
        let action =
            json!({"kind": "apply_repairs", "operator": "o", "ticket": "t", "repairs": repairs});
        world.run_action(COORDINATOR, action).unwrap();
        let tags = BTreeSet::from_iter(SAMPLES.take().into_iter().map(|it| Some(it?.tag)));
        assert_eq!(tags, [Some(Sword::TAG)].into(), "{change}");
    }
}
