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
fn a_ticket_for_another_ban_list_accepts_no_socket() {
    let mut fixture = Fixture::new();
    deliver_bans(&mut fixture, &[Sanction::Kick]);
    fixture.open_socket(None);
    fixture.grant_ticket(CONNECTION, 5);
    assert_eq!(fixture.take_outputs(), NOTHING);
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
