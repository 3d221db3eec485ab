//! The reference game, written on the engine's public API only.
//!
//! Tags of stored types: 1-39 in [`actions`], 40-49 in `objects`, `skills` and [`release`], 50-59 in `economy`, 60-69 in
//! `trade`, 70-89 in `simulation`, 90-99 in `presence`, 120-129 in [`social`], and 130-139 in
//! `dungeons`.

pub mod actions;
pub(crate) mod dungeons;
mod economy;
mod error;
mod movement;
mod objects;
mod payload;
mod presence;
pub mod release;
mod simulation;
mod skills;
pub mod social;
#[cfg(test)]
mod tests;
mod trade;

use std::sync::Arc;

use error::RuleError;
pub(crate) use simulation::burn_cpu;
use worldcut::{Context, Currency, Game, Message, Outcome};

use crate::workload::{Kind, Workload};

const GOLD: Currency = Currency::GOLD;
const CHARACTER: &str = Kind::Character.get_name();
const TICKS_PER_SECOND: u64 = 20;

/// Why gold or items entered or left the world. The ledger keeps a total for each.
mod reason {
    pub const GENESIS: u16 = 1;
    pub const LOOT: u16 = 2;
    pub const CONSUME: u16 = 3;
    pub const RESTOCK: u16 = 4;
    pub const SPAWN: u16 = 5;
    pub const DESPAWN: u16 = 6;
}

/// Registers the reference game for the workload in the game's parameters.
///
/// # Panics
/// If the parameters are not a valid [`Workload`].
pub fn register(game: &mut Game) {
    let workload = Workload::parse(game.get_parameters()).expect("the workload has been validated");
    let blueprint = Arc::new(objects::Blueprint::new(workload));
    objects::register(game, &blueprint);
    economy::register(game);
    trade::register(game);
    movement::register(game);
    presence::register(game);
    social::register(game);
    release::register(game);
    dungeons::register(game, blueprint.workload.dungeons);
    simulation::register(game, &blueprint);
    // No system depends on which zone the objects of its shard are in.
    game.allow_zone_splits();
}

/// Registers an action that fails unless the actor is a character.
fn add_character_action<M: Message>(
    game: &mut Game,
    name: &'static str,
    handler: fn(&mut Context, M) -> Outcome<M>,
) {
    game.add_action(name, move |context, action| match context.get_kind() {
        CHARACTER => handler(context, action),
        _ => Err(RuleError::NotACharacter(context.get_id()).into()),
    });
}
