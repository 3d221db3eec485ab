//! The store: keeps layers on one disk, serves them, compacts them, and repairs them from peers.
//!
//! Writes go through an `appender` into files of `frame`s, and enter the `index` once they are
//! synced. The `requirements` say which snapshots the catalog needs; garbage collection, the compaction
//! `policy` and `repair` all compare the index against it.
//!
//! A layer states a fact that never changes, so no removal is recorded on disk. A layer that
//! reappears after a restart is correct, and garbage collection drops it again.

mod appender;
mod batching;
mod catalog_copy;
mod compaction;
mod file;
mod frame;
mod index;
mod log_cache;
mod merge;
mod policy;
mod prefetch;
mod reader;
mod recovery;
mod repair;
mod reports;
mod requirements;
mod scrub;
mod space;
mod streams;
#[cfg(test)]
mod tests;
mod urgency;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use self::appender::{Appender, Commit, Waiter};
use self::batching::Arrivals;
use self::catalog_copy::CatalogFile;
use self::compaction::{Compactor, Outcome};
use self::file::{File, FileKind, FileTable, StoredBlock};
use self::frame::{LayerKey, Record, Watermark};
use self::index::Index;
use self::log_cache::LogCache;
pub use self::reader::ArchiveReader;
use self::recovery::Recovery;
use self::repair::Repairer;
use self::reports::{DeferredAcknowledgement, Reports};
use self::requirements::{Requirements, has_same_replicas};
use self::scrub::{ScrubStep, Scrubber};
use self::streams::{ChunkRead, ReadClass, Streams};
use crate::archive::{Block, LayerId};
use crate::bulk::{Budget, Work};
use crate::defect::Defect;
use crate::disk::Disk;
use crate::ids::{Epoch, Generation, NodeId};
use crate::inventory::{Inventory, Relation};
use crate::node::{Effects, JobClass, Node, NodeConfig, Time};
use crate::placement::Placement;
use crate::protocol::Message;
use crate::protocol::admin::AdminReply;
use crate::protocol::bulk::Signal;
use crate::protocol::control::{Directive, MAX_OPEN_SNAPSHOTS, StoreStatus, UnavailablePins};
use crate::protocol::storage::{FetchRequest, Write, Written};
use crate::topology::Topology;

/// How often garbage collection visits each shard in the lifetime of one log file. Each heartbeat
/// takes a share of the shards, so that no call is long.
const SWEEPS_PER_SEGMENT: u64 = 4;
const EMPTY_FRAME_DELAY: Duration = Duration::from_millis(500);
/// How long a recovery counts as going on after its last sign. Clients resubmit in this time.
const RECOVERY_DURATION: Duration = Duration::from_secs(2);
const STATUS_HEARTBEATS: u64 = 2;
/// An inventory lists the open snapshots of a few generations.
const INVENTORY_EPOCH_COUNT: usize = 4 * MAX_OPEN_SNAPSHOTS as usize;

/// The result of one of a store's jobs.
pub struct StoreEvent(Event);

enum Event {
    Committed(Commit),
    ChunkRead(ChunkRead),
    Compacted(Outcome),
    Scrubbed(ScrubStep),
    Rechecked(Vec<Arc<StoredBlock>>),
    CatalogWritten(io::Result<u64>),
    /// A job with no result.
    Finished,
}

