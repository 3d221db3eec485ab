//! Servers whose binaries differ.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{Role, ShardId};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterState};
use worldcut_protocol::router::Grid;

use super::{Cluster, SECOND, to_server};

/// Server 0 has just reported that its build cannot read its shard.
fn launch_with_incompatible_owner() -> Cluster {
    let mut cluster = Cluster::launch(3, 3);
    for index in 1..3 {
        cluster.edit_server_status(to_server(index), |status| status.program_hash = Some(1));
    }
    cluster.run_for(SECOND / 5);
    cluster.edit_server_status(to_server(0), |status| {
        (status.program_hash, status.is_loaded) = (Some(2), false);
        status.load_error = Some(super::build_incompatibility());
        status.missing_shards = vec![ShardId(0)];
    });
    cluster
}

#[test]
fn the_cluster_is_not_blocked_while_an_incompatible_owner_is_replaced() {
    for delay_ms in (0..200).step_by(10) {
        let mut cluster = launch_with_incompatible_owner();
        cluster.run_for(Duration::from_millis(delay_ms));
        while cluster.newest.generation == 1 {
            let state = cluster.get_status().state;
            assert!(!matches!(state, ClusterState::Blocked { .. }), "{state:?}");
        }
        cluster.expect_progress(SECOND);
    }
}

#[test]
fn the_status_says_why_an_incompatible_owner_is_banned() {
    let mut cluster = launch_with_incompatible_owner();
    cluster.run_for(SECOND);
    let mut warnings = cluster.get_status().warnings;
    warnings.retain(|warning| warning.contains("is banned"));
    let cause = format!("server-0 cannot take shards: {}", super::build_incompatibility());
    assert_eq!(warnings, [format!("server-0 is banned for now: {cause}")]);
}

fn set_type_hash(cluster: &mut Cluster, indices: Range<u32>, hash: u64) {
    for index in indices {
        cluster.edit_server_status(to_server(index), move |status| {
            (status.program_hash, status.type_hash) = (Some(hash), Some(hash));
        });
    }
}

fn list_members(cluster: &Cluster) -> Vec<u32> {
    cluster.get_placement().members.keys().map(|server| server.index).collect()
}

fn launch_with_type_hash(hash: u64) -> Cluster {
    let mut cluster = Cluster::new(1, 4, 4);
    set_type_hash(&mut cluster, 0..4, hash);
    cluster.create_world()
}

#[test]
fn a_server_with_another_type_hash_does_not_join_a_running_world() {
    let mut cluster = launch_with_type_hash(1);
    for index in 1..4 {
        set_type_hash(&mut cluster, index..index + 1, 2);
        cluster.start_node(to_server(index));
        cluster.run_for(3 * SECOND);
        cluster.expect_progress(SECOND);
    }
    assert_eq!(list_members(&cluster), [0]);
    let warnings = cluster.get_status().warnings;
    assert!(
        warnings.iter().any(|it| it.starts_with("server-3 cannot take shards")),
        "{warnings:?}"
    );

    cluster.kill_node(to_server(0));
    cluster.run_for(30 * SECOND);
    cluster.expect_blocked(REFUSAL);
    cluster.start_node(to_server(0));
    cluster.run_for(SECOND);
    cluster.expect_progress(25 * SECOND);
    assert_eq!(list_members(&cluster), [0]);
}

const SUSPENSION_MS: u64 = 10_000;
const SAVED_SHUTDOWN: AdminRequest =
    AdminRequest::AllowTypeChange { suspension_ms: Some(SUSPENSION_MS) };
const REFUSAL: &str = "has other stored types or handlers than the world's";

/// Kills every node, and starts them with `hash` as the type hash of all servers.
fn restart_with_type_hash(cluster: &mut Cluster, hash: u64) {
    cluster.kill_all();
    set_type_hash(cluster, 0..4, hash);
    cluster.start_all();
    cluster.run_for(8 * SECOND);
}

