//! A world that changes two and a half times as fast as the stores write.

use std::collections::VecDeque;
use std::time::Duration;

use worldcut_sim::Plan;
use worldcut_sim::game::Operation;

use crate::support::*;

/// The stores write the rows of this many players in a second.
const PLAYERS_PER_S: usize = 20;

/// Rewrites the players in turn for a minute. Returns the longest time to an action's outcome.
fn measure_max_lag(player_count: usize, max_journal_bytes: usize) -> Result<Duration> {
    let mut plan =
        Plan { player_count, canvas_bytes: 10_000, has_views: false, ..Plan::without_faults(1) };
    plan.store_bytes_per_s = Some((PLAYERS_PER_S * plan.canvas_bytes) as u64);
    plan.settings.server.max_journal_bytes = max_journal_bytes;
    // At this rate, one frame can exceed the default.
    plan.settings.failure.timeout_ms = 30_000;
    plan.settings.store = Default::default();
    let mut simulation = start_cluster(plan)?;
    let (mut pending, mut max_lag) = (VecDeque::new(), Duration::ZERO);
    for player in (0..player_count).cycle().take(3_000) {
        let action = simulation.submit_action(player, Operation::RewriteRow);
        pending.push_back((simulation.get_time(), action));
        simulation.run_for(milliseconds(20))?;
        max_lag = max_lag.max(simulation.get_time() - pending[0].0);
        pending.retain(|(_, action)| simulation.get_outcome(*action).is_none());
    }
    assert_eq!(simulation.get_placement().generation, 1);
    Ok(max_lag)
}

#[test]
fn snapshots_lag_by_a_few_times_the_duration_of_writing_the_world() -> Result {
    for player_count in [40, 100] {
        let max_lag = measure_max_lag(player_count, 16 << 20)?;
        let max_expected = Duration::from_secs((5 * player_count / PLAYERS_PER_S) as u64);
        assert!(max_lag < max_expected, "player_count = {player_count}: {max_lag:?}");
    }
    Ok(())
}

#[test]
fn the_limit_of_the_journal_bounds_the_lag_that_actions_cause() -> Result {
    let max_lag = measure_max_lag(300, 200 << 10)?;
    assert!(max_lag < Duration::from_secs(20), "{max_lag:?}");
    Ok(())
}

#[test]
#[should_panic(expected = "snapshots lag")]
fn known_issue_the_lag_of_snapshots_does_not_grow_with_the_world() {
    let max_lag = measure_max_lag(300, 16 << 20).unwrap();
    assert!(max_lag < Duration::from_secs(20), "snapshots lag by {max_lag:?}");
}
