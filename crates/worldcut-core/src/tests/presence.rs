//! Tests of [`ClientConnected`] and [`ClientDisconnected`].

use serde::{Deserialize, Serialize};
use worldcut_protocol::protocol::session::{ConnectionId, EventKind, RequestKind, SessionRequest};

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

fn is_online(world: &mut TestWorld, player: ObjectId) -> bool {
    world.run_handler(player, |context| Ok(context.is_online())).unwrap()
}

/// Runs `step` on `shard`, and returns the shards whose checks the gateway would get.
fn capture_checks(
    world: &mut TestWorld,
    shard: ShardId,
    step: impl FnOnce(&mut Dispatcher),
) -> Vec<ShardId> {
    world.run_system(shard, |zone| {
        step(&mut zone.dispatcher);
        let events = zone.dispatcher.executor.events.drain(..).map(|(_, event)| event);
        let checks = events.filter(|it| matches!(it.kind, EventKind::CheckConnection { .. }));
        checks.map(|event| event.shard).collect()
    })
}

fn start_migration(world: &mut TestWorld, player: ObjectId, target: ShardId) {
    let source = world.find_shard(player).unwrap();
    capture_checks(world, source, |it| it.run_handler(player, |cx| cx.migrate_to(target)).unwrap());
}

/// Delivers all messages, and returns what [`capture_checks`] does.
fn finish_migration(world: &mut TestWorld) -> Vec<ShardId> {
    let mut checks = Vec::new();
    while let Some(bytes) = world.in_flight.pop() {
        checks.extend(capture_checks(world, peek_shard(&bytes), |it| _ = it.apply_message(&bytes)));
    }
    checks
}

fn send_detach(world: &mut TestWorld, actor: ObjectId, shard: ShardId) {
    let connection = ConnectionId { term: 1, counter: actor.0 };
    let request = SessionRequest { shard, actor, connection, kind: RequestKind::Detach };
    let gateway = NodeId::new(Role::Gateway, 0);
    capture_checks(world, shard, |it| _ = it.serve_session_request(gateway, &request));
}

#[test]
fn a_disconnect_during_a_migration_is_reported_at_once() {
    // The gateway may take any of the source, the target and an earlier shard for the actor's.
    for addressed_shard in [0, 1, 2].map(ShardId) {
        let (mut world, [player, _]) = create_world();
        world.run_ticks(1);
        start_migration(&mut world, player, ShardId(1));
        send_detach(&mut world, player, addressed_shard);
        for shard in finish_migration(&mut world) {
            send_detach(&mut world, player, shard);
        }
        world.run_ticks(1);
        assert_eq!(get_history(&mut world, player), "+-", "shard {addressed_shard}");
    }
}

#[test]
fn a_player_that_leaves_each_shard_before_its_detach_arrives_goes_offline() {
    let (mut world, [player, _]) = create_world();
    let mut checks = Vec::new();
    for target in [1, 2, 1].map(ShardId) {
        start_migration(&mut world, player, target);
        checks.into_iter().for_each(|shard| send_detach(&mut world, player, shard));
        checks = finish_migration(&mut world);
    }
    assert!(!is_online(&mut world, player));
}

/// Returns a shard whose periodic check is not in the next tick, and another one for each tick.
fn choose_unchecked_shard(world: &TestWorld) -> ShardId {
    let tick = world.executor.tick;
    let mut shards = [1 + tick % 2, 3 + tick % 2].into_iter();
    ShardId(shards.find(|shard| !(tick + 1 + shard).is_multiple_of(100)).unwrap() as u16)
}

#[test]
fn a_player_that_keeps_migrating_goes_offline_after_a_rollback_unless_it_returns() {
    let (mut world, players) = create_world();
    world.take_snapshot();
    world.disconnect_client(players[0]);
    world.roll_back();
    for expected in [["+", "+"], ["+-", "+"]] {
        for _ in 0..100 {
            let target = choose_unchecked_shard(&world);
            players.iter().for_each(|player| start_migration(&mut world, *player, target));
            world.deliver_all_messages();
            world.run_ticks(1);
        }
        assert_eq!(players.map(|player| get_history(&mut world, player)), expected);
    }
}

