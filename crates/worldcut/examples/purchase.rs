//! The studio's back end: a real-money purchase that is credited exactly once.
//!
//! The payment service repeats `grant_order` until its result is durable, across rollbacks and its
//! own restarts. The receipt commits together with the gems, so a repeat grants nothing. The
//! outbox then tells any other service, such as accounting, about grants that are final.

use serde::{Deserialize, Serialize};
use worldcut::{Component, Context, Currency, Game, Message, ObjectId, Outcome};

const GEMS: Currency = Currency(1);
/// The ledger keeps a total for each reason, which accounting can compare with its revenue.
const PURCHASE_REASON: u16 = 1;

/// On the player: the order with this number has been granted.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 1, key = u64)]
struct Receipt;

/// The reply tells whether this was the first grant of the order.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, reply = bool)]
struct GrantOrder {
    order: u64,
    player: ObjectId,
    gems: u64,
}

fn register(game: &mut Game) {
    game.add_component::<Receipt>();
    game.set_genesis(|zone| {
        zone.create_object("player", |_| Ok(())).expect("a new player is within every limit");
    });
    game.add_service_action("grant_order", |cx, grant: GrantOrder| {
        cx.call(grant.player, grant, &[])
    });
    game.add_handler("player", grant_order);
}

fn grant_order(cx: &mut Context, grant: GrantOrder) -> Outcome<GrantOrder> {
    let is_new = cx.find::<Receipt>(grant.order)?.is_none();
    if is_new {
        cx.set(grant.order, Receipt);
        cx.mint_currency(GEMS, grant.gems, PURCHASE_REASON)?;
        cx.publish_event(&grant)?;
    }
    cx.reply(is_new)
}

fn main() -> std::process::ExitCode {
    worldcut::run_cli(register)
}

#[test]
fn an_order_is_credited_and_published_once_however_often_it_is_sent() {
    use serde_json::json;
    use worldcut::ShardId;
    use worldcut::testing::{ActionState, Principal, TestWorld};

    let mut world = TestWorld::new(register);
    let (service, player) =
        (ObjectId::from_zone(ShardId(0)), ObjectId::from_genesis(ShardId(3), 0));
    world.connect_client(service, Principal::Service(1));
    let grant = json!({"kind": "grant_order", "order": 77, "player": player, "gems": 500});
    let read_events = json!({"kind": "read_events", "shard": 3});
    assert_eq!(world.run_action(player, &grant).unwrap_err().code, "forbidden");

    let first_attempt = world.submit_action(service, &grant);
    world.deliver_all_messages();
    assert_eq!(world.run_action(service, &read_events).unwrap()["events"], json!([]));
    world.roll_back();
    assert_eq!(world.get_action_state(first_attempt), ActionState::Lost);

    assert_eq!(world.run_action(service, &grant), Ok(json!(true)));
    assert_eq!(world.run_action(service, &grant), Ok(json!(false)));
    world.take_snapshot();
    assert_eq!(world.get_balance(player, GEMS), 500);
    let events = world.run_action(service, &read_events).unwrap()["events"].take();
    assert_eq!((events.as_array().unwrap().len(), &events[0]["value"]["order"]), (1, &json!(77)));
}
