//! Gives each numbered copy of the executable stored types of its own.

use lumen_reach::game::release::get_release_number;
use serde::{Deserialize, Serialize};
use worldcut::{Component, Game, Result, Stored, decode_stored};

/// The number of patch steps that have run in a zone. Its version is the number of the release.
#[derive(Serialize, Deserialize)]
struct StepCount<const RELEASE: u16>(u64);

impl<const RELEASE: u16> Stored for StepCount<RELEASE> {
    const TAG: u32 = 1005;
    const VERSION: u16 = RELEASE;

    fn upgrade_from(_version: u16, bytes: &[u8]) -> Result<Self> {
        decode_stored(bytes)
    }
}

impl<const RELEASE: u16> Component for StepCount<RELEASE> {
    type Key = ();
}

fn register_release<const RELEASE: u16>(game: &mut Game) {
    game.add_component::<StepCount<RELEASE>>();
    game.add_patch_step(format!("release-{RELEASE}").leak(), |cx| {
        let count = cx.find::<StepCount<RELEASE>>(())?.map_or(0, |it| it.0);
        cx.set((), StepCount::<RELEASE>(count + 1));
        Ok(())
    });
}

pub(crate) fn register(game: &mut Game) {
    macro_rules! match_release {
        ($($number:literal)*) => {
            match get_release_number() {
                0 => {}
                $($number => register_release::<$number>(game),)*
                number => panic!("the checker's game has no release {number}"),
            }
        };
    }
    match_release!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32 33 34 35 36 37 38 39 40 41);
}
