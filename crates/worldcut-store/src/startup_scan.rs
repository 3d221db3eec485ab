//! Rebuilds the index from the frame directories on disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use worldcut_protocol::disk::Disk;
use worldcut_protocol::node::Time;

use super::damage::Damage;
use super::file::{File, FileTable, RELEASE_EXTENSION, StoredBlock, parse_file_name};
use super::frame::{ReadFault, Record, Watermark};
use super::index::Index;
use super::scan::FileScan;
use super::void_epochs::VoidEpochs;
use super::{holes, spare_logs, sync_marker};

/// What a store finds on its disk when it starts.
pub(super) struct StartupScan {
    pub files: FileTable,
    pub index: Index,
    pub damage: Damage,
    pub watermark: Watermark,
    /// The file that holds `watermark`.
    pub watermark_file: Option<Arc<File>>,
    /// The intact blocks of each unclosed file's last frame. They may have been acknowledged, so
    /// they are indexed. Their sync may also have failed, and a second sync would not report that,
    /// so the store writes them again before it acknowledges anything.
    pub unconfirmed: Vec<Record>,
    /// The earlier copies of `unconfirmed` blocks. Each may be the only durable one.
    pub displaced_blocks: Vec<Arc<StoredBlock>>,
}

impl StartupScan {
    /// Reads `disk`, and writes nothing.
    pub(super) fn read(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let lengths = BTreeMap::from_iter(disk.list_files()?);
        let mut scan = Self {
            files: FileTable::new(disk),
            index: Index::default(),
            damage: Damage::default(),
            watermark: Watermark::default(),
            watermark_file: None,
            unconfirmed: Vec::new(),
            displaced_blocks: Vec::new(),
        };
        for void in lengths.keys().filter_map(|name| VoidEpochs::parse_marker_name(name)) {
            scan.files.reserve_numbers(void.last_file_number);
            scan.index.add_void_epochs(void);
        }
        // Names sort by number, so a block that was copied is indexed at its newest location.
        for name in lengths.keys() {
            if let Some(file) = scan.add_file(name, &lengths)
                && !file.is_released.load(Relaxed)
            {
                scan.scan_file(&file)?;
            }
        }
        scan.index.protect_partial_layers(scan.damage.has_unindexed_data());
        Ok(scan)
    }

    /// Returns the archive file to scan for the directory entry `name`, if there is one. `lengths` has
    /// every entry.
    fn add_file(&mut self, mut name: &str, lengths: &BTreeMap<String, u64>) -> Option<Arc<File>> {
        // The `FILE.holes` of a removed file must not apply to a new one.
        if let Some((number, _)) = name.strip_suffix(holes::EXTENSION).and_then(parse_file_name) {
            self.files.reserve_numbers(number);
        }
        if let Some(file_name) = name.strip_suffix(RELEASE_EXTENSION) {
            let (number, kind) = parse_file_name(file_name)?;
            if !lengths.contains_key(file_name) {
                self.files.add_orphan(number, file_name.into(), kind).set_released();
            }
            return None;
        }
        let extensions = [sync_marker::TEMPORARY_EXTENSION, spare_logs::EXTENSION];
        if let Some(file_name) = extensions.into_iter().find_map(|it| name.strip_suffix(it)) {
            let (number, kind) = parse_file_name(file_name)?;
            // The removal would take a `FILE` with it, which a copy of a live directory can have too.
            if !lengths.contains_key(file_name) {
                self.files.add_orphan(number, file_name.into(), kind);
            }
            return None;
        }
        // A file whose marker remains is lost, and is scanned as an empty one. Only before the
        // marker's first byte can a power loss undo the creation of the file alone.
        if let Some(file_name) = name.strip_suffix(sync_marker::EXTENSION)
            && !lengths.contains_key(file_name)
            && !lengths.contains_key(&format!("{file_name}{}", sync_marker::TEMPORARY_EXTENSION))
        {
            let (number, kind) = parse_file_name(file_name)?;
            let mut files = lengths.keys().rev().filter_map(|it| parse_file_name(it));
            // The file may return, so an empty marker reserves its number until another file does.
            if lengths[name] == 0 && files.all(|(other, _)| other < number) {
                self.files.reserve_numbers(number);
                return None;
            }
            if lengths[name] == 0 || self.files.list_files_from(number).next().is_some() {
                self.files.add_orphan(number, file_name.into(), kind);
                return None;
            }
            name = file_name;
        }
        let (number, kind) = parse_file_name(name)?;
        let mut file = self.files.build_file(number, name.into(), kind);
        file.length = lengths.get(name).copied().unwrap_or(0).into();
        if let Some(marker_length) = lengths.get(&file.get_sync_marker_name()) {
            file.marked_frame_count.store(1.max(*marker_length), Relaxed);
        }
        if lengths.contains_key(&file.get_damage_marker_name()) {
            file.verified_length.store(0, Relaxed);
        }
        if lengths.contains_key(&file.get_release_marker_name()) {
            file.set_released();
        }
        file.lock_holes().is_unread = lengths.contains_key(&file.get_holes_name());
        Some(self.files.add_file(file))
    }

    fn scan_file(&mut self, file: &Arc<File>) -> io::Result<()> {
        let mut scan = FileScan::read(file, &BTreeSet::new());
        if let Some(fault @ ReadFault::UnsupportedVersion(_)) = &scan.frame_fault {
            let message = format!("file {}: {fault}", file.name);
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        if let Some(watermark) = scan.watermark.filter(|watermark| *watermark >= self.watermark) {
            (self.watermark, self.watermark_file) = (watermark, Some(file.clone()));
        }
        self.damage.add_startup_scan(&mut scan, &mut self.index);
        let (records, displaced_blocks) = scan.index_blocks(Time::ZERO, &mut self.index);
        self.unconfirmed.extend(records);
        self.displaced_blocks.extend(displaced_blocks);
        Ok(())
    }
}
