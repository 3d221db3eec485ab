//! [`Game::limit_action_rate`](crate::api::Game::limit_action_rate).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::json;
use worldcut_derive::Message;
use worldcut_protocol::ids::{ObjectId, ShardId};

use crate::testing::TestWorld;

/// Migrates its actor to this shard.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(crate = crate::api, tag = 1)]
struct Teleport {
    shard: ShardId,
}

/// Returns a world that allows 3 teleports in 3 s, and two players.
fn create_world() -> (TestWorld, [ObjectId; 2]) {
    let mut world = TestWorld::new(|game| {
        game.add_action("teleport", |cx, Teleport { shard }| {
            cx.migrate_to(shard)?;
            cx.reply(())
        });
        game.limit_action_rate("teleport", 3, Duration::from_secs(3));
    });
    let players = [(); 2].map(|()| world.create_object(ShardId(0), "player", |_| Ok(())));
    (world, players)
}

/// Returns how many teleports succeed before one is refused.
fn exhaust_limit(world: &mut TestWorld, player: ObjectId) -> usize {
    let mut results = (1..100)
        .map(|index| world.run_action(player, json!({"kind": "teleport", "shard": index % 2})));
    results
        .position(|it| it.is_err_and(|error| error.code == "rate_limited"))
        .expect("there is a limit")
}

#[test]
fn each_player_gets_a_burst_and_then_the_rate_while_it_migrates() {
    let (mut world, [first, second]) = create_world();
    assert_eq!([first, first, second].map(|player| exhaust_limit(&mut world, player)), [3, 0, 3]);
    for (tick_count, expected) in [(19, 0), (1, 1), (40, 2), (200, 3)] {
        world.run_ticks(tick_count);
        assert_eq!(exhaust_limit(&mut world, first), expected);
    }
}

#[test]
fn a_rollback_returns_only_the_actions_that_it_undoes() {
    let (mut world, [player, _]) = create_world();
    world.run_action(player, json!({"kind": "teleport", "shard": 0})).unwrap();
    world.take_snapshot();
    assert_eq!(exhaust_limit(&mut world, player), 2);
    world.roll_back();
    assert_eq!(exhaust_limit(&mut world, player), 2);
}

#[test]
fn the_longest_period_allows_one_burst() {
    for count in [1, 3] {
        let mut world = TestWorld::new(|game| {
            game.add_action("teleport", |cx, _: Teleport| cx.reply(()));
            game.limit_action_rate("teleport", count, Duration::MAX);
        });
        let player = world.create_object(ShardId(0), "player", |_| Ok(()));
        world.run_ticks(1);
        assert_eq!(exhaust_limit(&mut world, player), count as usize);
    }
}
