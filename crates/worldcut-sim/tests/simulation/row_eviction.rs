//! Servers evict the cold rows of idle objects.
//!
//! With three clients, players 3 to 8 are offline. Player `k` starts in shard `k % 3`.

use std::time::Duration;

use worldcut_client::Outcome;
use worldcut_protocol::archive::{ObjectSet, Selection};
use worldcut_protocol::ids::ShardId;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_protocol::protocol::residency::ResidencyLoad;
use worldcut_sim::game::{Hop, Operation};
use worldcut_sim::{Fault, Plan, Simulation};

use crate::lost_chains::{check_rewrite, wipe_stores};
use crate::support::*;

/// An offline player of shard 1.
const PAYEE: usize = 4;
/// The offline players and the statues of one shard.
const IDLE_OBJECT_COUNT: u64 = 4;

fn start_evicting_cluster(plan: Plan) -> Result<Simulation> {
    let mut simulation = start_cluster(Plan { has_views: false, ..plan }.with_resident_limit(1))?;
    take_snapshot(&mut simulation)?;
    Ok(simulation)
}

/// Returns a load report of the owner of shard 1, once that has evicted what it may.
fn measure_owner(simulation: &mut Simulation) -> Result<ResidencyLoad> {
    simulation.run_for(milliseconds(1_200))?;
    let owner = simulation.get_placement().shards[1].server;
    let load = simulation.get_status()?.nodes[&owner].server.clone();
    Ok(load.expect("the owner has reported").residency)
}

fn pay_player(simulation: &mut Simulation, payee: usize) -> Result {
    let payment = submit_payment(simulation, 0, payee);
    wait_for_result(simulation, payment)
}

/// Changes the cold rows of [`PAYEE`], and runs until they are saved and evicted.
fn change_and_evict(simulation: &mut Simulation) -> Result {
    pay_player(simulation, PAYEE)?;
    take_snapshot(simulation)?;
    simulation.run_for(milliseconds(600))
}

pub fn change_an_object_between_snapshots(plan: Plan) -> Result {
    let mut simulation = start_evicting_cluster(plan)?;
    for _ in 0..2 {
        pay_player(&mut simulation, PAYEE)?;
        simulation.run_for(milliseconds(600))?;
    }
    take_snapshot(&mut simulation)?;
    simulation.finish().map(drop)
}

#[test]
fn a_changed_object_stays_resident_until_a_snapshot_has_the_change() -> Result {
    change_an_object_between_snapshots(build_manual_plan())?;
    let mut simulation = start_evicting_cluster(build_manual_plan())?;
    assert_eq!(measure_owner(&mut simulation)?.nonresident_count, IDLE_OBJECT_COUNT);
    pay_player(&mut simulation, PAYEE)?;
    assert_eq!(measure_owner(&mut simulation)?.nonresident_count, IDLE_OBJECT_COUNT - 1);
    // The cut alone does not suffice.
    simulation.hold_messages(|_, _, message| matches!(message, Message::Write(_)));
    let request = cut_servers(&mut simulation, &SERVERS)?;
    assert_eq!(measure_owner(&mut simulation)?.nonresident_count, IDLE_OBJECT_COUNT - 1);
    simulation.release_messages();
    wait_for_snapshot(&mut simulation, request)?;
    assert_eq!(measure_owner(&mut simulation)?.nonresident_count, IDLE_OBJECT_COUNT);
    simulation.finish().map(drop)
}

#[test]
fn a_connected_or_subscribed_object_is_never_evicted() -> Result {
    // Player 0 subscribes to the rows of player 1.
    for (has_subscriptions, added_count) in [(false, 1), (true, 0)] {
        let mut simulation =
            start_evicting_cluster(Plan { has_subscriptions, ..build_manual_plan() })?;
        let online_count = measure_owner(&mut simulation)?.nonresident_count;
        assert_eq!(online_count, IDLE_OBJECT_COUNT);
        simulation.set_player_online(1, false);
        simulation.run_for(milliseconds(300))?;
        take_snapshot(&mut simulation)?;
        assert_eq!(measure_owner(&mut simulation)?.nonresident_count, online_count + added_count);
        simulation.finish()?;
    }
    Ok(())
}

pub fn evict_an_object_repeatedly(plan: Plan) -> Result {
    let mut simulation = start_evicting_cluster(plan)?;
    for _ in 0..3 {
        change_and_evict(&mut simulation)?;
    }
    let misses = measure_owner(&mut simulation)?.miss_latencies_ms;
    assert_eq!(misses.iter().map(|(_, count)| count).sum::<u64>(), 3);
    simulation.finish().map(drop)
}

#[test]
fn a_miss_after_an_eviction_reads_no_older_snapshot_from_the_cache_of_a_store() -> Result {
    evict_an_object_repeatedly(build_manual_plan())
}

