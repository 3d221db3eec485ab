//! A [`Disk`] in a directory of the local file system.

mod reserve;

use std::collections::HashMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, IoSlice, Write};
use std::mem::replace;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Once};

use rustix::buffer::spare_capacity;
use rustix::fs::{
    Access, AtFlags, Dir, FileType, Mode, OFlags, XattrFlags, access, fgetxattr, fremovexattr,
    fsetxattr, openat, renameat, statat, unlinkat,
};
use rustix::io::{Errno, pread, retry_on_intr};
use worldcut_protocol::disk::{Disk, SECTOR_BYTES};

use self::reserve::Reserve;
use super::faults::{FaultHooks, convert_delay};

/// With fault hooks enabled, this extended attribute holds the durable length of its file.
const SYNCED_LENGTH_ATTRIBUTE: &str = "user.worldcut.synced_length";
/// With fault hooks enabled, a file with unsynced overwrites has this one: the little-endian 8-byte
/// offset of the first overwritten sector, and that sector's old bytes.
const OLD_SECTOR_ATTRIBUTE: &str = "user.worldcut.old_sector";

/// The number of cached descriptors above which those without unsynced data are closed.
const MAX_OPEN_FILE_COUNT: usize = 256;

/// A data directory, locked against other processes for the lifetime of this value.
///
/// Every operation is relative to the open `directory`. A later mount can make `path` name another,
/// whose files this process has not read.
pub struct FileDisk {
    path: PathBuf,
    directory: File,
    files: Mutex<HashMap<String, Arc<OpenFile>>>,
    hooks: FaultHooks,
    reserve: Option<Reserve>,
}

/// Reads need no write access, so they work on a read-only file system.
const READ: OFlags = OFlags::RDONLY;
const APPEND: OFlags = OFlags::RDWR.union(OFlags::APPEND).union(OFlags::CREATE);
const OVERWRITE: OFlags = OFlags::RDWR;

struct OpenFile {
    file: File,
    flags: OFlags,
    readahead_advice: Once,
    /// Held during `fsync`, since the kernel reports a failed write-back to one caller only.
    sync_state: Mutex<SyncState>,
}

#[derive(Default)]
struct SyncState {
    has_failed: bool,
    /// The length that this descriptor found at first, or has made durable since.
    length: u64,
    has_unsynced_overwrites: bool,
}

impl OpenFile {
    /// Returns whether closing the descriptor cannot hide a write-back error.
    fn is_clean(&self) -> bool {
        self.sync_state.try_lock().is_ok_and(|state| {
            !state.has_failed
                && !state.has_unsynced_overwrites
                && self.file.metadata().is_ok_and(|file| file.len() == state.length)
        })
    }
}

impl FileDisk {
    /// Creates the directory at `path` if needed, and locks it.
    pub fn open(path: &Path, hooks: &FaultHooks) -> io::Result<Self> {
        let add_path = |error: io::Error| {
            let message = format!("cannot open data directory {}: {error}", path.display());
            io::Error::new(error.kind(), message)
        };
        let directory = lock_directory(path).map_err(add_path)?;
        Ok(Self {
            path: path.into(),
            directory,
            files: Mutex::default(),
            hooks: hooks.clone(),
            reserve: None,
        })
    }

    /// Sets space aside, which appends use once another program has filled the file system.
    pub fn with_reserve(self) -> Self {
        Self { reserve: Reserve::open(&self.directory), ..self }
    }

    /// Returns a descriptor of the open directory, which shares its lock.
    pub fn clone_directory(&self) -> io::Result<File> {
        self.directory.try_clone()
    }

    /// Returns whether the path now names another directory, as it does after a mount.
    pub fn is_replaced(&self) -> bool {
        let get_id = |directory: fs::Metadata| (directory.dev(), directory.ino());
        match (self.path.metadata(), self.directory.metadata()) {
            (Ok(named), Ok(open)) => get_id(named) != get_id(open),
            _ => false,
        }
    }

