//! Several servers that must be emptied at once, and the moves that they compete with.

use std::ops::Range;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_sim::{Congestion, Fault, FaultKind, Plan, Simulation, StopMode};

use crate::support::*;

fn start_servers(server_count: u32) -> Result<Simulation> {
    let plan = Plan { machine_count: server_count, server_count, ..Plan::without_faults(3) };
    start_loaded_cluster(Plan { shards_per_server: 2, mean_action_gap: milliseconds(100), ..plan })
}

fn count_shards(simulation: &Simulation, server: NodeId) -> usize {
    simulation.get_placement().shards.iter().filter(|shard| shard.server == server).count()
}

/// Keeps every preload of the shards that `server` has in `placement` from finishing.
fn stall_preloads(simulation: &mut Simulation, placement: Placement, server: NodeId) {
    let shards = placement.shards;
    simulation.hold_messages(move |from, _, message| {
        matches!(message, Message::Fetch(it) if shards[it.shard.to_index()].server == server)
            && from.role == Role::Server
    });
}

/// Returns how long it took.
fn wait_until_empty(simulation: &mut Simulation, server: NodeId) -> Result<Duration> {
    let start_time = simulation.get_time();
    simulation.run_until("the server is empty", |it| count_shards(it, server) == 0)?;
    Ok(simulation.get_time() - start_time)
}

#[test]
fn a_probation_overtakes_a_refill_and_empties_the_machine_within_two_seconds() -> Result {
    let mut simulation = start_servers(5)?;
    let refilled = SERVERS[0];
    let initial = simulation.get_placement().clone();
    force_rollback(&mut simulation, refilled)?;
    wait_for_completion(&mut simulation)?;
    stall_preloads(&mut simulation, initial, refilled);
    simulation.run_until("the refill starts", |it| it.get_placement().handoff.is_some())?;
    let mut servers = simulation.get_placement().members.keys().copied();
    let slow = servers.rfind(|it| count_shards(&simulation, *it) == 2).expect("two got no shard");
    let (senders, receivers, delay) = (vec![slow], list_all_nodes(&simulation), milliseconds(150));
    let congestion = Congestion { senders, receivers, delay, ..Congestion::default() };
    simulation.inject_fault(Fault::Congestion(congestion), milliseconds(6_000));
    while !simulation.get_status()?.warnings.iter().any(|it| it.contains("on probation")) {
        assert!(simulation.get_time() < milliseconds(10_000), "the slow server was not detected");
        simulation.run_for(milliseconds(20))?;
    }
    let (verdict_time, shards) = (simulation.get_time(), simulation.get_placement().shards.clone());
    let is_evacuated = |(shard, _): (ShardId, NodeId)| shards[shard.to_index()].server == slow;
    simulation.run_until("the evacuation starts", |it| {
        it.get_placement().list_moves().any(is_evacuated)
    })?;
    assert!(!simulation.get_placement().list_moves().all(is_evacuated), "the refill is cancelled");
    wait_until_empty(&mut simulation, slow)?;
    assert!(simulation.get_time() - verdict_time < milliseconds(2_000));
    simulation.release_messages();
    simulation.run_until("the refill ends", |it| count_shards(it, refilled) > 0)?;
    assert_eq!(simulation.finish()?.rollback_count, 1);
    Ok(())
}

#[test]
fn a_later_drain_overtakes_one_whose_preload_is_slow_also_after_an_election() -> Result {
    for has_election in [false, true] {
        let mut simulation = start_servers(4)?;
        let slow = NodeId::new(Role::Server, 3);
        let initial = simulation.get_placement().clone();
        stall_preloads(&mut simulation, initial, slow);
        simulation.send_admin_request(AdminRequest::DrainServer { server: slow });
        simulation.run_for(milliseconds(500))?;
        let leader = simulation.get_status()?.leader;
        simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[2] });
        simulation
            .run_until("both preload", |it| it.get_placement().list_handoffs().count() == 2)?;
        if has_election {
            simulation.inject_fault(Fault::Stop(vec![leader], StopMode::Crash), milliseconds(500));
        }
        assert!(wait_until_empty(&mut simulation, SERVERS[2])? < milliseconds(2_000));
        assert_eq!(count_shards(&simulation, slow), 2);
        assert_eq!(simulation.finish()?.rollback_count, 0);
        assert_eq!([0, 1].map(|index| count_shards(&simulation, SERVERS[index])), [4, 4]);
    }
    Ok(())
}

