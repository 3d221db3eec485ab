//! The JSON form of a [`Topology`], in which nodes are keyed by name.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use worldcut_protocol::topology::{Machine, MachineIndex, NodeAddress, Topology, WorldMap};

/// The version of the whole cluster directory's layout.
const FORMAT_VERSION: u32 = 1;

/// The one field that every version has.
#[derive(Deserialize)]
struct Header {
    format_version: Option<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TopologyFile {
    /// Absent means 1.
    format_version: Option<u32>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_new_hosts: bool,
    map: WorldMap,
    machines: BTreeMap<MachineIndex, Machine>,
    nodes: BTreeMap<String, NodeAddress>,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct StoredTopology {
    pub topology: Topology,
    /// `machine readdress` has set the hosts, and the managers are not known to have committed them.
    pub has_new_hosts: bool,
}

pub(super) fn encode_topology(stored: &StoredTopology) -> Result<String> {
    let Topology { machines, nodes, map } = stored.topology.clone();
    let nodes = nodes.into_iter().map(|(id, address)| (id.to_string(), address)).collect();
    Ok(serde_json::to_string_pretty(&TopologyFile {
        format_version: Some(FORMAT_VERSION),
        has_new_hosts: stored.has_new_hosts,
        map,
        machines,
        nodes,
    })?)
}

pub(super) fn decode_topology(text: &str) -> Result<StoredTopology> {
    let version = serde_json::from_str::<Header>(text)?.format_version.unwrap_or(1);
    ensure!(
        version == FORMAT_VERSION,
        "the cluster directory has format version {version}; this build reads {FORMAT_VERSION}"
    );
    let file: TopologyFile = serde_json::from_str(text)?;
    let mut nodes = BTreeMap::new();
    for (name, address) in file.nodes {
        let machine = address.machine;
        ensure!(file.machines.contains_key(&machine), "{name} is on unlisted machine {machine}");
        nodes.insert(name.parse().map_err(anyhow::Error::msg)?, address);
    }
    let topology = Topology { machines: file.machines, nodes, map: file.map };
    Ok(StoredTopology { topology, has_new_hosts: file.has_new_hosts })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_version_1_is_read() {
        let text = r#"{
            "format_version": 1,
            "map": {"blocks": {"columns": 2, "rows": 1}, "zones_per_block": {"columns": 2, "rows": 2}},
            "machines": {"0": {"host": "10.0.0.1", "rack": 3}},
            "nodes": {"gateway-0": {"machine": 0, "port": 7400, "public_port": 7401}}
        }"#;
        let address = NodeAddress { machine: 0, port: 7400, public_port: Some(7401) };
        let expected = Topology {
            machines: [(0, Machine { host: "10.0.0.1".into(), rack: 3 })].into(),
            nodes: [("gateway-0".parse().unwrap(), address)].into(),
            map: WorldMap::new(2, 4),
        };
        assert_eq!(decode_topology(text).unwrap().topology, expected);
    }

    #[test]
    fn another_format_version_is_refused_before_any_other_field_is_read() {
        let error = decode_topology(r#"{"format_version": 2, "regions": []}"#).unwrap_err();
        assert!(error.to_string().contains("format version 2"), "{error}");
    }
}