    /// Runs `write`, which needs `byte_count` bytes, again after each part of the reserve is freed.
    fn write_with_reserve<T>(
        &self,
        byte_count: usize,
        mut write: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        match &self.reserve {
            Some(reserve) => reserve.retry_write(byte_count as u64, write),
            None => write(),
        }
    }

    /// Simulates a power loss after a node with fault hooks was killed: truncates each file in
    /// the directory at `path` to its length at its last `fsync`, and undoes the first sector of
    /// its unsynced overwrites.
    pub fn discard_unsynced(path: &Path) -> io::Result<()> {
        let disk = Self::open(path, &FaultHooks::default())?;
        for (name, length) in disk.list_files()? {
            let file = &disk.get_file(&name, OVERWRITE)?.file;
            let (mut offset, mut value) = ([0; 8], [0; 8 + SECTOR_BYTES as usize]);
            if fgetxattr(file, OLD_SECTOR_ATTRIBUTE, &mut value[..]).is_ok() {
                offset.copy_from_slice(&value[..8]);
                file.write_all_at(&value[8..], u64::from_le_bytes(offset))?;
                fremovexattr(file, OLD_SECTOR_ATTRIBUTE)?;
            }
            if let Some(synced_length) = read_synced_length(file) {
                file.set_len(synced_length.min(length))?;
            }
        }
        Ok(())
    }

    fn get_file(&self, name: &str, flags: OFlags) -> io::Result<Arc<OpenFile>> {
        let mut files = self.files.lock().unwrap();
        if let Some(file) = files.get(name).filter(|file| flags == READ || file.flags == flags) {
            return Ok(file.clone());
        }
        if files.len() >= MAX_OPEN_FILE_COUNT {
            files.retain(|_, file| Arc::strong_count(file) > 1 || !file.is_clean());
        }
        let file = open_file(&self.directory, name, flags)?;
        let length = file.metadata()?.len();
        if flags == APPEND && self.hooks.is_enabled() && read_synced_length(&file).is_none() {
            write_synced_length(&file, length)?;
        }
        let sync_state = Mutex::new(SyncState { length, ..SyncState::default() });
        let file = Arc::new(OpenFile { file, flags, readahead_advice: Once::new(), sync_state });
        files.insert(name.to_owned(), file.clone());
        Ok(file)
    }

    fn delay_sync(&self) {
        let delay = convert_delay(self.hooks.read_faults(|faults| faults.slow_disk_ms));
        self.hooks.record_effect("slow_disk_ms", !delay.is_zero());
        std::thread::sleep(delay);
    }
}

