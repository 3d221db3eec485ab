//! An exchange of two steps whose continuation is quarantined, panics, or fails after a refund.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use serde_json::json;
use worldcut_protocol::protocol::traffic::Pressure;

use super::*;
use crate::api::{Asset, Error, Outcome, Stored};
use crate::compatibility::CompatibilityReport;
use crate::world::ContinuationRetry;

const GOLD: Currency = Currency::GOLD;
const ORE: Currency = Currency(1);
const INITIAL_AMOUNT: u64 = 1_000;

/// The player escrows a fee, takes ore from the guild, and turns both into an item.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, crate = crate::api)]
struct Craft {
    guild: ObjectId,
    error_code: Option<String>,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, crate = crate::api)]
struct TakeOre;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3, crate = crate::api)]
struct Forge(Craft, Pocket);

fn forge(cx: &mut Context, Forge(craft, fee): Forge, reply: Result<()>) -> Outcome<Forge> {
    reply?;
    let ore = [Asset::Amount(ORE, 1)];
    if let Some(code) = craft.error_code {
        cx.move_assets(fee, Pocket::Main, &[Asset::All])?;
        cx.credit_assets(craft.guild, Pocket::Main, &ore)?;
        return cx.reply_error(Error::new(code, "x".repeat(5_000)));
    }
    cx.destroy_assets(fee, &[Asset::All], 0)?;
    cx.destroy_assets(Pocket::Main, &ore, 0)?;
    cx.mint_item((), 0)?;
    cx.reply(())
}

type ForgeHandler = fn(&mut Context, Forge, Result<()>) -> Outcome<Forge>;

/// Replaces the game by one with `continuation`, as a patch does.
fn install_game(world: &mut TestWorld, continuation: ForgeHandler) {
    world.game = Game::new(Json::Null);
    world.game.add_action("craft", |cx, craft: Craft| {
        let fee = cx.create_escrow();
        cx.move_assets(Pocket::Main, fee, &[Asset::Amount(GOLD, 1)])?;
        cx.call_then(craft.guild, TakeOre, &[], Forge(craft, fee))
    });
    world.game.add_handler("guild", |cx, TakeOre| {
        cx.move_assets(Pocket::Main, Pocket::Attached, &[Asset::Amount(ORE, 1)])?;
        cx.reply(())
    });
    world.game.add_continuation(continuation);
}

/// Returns a world, its player and its guild.
fn create_world() -> (TestWorld, ObjectId, ObjectId) {
    let mut world = TestWorld::new(|_| {});
    install_game(&mut world, forge);
    let [player, guild] =
        [(0, "player", GOLD), (1, "guild", ORE)].map(|(shard, kind, currency)| {
            world.create_object(ShardId(shard), kind, |cx| {
                cx.mint_currency(currency, INITIAL_AMOUNT, 0)
            })
        });
    (world, player, guild)
}

#[test]
fn a_quarantined_continuation_runs_once_after_a_migration_and_rollbacks() {
    let (mut world, player, guild) = create_world();
    world.set_quarantine::<Forge>(true);
    let action = world.submit_action(player, json!({"kind": "craft", "guild": guild}));
    world.run_ticks(3);
    assert_eq!(world.get_action_state(action), ActionState::Pending);
    assert_eq!(world.get_balance(player, ORE), 0, "another handler could spend the guild's ore");
    world.run_handler(player, |cx| cx.migrate_to(ShardId(7))).unwrap();
    world.take_snapshot();
    world.set_quarantine::<Forge>(false);
    for _ in 0..2 {
        world.roll_back();
        assert_eq!(world.get_action_state(action), ActionState::Pending);
        world.run_ticks(3);
        assert_eq!(world.get_action_state(action), ActionState::Provisional(Ok(Json::Null)));
        assert_eq!((world.list_items(player).len(), world.get_balance(player, ORE)), (1, 0));
    }
    world.take_snapshot();
}

