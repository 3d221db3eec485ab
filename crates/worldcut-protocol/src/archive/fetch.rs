//! The client that streams one shard from the first store that can supply it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Block, LayerId, Selection};
use crate::ids::{Epoch, NodeId, ShardId};
use crate::lineage::{HistoryId, SnapshotRef};
use crate::node::Time;
use crate::protocol::Message;
use crate::protocol::storage::{FetchReply, FetchReplyBody, FetchRequest, MAX_FETCH_WINDOW};

/// The default window in chunks, which is also the most in a first request and in one event.
const MIN_WINDOW: u32 = 4;
/// The longest time between two requests, and how long a store has before the next one is asked.
const PROBE_PERIOD: Duration = Duration::from_millis(100);
/// The unanswered probes after which another store may take over a stream. Counting probes rather
/// than time means that a pause of the client's own process does not count against the store.
const INITIAL_PROBE_LIMIT: u32 = 8;
/// An awaited fetch also asks another store after each this many probes without a first chunk.
const HEDGE_PROBE_COUNT: u32 = 3;
/// It does so again once a later chunk has taken this many probes. A store whose reads have become slow
/// still answers them.
const SLOW_PROBE_COUNT: u32 = 6;
/// Such a store is replaced only by one whose first chunk takes fewer probes than this. If all stores are
/// busy, a restart would only add to their work.
const FAST_PROBE_COUNT: u32 = 2;
/// Bounds the duplicate reads of one fetch whose later chunks are slow.
const MAX_SLOW_HEDGE_COUNT: u32 = 4;
/// The unanswered requests after which a store counts toward [`Fetch::is_unavailable`].
const UNAVAILABLE_PROBE_COUNT: u32 = 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FetchEvent {
    /// Blocks with verified checksums, in the order in which they apply.
    Blocks(Vec<Block>),
    /// Discard what was applied: blocks start again from the origin.
    Restart,
    Done,
}

/// Fetches the layers that lead a shard from one snapshot to another.
///
/// Call [`Fetch::poll`] after handling replies and after taking events. Events that have not been
/// taken count against the window, so a slow consumer slows the store and memory stays bounded.
pub struct Fetch {
    fetch_id: u64,
    shard: ShardId,
    origins: Vec<Epoch>,
    to: Epoch,
    history: HistoryId,
    selection: Selection,
    /// These stores are asked for another selection.
    selection_overrides: BTreeMap<NodeId, Selection>,
    is_urgent: bool,
    stores: Vec<Candidate>,
    next_store_index: usize,
    /// The sequence number of the last request.
    sequence: u64,
    next_probe: Time,
    /// Doubles with each takeover, so that a slow network cannot restart a fetch forever.
    probe_limit: u32,
    /// The most chunks that are requested and not yet taken.
    window: u32,
    stream: Option<Stream>,
    /// Play waits for the fetch, although it may not be urgent.
    is_awaited: bool,
    /// The streams of other stores while `stream` waits for a late chunk. The first to send one replaces it.
    hedged_streams: BTreeMap<NodeId, Stream>,
    /// The stores that were asked because of a slow later chunk. A takeover sets it to the maximum.
    slow_hedge_count: u32,
    streams_to_close: BTreeSet<NodeId>,
    /// The highest `nearest` of any [`FetchReplyBody::Unavailable`].
    pub nearest_epoch: Option<Epoch>,
    needs_restart: bool,
    is_done: bool,
}

struct Candidate {
    id: NodeId,
    unanswered_count: u32,
    /// The store refused, had no path, or sent a bad block since it last opened a stream.
    has_failed: bool,
    /// The store has answered that it has no path, since it last opened a stream.
    lacks_path: bool,
    /// Replies to requests up to this sequence number are stale.
    stale_sequence: u64,
}

impl Candidate {
    fn new(id: NodeId) -> Self {
        Self { id, unanswered_count: 0, has_failed: false, lacks_path: false, stale_sequence: 0 }
    }
}

/// One store's path, divided into chunks.
struct Stream {
    store: NodeId,
    id: u64,
    /// It replaces an unfinished stream of the same store.
    is_reopened: bool,
    omits_cold_rows: bool,
    /// The probes since its last chunk or its start, during which a chunk was outstanding.
    probe_count: u32,
    chunk_count: u32,
    /// The index of the next chunk to hand to the caller.
    next_index: u32,
    received: BTreeMap<u32, Vec<Block>>,
    /// For each outstanding chunk, the sequence number of the request that named it.
    requested: BTreeMap<u32, u64>,
    /// The layer, index and `is_last` of the last block handed to the caller.
    position: Option<(LayerId, u32, bool)>,
}

