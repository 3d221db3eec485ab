//! Full snapshots within the machines' bulk budgets.

use std::time::Duration;

use worldcut_core::protocol::Message;
use worldcut_sim::{Plan, Simulation};

use crate::support::*;

/// Returns how long a full snapshot of 5 MB for each server takes after `prepare`.
fn time_full_snapshot(prepare: impl FnOnce(&mut Simulation)) -> Result<Duration> {
    let mut simulation =
        start_cluster(Plan { player_count: 24, canvas_bytes: 600_000, ..build_manual_plan() })?;
    prepare(&mut simulation);
    let start = simulation.get_time();
    let request = request_retained_snapshot(&mut simulation, true);
    wait_for_snapshot(&mut simulation, request)?;
    Ok(simulation.get_time() - start)
}

#[test]
fn a_full_snapshot_speeds_up_with_grants_and_finishes_without_them() -> Result {
    let with_grants = time_full_snapshot(|_| {})?;
    let without_grants = time_full_snapshot(|simulation| {
        simulation.hold_messages(|_, _, message| matches!(message, Message::BulkGrant(_)));
    })?;
    assert!(with_grants * 2 < without_grants, "{with_grants:?}, {without_grants:?}");
    Ok(())
}
