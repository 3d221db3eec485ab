//! Operators' requests.

mod concurrent_requests;
mod repeats;
mod restores;

use std::sync::Arc;

use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, SnapshotInfo};
use worldcut_protocol::topology::{Machine, NodeAddress, Topology};

use super::placement::slow_down_disk;
use super::{Cluster, SECOND, to_manager, to_server, to_store};

fn build_create_request(is_full: bool, name: &str) -> AdminRequest {
    AdminRequest::CreateSnapshot { is_full, is_retained: true, name: Some(name.into()) }
}

#[track_caller]
fn expect_snapshot(reply: AdminReply) -> SnapshotInfo {
    match reply {
        AdminReply::Snapshot(info) => info,
        reply => panic!("unexpected {reply:?}"),
    }
}

#[track_caller]
fn expect_failure(reply: AdminReply, text: &str) {
    let message = match reply {
        AdminReply::Failed(message) => message,
        AdminReply::Conflict(conflict) => conflict.to_string(),
        reply => panic!("unexpected {reply:?}"),
    };
    assert!(message.contains(text), "{message}");
}

fn list_retained(cluster: &mut Cluster) -> Vec<SnapshotInfo> {
    let AdminReply::Snapshots(list) = cluster.run_request(AdminRequest::ListSnapshots) else {
        panic!()
    };
    list.into_iter().filter(|info| info.is_retained).collect()
}

fn list_named(cluster: &mut Cluster) -> Vec<(Epoch, String)> {
    list_retained(cluster).into_iter().filter_map(|info| Some((info.id, info.name?))).collect()
}

#[test]
fn a_repeat_at_a_new_leader_creates_no_second_snapshot() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.settings.snapshot.interval_ms = 300_000;
    cluster.start_all();
    cluster.run_for(2 * SECOND);
    let cut = cluster.newest.cut;
    let first = expect_snapshot(cluster.finish_request(7, build_create_request(false, "a")));
    assert!(first.id > cut);
    cluster.kill_node(cluster.get_leader());
    assert_eq!(expect_snapshot(cluster.finish_request(7, build_create_request(false, "a"))), first);
    assert_eq!(list_named(&mut cluster), [(first.id, "a".into())]);
}

#[test]
fn concurrent_named_requests_get_one_snapshot_each() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.edit_server_status(to_server(0), |status| status.parts.clear());
    cluster.run_for(SECOND);
    cluster.ask_managers(1, &build_create_request(false, "a"));
    cluster.ask_managers(2, &build_create_request(false, "b"));
    cluster.status_edits.clear();
    let first = expect_snapshot(cluster.finish_request(1, build_create_request(false, "a")));
    let second = expect_snapshot(cluster.finish_request(2, build_create_request(false, "b")));
    assert_eq!(list_named(&mut cluster), [(first.id, "a".into()), (second.id, "b".into())]);
}

#[test]
fn a_full_snapshot_fails_if_one_store_is_full_and_another_is_lost() {
    let mut cluster = Cluster::launch(3, 3);
    let (sender, rewrite_ids) = std::sync::mpsc::channel();
    cluster.edit_server_status(to_server(1), move |status| {
        sender.send(std::mem::take(&mut status.finished_rewrite_id)).unwrap();
    });
    let request = build_create_request(true, "full");
    cluster.ask_managers(1, &request);
    cluster.run_for(SECOND);
    let rewrite_id = rewrite_ids.try_iter().last().unwrap();
    assert!(rewrite_id > 0);
    cluster.kill_node(super::to_store(2));
    cluster.run_for(5 * SECOND);
    cluster.edit_store_status(super::to_store(0), move |it| it.refused_rewrite_id = rewrite_id);
    expect_failure(cluster.finish_request(1, request), "does not fit");
}

