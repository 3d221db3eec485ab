//! The store: keeps layers on one disk, serves them, compacts them, and repairs them from peers.
//!
//! [`Store`] routes messages and job results among these parts:
//!
//! | Type | Job |
//! |---|---|
//! | `Archive` | The files, the index of their layers, their damage, and deletions that need a proof |
//! | `ClusterView` | The leader's directive and placement, and the snapshots that they require |
//! | `Writer` | Appends servers' blocks, and acknowledges them once they are synced |
//! | `Streams`, `Repairer` | Serve fetches, and fetch what this store lacks |
//! | `Maintenance` | Garbage collection, compaction and scrubbing |
//! | `TransferLog` | Extracts, keeps, serves and repairs the deltas' transfer records |
//! | `Pacer` | The rate of all bulk work |
//!
//! A layer states a fact that never changes, so no removal is recorded on disk. A layer that
//! reappears after a restart is correct, and garbage collection drops it again.

#![warn(unreachable_pub)]

mod appender;
mod archive;
mod auditor;
mod authorization;
mod batching;
mod catalog_copy;
mod cluster_view;
mod collapse;
mod compaction;
mod cursor;
mod damage;
mod deletion;
mod disk_health;
mod file;
mod frame;
mod holes;
mod index;
mod inventory;
mod log_cache;
mod maintenance;
mod merge;
mod migration;
mod patches;
mod policy;
mod prefetch;
mod prewritten;
mod reader;
mod record_retry;
mod recovery_file;
mod repair;
mod reports;
mod requirements;
mod row_reads;
mod scan;
mod scrub;
mod space;
mod spare_logs;
mod startup_scan;
mod status;
mod streams;
mod sync_marker;
#[cfg(test)]
mod tests;
mod transfers;
mod urgency;
mod usage;
mod void_epochs;
mod writer;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::node::{Effects, Node, NodeConfig, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminReply;
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::protocol::storage::FetchRequest;
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::topology::Topology;

use self::appender::{Commit, Waiter};
use self::archive::Archive;
use self::auditor::{AuditResults, Auditor};
use self::cluster_view::ClusterView;
use self::compaction::Outcome;
use self::deletion::Deletions;
use self::file::{File, FileKind};
use self::maintenance::Maintenance;
pub use self::reader::ArchiveReader;
use self::record_retry::{RecordReads, RecordRetry};
use self::repair::Repairer;
use self::scan::FileScan;
use self::scrub::ScrubStep;
use self::spare_logs::Spare;
use self::startup_scan::StartupScan;
use self::streams::{ChunkRead, FetchContext, ReadClass, Streams};
use self::transfers::{SegmentScrub, TransferEvent, TransferLog};
use self::urgency::{Pacer, classify_fetch};
use self::void_epochs::VoidEpochs;
use self::writer::Writer;

const STATUS_HEARTBEATS: u64 = 2;

/// The result of one of a store's jobs.
pub struct StoreEvent(Event);

enum Event {
    Audited(AuditResults),
    Committed(Commit),
    ChunkRead(ChunkRead),
    Compacted(Outcome),
    Scrubbed(ScrubStep),
    SparePrepared(io::Result<Spare>),
    Verified(FileScan),
    CatalogWritten(io::Result<u64>),
    RecoveryFileWritten(io::Result<()>),
    RecordsRead(RecordReads),
    /// Has the files whose removal failed.
    Removed(Vec<Arc<File>>),
    Transfers(TransferEvent),
    TransfersScrubbed(SegmentScrub),
    /// A job with no result.
    Finished,
}

/// The store's state machine.
pub struct Store {
    config: NodeConfig,
    archive: Archive,
    auditor: Auditor,
    view: ClusterView,
    record_retry: RecordRetry,
    writer: Writer,
    streams: Streams,
    repairer: Repairer,
    maintenance: Maintenance,
    pacer: Pacer,
    heartbeat_count: u64,
    next_heartbeat: Time,
}

impl Store {
    /// Rebuilds the index from `disk`, which may be empty, stale or damaged. This blocks.
    ///
    /// # Errors
    /// If the files cannot be listed, or one has a format version that this build cannot read.
    pub fn open(config: NodeConfig, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let scan = StartupScan::read(disk.clone())?;
        let mut random = Pcg64Mcg::seed_from_u64(config.incarnation);
        let StartupScan { files, index, damage, .. } = scan;
        let mut view = ClusterView::open(config.id, disk, scan.watermark)?;
        view.has_started_empty = index.graphs.is_empty();
        let transfers = TransferLog::new(&config, &files, &index, &view);
        let mut store = Self {
            archive: Archive { files, index, damage, deletions: Deletions::default() },
            auditor: Auditor::default(),
            view,
            record_retry: RecordRetry::default(),
            writer: Writer::new(
                &config,
                (scan.watermark, scan.watermark_file),
                transfers,
                &mut random,
            ),
            streams: Streams::new(random.random(), config.settings.failure.get_timeout()),
            repairer: Repairer::new(&config, Pcg64Mcg::from_rng(&mut random)),
            maintenance: Maintenance::new(&config, random),
            pacer: Pacer::new(&config.settings.store),
            heartbeat_count: 0,
            next_heartbeat: Time::ZERO,
            config,
        };
        store.writer.confirm_blocks(scan.unconfirmed, scan.displaced_blocks);
        if store.archive.damage.has_read_fault() {
            store.check_disk_after_damage();
        }
        Ok(store)
    }

