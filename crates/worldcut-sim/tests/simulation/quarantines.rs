//! Continuations and first messages wait for the end of a quarantine, and then run exactly once.

use worldcut_protocol::ids::ShardId;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_sim::game::{Behavior, CONTINUATION_TAG, FIRST_MESSAGE_TAG, Hop, Operation};
use worldcut_sim::{Location, Plan, Simulation};

use crate::support::*;

fn set_quarantines(simulation: &mut Simulation, is_quarantined: bool) -> Result {
    for tag in [CONTINUATION_TAG, FIRST_MESSAGE_TAG] {
        let request =
            simulation.send_admin_request(AdminRequest::SetQuarantine { tag, is_quarantined });
        assert!(matches!(simulation.wait_for_reply(request)?, AdminReply::Done));
    }
    simulation.run_for(milliseconds(400))
}

/// [`Simulation::finish`] checks that every action which started has one result, and the balances.
#[test]
fn suspended_continuations_outlast_migrations_a_rollback_and_a_restore() -> Result {
    for seed in 0..4 {
        let mut simulation = start_loaded_cluster(Plan::without_faults(seed))?;
        set_quarantines(&mut simulation, true)?;
        force_rollback(&mut simulation, SERVERS[1])?;
        simulation.run_for(milliseconds(600))?;
        let request = request_retained_snapshot(&mut simulation, false);
        let snapshot = wait_for_snapshot(&mut simulation, request)?;
        assert!(snapshot.suspended_count > 10, "seed {seed}: {}", snapshot.suspended_count);

        set_quarantines(&mut simulation, false)?;
        assert_eq!(take_snapshot(&mut simulation)?.suspended_count, 0, "seed {seed}");
        let request =
            simulation.send_admin_request(AdminRequest::RestoreSnapshot { id: snapshot.epoch });
        simulation.wait_for_reply(request)?;
        assert_eq!(simulation.get_placement().base, snapshot.epoch);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn an_error_reply_saves_the_migration_of_its_handler() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let (payee, shard) = (simulation.get_plan().get_player(1), ShardId(2));
    let hop = Hop { object: payee, behavior: Behavior::Refund, next_shard: Some(shard) };
    let action = simulation.submit_action(0, Operation::Pay { route: vec![hop], amount: 10 });
    wait_for_result(&mut simulation, action)?;
    take_snapshot(&mut simulation)?;
    force_rollback(&mut simulation, SERVERS[2])?;
    simulation.finish()?;
    assert_eq!(simulation.get_newest_snapshot().objects[&payee], Location::Shard(shard));
    Ok(())
}