/// The store's state machine.
pub struct Store {
    config: NodeConfig,
    random: Pcg64Mcg,
    files: FileTable,
    index: Index,
    log: Appender,
    arrivals: Arrivals,
    reports: Reports,
    bulk: Appender,
    streams: Streams,
    compactor: Compactor,
    repairer: Repairer,
    scrubber: Scrubber,
    /// The bulk budget of the store's machine.
    budget: Budget,
    /// When at most one log last waited for compaction.
    last_without_backlog: Time,
    recovering_until: Time,
    log_cache: LogCache,
    catalog: CatalogFile,
    /// The leader's history lacks snapshots that this store has, so the store takes no part in it.
    is_diverged: bool,
    /// See [`Recovery::unconfirmed`]. They lead every log frame until one succeeds.
    unconfirmed: Vec<Record>,
    /// See [`Recovery::displaced_blocks`]. They keep their files until then.
    displaced_blocks: Vec<Arc<StoredBlock>>,
    /// The sender and contents of the newest directive.
    leader: Option<(NodeId, Directive)>,
    placement: Option<Arc<Placement>>,
    requirements: Option<Requirements>,
    /// The newest generation seen in any message.
    generation: Generation,
    watermark: Watermark,
    /// The newest watermark on disk, and the file that is kept because it holds it.
    synced_watermark: (Watermark, Option<Arc<File>>),
    disk_error: Option<String>,
    heartbeat_count: u64,
    next_heartbeat: Time,
    is_status_due: bool,
    is_repair_due: bool,
}

fn get_watermark(directive: &Directive) -> Watermark {
    let Directive { generation, complete, placement_version, .. } = *directive;
    Watermark { generation, complete, placement_version }
}

impl Store {
    /// Rebuilds the index from `disk`, which may be empty, stale or damaged. This blocks.
    ///
    /// # Errors
    /// If the files cannot be listed, or one has a format version that this build cannot read.
    pub fn open(config: NodeConfig, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let recovery = Recovery::read(disk.clone())?;
        let mut random = Pcg64Mcg::seed_from_u64(config.incarnation);
        let mut log = Appender::new(FileKind::Log, &config, Pcg64Mcg::from_rng(&mut random));
        if !recovery.unconfirmed.is_empty() {
            log.enqueue(recovery.unconfirmed.clone(), None);
        }
        Ok(Self {
            files: recovery.files,
            index: recovery.index,
            log,
            arrivals: Arrivals::default(),
            reports: Reports::default(),
            bulk: Appender::new(FileKind::Bulk, &config, Pcg64Mcg::from_rng(&mut random)),
            streams: Streams::new(random.random()),
            compactor: Compactor::new(&config.settings.store),
            repairer: Repairer::new(&config, Pcg64Mcg::from_rng(&mut random)),
            scrubber: Scrubber::new(&config.settings.store, recovery.suspect_files),
            budget: Budget::new(&config.settings.store),
            last_without_backlog: Time::ZERO,
            recovering_until: Time::ZERO,
            log_cache: LogCache::default(),
            catalog: CatalogFile::open(disk)?,
            is_diverged: false,
            unconfirmed: recovery.unconfirmed,
            displaced_blocks: recovery.displaced_blocks,
            leader: None,
            placement: None,
            requirements: None,
            generation: recovery.watermark.generation,
            watermark: recovery.watermark,
            synced_watermark: (recovery.watermark, recovery.watermark_file),
            disk_error: None,
            heartbeat_count: 0,
            next_heartbeat: Time::ZERO,
            is_status_due: false,
            is_repair_due: false,
            config,
            random,
        })
    }

    fn handle_write(
        &mut self,
        now: Time,
        node: NodeId,
        write: Write,
        effects: &mut Effects<StoreEvent>,
    ) {
        let is_bulk = write.is_bulk();
        let Write { generation, write_id, blocks } = write;
        if generation < self.generation || if is_bulk { &self.bulk } else { &self.log }.is_full() {
            return;
        }
        let is_invalid = |b: &&Block| b.layer.from >= b.layer.to || b.verify().is_err();
        if let Some(block) = blocks.iter().find(is_invalid) {
            return tracing::warn!(%node, layer = ?block.layer, "ignoring a write: invalid block");
        }
        self.generation = generation;
        let ended_layers = blocks.iter().filter(|b| b.is_last).map(|b| b.layer).collect();
        let records = blocks.into_iter().map(|block| Record::new(block, LayerKey::SERVER_VARIANT));
        let records: Vec<_> =
            records.filter(|r| self.index.find_block(&r.entry).is_none()).collect();
        let is_reported = !is_bulk
            && batching::is_whole_part(&records)
            && self
                .requirements
                .as_ref()
                .is_some_and(|requirements| requirements.placement.generation == generation);
        let delay = self.config.settings.failure.get_acknowledgement_delay();
        let due_time = is_reported.then_some(now + delay);
        let waiter = Waiter::Writer { node, generation, write_id, ended_layers, due_time };
        if records.is_empty() && self.unconfirmed.is_empty() {
            self.notify_waiter(waiter, effects);
        } else if is_bulk {
            self.bulk.enqueue(records, Some(waiter));
        } else {
            let shard_count = self
                .requirements
                .as_ref()
                .map_or(0, |requirements| requirements.assigned_shards.len());
            let may_wait = self.arrivals.count_write(&records, shard_count);
            let min_interval_ms = self.get_directive().map_or(0, |it| it.min_interval_ms);
            let delay = batching::compute_commit_delay(&self.config.settings, min_interval_ms);
            self.log.enqueue_until(if may_wait { now + delay } else { now }, records, Some(waiter));
        }
    }

