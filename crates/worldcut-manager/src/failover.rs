//! Chooses the servers that take over a lost server's shards, and has them start early.
//!
//! No snapshot completes while a server is silent, so the base of the coming rollback is known long
//! before the failure timeout. Survivors load the suspect's shards meanwhile. That is only advice:
//! nothing is committed, and a preloaded shard runs only once a placement assigns it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::node::Effects;
use worldcut_protocol::placement::{Placement, ShardPlacement};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::Preload;
use worldcut_protocol::settings::HEARTBEAT_PERIOD;
use worldcut_protocol::timeouts::SUSPICION_DIVISOR;
use worldcut_protocol::topology::MachineIndex;

use super::catalog::Catalog;
use super::health::Health;
use super::observations::LeaderContext;
use super::planner::shards::MemoryPlan;
use super::probation::{count_servers_in_service, list_spare_servers};
use super::starvation::list_starved_servers;
use super::{Event, join_names};

/// After a false suspicion there is no new one for this many failure timeouts. Overload silences
/// servers briefly and often, and loading their shards each time would add to it.
const BACKOFF_TIMEOUTS: u32 = 5;

/// The server that is preloading each of the suspects' shards.
pub(super) type Targets = BTreeMap<ShardId, NodeId>;

#[derive(Default)]
pub(super) struct Preloads {
    pub suspects: BTreeSet<NodeId>,
    pub targets: Targets,
    next_send_time: Duration,
    /// No further server is suspected before this time.
    resume_time: Duration,
}

impl Preloads {
    /// Follows the set of suspects, and renews each target's [`Preload`].
    pub(super) fn reconcile(&mut self, context: LeaderContext, effects: &mut Effects<Event>) {
        let (mut suspects, health) = (list_suspects(context), context.health);
        if self.suspects.iter().any(|server| {
            context.placement.members.contains_key(server) && !suspects.contains(server)
        }) {
            self.resume_time = health.clock + health.timeout * BACKOFF_TIMEOUTS;
        }
        if health.clock < self.resume_time {
            suspects.retain(|server| self.suspects.contains(server));
        }
        if suspects != self.suspects {
            self.targets = choose_targets(context, &suspects, &self.targets, &BTreeSet::new());
            if !suspects.is_subset(&self.suspects) {
                tracing::info!("preloading the shards of {}", join_names(&suspects));
            }
            (self.suspects, self.next_send_time) = (suspects, Duration::ZERO);
        }
        if health.clock < self.next_send_time {
            return;
        }
        self.next_send_time = health.clock + HEARTBEAT_PERIOD;
        let mut shards_by_target = BTreeMap::<NodeId, Vec<ShardId>>::new();
        for (shard, target) in &self.targets {
            shards_by_target.entry(*target).or_default().push(*shard);
        }
        let (generation, base) = (context.placement.generation, context.catalog.newest.id);
        for (target, shards) in shards_by_target {
            effects.send(target, Message::Preload(Preload { generation, base, shards }));
        }
    }
}

/// If half of the members are silent, the fault is probably the leader's, and none is suspected.
fn list_suspects(
    LeaderContext { placement, health, catalog, .. }: LeaderContext,
) -> BTreeSet<NodeId> {
    let max_silence = (health.timeout / SUSPICION_DIVISOR).max(3 * HEARTBEAT_PERIOD);
    let members = placement.members.keys().copied();
    let suspects = BTreeSet::from_iter(members.filter(|it| health.get_silence(*it) > max_silence));
    let is_plausible = catalog.newest.id != 0 && 2 * suspects.len() < placement.members.len();
    if is_plausible { suspects } else { BTreeSet::new() }
}

/// Lists the members that take over a lost shard only if no other can.
pub(super) fn list_avoided_servers(context: LeaderContext) -> BTreeSet<NodeId> {
    &list_starved_servers(context) | &list_spare_servers(context)
}

pub(super) fn choose_targets(
    context: LeaderContext,
    suspects: &BTreeSet<NodeId>,
    previous: &Targets,
    avoided: &BTreeSet<NodeId>,
) -> Targets {
    let mut next = context.placement.clone();
    next.members.retain(|server, _| !suspects.contains(server));
    let survivors = next.members.keys().copied().collect();
    let avoided = avoided | &list_avoided_servers(context);
    // A shard that fits nowhere keeps its suspected owner, and is not preloaded.
    _ = assign_lost_shards(
        &mut next,
        &survivors,
        previous,
        &avoided,
        context.catalog,
        context.health,
    );
    let shards =
        next.topology.map.list_shards().zip(next.shards.iter().zip(&context.placement.shards));
    let moved = shards.filter(|(_, (new, old))| new.server != old.server);
    moved.map(|(shard, (new, _))| (shard, new.server)).collect()
}

/// A member that may take lost shards. Each of those visits every candidate, and so must need no lookup.
struct Candidate {
    server: NodeId,
    machine: Option<MachineIndex>,
    /// Whether it is ineligible, avoided, and new.
    drawbacks: (bool, bool, bool),
    /// The lost shards that it has been assigned, and those of its whole machine.
    assigned_counts: (usize, usize),
    kept_count: usize,
    is_busy: bool,
}

