//! What a client learns of its durable actions if it cannot continue its session.

use worldcut_protocol::lineage::{Cause, History, HistoryId, Lineage};
use worldcut_protocol::protocol::session::{Refusal, Revocation};

use super::*;

const NEW_HISTORY: HistoryId = HistoryId(7);

fn build_resume(history: HistoryId) -> Resume {
    let created = ConnectionId { counter: 1, ..CONNECTION };
    Resume {
        created,
        created_generation: None,
        connection: created,
        generation: 1,
        history: Some(history),
    }
}

fn build_hello(history: HistoryId, ack_seq: u64) -> Hello {
    Hello { resume: Some(encode_resume(build_resume(history), &[])), ack_seq, ..Hello::default() }
}

fn refuse_actor(cause: Cause, base: Epoch, history: HistoryId, ack_seq: u64) -> Vec<String> {
    answer_hello(
        cause,
        base,
        build_hello(history, ack_seq),
        EventKind::Refused(Refusal::UnknownActor),
    )
}

/// Returns the frames that the server's answer `kind` to `hello` causes, once the first history has
/// ended in epoch 20, and `cause` has begun another one from snapshot `base`.
fn answer_hello(cause: Cause, base: Epoch, hello: Hello, kind: EventKind) -> Vec<String> {
    let (mut fixture, mut lineage) = (Fixture::new(), Lineage::default());
    lineage.set_end(HistoryId::default(), Some((1, 20)));
    lineage.add_history(History {
        id: NEW_HISTORY,
        cause,
        base: lineage.locate(base),
        first_generation: 2,
        first_epoch: 100,
        first_term: 1,
        end: None,
    });
    let placement = Placement { lineage, ..fixture.build_placement(2, base, 100) };
    let directive = fixture.directive.expect("the leader is not silent");
    let directive = Directive { history: NEW_HISTORY, generation: 2, complete: base, ..directive };
    fixture.deliver_message(Message::Directive(directive));
    fixture.deliver_message(Message::Placement(Arc::new(placement)));
    fixture.deliver_message(Message::Directive(directive));

    fixture.send_hello(SOCKET, hello);
    fixture.take_requests();
    let first = Ticket {
        term: 1,
        history: NEW_HISTORY,
        connection: CONNECTION,
        generation: 2,
        epoch: 100,
        mean_connection_count: 0,
        ban_version: 0,
        applied_index: 0,
        trust_hash: 0,
    };
    fixture.deliver_message(Message::Tickets { request_id: fixture.ticket_request_id, first });
    assert_eq!(fixture.take_outputs(), ["accept"]);
    let events = vec![SessionEvent { connection: CONNECTION, shard: ShardId(0), kind }];
    let batch = SessionEvents {
        history: NEW_HISTORY,
        has_leader: false,
        generation: 2,
        color: 100,
        events,
    };
    fixture.deliver_message(Message::SessionEvents(batch));
    let describe_notice = |(_, output)| match output {
        Output::Frame(GatewayFrame::Sync(sync)) => format!("restored {:?}", sync.restored),
        Output::Frame(GatewayFrame::Error(error)) if error.history_lost => "history lost".into(),
        other => describe_output(other),
    };
    fixture.gateway.drain_outputs().map(describe_notice).collect()
}

#[test]
fn the_notice_of_a_restore_precedes_the_refusal_of_a_missing_actor() {
    let outputs = refuse_actor(Cause::Restore, 8, HistoryId::default(), 0);
    assert_eq!(outputs, ["restored Some(8)", "Unauthorized"]);
}

#[test]
fn a_missing_actor_may_have_been_lost_in_a_cold_start_from_old_disks() {
    let refuse = |history, ack_seq| refuse_actor(Cause::ColdStart, 20, history, ack_seq);
    assert_eq!(refuse(HistoryId::default(), 1), ["restored Some(20)", "Unauthorized"]);
    assert_eq!(refuse(HistoryId(9), 1), ["history lost"]);
    assert_eq!(refuse(HistoryId::default(), 0), ["Unauthorized"]);
    assert_eq!(refuse(NEW_HISTORY, 1), ["Unauthorized"]);
}

#[test]
fn a_missing_actor_gets_no_notice_after_a_cold_start_from_current_disks() {
    let refuse_after = |epoch| {
        let hello = Hello { durable_epoch: Some(epoch), ..build_hello(HistoryId::default(), 1) };
        answer_hello(Cause::ColdStart, 20, hello, EventKind::Refused(Refusal::UnknownActor))
    };
    assert_eq!(refuse_after(20), ["Unauthorized"]);
    assert_eq!(refuse_after(21), ["restored Some(20)", "Unauthorized"]);
}

#[test]
fn the_successor_of_an_evicted_session_gets_the_notice_that_it_has_missed() {
    for (cause, base, history, durable_epoch, expected) in [
        (Cause::Restore, 8, HistoryId::default(), 9, "restored Some(8)"),
        (Cause::ColdStart, 20, HistoryId::default(), 21, "restored Some(20)"),
        (Cause::ColdStart, 20, HistoryId::default(), 20, "restored None"),
        (Cause::ColdStart, 20, HistoryId(9), 20, "history lost"),
    ] {
        let expired_resume = build_hello(history, 0).resume;
        let hello =
            Hello { durable_epoch: Some(durable_epoch), expired_resume, ..Hello::default() };
        let resume = build_resume(NEW_HISTORY);
        let answer = EventKind::Attached { next_seq: 1, ack_seq: 0, resume, restored: None };
        assert_eq!(answer_hello(cause, base, hello, answer), [expected]);
    }
}

#[test]
fn the_notice_of_a_restore_precedes_the_refusal_for_a_later_login() {
    let refuse = |restored| {
        let answer = EventKind::Refused(Refusal::LaterLogin { restored });
        answer_hello(Cause::ColdStart, 20, build_hello(HistoryId::default(), 1), answer)
    };
    assert_eq!(refuse(None), ["Replaced"]);
    let restored = Some(Revocation { snapshot: 20, first_seq: None });
    assert_eq!(refuse(restored), ["restored Some(20)", "Replaced"]);
}
