//! Chooses which shards to move: off servers that are leaving, onto empty ones, and away from
//! those whose shard count or measured load is far above the usual one.

mod refill;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Incarnation, NodeId, ShardId};

use self::refill::{MAX_CANDIDATE_COUNT, RefillSources};
use super::handoff_links::GroupLink;
use super::observations::LeaderContext;
use super::planner::shards::{MemoryPlan, ShardSizes};
use super::probation::{list_avoided_nodes, list_contended_nodes, list_spare_servers};
use super::reserved_machine::{list_evacuated_members, list_reserved_members};
use super::residency::has_partial_shards;
use super::starvation::list_starved_servers;

/// Servers measure their load about once a second.
pub(super) const SAMPLE_PERIOD: Duration = Duration::from_secs(1);

/// A server is offloaded once its load has exceeded this multiple of the median in
/// `REQUIRED_SAMPLES` consecutive samples, and until it is down to `TARGET_RATIO`.
const TRIGGER_RATIO: f64 = 1.5;
const TARGET_RATIO: f64 = 1.15;
pub(super) const REQUIRED_SAMPLES: u32 = 5;

/// Below 10 ms of work in each 50 ms tick no player gains from a move, and the scheduler's noise is
/// as large as the differences between servers.
pub(super) const MIN_BUSY_FRACTION: f64 = 0.2;

/// A server is refilled if its shard count and its load are below this fraction of the usual ones.
const UNDERFILL_RATIO: f64 = 0.7;
/// A server gives shards to those with fewer than the mean count once it has over this multiple of that.
const OVERFILL_RATIO: f64 = 1.2;

/// A measure of load, as an index into [`Weights`]. A busy tick thread delays players, so the
/// balancer evens that out first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Metric {
    BusyFraction,
    LiveBytes,
}

impl Metric {
    /// Returns the excess over the median that is too small to be worth a move.
    fn get_tolerance(self) -> f64 {
        match self {
            Self::BusyFraction => 0.05,
            Self::LiveBytes => f64::from(256 << 20),
        }
    }

    /// Returns the load up to which a server is never overloaded, however idle the others are.
    fn get_floor(self) -> f64 {
        match self {
            Self::BusyFraction => MIN_BUSY_FRACTION,
            Self::LiveBytes => 0.0,
        }
    }
}

type Weights = [f64; 2];

#[derive(Default)]
pub(super) struct Balancer {
    next_sample_time: Duration,
    /// The number of consecutive samples in which each server has been overloaded.
    overload_counts: BTreeMap<NodeId, u32>,
    /// The processes whose binary could not read a shard that was moving to them. They get no other.
    pub incompatible_servers: BTreeMap<NodeId, Incarnation>,
}

impl Balancer {
    /// Returns a target for each shard that must leave its server and is not moving yet, as far as
    /// there are any. No move needs one of `failed_links`.
    pub(super) fn plan_evacuation(
        &mut self,
        context: LeaderContext,
        failed_links: &BTreeSet<GroupLink>,
    ) -> BTreeMap<ShardId, NodeId> {
        let LeaderContext { catalog, placement, rounds, .. } = context;
        let evacuated = list_evacuated_members(context);
        let is_leaving = |it: &NodeId| {
            (!catalog.is_assignable(*it) || evacuated.contains(it)) && rounds.is_essential(*it)
        };
        if failed_links.is_empty() && !placement.members.keys().any(is_leaving) {
            return BTreeMap::new();
        }
        let mut layout = self.build_layout(context, failed_links);
        let reserved = list_reserved_members(context.leader, placement, &context.settings.manager);
        let slow = &list_spare_servers(context) | &list_avoided_nodes(context);
        layout.plan_evacuation_avoiding(&(&reserved | &slow));
        if !evacuated.is_empty() {
            layout.reserve_servers(&evacuated);
            layout.plan_evacuation_avoiding(&slow);
        }
        layout.moves
    }

