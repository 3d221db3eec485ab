//! The rows that a running handler has changed, and reads of its object through them.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;

use worldcut_protocol::columns::{Column, Columns, Word};
use worldcut_protocol::rows::{PocketNumber, RowKey, tag, unpack_balance_key};

use super::object::{PocketIndex, copy_with_patch, get_row_bytes, get_word_bytes};
use super::sorted_list::SortedList;
use super::{Object, Value};
use crate::api::ATTACHED_POCKET;

/// A search that passes fewer staged keys records no range, and so allocates nothing.
const MIN_SKIPPED_COUNT: usize = 4;

/// Keys of an object that can be searched in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sequence {
    Tag(u32),
    Pocket(PocketNumber),
}

/// A write to a range of a stored row that is not staged otherwise.
struct Patch {
    key: RowKey,
    offset: usize,
    /// The whole row, which is copied only if the handler reads it.
    patched_row: OnceCell<Value>,
}

#[derive(Default)]
pub(crate) struct StagedRows {
    /// Increases with each write, removal and patch. It is never reset.
    pub(super) change_count: u64,
    patch: Option<Patch>,
    patch_bytes: Vec<u8>,
    words: Columns<Option<Word>>,
    /// The rows that are in no [`Column`].
    writes: SortedList<(RowKey, Value)>,
    /// Separate from `writes`, so that a search there never has to pass them. No key is in both.
    removals: SortedList<(RowKey, ())>,
    /// The items in `writes`.
    pockets: PocketIndex,
    /// The start and exclusive end of ranges in which each of the object's keys is staged. Without
    /// them, a loop that removes the first row would pass all earlier removals each time.
    staged_ranges: RefCell<BTreeMap<(Sequence, u64), u64>>,
}

impl StagedRows {
    #[inline]
    pub(super) fn clear(&mut self) {
        self.words = Columns::default();
        self.patch = None;
        self.writes.clear();
        self.removals.clear();
        self.pockets.clear();
        if !self.staged_ranges.get_mut().is_empty() {
            self.staged_ranges.get_mut().clear();
        }
    }

    #[inline]
    pub(crate) fn write_word(&mut self, column: Column, word: Word) {
        self.change_count += 1;
        self.words[column as usize] = Some(word);
    }

    #[inline]
    pub(super) fn get_written_word(&self, column: Column) -> Option<Word> {
        self.words[column as usize]
    }

    /// Reads a column of `object` as it would be after a commit.
    #[inline]
    pub(crate) fn read_word(&self, object: &Object, column: Column) -> Word {
        self.get_written_word(column).unwrap_or(object.get_word(column))
    }

    /// Returns the key, offset and bytes of a write that [`Self::drain`] leaves out.
    #[inline]
    pub(super) fn get_patch(&self) -> Option<(RowKey, usize, &[u8])> {
        self.patch.as_ref().map(|patch| (patch.key, patch.offset, &self.patch_bytes[..]))
    }

    /// Returns whether the handler has written or removed a whole row that is in no [`Column`].
    #[inline]
    pub(super) fn has_row_changes(&self) -> bool {
        !(self.writes.is_empty() && self.removals.is_empty())
    }

    /// Returns whether the handler has written or removed a balance or an item.
    pub(super) fn has_asset_changes(&self) -> bool {
        let written = self.writes.find_from(RowKey::GOLD).map(|(key, _)| key.tag);
        let removed = self.removals.find_from(RowKey::GOLD).map(|(key, ())| key.tag);
        let is_asset = |row_tag| matches!(row_tag, Some(tag::BALANCE | tag::ITEM));
        self.get_written_word(Column::Gold).is_some() || is_asset(written) || is_asset(removed)
    }

    /// Removes and returns those changes. `None` removes a row.
    pub(super) fn drain(&mut self) -> impl Iterator<Item = (RowKey, Option<Value>)> {
        let removals = self.removals.drain().map(|(key, ())| (key, None));
        removals.chain(self.writes.drain().map(|(key, value)| (key, Some(value))))
    }

