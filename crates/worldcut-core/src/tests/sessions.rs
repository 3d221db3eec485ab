//! What a server tells a client that returns to a world without some of its actions.

mod evictions;
mod logins;

use serde::{Deserialize, Serialize};
use serde_json::json;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::lineage::{Cause, History, HistoryId, SnapshotRef};
use worldcut_protocol::protocol::session::{
    ConnectionId, DurableEpoch, EventKind, Refusal, RequestKind, Resume, Revocation, SessionRequest,
};

use super::*;
use crate::api::Message;

const HOME: ShardId = ShardId(0);

/// Replies with that many bytes.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, reply = String, crate = crate::api)]
struct Read {
    length: usize,
}

/// Calls the actor itself, and so finishes only when messages are delivered.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, reply = String, crate = crate::api)]
struct Call;

/// A player's object, with the test as its gateways.
struct Fixture {
    world: TestWorld,
    actor: ObjectId,
    connection: ConnectionId,
    moved_from: Option<ConnectionId>,
    ancestors: Vec<SnapshotRef>,
    durable_epoch: Option<Epoch>,
    expired_resume: Option<Resume>,
}

/// The `next_seq`, `resume` and `restored` of a `sync`.
type Sync = (u64, Resume, Option<Revocation>);

impl Fixture {
    fn new() -> Self {
        let mut world = TestWorld::new(|game| {
            game.add_action("read", |cx, Read { length }| cx.reply("x".repeat(length)));
            game.add_action("call", |cx, Call| cx.call(cx.get_id(), Call, &[]));
            game.add_default_handler(|cx, Call| cx.reply(String::new()));
        });
        let actor = world.create_object(HOME, "player", |_| Ok(()));
        world.take_snapshot();
        let connection = ConnectionId { term: 1, counter: 1 };
        Self {
            world,
            actor,
            connection,
            moved_from: None,
            ancestors: Vec::new(),
            durable_epoch: None,
            expired_resume: None,
        }
    }

    fn send_request(&mut self, kind: RequestKind) -> Vec<EventKind> {
        let (actor, connection) = (self.actor, self.connection);
        let request = SessionRequest { shard: HOME, actor, connection, kind };
        self.world.run_system(HOME, |zone| {
            zone.dispatcher.serve_session_request(NodeId::new(Role::Gateway, 0), &request);
            let events = zone.dispatcher.executor.events.drain(..).map(|(_, event)| event);
            events.filter(|event| event.connection == connection).map(|event| event.kind).collect()
        })
    }

    fn attach(
        &mut self,
        name: &str,
        ack_seq: u64,
        resume: Option<Resume>,
    ) -> Result<Sync, Refusal> {
        let (session, principal) = (name.to_owned(), Principal::Player);
        let attach = RequestKind::Attach {
            session,
            ack_seq,
            durable_epoch: DurableEpoch {
                epoch: self.durable_epoch.unwrap_or(0),
                is_exact: self.durable_epoch.is_some() || ack_seq == 0,
            },
            expired_resume: self.expired_resume.map(Box::new),
            resume,
            ancestors: self.ancestors.clone(),
            principal,
            moved_from: self.moved_from,
        };
        match self.send_request(attach)[..] {
            [EventKind::Attached { next_seq, resume, restored, .. }] => {
                Ok((next_seq, resume, restored))
            }
            [EventKind::Refused(refusal)] => Err(refusal),
            ref events => panic!("the answer is {events:?}"),
        }
    }

    fn reconnect(
        &mut self,
        name: &str,
        ack_seq: u64,
        resume: Option<Resume>,
    ) -> Result<Sync, Refusal> {
        self.connection.counter += 1;
        self.attach(name, ack_seq, resume)
    }

    fn evict_earlier_sessions(&mut self) {
        (0..9).for_each(|index| _ = self.reconnect(&format!("other {index}"), 0, None).unwrap());
    }

    fn start_action(&mut self, seq: u64, action: Json) -> Vec<EventKind> {
        self.send_request(RequestKind::Action { seq, ack_seq: 0, json: action.to_string().into() })
    }

    fn read_bytes(&mut self, seq: u64, length: usize) -> Vec<EventKind> {
        self.start_action(seq, json!({"kind": "read", "length": length}))
    }

