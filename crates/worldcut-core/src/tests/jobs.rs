//! Tests of jobs.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::*;
use crate::api::{Error, MAX_PENDING_JOBS};
use crate::compatibility::CompatibilityReport;

/// Fails for 0, and panics for 1.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, reply = u64, crate = crate::api)]
struct Square {
    value: u64,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, reply = u64, crate = crate::api)]
struct MintResult;

fn register_without_job(game: &mut Game) {
    game.add_action("square", |cx, square: Square| cx.start_job(square, MintResult));
    game.add_continuation(|cx, MintResult, result: Result<u64>| {
        cx.mint_currency(Currency::GOLD, result.clone()?, 0)?;
        cx.reply(result?)
    });
}

fn create_world() -> (TestWorld, ObjectId) {
    let mut world = TestWorld::new(|game| {
        register_without_job(game);
        game.add_job(|Square { value }| match value {
            0 => Err(Error::new("deliberate", "")),
            1 => std::panic::resume_unwind(Box::new(())),
            _ => Ok(value * value),
        });
    });
    let player = world.create_object(ShardId(0), "player", |_| Ok(()));
    (world, player)
}

#[test]
fn a_continuation_gets_the_value_the_error_or_the_panic_of_its_job() {
    let (mut world, player) = create_world();
    let results = [3, 0, 1].map(|value| {
        world.run_action(player, json!({"kind": "square", "value": value})).map_err(|it| it.code)
    });
    assert_eq!(results, [Ok(json!(9)), Err("deliberate".into()), Err(Error::INTERNAL.into())]);
}

#[test]
fn a_continuation_runs_once_after_a_migration_and_a_rollback_to_any_step() {
    for step_count in 0..8 {
        let (mut world, player) = create_world();
        let action = world.submit_action(player, json!({"kind": "square", "value": 3}));
        world.run_handler(player, |cx| cx.migrate_to(ShardId(9))).unwrap();
        (0..step_count).for_each(|_| _ = world.deliver_message());
        world.take_snapshot();
        world.deliver_all_messages();
        world.roll_back();
        world.deliver_all_messages();
        world.take_snapshot();
        assert_eq!(world.get_action_state(action), ActionState::Durable(Ok(json!(9))));
        assert_eq!(world.get_balance(player, Currency::GOLD), 9, "after {step_count} steps");
    }
}

#[test]
fn quarantined_jobs_wait_up_to_the_limit_and_a_patch_must_keep_their_function() {
    let (mut world, player) = create_world();
    world.set_quarantine::<Square>(true);
    let start_job = |cx: &mut Context| cx.start_job(Square { value: 2 }, MintResult).map(drop);
    (0..MAX_PENDING_JOBS).for_each(|_| world.run_handler(player, start_job).unwrap());
    assert!(!world.run_job());
    assert_eq!(world.run_handler(player, start_job).unwrap_err().code, Error::QUARANTINED);
    let mut patched = Game::new(Json::Null);
    register_without_job(&mut patched);
    patched.add_type::<Square>();
    let failures = [&world.game, &patched].map(|game| {
        let rows = world.shards[0].table.list_rows().map(|(id, key, row)| (id, key, &row[..]));
        CompatibilityReport::check_shard(game, rows, &Default::default())
            .unwrap()
            .describe_failure()
    });
    assert_eq!(failures.map(|failure| failure.is_some()), [false, true]);
    world.set_quarantine::<Square>(false);
    world.deliver_all_messages();
    assert_eq!(world.get_balance(player, Currency::GOLD), 4 * MAX_PENDING_JOBS as u64);
}

#[test]
fn the_limit_counts_the_jobs_that_the_running_handler_has_started() {
    let (mut world, player) = create_world();
    let error_codes = world.run_handler(player, |cx| {
        let results = (0..=MAX_PENDING_JOBS).map(|_| cx.start_job(Square { value: 2 }, MintResult));
        Ok(Vec::from_iter(results.filter_map(|result| Some(result.err()?.code))))
    });
    assert_eq!(error_codes.unwrap(), [Error::OVERLOADED]);
}

