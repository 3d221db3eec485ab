//! Feeds and inputs at the gateway.

use worldcut_client::subscription::ChangesFrame;
use worldcut_protocol::protocol::session::Refusal;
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

    fn deliver_frame(&mut self, position: (u64, u64), audience: Audience, content: FeedContent) {
        self.deliver_feed_event(0, build_frame(position, audience, content));
    }

    /// Feeds are indexed in the order in which they were opened.
    fn deliver_feed_event(&mut self, feed_index: u64, kind: EventKind) {
        let connection = ConnectionId { counter: FEED.counter + feed_index, ..FEED };
        let events = vec![SessionEvent { connection, shard: ShardId(0), kind }];
        let batch = SessionEvents {
            history: Default::default(),
            has_leader: false,
            generation: 1,
            color: 5,
            events,
        };
        let (server, message) = (NodeId::new(Role::Server, 0), Message::SessionEvents(batch));
        self.gateway.handle_message(self.now, server, message, &mut self.effects);
    }

    /// Writes a value of `byte_count` bytes, which differs for each `position`, to the row `key`.
    fn deliver_large_row(
        &mut self,
        feed_index: u64,
        position: (u64, u64),
        key: u64,
        byte_count: usize,
    ) {
        let json = format!("\"{position:?}{}\"", " ".repeat(byte_count));
        let frame = build_frame(position, Audience::Everyone, build_rows(&[(key, &json)]));
        self.deliver_feed_event(feed_index, frame);
    }

    /// Polls, and returns the `changes` frames with their sockets.
    fn take_frames(&mut self) -> Vec<(SocketId, ChangesFrame)> {
        self.gateway.poll(self.now, &mut self.effects);
        let frames = self.gateway.drain_outputs().filter_map(|(socket, output)| match output {
            Output::Frame(GatewayFrame::Changes(frame)) => Some((socket, *frame)),
            _ => None,
        });
        frames.collect()
    }

    fn deliver_socket_input(&mut self, socket: SocketId, input: Input) {
        self.gateway.handle_event(self.now, (socket, input), &mut self.effects);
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

/// Frame 0 of each `attempt` is its keyframe.
fn build_frame(
    (attempt, sequence): (u64, u64),
    audience: Audience,
    content: FeedContent,
) -> EventKind {
    let frame = FeedFrame { attempt, sequence, is_keyframe: sequence == 0, audience, content };
    EventKind::Feed(Box::new(frame))
}

fn build_range(id: SubscriptionId, first_key: u64) -> Subscribe {
    Subscribe { id, first_key: Some(first_key.to_string()), ..Subscribe::default() }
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
    assert_eq!(fixture.take_requests(), ["0@5 feed 2 false"; 2]);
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
    assert_eq!(fixture.take_requests(), ["0@5 close feed 1"]);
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
fn a_row_with_unreadable_json_ends_its_subscription_and_is_not_removed() {
    let mut fixture = Fixture::with_subscribers(1, Subscribe::default());
    fixture.deliver_rows((1, 0), &[(1, "5")]);
    fixture.take_changes();
    fixture.deliver_rows((1, 1), &[(1, r#"{"$serde_json::private::RawValue":1}"#)]);
    let changes = fixture.take_changes();
    assert!(matches!(&changes[..], [it] if it.starts_with("error:{code:internal")), "{changes:?}");
}

#[test]
fn a_topic_whose_object_is_gone_ends_with_a_gap_unless_its_last_frame_has_arrived() {
    let build_end = |sequence| {
        let content = FeedContent::Error { code: "not_found".into(), message: String::new() };
        build_frame((1, sequence), Audience::Everyone, content)
    };
    let refusal = EventKind::Refused(Refusal::UnknownActor);
    for (end, gap_count) in [(build_end(1), 0), (build_end(2), 1), (refusal, 1)] {
        let mut fixture = Fixture::with_subscribers(1, Subscribe::default());
        fixture.deliver_frame((1, 0), Audience::Everyone, build_messages(7, 0, 3));
        fixture.take_changes();
        fixture.deliver_feed_event(0, end);
        let mut changes = fixture.take_changes();
        assert!(changes.pop().unwrap().starts_with("error:{code:not_found"));
        assert_eq!(changes, vec!["stream:7,seq:4"; gap_count]);
    }
}

#[test]
fn the_subscribers_of_a_topic_share_one_feed_whatever_their_ranges() {
    let mut fixture = Fixture::with_subscribers(2, build_range(0, 1));
    fixture.deliver_frame((1, 0), Audience::Everyone, build_messages(7, 0, 3));
    (1..64).for_each(|id| fixture.subscribe(0, build_range(id, id.into())));
    assert_eq!(fixture.take_requests(), ["0@5 feed 1 true", "0@5 close feed 1"]);
    fixture.deliver_feed_event(1, build_frame((1, 0), Audience::Everyone, build_messages(7, 0, 3)));
    assert_eq!(fixture.take_frames().len(), 65);
}

#[test]
fn an_actor_opens_feeds_at_a_limited_rate_across_its_connections() {
    let (mut fixture, mut requests) = (Fixture::new(), Vec::new());
    fixture.attach_sockets(20, ShardId(0), false);
    for index in 0..20 {
        (0..64)
            .for_each(|id| fixture.subscribe(index, build_range(id, index * 64 + u64::from(id))));
        requests.extend(fixture.take_requests());
        if index < 19 {
            fixture.deliver_socket_input(SocketId(index), Input::Closed);
        }
    }
    let count_requests =
        |requests: &[String], kind| requests.iter().filter(|it| *it == kind).count();
    assert_eq!(count_requests(&requests, "0@5 feed 1 true"), 241);
    assert_eq!(count_requests(&requests, "0@5 close feed 1"), 241);
    // The last connection's subscriptions are delayed, and not refused.
    fixture.advance_time(200);
    assert_eq!(count_requests(&fixture.take_requests(), "0@5 feed 1 true"), 4);
    assert_eq!(fixture.take_changes(), NOTHING);
}

#[test]
fn a_feed_is_suspended_while_its_only_actor_has_taken_too_many_bytes() {
    let mut fixture = Fixture::with_subscribers(1, Subscribe::default());
    let last_sequence = (0..200).find(|sequence| {
        fixture.deliver_large_row(0, (1, *sequence), 1, 1_000_000);
        fixture.take_requests() == ["0@5 close feed 1"]
    });
    assert_eq!(last_sequence, Some(100));
    fixture.take_changes();
    fixture.deliver_input(Input::Flushed);
    fixture.advance_time(10);
    assert_eq!(fixture.take_requests(), NOTHING);
    fixture.advance_time(120);
    assert_eq!(fixture.take_requests(), ["0@5 feed 2 true"]);
    fixture.deliver_rows((2, 0), &[(1, "5")]);
    assert_eq!(fixture.take_changes(), ["keyframe:true,rows:{1:5}"]);
}

#[test]
fn a_keyframe_applies_after_timeouts_and_late_redirects() {
    let mut fixture = Fixture::with_subscribers(1, Subscribe::default());
    fixture.advance_time(2_000);
    fixture.deliver_feed_event(0, EventKind::Moved);
    fixture.advance_time(10);
    assert_eq!(fixture.take_requests(), ["0@5 feed 1 true"; 4]);
    fixture.deliver_rows((1, 0), &[(1, "5")]);
    assert_eq!(fixture.take_changes(), ["keyframe:true,rows:{1:5}"]);
}

#[test]
fn a_later_frame_shows_that_a_keyframe_is_lost() {
    let mut fixture = Fixture::with_subscribers(1, Subscribe::default());
    fixture.deliver_rows((1, 1), &[]);
    fixture.advance_time(20);
    assert_eq!(fixture.take_requests(), ["0@5 feed 2 true"]);
}

#[test]
fn a_gateway_that_cannot_reach_a_server_shows_no_old_rows_and_sends_its_subscribers_away() {
    let mut fixture = Fixture::new();
    fixture.attach_sockets(3, ShardId(0), false);
    fixture.subscribe(0, Subscribe::default());
    fixture.take_requests();
    fixture.deliver_rows((1, 0), &[(1, "5")]);
    fixture.take_outputs();
    fixture.advance_time(3_000);
    fixture.subscribe(1, Subscribe::default());
    fixture.advance_time(4_000);
    assert_eq!(fixture.take_outputs(), NOTHING);
    fixture.advance_time(2_000);
    assert_eq!(fixture.take_outputs(), ["Overloaded"; 2]);
    fixture.subscribe(2, Subscribe::default());
    fixture.advance_time(2_000);
    let changes = fixture.take_changes();
    assert!(
        matches!(&changes[..], [it] if it.starts_with("error:{code:overloaded")),
        "{changes:?}"
    );
}

#[test]
fn a_subscription_ends_if_its_server_only_redirects_it() {
    let mut fixture = Fixture::with_subscribers(1, Subscribe::default());
    let second_count = (1..60).find(|_| {
        fixture.deliver_feed_event(0, EventKind::Moved);
        fixture.deliver_event(1, 5, 0, EventKind::InputApplied { number: 0 });
        fixture.advance_time(1_000);
        fixture.take_changes().iter().any(|it| it.starts_with("error:{code:overloaded"))
    });
    assert_eq!(second_count, Some(29));
}

#[test]
fn a_subscription_outlasts_a_silent_leader() {
    let mut fixture = Fixture::with_subscribers(1, Subscribe::default());
    fixture.directive = None;
    fixture.advance_time(40_000);
    fixture.deliver_rows((1, 0), &[(1, "5")]);
    assert_eq!(fixture.take_changes(), ["keyframe:true,rows:{1:5}"]);
}

#[test]
fn an_unread_keyframe_displaces_no_change() {
    let mut fixture = Fixture::with_actions(0);
    (0..3).for_each(|id| fixture.subscribe(0, build_range(id, id.into())));
    fixture.take_requests();
    (0..3).for_each(|index| fixture.deliver_large_row(index, (1, 0), 5, 500_000));
    for sequence in 1..6 {
        (0..3).for_each(|it| fixture.deliver_large_row(it, (1, sequence), 6, 10));
        fixture.deliver_input(Input::Flushed);
    }
    let keyframes = fixture.take_frames().into_iter().filter(|(_, it)| it.keyframe);
    assert_eq!(Vec::from_iter(keyframes.map(|(_, it)| it.id)), [0, 1, 2]);
}

#[test]
fn subscriptions_take_turns_on_a_link_that_is_too_slow_for_their_changes() {
    let mut fixture = Fixture::with_actions(0);
    (0..3).for_each(|id| fixture.subscribe(0, build_range(id, id.into())));
    fixture.take_requests();
    for round in 0..6 {
        for (index, sequence) in
            (0..3).flat_map(|it| (0..3).map(move |step| (it, round * 3 + step)))
        {
            fixture.deliver_large_row(index, (1, sequence), 5, 500_000);
        }
        fixture.deliver_input(Input::Flushed);
    }
    let keyframes = fixture.take_frames().into_iter().filter(|(_, it)| it.keyframe);
    assert_eq!(Vec::from_iter(keyframes.map(|(_, it)| it.id)), [0, 1, 2, 0, 1, 2, 0]);
}

#[test]
fn a_large_change_reaches_many_sockets_in_turn_within_the_memory_of_the_gateway() {
    let mut fixture = Fixture::with_subscribers(1_000, Subscribe::default());
    fixture.deliver_rows((1, 0), &[]);
    fixture.take_frames();
    fixture.deliver_large_row(0, (1, 1), 1, 1_000_000);
    let mut sockets = Vec::new();
    while let frames @ [_, ..] = &fixture.take_frames()[..] {
        assert!(frames.len() < 256, "{} frames of 1 MB are unread", frames.len());
        sockets.extend(frames.iter().map(|(socket, _)| socket.0));
        frames.iter().for_each(|(it, _)| fixture.deliver_socket_input(*it, Input::Flushed));
    }
    assert!(sockets.into_iter().eq(0..1_000));
}

#[test]
fn sockets_that_do_not_read_delay_the_large_frames_of_others_only_for_a_time() {
    let mut fixture = Fixture::with_subscribers(200, Subscribe::default());
    fixture.deliver_large_row(0, (1, 0), 1, 1_000_000);
    assert_eq!(fixture.take_frames().len(), 168);
    for sequence in 1..=11 {
        fixture.advance_time(1_000);
        fixture.deliver_rows((1, sequence), &[]);
    }
    assert_eq!(fixture.take_frames().len(), 32);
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
