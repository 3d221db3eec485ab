//! Merges consecutive layers into one sorted sequence of changes, for compaction and for row queries.
//!
//! Paged layers are already sorted, and are read page by page. Each run of unpaged layers is
//! [collapsed](crate::collapse) in memory first.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use worldcut_protocol::archive::{
    Block, BlockError, Change, HotTags, ImageError, LayerId, Operation, PageIndex, PagedWriter,
    Tail, TailPart, TailParts, TailScope,
};
use worldcut_protocol::codec::DecodeError;
use worldcut_protocol::ids::ObjectId;

use super::collapse::{Collapser, SortedRun};
use super::cursor::Cursor;
use super::file::{ReadError, StoredBlock};
use super::frame::WriteError;
use super::patches::RowPatches;
use super::prefetch::Prefetch;

pub(super) const ALL_OBJECTS: RangeInclusive<ObjectId> = ObjectId(0)..=ObjectId(u64::MAX);

pub(super) enum MergeError {
    Read(ReadError),
    /// Intact blocks cannot be decoded, or their changes do not apply.
    Invalid(ImageError),
    Write(WriteError),
}

impl fmt::Display for MergeError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Read(error) => error.fault.fmt(formatter),
            Self::Invalid(error) => error.fmt(formatter),
            Self::Write(error) => error.fmt(formatter),
        }
    }
}

impl From<ReadError> for MergeError {
    fn from(error: ReadError) -> Self {
        Self::Read(error)
    }
}

impl From<BlockError> for MergeError {
    fn from(error: BlockError) -> Self {
        Self::Invalid(error.into())
    }
}

impl From<DecodeError> for MergeError {
    fn from(error: DecodeError) -> Self {
        BlockError::from(error).into()
    }
}

#[derive(Clone)]
enum Input {
    /// The blocks of one paged layer.
    Paged(Arc<[Arc<StoredBlock>]>),
    Collapsed(Arc<SortedRun>),
}

/// The inputs of a merge, newest first.
pub(super) struct MergeInputs {
    inputs: Vec<Input>,
    /// The oldest input is a base, so the result has only `Put`s.
    is_base: bool,
    /// Those of the newest layer that lists any.
    hot_tags: Option<HotTags>,
}

/// Splits the blocks of a path into those of each layer.
fn split_layers(
    blocks: &[Arc<StoredBlock>],
) -> impl DoubleEndedIterator<Item = &[Arc<StoredBlock>]> {
    blocks.split_inclusive(|block| block.entry.is_last)
}

/// Returns the hot tags of the layer that consists of `blocks`, if it is paged.
pub(super) fn get_paged_tags(blocks: &[Arc<StoredBlock>]) -> Option<&HotTags> {
    let hot_tags = &blocks.last()?.entry.pages.as_ref()?.hot_tags;
    let has_same_tags = |index: &Arc<PageIndex>| index.hot_tags == *hot_tags;
    blocks.iter().all(|it| it.entry.pages.as_ref().is_some_and(has_same_tags)).then_some(hot_tags)
}

/// Returns the merged tail of the layers that consist of `blocks`. It reads only the last blocks of the
/// layers from the newest whole tail on.
pub(super) fn read_tail(
    blocks: &[Arc<StoredBlock>],
    prefetch: &Prefetch,
) -> Result<TailPart, MergeError> {
    let mut tails = Vec::new();
    for layer in split_layers(blocks).rev() {
        let mut tail = read_layer_tail(layer, tails.is_empty(), prefetch)?;
        if !tails.is_empty() {
            tail.fields.in_flight = Default::default();
        }
        let is_whole = tail.scope == TailScope::Whole;
        tails.push(tail);
        if is_whole {
            break;
        }
    }
    let mut merged = tails.pop().ok_or_else(|| DecodeError::new::<Tail>("there is no layer"))?;
    tails.into_iter().rev().for_each(|tail| merged.merge_next(tail));
    Ok(merged)
}

/// Returns the tail of the layer that consists of `blocks`. It may lack messages unless it `needs_messages`.
fn read_layer_tail(
    blocks: &[Arc<StoredBlock>],
    needs_messages: bool,
    prefetch: &Prefetch,
) -> Result<TailPart, MergeError> {
    let mut parts = Vec::new();
    for stored in blocks.iter().rev().take(if needs_messages { usize::MAX } else { 1 }) {
        if stored.entry.pages.as_ref().is_some_and(|index| index.is_cold) {
            break;
        }
        let Some(part) = prefetch.read_block(stored)?.read_tail()? else { break };
        parts.push(part);
    }
    let mut joiner = TailParts::default();
    let mut parts = parts.into_iter().enumerate().rev();
    let tail = parts.find_map(|(index, part)| joiner.add_part(part, index == 0));
    Ok(tail.ok_or_else(|| DecodeError::new::<Tail>("the layer has no tail"))?)
}

