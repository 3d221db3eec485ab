//! The four ways in which a migration can meet a cut. Player 0 moves from server 0 to server 1.

use worldcut_protocol::ids::ShardId;
use worldcut_protocol::protocol::Message;
use worldcut_sim::{Location, Plan, RequestId, Simulation};

use crate::support::*;

const SOURCE: Location = Location::Shard(ShardId(0));
const TARGET: Location = Location::Shard(ShardId(1));

/// Checks where the requested snapshot has the player, and that the next one has it at the target.
fn check_location(mut simulation: Simulation, request: RequestId, expected: Location) -> Result {
    let player = simulation.get_plan().get_player(0);
    simulation.release_messages();
    assert_eq!(wait_for_snapshot(&mut simulation, request)?.objects[&player], expected);
    assert_eq!(take_snapshot(&mut simulation)?.objects[&player], TARGET);
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

#[test]
fn sent_and_received_before_the_cut_the_object_is_in_the_target() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let action = submit_migration(&mut simulation, 0, 1);
    wait_for_result(&mut simulation, action)?;
    let request = simulation.request_snapshot();
    check_location(simulation, request, TARGET)
}

#[test]
fn sent_before_and_received_after_the_cut_the_object_is_in_flight() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Traffic(_)));
    submit_migration(&mut simulation, 0, 1);
    wait_for_held_message(&mut simulation)?;
    let request = cut_servers(&mut simulation, &SERVERS)?;
    check_location(simulation, request, Location::InFlight)
}

#[test]
fn sent_and_received_after_the_cut_the_object_is_in_the_source() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let complete = simulation.get_newest_snapshot().epoch;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Write(_)));
    let request = cut_servers(&mut simulation, &SERVERS)?;
    let action = submit_migration(&mut simulation, 0, 1);
    wait_for_result(&mut simulation, action)?;
    assert_eq!(simulation.get_newest_snapshot().epoch, complete, "the snapshot is still open");
    check_location(simulation, request, SOURCE)
}

#[test]
fn sent_after_the_cut_to_a_server_that_has_not_cut_the_object_forces_the_cut() -> Result {
    // A mirror update would force the cut too.
    let mut simulation = start_cluster(Plan { has_views: false, ..build_manual_plan() })?;
    let epoch = simulation.get_server_epoch(SERVERS[1]);
    simulation.hold_messages(|_, to, message| {
        to == SERVERS[1] && matches!(message, Message::Directive(_) | Message::SessionRequests(_))
    });
    let request = cut_servers(&mut simulation, &SERVERS[..1])?;
    simulation.run_for(milliseconds(20))?;
    assert_eq!(simulation.get_server_epoch(SERVERS[1]), epoch);
    submit_migration(&mut simulation, 0, 1);
    simulation.run_for(milliseconds(120))?;
    assert_eq!(simulation.get_server_epoch(SERVERS[1]), epoch + 1);
    check_location(simulation, request, SOURCE)
}

#[test]
fn an_object_in_flight_arrives_once_after_the_loss_of_either_server() -> Result {
    for lost_server in &SERVERS[..2] {
        let mut simulation = start_cluster(build_manual_plan())?;
        let player = simulation.get_plan().get_player(0);
        simulation.hold_messages(|_, _, message| matches!(message, Message::Traffic(_)));
        let action = submit_migration(&mut simulation, 0, 1);
        wait_for_held_message(&mut simulation)?;
        let request = cut_servers(&mut simulation, &SERVERS)?;
        simulation.release_messages();
        let snapshot = wait_for_snapshot(&mut simulation, request)?;
        assert_eq!(snapshot.objects[&player], Location::InFlight);

        force_rollback(&mut simulation, *lost_server)?;
        assert_eq!(simulation.get_placement().base, snapshot.epoch);
        simulation.finish()?;
        assert_eq!(simulation.get_newest_snapshot().objects[&player], TARGET);
        assert!(simulation.get_newest_snapshot().get_effect(action).is_some());
    }
    Ok(())
}
