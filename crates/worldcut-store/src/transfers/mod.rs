//! The store's share of the [transfer log](worldcut_protocol::transfers).
//!
//! The write path copies each delta's transfer section. A background job extracts the entries of
//! complete epochs, and saves them every few seconds. Until then the log holds the archive's
//! files, so that it can extract them again even if their deltas have been merged. Nothing in the archive
//! waits for this module: if it falls behind, it stops copying, and later reads the sections from those files.

mod extraction;
mod files;
mod held_files;
mod marker;
mod page;
mod progress;
mod query;
mod repair;
mod scrub;
mod segment;
#[cfg(test)]
mod tests;
mod uptime;
mod worker;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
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
use worldcut_protocol::protocol::control::MAX_OPEN_SNAPSHOTS;
use worldcut_protocol::protocol::store_status::{TransferLogStatus, TransferReplicaState};
use worldcut_protocol::protocol::transfers::{
    Excerpt, Query, TransferReply, TransferReplyBody, TransferRequest,
};
use worldcut_protocol::transfers::{Coverage, list_complete_spans, list_possible_spans};

use self::extraction::{Completions, Piece};
use self::files::Contents;
use self::held_files::{HeldFileScan, HeldFiles};
use self::progress::Progress;
use self::repair::GapRepair;
use self::scrub::LogScrubber;
pub(super) use self::scrub::SegmentScrub;
use self::segment::format_entries_name;
use self::worker::{Task, TaskResult, Worker};
use super::archive::Archive;
use super::cluster_view::ClusterView;
use super::file::{FileTable, StoredBlock};
use super::index::Index;
use super::requirements::Requirements;
use super::space::Space;
use super::{Event, StoreEvent};

/// The time between two extractions, after each of which the log looks for gaps.
const EXTRACTION_PERIOD: Duration = Duration::from_secs(1);
/// The same while the store's copy of some shard's log is not whole.
const COPY_CHECK_PERIOD: Duration = Duration::from_millis(250);
/// The longest time between two saves, unless [`SAVE_BYTES`] accumulate sooner.
const SAVE_PERIOD: Duration = Duration::from_secs(5);
const SAVE_BYTES: usize = 8 << 20;
/// While a job hangs or saves fail, sections beyond this size are *deferred*: they stay only in their files.
const MAX_PENDING_BYTES: usize = if cfg!(test) { 16 << 10 } else { 128 << 20 };
const MAX_STORED_BLOCK_COUNT: usize = 4 << 20;
/// For this long the log may exceed its share of the disk, and yields only what the archive needs.
const MAX_EXCESS_DURATION: Duration = Duration::from_secs(600);
/// How long a query waits for the extraction of its [`TransferRequest::min_epoch`]. It then gets what
/// there is, with a `pending_epoch`.
const MAX_QUERY_DELAY: Duration = Duration::from_secs(1);
const MAX_QUEUED_QUERY_COUNT: usize = 64;
/// The number of generations whose last complete snapshot is remembered.
const MAX_COMPLETION_COUNT: usize = 16;
/// Unreadable files are reported after this time, in which a repair usually replaces a torn page.
const UNREADABLE_REPORT_DELAY: Duration = Duration::from_secs(10);
const MAX_REPORTED_FILE_COUNT: usize = 8;

/// The result of one of the log's jobs.
pub(super) enum TransferEvent {
    Extracted(Box<Extraction>),
    Read(NodeId, Box<TransferReply>),
    HeldFileScanned(Box<HeldFileScan>),
}

pub(super) struct Extraction {
    worker: Worker,
    result: TaskResult,
    placement: Arc<Placement>,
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
    /// The same for the pieces and stored blocks of the running job.
    first_job_epoch: Epoch,
    /// The highest epoch of any section that was not copied.
    last_deferred_epoch: Epoch,
    /// The highest epoch of any section that was copied.
    last_copied_epoch: Epoch,
    /// Its value when a write last failed. Sections up to this epoch may be in no archive file.
    last_unwritten_epoch: Epoch,
    /// The size of the pieces and the repaired entries since the last save began.
    pending_bytes: usize,
    completions: Completions,
    held_files: HeldFiles,
    /// The last epoch of the held files that were evicted since the last job started, or 0.
    evicted_epoch: Epoch,
    /// The shards that the archive had at the start.
    initial_shards: BTreeSet<ShardId>,
    /// No file that existed at the start has a later epoch.
    last_initial_epoch: Epoch,
    /// What the log lacks, and the unread part of a segment may have.
    hidden_epochs: Coverage,
    /// Since when some unreadable file may have what the log lacks.
    unreadable_start_time: Option<Time>,
    /// The names of those files, after [`UNREADABLE_REPORT_DELAY`].
    unreadable_files: BTreeSet<String>,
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
    /// The unsaved epochs that no archive file may have, such as fetched ones. A restart would lose them.
    unsaved_repairs: Coverage,
    /// The last save has failed.
    has_failed: bool,
    progress: Progress,
}

