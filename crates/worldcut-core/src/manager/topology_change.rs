//! Validates a new topology, and removes the departing nodes once they are empty.

use std::collections::BTreeSet;

use super::catalog::{Change, edit_placement};
use super::observations::LeaderContext;
use crate::ids::{NodeId, Role};
use crate::settings::{ManagerSettings, VOTER_COUNTS};
use crate::topology::Topology;

pub(super) fn check_topology(
    current: &Topology,
    new: &Topology,
    settings: &ManagerSettings,
) -> Result<(), String> {
    let voter_count = settings.voter_count.unwrap_or(*VOTER_COUNTS.start());
    if new.map != current.map {
        return Err(format!("the map cannot change from {:?} to {:?}", current.map, new.map));
    }
    for (role, min_count) in
        [(Role::Manager, voter_count), (Role::Server, 1), (Role::Store, 1), (Role::Gateway, 1)]
    {
        let (count, name) = (new.list_nodes(role).count(), role.get_name());
        if count < min_count {
            return Err(format!("the topology has {count} {name} nodes; it needs {min_count}"));
        }
    }
    for (node, address) in &new.nodes {
        let machine = address.machine;
        if !new.machines.contains_key(&machine) {
            return Err(format!("{node} is on machine-{machine}, which is not in the topology"));
        }
        // Two replicas of a group could otherwise end up on one machine.
        if node.role == Role::Store && current.get_machine(*node).is_some_and(|old| old != machine)
        {
            return Err(format!("{node} cannot move to machine-{machine}; add a new store there"));
        }
    }
    Ok(())
}

/// Drops the departing nodes from the placement once none holds a shard, replica or Raft role.
pub(super) fn finish_topology_change(
    context: LeaderContext,
    managers: &BTreeSet<NodeId>,
) -> Option<Vec<Change>> {
    let LeaderContext { catalog, placement, .. } = context;
    let target = catalog.target_topology.as_ref()?;
    let stores = placement.groups.iter().flat_map(|group| group.list_holders());
    let mut used = stores.chain(placement.members.keys().chain(managers).copied());
    if used.any(|node| catalog.is_departing(node)) {
        return None;
    }
    let removed = catalog.drained.iter().filter(|server| catalog.is_departing(**server));
    let mut changes: Vec<_> =
        removed.map(|&server| Change::SetDrained { server, is_drained: false }).collect();
    changes.push(Change::SetTargetTopology(None));
    if *target != placement.topology {
        changes.push(edit_placement(placement, |next| next.topology = target.clone()));
    }
    Some(changes)
}
