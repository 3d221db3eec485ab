//! One scenario for each rule of the design that is easy to get wrong. Each takes a plan, so that
//! [`crate::defects`] can show that it fails without its rule.

use std::time::Duration;

use worldcut_client::Outcome;
use worldcut_protocol::codec::{self, Slice};
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::session::RequestKind;
use worldcut_protocol::protocol::traffic::{Payload, Traffic};
use worldcut_protocol::rows::{Body, Envelope};
use worldcut_sim::game::{Behavior, Hop, Operation};
use worldcut_sim::{Fault, Plan, RequestId, Simulation, StopMode};

use crate::support::*;

/// A rollback abandons a message that was sent and never received.
pub fn abandon_a_message(plan: Plan) -> Result {
    let mut simulation = start_cluster(plan)?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Traffic(_)));
    let action = submit_payment(&mut simulation, 0, 1);
    wait_for_held_message(&mut simulation)?;
    force_rollback(&mut simulation, SERVERS[2])?;
    assert_eq!(wait_for_outcome(&mut simulation, action)?, Outcome::Lost);
    simulation.release_messages();
    assert_eq!(take_snapshot(&mut simulation)?.in_flight_count, 0);
    simulation.finish().map(drop)
}

#[test]
fn message_counts_restart_with_each_generation() -> Result {
    abandon_a_message(build_manual_plan())
}

/// Player 0 acts after a cut that server 1 and gateway 1 do not learn of, and player 1 acts after
/// `reveal_epoch`. The snapshot must hold neither action. Mirrors would also tell server 1 of the
/// cut, so they reach it only with `delivers_mirrors`.
fn act_across_the_cut(
    mut simulation: Simulation,
    delivers_mirrors: bool,
    reveal_epoch: impl FnOnce(&mut Simulation) -> Result,
) -> Result {
    simulation.run_for(milliseconds(200))?;
    simulation.hold_messages(move |_, to, message| match message {
        Message::Directive(_) => [SERVERS[1], GATEWAYS[1]].contains(&to),
        Message::Traffic(_) => to == SERVERS[1] && !delivers_mirrors,
        _ => false,
    });
    let request = cut_servers(&mut simulation, &SERVERS[..1])?;
    let cause = submit_loot(&mut simulation, 0);
    wait_for_result(&mut simulation, cause)?;
    reveal_epoch(&mut simulation)?;
    let effect = submit_loot(&mut simulation, 1);
    wait_for_result(&mut simulation, effect)?;

    simulation.release_messages();
    let snapshot = wait_for_snapshot(&mut simulation, request)?;
    assert!(!snapshot.has_started(cause) && !snapshot.has_started(effect));
    simulation.finish().map(drop)
}

/// Player 0 sees a result from after the cut. Player 1 then connects, and acts through a gateway
/// and on a server that the announcement of the cut has not reached.
pub fn act_after_seeing_the_next_epoch(plan: Plan) -> Result {
    let mut simulation = start_cluster(plan)?;
    (0..3).try_for_each(|player| simulation.connect_player(player, GATEWAYS[0]))?;
    act_across_the_cut(simulation, false, |simulation| simulation.connect_player(1, GATEWAYS[1]))
}

#[test]
fn a_gateway_learns_the_epoch_before_it_serves_a_connection() -> Result {
    act_after_seeing_the_next_epoch(build_manual_plan())
}

/// Player 1 reads the mirror of player 0, which has acted after the cut. Nothing but that mirror
/// tells its server about the cut.
pub fn read_a_mirror_of_the_next_epoch(plan: Plan) -> Result {
    let mut simulation = start_cluster(plan)?;
    (0..3).try_for_each(|player| simulation.connect_player(player, GATEWAYS[player]))?;
    act_across_the_cut(simulation, true, |simulation| simulation.run_for(milliseconds(150)))
}

#[test]
fn a_mirror_of_the_next_epoch_forces_the_cut() -> Result {
    read_a_mirror_of_the_next_epoch(build_manual_plan())
}

