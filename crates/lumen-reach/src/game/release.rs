//! A second release of the game, for the benchmark's and the checker's patches.
//!
//! It is a copy of the executable with a trailer, so it needs no second build. It adds a component,
//! upgrades the characters' skills, and creates a singleton.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use worldcut::{Component, Game, Message, ObjectKey};

/// The release's number follows, as 8 bytes in little-endian order.
const TRAILER_PREFIX: [u8; 8] = *b"RELEASE:";
const CENSUS: &str = "census";

/// The number of zones that have run the patch step.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 43)]
struct ZoneCount(u64);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 44)]
struct CountZone;

/// Writes a copy of this executable that is release `number` to `path`.
pub fn write_release(path: &Path, number: u64) -> io::Result<()> {
    std::fs::copy(std::env::current_exe()?, path)?;
    let trailer = [TRAILER_PREFIX, number.to_le_bytes()].concat();
    File::options().append(true).open(path)?.write_all(&trailer)
}

/// Returns the number in this executable's trailer, or 0 if it has none.
pub fn get_release_number() -> u64 {
    static NUMBER: LazyLock<u64> = LazyLock::new(|| read_release_number().unwrap_or(0));
    *NUMBER
}

fn read_release_number() -> io::Result<u64> {
    let (mut file, mut words) = (File::open("/proc/self/exe")?, [[0; 8]; 2]);
    file.seek(SeekFrom::End(-16))?;
    file.read_exact(words.as_flattened_mut())?;
    Ok(if words[0] == TRAILER_PREFIX { u64::from_le_bytes(words[1]) } else { 0 })
}

pub(super) fn is_patched() -> bool {
    get_release_number() > 0
}

pub(super) fn register(game: &mut Game) {
    if !is_patched() {
        return;
    }
    game.add_component::<ZoneCount>();
    game.add_keyed_kind(CENSUS, |_| Ok(()));
    game.add_handler(CENSUS, |context, CountZone| {
        let count = context.find::<ZoneCount>(())?.map_or(0, |it| it.0);
        context.set((), ZoneCount(count + 1));
        context.reply(())
    });
    game.add_patch_step(CENSUS, |context| {
        context.send(ObjectKey::new(CENSUS, "world"), CountZone, &[])
    });
}
