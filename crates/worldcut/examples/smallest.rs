//! The smallest game: each zone has one player, and players can pay each other.

use serde::{Deserialize, Serialize};
use worldcut::{Asset, Currency, Game, Message, ObjectId, Pocket};

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1)]
struct Pay {
    to: ObjectId,
    amount: u64,
}

fn register(game: &mut Game) {
    game.set_genesis(|zone| {
        zone.create_object("player", |cx| cx.mint_currency(Currency::GOLD, 100, 0)).unwrap();
    });
    // Runs on the payer. The gold leaves with the request, and returns if that fails.
    game.add_action("pay", |cx, pay: Pay| {
        let gold = Asset::Amount(Currency::GOLD, pay.amount);
        cx.call(pay.to, pay, &[gold])
    });
    // Runs on the payee, on whichever server it is.
    game.add_handler("player", |cx, _: Pay| {
        cx.move_assets(Pocket::Attached, Pocket::Main, &[Asset::All])?;
        cx.reply(())
    });
}

fn main() -> std::process::ExitCode {
    worldcut::run_cli(register)
}

#[test]
fn a_payment_that_a_snapshot_caught_in_flight_arrives_once() {
    let mut world = worldcut::testing::TestWorld::new(register);
    let [payer, payee] = [0, 1].map(|shard| ObjectId::from_genesis(worldcut::ShardId(shard), 0));
    world.submit_action(payer, serde_json::json!({"kind": "pay", "to": payee, "amount": 30}));
    world.take_snapshot();
    world.deliver_all_messages();
    world.roll_back();
    world.deliver_all_messages();
    assert_eq!([payer, payee].map(|id| world.get_balance(id, Currency::GOLD)), [70, 130]);
}
