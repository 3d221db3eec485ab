//! Nodes that were cut off while the others started cold from old disks, and reused their numbers.

use std::time::Duration;

use worldcut_client::Outcome;
use worldcut_core::ids::NodeId;
use worldcut_core::protocol::admin::{AdminRequest, ClusterState};
use worldcut_sim::game::ActionIndex;
use worldcut_sim::{Plan, Simulation};

use crate::support::*;

/// Isolates `nodes` in generation 2 until `duration` has passed, and starts a sibling history with the
/// same generation. Returns an action that player 2 submitted to server 2 during the isolation.
fn start_sibling_history(
    nodes: &[NodeId],
    duration: Duration,
) -> Result<(Simulation, ActionIndex)> {
    let mut simulation = start_cluster(Plan { player_count: 3, ..Plan::without_faults(1) })?;
    let images = simulation.copy_disks();
    force_rollback(&mut simulation, SERVERS[1])?;
    simulation.run_for(Duration::from_secs(3))?;
    simulation.connect_player(2, GATEWAYS[2])?;
    let history = simulation.get_history();
    simulation.inject_fault(isolate_nodes(nodes), duration);
    let action = submit_loot(&mut simulation, 2);
    simulation.run_for(milliseconds(100))?;
    simulation.start_others_from_stale_disks(&images, nodes)?;
    simulation.run_until("a history begins", |it| it.get_history() != history)?;
    wait_for_completion(&mut simulation)?;
    assert_eq!(simulation.get_placement().generation, 2);
    Ok((simulation, action))
}

#[test]
fn a_snapshot_of_a_sibling_history_makes_no_result_durable() -> Result {
    let duration = Duration::from_secs(8);
    let (mut simulation, action) = start_sibling_history(&[SERVERS[2], GATEWAYS[2]], duration)?;
    simulation.run_for(duration)?;
    assert!(!matches!(simulation.get_outcome(action), Some(Outcome::Durable(_))));
    Ok(())
}

#[test]
fn a_server_of_a_sibling_history_joins_again() -> Result {
    let duration = Duration::from_secs(8);
    let (mut simulation, _) = start_sibling_history(&SERVERS[2..], duration)?;
    simulation.run_for(duration)?;
    let request = simulation.send_admin_request(AdminRequest::DrainServer { server: SERVERS[0] });
    simulation.wait_for_reply(request)?;
    assert!(simulation.get_placement().shards.iter().any(|shard| shard.server == SERVERS[2]));
    assert_eq!(simulation.get_status()?.state, ClusterState::Running);
    assert_eq!(simulation.get_placement().generation, 2);
    Ok(())
}
