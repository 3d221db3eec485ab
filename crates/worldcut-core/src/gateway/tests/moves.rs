//! The order of a connection that follows affinity hints.

use super::*;

/// Attaches connection `counter` with `hello`. Returns its `moved_from`, and the `resume` of its `sync`.
fn attach_connection(counter: u64, hello: Hello) -> (Option<u64>, String) {
    let (mut fixture, connection) = (Fixture::new(), ConnectionId { counter, ..CONNECTION });
    fixture.send_hello(SOCKET, hello);
    fixture.take_requests();
    fixture.grant_ticket(connection, 5);
    fixture.gateway.poll(fixture.now, &mut fixture.effects);
    let Some((_, Message::SessionRequests(batch))) = fixture.effects.sends.pop() else { panic!() };
    let RequestKind::Attach { moved_from, .. } = batch.requests[0].kind else { panic!() };
    let resume = Resume {
        created: CONNECTION,
        created_generation: None,
        connection,
        generation: 1,
        history: None,
    };
    let kind = EventKind::Attached { next_seq: 1, ack_seq: 0, resume, restored: None };
    let events = vec![SessionEvent { connection, shard: ShardId(0), kind }];
    let batch = SessionEvents {
        history: Default::default(),
        has_leader: false,
        generation: 1,
        color: 5,
        events,
    };
    fixture.deliver_message(Message::SessionEvents(batch));
    let output = fixture.gateway.drain_outputs().last();
    let Some((_, Output::Frame(GatewayFrame::Sync(sync)))) = output else { panic!("{output:?}") };
    (moved_from.map(|id| id.counter), sync.resume)
}

#[test]
fn every_move_in_a_row_has_the_order_of_the_connection_that_the_first_continues() {
    let (mut resume, mut orders) = (None, Vec::new());
    for (counter, is_move) in (10..).zip([false, true, true, true, false, true]) {
        let hello = Hello { resume, location: is_move.then_some(0), ..Hello::default() };
        let (moved_from, new_resume) = attach_connection(counter, hello);
        orders.push(moved_from);
        resume = Some(new_resume);
    }
    assert_eq!(orders, [None, Some(10), Some(10), Some(10), None, Some(14)]);
}
