//! Replica groups: a fixed number of copysets, about one per machine.
//!
//! A failed store is replaced at once, since it holds up nothing by leaving. A working store leaves
//! only after its successor, added as a further member, holds all the data.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::placement::{ReplicaGroup, ShardPlacement};
use worldcut_protocol::protocol::control::MAX_OPEN_SNAPSHOTS;
use worldcut_protocol::replicas::Requirement;
use worldcut_protocol::topology::{Topology, order_by_rack};

use super::catalog::{Change, edit_placement};
use super::drains::DrainedStores;
use super::handoff_links::HandoffLinks;
use super::lost_chains::is_chain_lost;
use super::observations::LeaderContext;
use super::probation::is_on_slow_machine;
use super::retirement::{Retirement, is_abandoned};
use super::slow_disks::SlowDisks;

pub(super) const REPLICA_COUNT: usize = 3;

/// How long a store whose disk has filled gets no replica that another store could keep.
const FULL_STORE_BACKOFF: Duration = Duration::from_mins(10);

/// A store is replaced after an outage of this many failure timeouts. Copying its data costs more
/// than waiting for a restart.
pub(super) const REPLACEMENT_TIMEOUTS: u32 = 5;

/// Makes one group for each machine: its store, and those of the next machines in rack order. So
/// every store is in the same number of groups, and neighbors are in different racks.
pub(super) fn build_initial_groups(topology: &Topology) -> Vec<ReplicaGroup> {
    let stores = topology.list_nodes(Role::Store).map(|store| (topology.get_machine(store), store));
    let stores: BTreeMap<_, _> = stores.collect();
    let machines = order_by_rack(&topology.machines).into_iter();
    let ring: Vec<_> = machines.filter_map(|machine| stores.get(&Some(machine)).copied()).collect();
    let build_group = |start| {
        let stores = ring.iter().copied().cycle().skip(start).take(REPLICA_COUNT.min(ring.len()));
        ReplicaGroup { stores: stores.collect(), retiring: Vec::new() }
    };
    (0..ring.len()).map(build_group).collect()
}

/// Places shards whose owners are `servers`, and divides the shards of each machine among up to
/// `groups_per_machine` groups. More groups supply a lost machine's shards faster, but a server
/// makes three writes in each snapshot for each of its groups (`journal/decisions/restore.md`).
pub(super) fn place_initial_shards(
    topology: &Topology,
    groups: &[ReplicaGroup],
    servers: &[NodeId],
    groups_per_machine: usize,
) -> Vec<ShardPlacement> {
    let mut shards_by_machine = BTreeMap::<_, Vec<usize>>::new();
    for (shard_index, server) in servers.iter().enumerate() {
        shards_by_machine.entry(topology.get_machine(*server)).or_default().push(shard_index);
    }
    // In a small ring, further groups would only repeat the stores of the first.
    let spread = groups_per_machine.min(groups.len() / REPLICA_COUNT).max(1);
    let mut shards: Vec<_> =
        servers.iter().map(|&server| ShardPlacement { server, group: 0 }).collect();
    for (machine, shard_indices) in shards_by_machine {
        let local =
            groups.iter().position(|group| topology.get_machine(group.stores[0]) == machine);
        let local = local.unwrap_or(shard_indices[0]) as isize;
        for (position, shard_index) in shard_indices.iter().enumerate() {
            let offset = get_ring_offset(position * spread / shard_indices.len());
            shards[*shard_index].group = (local + offset).rem_euclid(groups.len() as isize) as u32;
        }
    }
    shards
}

/// Returns where a machine's group number `rank` starts in the ring, relative to its own store.
/// The first two groups contain that store, which saves network traffic; no other store is in two.
fn get_ring_offset(rank: usize) -> isize {
    let distance = (rank / 2 * REPLICA_COUNT) as isize;
    if rank.is_multiple_of(2) { distance } else { 1 - REPLICA_COUNT as isize - distance }
}

#[derive(Default)]
pub(super) struct GroupMaintenance {
    last_change_time: Duration,
    next_reconciliation_time: Duration,
    /// Until when the last reconciliation vouches that a quorum of every group has all its snapshots.
    pub replicated_until: Duration,
    /// The stores whose disks have filled within [`FULL_STORE_BACKOFF`], and when they last were full.
    full_times: BTreeMap<NodeId, Duration>,
    /// The stores that have reported a disk error within the failure timeout, and when they last did.
    error_times: BTreeMap<NodeId, Duration>,
    slow_disks: SlowDisks,
    /// No later snapshot can have counted a store that the last change retired.
    last_affected_epoch: Option<Epoch>,
    /// Must be cut whatever the interval, and in an idle world too, since only a write tells servers
    /// that the stores have lost their shards.
    pub awaited_epoch: Epoch,
}

