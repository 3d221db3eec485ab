//! A hash map from object ids to a dense array, whose lookups can be prefetched.
//!
//! It has the semantics of `indexmap::IndexMap`, which takes three dependent cache misses to reach
//! a value and exposes none of their addresses. This takes two (`journal/decisions/spatial-index.md`).

use std::hash::BuildHasher;
use std::ops::{Index, IndexMut};

use foldhash::quality::FixedState;
use worldcut_protocol::ids::ObjectId;

use super::prefetch::{PREFETCH_COUNT, prefetch_value};

/// An element of the hash table. Collisions are resolved by linear probing.
#[derive(Clone, Copy)]
struct Link {
    hash: u32,
    index: u32,
}

const VACANT: Link = Link { hash: 0, index: u32::MAX };

pub(crate) struct IdMap<T> {
    entries: Vec<(ObjectId, T)>,
    /// Its length is a power of two, and at least 4/3 of that of `entries`.
    links: Vec<Link>,
}

impl<T> Default for IdMap<T> {
    fn default() -> Self {
        Self { entries: Vec::new(), links: vec![VACANT; 4] }
    }
}

#[inline]
fn hash_id(id: ObjectId) -> u32 {
    FixedState::default().hash_one(id) as u32
}

impl<T> IdMap<T> {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (ObjectId, &T)> {
        self.entries.iter().map(|(id, value)| (*id, value))
    }

    #[inline]
    pub(crate) fn find_index(&self, id: ObjectId) -> Option<usize> {
        let hash = hash_id(id);
        let is_match = |link: Link| link.hash == hash && self.entries[link.index as usize].0 == id;
        let Link { index, .. } = self.links[self.probe_links(hash, is_match)];
        (index != VACANT.index).then_some(index as usize)
    }

    #[inline]
    pub(crate) fn get(&self, id: ObjectId) -> Option<&T> {
        Some(&self[self.find_index(id)?])
    }

    #[inline]
    pub(crate) fn get_id(&self, index: usize) -> Option<ObjectId> {
        Some(self.entries.get(index)?.0)
    }

    #[inline]
    pub(crate) fn get_entry_mut(&mut self, index: usize) -> (ObjectId, &mut T) {
        let (id, value) = &mut self.entries[index];
        (*id, value)
    }

    #[inline]
    pub(crate) fn get_value(&self, index: usize) -> Option<&T> {
        Some(&self.entries.get(index)?.1)
    }

    /// Appends an entry for an `id` that the map does not have, and returns its index.
    pub(crate) fn push_entry(&mut self, id: ObjectId, value: T) -> usize {
        debug_assert!(self.find_index(id).is_none(), "object {id} is in the map already");
        let index = self.entries.len();
        self.entries.push((id, value));
        if 4 * self.entries.len() > 3 * self.links.len() {
            let larger = vec![VACANT; 2 * self.links.len()];
            let old = std::mem::replace(&mut self.links, larger).into_iter();
            old.filter(|link| link.index != VACANT.index).for_each(|link| self.insert_link(link));
        }
        self.insert_link(Link { hash: hash_id(id), index: index as u32 });
        index
    }

    pub(crate) fn swap_entries(&mut self, first: usize, second: usize) {
        let [first_link, second_link] = [first, second].map(|index| self.find_link(index));
        self.links[first_link].index = second as u32;
        self.links[second_link].index = first as u32;
        self.entries.swap(first, second);
    }

    /// Removes the entry at `index`, and moves the last one there.
    pub(crate) fn swap_remove(&mut self, index: usize) -> T {
        let (last, mask) = (self.entries.len() - 1, self.links.len() - 1);
        self.swap_entries(index, last);
        let mut gap = self.find_link(last);
        // Each later link of the run moves back into the gap, unless that precedes its first probe.
        let mut next = (gap + 1) & mask;
        while self.links[next].index != VACANT.index {
            let measure_distance = |from: usize| next.wrapping_sub(from) & mask;
            if measure_distance(self.links[next].hash as usize) >= measure_distance(gap) {
                self.links[gap] = self.links[next];
                gap = next;
            }
            next = (next + 1) & mask;
        }
        self.links[gap] = VACANT;
        self.entries.pop().expect("`index` is in use").1
    }

