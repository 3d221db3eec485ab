//! Yields every row of a table as of one cut, a few at a time, while the table changes.
//!
//! What is about to change is yielded first: a small object whole, and a large one row by row.

use std::collections::{BTreeMap, BTreeSet};

use super::table::Objects;
use super::{Object, Value};
use crate::ids::ObjectId;
use crate::rows::RowKey;

/// A row as of the cut at which a scan started.
pub(crate) type RowImage = (ObjectId, RowKey, Value);

pub(super) struct Scan {
    id: u32,
    /// Every slot from here on has been reached. It counts down, because removing an object moves
    /// the last one into its slot.
    end_slot: usize,
    /// Rows that are captured and not yet returned.
    images: Vec<RowImage>,
    /// The large objects that have been reached, and have rows left to capture.
    cursors: BTreeMap<ObjectId, RowCursor>,
}

struct RowCursor {
    next_key: RowKey,
    /// The keys from `next_key` on that were written after the cut, and so are already captured.
    written_keys: BTreeSet<RowKey>,
}

impl Scan {
    pub fn new(id: u32, slot_count: usize) -> Self {
        Self { id, end_slot: slot_count, images: Vec::new(), cursors: BTreeMap::new() }
    }

    /// Must precede any change to `object` or to its slot.
    pub fn capture_object(&mut self, id: ObjectId, object: &mut Object) {
        if std::mem::replace(&mut object.scan_id, self.id) == self.id {
            return;
        }
        if object.is_large() {
            let cursor = RowCursor { next_key: RowKey::META, written_keys: BTreeSet::new() };
            self.cursors.insert(id, cursor);
        } else {
            let rows = object.list_rows(RowKey::META);
            self.images.extend(rows.map(|(key, value)| (id, key, value.clone())));
        }
    }

    /// Must precede any change to a row, whose value is still `before`.
    pub fn capture_row(&mut self, id: ObjectId, key: RowKey, before: Option<&Value>) {
        if let Some(cursor) = self.cursors.get_mut(&id)
            && key >= cursor.next_key
            && cursor.written_keys.insert(key)
        {
            self.images.extend(before.map(|value| (id, key, value.clone())));
        }
    }

    /// Returns up to about `row_limit` more rows, and none only when the scan has ended.
    pub fn take_images(&mut self, objects: &mut Objects, row_limit: usize) -> Vec<RowImage> {
        if self.images.len() > row_limit {
            return self.images.split_off(self.images.len() - row_limit);
        }
        self.end_slot = self.end_slot.min(objects.len());
        while self.images.len() < row_limit {
            if let Some((id, cursor)) = self.cursors.pop_first() {
                self.advance_cursor(id, objects.get(id), cursor, row_limit);
            } else if let Some(slot) = self.end_slot.checked_sub(1) {
                let id = objects.get_id(slot).expect("the slot is in use");
                self.capture_object(id, &mut objects[slot]);
                self.end_slot = slot;
            } else {
                break;
            }
        }
        std::mem::take(&mut self.images)
    }

    fn advance_cursor(
        &mut self,
        id: ObjectId,
        object: Option<&Object>,
        mut cursor: RowCursor,
        row_limit: usize,
    ) {
        // The rows of an object that is gone were captured as they were removed.
        let Some(object) = object else { return };
        let mut rows = object.list_rows(cursor.next_key);
        for (key, value) in rows.by_ref().take(row_limit) {
            if !cursor.written_keys.remove(&key) {
                self.images.push((id, key, value.clone()));
            }
        }
        if let Some((next_key, _)) = rows.next() {
            self.cursors.insert(id, RowCursor { next_key, ..cursor });
        }
    }
}
