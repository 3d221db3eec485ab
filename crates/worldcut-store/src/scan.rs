//! Reads the frames of one file, at the start and to verify it, and tells a torn write from damage.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use worldcut_protocol::node::Time;

use super::file::{File, StoredBlock};
use super::frame::{
    Entry, Frame, ReadFault, Record, Watermark, has_torn_sector, is_frame_corrupt, read_blocks,
};
use super::index::Index;

/// The blocks whose read has failed, by offset.
pub(super) type BadBlocks = BTreeMap<u64, (Entry, ReadFault)>;

pub(super) struct FileScan {
    pub file: Arc<File>,
    pub watermark: Option<Watermark>,
    /// The offset of the last frame that was read. The frames before it have been synced.
    last_offset: u64,
    /// The end of that frame.
    pub end: u64,
    /// Why the frame at `end` could not be read. `None` if the file ends there.
    pub frame_fault: Option<ReadFault>,
    pub bad_blocks: BadBlocks,
    /// The other blocks of the frames that are known to have been synced, with their offsets.
    synced_blocks: Vec<(u64, Entry)>,
    /// The intact blocks of a last frame whose sync may have failed.
    unconfirmed_blocks: Vec<(u64, Record)>,
}

impl FileScan {
    /// Reads every frame directory of `file`. Of the blocks, it verifies those at `bad_offsets`, from
    /// `File::verified_length` on, and in an unconfirmed last frame.
    pub(super) fn read(file: &Arc<File>, bad_offsets: &BTreeSet<u64>) -> Self {
        let mut scan = Self {
            file: file.clone(),
            watermark: None,
            last_offset: 0,
            end: 0,
            frame_fault: None,
            bad_blocks: BadBlocks::new(),
            synced_blocks: Vec::new(),
            unconfirmed_blocks: Vec::new(),
        };
        scan.frame_fault = scan.read_frames(file, bad_offsets).err().map(|fault| match fault {
            ReadFault::Io(error) if is_removed(file, &error) => ReadFault::Corrupt,
            fault => fault,
        });
        scan
    }

    fn read_frames(&mut self, file: &File, bad_offsets: &BTreeSet<u64>) -> Result<(), ReadFault> {
        // Without the list of its holes, any block of the file may be one.
        let verified_length =
            if file.read_holes()? { file.verified_length.load(Relaxed) } else { 0 };
        let must_verify = |offset: u64| offset >= verified_length || bad_offsets.contains(&offset);
        // A running write increases `length` first, so that is loaded last.
        let marked_frame_count = file.marked_frame_count.load(Relaxed);
        let synced_length = file.synced_length.load(Relaxed);
        let length = file.length.load(Relaxed);
        let (mut frame_count, mut last_entries, mut result) = (0, Vec::new(), Ok(()));
        let mut is_closed = false;
        while self.end < length && result.is_ok() && !is_closed {
            result = Frame::read(file, self.end, length).map(|frame| {
                is_closed = frame.is_closing;
                let entries = std::mem::replace(&mut last_entries, frame.entries);
                self.add_synced_blocks(entries, must_verify);
                self.watermark = self.watermark.max(Some(frame.watermark));
                self.last_offset = std::mem::replace(&mut self.end, frame.end);
                frame_count += 1;
            });
        }
        let layout = file.layout.get();
        if let (Some(layout), false, Ok(()) | Err(ReadFault::Corrupt)) =
            (layout, is_closed, &result)
        {
            result = layout.check_end(file, self.end);
        }
        // Only the sync marker or an unwritten sector can prove that a frame was never acknowledged.
        let may_be_torn = |frame_count| (1..frame_count).contains(&marked_frame_count);
        let may_last_be_torn = match layout {
            Some(_) => frame_count > marked_frame_count.max(1) && result.is_ok(),
            None => may_be_torn(frame_count),
        };
        match self.last_offset < synced_length {
            true => self.add_synced_blocks(last_entries, must_verify),
            false => self.add_unconfirmed_blocks(last_entries, may_last_be_torn),
        }
        // A file gets its name only after the sync of its first frame.
        let lacks_synced_frames =
            frame_count < marked_frame_count.max(1) || self.end < synced_length;
        match result {
            Ok(()) | Err(ReadFault::Corrupt | ReadFault::Torn) if lacks_synced_frames => {
                Err(ReadFault::Corrupt)
            }
            Err(ReadFault::Corrupt)
                if layout.is_none()
                    && may_be_torn(frame_count + 1)
                    && !is_frame_corrupt(file, self.end, length)? =>
            {
                Err(ReadFault::Torn)
            }
            result => result,
        }
    }

