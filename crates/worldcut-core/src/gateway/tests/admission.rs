//! Bans, kicks and the limit on players.

use worldcut_protocol::protocol::bans::{BanList, Sanction};
use worldcut_protocol::protocol::logins::{LoginGrant, PlayerCounts};

use super::*;

/// Sends the list that `sanctions` of the fixture's actor produce. Its version is their count.
fn deliver_bans(fixture: &mut Fixture, sanctions: &[Sanction]) {
    let mut list = BanList::default();
    for (version, sanction) in (1..).zip(sanctions) {
        list.apply_sanction(ObjectId::from_genesis(ShardId(0), 0), *sanction, version);
    }
    fixture.deliver_message(Message::Bans { position: (1, list.version), list: list.into() });
}

#[test]
fn a_kick_closes_a_connection_once() {
    let mut fixture = Fixture::with_actions(1);
    deliver_bans(&mut fixture, &[Sanction::Kick]);
    assert_eq!(fixture.take_outputs(), ["Unauthorized"]);
    fixture.send_hello(SOCKET, Hello::default());
    deliver_bans(&mut fixture, &[Sanction::Kick, Sanction::Unban]);
    assert_eq!((fixture.take_outputs().len(), fixture.gateway.admission.player_count), (0, 1));
}

#[test]
fn a_delayed_list_does_not_end_a_ban() {
    let mut fixture = Fixture::new();
    deliver_bans(&mut fixture, &[Sanction::Kick, Sanction::Ban]);
    deliver_bans(&mut fixture, &[Sanction::Kick]);
    fixture.send_hello(SOCKET, Hello::default());
    assert_eq!(fixture.take_outputs(), ["Unauthorized"]);
    assert_eq!(fixture.gateway.admission.player_count, 0);
}

#[test]
fn a_ticket_for_a_later_ban_list_accepts_no_socket() {
    let mut fixture = open_with_tickets(&[(2, 0)]);
    deliver_bans(&mut fixture, &[Sanction::Unban]);
    assert_eq!(fixture.take_outputs(), NOTHING);
}

/// Opens a socket, and answers its request with a ticket for each of `versions`: that of the bans,
/// and the hash of the trust.
fn open_with_tickets(versions: &[(u64, u64)]) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.open_socket(None);
    for &(ban_version, trust_hash) in versions {
        let first = Ticket {
            term: 1,
            connection: CONNECTION,
            history: Default::default(),
            generation: 1,
            epoch: 5,
            mean_connection_count: 1,
            ban_version,
            applied_index: ban_version,
            trust_hash,
        };
        fixture.deliver_message(Message::Tickets { request_id: fixture.ticket_request_id, first });
    }
    assert_eq!(fixture.take_outputs(), NOTHING);
    fixture
}

#[test]
fn a_socket_is_accepted_only_once_the_leaders_trust_is_applied() {
    let mut fixture = open_with_tickets(&[(0, 7)]);
    fixture.gateway.set_trust_hash(7);
    assert_eq!(fixture.take_outputs(), ["accept"]);
}

#[test]
fn a_socket_waits_for_no_ban_that_follows_its_first_ticket() {
    let mut fixture = open_with_tickets(&[(1, 0), (3, 0)]);
    deliver_bans(&mut fixture, &[Sanction::Unban; 2]);
    assert_eq!(fixture.take_outputs(), ["accept"]);
}

#[test]
fn a_gateway_closes_its_connections_if_only_the_servers_hear_a_leader() {
    let mut fixture = Fixture::with_actions(1);
    fixture.directive = None;
    for expected in [&NOTHING[..], &["Overloaded"]] {
        fixture.deliver_message(Message::SessionEvents(SessionEvents {
            history: Default::default(),
            generation: 1,
            color: 5,
            has_leader: true,
            events: Vec::new(),
        }));
        fixture.advance_time(3_000);
        assert_eq!(fixture.take_outputs(), expected);
    }
}

#[test]
fn a_gateway_without_a_leader_closes_an_operators_connection() {
    let mut fixture = Fixture::new();
    let actor = ObjectId::from_genesis(ShardId(0), 0);
    let hello = Hello { session: "s".into(), ..Hello::default() };
    fixture.deliver_input(Input::Opened);
    fixture.deliver_input(Input::Hello(Identity { actor, principal: Principal::Operator }, hello));
    fixture.take_requests();
    fixture.grant_ticket(CONNECTION, 5);
    fixture.advance_time(3_000);
    assert_eq!(fixture.take_outputs(), ["accept"]);
    fixture.directive = None;
    fixture.advance_time(3_000);
    assert_eq!(fixture.take_outputs(), ["Overloaded"]);
}

#[test]
fn a_gateway_forwards_no_action_after_a_pause_for_which_the_leader_counts_it_as_lost() {
    for (pause_ms, expected) in [(1_500, "0@5 action 1 ack 0"), (2_500, "0@5 detach")] {
        let mut fixture = Fixture::with_actions(0);
        fixture.now += Duration::from_millis(pause_ms);
        fixture.submit_action(1, 1, 0);
        assert_eq!(fixture.take_requests(), [expected]);
    }
}

