//! Finds out why a running world completes no snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::save_stall::{SaveStall, StallCause};
use worldcut_protocol::replicas::{Requirement, StoreStatuses};

use super::join_names;
use super::observations::LeaderContext;

/// A snapshot is overdue this long after its cut was due. While every group has a quorum, it gets one
/// more `snapshot.interval_ms`, with which its size grows.
const STALL_DELAY: Duration = Duration::from_secs(3);

pub(super) fn find_save_stall(now: Time, context: LeaderContext) -> Option<SaveStall> {
    let interval = Duration::from_millis(context.settings.snapshot.interval_ms);
    let (due_time, servers) = context.rounds.find_awaited_servers(interval)?;
    if now < due_time.saturating_add(STALL_DELAY)
        || Duration::from_millis(context.snapshot_age_ms) < STALL_DELAY
    {
        return None;
    }
    let is_late = now - due_time >= STALL_DELAY.saturating_add(interval);
    let late_parts = is_late.then_some((StallCause::PartsLate, servers));
    let (cause, nodes) = list_blocking_stores(context).pop_first().or(late_parts)?;
    let nodes = join_names(nodes);
    let description = match cause {
        StallCause::DisksFull => format!("the disks of {nodes} are full"),
        StallCause::StoresDown => format!("a group has no quorum without {nodes}"),
        StallCause::DisksFailing => format!("the disks of {nodes} are failing"),
        StallCause::ChainsLost => format!("servers must write lost shards to {nodes} again"),
        StallCause::Repairing => format!("a quorum waits for the copies on {nodes}"),
        StallCause::PartsLate => format!("the next snapshot waits for {nodes}"),
    };
    Some(SaveStall { cause, description })
}

/// Lists, by cause, the members that do not count in the groups without a write quorum.
fn list_blocking_stores(context: LeaderContext) -> BTreeMap<StallCause, BTreeSet<NodeId>> {
    let (replicas, mut stores) = (context.get_replicas(), BTreeMap::<_, BTreeSet<_>>::new());
    let indices = BTreeSet::from_iter(context.placement.shards.iter().map(|shard| shard.group));
    for index in indices.into_iter().filter(|index| !replicas.has_write_quorum(*index)) {
        for store in context.placement.groups[index as usize].stores.iter().copied() {
            let cause = match context.health.get_store_status(store) {
                None => StallCause::StoresDown,
                Some(it) if it.disk_error.is_some() && !it.is_low_on_space() => {
                    StallCause::DisksFailing
                }
                Some(it) if it.disk_error.is_some() => StallCause::DisksFull,
                _ if replicas.has_replica(store, index, Requirement::Recent) => continue,
                _ if replicas.count_replicas(index, Requirement::Recent) == 0 => {
                    StallCause::ChainsLost
                }
                _ => StallCause::Repairing,
            };
            stores.entry(cause).or_default().insert(store);
        }
    }
    stores
}
