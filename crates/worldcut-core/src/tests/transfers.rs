//! The records that handlers write for the transfer log.

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::rows::Envelope;
use worldcut_protocol::transfers::{Carrier, Movement, Record, Trace};

use super::*;
use crate::api::{Asset, Error, ObjectKey};

const GOLD: Currency = Currency::GOLD;
const PAYER: ObjectId = ObjectId(0);
const PAYEE: ObjectId = ObjectId(1);

/// The receiver takes what is attached, or fails.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, crate = crate::api)]
struct Offer {
    is_accepted: bool,
}

fn create_world() -> TestWorld {
    let mut world = TestWorld::new(|game| {
        game.add_keyed_kind("vault", |_| Ok(()));
        game.add_default_handler(|cx, Offer { is_accepted }| {
            cx.move_assets(Pocket::Attached, Pocket::Main, &[Asset::All])?;
            if is_accepted { cx.reply(()) } else { Err(Error::new("refused", "it is refused")) }
        });
    });
    world.run_handler(PAYER, |cx| cx.mint_currency(GOLD, 100, 0)).unwrap();
    world.take_snapshot();
    world
}

/// Delivers all messages, and returns the records since the last snapshot, by shard.
fn list_records(world: &mut TestWorld) -> Vec<Record<'_>> {
    world.deliver_all_messages();
    let mut records = Vec::new();
    for shard in &world.shards {
        let mut bytes = &shard.table.get_journal().unwrap().transfers.bytes[..];
        while !bytes.is_empty() {
            records.push(codec::decode_next(&mut bytes).unwrap());
        }
    }
    records
}

/// Returns the object, the counterparty, the signed gold and the number of items of each record.
pub(super) fn summarize_records(
    world: &mut TestWorld,
) -> Vec<(ObjectId, Option<ObjectId>, i128, usize)> {
    Vec::from_iter(list_records(world).into_iter().map(
        |Record { object, movement, amounts, items, .. }| {
            let gold: u64 = amounts.iter().map(|(_, amount)| amount).sum();
            (
                object,
                movement.get_counterparty(),
                movement.get_sign() * i128::from(gold),
                items.len(),
            )
        },
    ))
}

#[test]
fn a_refused_request_has_a_payment_and_a_refund_on_both_sides() {
    let mut world = create_world();
    let offer = Offer { is_accepted: false };
    world.run_handler(PAYER, |cx| cx.send(PAYEE, offer, &[Asset::Amount(GOLD, 7)])).unwrap();
    let [paid, refunded] = [(PAYER, Some(PAYEE)), (PAYEE, Some(PAYER))]
        .map(|(object, other)| [-7, 7].map(|gold| (object, other, gold, 0)));
    assert_eq!(summarize_records(&mut world), [paid[0], paid[1], refunded[1], refunded[0]]);
    let records = list_records(&mut world);
    let ids =
        Vec::from_iter(records.iter().map(|record| record.movement.get_transfer_id().unwrap()));
    assert!(ids[0] == ids[2] && ids[1] == ids[3] && ids[0] != ids[1]);
    assert!(matches!(records[1].movement, Movement::Receive { carrier: Carrier::Refund, .. }));
    assert_eq!(records[1].handler, "Offer");
}

#[test]
fn an_initializer_has_its_own_records_unless_it_fails() {
    let mut world = create_world();
    let result = world.run_handler(PAYER, |cx| {
        cx.destroy_assets(Pocket::Main, &[Asset::Amount(GOLD, 1)], 0)?;
        let failure = cx.create_object_with("chest", |cx| {
            cx.mint_currency(GOLD, 50, 0)?;
            Err(Error::new("refused", "it is refused"))
        });
        assert!(failure.is_err());
        let chest = cx.create_object_with("chest", |cx| {
            cx.mint_currency(GOLD, 5, 0)?;
            cx.credit_assets(PAYEE, Pocket::Main, &[Asset::Amount(GOLD, 2)])
        })?;
        cx.credit_assets(PAYEE, Pocket::Main, &[Asset::Amount(GOLD, 3)])?;
        Ok(chest)
    });
    let chest = result.unwrap();
    let expected = [
        (PAYER, None, -1, 0),
        (chest, None, 5, 0),
        (chest, Some(PAYEE), -2, 0),
        (PAYER, Some(PAYEE), -3, 0),
    ];
    assert_eq!(summarize_records(&mut world)[..4], expected);
    let ids = list_records(&mut world).into_iter().map(|record| record.movement.get_transfer_id());
    assert_eq!(Vec::from_iter(ids.take(4).flatten().map(|id| id.index)), [2, 3]);
}

#[test]
fn an_exclusion_omits_the_currency_of_one_handler_but_not_its_items() {
    let mut world = create_world();
    let result = world.run_handler(PAYER, |cx| {
        cx.exclude_sent_currency();
        let item = cx.mint_item((), 0)?;
        cx.credit_assets(PAYEE, Pocket::Main, &[Asset::Amount(GOLD, 1)])?;
        cx.send(PAYEE, Offer { is_accepted: true }, &[Asset::Amount(GOLD, 2)])?;
        cx.credit_assets(PAYEE, Pocket::Main, &[Asset::Amount(GOLD, 4), Asset::Item(item)])
    });
    result.unwrap();
    world.deliver_all_messages();
    world
        .run_handler(PAYER, |cx| cx.credit_assets(PAYEE, Pocket::Main, &[Asset::Amount(GOLD, 8)]))
        .unwrap();
    let expected = [
        (PAYER, None, 0, 1),
        (PAYER, Some(PAYEE), 0, 1),
        (PAYER, Some(PAYEE), -8, 0),
        (PAYEE, Some(PAYER), 0, 1),
        (PAYEE, Some(PAYER), 8, 0),
    ];
    assert_eq!(summarize_records(&mut world), expected);
    assert_eq!(world.get_balance(PAYEE, GOLD), 15);
}

#[test]
fn a_payment_to_a_key_names_the_key_and_its_receipt_names_the_payer() {
    let mut world = create_world();
    let (key, offer) = (ObjectKey::new("vault", "north"), Offer { is_accepted: true });
    world.run_handler(PAYER, |cx| cx.send(key, offer, &[Asset::Amount(GOLD, 7)])).unwrap();
    world.deliver_all_messages();
    let vault = world.find_keyed_object("vault", "north").unwrap();
    assert_eq!(summarize_records(&mut world), [(PAYER, None, -7, 0), (vault, Some(PAYER), 7, 0)]);
    assert_eq!(list_records(&mut world)[0].note, r#"to the vault with the key "north""#);
}

#[test]
fn a_credit_of_an_earlier_release_is_recorded_without_its_sender() {
    let mut world = create_world();
    world
        .run_handler(PAYER, |cx| cx.credit_assets(PAYEE, Pocket::Main, &[Asset::Amount(GOLD, 7)]))
        .unwrap();
    let envelope = Envelope { trace: Trace::Absent, ..codec::decode(&world.in_flight[0]).unwrap() };
    world.in_flight[0] = codec::encode(&envelope);
    assert_eq!(world.in_flight[0], [1, 1, 0, 1, 0, 7, 0, 2]);
    assert_eq!(summarize_records(&mut world)[1], (PAYEE, None, 7, 0));
}
