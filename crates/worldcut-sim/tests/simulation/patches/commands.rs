//! What the patch commands need from the leader.

use std::cell::Cell;
use std::rc::Rc;

use super::*;

#[test]
fn no_patch_command_asks_for_a_whole_status() -> Result {
    let (operator, status_count) = (Operator::start_cluster(build_plan(0))?, Rc::new(Cell::new(0)));
    let counter = status_count.clone();
    operator.0.use_simulation(|simulation| {
        simulation.edit_messages(move |_, _, message| {
            if let Message::AdminReply { reply: AdminReply::Status(_), .. } = message {
                counter.set(counter.get() + 1);
            }
        });
    });
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    assert_eq!(status_count.get(), 0);
    assert_eq!(operator.activate_patch(Build::Extended)?, Ok(()));
    // The simulator asks for one in each new generation.
    assert_eq!(status_count.get(), 1);
    Ok(())
}

#[test]
fn a_preparation_outlasts_50_s_without_a_leader_while_its_standbys_load() -> Result {
    let operator = Operator::start_cluster(build_plan(0))?;
    let host = operator.0.connect_host(None).with_build(Build::Extended).with_leader_timeout();
    let ready_time = host.get_time() + milliseconds(10_000);
    operator.0.use_simulation(|simulation| {
        let members = simulation.get_placement().members.clone();
        simulation.edit_messages(move |now, sender, message| {
            if let Message::ServerStatus(status) = message
                && !members.contains_key(&sender)
                && now < ready_time
            {
                (status.preloaded_shards, status.following_shards) = Default::default();
            }
        });
    });
    let pause_managers = async {
        host.sleep(milliseconds(5_000)).await;
        operator.0.use_simulation(|simulation| {
            let managers = simulation.get_placement().topology.list_nodes(Role::Manager).collect();
            simulation.inject_fault(Fault::Pause(managers), milliseconds(50_000));
        });
    };
    let command =
        patch::prepare_patch(&host, operator.hash_program(Build::Extended), &[0, 1, 2, 3]);
    assert_eq!(operator.run_command(async { join(command, pause_managers).await.0 })?, Ok(()));
    assert!(host.get_time() > ready_time + milliseconds(40_000));
    Ok(())
}
