//! Patches beside moves of shards, probations and rollbacks.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use worldcut_protocol::archive::{ObjectSet, RowFilter, Selection};
use worldcut_protocol::patch::StandbyState;

use super::*;
use crate::slowness::{Slowness, slow_down_machine};

/// Returns a cluster whose standbys have followed a snapshot since their first check.
fn start_prepared_cluster(plan: Plan) -> Result<Operator> {
    let operator = Operator::start_cluster(Plan { stream_delay: Some(Duration::ZERO), ..plan })?;
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    operator.0.use_simulation(|simulation| simulation.run_for(Duration::from_secs(6)))?;
    Ok(operator)
}

fn list_states(simulation: &mut Simulation) -> Result<Vec<StandbyState>> {
    Ok(simulation.get_status()?.nodes.into_values().filter_map(|node| node.standby).collect())
}

/// Holds the stores' replies to the standbys until one of them is waiting.
fn stall_standbys(simulation: &mut Simulation) -> Result {
    let placement = simulation.get_placement().clone();
    simulation.hold_messages(move |_, to, message| {
        matches!(message, Message::Fetched(_)) && placement.is_standby(to)
    });
    wait_for_held_message(simulation)
}

/// Counts the requests of standbys for the hot rows of a whole shard, and for all of its rows.
fn count_standby_reads(simulation: &mut Simulation) -> Rc<Cell<[usize; 2]>> {
    let (counts, placement) = (Rc::new(Cell::new([0; 2])), simulation.get_placement().clone());
    let shared_counts = counts.clone();
    simulation.hold_messages(move |from, _, message| {
        let mut counts = shared_counts.get();
        if let Message::Fetch(request) = message
            && placement.is_standby(from)
        {
            match &request.selection {
                Selection::Hot(_) => counts[0] += 1,
                Selection::Rows(query) if query.filter == RowFilter::All => {
                    counts[1] += usize::from(matches!(query.objects, ObjectSet::From(_)));
                }
                _ => {}
            }
        }
        shared_counts.set(counts);
        false
    });
    counts
}

#[test]
fn a_standby_that_catches_up_does_not_count_as_loading() -> Result {
    start_prepared_cluster(build_plan(0))?.0.use_simulation(|simulation| {
        stall_standbys(simulation)?;
        simulation.run_for(milliseconds(500))?;
        assert_eq!(list_states(simulation)?, vec![StandbyState::Following; 4]);
        Ok(())
    })
}

#[test]
fn a_standby_does_not_read_the_cold_rows_of_a_moved_shard_again() -> Result {
    let operator = start_prepared_cluster(build_plan(0))?;
    let counts = operator.0.use_simulation(count_standby_reads);
    let (host, request) =
        (operator.0.connect_host(None), AdminRequest::DrainServer { server: SERVERS[2] });
    assert_eq!(operator.run_command(host.send_request(request))?, Ok(()));
    assert_eq!(operator.activate_patch(Build::Extended)?, Ok(()));
    let [hot_count, full_count] = counts.get();
    assert!(hot_count > 0 && full_count == 0, "{counts:?}");
    operator.finish_simulation().map(drop)
}

#[test]
fn a_standby_checks_what_a_moved_shard_has_written_since_the_last_check() -> Result {
    let plan = Plan { build: Some(Build::Marking), ..build_plan(0) };
    let operator = Operator::start_cluster(Plan { stream_delay: Some(Duration::ZERO), ..plan })?;
    assert_eq!(operator.prepare_patch(Build::Original)?, Ok(()));
    operator.0.use_simulation(|simulation| {
        simulation.run_for(Duration::from_secs(6))?;
        simulation.finish()?;
        assert!(simulation.get_placement().patch.as_ref().unwrap().checked_snapshot.is_some());
        let action = simulation.submit_action(1, worldcut_sim::game::Operation::WriteMark);
        wait_for_outcome(simulation, action)?;
        simulation.set_player_online(1, false);
        // Each restarted standby starts from the checked snapshot, as one with a moved shard does.
        let standbys = simulation.get_placement().list_standbys().map(|it| it.1).collect();
        simulation.inject_fault(Fault::Stop(standbys, StopMode::Crash), milliseconds(300));
        simulation.run_for(Duration::from_secs(2))
    })?;
    let refusal = operator.activate_patch(Build::Original)?;
    assert!(refusal.as_ref().is_err_and(|it| it.contains("(tag 900,")), "{refusal:?}");
    Ok(())
}

#[test]
fn the_unfinished_load_of_a_moved_shard_does_not_hold_the_preload() -> Result {
    let operator =
        Operator::start_cluster(Plan { stream_delay: Some(Duration::ZERO), ..build_plan(0) })?;
    operator.0.use_simulation(|simulation| simulation.run_for(Duration::from_secs(6)))?;
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    operator.0.use_simulation(|simulation| {
        simulation.run_for(Duration::from_secs(1))?;
        let placement = simulation.get_placement().clone();
        let preload = placement.patch.as_ref().unwrap().preload;
        simulation.hold_messages(move |_, to, message| {
            matches!(message, Message::Fetched(_)) && placement.is_standby(to)
        });
        let request =
            simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[2] });
        simulation.wait_for_reply(request)?;
        simulation.run_for(Duration::from_secs(6))?;
        let patch = simulation.get_placement().patch.as_ref().unwrap();
        assert!(patch.preload > preload && patch.checked_snapshot == Some(preload), "{patch:?}");
        simulation.release_messages();
        Ok(())
    })?;
    assert_eq!(operator.activate_patch(Build::Extended)?, Ok(()));
    operator.finish_simulation().map(drop)
}

