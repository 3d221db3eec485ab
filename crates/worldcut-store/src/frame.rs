//! The format of a store's files: a sequence of frames, each of which is written at once and then synced.
//!
//! A frame is a 12-byte header, a [`Directory`], and the blocks that the directory lists. The header
//! is a CRC32C of the rest of the header and the directory, the magic `WCA`, the format version, and
//! the directory's length. Blocks have their own checksums, so a restart reads only directories.
//!
//! A frame is written only after the previous one was synced, so only a file's last frame can be
//! torn. A closed file ends with a frame that has no blocks.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use worldcut_protocol::archive::{Block, FORMAT_VERSION, LayerId, PageIndex};
use worldcut_protocol::codec;
use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::ids::{Epoch, Generation};

use super::file::{File, FileKind, StoredBlock};
use super::prewritten::{Layout, PAGE_BYTES};

const HEADER_BYTES: usize = 12;
const MAGIC: &[u8; 3] = b"WCA";

/// The frame size of bulk and pack files. A sync of the log may have to wait for one such frame.
pub(super) const BULK_FRAME_BYTES: usize = 2 << 20;

/// The newest catalog state that the store has seen. The order of the fields is the order in time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Watermark {
    pub generation: Generation,
    pub complete: Epoch,
    pub placement_version: u64,
}

/// Identifies one sequence of blocks. A server, a compaction and a repair may each produce the same
/// [`LayerId`] with different blocks, which must never be mixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct LayerKey {
    pub id: LayerId,
    /// [`LayerKey::SERVER_VARIANT`], or a random number.
    pub variant: u64,
}

impl LayerKey {
    pub(super) const SERVER_VARIANT: u64 = 0;
}

/// The intermediate epochs of a merged delta. It applies to each of them as well as to its `from`,
/// because it holds the final value of everything that changed since any of them.
pub(super) type Covers = Vec<RangeInclusive<Epoch>>;

/// Describes one block of a frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    pub key: LayerKey,
    pub index: u32,
    pub is_last: bool,
    pub length: u32,
    /// Empty except in a layer's last block.
    pub covers: Covers,
    /// Present in a paged layer. It is stored as an [`Extension`].
    #[serde(skip)]
    pub pages: Option<Arc<PageIndex>>,
}

impl Entry {
    /// Returns whether the layer leads forward in time and covers only epochs that it spans, and whether
    /// the block contains its pages.
    fn is_valid(&self) -> bool {
        let epochs = self.key.id.from..self.key.id.to;
        let is_spanned = |range: &RangeInclusive<Epoch>| {
            !range.is_empty() && epochs.contains(range.start()) && epochs.contains(range.end())
        };
        let mut pages = self.pages.iter().flat_map(|index| index.list_pages());
        !epochs.is_empty()
            && self.covers.iter().all(is_spanned)
            && pages.all(|(_, range)| range.end <= self.length as usize)
    }

    pub(super) fn build_block(&self, bytes: Bytes) -> Block {
        Block { layer: self.key.id, index: self.index, is_last: self.is_last, bytes }
    }
}

/// A block to be written.
#[derive(Clone)]
pub(super) struct Record {
    pub entry: Entry,
    pub bytes: Bytes,
}

impl Record {
    /// `block` must be verified.
    pub(super) fn new(block: Block, variant: u64) -> Self {
        // A merge or a load reports a block whose sections are malformed.
        let pages = block.read_page_index().ok().flatten().map(Arc::new);
        let Block { layer, index, is_last, bytes } = block;
        let key = LayerKey { id: layer, variant };
        let length = bytes.len() as u32;
        Self { entry: Entry { key, index, is_last, length, covers: Covers::new(), pages }, bytes }
    }
}

/// Returns an upper bound of the size of a frame of `records`, without padding.
pub(super) fn estimate_frame_bytes(records: &[Record]) -> u64 {
    const MAX_FIXED_BYTES: usize = 128;
    const MAX_ENTRY_BYTES: usize = 64;
    const MAX_RANGE_BYTES: usize = 20;
    let sizes = records.iter().map(|Record { entry, bytes }| {
        let index_bytes = entry.pages.as_ref().map_or(0, |pages| codec::encode(pages).len());
        bytes.len() + MAX_ENTRY_BYTES + entry.covers.len() * MAX_RANGE_BYTES + index_bytes
    });
    (MAX_FIXED_BYTES + sizes.sum::<usize>()) as u64
}

#[derive(Default, Serialize, Deserialize)]
struct Directory {
    watermark: Watermark,
    entries: Vec<Entry>,
    /// This and `is_closing` are stored as an [`Extension`].
    #[serde(skip)]
    layout: Option<Layout>,
    #[serde(skip)]
    is_closing: bool,
}

