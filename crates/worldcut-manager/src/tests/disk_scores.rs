//! Stores whose writes fail only intermittently.

use std::ops::Range;

use super::{Cluster, SECOND, to_store};

/// For `duration_s`, each store in `indices` reports an error for a fifth of every second, in turn.
fn run_with_intermittent_errors(cluster: &mut Cluster, indices: Range<u32>, duration_s: u32) {
    for index in (0..5 * duration_s).map(|step| step % 5) {
        if indices.contains(&index) {
            cluster.edit_store_status(to_store(index), |it| it.disk_error = Some("EIO".into()));
        }
        cluster.run_for(SECOND / 5);
        cluster.status_edits.clear();
    }
}

#[test]
fn a_store_whose_writes_often_fail_leaves_its_groups_and_does_not_rejoin_soon() {
    let mut cluster = Cluster::launch(5, 5);
    run_with_intermittent_errors(&mut cluster, 1..2, 90);
    for _ in 0..30 {
        let groups = &cluster.get_placement().groups;
        assert!(groups.iter().all(|group| !group.stores.contains(&to_store(1))), "{groups:?}");
        cluster.run_for(10 * SECOND);
    }
}

#[test]
fn intermittent_errors_of_every_store_move_no_replica() {
    let mut cluster = Cluster::launch(5, 5);
    // The first groups have two stores in one rack.
    cluster.run_for(30 * SECOND);
    let expected_groups = cluster.get_placement().groups.clone();
    run_with_intermittent_errors(&mut cluster, 0..5, 120);
    assert_eq!(cluster.get_placement().groups, expected_groups);
}
