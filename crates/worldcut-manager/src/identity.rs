//! Gives the world its id, and tracks the nodes that have the data of another world.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::ids::{Incarnation, NodeId};
use worldcut_protocol::lineage::WorldId;
use worldcut_protocol::node::{ForeignPeer, Time};
use worldcut_protocol::protocol::admin::ClusterStatus;

use super::catalog::Change;

/// The driver repeats its report several times within this time, while the peer runs.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Identity {
    /// The id that this manager's directories have. It outlives a lost catalog.
    pub known_world: Option<WorldId>,
    /// Each node's last report, and its time.
    foreign_peers: BTreeMap<NodeId, (ForeignPeer, Time)>,
}

impl Identity {
    /// Names the world in each placement that does not: the first of a new world, of a catalog of
    /// format 1, or of one that `manager recover` has rebuilt.
    pub(super) fn assign_world(&self, incarnation: Incarnation, changes: &mut [Change]) {
        // Other generators of this process are seeded with the incarnation itself.
        let generate_id = || WorldId(Pcg64Mcg::seed_from_u64(!incarnation).random());
        for change in changes {
            if let Change::SetPlacement(placement) = change {
                placement.world.get_or_insert_with(|| self.known_world.unwrap_or_else(generate_id));
            }
        }
    }

    pub(super) fn record_foreign_peer(&mut self, now: Time, peer: ForeignPeer) {
        self.foreign_peers.insert(peer.node, (peer, now));
    }

    pub(super) fn report_foreign_peers(&mut self, now: Time, status: &mut ClusterStatus) {
        self.foreign_peers.retain(|_, (_, time)| now < *time + REPORT_LIFETIME);
        status.foreign_peers = self.foreign_peers.values().map(|(peer, _)| *peer).collect();
        status.warnings.extend(status.foreign_peers.iter().map(ForeignPeer::to_string));
    }
}
