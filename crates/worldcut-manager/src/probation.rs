//! Keeps shards off servers that are slow or keep failing, for a time that grows with each repeat.
//!
//! A server on probation is not assignable, so the balancer empties it as it does a drained one,
//! and refills it afterwards. It stays a member, and so can still take shards in a failover.

mod recoveries;
mod spares;
mod steal;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::node::{Effects, Time};
use worldcut_protocol::topology::Topology;

use self::recoveries::Recoveries;
pub(super) use self::spares::list_spare_servers;
use self::steal::{find_less_contended_machine, list_contended_machines, list_evacuable_machines};
pub(super) use self::steal::{list_avoided_nodes, list_contended_nodes};
use super::balancer::list_unevacuable_servers;
use super::catalog::{Catalog, Change};
use super::join_names;
use super::lateness::Lateness;
use super::observations::LeaderContext;
use super::probation_record::{Cause, FIRST_SLOWNESS_DURATION, Probation};
use super::self_test::SelfTest;

/// A probation is a repeat if it starts within this time of the last one's end. A server keeps
/// failing if it causes two rollbacks within this time.
pub(super) const REPEAT_WINDOW_MS: u64 = 10 * 60 * 1000;

/// From this repeat on, a probation for the failures of one process lasts as long as that process.
const INDEFINITE_REPEAT_COUNT: u32 = 2;

/// One in this many machines, rounded up, may have servers on probation for slowness.
const MACHINES_PER_SLOW_MACHINE: usize = 8;

/// The mean share of their time for which the remaining servers may be busy when a probation for
/// slowness starts, and at which any probation ends early.
const MAX_BUSY_FRACTION: f32 = 0.8;
const SATURATED_BUSY_FRACTION: f32 = 0.95;

/// After this long on a server that is on time, a shard was not the cause of its last server's lateness.
const SETTLING_TIME: Duration = Duration::from_secs(15);
/// A server's lateness outlasts its cause by this long at most.
const LATENESS_DECAY_TIME: Duration = Duration::from_secs(1);
/// The same for a gateway's average of its steal time.
const STEAL_DECAY_TIME: Duration = Duration::from_millis(1_500);

/// A shard that has left a slow server, and whose load may have been the cause.
struct Suspect {
    /// The two ends of its last move. They are equal before the first.
    source: NodeId,
    owner: NodeId,
    move_time: Duration,
}

/// The slow assignable servers of one machine.
struct Candidate {
    servers: Vec<NodeId>,
    /// The machine's steal time shows it, so no shard is the cause.
    is_contended: bool,
}

#[derive(Default)]
pub(super) struct Probations {
    pub lateness: Lateness,
    pub self_test: SelfTest,
    recoveries: Recoveries,
    suspects: BTreeMap<ShardId, Suspect>,
    /// Until then, steal time may be from the creation or the load of the world.
    steal_start_time: Duration,
}

impl Probations {
    pub(super) fn measure_lateness<E>(
        &mut self,
        now: Time,
        leader: NodeId,
        context: LeaderContext,
        effects: &mut Effects<E>,
    ) {
        // Servers that create or load shards may be late, and the world waits for them in any case.
        if !context.rounds.is_running {
            self.steal_start_time = context.health.clock + STEAL_DECAY_TIME;
            return;
        }
        let is_owner = |server| context.rounds.is_essential(server);
        self.lateness.take_sample(now, leader, context.placement, context.health, is_owner);
        self.self_test.send_probes(now, (leader, context), self.lateness.median_lag, effects);
    }

    pub(super) fn plan_changes(&mut self, context: LeaderContext) -> Option<Vec<Change>> {
        self.reconcile_suspects(context);
        let mut changes = self.end_probations(context);
        if changes.is_empty() {
            changes = start_probations(context, &list_failing_servers(context), Cause::Failures);
        }
        if changes.is_empty() {
            changes = self.evacuate_slow_machine(context);
        }
        (!changes.is_empty()).then_some(changes)
    }

