//! Paged layers: bases and merged deltas, of which a store can read one object, or only the hot rows.
//!
//! Each block of such a layer has either hot or cold changes. The changes of each class are sorted by
//! object and key across the whole layer, and are divided into pages that are compressed and
//! checksummed separately. The last block is hot.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::compression::{Compressor, MAX_LZ4_RATIO, decompress_bytes, get_decompressed_size};
use super::sections::{self, Sections};
use super::{Block, Change, HotTags, LayerId, LayerWriter, Tail, TailScope};
use crate::codec::{self, DecodeError};
use crate::ids::ObjectId;

/// A page ends before the next object once its changes have this size.
const TARGET_PAGE_BYTES: usize = 32 << 10;
/// At this size it also ends within an object.
const MAX_PAGE_BYTES: usize = 64 << 10;

/// Describes consecutive changes of one class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub first_object: ObjectId,
    pub last_object: ObjectId,
    /// The size and the CRC32C of the stored bytes.
    pub length: u32,
    checksum: [u8; 4],
    is_compressed: bool,
}

impl Page {
    pub fn is_intact(&self, stored_bytes: &[u8]) -> bool {
        crc32c::crc32c(stored_bytes).to_le_bytes() == self.checksum
    }

    /// Returns the page's encoded changes, for [`Change::decode_next`].
    pub fn decompress(&self, stored_bytes: Bytes) -> Result<Bytes, DecodeError> {
        decompress_bytes(stored_bytes, self.is_compressed)
    }

    pub(super) fn get_decoded_size(&self, stored_bytes: &[u8]) -> usize {
        get_decompressed_size(stored_bytes, self.is_compressed)
    }
}

/// Locates the pages of one block. A store keeps it in memory, and in the block's frame directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageIndex {
    /// The tags with which the layer was divided into classes.
    pub hot_tags: HotTags,
    pub is_cold: bool,
    /// The offset of the first page in the block. The others follow without gaps.
    offset: u32,
    pub pages: Vec<Page>,
}

impl PageIndex {
    /// Returns `None` if the `sections` of `block` have no pages.
    pub(super) fn decode(block: &Block, sections: &Sections) -> Result<Option<Self>, DecodeError> {
        let (Some(hot_tags), Some(bytes), Some(table)) =
            (sections.hot_tags, sections.pages, sections.page_table)
        else {
            return match sections.pages.or(sections.page_table) {
                None => Ok(None),
                Some(_) => Err(DecodeError::new::<Self>("a section of a paged block is missing")),
            };
        };
        let (is_cold, pages): (bool, Vec<Page>) = codec::decode(table)?;
        if pages.iter().map(|page| page.length as usize).sum::<usize>() != bytes.len() {
            return Err(DecodeError::new::<Self>("the page table does not match the pages"));
        }
        let offset = (bytes.as_ptr().addr() - block.bytes.as_ptr().addr()) as u32;
        Ok(Some(Self { hot_tags: codec::decode(hot_tags)?, is_cold, offset, pages }))
    }

    /// Lists each page with an estimate of its decoded size, which is not stored.
    ///
    /// A block ends with the page that fills it, so the others share its target size. Only the ratio of
    /// the compression bounds the last one.
    pub fn list_size_estimates(&self) -> impl Iterator<Item = (&Page, u64)> {
        (1..).zip(&self.pages).map(|(count, page)| {
            let length = page.length as usize;
            let max_size = if page.is_compressed { length * MAX_LZ4_RATIO } else { length };
            let share = LayerWriter::TARGET_BLOCK_BYTES / self.pages.len();
            let size =
                if count < self.pages.len() { share.clamp(length, max_size) } else { max_size };
            (page, size as u64)
        })
    }

    /// Lists each page with the range of its stored bytes in the block.
    pub fn list_pages(&self) -> impl Iterator<Item = (&Page, Range<usize>)> {
        self.pages.iter().scan(self.offset as usize, |end, page| {
            let start = std::mem::replace(end, *end + page.length as usize);
            Some((page, start..*end))
        })
    }
}

