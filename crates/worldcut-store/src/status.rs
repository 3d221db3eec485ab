//! Builds the store's status.

use std::collections::BTreeMap;

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::ShardPlacement;
use worldcut_protocol::protocol::store_status::{ReplicaState, StoreStatus, TransferReplicaState};

use super::Store;
use super::disk_health::{JOB_TIMEOUTS, LONG_JOB_TIMEOUTS};
use super::requirements::has_same_replicas;

impl Store {
    /// Returns what the store reports to the leader.
    pub fn build_status(&self) -> StoreStatus {
        StoreStatus {
            incarnation: self.config.incarnation,
            placement_version: self
                .view
                .placement
                .as_ref()
                .map_or(0, |placement| placement.version),
            newest_known: (self.view.watermark.generation, self.view.watermark.complete),
            synced_generation: self.view.catalog.get_synced_generation(),
            highest_synced_pin: self.view.catalog.highest_synced_pin,
            synced_checkpoint_version: self.view.recovery_file.synced_version,
            head: self.view.build_head(&self.archive.index, &self.writer),
            inventory: self
                .view
                .get_directive()
                .is_none()
                .then(|| self.view.build_inventory(&self.archive.index, &self.writer)),
            disk_bytes: self.archive.files.get_disk_bytes() + self.view.catalog.byte_count,
            group_usage: self
                .view
                .placement
                .as_ref()
                .map(|it| self.archive.measure_group_usage(it))
                .unwrap_or_default(),
            replicas: self.build_replica_states(),
            recent_epoch: self.view.requirements.as_ref().map_or(0, |it| it.recent),
            directive_echo: self
                .view
                .leader
                .map(|(_, it)| (it.term, it.send_time))
                .unwrap_or_default(),
            deletion_request: self.archive.deletions.build_request(),
            free_bytes: self.archive.files.space.get_available_bytes(),
            written_bytes: self.archive.files.get_written_bytes(),
            repaired_bytes: self.repairer.fetched_bytes,
            corrupt_block_count: self.archive.damage.corrupt_block_count,
            transfer_log: self
                .writer
                .transfers
                .build_status(&self.archive.files.space, self.view.placement.as_deref()),
            has_slow_disk: self.writer.health.is_slow(),
            unreachable_stores: self.repairer.list_unreachable_stores(),
            refused_rewrite_id: self.writer.get_refused_rewrite_id(),
            disk_error: self.writer.health.error.clone().or_else(|| self.view.describe_fence()),
            read_error: (self.view.catalog.describe_loss()).or_else(|| {
                self.archive.damage.describe_loss(&self.archive.index, self.view.watermark.complete)
            }),
        }
    }

    pub(super) fn update_disk_error(&mut self, now: Time) {
        let (timeout, hung_job) =
            (self.config.settings.failure.get_timeout(), self.describe_hung_job(now));
        let catalog_error = self.view.catalog.write_error.as_ref();
        self.view.is_status_due |=
            self.writer.health.update_error(now, timeout, hung_job, catalog_error);
    }

    /// A hung disk returns no error, and the leader must not evict the servers that wait for it.
    fn describe_hung_job(&mut self, now: Time) -> Option<String> {
        let Self { archive, view, writer, maintenance, streams, .. } = self;
        let timeout = self.config.settings.failure.get_timeout();
        if writer.health.log_duration > timeout || writer.log.is_overdue(now, timeout) {
            return Some(format!("a write is taking longer than failure.timeout_ms ({timeout:?})"));
        }
        let measure = |start: Option<Time>| start.map(|time| now - time);
        let bulk_duration = writer.bulk.is_writing().then(|| writer.bulk.get_frame_duration(now));
        let jobs = [
            ("a bulk write", bulk_duration, JOB_TIMEOUTS),
            ("a write of pins", view.catalog.measure_write_duration(now), JOB_TIMEOUTS),
            ("a read", measure(streams.get_read_start_time()), JOB_TIMEOUTS),
            ("a read", measure(maintenance.scrubber.step_start), JOB_TIMEOUTS),
            ("a read probe", measure(maintenance.scrubber.probe_start), JOB_TIMEOUTS),
            ("a verification", measure(archive.damage.verification_start), LONG_JOB_TIMEOUTS),
            ("a compaction", maintenance.compactor.measure_stall(now), LONG_JOB_TIMEOUTS),
        ];
        let (job, _, count) =
            jobs.into_iter().find(|(_, it, count)| *it > Some(timeout * *count))?;
        Some(format!("{job} is taking longer than {count} times failure.timeout_ms ({timeout:?})"))
    }

    /// Reports no group between a change of the groups and the directive that names it.
    fn build_replica_states(&self) -> BTreeMap<u32, ReplicaState> {
        let (Some(requirements), Some(placement)) = (&self.view.requirements, &self.view.placement)
        else {
            return BTreeMap::new();
        };
        if !has_same_replicas(&requirements.placement, placement) {
            return BTreeMap::new();
        }
        let without_shards = ReplicaState {
            newest_epoch: Some(requirements.complete),
            transfers: TransferReplicaState { epoch: Epoch::MAX, ..Default::default() },
            ..ReplicaState::default()
        };
        let groups = (0..).zip(&placement.groups);
        let groups =
            groups.filter(|(_, group)| group.list_holders().any(|it| it == self.config.id));
        let mut states =
            BTreeMap::from_iter(groups.map(|(index, _)| (index, without_shards.clone())));
        // A torn frame does not count. On full disks its proof waits for an open snapshot, and that
        // snapshot for the release of a group, which this flag would prevent.
        let has_unverified_data = self.archive.damage.has_read_fault()
            || !self.writer.health.is_readable()
            || !self.writer.unconfirmed.is_empty();
        for (shard, ShardPlacement { group, .. }) in
            placement.topology.map.list_shards().zip(&placement.shards)
        {
            let Some(state) = states.get_mut(group) else { continue };
            let graph = self.archive.index.get_graph(shard);
            let is_verified = |epoch| self.writer.health.is_readable() && graph.is_verified(epoch);
            let newest_epoch = requirements.find_newest(graph).filter(|it| is_verified(*it));
            state.newest_epoch = state.newest_epoch.min(newest_epoch);
            state.has_unverified_data = has_unverified_data;
            self.writer.transfers.add_to_replica_state(shard, &mut state.transfers);
            if graph.checked_placement_version == Some(placement.version)
                && !state.has_unverified_data
            {
                continue;
            }
            for pin in placement.pinned.iter().filter(|pin| !is_verified(**pin)) {
                state.add_missing_pin(*pin, self.repairer.get_silent_sources(shard, *pin));
            }
        }
        states
    }
}
