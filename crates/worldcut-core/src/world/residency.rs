//! Tracks the objects whose cold rows are not in memory, and the work that waits for them.
//!
//! A *nonresident* object has all of its hot rows and none of its cold ones. Nothing may read or
//! write those, so they are the same in every complete snapshot from the object's *minimum epoch* on:
//! that of their last change, or a later one. They are installed and evicted without a journal entry,
//! so a rollback changes no object's residency.

mod history;
mod resident_set;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use worldcut_protocol::archive::{BlockError, ColdSize, HotTags, ObjectSet, RowFilter, RowQuery};
use worldcut_protocol::codec;
use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::ids::{Epoch, ObjectId, Tick};
use worldcut_protocol::rows::{Body, Envelope, RowKey};
use worldcut_protocol::settings::TICK_PERIOD;
use worldcut_protocol::transfers::Cause;

use self::history::TableHistory;
use self::resident_set::ResidentSet;
use super::object::ROW_KEY_BYTES;
use super::{Dispatcher, Shard, Value};
use crate::api::{Context, Error, FIRST_WALL_CLOCK_DUE, Game, Result, get_wall_clock_due};

/// The objects whose timers are due within this many ticks are loaded ahead of the stream.
const PREFETCHED_TICK_COUNT: Tick = 40;
/// A hot handler that grows the hot rows beyond this causes a miss, if the size of the cold ones is unknown.
const MAX_UNCHECKED_HOT_BYTES: usize = 64 << 10;

/// The urgency of a request for an object's cold rows, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LoadPriority {
    /// An action, a client, or a message that no tick has caused waits.
    Request,
    /// A timer, a tick handler, a system, or a message that one of them has caused waits. Thousands can
    /// start to wait in one tick.
    Tick,
}

impl LoadPriority {
    /// Returns the priority of a message with `cause`.
    fn from_cause(cause: Cause) -> Self {
        if matches!(cause, Cause::Tick | Cause::Timer) { Self::Tick } else { Self::Request }
    }
}

/// What is known of the cold rows that an object lacks.
#[derive(Clone, Copy)]
struct MissingRows {
    min_epoch: Epoch,
    /// `None` if they have not been in this table.
    size: Option<ColdSize>,
}

#[derive(Default)]
pub(crate) struct Residency {
    /// The snapshot whose hot rows the shard was loaded with.
    pub load_epoch: Epoch,
    nonresident_objects: BTreeMap<ObjectId, MissingRows>,
    /// The number of `nonresident_objects` with each minimum epoch.
    min_epoch_counts: BTreeMap<Epoch, usize>,
    /// The sum of the known sizes in `nonresident_objects`, without the rows' keys.
    pub evicted_bytes: usize,
    pub history: TableHistory,
    /// Present if the server may evict.
    resident_set: Option<ResidentSet>,
    /// The objects that have become resident since the server last took them.
    installed_objects: Vec<ObjectId>,
    has_installed_objects: bool,
    has_evicted_objects: bool,
    /// The objects that work has needed since the server last took them.
    misses: RefCell<BTreeMap<ObjectId, LoadPriority>>,
    /// The handlers of systems that were refused since the server last took this count.
    refusal_count: Cell<u64>,
    /// The due tick and the id of each object's first timer that has had to wait.
    waiting_timers: BTreeMap<ObjectId, (Tick, u64)>,
    /// The objects whose tick handler has had to wait, and has not caught up since.
    waiting_tick_handlers: BTreeSet<ObjectId>,
    defects: Defects,
}

impl Residency {
    /// An object that is not in the shard counts as resident.
    #[inline]
    pub(crate) fn is_resident(&self, object: ObjectId) -> bool {
        self.nonresident_objects.is_empty() || !self.nonresident_objects.contains_key(&object)
    }

    /// Returns whether every object of the shard is resident.
    #[inline]
    pub(crate) fn is_complete(&self) -> bool {
        self.nonresident_objects.is_empty()
    }

