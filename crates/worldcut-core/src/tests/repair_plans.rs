//! Tests of the operator action `apply_repairs`.

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::*;
use crate::api::RepairOutcome::{AlreadyApplied, Applied, Deferred, Failed};
use crate::api::{Asset, RepairOutcome, Stored};

#[derive(Debug, PartialEq, Serialize, Deserialize, Stored)]
#[worldcut(tag = 1, crate = crate::api)]
struct Sword(u8);

const OPERATOR: ObjectId = ObjectId(1);

fn create_world() -> (TestWorld, [ObjectId; 2]) {
    let mut world = TestWorld::new(|game| game.add_type::<Sword>());
    let chests = [0, 1].map(|shard| world.create_object(ShardId(shard), "chest", |_| Ok(())));
    world.connect_client(OPERATOR, Principal::Operator);
    (world, chests)
}

/// Sends one action for each repair before it delivers any message, and returns their outcomes.
fn apply_concurrently<const N: usize>(
    world: &mut TestWorld,
    repairs: [(u64, ObjectId, &Json); N],
) -> [RepairOutcome; N] {
    let actions = repairs.map(|(id, object, change)| {
        let repairs = [json!({"id": id, "object": object, "description": "", "change": change})];
        let action =
            json!({"kind": "apply_repairs", "operator": "o", "ticket": "t", "repairs": repairs});
        world.submit_action(OPERATOR, action)
    });
    world.deliver_all_messages();
    world.take_snapshot();
    actions.map(|action| match world.get_action_state(action) {
        ActionState::Durable(Ok(json)) => serde_json::from_value(json[0].clone()).unwrap(),
        state => panic!("the action is {state:?}"),
    })
}

#[test]
fn a_failed_move_returns_to_its_escrow_and_no_attempt_reports_it_as_applied() {
    let (mut world, [source, target]) = create_world();
    let fund_escrow = |context: &mut Context| {
        context.mint_currency(Currency::GOLD, 5, 0)?;
        context.move_assets(Pocket::Main, Pocket::Escrow(1), &[Asset::All])
    };
    world.run_handler(source, fund_escrow).unwrap();
    let build_move = |to| {
        let fields = json!({"key": 1, "currency": 0, "amount": 5, "items": [], "to": to});
        json!({"repair": {"take_escrow": fields}})
    };
    let invalid = build_move(ObjectId::from_genesis(ShardId(1), 999));
    let outcomes = apply_concurrently(&mut world, [(1, source, &invalid); 2]);
    assert!(matches!(outcomes, [Failed(_), Deferred(_)]), "{outcomes:?}");
    for expected in [Applied, AlreadyApplied] {
        assert_eq!(apply_concurrently(&mut world, [(1, source, &build_move(target))]), [expected]);
    }
    assert_eq!([source, target].map(|id| world.get_balance(id, Currency::GOLD)), [0, 5]);
}

#[test]
fn concurrent_plans_recreate_an_item_once() {
    let (mut world, [first, second]) = create_world();
    let item = world.run_handler(first, |context| context.mint_item(Sword(7), 0)).unwrap();
    world.run_handler(first, |it| it.destroy_assets(Pocket::Main, &[Asset::All], 0)).unwrap();
    let build_recreation = |world: &mut TestWorld| {
        world.take_snapshot();
        json!({"recreate": {"item": item, "tag": 1, "row": [0, 7],
            "scanned_snapshot": world.executor.complete,
            "scanned_generation": world.executor.generation}})
    };
    let (missing, change) = (ObjectId::from_genesis(ShardId(1), 999), build_recreation(&mut world));
    assert!(matches!(apply_concurrently(&mut world, [(1, missing, &change)]), [Failed(_)]));
    assert_eq!(world.list_items(ObjectId::from_zone(ShardId(0))), []);

    let change = build_recreation(&mut world);
    let outcomes = apply_concurrently(&mut world, [(1, first, &change), (2, second, &change)]);
    assert!(matches!(outcomes, [Applied, Deferred(_)]), "{outcomes:?}");
    assert_eq!([first, second].map(|id| world.list_items(id)), [vec![item], vec![]]);
    assert_eq!(world.run_handler(first, |context| context.get_item_data(item)), Ok(Sword(7)));
}

