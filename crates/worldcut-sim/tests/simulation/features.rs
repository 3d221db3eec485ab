//! Spaces, keyed objects, indexes, wall-clock timers, jobs and resources under faults.

use worldcut_client::Outcome;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_sim::game::{Feature, Operation};
use worldcut_sim::{FeatureCounts, Plan, Simulation};

use crate::support::*;

/// Returns the highest value of each count in any snapshot of the run.
fn find_peaks(simulation: &Simulation) -> [usize; 5] {
    simulation.list_snapshots(0).fold([0; 5], |peaks, snapshot| {
        let FeatureCounts {
            member_count,
            keyed_object_count,
            alarm_count,
            job_count,
            edition_count,
        } = snapshot.features;
        let counts = [member_count, keyed_object_count, alarm_count, job_count, edition_count / 2];
        std::array::from_fn(|index| peaks[index].max(counts[index]))
    })
}

#[test]
fn every_feature_holds_under_the_faults_of_the_first_seeds() {
    let (mut run_counts, mut rollback_count, mut handoff_count) = ([0; 5], 0, 0);
    for seed in 0..80 {
        let mut simulation = Simulation::new(Plan { uses_features: true, ..Plan::from_seed(seed) });
        let statistics =
            simulation.run().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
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
        let FeatureCounts { member_count, alarm_count, .. } = snapshot.features;
        assert!(member_count > 0 && alarm_count > 0, "{:?}", snapshot.features);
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