    /// Returns the change if it is a single write of a short row, as that of most handlers is.
    #[inline]
    pub(super) fn get_only_write(&self) -> Option<&(RowKey, Value)> {
        match (self.writes.get_first_leaf(), self.removals.get_first_leaf()) {
            ([write @ (_, Value::Inline { .. })], []) if self.writes.is_flat() => Some(write),
            _ => None,
        }
    }

    #[inline(always)]
    pub(crate) fn write_row(&mut self, key: RowKey, value: Value) {
        debug_assert_eq!(Column::from_key(key), None, "use `write_word` for {key:?}");
        self.change_count += 1;
        self.patch.take_if(|patch| patch.key == key);
        let (index, old) = self.writes.search_mut(key);
        self.pockets.update_row(key, old.as_ref().map(|(_, old)| old), Some(&value));
        if let Some((_, old)) = old {
            *old = value;
        } else {
            self.writes.insert_at(index, (key, value));
            self.removals.remove(key);
        }
    }

    pub(crate) fn remove_row(&mut self, object: &Object, key: RowKey) {
        self.change_count += 1;
        self.patch.take_if(|patch| patch.key == key);
        if let (index, Some((_, old))) = self.writes.search_mut(key) {
            self.pockets.update_row(key, Some(old), None);
            self.writes.remove_at(index, key);
            if get_stored_row(object, key).is_none() {
                return;
            }
        }
        self.removals.insert((key, ()));
    }

    /// Overwrites a range of a row of `object`. Returns `None` if the row lacks that range.
    /// A handler's first patch does not copy its row, and no row is copied more than twice.
    pub(crate) fn patch_row(
        &mut self,
        object: &Object,
        key: RowKey,
        offset: usize,
        bytes: &[u8],
    ) -> Option<()> {
        self.read_row(object, key)?.get(offset..)?.get(..bytes.len())?;
        self.change_count += 1;
        if let (_, Some((_, row))) = self.writes.search_mut(key) {
            row.make_mut()[offset..][..bytes.len()].copy_from_slice(bytes);
        } else if self.patch.is_none() {
            self.patch = Some(Patch { key, offset, patched_row: OnceCell::new() });
            bytes.clone_into(&mut self.patch_bytes);
        } else {
            self.write_row(key, copy_with_patch(self.read_row(object, key)?, offset, bytes));
        }
        Some(())
    }

    /// Reads a row of `object` as it would be after a commit.
    #[inline]
    pub(crate) fn read_row<'a>(&'a self, object: &'a Object, key: RowKey) -> Option<&'a [u8]> {
        match self.writes.get(key) {
            Some((_, value)) => Some(value),
            None if self.removals.get(key).is_some() => None,
            None => get_stored_row(object, key).map(|row| &**self.apply_patch(key, row)),
        }
    }

