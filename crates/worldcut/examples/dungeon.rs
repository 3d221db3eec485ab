//! Spaces, jobs and resources: each party gets a dungeon of its own, whose layout a job generates,
//! and whose monsters drop what an operator has last set with `resource set drops FILE`.

use serde::{Deserialize, Serialize};
use worldcut::{
    Asset, Context, Currency, Error, Game, MemberLeft, Message, ObjectId, Outcome, Pocket,
    Position, Result, Space, SpaceOptions, Stored,
};

const SIZE: f32 = 40.0;
const ENTRANCE: Position = Position { x: 2.0, y: 2.0 };
const REACH: f32 = 3.0;
const STEP_LENGTH: f32 = 0.5;
const MONSTER_COUNT: u64 = 3;
const GRACE_TICKS: u64 = 20;

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 21)]
struct Drops {
    gold: u64,
}

/// Without `dungeon`, it opens a new one.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 22, reply = ObjectId)]
struct Enter {
    dungeon: Option<ObjectId>,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 23)]
struct Join;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 24, reply = ObjectId)]
struct Joined(ObjectId);

/// The job's input is a seed.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 25, reply = Layout)]
struct GenerateLayout(u64);

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 26)]
struct Layout {
    lairs: Vec<Position>,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 27, reply = ObjectId)]
struct OpenDungeon;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 28, reply = u64)]
struct Attack {
    monster: ObjectId,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 29)]
struct Leave;

pub(crate) fn register(game: &mut Game) {
    game.enable_views(30.0);
    game.add_resource("drops", Drops { gold: 5 });
    game.set_genesis(|zone| {
        let center = zone.get_map().get_zone_center(zone.get_shard());
        zone.create_object("player", |cx| cx.set_position(center))
            .expect("it is within every limit");
    });

    game.add_action("enter", |cx, Enter { dungeon }| match dungeon {
        Some(dungeon) => cx.call_then(dungeon, Join, &[], Joined(dungeon)),
        None => {
            let seed = cx.generate_random();
            cx.start_job(GenerateLayout(seed), OpenDungeon)
        }
    });
    game.add_job(generate_layout);
    game.add_continuation(open_dungeon);
    // A real game would check the sender's party or level here.
    game.add_handler("dungeon", |cx, Join| cx.admit_member(cx.get_sending_object()?, ENTRANCE));
    game.add_continuation(|cx, Joined(dungeon), result: Result<()>| {
        result.and_then(|()| cx.reply(dungeon))
    });

    game.add_space_system("dungeon", "chase", chase_players);
    game.add_action("attack", |cx, attack: Attack| {
        // A search finds only members of the player's own dungeon.
        if !cx.find_nearby(REACH).any(|(id, _)| id == attack.monster) {
            return Err(Error::new("out_of_reach", format!("{} is not nearby", attack.monster)));
        }
        cx.call(attack.monster, attack, &[])
    });
    let kills = game.add_counter("monster_kills", "Monsters that players have destroyed");
    game.add_handler("monster", move |cx, attack| {
        cx.add_to_counter(kills, 1);
        drop_loot(cx, attack)
    });

    game.add_action("leave", |cx, Leave| cx.leave_space().and_then(|()| cx.reply(())));
    // The run ends when a player leaves. The others return to where they entered, and the monsters
    // are destroyed with the dungeon.
    game.add_handler("dungeon", |cx, MemberLeft { kind, .. }| {
        if kind != "monster" {
            cx.close_space(GRACE_TICKS)?;
        }
        cx.reply(())
    });
}

/// It runs on another thread, so it could take seconds.
fn generate_layout(GenerateLayout(seed): GenerateLayout) -> Result<Layout> {
    let get_coordinate = |index: u64| f32::from((seed >> (8 * index)) as u8) / 255.0 * SIZE;
    let get_lair =
        |index| Position { x: get_coordinate(2 * index), y: get_coordinate(2 * index + 1) };
    Ok(Layout { lairs: (0..MONSTER_COUNT).map(get_lair).collect() })
}

fn open_dungeon(cx: &mut Context, _: OpenDungeon, layout: Result<Layout>) -> Outcome<OpenDungeon> {
    let Layout { lairs } = layout?;
    let dungeon = cx.create_space("dungeon", SpaceOptions::new(SIZE, SIZE), |dungeon| {
        lairs
            .into_iter()
            .try_for_each(|lair| dungeon.create_member("monster", lair, |_| Ok(())).map(drop))
    })?;
    cx.call_then(dungeon, Join, &[], Joined(dungeon))
}

fn chase_players(space: &mut Space) {
    let Some(target) = space.list_players().next().and_then(|id| space.get_position(id)) else {
        return;
    };
    let monsters = space.list_positions().filter(|(id, _)| space.get_kind(*id) == Some("monster"));
    for (monster, Position { x, y }) in Vec::from_iter(monsters) {
        let distance = (target.x - x).hypot(target.y - y);
        if distance > 1.0 {
            let scale = STEP_LENGTH / distance;
            let next = Position { x: x + (target.x - x) * scale, y: y + (target.y - y) * scale };
            _ = space.run_handler(monster, |cx| cx.set_position(next));
        }
    }
}

fn drop_loot(cx: &mut Context, _: Attack) -> Outcome<Attack> {
    let gold = cx.get_resource::<Drops>()?.gold;
    cx.mint_currency(Currency::GOLD, gold, 0)?;
    cx.move_assets(Pocket::Main, Pocket::Attached, &[Asset::All])?;
    cx.destroy_object()?;
    cx.reply(gold)
}

fn main() -> std::process::ExitCode {
    worldcut::run_cli(register)
}

#[test]
fn a_party_clears_its_own_dungeon_and_returns() {
    use serde_json::json;

    let mut world = worldcut::testing::TestWorld::new(register);
    let players = [0, 5, 9].map(|shard| ObjectId::from_genesis(worldcut::ShardId(shard), 0));
    let [leader, friend, stranger] = players;
    let dungeon = world.run_action(leader, json!({"kind": "enter"})).unwrap();
    world.run_action(friend, json!({"kind": "enter", "dungeon": dungeon})).unwrap();
    world.run_action(stranger, json!({"kind": "enter"})).unwrap();
    world.run_ticks(120);
    let view = world.take_updates(leader).pop().unwrap();
    let objects = view["objects"].as_array().unwrap();
    let monsters = Vec::from_iter(objects.iter().filter(|object| object["kind"] == "monster"));
    assert_eq!((objects.len(), monsters.len()), (5, 3));

    let attack = |index: usize| json!({"kind": "attack", "monster": monsters[index]["id"]});
    assert_eq!(world.run_action(stranger, attack(0)).unwrap_err().code, "out_of_reach");
    assert_eq!(world.run_action(leader, attack(0)).unwrap(), 5);
    world.replace_resource("drops", Some(json!({"gold": 8}))).unwrap();
    assert_eq!(world.run_action(friend, attack(1)).unwrap(), 8);

    world.run_action(leader, json!({"kind": "leave"})).unwrap();
    world.run_ticks(2 * GRACE_TICKS);
    assert_eq!(world.find_shard(friend), Some(friend.get_home()));
    assert_eq!(world.find_shard(serde_json::from_value(dungeon).unwrap()), None);
    assert_eq!(players.map(|player| world.get_balance(player, Currency::GOLD)), [5, 8, 0]);
    assert_eq!(world.get_metric("monster_kills"), 2.0);
}
