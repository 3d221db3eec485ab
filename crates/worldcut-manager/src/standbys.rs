//! Adds managers on healthy machines, until there are enough for the voters and a standby.
//!
//! A manager is replaced only when its machine is lost. One that is down on a healthy machine is its
//! supervisor's to restart, so a manager that cannot start adds no further ones.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::settings::VOTER_COUNTS;
use worldcut_protocol::topology::{MachineIndex, STANDBY_COUNT, Topology};

use super::catalog::{Change, edit_placement};
use super::groups::REPLACEMENT_TIMEOUTS;
use super::observations::LeaderContext;

/// Chooses the names and ports of new nodes, which depend on the host.
pub trait NodeAllocator: Send + Sync {
    /// Adds a node with `role` on `machine` to `topology`.
    fn add_node(
        &self,
        topology: &mut Topology,
        role: Role,
        machine: MachineIndex,
    ) -> io::Result<NodeId>;

    /// Returns whether the certificate of the machine of `store` allows a manager.
    fn allows_manager_beside(&self, _store: NodeId) -> bool {
        true
    }
}

#[derive(Default)]
pub(super) struct Standbys {
    /// When the managers were last counted, or an operator last changed the topology.
    last_reconciliation_time: Duration,
    /// The catalog's target topology at the last call.
    target_topology: Option<Arc<Topology>>,
}

impl Standbys {
    /// Returns a placement with one more manager, if one is needed and a machine can take it.
    pub(super) fn plan_changes(
        &mut self,
        context: LeaderContext,
        allocator: &dyn NodeAllocator,
        is_in_contact: impl Fn(NodeId) -> bool,
    ) -> Option<Vec<Change>> {
        let LeaderContext { catalog, placement, health, .. } = context;
        if catalog.target_topology != self.target_topology {
            self.target_topology.clone_from(&catalog.target_topology);
            self.last_reconciliation_time = health.clock;
        }
        if health.clock < self.last_reconciliation_time + health.timeout {
            return None;
        }
        self.last_reconciliation_time = health.clock;
        let machine = choose_machine(context, allocator, is_in_contact)?;
        // The names of removed nodes are never used again.
        let mut known = catalog.collect_removed(&placement.topology).union(&placement.topology);
        let added = allocator.add_node(&mut known, Role::Manager, machine);
        let log_error =
            |error: &_| tracing::error!("cannot add a manager to machine-{machine}: {error}");
        let manager = added.inspect_err(log_error).ok()?;
        let add_manager = |topology: &Arc<Topology>| {
            let mut topology = Topology::clone(topology);
            topology.nodes.insert(manager, known.nodes[&manager].clone());
            Arc::new(topology)
        };
        tracing::info!("adding {manager} to machine-{machine}");
        Some(vec![
            edit_placement(placement, |next| next.topology = add_manager(&placement.topology)),
            Change::SetTargetTopology(catalog.target_topology.as_ref().map(add_manager)),
        ])
    }
}

/// Returns a healthy machine without a manager, in a rack with the fewest, if too few machines
/// have one or if it would spread the voters over more racks. Departing nodes do not count, since a
/// removal may wait for the successor of its voter.
fn choose_machine(
    context: LeaderContext,
    allocator: &dyn NodeAllocator,
    is_in_contact: impl Fn(NodeId) -> bool,
) -> Option<MachineIndex> {
    let LeaderContext { catalog, placement, health, settings, .. } = context;
    let topology = catalog.target_topology.as_ref().unwrap_or(&placement.topology);
    let get_machine = |node: NodeId| topology.nodes[&node].machine;
    let has_live_machine = |manager: NodeId| {
        topology.list_nodes(Role::Store).any(|store| {
            get_machine(store) == get_machine(manager)
                && health.get_store_outage(store) <= health.timeout * REPLACEMENT_TIMEOUTS
        })
    };
    let managers = || topology.list_nodes(Role::Manager);
    let remaining =
        Vec::from_iter(managers().filter(|it| is_in_contact(*it) || has_live_machine(*it)))
            .into_iter();
    // A stopping or drained machine often returns, so its manager is replaced only for a quorum's sake.
    let drained_machines = catalog.list_drained_machines();
    let is_leaving =
        |node| catalog.is_stopping(node) || drained_machines.contains(&get_machine(node));
    let staying_count = remaining.clone().filter(|manager| !is_leaving(*manager)).count();
    let remaining =
        remaining.filter(|it| staying_count >= *VOTER_COUNTS.start() || !is_leaving(*it));
    let get_rack = |machine: MachineIndex| topology.machines[&machine].rack;
    let machines = BTreeSet::from_iter(remaining.map(get_machine));
    let mut rack_counts = BTreeMap::<u32, usize>::new();
    machines.iter().for_each(|machine| *rack_counts.entry(get_rack(*machine)).or_default() += 1);
    let count_in_rack = |machine| rack_counts.get(&get_rack(machine)).copied().unwrap_or(0);
    let machine = topology
        .list_nodes(Role::Store)
        .filter(|store| health.is_writable(*store) && health.is_responsive(*store))
        .filter(|store| allocator.allows_manager_beside(*store) && !is_leaving(*store))
        .map(get_machine)
        .filter(|machine| managers().all(|manager| get_machine(manager) != *machine))
        .min_by_key(|machine| count_in_rack(*machine))?;
    let voter_count = settings.manager.get_voter_count(topology.machines.len());
    // Without `machine`, some rack must have more voters than that machine's rack would have.
    let spread_count: usize =
        rack_counts.values().map(|count| (count_in_rack(machine) + 1).min(*count)).sum();
    (machines.len() < voter_count + STANDBY_COUNT || spread_count < voter_count).then_some(machine)
}