#[test]
fn a_full_snapshot_waits_for_every_rewrite_and_fails_on_a_rollback() {
    let mut cluster = Cluster::launch(3, 3);
    for (request_id, is_rolled_back) in [(1, false), (2, true)] {
        cluster.edit_server_status(to_server(1), |status| status.finished_rewrite_id = 0);
        let request = build_create_request(true, "full");
        cluster.ask_managers(request_id, &request);
        cluster.run_for(SECOND);
        let replies = cluster.ask_managers(request_id, &request);
        let is_partial = |reply: &AdminReply| {
            matches!(reply, AdminReply::Pending { finished_steps: 2, total_steps: 4 })
        };
        assert!(replies.iter().any(is_partial), "{replies:?}");
        let cut = cluster.newest.cut;
        if is_rolled_back {
            cluster.kill_node(to_server(1));
            expect_failure(cluster.finish_request(request_id, request), "abandoned by a rollback");
        } else {
            cluster.status_edits.clear();
            assert!(expect_snapshot(cluster.finish_request(request_id, request)).id > cut);
        }
    }
    assert_eq!(list_named(&mut cluster).len(), 1);
}

#[test]
fn a_deleted_snapshot_stays_readable_with_its_owners_while_it_is_pinned() {
    let mut cluster = Cluster::launch(3, 3);
    let owners: Vec<_> = cluster.get_placement().shards.iter().map(|shard| shard.server).collect();
    let id = expect_snapshot(cluster.run_request(build_create_request(false, "a"))).id;
    cluster.kill_node(to_server(0));
    cluster.run_for(70 * SECOND);
    let reply = cluster.run_request(AdminRequest::PinSnapshot { id: Some(id) });
    assert!(matches!(reply, AdminReply::Pinned { owners: pinned, .. } if pinned == owners));
    for _ in 0..2 {
        assert!(matches!(
            cluster.finish_request(9, AdminRequest::DeleteSnapshot { id }),
            AdminReply::Done
        ));
    }
    assert_eq!(list_named(&mut cluster), []);
    cluster.run_for(50 * SECOND);
    assert!(cluster.get_placement().pinned.contains(&id));
    cluster.run_for(15 * SECOND);
    assert!(!cluster.get_placement().pinned.contains(&id));
    expect_failure(
        cluster.run_request(AdminRequest::PinSnapshot { id: Some(id) }),
        "neither retained",
    );
}

#[test]
fn with_limited_space_only_a_reader_keeps_its_pin_for_a_minute() {
    for (free_bytes, expected_counts) in [(70 << 30, 30..=30), (6 << 30, 5..=7)] {
        let mut cluster = Cluster::launch(3, 3);
        cluster.edit_store_status(to_store(0), move |status| {
            (status.disk_bytes, status.free_bytes) = (7 << 30, Some(free_bytes));
        });
        let mut ids = Vec::new();
        for _ in 0..30 {
            let reply = cluster.run_request(AdminRequest::PinSnapshot { id: None });
            let AdminReply::Pinned { snapshot, .. } = reply else { panic!("{reply:?}") };
            if ids.is_empty() {
                cluster.run_request(AdminRequest::PinSnapshot { id: Some(snapshot.id) });
            }
            ids.push(snapshot.id);
            cluster.run_for(SECOND);
        }
        let pinned = cluster.get_placement().pinned.clone();
        let pinned_count = ids.iter().filter(|id| pinned.contains(id)).count();
        assert!(expected_counts.contains(&pinned_count), "pinned_count = {pinned_count}");
        assert!(pinned.contains(&ids[0]));
    }
}

#[test]
fn a_superseded_snapshot_can_be_opened_for_some_seconds_without_being_pinned() {
    let mut cluster = Cluster::launch(3, 3);
    let owners: Vec<_> = cluster.get_placement().shards.iter().map(|shard| shard.server).collect();
    let request = AdminRequest::CreateSnapshot { is_full: false, is_retained: false, name: None };
    let id = expect_snapshot(cluster.run_request(request.clone())).id;
    cluster.kill_node(to_server(0));
    cluster.run_for(SECOND);
    expect_snapshot(cluster.run_request(request));
    let reply = cluster.run_request(AdminRequest::PinSnapshot { id: Some(id) });
    assert!(matches!(reply, AdminReply::Pinned { owners: found, .. } if found == owners));
    assert!(!cluster.get_placement().pinned.contains(&id));
    cluster.run_for(11 * SECOND);
    let reply = cluster.run_request(AdminRequest::PinSnapshot { id: Some(id) });
    expect_failure(reply, "neither retained");
}

