//! Restores that are concurrent, interrupted, or of a world with unsaved play.

use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::protocol::control::LoadFailure;
use worldcut_protocol::protocol::store_status::{ReplicaState, StoreStatus};

use super::{build_create_request, expect_failure, expect_snapshot, list_named};
use crate::tests::{Cluster, SECOND, to_server, to_store};

fn create_named(cluster: &mut Cluster, name: &str) -> Epoch {
    expect_snapshot(cluster.run_request(build_create_request(false, name))).id
}

/// Starts the restore of snapshot `id`, which a server does not load until `status_edits` is cleared.
fn start_unfinished_restore(cluster: &mut Cluster, request_id: u64, id: Epoch) {
    cluster.edit_server_status(to_server(0), |status| status.is_loaded &= status.generation == 1);
    cluster.ask_managers(request_id, &AdminRequest::RestoreSnapshot { id });
    cluster.run_until(SECOND, |cluster| cluster.get_placement().base == id);
}

#[test]
fn a_restore_first_saves_the_play_since_the_last_periodic_snapshot() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.settings.snapshot.interval_ms = 300_000;
    cluster.start_all();
    cluster.run_for(2 * SECOND);
    let request = AdminRequest::CreateSnapshot { is_full: false, is_retained: false, name: None };
    let id = expect_snapshot(cluster.run_request(request)).id;
    cluster.run_for(5 * SECOND);
    let cut = cluster.newest.cut;
    expect_snapshot(cluster.run_request(AdminRequest::RestoreSnapshot { id }));
    let [(replaced_id, _)] = list_named(&mut cluster)[..] else { panic!("expected one name") };
    assert!(replaced_id > cut, "replaced_id = {replaced_id}, cut = {cut}");
    assert_eq!(cluster.get_placement().base, id);
}

#[test]
fn a_snapshot_that_is_created_during_a_restore_is_not_the_one_of_the_replaced_world() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.settings.snapshot.interval_ms = 300_000;
    cluster.start_all();
    cluster.run_for(2 * SECOND);
    let id = create_named(&mut cluster, "old");
    // Neither request gets its cut before the other has arrived.
    cluster.edit_server_status(to_server(0), |status| {
        (status.has_large_backlog, status.parts) = (true, Vec::new());
    });
    let unretained =
        AdminRequest::CreateSnapshot { is_full: false, is_retained: false, name: None };
    let (create, restore) =
        (build_create_request(false, "new"), AdminRequest::RestoreSnapshot { id });
    for (request_id, request) in [(3, unretained), (2, create), (1, restore)] {
        cluster.ask_managers(request_id, &request);
        cluster.run_for(SECOND / 2);
    }
    cluster.status_edits.clear();
    expect_snapshot(cluster.finish_request(1, AdminRequest::RestoreSnapshot { id }));
    let names = Vec::from_iter(list_named(&mut cluster).into_iter().map(|(_, name)| name));
    assert_eq!(names, ["old", "new", &format!("before-restore-of-{id}")]);
}

#[test]
fn repeated_requests_for_snapshots_do_not_delay_a_restore() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.settings.snapshot.interval_ms = 300_000;
    cluster.start_all();
    cluster.run_for(2 * SECOND);
    let id = create_named(&mut cluster, "old");
    // Two requests arrive in each round, so they soon wait for every snapshot that can be open.
    let has_started = (100..250).any(|request_id| {
        cluster.edit_server_status(to_server(0), move |status| {
            status.parts.retain(|part| part.epoch <= id + (request_id - 100) / 2);
        });
        cluster.ask_managers(request_id, &build_create_request(false, "new"));
        if request_id >= 140 {
            cluster.ask_managers(1, &AdminRequest::RestoreSnapshot { id });
        }
        cluster.run_for(SECOND / 20);
        cluster.get_placement().base == id
    });
    assert!(has_started, "the restore has not started");
}

#[test]
fn a_world_that_cannot_save_is_restored_after_a_timeout_unless_the_command_was_interrupted() {
    for is_interrupted in [false, true] {
        let mut cluster = Cluster::launch(3, 3);
        let id = create_named(&mut cluster, "old");
        cluster.edit_server_status(to_server(0), |status| {
            status.parts.retain(|_| status.generation > 1);
        });
        cluster.run_for(SECOND);
        for _ in 0..if is_interrupted { 5 } else { 25 } {
            cluster.ask_managers(1, &AdminRequest::RestoreSnapshot { id });
            cluster.run_for(SECOND);
        }
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.get_placement().base == id, !is_interrupted);
        cluster.status_edits.clear();
        cluster.expect_progress(SECOND);
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_placement().base == id, !is_interrupted);
    }
}

