//! The store's share of the [transfer log](worldcut_protocol::transfers).
//!
//! The write path copies each delta's transfer section. A background job extracts the entries of
//! complete epochs, and saves them every few seconds. Until then the log holds the archive's log
//! files, so that a restart can extract them again even if their deltas have been merged. Nothing in
//! the archive waits for this module: if it falls behind, it drops its input and repairs the gap later.

mod extraction;
mod files;
mod marker;
mod page;
mod progress;
mod query;
mod released_logs;
mod repair;
mod scrub;
mod segment;
#[cfg(test)]
mod tests;
mod worker;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::archive::Block;
use worldcut_protocol::bulk::Budget;
use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::node::{Effects, JobClass, NodeConfig, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::store_status::{TransferLogStatus, TransferReplicaState};
use worldcut_protocol::protocol::transfers::{
    Query, TransferReply, TransferReplyBody, TransferRequest,
};
use worldcut_protocol::transfers::{Coverage, list_complete_spans};

use self::extraction::{Completions, Piece};
use self::files::Contents;
use self::progress::Progress;
use self::released_logs::ReleasedLogs;
use self::repair::GapRepair;
use self::scrub::LogScrubber;
pub(super) use self::scrub::SegmentScrub;
use self::worker::{Task, Worker};
use super::archive::Archive;
use super::cluster_view::ClusterView;
use super::file::{File, FileTable, StoredBlock};
use super::requirements::Requirements;
use super::scan::FileScan;
use super::space::Space;
use super::{Event, StoreEvent};

/// The time between two extractions, after each of which the log looks for gaps.
const EXTRACTION_PERIOD: Duration = Duration::from_secs(1);
/// The same while the store's copy of some shard's log is not whole.
const COPY_CHECK_PERIOD: Duration = Duration::from_millis(250);
/// The longest time between two saves, unless [`SAVE_BYTES`] accumulate sooner.
const SAVE_PERIOD: Duration = Duration::from_secs(5);
const SAVE_BYTES: usize = 8 << 20;
/// While a job hangs or nothing completes, sections beyond this size are dropped.
const MAX_PENDING_BYTES: usize = 128 << 20;
const MAX_STORED_BLOCK_COUNT: usize = 4 << 20;
/// If saves fail for this long, the archive may remove the files that they would have released.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(60);
/// How long a nearly full store waits for a save before it removes such a file.
const URGENT_HOLD_DURATION: Duration = Duration::from_millis(500);
/// For this long the log may exceed its share of the disk, and yields only what the archive needs.
const MAX_EXCESS_DURATION: Duration = Duration::from_secs(600);
/// How long a query waits for the extraction of its [`TransferRequest::min_epoch`]. One by key then gets
/// what there is. One by epochs is dropped, since its reader would take the answer as proof of a gap.
const MAX_QUERY_DELAY: Duration = Duration::from_secs(1);
const MAX_QUEUED_QUERY_COUNT: usize = 64;
/// The number of generations whose last complete snapshot is remembered.
const MAX_COMPLETION_COUNT: usize = 16;

/// The result of one of the log's jobs.
pub(super) enum TransferEvent {
    Extracted(Box<Extraction>),
    Read(NodeId, Box<TransferReply>),
    ReleasedLogScanned(Box<FileScan>),
}

pub(super) struct Extraction {
    worker: Worker,
    contents: Option<Contents>,
    complete: Epoch,
    /// The deltas up to this epoch were complete or abandoned.
    closed_epoch: Epoch,
    /// No further delta up to this epoch was expected.
    settled_epoch: Epoch,
}

pub(super) struct TransferLog {
    disk: Arc<dyn Disk>,
    /// `None` while it is in a job.
    worker: Option<Worker>,
    contents: Arc<Contents>,
    /// The snapshot up to which `contents` has what had arrived, or `None` until the first job ends.
    extracted_epoch: Option<Epoch>,
    pieces: Vec<Piece>,
    /// Deltas that the archive has repaired or verified, or had at the start.
    stored_blocks: Vec<Arc<StoredBlock>>,
    /// The lowest epoch of any piece, here or in the idle worker.
    first_pending_epoch: Epoch,
    /// The running job has taken pieces or stored blocks.
    is_job_extracting: bool,
    /// The size of the pieces and the repaired entries since the last save began.
    pending_bytes: usize,
    completions: Completions,
    /// The archive's log files with sections that are not saved, each with the time of its release.
    held_files: Vec<(Arc<File>, Time)>,
    released_logs: ReleasedLogs,
    extraction_time: Time,
    save_time: Time,
    random: Pcg64Mcg,
    /// Since when the log has exceeded its share of the disk.
    excess_start_time: Option<Time>,
    /// The last search for gaps has found none that another store can fill.
    is_repaired: bool,
    queries: VecDeque<(Time, NodeId, TransferRequest)>,
    /// The sender, reader and sequence number of the query that is in a job.
    running_query: Option<(NodeId, u64, u64)>,
    repair: GapRepair,
    scrubber: LogScrubber,
    /// `retention.max_transfer_bytes`.
    max_bytes: u64,
    /// The fetched epochs that are not saved. Unlike other unsaved ones, a restart would lose them.
    unsaved_repairs: Coverage,
    /// The last save has failed.
    has_failed: bool,
    progress: Progress,
}

impl TransferLog {
    /// It reads nothing, so the size of the log does not delay the store's start.
    pub(super) fn new(config: &NodeConfig, files: &FileTable, view: &ClusterView) -> Self {
        let (disk, settings) = (files.disk.clone(), config.settings.retention.clone());
        let history = view.catalog.get_history();
        let completion =
            history.map(|it| ((it, view.watermark.generation), view.watermark.complete));
        Self {
            worker: Some(Worker::new(disk.clone(), files.space.clone(), settings)),
            disk,
            contents: Arc::default(),
            extracted_epoch: None,
            pieces: Vec::new(),
            stored_blocks: Vec::new(),
            first_pending_epoch: Epoch::MAX,
            is_job_extracting: false,
            pending_bytes: 0,
            completions: completion.into_iter().collect(),
            held_files: Vec::new(),
            released_logs: ReleasedLogs::default(),
            extraction_time: Time::ZERO,
            save_time: Time::ZERO,
            random: Pcg64Mcg::seed_from_u64(!config.incarnation),
            excess_start_time: None,
            is_repaired: false,
            queries: VecDeque::new(),
            running_query: None,
            repair: GapRepair::new(config),
            scrubber: LogScrubber::new(Duration::from_millis(
                config.settings.store.scrub_period_ms,
            )),
            max_bytes: config.settings.retention.max_transfer_bytes,
            unsaved_repairs: Coverage::default(),
            has_failed: false,
            progress: Progress::default(),
        }
    }

    /// Copies the sections of the verified `blocks` that a server of `history` has written.
    pub(super) fn add_blocks(&mut self, history: HistoryId, blocks: &[Block]) {
        if self.pending_bytes < MAX_PENDING_BYTES {
            for piece in blocks.iter().filter_map(|block| Piece::from_block(history, block)) {
                self.pending_bytes += size_of::<Piece>() + piece.bytes.len();
                self.first_pending_epoch = self.first_pending_epoch.min(piece.layer.to);
                self.pieces.push(piece);
            }
        }
    }

    /// Queues the deltas among `blocks` to be read. A merged layer has pages, and no section.
    pub(super) fn add_stored_blocks<'a>(
        &mut self,
        blocks: impl Iterator<Item = &'a Arc<StoredBlock>>,
    ) {
        let deltas = blocks.filter(|it| it.entry.key.id.from != 0 && it.entry.pages.is_none());
        let capacity = MAX_STORED_BLOCK_COUNT - self.stored_blocks.len();
        for block in deltas.take(capacity) {
            self.first_pending_epoch = self.first_pending_epoch.min(block.entry.key.id.to);
            self.stored_blocks.push(block.clone());
        }
    }

    pub(super) fn build_status(
        &self,
        space: &Space,
        placement: Option<&Placement>,
    ) -> TransferLogStatus {
        let mut last_epochs = BTreeMap::new();
        for (shard, epoch) in &self.progress.last_epochs {
            if let Some(shard) = placement.and_then(|it| it.shards.get(shard.to_index())) {
                let last_epoch = last_epochs.entry(shard.group).or_default();
                *last_epoch = *epoch.max(last_epoch);
            }
        }
        TransferLogStatus {
            disk_bytes: space.get_transfer_bytes(),
            lacks_space: self.contents.exhausted_bytes.is_some_and(|it| it < self.max_bytes),
            damaged_segment_count: self.contents.list_damaged_epochs().count() as u32,
            last_epochs,
            is_extracting: self.extracted_epoch.is_none()
                || self.first_pending_epoch != Epoch::MAX
                || self.is_job_extracting,
            has_failed: self.has_failed,
            repaired_bytes: self.repair.fetched_bytes,
        }
    }

    /// Lowers `state`, which is that of the group of `shard`, to what the log has of `shard`.
    pub(super) fn add_to_replica_state(&self, shard: ShardId, state: &mut TransferReplicaState) {
        let progress = self.progress.shards.get(&shard);
        state.epoch = state.epoch.min(progress.map_or(0, |it| it.epoch));
        state.is_copying |= progress.is_none_or(|it| it.is_copying);
        if progress.is_some_and(|it| it.has_unavailable_records) {
            state.answered_sources.get_or_insert_with(|| self.progress.answered_sources.clone());
        }
    }

    /// See [`worldcut_protocol::capacity::RepairPlan::transfer_sources`].
    pub(super) fn add_sources(&mut self, now: Time, sources: &BTreeSet<NodeId>) {
        self.repair.add_sources(now, sources);
    }

    pub(super) fn start_scrub(
        &mut self,
        now: Time,
        budget: &mut Budget,
        effects: &mut Effects<StoreEvent>,
    ) {
        if let Some(mut scrub) = self.scrubber.start_step(now, &self.contents.segments, budget) {
            let disk = self.disk.clone();
            effects.spawn(JobClass::Background, move || {
                scrub.run_step(&*disk);
                StoreEvent(Event::TransfersScrubbed(scrub))
            });
        }
    }

    pub(super) fn finish_scrub(&mut self, now: Time, scrub: SegmentScrub, budget: &mut Budget) {
        self.scrubber.finish_step(now, scrub, budget);
    }

    /// Keeps the log file that has just been extended, until the sections in it are saved.
    pub(super) fn hold_file(&mut self, now: Time, file: &Arc<File>) {
        let has_unsaved = self.first_pending_epoch != Epoch::MAX
            || self.worker.is_none()
            || !self.contents.unsaved.is_empty();
        if has_unsaved && !self.held_files.iter().rev().any(|(held, _)| Arc::ptr_eq(held, file)) {
            self.held_files.push((file.clone(), now + MAX_HOLD_DURATION));
        }
    }

    /// Keeps and scans the [`ReleasedLogs`]. It must directly precede the removal of unused files.
    pub(super) fn keep_released_logs(
        &mut self,
        now: Time,
        (archive, view): (&Archive, &ClusterView),
        effects: &mut Effects<StoreEvent>,
    ) {
        self.released_logs.update_files(
            now,
            view.watermark.complete,
            &archive.files,
            &self.progress,
        );
        if let Some(scan_file) = self.released_logs.start_scan(now, &self.progress) {
            effects.spawn(JobClass::Background, move || {
                StoreEvent(Event::Transfers(TransferEvent::ReleasedLogScanned(Box::new(
                    scan_file(),
                ))))
            });
        }
    }

    pub(super) fn handle_request(
        &mut self,
        now: Time,
        (client, request): (NodeId, TransferRequest),
        view: &ClusterView,
        effects: &mut Effects<StoreEvent>,
    ) {
        let TransferRequest { reader_id, sequence, .. } = request;
        if let Query::Head { placement_version: known_version } = request.query {
            let Some(Requirements { placement, complete, .. }) = view.get_current_requirements()
            else {
                return;
            };
            let (placement_version, complete) = (placement.version, *complete);
            let placement = (placement_version != known_version).then(|| placement.clone());
            let body = TransferReplyBody::Head { placement_version, placement, complete };
            let reply = Box::new(TransferReply { reader_id, sequence, body });
            return effects.send(client, Message::TransferReply(reply));
        }
        self.queries.retain(|(_, other, it)| {
            (*other, it.reader_id) != (client, reader_id) || it.sequence >= sequence
        });
        let queued = self.queries.iter().map(|(_, node, it)| (*node, it.reader_id, it.sequence));
        let is_repeat =
            queued.chain(self.running_query).any(|it| it == (client, reader_id, sequence));
        if !is_repeat && self.queries.len() < MAX_QUEUED_QUERY_COUNT {
            self.queries.push_back((now, client, request));
        }
    }

    pub(super) fn handle_reply(&mut self, now: Time, store: NodeId, reply: TransferReply) {
        self.repair.handle_reply(now, store, reply);
    }

    pub(super) fn handle_event(
        &mut self,
        now: Time,
        event: TransferEvent,
        (archive, view): (&Archive, &ClusterView),
        effects: &mut Effects<StoreEvent>,
    ) {
        let Extraction { worker, contents, complete, closed_epoch, settled_epoch } = match event {
            TransferEvent::Extracted(extraction) => *extraction,
            TransferEvent::Read(client, reply) => {
                self.running_query = None;
                return effects.send(client, Message::TransferReply(reply));
            }
            TransferEvent::ReleasedLogScanned(scan) => {
                // Queries wait for the extraction of the blocks.
                (self.released_logs.is_scanning, self.extraction_time) = (false, now);
                return self.add_stored_blocks(scan.list_garbage(&archive.index).iter());
            }
        };
        let open_epoch = worker.find_first_open_epoch().unwrap_or(Epoch::MAX);
        self.first_pending_epoch = self.first_pending_epoch.min(open_epoch);
        (self.has_failed, self.is_job_extracting) = (self.worker.insert(worker).has_failed, false);
        let Some(contents) = contents else { return };
        (self.contents, self.extracted_epoch) = (Arc::new(contents), Some(complete));
        if self.contents.unsaved.is_empty() {
            let saved_epoch = closed_epoch.min(self.first_pending_epoch - 1);
            self.held_files.retain(|(file, _)| file.max_epoch.load(Relaxed) > saved_epoch);
            let end_times = self.held_files.iter_mut().map(|(_, end_time)| end_time);
            for end_time in end_times.filter(|time| **time > now + URGENT_HOLD_DURATION) {
                *end_time = now + MAX_HOLD_DURATION;
            }
        }
        self.repair.skip_expired(self.contents.floor_epoch);
        let unsaved = Coverage::from_union(self.contents.unsaved.iter().map(|it| &it.coverage));
        // While saves fail, the archive's files are not held for long either.
        self.unsaved_repairs =
            if self.has_failed { unsaved } else { unsaved.intersect(&self.unsaved_repairs) };
        if let Some(requirements) = view.get_current_requirements() {
            self.repair_gaps(now, settled_epoch, archive, requirements);
        }
    }

    /// Starts to fetch what the log lacks up to `settled_epoch`. A shard's snapshots are repaired first.
    fn repair_gaps(
        &mut self,
        now: Time,
        settled_epoch: Epoch,
        archive: &Archive,
        requirements: &Requirements,
    ) {
        let Self { progress, contents, repair, .. } = self;
        let placement = &requirements.placement;
        let assigned_epoch = progress.find_assigned_epoch();
        let complete = self.extracted_epoch.unwrap_or(0).max(assigned_epoch);
        let ranges = list_complete_spans(&placement.lineage, complete);
        let expected = Coverage::from_ranges(ranges, progress.shards.keys().copied());
        let gaps = expected.clip(contents.floor_epoch + 1..=complete).subtract(&contents.coverage);
        let unavailable = gaps.intersect(repair.get_unavailable());
        let unsaved = Coverage::from_union([&gaps.subtract(&unavailable), &self.unsaved_repairs]);
        progress.record_gaps(now, complete, &unsaved, &unavailable);
        progress.answered_sources.clone_from(&repair.answered_sources);
        progress.record_coverage(&contents.coverage, placement, complete);
        if self.has_failed {
            return;
        }
        let gaps = gaps.clip(0..=settled_epoch.max(assigned_epoch));
        let has_snapshot = |shard| requirements.find_head(archive.index.get_graph(shard)).is_some();
        self.is_repaired = gaps.subtract(&unavailable).is_empty();
        let gaps = gaps.list_spans().filter(|span| has_snapshot(span.shard));
        // A damaged segment can also have shards that the store no longer holds.
        let damaged = contents.list_damaged_epochs();
        let gaps = Vec::from_iter(damaged.chain([gaps.collect()]));
        repair.start_attempt(now, Coverage::from_union(&gaps), placement);
        if progress.is_copying() {
            self.extraction_time = self.extraction_time.min(now + COPY_CHECK_PERIOD);
            if self.is_repaired && !self.unsaved_repairs.is_empty() {
                self.save_time = now;
            }
        }
    }

    /// Brings the next save forward if the archive needs the space of the log, or a file that it holds.
    pub(super) fn run_heartbeat(&mut self, now: Time, files: &FileTable) {
        let space = &files.space;
        self.excess_start_time =
            self.excess_start_time.or(Some(now)).filter(|_| space.exceeds_transfer_target());
        self.held_files.retain(|(_, end_time)| now < *end_time);
        for (file, end_time) in &mut self.held_files {
            // The other reference is that of the file table.
            if Arc::strong_count(file) == 2 && (space.is_low() || space.is_nearly_full()) {
                self.save_time = now;
                if space.is_nearly_full() {
                    *end_time = (*end_time).min(now + URGENT_HOLD_DURATION);
                }
            }
        }
        if space.exceeds_transfer_quota() {
            self.save_time = now;
        }
    }

    /// Starts the jobs and requests that are due, and returns the time of the next call. It must be
    /// called before the first garbage collection.
    pub(super) fn poll(
        &mut self,
        now: Time,
        (archive, view): (&Archive, &ClusterView),
        effects: &mut Effects<StoreEvent>,
    ) -> Time {
        if let Some(requirements) = view.get_current_requirements() {
            self.record_completion(requirements);
            if self.progress.follow_assignment(requirements) {
                self.extraction_time = now;
            }
            let is_awaited = self.queries.iter().any(|(_, _, request)| {
                request.min_epoch <= requirements.complete && !self.has_extracted(request.min_epoch)
            });
            let must_save = now >= self.save_time || self.pending_bytes >= SAVE_BYTES;
            let is_due = now >= self.extraction_time || !self.repair.batches.is_empty();
            if must_save || is_due || is_awaited && self.extracted_epoch.is_some() {
                self.start_extraction(now, must_save, archive, requirements, effects);
            }
        }
        self.start_query(now, effects);
        self.repair.poll(now, &mut effects.sends)
    }

    fn record_completion(&mut self, Requirements { placement, complete, .. }: &Requirements) {
        self.completions
            .insert((placement.lineage.get_current().id, placement.generation), *complete);
        if self.completions.len() > MAX_COMPLETION_COUNT {
            let oldest = self.completions.keys().copied().min_by_key(|(_, generation)| *generation);
            self.completions.retain(|key, _| Some(*key) != oldest);
        }
    }

    fn has_extracted(&self, epoch: Epoch) -> bool {
        self.extracted_epoch >= Some(epoch) && self.first_pending_epoch > epoch
    }

    fn start_extraction(
        &mut self,
        now: Time,
        must_save: bool,
        archive: &Archive,
        requirements: &Requirements,
        effects: &mut Effects<StoreEvent>,
    ) {
        let Some(mut worker) = self.worker.take() else { return };
        if self.extracted_epoch.is_none() {
            self.add_stored_blocks(archive.index.list_blocks());
        }
        let stored_blocks = std::mem::take(&mut self.stored_blocks);
        stored_blocks.iter().for_each(|block| self.hold_file(now, &block.file));
        let Requirements { ref placement, complete, recent, .. } = *requirements;
        let repaired_batches = std::mem::take(&mut self.repair.batches);
        self.pending_bytes +=
            repaired_batches.iter().map(|batch| batch.entries.len()).sum::<usize>();
        let fetched = repaired_batches.iter().map(|batch| &batch.coverage);
        self.unsaved_repairs = Coverage::from_union(fetched.chain([&self.unsaved_repairs]));
        if must_save {
            // Replicas that sync at one instant would all delay the same snapshot.
            let period = SAVE_PERIOD.mul_f64(self.random.random_range(0.75..=1.0));
            (self.save_time, self.pending_bytes) = (now + period, 0);
        }
        let task = Task {
            placement: placement.clone(),
            complete,
            completions: self.completions.clone(),
            pieces: std::mem::take(&mut self.pieces),
            stored_blocks,
            repaired_batches,
            must_save,
            must_shrink: self.excess_start_time.is_some_and(|it| now >= it + MAX_EXCESS_DURATION),
            can_refill: std::mem::take(&mut self.is_repaired),
        };
        self.is_job_extracting =
            std::mem::replace(&mut self.first_pending_epoch, Epoch::MAX) != Epoch::MAX;
        self.extraction_time = now + EXTRACTION_PERIOD;
        let (closed_epoch, settled_epoch) = (complete.max(placement.first_epoch - 1), recent);
        effects.spawn(JobClass::Background, move || {
            let contents = worker.run_task(task);
            let extraction =
                Box::new(Extraction { worker, contents, complete, closed_epoch, settled_epoch });
            StoreEvent(Event::Transfers(TransferEvent::Extracted(extraction)))
        });
    }

    /// Queries run one at a time, so that they leave the other background threads to the archive.
    fn start_query(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        if self.running_query.is_some() || self.extracted_epoch.is_none() {
            return;
        }
        let index = self.queries.iter().position(|(arrival_time, _, request)| {
            self.has_extracted(request.min_epoch) || now >= *arrival_time + MAX_QUERY_DELAY
        });
        let Some((_, client, request)) = index.and_then(|index| self.queries.remove(index)) else {
            return;
        };
        let TransferRequest { reader_id, sequence, min_epoch, query } = request;
        if matches!(query, Query::Epochs(_)) && !self.has_extracted(min_epoch) {
            return;
        }
        self.running_query = Some((client, reader_id, sequence));
        let (disk, contents) = (self.disk.clone(), self.contents.clone());
        effects.spawn(JobClass::Background, move || {
            let body = TransferReplyBody::Entries(match query {
                Query::Key { key, min_unix_time_ms, start } => {
                    contents.search_key(&*disk, (key, min_unix_time_ms), start)
                }
                Query::Epochs(epochs) => contents.read_epochs(&*disk, &epochs),
                Query::Head { .. } => unreachable!("it is answered at once"),
            });
            let reply = Box::new(TransferReply { reader_id, sequence, body });
            StoreEvent(Event::Transfers(TransferEvent::Read(client, reply)))
        });
    }
}
