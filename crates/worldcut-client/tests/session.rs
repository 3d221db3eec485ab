//! The outcomes that a [`Session`] derives from each sequence of frames.

use serde_json::{Value, json};
use worldcut_client::protocol::{AffinityHint, ClientFrame, GatewayFrame};
use worldcut_client::{ActionId, Event, Outcome, ProtocolError, Session, SessionOptions};

/// Returns a session in generation 1 that has sent actions with ids `0..action_count`.
fn start_session(resubmit_lost: bool, action_count: u64) -> Session {
    let options = SessionOptions { token: "t".into(), session_id: "s".into(), resubmit_lost };
    let mut session = Session::new(options);
    session.start_connection();
    (0..action_count).for_each(|id| _ = session.submit_action(json!(id).into()));
    assert_eq!(session.poll_frame(), None, "nothing is sent before sync");
    receive_frame(&mut session, build_sync(1, 1)).unwrap();
    assert_eq!(take_sent_actions(&mut session).len() as u64, action_count.min(8_192));
    session
}

fn build_sync(generation: u32, next_seq: u64) -> Value {
    let resume = format!("r{generation}");
    json!({"type": "sync", "generation": generation, "next_seq": next_seq, "actor": "7", "resume": resume})
}

fn receive_frame(session: &mut Session, frame: Value) -> Result<(), ProtocolError> {
    session.handle_frame(GatewayFrame::decode(frame.to_string().into()).unwrap().unwrap())
}

fn receive_result(session: &mut Session, seq: u64, epoch: u64) {
    let result = json!({"type": "result", "seq": seq, "epoch": epoch, "ok": true, "value": epoch});
    receive_frame(session, result).unwrap();
}

fn receive_durable_result(session: &mut Session, seq: u64, epoch: u64) {
    receive_result(session, seq, epoch);
    receive_frame(session, json!({"type": "durable", "snapshot": epoch, "seqs": [seq]})).unwrap();
}

/// Returns the generation, `seq`, `ack_seq` and id of each action frame.
fn take_sent_actions(session: &mut Session) -> Vec<(u32, u64, u64, ActionId)> {
    let frames = std::iter::from_fn(|| session.poll_frame());
    let actions = frames.map(|frame| match frame {
        ClientFrame::Action(a) => (a.generation, a.seq, a.ack_seq, a.action.parse().unwrap()),
        other => panic!("expected an action, found {other:?}"),
    });
    actions.collect()
}

fn take_events(session: &mut Session) -> Vec<String> {
    let events = std::iter::from_fn(|| session.poll_event());
    let descriptions = events.filter_map(|event| match event {
        Event::Finished { id, outcome: Outcome::Durable(result) } => {
            Some(format!("{id} Durable in {}", result.epoch))
        }
        Event::Finished { id, outcome } => Some(format!("{id} {outcome:?}")),
        Event::Voided { id, .. } => Some(format!("{id} Voided")),
        _ => None,
    });
    descriptions.collect()
}

fn encode_hello(session: &mut Session) -> Value {
    serde_json::from_str(&session.start_connection().encode()).unwrap()
}

#[test]
fn a_rollback_keeps_started_actions_and_loses_the_rest() {
    let mut session = start_session(false, 3);
    receive_durable_result(&mut session, 1, 5);
    receive_result(&mut session, 2, 6);
    receive_result(&mut session, 3, 6);
    receive_frame(&mut session, build_sync(2, 3)).unwrap();
    receive_durable_result(&mut session, 2, 22);
    let expected = ["0 Durable in 5", "1 Voided", "2 Voided", "2 Lost", "1 Durable in 22"];
    assert_eq!(take_events(&mut session), expected);

    session.submit_action(json!(3).into());
    assert_eq!(take_sent_actions(&mut session), [(2, 3, 2, 3)]);
}

#[test]
fn lost_actions_are_resubmitted_in_order_before_newer_ones() {
    let mut session = start_session(true, 3);
    session.handle_disconnect();
    session.submit_action(json!(3).into());
    receive_frame(&mut session, build_sync(2, 2)).unwrap();
    assert_eq!(take_sent_actions(&mut session), [(2, 2, 0, 1), (2, 3, 0, 2), (2, 4, 0, 3)]);
    assert_eq!(take_events(&mut session), [""; 0]);
}

#[test]
fn ack_seq_stops_at_a_gap_and_a_repeated_notice_has_no_second_outcome() {
    let mut session = start_session(false, 2);
    receive_durable_result(&mut session, 2, 5);
    let expected = json!({
        "type": "hello", "token": "t", "session": "s.0", "ack_seq": 0, "durable_epoch": 5, "resume": "r1",
    });
    assert_eq!(encode_hello(&mut session), expected);
    receive_frame(&mut session, build_sync(1, 3)).unwrap();
    receive_durable_result(&mut session, 2, 5);
    receive_durable_result(&mut session, 1, 6);
    assert_eq!(take_events(&mut session), ["1 Durable in 5", "0 Durable in 6"]);
    assert_eq!(encode_hello(&mut session)["ack_seq"], 2);
}

#[test]
fn an_expired_session_is_never_resubmitted_and_continues_under_a_new_id() {
    let mut session = start_session(true, 2);
    receive_durable_result(&mut session, 1, 5);
    let error = json!({"type": "error", "code": "session_expired", "message": ""});
    receive_frame(&mut session, error).unwrap();
    assert_eq!(take_events(&mut session), ["0 Durable in 5", "1 Unknown"]);
    let expected = json!({
        "type": "hello", "token": "t", "session": "s.1", "ack_seq": 0, "durable_epoch": 5,
        "expired_resume": "r1",
    });
    assert_eq!(encode_hello(&mut session), expected);
}

