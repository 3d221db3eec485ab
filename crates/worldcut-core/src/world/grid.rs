//! A spatial index in which adding, moving or removing an object takes constant time.
//!
//! The map is tiled with copies of one small grid, so distant points can share a bucket, and a
//! search checks each distance. Bit masks let it skip the empty buckets.

use wide::f32x8;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::topology::{Position, WorldMap};

use super::bucket::{Bucket, Group, LANE_COUNT, get_object};
use super::id_map::IdMap;
use super::prefetch::prefetch_value;

/// The side of a bucket, in map units. The grid then covers a zone and its hysteresis.
const BUCKET_SIZE: f32 = 4.0;

/// A set of columns or of rows.
type Mask = u32;
const SIDE_COUNT: usize = Mask::BITS as usize;

/// The columns of each row.
#[derive(Default)]
pub(crate) struct BucketSet([Mask; SIDE_COUNT]);

impl BucketSet {
    pub(crate) const ALL: Self = Self([Mask::MAX; SIDE_COUNT]);

    /// Returns true if a point of `circle` is in one of the buckets.
    pub(crate) fn overlaps(&self, Circle { mut rows, columns, .. }: Circle) -> bool {
        std::iter::from_fn(|| pop_lowest_bit(&mut rows)).any(|row| self.0[row] & columns != 0)
    }

    pub(crate) fn contains_point(&self, position: Position) -> bool {
        let bucket = find_bucket(position);
        self.0[bucket / SIDE_COUNT] & 1 << (bucket % SIDE_COUNT) != 0
    }

    fn unite_with(self, other: Self) -> Self {
        Self(std::array::from_fn(|row| self.0[row] | other.0[row]))
    }

    fn insert_bucket(&mut self, bucket: usize) {
        self.0[bucket / SIDE_COUNT] |= 1 << (bucket % SIDE_COUNT);
    }
}

/// The buckets in which something has happened.
#[derive(Default)]
pub(crate) struct BucketChanges {
    /// An object has entered, moved in or left the bucket, or has new visible rows.
    pub changed: BucketSet,
    /// The same without moves inside the bucket.
    pub edited: BucketSet,
}

impl BucketChanges {
    pub(crate) fn unite_with(self, other: Self) -> Self {
        let changed = self.changed.unite_with(other.changed);
        Self { changed, edited: self.edited.unite_with(other.edited) }
    }

    fn record_edit(&mut self, bucket: usize) {
        self.changed.insert_bucket(bucket);
        self.edited.insert_bucket(bucket);
    }
}

/// An object whose position a [`Grid`] indexes.
pub(super) trait Located {
    fn get_position(&self) -> Option<Position>;

    fn get_index_in_bucket(&self) -> usize;

    fn set_index_in_bucket(&mut self, index: usize);
}

/// Indexes the positions, all inside the map, of the objects of one [`IdMap`].
#[derive(Default)]
pub(super) struct Grid {
    /// Row by row. It is allocated with the first object.
    buckets: Vec<Bucket>,
    /// The buckets of each row that are not empty.
    occupied: [Mask; SIDE_COUNT],
    object_count: usize,
    changes: BucketChanges,
}

impl Grid {
    pub(super) fn get_count(&self) -> usize {
        self.object_count
    }

    /// Lists one object in every `step`, and visits no others.
    pub(super) fn sample_positions(
        &self,
        step: usize,
    ) -> impl Iterator<Item = (ObjectId, Position)> {
        let mut buckets = self.list_buckets(Mask::MAX, Mask::MAX);
        let (mut bucket, mut index) = (buckets.next(), 0);
        std::iter::from_fn(move || {
            while index >= bucket?.len() {
                (index, bucket) = (index - bucket?.len(), buckets.next());
            }
            index += step;
            Some(get_object(bucket?.get_groups(), index - step))
        })
    }

