//! Finds the routing that a manager imposes on nodes which have started with another.
//!
//! Hosts that start at the same time cannot ask each other which routing to use.

use std::collections::BTreeMap;

use tokio::time::Instant;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::settings::TransportMode;

use super::telemetry::REPORT_PERIOD;

/// The values of `transport.mode` and `transport.relay_count`.
pub(crate) type Routing = (TransportMode, u32);

/// The last routing that each node has reported, and when.
#[derive(Default)]
pub(super) struct RoutingReports(BTreeMap<NodeId, (Instant, Routing)>);

impl RoutingReports {
    pub(super) fn record_routing(&mut self, now: Instant, node: NodeId, routing: Routing) {
        self.0.insert(node, (now, routing));
    }

    /// Returns the routing that at least half of `node_count` nodes have reported recently, so that
    /// neither a new leader nor a former one decides. The lowest node's wins a tie.
    pub(super) fn find_majority(&mut self, now: Instant, node_count: usize) -> Option<Routing> {
        self.0.retain(|_, (time, _)| now - *time < 2 * REPORT_PERIOD);
        let mut routings = Vec::from_iter(self.0.values().map(|(_, routing)| *routing));
        while let Some(&candidate) = routings.first() {
            if 2 * routings.extract_if(.., |it| *it == candidate).count() >= node_count {
                return Some(candidate);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::Role;

    use super::*;

    #[test]
    fn a_majority_needs_recent_reports_of_half_the_nodes() {
        let (direct, relay) = ((TransportMode::Direct, 0), (TransportMode::Relay, 0));
        let (now, mut reports) = (Instant::now(), RoutingReports::default());
        for (index, routing) in (0..).zip([direct, relay, relay]) {
            assert_eq!(reports.find_majority(now, 4), None);
            reports.record_routing(now, NodeId::new(Role::Store, index), routing);
        }
        assert_eq!(reports.find_majority(now, 4), Some(relay));
        assert_eq!(reports.find_majority(now + 2 * REPORT_PERIOD, 4), None);
    }
}
