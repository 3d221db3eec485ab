//! Fetches the cold rows of the shards that are in memory without them.
//!
//! Each such shard has a *stream* of all its nonresident objects, within the stores' bulk budget.
//! Urgent reads of single objects go ahead of it: those that work waits for, and those that it soon
//! will. Those of [`LoadPriority::Tick`] start at a low priority. A server that has reached `server.max_resident_bytes` has no streams.
//! `journal/decisions/lazy-loading.md` has the design.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::archive::{Fetch, ObjectSet, RowQuery, Selection};
use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::{Epoch, NodeId, ObjectId, ShardId};
use worldcut_protocol::node::{JobClass, Time};
use worldcut_protocol::patch::PatchStage;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::residency::ResidencyLoad;
use worldcut_protocol::protocol::storage::{FetchReply, FetchReplyBody};

use super::cold_read::{ColdRead, ReadState};
use super::loading::rank_stores;
use super::retained_copies::CopySearch;
use super::{Effects, Server};
use crate::world::{LoadPriority, Shard};

/// The most objects in one urgent read.
const MAX_READ_OBJECT_COUNT: usize = 256;
/// Such a read also ends with the evicted object that takes it past this size.
const MAX_READ_BYTES: usize = 8 << 20;
/// A read of [`LoadPriority::Tick`] competes with play once it has taken this long. A tick handler
/// can catch up on ten times as much.
const MAX_LOW_PRIORITY_TIME: Duration = Duration::from_secs(1);
/// One poll installs about this many rows on the tick thread, which takes under a millisecond.
const STEP_ROW_COUNT: usize = 2_048;
/// A read that no store can serve is replaced after this time, by one of a newer snapshot.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The same, if only some stores have answered that they lack its snapshot.
const STALL_DELAY: Duration = Duration::from_millis(500);
/// After a patch, the old servers on the same machine free each shard when it is resident here. With
/// this many streams at a time, only so many shards are in memory twice.
const PATCH_STREAM_COUNT: usize = 2;
/// Longer misses are counted as this long, which bounds the histogram.
const MAX_LATENCY_MS: u32 = 5_000;

/// A shard has at most one read of each kind under way. Earlier kinds are installed first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ReadKind {
    /// The requested objects of up to this priority.
    Urgent(LoadPriority),
    Stream,
}

/// With two reads for requests, a miss seldom waits for an earlier one.
const READ_KINDS: [ReadKind; 4] = [
    ReadKind::Urgent(LoadPriority::Request),
    ReadKind::Urgent(LoadPriority::Request),
    ReadKind::Urgent(LoadPriority::Tick),
    ReadKind::Stream,
];

#[derive(Default)]
struct ReadSlot {
    read: Option<ColdRead>,
    /// Since when no store has accepted its reads, or their replies have been malformed.
    failure_time: Option<Time>,
    /// The replies that could not be decoded. Each one moves the next read to another store.
    error_count: usize,
    /// The stores that have sent those replies.
    rejected_stores: BTreeSet<NodeId>,
    retry_time: Time,
    /// No store has accepted the last read, so the next one accepts older snapshots.
    needs_fallback: bool,
}

struct Request {
    priority: LoadPriority,
    /// When work first had to wait for the object, unless it is only prefetched.
    miss_time: Option<Time>,
}

#[derive(Default)]
pub(super) struct ColdLoader {
    /// The [`crate::world::Residency::load_epoch`] of the table that it fills.
    load_epoch: Epoch,
    /// When the stream may start, once the shard's state allows one.
    stream_time: Option<Time>,
    /// Indexed like [`READ_KINDS`].
    slots: [ReadSlot; READ_KINDS.len()],
    /// The objects that go ahead of the stream.
    requests: BTreeMap<ObjectId, Request>,
    /// `requests` may have objects that no read has named.
    has_unread_requests: bool,
    /// The read of [`LoadPriority::Tick`] waits until the server may evict what earlier misses of that priority have installed.
    is_throttled: bool,
    /// The store that last sent rows. A silent one would otherwise delay every miss.
    preferred_store: Option<NodeId>,
    /// Caches [`rank_stores`], whose cost grows with the cluster, for a placement version.
    ranked_stores: Option<(u64, Vec<NodeId>)>,
    pub copy_search: CopySearch,
}