/// Returns whether `block` is of a server's delta. A merged layer has pages, and no section.
fn has_section(block: &StoredBlock) -> bool {
    block.entry.key.id.from != 0 && block.entry.pages.is_none()
}

impl TransferLog {
    /// It reads nothing, so the size of the log does not delay the store's start.
    pub(super) fn new(
        config: &NodeConfig,
        files: &FileTable,
        index: &Index,
        view: &ClusterView,
    ) -> Self {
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
            first_job_epoch: Epoch::MAX,
            last_deferred_epoch: 0,
            last_copied_epoch: 0,
            last_unwritten_epoch: 0,
            pending_bytes: 0,
            completions: completion.into_iter().collect(),
            held_files: HeldFiles::new(files),
            evicted_epoch: 0,
            initial_shards: index.graphs.keys().copied().collect(),
            last_initial_epoch: 0,
            hidden_epochs: Coverage::default(),
            unreadable_start_time: None,
            unreadable_files: BTreeSet::new(),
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
        if self.pending_bytes >= MAX_PENDING_BYTES {
            let epochs = blocks.iter().filter(|it| it.layer.from != 0).map(|it| it.layer.to);
            self.last_deferred_epoch = epochs.fold(self.last_deferred_epoch, Epoch::max);
            return;
        }
        for piece in blocks.iter().filter_map(|block| Piece::from_block(history, block)) {
            self.pending_bytes += size_of::<Piece>() + piece.bytes.len();
            self.first_pending_epoch = self.first_pending_epoch.min(piece.layer.to);
            self.last_copied_epoch = self.last_copied_epoch.max(piece.layer.to);
            self.pieces.push(piece);
        }
    }

    /// Records that blocks which have passed [`Self::add_blocks`] will not be synced.
    pub(super) fn record_failed_write(&mut self) {
        self.last_unwritten_epoch = self.last_copied_epoch;
    }

    /// Holds the log file of `blocks`, which have passed [`Self::add_blocks`] and are now synced.
    pub(super) fn hold_log_blocks(&mut self, blocks: &[Arc<StoredBlock>]) {
        for block in blocks.iter().filter(|block| has_section(block)) {
            let epoch = block.entry.key.id.to;
            self.held_files.add_section(&block.file, epoch, epoch > self.last_deferred_epoch);
        }
    }

