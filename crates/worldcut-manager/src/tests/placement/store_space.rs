//! What the leader concludes from the stores' reports of their space and of their snapshots.

use worldcut_protocol::capacity::GroupUsage;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};

use crate::tests::cluster::Cluster;
use crate::tests::{SECOND, to_store};

const GIB: u64 = 1 << 30;

/// Returns a cluster of four machines whose store 3 is down and has been replaced. Each of the others
/// has four groups of 1 GiB.
fn launch_with_replaced_store() -> Cluster {
    let mut cluster = Cluster::new(1, 4, 4);
    cluster.settings.retention.period_s = 5;
    let mut cluster = cluster.create_world();
    for store in (0..3).map(to_store) {
        cluster.edit_store_status(store, |status| {
            let usage = GroupUsage { byte_count: GIB, ..GroupUsage::default() };
            status.disk_bytes = 4 * GIB;
            status.group_usage = (0..4).map(|index| (index, usage)).collect();
        });
    }
    cluster.kill_node(to_store(3));
    cluster.run_for(20 * SECOND);
    assert_eq!(count_groups(&cluster), 0);
    cluster
}

fn count_groups(cluster: &Cluster) -> usize {
    cluster.get_placement().groups.iter().filter(|it| it.stores.contains(&to_store(3))).count()
}

#[test]
fn a_store_takes_a_replica_from_another_only_if_it_has_space_and_has_not_just_filled() {
    for (free_bytes, was_full, expected_count) in
        [(GIB, false, 0), (9 * GIB, true, 0), (9 * GIB, false, 3)]
    {
        let mut cluster = launch_with_replaced_store();
        cluster.start_node(to_store(3));
        cluster.edit_store_status(to_store(3), move |status| {
            status.disk_error = Some("no space".into());
            status.free_bytes = was_full.then_some(0);
        });
        cluster.run_for(SECOND);
        cluster.edit_store_status(to_store(3), move |status| status.free_bytes = Some(free_bytes));
        cluster.run_for(40 * SECOND);
        assert_eq!(count_groups(&cluster), expected_count, "{free_bytes}, {was_full}");
    }
}

#[test]
fn a_third_replica_is_not_planned_in_the_space_that_the_transfer_log_keeps() {
    for (transfer_bytes, expected_count) in [(0, 0), (GIB / 2, 3)] {
        let mut cluster = Cluster::launch(4, 4);
        for store in (0..4).map(to_store) {
            cluster.edit_store_status(store, move |status| {
                let usage = GroupUsage { byte_count: GIB, ..GroupUsage::default() };
                status.group_usage = status.replicas.keys().map(|index| (*index, usage)).collect();
                (status.disk_bytes, status.free_bytes) = (3 * GIB, Some(23 * GIB / 10));
                status.transfer_log.disk_bytes = transfer_bytes;
            });
        }
        cluster.run_for(SECOND);
        cluster.kill_node(to_store(3));
        cluster.run_for(20 * SECOND);
        assert_eq!(count_groups(&cluster), expected_count, "transfer_bytes = {transfer_bytes}");
    }
}

#[test]
fn a_further_member_that_fills_while_it_copies_removes_no_periodic_snapshot() {
    let mut cluster = launch_with_replaced_store();
    let find_oldest_id =
        |cluster: &mut Cluster| match cluster.run_request(AdminRequest::ListSnapshots) {
            AdminReply::Snapshots(snapshots) => snapshots[0].id,
            reply => panic!("expected snapshots, found {reply:?}"),
        };
    let expected_id = find_oldest_id(&mut cluster);
    cluster.start_node(to_store(3));
    cluster.edit_store_status(to_store(3), |status| {
        status.free_bytes = (!std::mem::take(&mut status.replicas).is_empty()).then_some(0);
    });
    cluster.run_for(20 * SECOND);
    assert_eq!((count_groups(&cluster), find_oldest_id(&mut cluster)), (1, expected_id));
}

#[test]
fn a_snapshot_is_reported_as_lost_only_if_no_running_store_may_have_it() {
    let mut cluster = Cluster::launch(3, 3);
    let request = AdminRequest::CreateSnapshot { is_full: false, is_retained: true, name: None };
    let AdminReply::Snapshot(info) = cluster.run_request(request) else { panic!("no snapshot") };
    cluster.edit_store_status(to_store(2), move |status| {
        status.replicas.entry(0).or_default().add_missing_pin(info.id, Some(&[0, 1].map(to_store)));
    });
    let is_lost = |cluster: &mut Cluster| {
        cluster.run_for(5 * SECOND);
        cluster.get_status().warnings.iter().any(|warning| warning.contains("snapshot delete"))
    };
    assert!(!is_lost(&mut cluster));
    [0, 1].map(to_store).into_iter().for_each(|store| cluster.kill_node(store));
    assert!(is_lost(&mut cluster));
}
