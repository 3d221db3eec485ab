//! The before- and after-image of each row that one epoch has changed in one shard.
//!
//! A cut hands the journal over whole, to be written as a delta and kept as the undo log.

use std::ops::Range;

use worldcut_protocol::columns::{Column, Columns, Word};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

use super::Value;
use super::object::{Row, get_row_bytes};
use super::transfers::TransferRecords;

/// What one epoch did to one row.
pub(crate) struct JournalEntry {
    pub object: ObjectId,
    pub key: RowKey,
    pub before: Option<Value>,
    pub after: Option<Value>,
}

/// The same for the row of a [`Column`].
#[derive(Clone, Copy)]
pub(crate) struct ColumnEntry {
    pub object: ObjectId,
    pub before: Word,
    pub after: Word,
}

/// A write to a range of a row. It precedes any [`JournalEntry`] that the row has in the same epoch.
pub(crate) struct PatchEntry {
    pub object: ObjectId,
    pub key: RowKey,
    pub offset: usize,
    /// The before-image and then the after-image, in [`Journal::patch_bytes`].
    images: Range<usize>,
}

/// Entries with running numbers, so that a cut does not have to reset the number in each row.
/// Numbers wrap and restart, so a row's number counts only if that entry names the row.
struct Log<T> {
    entries: Vec<T>,
    first_number: u32,
    /// The number of entries that [`Journal::take_new_keys`] has returned.
    taken_count: usize,
}

impl<T> Default for Log<T> {
    fn default() -> Self {
        Self { entries: Vec::new(), first_number: 0, taken_count: 0 }
    }
}

impl<T> Log<T> {
    fn take_new_entries(&mut self) -> &[T] {
        &self.entries[std::mem::replace(&mut self.taken_count, self.entries.len())..]
    }

    fn clear(&mut self) {
        self.entries.clear();
        self.taken_count = 0;
    }

    #[inline]
    fn get_entry_mut(&mut self, number: u32) -> Option<&mut T> {
        self.entries.get_mut(number.wrapping_sub(self.first_number) as usize)
    }

    #[inline]
    fn get_next_number(&self) -> u32 {
        self.first_number.wrapping_add(self.entries.len() as u32)
    }
}

/// The changes of one epoch. A row that is removed and added again may have two entries.
#[derive(Default)]
pub(crate) struct Journal {
    rows: Log<JournalEntry>,
    columns: Columns<Log<ColumnEntry>>,
    patches: Log<PatchEntry>,
    patch_bytes: Vec<u8>,
    pub transfers: TransferRecords,
    /// An estimate of the memory that the entries keep alive.
    pub byte_count: usize,
}

impl Journal {
    /// Returns the entries of the rows that are in no column.
    pub(crate) fn get_row_entries(&self) -> &[JournalEntry] {
        &self.rows.entries
    }

    pub(crate) fn get_column_entries(&self, column: Column) -> &[ColumnEntry] {
        &self.columns[column as usize].entries
    }

    /// Lists the patches, each with its before- and after-image.
    pub(crate) fn list_patches(
        &self,
    ) -> impl DoubleEndedIterator<Item = (&PatchEntry, [&[u8]; 2])> + ExactSizeIterator {
        self.patches.entries.iter().map(|entry| {
            let images = &self.patch_bytes[entry.images.clone()];
            (entry, images.split_at(images.len() / 2).into())
        })
    }

    /// Lists the rows outside the columns that have got an entry since the last call.
    pub(super) fn take_new_keys(&mut self) -> impl Iterator<Item = (ObjectId, RowKey)> {
        let rows = self.rows.take_new_entries().iter().map(|entry| (entry.object, entry.key));
        rows.chain(self.patches.take_new_entries().iter().map(|entry| (entry.object, entry.key)))
    }

    /// Removes every entry, and keeps the allocations.
    pub(crate) fn clear(&mut self) {
        self.rows.clear();
        self.columns.iter_mut().for_each(Log::clear);
        self.patches.clear();
        self.patch_bytes.clear();
        self.transfers.clear();
        self.byte_count = 0;
    }