impl GroupMaintenance {
    pub(super) fn plan_changes(
        &mut self,
        context: LeaderContext,
        links: &mut HandoffLinks,
    ) -> Option<Vec<Change>> {
        let health = context.health;
        if health.clock < self.next_reconciliation_time {
            return None;
        }
        self.next_reconciliation_time = health.clock + health.timeout / 8;
        let last_affected_epoch =
            *self.last_affected_epoch.get_or_insert(context.rounds.cut + MAX_OPEN_SNAPSHOTS);
        // This delay lets every server learn of the last change.
        let is_settled = health.clock > self.last_change_time + health.timeout;
        let is_replicated = is_replicated(context);
        self.replicated_until = health.clock + health.timeout / 2 * u32::from(is_replicated);
        self.full_times.retain(|_, time| health.clock < *time + FULL_STORE_BACKOFF);
        self.error_times.retain(|_, time| health.clock < *time + health.timeout);
        for (store, record) in health.stores.iter().filter(|(store, _)| health.is_up(**store)) {
            if record.status.disk_error.is_some() {
                self.error_times.insert(*store, health.clock);
                if record.status.is_low_on_space() {
                    self.full_times.insert(*store, health.clock);
                }
            }
        }
        self.slow_disks.record_statuses(health);
        let mut planner = Planner::new(context, self);
        let mut groups = context.placement.groups.clone();
        for (index, group) in groups.iter_mut().enumerate() {
            planner.replace_failed_stores(group, index);
            planner.fill_group(group);
            planner.restore_undrained_quorum(group);
            planner.restore_fast_quorum(group);
            if is_settled && !has_open_snapshot(context) && is_chain_lost(context, index) {
                self.awaited_epoch = context.rounds.cut + 1;
            }
            if is_settled && *group == context.placement.groups[index] {
                planner.shrink_group(group, index, last_affected_epoch, links);
            }
        }
        if is_settled && groups == context.placement.groups {
            planner.balance_stores(&mut groups);
        }
        let changed = groups.iter().zip(&context.placement.groups).enumerate();
        let mut changed = changed.filter(|(_, (new, old))| new != old).peekable();
        changed.peek()?;
        changed.for_each(|(index, (group, _))| tracing::info!("group {index} becomes {group:?}"));
        (self.last_change_time, self.last_affected_epoch) = (health.clock, None);
        Some(vec![edit_placement(context.placement, |next| next.groups = groups)])
    }
}

fn has_open_snapshot(LeaderContext { placement, catalog, rounds, .. }: LeaderContext) -> bool {
    rounds.cut > catalog.newest.id.max(placement.first_epoch - 1)
}

/// Returns whether a store that is up may have the data of `group`, which is at `index`.
fn has_holder(context: LeaderContext, group: &ReplicaGroup, index: usize) -> bool {
    context.get_replicas().count_replicas(index as u32, Requirement::Recent) > 0
        || group.retiring.iter().any(|store| context.health.is_up(*store))
}

/// Returns whether a quorum of every group is known to have all its snapshots.
fn is_replicated(context: LeaderContext) -> bool {
    let replicas = context.get_replicas();
    (0..).zip(&context.placement.groups).all(|(index, group)| {
        let stores = replicas.list_replicas(index, Requirement::Recent);
        let states = stores.filter_map(|store| replicas.get_state(store, index));
        states.filter(|state| state.missing_pins.is_empty()).count() >= group.get_quorum()
    })
}

struct Planner<'a> {
    context: LeaderContext<'a>,
    /// The number of groups of each store that may take more.
    loads: BTreeMap<NodeId, usize>,
    group_size: usize,
    recently_full_stores: BTreeSet<NodeId>,
    recently_failing_stores: BTreeSet<NodeId>,
    slow_disk_stores: BTreeSet<NodeId>,
    drained_stores: DrainedStores,
}