/// Spreads the shards of lost servers evenly, so that many machines load them in parallel, and near
/// their replicas. If most shards are lost, that gains nothing, and restarted owners keep theirs.
///
/// `survivors` are those of `placement.members` that keep their state. The `avoided` ones come last.
/// The error describes the shards for which no member has the memory.
pub(super) fn assign_lost_shards(
    placement: &mut Placement,
    survivors: &BTreeSet<NodeId>,
    preloaded: &Targets,
    avoided: &BTreeSet<NodeId>,
    catalog: &Catalog,
    health: &Health,
) -> Result<(), String> {
    let Placement { topology, members, shards, groups, .. } = placement;
    let is_survivor = |shard: &&ShardPlacement| survivors.contains(&shard.server);
    let keeps_owners = 2 * shards.iter().filter(is_survivor).count() < shards.len();
    // A probation ends if it leaves under half of the servers, so it does not count here either.
    let assignable_count = members.keys().filter(|it| catalog.is_assignable(**it)).count();
    let needs_probationers = 2 * assignable_count < count_servers_in_service(topology, catalog);
    let is_eligible =
        |it: NodeId| catalog.is_assignable(it) || needs_probationers && catalog.is_in_service(it);
    let mut memory = MemoryPlan::new(topology, health);
    // The number of shards that each candidate has been assigned here, and that it kept.
    let mut counts: BTreeMap<_, _> = members.keys().map(|server| (*server, (0, 0))).collect();
    let (mut machine_counts, mut unassigned) = (BTreeMap::<_, usize>::new(), Vec::new());
    for (id, shard) in topology.map.list_shards().zip(shards) {
        let is_usable =
            |it: &&NodeId| survivors.contains(it) && is_eligible(**it) && !avoided.contains(it);
        let is_restarted_owner = keeps_owners && members.contains_key(&shard.server);
        if survivors.contains(&shard.server)
            || is_restarted_owner && memory.place_shard(id, [((), shard.server)]).is_some()
        {
            counts.entry(shard.server).or_default().1 += 1;
        } else if let Some(target) = preloaded.get(&id).filter(is_usable) {
            memory.reserve_memory(id, *target);
            counts.entry(*target).or_default().0 += 1;
            *machine_counts.entry(topology.get_machine(*target)).or_default() += 1;
            shard.server = *target;
        } else {
            unassigned.push((id, shard));
        }
    }
    // A shard that must cross the network goes to a machine that neither supplies others nor runs
    // the rollback.
    let sources = unassigned.iter().flat_map(|(_, it)| groups[it.group as usize].stores.clone());
    let busy_nodes = sources.chain(topology.list_nodes(Role::Manager));
    let busy_machines = BTreeSet::from_iter(busy_nodes.map(|node| topology.get_machine(node)));
    // Small shards must not take the only machine that has the memory for a much larger one.
    unassigned.sort_by_key(|(id, _)| health.shard_sizes.get_memory_bytes(*id).leading_zeros());
    let mut candidates =
        Vec::from_iter(counts.into_iter().map(|(server, (assigned_count, kept_count))| {
            let machine = topology.get_machine(server);
            // A server that has just restarted may crash again, so it gets shards by handoff.
            let is_new = !keeps_owners && !survivors.contains(&server);
            Candidate {
                server,
                machine,
                drawbacks: (!is_eligible(server), avoided.contains(&server), is_new),
                assigned_counts: (
                    assigned_count,
                    machine_counts.get(&machine).copied().unwrap_or(0),
                ),
                kept_count,
                is_busy: busy_machines.contains(&machine),
            }
        }));
    let mut unplaced = Vec::new();
    for (id, shard) in unassigned {
        let stores = &groups[shard.group as usize].stores;
        let machines: Vec<_> = stores.iter().map(|store| topology.get_machine(*store)).collect();
        let ranks = candidates.iter().map(|it| {
            let is_remote = !machines.contains(&it.machine);
            ((it.drawbacks, it.assigned_counts, is_remote, it.kept_count, it.is_busy), it.server)
        });
        // A stored size has a margin, which must not stop a world that has run on these machines.
        let last_owner = Some(shard.server)
            .filter(|owner| !health.shard_sizes.has_report && members.contains_key(owner));
        let Some(server) = memory.place_shard(id, ranks).or(last_owner) else {
            unplaced.push(id);
            continue;
        };
        let machine = topology.get_machine(server);
        for candidate in candidates.iter_mut().filter(|it| it.machine == machine) {
            candidate.assigned_counts.0 += usize::from(candidate.server == server);
            candidate.assigned_counts.1 += 1;
        }
        shard.server = server;
    }
    if unplaced.is_empty() {
        return Ok(());
    }
    unplaced.sort();
    let sizes = unplaced.iter().map(|shard| health.shard_sizes.get_max_memory_bytes(*shard));
    Err(format!(
        "no server has the memory for shards {}, which need {} MiB: start the missing servers, or \
         free memory",
        join_names(&unplaced),
        sizes.fold(0, u64::saturating_add).div_ceil(1 << 20)
    ))
}
