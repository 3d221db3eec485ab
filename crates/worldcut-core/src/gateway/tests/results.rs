//! Results that a client must get although something else ends or floods its connection.

use worldcut_protocol::protocol::session::Refusal;

use super::*;

#[test]
fn the_action_that_destroys_an_actor_is_durable_before_the_actor_is_refused() {
    let mut fixture = Fixture::with_actions(2);
    fixture.answer_action(1, 1, 5);
    fixture.deliver_event(1, 5, 0, EventKind::Refused(Refusal::UnknownActor));
    assert_eq!(fixture.take_outputs(), ["result 1 in 5"]);
    fixture.announce_completion(1, 5);
    fixture.advance_time(2);
    assert_eq!(fixture.take_requests(), ["0@5 action 2 ack 0"]);
    fixture.deliver_event(1, 6, 0, EventKind::Refused(Refusal::UnknownActor));
    assert_eq!(fixture.take_outputs(), ["durable [1] in 5", "Unauthorized"]);
}

#[test]
fn a_destroyed_actor_is_refused_only_after_the_results_of_its_tombstone() {
    let mut fixture = Fixture::with_actions(2);
    let refusal = || EventKind::Refused(Refusal::Destroyed { next_seq: 2 });
    fixture.deliver_event(1, 5, 0, refusal());
    assert_eq!(fixture.take_outputs(), NOTHING);
    fixture.answer_action(1, 1, 4);
    fixture.deliver_event(1, 5, 0, refusal());
    fixture.advance_time(2);
    fixture.deliver_event(1, 5, 0, refusal());
    assert_eq!(fixture.take_outputs(), ["result 1 in 4", "durable [1] in 4", "Unauthorized"]);
}

#[test]
fn repeats_of_a_large_result_wait_until_the_socket_is_flushed() {
    let mut fixture = Fixture::with_actions(1);
    let json = json!("x".repeat(MAX_UNFLUSHED_RESULT_BYTES)).to_string().into();
    fixture.deliver_event(1, 5, 0, build_result(1, 5, json));
    (0..100).for_each(|_| fixture.submit_action(1, 1, 0));
    assert_eq!(fixture.take_outputs(), ["result 1 in 5", "flush"]);
    fixture.deliver_input(Input::Flushed);
    assert_eq!(fixture.take_outputs(), ["result 1 in 5", "flush"]);
    fixture.deliver_input(Input::Flushed);
    assert_eq!(fixture.take_outputs(), NOTHING);
    (0..1_000).for_each(|_| fixture.submit_action(1, 1, 0));
    assert_eq!(fixture.take_outputs(), ["result 1 in 5", "flush", "Overloaded"]);
}

#[test]
fn a_check_of_an_open_connection_gets_an_answer() {
    let mut fixture = Fixture::with_actions(0);
    let actor = ObjectId::from_genesis(ShardId(0), 0);
    fixture.deliver_event(1, 5, 0, EventKind::CheckConnection { actor });
    fixture.gateway.poll(fixture.now, &mut fixture.effects);
    let sends = &fixture.effects.sends;
    assert!(matches!(&sends[..], [(_, Message::SessionRequests(it))] if it.requests.is_empty()));
}

#[test]
fn a_saved_value_that_cannot_be_read_is_reported_as_omitted() {
    let mut fixture = Fixture::with_actions(1);
    let json = r#"{"$serde_json::private::RawValue":1}"#.into();
    fixture.deliver_event(1, 5, 0, build_result(1, 5, json));
    let outputs = Vec::from_iter(fixture.gateway.drain_outputs());
    let [(_, Output::Frame(GatewayFrame::Result(frame)))] = &outputs[..] else {
        panic!("{outputs:?}")
    };
    assert!(frame.result.value.is_ok() && frame.result.value_error.is_some());
}

#[test]
fn a_full_gateway_closes_the_connection_with_the_most_actions() {
    let mut fixture = Fixture::new();
    fixture.attach_sockets(66, ShardId(0), false);
    let mut submit_action = |socket, byte_count: usize| {
        let action = json!("x".repeat(byte_count - 2)).into();
        let input = Input::Action(Action { generation: 1, seq: 1, ack_seq: 0, action });
        fixture.gateway.handle_event(fixture.now, (SocketId(socket), input), &mut fixture.effects);
        Vec::from_iter(fixture.gateway.drain_outputs().map(|(socket, _)| socket))
    };
    assert!((1..=64).all(|socket| submit_action(socket, 4 << 20).is_empty()));
    let closed = submit_action(0, 100);
    assert!(closed.len() == 1 && closed[0] != SocketId(0), "{closed:?}");
}

