//! Bugs that random seeds found. A seed stops reproducing its bug as soon as any node's timing
//! changes, so each is a scenario. `journal/decisions/simulator.md` has the causes.

use std::sync::Arc;

use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_protocol::topology::Topology;
use worldcut_sim::{Fault, Latency, Plan, Simulation, StopMode};

use crate::support::*;

#[test]
fn a_handoff_finishes_although_compaction_has_passed_its_preload() -> Result {
    let mut plan = Plan { shards_per_server: 2, ..Plan::without_faults(1) };
    (plan.settings.store.segment_age_ms, plan.settings.store.merge_delay_ms) = (200, 0);
    let mut simulation = start_loaded_cluster(plan)?;
    simulation.hold_messages(|from, _, message| {
        from.role == Role::Server
            && matches!(message, Message::Fetch(fetch) if fetch.shard == ShardId(1))
    });
    simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[0] });
    simulation.run_for(milliseconds(3_000))?;
    assert!(simulation.get_placement().handoff.is_some());
    let statistics = simulation.finish()?;
    assert!(statistics.handoff_count > 0 && statistics.rollback_count == 0);
    Ok(())
}

#[test]
fn world_creation_finishes_although_a_store_loses_the_first_bases() -> Result {
    let mut simulation = Simulation::new(Plan { machine_count: 2, ..Plan::without_faults(1) });
    simulation.hold_messages(
        |_, _, message| matches!(message, Message::Write(write) if !write.is_bulk()),
    );
    wait_for_held_message(&mut simulation)?;
    simulation.run_for(milliseconds(100))?;
    simulation.inject_fault(Fault::WipeDisk(STORES[0]), milliseconds(10));
    simulation.release_messages();
    simulation.create_world()?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

#[test]
fn a_full_inbox_takes_the_late_messages_that_a_handoff_waits_for() -> Result {
    let mut plan = Plan { server_count: 2, player_count: 2, ..build_manual_plan() };
    plan.settings.server.max_queue_bytes = 200;
    let mut simulation = start_cluster(plan)?;
    // A payment to shard 1 is late for the cut at which shard 0 joins it on server 1.
    simulation.hold_messages(|_, _, message| matches!(message, Message::Traffic(_)));
    submit_payment(&mut simulation, 0, 1);
    wait_for_held_message(&mut simulation)?;
    let epoch = simulation.get_server_epoch(SERVERS[1]);
    simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[0] });
    simulation.run_until("the target has cut", |s| s.get_server_epoch(SERVERS[1]) > epoch)?;
    // Player 1 migrates to shard 0, and so waits in the inbox until that shard is loaded.
    submit_migration(&mut simulation, 1, 0);
    simulation.run_for(milliseconds(100))?;
    let statistics = simulation.finish()?;
    assert_eq!((statistics.handoff_count, statistics.rollback_count), (1, 0));
    Ok(())
}

#[test]
fn a_manager_that_is_elected_after_its_demotion_steps_down() -> Result {
    // Slow disks widen the time between the demotion's entry and its checkpoint.
    let jobs = Latency::without_outliers(milliseconds(20));
    for delay_ms in (0..400).step_by(10) {
        let mut simulation = start_cluster(Plan { seed: delay_ms, jobs, ..build_manual_plan() })?;
        let expected = Arc::clone(&simulation.get_placement().topology);
        let mut topology = Topology::clone(&expected);
        let address = topology.nodes.remove(&MANAGERS[0]).expect("the manager exists");
        topology.nodes.insert(NodeId::new(Role::Manager, 3), address);
        simulation.send_admin_request(AdminRequest::SetTopology {
            expected,
            topology: Arc::new(topology),
        });
        simulation.run_for(milliseconds(delay_ms))?;
        let managers = MANAGERS.into_iter().chain([NodeId::new(Role::Manager, 3)]).collect();
        simulation.inject_fault(Fault::Stop(managers, StopMode::PowerLoss), milliseconds(10));
        assert_eq!(simulation.finish()?.rollback_count, 0);
    }
    Ok(())
}

/// The followers stop receiving from the other nodes, or else sending to them, for two timeouts.
fn isolate_followers_and_expect_no_rollback(drops_incoming: bool) -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let leader = simulation.get_status()?.leader;
    let nodes = MANAGERS.into_iter().filter(|manager| *manager != leader).collect();
    let fault = Fault::Isolate {
        nodes,
        drops_incoming,
        drops_outgoing: !drops_incoming,
        is_buffered: false,
    };
    simulation.inject_fault(fault, milliseconds(4_000));
    simulation.run_for(milliseconds(3_950))?;
    // The servers' heartbeats do not all arrive at the moment of the repair.
    simulation.hold_messages(|from, _, _| from == SERVERS[0]);
    simulation.run_for(milliseconds(400))?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

#[test]
fn managers_that_were_cut_off_together_remove_no_server() -> Result {
    isolate_followers_and_expect_no_rollback(true)
}

/// Gateways without a leader report to every manager, which hid that no server could.
#[test]
fn managers_that_could_not_send_remove_no_server() -> Result {
    isolate_followers_and_expect_no_rollback(false)
}

/// Each outage is too short to count, and no heartbeat of the server fell between them.
#[test]
fn two_short_outages_in_a_row_cause_no_rollback_at_a_short_timeout() -> Result {
    for phase_ms in (0..100).step_by(5) {
        let mut plan = Plan { seed: phase_ms, server_count: 6, ..build_manual_plan() };
        plan.settings.failure.timeout_ms = 500;
        let mut simulation = start_cluster(plan)?;
        let leader = simulation.get_status()?.leader;
        // The pause moves this server's heartbeats away from those of the others.
        simulation.inject_fault(Fault::Pause(vec![SERVERS[1]]), milliseconds(150));
        simulation.run_for(milliseconds(500 + phase_ms))?;
        simulation.inject_fault(isolate_nodes(&[leader]), milliseconds(120));
        simulation.run_for(milliseconds(210))?;
        simulation.inject_fault(isolate_nodes(&[SERVERS[0]]), milliseconds(240));
        simulation.run_for(milliseconds(500))?;
        assert_eq!(simulation.finish()?.rollback_count, 0);
    }
    Ok(())
}

/// A group lost a store just before a snapshot completed on that store and one other.
#[test]
fn a_retiring_store_keeps_the_newest_snapshot_until_the_others_hold_it() -> Result {
    worldcut_sim::run_plan(Plan::from_seed_with_periodic_cuts(715_876)).map(drop)
}

/// From seed 193000556. Both stores have repaired their files, but report a `read_error` until a sweep.
#[test]
fn a_recovery_waits_for_the_sweeps_of_two_stores_that_have_just_repaired_lost_files() -> Result {
    let mut plan = build_manual_plan();
    plan.settings.store.segment_age_ms = 20_000;
    let mut simulation = start_loaded_cluster(plan)?;
    for node in [STORES[0], STORES[2]] {
        take_snapshot(&mut simulation)?;
        simulation.inject_fault(Fault::RemoveArchiveFile { node, index: 0 }, milliseconds(10));
        simulation.run_for(milliseconds(700))?;
    }
    let expected = take_snapshot(&mut simulation)?.epoch;
    simulation.power_off(&MANAGERS);
    simulation.replace_disks(&MANAGERS, None);
    assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
    take_snapshot(&mut simulation)?;
    assert_eq!(simulation.get_placement().base, expected);
    simulation.finish().map(drop)
}
