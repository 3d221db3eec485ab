//! Tests of [`RequestKind::Command`].

use serde_json::json;
use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::protocol::session::{
    ConnectionId, EventKind, Refusal, RequestKind, SessionRequest,
};

use super::*;

/// Sends a command that mints one gold in `object`, and returns its immediate answer.
fn send_command(
    world: &mut TestWorld,
    object: ObjectId,
    id: u64,
    earlier_epoch: Epoch,
) -> Option<EventKind> {
    let repair = json!({"mint": {"currency": 0, "amount": 1}});
    let action = json!({"kind": "repair_object", "object": object, "repair": repair});
    let kind = RequestKind::Command { id, earlier_epoch, json: action.to_string().into() };
    let (shard, connection) = (ShardId(0), ConnectionId { term: 0, counter: u64::MAX });
    let request = SessionRequest { shard, actor: ObjectId::from_zone(shard), connection, kind };
    let answer = world.run_system(shard, |zone| {
        zone.dispatcher.serve_session_request(NodeId::new(Role::Tool, 0), &request);
        zone.dispatcher.executor.events.pop()
    });
    world.deliver_all_messages();
    answer.map(|(_, event)| event.kind)
}

#[test]
fn a_command_has_one_effect_across_repeats_a_rollback_and_the_eviction_of_its_result() {
    let mut world = TestWorld::new(|_| {});
    let chest = world.create_object(ShardId(1), "chest", |_| Ok(()));
    world.take_snapshot();
    let first_epoch = world.executor.complete;
    send_command(&mut world, chest, 1, first_epoch);
    world.roll_back();
    assert!(send_command(&mut world, chest, 1, first_epoch).is_none());
    let answer = send_command(&mut world, chest, 1, first_epoch);
    assert!(matches!(answer, Some(EventKind::Result { .. })), "{answer:?}");
    assert_eq!(world.get_balance(chest, Currency::GOLD), 1);

    for id in 2..=300 {
        world.take_snapshot();
        let earlier_epoch = world.executor.complete;
        send_command(&mut world, chest, id, earlier_epoch);
    }
    let answer = send_command(&mut world, chest, 1, first_epoch);
    assert!(matches!(answer, Some(EventKind::Refused(Refusal::SessionExpired))), "{answer:?}");
    assert_eq!(world.get_balance(chest, Currency::GOLD), 300);
}