/// Since version 5, a list of these follows the directory. A new kind of record is a new variant.
#[derive(Serialize, Deserialize)]
enum Extension {
    Pages {
        entry_index: u32,
        pages: Arc<PageIndex>,
    },
    /// In each frame of a prewritten log, since version 6. Only the trailer `is_closing`.
    Prewritten {
        layout: Layout,
        is_closing: bool,
    },
}

impl Directory {
    fn encode_into(&self, buffer: &mut Vec<u8>) {
        let extensions = (0..).zip(&self.entries).filter_map(|(entry_index, entry)| {
            Some(Extension::Pages { entry_index, pages: entry.pages.clone()? })
        });
        let is_closing = self.is_closing;
        let prewritten = self.layout.map(|layout| Extension::Prewritten { layout, is_closing });
        codec::encode_into(&(self, Vec::from_iter(extensions.chain(prewritten))), buffer);
    }

    /// Decodes a directory of format `version` from the start of `bytes`, and advances `bytes` past it.
    fn decode_next(bytes: &mut &[u8], version: u8) -> Option<Self> {
        let mut directory: Self = codec::decode_next(bytes).ok()?;
        let extensions = if version < 5 { Vec::new() } else { codec::decode_next(bytes).ok()? };
        for extension in extensions {
            match extension {
                Extension::Pages { entry_index, pages } => {
                    directory.entries.get_mut(entry_index as usize)?.pages = Some(pages);
                }
                Extension::Prewritten { layout, is_closing } => {
                    (directory.layout, directory.is_closing) = (Some(layout), is_closing);
                }
            }
        }
        Some(directory)
    }
}

fn encode_prefix(directory: &Directory) -> Vec<u8> {
    let mut prefix = [&[0; 4][..], MAGIC, &[FORMAT_VERSION], &[0; 4]].concat();
    directory.encode_into(&mut prefix);
    let directory_length = (prefix.len() - HEADER_BYTES) as u32;
    prefix[8..HEADER_BYTES].copy_from_slice(&directory_length.to_le_bytes());
    let checksum = crc32c::crc32c(&prefix[4..]);
    prefix[..4].copy_from_slice(&checksum.to_le_bytes());
    prefix
}

#[derive(Debug, thiserror::Error)]
pub(super) enum WriteError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("reads fail: cannot read back {file_name}: {fault}")]
    ReadBack { file_name: String, fault: ReadFault },
}

/// Verifies the frame at `offset`, which must end at or before `limit`. Returns its end.
pub(super) fn verify_frame(file: &File, offset: u64, limit: u64) -> Result<u64, ReadFault> {
    let frame = Frame::read(file, offset, limit)?;
    // Another job may have made more holes since the directory was read.
    let mut blocks =
        read_blocks(file, frame.entries).filter(|it| !file.lock_holes().contains(it.0));
    blocks.try_for_each(|(.., result)| result.map(drop))?;
    Ok(frame.end)
}

/// Writes, syncs and counts one frame. After an error, nothing more may be written to `file`.
///
/// The frame is also read back if it has repaired blocks, or if the store has a damaged file.
/// Otherwise a disk whose reads fail would keep replacing its layers, and count as a replica.
pub(super) fn write_frame(
    file: &Arc<File>,
    watermark: Watermark,
    records: Vec<Record>,
    defects: Defects,
) -> Result<Vec<Arc<StoredBlock>>, WriteError> {
    let has_repaired_blocks = file.kind == FileKind::Bulk
        && records.iter().any(|record| record.entry.key.variant != LayerKey::SERVER_VARIANT);
    let (entries, blocks): (_, Vec<_>) = records.into_iter().map(|r| (r.entry, r.bytes)).unzip();
    let directory =
        Directory { watermark, entries, layout: file.layout.get().copied(), is_closing: false };
    let prefix = encode_prefix(&directory);
    let start = file.synced_length.load(Relaxed);
    let slices = std::iter::once(&prefix[..]).chain(blocks.iter().map(|bytes| &bytes[..]));
    let name = if start == 0 { &file.get_temporary_name() } else { &file.name };
    let end = file.write_slices(name, slices.collect())?;
    if !defects.contains(Defect::SkipFsync) {
        file.disk.sync_file(name)?;
    }
    if start == 0 {
        file.disk.rename_file(name, &file.name)?;
    }
    if has_repaired_blocks || file.shared.must_read_back.load(Relaxed) {
        file.disk.release_cache(&file.name);
        verify_frame(file, start, end)
            .map_err(|fault| WriteError::ReadBack { file_name: file.name.clone(), fault })?;
    }
    file.mark_frame_synced(start)?;
    let frame = Frame::new(directory, start + prefix.len() as u64);
    file.synced_length.store(frame.end, Relaxed);
    Ok(frame.locate_blocks(file))
}