    fn handle_fetch(
        &mut self,
        now: Time,
        client: NodeId,
        request: FetchRequest,
        effects: &mut Effects<StoreEvent>,
    ) {
        let class = self.classify_fetch(client, request.shard);
        if !matches!(class, ReadClass::Paced(_)) {
            self.yield_to_recovery(now);
        }
        let graph = self.index.get_graph(request.shard);
        self.streams.handle_request(now, client, request, class, graph, effects);
    }

    fn notify_waiter(&mut self, waiter: Waiter, effects: &mut Effects<StoreEvent>) {
        match waiter {
            Waiter::Writer {
                node,
                generation,
                write_id,
                ended_layers: mut incomplete,
                due_time,
            } => {
                let epoch = incomplete.iter().map(|layer| layer.to).max().unwrap_or(0);
                incomplete.retain(|layer| !self.is_replicated(*layer));
                let due_time = due_time.filter(|_| incomplete.is_empty());
                let written = Written { generation, write_id, incomplete };
                let Some(due_time) = due_time else {
                    return effects.send(node, Message::Written(written));
                };
                let deferred = DeferredAcknowledgement { due_time, epoch, server: node, written };
                self.reports.acknowledgements.push_back(deferred);
            }
            Waiter::Repair { fetch_id } => {
                self.repairer.finish_repair(fetch_id);
                self.is_repair_due = true;
            }
        }
    }

    fn report_sync(&mut self, waiters: &[Waiter], effects: &mut Effects<StoreEvent>) {
        let (Some(requirements), Some((leader, _))) = (&self.requirements, self.leader) else {
            return;
        };
        let layers = waiters.iter().flat_map(Waiter::list_ended_layers).copied();
        let report = self.reports.build_report(layers, requirements, |shard, epoch| {
            self.index.get_graph(shard).is_reachable(epoch)
                || self.config.defects.contains(Defect::ReportBrokenChain)
        });
        effects.sends.extend(report.map(|report| (leader, Message::StoreReport(report))));
    }

    fn is_replicated(&self, layer: LayerId) -> bool {
        let graph = self.index.get_graph(layer.shard);
        if layer.from != 0 {
            return graph.is_reachable(layer.to)
                || self.config.defects.contains(Defect::CountBrokenChain);
        }
        // Compaction may have superseded the base, but only once its snapshot was complete.
        let is_superseded = self.requirements.as_ref().is_some_and(|requirements| {
            layer.to < requirements.complete
                && requirements.find_head(graph).is_some_and(|head| head > layer.to)
        });
        graph.has_written_base(layer.to) && (graph.is_reachable(layer.to) || is_superseded)
    }

