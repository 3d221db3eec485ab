//! Checks that the servers that would take over lost shards reach those shards' stores.
//!
//! A server reports only the stores that it uses, so a broken link to another would show after the
//! rollback, and cost a second one. The probes run while a server is suspected, or while exits gather.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::Lane;
use worldcut_protocol::protocol::probe::{Probe, ProbePath};

use super::failover::{Targets, choose_targets};
use super::handoff_links::GroupLink;
use super::links::Link;
use super::observations::LeaderContext;

/// A server whose probes have taken this long gets shards only if no other can, until they return.
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);

/// A rollback waits for [`PROBE_TIMEOUT`] for each choice of servers, and this long for all of them.
const MAX_ROLLBACK_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct StoreLinks {
    start_time: Option<Duration>,
    /// For each server and replica group, the times of the first probes and of the next.
    tests: BTreeMap<GroupLink, (Duration, Duration)>,
    /// The links whose probes have returned. A store's link to itself stands for its echo.
    reached: BTreeSet<Link>,
    /// The servers that do not reach stores that answer the leader.
    pub avoided: BTreeSet<NodeId>,
    /// A rollback should wait for the probes of the servers that it would choose.
    pub is_awaited: bool,
}

impl StoreLinks {
    /// Tests the servers that would get the shards of `lost`, and returns the probes to send.
    pub(super) fn reconcile(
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
        let end_time = *self.start_time.get_or_insert(clock) + MAX_ROLLBACK_DELAY;
        let failed = self.tests.iter().filter(|(link, (start_time, _))| {
            clock >= *start_time + PROBE_TIMEOUT
                && !self.has_passed(context, **link)
                && list_stores(context, link.1).any(|it| self.reached.contains(&(it, it)))
        });
        let failed = Vec::from_iter(failed.map(|(link, _)| *link));
        self.avoided = failed.iter().map(|(server, _)| *server).collect();
        // The other servers of a machine are the next choices, and are likely to share its fault.
        let get_machine = |server: NodeId| placement.topology.get_machine(server);
        let machines = BTreeSet::from_iter(failed.iter().map(|it| (get_machine(it.0), it.1)));
        for server in placement.members.keys().filter(|server| !lost.contains(server)) {
            let machine = get_machine(*server);
            for (_, group) in machines.range((machine, 0)..=(machine, u32::MAX)) {
                self.tests.entry((*server, *group)).or_insert((clock, clock));
            }
        }
        self.is_awaited = false;
        for (shard, server) in choose_targets(context, lost, preloaded, &self.avoided) {
            let link = (server, placement.shards[shard.to_index()].group);
            let (start_time, _) = *self.tests.entry(link).or_insert((clock, clock));
            self.is_awaited |=
                clock < end_time.min(start_time + PROBE_TIMEOUT) && !self.has_passed(context, link);
        }
        for (link @ (server, group), (start_time, next_send_time)) in self.tests.clone() {
            if clock >= next_send_time && !self.has_passed(context, link) {
                let period = PROBE_TIMEOUT.max((clock - start_time) / 2);
                self.tests.insert(link, (start_time, clock + period));
                let stores = list_stores(context, group);
                due.extend(stores.clone().map(|store| ((store, store), ProbePath::Echo)));
                due.extend(stores.map(|store| ((server, store), ProbePath::Link(Lane::Archive))));
            }
        }
        due
    }

    /// Returns whether `server` has reached a quorum of `group`, or every store that answers.
    fn has_passed(&self, context: LeaderContext, (server, group): GroupLink) -> bool {
        let stores = list_stores(context, group);
        let echo_count = stores.clone().filter(|it| self.reached.contains(&(*it, *it))).count();
        let count = stores.clone().filter(|it| self.reached.contains(&(server, *it))).count();
        let quorum = context.placement.groups[group as usize].get_quorum();
        count >= echo_count.clamp(1, quorum).min(stores.count())
    }

    /// Returns whether a rollback may have been waiting only for `probe`.
    pub(super) fn handle_probe(&mut self, probe: &Probe) -> bool {
        matches!(probe.path, ProbePath::Echo | ProbePath::Link(Lane::Archive))
            && self.start_time.is_some_and(|time| probe.send_time >= time)
            && self.reached.insert((probe.server, probe.peer))
            && self.is_awaited
    }
}

/// Lists the stores of `group` that are up.
fn list_stores(context: LeaderContext<'_>, group: u32) -> impl Iterator<Item = NodeId> + Clone {
    let stores = context.placement.groups[group as usize].stores.iter().copied();
    stores.filter(move |store| context.health.is_up(*store))
}