/// Marks a file whose frames were all synced as closed. The mark only saves work at a restart, so
/// it may fail. It is synced because a disk keeps the descriptor of a file with unsynced bytes.
pub(super) fn write_trailer(file: &File) {
    let trailer =
        Directory { layout: file.layout.get().copied(), is_closing: true, ..Directory::default() };
    let result = file.write_slices(&file.name, vec![&encode_prefix(&trailer)]);
    let result = result.and_then(|_| file.disk.sync_file(&file.name));
    match result.and(file.finish_sync_marker()) {
        Ok(()) => file.has_synced_trailer.store(true, Relaxed),
        Err(error) => tracing::debug!(file = file.name, %error, "cannot write a trailer"),
    }
}

/// Returns whether the invalid `range` of the frame at `frame_offset` can be the result of a power
/// loss in a file that is not prewritten: whether it overlaps a sector whose bytes of that frame are all zero.
pub(super) fn has_torn_sector(
    file: &File,
    frame_offset: u64,
    range: Range<u64>,
) -> io::Result<bool> {
    let sector_bytes = file.disk.get_sector_bytes();
    let start = (range.start - range.start % sector_bytes).max(frame_offset);
    let end = range.end.next_multiple_of(sector_bytes).min(file.length.load(Relaxed));
    let bytes = file.read_at(start, (end - start) as usize)?;
    let first_length = ((sector_bytes - start % sector_bytes) as usize).min(bytes.len());
    let (first, rest) = bytes.split_at(first_length);
    let mut sectors = std::iter::once(first).chain(rest.chunks(sector_bytes as usize));
    Ok(sectors.any(|sector| sector.iter().all(|byte| *byte == 0)))
}

/// Returns whether `bytes` start like a frame.
pub(super) fn has_magic(bytes: &[u8]) -> bool {
    bytes.get(4..).is_some_and(|rest| rest.starts_with(MAGIC))
}

/// Returns whether `bytes` are a frame's header and only a part of its directory. A damaged length
/// does not make them so, since the directory still decodes.
pub(super) fn is_prefix_cut_short(bytes: &[u8]) -> bool {
    let Some((header, mut rest)) = bytes.split_first_chunk::<HEADER_BYTES>() else { return false };
    has_magic(header)
        && u32::from_le_bytes(header.as_chunks().0[2]) as usize > rest.len()
        && Directory::decode_next(&mut rest, header[7]).is_none()
}

/// Returns the size of the header and directory with which `bytes` start, if they hold all of both.
/// Either may be damaged.
fn measure_prefix(bytes: &[u8]) -> Option<usize> {
    let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let (words, _) = header.as_chunks();
    let length = u32::from_le_bytes(words[2]) as usize;
    if words[1].starts_with(MAGIC) && length <= rest.len() {
        return Some(HEADER_BYTES + length);
    }
    let prefix = encode_prefix(&Directory::decode_next(&mut &rest[..], FORMAT_VERSION)?);
    prefix.starts_with(&words[0]).then_some(prefix.len())
}

/// Returns whether the frame at `offset`, which [`Frame::read`] rejects, may have been synced. That
/// holds if no interrupted write can leave its header and directory, or if an intact frame follows
/// before `limit`. Such a frame is not indexed, since it could also be part of a game's value.
pub(super) fn is_frame_corrupt(file: &File, offset: u64, limit: u64) -> io::Result<bool> {
    let bytes = file.read_at(offset, (limit - offset) as usize)?;
    // A frame that ends with its directory has no blocks to lose.
    if let Some(length) = measure_prefix(&bytes).filter(|length| *length < bytes.len())
        && bytes[..4] != crc32c::crc32c(&bytes[4..length]).to_le_bytes()
        && !has_torn_sector(file, offset, offset..offset + length as u64)?
    {
        return Ok(true);
    }
    let headers = (offset..).zip(bytes.windows(HEADER_BYTES));
    for (start, _) in headers.filter(|(_, header)| has_magic(header)) {
        match Frame::read(file, start, limit) {
            Ok(_) => return Ok(true),
            Err(ReadFault::Io(error)) => return Err(error),
            Err(_) => {}
        }
    }
    Ok(false)
}

/// The directory of a frame on disk.
pub(super) struct Frame {
    pub watermark: Watermark,
    /// Each block's offset in the file, and its entry.
    pub entries: Vec<(u64, Entry)>,
    /// The offset of the next frame.
    pub end: u64,
    /// It is the trailer of a prewritten log, so the bytes from `end` on are no frames.
    pub is_closing: bool,
}

