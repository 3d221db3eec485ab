//! Collapses consecutive unpaged layers, whose changes are in no order, into one sorted run.
//!
//! The inputs are read newest first, so the first `Put` or `Remove` of a row is final. Memory holds
//! one block, and the final change of each row.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use foldhash::fast::FixedState;
use worldcut_protocol::archive::{Block, BlockError, Change, ImageError, Operation};
use worldcut_protocol::columns::{Column, Columns};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

use super::patches::RowPatches;

/// Encoded changes in ascending order of object and key. Only disjoint patches share a row.
pub(super) struct SortedRun {
    changes: Bytes,
    /// Each object, with the end of its changes.
    objects: Vec<(ObjectId, usize)>,
}

impl SortedRun {
    /// Returns the encoded changes of the objects in `range`.
    pub(super) fn slice_objects(&self, range: &RangeInclusive<ObjectId>) -> Bytes {
        let start = self.objects.partition_point(|(object, _)| object < range.start());
        let end = self.objects.partition_point(|(object, _)| object <= range.end());
        let get_offset = |index: usize| index.checked_sub(1).map_or(0, |it| self.objects[it].1);
        self.changes.slice(get_offset(start)..get_offset(end.max(start)))
    }

    /// Lists each object with the size of its changes.
    pub(super) fn list_sizes(&self) -> impl Iterator<Item = (ObjectId, usize)> {
        let objects = self.objects.iter();
        objects
            .scan(0, |start, (object, end)| Some((*object, end - std::mem::replace(start, *end))))
    }
}

#[derive(Clone, Copy)]
enum RowState {
    Written,
    /// An index into [`Collapser::patched_rows`].
    Patched(u32),
}

/// The final changes, in the order in which they were found.
#[derive(Default)]
struct UnsortedRun {
    changes: Vec<u8>,
    /// The row of each change, and its start and end in `changes`.
    rows: Vec<(ObjectId, RowKey, usize, usize)>,
}

impl UnsortedRun {
    fn push_change(&mut self, change: &Change) {
        let start = self.changes.len();
        change.encode_into(&mut self.changes);
        self.rows.push((change.object, change.key, start, self.changes.len()));
    }
}

#[derive(Default)]
pub(super) struct Collapser {
    output: UnsortedRun,
    rows: HashMap<(ObjectId, RowKey), RowState, FixedState>,
    /// A cache of `rows` with a quarter of its size: the objects whose row in each column has been
    /// written. Most changes are to those.
    written_objects: Columns<HashSet<ObjectId, FixedState>>,
    patched_rows: Vec<(ObjectId, RowKey, RowPatches)>,
    patch_bytes: Vec<u8>,
    row_buffer: Vec<u8>,
    /// Room for the changes of the next block, if it resembles the last.
    change_capacity: usize,
}

impl Collapser {
    /// Adds the verified block that precedes those added so far. It skips the rows whose object and
    /// tag `is_selected` rejects.
    pub(super) fn add_older_block(
        &mut self,
        block: &Block,
        is_selected: &impl Fn(ObjectId, u32) -> bool,
    ) -> Result<(), ImageError> {
        let contents = block.open_changes()?;
        let mut changes = Vec::with_capacity(self.change_capacity);
        let is_needed = |column: Column, object| {
            is_selected(object, column.get_key().tag)
                && !self.written_objects[column as usize].contains(&object)
        };
        contents.collect_changes(is_needed, &mut changes).map_err(BlockError::from)?;
        self.change_capacity = changes.len() * 2;
        let mut changes = changes.iter().rev().filter(|it| is_selected(it.object, it.key.tag));
        changes.try_for_each(|change| self.add_older_change(change))
    }

    fn add_older_change(&mut self, change: &Change) -> Result<(), ImageError> {
        let Change { object, key, operation } = *change;
        let invalid_patch = ImageError::InvalidPatch { object, key };
        // Most changes are to a row that has been written, and a lookup is cheaper than `entry`.
        if let Some(RowState::Written) = self.rows.get(&(object, key)) {
            return Ok(());
        }
        let entry = self.rows.entry((object, key));
        if let Operation::Patch { offset, bytes } = operation {
            let state = entry.or_insert_with(|| {
                self.patched_rows.push((object, key, RowPatches::default()));
                RowState::Patched(self.patched_rows.len() as u32 - 1)
            });
            let RowState::Patched(index) = *state else { return Ok(()) };
            let (.., patches) = &mut self.patched_rows[index as usize];
            let result = patches.add_older_patch(offset, bytes.0, &mut self.patch_bytes);
            return result.ok_or(invalid_patch);
        }
        match entry {
            Entry::Occupied(mut entry) => {
                let RowState::Patched(index) = entry.insert(RowState::Written) else {
                    return Ok(());
                };
                let patches = std::mem::take(&mut self.patched_rows[index as usize].2);
                let operation = patches.apply(operation, &self.patch_bytes, &mut self.row_buffer);
                let operation = operation.ok_or(invalid_patch)?;
                self.output.push_change(&Change { object, key, operation });
            }
            Entry::Vacant(entry) => {
                entry.insert(RowState::Written);
                if let Some(column) = Column::from_key(key) {
                    self.written_objects[column as usize].insert(object);
                }
                self.output.push_change(change);
            }
        }
        Ok(())
    }

    pub(super) fn finish(mut self) -> SortedRun {
        drop(self.rows);
        for (object, key, patches) in self.patched_rows {
            patches.visit_patches(&self.patch_bytes, &mut self.row_buffer, |operation| {
                self.output.push_change(&Change { object, key, operation });
            });
        }
        let UnsortedRun { changes: unsorted, mut rows } = self.output;
        rows.sort_unstable();
        let (mut changes, mut objects) = (Vec::with_capacity(unsorted.len()), Vec::new());
        for rows in rows.chunk_by(|left, right| left.0 == right.0) {
            rows.iter().for_each(|(.., start, end)| changes.extend(&unsorted[*start..*end]));
            objects.push((rows[0].0, changes.len()));
        }
        SortedRun { changes: changes.into(), objects }
    }
}
