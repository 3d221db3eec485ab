//! Layers, and the checksummed blocks in which they are sent and stored.
//!
//! The bytes of a block are a little-endian CRC32C, the format version, flags, optional
//! [sections](super::sections), the changes to each column, and a body. The checksum also covers the
//! block's identity, so a misplaced block fails it. The body is an optional [`TailPart`] followed by the
//! [`Change`]s that are in no column or [page](super::pages).

use std::convert::identity;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::change::push_column_change;
use super::compression::{Compressor, decompress_bytes, get_decompressed_size};
use super::sections::{self, Sections, push_sections};
use super::tail_parts::{decode_scope, encode_tail};
use super::{Change, HotTags, MessageLog, PageIndex, TailPart, TailScope};
use crate::audit::{Audit, Flow, Ledger, LedgerKey, Tally, Totals};
use crate::codec::{self, DecodeError, Skipped, Slice};
use crate::columns::{Column, Columns, Word};
use crate::envelope::peek_credit;
use crate::ids::{Currency, Epoch, Generation, MAX_SHARD_COUNT, ObjectId, ShardId, Tick};
use crate::rows::{Envelope, Holding};
use crate::transfers::SectionHeader;
use crate::varint::{push_slice, take_slice};

/// Version 1 has no columns, 2 and 3 lack some of the engine's rows and messages, 4 has no sections, and 5
/// has no prewritten logs and no tail changes. All are still read.
pub const FORMAT_VERSION: u8 = 6;

/// The flags in byte 5.
const IS_COMPRESSED: u8 = 1;
const HAS_SECTIONS: u8 = 2;
const HEADER_BYTES: usize = 6;

/// Names the changes to `shard` after snapshot `from`, up to snapshot `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LayerId {
    pub shard: ShardId,
    pub from: Epoch,
    pub to: Epoch,
}

/// The state of a shard's id allocators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdCounters {
    /// Only holds its position in the encoding. The counters once restarted in each generation.
    pub unused_generation: Generation,
    pub objects: u64,
    /// Items and the game's own ids.
    pub others: u64,
    /// Calls, timers and parked messages, whose ids no client sees.
    pub internal: u64,
}

impl IdCounters {
    /// Returns how many ids the shard has generated, without the internal ones.
    #[inline]
    pub fn count_unique_ids(&self) -> u64 {
        self.objects + self.others
    }

    /// Returns an id that no other row in the surviving history of the world has had.
    #[inline]
    pub fn generate_internal_id(&mut self, shard: ShardId) -> u64 {
        self.internal += 1;
        self.internal * MAX_SHARD_COUNT as u64 + u64::from(shard.0)
    }
}

/// The part of a shard's state that is not rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub tick: Tick,
    pub counters: IdCounters,
    pub ledger: Arc<Ledger>,
    /// The messages that this shard has ever sent, minus those that it has applied.
    pub outstanding: Tally,
}

/// Ends a layer, and describes only its `to` epoch. It is stored as a [`TailPart`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    pub summary: Summary,
    /// What the shard's rows hold, computed from the row images that were written.
    pub held: Totals,
    pub in_flight: MessageLog,
}

impl Tail {
    /// Adds this shard's side of each conservation law to `audit`.
    pub fn add_to_audit(&self, audit: &mut Audit) -> Result<(), DecodeError> {
        audit.shard_count += 1;
        audit.max_id_count = audit.max_id_count.max(self.summary.counters.count_unique_ids());
        audit.expected.add_totals(&self.summary.ledger.net);
        audit.actual.add_totals(&self.held);
        audit.outstanding += self.summary.outstanding;
        for message in &self.in_flight {
            audit.in_flight += Tally::from_bytes(message);
            if let Some((currency, amount)) = peek_credit(message) {
                audit.actual.add_holding(Holding::Amount(currency, amount));
                continue;
            }
            let envelope: Envelope = codec::decode(message)?;
            envelope.visit_holdings(&mut |holding| audit.actual.add_holding(holding))?;
        }
        Ok(())
    }
}

