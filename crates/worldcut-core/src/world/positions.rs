//! The index of a shard's position rows, and the log of changes from which mirrors are updated.
//!
//! Only committed writes reach it, those of loading and undo included, so it always equals the rows.

use super::grid::{BucketSet, Circle, Grid};
use super::prefetch::Depth;
use crate::ids::ObjectId;
use crate::topology::Position;

/// A log with this many entries beyond twice the number of objects is dropped.
const SPARE_CHANGE_COUNT: usize = 1024;

/// What has happened to an object since the log started. One that leaves and returns has two.
#[derive(Clone, Copy)]
pub(super) struct PositionChange {
    pub id: ObjectId,
    pub before: Option<Position>,
    pub after: Option<Position>,
    /// A row of a visible component has changed.
    pub has_new_rows: bool,
}

#[derive(Default)]
pub(crate) struct Positions {
    /// Each value is an index in `changes`, which counts only if that entry is the object's.
    grid: Grid<u32>,
    /// `None` while nothing reads the log.
    changes: Option<Vec<PositionChange>>,
    /// The row tags of the visible components.
    visible_tags: Vec<u32>,
}

impl Positions {
    #[cfg(test)]
    pub fn get_count(&self) -> usize {
        self.grid.get_count()
    }

    pub fn get_position(&self, id: ObjectId) -> Option<Position> {
        Some(self.grid.get_entry(id)?.0)
    }

    pub fn list_positions(&self) -> impl Iterator<Item = (ObjectId, Position)> {
        self.grid.list_entries().map(|(id, position, _)| (id, position))
    }

    #[inline]
    pub fn find_nearby(&self, circle: Circle) -> impl Iterator<Item = (ObjectId, Position)> {
        self.grid.find_nearby(circle)
    }

    #[inline(always)]
    pub(super) fn prefetch_position(&self, id: ObjectId, depth: Depth) {
        self.grid.prefetch_entry(id, depth);
    }

    /// Accounts for a write to the position row of `id`.
    pub(super) fn set_position(&mut self, id: ObjectId, position: Option<Position>) {
        self.apply_change(id, position, false);
    }

    /// Accounts for a write to a component's row.
    #[inline]
    pub(super) fn record_component_write(&mut self, id: ObjectId, row_tag: u32) {
        if self.visible_tags.contains(&row_tag)
            && let Some(position) = self.get_position(id)
        {
            self.apply_change(id, Some(position), true);
        }
    }

    pub(super) fn take_changed_buckets(&mut self) -> BucketSet {
        self.grid.take_changed_buckets()
    }

    /// Starts a new log. Returns the changes since the previous call, unless they were dropped.
    pub(super) fn take_changes(
        &mut self,
        visible_tags: impl Iterator<Item = u32>,
    ) -> Option<Vec<PositionChange>> {
        self.visible_tags.clear();
        self.visible_tags.extend(visible_tags);
        let capacity = self.changes.as_ref().map_or(0, Vec::len);
        self.changes.replace(Vec::with_capacity(capacity + capacity / 8))
    }

    fn apply_change(&mut self, id: ObjectId, after: Option<Position>, has_new_rows: bool) {
        let changes = &mut self.changes;
        let mut log_change = |before: Option<Position>, index: u32| {
            let Some(changes) = changes.as_mut() else { return u32::MAX };
            let is_open = |change: &&mut PositionChange| change.id == id && change.after.is_some();
            if let Some(change) = changes.get_mut(index as usize).filter(is_open) {
                change.after = after;
                change.has_new_rows |= has_new_rows;
                return index;
            }
            changes.push(PositionChange { id, before, after, has_new_rows });
            changes.len() as u32 - 1
        };
        if let Some(position) = after {
            if let Some((before, index)) = self.grid.move_entry(id, position) {
                return *index = log_change(Some(before), *index);
            }
            self.grid.insert_entry(id, position, log_change(None, u32::MAX));
        } else if let Some((before, index)) = self.grid.remove_entry(id) {
            log_change(Some(before), index);
        }
        // Rounds may have stopped, so they cannot be what bounds the log.
        let max_count = 2 * self.grid.get_count() + SPARE_CHANGE_COUNT;
        self.changes.take_if(|changes| changes.len() > max_count);
    }
}
