//! The machines and nodes of a cluster, and the map of its world.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, Role, ShardId};
use crate::settings::ManagerSettings;

/// The managers that a cluster with enough machines runs beside its voters.
pub const STANDBY_COUNT: usize = 1;

/// A failure domain. Its name is `machine-{index}`.
pub type MachineIndex = u32;

/// Each machine's [`Machine::host`].
pub type Hosts = BTreeMap<MachineIndex, String>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// The host name or address at which other nodes reach it.
    pub host: String,
    /// Replicas go to different racks where possible.
    pub rack: u32,
}

/// Where a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeAddress {
    pub machine: MachineIndex,
    /// The port for other nodes.
    pub port: u16,
    /// The port of a gateway's WebSocket listener or a manager's HTTP listener.
    pub public_port: Option<u16>,
}

/// Every machine and node of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    pub machines: BTreeMap<MachineIndex, Machine>,
    pub nodes: BTreeMap<NodeId, NodeAddress>,
    pub map: WorldMap,
}

impl Topology {
    /// Lays out a new cluster. Server `k` runs on machine `k % machines.len()`, and every machine
    /// has a store and a gateway. There is the default number of voting managers, and a standby if
    /// a further machine exists. `allocate_port` returns an unused port of the given machine.
    pub fn new(
        machines: Vec<Machine>,
        map: WorldMap,
        allocate_port: impl FnMut(MachineIndex) -> u16,
    ) -> Self {
        let voter_count = ManagerSettings::default().get_voter_count(machines.len());
        Self::with_voter_count(machines, map, voter_count, allocate_port)
    }

    /// Like [`Topology::new`], with `voter_count` voting managers.
    pub fn with_voter_count(
        machines: Vec<Machine>,
        map: WorldMap,
        voter_count: usize,
        mut allocate_port: impl FnMut(MachineIndex) -> u16,
    ) -> Self {
        let machine_count = machines.len() as u32;
        let machines: BTreeMap<_, _> = (0..).zip(machines).collect();
        let manager_machines = order_by_rack(&machines);
        let mut nodes = BTreeMap::new();
        for (role, count) in [
            (Role::Manager, machines.len().clamp(voter_count, voter_count + STANDBY_COUNT) as u32),
            (Role::Gateway, machine_count),
            (Role::Store, machine_count),
            (Role::Server, map.get_initial_server_count()),
        ] {
            for index in 0..count {
                let machine = match role {
                    Role::Manager => manager_machines[(index % machine_count) as usize],
                    _ => index % machine_count,
                };
                let is_public = matches!(role, Role::Manager | Role::Gateway);
                let public_port = is_public.then(|| allocate_port(machine));
                let address = NodeAddress { machine, port: allocate_port(machine), public_port };
                nodes.insert(NodeId::new(role, index), address);
            }
        }
        Self { machines, nodes, map }
    }

    /// Returns the nodes with `role`, in index order.
    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.range(NodeId::new(role, 0)..=NodeId::new(role, u32::MAX)).map(|(id, _)| *id)
    }

    pub fn get_machine(&self, node: NodeId) -> Option<MachineIndex> {
        self.nodes.get(&node).map(|address| address.machine)
    }

    /// Returns the number of machines that have a manager.
    pub fn count_manager_machines(&self) -> usize {
        let machines = self.list_nodes(Role::Manager).map(|manager| self.get_machine(manager));
        BTreeSet::from_iter(machines).len()
    }

    /// Returns the URL of the public port of `node`, which must be in this topology.
    pub fn format_public_url(&self, node: NodeId, scheme: &str) -> String {
        let address = &self.nodes[&node];
        let (host, port) =
            (&self.machines[&address.machine].host, address.public_port.unwrap_or(0));
        match host.contains(':') {
            true => format!("{scheme}://[{host}]:{port}"),
            false => format!("{scheme}://{host}:{port}"),
        }
    }

    /// Adds the machines and nodes of `other`, which replace those of the same names.
    pub fn union(mut self, other: &Self) -> Self {
        self.machines.extend(other.machines.clone());
        self.nodes.extend(other.nodes.clone());
        self
    }

    /// Removes the machines and nodes whose names `other` has. A node may be left without its machine.
    pub fn difference(mut self, other: &Self) -> Self {
        self.machines.retain(|machine, _| !other.machines.contains_key(machine));
        self.nodes.retain(|node, _| !other.nodes.contains_key(node));
        self
    }

    pub fn list_hosts(&self) -> Hosts {
        self.machines.iter().map(|(index, machine)| (*index, machine.host.clone())).collect()
    }

    /// Returns this topology with its machines at `hosts`, or `None` if that changes nothing.
    pub fn with_hosts(&self, hosts: &Hosts) -> Option<Self> {
        let mut changed = None;
        for (index, machine) in &self.machines {
            if let Some(host) = hosts.get(index).filter(|host| **host != machine.host) {
                let machine = Machine { host: host.clone(), ..*machine };
                changed.get_or_insert_with(|| self.clone()).machines.insert(*index, machine);
            }
        }
        changed
    }

    /// Several machines may share a host, as all those of a local cluster do.
    pub fn count_hosts(&self) -> usize {
        self.machines.values().map(|machine| &machine.host).collect::<BTreeSet<_>>().len()
    }

    /// Returns the most servers that share a host.
    pub fn count_colocated_servers(&self) -> usize {
        let mut counts = BTreeMap::<_, usize>::new();
        for server in self.list_nodes(Role::Server) {
            let machine = self.machines.get(&self.nodes[&server].machine);
            *counts.entry(machine.map(|machine| &machine.host)).or_default() += 1;
        }
        counts.into_values().max().unwrap_or(0)
    }

    /// Lists the nodes on the host of `node`, itself included.
    pub fn list_host_nodes(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let get_host = |node| Some(&self.machines.get(&self.get_machine(node)?)?.host);
        let host = get_host(node);
        self.nodes.keys().copied().filter(move |other| get_host(*other) == host)
    }
}

