//! The store: keeps layers on one disk, serves them, compacts them, and repairs them from peers.
//!
//! Writes go through an `appender` into files of `frame`s, and enter the `index` once they are
//! synced. The `requirements` say which snapshots the catalog needs; garbage collection, the
//! compaction `policy` and `repair` all compare the index against them.
//!
//! A layer states a fact that never changes, so no removal is recorded on disk. A layer that
//! reappears after a restart is correct, and garbage collection drops it again.

#![warn(unreachable_pub)]

mod appender;
mod authorization;
mod batching;
mod catalog_copy;
mod compaction;
mod damage;
mod deletion;
mod directives;
mod disk_errors;
mod file;
mod frame;
mod holes;
mod index;
mod inventory;
mod log_cache;
mod maintenance;
mod merge;
mod migration;
mod policy;
mod prefetch;
mod reader;
mod record_retry;
mod recovery_file;
mod repair;
mod reports;
mod requirements;
mod scan;
mod scrub;
mod space;
mod startup_scan;
mod status;
mod streams;
mod sync_marker;
#[cfg(test)]
mod tests;
mod urgency;
mod usage;
mod void_epochs;
mod writes;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::bulk::Budget;
use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::{Epoch, Generation, NodeId};
use worldcut_protocol::inventory::IdleTick;
use worldcut_protocol::node::{Effects, Node, NodeConfig, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminReply;
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::protocol::storage::FetchRequest;
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::topology::Topology;

use self::appender::{Appender, Commit};
use self::authorization::{ImmutableEpochs, PendingWrites};
use self::batching::Arrivals;
use self::catalog_copy::CatalogFile;
use self::compaction::{Compactor, Outcome};
use self::damage::Damage;
use self::deletion::Deletions;
use self::disk_errors::WriteFailure;
use self::file::{File, FileKind, FileTable, StoredBlock};
use self::frame::{Record, Watermark};
use self::index::Index;
use self::inventory::Completions;
use self::log_cache::LogCache;
pub use self::reader::ArchiveReader;
use self::record_retry::{RecordReads, RecordRetry};
use self::recovery_file::RecoveryFile;
use self::repair::Repairer;
use self::reports::Reports;
use self::requirements::Requirements;
use self::scan::FileScan;
use self::scrub::{ScrubStep, Scrubber};
use self::startup_scan::StartupScan;
use self::streams::{ChunkRead, ReadClass, Streams};

const STATUS_HEARTBEATS: u64 = 2;

/// The result of one of a store's jobs.
pub struct StoreEvent(Event);

enum Event {
    Committed(Commit),
    ChunkRead(ChunkRead),
    Compacted(Outcome),
    Scrubbed(ScrubStep),
    Verified(FileScan),
    CatalogWritten(io::Result<u64>),
    RecoveryFileWritten(io::Result<()>),
    RecordsRead(RecordReads),
    /// Has the files whose removal failed.
    Removed(Vec<Arc<File>>),
    /// A job with no result.
    Finished,
}

/// The store's state machine.
pub struct Store {
    config: NodeConfig,
    random: Pcg64Mcg,
    files: FileTable,
    index: Index,
    pending_writes: PendingWrites,
    immutable_epochs: ImmutableEpochs,
    log: Appender,
    arrivals: Arrivals,
    reports: Reports,
    bulk: Appender,
    streams: Streams,
    compactor: Compactor,
    /// The running jobs that remove files.
    removal_count: usize,
    repairer: Repairer,
    scrubber: Scrubber,
    damage: Damage,
    deletions: Deletions,
    record_retry: RecordRetry,
    /// The bulk budget of the store's machine.
    budget: Budget,
    /// When the world last ran with no snapshot open.
    last_without_open_snapshot: Time,
    /// When at most one log last waited for compaction.
    last_without_backlog: Time,
    recovering_until: Time,
    log_cache: LogCache,
    catalog: CatalogFile,
    recovery_file: RecoveryFile,
    /// The leader's history lacks snapshots that this store has, so the store takes no part in it.
    is_diverged: bool,
    /// See [`StartupScan::unconfirmed`]. They lead every log frame until one succeeds.
    unconfirmed: Vec<Record>,
    /// See [`StartupScan::displaced_blocks`]. They keep their files until then.
    displaced_blocks: Vec<Arc<StoredBlock>>,
    /// The sender and contents of the newest directive.
    leader: Option<(NodeId, Directive)>,
    placement: Option<Arc<Placement>>,
    requirements: Option<Requirements>,
    /// The newest generation that a leader has announced.
    generation: Generation,
    watermark: Watermark,
    completions: Completions,
    /// From the newest directive of the store's own history.
    idle_tick: IdleTick,
    /// The newest watermark on disk, and the file that is kept because it holds it.
    synced_watermark: (Watermark, Option<Arc<File>>),
    /// The last log frame took longer than the failure timeout, so the next one probably does too.
    was_log_overdue: bool,
    /// The last log frame took over `MAX_REPLICA_LAG`.
    was_log_slow: bool,
    write_failure: Option<WriteFailure>,
    /// The first of the read-backs that have failed since the last successful write.
    read_failure: Option<WriteFailure>,
    disk_error: Option<String>,
    heartbeat_count: u64,
    next_heartbeat: Time,
    is_status_due: bool,
    is_repair_due: bool,
}

impl Store {
    /// Rebuilds the index from `disk`, which may be empty, stale or damaged. This blocks.
    ///
    /// # Errors
    /// If the files cannot be listed, or one has a format version that this build cannot read.
    pub fn open(config: NodeConfig, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let scan = StartupScan::read(disk.clone())?;
        let mut random = Pcg64Mcg::seed_from_u64(config.incarnation);
        let mut log = Appender::new(FileKind::Log, &config, Pcg64Mcg::from_rng(&mut random));
        if !scan.unconfirmed.is_empty() || !scan.damage.is_empty() {
            log.enqueue(scan.unconfirmed.clone(), None);
        }
        Ok(Self {
            files: scan.files,
            index: scan.index,
            pending_writes: PendingWrites::default(),
            immutable_epochs: ImmutableEpochs::new(scan.watermark),
            log,
            arrivals: Arrivals::default(),
            reports: Reports::default(),
            bulk: Appender::new(FileKind::Bulk, &config, Pcg64Mcg::from_rng(&mut random)),
            streams: Streams::new(random.random(), config.settings.failure.get_timeout()),
            compactor: Compactor::new(&config.settings.store),
            removal_count: 0,
            repairer: Repairer::new(&config, Pcg64Mcg::from_rng(&mut random)),
            scrubber: Scrubber::new(&config.settings),
            damage: scan.damage,
            deletions: Deletions::default(),
            record_retry: RecordRetry::default(),
            budget: Budget::new(&config.settings.store),
            last_without_open_snapshot: Time::ZERO,
            last_without_backlog: Time::ZERO,
            recovering_until: Time::ZERO,
            log_cache: LogCache::default(),
            recovery_file: RecoveryFile::open(disk.clone())?,
            catalog: CatalogFile::open(disk, scan.watermark.complete > 0)?,
            is_diverged: false,
            unconfirmed: scan.unconfirmed,
            displaced_blocks: scan.displaced_blocks,
            leader: None,
            placement: None,
            requirements: None,
            generation: scan.watermark.generation,
            watermark: scan.watermark,
            completions: Completions::default(),
            idle_tick: IdleTick::default(),
            synced_watermark: (scan.watermark, scan.watermark_file),
            was_log_overdue: false,
            was_log_slow: false,
            write_failure: None,
            read_failure: None,
            disk_error: None,
            heartbeat_count: 0,
            next_heartbeat: Time::ZERO,
            is_status_due: false,
            is_repair_due: false,
            config,
            random,
        })
    }

    fn handle_fetch(
        &mut self,
        now: Time,
        client: NodeId,
        request: FetchRequest,
        effects: &mut Effects<StoreEvent>,
    ) {
        // The store may yet learn of the history, so it does not answer that it lacks the snapshot.
        let snapshot = self.catalog.copy.get_lineage().map(|lineage| lineage.locate(request.to));
        if snapshot.is_none_or(|snapshot| snapshot.history != request.history) {
            return;
        }
        let class = self.classify_fetch(client, request.shard);
        if !matches!(class, ReadClass::Paced(_)) {
            self.yield_to_recovery(now);
        }
        let graph = (
            self.index.get_graph(request.shard),
            !self.damage.has_unreadable_layers(Some(request.shard)),
        );
        self.streams.handle_request(now, client, request, class, graph, effects);
    }

    /// Returns the watermark for a new frame.
    fn get_frame_watermark(&self) -> Watermark {
        if self.catalog.is_generation_synced() { self.watermark } else { self.synced_watermark.0 }
    }

    fn run_heartbeat(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        self.next_heartbeat = now + self.config.settings.failure.get_heartbeat_period();
        self.heartbeat_count += 1;
        self.is_status_due |= self.heartbeat_count.is_multiple_of(STATUS_HEARTBEATS);
        self.is_repair_due = true;
        self.streams.expire_streams(now);
        self.pending_writes.expire_writes(now);
        self.repairer.expire_base_writes(now, &self.bulk);
        self.immutable_epochs.advance_time(now, self.watermark);
        self.start_record_retry(now, effects);
        if let Some(requirements) = &mut self.requirements {
            requirements.is_low_on_space = self.files.space.is_low();
            requirements.advance_time(
                now,
                Duration::from_millis(self.config.settings.store.merge_delay_ms),
            );
        }
        self.sweep_shards(now);
        self.refresh_free_bytes(effects);
        self.update_urgencies(now);
        self.start_background_work(now, effects);
        self.check_disk(now);
        self.catalog.poll(effects);
        self.remove_unused_files(now, effects);
    }

    /// Returns the topology of the newest placement that the store has received.
    pub fn get_topology(&self) -> Option<&Arc<Topology>> {
        self.placement.as_ref().map(|placement| &placement.topology)
    }
}

impl Node for Store {
    type Event = StoreEvent;

    fn handle_message(
        &mut self,
        now: Time,
        from: NodeId,
        message: Message,
        effects: &mut Effects<StoreEvent>,
    ) {
        match message {
            Message::Write(_) | Message::Fetch(_) if self.is_diverged => {}
            Message::AdminRequest { request_id, .. } => {
                let status =
                    StoreStatus { inventory: Some(self.build_inventory()), ..self.build_status() };
                let reply = AdminReply::Store(Box::new(status));
                effects.send(from, Message::AdminReply { request_id, reply });
            }
            Message::Write(write) => self.handle_write(now, from, write, effects),
            Message::Fetch(request) => self.handle_fetch(now, from, request, effects),
            Message::BulkReport(report) => {
                let grant = self.budget.handle_report(now, from, report);
                effects.sends.extend(grant.map(|grant| (from, Message::BulkGrant(grant))));
            }
            Message::RecoveryRecord(record)
                if Some(record.history) == self.catalog.get_history() =>
            {
                self.recovery_file.follow_record(&record)
            }
            Message::RepairPlan(plan) => {
                self.repairer.set_plan(plan, now + self.config.settings.failure.get_timeout());
                self.is_repair_due = true;
            }
            Message::DeletionProof(proof) => self.handle_deletion_proof(now, &proof),
            Message::Probe(probe) => probe.forward(effects),
            Message::Fetched(reply) => self.repairer.handle_reply(now, from, reply),
            Message::Directive(directive) => self.handle_directive(now, from, directive, effects),
            Message::Placement(placement) => self.handle_placement(now, placement, effects),
            _ => {}
        }
    }

    fn handle_event(&mut self, now: Time, event: StoreEvent, effects: &mut Effects<StoreEvent>) {
        match event.0 {
            Event::Committed(commit) => self.handle_commit(now, commit, effects),
            Event::ChunkRead(read) => {
                if let Err(error) = self.streams.handle_read(read, effects) {
                    self.handle_read_error(error);
                }
            }
            Event::Compacted(outcome) => self.handle_compaction(now, outcome, effects),
            Event::Scrubbed(step) => self.handle_scrub_step(&step),
            Event::Verified(scan) => self.handle_verification(now, scan),
            Event::CatalogWritten(result) => {
                self.is_status_due |= result.is_ok();
                self.catalog.handle_write(result, effects);
            }
            Event::RecoveryFileWritten(result) => {
                self.is_status_due |= result.is_ok();
                self.recovery_file.handle_write(result);
            }
            Event::RecordsRead(reads) => self.handle_record_reads(now, reads),
            Event::Removed(failed_files) => self.handle_removal(now, failed_files, effects),
            Event::Finished => {}
        }
    }

    fn handle_refusal(&mut self, now: Time, peer: NodeId) {
        self.repairer.handle_refusal(now, peer);
    }

    fn get_complete_epoch(&self) -> Epoch {
        self.watermark.complete
    }

    fn poll(&mut self, now: Time, effects: &mut Effects<StoreEvent>) -> Time {
        self.budget.advance_time(now);
        self.recovery_file.poll(now >= self.next_heartbeat, effects);
        if now >= self.next_heartbeat {
            self.run_heartbeat(now, effects);
        }
        let must_read_back = !self.damage.is_empty() || self.read_failure.is_some();
        self.files.shared.must_read_back.store(must_read_back, Relaxed);
        self.log.poll(now, self.get_frame_watermark(), &mut self.files, effects);
        let mut deadline = self.streams.poll(now, &mut self.budget, effects);
        if std::mem::take(&mut self.is_repair_due)
            && self.catalog.unsynced_markers.is_empty()
            && let Some(requirements) = &self.requirements
        {
            self.repairer.schedule_repairs(
                now,
                &self.index,
                requirements,
                &self.log,
                self.was_log_slow,
            );
        }
        let (budget, sends) = (&mut self.budget, &mut effects.sends);
        deadline =
            deadline.min(self.repairer.poll(now, budget, &self.files.space, &mut self.bulk, sends));
        deadline = deadline.min(self.reports.poll(now, self.watermark.complete, effects));
        if self.unconfirmed.is_empty() {
            self.bulk.poll(now, self.get_frame_watermark(), &mut self.files, effects);
            deadline = deadline.min(self.bulk.get_deadline());
        }
        self.damage.start_verification(now, effects);
        if let Some((leader, _)) = self.leader
            && !self.is_fence_unsaved()
            && std::mem::take(&mut self.is_status_due)
        {
            effects.send(leader, Message::StoreStatus(Box::new(self.build_status())));
        }
        self.next_heartbeat.min(self.log.get_deadline()).min(deadline)
    }
}