/// Has the encoding of a [`Tail`], and decodes without allocating.
type SkippedTail<'a> = (SkippedSummary, SkippedTotals, SkippedMessages<'a>);
type SkippedMessages<'a> = Skipped<Slice<'a>>;
type SkippedSummary = (Tick, IdCounters, SkippedLedger, Tally);
type SkippedLedger = (Skipped<(LedgerKey, Flow)>, Flow, SkippedTotals);
type SkippedTotals = (Skipped<(Currency, i128)>, Tally, Tally);

/// A piece of a layer. A layer is whole when blocks `0..=n` are present and block `n` is last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub layer: LayerId,
    pub index: u32,
    /// The last block has the tail, except for the messages of any earlier [`super::TailParts`].
    pub is_last: bool,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("block {index} of {layer:?} fails its checksum")]
    Corrupt { layer: LayerId, index: u32 },
    #[error("archive format version {0} is not supported; this build reads 1 to {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

impl Block {
    fn compute_checksum(layer: LayerId, index: u32, is_last: bool, bytes: &[u8]) -> [u8; 4] {
        let position = u64::from(layer.shard.0) << 33 | u64::from(index) << 1 | u64::from(is_last);
        let identity = [position, layer.from, layer.to].map(u64::to_le_bytes);
        crc32c::crc32c_append(crc32c::crc32c(identity.as_flattened()), bytes).to_le_bytes()
    }

    /// Checks the checksum and the format version.
    pub fn verify(&self) -> Result<(), BlockError> {
        let Self { layer, index, is_last, ref bytes } = *self;
        if bytes.len() < HEADER_BYTES
            || bytes[..4] != Self::compute_checksum(layer, index, is_last, &bytes[4..])
        {
            return Err(BlockError::Corrupt { layer, index });
        }
        match bytes[4] {
            1..=FORMAT_VERSION => Ok(()),
            version => Err(BlockError::UnsupportedVersion(version)),
        }
    }

    /// Relabels a verified block of a merged layer that also applies to epoch `from`.
    pub fn with_from(self, from: Epoch) -> Self {
        if from == self.layer.from {
            return self;
        }
        let (layer, mut bytes) = (LayerId { from, ..self.layer }, Vec::from(self.bytes));
        let checksum = Self::compute_checksum(layer, self.index, self.is_last, &bytes[4..]);
        bytes[..4].copy_from_slice(&checksum);
        Self { layer, bytes: bytes.into(), ..self }
    }

    /// Builds block `index` of `layer` from the output of [`Change::encode_into`]. It is the layer's
    /// last block if it has a `tail`.
    pub fn from_changes(layer: LayerId, index: u32, changes: Vec<u8>, tail: Option<&Tail>) -> Self {
        let mut writer = LayerWriter { next_index: index, changes, ..LayerWriter::new(layer) };
        writer.build_block(&[], tail.map(|tail| (TailScope::Whole, tail)), tail.is_some())
    }

    /// Returns the size of a verified block after decompression, without decompressing it.
    pub fn get_decoded_size(&self) -> usize {
        let Ok(Layout { sections, body, .. }) = self.split_parts() else { return self.bytes.len() };
        let mut size = self.bytes.len() - body.len();
        size += get_decompressed_size(body, self.bytes[5] & IS_COMPRESSED != 0);
        if let Ok(Some(index)) = PageIndex::decode(self, &sections) {
            for (page, range) in index.list_pages() {
                size = size - range.len() + page.get_decoded_size(&self.bytes[range]);
            }
        }
        size
    }

    /// Verifies and decompresses the block.
    pub fn open(&self) -> Result<BlockContents, BlockError> {
        self.verify()?;
        self.open_with(|body| TailPart::decode_next(body, identity))
    }

