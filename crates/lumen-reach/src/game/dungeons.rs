//! Dungeons: spaces with monsters, which a player opens, or a zone at the rate of `[dungeons]`.
//!
//! Monsters hold no assets, so dungeons do not affect the economy.

use serde::{Deserialize, Serialize};
use worldcut::{
    Component, Context, Game, MemberLeft, Message, ObjectId, Outcome, Position, Result,
    SpaceOptions, Stored, Zone,
};

use super::error::RuleError;
use super::{CHARACTER, TICKS_PER_SECOND, add_character_action};
use crate::workload::Dungeons;

pub const DUNGEON: &str = "dungeon";
const MONSTER: &str = "monster";
const SIZE: f32 = 60.0;
const ENTRANCE: Position = Position { x: SIZE / 2.0, y: SIZE - 2.0 };
const VIEW_RADIUS: f32 = 30.0;
/// How far a character can attack, and how far a monster notices one.
const REACH: f32 = 6.0;
const SIGHT: f32 = 10.0;
/// 2 map units per second.
const STEP_LENGTH: f32 = 2.0 / TICKS_PER_SECOND as f32;
const FULL_HEALTH: u32 = 3;
/// A player's dungeon closes after this long, even if a character is still in it.
const MAX_LIFETIME_TICKS: u64 = 600 * TICKS_PER_SECOND;

/// Opens a new dungeon unless `dungeon` is given.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 130, reply = Entry)]
struct EnterDungeon {
    dungeon: Option<ObjectId>,
}

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 131)]
struct Entry {
    dungeon: ObjectId,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 132)]
struct JoinDungeon;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 133, reply = Entry)]
struct ReportEntry(ObjectId);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 134)]
struct LeaveDungeon {}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 135)]
struct CloseDungeon;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 136, reply = Health)]
struct Attack {
    monster: ObjectId,
}

/// On a monster: the number of attacks that destroy it.
#[derive(Clone, Copy, Serialize, Deserialize, Component)]
#[worldcut(tag = 137, visible)]
struct Health {
    health: u32,
}

/// On a dungeon: a character that has entered with `enter_dungeon`. It closes when the last one leaves.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 138, key = ObjectId)]
struct Visitor;

pub fn register(game: &mut Game, settings: Dungeons) {
    game.add_component::<Health>();
    game.add_component::<Visitor>();
    game.add_action("enter_dungeon", move |context, EnterDungeon { dungeon }| {
        if context.get_kind() != CHARACTER {
            return Err(RuleError::NotACharacter(context.get_id()).into());
        }
        let dungeon = match dungeon {
            Some(dungeon) => dungeon,
            None => open_dungeon(context, settings.monsters, MAX_LIFETIME_TICKS, &[])?,
        };
        context.call_then(dungeon, JoinDungeon, &[], ReportEntry(dungeon))
    });
    game.add_handler(DUNGEON, |context, JoinDungeon| {
        let character = context.get_sending_object()?;
        context.set(character, Visitor);
        context.admit_member(character, ENTRANCE)
    });
    game.add_continuation(|context, ReportEntry(dungeon), result: Result<()>| {
        result.and_then(|()| context.reply(Entry { dungeon }))
    });
    add_character_action(game, "leave_dungeon", |context, LeaveDungeon {}| {
        context.leave_space()?;
        context.reply(())
    });
    game.add_handler(DUNGEON, remove_visitor);
    let expiries =
        game.add_counter("expired_dungeons", "Dungeons that were open for their whole lifetime");
    game.add_handler(DUNGEON, move |context, CloseDungeon| {
        context.add_to_counter(expiries, 1);
        context.close_space(0)?;
        context.reply(())
    });
    add_character_action(game, "attack", start_attack);
    game.add_handler(MONSTER, wound_monster);
    game.add_tick_handler(MONSTER, move_monster);
    if settings.opened_per_s > 0.0 {
        let objects = game.add_gauge("objects_outside_dungeons", "Objects that are in no dungeon");
        game.add_named_system("dungeons", move |zone| {
            zone.set_gauge(objects, zone.get_object_count() as f64);
            open_due_dungeons(zone, settings);
        });
    }
}

