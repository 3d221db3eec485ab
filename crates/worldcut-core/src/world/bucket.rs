//! The objects in one square of the spatial index, laid out for vector instructions.

use wide::f32x8;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::topology::Position;

use super::prefetch::prefetch_value;

pub(super) const LANE_COUNT: usize = 8;

/// A prefetch leaves any further groups of a crowded bucket to the processor.
const PREFETCHED_GROUP_COUNT: usize = 4;

/// Objects whose distances a search computes together. An unused lane has NaN coordinates.
#[repr(C, align(64))]
pub(super) struct Group {
    pub xs: f32x8,
    pub ys: f32x8,
    ids: [ObjectId; LANE_COUNT],
}

impl Group {
    const EMPTY: Self =
        Self { xs: f32x8::splat(f32::NAN), ys: f32x8::splat(f32::NAN), ids: [ObjectId(0); _] };
}

/// Returns the object at `index` of `groups`.
#[inline]
pub(super) fn get_object(groups: &[Group], index: usize) -> (ObjectId, Position) {
    let (Group { xs, ys, ids }, lane) = (&groups[index / LANE_COUNT], index % LANE_COUNT);
    (ids[lane], Position { x: xs.as_array()[lane], y: ys.as_array()[lane] })
}

/// A list of objects and their positions.
#[derive(Default)]
pub(super) struct Bucket {
    groups: Vec<Group>,
    object_count: usize,
}

impl Bucket {
    pub(super) fn len(&self) -> usize {
        self.object_count
    }

    #[inline]
    pub(super) fn get_groups(&self) -> &[Group] {
        &self.groups
    }

    #[inline]
    pub(super) fn set_position(&mut self, index: usize, Position { x, y }: Position) {
        let (group, lane) = (&mut self.groups[index / LANE_COUNT], index % LANE_COUNT);
        (group.xs.as_mut_array()[lane], group.ys.as_mut_array()[lane]) = (x, y);
    }

    /// Returns the index of the new object.
    pub(super) fn push_object(&mut self, id: ObjectId, position: Position) -> usize {
        let index = self.object_count;
        if index.is_multiple_of(LANE_COUNT) {
            // A `Vec` would start with room for four groups, and most buckets need one.
            if self.groups.len() == self.groups.capacity() {
                self.groups.reserve_exact(self.groups.len() / 2 + 1);
            }
            self.groups.push(Group::EMPTY);
        }
        self.object_count += 1;
        self.set_object(index, (id, position));
        index
    }

    /// Removes the object at `index`, and returns the one that takes over that index.
    pub(super) fn swap_remove(&mut self, index: usize) -> Option<ObjectId> {
        self.object_count -= 1;
        let last = get_object(&self.groups, self.object_count);
        self.set_object(index, last);
        self.set_position(self.object_count, Position { x: f32::NAN, y: f32::NAN });
        self.groups.truncate(self.object_count.div_ceil(LANE_COUNT));
        // A crowd would otherwise leave its capacity in each bucket that it passes.
        if self.groups.capacity() > 4 * self.groups.len() + 2 {
            self.groups.shrink_to(2 * self.groups.len());
        }
        (index < self.object_count).then_some(last.0)
    }

    #[inline]
    pub(super) fn prefetch_position(&self, index: usize) {
        prefetch_value(&self.groups[index / LANE_COUNT].xs.as_array()[index % LANE_COUNT]);
    }

    pub(super) fn prefetch_groups(&self) {
        prefetch_value(&self.groups[..self.groups.len().min(PREFETCHED_GROUP_COUNT)]);
    }

    fn set_object(&mut self, index: usize, (id, position): (ObjectId, Position)) {
        self.groups[index / LANE_COUNT].ids[index % LANE_COUNT] = id;
        self.set_position(index, position);
    }
}
