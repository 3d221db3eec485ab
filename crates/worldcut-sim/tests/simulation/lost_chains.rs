//! The stores lose their disks while the servers have every shard in memory.

use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminRequest, SHARDS_NEED_REWRITE};
use worldcut_sim::{Fault, Outage, Plan, Simulation, StopMode};

use crate::support::*;

pub fn wipe_stores(simulation: &mut Simulation) -> Result {
    for store in STORES {
        simulation.inject_fault(Fault::WipeDisk(store), milliseconds(500));
    }
    simulation.run_for(milliseconds(400))
}

/// Checks that saving resumes within `timeout_s`, and that the stores can supply every shard again.
pub fn check_rewrite(
    mut simulation: Simulation,
    timeout_s: u64,
    max_rollback_count: u32,
) -> Result {
    assert!(has_progress(&mut simulation, Duration::from_secs(timeout_s))?, "nothing is saved");
    let generation = simulation.get_placement().generation;
    assert!(generation <= 1 + max_rollback_count);
    let servers = simulation.get_placement().members.keys().copied().collect();
    simulation.inject_fault(Fault::Stop(servers, StopMode::Crash), milliseconds(300));
    simulation.run_until("a generation starts", |it| it.get_placement().generation > generation)?;
    take_snapshot(&mut simulation)?;
    simulation.get_status().map(drop)
}

/// Drains a server, and runs until the handoff has its last epoch, which it returns.
fn start_handoff(simulation: &mut Simulation) -> Result<Epoch> {
    simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[1] });
    let get_last_epoch = |it: &Simulation| it.get_placement().handoff.as_ref()?.last_epoch;
    simulation.run_until("the handoff has a last epoch", |it| get_last_epoch(it).is_some())?;
    Ok(get_last_epoch(simulation).expect("the wait has ended"))
}

#[test]
fn a_source_rewrites_the_shard_of_a_handoff_whose_last_snapshot_is_open() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(6))?;
    start_handoff(&mut simulation)?;
    wipe_stores(&mut simulation)?;
    check_rewrite(simulation, 15, 1)
}

/// From seed 191004250.
#[test]
fn a_handoff_whose_stores_all_stop_until_they_are_replaced_costs_one_rollback() -> Result {
    let mut simulation =
        start_loaded_cluster(Plan { machine_count: 6, ..Plan::without_faults(6) })?;
    start_handoff(&mut simulation)?;
    let stores = simulation.get_placement().get_group(ShardId(1)).stores.clone();
    simulation.power_off_until_replaced(&stores);
    simulation.run_for(milliseconds(400))?;
    assert!(has_progress(&mut simulation, Duration::from_secs(20))?, "nothing is saved");
    let rollbacks = simulation.get_status()?.rollbacks;
    assert!(
        matches!(&rollbacks[..], [it] if it.cause.starts_with(SHARDS_NEED_REWRITE)),
        "{rollbacks:?}"
    );
    simulation.power_on(&stores, Duration::ZERO);
    simulation.finish().map(drop)
}

#[test]
fn a_source_rewrites_the_shard_that_the_target_of_a_handoff_cannot_load() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(6))?;
    let last_epoch = start_handoff(&mut simulation)?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Fetch(_)));
    simulation.run_until("it completes", |it| it.get_newest_snapshot().epoch == last_epoch)?;
    wipe_stores(&mut simulation)?;
    simulation.discard_messages();
    check_rewrite(simulation, 15, 1)
}

#[test]
fn a_rollback_leaves_a_shard_with_its_source_until_the_target_has_loaded_it() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(6))?;
    let last_epoch = start_handoff(&mut simulation)?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Fetch(_)));
    simulation.run_until("it completes", |it| it.get_newest_snapshot().epoch == last_epoch)?;
    let handoff = simulation.get_placement().handoff.clone().expect("the target is loading");
    let bystander = SERVERS.into_iter().find(|server| {
        *server != SERVERS[1] && handoff.targets.values().all(|target| target != server)
    });
    force_rollback(&mut simulation, bystander.expect("the handoff has one target"))?;
    assert_eq!(simulation.get_placement().shards[1].server, SERVERS[1]);
    simulation.finish().map(drop)
}

#[test]
fn saving_resumes_after_servers_have_used_up_the_cuts_one_after_another() -> Result {
    let plan =
        Plan { server_count: 6, mean_action_gap: milliseconds(100), ..Plan::without_faults(6) };
    let mut simulation = start_loaded_cluster(plan)?;
    for index in 1..6 {
        let outage = Outage::between(vec![NodeId::new(Role::Server, index)], STORES.into());
        simulation.inject_fault(Fault::Outage(outage), milliseconds(3_000) * index);
    }
    wipe_stores(&mut simulation)?;
    check_rewrite(simulation, 35, 1)
}