    fn build_layout<'a>(
        &mut self,
        context: LeaderContext<'a>,
        failed_links: &BTreeSet<GroupLink>,
    ) -> Layout<'a> {
        let mut layout = Layout::new(context, failed_links);
        self.incompatible_servers.retain(|id, it| context.health.get_incarnation(*id) == Some(*it));
        for (id, server) in &mut layout.servers {
            server.is_target &= !self.incompatible_servers.contains_key(id);
        }
        layout
    }

    /// Returns the moves that refill or offload servers, if there are any. The load of the servers in
    /// `splitting` is about to change, so it is no reason for a move. No move needs one of `failed_links`.
    pub(super) fn plan_balancing(
        &mut self,
        context: LeaderContext,
        splitting: &BTreeSet<NodeId>,
        failed_links: &BTreeSet<GroupLink>,
    ) -> Option<BTreeMap<ShardId, NodeId>> {
        let LeaderContext { health, catalog, placement, rounds, .. } = context;
        let is_sample_due = health.clock >= self.next_sample_time;
        let reserved = list_reserved_members(context.leader, placement, &context.settings.manager);
        let spares = list_spare_servers(context);
        let contended = list_contended_nodes(context);
        let is_empty = |it: &NodeId| {
            catalog.is_assignable(*it)
                && !rounds.is_essential(*it)
                && !reserved.contains(it)
                && !spares.contains(it)
                && !contended.contains(it)
        };
        if !is_sample_due && !placement.members.keys().any(is_empty) {
            return None;
        }
        let mut layout = self.build_layout(context, failed_links);
        layout
            .servers
            .iter_mut()
            .for_each(|(id, server)| server.is_target &= !contended.contains(id));
        layout.reserve_servers(&(&reserved | &spares));
        if context.settings.manager.balance {
            layout.trim_servers(splitting);
        }
        layout.fill_servers();
        if is_sample_due {
            self.next_sample_time = health.clock + SAMPLE_PERIOD;
            if layout.moves.is_empty()
                && context.settings.manager.balance
                && !has_partial_shards(context)
            {
                self.rebalance_overloaded_servers(&mut layout, splitting);
            }
        }
        if layout.moves.is_empty() {
            return None;
        }
        self.overload_counts.clear();
        Some(layout.moves)
    }

    fn rebalance_overloaded_servers(&mut self, layout: &mut Layout, splitting: &BTreeSet<NodeId>) {
        let previous_counts = std::mem::take(&mut self.overload_counts);
        if !layout.is_measured {
            return;
        }
        for metric in [Metric::BusyFraction, Metric::LiveBytes] {
            let overloaded = layout.list_overloaded(metric).into_iter();
            for server in overloaded.filter(|server| !splitting.contains(server)) {
                let count = previous_counts.get(&server).unwrap_or(&0) + 1;
                self.overload_counts.insert(server, count);
                if count >= REQUIRED_SAMPLES {
                    layout.offload_server(server, metric);
                }
            }
        }
    }
}

/// Lists the servers that would keep a shard for lack of memory elsewhere, if `servers` were emptied
/// together with those that are leaving already.
pub(super) fn list_unevacuable_servers(
    context: LeaderContext,
    servers: &[NodeId],
) -> BTreeSet<NodeId> {
    let mut layout = Layout::new(context, &BTreeSet::new());
    for (id, server) in &mut layout.servers {
        server.is_leaving |= servers.contains(id);
        server.is_target = !server.is_leaving;
    }
    layout.empty_leaving_servers();
    let has_target = layout.list_targets().next().is_some();
    let is_stuck = |it: &Server| has_target && it.is_leaving && !it.shards.is_empty();
    layout.servers.iter().filter(|(_, server)| is_stuck(server)).map(|(id, _)| *id).collect()
}

#[derive(Default)]
struct Server {
    /// The shards that it owns and that are not planned to move, in ascending order.
    shards: Vec<ShardId>,
    /// The number and weight of its shards after the planned moves.
    shard_count: usize,
    weights: Weights,
    is_leaving: bool,
    /// It is on probation or reserved, or its machine is stopping.
    is_urgent: bool,
    is_target: bool,
    /// `weights` lacks a shard, such as one that has just arrived.
    has_unmeasured_shard: bool,
    /// It is loading cold rows, so a balancing move to it would wait.
    has_partial_shard: bool,
}