/// Why a frame directory or a block could not be read. The bytes on disk may still be intact.
#[derive(Debug, thiserror::Error)]
pub(super) enum ReadFault {
    #[error("archive format version {0} is not supported; this build reads 1 to {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the bytes are missing or fail their checksum")]
    Corrupt,
    /// Like `Corrupt`, for a last frame that a power loss can have left: one that `FILE.synced` does not
    /// count, or that has an unwritten sector. It was never acknowledged, unless that evidence is wrong.
    #[error("the last frame is torn")]
    Torn,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Reads and verifies the blocks of `entries`, which are in one frame and in ascending order.
pub(super) fn read_blocks(
    file: &File,
    entries: Vec<(u64, Entry)>,
) -> impl Iterator<Item = (u64, Entry, Result<Block, ReadFault>)> {
    let start = entries.first().map_or(0, |(offset, _)| *offset);
    let payload = entries.last().and_then(|(offset, entry)| {
        let length = (offset - start) as usize + entry.length as usize;
        file.read_at(start, length).ok().map(Bytes::from)
    });
    entries.into_iter().map(move |(offset, entry)| {
        let index = (offset - start) as usize;
        let bytes = payload.as_ref().map(|it| it.slice(index..index + entry.length as usize));
        let block = bytes.map(|bytes| entry.build_block(bytes)).filter(|it| it.verify().is_ok());
        let result = block.map_or_else(|| file.read_block(offset, &entry), Ok);
        (offset, entry, result)
    })
}

impl Frame {
    fn new(directory: Directory, first_offset: u64) -> Self {
        let mut end = first_offset;
        let locate_entry = |entry: Entry| {
            let offset = end;
            end += u64::from(entry.length);
            (offset, entry)
        };
        let entries = directory.entries.into_iter().map(locate_entry).collect();
        let Directory { watermark, layout, is_closing, .. } = directory;
        let end = end.next_multiple_of(if layout.is_some() { PAGE_BYTES } else { 1 });
        Self { watermark, entries, end, is_closing }
    }

    /// Reads the directory of the frame at `offset`, which must end at or before `limit`, in up to two
    /// attempts. It omits the blocks in holes.
    pub(super) fn read(file: &File, offset: u64, limit: u64) -> Result<Self, ReadFault> {
        let read_frame = || Self::read_once(file, offset, limit);
        let mut frame = read_frame().or_else(|_| read_frame())?;
        let holes = file.lock_holes();
        frame.entries.retain(|(offset, _)| !holes.contains(*offset));
        Ok(frame)
    }

    fn read_once(file: &File, offset: u64, limit: u64) -> Result<Self, ReadFault> {
        let read_range = |start: u64, length: u32| match start + u64::from(length) <= limit {
            true => Ok(file.read_at(start, length as usize)?),
            false => Err(ReadFault::Corrupt),
        };
        let header = read_range(offset, HEADER_BYTES as u32)?;
        let (words, _) = header.as_chunks();
        let (checksum, length) = (u32::from_le_bytes(words[0]), u32::from_le_bytes(words[2]));
        if !words[1].starts_with(MAGIC) {
            return Err(ReadFault::Corrupt);
        }
        let directory_offset = offset + HEADER_BYTES as u64;
        let directory = read_range(directory_offset, length)?;
        if checksum != crc32c::crc32c_append(crc32c::crc32c(&header[4..]), &directory) {
            return Err(ReadFault::Corrupt);
        }
        if !(1..=FORMAT_VERSION).contains(&header[7]) {
            return Err(ReadFault::UnsupportedVersion(header[7]));
        }
        let mut rest = &directory[..];
        let directory = Directory::decode_next(&mut rest, header[7]).filter(|_| rest.is_empty());
        let directory = directory.ok_or(ReadFault::Corrupt)?;
        if let (0, Some(layout)) = (offset, directory.layout) {
            _ = file.layout.set(layout);
        }
        if directory.layout != file.layout.get().copied() {
            return Err(ReadFault::Corrupt);
        }
        let frame = Self::new(directory, directory_offset + u64::from(length));
        let is_valid =
            frame.end <= limit && frame.entries.iter().all(|(_, entry)| entry.is_valid());
        if is_valid { Ok(frame) } else { Err(ReadFault::Corrupt) }
    }

    pub(super) fn locate_blocks(self, file: &Arc<File>) -> Vec<Arc<StoredBlock>> {
        let entries = self.entries.into_iter();
        entries.map(|(offset, entry)| StoredBlock::new(file, offset, entry)).collect()
    }
}
