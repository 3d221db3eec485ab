//! Feeds and inputs at the gateway.

use worldcut_protocol::protocol::session::feed::{Audience, FeedContent, FeedFrame};

use super::*;

const FEED: ConnectionId = ConnectionId { term: 0, counter: (u64::MAX >> 1) + 1 };

impl Fixture {
    /// Connects `count` sockets, and subscribes each to `frame`.
    fn with_subscribers(count: u64, frame: Subscribe) -> Self {
        let mut fixture = Self::new();
        fixture.attach_sockets(count, ShardId(0), false);
        (0..count).for_each(|index| fixture.subscribe(index, frame.clone()));
        assert_eq!(fixture.take_requests(), ["0@5 feed 1 true"]);
        fixture
    }

    fn subscribe(&mut self, socket_index: u64, frame: Subscribe) {
        let input = Input::Subscribe(Box::new(Subscribe { generation: 1, ..frame }));
        self.gateway.handle_event(self.now, (SocketId(socket_index), input), &mut self.effects);
    }

    /// Frame 0 of each `attempt` is its keyframe.
    fn deliver_frame(
        &mut self,
        (attempt, sequence): (u64, u64),
        audience: Audience,
        content: FeedContent,
    ) {
        let frame = FeedFrame { attempt, sequence, is_keyframe: sequence == 0, audience, content };
        let kind = EventKind::Feed(Box::new(frame));
        let events = vec![SessionEvent { connection: FEED, shard: ShardId(0), kind }];
        let batch = SessionEvents {
            history: Default::default(),
            has_leader: false,
            generation: 1,
            color: 5,
            events,
        };
        self.deliver_message(Message::SessionEvents(batch));
    }

    fn deliver_rows(&mut self, position: (u64, u64), rows: &[(u64, &str)]) {
        self.deliver_frame(position, Audience::Everyone, build_rows(rows));
    }

