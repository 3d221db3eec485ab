//! One gateway, with the test playing the leader, the servers and the clients.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use worldcut_protocol::ids::{Epoch, Generation, Role, ShardId};
use worldcut_protocol::placement::{Placement, ShardPlacement};
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::protocol::session::{
    MAX_UNACKNOWLEDGED_ACTIONS, ResultKind, Resume, SavedResult, SessionEvent,
};
use worldcut_protocol::topology::{Machine, Topology, WorldMap};

use super::resume::encode_resume;
use super::session::MAX_UNFLUSHED_RESULT_BYTES;
use super::*;

const LEADER: NodeId = NodeId::new(Role::Manager, 0);
const SOCKET: SocketId = SocketId(0);
const CONNECTION: ConnectionId = ConnectionId { term: 1, counter: 10 };
const NOTHING: [&str; 0] = [];

/// A world of two machines with one shard each. The gateway and the actor's home are on the first.
struct Fixture {
    gateway: Gateway,
    topology: Arc<Topology>,
    now: Time,
    effects: Effects<(SocketId, Input)>,
    /// The directive that each heartbeat repeats, or `None` while the leader is silent.
    directive: Option<Directive>,
    ticket_request_id: u64,
}

impl Fixture {
    /// Starts in epoch 5 of generation 1.
    fn new() -> Self {
        let machines = vec![Machine { host: "localhost".into(), rack: 0 }; 2];
        let topology = Arc::new(Topology::new(machines, WorldMap::new(2, 1), |_| 0));
        let gateway = Gateway::new(NodeConfig {
            id: NodeId::new(Role::Gateway, 0),
            incarnation: u64::MAX,
            topology: Arc::clone(&topology),
            settings: Default::default(),
            defects: Default::default(),
        });
        let (now, effects) = (Time::ZERO, Effects::default());
        let mut fixture =
            Self { gateway, topology, now, effects, directive: None, ticket_request_id: 0 };
        fixture.start_generation(1, 4, 5);
        fixture
    }

    /// Also connects [`SOCKET`] and submits `action_count` actions.
    fn with_actions(action_count: u64) -> Self {
        let mut fixture = Self::new();
        fixture.open_socket(None);
        fixture.grant_ticket(CONNECTION, 5);
        fixture.answer_attach(1, 1);
        (1..=action_count).for_each(|seq| fixture.submit_action(1, seq, 0));
        fixture.take_requests();
        fixture.take_outputs();
        fixture
    }

    fn deliver_message(&mut self, message: Message) {
        self.gateway.handle_message(self.now, LEADER, message, &mut self.effects);
    }

    fn deliver_input(&mut self, input: Input) {
        self.gateway.handle_event(self.now, (SOCKET, input), &mut self.effects);
    }

    fn announce_completion(&mut self, generation: Generation, complete: Epoch) {
        let directive =
            Directive { term: 1, generation, is_running: true, complete, ..Default::default() };
        self.directive = Some(directive);
        self.deliver_message(Message::Directive(directive));
    }

    fn start_generation(&mut self, generation: Generation, base: Epoch, first_epoch: Epoch) {
        let placement = self.build_placement(generation, base, first_epoch);
        self.deliver_message(Message::Placement(Arc::new(placement)));
        self.announce_completion(generation, base);
    }

    fn build_placement(
        &self,
        generation: Generation,
        base: Epoch,
        first_epoch: Epoch,
    ) -> Placement {
        let shards = (0..2).map(|index| NodeId::new(Role::Server, index));
        Placement {
            version: generation.into(),
            generation,
            base,
            first_epoch,
            world: None,
            lineage: Default::default(),
            topology: Arc::clone(&self.topology),
            members: Default::default(),
            shards: shards.map(|server| ShardPlacement { server, group: 0 }).collect(),
            groups: Vec::new(),
            handoff: None,
            later_handoffs: Vec::new(),
            patch: None,
            lossless_generation: 0,
            generation_ends: Vec::new(),
            disputed_epochs: Vec::new(),
            pinned: Default::default(),
            quarantined: Default::default(),
        }
    }

