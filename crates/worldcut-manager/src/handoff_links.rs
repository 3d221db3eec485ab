//! Checks that a shard's server will reach a write quorum after a handoff, or without a store that
//! retires or whose machine leaves.
//!
//! A preload needs only one store, and a quorum hides one broken link. So a broken link would show
//! after the change, and cost a rollback.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, ShardId};
use worldcut_protocol::protocol::Lane;
use worldcut_protocol::protocol::probe::{Probe, ProbePath};

use super::admission::Admissions;
use super::join_names;
use super::links::Link;
use super::observations::LeaderContext;

/// A server and the index of a replica group.
pub(super) type GroupLink = (NodeId, u32);

/// The store that each replica group is about to retire, and the group's stores at that time.
type Retirements = BTreeMap<u32, (NodeId, Vec<NodeId>)>;

/// The most departures whose links are probed at once, since each probe visits every check.
const MAX_DEPARTURE_CHECKS: usize = 64;

/// A departure that has not been asked about for this long is abandoned, and so is its verified check.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(3);

/// The stores on which no server may count for a write quorum.
#[derive(Default)]
struct LeavingStores {
    retirements: Retirements,
    /// The stores of machines that are about to leave, and the time of the last request for each.
    departures: BTreeMap<NodeId, Duration>,
}

/// Probes links until each has reached a write quorum.
#[derive(Default)]
struct PendingLinks {
    links: BTreeSet<GroupLink>,
    probes: Admissions,
}

impl PendingLinks {
    /// Removes the links that work or whose server has left, and returns the probes to send.
    fn reconcile(
        &mut self,
        context: LeaderContext,
        leaving: &LeavingStores,
    ) -> Vec<(Link, ProbePath)> {
        let LeaderContext { placement, health, .. } = context;
        let mut stores_by_server = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        self.links.retain(|(server, index)| {
            let group = &placement.groups[*index as usize];
            let stores = list_staying_stores(context, leaving, *index);
            let stores = stores.filter(|store| health.is_writable(*store));
            let count = stores.clone().filter(|it| self.probes.has_reached(*server, *it)).count();
            let is_pending = placement.members.contains_key(server)
                && count < group.get_quorum().min(stores.clone().count());
            if is_pending {
                stores_by_server.entry(*server).or_default().extend(stores);
            }
            is_pending
        });
        let servers = stores_by_server.keys().map(|it| (*it, placement.members[it].incarnation));
        let list_stores = |server| stores_by_server[&server].iter().map(|it| (*it, Lane::Archive));
        self.probes.reconcile(servers, list_stores, health)
    }
}

/// The steps of a handoff before which its links are verified.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MoveStep {
    Preload,
    LastCut,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Handoff(MoveStep),
    Retirement {
        group: u32,
    },
    /// It is named after the first of its stores.
    Departure(NodeId),
}

struct LinkCheck {
    links: BTreeSet<GroupLink>,
    start_time: Duration,
    pending: PendingLinks,
}

#[derive(Default)]
pub(super) struct HandoffLinks {
    checks: BTreeMap<Subject, LinkCheck>,
    leaving: LeavingStores,
    /// The links that were still pending after a failure timeout.
    failed: PendingLinks,
    pub due_probes: Vec<(Link, ProbePath)>,
}

impl HandoffLinks {
    pub(super) fn reconcile(&mut self, context: LeaderContext) {
        let LeaderContext { placement, health, .. } = context;
        self.leaving
            .retirements
            .retain(|group, (_, it)| placement.groups[*group as usize].stores == *it);
        self.leaving.departures.retain(|_, time| health.clock <= *time + DEPARTURE_TIMEOUT);
        for check in self.checks.values_mut() {
            self.due_probes.extend(check.pending.reconcile(context, &self.leaving));
        }
        let expired = self.checks.extract_if(.., |subject, check| match subject {
            Subject::Departure(store) if !self.leaving.departures.contains_key(store) => {
                check.pending.links.clear();
                true
            }
            // A tool collects the result with its next request.
            Subject::Departure(_) if check.pending.links.is_empty() => false,
            _ => health.clock > check.start_time + health.timeout,
        });
        for link in Vec::from_iter(expired.flat_map(|(_, check)| check.pending.links)) {
            tracing::warn!("{}", self.describe_failure(context, link));
            self.failed.links.insert(link);
            // An earlier probe of one of its stores must not count for this link.
            self.failed.probes = Admissions::default();
        }
        self.due_probes.extend(self.failed.reconcile(context, &self.leaving));
    }

    /// Returns whether probes have just verified the links that `moves` need. Otherwise they are
    /// being probed, and the caller repeats the call until then or until one has failed.
    pub(super) fn verify_moves(
        &mut self,
        context: LeaderContext,
        step: MoveStep,
        moves: &BTreeMap<ShardId, NodeId>,
    ) -> bool {
        let links = moves.iter().map(|(shard, target)| get_link(context, *shard, *target));
        self.verify_links(context, Subject::Handoff(step), links.collect())
    }

