//! Checks that the servers that would take over lost shards reach those shards' stores.
//!
//! A server reports only the stores that it uses, so a broken link to another would show after the
//! rollback, and cost a second one. The probes run while a server is suspected, or while exits gather.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::failover::{Targets, choose_targets};
use super::links::Link;
use super::observations::LeaderContext;
use crate::ids::NodeId;
use crate::protocol::Lane;
use crate::protocol::probe::{Probe, ProbePath};

/// A server whose probes have taken this long gets shards only if no other can, until they return.
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct StoreLinks {
    start_time: Option<Duration>,
    /// For each server and replica group, the times of the first probes and of the next.
    tests: BTreeMap<(NodeId, u32), (Duration, Duration)>,
    /// The links whose probes have returned. A store's link to itself stands for its echo.
    reached: BTreeSet<Link>,
    /// The servers that do not reach stores that answer the leader.
    pub avoided: BTreeSet<NodeId>,
    /// A rollback should wait for probes, which is so for [`PROBE_TIMEOUT`] at most.
    pub is_awaited: bool,
}

impl StoreLinks {
    /// Tests the servers that would get the shards of `lost`, and returns the probes to send.
    pub(super) fn review(
        &mut self,
        context: LeaderContext,
        lost: &BTreeSet<NodeId>,
        preloaded: &Targets,
    ) -> Vec<(Link, ProbePath)> {
        let (placement, clock, mut due) = (context.placement, context.health.clock, Vec::new());
        // If most members are lost, there is little choice.
        if lost.is_empty() || 2 * lost.len() >= placement.members.len() {
            *self = Self::default();
            return due;
        }
        let end_time = *self.start_time.get_or_insert(clock) + PROBE_TIMEOUT;
        for (shard, server) in choose_targets(context, lost, preloaded, &self.avoided) {
            let group = placement.shards[shard.to_index()].group;
            self.tests.entry((server, group)).or_insert((clock, clock));
        }
        (self.avoided, self.is_awaited) = (BTreeSet::new(), false);
        for (&(server, group), (start_time, next_send_time)) in &mut self.tests {
            let group = &placement.groups[group as usize];
            let stores = group.stores.iter().copied().filter(|it| context.health.is_up(*it));
            let echo_count = stores.clone().filter(|it| self.reached.contains(&(*it, *it))).count();
            let count = stores.clone().filter(|it| self.reached.contains(&(server, *it))).count();
            if count >= echo_count.clamp(1, group.get_quorum()).min(stores.clone().count()) {
                continue;
            }
            self.is_awaited = clock < end_time;
            if echo_count > 0 && clock >= *start_time + PROBE_TIMEOUT {
                self.avoided.insert(server);
            }
            if clock >= *next_send_time {
                *next_send_time = clock + PROBE_TIMEOUT.max((clock - *start_time) / 2);
                due.extend(stores.clone().map(|store| ((store, store), ProbePath::Echo)));
                due.extend(stores.map(|store| ((server, store), ProbePath::Link(Lane::Archive))));
            }
        }
        due
    }

    /// Returns whether a rollback may have been waiting only for `probe`.
    pub(super) fn handle_probe(&mut self, probe: &Probe) -> bool {
        matches!(probe.path, ProbePath::Echo | ProbePath::Link(Lane::Archive))
            && self.start_time.is_some_and(|time| probe.send_time >= time)
            && self.reached.insert((probe.server, probe.peer))
            && self.is_awaited
    }
}