impl Stream {
    /// Request `sequence` has opened the stream, and has named its first chunks.
    fn new(store: NodeId, id: u64, chunk_count: u32, omits_cold_rows: bool, sequence: u64) -> Self {
        Self {
            store,
            id,
            is_reopened: false,
            omits_cold_rows,
            probe_count: 0,
            chunk_count: chunk_count.max(1),
            next_index: 0,
            received: BTreeMap::new(),
            requested: (0..MIN_WINDOW.min(chunk_count)).map(|index| (index, sequence)).collect(),
            position: None,
        }
    }

    fn has_chunk(&self) -> bool {
        self.next_index > 0 || !self.received.is_empty()
    }

    /// Returns whether, at its present pace, the rest would take longer than all of it from a fast store.
    fn is_slow(&self) -> bool {
        let remaining_count = self.chunk_count - self.next_index - self.received.len() as u32;
        self.probe_count >= SLOW_PROBE_COUNT
            && u64::from(remaining_count) * u64::from(self.probe_count)
                >= u64::from(self.chunk_count) * u64::from(FAST_PROBE_COUNT)
    }

    /// Marks the window's missing chunks as requested by request `sequence`, and returns them.
    fn request_chunks(&mut self, sequence: u64, window: u32) -> Vec<u32> {
        let end = self.chunk_count.min(self.next_index.saturating_add(window));
        let is_missing =
            |index: &u32| !self.received.contains_key(index) && !self.requested.contains_key(index);
        let chunks: Vec<_> = (self.next_index..end).filter(is_missing).collect();
        self.requested.extend(chunks.iter().map(|index| (*index, sequence)));
        chunks
    }

    /// Moves `position` past `block`, and returns whether the block continues the path.
    fn advance_position(&mut self, block: &Block, origins: &[Epoch]) -> bool {
        match self.position.replace((block.layer, block.index, block.is_last)) {
            None => block.index == 0 && origins.contains(&block.layer.from),
            Some((layer, _, true)) => block.index == 0 && block.layer.from == layer.to,
            Some((layer, index, false)) => block.layer == layer && block.index == index + 1,
        }
    }
}

impl Fetch {
    /// Starts a fetch that prefers `stores` in the given order. `fetch_id` must differ from that
    /// of the node's other fetches.
    pub fn new(
        fetch_id: u64,
        shard: ShardId,
        from: Epoch,
        to: SnapshotRef,
        stores: Vec<NodeId>,
    ) -> Self {
        Self::from_origins(fetch_id, shard, vec![from], to, stores)
    }

    /// Starts a fetch from whichever of `origins` needs the fewest bytes.
    pub fn from_origins(
        fetch_id: u64,
        shard: ShardId,
        origins: Vec<Epoch>,
        to: SnapshotRef,
        stores: Vec<NodeId>,
    ) -> Self {
        Self {
            fetch_id,
            shard,
            origins,
            to: to.epoch,
            history: to.history,
            selection: Selection::All,
            selection_overrides: BTreeMap::new(),
            is_urgent: false,
            stores: stores.into_iter().map(Candidate::new).collect(),
            next_store_index: 0,
            sequence: 0,
            next_probe: Time::ZERO,
            probe_limit: INITIAL_PROBE_LIMIT,
            window: MIN_WINDOW,
            stream: None,
            is_awaited: false,
            hedged_streams: BTreeMap::new(),
            slow_hedge_count: 0,
            streams_to_close: BTreeSet::new(),
            nearest_epoch: None,
            needs_restart: false,
            is_done: false,
        }
    }

    /// Limits the fetch to `selection`. It must precede the first [`Self::poll`].
    pub fn with_selection(self, selection: Selection) -> Self {
        Self { selection, ..self }
    }

    /// Asks `store` for `selection` instead. It must precede the first [`Self::poll`].
    pub fn override_selection(&mut self, store: NodeId, selection: Selection) {
        self.selection_overrides.insert(store, selection);
    }

    /// Returns the store of the current stream, which may have ended.
    pub fn get_source(&self) -> Option<NodeId> {
        self.stream.as_ref().map(|stream| stream.store)
    }

    /// Sets whether play or a person waits for a [`Selection::Rows`]. The store then reads it before
    /// all other fetches, and otherwise at a low priority.
    pub fn set_urgent(&mut self, is_urgent: bool) {
        self.is_urgent = is_urgent;
    }