    /// Makes the numbers of this empty journal follow those of `previous`.
    pub(super) fn continue_numbers(&mut self, previous: &Self) {
        self.rows.first_number = previous.rows.get_next_number();
        self.patches.first_number = previous.patches.get_next_number();
        for (log, previous) in self.columns.iter_mut().zip(&previous.columns) {
            log.first_number = previous.get_next_number();
        }
    }

    /// Records a write, and returns the number of the row's entry.
    pub(super) fn record_row(
        &mut self,
        object: ObjectId,
        key: RowKey,
        old_row: Option<&Row>,
        after: Option<&Value>,
    ) -> u32 {
        if let Some(row) = old_row
            && let Some(entry) = self.rows.get_entry_mut(row.entry_number)
            && (entry.object, entry.key) == (object, key)
        {
            let [old_bytes, new_bytes] = [entry.after.as_ref(), after].map(get_image_bytes);
            if old_bytes != new_bytes {
                let before_bytes = get_image_bytes(entry.before.as_ref());
                self.byte_count += before_bytes.max(new_bytes);
                self.byte_count -= before_bytes.max(old_bytes);
            }
            copy_image(&mut entry.after, after);
            return row.entry_number;
        }
        let (before, number) = (old_row.map(|row| &row.value), self.rows.get_next_number());
        let [before_bytes, after_bytes] = [before, after].map(get_image_bytes);
        self.byte_count += size_of::<JournalEntry>() + before_bytes.max(after_bytes);
        let blank =
            JournalEntry { object, key, before: Some(Value::EMPTY), after: Some(Value::EMPTY) };
        let entry = self.rows.entries.push_mut(blank);
        copy_image(&mut entry.before, before);
        copy_image(&mut entry.after, after);
        number
    }

    /// Returns whether this epoch has written `row`, which has `key` in `object`.
    pub(super) fn has_entry(&mut self, object: ObjectId, key: RowKey, row: &Row) -> bool {
        let whole = self.rows.get_entry_mut(row.entry_number).map(|it| (it.object, it.key));
        let patch = self.patches.get_entry_mut(row.entry_number).map(|it| (it.object, it.key));
        [whole, patch].contains(&Some((object, key)))
    }

    /// Records the first write to a row in this epoch, and returns the number of its entry.
    pub(super) fn record_patch(
        &mut self,
        object: ObjectId,
        key: RowKey,
        offset: usize,
        images: [&[u8]; 2],
    ) -> u32 {
        let (start, number) = (self.patch_bytes.len(), self.patches.get_next_number());
        images.into_iter().for_each(|image| self.patch_bytes.extend_from_slice(image));
        let images = start..self.patch_bytes.len();
        self.byte_count += size_of::<PatchEntry>() + images.len();
        self.patches.entries.push(PatchEntry { object, key, offset, images });
        number
    }

    /// Records a write to `column`, and updates the row's `entry_number`.
    #[inline(always)]
    pub(super) fn record_word(
        &mut self,
        column: Column,
        write: ColumnEntry,
        entry_number: &mut u32,
    ) {
        let log = &mut self.columns[column as usize];
        match log.get_entry_mut(*entry_number).filter(|entry| entry.object == write.object) {
            Some(entry) => entry.after = write.after,
            None => {
                *entry_number = log.get_next_number();
                log.entries.push(write);
                self.byte_count += size_of::<ColumnEntry>();
            }
        }
    }
}

#[inline(always)]
fn get_image_bytes(image: Option<&Value>) -> usize {
    get_row_bytes(image.map(|value| &**value))
}

#[inline(always)]
fn copy_image(image: &mut Option<Value>, source: Option<&Value>) {
    match (image, source) {
        (Some(image), Some(source)) => image.copy_from(source),
        (image, _) => *image = source.cloned(),
    }
}
