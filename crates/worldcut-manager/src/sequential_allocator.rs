//! Node allocation for tests of the manager and for the simulator.

use std::io;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::topology::{MachineIndex, NodeAddress, Topology};

use crate::NodeAllocator;

/// Gives a node the next index of its role, and no port.
pub struct SequentialAllocator;

impl NodeAllocator for SequentialAllocator {
    fn add_node(
        &self,
        topology: &mut Topology,
        role: Role,
        machine: MachineIndex,
    ) -> io::Result<NodeId> {
        let node = NodeId::new(role, topology.list_nodes(role).count() as u32);
        topology.nodes.insert(node, NodeAddress { machine, port: 0, public_port: None });
        Ok(node)
    }
}
