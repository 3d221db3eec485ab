//! The world that a process belongs to, and the worlds that its peers' handshakes have named.

use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock};

use tokio::sync::Notify;
use worldcut_core::ids::{NodeId, Role};
use worldcut_core::lineage::WorldId;
use worldcut_core::node::ForeignPeer;
use worldcut_core::protocol::Message;
use worldcut_core::protocol::admin::AdminReply;

/// A process starts without a world unless its directory names one, and keeps the first that it
/// adopts. Two processes with different worlds exchange nothing but hello messages.
#[derive(Default)]
pub(crate) struct WorldIdentity {
    world: OnceLock<WorldId>,
    adoption: Notify,
    /// The roles from whose hello messages this process adopts a world.
    source_roles: OnceLock<&'static [Role]>,
    /// The world in each node's latest hello.
    peer_worlds: Mutex<BTreeMap<NodeId, WorldId>>,
}

impl WorldIdentity {
    pub(crate) fn get_world(&self) -> Option<WorldId> {
        self.world.get().copied()
    }

    /// Does nothing if the process has a world.
    pub(crate) fn adopt_world(&self, world: Option<WorldId>) {
        if world.is_some_and(|world| self.world.set(world).is_ok()) {
            self.list_foreign_peers().into_iter().for_each(log_refusal);
            self.adoption.notify_waiters();
        }
    }

    pub(crate) fn set_source_roles(&self, roles: &'static [Role]) {
        _ = self.source_roles.set(roles);
    }

    /// Blocks the thread until the process has a world.
    pub(crate) fn wait_for_world(&self) -> WorldId {
        *self.world.wait()
    }

    /// Records the hello of `peer`, and fails if it names another world.
    pub(crate) fn check_hello(
        &self,
        peer: NodeId,
        world: Option<WorldId>,
    ) -> Result<(), ForeignPeer> {
        if self.source_roles.get().is_some_and(|roles| roles.contains(&peer.role)) {
            self.adopt_world(world);
        }
        let mut peer_worlds = self.peer_worlds.lock().unwrap();
        // A tool's id is random, so its entry would never be replaced.
        let recorded = world.filter(|_| peer.role != Role::Tool);
        let previous = match recorded {
            Some(world) => peer_worlds.insert(peer, world),
            None => peer_worlds.remove(&peer),
        };
        let Some(foreign) = world.and_then(|world| self.compare_world(peer, world)) else {
            return Ok(());
        };
        if previous != recorded {
            log_refusal(foreign);
        }
        Err(foreign)
    }

    /// Adopts the world of the placement in `message`, if it has one, and returns whether to
    /// deliver it. A leader whose catalog has no id yet is connected to the nodes of any world.
    pub(crate) fn admit_message(&self, message: &Message) -> bool {
        let placement = match message {
            Message::Placement(placement)
            | Message::AdminReply { reply: AdminReply::Pinned { placement, .. }, .. } => {
                Some(placement)
            }
            Message::AdminReply { reply: AdminReply::Status(status), .. } => {
                status.placement.as_ref()
            }
            _ => None,
        };
        let world = placement.and_then(|placement| placement.world);
        self.adopt_world(world);
        !matches!(message, Message::Placement(_)) || world == self.get_world()
    }

    pub(crate) fn list_foreign_peers(&self) -> Vec<ForeignPeer> {
        let peer_worlds = self.peer_worlds.lock().unwrap();
        peer_worlds.iter().filter_map(|(peer, world)| self.compare_world(*peer, *world)).collect()
    }

    /// Returns if this process adopts another world than the one in the hello of `peer`.
    pub(crate) async fn wait_until_foreign(&self, peer: NodeId) {
        let adoption = self.adoption.notified();
        if self.get_world().is_none() {
            adoption.await;
        }
        let world = self.peer_worlds.lock().unwrap().get(&peer).copied();
        if world.and_then(|world| self.compare_world(peer, world)).is_none() {
            std::future::pending().await
        }
    }

    fn compare_world(&self, node: NodeId, world: WorldId) -> Option<ForeignPeer> {
        let expected_world = self.get_world().filter(|expected| *expected != world)?;
        Some(ForeignPeer { node, world, expected_world })
    }
}

/// Both ends log this, and neither can tell which of them has the wrong directory.
fn log_refusal(ForeignPeer { node, world, expected_world }: ForeignPeer) {
    tracing::warn!("refusing {node}: its world is {world}, and this process's is {expected_world}");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the empty manager has adopted the foreign world")]
    fn known_issue_an_empty_manager_joins_the_world_of_most_managers() {
        let identity = WorldIdentity::default();
        identity.set_source_roles(&[Role::Manager]);
        for (peer, world) in [("manager-0", 2), ("manager-1", 1), ("manager-2", 1)] {
            _ = identity.check_hello(peer.parse().unwrap(), Some(WorldId(world)));
        }
        let is_correct = identity.get_world() == Some(WorldId(1));
        assert!(is_correct, "the empty manager has adopted the foreign world");
    }
}
