//! Builds the store's status.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::archive::LayerId;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::control::{StoreStatus, UnavailablePins};

use super::Store;
use super::requirements::{Requirements, has_same_replicas};

impl Store {
    /// The store and the leader both judge by this whether space is low, and must agree.
    pub(super) fn get_disk_bytes(&self) -> u64 {
        self.files.get_disk_bytes() + self.catalog.byte_count
    }

    /// Returns what the store reports to the leader.
    pub fn build_status(&self) -> StoreStatus {
        let mut groups = self.list_repaired_groups();
        let whole_groups = groups.iter().filter(|(_, pins)| pins.possible_sources.is_empty());
        let whole_groups = whole_groups.map(|(index, _)| *index).collect();
        let other_pins = self.list_other_pins(&groups);
        let lagging_groups = self.list_lagging_groups(&groups);
        groups.retain(|_, pins| !pins.snapshots.is_empty());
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
            whole_groups,
            trailing_groups: self.list_trailing_groups(),
            lagging_groups,
            unavailable_pins: groups,
            other_pins,
            free_bytes: self.files.space.get_free_bytes(),
            written_bytes: self.files.get_written_bytes(),
            repaired_bytes: self.repairer.fetched_bytes,
            corrupt_block_count: self.scrubber.corrupt_block_count,
            has_damaged_data: self.scrubber.list_suspects().next().is_some()
                || self.read_retry.may_add_blocks(false),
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

    /// See [`StoreStatus::lagging_groups`].
    fn list_lagging_groups(&self, repaired: &BTreeMap<u32, UnavailablePins>) -> BTreeSet<u32> {
        let (Some(requirements), Some(placement)) = (&self.requirements, &self.placement) else {
            return BTreeSet::new();
        };
        let shards = requirements.assigned_shards.iter().filter(|shard| {
            requirements.placement.version != placement.version
                || !self.index.get_graph(**shard).is_reachable(self.watermark.complete)
        });
        let groups = shards.filter_map(|shard| Some(placement.shards.get(shard.to_index())?.group));
        groups.filter(|group| repaired.contains_key(group)).collect()
    }

    /// See [`StoreStatus::other_pins`].
    fn list_other_pins(&self, repaired: &BTreeMap<u32, UnavailablePins>) -> BTreeSet<(u32, Epoch)> {
        let Some(placement) = &self.placement else { return BTreeSet::new() };
        let groups = (0..).zip(&placement.groups).filter(|(index, group)| {
            !repaired.contains_key(index) && group.list_holders().any(|it| it == self.config.id)
        });
        let pins = groups.flat_map(|(index, _)| {
            let shards = placement.topology.map.list_shards().zip(&placement.shards);
            let shards = shards.filter(|(_, shard)| shard.group == index);
            let graphs = Vec::from_iter(shards.map(|(shard, _)| self.index.get_graph(shard)));
            let pins = placement.pinned.iter().map(move |pin| (index, *pin));
            pins.filter(move |(_, pin)| graphs.iter().all(|graph| graph.is_reachable(*pin)))
        });
        pins.collect()
    }

    /// Returns what the index must be compared with, unless the store cannot vouch for any group.
    fn get_current_requirements(&self) -> Option<(&Requirements, &Placement)> {
        let (requirements, placement) = (self.requirements.as_ref()?, self.placement.as_deref()?);
        let is_current = self.unconfirmed.is_empty()
            && self.scrubber.probe.error.is_none()
            && has_same_replicas(&requirements.placement, placement);
        is_current.then_some((requirements, placement))
    }

    /// See [`StoreStatus::trailing_groups`]. Lists only groups whose stores are changing.
    fn list_trailing_groups(&self) -> Vec<u32> {
        let Some((requirements, placement)) = self.get_current_requirements() else {
            return Vec::new();
        };
        let mut groups = BTreeMap::new();
        for shard in &requirements.assigned_shards {
            let group = placement.get_group(*shard);
            if group.retiring.is_empty() && group.stores.len() <= group.get_quorum() + 1 {
                continue;
            }
            let graph = self.index.get_graph(*shard);
            *groups.entry(placement.shards[shard.to_index()].group).or_insert(true) &=
                requirements.find_newest(graph) >= Some(requirements.last_affected_epoch)
                    && requirements.list_missing_pins(graph).next().is_none();
        }
        groups.into_iter().filter(|(_, has_all)| *has_all).map(|(index, _)| index).collect()
    }

    /// Returns the groups of which the store holds all that it can get, with what it cannot.
    fn list_repaired_groups(&self) -> BTreeMap<u32, UnavailablePins> {
        let Some((requirements, placement)) = self.get_current_requirements() else {
            return BTreeMap::new();
        };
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
}
