//! Tests of the wall clock and its timers.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::*;

const HOUR: Duration = Duration::from_secs(3_600);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, crate = crate::api)]
struct Payday(SystemTime);

fn create_world() -> (TestWorld, ObjectId) {
    let mut world = TestWorld::new(|game| {
        game.add_handler("player", |cx, Payday(due)| {
            assert!(cx.get_time() >= due);
            cx.mint_currency(Currency::GOLD, 1, 0)?;
            cx.reply(())
        });
    });
    let player = world.create_object(ShardId(0), "player", |_| Ok(()));
    (world, player)
}

fn start_timer(cx: &mut Context, delay: Duration) -> Result<crate::api::TimerId> {
    Ok(cx.start_timer_at(cx.get_time() + delay, Payday(cx.get_time() + delay)))
}

#[test]
fn two_executables_that_store_a_time_can_exchange_messages() {
    let [first, second] = [1, 2].map(|executable_hash| {
        let mut game = create_world().0.game;
        game.set_build(executable_hash);
        game.get_build().unwrap().type_hash
    });
    assert_eq!(first, second);
}

#[test]
fn a_timer_fires_in_the_first_tick_at_or_after_its_time() {
    let (mut world, player) = create_world();
    world.run_handler(player, |cx| start_timer(cx, Duration::from_micros(100_001))).unwrap();
    let balances = [(); 4].map(|()| {
        world.run_ticks(1);
        world.get_balance(player, Currency::GOLD)
    });
    assert_eq!(balances, [0, 0, 1, 1]);
}

#[test]
fn a_timer_fires_once_after_downtime_a_migration_and_a_rollback() {
    let (mut world, player) = create_world();
    let prepare = |cx: &mut Context| {
        let timers = [HOUR, HOUR, 3 * HOUR].map(|delay| start_timer(cx, delay).unwrap());
        cx.cancel_timer(timers[0]);
        cx.migrate_to(ShardId(9))
    };
    world.run_handler(player, prepare).unwrap();
    world.take_snapshot();
    world.advance_time(2 * HOUR);
    for _ in 0..2 {
        world.run_ticks(5);
        assert_eq!(world.get_balance(player, Currency::GOLD), 1);
        world.roll_back();
    }
}

#[test]
fn a_past_time_fires_at_once_and_no_number_of_ticks_counts_as_a_time() {
    let (mut world, player) = create_world();
    let prepare = |cx: &mut Context| {
        let past = SystemTime::UNIX_EPOCH;
        cx.start_timer_at(past - HOUR, Payday(past));
        for delay_ticks in [1 << 63, crate::api::FIRST_WALL_CLOCK_DUE, u64::MAX] {
            cx.start_timer(delay_ticks, Payday(past));
        }
        start_timer(cx, HOUR * 100_000_000)
    };
    world.run_handler(player, prepare).unwrap();
    world.run_ticks(3);
    assert_eq!(world.get_balance(player, Currency::GOLD), 1);
}