    /// Opens [`SOCKET`], and sends `hello` without waiting for the ticket.
    fn open_socket(&mut self, resume: Option<Resume>) {
        self.send_hello(
            SOCKET,
            Hello { resume: resume.map(|it| encode_resume(it, &[])), ..Hello::default() },
        );
        assert_eq!(self.take_requests(), ["1 tickets"]);
    }

    fn send_hello(&mut self, socket: SocketId, hello: Hello) {
        let actor = ObjectId::from_genesis(ShardId(0), 0);
        let identity = Identity { actor, principal: Principal::Player };
        for input in [Input::Opened, Input::Hello(identity, Hello { session: "s".into(), ..hello })]
        {
            self.gateway.handle_event(self.now, (socket, input), &mut self.effects);
        }
    }

    /// Connects `count` sockets, whose actor is in `shard`.
    fn attach_sockets(&mut self, count: u64, shard: ShardId, affinity: bool) {
        for index in 0..count {
            self.send_hello(SocketId(index), Hello { affinity, ..Hello::default() });
        }
        self.take_requests();
        self.grant_ticket(CONNECTION, 5);
        let build_event = |index| {
            let connection = ConnectionId { counter: CONNECTION.counter + index, ..CONNECTION };
            let resume = Resume {
                created: connection,
                created_generation: None,
                connection,
                generation: 1,
                history: None,
            };
            let kind = EventKind::Attached { next_seq: 1, ack_seq: 0, resume, restored: None };
            SessionEvent { connection, shard, kind }
        };
        let events = (0..count).map(build_event).collect();
        self.deliver_message(Message::SessionEvents(SessionEvents {
            history: Default::default(),
            has_leader: false,
            generation: 1,
            color: 5,
            events,
        }));
        self.take_outputs();
    }

    fn grant_ticket(&mut self, connection: ConnectionId, epoch: Epoch) {
        let first = Ticket {
            term: connection.term,
            history: Default::default(),
            connection,
            generation: 1,
            epoch,
            mean_connection_count: 500,
            ban_version: 0,
            applied_index: 0,
            trust_hash: 0,
        };
        self.deliver_message(Message::Tickets { request_id: self.ticket_request_id, first });
    }

    fn submit_action(&mut self, generation: Generation, seq: u64, ack_seq: u64) {
        let action = json!({"kind": "inspect"}).into();
        self.deliver_input(Input::Action(Action { generation, seq, ack_seq, action }));
    }

    fn deliver_event(&mut self, generation: Generation, color: Epoch, shard: u16, kind: EventKind) {
        let events = vec![SessionEvent { connection: CONNECTION, shard: ShardId(shard), kind }];
        self.deliver_message(Message::SessionEvents(SessionEvents {
            history: Default::default(),
            has_leader: false,
            generation,
            color,
            events,
        }));
    }

    fn answer_attach(&mut self, generation: Generation, next_seq: u64) {
        let resume = Resume {
            created: CONNECTION,
            created_generation: None,
            connection: CONNECTION,
            generation,
            history: None,
        };
        let attached = EventKind::Attached { next_seq, ack_seq: 0, resume, restored: None };
        self.deliver_event(generation, 0, 0, attached);
    }

    fn answer_action(&mut self, generation: Generation, seq: u64, epoch: Epoch) {
        self.deliver_event(generation, epoch, 0, build_result(seq, epoch, "null".into()));
    }

    fn advance_time(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now += Duration::from_millis(1);
            if let Some(directive) = self.directive {
                self.deliver_message(Message::Directive(directive));
            }
            self.gateway.poll(self.now, &mut self.effects);
        }
    }

    /// Polls, and describes each request as `server@color kind`.
    fn take_requests(&mut self) -> Vec<String> {
        self.gateway.poll(self.now, &mut self.effects);
        let mut descriptions = Vec::new();
        for (to, message) in self.effects.sends.drain(..) {
            match message {
                Message::TicketRequest { request_id, count } => {
                    self.ticket_request_id = request_id;
                    descriptions.push(format!("{count} tickets"));
                }
                Message::SessionRequests(batch) => {
                    let kinds = batch.requests.iter().map(|request| describe_kind(&request.kind));
                    let prefix = format!("{}@{}", to.index, batch.color);
                    descriptions.extend(kinds.map(|kind| format!("{prefix} {kind}")));
                }
                _ => {}
            }
        }
        descriptions
    }

    /// Polls, and describes each output.
    fn take_outputs(&mut self) -> Vec<String> {
        self.gateway.poll(self.now, &mut self.effects);
        self.gateway.drain_outputs().map(|(_, output)| describe_output(output)).collect()
    }
}

