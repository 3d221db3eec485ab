//! The actions that move, mint and destroy gold and items, other than trades.
//!
//! Each is at most one request. The actor attaches what it gives; the target keeps that, attaches
//! what it gives back, and replies. If the target refuses, the engine returns what was attached.

use serde::{Deserialize, Serialize};
use worldcut::Pocket::{Attached, Main};
use worldcut::{Asset, Context, Game, ItemId, Message, Outcome};

use super::actions::{
    BUY_PRICE, Buy, Consume, Deposit, Give, Goods, Inspect, Inventory, Loot, Pay, Payment,
    SELL_PRICE, Sale, Sell, Steal, Withdraw,
};
use super::error::{RuleError, check_amount, check_target};
use super::objects::mint_item;
use super::skills::train_skill;
use super::{GOLD, add_character_action, reason, trade};
use crate::workload::Kind;

const MAX_LOOT_GOLD: u64 = 50;
const DEFAULT_CONSUMED_GOLD: u64 = 5;

/// Offers the attached item to a shop.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 50, reply = Sale)]
struct Resale {
    item: ItemId,
}

pub fn register(game: &mut Game) {
    add_character_action(game, "inspect", inspect_actor);
    add_character_action(game, "pay", send_payment);
    add_character_action(game, "give", send_gift);
    add_character_action(game, "steal", start_theft);
    add_character_action(game, "buy", start_purchase);
    add_character_action(game, "sell", start_sale);
    add_character_action(game, "deposit", start_deposit);
    add_character_action(game, "withdraw", start_withdrawal);
    add_character_action(game, "loot", mint_loot);
    add_character_action(game, "consume", consume_goods);

    for kind in Kind::ALL.map(Kind::get_name) {
        game.add_handler(kind, receive_payment);
        game.add_handler(kind, receive_gift);
        game.add_handler(kind, handle_steal);
    }
    game.add_handler(Kind::Shop.get_name(), sell_stock);
    game.add_handler(Kind::Shop.get_name(), buy_stock);
    for kind in [Kind::Chest, Kind::BankAccount].map(Kind::get_name) {
        game.add_handler(kind, store_goods);
        game.add_handler(kind, release_goods);
    }
    // Shops and storage only move assets. The handlers that run on characters wait for all their rows.
    game.declare_hot_handler::<Buy>();
    game.declare_hot_handler::<Resale>();
    game.declare_hot_handler::<Deposit>();
    game.declare_hot_handler::<Withdraw>();
}

fn inspect_actor(context: &mut Context, _: Inspect) -> Outcome<Inspect> {
    context.reply(Inventory {
        gold: context.get_balance(Main, GOLD),
        items: context.list_items(Main).collect(),
        escrow: trade::sum_escrow(context)?,
        position: context.get_position(context.get_id()),
    })
}

fn send_payment(context: &mut Context, pay: Pay) -> Outcome<Pay> {
    check_amount("amount", pay.amount)?;
    check_target(context, "to", pay.to)?;
    context.call(pay.to, pay, &[Asset::Amount(GOLD, pay.amount)])
}

fn receive_payment(context: &mut Context, Pay { amount, .. }: Pay) -> Outcome<Pay> {
    context.move_assets(Attached, Main, &[Asset::Amount(GOLD, amount)])?;
    train_skill(context)?;
    context.reply(Payment { amount })
}

fn send_gift(context: &mut Context, give: Give) -> Outcome<Give> {
    check_target(context, "to", give.to)?;
    context.call(give.to, give, &[Asset::Item(give.item)])
}

fn receive_gift(context: &mut Context, Give { item, .. }: Give) -> Outcome<Give> {
    context.move_assets(Attached, Main, &[Asset::Item(item)])?;
    context.reply(Goods { gold: 0, items: vec![item] })
}

