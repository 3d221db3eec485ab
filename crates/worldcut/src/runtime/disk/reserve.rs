//! A file that holds space for a manager's log.
//!
//! A store frees space only after the managers have committed the deletion of a snapshot, so they
//! must be able to write to a file system that another program has filled.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use rustix::fs::OFlags;

use super::open_file;

const FILE_NAME: &str = "reserved-space";
const RESERVE_BYTES: u64 = 4 << 20;
/// The least that a write frees. The other program may take whatever the write leaves.
const MIN_RELEASE_BYTES: u64 = 16 << 10;

pub(super) struct Reserve(Mutex<File>);

impl Reserve {
    /// Returns `None` if the file cannot be opened. The manager's own writes report a failing disk.
    pub(super) fn open(directory: &File) -> Option<Self> {
        let file = open_file(directory, FILE_NAME, OFlags::WRONLY | OFlags::CREATE).ok()?;
        Some(Self(Mutex::new(file))).inspect(Self::refill)
    }

    /// Restores the file's size, if the file system has twice that free.
    pub(super) fn refill(&self) {
        let file = self.0.lock().unwrap();
        let length = file.metadata().map_or(RESERVE_BYTES, |file| file.len());
        let has_space = |space: rustix::fs::StatVfs| {
            space.f_bavail.saturating_mul(space.f_frsize) >= 2 * RESERVE_BYTES
        };
        if length < RESERVE_BYTES && rustix::fs::fstatvfs(&*file).is_ok_and(has_space) {
            // A file system may compress zeros.
            let mut bytes = vec![0_u8; (RESERVE_BYTES - length) as usize];
            rand::fill(&mut bytes[..]);
            _ = file.write_all_at(&bytes, length);
        }
    }

    /// Runs `write` until it finds space, and frees `byte_count` bytes each time that it does not.
    pub(super) fn retry_write<T>(
        &self,
        byte_count: u64,
        mut write: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            match write() {
                Err(error) if is_out_of_space(&error) && self.release_bytes(byte_count) => {}
                result => return result,
            }
        }
    }

    /// Returns whether the file had any bytes to free.
    fn release_bytes(&self, byte_count: u64) -> bool {
        let file = self.0.lock().unwrap();
        let length = file.metadata().map_or(0, |file| file.len());
        length > 0 && file.set_len(length.saturating_sub(byte_count.max(MIN_RELEASE_BYTES))).is_ok()
    }
}

fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_to_a_full_file_system_succeed_until_the_reserve_is_spent() {
        let directory = tempfile::tempdir().unwrap();
        let reserve = Reserve::open(&File::open(directory.path()).unwrap()).unwrap();
        let get_length = || directory.path().join(FILE_NAME).metadata().unwrap().len();
        // Between two writes, another program takes all that is free.
        let write_bytes = |byte_count| {
            let full_length = get_length();
            reserve.retry_write(byte_count, || match full_length - get_length() >= byte_count {
                true => Ok(()),
                false => Err(io::ErrorKind::StorageFull.into()),
            })
        };
        assert!((0..RESERVE_BYTES / MIN_RELEASE_BYTES).all(|_| write_bytes(100).is_ok()));
        assert_eq!(write_bytes(100).unwrap_err().kind(), io::ErrorKind::StorageFull);
        reserve.refill();
        assert!(write_bytes(RESERVE_BYTES).is_ok());
    }
}
