//! Tells broken links between servers from overloaded ones.
//!
//! A server reports a peer that acknowledges nothing, but full queues cause that too. So the leader
//! probes the link on the control lane, which bypasses the routers and the world's queues. It counts
//! the link as broken only if those probes fail while reference probes through both servers return.
//! Overload slows both kinds alike, so the wait grows with the load.
//!
//! A link without traffic is never reported, and would cause another rollback at its first message.
//! So once a link is failing, the leader also tests the other links between the same two machines.

use std::cell::LazyCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Generation, NodeId};
use worldcut_protocol::protocol::Lane;
use worldcut_protocol::protocol::control::ServerStatus;
use worldcut_protocol::protocol::probe::{Probe, ProbePath};
use worldcut_protocol::timeouts::LINK_STALL_TIMEOUTS;
use worldcut_protocol::topology::{MachineIndex, Topology};

use super::health::Health;

/// The reference probes that must return, one after the other, while no other probe does.
const REFERENCE_COUNT: u32 = 8;
/// The most sibling links that are tested at a time, since each probe may open a connection.
const MAX_SIBLING_COUNT: usize = 256;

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

impl LinkTest {
    fn new(peer: NodeId, clock: Duration) -> Self {
        Self {
            peer,
            start_time: clock,
            awaited: None,
            next_send_time: clock,
            reference_count: 0,
            is_reported: true,
        }
    }

    /// Returns whether its probes are due, and then awaits them.
    fn start_due_probes(&mut self, health: &Health) -> bool {
        let is_due = self.is_reported && health.clock >= self.next_send_time;
        if is_due {
            self.awaited = Some(health.clock);
            self.next_send_time = health.clock + health.timeout / 4;
        }
        is_due
    }

    /// Returns whether `probe` shows that the link works.
    fn handle_probe(&mut self, probe: &Probe, health: &Health) -> bool {
        match probe.path {
            _ if self.peer != probe.peer || probe.send_time < self.start_time => {}
            ProbePath::Link(Lane::Control) => {
                (self.awaited, self.reference_count) = (None, 0);
                self.next_send_time = health.clock + health.timeout / 2;
                return true;
            }
            ProbePath::Reference if self.awaited == Some(probe.send_time) => {
                (self.awaited, self.reference_count) = (None, self.reference_count + 1);
                self.next_send_time = probe.send_time + health.get_probe_period();
            }
            ProbePath::Link(_) | ProbePath::Reference | ProbePath::Echo => {}
        }
        false
    }
}

/// Two different machines, in ascending order.
type MachinePair = [MachineIndex; 2];

fn find_machine_pair((server, peer): Link, topology: &Topology) -> Option<MachinePair> {
    let (first, second) = (topology.get_machine(server)?, topology.get_machine(peer)?);
    (first != second).then(|| [first.min(second), first.max(second)])
}

/// Tests one link of each server that reports any, because a probe may open a connection.
#[derive(Default)]
pub(super) struct LinkTests {
    tests: BTreeMap<NodeId, LinkTest>,
    /// The other links between the machines of each failing link. A link that works is removed.
    siblings: BTreeMap<MachinePair, BTreeMap<Link, LinkTest>>,
    /// When most servers last lacked a working router. A link's stall counts only from then on.
    pub router_failure_time: Duration,
}

impl LinkTests {
    /// Follows `reports`, and returns the links to probe now.
    pub(super) fn reconcile(
        &mut self,
        reports: LinkReports,
        topology: &Topology,
        health: &Health,
    ) -> Vec<Link> {
        let clock = health.clock;
        // A test outlasts its report, so that a server opens at most one connection per timeout.
        self.tests.retain(|server, test| {
            test.is_reported &= reports.contains((*server, test.peer));
            test.is_reported || clock < test.start_time + health.timeout
        });
        let mut due = Vec::new();
        for server in reports.statuses.keys() {
            let Some(peer) = reports.list_silent_peers(*server).next() else { continue };
            let test = self.tests.entry(*server).or_insert_with(|| LinkTest::new(peer, clock));
            if test.start_due_probes(health) {
                due.push((*server, test.peer));
            }
        }
        self.reconcile_siblings(reports.statuses, topology, clock);
        let siblings = self.siblings.values_mut().flatten();
        due.extend(siblings.filter_map(|(link, it)| it.start_due_probes(health).then_some(*link)));
        due
    }

    /// The tests of siblings start halfway through that of a failing link, so they delay no ban.
    fn reconcile_siblings(&mut self, statuses: &Statuses, topology: &Topology, clock: Duration) {
        let is_failing =
            |it: &LinkTest| it.is_reported && it.reference_count >= REFERENCE_COUNT / 2;
        let failing = self.tests.iter().filter(|(_, test)| is_failing(test));
        let failing = BTreeSet::from_iter(failing.map(|(server, test)| (*server, test.peer)));
        let pairs = failing.iter().filter_map(|link| find_machine_pair(*link, topology));
        let pairs = BTreeSet::from_iter(pairs);
        self.siblings.retain(|pair, tests| {
            tests
                .retain(|link, _| statuses.contains_key(&link.0) && statuses.contains_key(&link.1));
            pairs.contains(pair)
        });
        let servers = LazyCell::new(|| {
            let mut servers = BTreeMap::<_, Vec<NodeId>>::new();
            for server in statuses.keys() {
                servers.entry(topology.get_machine(*server)).or_default().push(*server);
            }
            servers
        });
        let mut link_count: usize = self.siblings.values().map(BTreeMap::len).sum();
        for pair in pairs {
            let Entry::Vacant(entry) = self.siblings.entry(pair) else { continue };
            let [first, second] = pair.map(|machine| &servers[&Some(machine)]);
            let links = first.iter().flat_map(|it| second.iter().map(|peer| (*it, *peer)));
            let links = links
                .filter(|link| !failing.contains(link) && !failing.contains(&(link.1, link.0)))
                .take(MAX_SIBLING_COUNT - link_count);
            let tests = links.map(|link| (link, LinkTest::new(link.1, clock)));
            link_count += entry.insert(tests.collect()).len();
        }
    }

    pub(super) fn handle_probe(&mut self, probe: &Probe, health: &Health) {
        if let Some(test) = self.tests.get_mut(&probe.server) {
            test.handle_probe(probe, health);
        }
        let link = (probe.server, probe.peer);
        for tests in self.siblings.values_mut() {
            if tests.get_mut(&link).is_some_and(|test| test.handle_probe(probe, health)) {
                tests.remove(&link);
            }
        }
    }

    /// Returns whether a sibling link has neither passed nor failed its test yet.
    pub(super) fn is_testing_siblings(&self) -> bool {
        self.siblings.values().flatten().any(|(_, test)| test.reference_count < REFERENCE_COUNT)
    }

    /// Lists the siblings of the `broken` links that are broken too.
    pub(super) fn list_broken_siblings(
        &self,
        broken: &BTreeSet<Link>,
        topology: &Topology,
    ) -> Vec<Link> {
        let pairs = broken.iter().filter_map(|link| find_machine_pair(*link, topology));
        let pairs = BTreeSet::from_iter(pairs);
        let tests = pairs.iter().filter_map(|pair| self.siblings.get(pair)).flatten();
        tests.filter(|(_, it)| it.reference_count >= REFERENCE_COUNT).map(|it| *it.0).collect()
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