    fn end_probations(&mut self, context: LeaderContext) -> Vec<Change> {
        let LeaderContext { catalog, health, .. } = context;
        let active = catalog.probations.iter().filter(|(_, it)| it.is_active());
        let mut slow_machines = self.lateness.list_slow_machines();
        // Only new lateness extends a probation.
        for machine in &slow_machines {
            let servers = self.lateness.list_slow_servers(*machine, context.placement);
            if !servers.into_iter().any(|server| catalog.is_assignable(server)) {
                self.lateness.clamp_share(*machine);
            }
        }
        slow_machines.extend(list_contended_machines(context));
        let mut ending_causes = BTreeSet::from_iter(active.clone().map(|(_, it)| it.cause));
        ending_causes
            .retain(|it| !has_capacity_without(context, &[], *it, SATURATED_BUSY_FRACTION));
        // The servers of a machine return together, so that one handoff refills them all.
        let mut changes = self.recoveries.update_durations(context, |server| {
            let machine = context.placement.topology.get_machine(server);
            health.is_up(server) && machine.is_none_or(|it| !slow_machines.contains(&it))
        });
        for (&server, probation) in active {
            let is_removed = !context.placement.topology.nodes.contains_key(&server);
            let is_needed = ending_causes.contains(&probation.cause) && health.is_up(server);
            if is_removed
                || is_needed
                || self.recoveries.get_duration(server) >= probation.get_duration()
                    && !probation.needs_restart(health.get_incarnation(server))
            {
                changes.push(end_probation(context, server));
            }
        }
        changes
    }

    fn evacuate_slow_machine(&mut self, context: LeaderContext) -> Vec<Change> {
        let is_allowed = |it: &Candidate| self.find_evacuation_blocker(context, it).is_none();
        let Some(candidate) = self.list_candidates(context).find(is_allowed) else {
            return Vec::new();
        };
        let released = self.choose_released_servers(context, &candidate).unwrap_or_default();
        let Candidate { servers, is_contended } = candidate;
        let owners = context.placement.shards.iter().map(|shard| shard.server);
        let shards = context.placement.topology.map.list_shards().zip(owners);
        for (shard, source) in shards.filter(|(_, it)| !is_contended && servers.contains(it)) {
            self.suspects
                .insert(shard, Suspect { source, owner: source, move_time: context.health.clock });
        }
        let ends = released.into_iter().map(|server| end_probation(context, server));
        ends.chain(start_probations(context, &servers, Cause::Slowness)).collect()
    }

    /// Returns the servers whose probations must end so that `candidate` keeps the limit on machines, or
    /// `None` if none may. Their machine has been healthy for as long as a first probation requires, or else
    /// it is on time and has far less steal time.
    fn choose_released_servers(
        &self,
        context: LeaderContext,
        candidate: &Candidate,
    ) -> Option<Vec<NodeId>> {
        let topology = &context.placement.topology;
        let mut machines = BTreeMap::<_, Vec<NodeId>>::new();
        for server in list_slow_servers(context.catalog) {
            if let Some(machine) = topology.get_machine(server) {
                machines.entry(machine).or_default().push(server);
            }
        }
        let own_machine = topology.get_machine(candidate.servers[0])?;
        machines.remove(&own_machine);
        if machines.len() < topology.machines.len().div_ceil(MACHINES_PER_SLOW_MACHINE) {
            return Some(Vec::new());
        }
        let get_duration = |server: &NodeId| self.recoveries.get_duration(*server);
        let durations = machines.values().map(|it| (it.iter().map(get_duration).min(), it));
        let (duration, servers) = durations.min_by_key(|(duration, _)| Reverse(*duration))?;
        if duration >= Some(FIRST_SLOWNESS_DURATION) {
            return Some(servers.clone());
        }
        let time = context.health.clock.saturating_sub(LATENESS_DECAY_TIME);
        machines.retain(|_, servers| {
            candidate.is_contended
                && !servers.iter().any(|it| self.lateness.was_late_after(*it, time))
        });
        machines.remove(&find_less_contended_machine(
            context,
            own_machine,
            machines.keys().copied(),
        )?)
    }

    /// Lists the contended machines, and then the other slow ones that have not just recovered.
    fn list_candidates(&self, context: LeaderContext) -> impl Iterator<Item = Candidate> {
        let LeaderContext { placement, catalog, health, .. } = context;
        let (mut contended, mut late) =
            (list_evacuable_machines(context), self.lateness.list_slow_machines());
        contended.retain(|_| health.clock >= self.steal_start_time);
        late.retain(|machine| !contended.contains(machine));
        let contended = contended.into_iter().map(|machine| {
            let members = placement.members.keys().copied();
            let servers = members.filter(|it| placement.topology.get_machine(*it) == Some(machine));
            Candidate { servers: servers.collect(), is_contended: true }
        });
        let late = late.into_iter().map(|machine| Candidate {
            servers: self.lateness.list_slow_servers(machine, placement),
            is_contended: false,
        });
        contended.chain(late).filter_map(|mut candidate| {
            candidate.servers.retain(|it| catalog.is_assignable(*it) && health.is_up(*it));
            let time = health.clock.saturating_sub(LATENESS_DECAY_TIME);
            let is_slow =
                |it: &NodeId| candidate.is_contended || self.lateness.was_late_after(*it, time);
            candidate.servers.iter().any(is_slow).then_some(candidate)
        })
    }

