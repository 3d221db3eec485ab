//! Serves fetches. A stream holds its blocks, so compaction cannot remove them under a reader.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::archive::{
    Block, HotTags, LayerId, ObjectSet, RowFilter, RowQuery, Selection,
};
use worldcut_protocol::bulk::{Budget, Work};
use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::lineage::{Lineage, SnapshotRef};
use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::storage::{
    FetchReply, FetchReplyBody, FetchRequest, MAX_FETCH_WINDOW,
};

use super::file::{ReadError, StoredBlock};
use super::index::Graph;
use super::merge::{MergeError, get_paged_tags};
use super::row_reads::{RowStream, ViewCache};
use super::{Event, Store, StoreEvent};

/// A chunk ends with the block that takes it past this size.
const TARGET_CHUNK_BYTES: u64 = 512 << 10;
/// The most reads of all classes but the two of misses.
const MAX_CONCURRENT_READS: usize = 8;
/// The most reads of each class of misses. More threads would take a small host's cores from its ticks.
const MAX_CONCURRENT_MISSES: usize = 4;
const MAX_STREAM_COUNT: usize = 8192;
const STREAM_TIMEOUT: Duration = Duration::from_secs(30);

/// A client and its `fetch_id`.
type StreamKey = (NodeId, u64);
type Chunk = Vec<ChunkBlock>;

#[derive(Clone)]
struct ChunkBlock {
    stored: Arc<StoredBlock>,
    /// The epoch to which the block's layer is applied.
    from: Epoch,
    /// The block has only cold rows, which the client has not selected.
    is_omitted: bool,
}

impl ChunkBlock {
    fn get_read_bytes(&self) -> u64 {
        if self.is_omitted { 0 } else { self.stored.entry.length.into() }
    }

    fn read(&self) -> Result<Block, ReadError> {
        let Self { ref stored, from, is_omitted } = *self;
        let layer = LayerId { from, ..stored.entry.key.id };
        match is_omitted {
            true => Ok(Block::from_changes(layer, stored.entry.index, Vec::new(), None)),
            false => Ok(stored.read_or_mark()?.with_from(from)),
        }
    }
}

/// What a stream sends.
enum Source {
    Path { chunks: Vec<Chunk>, omits_cold_rows: bool },
    Rows(Arc<RowStream>),
}

/// The state of the store against which a request is planned.
#[derive(Clone, Copy)]
pub(super) struct FetchContext<'a> {
    pub graph: &'a Graph,
    /// Whether `graph` has every intact layer on the disk.
    pub is_graph_complete: bool,
    pub lineage: &'a Lineage,
}

/// How the reads of a stream are scheduled, in order of priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReadClass {
    /// Play or a person waits for the rows of a few objects.
    Miss,
    /// Play waits for them.
    Awaited,
    /// A rollback may soon wait for them. Until then they run beside ticks, at a lower priority.
    Failover,
    /// Only timers, tick handlers and systems wait for the rows of a few objects. Their number grows with
    /// the world, so they also run at a lower priority.
    TickMiss,
    Paced(Work),
}

impl ReadClass {
    fn is_miss(self) -> bool {
        matches!(self, Self::Miss | Self::TickMiss)
    }
}

