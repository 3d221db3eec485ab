//! What a client is told when a step fails after its callee has committed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};
use serde_json::json;
use worldcut_protocol::protocol::traffic::Pressure;
use worldcut_protocol::quarantine::HandlerId;

use super::*;
use crate::api::{Asset, Error, Message, Outcome, Stored};

const GOLD: Currency = Currency::GOLD;

#[derive(Default, Serialize, Deserialize, Stored)]
#[worldcut(tag = 1, crate = crate::api)]
struct Answer {
    text: String,
    grid: BTreeMap<(u8, u8), u8>,
    #[serde(serialize_with = "serialize_panicking")]
    is_panicking: bool,
}

fn serialize_panicking<S: Serializer>(value: &bool, serializer: S) -> Result<S::Ok, S::Error> {
    assert!(!(*value && serializer.is_human_readable()));
    serializer.serialize_bool(*value)
}

/// The shop keeps `price`, and `answer` selects its reply. `then` selects the buyer's next step.
#[derive(Clone, Serialize, Deserialize, Message)]
#[worldcut(tag = 2, reply = Answer, crate = crate::api)]
struct Buy {
    shop: ObjectId,
    price: u64,
    answer: String,
    then: String,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3, reply = Answer, crate = crate::api)]
struct Conclude(Buy);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 4, reply = Answer, crate = crate::api)]
struct Unhandled;

fn start_purchase(context: &mut Context, buy: Buy) -> Outcome<Buy> {
    let price = Vec::from_iter((buy.price > 0).then_some(Asset::Amount(GOLD, buy.price)));
    match buy.then.as_str() {
        "" => context.call(buy.shop, buy, &price),
        _ => context.call_then(buy.shop, buy.clone(), &price, Conclude(buy)),
    }
}

fn sell(context: &mut Context, buy: Buy) -> Outcome<Buy> {
    if buy.price > 0 {
        context.move_assets(Pocket::Attached, Pocket::Main, &[Asset::All])?;
    }
    let mut answer = Answer::default();
    match buy.answer.as_str() {
        "tuple keys" => answer.grid = BTreeMap::from([((1, 2), 3)]),
        "panic" => answer.is_panicking = true,
        "large" => answer.text = "\0".repeat(1_000_000),
        "medium" => answer.text = "x".repeat(1_000_000),
        "error" => return Err(Error::new("sold_out", "x".repeat(1_000))),
        "large items" => {
            for _ in 0..2 {
                let item = context.mint_item("x".repeat(600_000), 0)?;
                context.move_assets(Pocket::Main, Pocket::Attached, &[Asset::Item(item)])?;
            }
        }
        _ => {}
    }
    context.reply(answer)
}

fn conclude(context: &mut Context, Conclude(buy): Conclude, reply: Result<Answer>) -> Outcome<Buy> {
    match buy.then.as_str() {
        "panic" => panic!("the continuation panics"),
        "call" => context.call(buy.shop, Unhandled, &[]),
        "refuse" => Err(Error::new("unwanted", "the game's own error")),
        _ => context.reply(reply?),
    }
}

struct Market {
    world: TestWorld,
    buyer: ObjectId,
    shop: ObjectId,
}

impl Market {
    fn new() -> Self {
        let mut world = TestWorld::new(|game| {
            game.add_action("buy", start_purchase);
            game.add_handler("shop", sell);
            game.add_continuation(conclude);
            game.add_type::<Unhandled>();
        });
        let buyer = world.create_object(ShardId(0), "buyer", |cx| cx.mint_currency(GOLD, 99, 0));
        let shop = world.create_object(ShardId(1), "shop", |_| Ok(()));
        Self { world, buyer, shop }
    }

    fn submit_purchase(&mut self, price: u64, answer: &str, then: &str) -> ActionId {
        let shop = self.shop;
        let action =
            json!({"kind": "buy", "shop": shop, "price": price, "answer": answer, "then": then});
        self.world.submit_action(self.buyer, action)
    }

    /// Returns the code of the action's error, or else whether its value is `null`.
    fn describe_result(&mut self, id: ActionId) -> String {
        self.world.deliver_all_messages();
        match self.world.get_action_state(id) {
            ActionState::Provisional(Ok(Json::Null)) => "no value".into(),
            ActionState::Provisional(Ok(_)) => "value".into(),
            ActionState::Provisional(Err(error)) => error.code.into(),
            state => panic!("the action is {state:?}"),
        }
    }

    /// Returns the description of the result, and the shop's gain.
    fn buy(&mut self, price: u64, answer: &str, then: &str) -> (String, u64) {
        let gold = self.world.get_balance(self.shop, GOLD);
        let id = self.submit_purchase(price, answer, then);
        (self.describe_result(id), self.world.get_balance(self.shop, GOLD) - gold)
    }
}

