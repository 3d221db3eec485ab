//! Makes a store's sync markers and its archive files disagree.
//!
//! Another fault may fail these edits. A partial one is still such damage, so errors are ignored.

use worldcut_protocol::disk::{Disk, MemoryDisk};

const EXTENSION: &str = ".synced";

/// Returns the name and length of the marker at `index`, counted from the newest.
fn find_marker(disk: &MemoryDisk, index: usize) -> Option<(String, u64)> {
    let files = disk.list_files().ok()?.into_iter().rev();
    files.filter(|(name, _)| name.ends_with(EXTENSION)).nth(index)
}

pub(super) fn truncate_marker(disk: &MemoryDisk, index: usize, byte_count: u64) {
    let Some((name, length)) = find_marker(disk, index) else { return };
    if disk.remove_file(&name).is_ok()
        && let Some(length) = length.checked_sub(byte_count)
    {
        _ = disk.append(&name, &[&vec![0; length as usize]]).and_then(|()| disk.sync_file(&name));
    }
    _ = disk.sync_directory();
}

/// Returns the name of the file.
pub(super) fn remove_marked_file(disk: &MemoryDisk, index: usize) -> Option<String> {
    let name = find_marker(disk, index)?.0.trim_end_matches(EXTENSION).to_owned();
    _ = disk.remove_file(&name).and_then(|()| disk.sync_directory());
    Some(name)
}