#[test]
fn a_player_that_keeps_changing_servers_goes_offline_only_if_its_gateway_is_silent() {
    for is_gateway_running in [false, true] {
        let (mut world, [player, _]) = create_world();
        for second in 1..=20 {
            world.executor.tick += 20;
            start_migration(&mut world, player, ShardId(1 + second % 2));
            // Each target is a server that has never checked this gateway.
            world.executor.unanswered_checks = Default::default();
            match is_gateway_running {
                true => world.deliver_all_messages(),
                false => drop(finish_migration(&mut world)),
            }
            assert!(second > 10 || is_online(&mut world, player));
        }
        assert_eq!(is_online(&mut world, player), is_gateway_running);
    }
}

/// Runs the check of connections in the next tick of shard 0, which skips `skipped_count` before it.
fn run_check_after_skip(world: &mut TestWorld, skipped_count: u64) -> Vec<ShardId> {
    world.executor.tick += skipped_count + 1;
    capture_checks(world, ShardId(0), |it| {
        it.shard.skipped_tick_count = skipped_count;
        it.shard.summary.tick += skipped_count + 1;
        it.check_connections();
    })
}

#[test]
fn a_server_that_skips_ticks_checks_its_connections() {
    let (mut world, [player, _]) = create_world();
    // The shard runs only ticks that are odd, and the gateway answers nothing.
    world.run_ticks(1);
    for _ in 0..202 {
        run_check_after_skip(&mut world, 1);
    }
    assert!(!is_online(&mut world, player));
}

#[test]
fn a_late_check_does_not_shorten_the_time_to_return_after_a_rollback() {
    let (mut world, [player, _]) = create_world();
    world.take_snapshot();
    world.disconnect_client(player);
    world.roll_back();
    run_check_after_skip(&mut world, 190);
    for _ in 0..99 {
        run_check_after_skip(&mut world, 0);
    }
    let is_open =
        |world: &TestWorld| world.shards[0].table.indexes.connections.contains_key(&player);
    assert!(is_open(&world));
    run_check_after_skip(&mut world, 0);
    assert!(!is_open(&world));
}

#[test]
fn a_second_rollback_to_one_snapshot_leaves_the_same_time_to_return() {
    let (mut world, [player, _]) = create_world();
    world.run_ticks(90);
    world.take_snapshot();
    world.roll_back();
    world.run_ticks(300);
    world.disconnect_client(player);
    world.roll_back();
    start_migration(&mut world, player, ShardId(1));
    world.deliver_all_messages();
    world.run_ticks(99);
    assert_eq!(get_history(&mut world, player), "+");
    world.run_ticks(101);
    assert_eq!(get_history(&mut world, player), "+-");
}

#[test]
fn a_player_is_online_from_a_new_generation_until_its_disconnect_is_reported() {
    let (mut world, players) = create_world();
    world.run_ticks(1);
    world.take_snapshot();
    world.disconnect_client(players[0]);
    world.roll_back();
    let mut is_reported = false;
    for _ in 0..250 {
        let listed_count = world.run_system(ShardId(0), |zone| zone.list_players().count());
        let was_online = is_online(&mut world, players[0]);
        assert_eq!((was_online, listed_count), (!is_reported, if is_reported { 1 } else { 2 }));
        world.run_ticks(1);
        is_reported = !world.shards[0].table.indexes.connections.contains_key(&players[0]);
    }
    assert_eq!(get_history(&mut world, players[0]), "+-");
}

#[test]
fn a_later_timer_of_the_game_with_the_same_type_delays_no_report() {
    let (mut world, [player, _]) = create_world();
    let start_timers = |context: &mut Context| {
        context.start_timer(600, ClientDisconnected);
        let time = context.get_time() + std::time::Duration::from_secs(30);
        Ok(context.start_timer_at(time, ClientConnected))
    };
    world.run_handler(player, start_timers).unwrap();
    world.disconnect_client(player);
    world.connect_client(player, Principal::Player);
    world.run_ticks(1);
    assert_eq!(get_history(&mut world, player), "+-+");
}
