//! Patches beside machines that are down, restarting or being replaced.

use worldcut_operations::membership::start_replacement;

use super::*;

/// Lists the server and the standby of each of `machines`.
fn list_machine_servers(simulation: &Simulation, machines: Range<u32>) -> Vec<NodeId> {
    let topology = &simulation.get_placement().topology;
    let servers = topology.list_nodes(Role::Server);
    servers.filter(|server| machines.contains(&topology.nodes[server].machine)).collect()
}

#[test]
fn a_patch_replaces_a_build_that_only_an_earlier_leader_has_seen() -> Result {
    let operator = Operator::start_cluster(Plan { build: Some(Build::Extended), ..build_plan(0) })?;
    let server = NodeId::new(Role::Server, 3);
    operator.0.use_simulation(|simulation| {
        simulation.edit_messages(move |_, sender, message| {
            if let Message::ServerStatus(status) = message
                && sender == server
            {
                (status.program_hash, status.executable_hash) = (Some(77), Some(78));
            }
        });
        simulation.run_for(milliseconds(1_000))?;
        simulation.inject_fault(Fault::Pause(vec![server]), milliseconds(25_000));
        simulation.run_for(milliseconds(4_000))?;
        let leader = simulation.get_status()?.leader;
        simulation.inject_fault(Fault::Stop(vec![leader], StopMode::Crash), milliseconds(300));
        simulation.run_for(milliseconds(8_000))
    })?;
    assert_eq!(operator.prepare_machines(Build::Corrected, 0..3)?, Ok(()));
    assert_eq!(operator.activate_patch(Build::Corrected)?, Ok(()));
    operator.0.use_simulation(|simulation| {
        simulation.run_for(milliseconds(20_000))?;
        assert!(simulation.get_status()?.nodes[&server].is_up);
        assert!(!simulation.get_placement().members.contains_key(&server));
        Ok(())
    })
}

#[test]
fn a_hung_patch_is_reversed_while_half_of_the_prepared_machines_are_off() -> Result {
    let operator = Operator::start_cluster(build_plan(0))?;
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    operator.0.use_simulation(|simulation| {
        let fault = Fault::Stop(list_machine_servers(simulation, 2..4), StopMode::Crash);
        simulation.inject_fault(fault, milliseconds(600_000));
        simulation.run_for(milliseconds(4_000))?;
        let placement = simulation.get_placement().clone();
        simulation.hold_messages(move |from, _, message| {
            matches!(message, Message::Write(_)) && placement.is_standby(from)
        });
        Ok(())
    })?;
    operator.run_until_stage(Build::Extended, is_starting)?;
    operator.0.use_simulation(|simulation| {
        let servers = simulation.get_placement().members.keys().copied().collect();
        simulation.inject_fault(Fault::Pause(servers), milliseconds(600_000));
        simulation.run_until("the old build runs", |it| {
            it.get_placement().get_patch_stage() == Some(PatchStage::Preparing)
        })?;
        wait_for_completion(simulation)
    })
}

#[test]
fn the_drain_for_a_restart_can_be_ended_after_a_patch() -> Result {
    let operator = Operator::start_cluster(build_plan(0))?;
    let host = operator.0.connect_host(None);
    let send_request = |request| operator.run_command(host.send_request(request));
    let is_drained = |server| -> Result<bool> {
        Ok(operator.0.use_simulation(Simulation::get_status)?.nodes[&server].is_drained)
    };
    assert_eq!(send_request(AdminRequest::DrainForRestart { server: SERVERS[2] })?, Ok(()));
    operator.finish_patch(Build::Extended)?;
    let server = operator.0.use_simulation(|it| list_machine_servers(it, 2..3))[0];
    assert!(is_drained(server)?);
    assert_eq!(send_request(AdminRequest::UndrainAfterRestart { server })?, Ok(()));
    assert!(!is_drained(server)?);
    Ok(())
}

#[test]
fn the_successor_of_a_machine_gets_no_server_for_a_standby() -> Result {
    let operator = Operator::start_cluster(build_plan(0))?;
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    let host = operator.0.connect_host(None);
    assert_eq!(operator.run_command(start_replacement(&host, 3, None))?, Ok(()));
    assert_eq!(operator.0.use_simulation(|it| list_machine_servers(it, 4..5)).len(), 1);
    Ok(())
}