/// The part of a [`super::Run`] that concerns nonresident objects.
#[derive(Default)]
pub(super) struct ColdLoaders {
    pub loaders: BTreeMap<ShardId, ColdLoader>,
    /// Objects have become resident since their waiting work was last resumed.
    pub has_installed: bool,
    /// Since when a running shard has had nonresident objects.
    partial_since: Option<Time>,
    /// How many further streams may start in this poll.
    free_stream_count: usize,
}

#[derive(Default)]
pub(super) struct ResidencyMeter {
    miss_latencies_ms: BTreeMap<u32, u64>,
    refusal_count: u64,
    pub eviction_count: u64,
    partial_time: Duration,
}

impl ColdLoader {
    fn new(shard: &Shard, prefetches: bool, unix_time: Duration) -> Self {
        let mut loader = Self { load_epoch: shard.residency.load_epoch, ..Self::default() };
        loader
            .add_prefetches(shard.list_prefetched_objects(true, unix_time).filter(|_| prefetches));
        loader
    }

    fn add_prefetches(&mut self, objects: impl Iterator<Item = (ObjectId, LoadPriority)>) {
        objects.for_each(|(object, priority)| _ = self.add_request(object, priority));
    }

    fn add_request(&mut self, object: ObjectId, priority: LoadPriority) -> &mut Request {
        let request = self.requests.entry(object).or_insert(Request { priority, miss_time: None });
        self.has_unread_requests |= request.miss_time.is_none() || priority < request.priority;
        request.priority = request.priority.min(priority);
        request
    }

    fn has_stream(&self) -> bool {
        self.slots
            .iter()
            .zip(READ_KINDS)
            .any(|(slot, kind)| kind == ReadKind::Stream && slot.read.is_some())
    }

    /// Returns the order in which the next read of `slots[index]` asks the stores.
    fn rank_stores(
        &mut self,
        server: NodeId,
        shard: ShardId,
        index: usize,
        placement: &Placement,
    ) -> Vec<NodeId> {
        let error_count = self.slots[index].error_count;
        if error_count > 0 {
            return rank_stores(server, shard, error_count, placement);
        }
        self.ranked_stores.take_if(|(version, _)| *version != placement.version);
        let rank = || (placement.version, rank_stores(server, shard, 0, placement));
        let mut stores = self.ranked_stores.get_or_insert_with(rank).1.clone();
        stores.sort_by_key(|store| Some(*store) != self.preferred_store);
        stores
    }

    fn list_reads(&mut self) -> impl Iterator<Item = &mut ColdRead> {
        self.slots.iter_mut().flat_map(|slot| &mut slot.read)
    }

    fn take_misses(&mut self, now: Time, shard: &mut Shard, meter: &mut ResidencyMeter) {
        meter.refusal_count += shard.residency.take_refusal_count();
        for (object, priority) in shard.residency.take_misses() {
            self.add_request(object, priority).miss_time.get_or_insert(now);
        }
    }

    /// Removes the requests for the objects that have been installed, and records their latency.
    fn finish_requests(&mut self, now: Time, shard: &mut Shard, meter: &mut ResidencyMeter) {
        for object in shard.residency.take_installed_objects() {
            if let Some(Request { priority, miss_time: Some(miss_time) }) =
                self.requests.remove(&object)
            {
                shard.protect_awaited_object(object, priority);
                let latency_ms = (now - miss_time).as_micros().div_ceil(1_000);
                let latency_ms = latency_ms.min(MAX_LATENCY_MS.into()) as u32;
                *meter.miss_latencies_ms.entry(latency_ms).or_default() += 1;
            }
        }
    }

    /// Lists the requested objects of up to `max_priority` that no read of such a priority has named, in
    /// ascending order.
    fn choose_objects(&self, max_priority: LoadPriority, shard: &Shard) -> Vec<ObjectId> {
        let slots = self.slots.iter().zip(READ_KINDS);
        let slots = slots.filter(|(_, kind)| *kind <= ReadKind::Urgent(max_priority));
        let reads = Vec::from_iter(slots.flat_map(|(slot, _)| &slot.read));
        let requests = self.requests.iter().filter(|(id, request)| {
            request.priority <= max_priority && !reads.iter().any(|read| read.is_listed(**id))
        });
        let mut ranks =
            Vec::from_iter(requests.map(|(id, it)| (it.miss_time.is_none(), it.miss_time, *id)));
        if ranks.len() > MAX_READ_OBJECT_COUNT {
            ranks.select_nth_unstable(MAX_READ_OBJECT_COUNT);
            ranks.truncate(MAX_READ_OBJECT_COUNT);
        }
        ranks.sort_unstable();
        let mut byte_count = 0;
        let objects = ranks.into_iter().map(|(.., id)| id).take_while(|id| {
            let has_room = byte_count < MAX_READ_BYTES;
            byte_count +=
                shard.residency.find_missing_size(*id).map_or(0, |it| it.get_byte_count());
            has_room
        });
        Vec::from_iter(BTreeSet::from_iter(objects))
    }

