//! The JSON form of a [`Topology`], in which nodes are keyed by name.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use worldcut_core::topology::{Machine, MachineIndex, NodeAddress, Topology, WorldMap};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TopologyFile {
    map: WorldMap,
    machines: BTreeMap<MachineIndex, Machine>,
    nodes: BTreeMap<String, NodeAddress>,
}

pub(super) fn encode_topology(topology: &Topology) -> Result<String> {
    let Topology { machines, nodes, map } = topology.clone();
    let nodes = nodes.into_iter().map(|(id, address)| (id.to_string(), address)).collect();
    Ok(serde_json::to_string_pretty(&TopologyFile { map, machines, nodes })?)
}

pub(super) fn decode_topology(text: &str) -> Result<Topology> {
    let file: TopologyFile = serde_json::from_str(text)?;
    let mut nodes = BTreeMap::new();
    for (name, address) in file.nodes {
        let machine = address.machine;
        ensure!(file.machines.contains_key(&machine), "{name} is on unlisted machine {machine}");
        nodes.insert(name.parse().map_err(anyhow::Error::msg)?, address);
    }
    Ok(Topology { machines: file.machines, nodes, map: file.map })
}
