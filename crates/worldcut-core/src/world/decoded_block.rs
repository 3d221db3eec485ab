//! The part of loading a block that needs no table, and so can run for several blocks at once.

use worldcut_protocol::archive::{Block, BlockError, Change, Operation, Tail};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

use super::Value;

/// A verified block whose values are already in the allocations that the table will keep.
pub(crate) struct DecodedBlock {
    /// It is the first block of a base, which replaces all earlier rows.
    pub starts_base: bool,
    pub is_last: bool,
    pub(super) changes: Vec<(ObjectId, RowKey, OwnedOperation)>,
    pub(super) tail: Option<Tail>,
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
    /// Leaves out the block's tail unless `needs_tail`. Each layer's tail replaces the one before, and
    /// can have megabytes of messages.
    pub(crate) fn decode(block: &Block, needs_tail: bool) -> Result<Self, BlockError> {
        let contents = match needs_tail {
            true => block.open()?,
            false => block.verify().and_then(|()| block.open_changes())?,
        };
        let mut changes = Vec::new();
        for change in contents.list_changes() {
            let Change { object, key, operation } = change?;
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
        Ok(Self { starts_base, is_last: block.is_last, changes, tail: contents.tail })
    }
}
