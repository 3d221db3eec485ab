//! Tracks the objects whose cold rows are in memory, and evicts those rows from idle ones.
//!
//! The policy is the CLOCK algorithm with a counter. The server passes over the entries while it is above
//! its limit. Each pass gives a credit to an object that was used since the last one, and takes one from
//! any other. An object is evicted when it has none left.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use worldcut_protocol::archive::{ColdSize, HotTags};
use worldcut_protocol::codec;
use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::ids::{Epoch, ObjectId, Tick};
use worldcut_protocol::rows::{RowKey, tag};

use super::LoadPriority;
use crate::world::{Object, Shard, Value};

/// The most passes that an object survives without a use.
const MAX_CREDIT_COUNT: u8 = 3;
/// An installed object stays for this many ticks, unless it is used sooner.
const INSTALLED_TICK_COUNT: Tick = 6;
/// The same after a miss. The work may be behind a backlog, or retry only periodically.
const AWAITED_TICK_COUNT: Tick = 200;
/// The share of pinned rows is estimated from at most this many objects.
const MAX_SAMPLE_COUNT: usize = 64;

pub(super) struct ResidentSet {
    hot_tags: HotTags,
    /// Has every resident object with a cold row, and no nonresident one.
    entries: IndexMap<ObjectId, Entry, FixedState>,
    /// The objects that misses have installed, oldest first, each with its tick, its size and its miss's priority.
    awaited_objects: VecDeque<(ObjectId, Tick, usize, LoadPriority)>,
    awaited_bytes: usize,
    /// The part of `awaited_bytes` that has [`LoadPriority::Tick`].
    tick_awaited_bytes: usize,
}

#[derive(Default)]
struct Entry {
    /// The object's cold rows have not changed after this epoch, except in the current journal.
    min_epoch: Epoch,
    /// The object has not been used since its installation, and is not evicted before this tick.
    protection_end: Cell<Tick>,
    is_used: Cell<bool>,
    credit_count: u8,
    /// The table's newest scan when the object's cold rows last loaded or changed. The later ones have them.
    scan_id: u32,
}

impl ResidentSet {
    /// Returns whether `object` has an entry, which implies that it is resident.
    #[inline]
    pub(super) fn record_use(&self, object: ObjectId) -> bool {
        let Some(entry) = self.entries.get(&object) else { return false };
        entry.is_used.set(true);
        entry.protection_end.set(0);
        true
    }

    pub(super) fn record_installation(
        &mut self,
        object: ObjectId,
        min_epoch: Epoch,
        tick: Tick,
        scan_id: u32,
    ) {
        let protection_end = Cell::new(tick + INSTALLED_TICK_COUNT);
        let entry = Entry { min_epoch, protection_end, scan_id, ..Entry::default() };
        self.entries.insert(object, entry);
    }
}

fn list_cold_rows<'a>(
    (id, object): (ObjectId, &'a Object),
    hot_tags: &HotTags,
) -> impl Iterator<Item = (RowKey, &'a Value)> {
    let rows = object.list_rows(RowKey::new(tag::FIRST_COMPONENT, 0));
    rows.filter(move |(key, _)| !hot_tags.is_hot(id, key.tag))
}

impl Shard {
    /// Makes the objects evictable, once snapshot `min_epoch` is complete. It has their current rows.
    pub(crate) fn build_resident_set(
        &mut self,
        min_epoch: Epoch,
        hot_tags: HotTags,
        defects: Defects,
    ) {
        self.table.track_cold_bytes(&hot_tags);
        let objects = self.table.get_objects().iter();
        let objects = objects.filter(|object| list_cold_rows(*object, &hot_tags).next().is_some());
        let entries =
            objects.map(|(id, _)| (id, Entry { min_epoch, ..Entry::default() })).collect();
        let (awaited_objects, awaited_bytes, tick_awaited_bytes) = Default::default();
        self.residency.resident_set = Some(ResidentSet {
            hot_tags,
            entries,
            awaited_objects,
            awaited_bytes,
            tick_awaited_bytes,
        });
        self.residency.defects = defects;
    }