    /// Returns whether the blocks since the last [`FetchEvent::Restart`] may lack cold rows. It must
    /// be called before the next [`Self::handle_reply`] after [`FetchEvent::Blocks`].
    pub fn omits_cold_rows(&self) -> bool {
        self.stream.as_ref().is_some_and(|stream| stream.omits_cold_rows)
    }

    /// Adds those of `stores` that are new, with the lowest preference.
    pub fn add_stores(&mut self, stores: impl Iterator<Item = NodeId>) {
        for id in stores {
            if self.stores.iter().all(|store| store.id != id) {
                self.stores.push(Candidate::new(id));
            }
        }
    }

    /// Widens the window to an equal share of [`MAX_FETCH_WINDOW`] among `fetch_count` fetches. That
    /// hides long round trips, and lengthens the network's queues for other traffic. Like an urgent
    /// fetch, this one then also leaves a store whose first chunk is late.
    pub fn share_max_window(&mut self, fetch_count: usize) {
        self.is_awaited = true;
        self.window = (MAX_FETCH_WINDOW / fetch_count.max(1) as u32).max(MIN_WINDOW);
    }

    /// Returns whether every store was tried and none can serve. The fetch keeps retrying.
    pub fn is_unavailable(&self) -> bool {
        let is_unavailable = |store: &Candidate| {
            store.has_failed || store.unanswered_count > UNAVAILABLE_PROBE_COUNT
        };
        !self.is_received() && self.stores.iter().all(is_unavailable)
    }

    /// Lists the stores that have not answered that they lack the snapshot.
    pub fn list_possible_sources(&self) -> impl Iterator<Item = NodeId> {
        self.stores.iter().filter(|store| !store.lacks_path).map(|store| store.id)
    }

    /// Lists the stores that have ignored many requests in a row.
    pub fn list_silent_stores(&self) -> impl Iterator<Item = NodeId> {
        let silent = self.stores.iter().filter(|it| it.unanswered_count > UNAVAILABLE_PROBE_COUNT);
        silent.map(|store| store.id)
    }

    /// Returns whether the caller needs nothing more from any store.
    fn is_received(&self) -> bool {
        let has_every_chunk = |stream: &Stream| {
            stream.next_index + stream.received.len() as u32 == stream.chunk_count
        };
        self.origins.contains(&self.to) || self.stream.as_ref().is_some_and(has_every_chunk)
    }

    /// Returns whether there is no stream, or its store has stopped answering.
    fn is_searching(&self) -> bool {
        let active_store = self.stream.as_ref().map(|stream| stream.store);
        let active_store = self.stores.iter().find(|store| Some(store.id) == active_store);
        active_store.is_none_or(|store| store.unanswered_count > self.probe_limit)
    }

    fn has_chunk(&self) -> bool {
        self.stream.as_ref().is_some_and(Stream::has_chunk)
    }

    /// Returns whether a change of the store would lose nothing or save time, and is worth duplicate reads.
    fn may_hedge(&self) -> bool {
        (self.is_awaited || self.is_urgent)
            && self.stream.as_ref().is_none_or(|stream| !stream.has_chunk() || stream.is_slow())
    }

    /// Sends the requests that are due, and returns the time of the next call.
    pub fn poll(&mut self, now: Time, sends: &mut Vec<(NodeId, Message)>) -> Time {
        self.close_streams(sends);
        if self.is_received() || self.stores.is_empty() {
            return now + PROBE_PERIOD;
        }
        let is_probe_due = now >= self.next_probe;
        if is_probe_due {
            self.next_probe = now + PROBE_PERIOD;
            self.hedged_streams.values_mut().for_each(|stream| stream.probe_count += 1);
        }
        let active_store = self.stream.as_ref().map(|stream| stream.store);
        let mut probed_stores = Vec::from_iter(active_store.filter(|_| is_probe_due));
        let is_late = self.stream.as_mut().filter(|_| is_probe_due).is_some_and(|stream| {
            // With nothing outstanding, the consumer is what the stream waits for.
            let is_waiting = !stream.has_chunk() || !stream.requested.is_empty();
            stream.probe_count += u32::from(is_waiting);
            is_waiting && stream.probe_count.is_multiple_of(HEDGE_PROBE_COUNT)
        });
        let is_hedge_due = is_late
            && self.may_hedge()
            && (!self.has_chunk() || self.slow_hedge_count < MAX_SLOW_HEDGE_COUNT);
        self.slow_hedge_count += u32::from(is_hedge_due && self.has_chunk());
        if is_probe_due && self.is_searching() || is_hedge_due {
            let store = self.stores[self.next_store_index].id;
            self.next_store_index = (self.next_store_index + 1) % self.stores.len();
            if Some(store) != active_store {
                self.send_request(store, Some((0..MIN_WINDOW).collect()), sends);
                probed_stores.push(store);
            }
        }
        if let Some(stream) = &mut self.stream {
            let (store, chunks) =
                (stream.store, stream.request_chunks(self.sequence + 1, self.window));
            if is_probe_due || !chunks.is_empty() {
                self.send_request(store, Some(chunks), sends);
            }
        }
        for store in self.stores.iter_mut().filter(|store| probed_stores.contains(&store.id)) {
            store.unanswered_count += 1;
        }
        self.next_probe
    }

