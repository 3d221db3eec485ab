//! A character's skills: many small rows, which stand for a real game's stats, quests and settings.
//!
//! Row 0 has the sum of the other rows' experience, so an export shows a lost or outdated row.

use serde::{Deserialize, Serialize};
use worldcut::{Component, Context, Game, Result};

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 42, key = u64)]
struct Skill {
    experience: u64,
    /// The number of rows, in each of them.
    row_count: u64,
    /// Random, so that the rows compress no better than real ones.
    traits: u32,
}

pub fn register(game: &mut Game) {
    game.add_component::<Skill>();
}

pub fn create_skills(context: &mut Context, row_count: u64, generator: &mut impl rand::Rng) {
    for key in 0..row_count {
        context.set(key, Skill { experience: 0, row_count, traits: generator.next_u32() });
    }
}

/// Adds a point of experience to a random skill, if the object has any.
pub fn train_skill(context: &mut Context) -> Result<()> {
    let total = context.find::<Skill>(0)?.filter(|total| total.row_count > 1);
    let Some(total) = total else { return Ok(()) };
    let key = 1 + context.generate_random() % (total.row_count - 1);
    for (key, skill) in [(key, context.get(key)?), (0, total)] {
        context.set(key, Skill { experience: skill.experience + 1, ..skill });
    }
    Ok(())
}
