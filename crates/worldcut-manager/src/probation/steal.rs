//! Finds the machines whose hypervisor withholds far more CPU time than the median one's.
//!
//! Such a host is late only now and then, so its steal time shows it seconds before
//! [`crate::lateness`] does. No shard can cause it (`journal/decisions/leaving-slow-hosts.md`).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::control::GatewayStatus;

use super::MACHINES_PER_SLOW_MACHINE;
use crate::lateness::find_median;
use crate::observations::LeaderContext;

/// A machine is contended while its steal time exceeds twice the median by this share of its cores.
const TOLERANCE_PERCENT: u32 = 30;
/// The same for the leader's machine, since a change of the leader stalls every snapshot.
const LEADER_TOLERANCE_PERCENT: u32 = 40;
/// The same for the long average, above which a machine is likely to relapse.
const LONG_TOLERANCE_PERCENT: u32 = 18;
/// A contended machine takes over the probation of one whose steal time is lower by this much.
const EXCHANGE_MARGIN_PERCENT: u32 = 15;
/// While shards lack cold rows, a probation needs this many more points of steal time for each percent of
/// all shards that do, up to [`MAX_STREAM_PENALTY_PERCENT`].
const STREAM_PENALTY_FACTOR: usize = 4;
const MAX_STREAM_PENALTY_PERCENT: usize = 12;

/// Lists the contended machines, the worst first.
pub(super) fn list_contended_machines(context: LeaderContext) -> Vec<u32> {
    list_contended_with_penalty(context, 0)
}

/// Lists those that are worth the streams of their cold rows. The more streams are under way, the worse
/// a machine must be, so a world with large shards leaves only the worst ones.
pub(super) fn list_evacuable_machines(context: LeaderContext) -> Vec<u32> {
    let statuses = context.health.list_member_statuses(context.placement);
    let partial_count: usize = statuses.map(|(_, it)| it.residency.partial_shards.len()).sum();
    let penalty = STREAM_PENALTY_FACTOR * 100 * partial_count / context.placement.shards.len();
    list_contended_with_penalty(context, penalty.min(MAX_STREAM_PENALTY_PERCENT) as u32)
}

fn list_contended_with_penalty(context: LeaderContext, penalty_percent: u32) -> Vec<u32> {
    let leader_machine = context.placement.topology.get_machine(context.leader);
    list_machines_above(
        context,
        |it| it.steal_percent,
        |machine| match Some(machine) == leader_machine {
            true => LEADER_TOLERANCE_PERCENT,
            false => TOLERANCE_PERCENT + penalty_percent,
        },
    )
}

/// Lists the nodes on machines that are halfway to being contended, or have often been. They make poor
/// targets of an evacuation, and poor leaders.
pub(crate) fn list_avoided_nodes(context: LeaderContext) -> BTreeSet<NodeId> {
    list_nodes_above(context, TOLERANCE_PERCENT / 2)
}

/// Lists the nodes on machines that are contended, or have often been. The balancer gives them no shard.
pub(crate) fn list_contended_nodes(context: LeaderContext) -> BTreeSet<NodeId> {
    list_nodes_above(context, TOLERANCE_PERCENT)
}

fn list_nodes_above(context: LeaderContext, tolerance_percent: u32) -> BTreeSet<NodeId> {
    let mut machines = list_machines_above(context, |it| it.steal_percent, |_| tolerance_percent);
    machines.extend(list_machines_above(
        context,
        |it| it.long_steal_percent,
        |_| LONG_TOLERANCE_PERCENT,
    ));
    let nodes = context.placement.topology.nodes.iter().take_while(|_| !machines.is_empty());
    nodes.filter(|(_, node)| machines.contains(&node.machine)).map(|(id, _)| *id).collect()
}

/// Returns the one of `others` with the least steal time, if it has far less than `machine`.
pub(super) fn find_less_contended_machine(
    context: LeaderContext,
    machine: u32,
    others: impl Iterator<Item = u32>,
) -> Option<u32> {
    let percents = BTreeMap::from_iter(list_steal_percents(context, |it| it.steal_percent));
    let (percent, other) = others.filter_map(|it| Some((percents.get(&it)?, it))).min()?;
    (percent + EXCHANGE_MARGIN_PERCENT <= *percents.get(&machine)?).then_some(other)
}

/// Lists each machine whose gateway is up, with its steal time.
fn list_steal_percents(
    LeaderContext { placement, health, .. }: LeaderContext,
    get_percent: fn(&GatewayStatus) -> u32,
) -> Vec<(u32, u32)> {
    let gateways = health.gateways.iter().filter(|(gateway, _)| health.is_up(**gateway));
    Vec::from_iter(gateways.filter_map(|(gateway, status)| {
        Some((placement.topology.get_machine(*gateway)?, get_percent(status)))
    }))
}

fn list_machines_above(
    context: LeaderContext,
    get_percent: fn(&GatewayStatus) -> u32,
    get_tolerance: impl Fn(u32) -> u32,
) -> Vec<u32> {
    // A smaller cluster would give up more capacity than the hypervisor takes.
    if context.placement.topology.machines.len() < MACHINES_PER_SLOW_MACHINE {
        return Vec::new();
    }
    let mut machines = list_steal_percents(context, get_percent);
    let median = find_median(machines.iter().map(|(_, percent)| *percent), Ord::cmp);
    machines.retain(|(machine, percent)| *percent > 2 * median + get_tolerance(*machine));
    machines.sort_by_key(|(_, percent)| Reverse(*percent));
    machines.into_iter().map(|(machine, _)| machine).collect()
}
