//! An error that no caller receives is still counted or logged.

use serde::{Deserialize, Serialize};

use super::*;
use crate::api::{Blob, Error, MAX_OBJECT_BYTES, Position, Stored};

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, crate = crate::api)]
struct Ping;

struct Ballast;

impl Blob for Ballast {
    const TAG: u32 = 2;
}

fn count_errors(world: &TestWorld, handler_name: &str) -> u64 {
    let usage = world.executor.process.handler_meter.list_usage(&world.game);
    usage.iter().find(|it| it.name == handler_name).unwrap().counters.error_count
}

/// Returns whether the log's current period has a line for `tag` and `code`.
fn has_log_line(world: &mut TestWorld, tag: u32, code: &str) -> bool {
    !world.executor.process.handler_meter.admit_log_line(tag, code, world.executor.tick)
}

#[test]
fn a_timer_and_a_tick_handler_that_cannot_commit_count_as_failed() {
    let mut world = TestWorld::new(|game| {
        game.add_blob::<Ballast>();
        game.add_handler("mule", |cx, Ping| cx.reply(()).and_then(|_| cx.reply(())));
        game.add_tick_handler("mule", |cx| {
            cx.set_blob::<Ballast>(0, &vec![0; MAX_OBJECT_BYTES]);
            Ok(())
        });
    });
    world.create_object(ShardId(0), "mule", |cx| {
        cx.start_timer(1, Ping);
        cx.set_ticking(true);
        Ok(())
    });
    world.run_ticks(2);
    assert_eq!(["Ping", "tick:mule"].map(|name| count_errors(&world, name)), [1, 2]);
}

#[test]
fn the_refusal_of_a_request_whose_reply_nobody_receives_is_logged() {
    let mut world = TestWorld::new(|game| game.add_handler("mule", |cx, Ping| cx.reply(())));
    let mule = world.create_object(ShardId(0), "mule", |_| Ok(()));
    world.set_quarantine::<Ping>(true);
    for (target, code) in [
        (ObjectId::from_genesis(ShardId(1), 7), Error::NOT_FOUND),
        (ObjectId::from_zone(ShardId(1)), Error::UNSUPPORTED),
        (mule, Error::QUARANTINED),
    ] {
        world.run_handler(mule, |cx| cx.send(target, Ping, &[])).unwrap();
        world.deliver_all_messages();
        assert!(has_log_line(&mut world, Ping::TAG, code), "{code}");
    }
}

/// JSON has no map with such keys.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 3, visible, crate = crate::api)]
struct Grid(BTreeMap<(u8, u8), u8>);

#[test]
fn a_component_that_views_omit_is_logged() {
    let mut world = TestWorld::new(|game| {
        game.add_component::<Grid>();
        game.enable_views(10.0);
    });
    let player = world.create_object(ShardId(0), "player", |cx| {
        cx.set((), Grid([((1, 2), 3)].into()));
        cx.set_position(Position { x: 50.0, y: 50.0 })
    });
    world.connect_client(player, Principal::Player);
    world.run_ticks(6);
    assert!(world.game.types[&Grid::TAG].json_warning.is_completed());
}
