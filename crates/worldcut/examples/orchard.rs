//! Each zone has a player and a tree. A player within range of a tree can pick an apple from it.

use serde::{Deserialize, Serialize};
use worldcut::{Asset, Error, Game, ItemId, Message, ObjectId, Pocket, Position};

const MAX_DISTANCE: f32 = 60.0;
const PICK_REASON: u16 = 0;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, reply = ItemId)]
struct Pick {
    tree: ObjectId,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, reply = ItemId)]
struct PickFrom(Position);

fn register(game: &mut Game) {
    game.set_genesis(|zone| {
        let center = zone.get_map().get_zone_center(zone.get_shard());
        let near_border = Position { x: center.x + 45.0, y: center.y };
        zone.create_object("player", |cx| cx.set_position(near_border)).unwrap();
        zone.create_object("tree", |cx| cx.set_position(center)).unwrap();
    });
    // The position comes from the player's object, so the client cannot forge it.
    game.add_action("pick", |cx, Pick { tree }| {
        cx.call(tree, PickFrom(cx.get_position(cx.get_id()).unwrap()), &[])
    });
    game.add_handler("tree", |cx, PickFrom(player)| {
        let tree = cx.get_position(cx.get_id()).unwrap();
        if cx.get_map().measure_distance(player, tree) > MAX_DISTANCE {
            return Err(Error::new("too_far", format!("the distance exceeds {MAX_DISTANCE}")));
        }
        let apple = cx.mint_item(String::from("apple"), PICK_REASON)?;
        // What is in `Attached` when the handler ends goes to the sender with the reply.
        cx.move_assets(Pocket::Main, Pocket::Attached, &[Asset::Item(apple)])?;
        cx.reply(apple)
    });
}

fn main() -> std::process::ExitCode {
    worldcut::run_cli(register)
}

#[test]
fn a_player_picks_across_a_border_only_within_range() {
    use worldcut::ShardId;

    let mut world = worldcut::testing::TestWorld::new(register);
    let player = ObjectId::from_genesis(ShardId(0), 0);
    let build_action = |shard| {
        let tree = ObjectId::from_genesis(ShardId(shard), 1);
        serde_json::json!({"kind": "pick", "tree": tree})
    };
    world.run_action(player, build_action(1)).unwrap();
    assert_eq!(world.run_action(player, build_action(2)).unwrap_err().code, "too_far");
    assert_eq!(world.list_items(player).len(), 1);
}