#[test]
fn a_restore_outlasts_a_crash_and_keeps_later_snapshots() {
    let mut cluster = Cluster::launch(3, 3);
    let old = expect_snapshot(cluster.run_request(build_create_request(false, "old"))).id;
    let later = expect_snapshot(cluster.run_request(build_create_request(false, "later"))).id;
    cluster.edit_server_status(to_server(0), |status| status.is_loaded &= status.generation == 1);
    let request = AdminRequest::RestoreSnapshot { id: old };
    cluster.ask_managers(5, &request);
    cluster.run_for(SECOND);
    cluster.kill_node(to_server(0));
    cluster.kill_node(cluster.get_leader());
    assert!(expect_snapshot(cluster.finish_request(5, request)).id > later);
    let placement = cluster.get_placement();
    assert_eq!(
        (placement.generation, placement.base, placement.lineage.get_current().first_generation),
        (3, old, 2)
    );
    let mut named = list_named(&mut cluster);
    let (replaced_id, name) = named.pop().unwrap();
    assert_eq!((replaced_id > later, name), (true, format!("before-restore-of-{old}")));
    assert_eq!(named, [(old, "old".into()), (later, "later".into())]);
}

#[test]
fn a_restore_skips_the_ids_of_later_snapshots_and_status_warns_before_they_run_out() {
    const ID_COUNT: u64 = worldcut_protocol::ids::SERIAL_COUNT / 3;
    let mut cluster = Cluster::launch(3, 3);
    let id = expect_snapshot(cluster.run_request(build_create_request(false, "old"))).id;
    cluster.edit_server_status(to_server(1), |status| {
        status.parts.iter_mut().for_each(|part| part.audit.max_id_count = ID_COUNT);
    });
    cluster.run_for(SECOND);
    let has_warning = |cluster: &mut Cluster| {
        cluster.get_status().warnings.iter().any(|warning| warning.contains("range of ids"))
    };
    assert!(!has_warning(&mut cluster));
    cluster.edit_server_status(to_server(1), |_| {});
    cluster.kill_node(cluster.get_leader());
    expect_snapshot(cluster.finish_request(5, AdminRequest::RestoreSnapshot { id }));
    assert!(cluster.get_placement().lineage.get_current().first_epoch > ID_COUNT);
    assert!(has_warning(&mut cluster));
}

#[test]
fn concurrent_and_later_requests_to_restore_once_cause_one_restore() {
    let mut cluster = Cluster::launch(3, 3);
    let id = expect_snapshot(cluster.run_request(build_create_request(false, "old"))).id;
    let request = AdminRequest::RestoreSnapshotOnce { id };
    cluster.ask_managers(1, &request);
    assert!(matches!(cluster.finish_request(2, request.clone()), AdminReply::Done));
    assert!(cluster.newest.complete >= cluster.get_placement().first_epoch);
    expect_snapshot(cluster.finish_request(1, request.clone()));

    cluster.finish_request(3, AdminRequest::DeleteSnapshot { id });
    cluster.kill_node(cluster.get_leader());
    cluster.run_for(70 * SECOND);
    assert!(matches!(cluster.finish_request(4, request), AdminReply::Done));
    assert_eq!(cluster.get_placement().generation, 2);
}

