//! Tracks how much of each shard's transfer log is on the store's disk, for its status.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::control::MAX_OPEN_SNAPSHOTS;
use worldcut_protocol::transfers::{Coverage, list_complete_spans};

use crate::requirements::Requirements;

/// A whole copy stays whole while only the records of this time, or of up to twice as long, are missing.
const MAX_LAG: Duration = Duration::from_secs(10);
/// Servers may not write to a new member for this many epochs after its newest complete one.
const JOIN_EPOCH_COUNT: Epoch = 2 * MAX_OPEN_SNAPSHOTS;

#[derive(Clone, Copy)]
pub(super) struct ShardProgress {
    /// The newest complete snapshot when the shard was assigned, or when the process started.
    assigned_epoch: Epoch,
    /// These two are those of [`worldcut_protocol::protocol::store_status::TransferReplicaState`].
    pub epoch: Epoch,
    pub is_copying: bool,
    pub has_unavailable_records: bool,
}

#[derive(Default)]
pub(super) struct Progress {
    placement_version: u64,
    /// The shards of which the store is a replica.
    pub shards: BTreeMap<ShardId, ShardProgress>,
    /// The last epoch of each shard that the log has, assigned or not.
    pub last_epochs: BTreeMap<ShardId, Epoch>,
    /// The stores that have answered that they lack the unavailable records of `shards`.
    pub answered_sources: BTreeSet<NodeId>,
    /// From the first to the last epoch of those records.
    pub unavailable_epochs: Option<RangeInclusive<Epoch>>,
    /// It trails the newest complete snapshot by [`MAX_LAG`].
    overdue_epoch: Epoch,
    /// The next `overdue_epoch`, and when it takes effect.
    next_overdue_epoch: (Epoch, Time),
}

impl Progress {
    /// Returns whether a shard is new.
    pub(super) fn follow_assignment(&mut self, requirements: &Requirements) -> bool {
        let Requirements { ref placement, ref assigned_shards, complete, .. } = *requirements;
        if std::mem::replace(&mut self.placement_version, placement.version) == placement.version {
            return false;
        }
        self.shards.retain(|shard, _| assigned_shards.binary_search(shard).is_ok());
        let kept_count = self.shards.len();
        for shard in assigned_shards {
            self.shards.entry(*shard).or_insert(ShardProgress {
                assigned_epoch: complete,
                epoch: 0,
                is_copying: true,
                has_unavailable_records: false,
            });
        }
        self.shards.len() > kept_count
    }

    pub(super) fn is_copying(&self) -> bool {
        self.shards.values().any(|shard| shard.is_copying)
    }

    /// Returns the newest complete snapshot at the last assignment of a shard, or 0.
    pub(super) fn find_assigned_epoch(&self) -> Epoch {
        self.shards.values().map(|shard| shard.assigned_epoch).max().unwrap_or(0)
    }

    /// Records what the disk lacks up to snapshot `complete`: the `gaps` that repair may still fill, and
    /// the `unavailable` epochs.
    pub(super) fn record_gaps(
        &mut self,
        now: Time,
        complete: Epoch,
        gaps: &Coverage,
        unavailable: &Coverage,
    ) {
        if now >= self.next_overdue_epoch.1 {
            self.overdue_epoch = self.next_overdue_epoch.0;
            self.next_overdue_epoch = (complete, now + MAX_LAG);
        }
        for shard in self.shards.values_mut() {
            shard.epoch = complete;
            // A source may have been found for them.
            shard.is_copying |= std::mem::take(&mut shard.has_unavailable_records);
        }
        for span in gaps.list_spans() {
            self.shards.entry(span.shard).and_modify(|it| it.epoch = it.epoch.min(span.first - 1));
        }
        let first_epoch = unavailable.list_spans().map(|span| span.first).min();
        self.unavailable_epochs = first_epoch.map(|first| first..=unavailable.find_last_epoch());
        for span in unavailable.list_spans() {
            self.shards.entry(span.shard).and_modify(|it| it.has_unavailable_records = true);
        }
        for shard in self.shards.values_mut() {
            let joined_epoch =
                if shard.is_copying { shard.assigned_epoch + JOIN_EPOCH_COUNT } else { 0 };
            shard.is_copying = shard.epoch < joined_epoch.max(self.overdue_epoch).min(complete);
        }
    }

    /// Ignores the epochs of `coverage` that no member repairs, since a recovery has given them up.
    pub(super) fn record_coverage(
        &mut self,
        coverage: &Coverage,
        placement: &Placement,
        complete: Epoch,
    ) {
        let ranges = BTreeMap::from_iter(list_complete_spans(&placement.lineage, complete));
        self.last_epochs.clear();
        for span in coverage.list_spans() {
            if let Some(range) = ranges.get(&span.history).filter(|it| span.first <= *it.end()) {
                let last_epoch = self.last_epochs.entry(span.shard).or_default();
                *last_epoch = span.last.min(*range.end()).max(*last_epoch);
            }
        }
    }
}