    /// Accounts for the object at `index`, whose position was `before`.
    #[inline(always)]
    pub(super) fn update_object<T: Located>(
        &mut self,
        objects: &mut IdMap<T>,
        index: usize,
        before: Option<Position>,
    ) {
        if let (Some(before), Some(after)) = (before, objects[index].get_position())
            && find_bucket(before) == find_bucket(after)
        {
            self.buckets[find_bucket(after)]
                .set_position(objects[index].get_index_in_bucket(), after);
            return self.changes.changed.insert_bucket(find_bucket(after));
        }
        self.change_bucket(objects, index, before);
    }

    #[inline(never)]
    fn change_bucket<T: Located>(
        &mut self,
        objects: &mut IdMap<T>,
        index: usize,
        before: Option<Position>,
    ) {
        let old_index = objects[index].get_index_in_bucket();
        if let Some(moved) = before.and_then(|before| self.remove_from_bucket(before, old_index)) {
            let moved = objects.find_index(moved).expect("each object in a bucket is in `objects`");
            objects[moved].set_index_in_bucket(old_index);
        }
        let (id, object) = objects.get_entry_mut(index);
        if let Some(after) = object.get_position() {
            object.set_index_in_bucket(self.push_to_bucket(id, after));
        }
    }

    /// Accounts for new visible rows of an object at `position`.
    pub(super) fn record_edit(&mut self, position: Position) {
        self.changes.record_edit(find_bucket(position));
    }

    /// Prefetches what [`Self::update_object`] touches for each of `objects`.
    #[inline]
    pub(super) fn prefetch_objects<'a, T: Located + 'a>(
        &self,
        objects: impl Iterator<Item = &'a T> + Clone,
    ) {
        let entries = objects.filter_map(|object| {
            Some((&self.buckets[find_bucket(object.get_position()?)], object.get_index_in_bucket()))
        });
        entries.clone().for_each(|(bucket, _)| prefetch_value(bucket));
        entries.for_each(|(bucket, index)| bucket.prefetch_position(index));
    }

    /// Prefetches the buckets that a search of `circle` reads.
    pub(super) fn prefetch_circle(&self, circle: Circle) {
        self.list_buckets(circle.rows, circle.columns).for_each(prefetch_value);
        self.list_buckets(circle.rows, circle.columns).for_each(Bucket::prefetch_groups);
    }

    /// Lists the objects in `circle`.
    #[inline]
    pub(super) fn find_nearby(&self, circle: Circle) -> impl Iterator<Item = (ObjectId, Position)> {
        let mut buckets = self.list_buckets(circle.rows, circle.columns);
        let (mut bucket, mut chunk, mut matches): (&[_], &[_], Mask) = (&[], &[], 0);
        std::iter::from_fn(
            #[inline(always)]
            move || {
                while matches == 0 {
                    if bucket.is_empty() {
                        bucket = buckets.next()?.get_groups();
                    }
                    // A branch on each distance would be mispredicted half of the time.
                    (chunk, bucket) =
                        bucket.split_at(bucket.len().min(Mask::BITS as usize / LANE_COUNT));
                    let tests = chunk.iter().rev().map(|group| circle.test_group(group));
                    matches = tests.fold(0, |mask, lanes| mask << LANE_COUNT | lanes);
                }
                Some(get_object(chunk, pop_lowest_bit(&mut matches)?))
            },
        )
    }

    /// Returns the changes since the previous call. A move to the same position counts.
    pub(super) fn take_changes(&mut self) -> BucketChanges {
        std::mem::take(&mut self.changes)
    }

    /// Lists the buckets in `rows` and `columns` that are not empty.
    #[inline]
    fn list_buckets(&self, mut rows: Mask, columns: Mask) -> impl Iterator<Item = &Bucket> {
        let (mut row, mut remaining_columns) = (0, 0);
        std::iter::from_fn(move || {
            while remaining_columns == 0 {
                row = pop_lowest_bit(&mut rows)?;
                remaining_columns = self.occupied[row] & columns;
            }
            Some(&self.buckets[row * SIDE_COUNT + pop_lowest_bit(&mut remaining_columns)?])
        })
    }

    fn push_to_bucket(&mut self, id: ObjectId, position: Position) -> usize {
        let bucket = find_bucket(position);
        self.buckets.resize_with(SIDE_COUNT * SIDE_COUNT, Bucket::default);
        self.occupied[bucket / SIDE_COUNT] |= 1 << (bucket % SIDE_COUNT);
        self.changes.record_edit(bucket);
        self.object_count += 1;
        self.buckets[bucket].push_object(id, position)
    }