impl Server {
    fn count_incoming_shards(&self) -> usize {
        self.shard_count - self.shards.len()
    }
}

/// The assignment of shards, with the moves that are under way or planned so far.
struct Layout<'a> {
    memory: MemoryPlan<'a>,
    shard_sizes: &'a ShardSizes,
    servers: BTreeMap<NodeId, Server>,
    /// Indexed by shard.
    weights: Vec<Weights>,
    initial_servers: Vec<NodeId>,
    groups: Vec<u32>,
    failed_links: BTreeSet<GroupLink>,
    medians: Weights,
    /// Every shard's owner has reported its load.
    is_measured: bool,
    moves: BTreeMap<ShardId, NodeId>,
}

impl<'a> Layout<'a> {
    fn new(context: LeaderContext<'a>, failed_links: &BTreeSet<GroupLink>) -> Self {
        let LeaderContext { placement, health, .. } = context;
        let mut measured = vec![None; placement.shards.len()];
        let (mut servers, starved) = (BTreeMap::new(), list_starved_servers(context));
        for id in placement.members.keys().copied() {
            let load = health.servers.get(&id).and_then(|record| record.load.as_ref());
            for shard in load.iter().flat_map(|load| &load.shards) {
                let index = shard.shard.to_index();
                if placement.shards.get(index).is_some_and(|placed| placed.server == id) {
                    measured[index] = Some([shard.busy_fraction.into(), shard.live_bytes as f64]);
                }
            }
            let is_leaving = !context.catalog.is_assignable(id);
            // A server that crashes soon after each start would cause a rollback each time.
            // A new leader knows no uptimes, but the crash of an owner causes one in any case.
            let is_stable = health.is_responsive(id)
                && !starved.contains(&id)
                && (context.rounds.is_essential(id) || health.get_uptime(id) > health.timeout / 2);
            servers.insert(
                id,
                Server {
                    is_leaving,
                    is_urgent: context.catalog.is_on_probation(id)
                        || context.catalog.is_stopping(id),
                    is_target: !is_leaving && is_stable,
                    has_partial_shard: (health.get_member_status(placement, id))
                        .is_some_and(|status| !status.residency.partial_shards.is_empty()),
                    ..Server::default()
                },
            );
        }
        let map = &placement.topology.map;
        let mut layout = Self {
            memory: MemoryPlan::with_handoffs(placement, health),
            shard_sizes: &health.shard_sizes,
            servers,
            weights: measured.iter().map(|weights| weights.unwrap_or_default()).collect(),
            initial_servers: map.list_shards().map(|shard| map.get_initial_server(shard)).collect(),
            groups: placement.shards.iter().map(|shard| shard.group).collect(),
            failed_links: failed_links.clone(),
            medians: Weights::default(),
            is_measured: measured.iter().all(Option::is_some),
            moves: BTreeMap::new(),
        };
        let targets = BTreeMap::from_iter(placement.list_moves());
        for (shard, placed) in map.list_shards().zip(&placement.shards) {
            let target = targets.get(&shard).copied();
            let server = layout.add_shard(target.unwrap_or(placed.server), shard);
            server.shards.extend(target.is_none().then_some(shard));
            server.has_unmeasured_shard |= measured[shard.to_index()].is_none();
        }
        layout.medians = [0, 1].map(|index| {
            // Empty servers would pull the median to 0, and every other one would seem overloaded.
            let owners = layout.servers.values().filter(|server| server.shard_count > 0);
            let mut loads: Vec<_> = owners.map(|server| server.weights[index]).collect();
            loads.sort_by(f64::total_cmp);
            loads[(loads.len() - 1) / 2]
        });
        layout
    }

    fn add_shard(&mut self, id: NodeId, shard: ShardId) -> &mut Server {
        let (server, weights) =
            (self.servers.entry(id).or_default(), self.weights[shard.to_index()]);
        server.shard_count += 1;
        server.weights = [0, 1].map(|index| server.weights[index] + weights[index]);
        server
    }

