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

/// The most links that are tested for one rollback, and whose probes one reconciliation sends. A further
/// broken link costs a second rollback, but more probes would delay the first.
const MAX_TEST_COUNT: usize = 1_024;
const MAX_BATCH_SIZE: usize = 256;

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
        let (placement, clock) = (context.placement, context.health.clock);
        // If most members are lost, there is little choice.
        if lost.is_empty() || 2 * lost.len() >= placement.members.len() {
            *self = Self::default();
            return Vec::new();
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
        let neighbors = placement.members.keys().filter(|server| !lost.contains(server));
        let neighbors = neighbors.flat_map(|&server| {
            let machine = get_machine(server);
            machines
                .range((machine, 0)..=(machine, u32::MAX))
                .map(move |(_, group)| (server, *group))
        });
        let targets = choose_targets(context, lost, preloaded, &self.avoided).into_iter();
        let chosen = Vec::from_iter(
            targets.map(|(shard, it)| (it, placement.shards[shard.to_index()].group)),
        );
        let max_count = MAX_TEST_COUNT.min(self.tests.len() + MAX_BATCH_SIZE);
        for link in chosen.iter().copied().chain(neighbors) {
            if self.tests.len() < max_count {
                self.tests.entry(link).or_insert((clock, clock));
            }
        }
        self.is_awaited = clock < end_time
            && chosen.into_iter().any(|link| match self.tests.get(&link) {
                Some((start_time, _)) => {
                    clock < *start_time + PROBE_TIMEOUT && !self.has_passed(context, link)
                }
                None => self.tests.len() < MAX_TEST_COUNT,
            });
        let mut pending = Vec::from_iter(self.tests.iter().map(|(link, times)| (*times, *link)));
        pending.retain(|((_, send_time), link)| {
            clock >= *send_time && !self.has_passed(context, *link)
        });
        // The tests that have just started come first, since their timeouts run.
        pending.sort_by_key(|((start_time, send_time), _)| (*start_time != clock, *send_time));
        let mut links = BTreeSet::new();
        for ((start_time, _), link @ (server, group)) in pending.into_iter().take(MAX_BATCH_SIZE) {
            let period = PROBE_TIMEOUT.max((clock - start_time) / 2);
            self.tests.insert(link, (start_time, clock + period));
            links.extend(list_stores(context, group).flat_map(|it| [(it, it), (server, it)]));
        }
        let get_path = |(from, to): Link| {
            if from == to { ProbePath::Echo } else { ProbePath::Link(Lane::Archive) }
        };
        links.into_iter().map(|link| (link, get_path(link))).collect()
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
