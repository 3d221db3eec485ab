//! Builds the store's status.

use std::collections::BTreeMap;

use worldcut_protocol::placement::ShardPlacement;
use worldcut_protocol::protocol::store_status::{ReplicaState, StoreStatus};

use super::Store;
use super::requirements::has_same_replicas;

impl Store {
    /// The store and the leader both judge by this whether space is low, and must agree.
    pub(super) fn get_disk_bytes(&self) -> u64 {
        self.files.get_disk_bytes() + self.catalog.byte_count
    }

    /// Returns what the store reports to the leader.
    pub fn build_status(&self) -> StoreStatus {
        StoreStatus {
            incarnation: self.config.incarnation,
            placement_version: self.placement.as_ref().map_or(0, |placement| placement.version),
            newest_known: (self.watermark.generation, self.watermark.complete),
            synced_generation: self.catalog.get_synced_generation(),
            highest_synced_pin: self.catalog.highest_synced_pin,
            synced_record_version: self.recovery_file.synced_version,
            head: self.build_head(),
            inventory: self.get_directive().is_none().then(|| self.build_inventory()),
            disk_bytes: self.get_disk_bytes(),
            group_usage: self.measure_group_usage(),
            replicas: self.build_replica_states(),
            recent_epoch: self.requirements.as_ref().map_or(0, |it| it.recent),
            directive_echo: self.leader.map(|(_, it)| (it.term, it.send_time)).unwrap_or_default(),
            deletion_request: self.deletions.build_request(),
            free_bytes: self.files.space.get_free_bytes(),
            written_bytes: self.files.get_written_bytes(),
            repaired_bytes: self.repairer.fetched_bytes,
            corrupt_block_count: self.damage.corrupt_block_count,
            has_slow_disk: self.was_log_slow,
            disk_error: self.disk_error.clone().or_else(|| self.describe_fence()),
            read_error: (self.catalog.describe_loss())
                .or_else(|| self.damage.describe_loss(&self.index, self.watermark.complete)),
        }
    }

    /// Reports no group between a change of the groups and the directive that names it.
    fn build_replica_states(&self) -> BTreeMap<u32, ReplicaState> {
        let (Some(requirements), Some(placement)) = (&self.requirements, &self.placement) else {
            return BTreeMap::new();
        };
        if !has_same_replicas(&requirements.placement, placement) {
            return BTreeMap::new();
        }
        let without_shards =
            ReplicaState { newest_epoch: Some(requirements.complete), ..ReplicaState::default() };
        let groups = (0..).zip(&placement.groups);
        let groups =
            groups.filter(|(_, group)| group.list_holders().any(|it| it == self.config.id));
        let mut states =
            BTreeMap::from_iter(groups.map(|(index, _)| (index, without_shards.clone())));
        let has_unverified_data =
            !self.damage.is_empty() || self.read_failure.is_some() || !self.unconfirmed.is_empty();
        for (shard, ShardPlacement { group, .. }) in
            placement.topology.map.list_shards().zip(&placement.shards)
        {
            let Some(state) = states.get_mut(group) else { continue };
            let graph = self.index.get_graph(shard);
            let is_verified = |epoch| self.read_failure.is_none() && graph.is_verified(epoch);
            let newest_epoch = requirements.find_newest(graph).filter(|it| is_verified(*it));
            state.newest_epoch = state.newest_epoch.min(newest_epoch);
            state.has_unverified_data = has_unverified_data;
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
