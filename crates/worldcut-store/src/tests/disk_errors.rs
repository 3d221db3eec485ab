//! Disks that hang, or fail only some operations.

use std::time::Duration;

use worldcut_protocol::disk::Disk;
use worldcut_protocol::node::JobClass;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::MAX_OPEN_SNAPSHOTS;
use worldcut_protocol::protocol::storage::Write;
use worldcut_protocol::replicas::Requirement;

use super::cluster::{Cluster, get_store_id};
use super::{SECOND, build_cluster};

/// Returns an idle cluster in which store 0 starts no read that could hang.
fn build_cluster_without_scrubbing() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.settings.scrub_period_ms = 600_000;
    cluster.start_store(0);
    cluster.complete_snapshots(2);
    cluster.run_for(3 * SECOND);
    cluster
}

#[test]
fn a_fetch_leaves_a_store_whose_reads_hang() {
    let mut cluster = build_cluster(1, 5);
    cluster.run_for(SECOND);
    cluster.hung_jobs = Some((0, JobClass::Urgent));
    let start = cluster.now;
    assert!(cluster.can_restore(&[0, 1], cluster.complete));
    assert!(cluster.now - start < 4 * SECOND, "only the first shard waits for a failure timeout");
    assert!(!cluster.can_restore(&[0], cluster.complete));
    cluster.run_for(4 * SECOND);
    assert!(cluster.get_status(0).disk_error.is_some_and(|error| error.starts_with("a read")));

    cluster.hung_jobs = None;
    assert!(cluster.can_restore(&[0], cluster.complete));
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status(0).disk_error, None);
}

#[test]
fn a_fetch_completes_from_the_only_store_although_each_read_exceeds_the_timeout() {
    let mut cluster = build_cluster(1, 5);
    cluster.job_duration = 4 * SECOND;
    assert!(cluster.can_restore(&[0], cluster.complete));
}

#[test]
fn a_hung_bulk_write_is_a_disk_error_that_the_log_does_not_clear() {
    let mut cluster = build_cluster_without_scrubbing();
    cluster.hung_jobs = Some((0, JobClass::Background));
    cluster.complete_snapshot(true);
    cluster.run_for(9 * SECOND);
    cluster.complete_snapshots(3);
    assert!(
        cluster.get_status(0).disk_error.is_some_and(|error| error.starts_with("a bulk write"))
    );
}

#[test]
fn pins_that_cannot_be_written_are_a_disk_error() {
    let mut cluster = build_cluster(1, 5);
    cluster.run_for(3 * SECOND);
    cluster.disks[0].set_max_append_bytes(40);
    cluster.change_placement(|placement| placement.groups[0].retiring.push(get_store_id(3)));
    cluster.run_for(2 * SECOND);
    assert!(cluster.get_status(0).disk_error.is_some_and(|error| error.contains("pins")));
    cluster.disks[0].set_max_append_bytes(usize::MAX);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status(0).disk_error, None);
}

#[test]
fn an_empty_frame_does_not_hide_that_every_delta_fails() {
    let mut cluster = build_cluster(1, 5);
    cluster.run_for(3 * SECOND);
    cluster.disks[0].set_max_append_bytes(40);
    let blocks = cluster.build_snapshot(false);
    for _ in 0..10 {
        assert!(cluster.send_write(&[0], &blocks).is_empty());
        cluster.run_for(2 * SECOND);
        assert!(cluster.get_status(0).disk_error.is_some());
    }
    // A replaced store gets no writes, and must be able to take a group again.
    cluster.disks[0].set_max_append_bytes(usize::MAX);
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_status(0).disk_error, None);
}

#[test]
fn a_closed_file_has_no_unsynced_bytes_that_would_keep_its_descriptor_open() {
    let mut cluster = build_cluster(1, 100);
    cluster.run_for(5 * SECOND);
    let lengths = cluster.disks[0].list_files().unwrap().into_iter().map(|(_, length)| length);
    let synced_bytes: usize = cluster.disks[0].list_durable_files().values().sum();
    assert_eq!(lengths.sum::<u64>(), synced_bytes as u64);
}

