//! Bans, kicks and the limit on players.

use worldcut_protocol::protocol::bans::{BanList, Sanction};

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