    /// Returns the JSON of each `changes` frame, without its type and id.
    fn take_changes(&mut self) -> Vec<String> {
        let describe_changes = |(_, output)| match output {
            Output::Frame(frame @ GatewayFrame::Changes(_)) => {
                let json = String::from_utf8(frame.encode().into()).unwrap();
                Some(json.split_once(r#""id":0,"#)?.1.strip_suffix('}')?.replace('"', ""))
            }
            _ => None,
        };
        self.gateway.drain_outputs().filter_map(describe_changes).collect()
    }
}

/// An empty value removes its row.
fn build_rows(rows: &[(u64, &str)]) -> FeedContent {
    let encode = |json: &str| (!json.is_empty()).then(|| json.to_owned().into());
    FeedContent::Rows(rows.iter().map(|(key, json)| (*key, encode(json))).collect())
}

fn build_messages(stream: u64, first_seq: u64, count: u64) -> FeedContent {
    let messages = (first_seq..first_seq + count).map(|seq| seq.to_string().into()).collect();
    FeedContent::Messages { stream, oldest_seq: 0, first_seq, messages }
}

fn continue_topic(stream: u64, next_seq: u64) -> Subscribe {
    Subscribe { stream: Some(stream.to_string()), next_seq: Some(next_seq), ..Subscribe::default() }
}

#[test]
fn all_subscribers_share_one_feed_and_a_later_one_is_served_from_the_replica() {
    let mut fixture = Fixture::with_subscribers(1_000, Subscribe::default());
    fixture.deliver_rows((1, 0), &[(1, "5"), (2, "6")]);
    assert_eq!(fixture.take_changes(), ["keyframe:true,rows:{1:5,2:6}"; 1_000]);
    fixture.deliver_rows((1, 1), &[(1, ""), (2, "7")]);
    assert_eq!(fixture.take_changes(), ["rows:{2:7},removed:[1]"; 1_000]);
    fixture.subscribe(0, Subscribe::default());
    assert_eq!(fixture.take_changes(), ["keyframe:true,rows:{2:7}"]);
    fixture.advance_time(1_000);
    assert_eq!(fixture.take_requests(), ["0@5 feed 1 false"]);
}

#[test]
fn a_lost_frame_is_repaired_by_a_keyframe_of_which_clients_get_only_the_difference() {
    let mut fixture = Fixture::with_subscribers(1, Subscribe::default());
    fixture.deliver_rows((1, 0), &[(1, "5"), (2, "6"), (3, "7")]);
    fixture.take_changes();
    fixture.deliver_rows((1, 2), &[(2, "8")]);
    fixture.advance_time(1);
    assert_eq!(fixture.take_requests(), ["0@5 feed 2 true"]);
    fixture.deliver_rows((2, 0), &[(2, "8"), (3, "7")]);
    // Neither the delayed frame nor a duplicate of a keyframe takes the rows back.
    fixture.deliver_rows((1, 1), &[(1, "4")]);
    fixture.deliver_rows((1, 0), &[(1, "5")]);
    assert_eq!(fixture.take_changes(), ["rows:{2:8},removed:[1]"]);
    fixture.advance_time(2_000);
    assert_eq!(fixture.take_requests(), ["0@5 feed 2 false", "0@5 feed 3 true"]);
}

#[test]
fn a_client_that_does_not_read_gets_bounded_output_and_then_the_current_rows() {
    let mut fixture = Fixture::with_subscribers(1, Subscribe::default());
    for sequence in 0..1_000 {
        fixture.deliver_rows((1, sequence), &[(1, &format!("\"{sequence:10000}\""))]);
    }
    fixture.deliver_rows((1, 1_000), &[(1, "0")]);
    let byte_count: usize = fixture.take_changes().iter().map(String::len).sum();
    assert!((300_000..400_000).contains(&byte_count), "{byte_count}");
    fixture.deliver_input(Input::Flushed);
    assert_eq!(fixture.take_changes(), ["keyframe:true,rows:{1:0}"]);
}

#[test]
fn a_subscriber_sees_nothing_until_a_frame_allows_it() {
    let actor = ObjectId::from_genesis(ShardId(0), 0);
    let list = |allowed, denied| Audience::Listed { allowed, denied };
    let mut fixture = Fixture::with_subscribers(1, Subscribe::default());
    fixture.deliver_frame((1, 0), list(vec![ObjectId(1)], vec![]), build_rows(&[(1, "5")]));
    fixture.advance_time(20);
    assert_eq!(fixture.take_changes(), NOTHING);
    assert_eq!(fixture.take_requests(), ["0@5 feed 1 false"]);
    fixture.deliver_frame((1, 1), list(vec![actor], vec![]), build_rows(&[]));
    assert_eq!(fixture.take_changes(), ["keyframe:true,rows:{1:5}"]);
    fixture.deliver_frame((1, 2), list(vec![ObjectId(1)], vec![actor]), build_rows(&[(1, "6")]));
    let changes = fixture.take_changes();
    assert!(
        matches!(&changes[..], [error] if error.starts_with("error:{code:forbidden")),
        "{changes:?}"
    );
    fixture.advance_time(2_000);
    assert_eq!(fixture.take_requests(), NOTHING);
}

#[test]
fn a_topic_continues_at_the_cursor_of_a_client_from_another_gateway() {
    let mut fixture = Fixture::with_subscribers(2, Subscribe::default());
    fixture.deliver_frame((1, 0), Audience::Everyone, build_messages(7, 0, 3));
    assert_eq!(fixture.take_changes(), ["stream:7,seq:3"; 2]);
    fixture.subscribe(0, continue_topic(7, 1));
    assert_eq!(fixture.take_changes(), ["stream:7,seq:1,messages:[1,2]"]);
    fixture.subscribe(0, continue_topic(7, 4));
    fixture.deliver_frame((1, 1), Audience::Everyone, build_messages(7, 3, 2));
    let expected =
        ["stream:7,seq:4", "stream:7,seq:4,messages:[4]", "stream:7,seq:3,messages:[3,4]"];
    assert_eq!(fixture.take_changes(), expected);
}

#[test]
fn a_client_that_has_seen_a_newer_stream_gets_nothing_of_an_older_one() {
    let mut fixture = Fixture::with_subscribers(2, Subscribe::default());
    fixture.deliver_frame((1, 0), Audience::Everyone, build_messages(7, 0, 3));
    fixture.take_changes();
    fixture.subscribe(0, continue_topic(8, 1));
    fixture.advance_time(20);
    assert_eq!(fixture.take_changes(), NOTHING);
    assert_eq!(fixture.take_requests(), ["0@5 feed 2 true"]);
    fixture.deliver_frame((2, 0), Audience::Everyone, build_messages(8, 0, 2));
    let expected = ["stream:8,seq:1,messages:[1]", "stream:8,seq:0,messages:[0,1]"];
    assert_eq!(fixture.take_changes(), expected);
}

#[test]
fn a_connection_is_limited_in_its_number_and_rate_of_subscriptions() {
    let list_codes = |fixture: &mut Fixture| {
        let errors = fixture.gateway.drain_outputs().filter_map(|(_, output)| match output {
            Output::Frame(GatewayFrame::Changes(frame)) => Some(frame.error?.code),
            _ => None,
        });
        Vec::from_iter(errors)
    };
    let mut fixture = Fixture::with_actions(0);
    fixture.subscribe(0, Subscribe { object: Some("-1".into()), ..Subscribe::default() });
    fixture.subscribe(0, Subscribe { object: Some("9".into()), ..Subscribe::default() });
    (0..65).for_each(|id| fixture.subscribe(0, Subscribe { id, ..Subscribe::default() }));
    (0..65).for_each(|_| fixture.subscribe(0, Subscribe::default()));
    assert_eq!(
        list_codes(&mut fixture),
        ["invalid_action", "not_found", "limit_exceeded", "overloaded"]
    );
    fixture.deliver_input(Input::Closed);
    assert_eq!(fixture.gateway.feeds.get_deadline(), None);
}

#[test]
fn only_the_newest_input_is_sent_and_it_is_repeated_until_it_is_applied() {
    let mut fixture = Fixture::with_actions(0);
    for (generation, number) in [(1, 1), (1, 3), (1, 2), (0, 4)] {
        let input = json!({"kind": "move"}).into();
        fixture.deliver_input(Input::PlayerInput(InputFrame { generation, number, input }));
    }
    assert_eq!(fixture.take_requests(), ["0@5 input 3 false"]);
    fixture.advance_time(100);
    assert_eq!(fixture.take_requests(), ["0@5 input 3 true"]);
    fixture.deliver_event(1, 6, 1, EventKind::CheckConnection { actor: ObjectId(7) });
    assert_eq!(fixture.take_requests(), ["1@6 input 3 true"]);
    fixture.deliver_event(1, 6, 1, EventKind::InputApplied { number: 3 });
    fixture.advance_time(2_000);
    assert_eq!(fixture.take_requests(), NOTHING);
}