/// Returns whether one of the ascending `ranges` has an object from `first` to `last`.
pub(super) fn overlaps(
    ranges: &[RangeInclusive<ObjectId>],
    first: ObjectId,
    last: ObjectId,
) -> bool {
    let index = ranges.partition_point(|range| *range.end() < first);
    ranges.get(index).is_some_and(|range| *range.start() <= last)
}

impl MergeInputs {
    /// Reads the unpaged layers among `blocks`, which are those of a path. It keeps only their rows
    /// whose object and tag `is_selected` accepts.
    pub(super) fn read(
        blocks: &[Arc<StoredBlock>],
        prefetch: &Prefetch,
        is_selected: impl Fn(ObjectId, u32) -> bool,
    ) -> Result<Self, MergeError> {
        let (mut inputs, mut collapser, mut hot_tags) = (Vec::new(), None::<Collapser>, None);
        for layer in split_layers(blocks).rev() {
            if let Some(layer_tags) = get_paged_tags(layer) {
                hot_tags.get_or_insert_with(|| layer_tags.clone());
                inputs.extend(collapser.take().map(|it| Input::Collapsed(it.finish().into())));
                inputs.push(Input::Paged(layer.into()));
                continue;
            }
            for stored in layer.iter().rev() {
                let block = prefetch.read_block(stored)?;
                if hot_tags.is_none() {
                    hot_tags = block.read_hot_tags()?;
                }
                let result =
                    collapser.get_or_insert_default().add_older_block(&block, &is_selected);
                result.map_err(MergeError::Invalid)?;
            }
        }
        inputs.extend(collapser.map(|it| Input::Collapsed(it.finish().into())));
        let is_base = blocks.first().is_some_and(|block| block.entry.key.id.from == 0);
        Ok(Self { inputs, is_base, hot_tags })
    }

    /// Returns the inputs of a path from those of its consecutive `parts`, oldest first. It shares their runs.
    pub(super) fn join_parts(parts: &[&Self]) -> Self {
        Self {
            inputs: parts.iter().rev().flat_map(|part| &part.inputs).cloned().collect(),
            is_base: parts.first().is_some_and(|part| part.is_base),
            hot_tags: parts.iter().rev().find_map(|part| part.hot_tags.clone()),
        }
    }

    /// Returns the size of the changes to the objects in `range` that are held in memory.
    pub(super) fn sum_collapsed_bytes(&self, range: &RangeInclusive<ObjectId>) -> u64 {
        let sizes = self.inputs.iter().map(|input| match input {
            Input::Paged(_) => 0,
            Input::Collapsed(run) => run.slice_objects(range).len() as u64,
        });
        sizes.sum()
    }

    /// Lists the first object and the size of each collapsed object, and of each page of the blocks
    /// that `is_read` accepts. A page has its stored size, or its estimated decoded size after
    /// `scale_decoded_size` if that is larger.
    pub(super) fn list_sizes(
        &self,
        is_read: impl Fn(&PageIndex) -> bool,
        scale_decoded_size: impl Fn(u64) -> u64,
    ) -> Vec<(ObjectId, usize)> {
        let mut sizes = Vec::new();
        for input in &self.inputs {
            match input {
                Input::Collapsed(run) => sizes.extend(run.list_sizes()),
                Input::Paged(blocks) => {
                    let indexes = blocks.iter().filter_map(|it| it.entry.pages.as_deref());
                    let pages =
                        indexes.filter(|it| is_read(it)).flat_map(PageIndex::list_size_estimates);
                    sizes.extend(pages.map(|(page, size)| {
                        (
                            page.first_object,
                            scale_decoded_size(size).max(page.length.into()) as usize,
                        )
                    }));
                }
            }
        }
        sizes
    }

