//! Hides cache misses. Reaching an object's rows is a chain of dependent loads, so a loop over
//! objects requests each link of that chain for a later object while it works on the current one.

use std::collections::VecDeque;

use rand::{Rng, RngExt};

use super::table::Table;
use crate::ids::ShardId;

const CACHE_LINE_BYTES: usize = 64;

/// The iterations between two links of one chain. They take about as long as a cache miss.
const LINK_DISTANCE: usize = 4;

/// A link of the chain. Prefetching one reads those before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Depth {
    /// The id's element of a hash table.
    Link,
    Entry,
    /// What the entry points to.
    Contents,
    NestedContents,
}

/// Calls `prefetch` for each depth, with the number of iterations by which it should look ahead.
#[inline(always)]
pub(crate) fn prefetch_ahead(mut prefetch: impl FnMut(usize, Depth)) {
    prefetch(4 * LINK_DISTANCE, Depth::Link);
    prefetch(3 * LINK_DISTANCE, Depth::Entry);
    prefetch(2 * LINK_DISTANCE, Depth::Contents);
    prefetch(LINK_DISTANCE, Depth::NestedContents);
}

/// Requests the cache lines of a slice whose elements are at most about a line long.
#[inline(always)]
pub(super) fn prefetch_slice<T>(elements: &[T]) {
    // The start of the next element stands for the end of the last one.
    let end = elements.len() + usize::from(size_of::<T>() > CACHE_LINE_BYTES / 4);
    (0..end).for_each(|index| prefetch_index::prefetch_index(elements, index));
}

/// Random slots of one shard that are drawn ahead, so that their objects can be prefetched.
#[derive(Default)]
pub(crate) struct RandomSlots {
    shard: ShardId,
    slots: VecDeque<usize>,
}

impl RandomSlots {
    /// Returns the slot of a uniformly chosen object of `table`, which is that of `shard`.
    #[inline]
    pub fn take_slot(&mut self, shard: ShardId, table: &Table, random: &mut impl Rng) -> usize {
        if std::mem::replace(&mut self.shard, shard) != shard {
            self.slots.clear();
        }
        let object_count = table.indexes.object_count;
        loop {
            let is_starting = self.slots.is_empty();
            while self.slots.len() <= 2 * LINK_DISTANCE {
                let slot = random.random_range(0..object_count);
                table.prefetch_slot(slot);
                self.slots.push_back(slot);
            }
            for index in if is_starting { 0 } else { LINK_DISTANCE }..LINK_DISTANCE + 1 {
                table.get_slot(self.slots[index]).1.prefetch_first_rows();
            }
            // Objects may have left since the draw.
            if let Some(slot) = self.slots.pop_front().filter(|slot| *slot < object_count) {
                return slot;
            }
        }
    }
}
