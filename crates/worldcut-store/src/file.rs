//! The store's files and the blocks in them.
//!
//! Whatever needs a file holds an `Arc` of it, usually through a [`StoredBlock`]: the index, a
//! fetch stream, a running job, or [`Damage`](crate::damage::Damage) if the index may lack some of its
//! blocks. A file is removed once only the [`FileTable`] refers to it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use worldcut_protocol::archive::{Block, Page};
use worldcut_protocol::disk::Disk;
use worldcut_protocol::node::Time;

use super::frame::{Entry, ReadFault};
use super::holes::Holes;
use super::prewritten::{FILLER, Layout, PAGE_BYTES};
use super::space::Space;
use super::spare_logs;

/// The extension of the marker of a [released](File::is_released) file.
pub(super) const RELEASE_EXTENSION: &str = ".released";
const REMOVAL_RETRY_DELAY: Duration = Duration::from_secs(5);
/// Files that are mostly garbage stay until that garbage is this fraction of the archive. The rest
/// of such a file usually becomes garbage soon, and then it need not be moved.
const MAX_SPARSE_GARBAGE_FRACTION: f64 = 1.0 / 16.0;

/// What wrote a file. Data of different kinds has different lifetimes; the format is the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FileKind {
    /// Deltas from servers.
    Log,
    /// Bases from servers, and repaired layers.
    Bulk,
    /// The output of one compaction.
    Pack,
}

impl FileKind {
    fn get_extension(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Bulk => "bulk",
            Self::Pack => "pack",
        }
    }
}

/// Returns the number and kind in a file name, or `None` if the file is not the store's.
pub(super) fn parse_file_name(name: &str) -> Option<(u64, FileKind)> {
    let (number, extension) = name.split_once('.')?;
    let kinds = [FileKind::Log, FileKind::Bulk, FileKind::Pack];
    Some((number.parse().ok()?, kinds.into_iter().find(|kind| kind.get_extension() == extension)?))
}

pub(super) struct File {
    pub disk: Arc<dyn Disk>,
    pub number: u64,
    pub name: String,
    pub kind: FileKind,
    /// The bytes on disk, including a torn tail and the unwritten part of a prewritten log.
    pub length: AtomicU64,
    /// The end of the last frame that is known to have been synced.
    pub synced_length: AtomicU64,
    /// Set in a prewritten log, once its first frame has been started or read.
    pub layout: OnceLock<Layout>,
    /// This process has synced the trailer, so the page cache has no bytes that the disk lacks.
    pub has_synced_trailer: AtomicBool,
    /// The highest `to` epoch of any block.
    pub max_epoch: AtomicU64,
    /// A job may still add frames or holes.
    pub is_open: AtomicBool,
    /// [`Self::INTACT`], unless the file is [damaged](crate::damage). Only the blocks before this offset
    /// count toward acknowledgements and the status.
    pub verified_length: AtomicU64,
    /// Compaction moves the live blocks out, because the file is sparse or damaged.
    pub is_draining: AtomicBool,
    /// The file is damaged and no longer part of the archive. Only the transfer log reads it.
    pub is_released: AtomicBool,
    /// The transfer log holds the file, and may have to read even its garbage.
    pub has_unsaved_transfers: AtomicBool,
    pub block_bytes: AtomicU64,
    pub live_bytes: AtomicU64,
    /// The part of `length` that takes no space any more.
    pub hole_bytes: AtomicU64,
    pub holes: Mutex<Holes>,
    /// The number of frames that `FILE.synced` counts, or 0 if there is no such file.
    pub marked_frame_count: AtomicU64,
    pub shared: Arc<SharedState>,
    pub space: Arc<Space>,
}

/// What all files of a store share with the jobs that write them.
#[derive(Default)]
pub(super) struct SharedState {
    pub written_bytes: AtomicU64,
    /// Whether each frame is verified after its sync, because reads have failed.
    pub must_read_back: AtomicBool,
}

impl File {
    pub(super) const INTACT: u64 = u64::MAX;

    pub(super) fn is_damaged(&self) -> bool {
        self.verified_length.load(Relaxed) != Self::INTACT
    }

