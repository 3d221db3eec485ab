//! An in-memory [`Disk`] that fails in every way that the trait allows, for tests and simulation.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::{Disk, SECTOR_BYTES};

/// A seeded disk in memory. A clone is an independent copy, such as a stale backup.
pub struct MemoryDisk(Mutex<State>);

type InodeNumber = u64;

const PAGE_BYTES: u64 = 4 << 10;

#[derive(Clone)]
struct State {
    random: Pcg64Mcg,
    error_probability: f64,
    /// Reads of the files whose names end with the string fail, if they overlap the range.
    unreadable: Option<(String, Range<u64>)>,
    read_error_kind: io::ErrorKind,
    /// The indices of the reads that return wrong bytes, where 0 is the next one, and the value of
    /// each such byte.
    misreads: (Range<u64>, u8),
    /// Reads of the files whose names end with the string return one flipped bit, if they overlap the
    /// range.
    misread_bytes: Option<(String, Range<u64>)>,
    max_append_bytes: usize,
    sector_bytes: usize,
    is_removal_failing: bool,
    capacity_bytes: Option<u64>,
    /// The part of the capacity that another program has left for this disk's files.
    quota_bytes: Option<u64>,
    inodes: BTreeMap<InodeNumber, Inode>,
    next_inode: InodeNumber,
    directory: BTreeMap<String, InodeNumber>,
    synced_directory: BTreeMap<String, InodeNumber>,
    unsynced_links: Vec<Link>,
    sync_count: u64,
}

#[derive(Clone, Default)]
struct Inode {
    bytes: Vec<u8>,
    synced_length: usize,
    /// Bytes whose sync failed. They are readable until the next power loss.
    failed_ranges: Vec<Range<usize>>,
    corrupted_offsets: Vec<usize>,
    /// The indices of the pages that take no space.
    punched_pages: BTreeSet<u64>,
    /// In a recycled file, the end of the durable overwrites. The bytes after it are no data.
    overwritten_length: Option<usize>,
    /// The old bytes of each sector whose overwrite is unsynced, by offset.
    unsynced_sectors: BTreeMap<usize, Vec<u8>>,
    /// The same for overwrites whose sync failed. The next power loss undoes them.
    failed_sectors: BTreeMap<usize, Vec<u8>>,
}

/// One atomic change to the directory: a creation, a renaming or a removal.
#[derive(Clone)]
struct Link {
    inode: InodeNumber,
    old_name: Option<String>,
    new_name: Option<String>,
}

impl Link {
    fn apply_to(&self, directory: &mut BTreeMap<String, InodeNumber>) {
        if self.old_name.is_some() {
            directory.retain(|_, inode| *inode != self.inode);
        }
        if let Some(name) = &self.new_name {
            directory.insert(name.clone(), self.inode);
        }
    }
}

impl Inode {
    fn get_durable_length(&self) -> usize {
        self.overwritten_length.unwrap_or(self.synced_length)
    }

    fn replace_sector(&mut self, offset: usize, bytes: &[u8]) -> Vec<u8> {
        let range = offset..offset + bytes.len();
        self.corrupted_offsets.retain(|offset| !range.contains(offset));
        self.bytes.splice(range, bytes.iter().copied()).collect()
    }

    /// Takes `unsynced_sectors`, and extends `overwritten_length` over them.
    fn take_unsynced_sectors(&mut self) -> BTreeMap<usize, Vec<u8>> {
        let end = self.unsynced_sectors.last_key_value().map(|(offset, old)| offset + old.len());
        self.overwritten_length = self.overwritten_length.max(end);
        std::mem::take(&mut self.unsynced_sectors)
    }

    fn lose_unsynced_overwrites(&mut self, random: &mut Pcg64Mcg) {
        let mut sectors = self.take_unsynced_sectors();
        if !sectors.is_empty() {
            let loss_probability = [0.0, 0.1, 0.5, 1.0][random.random_range(0..4_u32) as usize];
            sectors.retain(|_, _| random.random_bool(loss_probability));
        }
        sectors.append(&mut self.failed_sectors);
        sectors.iter().for_each(|(offset, old)| drop(self.replace_sector(*offset, old)));
    }

