//! An ordered collection that is a plain `Vec` while it is small, and a B+ tree above that.
//!
//! A `BTreeMap` of single elements would allocate eleven slots for the smallest object, and leave
//! a large one's nodes half empty (`journal/decisions/large-objects.md`).

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

/// A leaf with more elements is split. It bounds how many elements one edit moves.
pub(crate) const MAX_LEAF_LENGTH: usize = 256;

/// A search first tries this many elements at one end of a leaf. That spares an object's balances
/// and components the cache misses of a binary search through its items.
pub(super) const NEAR_COUNT: usize = 3;

pub(super) trait Keyed {
    type Key: Copy + Ord;

    fn get_key(&self) -> Self::Key;

    /// Returns whether `key` is more likely among the last elements than among the first.
    #[inline]
    fn is_near_end(_key: Self::Key) -> bool {
        false
    }
}

impl<K: Copy + Ord, V> Keyed for (K, V) {
    type Key = K;

    fn get_key(&self) -> K {
        self.0
    }
}

/// Elements with distinct keys, in key order. It has the size of a `Vec`.
pub(super) enum SortedList<T: Keyed> {
    Flat(Vec<T>),
    Tree(Box<Tree<T>>),
}

/// At least two leaves, none of them empty.
pub(super) struct Tree<T: Keyed> {
    first_leaf: Vec<T>,
    /// Each leaf under the lowest key that it may hold.
    later_leaves: BTreeMap<T::Key, Vec<T>>,
}

/// The index of a key within its leaf. It is valid until the list changes.
pub(super) struct LeafIndex(usize);

impl<T: Keyed> Default for SortedList<T> {
    fn default() -> Self {
        Self::Flat(Vec::new())
    }
}

impl<T: Keyed> SortedList<T> {
    pub(super) fn with_capacity(capacity: usize) -> Self {
        Self::Flat(Vec::with_capacity(capacity.min(MAX_LEAF_LENGTH)))
    }

    /// Makes room for `count` more elements, as far as they fit in a flat list.
    pub(super) fn reserve(&mut self, count: usize) {
        if let Self::Flat(leaf) = self {
            leaf.reserve_exact(count.min(MAX_LEAF_LENGTH + 1 - leaf.len()));
        }
    }

    /// Releases the unused capacity of a flat list. The leaves of a tree shrink by themselves.
    pub(super) fn shrink_to_fit(&mut self) {
        if let Self::Flat(leaf) = self {
            leaf.shrink_to_fit();
        }
    }

    pub(super) fn is_flat(&self) -> bool {
        matches!(self, Self::Flat(_))
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        matches!(self, Self::Flat(leaf) if leaf.is_empty())
    }

    /// Returns some of the lowest elements: at least one, unless the list is empty.
    pub(super) fn get_first_leaf(&self) -> &[T] {
        match self {
            Self::Flat(leaf) => leaf,
            Self::Tree(tree) => &tree.first_leaf,
        }
    }

    #[inline]
    pub(super) fn get(&self, key: T::Key) -> Option<&T> {
        self.get_leaf_from(key).first().filter(|element| element.get_key() == key)
    }

    /// Returns the element with the lowest key from `first` on.
    #[inline]
    pub(super) fn find_from(&self, first: T::Key) -> Option<&T> {
        self.get_leaf_from(first).first().or_else(|| self.get_next_leaf(first)?.first())
    }

    /// Lists the elements with keys from `first` on.
    pub(super) fn list_from(&self, first: T::Key) -> impl Iterator<Item = &T> {
        let (mut elements, mut leaf_key) = (self.get_leaf_from(first).iter(), first);
        std::iter::from_fn(move || {
            count_steps(1);
            elements.next().or_else(|| {
                let leaf = self.get_next_leaf(leaf_key)?;
                (elements, leaf_key) = (leaf.iter(), leaf[0].get_key());
                elements.next()
            })
        })
    }

    /// Adds `element`, or replaces the one with its key.
    pub(super) fn insert(&mut self, element: T) {
        match self.search_mut(element.get_key()) {
            (_, Some(old)) => *old = element,
            (index, None) => self.insert_at(index, element),
        }
    }

    #[inline]
    pub(super) fn remove(&mut self, key: T::Key) {
        if let (index, Some(_)) = self.search_mut(key) {
            self.remove_at(index, key);
        }
    }

    /// Returns where `key` belongs, and its element, whose key the caller must not change.
    #[inline(always)]
    pub(super) fn search_mut(&mut self, key: T::Key) -> (LeafIndex, Option<&mut T>) {
        let leaf = self.get_leaf_mut(key);
        let index = search_leaf(leaf, key);
        (LeafIndex(index), leaf.get_mut(index).filter(|element| element.get_key() == key))
    }

    /// Adds `element`, after a search for its key has returned `index` and no element.
    #[inline(always)]
    pub(super) fn insert_at(&mut self, LeafIndex(index): LeafIndex, element: T) {
        let key = element.get_key();
        let leaf = self.get_leaf_mut(key);
        // Doubling would waste a third of the memory of a world of small objects.
        if leaf.len() == leaf.capacity() {
            leaf.reserve_exact(leaf.len() / 4 + 4);
        }
        leaf.insert(index, element);
        count_steps(leaf.len() - index);
        if leaf.len() > MAX_LEAF_LENGTH {
            self.split_leaf(key);
        }
    }

    /// Removes the element that a search for `key` has found at `index`.
    pub(super) fn remove_at(&mut self, LeafIndex(index): LeafIndex, key: T::Key) {
        let leaf = self.get_leaf_mut(key);
        leaf.remove(index);
        count_steps(leaf.len() - index);
        if leaf.len() <= leaf.capacity() / 2 && !self.is_flat() {
            self.shrink_leaf(key);
        }
    }

