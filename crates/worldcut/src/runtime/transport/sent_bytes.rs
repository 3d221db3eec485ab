//! Counts the bytes that this process sends, by how far their receiver is.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::telemetry::SentBytes;
use worldcut_protocol::topology::Topology;

/// Indexed by [`Destination`].
static TOTALS: [AtomicU64; 4] = [const { AtomicU64::new(0) }; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Destination {
    /// A node of the same machine, or a tool.
    Uncounted,
    SameRack,
    OtherRack,
    Client,
}

impl Destination {
    pub(super) fn classify_peer(topology: &Topology, from: NodeId, to: NodeId) -> Self {
        let locate_node = |node| {
            let machine = topology.get_machine(node)?;
            Some((machine, topology.machines.get(&machine)?.rack))
        };
        match (locate_node(from), locate_node(to)) {
            (Some((_, from_rack)), Some((_, to_rack))) if from_rack != to_rack => Self::OtherRack,
            (Some(from), Some(to)) if from != to => Self::SameRack,
            _ => Self::Uncounted,
        }
    }

    pub(crate) fn add_bytes(self, byte_count: usize) {
        TOTALS[self as usize].fetch_add(byte_count as u64, Relaxed);
    }
}

pub(crate) fn read_sent_bytes() -> SentBytes {
    let [_, same_rack, other_racks, clients] = TOTALS.each_ref().map(|total| total.load(Relaxed));
    SentBytes { same_rack, other_racks, clients }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::Role;
    use worldcut_protocol::topology::{Machine, WorldMap};

    use super::*;

    #[test]
    fn a_peer_is_classified_by_its_machine_and_rack() {
        let machines = [0, 0, 1].map(|rack| Machine { host: "127.0.0.1".into(), rack });
        let topology = Topology::new(machines.into(), WorldMap::new(3, 1), |_| 0);
        for (role, index, expected) in [
            (Role::Store, 0, Destination::Uncounted),
            (Role::Store, 1, Destination::SameRack),
            (Role::Store, 2, Destination::OtherRack),
            (Role::Tool, 2, Destination::Uncounted),
        ] {
            let (from, to) = (NodeId::new(Role::Gateway, 0), NodeId::new(role, index));
            assert_eq!(Destination::classify_peer(&topology, from, to), expected, "{to}");
        }
    }
}
