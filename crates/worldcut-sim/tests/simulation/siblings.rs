//! Servers whose placement is of another history than the leader's.

use std::time::Duration;

use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminRequest, ClusterState};
use worldcut_sim::Plan;

use crate::support::*;

#[test]
fn a_server_of_a_sibling_history_joins_again() -> Result {
    let mut simulation = start_cluster(Plan { player_count: 3, ..Plan::without_faults(1) })?;
    let images = simulation.copy_disks();
    force_rollback(&mut simulation, SERVERS[1])?;
    simulation.run_for(Duration::from_secs(3))?;
    let (history, duration) = (simulation.get_history(), Duration::from_secs(8));
    simulation.inject_fault(isolate_nodes(&SERVERS[2..]), duration);
    simulation.start_others_from_stale_disks(&images, &SERVERS[2..])?;
    simulation.run_until("a history begins", |it| it.get_history() != history)?;
    assert_eq!(simulation.get_placement().generation, 2);

    simulation.run_for(duration)?;
    let request = simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[0] });
    simulation.wait_for_reply(request)?;
    assert!(simulation.get_placement().shards.iter().any(|shard| shard.server == SERVERS[2]));
    assert_eq!(simulation.get_status()?.state, ClusterState::Running);
    assert_eq!(simulation.get_placement().generation, 2);
    Ok(())
}

/// Late duplicates of directives make the server alternate between the two histories.
#[test]
fn a_server_keeps_ticking_until_it_has_the_placement_of_a_new_history() -> Result {
    let mut plan = Plan::without_faults(1);
    plan.network.duplicate_probability = 0.2;
    plan.network.duplicate_delay_limit = milliseconds(2_000);
    let mut simulation = start_loaded_cluster(plan)?;
    let request = request_retained_snapshot(&mut simulation, false);
    let id = wait_for_snapshot(&mut simulation, request)?.epoch;
    simulation.hold_messages(|_, to, message| {
        to == SERVERS[0] && matches!(message, Message::Placement(it) if it.generation > 1)
    });
    simulation.send_admin_request(AdminRequest::RestoreSnapshot { id });
    simulation.run_for(milliseconds(1_900))?;
    assert_eq!(simulation.get_placement().generation, 2);
    simulation.finish().map(drop)
}
