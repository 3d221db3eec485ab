//! Builds the store's status.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use worldcut_protocol::archive::LayerId;
use worldcut_protocol::ids::{Epoch, ShardId};
use worldcut_protocol::placement::ShardPlacement;
use worldcut_protocol::protocol::store_status::{ReplicaState, StoreStatus};

use super::Store;
use super::index::{Graph, Layer};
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
            deletion_request: None,
            free_bytes: self.files.space.get_free_bytes(),
            written_bytes: self.files.get_written_bytes(),
            repaired_bytes: self.repairer.fetched_bytes,
            corrupt_block_count: self.scrubber.corrupt_block_count,
            has_slow_disk: self.was_log_slow,
            disk_error: self.disk_error.clone().or_else(|| self.describe_fence()),
            read_error: (self.catalog.describe_loss())
                .or_else(|| self.read_retry.get_error().cloned())
                .or_else(|| self.describe_damage()),
        }
    }

    /// Describes damage that may hide a snapshot which the store has acknowledged.
    fn describe_damage(&self) -> Option<String> {
        let damage = &self.scrubber.scanned_damage;
        if let Some(name) = &damage.corrupt_file_name {
            return Some(format!("{name} is corrupt"));
        }
        let is_superseded = |layer: &LayerId| {
            let graph = self.index.get_graph(layer.shard);
            let newest = graph.list_reachable(Epoch::MAX).next();
            graph.is_reachable(layer.to) || newest >= Some(layer.to.max(self.watermark.complete))
        };
        let suspects = self.scrubber.list_suspects().map(|(layer, _)| layer);
        let layer =
            suspects.chain(damage.corrupt_layers.iter().copied()).find(|it| !is_superseded(it))?;
        Some(format!("shard {} of snapshot {} is corrupt or unreadable", layer.shard, layer.to))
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
        let has_damaged_file = self.files.list_files().any(|file| file.is_damaged.load(Relaxed));
        for (shard, ShardPlacement { group, .. }) in
            placement.topology.map.list_shards().zip(&placement.shards)
        {
            let Some(state) = states.get_mut(group) else { continue };
            let graph = self.index.get_graph(shard);
            let is_verified = self.build_verifier(graph, has_damaged_file);
            let newest_epoch = requirements.find_newest(graph);
            let newest_epoch =
                newest_epoch.filter(|it| self.unconfirmed.is_empty() && is_verified(*it));
            state.newest_epoch = state.newest_epoch.min(newest_epoch);
            state.has_unverified_data |= self.has_unverified_data(shard);
            if graph.checked_placement_version == Some(placement.version)
                && !state.has_unverified_data
                && !has_damaged_file
            {
                continue;
            }
            for pin in placement.pinned.iter().filter(|pin| !is_verified(**pin)) {
                state.add_missing_pin(*pin, self.repairer.get_silent_sources(shard, *pin));
            }
        }
        states
    }

    /// Returns a predicate for the epochs to which `graph` has a path outside the damaged files.
    fn build_verifier(&self, graph: &Graph, has_damaged_file: bool) -> impl Fn(Epoch) -> bool {
        let is_damaged =
            |layer: &Layer| layer.blocks.iter().any(|it| it.file.is_damaged.load(Relaxed));
        let paths = has_damaged_file.then(|| graph.find_paths(&[0], |it| is_damaged(it).into()));
        move |epoch| {
            self.scrubber.probe.error.is_none()
                && graph.is_reachable(epoch)
                && !paths.iter().flat_map(|it| it.trace_back(epoch)).any(|it| is_damaged(it.layer))
        }
    }

    /// See [`ReplicaState::has_unverified_data`].
    fn has_unverified_data(&self, shard: ShardId) -> bool {
        self.scrubber.probe.error.is_some()
            || self.scrubber.list_suspects().any(|(layer, _)| layer.shard == shard)
            || self.read_retry.may_add_blocks(false)
    }
}