    fn handle_directive(
        &mut self,
        now: Time,
        from: NodeId,
        directive: Directive,
        effects: &mut Effects<StoreEvent>,
    ) {
        if self.view.follow_directive(now, from, directive, effects) {
            self.view.update_requirements(now, &mut self.archive.index, &mut self.repairer);
        }
    }

    fn handle_placement(
        &mut self,
        now: Time,
        new: Arc<Placement>,
        effects: &mut Effects<StoreEvent>,
    ) {
        let Self { archive, view, writer, repairer, .. } = self;
        if self.record_retry.must_read_before_adopting(now, &new, view, &archive.damage)
            || !view.check_placement(&new)
        {
            return;
        }
        if view.placement.as_ref().is_some_and(|old| old.generation < new.generation) {
            self.maintenance.yield_to_rollback(now, &mut self.pacer);
        }
        for void in VoidEpochs::list_reassigned(view, &new, archive.files.get_last_number()) {
            tracing::info!(
                "discarding any layers of epochs {:?}, which change their history",
                void.epochs
            );
            repairer.abort_repairs(now);
            writer.discard_void_layers(&void);
            view.catalog.unsynced_markers.push(void.get_marker_name());
            archive.index.add_void_epochs(void);
        }
        let writes = writer.pending_writes.take_authorized(&new);
        view.adopt_placement(new, effects);
        view.update_requirements(now, &mut archive.index, repairer);
        for (server, write) in writes {
            writer.handle_write(now, (server, write), archive, view, repairer, effects);
        }
    }

    fn handle_commit(&mut self, now: Time, commit: Commit, effects: &mut Effects<StoreEvent>) {
        let Self { archive, view, writer, repairer, .. } = self;
        let log_file = (commit.file.kind == FileKind::Log).then(|| commit.file.clone());
        let waiters = writer.finish_frame(now, commit, archive);
        match (&waiters, log_file) {
            (Some(waiters), Some(file)) => {
                self.pacer.record_log_frame(now, writer.health.log_duration, file, effects);
                writer.report_sync(waiters, &archive.index, view, effects);
            }
            (None, None) => repairer.abort_repairs(now),
            _ => {}
        }
        for waiter in waiters.into_iter().flatten() {
            match waiter {
                Waiter::Repair { fetch_id } => repairer.finish_repair(fetch_id),
                waiter => writer.acknowledge_write(waiter, &archive.index, view, effects),
            }
        }
        self.update_disk_error(now);
    }

