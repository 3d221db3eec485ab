//! A server that was cut off while the others started cold from old disks, and reused its numbers.

use std::time::Duration;

use worldcut_core::protocol::admin::{AdminRequest, ClusterState};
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