#[test]
fn each_shutdown_lets_the_next_start_replace_the_type_hash_once() {
    let mut cluster = launch_with_type_hash(1);
    for hash in [2, 3] {
        restart_with_type_hash(&mut cluster, hash);
        cluster.expect_blocked(REFUSAL);
        cluster.run_request(SAVED_SHUTDOWN);
        restart_with_type_hash(&mut cluster, hash);
        cluster.expect_progress(SECOND);
    }
}

#[test]
fn only_a_cold_start_after_a_saved_shutdown_is_no_rollback() {
    for (is_shutdown, is_saved) in [(true, true), (true, false), (false, true)] {
        let mut cluster = launch_with_type_hash(1);
        cluster.expect_progress(SECOND);
        if !is_saved {
            (0..4).for_each(|index| cluster.kill_node(to_server(index)));
            cluster.run_for(5 * SECOND);
        }
        if is_shutdown {
            let suspension_ms = is_saved.then_some(SUSPENSION_MS);
            cluster.run_request(AdminRequest::AllowTypeChange { suspension_ms });
        }
        restart_with_type_hash(&mut cluster, 1);
        let status = cluster.get_status();
        assert_eq!(status.rollbacks.len(), 1);
        let expected_count = usize::from(!(is_shutdown && is_saved));
        assert_eq!(status.list_lossy_rollbacks().count(), expected_count, "{:?}", status.rollbacks);
    }
}

fn count_rollbacks_after_restart(mut cluster: Cluster) -> usize {
    restart_with_type_hash(&mut cluster, 1);
    cluster.get_status().list_lossy_rollbacks().count()
}

#[test]
fn a_failed_shutdown_is_a_rollback_although_snapshots_complete() {
    let mut cluster = launch_with_type_hash(1);
    cluster.expect_progress(SECOND);
    cluster.run_request(AdminRequest::AllowTypeChange { suspension_ms: None });
    assert_eq!(count_rollbacks_after_restart(cluster), 1);
}

#[test]
fn a_saved_shutdown_is_no_rollback_however_old_its_snapshot_is() {
    let mut cluster = launch_with_type_hash(1);
    cluster.expect_progress(SECOND);
    (0..4).for_each(|index| cluster.kill_node(to_server(index)));
    cluster.run_for(20 * SECOND);
    cluster.run_request(SAVED_SHUTDOWN);
    assert_eq!(count_rollbacks_after_restart(cluster), 0);
}

#[test]
fn a_shutdown_that_outlasts_its_suspension_is_a_rollback() {
    for (delay_s, expected_count) in [(8, 0), (12, 1)] {
        let mut cluster = launch_with_type_hash(1);
        cluster.run_request(SAVED_SHUTDOWN);
        cluster.run_for(delay_s * SECOND);
        assert_eq!(count_rollbacks_after_restart(cluster), expected_count, "after {delay_s} s");
    }
}

#[test]
fn an_interrupted_shutdown_allows_no_later_change_of_the_type_hash() {
    let mut cluster = launch_with_type_hash(1);
    cluster.run_request(SAVED_SHUTDOWN);
    cluster.run_for(62 * SECOND);
    restart_with_type_hash(&mut cluster, 2);
    cluster.expect_blocked(REFUSAL);
}

#[test]
fn a_restore_replaces_the_type_hash() {
    let mut cluster = launch_with_type_hash(1);
    let request = AdminRequest::CreateSnapshot { is_full: false, is_retained: true, name: None };
    let AdminReply::Snapshot(snapshot) = cluster.run_request(request) else { unreachable!() };
    restart_with_type_hash(&mut cluster, 2);
    cluster.expect_blocked(REFUSAL);
    cluster.run_request(AdminRequest::RestoreSnapshot { id: snapshot.id });
    cluster.expect_progress(SECOND);
    restart_with_type_hash(&mut cluster, 1);
    cluster.expect_blocked(REFUSAL);
}

#[test]
fn a_start_after_a_shutdown_takes_the_servers_with_the_most_common_type_hash() {
    for minority_hash in [1, 3] {
        let mut cluster = launch_with_type_hash(minority_hash);
        cluster.run_request(SAVED_SHUTDOWN);
        cluster.kill_all();
        set_type_hash(&mut cluster, 1..4, 2);
        cluster.start_all();
        cluster.run_for(5 * SECOND);
        cluster.expect_progress(SECOND);
        assert_eq!(list_members(&cluster), [1, 2, 3]);
    }
}

