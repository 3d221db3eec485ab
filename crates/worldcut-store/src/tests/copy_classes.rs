//! Copies and optional bases yield disk space and bandwidth to higher classes.

use std::time::Duration;

use worldcut_protocol::capacity::{CopyClass, RepairPlan, SHARED_RESERVE_BYTES};
use worldcut_protocol::protocol::Message;

use super::SECOND;
use super::cluster::{Cluster, get_store_id};

const TARGET: usize = 3;

/// Returns a cluster with bases of 48 shards, and the size of one replica.
fn build_cluster_with_bases() -> (Cluster, u64) {
    let mut cluster = Cluster::with_shard_count(1, 48);
    cluster.max_row_bytes = 4_000;
    cluster.complete_snapshot(true);
    cluster.run_for(SECOND);
    let replica_bytes = cluster.get_status(0).disk_bytes;
    (cluster, replica_bytes)
}

/// Makes [`TARGET`] copy the group for `duration`, and returns whether it has every shard then.
fn run_copy(cluster: &mut Cluster, class: CopyClass, duration: Duration) -> bool {
    let classes = [((0, get_store_id(TARGET)), class)].into();
    run_plan(cluster, &RepairPlan { classes, ..RepairPlan::default() }, duration)
}

/// The same, with `plan` on every store.
fn run_plan(cluster: &mut Cluster, plan: &RepairPlan, duration: Duration) -> bool {
    cluster.change_placement(|placement| placement.groups[0].stores[0] = get_store_id(TARGET));
    let end_time = cluster.now + duration;
    while cluster.now < end_time {
        (1..=TARGET).for_each(|it| cluster.post_message(it, Message::RepairPlan(plan.clone())));
        cluster.run_for(SECOND / 4);
    }
    cluster.get_status(TARGET).group_usage[&0].min_epoch > 0
}

#[test]
fn a_copy_stops_at_the_limit_of_its_class_without_a_disk_error() {
    for (class, max_percent) in
        [(CopyClass::Redundancy, 80), (CopyClass::Evacuation, 84), (CopyClass::Quorum, 86)]
    {
        let (mut cluster, replica_bytes) = build_cluster_with_bases();
        cluster.disks[TARGET].set_capacity(SHARED_RESERVE_BYTES + replica_bytes);
        cluster.run_for(5 * SECOND);
        assert!(!run_copy(&mut cluster, class, 10 * SECOND), "{class:?}");
        let status = cluster.get_status(TARGET);
        let used_percent = 100 * status.disk_bytes / replica_bytes;
        assert_eq!(status.disk_error, None, "{class:?}");
        assert!((max_percent - 3..=max_percent).contains(&used_percent), "{used_percent}%");

        cluster.disks[TARGET].set_capacity(SHARED_RESERVE_BYTES + 2 * replica_bytes);
        assert!(run_copy(&mut cluster, class, 10 * SECOND), "{class:?} does not resume");
    }
}

#[test]
fn only_a_copy_for_a_quorum_exceeds_the_configured_rate() {
    for class in [CopyClass::Redundancy, CopyClass::Quorum] {
        let (mut cluster, replica_bytes) = build_cluster_with_bases();
        cluster.settings.repair_bytes_per_s = replica_bytes / 20;
        cluster.cut = Some(cluster.complete);
        cluster.start_store(TARGET);
        assert_eq!(run_copy(&mut cluster, class, SECOND), class == CopyClass::Quorum, "{class:?}");
    }
}

#[test]
fn a_deadline_raises_the_rate_of_a_copy_at_its_target_and_its_sources() {
    const RATE: u64 = 40 << 20;
    for (min_write_bytes_per_s, min_read_bytes_per_s) in [(RATE, RATE), (RATE, 0), (0, RATE)] {
        let mut cluster = Cluster::with_shard_count(1, 48);
        cluster.max_row_bytes = 15_000;
        cluster.complete_snapshot(true);
        cluster.cut = Some(cluster.complete);
        cluster.run_for(SECOND);
        let replica_bytes = cluster.get_status(0).disk_bytes;
        assert!((16 << 20..32 << 20).contains(&replica_bytes), "{replica_bytes}");
        let plan = RepairPlan { min_write_bytes_per_s, min_read_bytes_per_s, ..Default::default() };
        let expected = min_write_bytes_per_s == min_read_bytes_per_s;
        assert_eq!(run_plan(&mut cluster, &plan, SECOND), expected, "{plan:?}");
    }
}

#[test]
fn the_bases_of_a_full_snapshot_leave_space_for_deltas() {
    let (mut cluster, replica_bytes) = build_cluster_with_bases();
    cluster.disks[0].set_capacity(SHARED_RESERVE_BYTES + replica_bytes * 7 / 4);
    cluster.pin_snapshot();
    cluster.run_for(5 * SECOND);
    let blocks = cluster.build_snapshot(true);
    for base in blocks.chunk_by(|left, right| left.layer == right.layer) {
        cluster.send_write(&[0, 1, 2], base);
        assert_eq!(cluster.get_status(0).disk_error, None);
    }
    assert!(cluster.get_status(0).disk_bytes > replica_bytes * 5 / 4, "no base was written");
}

#[test]
fn a_copy_for_a_quorum_overtakes_the_third_replicas_that_are_under_way() {
    let (mut cluster, replica_bytes) = build_cluster_with_bases();
    cluster.settings.repair_bytes_per_s = replica_bytes / 2_000;
    cluster.start_store(TARGET);
    cluster.change_placement(|placement| {
        placement.groups.push(placement.groups[0].clone());
        placement.groups[1].stores[0] = get_store_id(TARGET);
        placement.shards[..40].iter_mut().for_each(|shard| shard.group = 1);
    });
    cluster.cut = Some(cluster.complete);
    cluster.run_for(SECOND);
    assert!(run_copy(&mut cluster, CopyClass::Quorum, SECOND));
    assert_eq!(cluster.get_status(TARGET).group_usage[&1].min_epoch, 0);
}