    /// Returns whether any object has become resident since [`Shard::mark_nonresident`].
    pub(crate) fn has_installed_objects(&self) -> bool {
        self.has_installed_objects
    }

    /// Returns whether some nonresident object may have a checksum.
    pub(crate) fn has_evicted_objects(&self) -> bool {
        self.has_evicted_objects
    }

    /// Returns whether the tick handler of `object` has to wait for its cold rows, or to catch up after that.
    pub(super) fn delays_tick_handler(&self, object: ObjectId) -> bool {
        !self.is_resident(object) || self.waiting_tick_handlers.contains(&object)
    }

    pub(crate) fn count_nonresident(&self) -> usize {
        self.nonresident_objects.len()
    }

    /// Lists the nonresident objects from `first` on, in ascending order.
    pub(crate) fn list_nonresident(&self, first: ObjectId) -> impl Iterator<Item = ObjectId> {
        self.nonresident_objects.range(first..).map(|(id, _)| *id)
    }

    /// Returns the size of the cold rows of `object`, if it has been evicted.
    pub(crate) fn find_missing_size(&self, object: ObjectId) -> Option<ColdSize> {
        self.nonresident_objects.get(&object)?.size
    }

    /// Lists all nonresident objects in ascending order, each with the size of its cold rows if that is known.
    pub(crate) fn list_missing_sizes(&self) -> impl Iterator<Item = (ObjectId, Option<ColdSize>)> {
        self.nonresident_objects.iter().map(|(id, missing)| (*id, missing.size))
    }

    /// Returns a query that accepts every snapshot with the current cold rows of all nonresident `objects`.
    pub(crate) fn build_query(&self, objects: ObjectSet, hot_tags: HotTags) -> RowQuery {
        let min_epoch = match &objects {
            ObjectSet::From(_) => self.min_epoch_counts.keys().next_back().copied(),
            ObjectSet::Listed(ids) => {
                ids.iter().filter_map(|id| Some(self.nonresident_objects.get(id)?.min_epoch)).max()
            }
        };
        let min_epoch = min_epoch.unwrap_or(self.load_epoch);
        let ancestor_epochs = self.history.list_ancestors(min_epoch);
        RowQuery { objects, filter: RowFilter::Cold(hot_tags), min_epoch, ancestor_epochs }
    }

    /// Returns a variant of `query` that accepts older snapshots, or `None` if there is none. Only objects
    /// without a checksum limit its epochs. The rows of the others may have changed, and then fail their check.
    pub(crate) fn build_fallback_query(&self, query: &RowQuery) -> Option<RowQuery> {
        let get_bound = |missing: &MissingRows| missing.size.is_none().then_some(missing.min_epoch);
        let objects = &self.nonresident_objects;
        let bound = match &query.objects {
            ObjectSet::From(_) => objects.values().filter_map(get_bound).max(),
            ObjectSet::Listed(ids) => ids.iter().filter_map(|id| get_bound(objects.get(id)?)).max(),
        };
        let min_epoch = bound.unwrap_or(1);
        let mut ancestor_epochs = self.history.list_ancestors(min_epoch);
        if bound.is_none() {
            // The table knows nothing of the epochs before its base.
            ancestor_epochs.push(min_epoch..=*ancestor_epochs.first()?.start());
        }
        (min_epoch < query.min_epoch).then(|| RowQuery {
            min_epoch,
            ancestor_epochs,
            ..query.clone()
        })
    }

    /// Returns whether `object` lacks cold rows that every complete snapshot from `epoch` on has.
    pub(crate) fn needs_rows_from(&self, object: ObjectId, epoch: Epoch) -> bool {
        self.nonresident_objects.get(&object).is_some_and(|missing| missing.min_epoch <= epoch)
    }