impl Disk for FileDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in Dir::read_from(&self.directory)? {
            let entry = entry?;
            let Ok(name) = entry.file_name().to_str() else { continue };
            match statat(&self.directory, name, AtFlags::SYMLINK_NOFOLLOW) {
                Ok(file) if FileType::from_raw_mode(file.st_mode).is_file() => {
                    files.push((name.to_owned(), file.st_size as u64));
                }
                Ok(_) | Err(Errno::NOENT) => {}
                Err(error) => return Err(error.into()),
            }
        }
        files.sort_unstable();
        Ok(files)
    }

    fn measure_free_bytes(&self) -> Option<u64> {
        // A file system without a size limit, such as ramfs, reports no blocks at all.
        let space =
            rustix::fs::fstatvfs(&self.directory).ok().filter(|space| space.f_blocks > 0)?;
        Some(space.f_bavail.saturating_mul(space.f_frsize))
    }

    /// The smallest sector of any disk. A file system that leaves stale data instead of zeros makes
    /// a torn write count as corrupt, which loses nothing.
    fn get_sector_bytes(&self) -> u64 {
        SECTOR_BYTES
    }

    fn append(&self, name: &str, slices: &[&[u8]]) -> io::Result<()> {
        self.hooks.inject_write_fault()?;
        let mut file = &self.write_with_reserve(0, || self.get_file(name, APPEND))?.file;
        write_all_slices(slices, |remaining, _| {
            let remaining_bytes = remaining.iter().map(|slice| slice.len()).sum();
            self.write_with_reserve(remaining_bytes, || file.write_vectored(remaining))
        })
    }

    fn overwrite(&self, name: &str, offset: u64, slices: &[&[u8]]) -> io::Result<()> {
        self.hooks.inject_write_fault()?;
        let OpenFile { file, sync_state, .. } = &*self.get_file(name, OVERWRITE)?;
        let is_first = !replace(&mut sync_state.lock().unwrap().has_unsynced_overwrites, true);
        if is_first && self.hooks.is_enabled() {
            let mut value = [&offset.to_le_bytes()[..], &[0; SECTOR_BYTES as usize]].concat();
            file.read_exact_at(&mut value[8..], offset)?;
            fsetxattr(file, OLD_SECTOR_ATTRIBUTE, &value, XattrFlags::empty())?;
        }
        write_all_slices(slices, |remaining, written_bytes| {
            Ok(rustix::io::pwritev(file, remaining, offset + written_bytes)?)
        })
    }

    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.hooks.inject_read_fault()?;
        let file = &self.get_file(name, READ)?.file;
        // `read_exact_at` would need a zeroed buffer, which costs half as much as a cached read.
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let position = offset + bytes.len() as u64;
            if retry_on_intr(|| pread(file, spare_capacity(&mut bytes), position))? == 0 {
                let message = format!("{name} has no {length} bytes at offset {offset}");
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
            }
        }
        bytes.truncate(length);
        Ok(bytes)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        let OpenFile { file, sync_state, .. } = &*self.get_file(name, READ)?;
        let mut state = sync_state.lock().unwrap();
        if state.has_failed {
            return Err(io::Error::other(format!("an earlier fsync of {name} failed")));
        }
        let length = file.metadata()?.len();
        self.delay_sync();
        file.sync_data().inspect_err(|_| state.has_failed = true)?;
        state.length = length;
        let had_overwrites = replace(&mut state.has_unsynced_overwrites, false);
        if self.hooks.is_enabled() {
            write_synced_length(file, length)?;
            if had_overwrites {
                fremovexattr(file, OLD_SECTOR_ATTRIBUTE)?;
            }
        }
        Ok(())
    }

    #[cfg(target_os = "linux")]
    fn release_cache(&self, name: &str) {
        if let Ok(open) = self.get_file(name, READ) {
            _ = rustix::fs::fadvise(&open.file, 0, None, rustix::fs::Advice::DontNeed);
        }
    }

    #[cfg(target_os = "linux")]
    fn disable_readahead(&self, name: &str) {
        if let Ok(open) = self.get_file(name, READ) {
            open.readahead_advice.call_once(|| {
                _ = rustix::fs::fadvise(&open.file, 0, None, rustix::fs::Advice::Random);
            });
        }
    }

    #[cfg(target_os = "linux")]
    fn punch_hole(&self, name: &str, range: std::ops::Range<u64>) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let file = open_file(&self.directory, name, OFlags::WRONLY)?;
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(file, flags, range.start, range.end - range.start)?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.delay_sync();
        self.reserve.iter().for_each(Reserve::refill);
        self.directory.sync_all()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut files = self.files.lock().unwrap();
        renameat(&self.directory, old_name, &self.directory, new_name)?;
        let replaced = match files.remove(old_name) {
            Some(file) => files.insert(new_name.to_owned(), file),
            None => files.remove(new_name),
        };
        drop(files);
        drop(replaced);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        // Removing the name or closing the last descriptor frees the file's blocks, so both happen
        // outside the lock.
        unlinkat(&self.directory, name, AtFlags::empty())?;
        let removed = self.files.lock().unwrap().remove(name);
        drop(removed);
        Ok(())
    }
}

