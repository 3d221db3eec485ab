//! What a client learns of its durable actions if the world no longer has its actor.

use worldcut_protocol::lineage::{Cause, History, HistoryId, Lineage};
use worldcut_protocol::protocol::session::Refusal;

use super::*;

const NEW_HISTORY: HistoryId = HistoryId(7);

/// Returns the answer to a client of history `history` with `ack_seq`, once the first history has
/// ended in epoch 20, and `cause` has begun another one from snapshot `base`.
fn refuse_actor(cause: Cause, base: Epoch, history: HistoryId, ack_seq: u64) -> Vec<String> {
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

    let created = ConnectionId { counter: 1, ..CONNECTION };
    let resume = Resume {
        created,
        created_generation: None,
        connection: created,
        generation: 1,
        history: Some(history),
    };
    let resume = Some(encode_resume(resume, &[]));
    fixture.send_hello(SOCKET, Hello { resume, ack_seq, ..Hello::default() });
    fixture.take_requests();
    let first = Ticket {
        term: 1,
        history: NEW_HISTORY,
        connection: CONNECTION,
        generation: 2,
        epoch: 100,
        mean_connection_count: 0,
    };
    fixture.deliver_message(Message::Tickets { request_id: fixture.ticket_request_id, first });
    assert_eq!(fixture.take_outputs(), ["accept"]);
    let kind = EventKind::Refused(Refusal::UnknownActor);
    let events = vec![SessionEvent { connection: CONNECTION, shard: ShardId(0), kind }];
    let batch = SessionEvents { history: NEW_HISTORY, generation: 2, color: 100, events };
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
#[should_panic(expected = "a cold start without a loss is reported as a restore")]
fn known_issue_a_missing_actor_gets_no_notice_after_a_cold_start_from_current_disks() {
    let outputs = refuse_actor(Cause::ColdStart, 20, HistoryId::default(), 1);
    assert_eq!(outputs, ["Unauthorized"], "a cold start without a loss is reported as a restore");
}
