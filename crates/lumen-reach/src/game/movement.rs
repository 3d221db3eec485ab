//! Characters' positions. A character has none until it first moves or logs in.

use worldcut::{Context, Game, Outcome, Position, Result, ZONE_SIZE, Zone};

use super::actions::{Destination, Move};
use super::error::RuleError;
use super::{CHARACTER, add_character_action};

pub fn register(game: &mut Game) {
    add_character_action(game, "move", move_actor);
    game.add_input("move", |context, input| match context.get_kind() {
        CHARACTER => move_character(context, input).map(drop),
        _ => Err(RuleError::NotACharacter(context.get_id()).into()),
    });
    game.add_system(position_new_players);
}

fn move_actor(context: &mut Context, action: Move) -> Outcome<Move> {
    let Position { x, y } = move_character(context, action)?;
    context.reply(Destination { x, y })
}

fn move_character(context: &mut Context, Move { x, y, is_relative }: Move) -> Result<Position> {
    if !(x.is_finite() && y.is_finite()) {
        return Err(RuleError::InvalidPosition.into());
    }
    let origin = if is_relative { get_or_choose_position(context) } else { Position::default() };
    // The main map wraps, and a dungeon has walls.
    context.set_position(Position { x: origin.x + x, y: origin.y + y })?;
    Ok(context.get_position(context.get_id()).expect("it has just been set"))
}

fn position_new_players(zone: &mut Zone) {
    let players = zone.list_players().filter(|player| zone.get_position(*player).is_none());
    let players = players.filter(|player| zone.get_kind(*player) == Some(CHARACTER));
    for player in players.collect::<Vec<_>>() {
        // A failure leaves the player without a position until the next tick.
        _ = zone.run_handler(player, |context| {
            let position = get_or_choose_position(context);
            context.set_position(position)
        });
    }
}

/// Returns the character's position, or else a random one in its zone.
fn get_or_choose_position(context: &mut Context) -> Position {
    context.get_position(context.get_id()).unwrap_or_else(|| {
        let origin = context.get_map().get_zone_origin(context.get_shard());
        let mut choose_offset = || (context.generate_random() % ZONE_SIZE as u64) as f32;
        Position { x: origin.x + choose_offset(), y: origin.y + choose_offset() }
    })
}
