//! Tests of the subscription to the outboxes.

use serde::Serialize;
use serde_json::json;

use super::*;
use crate::api::Error;

#[derive(Serialize)]
struct Sale(u32);

fn connect_service(world: &mut TestWorld, shard: u16) -> ObjectId {
    let actor = ObjectId::from_zone(ShardId(shard));
    world.connect_client(actor, Principal::Service(1));
    actor
}

fn publish_sales(world: &mut TestWorld, shard: u16, mut numbers: std::ops::Range<u32>) {
    let publish =
        |cx: &mut Context| numbers.try_for_each(|it| cx.publish_event(Sale(it)).map(drop));
    world.run_handler(ObjectId::from_zone(ShardId(shard)), publish).unwrap();
}

/// Runs `tick_count` ticks, and returns the pushes that `service` receives.
fn take_pushes(world: &mut TestWorld, service: ObjectId, tick_count: u64) -> Vec<Json> {
    world.run_ticks(tick_count);
    let mut updates = world.take_updates(service);
    assert!(updates.iter().all(|update| update["event"]["name"] == "OutboxEvents"));
    updates.iter_mut().map(|update| update["event"]["value"].take()).collect()
}

#[test]
fn saved_events_of_every_zone_are_pushed_in_order_until_they_are_acknowledged() {
    let mut world = TestWorld::new(|_| {});
    let service = connect_service(&mut world, 3);
    world.run_action(service, json!({"kind": "subscribe_events"})).unwrap();
    world.take_snapshot();
    publish_sales(&mut world, 9, 500..501);
    assert!(take_pushes(&mut world, service, 30).is_empty());
    world.roll_back();
    [3, 9].into_iter().for_each(|shard| publish_sales(&mut world, shard, 0..100));
    world.take_snapshot();
    assert_eq!([10, 20].map(|ticks| take_pushes(&mut world, service, ticks).len()), [2, 2]);
    let mut received = BTreeMap::<u64, Vec<Json>>::new();
    for _ in 0..60 {
        for push in take_pushes(&mut world, service, 1) {
            let (shard, events) =
                (push["shard"].as_u64().unwrap(), push["events"].as_array().unwrap());
            received.entry(shard).or_default().extend(events.iter().map(|it| it["value"].clone()));
            let last_id = &events.last().unwrap()["id"];
            let action =
                json!({"kind": "acknowledge_events", "shard": shard, "acknowledged": last_id});
            world.run_action(service, action).unwrap();
        }
    }
    assert_eq!(
        received,
        BTreeMap::from([3, 9].map(|shard| (shard, (0..100).map(Json::from).collect())))
    );
    assert!(take_pushes(&mut world, service, 200).is_empty());
}

#[test]
fn the_last_subscription_applies_in_every_zone_and_needs_a_service_token() {
    let mut world = TestWorld::new(|_| {});
    let services = [1, 2].map(|shard| connect_service(&mut world, shard));
    services
        .iter()
        .for_each(|it| _ = world.submit_action(*it, json!({"kind": "subscribe_events"})));
    (0..16).for_each(|shard| publish_sales(&mut world, shard, 0..1));
    world.deliver_all_messages();
    world.take_snapshot();
    let counts = services.map(|service| take_pushes(&mut world, service, 2).len());
    assert!(counts == [16, 0] || counts == [0, 16], "{counts:?}");
    world.run_action(services[0], json!({"kind": "unsubscribe_events"})).unwrap();
    assert!(services.iter().all(|service| take_pushes(&mut world, *service, 100).is_empty()));
    let player = world.create_object(ShardId(0), "player", |_| Ok(()));
    assert_eq!(
        world.run_action(player, json!({"kind": "subscribe_events"})).unwrap_err().code,
        Error::FORBIDDEN
    );
}