    /// Closes every stream that may be open. A store would otherwise keep the stream's files until its timeout.
    pub fn cancel(mut self, sends: &mut Vec<(NodeId, Message)>) {
        // A store whose answer is still in flight has a stream too.
        let asked = self.stores.iter().filter(|store| store.unanswered_count > 0);
        self.streams_to_close.extend(asked.map(|store| store.id));
        self.close_hedged_streams();
        let is_received = self.is_received();
        self.streams_to_close
            .extend(self.stream.take().filter(|_| !is_received).map(|it| it.store));
        self.close_streams(sends);
    }

    fn close_hedged_streams(&mut self) {
        self.streams_to_close.extend(std::mem::take(&mut self.hedged_streams).into_keys());
    }

    fn close_streams(&mut self, sends: &mut Vec<(NodeId, Message)>) {
        while let Some(store) = self.streams_to_close.pop_first() {
            self.send_request(store, None, sends);
        }
    }

    fn send_request(
        &mut self,
        store: NodeId,
        chunks: Option<Vec<u32>>,
        sends: &mut Vec<(NodeId, Message)>,
    ) {
        self.sequence += 1;
        let Self { fetch_id, sequence, shard, to, history, is_urgent, .. } = *self;
        let selection = self.selection_overrides.get(&store).unwrap_or(&self.selection);
        let (origins, selection) = (self.origins.clone(), selection.clone());
        let request = FetchRequest {
            fetch_id,
            sequence,
            shard,
            origins,
            to,
            history,
            selection,
            is_urgent,
            chunks,
        };
        sends.push((store, Message::Fetch(request)));
    }

    pub fn handle_reply(&mut self, _now: Time, from: NodeId, reply: FetchReply) {
        let is_expected = reply.fetch_id == self.fetch_id && !self.is_received();
        let store = self.stores.iter_mut().find(|store| store.id == from);
        let Some(store) = store.filter(|_| is_expected) else { return };
        let fresh_sequences = store.stale_sequence + 1..=self.sequence;
        match reply.body {
            FetchReplyBody::Open { sequence, stream_id, chunk_count, omits_cold_rows, pending }
                if fresh_sequences.contains(&sequence) =>
            {
                (store.stale_sequence, store.unanswered_count) = (sequence, 0);
                (store.has_failed, store.lacks_path) = (false, false);
                self.select_stream(Stream::new(
                    from,
                    stream_id,
                    chunk_count,
                    omits_cold_rows,
                    sequence,
                ));
                if let Some(stream) = self.stream.as_mut().filter(|stream| stream.store == from) {
                    let requested = &mut stream.requested;
                    requested.retain(|index, sent| *sent > sequence || pending.contains(index));
                }
            }
            FetchReplyBody::Unavailable { sequence, nearest }
                if fresh_sequences.contains(&sequence) =>
            {
                self.nearest_epoch = self.nearest_epoch.max(nearest.filter(|it| *it < self.to));
                store.lacks_path = true;
                self.record_failure(from);
            }
            FetchReplyBody::Chunk { stream_id, index, blocks } => {
                store.unanswered_count = 0;
                self.receive_chunk(from, stream_id, index, blocks);
            }
            _ => {}
        }
    }

    /// Reports that `peer` is not running, so that the next store is asked at once.
    pub fn handle_refusal(&mut self, _now: Time, peer: NodeId) {
        if !self.is_received() {
            self.record_failure(peer);
        }
    }

