//! Space: a monster that chases the nearest player. It sees across zone borders through replicas,
//! and migrates to another server by walking there.

use serde::{Deserialize, Serialize};
use worldcut::{Component, Context, Game, Message, ObjectId, Position, Result, ShardId};

const SIGHT: f32 = 40.0;
const REACH: f32 = 2.0;
const STEP_LENGTH: f32 = 0.5;

/// Nearby monsters can read it, and nearby players get it in their `update` frames.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 1, visible)]
struct Health(u32);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2)]
struct Move {
    x: f32,
    y: f32,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3)]
struct Bite;

fn register(game: &mut Game) {
    game.add_component::<Health>();
    game.enable_views(SIGHT);
    game.set_genesis(|zone| {
        if zone.get_shard() == ShardId(0) {
            let player = zone.create_object("player", |cx| {
                cx.set((), Health(100));
                cx.set_position(Position { x: 80.0, y: 50.0 })
            });
            let monster = zone.create_object("monster", |cx| {
                cx.set_ticking(true);
                cx.set_position(Position { x: 50.0, y: 50.0 })
            });
            player.and(monster).expect("new objects are within every limit");
        }
    });
    game.add_action("move", |cx, Move { x, y }| {
        cx.set_position(Position { x, y })?;
        cx.reply(())
    });
    game.add_tick_handler("monster", chase_player);
    // The monster decided on a replica, so the player's own handler has the last word.
    game.add_handler("player", |cx, Bite| {
        let Health(health) = cx.get(())?;
        cx.set((), Health(health.saturating_sub(1)));
        cx.notify_player(cx.get_id(), Bite)?;
        cx.reply(())
    });
}

fn chase_player(cx: &mut Context) -> Result<()> {
    let (map, Some(own)) = (cx.get_map(), cx.get_position(cx.get_id())) else { return Ok(()) };
    let is_alive = |id: ObjectId| cx.get_visible(id, ()).is_some_and(|Health(health)| health > 0);
    let players = cx.find_nearby(SIGHT).filter(|(id, _)| is_alive(*id));
    let targets = players.map(|(id, position)| (map.measure_distance(own, position), id, position));
    let Some((distance, player, position)) = targets.min_by(|a, b| a.0.total_cmp(&b.0)) else {
        return Ok(());
    };
    if distance <= REACH {
        return cx.send(player, Bite, &[]);
    }
    let (offset, scale) = (map.measure_offset(own, position), STEP_LENGTH / distance);
    cx.set_position(Position { x: own.x + offset.x * scale, y: own.y + offset.y * scale })
}

fn main() -> std::process::ExitCode {
    worldcut::run_cli(register)
}

#[test]
fn the_monster_follows_the_player_over_two_borders() {
    let mut world = worldcut::testing::TestWorld::new(register);
    let [player, monster] = [0, 1].map(|index| ObjectId::from_genesis(ShardId(0), index));
    for x in (80..=250).step_by(5) {
        world.run_action(player, serde_json::json!({"kind": "move", "x": x, "y": 50})).unwrap();
        world.run_ticks(10);
    }
    assert_eq!(world.get_component::<Health>(player, ()).unwrap().0, 100);
    assert_eq!(world.find_shard(monster), Some(ShardId(2)));
    world.run_ticks(200);
    assert_eq!(world.get_component::<Health>(player, ()).unwrap().0, 0);
    let updates = world.take_updates(player);
    assert!(updates.iter().any(|update| update["event"]["name"] == "Bite"));
    assert_eq!(updates.last().unwrap()["objects"][1]["kind"], "monster");
}
