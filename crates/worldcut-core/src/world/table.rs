//! The rows of a shard, with the two mechanisms that let a snapshot read them while they change.
//!
//! The *journal* keeps the before- and after-image of each row that the current epoch changed. A
//! cut hands it over whole, to be written as a delta and kept as the undo log. A *scan* yields
//! every row as of one cut, a few at a time; an object that is about to change is yielded first.

use std::cell::Cell;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use smallvec::SmallVec;

use super::Value;
use super::indexes::Indexes;
use crate::codec;
use crate::ids::ObjectId;
use crate::rows::{Meta, RowKey, tag};

/// How many objects [`prefetch_objects`] should get at once.
pub(crate) const PREFETCH_COUNT: usize = 16;

/// The size of a row's object id, tag and key.
const ROW_KEY_BYTES: usize = 20;

/// What an action's row counts for beside its bytes. It bounds the number of such rows, and with
/// it the time that inserting one takes.
const RESULT_ROW_COST: usize = 1 << 10;

/// Above this many rows, a write moves the object's other rows once instead of once for each row.
const BULK_ROW_COUNT: usize = 32;

/// Returns the size of a row for limits and statistics.
pub(super) fn get_row_bytes(value: Option<&[u8]>) -> usize {
    value.map_or(0, |value| ROW_KEY_BYTES + value.len())
}

struct Row {
    key: u64,
    tag: u32,
    /// The number of this row's last journal entry. Numbers continue from one journal to the
    /// next, so a cut does not have to reset it.
    entry_number: u32,
    value: Value,
}

impl Row {
    fn get_key(&self) -> RowKey {
        RowKey::new(self.tag, self.key)
    }
}

/// The rows that a shard has for one object id: the object, its directory entry, or both.
pub(crate) struct Object {
    /// Sorted by key.
    rows: Vec<Row>,
    /// Without the rows of actions, whose number the client chooses and not the game.
    byte_count: usize,
    result_cost: usize,
    /// The last scan that has yielded this object, or that started before it existed.
    scan_id: u32,
}

impl Object {
    pub fn get_row(&self, key: RowKey) -> Option<&Value> {
        self.search_row(key).ok().map(|index| &self.rows[index].value)
    }

    /// Lists the rows from `first` on, in key order.
    pub fn list_rows(&self, first: RowKey) -> impl Iterator<Item = (RowKey, &Value)> {
        let (Ok(start) | Err(start)) = self.search_row(first);
        self.rows[start..].iter().map(|row| (row.get_key(), &row.value))
    }

    /// Returns `None` if the object itself is not in this shard.
    pub fn get_meta(&self) -> Option<Meta<'_>> {
        self.is_present().then(|| codec::decode(&self.rows[0].value).ok())?
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the size of the unacknowledged actions' rows, with [`RESULT_ROW_COST`] for each.
    pub fn get_result_cost(&self) -> usize {
        self.result_cost
    }

    /// Accounts for a row with `tag` whose size changes. A row that does not exist has size 0.
    fn update_size(&mut self, tag: u32, old_bytes: usize, new_bytes: usize) {
        let get_cost = |bytes| if bytes == 0 { 0 } else { bytes + RESULT_ROW_COST };
        match tag {
            tag::ACTION => {
                self.result_cost = self.result_cost + get_cost(new_bytes) - get_cost(old_bytes);
            }
            _ => self.byte_count = self.byte_count + new_bytes - old_bytes,
        }
    }

    /// Moves rows to or from `higher_rows`, which is in descending order, until that has exactly
    /// those above `key`. Inserting or removing the row with `key` then moves no other.
    fn move_gap(&mut self, key: RowKey, higher_rows: &mut Vec<Row>) {
        let end = self.rows.partition_point(|row| row.get_key() <= key);
        higher_rows.extend(self.rows.drain(end..).rev());
        self.rows.extend(std::iter::from_fn(|| higher_rows.pop_if(|row| row.get_key() <= key)));
    }

    fn is_present(&self) -> bool {
        self.rows.first().is_some_and(|row| row.get_key() == RowKey::META)
    }

    fn search_row(&self, key: RowKey) -> Result<usize, usize> {
        // Balances come right after the first row. Looking there first spares the cache misses
        // of a binary search through the items.
        let near_count = self.rows.len().min(3);
        let near = self.rows[..near_count].iter().position(|row| row.get_key() >= key);
        let index = near.unwrap_or_else(|| self.rows.partition_point(|row| row.get_key() < key));
        match self.rows.get(index) {
            Some(row) if row.get_key() == key => Ok(index),
            _ => Err(index),
        }
    }
}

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

/// A row as of the cut at which a scan started.
pub(crate) type RowImage = (ObjectId, RowKey, Value);

struct Scan {
    /// Every slot from here on has been yielded. It counts down, because removing an object moves
    /// the last one into its slot.
    end_slot: usize,
    /// Objects that were yielded ahead of the cursor, because they were about to change.
    images: Vec<RowImage>,
}