#[test]
fn the_disk_budget_removes_only_automatically_retained_snapshots() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.settings.retention.period_s = 40;
    let mut cluster = cluster.create_world();
    cluster.run_request(build_create_request(false, "a"));
    cluster.run_for(85 * SECOND);
    assert_eq!(list_retained(&mut cluster).len(), 4);
    cluster.edit_store_status(to_store(0), |status| status.disk_bytes = u64::MAX);
    cluster.run_for(65 * SECOND);
    let names: Vec<_> = list_retained(&mut cluster).into_iter().map(|info| info.name).collect();
    assert_eq!(names, [Some("a".into()), None]);
}

#[test]
fn invalid_requests_fail_and_change_nothing() {
    let mut cluster = Cluster::launch(3, 1);
    let (current, version) = (cluster.topology.clone(), cluster.get_placement().version);
    let edit_topology = |edit: fn(&mut Topology)| {
        let mut topology = Topology::clone(&current);
        edit(&mut topology);
        Arc::new(topology)
    };
    let set_topology = |topology| AdminRequest::SetTopology { expected: current.clone(), topology };
    let without_store = edit_topology(|topology| topology.nodes.retain(|id, _| *id != to_store(2)));
    for (request, text) in [
        (AdminRequest::DrainServer { server: to_server(0) }, "no other server"),
        (AdminRequest::DrainServer { server: to_store(0) }, "not a server"),
        (AdminRequest::RestoreSnapshot { id: 0 }, "neither retained"),
        (AdminRequest::DeleteSnapshot { id: 2 }, "not retained"),
        (build_create_request(false, ""), "name must have"),
        (
            set_topology(edit_topology(|topology| drop(topology.machines.remove(&2)))),
            "not in the topology",
        ),
        (
            set_topology(edit_topology(|topology| {
                topology.nodes.retain(|id, _| *id != to_manager(0))
            })),
            "2 manager nodes",
        ),
        (
            AdminRequest::SetTopology { expected: without_store.clone(), topology: without_store },
            "has changed",
        ),
    ] {
        expect_failure(cluster.run_request(request), text);
    }
    assert_eq!(cluster.get_placement().version, version);
}

#[test]
fn a_live_or_dead_machine_is_replaced_and_only_a_dead_server_costs_a_rollback() {
    for (old_machine, is_dead) in [(0, false), (1, false), (0, true)] {
        let mut cluster = Cluster::launch(3, 3);
        let expected = cluster.topology.clone();
        let mut topology = Topology::clone(&expected);
        topology.machines.remove(&old_machine);
        topology.machines.insert(3, Machine { host: String::new(), rack: 9 });
        let old_nodes: Vec<_> =
            topology.nodes.extract_if(.., |_, address| address.machine == old_machine).collect();
        for role in [Role::Manager, Role::Server, Role::Store, Role::Gateway] {
            topology.nodes.insert(
                NodeId::new(role, 3),
                NodeAddress { machine: 3, port: 0, public_port: None },
            );
        }
        old_nodes.iter().filter(|_| is_dead).for_each(|(node, _)| cluster.kill_node(*node));
        cluster.topology = Arc::new(topology);
        cluster.start_all();
        let request = AdminRequest::SetTopology { expected, topology: cluster.topology.clone() };
        assert!(matches!(cluster.run_request(request), AdminReply::Done));
        old_nodes.iter().for_each(|(node, _)| cluster.kill_node(*node));
        cluster.run_for(3 * SECOND);
        cluster.expect_progress(SECOND);
        let status = cluster.get_status();
        assert_eq!((status.rollbacks.len(), status.warnings), (usize::from(is_dead), vec![]));
        assert_eq!(status.placement.unwrap().topology, cluster.topology);
        assert_eq!(cluster.count_shards(to_server(3)), 4);
    }
}

fn fill_disk(cluster: &mut Cluster, store: NodeId) {
    cluster.edit_store_status(store, |status| {
        status.disk_error = Some("no space".into());
        status.replicas.clear();
    });
}

