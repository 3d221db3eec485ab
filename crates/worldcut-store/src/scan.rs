//! Reads the frames of one file, and tells a failed read from a torn or corrupt frame.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use worldcut_protocol::archive::LayerId;

use super::file::File;
use super::frame::{
    Entry, Frame, FrameError, Record, Watermark, has_torn_sector, is_frame_corrupt,
};

/// A read that failed. The bytes may be intact.
pub(super) struct ReadFailure {
    /// The offset of the frame from which the file must be read again.
    pub offset: u64,
    pub error: io::Error,
}

pub(super) struct FileScan {
    pub file: Arc<File>,
    pub watermark: Option<Watermark>,
    /// The offset of the last frame that was read. The frames before it have been synced.
    pub last_offset: u64,
    /// The blocks before that frame, with their offsets.
    pub synced_blocks: Vec<(u64, Entry)>,
    /// The intact blocks of that frame.
    pub last_blocks: Vec<(u64, Record)>,
    pub failure: Option<ReadFailure>,
    /// The offset of the frame from which some bytes fail their checksum, as those of a torn write do.
    pub invalid_offset: Option<u64>,
    /// Those bytes include a frame that may have been synced, so unknown blocks are lost.
    pub has_corrupt_frame: bool,
    /// The layers of the blocks among them that may have been synced.
    pub corrupt_layers: Vec<LayerId>,
}

impl FileScan {
    /// Reads `file` from the frame at `offset` to its end, and a second time if it has invalid bytes.
    ///
    /// # Errors
    /// If a frame has a format version that this build cannot read.
    pub(super) fn read(file: &Arc<File>, offset: u64) -> io::Result<Self> {
        match Self::read_once(file, offset)? {
            Self { invalid_offset: Some(_), .. } => {
                Self::read_once(file, offset).map(Self::ignore_torn_write)
            }
            scan => Ok(scan),
        }
    }

    /// Forgets the invalid bytes, if the file's marker proves that nothing has relied on them. The file
    /// would otherwise stay until the store is whole, for which a full store may need its space.
    fn ignore_torn_write(mut self) -> Self {
        let is_torn = self.file.frame_counts.has_marker()
            && self.failure.is_none()
            && !self.has_corrupt_frame
            && self.corrupt_layers.is_empty();
        if self.invalid_offset.take_if(|_| is_torn).is_some() {
            tracing::info!(file = self.file.name, "ignoring a torn write");
        }
        self
    }

    fn read_once(file: &Arc<File>, mut offset: u64) -> io::Result<Self> {
        let mut scan = Self {
            file: file.clone(),
            watermark: None,
            last_offset: offset,
            synced_blocks: Vec::new(),
            last_blocks: Vec::new(),
            failure: None,
            invalid_offset: None,
            has_corrupt_frame: false,
            corrupt_layers: Vec::new(),
        };
        if let Err(error) = file.read_holes() {
            scan.record_failure(error);
            return Ok(scan);
        }
        let (length, mut last_entries) = (file.length.load(Relaxed), Vec::new());
        let mut is_last_synced = false;
        while offset < length {
            match Frame::read(file, offset, length) {
                Ok(mut frame) => {
                    frame.entries.retain(|(offset, _)| !file.garbage.is_released(*offset));
                    scan.add_synced_blocks(std::mem::replace(&mut last_entries, frame.entries));
                    is_last_synced = file.frame_counts.record_frame(frame.end);
                    scan.watermark = scan.watermark.max(Some(frame.watermark));
                    scan.last_offset = std::mem::replace(&mut offset, frame.end);
                    continue;
                }
                Err(error @ FrameError::UnsupportedVersion(_)) => {
                    let message = format!("file {}: {error}", file.name);
                    return Err(io::Error::new(io::ErrorKind::Unsupported, message));
                }
                Err(FrameError::Io(error)) => scan.record_failure(error),
                Err(FrameError::Corrupt) => {
                    scan.invalid_offset.get_or_insert(scan.last_offset);
                    match is_frame_corrupt(file, offset, length) {
                        Ok(is_corrupt) => scan.has_corrupt_frame = is_corrupt,
                        Err(error) => scan.record_failure(error),
                    }
                }
            }
            break;
        }
        if scan.failure.is_none() && file.frame_counts.has_missing_frames(offset) {
            scan.invalid_offset.get_or_insert(scan.last_offset);
            scan.has_corrupt_frame = true;
        }
        is_last_synced |= file.is_damaged.load(Relaxed);
        for (offset, entry) in last_entries {
            let record = scan.read_record(offset, entry, is_last_synced);
            scan.last_blocks.extend(record.map(|record| (offset, record)));
        }
        Ok(scan)
    }

    /// Adds the blocks of the frame at `last_offset`, which is followed by another.
    fn add_synced_blocks(&mut self, mut blocks: Vec<(u64, Entry)>) {
        if self.file.is_damaged.load(Relaxed) {
            blocks
                .retain(|(offset, entry)| self.read_record(*offset, entry.clone(), true).is_some());
        }
        self.synced_blocks.append(&mut blocks);
    }

    /// Returns the block at `offset`, if it can be read and is intact.
    fn read_record(&mut self, offset: u64, entry: Entry, is_synced: bool) -> Option<Record> {
        let bytes = self.file.disk.read_at(&self.file.name, offset, entry.length as usize);
        let block = entry.build_block(bytes.map_err(|it| self.record_failure(it)).ok()?.into());
        if block.verify().is_err() {
            self.invalid_offset.get_or_insert(self.last_offset);
            let range = offset..offset + u64::from(entry.length);
            let is_torn = !is_synced
                && has_torn_sector(&self.file, self.last_offset, range)
                    .map_err(|error| self.record_failure(error))
                    .ok()?;
            self.corrupt_layers.extend((!is_torn).then_some(entry.key.id));
            return None;
        }
        Some(Record { entry, bytes: block.bytes })
    }

    /// A file that has been removed since it was listed has nothing to read.
    fn record_failure(&mut self, error: io::Error) {
        let File { disk, name, .. } = &*self.file;
        if error.kind() == io::ErrorKind::NotFound
            && disk.list_files().is_ok_and(|files| files.iter().all(|(other, _)| other != name))
        {
            return;
        }
        self.failure.get_or_insert(ReadFailure { offset: self.last_offset, error });
    }
}
