//! Rebuilds the index from the frame directories on disk.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use worldcut_protocol::archive::LayerId;
use worldcut_protocol::disk::Disk;
use worldcut_protocol::node::Time;

use super::file::{File, FileTable, StoredBlock, parse_file_name};
use super::frame::{Record, Watermark};
use super::index::Index;
use super::read_retry::UnreadFile;
use super::scan::FileScan;
use super::void_epochs::VoidEpochs;
use super::{holes, sync_marker};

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
    pub scanned_damage: ScannedDamage,
    pub unread_files: Vec<UnreadFile>,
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
            scanned_damage: ScannedDamage::default(),
            unread_files: Vec::new(),
        };
        for void in listing.iter().filter_map(|(name, _)| VoidEpochs::parse_marker_name(name)) {
            recovery.files.reserve_numbers(void.last_file_number);
            recovery.index.add_void_epochs(void);
        }
        let find_length = |name: &str| {
            listing
                .binary_search_by(|it| it.0.as_str().cmp(name))
                .ok()
                .map(|index| listing[index].1)
        };
        // Names sort by number, so a block that was copied is indexed at its newest location.
        for (mut name, mut length) in listing.iter().cloned() {
            // The record of a removed file's holes must not apply to a new one.
            if let Some((number, _)) = name.strip_suffix(holes::EXTENSION).and_then(parse_file_name)
            {
                recovery.files.reserve_numbers(number);
            }
            // A file whose marker remains is lost, and is scanned as an empty one. Only before the
            // marker's first byte can a power loss undo the creation of the file alone.
            if let Some(file_name) = name.strip_suffix(sync_marker::EXTENSION)
                && let Some((number, kind)) = parse_file_name(file_name)
                && find_length(file_name).is_none()
            {
                if length > 0 && recovery.files.find_file(number).is_none() {
                    (name, length) = (file_name.into(), 0);
                } else {
                    recovery.files.add_orphan(number, file_name.into(), kind);
                }
            }
            if let Some((number, kind)) = parse_file_name(&name) {
                let file = recovery.files.add_file(number, name, kind);
                file.length.store(length, Relaxed);
                let is_listed = |name: String| find_length(&name).is_some();
                if let Some(marker_length) = find_length(&file.get_sync_marker_name()) {
                    file.frame_counts.set_marker_length(marker_length);
                }
                if is_listed(file.get_marker_name()) {
                    file.is_damaged.store(true, Relaxed);
                }
                if is_listed(file.get_holes_name()) {
                    file.garbage.set_record_unread();
                }
                recovery.add_scan(FileScan::read(&file, 0)?);
            }
        }
        Ok(recovery)
    }

    fn add_scan(&mut self, scan: FileScan) {
        let file = &scan.file;
        if let Some(watermark) = scan.watermark.filter(|watermark| *watermark >= self.watermark) {
            (self.watermark, self.watermark_file) = (watermark, Some(file.clone()));
        }
        self.unread_files.extend(UnreadFile::from_scan(&scan));
        self.scanned_damage.add_scan(&scan);
        let (records, displaced_blocks) = index_scan(scan, Time::ZERO, &mut self.index);
        self.unconfirmed.extend(records);
        self.displaced_blocks.extend(displaced_blocks);
    }
}

/// What scans have found to fail a checksum.
#[derive(Default)]
pub(super) struct ScannedDamage {
    /// The files that have a damage marker or invalid bytes.
    pub files: Vec<Arc<File>>,
    /// The name of a file with a corrupt frame.
    pub corrupt_file_name: Option<String>,
    pub corrupt_layers: BTreeSet<LayerId>,
}

impl ScannedDamage {
    pub(super) fn add_scan(&mut self, scan: &FileScan) {
        let file = &scan.file;
        if scan.invalid_offset.is_some() {
            tracing::warn!(file = file.name, "ignoring a torn or corrupt part of a file");
        }
        if scan.invalid_offset.is_some() || file.is_damaged.load(Relaxed) {
            self.files.push(file.clone());
        }
        if scan.has_corrupt_frame {
            self.corrupt_file_name = Some(file.name.clone());
            file.is_damaged.store(true, Relaxed);
        }
        self.corrupt_layers.extend(&scan.corrupt_layers);
    }
}

/// Adds the blocks of `scan` to `index`. Returns what it adds to [`Recovery::unconfirmed`] and to
/// [`Recovery::displaced_blocks`].
pub(super) fn index_scan(
    scan: FileScan,
    now: Time,
    index: &mut Index,
) -> (Vec<Record>, Vec<Arc<StoredBlock>>) {
    let FileScan { file, last_offset, synced_blocks, mut last_blocks, .. } = scan;
    last_blocks.retain(|(_, record)| !index.is_void(&file, &record.entry));
    file.synced_length.fetch_max(last_offset, Relaxed);
    let locate_block = |(offset, entry)| StoredBlock::new(&file, offset, entry);
    index.insert_blocks(now, synced_blocks.into_iter().map(locate_block).collect());
    let displaced_blocks = last_blocks.iter().filter_map(|(_, it)| index.find_block(&it.entry));
    let displaced_blocks = displaced_blocks.cloned().collect();
    let entries = last_blocks.iter().map(|(offset, record)| (*offset, record.entry.clone()));
    index.insert_blocks(now, entries.map(locate_block).collect());
    (last_blocks.into_iter().map(|(_, record)| record).collect(), displaced_blocks)
}
