//! One piece of the transfer log: a file of entries, and their index.
//!
//! `transfers-N.entries` is a sequence of *frames*. Each has pages of entries and then their coverage,
//! so a torn frame claims nothing. While the segment grows its index is in memory. Afterwards
//! `transfers-N.index` has a [`Summary`], the sorted *postings* and the list of frames. A posting is
//! the hash of a key followed by the offset of a page that has the key, so a search of a segment reads
//! one page of postings, and only those pages of entries that match.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::disk::Disk;
use worldcut_protocol::transfers::{Batch, Coverage, Key, RecordKeys};

use super::page::{
    HEADER_BYTES, PageKind, PagedFile, build_invalid_data_error, has_kind, push_page, take_page,
};

/// A page ends with the entry that takes it past this size before compression.
const TARGET_PAGE_BYTES: usize = 16 << 10;
const POSTINGS_PER_PAGE: usize = 510;
const POSTING_PAGE_BYTES: usize = HEADER_BYTES + POSTINGS_PER_PAGE * size_of::<u64>();

pub(super) fn format_entries_name(number: u64) -> String {
    format!("transfers-{number:010}.entries")
}

pub(super) fn format_index_name(number: u64) -> String {
    format!("transfers-{number:010}.index")
}

/// Returns the segment number in the name of either file.
pub(super) fn parse_segment_number(name: &str) -> Option<u64> {
    name.strip_prefix("transfers-")?.split_once('.')?.0.parse().ok()
}

/// Returns the high half of the postings of `key`. It is part of the format.
fn hash_key(key: Key) -> u32 {
    let (seed, id) = match key {
        Key::Object(object) => (0, object.0),
        Key::Item(item) => (1, item.0),
    };
    crc32c::crc32c_append(seed, &id.to_le_bytes())
}

fn get_hash(posting: u64) -> u32 {
    (posting >> u32::BITS) as u32
}

/// Lists the page offsets of `hash` in sorted `postings`.
fn search_postings(postings: &[u64], hash: u32) -> impl Iterator<Item = u32> {
    let later = postings[postings.partition_point(|it| get_hash(*it) < hash)..].iter();
    later.take_while(move |it| get_hash(**it) == hash).map(|posting| *posting as u32)
}

/// The earliest and the latest Unix time of some entries, in milliseconds.
pub(super) type TimeRange = Option<RangeInclusive<u64>>;

