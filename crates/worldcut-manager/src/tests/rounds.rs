//! The conditions for cutting, sealing and completing a snapshot.

use worldcut_protocol::audit::Tally;
use worldcut_protocol::protocol::admin::ClusterState;
use worldcut_protocol::protocol::control::{BatchCounts, MAX_OPEN_SNAPSHOTS, ServerStatus};

use super::{Cluster, SECOND, to_server, to_store};
use crate::rounds::USUAL_OPEN_SNAPSHOTS;

#[test]
fn a_new_world_waits_for_every_server_and_runs_only_once_it_is_saved() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.start_all();
    cluster.kill_node(to_server(2));
    cluster.run_for(5 * SECOND);
    let status = cluster.get_status();
    assert_eq!((status.state, status.placement), (ClusterState::Starting, None));
    assert!(status.warnings.contains(&"waiting for server-2".to_string()));
    cluster.edit_server_status(to_server(2), |status| status.parts.clear());
    cluster.start_node(to_server(2));
    cluster.run_for(60 * SECOND);
    assert_eq!((cluster.newest.generation, cluster.newest.sealed), (1, 1));
    assert!(!cluster.nodes[&to_server(0)].directive.is_running);
    cluster.status_edits.clear();
    cluster.expect_progress(SECOND);
    assert!(cluster.nodes[&to_server(0)].directive.is_running);
}

#[test]
fn a_total_is_the_sum_of_the_counts_of_every_server() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.edit_server_status(to_server(0), |status| status.batch_counts.clear());
    cluster.expect_no_progress(SECOND);
    let cut = cluster.newest.cut;
    assert!(!cluster.nodes[&to_server(1)].totals.contains_key(&cut));
    cluster.edit_server_status(to_server(0), |status| set_batch_counts(status, &[0, 2, 5]));
    cluster.edit_server_status(to_server(1), |status| set_batch_counts(status, &[0, 0, 1]));
    cluster.loss_probability = 0.2;
    cluster.expect_progress(5 * SECOND);
    let get_total = |index| cluster.nodes[&to_server(index)].totals[&(cut + 1)].batch_count;
    assert_eq!([0, 1, 2].map(get_total), [0, 2, 6]);
}

fn set_batch_counts(status: &mut ServerStatus, counts: &[u32]) {
    for reported in &mut status.batch_counts {
        *reported = BatchCounts::new(reported.epoch, counts);
    }
}

#[test]
fn messages_that_never_arrive_end_in_a_rollback() {
    let mut cluster = Cluster::launch(3, 3);
    let cut = cluster.newest.cut;
    cluster.edit_server_status(to_server(0), move |status| {
        if status.generation == 1 {
            status.sealed = status.sealed.min(cut);
            status.parts.retain(|part| part.epoch <= cut);
        }
    });
    cluster.run_for(SECOND);
    assert_eq!(cluster.newest.sealed, cut);
    cluster.expect_progress(70 * SECOND);
    assert!(cluster.get_status().rollbacks[0].cause.contains("messages are still missing"));
}

#[test]
fn a_duplicated_or_substituted_message_causes_a_rollback() {
    for in_flight in [Tally::from_id(7), Tally { count: 0, digest: 1 }] {
        let mut cluster = Cluster::launch(3, 3);
        let cut = cluster.newest.cut;
        cluster.edit_server_status(to_server(0), move |status| {
            for part in status.parts.iter_mut().filter(|part| part.epoch > cut) {
                if status.generation == 1 {
                    part.audit.in_flight = in_flight;
                }
            }
        });
        cluster.expect_progress(SECOND);
        assert_eq!((cluster.newest.generation, cluster.get_placement().base), (2, cut));
    }
}

#[test]
fn a_failed_audit_rolls_back_and_halts_the_world_if_it_recurs() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.edit_server_status(to_server(1), |status| {
        status.parts.iter_mut().for_each(|part| part.audit.actual.items = Tally::from_id(7));
    });
    cluster.expect_no_progress(5 * SECOND);
    assert_eq!(cluster.newest.generation, 3);
    assert!(!cluster.nodes[&to_server(0)].directive.is_running);
    cluster.kill_node(cluster.get_leader());
    cluster.status_edits.clear();
    cluster.expect_no_progress(2 * SECOND);
    cluster.expect_blocked("audit of items failed");
    (0..3).for_each(|index| cluster.start_node(to_server(index)));
    cluster.expect_progress(SECOND);
}

