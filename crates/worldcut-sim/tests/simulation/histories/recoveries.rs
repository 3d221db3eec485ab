//! `manager recover` proves that nothing durable is missing, or changes nothing.

use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, RecoveryChoice};
use worldcut_sim::{Fault, Plan, Simulation, StopMode};

use super::{lose_catalog, pay_durably, prove_fork};
use crate::support::*;

pub(super) const DATA_LOSS: RecoveryChoice =
    RecoveryChoice { history: None, accepts_data_loss: true };

fn list_stores<const COUNT: usize>(indices: [u32; COUNT]) -> [NodeId; COUNT] {
    indices.map(|index| NodeId::new(Role::Store, index))
}

fn start_machines(machine_count: u32) -> Result<Simulation> {
    let mut plan = Plan { machine_count, server_count: machine_count, ..build_manual_plan() };
    plan.settings.manager.voter_count = Some(3);
    start_cluster(plan)
}

fn retain_snapshot(simulation: &mut Simulation, name: &str) -> Result<Epoch> {
    let (is_full, is_retained, name) = (false, true, Some(name.to_owned()));
    let request =
        simulation.send_admin_request(AdminRequest::CreateSnapshot { is_full, is_retained, name });
    Ok(wait_for_snapshot(simulation, request)?.epoch)
}

fn find_snapshot_name(simulation: &mut Simulation, id: Epoch) -> Result<Option<String>> {
    let request = simulation.send_admin_request(AdminRequest::ListSnapshots);
    let reply = simulation.wait_for_reply(request)?;
    let AdminReply::Snapshots(snapshots) = reply else { panic!("unexpected {reply:?}") };
    Ok(snapshots.into_iter().find(|info| info.id == id).and_then(|info| info.name))
}

/// Returns a blocked cluster in which store 0 has the first of the two histories.
fn create_fork() -> Result<(Simulation, [HistoryId; 2])> {
    let mut simulation = start_cluster(build_manual_plan())?;
    let images = simulation.copy_disks();
    pay_durably(&mut simulation, 0)?;
    let histories = prove_fork(&mut simulation, &images)?;
    Ok((simulation, histories))
}

#[test]
fn two_silent_stores_may_hold_groups_that_the_others_never_saw() -> Result {
    let mut simulation = start_machines(6)?;
    let (late_stores, early_stores) = (list_stores([0, 3]), list_stores([1, 2, 4, 5]));
    simulation.power_off(&early_stores);
    simulation.run_for(milliseconds(5_000))?;
    pay_durably(&mut simulation, 0)?;
    lose_catalog(&mut simulation, &late_stores);
    let result = simulation.recover_managers(&MANAGERS, None)?;
    assert!(result.as_ref().is_err_and(|it| it.contains("only on store-0, store-3")), "{result:?}");
    simulation.power_on(&late_stores[..1], Duration::ZERO);
    assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
    wait_for_completion(&mut simulation)?;
    simulation.power_on(&simulation.list_nodes(), Duration::ZERO);
    simulation.finish().map(drop)
}

#[test]
fn accepting_data_loss_resumes_from_the_newest_snapshot_that_is_whole() -> Result {
    let mut simulation = start_machines(4)?;
    retain_snapshot(&mut simulation, "older")?;
    let retained = retain_snapshot(&mut simulation, "newer")?;
    pay_durably(&mut simulation, 0)?;
    simulation.run_for(milliseconds(1_000))?;
    let shared = simulation.get_newest_snapshot().epoch;
    simulation.power_off(&STORES[2..]);
    pay_durably(&mut simulation, 0)?;
    simulation.run_for(milliseconds(1_000))?;
    lose_catalog(&mut simulation, &STORES[..2]);
    assert_eq!(simulation.recover_managers(&MANAGERS, Some(DATA_LOSS))?, Ok(()));
    assert_eq!(simulation.get_placement().base, shared);
    assert!(simulation.get_placement().pinned.contains(&retained));
    wait_for_completion(&mut simulation)
}

