//! Tells broken links between servers from overloaded ones.
//!
//! A server reports a peer that acknowledges nothing, but full queues cause that too. So the leader
//! probes the link on the control lane, which bypasses the routers and the world's queues. It counts
//! the link as broken only if those probes fail while reference probes through both servers return.
//! Overload slows both kinds alike, so the wait grows with the load.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Generation, NodeId};
use worldcut_protocol::protocol::Lane;
use worldcut_protocol::protocol::control::ServerStatus;
use worldcut_protocol::protocol::probe::{Probe, ProbePath};
use worldcut_protocol::timeouts::LINK_STALL_TIMEOUTS;

use super::health::Health;

/// The reference probes that must return, one after the other, while no other probe does.
const REFERENCE_COUNT: u32 = 8;

/// A server and one of its peers.
pub(super) type Link = (NodeId, NodeId);

/// The last status of each member that could be banned.
pub(super) type Statuses<'a> = BTreeMap<NodeId, &'a ServerStatus>;

/// The silent peers that servers report. Under overload each reports nearly all the others, so a
/// reconciliation must not look up every one.
#[derive(Clone, Copy)]
pub(super) struct LinkReports<'a> {
    pub statuses: &'a Statuses<'a>,
    pub generation: Generation,
}

impl<'a> LinkReports<'a> {
    fn get_unreachable(self, server: NodeId) -> &'a [NodeId] {
        let status = self.statuses.get(&server).filter(|it| it.generation == self.generation);
        status.map_or(&[], |status| &status.unreachable)
    }

    fn contains(self, (server, peer): Link) -> bool {
        self.statuses.contains_key(&peer) && self.get_unreachable(server).contains(&peer)
    }

    /// Each server's list starts at another index, which spreads the probes over the peers.
    pub(super) fn list_silent_peers(self, server: NodeId) -> impl Iterator<Item = NodeId> {
        let nodes = self.get_unreachable(server);
        let (last, first) = nodes.split_at(server.index as usize % nodes.len().max(1));
        first.iter().chain(last).copied().filter(move |peer| self.statuses.contains_key(peer))
    }
}

struct LinkTest {
    peer: NodeId,
    start_time: Duration,
    /// The send time of the newest probes, until their reference returns.
    awaited: Option<Duration>,
    next_send_time: Duration,
    /// The references that have returned since the last probe of the link itself did.
    reference_count: u32,
    is_reported: bool,
}

/// Tests one link of each server that reports any, because a probe may open a connection.
#[derive(Default)]
pub(super) struct LinkTests {
    tests: BTreeMap<NodeId, LinkTest>,
    /// When most servers last lacked a working router. A link's stall counts only from then on.
    pub router_failure_time: Duration,
}

impl LinkTests {
    /// Follows `reports`, and returns the links to probe now.
    pub(super) fn reconcile(&mut self, reports: LinkReports, health: &Health) -> Vec<Link> {
        let clock = health.clock;
        // A test outlasts its report, so that a server opens at most one connection per timeout.
        self.tests.retain(|server, test| {
            test.is_reported &= reports.contains((*server, test.peer));
            test.is_reported || clock < test.start_time + health.timeout
        });
        let mut due = Vec::new();
        for server in reports.statuses.keys() {
            let Some(peer) = reports.list_silent_peers(*server).next() else { continue };
            let test = self.tests.entry(*server).or_insert_with(|| LinkTest {
                peer,
                start_time: clock,
                awaited: None,
                next_send_time: clock,
                reference_count: 0,
                is_reported: true,
            });
            if test.is_reported && clock >= test.next_send_time {
                (test.awaited, test.next_send_time) = (Some(clock), clock + health.timeout / 4);
                due.push((*server, test.peer));
            }
        }
        due
    }

    pub(super) fn handle_probe(&mut self, probe: &Probe, health: &Health) {
        let Some(test) = self.tests.get_mut(&probe.server) else { return };
        match probe.path {
            _ if test.peer != probe.peer || probe.send_time < test.start_time => {}
            ProbePath::Link(Lane::Control) => {
                (test.awaited, test.reference_count) = (None, 0);
                test.next_send_time = health.clock + health.timeout / 2;
            }
            ProbePath::Reference if test.awaited == Some(probe.send_time) => {
                (test.awaited, test.reference_count) = (None, test.reference_count + 1);
                test.next_send_time = probe.send_time + health.get_probe_period();
            }
            ProbePath::Link(_) | ProbePath::Reference | ProbePath::Echo => {}
        }
    }

    pub(super) fn list_broken_links(&self, health: &Health) -> BTreeSet<Link> {
        let is_broken = |test: &LinkTest| {
            test.reference_count >= REFERENCE_COUNT
                || health.clock
                    > test.start_time.max(self.router_failure_time)
                        + health.timeout * LINK_STALL_TIMEOUTS
        };
        let broken = self.tests.iter().filter(|(_, test)| test.is_reported && is_broken(test));
        broken.map(|(server, test)| (*server, test.peer)).collect()
    }
}
