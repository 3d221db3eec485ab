//! Range scans, counts and ranks in an index.

use std::any::type_name;
use std::marker::PhantomData;
use std::ops::{Bound, Range, RangeBounds};

use worldcut_protocol::rows::RowKey;

use super::key::encode_key;
use super::node::{EMPTY_LEAF, count_entries, find_child, insert_entry, is_leaf, list_entries};
use super::{IndexType, OrderedIndex, RowKeyOf, State, encode_entry};
use crate::api::{Context, Error, Key, Result, shorten_type_name};

/// While an index is being built, a read sorts up to this many rows itself.
const MAX_UNINDEXED_ROW_COUNT: usize = 1_024;

/// It compares above the row key that ends any entry.
const AFTER_ROW_KEYS: [u8; 9] = [u8::MAX; 9];

/// Reads one object's [`OrderedIndex`], with the handler's own writes. Each operation takes time
/// logarithmic in the number of rows.
pub struct IndexReader<'a, I> {
    context: &'a Context<'a>,
    root: Root<'a>,
    index: PhantomData<I>,
}

type Root<'a> = std::borrow::Cow<'a, [u8]>;

/// The rows of a range of an index, with their row keys. `skip`, `rev` and `len` visit no row.
pub struct IndexRows<'a, I> {
    reader: &'a IndexReader<'a, I>,
    ranks: Range<usize>,
    /// The last leaf that was read, and the ranks of its entries.
    leaf: (&'a [u8], Range<usize>),
}

impl Context<'_> {
    /// Returns this object's index `I`.
    ///
    /// The first call after a patch that has added or changed `I` starts to build it, at about 40,000
    /// rows a second. Until then it fails with `overloaded` if the object has over 1,024 rows, or with
    /// the error that has stopped the build.
    ///
    /// # Panics
    /// If `I` is not registered.
    pub fn get_index<I: OrderedIndex>(&self) -> Result<IndexReader<'_, I>> {
        self.game.assert_registered::<I>(I::TAG, "add_index");
        let index = IndexType::new::<I>();
        let header = self.read_header(&index);
        let root =
            match header.filter(|it| (it.versions, it.state) == (index.versions, State::Ready)) {
                Some(header) => {
                    header.tree.root.map_or(&EMPTY_LEAF[..], |id| self.read_node::<I>(id)).into()
                }
                None => self.sort_unindexed_rows::<I>(index)?.into(),
            };
        Ok(IndexReader { context: self, root, index: PhantomData })
    }

    /// Requests a build of `index`, and returns a leaf with all of its entries.
    fn sort_unindexed_rows<I: OrderedIndex>(&self, index: IndexType) -> Result<Vec<u8>> {
        let rows = self.list_rows(index.get_component_row_tag());
        let rows = Vec::from_iter(rows.take(MAX_UNINDEXED_ROW_COUNT + 1));
        if !rows.is_empty() {
            self.shard.index_builds.request_build(self.id, index, false);
        }
        if rows.len() > MAX_UNINDEXED_ROW_COUNT {
            let error = self.shard.index_builds.errors.get(&(self.id, I::TAG)).cloned();
            return Err(error.unwrap_or_else(|| self.describe_unbuilt_index::<I>()));
        }
        let entries =
            rows.into_iter().filter_map(|(key, row)| (index.encode_entry)(key, row).transpose());
        let mut entries = entries.collect::<Result<Vec<_>>>()?;
        entries.sort_unstable();
        Ok(entries.iter().fold(EMPTY_LEAF.to_vec(), |mut leaf, entry| {
            let end = leaf.len();
            insert_entry(&mut leaf, end, entry, None);
            leaf
        }))
    }

    fn describe_unbuilt_index<I>(&self) -> Error {
        let name = shorten_type_name(type_name::<I>());
        self.executor.refuse_call(format!("the index {name} of object {} is being built", self.id))
    }

    fn read_node<I: OrderedIndex>(&self, id: u32) -> &[u8] {
        let key = RowKey::new(IndexType::new::<I>().get_row_tag(), id.into());
        self.read_row(key).expect("a ready index has all its nodes")
    }
}