/// Hands the shards of server 2 to server 0 while payments to them are in flight, and keeps server 0 from
/// loading the last epoch until three later ones have been cut.
fn cut_past_a_loading_target(is_target_empty: bool) -> Result<Simulation> {
    let mut plan = Plan { player_count: 3, credits_per_tick: 4, ..Plan::without_faults(3) };
    (plan.settings.snapshot.interval_ms, plan.mean_action_gap) = (20, milliseconds(5));
    let mut simulation = start_loaded_cluster(plan)?;
    let [target, _, source] = SERVERS;
    if is_target_empty {
        simulation.send_admin_request(AdminRequest::DrainServer { server: target });
        wait_until_empty(&mut simulation, target)?;
    }
    let (senders, receivers, delay) = (SERVERS.into(), vec![source], milliseconds(30));
    let congestion = Congestion { senders, receivers, delay, ..Congestion::default() };
    simulation.inject_fault(Fault::Congestion(congestion), milliseconds(800));
    simulation.send_admin_request(match is_target_empty {
        true => AdminRequest::UndrainServer { server: target },
        false => AdminRequest::DrainServer { server: source },
    });
    let find_last_epoch = |it: &Simulation| it.get_placement().handoff.as_ref()?.last_epoch;
    simulation.run_until("the last epoch is chosen", |it| find_last_epoch(it).is_some())?;
    let last_epoch = find_last_epoch(&simulation).expect("the wait has ended");
    if is_target_empty {
        // The target then learns of several cuts at once.
        simulation
            .hold_messages(move |_, to, it| to == target && !matches!(it, Message::Placement(_)));
        simulation.run_until("it lags", |it| it.get_server_epoch(SERVERS[1]) > last_epoch + 2)?;
        simulation.discard_messages();
    }
    simulation.hold_messages(move |_, to, it| to == target && matches!(it, Message::Fetched(_)));
    simulation.run_until("cuts continue", |it| it.get_server_epoch(target) > last_epoch + 3)?;
    simulation.run_until("it is complete", |it| it.get_newest_snapshot().epoch >= last_epoch)?;
    simulation.run_for(milliseconds(100))?;
    assert_eq!(simulation.get_newest_snapshot().epoch, last_epoch);
    Ok(simulation)
}

#[test]
fn a_target_adds_its_shard_to_the_epochs_that_were_cut_while_it_loaded() -> Result {
    for is_target_empty in [false, true] {
        let mut simulation = cut_past_a_loading_target(is_target_empty)?;
        simulation.release_messages();
        assert_eq!(simulation.finish()?.rollback_count, 0);
    }
    Ok(())
}

#[test]
fn every_promise_holds_if_a_node_crashes_while_cuts_pass_a_loading_target() -> Result {
    for node in SERVERS.into_iter().chain(MANAGERS) {
        let mut simulation = cut_past_a_loading_target(false)?;
        simulation.inject_fault(Fault::Stop(vec![node], StopMode::Crash), milliseconds(300));
        simulation.run_for(milliseconds(600))?;
        simulation.release_messages();
        let expected_count = u64::from(node.role == Role::Server);
        assert_eq!(simulation.finish()?.rollback_count, expected_count, "{node}");
    }
    Ok(())
}

#[test]
fn every_promise_holds_while_many_handoffs_overlap() {
    use FaultKind::{Crash, Drain, Pause, Restore, SlowJobs, Snapshot};
    let weights =
        [(Drain, 16), (SlowJobs, 24), (Pause, 4), (Snapshot, 4), (Restore, 2), (Crash, 2)];
    let total = run_seeds(0..30, |seed| Plan {
        server_count: 8,
        load_duration: milliseconds(1_000),
        mean_fault_gap: milliseconds(60),
        fault_weights: weights.into(),
        ..focus_faults(seed, &[])
    });
    assert!(total.concurrent_handoff_count >= 10, "{total:?}");
}

#[test]
fn probations_for_crashes_never_leave_the_world_on_under_half_of_the_servers() -> Result {
    let mut simulation = start_servers(8)?;
    let list_servers = |indices: Range<u32>| indices.map(|it| NodeId::new(Role::Server, it));
    for (indices, is_refilled) in [(1..4, true), (4..8, true), (1..4, false), (4..8, false)] {
        let generation = simulation.get_placement().generation;
        let crash = Fault::Stop(list_servers(indices).collect(), StopMode::Crash);
        simulation.inject_fault(crash, milliseconds(500));
        simulation.run_until("a rollback", |it| it.get_placement().generation > generation)?;
        for _ in 0..2 {
            let counts = Vec::from_iter(list_servers(0..8).map(|it| count_shards(&simulation, it)));
            assert!(counts.iter().all(|count| *count <= 7), "{counts:?}");
            simulation.run_for(milliseconds(2_000))?;
        }
        simulation.run_until("every server has shards", |simulation| {
            !is_refilled || list_servers(0..8).all(|it| count_shards(simulation, it) > 0)
        })?;
    }
    simulation.finish().map(drop)
}

#[test]
fn a_store_report_counts_although_a_handoff_has_started_since_it_was_sent() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let (senders, receivers, delay) = (STORES.into(), MANAGERS.into(), milliseconds(400));
    let congestion = Congestion { senders, receivers, delay, ..Congestion::default() };
    simulation.hold_messages(|_, _, it| matches!(it, Message::Written(_) | Message::Fetched(_)));
    simulation.inject_fault(Fault::Congestion(congestion), milliseconds(20));
    let request = simulation.request_snapshot();
    simulation.run_for(milliseconds(20))?;
    simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[2] });
    let epoch = simulation.get_newest_snapshot().epoch;
    simulation.run_until("the drain starts", |it| it.get_placement().handoff.is_some())?;
    assert_eq!(simulation.get_newest_snapshot().epoch, epoch);
    assert!(has_progress(&mut simulation, delay)?);
    wait_for_snapshot(&mut simulation, request)?;
    simulation.release_messages();
    simulation.finish().map(drop)
}