struct Stream {
    id: u64,
    query: (ShardId, Vec<Epoch>, Epoch, Selection),
    source: Source,
    /// The chunks that are queued or being read.
    pending: BTreeSet<u32>,
    has_read: bool,
    deadline: Time,
    /// The class of its reads, as of the last request.
    class: ReadClass,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ChunkId {
    key: StreamKey,
    stream_id: u64,
    index: u32,
}

pub(super) struct ChunkRead {
    id: ChunkId,
    shard: ShardId,
    result: Result<Vec<Block>, MergeError>,
}

pub(super) struct Streams {
    streams: BTreeMap<StreamKey, Stream>,
    last_stream_id: u64,
    views: ViewCache,
    queues: BTreeMap<ReadClass, VecDeque<ChunkId>>,
    /// The start time and the class of each running read.
    reads: BTreeMap<ChunkId, (Time, ReadClass)>,
    read_timeout: Duration,
    /// The size of the chunks of an [`ObjectSet::From`].
    row_chunk_bytes: u64,
}

impl Store {
    /// Divides streams of rows into chunks of `byte_count` bytes, so that a small simulated shard has many.
    #[doc(hidden)]
    pub fn set_row_chunk_bytes(&mut self, byte_count: u64) {
        self.streams.row_chunk_bytes = byte_count;
    }
}

/// Divides the smallest path that answers `request` into chunks. With `hot_tags`, it omits the blocks
/// that have no row which is hot under them.
fn plan_path(graph: &Graph, request: &FetchRequest, hot_tags: Option<&HotTags>) -> Option<Source> {
    let paths = graph.find_paths(&request.origins, |layer| layer.byte_count.into());
    let steps = paths.build_path(request.to);
    let is_separable = |blocks| {
        get_paged_tags(blocks).zip(hot_tags).is_some_and(|(tags, needed)| tags.is_superset(needed))
    };
    // A client that gets all of the base has little to gain, and should keep what it gets.
    let may_omit = steps.first().map(|step| step.from > 0 || is_separable(&step.layer.blocks))?;
    let (mut chunks, mut chunk, mut chunk_bytes) = (Vec::new(), Chunk::new(), 0);
    let mut omits_cold_rows = false;
    for step in &steps {
        let omits_cold_blocks = may_omit && is_separable(&step.layer.blocks);
        for stored in step.layer.blocks.iter().cloned() {
            let is_cold = stored.entry.pages.as_ref().is_some_and(|index| index.is_cold);
            let is_omitted = omits_cold_blocks && is_cold && !stored.entry.is_last;
            let block = ChunkBlock { stored, from: step.from, is_omitted };
            omits_cold_rows |= is_omitted;
            chunk_bytes += block.get_read_bytes();
            chunk.push(block);
            if chunk_bytes >= TARGET_CHUNK_BYTES {
                chunks.push(std::mem::take(&mut chunk));
                chunk_bytes = 0;
            }
        }
    }
    chunks.extend((!chunk.is_empty()).then_some(chunk));
    Some(Source::Path { chunks, omits_cold_rows })
}

/// Returns the `nearest` of [`FetchReplyBody::Unavailable`].
fn find_nearest_epoch(graph: &Graph, request: &FetchRequest) -> Option<Epoch> {
    let paths = graph.find_paths(&request.origins, |_| 0);
    let epochs = graph.list_layers().rev().map(|layer| layer.key.id.to);
    let highest_origin = request.origins.iter().copied().filter(|it| *it < request.to).max()?;
    let mut epochs = epochs.filter(|epoch| *epoch > highest_origin && *epoch < request.to);
    epochs.find(|epoch| paths.trace_back(*epoch).next().is_some())
}

fn send_reply(
    (client, fetch_id): StreamKey,
    body: FetchReplyBody,
    effects: &mut Effects<StoreEvent>,
) {
    effects.send(client, Message::Fetched(FetchReply { fetch_id, body }));
}

impl Streams {
    /// Stream ids follow `seed`, which is random so that they differ between restarts.
    pub(super) fn new(seed: u64, read_timeout: Duration) -> Self {
        Self {
            streams: BTreeMap::new(),
            last_stream_id: seed,
            views: ViewCache::default(),
            queues: BTreeMap::new(),
            reads: BTreeMap::new(),
            read_timeout,
            row_chunk_bytes: TARGET_CHUNK_BYTES,
        }
    }

    /// Returns the start time of the oldest running read.
    pub(super) fn get_read_start_time(&self) -> Option<Time> {
        self.reads.values().map(|(time, _)| *time).min()
    }

    /// Returns whether the fetch `key` waits for a read that has exceeded `read_timeout`. While
    /// another fetch does, that is assumed of one that has not read a chunk yet.
    fn is_stalled(&self, now: Time, key: StreamKey, has_read: bool) -> bool {
        let mut overdue =
            self.reads.iter().filter(|(_, (time, _))| now > *time + self.read_timeout);
        overdue.clone().count() >= MAX_CONCURRENT_READS
            || overdue.any(|(id, _)| id.key == key || !has_read)
    }