    fn handle_compaction(
        &mut self,
        now: Time,
        outcome: Outcome,
        effects: &mut Effects<StoreEvent>,
    ) {
        if let Some(error) = &outcome.write_error {
            self.writer.health.record_write_failure(now, error, 0);
        }
        if !outcome.read_errors.is_empty() {
            self.check_disk_after_damage();
        }
        let budget = &mut self.pacer.budget;
        self.maintenance.finish_compaction(now, outcome, &mut self.archive, &self.view, budget);
        self.update_disk_error(now);
        self.start_background_work(now, effects);
    }

    fn start_background_work(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        let budget = &mut self.pacer.budget;
        self.maintenance.start_jobs(now, &mut self.archive, &self.view, budget, effects);
        self.writer.transfers.start_scrub(now, budget, effects);
    }

    /// Writes an empty frame, which shows whether the disk can read back what it writes, and saves the
    /// watermark outside the damaged file.
    fn check_disk_after_damage(&mut self) {
        self.writer.log.enqueue(Vec::new(), None);
        self.view.is_status_due = true;
    }

    fn handle_verification(&mut self, now: Time, scan: FileScan) {
        let Self { archive, view, writer, .. } = self;
        let file = scan.file.clone();
        // A watermark is only comparable within the history in which it was written.
        if let Some(watermark) = scan.watermark.filter(|_| !view.catalog.has_changed_history) {
            view.watermark = view.watermark.max(watermark);
            view.generation = view.generation.max(watermark.generation);
            if watermark > writer.synced_watermark.0 {
                writer.synced_watermark = (watermark, Some(file.clone()));
            }
        }
        if scan.is_intact() {
            // A delta that was unreadable at the start may have been collected before its extraction.
            writer.transfers.add_stored_blocks(scan.list_garbage(&archive.index).iter());
        }
        let (records, displaced_blocks) =
            archive.damage.finish_verification(now, scan, &mut archive.index);
        writer.confirm_blocks(records, displaced_blocks);
        let blocks =
            archive.index.list_all_blocks().filter(|block| Arc::ptr_eq(&block.file, &file));
        writer.transfers.add_stored_blocks(blocks);
        if file.is_draining.load(Relaxed) && file.has_live_blocks() {
            // The blocks behind a damaged frame count again only once they have been moved.
            self.maintenance.compactor.resume_plans();
        }
        (view.is_status_due, self.repairer.is_schedule_due) = (true, true);
    }

    fn handle_fetch(
        &mut self,
        now: Time,
        client: NodeId,
        request: FetchRequest,
        effects: &mut Effects<StoreEvent>,
    ) {
        // The store may yet learn of the history, so it does not answer that it lacks the snapshot.
        let lineage = self.view.catalog.copy.get_lineage();
        let Some(lineage) = lineage.filter(|it| it.locate(request.to).history == request.history)
        else {
            return;
        };
        let class = classify_fetch(client, &request, &self.view, &self.repairer);
        if matches!(class, ReadClass::Awaited | ReadClass::Failover) {
            self.maintenance.yield_to_loads(now, &mut self.pacer);
        }
        let context = FetchContext {
            graph: self.archive.index.get_graph(request.shard),
            is_graph_complete: !self.archive.damage.has_unreadable_layers(Some(request.shard)),
            lineage,
        };
        self.streams.handle_request(now, client, request, class, context, effects);
    }

