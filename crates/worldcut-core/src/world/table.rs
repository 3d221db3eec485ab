//! The rows of a shard, with the two mechanisms that let a snapshot read them while they change.
//!
//! The [`Journal`] has the rows that the current epoch changed. A [`Scan`] yields every row as of
//! one cut, a few at a time.

use std::cell::Cell;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use worldcut_protocol::archive::HotTags;
use worldcut_protocol::codec;
use worldcut_protocol::columns::{Column, Word};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{Meta, RowKey, tag};
use worldcut_protocol::topology::Position;

use super::id_map::IdMap;
use super::indexes::Indexes;
use super::object::{copy_with_patch, encode_word, get_row_bytes};
use super::scan::Scan;
use super::sorted_list::SortedList;
use super::{ColumnEntry, Journal, Object, RowImage, Value};

pub(super) type Objects = IdMap<Object>;

#[derive(Default)]
pub(crate) struct Table {
    /// The objects that are here come first, and then the ids that have only a directory entry.
    objects: Objects,
    /// The slot of the object that was last found or picked, which is nearly always the next one
    /// to be looked up. That spares a handler the cache misses of the hash index.
    recent_slot: Cell<usize>,
    /// Each kind and the tag of its tick handler. See [`Object::kind_index`].
    kinds: IndexMap<Box<str>, u32, FixedState>,
    /// Those for which [`Object::is_ticking`] is set, by slot: a tick visits memory in this order.
    ticking_objects: SortedList<(usize, ObjectId)>,
    /// `None` while the table is being loaded.
    journal: Option<Journal>,
    scan: Option<Scan>,
    scan_id: u32,
    byte_count: usize,
    /// The part of `byte_count` that is in cold rows. Only a server that may evict counts it.
    cold_bytes: Option<(HotTags, usize)>,
    pub indexes: Indexes,
}

impl Table {
    /// Returns the slot of `id` if the object itself is here. A slot is valid until the next call
    /// of [`Self::write_rows`].
    #[inline]
    pub(crate) fn find_object(&self, id: ObjectId) -> Option<usize> {
        self.find_slot(id).filter(|slot| *slot < self.indexes.object_count)
    }

    #[inline(always)]
    fn find_slot(&self, id: ObjectId) -> Option<usize> {
        if self.objects.get_id(self.recent_slot.get()) != Some(id) {
            self.recent_slot.set(self.objects.find_index(id)?);
        }
        Some(self.recent_slot.get())
    }

    /// Makes the next lookup try `slot` first. Any value is safe.
    #[inline]
    pub(crate) fn suggest_slot(&self, slot: usize) {
        self.recent_slot.set(slot);
    }

    pub(crate) fn get_object(&self, id: ObjectId) -> Option<&Object> {
        self.objects.get(id)
    }

    pub(crate) fn get_row(&self, id: ObjectId, key: RowKey) -> Option<&Value> {
        self.objects.get(id)?.get_row(key)
    }

    #[inline]
    pub(crate) fn get_position(&self, id: ObjectId) -> Option<Position> {
        self.objects.get(id)?.get_position()
    }

    /// Returns the kind of one of this table's objects, or `None` if the object itself is not here.
    #[inline]
    pub(crate) fn get_kind(&self, object: &Object) -> Option<&str> {
        self.kinds.get_index(object.kind_index as usize).map(|(kind, _)| &**kind)
    }

    /// Returns [`HandlerId::compute_tick_tag`] of the kind of an object that is here.
    #[inline]
    pub(crate) fn get_tick_tag(&self, object: &Object) -> u32 {
        self.kinds[object.kind_index as usize]
    }

    #[inline]
    pub(crate) fn get_slot(&self, slot: usize) -> (ObjectId, &Object) {
        self.recent_slot.set(slot);
        (self.objects.get_id(slot).expect("the slot is in use"), &self.objects[slot])
    }

    /// Returns the objects, for a loop that prefetches them.
    #[inline]
    pub(crate) fn get_objects(&self) -> &Objects {
        &self.objects
    }

    pub(super) fn set_tick_stamp(&mut self, slot: usize, tick_stamp: u16) {
        self.objects[slot].tick_stamp = tick_stamp;
    }

    /// Lists the id and the slot of each object whose tick handler runs.
    pub(super) fn list_ticking(&self) -> impl Iterator<Item = (ObjectId, usize)> {
        self.ticking_objects.list_from(0).map(|(slot, id)| (*id, *slot))
    }

