//! Adds the standbys of every waiting `patch prepare` with one placement.
//!
//! Each placement goes to every node, holds the next cut, and precedes the completion of a snapshot. One
//! for each machine would stop saving for seconds if all machines are prepared at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::patch::Patch;
use worldcut_protocol::protocol::admin::Conflict;
use worldcut_protocol::topology::{MachineIndex, NodeAddress, Topology};

use super::patches::list_unpaired_servers;
use crate::catalog::{Change, Operation, RequestKey, edit_placement};
use crate::observations::LeaderContext;
use crate::patches::copy_drain;
use crate::planner::shards::MemoryPlan;

/// Requests collect for this long after a batch.
const SPACING_PER_NODE: Duration = Duration::from_millis(2);
const MAX_SPACING: Duration = Duration::from_secs(1);

/// When the next [`Preparation`] may be proposed.
#[derive(Default)]
pub(super) struct PreparationSchedule {
    next_time: Duration,
    /// The tool of the last batch's last request.
    last_tool: Option<NodeId>,
}

impl PreparationSchedule {
    /// A command that prepares several machines sends one request at a time, so it does not wait.
    pub(super) fn is_due(&self, tool: NodeId, clock: Duration) -> bool {
        clock >= self.next_time || self.last_tool == Some(tool)
    }
}

/// One batch of requests. It visits all shards and nodes once, and each request only its own machine.
pub(super) struct Preparation<'a> {
    context: LeaderContext<'a>,
    patch: Patch,
    memory: MemoryPlan<'a>,
    /// The servers that need a standby, with their shards.
    unpaired_servers: BTreeMap<MachineIndex, BTreeMap<NodeId, Vec<ShardId>>>,
    /// The names that each machine's servers had before the last patch.
    reusable_names: BTreeMap<MachineIndex, Vec<NodeId>>,
    next_server_index: u32,
    /// Each has its host.
    used_ports: BTreeSet<(&'a str, u16)>,
    /// Each new standby's server, name and address.
    standbys: Vec<(NodeId, NodeId, NodeAddress)>,
    results: Vec<(RequestKey, Operation)>,
}

impl<'a> Preparation<'a> {
    pub(super) fn new(context: LeaderContext<'a>, patch: Patch) -> Self {
        let LeaderContext { catalog, placement, health, .. } = context;
        let (topology, removed) =
            (&*placement.topology, catalog.collect_removed(&placement.topology));
        let mut unpaired_servers = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for server in list_unpaired_servers(context) {
            let servers = unpaired_servers.entry(topology.nodes[&server].machine).or_default();
            servers.insert(server, Vec::new());
        }
        let mut memory = MemoryPlan::for_standbys(topology, health);
        for shard in topology.map.list_shards() {
            let owner = placement.get_owner(shard, 0);
            let record = patch.standbys.get(&owner).map(|standby| health.servers.get(standby));
            // The machines of one host share its memory, and their standbys may still be loading.
            if record
                .is_some_and(|it| it.is_none_or(|it| !it.status.preloaded_shards.contains(&shard)))
            {
                memory.reserve_memory(shard, owner);
            }
            let servers = topology.get_machine(owner).and_then(|it| unpaired_servers.get_mut(&it));
            if let Some(shards) = servers.and_then(|servers| servers.get_mut(&owner)) {
                shards.push(shard);
            }
        }
        let mut reusable_names = BTreeMap::<_, Vec<_>>::new();
        for server in removed.list_nodes(Role::Server) {
            reusable_names.entry(removed.nodes[&server].machine).or_default().push(server);
        }
        let servers = removed.list_nodes(Role::Server).chain(topology.list_nodes(Role::Server));
        let used_ports = topology.nodes.values().flat_map(|it| {
            let ports = it.public_port.into_iter().chain([it.port]);
            ports.map(|port| (get_host(topology, it.machine), port))
        });
        Self {
            context,
            patch,
            memory,
            unpaired_servers,
            reusable_names,
            next_server_index: servers.max().map_or(0, |highest| highest.index + 1),
            used_ports: used_ports.collect(),
            standbys: Vec::new(),
            results: Vec::new(),
        }
    }

