//! The index of a shard's position rows, and the log of changes from which mirrors are updated.
//!
//! Only committed writes reach it, those of loading and undo included, so it always equals the rows.

use worldcut_protocol::columns::Word;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::topology::Position;

use super::Object;
use super::grid::{Grid, Located};
use super::table::Objects;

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
    pub(super) grid: Grid,
    /// `None` while nothing reads the log.
    changes: Option<Vec<PositionChange>>,
    /// The row tags of the visible components.
    visible_tags: Vec<u32>,
}

impl Positions {
    pub(crate) fn get_count(&self) -> usize {
        self.grid.get_count()
    }

    pub(crate) fn list_positions(&self) -> impl Iterator<Item = (ObjectId, Position)> {
        self.grid.sample_positions(1)
    }

    /// Prefetches what [`Self::record_move`] touches for each of `objects`.
    #[inline]
    pub(crate) fn prefetch_moves<'a>(&self, objects: impl Iterator<Item = &'a Object> + Clone) {
        self.grid.prefetch_objects(objects);
    }

    /// Accounts for a write to the position, which was `before`, of the object at `slot`.
    #[inline]
    pub(super) fn record_move(&mut self, objects: &mut Objects, slot: usize, before: Word) {
        self.grid.update_object(objects, slot, before.to_position());
        let (id, object) = objects.get_entry_mut(slot);
        self.log_change(id, object, before.to_position(), false);
    }

    /// Accounts for a write to another row of `object`.
    #[inline]
    pub(super) fn record_row_write(&mut self, id: ObjectId, object: &mut Object, row_tag: u32) {
        if self.visible_tags.contains(&row_tag)
            && let Some(position) = object.get_position()
        {
            self.grid.record_edit(position);
            self.log_change(id, object, Some(position), true);
        }
    }

    pub(super) fn stop_logging(&mut self) {
        self.changes = None;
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

    #[inline]
    fn log_change(
        &mut self,
        id: ObjectId,
        object: &mut Object,
        before: Option<Position>,
        has_new_rows: bool,
    ) {
        let (Some(changes), after) = (&mut self.changes, object.get_position()) else { return };
        let is_open = |change: &&mut PositionChange| change.id == id && change.after.is_some();
        if let Some(change) = changes.get_mut(object.change_index as usize).filter(is_open) {
            change.after = after;
            change.has_new_rows |= has_new_rows;
            return;
        }
        object.change_index = changes.len() as u32;
        changes.push(PositionChange { id, before, after, has_new_rows });
        // Rounds may have stopped, so they cannot be what bounds the log.
        if changes.len() > 2 * self.grid.get_count() + SPARE_CHANGE_COUNT {
            self.changes = None;
        }
    }
}

impl Located for Object {
    #[inline]
    fn get_position(&self) -> Option<Position> {
        Object::get_position(self)
    }

    #[inline]
    fn get_index_in_bucket(&self) -> usize {
        self.index_in_bucket as usize
    }

    fn set_index_in_bucket(&mut self, index: usize) {
        self.index_in_bucket = index as u32;
    }
}
