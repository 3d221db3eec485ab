//! Finds servers that send heartbeats but keep snapshots from completing, and bans them for a time.
//!
//! After its ban a server must pass the probes of `admission`. A link that works now and then
//! passes them too, so each further ban lasts twice as long.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::protocol::Lane;
use worldcut_protocol::protocol::control::{LoadFailure, ServerStatus};
use worldcut_protocol::protocol::probe::{Probe, ProbePath};
use worldcut_protocol::timeouts::{SEAL_TIMEOUTS, SERVER_STALL_TIMEOUTS};

use super::admission::Admissions;
use super::builds::{self, Builds};
use super::health::Health;
use super::links::{Link, LinkReports, LinkTests, Statuses};
use super::lost_chains;
use super::observations::LeaderContext;

// These are multiples of the failure timeout.
const FIRST_BAN_TIMEOUTS: u32 = 5;
const MAX_BAN_TIMEOUTS: u32 = 300;

/// What a server has failed to do. A different value means that it has made progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stall {
    Leader { placement_version: u64 },
    Write,
    Read,
}

struct Ban {
    cause: String,
    end_time: Duration,
    duration: Duration,
    /// The server's `failed_stores`, which it forgets if it restarts.
    stores: BTreeMap<NodeId, Lane>,
}

#[derive(Default)]
pub(super) struct Evictions {
    bans: BTreeMap<NodeId, Ban>,
    link_tests: LinkTests,
    admissions: Admissions,
    builds: Builds,
    /// The servers that no link or stall gets banned, since no store has one of their shards.
    sole_holders: BTreeSet<NodeId>,
    /// Since when some link between members has been known to be broken.
    partition_time: Option<Duration>,
    stalls: BTreeMap<NodeId, (Stall, Duration)>,
    /// The oldest cut that is not sealed, and since when.
    unsealed: Option<(Epoch, Duration)>,
}

impl Evictions {
    /// Returns why `server` is banned, if it is.
    pub(super) fn get_cause(&self, server: NodeId, health: &Health) -> Option<&str> {
        let ban = self.bans.get(&server).filter(|ban| health.clock < ban.end_time);
        ban.map(|ban| ban.cause.as_str())
    }

    /// Returns whether `server`, which is not a member, may become one. A rollback takes the new
    /// process of a member without probes. Any other server may have been banned by an earlier leader.
    pub(super) fn is_admissible(
        &self,
        server: NodeId,
        is_rolling_back: bool,
        LeaderContext { placement, health, .. }: LeaderContext,
    ) -> bool {
        self.admissions.has_passed(server)
            || is_rolling_back
                && placement.members.contains_key(&server)
                && !self.bans.contains_key(&server)
                && health.servers[&server].status.failed_stores.is_empty()
                && self.admissions.list_unreached(server, health).is_empty()
    }

    /// Returns why `server` is kept out of the cluster, if it is.
    pub(super) fn describe_exclusion(&self, server: NodeId, health: &Health) -> Option<String> {
        let ban = self.get_cause(server, health);
        let ban = ban.map(|cause| format!("{server} is banned for now: {cause}"));
        let type_hash = self.builds.required_type_hash;
        ban.or_else(|| builds::describe_mismatch(server, type_hash, health)).or_else(|| {
            let peers = self.admissions.list_unreached(server, health);
            let names = super::join_names(peers);
            (!peers.is_empty()).then(|| format!("{server} cannot join until it reaches {names}"))
        })
    }

    pub(super) fn handle_probe(&mut self, probe: &Probe, health: &Health) {
        self.link_tests.handle_probe(probe, health);
        self.admissions.handle_probe(probe);
    }

    /// Reports a snapshot whose messages have not all arrived although every server is reachable.
    pub(super) fn find_lost_messages(&self, context: LeaderContext) -> Option<String> {
        let (epoch, since) = self.unsealed?;
        let delay = context.health.clock - since;
        (delay > context.health.timeout * SEAL_TIMEOUTS)
            .then(|| format!("snapshot {epoch}: messages are still missing after {delay:.0?}"))
    }

