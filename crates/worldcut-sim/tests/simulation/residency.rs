//! Shards run before their cold rows have loaded.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use worldcut_protocol::archive::{ObjectSet, RowFilter, Selection};
use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_protocol::protocol::residency::ResidencyLoad;
use worldcut_protocol::protocol::storage::FetchReplyBody;
use worldcut_sim::game::Operation;
use worldcut_sim::{Fault, Plan, Simulation};

use crate::lost_chains::{check_rewrite, wipe_stores};
use crate::support::*;

/// Longer than any scenario, so that only misses and rewrites load cold rows.
const LONG_DELAY: Duration = Duration::from_secs(600);

fn start_lazy_cluster(plan: Plan, stream_delay: Duration) -> Result<Simulation> {
    let mut simulation =
        start_cluster(Plan { stream_delay: Some(stream_delay), has_views: false, ..plan })?;
    run_loot(&mut simulation, 1)?;
    take_snapshot(&mut simulation)?;
    Ok(simulation)
}

fn run_loot(simulation: &mut Simulation, player: usize) -> Result {
    let action = submit_loot(simulation, player);
    wait_for_result(simulation, action)
}

fn is_row_query(message: &Message) -> bool {
    matches!(message, Message::Fetch(request) if matches!(request.selection, Selection::Rows(_)))
}

/// Crashes the owner of shard 1, and runs until the world has saved again and its clients are back.
fn fail_over(simulation: &mut Simulation) -> Result {
    force_rollback(simulation, simulation.get_placement().shards[1].server)?;
    take_snapshot(simulation)?;
    simulation.run_for(milliseconds(300))
}

/// Drains the first owner of shard 1, and runs until it owns nothing.
fn drain_owner(simulation: &mut Simulation) -> Result<worldcut_sim::RequestId> {
    let request = simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[1] });
    simulation
        .run_until("shard 1 has moved", |it| it.get_placement().shards[1].server != SERVERS[1])?;
    Ok(request)
}

/// Returns the next load report of the owner of shard 1.
fn measure_owner(simulation: &mut Simulation) -> Result<ResidencyLoad> {
    simulation.run_for(milliseconds(600))?;
    let owner = simulation.get_placement().shards[1].server;
    let load = simulation.get_status()?.nodes[&owner].server.clone();
    Ok(load.expect("the owner has reported").residency)
}

pub fn use_a_nonresident_player(plan: Plan) -> Result {
    let mut simulation = start_lazy_cluster(plan, LONG_DELAY)?;
    simulation.hold_messages(|_, _, message| is_row_query(message));
    fail_over(&mut simulation)?;
    let payment = submit_payment(&mut simulation, 0, 1);
    let actions = [1, 1].map(|player| submit_loot(&mut simulation, player));
    simulation.run_for(milliseconds(300))?;
    let snapshot = take_snapshot(&mut simulation)?;
    assert!(snapshot.in_flight_count == 1 && snapshot.has_started(payment));
    assert!(!actions.iter().any(|action| snapshot.has_started(*action)));

    // The waiting message is in the base of this rollback, and its object stays nonresident.
    let owner = simulation.get_placement().shards[1].server;
    let bystander = [SERVERS[0], SERVERS[2]].into_iter().find(|server| *server != owner);
    force_rollback(&mut simulation, bystander.expect("only one of them is the owner"))?;
    simulation.run_for(milliseconds(300))?;
    simulation.release_messages();
    wait_for_result(&mut simulation, payment)?;
    assert!(!measure_owner(&mut simulation)?.miss_latencies_ms.is_empty());
    simulation.finish().map(drop)
}

#[test]
fn messages_and_actions_wait_for_their_object_across_cuts_and_a_rollback() -> Result {
    use_a_nonresident_player(build_manual_plan())
}