/// Calls `write` with the unwritten part of `slices` and the number of written bytes, until it has taken all.
fn write_all_slices(
    slices: &[&[u8]],
    mut write: impl FnMut(&[IoSlice], u64) -> io::Result<usize>,
) -> io::Result<()> {
    let slices = slices.iter().filter(|slice| !slice.is_empty());
    let mut slices: Vec<_> = slices.map(|slice| IoSlice::new(slice)).collect();
    let (mut remaining, mut written_bytes) = (slices.as_mut_slice(), 0);
    while !remaining.is_empty() {
        let byte_count = write(remaining, written_bytes)?;
        if byte_count == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut remaining, byte_count);
        written_bytes += byte_count as u64;
    }
    Ok(())
}

pub(crate) fn open_file(directory: &File, name: &str, flags: OFlags) -> io::Result<File> {
    Ok(openat(directory, name, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o666))?.into())
}

fn lock_directory(path: &Path) -> io::Result<File> {
    fs::create_dir_all(path)?;
    sync_ancestors(path)?;
    let directory = File::open(path)?;
    directory.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => {
            io::Error::new(io::ErrorKind::ResourceBusy, "another process has locked it")
        }
        TryLockError::Error(error) => error,
    })?;
    Ok(directory)
}

/// Keeps a power loss from undoing the creation of `path`, or of a directory that contains it.
fn sync_ancestors(path: &Path) -> io::Result<()> {
    let path = path.canonicalize()?;
    // A directory that this user cannot write has no entry that a node has just created.
    let is_writable =
        |directory: &&Path| access(*directory, Access::READ_OK | Access::WRITE_OK).is_ok();
    let device = path.metadata()?.dev();
    for directory in path.ancestors().skip(1).take_while(is_writable) {
        if directory.metadata()?.dev() == device {
            File::open(directory)?.sync_all()?;
        }
    }
    Ok(())
}

fn read_synced_length(file: &File) -> Option<u64> {
    let mut value = [0; 8];
    fgetxattr(file, SYNCED_LENGTH_ATTRIBUTE, &mut value).ok()?;
    Some(u64::from_le_bytes(value))
}