    fn run_heartbeat(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        self.next_heartbeat = now + self.config.settings.failure.get_heartbeat_period();
        self.heartbeat_count += 1;
        self.view.is_status_due |= self.heartbeat_count.is_multiple_of(STATUS_HEARTBEATS);
        self.repairer.is_schedule_due = true;
        self.streams.expire_streams(now);
        self.writer.run_heartbeat(now, &self.view);
        self.writer.transfers.run_heartbeat(now, &self.archive.files);
        self.repairer.expire_base_writes(now, &self.writer.bulk);
        self.record_retry.start_attempt(now, &mut self.view, effects);
        if let Some(requirements) = &mut self.view.requirements {
            requirements.is_low_on_space = self.archive.files.space.is_low();
            requirements.advance_time(
                now,
                Duration::from_millis(self.config.settings.store.merge_delay_ms),
            );
        }
        self.maintenance.sweep_shards(now, self.heartbeat_count, &mut self.archive, &self.view);
        self.archive.refresh_free_bytes(self.heartbeat_count, effects);
        self.pacer.update_urgencies(now, &self.archive.files, &self.view, &self.repairer);
        self.start_background_work(now, effects);
        self.update_disk_error(now);
        self.view.catalog.poll(effects);
        self.prepare_spare_log(now, effects);
        self.maintenance.remove_unused_files(now, &mut self.archive.files, &self.view, effects);
    }

    /// Declares that the store's files are copies, which may be outdated. Call it before the first input.
    pub fn mark_as_copy(&mut self) {
        self.view.is_copy = true;
    }

    /// Declares that no leader has confirmed the store since an earlier process started empty. Call it
    /// before the first input.
    pub fn mark_as_started_empty(&mut self) {
        self.view.has_started_empty = true;
    }

    /// Returns whether the store follows a leader whose catalog is known to be current.
    pub fn is_confirmed(&self) -> bool {
        self.view.requirements.as_ref().is_some_and(|requirements| requirements.is_confirmed)
    }

    /// Returns the newest snapshot that the store knows to be complete.
    pub fn get_complete_epoch(&self) -> Epoch {
        self.view.requirements.as_ref().map_or(0, |requirements| requirements.complete)
    }

    /// Returns the topology of the newest placement that the store has received.
    pub fn get_topology(&self) -> Option<&Arc<Topology>> {
        self.view.placement.as_ref().map(|placement| &placement.topology)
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
            Message::Write(_) | Message::Fetch(_) if self.view.is_diverged => {}
            Message::AdminRequest { request_id, .. } => {
                let inventory = Some(self.view.build_inventory(&self.archive.index, &self.writer));
                let status = StoreStatus { inventory, ..self.build_status() };
                let reply = AdminReply::Store(Box::new(status));
                effects.send(from, Message::AdminReply { request_id, reply });
            }
            Message::Write(write) => {
                let Self { archive, view, writer, repairer, .. } = self;
                writer.handle_write(now, (from, write), archive, view, repairer, effects);
            }
            Message::Fetch(request) => self.handle_fetch(now, from, request, effects),
            Message::TransferRequest(request) => {
                self.writer.transfers.handle_request(now, (from, *request), &self.view, effects);
            }
            Message::TransferReply(reply) => self.writer.transfers.handle_reply(now, from, *reply),
            Message::AuditRequest(request) => {
                self.auditor.handle_request(from, request, &self.archive.index, effects);
            }
            Message::BulkReport(report) => {
                let grant = self.pacer.budget.handle_report(now, from, report);
                effects.sends.extend(grant.map(|grant| (from, Message::BulkGrant(grant))));
            }
            Message::Checkpoint(checkpoint)
                if Some(checkpoint.version.history) == self.view.catalog.get_history() =>
            {
                let may_lose_fence = self.record_retry.may_lose_fence(now, &self.view);
                self.view.recovery_file.follow_checkpoint(checkpoint, may_lose_fence);
            }
            Message::RepairPlan(plan) => {
                self.writer.transfers.add_sources(now, &plan.transfer_sources);
                self.repairer.set_plan(plan, now + self.config.settings.failure.get_timeout());
                self.repairer.is_schedule_due = true;
            }
            Message::DeletionProof(proof) if proof.incarnation == self.config.incarnation => {
                if let Some(requirements) = self.view.get_current_requirements() {
                    self.archive.apply_proof(now, &proof, requirements);
                }
            }
            Message::Probe(probe) => probe.forward(effects),
            Message::Fetched(reply) => self.repairer.handle_reply(now, from, reply),
            Message::Directive(directive) => self.handle_directive(now, from, directive, effects),
            Message::Placement(placement) => self.handle_placement(now, placement, effects),
            _ => {}
        }
    }