#[test]
fn a_credit_needs_no_residency() -> Result {
    let mut simulation = start_lazy_cluster(build_manual_plan(), LONG_DELAY)?;
    fail_over(&mut simulation)?;
    let to = simulation.get_plan().get_player(1);
    let old_gold = simulation.get_newest_snapshot().gold[&to];
    simulation.submit_action(0, Operation::Tip { to, amount: 7, delay_ticks: 0, is_credit: true });
    let residency = measure_owner(&mut simulation)?;
    assert!(residency.nonresident_count > 0 && residency.miss_latencies_ms.is_empty());
    assert_eq!(take_snapshot(&mut simulation)?.gold[&to], old_gold + 7);
    simulation.finish().map(drop)
}

#[test]
fn a_game_with_systems_loads_eagerly_unless_it_opts_in() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    simulation.hold_messages(|_, _, message| {
        matches!(message, Message::Fetch(request) if request.selection != Selection::All)
    });
    fail_over(&mut simulation)?;
    assert!(simulation.get_held_messages().is_empty());
    Ok(())
}

pub fn rewrite_a_partial_shard(plan: Plan) -> Result {
    let mut simulation = start_lazy_cluster(plan, LONG_DELAY)?;
    fail_over(&mut simulation)?;
    simulation.hold_messages(|_, _, message| is_row_query(message));
    let request = request_retained_snapshot(&mut simulation, true);
    simulation.run_for(milliseconds(300))?;
    take_snapshot(&mut simulation)?;
    simulation.run_for(milliseconds(300))?;
    simulation.release_messages();
    wait_for_snapshot(&mut simulation, request)?;
    assert_eq!(measure_owner(&mut simulation)?.nonresident_count, 0);
    simulation.finish().map(drop)
}

#[test]
fn a_full_snapshot_waits_for_every_cold_row() -> Result {
    rewrite_a_partial_shard(build_manual_plan())
}

pub fn deliver_a_stream_late(plan: Plan) -> Result {
    let mut simulation = start_lazy_cluster(plan, milliseconds(1))?;
    let mut stream_ids = Vec::new();
    simulation.hold_messages(move |_, _, message| match message {
        Message::Fetch(request) => {
            let is_stream = matches!(&request.selection,
                Selection::Rows(query) if matches!(query.objects, ObjectSet::From(_)));
            stream_ids.extend(is_stream.then_some(request.fetch_id));
            false
        }
        Message::Fetched(reply) => {
            stream_ids.contains(&reply.fetch_id)
                && matches!(reply.body, FetchReplyBody::Chunk { .. })
        }
        _ => false,
    });
    fail_over(&mut simulation)?;
    run_loot(&mut simulation, 1)?;
    assert!(!simulation.get_held_messages().is_empty());
    simulation.release_messages();
    assert_eq!(measure_owner(&mut simulation)?.nonresident_count, 0);
    run_loot(&mut simulation, 1)?;
    simulation.finish().map(drop)
}

#[test]
fn a_late_reply_does_not_replace_newer_rows() -> Result {
    deliver_a_stream_late(build_manual_plan())
}

pub fn miss_beside_an_older_snapshot(plan: Plan) -> Result {
    let mut simulation = start_lazy_cluster(plan, LONG_DELAY)?;
    let request = request_retained_snapshot(&mut simulation, false);
    let retained = wait_for_snapshot(&mut simulation, request)?.epoch;
    for _ in 0..2 {
        run_loot(&mut simulation, 1)?;
        take_snapshot(&mut simulation)?;
        fail_over(&mut simulation)?;
    }
    // The rows of the abandoned snapshots are newer than those of the restored one.
    let request = simulation.send_admin_request(AdminRequest::RestoreSnapshot { id: retained });
    simulation.wait_for_reply(request)?;
    take_snapshot(&mut simulation)?;
    assert!(measure_owner(&mut simulation)?.nonresident_count > 0);
    run_loot(&mut simulation, 1)?;
    simulation.finish().map(drop)
}

#[test]
fn a_miss_reads_neither_an_older_snapshot_nor_an_abandoned_one() -> Result {
    miss_beside_an_older_snapshot(build_manual_plan())
}