#[test]
fn evicted_objects_survive_a_rollback_a_migration_a_drain_and_a_restore() -> Result {
    let mut simulation = start_evicting_cluster(build_manual_plan())?;
    change_and_evict(&mut simulation)?;
    let request = request_retained_snapshot(&mut simulation, false);
    let retained = wait_for_snapshot(&mut simulation, request)?.epoch;
    pay_player(&mut simulation, PAYEE)?;
    force_rollback(&mut simulation, SERVERS[2])?;
    take_snapshot(&mut simulation)?;
    simulation.run_for(milliseconds(600))?;

    let hop =
        Hop { next_shard: Some(ShardId(0)), ..Hop::new(simulation.get_plan().get_player(PAYEE)) };
    let migration = simulation.submit_action(0, Operation::Pay { route: vec![hop], amount: 1 });
    wait_for_result(&mut simulation, migration)?;
    change_and_evict(&mut simulation)?;

    let request = simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[0] });
    simulation.wait_for_reply(request)?;
    change_and_evict(&mut simulation)?;

    let request = simulation.send_admin_request(AdminRequest::RestoreSnapshot { id: retained });
    simulation.wait_for_reply(request)?;
    simulation.run_for(milliseconds(300))?;
    change_and_evict(&mut simulation)?;
    simulation.finish().map(drop)
}

#[test]
fn a_full_snapshot_takes_evicted_rows_from_the_stores_as_of_its_cut() -> Result {
    let mut simulation =
        start_evicting_cluster(Plan { canvas_bytes: 90_000, ..build_manual_plan() })?;
    change_and_evict(&mut simulation)?;
    let eviction_count = measure_owner(&mut simulation)?.eviction_count;
    simulation.hold_messages(|_, _, message| {
        matches!(message, Message::Fetch(request)
            if matches!(&request.selection, Selection::Rows(it) if matches!(it.objects, ObjectSet::From(_))))
    });
    let request = request_retained_snapshot(&mut simulation, true);
    wait_for_held_message(&mut simulation)?;
    pay_player(&mut simulation, PAYEE)?;
    take_snapshot(&mut simulation)?;
    simulation.release_messages();
    wait_for_snapshot(&mut simulation, request)?;
    take_snapshot(&mut simulation)?;
    // Only the payee has been in memory.
    assert_eq!(measure_owner(&mut simulation)?.eviction_count, eviction_count + 1);
    simulation.finish().map(drop)
}

/// Returns a cluster in which a full snapshot waits with the rows of [`PAYEE`], and its request.
fn hold_full_snapshot() -> Result<(Simulation, u64)> {
    let mut simulation = start_evicting_cluster(build_manual_plan())?;
    pay_player(&mut simulation, PAYEE)?;
    simulation.hold_messages(|_, _, message| {
        matches!(message, Message::Fetch(request)
            if matches!(&request.selection, Selection::Rows(it) if matches!(it.objects, ObjectSet::From(_))))
    });
    let request = request_retained_snapshot(&mut simulation, true);
    wait_for_held_message(&mut simulation)?;
    Ok((simulation, request))
}

#[test]
fn an_object_that_changes_during_a_full_snapshot_is_evicted() -> Result {
    let (mut simulation, request) = hold_full_snapshot()?;
    pay_player(&mut simulation, PAYEE)?;
    take_snapshot(&mut simulation)?;
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(measure_owner(&mut simulation)?.nonresident_count, IDLE_OBJECT_COUNT);
    simulation.release_messages();
    wait_for_snapshot(&mut simulation, request)?;
    simulation.finish().map(drop)
}

#[test]
fn only_objects_whose_rows_no_base_keeps_are_evicted_during_a_full_snapshot() -> Result {
    let (mut simulation, request) = hold_full_snapshot()?;
    // This player of the same shard is loaded after the cut.
    pay_player(&mut simulation, PAYEE + 3)?;
    take_snapshot(&mut simulation)?;
    assert_eq!(measure_owner(&mut simulation)?.nonresident_count, IDLE_OBJECT_COUNT - 1);
    simulation.release_messages();
    wait_for_snapshot(&mut simulation, request)?;
    assert_eq!(measure_owner(&mut simulation)?.nonresident_count, IDLE_OBJECT_COUNT);
    simulation.finish().map(drop)
}

#[test]
fn evicted_rows_that_the_stores_have_lost_block_the_cluster() -> Result {
    let mut simulation = start_evicting_cluster(build_manual_plan())?;
    change_and_evict(&mut simulation)?;
    let newest = simulation.get_newest_snapshot().epoch;
    wipe_stores(&mut simulation)?;
    let payment = submit_payment(&mut simulation, 0, PAYEE);
    simulation.request_snapshot();
    simulation.run_for(Duration::from_secs(20))?;
    let reason = get_blocked_reason(&mut simulation)?;
    assert!(reason.starts_with("no store can supply shards"), "{reason}");
    assert!(!simulation.has_result(payment) && simulation.get_newest_snapshot().epoch == newest);
    Ok(())
}

