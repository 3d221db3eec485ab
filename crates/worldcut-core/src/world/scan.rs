//! Yields every row of a table as of one cut, a few at a time, while the table changes.
//!
//! What is about to change is yielded first: a small object whole, and a large one row by row.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

use super::table::Objects;
use super::{Object, Value};

/// A row as of the cut at which a scan started.
pub(crate) type RowImage = (ObjectId, RowKey, Value);

/// The most rows in one allocation. A single vector would copy megabytes on the tick thread at each
/// doubling, and on all servers at the same moment (`journal/decisions/full-snapshots.md`).
const CHUNK_ROW_COUNT: usize = 256;

pub(super) struct Scan {
    id: u32,
    /// Every slot from here on has been reached. It counts down, because removing an object moves
    /// the last one into its slot.
    end_slot: usize,
    /// Rows that are captured and not yet returned.
    images: ImageStack,
    /// The large objects that have been reached, and have rows left to capture.
    cursors: BTreeMap<ObjectId, RowCursor>,
}

#[derive(Default)]
struct ImageStack {
    /// All but the last are full, and none is empty.
    chunks: Vec<Vec<RowImage>>,
    row_count: usize,
}

impl ImageStack {
    fn push_images(&mut self, images: impl IntoIterator<Item = RowImage>) {
        for image in images {
            if self.row_count.is_multiple_of(CHUNK_ROW_COUNT) {
                self.chunks.push(Vec::with_capacity(CHUNK_ROW_COUNT));
            }
            self.chunks[self.row_count / CHUNK_ROW_COUNT].push(image);
            self.row_count += 1;
        }
    }

    /// Returns at most `row_limit` of the newest images, and none only if there are none.
    fn pop_images(&mut self, row_limit: usize) -> Vec<RowImage> {
        let images = match self.chunks.last_mut() {
            Some(chunk) if chunk.len() > row_limit => chunk.split_off(chunk.len() - row_limit),
            _ => self.chunks.pop().unwrap_or_default(),
        };
        self.row_count -= images.len();
        images
    }
}

struct RowCursor {
    next_key: RowKey,
    /// The keys from `next_key` on that were written after the cut, and so are already captured.
    written_keys: BTreeSet<RowKey>,
}

impl Scan {
    pub(super) fn new(id: u32, slot_count: usize) -> Self {
        Self { id, end_slot: slot_count, images: ImageStack::default(), cursors: BTreeMap::new() }
    }

    /// Must precede any change to `object` or to its slot.
    pub(super) fn capture_object(&mut self, id: ObjectId, object: &mut Object) {
        if std::mem::replace(&mut object.scan_id, self.id) == self.id {
            return;
        }
        self.images.push_images(object.encode_words().map(|(key, value)| (id, key, value)));
        if object.is_large() {
            let cursor = RowCursor { next_key: RowKey::META, written_keys: BTreeSet::new() };
            self.cursors.insert(id, cursor);
        } else {
            let rows = object.list_rows(RowKey::META);
            self.images.push_images(rows.map(|(key, value)| (id, key, value.clone())));
        }
    }

    /// Must precede any change to a row, whose value is still `before`.
    pub(super) fn capture_row(&mut self, id: ObjectId, key: RowKey, before: Option<&Value>) {
        if let Some(cursor) = self.cursors.get_mut(&id)
            && key >= cursor.next_key
            && cursor.written_keys.insert(key)
        {
            self.images.push_images(before.map(|value| (id, key, value.clone())));
        }
    }

    /// Returns up to about `row_limit` more rows, and none only when the scan has ended.
    pub(super) fn take_images(&mut self, objects: &mut Objects, row_limit: usize) -> Vec<RowImage> {
        if self.images.row_count > row_limit {
            return self.images.pop_images(row_limit);
        }
        self.end_slot = self.end_slot.min(objects.len());
        while self.images.row_count < row_limit {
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
        self.images.pop_images(CHUNK_ROW_COUNT)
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
                self.images.push_images([(id, key, value.clone())]);
            }
        }
        if let Some((next_key, _)) = rows.next() {
            self.cursors.insert(id, RowCursor { next_key, ..cursor });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_of_images_has_no_large_allocation_and_returns_each_row_once() {
        let mut stack = ImageStack::default();
        let build_image = |key| (ObjectId(1), RowKey::new(1, key), Value::from(&[][..]));
        let mut keys = Vec::new();
        for first_key in (0..10_000).step_by(500) {
            stack.push_images((first_key..first_key + 500).map(build_image));
            keys.extend(stack.pop_images(100).iter().map(|(_, key, _)| key.key));
        }
        assert!(stack.chunks.iter().all(|chunk| chunk.capacity() == CHUNK_ROW_COUNT));
        while let images @ [_, ..] = &stack.pop_images(100)[..] {
            keys.extend(images.iter().map(|(_, key, _)| key.key));
        }
        keys.sort_unstable();
        assert!(keys.into_iter().eq(0..10_000));
    }
}
