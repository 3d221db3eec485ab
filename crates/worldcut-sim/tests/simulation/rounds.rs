//! What a round waits for, and what it does not.

use std::cell::Cell;

use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::protocol::trace::Step;
use worldcut_sim::{Fault, Plan, Simulation, StopMode};

use crate::support::*;

#[test]
fn store_reports_complete_snapshots_and_no_write_is_acknowledged() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(1))?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Written(_)));
    for _ in 0..3 {
        assert!(has_progress(&mut simulation, milliseconds(300))?);
    }
    assert_eq!(simulation.get_held_messages().len(), 0);
    simulation.finish().map(drop)
}

#[test]
fn the_servers_reports_suffice_when_no_store_report_arrives() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::StoreReport(_)));
    let start_time = simulation.get_time();
    take_snapshot(&mut simulation)?;
    // A server would repeat its write after this long.
    assert!(simulation.get_time() < start_time + milliseconds(250));
    assert!(!simulation.get_held_messages().is_empty());
    simulation.finish().map(drop)
}

#[test]
fn a_new_leader_knows_of_the_last_change_before_a_drain_to_an_empty_server() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let run_request = |simulation: &mut Simulation, request| {
        let request = simulation.send_admin_request(request);
        simulation.wait_for_reply(request).map(|reply| assert!(matches!(reply, AdminReply::Done)))
    };
    for server in [SERVERS[1], SERVERS[2]] {
        run_request(&mut simulation, AdminRequest::DrainServer { server })?;
    }
    run_request(&mut simulation, AdminRequest::UndrainServer { server: SERVERS[2] })?;
    let action = submit_loot(&mut simulation, 0);
    wait_for_result(&mut simulation, action)?;
    let changed_epoch = simulation.get_server_epoch(SERVERS[0]);
    run_request(&mut simulation, AdminRequest::DrainServer { server: SERVERS[0] })?;
    simulation.inject_fault(Fault::Stop(vec![SERVERS[0]], StopMode::Crash), milliseconds(300));
    for manager in MANAGERS {
        simulation.inject_fault(Fault::Stop(vec![manager], StopMode::Crash), milliseconds(1_500));
        simulation.run_for(milliseconds(3_000))?;
    }
    let status = simulation.get_status()?;
    assert_eq!(simulation.get_placement().generation, 1);
    assert!(status.unchanged_since >= Some(changed_epoch), "{:?}", status.unchanged_since);
    simulation.finish().map(drop)
}

#[test]
fn a_request_in_an_idle_world_causes_one_snapshot_however_long_that_takes() -> Result {
    let mut plan = build_manual_plan();
    plan.settings.snapshot.interval_ms = 15;
    let mut simulation = start_cluster(plan)?;
    simulation.run_for(milliseconds(1_000))?;
    assert!(simulation.get_status()?.is_idle);
    simulation.hold_messages(|_, _, message| matches!(message, Message::Write(_)));
    let request = simulation.request_snapshot();
    simulation.run_for(milliseconds(100))?;
    assert!(!simulation.get_status()?.is_idle);
    simulation.release_messages();
    let epoch = wait_for_snapshot(&mut simulation, request)?.epoch;
    simulation.run_for(milliseconds(300))?;
    let ids = Vec::from_iter(simulation.get_status()?.recent_snapshots.iter().map(|it| it.id));
    assert!(ids.ends_with(&[epoch - 1, epoch]), "{ids:?}");
    Ok(())
}