    /// Returns to the last snapshot in a new history, and returns that snapshot.
    fn begin_history(&mut self, cause: Cause) -> Epoch {
        let (snapshot, generation) = (self.world.executor.complete, self.world.executor.generation);
        self.world.roll_back();
        let executor = &mut self.world.executor;
        executor.epoch += 1_000;
        let (lineage, first_epoch) = (&mut executor.lineage, executor.epoch);
        let end = if cause == Cause::ColdStart { snapshot } else { first_epoch - 500 };
        lineage.set_end(lineage.get_current().id, Some((generation, end)));
        lineage.add_history(History {
            id: HistoryId(first_epoch),
            cause,
            base: lineage.locate(snapshot),
            first_generation: executor.generation,
            first_epoch,
            first_term: 1,
            end: None,
        });
        snapshot
    }
}

#[test]
fn a_result_names_the_epoch_in_which_its_action_started() {
    let mut fixture = Fixture::new();
    fixture.attach("a", 0, None).unwrap();
    let start_epoch = fixture.world.executor.epoch;
    fixture.start_action(1, json!({"kind": "call"}));
    fixture.world.take_snapshot();
    fixture.world.deliver_all_messages();
    let events = fixture.send_request(RequestKind::Query { first_seq: 1, count: 1 });
    let [EventKind::Result { result, .. }] = &events[..] else { panic!("{events:?}") };
    assert_eq!((result.start_epoch, result.epoch), (start_epoch, start_epoch + 1));
}

#[test]
fn a_restore_names_the_first_action_that_had_not_started() {
    let mut fixture = Fixture::new();
    let (_, resume, _) = fixture.attach("a", 0, None).unwrap();
    fixture.read_bytes(1, 0);
    fixture.start_action(2, json!({"kind": "call"}));
    fixture.world.take_snapshot();
    fixture.read_bytes(3, 0);
    let (_, later_resume, _) = fixture.reconnect("b", 0, None).unwrap();
    let snapshot = fixture.begin_history(Cause::Restore);
    // A gateway repeats its request until it has the answer.
    for _ in 0..2 {
        let (next_seq, _, restored) = fixture.attach("b", 0, Some(later_resume)).unwrap();
        assert_eq!((next_seq, restored), (1, Some(Revocation { snapshot, first_seq: Some(1) })));
    }
    let (login, expected) = (fixture.connection, Some(Revocation { snapshot, first_seq: Some(3) }));
    assert_eq!(
        fixture.reconnect("a", 1, Some(resume)),
        Err(Refusal::LaterLogin { restored: expected })
    );
    fixture.connection = login;
    fixture.send_request(RequestKind::Detach);
    let (next_seq, _, restored) = fixture.reconnect("a", 1, Some(resume)).unwrap();
    assert_eq!((next_seq, restored), (1, expected));
}

#[test]
fn a_second_restore_does_not_take_the_session_before_the_first_for_its_successor() {
    let mut fixture = Fixture::new();
    let (_, first_resume, _) = fixture.attach("a", 0, None).unwrap();
    (1..=3).for_each(|seq| _ = fixture.read_bytes(seq, 0));
    fixture.world.take_snapshot();
    fixture.begin_history(Cause::Restore);
    // The connection stays open, so both sessions have the same `created`.
    let (_, resume, _) = fixture.attach("a", 0, Some(first_resume)).unwrap();
    fixture.read_bytes(1, 0);
    let snapshot = fixture.begin_history(Cause::Restore);
    let (_, _, restored) = fixture.reconnect("a", 1, Some(resume)).unwrap();
    assert_eq!(restored, Some(Revocation { snapshot, first_seq: Some(1) }));
}

#[test]
fn acknowledged_actions_that_old_disks_lack_are_revoked() {
    let mut fixture = Fixture::new();
    let (_, resume, _) = fixture.attach("a", 0, None).unwrap();
    fixture.read_bytes(1, 0);
    fixture.world.take_snapshot();
    fixture.read_bytes(2, 0);
    let snapshot = fixture.begin_history(Cause::ColdStart);
    assert_eq!(fixture.attach("a", 2, Some(resume)), Err(Refusal::Reconnect));
    let sync @ (next_seq, new_resume, restored) = fixture.reconnect("a", 2, Some(resume)).unwrap();
    assert_eq!((next_seq, restored), (1, Some(Revocation { snapshot, first_seq: Some(2) })));
    assert_eq!(fixture.attach("a", 2, Some(resume)), Ok(sync));

    // A rollback undoes the new session, and must not bring the old one back.
    fixture.read_bytes(1, 0);
    fixture.world.roll_back();
    let (next_seq, _, restored) = fixture.attach("a", 0, Some(new_resume)).unwrap();
    assert_eq!((next_seq, restored), (1, None));
}

