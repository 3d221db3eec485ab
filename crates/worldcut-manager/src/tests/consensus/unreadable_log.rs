//! A log that cannot be read is read again, and replaced only by that of intact peers.

use super::{Cluster, SECOND, to_manager};

fn start_cold_with_read_errors(indices: &[u32]) -> Cluster {
    let mut cluster = Cluster::launch(3, 3);
    cluster.kill_all();
    for index in indices {
        cluster.disks[&to_manager(*index)].set_unreadable("catalog.log", 0..u64::MAX);
    }
    cluster.start_all();
    cluster
}

#[test]
fn a_manager_that_cannot_read_its_log_copies_that_of_its_peers() {
    let mut cluster = start_cold_with_read_errors(&[0]);
    cluster.expect_no_progress(2 * SECOND);
    cluster.expect_blocked("cannot read catalog.log");
    cluster.expect_progress(6 * SECOND);
}

#[test]
fn two_unreadable_logs_are_kept_until_they_can_be_read() {
    let mut cluster = start_cold_with_read_errors(&[0, 1]);
    let count_syncs =
        |cluster: &Cluster| [0, 1].map(|it| cluster.disks[&to_manager(it)].get_sync_count());
    let expected = count_syncs(&cluster);
    cluster.expect_no_progress(15 * SECOND);
    assert_eq!(count_syncs(&cluster), expected);
    cluster.disks.values().for_each(|disk| disk.set_unreadable("", 0..0));
    cluster.expect_progress(3 * SECOND);
}
