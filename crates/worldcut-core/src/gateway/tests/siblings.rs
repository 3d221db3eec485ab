//! Messages of another history, whose generation has the same number.

use worldcut_protocol::lineage::HistoryId;

use super::*;

#[test]
fn a_result_of_a_sibling_history_is_ignored() {
    let mut fixture = Fixture::with_actions(1);
    let result =
        SavedResult { start_epoch: 2, epoch: 2, kind: ResultKind::Value, json: "null".into() };
    let kind = EventKind::Result { seq: 1, result };
    let events = vec![SessionEvent { connection: CONNECTION, shard: ShardId(0), kind }];
    let batch =
        SessionEvents { history: HistoryId(7), has_leader: false, generation: 1, color: 2, events };
    fixture.deliver_message(Message::SessionEvents(batch));
    assert_eq!(fixture.take_outputs(), NOTHING);
}

#[test]
fn a_snapshot_of_a_sibling_history_makes_nothing_durable() {
    let mut fixture = Fixture::with_actions(1);
    fixture.answer_action(1, 1, 5);
    fixture.take_outputs();
    let own = fixture.directive.expect("the leader is not silent");
    fixture.directive = Some(Directive { history: HistoryId(7), complete: 1 << 30, ..own });
    fixture.advance_time(10);
    assert_eq!(fixture.take_outputs(), NOTHING);
    assert!(!fixture.gateway.is_ready());
}

#[test]
fn a_lower_term_of_a_sibling_history_counts_once_the_leader_has_timed_out() {
    let mut fixture = Fixture::new();
    let own = fixture.directive.take().expect("the leader is not silent");
    fixture.directive = Some(Directive { term: 0, history: HistoryId(7), ..own });
    fixture.advance_time(1_000);
    assert_eq!(fixture.gateway.cluster.get_placement_version(), 1);
    fixture.advance_time(2_000);
    assert_eq!(fixture.gateway.cluster.get_placement_version(), 0);
}

#[test]
fn a_delayed_attach_answer_causes_no_second_sync_in_one_generation() {
    let mut fixture = Fixture::with_actions(1);
    fixture.answer_action(1, 1, 5);
    fixture.announce_completion(1, 5);
    assert_eq!(fixture.take_outputs(), ["result 1 in 5", "durable [1] in 5"]);
    let own = fixture.directive.expect("the leader is not silent");
    // The directive of a restore precedes its placement, and an older directive may follow it.
    for directive in [Directive { history: HistoryId(7), generation: 2, ..own }, own] {
        fixture.deliver_message(Message::Directive(directive));
        fixture.answer_attach(1, 1);
        assert_eq!(fixture.take_outputs(), NOTHING);
    }
    // If no other generation follows, the client has to connect again.
    fixture.advance_time(20_000);
    assert_eq!(fixture.take_outputs()[0], "Overloaded");
}