    /// Only a log is read ahead. Its deltas are small, and their neighbors are usually needed soon.
    /// Other files have large blocks, of which a fetch needs only those of one shard and one class.
    pub(super) fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        if self.kind != FileKind::Log {
            self.disk.disable_readahead(&self.name);
        }
        self.disk.read_at(&self.name, offset, length)
    }

    /// Reads the block of `entry` at `offset` and verifies its checksum, in up to two attempts.
    pub(super) fn read_block(&self, offset: u64, entry: &Entry) -> Result<Block, ReadFault> {
        let read_once = || {
            let bytes = self.read_at(offset, entry.length as usize)?;
            let block = entry.build_block(bytes.into());
            block.verify().map_err(|_| ReadFault::Corrupt)?;
            Ok(block)
        };
        read_once().or_else(|_: ReadFault| read_once())
    }

    /// Appends to the file under `name`, which is its own name or its temporary one.
    pub(super) fn append(&self, name: &str, slices: &[&[u8]]) -> io::Result<()> {
        let byte_count = slices.iter().map(|slice| slice.len() as u64).sum();
        self.space.check_append(&*self.disk, self.kind, byte_count)?;
        self.disk.append(name, slices)?;
        self.length.fetch_add(byte_count, Relaxed);
        self.shared.written_bytes.fetch_add(byte_count, Relaxed);
        Ok(())
    }

    /// Writes a frame after the synced ones, to the file under `name`. Returns the frame's end.
    pub(super) fn write_slices(&self, name: &str, mut slices: Vec<&[u8]>) -> io::Result<u64> {
        let Some(layout) = self.layout.get() else {
            return self.append(name, &slices).map(|()| self.length.load(Relaxed));
        };
        let byte_count: u64 = slices.iter().map(|slice| slice.len() as u64).sum();
        let (start, padded_bytes) =
            (self.synced_length.load(Relaxed), byte_count.next_multiple_of(PAGE_BYTES));
        if start + padded_bytes > layout.capacity {
            return Err(io::Error::other(format!("a frame exceeds the capacity of {name}")));
        }
        // The frame takes no new space, but its compaction will.
        self.space.check_append(&*self.disk, self.kind, 0)?;
        slices.push(&FILLER[..(padded_bytes - byte_count) as usize]);
        self.disk.overwrite(name, start, &slices)?;
        self.shared.written_bytes.fetch_add(byte_count, Relaxed);
        Ok(start + padded_bytes)
    }

    pub(super) fn get_spare_name(&self) -> String {
        format!("{}{}", self.name, spare_logs::EXTENSION)
    }

    /// Returns whether the file can become a spare log once nothing refers to it.
    pub(super) fn is_reusable(&self) -> bool {
        self.kind == FileKind::Log
            && self.has_synced_trailer.load(Relaxed)
            && self.is_closed_and_intact()
            && !self.lock_holes().has_record()
    }

    pub(super) fn is_closed_and_intact(&self) -> bool {
        !self.is_open.load(Relaxed) && !self.is_damaged()
    }

    pub(super) fn get_garbage_bytes(&self) -> u64 {
        self.block_bytes.load(Relaxed).saturating_sub(self.live_bytes.load(Relaxed))
    }

    /// Returns whether emptying the file would take so much of compaction's reserve that writes stop.
    pub(super) fn is_oversized(&self) -> bool {
        let max_bytes = self.space.get_max_reclaimable_bytes();
        self.live_bytes.load(Relaxed) > max_bytes.max(self.space.get_unreserved_bytes())
    }

    pub(super) fn has_live_blocks(&self) -> bool {
        self.live_bytes.load(Relaxed) > 0
    }

    pub(super) fn get_damage_marker_name(&self) -> String {
        format!("{}.damaged", self.name)
    }

    /// Creates or removes `FILE.damaged`, which makes a startup scan verify every block. It would
    /// otherwise index a bad block, and garbage collection could keep that instead of its repaired copy.
    pub(super) fn set_damage_marker(&self, is_damaged: bool) {
        let name = self.get_damage_marker_name();
        let result = match is_damaged {
            true => self.create_entry(&name),
            false => self.remove_entry(&name),
        };
        if let Err(error) = result {
            tracing::warn!(%error, "cannot create or remove {name}");
        }
    }

    pub(super) fn get_release_marker_name(&self) -> String {
        format!("{}{RELEASE_EXTENSION}", self.name)
    }

    /// Sets `is_released`. The file stays damaged, but a scan verifies only the blocks of its last frame.
    pub(super) fn set_released(&self) {
        self.is_released.store(true, Relaxed);
        self.verified_length.store(self.length.load(Relaxed), Relaxed);
    }

    /// Creates `FILE.released`, which makes a startup scan skip the file.
    pub(super) fn create_release_marker(&self) {
        let name = self.get_release_marker_name();
        if let Err(error) = self.create_entry(&name) {
            tracing::warn!(%error, "cannot create {name}");
        }
    }

    fn create_entry(&self, name: &str) -> io::Result<()> {
        self.disk.append(name, &[]).and_then(|()| self.disk.sync_directory())
    }

    fn remove_entry(&self, name: &str) -> io::Result<()> {
        ignore_not_found(self.disk.remove_file(name))
    }

    /// A file without its sync marker, or a marker without its file, may count as damage. So a file first
    /// gets its temporary name, and then loses its marker. A directory sync follows each step.
    const REMOVAL_STEPS: [fn(&Self) -> io::Result<()>; 2] = [
        |file| ignore_not_found(file.disk.rename_file(&file.name, &file.get_temporary_name())),
        |file| file.remove_entry(&file.get_sync_marker_name()),
    ];

    /// Durably takes the file out of the archive, and leaves its bytes under its temporary name.
    pub(super) fn remove_names(&self) -> io::Result<()> {
        let mut steps = Self::REMOVAL_STEPS.into_iter();
        steps.try_for_each(|step| step(self).and_then(|()| self.disk.sync_directory()))
    }

    /// Removes `files`, and returns those that remain.
    pub(super) fn remove_all(mut files: Vec<Arc<Self>>) -> Vec<Arc<Self>> {
        let mut failed_files = Vec::new();
        for step in Self::REMOVAL_STEPS {
            let has_failed = |file: &mut Arc<Self>| !may_continue_removal(&file.name, step(file));
            failed_files.extend(files.extract_if(.., has_failed));
            if files.first().is_some_and(|it| !may_continue_removal(".", it.disk.sync_directory()))
            {
                failed_files.append(&mut files);
            }
        }
        failed_files.extend(files.into_iter().filter(|file| !file.remove()));
        failed_files
    }

    /// Removes the file under any of its names, and returns whether it is gone.
    fn remove(&self) -> bool {
        let names = [
            self.get_sync_marker_name(),
            self.name.clone(),
            self.get_temporary_name(),
            self.get_spare_name(),
        ];
        let mut result = names.iter().try_for_each(|name| self.remove_entry(name));
        if self.is_damaged() || self.lock_holes().has_record() {
            // The file must not come back without its marker, or the record of its holes.
            result = result.and_then(|()| self.disk.sync_directory());
            result = result.and_then(|()| self.remove_entry(&self.get_damage_marker_name()));
            result = result.and_then(|()| self.remove_entry(&self.get_holes_name()));
        }
        if self.is_released.load(Relaxed) {
            result = result.and_then(|()| self.remove_entry(&self.get_release_marker_name()));
        }
        self.space.measure_free_bytes(&*self.disk);
        if let Err(error) = &result {
            tracing::warn!(file = self.name, %error, "cannot remove an archive file");
        }
        result.is_ok()
    }
}