fn open_dungeon(
    context: &mut Context,
    monster_count: u32,
    lifetime_ticks: u64,
    party: &[ObjectId],
) -> Result<ObjectId> {
    let options = SpaceOptions::new(SIZE, SIZE).with_view_radius(VIEW_RADIUS);
    context.create_space(DUNGEON, options, |dungeon| {
        for _ in 0..monster_count {
            let [x, y] = [(); 2].map(|()| (dungeon.generate_random() % SIZE as u64) as f32);
            dungeon.create_member(MONSTER, Position { x, y }, |monster| {
                monster.set((), Health { health: FULL_HEALTH });
                monster.set_ticking(true);
                Ok(())
            })?;
        }
        dungeon.start_timer(lifetime_ticks, CloseDungeon);
        party.iter().try_for_each(|character| dungeon.add_member(*character, ENTRANCE))
    })
}

/// Opens this zone's share of `settings.opened_per_s`. The zones are staggered at equal distances.
fn open_due_dungeons(zone: &mut Zone, settings: Dungeons) {
    let zone_count = zone.get_map().get_shard_count() as f64;
    let count_opened = |tick: u64| {
        let world_count = settings.opened_per_s * tick as f64 / TICKS_PER_SECOND as f64;
        ((world_count + f64::from(zone.get_shard().0)) / zone_count) as u64
    };
    let due_count = count_opened(zone.get_tick()) - count_opened(zone.get_tick().saturating_sub(1));
    if due_count == 0 {
        return;
    }
    let players =
        Vec::from_iter(zone.list_players().filter(|id| zone.get_kind(*id) == Some(CHARACTER)));
    let (mut players, lifetime_ticks) =
        (players.into_iter(), settings.lifetime_s * TICKS_PER_SECOND as f64);
    for _ in 0..due_count {
        let party = Vec::from_iter(players.by_ref().take(settings.party_size as usize));
        // An overloaded server refuses it, and the benchmark then finds too few dungeons.
        _ = zone.run_handler(zone.get_zone_object(), |context| {
            open_dungeon(context, settings.monsters, lifetime_ticks as u64, &party)
        });
    }
}

fn remove_visitor(
    context: &mut Context,
    MemberLeft { member, .. }: MemberLeft,
) -> Outcome<MemberLeft> {
    // A character may have entered again since it left.
    if !context.list_members().any(|other| other == member)
        && context.remove::<Visitor>(member).is_ok()
        && context.get_next::<Visitor>(None)?.is_none()
    {
        context.close_space(0)?;
    }
    context.reply(())
}

fn start_attack(context: &mut Context, attack: Attack) -> Outcome<Attack> {
    if !context.find_nearby(REACH).any(|(id, _)| id == attack.monster) {
        return Err(RuleError::OutOfReach(attack.monster, REACH).into());
    }
    context.call(attack.monster, attack, &[])
}

fn wound_monster(context: &mut Context, _: Attack) -> Outcome<Attack> {
    let health = Health { health: context.get::<Health>(())?.health - 1 };
    context.set((), health);
    if health.health == 0 {
        context.destroy_object()?;
    }
    context.reply(health)
}

/// Approaches a character that is in sight, or else takes a random step.
fn move_monster(context: &mut Context) -> Result<()> {
    let Position { x, y } =
        context.get_position(context.get_id()).expect("a monster is in a dungeon");
    let target =
        context.find_nearby(SIGHT).find(|(id, _)| context.get_visible_kind(*id) == Some(CHARACTER));
    let offset = target.map(|(_, at)| [at.x - x, at.y - y]).filter(|[x, y]| x.hypot(*y) > 2.0);
    let [offset_x, offset_y] = offset.unwrap_or_else(|| {
        let random_bits = context.generate_random();
        [0, 8].map(|shift| f32::from((random_bits >> shift) as i8) + 0.5)
    });
    let scale = STEP_LENGTH / offset_x.hypot(offset_y);
    context.set_position(Position { x: x + offset_x * scale, y: y + offset_y * scale })
}