#[test]
fn an_excluded_server_does_not_take_the_world_while_the_others_restart() {
    let mut cluster = launch_with_type_hash(1);
    set_type_hash(&mut cluster, 3..4, 2);
    cluster.start_node(to_server(3));
    cluster.run_for(30 * SECOND);
    (0..3).for_each(|index| cluster.kill_node(to_server(index)));
    cluster.run_for(5 * SECOND);
    cluster.start_all();
    cluster.run_for(5 * SECOND);
    cluster.expect_progress(SECOND);
    assert_eq!(list_members(&cluster), [0, 1, 2]);
}

#[test]
fn the_other_half_of_the_servers_replaces_a_build_that_cannot_read_the_world() {
    let mut cluster = launch_with_type_hash(1);
    cluster.run_request(SAVED_SHUTDOWN);
    cluster.kill_all();
    for index in 0..2 {
        cluster.edit_server_status(to_server(index), |status| {
            (status.program_hash, status.type_hash) = (Some(2), Some(2));
            (status.is_loaded, status.load_error) = (false, Some(super::build_incompatibility()));
        });
    }
    cluster.start_all();
    cluster.run_for(8 * SECOND);
    cluster.expect_progress(SECOND);
    assert_eq!(list_members(&cluster), [2, 3]);
}

#[test]
fn a_new_world_waits_until_all_servers_have_one_type_hash() {
    let mut cluster = Cluster::new(1, 4, 4);
    set_type_hash(&mut cluster, 0..3, 1);
    set_type_hash(&mut cluster, 3..4, 2);
    cluster.start_all();
    cluster.run_for(3 * SECOND);
    cluster.expect_blocked("the binary of server-3");
    set_type_hash(&mut cluster, 3..4, 1);
    cluster.expect_progress(2 * SECOND);
}

#[test]
fn an_empty_server_that_cannot_read_its_preload_holds_up_no_drain() {
    let mut cluster = Cluster::launch(4, 4);
    set_type_hash(&mut cluster, 0..3, 1);
    cluster.edit_server_status(to_server(3), |status| {
        status.program_hash = Some(2);
        if std::mem::take(&mut status.is_preloaded) {
            status.load_error = Some(super::build_incompatibility());
        }
    });
    cluster.start_node(to_server(3));
    cluster.run_for(5 * SECOND);
    cluster.run_request(AdminRequest::DrainServer { server: to_server(0) });
    assert_eq!([0, 3].map(|index| cluster.count_shards(to_server(index))), [0, 0]);
    assert_eq!(cluster.newest.generation, 2);
}

#[test]
fn an_owner_that_cannot_read_its_preload_holds_up_no_drain() {
    let mut cluster = Cluster::launch(4, 4);
    set_type_hash(&mut cluster, 0..3, 1);
    cluster.edit_server_status(to_server(3), |status| {
        (status.program_hash, status.type_hash) = (Some(2), Some(1));
        if std::mem::take(&mut status.is_preloaded) {
            status.load_error = Some(super::build_incompatibility());
        }
    });
    cluster.run_for(5 * SECOND);
    cluster.ask_managers(1, &AdminRequest::DrainServer { server: to_server(0) });
    cluster.run_for(30 * SECOND);
    let shard_count = cluster.count_shards(to_server(0));
    assert_eq!(shard_count, 0, "the drain waits for the timeout of the preload");
}

#[test]
#[should_panic(expected = "the standbys have turned the routers on")]
fn known_issue_a_prepared_patch_keeps_the_mode_of_the_transport() {
    let mut cluster = Cluster::new(1, 3, 15);
    let machines = Arc::make_mut(&mut cluster.topology).machines.values_mut();
    machines.for_each(|machine| machine.host = "127.0.0.1".into());
    let mut cluster = cluster.create_world();
    let has_routers =
        |it: &Cluster| Grid::new(&it.get_placement().topology, &it.settings.transport).is_some();
    assert!(!has_routers(&cluster));
    for machine in 0..3 {
        let ports = Vec::from_iter(40_000..40_015);
        cluster.run_request(AdminRequest::PreparePatch { program_hash: 2, machine, ports });
    }
    assert!(!has_routers(&cluster), "the standbys have turned the routers on");
}