impl<'a> Planner<'a> {
    fn new(context: LeaderContext<'a>, maintenance: &GroupMaintenance) -> Self {
        let topology = &context.placement.topology;
        let stores = || {
            topology.list_nodes(Role::Store).filter(|store| !context.catalog.is_departing(*store))
        };
        let machines: BTreeSet<_> = stores().map(|store| topology.get_machine(store)).collect();
        let writable = stores().filter(|store| context.health.is_writable(*store));
        let mut loads: BTreeMap<_, _> = writable.map(|store| (store, 0)).collect();
        for store in context.placement.groups.iter().flat_map(|group| &group.stores) {
            loads.entry(*store).and_modify(|load| *load += 1);
        }
        Self {
            context,
            loads,
            group_size: machines.len().min(REPLICA_COUNT),
            recently_full_stores: maintenance.full_times.keys().copied().collect(),
            recently_failing_stores: maintenance.error_times.keys().copied().collect(),
            slow_disk_stores: maintenance.slow_disks.list_stores(),
            drained_stores: DrainedStores::new(context),
        }
    }

    /// Estimates the size of the group that has `stores`, from the smallest share of one's archive.
    fn estimate_group_bytes(&self, stores: &[NodeId]) -> u64 {
        let health = self.context.health;
        let shares = stores.iter().filter_map(|store| {
            let status = &health.stores.get(store)?.status;
            status
                .disk_bytes
                .checked_div(status.list_in_sync_groups(self.context.placement).len() as u64)
        });
        shares.min().unwrap_or(0)
    }

    /// Returns whether `store` can take a group of `byte_count` bytes. If it became low on space,
    /// every store would lose periodic snapshots.
    fn has_space(&self, store: NodeId, byte_count: u64) -> bool {
        !self.recently_full_stores.contains(&store)
            && !self.slow_disk_stores.contains(&store)
            && !self.drained_stores.contains(store)
            && self.context.health.stores[&store].status.has_space_for(byte_count)
    }

    fn get_rack(&self, store: NodeId) -> u32 {
        let topology = &self.context.placement.topology;
        topology.machines[&topology.nodes[&store].machine].rack
    }

    fn is_slow(&self, store: NodeId) -> bool {
        is_on_slow_machine(self.context.catalog, store)
    }

    fn shares_rack(&self, store: NodeId, stores: &[NodeId]) -> bool {
        stores.iter().any(|other| *other != store && self.get_rack(*other) == self.get_rack(store))
    }

    /// Chooses a store to join `stores`. A retiring one already has most of the data. Ties go to
    /// the last machines, because snapshots wait for the managers on the first ones.
    fn choose_store(&self, stores: &[NodeId], retiring: &[NodeId]) -> Option<NodeId> {
        let topology = &self.context.placement.topology;
        let machines: Vec<_> = stores.iter().map(|store| topology.get_machine(*store)).collect();
        let candidates = self.loads.iter();
        let candidates =
            candidates.filter(|(store, _)| !machines.contains(&topology.get_machine(**store)));
        let group_bytes = self.estimate_group_bytes(stores);
        let best = candidates.min_by_key(|(store, load)| {
            (
                !self.has_space(**store, group_bytes),
                self.recently_failing_stores.contains(store),
                self.drained_stores.contains(**store),
                self.shares_rack(**store, stores),
                self.is_slow(**store) || self.reports_slow_disk(**store),
                !retiring.contains(store),
                **load,
                Reverse(**store),
            )
        });
        best.map(|(store, _)| *store)
    }

    /// Chooses the store that leaves a group that has too many.
    fn choose_surplus(&self, stores: &[NodeId]) -> NodeId {
        let group = ReplicaGroup { stores: stores.to_vec(), retiring: Vec::new() };
        let surplus = stores.iter().max_by_key(|store| {
            let others = stores.iter().copied().filter(|other| other != *store);
            let is_dispensable = self.drained_stores.contains(**store)
                || !self.drained_stores.lacks_quorum(&group, others);
            let load = self.loads.get(store);
            let has_slow_disk = self.slow_disk_stores.contains(store);
            (
                load.is_none(),
                is_dispensable,
                self.shares_rack(**store, stores),
                has_slow_disk,
                self.is_slow(**store),
                load,
            )
        });
        *surplus.expect("a group has a store")
    }

    fn add_store(&mut self, group: &mut ReplicaGroup, store: NodeId) {
        group.retiring.retain(|other| *other != store);
        group.stores.push(store);
        self.loads.entry(store).and_modify(|load| *load += 1);
    }

