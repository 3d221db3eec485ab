//! What an operator has set outlives every catalog.

use std::sync::Arc;

use worldcut_protocol::ids::Role;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, RecoveryChoice};
use worldcut_protocol::protocol::bans::Sanction;
use worldcut_protocol::topology::Topology;
use worldcut_sim::{Plan, Simulation};

use super::{lose_catalog, pay_durably, prove_fork};
use crate::support::*;

/// No handler of the game has this tag.
const TAG: u32 = 9_999;

fn run_request(simulation: &mut Simulation, request: AdminRequest) -> Result {
    let request = simulation.send_admin_request(request);
    let reply = simulation.wait_for_reply(request)?;
    assert!(matches!(reply, AdminReply::Done), "unexpected {reply:?}");
    Ok(())
}

fn recover_without_catalog(simulation: &mut Simulation) -> Result {
    simulation.run_for(milliseconds(300))?;
    lose_catalog(simulation, &[]);
    assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
    take_snapshot(simulation).map(drop)
}

fn has_quarantine(simulation: &Simulation) -> bool {
    simulation.get_placement().quarantined.iter().any(|handler| handler.tag == TAG)
}

#[test]
fn a_quarantine_and_its_release_outlive_every_catalog() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    for is_quarantined in [true, false] {
        // Any later change of the pins or the groups would save the quarantine too.
        simulation.run_for(milliseconds(5_000))?;
        run_request(&mut simulation, AdminRequest::SetQuarantine { tag: TAG, is_quarantined })?;
        recover_without_catalog(&mut simulation)?;
        assert_eq!(has_quarantine(&simulation), is_quarantined);
    }
    Ok(())
}

#[test]
fn a_quarantine_outlives_the_abandonment_of_its_branch() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let images = simulation.copy_disks();
    run_request(&mut simulation, AdminRequest::SetQuarantine { tag: TAG, is_quarantined: true })?;
    pay_durably(&mut simulation, 0)?;
    let [_, running] = prove_fork(&mut simulation, &images)?;
    assert_eq!(simulation.finish_recovery(RecoveryChoice::from_history(running))?, Ok(()));
    assert!(has_quarantine(&simulation));
    Ok(())
}

fn sanction_player(simulation: &mut Simulation, sanction: Sanction) -> Result {
    let actor = simulation.get_plan().get_player(1);
    run_request(simulation, AdminRequest::Sanction { actor, sanction })
}

/// Returns whether the sanctioned player can act. Its client reconnects after any error.
fn can_player_act(simulation: &mut Simulation) -> Result<bool> {
    // An action that precedes the `sync` of a new generation would be lost.
    simulation.run_for(milliseconds(1_000))?;
    let action = submit_loot(simulation, 1);
    simulation.run_for(milliseconds(3_000))?;
    Ok(simulation.has_result(action))
}

#[test]
fn a_ban_and_its_end_outlive_a_rollback_and_every_catalog() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    for (sanction, expected) in [(Sanction::Ban, false), (Sanction::Unban, true)] {
        sanction_player(&mut simulation, sanction)?;
        assert_eq!(can_player_act(&mut simulation)?, expected);
        force_rollback(&mut simulation, SERVERS[1])?;
        assert_eq!(can_player_act(&mut simulation)?, expected);
        recover_without_catalog(&mut simulation)?;
        assert_eq!(can_player_act(&mut simulation)?, expected);
    }
    simulation.finish().map(drop)
}

#[test]
fn a_ban_outlives_the_abandonment_of_its_branch() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let images = simulation.copy_disks();
    sanction_player(&mut simulation, Sanction::Ban)?;
    pay_durably(&mut simulation, 0)?;
    let [_, running] = prove_fork(&mut simulation, &images)?;
    assert_eq!(simulation.finish_recovery(RecoveryChoice::from_history(running))?, Ok(()));
    take_snapshot(&mut simulation)?;
    assert!(!can_player_act(&mut simulation)?);
    Ok(())
}

#[test]
fn a_drain_and_its_end_outlive_every_catalog() -> Result {
    let (mut simulation, server) = (start_cluster(build_manual_plan())?, SERVERS[1]);
    run_request(&mut simulation, AdminRequest::DrainServer { server })?;
    for _ in 0..2 {
        recover_without_catalog(&mut simulation)?;
        assert!(simulation.get_status()?.nodes[&server].is_drained, "the drain is forgotten");
        simulation.run_until("the server is empty", |it| {
            it.get_placement().shards.iter().all(|shard| shard.server != server)
        })?;
    }
    run_request(&mut simulation, AdminRequest::UndrainServer { server })?;
    recover_without_catalog(&mut simulation)?;
    assert!(!simulation.get_status()?.nodes[&server].is_drained);
    Ok(())
}

#[test]
fn a_recovery_takes_the_drains_of_the_catalog_or_the_stores_whichever_is_newer() -> Result {
    for is_catalog_newer in [false, true] {
        let mut simulation = start_cluster(build_manual_plan())?;
        run_request(&mut simulation, AdminRequest::DrainServer { server: SERVERS[0] })?;
        simulation.run_for(milliseconds(300))?;
        let images = simulation.copy_disks();
        simulation.hold_messages(move |_, _, message| {
            is_catalog_newer && matches!(message, Message::Checkpoint(_))
        });
        run_request(&mut simulation, AdminRequest::UndrainServer { server: SERVERS[0] })?;
        run_request(&mut simulation, AdminRequest::DrainServer { server: SERVERS[1] })?;
        simulation.run_for(milliseconds(300))?;
        simulation.power_off(&MANAGERS);
        simulation.discard_messages();
        if !is_catalog_newer {
            simulation.replace_disks(&MANAGERS, Some(&images));
        }
        assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
        take_snapshot(&mut simulation)?;
        let nodes = simulation.get_status()?.nodes;
        let drains = SERVERS.map(|server| nodes[&server].is_drained);
        assert_eq!(drains, [false, true, false], "is_catalog_newer = {is_catalog_newer}");
    }
    Ok(())
}

#[test]
fn a_recovery_needs_no_store_of_the_last_machine_if_no_store_knows_that_it_has_left() -> Result {
    let mut plan = Plan { machine_count: 4, server_count: 4, ..Plan::without_faults(1) };
    plan.settings.manager.voter_count = Some(3);
    let mut simulation = start_cluster(plan)?;
    let expected = Arc::clone(&simulation.get_placement().topology);
    let mut topology = Topology::clone(&expected);
    topology.machines.remove(&3);
    topology.nodes.retain(|_, address| address.machine != 3);
    let removed = Vec::from_iter(
        expected.nodes.keys().filter(|it| !topology.nodes.contains_key(it)).copied(),
    );
    simulation.hold_messages(|_, to, message| {
        to.role == Role::Store
            && matches!(message, Message::Placement(it) if it.topology.machines.len() == 3)
    });
    run_request(
        &mut simulation,
        AdminRequest::SetTopology { expected, topology: topology.into() },
    )?;
    simulation
        .run_until("the machine has left", |it| it.get_placement().topology.machines.len() == 3)?;
    simulation.power_off(&removed);
    lose_catalog(&mut simulation, &STORES[2..]);
    simulation.discard_messages();
    assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
    take_snapshot(&mut simulation).map(drop)
}
