//! The removal of a store that may have the last copy of a snapshot.

use worldcut_protocol::protocol::store_status::{ReplicaState, StoreStatus};

use crate::tests::{Cluster, SECOND, to_store};

/// Starts to remove store 0, whose status `edit` changes, while the other stores lack snapshot 2.
fn start_removal(edit: fn(&mut StoreStatus), has_dead_member: bool) -> Cluster {
    let mut cluster = Cluster::launch(4, 4);
    cluster.edit_store_status(to_store(0), move |status| {
        let empty = ReplicaState { missing_pins: [2].into(), ..ReplicaState::default() };
        status.replicas.values_mut().for_each(|state| *state = empty.clone());
        edit(status);
    });
    for store in (1..4).map(to_store) {
        cluster.edit_store_status(store, |status| {
            status.replicas.entry(0).or_default().add_missing_pin(2, Some(&[]));
        });
    }
    if has_dead_member {
        cluster.kill_node(to_store(1));
    }
    let request = cluster.build_change(|topology| _ = topology.nodes.remove(&to_store(0)));
    cluster.ask_managers(1, &request);
    cluster.run_for(40 * SECOND);
    cluster
}

fn report_damage(status: &mut StoreStatus) {
    status.replicas.values_mut().for_each(|state| state.has_unverified_data = true);
}

fn is_removed(cluster: &Cluster) -> bool {
    !cluster.get_placement().topology.nodes.contains_key(&to_store(0))
}

fn assert_removal_waits(cluster: &mut Cluster) {
    assert!(!is_removed(cluster));
    let expected = "cannot finish removing store-0 until it can read snapshots 2,";
    let warnings = cluster.get_status().warnings;
    assert!(warnings.iter().any(|warning| warning.starts_with(expected)), "{warnings:?}");
}

#[test]
fn a_store_with_damaged_data_is_removed_only_once_no_snapshot_is_missing() {
    let mut cluster = start_removal(report_damage, false);
    assert_removal_waits(&mut cluster);
    (1..4).for_each(|index| cluster.edit_store_status(to_store(index), |_| {}));
    cluster.run_for(10 * SECOND);
    assert!(is_removed(&cluster));
}

#[test]
fn a_failed_store_with_damaged_data_stays_beside_a_dead_member_until_it_stops() {
    let report_failure = |status: &mut StoreStatus| {
        report_damage(status);
        status.disk_error = Some("reads fail".into());
    };
    let mut cluster = start_removal(report_failure, true);
    assert_removal_waits(&mut cluster);
    cluster.kill_node(to_store(0));
    cluster.run_for(30 * SECOND);
    assert!(is_removed(&cluster));
}

#[test]
fn a_missing_snapshot_delays_the_removal_of_an_intact_store_only_if_that_reports_a_copy() {
    assert!(is_removed(&start_removal(|_| {}, false)));
    assert!(!is_removed(&start_removal(
        |status| status.replicas.entry(0).or_default().missing_pins.clear(),
        false
    )));
}
