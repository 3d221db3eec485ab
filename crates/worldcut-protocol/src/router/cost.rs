//! The cost model of the transport (`journal/decisions/routers.md`).
//!
//! A write costs the same whatever it carries, so each kind of link may use a fixed share of its
//! host's cores, and its period follows from how many such links the host has.

use std::time::Duration;

use super::Grid;
use crate::ids::{NodeId, Role};
use crate::settings::{HEARTBEAT_PERIOD, TICK_PERIOD, TransportSettings};
use crate::topology::Topology;

/// The CPU time that one host spends on a write and a read, with their wake-ups.
pub(super) const WRITE_COST: Duration = Duration::from_micros(120);
/// Links to other hosts, links to local servers, and rounds each get one core in this many.
const CORES_PER_TRANSPORT_CORE: u32 = 8;
/// Polling more often costs CPU time, and timers are not more precise.
const MIN_STEP: Duration = Duration::from_micros(500);
/// A snapshot passes twelve routers in series, and waits up to a step in each.
const STEPS_PER_LINGER: u32 = 16;
/// Among more hosts than one row holds, some host is nearly always short of CPU time, and every round
/// waits for it. Lingers and cuts then take half of that share, but are at most this much longer for it
/// (`journal/decisions/slow-host-rounds.md`).
const MAX_LINGER_INCREASE: Duration = Duration::from_millis(4);
const MAX_CUT_INTERVAL_INCREASE: Duration = Duration::from_millis(12);
/// Packets queue on a link while one of its hosts lacks the CPU time for them, so its linger rises to
/// that delay divided by this, and up to [`MAX_ADAPTED_LINGER`].
const QUEUE_DELAYS_PER_LINGER: u32 = 2;
const MAX_ADAPTED_LINGER: Duration = Duration::from_millis(25);
/// Up to here, the longer linger of a full mesh of routers costs less time than a second hop.
const MAX_ROW_ROUTER_COUNT: usize = 12;
/// Up to here, a full mesh on one host takes about a core at one write for each link and tick.
const MAX_MESH_SERVER_COUNT: usize = 24;
/// A host runs out of memory and CPU time while it opens more sockets (`journal/decisions/overload.md`).
const MAX_HOST_SOCKET_COUNT: usize = 1 << 16;
/// The messages that the leader and a server send each other in a heartbeat period.
const CONTROL_WRITE_COUNT: u32 = 3;

/// Returns how many nodes can exchange their control messages directly with a manager's host.
pub(super) fn count_direct_peers(core_count: usize) -> usize {
    let period = compute_period(WRITE_COST * CONTROL_WRITE_COUNT, core_count);
    HEARTBEAT_PERIOD.div_duration_f64(period) as usize
}

/// Returns whether a router that has no route may connect to nodes outside its row and column.
pub(super) fn is_bypass_affordable(router_count: usize) -> bool {
    router_count <= MAX_ROW_ROUTER_COUNT.pow(2)
}

/// Returns whether direct connections are cheap enough to be the default.
pub(super) fn is_mesh_affordable(topology: &Topology) -> bool {
    topology.count_hosts() == 1 && topology.count_colocated_servers() <= MAX_MESH_SERVER_COUNT
}

/// Returns whether direct connections add too little load to make an overload worse.
pub(super) fn is_mesh_small(topology: &Topology) -> bool {
    topology.list_nodes(Role::Server).count() <= MAX_MESH_SERVER_COUNT
}

/// Returns whether direct connections can replace the routers when none is left.
pub(super) fn is_mesh_possible(topology: &Topology) -> bool {
    let server_count = topology.list_nodes(Role::Server).count();
    server_count * topology.count_colocated_servers() <= MAX_HOST_SOCKET_COUNT
}

/// The links among the routers of a host are then a ninth of those to its servers.
pub(super) fn count_host_routers(server_count: usize) -> usize {
    server_count.isqrt() / 3 + 1
}

pub(super) fn choose_grid_width(router_count: usize) -> usize {
    match router_count {
        ..=MAX_ROW_ROUTER_COUNT => router_count,
        _ => (router_count - 1).isqrt() + 1,
    }
}

/// Returns the period at which `cost` takes its share of `core_count` cores.
pub(super) fn compute_period(cost: Duration, core_count: usize) -> Duration {
    cost * CORES_PER_TRANSPORT_CORE / core_count.max(1) as u32
}

fn increase_period(period: Duration, max_increase: Duration, host_count: usize) -> Duration {
    period
        + if host_count > MAX_ROW_ROUTER_COUNT { period.min(max_increase) } else { Duration::ZERO }
}

/// Lengthens a cut `interval` from [`compute_period`] for a cluster of `host_count` hosts.
pub(super) fn increase_cut_interval(interval: Duration, host_count: usize) -> Duration {
    increase_period(interval, MAX_CUT_INTERVAL_INCREASE, host_count)
}

/// The shortest times between two writes of a router to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Periods {
    /// To a peer on another host: the *linger*.
    pub remote: Duration,
    /// To a server or a store of the router's host.
    pub server: Duration,
    /// How often a busy router reads its links.
    pub step: Duration,
}

impl Periods {
    /// Returns the periods on the host of `node`, which has `core_count` cores.
    pub fn new(
        node: NodeId,
        core_count: usize,
        (topology, grid): (&Topology, &Grid),
        settings: &TransportSettings,
    ) -> Self {
        let local_nodes = Vec::from_iter(topology.list_host_nodes(node));
        let routers = local_nodes.iter().filter_map(|node| grid.find_router(*node));
        let neighbors = routers.flat_map(|router| grid.list_neighbors(router));
        let is_remote = |it: &usize| local_nodes.binary_search(&grid.list_routers()[*it]).is_err();
        let compute_linger = |link_count: usize| {
            compute_period(WRITE_COST * link_count as u32, core_count).min(TICK_PERIOD)
        };
        let linger = compute_linger(neighbors.filter(is_remote).count());
        let mut remote =
            increase_period(linger, MAX_LINGER_INCREASE, topology.count_hosts()).min(TICK_PERIOD);
        let mut server = compute_linger(local_nodes.len());
        if let Some(linger) = settings.linger_us.map(Duration::from_micros) {
            *(if topology.count_hosts() == 1 { &mut server } else { &mut remote }) = linger;
        }
        Self { remote, server, step: MIN_STEP.max(server / 8).max(remote / STEPS_PER_LINGER) }
    }

    /// Returns the linger of a link whose round trip is `queue_delay` above its minimum.
    pub(super) fn compute_linger(&self, queue_delay: Duration) -> Duration {
        (queue_delay / QUEUE_DELAYS_PER_LINGER).min(MAX_ADAPTED_LINGER).max(self.remote)
    }

    /// Returns the shortest time between two wake-ups of a node with `role` by its host's router.
    pub fn get_local_period(&self, role: Role) -> Duration {
        match role {
            Role::Server | Role::Store => self.server,
            _ => self.step.max(self.server / 4).max(self.remote / 8),
        }
    }
}