#[test]
fn the_trace_names_the_node_and_the_step_that_a_snapshot_waited_for() -> Result {
    for step in Step::ALL {
        let mut simulation = start_cluster(build_manual_plan())?;
        simulation.run_for(milliseconds(61_000))?;
        assert_eq!(simulation.get_status()?.trace.snapshot_count, 0);
        (0..3).try_for_each(|_| take_snapshot(&mut simulation).map(drop))?;
        simulation.connect_player(0, GATEWAYS[0])?;
        let leader = simulation.get_status()?.leader;
        let has_written = Cell::new(false);
        simulation.hold_messages(move |from, to, message| match (step, message) {
            (Step::Cut, Message::Directive(_) | Message::Traffic(_)) => to == SERVERS[1],
            (Step::Seal, Message::Traffic(_)) => to == SERVERS[2],
            (Step::Write, Message::StoreReport(_)) => from != STORES[0],
            // The request itself needs a commit first.
            (Step::Commit, Message::Consensus(_)) => has_written.get(),
            (Step::Commit, Message::Write(_)) => {
                has_written.set(true);
                false
            }
            _ => false,
        });
        submit_payment(&mut simulation, 0, 2);
        simulation.run_for(milliseconds(20))?;
        let request = simulation.request_snapshot();
        simulation.run_for(milliseconds(120))?;
        simulation.release_messages();
        let id = wait_for_snapshot(&mut simulation, request)?.epoch;

        let trace = simulation.get_status()?.trace;
        let slowest = trace.slowest[0];
        let expected_nodes =
            [&SERVERS[1..2], &SERVERS[2..], &STORES[1..], std::slice::from_ref(&leader)]
                [step as usize];
        assert_eq!((slowest.id, slowest.step), (id, step), "{trace:?}");
        assert!(expected_nodes.contains(&slowest.node), "{trace:?}");
        // With three stores, a slow quorum delays every part alike.
        assert_eq!(slowest.lateness_ms > 50.0, step != Step::Write, "{trace:?}");
        assert_eq!(trace.machines[&slowest.machine][&step].max_ms, slowest.lateness_ms);
    }
    Ok(())
}

/// Reports a backup of snapshot `id` as soon as the leader has crashed, and returns its age.
fn record_backup_with_new_leader(simulation: &mut Simulation, id: u64) -> Result<u64> {
    let leader = simulation.get_status()?.leader;
    simulation.inject_fault(Fault::Stop(vec![leader], StopMode::Crash), milliseconds(1_000));
    let request = simulation.send_admin_request(AdminRequest::RecordBackup { id, unix_time_ms: 0 });
    simulation.wait_for_reply(request)?;
    Ok(simulation.get_status()?.backup_age_ms.unwrap())
}

#[test]
fn a_new_leader_knows_whether_the_world_has_changed_since_a_backup() -> Result {
    let mut plan = build_manual_plan();
    (plan.settings.snapshot.interval_ms, plan.max_clock_skew_ms) = (15, 0);
    let mut simulation = start_cluster(plan)?;
    simulation.run_for(milliseconds(5_000))?;
    let id = simulation.get_newest_snapshot().epoch;
    let mut record_time = simulation.get_time();
    for _ in 0..2 {
        let age_ms = record_backup_with_new_leader(&mut simulation, id)?;
        assert!(age_ms < 1_000, "{age_ms}");
        record_time = simulation.get_time();
        simulation.run_for(milliseconds(5_000))?;
    }
    let action = submit_loot(&mut simulation, 0);
    wait_for_outcome(&mut simulation, action)?;
    simulation.run_for(milliseconds(1_000))?;
    let age_ms = record_backup_with_new_leader(&mut simulation, id)?;
    let expected_ms = (simulation.get_time() - record_time).as_millis() as u64;
    assert!(age_ms.abs_diff(expected_ms) <= 100, "age_ms = {age_ms}, expected {expected_ms}");
    Ok(())
}

#[test]
fn an_idle_world_keeps_its_time_in_a_rollback_and_a_power_loss() -> Result {
    for stops_all_nodes in [false, true] {
        let mut plan = build_manual_plan();
        plan.settings.snapshot.interval_ms = 15;
        let mut simulation = start_cluster(plan)?;
        simulation.run_for(milliseconds(30_000))?;
        let status = simulation.get_status()?;
        assert!(status.is_idle && status.recent_snapshots.iter().all(|it| it.tick < 200));
        let nodes = if stops_all_nodes { list_all_nodes(&simulation) } else { vec![SERVERS[0]] };
        simulation.inject_fault(Fault::Stop(nodes, StopMode::PowerLoss), milliseconds(10_000));
        simulation.run_until("the world resumes", |it| it.get_newest_snapshot().generation > 1)?;
        let shard_count = simulation.get_placement().shards.len() as u64;
        let tick = simulation.get_newest_snapshot().tick_sum / shard_count;
        assert!((570..630).contains(&tick), "the world resumed at tick {tick} after 30 s");
    }
    Ok(())
}