    /// Reads the first row with `tag` and a key above `after`, as it would be after a commit.
    pub(crate) fn read_next_row<'a>(
        &'a self,
        object: &'a Object,
        tag: u32,
        after: Option<u64>,
    ) -> Option<(u64, &'a [u8])> {
        let first = get_first_key(after)?;
        let written = self.writes.find_from(RowKey::new(tag, first));
        let written = written.filter(|(key, _)| key.tag == tag).map(|(key, row)| (key.key, row));
        let stored = self.find_unstaged(Sequence::Tag(tag), first, |key| object.find_row(tag, key));
        choose_lower(written, stored)
            .map(|(key, row)| (key, &**self.apply_patch(RowKey::new(tag, key), row)))
    }

    /// Returns the lowest id above `after` of an item in `pocket`, as it would be after a commit.
    pub(crate) fn find_next_item(
        &self,
        object: &Object,
        pocket: PocketNumber,
        after: Option<u64>,
    ) -> Option<u64> {
        let first = get_first_key(after)?;
        let written = self.pockets.find_item(pocket, first).map(|item| (item, ()));
        let find_stored = |first| object.find_item(pocket, first).map(|item| (item, ()));
        let stored = self.find_unstaged(Sequence::Pocket(pocket), first, find_stored);
        choose_lower(written, stored).map(|(item, ())| item)
    }

    /// Lists the rows from `first` on that the handler has written, in key order.
    pub(crate) fn list_written_rows(&self, first: RowKey) -> impl Iterator<Item = (RowKey, &[u8])> {
        self.writes.list_from(first).map(|(key, value)| (*key, &**value))
    }

    /// Lists the items in `pocket` whose rows the handler has written, in id order.
    pub(crate) fn list_written_items(&self, pocket: PocketNumber) -> impl Iterator<Item = u64> {
        let find_next = move |item: &u64| self.pockets.find_item(pocket, item.checked_add(1)?);
        std::iter::successors(self.pockets.find_item(pocket, 0), find_next)
    }

    /// Returns whether `object` would have an item in a pocket below `limit` after a commit. All
    /// of its committed items must be in such pockets.
    pub(crate) fn has_item_below(&self, object: &Object, limit: PocketNumber) -> bool {
        let find_stored = |first| object.find_row(tag::ITEM, first);
        self.pockets.get_first_pocket().is_some_and(|pocket| pocket < limit)
            || self.find_unstaged(Sequence::Tag(tag::ITEM), 0, find_stored).is_some()
    }

    /// Returns the size that `object` would have after a commit, if that is above `limit`.
    #[inline]
    pub(crate) fn find_excess_size(&self, object: &Object, limit: usize) -> Option<usize> {
        let max_word_bytes = Column::ALL.map(|column| get_word_bytes(column, Word(u64::MAX)));
        let writes = self.writes.get_first_leaf().iter().map(|(_, row)| get_row_bytes(Some(row)));
        let max_added_bytes: usize = writes.sum::<usize>() + max_word_bytes.iter().sum::<usize>();
        if self.writes.is_flat() && object.get_byte_count() + max_added_bytes <= limit {
            return None;
        }
        Some(self.measure_object(object)).filter(|size| *size > limit)
    }

    #[cold]
    fn measure_object(&self, object: &Object) -> usize {
        let measure_row = |key: RowKey, value: Option<&Value>| match key.tag {
            tag::ACTION => 0,
            _ => get_row_bytes(value.map(|value| &**value)),
        };
        let writes = self.writes.list_from(RowKey::META).map(|(key, value)| (*key, Some(value)));
        let removals = self.removals.list_from(RowKey::META).map(|(key, ())| (*key, None));
        let mut size = object.get_byte_count();
        for (key, value) in writes.chain(removals) {
            size = size + measure_row(key, value) - measure_row(key, object.get_row(key));
        }
        for column in Column::ALL {
            size += get_word_bytes(column, self.read_word(object, column));
            size -= get_word_bytes(column, object.get_word(column));
        }
        size
    }

    /// Returns `row`, which has `key`, with the patch if that is for this row.
    #[inline]
    fn apply_patch<'a>(&'a self, key: RowKey, row: &'a Value) -> &'a Value {
        self.patch.as_ref().filter(|patch| patch.key == key).map_or(row, |patch| {
            patch.patched_row.get_or_init(|| copy_with_patch(row, patch.offset, &self.patch_bytes))
        })
    }

    fn is_staged(&self, key: RowKey) -> bool {
        self.writes.get(key).is_some() || self.removals.get(key).is_some()
    }

    /// Returns the object's entry of `sequence` with the lowest key from `first` on that is not
    /// staged. `find_stored` returns its entry with the lowest key from its argument on.
    #[inline]
    fn find_unstaged<T>(
        &self,
        sequence: Sequence,
        first: u64,
        find_stored: impl Fn(u64) -> Option<(u64, T)>,
    ) -> Option<(u64, T)> {
        let tag = if let Sequence::Tag(tag) = sequence { tag } else { tag::ITEM };
        let is_staged = |key| self.is_staged(RowKey::new(tag, key));
        let found = find_stored(first)?;
        if !is_staged(found.0) {
            return Some(found);
        }
        // A key stays staged until the handler ends, so a recorded range stays valid.
        let mut ranges = self.staged_ranges.borrow_mut();
        let (mut range, mut skipped_count) = (found.0..found.0, 0);
        let unstaged = loop {
            let known = ranges.range((sequence, 0)..=(sequence, range.end)).next_back();
            if let Some((&(_, start), &end)) = known.filter(|(_, end)| **end >= range.end) {
                ranges.remove(&(sequence, start));
                (range, skipped_count) = (range.start.min(start)..end, MIN_SKIPPED_COUNT);
            }
            match find_stored(range.end) {
                Some((u64::MAX, _)) if is_staged(u64::MAX) => break None,
                Some((key, _)) if is_staged(key) => range.end = key + 1,
                unstaged => break unstaged,
            }
            skipped_count += 1;
        };
        if skipped_count >= MIN_SKIPPED_COUNT {
            ranges.insert((sequence, range.start), range.end);
        }
        unstaged
    }
}