#[test]
fn a_miss_succeeds_after_compaction_has_removed_the_loaded_snapshot() -> Result {
    let mut plan = Plan { credits_per_tick: 1, player_count: 3, ..Plan::without_faults(1) };
    plan.settings.manager.balance = false;
    let store = &mut plan.settings.store;
    (store.segment_bytes, store.segment_age_ms, store.merge_delay_ms) = (2_000, 200, 0);
    let mut simulation = start_lazy_cluster(plan, LONG_DELAY)?;
    fail_over(&mut simulation)?;
    simulation.run_for(Duration::from_secs(5))?;
    assert!(measure_owner(&mut simulation)?.nonresident_count > 0);
    run_loot(&mut simulation, 1)?;
    take_snapshot(&mut simulation).map(drop)
}

pub fn lose_the_disks_after_a_drain(plan: Plan) -> Result {
    let mut simulation = start_lazy_cluster(plan, LONG_DELAY)?;
    drain_owner(&mut simulation)?;
    run_loot(&mut simulation, 1)?;
    take_snapshot(&mut simulation)?;
    assert!(measure_owner(&mut simulation)?.nonresident_count > 0);
    wipe_stores(&mut simulation)?;
    take_snapshot(&mut simulation)?;
    assert_eq!(simulation.get_placement().generation, 1);
    fail_over(&mut simulation)?;
    run_loot(&mut simulation, 1)?;
    take_snapshot(&mut simulation).map(drop)
}

#[test]
fn a_drained_server_supplies_the_rows_that_the_stores_have_lost() -> Result {
    lose_the_disks_after_a_drain(build_manual_plan())
}

#[test]
fn a_removed_server_supplies_the_rows_that_the_stores_have_lost() -> Result {
    let mut simulation = start_lazy_cluster(build_manual_plan(), LONG_DELAY)?;
    let pause = 2 * simulation.get_plan().get_failure_timeout();
    simulation.inject_fault(Fault::Pause(vec![SERVERS[1]]), pause);
    simulation.run_for(pause + milliseconds(500))?;
    take_snapshot(&mut simulation)?;
    assert!(measure_owner(&mut simulation)?.nonresident_count > 0);
    wipe_stores(&mut simulation)?;
    check_rewrite(simulation, 15, 1)
}

#[test]
fn a_drain_ends_when_the_new_owner_has_every_row_and_the_copy_is_freed() -> Result {
    let mut simulation = start_lazy_cluster(build_manual_plan(), Duration::from_secs(3))?;
    let retained_count = Rc::new(Cell::new(0));
    let observed_count = retained_count.clone();
    simulation.hold_messages(move |from, _, message| {
        if let (Message::ServerStatus(status), true) = (message, from == SERVERS[1]) {
            observed_count.set(status.residency.retained_shards.len());
        }
        false
    });
    let request = drain_owner(&mut simulation)?;
    let move_time = simulation.get_time();
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(retained_count.get(), 1);
    simulation.wait_for_reply(request)?;
    assert!(simulation.get_time() > move_time + Duration::from_secs(2));
    assert_eq!(measure_owner(&mut simulation)?.nonresident_count, 0);
    assert_eq!(retained_count.get(), 0);
    Ok(())
}

#[test]
fn a_partial_table_is_no_spare_copy() -> Result {
    let mut simulation = start_lazy_cluster(build_manual_plan(), LONG_DELAY)?;
    fail_over(&mut simulation)?;
    let owner = simulation.get_placement().shards[1].server;
    let own_shard = ShardId(owner.index as u16);
    let has_spares = Rc::new(Cell::new([false; 2]));
    let observed = has_spares.clone();
    simulation.hold_messages(move |from, _, message| {
        if let (Message::ServerStatus(status), true) = (message, from == owner) {
            observed.set([own_shard, ShardId(1)].map(|it| status.spare_shards.contains(&it)));
        }
        // Without a later snapshot, the spare copies last.
        from.role == Role::Server && matches!(message, Message::Fetch(_))
    });
    let pause = simulation.get_plan().get_failure_timeout() + milliseconds(300);
    simulation.inject_fault(Fault::Pause(vec![owner]), pause);
    simulation.run_for(pause + milliseconds(300))?;
    assert_eq!(has_spares.get(), [true, false]);
    Ok(())
}