/// Adds store 3 on a new machine, and removes the store `removed`.
fn replace_store(cluster: &mut Cluster, removed: NodeId) {
    let mut change_topology = |edit: &dyn Fn(&mut Topology)| {
        cluster.run_for(15 * SECOND);
        let expected = cluster.topology.clone();
        edit(Arc::make_mut(&mut cluster.topology));
        let topology = cluster.topology.clone();
        let reply = cluster.run_request(AdminRequest::SetTopology { expected, topology });
        assert!(matches!(reply, AdminReply::Done));
        cluster.start_node(to_store(3));
    };
    change_topology(&|topology| {
        topology.machines.insert(3, Machine { host: String::new(), rack: 9 });
        let address = NodeAddress { machine: 3, port: 0, public_port: None };
        topology.nodes.insert(to_store(3), address);
    });
    change_topology(&|topology| topology.nodes.retain(|id, _| *id != removed));
    cluster.expect_progress(SECOND);
}

#[test]
fn a_store_is_replaced_while_another_trails_the_newest_snapshot() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.edit_store_status(to_store(1), |status| {
        status
            .replicas
            .values_mut()
            .for_each(|it| it.newest_epoch = status.recent_epoch.checked_sub(1));
    });
    replace_store(&mut cluster, to_store(2));
}

#[test]
fn a_removed_store_retires_beside_two_slow_ones_and_keeps_its_data_until_a_quorum_is_whole() {
    let mut cluster = Cluster::launch(5, 5);
    [1, 3].into_iter().for_each(|index| slow_down_disk(&mut cluster, index));
    cluster.run_for(2 * SECOND);
    let expected = cluster.topology.clone();
    let mut topology = Topology::clone(&expected);
    topology.nodes.remove(&to_store(2));
    cluster.ask_managers(1, &AdminRequest::SetTopology { expected, topology: topology.into() });
    cluster.run_for(20 * SECOND);
    let groups = cluster.get_placement().groups.clone();
    assert_eq!(groups[1].retiring, [to_store(2)], "{groups:?}");

    // Snapshots now wait for one of the slow stores, which makes it whole.
    cluster.edit_store_status(to_store(1), |status| status.has_slow_disk = true);
    cluster.run_for(10 * SECOND);
    assert!(!cluster.get_placement().topology.nodes.contains_key(&to_store(2)));
}

#[test]
fn a_dead_store_is_replaced_while_another_of_the_three_is_dead() {
    for removed in [1, 2].map(to_store) {
        let mut cluster = Cluster::launch(3, 3);
        [1, 2].into_iter().for_each(|index| cluster.kill_node(to_store(index)));
        replace_store(&mut cluster, removed);
    }
}

#[test]
fn one_of_two_full_stores_of_three_is_replaced_while_it_runs() {
    let full_stores = [1, 2].map(to_store);
    for removed in full_stores {
        let mut cluster = Cluster::launch(3, 3);
        full_stores.into_iter().for_each(|store| fill_disk(&mut cluster, store));
        replace_store(&mut cluster, removed);
    }
}

#[test]
fn a_dead_store_is_replaced_while_the_disk_of_another_of_the_three_is_failing() {
    for [failing, removed] in [[1, 2], [2, 1]].map(|indices| indices.map(to_store)) {
        let mut cluster = Cluster::launch(3, 3);
        fill_disk(&mut cluster, failing);
        cluster.kill_node(removed);
        replace_store(&mut cluster, removed);
    }
}

#[test]
fn a_tool_that_floods_the_leader_with_queries_gets_few_answers_and_delays_no_other() {
    let mut cluster = Cluster::launch(3, 3);
    let (leader, flooder) = (cluster.get_leader(), NodeId::new(Role::Tool, 7));
    for request_id in 1..=1_000 {
        let query = Message::AdminRequest { request_id, request: AdminRequest::GetStatus };
        cluster.send_message(flooder, leader, query);
    }
    let query = Message::AdminRequest { request_id: 0, request: AdminRequest::GetStatus };
    cluster.send_message(NodeId::new(Role::Tool, 8), leader, query);
    cluster.replies.clear();
    cluster.run_for(SECOND / 10);
    let ids = cluster.replies.iter().filter_map(|reply| match reply {
        Message::AdminReply { request_id, .. } => Some(*request_id),
        _ => None,
    });
    assert_eq!(Vec::from_iter(ids), [1, 2, 3, 4, 0]);
}