    fn handle_commit(&mut self, now: Time, commit: Commit, effects: &mut Effects<StoreEvent>) {
        let is_log = commit.file.kind == FileKind::Log;
        let appender = if is_log { &mut self.log } else { &mut self.bulk };
        let blocks = match commit.result {
            Ok(blocks) => blocks,
            Err(error) => {
                appender.handle_failure(now);
                if !is_log {
                    self.repairer.abort_repairs(now);
                } else if !self.unconfirmed.is_empty() {
                    appender.enqueue(self.unconfirmed.clone(), None);
                }
                return self.record_disk_error(&error);
            }
        };
        appender.handle_success(now, blocks, &mut self.index);
        self.disk_error = None;
        let duration = appender.get_frame_duration(now);
        if is_log {
            self.budget.record_delay(Signal::Log, duration);
            if self.log_cache.record_frame(now, duration) && now >= self.recovering_until {
                let file = commit.file.clone();
                effects.spawn(JobClass::Urgent, move || {
                    file.disk.release_cache(&file.name);
                    StoreEvent(Event::Finished)
                });
            }
            self.unconfirmed.clear();
            self.displaced_blocks.clear();
            self.synced_watermark = (commit.watermark, Some(commit.file));
            self.report_sync(&commit.waiters, effects);
        }
        for waiter in commit.waiters {
            self.notify_waiter(waiter, effects);
        }
    }

    fn record_disk_error(&mut self, error: &io::Error) {
        if self.disk_error.replace(error.to_string()).is_none() {
            tracing::error!(%error, "cannot write to the archive");
            self.is_status_due = true;
        }
    }

    fn handle_compaction(
        &mut self,
        now: Time,
        outcome: Outcome,
        effects: &mut Effects<StoreEvent>,
    ) {
        self.compactor.handle_outcome(now, &outcome);
        let lengths = outcome.blocks.iter().map(|block| u64::from(block.entry.length));
        self.budget.charge_bytes(Work::Compaction, lengths.sum());
        if let Some(error) = &outcome.write_error {
            self.record_disk_error(error);
        }
        for error in outcome.read_errors {
            self.scrubber.handle_read_error(error, &mut self.index);
        }
        let shards: BTreeSet<_> = outcome.blocks.iter().map(|b| b.entry.key.id.shard).collect();
        self.index.insert_blocks(now, outcome.blocks);
        if let Some(requirements) = self
            .requirements
            .as_ref()
            .filter(|requirements| requirements.is_current(self.watermark))
        {
            for shard in shards {
                self.index
                    .graphs
                    .entry(shard)
                    .and_modify(|graph| requirements.collect_garbage(now, graph));
            }
        }
        self.start_background_work(now, effects);
    }

    fn handle_directive(&mut self, now: Time, from: NodeId, directive: Directive) {
        let get_order = |directive: &Directive| (directive.term, get_watermark(directive));
        let previous = self.leader.map(|(_, directive)| directive);
        let is_outdated = |previous: Directive| match directive.generation {
            // A leader that has found a fork withdraws its generation within its term.
            0 => directive.term < previous.term,
            _ => get_order(&directive) < get_order(&previous),
        };
        if previous.is_some_and(is_outdated) {
            return;
        }
        self.is_status_due |= previous.is_none_or(|previous| previous.term < directive.term);
        self.leader = Some((from, directive));
        self.update_requirements(now);
    }

    fn handle_placement(
        &mut self,
        now: Time,
        new: Arc<Placement>,
        effects: &mut Effects<StoreEvent>,
    ) {
        let relation = self.catalog.copy.compare(self.watermark.complete, &new.lineage);
        if relation == Relation::Diverged && !std::mem::replace(&mut self.is_diverged, true) {
            let (snapshot, history) = (self.watermark.complete, new.lineage.get_current().id);
            tracing::error!("keeping snapshot {snapshot}, which history {history} does not know");
        }
        let is_newer = self.placement.as_ref().is_none_or(|old| old.version < new.version);
        if relation == Relation::Covered && is_newer {
            self.is_diverged = false;
            effects.topology = Some(new.topology.clone());
            if self.placement.as_ref().is_some_and(|old| old.generation < new.generation) {
                self.yield_to_rollback(now);
            }
            self.generation = self.generation.max(new.generation);
            self.catalog.follow_placement(&new);
            self.catalog.poll(effects);
            self.placement = Some(new);
            self.is_status_due = true;
            self.update_requirements(now);
        }
    }

