//! A player whose actions wait for its share of handler time.

use worldcut_client::Outcome;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_sim::game::{Operation, Work};
use worldcut_sim::{Plan, Simulation};

use crate::support::*;

const PLAYER: usize = 0;

/// Runs `interrupt` while actions wait, and checks that the limit applies to the ones after it.
fn check_limited_player(interrupt: impl FnOnce(&mut Simulation) -> Result) -> Result {
    let mut simulation = start_cluster(Plan { has_views: false, ..Plan::without_faults(1) })?;
    let submit_second_of_work = |simulation: &mut Simulation| {
        let operation = Operation::Work(Work::Compute { cost_us: 20_000 });
        Vec::from_iter((0..50).map(|_| simulation.submit_action(PLAYER, operation.clone())))[49]
    };
    let action = submit_second_of_work(&mut simulation);
    simulation.run_for(milliseconds(1_600))?;
    assert!(!simulation.has_result(action));
    interrupt(&mut simulation)?;
    wait_for_outcome(&mut simulation, action)?;

    let (start_time, action) = (simulation.get_time(), submit_second_of_work(&mut simulation));
    assert!(matches!(wait_for_outcome(&mut simulation, action)?, Outcome::Durable(_)));
    let duration = simulation.get_time() - start_time;
    assert!((milliseconds(1_800)..milliseconds(4_500)).contains(&duration), "{duration:?}");
    simulation.finish().map(drop)
}

#[test]
fn a_limited_player_continues_after_a_rollback() -> Result {
    check_limited_player(|simulation| force_rollback(simulation, SERVERS[1]))
}

#[test]
fn a_limited_player_continues_after_a_migration() -> Result {
    check_limited_player(|simulation| {
        submit_migration(simulation, PLAYER, 1);
        Ok(())
    })
}

#[test]
fn a_limited_player_continues_on_another_gateway() -> Result {
    check_limited_player(|simulation| simulation.connect_player(PLAYER, GATEWAYS[2]))
}

#[test]
fn a_limited_player_continues_after_a_restore() -> Result {
    check_limited_player(|simulation| {
        let request = request_retained_snapshot(simulation, false);
        let id = wait_for_snapshot(simulation, request)?.epoch;
        let request = simulation.send_admin_request(AdminRequest::RestoreSnapshot { id });
        simulation.wait_for_reply(request).map(drop)
    })
}
