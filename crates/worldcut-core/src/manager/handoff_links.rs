//! Checks that the targets of a handoff reach a write quorum of the moving shards' stores.
//!
//! A preload needs only one store, so a broken link would show after the handoff, and cost a rollback.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::admission::Admissions;
use super::join_names;
use super::links::Link;
use super::observations::LeaderContext;
use crate::ids::{NodeId, ShardId};
use crate::protocol::Lane;
use crate::protocol::probe::{Probe, ProbePath};

/// A server and the index of a replica group.
pub(super) type GroupLink = (NodeId, u32);

/// Probes links until each has reached a write quorum.
#[derive(Default)]
struct PendingLinks {
    links: BTreeSet<GroupLink>,
    probes: Admissions,
}

impl PendingLinks {
    /// Removes the links that work or whose server has left, and returns the probes to send.
    fn review(&mut self, context: LeaderContext) -> Vec<(Link, ProbePath)> {
        let LeaderContext { placement, health, .. } = context;
        let mut stores_by_server = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        self.links.retain(|(server, index)| {
            let group = &placement.groups[*index as usize];
            let stores = group.stores.iter().copied().filter(|it| health.is_writable(*it));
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
        self.probes.review(servers, list_stores, health)
    }
}

struct LinkCheck {
    links: BTreeSet<GroupLink>,
    start_time: Duration,
    pending: PendingLinks,
}

#[derive(Default)]
pub(super) struct HandoffLinks {
    check: Option<LinkCheck>,
    /// The links that were still pending after a failure timeout.
    failed: PendingLinks,
    pub due_probes: Vec<(Link, ProbePath)>,
}

impl HandoffLinks {
    pub(super) fn review(&mut self, context: LeaderContext) {
        let health = context.health;
        if let Some(check) = &mut self.check {
            self.due_probes.extend(check.pending.review(context));
        }
        if let Some(check) = self.check.take_if(|it| health.clock > it.start_time + health.timeout)
        {
            for link in check.pending.links {
                tracing::warn!("{}", describe_failure(context, link));
                self.failed.links.insert(link);
                // An earlier probe of one of its stores must not count for this link.
                self.failed.probes = Admissions::default();
            }
        }
        self.due_probes.extend(self.failed.review(context));
    }

    /// Returns whether probes have just verified the links that `moves` need. Otherwise they are
    /// being probed, and the caller repeats the call until then or until one has failed.
    pub(super) fn verify_moves(
        &mut self,
        context: LeaderContext,
        moves: &BTreeMap<ShardId, NodeId>,
    ) -> bool {
        let links = moves.iter().map(|(shard, target)| get_link(context, *shard, *target));
        let links = BTreeSet::from_iter(links);
        if self.check.as_ref().is_none_or(|check| check.links != links) {
            let mut pending = PendingLinks { links: links.clone(), ..PendingLinks::default() };
            self.due_probes.extend(pending.review(context));
            self.check = Some(LinkCheck { links, start_time: context.health.clock, pending });
        }
        self.check.take_if(|check| check.pending.links.is_empty()).is_some()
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

    /// Returns whether a handoff may have been waiting for `probe`.
    pub(super) fn handle_probe(&mut self, probe: &Probe) -> bool {
        self.failed.probes.handle_probe(probe);
        let Some(LinkCheck { pending, .. }) = &mut self.check else { return false };
        let had_reached = pending.probes.has_reached(probe.server, probe.peer);
        pending.probes.handle_probe(probe);
        !had_reached && pending.probes.has_reached(probe.server, probe.peer)
    }

    /// Describes the failed links to the groups of shards that wait to leave their server.
    pub(super) fn list_warnings(&self, context: LeaderContext) -> BTreeSet<String> {
        let shards = context.placement.shards.iter();
        let waiting = shards.filter(|shard| !context.catalog.is_assignable(shard.server));
        let groups = BTreeSet::from_iter(waiting.map(|shard| shard.group));
        let links = self.failed.links.iter().filter(|(_, group)| groups.contains(group));
        links.map(|link| describe_failure(context, *link)).collect()
    }
}

fn get_link(context: LeaderContext, shard: ShardId, target: NodeId) -> GroupLink {
    (target, context.placement.shards[shard.to_index()].group)
}

fn describe_failure(context: LeaderContext, (server, group): GroupLink) -> String {
    let stores = join_names(&context.placement.groups[group as usize].stores);
    format!("{server} cannot take shards: it reaches too few of {stores}")
}
