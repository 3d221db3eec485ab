//! The failure detector suspects no node for a fault of the leader, or for reordered messages.

use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::control::ServerStatus;
use worldcut_protocol::settings::FailureSettings;
use worldcut_protocol::topology::Topology;

use super::cluster::Cluster;
use super::{SECOND, to_server};
use crate::health::Health;

/// Returns a detector to which servers 0 and 1 have just reported.
fn build_health() -> Health {
    let mut health = Health::new(Time::ZERO, &FailureSettings::default());
    (0..2).for_each(|index| record_status(&mut health, index, 1));
    health
}

fn record_status(health: &mut Health, index: u32, sequence: u64) {
    health.record_server(to_server(index), ServerStatus { sequence, ..ServerStatus::default() });
}

fn run_clock(health: &mut Health, second_count: u32) {
    (1..=20 * second_count).for_each(|index| health.advance_clock(SECOND / 20 * index, true));
}

#[test]
fn a_pause_of_the_leader_is_no_silence_of_a_server() {
    let mut health = build_health();
    health.advance_clock(10 * SECOND, true);
    assert!(health.is_responsive(to_server(0)));
}

#[test]
fn a_starved_leader_loses_only_the_silent_server_and_in_time() {
    for has_reported in [true, false] {
        let mut health = build_health();
        (0..4 + u32::from(has_reported)).for_each(|index| record_status(&mut health, index, 2));
        // The leader runs once in 400 ms, and reads the status of server 3 only after its poll.
        let loss_time_ms = (400..20_000).step_by(400).find(|&time_ms| {
            (0..3).for_each(|index| record_status(&mut health, index, time_ms));
            health.advance_clock(Time::from_millis(time_ms), true);
            health.adapt_timeout();
            assert!((0..4).all(|index| health.is_responsive(to_server(index))));
            record_status(&mut health, 3, time_ms);
            health.is_lost(to_server(4))
        });
        assert!(loss_time_ms.is_some_and(|it| (2_000..=4_000).contains(&it)), "{loss_time_ms:?}");
    }
}

#[test]
fn a_period_without_any_status_does_not_count_as_silence() {
    let mut health = build_health();
    run_clock(&mut health, 2);
    assert!(health.is_nearly_lost(to_server(1)));
    record_status(&mut health, 0, 2);
    assert!(health.is_responsive(to_server(1)));
}

#[test]
fn neither_a_delayed_refusal_nor_a_delayed_status_reverses_a_start_or_an_exit() {
    let mut health = build_health();
    assert!(!health.record_refusal(to_server(0)));
    run_clock(&mut health, 1);
    assert!(health.record_refusal(to_server(0)));
    health.advance_clock(SECOND + SECOND / 20, true);
    record_status(&mut health, 0, 2);
    assert!(health.has_exited(to_server(0)));
}

#[test]
fn a_new_leader_waits_for_a_nodes_turn_only_while_many_nodes_are_silent() {
    for (node_count, expected_ms) in [(2, 1_550), (3_000, 3_950)] {
        let mut health = Health::new(Time::ZERO, &FailureSettings::default());
        health.inherit_silence([to_server(1)].into_iter(), SECOND / 2);
        let loss_time_ms = (0..5_000).step_by(50).find(|time_ms| {
            health.advance_clock(Time::from_millis(*time_ms), true);
            record_status(&mut health, 0, *time_ms);
            health.adapt_direct_path_timeout(node_count);
            health.is_lost(to_server(1))
        });
        assert_eq!(loss_time_ms, Some(expected_ms));
    }
}

#[test]
fn a_late_status_of_a_removed_server_is_no_restart_of_its_successor() {
    let mut health = build_health();
    health.forget_removed_nodes(&Topology {
        nodes: [].into(),
        ..Cluster::new(1, 3, 3).topology.as_ref().clone()
    });
    let build_status =
        |incarnation| ServerStatus { incarnation, sequence: 2, ..ServerStatus::default() };
    assert!(health.record_server(to_server(0), build_status(7)));
    assert!(!health.record_server(to_server(0), build_status(0)));
    assert_eq!(health.get_incarnation(to_server(0)), Some(7));
}
