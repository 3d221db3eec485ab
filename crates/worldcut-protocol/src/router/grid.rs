//! Which gateways route, where each is in the grid, and which router each node uses.
//!
//! It depends only on the topology, so all nodes agree on it and a failure moves no node.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::cost;
use crate::ids::{NodeId, Role};
use crate::settings::{TransportMode, TransportSettings};
use crate::topology::{MachineIndex, Topology, order_by_rack};

/// A position in the grid, counted row by row. The last row may be short.
pub type RouterIndex = usize;

#[derive(Debug, PartialEq)]
pub struct Grid {
    /// The gateway of each router.
    routers: Vec<NodeId>,
    width: usize,
    /// Each node's router, indexed by role and then by node index.
    homes: [Vec<Option<u32>>; 4],
}

impl Grid {
    /// Returns `None` if the nodes of this cluster connect directly.
    pub fn new(topology: &Topology, settings: &TransportSettings) -> Option<Self> {
        match settings.mode {
            TransportMode::Direct => return None,
            TransportMode::Auto if cost::is_mesh_affordable(topology) => return None,
            TransportMode::Auto | TransportMode::Relay => {}
        }
        let mut routers = choose_routers(topology, settings.relay_count as usize);
        // Rows then follow racks as far as their sizes allow.
        routers.sort_by_key(|router| {
            let machine = topology.nodes[router].machine;
            (topology.machines[&machine].rack, machine)
        });
        let machine_homes = assign_machines(topology, &routers)?;
        let mut homes = <[Vec<_>; 4]>::default();
        for (node, address) in &topology.nodes {
            let homes = homes.get_mut(node.role as usize)?;
            homes.resize(node.index as usize, None);
            homes.push(machine_homes.get(&address.machine).map(|home| *home as u32));
        }
        Some(Self { width: cost::choose_grid_width(routers.len()), routers, homes })
    }

    pub fn list_routers(&self) -> &[NodeId] {
        &self.routers
    }

    /// Returns the router to which messages for `node` go.
    #[inline]
    pub fn find_home(&self, node: NodeId) -> Option<RouterIndex> {
        Some((*self.homes.get(node.role as usize)?.get(node.index as usize)?)? as usize)
    }

    pub fn find_router(&self, gateway: NodeId) -> Option<RouterIndex> {
        self.find_home(gateway).filter(|home| self.routers[*home] == gateway)
    }

    pub fn get_width(&self) -> usize {
        self.width
    }

    pub fn list_row(&self, router: RouterIndex) -> impl Iterator<Item = RouterIndex> + use<> {
        let start = router - router % self.width;
        start..self.routers.len().min(start + self.width)
    }

    pub fn list_column(&self, router: RouterIndex) -> impl Iterator<Item = RouterIndex> + use<> {
        (router % self.width..self.routers.len()).step_by(self.width)
    }

    /// Lists the routers to which `router` has links.
    pub fn list_neighbors(&self, router: RouterIndex) -> impl Iterator<Item = RouterIndex> + use<> {
        self.list_row(router).chain(self.list_column(router)).filter(move |other| *other != router)
    }

    pub fn are_neighbors(&self, a: RouterIndex, b: RouterIndex) -> bool {
        a / self.width == b / self.width || a % self.width == b % self.width
    }

    /// Returns the router in the row of `from` and the column of `to`.
    pub fn find_crossing(&self, from: RouterIndex, to: RouterIndex) -> Option<RouterIndex> {
        Some(from - from % self.width + to % self.width).filter(|it| *it < self.routers.len())
    }

    /// Lists the other routers that have links to both, the preferred one first.
    pub fn list_forwarders(&self, from: RouterIndex, to: RouterIndex) -> Vec<RouterIndex> {
        let mut forwarders =
            match (from / self.width == to / self.width, self.are_neighbors(from, to)) {
                (true, _) => Vec::from_iter(self.list_row(from)),
                (false, true) => Vec::from_iter(self.list_column(from)),
                _ => self
                    .find_crossing(from, to)
                    .into_iter()
                    .chain(self.find_crossing(to, from))
                    .collect(),
            };
        forwarders.retain(|router| ![from, to].contains(router));
        forwarders
    }
}

fn get_host(topology: &Topology, node: NodeId) -> &str {
    &topology.machines[&topology.nodes[&node].machine].host
}

/// Returns `count` gateways across the racks, or if it is 0, as many on each host as that needs.
fn choose_routers(topology: &Topology, count: usize) -> Vec<NodeId> {
    let gateways = topology.list_nodes(Role::Gateway);
    let gateways = HashMap::from_iter(gateways.map(|id| (topology.nodes[&id].machine, id)));
    let machines = order_by_rack(&topology.machines).into_iter();
    let gateways = machines.filter_map(|machine| gateways.get(&machine).copied());
    if count > 0 {
        return gateways.take(count).collect();
    }
    let mut counts = HashMap::<_, (usize, usize)>::default();
    for server in topology.list_nodes(Role::Server) {
        counts.entry(get_host(topology, server)).or_default().0 += 1;
    }
    let is_needed = |gateway: &NodeId| {
        let (server_count, router_count) = counts.entry(get_host(topology, *gateway)).or_default();
        *router_count += 1;
        *router_count <= cost::count_host_routers(*server_count)
    };
    gateways.filter(is_needed).collect()
}

/// Gives each machine its own router, or else the least used one of its host, or of any host.
fn assign_machines(
    topology: &Topology,
    routers: &[NodeId],
) -> Option<BTreeMap<MachineIndex, RouterIndex>> {
    let mut host_routers = HashMap::<_, Vec<_>>::default();
    let mut homes = BTreeMap::new();
    for (index, router) in routers.iter().enumerate() {
        host_routers.entry(get_host(topology, *router)).or_default().push(index);
        homes.insert(topology.nodes[router].machine, index);
    }
    let (all_routers, mut loads) = (Vec::from_iter(0..routers.len()), vec![0; routers.len()]);
    for (index, machine) in &topology.machines {
        if !homes.contains_key(index) {
            let candidates = host_routers.get(machine.host.as_str()).unwrap_or(&all_routers);
            let home = *candidates.iter().min_by_key(|router| loads[**router])?;
            loads[home] += 1;
            homes.insert(*index, home);
        }
    }
    Some(homes)
}
