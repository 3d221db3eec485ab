//! Requests that are repeated after many other operations have finished.

use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};

use super::{build_create_request, expect_failure, expect_snapshot, list_named};
use crate::tests::{Cluster, SECOND, to_server, to_store};

fn finish_other_operations(cluster: &mut Cluster, mut run_between: impl FnMut(&mut Cluster)) {
    for _ in 0..300 {
        let reply = cluster.run_request(AdminRequest::RecordBackup { id: 1, unix_time_ms: 0 });
        assert!(matches!(reply, AdminReply::Done), "{reply:?}");
        run_between(cluster);
    }
}

#[test]
fn a_restore_whose_reply_waits_for_the_stores_runs_once() {
    let mut cluster = Cluster::launch(3, 3);
    let id = expect_snapshot(cluster.run_request(build_create_request(false, "a"))).id;
    for store in (0..3).map(to_store) {
        cluster.edit_store_status(store, |status| status.highest_synced_pin = 0);
    }
    let restore = AdminRequest::RestoreSnapshot { id };
    finish_other_operations(&mut cluster, |cluster| drop(cluster.ask_managers(1, &restore)));
    cluster.status_edits.clear();
    expect_snapshot(cluster.finish_request(1, restore));
    assert_eq!(cluster.get_placement().generation, 2);
}

#[test]
fn a_repeat_at_a_new_leader_has_no_effect_after_many_other_operations() {
    let mut cluster = Cluster::launch(3, 3);
    let id = expect_snapshot(cluster.run_request(build_create_request(false, "a"))).id;
    let requests = [
        (1, AdminRequest::RestoreSnapshot { id }),
        (2, build_create_request(false, "b")),
        (3, AdminRequest::DeleteSnapshot { id }),
        (4, AdminRequest::CreateSnapshot { is_full: true, is_retained: false, name: None }),
    ];
    let run_requests = |cluster: &mut Cluster| {
        let replies = requests.clone().map(|(id, request)| cluster.finish_request(id, request));
        (format!("{replies:?}"), list_named(cluster))
    };
    let expected = run_requests(&mut cluster);
    cluster.kill_node(cluster.get_leader());
    finish_other_operations(&mut cluster, |_| {});
    assert_eq!(run_requests(&mut cluster), expected);
}

fn launch_with_long_snapshot_interval() -> Cluster {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.settings.snapshot.interval_ms = 300_000;
    cluster.start_all();
    cluster.run_for(2 * SECOND);
    cluster
}

#[test]
fn a_result_that_is_not_among_the_newest_expires_after_ten_to_twenty_minutes() {
    let mut cluster = launch_with_long_snapshot_interval();
    let id = expect_snapshot(cluster.run_request(build_create_request(false, "a"))).id;
    let delete = AdminRequest::DeleteSnapshot { id };
    cluster.finish_request(1, delete.clone());
    finish_other_operations(&mut cluster, |_| {});
    cluster.run_for(600 * SECOND);
    assert!(matches!(cluster.finish_request(1, delete.clone()), AdminReply::Done));
    cluster.run_for(600 * SECOND);
    expect_failure(cluster.finish_request(1, delete), "is not retained");
}

/// Wraps `request` as a tool does.
fn wrap_request(cluster: &mut Cluster, request: AdminRequest) -> AdminRequest {
    assert!(request.must_run_once());
    match cluster.run_request(AdminRequest::GetSequence) {
        AdminReply::Sequence(sequence) => AdminRequest::Once { sequence, request: request.into() },
        reply => panic!("unexpected {reply:?}"),
    }
}

#[test]
fn a_repeat_has_no_effect_after_its_result_has_expired() {
    let mut cluster = launch_with_long_snapshot_interval();
    let id = expect_snapshot(cluster.run_request(build_create_request(false, "a"))).id;
    let restore = wrap_request(&mut cluster, AdminRequest::RestoreSnapshot { id });
    expect_snapshot(cluster.finish_request(1, restore.clone()));
    finish_other_operations(&mut cluster, |_| {});
    let delayed = wrap_request(&mut cluster, build_create_request(false, "b"));
    cluster.run_for(1200 * SECOND);
    assert_eq!(cluster.get_placement().generation, 2);
    expect_failure(cluster.finish_request(1, restore), "may already have taken effect");
    assert_eq!(cluster.get_placement().generation, 2);
    expect_snapshot(cluster.finish_request(2, delayed));
}

#[test]
fn a_repeated_drain_or_undrain_does_not_undo_a_later_command() {
    let (mut cluster, server) = (Cluster::launch(3, 3), to_server(1));
    let [drain, undrain] =
        [AdminRequest::DrainServer { server }, AdminRequest::UndrainServer { server }];
    for (id, first, later) in [(1, &drain, &undrain), (2, &undrain, &drain)] {
        cluster.run_request(later.clone());
        let first = wrap_request(&mut cluster, first.clone());
        assert!(matches!(cluster.finish_request(id, first.clone()), AdminReply::Done));
        cluster.run_request(later.clone());
        expect_failure(cluster.finish_request(id, first), "asked for the opposite");
        assert_eq!(cluster.get_status().nodes[&server].is_drained, id == 2);
    }
}

#[test]
fn a_read_in_a_request_for_one_execution_is_refused() {
    let request = AdminRequest::Once { sequence: 0, request: AdminRequest::GetStatus.into() };
    expect_failure(Cluster::launch(3, 3).run_request(request), "is not valid");
}