pub(super) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Returns whether a removal continues after a step on the directory entry `name` had `result`.
/// A full disk must still free space. At worst, the next startup scan then reports damage.
fn may_continue_removal(name: &str, result: io::Result<()>) -> bool {
    let Err(error) = result else { return true };
    tracing::warn!(file = name, %error, "cannot prepare the removal of an archive file");
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// The location of a block. It counts as live data of its file until it is dropped.
pub(super) struct StoredBlock {
    pub file: Arc<File>,
    pub offset: u64,
    pub entry: Entry,
}

/// A block that cannot be read or fails its checksum.
pub(super) struct ReadError {
    pub block: Arc<StoredBlock>,
    pub fault: ReadFault,
}

impl StoredBlock {
    pub(super) fn new(file: &Arc<File>, offset: u64, entry: Entry) -> Arc<Self> {
        file.block_bytes.fetch_add(entry.length.into(), Relaxed);
        file.live_bytes.fetch_add(entry.length.into(), Relaxed);
        file.max_epoch.fetch_max(entry.key.id.to, Relaxed);
        Arc::new(Self { file: file.clone(), offset, entry })
    }

    /// Like [`Self::new`], for a block that the index has dropped. It is garbage again after its last use.
    pub(super) fn from_garbage(file: &Arc<File>, offset: u64, entry: Entry) -> Arc<Self> {
        let block = Self::new(file, offset, entry);
        file.block_bytes.fetch_sub(block.entry.length.into(), Relaxed);
        block
    }

    /// Returns whether the block is known to be durable, and no failed read has put it in doubt.
    pub(super) fn is_verified(&self) -> bool {
        let File { synced_length, verified_length, .. } = &*self.file;
        self.offset < synced_length.load(Relaxed).min(verified_length.load(Relaxed))
    }

    pub(super) fn read(self: &Arc<Self>) -> Result<Block, ReadError> {
        let result = self.file.read_block(self.offset, &self.entry);
        result.map_err(|fault| ReadError { block: self.clone(), fault })
    }

    /// Like [`Self::read`], but after an error it also creates `FILE.damaged`.
    pub(super) fn read_or_mark(self: &Arc<Self>) -> Result<Block, ReadError> {
        self.read().inspect_err(|_| self.file.set_damage_marker(true))
    }

    /// Like [`Self::read_or_mark`], for only the pages at `indices`.
    pub(super) fn read_pages(
        self: &Arc<Self>,
        indices: Range<usize>,
    ) -> Result<Vec<(Page, Bytes)>, ReadError> {
        let pages = self.entry.pages.iter().flat_map(|index| index.list_pages());
        let pages = Vec::from_iter(pages.take(indices.end).skip(indices.start));
        let Some(((_, first), (_, last))) = pages.first().zip(pages.last()) else {
            return Ok(Vec::new());
        };
        let start = first.start;
        let read_once = || {
            let bytes =
                Bytes::from(self.file.read_at(self.offset + start as u64, last.end - start)?);
            let pages = pages.iter().map(|(page, range)| {
                let bytes = bytes.slice(range.start - start..range.end - start);
                page.is_intact(&bytes).then_some((**page, bytes)).ok_or(ReadFault::Corrupt)
            });
            pages.collect::<Result<Vec<_>, ReadFault>>()
        };
        read_once().or_else(|_| read_once()).map_err(|fault| {
            self.file.set_damage_marker(true);
            ReadError { block: self.clone(), fault }
        })
    }
}

impl Drop for StoredBlock {
    fn drop(&mut self) {
        self.file.live_bytes.fetch_sub(self.entry.length.into(), Relaxed);
    }
}

/// Every file of the store, by number. A later file has a higher number.
pub(super) struct FileTable {
    pub disk: Arc<dyn Disk>,
    files: BTreeMap<u64, Arc<File>>,
    /// Each with the time of the next attempt.
    failed_removals: Vec<(Time, Arc<File>)>,
    last_number: u64,
    pub shared: Arc<SharedState>,
    pub space: Arc<Space>,
}

impl FileTable {
    pub(super) fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            files: BTreeMap::new(),
            failed_removals: Vec::new(),
            last_number: 0,
            shared: Arc::default(),
            space: Arc::default(),
        }
    }

    pub(super) fn build_file(&self, number: u64, name: String, kind: FileKind) -> File {
        File {
            disk: self.disk.clone(),
            number,
            name,
            kind,
            length: AtomicU64::default(),
            synced_length: AtomicU64::default(),
            layout: OnceLock::new(),
            has_synced_trailer: AtomicBool::default(),
            max_epoch: AtomicU64::default(),
            is_open: AtomicBool::default(),
            verified_length: File::INTACT.into(),
            is_draining: AtomicBool::default(),
            is_released: AtomicBool::default(),
            has_unsaved_transfers: AtomicBool::default(),
            block_bytes: AtomicU64::default(),
            live_bytes: AtomicU64::default(),
            hole_bytes: AtomicU64::default(),
            holes: Mutex::default(),
            marked_frame_count: AtomicU64::default(),
            shared: self.shared.clone(),
            space: self.space.clone(),
        }
    }

    pub(super) fn add_file(&mut self, file: File) -> Arc<File> {
        let file = Arc::new(file);
        self.reserve_numbers(file.number);
        self.files.insert(file.number, file.clone());
        file
    }

    /// Schedules the removal of the markers and the temporary file of `name`. Another may have its `number`.
    pub(super) fn add_orphan(&mut self, number: u64, name: String, kind: FileKind) -> Arc<File> {
        let file = Arc::new(self.build_file(number, name, kind));
        self.reserve_numbers(number);
        self.failed_removals.push((Time::ZERO, file.clone()));
        file
    }

    /// Makes every later file's number higher than `last_number`.
    pub(super) fn reserve_numbers(&mut self, last_number: u64) {
        self.last_number = self.last_number.max(last_number);
    }

    /// Names a new open file. Its first append creates it on disk.
    pub(super) fn create_file(&mut self, kind: FileKind) -> Arc<File> {
        let number = self.last_number + 1;
        let file = self.build_file(number, format!("{number:010}.{}", kind.get_extension()), kind);
        file.is_open.store(true, Relaxed);
        self.add_file(file)
    }

    pub(super) fn list_files(&self) -> impl DoubleEndedIterator<Item = &Arc<File>> {
        self.files.values()
    }

    pub(super) fn get_last_number(&self) -> u64 {
        self.last_number
    }

    pub(super) fn list_files_from(&self, first_number: u64) -> impl Iterator<Item = &Arc<File>> {
        self.files.range(first_number..).map(|(_, file)| file)
    }

    /// Takes the files that nothing refers to, for removal.
    pub(super) fn take_unused_files(&mut self, now: Time) -> Vec<Arc<File>> {
        let unused = self.files.extract_if(.., |_, file| Arc::strong_count(file) == 1);
        let failed = self.failed_removals.extract_if(.., |(retry_time, _)| now >= *retry_time);
        unused.map(|(_, file)| file).chain(failed.map(|(_, file)| file)).collect()
    }

    /// Takes back the `files` whose removal has failed.
    pub(super) fn retry_removals(&mut self, now: Time, files: Vec<Arc<File>>) {
        self.failed_removals.extend(files.into_iter().map(|it| (now + REMOVAL_RETRY_DELAY, it)));
    }

    /// Marks the closed files that are less than half live, once their garbage exceeds
    /// [`MAX_SPARSE_GARBAGE_FRACTION`]. Logs are left out, since their deltas are about to be merged.
    pub(super) fn mark_sparse_files(&self) {
        let candidates = self.files.values().filter(|file| {
            file.kind != FileKind::Log
                && file.is_closed_and_intact()
                && (1..file.get_garbage_bytes()).contains(&file.live_bytes.load(Relaxed))
        });
        let garbage_bytes: u64 = candidates.clone().map(|file| file.get_garbage_bytes()).sum();
        if garbage_bytes as f64 > self.get_archive_bytes() as f64 * MAX_SPARSE_GARBAGE_FRACTION {
            candidates.for_each(|file| file.is_draining.store(true, Relaxed));
        }
    }

    pub(super) fn get_archive_bytes(&self) -> u64 {
        self.list_files()
            .map(|it| it.length.load(Relaxed).saturating_sub(it.hole_bytes.load(Relaxed)))
            .sum()
    }

    /// Includes the sync markers.
    pub(super) fn get_disk_bytes(&self) -> u64 {
        let lengths = self.list_files().map(|file| file.marked_frame_count.load(Relaxed));
        self.get_archive_bytes() + lengths.sum::<u64>()
    }

    pub(super) fn get_written_bytes(&self) -> u64 {
        self.shared.written_bytes.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::disk::MemoryDisk;

    use super::*;

    fn add_closed_file(files: &mut FileTable, kind: FileKind, length: u64, live_bytes: u64) {
        let file = files.create_file(kind);
        file.is_open.store(false, Relaxed);
        file.length.store(length, Relaxed);
        file.block_bytes.store(length, Relaxed);
        file.live_bytes.store(live_bytes, Relaxed);
    }

    fn list_sparse_numbers(files: &FileTable) -> Vec<u64> {
        files.mark_sparse_files();
        let sparse_files = files.list_files().filter(|file| file.is_draining.load(Relaxed));
        sparse_files.map(|file| file.number).collect()
    }

    #[test]
    fn mostly_dead_files_are_marked_once_their_garbage_is_a_sixteenth_of_the_archive() {
        let mut files = FileTable::new(Arc::new(MemoryDisk::new(0)));
        add_closed_file(&mut files, FileKind::Pack, 1_000, 500);
        add_closed_file(&mut files, FileKind::Log, 400, 1);
        add_closed_file(&mut files, FileKind::Pack, 100, 49);
        assert!(list_sparse_numbers(&files).is_empty());
        add_closed_file(&mut files, FileKind::Bulk, 100, 49);
        assert_eq!(list_sparse_numbers(&files), [3, 4]);
    }
}