    /// Removes every element. A flat list keeps its allocation.
    #[inline]
    pub(super) fn clear(&mut self) {
        match self {
            Self::Flat(leaf) => leaf.clear(),
            Self::Tree(_) => *self = Self::default(),
        }
    }

    /// Removes and returns every element.
    #[inline]
    pub(super) fn drain(&mut self) -> std::vec::Drain<'_, T> {
        if !self.is_flat() {
            self.join_leaves();
        }
        let Self::Flat(leaf) = self else { unreachable!("the leaves are joined") };
        leaf.drain(..)
    }

    /// Returns the elements from `key` on of the leaf that may hold `key`.
    #[inline(always)]
    fn get_leaf_from(&self, key: T::Key) -> &[T] {
        let leaf = match self {
            Self::Flat(leaf) => leaf,
            Self::Tree(tree) => tree.get_leaf(key),
        };
        &leaf[search_leaf(leaf, key)..]
    }

    #[inline]
    fn get_leaf_mut(&mut self, key: T::Key) -> &mut Vec<T> {
        match self {
            Self::Flat(leaf) => leaf,
            Self::Tree(tree) => tree.get_leaf_mut(key),
        }
    }

    /// Returns the leaf after the one that may hold `key`.
    #[inline]
    fn get_next_leaf(&self, key: T::Key) -> Option<&Vec<T>> {
        let Self::Tree(tree) = self else { return None };
        Some(tree.later_leaves.range((Excluded(key), Unbounded)).next()?.1)
    }

    #[cold]
    fn split_leaf(&mut self, key: T::Key) {
        let lower = self.get_leaf_mut(key);
        let upper = lower.split_off(lower.len() / 2);
        lower.shrink_to_fit();
        let entry = (upper[0].get_key(), upper);
        match self {
            Self::Tree(tree) => tree.later_leaves.extend([entry]),
            Self::Flat(leaf) => {
                let tree = Tree { first_leaf: std::mem::take(leaf), later_leaves: [entry].into() };
                *self = Self::Tree(Box::new(tree));
            }
        }
    }

    /// Frees the spare capacity of the leaf that may hold `key`, and removes it if it is empty.
    #[cold]
    fn shrink_leaf(&mut self, key: T::Key) {
        let Self::Tree(tree) = self else { return };
        let leaf = tree.get_leaf_mut(key);
        if !leaf.is_empty() {
            return leaf.shrink_to_fit();
        }
        match tree.later_leaves.range(..=key).next_back() {
            Some((&bound, _)) => drop(tree.later_leaves.remove(&bound)),
            None => tree.first_leaf = tree.later_leaves.pop_first().expect("it had two leaves").1,
        }
        if tree.later_leaves.is_empty() {
            self.join_leaves();
        }
    }

    #[cold]
    fn join_leaves(&mut self) {
        if let Self::Tree(tree) = self {
            let mut elements = std::mem::take(&mut tree.first_leaf);
            tree.later_leaves.values_mut().for_each(|leaf| elements.append(leaf));
            *self = Self::Flat(elements);
        }
    }
}

impl<T: Keyed> Tree<T> {
    #[inline(never)]
    fn get_leaf(&self, key: T::Key) -> &Vec<T> {
        self.later_leaves.range(..=key).next_back().map_or(&self.first_leaf, |(_, leaf)| leaf)
    }

    #[inline(never)]
    fn get_leaf_mut(&mut self, key: T::Key) -> &mut Vec<T> {
        let later = self.later_leaves.range_mut(..=key).next_back();
        later.map_or(&mut self.first_leaf, |(_, leaf)| leaf)
    }
}

/// Returns the index of the first element whose key is at least `key`.
#[inline]
fn search_leaf<T: Keyed>(leaf: &[T], key: T::Key) -> usize {
    count_steps(1);
    let near_index = if T::is_near_end(key) {
        let mut near = leaf.iter().map(T::get_key).enumerate().rev().take(NEAR_COUNT);
        near.find(|(_, near)| *near <= key).map(|(index, near)| index + usize::from(near < key))
    } else {
        (0..NEAR_COUNT).find(|index| leaf.get(*index).is_none_or(|near| near.get_key() >= key))
    };
    near_index.unwrap_or_else(|| leaf.partition_point(|element| element.get_key() < key))
}

#[cfg(test)]
thread_local! {
    /// The searches of this thread's lists, plus the elements that they have listed or moved.
    pub(crate) static STEP_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

#[inline(always)]
fn count_steps(_step_count: usize) {
    #[cfg(test)]
    STEP_COUNT.set(STEP_COUNT.get() + _step_count);
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;

    #[test]
    fn a_list_equals_a_map_while_it_grows_and_shrinks() {
        let (mut list, mut model) = (SortedList::default(), BTreeMap::new());
        let mut random = Pcg64Mcg::seed_from_u64(1);
        for insert_probability in [0.9, 0.01, 0.6, 0.0] {
            for value in 0..30_000 {
                let key: u32 = random.random_range(0..2_000);
                if random.random_bool(insert_probability) {
                    list.insert((key, value));
                    model.insert(key, (key, value));
                } else {
                    list.remove(key);
                    model.remove(&key);
                }
                let key = random.random_range(0..2_000);
                let expected = model.range(key..).map(|(_, element)| element);
                assert_eq!(list.get(key), model.get(&key));
                assert_eq!(list.find_from(key), expected.clone().next());
                assert!(list.list_from(key).take(3).eq(expected.take(3)));
            }
            assert!(list.list_from(0).eq(model.values()));
        }
        assert!(list.is_flat());
    }
}
