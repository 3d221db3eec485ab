//! Movement by inputs: the client sends its joystick's direction, and the server walks on each tick.
//!
//! An input states the whole control, so it does not matter if a later one overtakes it. Each view has
//! the number of the last input, and a client that predicts replays its later ones on top of that view.

use serde::{Deserialize, Serialize};
use worldcut::{Component, Context, Game, Position, Result};

/// The distance of one tick at full speed.
const MAX_STEP: f32 = 0.25;

/// Both the input and the stored state. Its length is at most 1.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 1, visible)]
struct Direction {
    x: f32,
    y: f32,
}

fn register(game: &mut Game) {
    game.add_component::<Direction>();
    game.set_genesis(|zone| {
        let origin = zone.get_map().get_zone_origin(zone.get_shard());
        let start = Position { x: origin.x + 99.0, y: origin.y + 50.0 };
        zone.create_object("player", |cx| cx.set_position(start)).expect("it is on the map");
    });
    game.add_input("steer", set_direction);
    game.add_tick_handler("player", take_step);
    game.add_system(|zone| zone.refresh_views(30.0, 64));
}

fn set_direction(cx: &mut Context, Direction { x, y }: Direction) -> Result<()> {
    // The server limits the speed, whatever a client sends.
    let length = x.hypot(y);
    let is_moving = length.is_normal();
    cx.set((), Direction { x: x / length.max(1.0), y: y / length.max(1.0) });
    cx.set_ticking(is_moving);
    Ok(())
}

fn take_step(cx: &mut Context) -> Result<()> {
    let direction: Direction = cx.get(())?;
    let Position { x, y } = cx.get_position(cx.get_id()).unwrap_or_default();
    cx.set_position(Position { x: x + direction.x * MAX_STEP, y: y + direction.y * MAX_STEP })
}

fn main() -> std::process::ExitCode {
    worldcut::run_cli(register)
}

#[test]
fn a_player_walks_into_the_next_zone_and_views_echo_its_input() {
    use serde_json::json;
    use worldcut::{ObjectId, ShardId};

    let mut world = worldcut::testing::TestWorld::new(register);
    let player = ObjectId::from_genesis(ShardId(0), 0);
    world.send_input(player, json!({"kind": "steer", "x": 50, "y": 0}));
    world.run_ticks(40);
    let number = world.send_input(player, json!({"kind": "steer", "x": 0, "y": 0}));
    world.run_ticks(5);

    let view = world.take_updates(player).pop().unwrap();
    assert_eq!((&view["input"], &view["objects"][0]["x"]), (&json!(number), &json!(109.0)));
    assert_eq!(world.find_shard(player), Some(ShardId(1)));
}