    fn record_eviction(&mut self, object: ObjectId, min_epoch: Epoch, size: ColdSize) {
        let min_epoch =
            if self.defects.contains(Defect::KeepMinEpoch) { self.load_epoch } else { min_epoch };
        // The size would hide these defects from the checks that must find them.
        let size = Some(size).filter(|_| {
            !matches!(self.defects.0, Some(Defect::KeepMinEpoch | Defect::EvictUnsavedRows))
        });
        self.has_evicted_objects = true;
        self.evicted_bytes += size.map_or(0, ColdSize::get_byte_count);
        self.nonresident_objects.insert(object, MissingRows { min_epoch, size });
        *self.min_epoch_counts.entry(min_epoch).or_default() += 1;
    }

    /// Makes `object` resident. Returns its minimum epoch, unless it already was.
    fn remove_nonresident(&mut self, object: ObjectId) -> Option<Epoch> {
        let MissingRows { min_epoch, size } = self.nonresident_objects.remove(&object)?;
        self.evicted_bytes -= size.map_or(0, ColdSize::get_byte_count);
        let count = self.min_epoch_counts.get_mut(&min_epoch).expect("the object was counted");
        *count -= 1;
        if *count == 0 {
            self.min_epoch_counts.remove(&min_epoch);
        }
        Some(min_epoch)
    }

    /// Holds only with a defect: handlers may have changed a resident object since its rows were read.
    pub(crate) fn accepts_late_rows(&self) -> bool {
        self.defects.contains(Defect::InstallLateRows)
    }

    pub(crate) fn take_misses(&mut self) -> BTreeMap<ObjectId, LoadPriority> {
        std::mem::take(self.misses.get_mut())
    }

    pub(crate) fn take_refusal_count(&mut self) -> u64 {
        self.refusal_count.take()
    }

    pub(crate) fn take_installed_objects(&mut self) -> Vec<ObjectId> {
        std::mem::take(&mut self.installed_objects)
    }

    /// Returns whether work on `object` may start. If not, records a miss with `priority`.
    #[inline]
    pub(crate) fn request_object(&self, object: ObjectId, priority: LoadPriority) -> bool {
        // A lookup in the resident set is faster than one among the nonresident objects.
        if self.resident_set.as_ref().is_some_and(|set| set.record_use(object))
            || self.is_resident(object)
            || self.defects.contains(Defect::RunNonresident)
        {
            return true;
        }
        let mut misses = self.misses.borrow_mut();
        let highest = misses.entry(object).or_insert(priority);
        *highest = priority.min(*highest);
        false
    }

    /// Stops the server before it saves `object` without its cold rows. Each caller has an earlier
    /// check that makes the work wait.
    #[inline]
    pub(crate) fn assert_resident(&self, object: ObjectId) {
        let is_allowed = self.is_resident(object) || self.defects.contains(Defect::RunNonresident);
        assert!(is_allowed, "object {object} is used before its cold rows have loaded");
    }
}

impl Shard {
    /// Records that the table has exactly the hot rows of snapshot `epoch`.
    pub(crate) fn mark_nonresident(&mut self, epoch: Epoch, defects: Defects) {
        let objects = self.table.get_objects().iter().filter(|(_, object)| object.is_present());
        let ids = objects.map(|(id, _)| id).filter(|id| *id != ObjectId::from_zone(self.id));
        let history = std::mem::take(&mut self.residency.history);
        let mut min_epoch_counts = BTreeMap::new();
        let nonresident_objects = BTreeMap::from_iter(ids.map(|id| {
            let min_epoch = history.find_min_epoch(id).unwrap_or(epoch);
            *min_epoch_counts.entry(min_epoch).or_default() += 1;
            (id, MissingRows { min_epoch, size: None })
        }));
        self.residency = Residency {
            load_epoch: epoch,
            nonresident_objects,
            min_epoch_counts,
            history,
            defects,
            ..Residency::default()
        };
    }