/// The unwritten changes of one class.
#[derive(Default)]
struct PageBuffer {
    /// The changes of the open page, and their first and last object.
    changes: Vec<u8>,
    objects: Option<(ObjectId, ObjectId)>,
    /// The closed pages, their stored bytes, and their size before compression.
    pages: Vec<Page>,
    stored_bytes: Vec<u8>,
    decoded_size: usize,
}

impl PageBuffer {
    fn close_page(&mut self, compressor: &mut Compressor) {
        let Some((first_object, last_object)) = self.objects.take() else { return };
        let start = self.stored_bytes.len();
        let is_compressed = compressor.push_bytes(&self.changes, &mut self.stored_bytes);
        let bytes = &self.stored_bytes[start..];
        let (length, checksum) = (bytes.len() as u32, crc32c::crc32c(bytes).to_le_bytes());
        self.pages.push(Page { first_object, last_object, length, checksum, is_compressed });
        self.decoded_size += self.changes.len();
        self.changes.clear();
    }
}

/// Encodes sorted changes into the blocks of a paged layer.
pub struct PagedWriter {
    writer: LayerWriter,
    hot_tags: HotTags,
    /// Indexed by `is_cold`.
    buffers: [PageBuffer; 2],
}

impl PagedWriter {
    pub fn new(layer: LayerId, hot_tags: HotTags) -> Self {
        Self { writer: LayerWriter::new(layer), hot_tags, buffers: Default::default() }
    }

    /// Adds a change, and returns a block if one is full. Changes must be in ascending order of object
    /// and key, and only disjoint patches may share a row.
    #[inline]
    #[must_use]
    pub fn push_change(&mut self, change: &Change) -> Option<Block> {
        let is_cold = !self.hot_tags.is_hot(change.object, change.key.tag);
        let buffer = &mut self.buffers[usize::from(is_cold)];
        let is_same_object = buffer.objects.is_some_and(|(_, last)| last == change.object);
        let limit = if is_same_object { MAX_PAGE_BYTES } else { TARGET_PAGE_BYTES };
        if buffer.changes.len() >= limit {
            buffer.close_page(&mut self.writer.compressor);
        }
        buffer.objects.get_or_insert((change.object, change.object)).1 = change.object;
        change.encode_into(&mut buffer.changes);
        let is_full = buffer.decoded_size >= LayerWriter::TARGET_BLOCK_BYTES;
        is_full.then(|| self.build_block(is_cold, None, false))
    }

    /// Appends the layer's remaining blocks to `blocks`.
    pub fn finish(self, tail: &Tail, blocks: &mut Vec<Block>) {
        self.finish_in_scope(TailScope::Whole, tail, blocks);
    }

    /// Like [`Self::finish`], for the `scope` and the fields of a merged [`super::TailPart`].
    pub fn finish_in_scope(mut self, scope: TailScope, tail: &Tail, blocks: &mut Vec<Block>) {
        self.buffers.iter_mut().for_each(|buffer| buffer.close_page(&mut self.writer.compressor));
        if !self.buffers[1].pages.is_empty() {
            blocks.push(self.build_block(true, None, false));
        }
        tail.visit_parts(scope, |part, is_last| {
            blocks.push(self.build_block(false, Some(part), is_last))
        });
    }

