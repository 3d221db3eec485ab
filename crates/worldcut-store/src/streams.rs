//! Serves fetches. A stream holds its blocks, so compaction cannot remove them under a reader.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::archive::Block;
use worldcut_protocol::bulk::{Budget, Work};
use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::storage::{
    FetchReply, FetchReplyBody, FetchRequest, MAX_FETCH_WINDOW,
};

use super::file::{ReadError, StoredBlock};
use super::index::Graph;
use super::{Event, StoreEvent};

/// A chunk ends with the block that takes it past this size.
const TARGET_CHUNK_BYTES: u64 = 512 << 10;
const MAX_CONCURRENT_READS: usize = 8;
const MAX_STREAM_COUNT: usize = 8192;
const STREAM_TIMEOUT: Duration = Duration::from_secs(30);

/// A client and its `fetch_id`.
type StreamKey = (NodeId, u64);
/// Blocks, each with the epoch to which its layer is applied.
type Chunk = Vec<(Epoch, Arc<StoredBlock>)>;

/// How the reads of a stream are scheduled, in order of priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReadClass {
    /// Play waits for them.
    Awaited,
    /// A rollback may soon wait for them. Until then they run beside ticks, at a lower priority.
    Failover,
    Paced(Work),
}

struct Stream {
    id: u64,
    query: (ShardId, Vec<Epoch>, Epoch),
    chunks: Vec<Chunk>,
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
    result: Result<Vec<Block>, ReadError>,
}

pub(super) struct Streams {
    streams: BTreeMap<StreamKey, Stream>,
    last_stream_id: u64,
    queues: BTreeMap<ReadClass, VecDeque<ChunkId>>,
    /// The start time of each running read.
    reads: BTreeMap<ChunkId, Time>,
    read_timeout: Duration,
}

/// Divides the smallest path that answers `request` into chunks. Returns none if there is no path.
fn plan_chunks(graph: &Graph, request: &FetchRequest) -> Vec<Chunk> {
    let paths = graph.find_paths(&request.origins, |layer| layer.byte_count.into());
    let (mut chunks, mut chunk, mut chunk_bytes) = (Vec::new(), Chunk::new(), 0);
    for step in paths.build_path(request.to) {
        for block in &step.layer.blocks {
            chunk.push((step.from, block.clone()));
            chunk_bytes += u64::from(block.entry.length);
            if chunk_bytes >= TARGET_CHUNK_BYTES {
                chunks.push(std::mem::take(&mut chunk));
                chunk_bytes = 0;
            }
        }
    }
    chunks.extend((!chunk.is_empty()).then_some(chunk));
    chunks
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
            queues: BTreeMap::new(),
            reads: BTreeMap::new(),
            read_timeout,
        }
    }

    /// Returns the start time of the oldest running read.
    pub(super) fn get_read_start_time(&self) -> Option<Time> {
        self.reads.values().copied().min()
    }

    /// Returns whether the fetch `key` waits for a read that has exceeded `read_timeout`. While
    /// another fetch does, that is assumed of one that has not read a chunk yet.
    fn is_stalled(&self, now: Time, key: StreamKey, has_read: bool) -> bool {
        let mut overdue = self.reads.iter().filter(|(_, time)| now > **time + self.read_timeout);
        overdue.clone().count() == MAX_CONCURRENT_READS
            || overdue.any(|(id, _)| id.key == key || !has_read)
    }

    /// A store that cannot tell whether or when it can supply a path does not answer. The client then
    /// asks the other stores, and still counts this one as a possible source. `is_graph_complete`
    /// says whether `graph` has every intact layer on the disk.
    pub(super) fn handle_request(
        &mut self,
        now: Time,
        client: NodeId,
        request: FetchRequest,
        class: ReadClass,
        (graph, is_graph_complete): (&Graph, bool),
        effects: &mut Effects<StoreEvent>,
    ) {
        let (key, sequence) = ((client, request.fetch_id), request.sequence);
        let query = (request.shard, request.origins.clone(), request.to);
        let existing = self.streams.remove(&key).filter(|stream| stream.query == query);
        let Some(indices) = request.chunks.as_ref() else { return };
        if self.streams.len() >= MAX_STREAM_COUNT {
            return;
        }
        let mut stream = existing.unwrap_or_else(|| {
            self.last_stream_id = self.last_stream_id.wrapping_add(1);
            let (id, chunks) = (self.last_stream_id, plan_chunks(graph, &request));
            Stream {
                id,
                query,
                chunks,
                pending: BTreeSet::new(),
                has_read: false,
                deadline: now,
                class,
            }
        });
        if stream.chunks.is_empty() {
            if is_graph_complete {
                let nearest = find_nearest_epoch(graph, &request);
                send_reply(key, FetchReplyBody::Unavailable { sequence, nearest }, effects);
            }
            return;
        }
        let (stream_id, chunk_count) = (stream.id, stream.chunks.len() as u32);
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
                FetchReplyBody::Open {
                    sequence,
                    stream_id,
                    chunk_count,
                    omits_cold_rows: false,
                    pending,
                },
                effects,
            );
        }
        (stream.deadline, stream.class) = (now + STREAM_TIMEOUT, class);
        self.streams.insert(key, stream);
    }

    fn find_stream(&mut self, id: ChunkId) -> Option<&mut Stream> {
        self.streams.get_mut(&id.key).filter(|stream| stream.id == id.stream_id)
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
            while self.reads.len() < MAX_CONCURRENT_READS
                && let Some(&id) = queue.front()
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
        let chunk = stream.chunks[id.index as usize].clone();
        let class = match stream.class {
            ReadClass::Awaited => JobClass::Urgent,
            ReadClass::Failover => JobClass::Background,
            ReadClass::Paced(work) => {
                let lengths = chunk.iter().map(|(_, block)| u64::from(block.entry.length));
                budget.charge_bytes(work, lengths.sum());
                JobClass::Background
            }
        };
        self.reads.insert(id, now);
        effects.spawn(class, move || {
            let blocks =
                chunk.iter().map(|(from, stored)| Ok(stored.read_or_mark()?.with_from(*from)));
            StoreEvent(Event::ChunkRead(ChunkRead { id, result: blocks.collect() }))
        });
    }

    /// Sends a chunk. After an error the stream ends, so the client's next request finds another
    /// path or learns that there is none.
    pub(super) fn handle_read(
        &mut self,
        ChunkRead { id, result }: ChunkRead,
        effects: &mut Effects<StoreEvent>,
    ) -> Result<(), ReadError> {
        self.reads.remove(&id);
        let Some(stream) = self.find_stream(id) else { return result.map(drop) };
        stream.pending.remove(&id.index);
        stream.has_read = true;
        let blocks = result.inspect_err(|_| drop(self.streams.remove(&id.key)))?;
        let ChunkId { key, stream_id, index } = id;
        send_reply(key, FetchReplyBody::Chunk { stream_id, index, blocks }, effects);
        Ok(())
    }

    pub(super) fn expire_streams(&mut self, now: Time) {
        self.streams.retain(|_, stream| now < stream.deadline);
        // While every read hangs, nothing else removes the chunks of streams that have ended.
        let is_open =
            |id: &ChunkId| self.streams.get(&id.key).is_some_and(|it| it.id == id.stream_id);
        self.queues.values_mut().for_each(|queue| queue.retain(is_open));
    }
}