#[test]
fn a_destruction_and_its_recreation_apply_together_or_not_at_all() {
    let (mut world, [chest, _]) = create_world();
    let item = world.run_handler(chest, |context| context.mint_item(Sword(7), 0)).unwrap();
    let failure = Failed("the game has no type with tag 2".into());
    for (type_tag, data, expected_outcome, expected_data) in
        [(2, 1, failure, 7), (1, 2, Applied, 2), (1, 3, AlreadyApplied, 2)]
    {
        let changes = [
            json!({"repair": {"destroy": {"currency": 0, "amount": 0, "items": [item]}}}),
            json!({"recreate": {"item": item, "tag": type_tag, "row": [0, data],
                "scanned_snapshot": 0, "scanned_generation": world.executor.generation}}),
        ];
        let repairs = Vec::from_iter((1..).zip(changes).map(
            |(id, change)| json!({"id": id, "object": chest, "description": "", "change": change}),
        ));
        let action =
            json!({"kind": "apply_repairs", "operator": "o", "ticket": "t", "repairs": repairs});
        let outcomes: Vec<RepairOutcome> =
            serde_json::from_value(world.run_action(OPERATOR, action).unwrap()).unwrap();
        world.take_snapshot();
        let actual = world.run_handler(chest, |context| context.get_item_data(item));
        assert_eq!(actual, Ok(Sword(expected_data)));
        assert_eq!(outcomes, [expected_outcome]);
    }
}

#[test]
fn a_destruction_is_undone_if_its_recreation_in_another_object_fails() {
    let (mut world, [source, target]) = create_world();
    let fund_escrow = |context: &mut Context| {
        context.mint_currency(Currency::GOLD, 5, 0)?;
        let item = context.mint_item(Sword(7), 0)?;
        context.move_assets(Pocket::Main, Pocket::Escrow(1), &[Asset::All]).map(|()| item)
    };
    let item = world.run_handler(source, fund_escrow).unwrap();
    let missing = ObjectId::from_genesis(ShardId(1), 999);
    for (object, type_tag, expected_outcome, holder, expected_data, expected_gold) in [
        (missing, 1, None, source, 7, 5),
        (target, 2, None, source, 7, 5),
        (target, 1, Some(Applied), target, 2, 0),
        (target, 1, Some(AlreadyApplied), target, 2, 0),
    ] {
        let assets = json!({"key": 1, "currency": 0, "amount": 5, "items": [item], "to": null});
        let recreation = json!({"item": item, "tag": type_tag, "row": [0, 2],
            "scanned_snapshot": 0, "scanned_generation": world.executor.generation});
        let repairs = json!([
            {"id": 1, "object": source, "description": "", "change": {"repair": {"take_escrow": assets}}},
            {"id": 2, "object": object, "description": "", "change": {"recreate": recreation}},
        ]);
        let action =
            json!({"kind": "apply_repairs", "operator": "o", "ticket": "t", "repairs": repairs});
        let mut outcomes: Vec<RepairOutcome> =
            serde_json::from_value(world.run_action(OPERATOR, action).unwrap()).unwrap();
        world.take_snapshot();
        let actual = world.run_handler(holder, |context| context.get_item_data(item));
        assert_eq!(actual, Ok(Sword(expected_data)));
        let get_escrow = |it: &mut Context| Ok(it.get_balance(Pocket::Escrow(1), Currency::GOLD));
        assert_eq!(world.run_handler(source, get_escrow), Ok(expected_gold));
        assert_eq!(world.get_balance(target, Currency::GOLD), 0);
        outcomes.retain(|outcome| !matches!(outcome, Failed(_)));
        assert_eq!(outcomes, expected_outcome.as_slice());
    }
}

#[test]
fn a_reset_in_another_object_records_no_payment_to_it() {
    let (mut world, [source, target]) = create_world();
    let fund = |context: &mut Context| {
        context.mint_currency(Currency::GOLD, 5, 0)?;
        context.mint_item(Sword(7), 0)
    };
    let item = world.run_handler(source, fund).unwrap();
    world.take_snapshot();
    let assets = json!({"currency": 0, "amount": 5, "items": [item]});
    let recreation = json!({"item": item, "tag": 1, "row": [0, 2],
        "scanned_snapshot": 0, "scanned_generation": world.executor.generation});
    let repairs = json!([
        {"id": 1, "object": source, "description": "", "change": {"repair": {"destroy": assets}}},
        {"id": 2, "object": target, "description": "", "change": {"recreate": recreation}},
    ]);
    let action =
        json!({"kind": "apply_repairs", "operator": "o", "ticket": "t", "repairs": repairs});
    world.submit_action(OPERATOR, action);
    let records = super::transfers::summarize_records(&mut world);
    let sum_gold = |counterparty| {
        let records = records.iter().filter(|it| (it.0, it.1) == (source, counterparty));
        records.map(|(_, _, gold, _)| gold).sum::<i128>()
    };
    assert_eq!([Some(target), None].map(sum_gold), [0, -5], "{records:?}");
    assert_eq!([source, target].map(|id| world.get_balance(id, Currency::GOLD)), [0, 0]);
}
