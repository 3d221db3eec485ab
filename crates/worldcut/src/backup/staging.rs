//! The files that a killed command leaves in a backup directory.
//!
//! `object_store` writes an object to `NAME#NUMBER` and then renames it. It neither lists nor
//! deletes such a file.

use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use walkdir::{DirEntry, WalkDir};

use super::{
    DISPLACED_PREFIX, LAYERS_PREFIX, ORIGINS_PREFIX, PACKS_PREFIX, PENDING_PREFIX, SEGMENTS_PREFIX,
    SNAPSHOTS_PREFIX,
};

/// A staging file that was modified more recently may belong to a running command.
const MIN_AGE: Duration = Duration::from_secs(10 * 60);

/// Deletes the abandoned staging files of the backup in `directory`, and returns their size.
pub(super) fn delete_staging_files(directory: &Path) -> Result<u64> {
    let prefixes = [
        DISPLACED_PREFIX,
        LAYERS_PREFIX,
        ORIGINS_PREFIX,
        PACKS_PREFIX,
        PENDING_PREFIX,
        SEGMENTS_PREFIX,
        SNAPSHOTS_PREFIX,
    ]
    .into_iter();
    // A prefix may not exist, and concurrent commands remove entries.
    let entries = prefixes.flat_map(|prefix| WalkDir::new(directory.join(prefix))).flatten();
    let mut byte_count = 0;
    for entry in entries.filter(is_staging_file) {
        if let Ok(metadata) = entry.metadata()
            && metadata.modified()?.elapsed().is_ok_and(|age| age >= MIN_AGE)
        {
            match std::fs::remove_file(entry.path()) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                result => {
                    result.with_context(|| format!("cannot delete {}", entry.path().display()))?
                }
            }
            byte_count += metadata.len();
        }
    }
    Ok(byte_count)
}

fn is_staging_file(entry: &DirEntry) -> bool {
    let suffix = entry.file_name().to_str().and_then(|name| name.split_once('#'));
    entry.file_type().is_file() && suffix.is_some_and(|(_, number)| number.parse::<u64>().is_ok())
}