#[test]
fn lost_shards_are_rewritten_before_the_next_periodic_cut() -> Result {
    let mut simulation = start_loaded_cluster(build_manual_plan())?;
    wipe_stores(&mut simulation)?;
    check_rewrite(simulation, 8, 0)
}

#[test]
fn a_broken_link_does_not_remove_the_only_copy_of_a_shard() -> Result {
    let plan = Plan { credits_per_tick: 2, ..Plan::without_faults(6) };
    let mut simulation = start_loaded_cluster(plan)?;
    let outage = Outage::between(vec![SERVERS[0]], vec![SERVERS[1]]);
    simulation.inject_fault(Fault::Outage(outage), Duration::from_secs(8));
    wipe_stores(&mut simulation)?;
    check_rewrite(simulation, 20, 0)
}

#[test]
fn a_server_that_was_removed_for_its_silence_rewrites_the_only_copy_of_its_shard() -> Result {
    for fault in [Fault::Pause(vec![SERVERS[1]]), isolate_nodes(&SERVERS[1..])] {
        let mut simulation = start_loaded_cluster(Plan::without_faults(6))?;
        simulation.inject_fault(fault, Duration::from_secs(6));
        wipe_stores(&mut simulation)?;
        check_rewrite(simulation, 20, 2)?;
    }
    Ok(())
}

#[test]
fn a_removed_server_rewrites_a_shard_whose_disks_are_lost_after_its_return() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(6))?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Fetch(_)));
    simulation.inject_fault(Fault::Pause(vec![SERVERS[1]]), Duration::from_secs(4));
    simulation.run_for(Duration::from_secs(6))?;
    wipe_stores(&mut simulation)?;
    simulation.discard_messages();
    check_rewrite(simulation, 15, 2)
}

#[test]
fn a_silent_source_rewrites_the_shard_that_the_target_of_a_handoff_cannot_load() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(6))?;
    let last_epoch = start_handoff(&mut simulation)?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Fetch(_)));
    simulation.run_until("it completes", |it| it.get_newest_snapshot().epoch == last_epoch)?;
    simulation.inject_fault(Fault::Pause(vec![SERVERS[1]]), Duration::from_secs(6));
    wipe_stores(&mut simulation)?;
    simulation.discard_messages();
    check_rewrite(simulation, 20, 2)
}

#[test]
fn a_load_uses_a_store_that_has_joined_the_group_since_its_start() -> Result {
    let mut simulation =
        start_loaded_cluster(Plan { machine_count: 4, ..Plan::without_faults(6) })?;
    let old = simulation.get_placement().clone();
    simulation.hold_messages(move |from, to, message| {
        let Message::Fetch(request) = message else { return false };
        let stores = &old.get_group(request.shard).stores;
        from.role == Role::Server && stores.contains(&STORES[2]) && stores.contains(&to)
    });
    simulation.inject_fault(Fault::Stop(vec![STORES[2]], StopMode::Crash), Duration::from_secs(60));
    simulation.inject_fault(Fault::Stop(SERVERS.into(), StopMode::Crash), milliseconds(300));
    simulation.run_for(Duration::from_secs(1))?;
    assert!(has_progress(&mut simulation, Duration::from_secs(30))?, "nothing is loaded");
    Ok(())
}

#[test]
fn a_spare_copy_catches_up_on_patches_when_its_shard_is_handed_back() -> Result {
    let plan = Plan { canvas_bytes: 5_000, shards_per_server: 2, ..build_manual_plan() };
    let mut simulation = start_loaded_cluster(plan)?;
    let base = take_snapshot(&mut simulation)?.epoch;
    // Placements overtake the directives of later snapshots, which would free the spare copies.
    simulation.hold_messages(move |from, to, message| match message {
        Message::Directive(directive) => to == SERVERS[1] && directive.complete > base,
        Message::StoreReport(_) | Message::Written(_) => from.role == Role::Store,
        _ => false,
    });
    let pause = simulation.get_plan().get_failure_timeout() + milliseconds(200);
    simulation.inject_fault(Fault::Pause(vec![SERVERS[1]]), pause);
    simulation.run_for(2 * pause)?;
    simulation.hold_messages(move |_, to, message| {
        to == SERVERS[1] && matches!(message, Message::Directive(it) if it.complete > base)
    });
    simulation.request_snapshot();
    simulation.run_until("a handoff starts", |it| it.get_placement().handoff.is_some())?;
    simulation.run_for(milliseconds(100))?;
    simulation.discard_messages();
    simulation.finish().map(drop)
}