    /// Like [`Self::verify_moves`], for the links of the `servers` of `group` without `store`. The
    /// balancer moves the shards of those that fail.
    pub(super) fn verify_retirement(
        &mut self,
        context: LeaderContext,
        group: u32,
        store: NodeId,
        servers: &[NodeId],
    ) -> bool {
        let LeaderContext { placement, health, .. } = context;
        if !health.is_writable(store) {
            return true;
        }
        let subject = Subject::Retirement { group };
        let retirement = (store, placement.groups[group as usize].stores.clone());
        if self.leaving.retirements.insert(group, retirement.clone()) != Some(retirement) {
            self.checks.remove(&subject);
        }
        let servers = servers.iter().filter(|server| health.is_up(**server));
        let links = BTreeSet::from_iter(servers.map(|server| (*server, group)));
        links.is_disjoint(&self.failed.links) && self.verify_links(context, subject, links)
    }

    /// Like [`Self::verify_retirement`], for `links` without any of `stores`, which is not empty.
    pub(super) fn verify_departure(
        &mut self,
        context: LeaderContext,
        stores: &[NodeId],
        links: BTreeSet<GroupLink>,
    ) -> bool {
        let subject = Subject::Departure(stores[0]);
        for store in stores {
            if self.leaving.departures.insert(*store, context.health.clock).is_none() {
                self.checks.remove(&subject);
            }
        }
        let departure_checks =
            self.checks.keys().rev().take_while(|it| matches!(it, Subject::Departure(_)));
        (self.checks.contains_key(&subject) || departure_checks.count() < MAX_DEPARTURE_CHECKS)
            && links.iter().all(|link| !self.failed.links.contains(link))
            && self.verify_links(context, subject, links)
    }

    fn verify_links(
        &mut self,
        context: LeaderContext,
        subject: Subject,
        links: BTreeSet<GroupLink>,
    ) -> bool {
        let previous = self.checks.remove(&subject).filter(|check| check.links == links);
        let check = previous.unwrap_or_else(|| {
            let mut pending = PendingLinks { links: links.clone(), ..PendingLinks::default() };
            self.due_probes.extend(pending.reconcile(context, &self.leaving));
            LinkCheck { links, start_time: context.health.clock, pending }
        });
        let is_verified = check.pending.links.is_empty();
        if !is_verified {
            self.checks.insert(subject, check);
        }
        is_verified
    }

    pub(super) fn get_failed_links(&self) -> &BTreeSet<GroupLink> {
        &self.failed.links
    }

    pub(super) fn has_failed(
        &self,
        context: LeaderContext,
        shard: ShardId,
        target: NodeId,
    ) -> bool {
        self.failed.links.contains(&get_link(context, shard, target))
    }

    /// Returns whether the owner of `shard` is being emptied, or is about to lose its stores.
    pub(super) fn must_move(&self, context: LeaderContext, shard: ShardId) -> bool {
        let owner = context.placement.shards[shard.to_index()].server;
        !context.catalog.is_assignable(owner) || self.has_failed(context, shard, owner)
    }

    /// Returns whether a handoff may have been waiting for `probe`.
    pub(super) fn handle_probe(&mut self, probe: &Probe) -> bool {
        self.failed.probes.handle_probe(probe);
        let count_checks = |links: &Self| {
            let checks = links.checks.range(..=Subject::Handoff(MoveStep::LastCut));
            checks.filter(|(_, it)| it.pending.probes.has_reached(probe.server, probe.peer)).count()
        };
        let old_count = count_checks(self);
        self.checks.values_mut().for_each(|check| check.pending.probes.handle_probe(probe));
        count_checks(self) > old_count
    }

    /// Describes the failed links to the groups of shards that wait to leave their server.
    pub(super) fn list_warnings(&self, context: LeaderContext) -> BTreeSet<String> {
        let shards = context.placement.topology.map.list_shards().zip(&context.placement.shards);
        let waiting = shards.filter(|(shard, _)| self.must_move(context, *shard));
        let groups = BTreeSet::from_iter(waiting.map(|(_, shard)| shard.group));
        let links = self.failed.links.iter().filter(|(_, group)| groups.contains(group));
        links.map(|link| self.describe_failure(context, *link)).collect()
    }

    fn describe_failure(&self, context: LeaderContext, (server, group): GroupLink) -> String {
        let stores = join_names(list_staying_stores(context, &self.leaving, group));
        format!("{server} cannot take shards: it reaches too few of {stores}")
    }
}

/// Lists the owners and the targets of the shards of each group, with repeats.
pub(super) fn list_group_servers(context: LeaderContext) -> Vec<Vec<NodeId>> {
    let placement = context.placement;
    let targets = placement.list_moves().map(|(shard, it)| get_link(context, shard, it));
    let mut servers = vec![Vec::new(); placement.groups.len()];
    for (server, group) in placement.shards.iter().map(|it| (it.server, it.group)).chain(targets) {
        servers[group as usize].push(server);
    }
    servers
}

fn get_link(context: LeaderContext, shard: ShardId, target: NodeId) -> GroupLink {
    (target, context.placement.shards[shard.to_index()].group)
}

fn list_staying_stores(
    context: LeaderContext,
    leaving: &LeavingStores,
    group: u32,
) -> impl Iterator<Item = NodeId> + Clone + use<> {
    let surplus = leaving.retirements.get(&group).map(|(store, _)| *store);
    let group = &context.placement.groups[group as usize];
    let mut stores = group.stores.clone();
    stores.retain(|store| Some(*store) != surplus);
    let stays = |store: &NodeId| !leaving.departures.contains_key(store);
    let staying = stores.iter().filter(|it| stays(it) && context.health.is_writable(**it));
    // Departures that would leave no quorum must not weaken a check.
    if staying.count() >= group.get_quorum() {
        stores.retain(stays);
    }
    stores.into_iter()
}
