//! Schedules garbage collection, compaction and scrubbing, and delays them during a recovery.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::RngExt;
use worldcut_protocol::bulk::Work;
use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::protocol::store_status::DeletionProof;

use super::compaction::Outcome;
use super::file::{File, ReadError};
use super::holes::plan_holes;
use super::scan::FileScan;
use super::scrub::ScrubStep;
use super::{Event, Store, StoreEvent};

/// How often garbage collection visits each shard in the lifetime of one log file. Each heartbeat
/// takes a share of the shards, so that no call is long.
const SWEEPS_PER_SEGMENT: u64 = 4;

/// How long a recovery counts as going on after its last sign. Clients resubmit in this time.
pub(super) const RECOVERY_DURATION: Duration = Duration::from_secs(2);

impl Store {
    pub(super) fn start_background_work(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        self.scrubber.poll(now, &mut self.budget, &self.files, effects);
        if self.files.space.is_low() {
            // Successive plans would fill the disk before the files that they have emptied are gone.
            self.remove_unused_files(now, effects);
            if self.removal_count > 0 {
                return;
            }
            if let Some(punch_holes) = plan_holes(&self.files, &self.index) {
                self.removal_count += 1;
                return effects.spawn(JobClass::Background, || {
                    punch_holes();
                    StoreEvent(Event::Removed(Vec::new()))
                });
            }
        }

        let requirements = self.requirements.as_ref().filter(|it| it.is_current(self.watermark));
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

    pub(super) fn remove_unused_files(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        let unused_files = self.files.take_unused_files(now);
        self.files.space.set_archive_bytes(self.get_disk_bytes());
        if !unused_files.is_empty() {
            self.removal_count += 1;
            effects.spawn(JobClass::Background, move || {
                StoreEvent(Event::Removed(File::remove_all(unused_files)))
            });
        }
    }

    pub(super) fn handle_removal(
        &mut self,
        now: Time,
        failed_files: Vec<Arc<File>>,
        effects: &mut Effects<StoreEvent>,
    ) {
        self.removal_count -= 1;
        self.files.retry_removals(now, failed_files);
        if self.files.space.is_low() {
            self.start_background_work(now, effects);
        }
    }

    pub(super) fn handle_compaction(
        &mut self,
        now: Time,
        outcome: Outcome,
        effects: &mut Effects<StoreEvent>,
    ) {
        self.compactor.handle_outcome(now, &outcome);
        let lengths = outcome.blocks.iter().map(|block| u64::from(block.entry.length));
        self.budget.charge_bytes(Work::Compaction, lengths.sum());
        if let Some(error) = &outcome.write_error {
            self.record_write_failure(now, error, 0);
        }
        for error in outcome.read_errors {
            self.handle_read_error(error);
        }

        let shards: BTreeSet<_> = outcome.blocks.iter().map(|b| b.entry.key.id.shard).collect();
        self.index.insert_blocks(now, outcome.blocks);
        if let Some(requirements) =
            self.requirements.as_ref().filter(|it| it.is_current(self.watermark))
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

    /// Collects garbage in this heartbeat's share of the shards.
    pub(super) fn sweep_shards(&mut self, now: Time) {
        let Some(requirements) =
            self.requirements.as_ref().filter(|it| it.is_current(self.watermark))
        else {
            return;
        };
        let sweep_ms = self.config.settings.store.segment_age_ms / SWEEPS_PER_SEGMENT;
        let period = self.config.settings.failure.get_heartbeat_period();
        let phase_count = (sweep_ms / period.as_millis() as u64).max(1);
        let phase = self.heartbeat_count % phase_count;
        let graphs =
            self.index.graphs.values_mut().skip(phase as usize).step_by(phase_count as usize);
        graphs.for_each(|graph| requirements.collect_garbage(now, graph));
        self.damage.record_heads(requirements, &self.index);
        self.deletions.update_request(now, requirements, &self.index, &self.damage);
    }

    pub(super) fn handle_deletion_proof(&mut self, now: Time, proof: &DeletionProof) {
        let requirements = self.requirements.as_ref().filter(|it| it.is_current(self.watermark));
        if let Some(requirements) = requirements
            && proof.incarnation == self.config.incarnation
        {
            self.deletions.apply_proof(now, proof, requirements, &mut self.index, &mut self.damage);
        }
    }

    pub(super) fn handle_read_error(&mut self, error: ReadError) {
        self.damage.handle_read_error(error, &mut self.index);
        self.react_to_damage();
    }

    pub(super) fn handle_scrub_step(&mut self, step: &ScrubStep) {
        self.scrubber.finish_step(step, &mut self.budget);
        if let Err(fault) = &step.result {
            self.damage.handle_fault(&step.file, fault, &mut self.index);
            self.react_to_damage();
        }
    }

    /// The empty frame shows whether the disk can read back what it writes, and saves the watermark
    /// outside the damaged file.
    fn react_to_damage(&mut self) {
        self.deletions.withdraw_request();
        self.log.enqueue(Vec::new(), None);
        self.is_status_due = true;
    }

    pub(super) fn handle_verification(&mut self, now: Time, scan: FileScan) {
        // A watermark is only comparable within the history in which it was written.
        if let Some(watermark) = scan.watermark.filter(|_| !self.catalog.has_changed_history) {
            self.watermark = self.watermark.max(watermark);
            self.generation = self.generation.max(watermark.generation);
            if watermark > self.synced_watermark.0 {
                self.synced_watermark = (watermark, Some(scan.file.clone()));
            }
        }
        let file = scan.file.clone();
        let records = self.damage.finish_verification(now, scan, &mut self.index);
        if file.is_draining.load(Relaxed) && file.has_live_blocks() {
            // The blocks behind a damaged frame count again only once they have been moved.
            self.compactor.resume_plans();
        }
        if !records.is_empty() {
            self.unconfirmed.extend(records.iter().cloned());
            self.log.enqueue(records, None);
        }
        (self.is_status_due, self.is_repair_due) = (true, true);
    }

    /// Leaves the processors to the clients' backlog. A rollback also makes every closed log old
    /// enough to merge, so each store draws its own delay, or all would compact at once.
    pub(super) fn yield_to_rollback(&mut self, now: Time) {
        let jitter_ms = self.random.random_range(0..=self.config.settings.store.merge_delay_ms);
        self.compactor.pause_until(now + RECOVERY_DURATION + Duration::from_millis(jitter_ms));
        self.yield_to_recovery(now);
    }

    /// Lowers the bulk rate to its minimum. Compaction pauses, but only when a recovery begins.
    pub(super) fn yield_to_recovery(&mut self, now: Time) {
        if now >= std::mem::replace(&mut self.recovering_until, now + RECOVERY_DURATION) {
            self.compactor.pause_until(self.recovering_until);
        }
        self.budget.reset_rate();
    }
}