    fn lose_unsynced_bytes(&mut self, random: &mut Pcg64Mcg, sector_bytes: usize) {
        let length = match random.random_range(0..3) {
            0 => self.synced_length,
            1 => self.bytes.len(),
            _ => random.random_range(self.synced_length..=self.bytes.len()),
        };
        if random.random() {
            let start = random.random_range(self.synced_length..=length);
            let end = random.random_range(start..=length).next_multiple_of(sector_bytes);
            let start = (start - start % sector_bytes).max(self.synced_length);
            self.failed_ranges.push(start..end.min(length));
        }
        for range in self.failed_ranges.drain(..) {
            self.bytes[range].fill(0);
        }
        self.bytes.truncate(length);
        self.synced_length = length;
    }
}

/// Returns the offset of the first byte of the read of `offsets` in file `name` that `fault` affects.
fn find_affected_offset(
    fault: Option<&(String, Range<u64>)>,
    name: &str,
    offsets: &Range<u64>,
) -> Option<u64> {
    let (_, range) = fault.filter(|(suffix, _)| name.ends_with(suffix))?;
    Some(range.start.max(offsets.start)).filter(|offset| *offset < range.end.min(offsets.end))
}

impl State {
    fn get_used_bytes(&self) -> u64 {
        let inodes = self.directory.values().filter_map(|number| self.inodes.get(number));
        inodes.map(|it| it.bytes.len() as u64 - it.punched_pages.len() as u64 * PAGE_BYTES).sum()
    }

    fn get_free_bytes(&self) -> Option<u64> {
        let limit_bytes = self.capacity_bytes.into_iter().chain(self.quota_bytes).min()?;
        Some(limit_bytes.saturating_sub(self.get_used_bytes()))
    }

    fn inject_error(&mut self) -> io::Result<()> {
        match self.error_probability > 0.0 && self.random.random_bool(self.error_probability) {
            true => Err(io::Error::other("injected disk error")),
            false => Ok(()),
        }
    }

    fn find_inode_number(&self, name: &str) -> io::Result<InodeNumber> {
        let error = || io::Error::new(io::ErrorKind::NotFound, format!("no file named {name}"));
        self.directory.get(name).copied().ok_or_else(error)
    }

    fn find_inode(&mut self, name: &str) -> io::Result<&mut Inode> {
        let number = self.find_inode_number(name)?;
        Ok(self.inodes.entry(number).or_default())
    }

    fn change_directory(&mut self, inode: InodeNumber, old: Option<&str>, new: Option<&str>) {
        let link = Link { inode, old_name: old.map(String::from), new_name: new.map(String::from) };
        link.apply_to(&mut self.directory);
        self.unsynced_links.push(link);
    }

