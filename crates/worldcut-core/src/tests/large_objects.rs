//! The cost and the results of operations on objects with many rows.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::*;
use crate::api::{Asset, Error, Message};
use crate::world::{MAX_LEAF_LENGTH, STEP_COUNT};

const LOT_COUNT: u64 = 20_000;
/// An operation edits a few leaves. A scan of the items alone would take [`LOT_COUNT`] steps.
const MAX_OPERATION_STEPS: usize = 8 * MAX_LEAF_LENGTH;

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 1, key = u64, crate = crate::api)]
struct Lot;

type Operation = fn(&mut Context, u64) -> Result<()>;

/// Returns a world, and an object that has, for each lot, a row, an item in the main pocket, and
/// an escrow pocket with an item and gold.
fn create_house() -> (TestWorld, ObjectId) {
    let mut world = TestWorld::new(|game| game.add_component::<Lot>());
    let house = world.create_object(ShardId(0), "house", |cx| {
        cx.mint_currency(Currency::GOLD, LOT_COUNT, 0)?;
        for lot in 0..LOT_COUNT {
            let assets = [Asset::Item(cx.mint_item(lot, 0)?), Asset::Amount(Currency::GOLD, 1)];
            cx.move_assets(Pocket::Main, Pocket::Escrow(lot), &assets)?;
            cx.mint_item(lot, 0)?;
            cx.set(LOT_COUNT + lot, Lot);
        }
        Ok(())
    });
    world.take_snapshot();
    (world, house)
}

fn count_steps(run: impl FnOnce()) -> usize {
    STEP_COUNT.set(0);
    run();
    STEP_COUNT.get()
}

const OPERATIONS: [(&str, Operation); 5] = [
    ("empty an escrow", |cx, index| cx.destroy_assets(Pocket::Escrow(index), &[Asset::All], 0)),
    ("move the first item", |cx, _| {
        let item = cx.get_next_item(Pocket::Main, None).unwrap();
        cx.move_assets(Pocket::Main, Pocket::Escrow(LOT_COUNT), &[Asset::Item(item)])?;
        assert_eq!(cx.list_items(Pocket::Attached).count(), 0);
        cx.move_assets(Pocket::Attached, Pocket::Main, &[Asset::All])
    }),
    ("remove the first row", |cx, index| {
        let (key, Lot) = cx.get_next(None)?.unwrap();
        assert_eq!(key, LOT_COUNT + index);
        cx.remove::<Lot>(key).map(drop)
    }),
    ("insert a first row", |cx, index| {
        cx.set(LOT_COUNT - 1 - index, Lot);
        Ok(())
    }),
    ("mint an item", |cx, index| cx.mint_item(index, 0).map(drop)),
];

#[test]
fn no_operation_or_its_undo_scans_the_object_or_the_staged_rows() {
    let (mut world, house) = create_house();
    for (name, operation) in OPERATIONS {
        for call_count in [1, LOT_COUNT / 2] {
            let step_count = count_steps(|| {
                let mut indexes = 0..call_count;
                let handler = |cx: &mut Context| indexes.try_for_each(|index| operation(cx, index));
                world.run_handler(house, handler).unwrap();
                world.roll_back();
            });
            let mean = step_count / call_count as usize;
            assert!(
                mean < MAX_OPERATION_STEPS,
                "{name}: {mean} steps in each of {call_count} calls"
            );
        }
    }
    world.take_snapshot();
}

/// The keys of an object's lots, and the escrow key and id of each of its items.
#[derive(Clone, Default)]
struct Model {
    lots: BTreeSet<u64>,
    items: BTreeSet<(u64, ItemId)>,
}

/// Checks and then changes a run of neighboring lots and items.
fn edit_random_run(cx: &mut Context, model: &mut Model, random: &mut Pcg64Mcg) -> Result<()> {
    let (escrow, is_growing) = (random.random_range(0..3), random.random_bool(0.5));
    let after_lot = random.random_bool(0.7).then(|| u64::MAX - random.random_range(0..500));
    let after_item = model.items.iter().nth(random.random_range(0..500)).map(|(_, item)| *item);
    for _ in 0..random.random_range(0..40) {
        let lot = cx.get_next::<Lot>(after_lot)?.map(|(key, Lot)| key);
        assert_eq!(lot, model.lots.iter().copied().find(|key| Some(*key) > after_lot));
        let item = cx.get_next_item(Pocket::Escrow(escrow), after_item);
        let expected = model.items.iter().find(|it| it.0 == escrow && Some(it.1) > after_item);
        assert_eq!(item, expected.map(|(_, item)| *item));
        if is_growing {
            let (key, item) = (u64::MAX - random.random_range(0..500), cx.mint_item(0u64, 0)?);
            cx.set(key, Lot);
            cx.move_assets(Pocket::Main, Pocket::Escrow(escrow), &[Asset::All])?;
            model.lots.insert(key);
            model.items.insert((escrow, item));
            continue;
        }
        if let Some(key) = lot {
            cx.remove::<Lot>(key)?;
            model.lots.remove(&key);
        }
        if let Some(item) = item {
            model.items.remove(&(escrow, item));
            let (from, assets) = (Pocket::Escrow(escrow), [Asset::Item(item)]);
            if let target @ 0..3 = random.random_range(0..12) {
                cx.move_assets(from, Pocket::Escrow(target), &assets)?;
                model.items.insert((target, item));
            } else {
                cx.destroy_assets(from, &assets, 0)?;
            }
        }
    }
    Ok(())
}