#[test]
fn a_recovery_continues_an_unfinished_restore_and_retains_the_replaced_snapshot() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let (id, history) = (retain_snapshot(&mut simulation, "release")?, simulation.get_history());
    pay_durably(&mut simulation, 0)?;
    simulation.send_admin_request(AdminRequest::RestoreSnapshot { id });
    simulation.run_until("the restore begins", |it| it.get_history() != history)?;
    simulation.hold_messages(|from, to, _| (from.role, to.role) == (Role::Server, Role::Store));
    let replaced = simulation.get_newest_snapshot().epoch;
    assert!(!has_progress(&mut simulation, milliseconds(500))?);
    lose_catalog(&mut simulation, &STORES[..2]);
    simulation.discard_messages();
    assert_eq!(simulation.recover_managers(&MANAGERS, Some(DATA_LOSS))?, Ok(()));
    assert_eq!(simulation.get_placement().base, id);
    assert!(simulation.get_placement().pinned.contains(&replaced));
    simulation.power_on(&STORES[..2], Duration::ZERO);
    simulation.finish().map(drop)
}

#[test]
fn a_choice_that_is_no_longer_repeated_takes_no_effect() -> Result {
    let (mut simulation, [late, running]) = create_fork()?;
    simulation.power_off(&SERVERS);
    simulation.run_for(milliseconds(3_000))?;
    simulation.send_admin_request(AdminRequest::FinishRecovery(RecoveryChoice::from_history(late)));
    simulation.run_for(milliseconds(1_000))?;
    // This interrupts the command.
    simulation.power_off(&SERVERS);
    simulation.power_on(&SERVERS, milliseconds(1_000));
    simulation.run_for(milliseconds(6_000))?;
    assert_eq!(simulation.get_history(), running);
    assert!(get_blocked_reason(&mut simulation)?.contains("has forked"));
    Ok(())
}

#[test]
fn the_retained_snapshots_of_a_branch_outlive_its_abandonment() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let images = simulation.copy_disks();
    let id = retain_snapshot(&mut simulation, "evidence")?;
    pay_durably(&mut simulation, 0)?;
    let [_, running] = prove_fork(&mut simulation, &images)?;
    assert_eq!(simulation.finish_recovery(RecoveryChoice::from_history(running))?, Ok(()));
    assert_eq!(find_snapshot_name(&mut simulation, id)?.as_deref(), Some("evidence"));
    simulation.finish().map(drop)
}

#[test]
fn the_name_of_a_snapshot_outlives_every_catalog() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let id = retain_snapshot(&mut simulation, "release")?;
    pay_durably(&mut simulation, 0)?;
    lose_catalog(&mut simulation, &STORES[..1]);
    assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
    wait_for_completion(&mut simulation)?;
    assert_eq!(find_snapshot_name(&mut simulation, id)?.as_deref(), Some("release"));
    Ok(())
}

fn list_owners(simulation: &mut Simulation, id: Epoch) -> Result<Vec<NodeId>> {
    let request = simulation.send_admin_request(AdminRequest::PinSnapshot { id: Some(id) });
    let reply = simulation.wait_for_reply(request)?;
    let AdminReply::Pinned { owners, .. } = reply else { panic!("unexpected {reply:?}") };
    Ok(owners)
}

#[test]
fn the_servers_of_a_retained_snapshot_outlive_every_catalog() -> Result {
    let (mut simulation, mut snapshots) = (start_cluster(build_manual_plan())?, Vec::new());
    for server in [SERVERS[0], SERVERS[1]] {
        let id = retain_snapshot(&mut simulation, &format!("before-{server}"))?;
        let owners = list_owners(&mut simulation, id)?;
        assert!(owners.contains(&server));
        snapshots.push((id, owners));
        let request = simulation.send_admin_request(AdminRequest::DrainServer { server });
        assert!(matches!(simulation.wait_for_reply(request)?, AdminReply::Done));
    }
    for _ in 0..2 {
        pay_durably(&mut simulation, 0)?;
        lose_catalog(&mut simulation, &[]);
        assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
        wait_for_completion(&mut simulation)?;
        for (id, expected) in &snapshots {
            assert_eq!(list_owners(&mut simulation, *id)?, *expected, "snapshot {id}");
        }
        simulation.run_for(milliseconds(3_000))?;
    }
    Ok(())
}

#[test]
fn a_choice_holds_although_the_store_that_proved_the_fork_was_down() -> Result {
    let (mut simulation, [_, running]) = create_fork()?;
    simulation.power_off(&STORES[..1]);
    simulation.run_for(milliseconds(3_000))?;
    let choice = RecoveryChoice::from_history(running);
    let result = simulation.finish_recovery(choice)?;
    assert!(result.as_ref().is_err_and(|it| it.contains("store-0")), "{result:?}");
    let choice = RecoveryChoice { accepts_data_loss: true, ..choice };
    assert_eq!(simulation.finish_recovery(choice)?, Ok(()));
    simulation.power_on(&STORES[..1], Duration::ZERO);
    simulation.finish().map(drop)
}

