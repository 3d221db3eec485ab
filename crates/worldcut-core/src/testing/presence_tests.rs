//! Tests of [`ClientConnected`] and [`ClientDisconnected`].

use serde::{Deserialize, Serialize};

use super::*;
use crate::api::{ClientConnected, ClientDisconnected, Message, Outcome};

/// `+` for each connect, and `-` for each disconnect.
#[derive(Default, Serialize, Deserialize, Component)]
#[worldcut(tag = 1, crate = crate::api)]
struct History(String);

fn record_change<M: Message<Reply = ()>>(context: &mut Context, change: &str) -> Outcome<M> {
    let History(history) = context.find(())?.unwrap_or_default();
    context.set((), History(history + change));
    context.reply(())
}

fn create_world() -> (TestWorld, [ObjectId; 2]) {
    let mut world = TestWorld::new(|game| {
        game.add_component::<History>();
        game.add_handler("player", |context, ClientConnected| {
            record_change::<ClientConnected>(context, "+")
        });
        game.add_handler("player", |context, ClientDisconnected| {
            record_change::<ClientDisconnected>(context, "-")
        });
    });
    let players = [(); 2].map(|()| world.create_object(ShardId(0), "player", |_| Ok(())));
    players.iter().for_each(|player| world.connect_client(*player, Principal::Player));
    (world, players)
}

fn get_history(world: &mut TestWorld, player: ObjectId) -> String {
    world.get_component::<History>(player, ()).unwrap().0
}

#[test]
fn each_change_is_reported_once_and_in_order_through_a_migration() {
    let (mut world, [player, _]) = create_world();
    world.connect_client(player, Principal::Player);
    world.disconnect_client(player);
    world.disconnect_client(player);
    world.connect_client(player, Principal::Player);
    world.run_handler(player, |context| context.migrate_to(ShardId(1))).unwrap();
    world.run_ticks(2);
    assert_eq!(get_history(&mut world, player), "+-+");
}

#[test]
fn a_disconnect_that_a_rollback_undoes_is_reported_again() {
    let (mut world, [leaving, staying]) = create_world();
    world.run_ticks(1);
    world.take_snapshot();
    world.disconnect_client(leaving);
    world.run_ticks(1);
    world.roll_back();
    world.run_ticks(99);
    assert_eq!(get_history(&mut world, leaving), "+");
    world.run_ticks(300);
    assert_eq!([leaving, staying].map(|player| get_history(&mut world, player)), ["+-", "+"]);
}

#[test]
fn a_game_without_a_disconnect_handler_sees_every_login() {
    let mut world = TestWorld::new(|game| {
        game.add_component::<History>();
        game.add_handler("player", |context, ClientConnected| {
            record_change::<ClientConnected>(context, "+")
        });
    });
    let player = world.create_object(ShardId(0), "player", |_| Ok(()));
    world.connect_client(player, Principal::Player);
    world.take_snapshot();
    world.disconnect_client(player);
    world.roll_back();
    world.run_ticks(200);
    assert_eq!(world.run_handler(player, |context| Ok(context.is_online())), Ok(false));
    world.connect_client(player, Principal::Player);
    world.run_ticks(1);
    assert_eq!(get_history(&mut world, player), "++");
}

#[test]
fn a_migration_to_a_shard_with_lower_timer_ids_keeps_the_order() {
    let (mut world, [player, other]) = create_world();
    for _ in 0..5 {
        world.disconnect_client(other);
        world.connect_client(other, Principal::Player);
    }
    world.run_ticks(1);
    world.disconnect_client(player);
    world.run_handler(player, |context| context.migrate_to(ShardId(1))).unwrap();
    world.connect_client(player, Principal::Player);
    world.run_ticks(2);
    assert_eq!(get_history(&mut world, player), "+-+");
}