    /// Leaves the processors to the clients' backlog. A rollback also makes every closed log old
    /// enough to merge, so each store draws its own delay, or all would compact at once.
    fn yield_to_rollback(&mut self, now: Time) {
        let jitter_ms = self.random.random_range(0..=self.config.settings.store.merge_delay_ms);
        self.compactor.pause_until(now + RECOVERY_DURATION + Duration::from_millis(jitter_ms));
        self.yield_to_recovery(now);
    }

    /// Lowers the bulk rate to its minimum. Compaction pauses, but only when a recovery begins.
    fn yield_to_recovery(&mut self, now: Time) {
        if now >= std::mem::replace(&mut self.recovering_until, now + RECOVERY_DURATION) {
            self.compactor.pause_until(self.recovering_until);
        }
        self.budget.reset_rate();
    }

    /// Returns the newest directive, if it is of the store's own history.
    fn get_directive(&self) -> Option<Directive> {
        let (_, directive) = self.leader?;
        let is_own = self.catalog.get_history() == Some(directive.history);
        (is_own && directive.generation > 0).then_some(directive)
    }

    /// Returns the watermark for a new frame.
    fn get_frame_watermark(&self) -> Watermark {
        if self.catalog.is_generation_synced() { self.watermark } else { self.synced_watermark.0 }
    }

    /// Adopts the newest directive. The requirements change if it names the placement that the store holds.
    fn update_requirements(&mut self, now: Time) {
        let Some(directive) = self.get_directive() else { return };
        self.generation = self.generation.max(directive.generation);
        self.watermark = self.watermark.max(get_watermark(&directive));
        let Some(placement) = &self.placement else { return };
        if directive.placement_version != placement.version {
            return;
        }
        let is_new =
            self.requirements.as_ref().is_none_or(|old| old.placement.version != placement.version);
        let mut requirements = match self.requirements.take() {
            Some(requirements) if has_same_replicas(&requirements.placement, placement) => {
                requirements
            }
            _ => {
                self.repairer.forget_unavailable_pins();
                Requirements::new(now, self.config.id, placement.clone(), directive.complete)
            }
        };
        requirements.placement = placement.clone();
        requirements.record_complete(now, directive.complete);
        if is_new {
            self.index.graphs.values_mut().for_each(|graph| requirements.check_pins(graph));
        }
        self.requirements = Some(requirements);
    }

    fn run_heartbeat(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        self.next_heartbeat = now + self.config.settings.failure.get_heartbeat_period();
        self.heartbeat_count += 1;
        self.is_status_due |= self.heartbeat_count.is_multiple_of(STATUS_HEARTBEATS);
        self.is_repair_due = true;
        self.streams.expire_streams(now);
        if let Some(requirements) = &mut self.requirements {
            requirements.is_low_on_space = self.files.space.is_low();
            requirements.advance_time(
                now,
                Duration::from_millis(self.config.settings.store.merge_delay_ms),
            );
        }
        self.sweep_shards(now);
        self.update_urgencies(now);
        self.start_background_work(now, effects);
        self.check_log(now);
        self.catalog.poll(effects);
        let unused_files = self.files.take_unused_files();
        self.files.space.set_archive_bytes(self.files.get_disk_bytes());
        if !unused_files.is_empty() {
            effects.spawn(JobClass::Background, move || {
                unused_files.iter().for_each(|file| file.remove());
                StoreEvent(Event::Finished)
            });
        }
    }

    fn check_log(&mut self, now: Time) {
        // A hung disk returns no error, and the leader must not evict the servers that wait for it.
        let timeout = self.config.settings.failure.get_timeout();
        if self.log.is_overdue(now, timeout) {
            let error = io::Error::other("a write is taking longer than failure.timeout_ms");
            self.record_disk_error(&error);
        }
        // An empty frame saves the watermark of an idle world, and probes a disk that has failed.
        let needs_frame = self.synced_watermark.0 < self.watermark || self.disk_error.is_some();
        if needs_frame && self.log.is_idle_for(now, EMPTY_FRAME_DELAY) {
            self.log.enqueue(Vec::new(), None);
        }
    }