/// Leaves store 0 off, with two recoveries that no other node knows of.
fn hide_recoveries(mut simulation: Simulation) -> Result<Simulation> {
    pay_durably(&mut simulation, 0)?;
    simulation.hold_messages(|_, to, message| {
        to.role == Role::Store && to != STORES[0] && matches!(message, Message::Placement(_))
    });
    for _ in 0..2 {
        let history = simulation.get_history();
        lose_catalog(&mut simulation, &[]);
        assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
        simulation.run_until("a history begins", |it| it.get_history() != history)?;
        simulation.run_for(milliseconds(1_000))?;
    }
    lose_catalog(&mut simulation, &STORES[..1]);
    simulation.discard_messages();
    assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
    wait_for_completion(&mut simulation)?;
    Ok(simulation)
}

/// Returns a running world of six machines, to which store 0 has returned while stores 4 and 5 are off.
fn return_late_store_without_proof() -> Result<Simulation> {
    let mut simulation = hide_recoveries(start_machines(6)?)?;
    simulation.power_on(&[NodeId::new(Role::Manager, 3)], Duration::ZERO);
    simulation.power_off(&list_stores([4, 5]));
    simulation.run_for(milliseconds(20_000))?;
    pay_durably(&mut simulation, 0)?;
    simulation.power_on(&STORES[..1], Duration::ZERO);
    simulation.run_for(milliseconds(20_000))?;
    let status = simulation.get_status()?;
    assert!(!status.is_recovery_pending, "the late store has blocked the world");
    Ok(simulation)
}

#[test]
fn a_late_store_starts_no_recovery_that_would_block_a_running_world() -> Result {
    let mut simulation = return_late_store_without_proof()?;
    pay_durably(&mut simulation, 0)?;
    let leader = simulation.get_status()?.leader;
    simulation.inject_fault(Fault::Stop(vec![leader], StopMode::Crash), milliseconds(100));
    simulation.run_for(milliseconds(5_000))?;
    pay_durably(&mut simulation, 0)?;
    simulation.power_on(&list_stores([4, 5]), Duration::ZERO);
    simulation.run_for(milliseconds(5_000))?;
    assert!(simulation.get_status()?.nodes[&STORES[0]].is_up);
    simulation.finish().map(drop)
}

#[test]
fn an_operator_can_recover_a_world_that_needs_the_late_store() -> Result {
    let mut simulation = return_late_store_without_proof()?;
    simulation.power_off(&list_stores([2, 3]));
    simulation.run_for(milliseconds(40_000))?;
    assert!(get_blocked_reason(&mut simulation)?.contains("--accept-data-loss"));
    assert!(simulation.get_status()?.is_recovery_pending);
    Ok(())
}

#[test]
fn a_late_store_that_alone_knows_of_recoveries_needs_no_operator() -> Result {
    let mut simulation = hide_recoveries(start_cluster(build_manual_plan())?)?;
    simulation.power_on(&STORES[..1], Duration::ZERO);
    simulation.run_for(milliseconds(1_000))?;
    pay_durably(&mut simulation, 0)?;
    simulation.finish().map(drop)
}

/// Returns five machines whose first manager was lost after it had forced a quorum, and before it had
/// started a generation. The other managers have started again.
fn interrupt_recovery() -> Result<Simulation> {
    let mut plan = Plan { machine_count: 5, server_count: 5, ..build_manual_plan() };
    plan.settings.manager.voter_count = Some(5);
    let mut simulation = start_cluster(plan)?;
    pay_durably(&mut simulation, 0)?;
    let history = simulation.get_history();
    // The recovery waits two failure timeouts for this gateway.
    simulation.power_off(&[NodeId::new(Role::Gateway, 4)]);
    simulation.force_quorum(&MANAGERS[..1]);
    assert!(simulation.get_status()?.is_recovery_pending);
    simulation.run_for(milliseconds(500))?;
    simulation.power_off(&MANAGERS[..1]);
    assert_eq!(simulation.get_history(), history);
    let managers = (1..5).map(|index| NodeId::new(Role::Manager, index));
    let stopped = Vec::from_iter(managers.chain([NodeId::new(Role::Gateway, 4)]));
    simulation.power_on(&stopped, Duration::ZERO);
    Ok(simulation)
}