/// Restarts the servers with `indices` with the program `hash`, and with the world's types.
fn restart_with_program(cluster: &mut Cluster, indices: Range<u32>, hash: u64) {
    for server in indices.map(to_server) {
        cluster.edit_server_status(server, move |status| {
            (status.program_hash, status.type_hash) = (Some(hash), Some(1));
        });
        cluster.start_node(server);
    }
    cluster.run_for(8 * SECOND);
}

fn launch_with_prepared_program(program_hash: u64) -> Cluster {
    let mut cluster = launch_with_type_hash(1);
    cluster.expect_progress(SECOND);
    cluster.run_request(AdminRequest::PreparePatch { program_hash, machine: 0, ports: vec![9] });
    assert!(cluster.get_placement().patch.is_some());
    cluster
}

#[test]
fn the_build_of_a_prepared_patch_joins_no_running_world_even_after_an_abort() {
    let mut cluster = launch_with_prepared_program(2);
    restart_with_program(&mut cluster, 1..4, 2);
    assert_eq!(list_members(&cluster), [0]);
    cluster.run_request(AdminRequest::AbortPatch { program_hash: 2 });
    cluster.run_for(8 * SECOND);
    assert_eq!(list_members(&cluster), [0]);
    restart_with_program(&mut cluster, 1..4, 1);
    assert_eq!(list_members(&cluster), [0, 1, 2, 3]);
}

#[test]
fn a_cold_start_with_a_prepared_patch_runs_one_build() {
    for (new_count, expected_members) in [(3, vec![3]), (4, vec![0, 1, 2, 3])] {
        let mut cluster = launch_with_prepared_program(2);
        cluster.kill_all();
        for server in (0..new_count).map(to_server) {
            cluster.edit_server_status(server, |status| {
                (status.program_hash, status.type_hash) = (Some(2), Some(1));
            });
        }
        cluster.start_all();
        cluster.run_for(8 * SECOND);
        cluster.expect_progress(25 * SECOND);
        assert_eq!(list_members(&cluster), expected_members);
        restart_with_program(&mut cluster, 0..1, 1);
        assert_eq!(list_members(&cluster).contains(&0), new_count == 3);
    }
}

#[test]
fn an_open_lock_readmits_no_replaced_build_beside_a_member_with_another() {
    let mut cluster = launch_with_prepared_program(2);
    restart_with_program(&mut cluster, 1..4, 2);
    cluster.run_request(AdminRequest::AbortPatch { program_hash: 2 });
    // A restore opens the lock too, but only until its first snapshot.
    cluster.run_request(AdminRequest::AllowTypeChange { suspension_ms: None });
    cluster.run_for(8 * SECOND);
    assert_eq!(list_members(&cluster), [0]);
}

#[test]
fn after_a_shutdown_a_replaced_build_returns_only_on_most_servers_and_then_alone() {
    for (replaced_count, expected_members) in
        [(1, vec![1, 2, 3]), (2, vec![2, 3]), (3, vec![0, 1, 2])]
    {
        let mut cluster = launch_with_prepared_program(2);
        restart_with_program(&mut cluster, 0..1, 2);
        cluster.run_request(AdminRequest::AbortPatch { program_hash: 2 });
        cluster.run_request(AdminRequest::AllowTypeChange { suspension_ms: None });
        cluster.kill_all();
        let nodes = cluster.list_all().into_iter().filter(|node| node.role != Role::Server);
        nodes.for_each(|node| cluster.start_node(node));
        restart_with_program(&mut cluster, 0..replaced_count, 2);
        cluster.run_for(30 * SECOND);
        if replaced_count < 3 {
            cluster.expect_blocked("a patch has replaced the binary of server-0");
            // `up` would restart it from the other executable, although more may follow with this one.
            assert!(!cluster.get_status().nodes[&to_server(0)].has_other_types);
        }
        restart_with_program(&mut cluster, replaced_count..4, 1);
        cluster.expect_progress(SECOND);
        assert_eq!(list_members(&cluster), expected_members);
    }
}