#[test]
fn a_release_resumes_a_backlog_over_several_ticks_beside_one_that_stays_quarantined() {
    let (mut world, player, guild) = create_world();
    let other = world.create_object(ShardId(0), "player", |cx| cx.mint_currency(GOLD, 400, 0));
    world.set_quarantine::<Forge>(true);
    for actor in [player, other].repeat(400) {
        world.submit_action(actor, json!({"kind": "craft", "guild": guild}));
    }
    world.run_ticks(2);
    world.set_quarantine::<Forge>(false);
    world.executor.quarantined.insert(HandlerId { object: player, tag: Forge::TAG });
    let mut count_items_after_tick = |pressure| {
        world.executor.pressure = pressure;
        world.run_ticks(1);
        [player, other].map(|actor| world.list_items(actor).len())
    };
    assert_eq!([Pressure::Elevated; 4].map(&mut count_items_after_tick), [[0, 0]; 4]);
    let counts = [Pressure::Normal; 4].map(count_items_after_tick);
    assert_eq!(counts, [[0, 0], [0, 112], [0, 368], [0, 400]]);
    world.take_snapshot();
}

/// Continuations that panic, and that cannot commit because they make two steps.
const FAULTY_CONTINUATIONS: [ForgeHandler; 2] = [
    |_, _, _| std::panic::resume_unwind(Box::new(())),
    |cx, state, reply| forge(cx, state, reply).and_then(|_| cx.reply(())),
];

#[test]
fn a_faulty_continuation_finishes_its_exchange_once_after_a_patch() {
    for continuation in FAULTY_CONTINUATIONS {
        // The zone's object refuses the request, so that the fee is the only effect.
        for (is_refused, expected) in
            [(false, (1, INITIAL_AMOUNT - 1)), (true, (0, INITIAL_AMOUNT))]
        {
            let (mut world, player, guild) = create_world();
            install_game(
                &mut world,
                if is_refused { FAULTY_CONTINUATIONS[0] } else { continuation },
            );
            let guild = if is_refused { ObjectId(0) } else { guild };
            let result = world.run_action(player, json!({"kind": "craft", "guild": guild}));
            assert_eq!(result.unwrap_err().code, Error::INCOMPLETE);
            world.run_ticks(130);
            world.run_handler(player, |cx| cx.migrate_to(ShardId(7))).unwrap();
            world.take_snapshot();
            world.roll_back();
            install_game(&mut world, |cx, Forge(craft, fee), reply| match reply {
                Ok(()) => forge(cx, Forge(craft, fee), reply),
                Err(error) => {
                    cx.move_assets(fee, Pocket::Main, &[Asset::All])?;
                    cx.reply_error(error)
                }
            });
            world.set_quarantine::<Forge>(true);
            world.run_ticks(70);
            assert_eq!(world.get_balance(player, GOLD), INITIAL_AMOUNT - 1);
            world.set_quarantine::<Forge>(false);
            world.run_ticks(130);
            assert_eq!((world.list_items(player).len(), world.get_balance(player, GOLD)), expected);
            assert!(world.shards[7].table.indexes.timers.is_empty());
        }
    }
}

#[test]
fn a_patch_cannot_remove_a_continuation_that_will_run_again() {
    let (mut world, player, guild) = create_world();
    install_game(&mut world, FAULTY_CONTINUATIONS[0]);
    world.run_action(player, json!({"kind": "craft", "guild": guild})).unwrap_err();
    let check_patch = |game: &Game| {
        let rows = world.shards[0].table.list_rows().map(|(id, key, row)| (id, key, &row[..]));
        CompatibilityReport::check_shard(game, rows, &Default::default())
            .unwrap()
            .describe_failure()
    };
    assert_eq!(check_patch(&world.game), None);
    assert!(check_patch(&Game::new(Json::Null)).is_some_and(|it| it.contains("as Continuation")));
}

#[test]
fn an_error_reply_commits_the_refund() {
    // The second code would tell the client that the guild's step did not happen.
    for (code, expected_code) in [("cracked", "cracked"), (Error::OVERLOADED, Error::INCOMPLETE)] {
        let (mut world, player, guild) = create_world();
        let action = json!({"kind": "craft", "guild": guild, "error_code": code});
        let error = world.run_action(player, action).unwrap_err();
        assert_eq!((&*error.code, error.message.len()), (expected_code, 1_024));
        let balances = [(player, GOLD), (player, ORE), (guild, ORE)];
        let balances = balances.map(|(object, currency)| world.get_balance(object, currency));
        assert_eq!(balances, [INITIAL_AMOUNT, 0, INITIAL_AMOUNT]);
    }
}