fn start_theft(context: &mut Context, steal: Steal) -> Outcome<Steal> {
    check_amount("max_amount", steal.max_amount)?;
    check_target(context, "from", steal.from)?;
    context.call(steal.from, steal, &[])
}

fn handle_steal(context: &mut Context, steal: Steal) -> Outcome<Steal> {
    let amount = steal.max_amount.min(context.get_balance(Main, GOLD));
    context.move_assets(Main, Attached, &[Asset::Amount(GOLD, amount)])?;
    context.reply(Payment { amount })
}

fn start_purchase(context: &mut Context, buy: Buy) -> Outcome<Buy> {
    context.call(buy.shop, buy, &[Asset::Amount(GOLD, BUY_PRICE)])
}

fn sell_stock(context: &mut Context, buy: Buy) -> Outcome<Buy> {
    let item = match buy.item.or_else(|| context.get_next_item(Main, None)) {
        Some(item) => item,
        None => mint_item(context, reason::RESTOCK)?,
    };
    context.move_assets(Attached, Main, &[Asset::Amount(GOLD, BUY_PRICE)])?;
    context.move_assets(Main, Attached, &[Asset::Item(item)])?;
    context.reply(Sale { item, price: BUY_PRICE })
}

fn start_sale(context: &mut Context, sell: Sell) -> Outcome<Sell> {
    let item = sell.item.or_else(|| context.get_next_item(Main, None)).ok_or(RuleError::NoItems)?;
    context.call(sell.shop, Resale { item }, &[Asset::Item(item)])
}

fn buy_stock(context: &mut Context, Resale { item }: Resale) -> Outcome<Resale> {
    context.move_assets(Attached, Main, &[Asset::Item(item)])?;
    context.move_assets(Main, Attached, &[Asset::Amount(GOLD, SELL_PRICE)])?;
    context.reply(Sale { item, price: SELL_PRICE })
}

fn start_deposit(context: &mut Context, deposit: Deposit) -> Outcome<Deposit> {
    let goods = Goods { gold: deposit.gold, items: deposit.items.clone() };
    goods.check_nonempty()?;
    context.call(deposit.target, deposit, &goods.to_assets())
}

fn store_goods(context: &mut Context, Deposit { gold, items, .. }: Deposit) -> Outcome<Deposit> {
    let goods = Goods { gold, items };
    context.move_assets(Attached, Main, &goods.to_assets())?;
    context.reply(goods)
}

fn start_withdrawal(context: &mut Context, withdraw: Withdraw) -> Outcome<Withdraw> {
    Goods { gold: withdraw.gold, items: withdraw.items.clone() }.check_nonempty()?;
    context.call(withdraw.target, withdraw, &[])
}

fn release_goods(context: &mut Context, withdraw: Withdraw) -> Outcome<Withdraw> {
    let goods = Goods { gold: withdraw.gold, items: withdraw.items };
    context.move_assets(Main, Attached, &goods.to_assets())?;
    context.reply(goods)
}

fn mint_loot(context: &mut Context, _: Loot) -> Outcome<Loot> {
    let gold = 1 + context.generate_random() % MAX_LOOT_GOLD;
    context.mint_currency(GOLD, gold, reason::LOOT)?;
    let item = mint_item(context, reason::LOOT)?;
    train_skill(context)?;
    context.reply(Goods { gold, items: vec![item] })
}

fn consume_goods(context: &mut Context, consume: Consume) -> Outcome<Consume> {
    let (gold, item) = match consume {
        Consume { gold: None, item: None } => (
            context.get_balance(Main, GOLD).min(DEFAULT_CONSUMED_GOLD),
            context.get_next_item(Main, None),
        ),
        Consume { gold, item } => (gold.unwrap_or(0), item),
    };
    let goods = Goods { gold, items: Vec::from_iter(item) };
    goods.check_nonempty()?;
    context.destroy_assets(Main, &goods.to_assets(), reason::CONSUME)?;
    context.reply(goods)
}