#[test]
fn each_batch_names_the_last_list_of_bans_that_has_arrived() {
    let mut fixture = Fixture::with_actions(1);
    let mut take_revisions = |update: fn(&mut Fixture)| {
        update(&mut fixture);
        fixture.effects.sends.clear();
        fixture.advance_time(1_500);
        let revisions = fixture.effects.sends.iter().filter_map(|(_, message)| match message {
            Message::SessionRequests(batch) => Some(batch.bans.map(|it| (it.version, it.position))),
            _ => None,
        });
        Vec::from_iter(BTreeSet::from_iter(revisions))
    };
    let initial = [Some((0, (0, 0)))];
    assert_eq!(take_revisions(|fixture| fixture.directive = None), initial);
    assert_eq!(take_revisions(|fixture| fixture.advance_time(1_000)), initial);
    assert_eq!(take_revisions(|fixture| fixture.announce_completion(1, 4)), initial);
    assert_eq!(take_revisions(|it| deliver_bans(it, &[Sanction::Unban])), [Some((1, (1, 1)))]);
}

/// Polls, and returns the counts of the last status.
fn take_counts(fixture: &mut Fixture) -> Option<PlayerCounts> {
    fixture.gateway.poll(fixture.now, &mut fixture.effects);
    let is_status = |(_, message): &mut (_, Message)| matches!(message, Message::GatewayStatus(_));
    match fixture.effects.sends.extract_if(.., is_status).last()? {
        (_, Message::GatewayStatus(status)) => Some(status.players),
        _ => None,
    }
}

/// Answers `counts` for a world that is full after `login_count` more logins.
fn deliver_grant(fixture: &mut Fixture, counts: PlayerCounts, login_count: u32) {
    let PlayerCounts { term, grant_number, waiting_count, .. } = counts;
    let is_world_full = login_count < waiting_count;
    let grant = LoginGrant { term, grant_number, login_count, is_world_full };
    fixture.deliver_message(Message::LoginGrant(grant));
}

/// Returns a fixture with `count` logins that have their tickets, and the counts of its status.
fn start_logins(count: u64) -> (Fixture, PlayerCounts) {
    let mut fixture = Fixture::new();
    fixture.gateway.admission = Admission::new(Some(10), u64::MAX);
    fixture.take_requests();
    (0..count).for_each(|index| fixture.send_hello(SocketId(index), Hello::default()));
    let counts = take_counts(&mut fixture).expect("a login does not wait for a heartbeat");
    fixture.take_requests();
    fixture.grant_ticket(CONNECTION, 5);
    fixture.take_outputs();
    (fixture, counts)
}

#[test]
fn a_grant_admits_its_logins_once() {
    let (mut fixture, counts) = start_logins(3);
    assert_eq!((counts.admitted_count, counts.waiting_count), (0, 3));
    deliver_grant(&mut fixture, PlayerCounts { term: 0, ..counts }, 3);
    assert_eq!(fixture.take_requests(), NOTHING);
    deliver_grant(&mut fixture, counts, 1);
    deliver_grant(&mut fixture, counts, 1);
    assert_eq!(fixture.take_requests(), ["0@5 attach ack 0"]);
    fixture.advance_time(100);
    let counts = take_counts(&mut fixture).unwrap();
    assert_eq!((counts.admitted_count, counts.waiting_count), (1, 2));
}

#[test]
fn a_login_is_refused_only_if_the_world_is_still_full_after_several_heartbeats() {
    for (last_login_count, expected) in [(0, &["Full"][..]), (1, &[])] {
        let (mut fixture, mut counts) = start_logins(1);
        for _ in 0..5 {
            deliver_grant(&mut fixture, counts, 0);
            assert_eq!(fixture.take_outputs(), NOTHING);
            fixture.advance_time(100);
            counts = take_counts(&mut fixture).unwrap();
        }
        deliver_grant(&mut fixture, counts, last_login_count);
        assert_eq!(fixture.take_outputs(), expected);
        assert_eq!(fixture.gateway.admission.player_count, last_login_count);
    }
}

#[test]
fn only_a_resume_that_this_world_has_issued_to_the_actor_passes_the_limit() {
    let start_world = |id| {
        let mut fixture = Fixture::new();
        let world = Some(worldcut_protocol::lineage::WorldId(id));
        let placement = Placement { version: 2, world, ..fixture.build_placement(1, 4, 5) };
        fixture.deliver_message(Message::Placement(placement.into()));
        fixture
    };
    let mut fixture = start_world(1);
    fixture.open_socket(None);
    fixture.grant_ticket(CONNECTION, 5);
    fixture.answer_attach(1, 1);
    let output = fixture.gateway.drain_outputs().last();
    let Some((_, Output::Frame(GatewayFrame::Sync(sync)))) = output else { panic!("{output:?}") };
    for (world, actor_index, resume, expected_waiting_count) in [
        (1, 0, &*sync.resume, 0),
        (1, 1, &sync.resume, 1),
        (2, 0, &sync.resume, 1),
        (1, 0, "1.1.1.1.1", 1),
        (1, 0, "1.1.1.1.1:0000000000000000", 1),
    ] {
        let mut fixture = start_world(world);
        fixture.gateway.admission = Admission::new(Some(0), u64::MAX);
        let actor = ObjectId::from_genesis(ShardId(0), actor_index);
        let hello = Hello { session: "s".into(), resume: Some(resume.into()), ..Hello::default() };
        fixture.deliver_input(Input::Opened);
        fixture
            .deliver_input(Input::Hello(Identity { actor, principal: Principal::Player }, hello));
        let counts = take_counts(&mut fixture).unwrap();
        assert_eq!(counts.waiting_count, expected_waiting_count, "{resume} in world {world}");
    }
}