    /// Lists the objects to ask of a retained copy: the requested ones first.
    pub(super) fn list_needed_objects(&self, shard: &Shard) -> Vec<ObjectId> {
        let residency = &shard.residency;
        let others = residency.list_nonresident(ObjectId(0));
        let others = others.filter(|id| !self.requests.contains_key(id));
        let objects = self.requests.keys().copied().chain(others);
        let unchanged = objects.filter(|id| residency.needs_rows_from(*id, residency.load_epoch));
        unchanged.take(MAX_READ_OBJECT_COUNT).collect()
    }

    /// Returns since when no store has served one of the reads.
    fn get_failure_time(&self) -> Option<Time> {
        self.slots.iter().filter_map(|slot| slot.failure_time).min()
    }

    fn cancel_reads(self, effects: &mut Effects) {
        for read in self.slots.into_iter().flat_map(|slot| slot.read) {
            read.fetch.cancel(&mut effects.sends);
        }
    }
}

impl ReadSlot {
    /// Installs what has arrived, and ends a read that has finished, or that one of the `newest`
    /// snapshot should replace. Returns whether rows are left to install.
    fn advance_read(
        &mut self,
        now: Time,
        (shard, newest): (&mut Shard, Epoch),
        store_count: usize,
        row_budget: &mut usize,
        effects: &mut Effects,
    ) -> bool {
        let Some(read) = &mut self.read else { return false };
        let state = read.install_objects(now, shard, row_budget);
        let is_unavailable = read.fetch.is_unavailable();
        if state.is_err() || is_unavailable && state == Ok(ReadState::Waiting) {
            self.failure_time.get_or_insert(now);
        } else if state == Ok(ReadState::Finished) {
            (self.failure_time, self.error_count) = (None, 0);
            self.rejected_stores.clear();
        }
        let has_ended = match &state {
            Ok(ReadState::Installing) => false,
            Ok(ReadState::Waiting) => {
                let is_refused = read.fetch.list_possible_sources().count() < store_count;
                let delay = if is_unavailable { RETRY_DELAY } else { STALL_DELAY };
                let is_due = is_refused && now >= read.progress_time + delay;
                self.needs_fallback = is_due
                    && is_unavailable
                    && !read.is_fallback
                    && shard.residency.has_evicted_objects();
                is_due && read.snapshot < newest || self.needs_fallback
            }
            Ok(ReadState::Finished) => true,
            Err(error) => {
                tracing::error!(shard = %shard.id, %error, "cannot load cold rows from the archive");
                (self.error_count, self.retry_time) = (self.error_count + 1, now + STALL_DELAY);
                self.rejected_stores.extend(read.fetch.get_source());
                true
            }
        };
        if let Some(read) = self.read.take_if(|_| has_ended) {
            read.fetch.cancel(&mut effects.sends);
        }
        state == Ok(ReadState::Installing)
    }
}

impl ColdLoaders {
    pub(super) fn find_read(&mut self, id: u64) -> Option<&mut ColdRead> {
        self.loaders.values_mut().flat_map(ColdLoader::list_reads).find(|read| read.id == id)
    }

    pub(super) fn handle_reply(&mut self, now: Time, store: NodeId, reply: FetchReply) {
        for ColdLoader { slots, preferred_store, .. } in self.loaders.values_mut() {
            for slot in slots {
                let read = slot.read.as_mut().filter(|read| read.id == reply.fetch_id);
                let Some(read) = read else { continue };
                if !matches!(reply.body, FetchReplyBody::Unavailable { .. }) {
                    slot.failure_time.take_if(|_| slot.error_count == 0);
                }
                if matches!(reply.body, FetchReplyBody::Chunk { .. }) {
                    *preferred_store = Some(store);
                }
                return read.fetch.handle_reply(now, store, reply);
            }
        }
    }

    pub(super) fn handle_refusal(&mut self, now: Time, peer: NodeId) {
        let reads = self.loaders.values_mut().flat_map(ColdLoader::list_reads);
        reads.for_each(|read| read.fetch.handle_refusal(now, peer));
    }