    /// Builds a block of the closed pages of one class.
    fn build_block(
        &mut self,
        is_cold: bool,
        tail: Option<(TailScope, &Tail)>,
        is_last: bool,
    ) -> Block {
        let buffer = &mut self.buffers[usize::from(is_cold)];
        let (hot_tags, table) =
            (codec::encode(&self.hot_tags), codec::encode(&(is_cold, &buffer.pages)));
        let sections = [
            (sections::HOT_TAGS, &hot_tags[..]),
            (sections::PAGE_TABLE, &table),
            (sections::PAGES, &buffer.stored_bytes),
        ];
        let block = self.writer.build_block(&sections, tail, is_last);
        buffer.pages.clear();
        buffer.stored_bytes.clear();
        buffer.decoded_size = 0;
        block
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::Operation;
    use crate::codec::Slice;
    use crate::ids::ShardId;
    use crate::rows::{RowKey, tag};

    const LAYER: LayerId = LayerId { shard: ShardId(0), from: 0, to: 1 };
    const VISIBLE_TAG: u32 = tag::FIRST_COMPONENT + 1;

    #[test]
    fn each_block_has_one_class_and_each_page_can_be_read_alone() {
        let (value, hot_tags) = ([7; 1_000], HotTags::from_iter([VISIBLE_TAG]));
        let mut expected = Vec::new();
        for serial in 0..300 {
            let (object, row_count) = (ObjectId(serial << 14), if serial == 9 { 500 } else { 10 });
            let keys = (0..row_count).map(|key| RowKey::new(VISIBLE_TAG + 1, key));
            for key in [RowKey::META, RowKey::new(VISIBLE_TAG, 0)].into_iter().chain(keys) {
                expected.push(Change { object, key, operation: Operation::Put(Slice(&value)) });
            }
        }
        let mut writer = PagedWriter::new(LAYER, hot_tags.clone());
        let mut blocks = Vec::from_iter(expected.iter().filter_map(|it| writer.push_change(it)));
        writer.finish(&Tail::default(), &mut blocks);

        let mut rows = Vec::new();
        for block in &blocks {
            let (index, mut page_changes) = (block.read_page_index().unwrap().unwrap(), Vec::new());
            for (page, range) in index.list_pages() {
                assert!(page.is_intact(&block.bytes[range.clone()]));
                let bytes = page.decompress(block.bytes.slice(range)).unwrap();
                assert!(bytes.len() < MAX_PAGE_BYTES + 2 * value.len());
                let mut rest = &bytes[..];
                while !rest.is_empty() {
                    let Change { object, key, .. } = Change::decode_next(&mut rest).unwrap();
                    assert!((page.first_object..=page.last_object).contains(&object));
                    assert_eq!(hot_tags.is_hot(object, key.tag), !index.is_cold);
                    page_changes.push((object, key));
                }
            }
            let contents = block.open().unwrap();
            let changes = contents.list_changes().flatten().map(|it| (it.object, it.key));
            assert_eq!(Vec::from_iter(changes), page_changes);
            assert!(block.get_decoded_size() > page_changes.len() * value.len());
            rows.extend(page_changes);
        }
        rows.sort_unstable();
        assert!(rows.into_iter().eq(expected.iter().map(|it| (it.object, it.key))));
        assert_eq!(blocks.len(), 5);
    }

    #[test]
    fn a_paged_block_keeps_its_stored_form() {
        let mut writer = PagedWriter::new(LAYER, HotTags::from_iter([VISIBLE_TAG]));
        let change = Change {
            object: ObjectId(1 << 14),
            key: RowKey::new(tag::FIRST_COMPONENT, 2),
            operation: Operation::Put(Slice(b"ab")),
        };
        let mut blocks = Vec::from_iter(writer.push_change(&change));
        writer.finish(&Tail::default(), &mut blocks);
        let page = b"\x80\x80\x01\x10\x02\x00\x02ab";
        let table = b"\x03\x0e\x01\x01\x80\x80\x01\x80\x80\x01\x09";
        let checksum = crc32c::crc32c(page).to_le_bytes();
        let parts = [&b"\x06\x02\x03\x00\x02\x01\x11"[..], table, &checksum, b"\0\x01\x09", page];
        assert_eq!(blocks[0].bytes[4..], [&parts.concat()[..], &[0, 0, 0]].concat());
    }
}