#[test]
fn an_idle_connection_that_its_server_no_longer_checks_attaches_again() {
    let mut fixture = Fixture::with_actions(0);
    let actor = ObjectId::from_genesis(ShardId(0), 0);
    for _ in 0..4 {
        fixture.advance_time(5_000);
        fixture.deliver_event(1, 5, 0, EventKind::CheckConnection { actor });
    }
    assert_eq!(fixture.take_requests(), NOTHING);
    fixture.advance_time(14_000);
    assert!(fixture.take_requests().contains(&"0@5 attach ack 0".into()));
    fixture.answer_attach(1, 1);
    fixture.advance_time(10_000);
    assert_eq!((fixture.take_requests(), fixture.take_outputs()), (vec![], vec![]));
}

#[test]
fn an_idle_connection_asks_for_its_destroyed_actor_until_that_is_refused() {
    let mut fixture = Fixture::with_actions(0);
    fixture.deliver_event(1, 5, 0, EventKind::Destroyed);
    // This is the answer until a snapshot has the destruction.
    for _ in 0..5 {
        assert_eq!(fixture.take_requests(), ["0@5 attach ack 0"]);
        fixture.deliver_event(1, 5, 0, EventKind::Moved);
        fixture.advance_time(50);
    }
    assert_eq!(fixture.take_outputs(), NOTHING);
    fixture.deliver_event(1, 5, 0, EventKind::Refused(Refusal::UnknownActor));
    assert_eq!(fixture.take_outputs(), ["Unauthorized"]);
}

#[test]
fn a_gateway_full_of_results_closes_the_connection_that_has_left_them_for_longest() {
    let (mut fixture, socket_count) = (Fixture::new(), 130);
    fixture.attach_sockets(socket_count, ShardId(0), false);
    // 128 of these fit in a gateway.
    let json = bytes::Bytes::from(json!("x".repeat((4 << 20) - 100)).to_string());
    let mut closed = Vec::new();
    for socket in (0..socket_count).rev().map(SocketId) {
        fixture.advance_time(1);
        let action = Action { generation: 1, seq: 1, ack_seq: 0, action: json!({}).into() };
        let event = (socket, Input::Action(action));
        fixture.gateway.handle_event(fixture.now, event, &mut fixture.effects);
        let connection = ConnectionId { counter: CONNECTION.counter + socket.0, ..CONNECTION };
        let kind = build_result(1, 5, json.clone());
        let events = vec![SessionEvent { connection, shard: ShardId(0), kind }];
        let batch = SessionEvents {
            history: Default::default(),
            has_leader: false,
            generation: 1,
            color: 5,
            events,
        };
        fixture.deliver_message(Message::SessionEvents(batch));
        let outputs = fixture.gateway.drain_outputs();
        let errors = outputs.filter(|it| matches!(it.1, Output::Frame(GatewayFrame::Error(_))));
        closed.extend(errors.map(|(socket, _)| socket.0));
    }
    assert_eq!(closed, [129, 128]);
}

#[test]
fn a_gateway_asks_for_a_cut_long_before_results_that_are_not_durable_fill_it() {
    let mut fixture = Fixture::with_actions(17);
    // 16 of these are an eighth of the gateway's limit.
    let json = bytes::Bytes::from(json!("x".repeat(4 << 20)).to_string());
    let mut asking_seqs = Vec::new();
    for seq in 1..=17 {
        let epoch = if seq <= 16 { 5 } else { 6 };
        fixture.deliver_event(1, epoch, 0, build_result(seq, epoch, json.clone()));
        fixture.gateway.poll(fixture.now, &mut fixture.effects);
        let asks_for_cut = (fixture.effects.sends.drain(..))
            .any(|(_, it)| matches!(it, Message::SessionRequests(batch) if batch.is_budget_low));
        asking_seqs.extend(asks_for_cut.then_some(seq));
    }
    assert_eq!(asking_seqs, [16]);
}