    fn commit_directory(&mut self) {
        self.unsynced_links.clear();
        self.synced_directory = self.directory.clone();
        let linked = self.directory.values();
        self.inodes = linked.filter_map(|number| self.inodes.remove_entry(number)).collect();
    }
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(State {
            random: Pcg64Mcg::seed_from_u64(seed),
            error_probability: 0.0,
            unreadable: None,
            read_error_kind: io::ErrorKind::Other,
            misreads: (0..0, 0),
            misread_bytes: None,
            max_append_bytes: usize::MAX,
            sector_bytes: 1,
            is_removal_failing: false,
            capacity_bytes: None,
            quota_bytes: None,
            inodes: BTreeMap::new(),
            next_inode: 0,
            directory: BTreeMap::new(),
            synced_directory: BTreeMap::new(),
            unsynced_links: Vec::new(),
            sync_count: 0,
        }))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no disk operation panics")
    }

    /// Makes each append and sync fail with `probability`; 1.0 models a full disk.
    pub fn set_error_probability(&self, probability: f64) {
        self.lock_state().error_probability = probability;
    }

    /// Makes reads of `offsets` fail in the files whose names end with `suffix`, instead of those of
    /// the previous call. An empty range ends the errors.
    pub fn set_unreadable(&self, suffix: &str, offsets: Range<u64>) {
        self.lock_state().unreadable = (!offsets.is_empty()).then(|| (suffix.into(), offsets));
    }

    /// Sets the kind of the errors that [`Self::set_unreadable`] causes.
    pub fn set_read_error_kind(&self, kind: io::ErrorKind) {
        self.lock_state().read_error_kind = kind;
    }

    /// Makes the reads at `indices`, where 0 is the next one, return `value` for every byte.
    pub fn set_misreads(&self, indices: Range<u64>, value: u8) {
        self.lock_state().misreads = (indices, value);
    }

    /// Makes each read of `offsets` in the files whose names end with `suffix` return one flipped
    /// bit, instead of those of the previous call. No stored byte changes. An empty range ends it.
    pub fn set_misread_bytes(&self, suffix: &str, offsets: Range<u64>) {
        self.lock_state().misread_bytes = Some((suffix.into(), offsets));
    }

    /// Returns whether a read that [`Self::set_misreads`] has selected is still to come.
    pub fn has_pending_misreads(&self) -> bool {
        !self.lock_state().misreads.0.is_empty()
    }

    /// Makes each append of more than `byte_count` bytes fail, as a nearly used quota does.
    pub fn set_max_append_bytes(&self, byte_count: usize) {
        self.lock_state().max_append_bytes = byte_count;
    }

    /// Makes a power loss tear unsynced bytes only in sectors of `byte_count` bytes.
    pub fn set_sector_bytes(&self, byte_count: usize) {
        self.lock_state().sector_bytes = byte_count;
    }

    pub fn set_removal_failing(&self, is_failing: bool) {
        self.lock_state().is_removal_failing = is_failing;
    }

    /// Sets the size from which [`Disk::measure_free_bytes`] subtracts the files. An append beyond
    /// it writes the bytes that fit, and fails.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.lock_state().capacity_bytes = Some(capacity_bytes);
    }

    /// Sets a second limit like [`Self::set_capacity`], as when another program fills the file system.
    pub fn set_quota(&self, quota_bytes: Option<u64>) {
        self.lock_state().quota_bytes = quota_bytes;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.lock_state().get_used_bytes()
    }

    /// Like [`Disk::sync_directory`], but no injected error applies.
    pub fn commit_directory(&self) {
        self.lock_state().commit_directory();
    }

    /// Drops, tears or keeps each file's unsynced bytes and each unsynced directory change.
    pub fn lose_power(&self) {
        let state = &mut *self.lock_state();
        state.directory = state.synced_directory.clone();
        for link in &state.unsynced_links {
            if state.random.random() {
                link.apply_to(&mut state.directory);
            }
        }
        state.commit_directory();
        for inode in state.inodes.values_mut() {
            inode.lose_unsynced_overwrites(&mut state.random);
            inode.lose_unsynced_bytes(&mut state.random, state.sector_bytes);
        }
    }

    /// Flips the lowest bit of the byte at `offset` in file `name`.
    ///
    /// # Panics
    /// If that byte does not exist.
    pub fn corrupt_byte(&self, name: &str, offset: u64) {
        let mut state = self.lock_state();
        let inode = state.find_inode(name).expect("the file exists");
        inode.bytes[offset as usize] ^= 1;
        inode.corrupted_offsets.push(offset as usize);
    }

    /// Corrupts a random byte of a random file, and returns the file's name and the offset.
    /// Returns `None` if the disk holds no bytes.
    pub fn corrupt_random_byte(&self) -> Option<(String, u64)> {
        let mut files = self.list_files().ok()?;
        for (name, length) in &mut files {
            let end = self.lock_state().find_inode(name).ok()?.overwritten_length;
            *length = end.map_or(*length, |end| end as u64);
        }
        // Nothing reads the bytes of a sync marker, and only a query reads those of the transfer log.
        files.retain(|(name, _)| !name.starts_with("transfers-"));
        files.retain(|(name, length)| *length > 0 && !name.ends_with(".synced"));
        let last_index = files.len().checked_sub(1)?;
        let (name, length) = files.remove(self.lock_state().random.random_range(0..=last_index));
        let offset = self.lock_state().random.random_range(0..length);
        self.corrupt_byte(&name, offset);
        Some((name, offset))
    }

    /// Returns the inode number and synced length of each file that a power loss cannot remove.
    pub fn list_durable_files(&self) -> BTreeMap<u64, usize> {
        let state = self.lock_state();
        let is_linked = |number: &&u64| state.directory.values().any(|other| other == *number);
        let numbers = state.synced_directory.values().filter(is_linked);
        numbers.map(|number| (*number, state.inodes[number].get_durable_length())).collect()
    }

    pub fn find_inode_number(&self, name: &str) -> Option<u64> {
        self.lock_state().find_inode_number(name).ok()
    }

    /// Returns what a power loss must leave of a file from `offset` on.
    ///
    /// # Panics
    /// If [`Self::list_durable_files`] does not list `inode` with a length of at least `offset`.
    pub fn read_durable_bytes(&self, inode: u64, offset: usize) -> Vec<u8> {
        let state = self.lock_state();
        let inode = &state.inodes[&inode];
        let mut bytes = inode.bytes[offset..inode.get_durable_length()].to_vec();
        for (start, old) in inode.failed_sectors.range(offset..) {
            bytes[start - offset..][..old.len()].copy_from_slice(old);
        }
        for range in inode.failed_ranges.iter().filter(|_| inode.overwritten_length.is_none()) {
            bytes[range.start.saturating_sub(offset)..range.end.saturating_sub(offset)].fill(0);
        }
        bytes
    }

    pub fn has_corruption(&self) -> bool {
        self.lock_state().inodes.values().any(|inode| !inode.corrupted_offsets.is_empty())
    }

    /// Returns the offsets at which [`Self::corrupt_byte`] has changed the file with `inode`.
    pub fn list_corrupted_offsets(&self, inode: u64) -> Vec<usize> {
        self.lock_state().inodes[&inode].corrupted_offsets.clone()
    }

    /// Returns the number of successful calls to [`Disk::sync_file`].
    pub fn get_sync_count(&self) -> u64 {
        self.lock_state().sync_count
    }
}

