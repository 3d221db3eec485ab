//! Tells a cluster from a copy of its files.
//!
//! Both continue the newest copy after a cold start, but only the original's nodes have the data
//! directories that they had at the last push or segment. A leader does not know the directory of a store
//! that has been down since before its election, so the managers' directories count too.

use std::collections::BTreeSet;

use worldcut_protocol::ids::Role;
use worldcut_protocol::lineage::Lineage;
use worldcut_protocol::protocol::admin::ClusterStatus;

use super::Manifest;

pub(super) fn collect_disk_ids(status: &ClusterStatus) -> BTreeSet<u64> {
    status.nodes.values().filter_map(|node| node.disk_id).collect()
}

pub(super) fn has_store_disk_id(status: &ClusterStatus) -> bool {
    status.nodes.iter().any(|(id, node)| id.role == Role::Store && node.disk_id.is_some())
}

/// Returns whether a cluster has begun a history since the push of `newest`, and has none of the
/// disks that it had then. A world that runs on may replace all of its stores.
pub(super) fn is_clone(newest: &Manifest, lineage: &Lineage, disk_ids: &BTreeSet<u64>) -> bool {
    let is_other_history = |pushed: &Lineage| pushed.get_current() != lineage.get_current();
    newest.lineage.as_ref().is_some_and(is_other_history)
        && !newest.disk_ids.is_empty()
        && newest.disk_ids.is_disjoint(disk_ids)
}