#[test]
fn ordered_reads_match_a_model_across_commits_failures_rollbacks_and_migrations() {
    for seed in 0..10 {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let mut world = TestWorld::new(|game| game.add_component::<Lot>());
        let object = world.create_object(ShardId(0), "house", |_| Ok(()));
        world.take_snapshot();
        let (mut model, mut saved) = (Model::default(), Model::default());
        for _ in 0..60 {
            let result = world.run_handler(object, |cx| {
                let mut staged = model.clone();
                (0..12).try_for_each(|_| edit_random_run(cx, &mut staged, &mut random))?;
                assert_eq!(cx.holds_assets(), !staged.items.is_empty(), "seed {seed}");
                cx.migrate_to(ShardId(random.random_bool(0.1).into()))?;
                random.random_bool(0.9).then_some(staged).ok_or(Error::new("refused", ""))
            });
            model = result.unwrap_or(model);
            if random.random_bool(0.4) {
                world.take_snapshot();
                saved = model.clone();
            } else if random.random_bool(0.2) {
                world.roll_back();
                model = saved.clone();
            }
        }
        assert!(model.items.len() > MAX_LEAF_LENGTH, "seed {seed} must reach a large object");
    }
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, reply = String, crate = crate::api)]
struct Cross {
    index: u16,
}

#[test]
fn pipelined_crossings_journal_few_rows_and_keep_every_result() {
    const CROSSING_COUNT: u16 = 1_000;
    // Some results are errors, and some are too long for a page.
    let get_result = |index: u16| match index % 300 {
        7 => Err(Error::new("refused", index.to_string())),
        130 => Ok("x".repeat(2_000)),
        _ => Ok(index.to_string()),
    };
    let mut world = TestWorld::new(|game| {
        game.add_action("cross", move |cx, Cross { index }| {
            cx.migrate_to(ShardId(1 - index % 2))?;
            cx.reply(get_result(index)?)
        });
    });
    let player = world.create_object(ShardId(0), "player", |_| Ok(()));
    let submit_crossing = |index| {
        let action = world.submit_action(player, json!({"kind": "cross", "index": index}));
        world.deliver_all_messages();
        let entry_count = world.shards[0].table.rotate_journal().get_row_entries().len();
        assert!(entry_count < 250, "crossing {index} journals {entry_count} rows");
        action
    };
    let actions = Vec::from_iter((0..CROSSING_COUNT).map(submit_crossing));
    // The client forgets the provisional results, and queries them from the stored rows.
    world.attach_all_clients();
    for (index, action) in (0..).zip(actions) {
        let expected = ActionState::Provisional(get_result(index).map(Json::from));
        assert_eq!(world.get_action_state(action), expected);
    }
}

#[test]
fn unacknowledged_results_ask_for_a_snapshot_although_migrations_pack_them() {
    let mut world = TestWorld::new(|game| {
        game.add_action("cross", |cx, Cross { index }| {
            cx.migrate_to(ShardId(index / 1_000 % 2))?;
            cx.reply(String::new())
        });
    });
    let player = world.create_object(ShardId(0), "player", |_| Ok(()));
    for index in 0..5_000 {
        assert!(index > 3_000 || world.executor.low_budget_epoch.is_none());
        world.submit_action(player, json!({"kind": "cross", "index": index}));
        world.deliver_all_messages();
    }
    assert_eq!(world.executor.low_budget_epoch, Some(world.executor.epoch));
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 3, key = u64, crate = crate::api)]
struct Letter(String);

/// A tick can start only between two steps, so the bytes that one step encodes delay it.
#[test]
#[should_panic(expected = "one step of the migration has encoded")]
fn known_issue_a_migration_encodes_a_large_object_in_several_steps() {
    const ROW_COUNT: u64 = 3_000;
    const MAX_STEP_BYTES: usize = 4 << 20;
    let mut world = TestWorld::new(|game| game.add_component::<Letter>());
    let mailbox = world.create_object(ShardId(0), "mailbox", |cx| {
        (0..ROW_COUNT).for_each(|key| cx.set(key, Letter("x".repeat(4 << 10))));
        Ok(())
    });
    world.run_handler(mailbox, |cx| cx.migrate_to(ShardId(1))).unwrap();
    let byte_count: usize = world.in_flight.iter().map(Vec::len).sum();
    world.run_ticks(100);
    assert_eq!(world.find_shard(mailbox), Some(ShardId(1)));
    world.get_component::<Letter>(mailbox, ROW_COUNT - 1).unwrap();
    assert!(
        byte_count <= MAX_STEP_BYTES,
        "one step of the migration has encoded {byte_count} bytes"
    );
}