#[test]
fn a_change_of_the_leader_does_not_extend_the_wait_of_a_restore() {
    let mut cluster = Cluster::launch(3, 3);
    let id = create_named(&mut cluster, "old");
    cluster.edit_server_status(to_server(0), |status| {
        status.parts.retain(|_| status.generation > 1);
    });
    cluster.run_for(SECOND);
    let start_s = (0..60).find(|elapsed_s| {
        if *elapsed_s == 15 {
            cluster.kill_node(cluster.get_leader());
        }
        cluster.ask_managers(1, &AdminRequest::RestoreSnapshot { id });
        cluster.run_for(SECOND);
        cluster.get_placement().base == id
    });
    assert!(start_s.expect("the restore starts") < 28, "the new leader has restarted the wait");
}

#[test]
fn a_restore_lets_the_replaced_world_be_saved_although_commits_take_over_a_second() {
    let mut cluster = Cluster::launch(3, 3);
    let id = create_named(&mut cluster, "old");
    let managers = cluster.list_followers().into_iter().chain([cluster.get_leader()]);
    cluster
        .disk_delays
        .extend(Vec::from_iter(managers).into_iter().map(|it| (it, SECOND * 11 / 10)));
    cluster.run_for(5 * SECOND);
    let cut = cluster.newest.cut;
    cluster.edit_server_status(to_server(0), |status| status.parts.clear());
    let save_s = (0..18).find(|elapsed_s| {
        if *elapsed_s == 6 {
            cluster.status_edits.clear();
        }
        cluster.ask_managers(1, &AdminRequest::RestoreSnapshot { id });
        cluster.run_for(SECOND);
        cluster.newest.complete > cut
    });
    assert!(save_s.is_some(), "no snapshot after {cut} has completed");
}

#[test]
fn a_superseded_restore_fails_and_does_not_count_for_a_request_to_restore_once() {
    let mut cluster = Cluster::launch(3, 3);
    let [first, second] = ["first", "second"].map(|name| create_named(&mut cluster, name));
    start_unfinished_restore(&mut cluster, 1, first);
    let restore_once = AdminRequest::RestoreSnapshotOnce { id: first };
    cluster.ask_managers(2, &restore_once);
    cluster.run_for(SECOND / 5);
    start_unfinished_restore(&mut cluster, 3, second);
    cluster.status_edits.clear();
    expect_snapshot(cluster.finish_request(3, AdminRequest::RestoreSnapshot { id: second }));
    let reply = cluster.finish_request(1, AdminRequest::RestoreSnapshot { id: first });
    expect_failure(reply, "superseded");
    expect_failure(cluster.finish_request(2, restore_once), "superseded");
    assert_eq!(cluster.get_placement().base, second);
}

#[test]
fn a_snapshot_whose_only_restore_was_superseded_is_restored_once() {
    let mut cluster = Cluster::launch(3, 3);
    let [first, second] = ["first", "second"].map(|name| create_named(&mut cluster, name));
    start_unfinished_restore(&mut cluster, 1, first);
    start_unfinished_restore(&mut cluster, 2, second);
    cluster.status_edits.clear();
    cluster.expect_progress(SECOND);
    expect_snapshot(cluster.run_request(AdminRequest::RestoreSnapshotOnce { id: first }));
    assert_eq!(cluster.get_placement().base, first);
}

#[test]
fn a_snapshot_that_no_running_store_has_is_not_restored() {
    let mut cluster = Cluster::launch(3, 3);
    let id = create_named(&mut cluster, "lost");
    for store in (0..3).map(to_store) {
        cluster.edit_store_status(store, move |status| {
            status.replicas.entry(0).or_default().add_missing_pin(id, Some(&[]));
        });
    }
    cluster.run_for(SECOND);
    let reply = cluster.run_request(AdminRequest::RestoreSnapshot { id });
    expect_failure(reply, "no running store has all of");
    assert_eq!(cluster.get_placement().generation, 1);
}