    /// `target` can take `shard`.
    fn move_shard(&mut self, shard: ShardId, source: NodeId, target: NodeId) {
        self.memory.reserve_memory(shard, target);
        let (server, weights) =
            (self.servers.entry(source).or_default(), self.weights[shard.to_index()]);
        if let Ok(index) = server.shards.binary_search(&shard) {
            server.shards.remove(index);
        }
        server.shard_count -= 1;
        server.weights = [0, 1].map(|index| server.weights[index] - weights[index]);
        self.add_shard(target, shard);
        self.moves.insert(shard, target);
    }

    fn list_targets(&self) -> impl Iterator<Item = (NodeId, &Server)> {
        self.servers.iter().filter(|(_, server)| server.is_target).map(|(id, server)| (*id, server))
    }

    fn can_reach_stores(&self, target: NodeId, shard: ShardId) -> bool {
        !self.failed_links.contains(&(target, self.groups[shard.to_index()]))
    }

    fn can_take_shard(&self, target: NodeId, shard: ShardId) -> bool {
        self.can_reach_stores(target, shard) && self.memory.has_memory(shard, target)
    }

    /// Treats the `reserved` servers as leaving, unless that would leave no target.
    fn reserve_servers(&mut self, reserved: &BTreeSet<NodeId>) {
        if self.list_targets().any(|(id, _)| !reserved.contains(&id)) {
            for (_, server) in self.servers.iter_mut().filter(|(id, _)| reserved.contains(id)) {
                (server.is_leaving, server.is_urgent, server.is_target) = (true, true, false);
            }
        }
    }

    /// Empties the leaving servers. Only a shard that fits nowhere else goes to a `reserved` one.
    fn plan_evacuation_avoiding(&mut self, reserved: &BTreeSet<NodeId>) {
        let targets = Vec::from_iter(
            self.list_targets().map(|(id, _)| id).filter(|it| reserved.contains(it)),
        );
        for is_target in [false, true] {
            for id in &targets {
                self.servers.entry(*id).or_default().is_target = is_target;
            }
            self.empty_leaving_servers();
        }
    }

    /// Also moves the shards whose stores their server is about to be unable to write to.
    fn empty_leaving_servers(&mut self) {
        let shards = self.servers.iter().flat_map(|(id, server)| {
            let shards = server.shards.iter().map(|shard| (*shard, *id));
            shards.filter(|(shard, id)| server.is_leaving || !self.can_reach_stores(*id, *shard))
        });
        let (urgent, others): (Vec<_>, Vec<_>) =
            shards.partition(|(_, source)| self.servers[source].is_urgent);
        // Snapshots wait for a slow server, and a stop has a timeout. So as many targets as possible
        // load in parallel.
        self.spread_shards(urgent, |server| (server.count_incoming_shards(), server.shard_count));
        self.spread_shards(others, |server| (0, server.shard_count));
    }

    /// Moves each of `shards` from its source to the target of the lowest rank that can take it.
    fn spread_shards(
        &mut self,
        shards: Vec<(ShardId, NodeId)>,
        get_rank: fn(&Server) -> (usize, usize),
    ) {
        let get_key = |layout: &Self, id: NodeId| (get_rank(&layout.servers[&id]), id);
        let targets = self.list_targets().take_while(|_| !shards.is_empty());
        let mut targets = BTreeSet::from_iter(targets.map(|(id, server)| (get_rank(server), id)));
        // No target has the memory for a shard of this size.
        let mut excessive_bytes = u64::MAX;
        for (shard, source) in shards {
            let byte_count = self.shard_sizes.get_memory_bytes(shard);
            let candidates = targets.iter().take_while(|_| byte_count < excessive_bytes);
            let Some(target) = candidates.map(|it| it.1).find(|it| self.can_take_shard(*it, shard))
            else {
                if self.failed_links.is_empty() {
                    excessive_bytes = excessive_bytes.min(byte_count);
                }
                continue;
            };
            let ends = [source, target].map(|id| targets.take(&get_key(self, id)));
            self.move_shard(shard, source, target);
            targets.extend(ends.into_iter().flatten().map(|(_, id)| get_key(self, id)));
        }
    }

    /// Servers that have only just joined count too, so that their share is left for them.
    fn compute_mean_count(&self) -> f64 {
        let staying_count = self.servers.values().filter(|server| !server.is_leaving).count();
        self.weights.len() as f64 / staying_count as f64
    }