    #[cfg(test)]
    pub(crate) fn get_slot_count(&self) -> usize {
        self.objects.len()
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Makes [`Self::get_cold_byte_count`] count from now on.
    pub(super) fn track_cold_bytes(&mut self, hot_tags: &HotTags) {
        if self.cold_bytes.as_ref().is_none_or(|(tracked_tags, _)| tracked_tags != hot_tags) {
            let rows = self.list_rows().filter(|(id, key, _)| !hot_tags.is_hot(*id, key.tag));
            let byte_count = rows.map(|(.., value)| get_row_bytes(Some(value))).sum();
            self.cold_bytes = Some((hot_tags.clone(), byte_count));
        }
    }

    pub(super) fn get_cold_byte_count(&self) -> usize {
        self.cold_bytes.as_ref().map_or(0, |(_, byte_count)| *byte_count)
    }

    /// Lists the rows that are in no [`Column`].
    pub(crate) fn list_rows(&self) -> impl Iterator<Item = (ObjectId, RowKey, &Value)> {
        self.objects.iter().flat_map(|(id, object)| {
            object.list_rows(RowKey::META).map(move |(key, value)| (id, key, value))
        })
    }

    /// Sets or removes one row.
    pub(crate) fn write_row(&mut self, id: ObjectId, key: RowKey, value: Option<Value>) {
        self.write_rows(id, [(key, value)]);
    }

    /// Like [`Self::write_row`], and faster for a short row that keeps its length.
    pub(crate) fn set_row(&mut self, id: ObjectId, key: RowKey, value: &Value) {
        if let (None, Some(slot), Some(journal)) =
            (&self.scan, self.find_slot(id), &mut self.journal)
            && let Some(row) = self.objects[slot].find_overwritable_row(key, value)
        {
            self.indexes.update(id, key, Some(&row.value), Some(value));
            row.entry_number = journal.record_row(id, key, Some(row), Some(value));
            row.value.copy_from(value);
            return self.indexes.positions.record_row_write(id, &mut self.objects[slot], key.tag);
        }
        self.write_row(id, key, Some(value.clone()));
    }

    /// Overwrites a range of a component's row, which must exist. The first write to the row in an
    /// epoch copies only that range. Later ones share one entry for the whole row.
    pub(crate) fn write_patch(&mut self, slot: usize, key: RowKey, offset: usize, bytes: &[u8]) {
        let (id, object) = self.objects.get_entry_mut(slot);
        let row = object.get_row_mut(key).expect("the handler has found the row");
        if let (None, Some(journal)) = (&self.scan, &mut self.journal)
            && !journal.has_entry(id, key, row)
        {
            let range = &mut row.value.make_mut()[offset..][..bytes.len()];
            row.entry_number = journal.record_patch(id, key, offset, [range, bytes]);
            range.copy_from_slice(bytes);
            return self.indexes.positions.record_row_write(id, object, key.tag);
        }
        let value = copy_with_patch(&row.value, offset, bytes);
        self.write_row(id, key, Some(value));
    }

    /// Sets or removes the row of `column` in the object at `slot`.
    #[inline(always)]
    pub(crate) fn write_word(&mut self, slot: usize, column: Column, after: Word) {
        let (id, object) = self.objects.get_entry_mut(slot);
        if let Some(scan) = &mut self.scan {
            scan.capture_object(id, object);
        }
        let (before, added_bytes) = object.replace_word(column, after);
        self.byte_count = self.byte_count.wrapping_add_signed(added_bytes);
        if let Some(journal) = &mut self.journal {
            let entry_number = &mut object.entry_numbers[column as usize];
            journal.record_word(column, ColumnEntry { object: id, before, after }, entry_number);
        }
        if column == Column::Position {
            self.indexes.positions.record_move(&mut self.objects, slot, before);
        }
    }

    /// Sets or removes rows of one object.
    pub(crate) fn write_rows(
        &mut self,
        id: ObjectId,
        rows: impl IntoIterator<Item = (RowKey, Option<Value>)>,
    ) {
        let slot = self.find_slot(id);
        let slot = slot.unwrap_or_else(|| self.objects.push_entry(id, Object::new(self.scan_id)));
        if let Some(scan) = &mut self.scan {
            scan.capture_object(id, &mut self.objects[slot]);
        }
        let (mut rows, old_count) = (rows.into_iter(), self.indexes.object_count);
        while let Some((key, after)) = rows.next() {
            if let Some(column) = Column::from_key(key) {
                let word = after.and_then(|row| column.take_word(&mut &row[..]));
                self.write_word(slot, column, word.unwrap_or(Word::ABSENT));
            } else {
                // An object that is created, loaded or received gets all its rows in one write.
                self.objects[slot].allocate_rows(1 + rows.size_hint().0);
                self.write_listed_row(slot, key, after);
            }
        }
        let (is_empty, new_count) = (self.objects[slot].is_empty(), self.indexes.object_count);
        let slot = match new_count == old_count {
            true => slot,
            false => self.move_slot(slot, old_count.min(new_count)),
        };
        if is_empty {
            self.swap_slots(slot, self.objects.len() - 1);
            self.objects.swap_remove(self.objects.len() - 1);
        }
    }

    /// Adds rows that the object `id` has had since before the oldest journal, so no journal gets them.
    pub(super) fn load_rows(&mut self, id: ObjectId, rows: Vec<(RowKey, Value)>) {
        let Some(slot) = self.find_object(id).filter(|_| !rows.is_empty()) else { return };
        self.objects[slot].reserve_rows(rows.len());
        let journal = self.journal.take();
        self.write_rows(id, rows.into_iter().map(|(key, value)| (key, Some(value))));
        self.journal = journal;
    }

    /// Reverses [`Self::load_rows`] for `keys`, which are in ascending order and in no journal.
    pub(super) fn unload_rows(&mut self, id: ObjectId, keys: &[RowKey]) {
        let Some(slot) = self.find_object(id) else { return };
        let journal = self.journal.take();
        self.write_rows(id, keys.iter().rev().map(|key| (*key, None)));
        self.journal = journal;
        self.objects[slot].shrink_rows();
    }

    /// Sets or removes a row that is in no [`Column`].
    #[inline]
    fn write_listed_row(&mut self, slot: usize, key: RowKey, after: Option<Value>) {
        let (id, object) = self.objects.get_entry_mut(slot);
        match (key.tag, &after) {
            (tag::META, None) => object.kind_index = Object::NO_KIND,
            (tag::META, Some(row)) => {
                let kind = codec::decode(row).map_or("", |meta: Meta| meta.kind);
                let index = self.kinds.get_index_of(kind);
                object.kind_index = index.unwrap_or_else(|| {
                    self.kinds.insert_full(kind.into(), HandlerId::compute_tick_tag(kind)).0
                }) as u32;
            }
            (tag::TICKING, _) => {
                object.is_ticking = after.is_some();
                index_ticking(&mut self.ticking_objects, slot, (id, object));
            }
            _ => self.indexes.positions.record_row_write(id, object, key.tag),
        }
        object.write_row(key, after, |old_row, after| {
            let before = old_row.map(|row| &row.value);
            if let Some(scan) = &mut self.scan {
                scan.capture_row(id, key, before);
            }
            self.indexes.update(id, key, before, after.as_ref());
            let old_bytes = get_row_bytes(before.map(|value| &**value));
            let new_bytes = get_row_bytes(after.as_deref());
            self.byte_count = self.byte_count + new_bytes - old_bytes;
            if let Some((hot_tags, byte_count)) = &mut self.cold_bytes
                && !hot_tags.is_hot(id, key.tag)
            {
                *byte_count = *byte_count + new_bytes - old_bytes;
            }
            let journal = self.journal.as_mut();
            journal.map_or(0, |journal| journal.record_row(id, key, old_row, after.as_ref()))
        });
    }

    /// Exchanges the object that was just written at `slot` with that at `target`, and returns
    /// `target`. The other one is yielded first, since it may move past the cursor of a scan.
    fn move_slot(&mut self, slot: usize, target: usize) -> usize {
        if let Some(scan) = &mut self.scan {
            let (id, object) = self.objects.get_entry_mut(target);
            scan.capture_object(id, object);
        }
        self.swap_slots(slot, target);
        target
    }

    fn swap_slots(&mut self, first: usize, second: usize) {
        self.objects.swap_entries(first, second);
        if self.objects[first].is_ticking || self.objects[second].is_ticking {
            for slot in [first, second] {
                index_ticking(&mut self.ticking_objects, slot, self.objects.get_entry_mut(slot));
            }
        }
    }

    /// Overwrites part of a component's row during a load or an undo. A merged layer can
    /// repeat a patch whose row a later change replaces, so a range that does not exist is skipped.
    pub(crate) fn patch_row(&mut self, id: ObjectId, key: RowKey, offset: usize, bytes: &[u8]) {
        debug_assert!(self.journal.is_none() && self.scan.is_none());
        if let Some(slot) = self.objects.find_index(id)
            && let Some(rest) = self.objects[slot]
                .get_row_mut(key)
                .and_then(|row| row.value.make_mut().get_mut(offset..))
            && let Some(range) = rest.get_mut(..bytes.len())
        {
            range.copy_from_slice(bytes);
        }
    }

    /// Starts a new journal, and returns the one that ends here.
    pub(crate) fn rotate_journal(&mut self) -> Journal {
        let mut ended = Journal::default();
        self.swap_journal(&mut ended);
        ended
    }

    /// Like [`Self::rotate_journal`], but reuses the allocations of an empty `journal`.
    pub(crate) fn swap_journal(&mut self, journal: &mut Journal) {
        let current = self.journal.get_or_insert_default();
        journal.continue_numbers(current);
        std::mem::swap(current, journal);
    }

    /// Records no changes until the next [`Self::rotate_journal`], as in a table that is being loaded.
    pub(crate) fn close_journal(&mut self) {
        self.journal = None;
    }

    pub(crate) fn get_journal(&self) -> Option<&Journal> {
        self.journal.as_ref()
    }

    pub(crate) fn get_journal_mut(&mut self) -> Option<&mut Journal> {
        self.journal.as_mut()
    }

    pub(crate) fn get_journal_bytes(&self) -> usize {
        self.journal.as_ref().map_or(0, |journal| journal.byte_count)
    }

    /// Reverts the current epoch and then each of `earlier`, which are ordered newest first.
    pub(crate) fn undo_journals<'a>(&mut self, earlier: impl Iterator<Item = &'a Journal>) {
        self.scan = None;
        let current = self.journal.take().unwrap_or_default();
        self.undo_journal(&current);
        earlier.for_each(|journal| self.undo_journal(journal));
        self.journal = Some(Journal::default());
    }