#[test]
fn a_purchase_succeeds_without_a_value_that_has_no_json() {
    let mut market = Market::new();
    for then in ["", "reply"] {
        assert_eq!(market.buy(1, "", then), ("value".into(), 1));
        for answer in ["tuple keys", "panic", "large"] {
            assert_eq!(market.buy(1, answer, then), ("no value".into(), 1), "{answer}, {then}");
        }
    }
    market.world.executor.quarantined.insert(HandlerId { object: market.buyer, tag: Answer::TAG });
    assert_eq!(market.buy(1, "", ""), ("no value".into(), 1));
}

#[test]
fn the_result_budget_changes_neither_a_success_nor_an_error_code() {
    let mut market = Market::new();
    let ids = Vec::from_iter((0..60).map(|_| market.submit_purchase(1, "medium", "")));
    let descriptions = Vec::from_iter(ids.into_iter().map(|id| market.describe_result(id)));
    assert!(descriptions.iter().all(|it| it.ends_with("value")), "{descriptions:?}");
    assert!(descriptions.contains(&"no value".into()));

    let mut market = Market::new();
    let ids = Vec::from_iter((0..500).map(|_| market.submit_purchase(0, "error", "")));
    (0..500).for_each(|_| _ = market.submit_purchase(0, "", ""));
    // The requests wait while results fill the budget.
    let requests = std::mem::take(&mut market.world.in_flight);
    (0..60).for_each(|_| _ = market.submit_purchase(1, "medium", ""));
    market.world.deliver_all_messages();
    market.world.in_flight = requests;
    assert!(ids.into_iter().all(|id| market.describe_result(id) == "sold_out"));
}

#[test]
fn a_failure_of_the_engine_after_a_commit_is_incomplete() {
    let mut market = Market::new();
    assert_eq!(market.buy(1, "", "panic"), (Error::INCOMPLETE.into(), 1));
    assert_eq!(market.buy(1, "", "call"), (Error::INCOMPLETE.into(), 1));
    assert_eq!(market.buy(1, "", "refuse"), ("unwanted".into(), 1));
}

#[test]
fn a_continuation_that_is_quarantined_on_its_object_finishes_after_the_release() {
    let mut market = Market::new();
    let continuation = HandlerId { object: market.buyer, tag: Conclude::TAG };
    market.world.executor.quarantined.insert(continuation);
    let id = market.submit_purchase(1, "", "reply");
    market.world.run_ticks(3);
    assert_eq!(market.world.get_action_state(id), ActionState::Pending);
    market.world.executor.quarantined.clear();
    market.world.run_tick();
    assert_eq!(market.describe_result(id), "value");
    assert_eq!(market.world.get_balance(market.shop, GOLD), 1);
}

/// A dealer keeps the attached gold, and passes the purchase on without a price.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 9, reply = Answer, crate = crate::api)]
struct Resell(Buy);

#[test]
fn a_callee_whose_own_later_step_fails_is_incomplete() {
    let Market { mut world, buyer, shop } = Market::new();
    world.game.add_action("resell", |cx, Unhandled| {
        let (shop, dealer) = (cx.get_id(), ObjectId::from_zone(ShardId(1)));
        let buy = Buy { shop, price: 0, answer: String::new(), then: "panic".into() };
        cx.call(dealer, Resell(buy), &[Asset::Amount(GOLD, 1)])
    });
    world.game.add_default_handler(move |cx, Resell(buy)| {
        cx.move_assets(Pocket::Attached, Pocket::Main, &[Asset::All])?;
        start_purchase(cx, Buy { shop, ..buy })
    });
    let result = world.run_action(buyer, json!({"kind": "resell"}));
    assert_eq!(result.unwrap_err().code, Error::INCOMPLETE);
    assert_eq!(world.get_balance(buyer, GOLD), 98);
}

#[test]
fn a_failure_after_a_callee_that_changed_nothing_keeps_its_code() {
    let mut market = Market::new();
    assert_eq!(market.buy(0, "", "panic"), (Error::INTERNAL.into(), 0));
    assert_eq!(market.buy(0, "", "call"), (Error::UNSUPPORTED.into(), 0));
    assert_eq!(market.buy(0, "large", ""), (Error::LIMIT_EXCEEDED.into(), 0));
    assert_eq!(market.buy(1, "error", "panic"), (Error::INTERNAL.into(), 0));
}

#[test]
fn the_items_of_a_reply_count_toward_its_size() {
    let mut market = Market::new();
    assert_eq!(market.buy(1, "large items", ""), (Error::LIMIT_EXCEEDED.into(), 0));
    assert_eq!(market.world.list_items(market.buyer), []);
}