    fn collect_statuses<'a>(&self, context: LeaderContext<'a>) -> Statuses<'a> {
        let LeaderContext { placement, health, .. } = context;
        let candidates = placement.members.iter().filter(|(server, _)| {
            !health.is_nearly_lost(**server) && self.get_cause(**server, health).is_none()
        });
        Statuses::from_iter(candidates.filter_map(|(server, member)| {
            let status = &health.servers.get(server)?.status;
            (status.incarnation == member.incarnation).then_some((*server, status))
        }))
    }

    /// Returns the probes to send.
    pub(super) fn reconcile(&mut self, context: LeaderContext) -> Vec<(Link, ProbePath)> {
        let LeaderContext { placement, health, rounds, .. } = context;
        let statuses = self.collect_statuses(context);
        self.sole_holders = lost_chains::list_sole_holders(context);
        // If most servers lack a working router, no ban or rollback would deliver their messages.
        let congested = statuses.values().filter(|status| status.is_transport_congested);
        let are_routers_failing = 2 * congested.count() > statuses.len();
        if are_routers_failing {
            self.link_tests.router_failure_time = health.clock;
        }
        let mut probes = self.reconcile_links(context, &statuses);
        self.reconcile_stalls(context, &statuses);
        self.reconcile_builds(context, &statuses);
        probes.extend(self.reconcile_candidates(context, &statuses));
        let is_unexplained = rounds.sealed < rounds.cut
            && statuses.len() == placement.members.len()
            && self.sole_holders.is_empty()
            && !are_routers_failing;
        let last = self.unsealed.filter(|(epoch, _)| *epoch == rounds.sealed + 1);
        self.unsealed = is_unexplained.then(|| last.unwrap_or((rounds.sealed + 1, health.clock)));
        probes
    }

    fn reconcile_links(
        &mut self,
        context: LeaderContext,
        statuses: &Statuses,
    ) -> Vec<(Link, ProbePath)> {
        let reports = LinkReports { statuses, generation: context.placement.generation };
        let health = context.health;
        let links = self.link_tests.reconcile(reports, &context.placement.topology, health);
        let broken = self.link_tests.list_broken_links(health);
        self.partition_time =
            (!broken.is_empty()).then(|| self.partition_time.unwrap_or(health.clock));
        // The delay lets the other servers' tests finish, so that one rollback covers them all.
        let delay = health.timeout / if self.link_tests.is_testing_siblings() { 2 } else { 4 };
        if self.partition_time.is_some_and(|time| health.clock >= time + delay) {
            self.ban_partitioned_servers(context, reports, broken);
        }
        let paths = [ProbePath::Link(Lane::Control), ProbePath::Reference];
        links.into_iter().flat_map(|link| paths.map(|path| (link, path))).collect()
    }

    /// Bans an end of each `broken` link, and of its broken siblings. Only some links are tested, so
    /// all `reports` choose the end: the one that has the most silent peers.
    fn ban_partitioned_servers(
        &mut self,
        context: LeaderContext,
        reports: LinkReports,
        mut broken: BTreeSet<Link>,
    ) {
        let mut silent = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        broken.extend(self.link_tests.list_broken_siblings(&broken, &context.placement.topology));
        let reported = (reports.statuses.keys())
            .flat_map(|server| reports.list_silent_peers(*server).map(|peer| (*server, peer)));
        for (server, peer) in reported.chain(broken.iter().copied()) {
            silent.entry(server).or_default().insert(peer);
            silent.entry(peer).or_default().insert(server);
        }
        loop {
            let ends = broken.iter().flat_map(|link| [link.0, link.1]);
            let end = ends.filter(|it| !self.sole_holders.contains(it)).max_by_key(|it| {
                let is_empty = !context.rounds.is_essential(*it);
                (silent[it].len(), self.bans.contains_key(it), is_empty, *it)
            });
            let Some(server) = end else { return };
            let peers = silent.remove(&server).unwrap_or_default();
            silent.values_mut().for_each(|peers| _ = peers.remove(&server));
            broken.retain(|link| link.0 != server && link.1 != server);
            let cause =
                format!("{server} cannot exchange messages with {}", super::join_names(peers));
            self.ban_server(server, cause, BTreeMap::new(), context.health);
        }
    }

    /// Probes each server that could join, from and to `members` and the stores that it failed on.
    fn reconcile_candidates(
        &mut self,
        context: LeaderContext,
        members: &Statuses,
    ) -> Vec<(Link, ProbePath)> {
        let LeaderContext { placement, health, .. } = context;
        let is_banned =
            |server| self.bans.get(&server).is_some_and(|it| health.clock < it.end_time);
        let servers = health.servers.iter().map(|(id, record)| (*id, record.status.incarnation));
        let candidates = servers.filter(|(server, incarnation)| {
            let member = placement.members.get(server);
            member.is_none_or(|member| member.incarnation != *incarnation)
                && health.is_up(*server)
                && !is_banned(*server)
                && !placement.is_standby(*server)
        });
        // Members that have not reported to this leader yet, or will rejoin a running world.
        let pending = Vec::from_iter(placement.members.keys().copied().filter(|member| {
            !members.contains_key(member)
                && !health.has_exited(*member)
                && !health.is_nearly_lost(*member)
                && !is_banned(*member)
                && (health.get_incarnation(*member).is_none() || !members.is_empty())
        }));
        let list_peers = |server| {
            let mut stores = health.servers[&server].status.failed_stores.clone();
            stores.extend(self.bans.get(&server).into_iter().flat_map(|ban| &ban.stores));
            let peers = members.keys().map(|member| (*member, Lane::World)).chain(stores);
            let pending = pending.iter().filter(move |_| !placement.members.contains_key(&server));
            let pending = pending.map(|member| (*member, Lane::World));
            peers.filter(|(peer, _)| health.is_up(*peer)).chain(pending)
        };
        self.admissions.reconcile(candidates, list_peers, health)
    }

    fn reconcile_stalls(&mut self, context: LeaderContext, statuses: &Statuses) {
        let LeaderContext { placement, health, .. } = context;
        // A server is not evicted for waiting on a group that no server could use.
        let exempt_servers = LazyCell::new(|| {
            let groups = 0..placement.groups.len() as u32;
            let has_quorum =
                Vec::from_iter(groups.map(|it| context.get_replicas().has_write_quorum(it)));
            let shards = placement.topology.map.list_shards();
            let shards =
                shards.filter(|it| !has_quorum[placement.shards[it.to_index()].group as usize]);
            BTreeSet::from_iter(
                shards.flat_map(|it| [0, Epoch::MAX].map(|epoch| placement.get_owner(it, epoch))),
            )
        });
        let stalls = statuses.iter().filter_map(|(server, status)| {
            let stall = find_stall(context, status)?;
            let is_exempt = self.sole_holders.contains(server)
                || matches!(stall, Stall::Write | Stall::Read) && exempt_servers.contains(server);
            let last = self.stalls.get(server).filter(|(last, _)| *last == stall && !is_exempt);
            Some((*server, last.copied().unwrap_or((stall, health.clock))))
        });
        self.stalls = stalls.collect();
        // If most servers are stalled, the cause is not in them.
        if 2 * self.stalls.len() > statuses.len() {
            self.stalls.clear();
        }
        // Servers notice one fault at different times, and one rollback should cover them all.
        let max_stall = health.timeout * SERVER_STALL_TIMEOUTS;
        let is_rolling_back = placement.members.keys().any(|server| {
            let stall = self.stalls.get(server);
            let is_overdue = stall.is_some_and(|(_, since)| health.clock > *since + max_stall);
            (is_overdue || self.get_cause(*server, health).is_some())
                && context.rounds.is_essential(*server)
        });
        let max_stall = if is_rolling_back { health.timeout / 4 } else { max_stall };
        let is_overdue =
            |_: &NodeId, (_, since): &mut (Stall, Duration)| health.clock > *since + max_stall;
        for (server, (stall, _)) in self.stalls.extract_if(.., is_overdue).collect::<Vec<_>>() {
            let failure = match stall {
                Stall::Leader { .. } => "does not receive the leader's messages",
                Stall::Write => "cannot write to stores that are up",
                Stall::Read => "cannot read from stores that are up",
            };
            let stores = statuses[&server].failed_stores.clone();
            self.ban_server(server, format!("{server} {failure}"), stores, health);
        }
    }

    /// See [`builds::list_incompatible_servers`].
    fn list_incompatible_servers<'a>(
        &self,
        context: LeaderContext<'a>,
        statuses: &Statuses<'a>,
    ) -> BTreeMap<NodeId, &'a LoadFailure> {
        let health = context.health;
        let excluded = health.servers.iter().filter(|(server, _)| {
            context.catalog.get_fixed_type_hash().is_none()
                && !self.bans.contains_key(server)
                && !context.placement.is_standby(**server)
                && builds::describe_mismatch(**server, self.builds.required_type_hash, health)
                    .is_some()
        });
        builds::list_incompatible_servers(context, statuses, excluded.map(|(_, it)| &it.status))
    }

    /// Lists the members that the next generation replaces, whether or not they are banned yet.
    pub(super) fn list_evicted_servers(&self, context: LeaderContext) -> BTreeSet<NodeId> {
        let incompatible = self.list_incompatible_servers(context, &self.collect_statuses(context));
        let members = context.placement.members.keys().copied();
        let banned = members.filter(|server| self.get_cause(*server, context.health).is_some());
        banned.chain(incompatible.into_keys()).collect()
    }

    /// See [`Builds::choose_type_hash`].
    pub(super) fn choose_type_hash(&self, context: LeaderContext) -> Option<u64> {
        self.builds.choose_type_hash(context, |it| self.get_cause(it, context.health).is_some())
    }

    fn reconcile_builds<'a>(&mut self, context: LeaderContext<'a>, statuses: &Statuses<'a>) {
        let health = context.health;
        for (server, error) in self.list_incompatible_servers(context, statuses) {
            let cause = format!("{server} cannot take shards: {error}");
            self.ban_server(server, cause, BTreeMap::new(), health);
        }
        let is_banned =
            |server| self.bans.get(&server).is_some_and(|ban| health.clock < ban.end_time);
        self.builds.reconcile(context, is_banned);
    }

    fn ban_server(
        &mut self,
        server: NodeId,
        cause: String,
        stores: BTreeMap<NodeId, Lane>,
        health: &Health,
    ) {
        let max_duration = health.timeout * MAX_BAN_TIMEOUTS;
        let recent =
            self.bans.get(&server).filter(|ban| health.clock < ban.end_time + max_duration);
        let duration = recent.map_or(health.timeout * FIRST_BAN_TIMEOUTS, |ban| 2 * ban.duration);
        let duration = duration.min(max_duration);
        tracing::warn!("banning {server} for {duration:.0?}: {cause}");
        self.bans
            .insert(server, Ban { cause, end_time: health.clock + duration, duration, stores });
    }
}

fn find_stall(context: LeaderContext, status: &ServerStatus) -> Option<Stall> {
    let is_unreachable = |role| status.unreachable.iter().any(|node| node.role == role);
    if is_unreachable(Role::Manager) || status.placement_version < context.placement.version {
        Some(Stall::Leader { placement_version: status.placement_version })
    } else if !status.missing_shards.is_empty() {
        Some(Stall::Read)
    } else {
        is_unreachable(Role::Store).then_some(Stall::Write)
    }
}
