//! Applies an operator's change of the topology, and removes the departing nodes once they are empty.

use std::collections::BTreeSet;
use std::sync::Arc;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::Effects;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::Conflict;
use worldcut_protocol::settings::{ManagerSettings, VOTER_COUNTS};
use worldcut_protocol::topology::{MachineIndex, Topology};

use super::catalog::{Catalog, Change, Operation, RequestKey, edit_placement};
use super::groups::REPLICA_COUNT;
use super::observations::LeaderContext;
use super::transfer_copies::list_needed_departing_stores;
use super::{Event, join_names};

/// Plans the change from `expected` to `new`, in addition to the removals that are in progress. The
/// placement keeps the removed nodes until they are empty.
pub(super) fn plan_topology_change(
    LeaderContext { catalog, placement, settings, .. }: LeaderContext,
    key: RequestKey,
    expected: &Arc<Topology>,
    new: &Topology,
) -> Result<Vec<Change>, String> {
    let current = &placement.topology;
    let old_target = catalog.target_topology.as_ref().unwrap_or(current);
    if expected != current && expected != old_target {
        return Ok(vec![Change::SetOperation(key, Operation::Conflict(Conflict::TopologyChanged))]);
    }
    let departing = Topology::clone(current).difference(old_target);
    let target = new.clone().difference(&departing);
    check_topology(current, &target, &settings.manager)?;
    let removed = Topology::clone(expected).difference(new);
    let is_drained = |server| catalog.drained.contains(&server);
    if removed.list_nodes(Role::Server).next().is_some()
        && target.list_nodes(Role::Server).all(is_drained)
    {
        return Err("every remaining server is drained; undrain or add one first".into());
    }
    let operation = match removed.nodes.is_empty() {
        true => Operation::Done,
        false => Operation::Removal(Arc::new(removed)),
    };
    let union = Arc::new(Topology::clone(current).union(&target));
    Ok(vec![
        edit_placement(placement, |next| next.topology = union),
        Change::SetTargetTopology(Some(Arc::new(target))),
        Change::SetOperation(key, operation),
    ])
}

/// Returns the target for a recovery that resumes with `topology`. The catalog's own may be old, and
/// lack nodes that were added since; so only the nodes that a removal names remain departing,
/// and those of `removed_machines`.
pub(super) fn compute_recovered_target(
    catalog: &Catalog,
    topology: &Topology,
    removed_machines: &BTreeSet<MachineIndex>,
    settings: &ManagerSettings,
) -> Option<Arc<Topology>> {
    let mut target = topology.clone();
    if let Some(old_target) = &catalog.target_topology {
        target = target.difference(&catalog.collect_removed(old_target));
    }
    target.machines.retain(|index, _| !removed_machines.contains(index));
    target.nodes.retain(|_, address| target.machines.contains_key(&address.machine));
    (target != *topology && check_topology(topology, &target, settings).is_ok())
        .then(|| Arc::new(target))
}

/// Returns how many shards and replicas are on nodes that stay, and how many there are.
pub(super) fn count_staying_roles(
    LeaderContext { catalog, placement, .. }: LeaderContext,
) -> (u64, u64) {
    let stores = placement.groups.iter().flat_map(|group| group.list_holders());
    let nodes = Vec::from_iter(stores.chain(placement.shards.iter().map(|shard| shard.server)));
    let staying_count = nodes.iter().filter(|node| !catalog.is_departing(**node)).count();
    (staying_count as u64, nodes.len() as u64)
}

/// Returns a warning if a working store cannot depart, because too few of the others work.
pub(super) fn describe_waiting_removal(
    LeaderContext { catalog, placement, health, .. }: LeaderContext,
) -> Option<String> {
    let staying = catalog.target_topology.as_ref()?.list_nodes(Role::Store);
    let (failed, working): (Vec<_>, Vec<_>) =
        staying.partition(|store| health.get_store_outage(*store) > health.timeout);
    let holders = placement.groups.iter().flat_map(|group| group.list_holders());
    let departing = holders.filter(|it| catalog.is_departing(*it) && health.is_writable(*it));
    let departing = BTreeSet::from_iter(departing);
    (working.len() < REPLICA_COUNT && !failed.is_empty() && !departing.is_empty()).then(|| {
        let verb = if failed.len() == 1 { "works" } else { "work" };
        let noun = if working.len() == 1 { "replica" } else { "replicas" };
        format!(
            "cannot finish removing {} until {} {verb} or a machine is added: only {} working \
             {noun} would remain",
            join_names(departing),
            join_names(failed),
            working.len()
        )
    })
}

fn check_topology(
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

/// Drops the departing nodes from the placement once none holds a shard, replica or Raft role, nor
/// transfer records that have yet to be copied.
///
/// The command may have been interrupted, so the leader stops and revokes a departing machine too.
pub(super) fn finish_topology_change(
    context: LeaderContext,
    managers: &BTreeSet<NodeId>,
    effects: &mut Effects<Event>,
) -> Option<Vec<Change>> {
    let LeaderContext { catalog, placement, .. } = context;
    let current = &placement.topology.machines;
    // Indexes only grow, so a gap is a removal too, of which an earlier release kept no record.
    let highest_index = current.keys().next_back().copied().unwrap_or(0);
    let gaps = (0..highest_index).filter(|index| !current.contains_key(index));
    effects.removed_machines =
        catalog.collect_removed(&placement.topology).machines.into_keys().chain(gaps).collect();
    let target = catalog.target_topology.as_ref()?;
    let stores = placement.groups.iter().flat_map(|group| group.list_holders());
    let mut used = stores.chain(placement.members.keys().chain(managers).copied());
    if used.any(|node| catalog.is_departing(node))
        || !list_needed_departing_stores(context).is_empty()
    {
        return None;
    }
    for (node, address) in &placement.topology.nodes {
        if !target.machines.contains_key(&address.machine) {
            effects.send(*node, Message::Stop);
        }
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
