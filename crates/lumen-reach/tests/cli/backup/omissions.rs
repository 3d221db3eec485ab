//! A push that cannot copy a retained snapshot says so, and copies the later ones.

use std::fs;

use serde_json::Value;

use super::faults::{expect_push_error_during_restore, start_three_machines};
use super::{TestBackup, get_leader_status, wait_until_idle};
use crate::support::{TestCluster, wait_until};

/// Needs three machines. Returns the id of the lost snapshot, and that of a later retained one.
pub(super) fn lose_retained_snapshot(cluster: &TestCluster) -> (Value, Value) {
    cluster.run_command("node stop store-2");
    let lost_id = cluster.run_json("snapshot create --name lost")["id"].take();
    for store in ["store-0", "store-1"] {
        cluster.run_command(&format!("node stop {store}"));
        let directory = cluster.get_directory();
        fs::rename(directory.join("data").join(store), directory.with_file_name(store)).unwrap();
    }
    (0..3).for_each(|index| drop(cluster.run_command(&format!("node start store-{index}"))));
    let last_id = cluster.run_json("snapshot create")["id"].take();
    let has_warning = |text: &String| text.contains(&format!("all of snapshots {lost_id}"));
    wait_until(|| get_leader_status(cluster).warnings.iter().any(has_warning));
    (lost_id, last_id)
}

#[test]
fn a_lost_snapshot_is_reported_and_later_ones_are_copied() {
    let (cluster, backup) = (TestCluster::start("--set cluster.machines=3"), TestBackup::new());
    backup.push_from(&cluster);
    let (lost_id, last_id) = lose_retained_snapshot(&cluster);

    let expected = format!("omits the retained snapshots [{lost_id}]");
    cluster.expect_error(&format!("backup push {backup}"), &expected);
    assert_eq!(backup.verify_all_copies().pop().unwrap()["id"], last_id);
    backup.push_from(&cluster);
}

#[test]
fn an_omitted_snapshot_is_copied_once_a_store_has_it_again() {
    let (cluster, backup) = (TestCluster::start("--set cluster.machines=3"), TestBackup::new());
    backup.push_from(&cluster);
    let (lost_id, _) = lose_retained_snapshot(&cluster);
    cluster.expect_error(&format!("backup push {backup}"), "omits the retained snapshots");

    cluster.run_command("node stop store-0");
    let path = cluster.get_directory().join("data/store-0");
    fs::remove_dir_all(&path).unwrap();
    fs::rename(cluster.get_directory().with_file_name("store-0"), path).unwrap();
    cluster.run_command("node start store-0");
    wait_until(|| backup.push_from(&cluster)["snapshots"].as_array().unwrap().contains(&lost_id));
    backup.prune_old_copies();
    cluster.run_command(&format!("backup verify {backup} --snapshot {lost_id}"));
}

#[test]
fn a_push_fails_during_a_blocked_restore_of_the_newest_copy() {
    let (cluster, backup) = (start_three_machines(), TestBackup::new());
    wait_until_idle(&cluster);
    let id = cluster.run_json("snapshot create")["id"].take();
    backup.push_from(&cluster);
    // An idle world's last snapshot is copied too.
    for copy in backup.list_copies().iter().filter(|copy| copy["id"].as_u64() > id.as_u64()) {
        fs::remove_file(format!("{backup}/snapshots/{}.json", copy["id"])).unwrap();
    }
    let later_id = cluster.run_json("snapshot create --name later")["id"].take();
    expect_push_error_during_restore(&cluster, &backup, &id);
    backup.push_from(&cluster);
    assert!(backup.verify_all_copies().iter().any(|copy| copy["id"] == later_id));
}