/// A survivor has changes in three epochs, and does not know that the first of them is complete.
pub fn undo_several_open_epochs(plan: Plan) -> Result {
    let mut simulation = start_cluster(plan)?;
    let epoch = simulation.get_server_epoch(SERVERS[0]);
    simulation.hold_messages(move |_, to, message| match message {
        Message::Directive(directive) => to == SERVERS[0] && directive.complete >= epoch,
        Message::Write(write) => write.blocks.iter().any(|block| block.layer.to > epoch),
        _ => false,
    });
    let saved = submit_loot(&mut simulation, 0);
    wait_for_result(&mut simulation, saved)?;
    assert_eq!(take_snapshot(&mut simulation)?.epoch, epoch);
    let first_undone = submit_loot(&mut simulation, 0);
    wait_for_result(&mut simulation, first_undone)?;
    cut_servers(&mut simulation, &SERVERS[1..])?;
    let second_undone = submit_payment(&mut simulation, 1, 0);
    wait_for_result(&mut simulation, second_undone)?;
    assert_eq!(simulation.get_server_epoch(SERVERS[0]), epoch + 2);

    force_rollback(&mut simulation, SERVERS[2])?;
    assert_eq!(simulation.get_placement().base, epoch);
    simulation.finish()?;
    assert!(matches!(simulation.get_outcome(saved), Some(Outcome::Durable(_))));
    assert_eq!(simulation.get_outcome(first_undone), Some(&Outcome::Lost));
    assert_eq!(simulation.get_outcome(second_undone), Some(&Outcome::Lost));
    Ok(())
}

#[test]
fn a_long_undo_runs_in_a_job_and_outlasts_a_second_rollback() -> Result {
    let mut simulation = start_cluster(Plan { canvas_bytes: 600_000, ..build_manual_plan() })?;
    let epoch = simulation.get_server_epoch(SERVERS[0]);
    simulation.hold_messages(|_, _, message| matches!(message, Message::Write(_)));
    let mut actions = Vec::new();
    for offset in 0..3 {
        actions.push(simulation.submit_action(0, Operation::PatchRow { offset, length: 9 }));
        wait_for_result(&mut simulation, actions[offset])?;
        cut_servers(&mut simulation, &SERVERS)?;
    }
    simulation.inject_fault(Fault::SlowJobs(SERVERS[0]), Duration::from_secs(5));
    force_rollback(&mut simulation, SERVERS[1])?;
    force_rollback(&mut simulation, SERVERS[2])?;
    assert!(simulation.get_placement().base < epoch);
    assert_eq!(simulation.finish()?.rollback_count, 2);
    assert!(actions.iter().all(|it| simulation.get_outcome(*it) == Some(&Outcome::Lost)));
    Ok(())
}

#[test]
fn undo_keeps_each_open_epoch_apart() -> Result {
    undo_several_open_epochs(build_manual_plan())
}

