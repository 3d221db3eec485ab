//! Tells broken links between servers from overloaded ones.
//!
//! A server reports a peer that acknowledges nothing, but full queues cause that too. So the leader
//! probes the link on the control lane, which bypasses the relays and the world's queues. It counts
//! the link as broken only if those probes fail while reference probes through both servers return.
//! Overload slows both kinds alike, so the wait grows with the load.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::health::Health;
use crate::ids::NodeId;
use crate::protocol::Lane;
use crate::protocol::probe::{Probe, ProbePath};

/// The reference probes that must return, one after the other, while no other probe does.
const REFERENCE_COUNT: u32 = 8;

/// A link whose probes return counts as broken if it carries nothing for this many timeouts.
const STALL_TIMEOUTS: u32 = 15;

/// A server and one of its peers.
pub type Link = (NodeId, NodeId);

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
pub struct LinkTests {
    tests: BTreeMap<NodeId, LinkTest>,
}

impl LinkTests {
    /// Follows `reports`, each server's silent peers. Returns the links to probe now.
    pub fn review(
        &mut self,
        reports: &BTreeMap<NodeId, Vec<NodeId>>,
        health: &Health,
    ) -> Vec<Link> {
        let clock = health.clock;
        // A test outlasts its report, so that a server opens at most one connection per timeout.
        self.tests.retain(|server, test| {
            let is_reported = reports.get(server).is_some_and(|peers| peers.contains(&test.peer));
            test.is_reported &= is_reported;
            test.is_reported || clock < test.start_time + health.timeout
        });
        let mut due = Vec::new();
        for (server, peers) in reports {
            // The index spreads the probes over the peers.
            let test = self.tests.entry(*server).or_insert_with(|| LinkTest {
                peer: peers[server.index as usize % peers.len()],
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

    pub fn handle_probe(&mut self, probe: &Probe, health: &Health) {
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
            ProbePath::Link(_) | ProbePath::Reference => {}
        }
    }

    pub fn list_broken_links(&self, health: &Health) -> BTreeSet<Link> {
        let is_broken = |test: &LinkTest| {
            test.reference_count >= REFERENCE_COUNT
                || health.clock > test.start_time + health.timeout * STALL_TIMEOUTS
        };
        let broken = self.tests.iter().filter(|(_, test)| test.is_reported && is_broken(test));
        broken.map(|(server, test)| (*server, test.peer)).collect()
    }
}
