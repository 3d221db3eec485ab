//! Schedules garbage collection, compaction, scrubbing and the removal of files.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::bulk::{Budget, Work};
use worldcut_protocol::ids::Role;
use worldcut_protocol::node::{Effects, JobClass, NodeConfig, Time};

use super::archive::Archive;
use super::cluster_view::ClusterView;
use super::compaction::{Compactor, Outcome};
use super::file::{File, FileTable};
use super::holes::plan_holes;
use super::scrub::Scrubber;
use super::urgency::Pacer;
use super::{Event, StoreEvent};

/// How often garbage collection visits each shard in the lifetime of one log file. Each heartbeat
/// takes a share of the shards, so that no call is long.
const SWEEPS_PER_SEGMENT: u64 = 4;

/// How long servers count as loading after a rollback or a fetch. Clients resubmit in this time.
pub(super) const LOADING_DURATION: Duration = Duration::from_secs(2);

/// About the CPU time that compacting a small log takes.
const JITTER_PER_STORE_MS: u64 = 250;

/// Returns the longest delay of compaction after a rollback. The bulk budget cannot spread the work of
/// stores that share a host, because each has its own minimum rate (`journal/decisions/server-cost.md`).
fn compute_max_jitter_ms(NodeConfig { id, topology, settings, .. }: &NodeConfig) -> u64 {
    let stores = topology.list_host_nodes(*id).filter(|node| node.role == Role::Store);
    let spread_ms = JITTER_PER_STORE_MS * (stores.count() as u64).saturating_sub(1);
    spread_ms.min(settings.store.segment_age_ms).max(settings.store.merge_delay_ms)
}

pub(super) struct Maintenance {
    pub compactor: Compactor,
    pub scrubber: Scrubber,
    /// The running jobs that remove files, or the garbage in them.
    removal_count: usize,
    /// The number of heartbeats in which garbage collection visits every shard.
    sweep_heartbeat_count: u64,
    /// See [`compute_max_jitter_ms`].
    max_jitter_ms: u64,
    random: Pcg64Mcg,
}

impl Maintenance {
    pub(super) fn new(config: &NodeConfig, random: Pcg64Mcg) -> Self {
        let settings = &config.settings;
        let sweep_ms = settings.store.segment_age_ms / SWEEPS_PER_SEGMENT;
        let heartbeat_ms = settings.failure.get_heartbeat_period().as_millis() as u64;
        Self {
            compactor: Compactor::new(&settings.store),
            scrubber: Scrubber::new(settings),
            removal_count: 0,
            sweep_heartbeat_count: (sweep_ms / heartbeat_ms).max(1),
            max_jitter_ms: compute_max_jitter_ms(config),
            random,
        }
    }

    pub(super) fn start_jobs(
        &mut self,
        now: Time,
        archive: &mut Archive,
        view: &ClusterView,
        budget: &mut Budget,
        effects: &mut Effects<StoreEvent>,
    ) {
        let Archive { files, index, .. } = archive;
        self.scrubber.poll(now, budget, files, effects);
        if files.space.is_low() {
            // Successive plans would fill the disk before the files that they have emptied are gone.
            self.remove_unused_files(now, files, view, effects);
            if self.removal_count > 0 {
                return;
            }
            if let Some(punch_holes) = plan_holes(files, index) {
                self.removal_count += 1;
                return effects.spawn(JobClass::Background, || {
                    punch_holes();
                    StoreEvent(Event::Removed(Vec::new()))
                });
            }
        }
        if let Some(requirements) = view.get_current_requirements()
            && view.catalog.is_generation_synced()
            && self.compactor.admit_plan(now, requirements, files, budget)
        {
            let variant = self.random.random_range(1..=u64::MAX);
            self.compactor.start_plan(now, index, requirements, files, variant, effects);
        }
    }

    pub(super) fn remove_unused_files(
        &mut self,
        now: Time,
        files: &mut FileTable,
        view: &ClusterView,
        effects: &mut Effects<StoreEvent>,
    ) {
        let unused_files = files.take_unused_files(now);
        // This must equal `StoreStatus::disk_bytes`, so that the leader agrees on whether space is low.
        files.space.set_archive_bytes(files.get_disk_bytes() + view.catalog.byte_count);
        if !unused_files.is_empty() {
            self.removal_count += 1;
            effects.spawn(JobClass::Background, move || {
                StoreEvent(Event::Removed(File::remove_all(unused_files)))
            });
        }
    }

    pub(super) fn finish_removal(
        &mut self,
        now: Time,
        failed_files: Vec<Arc<File>>,
        files: &mut FileTable,
    ) {
        self.removal_count -= 1;
        files.retry_removals(now, failed_files);
    }

    /// Indexes the output of a compaction, and drops the inputs that it supersedes.
    pub(super) fn finish_compaction(
        &mut self,
        now: Time,
        outcome: Outcome,
        archive: &mut Archive,
        view: &ClusterView,
        budget: &mut Budget,
    ) {
        self.compactor.handle_outcome(now, &outcome);
        let lengths = outcome.blocks.iter().map(|block| u64::from(block.entry.length));
        budget.charge_bytes(Work::Compaction, lengths.sum());
        outcome.read_errors.into_iter().for_each(|error| archive.handle_read_error(error));
        let shards: BTreeSet<_> = outcome.blocks.iter().map(|b| b.entry.key.id.shard).collect();
        archive.index.insert_blocks(now, outcome.blocks);
        let Some(requirements) = view.get_current_requirements() else { return };
        for shard in shards {
            let graph = archive.index.graphs.entry(shard);
            graph.and_modify(|graph| requirements.collect_garbage(now, graph));
        }
    }

    /// Collects garbage in the share of the shards that belongs to heartbeat `heartbeat_count`.
    pub(super) fn sweep_shards(
        &self,
        now: Time,
        heartbeat_count: u64,
        archive: &mut Archive,
        view: &ClusterView,
    ) {
        let Some(requirements) = view.get_current_requirements() else { return };
        let first_index = (heartbeat_count % self.sweep_heartbeat_count) as usize;
        let graphs = archive.index.graphs.values_mut().skip(first_index);
        for graph in graphs.step_by(self.sweep_heartbeat_count as usize) {
            requirements.collect_garbage(now, graph);
        }
        archive.request_deletions(now, requirements);
    }

    /// Leaves the processors to the clients' backlog. A rollback also makes every closed log old
    /// enough to merge, so each store draws its own delay, or all would compact at once.
    pub(super) fn yield_to_rollback(&mut self, now: Time, pacer: &mut Pacer) {
        let jitter_ms = self.random.random_range(0..=self.max_jitter_ms);
        self.compactor.pause_until(now + LOADING_DURATION + Duration::from_millis(jitter_ms));
        self.yield_to_loads(now, pacer);
    }

    /// Lowers the bulk rate to its minimum. Compaction pauses, but only when the loading begins.
    pub(super) fn yield_to_loads(&mut self, now: Time, pacer: &mut Pacer) {
        if now >= std::mem::replace(&mut pacer.loading_until, now + LOADING_DURATION) {
            self.compactor.pause_until(pacer.loading_until);
        }
        pacer.budget.reset_rate();
    }
}
