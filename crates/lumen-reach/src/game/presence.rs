//! Characters that people play. They all start in one area, so one whose client has gone is moved
//! away until it returns; otherwise such characters would fill every new player's view.

use serde::{Deserialize, Serialize};
use worldcut::{Component, Context, Game, Message, Outcome, Position, ShardId, Stored};

use super::{CHARACTER, TICKS_PER_SECOND, add_character_action};

const CHECK_PERIOD_TICKS: u64 = 2 * TICKS_PER_SECOND;

/// Returns the actor to where its last client left it. `x` and `y` apply only the first time.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 90)]
struct Enter {
    x: f32,
    y: f32,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 91, reply = Location)]
struct Locate {}

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 92, version = 1, upgrade = upgrade_location)]
struct Location {
    /// Just past a border, this is still the zone that the actor came from.
    zone: ShardId,
    /// In a split zone, the shard of the actor's cell.
    shard: ShardId,
}

/// Version 0 had only the zone.
fn upgrade_location(_version: u16, bytes: &[u8]) -> worldcut::Result<Location> {
    worldcut::decode_stored(bytes).map(|zone| Location { zone, shard: zone })
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 93)]
enum Presence {
    /// One [`CheckPresence`] timer is running.
    Present,
    /// The position to return to.
    Away(Position),
}

/// Acts only if two checks in a row find no client, because a rollback detaches every client.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 94)]
struct CheckPresence {
    was_offline: bool,
}

pub fn register(game: &mut Game) {
    game.add_component::<Presence>();
    add_character_action(game, "enter", enter_world);
    game.add_handler(CHARACTER, check_presence);
    add_character_action(game, "locate", |context, Locate {}| {
        context.reply(Location { zone: context.get_shard(), shard: context.get_host_shard() })
    });
}

/// Returns whether the character has ever used `enter`, which the benchmark's bots never do.
pub fn has_entered(context: &Context) -> worldcut::Result<bool> {
    Ok(context.find::<Presence>(())?.is_some())
}

fn enter_world(context: &mut Context, Enter { x, y }: Enter) -> Outcome<Enter> {
    match context.find(())? {
        Some(Presence::Present) => return context.reply(()),
        Some(Presence::Away(position)) => context.set_position(position)?,
        None => context.set_position(Position { x, y })?,
    }
    context.set((), Presence::Present);
    context.start_timer(CHECK_PERIOD_TICKS, CheckPresence { was_offline: false });
    context.reply(())
}

fn check_presence(context: &mut Context, check: CheckPresence) -> Outcome<CheckPresence> {
    let is_offline = !context.is_online();
    if check.was_offline
        && is_offline
        && (context.get_space().is_none() || context.leave_space().is_ok())
        && let Some(position) = context.get_position(context.get_id())
        && let destination = choose_distant_position(context, position)
        && context.set_position(destination).is_ok()
    {
        context.set((), Presence::Away(position));
    } else {
        context.start_timer(CHECK_PERIOD_TICKS, CheckPresence { was_offline: is_offline });
    }
    context.reply(())
}

/// Returns a random position at least a third of the map from `position`, on both axes.
fn choose_distant_position(context: &mut Context, position: Position) -> Position {
    let size = context.get_map().get_size();
    let mut choose_offset =
        |size: f32| (size + (context.generate_random() % size as u64) as f32) / 3.0;
    Position { x: position.x + choose_offset(size.x), y: position.y + choose_offset(size.y) }
}
