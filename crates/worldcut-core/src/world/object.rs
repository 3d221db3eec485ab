//! The rows of one object.

use worldcut_protocol::codec;
use worldcut_protocol::columns::{Column, Columns, Word};
use worldcut_protocol::rows::{Meta, PocketNumber, RowKey, tag};
use worldcut_protocol::topology::Position;

use super::Value;
use super::prefetch::prefetch_value;
use super::sorted_list::{Keyed, NEAR_COUNT, SortedList};

/// The size of a row's object id, tag and key.
pub(super) const ROW_KEY_BYTES: usize = 20;

/// What an action's row counts for beside its bytes. It bounds the number of such rows.
const RESULT_ROW_COST: usize = 1 << 10;

/// Returns the size of a row for limits and statistics.
pub(super) fn get_row_bytes(value: Option<&[u8]>) -> usize {
    value.map_or(0, |value| ROW_KEY_BYTES + value.len())
}

/// Like [`get_row_bytes`], for the row of `column`.
#[inline]
pub(super) fn get_word_bytes(column: Column, word: Word) -> usize {
    column.measure_row(word).map_or(0, |length| ROW_KEY_BYTES + length)
}

/// Returns the row that `word` stands for.
pub(super) fn encode_word(column: Column, word: Word) -> Option<Value> {
    match column {
        Column::Gold => (word != Word::ABSENT).then(|| Value::encode(&word.0, &mut Vec::new())),
        Column::Position => Some(Value::encode(&word.to_position()?, &mut Vec::new())),
    }
}

/// Returns a copy of `row` that has `bytes` at `offset`.
pub(super) fn copy_with_patch(row: &[u8], offset: usize, bytes: &[u8]) -> Value {
    let mut copy = Value::from(row);
    copy.make_mut()[offset..][..bytes.len()].copy_from_slice(bytes);
    copy
}

pub(super) struct Row {
    key: u64,
    tag: u32,
    /// The number of this row's last journal entry. Numbers continue from one journal to the
    /// next, so a cut does not have to reset it.
    pub entry_number: u32,
    pub value: Value,
}

impl Keyed for Row {
    type Key = RowKey;

    fn get_key(&self) -> RowKey {
        RowKey::new(self.tag, self.key)
    }

    /// Items are most of an object's rows. Balances precede them, and components come last.
    #[inline]
    fn is_near_end(key: RowKey) -> bool {
        key.tag > tag::ITEM
    }
}

/// The ids of items, by pocket. An item's row is keyed by its id alone.
#[derive(Default)]
pub(super) struct PocketIndex(SortedList<((PocketNumber, u64), ())>);

impl PocketIndex {
    /// Accounts for a row that changes from `before` to `after`.
    #[inline]
    pub(super) fn update_row(
        &mut self,
        key: RowKey,
        before: Option<&Value>,
        after: Option<&Value>,
    ) {
        if key.tag == tag::ITEM {
            self.move_item(key.key, before.map(peek_pocket), after.map(peek_pocket));
        }
    }

    fn move_item(&mut self, item: u64, from: Option<PocketNumber>, to: Option<PocketNumber>) {
        if let Some(pocket) = from.filter(|_| from != to) {
            self.0.remove((pocket, item));
        }
        if let Some(pocket) = to.filter(|_| from != to) {
            self.0.insert(((pocket, item), ()));
        }
    }

    /// Returns the lowest id from `first` on of an item in `pocket`.
    pub(super) fn find_item(&self, pocket: PocketNumber, first: u64) -> Option<u64> {
        let ((found_pocket, item), ()) = self.0.find_from((pocket, first))?;
        (*found_pocket == pocket).then_some(*item)
    }

    /// Returns the lowest pocket that has an item.
    pub(super) fn get_first_pocket(&self) -> Option<PocketNumber> {
        self.0.get_first_leaf().first().map(|((pocket, _), ())| *pocket)
    }

    pub(super) fn clear(&mut self) {
        self.0.clear();
    }
}

/// Returns the first field of an encoded [`worldcut_protocol::rows::ItemRow`].
fn peek_pocket(row: &Value) -> PocketNumber {
    codec::decode_next(&mut &row[..]).expect("only the engine writes item rows")
}

