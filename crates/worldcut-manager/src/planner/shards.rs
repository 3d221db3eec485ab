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

fn add_row_overhead(row_bytes: u64) -> u64 {
    row_bytes.saturating_add(row_bytes / LIVE_BYTES_PER_OVERHEAD_BYTE)
}

#[derive(Clone, Copy, Default)]
struct ShardSize {
    /// With `server.max_resident_bytes`, this omits `evictable_row_bytes`.
    byte_count: u64,
    /// What a patch's standby needs, which is less if the shard loads lazily.
    standby_bytes: u64,
    /// With that setting, the rows that must stay in memory. They are part of `byte_count`.
    pinned_row_bytes: u64,
    /// With that setting, the other rows, resident or not.
    evictable_row_bytes: u64,
}

impl ShardSize {
    fn from_bytes(byte_count: u64) -> Self {
        Self { byte_count, standby_bytes: byte_count, ..Self::default() }
    }
}

/// The rows of a server with `server.max_resident_bytes`.
#[derive(Clone, Copy)]
pub(super) struct ResidentRows {
    max_bytes: u64,
    live_bytes: u64,
    pinned_bytes: u64,
}

impl ResidentRows {
    pub(super) fn from_load(load: &ServerLoad) -> Option<Self> {
        let max_bytes = Some(load.residency.max_resident_bytes).filter(|it| *it != 0)?;
        let live_bytes: u64 = load.shards.iter().map(|it| it.live_bytes).sum();
        let evictable_bytes = load.shards.iter().map(|it| it.evictable_bytes).sum();
        Some(Self {
            max_bytes,
            live_bytes,
            pinned_bytes: live_bytes.saturating_sub(evictable_bytes),
        })
    }

    /// Returns the memory that evictable rows can take before the server reaches its limit.
    pub(super) fn get_spare_bytes(self) -> u64 {
        add_row_overhead(self.max_bytes.saturating_sub(self.live_bytes))
    }

    /// Adds a shard, and returns the memory that this takes. The rows grow up to the limit, and beyond
    /// it only if too few are evictable.
    fn add_shard(&mut self, size: ShardSize) -> u64 {
        self.pinned_bytes = self.pinned_bytes.saturating_add(size.pinned_row_bytes);
        let added_bytes = size.pinned_row_bytes.saturating_add(size.evictable_row_bytes);
        let max_growth = self.max_bytes.max(self.pinned_bytes).saturating_sub(self.live_bytes);
        let growth = added_bytes.min(max_growth);
        self.live_bytes += growth;
        let object_bytes = size.byte_count - add_row_overhead(size.pinned_row_bytes);
        object_bytes.saturating_add(add_row_overhead(growth))
    }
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
    /// The `sizes` may predate `server.max_resident_bytes`, so with that limit they count as evictable.
    pub(crate) fn from_stored(
        sizes: impl Iterator<Item = (ShardId, u64)>,
        has_limit: bool,
    ) -> Self {
        let mut stored = Self::default();
        for (shard, byte_count) in sizes {
            let evictable_row_bytes = byte_count - byte_count / (LIVE_BYTES_PER_OVERHEAD_BYTE + 1);
            let size = match has_limit {
                true => ShardSize { evictable_row_bytes, ..ShardSize::default() },
                false => ShardSize::from_bytes(byte_count),
            };
            stored.set_size(shard, size);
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
            ShardSize::from_bytes((self.total_bytes / self.known_count.max(1) as u128) as u64)
        })
    }

    pub(crate) fn record_load(&mut self, load: &ServerLoad) {
        for shard in &load.shards {
            self.has_report = true;
            let (old_size, has_limit) =
                (self.get_size(shard.shard), load.residency.max_resident_bytes != 0);
            let hot_bytes = u64::from(shard.object_count) * OBJECT_OVERHEAD_BYTES;
            let row_bytes = shard.live_bytes.saturating_sub(shard.evictable_bytes);
            let mut byte_count = add_row_overhead(row_bytes).saturating_add(hot_bytes);
            let mut evictable_row_bytes = shard.evictable_bytes.saturating_add(shard.evicted_bytes);
            // The report omits the rows that the server has yet to load.
            if load.residency.nonresident_count > 0 && has_limit {
                evictable_row_bytes = evictable_row_bytes.max(old_size.evictable_row_bytes);
            } else if load.residency.nonresident_count > 0 {
                byte_count = byte_count.max(old_size.byte_count);
            }
            let standby_bytes = match load.residency.loads_lazily {
                true => byte_count.min(hot_bytes + byte_count / STANDBY_DIVISOR),
                false => byte_count,
            };
            let pinned_row_bytes = if has_limit { row_bytes } else { 0 };
            let size =
                ShardSize { byte_count, standby_bytes, pinned_row_bytes, evictable_row_bytes };
            self.set_size(shard.shard, size);
        }
    }

    pub(crate) fn get_memory_bytes(&self, shard: ShardId) -> u64 {
        self.get_size(shard).byte_count
    }

    /// Like [`Self::get_memory_bytes`], for a server that evicts none of the shard's rows.
    pub(crate) fn get_max_memory_bytes(&self, shard: ShardId) -> u64 {
        let size = self.get_size(shard);
        size.byte_count.saturating_add(add_row_overhead(size.evictable_row_bytes))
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
    /// For each server that evicts, its rows once it has loaded the reserved shards.
    resident_rows: NodeTable<ResidentRows>,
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
        let loads = health.servers.iter().filter_map(|(id, it)| Some((*id, it.load.as_ref()?)));
        let resident_rows =
            loads.filter_map(|(id, load)| Some((id, ResidentRows::from_load(load)?))).collect();
        let mut plan =
            Self { health, limits, reserved_bytes, resident_rows, is_for_standbys: false };
        // The measured memory lacks the cold rows that are still to arrive.
        for (server, record) in health.servers.iter().filter(|(it, _)| health.is_up(**it)) {
            for shard in &record.status.residency.partial_shards {
                plan.reserve_size(health.shard_sizes.get_size(*shard), *server);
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
            let size = self.get_missing_size(shard, server);
            let rows = self.resident_rows.get(&server).copied();
            rows.map_or(size.byte_count, |mut rows| rows.add_shard(size))
                <= available_bytes.saturating_sub(self.reserved_bytes[host])
        })
    }

    /// Records a move that has been decided already.
    pub(crate) fn reserve_memory(&mut self, shard: ShardId, server: NodeId) {
        self.reserve_size(self.get_missing_size(shard, server), server);
    }

    fn reserve_size(&mut self, size: ShardSize, server: NodeId) {
        let rows = self.resident_rows.get_mut(&server);
        let byte_count = rows.map_or(size.byte_count, |rows| rows.add_shard(size));
        if let Some(&(_, host)) = self.limits.get(&server) {
            self.reserved_bytes[host] = self.reserved_bytes[host].saturating_add(byte_count);
        }
    }

    /// A finished preload is part of the measured memory. An unfinished one counts in full.
    fn get_missing_size(&self, shard: ShardId, server: NodeId) -> ShardSize {
        let size = self.health.shard_sizes.get_size(shard);
        match self.health.servers.get(&server) {
            Some(record) if record.status.preloaded_shards.contains(&shard) => ShardSize::default(),
            _ if self.is_for_standbys => ShardSize::from_bytes(size.standby_bytes),
            _ => size,
        }
    }
}