#[test]
fn rows_that_nobody_can_supply_block_the_cluster() -> Result {
    let mut simulation = start_lazy_cluster(build_manual_plan(), LONG_DELAY)?;
    fail_over(&mut simulation)?;
    let newest = simulation.get_newest_snapshot().epoch;
    wipe_stores(&mut simulation)?;
    let action = submit_loot(&mut simulation, 1);
    simulation.request_snapshot();
    simulation.run_for(Duration::from_secs(20))?;
    assert!(get_blocked_reason(&mut simulation)?.starts_with("no store can supply shards 1 "));
    assert!(!simulation.has_result(action) && simulation.get_newest_snapshot().epoch == newest);
    Ok(())
}

#[test]
fn a_silent_store_delays_only_the_first_miss() -> Result {
    let plan = Plan { player_count: 12, ..build_manual_plan() };
    let mut simulation = start_lazy_cluster(plan, LONG_DELAY)?;
    fail_over(&mut simulation)?;
    let owner = simulation.get_placement().shards[1].server;
    let local_store = NodeId::new(Role::Store, owner.index);
    simulation.hold_messages(move |_, to, message| to == local_store && is_row_query(message));
    for player in [1, 4, 7, 10] {
        run_loot(&mut simulation, player)?;
    }
    let latencies = measure_owner(&mut simulation)?.miss_latencies_ms;
    let slow_counts = latencies.iter().filter(|(latency_ms, _)| *latency_ms >= 100);
    assert_eq!(slow_counts.map(|(_, count)| count).sum::<u64>(), 1, "{latencies:?}");
    Ok(())
}

#[test]
fn every_promise_holds_for_seeds_with_long_periods_of_misses() {
    let build_plan = |seed| Plan {
        stream_delay: Some(Duration::from_secs(3)),
        player_count: 12,
        ..Plan::from_seed(seed)
    };
    let total = run_seeds(0..60, build_plan);
    assert!(total.rollback_count >= 20 && total.handoff_count >= 10, "{total:?}");
}

#[test]
fn connected_players_are_resident_before_a_silent_loss_causes_its_rollback() -> Result {
    let plan = Plan { player_count: 12, ..build_manual_plan() };
    let mut simulation = start_lazy_cluster(plan, Duration::ZERO)?;
    let timeout = simulation.get_plan().get_failure_timeout();
    simulation.inject_fault(Fault::Pause(vec![SERVERS[1]]), 10 * timeout);
    // No stream delivers a row, nor does any read after the first half of the timeout.
    let is_stream = |message: &Message| {
        matches!(message, Message::Fetch(request)
            if matches!(&request.selection, Selection::Rows(it) if matches!(it.objects, ObjectSet::From(_))))
    };
    simulation.hold_messages(move |_, _, message| is_stream(message));
    simulation.run_for(timeout / 2)?;
    simulation.hold_messages(|_, _, message| is_row_query(message));
    simulation.run_until("a generation starts", |it| it.get_placement().generation > 1)?;
    simulation.run_for(milliseconds(300))?;
    for player in [1, 4, 7, 10] {
        run_loot(&mut simulation, player)?;
    }
    let residency = measure_owner(&mut simulation)?;
    assert!(residency.nonresident_count > 0 && residency.miss_latencies_ms.is_empty());
    Ok(())
}

#[test]
fn connected_players_are_resident_before_the_last_cut_of_a_drain() -> Result {
    let plan = Plan { player_count: 12, ..build_manual_plan() };
    let mut simulation = start_lazy_cluster(plan, Duration::ZERO)?;
    // Only the reads of a running shard select cold rows alone.
    simulation.hold_messages(|_, _, message| {
        matches!(message, Message::Fetch(request)
            if matches!(&request.selection, Selection::Rows(it) if it.filter != RowFilter::All))
    });
    // The target gets this change from a delta after its preload.
    run_loot(&mut simulation, 4)?;
    drain_owner(&mut simulation)?;
    for player in [1, 4, 7, 10] {
        run_loot(&mut simulation, player)?;
    }
    let residency = measure_owner(&mut simulation)?;
    assert!(residency.nonresident_count > 0 && residency.miss_latencies_ms.is_empty());
    simulation.finish().map(drop)
}
