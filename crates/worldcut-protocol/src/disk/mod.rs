//! The file operations that stores and managers use: one flat directory of files.

mod memory;
mod records;

use std::io;
use std::ops::Range;

pub use memory::MemoryDisk;
pub use records::{RecordFile, decode_format_version, decode_record, encode_record};

/// The unit in which a power loss keeps or undoes a [`Disk::overwrite`]: the smallest sector of any disk.
pub const SECTOR_BYTES: u64 = 512;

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

    /// Replaces synced bytes of a [recycled](Self::recycle_file) file with `slices`. `offset` and their
    /// total length are multiples of [`SECTOR_BYTES`]. After an error, or a power loss before the next
    /// sync, each sector has either its old or its new bytes.
    fn overwrite(&self, name: &str, offset: u64, slices: &[&[u8]]) -> io::Result<()>;

    /// Renames a file whose contents are no longer needed, so that they can be overwritten from offset 0 on.
    fn recycle_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.rename_file(old_name, new_name)
    }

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
