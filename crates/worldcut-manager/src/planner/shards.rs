//! Decides whether a server has the memory for another shard.
//!
//! Failover, drain, probation and balancing all choose a server through [`MemoryPlan::place_shard`].

use std::collections::BTreeMap;

use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::control::ServerLoad;
use worldcut_protocol::topology::Topology;

use crate::health::Health;
use crate::node_table::NodeTable;

/// The overhead of a loaded shard: this much for each object, and a quarter of its live bytes. It
/// was measured as 860 bytes for objects of 820 bytes, and as 2,800 for objects of 16,900.
const OBJECT_OVERHEAD_BYTES: u64 = 1 << 10;
const LIVE_BYTES_PER_OVERHEAD_BYTE: u64 = 4;

/// A standby that loads lazily needs about this share of a shard: its hot rows, and the few shards that
/// are in memory twice after the activation.
const STANDBY_DIVISOR: u64 = 4;

#[derive(Clone, Copy)]
struct ShardSize {
    byte_count: u64,
    /// What a patch's standby needs, which is less if the shard loads lazily.
    standby_bytes: u64,
}

/// The memory that each shard needs, by its last load report. It outlasts the shard's server.
#[derive(Default)]
pub(crate) struct ShardSizes {
    /// Indexed by shard.
    sizes: Vec<Option<ShardSize>>,
    known_count: usize,
    total_bytes: u128,
    /// False while every size is from the catalog, as in a cold start.
    pub has_report: bool,
}

impl ShardSizes {
    pub(crate) fn from_stored(sizes: impl Iterator<Item = (ShardId, u64)>) -> Self {
        let mut stored = Self::default();
        for (shard, byte_count) in sizes {
            stored.set_size(shard, ShardSize { byte_count, standby_bytes: byte_count });
        }
        stored
    }

    fn set_size(&mut self, shard: ShardId, size: ShardSize) {
        self.sizes.resize(self.sizes.len().max(shard.to_index() + 1), None);
        let old_size = self.sizes[shard.to_index()].replace(size);
        self.known_count += usize::from(old_size.is_none());
        self.total_bytes += u128::from(size.byte_count);
        self.total_bytes -= u128::from(old_size.map_or(0, |it| it.byte_count));
    }

    /// A shard without a report or a stored size counts as one of the mean size.
    fn get_size(&self, shard: ShardId) -> ShardSize {
        self.sizes.get(shard.to_index()).copied().flatten().unwrap_or_else(|| {
            let byte_count = (self.total_bytes / self.known_count.max(1) as u128) as u64;
            ShardSize { byte_count, standby_bytes: byte_count }
        })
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
            let hot_bytes = u64::from(shard.object_count) * OBJECT_OVERHEAD_BYTES;
            let standby_bytes = match load.residency.loads_lazily {
                true => byte_count.min(hot_bytes + byte_count / STANDBY_DIVISOR),
                false => byte_count,
            };
            self.set_size(shard.shard, ShardSize { byte_count, standby_bytes });
        }
    }

    pub(crate) fn get_memory_bytes(&self, shard: ShardId) -> u64 {
        self.get_size(shard).byte_count
    }
}

/// The available memory of each machine, less that of the shards that its host has yet to load.
///
/// A shard that leaves frees nothing here, since its source keeps it until the move has finished.
pub(crate) struct MemoryPlan<'a> {
    health: &'a Health,
    /// For each server, the available bytes of its machine and the index of its host. A machine whose
    /// gateway has reported no figure has no limit.
    limits: NodeTable<(u64, usize)>,
    /// By host, because the machines of one host may share its memory.
    reserved_bytes: Vec<u64>,
    is_for_standbys: bool,
}

impl<'a> MemoryPlan<'a> {
    /// Returns a plan without any move.
    pub(crate) fn new(topology: &Topology, health: &'a Health) -> Self {
        let mut host_indices = BTreeMap::new();
        let machine_limits =
            BTreeMap::from_iter(health.gateways.iter().filter_map(|(id, status)| {
                let (available_bytes, machine) =
                    (status.available_memory_bytes?, topology.get_machine(*id)?);
                let (host, next_index) =
                    (&topology.machines.get(&machine)?.host, host_indices.len());
                Some((machine, (available_bytes, *host_indices.entry(host).or_insert(next_index))))
            }));
        let servers = topology.nodes.iter().filter(|(node, _)| node.role == Role::Server);
        let limits = servers.filter_map(|(id, it)| Some((*id, *machine_limits.get(&it.machine)?)));
        let (limits, reserved_bytes) = (limits.collect(), vec![0; host_indices.len()]);
        let mut plan = Self { health, limits, reserved_bytes, is_for_standbys: false };
        // The measured memory lacks the cold rows that are still to arrive.
        for (server, record) in health.servers.iter().filter(|(it, _)| health.is_up(**it)) {
            for shard in &record.status.residency.partial_shards {
                plan.reserve_bytes(health.shard_sizes.get_memory_bytes(*shard), *server);
            }
        }
        plan
    }

    /// Returns a plan in which each shard is a copy for a patch's standby.
    pub(crate) fn for_standbys(topology: &Topology, health: &'a Health) -> Self {
        Self { is_for_standbys: true, ..Self::new(topology, health) }
    }

    /// Returns a plan with the moves that are under way in `placement`.
    pub(crate) fn with_handoffs(placement: &Placement, health: &'a Health) -> Self {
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
        let mut best = None;
        for candidate in candidates {
            if best.as_ref().is_none_or(|it| candidate < *it) && self.has_memory(shard, candidate.1)
            {
                best = Some(candidate);
            }
        }
        let (_, server) = best?;
        self.reserve_memory(shard, server);
        Some(server)
    }

    /// Reserves the memory for each of `shards` on its server, or returns false and reserves none.
    pub(crate) fn place_all_shards(
        &mut self,
        mut shards: impl Iterator<Item = (ShardId, NodeId)>,
    ) -> bool {
        let reserved_bytes = self.reserved_bytes.clone();
        let is_placed =
            shards.all(|(shard, server)| self.place_shard(shard, [((), server)]).is_some());
        if !is_placed {
            self.reserved_bytes = reserved_bytes;
        }
        is_placed
    }

    pub(crate) fn has_memory(&self, shard: ShardId, server: NodeId) -> bool {
        #[cfg(test)]
        crate::tests::CANDIDATE_COUNT.set(crate::tests::CANDIDATE_COUNT.get() + 1);
        self.limits.get(&server).is_none_or(|&(available_bytes, host)| {
            self.get_missing_bytes(shard, server)
                <= available_bytes.saturating_sub(self.reserved_bytes[host])
        })
    }

    /// Records a move that has been decided already.
    pub(crate) fn reserve_memory(&mut self, shard: ShardId, server: NodeId) {
        self.reserve_bytes(self.get_missing_bytes(shard, server), server);
    }

    fn reserve_bytes(&mut self, byte_count: u64, server: NodeId) {
        if let Some(&(_, host)) = self.limits.get(&server) {
            self.reserved_bytes[host] = self.reserved_bytes[host].saturating_add(byte_count);
        }
    }

    /// A finished preload is part of the measured memory. An unfinished one counts in full.
    fn get_missing_bytes(&self, shard: ShardId, server: NodeId) -> u64 {
        match self.health.servers.get(&server) {
            Some(record) if record.status.preloaded_shards.contains(&shard) => 0,
            _ if self.is_for_standbys => self.health.shard_sizes.get_size(shard).standby_bytes,
            _ => self.health.shard_sizes.get_memory_bytes(shard),
        }
    }
}