    /// Returns whether `server` is empty, or has few shards and little load. One that has few
    /// because they are heavy stays as it is.
    fn is_underfilled(&self, server: &Server, mean_count: f64) -> bool {
        let is_light =
            |index: usize| server.weights[index] <= self.medians[index] * UNDERFILL_RATIO;
        server.shard_count == 0
            || !server.has_unmeasured_shard
                && (server.shard_count as f64) < mean_count * UNDERFILL_RATIO
                && is_light(0)
                && is_light(1)
    }

    /// Gives each underfilled server an equal share of the shards. A restarted server gets its
    /// initial shards back, whose zones are adjacent and whose first replica is on its machine.
    fn fill_servers(&mut self) {
        let mean_count = self.compute_mean_count();
        let underfilled =
            self.list_targets().filter(|(_, server)| self.is_underfilled(server, mean_count));
        let mut unfilled: Vec<_> = underfilled.map(|(id, _)| id).collect();
        if unfilled.is_empty() {
            return;
        }
        let mut sources = RefillSources::new(self, mean_count);
        while !unfilled.is_empty() {
            unfilled.retain(|target| {
                let has_share =
                    self.servers[target].shard_count as f64 >= mean_count.floor().max(1.0);
                !has_share && sources.move_shard_to(self, *target)
            });
        }
    }

    /// Moves shards from the servers with far more than the mean count to those with fewer, as far as those
    /// have the time for them. A refill that an evacuation has interrupted leaves such servers.
    fn trim_servers(&mut self, splitting: &BTreeSet<NodeId>) {
        let mean_count = self.compute_mean_count();
        let is_settled = |(id, server): &(&NodeId, &Server)| {
            !server.has_unmeasured_shard && !server.is_leaving && !splitting.contains(id)
        };
        let counts =
            || self.servers.iter().filter(is_settled).map(|(id, it)| (it.shard_count, *id));
        let mut sources = BTreeSet::from_iter(
            counts().filter(|(count, _)| *count as f64 > mean_count * OVERFILL_RATIO),
        );
        let targets = counts().take_while(|_| !sources.is_empty());
        // An underfilled server gets its initial shards, which can take many handoffs.
        let mut targets = BTreeSet::from_iter(targets.filter(|(_, id)| {
            let server = &self.servers[id];
            server.is_target
                && !server.has_partial_shard
                && !self.is_underfilled(server, mean_count)
        }));
        while let Some((target_count, target)) = targets.pop_first()
            && let Some(&(source_count, source)) = sources.last()
            && (target_count as f64) < mean_count
            && source_count as f64 > mean_count.ceil()
        {
            if let Some(shard) = self.choose_surplus_shard(source, target) {
                self.move_shard(shard, source, target);
                sources.pop_last();
                sources.insert((source_count - 1, source));
                targets.insert((target_count + 1, target));
            }
        }
    }

    /// Chooses a shard of `source` with which `target` would be neither overloaded nor busier than `source` is,
    /// if possible one that was not its own initially.
    fn choose_surplus_shard(&self, source: NodeId, target: NodeId) -> Option<ShardId> {
        let source_busy = self.servers[&source].weights[Metric::BusyFraction as usize];
        let max_busy = self.get_limit(Metric::BusyFraction, TARGET_RATIO).min(source_busy);
        let limits = [max_busy, self.get_overload_limit(Metric::LiveBytes)];
        let weights = self.servers[&target].weights;
        let shards = self.servers[&source].shards.iter().take(MAX_CANDIDATE_COUNT).copied();
        let fitting = shards.filter(|shard| {
            (0..2).all(|it| weights[it] + self.weights[shard.to_index()][it] <= limits[it])
                && self.can_take_shard(target, *shard)
        });
        fitting.max_by_key(|shard| {
            let initial_server = self.initial_servers[shard.to_index()];
            (initial_server == target, initial_server != source)
        })
    }

