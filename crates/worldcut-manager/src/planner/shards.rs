//! Decides whether a server has the memory for another shard.
//!
//! Failover, drain, probation and balancing all choose a server through [`MemoryPlan::place_shard`].

use std::collections::BTreeMap;

use worldcut_protocol::ids::{NodeId, ShardId};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::control::ServerLoad;
use worldcut_protocol::topology::{MachineIndex, Topology};

use crate::health::Health;

/// The overhead of a loaded shard: this much for each object, and a quarter of its live bytes. It
/// was measured as 860 bytes for objects of 820 bytes, and as 2,800 for objects of 16,900.
const OBJECT_OVERHEAD_BYTES: u64 = 1 << 10;
const LIVE_BYTES_PER_OVERHEAD_BYTE: u64 = 4;

/// A standby that loads lazily needs about this share of a shard: its hot rows, and the few shards that
/// are in memory twice after the activation.
const STANDBY_DIVISOR: u64 = 4;

/// The memory that each shard needs, by its last load report. It outlasts the shard's server.
#[derive(Default)]
pub(crate) struct ShardSizes {
    byte_counts: BTreeMap<ShardId, u64>,
    total_bytes: u128,
    /// What a patch's standby needs, for the shards that load lazily.
    standby_byte_counts: BTreeMap<ShardId, u64>,
    /// False while every size is from the catalog, as in a cold start.
    pub has_report: bool,
}

impl ShardSizes {
    pub(crate) fn from_stored(sizes: impl Iterator<Item = (ShardId, u64)>) -> Self {
        let byte_counts = BTreeMap::from_iter(sizes);
        let total_bytes = byte_counts.values().copied().map(u128::from).sum();
        Self { byte_counts, total_bytes, ..Self::default() }
    }

    pub(crate) fn record_load(&mut self, load: &ServerLoad) {
        for shard in &load.shards {
            self.has_report = true;
            let overhead_bytes = shard.live_bytes / LIVE_BYTES_PER_OVERHEAD_BYTE
                + u64::from(shard.object_count) * OBJECT_OVERHEAD_BYTES;
            let mut byte_count = shard.live_bytes.saturating_add(overhead_bytes);
            if load.residency.max_resident_bytes != 0 {
                // A server with a limit makes room for the cold rows by evicting others.
                byte_count = u64::from(shard.object_count) * OBJECT_OVERHEAD_BYTES;
            } else if load.residency.nonresident_count > 0 {
                byte_count = byte_count.max(self.get_memory_bytes(shard.shard));
            }
            if load.residency.loads_lazily {
                let hot_bytes = u64::from(shard.object_count) * OBJECT_OVERHEAD_BYTES;
                self.standby_byte_counts
                    .insert(shard.shard, byte_count.min(hot_bytes + byte_count / STANDBY_DIVISOR));
            } else {
                self.standby_byte_counts.remove(&shard.shard);
            }
            let old_count = self.byte_counts.insert(shard.shard, byte_count).unwrap_or(0);
            self.total_bytes = self.total_bytes + u128::from(byte_count) - u128::from(old_count);
        }
    }

    /// A shard without a report or a stored size counts as one of the mean size.
    pub(crate) fn get_memory_bytes(&self, shard: ShardId) -> u64 {
        let compute_mean = || (self.total_bytes / self.byte_counts.len().max(1) as u128) as u64;
        self.byte_counts.get(&shard).copied().unwrap_or_else(compute_mean)
    }
}

/// The available memory of each machine, less that of the shards that its host has yet to load.
///
/// A shard that leaves frees nothing here, since its source keeps it until the move has finished.
pub(crate) struct MemoryPlan<'a> {
    topology: &'a Topology,
    health: &'a Health,
    /// A machine whose gateway has reported no figure has no limit.
    available_bytes: BTreeMap<MachineIndex, u64>,
    /// By host, because the machines of one host may share its memory.
    reserved_bytes: BTreeMap<&'a str, u64>,
    is_for_standbys: bool,
}

impl<'a> MemoryPlan<'a> {
    /// Returns a plan without any move.
    pub(crate) fn new(topology: &'a Topology, health: &'a Health) -> Self {
        let available_bytes = health.gateways.iter().filter_map(|(gateway, status)| {
            topology.get_machine(*gateway).zip(status.available_memory_bytes)
        });
        let available_bytes = available_bytes.collect();
        let mut plan = Self {
            topology,
            health,
            available_bytes,
            reserved_bytes: BTreeMap::new(),
            is_for_standbys: false,
        };
        // The measured memory lacks the cold rows that are still to arrive.
        for (server, record) in health.servers.iter().filter(|(it, _)| health.is_up(**it)) {
            for shard in &record.status.residency.partial_shards {
                plan.reserve_bytes(health.shard_sizes.get_memory_bytes(*shard), *server);
            }
        }
        plan
    }

    /// Returns a plan in which each shard is a copy for a patch's standby.
    pub(crate) fn for_standbys(topology: &'a Topology, health: &'a Health) -> Self {
        Self { is_for_standbys: true, ..Self::new(topology, health) }
    }

    /// Returns a plan with the moves that are under way in `placement`.
    pub(crate) fn with_handoffs(placement: &'a Placement, health: &'a Health) -> Self {
        let mut plan = Self::new(&placement.topology, health);
        placement.list_moves().for_each(|(shard, target)| plan.reserve_memory(shard, target));
        plan
    }

    /// Returns the server of the lowest rank among the `candidates` that have the memory for `shard`,
    /// and reserves that memory.
    pub(crate) fn place_shard<Rank: Ord>(
        &mut self,
        shard: ShardId,
        candidates: impl IntoIterator<Item = (Rank, NodeId)>,
    ) -> Option<NodeId> {
        let (_, server) = candidates.into_iter().filter(|it| self.has_memory(shard, it.1)).min()?;
        self.reserve_memory(shard, server);
        Some(server)
    }

    pub(crate) fn has_memory(&self, shard: ShardId, server: NodeId) -> bool {
        let Some((available_bytes, host)) = self.find_limit(server) else { return true };
        let reserved_bytes = self.reserved_bytes.get(host).copied().unwrap_or(0);
        self.get_missing_bytes(shard, server) <= available_bytes.saturating_sub(reserved_bytes)
    }

    /// Records a move that has been decided already.
    pub(crate) fn reserve_memory(&mut self, shard: ShardId, server: NodeId) {
        self.reserve_bytes(self.get_missing_bytes(shard, server), server);
    }

    fn reserve_bytes(&mut self, byte_count: u64, server: NodeId) {
        if let Some((_, host)) = self.find_limit(server) {
            let reserved_bytes = self.reserved_bytes.entry(host).or_default();
            *reserved_bytes = reserved_bytes.saturating_add(byte_count);
        }
    }

    /// Returns the available bytes of the machine of `server`, and its host.
    fn find_limit(&self, server: NodeId) -> Option<(u64, &'a str)> {
        let machine = self.topology.get_machine(server)?;
        Some((*self.available_bytes.get(&machine)?, &self.topology.machines.get(&machine)?.host))
    }

    /// A finished preload is part of the measured memory. An unfinished one counts in full.
    fn get_missing_bytes(&self, shard: ShardId, server: NodeId) -> u64 {
        let sizes = &self.health.shard_sizes;
        let standby_bytes = sizes.standby_byte_counts.get(&shard).filter(|_| self.is_for_standbys);
        match self.health.servers.get(&server) {
            Some(record) if record.status.preloaded_shards.contains(&shard) => 0,
            _ => standby_bytes.copied().unwrap_or_else(|| sizes.get_memory_bytes(shard)),
        }
    }
}
