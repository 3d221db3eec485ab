//! Admits a server only once it has shown that it reaches the members.
//!
//! An empty member has no traffic, so a broken link would show only after it got shards, and cost a
//! rollback. Every candidate is probed, because a new leader does not know which were banned.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Incarnation, NodeId};
use worldcut_protocol::protocol::Lane;
use worldcut_protocol::protocol::probe::{Probe, ProbePath};

use super::health::Health;
use super::links::Link;

/// The most links of one candidate that are probed in one period.
const MAX_PROBE_COUNT: usize = 64;
/// Many candidates, as after a zone's return, share this many probes, but each gets at least the minimum.
const SHARED_PROBE_COUNT: usize = 4_096;
const MIN_PROBE_COUNT: usize = 8;

struct Candidate {
    incarnation: Incarnation,
    start_time: Duration,
    next_send_time: Duration,
    /// The peers that have had a probe, which may still be on its way.
    probed: BTreeSet<NodeId>,
    reached: BTreeSet<NodeId>,
    /// The required peers that were not in `reached` at the last reconciliation.
    missing: Vec<NodeId>,
}

#[derive(Default)]
pub(super) struct Admissions {
    candidates: BTreeMap<NodeId, Candidate>,
}

impl Admissions {
    /// Follows `candidates`, each of which must reach `list_peers` of it. Returns the probes to send.
    pub(super) fn reconcile<I: Iterator<Item = (NodeId, Lane)>>(
        &mut self,
        candidates: impl Iterator<Item = (NodeId, Incarnation)>,
        list_peers: impl Fn(NodeId) -> I,
        health: &Health,
    ) -> Vec<(Link, ProbePath)> {
        let (clock, mut previous) = (health.clock, std::mem::take(&mut self.candidates));
        let (candidates, mut due) = (Vec::from_iter(candidates), Vec::new());
        let max_count =
            (SHARED_PROBE_COUNT / candidates.len().max(1)).clamp(MIN_PROBE_COUNT, MAX_PROBE_COUNT);
        for (server, incarnation) in candidates {
            let known = previous.remove(&server).filter(|known| known.incarnation == incarnation);
            let mut candidate = known.unwrap_or_else(|| Candidate {
                incarnation,
                start_time: clock,
                next_send_time: clock,
                probed: BTreeSet::new(),
                reached: BTreeSet::new(),
                missing: Vec::new(),
            });
            let missing = list_peers(server).filter(|(peer, _)| !candidate.reached.contains(peer));
            let missing: Vec<_> = missing.collect();
            if clock >= candidate.next_send_time {
                let is_new = |(peer, _): &&(NodeId, Lane)| !candidate.probed.contains(peer);
                let (new, repeated): (Vec<&_>, _) = missing.iter().partition(is_new);
                // Once every peer has had a probe, the period grows with the wait, so that a lasting
                // partition costs few messages.
                let period = match new.len() > max_count {
                    true => Duration::ZERO,
                    false => (clock - candidate.start_time) / 4,
                };
                candidate.next_send_time =
                    clock + period.clamp(health.get_probe_period(), health.timeout / 2);
                let peers = new.into_iter().chain(repeated).take(max_count);
                candidate.probed.extend(peers.clone().map(|(peer, _)| peer));
                due.extend(peers.map(|(peer, lane)| ((server, *peer), ProbePath::Link(*lane))));
            }
            candidate.missing = missing.into_iter().map(|(peer, _)| peer).collect();
            self.candidates.insert(server, candidate);
        }
        due
    }

    pub(super) fn handle_probe(&mut self, probe: &Probe) {
        if let Some(candidate) = self.candidates.get_mut(&probe.server)
            && probe.send_time >= candidate.start_time
            && matches!(probe.path, ProbePath::Link(lane) if lane != Lane::Control)
        {
            candidate.reached.insert(probe.peer);
        }
    }

    pub(super) fn has_reached(&self, server: NodeId, peer: NodeId) -> bool {
        self.candidates.get(&server).is_some_and(|candidate| candidate.reached.contains(&peer))
    }

    pub(super) fn has_passed(&self, server: NodeId) -> bool {
        self.candidates.get(&server).is_some_and(|candidate| candidate.missing.is_empty())
    }

    /// Returns the peers that `server` has failed to reach for longer than the failure timeout.
    pub(super) fn list_unreached(&self, server: NodeId, health: &Health) -> &[NodeId] {
        let is_overdue = |it: &&Candidate| health.clock > it.start_time + health.timeout;
        self.candidates.get(&server).filter(is_overdue).map_or(&[], |it| &it.missing)
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::Role;
    use worldcut_protocol::node::Time;

    use super::*;

    #[test]
    fn a_thousand_links_are_all_probed_within_the_failure_timeout() {
        let (mut admissions, mut health) =
            (Admissions::default(), Health::new(Time::ZERO, &Default::default()));
        let list_peers =
            |_| (1..=1_000).map(|index| (NodeId::new(Role::Server, index), Lane::World));
        let mut links = BTreeSet::new();
        while health.clock < health.timeout {
            let newcomers = [(NodeId::new(Role::Server, 0), 1)].into_iter();
            let probes = admissions.reconcile(newcomers, list_peers, &health);
            assert!(probes.len() <= MAX_PROBE_COUNT);
            links.extend(probes.into_iter().map(|(link, _)| link));
            health.clock += health.get_probe_period();
        }
        assert_eq!(links.len(), 1_000);
    }

    #[test]
    fn the_servers_of_a_returned_zone_share_a_limit_on_probes() {
        let (mut admissions, health) =
            (Admissions::default(), Health::new(Time::ZERO, &Default::default()));
        let list_servers =
            |indices: std::ops::Range<u32>| indices.map(|it| NodeId::new(Role::Server, it));
        let list_peers = |_| list_servers(0..667).map(|peer| (peer, Lane::World));
        let probes =
            admissions.reconcile(list_servers(667..1_000).map(|it| (it, 1)), list_peers, &health);
        assert!((SHARED_PROBE_COUNT / 2..=SHARED_PROBE_COUNT).contains(&probes.len()));
    }
}
