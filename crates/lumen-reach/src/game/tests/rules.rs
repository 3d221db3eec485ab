use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut::testing::{ActionState, Principal};
use worldcut::{ItemId, ShardId};

use super::*;
use crate::game::actions::{BUY_PRICE, OFFER_LIFETIME_S, SELL_PRICE};
use crate::game::{GOLD, TICKS_PER_SECOND};

#[test]
fn each_value_names_exactly_what_moved() {
    let mut fixture = Fixture::new(0);
    let [actor, other, _] = fixture.get_players();
    let [shop, chest] = [Kind::Shop, Kind::Chest].map(|kind| fixture.list_objects(kind)[0]);
    let Inventory { mut gold, items, .. } = fixture.inspect(actor);
    assert_eq!(gold, fixture.layout.get_initial_gold(actor));
    let (given, stored, mut items) = (items[0], items[1], BTreeSet::from_iter(items));
    // Each action, and whether the actor gains gold and items by it.
    for (action, gains_gold, gains_items) in [
        (json!({"kind": "pay", "to": other, "amount": 7}), false, false),
        (json!({"kind": "give", "to": other, "item": given}), false, false),
        (json!({"kind": "steal", "from": other, "max_amount": u64::MAX}), true, false),
        (json!({"kind": "deposit", "target": chest, "gold": 9, "items": [stored]}), false, false),
        (json!({"kind": "withdraw", "target": chest, "gold": 3, "items": [stored]}), true, true),
        (json!({"kind": "buy", "shop": shop}), false, true),
        (json!({"kind": "sell", "shop": shop}), true, false),
        (json!({"kind": "loot"}), true, true),
        (json!({"kind": "consume"}), false, false),
        (json!({"kind": "consume", "gold": 11}), false, false),
    ] {
        let value = fixture.world.run_action(actor, &action).unwrap();
        let amount =
            ["amount", "gold", "price"].iter().find_map(|key| value[key].as_u64()).unwrap();
        gold = if gains_gold { gold + amount } else { gold - amount };
        let moved = value["items"].as_array().into_iter().flatten().chain(value.get("item"));
        for item in moved.map(|item| ItemId::deserialize(item).unwrap()) {
            assert!(if gains_items { items.insert(item) } else { items.remove(&item) }, "{action}");
        }
        let inventory = fixture.inspect(actor);
        assert_eq!((inventory.gold, BTreeSet::from_iter(inventory.items)), (gold, items.clone()));
    }
    let other = fixture.inspect(other);
    assert!(other.gold == 0 && other.items.contains(&given));
    assert_eq!(fixture.world.get_balance(shop, GOLD), 1_000_000 + BUY_PRICE - SELL_PRICE);
    fixture.world.take_snapshot();
}

#[test]
fn a_shop_without_stock_mints_an_item() {
    let parameters = create_parameters(json!({"items_by_kind": {"shop": 0}}));
    let mut fixture = Fixture::with_parameters(parameters, 0);
    let (actor, shop) = (fixture.get_players()[0], fixture.list_objects(Kind::Shop)[0]);
    let sale = fixture.world.run_action(actor, json!({"kind": "buy", "shop": shop})).unwrap();
    assert!(fixture.inspect(actor).items.contains(&ItemId::deserialize(&sale["item"]).unwrap()));
    fixture.world.take_snapshot();
}

