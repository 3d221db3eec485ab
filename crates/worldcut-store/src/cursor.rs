//! Iterates over one sorted sequence of changes: a class of a paged layer, or a collapsed run.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use worldcut_protocol::archive::{Change, Operation, Page};
use worldcut_protocol::codec::DecodeError;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

use super::file::StoredBlock;
use super::merge::MergeError;

pub(super) type Row = (ObjectId, RowKey);

#[derive(Default)]
pub(super) struct Cursor<'a> {
    /// Blocks, each with the indices of adjacent pages that have yet to be read.
    extents: VecDeque<(&'a Arc<StoredBlock>, Range<usize>)>,
    /// Pages that have been read, and are not decompressed yet.
    stored_pages: VecDeque<(Page, Bytes)>,
    /// Encoded changes that follow `changes`.
    slices: VecDeque<Bytes>,
    changes: Bytes,
    /// The range of the current change in `changes`.
    position: Range<usize>,
    /// The row of the last decoded change, and whether that is a patch.
    last_change: Option<(Row, bool)>,
}

impl<'a> Cursor<'a> {
    pub(super) fn from_slices(slices: impl Iterator<Item = Bytes>) -> Self {
        Self { slices: slices.collect(), ..Self::default() }
    }

    /// Appends the page at `page_index` of `block`.
    pub(super) fn push_page(&mut self, block: &'a Arc<StoredBlock>, page_index: usize) {
        match self.extents.back_mut() {
            Some((last, pages)) if Arc::ptr_eq(last, block) && pages.end == page_index => {
                pages.end += 1;
            }
            _ => self.extents.push_back((block, page_index..page_index + 1)),
        }
    }

    /// Returns the change at which the last [`Self::advance`] has stopped.
    #[inline]
    pub(super) fn get_change(&self) -> Change<'_> {
        Change::decode_next(&mut &self.changes[self.position.start..])
            .expect("`advance` has decoded the change")
    }

    /// Moves to the next change whose object and tag `is_selected` accepts, and returns its row.
    #[inline]
    pub(super) fn advance(
        &mut self,
        is_selected: &impl Fn(ObjectId, u32) -> bool,
    ) -> Result<Option<Row>, MergeError> {
        loop {
            while self.position.end == self.changes.len() {
                let Some(changes) = self.load_changes()? else { return Ok(None) };
                (self.changes, self.position) = (changes, 0..0);
            }
            let mut rest = &self.changes[self.position.end..];
            let Change { object, key, operation } = Change::decode_next(&mut rest)?;
            self.position = self.position.end..self.changes.len() - rest.len();
            let (row, is_patch) = ((object, key), matches!(operation, Operation::Patch { .. }));
            if let Some((last_row, was_patch)) = self.last_change.replace((row, is_patch))
                && !(last_row < row || last_row == row && was_patch && is_patch)
            {
                let cause = format!("row {key:?} of object {object} is out of order");
                return Err(DecodeError::new::<Page>(cause).into());
            }
            if is_selected(object, key.tag) {
                return Ok(Some(row));
            }
        }
    }

    fn load_changes(&mut self) -> Result<Option<Bytes>, MergeError> {
        if self.stored_pages.is_empty()
            && let Some((block, pages)) = self.extents.pop_front()
        {
            self.stored_pages = block.read_pages(pages)?.into();
        }
        match self.stored_pages.pop_front() {
            Some((page, bytes)) => Ok(Some(page.decompress(bytes)?)),
            None => Ok(self.slices.pop_front()),
        }
    }
}
