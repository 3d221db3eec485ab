//! Standbys that check the cold rows without keeping them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use worldcut_protocol::archive::{ObjectSet, RowFilter, Selection};
use worldcut_sim::game::Operation;

use super::*;
use crate::lost_chains::wipe_stores;

/// In a plan with a limit, this player has no client.
const OFFLINE_PLAYER: usize = 5;

fn build_lazy_plan(stream_delay: Duration) -> Plan {
    Plan { stream_delay: Some(stream_delay), ..build_plan(0) }
}

/// Returns the number of nonresident objects in the shards' owners, by their next load reports.
fn count_nonresident(simulation: &mut Simulation) -> Result<u64> {
    simulation.run_for(milliseconds(600))?;
    let loads = simulation.get_status()?.nodes.into_values().filter_map(|node| node.server);
    Ok(loads.map(|load| load.residency.nonresident_count).sum())
}

#[test]
fn a_standby_keeps_no_idle_object_and_the_old_servers_stay_until_it_has_them() -> Result {
    let operator = Operator::start_cluster(build_lazy_plan(Duration::from_secs(8)))?;
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    operator.run_until_stage(Build::Extended, |stage| stage == PatchStage::Retiring)?;
    operator.0.use_simulation(|simulation| {
        simulation.run_for(2 * simulation.get_plan().get_failure_timeout() + milliseconds(500))?;
        assert_eq!(simulation.get_placement().get_patch_stage(), Some(PatchStage::Retiring));
        // Each shard has two statues, which nothing uses.
        assert!(count_nonresident(simulation)? >= 16);
        Ok(())
    })?;
    operator.finish_patch(Build::Extended)?;
    assert_eq!(operator.0.use_simulation(count_nonresident)?, 0);
    assert_eq!(operator.finish_simulation()?.lost_action_count, 0);
    Ok(())
}

#[test]
fn the_old_servers_supply_the_rows_that_the_stores_lose_after_an_activation() -> Result {
    let plan = Plan { machine_count: 3, ..build_lazy_plan(Duration::from_secs(600)) };
    let operator = Operator::start_cluster(plan)?;
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    operator.run_until_stage(Build::Extended, |stage| stage == PatchStage::Retiring)?;
    operator.0.use_simulation(|simulation| {
        simulation.run_for(milliseconds(500))?;
        wipe_stores(simulation)?;
        assert!(has_progress(simulation, Duration::from_secs(15))?, "nothing is saved");
        Ok(())
    })?;
    operator.expect_build(Build::Extended)
}

#[test]
fn a_cold_value_that_the_new_build_cannot_read_is_refused_whenever_it_was_written() -> Result {
    for (is_written_later, is_connected) in [(false, true), (true, true), (true, false)] {
        let plan = Plan { build: Some(Build::Marking), ..build_lazy_plan(Duration::ZERO) };
        let operator = Operator(SupervisedCluster::without_supervisors(start_cluster(plan)?));
        operator.0.use_simulation(|simulation| {
            simulation.set_player_online(1, is_connected);
            simulation.run_for(milliseconds(300))
        })?;
        if is_written_later {
            assert_eq!(operator.prepare_patch(Build::Original)?, Ok(()));
        }
        operator.0.use_simulation(|simulation| {
            simulation.set_player_online(1, true);
            let action = simulation.submit_action(1, Operation::WriteMark);
            wait_for_outcome(simulation, action)
        })?;
        let refusal =
            operator.prepare_patch(Build::Original)?.and(operator.activate_patch(Build::Original)?);
        assert!(refusal.as_ref().is_err_and(|it| it.contains("(tag 900,")), "{refusal:?}");
    }
    Ok(())
}

#[test]
fn a_standby_reads_again_only_the_objects_whose_components_have_changed() -> Result {
    let operator = Operator(SupervisedCluster::without_supervisors(start_cluster(
        build_plan(0).with_resident_limit(1 << 30),
    )?));
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    let query_count = Rc::new(Cell::new(0));
    operator.0.use_simulation(|simulation| {
        let (expected, count) =
            (vec![simulation.get_plan().get_player(OFFLINE_PLAYER)], query_count.clone());
        simulation.hold_messages(move |_, _, message| {
            if let Message::Fetch(request) = message
                && let Selection::Rows(query) = &request.selection
                && query.filter == RowFilter::All
            {
                assert_eq!(query.objects, ObjectSet::Listed(expected.clone()));
                count.set(count.get() + 1);
            }
            false
        });
        let action = submit_payment(simulation, 1, OFFLINE_PLAYER);
        wait_for_outcome(simulation, action)
    })?;
    assert_eq!(operator.activate_patch(Build::Extended)?, Ok(()));
    assert!(query_count.get() > 0);
    Ok(())
}

#[test]
fn connected_players_need_no_read_after_an_activation() -> Result {
    let operator = Operator::start_cluster(build_lazy_plan(Duration::from_secs(600)))?;
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    operator.0.use_simulation(|simulation| {
        // The standbys follow the players' changes and migrations.
        simulation.run_for(Duration::from_secs(6))?;
        simulation.finish()
    })?;
    operator.run_until_stage(Build::Extended, |stage| stage == PatchStage::Retiring)?;
    operator.0.use_simulation(|simulation| {
        simulation.hold_messages(|_, _, message| matches!(message, Message::Fetch(_)));
        for player in 0..simulation.get_plan().player_count {
            let action =
                simulation.submit_action(player, Operation::PatchRow { offset: 0, length: 8 });
            wait_for_outcome(simulation, action)?;
        }
        Ok(())
    })
}

#[test]
fn a_standby_drops_the_cold_rows_of_a_player_who_has_left() -> Result {
    let count_after_activation = |is_online| {
        let operator = Operator::start_cluster(build_lazy_plan(Duration::from_secs(600)))?;
        assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
        operator.0.use_simulation(|simulation| {
            simulation.finish()?;
            simulation.set_player_online(1, is_online);
            simulation.run_for(Duration::from_secs(12))
        })?;
        operator.run_until_stage(Build::Extended, |stage| stage == PatchStage::Retiring)?;
        operator.0.use_simulation(|simulation| {
            let nonresident_count = count_nonresident(simulation)?;
            simulation.set_player_online(1, true);
            let action = submit_loot(simulation, 1);
            wait_for_outcome(simulation, action).map(|_| nonresident_count)
        })
    };
    assert_eq!(count_after_activation(false)?, count_after_activation(true)? + 1);
    Ok(())
}

#[test]
fn servers_that_evict_are_patched_under_load() -> Result {
    let operator = Operator::start_cluster(build_plan(0).with_resident_limit(1))?;
    for build in [Build::Extended, Build::Corrected] {
        operator.finish_patch(build)?;
        assert!(operator.0.use_simulation(count_nonresident)? >= 16);
    }
    assert_eq!(operator.finish_simulation()?.lost_action_count, 0);
    Ok(())
}
