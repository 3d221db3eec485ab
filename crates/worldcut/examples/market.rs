//! Keyed objects, ordered indexes and wall-clock timers: a market with one order book for each kind
//! of goods. The books are spread over all servers, and each is created by its first listing.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use worldcut::Pocket::Attached;
use worldcut::{
    Asset, Component, Context, Currency, Game, ItemId, Message, ObjectId, ObjectKey, OrderedIndex,
    Outcome, Pocket, Result, Stored, TimerId,
};

const GOLD: Currency = Currency::GOLD;
const PAGE_LENGTH: usize = 20;

/// On a book: one item that is for sale.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 41, key = ItemId)]
struct Listing {
    seller: ObjectId,
    price: u64,
    pocket: Pocket,
    deadline: SystemTime,
    timer: TimerId,
}

struct ByPrice;

impl OrderedIndex for ByPrice {
    const TAG: u32 = 42;
    type Component = Listing;
    type Key = u64;

    fn get_key(_: ItemId, listing: &Listing) -> Option<u64> {
        Some(listing.price)
    }
}

/// The reply is the listing's rank: the number of those that a buyer sees before it.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 43, reply = u64)]
struct Sell {
    item: ItemId,
    price: u64,
    duration_s: u32,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 44, reply = Page)]
struct Browse {
    goods: String,
    max_price: u64,
    #[serde(default)]
    offset: usize,
}

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 45)]
struct Page {
    match_count: usize,
    offers: Vec<(ItemId, u64)>,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 46)]
struct Buy {
    goods: String,
    item: ItemId,
    price: u64,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 47)]
struct Expire(ItemId);

/// The back end gets it with `subscribe_events`.
#[derive(Serialize)]
struct Sold {
    item: ItemId,
    price: u64,
}

pub(crate) fn register(game: &mut Game) {
    game.add_index::<ByPrice>();
    game.add_keyed_kind("book", |_| Ok(()));
    game.set_genesis(|zone| {
        _ = zone.create_object("player", equip_player).expect("it is within every limit")
    });
    game.add_action("sell", |cx, sell: Sell| {
        let (goods, item) = (cx.get_item_data::<String>(sell.item)?, Asset::Item(sell.item));
        cx.call(ObjectKey::new("book", goods), sell, &[item])
    });
    // A client chooses these keys, so they must not create a book.
    game.add_action("browse", |cx, browse: Browse| {
        cx.call(ObjectKey::existing("book", &browse.goods), browse, &[])
    });
    game.add_action("buy", |cx, buy: Buy| {
        let gold = Asset::Amount(GOLD, buy.price);
        cx.call(ObjectKey::existing("book", &buy.goods), buy, &[gold])
    });
    game.add_handler("book", add_listing);
    game.add_handler("book", read_page);
    game.add_handler("book", sell_item);
    game.add_handler("book", |cx, Expire(item)| {
        let listing: Listing = cx.remove(item)?;
        cx.credit_object(listing.seller, listing.pocket)?;
        cx.reply(())
    });
}

pub(crate) fn equip_player(cx: &mut Context) -> Result<()> {
    (0..3).try_for_each(|_| cx.mint_item(String::from("sword"), 0).map(drop))?;
    cx.mint_currency(GOLD, 100, 0)
}

fn add_listing(cx: &mut Context, Sell { item, price, duration_s }: Sell) -> Outcome<Sell> {
    let (seller, pocket) = (cx.get_sending_object()?, cx.create_escrow());
    cx.move_assets(Attached, pocket, &[Asset::Item(item)])?;
    let deadline = cx.get_time() + Duration::from_secs(duration_s.into());
    let timer = cx.start_timer_at(deadline, Expire(item));
    cx.set(item, Listing { seller, price, pocket, deadline, timer });
    let rank =
        cx.get_index::<ByPrice>()?.find_rank(item)?.expect("the index has this handler's write");
    cx.reply(rank as u64)
}

fn read_page(cx: &mut Context, Browse { max_price, offset, .. }: Browse) -> Outcome<Browse> {
    let index = cx.get_index::<ByPrice>()?;
    let rows = index.list_rows(..=max_price).skip(offset).take(PAGE_LENGTH);
    let offers =
        rows.map(|row| row.map(|(item, listing)| (item, listing.price))).collect::<Result<_>>()?;
    let match_count = index.count_rows(..=max_price);
    cx.reply(Page { match_count, offers })
}

/// If too little gold is attached, this fails, and that gold returns by itself.
fn sell_item(cx: &mut Context, Buy { item, .. }: Buy) -> Outcome<Buy> {
    let Listing { seller, price, pocket, timer, .. } = cx.remove(item)?;
    cx.cancel_timer(timer);
    cx.credit_assets(seller, Attached, &[Asset::Amount(GOLD, price)])?;
    cx.move_assets(pocket, Attached, &[Asset::All])?;
    cx.publish_event(Sold { item, price })?;
    cx.reply(())
}

fn main() -> std::process::ExitCode {
    worldcut::run_cli(register)
}

#[test]
fn the_cheapest_listing_is_sold_and_the_others_expire_during_downtime() {
    use serde_json::json;

    let mut world = worldcut::testing::TestWorld::new(register);
    let [seller, buyer] = [1, 2].map(|shard| ObjectId::from_genesis(worldcut::ShardId(shard), 0));
    let browse = json!({"kind": "browse", "goods": "sword", "max_price": 25});
    assert_eq!(world.run_action(buyer, &browse).unwrap_err().code, "not_found");
    let items = world.list_items(seller);
    for (item, (price, rank)) in items.iter().zip([(20, 0), (30, 1), (10, 0)]) {
        let sell = json!({"kind": "sell", "item": item, "price": price, "duration_s": 3_600});
        assert_eq!(world.run_action(seller, sell).unwrap(), rank);
    }
    let page = world.run_action(buyer, &browse).unwrap();
    assert_eq!(page, json!({"match_count": 2, "offers": [[items[2], 10], [items[0], 20]]}));
    let buy = |price| json!({"kind": "buy", "goods": "sword", "item": items[2], "price": price});
    assert_eq!(world.run_action(buyer, buy(9)).unwrap_err().code, "insufficient_funds");
    world.run_action(buyer, buy(15)).unwrap();

    world.advance_time(Duration::from_secs(3_600));
    world.run_ticks(1);
    assert_eq!(world.list_items(seller), items[..2]);
    assert_eq!([seller, buyer].map(|player| world.get_balance(player, GOLD)), [110, 90]);
}