fn join_time_ranges(left: TimeRange, right: TimeRange) -> TimeRange {
    let ranges = left.into_iter().chain(right);
    ranges.reduce(|left, right| *left.start().min(right.start())..=*left.end().max(right.end()))
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Frame {
    offset: u32,
    /// The size of the pages of entries.
    length: u32,
    pub coverage: Coverage,
}

/// A frame of a segment that has no index file yet.
#[derive(Default)]
pub(super) struct FrameIndex {
    postings: Vec<u64>,
    times: TimeRange,
}

impl FrameIndex {
    /// Indexes entries from the start of `entries` until they have `max_length` bytes or more, as the
    /// page at `offset`. Returns their size.
    fn add_page(&mut self, entries: &[u8], offset: usize, max_length: usize) -> io::Result<usize> {
        let mut rest = entries;
        while !rest.is_empty() && entries.len() - rest.len() < max_length {
            let record = RecordKeys::decode_entry(&mut rest).map_err(build_invalid_data_error)?;
            let hashes = record.list_keys().map(|key| u64::from(hash_key(key)));
            self.postings.extend(hashes.map(|hash| hash << u32::BITS | offset as u64));
            let time = Some(record.unix_time_ms..=record.unix_time_ms);
            self.times = join_time_ranges(self.times.take(), time);
        }
        Ok(entries.len() - rest.len())
    }
}

/// The first page of an index file.
#[derive(Serialize, Deserialize)]
struct Summary {
    coverage: Coverage,
    times: TimeRange,
    posting_count: usize,
    /// The hash of the first posting of each page.
    first_hashes: Vec<u32>,
}

#[derive(Clone)]
enum Index {
    Memory(Vec<Arc<(Frame, FrameIndex)>>),
    File { file: PagedFile, postings_offset: u64, posting_count: usize, first_hashes: Vec<u32> },
}

/// The state of a segment at one time. Its files only grow, so a reader may keep an old one.
#[derive(Clone)]
pub(super) struct Segment {
    pub number: u64,
    pub file: PagedFile,
    pub coverage: Coverage,
    pub times: TimeRange,
    index: Index,
    /// A read has failed, so the store repairs `coverage`, and then removes the segment.
    pub is_damaged: Arc<AtomicBool>,
}

impl Segment {
    pub(super) fn new(number: u64) -> Self {
        let file = PagedFile { name: format_entries_name(number), length: 0 };
        let (coverage, times, is_damaged) = Default::default();
        Self { number, file, coverage, times, index: Index::Memory(Vec::new()), is_damaged }
    }

    /// Opens a segment whose files have these lengths. Without a valid index file, it reads all entries
    /// up to the first invalid page, and also returns the offset of that.
    pub(super) fn open(
        disk: &dyn Disk,
        number: u64,
        lengths: [u64; 2],
    ) -> io::Result<(Self, Option<u64>)> {
        let mut segment = Self::new(number);
        segment.file.length = lengths[0];
        let index_file = PagedFile { name: format_index_name(number), length: lengths[1] };
        match segment.read_summary(disk, index_file) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
            result => return result.map(|()| (segment, None)),
        }
        // The previous process may have ended between an append and its sync.
        disk.sync_file(&segment.file.name)?;
        let bytes = disk.read_at(&segment.file.name, 0, lengths[0] as usize)?;
        let (mut rest, mut frames) = (&bytes[..], Vec::new());
        while let Ok(frame) = scan_frame(bytes.len() - rest.len(), &mut rest) {
            frames.push(frame);
        }
        segment.add_frames(frames);
        Ok((segment, (!rest.is_empty()).then_some((bytes.len() - rest.len()) as u64)))
    }

    fn read_summary(&mut self, disk: &dyn Disk, file: PagedFile) -> io::Result<()> {
        let (contents, postings_offset) = file.read_page(disk, 0, PageKind::Summary)?;
        let Summary { coverage, times, posting_count, first_hashes } =
            codec::decode(&contents).map_err(build_invalid_data_error)?;
        (self.coverage, self.times) = (coverage, times);
        self.index = Index::File { file, postings_offset, posting_count, first_hashes };
        Ok(())
    }

    fn add_frames(&mut self, new_frames: Vec<(Frame, FrameIndex)>) {
        let Index::Memory(frames) = &mut self.index else { unreachable!("it has an index file") };
        let coverages = new_frames.iter().map(|(frame, _)| &frame.coverage);
        self.coverage = Coverage::from_union(coverages.chain([&self.coverage]));
        for (frame, mut index) in new_frames {
            index.postings.sort_unstable();
            index.postings.dedup();
            self.times = join_time_ranges(self.times.take(), index.times.clone());
            frames.push(Arc::new((frame, index)));
        }
    }

    /// Returns the number of frames, unless the segment has an index file.
    pub(super) fn count_unindexed_frames(&self) -> Option<usize> {
        if let Index::Memory(frames) = &self.index { Some(frames.len()) } else { None }
    }

    pub(super) fn get_disk_bytes(&self) -> u64 {
        self.file.length + if let Index::File { file, .. } = &self.index { file.length } else { 0 }
    }

    /// Returns each file with the end of the pages that reads depend on. A torn frame can follow those.
    pub(super) fn list_valid_pages(&self, disk: &dyn Disk) -> io::Result<Vec<(PagedFile, u64)>> {
        let last_frame = self.find_frames(disk, &self.coverage)?.pop();
        let entries_end = last_frame.map_or(0, |frame| u64::from(frame.offset + frame.length));
        let mut files = vec![(self.file.clone(), entries_end)];
        if let Index::File { file, .. } = &self.index {
            files.push((file.clone(), file.length));
        }
        Ok(files)
    }

    /// Appends a frame for each of `batches`, and syncs them. After an error none may follow.
    pub(super) fn append_frames(&mut self, disk: &dyn Disk, batches: &[Batch]) -> io::Result<()> {
        let (start, mut bytes, mut frames) = (self.file.length as usize, Vec::new(), Vec::new());
        for Batch { coverage, entries } in batches {
            let (offset, mut index, mut rest) =
                (start + bytes.len(), FrameIndex::default(), &entries[..]);
            while !rest.is_empty() {
                let length = index.add_page(rest, start + bytes.len(), TARGET_PAGE_BYTES)?;
                push_page(&mut bytes, PageKind::Entries, &rest[..length]);
                rest = &rest[length..];
            }
            let (offset, length) = (offset as u32, (start + bytes.len() - offset) as u32);
            push_page(&mut bytes, PageKind::FrameEnd, &codec::encode(coverage));
            frames.push((Frame { offset, length, coverage: coverage.clone() }, index));
        }
        self.file.length += bytes.len() as u64;
        disk.append(&self.file.name, &[&bytes])?;
        disk.sync_file(&self.file.name)?;
        if start == 0 {
            disk.sync_directory()?;
        }
        self.add_frames(frames);
        Ok(())
    }

    /// Moves the index from memory to a file. No frame may be appended afterwards.
    pub(super) fn write_index(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let Index::Memory(frames) = &self.index else { return Ok(()) };
        let mut postings = Vec::from_iter(frames.iter().flat_map(|it| &it.1.postings).copied());
        postings.sort_unstable();
        let (pages, posting_count) = (postings.chunks(POSTINGS_PER_PAGE), postings.len());
        let first_hashes = pages.clone().map(|page| get_hash(page[0])).collect();
        let (coverage, times) = (self.coverage.clone(), self.times.clone());
        let (summary, mut bytes) =
            (Summary { coverage, times, posting_count, first_hashes }, Vec::new());
        push_page(&mut bytes, PageKind::Summary, &codec::encode(&summary));
        let postings_offset = bytes.len() as u64;
        for page in pages {
            let contents = Vec::from_iter(page.iter().flat_map(|posting| posting.to_le_bytes()));
            push_page(&mut bytes, PageKind::Postings, &contents);
        }
        let frames = Vec::from_iter(frames.iter().map(|it| &it.0));
        push_page(&mut bytes, PageKind::Frames, &codec::encode(&frames));

        // Only the summary is verified at a start, so the file gets its name once it is durable.
        let (name, partial_name) =
            (format_index_name(self.number), format_partial_name(self.number));
        remove_file(disk, &partial_name)?;
        disk.append(&partial_name, &[&bytes])?;
        disk.sync_file(&partial_name)?;
        disk.rename_file(&partial_name, &name)?;
        disk.release_cache(&self.file.name);
        let file = PagedFile { name, length: bytes.len() as u64 };
        let first_hashes = summary.first_hashes;
        self.index = Index::File { file, postings_offset, posting_count, first_hashes };
        Ok(())
    }

    /// Returns the offsets of the pages that may have `key`, in ascending order.
    pub(super) fn find_pages(&self, disk: &dyn Disk, key: Key) -> io::Result<Vec<u32>> {
        let hash = hash_key(key);
        let (file, postings_offset, posting_count, first_hashes) = match &self.index {
            Index::Memory(frames) => {
                return Ok(frames
                    .iter()
                    .flat_map(|it| search_postings(&it.1.postings, hash))
                    .collect());
            }
            Index::File { file, postings_offset, posting_count, first_hashes } => {
                (file, *postings_offset, *posting_count, first_hashes)
            }
        };
        let first_index = first_hashes.partition_point(|first| *first < hash).saturating_sub(1);
        let mut offsets = Vec::new();
        for index in first_index..first_hashes.partition_point(|first| *first <= hash) {
            let count = POSTINGS_PER_PAGE.min(posting_count - index * POSTINGS_PER_PAGE);
            let offset = postings_offset + (index * POSTING_PAGE_BYTES) as u64;
            let page = file.read_at(disk, offset, HEADER_BYTES + count * size_of::<u64>())?;
            let contents = take_page(&mut &page[..], PageKind::Postings)?;
            let postings = contents.as_chunks().0.iter().copied().map(u64::from_le_bytes);
            offsets.extend(search_postings(&Vec::from_iter(postings), hash));
        }
        Ok(offsets)
    }

    /// Returns the frames that have any of `epochs`.
    pub(super) fn find_frames(&self, disk: &dyn Disk, epochs: &Coverage) -> io::Result<Vec<Frame>> {
        let is_needed = |frame: &Frame| !frame.coverage.intersect(epochs).is_empty();
        match &self.index {
            Index::Memory(frames) => {
                Ok(frames.iter().map(|it| &it.0).filter(|it| is_needed(it)).cloned().collect())
            }
            Index::File { file, postings_offset, posting_count, first_hashes } => {
                let length = first_hashes.len() * HEADER_BYTES + posting_count * size_of::<u64>();
                let page =
                    file.read_page(disk, postings_offset + length as u64, PageKind::Frames)?;
                let frames: Vec<Frame> =
                    codec::decode(&page.0).map_err(build_invalid_data_error)?;
                Ok(frames.into_iter().filter(is_needed).collect())
            }
        }
    }

    pub(super) fn read_frame(&self, disk: &dyn Disk, frame: &Frame) -> io::Result<Batch> {
        let bytes = self.file.read_at(disk, frame.offset.into(), frame.length as usize)?;
        let (mut rest, mut entries) = (&bytes[..], Vec::new());
        while !rest.is_empty() {
            entries.append(&mut take_page(&mut rest, PageKind::Entries)?);
        }
        Ok(Batch { coverage: frame.coverage.clone(), entries: entries.into() })
    }
}

