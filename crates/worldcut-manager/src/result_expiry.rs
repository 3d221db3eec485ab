//! Removes the results of admin requests from the catalog once no tool repeats them.
//!
//! A repeat fails once its result may have expired. The catalog has no clock, so the leader
//! notes the next sequence number, and expires the earlier results [`EXPIRY_PERIOD`] later.

use std::collections::VecDeque;
use std::time::Duration;

use worldcut_protocol::ids::Generation;

use super::catalog::{Catalog, Change, Operation, OperationRecord};
use super::observations::LeaderContext;

/// Far above a reply's wait for the stores plus a tool's timeout for finding the leader.
const EXPIRY_PERIOD: Duration = Duration::from_mins(10);
/// This many of the newest results never expire.
const MIN_RESULT_COUNT: usize = 256;
/// The result of a snapshot that is not retained expires after this many later operations. Any machine
/// may request those at any rate, and a second execution equals a periodic snapshot.
const MAX_LATER_OPERATION_COUNT: usize = 2048;
/// Bounds the number of operations between two catalog reconstructions.
const SEQUENCE_BITS: u32 = 40;

fn is_result(record: &OperationRecord) -> bool {
    matches!(
        record.operation,
        Operation::Applied
            | Operation::Saving { .. }
            | Operation::Created(_)
            | Operation::Done
            | Operation::Failed(_)
            | Operation::Conflict(_)
    )
}

/// Returns the sequence number of the newest result below `end_sequence` that may expire.
fn find_last_expired(catalog: &Catalog, end_sequence: u64) -> Option<u64> {
    let results = catalog.operations.iter().rev().filter(|record| is_result(record));
    results.skip(MIN_RESULT_COUNT).map(|record| record.sequence).find(|it| *it < end_sequence)
}

/// Fails if `catalog` may lack the result of a request that was first sent at `sequence`.
pub(super) fn check_sequence(catalog: &Catalog, sequence: u64) -> Result<(), String> {
    if (catalog.first_known_sequence..=catalog.next_operation_sequence).contains(&sequence) {
        return Ok(());
    }
    Err("the command may already have taken effect, but its result has expired or was lost with \
         the catalog; check `status` and `snapshot list` before you repeat it"
        .into())
}

/// Makes [`check_sequence`] reject every sequence number that a catalog before `generation` gave out.
pub(super) fn skip_sequences(catalog: &mut Catalog, generation: Generation) {
    let sequence = u64::from(generation) << SEQUENCE_BITS;
    (catalog.first_known_sequence, catalog.next_operation_sequence) = (sequence, sequence);
}

/// Applies [`Change::ExpireResults`].
pub(super) fn remove_expired_results(catalog: &mut Catalog, end_sequence: u64) {
    if let Some(last) = find_last_expired(catalog, end_sequence) {
        catalog.operations.retain(|record| record.sequence > last || !is_result(record));
        catalog.first_known_sequence = catalog.first_known_sequence.max(last + 1);
    }
}

/// Removes the result, if any, that expires when one more operation is appended.
pub(super) fn remove_unretained_result(operations: &mut VecDeque<OperationRecord>) {
    if let Some(index) = operations.len().checked_sub(MAX_LATER_OPERATION_COUNT)
        && matches!(&operations[index].operation, Operation::Created(info) if !info.is_retained)
    {
        operations.remove(index);
    }
}

#[derive(Default)]
pub(super) struct ResultExpiry {
    /// The results below `end_sequence` expire at this value of the leader's clock.
    expiry_time: Duration,
    end_sequence: u64,
}

impl ResultExpiry {
    pub(super) fn plan_changes(&mut self, context: LeaderContext) -> Option<Vec<Change>> {
        let LeaderContext { catalog, health, .. } = context;
        if health.clock < self.expiry_time {
            return None;
        }
        self.expiry_time = health.clock + EXPIRY_PERIOD;
        let end_sequence =
            std::mem::replace(&mut self.end_sequence, catalog.next_operation_sequence);
        find_last_expired(catalog, end_sequence)
            .map(|_| vec![Change::ExpireResults { end_sequence }])
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::{NodeId, Role};
    use worldcut_protocol::protocol::admin::SnapshotInfo;

    use super::*;
    use crate::catalog::{RequestStage, SnapshotRequest};

    #[test]
    fn only_results_expire_and_only_those_of_unretained_snapshots_by_their_count() {
        let (mut catalog, tool) = (Catalog::default(), NodeId::new(Role::Tool, 0));
        let mut apply_change = |change| {
            catalog.apply_changes(vec![change]);
            catalog.operations.iter().filter(|it| is_result(it)).count()
        };
        let stage = RequestStage::Cutting { first_epoch: 1 };
        let request = SnapshotRequest { stage, retention: None, name: None, is_full: false };
        apply_change(Change::SetOperation((tool, 3000), Operation::Pending(request)));
        for id in 0..3000 {
            let info = SnapshotInfo { is_retained: id < 500, ..SnapshotInfo::default() };
            apply_change(Change::SetOperation((tool, id), Operation::Created(info)));
        }
        for (end_sequence, expected_count) in
            [(0, 500 + MAX_LATER_OPERATION_COUNT), (3001, MIN_RESULT_COUNT)]
        {
            assert_eq!(apply_change(Change::ExpireResults { end_sequence }), expected_count);
        }
        assert_eq!(catalog.list_snapshot_requests().count(), 1);
    }
}
