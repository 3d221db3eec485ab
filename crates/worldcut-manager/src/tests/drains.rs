//! The replicas on machines that an operator has drained.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use worldcut_protocol::departure::{DepartureKind, Obstacle};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};

use super::{Cluster, SECOND, to_server, to_store};

fn drain_machine(cluster: &mut Cluster, index: u32) {
    let reply = cluster.run_request(AdminRequest::DrainServer { server: to_server(index) });
    assert!(matches!(reply, AdminReply::Done), "{reply:?}");
}

fn list_destruction_obstacles(cluster: &mut Cluster, machine: u32) -> BTreeSet<Obstacle> {
    let request = AdminRequest::CheckDeparture {
        machines: [machine].into(),
        kind: DepartureKind::Destruction,
    };
    for _ in 0..100 {
        match cluster.run_request(request.clone()) {
            AdminReply::Obstacles(it) if it.contains(&Obstacle::UnverifiedLinks) => {}
            AdminReply::Obstacles(obstacles) => return obstacles,
            reply => panic!("unexpected {reply:?}"),
        }
    }
    panic!("the links of machine-{machine} were not verified");
}

#[test]
fn the_destruction_of_a_stopped_store_is_unsafe_while_the_others_lack_records() {
    let mut cluster = Cluster::launch(5, 4);
    cluster.kill_node(to_store(4));
    cluster.run_for(25 * SECOND);
    for answered_count in [4, 5] {
        for store in (0..4).map(to_store) {
            cluster.edit_store_status(store, move |status| {
                for state in status.replicas.values_mut() {
                    state.transfers.answered_sources =
                        Some((0..answered_count).map(to_store).collect());
                }
            });
        }
        cluster.run_for(SECOND);
        let obstacles = list_destruction_obstacles(&mut cluster, 4);
        assert!(
            obstacles.iter().all(|it| matches!(it, Obstacle::Transfers { .. })),
            "{obstacles:?}"
        );
        assert_eq!(obstacles.is_empty(), answered_count == 5);
    }
}

#[test]
fn the_destruction_of_a_store_is_unsafe_while_a_remaining_one_is_copying_the_log() {
    for (copying_index, is_safe) in [(None, true), (Some(1), false), (Some(2), true)] {
        let mut cluster = Cluster::launch(3, 2);
        for index in 0..3 {
            cluster.edit_store_status(to_store(index), move |status| {
                status.transfer_log.last_epochs.insert(0, 9);
                let state = status.replicas.entry(0).or_default();
                state.transfers.is_copying = Some(index) == copying_index;
            });
        }
        cluster.run_for(SECOND);
        let expected = (!is_safe).then_some(Obstacle::Transfers { remaining_count: 1, group: 0 });
        assert_eq!(list_destruction_obstacles(&mut cluster, 2), BTreeSet::from_iter(expected));
    }
}

#[test]
fn the_destruction_of_one_of_two_machines_is_unsafe() {
    let mut cluster = Cluster::launch(2, 2);
    drain_machine(&mut cluster, 1);
    let obstacles = list_destruction_obstacles(&mut cluster, 1);
    assert!(
        obstacles.contains(&Obstacle::Snapshot { remaining_count: 1, id: None }),
        "{obstacles:?}"
    );
}

#[test]
fn a_fourth_member_that_is_copying_causes_no_warning() {
    let mut cluster = Cluster::launch(6, 6);
    let stores = cluster.get_placement().groups[0].stores.clone();
    for store in (0..6).map(to_store) {
        let is_original = stores.contains(&store);
        cluster.edit_store_status(store, move |status| {
            status.transfer_log.last_epochs.extend(is_original.then_some((0, 1)));
            if let Some(state) = status.replicas.get_mut(&0).filter(|_| !is_original) {
                (state.newest_epoch, state.transfers.is_copying) = (None, true);
            }
        });
    }
    drain_machine(&mut cluster, stores[0].index);
    cluster.ask_managers(99, &AdminRequest::DrainServer { server: to_server(stores[1].index) });
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_placement().groups[0].stores.len(), 4);
    assert_eq!(cluster.get_status().warnings, [] as [String; 0]);
}

#[test]
fn draining_one_rack_moves_no_replica() {
    let mut cluster = Cluster::launch(6, 6);
    let expected_groups = cluster.get_placement().groups.clone();
    (0..2).for_each(|index| drain_machine(&mut cluster, index));
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.get_placement().groups, expected_groups);
}

