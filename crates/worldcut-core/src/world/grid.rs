//! A spatial index in which adding, moving or removing an object takes constant time.
//!
//! The map is tiled with copies of one small grid, so distant points can share a bucket, and a
//! search checks each distance. Bit masks let it skip the empty buckets.

use super::id_map::IdMap;
use super::prefetch::{Depth, prefetch_slice};
use crate::ids::ObjectId;
use crate::topology::{Position, WorldMap};

/// The side of a bucket, in map units. The grid then covers a zone and its hysteresis.
const BUCKET_SIZE: f32 = 4.0;

/// A set of columns or of rows.
type Mask = u32;
const SIDE_COUNT: usize = Mask::BITS as usize;

/// The columns of each row.
#[derive(Default)]
pub(crate) struct BucketSet([Mask; SIDE_COUNT]);

impl BucketSet {
    /// Returns true if a point of `circle` is in one of the buckets.
    pub fn overlaps(&self, Circle { mut rows, columns, .. }: Circle) -> bool {
        std::iter::from_fn(|| pop_lowest_bit(&mut rows)).any(|row| self.0[row] & columns != 0)
    }

    pub fn unite_with(self, other: Self) -> Self {
        Self(std::array::from_fn(|row| self.0[row] | other.0[row]))
    }

    fn insert_bucket(&mut self, bucket: usize) {
        self.0[bucket / SIDE_COUNT] |= 1 << (bucket % SIDE_COUNT);
    }
}

struct Entry<T> {
    position: Position,
    index_in_bucket: u32,
    value: T,
}

/// Objects, each with a position inside the map and a `T`.
pub(crate) struct Grid<T> {
    entries: IdMap<Entry<T>>,
    /// Row by row. It is allocated with the first entry.
    buckets: Vec<Vec<(ObjectId, Position)>>,
    /// The buckets of each row that are not empty.
    occupied: [Mask; SIDE_COUNT],
    changed: BucketSet,
}

impl<T> Default for Grid<T> {
    fn default() -> Self {
        Self {
            entries: IdMap::default(),
            buckets: Vec::new(),
            occupied: [0; SIDE_COUNT],
            changed: BucketSet::default(),
        }
    }
}

impl<T> Grid<T> {
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_entry(&self, id: ObjectId) -> Option<(Position, &T)> {
        self.entries.get(id).map(|entry| (entry.position, &entry.value))
    }

    pub fn list_entries(&self) -> impl Iterator<Item = (ObjectId, Position, &T)> {
        self.entries.iter().map(|(id, entry)| (id, entry.position, &entry.value))
    }

    /// Adds an object that the grid does not have.
    pub fn insert_entry(&mut self, id: ObjectId, position: Position, value: T) {
        self.buckets.resize_with(SIDE_COUNT * SIDE_COUNT, Vec::new);
        let index_in_bucket = self.push_to_bucket(id, position);
        self.entries.push_entry(id, Entry { position, index_in_bucket, value });
    }

    /// Prefetches one link of the chain that [`Self::move_entry`] follows.
    #[inline(always)]
    pub fn prefetch_entry(&self, id: ObjectId, depth: Depth) {
        let Some(entry) = self.entries.prefetch_entry(id, depth) else { return };
        let bucket = &self.buckets[find_bucket(entry.position)];
        match depth {
            Depth::Contents => prefetch_slice(std::slice::from_ref(bucket)),
            _ => prefetch_slice(std::slice::from_ref(&bucket[entry.index_in_bucket as usize])),
        }
    }

    /// Returns the old position and the value, or `None` if the grid does not have `id`.
    #[inline]
    pub fn move_entry(&mut self, id: ObjectId, position: Position) -> Option<(Position, &mut T)> {
        let index = self.entries.find_index(id)?;
        let entry = &mut self.entries[index];
        let old_position = std::mem::replace(&mut entry.position, position);
        let (old_bucket, old_index) = (find_bucket(old_position), entry.index_in_bucket);
        if old_bucket == find_bucket(position) {
            self.buckets[old_bucket][old_index as usize].1 = position;
            self.changed.insert_bucket(old_bucket);
        } else {
            self.remove_from_bucket(old_bucket, old_index);
            self.entries[index].index_in_bucket = self.push_to_bucket(id, position);
        }
        Some((old_position, &mut self.entries[index].value))
    }

    pub fn remove_entry(&mut self, id: ObjectId) -> Option<(Position, T)> {
        let Entry { position, index_in_bucket, value } =
            self.entries.swap_remove(self.entries.find_index(id)?);
        self.remove_from_bucket(find_bucket(position), index_in_bucket);
        Some((position, value))
    }

    /// Lists the objects in `circle`.
    #[inline]
    pub fn find_nearby(&self, circle: Circle) -> impl Iterator<Item = (ObjectId, Position)> {
        let (mut rows, mut columns, mut row) = (circle.rows, 0, 0);
        let (mut bucket, mut chunk, mut matches): (&[_], &[_], Mask) = (&[], &[], 0);
        std::iter::from_fn(move || {
            while matches == 0 {
                if bucket.is_empty() {
                    while columns == 0 {
                        row = pop_lowest_bit(&mut rows)?;
                        columns = self.occupied[row] & circle.columns;
                    }
                    bucket = &self.buckets[row * SIDE_COUNT + pop_lowest_bit(&mut columns)?];
                }
                // A branch on each distance would be mispredicted half of the time.
                (chunk, bucket) = bucket.split_at(bucket.len().min(Mask::BITS as usize));
                let tests = chunk.iter().rev().map(|(_, position)| circle.contains(*position));
                matches = tests.fold(0, |mask, is_inside| mask << 1 | Mask::from(is_inside));
            }
            Some(chunk[pop_lowest_bit(&mut matches)?])
        })
    }