    /// Records that `object` has its cold rows after all, and gets their changes from each later delta.
    pub(crate) fn mark_kept(&mut self, object: ObjectId) {
        self.residency.remove_nonresident(object);
    }

    /// Like [`Self::mark_kept`], for a nonresident `object` whose cold rows are `rows`.
    pub(crate) fn keep_cold_rows(&mut self, object: ObjectId, rows: Vec<(RowKey, Value)>) {
        self.table.load_rows(object, rows);
        self.mark_kept(object);
    }

    /// Reverses [`Self::keep_cold_rows`] in a table that is at its `load_epoch`.
    pub(crate) fn drop_kept_rows(&mut self, object: ObjectId, hot_tags: &HotTags) {
        let load_epoch = self.residency.load_epoch;
        self.residency.history.record_change(object, load_epoch);
        self.evict_object(object, load_epoch, hot_tags);
    }

    /// Lists the nonresident objects that have a connection, in no particular order.
    pub(crate) fn list_nonresident_players(&self) -> impl Iterator<Item = ObjectId> {
        self.table.indexes.connections.keys().copied().filter(|id| !self.residency.is_resident(*id))
    }

    /// Makes `object` resident with `rows`, which are all of its cold ones in some complete snapshot
    /// from `source_epoch` on. Does nothing if the object may have changed since `source_epoch`.
    /// Fails, and leaves the object nonresident, if it was evicted with other rows.
    pub(crate) fn install_cold_rows(
        &mut self,
        object: ObjectId,
        rows: Vec<(RowKey, Value)>,
        source_epoch: Epoch,
    ) -> Result<(), BlockError> {
        let residency = &mut self.residency;
        if !residency.needs_rows_from(object, source_epoch) && !residency.accepts_late_rows() {
            return Ok(());
        }
        let size = residency.find_missing_size(object);
        ColdSize::check_rows(size, object, rows.iter().map(|(key, row)| (*key, &row[..])))?;
        if let Some(min_epoch) = residency.remove_nonresident(object)
            && let Some(set) = residency.resident_set.as_mut().filter(|_| !rows.is_empty())
        {
            set.record_installation(object, min_epoch, self.summary.tick, self.table.get_scan_id());
        }
        self.table.load_rows(object, rows);
        residency.installed_objects.push(object);
        residency.has_installed_objects = true;
        Ok(())
    }

    /// Returns the values of `due` for which a timer needs its object soon: in ticks, and in wall-clock time.
    fn compute_prefetched_dues(&self, unix_time: Duration) -> [RangeInclusive<Tick>; 2] {
        let last_time = unix_time + TICK_PERIOD * PREFETCHED_TICK_COUNT as u32;
        [
            0..=self.summary.tick + PREFETCHED_TICK_COUNT,
            FIRST_WALL_CLOCK_DUE..=get_wall_clock_due(last_time),
        ]
    }

    /// Lists the nonresident objects that work will soon need. The last entry of each one counts.
    pub(crate) fn list_prefetched_objects(
        &self,
        includes_ticking: bool,
        unix_time: Duration,
    ) -> impl Iterator<Item = (ObjectId, LoadPriority)> {
        let indexes = &self.table.indexes;
        let timers = self.compute_prefetched_dues(unix_time).into_iter().flat_map(|dues| {
            let timers = indexes.timers.range((*dues.start(), ObjectId(0), 0)..);
            timers.take_while(move |(due, ..)| dues.contains(due))
        });
        let ticking =
            self.table.list_ticking().take_while(move |_| includes_ticking).map(|(id, _)| id);
        let objects =
            timers.map(|(_, id, _)| *id).chain(ticking).map(|id| (id, LoadPriority::Tick));
        let players = indexes.connections.keys().map(|id| (*id, LoadPriority::Request));
        objects.chain(players).filter(|(id, _)| !self.residency.is_resident(*id))
    }

