//! The builds of the game, for patches.

use serde::{Deserialize, Serialize};
use worldcut_core::api::Game;
use worldcut_derive::Component;

/// The executable of a simulated server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Build {
    Original,
    /// Adds a component, which a patch step writes in each zone. `Original` cannot read that.
    Extended,
    /// Has the types of `Extended`.
    Corrected,
    /// Has those types too, and writes the component only in [`super::Operation::WriteMark`].
    Marking,
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(crate = worldcut_core::api, tag = 900)]
pub(super) struct PatchMark(pub u8);

impl Build {
    /// Adds this build's differences to `game`, which has every other registration.
    pub(crate) fn finish_game(self, game: &mut Game) {
        if self != Self::Original {
            game.add_component::<PatchMark>();
        }
        if matches!(self, Self::Extended | Self::Corrected) {
            game.add_patch_step("mark", |context| {
                context.set((), PatchMark(1));
                Ok(())
            });
        }
        game.set_build(self as u64);
    }
}
