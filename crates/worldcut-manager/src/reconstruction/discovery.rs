//! An old or empty catalog lacks the nodes that were added since, and so cannot query them.

use std::sync::Arc;

use worldcut_protocol::node::NodeConfig;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::topology::Topology;

use super::build_empty_placement;
use crate::branches::Branches;
use crate::catalog::{Catalog, Change};

/// Adds the nodes that the stores know and, if those prove too little, the directory's later machines.
pub(super) fn plan_topology_extension(
    config: &NodeConfig,
    catalog: &Catalog,
    branches: &Branches,
) -> Option<Vec<Change>> {
    let known = catalog.placement.as_ref().map_or(&config.topology, |it| &it.topology);
    let mut topology =
        Topology::clone(&config.topology).difference(&catalog.collect_removed(known));
    let is_proven = branches.find_proven().is_ok();
    topology
        .machines
        .retain(|index, _| !is_proven && Some(index) > known.machines.keys().next_back());
    topology.nodes.retain(|_, address| topology.machines.contains_key(&address.machine));
    // Two branches may have given one name to different nodes.
    if let [branch] = &branches.branches[..] {
        topology = Topology::clone(&branch.placement.topology).union(&topology);
    }
    let topology = Arc::new(topology.union(known));
    if topology.nodes.len() == known.nodes.len() {
        return None;
    }
    if catalog.placement.is_some() {
        return Some(vec![Change::ExtendTopology(topology)]);
    }
    let world = branches.branches[0].placement.world;
    let placement = Placement { world, ..build_empty_placement(&topology, &config.settings) };
    Some(vec![Change::SetPlacement(Box::new(placement)), Change::StartReconstruction])
}
