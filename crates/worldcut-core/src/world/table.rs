//! The rows of a shard, with the two mechanisms that let a snapshot read them while they change.
//!
//! The *journal* keeps the before- and after-image of each row that the current epoch changed. A
//! cut hands it over whole, to be written as a delta and kept as the undo log. A *scan* yields
//! every row as of one cut, a few at a time.

use std::cell::Cell;

use super::id_map::IdMap;
use super::indexes::Indexes;
use super::object::{Row, get_row_bytes};
use super::prefetch::{Depth, prefetch_ahead};
use super::scan::Scan;
use super::{Object, RowImage, Value};
use crate::ids::ObjectId;
use crate::rows::RowKey;

pub(super) type Objects = IdMap<Object>;

/// What one epoch did to one row.
pub(crate) struct JournalEntry {
    pub object: ObjectId,
    pub key: RowKey,
    pub before: Option<Value>,
    pub after: Option<Value>,
}

/// The changes of one epoch. A row that is removed and added again has two entries.
#[derive(Default)]
pub(crate) struct Journal {
    pub entries: Vec<JournalEntry>,
    /// An estimate of the memory that the entries keep alive.
    pub byte_count: usize,
    first_number: u32,
}

#[derive(Default)]
pub(crate) struct Table {
    /// The objects that are here come first, and then the ids that have only a directory entry.
    objects: Objects,
    /// The slot of the object that was last found or picked, which is nearly always the next one
    /// to be looked up. That spares a handler the cache misses of the hash index.
    recent_slot: Cell<usize>,
    /// `None` while the table is being loaded.
    journal: Option<Journal>,
    scan: Option<Scan>,
    scan_id: u32,
    byte_count: usize,
    pub indexes: Indexes,
}

impl Table {
    /// Returns the slot of `id` if the object itself is here. A slot is valid until the next write.
    #[inline]
    pub fn find_object(&self, id: ObjectId) -> Option<usize> {
        self.find_slot(id).filter(|slot| self.objects[*slot].is_present())
    }

    #[inline]
    fn find_slot(&self, id: ObjectId) -> Option<usize> {
        if self.objects.get_id(self.recent_slot.get()) != Some(id) {
            self.recent_slot.set(self.objects.find_index(id)?);
        }
        Some(self.recent_slot.get())
    }

    pub fn get_object(&self, id: ObjectId) -> Option<&Object> {
        self.objects.get(id)
    }

    pub fn get_row(&self, id: ObjectId, key: RowKey) -> Option<&Value> {
        self.objects.get(id)?.get_row(key)
    }

    #[inline]
    pub fn get_slot(&self, slot: usize) -> (ObjectId, &Object) {
        self.recent_slot.set(slot);
        (self.objects.get_id(slot).expect("the slot is in use"), &self.objects[slot])
    }

    #[inline]
    pub(super) fn prefetch_slot(&self, slot: usize) {
        self.objects.prefetch_index(slot);
    }

    /// Prefetches one link of the chain to the first rows of `id`. At [`Depth::Contents`] it
    /// returns the object.
    #[inline(always)]
    pub fn prefetch_object(&self, id: ObjectId, depth: Depth) -> Option<&Object> {
        if depth == Depth::NestedContents {
            return None;
        }
        self.objects.prefetch_entry(id, depth).inspect(|object| object.prefetch_first_rows())
    }

    /// Prefetches the rows and the index entries of the objects that a loop is about to move.
    /// `get_upcoming` returns the object that is that many iterations ahead.
    #[inline(always)]
    pub fn prefetch_movers(&self, get_upcoming: impl Fn(usize) -> Option<ObjectId>) {
        prefetch_ahead(
            #[inline(always)]
            |distance, depth| {
                if let Some(id) = get_upcoming(distance) {
                    self.prefetch_object(id, depth).inspect(|object| object.prefetch_last_rows());
                    self.indexes.positions.prefetch_position(id, depth);
                }
            },
        );
    }