fn build_result(seq: u64, epoch: Epoch, json: bytes::Bytes) -> EventKind {
    let result = SavedResult { start_epoch: epoch, epoch, kind: ResultKind::Value, json };
    EventKind::Result { seq, result }
}

fn describe_kind(kind: &RequestKind) -> String {
    match kind {
        RequestKind::Attach { ack_seq, .. } => format!("attach ack {ack_seq}"),
        RequestKind::Action { seq, ack_seq, .. } => format!("action {seq} ack {ack_seq}"),
        RequestKind::Query { first_seq, count } => format!("query {first_seq} count {count}"),
        RequestKind::Detach => "detach".into(),
        RequestKind::Keyframe => "keyframe".into(),
        RequestKind::Input { number, is_repeat, .. } => format!("input {number} {is_repeat}"),
        RequestKind::Feed(feed) if feed.is_closing => format!("close feed {}", feed.attempt),
        RequestKind::Feed(feed) => format!("feed {} {}", feed.attempt, feed.needs_keyframe),
        RequestKind::Command { .. } => panic!("a gateway sends no command"),
    }
}

fn describe_output(output: Output) -> String {
    let Output::Frame(frame) = output else { return format!("{output:?}").to_lowercase() };
    match frame {
        GatewayFrame::Sync(sync) => format!("sync {} next {}", sync.generation, sync.next_seq),
        GatewayFrame::Result(frame) => format!("result {} in {}", frame.seq, frame.result.epoch),
        GatewayFrame::Durable(frame) => format!("durable {:?} in {}", frame.seqs, frame.snapshot),
        GatewayFrame::Error(error) => format!("{:?}", error.code),
        GatewayFrame::Affinity(hint) => format!("hint {} at {}", hint.url, hint.location),
        other => format!("{other:?}"),
    }
}

mod admission;
mod latencies;
mod missing_actors;
mod moves;
mod results;
mod siblings;
mod subscriptions;

#[test]
fn a_connection_is_served_only_after_a_ticket_whose_epoch_colors_its_requests() {
    let mut fixture = Fixture::new();
    fixture.open_socket(None);
    fixture.advance_time(100);
    assert_eq!(fixture.take_requests(), ["1 tickets"]);
    fixture.grant_ticket(ConnectionId { term: 0, ..CONNECTION }, 5);
    assert_eq!(fixture.take_outputs(), NOTHING, "the ticket is from a deposed leader");

    fixture.grant_ticket(CONNECTION, 9);
    assert_eq!(fixture.take_outputs(), ["accept"]);
    assert_eq!(fixture.take_requests(), ["0@9 attach ack 0"]);
}

#[test]
fn a_socket_does_not_share_a_ticket_request_that_precedes_it() {
    let mut fixture = Fixture::new();
    fixture.open_socket(None);
    for socket in [SocketId(1), SocketId(2)] {
        fixture.gateway.handle_event(fixture.now, (socket, Input::Opened), &mut fixture.effects);
    }
    fixture.grant_ticket(CONNECTION, 5);
    assert_eq!(fixture.take_outputs(), ["accept"]);
    fixture.grant_ticket(CONNECTION, 5);
    assert_eq!(fixture.take_outputs(), NOTHING, "the reply is a duplicate");
    assert_eq!(fixture.take_requests(), ["2 tickets", "0@5 attach ack 0"]);
}

#[test]
fn a_ticket_that_is_not_above_the_resumed_connection_is_replaced() {
    let mut fixture = Fixture::new();
    fixture.open_socket(Some(Resume {
        created_generation: None,
        history: None,
        created: CONNECTION,
        connection: CONNECTION,
        generation: 1,
    }));
    fixture.grant_ticket(CONNECTION, 5);
    assert_eq!(fixture.take_requests(), ["1 tickets"]);
    fixture.grant_ticket(ConnectionId { counter: 11, ..CONNECTION }, 5);
    assert_eq!(fixture.take_requests(), ["0@5 attach ack 0"]);
    assert_eq!(fixture.take_outputs(), ["accept"]);
}

