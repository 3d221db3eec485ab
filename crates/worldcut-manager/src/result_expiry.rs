//! Removes the results of admin requests from the catalog once no tool repeats them.
//!
//! A request without its result would be executed again. The catalog has no clock, so the leader
//! appends a marker to the operations at most once in [`EXPIRY_PERIOD`], and each marker expires
//! the results that precede the previous one.

use std::collections::VecDeque;
use std::time::Duration;

use super::catalog::{Change, EXPIRY_MARKER_KEY, Operation, RequestKey};
use super::observations::LeaderContext;

/// Far above a reply's wait for the stores plus a tool's timeout for finding the leader.
const EXPIRY_PERIOD: Duration = Duration::from_mins(10);
/// This many of the newest results never expire.
const MIN_RESULT_COUNT: usize = 256;
/// The result of a snapshot that is not retained expires after this many later operations. Any machine
/// may request those at any rate, and a second execution equals a periodic snapshot.
const MAX_LATER_OPERATION_COUNT: usize = 2048;

type Operations = VecDeque<(RequestKey, Operation)>;

fn is_result((key, operation): &(RequestKey, Operation)) -> bool {
    *key != EXPIRY_MARKER_KEY
        && matches!(operation, Operation::Created(_) | Operation::Done | Operation::Failed(_))
}

fn count_excess_results(operations: &Operations) -> usize {
    operations.iter().filter(|it| is_result(it)).count().saturating_sub(MIN_RESULT_COUNT)
}

/// Removes the results that expire when the operation of `next_key` is appended.
pub(super) fn remove_expired_results(operations: &mut Operations, next_key: RequestKey) {
    if next_key == EXPIRY_MARKER_KEY && operations.iter().any(|(key, _)| *key == next_key) {
        let mut excess_count = count_excess_results(operations);
        let mut is_before_marker = true;
        operations.retain(|entry| {
            is_before_marker &= entry.0 != EXPIRY_MARKER_KEY;
            let is_expired = is_before_marker && excess_count > 0 && is_result(entry);
            excess_count -= usize::from(is_expired);
            !is_expired
        });
    }
    if let Some(index) = operations.len().checked_sub(MAX_LATER_OPERATION_COUNT)
        && matches!(&operations[index].1, Operation::Created(info) if !info.is_retained)
    {
        operations.remove(index);
    }
}

#[derive(Default)]
pub(super) struct ResultExpiry {
    /// On the leader's clock, which starts at 0. So a new leader waits for a whole period.
    marker_time: Duration,
}

impl ResultExpiry {
    pub(super) fn plan_marker(&mut self, context: LeaderContext) -> Option<Vec<Change>> {
        let LeaderContext { catalog, health, .. } = context;
        let is_due = health.clock >= self.marker_time + EXPIRY_PERIOD
            && count_excess_results(&catalog.operations) > 0;
        is_due.then(|| {
            self.marker_time = health.clock;
            vec![Change::SetOperation(EXPIRY_MARKER_KEY, Operation::Done)]
        })
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::{NodeId, Role};
    use worldcut_protocol::protocol::admin::SnapshotInfo;

    use super::*;
    use crate::catalog::{Catalog, IDLE_TICK_KEY};

    #[test]
    fn only_results_expire_and_only_those_of_unretained_snapshots_without_markers() {
        let mut catalog = Catalog::default();
        let mut set_operation = |key, operation| {
            catalog.apply_changes(vec![Change::SetOperation(key, operation)]);
            catalog.operations.iter().filter(|it| is_result(it)).count()
        };
        set_operation(IDLE_TICK_KEY, Operation::IdleTick(7));
        for id in 0..3000 {
            let info = SnapshotInfo { is_retained: id < 500, ..SnapshotInfo::default() };
            set_operation((NodeId::new(Role::Tool, 0), id), Operation::Created(info));
        }
        for expected_count in [500 + MAX_LATER_OPERATION_COUNT - 1, MIN_RESULT_COUNT] {
            assert_eq!(set_operation(EXPIRY_MARKER_KEY, Operation::Done), expected_count);
        }
        assert_eq!(catalog.get_idle_tick(), 7);
    }
}
