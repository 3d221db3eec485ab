//! Schedules garbage collection, compaction and scrubbing, and delays them during a recovery.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use worldcut_protocol::archive::LayerId;
use worldcut_protocol::bulk::Work;
use worldcut_protocol::ids::ShardId;
use worldcut_protocol::node::{Effects, JobClass, Time};

use super::compaction::Outcome;
use super::file::File;
use super::{Event, Store, StoreEvent};

/// How often garbage collection visits each shard in the lifetime of one log file. Each heartbeat
/// takes a share of the shards, so that no call is long.
const SWEEPS_PER_SEGMENT: u64 = 4;

/// How long a recovery counts as going on after its last sign. Clients resubmit in this time.
pub(super) const RECOVERY_DURATION: Duration = Duration::from_secs(2);

impl Store {
    pub(super) fn start_background_work(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        self.scrubber.poll(now, &mut self.budget, &self.files, effects);
        let timeout = self.config.settings.failure.get_timeout();
        let block_count = self.scrubber.corrupt_block_count;
        let was_unreadable = self.scrubber.probe.is_disk_unreadable;
        self.scrubber.probe.poll(now, timeout, &self.files, block_count, effects);
        if self.scrubber.probe.is_disk_unreadable && !was_unreadable {
            // The probe reads first frames, so only a new file can show that the damage has ended.
            self.log.rotate_file();
        }
        if self.files.space.is_low() {
            // Successive plans would fill the disk before the files that they have emptied are gone.
            self.remove_unused_files(now, effects);
            self.release_garbage(effects);
            if self.removal_count > 0 {
                return;
            }
        }
        self.update_unread_data();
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

    /// Frees the garbage inside oversized files. One such job runs at a time.
    fn release_garbage(&mut self, effects: &mut Effects<StoreEvent>) {
        let files = self.files.list_releasable_files();
        if files.is_empty() || self.removal_count > 0 || self.has_unread_layers(None) {
            return;
        }
        self.removal_count += 1;
        let files = Vec::from_iter(files.into_iter().map(|it| (it.garbage.mark_released(), it)));
        effects.spawn(JobClass::Background, move || {
            for (ranges, file) in files {
                if let Err(error) = file.release_garbage(ranges) {
                    tracing::debug!(file = file.name, %error, "cannot free a part of a file");
                }
            }
            StoreEvent(Event::Removed(Vec::new()))
        });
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
            self.scrubber.handle_read_error(error, &mut self.index);
        }
        self.update_unread_data();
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

    /// Returns whether the leader has found every group replicated for a failure timeout, in which it
    /// would have heard of stores that have just started on other disks.
    pub(super) fn check_replication(&mut self, now: Time) -> bool {
        let is_replicated = self.get_directive().is_some_and(|it| !it.is_underreplicated);
        self.replicated_since = is_replicated.then(|| self.replicated_since.unwrap_or(now));
        let timeout = self.config.settings.failure.get_timeout();
        self.replicated_since.is_some_and(|time| now >= time + timeout)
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
        let mut phases = (0..phase_count).cycle();
        self.index.graphs.retain(|shard, graph| {
            phases.next() != Some(phase) || {
                requirements.collect_garbage(now, graph);
                !requirements.is_released(*shard, graph)
            }
        });
        if phase == 0 {
            self.release_damaged_data(now);
        }
    }

    /// Lets go of the damaged and unread data that the store no longer needs.
    fn release_damaged_data(&mut self, now: Time) {
        let Some(requirements) = &self.requirements else { return };
        let is_replaced =
            |shard, epoch| requirements.is_replaced(shard, self.index.get_graph(shard), epoch);
        self.scrubber.release_suspects(|layer| is_replaced(layer.shard, layer.to));
        if requirements.placement.topology.map.list_shards().all(|shard| is_replaced(shard, 0)) {
            self.scrubber.scanned_damage.files.clear();
            self.read_retry.release_files(now);
        }
        // Damage to older snapshots hides no newer one.
        let has_head = |shard: &_| requirements.find_head(self.index.get_graph(*shard)).is_some();
        if requirements.assigned_shards.iter().all(has_head) {
            self.scrubber.scanned_damage.corrupt_file_name = None;
            self.scrubber.scanned_damage.corrupt_layers.clear();
        }
    }

    /// Must precede garbage collection whenever a read may have failed.
    pub(super) fn update_unread_data(&mut self) {
        let may_free_space = self.files.space.is_low()
            && self.requirements.as_ref().is_some_and(|requirements| requirements.is_replicated);
        let has_unread_data =
            self.has_unread_layers(None) || self.read_retry.may_add_blocks(may_free_space);
        let Some(requirements) = &mut self.requirements else { return };
        requirements.has_unread_data = has_unread_data;
        requirements.suspect_shards =
            self.scrubber.list_suspects().map(|(layer, _)| layer.shard).collect();
    }

    /// Returns whether a read has failed, so that the index may lack intact layers of `shard`, or of
    /// any shard if that is `None`.
    pub(super) fn has_unread_layers(&self, shard: Option<ShardId>) -> bool {
        let is_unread = |(layer, is_corrupt): (LayerId, bool)| {
            !is_corrupt && shard.is_none_or(|shard| shard == layer.shard)
        };
        self.read_retry.get_error().is_some() || self.scrubber.list_suspects().any(is_unread)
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