#[derive(Default)]
pub(crate) struct Table {
    /// The objects that are here come first, and then the ids that have only a directory entry.
    objects: IndexMap<ObjectId, Object, FixedState>,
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
    pub fn find_object(&self, id: ObjectId) -> Option<usize> {
        self.find_slot(id).filter(|slot| self.objects[*slot].is_present())
    }

    fn find_slot(&self, id: ObjectId) -> Option<usize> {
        if self.objects.get_index(self.recent_slot.get()).is_none_or(|(recent, _)| *recent != id) {
            self.recent_slot.set(self.objects.get_index_of(&id)?);
        }
        Some(self.recent_slot.get())
    }

    pub fn get_object(&self, id: ObjectId) -> Option<&Object> {
        self.objects.get(&id)
    }

    pub fn get_row(&self, id: ObjectId, key: RowKey) -> Option<&Value> {
        self.objects.get(&id)?.get_row(key)
    }

    pub fn get_slot(&self, slot: usize) -> (ObjectId, &Object) {
        let (id, object) = self.objects.get_index(slot).expect("the slot is in use");
        self.recent_slot.set(slot);
        (*id, object)
    }

    #[cfg(test)]
    pub fn get_slot_count(&self) -> usize {
        self.objects.len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn list_rows(&self) -> impl Iterator<Item = (ObjectId, RowKey, &Value)> {
        self.objects
            .iter()
            .flat_map(|(id, object)| object.rows.iter().map(|row| (*id, row.get_key(), &row.value)))
    }

    /// Sets or removes one row.
    pub fn write_row(&mut self, id: ObjectId, key: RowKey, value: Option<Value>) {
        self.write_rows(id, [(key, value)]);
    }

    /// Sets or removes rows of one object. Every change to a running shard goes through here.
    /// It takes linear time if `rows` are sorted, in either direction.
    pub fn write_rows(
        &mut self,
        id: ObjectId,
        rows: impl IntoIterator<Item = (RowKey, Option<Value>)>,
    ) {
        let (rows, scan_id) = (rows.into_iter(), self.scan_id);
        let slot = self.find_slot(id).unwrap_or_else(|| {
            // An object that is created, loaded or received gets all its rows in one write.
            let rows = Vec::with_capacity(rows.size_hint().0);
            let object = Object { rows, byte_count: 0, result_cost: 0, scan_id };
            self.objects.insert_full(id, object).0
        });
        let object = &mut self.objects[slot];
        if let Some(scan) = &mut self.scan {
            capture_object(id, object, scan_id, &mut scan.images);
        }
        let (mut higher_rows, old_count) = (Vec::new(), self.indexes.object_count);
        let is_bulk = rows.size_hint().0 > BULK_ROW_COUNT;
        for (key, mut after) in rows {
            if is_bulk {
                object.move_gap(key, &mut higher_rows);
            }
            let position = object.search_row(key);
            if let (Ok(index), Some(after)) = (position, &mut after) {
                // The row keeps its allocation, and the short-lived before-image gets the new one.
                // Otherwise each write leaves a hole that the allocator is slow to reuse.
                object.rows[index].value.swap_allocations(after);
            }
            let old_row = position.ok().map(|index| &object.rows[index]);
            let before = old_row.map(|row| &row.value);
            if before.is_none() && after.is_none() {
                continue;
            }
            self.indexes.update(id, key, before, after.as_ref());
            let old_bytes = get_row_bytes(before.map(|value| &**value));
            let new_bytes = get_row_bytes(after.as_deref());
            let journal = self.journal.as_mut();
            let entry_number =
                journal.map_or(0, |journal| journal.record(id, key, old_row, &after));
            object.update_size(key.tag, old_bytes, new_bytes);
            self.byte_count = self.byte_count + new_bytes - old_bytes;
            let new_row =
                after.map(|value| Row { key: key.key, tag: key.tag, entry_number, value });
            match (position, new_row) {
                (Ok(index), Some(row)) => object.rows[index] = row,
                (Err(index), Some(row)) => {
                    // Doubling would waste a third of the memory of a world of small objects.
                    if object.rows.len() == object.rows.capacity() {
                        object.rows.reserve_exact(object.rows.len() / 4 + 4);
                    }
                    object.rows.insert(index, row);
                }
                (Ok(index) | Err(index), None) => drop(object.rows.remove(index)),
            }
        }
        if is_bulk {
            object.rows.reserve_exact(higher_rows.len());
            object.rows.extend(higher_rows.into_iter().rev());
        }
        let (is_empty, new_count) = (object.rows.is_empty(), self.indexes.object_count);
        let slot = match new_count == old_count {
            true => slot,
            false => self.move_slot(slot, old_count.min(new_count)),
        };
        if is_empty {
            self.objects.swap_remove_index(slot);
        }
    }

    /// Exchanges the object that was just written at `slot` with that at `target`, and returns
    /// `target`. The other one is yielded first, since it may move past the cursor of a scan.
    fn move_slot(&mut self, slot: usize, target: usize) -> usize {
        if let Some(scan) = &mut self.scan {
            let (id, object) = self.objects.get_index_mut(target).expect("the slot is in use");
            capture_object(*id, object, self.scan_id, &mut scan.images);
        }
        self.objects.swap_indices(slot, target);
        target
    }

    /// Overwrites part of a component's row while the table is being loaded. A merged layer can
    /// repeat a patch whose row a later change replaces, so a range that does not exist is skipped.
    pub fn patch_row(&mut self, id: ObjectId, key: RowKey, offset: usize, bytes: &[u8]) {
        debug_assert!(self.journal.is_none() && self.scan.is_none());
        if let Some(object) = self.objects.get_mut(&id)
            && let Ok(index) = object.search_row(key)
            && let Some(rest) = object.rows[index].value.make_mut().get_mut(offset..)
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
            let mut entries: SmallVec<[_; 8]> = entries.iter().rev().collect();
            // The sort is stable, so a row's oldest image is still written last.
            entries.sort_by_key(|entry| entry.key);
            let rows = entries.iter().map(|entry| (entry.key, entry.before.clone()));
            self.write_rows(entries[0].object, rows);
        }
    }