#[test]
fn a_cold_start_that_has_every_acknowledged_action_revokes_nothing() {
    let mut fixture = Fixture::new();
    let (_, resume, _) = fixture.attach("a", 0, None).unwrap();
    fixture.read_bytes(1, 0);
    fixture.world.take_snapshot();
    fixture.read_bytes(2, 0);
    fixture.begin_history(Cause::ColdStart);
    let (next_seq, _, restored) = fixture.reconnect("a", 1, Some(resume)).unwrap();
    assert_eq!((next_seq, restored), (2, None));
}

#[test]
fn an_unrecorded_history_is_not_reported_as_an_eviction() {
    let mut fixture = Fixture::new();
    let (_, resume, _) = fixture.attach("a", 0, None).unwrap();
    let resume = Resume { history: Some(HistoryId(7)), ..resume };
    assert_eq!(fixture.reconnect("a", 0, Some(resume)), Err(Refusal::HistoryLost));
}

#[test]
fn a_client_that_returns_from_another_cluster_does_not_continue_its_earlier_session() {
    let mut fixture = Fixture::new();
    let (_, resume, _) = fixture.attach("a", 0, None).unwrap();
    let snapshot = fixture.begin_history(Cause::Restore);
    fixture.ancestors = vec![fixture.world.executor.lineage.locate(snapshot)];
    let resume = Some(Resume { history: Some(HistoryId(7)), ..resume });
    let (_, _, restored) = fixture.reconnect("a", 0, resume).unwrap();
    assert_eq!(restored.map(|it| it.snapshot), Some(snapshot));
    fixture.read_bytes(1, 0);
    // A delayed repeat of the first request.
    fixture.attach("a", 0, resume).unwrap();
    assert_eq!(fixture.reconnect("a", 0, resume), Err(Refusal::HistoryLost));
}

#[test]
fn the_results_of_a_later_session_do_not_block_an_earlier_one() {
    let mut fixture = Fixture::new();
    let (_, first_resume, _) = fixture.attach("first", 0, None).unwrap();
    let (_, second_resume, _) = fixture.reconnect("second", 0, None).unwrap();
    (1..=34).for_each(|seq| _ = fixture.read_bytes(seq, 1_000_000));
    fixture.send_request(RequestKind::Detach);
    fixture.reconnect("first", 0, Some(first_resume)).unwrap();
    assert!(matches!(fixture.read_bytes(1, 0)[..], [EventKind::Expected { next_seq: 1 }]));
    assert!(matches!(fixture.read_bytes(1, 0)[..], [EventKind::Result { seq: 1, .. }]));
    assert_eq!(fixture.reconnect("second", 0, Some(second_resume)), Err(Refusal::SessionExpired));
}

#[test]
fn a_destroyed_actor_is_refused_only_once_no_rollback_can_bring_it_back() {
    for shard in [HOME, ShardId(1)] {
        let mut fixture = Fixture::new();
        fixture.attach("a", 0, None).unwrap();
        fixture.world.run_handler(fixture.actor, |cx| cx.migrate_to(shard)).unwrap();
        fixture.world.deliver_all_messages();
        fixture.world.run_handler(fixture.actor, |cx| cx.destroy_object()).unwrap();
        fixture.world.deliver_all_messages();
        assert!(matches!(fixture.read_bytes(1, 0)[..], [EventKind::Moved]));
        fixture.world.take_snapshot();
        let events = fixture.read_bytes(1, 0);
        assert!(matches!(events[..], [EventKind::Refused(Refusal::UnknownActor)]), "{events:?}");
    }
}

#[test]
fn the_gateway_of_an_idle_actor_learns_of_its_destruction() {
    let mut fixture = Fixture::new();
    fixture.attach("a", 0, None).unwrap();
    let actor = fixture.actor;
    let events = fixture.world.run_system(HOME, |zone| {
        zone.run_handler(actor, |cx| cx.destroy_object()).unwrap();
        std::mem::take(&mut zone.dispatcher.executor.events)
    });
    assert!(
        matches!(&events[..], [(_, it)] if matches!(it.kind, EventKind::Destroyed)),
        "{events:?}"
    );
}