    fn get_limit(&self, metric: Metric, ratio: f64) -> f64 {
        let median = self.medians[metric as usize];
        median
            + (median * (ratio - 1.0))
                .max(metric.get_tolerance() * (ratio - 1.0) / (TRIGGER_RATIO - 1.0))
    }

    fn get_overload_limit(&self, metric: Metric) -> f64 {
        self.get_limit(metric, TRIGGER_RATIO).max(metric.get_floor())
    }

    fn list_overloaded(&self, metric: Metric) -> Vec<NodeId> {
        let limit = self.get_overload_limit(metric);
        let overloaded =
            self.servers.iter().filter(|(_, server)| server.weights[metric as usize] > limit);
        overloaded.map(|(id, _)| *id).collect()
    }

    fn offload_server(&mut self, source: NodeId, metric: Metric) {
        while self.servers[&source].weights[metric as usize] > self.get_limit(metric, TARGET_RATIO)
            && let Some((shard, target)) = self.choose_offload_move(source, metric)
        {
            self.move_shard(shard, source, target);
        }
    }

    /// Chooses the move that leaves the lowest peak load on `source` and the least loaded target.
    fn choose_offload_move(&self, source: NodeId, metric: Metric) -> Option<(ShardId, NodeId)> {
        let (index, busy) = (metric as usize, Metric::BusyFraction as usize);
        // Moving bytes onto a busy server would undo the balancing of tick time.
        let max_busy = self.get_limit(Metric::BusyFraction, TARGET_RATIO);
        let shards = &self.servers[&source].shards;
        let (target, target_server) = self
            .list_targets()
            .filter(|(_, server)| server.weights[busy] <= max_busy)
            .filter(|(id, _)| shards.iter().any(|shard| self.can_take_shard(*id, *shard)))
            .min_by(|(_, a), (_, b)| a.weights[index].total_cmp(&b.weights[index]))?;
        let (source_load, target_load) =
            (self.servers[&source].weights[index], target_server.weights[index]);
        let is_allowed = |shard: &&ShardId| {
            let target_busy = target_server.weights[busy] + self.weights[shard.to_index()][busy];
            (index == busy || target_busy <= self.get_overload_limit(Metric::BusyFraction))
                && self.can_take_shard(target, **shard)
        };
        let peaks = shards.iter().filter(is_allowed).map(|shard| {
            let weight = self.weights[shard.to_index()][index];
            (*shard, (source_load - weight).max(target_load + weight))
        });
        let (shard, peak) = peaks.min_by(|(_, a), (_, b)| a.total_cmp(b))?;
        (source_load - peak > metric.get_tolerance() / 25.0).then_some((shard, target))
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::Role;
    use worldcut_protocol::node::Time;
    use worldcut_protocol::topology::{Machine, Topology, WorldMap};

    use super::*;
    use crate::health::Health;

    #[test]
    fn an_overfull_server_gives_no_shard_to_one_that_loads_cold_rows() {
        let health = Health::new(Time::ZERO, &Default::default());
        let machines = vec![Machine { host: "host".into(), rack: 0 }];
        let topology = Topology::new(machines, WorldMap::new(3, 10), |_| 0);
        let [source, loading, resident] = [0, 1, 2].map(|index| NodeId::new(Role::Server, index));
        let servers =
            [(source, 0..13), (loading, 13..21), (resident, 21..30)].map(|(id, shards)| {
                let shards = Vec::from_iter(shards.map(ShardId));
                let (shard_count, has_partial_shard) = (shards.len(), id == loading);
                (
                    id,
                    Server {
                        shards,
                        shard_count,
                        has_partial_shard,
                        is_target: true,
                        ..Server::default()
                    },
                )
            });
        let mut layout = Layout {
            memory: MemoryPlan::new(&topology, &health),
            shard_sizes: &health.shard_sizes,
            servers: servers.into(),
            weights: vec![Weights::default(); 30],
            initial_servers: vec![source; 30],
            groups: vec![0; 30],
            failed_links: BTreeSet::new(),
            medians: Weights::default(),
            is_measured: true,
            moves: BTreeMap::new(),
        };
        layout.trim_servers(&BTreeSet::new());
        assert_eq!(Vec::from_iter(layout.moves.into_values()), [resident]);
    }
}
