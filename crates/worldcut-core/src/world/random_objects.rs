//! Draws random objects of a zone in constant time, however many members of spaces its shard has.

use rand::RngExt;

use super::Dispatcher;

/// A shard lists its objects outside spaces once it has this many members for each of them, and drops
/// that list at half of it. Below that, a draw among all objects seldom needs to be repeated.
const MIN_MEMBER_RATIO: usize = 4;

impl Dispatcher<'_> {
    /// Returns the slot of a random object. Those outside spaces are equally likely, and at least a
    /// fifth of the draws are among them.
    #[inline]
    pub(crate) fn draw_zone_slot(&mut self) -> usize {
        let (table, process) = (&self.shard.table, &mut self.executor.process);
        match table.indexes.spaces.get_member_count() > 0
            || table.indexes.spaces.zone_objects.is_some()
        {
            false => process.random_slots.take_slot(self.shard.id, table, &mut process.random),
            true => self.draw_slot_beside_members(),
        }
    }

    fn draw_slot_beside_members(&mut self) -> usize {
        let (table, process) = (&mut self.shard.table, &mut self.executor.process);
        let (object_count, spaces) = (table.indexes.object_count, &table.indexes.spaces);
        let ratio = spaces.get_member_count() / (object_count - spaces.get_member_count());
        if ratio < MIN_MEMBER_RATIO / 2 {
            table.indexes.spaces.zone_objects = None;
        } else if ratio >= MIN_MEMBER_RATIO && spaces.zone_objects.is_none() {
            let ids = (0..object_count).map(|slot| table.get_slot(slot).0);
            let objects = ids.filter(|id| spaces.get_space(*id).is_none()).collect();
            table.indexes.spaces.zone_objects = Some(objects);
        }
        while let Some(objects) = &table.indexes.spaces.zone_objects {
            let id = objects[process.random.random_range(0..objects.len())];
            match table.find_object(id) {
                Some(slot) => return slot,
                None => table.indexes.spaces.update_existence(id, false),
            }
        }
        process.random_slots.take_slot(self.shard.id, table, &mut process.random)
    }
}
