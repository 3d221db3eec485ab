//! The file operations that stores and managers use: one flat directory of append-only files.

mod memory;
mod records;

use std::io;
use std::ops::Range;

pub use memory::MemoryDisk;
pub use records::{RecordFile, decode_format_version, decode_record, encode_record};

/// A node's data directory. Calls block, so state machines make them in jobs or constructors.
///
/// After a power loss, bytes appended since the last [`Disk::sync_file`] may be missing or torn,
/// and a creation, renaming or removal since the last [`Disk::sync_directory`] may be undone.
pub trait Disk: Send + Sync + 'static {
    /// Returns the name and length of every file, sorted by name.
    fn list_files(&self) -> io::Result<Vec<(String, u64)>>;

    /// Returns how many more bytes the file system can take, if that is limited and known.
    fn measure_free_bytes(&self) -> Option<u64> {
        None
    }

    /// Returns the unit in which a power loss replaces unsynced bytes with zeros. Units are aligned
    /// within a file.
    fn get_sector_bytes(&self) -> u64 {
        1
    }

    /// Appends `slices` in order, creating the file if needed. After an error, any prefix of them
    /// may have been written.
    fn append(&self, name: &str, slices: &[&[u8]]) -> io::Result<()>;

    /// Reads exactly `length` bytes at `offset`.
    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Makes the file's contents durable. After an error they never count as durable, even if a
    /// later call succeeds.
    fn sync_file(&self, name: &str) -> io::Result<()>;

    /// Frees the memory that caches the file's synced contents, for later appends to reuse. It is
    /// only advice, and changes the result of no other call.
    fn release_cache(&self, _name: &str) {}

    /// Makes later reads of the file load only the bytes that they name. It is only advice, and may
    /// expire, so it must precede each such read.
    fn disable_readahead(&self, _name: &str) {}

    /// Frees the space of the file's bytes in `range`, which read as zeros afterwards. The file keeps
    /// its length. A power loss may undo that.
    fn punch_hole(&self, _name: &str, _range: Range<u64>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync_directory(&self) -> io::Result<()>;

    /// Renames a file atomically, replacing `new_name` if it exists.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;

    fn remove_file(&self, name: &str) -> io::Result<()>;
}