    /// Adopts a stream that its store has `opened`, unless another one is making progress.
    fn select_stream(&mut self, opened: Stream) {
        let Stream { store, id, .. } = opened;
        match &self.stream {
            Some(stream) if stream.store == store && stream.id == id => return,
            Some(stream) if stream.store != store && !self.is_searching() => {
                match self.may_hedge() {
                    true => _ = self.hedged_streams.insert(store, opened),
                    false => _ = self.streams_to_close.insert(store),
                }
                return;
            }
            // A failed read ends a stream, and repair may give that store new paths without end.
            Some(stream) if stream.store == store && stream.is_reopened => {
                self.drop_stream();
                self.next_probe = Time::ZERO;
                return;
            }
            Some(_) => self.probe_limit = self.probe_limit.saturating_mul(2),
            None => {}
        }
        let is_reopened = self.stream.as_ref().is_some_and(|stream| stream.store == store);
        self.replace_stream(Stream { is_reopened, ..opened });
    }

    fn replace_stream(&mut self, stream: Stream) {
        self.drop_stream();
        self.streams_to_close.remove(&stream.store);
        self.hedged_streams.remove(&stream.store);
        self.stream = Some(stream);
    }

    fn receive_chunk(&mut self, store: NodeId, stream_id: u64, index: u32, blocks: Vec<Block>) {
        if let Some(hedged) = self.hedged_streams.remove(&store) {
            let is_better = !self.has_chunk() || hedged.probe_count < FAST_PROBE_COUNT;
            if hedged.id == stream_id && self.may_hedge() && is_better {
                if self.has_chunk() {
                    self.slow_hedge_count = MAX_SLOW_HEDGE_COUNT;
                }
                self.replace_stream(hedged);
            } else {
                self.streams_to_close.insert(store);
            }
        }
        let stream = self.stream.as_mut().filter(|s| s.store == store && s.id == stream_id);
        let Some(stream) = stream else { return };
        let offset = index.checked_sub(stream.next_index);
        if index >= stream.chunk_count || offset.is_none_or(|offset| offset >= MAX_FETCH_WINDOW) {
            return;
        }
        if blocks.iter().any(|block| block.layer.shard != self.shard || block.verify().is_err()) {
            return self.record_failure(store);
        }
        stream.requested.remove(&index);
        stream.probe_count = 0;
        stream.received.insert(index, blocks);
        self.close_hedged_streams();
        if self.is_received() {
            self.streams_to_close.insert(store);
        }
    }

    fn record_failure(&mut self, id: NodeId) {
        let Some(store) = self.stores.iter_mut().find(|store| store.id == id) else { return };
        store.stale_sequence = self.sequence;
        let was_failed = std::mem::replace(&mut store.has_failed, true);
        if self.stream.as_ref().is_some_and(|stream| stream.store == id) {
            self.drop_stream();
        }
        // A store that keeps failing is retried at the probe period, not in a tight loop.
        if !was_failed && !self.is_unavailable() {
            self.next_probe = Time::ZERO;
        }
    }

    fn drop_stream(&mut self) {
        if let Some(stream) = self.stream.take() {
            if stream.next_index > 0 {
                let Stream { store, next_index, chunk_count, .. } = stream;
                tracing::info!(shard = %self.shard, %store, next_index, chunk_count, "a fetch restarts");
                self.needs_restart = true;
            }
            self.streams_to_close.insert(stream.store);
        }
    }

    /// Returns the next event. After [`FetchEvent::Done`] there are
    /// no more.
    pub fn take_event(&mut self) -> Option<FetchEvent> {
        if std::mem::take(&mut self.needs_restart) {
            return Some(FetchEvent::Restart);
        }
        if self.is_received() && self.stream.as_ref().is_none_or(|s| s.received.is_empty()) {
            return (!std::mem::replace(&mut self.is_done, true)).then_some(FetchEvent::Done);
        }
        let stream = self.stream.as_mut()?;
        let (mut blocks, first_index) = (Vec::new(), stream.next_index);
        while stream.next_index - first_index < MIN_WINDOW
            && let Some(chunk) = stream.received.remove(&stream.next_index)
        {
            let is_continuous =
                chunk.iter().all(|block| stream.advance_position(block, &self.origins));
            let has_ended =
                matches!(stream.position, Some((layer, _, true)) if layer.to == self.to);
            if !is_continuous || has_ended != (stream.next_index + 1 == stream.chunk_count) {
                let store = stream.store;
                self.record_failure(store);
                return self.take_event();
            }
            stream.next_index += 1;
            blocks.extend(chunk);
        }
        (!blocks.is_empty()).then_some(FetchEvent::Blocks(blocks))
    }
}