#[test]
fn open_snapshots_are_bounded_and_their_epochs_are_never_reused() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.edit_server_status(to_server(0), |status| status.parts.clear());
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.newest.cut, cluster.newest.complete + USUAL_OPEN_SNAPSHOTS);
    cluster.edit_server_status(to_server(0), |status| {
        status.parts.clear();
        status.needs_cut = true;
    });
    cluster.run_for(SECOND);
    assert_eq!(cluster.newest.cut, cluster.newest.complete + MAX_OPEN_SNAPSHOTS - 2);
    cluster.edit_server_status(to_server(0), |status| {
        status.parts.clear();
        (status.needs_cut, status.needs_repair_cut) = (true, true);
    });
    cluster.run_for(2 * SECOND);
    let cut = cluster.newest.cut;
    assert_eq!(cut, cluster.newest.complete + MAX_OPEN_SNAPSHOTS);
    cluster.kill_node(cluster.get_leader());
    cluster.kill_node(to_server(0));
    cluster.expect_progress(SECOND);
    assert!(cluster.get_placement().first_epoch > cut);
}

#[test]
fn cuts_wait_for_no_status_and_grow_further_apart_while_none_completes() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.settings.snapshot.interval_ms = 50;
    cluster.start_all();
    cluster.run_for(2 * SECOND);
    cluster.edit_server_status(to_server(0), |status| status.sequence = 0);
    cluster.run_for(SECOND / 20 * USUAL_OPEN_SNAPSHOTS as u32);
    let open_count = cluster.newest.cut - cluster.newest.complete;
    assert!((8..USUAL_OPEN_SNAPSHOTS).contains(&open_count), "open_count = {open_count}");
}

#[test]
fn a_new_leader_cuts_once_but_only_after_every_member_has_its_term() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.settings.snapshot.interval_ms = 300_000;
    cluster.start_all();
    cluster.run_for(2 * SECOND);
    let (cut, term) = (cluster.newest.cut, cluster.newest.term);
    cluster.edit_server_status(to_server(2), move |status| status.term = term);
    cluster.kill_node(cluster.get_leader());
    cluster.run_for(SECOND);
    assert_eq!((cluster.newest.cut, cluster.newest.term), (cut, term + 1));
    cluster.status_edits.clear();
    cluster.run_for(5 * SECOND);
    assert_eq!((cluster.newest.complete, cluster.newest.generation), (cut + 1, 1));
}

#[test]
fn an_idle_world_is_cut_only_when_it_changes() {
    let mut cluster = Cluster::launch(3, 3);
    for server in (0..3).map(to_server) {
        cluster.edit_server_status(server, |status| {
            status.has_changes = false;
            status.parts.iter_mut().for_each(|part| part.change_count = 0);
        });
    }
    cluster.run_for(SECOND);
    let sync_count = cluster.disks[&cluster.get_leader()].get_sync_count();
    cluster.expect_no_progress(10 * SECOND);
    assert_eq!(cluster.disks[&cluster.get_leader()].get_sync_count(), sync_count);
    assert!(cluster.nodes[&to_server(0)].directive.is_idle);
    cluster.status_edits.remove(&to_server(2));
    cluster.expect_progress(SECOND / 4);
}

#[test]
fn stores_receive_each_completion_without_waiting_for_a_heartbeat() {
    let mut cluster = Cluster::launch(3, 3);
    for _ in 0..10 {
        let complete = cluster.newest.complete;
        cluster.run_for(SECOND / 50);
        assert!(cluster.nodes[&to_store(0)].newest_known.1 >= complete);
    }
}

#[test]
fn one_snapshot_is_open_while_a_server_has_a_large_backlog() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.edit_server_status(to_server(0), |status| status.has_large_backlog = true);
    cluster.expect_progress(SECOND);
    cluster.edit_server_status(to_server(1), |status| status.parts.clear());
    cluster.run_for(SECOND);
    assert_eq!(cluster.newest.cut, cluster.newest.complete + 1);
}
