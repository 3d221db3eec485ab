//! What one actor's pipelined actions get of a server, with and without reconnects.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{NodeId, ObjectId, Role, ShardId};
use worldcut_protocol::protocol::bans::BanRevision;
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::protocol::session::{
    ConnectionId, EventKind, Principal, RequestKind, SessionRequest, SessionRequests,
};

use super::tests::start_server;
use crate::api::{Game, Message};
use crate::server::Server;
use crate::server::cut::OwnedShard;
use crate::world::Dispatcher;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, reply = String, crate = crate::api)]
struct Compute;

/// Like [`Compute`], but a timer does the work.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, crate = crate::api)]
struct ComputeLater;

/// A server on a fake clock, with the test as the gateways of one actor.
struct Fixture {
    server: Server,
    time_us: Arc<AtomicU64>,
    connection: ConnectionId,
    action_json: &'static str,
    bans: Option<BanRevision>,
    /// The next handler takes this much longer, as if its thread were descheduled.
    pause_us: Arc<AtomicU64>,
    timer_count: Arc<AtomicU64>,
}

impl Fixture {
    fn new(action_cost_us: u64) -> Self {
        let (mut game, time_us) = (Game::new(Default::default()), Arc::new(AtomicU64::new(0)));
        let [handler_time_us, clock_time_us] = [time_us.clone(), time_us.clone()];
        let [pause_us, timer_count] = <[Arc<AtomicU64>; 2]>::default();
        let [next_pause_us, run_count] = [pause_us.clone(), timer_count.clone()];
        game.add_action("compute", move |cx, Compute| {
            handler_time_us.fetch_add(action_cost_us + next_pause_us.swap(0, Relaxed), Relaxed);
            cx.reply(String::new())
        });
        let timer_time_us = time_us.clone();
        game.add_default_handler(move |cx, ComputeLater| {
            timer_time_us.fetch_add(action_cost_us, Relaxed);
            run_count.fetch_add(1, Relaxed);
            cx.reply(())
        });
        game.add_action("compute_later", |cx, ComputeLater| {
            cx.start_timer(1, ComputeLater);
            cx.reply(())
        });
        let mut server = start_server(game);
        server.run.is_member = true;
        server.set_clock(Arc::new(move || Duration::from_micros(clock_time_us.load(Relaxed))));
        let (connection, action_json) =
            (ConnectionId { term: 1, counter: 0 }, r#"{"kind":"compute"}"#);
        Self { server, time_us, connection, action_json, bans: None, pause_us, timer_count }
    }

    /// Starts a new session through the next of three gateways.
    fn connect_and_submit(&mut self, principal: Principal, action_count: u64) {
        self.connection.counter += 1;
        let connection = self.connection;
        let attach = RequestKind::Attach {
            session: connection.counter.to_string(),
            ack_seq: 0,
            durable_epoch: Default::default(),
            resume: None,
            expired_resume: None,
            ancestors: Vec::new(),
            principal,
            moved_from: None,
        };
        let json = self.action_json;
        let actions = (1..=action_count).map(|seq| RequestKind::Action {
            seq,
            ack_seq: 0,
            json: json.into(),
        });
        self.send_requests(connection, std::iter::once(attach).chain(actions));
    }

    fn send_detach(&mut self, connection: ConnectionId) {
        self.send_requests(connection, std::iter::once(RequestKind::Detach));
    }

    fn is_connected(&self) -> bool {
        !self.server.shards[0].shard.table.indexes.connections.is_empty()
    }

    fn send_requests(
        &mut self,
        connection: ConnectionId,
        kinds: impl Iterator<Item = RequestKind>,
    ) {
        let (shard, actor) = (ShardId(0), ObjectId::from_zone(ShardId(0)));
        let executor = &self.server.executor;
        let batch = SessionRequests {
            history: executor.lineage.get_current().id,
            generation: executor.generation,
            color: executor.epoch,
            is_budget_low: false,
            bans: self.bans,
            requests: kinds.map(|kind| SessionRequest { shard, actor, connection, kind }).collect(),
        };
        let gateway = NodeId::new(Role::Gateway, (connection.counter % 3) as _);
        self.server.handle_requests(gateway, batch, &mut Default::default());
    }

    fn run_for(&mut self, duration_ms: u64) -> Vec<EventKind> {
        let end_us = self.time_us.load(Relaxed) + duration_ms * 1_000;
        let mut events = Vec::new();
        while self.time_us.fetch_add(100, Relaxed) < end_us {
            self.server.run_world((self.server.clock)());
            let executor = &mut self.server.executor;
            for (gateway, event) in executor.events.drain(..) {
                executor.unanswered_checks.record_answer(gateway, executor.tick);
                events.push(event.kind);
            }
        }
        events
    }

    fn count_results(&mut self, duration_ms: u64) -> usize {
        self.run_for(duration_ms).iter().filter(|it| matches!(it, EventKind::Result { .. })).count()
    }

    /// Returns the number of results in 20 s, which `connection_count` connections share.
    fn run_connections(&mut self, principal: Principal, connection_count: u64) -> usize {
        let counts = (0..connection_count).map(|_| {
            self.connect_and_submit(principal, 1_000);
            self.count_results(20_000 / connection_count)
        });
        counts.sum()
    }
}

#[test]
fn reconnects_do_not_raise_the_rate_of_actions() {
    for principal in [Principal::Player, Principal::Service(1)] {
        for connection_count in [1, 100] {
            let mut fixture = Fixture::new(1);
            fixture.server.config.settings.gateway.max_frames_per_s = 20.try_into().unwrap();
            let count = fixture.run_connections(principal, connection_count);
            // 20 s at the limit, and a burst of 256 actions and 2 s.
            assert!(
                (690..=700).contains(&count),
                "{count} results on {connection_count} connections"
            );
        }
    }
}

#[test]
fn slow_actions_of_a_player_get_a_quarter_of_the_time_despite_reconnects() {
    for connection_count in [1, 100] {
        let count = Fixture::new(20_000).run_connections(Principal::Player, connection_count);
        // A quarter of 20 s, and of a burst of 2 s.
        assert!((270..=285).contains(&count), "{count} results on {connection_count} connections");
    }
}

#[test]
fn slow_actions_of_a_service_get_all_idle_time() {
    let count = Fixture::new(20_000).run_connections(Principal::Service(1), 1);
    assert!(count > 750, "{count} results");
}

#[test]
fn a_player_that_is_over_its_limit_attaches_at_once() {
    let mut fixture = Fixture::new(400_000);
    fixture.connect_and_submit(Principal::Player, 100);
    while fixture.count_results(300) > 0 {}
    fixture.connect_and_submit(Principal::Player, 100);
    let events = fixture.run_for(5);
    assert!(events.iter().any(|it| matches!(it, EventKind::Attached { .. })), "{events:?}");
    assert!(!events.iter().any(|it| matches!(it, EventKind::Result { .. })), "{events:?}");
}

#[test]
fn the_backlog_of_a_closed_connection_ends_within_a_second() {
    for principal in [Principal::Player, Principal::Service(1)] {
        let mut fixture = Fixture::new(10_000);
        fixture.connect_and_submit(principal, 1_000);
        fixture.run_for(1_000);
        assert!(fixture.is_connected());
        fixture.send_detach(fixture.connection);
        fixture.run_for(1_100);
        assert!(!fixture.is_connected(), "{principal:?} is still connected");
        assert_eq!(fixture.count_results(5_000), 0);
    }
}

#[test]
fn the_last_actions_of_a_closed_connection_run() {
    let mut fixture = Fixture::new(10_000);
    fixture.connect_and_submit(Principal::Player, 20);
    fixture.send_detach(fixture.connection);
    assert_eq!(fixture.count_results(500), 20);
    assert!(!fixture.is_connected());
}

#[test]
fn the_end_of_a_connection_drops_no_action_of_its_successor() {
    let mut fixture = Fixture::new(10_000);
    fixture.connect_and_submit(Principal::Player, 1_000);
    fixture.run_for(1_000);
    fixture.send_detach(fixture.connection);
    fixture.connect_and_submit(Principal::Player, 100);
    let seqs = fixture.run_for(6_000).into_iter().filter_map(|event| match event {
        EventKind::Result { seq, .. } => Some(seq),
        _ => None,
    });
    assert_eq!(Vec::from_iter(seqs), Vec::from_iter(1..=100));
    assert!(fixture.is_connected());
}

#[test]
fn a_pause_of_the_server_inside_a_handler_does_not_block_its_player() {
    for pause_ms in [100, 667, 1_500, 30_000] {
        // A service has no time limit, so it waits only for the server.
        let [player_ms, service_ms] = [Principal::Player, Principal::Service(1)].map(|principal| {
            let mut fixture = Fixture::new(10);
            fixture.pause_us.store(pause_ms * 1_000, Relaxed);
            fixture.connect_and_submit(principal, 500);
            let mut result_count = 0;
            while result_count < 500 {
                result_count += fixture.count_results(1);
                assert!(fixture.time_us.load(Relaxed) < 60_000_000, "{result_count} results");
            }
            fixture.time_us.load(Relaxed) / 1_000
        });
        assert!(player_ms <= service_ms + 100, "{player_ms} ms after a pause of {pause_ms} ms");
    }
}

#[test]
#[should_panic(expected = "timers of 20 ms have run")]
fn known_issue_the_timers_of_a_player_count_towards_its_share() {
    let mut fixture = Fixture::new(20_000);
    fixture.action_json = r#"{"kind":"compute_later"}"#;
    fixture.run_connections(Principal::Player, 1);
    let count = fixture.timer_count.load(Relaxed);
    assert!(count <= 285, "{count} timers of 20 ms have run in 20 s");
}

#[test]
fn actions_wait_until_a_loaded_shard_has_its_mirrors() {
    let mut fixture = Fixture::new(0);
    let server = &mut fixture.server;
    let mut shard = server.shards.pop().unwrap().1.shard;
    Dispatcher { game: &server.game, shard: &mut shard, executor: &mut server.executor }
        .refresh_views(10.0, 1);
    shard.mirrors = Default::default();
    server.activate_shard(OwnedShard::new(shard, 0, Default::default()), 0);
    // The first round waits about a second for this object.
    server.shards[0].shard.mirrors.expected_migrations.insert(ObjectId(1));
    fixture.connect_and_submit(Principal::Player, 2);
    assert_eq!([500, 2_000].map(|duration_ms| fixture.count_results(duration_ms)), [0, 2]);
}

#[test]
fn a_gateway_that_lacks_an_enforced_ban_has_no_action_run_even_after_a_silence_or_an_election() {
    let build_revision = |version, position| Some(BanRevision { version, position });
    let directive = Directive { enforced_bans: build_revision(7, (2, 20)), ..Default::default() };
    for (bans, silence_ms, expected) in [
        (build_revision(9, (2, 19)), 100, 0),
        (build_revision(9, (1, 30)), 100, 0),
        (build_revision(9, (2, 19)), 1_000, 0),
        (build_revision(7, (1, 10)), 100, 2),
        (build_revision(3, (2, 21)), 100, 2),
        (None, 100, 2),
    ] {
        let mut fixture = Fixture { bans, ..Fixture::new(0) };
        for directive in [directive, Directive { term: 1, ..Default::default() }] {
            let (leader, effects) = (NodeId::new(Role::Manager, 0), &mut Default::default());
            fixture.server.handle_directive(Duration::ZERO, leader, directive, effects);
        }
        let reporter = &mut fixture.server.reporter;
        reporter.update_leader_contact(Duration::from_millis(silence_ms), Duration::from_secs(2));
        fixture.connect_and_submit(Principal::Player, 2);
        assert_eq!(fixture.count_results(100), expected, "{bans:?} after {silence_ms} ms");
    }
}