/// Lists one machine of each rack, then a second one of each rack, and so on.
pub fn order_by_rack(machines: &BTreeMap<MachineIndex, Machine>) -> Vec<MachineIndex> {
    let mut counts_by_rack = BTreeMap::<u32, u32>::new();
    let mut ranked = Vec::new();
    for (index, machine) in machines {
        let count = counts_by_rack.entry(machine.rack).or_default();
        ranked.push((*count, *index));
        *count += 1;
    }
    ranked.sort_unstable();
    ranked.into_iter().map(|(_, index)| index).collect()
}

/// A point on the map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// The coordinate on the map's x axis.
    pub x: f32,
    /// The coordinate on the map's y axis.
    pub y: f32,
}

/// A rectangle that does not cross an edge of the map.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Area {
    pub min: Position,
    pub max: Position,
}

impl Area {
    pub fn get_center(self) -> Position {
        Position { x: self.min.x.midpoint(self.max.x), y: self.min.y.midpoint(self.max.y) }
    }
}

/// The side of a zone, in map units.
pub const ZONE_SIZE: f32 = 100.0;

/// How far an object can be outside its zone before it migrates. An object that walks along a
/// border therefore does not migrate back and forth.
pub const BORDER_HYSTERESIS: f32 = 4.0;

/// Divides the map into a grid of square zones, one for each shard. Opposite edges are joined.
///
/// The shards of each initial server form one rectangular block. The grid is fixed when the world
/// is created; shards then move between servers, and take their zones with them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorldMap {
    blocks: Grid,
    zones_per_block: Grid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Grid {
    columns: u32,
    rows: u32,
}

impl Grid {
    /// Returns the grid of `cell_count` cells that is closest to a square.
    fn new(cell_count: u32) -> Self {
        let mut divisors = (1..=cell_count.isqrt()).filter(|rows| cell_count.is_multiple_of(*rows));
        let rows = divisors.next_back().unwrap_or(1);
        Self { columns: cell_count / rows, rows }
    }

    fn get_cell_count(self) -> u32 {
        self.columns * self.rows
    }
}

impl WorldMap {
    /// Both counts are at least 1, and their product is at most [`crate::ids::MAX_SHARD_COUNT`].
    pub fn new(server_count: u32, shards_per_server: u32) -> Self {
        Self { blocks: Grid::new(server_count), zones_per_block: Grid::new(shards_per_server) }
    }

    /// Returns 16, or fewer in a large cluster, where each shard adds work to every snapshot.
    pub fn get_default_shards_per_server(server_count: u32) -> u32 {
        (2048 / server_count.max(1)).clamp(4, 16)
    }

    /// Returns the number of servers with which the world was created.
    pub fn get_initial_server_count(&self) -> u32 {
        self.blocks.get_cell_count()
    }

    /// Returns the number of shards that each of the first servers had.
    pub fn get_shards_per_server(&self) -> u32 {
        self.zones_per_block.get_cell_count()
    }

    /// Returns the number of shards, which is also that of zones.
    pub fn get_shard_count(&self) -> usize {
        (self.get_initial_server_count() * self.get_shards_per_server()) as usize
    }