#[test]
fn the_manager_of_an_interrupted_recovery_deposes_no_leader_when_it_returns() -> Result {
    for is_cold_start in [false, true] {
        let mut simulation = interrupt_recovery()?;
        let nodes = simulation.list_nodes();
        let others = Vec::from_iter(nodes.iter().copied().filter(|node| *node != MANAGERS[0]));
        simulation.power_on(&others, milliseconds(100));
        take_snapshot(&mut simulation)?;
        let server = SERVERS[1];
        let request = simulation.send_admin_request(AdminRequest::DrainServer { server });
        simulation.wait_for_reply(request)?;
        simulation.power_on(if is_cold_start { &nodes } else { &MANAGERS[..1] }, milliseconds(100));
        simulation.run_for(milliseconds(8_000))?;
        let status = simulation.get_status()?;
        assert!(status.nodes[&server].is_drained, "the drain was undone");
        assert_eq!(status.voters.len(), 5);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn an_interrupted_recovery_can_be_repeated_beside_the_old_quorum() -> Result {
    let mut simulation = interrupt_recovery()?;
    for _ in 0..5 {
        simulation.run_for(milliseconds(2_000))?;
        let status = simulation.get_status()?;
        assert!(status.is_catalog_stale, "`manager recover` would refuse: {:?}", status.state);
    }
    assert_eq!(simulation.recover_managers(&MANAGERS[1..2], None)?, Ok(()));
    take_snapshot(&mut simulation)?;
    simulation.power_on(&simulation.list_nodes(), Duration::ZERO);
    simulation.finish().map(drop)
}

#[test]
fn an_interrupted_recovery_can_be_repeated_if_its_survivor_leads_the_old_quorum() -> Result {
    let mut survivor_leader_count = 0;
    for seed in 0..16 {
        let mut simulation = start_cluster(Plan { seed, ..build_manual_plan() })?;
        pay_durably(&mut simulation, 0)?;
        // The recovery waits two failure timeouts for this gateway.
        simulation.power_off(&GATEWAYS[1..2]);
        simulation.force_quorum(&MANAGERS[..1]);
        assert!(simulation.get_status()?.is_recovery_pending);
        simulation.run_for(milliseconds(500))?;
        simulation.power_off(&MANAGERS[..1]);
        simulation.power_on(&MANAGERS, Duration::ZERO);
        simulation.power_on(&GATEWAYS[1..2], Duration::ZERO);
        simulation.run_for(milliseconds(12_000))?;
        let status = simulation.get_status()?;
        survivor_leader_count += u32::from(status.leader == MANAGERS[0]);
        assert!(
            status.is_catalog_stale || status.is_recovery_pending,
            "seed {seed}: `manager recover` would refuse: {:?}",
            status.state
        );
        if !status.is_recovery_pending {
            assert_eq!(simulation.recover_managers(&MANAGERS[..1], None)?, Ok(()));
        }
        take_snapshot(&mut simulation)?;
        simulation.power_on(&MANAGERS[1..], Duration::ZERO);
        simulation.finish()?;
    }
    assert!(survivor_leader_count > 0, "the survivor won no election");
    Ok(())
}

/// Starts a recovery by `survivors`, among five voters and a standby, and makes them unavailable through `fault` for
/// 20 s. Meanwhile the other nodes restart, and their leader drains a server.
fn resume_world_without_survivors(survivors: &[NodeId], fault: Fault) -> Result<Simulation> {
    let mut plan = Plan { machine_count: 6, server_count: 6, ..build_manual_plan() };
    plan.settings.manager.voter_count = Some(5);
    let mut simulation = start_cluster(plan)?;
    pay_durably(&mut simulation, 0)?;
    // The recovery waits two failure timeouts for this gateway.
    simulation.power_off(&GATEWAYS[..1]);
    simulation.force_quorum(survivors);
    assert!(simulation.get_status()?.is_recovery_pending);
    simulation.run_for(milliseconds(500))?;
    simulation.inject_fault(fault, milliseconds(20_000));
    let mut others = simulation.list_nodes();
    others.retain(|node| !survivors.contains(node));
    simulation.power_on(&others, milliseconds(100));
    take_snapshot(&mut simulation)?;
    let request = simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[1] });
    simulation.wait_for_reply(request)?;
    Ok(simulation)
}