    fn retire_store(&mut self, group: &mut ReplicaGroup, store: NodeId) {
        group.stores.retain(|other| *other != store);
        group.retiring.push(store);
        self.loads.entry(store).and_modify(|load| *load -= 1);
    }

    fn replace_failed_stores(&mut self, group: &mut ReplicaGroup, index: usize) {
        let LeaderContext { health, rounds, .. } = self.context;
        // A replacement is filled by a holder, or else by servers that have the shards in memory.
        // A new world has nothing to copy.
        let can_fill = has_holder(self.context, group, index) || rounds.is_running;
        if !can_fill && self.context.catalog.highest_epoch > 0 {
            return;
        }
        let writable_count =
            group.stores.iter().filter(|store| health.is_writable(**store)).count();
        // Before the world runs, the missing stores may just be starting.
        let is_urgent =
            writable_count < group.get_quorum() && rounds.is_running && rounds.is_fenced();
        let max_outage = health.timeout * if is_urgent { 1 } else { REPLACEMENT_TIMEOUTS };
        for failed in group.stores.clone() {
            if health.get_store_outage(failed) <= max_outage {
                continue;
            }
            let others: Vec<_> =
                group.stores.iter().copied().filter(|store| *store != failed).collect();
            if others.len() >= self.group_size {
                self.retire_store(group, failed);
            } else if let Some(successor) = self.choose_store(&others, &group.retiring) {
                // After a fault that both disks had, `failed` is probably about to recover too.
                if health.is_up(failed) && self.recently_failing_stores.contains(&successor) {
                    continue;
                }
                self.retire_store(group, failed);
                self.add_store(group, successor);
            }
        }
    }

    /// Adds a store if the group has too few that are staying in the topology.
    fn fill_group(&mut self, group: &mut ReplicaGroup) {
        let staying =
            group.stores.iter().filter(|store| !self.context.catalog.is_departing(**store));
        let staying: Vec<_> = staying.copied().collect();
        if staying.len() < self.group_size
            && let Some(store) = (self.choose_store(&staying, &group.retiring))
                .or_else(|| self.choose_stopped_store(group))
        {
            self.add_store(group, store);
        }
    }

    /// Chooses a store that does not work either, in place of a dead one that is being removed. That
    /// removal would otherwise wait for the replacement of another machine.
    fn choose_stopped_store(&self, group: &ReplicaGroup) -> Option<NodeId> {
        let LeaderContext { catalog, placement, .. } = self.context;
        let is_needed = group.stores.len() <= self.group_size
            && group.stores.iter().any(|store| is_abandoned(self.context, *store));
        let get_machine = |store: &NodeId| placement.topology.get_machine(*store);
        placement.topology.list_nodes(Role::Store).find(|store| {
            is_needed
                && !catalog.is_departing(*store)
                && group.stores.iter().all(|other| get_machine(other) != get_machine(store))
        })
    }

    /// Adds a store if too few of the members that stay are on undrained machines.
    fn restore_undrained_quorum(&mut self, group: &mut ReplicaGroup) {
        let staying =
            group.stores.iter().filter(|store| !self.context.catalog.is_departing(**store));
        if self.drained_stores.lacks_quorum(group, staying.copied())
            && let Some(store) = self.choose_store(&group.stores, &group.retiring)
            && self.has_space(store, self.estimate_group_bytes(&group.stores))
        {
            self.add_store(group, store);
        }
    }

    /// A quorum hides one slow store. Of two, one gets a successor.
    fn restore_fast_quorum(&mut self, group: &mut ReplicaGroup) {
        let fast_count = group.stores.iter().filter(|store| !self.is_slow(**store)).count();
        if fast_count < group.get_quorum()
            && let Some(store) = self.choose_store(&group.stores, &group.retiring)
            && !self.is_slow(store)
            && self.has_space(store, self.estimate_group_bytes(&group.stores))
            && self.is_slow(self.choose_surplus(&[group.stores.as_slice(), &[store]].concat()))
        {
            self.add_store(group, store);
        }
    }

    /// Once the remaining stores are in sync, retires a surplus store or forgets the retiring ones.
    fn shrink_group(
        &mut self,
        group: &mut ReplicaGroup,
        index: usize,
        last_affected_epoch: Epoch,
        links: &mut HandoffLinks,
    ) {
        let retirement =
            Retirement { context: self.context, index: index as u32, last_affected_epoch };
        if group.stores.len() <= self.group_size {
            return group.retiring.retain(|store| !retirement.may_release(*store));
        }
        let surplus = self.choose_surplus(&group.stores);
        if retirement.may_retire(surplus)
            && links.verify_retirement(self.context, index as u32, surplus)
        {
            self.retire_store(group, surplus);
        }
    }