#[test]
fn a_result_colors_later_actions_and_is_durable_with_its_epoch() {
    let mut fixture = Fixture::with_actions(2);
    fixture.answer_action(1, 1, 7);
    fixture.answer_action(1, 2, 8);
    fixture.announce_completion(1, 6);
    assert_eq!(fixture.take_outputs(), ["result 1 in 7", "result 2 in 8"]);
    fixture.announce_completion(1, 7);
    assert_eq!(fixture.take_outputs(), ["durable [1] in 7"]);

    fixture.submit_action(1, 3, 2);
    assert_eq!(fixture.take_requests(), ["0@8 action 3 ack 1"], "action 2 is not durable");
}

#[test]
fn a_rollback_voids_results_and_nothing_precedes_the_new_sync() {
    let mut fixture = Fixture::with_actions(3);
    fixture.answer_action(1, 1, 5);
    fixture.answer_action(1, 2, 6);
    fixture.take_outputs();
    fixture.start_generation(2, 5, 30);
    fixture.announce_completion(2, 30);
    fixture.submit_action(1, 4, 0);
    fixture.answer_action(1, 3, 6);
    fixture.answer_action(2, 2, 30);
    assert_eq!(fixture.take_requests(), ["0@30 attach ack 0"]);
    assert_eq!(fixture.take_outputs(), NOTHING);

    fixture.answer_attach(2, 3);
    fixture.answer_attach(2, 3);
    fixture.submit_action(1, 3, 0);
    assert_eq!(fixture.take_requests(), ["0@30 query 1 count 2"]);
    fixture.answer_action(2, 1, 5);
    fixture.answer_action(2, 2, 31);
    let expected = ["sync 2 next 3", "result 1 in 5", "result 2 in 31", "durable [1] in 5"];
    assert_eq!(fixture.take_outputs(), expected);
}

#[test]
fn later_results_do_not_postpone_the_repeat_of_an_unanswered_action() {
    let mut fixture = Fixture::with_actions(3);
    fixture.advance_time(100);
    fixture.answer_action(1, 2, 5);
    assert_eq!(fixture.take_requests(), NOTHING);
    fixture.advance_time(50);
    assert_eq!(fixture.take_requests(), ["0@5 action 1 ack 0", "0@5 action 3 ack 0"]);
}

#[test]
fn several_redirects_cause_one_repeat_at_the_new_shard() {
    let mut fixture = Fixture::with_actions(2);
    fixture.deliver_event(1, 5, 1, EventKind::Moved);
    fixture.deliver_event(1, 5, 1, EventKind::Moved);
    assert_eq!(fixture.take_requests(), ["1@5 action 1 ack 0", "1@5 action 2 ack 0"]);
    fixture.deliver_event(1, 5, 1, EventKind::Moved);
    assert_eq!(fixture.take_requests(), NOTHING, "the actor is in transit");
    fixture.advance_time(5);
    assert_eq!(fixture.take_requests().len(), 2);
}

#[test]
fn a_migration_repeats_few_pipelined_actions_and_results_widen_the_window_again() {
    let mut fixture = Fixture::with_actions(3_000);
    for seq in 1..=20 {
        fixture.answer_action(1, seq, 5);
        fixture.deliver_event(1, 5, 1, EventKind::Moved);
        assert_eq!(fixture.take_requests().len(), window::MIN_IN_FLIGHT_LIMIT);
    }
    let mut seqs = 21..;
    for count in [8, 16, 32, 64, 128, 256, 512] {
        seqs.by_ref().take(count).for_each(|seq| fixture.answer_action(1, seq, 5));
        assert_eq!(fixture.take_requests().len(), 2 * count);
        fixture.deliver_input(Input::Flushed);
    }
}

#[test]
fn actions_that_stay_pending_after_a_migration_do_not_block_later_ones() {
    let mut fixture = Fixture::with_actions(20);
    fixture.deliver_event(1, 5, 1, EventKind::Moved);
    assert_eq!(fixture.take_requests().len(), window::MIN_IN_FLIGHT_LIMIT);
    fixture.advance_time(200);
    assert_eq!(fixture.take_requests().len(), 20);
}