#[test]
fn the_disk_budget_removes_snapshots_faster_than_a_short_period_adds_them() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.settings.retention.period_s = 10;
    let mut cluster = cluster.create_world();
    cluster.run_for(300 * SECOND);
    cluster.edit_store_status(to_store(0), |status| status.disk_bytes = u64::MAX);
    cluster.run_for(290 * SECOND);
    let AdminReply::Snapshots(snapshots) = cluster.run_request(AdminRequest::ListSnapshots) else {
        panic!("expected a list of snapshots");
    };
    assert!((15..=22).contains(&snapshots.len()), "{}", snapshots.len());
}

#[test]
fn low_disk_space_limits_periodic_snapshots_only_while_the_store_is_up() {
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.settings.retention.period_s = 1;
    let mut cluster = cluster.create_world();
    cluster.run_for(10 * SECOND);
    cluster.edit_store_status(to_store(0), |status| {
        (status.disk_bytes, status.free_bytes) = (7 << 30, Some(3 << 30));
    });
    cluster.run_for(10 * SECOND);
    assert_eq!(list_retained(&mut cluster).len(), 1);
    assert!(cluster.get_status().warnings[0].contains("store-0 is low on disk space"));
    cluster.kill_node(to_store(0));
    cluster.run_for(45 * SECOND);
    assert!(list_retained(&mut cluster).len() > 35);
}

#[test]
fn no_policy_removes_the_world_that_a_restore_replaced() {
    // With a period of 0, the replaced snapshot is also a periodic one.
    for (period_s, disk_bytes) in [(86_400, 0), (300, u64::MAX), (0, u64::MAX)] {
        let mut cluster = Cluster::new(1, 3, 3);
        cluster.settings.retention.period_s = period_s;
        let mut cluster = cluster.create_world();
        let id = expect_snapshot(cluster.run_request(build_create_request(false, "old"))).id;
        cluster.edit_store_status(to_store(0), move |status| status.disk_bytes = disk_bytes);
        cluster.run_for(SECOND);
        cluster.edit_server_status(to_server(0), |status| {
            status.parts.retain(|_| status.generation > 1);
        });
        cluster.run_for(SECOND);
        let replaced_id = cluster.newest.complete;
        expect_snapshot(cluster.run_request(AdminRequest::RestoreSnapshot { id }));
        cluster.run_for(65 * SECOND);
        let expected = [(id, "old".into()), (replaced_id, format!("before-restore-of-{id}"))];
        assert_eq!(list_named(&mut cluster), expected, "period_s={period_s}");
    }
}

#[test]
fn a_retained_snapshot_is_confirmed_only_if_two_stores_have_synced_its_pin_and_its_record() {
    for (unsynced_count, is_pin_unsynced) in [(1, true), (1, false), (2, true), (2, false)] {
        let mut cluster = Cluster::launch(3, 3);
        for store in (0..unsynced_count).map(to_store) {
            cluster.edit_store_status(store, move |status| match is_pin_unsynced {
                true => status.highest_synced_pin = 0,
                false => status.synced_checkpoint_version = Default::default(),
            });
        }
        let request =
            AdminRequest::CreateSnapshot { is_full: false, is_retained: true, name: None };
        let mut replies = (0..70).flat_map(|_| {
            cluster.run_for(SECOND);
            cluster.ask_managers(1 << 40, &request)
        });
        match replies.find(|it| matches!(it, AdminReply::Snapshot(_) | AdminReply::Failed(_))) {
            Some(AdminReply::Snapshot(_)) => assert_eq!(unsynced_count, 1),
            Some(AdminReply::Failed(message)) => {
                assert!(unsynced_count == 2 && message.contains("too few stores"), "{message}");
            }
            reply => panic!("unexpected {reply:?}"),
        }
    }
}
