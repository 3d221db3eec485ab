//! The unit in which the transfer log's files are written, checksummed and read.
//!
//! A page is a little-endian CRC32C of the rest, the body's length as 32 bits, a [`PageKind`], and
//! the body. A change of the format takes a new kind.

use std::io;
use std::ops::Range;

use worldcut_protocol::disk::Disk;

pub(super) const HEADER_BYTES: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PageKind {
    /// Encoded entries.
    Entries = 1,
    /// The coverage of the entries since the previous page of this kind.
    FrameEnd = 2,
    Summary = 3,
    /// The only kind that is not compressed, so that the offsets of its pages can be computed.
    Postings = 4,
    Frames = 5,
}

pub(super) fn build_invalid_data_error(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

pub(super) fn push_page(buffer: &mut Vec<u8>, kind: PageKind, contents: &[u8]) {
    let start = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    match kind {
        PageKind::Postings => buffer.extend_from_slice(contents),
        _ => buffer.extend(lz4_flex::block::compress_prepend_size(contents)),
    }
    let page = &mut buffer[start..];
    let body_length = (page.len() - HEADER_BYTES) as u32;
    page[4..8].copy_from_slice(&body_length.to_le_bytes());
    page[8] = kind as u8;
    let checksum = crc32c::crc32c(&page[4..]);
    page[..4].copy_from_slice(&checksum.to_le_bytes());
}

/// Returns the length of the page that starts with `header`.
fn get_page_length(header: &[u8]) -> Option<usize> {
    let body_length = u32::from_le_bytes(*header.get(4..HEADER_BYTES)?.first_chunk()?);
    Some(HEADER_BYTES + body_length as usize)
}

/// Returns whether the page at the start of `bytes` claims to be of `kind`.
pub(super) fn has_kind(bytes: &[u8], kind: PageKind) -> bool {
    bytes.get(HEADER_BYTES - 1) == Some(&(kind as u8))
}

/// Returns the page at the start of `bytes` and advances `bytes` past it, if it is whole and has its checksum.
fn split_page<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (page, rest) = bytes.split_at_checked(get_page_length(bytes)?)?;
    (page[..4] == crc32c::crc32c(&page[4..]).to_le_bytes()).then(|| {
        *bytes = rest;
        page
    })
}

/// Returns the contents of the page at the start of `bytes`, and advances `bytes` past it.
pub(super) fn take_page(bytes: &mut &[u8], kind: PageKind) -> io::Result<Vec<u8>> {
    let Some(page) = split_page(bytes).filter(|page| has_kind(page, kind)) else {
        return Err(build_invalid_data_error(format!("a page of kind {kind:?} is invalid")));
    };
    let body = &page[HEADER_BYTES..];
    match kind {
        PageKind::Postings => Ok(body.to_vec()),
        _ => lz4_flex::block::decompress_size_prepended(body).map_err(build_invalid_data_error),
    }
}

/// A file that consists of pages.
#[derive(Clone, Debug)]
pub(super) struct PagedFile {
    pub name: String,
    pub length: u64,
}

impl PagedFile {
    pub(super) fn read_at(
        &self,
        disk: &dyn Disk,
        offset: u64,
        length: usize,
    ) -> io::Result<Vec<u8>> {
        if offset + length as u64 > self.length {
            let end = offset + length as u64;
            return Err(build_invalid_data_error(format!("offset {end} is beyond the file's end")));
        }
        disk.disable_readahead(&self.name);
        disk.read_at(&self.name, offset, length)
    }

    /// Verifies the checksums of the pages in `offsets`, which starts at a page, and of at least that one.
    /// Returns the offset of the first page that it has not verified.
    pub(super) fn verify_pages(&self, disk: &dyn Disk, offsets: Range<u64>) -> io::Result<u64> {
        let header = self.read_at(disk, offsets.start, HEADER_BYTES)?;
        let page_length = get_page_length(&header).expect("it is a whole header");
        let length = page_length.max((offsets.end - offsets.start) as usize);
        let bytes = self.read_at(disk, offsets.start, length)?;
        let mut rest = &bytes[..];
        while split_page(&mut rest).is_some() {}
        match length - rest.len() {
            0 => Err(build_invalid_data_error(format!("the page at {} is invalid", offsets.start))),
            valid_length => Ok(offsets.start + valid_length as u64),
        }
    }

    /// Returns the contents of the page at `offset`, and the offset of the next page.
    pub(super) fn read_page(
        &self,
        disk: &dyn Disk,
        offset: u64,
        kind: PageKind,
    ) -> io::Result<(Vec<u8>, u64)> {
        let header = self.read_at(disk, offset, HEADER_BYTES)?;
        let length = get_page_length(&header).expect("it is a whole header");
        let contents = take_page(&mut &self.read_at(disk, offset, length)?[..], kind)?;
        Ok((contents, offset + length as u64))
    }
}