#[test]
fn a_running_world_is_not_replaced_by_a_snapshot_that_no_store_has_confirmed() {
    let mut cluster = Cluster::launch(3, 3);
    let id = create_named(&mut cluster, "old");
    for store in (0..3).map(to_store) {
        cluster.edit_store_status(store, |status| _ = status.replicas.remove(&1));
    }
    cluster.run_for(SECOND);
    let request = AdminRequest::RestoreSnapshot { id };
    for _ in 0..18 {
        cluster.ask_managers(1, &request);
        cluster.run_for(SECOND);
    }
    assert_eq!(cluster.get_placement().generation, 1);
    expect_failure(cluster.finish_request(1, request.clone()), "have not confirmed");

    cluster.status_edits.remove(&to_store(0));
    expect_snapshot(cluster.run_request(request));
    assert_eq!(cluster.get_placement().base, id);
}

/// Repeats the restore of snapshot `id` until shortly before its timeout, and expects a refusal.
fn expect_refusal(cluster: &mut Cluster, id: Epoch, text: &str) {
    let (request, base) = (AdminRequest::RestoreSnapshot { id }, cluster.get_placement().base);
    for _ in 0..18 {
        cluster.ask_managers(1, &request);
        cluster.run_for(SECOND);
    }
    assert_eq!(cluster.get_placement().base, base, "the restore has started");
    expect_failure(cluster.finish_request(1, request), text);
}

/// Makes every store lack the newest snapshot of `groups`, and have only `pins` of them.
fn lose_newest_snapshot(cluster: &mut Cluster, groups: &'static [u32], pins: &[Epoch]) {
    for store in (0..3).map(to_store) {
        let missing_pins = (0..1000).filter(|id| !pins.contains(id)).collect();
        let state = ReplicaState { missing_pins, ..ReplicaState::default() };
        cluster.edit_store_status(store, move |status| {
            status.replicas.extend(groups.iter().map(|group| (*group, state.clone())));
        });
    }
    cluster.run_for(SECOND);
}

/// Reports `group` as in sync, but one snapshot behind.
fn omit_newest_snapshot(status: &mut StoreStatus, group: u32) {
    status.recent_epoch = status.newest_known.1 - 1;
    status.replicas.entry(group).or_default().newest_epoch = Some(status.recent_epoch);
}

/// Blocks the world, because server 0 can load none of its shards.
fn lose_loaded_shards(cluster: &mut Cluster) {
    let placement = cluster.get_placement();
    let shards = placement.topology.map.list_shards();
    let shards = Vec::from_iter(shards.filter(|it| placement.get_owner(*it, 0) == to_server(0)));
    cluster.edit_server_status(to_server(0), move |status| {
        if status.generation == 1 {
            (status.is_loaded, status.missing_shards) = (false, shards.clone());
        }
    });
    cluster.run_for(SECOND);
    cluster.expect_blocked("no store can supply");
}

#[test]
fn a_restore_frees_no_shard_whose_only_running_store_lacks_it() {
    let mut cluster = Cluster::launch(3, 3);
    let id = create_named(&mut cluster, "old");
    lose_newest_snapshot(&mut cluster, &[1], &[id]);
    [1, 2].into_iter().for_each(|index| cluster.kill_node(to_store(index)));
    expect_refusal(&mut cluster, id, "stop server-2 to give those shards up");
}

#[test]
fn a_store_that_lags_does_not_confirm_the_replaced_world() {
    let edits: [fn(&mut StoreStatus); 3] = [
        |status| omit_newest_snapshot(status, 1),
        |status| {
            (0..3).for_each(|group| omit_newest_snapshot(status, group));
            status.newest_known.1 -= 1;
        },
        |status| status.placement_version -= 1,
    ];
    for edit in edits {
        let mut cluster = Cluster::launch(3, 3);
        let id = create_named(&mut cluster, "old");
        lose_newest_snapshot(&mut cluster, &[1], &[id]);
        cluster.edit_store_status(to_store(0), edit);
        cluster.run_for(SECOND);
        expect_refusal(&mut cluster, id, "stop server-2 to give those shards up");
        cluster.expect_progress(4 * SECOND);
    }
}

#[test]
fn a_restore_of_a_blocked_world_frees_no_shard_of_a_snapshot_that_can_still_be_saved() {
    let mut cluster = Cluster::launch(3, 3);
    let id = create_named(&mut cluster, "old");
    lose_newest_snapshot(&mut cluster, &[1], &[id]);
    cluster.edit_server_status(to_server(0), |status| {
        (status.is_loaded, status.load_error) = (
            false,
            Some(LoadFailure::Import { shard: Default::default(), cause: "timed out".into() }),
        );
    });
    cluster.run_for(SECOND);
    cluster.expect_blocked("cannot import");
    expect_refusal(&mut cluster, id, "stop server-2 to give those shards up");
}