    /// Returns whether the cold rows of `object` may be read or written. If not, the server fetches
    /// them ahead of its stream, and the caller must try again later.
    #[inline]
    pub(crate) fn request_residency(&self, object: ObjectId) -> bool {
        self.residency.request_object(object, LoadPriority::Request)
    }

    /// Returns the object for whose cold rows the encoded envelope `message` must wait, if any.
    #[inline]
    pub(crate) fn find_awaited_object(&self, game: &Game, message: &[u8]) -> Option<ObjectId> {
        if self.residency.is_complete() && self.residency.resident_set.is_none() {
            return None;
        }
        let Envelope { to, body, trace, .. } =
            codec::decode(message).expect("only the engine writes envelopes");
        let handler_tag = match body {
            Body::Request { message, .. } | Body::KeyedRequest { message, .. } => message.tag,
            Body::Reply { call_id, .. } => self.find_continuation_tag(to, call_id)?,
            _ => return None,
        };
        let priority = LoadPriority::from_cause(trace.get_cause());
        (!game.is_hot_handler(handler_tag) && !self.residency.request_object(to, priority))
            .then_some(to)
    }

    /// Returns whether the tick handler of `object` may run for `tick`. An object that becomes resident
    /// in the middle of a tick must first run for those that the tick has passed over.
    #[inline]
    pub(super) fn admit_tick(&mut self, object: ObjectId, tick: Tick) -> bool {
        if !self.residency.request_object(object, LoadPriority::Tick) {
            self.residency.waiting_tick_handlers.insert(object);
            return false;
        }
        if !self.residency.waiting_tick_handlers.contains(&object) {
            return true;
        }
        let is_next = tick <= self.get_object_tick(object);
        if is_next && tick >= self.summary.tick {
            self.residency.waiting_tick_handlers.remove(&object);
        }
        is_next
    }

    /// Returns whether the timer `(due, timer_id)` of `object` may fire. An object that becomes
    /// resident in the middle of a tick fires no timer before those that the tick has passed over.
    #[inline]
    pub(super) fn admit_timer(&mut self, object: ObjectId, timer: (Tick, u64)) -> bool {
        let residency = &mut self.residency;
        if !residency.request_object(object, LoadPriority::Tick) {
            let first = residency.waiting_timers.entry(object).or_insert(timer);
            *first = timer.min(*first);
            return false;
        }
        let Some(&first) = residency.waiting_timers.get(&object) else { return true };
        // After a rollback, another timer can have the id of `first`.
        let is_first_pending = self.table.indexes.timers.contains(&(first.0, object, first.1));
        if first < timer && is_first_pending {
            return false;
        }
        residency.waiting_timers.remove(&object);
        true
    }
}

impl Dispatcher<'_> {
    /// Fails with `not_resident` unless a system may run a handler on `object` that uses cold rows.
    #[inline]
    pub(crate) fn check_residency(&self, object: ObjectId) -> Result<()> {
        let residency = &self.shard.residency;
        if residency.request_object(object, LoadPriority::Tick) {
            return Ok(());
        }
        residency.refusal_count.update(|count| count + 1);
        Err(Error::new(Error::NOT_RESIDENT, format!("object {object} is still being loaded")))
    }
}

impl Context<'_> {
    /// Returns what the object's cold rows add to its size if they have been evicted, and otherwise 0.
    pub(super) fn count_missing_bytes(&self) -> usize {
        let residency = &self.shard.residency;
        let Some(missing) = residency.nonresident_objects.get(&self.id) else { return 0 };
        let Some(size) = missing.size else {
            // Only a load shows the size, and later handlers are then checked against it.
            let limit = MAX_UNCHECKED_HOT_BYTES.max(self.object.get_byte_count());
            if self.executor.staging.rows.find_excess_size(self.object, limit).is_some() {
                residency.request_object(self.id, LoadPriority::Tick);
            }
            return 0;
        };
        size.get_byte_count() + size.get_row_count() * ROW_KEY_BYTES
    }
}