#[test]
fn every_group_keeps_two_replicas_outside_the_drained_machines() {
    for machines in [&[0, 2, 4][..], &[3, 4, 5], &[1, 2, 3, 5]] {
        let mut cluster = Cluster::launch(6, 6);
        machines.iter().for_each(|index| drain_machine(&mut cluster, *index));
        for _ in 0..60 {
            for group in &cluster.get_placement().groups {
                let others = group.stores.iter().filter(|store| !machines.contains(&store.index));
                assert!(others.count() >= 2, "machines = {machines:?}: {group:?}");
            }
            cluster.run_for(SECOND);
        }
        let expected_groups = cluster.get_placement().groups.clone();
        assert!(expected_groups.iter().all(|it| it.list_holders().count() == 3));
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.get_placement().groups, expected_groups);
    }
}

#[test]
fn a_drain_waits_until_the_other_stores_have_copied_every_retained_snapshot() {
    let mut cluster = Cluster::launch(6, 6);
    let stores = cluster.get_placement().groups[0].stores.clone();
    for store in (0..6).map(to_store).filter(|store| !stores.contains(store)) {
        cluster.edit_store_status(store, |status| {
            status.replicas.entry(0).or_default().add_missing_pin(1, None);
        });
    }
    drain_machine(&mut cluster, stores[0].index);
    let request = AdminRequest::DrainServer { server: to_server(stores[1].index) };
    for _ in 0..30 {
        let replies = cluster.ask_managers(99, &request);
        assert!(!replies.iter().any(|reply| matches!(reply, AdminReply::Done)));
        cluster.run_for(SECOND);
    }
    cluster.status_edits.clear();
    assert!(matches!(cluster.finish_request(99, request), AdminReply::Done));
}

#[test]
fn a_drain_waits_for_a_status_that_follows_the_move_of_the_shards() {
    let mut cluster = Cluster::launch(4, 4);
    let (server, version) = (to_server(3), OnceCell::new());
    // The server reports no placement after that of the handoff's last cut.
    cluster.edit_server_status(server, move |status| {
        if status.load.as_ref().is_some_and(|load| load.shards.is_empty()) {
            status.placement_version = *version.get_or_init(|| status.placement_version);
        }
    });
    let request = AdminRequest::DrainServer { server };
    for _ in 0..200 {
        let replies = cluster.ask_managers(99, &request);
        assert!(!replies.iter().any(|reply| matches!(reply, AdminReply::Done)));
    }
    assert_eq!(cluster.count_shards(server), 0);
    cluster.status_edits.clear();
    assert!(matches!(cluster.finish_request(99, request), AdminReply::Done));
}

#[test]
fn the_drain_of_machines_without_servers_moves_their_votes_and_replicas() {
    let mut cluster = Cluster::launch(6, 3);
    let to_gateway = |index| NodeId::new(Role::Gateway, index);
    let reply = cluster.run_request(AdminRequest::DrainServer { server: to_gateway(0) });
    assert!(matches!(reply, AdminReply::Failed(_)), "{reply:?}");
    for server in (3..6).map(to_gateway) {
        let reply = cluster.run_request(AdminRequest::DrainServer { server });
        assert!(matches!(reply, AdminReply::Done), "{reply:?}");
    }
    for group in &cluster.get_placement().groups {
        assert!(group.stores.iter().filter(|store| store.index < 3).count() >= 2, "{group:?}");
    }
    let voters = cluster.get_status().voters;
    assert!(
        2 * voters.iter().filter(|voter| voter.index >= 3).count() < voters.len(),
        "{voters:?}"
    );
    let reply = cluster.run_request(AdminRequest::UndrainServer { server: to_gateway(3) });
    assert!(matches!(reply, AdminReply::Done), "{reply:?}");
    assert!(!cluster.get_status().nodes[&to_gateway(3)].is_drained);
}

#[test]
fn a_drain_uses_stores_that_were_full_a_moment_ago() {
    let mut cluster = Cluster::launch(4, 4);
    for store in (0..4).map(to_store) {
        cluster.edit_store_status(store, |status| {
            (status.disk_error, status.free_bytes) = (Some("no space".into()), Some(0));
        });
    }
    cluster.run_for(SECOND);
    cluster.status_edits.clear();
    let start_time = cluster.now;
    (1..3).for_each(|index| drain_machine(&mut cluster, index));
    assert!(cluster.now < start_time + 60 * SECOND);
}

#[test]
fn a_drain_whose_replicas_do_not_fit_is_refused() {
    let mut cluster = Cluster::launch(4, 4);
    for store in (0..4).map(to_store) {
        cluster.edit_store_status(store, |status| {
            (status.disk_bytes, status.free_bytes) = (85 << 30, Some(15 << 30));
        });
    }
    drain_machine(&mut cluster, 1);
    let reply = cluster.run_request(AdminRequest::DrainServer { server: to_server(2) });
    let expected = "no other store can take the replicas of store-2";
    assert!(matches!(&reply, AdminReply::Failed(it) if it.starts_with(expected)), "{reply:?}");
    cluster.status_edits.clear();
    drain_machine(&mut cluster, 2);
}
