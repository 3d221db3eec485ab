//! The quick set of random seeds. The `worldcut-sim` binary runs more.

use worldcut_sim::{Plan, run_plan};

use crate::support::*;

#[test]
fn the_managers_messages_for_each_server_do_not_grow_with_the_cluster() {
    let [small, large] = [8, 32].map(|servers| {
        let options = worldcut_sim::ScaleOptions {
            servers,
            servers_per_machine: 8,
            shards_per_server: Some(1),
            messages_per_s: 1_000,
            tick_cpu_ms: 0.0,
            indivisible: false,
            slow_packet_fraction: 0.0,
            settling_ms: 0,
            interval_ms: None,
            cores: 8,
            manager_cores: None,
            link_delay_ms: 1.0,
            job_delay_ms: 1.5,
            packet_cost_us: 60,
            cpu_factor: 0.0,
            start_period_ms: 0,
            event: None,
            duration_ms: 700,
        };
        let report = worldcut_sim::measure_scale(&options).expect("snapshots complete");
        assert!(report.per_server["statuses"].message_count < 3.0, "{report:?}");
        report.manager.message_count / f64::from(servers)
    });
    assert!(large <= small, "{large} messages with 32 servers, and {small} with 8");
}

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