#[test]
fn a_removal_that_has_failed_is_repeated() {
    let mut cluster = build_cluster(1, 0);
    cluster.disks[0].set_removal_failing(true);
    cluster.complete_snapshots(200);
    cluster.run_for(3 * SECOND);
    cluster.disks[0].set_removal_failing(false);
    cluster.run_for(6 * SECOND);
    let lengths = cluster.disks[0].list_files().unwrap().into_iter().map(|(_, length)| length);
    assert_eq!(lengths.sum::<u64>(), cluster.get_status(0).disk_bytes);
}

#[test]
fn a_disk_whose_syncs_all_exceed_the_timeout_is_failing_without_interruption() {
    let mut cluster = build_cluster(1, 5);
    cluster.job_duration = SECOND * 28 / 10;
    cluster.complete_snapshots(30);
    for _ in 0..60 {
        cluster.complete_snapshot(false);
        assert!(cluster.get_status(0).disk_error.is_some());
    }
    cluster.job_duration = Duration::ZERO;
    cluster.assert_replicas_converge();
    assert_eq!(cluster.get_status(0).disk_error, None);
}

fn is_reporting(cluster: &Cluster, job: &str) -> bool {
    cluster.get_status(0).disk_error.is_some_and(|error| error.starts_with(job))
}

#[test]
fn a_hung_write_of_pins_is_a_disk_error_until_it_ends() {
    let mut cluster = build_cluster_without_scrubbing();
    cluster.is_oldest_job_hung = true;
    cluster.pin_snapshot();
    cluster.run_for(7 * SECOND);
    assert!(!is_reporting(&cluster, "a write of pins"));
    cluster.run_for(2 * SECOND);
    assert!(is_reporting(&cluster, "a write of pins"));
    cluster.is_oldest_job_hung = false;
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_status(0).disk_error, None);
}

#[test]
fn a_hung_compaction_is_a_disk_error_until_it_ends() {
    let mut cluster = build_cluster_without_scrubbing();
    cluster.hung_jobs = Some((0, JobClass::Background));
    cluster.complete_snapshots(10);
    cluster.run_for(59 * SECOND);
    assert_eq!(cluster.get_status(0).disk_error, None);
    cluster.run_for(4 * SECOND);
    assert!(is_reporting(&cluster, "a compaction"));
    cluster.hung_jobs = None;
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status(0).disk_error, None);
}

#[test]
fn a_store_whose_reads_fail_reports_a_disk_error_and_no_group_in_sync_until_they_succeed() {
    for has_wrong_bytes in [false, true] {
        let mut cluster = build_cluster_without_scrubbing();
        let set_failing_reads = |cluster: &Cluster, range| match has_wrong_bytes {
            true => cluster.disks[0].set_misreads(range, 0x55),
            false => cluster.disks[0].set_unreadable("", range),
        };
        set_failing_reads(&cluster, 0..u64::MAX);
        cluster.run_for(4 * SECOND);
        for step in 0..40 {
            assert!(is_reporting(&cluster, "reads fail"), "step = {step}");
            assert!(cluster.list_in_sync_groups(0).is_empty());
            cluster.complete_snapshot(false);
            cluster.run_for(SECOND / 2);
        }
        set_failing_reads(&cluster, 0..0);
        cluster.assert_replicas_converge();
        assert_eq!(cluster.get_status(0).disk_error, None);
    }
}

#[test]
fn a_store_whose_reads_all_fail_counts_for_no_quorum_until_they_succeed() {
    for is_full in [false, true] {
        let mut cluster = build_cluster_without_scrubbing();
        cluster.disks[0].set_unreadable("", 0..u64::MAX);
        cluster.run_for(4 * SECOND);
        let blocks = cluster.build_snapshot(is_full);
        for _ in 0..50 {
            let replies = cluster.send_write(&[0, 1], &blocks);
            assert_eq!(Vec::from_iter(replies.into_keys()), [1], "is_full = {is_full}");
        }
        cluster.disks[0].set_unreadable("", 0..0);
        cluster.run_for(4 * SECOND);
        assert_eq!(cluster.send_write(&[0], &blocks)[&0].incomplete, []);
    }
}

