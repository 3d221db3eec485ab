//! Removes, shortens or hides the files of a stopped store.
//!
//! Another fault may fail these edits. A partial one is still such damage, so errors are ignored.

use worldcut_protocol::disk::{Disk, MemoryDisk};

const EXTENSION: &str = ".synced";

/// A node does not see the files whose names start with this. The checkers do.
pub(crate) const HIDDEN_FILE_PREFIX: &str = "lost+found/";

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

/// Returns the name of the archive file whose marker is at `index`, counted from the newest.
pub(super) fn find_marked_file(disk: &MemoryDisk, index: usize) -> Option<String> {
    Some(find_marker(disk, index)?.0.trim_end_matches(EXTENSION).to_owned())
}

/// Returns the index of the log's marker, counted from the newest.
pub(super) fn tear_newest_log(disk: &MemoryDisk) -> usize {
    let names = (0..).map_while(|index| find_marked_file(disk, index));
    let (index, name) =
        names.enumerate().find(|(_, name)| name.ends_with(".log")).expect("the store has a log");
    _ = disk.append(&name, &[&[0; 512]]).and_then(|()| disk.sync_file(&name));
    index
}

/// Returns the name of the file.
pub(super) fn remove_marked_file(disk: &MemoryDisk, index: usize) -> Option<String> {
    let name = find_marked_file(disk, index)?;
    _ = disk.remove_file(&name).and_then(|()| disk.sync_directory());
    Some(name)
}

/// Returns whether `disk` has a file that its store deletes unread at its next start.
pub(super) fn has_temporary_file(disk: &MemoryDisk) -> bool {
    disk.list_files().is_ok_and(|files| files.iter().any(|(name, _)| name.ends_with(".tmp")))
}

pub(super) fn hide_marked_file(disk: &MemoryDisk, index: usize) {
    if let Some(name) = find_marked_file(disk, index) {
        _ = disk.rename_file(&name, &format!("{HIDDEN_FILE_PREFIX}{name}"));
        disk.commit_directory();
    }
}

/// Lists the original names of the hidden files.
pub(super) fn list_hidden_files(disk: &MemoryDisk) -> Vec<String> {
    let files = disk.list_files().expect("no fault fails a listing").into_iter();
    files.filter_map(|(name, _)| Some(name.strip_prefix(HIDDEN_FILE_PREFIX)?.to_owned())).collect()
}

/// Gives each hidden file its name back, or removes it if the store has reused that name.
pub(crate) fn restore_hidden_files(disk: &MemoryDisk) {
    for name in list_hidden_files(disk) {
        let hidden_name = format!("{HIDDEN_FILE_PREFIX}{name}");
        _ = match disk.find_inode_number(&name) {
            None => disk.rename_file(&hidden_name, &name),
            Some(_) => disk.remove_file(&hidden_name),
        };
        disk.commit_directory();
    }
}
