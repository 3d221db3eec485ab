//! Escrow, timers and credits: an auction house that refunds each outbid player, and settles a lot
//! when it expires.

use serde::{Deserialize, Serialize};
use worldcut::Pocket::Attached;
use worldcut::{
    Asset, Component, Context, Currency, Game, GameError, ItemId, Message, ObjectId, Outcome,
    Pocket, ShardId, UniqueId,
};

const GOLD: Currency = Currency::GOLD;
const DURATION_TICKS: u64 = 60 * 20;

#[derive(Debug, thiserror::Error, GameError)]
enum AuctionError {
    #[error("a bid must be above {0}")]
    BidTooLow(u64),
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 1, key = UniqueId)]
struct Lot {
    seller: ObjectId,
    bidder: Option<ObjectId>,
    price: u64,
    item_pocket: Pocket,
    bid_pocket: Pocket,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, reply = UniqueId)]
struct List {
    house: ObjectId,
    item: ItemId,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3)]
struct Bid {
    house: ObjectId,
    lot: UniqueId,
    price: u64,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 4)]
struct Expire(UniqueId);

fn register(game: &mut Game) {
    game.add_component::<Lot>();
    game.set_genesis(|zone| {
        let player = zone.create_object("player", |cx| {
            cx.mint_item(String::from("sword"), 0)?;
            cx.mint_currency(GOLD, 100, 0)
        });
        player.expect("a new player is within every limit");
        if zone.get_shard() == ShardId(0) {
            zone.create_object("auction_house", |_| Ok(())).expect("it starts empty");
        }
    });
    game.add_action("list", |cx, list: List| {
        let item = Asset::Item(list.item);
        cx.call(list.house, list, &[item])
    });
    game.add_action("bid", |cx, bid: Bid| {
        let gold = Asset::Amount(GOLD, bid.price);
        cx.call(bid.house, bid, &[gold])
    });
    game.add_handler("auction_house", open_lot);
    game.add_handler("auction_house", accept_bid);
    game.add_handler("auction_house", settle_lot);
}

fn open_lot(cx: &mut Context, list: List) -> Outcome<List> {
    let (id, seller) = (cx.generate_id()?, cx.get_sending_object()?);
    let (item_pocket, bid_pocket) = (cx.create_escrow(), cx.create_escrow());
    cx.move_assets(Attached, item_pocket, &[Asset::Item(list.item)])?;
    cx.set(id, Lot { seller, bidder: None, price: 0, item_pocket, bid_pocket });
    cx.start_timer(DURATION_TICKS, Expire(id));
    cx.reply(id)
}

/// If this fails, for example because the lot has expired, the attached gold returns by itself.
fn accept_bid(cx: &mut Context, bid: Bid) -> Outcome<Bid> {
    let lot: Lot = cx.get(bid.lot)?;
    if bid.price <= lot.price {
        return Err(AuctionError::BidTooLow(lot.price).into());
    }
    if let Some(outbid) = lot.bidder {
        cx.credit_object(outbid, lot.bid_pocket)?;
    }
    cx.move_assets(Attached, lot.bid_pocket, &[Asset::Amount(GOLD, bid.price)])?;
    cx.set(bid.lot, Lot { bidder: Some(cx.get_sending_object()?), price: bid.price, ..lot });
    cx.reply(())
}

/// Credits cannot be refused, so the item and the gold both arrive.
fn settle_lot(cx: &mut Context, Expire(id): Expire) -> Outcome<Expire> {
    let lot: Lot = cx.remove(id)?;
    cx.credit_object(lot.bidder.unwrap_or(lot.seller), lot.item_pocket)?;
    cx.credit_object(lot.seller, lot.bid_pocket)?;
    cx.reply(())
}

fn main() -> std::process::ExitCode {
    worldcut::run_cli(register)
}

#[test]
fn the_highest_bidder_gets_the_item_and_the_others_their_gold() {
    use serde_json::json;

    let mut world = worldcut::testing::TestWorld::new(register);
    let house = ObjectId::from_genesis(ShardId(0), 1);
    let players = [1, 2, 3].map(|shard| ObjectId::from_genesis(ShardId(shard), 0));
    let [seller, loser, winner] = players;
    let item = world.list_items(seller)[0];
    let lot = world.run_action(seller, json!({"kind": "list", "house": house, "item": item}));
    let lot = lot.unwrap();
    let bid = |price| json!({"kind": "bid", "house": house, "lot": lot, "price": price});
    world.run_action(loser, bid(10)).unwrap();
    world.run_action(winner, bid(25)).unwrap();
    assert_eq!(world.run_action(loser, bid(25)).unwrap_err().code, "bid_too_low");
    world.take_snapshot();
    world.run_action(loser, bid(90)).unwrap();
    world.roll_back();

    world.run_ticks(DURATION_TICKS);
    assert_eq!(world.run_action(loser, bid(90)).unwrap_err().code, "not_found");
    assert_eq!(players.map(|player| world.get_balance(player, GOLD)), [125, 100, 75]);
    assert!(world.list_items(winner).contains(&item));
}
