//! What a round costs a host and the leader, and so how often cuts are affordable
//! (`journal/decisions/cut-protocol.md`, `journal/decisions/routers.md`).

use std::time::Duration;

use super::cost::{WRITE_COST, choose_grid_width, compute_period, increase_cut_interval};
use crate::ids::{NodeId, Role};
use crate::settings::Settings;
use crate::topology::Topology;

/// The CPU time of one snapshot for each server, with its stores' share, whatever has changed.
const ROUND_COST: Duration = Duration::from_micros(1_400);
/// A part goes to three stores for each group, and no reply carries their TCP acknowledgements.
const WRITES_PER_GROUP: usize = 6;
/// The leader takes about 15 µs for each server and snapshot, and rounds get a quarter of its thread.
const LEADER_INTERVAL_PER_SERVER: Duration = Duration::from_micros(60);
/// Beyond this, the latency of a longer interval matters more than the CPU time that it saves.
const MAX_CUT_INTERVAL: Duration = Duration::from_millis(150);

/// Returns the shortest interval between cuts on the host of `node`, which has `core_count` cores.
pub fn compute_cut_interval(
    node: NodeId,
    core_count: usize,
    topology: &Topology,
    settings: &Settings,
) -> Duration {
    let server_count = topology.list_host_nodes(node).filter(|it| it.role == Role::Server).count();
    let write_count = count_remote_writes(server_count, topology.count_hosts(), settings);
    let cost = ROUND_COST * server_count as u32 + WRITE_COST * write_count as u32;
    let for_leader = LEADER_INTERVAL_PER_SERVER * topology.list_nodes(Role::Server).count() as u32;
    let for_host = increase_cut_interval(compute_period(cost, core_count), topology.count_hosts());
    for_host.max(for_leader).min(MAX_CUT_INTERVAL)
}

/// Counts the markers, parts and audits that a host with `server_count` servers sends in a round.
fn count_remote_writes(server_count: usize, host_count: usize, settings: &Settings) -> usize {
    if host_count == 1 {
        return 0;
    }
    let width = choose_grid_width(host_count);
    let link_count = width - 1 + (host_count - 1) / width;
    let group_count = settings.store.groups_per_machine.min(host_count / 3);
    link_count + WRITES_PER_GROUP * group_count.max(server_count) + server_count
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::{Machine, WorldMap};

    #[test]
    fn the_cut_interval_follows_the_servers_cores_and_links_of_a_host_and_the_leaders_load() {
        for (server_count, host_count, core_count, expected_ms) in [
            (8, 2, 4, 18),
            (256, 64, 4, 33),
            (256, 64, 2, 54),
            (250, 1, 32, 87),
            (1_000, 1, 32, 150),
            (1_000, 250, 4, 60),
            (100, 100, 1, 64),
            (1_000, 1_000, 1, 106),
        ] {
            let machines =
                (0..host_count).map(|rack| Machine { host: format!("host-{rack}"), rack });
            let topology = Topology::new(machines.collect(), WorldMap::new(server_count, 1), |_| 0);
            let server = NodeId::new(Role::Server, 0);
            let interval =
                compute_cut_interval(server, core_count, &topology, &Settings::default());
            assert_eq!(interval.as_millis(), expected_ms);
        }
    }
}