#[test]
fn a_world_below_the_limit_is_rewritten_from_memory_after_lost_disks() -> Result {
    let mut simulation =
        start_loaded_cluster(Plan::without_faults(6).with_resident_limit(1 << 30))?;
    force_rollback(&mut simulation, SERVERS[1])?;
    assert_eq!(measure_owner(&mut simulation)?.nonresident_count, 0);
    wipe_stores(&mut simulation)?;
    check_rewrite(simulation, 15, 2)
}

/// The cold rows of each shard fill a block.
fn build_creation_plan() -> Plan {
    Plan { shards_per_server: 4, player_count: 24, canvas_bytes: 600_000, ..build_manual_plan() }
        .with_resident_limit(1)
}

#[test]
fn a_server_creates_no_further_shard_until_the_stores_have_the_rows_above_its_limit() -> Result {
    let mut simulation = Simulation::new(build_creation_plan());
    simulation.hold_messages(|_, _, message| matches!(message, Message::Write(_)));
    simulation.run_for(Duration::from_secs(2))?;
    let load = simulation.get_status()?.nodes[&SERVERS[0]].server.clone().expect("it has reported");
    assert!(load.shards.len() < 4, "{load:?}");
    simulation.release_messages();
    simulation.create_world()?;
    simulation.finish().map(drop)
}

#[test]
fn the_first_action_in_a_new_world_waits_for_its_evicted_actor() -> Result {
    let mut plan = build_creation_plan();
    plan.settings.snapshot.interval_ms = 50;
    let mut simulation = Simulation::new(plan);
    let action = submit_loot(&mut simulation, 0);
    let outcome = wait_for_outcome(&mut simulation, action)?;
    assert!(matches!(&outcome, Outcome::Durable(it) if it.value.is_ok()), "{outcome:?}");
    Ok(())
}

#[test]
fn status_warns_of_a_limit_that_the_pinned_rows_exceed() -> Result {
    for (limit, warning_count) in [(1, 3), (1 << 20, 0)] {
        let mut simulation = start_cluster(build_manual_plan().with_resident_limit(limit))?;
        simulation.run_for(Duration::from_secs(12))?;
        let warnings = simulation.get_status()?.warnings;
        let actual = warnings.iter().filter(|it| it.contains("exceeds server.max_resident_bytes"));
        assert_eq!(actual.count(), warning_count, "{warnings:?}");
    }
    Ok(())
}

#[test]
fn a_split_migrates_evicted_objects() -> Result {
    let mut plan = Plan { player_count: 3, ..Plan::without_faults(1) };
    plan.settings.manager.balance = false;
    let mut simulation = start_evicting_cluster(plan)?;
    let request =
        simulation.send_admin_request(AdminRequest::SplitZone { zone: ShardId(1), cell_count: 2 });
    simulation.wait_for_reply(request)?;
    assert!(take_snapshot(&mut simulation)?.offloaded_count > 0);
    simulation.finish().map(drop)
}

#[test]
fn a_new_world_is_created_again_if_the_stores_lose_its_evicted_rows() -> Result {
    let mut simulation = Simulation::new(build_creation_plan());
    let is_last_block = |message: &Message| matches!(message, Message::Write(write) if write.blocks.iter().any(|block| block.is_last));
    simulation.hold_messages(move |_, _, message| is_last_block(message));
    wait_for_held_message(&mut simulation)?;
    simulation.discard_messages();
    for store in STORES {
        simulation.inject_fault(Fault::WipeDisk(store), milliseconds(100));
    }
    simulation.release_messages();
    simulation.create_world()?;
    assert!(simulation.get_placement().generation > 1);
    simulation.finish().map(drop)
}

#[test]
fn every_promise_holds_for_seeds_with_evictions() {
    let build_plan = |seed| {
        let mut plan = Plan::from_seed(seed).with_random_resident_limit();
        (plan.uses_features, plan.has_subscriptions) = (seed % 2 == 0, seed % 3 == 0);
        plan
    };
    let total = run_seeds(0..60, build_plan);
    assert!(total.rollback_count >= 20 && total.handoff_count >= 10, "{total:?}");
}

#[test]
fn every_promise_holds_for_seeds_whose_rows_cross_the_limit_in_both_directions() {
    run_seeds(0..40, |seed| {
        let plan = Plan { disasters: Vec::new(), has_splits: false, ..Plan::from_seed(seed) };
        plan.with_memory_oscillation()
    });
}