/// The rows that a shard has for one object id: the object, its directory entry, or both.
///
/// A payment or a step reads and writes only this struct, which is an element of a dense array.
pub(crate) struct Object {
    words: Columns<Word>,
    /// See [`Row::entry_number`].
    pub(super) entry_numbers: Columns<u32>,
    /// The rows that are in no [`Column`].
    rows: SortedList<Row>,
    /// Present while the object [is large](Self::is_large). A small one searches its rows.
    pockets: Option<Box<PocketIndex>>,
    /// Without the rows of actions, whose number the client chooses and not the game.
    byte_count: usize,
    result_cost: u32,
    /// The last scan that has reached this object, or that started before it existed.
    pub(super) scan_id: u32,
    /// The index of the kind in the table's list, or [`Self::NO_KIND`] without a meta row.
    pub(super) kind_index: u32,
    /// The object's index in its bucket of the spatial index, if it has a position.
    pub(super) index_in_bucket: u32,
    /// An index in the log of position changes, which counts only if that entry is the object's.
    pub(super) change_index: u32,
    pub(super) is_ticking: bool,
    /// Stands for the last tick of its tick handler in this shard. 0 if there was none since a load.
    pub(super) tick_stamp: u16,
}

// A world has tens of millions of objects, and several rows in each.
const _: () = assert!(size_of::<Object>() <= 88 && size_of::<Row>() <= 40);

impl Object {
    pub(super) const NO_KIND: u32 = u32::MAX;

    pub(super) fn new(scan_id: u32) -> Self {
        Self {
            words: Columns::default(),
            entry_numbers: Columns::default(),
            rows: SortedList::default(),
            pockets: None,
            byte_count: 0,
            result_cost: 0,
            scan_id,
            kind_index: Self::NO_KIND,
            index_in_bucket: 0,
            change_index: 0,
            is_ticking: false,
            tick_stamp: 0,
        }
    }

    /// Makes room for `row_count` rows, unless the object has some already.
    #[inline]
    pub(super) fn allocate_rows(&mut self, row_count: usize) {
        if self.rows.is_empty() {
            self.rows = SortedList::with_capacity(row_count);
        }
    }

    /// Makes room for `row_count` more rows.
    pub(super) fn reserve_rows(&mut self, row_count: usize) {
        self.rows.reserve(row_count);
    }

    pub(super) fn shrink_rows(&mut self) {
        self.rows.shrink_to_fit();
    }

    #[inline]
    pub(crate) fn get_word(&self, column: Column) -> Word {
        self.words[column as usize]
    }

    #[inline]
    pub(crate) fn get_position(&self) -> Option<Position> {
        self.get_word(Column::Position).to_position()
    }

    /// Returns the old word, and the change of the object's size.
    #[inline(always)]
    pub(super) fn replace_word(&mut self, column: Column, after: Word) -> (Word, isize) {
        let before = std::mem::replace(&mut self.words[column as usize], after);
        let added_bytes =
            get_word_bytes(column, after) as isize - get_word_bytes(column, before) as isize;
        self.byte_count = self.byte_count.wrapping_add_signed(added_bytes);
        (before, added_bytes)
    }

    /// `key` must not be that of a [`Column`].
    #[inline]
    pub(crate) fn get_row(&self, key: RowKey) -> Option<&Value> {
        debug_assert_eq!(Column::from_key(key), None, "use `get_word` for {key:?}");
        self.rows.get(key).map(|row| &row.value)
    }

    /// Lists the rows from `first` on that are in no [`Column`], in key order.
    pub(crate) fn list_rows(&self, first: RowKey) -> impl Iterator<Item = (RowKey, &Value)> {
        self.rows.list_from(first).map(|row| (row.get_key(), &row.value))
    }

    /// Returns every row: those of [`Self::list_rows`], and then those of the columns.
    pub(crate) fn copy_rows(&self) -> impl Iterator<Item = (RowKey, Value)> {
        let rows = self.list_rows(RowKey::META).map(|(key, value)| (key, value.clone()));
        rows.chain(self.encode_words())
    }

    /// Returns the rows of the columns.
    pub(crate) fn encode_words(&self) -> impl Iterator<Item = (RowKey, Value)> {
        let encode_row =
            |column: Column| Some((column.get_key(), encode_word(column, self.get_word(column))?));
        Column::ALL.into_iter().filter_map(encode_row)
    }

    /// Returns the row with `tag` that has the lowest key from `first` on.
    pub(super) fn find_row(&self, tag: u32, first: u64) -> Option<(u64, &Value)> {
        let row = self.rows.find_from(RowKey::new(tag, first))?;
        (row.tag == tag).then_some((row.key, &row.value))
    }

    /// Returns the lowest id from `first` on of an item in `pocket`.
    pub(super) fn find_item(&self, pocket: PocketNumber, first: u64) -> Option<u64> {
        if let Some(pockets) = &self.pockets {
            return pockets.find_item(pocket, first);
        }
        let rows = self.rows.list_from(RowKey::new(tag::ITEM, first));
        let mut items = rows.take_while(|row| row.tag == tag::ITEM);
        items.find(|row| peek_pocket(&row.value) == pocket).map(|row| row.key)
    }