#[test]
fn a_repeated_seq_only_repeats_its_result_and_a_gap_is_malformed() {
    let mut fixture = Fixture::with_actions(1);
    fixture.submit_action(1, 1, 0);
    fixture.answer_action(1, 1, 5);
    fixture.announce_completion(1, 5);
    assert_eq!(fixture.take_outputs(), ["result 1 in 5", "durable [1] in 5"]);
    fixture.submit_action(1, 1, 0);
    assert_eq!(fixture.take_outputs(), ["result 1 in 5", "durable [1] in 5"]);
    fixture.submit_action(1, 3, 0);
    assert_eq!(fixture.take_outputs(), ["Malformed"]);
    assert_eq!(fixture.take_requests(), ["0@5 detach"]);
}

#[test]
fn too_many_unacknowledged_actions_are_overloaded_and_leave_no_state() {
    let mut fixture = Fixture::with_actions(MAX_UNACKNOWLEDGED_ACTIONS);
    fixture.answer_action(1, 1, 5);
    fixture.submit_action(1, MAX_UNACKNOWLEDGED_ACTIONS + 1, 0);
    assert_eq!(fixture.take_outputs(), ["result 1 in 5", "Overloaded"]);
    let Gateway { connections, sockets_by_connection, deadlines, outbox, .. } =
        &mut fixture.gateway;
    assert!(connections.is_empty() && sockets_by_connection.is_empty() && deadlines.is_empty());
    assert_eq!((outbox.action_byte_count, outbox.pop_durable(Epoch::MAX)), (0, None));
}

#[test]
fn an_unreachable_server_closes_the_connection_but_a_slow_action_does_not() {
    let mut fixture = Fixture::with_actions(1);
    for _ in 0..200 {
        fixture.advance_time(100);
        if fixture.take_requests().iter().any(|request| request.contains("attach")) {
            fixture.answer_attach(1, 2);
        }
    }
    assert_eq!(fixture.take_outputs(), NOTHING);
    fixture.advance_time(10_000);
    assert_eq!(fixture.take_outputs(), ["Overloaded"]);
}

#[test]
fn a_server_that_saves_snapshots_and_sends_no_event_closes_the_connection_after_one_timeout() {
    for (has_snapshots, has_events, is_closed) in
        [(true, false, true), (false, false, false), (true, true, false)]
    {
        let mut fixture = Fixture::with_actions(1);
        let server = NodeId::new(Role::Server, 0);
        for step in 1..=30 {
            fixture.advance_time(100);
            if has_snapshots {
                let (cut, complete) = (5 + step, 4 + step);
                let directive = Directive { cut, complete, ..fixture.directive.unwrap() };
                fixture.directive = Some(directive);
            }
            if has_events {
                fixture.gateway.cluster.record_events(fixture.now, server);
            }
            assert!(step >= 20 || fixture.take_outputs().is_empty(), "closed in step {step}");
        }
        assert_eq!(fixture.take_outputs(), is_closed.then_some("Overloaded").as_slice());
    }
}

#[test]
fn an_update_for_an_unknown_connection_detaches_it() {
    let mut fixture = Fixture::new();
    fixture.deliver_event(1, 5, 1, EventKind::Update { actor: ObjectId(7), json: "{}".into() });
    assert_eq!(fixture.take_requests(), ["1@5 detach"]);
}

#[test]
fn after_a_lost_view_no_difference_is_forwarded_until_a_keyframe() {
    use worldcut_client::view::{Header, Scope};

    let mut fixture = Fixture::with_actions(0);
    let scope = Scope { generation: 1, own_handle: 0, map_size: [100.0; 2] };
    let (keyframe, difference) =
        (Header::Keyframe { tick: 1, scope }, Header::Difference { tick: 2 });
    for (sequence, header, input, is_forwarded) in [
        (6, difference, None, false),
        (u32::MAX, keyframe, None, true),
        (0, difference, None, true),
        (0, difference, None, false),
        (2, difference, None, false),
        (3, difference, None, false),
        (40, keyframe, None, true),
        (41, difference, Some(Input::ViewDropped), false),
    ] {
        input.into_iter().for_each(|input| fixture.deliver_input(input));
        let frame = worldcut_protocol::codec::encode(&header).into();
        fixture.deliver_event(1, 5, 0, EventKind::View { actor: ObjectId(7), sequence, frame });
        assert_eq!(fixture.take_outputs().len(), usize::from(is_forwarded), "sequence {sequence}");
        assert_eq!(fixture.take_requests(), (!is_forwarded).then_some("0@5 keyframe").as_slice());
    }
}

