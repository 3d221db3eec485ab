//! The write path: accepts a server's blocks, and acknowledges or reports them once they are synced.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::archive::{Block, LayerId};
use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::node::{Effects, NodeConfig, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::storage::{Write, Written};
use worldcut_protocol::timeouts::MAX_WRITE_TIMEOUT;

use super::StoreEvent;
use super::appender::{Appender, Commit, Waiter};
use super::archive::Archive;
use super::authorization::{ImmutableEpochs, PendingWrites, is_authorized};
use super::batching::{self, Arrivals};
use super::cluster_view::ClusterView;
use super::disk_health::DiskHealth;
use super::file::{File, FileKind, StoredBlock};
use super::frame::{LayerKey, Record, Watermark};
use super::index::Index;
use super::repair::Repairer;
use super::reports::{DeferredAcknowledgement, Reports};
use super::transfers::TransferLog;
use super::void_epochs::VoidEpochs;

/// How long the log is idle before it gets an empty frame.
const EMPTY_FRAME_DELAY: Duration = Duration::from_millis(500);

/// The time in which retention and compaction may free space for a full snapshot. It is below the timeout
/// of a partial layer, whose removal would let the same base start again.
const BASE_REFUSAL_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Writer {
    config: NodeConfig,
    pub pending_writes: PendingWrites,
    immutable_epochs: ImmutableEpochs,
    arrivals: Arrivals,
    pub log: Appender,
    pub bulk: Appender,
    pub transfers: TransferLog,
    reports: Reports,
    pub health: DiskHealth,
    /// The last `rewrite_id` of the leader, and the newest complete snapshot when it arrived.
    rewrite: (u64, Epoch),
    /// The times of the first and the last base write that were refused since one was accepted.
    base_refusal_times: Option<(Time, Time)>,
    /// The blocks that a scan has found and whose sync may have failed, until the log has them again.
    pub unconfirmed: Vec<Record>,
    /// The earlier copies of `unconfirmed` blocks. They keep their files until then.
    displaced_blocks: Vec<Arc<StoredBlock>>,
    /// The newest watermark on disk, and the file that is kept because it holds it.
    pub synced_watermark: (Watermark, Option<Arc<File>>),
}

impl Writer {
    pub(super) fn new(
        config: &NodeConfig,
        synced_watermark: (Watermark, Option<Arc<File>>),
        transfers: TransferLog,
        random: &mut Pcg64Mcg,
    ) -> Self {
        Self {
            config: config.clone(),
            pending_writes: PendingWrites::default(),
            immutable_epochs: ImmutableEpochs::new(synced_watermark.0),
            arrivals: Arrivals::default(),
            log: Appender::new(FileKind::Log, config, Pcg64Mcg::from_rng(random)),
            bulk: Appender::new(FileKind::Bulk, config, Pcg64Mcg::from_rng(random)),
            transfers,
            reports: Reports::default(),
            health: DiskHealth::default(),
            rewrite: (0, 0),
            base_refusal_times: None,
            unconfirmed: Vec::new(),
            displaced_blocks: Vec::new(),
            synced_watermark,
        }
    }

    /// Writes the unconfirmed `records` of a scan to the log, and keeps `displaced_blocks` until then.
    pub(super) fn confirm_blocks(
        &mut self,
        records: Vec<Record>,
        displaced_blocks: Vec<Arc<StoredBlock>>,
    ) {
        if !records.is_empty() {
            self.unconfirmed.extend(records.iter().cloned());
            self.displaced_blocks.extend(displaced_blocks);
            self.log.enqueue(records, None);
        }
    }

    pub(super) fn discard_void_layers(&mut self, void: &VoidEpochs) {
        self.unconfirmed.retain(|record| !void.contains_layer(&record.entry));
        for appender in [&mut self.log, &mut self.bulk] {
            appender.discard_records(|entry| void.contains_layer(entry));
        }
    }

    pub(super) fn run_heartbeat(&mut self, now: Time, view: &ClusterView) {
        self.pending_writes.expire_writes(now);
        if let Some(directive) = view.get_directive().filter(|it| it.rewrite_id != self.rewrite.0) {
            (self.rewrite, self.base_refusal_times) =
                ((directive.rewrite_id, directive.complete), None);
        }
        self.base_refusal_times.take_if(|(_, last_time)| now > *last_time + 2 * MAX_WRITE_TIMEOUT);
        self.immutable_epochs.advance_time(now, view.watermark);
        // An empty frame saves the watermark of an idle world, and probes a disk that has failed.
        let needs_frame = self.synced_watermark.0 < view.watermark
            || self.health.needs_write(self.config.settings.failure.get_timeout());
        if needs_frame && self.log.is_idle_for(now, EMPTY_FRAME_DELAY) {
            self.log.enqueue(Vec::new(), None);
        }
    }

    /// Starts the frames and sends the acknowledgements that are due. Returns the time of the next call.
    pub(super) fn poll(
        &mut self,
        now: Time,
        archive: &mut Archive,
        view: &ClusterView,
        effects: &mut Effects<StoreEvent>,
    ) -> Time {
        let must_read_back = archive.damage.has_read_fault() || !self.health.is_readable();
        archive.files.shared.must_read_back.store(must_read_back, Relaxed);
        let watermark = if view.catalog.is_generation_synced() {
            view.watermark
        } else {
            self.synced_watermark.0
        };
        self.log.poll(now, watermark, &mut archive.files, effects);
        let deadline =
            self.reports.poll(now, view.watermark.complete, effects).min(self.log.get_deadline());
        if !self.unconfirmed.is_empty() {
            return deadline;
        }
        self.bulk.poll(now, watermark, &mut archive.files, effects);
        deadline.min(self.bulk.get_deadline())
    }

    pub(super) fn handle_write(
        &mut self,
        now: Time,
        (node, write): (NodeId, Write),
        archive: &Archive,
        view: &ClusterView,
        repairer: &mut Repairer,
        effects: &mut Effects<StoreEvent>,
    ) {
        let is_bulk = write.is_bulk();
        let appender = if is_bulk { &self.bulk } else { &self.log };
        if write.generation < view.generation || appender.is_full() || view.is_fenced() {
            return;
        }
        // After a crash the store would void these blocks too, since `pins` has the old lineage.
        if !view.catalog.unsynced_markers.is_empty() {
            return;
        }
        // The durable copy lets a restarted store accept writes before it hears from the leader.
        let placement = view.catalog.copy.placement.as_ref();
        if !placement.is_some_and(|placement| is_authorized(placement, node, &write)) {
            return self.pending_writes.push_write(now, node, write);
        }
        if is_bulk {
            let first_time = self.base_refusal_times.take().map_or(now, |(time, _)| time);
            if !self.has_space_for_base(&write.blocks, archive, view) {
                return self.base_refusal_times = Some((first_time, now));
            }
        }
        let Write { history, generation, write_id, mut blocks, .. } = write;
        let is_invalid = |b: &&Block| b.layer.from >= b.layer.to || b.verify().is_err();
        if let Some(block) = blocks.iter().find(is_invalid) {
            return tracing::warn!(%node, layer = ?block.layer, "ignoring a write: invalid block");
        }
        let ended_layers = blocks.iter().filter(|b| b.is_last).map(|b| b.layer).collect();
        blocks.retain(|block| !self.immutable_epochs.contains(generation, block.layer.to));
        self.transfers.add_blocks(history, &blocks);
        let records = blocks.into_iter().map(|block| Record::new(block, LayerKey::SERVER_VARIANT));
        let records: Vec<_> = records
            .filter(|r| !archive.index.find_block(&r.entry).is_some_and(|it| it.is_verified()))
            .collect();
        let is_reported = !is_bulk
            && batching::is_whole_part(&records)
            && view.requirements.as_ref().is_some_and(|it| it.placement.generation == generation);
        let delay = self.config.settings.failure.get_acknowledgement_delay();
        let due_time = is_reported.then_some(now + delay);
        let waiter = Waiter::Writer { node, generation, write_id, ended_layers, due_time };
        if records.is_empty() && self.unconfirmed.is_empty() {
            self.acknowledge_write(waiter, &archive.index, view, effects);
        } else if is_bulk {
            records.iter().for_each(|it| repairer.record_base_write(now, it.entry.key.id.shard));
            self.bulk.enqueue(records, Some(waiter));
        } else {
            let shard_count = view.requirements.as_ref().map_or(0, |it| it.assigned_shards.len());
            let may_wait = self.arrivals.count_write(&records, shard_count);
            let min_interval_ms = view.get_directive().map_or(0, |it| it.min_interval_ms);
            let delay = batching::compute_commit_delay(&self.config.settings, min_interval_ms);
            self.log.enqueue_until(if may_wait { now + delay } else { now }, records, Some(waiter));
        }
    }

    /// A base of a shard whose deltas already extend a chain is optional, so it leaves space for deltas.
    /// Its server repeats the write until there is space, or the leader ends the full snapshot.
    fn has_space_for_base(&self, blocks: &[Block], archive: &Archive, view: &ClusterView) -> bool {
        let byte_count: usize = blocks.iter().map(|block| block.bytes.len()).sum();
        let graph = archive.index.get_graph(blocks[0].layer.shard);
        let head = view.requirements.as_ref().and_then(|it| it.find_head(graph));
        let estimate_remaining_bytes = || {
            let shards = view.requirements.iter().flat_map(|it| &it.assigned_shards);
            let graphs = shards.map(|shard| archive.index.get_graph(*shard));
            graphs.map(|graph| graph.estimate_unwritten_base_bytes(self.rewrite.1 + 1)).sum()
        };
        head.is_none_or(|epoch| epoch == 0)
            || archive.files.space.request_base(byte_count as u64, estimate_remaining_bytes)
    }

    /// See [`worldcut_protocol::protocol::store_status::StoreStatus::refused_rewrite_id`].
    pub(super) fn get_refused_rewrite_id(&self) -> u64 {
        let times = self.base_refusal_times;
        times
            .filter(|(first, last)| *last >= *first + BASE_REFUSAL_TIMEOUT)
            .map_or(0, |_| self.rewrite.0)
    }

    /// Indexes the blocks of a frame. Returns its waiters, or `None` if the write has failed.
    pub(super) fn finish_frame(
        &mut self,
        now: Time,
        commit: Commit,
        archive: &mut Archive,
    ) -> Option<Vec<Waiter>> {
        let is_log = commit.file.kind == FileKind::Log;
        let appender = if is_log { &mut self.log } else { &mut self.bulk };
        match commit.result {
            Ok(blocks) => {
                match is_log {
                    true => self.transfers.hold_log_blocks(&blocks),
                    false => self.transfers.add_stored_blocks(blocks.iter()),
                }
                appender.handle_success(now, blocks, &mut archive.index);
            }
            Err(error) => {
                appender.handle_failure(now);
                if is_log {
                    self.transfers.record_failed_write();
                }
                if is_log && !self.unconfirmed.is_empty() {
                    appender.enqueue(self.unconfirmed.clone(), None);
                }
                self.health.record_write_failure(now, &error, commit.byte_count);
                return None;
            }
        }
        self.health.record_write_success(now, commit.byte_count, &archive.files.space);
        if is_log {
            self.health.log_duration = self.log.get_frame_duration(now);
            self.synced_watermark = (commit.watermark, Some(commit.file));
            self.unconfirmed.retain(|record| self.log.is_pending(&record.entry));
            if self.unconfirmed.is_empty() {
                self.displaced_blocks.clear();
            }
        }
        Some(commit.waiters)
    }

    fn may_acknowledge_writes(&self, view: &ClusterView) -> bool {
        !view.is_fenced() && self.health.is_readable()
    }

    pub(super) fn report_sync(
        &mut self,
        waiters: &[Waiter],
        index: &Index,
        view: &ClusterView,
        effects: &mut Effects<StoreEvent>,
    ) {
        let (Some(requirements), Some((leader, _))) = (&view.requirements, view.leader) else {
            return;
        };
        if !self.may_acknowledge_writes(view) {
            return;
        }
        let layers = waiters.iter().flat_map(Waiter::list_ended_layers).copied();
        let report = self.reports.build_report(layers, requirements, |shard, epoch| {
            index.get_graph(shard).is_verified(epoch)
                || self.config.defects.contains(Defect::ReportBrokenChain)
        });
        effects.sends.extend(report.map(|report| (leader, Message::StoreReport(report))));
    }

    /// Answers the write of `waiter`, whose blocks are durable.
    pub(super) fn acknowledge_write(
        &mut self,
        waiter: Waiter,
        index: &Index,
        view: &ClusterView,
        effects: &mut Effects<StoreEvent>,
    ) {
        let Waiter::Writer { node, generation, write_id, ended_layers: mut incomplete, due_time } =
            waiter
        else {
            return;
        };
        if !self.may_acknowledge_writes(view) {
            return;
        }
        let epoch = incomplete.iter().map(|layer| layer.to).max().unwrap_or(0);
        incomplete.retain(|layer| !self.is_replicated(*layer, index, view));
        let due_time = due_time.filter(|_| incomplete.is_empty());
        let written = Written { generation, write_id, incomplete };
        let Some(due_time) = due_time else {
            return effects.send(node, Message::Written(written));
        };
        let deferred = DeferredAcknowledgement { due_time, epoch, server: node, written };
        self.reports.acknowledgements.push_back(deferred);
    }

    fn is_replicated(&self, layer: LayerId, index: &Index, view: &ClusterView) -> bool {
        let graph = index.get_graph(layer.shard);
        if layer.from != 0 {
            return graph.is_verified(layer.to)
                || self.config.defects.contains(Defect::CountBrokenChain);
        }
        // Compaction may have superseded the base, but only once its snapshot was complete.
        let is_superseded = view.requirements.as_ref().is_some_and(|requirements| {
            layer.to < requirements.complete
                && requirements
                    .find_head(graph)
                    .is_some_and(|head| head > layer.to && graph.is_verified(head))
        });
        graph.has_written_base(layer.to) && (graph.is_verified(layer.to) || is_superseded)
    }
}
