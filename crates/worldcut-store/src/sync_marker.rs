//! Counts the synced frames of each file outside it, so that a start tells a lost frame from a torn one.
//!
//! `FILE.synced` grows by one byte for each frame, after the frame's sync and before anything relies
//! on it. Only its length counts, which no read can get wrong. An empty one counts the first frame.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::file::File;

pub(super) const EXTENSION: &str = ".synced";

/// Compares the marker that a start has found with the frames that its scans have read.
#[derive(Default)]
pub(super) struct FrameCounts {
    /// 0 without a marker, as in a file of an earlier release.
    marked: AtomicU64,
    /// The marker's current length.
    pub marker_bytes: AtomicU64,
    scanned: AtomicU64,
    /// The end of the last frame that `scanned` counts. A later scan may read frames again.
    scanned_length: AtomicU64,
}

impl FrameCounts {
    pub(super) fn set_marker_length(&self, marker_length: u64) {
        self.marked.store(marker_length.max(1), Relaxed);
        self.marker_bytes.store(marker_length, Relaxed);
    }

    /// Counts the frame that ends at offset `end`. Returns whether the marker proves its sync.
    pub(super) fn record_frame(&self, end: u64) -> bool {
        if self.scanned_length.fetch_max(end, Relaxed) < end {
            self.scanned.fetch_add(1, Relaxed);
        }
        end < self.scanned_length.load(Relaxed)
            || self.scanned.load(Relaxed) <= self.marked.load(Relaxed)
    }

    pub(super) fn has_marker(&self) -> bool {
        self.marked.load(Relaxed) > 0
    }

    /// Returns whether a scan that has stopped at offset `end` lacks a synced frame, or one that an
    /// earlier scan has read.
    pub(super) fn has_missing_frames(&self, end: u64) -> bool {
        self.scanned.load(Relaxed) < self.marked.load(Relaxed)
            || end < self.scanned_length.load(Relaxed)
    }
}

impl File {
    pub(super) fn get_sync_marker_name(&self) -> String {
        format!("{}{EXTENSION}", self.name)
    }

    /// Durably counts the synced frame at `offset`. For the first one, that also makes the file's
    /// name durable.
    pub(super) fn mark_frame_synced(&self, offset: u64) -> io::Result<()> {
        let name = self.get_sync_marker_name();
        if offset == 0 {
            self.disk.append(&name, &[])?;
            self.disk.sync_directory()?;
        }
        self.disk.append(&name, &[&[0]])?;
        self.frame_counts.marker_bytes.fetch_add(1, Relaxed);
        // The first byte only proves that the file's name was durable, so no write waits for it.
        if offset == 0 { Ok(()) } else { self.disk.sync_file(&name) }
    }

    /// Syncs the marker's first byte, unless a second frame has done so.
    pub(super) fn finish_sync_marker(&self) -> io::Result<()> {
        match self.frame_counts.marker_bytes.load(Relaxed) {
            1 => self.disk.sync_file(&self.get_sync_marker_name()),
            _ => Ok(()),
        }
    }
}
