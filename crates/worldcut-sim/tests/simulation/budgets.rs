//! Budgets that only a snapshot frees, at an interval of five minutes.

use std::time::Duration;

use worldcut_sim::Plan;
use worldcut_sim::game::Operation;

use crate::support::*;

#[test]
fn a_session_with_many_provisional_results_gets_a_snapshot() -> Result {
    let mut simulation = start_cluster(Plan { has_views: false, ..build_manual_plan() })?;
    let mut submit_actions = |count: usize| {
        for _ in 0..count {
            simulation.submit_action(0, Operation::Consume { amount: u64::MAX });
        }
        has_progress(&mut simulation, Duration::from_secs(2))
    };
    assert!(!submit_actions(1_000)?);
    assert!(submit_actions(4_000)?);
    Ok(())
}