    pub(super) fn get_program_hash(&self) -> u64 {
        self.patch.program_hash
    }

    /// Gives each server of `machine` that has no standby one, on the unused ones among `ports`. If those
    /// are too few, the request with `key` ends in a conflict.
    ///
    /// # Errors
    /// If `machine` lacks the memory. The batch is then unchanged.
    pub(super) fn add_machine(
        &mut self,
        key: RequestKey,
        machine: MachineIndex,
        ports: &[u16],
    ) -> Result<(), String> {
        let host = get_host(&self.context.placement.topology, machine);
        let servers = self.unpaired_servers.get(&machine).cloned().unwrap_or_default();
        let ports =
            Vec::from_iter(ports.iter().filter(|it| !self.used_ports.contains(&(host, **it))));
        if ports.len() < servers.len() {
            self.results.push((key, Operation::Conflict(Conflict::TopologyChanged)));
            return Ok(());
        }
        let shards = servers.iter().flat_map(|(id, shards)| shards.iter().map(|it| (*it, *id)));
        if !self.memory.place_all_shards(shards) {
            return Err(format!(
                "machine-{machine} lacks the memory for the standbys of its servers; free memory, \
                 add a machine, or patch with `down` and `up`"
            ));
        }
        self.unpaired_servers.remove(&machine);
        let mut names = self.reusable_names.remove(&machine).unwrap_or_default().into_iter();
        for (server, &port) in servers.into_keys().zip(ports) {
            let standby = names.next().unwrap_or_else(|| {
                self.next_server_index += 1;
                NodeId::new(Role::Server, self.next_server_index - 1)
            });
            self.used_ports.insert((host, port));
            self.standbys.push((server, standby, NodeAddress { machine, port, public_port: None }));
        }
        self.results.push((key, Operation::Done));
        Ok(())
    }

    /// Returns the proposal, unless every request was refused.
    pub(super) fn into_changes(self, schedule: &mut PreparationSchedule) -> Option<Vec<Change>> {
        let Self { context, mut patch, standbys, results, .. } = self;
        let LeaderContext { catalog, placement, health, .. } = context;
        let ((tool, _), _) = *results.last()?;
        let spacing = SPACING_PER_NODE * placement.topology.nodes.len() as u32;
        let next_time = health.clock + spacing.min(MAX_SPACING);
        *schedule = PreparationSchedule { next_time, last_tool: Some(tool) };
        let pairs = standbys.iter().map(|&(server, standby, _)| (server, standby));
        let drains = pairs.clone().map(|(server, standby)| copy_drain(catalog, server, standby));
        let mut changes = Vec::from_iter(drains.flatten());
        if results.iter().any(|(_, result)| matches!(result, Operation::Done)) {
            patch.standbys = placement.list_standbys().chain(pairs).collect();
            let add_standbys = |topology: &Arc<Topology>| {
                let mut topology = Topology::clone(topology);
                topology
                    .nodes
                    .extend(standbys.iter().map(|(_, id, address)| (*id, address.clone())));
                Arc::new(topology)
            };
            changes.extend([
                Change::SetTargetTopology(catalog.target_topology.as_ref().map(add_standbys)),
                edit_placement(placement, |it| {
                    (it.topology, it.patch) = (add_standbys(&it.topology), Some(patch.into()))
                }),
            ]);
        }
        changes.extend(results.into_iter().map(|(key, result)| Change::SetOperation(key, result)));
        Some(changes)
    }
}

fn get_host(topology: &Topology, machine: MachineIndex) -> &str {
    topology.machines.get(&machine).map_or("", |machine| &machine.host)
}