/// Returns a session whose actor was destroyed in `shard` after two actions, and its `resume`.
fn destroy_actor(shard: ShardId) -> (Fixture, Option<Resume>) {
    let mut fixture = Fixture::new();
    let (_, resume, _) = fixture.attach("a", 0, None).unwrap();
    (1..=2).for_each(|seq| _ = fixture.read_bytes(seq, 1));
    fixture.world.run_handler(fixture.actor, |cx| cx.migrate_to(shard)).unwrap();
    fixture.world.run_handler(fixture.actor, |cx| cx.destroy_object()).unwrap();
    fixture.world.deliver_all_messages();
    fixture.world.take_snapshot();
    (fixture, Some(resume))
}

#[test]
fn a_client_that_reconnects_learns_that_it_destroyed_its_actor() {
    for shard in [HOME, ShardId(1)] {
        let (mut fixture, resume) = destroy_actor(shard);
        fixture.begin_history(Cause::ColdStart);
        let (next_seq, resume, restored) = fixture.reconnect("a", 0, resume).unwrap();
        assert_eq!((next_seq, restored), (3, None));
        let events = fixture.send_request(RequestKind::Query { first_seq: 2, count: 1 });
        let [EventKind::Result { seq: 2, result }] = &events[..] else { panic!("{events:?}") };
        assert_eq!(result.json, r#""x""#);
        let refusal = Refusal::Destroyed { next_seq };
        assert!(matches!(fixture.read_bytes(3, 0)[..], [EventKind::Refused(it)] if it == refusal));
        assert_eq!(fixture.attach("a", 0, Some(resume)), Err(refusal));
    }
}

#[test]
fn a_tombstone_answers_only_its_own_session_and_history_until_it_expires() {
    let (mut fixture, resume) = destroy_actor(HOME);
    assert_eq!(fixture.reconnect("b", 0, resume), Err(Refusal::UnknownActor));
    let events = fixture.send_request(RequestKind::Query { first_seq: 1, count: 2 });
    assert!(matches!(events[..], [EventKind::Refused(Refusal::UnknownActor)]), "{events:?}");
    assert_eq!(fixture.reconnect("a", 3, resume), Err(Refusal::UnknownActor));
    fixture.world.shards[0].summary.tick += 71_998;
    fixture.world.run_tick();
    assert!(fixture.reconnect("a", 0, resume).is_ok());
    fixture.world.run_tick();
    assert_eq!(fixture.reconnect("a", 0, resume), Err(Refusal::UnknownActor));
    assert!(fixture.world.shards[0].table.get_object(fixture.actor).is_none());
    fixture.begin_history(Cause::Restore);
    assert_eq!(fixture.reconnect("a", 0, resume), Err(Refusal::UnknownActor));
}

#[test]
fn the_players_of_a_gateway_that_never_answers_go_offline() {
    let mut fixture = Fixture::new();
    fixture.attach("a", 0, None).unwrap();
    let is_online_after = |fixture: &mut Fixture, tick_count| {
        for _ in 0..tick_count {
            fixture.world.executor.tick += 1;
            fixture.world.run_system(HOME, |zone| {
                zone.dispatcher.shard.summary.tick += 1;
                zone.dispatcher.check_connections();
                zone.dispatcher.executor.events.clear();
            });
        }
        fixture.world.run_handler(fixture.actor, |cx| Ok(cx.is_online())).unwrap()
    };
    assert!(is_online_after(&mut fixture, 300));
    assert!(!is_online_after(&mut fixture, 100));

    // Those checks say nothing about a connection that arrives much later, as by a migration.
    assert!(!is_online_after(&mut fixture, 300));
    fixture.reconnect("a", 0, None).unwrap();
    assert!(is_online_after(&mut fixture, 300));
}

/// An earlier release derived such ids from the wall-clock term of a failed `manager recover`.
#[test]
fn a_saved_connection_with_a_wall_clock_term_locks_no_actor_out() {
    let mut fixture = Fixture::new();
    let (_, earlier_resume, _) = fixture.attach("earlier", 0, None).unwrap();
    fixture.read_bytes(1, 1);
    fixture.connection.term = 7 << 50;
    let (_, resume, _) = fixture.attach("old", 0, None).unwrap();
    fixture.read_bytes(1, 1);
    fixture.world.take_snapshot();
    fixture.begin_history(Cause::ColdStart);
    fixture.connection.term = fixture.world.executor.lineage.get_current().first_epoch;
    // The sessions have no order among the new ones, so they expire. Neither may start anew, which
    // would tell the client that its action had no effect.
    for _ in 0..2 {
        for (name, resume) in [("earlier", earlier_resume), ("old", resume)] {
            for ack_seq in [0, 1] {
                let result = fixture.reconnect(name, ack_seq, Some(resume));
                assert_eq!(result.err(), Some(Refusal::SessionExpired), "{name}, {ack_seq}");
            }
        }
        let (_, resume, _) = fixture.reconnect("new", 0, None).expect("the actor is locked out");
        fixture.read_bytes(1, 1);
        assert_eq!(fixture.reconnect("new", 0, Some(resume)).unwrap().0, 2);
    }
}

#[test]
fn only_the_results_of_the_acting_session_ask_for_a_snapshot() {
    let mut fixture = Fixture::new();
    for name in ["abandoned", "current"] {
        fixture.reconnect(name, 0, None).unwrap();
        fixture.world.take_snapshot();
        let is_requested = Vec::from_iter((1..=10).map(|seq| {
            fixture.read_bytes(seq, 512 << 10);
            fixture.world.executor.low_budget_epoch == Some(fixture.world.executor.epoch)
        }));
        assert_eq!(is_requested.iter().position(|it| *it), Some(7), "{name}");
    }
}

#[test]
fn a_rollback_keeps_the_durable_actions_of_a_test_client_whose_actor_is_destroyed() {
    let mut world = TestWorld::new(|game| {
        game.add_action("destroy", |cx, Call| cx.destroy_object().and(cx.reply(String::new())));
    });
    let destroy_new_actor = |world: &mut TestWorld| {
        let actor = world.create_object(HOME, "player", |_| Ok(()));
        world.submit_action(actor, json!({"kind": "destroy"}))
    };
    let saved = destroy_new_actor(&mut world);
    world.take_snapshot();
    let undone = destroy_new_actor(&mut world);
    world.roll_back();
    assert_eq!(world.get_action_state(saved), ActionState::Durable(Ok(json!(""))));
    assert_eq!(world.get_action_state(undone), ActionState::Lost);
}

#[test]
fn a_tombstone_answers_for_an_action_that_has_finished_after_a_cold_start() {
    let mut fixture = Fixture::new();
    let (_, resume, _) = fixture.attach("a", 0, None).unwrap();
    fixture.start_action(1, json!({"kind": "call"}));
    fixture.world.take_snapshot();
    fixture.begin_history(Cause::ColdStart);
    fixture.world.deliver_all_messages();
    fixture.world.run_handler(fixture.actor, |cx| cx.destroy_object()).unwrap();
    fixture.world.take_snapshot();
    // A client that has acknowledged the action has seen another result.
    assert_eq!(fixture.reconnect("a", 1, Some(resume)), Err(Refusal::UnknownActor));
    assert_eq!(fixture.reconnect("a", 0, Some(resume)).map(|sync| sync.0), Ok(2));
}

#[test]
fn a_move_to_another_gateway_displaces_no_later_login() {
    for is_login_first in [true, false] {
        let mut fixture = Fixture::new();
        let (_, resume, _) = fixture.attach("old", 0, None).unwrap();
        let attach_login = |fixture: &mut Fixture, counter| {
            (fixture.connection.counter, fixture.moved_from) = (counter, None);
            fixture.attach("new", 0, None).map(drop)
        };
        let attach_move = |fixture: &mut Fixture| {
            (fixture.connection.counter, fixture.moved_from) = (3, Some(resume.connection));
            fixture.attach("old", 0, Some(resume)).map(drop)
        };
        if !is_login_first {
            assert_eq!(attach_move(&mut fixture), Ok(()));
            (fixture.connection, fixture.moved_from) = (resume.connection, None);
            assert_eq!(fixture.attach("old", 0, None), Err(Refusal::Replaced));
            // The login's connection is the older one. Its client opens another, if it still runs.
            assert_eq!(attach_login(&mut fixture, 2), Err(Refusal::Reconnect));
            assert_eq!(attach_move(&mut fixture), Ok(()));
        }
        assert_eq!(attach_login(&mut fixture, if is_login_first { 2 } else { 4 }), Ok(()));
        assert_eq!(attach_move(&mut fixture), Err(Refusal::Replaced));
        match fixture.read_bytes(1, 0)[..] {
            [] => assert!(is_login_first),
            [EventKind::Refused(Refusal::Replaced)] => assert!(!is_login_first),
            ref events => panic!("the move has acted: {events:?}"),
        }
    }
}
