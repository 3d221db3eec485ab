//! Two stores lose their disks while a shard has nonresident objects, and the third lacks the newest snapshots.
//!
//! With three clients, players 3 to 8 are offline. Player `k` starts in shard `k % 3`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use worldcut_protocol::archive::{ObjectSet, Selection};
use worldcut_protocol::ids::{NodeId, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::ClusterState;
use worldcut_protocol::protocol::storage::FetchReplyBody;
use worldcut_sim::game::Operation;
use worldcut_sim::{Fault, FaultKind, Plan, Simulation, StopMode};

use crate::lost_chains::check_rewrite;
use crate::support::*;

/// An offline player of shard 1.
const PAYEE: usize = 4;
const LIMIT_BYTES: usize = 100_000;

fn start_evicting_cluster() -> Result<Simulation> {
    let plan = Plan { has_views: false, ..build_manual_plan() };
    let mut simulation = start_cluster(plan.with_resident_limit(1))?;
    pay_player(&mut simulation, PAYEE)?;
    save_and_evict(&mut simulation)?;
    Ok(simulation)
}

fn pay_player(simulation: &mut Simulation, payee: usize) -> Result {
    let payment = submit_payment(simulation, 0, payee);
    wait_for_result(simulation, payment)
}

fn save_and_evict(simulation: &mut Simulation) -> Result {
    take_snapshot(simulation)?;
    simulation.run_for(milliseconds(600))
}

/// Wipes the other stores of shard 1, and starts `lagging_store`, which is off.
fn lose_current_disks(simulation: &mut Simulation, lagging_store: NodeId) -> Result {
    let stores = simulation.get_placement().get_group(ShardId(1)).stores.clone();
    for store in stores.into_iter().filter(|store| *store != lagging_store) {
        simulation.inject_fault(Fault::WipeDisk(store), milliseconds(500));
    }
    simulation.power_on(&[lagging_store], milliseconds(500));
    simulation.run_for(milliseconds(400))
}

fn assert_payee_is_not_supplied(mut simulation: Simulation) -> Result {
    let newest = simulation.get_newest_snapshot().epoch;
    let payment = submit_payment(&mut simulation, 0, PAYEE);
    simulation.request_snapshot();
    simulation.run_for(Duration::from_secs(20))?;
    let reason = get_blocked_reason(&mut simulation)?;
    assert!(reason.starts_with("no store can supply shards"), "{reason}");
    assert!(!simulation.has_result(payment) && simulation.get_newest_snapshot().epoch == newest);
    Ok(())
}

#[test]
fn a_lagging_store_supplies_the_evicted_rows_that_have_not_changed_since_its_snapshot() -> Result {
    let mut simulation = start_evicting_cluster()?;
    simulation.power_off(&[STORES[2]]);
    pay_player(&mut simulation, PAYEE + 3)?;
    save_and_evict(&mut simulation)?;
    force_rollback(&mut simulation, SERVERS[2])?;
    save_and_evict(&mut simulation)?;
    // The only evicted object with a change that the store lacks returns to memory.
    pay_player(&mut simulation, PAYEE + 3)?;
    lose_current_disks(&mut simulation, STORES[2])?;
    simulation.request_snapshot();
    check_rewrite(simulation, 20, 2)
}

#[test]
fn a_store_that_has_lagged_since_before_a_crash_supplies_the_new_owner() -> Result {
    let stream_delay = Some(Duration::from_secs(600));
    let mut simulation =
        start_cluster(Plan { stream_delay, has_views: false, ..build_manual_plan() })?;
    save_and_evict(&mut simulation)?;
    simulation.power_off(&[STORES[2]]);
    pay_player(&mut simulation, 1)?;
    take_snapshot(&mut simulation)?;
    force_rollback(&mut simulation, SERVERS[1])?;
    take_snapshot(&mut simulation)?;
    pay_player(&mut simulation, 1)?;
    lose_current_disks(&mut simulation, STORES[2])?;
    simulation.request_snapshot();
    check_rewrite(simulation, 20, 2)
}

/// Stops the third store before a full snapshot, from which the next owner of shard 1 loads every object.
/// That owner then evicts them. With `is_changed`, a payment to [`PAYEE`] precedes that snapshot.
fn evict_rows_of_later_full_snapshot(is_changed: bool) -> Result<Simulation> {
    let mut simulation = start_limited_cluster()?;
    simulation.power_off(&[STORES[2]]);
    if is_changed {
        pay_player(&mut simulation, PAYEE)?;
    }
    let mut simulation = reload_and_evict(simulation)?;
    lose_current_disks(&mut simulation, STORES[2])?;
    Ok(simulation)
}

fn start_limited_cluster() -> Result<Simulation> {
    let plan = Plan { has_views: false, max_padding_bytes: 2 * LIMIT_BYTES, ..build_manual_plan() };
    let mut simulation = start_cluster(plan.with_resident_limit(LIMIT_BYTES))?;
    save_and_evict(&mut simulation)?;
    Ok(simulation)
}

/// Makes the next owner of shard 1 load every object from a new full snapshot, and evict them.
fn reload_and_evict(mut simulation: Simulation) -> Result<Simulation> {
    let request = request_retained_snapshot(&mut simulation, true);
    wait_for_snapshot(&mut simulation, request)?;
    force_rollback(&mut simulation, SERVERS[1])?;
    save_and_evict(&mut simulation)?;
    let padding = Operation::ResizePadding { byte_count: 2 * LIMIT_BYTES };
    let action = simulation.submit_action(1, padding);
    wait_for_result(&mut simulation, action)?;
    save_and_evict(&mut simulation)?;
    Ok(simulation)
}

/// Returns a flag that is set once a server has refused rows of shard 1 from the first store: it requests the same
/// objects of the same snapshot again. Only a miss counts with `is_miss`, and otherwise only a base.
fn watch_for_refusal(simulation: &mut Simulation, is_miss: bool) -> Rc<Cell<bool>> {
    let has_refusal = Rc::new(Cell::new(false));
    let (flag, mut queries, mut answered) = (has_refusal.clone(), BTreeMap::new(), Vec::new());
    simulation.hold_messages(move |from, to, message| {
        if let Message::Fetch(request) = message
            && let Selection::Rows(query) = &request.selection
            && request.shard == ShardId(1)
            && matches!(query.objects, ObjectSet::Listed(_)) == is_miss
        {
            let query = (from, request.to, query.objects.clone());
            let is_new_fetch = queries.insert(request.fetch_id, query.clone()).is_none();
            flag.set(flag.get() || is_new_fetch && answered.contains(&query));
        } else if let Message::Fetched(reply) = message
            && from == STORES[0]
            && matches!(reply.body, FetchReplyBody::Chunk { .. })
        {
            answered.extend(queries.get(&reply.fetch_id).filter(|it| it.0 == to).cloned());
        }
        false
    });
    has_refusal
}

#[test]
fn a_lagging_store_supplies_evicted_rows_after_those_of_an_older_disk_were_refused() -> Result {
    for has_miss in [false, true] {
        let mut simulation = start_limited_cluster()?;
        simulation.inject_fault(Fault::BackUpDisks, Duration::ZERO);
        pay_player(&mut simulation, PAYEE)?;
        save_and_evict(&mut simulation)?;
        simulation.power_off(&[STORES[2]]);
        let mut simulation = reload_and_evict(simulation)?;
        let has_refusal = watch_for_refusal(&mut simulation, has_miss);
        simulation.inject_fault(Fault::RevertDisk(STORES[0]), milliseconds(500));
        simulation.inject_fault(Fault::WipeDisk(STORES[1]), milliseconds(500));
        let payment = has_miss.then(|| submit_payment(&mut simulation, 0, PAYEE));
        simulation.request_snapshot();
        simulation.run_for(Duration::from_secs(10))?;
        simulation.power_on(&[STORES[2]], milliseconds(500));
        payment.map_or(Ok(()), |payment| wait_for_result(&mut simulation, payment))?;
        check_rewrite(simulation, 20, 2)?;
        assert!(has_refusal.get(), "no rows were refused with has_miss = {has_miss}");
    }
    Ok(())
}

#[test]
fn a_lagging_store_supplies_the_unchanged_evicted_rows_of_a_later_full_snapshot() -> Result {
    for has_miss in [false, true] {
        let mut simulation = evict_rows_of_later_full_snapshot(false)?;
        if has_miss {
            pay_player(&mut simulation, PAYEE)?;
        }
        simulation.request_snapshot();
        check_rewrite(simulation, 20, 2)?;
    }
    Ok(())
}

#[test]
fn a_lagging_store_supplies_no_evicted_object_that_a_later_full_snapshot_has_changed() -> Result {
    assert_payee_is_not_supplied(evict_rows_of_later_full_snapshot(true)?)
}

#[test]
#[should_panic(expected = "the unchanged rows of the third store are not used")]
fn known_issue_a_store_that_has_lagged_since_before_a_full_snapshot_supplies_unchanged_rows() {
    let run_scenario = || {
        let stream_delay = Some(Duration::from_secs(600));
        let mut simulation =
            start_cluster(Plan { stream_delay, has_views: false, ..build_manual_plan() })?;
        save_and_evict(&mut simulation)?;
        simulation.power_off(&[STORES[2]]);
        let request = request_retained_snapshot(&mut simulation, true);
        wait_for_snapshot(&mut simulation, request)?;
        force_rollback(&mut simulation, SERVERS[1])?;
        take_snapshot(&mut simulation)?;
        pay_player(&mut simulation, 1)?;
        lose_current_disks(&mut simulation, STORES[2])?;
        simulation.request_snapshot();
        has_progress(&mut simulation, Duration::from_secs(30))
    };
    assert!(run_scenario().unwrap(), "the unchanged rows of the third store are not used");
}

#[test]
fn a_lagging_store_supplies_no_object_whose_last_change_it_lacks() -> Result {
    for is_reloaded in [false, true] {
        let mut simulation = start_evicting_cluster()?;
        simulation.power_off(&[STORES[2]]);
        pay_player(&mut simulation, PAYEE)?;
        save_and_evict(&mut simulation)?;
        if is_reloaded {
            force_rollback(&mut simulation, SERVERS[1])?;
            save_and_evict(&mut simulation)?;
        }
        lose_current_disks(&mut simulation, STORES[2])?;
        assert_payee_is_not_supplied(simulation)?;
    }
    Ok(())
}

#[test]
fn a_lagging_store_supplies_no_row_of_an_abandoned_epoch() -> Result {
    let mut simulation = start_evicting_cluster()?;
    pay_player(&mut simulation, PAYEE)?;
    simulation.hold_messages(|_, to, message| {
        to != STORES[2] && matches!(message, Message::Write(_) | Message::Fetched(_))
    });
    cut_servers(&mut simulation, &SERVERS)?;
    simulation.run_for(milliseconds(100))?;
    simulation.power_off(&[STORES[2]]);
    let base = simulation.get_newest_snapshot().epoch;
    force_rollback(&mut simulation, SERVERS[1])?;
    simulation.discard_messages();
    assert_eq!(simulation.get_placement().base, base);
    save_and_evict(&mut simulation)?;
    lose_current_disks(&mut simulation, STORES[2])?;
    simulation.request_snapshot();
    check_rewrite(simulation, 20, 2)
}

/// Unlike the disasters, this neither waits for residency nor excludes a limit.
#[test]
fn two_lost_disks_of_a_group_lose_no_cold_row_after_any_seed() {
    use FaultKind::{Crash, Drain, Pause};
    for seed in 0..20 {
        // A drain would wait for the delayed stream.
        let stream_delay = Some(Duration::from_secs(600));
        let mut plan = match seed % 2 {
            0 => focus_faults(seed, &[Crash, Drain, Pause]).with_random_resident_limit(),
            _ => Plan { stream_delay, ..focus_faults(seed, &[Crash, Pause]) },
        };
        plan.machine_count = plan.machine_count.clamp(3, 5);
        let run_scenario = || {
            let mut simulation = Simulation::new(plan);
            simulation.run()?;
            let stores = &simulation.get_placement().get_group(ShardId(1)).stores;
            let lagging_store = stores[seed as usize % stores.len()];
            simulation.power_off(&[lagging_store]);
            (0..2).try_for_each(|_| take_snapshot(&mut simulation).map(drop))?;
            lose_current_disks(&mut simulation, lagging_store)?;
            simulation.request_snapshot();
            assert!(
                has_progress(&mut simulation, Duration::from_secs(30))?,
                "seed {seed} is blocked"
            );
            // The stores must be able to supply every shard again.
            let placement = simulation.get_placement().clone();
            let servers = placement.members.keys().copied().collect();
            simulation.inject_fault(Fault::Stop(servers, StopMode::Crash), milliseconds(300));
            simulation.run_until("a generation starts", |it| {
                it.get_placement().generation > placement.generation
            })?;
            // The leader refuses a request while no server is up.
            let deadline = simulation.get_time() + Duration::from_secs(30);
            while simulation.get_status()?.state != ClusterState::Running {
                assert!(simulation.get_time() < deadline, "seed {seed} does not run");
                simulation.run_for(milliseconds(100))?;
            }
            take_snapshot(&mut simulation)
        };
        run_scenario().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}