    /// Queues the deltas among `blocks` to be read, and holds their files.
    pub(super) fn add_stored_blocks<'a>(
        &mut self,
        blocks: impl Iterator<Item = &'a Arc<StoredBlock>>,
    ) {
        for block in blocks.filter(|block| has_section(block)) {
            let (epoch, is_queued) =
                (block.entry.key.id.to, self.stored_blocks.len() < MAX_STORED_BLOCK_COUNT);
            self.held_files.add_section(&block.file, epoch, is_queued);
            if is_queued {
                self.first_pending_epoch = self.first_pending_epoch.min(epoch);
                self.stored_blocks.push(block.clone());
            }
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
        let unread = self.contents.unread_numbers.iter();
        let unread = unread.filter(|it| self.unreadable_files.contains(&format_entries_name(**it)));
        let damaged = self.contents.list_damaged_epochs().map(|(number, _)| number);
        let unreadable_files = self.unreadable_files.iter().take(MAX_REPORTED_FILE_COUNT);
        TransferLogStatus {
            disk_bytes: space.get_transfer_bytes(),
            lacks_space: self.contents.exhausted_bytes.is_some_and(|it| it < self.max_bytes),
            damaged_segment_count: BTreeSet::from_iter(damaged.chain(unread.copied())).len() as u32,
            unreadable_files: unreadable_files.cloned().collect(),
            last_epochs,
            unavailable_epochs: self.progress.unavailable_epochs.clone(),
            is_extracting: self.extracted_epoch.is_none()
                || self.find_first_unextracted_epoch() != Epoch::MAX,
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
        } else if matches!(request.query, Query::Key { .. }) && !self.is_closed() {
            let reply = TransferReply { reader_id, sequence, body: TransferReplyBody::InProgress };
            effects.send(client, Message::TransferReply(Box::new(reply)));
        }
    }

    /// A store that follows no leader does not open its log, and stays silent.
    fn is_closed(&self) -> bool {
        self.extracted_epoch.is_none() && self.worker.is_some()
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
        let Extraction { worker, result, placement, complete, closed_epoch, settled_epoch } =
            match event {
                TransferEvent::Extracted(extraction) => *extraction,
                TransferEvent::Read(client, reply) => {
                    self.running_query = None;
                    return effects.send(client, Message::TransferReply(reply));
                }
                TransferEvent::HeldFileScanned(result) => {
                    self.held_files.finish_scan(&result);
                    let (scan, index) = (&result.scan, &archive.index);
                    let garbage = scan.list_garbage(index);
                    let indexed =
                        index.list_all_blocks().filter(|it| Arc::ptr_eq(&it.file, &scan.file));
                    // Queries wait for the extraction of the blocks, and their entries can be large.
                    self.save_time = now;
                    return self.add_stored_blocks(garbage.iter().chain(indexed));
                }
            };
        let open_epoch = worker.find_first_open_epoch().unwrap_or(Epoch::MAX);
        self.first_pending_epoch = self.first_pending_epoch.min(open_epoch);
        let worker = self.worker.insert(worker);
        (self.has_failed, self.first_job_epoch) = (worker.has_failed, Epoch::MAX);
        if self.extracted_epoch.is_none() && result.contents.is_some() {
            self.last_initial_epoch = closed_epoch + MAX_OPEN_SNAPSHOTS;
            // A later marker is from a history that a recovery has given up.
            let saved_epoch = Some(worker.initial_saved_epoch).filter(|it| *it <= closed_epoch);
            let first_epoch = saved_epoch.unwrap_or(0) + 1;
            self.held_files.set_startup_epochs(first_epoch..=self.last_initial_epoch);
        }
        for block in result.deferred_blocks {
            self.held_files.add_section(&block.file, block.entry.key.id.to, false);
        }
        for block in result.unreadable_blocks {
            let epoch = block.entry.key.id.to;
            self.held_files.add_unreadable_part(&block.file, epoch..=epoch);
        }
        let Some(contents) = result.contents else { return };
        (self.contents, self.extracted_epoch) = (Arc::new(contents), Some(complete));
        self.update_held_files(&placement, complete, closed_epoch);
        self.report_unreadable_files(now);
        self.repair.skip_expired(self.contents.floor_epoch);
        let unsaved = Coverage::from_union(self.contents.unsaved.iter().map(|it| &it.coverage));
        // While saves fail, the archive's files may be evicted.
        let last_epoch = if self.has_failed { Epoch::MAX } else { self.last_unwritten_epoch };
        let repaired = unsaved.intersect(&self.unsaved_repairs);
        self.unsaved_repairs = Coverage::from_union([&repaired, &unsaved.clip(0..=last_epoch)]);
        if let Some(requirements) = view.get_current_requirements() {
            self.repair_gaps(now, settled_epoch, archive, requirements);
        }
    }

    /// Finds what the unreadable files may have, and releases the files that the segments cover.
    fn update_held_files(&mut self, placement: &Placement, complete: Epoch, closed_epoch: Epoch) {
        let Self { contents, progress, initial_shards, .. } = self;
        progress.record_coverage(&contents.coverage, placement, complete);
        // A file can have shards of a group that the store has left since.
        let find_missing = |epochs: RangeInclusive<Epoch>| {
            let covered = progress.last_epochs.iter().filter(|it| it.1 + 1 >= *epochs.start());
            let shards =
                covered.map(|it| it.0).chain(&*initial_shards).chain(progress.shards.keys());
            let ranges = list_complete_spans(&placement.lineage, complete);
            let expected = Coverage::from_ranges(ranges, shards.copied()).clip(epochs);
            expected.clip(contents.floor_epoch + 1..=complete).subtract(&contents.coverage)
        };
        self.held_files.update_missing(find_missing);
        self.hidden_epochs =
            contents.epoch_before_unread_part.map_or_else(Coverage::default, |epoch| {
                // The histories before an upgrade or a `backup restore` have never had records.
                let first_covered = contents.coverage.list_spans().map(|span| span.first).min();
                let history = placement.lineage.locate(first_covered.unwrap_or(complete)).history;
                let first_epoch =
                    placement.lineage.find_history(history).map_or(0, |it| it.first_epoch);
                find_missing(epoch.max(first_epoch)..=self.last_initial_epoch)
            });
        if let Some(worker) = self.worker.as_ref().filter(|_| self.contents.unsaved.is_empty()) {
            let saved_epoch = closed_epoch.min(self.first_pending_epoch - 1);
            self.held_files.release_saved_files(saved_epoch, &worker.partial_epochs);
        }
    }

    /// Updates `unreadable_files`, and logs each new one.
    fn report_unreadable_files(&mut self, now: Time) {
        let unread = self.contents.unread_numbers.iter().filter(|_| !self.hidden_epochs.is_empty());
        let damaged = self.contents.list_damaged_epochs().map(|(number, _)| number);
        let segments = unread.copied().chain(damaged).map(format_entries_name);
        let mut names =
            BTreeSet::from_iter(segments.chain(self.held_files.list_unreadable_names()));
        self.unreadable_start_time =
            self.unreadable_start_time.or(Some(now)).filter(|_| !names.is_empty());
        if self.unreadable_start_time.is_some_and(|time| now < time + UNREADABLE_REPORT_DELAY) {
            names.clear();
        }
        for file in names.difference(&self.unreadable_files) {
            tracing::warn!(file, "cannot read a file that may have missing transfer records");
        }
        self.unreadable_files = names;
    }

    /// Starts to fetch what the log lacks up to `settled_epoch`. A shard's snapshots are repaired first.
    fn repair_gaps(
        &mut self,
        now: Time,
        settled_epoch: Epoch,
        archive: &Archive,
        requirements: &Requirements,
    ) {
        let Self { progress, contents, repair, held_files, hidden_epochs, .. } = self;
        let placement = &requirements.placement;
        let assigned_epoch = progress.find_assigned_epoch();
        let complete = self.extracted_epoch.unwrap_or(0).max(assigned_epoch);
        let shards = || progress.shards.keys().copied();
        let possible =
            Coverage::from_ranges(list_possible_spans(&placement.lineage, complete), shards());
        let gaps = possible.clip(contents.floor_epoch + 1..=complete).subtract(&contents.coverage);
        let unavailable = gaps.intersect(repair.get_unavailable());
        let unsaved = Coverage::from_union([&gaps.subtract(&unavailable), &self.unsaved_repairs]);
        // The end of a branch that a fork has abandoned is unknown, so a gap there is no sign of a loss.
        let expected =
            Coverage::from_ranges(list_complete_spans(&placement.lineage, complete), shards());
        progress.record_gaps(now, complete, &unsaved, &unavailable.intersect(&expected));
        progress.answered_sources.clone_from(&repair.answered_sources);
        if self.has_failed {
            return;
        }
        let gaps = gaps.clip(0..=settled_epoch.max(assigned_epoch));
        let has_snapshot = |shard| requirements.find_head(archive.index.get_graph(shard)).is_some();
        self.is_repaired = gaps.subtract(&unavailable).is_empty();
        let gaps = gaps.clip(0..=held_files.find_first_deferred_epoch() - 1);
        let gaps = gaps.list_spans().filter(|span| has_snapshot(span.shard));
        // An unreadable file can also have shards that the store no longer holds, and is kept and reported
        // until the log has those too.
        let damaged = contents.list_damaged_epochs().map(|(_, epochs)| epochs);
        let hidden =
            hidden_epochs.list_spans().filter(|it| !progress.shards.contains_key(&it.shard));
        let others = [hidden.collect(), held_files.list_missing(true), gaps.collect()];
        let gaps = Vec::from_iter(damaged.chain(others));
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
        let (needs_save, evicted_epoch) = self.held_files.yield_space(now, space);
        self.evicted_epoch = self.evicted_epoch.max(evicted_epoch);
        if needs_save || evicted_epoch > 0 || space.exceeds_transfer_quota() {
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
            let is_awaited =
                self.queries.iter().any(|(_, _, TransferRequest { min_epoch, .. })| {
                    let has_input = self.extracted_epoch < Some(*min_epoch)
                        || self.first_pending_epoch <= *min_epoch;
                    *min_epoch <= requirements.complete && has_input
                });
            let is_full = self.worker.as_ref().is_some_and(Worker::is_full);
            if is_full {
                self.pending_bytes = MAX_PENDING_BYTES;
            }
            let must_save = now >= self.save_time || self.pending_bytes >= SAVE_BYTES && !is_full;
            let is_due = now >= self.extraction_time || !self.repair.batches.is_empty();
            if must_save || is_due || is_awaited && self.extracted_epoch.is_some() {
                self.start_extraction(now, must_save, archive, requirements, effects);
            }
        }
        self.start_scan(now, effects);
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

    /// Returns the lowest epoch of a section that the store has and `contents` may lack, or [`Epoch::MAX`].
    fn find_first_unextracted_epoch(&self) -> Epoch {
        let deferred_epoch = self.held_files.find_first_deferred_epoch();
        self.first_pending_epoch.min(self.first_job_epoch).min(deferred_epoch)
    }

    /// Returns the epoch from which on `contents` may lack records that a later job adds.
    fn find_pending_epoch(&self) -> Epoch {
        self.extracted_epoch.map_or(0, |epoch| epoch + 1).min(self.find_first_unextracted_epoch())
    }

    /// A scan waits until the blocks of the last one are extracted, which bounds their memory.
    fn start_scan(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        let can_extract = self.extracted_epoch.is_some()
            && self.stored_blocks.is_empty()
            && self.worker.as_ref().is_some_and(|worker| !worker.is_full());
        if let Some(scan_file) = self.held_files.start_scan(now, can_extract) {
            effects.spawn(JobClass::Background, move || {
                StoreEvent(Event::Transfers(TransferEvent::HeldFileScanned(Box::new(scan_file()))))
            });
        }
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
            self.add_stored_blocks(archive.index.list_all_blocks());
        }
        let stored_blocks = std::mem::take(&mut self.stored_blocks);
        let Requirements { ref placement, complete, recent, .. } = *requirements;
        let repaired_batches = std::mem::take(&mut self.repair.batches);
        self.pending_bytes +=
            repaired_batches.iter().map(|batch| batch.entries.len()).sum::<usize>();
        let fetched = repaired_batches.iter().map(|batch| &batch.coverage);
        self.unsaved_repairs = Coverage::from_union(fetched.chain([&self.unsaved_repairs]));
        if must_save {
            // Replicas that sync at one instant would all delay the same snapshot.
            let period = SAVE_PERIOD.mul_f64(self.random.random_range(0.75..=1.0));
            self.save_time = now + period;
            self.pending_bytes = if worker.is_full() { MAX_PENDING_BYTES } else { 0 };
        }
        let task = Task {
            now,
            placement: placement.clone(),
            complete,
            completions: self.completions.clone(),
            pieces: std::mem::take(&mut self.pieces),
            stored_blocks,
            repaired_batches,
            must_save,
            must_shrink: self.excess_start_time.is_some_and(|it| now >= it + MAX_EXCESS_DURATION),
            can_refill: std::mem::take(&mut self.is_repaired),
            unread_epochs: self.held_files.list_unread_epochs(),
            evicted_epoch: std::mem::take(&mut self.evicted_epoch),
            saved_epoch: self.held_files.find_saved_epoch(),
            may_hide_gap: !self.hidden_epochs.is_empty(),
        };
        self.first_job_epoch = std::mem::replace(&mut self.first_pending_epoch, Epoch::MAX);
        self.extraction_time = now + EXTRACTION_PERIOD;
        let (closed_epoch, settled_epoch) = (complete.max(placement.first_epoch - 1), recent);
        effects.spawn(JobClass::Background, move || {
            let placement = task.placement.clone();
            let result = worker.run_task(task);
            let extraction = Box::new(Extraction {
                worker,
                result,
                placement,
                complete,
                closed_epoch,
                settled_epoch,
            });
            StoreEvent(Event::Transfers(TransferEvent::Extracted(extraction)))
        });
    }

    /// Queries run one at a time, so that they leave the other background threads to the archive.
    fn start_query(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        if self.running_query.is_some() || self.queries.is_empty() || self.is_closed() {
            return;
        }
        let pending_epoch = self.find_pending_epoch();
        let index = self.queries.iter().position(|(arrival_time, _, request)| {
            request.min_epoch < pending_epoch || now >= *arrival_time + MAX_QUERY_DELAY
        });
        let Some((_, client, request)) = index.and_then(|index| self.queries.remove(index)) else {
            return;
        };
        let TransferRequest { reader_id, sequence, min_epoch, query } = request;
        let pending_epoch = Some(pending_epoch).filter(|epoch| *epoch <= min_epoch);
        let unreadable =
            Coverage::from_union([&self.held_files.list_missing(false), &self.hidden_epochs]);
        self.running_query = Some((client, reader_id, sequence));
        let (disk, contents) = (self.disk.clone(), self.contents.clone());
        effects.spawn(JobClass::Background, move || {
            let excerpt = match query {
                Query::Key { filter, start } => contents.search_key(&*disk, filter, start),
                Query::Epochs(epochs) => contents.read_epochs(&*disk, &epochs),
                Query::Head { .. } => unreachable!("it is answered at once"),
            };
            let unreadable = Coverage::from_union([&unreadable, &excerpt.unreadable]);
            let body = TransferReplyBody::Entries(Excerpt { pending_epoch, unreadable, ..excerpt });
            let reply = Box::new(TransferReply { reader_id, sequence, body });
            StoreEvent(Event::Transfers(TransferEvent::Read(client, reply)))
        });
    }
}