    /// Returns `None` if the object itself is not in this shard.
    pub(crate) fn get_meta(&self) -> Option<Meta<'_>> {
        self.is_present().then(|| codec::decode(&self.rows.get_first_leaf()[0].value).ok())?
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the size of the unacknowledged actions' rows, with [`RESULT_ROW_COST`] for each.
    pub(crate) fn get_result_cost(&self) -> usize {
        self.result_cost as usize
    }

    /// Returns the part of [`Self::get_result_cost`] that the action rows with `keys` have.
    pub(crate) fn sum_result_costs(&self, keys: std::ops::Range<RowKey>) -> usize {
        let rows = self.list_rows(keys.start).take_while(|(key, _)| *key < keys.end);
        rows.map(|(_, row)| get_row_bytes(Some(row)) + RESULT_ROW_COST).sum()
    }

    /// Prefetches the meta row, the balances that follow it, and the components.
    #[inline]
    pub(crate) fn prefetch_outer_rows(&self) {
        let leaf = self.rows.get_first_leaf();
        prefetch_value(&leaf[..leaf.len().min(NEAR_COUNT)]);
        self.prefetch_components();
    }

    /// Prefetches the last rows, which are those of the components.
    #[inline]
    pub(crate) fn prefetch_components(&self) {
        let leaf = self.rows.get_first_leaf();
        prefetch_value(&leaf[leaf.len().saturating_sub(NEAR_COUNT)..]);
    }

    pub(super) fn is_present(&self) -> bool {
        self.kind_index != Self::NO_KIND
    }

    pub(super) fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.words == [Word::ABSENT; _]
    }

    /// Returns whether the object may have too many rows to visit them all in one operation.
    pub(super) fn is_large(&self) -> bool {
        !self.rows.is_flat()
    }

    /// Sets or removes a row. Unless that changes nothing, `record` gets the old row and the new
    /// value, and returns the number of their journal entry.
    #[inline]
    pub(super) fn write_row(
        &mut self,
        key: RowKey,
        mut after: Option<Value>,
        record: impl FnOnce(Option<&Row>, &Option<Value>) -> u32,
    ) {
        let (index, mut old_row) = self.rows.search_mut(key);
        match (&mut old_row, &mut after) {
            (None, None) => return,
            // The row keeps its allocation, and the short-lived before-image gets the new one.
            // Otherwise each write leaves a hole that the allocator is slow to reuse.
            (Some(row), Some(after)) => row.value.swap_allocations(after),
            _ => {}
        }
        let before = old_row.as_deref().map(|row| &row.value);
        if let Some(pockets) = &mut self.pockets {
            pockets.update_row(key, before, after.as_ref());
        }
        let old_bytes = get_row_bytes(before.map(|value| &**value));
        let new_bytes = get_row_bytes(after.as_deref());
        if key.tag == tag::ACTION {
            let get_cost = |bytes| if bytes == 0 { 0 } else { (bytes + RESULT_ROW_COST) as u32 };
            self.result_cost = self.result_cost + get_cost(new_bytes) - get_cost(old_bytes);
        } else {
            self.byte_count = self.byte_count + new_bytes - old_bytes;
        }
        let entry_number = record(old_row.as_deref(), &after);
        let build_row = |value| Row { key: key.key, tag: key.tag, entry_number, value };
        match (old_row, after) {
            (Some(row), Some(value)) => return *row = build_row(value),
            (None, Some(value)) => self.rows.insert_at(index, build_row(value)),
            (_, None) => self.rows.remove_at(index, key),
        }
        if self.is_large() != self.pockets.is_some() {
            self.pockets = self.is_large().then(|| Box::new(self.build_pocket_index()));
        }
    }

    /// Returns the row with `key` if writing `value` to it changes no size, kind or pocket.
    #[inline]
    pub(super) fn find_overwritable_row(&mut self, key: RowKey, value: &Value) -> Option<&mut Row> {
        if matches!(key.tag, tag::META | tag::ITEM) || matches!(value, Value::Shared(_)) {
            return None;
        }
        self.rows.search_mut(key).1.filter(|row| row.value.len() == value.len())
    }

    /// Returns a component's row, whose length the caller must not change.
    pub(super) fn get_row_mut(&mut self, key: RowKey) -> Option<&mut Row> {
        self.rows.search_mut(key).1
    }

    #[cold]
    fn build_pocket_index(&self) -> PocketIndex {
        let mut pockets = PocketIndex::default();
        self.list_rows(RowKey::META)
            .for_each(|(key, row)| pockets.update_row(key, None, Some(row)));
        pockets
    }
}
