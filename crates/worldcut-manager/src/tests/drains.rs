//! The replicas on machines that an operator has drained.

use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};

use super::{Cluster, SECOND, to_server, to_store};

fn drain_machine(cluster: &mut Cluster, index: u32) {
    let reply = cluster.run_request(AdminRequest::DrainServer { server: to_server(index) });
    assert!(matches!(reply, AdminReply::Done), "{reply:?}");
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
#[should_panic(expected = "has no final reply")]
fn known_issue_a_drain_whose_replicas_do_not_fit_is_refused() {
    let mut cluster = Cluster::launch(4, 4);
    for store in (0..4).map(to_store) {
        cluster.edit_store_status(store, |status| {
            (status.disk_bytes, status.free_bytes) = (85 << 30, Some(15 << 30));
        });
    }
    drain_machine(&mut cluster, 1);
    let reply = cluster.run_request(AdminRequest::DrainServer { server: to_server(2) });
    assert!(!matches!(reply, AdminReply::Done));
}