/// Most requests carry gold, and no balance of the attached pocket is ever committed, so the search
/// for one is skipped.
fn get_stored_row(object: &Object, key: RowKey) -> Option<&Value> {
    let is_attached = key.tag == tag::BALANCE && unpack_balance_key(key.key).0 == ATTACHED_POCKET;
    if is_attached { None } else { object.get_row(key) }
}

fn get_first_key(after: Option<u64>) -> Option<u64> {
    after.map_or(Some(0), |key| key.checked_add(1))
}

fn choose_lower<T>(left: Option<(u64, T)>, right: Option<(u64, T)>) -> Option<(u64, T)> {
    match (left, right) {
        (Some(left), Some(right)) if right.0 < left.0 => Some(right),
        (left, right) => left.or(right),
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;
    use worldcut_protocol::ids::{ObjectId, ShardId};

    use super::*;
    use crate::api::{Blob, Context, Error};
    use crate::testing::TestWorld;

    struct Canvas;

    impl Blob for Canvas {
        const TAG: u32 = 1;
    }

    type Model = BTreeMap<u64, Vec<u8>>;

    fn check_blobs(context: &Context, expected: &Model) {
        let found = (0..3).filter_map(|key| Some((key, context.get_blob::<Canvas>(key)?.to_vec())));
        let rows = context.list_rows(tag::FIRST_COMPONENT + Canvas::TAG);
        let listed = rows.map(|(key, row)| (key, row[1..].to_vec()));
        assert_eq!([&Model::from_iter(found), &Model::from_iter(listed)], [expected; 2]);
    }

    fn edit_blob(context: &mut Context, model: &mut Model, random: &mut Pcg64Mcg) {
        let (key, offset, byte) =
            (random.random_range(0..3), random.random_range(0..60), random.random());
        match random.random_range(0..8) {
            0 => {
                context.remove_blob::<Canvas>(key);
                model.remove(&key);
            }
            1 | 2 => {
                context.set_blob::<Canvas>(key, &vec![byte; offset]);
                model.insert(key, vec![byte; offset]);
            }
            _ => {
                let range = model.get_mut(&key).and_then(|row| row.get_mut(offset / 2..offset));
                let result =
                    context.patch_blob::<Canvas>(key, offset / 2, &vec![byte; offset - offset / 2]);
                assert_eq!(result.ok(), range.map(|range| range.fill(byte)));
            }
        }
    }

    #[test]
    fn patches_are_read_committed_discarded_and_undone_like_whole_rows() {
        let mut world = TestWorld::new(|game| game.add_blob::<Canvas>());
        let (object, mut random) = (ObjectId::from_zone(ShardId(0)), Pcg64Mcg::seed_from_u64(1));
        let (mut committed, mut saved) = (Model::new(), Model::new());
        for _ in 0..5_000 {
            let (mut staged, is_committed) = (committed.clone(), random.random_bool(0.8));
            let result = world.run_handler(object, |context| {
                for _ in 0..random.random_range(1..5) {
                    check_blobs(context, &staged);
                    edit_blob(context, &mut staged, &mut random);
                }
                is_committed.then_some(()).ok_or(Error::new("aborted", "the test aborts"))
            });
            assert_eq!(
                result.err().map(|error| error.code),
                (!is_committed).then(|| "aborted".into())
            );
            committed = if is_committed { staged } else { committed };
            match random.random_range(0..8) {
                0 | 1 => {
                    world.take_snapshot();
                    saved.clone_from(&committed);
                }
                2 => {
                    world.roll_back();
                    committed.clone_from(&saved);
                }
                _ => {}
            }
        }
    }
}