    #[cfg(test)]
    pub fn get_slot_count(&self) -> usize {
        self.objects.len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn list_rows(&self) -> impl Iterator<Item = (ObjectId, RowKey, &Value)> {
        self.objects.iter().flat_map(|(id, object)| {
            object.list_rows(RowKey::META).map(move |(key, value)| (id, key, value))
        })
    }

    /// Sets or removes one row.
    pub fn write_row(&mut self, id: ObjectId, key: RowKey, value: Option<Value>) {
        self.write_rows(id, [(key, value)]);
    }

    /// Like [`Self::write_row`], and faster for the most frequent write: a short row, such as a
    /// balance or a position, that keeps its length.
    pub fn set_row(&mut self, id: ObjectId, key: RowKey, value: &Value) {
        if let (None, Some(slot), Some(journal)) =
            (&self.scan, self.find_slot(id), &mut self.journal)
            && let Some(row) = self.objects[slot].find_overwritable_row(key, value)
        {
            self.indexes.update(id, key, Some(&row.value), Some(value));
            row.entry_number = journal.record(id, key, Some(row), Some(value));
            return row.value.copy_from(value);
        }
        self.write_row(id, key, Some(value.clone()));
    }

    /// Sets or removes rows of one object.
    pub fn write_rows(
        &mut self,
        id: ObjectId,
        rows: impl IntoIterator<Item = (RowKey, Option<Value>)>,
    ) {
        let (rows, scan_id) = (rows.into_iter(), self.scan_id);
        let slot = self.find_slot(id).unwrap_or_else(|| {
            // An object that is created, loaded or received gets all its rows in one write.
            self.objects.push_entry(id, Object::new(rows.size_hint().0, scan_id))
        });
        let object = &mut self.objects[slot];
        if let Some(scan) = &mut self.scan {
            scan.capture_object(id, object);
        }
        let old_count = self.indexes.object_count;
        for (key, after) in rows {
            object.write_row(key, after, |old_row, after| {
                let before = old_row.map(|row| &row.value);
                if let Some(scan) = &mut self.scan {
                    scan.capture_row(id, key, before);
                }
                self.indexes.update(id, key, before, after.as_ref());
                self.byte_count += get_row_bytes(after.as_deref());
                self.byte_count -= get_row_bytes(before.map(|value| &**value));
                self.journal
                    .as_mut()
                    .map_or(0, |journal| journal.record(id, key, old_row, after.as_ref()))
            });
        }
        let (is_empty, new_count) = (object.is_empty(), self.indexes.object_count);
        let slot = match new_count == old_count {
            true => slot,
            false => self.move_slot(slot, old_count.min(new_count)),
        };
        if is_empty {
            self.objects.swap_remove(slot);
        }
    }

    /// Exchanges the object that was just written at `slot` with that at `target`, and returns
    /// `target`. The other one is yielded first, since it may move past the cursor of a scan.
    fn move_slot(&mut self, slot: usize, target: usize) -> usize {
        if let Some(scan) = &mut self.scan {
            let id = self.objects.get_id(target).expect("the slot is in use");
            scan.capture_object(id, &mut self.objects[target]);
        }
        self.objects.swap_entries(slot, target);
        target
    }

    /// Overwrites part of a component's row while the table is being loaded. A merged layer can
    /// repeat a patch whose row a later change replaces, so a range that does not exist is skipped.
    pub fn patch_row(&mut self, id: ObjectId, key: RowKey, offset: usize, bytes: &[u8]) {
        debug_assert!(self.journal.is_none() && self.scan.is_none());
        if let Some(slot) = self.objects.find_index(id)
            && let Some(rest) =
                self.objects[slot].get_row_mut(key).and_then(|row| row.get_mut(offset..))
            && let Some(range) = rest.get_mut(..bytes.len())
        {
            range.copy_from_slice(bytes);
        }
    }

    /// Starts a new journal, and returns the one that ends here.
    pub fn rotate_journal(&mut self) -> Journal {
        let ended = self.journal.take().unwrap_or_default();
        let entry_count = ended.entries.len();
        self.journal = Some(Journal {
            entries: Vec::with_capacity((entry_count + entry_count / 4).min(4096)),
            byte_count: 0,
            first_number: ended.first_number.wrapping_add(entry_count as u32),
        });
        ended
    }

    pub fn get_journal_bytes(&self) -> usize {
        self.journal.as_ref().map_or(0, |journal| journal.byte_count)
    }

    /// Reverts the current epoch and then each of `earlier`, which are ordered newest first.
    pub fn undo_journals<'a>(&mut self, earlier: impl Iterator<Item = &'a Journal>) {
        self.scan = None;
        let current = self.journal.take().unwrap_or_default();
        self.undo_journal(&current);
        earlier.for_each(|journal| self.undo_journal(journal));
        self.journal = Some(Journal::default());
    }

    fn undo_journal(&mut self, journal: &Journal) {
        for entries in journal.entries.chunk_by(|left, right| left.object == right.object).rev() {
            let rows = entries.iter().rev().map(|entry| (entry.key, entry.before.clone()));
            self.write_rows(entries[0].object, rows);
        }
    }