    pub(super) fn cancel_reads(&mut self, effects: &mut Effects) {
        std::mem::take(&mut self.loaders).into_values().for_each(|it| it.cancel_reads(effects));
    }
}

impl Server {
    /// Delays the stream of each shard by `delay` and prefetches nothing, so that a simulation has many misses.
    #[doc(hidden)]
    pub fn set_stream_delay(&mut self, delay: Duration) {
        self.stream_delay = delay;
    }

    /// Starts to fetch the cold rows that the table of `shard` lacks, if any.
    pub(super) fn start_cold_loading(&mut self, shard: ShardId) {
        let (prefetches, unix_time) =
            (self.stream_delay.is_zero(), self.executor.process.unix_time);
        if !self.run.cold.loaders.contains_key(&shard)
            && let Some((table, _)) = self.find_partial_table(shard)
        {
            let loader = ColdLoader::new(table, prefetches, unix_time);
            self.run.cold.loaders.insert(shard, loader);
        }
    }

    /// Requests the evicted objects that have since got a connection, or a timer that is nearly due.
    pub(super) fn prefetch_evicted_objects(&mut self) {
        for (shard, owned) in &self.shards {
            let loader = self.run.cold.loaders.get_mut(shard);
            if let Some(loader) = loader.filter(|_| self.stream_delay.is_zero()) {
                loader.add_prefetches(
                    owned.shard.list_prefetched_objects(false, self.executor.process.unix_time),
                );
            }
        }
    }

    /// Returns the table of `shard` if it has nonresident objects and no job has it, and the newest
    /// complete snapshot that it has been at. A later one may have another owner's changes.
    pub(super) fn find_partial_table(&mut self, shard: ShardId) -> Option<(&mut Shard, Epoch)> {
        let complete = self.executor.complete;
        let (table, newest) = match self.shards.get_mut(&shard) {
            Some(owned) => owned.get_tail(complete).map(|_| (&mut owned.shard, complete))?,
            None => self.loaders.get_mut(&shard)?.get_idle_table()?,
        };
        (!table.residency.is_complete() && newest != 0).then_some((table, newest))
    }

    pub(super) fn poll_cold_loaders(
        &mut self,
        now: Time,
        placement: &Placement,
        effects: &mut Effects,
    ) -> Time {
        if self.run.cold.loaders.is_empty() {
            return Time::MAX;
        }
        let (mut deadline, mut loaders) = (Time::MAX, std::mem::take(&mut self.run.cold.loaders));
        let has_old_servers = matches!(
            placement.get_patch_stage(),
            Some(PatchStage::Starting { .. } | PatchStage::Retiring)
        );
        let stream_count = loaders.values().filter(|loader| loader.has_stream()).count();
        self.run.cold.free_stream_count = if has_old_servers {
            PATCH_STREAM_COUNT.saturating_sub(stream_count)
        } else {
            usize::MAX
        };
        let (mut meter, mut row_budget) =
            (std::mem::take(&mut self.residency_meter), STEP_ROW_COUNT);
        // No handler waits for a stream, and the poll that ends the tick advances it in any case.
        let are_streams_deferred = self.may_run_handlers() && self.run.ticker.is_gap_too_long(now);
        let (max_awaited_bytes, is_full) = (self.get_max_awaited_bytes(), self.run.evictor.is_full);
        let unix_time = self.executor.process.unix_time;
        for (index, kind) in READ_KINDS.into_iter().enumerate() {
            if kind == ReadKind::Stream && are_streams_deferred {
                continue;
            }
            for (&shard, loader) in &mut loaders {
                let Some((table, newest)) = self.find_partial_table(shard) else { continue };
                if table.residency.load_epoch != loader.load_epoch {
                    std::mem::replace(loader, ColdLoader::new(table, true, unix_time))
                        .cancel_reads(effects);
                }
                loader.take_misses(now, table, &mut meter);
                if kind == ReadKind::Urgent(LoadPriority::Tick) {
                    let is_throttled = !table.limit_awaited_bytes(max_awaited_bytes) && is_full;
                    loader.has_unread_requests |= loader.is_throttled && !is_throttled;
                    loader.is_throttled = is_throttled;
                    if is_throttled {
                        continue;
                    }
                }
                let (slot, store_count) =
                    (&mut loader.slots[index], placement.get_group(shard).list_holders().count());
                let had_read = slot.read.is_some();
                if slot.advance_read(now, (table, newest), store_count, &mut row_budget, effects) {
                    deadline = now;
                }
                loader.has_unread_requests |= had_read && slot.read.is_none();
                loader.finish_requests(now, table, &mut meter);
                let read_deadline = self.poll_read(now, shard, loader, (index, kind), effects);
                deadline = deadline.min(read_deadline);
            }
        }
        self.run.cold.has_installed |= row_budget < STEP_ROW_COUNT;
        if self.run.evictor.is_full {
            self.run.cold.partial_since = None;
        } else if self.run.is_running && loaders.keys().any(|shard| self.runs_shard(*shard)) {
            meter.partial_time = now - *self.run.cold.partial_since.get_or_insert(now);
        }
        for (shard, mut loader) in loaders {
            loader.has_unread_requests = false;
            if self.find_partial_table(shard).is_none() {
                self.reporter.request_status();
                loader.cancel_reads(effects);
                continue;
            }
            if loader.get_failure_time().is_some() {
                deadline =
                    deadline.min(self.request_retained_rows(now, shard, &mut loader, effects));
            }
            self.run.cold.loaders.insert(shard, loader);
        }
        if !self.run.cold.loaders.keys().any(|shard| self.runs_shard(*shard))
            && self.run.cold.partial_since.take().is_some()
        {
            tracing::info!("every object is resident after {:.0?}", meter.partial_time);
        }
        self.residency_meter = meter;
        deadline
    }

