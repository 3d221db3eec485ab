//! Keeps servers empty after a probation for slowness, while a large cluster can do without them.
//!
//! A host's slow phases recur, and an empty server is otherwise the first target of the next evacuation
//! (`journal/decisions/slow-machines.md`). A *spare* gets only the shards that fit nowhere else.

use std::collections::BTreeSet;

use worldcut_protocol::ids::NodeId;

use super::{
    MACHINES_PER_SLOW_MACHINE, MAX_BUSY_FRACTION, has_capacity_without, list_slow_machines,
};
use crate::observations::LeaderContext;
use crate::probation_record::Cause;

/// A server is a spare for this long after its probation has ended.
const SPARE_DURATION_MS: u64 = 5 * 60 * 1000;
/// A smaller cluster needs each machine's capacity, and rarely has another slow one.
const MIN_MACHINE_COUNT: usize = 32;

/// Lists the spares. They share the limit on machines with the probations, and the oldest yield first.
pub(crate) fn list_spare_servers(context: LeaderContext) -> BTreeSet<NodeId> {
    let LeaderContext { catalog, placement, rounds, unix_time_ms, .. } = context;
    let topology = &placement.topology;
    if topology.machines.len() < MIN_MACHINE_COUNT {
        return BTreeSet::new();
    }
    let slow = catalog.probations.iter().filter(|(_, it)| it.cause == Cause::Slowness);
    let mut ended = Vec::from_iter(slow.filter_map(|(&server, probation)| {
        let age_ms = unix_time_ms.abs_diff(probation.end_unix_time_ms?);
        (age_ms < SPARE_DURATION_MS && !probation.is_cancelled() && !rounds.is_essential(server))
            .then_some((age_ms, server))
    }));
    ended.sort_unstable();
    let max_count = topology.machines.len().div_ceil(MACHINES_PER_SLOW_MACHINE);
    let (mut machines, mut spares) = (list_slow_machines(catalog), Vec::new());
    for (_, server) in ended {
        let Some(machine) = topology.get_machine(server) else { continue };
        if machines.len() < max_count || machines.contains(&machine) {
            machines.insert(machine);
            spares.push(server);
        }
    }
    if spares.is_empty()
        || !has_capacity_without(context, &spares, Cause::Slowness, MAX_BUSY_FRACTION)
    {
        return BTreeSet::new();
    }
    spares.into_iter().collect()
}