/// Goes to a broker, which keeps none of the gold and asks the zone for something unhandled.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 5, reply = Answer, crate = crate::api)]
struct Order {
    broker: ObjectId,
    has_continuation: bool,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 6, reply = Answer, crate = crate::api)]
struct CloseBroker;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 7, reply = u64, crate = crate::api)]
struct CountRefund {
    broker: ObjectId,
    has_continuation: bool,
}

#[test]
fn assets_that_a_callee_leaves_attached_return_before_the_continuation() {
    for seed in 0..20 {
        let register = |game: &mut Game| {
            game.add_action("order", |cx, count @ CountRefund { broker, has_continuation }| {
                let order = Order { broker, has_continuation };
                cx.call_then(broker, order, &[Asset::Amount(GOLD, 10)], count)
            });
            game.add_continuation(|cx, _: CountRefund, _: Result<Answer>| {
                cx.reply(cx.get_balance(Pocket::Main, GOLD))
            });
            game.add_type::<Unhandled>();
            game.add_handler("broker", |cx, order: Order| match order.has_continuation {
                true => cx.call_then(ObjectId(0), Unhandled, &[], CloseBroker),
                false => cx.call(ObjectId(0), Unhandled, &[]),
            });
            game.add_continuation(|cx, CloseBroker, _: Result<Answer>| {
                assert_eq!(cx.get_balance(Pocket::Attached, GOLD), 0);
                cx.destroy_object()?;
                cx.reply(Answer::default())
            });
        };
        let mut world = TestWorld::with_options(register, Json::Null, WorldMap::new(4, 1), seed);
        let buyer = world.create_object(ShardId(0), "buyer", |cx| cx.mint_currency(GOLD, 10, 0));
        let broker = world.create_object(ShardId(1), "broker", |_| Ok(()));
        for has_continuation in [false, true] {
            let action =
                json!({"kind": "order", "broker": broker, "has_continuation": has_continuation});
            assert_eq!(world.run_action(buyer, action), Ok(json!(10)), "seed {seed}");
        }
        assert_eq!(world.find_shard(broker), None);
        world.take_snapshot();
    }
}

/// A map whose only key is the marker of raw values in `serde_json`.
#[derive(Default, Serialize, Deserialize, Message)]
#[worldcut(tag = 8, reply = Pets, crate = crate::api)]
struct Pets {
    #[serde(default)]
    names: BTreeMap<String, u8>,
}

#[test]
fn json_that_a_gateway_could_not_read_is_refused_before_it_commits() {
    let build_pets = || Pets { names: [("$serde_json::private::RawValue".into(), 1)].into() };
    let mut world =
        TestWorld::new(|game| game.add_action("list", move |cx, _: Pets| cx.reply(build_pets())));
    let player = world.create_object(ShardId(0), "player", |_| Ok(()));
    let published = world.run_handler(player, |cx| cx.publish_event(build_pets()));
    assert_eq!(published.unwrap_err().code, Error::INTERNAL);
    let result = world.run_action(player, json!({"kind": "list"}));
    assert_eq!(result.unwrap_err().code, Error::INTERNAL);
}

#[test]
fn under_pressure_a_large_reply_fails_only_before_a_commit() {
    let mut market = Market::new();
    let mut buy_under_pressure = |answer, deliveries_before| {
        let gold = market.world.get_balance(market.shop, GOLD);
        let id = market.submit_purchase(1, answer, "");
        (0..deliveries_before).for_each(|_| assert!(market.world.deliver_message()));
        market.world.executor.pressure = Pressure::Full;
        let description = market.describe_result(id);
        market.world.executor.pressure = Pressure::Normal;
        (description, market.world.get_balance(market.shop, GOLD) - gold)
    };
    assert_eq!(buy_under_pressure("", 0), ("value".into(), 1));
    assert_eq!(buy_under_pressure("medium", 0), (Error::OVERLOADED.into(), 0));
    assert_eq!(buy_under_pressure("medium", 1), ("value".into(), 1));
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 9, reply = Answer, crate = crate::api)]
struct Delegate {
    broker: ObjectId,
    buy: Buy,
}

