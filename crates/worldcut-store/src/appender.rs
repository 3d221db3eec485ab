//! Group commit: a queue of blocks that is written to the current file, one frame at a time.

use std::collections::{BTreeSet, VecDeque};

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::archive::LayerId;
use worldcut_protocol::defect::Defects;
use worldcut_protocol::ids::{Generation, NodeId, ShardId};
use worldcut_protocol::node::{Effects, JobClass, NodeConfig, Time};

use super::file::{File, FileKind, FileTable, StoredBlock};
use super::frame::{self, BULK_FRAME_BYTES, Entry, LayerKey, Record, Watermark, WriteError};
use super::index::Index;
use super::spare_logs::SpareLogs;
use super::{Event, StoreEvent};

/// Beyond this, a write is dropped; its sender retransmits it.
const MAX_QUEUE_BYTES: usize = 128 << 20;
/// What a queued write counts for, besides its blocks.
const WRITE_OVERHEAD_BYTES: usize = 256;
const MAX_LOG_FRAME_BYTES: usize = 16 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Who is told once everything queued before it is durable.
pub(super) enum Waiter {
    Writer {
        node: NodeId,
        generation: Generation,
        write_id: u64,
        ended_layers: Vec<LayerId>,
        /// Until when the acknowledgement may be deferred.
        due_time: Option<Time>,
    },
    Repair {
        fetch_id: u64,
    },
}

impl Waiter {
    /// Returns what the retransmissions of one write have in common.
    fn get_write_key(&self) -> Option<(NodeId, Generation, u64, &[LayerId])> {
        let Self::Writer { node, generation, write_id, ended_layers, .. } = self else {
            return None;
        };
        Some((*node, *generation, *write_id, ended_layers))
    }

    pub(super) fn list_ended_layers(&self) -> &[LayerId] {
        match self {
            Self::Writer { ended_layers, .. } => ended_layers,
            Self::Repair { .. } => &[],
        }
    }
}

struct QueuedWrite {
    records: Vec<Record>,
    byte_count: usize,
    waiter: Option<Waiter>,
}

/// The file that frames go to, until it reaches `deadline` or `max_length`, or is damaged.
struct CurrentFile {
    file: Arc<File>,
    deadline: Time,
    max_length: u64,
}

/// The outcome of one frame.
pub(super) struct Commit {
    pub file: Arc<File>,
    pub watermark: Watermark,
    /// The size of the frame's blocks.
    pub byte_count: usize,
    pub waiters: Vec<Waiter>,
    pub result: Result<Vec<Arc<StoredBlock>>, WriteError>,
}

pub(super) struct Appender {
    kind: FileKind,
    class: JobClass,
    max_frame_bytes: usize,
    max_file_bytes: u64,
    max_file_age: Duration,
    defects: Defects,
    random: Pcg64Mcg,
    current: Option<CurrentFile>,
    /// Only a log gets any.
    pub spares: SpareLogs,
    queue: VecDeque<QueuedWrite>,
    queue_bytes: usize,
    /// The blocks that are queued or being written.
    pending: BTreeSet<(LayerKey, u32)>,
    is_writing: bool,
    /// The size of the last frame that has started.
    frame_bytes: usize,
    write_start_time: Time,
    /// The earliest time by which a queued write must start.
    due_time: Time,
    /// No frame starts before this time.
    resume_time: Time,
}

impl Appender {
    pub(super) fn new(kind: FileKind, config: &NodeConfig, random: Pcg64Mcg) -> Self {
        let settings = &config.settings.store;
        let (class, max_frame_bytes) = match kind {
            FileKind::Log => (JobClass::Urgent, MAX_LOG_FRAME_BYTES),
            _ => (JobClass::Background, BULK_FRAME_BYTES),
        };
        Self {
            kind,
            class,
            max_frame_bytes,
            max_file_bytes: settings.segment_bytes,
            max_file_age: Duration::from_millis(settings.segment_age_ms),
            defects: config.defects,
            spares: SpareLogs::new(&config.settings, Pcg64Mcg::from_rng(&mut random.clone())),
            random,
            current: None,
            queue: VecDeque::new(),
            queue_bytes: 0,
            pending: BTreeSet::new(),
            is_writing: false,
            frame_bytes: 0,
            write_start_time: Time::ZERO,
            due_time: Time::MAX,
            resume_time: Time::ZERO,
        }
    }

