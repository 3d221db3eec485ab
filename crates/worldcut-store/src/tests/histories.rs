//! A store takes no snapshot of one history for that of a sibling with the same number.

use worldcut_protocol::lineage::HistoryId;

use super::cluster::{Cluster, get_store_id};
use super::{SECOND, build_cluster};

/// Returns a cluster whose stores have `count` snapshots of one history, and whose leader has just
/// begun a sibling with the same generation and epochs. The stores get no placement of it.
fn build_forked_cluster(count: usize) -> Cluster {
    let mut cluster = build_cluster(1, 3);
    let (placement, complete) = (cluster.placement.clone(), cluster.complete);
    cluster.start_history(HistoryId(1));
    cluster.complete_snapshots(count);
    cluster.run_for(SECOND);
    (cluster.placement, cluster.complete, cluster.is_placement_sent) = (placement, complete, false);
    cluster.start_history(HistoryId(2));
    cluster.run_for(SECOND);
    cluster.start_store(0);
    cluster
}

#[test]
fn a_store_serves_no_snapshot_of_a_sibling_history() {
    let mut cluster = build_forked_cluster(1);
    let blocks = cluster.build_snapshot(false);
    assert!(!cluster.can_restore(&[0], blocks[0].layer.to));
}

#[test]
fn a_store_acknowledges_no_write_of_a_sibling_history() {
    let mut cluster = build_forked_cluster(1);
    let blocks = cluster.build_snapshot(false);
    assert!(cluster.send_write(&[0], &blocks).is_empty());
}

#[test]
fn a_store_that_has_lost_its_pins_stays_out_of_a_history_that_has_not_reached_its_snapshot() {
    let mut cluster = build_forked_cluster(10);
    cluster.disks[0].corrupt_byte("pins", 20);
    cluster.start_store(0);
    cluster.is_placement_sent = true;
    cluster.run_for(5 * SECOND);
    let status = cluster.get_status(0);
    assert_eq!(status.inventory.map(|it| it.catalog_copy.placement), Some(None));
    assert_eq!(status.read_error.as_deref(), Some("pins is damaged or missing"));
}

#[test]
fn a_store_that_has_lost_its_pins_rejoins_its_own_history() {
    let mut cluster = build_cluster(1, 10);
    cluster.run_for(SECOND);
    cluster.disks[0].corrupt_byte("pins", 20);
    cluster.start_store(0);
    cluster.assert_replicas_converge();
    assert_eq!(cluster.get_status(0).read_error, None);
}

/// Returns a cluster in which an operator has just chosen the branch of stores 2 and 3. Store 0 is
/// starting with the same epochs of another.
fn build_cluster_with_overlapping_branches() -> Cluster {
    let mut cluster = build_cluster(1, 3);
    cluster.run_for(SECOND);
    cluster.kill_store(2);
    cluster.kill_store(3);
    let (placement, complete) = (cluster.placement.clone(), cluster.complete);
    cluster.start_history(HistoryId(1));
    cluster.complete_snapshots(2);
    let mut abandoned = cluster.placement.lineage.clone();
    (0..2).for_each(|store| cluster.kill_store(store));

    (cluster.placement, cluster.complete) = (placement, complete);
    cluster.start_history(HistoryId(2));
    cluster.placement.groups[0].stores[1] = get_store_id(3);
    cluster.run_for(SECOND);
    (2..4).for_each(|store| cluster.start_store(store));
    cluster.complete_snapshots(2);

    cluster.start_history(HistoryId(3));
    abandoned.merge(&cluster.placement.lineage);
    cluster.placement.lineage = abandoned;
    cluster.start_store(0);
    cluster
}

#[test]
fn a_store_serves_no_abandoned_branch_whose_epochs_overlap_the_chosen_one() {
    let mut cluster = build_cluster_with_overlapping_branches();
    cluster.run_for(5 * SECOND);
    assert!(cluster.can_restore(&[0, 2], cluster.complete));
    cluster.assert_replicas_converge();
}

#[test]
fn an_abandoned_branch_stays_void_after_a_power_loss_at_any_time() {
    for step_count in 0..40 {
        let mut cluster = build_cluster_with_overlapping_branches();
        cluster.run_for(SECOND / 200 * step_count);
        cluster.disks[0].lose_power();
        cluster.start_store(0);
        cluster.assert_replicas_converge();
        (2..4).for_each(|store| cluster.kill_store(store));
        cluster.disks[0].lose_power();
        cluster.start_store(0);
        assert!(cluster.can_restore(&[0], cluster.complete), "step_count = {step_count}");
    }
}

#[test]
fn a_store_reports_an_empty_start_until_a_leader_confirms_that_it_is_current() {
    let mut cluster = Cluster::new(1);
    assert!(cluster.get_status(0).head.has_started_empty);
    cluster.complete_snapshots(2);
    cluster.run_for(SECOND);
    assert!(!cluster.get_status(0).head.has_started_empty);
    cluster.start_store(0);
    assert!(!cluster.get_status(0).head.has_started_empty);
}
