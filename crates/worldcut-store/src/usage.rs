//! Measures the disk use from which the leader plans replicas.

use std::collections::BTreeMap;

use worldcut_protocol::capacity::GroupUsage;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::node::{Effects, JobClass};
use worldcut_protocol::placement::Placement;

use super::archive::Archive;
use super::{Event, StoreEvent};

/// The number of heartbeats between two measurements of the free space on a store without writes.
const MEASUREMENT_HEARTBEATS: u64 = 20;

impl Archive {
    pub(super) fn measure_group_usage(&self, placement: &Placement) -> BTreeMap<u32, GroupUsage> {
        let stored = self.index.graphs.keys().filter_map(|it| placement.shards.get(it.to_index()));
        let initial = GroupUsage { min_epoch: Epoch::MAX, ..GroupUsage::default() };
        let mut groups = BTreeMap::from_iter(stored.map(|shard| (shard.group, initial)));
        for (shard, shard_placement) in placement.topology.map.list_shards().zip(&placement.shards)
        {
            let Some(usage) = groups.get_mut(&shard_placement.group) else { continue };
            let graph = self.index.get_graph(shard);
            let epoch = graph.list_reachable(Epoch::MAX).next().unwrap_or(0);
            usage.byte_count += graph.count_bytes();
            usage.min_epoch = usage.min_epoch.min(epoch);
            usage.max_epoch = usage.max_epoch.max(epoch);
        }
        groups
    }

    /// Each write measures the free space. An idle store must also notice that its disk was enlarged
    /// or filled.
    pub(super) fn refresh_free_bytes(
        &self,
        heartbeat_count: u64,
        effects: &mut Effects<StoreEvent>,
    ) {
        if heartbeat_count % MEASUREMENT_HEARTBEATS == 1 && self.files.space.expire_measurement() {
            let (space, disk) = (self.files.space.clone(), self.files.disk.clone());
            effects.spawn(JobClass::Background, move || {
                space.measure_free_bytes(&*disk);
                StoreEvent(Event::Finished)
            });
        }
    }
}