    /// Like [`Self::open`], but its tail has no messages. No later layer needs those.
    pub fn open_without_messages(&self) -> Result<BlockContents, BlockError> {
        self.verify()?;
        self.open_with(|body| TailPart::decode_next(body, |_: SkippedMessages| Default::default()))
    }

    /// Decompresses a verified block, and leaves out its tail, which is slow to build.
    pub fn open_changes(&self) -> Result<BlockContents, BlockError> {
        self.open_with(|body| match decode_scope(body)? {
            None => Ok(None),
            Some(TailScope::Tick) => {
                codec::decode_next(body).map(|_: (Tick, SkippedMessages)| None)
            }
            Some(_) => codec::decode_next(body).map(|_: SkippedTail| None),
        })
    }

    fn open_with(
        &self,
        decode_tail: impl FnOnce(&mut &[u8]) -> Result<Option<TailPart>, DecodeError>,
    ) -> Result<BlockContents, BlockError> {
        let contents = self.decompress()?;
        let mut rest = &contents.changes[..];
        let tail = decode_tail(&mut rest)?;
        Ok(BlockContents { tail, changes: contents.changes.slice_ref(rest), ..contents })
    }

    /// Returns the part of a tail that a verified block has. It decompresses no page.
    pub fn read_tail(&self) -> Result<Option<TailPart>, DecodeError> {
        TailPart::decode_next(&mut &self.decompress_body(self.split_parts()?.body)?[..], identity)
    }

    /// Returns the hot tags that a verified block lists.
    pub fn read_hot_tags(&self) -> Result<Option<HotTags>, DecodeError> {
        self.split_parts()?.sections.hot_tags.map(codec::decode).transpose()
    }

    /// Returns the piece of its layer's transfer section that a verified block has.
    pub fn read_transfers(&self) -> Result<Option<&[u8]>, DecodeError> {
        Ok(self.split_parts()?.sections.transfers)
    }

    /// Returns the index of a verified block, if it belongs to a paged layer.
    pub fn read_page_index(&self) -> Result<Option<PageIndex>, DecodeError> {
        PageIndex::decode(self, &self.split_parts()?.sections)
    }

    fn split_parts(&self) -> Result<Layout<'_>, DecodeError> {
        let (version, flags) = (self.bytes[4], self.bytes[5]);
        if flags & !(IS_COMPRESSED | HAS_SECTIONS) != 0 {
            return Err(DecodeError::new::<Self>(format!("flags {flags:#x} are unknown")));
        }
        let mut layout = Layout { body: &self.bytes[HEADER_BYTES..], ..Layout::default() };
        if flags & HAS_SECTIONS != 0 {
            layout.sections = Sections::decode_next(&mut layout.body)?;
        }
        if version > 1 {
            for column in &mut layout.columns {
                *column = take_slice(&mut layout.body)
                    .ok_or_else(|| DecodeError::new::<Self>("a column is truncated"))?;
            }
        }
        Ok(layout)
    }

    fn decompress_body(&self, body: &[u8]) -> Result<Bytes, DecodeError> {
        decompress_bytes(self.bytes.slice_ref(body), self.bytes[5] & IS_COMPRESSED != 0)
    }

    /// Returns contents whose `changes` are the whole body.
    fn decompress(&self) -> Result<BlockContents, DecodeError> {
        let Layout { sections, columns, body } = self.split_parts()?;
        let index = PageIndex::decode(self, &sections)?;
        let pages = index.iter().flat_map(PageIndex::list_pages);
        let pages = pages.map(|(page, range)| page.decompress(self.bytes.slice(range)));
        Ok(BlockContents {
            tail: None,
            shard: self.layer.shard,
            pages: pages.collect::<Result<_, _>>()?,
            columns: columns.map(|column| self.bytes.slice_ref(column)),
            changes: self.decompress_body(body)?,
        })
    }
}

/// The stored parts of a block after its header.
#[derive(Default)]
struct Layout<'a> {
    sections: Sections<'a>,
    columns: Columns<&'a [u8]>,
    body: &'a [u8],
}