    /// Records the changes to cold rows that the journal of the current `epoch` has gained. It must precede each
    /// rotation of the journal, and each series of calls of [`Self::visit_resident_object`].
    pub(crate) fn record_cold_changes(&mut self, epoch: Epoch) {
        let scan_id = self.table.get_scan_id();
        let (Some(set), Some(journal)) =
            (&mut self.residency.resident_set, self.table.get_journal_mut())
        else {
            return;
        };
        for (object, key) in journal.take_new_keys() {
            if !set.hot_tags.is_hot(object, key.tag) {
                let entry = set.entries.entry(object).or_default();
                (entry.min_epoch, entry.scan_id) = (entry.min_epoch.max(epoch), scan_id);
            }
        }
    }

    /// Keeps `object`, which a miss has just installed, for the work that has caused the miss.
    pub(crate) fn protect_awaited_object(&mut self, object: ObjectId, priority: LoadPriority) {
        let (Some(set), tick) = (&mut self.residency.resident_set, self.summary.tick) else {
            return;
        };
        let Some(entry) = set.entries.get(&object) else { return };
        entry.protection_end.set(tick + AWAITED_TICK_COUNT);
        let byte_count = self.table.get_object(object).map_or(0, Object::get_byte_count);
        set.awaited_objects.push_back((object, tick, byte_count, priority));
        set.awaited_bytes += byte_count;
        if priority == LoadPriority::Tick {
            set.tick_awaited_bytes += byte_count;
        }
    }

    /// Ends the protection of the oldest awaited objects until the others fit in `max_bytes`. Returns false
    /// if those of [`LoadPriority::Tick`] alone do not, because each one stays for [`INSTALLED_TICK_COUNT`] ticks.
    /// The misses of requests are never throttled, so they could keep the result false indefinitely.
    pub(crate) fn limit_awaited_bytes(&mut self, max_bytes: usize) -> bool {
        let (Some(set), tick) = (&mut self.residency.resident_set, self.summary.tick) else {
            return true;
        };
        // A rollback can return the shard to a tick before the installation.
        let is_old = |(_, it, ..): &mut (_, Tick, _, _)| tick.abs_diff(*it) >= INSTALLED_TICK_COUNT;
        while set.awaited_bytes > max_bytes && set.awaited_objects.len() > 1 {
            let Some((object, start, byte_count, priority)) =
                set.awaited_objects.pop_front_if(is_old)
            else {
                return set.tick_awaited_bytes <= max_bytes;
            };
            if priority == LoadPriority::Tick {
                set.tick_awaited_bytes -= byte_count;
            }
            set.awaited_bytes -= byte_count;
            // A later miss of the same object keeps its own protection.
            let protection_end = set.entries.get(&object).map(|entry| &entry.protection_end);
            protection_end
                .filter(|it| it.get() == start + AWAITED_TICK_COUNT)
                .inspect(|it| it.set(0));
        }
        true
    }

    /// Returns the number of objects that [`Self::visit_resident_object`] can visit.
    pub(crate) fn count_resident_entries(&self) -> usize {
        self.residency.resident_set.as_ref().map_or(0, |set| set.entries.len())
    }

    /// Returns about the size of the resident cold rows of the objects that are not pinned.
    pub(crate) fn estimate_evictable_bytes(&self, unix_time: Duration) -> u64 {
        let Some(ResidentSet { entries, .. }) = &self.residency.resident_set else { return 0 };
        let stride = entries.len() / MAX_SAMPLE_COUNT + 1;
        let (mut pinned_count, mut pinned_bytes) = (0, 0);
        for index in (0..entries.len()).step_by(stride) {
            let (&id, _) = entries.get_index(index).expect("the index is below the length");
            if self.is_pinned(id, unix_time) {
                pinned_count += 1;
                pinned_bytes += self.table.get_object(id).map_or(0, Object::get_byte_count);
            }
        }
        // A large pinned object in the sample inflates the first estimate, and large unpinned ones the
        // second. Too high a one would block a failover that fits.
        let cold_bytes = self.table.get_cold_byte_count();
        let by_count = (cold_bytes * pinned_count).checked_div(entries.len().div_ceil(stride));
        (cold_bytes - (pinned_bytes * stride).min(by_count.unwrap_or(0))) as u64
    }

