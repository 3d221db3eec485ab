//! Keeps a quorum of each group's replicas off the machines that an operator has drained, since those
//! may be destroyed with their disks. Draining one machine, or one rack of three, so moves no replica.

pub(super) mod departures;

use std::collections::BTreeSet;

use worldcut_protocol::departure::{DepartureKind, Obstacle};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::placement::ReplicaGroup;
use worldcut_protocol::topology::MachineIndex;

use self::departures::{Departure, Departures, MIN_COPY_COUNT, Votes, list_absent_machines};
use super::join_names;
use super::observations::LeaderContext;

/// The stores on machines that an operator has drained, or that are stopping.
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

/// Lists what the drained `machine` has yet to hand over, as far as the other machines can take it.
pub(super) fn list_drain_obstacles(
    context: LeaderContext,
    machine: MachineIndex,
) -> BTreeSet<Obstacle> {
    let absent_machines = list_absent_machines(context.catalog, DepartureKind::Drain);
    let mut departures = Departures::new(context, Votes::default());
    departures.min_copy_count = MIN_COPY_COUNT.min(DrainedStores::new(context).other_count);
    let (machines, absent_machines) = (&[machine].into(), &absent_machines);
    departures
        .list_obstacles(Departure { kind: DepartureKind::Drain, machines, absent_machines }, None)
}

/// Lists the drained stores with a replica that another store should take, and that none is copying.
pub(super) fn list_unreplaced_stores(context: LeaderContext) -> BTreeSet<NodeId> {
    let drained = DrainedStores::new(context);
    let groups = context.placement.groups.iter();
    let groups = groups.filter(|group| drained.lacks_quorum(group, group.stores.iter().copied()));
    let stores = groups.flat_map(|group| &group.stores).filter(|store| drained.contains(**store));
    // A stopping machine keeps its disk, and its stop reports what it waits for.
    stores.copied().filter(|store| !context.catalog.is_stopping(*store)).collect()
}

pub(super) fn describe_unfinished_drain(context: LeaderContext) -> Option<String> {
    let stores = list_unreplaced_stores(context);
    (!stores.is_empty()).then(|| {
        format!(
            "the machines of {} are drained, but no other store has taken their replicas; keep \
             their disks, and add a machine or disk space",
            join_names(stores)
        )
    })
}