impl<I: OrderedIndex> IndexReader<'_, I> {
    /// Returns the number of rows whose key is in `range`.
    pub fn count_rows(&self, range: impl RangeBounds<I::Key>) -> usize {
        self.find_ranks(range).len()
    }

    /// Returns the number of rows that precede the row with `row_key`, if the index has that.
    pub fn find_rank(&self, row_key: RowKeyOf<I>) -> Result<Option<usize>> {
        let Some(value) = self.context.find::<I::Component>(row_key)? else { return Ok(None) };
        let Some(entry) = encode_entry::<I>(row_key.to_u64(), &value)? else { return Ok(None) };
        match self.search_entry(&entry) {
            (rank, true) => Ok(Some(rank)),
            (_, false) => Err(self.report_stale_index()),
        }
    }

    /// Lists the rows whose key is in `range`, in ascending order.
    pub fn list_rows(&self, range: impl RangeBounds<I::Key>) -> IndexRows<'_, I> {
        IndexRows { reader: self, ranks: self.find_ranks(range), leaf: (&[], 0..0) }
    }

    fn find_ranks(&self, range: impl RangeBounds<I::Key>) -> Range<usize> {
        let count_below = |key, suffix: &[u8]| {
            let mut bytes = encode_key(key);
            bytes.extend_from_slice(suffix);
            self.search_entry(&bytes).0
        };
        let start = match range.start_bound() {
            Bound::Included(key) => count_below(key, &[]),
            Bound::Excluded(key) => count_below(key, &AFTER_ROW_KEYS),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(key) => count_below(key, &AFTER_ROW_KEYS),
            Bound::Excluded(key) => count_below(key, &[]),
            Bound::Unbounded => count_entries(&self.root) as usize,
        };
        start..end.max(start)
    }

    /// Returns the number of entries below `target`, and whether one equals it.
    fn search_entry(&self, target: &[u8]) -> (usize, bool) {
        let (mut node, mut rank) = (&*self.root, 0);
        while !is_leaf(node) {
            let (_, child, count) = find_child(node, target);
            (node, rank) = (self.context.read_node::<I>(child.id), rank + count as usize);
        }
        let next = list_entries(node).find(|entry| {
            rank += usize::from(entry.bytes < target);
            entry.bytes >= target
        });
        (rank, next.is_some_and(|entry| entry.bytes == target))
    }

    /// Returns the leaf that has the entry with `rank`, and the ranks of all its entries.
    fn find_leaf(&self, rank: usize) -> (&[u8], Range<usize>) {
        let (mut node, mut first_rank) = (&*self.root, 0);
        while !is_leaf(node) {
            for child in list_entries(node).filter_map(|entry| entry.child) {
                if rank < first_rank + child.count as usize {
                    node = self.context.read_node::<I>(child.id);
                    break;
                }
                first_rank += child.count as usize;
            }
        }
        (node, first_rank..first_rank + count_entries(node) as usize)
    }

    /// Handles an entry that `get_key` no longer yields: the object has come from a server with another
    /// build, or that function depends on more than its arguments.
    fn report_stale_index(&self) -> Error {
        self.context.shard.index_builds.request_build(self.context.id, IndexType::new::<I>(), true);
        self.context.describe_unbuilt_index::<I>()
    }
}

impl<I: OrderedIndex> IndexRows<'_, I> {
    fn read_row(&mut self, rank: usize) -> Result<(RowKeyOf<I>, I::Component)> {
        if !self.leaf.1.contains(&rank) {
            self.leaf = self.reader.find_leaf(rank);
        }
        let entry = list_entries(self.leaf.0).nth(rank - self.leaf.1.start);
        let entry = entry.expect("the leaf has this rank").bytes;
        let key = u64::from_be_bytes(*entry.last_chunk().expect("an entry ends with its row key"));
        match self.reader.context.find::<I::Component>(Key::from_u64(key))? {
            Some(value) if encode_entry::<I>(key, &value)?.as_deref() == Some(entry) => {
                Ok((Key::from_u64(key), value))
            }
            _ => Err(self.reader.report_stale_index()),
        }
    }
}

impl<I: OrderedIndex> Iterator for IndexRows<'_, I> {
    type Item = Result<(RowKeyOf<I>, I::Component)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.nth(0)
    }

    fn nth(&mut self, skipped_count: usize) -> Option<Self::Item> {
        self.ranks.nth(skipped_count).map(|rank| self.read_row(rank))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.ranks.size_hint()
    }
}

impl<I: OrderedIndex> DoubleEndedIterator for IndexRows<'_, I> {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.nth_back(0)
    }

    fn nth_back(&mut self, skipped_count: usize) -> Option<Self::Item> {
        self.ranks.nth_back(skipped_count).map(|rank| self.read_row(rank))
    }
}

impl<I: OrderedIndex> ExactSizeIterator for IndexRows<'_, I> {}