    /// Starts the read of `loader.slots[index]` if one is due, and returns the time of its next poll.
    fn poll_read(
        &mut self,
        now: Time,
        shard: ShardId,
        loader: &mut ColdLoader,
        (index, kind): (usize, ReadKind),
        effects: &mut Effects,
    ) -> Time {
        if kind == ReadKind::Stream && self.run.evictor.is_full {
            let slot = std::mem::take(&mut loader.slots[index]);
            slot.read.into_iter().for_each(|read| read.fetch.cancel(&mut effects.sends));
            return Time::MAX;
        }
        let is_rewrite_waiting = self.run.rewrite.is_waiting(shard);
        if loader.slots[index].read.is_none() {
            let mut start_time = loader.slots[index].retry_time;
            if kind == ReadKind::Stream && !is_rewrite_waiting {
                // Until the world runs, the stores' bandwidth goes to the hot rows of other shards.
                if !self.run.is_running && loader.stream_time.is_none() {
                    return Time::MAX;
                }
                start_time =
                    start_time.max(*loader.stream_time.get_or_insert(now + self.stream_delay));
            }
            if now < start_time {
                return start_time;
            }
            if kind == ReadKind::Stream && !is_rewrite_waiting {
                let Some(count) = self.run.cold.free_stream_count.checked_sub(1) else {
                    return Time::MAX;
                };
                self.run.cold.free_stream_count = count;
            }
            loader.slots[index].read = self.start_read(now, shard, loader, (index, kind));
        }
        let Some(placement) = &self.placement else { return Time::MAX };
        let ReadSlot { read: Some(read), .. } = &mut loader.slots[index] else {
            loader.slots[index].failure_time = None;
            return Time::MAX;
        };
        let is_urgent = match kind {
            ReadKind::Urgent(LoadPriority::Request) => true,
            ReadKind::Urgent(LoadPriority::Tick) => now >= read.start_time + MAX_LOW_PRIORITY_TIME,
            ReadKind::Stream => is_rewrite_waiting && self.run.rewrite.is_awaited,
        };
        read.fetch.set_urgent(is_urgent);
        read.fetch.add_stores(placement.get_group(shard).list_holders());
        read.poll_fetch(
            now,
            if is_urgent { JobClass::Urgent } else { JobClass::Background },
            effects,
        )
    }