    /// Lists all shards in index order.
    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.get_shard_count() as u16).map(ShardId)
    }

    /// Returns the server that owns `shard` in a new world.
    pub fn get_initial_server(&self, shard: ShardId) -> NodeId {
        NodeId::new(Role::Server, u32::from(shard.0) / self.get_shards_per_server())
    }

    /// Returns the width and height of the map.
    pub fn get_size(&self) -> Position {
        let (blocks, zones) = (self.blocks, self.zones_per_block);
        Position {
            x: (blocks.columns * zones.columns) as f32 * ZONE_SIZE,
            y: (blocks.rows * zones.rows) as f32 * ZONE_SIZE,
        }
    }

    /// Returns the equivalent of `position` inside the map.
    pub fn wrap_position(&self, position: Position) -> Position {
        // `rem_euclid` can round up to `size`, and NaN fails the comparison too.
        let wrap = |value: f32, size| Some(value.rem_euclid(size)).filter(|value| *value < size);
        let size = self.get_size();
        if (0.0..size.x).contains(&position.x) && (0.0..size.y).contains(&position.y) {
            return position;
        }
        Position {
            x: wrap(position.x, size.x).unwrap_or(0.0),
            y: wrap(position.y, size.y).unwrap_or(0.0),
        }
    }

    /// Returns the shard whose zone contains `position`.
    pub fn find_shard(&self, position: Position) -> ShardId {
        let (Position { x, y }, zones) = (self.wrap_position(position), self.zones_per_block);
        let (column, row) = (x as u32 / ZONE_SIZE as u32, y as u32 / ZONE_SIZE as u32);
        let block = row / zones.rows * self.blocks.columns + column / zones.columns;
        let zone = row % zones.rows * zones.columns + column % zones.columns;
        ShardId((block * zones.get_cell_count() + zone) as u16)
    }

    /// Returns the shortest vector from `from` to `to`, which are inside the map. It may cross an
    /// edge of the map.
    pub fn measure_offset(&self, from: Position, to: Position) -> Position {
        let shorten = |offset: f32, size: f32| match offset.abs() > size / 2.0 {
            true => offset - size.copysign(offset),
            false => offset,
        };
        let size = self.get_size();
        Position { x: shorten(to.x - from.x, size.x), y: shorten(to.y - from.y, size.y) }
    }

    /// Returns the length of [`Self::measure_offset`].
    pub fn measure_distance(&self, from: Position, to: Position) -> f32 {
        let Position { x, y } = self.measure_offset(from, to);
        (x * x + y * y).sqrt()
    }

    /// Returns whether `position` is in the zone of `shard`, once that is grown by `margin`.
    pub fn is_near_zone(&self, position: Position, shard: ShardId, margin: f32) -> bool {
        self.is_near_area(position, self.get_zone_area(shard), margin)
    }

    /// Returns whether `position` is in `area`, once that is grown by `margin`.
    pub fn is_near_area(&self, position: Position, area: Area, margin: f32) -> bool {
        let center = area.get_center();
        let Position { x, y } = self.measure_offset(center, position);
        x.abs() <= area.max.x - center.x + margin && y.abs() <= area.max.y - center.y + margin
    }

    /// Returns the point of `area` that is nearest to `position`.
    pub fn clamp_position(&self, position: Position, area: Area) -> Position {
        let center = area.get_center();
        let Position { x, y } = self.measure_offset(center, position);
        Position {
            x: (center.x + x).max(area.min.x).min(area.max.x),
            y: (center.y + y).max(area.min.y).min(area.max.y),
        }
    }

    /// Returns the square that the zone of `shard` covers.
    pub fn get_zone_area(&self, shard: ShardId) -> Area {
        let min = self.get_zone_origin(shard);
        Area { min, max: Position { x: min.x + ZONE_SIZE, y: min.y + ZONE_SIZE } }
    }

    /// Returns the center of the zone of `shard`.
    pub fn get_zone_center(&self, shard: ShardId) -> Position {
        self.get_zone_area(shard).get_center()
    }

    /// Returns the corner of the zone of `shard` that has the smallest coordinates.
    pub fn get_zone_origin(&self, shard: ShardId) -> Position {
        let zones = self.zones_per_block;
        let block = u32::from(shard.0) / zones.get_cell_count();
        let zone = u32::from(shard.0) % zones.get_cell_count();
        let column = block % self.blocks.columns * zones.columns + zone % zones.columns;
        let row = block / self.blocks.columns * zones.rows + zone / zones.columns;
        Position { x: column as f32 * ZONE_SIZE, y: row as f32 * ZONE_SIZE }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_zone_origin_maps_back_to_its_shard() {
        for (server_count, shards_per_server) in [(1, 1), (7, 16), (250, 8), (12, 6)] {
            let map = WorldMap::new(server_count, shards_per_server);
            for shard in map.list_shards() {
                assert_eq!(map.find_shard(map.get_zone_origin(shard)), shard);
            }
        }
    }

    #[test]
    fn positions_outside_the_map_wrap_into_it() {
        let map = WorldMap::new(8, 16);
        for x in [-1e-9, -250.0, 1e30, f32::NAN, f32::INFINITY] {
            assert!(map.find_shard(Position { x, y: x }).to_index() < map.get_shard_count());
        }
    }
}