/// The decompressed body of a block.
pub struct BlockContents {
    pub tail: Option<TailPart>,
    shard: ShardId,
    pages: Vec<Bytes>,
    columns: Columns<Bytes>,
    changes: Bytes,
}

impl BlockContents {
    /// Appends the block's changes to `changes`, except those in a column that `is_needed` rejects.
    pub fn collect_changes<'a>(
        &'a self,
        is_needed: impl Fn(Column, ObjectId) -> bool,
        changes: &mut Vec<Change<'a>>,
    ) -> Result<(), DecodeError> {
        for mut rest in self.pages.iter().chain([&self.changes]).map(|bytes| &bytes[..]) {
            while !rest.is_empty() {
                changes.push(Change::decode_next(&mut rest)?);
            }
        }
        for column in Column::ALL {
            let mut rest = &self.columns[column as usize][..];
            while !rest.is_empty() {
                let change = Change::decode_next_in_column(column, self.shard, &mut rest)?;
                if is_needed(column, change.object) {
                    changes.push(change);
                }
            }
        }
        Ok(())
    }

    /// Iterates over the block's changes, and stops after the first error.
    pub fn list_changes(&self) -> impl Iterator<Item = Result<Change<'_>, DecodeError>> {
        let mut changes = Vec::new();
        let error = self.collect_changes(|_, _| true, &mut changes).err();
        changes.into_iter().map(Ok).chain(error.map(Err))
    }
}

/// Encodes the changes of one unpaged layer into blocks.
pub struct LayerWriter {
    pub(super) layer: LayerId,
    next_index: u32,
    columns: Columns<Vec<u8>>,
    changes: Vec<u8>,
    /// Scratch space for [`Self::build_block`].
    body: Vec<u8>,
    output: Vec<u8>,
    pub(super) compressor: Compressor,
    /// The encoded [`HotTags`] that each layer lists, if any.
    hot_tags: Option<Vec<u8>>,
    /// The piece of the transfer section for the last block. It is empty if there is none.
    transfers: Vec<u8>,
}

impl LayerWriter {
    /// A block ends with the change or the page that takes it past this size before compression.
    pub(super) const TARGET_BLOCK_BYTES: usize = 1 << 20;

    pub fn new(layer: LayerId) -> Self {
        let (columns, changes, body, output, compressor) = Default::default();
        let (next_index, hot_tags, transfers) = Default::default();
        Self { layer, next_index, columns, changes, body, output, compressor, hot_tags, transfers }
    }

    /// Makes each layer with changes list `hot_tags`, by which a store divides the layers that it merges.
    pub fn with_hot_tags(self, hot_tags: &HotTags) -> Self {
        Self { hot_tags: Some(codec::encode(hot_tags)), ..self }
    }

    /// Starts another layer after [`Self::finish`], in the same buffers.
    pub fn start_layer(&mut self, layer: LayerId) {
        (self.layer, self.next_index) = (layer, 0);
    }

    /// Adds a change, and returns a block if that filled one.
    #[inline]
    #[must_use]
    pub fn push_change(&mut self, change: &Change) -> Option<Block> {
        change.encode_into(&mut self.changes);
        (self.changes.len() >= Self::TARGET_BLOCK_BYTES).then(|| self.build_block(&[], None, false))
    }

    /// Like [`Self::push_change`], in less time and space. A layer must not use both for one row.
    #[inline]
    #[must_use]
    pub fn push_word(&mut self, column: Column, object: ObjectId, word: Word) -> Option<Block> {
        let buffer = &mut self.columns[column as usize];
        push_column_change(buffer, column, self.layer.shard, object, word);
        (buffer.len() >= Self::TARGET_BLOCK_BYTES).then(|| self.build_block(&[], None, false))
    }