    /// Returns cursors over the objects in `ranges`, newest first. They may yield other objects too.
    fn open_cursors(
        &self,
        ranges: &[RangeInclusive<ObjectId>],
        is_read: impl Fn(&PageIndex) -> bool,
    ) -> Vec<Cursor<'_>> {
        let mut cursors = Vec::new();
        for input in &self.inputs {
            let blocks = match input {
                Input::Paged(blocks) => blocks,
                Input::Collapsed(run) => {
                    cursors
                        .push(Cursor::from_slices(ranges.iter().map(|it| run.slice_objects(it))));
                    continue;
                }
            };
            let mut classes = [Cursor::default(), Cursor::default()];
            for block in blocks.iter() {
                let Some(index) = block.entry.pages.as_deref().filter(|it| is_read(it)) else {
                    continue;
                };
                let Some((first, last)) = index.pages.first().zip(index.pages.last()) else {
                    continue;
                };
                if !overlaps(ranges, first.first_object, last.last_object) {
                    continue;
                }
                for (page_index, page) in index.pages.iter().enumerate() {
                    if overlaps(ranges, page.first_object, page.last_object) {
                        classes[usize::from(index.is_cold)].push_page(block, page_index);
                    }
                }
            }
            cursors.extend(classes);
        }
        cursors
    }

    /// Calls `emit` for the final changes of the rows of the objects in the ascending `ranges` whose
    /// object and tag `is_selected` accepts, in ascending order. The blocks whose index `is_read`
    /// rejects must have no such row.
    pub(super) fn merge_rows(
        &self,
        ranges: &[RangeInclusive<ObjectId>],
        is_read: impl Fn(&PageIndex) -> bool,
        is_selected: impl Fn(ObjectId, u32) -> bool,
        mut emit: impl FnMut(&Change) -> Result<(), MergeError>,
    ) -> Result<(), MergeError> {
        let is_selected =
            |object, tag| is_selected(object, tag) && overlaps(ranges, object, object);
        let (mut cursors, mut heap) = (self.open_cursors(ranges, is_read), BinaryHeap::new());
        for (index, cursor) in cursors.iter_mut().enumerate() {
            heap.extend(cursor.advance(&is_selected)?.map(|row| Reverse((row, index))));
        }
        let (mut patches, mut patch_bytes, mut buffer) = (RowPatches::default(), vec![], vec![]);
        while let Some(&Reverse((row @ (object, key), _))) = heap.peek() {
            let invalid_patch = || MergeError::Invalid(ImageError::InvalidPatch { object, key });
            let mut is_final = false;
            patches.clear();
            patch_bytes.clear();
            while let Some(mut top) = heap.peek_mut().filter(|top| top.0.0 == row) {
                let cursor = &mut cursors[top.0.1];
                match (!is_final).then(|| cursor.get_change().operation) {
                    None => {}
                    Some(Operation::Patch { offset, bytes }) => {
                        let result = patches.add_older_patch(offset, bytes.0, &mut patch_bytes);
                        result.ok_or_else(invalid_patch)?;
                    }
                    Some(mut operation) => {
                        is_final = true;
                        if !patches.is_empty() {
                            let patched = patches.apply(operation, &patch_bytes, &mut buffer);
                            operation = patched.ok_or_else(invalid_patch)?;
                        }
                        if !(self.is_base && operation == Operation::Remove) {
                            emit(&Change { object, key, operation })?;
                        }
                    }
                }
                match cursor.advance(&is_selected)? {
                    Some(next_row) => top.0.0 = next_row,
                    None => drop(PeekMut::pop(top)),
                }
            }
            if !is_final && !patches.is_empty() {
                let mut result = if self.is_base { Err(invalid_patch()) } else { Ok(()) };
                patches.visit_patches(&patch_bytes, &mut buffer, |operation| {
                    if result.is_ok() {
                        result = emit(&Change { object, key, operation });
                    }
                });
                result?;
            }
        }
        Ok(())
    }
}

/// Merges the layers of a path into the paged layer `output`, and passes its blocks to `write`. That
/// layer gets `default_tags` if no input lists its hot tags.
pub(super) fn merge_layers(
    blocks: &[Arc<StoredBlock>],
    output: LayerId,
    default_tags: &HotTags,
    prefetch: &Prefetch,
    mut write: impl FnMut(Block) -> Result<(), WriteError>,
) -> Result<(), MergeError> {
    let tail = read_tail(blocks, prefetch)?;
    let inputs = MergeInputs::read(blocks, prefetch, |_, _| true)?;
    let hot_tags = inputs.hot_tags.as_ref().unwrap_or(default_tags);
    let mut writer = PagedWriter::new(output, hot_tags.clone());
    let push_change = |change: &Change| {
        writer.push_change(change).map_or(Ok(()), &mut write).map_err(MergeError::Write)
    };
    inputs.merge_rows(&[ALL_OBJECTS], |_| true, |_, _| true, push_change)?;
    let mut last_blocks = Vec::new();
    writer.finish_in_scope(tail.scope, &tail.fields, &mut last_blocks);
    last_blocks.into_iter().try_for_each(write).map_err(MergeError::Write)
}