/// Its handler keeps `fee` of the attached gold, and replies with an error.
#[derive(Clone, Copy, Serialize, Deserialize, Message)]
#[worldcut(tag = 4, crate = crate::api)]
struct Apply {
    fee: u64,
}

#[test]
fn a_caller_learns_whether_an_error_reply_has_committed_anything() {
    let (mut world, player, guild) = create_world();
    world.game.add_action("apply", move |cx, apply: Apply| {
        cx.call_then(guild, apply, &[Asset::Amount(GOLD, 5 * apply.fee)], apply)
    });
    world.game.add_handler("guild", |cx, Apply { fee }| {
        cx.move_assets(Pocket::Attached, Pocket::Main, &[Asset::Amount(GOLD, fee)])?;
        cx.reply_error(Error::new("rejected", ""))
    });
    world.game.add_continuation(|_, _: Apply, reply: Result<()>| {
        Err(Error::new(Error::UNREADABLE, reply.unwrap_err().code))
    });
    for (fee, expected_code) in [(0, Error::UNREADABLE), (1, Error::INCOMPLETE)] {
        let error = world.run_action(player, json!({"kind": "apply", "fee": fee})).unwrap_err();
        assert!(error.code == expected_code && error.message.ends_with("rejected"), "{error}");
        assert_eq!(world.get_balance(player, GOLD), INITIAL_AMOUNT - fee);
    }
}

#[test]
fn an_error_reply_after_a_payment_never_says_that_the_action_had_no_effect() {
    let (mut world, player, guild) = create_world();
    world.game.add_action("apply", move |cx, Apply { fee }| {
        cx.credit_assets(guild, Pocket::Main, &[Asset::Amount(GOLD, fee)])?;
        cx.reply_error(Error::new(Error::OVERLOADED, "a later `send` has failed"))
    });
    for (fee, expected_code) in [(0, Error::OVERLOADED), (1, Error::INCOMPLETE)] {
        let error = world.run_action(player, json!({"kind": "apply", "fee": fee})).unwrap_err();
        assert_eq!((&*error.code, world.get_balance(guild, GOLD)), (expected_code, fee));
    }
}

/// Calls the zone's object, which has no handler for it, with one gold attached.
#[derive(Clone, Copy, Serialize, Deserialize, Message)]
#[worldcut(tag = 5, crate = crate::api)]
struct Loot {
    /// The index in [`EFFECTS`] of what the handler does before its call, and of what it does after.
    effects: [usize; 2],
}

const EFFECTS: [fn(&mut Context) -> Result<()>; 5] = [
    |_| Ok(()),
    |cx| cx.mint_currency(GOLD, 1, 0),
    |cx| cx.move_assets(Pocket::Main, Pocket::Escrow(1), &[Asset::Amount(GOLD, 1)]),
    |cx| cx.send(cx.get_id(), TakeOre, &[]),
    |cx| cx.migrate_to(ShardId(cx.get_shard().0 + 1)),
];

#[test]
fn a_refused_call_is_incomplete_exactly_if_its_handler_has_other_effects() {
    fn loot(cx: &mut Context, loot: Loot) -> Outcome<Loot> {
        EFFECTS[loot.effects[0]](cx)?;
        let step = cx.call(ObjectId(0), loot, &[Asset::Amount(GOLD, 1)])?;
        EFFECTS[loot.effects[1]](cx).map(|()| step)
    }
    for kind in ["loot", "limited_loot", "delegate"] {
        let (mut world, player, _) = create_world();
        world.game.add_action("loot", loot);
        world.game.add_action("limited_loot", loot);
        world.game.limit_action_rate("limited_loot", 99, std::time::Duration::from_secs(1));
        world.game.add_action("delegate", |cx, it: Loot| cx.call(cx.get_id(), it, &[]));
        world.game.add_handler("player", loot);
        for effects in (0..EFFECTS.len()).flat_map(|index| [[index, 0], [0, index]]) {
            let result = world.run_action(player, json!({"kind": kind, "effects": effects}));
            let expected = if effects == [0, 0] { Error::UNSUPPORTED } else { Error::INCOMPLETE };
            assert_eq!(result.unwrap_err().code, expected, "{kind} with {effects:?}");
        }
    }
}