    /// Returns whether the object at `index` has been resident and unchanged since the start of the table's newest scan.
    pub(crate) fn predates_scan(&self, index: usize) -> bool {
        let entry = self.residency.resident_set.as_ref().and_then(|it| it.entries.get_index(index));
        entry.is_some_and(|(_, entry)| entry.scan_id < self.table.get_scan_id())
    }

    /// Takes one step of a pass, which visits the indexes in descending order. The stores have snapshot
    /// `saved_epoch`, and no rollback returns the shard to an earlier one. Returns the number of evicted rows.
    pub(crate) fn visit_resident_object(
        &mut self,
        index: usize,
        saved_epoch: Epoch,
        unix_time: Duration,
    ) -> usize {
        let (defects, tick) = (self.residency.defects, self.summary.tick);
        let entries = self.residency.resident_set.as_mut().map(|set| &mut set.entries);
        let Some((&id, entry)) = entries.and_then(|it| it.get_index_mut(index)) else {
            return 0;
        };
        if entry.is_used.take() {
            entry.credit_count = MAX_CREDIT_COUNT.min(entry.credit_count + 1);
            return 0;
        }
        entry.credit_count = entry.credit_count.saturating_sub(1);
        if defects.contains(Defect::EvictUnsavedRows) {
            entry.min_epoch = entry.min_epoch.min(saved_epoch);
        }
        let is_new = tick < entry.protection_end.get();
        let min_epoch = entry.min_epoch;
        if entry.credit_count > 0
            || min_epoch > saved_epoch
            || is_new
            || self.is_pinned(id, unix_time)
        {
            return 0;
        }
        let set = self.residency.resident_set.as_mut().expect("it has had the entry");
        set.entries.swap_remove_index(index);
        let hot_tags = set.hot_tags.clone();
        self.evict_object(id, min_epoch, &hot_tags)
    }

    /// Drops the cold rows of `id`, which are equal in all snapshots from `min_epoch` on. Returns their number.
    pub(super) fn evict_object(
        &mut self,
        id: ObjectId,
        min_epoch: Epoch,
        hot_tags: &HotTags,
    ) -> usize {
        let object = self.table.get_object(id);
        let rows = object.into_iter().flat_map(|it| list_cold_rows((id, it), hot_tags));
        let (keys, values): (Vec<_>, Vec<_>) = rows.unzip();
        let Some(size) =
            ColdSize::from_rows(keys.iter().copied().zip(values.iter().map(|it| &it[..])))
        else {
            return 0;
        };
        self.table.unload_rows(id, &keys);
        self.residency.record_eviction(id, min_epoch, size);
        keys.len()
    }

    /// Returns whether `id` has a connection, a subscriber, a tick handler or a timer that is nearly
    /// due, or is a space. Frames of views and feeds read their object without a check of residency.
    fn is_pinned(&self, id: ObjectId, unix_time: Duration) -> bool {
        let (indexes, dues) = (&self.table.indexes, self.compute_prefetched_dues(unix_time));
        let has_due_timer = |object: &Object| {
            let rows = object.list_rows(RowKey::new(tag::TIMER, 0));
            let mut timers = rows.take_while(|(key, _)| key.tag == tag::TIMER);
            timers.any(|(_, row)| {
                codec::decode_next(&mut &row[..])
                    .is_ok_and(|due: Tick| dues.iter().any(|it| it.contains(&due)))
            })
        };
        indexes.connections.contains_key(&id)
            || self.feeds.has_subscribers(id)
            || indexes.spaces.get_map(id).is_some()
            || self.table.get_object(id).is_some_and(|it| it.is_ticking || has_due_timer(it))
    }
}