#[test]
fn a_lost_history_makes_lost_actions_unknown_and_ends_their_resubmission() {
    for (resubmit_lost, expected) in
        [(false, vec![Outcome::Lost, Outcome::Unknown]), (true, vec![Outcome::Unknown])]
    {
        let mut session = start_session(resubmit_lost, 1);
        session.enable_outcome_stream();
        receive_frame(&mut session, build_sync(2, 1)).unwrap();
        session.submit_action(json!(1).into());
        let error = json!({"type": "error", "code": "session_expired", "message": "", "history_lost": true});
        receive_frame(&mut session, error).unwrap();
        let outcomes = std::iter::from_fn(|| session.poll_outcome()).map(|event| event.outcome);
        assert_eq!(Vec::from_iter(outcomes), expected);
        receive_frame(&mut session, build_sync(2, 1)).unwrap();
        assert_eq!(take_sent_actions(&mut session), [(2, 1, 0, 1)]);
    }
}

#[test]
fn a_restore_revokes_only_actions_that_are_known_to_follow_its_snapshot() {
    let mut session = start_session(true, 2);
    receive_durable_result(&mut session, 1, 9);
    session.submit_action(json!(2).into());
    take_sent_actions(&mut session);
    let mut sync = build_sync(2, 1);
    sync["restored"] = json!(9);
    receive_frame(&mut session, sync).unwrap();
    assert_eq!(take_events(&mut session), ["0 Durable in 9", "1 Unknown", "2 Revoked"]);

    session.submit_action(json!(3).into());
    assert_eq!(take_sent_actions(&mut session), [(2, 1, 0, 3)]);
}

#[test]
fn a_sync_that_loses_a_durable_action_is_an_error() {
    let mut session = start_session(true, 2);
    receive_durable_result(&mut session, 2, 5);
    let expected = ProtocolError::DurableActionLost { next_seq: 2, durable_seq: 2 };
    assert_eq!(receive_frame(&mut session, build_sync(2, 2)), Err(expected));
    assert_eq!(take_events(&mut session), ["1 Durable in 5", "0 Unknown"]);
}

#[test]
fn actions_beyond_the_window_wait_for_an_acknowledgement() {
    let mut session = start_session(false, 9_000);
    receive_durable_result(&mut session, 1, 5);
    assert_eq!(take_sent_actions(&mut session), [(1, 8_193, 1, 8_192)]);
}

fn start_move(session: &mut Session) {
    session.start_move(&AffinityHint { url: "ws://b".into(), location: 3 });
    session.submit_action(json!(3).into());
    assert_eq!(take_sent_actions(session), []);
}

#[test]
fn a_move_voids_nothing_and_repeats_only_the_actions_that_it_overtook() {
    let mut session = start_session(false, 3);
    receive_result(&mut session, 1, 5);
    start_move(&mut session);
    receive_frame(&mut session, build_sync(1, 3)).unwrap();
    assert_eq!(take_events(&mut session), [""; 0]);
    assert_eq!(take_sent_actions(&mut session), [(1, 3, 0, 2), (1, 4, 0, 3)]);
}

#[test]
fn a_rollback_during_a_move_loses_actions_as_usual() {
    let mut session = start_session(false, 3);
    receive_result(&mut session, 1, 5);
    start_move(&mut session);
    receive_frame(&mut session, build_sync(2, 3)).unwrap();
    assert_eq!(take_events(&mut session), ["0 Voided", "2 Lost"]);
}

#[test]
fn a_patch_voids_nothing_unless_the_client_has_missed_a_generation() {
    for (generation, expected) in [(2, &[][..]), (3, &["0 Voided", "2 Lost"])] {
        let mut session = start_session(false, 3);
        receive_result(&mut session, 1, 5);
        let mut sync = build_sync(generation, 3);
        sync["lossless"] = json!(true);
        receive_frame(&mut session, sync).unwrap();
        assert_eq!(take_events(&mut session), expected);
        assert_eq!(take_sent_actions(&mut session).len(), usize::from(expected.is_empty()));
    }
}

#[test]
fn a_cancelled_move_continues_without_a_sync() {
    let mut session = start_session(false, 3);
    start_move(&mut session);
    session.cancel_move();
    assert_eq!(take_sent_actions(&mut session), [(1, 4, 0, 3)]);
}

#[test]
fn a_restore_revokes_every_action_from_its_revoked_seq_on() {
    let mut session = start_session(true, 2);
    let mut sync = build_sync(2, 1);
    (sync["restored"], sync["revoked_seq"]) = (json!(9), json!(2));
    receive_frame(&mut session, sync).unwrap();
    assert_eq!(take_events(&mut session), ["0 Unknown", "1 Revoked"]);
}

#[test]
fn a_protocol_error_revises_every_durable_outcome() {
    let mut session = start_session(false, 2);
    session.enable_outcome_stream();
    receive_durable_result(&mut session, 2, 5);
    assert!(matches!(session.poll_outcome().unwrap().outcome, Outcome::Durable(_)));
    receive_frame(&mut session, build_sync(2, 2)).unwrap_err();
    let events = std::iter::from_fn(|| session.poll_outcome()).map(|it| (it.action_id, it.outcome));
    assert_eq!(Vec::from_iter(events), [(1, Outcome::Unknown), (0, Outcome::Unknown)]);
}