/// Player 0, whose home is shard 0, goes from shard 1 to shard 2 and back. A payment that missed
/// it in shard 1 returns to the home only after the home has learned that it is there again.
pub fn bounce_a_message_while_its_object_returns(plan: Plan) -> Result {
    let mut simulation = start_cluster(Plan { server_count: 4, player_count: 4, ..plan })?;
    let player = simulation.get_plan().get_player(0);
    // The second step tells server 1 that the player is there.
    let arrival = simulation.submit_action(0, Operation::Wander { shards: vec![ShardId(1); 2] });
    wait_for_result(&mut simulation, arrival)?;
    simulation.run_for(milliseconds(50))?;

    // The home forwards the payment to shard 1, which the player leaves before it arrives.
    simulation.hold_messages(|from, to, _| (from, to) == (SERVERS[0], SERVERS[1]));
    let payment = submit_payment(&mut simulation, 3, 0);
    wait_for_held_message(&mut simulation)?;
    let hop = Hop { object: player, behavior: Behavior::Serve, next_shard: Some(ShardId(2)) };
    simulation.submit_action(0, Operation::Pay { route: vec![hop], amount: 1 });
    simulation.run_for(milliseconds(50))?;

    simulation.release_messages();
    let payer = simulation.get_plan().get_player(3);
    simulation.hold_messages(move |from, to, message| match message {
        Message::Traffic(Traffic { payload: Payload::Batch { messages, .. }, .. }) => {
            (from, to) == (SERVERS[1], SERVERS[0]) && contains_request_from(messages, payer)
        }
        _ => false,
    });
    wait_for_held_message(&mut simulation)?;
    let return_trip = submit_migration(&mut simulation, 0, 1);
    simulation.run_for(milliseconds(200))?;
    let had_returned = simulation.has_result(return_trip);
    assert!(!simulation.has_result(payment), "the bounce is still on its way to the home");
    simulation.release_messages();
    wait_for_result(&mut simulation, payment)?;
    assert!(had_returned, "the player was back in shard 1 before the bounce arrived");
    simulation.finish().map(drop)
}

fn contains_request_from(mut batch: &[u8], sender: ObjectId) -> bool {
    std::iter::from_fn(|| codec::decode_next::<Slice>(&mut batch).ok()).any(|message| {
        let envelope: Envelope = codec::decode(message.0).unwrap();
        matches!(envelope.body, Body::Request { from, .. } if from == sender)
    })
}

#[test]
fn a_home_forwards_a_bounce_whose_migration_count_is_stale() -> Result {
    bounce_a_message_while_its_object_returns(build_manual_plan())
}

/// A payment reaches its receiver only after `run_cuts`, which returns the request for the last
/// snapshot. The receiver is then lost.
fn deliver_a_message_late(
    plan: Plan,
    run_cuts: impl FnOnce(&mut Simulation) -> Result<RequestId>,
) -> Result {
    let mut simulation = start_cluster(plan)?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Traffic(_)));
    let action = submit_payment(&mut simulation, 0, 1);
    let complete = simulation.get_newest_snapshot().epoch;
    wait_for_held_message(&mut simulation)?;
    let request = run_cuts(&mut simulation)?;
    assert_eq!(simulation.get_newest_snapshot().epoch, complete, "the snapshot waits for it");

    simulation.release_messages();
    assert_eq!(wait_for_snapshot(&mut simulation, request)?.in_flight_count, 1);
    force_rollback(&mut simulation, SERVERS[1])?;
    simulation.finish()?;
    assert!(simulation.get_newest_snapshot().get_effect(action).is_some());
    Ok(())
}

/// A payment is late for one snapshot, by half a second.
pub fn deliver_a_message_after_the_cut(plan: Plan) -> Result {
    deliver_a_message_late(plan, |simulation| {
        let request = cut_servers(simulation, &SERVERS)?;
        simulation.run_for(milliseconds(500))?;
        Ok(request)
    })
}

#[test]
fn a_chain_includes_the_last_late_message() -> Result {
    deliver_a_message_after_the_cut(build_manual_plan())
}

/// A payment is late for two snapshots, and the world rolls back to the second.
pub fn deliver_a_message_after_two_cuts(plan: Plan) -> Result {
    deliver_a_message_late(plan, |simulation| {
        cut_servers(simulation, &SERVERS)?;
        cut_servers(simulation, &SERVERS)
    })
}

#[test]
fn a_late_message_is_in_every_open_snapshot() -> Result {
    deliver_a_message_after_two_cuts(build_manual_plan())
}

