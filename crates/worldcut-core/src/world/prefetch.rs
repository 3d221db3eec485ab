//! Hides cache misses. Reaching an object's rows is a chain of dependent loads, so a loop over
//! objects takes them in chunks, and requests each link of the chain for a whole chunk at once.

use std::collections::VecDeque;

use prefetch_index::prefetch_index;
use rand::{Rng, RngExt};
use worldcut_protocol::ids::ShardId;

use super::table::Table;

const CACHE_LINE_BYTES: usize = 64;

/// The length of a chunk. A core can wait for about this many cache lines at once.
pub(crate) const PREFETCH_COUNT: usize = 32;

/// The number of random slots that are drawn ahead.
const RANDOM_SLOT_COUNT: usize = 8;

/// Requests the cache lines of `value`.
#[inline(always)]
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    // `prefetch_index` takes any offset from a slice, and reads nothing.
    let origin: &[u8] = &[];
    let start = std::ptr::from_ref(value).addr().wrapping_sub(origin.as_ptr().addr());
    let prefetch_byte = |offset| prefetch_index(origin, start.wrapping_add(offset));
    (0..size_of_val(value)).step_by(CACHE_LINE_BYTES).for_each(prefetch_byte);
    if size_of_val(value) > size_of::<u64>() {
        prefetch_byte(size_of_val(value) - 1);
    }
}

/// Random slots of one shard that are drawn ahead, so that their objects can be prefetched.
#[derive(Default)]
pub(crate) struct RandomSlots {
    shard: ShardId,
    slots: VecDeque<u32>,
}

impl RandomSlots {
    /// Returns the slot of a uniformly chosen object of `table`, which is that of `shard`.
    #[inline]
    pub(crate) fn take_slot(
        &mut self,
        shard: ShardId,
        table: &Table,
        random: &mut impl Rng,
    ) -> usize {
        if std::mem::replace(&mut self.shard, shard) != shard {
            self.slots.clear();
        }
        let object_count = table.indexes.object_count as u32;
        loop {
            while self.slots.len() <= RANDOM_SLOT_COUNT {
                let slot = random.random_range(0..object_count);
                table.get_objects().prefetch_index(slot as usize);
                self.slots.push_back(slot);
            }
            // Objects may have left since the draw.
            if let Some(slot) = self.slots.pop_front().filter(|slot| *slot < object_count) {
                return slot as usize;
            }
        }
    }
}
