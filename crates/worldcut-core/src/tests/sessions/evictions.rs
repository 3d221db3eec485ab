//! What an evicted session learns of its durable actions after a cold start.

use super::*;

/// Returns a client's `resume` and the epoch of its one action, after a cold start and an eviction.
fn evict_after_cold_start(is_action_saved: bool) -> (Fixture, Option<Resume>, Epoch) {
    let mut fixture = Fixture::new();
    let (_, resume, _) = fixture.attach("a", 0, None).unwrap();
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

#[test]
fn an_eviction_does_not_hide_the_actions_that_old_disks_lack() {
    let (mut fixture, resume, epoch) = evict_after_cold_start(false);
    assert_eq!(fixture.reconnect("a", 1, resume), Err(Refusal::HistoryLost));
    fixture.durable_epoch = Some(epoch);
    let (_, _, restored) = fixture.reconnect("a", 1, resume).unwrap();
    assert_eq!(restored, Some(Revocation { snapshot: epoch - 1, first_seq: None }));
}

#[test]
fn an_eviction_after_a_cold_start_from_current_disks_revokes_nothing() {
    let (mut fixture, resume, epoch) = evict_after_cold_start(true);
    fixture.durable_epoch = Some(epoch);
    assert_eq!(fixture.reconnect("a", 1, resume), Err(Refusal::SessionExpired));
}

#[test]
fn an_eviction_that_precedes_a_cold_start_proves_that_the_actions_were_saved() {
    let mut fixture = Fixture::new();
    let (_, resume, _) = fixture.attach("a", 0, None).unwrap();
    fixture.read_bytes(1, 0);
    fixture.evict_earlier_sessions();
    fixture.world.take_snapshot();
    fixture.begin_history(Cause::ColdStart);
    assert_eq!(fixture.reconnect("a", 1, Some(resume)), Err(Refusal::SessionExpired));
}