#[test]
fn a_crash_of_all_members_gives_no_shard_to_one_server_with_the_prepared_build() {
    let mut cluster = launch_with_prepared_program(2);
    restart_with_program(&mut cluster, 0..1, 2);
    cluster.run_for(30 * SECOND);
    (1..4).for_each(|index| cluster.kill_node(to_server(index)));
    cluster.run_for(5 * SECOND);
    restart_with_program(&mut cluster, 1..4, 1);
    assert_eq!(list_members(&cluster), [1, 2, 3]);
}

#[test]
fn a_server_with_the_parameters_of_an_aborted_patch_joins() {
    let mut cluster = launch_with_prepared_program(2);
    for (index, program_hash) in [2, 1, 1, 1].into_iter().enumerate() {
        cluster.edit_server_status(to_server(index as u32), move |status| {
            (status.program_hash, status.type_hash) = (Some(program_hash), Some(1));
            status.executable_hash = Some(9);
        });
    }
    cluster.start_node(to_server(0));
    cluster.run_for(8 * SECOND);
    assert_eq!(list_members(&cluster), [1, 2, 3]);
    cluster.run_request(AdminRequest::AbortPatch { program_hash: 2 });
    cluster.run_for(8 * SECOND);
    assert_eq!(list_members(&cluster), [0, 1, 2, 3]);
}

#[test]
fn servers_that_have_stopped_in_turn_count_against_a_replaced_build() {
    let mut cluster = launch_with_prepared_program(2);
    restart_with_program(&mut cluster, 0..2, 2);
    cluster.run_request(AdminRequest::AbortPatch { program_hash: 2 });
    cluster.kill_node(to_server(2));
    cluster.run_for(8 * SECOND);
    assert_eq!(list_members(&cluster), [3]);
    cluster.run_request(AdminRequest::AllowTypeChange { suspension_ms: None });
    cluster.kill_node(to_server(3));
    cluster.run_for(30 * SECOND);
    // The next leader has never heard of server-2.
    cluster.kill_node(cluster.get_leader());
    cluster.run_for(30 * SECOND);
    restart_with_program(&mut cluster, 2..4, 1);
    assert_eq!(list_members(&cluster), [2, 3]);
}

#[test]
fn the_build_of_an_aborted_patch_does_not_join_later() {
    let mut cluster = launch_with_prepared_program(2);
    cluster.run_request(AdminRequest::AbortPatch { program_hash: 2 });
    restart_with_program(&mut cluster, 0..1, 2);
    assert_eq!(list_members(&cluster), [1, 2, 3]);
}

#[test]
fn an_abort_during_a_cold_start_does_not_refuse_the_edited_parameters() {
    for early_count in [0, 2] {
        let mut cluster = launch_with_prepared_program(2);
        cluster.kill_all();
        let nodes = cluster.list_all().into_iter().filter(|node| node.role != Role::Server);
        nodes.for_each(|node| cluster.start_node(node));
        restart_with_program(&mut cluster, 0..early_count, 2);
        cluster.run_request(AdminRequest::AbortPatch { program_hash: 2 });
        restart_with_program(&mut cluster, early_count..4, 2);
        assert_eq!(list_members(&cluster), [0, 1, 2, 3]);
        cluster.expect_progress(SECOND);
    }
}

#[test]
fn the_executable_of_a_prepared_patch_does_not_join_with_other_parameters() {
    let mut cluster = launch_with_prepared_program(2);
    // Each has the first server that restarts, its program and its executable.
    for (first_index, program_hash, executable_hash) in [(0, 1, 11), (3, 2, 12), (3, 3, 12)] {
        for server in (first_index..4).map(to_server) {
            cluster.edit_server_status(server, move |status| {
                (status.program_hash, status.type_hash) = (Some(program_hash), Some(1));
                status.executable_hash = Some(executable_hash);
            });
            cluster.start_node(server);
        }
        cluster.run_for(60 * SECOND);
        assert_eq!(list_members(&cluster).contains(&3), program_hash == 1, "{program_hash}");
    }
}