    /// Collects garbage in this heartbeat's share of the shards.
    fn sweep_shards(&mut self, now: Time) {
        let Some(requirements) = self
            .requirements
            .as_ref()
            .filter(|requirements| requirements.is_current(self.watermark))
        else {
            return;
        };
        let sweep_ms = self.config.settings.store.segment_age_ms / SWEEPS_PER_SEGMENT;
        let period = self.config.settings.failure.get_heartbeat_period();
        let phase_count = (sweep_ms / period.as_millis() as u64).max(1);
        let phase = self.heartbeat_count % phase_count;
        let mut phases = (0..phase_count).cycle();
        self.index.graphs.retain(|shard, graph| {
            phases.next() != Some(phase) || {
                requirements.collect_garbage(now, graph);
                !requirements.is_released(*shard, graph)
            }
        });
        if phase == 0 {
            let is_whole = |shard: &_| requirements.is_whole(self.index.get_graph(*shard));
            if requirements.assigned_shards.iter().all(is_whole) {
                self.scrubber.release_suspects();
            }
        }
    }

    fn start_background_work(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        self.scrubber.poll(now, &mut self.budget, &self.files, effects);
        let requirements = self
            .requirements
            .as_ref()
            .filter(|requirements| requirements.is_current(self.watermark));
        if let Some(requirements) = requirements.filter(|_| self.catalog.is_generation_synced())
            && self.compactor.admit_plan(now, requirements, &mut self.files, &mut self.budget)
        {
            let variant = self.random.random_range(1..=u64::MAX);
            self.compactor.start_plan(
                now,
                &mut self.index,
                requirements,
                &mut self.files,
                variant,
                effects,
            );
        }
    }

    /// Returns the groups of which the store holds all that it can get, with what it cannot.
    fn list_repaired_groups(&self) -> BTreeMap<u32, UnavailablePins> {
        let (Some(requirements), Some(placement)) = (&self.requirements, &self.placement) else {
            return BTreeMap::new();
        };
        if !self.unconfirmed.is_empty() || !has_same_replicas(&requirements.placement, placement) {
            return BTreeMap::new();
        }
        let groups = (0..).zip(&placement.groups);
        let groups = groups.filter(|(_, group)| group.stores.contains(&self.config.id));
        let mut groups: BTreeMap<_, _> =
            groups.map(|(index, _)| (index, UnavailablePins::default())).collect();
        for shard in &requirements.assigned_shards {
            let graph = self.index.get_graph(*shard);
            // A retiring store may be one of the two that hold the newest snapshot.
            let may_lag = placement.get_group(*shard).retiring.is_empty();
            let has_newest = || {
                requirements.is_current(self.watermark) && graph.is_reachable(requirements.complete)
            };
            let index = placement.shards[shard.to_index()].group;
            let Some(pins) = groups.get_mut(&index) else { continue };
            let is_repaired = requirements.find_head(graph).is_some()
                && (may_lag || has_newest() || requirements.complete == 0)
                && self.repairer.collect_unavailable_pins(
                    *shard,
                    requirements.list_missing_pins(graph),
                    pins,
                );
            if !is_repaired {
                groups.remove(&index);
            }
        }
        groups
    }

    /// Returns the topology of the newest placement that the store has received.
    pub fn get_topology(&self) -> Option<&Arc<Topology>> {
        self.placement.as_ref().map(|placement| &placement.topology)
    }

    fn build_inventory(&self) -> Box<Inventory> {
        let complete = self.watermark.complete;
        let epochs = self.index.graphs.iter().map(|(shard, graph)| {
            let newest = graph.list_reachable(Epoch::MAX).take(INVENTORY_EPOCH_COUNT);
            (*shard, newest.chain(graph.is_reachable(complete).then_some(complete)).collect())
        });
        Box::new(Inventory { catalog_copy: self.catalog.copy.clone(), epochs: epochs.collect() })
    }