    /// Starts a scan of the table as it is now, in constant time.
    pub fn start_scan(&mut self) {
        self.scan_id += 1;
        self.scan = Some(Scan::new(self.scan_id, self.objects.len()));
    }

    /// Returns up to about `row_limit` more rows of the scan, or `None` when it has ended.
    pub fn continue_scan(&mut self, row_limit: usize) -> Option<Vec<RowImage>> {
        let images = self.scan.as_mut()?.take_images(&mut self.objects, row_limit);
        if images.is_empty() {
            self.scan = None;
        }
        self.scan.is_some().then_some(images)
    }
}

impl Journal {
    /// Records a write, and returns the number of the row's entry. Numbers wrap and restart, so
    /// a row's old one counts only if that entry names the row.
    fn record(
        &mut self,
        object: ObjectId,
        key: RowKey,
        old_row: Option<&Row>,
        after: Option<&Value>,
    ) -> u32 {
        if let Some(row) = old_row
            && let Some(entry) =
                self.entries.get_mut(row.entry_number.wrapping_sub(self.first_number) as usize)
            && (entry.object, entry.key) == (object, key)
        {
            copy_image(&mut entry.after, after);
            return row.entry_number;
        }
        let before = old_row.map(|row| &row.value);
        let [before_bytes, after_bytes] =
            [before, after].map(|image| get_row_bytes(image.map(|value| &**value)));
        self.byte_count += size_of::<JournalEntry>() + before_bytes.max(after_bytes);
        let blank =
            JournalEntry { object, key, before: Some(Value::EMPTY), after: Some(Value::EMPTY) };
        let entry = self.entries.push_mut(blank);
        copy_image(&mut entry.before, before);
        copy_image(&mut entry.after, after);
        self.first_number.wrapping_add(self.entries.len() as u32 - 1)
    }
}