    /// Returns the object that takes over `index` in the bucket of `position`.
    fn remove_from_bucket(&mut self, position: Position, index: usize) -> Option<ObjectId> {
        let bucket = find_bucket(position);
        self.changes.record_edit(bucket);
        self.object_count -= 1;
        if self.buckets[bucket].len() == 1 {
            self.occupied[bucket / SIDE_COUNT] &= !(1 << (bucket % SIDE_COUNT));
        }
        self.buckets[bucket].swap_remove(index)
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
    pub(crate) fn new(map: WorldMap, center: Position, radius: f32) -> Self {
        Self::with_map_size(map.get_size(), center, radius)
    }

    #[inline]
    pub(crate) fn with_map_size(map_size: Position, center: Position, radius: f32) -> Self {
        let columns = build_mask(center.x, radius, map_size.x);
        let rows = build_mask(center.y, radius, map_size.y);
        Self { center, squared_radius: radius * radius, map_size, columns, rows }
    }

    #[inline]
    pub(crate) fn measure_squared_distance(&self, position: Position) -> f32 {
        let x = measure_separation(position.x, self.center.x, self.map_size.x);
        let y = measure_separation(position.y, self.center.y, self.map_size.y);
        x * x + y * y
    }

    pub(crate) fn contains_point(&self, position: Position) -> bool {
        self.measure_squared_distance(position) <= self.squared_radius
    }

    /// Returns the lanes whose [`Self::measure_squared_distance`] is within the radius.
    #[inline]
    fn test_group(&self, group: &Group) -> Mask {
        let measure_axis = |coordinates: f32x8, center: f32, size: f32| {
            let direct = (coordinates - center).abs();
            direct.fast_min(size - direct)
        };
        let x = measure_axis(group.xs, self.center.x, self.map_size.x);
        let y = measure_axis(group.ys, self.center.y, self.map_size.y);
        (x * x + y * y).simd_le(self.squared_radius).to_bitmask()
    }
}

/// Returns the distance between two coordinates on an axis that wraps at `size`.
#[inline]
pub(super) fn measure_separation(first: f32, second: f32, size: f32) -> f32 {
    let direct = (first - second).abs();
    if direct < size - direct { direct } else { size - direct }
}

#[inline]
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

    impl Located for (Option<Position>, usize) {
        fn get_position(&self) -> Option<Position> {
            self.0
        }

        fn get_index_in_bucket(&self) -> usize {
            self.1
        }

        fn set_index_in_bucket(&mut self, index: usize) {
            self.1 = index;
        }
    }

    #[test]
    fn a_search_equals_a_scan_after_any_insertions_moves_and_removals() {
        for (seed, zone_count) in (0..).zip([1, 2, 16, 16_384]) {
            let (map, mut random) = (WorldMap::new(zone_count, 1), Pcg64Mcg::seed_from_u64(seed));
            let (mut grid, mut model) = (Grid::default(), BTreeMap::new());
            let mut objects = IdMap::default();
            (0..200).for_each(|id| _ = objects.push_entry(ObjectId(id), (None, 0)));
            for _ in 0..3_000 {
                let id = ObjectId(random.random_range(0..200));
                let spread = [3.0, 150.0][random.random_range(0..2)];
                let [x, y] = [(); 2].map(|()| random.random_range(-spread..spread));
                let position = map.wrap_position(Position { x, y });
                let after = random.random_bool(0.8).then_some(position);
                let before = model.remove(&id);
                model.extend(after.map(|position| (id, position)));
                objects[id.0 as usize].0 = after;
                grid.update_object(&mut objects, id.0 as usize, before);
                let all = Vec::from_iter(grid.sample_positions(1));
                assert_eq!(
                    (all.len(), &BTreeMap::from_iter(all.clone())),
                    (grid.get_count(), &model)
                );
                assert!(grid.sample_positions(7).eq(all.into_iter().step_by(7)));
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