    /// Sets the layer's transfer section. Appends blocks to `blocks` if `records` are too long for one.
    pub fn push_transfers(
        &mut self,
        header: SectionHeader,
        records: &[u8],
        blocks: &mut Vec<Block>,
    ) {
        let mut piece = std::mem::take(&mut self.transfers);
        codec::encode_into(&header, &mut piece);
        for (index, chunk) in records.chunks(Self::TARGET_BLOCK_BYTES).enumerate() {
            if index > 0 {
                blocks.push(self.build_block(&[(sections::TRANSFERS, &piece)], None, false));
                piece.clear();
            }
            piece.extend_from_slice(chunk);
        }
        self.transfers = piece;
    }

    /// Returns the last block, with all of `tail`.
    pub fn finish(&mut self, tail: &Tail) -> Block {
        self.build_last_block((TailScope::Whole, tail))
    }

    pub(super) fn build_last_block(&mut self, tail: (TailScope, &Tail)) -> Block {
        let (hot_tags, mut transfers) = (self.hot_tags.take(), std::mem::take(&mut self.transfers));
        // A patch that changes the tags also changes a row, so a layer without changes needs none.
        let is_empty = self.next_index == 0
            && self.changes.is_empty()
            && self.columns.iter().all(Vec::is_empty);
        let sections = [
            hot_tags.as_deref().filter(|_| !is_empty).map(|bytes| (sections::HOT_TAGS, bytes)),
            (!transfers.is_empty()).then_some((sections::TRANSFERS, &transfers[..])),
        ];
        let sections = SmallVec::<[_; 2]>::from_iter(sections.into_iter().flatten());
        let block = self.build_block(&sections, Some(tail), true);
        drop(sections);
        transfers.clear();
        (self.hot_tags, self.transfers) = (hot_tags, transfers);
        block
    }