#[test]
fn a_paused_or_isolated_survivor_deposes_no_leader_when_it_returns() -> Result {
    let managers = [0, 5].map(|index| NodeId::new(Role::Manager, index));
    for survivors in [&managers[..1], &managers] {
        for fault in [Fault::Pause(survivors.into()), isolate_nodes(survivors)] {
            let description = format!("{fault:?}");
            let mut simulation = resume_world_without_survivors(survivors, fault)?;
            let generation = simulation.get_placement().generation;
            simulation.run_for(milliseconds(30_000))?;
            let status = simulation.get_status()?;
            assert!(status.nodes[&SERVERS[1]].is_drained, "{description}: the drain was undone");
            assert!(survivors.iter().all(|it| status.nodes[it].is_up), "{description}");
            assert_eq!(simulation.get_placement().generation, generation, "{description}");
            simulation.finish()?;
        }
    }
    Ok(())
}

#[test]
fn a_repeated_recovery_that_times_out_does_not_continue_the_interrupted_one() -> Result {
    let mut simulation = interrupt_recovery()?;
    let mut others = simulation.list_nodes();
    others.retain(|node| *node != MANAGERS[0]);
    simulation.power_on(&others, milliseconds(100));
    take_snapshot(&mut simulation)?;
    let generation = simulation.get_placement().generation;
    simulation.start_forced_managers(&MANAGERS[..1]);
    simulation.run_for(milliseconds(20_000))?;
    assert_eq!(simulation.get_placement().generation, generation, "the leader was deposed");
    assert!(simulation.get_status()?.nodes[&MANAGERS[0]].is_up);
    simulation.finish().map(drop)
}

/// Chooses the running branch while store 0, which has the other, is off and unknown to the leader.
/// Returns whether the store's return then proves the fork again.
fn is_fork_found_again(mut simulation: Simulation, running: HistoryId) -> Result<bool> {
    simulation.power_off(&STORES[..1]);
    let leader = simulation.get_status()?.leader;
    simulation.inject_fault(Fault::Stop(vec![leader], StopMode::Crash), milliseconds(1_000));
    simulation.run_for(milliseconds(5_000))?;
    let choice = RecoveryChoice { history: Some(running), ..DATA_LOSS };
    assert_eq!(simulation.finish_recovery(choice)?, Ok(()));
    take_snapshot(&mut simulation)?;
    simulation.power_on(&STORES[..1], Duration::ZERO);
    simulation.run_for(milliseconds(3_000))?;
    if format!("{:?}", simulation.get_status()?.state).contains("has forked") {
        return Ok(true);
    }
    simulation.finish().map(|_| false)
}

#[test]
fn a_choice_holds_although_only_an_earlier_leader_saw_the_other_branch() -> Result {
    let (simulation, [_, running]) = create_fork()?;
    assert!(!is_fork_found_again(simulation, running)?, "the chosen fork blocks the world again");
    Ok(())
}

#[test]
fn a_choice_holds_although_only_an_earlier_leader_saw_the_other_branchs_history() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let images = simulation.copy_disks();
    simulation.power_on(&simulation.list_nodes(), milliseconds(100));
    simulation.finish()?;
    pay_durably(&mut simulation, 0)?;
    let [_, running] = prove_fork(&mut simulation, &images)?;
    assert!(!is_fork_found_again(simulation, running)?, "the chosen fork blocks the world again");
    Ok(())
}

#[test]
fn a_restore_does_not_run_again_after_the_loss_of_its_record() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let id = retain_snapshot(&mut simulation, "release")?;
    simulation.run_for(milliseconds(1_500))?;
    let old_images = simulation.copy_disks();
    let restore = AdminRequest::RestoreSnapshotOnce { id };
    let request = simulation.send_admin_request(restore.clone());
    simulation.wait_for_reply(request)?;
    pay_durably(&mut simulation, 0)?;
    simulation.run_for(milliseconds(1_500))?;
    let mut images = simulation.copy_disks();
    images.corrupt_file(STORES[0], "pins", 40);
    let mut nodes = simulation.list_nodes();
    simulation.power_off(&nodes);
    simulation.replace_disks(&nodes, Some(&old_images));
    simulation.replace_disks(&STORES[..1], Some(&images));
    nodes.retain(|node| node.role != Role::Manager);
    simulation.power_on(&nodes, Duration::ZERO);
    // The stand-in for a history without a record has the id of its last snapshot.
    let choice = RecoveryChoice::from_history(HistoryId(simulation.get_newest_snapshot().epoch));
    assert_eq!(simulation.recover_managers(&MANAGERS, Some(choice))?, Ok(()));
    take_snapshot(&mut simulation)?;
    let history = simulation.get_history();

    let request = simulation.send_admin_request(restore);
    let reply = simulation.wait_for_reply(request)?;
    let is_refused = matches!(&reply, AdminReply::Failed(it) if it.contains("record of restores"));
    assert!(is_refused, "the restore ran again: {reply:?}");
    pay_durably(&mut simulation, 0)?;
    assert_eq!(simulation.get_history(), history, "the refused restore has begun a history");

    // `up --restore` sends the request after each cold start, which begins another history.
    simulation.power_on(&simulation.list_nodes(), milliseconds(100));
    simulation.run_until("a history begins", |it| it.get_history() != history)?;
    let later_id = retain_snapshot(&mut simulation, "later")?;
    for (id, is_refused) in [(id, true), (later_id, false)] {
        let request = simulation.send_admin_request(AdminRequest::RestoreSnapshotOnce { id });
        match simulation.wait_for_reply(request)? {
            AdminReply::Failed(reason) if is_refused && reason.contains("record of restores") => {}
            AdminReply::Snapshot(_) if !is_refused => {}
            reply => panic!("unexpected reply to the restore of snapshot {id}: {reply:?}"),
        }
    }
    Ok(())
}