    pub(super) fn is_full(&self) -> bool {
        self.queue_bytes >= MAX_QUEUE_BYTES
    }

    /// Returns the size of the queue and of the frame that is being written.
    pub(super) fn get_pending_bytes(&self) -> usize {
        self.queue_bytes + if self.is_writing { self.frame_bytes } else { 0 }
    }

    pub(super) fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.max_frame_bytes = max_frame_bytes;
    }

    pub(super) fn is_writing(&self) -> bool {
        self.is_writing
    }

    /// Returns whether the next frame is already full.
    pub(super) fn has_backlog(&self) -> bool {
        self.queue_bytes >= self.max_frame_bytes
    }

    /// Returns whether nothing is queued, and no frame has started within `duration`.
    pub(super) fn is_idle_for(&self, now: Time, duration: Duration) -> bool {
        !self.is_writing && self.queue.is_empty() && now >= self.write_start_time + duration
    }

    /// Returns the time at which the next frame can start, unless an event comes first.
    pub(super) fn get_deadline(&self) -> Time {
        if self.is_writing { Time::MAX } else { self.due_time.max(self.resume_time) }
    }

    /// Returns whether the frame that is being written has taken longer than `timeout`.
    pub(super) fn is_overdue(&self, now: Time, timeout: Duration) -> bool {
        self.is_writing && now > self.write_start_time + timeout
    }

    /// Returns the time since the last frame started.
    pub(super) fn get_frame_duration(&self, now: Time) -> Duration {
        now - self.write_start_time
    }

    pub(super) fn is_pending(&self, entry: &Entry) -> bool {
        self.pending.contains(&(entry.key, entry.index))
    }

    /// Returns the layers of `shard` that have a pending block.
    pub(super) fn list_pending_layers(&self, shard: ShardId) -> impl Iterator<Item = LayerId> {
        let first_key = LayerKey { id: LayerId { shard, from: 0, to: 0 }, variant: 0 };
        let layers = self.pending.range((first_key, 0)..).map(|(key, _)| key.id);
        layers.take_while(move |layer| layer.shard == shard)
    }

    /// Queues the `records` that are not pending already. A write with no records forces a frame.
    pub(super) fn enqueue(&mut self, records: Vec<Record>, waiter: Option<Waiter>) {
        self.enqueue_until(Time::ZERO, records, waiter);
    }

    /// Like [`Self::enqueue`], but the write may wait until `due_time` for another one.
    pub(super) fn enqueue_until(
        &mut self,
        due_time: Time,
        mut records: Vec<Record>,
        waiter: Option<Waiter>,
    ) {
        self.due_time = self.due_time.min(due_time);
        records.retain(|record| self.pending.insert((record.entry.key, record.entry.index)));
        if records.is_empty()
            && let key @ Some(_) = waiter.as_ref().and_then(Waiter::get_write_key)
            && self.queue.iter().flat_map(|write| &write.waiter).any(|it| it.get_write_key() == key)
        {
            return;
        }
        let block_bytes: usize = records.iter().map(|record| record.bytes.len()).sum();
        let byte_count = block_bytes + WRITE_OVERHEAD_BYTES;
        self.queue_bytes += byte_count;
        self.queue.push_back(QueuedWrite { records, byte_count, waiter });
    }

    /// Drops the queued blocks for which `is_discarded` holds. Later frames go to a new file.
    pub(super) fn discard_records(&mut self, is_discarded: impl Fn(&Entry) -> bool) {
        for write in &mut self.queue {
            for record in write.records.extract_if(.., |record| is_discarded(&record.entry)) {
                self.pending.remove(&(record.entry.key, record.entry.index));
            }
        }
        self.current.iter_mut().for_each(|current| current.deadline = Time::ZERO);
    }

    /// Returns whether the current file is not prewritten, or has used half of its capacity or lifetime.
    pub(super) fn needs_spare(&self, now: Time) -> bool {
        self.current.as_ref().is_none_or(|CurrentFile { file, deadline, .. }| {
            let length = file.synced_length.load(Relaxed);
            file.layout.get().is_none_or(|layout| 2 * length > layout.capacity)
                || now + self.max_file_age / 2 > *deadline
        })
    }

    /// Starts the next frame if none is being written.
    pub(super) fn poll(
        &mut self,
        now: Time,
        watermark: Watermark,
        files: &mut FileTable,
        effects: &mut Effects<StoreEvent>,
    ) {
        if self.is_writing {
            return;
        }
        let max_file_bytes = files.space.get_max_file_bytes();
        // A startup scan ignores all that follows a damaged frame, and compaction empties only closed files.
        let finished = self.current.take_if(|CurrentFile { file, deadline, max_length }| {
            now >= *deadline
                || file.is_damaged()
                || file.synced_length.load(Relaxed) >= max_file_bytes.min(*max_length)
        });
        close_file(finished, effects);
        if now < self.get_deadline() {
            return;
        }
        let (mut records, mut waiters, mut frame_bytes) = (Vec::new(), Vec::new(), 0);
        while (frame_bytes as u64) < max_file_bytes.min(self.max_frame_bytes as u64)
            && let Some(write) = self.queue.pop_front()
        {
            frame_bytes += write.byte_count;
            records.extend(write.records);
            waiters.extend(write.waiter);
        }
        self.queue_bytes -= frame_bytes;
        if self.queue.is_empty() {
            self.due_time = Time::MAX;
        }
        (self.is_writing, self.write_start_time, self.frame_bytes) = (true, now, frame_bytes);
        let estimated_bytes = frame::estimate_frame_bytes(&records);
        self.spares.record_frame(estimated_bytes);
        let unsuitable = self.current.take_if(|CurrentFile { file, .. }| match file.layout.get() {
            Some(layout) => !layout.has_room(file.synced_length.load(Relaxed), estimated_bytes),
            None => self.spares.should_replace_log(estimated_bytes),
        });
        close_file(unsuitable, effects);
        let mut spare = None;
        let current = self.current.get_or_insert_with(|| {
            let file = files.create_file(self.kind);
            spare = self.spares.take_spare(estimated_bytes);
            spare.iter().for_each(|spare| _ = file.layout.set(spare.get_layout()));
            // Closing a log starts a compaction. Replicas get the same writes, so without jitter
            // they would all compact at once, and the quorum could not hide it. A spare's size has it.
            let scale = if spare.is_some() { 1.0 } else { self.random.random_range(0.5..=1.0) };
            CurrentFile {
                file,
                deadline: now + self.max_file_age.mul_f64(scale),
                max_length: (self.max_file_bytes as f64 * scale) as u64,
            }
        });
        let (file, defects) = (current.file.clone(), self.defects);
        effects.spawn(self.class, move || {
            let byte_count = records.iter().map(|record| record.bytes.len()).sum();
            let result = spare.map_or(Ok(()), |spare| spare.move_to(&file)).map_err(Into::into);
            let result =
                result.and_then(|()| frame::write_frame(&file, watermark, records, defects));
            StoreEvent(Event::Committed(Commit { file, watermark, byte_count, waiters, result }))
        });
    }

    /// Indexes the blocks of a frame that has been synced.
    pub(super) fn handle_success(
        &mut self,
        now: Time,
        blocks: Vec<Arc<StoredBlock>>,
        index: &mut Index,
    ) {
        self.is_writing = false;
        for block in &blocks {
            self.pending.remove(&(block.entry.key, block.entry.index));
        }
        index.insert_blocks(now, blocks);
    }

    /// Abandons the file, and the queue too: a queued repeat relies on the frame that failed.
    pub(super) fn handle_failure(&mut self, now: Time) {
        if let Some(CurrentFile { file, .. }) = self.current.take() {
            file.is_open.store(false, Relaxed);
        }
        self.queue.clear();
        self.pending.clear();
        self.due_time = Time::MAX;
        (self.queue_bytes, self.is_writing, self.resume_time) = (0, false, now + RETRY_DELAY);
    }
}

fn close_file(current: Option<CurrentFile>, effects: &mut Effects<StoreEvent>) {
    if let Some(CurrentFile { file, .. }) = current {
        file.is_open.store(false, Relaxed);
        effects.spawn(JobClass::Background, move || {
            frame::write_trailer(&file);
            StoreEvent(Event::Finished)
        });
    }
}
