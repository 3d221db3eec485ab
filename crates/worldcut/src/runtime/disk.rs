//! A [`Disk`] in a directory of the local file system.

use std::collections::HashMap;
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, IoSlice, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use rustix::fs::{Access, XattrFlags, access, fgetxattr, fsetxattr};
use worldcut_core::disk::Disk;

use super::faults::{FaultHooks, convert_delay};

/// With fault hooks enabled, this extended attribute holds the durable length of its file.
const SYNCED_LENGTH_ATTRIBUTE: &str = "user.worldcut.synced_length";

/// The number of cached descriptors above which those without unsynced data are closed.
const MAX_OPEN_FILE_COUNT: usize = 256;

/// A data directory, locked against other processes for the lifetime of this value.
pub struct FileDisk {
    path: PathBuf,
    directory: File,
    files: Mutex<HashMap<String, Arc<OpenFile>>>,
    hooks: FaultHooks,
}

struct OpenFile {
    file: File,
    /// Held during `fsync`, since the kernel reports a failed write-back to one caller only.
    sync_state: Mutex<SyncState>,
}

#[derive(Default)]
struct SyncState {
    has_failed: bool,
    /// The length that this descriptor found at first, or has made durable since.
    length: u64,
}

impl OpenFile {
    /// Returns whether closing the descriptor cannot hide a write-back error.
    fn is_clean(&self) -> bool {
        self.sync_state.try_lock().is_ok_and(|state| {
            !state.has_failed && self.file.metadata().is_ok_and(|file| file.len() == state.length)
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
        Ok(Self { path: path.into(), directory, files: Mutex::default(), hooks: hooks.clone() })
    }

    /// Simulates a power loss after a node with fault hooks was killed: truncates each file in
    /// the directory at `path` to its length at its last `fsync`.
    pub fn discard_unsynced(path: &Path) -> io::Result<()> {
        let disk = Self::open(path, &FaultHooks::default())?;
        for (name, length) in disk.list_files()? {
            let file = &disk.get_file(&name, false)?.file;
            if let Some(synced_length) = read_synced_length(file) {
                file.set_len(synced_length.min(length))?;
            }
        }
        Ok(())
    }

    fn get_file(&self, name: &str, may_create: bool) -> io::Result<Arc<OpenFile>> {
        let mut files = self.files.lock().unwrap();
        if let Some(file) = files.get(name) {
            return Ok(file.clone());
        }
        if files.len() >= MAX_OPEN_FILE_COUNT {
            files.retain(|_, file| Arc::strong_count(file) > 1 || !file.is_clean());
        }
        let path = self.path.join(name);
        let file = OpenOptions::new().read(true).append(true).create(may_create).open(path)?;
        let length = file.metadata()?.len();
        if self.hooks.is_enabled() && read_synced_length(&file).is_none() {
            write_synced_length(&file, length)?;
        }
        let sync_state = Mutex::new(SyncState { has_failed: false, length });
        let file = Arc::new(OpenFile { file, sync_state });
        files.insert(name.to_owned(), file.clone());
        Ok(file)
    }

    fn delay_sync(&self) {
        std::thread::sleep(convert_delay(self.hooks.read_faults(|faults| faults.slow_disk_ms)));
    }
}

impl Disk for FileDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            match (entry.file_name().into_string(), entry.metadata()) {
                (Ok(name), Ok(file)) if file.is_file() => files.push((name, file.len())),
                (_, Err(error)) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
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

    fn append(&self, name: &str, slices: &[&[u8]]) -> io::Result<()> {
        if self.hooks.read_faults(|faults| faults.fill_disk) {
            return Err(rustix::io::Errno::NOSPC.into());
        }
        let mut file = &self.get_file(name, true)?.file;
        let slices = slices.iter().filter(|slice| !slice.is_empty());
        let mut slices: Vec<_> = slices.map(|slice| IoSlice::new(slice)).collect();
        let mut remaining = slices.as_mut_slice();
        while !remaining.is_empty() {
            match file.write_vectored(remaining)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                byte_count => IoSlice::advance_slices(&mut remaining, byte_count),
            }
        }
        Ok(())
    }

    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let file = &self.get_file(name, false)?.file;
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        let OpenFile { file, sync_state } = &*self.get_file(name, false)?;
        let mut state = sync_state.lock().unwrap();
        if state.has_failed {
            return Err(io::Error::other(format!("an earlier fsync of {name} failed")));
        }
        let length = file.metadata()?.len();
        self.delay_sync();
        file.sync_data().inspect_err(|_| state.has_failed = true)?;
        state.length = length;
        if self.hooks.is_enabled() {
            write_synced_length(file, length)?;
        }
        Ok(())
    }

    #[cfg(target_os = "linux")]
    fn release_cache(&self, name: &str) {
        if let Ok(open) = self.get_file(name, false) {
            _ = rustix::fs::fadvise(&open.file, 0, None, rustix::fs::Advice::DontNeed);
        }
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.delay_sync();
        self.directory.sync_all()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut files = self.files.lock().unwrap();
        fs::rename(self.path.join(old_name), self.path.join(new_name))?;
        let replaced = match files.remove(old_name) {
            Some(file) => files.insert(new_name.to_owned(), file),
            None => files.remove(new_name),
        };
        drop(files);
        drop(replaced);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        // Closing the last descriptor frees the file's blocks, so it must happen outside the lock.
        let _file = self.get_file(name, false)?;
        let mut files = self.files.lock().unwrap();
        fs::remove_file(self.path.join(name))?;
        files.remove(name);
        Ok(())
    }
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
    fn a_directory_has_one_owner_at_a_time() {
        let directory = tempfile::tempdir().unwrap();
        let open_disk = || FileDisk::open(directory.path(), &FaultHooks::default());
        let _disk = open_disk().unwrap();
        assert_eq!(open_disk().err().unwrap().kind(), io::ErrorKind::ResourceBusy);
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
