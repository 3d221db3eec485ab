//! Spaces, continents, keyed objects, indexes, wall-clock timers, jobs, resources, pushed events and
//! metrics under faults.

use worldcut_client::Outcome;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_sim::game::{Feature, Operation, Work};
use worldcut_sim::{Disaster, FeatureCounts, Location, Plan, Simulation};

use crate::support::*;

/// Returns the highest value of each count in any snapshot of the run.
fn find_peaks(simulation: &Simulation) -> [usize; 7] {
    simulation.list_snapshots(0).fold([0; 7], |peaks, snapshot| {
        let FeatureCounts {
            member_count,
            keyed_object_count,
            alarm_count,
            job_count,
            edition_count,
            max_cell_count,
            ref events,
        } = snapshot.features;
        // No continent starts with three cells, so that number proves a split.
        let counts = [
            member_count,
            keyed_object_count,
            alarm_count,
            job_count,
            edition_count / 2,
            max_cell_count / 3,
            events.len(),
        ];
        std::array::from_fn(|index| peaks[index].max(counts[index]))
    })
}

/// Runs until the sum of the running servers' values of the game's metric `name` is `expected`.
fn wait_for_metric(simulation: &mut Simulation, name: &str, expected: usize) -> Result {
    let description = format!("metric {name} is {expected}");
    simulation.run_until(&description, |it| it.sum_game_metric(name) == expected as f64)
}

#[test]
fn every_feature_holds_under_the_faults_of_the_first_seeds() {
    let (mut run_counts, mut rollback_count, mut handoff_count) = ([0; 7], 0, 0);
    for seed in 0..200 {
        // About one run in eight splits a continent, and any change of timing selects other ones.
        if seed >= 80 && run_counts.iter().all(|count| *count >= 10) {
            break;
        }
        let mut simulation = Simulation::new(Plan { uses_features: true, ..Plan::from_seed(seed) });
        let statistics =
            simulation.run().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        let shard_count = simulation.get_plan().get_map().get_shard_count();
        wait_for_metric(&mut simulation, "zones", shard_count)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        rollback_count += statistics.rollback_count;
        handoff_count += statistics.handoff_count;
        for (count, peak) in run_counts.iter_mut().zip(find_peaks(&simulation)) {
            *count += usize::from(peak > 0);
        }
    }
    assert!(
        run_counts.iter().all(|count| *count >= 10),
        "{run_counts:?} runs have saved each feature"
    );
    assert!(rollback_count >= 20 && handoff_count >= 5, "{rollback_count}, {handoff_count}");
}

#[test]
fn every_feature_holds_while_shards_run_without_their_cold_rows() {
    let build_plan = |seed| Plan {
        uses_features: true,
        stream_delay: Some(milliseconds(3_000)),
        player_count: 8,
        ..Plan::from_seed(seed)
    };
    let total = run_seeds(0..40, build_plan);
    assert!(total.rollback_count >= 10 && total.handoff_count >= 5, "{total:?}");
}

#[test]
fn every_feature_holds_through_a_fork_and_restores_of_both_branches() {
    let disasters = vec![Disaster::StaleColdStart, Disaster::RestoreTree];
    run_seeds(0..20, |seed| Plan {
        uses_features: true,
        disasters: disasters.clone(),
        ..Plan::from_seed(seed)
    });
}

#[test]
fn a_restore_resumes_every_feature_that_its_snapshot_interrupted() -> Result {
    for seed in 0..6 {
        let plan = Plan {
            uses_features: true,
            mean_action_gap: milliseconds(2),
            ..Plan::without_faults(seed)
        };
        let mut simulation = start_loaded_cluster(plan)?;
        let request = request_retained_snapshot(&mut simulation, false);
        let snapshot = wait_for_snapshot(&mut simulation, request)?;
        let FeatureCounts { member_count, alarm_count, max_cell_count, ref events, .. } =
            snapshot.features;
        let counts = [member_count, alarm_count, max_cell_count, events.len()];
        assert!(!counts.contains(&0), "{counts:?}");
        simulation.finish()?;
        let request =
            simulation.send_admin_request(AdminRequest::RestoreSnapshot { id: snapshot.epoch });
        simulation.wait_for_reply(request)?;
        simulation.start_load();
        simulation.run_for(milliseconds(300))?;
        assert!(simulation.finish()?.rollback_count > 0);
    }
    Ok(())
}