    /// Returns why the servers of a candidate must keep their shards, if they must.
    fn find_evacuation_blocker(
        &self,
        context: LeaderContext,
        candidate @ Candidate { servers, is_contended }: &Candidate,
    ) -> Option<&'static str> {
        let is_involved =
            |it: &Suspect| servers.contains(&it.source) || servers.contains(&it.owner);
        if !context.settings.manager.balance {
            Some("manager.balance is off")
        } else if self.choose_released_servers(context, candidate).is_none() {
            Some("the limit of machines on probation is reached")
        } else if context.health.is_timeout_extended()
            || !has_capacity_without(context, servers, Cause::Slowness, MAX_BUSY_FRACTION)
        {
            Some("the other servers lack capacity")
        } else if !list_unevacuable_servers(context, servers).is_empty() {
            Some("the other servers lack memory")
        } else if !is_contended && self.suspects.values().any(is_involved) {
            Some("the delay has followed shards from another server")
        } else {
            None
        }
    }

    /// Clears a shard once its new server is on time with it, or its source is late without it.
    fn reconcile_suspects(
        &mut self,
        LeaderContext { placement, health, catalog, .. }: LeaderContext,
    ) {
        self.suspects.retain(|shard, suspect| {
            let owner = placement.shards[shard.to_index()].server;
            if owner != suspect.owner {
                *suspect = Suspect { source: suspect.owner, owner, move_time: health.clock };
            } else if owner == suspect.source {
                return catalog.is_on_probation(owner);
            }
            let has_settled = health.clock > suspect.move_time + SETTLING_TIME;
            !(has_settled && self.lateness.is_on_time(owner)
                || self
                    .lateness
                    .was_late_after(suspect.source, suspect.move_time + LATENESS_DECAY_TIME))
        });
    }

    pub(super) fn list_warnings(&self, context: LeaderContext) -> Vec<String> {
        let mut groups = BTreeMap::<_, Vec<NodeId>>::new();
        for (server, probation) in
            context.catalog.probations.iter().filter(|(_, it)| it.is_active())
        {
            let machine = context.placement.topology.get_machine(*server).unwrap_or_default();
            let key = (machine, probation.cause, describe_end(context, *server, probation));
            groups.entry(key).or_default().push(*server);
        }
        let active = groups.into_iter().map(|((machine, cause, end), servers)| {
            let (names, cause) = (join_names(servers), describe_cause(cause));
            format!("on probation for {cause}, until {end}: {names} of machine-{machine}")
        });
        let kept = self.list_candidates(context).filter_map(|candidate| {
            let reason = self.find_evacuation_blocker(context, &candidate)?;
            let names = join_names(candidate.servers);
            Some(format!("slow, but not emptied because {reason}: {names}"))
        });
        active.chain(kept).collect()
    }
}

pub(super) fn is_on_slow_machine(catalog: &Catalog, node: NodeId) -> bool {
    let machine = catalog.placement.as_ref().and_then(|it| it.topology.get_machine(node));
    machine.is_some_and(|machine| list_slow_machines(catalog).contains(&machine))
}

/// Lists the machines that have a server on probation for slowness.
fn list_slow_machines(catalog: &Catalog) -> BTreeSet<u32> {
    let servers = list_slow_servers(catalog);
    servers.filter_map(|server| catalog.placement.as_ref()?.topology.get_machine(server)).collect()
}

/// Lists the servers that are on probation for slowness.
fn list_slow_servers(catalog: &Catalog) -> impl Iterator<Item = NodeId> {
    let probations = catalog.probations.iter();
    probations.filter(|(_, it)| it.is_active() && it.cause == Cause::Slowness).map(|(id, _)| *id)
}

fn describe_cause(cause: Cause) -> &'static str {
    match cause {
        Cause::Slowness => "being slow",
        Cause::Failures => "repeated failures",
    }
}