    fn handle_event(&mut self, now: Time, event: StoreEvent, effects: &mut Effects<StoreEvent>) {
        match event.0 {
            Event::Audited(results) => {
                if self.auditor.handle_results(results, &mut self.archive, effects) {
                    self.check_disk_after_damage();
                }
            }
            Event::Committed(commit) => self.handle_commit(now, commit, effects),
            Event::ChunkRead(read) => {
                if let Err(error) = self.streams.handle_read(read, effects) {
                    self.archive.handle_read_error(error);
                    self.check_disk_after_damage();
                }
            }
            Event::Compacted(outcome) => self.handle_compaction(now, outcome, effects),
            Event::Scrubbed(step) => {
                self.maintenance.scrubber.finish_step(&step, &mut self.pacer.budget);
                if let Err(fault) = &step.result {
                    self.archive.handle_scrub_fault(&step.file, fault);
                    self.check_disk_after_damage();
                }
            }
            Event::SparePrepared(result) => self.writer.log.spares.finish_step(result),
            Event::Verified(scan) => self.handle_verification(now, scan),
            Event::CatalogWritten(result) => {
                self.view.is_status_due |= result.is_ok();
                self.view.catalog.handle_write(result, effects);
            }
            Event::RecoveryFileWritten(result) => {
                self.view.is_status_due |= result.is_ok();
                self.view.recovery_file.handle_write(result);
            }
            Event::RecordsRead(reads) => self.record_retry.handle_reads(now, reads, &mut self.view),
            Event::Removed(failed_files) => {
                self.maintenance.finish_removal(now, failed_files, &mut self.archive.files);
                if self.archive.files.space.is_low() {
                    self.start_background_work(now, effects);
                }
            }
            Event::Transfers(event) => {
                self.writer.transfers.handle_event(
                    now,
                    event,
                    (&self.archive, &self.view),
                    effects,
                );
            }
            Event::TransfersScrubbed(scrub) => {
                self.writer.transfers.finish_scrub(now, scrub, &mut self.pacer.budget);
            }
            Event::Finished => {}
        }
    }

    fn handle_refusal(&mut self, now: Time, peer: NodeId) {
        self.repairer.handle_refusal(now, peer);
    }

    fn get_complete_epoch(&self) -> Epoch {
        self.view.watermark.complete
    }

    fn poll(&mut self, now: Time, effects: &mut Effects<StoreEvent>) -> Time {
        self.pacer.budget.advance_time(now);
        let transfer_deadline =
            self.writer.transfers.poll(now, (&self.archive, &self.view), effects);
        self.view.recovery_file.poll(now >= self.next_heartbeat, effects);
        if now >= self.next_heartbeat {
            self.run_heartbeat(now, effects);
        }
        let mut deadline = self.streams.poll(now, &mut self.pacer.budget, effects);
        if std::mem::take(&mut self.repairer.is_schedule_due)
            && self.view.catalog.unsynced_markers.is_empty()
            && let Some(requirements) = &self.view.requirements
        {
            self.repairer.schedule_repairs(
                now,
                &self.archive.index,
                requirements,
                &self.writer.log,
                self.writer.health.is_slow(),
            );
        }
        let (budget, sends) = (&mut self.pacer.budget, &mut effects.sends);
        deadline = deadline.min(self.repairer.poll(
            now,
            budget,
            &self.archive.files.space,
            &mut self.writer.bulk,
            sends,
        ));
        deadline = deadline.min(self.writer.poll(now, &mut self.archive, &self.view, effects));
        self.archive.damage.start_verification(now, effects);
        if let Some((leader, _)) = self.view.leader
            && !self.view.is_fence_unsaved()
            && std::mem::take(&mut self.view.is_status_due)
        {
            effects.send(leader, Message::StoreStatus(Box::new(self.build_status())));
        }
        self.next_heartbeat.min(deadline).min(transfer_deadline)
    }
}