    /// Chooses a store from another rack for `group`, if two of its stores share one. That store may
    /// exceed the mean of `group_count` groups by one, so a small rack does not join every group.
    fn choose_rack_successor(&self, group: &ReplicaGroup, group_count: usize) -> Option<NodeId> {
        let ReplicaGroup { stores, .. } = group;
        if !stores.iter().any(|store| self.shares_rack(*store, stores)) {
            return None;
        }
        let health = self.context.health;
        self.choose_store(stores, &[]).filter(|store| {
            !self.shares_rack(*store, stores)
                && self.loads[store] <= (group_count * self.group_size).div_ceil(self.loads.len())
                && self.has_space(*store, self.estimate_group_bytes(stores))
                && health.get_uptime(*store) >= health.timeout
        })
    }

    /// Lists the one or two stores of `group` that have had slow disks for long, if the rest are fast.
    /// Otherwise the cause is probably an overload, which a further copy would make worse.
    fn list_lagging_stores(&self, group: &ReplicaGroup) -> Vec<NodeId> {
        let stores = group.stores.iter().copied().filter(|it| self.reports_slow_disk(*it));
        let is_replaceable = stores.clone().count() < REPLICA_COUNT
            && stores.clone().all(|it| self.slow_disk_stores.contains(&it));
        stores.filter(|_| is_replaceable).collect()
    }

    fn reports_slow_disk(&self, store: NodeId) -> bool {
        self.context.health.stores.get(&store).is_some_and(|it| it.status.has_slow_disk)
    }

    /// Chooses a successor for a lagging store of `group`, unless the group would lose a rack.
    fn choose_faster_successor(&self, group: &ReplicaGroup) -> Option<NodeId> {
        self.list_lagging_stores(group).into_iter().find_map(|lagging| {
            let others = Vec::from_iter(group.stores.iter().copied().filter(|it| *it != lagging));
            self.choose_store(&others, &[]).filter(|store| {
                !self.reports_slow_disk(*store)
                    && self.has_space(*store, self.estimate_group_bytes(&others))
                    && self.choose_surplus(&[group.stores.as_slice(), &[*store]].concat())
                        == lagging
            })
        })
    }

    /// Starts to move one replica away from a slow disk or to a rack that its group lacks, or else to
    /// the least loaded store, such as a new or returned one.
    fn balance_stores(&mut self, groups: &mut [ReplicaGroup]) {
        let LeaderContext { health, placement, .. } = self.context;
        let is_steady = |(index, group): (usize, &ReplicaGroup)| {
            let lagging = self.list_lagging_stores(group);
            let is_intact = |store: &NodeId| {
                self.loads.contains_key(store)
                    && (self.context.get_replicas().has_replica(
                        *store,
                        index as u32,
                        Requirement::InSync,
                    ) || lagging.contains(store))
            };
            group.retiring.is_empty()
                && group.stores.len() == self.group_size
                && group.stores.iter().all(is_intact)
        };
        let group_bytes = groups.iter().map(|it| self.estimate_group_bytes(&it.stores)).max();
        let candidates = self.loads.iter();
        let candidates =
            candidates.filter(|(it, _)| self.has_space(**it, group_bytes.unwrap_or(0)));
        let Some((&idle, &idle_load)) = candidates.min_by_key(|(_, load)| **load) else { return };
        if !groups.iter().enumerate().all(is_steady) || health.get_uptime(idle) < health.timeout {
            return;
        }
        let group_count = groups.len();
        for group in groups.iter_mut() {
            let successor = self.choose_faster_successor(group);
            if let Some(store) =
                successor.or_else(|| self.choose_rack_successor(group, group_count))
            {
                return self.add_store(group, store);
            }
        }
        let machine = placement.topology.get_machine(idle);
        let is_improvement = |group: &&mut ReplicaGroup| {
            let stores = [group.stores.as_slice(), &[idle]].concat();
            group.stores.iter().all(|store| placement.topology.get_machine(*store) != machine)
                && self.loads[&self.choose_surplus(&stores)] > idle_load + 1
        };
        if let Some(group) = groups.iter_mut().find(is_improvement) {
            self.add_store(group, idle);
        }
    }
}
