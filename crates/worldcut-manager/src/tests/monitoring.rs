//! What the leader's status and directives say about time, saving and a blocked world.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use worldcut_protocol::protocol::admin::AdminRequest;

use super::{Cluster, SECOND, to_server};

const DAY_MS: u64 = 86_400_000;

/// Returns a running cluster, and the wall clock of its managers.
fn launch_with_clock() -> (Cluster, Arc<AtomicU64>) {
    let (mut cluster, clock) = (Cluster::new(1, 3, 3), Arc::new(AtomicU64::new(10 * DAY_MS)));
    let shared_clock = clock.clone();
    cluster.options.wall_clock = Some(Arc::new(move || shared_clock.load(Ordering::Relaxed)));
    (cluster.create_world(), clock)
}

/// With `has_changes`, the servers report a change that no cut has covered.
fn set_empty_parts(cluster: &mut Cluster, has_changes: bool) {
    for server in (0..3).map(to_server) {
        cluster.edit_server_status(server, move |status| {
            status.has_changes = has_changes;
            status.parts.iter_mut().for_each(|part| part.change_count = 0);
        });
    }
}

#[test]
fn snapshots_are_dated_by_the_corrected_clock() {
    let (mut cluster, clock) = launch_with_clock();
    clock.store(13 * DAY_MS, Ordering::Relaxed);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status().recent_snapshots.last().unwrap().unix_time_ms, 13 * DAY_MS);
}

#[test]
fn the_age_of_a_stalled_snapshot_grows_under_a_new_leader_whose_clock_is_behind() {
    let (mut cluster, clock) = launch_with_clock();
    cluster.edit_server_status(to_server(0), |status| status.parts.clear());
    cluster.run_for(SECOND);
    clock.store(DAY_MS, Ordering::Relaxed);
    cluster.kill_node(cluster.get_leader());
    cluster.run_for(10 * SECOND);
    let age_ms = cluster.get_status().milliseconds_since_snapshot;
    assert!((5_000..12_000).contains(&age_ms), "{age_ms}");
}

#[test]
fn a_world_is_not_idle_until_its_last_snapshot_is_committed() {
    let mut cluster = Cluster::launch(3, 3);
    let leader = cluster.get_leader();
    for manager in cluster.list_followers().into_iter().chain([leader]) {
        cluster.disk_delays.insert(manager, SECOND / 2);
    }
    set_empty_parts(&mut cluster, false);
    for _ in 0..200 {
        let status = cluster.get_status();
        if status.is_idle {
            return assert_eq!(status.newest_complete_snapshot, cluster.newest.cut);
        }
    }
    panic!("the world does not become idle");
}

#[test]
fn a_change_ends_idleness_before_the_next_cut_is_due() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.settings.snapshot.interval_ms = 5_000;
    cluster.start_all();
    set_empty_parts(&mut cluster, false);
    cluster.run_until(30 * SECOND, |it| {
        it.newest.complete > 0 && it.nodes[&to_server(0)].directive.is_idle
    });
    cluster.run_for(SECOND / 2);
    assert!(cluster.get_status().is_idle);
    set_empty_parts(&mut cluster, true);
    cluster.run_for(SECOND / 2);
    assert!(!cluster.get_status().is_idle);
}

#[test]
fn the_backup_of_a_changing_world_is_as_old_as_its_snapshot() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.edit_server_status(to_server(0), |status| status.parts.clear());
    cluster.run_for(10 * SECOND);
    let newest = cluster.get_status().recent_snapshots.pop().unwrap();
    cluster.run_request(AdminRequest::RecordBackup {
        id: newest.id,
        unix_time_ms: newest.unix_time_ms,
    });
    let age_ms = cluster.get_status().backup_age_ms;
    assert!(age_ms > Some(9_000), "{age_ms:?}");
}

#[test]
fn a_repeated_backup_keeps_its_age_after_the_clock_is_stepped_back() {
    let (mut cluster, clock) = launch_with_clock();
    cluster.edit_server_status(to_server(0), |status| status.parts.clear());
    cluster.run_for(10 * SECOND);
    let newest = cluster.get_status().recent_snapshots.pop().unwrap();
    let (id, unix_time_ms) = (newest.id, newest.unix_time_ms);
    cluster.run_request(AdminRequest::RecordBackup { id, unix_time_ms });
    clock.store(DAY_MS, Ordering::Relaxed);
    cluster.run_for(SECOND);
    cluster.run_request(AdminRequest::RecordBackup { id, unix_time_ms });
    let age_ms = cluster.get_status().backup_age_ms.unwrap();
    assert!((9_000..20_000).contains(&age_ms), "{age_ms}");
}