#[test]
fn an_abort_during_a_cold_start_refuses_the_code_of_the_patch() {
    for early_count in [0, 1] {
        let mut cluster = launch_with_prepared_program(2);
        let start_with_code = |cluster: &mut Cluster, indices: Range<u32>, hash: u64| {
            for server in indices.map(to_server) {
                cluster.edit_server_status(server, move |status| {
                    (status.program_hash, status.type_hash) = (Some(hash), Some(1));
                    status.executable_hash = Some(hash + 10);
                });
                cluster.start_node(server);
            }
            cluster.run_for(8 * SECOND);
        };
        start_with_code(&mut cluster, 0..4, 1);
        start_with_code(&mut cluster, 0..1, 2);
        start_with_code(&mut cluster, 0..1, 1);
        cluster.kill_all();
        let nodes = cluster.list_all().into_iter().filter(|node| node.role != Role::Server);
        nodes.for_each(|node| cluster.start_node(node));
        start_with_code(&mut cluster, 0..early_count, 2);
        cluster.run_request(AdminRequest::AbortPatch { program_hash: 2 });
        start_with_code(&mut cluster, 0..2, 2);
        start_with_code(&mut cluster, 2..4, 1);
        assert_eq!(list_members(&cluster), [2, 3], "early_count {early_count}");
        cluster.edit_server_status(to_server(0), |status| {
            (status.program_hash, status.type_hash) = (Some(3), Some(1));
            status.executable_hash = Some(12);
        });
        cluster.start_node(to_server(0));
        cluster.run_for(8 * SECOND);
        assert_eq!(list_members(&cluster), [2, 3], "with other parameters");
        cluster.expect_progress(SECOND);
    }
}

/// Returns a cluster whose machines have stopped in turn, and whose other servers then start with a
/// replaced build.
fn undo_patch_without_last_member() -> Cluster {
    let mut cluster = launch_with_prepared_program(2);
    cluster.run_request(AdminRequest::AbortPatch { program_hash: 2 });
    for server in (0..3).map(to_server) {
        cluster.kill_node(server);
        cluster.run_for(8 * SECOND);
    }
    cluster.run_request(AdminRequest::AllowTypeChange { suspension_ms: None });
    cluster.kill_node(to_server(3));
    restart_with_program(&mut cluster, 0..3, 2);
    cluster.run_for(30 * SECOND);
    cluster
}

#[test]
fn a_blocked_undo_names_the_absent_members() {
    let mut cluster = undo_patch_without_last_member();
    cluster.expect_blocked("also start server-3, which ran it last");
    restart_with_program(&mut cluster, 3..4, 2);
    assert_eq!(list_members(&cluster), [0, 1, 2, 3]);
}

#[test]
#[should_panic(expected = "the undo is blocked")]
fn known_issue_most_servers_undo_a_patch_without_the_last_member() {
    assert_eq!(list_members(&undo_patch_without_last_member()), [0, 1, 2], "the undo is blocked");
}

#[test]
#[should_panic(expected = "the old code has joined")]
fn known_issue_a_server_that_missed_a_stopped_patch_of_code_does_not_join() {
    let mut cluster = launch_with_type_hash(1);
    restart_with_program(&mut cluster, 0..4, 1);
    cluster.run_request(AdminRequest::AllowTypeChange { suspension_ms: None });
    (0..4).for_each(|index| cluster.kill_node(to_server(index)));
    restart_with_program(&mut cluster, 0..3, 2);
    cluster.expect_progress(30 * SECOND);
    assert_eq!(list_members(&cluster), [0, 1, 2]);
    restart_with_program(&mut cluster, 3..4, 1);
    assert_eq!(list_members(&cluster), [0, 1, 2], "the old code has joined");
}