    fn undo_journal(&mut self, journal: &Journal) {
        let runs = journal.get_row_entries().chunk_by(|left, right| left.object == right.object);
        for entries in runs.rev() {
            let rows = entries.iter().rev().map(|entry| (entry.key, entry.before.clone()));
            self.write_rows(entries[0].object, rows);
        }
        for (entry, [before, _]) in journal.list_patches().rev() {
            self.patch_row(entry.object, entry.key, entry.offset, before);
        }
        for column in Column::ALL {
            for entry in journal.get_column_entries(column).iter().rev() {
                self.write_row(entry.object, column.get_key(), encode_word(column, entry.before));
            }
        }
    }

    /// Starts a scan of the table as it is now, in constant time.
    pub(crate) fn start_scan(&mut self) {
        self.scan_id += 1;
        self.scan = Some(Scan::new(self.scan_id, self.objects.len()));
    }

    /// Returns the number of scans that have started.
    pub(super) fn get_scan_id(&self) -> u32 {
        self.scan_id
    }

    pub(crate) fn cancel_scan(&mut self) {
        self.scan = None;
    }

    /// Returns up to about `row_limit` more rows of the scan, or `None` when it has ended.
    pub(crate) fn continue_scan(&mut self, row_limit: usize) -> Option<Vec<RowImage>> {
        let images = self.scan.as_mut()?.take_images(&mut self.objects, row_limit);
        if images.is_empty() {
            self.scan = None;
        }
        self.scan.is_some().then_some(images)
    }
}