impl Clone for MemoryDisk {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.lock_state().clone()))
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let state = self.lock_state();
        let get_length = |number| state.inodes[number].bytes.len() as u64;
        Ok(state.directory.iter().map(|(name, inode)| (name.clone(), get_length(inode))).collect())
    }

    fn measure_free_bytes(&self) -> Option<u64> {
        self.lock_state().get_free_bytes()
    }

    fn punch_hole(&self, name: &str, range: Range<u64>) -> io::Result<()> {
        let mut state = self.lock_state();
        state.inject_error()?;
        let inode = state.find_inode(name)?;
        inode.bytes[range.start as usize..range.end as usize].fill(0);
        inode.punched_pages.extend(range.start.div_ceil(PAGE_BYTES)..range.end / PAGE_BYTES);
        Ok(())
    }

    fn get_sector_bytes(&self) -> u64 {
        self.lock_state().sector_bytes as u64
    }

    fn append(&self, name: &str, slices: &[&[u8]]) -> io::Result<()> {
        let mut state = self.lock_state();
        if !state.directory.contains_key(name) {
            let number = state.next_inode;
            state.next_inode += 1;
            state.change_directory(number, None, Some(name));
        }
        let mut bytes = slices.concat();
        let mut result = match bytes.len() > state.max_append_bytes {
            true => Err(io::ErrorKind::QuotaExceeded.into()),
            false => state.inject_error(),
        };
        if result.is_err() {
            bytes.truncate(state.random.random_range(0..=bytes.len()));
        }
        if let Some(free_bytes) = state.get_free_bytes().filter(|it| *it < bytes.len() as u64) {
            bytes.truncate(free_bytes as usize);
            result = Err(io::ErrorKind::StorageFull.into());
        }
        state.find_inode(name)?.bytes.append(&mut bytes);
        result
    }

    fn overwrite(&self, name: &str, offset: u64, slices: &[&[u8]]) -> io::Result<()> {
        let (mut state, mut bytes) = (self.lock_state(), slices.concat());
        let sector_bytes = SECTOR_BYTES as usize;
        let result = match bytes.len() > state.max_append_bytes {
            true => Err(io::ErrorKind::QuotaExceeded.into()),
            false => state.inject_error(),
        };
        if result.is_err() {
            let sector_count = state.random.random_range(0..=bytes.len() / sector_bytes);
            bytes.truncate(sector_count * sector_bytes);
        }
        let inode = state.find_inode(name)?;
        let offsets = (offset as usize..).step_by(sector_bytes);
        for (offset, sector) in offsets.zip(bytes.chunks(sector_bytes)) {
            let old = inode.replace_sector(offset, sector);
            inode.unsynced_sectors.entry(offset).or_insert(old);
        }
        result
    }

    /// The file gets a new inode, so that it counts as removed in [`Self::list_durable_files`].
    fn recycle_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.lock_state();
        let (old_number, number) = (state.find_inode_number(old_name)?, state.next_inode);
        let old = state.find_inode(old_name)?.clone();
        let inode = Inode { overwritten_length: Some(0), corrupted_offsets: Vec::new(), ..old };
        state.next_inode += 1;
        state.inodes.insert(number, inode);
        state.change_directory(old_number, Some(old_name), None);
        state.change_directory(number, None, Some(new_name));
        Ok(())
    }

    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut state = self.lock_state();
        let offsets = offset..offset + length as u64;
        if find_affected_offset(state.unreadable.as_ref(), name, &offsets).is_some() {
            return Err(io::Error::new(state.read_error_kind, "injected read error"));
        }
        let (indices, value) = state.misreads.clone();
        state.misreads.0 = indices.start.saturating_sub(1)..indices.end.saturating_sub(1);
        if indices.contains(&0) {
            return Ok(vec![value; length]);
        }
        let rest = state.find_inode(name)?.bytes.get(offset as usize..);
        let bytes = rest.and_then(|rest| rest.get(..length));
        let mut bytes = bytes.ok_or(io::ErrorKind::UnexpectedEof)?.to_vec();
        if let Some(flipped) = find_affected_offset(state.misread_bytes.as_ref(), name, &offsets) {
            bytes[(flipped - offset) as usize] ^= 0x80;
        }
        Ok(bytes)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.lock_state();
        let result = state.inject_error();
        let inode = state.find_inode(name)?;
        let sectors = inode.take_unsynced_sectors();
        if result.is_err() {
            inode.failed_ranges.push(inode.synced_length..inode.bytes.len());
            inode.failed_sectors.extend(sectors);
        }
        inode.synced_length = inode.bytes.len();
        state.sync_count += u64::from(result.is_ok());
        result
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.lock_state();
        state.inject_error()?;
        state.commit_directory();
        Ok(())
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.lock_state();
        let inode = state.find_inode_number(old_name)?;
        state.change_directory(inode, Some(old_name), Some(new_name));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.lock_state();
        let inode = state.find_inode_number(name)?;
        if state.is_removal_failing {
            return Err(io::Error::other("injected removal error"));
        }
        state.change_directory(inode, Some(name), None);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn read_file(disk: &MemoryDisk, name: &str) -> Option<Vec<u8>> {
        let (_, length) = disk.list_files().unwrap().into_iter().find(|file| file.0 == name)?;
        Some(disk.read_at(name, 0, length as usize).unwrap())
    }

    #[test]
    fn a_power_loss_keeps_synced_bytes_and_may_tear_the_rest() {
        let list_outcomes = |seed| {
            let disk = MemoryDisk::new(seed);
            disk.append("log", &[&[1]]).unwrap();
            disk.sync_file("log").unwrap();
            disk.sync_directory().unwrap();
            disk.append("log", &[&[2]]).unwrap();
            disk.append("unlinked", &[]).unwrap();
            disk.lose_power();
            (read_file(&disk, "log").unwrap(), read_file(&disk, "unlinked").is_some())
        };
        let (contents, presence): (BTreeSet<_>, BTreeSet<_>) = (0..200).map(list_outcomes).unzip();
        assert_eq!(contents, BTreeSet::from([vec![1], vec![1, 0], vec![1, 2]]));
        assert_eq!(presence.len(), 2);
    }

    #[test]
    fn a_power_loss_keeps_or_undoes_each_unsynced_sector_of_an_overwrite() {
        let list_first_bytes = |seed| {
            let disk = MemoryDisk::new(seed);
            disk.append("old", &[&[1; 1536]]).and_then(|()| disk.sync_file("old")).unwrap();
            disk.recycle_file("old", "log").and_then(|()| disk.sync_directory()).unwrap();
            disk.overwrite("log", 0, &[&[2; 512]]).and_then(|()| disk.sync_file("log")).unwrap();
            disk.overwrite("log", 512, &[&[3; 1024]]).unwrap();
            disk.lose_power();
            Vec::from_iter(read_file(&disk, "log").unwrap().into_iter().step_by(512))
        };
        let expected = [[2, 1, 1], [2, 1, 3], [2, 3, 1], [2, 3, 3]].map(Vec::from);
        assert_eq!(BTreeSet::from_iter((0..200).map(list_first_bytes)), expected.into());
    }

    #[test]
    fn bytes_whose_sync_failed_are_lost_although_a_later_sync_succeeds() {
        let disk = MemoryDisk::new(1);
        disk.append("log", &[&[1]]).unwrap();
        disk.sync_directory().unwrap();
        disk.set_error_probability(1.0);
        assert!(disk.sync_file("log").is_err());
        disk.set_error_probability(0.0);
        disk.append("log", &[&[2]]).unwrap();
        disk.sync_file("log").unwrap();
        disk.lose_power();
        assert_eq!(read_file(&disk, "log").unwrap(), [0, 2]);
    }
}
