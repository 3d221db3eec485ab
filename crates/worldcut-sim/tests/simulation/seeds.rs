//! The quick set of random seeds. The `worldcut-sim` binary runs more.

use worldcut_sim::{Plan, run_plan};

use crate::support::*;

#[test]
fn every_promise_holds_for_the_first_seeds() {
    let total = run_seeds(0..300, Plan::from_seed);
    for (name, count) in [
        ("rollbacks", total.rollback_count),
        ("handoffs", total.handoff_count),
        ("in-flight messages", total.in_flight_count),
        ("migrating objects", total.migrating_object_count),
        ("parked messages", total.parked_message_count),
        ("durable actions", total.durable_action_count),
        ("lost actions", total.lost_action_count),
        ("held results", total.held_result_count),
    ] {
        assert!(count >= 20, "the seeds had only {count} {name}");
    }
}

#[test]
fn every_promise_holds_with_features_subscriptions_lazy_loads_and_cuts_on_demand_together() {
    run_seeds(2_000..2_030, |seed| {
        let mut plan = Plan::from_seed(seed);
        (plan.uses_features, plan.has_subscriptions) = (true, true);
        plan.stream_delay = Some(milliseconds(1_000));
        (plan.settings.snapshot.interval_ms, plan.settings.snapshot.cut_on_demand) = (15, true);
        plan
    });
}

#[test]
fn a_seed_replays_exactly() -> Result {
    let run_seed = |seed| run_plan(Plan { hashes_messages: true, ..Plan::from_seed(seed) });
    let mut previous_hash = 0;
    for seed in 1_000..1_030 {
        let first = run_seed(seed)?;
        // Another thread has other addresses, hash seeds and thread-local generators.
        let second = std::thread::spawn(move || run_seed(seed)).join().unwrap()?;
        assert_eq!(first, second, "seed {seed}");
        assert_ne!(first.trace_hash, std::mem::replace(&mut previous_hash, first.trace_hash));
    }
    Ok(())
}

#[test]
fn layers_of_several_blocks_survive_the_faults() {
    let build_plan = |seed| Plan {
        canvas_bytes: 600_000,
        player_count: 6,
        server_count: 2,
        shards_per_server: 1,
        load_duration: milliseconds(300),
        ..Plan::from_seed(seed)
    };
    assert!(run_seeds(0..6, build_plan).rollback_count > 0);
}

/// Two of three disks return to an image and fork. A restore later continues the abandoned branch.
#[test]
fn the_transfer_log_keeps_the_abandoned_branch_of_a_fork() -> Result {
    run_plan(Plan::from_seed(73_000_397)).map(drop)
}