#[test]
fn a_store_with_a_corrupt_block_in_every_file_counts_again_once_it_has_a_new_file() {
    assert_acknowledgement_after_corruption(build_cluster_without_scrubbing());
}

#[test]
fn a_store_with_a_corrupt_block_in_every_file_rotates_its_log_before_the_segment_age() {
    let mut cluster = build_cluster_without_scrubbing();
    (cluster.settings.segment_bytes, cluster.settings.segment_age_ms) = (1 << 20, 600_000);
    cluster.settings.merge_delay_ms = 600_000;
    cluster.start_store(0);
    cluster.run_for(3 * SECOND);
    assert_acknowledgement_after_corruption(cluster);
}

/// Corrupts the first frame of each file of store 0, which must acknowledge a write 10 s later.
fn assert_acknowledgement_after_corruption(mut cluster: Cluster) {
    let blocks = cluster.build_snapshot(false);
    cluster.send_write(&[0, 1], &blocks);
    cluster.run_for(3 * SECOND);
    for (name, length) in cluster.disks[0].list_files().unwrap() {
        if length > 0 && !name.starts_with("pins") {
            cluster.disks[0].corrupt_byte(&name, 0);
        }
    }
    cluster.run_for(10 * SECOND);
    // A retransmission has no new block, so it creates no file.
    assert_eq!(cluster.send_write(&[0], &blocks)[&0].incomplete, []);
}

#[test]
fn a_store_that_starts_with_failing_reads_reports_a_disk_error() {
    let mut cluster = build_cluster(1, 5);
    cluster.disks[0].set_unreadable("", 0..u64::MAX);
    cluster.start_store(0);
    cluster.run_for(40 * SECOND);
    assert!(is_reporting(&cluster, "reads fail"));
}

#[test]
fn neither_one_unreadable_file_nor_a_second_of_failing_reads_is_a_disk_error() {
    let names = build_cluster(1, 5).list_file_names(0);
    let faults = names.iter().map(|name| (name.as_str(), 100)).chain([("", 10)]);
    for (suffix, step_count) in faults {
        let mut cluster = build_cluster(1, 5);
        cluster.disks[0].set_unreadable(suffix, 0..u64::MAX);
        for step in 0..100 {
            if step == step_count {
                cluster.disks[0].set_unreadable("", 0..0);
            }
            cluster.run_for(SECOND / 10);
            assert_eq!(cluster.get_status(0).disk_error, None, "suffix = {suffix:?}");
        }
    }
}

/// Retires a store while each job of store 0 takes `job_duration` and snapshots never pause. Returns
/// how many of them complete before store 0 reports the last snapshot that can have counted the other.
fn count_snapshots_until_trailing(job_duration: Duration) -> Option<u64> {
    let mut cluster = build_cluster(1, 5);
    cluster.job_duration = job_duration;
    let complete_snapshot = |cluster: &mut Cluster| {
        let blocks = cluster.build_snapshot(false);
        cluster.post_write(&[0], &blocks);
        assert_eq!(cluster.send_write(&[1, 2], &blocks).len(), 2);
        cluster.complete = blocks[0].layer.to;
    };
    (0..100).for_each(|_| complete_snapshot(&mut cluster));
    cluster.change_placement(|placement| placement.groups[0].retiring.push(get_store_id(3)));
    let requirement = Requirement::AllSince(cluster.complete + 2 * MAX_OPEN_SNAPSHOTS);
    (1..=300).find(|_| {
        complete_snapshot(&mut cluster);
        cluster.get_status(0).has_replica(&cluster.placement, 0, requirement)
    })
}

