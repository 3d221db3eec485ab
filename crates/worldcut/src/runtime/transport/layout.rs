//! Chooses, from the size of a cluster, which gateways relay, how often, and what.

use std::time::Duration;

use foldhash::HashMap;
use worldcut_core::ids::{NodeId, Role};
use worldcut_core::settings::{TransportMode, TransportSettings};
use worldcut_core::topology::{Topology, order_by_rack};

/// In `auto` mode, a cluster with at most this many servers and hosts uses direct connections,
/// which cost nearly a packet for each message (`journal/real-machines.md`).
const MAX_DIRECT_SERVER_COUNT: usize = 24;
const MAX_DIRECT_HOST_COUNT: usize = 5;

/// The shortest default linger on several hosts, where a packet costs more.
const MIN_NETWORK_LINGER_US: u64 = 5_000;

/// How often relays may wake the servers of a cluster on one host. That takes about two cores.
const MAX_HOST_WAKE_UPS_PER_S: u64 = 16_000;

/// A longer linger would delay heartbeats until nodes leave their relay.
const MAX_DEFAULT_LINGER_US: u64 = 50_000;

/// On one host, direct control messages take about a core for every 250 servers.
const MAX_DIRECT_CONTROL_SERVER_COUNT: usize = 128;

/// A host with more sockets than this for a full mesh runs out of memory and CPU time while it
/// opens them (`journal/overload.md`).
const MAX_MESH_SOCKETS_PER_HOST: usize = 1 << 16;

/// Returns whether nodes may connect directly when no relay answers.
pub fn allows_mesh(topology: &Topology) -> bool {
    let server_count = topology.list_nodes(Role::Server).count();
    server_count * topology.count_colocated_servers() <= MAX_MESH_SOCKETS_PER_HOST
}

/// Returns the gateways that relay, spread over the racks, or none if nodes connect directly.
pub fn list_relays(topology: &Topology, settings: &TransportSettings) -> Vec<NodeId> {
    let gateways = topology.list_nodes(Role::Gateway);
    let gateways: HashMap<_, _> = gateways.map(|id| (topology.nodes[&id].machine, id)).collect();
    let server_count = topology.list_nodes(Role::Server).count();
    let is_small =
        server_count <= MAX_DIRECT_SERVER_COUNT && topology.count_hosts() <= MAX_DIRECT_HOST_COUNT;
    let relay_count = match (settings.mode, settings.relay_count) {
        (TransportMode::Direct, _) => 0,
        (TransportMode::Auto, _) if is_small => 0,
        (_, 0) => choose_relay_count(topology, server_count, gateways.len()),
        (_, relay_count) => relay_count as usize,
    };
    let machines = order_by_rack(&topology.machines).into_iter();
    machines.filter_map(|machine| gateways.get(&machine).copied()).take(relay_count).collect()
}

/// The square root of the node count minimizes the links of one relay. A relay on every host has
/// about as many that leave the host if there are few hosts, and saves two network hops. On
/// one host, a third as many relays have a ninth of the links between them, and no network to fill.
fn choose_relay_count(topology: &Topology, server_count: usize, gateway_count: usize) -> usize {
    let root = (server_count + gateway_count).isqrt().max(2);
    match topology.count_hosts() {
        1 => (root / 3 + 1).max(2),
        count if count == topology.machines.len() && gateway_count <= 2 * root => gateway_count,
        _ => root,
    }
}

/// Returns the time between two writes of a relay to a busy server. Each wakes the server, so the
/// default trades latency for CPU time as the cluster grows (`journal/transport.md`).
pub fn choose_linger(topology: &Topology, settings: &TransportSettings) -> Duration {
    let server_count = u64::from(topology.map.get_initial_server_count());
    let min_us = match topology.count_hosts() {
        1 => (1_000_000 * server_count / MAX_HOST_WAKE_UPS_PER_S).min(MAX_DEFAULT_LINGER_US),
        _ => MIN_NETWORK_LINGER_US,
    };
    Duration::from_micros(settings.linger_us.unwrap_or(min_us.max(500 * server_count.isqrt())))
}

/// Returns the linger if the cluster has relays.
pub fn find_relay_linger(topology: &Topology, settings: &TransportSettings) -> Option<Duration> {
    (!list_relays(topology, settings).is_empty()).then(|| choose_linger(topology, settings))
}

/// Returns whether relays carry statuses and directives. That spares the leader most of its packets
/// and the servers a quarter of their wake-ups, and lengthens each snapshot by about 10 ms
/// (`journal/transport.md`).
pub fn is_control_relayed(topology: &Topology, settings: &TransportSettings) -> bool {
    let server_count = topology.map.get_initial_server_count() as usize;
    let max_direct_count = match topology.count_hosts() {
        1 => MAX_DIRECT_CONTROL_SERVER_COUNT,
        _ => MAX_DIRECT_SERVER_COUNT,
    };
    settings.relay_control.unwrap_or(server_count > max_direct_count)
}
