//! Once a store has reported to a recovery, the old leader can complete nothing on it.

use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::Directive;

use super::cluster::Cluster;
use super::{SECOND, build_cluster};

/// Sends store 0 the directive of a leader that has no generation yet.
fn start_recovery(cluster: &mut Cluster) {
    cluster.post_message(0, Message::Directive(Directive { term: 2, ..Directive::default() }));
}

#[test]
fn a_store_that_reports_to_a_recovery_acknowledges_no_write_of_the_old_generation() {
    let mut cluster = build_cluster(1, 5);
    let delta = cluster.build_snapshot(false);
    cluster.post_write(&[0], &delta);
    start_recovery(&mut cluster);
    for _ in 0..5 {
        assert!(cluster.send_write(&[0], &delta).is_empty());
    }
    assert!(cluster.get_status(0).inventory.is_some());
}

#[test]
fn the_fence_outlasts_a_restart_and_ends_with_a_later_leader() {
    let mut cluster = build_cluster(2, 5);
    start_recovery(&mut cluster);
    cluster.run_for(SECOND);
    cluster.start_store(0);
    cluster.run_for(SECOND);
    let delta = cluster.build_snapshot(false);
    assert!(cluster.send_write(&[0], &delta).is_empty());
    let (generation, placement_version) = (cluster.placement.generation, cluster.placement.version);
    let complete = cluster.complete;
    let directive =
        Directive { term: 3, generation, placement_version, complete, ..Directive::default() };
    cluster.post_message(0, Message::Directive(directive));
    assert!(!cluster.send_write(&[0], &delta).is_empty());
}

#[test]
fn the_fence_outlasts_a_start_at_which_its_file_cannot_be_read() {
    let mut cluster = build_cluster(2, 5);
    start_recovery(&mut cluster);
    cluster.run_for(SECOND);
    cluster.disks[0].set_unreadable("recovery", 0..u64::MAX);
    cluster.start_store(0);
    let delta = cluster.build_snapshot(false);
    for _ in 0..2 {
        cluster.run_for(4 * SECOND);
        assert!(cluster.send_write(&[0], &delta).is_empty());
        cluster.disks[0].set_unreadable("", 0..0);
    }
    cluster.run_for(4 * SECOND);
    assert!(cluster.get_status(0).disk_error.is_some_and(|error| error.contains("fenced")));
}

#[test]
fn the_fence_outlasts_a_start_at_which_its_file_is_misread() {
    let mut cluster = build_cluster(2, 5);
    start_recovery(&mut cluster);
    cluster.run_for(SECOND);
    cluster.disks[0].corrupt_byte("recovery", 20);
    cluster.start_store(0);
    // This flips the bit back.
    cluster.disks[0].corrupt_byte("recovery", 20);
    cluster.run_for(4 * SECOND);
    assert!(cluster.get_status(0).disk_error.is_some_and(|error| error.contains("fenced")));
}

#[test]
fn a_store_keeps_every_epoch_that_it_has_reported_to_a_recovery() {
    for is_recovering in [false, true] {
        let mut cluster = Cluster::new(3);
        cluster.settings.merge_delay_ms = 5_000;
        cluster.start_store(0);
        cluster.complete_snapshots(100);
        if is_recovering {
            start_recovery(&mut cluster);
        }
        cluster.run_for(SECOND / 10);
        let first_delta = 2;
        assert!(cluster.can_restore(&[0], first_delta));
        let reported = cluster.get_status(0).inventory.map(|it| it.epochs);
        cluster.run_for(60 * SECOND);
        assert_eq!(cluster.get_status(0).inventory.map(|it| it.epochs), reported);
        assert_eq!(cluster.can_restore(&[0], first_delta), is_recovering);
    }
}
