//! Rebuilds the index from the frame directories on disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::file::{File, FileTable, StoredBlock, parse_file_name};
use super::frame::{Frame, FrameError, Record, Watermark};
use super::index::Index;
use crate::disk::Disk;
use crate::node::Time;

/// What a store finds at its start.
pub(super) struct Recovery {
    pub files: FileTable,
    pub index: Index,
    pub watermark: Watermark,
    /// The file that holds `watermark`.
    pub watermark_file: Option<Arc<File>>,
    /// The intact blocks of each unclosed file's last frame. They may have been acknowledged, so
    /// they are indexed. Their sync may also have failed, and a second sync would not report that,
    /// so the store writes them again before it acknowledges anything.
    pub unconfirmed: Vec<Record>,
    /// The earlier copies of `unconfirmed` blocks. Each may be the only durable one.
    pub displaced_blocks: Vec<Arc<StoredBlock>>,
    /// The files that have a damage marker, or could not be read to their end.
    pub suspect_files: Vec<Arc<File>>,
}

impl Recovery {
    pub(super) fn read(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let listing = disk.list_files()?;
        let mut recovery = Self {
            files: FileTable::new(disk),
            index: Index::default(),
            watermark: Watermark::default(),
            watermark_file: None,
            unconfirmed: Vec::new(),
            displaced_blocks: Vec::new(),
            suspect_files: Vec::new(),
        };
        // Names sort by number, so a block that was copied is indexed at its newest location.
        for (name, length) in listing.iter().cloned() {
            if let Some((number, kind)) = parse_file_name(&name) {
                let file = recovery.files.add_file(number, name, kind);
                file.length.store(length, Relaxed);
                let marker = file.get_marker_name();
                if listing.binary_search_by(|(name, _)| name.cmp(&marker)).is_ok() {
                    file.is_damaged.store(true, Relaxed);
                    recovery.suspect_files.push(file.clone());
                }
                recovery.read_file(&file, length)?;
            }
        }
        Ok(recovery)
    }

    fn read_file(&mut self, file: &Arc<File>, length: u64) -> io::Result<()> {
        let (mut offset, mut last_blocks) = (0, Vec::new());
        while offset < length {
            let frame = match Frame::read(file, offset, length) {
                Ok(frame) => frame,
                Err(error @ FrameError::UnsupportedVersion(_)) => {
                    let message = format!("file {}: {error}", file.name);
                    return Err(io::Error::new(io::ErrorKind::Unsupported, message));
                }
                Err(error) => {
                    tracing::warn!(file = file.name, offset, %error, "ignoring the rest of a file");
                    self.suspect_files.push(file.clone());
                    break;
                }
            };
            if frame.watermark >= self.watermark {
                (self.watermark, self.watermark_file) = (frame.watermark, Some(file.clone()));
            }
            file.synced_length.store(offset, Relaxed);
            offset = frame.end;
            let mut blocks = frame.locate_blocks(file);
            blocks.retain(|block| !file.is_damaged.load(Relaxed) || block.read().is_ok());
            let synced_blocks = std::mem::replace(&mut last_blocks, blocks);
            self.index.insert_blocks(Time::ZERO, synced_blocks);
        }
        last_blocks.retain(|stored| {
            let Ok(block) = stored.read() else { return false };
            self.displaced_blocks.extend(self.index.find_block(&stored.entry).cloned());
            self.unconfirmed.push(Record { entry: stored.entry.clone(), bytes: block.bytes });
            true
        });
        self.index.insert_blocks(Time::ZERO, last_blocks);
        Ok(())
    }
}
