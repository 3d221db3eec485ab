//! The part of loading a block that needs no table, and so can run for several blocks at once.

use std::collections::{BTreeSet, VecDeque};

use worldcut_protocol::archive::{Block, BlockError, Change, HotTags, Operation, TailPart};
use worldcut_protocol::columns::Column;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

use super::{RowImage, Value};

/// A verified block whose values are already in the allocations that the table will keep.
pub(crate) struct DecodedBlock {
    /// It is the first block of a base, which replaces all earlier rows.
    pub starts_base: bool,
    pub is_last: bool,
    /// The changes to cold rows were left out.
    pub is_hot_only: bool,
    /// The object and the row tag of each of those, unless the block is part of a base.
    pub dropped_changes: Vec<(ObjectId, u32)>,
    pub(super) changes: Vec<(ObjectId, RowKey, OwnedOperation)>,
    pub(super) tail: Option<TailPart>,
}

pub(super) enum OwnedOperation {
    /// Sets or removes the row.
    Write(Option<Value>),
    Patch {
        offset: usize,
        bytes: Value,
    },
}

impl DecodedBlock {
    /// Leaves out the messages of the block's tail unless `needs_tail`. Each layer's replace those of
    /// the one before, and can be megabytes.
    pub(crate) fn decode(block: &Block, needs_tail: bool) -> Result<Self, BlockError> {
        Self::decode_filtered(block, needs_tail, None, &BTreeSet::new())
    }

    /// Like [`Self::decode`]. With `hot_tags`, it keeps only the changes to hot rows and to
    /// `kept_objects`.
    pub(crate) fn decode_filtered(
        block: &Block,
        needs_tail: bool,
        hot_tags: Option<&HotTags>,
        kept_objects: &BTreeSet<ObjectId>,
    ) -> Result<Self, BlockError> {
        let contents = match needs_tail {
            true => block.open()?,
            false => block.open_without_messages()?,
        };
        let (mut changes, mut dropped_changes) = (Vec::new(), Vec::new());
        for change in contents.list_changes() {
            let Change { object, key, operation } = change?;
            if hot_tags.is_some_and(|hot_tags| !hot_tags.is_hot(object, key.tag))
                && !kept_objects.contains(&object)
            {
                if block.layer.from != 0 && dropped_changes.last() != Some(&(object, key.tag)) {
                    dropped_changes.push((object, key.tag));
                }
                continue;
            }
            let operation = match operation {
                Operation::Put(bytes) => OwnedOperation::Write(Some(bytes.0.into())),
                Operation::Remove => OwnedOperation::Write(None),
                Operation::Patch { offset, bytes } => {
                    OwnedOperation::Patch { offset, bytes: bytes.0.into() }
                }
            };
            changes.push((object, key, operation));
        }
        let starts_base = (block.layer.from, block.index) == (0, 0);
        let (is_last, is_hot_only) = (block.is_last, hot_tags.is_some());
        Ok(Self {
            starts_base,
            is_last,
            is_hot_only,
            dropped_changes,
            changes,
            tail: contents.tail,
        })
    }

    /// Lists the rows that the block sets whole.
    pub(crate) fn list_written_rows(&self) -> impl Iterator<Item = (ObjectId, RowKey, &[u8])> {
        self.changes.iter().filter_map(|(object, key, operation)| match operation {
            OwnedOperation::Write(Some(value)) => Some((*object, *key, &value[..])),
            _ => None,
        })
    }

    /// Lists the object of each change to a row that is not in a column.
    pub(crate) fn list_changed_objects(&self) -> impl Iterator<Item = ObjectId> {
        let changes = self.changes.iter().filter(|(_, key, _)| Column::from_key(*key).is_none());
        changes.map(|(object, ..)| *object)
    }
}

/// Consecutive blocks of a [`worldcut_protocol::archive::Selection::Rows`], so in ascending order of
/// object, and with each object's rows in one block.
#[derive(Default)]
pub(crate) struct ColdRows(VecDeque<VecDeque<(ObjectId, RowKey, OwnedOperation)>>);

impl ColdRows {
    pub(crate) fn from_blocks(blocks: Vec<DecodedBlock>) -> Self {
        let changes = blocks.into_iter().map(|block| VecDeque::from(block.changes));
        Self(changes.filter(|changes| !changes.is_empty()).collect())
    }

    pub(crate) fn get_last_object(&self) -> Option<ObjectId> {
        self.0.back()?.back().map(|(object, ..)| *object)
    }

    /// Returns the lowest object from `first` on that has a row.
    pub(crate) fn find_object(&self, first: ObjectId) -> Option<ObjectId> {
        let rows = self.0.iter().map(|it| it.get(it.partition_point(|(id, ..)| *id < first)));
        rows.flatten().next().map(|(object, ..)| *object)
    }

    /// Returns the rows of `objects`, which are in ascending order.
    pub(crate) fn into_images(mut self, objects: &[ObjectId]) -> Vec<RowImage> {
        let mut images = Vec::new();
        for &id in objects {
            images.extend(self.take_object(id).into_iter().map(|(key, row)| (id, key, row)));
        }
        images
    }

    /// Removes the rows of every object up to `object`, and returns those of `object`.
    pub(crate) fn take_object(&mut self, object: ObjectId) -> Vec<(RowKey, Value)> {
        while self.0.pop_front_if(|it| it.back().is_none_or(|(id, ..)| *id < object)).is_some() {}
        let Some(changes) = self.0.front_mut() else { return Vec::new() };
        changes.drain(..changes.partition_point(|(id, ..)| *id < object));
        let rows = changes.drain(..changes.partition_point(|(id, ..)| *id == object));
        Vec::from_iter(rows.map(|(_, key, operation)| match operation {
            OwnedOperation::Write(Some(value)) => (key, value),
            _ => {
                panic!("a store has answered a query for object {object} with a change to {key:?}")
            }
        }))
    }
}
