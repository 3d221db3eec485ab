//! Delays the removal of a running store that may have the last copy of a pinned snapshot.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::inventory::has_snapshot;
use worldcut_protocol::protocol::admin::REMOVAL_IS_WAITING;

use super::groups::REPLACEMENT_TIMEOUTS;
use super::join_names;
use super::observations::LeaderContext;

/// Lists the snapshots that a member of the group at `group_index` cannot fetch, and that `store` may
/// still supply. A dead store supplies none.
pub(super) fn list_awaited_snapshots(
    LeaderContext { health, placement, .. }: LeaderContext,
    group_index: usize,
    store: NodeId,
) -> BTreeSet<Epoch> {
    if health.get_silence(store) > health.timeout * REPLACEMENT_TIMEOUTS {
        return BTreeSet::new();
    }
    // A store answers that it lacks a layer that fails its checksum, although a later read may succeed.
    let status = health.stores.get(&store).map(|record| &record.status);
    let may_have_snapshot = |id| {
        status.is_none_or(|it| it.has_damaged_data || has_snapshot(it, group_index as u32, id))
    };
    let members = placement.groups[group_index].stores.iter();
    let reports = members.filter_map(|member| health.get_unavailable_pins(*member, group_index));
    let snapshots = reports.flat_map(|pins| {
        let is_source = pins.possible_sources.contains(&store);
        pins.snapshots.iter().copied().filter(move |id| is_source || may_have_snapshot(*id))
    });
    snapshots.collect()
}

/// Returns a warning if a removal waits for snapshots that the departing store cannot read.
pub(super) fn describe_waiting_removal(context: LeaderContext) -> Option<String> {
    let LeaderContext { catalog, health, placement, .. } = context;
    let mut awaited: BTreeMap<NodeId, BTreeSet<Epoch>> = BTreeMap::new();
    for (index, group) in placement.groups.iter().enumerate() {
        for store in group.retiring.iter().copied().filter(|store| catalog.is_departing(*store)) {
            let status = health.stores.get(&store).map(|record| &record.status);
            if status.is_some_and(|it| it.has_damaged_data || it.disk_error.is_some()) {
                awaited
                    .entry(store)
                    .or_default()
                    .extend(list_awaited_snapshots(context, index, store));
            }
        }
    }
    let (store, snapshots) = awaited.into_iter().find(|(_, snapshots)| !snapshots.is_empty())?;
    Some(format!(
        "{REMOVAL_IS_WAITING} {store} until it can read snapshots {}, of which it may have the last \
         copy; to give them up, run `snapshot delete`",
        join_names(snapshots)
    ))
}