#[test]
fn the_remaining_shards_of_a_blocked_world_are_freed_only_for_a_confirmed_snapshot() {
    let mut cluster = Cluster::launch(3, 3);
    let id = create_named(&mut cluster, "old");
    lose_newest_snapshot(&mut cluster, &[0, 1], &[]);
    lose_loaded_shards(&mut cluster);
    expect_refusal(&mut cluster, id, "have not confirmed that they have all of snapshot");
    lose_newest_snapshot(&mut cluster, &[0, 1], &[id]);
    expect_snapshot(cluster.finish_request(1, AdminRequest::RestoreSnapshot { id }));
}

#[test]
fn a_snapshot_that_is_not_retained_stays_while_its_restore_waits_for_the_stores() {
    let mut cluster = Cluster::launch(3, 3);
    // One slow snapshot makes the timeout of the restore exceed a lease.
    cluster.edit_server_status(to_server(0), |status| status.parts.clear());
    cluster.run_for(20 * SECOND);
    cluster.status_edits.clear();
    cluster.expect_progress(SECOND);
    let AdminReply::Pinned { snapshot, .. } =
        cluster.run_request(AdminRequest::PinSnapshot { id: None })
    else {
        panic!("expected a pinned snapshot");
    };
    let request = AdminRequest::RestoreSnapshot { id: snapshot.id };
    (0..3).for_each(|it| cluster.edit_store_status(to_store(it), |it| it.replicas.clear()));
    cluster.run_for(SECOND / 2);
    for _ in 0..80 {
        cluster.ask_managers(1, &request);
        cluster.run_for(SECOND);
    }
    cluster.status_edits.clear();
    expect_snapshot(cluster.finish_request(1, request));
    assert_eq!(cluster.get_placement().base, snapshot.id);
}

#[test]
fn a_restore_that_began_during_a_rollback_waits_anew_for_the_stores() {
    let mut cluster = Cluster::launch(3, 3);
    let request = AdminRequest::RestoreSnapshot { id: create_named(&mut cluster, "old") };
    cluster.edit_server_status(to_server(0), |status| status.is_loaded &= status.generation == 1);
    cluster.kill_node(to_server(2));
    cluster.run_until(10 * SECOND, |cluster| cluster.get_placement().generation == 2);
    for index in 0..3 {
        cluster.edit_store_status(to_store(index), |status| omit_newest_snapshot(status, 0));
    }
    let expect_pending = |cluster: &mut Cluster, repeat_count| {
        for _ in 0..repeat_count {
            let replies = cluster.ask_managers(1, &request);
            assert!(!replies.iter().any(|it| matches!(it, AdminReply::Failed(_))), "{replies:?}");
            cluster.run_for(SECOND / 4);
        }
    };
    expect_pending(&mut cluster, 1);
    // The world runs again, and its next snapshot outlasts the first wait for the stores.
    cluster.edit_server_status(to_server(0), |status| status.parts.clear());
    expect_pending(&mut cluster, 12);
    cluster.status_edits.remove(&to_server(0));
    expect_pending(&mut cluster, 3);
    cluster.status_edits.clear();
    expect_snapshot(cluster.finish_request(1, request));
}

#[test]
fn a_restore_beside_many_retained_snapshots_does_not_wait_for_the_periodic_repeat_of_the_record() {
    let mut cluster = Cluster::launch(3, 3);
    let ids = Vec::from_iter((0..400).map(|index| create_named(&mut cluster, &index.to_string())));
    let (stores, leader) = ([0, 1, 2].map(to_store), cluster.get_leader());
    for store in stores {
        cluster.edit_store_status(store, |status| status.inventory = None);
    }
    for (id, is_record_lost, timeout) in [(ids[0], false, SECOND / 4), (ids[1], true, 2 * SECOND)] {
        let request = AdminRequest::RestoreSnapshot { id };
        let message = Message::AdminRequest { request_id: id, request: request.clone() };
        cluster.send_message(NodeId::new(Role::Tool, 0), leader, message);
        cluster.run_until(SECOND, |cluster| cluster.get_placement().base == id);
        if is_record_lost {
            stores.into_iter().for_each(|store| cluster.clear_inbox(store));
        }
        let start_time = cluster.now;
        expect_snapshot(cluster.finish_request(id, request));
        let duration = cluster.now - start_time;
        assert!(duration < timeout, "is_record_lost = {is_record_lost}, duration = {duration:?}");
    }
}
