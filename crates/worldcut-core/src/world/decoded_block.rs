//! The part of loading a block that needs no table, and so can run for several blocks at once.

use std::collections::{BTreeSet, VecDeque};

use worldcut_protocol::archive::{
    Block, BlockError, Change, ColdSize, HotTags, LayerId, Operation, TailPart,
};
use worldcut_protocol::codec::DecodeError;
use worldcut_protocol::columns::Column;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

use super::{RowImage, Value};

/// A verified block whose values are already in the allocations that the table will keep.
pub(crate) struct DecodedBlock {
    pub layer: LayerId,
    /// A store may have omitted the cold blocks of such a layer.
    pub ends_paged_layer: bool,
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
            layer: block.layer,
            ends_paged_layer: is_last && block.read_page_index()?.is_some(),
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

fn build_error(cause: String) -> BlockError {
    DecodeError::new::<ColdRows>(cause).into()
}

/// Consecutive blocks of a [`worldcut_protocol::archive::Selection::Rows`], so in ascending order of
/// object, and with each object's rows in one block.
///
/// It *covers* the objects after `passed_object`, up to `last_object`. Only for those does the absence
/// of a row mean that the object has none.
#[derive(Default)]
pub(crate) struct ColdRows {
    blocks: VecDeque<VecDeque<(ObjectId, RowKey, OwnedOperation)>>,
    /// The rows of the objects up to this one have been taken or discarded.
    passed_object: Option<ObjectId>,
    last_object: Option<ObjectId>,
}

impl ColdRows {
    pub(crate) fn from_blocks(blocks: Vec<DecodedBlock>) -> Self {
        let mut rows = Self::default();
        rows.replace_blocks(blocks);
        rows
    }

    /// Discards the remaining rows for the answer's next `blocks`. After a restart those repeat earlier ones.
    pub(crate) fn replace_blocks(&mut self, blocks: Vec<DecodedBlock>) {
        let changes = blocks.into_iter().map(|block| VecDeque::from(block.changes));
        self.blocks = changes.filter(|changes| !changes.is_empty()).collect();
        self.passed_object = self.passed_object.max(self.last_object);
        self.last_object = self.blocks.back().and_then(VecDeque::back).map(|(object, ..)| *object);
    }

    /// Records that the answer has no further block.
    pub(crate) fn cover_remaining_objects(&mut self) {
        self.last_object = Some(ObjectId(u64::MAX));
    }

    pub(crate) fn covers_object(&self, object: ObjectId) -> bool {
        self.passed_object < Some(object) && Some(object) <= self.last_object
    }

    /// Returns the lowest object that these blocks or later ones can cover.
    pub(crate) fn get_next_object(&self) -> Option<ObjectId> {
        self.passed_object.map_or(Some(0), |it| it.0.checked_add(1)).map(ObjectId)
    }

    /// Returns the lowest object from `first` on that has a row.
    pub(crate) fn find_object(&self, first: ObjectId) -> Option<ObjectId> {
        let rows = self.blocks.iter().map(|it| it.get(it.partition_point(|(id, ..)| *id < first)));
        rows.flatten().next().map(|(object, ..)| *object)
    }

    /// Returns the rows of `objects`, which are in ascending order. Fails if one's have another size.
    pub(crate) fn into_images(
        mut self,
        objects: &[(ObjectId, Option<ColdSize>)],
    ) -> Result<Vec<RowImage>, BlockError> {
        let mut images = Vec::new();
        for &(id, size) in objects {
            let rows = self.take_object(id)?;
            ColdSize::check_rows(size, id, rows.iter().map(|(key, row)| (*key, &row[..])))?;
            images.extend(rows.into_iter().map(|(key, row)| (id, key, row)));
        }
        Ok(images)
    }

    /// Removes the rows of every object up to `object`, and returns those of `object`. Fails unless it is covered.
    pub(crate) fn take_object(
        &mut self,
        object: ObjectId,
    ) -> Result<Vec<(RowKey, Value)>, BlockError> {
        if !self.covers_object(object) {
            return Err(build_error(format!("the current blocks do not cover object {object}")));
        }
        self.passed_object = Some(object);
        let blocks = &mut self.blocks;
        while blocks.pop_front_if(|it| it.back().is_none_or(|(id, ..)| *id < object)).is_some() {}
        let Some(changes) = blocks.front_mut() else { return Ok(Vec::new()) };
        changes.drain(..changes.partition_point(|(id, ..)| *id < object));
        let changes = changes.drain(..changes.partition_point(|(id, ..)| *id == object));
        let mut rows = Vec::with_capacity(changes.len());
        for (_, key, operation) in changes {
            let OwnedOperation::Write(Some(value)) = operation else {
                return Err(build_error(format!("row {key:?} of object {object} has no value")));
            };
            rows.push((key, value));
        }
        Ok(rows)
    }
}