fn write_synced_length(file: &File, length: u64) -> io::Result<()> {
    Ok(fsetxattr(file, SYNCED_LENGTH_ATTRIBUTE, &length.to_le_bytes(), XattrFlags::empty())?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::runtime::Faults;

    #[test]
    fn files_are_appended_read_renamed_and_removed() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(&directory.path().join("data"), &FaultHooks::default()).unwrap();
        // More slices than one `writev` takes.
        disk.append("a", &[&b"xy"[..]; 3000]).unwrap();
        disk.append("b", &[b"old", b""]).unwrap();
        disk.rename_file("a", "b").unwrap();
        disk.sync_file("b").unwrap();
        disk.append("b", &[b"z"]).unwrap();
        disk.release_cache("b");
        assert_eq!(disk.list_files().unwrap(), [("b".into(), 6001)]);
        assert_eq!(disk.read_at("b", 5998, 3).unwrap(), b"xyz");
        assert_eq!(disk.read_at("b", 5998, 4).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        disk.remove_file("b").unwrap();
        assert_eq!(disk.read_at("b", 0, 1).unwrap_err().kind(), io::ErrorKind::NotFound);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_hole_frees_its_space_and_changes_no_other_byte() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(directory.path(), &FaultHooks::default()).unwrap();
        disk.append("a", &[&vec![1; 3 << 20]]).and_then(|()| disk.sync_file("a")).unwrap();
        disk.punch_hole("a", 1 << 20..2 << 20).unwrap();
        let expected = [1, 0, 1].map(|byte| vec![byte; 1 << 20]).concat();
        assert!(disk.read_at("a", 0, 3 << 20).unwrap() == expected);
        assert!(directory.path().join("a").metadata().unwrap().blocks() * 512 < 3 << 20);
    }

    #[test]
    fn the_descriptor_cache_is_bounded_but_keeps_unsynced_files() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(directory.path(), &FaultHooks::default()).unwrap();
        disk.append("unsynced", &[b"x"]).unwrap();
        for index in 0..2 * MAX_OPEN_FILE_COUNT {
            disk.append(&index.to_string(), &[]).unwrap();
        }
        let files = disk.files.lock().unwrap();
        assert!(files.len() <= MAX_OPEN_FILE_COUNT && files.contains_key("unsynced"));
    }

    #[test]
    fn another_directory_at_the_same_path_is_noticed_and_left_unchanged() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("data");
        let disk = FileDisk::open(&path, &FaultHooks::default()).unwrap();
        disk.append("log", &[b"own"]).unwrap();
        assert!(!disk.is_replaced());
        fs::rename(&path, directory.path().join("hidden")).unwrap();
        fs::create_dir(&path).unwrap();
        let names = ["log", "pins", "pins.new"];
        names.iter().for_each(|name| fs::write(path.join(name), "other").unwrap());

        disk.append("pins.new", &[b"own"]).unwrap();
        disk.rename_file("pins.new", "pins").unwrap();
        disk.remove_file("log").unwrap();
        assert!(names.iter().all(|name| fs::read(path.join(name)).is_ok_and(|it| it == b"other")));
        assert_eq!(disk.list_files().unwrap(), [("pins".into(), 3)]);
        assert!(disk.is_replaced());
    }

    #[test]
    fn a_read_needs_no_write_access_and_a_later_append_gets_it() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("log"), "a").unwrap();
        let disk = FileDisk::open(directory.path(), &FaultHooks::default()).unwrap();
        assert_eq!(disk.read_at("log", 0, 1).unwrap(), b"a");
        let flags = rustix::fs::fcntl_getfl(&disk.files.lock().unwrap()["log"].file).unwrap();
        assert_eq!(flags & OFlags::RWMODE, OFlags::RDONLY);
        disk.append("log", &[b"b"]).unwrap();
        assert_eq!(disk.read_at("log", 0, 2).unwrap(), b"ab");
    }

    #[test]
    fn a_directory_has_one_owner_at_a_time() {
        let directory = tempfile::tempdir().unwrap();
        let open_disk = || FileDisk::open(directory.path(), &FaultHooks::default());
        let _disk = open_disk().unwrap();
        assert_eq!(open_disk().err().unwrap().kind(), io::ErrorKind::ResourceBusy);
    }

    #[test]
    fn overwrites_keep_the_length_and_a_simulated_power_loss_undoes_an_unsynced_sector() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(directory.path(), &FaultHooks::new(Faults::default())).unwrap();
        disk.append("old", &[&[1; 4096]]).and_then(|()| disk.sync_file("old")).unwrap();
        disk.recycle_file("old", "log").unwrap();
        // More slices than one `pwritev` takes.
        disk.overwrite("log", 0, &[&[2][..]; 2048]).and_then(|()| disk.sync_file("log")).unwrap();
        disk.overwrite("log", 2048, &[&[3; 1024]]).unwrap();
        drop(disk);
        FileDisk::discard_unsynced(directory.path()).unwrap();
        let expected = [2, 2, 2, 2, 1, 3, 1, 1].map(|byte| [byte; 512]).concat();
        assert!(fs::read(directory.path().join("log")).unwrap() == expected);
    }

    #[test]
    fn faults_fill_the_disk_and_discard_unsynced_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let hooks = FaultHooks::new(Faults::default());
        let disk = FileDisk::open(directory.path(), &hooks).unwrap();
        disk.append("log.tmp", &[b"synced"]).unwrap();
        disk.sync_file("log.tmp").unwrap();
        disk.rename_file("log.tmp", "log").unwrap();
        disk.append("log", &[b" unsynced"]).unwrap();
        disk.append("new", &[b"unsynced"]).unwrap();
        hooks.set_faults(Faults { fill_disk: true, ..Faults::default() });
        assert_eq!(disk.append("log", &[b"x"]).unwrap_err().kind(), io::ErrorKind::StorageFull);
        drop(disk);

        FileDisk::discard_unsynced(directory.path()).unwrap();
        assert_eq!(fs::read(directory.path().join("log")).unwrap(), b"synced");
        assert_eq!(fs::read(directory.path().join("new")).unwrap(), b"");
    }
}