    /// Starts a scan of the table as it is now, in constant time.
    pub fn start_scan(&mut self) {
        self.scan_id += 1;
        self.scan = Some(Scan { end_slot: self.objects.len(), images: Vec::new() });
    }

    /// Returns up to about `row_limit` more rows of the scan, or `None` when it has ended.
    pub fn continue_scan(&mut self, row_limit: usize) -> Option<Vec<RowImage>> {
        let scan = self.scan.as_mut()?;
        scan.end_slot = scan.end_slot.min(self.objects.len());
        let mut images = scan.images.split_off(scan.images.len().saturating_sub(row_limit));
        while images.len() < row_limit && scan.end_slot > 0 {
            scan.end_slot -= 1;
            let (id, object) = self.objects.get_index_mut(scan.end_slot)?;
            capture_object(*id, object, self.scan_id, &mut images);
        }
        if images.is_empty() {
            self.scan = None;
        }
        self.scan.is_some().then_some(images)
    }
}

/// Brings the first rows of objects into the cache. Finding a row is a chain of up to five cache
/// misses; short loops over independent objects let the processor overlap them.
pub(crate) fn prefetch_objects<'a>(objects: impl Iterator<Item = &'a Object>) {
    let mut first_rows: [&[Row]; PREFETCH_COUNT] = Default::default();
    for (rows, object) in first_rows.iter_mut().zip(objects) {
        *rows = &object.rows[..object.rows.len().min(3)];
    }
    std::hint::black_box(first_rows.into_iter().flatten().fold(0, |sum, row| sum ^ row.tag));
}

fn capture_object(id: ObjectId, object: &mut Object, scan_id: u32, images: &mut Vec<RowImage>) {
    if object.scan_id != scan_id {
        object.scan_id = scan_id;
        images.extend(object.rows.iter().map(|row| (id, row.get_key(), row.value.clone())));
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
        after: &Option<Value>,
    ) -> u32 {
        if let Some(row) = old_row
            && let Some(entry) =
                self.entries.get_mut(row.entry_number.wrapping_sub(self.first_number) as usize)
            && (entry.object, entry.key) == (object, key)
        {
            entry.after = after.clone();
            return row.entry_number;
        }
        let before = old_row.map(|row| row.value.clone());
        let image_bytes = get_row_bytes(before.as_deref()).max(get_row_bytes(after.as_deref()));
        self.byte_count += size_of::<JournalEntry>() + image_bytes;
        self.entries.push(JournalEntry { object, key, before, after: after.clone() });
        self.first_number.wrapping_add(self.entries.len() as u32 - 1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;

    type Model = BTreeMap<(ObjectId, RowKey), Vec<u8>>;

    fn read_table(table: &Table) -> Model {
        table.list_rows().map(|(id, key, value)| ((id, key), value.to_vec())).collect()
    }

    fn write_random_rows(table: &mut Table, random: &mut Pcg64Mcg, count: usize) {
        for _ in 0..count {
            let key = RowKey::new(20, random.random_range(0..5));
            let key = if key.key == 0 { RowKey::META } else { key };
            let bytes = vec![random.random(); random.random_range(0..40)];
            let value = random.random_bool(0.4).then(|| Value::from(&bytes[..]));
            table.write_row(ObjectId(random.random_range(0..30)), key, value);
            assert!(table.objects.values().is_sorted_by_key(|object| !object.is_present()));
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
            let mut rows = Vec::from_iter((0..4 * BULK_ROW_COUNT).map(|_| {
                let row_tag = [tag::ACTION, tag::FIRST_COMPONENT][random.random_range(0..2)];
                let value = Value::from(&vec![round; random.random_range(0..40)][..]);
                let key = RowKey::new(row_tag, random.random_range(0..100));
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
}