    fn start_read(
        &mut self,
        now: Time,
        shard: ShardId,
        loader: &mut ColdLoader,
        (index, kind): (usize, ReadKind),
    ) -> Option<ColdRead> {
        let hot_tags = self.game.get_hot_tags();
        let (table, snapshot) = self.find_partial_table(shard)?;
        let objects = match kind {
            ReadKind::Stream => {
                ObjectSet::From(table.residency.list_nonresident(ObjectId(0)).next()?)
            }
            ReadKind::Urgent(_)
                if !loader.has_unread_requests && loader.slots[index].failure_time.is_none() =>
            {
                return None;
            }
            ReadKind::Urgent(priority) => ObjectSet::Listed(
                Some(loader.choose_objects(priority, table)).filter(|it| !it.is_empty())?,
            ),
        };
        let query = table.residency.build_query(objects, hot_tags);
        let is_fallback = std::mem::take(&mut loader.slots[index].needs_fallback);
        let fallback = is_fallback.then(|| table.residency.build_fallback_query(&query)).flatten();
        let stores = loader.rank_stores(self.config.id, shard, index, self.placement.as_ref()?);
        let sent_query = fallback.unwrap_or_else(|| query.clone());
        let mut read = self.create_read(now, shard, sent_query, snapshot, stores);
        (read.min_epoch, read.is_fallback) = (query.min_epoch, is_fallback);
        if is_fallback {
            read.exclude_from_fallback(&loader.slots[index].rejected_stores, &query);
        }
        Some(read)
    }

    /// Returns a read of the cold rows of `query` in `snapshot`, which prefers `stores` in their order.
    pub(super) fn create_read(
        &mut self,
        now: Time,
        shard: ShardId,
        mut query: RowQuery,
        mut snapshot: Epoch,
        stores: Vec<NodeId>,
    ) -> ColdRead {
        let placement = self.placement.clone().expect("a server with a shard has a placement");
        let (objects, epochs) = (query.objects.clone(), query.min_epoch..=snapshot);
        if self.config.defects.contains(Defect::ReadBelowMinEpoch) {
            snapshot = placement.pinned.first().map_or(snapshot, |oldest| snapshot.min(*oldest));
            query.min_epoch = snapshot;
        }
        let id = self.generate_id();
        let fetch = Fetch::new(id, shard, 0, placement.lineage.locate(snapshot), stores);
        ColdRead::new(id, fetch.with_selection(Selection::Rows(query)), epochs, objects, now)
    }

    /// Lists the shards that this server runs, and whose cold rows nobody has supplied for a while.
    pub(super) fn list_unsupplied_shards(&self, now: Time) -> impl Iterator<Item = ShardId> {
        let delay = self.config.settings.failure.get_timeout() / 2;
        let loaders = self.run.cold.loaders.iter().filter(move |(shard, loader)| {
            let since = loader.get_failure_time().map(|it| it.max(loader.copy_search.reply_time));
            self.executor.owns_shard(**shard) && since.is_some_and(|since| now > since + delay)
        });
        let base =
            self.run.rewrite.find_unsupplied_base().filter(|(_, since)| now > *since + delay);
        let shards = loaders.map(|(shard, _)| *shard).chain(base.map(|(shard, _)| shard));
        BTreeSet::from_iter(shards).into_iter()
    }

    /// Lists the shards in memory whose cold rows have yet to be streamed.
    pub(super) fn list_partial_shards(&self) -> Vec<ShardId> {
        if self.run.evictor.is_full || self.run.is_standby {
            return Vec::new();
        }
        let owned = self.shards.iter().filter(|(_, owned)| !owned.shard.residency.is_complete());
        let preloaded = self.loaders.iter().filter(|(_, loader)| loader.is_partial());
        owned.map(|(shard, _)| *shard).chain(preloaded.map(|(shard, _)| *shard)).collect()
    }

    pub(super) fn measure_residency(&self, now: Time) -> ResidencyLoad {
        let meter = &self.residency_meter;
        let counts = self.shards.values().map(|it| it.shard.residency.count_nonresident() as u64);
        ResidencyLoad {
            nonresident_count: counts.sum(),
            miss_latencies_ms: meter.miss_latencies_ms.clone().into_iter().collect(),
            refusal_count: meter.refusal_count,
            partial_ms: meter.partial_time.as_micros().div_ceil(1_000) as u32,
            loads_lazily: self.may_load_lazily(),
            max_resident_bytes: self.get_resident_limit().unwrap_or(0) as u64,
            eviction_count: meter.eviction_count,
            exceeds_limit: self.run.is_running && self.run.evictor.exceeds_limit(now),
        }
    }

    /// Resumes the messages and requests whose objects have become resident.
    pub(super) fn resume_waiting_work(&mut self) {
        if !std::mem::take(&mut self.run.cold.has_installed) {
            return;
        }
        let shards = &self.shards;
        let is_ready = |shard: ShardId, object: ObjectId| {
            shards.get(&shard).is_none_or(|owned| owned.shard.residency.is_resident(object))
        };
        self.run.inbox.resume_messages(is_ready);
        self.run.requests.resume_flows(is_ready);
    }
}