    /// Returns `None` if there is no path.
    fn open_source(
        &mut self,
        now: Time,
        request: &FetchRequest,
        class: ReadClass,
        FetchContext { graph, lineage, .. }: FetchContext,
        effects: &mut Effects<StoreEvent>,
    ) -> Option<Source> {
        let (shard, to) =
            (request.shard, SnapshotRef { history: request.history, epoch: request.to });
        let mut open_view = |query| self.views.open_view(now, (shard, graph), (to, lineage), query);
        match &request.selection {
            Selection::All => plan_path(graph, request, None),
            Selection::Rows(query) => {
                let layer = LayerId { shard, from: 0, to: to.epoch };
                let view = open_view(query)?;
                let stream = RowStream::new(view, layer, &query.objects, self.row_chunk_bytes);
                Some(Source::Rows(Arc::new(stream)))
            }
            Selection::Hot(hot_tags) => {
                let source = plan_path(graph, request, Some(hot_tags))?;
                let (objects, filter) =
                    (ObjectSet::Listed(Vec::new()), RowFilter::Cold(hot_tags.clone()));
                let query = RowQuery::new(objects, filter, to.epoch);
                // The server's first miss follows as soon as it runs the shard.
                if matches!(source, Source::Path { omits_cold_rows: true, .. })
                    && matches!(class, ReadClass::Awaited | ReadClass::Failover)
                    && let Some(view) = open_view(&query).filter(|view| !view.is_loaded())
                {
                    effects.spawn(JobClass::Urgent, move || {
                        // The miss repeats a read that fails here, and reports it.
                        _ = view.load_inputs();
                        StoreEvent(Event::Finished)
                    });
                }
                Some(source)
            }
        }
    }

    /// A store that cannot tell whether or when it can supply a path does not answer. The client then
    /// asks the other stores, and still counts this one as a possible source.
    pub(super) fn handle_request(
        &mut self,
        now: Time,
        client: NodeId,
        request: FetchRequest,
        class: ReadClass,
        context: FetchContext,
        effects: &mut Effects<StoreEvent>,
    ) {
        let (key, sequence) = ((client, request.fetch_id), request.sequence);
        let query = (request.shard, request.origins.clone(), request.to, request.selection.clone());
        let existing = self.streams.remove(&key).filter(|stream| stream.query == query);
        let Some(indices) = request.chunks.as_ref() else { return };
        if self.streams.len() >= MAX_STREAM_COUNT {
            return;
        }
        let stream = existing.or_else(|| {
            let source = self.open_source(now, &request, class, context, effects)?;
            self.last_stream_id = self.last_stream_id.wrapping_add(1);
            let (id, pending) = (self.last_stream_id, BTreeSet::new());
            Some(Stream { id, query, source, pending, has_read: false, deadline: now, class })
        });
        let Some(mut stream) = stream else {
            if context.is_graph_complete {
                let nearest = find_nearest_epoch(context.graph, &request);
                send_reply(key, FetchReplyBody::Unavailable { sequence, nearest }, effects);
            }
            return;
        };
        let (stream_id, chunk_count, omits_cold_rows) = match &stream.source {
            Source::Path { chunks, omits_cold_rows } => {
                (stream.id, chunks.len() as u32, *omits_cold_rows)
            }
            Source::Rows(rows) => (stream.id, rows.chunk_count, false),
        };
        if let Some(queue) = self.queues.get_mut(&stream.class).filter(|_| stream.class != class) {
            let moved: VecDeque<_>;
            (moved, *queue) = queue.drain(..).partition(|id| id.key == key);
            self.queues.entry(class).or_default().extend(moved);
        }
        for index in indices.iter().copied().filter(|index| *index < chunk_count) {
            if stream.pending.len() < MAX_FETCH_WINDOW as usize && stream.pending.insert(index) {
                self.queues.entry(class).or_default().push_back(ChunkId { key, stream_id, index });
            }
        }
        if !self.is_stalled(now, key, stream.has_read) {
            let pending = stream.pending.iter().copied().collect();
            send_reply(
                key,
                FetchReplyBody::Open { sequence, stream_id, chunk_count, omits_cold_rows, pending },
                effects,
            );
        }
        (stream.deadline, stream.class) = (now + STREAM_TIMEOUT, class);
        self.streams.insert(key, stream);
    }

    fn find_stream(&mut self, id: ChunkId) -> Option<&mut Stream> {
        self.streams.get_mut(&id.key).filter(|stream| stream.id == id.stream_id)
    }

