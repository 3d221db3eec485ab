//! Merges consecutive layers into one, as a stream.
//!
//! The inputs are read newest first, so the first `Put` or `Remove` of a row is final and is written
//! at once. Memory holds one block, the keys seen so far, and the patches that await their row.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::ops::Range;

use foldhash::fast::FixedState;
use worldcut_protocol::archive::{
    Block, BlockError, Change, ImageError, LayerId, LayerWriter, Operation, Tail, TailParts,
};
use worldcut_protocol::codec::Slice;
use worldcut_protocol::columns::{Column, Columns};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

#[derive(Clone, Copy)]
enum RowState {
    Written,
    /// An index into [`Merger::patched_rows`].
    Patched(u32),
}

/// Bytes of a row that a patch has overwritten.
struct Span {
    range: Range<usize>,
    /// The offset of the new bytes in [`Merger::patch_bytes`].
    source: usize,
}

struct PatchedRow {
    object: ObjectId,
    key: RowKey,
    /// Disjoint and sorted. Empty once the row has been written.
    spans: Vec<Span>,
}

impl PatchedRow {
    /// Adds the parts of a patch that no newer patch overwrites.
    fn add_older_patch(&mut self, offset: usize, bytes: &[u8], patch_bytes: &mut Vec<u8>) {
        let (mut start, end) = (offset, offset + bytes.len());
        let mut index = self.spans.partition_point(|span| span.range.end <= start);
        while start < end {
            let next_range = self.spans.get(index).map_or(end..end, |span| span.range.clone());
            let gap = start..next_range.start.min(end);
            if !gap.is_empty() {
                let source = patch_bytes.len();
                patch_bytes.extend_from_slice(&bytes[gap.start - offset..gap.end - offset]);
                self.spans.insert(index, Span { range: gap, source });
                index += 1;
            }
            (start, index) = (next_range.end, index + 1);
        }
    }
}

impl Span {
    fn get_bytes<'a>(&self, patch_bytes: &'a [u8]) -> &'a [u8] {
        &patch_bytes[self.source..][..self.range.len()]
    }
}

pub(super) struct Merger {
    writer: LayerWriter,
    is_base: bool,
    /// The parts of the newest layer's tail, from the last to the first.
    tail_parts: Vec<Tail>,
    is_in_newest_layer: bool,
    rows: HashMap<(ObjectId, RowKey), RowState, FixedState>,
    /// A cache of `rows` with a quarter of its size: the objects whose row in each column has been
    /// written. Most changes are to those.
    written_objects: Columns<HashSet<ObjectId, FixedState>>,
    patched_rows: Vec<PatchedRow>,
    patch_bytes: Vec<u8>,
    row_buffer: Vec<u8>,
    /// Room for the changes of the next block, if it resembles the last.
    change_capacity: usize,
}

impl Merger {
    pub(super) fn new(output: LayerId) -> Self {
        Self {
            writer: LayerWriter::new(output),
            is_base: output.from == 0,
            tail_parts: Vec::new(),
            is_in_newest_layer: true,
            rows: HashMap::default(),
            written_objects: Columns::default(),
            patched_rows: Vec::new(),
            patch_bytes: Vec::new(),
            row_buffer: Vec::new(),
            change_capacity: 0,
        }
    }

    /// Adds the verified block that precedes those added so far. Filled blocks go to `output`.
    pub(super) fn add_older_block(
        &mut self,
        block: &Block,
        output: &mut Vec<Block>,
    ) -> Result<(), ImageError> {
        let mut contents =
            if self.is_in_newest_layer { block.open()? } else { block.open_changes()? };
        self.tail_parts.extend(contents.tail.take());
        self.is_in_newest_layer &= block.index > 0;
        let mut changes = Vec::with_capacity(self.change_capacity);
        let is_needed =
            |column: Column, object| !self.written_objects[column as usize].contains(&object);
        contents.collect_changes(is_needed, &mut changes).map_err(BlockError::from)?;
        self.change_capacity = changes.len() * 2;
        for change in changes.iter().rev() {
            output.extend(self.add_older_change(change)?);
        }
        Ok(())
    }

    fn add_older_change(&mut self, change: &Change) -> Result<Option<Block>, ImageError> {
        let Change { object, key, operation } = *change;
        let invalid_patch = ImageError::InvalidPatch { object, key };
        // Most changes are to a hot row that has been written, and a lookup is cheaper than `entry`.
        if let Some(RowState::Written) = self.rows.get(&(object, key)) {
            return Ok(None);
        }
        let entry = self.rows.entry((object, key));
        if let Operation::Patch { offset, bytes } = operation {
            offset.checked_add(bytes.0.len()).ok_or(invalid_patch)?;
            let state = entry.or_insert_with(|| {
                self.patched_rows.push(PatchedRow { object, key, spans: Vec::new() });
                RowState::Patched(self.patched_rows.len() as u32 - 1)
            });
            if let RowState::Patched(index) = *state {
                let row = &mut self.patched_rows[index as usize];
                row.add_older_patch(offset, bytes.0, &mut self.patch_bytes);
            }
            return Ok(None);
        }
        let state = match entry {
            Entry::Occupied(mut entry) => entry.insert(RowState::Written),
            Entry::Vacant(entry) => {
                entry.insert(RowState::Written);
                if let Some(column) = Column::from_key(key) {
                    self.written_objects[column as usize].insert(object);
                }
                let is_redundant = self.is_base && operation == Operation::Remove;
                return Ok(if is_redundant { None } else { self.writer.push_change(change) });
            }
        };
        let RowState::Patched(index) = state else { return Ok(None) };
        let Operation::Put(value) = operation else { return Err(invalid_patch) };
        value.0.clone_into(&mut self.row_buffer);
        for span in std::mem::take(&mut self.patched_rows[index as usize].spans) {
            let Some(target) = self.row_buffer.get_mut(span.range.clone()) else {
                return Err(invalid_patch);
            };
            target.copy_from_slice(span.get_bytes(&self.patch_bytes));
        }
        let operation = Operation::Put(Slice(&self.row_buffer));
        Ok(self.writer.push_change(&Change { object, key, operation }))
    }

    /// Writes the patches whose rows are older than every input, and the newest tail.
    pub(super) fn finish(mut self, output: &mut Vec<Block>) -> Result<(), ImageError> {
        for PatchedRow { object, key, spans } in self.patched_rows {
            if self.is_base && !spans.is_empty() {
                return Err(ImageError::InvalidPatch { object, key });
            }
            for run in spans.chunk_by(|left, right| left.range.end == right.range.start) {
                self.row_buffer.clear();
                for span in run {
                    self.row_buffer.extend_from_slice(span.get_bytes(&self.patch_bytes));
                }
                let (offset, bytes) = (run[0].range.start, Slice(&self.row_buffer));
                let operation = Operation::Patch { offset, bytes };
                output.extend(self.writer.push_change(&Change { object, key, operation }));
            }
        }
        let mut joined = TailParts::default();
        let mut parts = self.tail_parts.into_iter().enumerate().rev();
        let tail = parts.find_map(|(index, part)| joined.add_part(part, index == 0));
        self.writer.finish_in_parts(&tail.unwrap_or_default(), output);
        Ok(())
    }
}