    pub(super) fn build_block(
        &mut self,
        sections: &[(u64, &[u8])],
        tail: Option<(TailScope, &Tail)>,
        is_last: bool,
    ) -> Block {
        self.body.clear();
        encode_tail(tail, &mut self.body);
        self.body.append(&mut self.changes);
        self.output.clear();
        self.output.extend([0, 0, 0, 0, FORMAT_VERSION, 0]);
        if !sections.is_empty() {
            self.output[5] |= HAS_SECTIONS;
            push_sections(&mut self.output, sections);
        }
        for column in &mut self.columns {
            push_slice(&mut self.output, column);
            column.clear();
        }
        if self.compressor.push_bytes(&self.body, &mut self.output) {
            self.output[5] |= IS_COMPRESSED;
        }
        let (layer, index) = (self.layer, self.next_index);
        let checksum = Block::compute_checksum(layer, index, is_last, &self.output[4..]);
        self.output[..4].copy_from_slice(&checksum);
        self.next_index += 1;
        Block { layer, index, is_last, bytes: Bytes::copy_from_slice(&self.output) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::Operation;
    use crate::ids::ItemId;
    use crate::rows::RowKey;
    use crate::topology::Position;

    const LAYER: LayerId = LayerId { shard: ShardId(3), from: 4, to: 9 };

    fn build_change(key: u64, value: &[u8]) -> Change<'_> {
        let operation = Operation::Put(Slice(value));
        Change { object: ObjectId(7), key: RowKey::new(20, key), operation }
    }

    #[test]
    fn a_layer_of_several_blocks_round_trips() {
        let value = vec![5; 300_000];
        let expected: Vec<_> = (0..10).map(|key| build_change(key, &value)).collect();
        let mut writer = LayerWriter::new(LAYER);
        let mut blocks: Vec<_> = expected.iter().filter_map(|c| writer.push_change(c)).collect();
        blocks.push(writer.finish(&Tail::default()));

        let contents: Vec<_> = blocks.iter().map(|block| block.open().unwrap()).collect();
        let actual: Result<Vec<_>, _> = contents.iter().flat_map(|c| c.list_changes()).collect();
        assert_eq!(actual.unwrap(), expected);
        let tails: Vec<_> = contents.iter().map(|contents| contents.tail.is_some()).collect();
        assert_eq!(tails, [false, false, true]);
    }

    #[test]
    fn columns_keep_their_stored_form_and_are_read_as_rows() {
        let (local, foreign) = (ObjectId(200 << 14 | 3), ObjectId(u64::MAX));
        let position = Position { x: 1.0, y: -2.0 };
        let mut writer = LayerWriter::new(LAYER);
        for (column, object, word) in [
            (Column::Gold, local, Word(300)),
            (Column::Gold, foreign, Word::ABSENT),
            (Column::Position, local, Word::from_position(position)),
            (Column::Position, local, Word::ABSENT),
        ] {
            assert_eq!(writer.push_word(column, object, word), None);
        }
        let block = writer.finish(&Tail::default());
        let gold = b"\x0f\x90\x03\xac\x02\xff\xff\xff\xff\xff\xff\xff\x03\xff\x7f\x00";
        let positions =
            b"\x14\x90\x03\0\0\x80\x3f\0\0\0\xc0\x90\x03\xff\xff\xff\xff\xff\xff\xff\xff";
        let expected_bytes = [&[6, 0][..], gold, positions].concat();
        assert_eq!(block.bytes[4..][..expected_bytes.len()], expected_bytes);

        let (balance, position) = (codec::encode(&300u64), codec::encode(&position));
        let expected = [
            (local, RowKey::GOLD, Operation::Put(Slice(&balance))),
            (foreign, RowKey::GOLD, Operation::Remove),
            (local, RowKey::POSITION, Operation::Put(Slice(&position))),
            (local, RowKey::POSITION, Operation::Remove),
        ];
        let expected =
            expected.map(|(object, key, operation)| Ok(Change { object, key, operation }));
        assert_eq!(Vec::from_iter(block.open().unwrap().list_changes()), expected);
    }

    #[test]
    fn a_long_column_is_divided_into_blocks() {
        let mut writer = LayerWriter::new(LAYER);
        let push_word =
            |serial: u64| writer.push_word(Column::Gold, ObjectId(serial << 14), Word(!0));
        let mut blocks = Vec::from_iter((0..100_000).filter_map(push_word));
        blocks.push(writer.finish(&Tail::default()));
        let count_changes = |block: &Block| block.open().unwrap().list_changes().flatten().count();
        assert_eq!((blocks.len(), blocks.iter().map(count_changes).sum()), (2, 100_000));
    }

    #[test]
    fn skipping_a_tail_yields_the_same_changes() {
        let mut ledger = Ledger::default();
        ledger.record_mint(Holding::Amount(Currency(300), u64::MAX), 7);
        ledger.record_mint(Holding::Object(ObjectId(1)), 0);
        ledger.record_destruction(Holding::Item(ItemId(2)), 900);
        let held = ledger.net.clone();
        let counters =
            IdCounters { unused_generation: 200, objects: 1, others: 70_000, internal: 3 };
        let outstanding = -Tally::from_id(1);
        let summary = Summary { tick: 1 << 30, counters, ledger: ledger.into(), outstanding };
        let tail = Tail { summary, held, in_flight: MessageLog::from_iter([&[9; 200][..], &[]]) };
        let (mut writer, expected) = (LayerWriter::new(LAYER), build_change(1, b"row"));
        assert!(writer.push_change(&expected).is_none());
        let contents = writer.finish(&tail).open_changes().unwrap();
        assert_eq!(contents.list_changes().collect::<Vec<_>>(), [Ok(expected)]);
    }

    #[test]
    fn a_flipped_byte_or_a_wrong_identity_fails_the_checksum() {
        let block = LayerWriter::new(LAYER).finish(&Tail::default());
        for index in 0..block.bytes.len() {
            let mut bytes = block.bytes.to_vec();
            bytes[index] ^= 1;
            assert!(Block { bytes: bytes.into(), ..block.clone() }.verify().is_err());
        }
        assert!(Block { layer: LayerId { from: 5, ..LAYER }, ..block }.verify().is_err());
    }
}
