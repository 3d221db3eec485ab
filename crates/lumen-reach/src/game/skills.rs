//! A character's skills: many small rows, which stand for a real game's stats, quests and settings.
//!
//! Row 0 has the sum of the other rows' experience, so an export shows a lost or outdated row.

use serde::{Deserialize, Serialize};
use worldcut::{Component, Context, Game, Result, decode_stored};

use super::release::is_patched;

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 42, key = u64)]
struct Skill {
    experience: u64,
    /// The number of rows, in each of them.
    row_count: u64,
    /// Random, so that the rows compress no better than real ones.
    traits: u32,
}

/// What a patched [release](super::release) stores in place of a [`Skill`].
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 42, key = u64, version = 1, upgrade = upgrade_skill)]
struct RankedSkill {
    skill: Skill,
    rank: u32,
}

impl From<Skill> for RankedSkill {
    fn from(skill: Skill) -> Self {
        Self { rank: (skill.experience + 1).ilog2(), skill }
    }
}

fn upgrade_skill(_version: u16, bytes: &[u8]) -> Result<RankedSkill> {
    decode_stored::<Skill>(bytes).map(RankedSkill::from)
}

pub fn register(game: &mut Game) {
    match is_patched() {
        true => game.add_component::<RankedSkill>(),
        false => game.add_component::<Skill>(),
    }
}

fn find_skill(context: &mut Context, key: u64) -> Result<Option<Skill>> {
    match is_patched() {
        true => Ok(context.find::<RankedSkill>(key)?.map(|ranked| ranked.skill)),
        false => context.find(key),
    }
}

fn set_skill(context: &mut Context, key: u64, skill: Skill) {
    match is_patched() {
        true => context.set(key, RankedSkill::from(skill)),
        false => context.set(key, skill),
    }
}

pub fn create_skills(context: &mut Context, row_count: u64, generator: &mut impl rand::Rng) {
    for key in 0..row_count {
        set_skill(context, key, Skill { experience: 0, row_count, traits: generator.next_u32() });
    }
}

/// Adds a point of experience to a random skill, if the object has any.
pub fn train_skill(context: &mut Context) -> Result<()> {
    let total = find_skill(context, 0)?.filter(|total| total.row_count > 1);
    let Some(total) = total else { return Ok(()) };
    let key = 1 + context.generate_random() % (total.row_count - 1);
    let skill = find_skill(context, key)?.expect("row 0 has the number of rows");
    for (key, skill) in [(key, skill), (0, total)] {
        set_skill(context, key, Skill { experience: skill.experience + 1, ..skill });
    }
    Ok(())
}
