//! What an evicted session learns of its durable actions after a cold start.

use super::*;

/// Returns a client's `resume` and the epoch of its one action, after a cold start and an eviction.
fn evict_after_cold_start(is_action_saved: bool) -> (Fixture, Option<Resume>, Epoch) {
    let mut fixture = Fixture::new();
    let (_, resume, _) = fixture.attach("a", 0, None).unwrap();
    fixture.world.take_snapshot();
    let epoch = fixture.world.executor.epoch;
    fixture.read_bytes(1, 0);
    if is_action_saved {
        fixture.world.take_snapshot();
    }
    fixture.begin_history(Cause::ColdStart);
    fixture.evict_earlier_sessions();
    fixture.send_request(RequestKind::Detach);
    (fixture, Some(resume), epoch)
}

/// Replaces the summaries of evicted sessions by those of later ones.
fn remove_summaries(fixture: &mut Fixture) {
    fixture.world.take_snapshot();
    fixture.begin_history(Cause::ColdStart);
    (0..8).for_each(|index| _ = fixture.reconnect(&format!("later {index}"), 0, None).unwrap());
    fixture.send_request(RequestKind::Detach);
}

#[test]
fn an_eviction_does_not_hide_the_actions_that_old_disks_lack() {
    for sends_epoch in [false, true] {
        let (mut fixture, resume, epoch) = evict_after_cold_start(false);
        fixture.durable_epoch = sends_epoch.then_some(epoch);
        let (_, _, restored) = fixture.reconnect("a", 1, resume).unwrap();
        assert_eq!(restored, Some(Revocation { snapshot: epoch - 1, first_seq: Some(1) }));
    }
}

#[test]
fn the_removal_of_a_summary_does_not_hide_the_actions_that_old_disks_lack() {
    for sends_epoch in [false, true] {
        let (mut fixture, resume, epoch) = evict_after_cold_start(false);
        remove_summaries(&mut fixture);
        fixture.durable_epoch = sends_epoch.then_some(epoch);
        let (_, _, restored) = fixture.reconnect("a", 1, resume).unwrap();
        assert_eq!(restored, Some(Revocation { snapshot: epoch - 1, first_seq: None }));
    }
}

#[test]
fn an_eviction_after_a_cold_start_from_current_disks_revokes_nothing() {
    let (mut fixture, resume, epoch) = evict_after_cold_start(true);
    assert_eq!(fixture.reconnect("a", 1, resume), Err(Refusal::SessionExpired));
    fixture.durable_epoch = Some(epoch);
    assert_eq!(fixture.reconnect("a", 1, resume), Err(Refusal::SessionExpired));
    remove_summaries(&mut fixture);
    assert_eq!(fixture.reconnect("a", 1, resume), Err(Refusal::SessionExpired));
}

#[test]
fn a_client_without_a_summary_or_a_durable_epoch_keeps_its_saved_actions() {
    let (mut fixture, resume, epoch) = evict_after_cold_start(true);
    remove_summaries(&mut fixture);
    let (_, _, restored) = fixture.reconnect("a", 1, resume).unwrap();
    assert_eq!(restored, Some(Revocation { snapshot: epoch, first_seq: None }));
}

#[test]
fn an_eviction_that_precedes_a_cold_start_proves_that_the_actions_were_saved() {
    let mut fixture = Fixture::new();
    let (_, resume, _) = fixture.attach("a", 0, None).unwrap();
    fixture.read_bytes(1, 0);
    fixture.evict_earlier_sessions();
    fixture.world.take_snapshot();
    fixture.begin_history(Cause::ColdStart);
    for index in 0..8 {
        assert_eq!(fixture.reconnect("a", 1, Some(resume)), Err(Refusal::SessionExpired));
        fixture.reconnect(&format!("later {index}"), 0, None).unwrap();
    }
}

#[test]
fn an_eviction_does_not_hide_a_session_that_old_disks_lack() {
    [false, true].into_iter().for_each(check_session_that_old_disks_lack);
}

fn check_session_that_old_disks_lack(sends_epoch: bool) {
    let mut fixture = Fixture::new();
    fixture.attach("saved", 0, None).unwrap();
    fixture.world.take_snapshot();
    let (_, resume, _) = fixture.reconnect("a", 0, None).unwrap();
    fixture.read_bytes(1, 0);
    let snapshot = fixture.begin_history(Cause::ColdStart);
    fixture.evict_earlier_sessions();
    fixture.send_request(RequestKind::Detach);
    fixture.durable_epoch = sends_epoch.then_some(snapshot + 1);
    let (_, _, restored) = fixture.reconnect("a", 1, Some(resume)).unwrap();
    assert_eq!(restored, Some(Revocation { snapshot, first_seq: None }));
}

#[test]
fn an_eviction_does_not_hide_an_action_that_has_finished_again() {
    let mut fixture = Fixture::new();
    let (_, resume, _) = fixture.attach("a", 0, None).unwrap();
    fixture.start_action(1, json!({"kind": "call"}));
    fixture.world.take_snapshot();
    let snapshot = fixture.begin_history(Cause::ColdStart);
    fixture.world.deliver_all_messages();
    fixture.evict_earlier_sessions();
    fixture.send_request(RequestKind::Detach);
    let (_, _, restored) = fixture.reconnect("a", 1, Some(resume)).unwrap();
    assert_eq!(restored, Some(Revocation { snapshot, first_seq: Some(2) }));
}
