//! Keeps shards off the leader's machine in a large cluster (`journal/decisions/round-latency.md`).
//!
//! Every round crosses that machine's network three times and waits for its disk. Without shards it
//! runs no game logic, forwards no other host's messages, and sums no markers.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::settings::ManagerSettings;
use worldcut_protocol::topology::Topology;

use super::observations::LeaderContext;

/// By default a machine is reserved from this many hosts on, where that costs at most 3% of the capacity.
const MIN_HOST_COUNT: usize = 32;
/// With fewer shards for each server, one more would be a large part of a server's load.
const MIN_SHARDS_PER_SERVER: usize = 8;

/// A leader empties its machine only after it has led for this long, so that a series of elections
/// moves nothing.
const MIN_TENURE: Duration = Duration::from_secs(5);

/// Lists the servers that should own no shard while `leader` leads. At least one server remains.
pub(super) fn list_reserved_servers(
    leader: NodeId,
    topology: &Topology,
    settings: &ManagerSettings,
) -> BTreeSet<NodeId> {
    let server_count = topology.list_nodes(Role::Server).count();
    let is_reserved = settings.reserve_leader_machine.unwrap_or_else(|| {
        topology.count_hosts() >= MIN_HOST_COUNT
            && topology.map.get_shard_count() >= MIN_SHARDS_PER_SERVER * server_count
    });
    let machine = topology.get_machine(leader).filter(|_| is_reserved);
    let servers =
        topology.list_nodes(Role::Server).filter(|it| topology.get_machine(*it) == machine);
    Some(BTreeSet::from_iter(servers)).filter(|it| it.len() < server_count).unwrap_or_default()
}

/// Like [`list_reserved_servers`], for a running world. The standbys of a patch do not count.
pub(super) fn list_reserved_members(
    leader: NodeId,
    placement: &Placement,
    settings: &ManagerSettings,
) -> BTreeSet<NodeId> {
    let mut topology = Cow::Borrowed(&*placement.topology);
    if placement.patch.is_some() {
        topology.to_mut().nodes.retain(|node, _| !placement.is_standby(*node));
    }
    list_reserved_servers(leader, &topology, settings)
}

/// Lists the reserved members that must now lose their shards.
pub(super) fn list_evacuated_members(context: LeaderContext) -> BTreeSet<NodeId> {
    let LeaderContext { leader, placement, settings, health, .. } = context;
    match settings.manager.balance && health.clock >= MIN_TENURE {
        true => list_reserved_members(leader, placement, &settings.manager),
        false => BTreeSet::new(),
    }
}

/// Gives the shards that `owners` assigns to `reserved` servers to the others, at even distances.
pub(super) fn reassign_shards(
    owners: &mut [NodeId],
    reserved: &BTreeSet<NodeId>,
    topology: &Topology,
) {
    let mut targets =
        Vec::from_iter(topology.list_nodes(Role::Server).filter(|it| !reserved.contains(it)));
    // The distances then also spread the shards over the machines.
    targets.sort_by_key(|server| topology.get_machine(*server));
    let count = owners.iter().filter(|owner| reserved.contains(owner)).count();
    for (index, owner) in owners.iter_mut().filter(|it| reserved.contains(it)).enumerate() {
        *owner = targets[index * targets.len() / count];
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::patch::{Patch, PatchStage};
    use worldcut_protocol::topology::{Machine, WorldMap};

    use super::*;

    const LEADER: NodeId = NodeId::new(Role::Manager, 0);

    fn build_topology(machine_count: u32, host_count: u32, map: WorldMap) -> Topology {
        let build_machine = |rack| Machine { host: format!("host-{}", rack % host_count), rack };
        Topology::new((0..machine_count).map(build_machine).collect(), map, |_| 0)
    }

    #[test]
    fn only_a_cluster_of_many_hosts_and_shards_reserves_a_machine_by_default() {
        for (
            machine_count,
            host_count,
            shards_per_server,
            reserve_leader_machine,
            expected_count,
        ) in [
            (32, 32, 8, None, 2),
            (32, 32, 8, Some(false), 0),
            (32, 32, 4, None, 0),
            (32, 31, 8, None, 0),
            (4, 1, 1, Some(true), 16),
            (1, 1, 8, Some(true), 0),
        ] {
            let topology =
                build_topology(machine_count, host_count, WorldMap::new(64, shards_per_server));
            let settings = ManagerSettings { reserve_leader_machine, ..Default::default() };
            assert_eq!(list_reserved_servers(LEADER, &topology, &settings).len(), expected_count);
        }
    }

    #[test]
    fn the_standbys_of_a_patch_do_not_end_the_reservation() {
        let mut topology = build_topology(32, 32, WorldMap::new(64, 8));
        let mut placement =
            crate::build_initial_placement(&topology.clone().into(), &Default::default());
        let [server, standby] = [63, 64].map(|index| NodeId::new(Role::Server, index));
        topology.nodes.insert(standby, topology.nodes[&server].clone());
        let (standbys, stage) = ([(server, standby)].into_iter().collect(), PatchStage::Preparing);
        let patch = Patch {
            program_hash: 1,
            standbys,
            preload: 1,
            checked_snapshot: None,
            new_executable: None,
            stage,
            failure: None,
        };
        (placement.topology, placement.patch) = (topology.into(), Some(patch.into()));
        assert_eq!(list_reserved_members(LEADER, &placement, &Default::default()).len(), 2);
    }

    #[test]
    fn each_shard_of_the_reserved_machine_goes_to_another_machine() {
        let topology = build_topology(63, 63, WorldMap::new(252, 8));
        let reserved = list_reserved_servers(LEADER, &topology, &ManagerSettings::default());
        let initial = Vec::from_iter(
            topology.map.list_shards().map(|it| topology.map.get_initial_server(it)),
        );
        let mut owners = initial.clone();
        reassign_shards(&mut owners, &reserved, &topology);
        let targets = owners.iter().zip(&initial).filter(|(new, old)| new != old);
        let machines = BTreeSet::from_iter(targets.map(|(new, _)| topology.get_machine(*new)));
        assert!(machines.len() == 32 && !owners.iter().any(|it| reserved.contains(it)));
    }
}