/// Indexes the frame at the start of `bytes`, which are at `offset`, and advances `bytes` past it.
fn scan_frame(offset: usize, bytes: &mut &[u8]) -> io::Result<(Frame, FrameIndex)> {
    let (file_length, mut index) = (offset + bytes.len(), FrameIndex::default());
    while has_kind(bytes, PageKind::Entries) {
        let page_offset = file_length - bytes.len();
        index.add_page(&take_page(bytes, PageKind::Entries)?, page_offset, usize::MAX)?;
    }
    let (offset, length) = (offset as u32, (file_length - bytes.len() - offset) as u32);
    let coverage = codec::decode(&take_page(bytes, PageKind::FrameEnd)?);
    Ok((Frame { offset, length, coverage: coverage.map_err(build_invalid_data_error)? }, index))
}

fn format_partial_name(number: u64) -> String {
    format!("{}-partial", format_index_name(number))
}

/// Removes the file `name`, if it exists.
pub(super) fn remove_file(disk: &dyn Disk, name: &str) -> io::Result<()> {
    crate::file::ignore_not_found(disk.remove_file(name))
}

pub(super) fn remove_segment_files(disk: &dyn Disk, number: u64) -> io::Result<()> {
    let names = [format_partial_name, format_index_name, format_entries_name].map(|it| it(number));
    names.iter().try_for_each(|name| remove_file(disk, name))
}