    /// Returns the buckets in which an entry was added, moved or removed since the previous call.
    /// A move to the same position counts.
    pub fn take_changed_buckets(&mut self) -> BucketSet {
        std::mem::take(&mut self.changed)
    }

    fn push_to_bucket(&mut self, id: ObjectId, position: Position) -> u32 {
        let bucket = find_bucket(position);
        self.occupied[bucket / SIDE_COUNT] |= 1 << (bucket % SIDE_COUNT);
        self.changed.insert_bucket(bucket);
        self.buckets[bucket].push((id, position));
        self.buckets[bucket].len() as u32 - 1
    }

    fn remove_from_bucket(&mut self, bucket: usize, index: u32) {
        self.changed.insert_bucket(bucket);
        let objects = &mut self.buckets[bucket];
        objects.swap_remove(index as usize);
        if let Some((moved, _)) = objects.get(index as usize) {
            let moved = self.entries.find_index(*moved).expect("it is in a bucket");
            self.entries[moved].index_in_bucket = index;
        } else if objects.is_empty() {
            self.occupied[bucket / SIDE_COUNT] &= !(1 << (bucket % SIDE_COUNT));
        }
        // A crowd would otherwise leave its capacity in each bucket that it passes.
        if objects.capacity() > 4 * (objects.len() + 4) {
            objects.shrink_to(2 * objects.len());
        }
    }
}

/// The area of a search, on a map that wraps. The default is empty.
#[derive(Clone, Copy, Default)]
pub(crate) struct Circle {
    center: Position,
    squared_radius: f32,
    map_size: Position,
    columns: Mask,
    rows: Mask,
}

impl Circle {
    #[inline]
    pub fn new(map: WorldMap, center: Position, radius: f32) -> Self {
        let map_size = map.get_size();
        let columns = build_mask(center.x, radius, map_size.x);
        let rows = build_mask(center.y, radius, map_size.y);
        Self { center, squared_radius: radius * radius, map_size, columns, rows }
    }

    #[inline]
    pub fn measure_squared_distance(&self, position: Position) -> f32 {
        let x = measure_separation(position.x, self.center.x, self.map_size.x);
        let y = measure_separation(position.y, self.center.y, self.map_size.y);
        x * x + y * y
    }

    #[inline]
    fn contains(&self, position: Position) -> bool {
        self.measure_squared_distance(position) <= self.squared_radius
    }
}

/// Returns the distance between two coordinates on an axis that wraps at `size`.
#[inline]
pub(super) fn measure_separation(first: f32, second: f32, size: f32) -> f32 {
    let direct = (first - second).abs();
    if direct < size - direct { direct } else { size - direct }
}

fn find_bucket(Position { x, y }: Position) -> usize {
    let [column, row] = [x, y].map(|coordinate| (coordinate / BUCKET_SIZE) as u32 % Mask::BITS);
    (row * Mask::BITS + column) as usize
}

/// Returns the columns or rows within `radius` of `center`, on an axis that wraps at `size`.
#[inline]
fn build_mask(center: f32, radius: f32, size: f32) -> Mask {
    let cover_interval = |min: f32, max: f32| {
        let [first, last] = [min, max].map(|coordinate| (coordinate / BUCKET_SIZE) as u32);
        (Mask::MAX >> (Mask::BITS - 1).saturating_sub(last - first)).rotate_left(first)
    };
    // A distance across the edge of the map has a rounding error in proportion to `size`.
    let radius = radius + 2.0 * size * f32::EPSILON;
    let (min, max) = (center - radius, center + radius);
    let below = if min < 0.0 { cover_interval(min + size, size) } else { 0 };
    let above = if max >= size { cover_interval(0.0, max - size) } else { 0 };
    below | cover_interval(min, max) | above
}

#[inline]
fn pop_lowest_bit(mask: &mut Mask) -> Option<usize> {
    let index = (*mask != 0).then(|| mask.trailing_zeros() as usize)?;
    *mask &= *mask - 1;
    Some(index)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;

    #[test]
    fn a_search_equals_a_scan_after_any_insertions_moves_and_removals() {
        for (seed, zone_count) in (0..).zip([1, 2, 16, 16_384]) {
            let (map, mut random) = (WorldMap::new(zone_count, 1), Pcg64Mcg::seed_from_u64(seed));
            let (mut grid, mut model) = (Grid::default(), BTreeMap::new());
            for _ in 0..3_000 {
                let id = ObjectId(random.random_range(0..200));
                let spread = [3.0, 150.0][random.random_range(0..2)];
                let [x, y] = [(); 2].map(|()| random.random_range(-spread..spread));
                let position = map.wrap_position(Position { x, y });
                if random.random_bool(0.2) {
                    assert_eq!(grid.remove_entry(id).map(|(old, ())| old), model.remove(&id));
                } else if let Some(expected) = model.insert(id, position) {
                    assert_eq!(grid.move_entry(id, position).unwrap().0, expected);
                } else {
                    grid.insert_entry(id, position, ());
                }
                let radius = [0.0, 2.5, 30.0, 92.0][random.random_range(0..4)];
                let mut found =
                    Vec::from_iter(grid.find_nearby(Circle::new(map, position, radius)));
                found.sort_by_key(|(id, _)| *id);
                let mut expected = Vec::from_iter(model.clone());
                expected.retain(|(_, other)| map.measure_distance(position, *other) <= radius);
                assert_eq!(found, expected, "seed {seed}: {radius} around {position:?}");
            }
        }
    }
}