#[test]
fn a_pong_waits_for_the_leader() {
    let mut fixture = Fixture::with_actions(0);
    fixture.directive = None;
    fixture.advance_time(500);
    fixture.deliver_input(Input::Ping);
    assert_eq!(fixture.take_outputs(), NOTHING);
    fixture.announce_completion(1, 4);
    assert_eq!(fixture.take_outputs(), ["Pong"]);
}

#[test]
fn a_silent_leader_closes_connections_only_if_epochs_advance() {
    let mut fixture = Fixture::with_actions(1);
    fixture.directive = None;
    fixture.advance_time(20_000);
    assert_eq!(fixture.take_outputs(), NOTHING);
    fixture.answer_action(1, 1, 20);
    fixture.advance_time(100);
    assert_eq!(fixture.take_outputs(), ["result 1 in 20", "Overloaded"]);
}

#[test]
fn a_suspended_gateway_closes_its_clients_and_refuses_others_until_the_duration_ends() {
    let mut fixture = Fixture::with_actions(1);
    let duration = Time::from_secs(1);
    fixture.deliver_message(Message::SuspendClients { request_id: 1, duration });
    assert_eq!(fixture.take_outputs(), ["Overloaded"]);
    assert_eq!(fixture.take_requests(), ["0@5 detach"]);
    let connection_counts = [900, 100].map(|delay_ms| {
        fixture.advance_time(delay_ms);
        fixture.send_hello(SOCKET, Hello::default());
        fixture.gateway.get_connection_count()
    });
    assert_eq!(connection_counts, [0, 1]);
}

#[test]
fn a_rollback_repeats_durable_results_without_a_query() {
    let mut fixture = Fixture::with_actions(3);
    fixture.answer_action(1, 1, 5);
    fixture.answer_action(1, 2, 6);
    fixture.announce_completion(1, 5);
    assert_eq!(fixture.take_outputs(), ["result 1 in 5", "result 2 in 6", "durable [1] in 5"]);

    fixture.start_generation(2, 6, 20);
    fixture.start_generation(3, 6, 40);
    assert_eq!(fixture.take_requests(), ["0@40 attach ack 0"]);
    fixture.answer_attach(3, 3);
    assert_eq!(fixture.take_outputs(), ["sync 3 next 3", "result 1 in 5", "durable [1] in 5"]);
    assert_eq!(fixture.take_requests(), ["0@40 query 2 count 1"]);
}

#[test]
fn slow_answers_stop_causing_repeats_and_a_lost_request_is_still_repeated() {
    let mut fixture = Fixture::with_actions(0);
    let mut count_requests = |seq, delay_ms| {
        fixture.submit_action(1, seq, 0);
        fixture.advance_time(delay_ms);
        fixture.answer_action(1, seq, 5);
        fixture.take_requests().len()
    };
    assert_eq!(count_requests(1, 300), 2);
    (2..10).for_each(|seq| _ = count_requests(seq, 300));
    assert_eq!(count_requests(10, 300), 1);
    assert_eq!(count_requests(11, 700), 2);
}

#[test]
fn large_results_and_later_actions_wait_until_the_socket_is_flushed() {
    let mut fixture = Fixture::with_actions(3);
    for seq in 1..=3 {
        let json = json!("x".repeat(MAX_UNFLUSHED_RESULT_BYTES / 2)).to_string().into();
        fixture.deliver_event(1, 5, 0, build_result(seq, 5, json));
    }
    fixture.announce_completion(1, 5);
    let first_batch = ["result 1 in 5", "result 2 in 5", "flush", "durable [1, 2] in 5"];
    assert_eq!(fixture.take_outputs(), first_batch);
    fixture.submit_action(1, 4, 0);
    fixture.advance_time(10_000);
    assert_eq!(fixture.take_requests(), NOTHING);
    assert_eq!(fixture.take_outputs(), NOTHING);

    fixture.deliver_input(Input::Flushed);
    assert_eq!(fixture.take_outputs(), ["result 3 in 5", "durable [3] in 5"]);
    assert_eq!(fixture.take_requests(), ["0@5 action 4 ack 0"]);

    // A rollback repeats the durable results under the same limit.
    fixture.start_generation(2, 5, 20);
    fixture.answer_attach(2, 4);
    let expected = ["sync 2 next 4", "result 1 in 5", "flush", "durable [1] in 5"];
    assert_eq!(fixture.take_outputs(), expected);
    fixture.deliver_input(Input::Flushed);
    let expected = ["result 2 in 5", "result 3 in 5", "flush", "durable [2, 3] in 5"];
    assert_eq!(fixture.take_outputs(), expected);
}

