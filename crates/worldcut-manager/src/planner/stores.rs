//! Chooses the store that joins or leaves a replica group.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::capacity::CopyClass;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::placement::ReplicaGroup;
use worldcut_protocol::topology::MachineIndex;

use super::StoreHistory;
use super::usage::{DiskUsage, LOW_SPACE_PERCENT};
use crate::groups::REPLICA_COUNT;
use crate::observations::LeaderContext;
use crate::probation::is_on_slow_machine;

/// What a choice among all stores reads of each.
#[derive(Clone, Copy)]
pub(super) struct StoreInfo {
    machine: MachineIndex,
    pub rack: u32,
    has_manager: bool,
    /// It is writable, and stays in the topology.
    pub is_candidate: bool,
    /// Its disk has recently been full or has been slow for long, or its machine is drained.
    pub is_avoided: bool,
    /// It is avoided for one of the last two reasons, which free space does not remove.
    pub is_unsuitable: bool,
    has_recent_error: bool,
    is_drained: bool,
    pub is_on_slow_machine: bool,
    pub reports_slow_disk: bool,
    pub group_count: usize,
}

/// One plan: `groups` starts as the placement's, and each change updates the projected disk use.
pub(crate) struct ReplicaPlanner<'a> {
    pub context: LeaderContext<'a>,
    pub groups: Vec<ReplicaGroup>,
    /// The number of replicas that a group should have.
    pub group_size: usize,
    pub(super) history: &'a StoreHistory,
    pub(super) usage: DiskUsage,
    /// Every store of the topology.
    pub(super) stores: BTreeMap<NodeId, StoreInfo>,
}

/// Returns the number of replicas that a group should have.
pub(super) fn get_group_size(LeaderContext { placement, catalog, .. }: LeaderContext) -> usize {
    let stores = placement.topology.list_nodes(Role::Store).filter(|it| !catalog.is_departing(*it));
    let machines = BTreeSet::from_iter(stores.map(|store| placement.topology.get_machine(store)));
    machines.len().min(REPLICA_COUNT)
}

impl<'a> ReplicaPlanner<'a> {
    pub(crate) fn new(context: LeaderContext<'a>, history: &'a mut StoreHistory) -> Self {
        let LeaderContext { placement, catalog, health, .. } = context;
        let (topology, usage) = (&placement.topology, DiskUsage::measure(context));
        history.record_statuses(health, &usage);
        history.plan_count = history.plan_count.wrapping_add(1);
        let managers = topology.list_nodes(Role::Manager);
        let manager_machines = BTreeSet::from_iter(managers.map(|it| topology.nodes[&it].machine));
        let mut stores = BTreeMap::from_iter(topology.list_nodes(Role::Store).map(|store| {
            let machine = topology.nodes[&store].machine;
            let status = health.stores.get(&store).map(|record| &record.status);
            let is_unsuitable =
                history.disk_scores.is_degraded(store) || usage.drained_stores.contains(store);
            let info = StoreInfo {
                machine,
                rack: topology.machines[&machine].rack,
                has_manager: manager_machines.contains(&machine),
                is_candidate: health.is_writable(store) && !catalog.is_departing(store),
                is_avoided: history.full_times.contains_key(&store) || is_unsuitable,
                is_unsuitable,
                is_drained: usage.drained_stores.contains(store),
                has_recent_error: history.error_times.contains_key(&store),
                is_on_slow_machine: is_on_slow_machine(catalog, store),
                reports_slow_disk: status.is_some_and(|status| status.has_slow_disk),
                group_count: 0,
            };
            (store, info)
        }));
        for store in placement.groups.iter().flat_map(|group| &group.stores) {
            stores.entry(*store).and_modify(|info| info.group_count += 1);
        }
        let (groups, group_size) = (placement.groups.clone(), get_group_size(context));
        Self { context, groups, group_size, history, usage, stores }
    }

    pub(super) fn shares_rack(&self, store: NodeId, members: &[NodeId]) -> bool {
        let rack = self.stores[&store].rack;
        members.iter().any(|other| *other != store && self.stores[other].rack == rack)
    }