    /// Returns whether another read of `class` may start. A miss that hangs takes no core, so only the
    /// total counts it.
    fn has_free_thread(&self, now: Time, class: ReadClass) -> bool {
        let reads = self.reads.values();
        if !class.is_miss() {
            return reads.filter(|(_, it)| !it.is_miss()).count() < MAX_CONCURRENT_READS;
        }
        let misses = reads.filter(|(_, it)| *it == class);
        misses.clone().count() < 2 * MAX_CONCURRENT_MISSES
            && misses.filter(|(time, _)| now <= *time + self.read_timeout).count()
                < MAX_CONCURRENT_MISSES
    }

    /// Starts the reads that `budget` admits, and returns the time of the next call.
    pub(super) fn poll(
        &mut self,
        now: Time,
        budget: &mut Budget,
        effects: &mut Effects<StoreEvent>,
    ) -> Time {
        let (mut queues, mut deadline) = (std::mem::take(&mut self.queues), Time::MAX);
        for (class, queue) in &mut queues {
            while let Some(&id) = queue.front()
                && self.has_free_thread(now, *class)
            {
                if let ReadClass::Paced(work) = *class {
                    let start_time = budget.request_step(now, work);
                    if now < start_time {
                        deadline = deadline.min(start_time);
                        break;
                    }
                }
                queue.pop_front();
                self.start_read(now, id, budget, effects);
            }
        }
        self.queues = queues;
        deadline
    }

    fn start_read(
        &mut self,
        now: Time,
        id: ChunkId,
        budget: &mut Budget,
        effects: &mut Effects<StoreEvent>,
    ) {
        let Some(stream) = self.find_stream(id) else { return };
        let (shard, read_class) = (stream.query.0, stream.class);
        let mut job_class = match read_class {
            ReadClass::Miss | ReadClass::Awaited => JobClass::Urgent,
            ReadClass::Failover | ReadClass::TickMiss | ReadClass::Paced(_) => JobClass::Background,
        };
        let finish_read =
            move |result| StoreEvent(Event::ChunkRead(ChunkRead { id, shard, result }));
        let byte_count = match &stream.source {
            Source::Path { chunks, .. } => {
                let chunk = chunks[id.index as usize].clone();
                let byte_count = chunk.iter().map(ChunkBlock::get_read_bytes).sum();
                effects.spawn(job_class, move || {
                    finish_read(chunk.iter().map(|block| Ok(block.read()?)).collect())
                });
                byte_count
            }
            Source::Rows(rows) => {
                // A miss may wait for the job that loads the view.
                if !rows.view.is_loaded() {
                    job_class = JobClass::Urgent;
                }
                let (rows, byte_count) = (rows.clone(), rows.chunk_bytes);
                effects.spawn(job_class, move || {
                    finish_read(rows.read_chunk(id.index).map(|it| vec![it]))
                });
                byte_count
            }
        };
        if let ReadClass::Paced(work) = read_class {
            budget.charge_bytes(work, byte_count);
        }
        self.reads.insert(id, (now, read_class));
    }

    /// Sends a chunk. After an error the stream ends, so the client's next request finds another
    /// path or learns that there is none.
    pub(super) fn handle_read(
        &mut self,
        ChunkRead { id, shard, result }: ChunkRead,
        effects: &mut Effects<StoreEvent>,
    ) -> Result<(), ReadError> {
        self.reads.remove(&id);
        let blocks = match result {
            Ok(blocks) => blocks,
            Err(error) => {
                self.views.remove_view(shard);
                if self.find_stream(id).is_some() {
                    self.streams.remove(&id.key);
                }
                return match error {
                    MergeError::Read(error) => Err(error),
                    error => {
                        tracing::error!(%shard, %error, "cannot read the rows of a fetch");
                        Ok(())
                    }
                };
            }
        };
        let Some(stream) = self.find_stream(id) else { return Ok(()) };
        stream.pending.remove(&id.index);
        stream.has_read = true;
        let ChunkId { key, stream_id, index } = id;
        send_reply(key, FetchReplyBody::Chunk { stream_id, index, blocks }, effects);
        Ok(())
    }

    pub(super) fn expire_streams(&mut self, now: Time) {
        self.views.expire_views(now);
        self.streams.retain(|_, stream| now < stream.deadline);
        // While every read hangs, nothing else removes the chunks of streams that have ended.
        let is_open =
            |id: &ChunkId| self.streams.get(&id.key).is_some_and(|it| it.id == id.stream_id);
        self.queues.values_mut().for_each(|queue| queue.retain(is_open));
    }
}