fn index_ticking(
    index: &mut SortedList<(usize, ObjectId)>,
    slot: usize,
    (id, object): (ObjectId, &mut Object),
) {
    match object.is_ticking {
        true => index.insert((slot, id)),
        false => index.remove(slot),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;
    use crate::world::JournalEntry;
    use crate::world::sorted_list::{MAX_LEAF_LENGTH, STEP_COUNT};

    type Model = BTreeMap<(ObjectId, RowKey), Vec<u8>>;

    fn read_table(table: &Table) -> Model {
        let objects = table.objects.iter();
        Model::from_iter(objects.flat_map(|(id, object)| {
            object.copy_rows().map(move |(key, value)| ((id, key), value.to_vec()))
        }))
    }

    /// Compares everything that the table derives from its rows with the rows.
    fn check_indexes(table: &Table) {
        let rows = read_table(table);
        let list_rows = |key| rows.iter().filter(move |((_, other), _)| *other == key);
        assert!(table.objects.iter().is_sorted_by_key(|(_, object)| !object.is_present()));
        for ((id, _), row) in list_rows(RowKey::META) {
            let kind = table.get_kind(table.get_slot(table.find_object(*id).unwrap()).1);
            assert_eq!(kind, Some(codec::decode::<Meta>(row).unwrap().kind));
        }
        let ticking = BTreeSet::from_iter(table.list_ticking().map(|(id, _)| id));
        assert!(ticking.iter().eq(list_rows(RowKey::TICKING).map(|((id, _), _)| id)));
        let mut positions = Vec::from_iter(table.indexes.positions.list_positions());
        positions.sort_by_key(|(id, _)| *id);
        let decode_row =
            |((id, _), row): (&(ObjectId, _), &Vec<u8>)| (*id, codec::decode(row).unwrap());
        assert_eq!(positions, Vec::from_iter(list_rows(RowKey::POSITION).map(decode_row)));
        let byte_count: usize = rows.values().map(|row| get_row_bytes(Some(row))).sum();
        let object_bytes = table.objects.iter().map(|(_, object)| object.get_byte_count()).sum();
        assert_eq!([table.get_byte_count(), object_bytes], [byte_count; 2]);
    }

    fn write_random_rows(table: &mut Table, random: &mut Pcg64Mcg, count: usize) {
        for _ in 0..count {
            let kind = ["shop", "mule", "chest"][random.random_range(0..3)];
            let (key, bytes) = match random.random_range(0..7) {
                0 => (RowKey::META, codec::encode(&Meta { kind, migration_count: 0 })),
                1 => (RowKey::GOLD, codec::encode(&(u64::MAX >> random.random_range(0..64)))),
                2 => (RowKey::POSITION, codec::encode(&[random.random_range(0.0..9.0f32); 2])),
                3 => (RowKey::TICKING, Vec::new()),
                key => {
                    (RowKey::new(20, key), vec![random.random(); 13 * random.random_range(0..4)])
                }
            };
            let value = random.random_bool(0.3).then(|| Value::from(&bytes[..]));
            let id = ObjectId(random.random_range(0..30));
            if key.tag == 20
                && table.get_row(id, key).is_some_and(|row| !row.is_empty())
                && random.random()
            {
                let (offset, bytes) = (random.random_range(0..10), [random.random(); 3]);
                let expected = copy_with_patch(table.get_row(id, key).unwrap(), offset, &bytes);
                table.write_patch(table.find_slot(id).unwrap(), key, offset, &bytes);
                assert_eq!(table.get_row(id, key).unwrap()[..], expected[..]);
                continue;
            }
            match &value {
                Some(value) if random.random() => table.set_row(id, key, value),
                value => table.write_row(id, key, value.clone()),
            }
            let mut rows = table.get_object(id).into_iter().flat_map(Object::copy_rows);
            let actual = rows.find(|(other, _)| *other == key).map(|(_, value)| value);
            assert_eq!(actual.as_deref(), value.as_deref());
        }
        check_indexes(table);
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
                let journal = &*journals.push_mut(table.rotate_journal());
                let column_entries = Vec::from_iter(Column::ALL.into_iter().flat_map(|column| {
                    journal.get_column_entries(column).iter().map(move |entry| JournalEntry {
                        object: entry.object,
                        key: column.get_key(),
                        before: encode_word(column, entry.before),
                        after: encode_word(column, entry.after),
                    })
                }));
                for (entry, [before, after]) in journal.list_patches() {
                    let row = replayed.get_mut(&(entry.object, entry.key)).unwrap();
                    assert_eq!(&row[entry.offset..][..before.len()], before, "seed {seed}");
                    row[entry.offset..][..after.len()].copy_from_slice(after);
                }
                for entry in journal.get_row_entries().iter().chain(&column_entries) {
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
            check_indexes(&table);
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
        let JournalEntry { before, after, .. } = &journal.get_row_entries()[0];
        let images = [before.as_deref(), after.as_deref(), table.get_row(id, key).map(|it| &**it)];
        assert_eq!(images, [&[1; 1_000][..], &[2; 1_000], &[3; 1_000]].map(Some));
    }

    #[test]
    fn the_size_of_a_journal_depends_only_on_the_last_write_to_a_row() {
        let measure_journal = |lengths: &[usize]| {
            let (id, key, mut table) = (ObjectId(1), RowKey::new(20, 0), Table::default());
            table.write_row(id, key, Some(Value::from(&[0; 100][..])));
            table.rotate_journal();
            for length in lengths {
                table.set_row(id, key, &Value::from(&vec![1; *length][..]));
            }
            table.get_journal_bytes()
        };
        assert_eq!(measure_journal(&[6, 1_000, 50_000]), measure_journal(&[50_000]));
        assert_eq!(measure_journal(&[50_000, 1_000, 6]), measure_journal(&[6]));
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