    fn add_synced_blocks(&mut self, entries: Vec<(u64, Entry)>, must_verify: impl Fn(u64) -> bool) {
        let (unverified, verified): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|(offset, _)| must_verify(*offset));
        self.synced_blocks.extend(verified);
        for (offset, entry, result) in read_blocks(&self.file, unverified) {
            match result {
                Ok(_) => self.synced_blocks.push((offset, entry)),
                Err(fault) => drop(self.bad_blocks.insert(offset, (entry, fault))),
            }
        }
    }

    /// Adds the `entries` of the last frame. It `may_be_torn` unless something proves its sync.
    fn add_unconfirmed_blocks(&mut self, entries: Vec<(u64, Entry)>, may_be_torn: bool) {
        for (offset, entry, result) in read_blocks(&self.file, entries) {
            let fault = match result {
                Ok(block) => {
                    self.unconfirmed_blocks.push((offset, Record { entry, bytes: block.bytes }));
                    continue;
                }
                Err(ReadFault::Corrupt) if may_be_torn => {
                    let range = offset..offset + u64::from(entry.length);
                    let file = &self.file;
                    let is_torn = match file.layout.get() {
                        Some(it) => it.find_unwritten_sector(file, range).map(|it| it.is_some()),
                        None => has_torn_sector(file, self.last_offset, range).map_err(Into::into),
                    };
                    match is_torn {
                        Ok(true) => ReadFault::Torn,
                        Ok(false) => ReadFault::Corrupt,
                        Err(fault) => fault,
                    }
                }
                Err(fault) => fault,
            };
            self.bad_blocks.insert(offset, (entry, fault));
        }
    }

    fn list_faults(&self) -> impl Iterator<Item = &ReadFault> {
        self.bad_blocks.values().map(|(_, fault)| fault).chain(&self.frame_fault)
    }

    /// Returns the first fault that a torn write does not explain.
    pub(super) fn find_damage(&self) -> Option<&ReadFault> {
        self.list_faults().find(|fault| !matches!(fault, ReadFault::Torn))
    }

    /// Returns whether the scan has read the file to its end without a fault.
    pub(super) fn is_intact(&self) -> bool {
        self.list_faults().next().is_none()
    }

    pub(super) fn has_blocks(&self) -> bool {
        !self.synced_blocks.is_empty() || !self.unconfirmed_blocks.is_empty()
    }

    /// Lists the blocks that have failed no read, and that are neither in `index` nor void.
    pub(super) fn list_garbage(&self, index: &Index) -> Vec<Arc<StoredBlock>> {
        let unconfirmed = self.unconfirmed_blocks.iter().map(|(offset, it)| (*offset, &it.entry));
        let synced = self.synced_blocks.iter().map(|(offset, entry)| (*offset, entry));
        let garbage = synced.chain(unconfirmed).filter(|(offset, entry)| {
            !index.has_block_at(&self.file, *offset, entry) && !index.is_void(&self.file, entry)
        });
        garbage
            .map(|(offset, it)| StoredBlock::from_garbage(&self.file, offset, it.clone()))
            .collect()
    }

    /// Forgets the blocks that fail `is_kept`, which gets each one's offset and entry.
    pub(super) fn retain_blocks(&mut self, is_kept: impl Fn(u64, &Entry) -> bool) {
        self.synced_blocks.retain(|(offset, entry)| is_kept(*offset, entry));
        self.unconfirmed_blocks.retain(|(offset, record)| is_kept(*offset, &record.entry));
    }

    /// Adds the blocks to `index`. Returns the unconfirmed ones, and the earlier copies that those
    /// have displaced there.
    pub(super) fn index_blocks(
        self,
        now: Time,
        index: &mut Index,
    ) -> (Vec<Record>, Vec<Arc<StoredBlock>>) {
        let Self { file, last_offset, synced_blocks, unconfirmed_blocks: mut records, .. } = self;
        records.retain(|(_, record)| !index.is_void(&file, &record.entry));
        file.synced_length.fetch_max(last_offset, Relaxed);
        let locate_block = |(offset, entry)| StoredBlock::new(&file, offset, entry);
        index.insert_blocks(now, synced_blocks.into_iter().map(locate_block).collect());
        let displaced_blocks = records.iter().filter_map(|(_, it)| index.find_block(&it.entry));
        let displaced_blocks = displaced_blocks.cloned().collect();
        let entries = records.iter().map(|(offset, record)| (*offset, record.entry.clone()));
        index.insert_blocks(now, entries.map(locate_block).collect());
        (records.into_iter().map(|(_, record)| record).collect(), displaced_blocks)
    }
}

/// Returns whether `error` means that `file` is gone. A network file system can also return `ENOENT`
/// for a file that it still lists.
fn is_removed(file: &File, error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound
        && file.disk.list_files().is_ok_and(|files| files.iter().all(|it| it.0 != file.name))
}