#[test]
fn a_replacement_asks_for_the_cuts_that_it_needs() -> Result {
    let mut simulation = start_cluster(Plan { uses_features: true, ..build_manual_plan() })?;
    let action = simulation.submit_action(0, Operation::UseFeature(Feature::ReplaceResource));
    wait_for_result(&mut simulation, action)?;
    simulation.finish()?;
    assert!(matches!(simulation.get_outcome(action), Some(Outcome::Durable(_))));
    Ok(())
}

#[test]
fn metrics_count_each_run_once_through_a_migration_a_restore_and_a_rollback() -> Result {
    let mut simulation = start_cluster(Plan { uses_features: true, ..build_manual_plan() })?;
    let shard_count = simulation.get_plan().get_map().get_shard_count();
    let set_alarm = Operation::UseFeature(Feature::SetAlarm { delay_ms: 2_000 });
    let alarm = simulation.submit_action(0, set_alarm);
    wait_for_result(&mut simulation, alarm)?;
    let migration = submit_migration(&mut simulation, 0, 1);
    wait_for_result(&mut simulation, migration)?;
    let request = request_retained_snapshot(&mut simulation, false);
    let snapshot = wait_for_snapshot(&mut simulation, request)?;
    assert_eq!((snapshot.features.alarm_count, simulation.sum_game_metric("alarms")), (1, 0.0));
    wait_for_metric(&mut simulation, "alarms", 1)?;
    take_snapshot(&mut simulation)?;
    // The alarm fires again after each return to that snapshot, and a counter never decreases.
    let request =
        simulation.send_admin_request(AdminRequest::RestoreSnapshot { id: snapshot.epoch });
    simulation.wait_for_reply(request)?;
    wait_for_metric(&mut simulation, "alarms", 2)?;
    wait_for_metric(&mut simulation, "zones", shard_count)?;
    take_snapshot(&mut simulation)?;
    let alarm =
        simulation.submit_action(1, Operation::UseFeature(Feature::SetAlarm { delay_ms: 2_000 }));
    wait_for_result(&mut simulation, alarm)?;
    take_snapshot(&mut simulation)?;
    wait_for_metric(&mut simulation, "alarms", 3)?;
    force_rollback(&mut simulation, SERVERS[2])?;
    simulation.finish()?;
    assert_eq!(simulation.sum_game_metric("alarms"), 4.0);
    wait_for_metric(&mut simulation, "zones", shard_count)
}

#[test]
fn a_new_space_avoids_a_busy_server() -> Result {
    let mut simulation = start_cluster(Plan { uses_features: true, ..build_manual_plan() })?;
    let (player, half_tick) =
        (simulation.get_plan().get_player(1), Work::Compute { cost_us: 25_000 });
    let work = Work::Spawn(Work::Tick(1_000, half_tick.into()).into());
    for operation in
        [Operation::Work(work), Operation::Loot { amount: 1 }, Operation::Loot { amount: 1 }]
    {
        simulation.submit_action(0, operation);
    }
    simulation.run_for(milliseconds(1_000))?;
    for _ in 0..20 {
        // The reply brings the busy server's load, and the cave then has an even action, so it has no cells.
        let payment = submit_payment(&mut simulation, 1, 0);
        wait_for_result(&mut simulation, payment)?;
        let open_cave = Feature::OpenCave { guest: player, lifetime_ticks: 1_000 };
        simulation.submit_action(1, Operation::UseFeature(open_cave));
        simulation.run_for(milliseconds(300))?;
        let location = take_snapshot(&mut simulation)?.objects[&player];
        assert!(matches!(location, Location::Shard(shard) if shard.0 != 0), "{location:?}");
    }
    Ok(())
}