/// From seed 315001024. One of two stores cannot save, so only the first recovery's history is offered.
#[test]
fn two_recoveries_from_one_store_each_continue_from_the_epoch_that_the_first_adopted() -> Result {
    let mut simulation = start_cluster(Plan { machine_count: 2, ..build_manual_plan() })?;
    let id = retain_snapshot(&mut simulation, "release")?;
    pay_durably(&mut simulation, 0)?;
    simulation.send_admin_request(AdminRequest::RestoreSnapshot { id });
    simulation.run_until("the restore starts", |it| it.get_placement().base == id)?;
    let first_epoch = simulation.get_placement().first_epoch;
    simulation.hold_messages(|_, to, it| to == STORES[1] && matches!(it, Message::Write(_)));
    simulation.run_for(milliseconds(300))?;
    simulation.discard_messages();
    lose_catalog(&mut simulation, &STORES[1..2]);
    let recover_base = |simulation: &mut Simulation| -> Result<_> {
        assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
        simulation.run_for(milliseconds(5_000))?;
        Ok(simulation.get_placement().base)
    };
    assert_eq!(recover_base(&mut simulation)?, first_epoch);

    simulation.inject_fault(Fault::Pause(vec![STORES[0]]), milliseconds(6_000));
    simulation.power_off(&MANAGERS);
    simulation.replace_disks(&MANAGERS, None);
    let mut nodes = simulation.list_nodes();
    nodes.retain(|node| node.role != Role::Manager && *node != STORES[0]);
    simulation.power_on(&nodes, Duration::ZERO);
    assert_eq!(recover_base(&mut simulation)?, id);
    simulation.run_for(milliseconds(1_000))?;
    simulation.resolve_fork_of_recoveries()?;
    assert_eq!(simulation.get_placement().base, first_epoch);
    simulation.finish().map(drop)
}

/// From seed 7400646. One of two stores cannot save, so the first recovery's generation never runs.
#[test]
fn a_second_recovery_may_abandon_a_cut_that_only_the_first_has_adopted() -> Result {
    let mut plan = Plan { machine_count: 2, ..build_manual_plan() };
    (plan.settings.store.segment_age_ms, plan.settings.store.merge_delay_ms) = (200, 0);
    let mut simulation = start_cluster(plan)?;
    pay_durably(&mut simulation, 0)?;
    simulation.run_for(milliseconds(1_000))?;
    let complete = simulation.get_newest_snapshot().epoch;
    simulation.power_off(&STORES[..1]);
    simulation.request_snapshot();
    simulation.run_for(milliseconds(300))?;
    for (off_store, expected_base) in [(STORES[0], complete + 1), (STORES[1], complete)] {
        let history = simulation.get_history();
        lose_catalog(&mut simulation, &[off_store]);
        assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
        simulation.run_until("a history begins", |it| it.get_history() != history)?;
        assert_eq!(simulation.get_placement().base, expected_base);
    }
    // The store removes the abandoned cut before a newer snapshot completes.
    simulation.hold_messages(|_, _, message| matches!(message, Message::Write(_)));
    simulation.power_on(&STORES[1..2], Duration::ZERO);
    simulation.run_for(milliseconds(10_000))?;
    simulation.finish().map(drop)
}