#[test]
fn bad_input_names_its_cause_and_changes_nothing() {
    let mut fixture = Fixture::new(0);
    let [actor, other, _] = fixture.get_players();
    let [shop, chest] = [Kind::Shop, Kind::Chest].map(|kind| fixture.list_objects(kind)[0]);
    let before = [actor, other].map(|character| fixture.inspect(character));
    let (own, foreign) = (before[0].items[0], before[1].items[0]);
    let missing = ObjectId::from_genesis(ShardId(1), 9_999);
    let pay = |to: ObjectId, amount: Json| json!({"kind": "pay", "to": to, "amount": amount});
    let offer = |to, give| json!({"kind": "trade_offer", "to": to, "give": give});
    for (action, code) in [
        (pay(other, json!(0)), "invalid_amount"),
        (pay(other, json!(-5)), "invalid_action"),
        (pay(other, json!(1.5)), "invalid_action"),
        (pay(other, json!(1e30)), "invalid_action"),
        (pay(other, json!(u64::MAX)), "insufficient_funds"),
        (pay(actor, json!(1)), "self_target"),
        (pay(missing, json!(1)), "not_found"),
        (pay(ObjectId(u64::MAX), json!(1)), "not_found"),
        (pay(ObjectId::from_zone(ShardId(1)), json!(1)), "unsupported"),
        (json!({"kind": "pay", "amount": 1}), "invalid_action"),
        (json!({"kind": "give", "to": other, "item": foreign}), "item_not_owned"),
        (json!({"kind": "give", "to": missing, "item": own}), "not_found"),
        (json!({"kind": "give", "to": actor, "item": own}), "self_target"),
        (json!({"kind": "steal", "from": other, "max_amount": 0}), "invalid_amount"),
        (json!({"kind": "steal", "from": actor, "max_amount": 1}), "self_target"),
        (json!({"kind": "buy", "shop": chest}), "unsupported"),
        (json!({"kind": "buy", "shop": shop, "item": foreign}), "item_not_owned"),
        (json!({"kind": "sell", "shop": other, "item": own}), "unsupported"),
        (json!({"kind": "deposit", "target": chest}), "no_goods"),
        (json!({"kind": "deposit", "target": shop, "gold": 1}), "unsupported"),
        (json!({"kind": "deposit", "target": chest, "items": [own, own]}), "duplicate_item"),
        (json!({"kind": "deposit", "target": chest, "items": vec![own; 257]}), "too_many_items"),
        (json!({"kind": "withdraw", "target": other, "gold": 1}), "unsupported"),
        (json!({"kind": "withdraw", "target": chest, "gold": u64::MAX}), "insufficient_funds"),
        (json!({"kind": "withdraw", "target": chest, "gold": 1, "items": [own]}), "item_not_owned"),
        (json!({"kind": "consume", "gold": 0}), "no_goods"),
        (json!({"kind": "consume", "gold": 1, "item": foreign}), "item_not_owned"),
        (offer(other, json!({})), "no_goods"),
        (offer(other, json!({"glod": 1})), "invalid_action"),
        (offer(other, json!({"items": [own, own]})), "duplicate_item"),
        (offer(other, json!({"gold": u64::MAX, "items": [own]})), "insufficient_funds"),
        (offer(actor, json!({"gold": 1})), "self_target"),
        (offer(chest, json!({"gold": 1})), "unsupported"),
        (offer(missing, json!({"gold": 1})), "not_found"),
        (json!({"kind": "trade_accept", "from": other, "offer": "1"}), "offer_not_found"),
        (json!({"kind": "trade_cancel", "offer": "1"}), "offer_not_found"),
        (json!({"kind": "move", "x": 1e39, "y": 0}), "invalid_position"),
        (json!({"kind": "set_load", "load": {}}), "forbidden"),
        (json!({"kind": "despawn"}), "invalid_action"),
    ] {
        let error = fixture.world.run_action(actor, &action).unwrap_err();
        assert_eq!(error.code, code, "{action}: {error}");
        assert_eq!([actor, other].map(|character| fixture.inspect(character)), before, "{action}");
    }
    let error = fixture.world.run_action(chest, pay(actor, json!(1))).unwrap_err();
    assert_eq!(error.code, "not_a_character");
    fixture.world.take_snapshot();
}

/// Offers the first item of `seller` to `buyer` for `price`, and returns the offer and the item.
fn make_offer(fixture: &mut Fixture, [seller, buyer]: [ObjectId; 2], price: u64) -> (Json, ItemId) {
    let item = fixture.inspect(seller).items[0];
    let (give, take) = (json!({"items": [item]}), json!({"gold": price}));
    let action = json!({"kind": "trade_offer", "to": buyer, "give": give, "take": take});
    (fixture.world.run_action(seller, action).unwrap()["offer"].take(), item)
}

#[test]
fn an_offer_stays_in_escrow_until_it_expires_if_nobody_can_accept_it() {
    let mut fixture = Fixture::new(0);
    let [seller, buyer, third_party] = fixture.get_players();
    let before = fixture.inspect(seller);
    let (offer, item) = make_offer(&mut fixture, [seller, buyer], u64::MAX);
    let accept = json!({"kind": "trade_accept", "from": seller, "offer": offer});
    let cancel = json!({"kind": "trade_cancel", "offer": offer});
    for (actor, action, code) in [
        (third_party, &accept, "wrong_recipient"),
        (buyer, &accept, "insufficient_funds"),
        (buyer, &cancel, "offer_not_found"),
        (seller, &json!({"kind": "give", "to": buyer, "item": item}), "item_not_owned"),
    ] {
        assert_eq!(fixture.world.run_action(actor, action).unwrap_err().code, code);
    }
    fixture.world.run_ticks(OFFER_LIFETIME_S * TICKS_PER_SECOND - 1);
    assert_eq!(fixture.inspect(seller).escrow.items, [item]);
    fixture.world.run_ticks(1);
    assert_eq!(Inventory { position: None, ..fixture.inspect(seller) }, before);
    assert_eq!(fixture.world.run_action(buyer, accept).unwrap_err().code, "offer_not_found");
}