    /// Returns what the store reports to the leader.
    pub fn build_status(&self) -> StoreStatus {
        let mut groups = self.list_repaired_groups();
        let whole_groups = groups.iter().filter(|(_, pins)| pins.possible_sources.is_empty());
        let whole_groups = whole_groups.map(|(index, _)| *index).collect();
        groups.retain(|_, pins| !pins.snapshots.is_empty());
        StoreStatus {
            incarnation: self.config.incarnation,
            placement_version: self.placement.as_ref().map_or(0, |placement| placement.version),
            newest_known: (self.watermark.generation, self.watermark.complete),
            synced_generation: self.catalog.get_synced_generation(),
            inventory: self.get_directive().is_none().then(|| self.build_inventory()),
            disk_bytes: self.files.get_disk_bytes() + self.catalog.byte_count,
            whole_groups,
            unavailable_pins: groups,
            free_bytes: self.files.space.get_free_bytes(),
            written_bytes: self.files.get_written_bytes(),
            repaired_bytes: self.repairer.fetched_bytes,
            corrupt_block_count: self.scrubber.corrupt_block_count,
            disk_error: self.disk_error.clone(),
        }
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
            Message::Probe(probe) => probe.forward(effects),
            Message::Fetched(reply) => self.repairer.handle_reply(now, from, reply),
            Message::Directive(directive) => self.handle_directive(now, from, directive),
            Message::Placement(placement) => self.handle_placement(now, placement, effects),
            _ => {}
        }
    }

    fn handle_event(&mut self, now: Time, event: StoreEvent, effects: &mut Effects<StoreEvent>) {
        match event.0 {
            Event::Committed(commit) => self.handle_commit(now, commit, effects),
            Event::ChunkRead(read) => {
                if let Err(error) = self.streams.handle_read(read, effects) {
                    self.scrubber.handle_read_error(error, &mut self.index);
                }
            }
            Event::Compacted(outcome) => self.handle_compaction(now, outcome, effects),
            Event::Scrubbed(step) => {
                self.budget.charge_bytes(Work::Scrub, step.byte_count);
                self.scrubber.handle_step(now, step, &mut self.index);
            }
            Event::Rechecked(blocks) => self.scrubber.handle_recheck(now, &blocks, &mut self.index),
            Event::CatalogWritten(result) => {
                self.is_status_due |= result.is_ok() && !self.catalog.is_generation_synced();
                self.catalog.handle_write(result, effects);
            }
            Event::Finished => {}
        }
    }

    fn handle_refusal(&mut self, now: Time, peer: NodeId) {
        self.repairer.handle_refusal(now, peer);
    }

    fn poll(&mut self, now: Time, effects: &mut Effects<StoreEvent>) -> Time {
        self.budget.advance_time(now);
        if now >= self.next_heartbeat {
            self.run_heartbeat(now, effects);
        }
        self.log.poll(now, self.get_frame_watermark(), &mut self.files, effects);
        let mut deadline = self.streams.poll(now, &mut self.budget, effects);
        if std::mem::take(&mut self.is_repair_due)
            && let Some(requirements) = &self.requirements
        {
            self.repairer.schedule_repairs(now, &self.index, requirements, &self.log);
        }
        let (budget, sends) = (&mut self.budget, &mut effects.sends);
        deadline = deadline.min(self.repairer.poll(now, budget, &mut self.bulk, sends));
        deadline = deadline.min(self.reports.poll(now, self.watermark.complete, effects));
        if self.unconfirmed.is_empty() {
            self.bulk.poll(now, self.get_frame_watermark(), &mut self.files, effects);
            deadline = deadline.min(self.bulk.get_deadline());
        }
        if let Some((leader, _)) = self.leader
            && std::mem::take(&mut self.is_status_due)
        {
            effects.send(leader, Message::StoreStatus(Box::new(self.build_status())));
        }
        self.next_heartbeat.min(self.log.get_deadline()).min(deadline)
    }
}
