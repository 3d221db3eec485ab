//! The layout of a prewritten log, whose frames take one sync each.
//!
//! Such a file has its full length, and is synced, before its first frame. Frames overwrite its first
//! `capacity` bytes, and are padded to whole pages. After those bytes comes a table with the CRC32C that
//! each of their sectors had before. A sector that still matches its checksum is *unwritten*.
//!
//! A power loss leaves each sector of a write old or new, so a frame is torn only if it has an unwritten
//! sector, and the frames end at one. Zeros, other bytes and a truncation are damage: no sector was
//! uniform before, and a checksum that cannot be read matches nothing.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use worldcut_protocol::disk::SECTOR_BYTES;

use super::file::File;
use super::frame::{Frame, ReadFault, has_magic, is_prefix_cut_short};

/// No write shares a page with an earlier frame, so none has to read one.
pub(super) const PAGE_BYTES: u64 = 4 << 10;
/// The contents of a new file, and the padding of frames.
pub(super) static FILLER: &[u8] = FILLER_LINES.as_flattened();
static FILLER_LINES: [[u8; 16]; 4 << 10] = [*b"worldcut filler\n"; 4 << 10];
/// How far a scan looks for a frame after an unwritten sector. It exceeds the size of any frame in such a log.
const SEARCH_BYTES: u64 = MAX_FRAME_BYTES + PAGE_BYTES;
pub(super) const MAX_FRAME_BYTES: u64 = 8 << 20;

/// Each frame of a prewritten log repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Layout {
    /// Random. It tells the file's frames from those of the log that it has overwritten.
    pub nonce: u64,
    pub capacity: u64,
}

pub(super) fn compute_sector_checksum(sector: &[u8]) -> [u8; 4] {
    crc32c::crc32c(sector).to_le_bytes()
}

impl Layout {
    /// Returns whether a frame of `byte_count` bytes fits at `offset`, and leaves a page for the trailer.
    pub(super) fn has_room(self, offset: u64, byte_count: u64) -> bool {
        byte_count <= MAX_FRAME_BYTES && offset + byte_count + PAGE_BYTES <= self.capacity
    }

    /// Returns the offset of the first unwritten sector that overlaps `range`.
    pub(super) fn find_unwritten_sector(
        self,
        file: &File,
        range: Range<u64>,
    ) -> Result<Option<u64>, ReadFault> {
        let first = range.start / SECTOR_BYTES;
        let count = range.end.min(self.capacity).div_ceil(SECTOR_BYTES).saturating_sub(first);
        let table_offset = self.capacity.saturating_add(4 * first);
        if table_offset.saturating_add(4 * count) > file.length.load(Relaxed) {
            return Err(ReadFault::Corrupt);
        }
        let checksums = file.read_at(table_offset, 4 * count as usize)?;
        let bytes = file.read_at(first * SECTOR_BYTES, (count * SECTOR_BYTES) as usize)?;
        let mut sectors = bytes.chunks(SECTOR_BYTES as usize).zip(checksums.chunks(4));
        let index = sectors.position(|(sector, old)| compute_sector_checksum(sector) == old);
        Ok(index.map(|index| (first + index as u64) * SECTOR_BYTES))
    }

    /// Checks the bytes at `offset`, which [`Frame::read`] rejects, in up to two attempts. Returns `Ok` if
    /// no write has reached them, and [`ReadFault::Torn`] if an interrupted one can have left them.
    pub(super) fn check_end(self, file: &File, offset: u64) -> Result<(), ReadFault> {
        self.check_end_once(file, offset).or_else(|_| self.check_end_once(file, offset))
    }

    fn check_end_once(self, file: &File, offset: u64) -> Result<(), ReadFault> {
        let end = self.capacity.min(offset + SEARCH_BYTES);
        let unwritten = self.find_unwritten_sector(file, offset..end)?.ok_or(ReadFault::Corrupt)?;
        let bytes = file.read_at(offset, (end - offset) as usize)?;
        // A frame is written only after the previous one was synced, so a later frame proves a lost write.
        let pages = (offset..).step_by(PAGE_BYTES as usize).zip(bytes.chunks(PAGE_BYTES as usize));
        for (start, _) in pages.filter(|(_, page)| has_magic(page)) {
            match Frame::read(file, start, self.capacity) {
                Ok(_) => return Err(ReadFault::Corrupt),
                Err(fault @ ReadFault::Io(_)) => return Err(fault),
                Err(_) => {}
            }
        }
        match &bytes[..(unwritten - offset) as usize] {
            [] => Ok(()),
            written if is_prefix_cut_short(written) => Err(ReadFault::Torn),
            _ => Err(ReadFault::Corrupt),
        }
    }
}
