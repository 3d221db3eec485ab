//! The leases that exclude other restarts, and undrains, while `machine restart` kills nodes.
//!
//! The catalog has the holders, since a restart may kill the leader. A new leader counts each lease's
//! duration from its own start.

use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::{AdminReply, LeaseAction};
use worldcut_protocol::topology::MachineIndex;

use super::{Evaluator, NOT_STARTED, Step, StepResult};
use crate::catalog::Change;
use crate::observations::LeaderContext;
use crate::planner::shards::MemoryPlan;

/// Machines restart together only if the other servers' mean busy fraction stays below this.
const MAX_BUSY_FRACTION: f32 = 0.8;

/// Another request may end a lease that has not been renewed for this long.
const LEASE_DURATION: Duration = Duration::from_secs(15);

impl Evaluator<'_> {
    pub(super) fn change_lease(
        &mut self,
        machine: MachineIndex,
        action: LeaseAction,
    ) -> StepResult {
        let mut holders = self.context.catalog.restart_leases.clone();
        match (action, holders.contains(&machine)) {
            (LeaseAction::Acquire | LeaseAction::Renew, true) => {
                self.lease_renewal_times.insert(machine, self.context.health.clock);
                Ok(Step::Reply(AdminReply::Done))
            }
            (LeaseAction::Acquire, false) => {
                let is_first = holders.is_empty();
                holders.insert(machine);
                Ok(match self.expire_leases() {
                    Step::Wait { .. } if is_first || can_spare_machines(self.context, &holders) => {
                        self.lease_renewal_times.insert(machine, self.context.health.clock);
                        propose_leases(holders)
                    }
                    step => step,
                })
            }
            (LeaseAction::Renew, false) => Err(format!(
                "the restart has lost its lease, which another command may end after \
                 {LEASE_DURATION:?} without a renewal"
            )),
            (LeaseAction::Release, true) => {
                holders.remove(&machine);
                Ok(propose_leases(holders))
            }
            (LeaseAction::Release, false) => Ok(Step::Reply(AdminReply::Done)),
        }
    }

    /// Returns the step that precedes an undrain of `server`, if its machine has a lease.
    pub(super) fn wait_for_restart(&self, server: NodeId) -> Option<Step> {
        let machine = self.context.placement.topology.get_machine(server)?;
        self.context.catalog.restart_leases.contains(&machine).then(|| self.expire_leases())
    }

    /// Ends the leases that have expired, or else waits.
    pub(super) fn expire_leases(&self) -> Step {
        let LeaderContext { catalog, health, .. } = self.context;
        let mut holders = catalog.restart_leases.clone();
        holders.retain(|machine| {
            let renewal_time = self.lease_renewal_times.get(machine).copied().unwrap_or_default();
            health.clock <= renewal_time + LEASE_DURATION
        });
        if holders == catalog.restart_leases { NOT_STARTED } else { propose_leases(holders) }
    }
}

fn propose_leases(machines: BTreeSet<MachineIndex>) -> Step {
    Step::Propose(vec![Change::SetRestartLeases(machines)])
}

/// Returns whether `machines` are in one rack, and together cost no more redundancy than one machine
/// does: one manager, and one store of each replica group. The others must also fit their shards.
fn can_spare_machines(context: LeaderContext, machines: &BTreeSet<MachineIndex>) -> bool {
    let LeaderContext { catalog, placement, health, .. } = context;
    let topology = &placement.topology;
    let is_selected =
        |node: &NodeId| topology.get_machine(*node).is_some_and(|it| machines.contains(&it));
    let racks = machines.iter().map(|machine| topology.machines.get(machine).map(|it| it.rack));
    if BTreeSet::from_iter(racks).len() > 1
        || topology.list_nodes(Role::Manager).filter(is_selected).count() > 1
        || placement.groups.iter().any(|it| it.list_holders().filter(is_selected).count() > 1)
    {
        return false;
    }
    let members = || placement.members.keys().copied().filter(|server| health.is_up(*server));
    let targets =
        Vec::from_iter(members().filter(|it| !is_selected(it) && catalog.is_assignable(*it)));
    let loads = members().filter_map(|server| health.servers[&server].load.as_ref());
    let busy_sum: f32 = loads.map(|load| load.busy_fraction).sum();
    let mut memory = MemoryPlan::new(topology, health);
    let shards = topology.map.list_shards();
    let mut shards = shards.filter(|shard| is_selected(&placement.shards[shard.to_index()].server));
    busy_sum < MAX_BUSY_FRACTION * targets.len() as f32
        && shards.all(|it| memory.place_shard(it, targets.iter().map(|to| ((), *to))).is_some())
}