#[test]
fn the_retries_of_an_object_are_limited_and_back_off_and_all_finish_after_a_patch() {
    static ATTEMPT_COUNT: AtomicU64 = AtomicU64::new(0);
    let (mut world, player, guild) = create_world();
    install_game(&mut world, |_, _, _| {
        ATTEMPT_COUNT.fetch_add(1, Ordering::Relaxed);
        std::panic::resume_unwind(Box::new(()))
    });
    let craft = json!({"kind": "craft", "guild": guild});
    for index in 0..40 {
        let expected = if index < 32 { Error::INCOMPLETE } else { Error::OVERLOADED };
        assert_eq!(world.run_action(player, craft.clone()).unwrap_err().code, expected);
    }
    world.run_ticks(3_500);
    assert_eq!(ATTEMPT_COUNT.load(Ordering::Relaxed), 32 * 7);
    install_game(&mut world, forge);
    world.run_ticks(1_200);
    world.run_action(player, craft).unwrap();
    let actual = (world.list_items(player).len(), world.get_balance(player, GOLD));
    assert_eq!(actual, (33, INITIAL_AMOUNT - 33));
}

#[test]
fn a_retry_that_is_overloaded_runs_again() {
    let (mut world, player, guild) = create_world();
    install_game(&mut world, FAULTY_CONTINUATIONS[0]);
    world.run_action(player, json!({"kind": "craft", "guild": guild})).unwrap_err();
    install_game(&mut world, |_, _, _| Err(Error::new(Error::OVERLOADED, "the outbox is full")));
    world.run_ticks(70);
    install_game(&mut world, forge);
    world.run_ticks(130);
    assert_eq!(world.list_items(player).len(), 1);
}

#[test]
fn a_first_run_that_is_overloaded_runs_again() {
    let (mut world, player, guild) = create_world();
    install_game(&mut world, |_, _, _| Err(Error::new(Error::OVERLOADED, "the outbox is full")));
    let result = world.run_action(player, json!({"kind": "craft", "guild": guild}));
    assert_eq!(result.unwrap_err().code, Error::INCOMPLETE);
    install_game(&mut world, forge);
    world.run_ticks(70);
    assert_eq!(world.list_items(player).len(), 1);
    assert!(world.shards[0].table.indexes.timers.is_empty());
}

#[test]
fn a_continuation_that_quotes_its_temporary_reply_does_not_run_again() {
    let (mut world, player, guild) = create_world();
    install_game(&mut world, |_, _, reply| {
        let error = reply.unwrap_err();
        Err(Error::new(error.code.clone(), format!("the guild has no ore: {error}")))
    });
    world.set_quarantine::<TakeOre>(true);
    let error = world.run_action(player, json!({"kind": "craft", "guild": guild})).unwrap_err();
    assert!(error.message.contains("the guild has no ore"), "{error}");
    assert!(world.shards[0].table.indexes.timers.is_empty());
}

/// Returns a world whose player has run `craft` with a continuation that panics, and that player.
fn create_world_with_retry() -> (TestWorld, ObjectId) {
    let (mut world, player, guild) = create_world();
    install_game(&mut world, FAULTY_CONTINUATIONS[0]);
    world.run_action(player, json!({"kind": "craft", "guild": guild})).unwrap_err();
    (world, player)
}

#[test]
fn no_other_handler_can_spend_the_assets_of_a_reply_that_waits_for_a_retry() {
    let (mut world, player) = create_world_with_retry();
    for shard in [7, 2] {
        let spend_ore =
            |cx: &mut Context| cx.destroy_assets(Pocket::Main, &[Asset::Amount(ORE, 1)], 0);
        let error = world.run_handler(player, spend_ore).unwrap_err();
        assert_eq!(error.code, Error::INSUFFICIENT_FUNDS);
        world.run_handler(player, |cx| cx.migrate_to(ShardId(shard))).unwrap();
        world.take_snapshot();
        world.roll_back();
        world.run_ticks(1_500);
    }
    install_game(&mut world, forge);
    world.run_ticks(1_200);
    assert_eq!((world.list_items(player).len(), world.get_balance(player, ORE)), (1, 0));
    world.take_snapshot();
}

