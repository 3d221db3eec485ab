//! Decides how statuses, directives and placements travel when the cluster has relays.
//!
//! On direct connections the leader would handle over ten packets for each server and snapshot. A
//! relay carries the same messages in packets that it exchanges with its nodes anyway, and in one
//! stream to the leader. The leader answers through the relay that brought a node's last status.
//!
//! Silence on this path would cause a rollback, so both ends add a direct copy as soon as the
//! other has not been heard through a relay for a fraction of the failure timeout.

use std::time::Duration;

use foldhash::HashMap;
use tokio::time::Instant;
use worldcut_core::ids::{NodeId, Role};
use worldcut_core::protocol::Message;

/// The longest silence of the relayed path before direct copies start, however long the timeout.
const MAX_SILENCE: Duration = Duration::from_millis(500);

/// Returns whether `message` is one that the leader exchanges with every node.
pub fn is_relayable(message: &Message) -> bool {
    matches!(
        message,
        Message::Directive(_)
            | Message::Placement(_)
            | Message::Preload(_)
            | Message::ServerStatus(_)
            | Message::BatchTotal(_)
            | Message::StoreStatus(_)
            | Message::GatewayStatus(_)
            | Message::Telemetry(_)
    )
}

struct Path {
    relay: NodeId,
    last_relayed_arrival: Instant,
    /// The peer is a node that sends direct copies, so it does not hear this manager.
    last_direct_arrival: Option<Instant>,
}

/// A node's paths to the managers, or a manager's paths to the nodes.
pub struct ControlPaths {
    paths: HashMap<NodeId, Path>,
    max_silence: Duration,
}

impl ControlPaths {
    pub fn new(failure_timeout: Duration) -> Self {
        Self { paths: HashMap::default(), max_silence: MAX_SILENCE.min(failure_timeout / 4) }
    }

    pub fn record_relayed_arrival(&mut self, now: Instant, from: NodeId, relay: NodeId) {
        let new_path = Path { relay, last_relayed_arrival: now, last_direct_arrival: None };
        let path = self.paths.entry(from).or_insert(new_path);
        (path.relay, path.last_relayed_arrival) = (relay, now);
    }

    /// Only a manager answers copies with copies. If both ends did, they would never stop.
    pub fn record_direct_arrival(&mut self, now: Instant, from: NodeId) {
        if let Some(path) = self.paths.get_mut(&from).filter(|_| from.role != Role::Manager) {
            path.last_direct_arrival = Some(now);
        }
    }

    /// Returns the relay through which `peer` was last heard, unless that was too long ago.
    pub fn find_relay(&self, now: Instant, peer: NodeId) -> Option<NodeId> {
        let path = self.paths.get(&peer)?;
        (now - path.last_relayed_arrival < self.max_silence).then_some(path.relay)
    }

    pub fn needs_direct_copy(&self, now: Instant, peer: NodeId) -> bool {
        let last_direct_arrival = self.paths.get(&peer).and_then(|path| path.last_direct_arrival);
        self.find_relay(now, peer).is_none()
            || last_direct_arrival.is_some_and(|time| now - time < self.max_silence / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(1_000);

    #[test]
    fn direct_copies_start_well_before_the_failure_timeout() {
        let [manager, relay] = [Role::Manager, Role::Gateway].map(|role| NodeId::new(role, 0));
        let (mut paths, now) = (ControlPaths::new(TIMEOUT), Instant::now());
        assert!(paths.needs_direct_copy(now, manager));
        paths.record_relayed_arrival(now, manager, relay);
        assert!(!paths.needs_direct_copy(now + TIMEOUT / 5, manager));
        assert!(paths.needs_direct_copy(now + TIMEOUT / 4, manager));
    }

    #[test]
    fn only_a_manager_answers_a_direct_copy_with_one() {
        let [manager, server, relay] =
            [Role::Manager, Role::Server, Role::Gateway].map(|role| NodeId::new(role, 0));
        let (mut paths, now) = (ControlPaths::new(TIMEOUT), Instant::now());
        for peer in [manager, server] {
            paths.record_relayed_arrival(now, peer, relay);
            paths.record_direct_arrival(now, peer);
        }
        assert!(!paths.needs_direct_copy(now, manager));
        assert!(paths.needs_direct_copy(now, server));
        assert!(!paths.needs_direct_copy(now + TIMEOUT / 5, server));
    }
}
