//! Finds the machines whose hypervisor withholds far more CPU time than the median one's.
//!
//! Such a host is late only now and then, so its steal time shows it seconds before
//! [`crate::lateness`] does. No shard can cause it (`journal/decisions/leaving-slow-hosts.md`).

use std::cmp::Reverse;
use std::collections::BTreeSet;

use worldcut_protocol::ids::NodeId;

use super::MACHINES_PER_SLOW_MACHINE;
use crate::lateness::find_median;
use crate::observations::LeaderContext;

/// A machine is contended while its steal time exceeds twice the median by this share of its cores.
const TOLERANCE_PERCENT: u32 = 20;

/// Lists the contended machines, the worst first.
pub(super) fn list_contended_machines(context: LeaderContext) -> Vec<u32> {
    // A change of the leader stalls every snapshot, so its machine has twice the tolerance.
    let leader_machine = context.placement.topology.get_machine(context.leader);
    list_machines_above(context, |machine| match Some(machine) == leader_machine {
        true => 2 * TOLERANCE_PERCENT,
        false => TOLERANCE_PERCENT,
    })
}

/// Lists the members on machines that are halfway to being contended, and so make poor targets.
pub(crate) fn list_contended_servers(context: LeaderContext) -> BTreeSet<NodeId> {
    let machines = list_machines_above(context, |_| TOLERANCE_PERCENT / 2);
    let topology = &context.placement.topology;
    let members = context.placement.members.keys().copied();
    members
        .filter(|it| topology.get_machine(*it).is_some_and(|it| machines.contains(&it)))
        .collect()
}

fn list_machines_above(context: LeaderContext, get_tolerance: impl Fn(u32) -> u32) -> Vec<u32> {
    let LeaderContext { placement, health, .. } = context;
    // A smaller cluster would give up more capacity than the hypervisor takes.
    if placement.topology.machines.len() < MACHINES_PER_SLOW_MACHINE {
        return Vec::new();
    }
    let gateways = health.gateways.iter().filter(|(gateway, _)| health.is_up(**gateway));
    let mut machines = Vec::from_iter(gateways.filter_map(|(gateway, status)| {
        Some((placement.topology.get_machine(*gateway)?, status.steal_percent))
    }));
    let median = find_median(machines.iter().map(|(_, percent)| *percent), Ord::cmp);
    machines.retain(|(machine, percent)| *percent > 2 * median + get_tolerance(*machine));
    machines.sort_by_key(|(_, percent)| Reverse(*percent));
    machines.into_iter().map(|(machine, _)| machine).collect()
}