    pub(super) fn shares_machine(&self, store: NodeId, members: &[NodeId]) -> bool {
        members.iter().any(|other| self.stores[other].machine == self.stores[&store].machine)
    }

    /// Chooses a store that has the space to join `members` in the group at `index`.
    ///
    /// The fewest copies come before the lowest fullness, so that all stores share a repair. Machines
    /// with managers come last among those, because snapshots wait for their disks.
    pub(super) fn choose_store(
        &self,
        index: usize,
        members: &[NodeId],
        class: CopyClass,
    ) -> Option<NodeId> {
        self.choose_store_among(index, members, class, |_| true)
    }

    /// Like [`Self::choose_store`], among the stores for which `is_eligible` holds.
    pub(super) fn choose_store_among(
        &self,
        index: usize,
        members: &[NodeId],
        class: CopyClass,
        is_eligible: impl Fn(&StoreInfo) -> bool,
    ) -> Option<NodeId> {
        let group = &self.groups[index];
        let members = Vec::from_iter(members.iter().map(|member| self.stores[member]));
        let group_bytes = self.usage.get_group_bytes(index);
        let candidates = self.stores.iter().filter(|(store, info)| {
            info.is_candidate
                && is_eligible(info)
                && !group.stores.contains(store)
                && members.iter().all(|member| member.machine != info.machine)
                && (class == CopyClass::Quorum
                    || !self.history.overcommit_times.contains_key(store))
        });
        let ranks = candidates.filter_map(|(&store, info)| {
            let (space, byte_count) =
                (&self.usage.stores[&store], self.usage.get_missing_bytes(index, store));
            let percent = space.get_projected_percent(byte_count);
            let has_most_data = group.retiring.contains(&store) || 2 * byte_count < group_bytes;
            space.can_start_copy(class, byte_count).then(|| {
                (
                    (info.is_avoided, info.is_drained, info.has_recent_error),
                    members.iter().any(|member| member.rack == info.rack),
                    info.is_on_slow_machine || info.reports_slow_disk,
                    if has_most_data { byte_count } else { u64::MAX },
                    (percent > LOW_SPACE_PERCENT, space.copy_count, info.has_manager),
                    (percent, info.group_count),
                    Reverse(store),
                )
            })
        });
        ranks.min().map(|(.., Reverse(store))| store)
    }

    /// Chooses the one of `members` that leaves a group that has too many.
    pub(crate) fn choose_surplus(&self, members: &[NodeId]) -> NodeId {
        let group = ReplicaGroup { stores: members.to_vec(), retiring: Vec::new() };
        let drained = &self.usage.drained_stores;
        let surplus = members.iter().copied().max_by_key(|store| {
            let info = &self.stores[store];
            let others = members.iter().copied().filter(|other| other != store);
            (
                !info.is_candidate,
                drained.contains(*store) || !drained.lacks_quorum(&group, others),
                self.shares_rack(*store, members),
                self.history.disk_scores.is_degraded(*store),
                info.is_on_slow_machine,
                info.is_candidate.then_some(info.group_count),
            )
        });
        surplus.expect("a group has a store")
    }

    pub(super) fn add_store(&mut self, index: usize, store: NodeId, class: CopyClass) {
        self.groups[index].retiring.retain(|other| *other != store);
        self.groups[index].stores.push(store);
        self.stores.entry(store).and_modify(|info| info.group_count += 1);
        self.usage.add_copy(index, store, class);
    }

    pub(crate) fn retire_store(&mut self, index: usize, store: NodeId) {
        self.groups[index].stores.retain(|other| *other != store);
        self.groups[index].retiring.push(store);
        self.stores.entry(store).and_modify(|info| info.group_count -= 1);
        self.usage.remove_replica(index, store);
    }

    /// Lists the members of the group at `index` for which `is_selected` holds.
    pub(super) fn list_members(
        &self,
        index: usize,
        is_selected: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        self.groups[index].stores.iter().copied().filter(|store| is_selected(*store)).collect()
    }
}