#[test]
fn a_slower_store_reports_when_it_has_every_snapshot_that_a_retiring_store_can_have_counted_for() {
    for job_duration in [100, 700].map(Duration::from_millis) {
        let snapshot_count = count_snapshots_until_trailing(job_duration);
        assert!(snapshot_count >= Some(2 * MAX_OPEN_SNAPSHOTS), "{snapshot_count:?}");
    }
}

#[test]
fn a_read_probe_that_outlasts_its_period_keeps_no_unused_file() {
    let mut cluster = build_cluster_without_scrubbing();
    let old_names = cluster.list_file_names(0);
    cluster.job_duration = SECOND;
    cluster.complete_snapshot(true);
    cluster.run_for(30 * SECOND);
    let is_kept = |name: &String| name.starts_with('0') && old_names.contains(name);
    let kept_names = Vec::from_iter(cluster.list_file_names(0).into_iter().filter(is_kept));
    assert!(kept_names.is_empty(), "{kept_names:?}");
}

#[test]
fn a_store_reports_a_slow_disk_until_a_write_is_fast_also_in_an_idle_world() {
    let mut cluster = build_cluster_without_scrubbing();
    assert!(!cluster.get_status(0).has_slow_disk);
    cluster.job_duration = SECOND * 3 / 5;
    cluster.complete_snapshot(false);
    cluster.run_for(5 * SECOND);
    let status = cluster.get_status(0);
    assert!(status.has_slow_disk && status.disk_error.is_none(), "{status:?}");
    cluster.job_duration = SECOND / 10;
    cluster.run_for(3 * SECOND);
    assert!(!cluster.get_status(0).has_slow_disk);
}

#[test]
fn a_store_that_stays_behind_repairs_its_pins() {
    let mut cluster = build_cluster(1, 3);
    cluster.kill_store(0);
    cluster.complete_snapshots(3);
    let pin = cluster.pin_snapshot();
    cluster.complete_snapshot(true);
    cluster.job_duration = SECOND * 3 / 5;
    cluster.start_store(0);
    for _ in 0..400 {
        let blocks = cluster.build_snapshot(false);
        cluster.send_write(&[0, 1, 2], &blocks);
        cluster.complete = blocks[0].layer.to;
    }
    (1..3).for_each(|store| cluster.kill_store(store));
    cluster.job_duration = Duration::ZERO;
    assert!(cluster.can_restore(&[0], pin));
}

#[test]
fn damaged_files_that_no_repair_can_replace_are_no_disk_error() {
    let mut cluster = build_cluster(1, 5);
    cluster.pin_snapshot();
    cluster.complete_snapshot(true);
    cluster.complete_snapshots(3);
    (1..3).for_each(|store| cluster.kill_store(store));
    let mut files = cluster.disks[0].list_files().unwrap();
    files.retain(|(name, _)| name.starts_with('0'));
    for (name, length) in files {
        (0..length).step_by(37).for_each(|offset| cluster.disks[0].corrupt_byte(&name, offset));
    }
    cluster.run_for(20 * SECOND);
    let status = cluster.get_status(0);
    assert!(status.corrupt_block_count > 0 && status.disk_error.is_none(), "{status:?}");
}

#[test]
fn a_write_that_is_retransmitted_while_the_disk_hangs_is_queued_once() {
    let mut cluster = build_cluster_without_scrubbing();
    cluster.hung_jobs = Some((0, JobClass::Urgent));
    let write = Write {
        history: cluster.placement.lineage.get_current().id,
        generation: cluster.placement.generation,
        write_id: u64::MAX,
        blocks: cluster.build_snapshot(false),
    };
    for _ in 0..100 {
        cluster.post_message(0, Message::Write(write.clone()));
        cluster.run_for(SECOND / 10);
    }
    cluster.hung_jobs = None;
    let mut reply_count = 0;
    for _ in 0..400 {
        cluster.run_step();
        reply_count +=
            cluster.inbox.iter().filter(|it| matches!(it.1, Message::Written(_))).count();
    }
    assert_eq!(reply_count, 2, "one for the frame that hung, and one for the queue");
}