#[inline(always)]
fn copy_image(image: &mut Option<Value>, source: Option<&Value>) {
    match (image, source) {
        (Some(image), Some(source)) => image.copy_from(source),
        (image, _) => *image = source.cloned(),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;
    use crate::rows::tag;
    use crate::world::sorted_list::{MAX_LEAF_LENGTH, STEP_COUNT};

    type Model = BTreeMap<(ObjectId, RowKey), Vec<u8>>;

    fn read_table(table: &Table) -> Model {
        table.list_rows().map(|(id, key, value)| ((id, key), value.to_vec())).collect()
    }

    fn write_random_rows(table: &mut Table, random: &mut Pcg64Mcg, count: usize) {
        for _ in 0..count {
            let key = RowKey::new(20, random.random_range(0..5));
            let key = if key.key == 0 { RowKey::META } else { key };
            let bytes = vec![random.random(); 13 * random.random_range(0..4)];
            let value = random.random_bool(0.4).then(|| Value::from(&bytes[..]));
            let id = ObjectId(random.random_range(0..30));
            match value {
                Some(value) if random.random() => table.set_row(id, key, &value),
                value => table.write_row(id, key, value),
            }
            assert!(table.objects.iter().is_sorted_by_key(|(_, object)| !object.is_present()));
        }
    }

    #[test]
    fn journals_replay_forwards_and_undo_backwards() {
        for seed in 0..100 {
            let (mut table, mut random) = (Table::default(), Pcg64Mcg::seed_from_u64(seed));
            write_random_rows(&mut table, &mut random, 200);
            table.rotate_journal();
            let base = read_table(&table);
            let (mut replayed, mut journals) = (base.clone(), Vec::new());
            for _ in 0..3 {
                write_random_rows(&mut table, &mut random, 150);
                journals.push(table.rotate_journal());
                for entry in &journals.last().unwrap().entries {
                    let before = match &entry.after {
                        Some(value) => replayed.insert((entry.object, entry.key), value.to_vec()),
                        None => replayed.remove(&(entry.object, entry.key)),
                    };
                    assert_eq!(before.as_deref(), entry.before.as_deref(), "seed {seed}");
                }
                assert_eq!(replayed, read_table(&table), "seed {seed}");
            }
            write_random_rows(&mut table, &mut random, 50);
            table.undo_journals(journals.iter().rev());
            assert_eq!(read_table(&table), base, "seed {seed}");
        }
    }

    #[test]
    fn a_bulk_write_in_any_order_equals_single_writes_and_is_undone() {
        let (id, mut random) = (ObjectId(1), Pcg64Mcg::seed_from_u64(1));
        let (mut table, mut expected) = (Table::default(), Table::default());
        for round in 0..200 {
            let mut rows = Vec::from_iter((0..MAX_LEAF_LENGTH).map(|_| {
                let row_tag = [tag::ACTION, tag::FIRST_COMPONENT][random.random_range(0..2)];
                let value = Value::from(&vec![round; random.random_range(0..40)][..]);
                let key = RowKey::new(row_tag, random.random_range(0..400));
                (key, random.random_bool(0.5).then_some(value))
            }));
            if round % 2 == 0 {
                rows.sort_by_key(|(key, _)| *key);
            }
            table.rotate_journal();
            table.write_rows(id, rows.clone());
            table.undo_journals(std::iter::empty());
            assert_eq!(read_table(&table), read_table(&expected), "round {round}");
            table.write_rows(id, rows.clone());
            rows.into_iter().for_each(|(key, value)| expected.write_row(id, key, value));
            assert_eq!(read_table(&table), read_table(&expected), "round {round}");
            assert!(table.list_rows().is_sorted_by_key(|(_, key, _)| key));
            assert_eq!(table.get_byte_count(), expected.get_byte_count());
        }
    }

    #[test]
    fn a_long_row_keeps_its_allocation_unless_a_journal_shares_it() {
        let (id, key, mut table) = (ObjectId(1), RowKey::new(20, 0), Table::default());
        let write_row = |table: &mut Table, byte| {
            table.write_row(id, key, Some(Value::from(&[byte; 1_000][..])));
            table.get_row(id, key).unwrap().as_ptr()
        };
        let first_address = write_row(&mut table, 1);
        table.rotate_journal();
        assert_eq!(write_row(&mut table, 2), first_address);
        let journal = table.rotate_journal();
        assert_ne!(write_row(&mut table, 3), first_address);
        let JournalEntry { before, after, .. } = &journal.entries[0];
        let images = [before.as_deref(), after.as_deref(), table.get_row(id, key).map(|it| &**it)];
        assert_eq!(images, [&[1; 1_000][..], &[2; 1_000], &[3; 1_000]].map(Some));
    }

    #[test]
    fn a_scan_yields_each_row_once_as_of_its_start() {
        for seed in 0..100 {
            let (mut table, mut random) = (Table::default(), Pcg64Mcg::seed_from_u64(seed));
            write_random_rows(&mut table, &mut random, 200);
            let (expected, mut scanned) = (read_table(&table), Model::new());
            table.start_scan();
            while let Some(images) = table.continue_scan(3) {
                for (id, key, value) in images {
                    assert_eq!(scanned.insert((id, key), value.to_vec()), None, "seed {seed}");
                }
                write_random_rows(&mut table, &mut random, 10);
            }
            assert_eq!(scanned, expected, "seed {seed}");
        }
    }

    #[test]
    fn a_scan_yields_large_objects_in_short_steps_while_they_change_and_leave() {
        const KEY_COUNT: u64 = 8 * MAX_LEAF_LENGTH as u64;
        let list_rows = |value: Option<Value>| {
            (0..KEY_COUNT).step_by(2).map(move |key| (RowKey::new(20, key), value.clone()))
        };
        for seed in 0..20 {
            let (mut table, mut random) = (Table::default(), Pcg64Mcg::seed_from_u64(seed));
            for id in 0..3 {
                table.write_rows(ObjectId(id), list_rows(Some(Value::from(&[0][..]))));
            }
            let (expected, mut scanned) = (read_table(&table), Model::new());
            table.start_scan();
            while let Some(images) = table.continue_scan(16) {
                assert!(images.len() <= 32, "seed {seed}");
                for (id, key, value) in images {
                    assert_eq!(scanned.insert((id, key), value.to_vec()), None, "seed {seed}");
                }
                for _ in 0..8 {
                    let id = ObjectId(random.random_range(0..3));
                    let value = random.random_bool(0.5).then(|| Value::from(&[1][..]));
                    if random.random_bool(0.002) {
                        let keys = (0..KEY_COUNT).map(|key| (RowKey::new(20, key), None));
                        table.write_rows(id, keys);
                        table.write_rows(id, list_rows(value.clone()));
                    }
                    STEP_COUNT.set(0);
                    table.write_row(id, RowKey::new(20, random.random_range(0..KEY_COUNT)), value);
                    assert!(STEP_COUNT.get() < 3 * MAX_LEAF_LENGTH, "seed {seed}");
                }
            }
            assert_eq!(scanned, expected, "seed {seed}");
        }
    }
}
