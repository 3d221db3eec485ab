//! Zone splits and merges under load and faults.

use worldcut_protocol::ids::{NodeId, ShardId};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_sim::{Fault, Plan, Simulation, Snapshot, StopMode};

use crate::support::*;

const ZONE: ShardId = ShardId(0);
const SPLIT: AdminRequest = AdminRequest::SplitZone { zone: ZONE, cell_count: 3 };
const MERGE: AdminRequest = AdminRequest::MergeZone { zone: ZONE };

/// Returns a plan with ten players in each zone.
fn build_crowded_plan() -> Plan {
    Plan { player_count: 30, ..Plan::without_faults(1) }
}

fn run_request(simulation: &mut Simulation, request: AdminRequest) -> Result<AdminReply> {
    let request = simulation.send_admin_request(request);
    simulation.wait_for_reply(request)
}

fn count_cells(simulation: &Simulation, snapshot: &Snapshot) -> usize {
    snapshot.splits[&ZONE].list_cells(simulation.get_plan().get_map()).count()
}

#[test]
fn every_promise_holds_while_zones_split_and_merge_under_random_faults() {
    let total = run_seeds(0..30, |seed| Plan { has_splits: true, ..Plan::from_seed(seed) });
    assert!(total.offloaded_count >= 100 && total.rollback_count >= 20, "{total:?}");
}

#[test]
fn a_split_and_a_merge_under_load_need_no_rollback() -> Result {
    let mut simulation = start_loaded_cluster(Plan { player_count: 12, ..build_crowded_plan() })?;
    assert!(matches!(run_request(&mut simulation, SPLIT)?, AdminReply::Done));
    assert_eq!(simulation.get_status()?.split_zones[0].cells.len(), 3);
    assert!(matches!(run_request(&mut simulation, MERGE)?, AdminReply::Done));
    let statistics = simulation.finish()?;
    assert!(statistics.offloaded_count > 0 && statistics.rollback_count == 0, "{statistics:?}");
    assert_eq!(simulation.get_newest_snapshot().offloaded_count, 0);
    assert!(simulation.get_status()?.split_zones.is_empty());
    Ok(())
}

#[test]
fn a_split_finishes_although_a_server_or_the_leader_crashes_at_any_step() -> Result {
    for (step, delay_ms) in (0..3_000).step_by(250).enumerate() {
        let mut simulation = start_cluster(build_crowded_plan())?;
        let node: NodeId = match step % 4 {
            3 => simulation.get_status()?.leader,
            index => SERVERS[index],
        };
        let request = simulation.send_admin_request(SPLIT);
        simulation.run_for(milliseconds(delay_ms))?;
        simulation.inject_fault(Fault::Stop(vec![node], StopMode::Crash), milliseconds(300));
        // While a server is down there are too few for three cells.
        if let AdminReply::Failed(message) = simulation.wait_for_reply(request)? {
            assert!(message.contains("other servers have shards"), "{message}");
            simulation.run_for(milliseconds(5_000))?;
            assert!(matches!(run_request(&mut simulation, SPLIT)?, AdminReply::Done));
        }
        simulation.finish()?;
        let snapshot = simulation.get_newest_snapshot();
        assert_eq!(count_cells(&simulation, snapshot), 3, "{node} after {delay_ms} ms");
        assert!(snapshot.offloaded_count >= 5, "{node} after {delay_ms} ms: {snapshot:?}");
    }
    Ok(())
}

#[test]
fn a_split_survives_a_power_loss_and_returns_with_a_restored_snapshot() -> Result {
    let mut simulation = start_cluster(build_crowded_plan())?;
    run_request(&mut simulation, SPLIT)?;
    let request = request_retained_snapshot(&mut simulation, false);
    let saved = wait_for_snapshot(&mut simulation, request)?;
    let expect_split = |simulation: &mut Simulation| {
        simulation.finish()?;
        let snapshot = simulation.get_newest_snapshot();
        assert_eq!((&snapshot.splits, &snapshot.objects), (&saved.splits, &saved.objects));
        Ok(())
    };
    assert_eq!(count_cells(&simulation, &saved), 3);
    let nodes = list_all_nodes(&simulation);
    simulation.inject_fault(Fault::Stop(nodes, StopMode::PowerLoss), milliseconds(100));
    expect_split(&mut simulation)?;
    run_request(&mut simulation, MERGE)?;
    assert_eq!(simulation.get_newest_snapshot().offloaded_count, 0);
    run_request(&mut simulation, AdminRequest::RestoreSnapshot { id: saved.epoch })?;
    expect_split(&mut simulation)
}

#[test]
fn contrary_requests_for_one_zone_both_finish_without_periodic_snapshots() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    for request in [SPLIT, MERGE].map(|request| simulation.send_admin_request(request)) {
        assert!(matches!(simulation.wait_for_reply(request)?, AdminReply::Done));
    }
    simulation.finish().map(drop)
}