#[test]
fn a_hint_follows_an_actor_that_stays_on_another_machine_and_repeats_with_backoff() {
    let mut fixture = Fixture::new();
    fixture.attach_sockets(1, ShardId(0), true);
    for shard in [0, 0, 0, 1, 0, 1, 0, 1] {
        fixture.deliver_event(1, 5, shard, EventKind::Moved);
        fixture.advance_time(400);
    }
    assert_eq!(fixture.take_outputs(), NOTHING);
    fixture.advance_time(10_000);
    assert_eq!(fixture.take_outputs(), ["hint ws://localhost:0 at 1"; 4]);
}

#[test]
fn hints_have_a_rate_limit_and_go_only_to_clients_that_ask() {
    for (affinity, expected_count) in [(false, 0), (true, 90)] {
        let mut fixture = Fixture::new();
        fixture.attach_sockets(90, ShardId(1), affinity);
        let hint_counts = [(); 12].map(|()| {
            fixture.advance_time(100);
            fixture.take_outputs().len()
        });
        assert!(hint_counts.iter().all(|count| *count <= MAX_HINTS_PER_HEARTBEAT));
        assert_eq!(hint_counts.iter().sum::<usize>(), expected_count);
    }
}

#[test]
fn a_move_attaches_at_its_location_if_that_is_a_shard() {
    for (location, expected) in [(1, "1@5 attach ack 0"), (2, "0@5 attach ack 0")] {
        let mut fixture = Fixture::new();
        fixture.send_hello(SOCKET, Hello { location: Some(location), ..Hello::default() });
        fixture.take_requests();
        fixture.grant_ticket(CONNECTION, 5);
        assert_eq!(fixture.take_requests(), [expected]);
    }
}

#[test]
fn a_gateway_far_above_the_mean_connection_count_declines_moves_but_not_logins() {
    let mut fixture = Fixture::new();
    fixture.attach_sockets(599, ShardId(0), true);
    fixture.send_hello(SocketId(4_999), Hello { location: Some(0), ..Hello::default() });
    fixture.send_hello(SocketId(5_000), Hello::default());
    assert_eq!(fixture.take_outputs(), NOTHING);
    fixture.send_hello(SocketId(5_001), Hello { location: Some(0), ..Hello::default() });
    assert_eq!(fixture.take_outputs(), ["Declined"]);
}

#[test]
fn actions_follow_a_departure_without_a_detour_through_the_home_shard() {
    let mut fixture = Fixture::with_actions(1);
    fixture.deliver_event(1, 5, 1, EventKind::Departed);
    let attempts = (0..session::DESTINATION_ATTEMPT_COUNT).map(|_| "1@5 action 1 ack 0");
    for expected in attempts.chain(["0@5 action 1 ack 0"]) {
        fixture.deliver_event(1, 5, 0, EventKind::Moved);
        fixture.advance_time(20);
        assert_eq!(fixture.take_requests(), [expected]);
    }
}

#[test]
fn only_a_series_of_departures_shrinks_the_window_to_its_minimum() {
    let mut fixture = Fixture::with_actions(3_000);
    for (seq, expected_count) in (1..).zip([64, 32, 16, 8, 8]) {
        fixture.answer_action(1, seq, 5);
        fixture.deliver_event(1, 5, 1, EventKind::Departed);
        fixture.deliver_event(1, 5, 0, EventKind::Moved);
        assert_eq!(fixture.take_requests().len(), expected_count);
    }
}