#[test]
fn a_rollback_restarts_no_load_of_a_standby() -> Result {
    let operator = start_prepared_cluster(build_plan(0))?;
    let drain = AdminRequest::DrainServer { server: SERVERS[2] };
    let request = operator.0.use_simulation(|simulation| simulation.send_admin_request(drain));
    operator.0.use_simulation(|simulation| {
        simulation.wait_for_reply(request)?;
        simulation.run_for(Duration::from_secs(6))?;
        stall_standbys(simulation)?;
        let preload = simulation.get_placement().patch.as_ref().unwrap().preload;
        simulation.run_for(milliseconds(300))?;
        force_rollback(simulation, SERVERS[1])?;
        simulation.run_for(milliseconds(300))?;
        assert_eq!(simulation.get_placement().patch.as_ref().unwrap().preload, preload);
        let states = list_states(simulation)?;
        let is_new =
            |it: &StandbyState| matches!(it, StandbyState::Loading { loaded_count: 0, .. });
        assert!(!states.iter().any(is_new), "{states:?}");
        simulation.release_messages();
        Ok(())
    })?;
    operator.finish_patch(Build::Extended)?;
    operator.finish_simulation().map(drop)
}

#[test]
fn an_activation_cancels_the_moves_that_only_balance() -> Result {
    let operator = start_prepared_cluster(build_plan(0))?;
    let (host, server) = (operator.0.connect_host(None), SERVERS[2]);
    assert_eq!(
        operator.run_command(host.send_request(AdminRequest::DrainServer { server }))?,
        Ok(())
    );
    operator.0.use_simulation(|simulation| {
        simulation
            .hold_messages(move |_, to, it| matches!(it, Message::Fetched(_)) && to == server);
        simulation.send_admin_request(AdminRequest::UndrainServer { server });
        simulation.run_until("the refill starts", |it| it.get_placement().handoff.is_some())
    })?;
    let start_time = operator.0.use_simulation(|simulation| simulation.get_time());
    operator.run_until_stage(Build::Extended, is_starting)?;
    let delay = operator.0.use_simulation(|simulation| simulation.get_time()) - start_time;
    assert!(delay < Duration::from_secs(2), "{delay:?}");
    operator.finish_patch(Build::Extended)?;
    operator.finish_simulation().map(drop)
}

#[test]
fn an_old_server_that_has_retired_before_the_others_causes_no_warning() -> Result {
    let operator = Operator::start_cluster(Plan {
        stream_delay: Some(Duration::from_secs(600)),
        ..build_plan(0)
    })?;
    let server = SERVERS[2];
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    operator.run_until_stage(Build::Extended, |stage| stage == PatchStage::Retiring)?;
    operator.0.use_simulation(|simulation| {
        simulation
            .inject_fault(Fault::Stop(vec![server], StopMode::Crash), Duration::from_secs(60));
        simulation.run_for(Duration::from_secs(3))?;
        let status = simulation.get_status()?;
        assert!(!status.nodes[&server].is_up);
        assert!(status.warnings.iter().all(|it| !it.contains("down")), "{:?}", status.warnings);
        let loads = status.nodes.values().filter_map(|node| node.server.as_ref());
        assert!(loads.map(|load| load.busy_fraction).all(f32::is_sign_positive));
        Ok(())
    })
}

#[test]
fn a_probation_passes_to_the_standby() -> Result {
    let operator =
        start_prepared_cluster(Plan { machine_count: 6, server_count: 6, ..build_plan(0) })?;
    let has_shards = |simulation: &Simulation| {
        let placement = simulation.get_placement();
        placement.shards.iter().any(|it| placement.topology.get_machine(it.server) == Some(5))
    };
    operator.0.use_simulation(|simulation| {
        slow_down_machine(simulation, 5, Slowness::Sending, Duration::from_secs(6));
        simulation.run_for(Duration::from_secs(7))?;
        assert!(!has_shards(simulation));
        Ok(())
    })?;
    assert_eq!(operator.activate_patch(Build::Extended)?, Ok(()));
    operator.0.use_simulation(|simulation| {
        simulation.run_for(Duration::from_secs(5))?;
        assert!(!has_shards(simulation));
        let mut warnings = simulation.get_status()?.warnings;
        warnings.retain(|warning| warning.contains("on probation"));
        assert!(
            matches!(&warnings[..], [it] if it.ends_with(": server-11 of machine-5")),
            "{warnings:?}"
        );
        simulation.run_for(Duration::from_secs(30))?;
        assert!(has_shards(simulation));
        Ok(())
    })
}

#[test]
fn a_preparation_ends_although_some_standby_is_always_loading() -> Result {
    let operator = Operator::start_cluster(build_plan(0))?;
    operator.0.use_simulation(|simulation| {
        simulation.edit_messages(|now, sender, message| {
            if let Message::ServerStatus(status) = message
                && if sender.index % 2 == 0 { now.as_secs() >= 4 } else { now.as_secs() < 5 }
            {
                (status.preloaded_shards, status.following_shards) = Default::default();
            }
        });
    });
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    Ok(())
}