#[test]
fn a_retry_that_ends_with_an_error_leaves_the_assets_of_its_reply_in_the_main_pocket() {
    let (mut world, player) = create_world_with_retry();
    assert_eq!(world.get_balance(player, ORE), 0);
    install_game(&mut world, |_, _, _| Err(Error::new("cracked", "")));
    world.run_ticks(70);
    assert_eq!(world.get_balance(player, ORE), 1);
    assert!(world.shards[0].table.indexes.timers.is_empty());
}

#[test]
fn a_continuation_that_rewords_its_temporary_reply_holds_its_refund_for_a_limited_time() {
    let (mut world, player, guild) = create_world();
    world.game.add_action("apply", move |cx, apply: Apply| {
        let item = cx.mint_item((), 0)?;
        cx.call_then(guild, TakeOre, &[Asset::Amount(GOLD, apply.fee), Asset::Item(item)], apply)
    });
    world.game.add_continuation(|_, _: Apply, reply: Result<()>| {
        Err(Error::new(reply.unwrap_err().code, "the guild is closed"))
    });
    world.set_quarantine::<TakeOre>(true);
    world.run_action(player, json!({"kind": "apply", "fee": 5})).unwrap_err();
    for expected in [(INITIAL_AMOUNT - 5, 0), (INITIAL_AMOUNT, 1), (INITIAL_AMOUNT, 1)] {
        world.run_ticks(1_600);
        assert_eq!((world.get_balance(player, GOLD), world.list_items(player).len()), expected);
    }
}

#[test]
fn a_continuation_runs_again_if_the_engine_refuses_its_own_call_as_it_did_the_callee() {
    let (mut world, player, guild) = create_world();
    world.game.add_action("apply", move |cx, apply: Apply| {
        cx.move_assets(Pocket::Main, Pocket::Escrow(1), &[Asset::Amount(GOLD, apply.fee)])?;
        cx.call_then(guild, apply, &[], apply)
    });
    world.game.add_handler("guild", |cx, _: Apply| cx.call(cx.get_id(), TakeOre, &[]));
    world.game.add_continuation(move |cx, _: Apply, reply: Result<()>| {
        cx.move_assets(Pocket::Escrow(1), Pocket::Main, &[Asset::All])?;
        cx.send(guild, TakeOre, &[])?;
        cx.reply_error(reply.unwrap_err())
    });
    world.submit_action(player, json!({"kind": "apply", "fee": 5}));
    // Timers wait under pressure on their own server, but not under that of the guild's.
    let server = world.executor.owners[1];
    world.executor.congested.insert(server, Pressure::Full);
    world.run_ticks(3_200);
    assert_eq!(world.get_balance(player, GOLD), INITIAL_AMOUNT - 5);
    world.executor.congested.clear();
    world.run_ticks(1_200);
    assert_eq!(world.get_balance(player, GOLD), INITIAL_AMOUNT);
}

#[test]
fn an_error_reply_without_a_refund_never_says_that_the_first_step_had_no_effect() {
    let (mut world, player, guild) = create_world();
    world.game.add_action("apply", move |cx, apply: Apply| {
        if apply.fee > 0 {
            cx.destroy_assets(Pocket::Main, &[Asset::Amount(GOLD, apply.fee)], 0)?;
        }
        cx.call_then(guild, TakeOre, &[], apply)
    });
    world.game.add_continuation(|cx, Apply { fee }, reply: Result<()>| {
        if fee == 2 {
            cx.mint_currency(GOLD, fee, 0)?;
        }
        cx.reply_error(reply.unwrap_err())
    });
    world.set_quarantine::<TakeOre>(true);
    let codes = [0, 1, 2].map(|fee| {
        world.run_action(player, json!({"kind": "apply", "fee": fee})).unwrap_err().code
    });
    assert_eq!(codes, [Error::QUARANTINED, Error::INCOMPLETE, Error::QUARANTINED]);
}

#[test]
fn a_retry_of_version_0_stays_readable() {
    // `Sender::Player`, an empty continuation with tag 3, an empty reply with tag 9, and 60 ticks.
    let retry = ContinuationRetry::upgrade_from(0, &[0, 3, 0, 0, 0, 9, 0, 0, 60]).unwrap();
    assert_eq!((retry.get_continuation().tag, retry.get_reply().unwrap().tag), (3, 9));
}