#[test]
fn a_credit_handler_can_start_jobs() {
    let (mut world, player) = create_world();
    world.game.add_credit_handler("player", |cx, _| {
        [2, 3]
            .into_iter()
            .try_for_each(|value| cx.start_job(Square { value }, MintResult).map(drop))
    });
    let pay = |cx: &mut Context| {
        cx.mint_currency(Currency::GOLD, 100, 0)?;
        cx.credit_object(player, Pocket::Main)
    };
    world.run_handler(ObjectId(0), pay).unwrap();
    world.run_ticks(3);
    assert_eq!(world.get_balance(player, Currency::GOLD), 113);
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3, reply = String, crate = crate::api)]
struct GenerateText {
    byte_count: usize,
}

/// Mints one gold, and adds a row.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 4, crate = crate::api)]
struct RecordText;

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 5, key = u64, crate = crate::api)]
struct Receipt(Vec<u8>);

fn write_receipt(cx: &mut Context, byte_count: usize) -> Result<()> {
    let key = cx.generate_id()?.0;
    cx.set(key, Receipt(vec![0; byte_count]));
    Ok(())
}

/// `RecordText` panics while the returned flag is set.
fn create_text_world() -> (TestWorld, ObjectId, Arc<AtomicBool>) {
    let is_faulty = Arc::new(AtomicBool::new(false));
    let flag = is_faulty.clone();
    let mut world = TestWorld::new(|game| {
        game.add_component::<Receipt>();
        game.add_job(|GenerateText { byte_count }| Ok("x".repeat(byte_count)));
        game.add_input("generate", |cx, job: GenerateText| {
            _ = cx.start_job(job, RecordText)?;
            write_receipt(cx, 1)
        });
        game.add_continuation(move |cx, RecordText, _: Result<String>| {
            if flag.load(Relaxed) {
                std::panic::resume_unwind(Box::new(()));
            }
            write_receipt(cx, 1)?;
            cx.mint_currency(Currency::GOLD, 1, 0)?;
            cx.reply(())
        });
    });
    let player = world.create_object(ShardId(0), "player", |_| Ok(()));
    (world, player, is_faulty)
}

fn start_text_jobs(world: &mut TestWorld, player: ObjectId, job_count: usize, byte_count: usize) {
    let start_jobs = |cx: &mut Context| {
        for _ in 0..job_count {
            _ = cx.start_job(GenerateText { byte_count }, RecordText)?;
        }
        write_receipt(cx, 1)
    };
    world.run_handler(player, start_jobs).unwrap();
}

#[test]
fn a_continuation_runs_again_if_any_kind_of_handler_had_effects_after_starting_its_job() {
    let (mut world, player, is_faulty) = create_text_world();
    is_faulty.store(true, Relaxed);
    world.send_input(player, json!({"kind": "generate", "byte_count": 1}));
    start_text_jobs(&mut world, player, 3, 1);
    world.run_ticks(2);
    assert_eq!(world.get_balance(player, Currency::GOLD), 0);
    is_faulty.store(false, Relaxed);
    world.run_ticks(100);
    assert_eq!(world.get_balance(player, Currency::GOLD), 4);
}

#[test]
fn waiting_replies_do_not_count_toward_the_size_limit_of_their_object() {
    for is_quarantined in [true, false] {
        let (mut world, player, is_faulty) = create_text_world();
        let set_fault = |world: &mut TestWorld, has_fault| match is_quarantined {
            true => world.set_quarantine::<RecordText>(has_fault),
            false => is_faulty.store(has_fault, Relaxed),
        };
        set_fault(&mut world, true);
        start_text_jobs(&mut world, player, 40, 512 << 10);
        world.run_ticks(2);
        assert_eq!(world.get_balance(player, Currency::GOLD), 0);
        world.run_handler(player, |cx| write_receipt(cx, 1)).unwrap();
        let fill = |cx: &mut Context| (0..40).try_for_each(|_| write_receipt(cx, 512 << 10));
        assert_eq!(world.run_handler(player, fill).unwrap_err().code, Error::LIMIT_EXCEEDED);
        let start_job =
            |cx: &mut Context| cx.start_job(GenerateText { byte_count: 1 }, RecordText).map(drop);
        assert_eq!(world.run_handler(player, start_job).unwrap_err().code, Error::OVERLOADED);
        set_fault(&mut world, false);
        world.run_ticks(100);
        assert_eq!(world.get_balance(player, Currency::GOLD), 40, "{is_quarantined}");
    }
}
