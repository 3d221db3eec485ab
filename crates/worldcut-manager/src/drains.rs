//! Keeps a quorum of each group's replicas off the machines that an operator has drained, since those
//! may be destroyed with their disks. Draining one machine, or one rack of three, so moves no replica.

use std::collections::BTreeSet;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::placement::ReplicaGroup;
use worldcut_protocol::replicas::Requirement;
use worldcut_protocol::transfers::Copies;

use super::join_names;
use super::observations::LeaderContext;
use super::transfer_copies::can_copy;

/// The stores on machines whose servers an operator has all drained, or that are stopping.
pub(super) struct DrainedStores {
    stores: BTreeSet<NodeId>,
    /// The number of other stores that are up and stay in the cluster.
    other_count: usize,
}

impl DrainedStores {
    pub(super) fn new(LeaderContext { catalog, placement, health, .. }: LeaderContext) -> Self {
        let topology = &placement.topology;
        let machines = catalog.list_drained_machines();
        let (stores, others): (BTreeSet<_>, BTreeSet<_>) = (topology.list_nodes(Role::Store))
            .partition(|store| {
                machines.contains(&topology.nodes[store].machine) || catalog.is_stopping(*store)
            });
        let others =
            others.into_iter().filter(|it| health.is_up(*it) && !catalog.is_departing(*it));
        Self { stores, other_count: others.count() }
    }

    pub(super) fn contains(&self, store: NodeId) -> bool {
        self.stores.contains(&store)
    }

    /// Returns whether fewer of `stores` are undrained than `group` needs and the cluster has.
    pub(super) fn lacks_quorum(
        &self,
        group: &ReplicaGroup,
        stores: impl IntoIterator<Item = NodeId>,
    ) -> bool {
        let undrained_count = stores.into_iter().filter(|store| !self.contains(*store)).count();
        group.list_holders().any(|store| self.contains(store))
            && undrained_count < group.get_quorum().min(self.other_count)
    }
}

/// Lists the drained stores that have snapshots or transfer records of a group which are not on a quorum
/// of other stores yet. A store appears once for each such group.
pub(super) fn list_needed_stores(context: LeaderContext) -> Vec<NodeId> {
    let (drained, copies) = (DrainedStores::new(context), Copies::new(context.get_replicas()));
    let mut needed = BTreeSet::new();
    for (index, group) in (0..).zip(&context.placement.groups) {
        let replicas = context.get_replicas().list_replicas(index, Requirement::RepairedSince(0));
        if drained.lacks_quorum(group, replicas.filter(|store| group.stores.contains(store))) {
            needed.extend(group.list_holders().map(|store| (index, store)));
        }
    }
    for (index, sources) in copies.list_sources() {
        let group = &context.placement.groups[index as usize];
        let undrained = group.stores.iter().copied().filter(|store| !drained.contains(*store));
        let (whole, lacking): (Vec<_>, Vec<_>) =
            undrained.partition(|it| copies.has_copy(*it, index, 0));
        if whole.len() < group.get_quorum() && lacking.into_iter().any(|it| can_copy(context, it)) {
            needed.extend(sources.iter().map(|store| (index, *store)));
        }
    }
    needed.into_iter().map(|(_, store)| store).filter(|store| drained.contains(*store)).collect()
}

pub(super) fn describe_unfinished_drain(context: LeaderContext) -> Option<String> {
    let drained = DrainedStores::new(context);
    let groups = context.placement.groups.iter();
    let groups = groups.filter(|group| drained.lacks_quorum(group, group.stores.iter().copied()));
    let stores = groups.flat_map(|group| &group.stores).filter(|store| drained.contains(**store));
    let stores = BTreeSet::from_iter(stores);
    (!stores.is_empty()).then(|| {
        format!(
            "the machines of {} are drained, but no other store has taken their replicas; keep \
             their disks, and add a machine or disk space",
            join_names(stores)
        )
    })
}