#[test]
fn the_status_of_an_offer_does_not_depend_on_where_its_item_is() {
    let mut fixture = Fixture::new(0);
    let [seller, buyer, _] = fixture.get_players();
    fixture.world.run_action(seller, json!({"kind": "enter", "x": 1, "y": 1})).unwrap();
    let (expired, item) = make_offer(&mut fixture, [seller, buyer], 1);
    fixture.world.run_ticks(OFFER_LIFETIME_S * TICKS_PER_SECOND);
    let (accepted, _) = make_offer(&mut fixture, [seller, buyer], 1);
    let accept = json!({"kind": "trade_accept", "from": seller, "offer": accepted});
    fixture.world.run_action(buyer, accept).unwrap();
    fixture.world.run_action(buyer, json!({"kind": "give", "to": seller, "item": item})).unwrap();
    let (open, _) = make_offer(&mut fixture, [seller, buyer], 1);

    let mut get_status =
        |offer| fixture.world.run_action(seller, json!({"kind": "trade_status", "offer": offer}));
    for (offer, is_open, is_accepted) in
        [(expired, false, false), (accepted, false, true), (open, true, false)]
    {
        let expected = json!({"is_open": is_open, "is_accepted": is_accepted});
        assert_eq!(get_status(offer).unwrap(), expected);
    }
    assert_eq!(get_status(json!("1")).unwrap_err().code, "offer_not_found");
}

#[test]
fn a_trade_moves_both_sides_or_neither_under_races_migrations_and_rollbacks() {
    let mut trade_count = 0;
    for seed in 0..300 {
        let parameters = create_parameters(json!({"objects": 16}));
        let mut fixture = Fixture::with_parameters(parameters, seed);
        let mut generator = Pcg64Mcg::seed_from_u64(seed);
        let [seller, buyer, _] = fixture.get_players();
        let (offer, item) = make_offer(&mut fixture, [seller, buyer], 100);
        let [seller_gold, buyer_gold] = [seller, buyer].map(|id| fixture.inspect(id).gold);
        fixture.world.take_snapshot();

        let accept = json!({"kind": "trade_accept", "from": seller, "offer": offer});
        let mut actions = [
            (buyer, accept.clone()),
            (buyer, accept),
            (seller, json!({"kind": "trade_cancel", "offer": offer})),
            (buyer, json!({"kind": "move", "x": 350, "y": 350})),
            (seller, json!({"kind": "move", "x": 150, "y": 250})),
        ];
        actions.shuffle(&mut generator);
        let mut acceptances = Vec::new();
        for (actor, action) in actions {
            let id = fixture.world.submit_action(actor, &action);
            acceptances.extend((action["kind"] == "trade_accept").then_some(id));
            for _ in 0..generator.random_range(0..6) {
                match generator.random_range(0..8) {
                    0 => fixture.world.roll_back(),
                    1 | 2 => fixture.world.take_snapshot(),
                    _ => _ = fixture.world.deliver_message(),
                }
            }
        }
        fixture.world.deliver_all_messages();
        fixture.world.take_snapshot();

        let states = acceptances.iter().map(|id| fixture.world.get_action_state(*id));
        let count =
            states.filter(|state| matches!(state, ActionState::Durable(Ok(_)))).count() as u64;
        let [seller, buyer] = [seller, buyer].map(|id| fixture.inspect(id));
        assert!(count <= 1, "seed {seed}");
        assert_eq!(
            [seller.gold, buyer.gold],
            [seller_gold + 100 * count, buyer_gold - 100 * count]
        );
        assert_eq!(buyer.items.contains(&item), count == 1, "seed {seed}");
        let is_kept = seller.items.contains(&item) || seller.escrow.items.contains(&item);
        assert_eq!(is_kept, count == 0, "seed {seed}");
        trade_count += count;
    }
    assert!((50..250).contains(&trade_count), "both outcomes must occur: {trade_count} trades");
}

#[test]
fn a_login_gives_a_position_and_a_move_wraps_and_migrates() {
    let mut fixture = Fixture::new(0);
    let (actor, map) = (fixture.get_players()[0], fixture.layout.get_map());
    fixture.world.connect_client(actor, Principal::Player);
    fixture.world.run_ticks(1);
    assert_eq!(map.find_shard(fixture.inspect(actor).position.unwrap()), actor.get_home());
    fixture.world.run_action(actor, json!({"kind": "move", "x": 10, "y": 450})).unwrap();
    let step = json!({"kind": "move", "x": -30, "y": 0, "is_relative": true});
    assert_eq!(fixture.world.run_action(actor, step), Ok(json!({"x": 380.0, "y": 50.0})));
    let position = fixture.inspect(actor).position.unwrap();
    assert_eq!(fixture.world.find_shard(actor), Some(map.find_shard(position)));
}