/// The leader is lost when every server but one has received its batch total.
#[test]
fn a_new_leader_collects_the_batch_counts_again() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let leader = simulation.get_status()?.leader;
    simulation.hold_messages(move |from, to, message| {
        (from, to) == (leader, SERVERS[1]) && matches!(message, Message::BatchTotal(_))
    });
    let request = cut_servers(&mut simulation, &SERVERS)?;
    simulation.run_for(milliseconds(50))?;
    assert!(!simulation.get_held_messages().is_empty());
    simulation.inject_fault(Fault::Stop(vec![leader], StopMode::Crash), milliseconds(3_000));
    wait_for_snapshot(&mut simulation, request)?;
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

/// Store 0 returns empty and cannot repair itself, while store 1 is down.
pub fn write_to_a_replica_with_a_gap(plan: Plan) -> Result {
    let mut simulation = start_cluster(plan)?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Fetched(_)));
    simulation.inject_fault(Fault::WipeDisk(STORES[0]), milliseconds(10));
    simulation.inject_fault(Fault::Stop(vec![STORES[1]], StopMode::Crash), milliseconds(2_000));
    submit_loot(&mut simulation, 0);
    simulation.run_for(milliseconds(300))?;
    let request = simulation.request_snapshot();
    assert!(!has_progress(&mut simulation, milliseconds(1_000))?);
    simulation.release_messages();
    wait_for_snapshot(&mut simulation, request)?;
    simulation.finish().map(drop)
}

#[test]
fn a_replica_counts_only_with_its_whole_chain() -> Result {
    write_to_a_replica_with_a_gap(build_manual_plan())
}

/// The attach request of a connection is delayed until its client has connected again.
pub fn deliver_a_hello_late(plan: Plan) -> Result {
    let mut simulation = start_cluster(plan)?;
    simulation.connect_player(0, GATEWAYS[0])?;
    simulation.hold_messages(|from, _, message| {
        let Message::SessionRequests(batch) = message else { return false };
        let is_attach = matches!(batch.requests[0].kind, RequestKind::Attach { .. });
        from == GATEWAYS[1] && is_attach
    });
    simulation.move_player(0, GATEWAYS[1]);
    wait_for_held_message(&mut simulation)?;
    simulation.connect_player(0, GATEWAYS[2])?;
    simulation.release_messages();
    simulation.run_for(milliseconds(50))?;

    let action = submit_loot(&mut simulation, 0);
    wait_for_result(&mut simulation, action)?;
    simulation.finish().map(drop)
}

#[test]
fn a_delayed_hello_never_replaces_a_newer_connection() -> Result {
    deliver_a_hello_late(build_manual_plan())
}

/// Two managers commit a generation that the third misses. One of the two then returns with an
/// old disk while the other is cut off, so a majority has no record of that generation.
pub fn restart_a_manager_with_an_old_disk(plan: Plan) -> Result {
    let mut simulation = start_cluster(plan)?;
    let leader = simulation.get_status()?.leader;
    let followers: Vec<_> = MANAGERS.into_iter().filter(|manager| *manager != leader).collect();
    simulation.inject_fault(Fault::BackUpDisks, milliseconds(0));
    let start_time = simulation.get_time();
    simulation.inject_fault(isolate_nodes(&followers[..1]), milliseconds(1_000));
    force_rollback(&mut simulation, SERVERS[0])?;
    simulation.connect_player(1, GATEWAYS[1])?;
    let action = submit_loot(&mut simulation, 1);
    wait_for_result(&mut simulation, action)?;
    assert!(take_snapshot(&mut simulation)?.has_started(action));
    assert!(simulation.get_time() < start_time + milliseconds(1_000));

    simulation.inject_fault(Fault::RevertDisk(followers[1]), milliseconds(10));
    simulation.inject_fault(isolate_nodes(&[leader]), milliseconds(8_000));
    simulation.request_snapshot();
    assert!(!has_progress(&mut simulation, milliseconds(7_000))?);
    simulation.finish()?;
    assert!(simulation.get_newest_snapshot().has_started(action));
    Ok(())
}

#[test]
fn a_restarted_manager_catches_up_before_it_votes() -> Result {
    restart_a_manager_with_an_old_disk(build_manual_plan())
}