#[test]
fn under_pressure_a_broker_forwards_a_large_reply_only_if_its_callee_has_committed() {
    for (price, expected) in [(0, Error::OVERLOADED), (1, "value")] {
        let mut world = TestWorld::new(|game| {
            game.add_action("delegate", |cx, Delegate { broker, buy }| cx.call(broker, buy, &[]));
            game.add_handler("broker", start_purchase);
            game.add_handler("shop", sell);
            game.add_continuation(conclude);
        });
        let buyer = world.create_object(ShardId(0), "buyer", |_| Ok(()));
        let broker = world.create_object(ShardId(1), "broker", |cx| cx.mint_currency(GOLD, 1, 0));
        let shop = world.create_object(ShardId(2), "shop", |_| Ok(()));
        let buy = Buy { shop, price, answer: "medium".into(), then: "reply".into() };
        let id =
            world.submit_action(buyer, json!({"kind": "delegate", "broker": broker, "buy": buy}));
        // The requests reach the broker and the shop, whose reply is then in flight.
        (0..2).for_each(|_| assert!(world.deliver_message()));
        world.executor.pressure = Pressure::Full;
        let mut market = Market { world, buyer, shop };
        assert_eq!(market.describe_result(id), expected);
        assert_eq!(market.world.get_balance(shop, GOLD), price);
        let executor = &market.world.executor;
        assert_eq!(executor.reply_backlog_end > executor.tick, price > 0, "the report of pressure");
    }
}

/// Returns the result of a purchase through a broker that changes nothing, under `pressure`, and
/// whether the server then refuses new work.
fn buy_through_broker(fee: u64, price: u64, pressure: Pressure) -> (String, bool) {
    let mut world = TestWorld::new(|game| {
        game.add_action("delegate", move |cx, Delegate { broker, buy }| {
            if fee > 0 {
                cx.mint_currency(GOLD, fee, 0)?;
            }
            cx.call(broker, buy, &[])
        });
        game.add_handler("broker", start_purchase);
        game.add_handler("shop", sell);
    });
    let buyer = world.create_object(ShardId(0), "buyer", |_| Ok(()));
    let broker = world.create_object(ShardId(1), "broker", |cx| cx.mint_currency(GOLD, 1, 0));
    let shop = world.create_object(ShardId(2), "shop", |_| Ok(()));
    let buy = Buy { shop, price, answer: "medium".into(), then: String::new() };
    let id = world.submit_action(buyer, json!({"kind": "delegate", "broker": broker, "buy": buy}));
    (0..1 + price).for_each(|_| assert!(world.deliver_message()));
    world.executor.pressure = pressure;
    let mut market = Market { world, buyer, shop };
    let description = market.describe_result(id);
    (description, market.world.executor.reply_backlog_end > market.world.executor.tick)
}

#[test]
fn a_large_reply_behind_a_broker_is_work_under_way_once_the_action_has_committed() {
    assert_eq!(buy_through_broker(0, 0, Pressure::High).0, Error::OVERLOADED);
    assert_eq!(buy_through_broker(1, 0, Pressure::High).0, "value");
}

#[test]
fn the_pressure_that_large_replies_report_does_not_sustain_itself() {
    assert_eq!(buy_through_broker(0, 1, Pressure::High), ("value".into(), false));
    assert_eq!(buy_through_broker(0, 1, Pressure::Full), ("value".into(), true));
}

#[test]
fn an_engine_error_is_incomplete_after_a_broker_has_kept_a_fee_and_passed_on_an_error() {
    for (fee, expected) in [(0, Error::UNSUPPORTED), (1, Error::INCOMPLETE)] {
        let mut world = TestWorld::new(|game| {
            game.add_action("delegate", |cx, Delegate { broker, buy }| {
                let continuation = Conclude(Buy { then: "call".into(), ..buy.clone() });
                cx.call_then(broker, buy, &[], continuation)
            });
            game.add_handler("broker", move |cx, buy: Buy| {
                if fee > 0 {
                    cx.mint_currency(GOLD, fee, 0)?;
                }
                cx.call(buy.shop, buy, &[])
            });
            game.add_handler("shop", sell);
            game.add_continuation(conclude);
            game.add_type::<Unhandled>();
        });
        let [buyer, broker, shop] = ["buyer", "broker", "shop"]
            .map(|kind| world.create_object(ShardId(0), kind, |_| Ok(())));
        let buy = Buy { shop, price: 0, answer: "error".into(), then: String::new() };
        let id =
            world.submit_action(buyer, json!({"kind": "delegate", "broker": broker, "buy": buy}));
        assert_eq!(Market { world, buyer, shop }.describe_result(id), expected);
    }
}

#[test]
fn an_object_above_its_size_limit_still_forwards_a_call() {
    let mut market = Market::new();
    let buyer = market.buyer;
    for _ in 0..18 {
        let result = market.world.run_handler(market.shop, |context| {
            let item = context.mint_item("x".repeat(1_000_000), 0)?;
            context.credit_assets(buyer, Pocket::Main, &[Asset::Item(item)])
        });
        result.unwrap();
    }
    market.world.deliver_all_messages();
    assert_eq!(market.buy(0, "", ""), ("value".into(), 0));
    assert_eq!(market.buy(0, "", "reply"), (Error::LIMIT_EXCEEDED.into(), 0));
}
