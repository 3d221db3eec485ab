//! Counts the synced frames of each file outside it, so that a scan tells a lost frame from a torn one.
//!
//! `FILE.synced` grows by one byte for each frame, after the frame's sync and before anything relies
//! on it. Only its length counts, which no read can get wrong. An empty one counts the first frame.
//! A [prewritten](crate::prewritten) log has that evidence in itself, so its marker stops at two frames,
//! and only proves that the file has existed.
//!
//! No marker exists before the first frame is synced, or late in a removal. The file is named
//! `FILE.tmp` during those times, so an invalid `FILE` without a marker is damaged, and not torn.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use super::file::File;

pub(super) const EXTENSION: &str = ".synced";
pub(super) const TEMPORARY_EXTENSION: &str = ".tmp";

impl File {
    pub(super) fn get_sync_marker_name(&self) -> String {
        format!("{}{EXTENSION}", self.name)
    }

    pub(super) fn get_temporary_name(&self) -> String {
        format!("{}{TEMPORARY_EXTENSION}", self.name)
    }

    /// Durably counts the synced frame at `offset`. For the first one, that also makes the file's
    /// name durable.
    pub(super) fn mark_frame_synced(&self, offset: u64) -> io::Result<()> {
        if self.layout.get().is_some() && self.marked_frame_count.load(Relaxed) >= 2 {
            return Ok(());
        }
        let name = self.get_sync_marker_name();
        if offset == 0 {
            self.disk.append(&name, &[])?;
            self.disk.sync_directory()?;
        }
        self.disk.append(&name, &[&[0]])?;
        self.marked_frame_count.fetch_add(1, Relaxed);
        // The first byte only proves that the file's name was durable, so no write waits for it.
        if offset == 0 { Ok(()) } else { self.disk.sync_file(&name) }
    }

    /// Syncs the marker's first byte, unless a second frame has done so.
    pub(super) fn finish_sync_marker(&self) -> io::Result<()> {
        match self.marked_frame_count.load(Relaxed) {
            1 => self.disk.sync_file(&self.get_sync_marker_name()),
            _ => Ok(()),
        }
    }
}