    /// Prefetches the first step of the lookup of `id`.
    #[inline]
    pub(crate) fn prefetch_link(&self, id: ObjectId) {
        prefetch_value(&self.links[hash_id(id) as usize & (self.links.len() - 1)]);
    }

    /// Prefetches the second step, and returns the index that `id` most likely has. If the map
    /// lacks `id`, that is another entry's or is out of range.
    #[inline]
    pub(crate) fn prefetch_entry(&self, id: ObjectId) -> usize {
        let hash = hash_id(id);
        let index = self.links[self.probe_links(hash, |link| link.hash == hash)].index as usize;
        self.prefetch_index(index);
        index
    }

    /// Takes both steps for the first [`PREFETCH_COUNT`] of `ids`, and lists their likely values.
    #[inline]
    pub(crate) fn prefetch_entries(
        &self,
        ids: impl Iterator<Item = ObjectId> + Clone,
    ) -> impl Iterator<Item = &T> + Clone {
        let mut values = [None; PREFETCH_COUNT];
        ids.clone().take(PREFETCH_COUNT).for_each(|id| self.prefetch_link(id));
        for (value, id) in values.iter_mut().zip(ids) {
            *value = self.get_value(self.prefetch_entry(id));
        }
        values.into_iter().flatten()
    }

    #[inline]
    pub(crate) fn prefetch_index(&self, index: usize) {
        if let Some(entry) = self.entries.get(index) {
            prefetch_value(entry);
        }
    }

    /// Returns the index of the first link for `hash` that is vacant or that `is_match` accepts.
    #[inline]
    fn probe_links(&self, hash: u32, is_match: impl Fn(Link) -> bool) -> usize {
        let mask = self.links.len() - 1;
        let mut index = hash as usize & mask;
        while self.links[index].index != VACANT.index && !is_match(self.links[index]) {
            index = (index + 1) & mask;
        }
        index
    }

    fn find_link(&self, index: usize) -> usize {
        self.probe_links(hash_id(self.entries[index].0), |link| link.index as usize == index)
    }

    fn insert_link(&mut self, link: Link) {
        let index = self.probe_links(link.hash, |_| false);
        self.links[index] = link;
    }
}

impl<T> Index<usize> for IdMap<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        &self.entries[index].1
    }
}

impl<T> IndexMut<usize> for IdMap<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.entries[index].1
    }
}

#[cfg(test)]
mod tests {
    use indexmap::IndexMap;
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;

    #[test]
    fn it_equals_an_index_map_after_any_insertions_swaps_and_removals() {
        for id_count in 1..100 {
            let mut random = Pcg64Mcg::seed_from_u64(id_count);
            let ids = Vec::from_iter((0..id_count).map(|_| ObjectId(random.random())));
            let (mut map, mut expected) = (IdMap::default(), IndexMap::new());
            for value in 0..500 {
                let [id, other] = [(); 2].map(|()| ids[random.random_range(0..ids.len())]);
                match [id, other].map(|id| expected.get_index_of(&id)) {
                    [None, _] => {
                        assert_eq!(map.push_entry(id, value), expected.insert_full(id, value).0)
                    }
                    [Some(index), Some(other)] if random.random() => {
                        map.swap_entries(index, other);
                        expected.swap_indices(index, other);
                    }
                    [Some(index), _] => {
                        assert_eq!(Some(map.swap_remove(index)), expected.swap_remove(&id))
                    }
                }
                assert!(ids.iter().all(|id| map.find_index(*id) == expected.get_index_of(id)));
            }
        }
    }
}
