//! Which of two sessions of an actor keeps the connection.

use super::*;

const LATER_LOGIN: Refusal = Refusal::LaterLogin { restored: None };

/// Returns the `resume` of the sessions "old" and "new". The second is connected.
fn log_in_twice() -> (Fixture, Option<Resume>, Option<Resume>) {
    let mut fixture = Fixture::new();
    let (_, old_resume, _) = fixture.attach("old", 0, None).unwrap();
    let (_, new_resume, _) = fixture.reconnect("new", 0, None).unwrap();
    fixture.world.take_snapshot();
    (fixture, Some(old_resume), Some(new_resume))
}

#[test]
fn a_replaced_session_resumes_only_after_the_later_one_has_disconnected() {
    let (mut fixture, old_resume, new_resume) = log_in_twice();
    assert_eq!(fixture.reconnect("old", 0, old_resume), Err(LATER_LOGIN));
    fixture.world.roll_back();
    assert_eq!(fixture.reconnect("old", 0, old_resume), Err(LATER_LOGIN));
    fixture.reconnect("new", 0, new_resume).unwrap();
    fixture.send_request(RequestKind::Detach);
    let (_, resume, _) = fixture.reconnect("old", 0, old_resume).unwrap();
    // The snapshot has the connection of "new" as open.
    fixture.world.roll_back();
    fixture.attach("old", 0, Some(resume)).unwrap();
}

#[test]
fn the_later_session_wins_when_both_reconnect() {
    let (mut fixture, old_resume, new_resume) = log_in_twice();
    fixture.send_request(RequestKind::Detach);
    fixture.connection.counter = 4;
    let (_, old_resume, _) = fixture.attach("old", 0, old_resume).unwrap();
    fixture.connection.counter = 3;
    assert_eq!(fixture.attach("new", 0, new_resume), Err(Refusal::Reconnect));
    fixture.connection.counter = 5;
    fixture.attach("new", 0, new_resume).unwrap();
    assert_eq!(fixture.reconnect("old", 0, Some(old_resume)), Err(LATER_LOGIN));
}

#[test]
fn the_successor_of_an_evicted_session_displaces_no_later_login() {
    let (mut fixture, old_resume, _) = log_in_twice();
    fixture.evict_earlier_sessions();
    let login = fixture.connection;
    assert_eq!(fixture.reconnect("old", 0, old_resume), Err(Refusal::SessionExpired));
    fixture.expired_resume = old_resume;
    assert_eq!(fixture.reconnect("successor", 0, None), Err(LATER_LOGIN));
    fixture.connection = login;
    fixture.send_request(RequestKind::Detach);
    fixture.reconnect("successor", 0, None).unwrap();
    // The client has lost its connection before the `sync`.
    fixture.reconnect("successor", 0, None).unwrap();
}