fn describe_end(context: LeaderContext, server: NodeId, probation: &Probation) -> String {
    match probation.needs_restart(context.health.get_incarnation(server)) {
        true => "a restart or `server undrain`".into(),
        false => format!("healthy for {} s", probation.get_duration().as_secs()),
    }
}

/// Lists the servers whose loss caused the last rollback, and another one shortly before.
fn list_failing_servers(context: LeaderContext) -> Vec<NodeId> {
    let LeaderContext { catalog, placement, .. } = context;
    let server_count = placement.list_active_servers().count();
    // The loss of most servers at once, as in a restart of the cluster, is not their fault.
    let mut rollbacks = catalog.rollbacks.iter().rev().filter(|rollback| {
        context.unix_time_ms.abs_diff(rollback.unix_time_ms) < REPEAT_WINDOW_MS
            && 2 * rollback.lost_servers.len() <= server_count
    });
    let Some(last) = rollbacks.next() else { return Vec::new() };
    let is_failing = |server: &NodeId| match catalog.probations.get(server) {
        Some(probation) if probation.generation >= last.generation => false,
        _ if count_repeats(context, *server, Cause::Failures) > 0 => true,
        _ => rollbacks.clone().any(|earlier| earlier.lost_servers.contains(server)),
    };
    last.lost_servers.iter().copied().filter(is_failing).collect()
}

/// Counts the servers that should have shards, whether or not they are up or on probation.
pub(super) fn count_servers_in_service(topology: &Topology, catalog: &Catalog) -> usize {
    topology.list_nodes(Role::Server).filter(|server| catalog.is_in_service(*server)).count()
}

/// Returns whether enough servers would remain in use for a probation with `cause`, with time to
/// spare. A failing server costs rollbacks, so half of them are enough then. A slow one needs more.
fn has_capacity_without(
    context: LeaderContext,
    servers: &[NodeId],
    cause: Cause,
    max_busy_fraction: f32,
) -> bool {
    let LeaderContext { placement, catalog, health, .. } = context;
    let members = placement.members.keys();
    let remaining = members.filter(|it| catalog.is_assignable(**it) && !servers.contains(it));
    let loads = remaining.clone().filter_map(|server| health.servers.get(server)?.load.as_ref());
    // A slow server's own measurement includes the time for which it did not run.
    let count = remaining.count();
    let mean_busy = loads.map(|load| load.busy_fraction).sum::<f32>() / count as f32;
    let server_count = count_servers_in_service(&placement.topology, catalog);
    2 * count >= server_count + usize::from(cause == Cause::Slowness)
        && mean_busy * (count + servers.len()) as f32 <= max_busy_fraction * count as f32
}

/// Returns the `repeat_count` of a probation of `server` that would start now.
fn count_repeats(context: LeaderContext, server: NodeId, cause: Cause) -> u32 {
    let is_recent = |time_ms| context.unix_time_ms.abs_diff(time_ms) < REPEAT_WINDOW_MS;
    let last = context.catalog.probations.get(&server);
    let last = last.filter(|it| it.cause == cause && it.end_unix_time_ms.is_none_or(is_recent));
    last.map_or(0, |last| last.repeat_count + 1)
}

fn end_probation(context: LeaderContext, server: NodeId) -> Change {
    tracing::info!("the probation of {server} has ended");
    let end_unix_time_ms = Some(context.unix_time_ms);
    Change::SetProbation(
        server,
        Probation { end_unix_time_ms, ..context.catalog.probations[&server] },
    )
}

fn start_probations(context: LeaderContext, servers: &[NodeId], cause: Cause) -> Vec<Change> {
    let start_probation = |&server: &NodeId| {
        let (repeat_count, generation) =
            (count_repeats(context, server, cause), context.placement.generation);
        let incarnation = context.health.get_incarnation(server);
        let last_incarnation =
            context.catalog.probations.get(&server).and_then(|it| it.incarnation);
        let probation = Probation {
            cause,
            repeat_count,
            generation,
            end_unix_time_ms: None,
            recovery_unix_time_ms: None,
            incarnation,
            is_indefinite: cause == Cause::Failures
                && repeat_count >= INDEFINITE_REPEAT_COUNT
                && incarnation.is_some_and(|it| Some(it) == last_incarnation),
        };
        let (cause, end) = (describe_cause(cause), describe_end(context, server, &probation));
        tracing::warn!("{server} is on probation for {cause}, until {end}");
        Change::SetProbation(server, probation)
    };
    servers.iter().map(start_probation).collect()
}
