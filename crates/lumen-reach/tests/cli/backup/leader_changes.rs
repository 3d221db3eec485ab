//! Pushes of an idle world whose leader changes.

use std::path::Path;
use std::time::Instant;

use serde_json::json;

use super::{IDLE_OPTIONS, TestBackup, get_leader_status, wait_until_idle};
use crate::support::{TestCluster, copy_directory, wait_until};

const MANAGERS: [&str; 3] = ["manager-0", "manager-1", "manager-2"];

fn replace_leader(cluster: &TestCluster) {
    let leader = get_leader_status(cluster).leader;
    cluster.run_command(&format!("node stop {leader}"));
    assert_ne!(get_leader_status(cluster).leader, leader);
    cluster.run_command(&format!("node start {leader}"));
}

#[test]
fn the_empty_snapshots_of_a_new_leader_are_not_copied_and_the_backup_stays_current() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    wait_until_idle(&cluster);
    backup.push_from(&cluster);
    replace_leader(&cluster);
    wait_until_idle(&cluster);
    let start = Instant::now();
    assert_eq!(backup.push_from(&cluster)["snapshots"], json!([]));
    let age_ms = get_leader_status(&cluster).backup_age_ms.unwrap();
    assert!(u128::from(age_ms) <= start.elapsed().as_millis(), "{age_ms}");
}

#[test]
fn a_push_records_no_fork_while_the_catalog_is_outdated() {
    let cluster =
        TestCluster::start(&format!("{IDLE_OPTIONS} --no-restart --set cluster.machines=3"));
    let (backup, images) = (TestBackup::new(), tempfile::tempdir().unwrap());
    let data = cluster.get_directory().join("data");
    backup.push_from(&cluster);
    cluster.run_command("down");
    copy_directory(&data, images.path());
    cluster.run_command("up --detach --no-restart");
    cluster.run_command("snapshot create");
    backup.push_from(&cluster);
    revert_managers(&cluster, images.path());
    cluster.expect_error(&format!("backup push {backup}"), "may be outdated");
    assert!(!backup.0.path().join("forks").exists());
}

/// Restarts the managers with their directories from `images`.
fn revert_managers(cluster: &TestCluster, images: &Path) {
    let data = cluster.get_directory().join("data");
    for name in MANAGERS {
        cluster.run_command(&format!("node stop {name}"));
        std::fs::remove_dir_all(data.join(name)).unwrap();
        copy_directory(&images.join("data").join(name), &data);
    }
    for name in MANAGERS {
        cluster.run_command(&format!("node start {name}"));
    }
}

#[test]
fn an_outdated_catalog_erases_no_quarantine_and_lists_no_snapshots() {
    check_outdated_catalog(0);
}

#[test]
fn a_catalog_is_reported_as_outdated_if_its_term_is_below_that_of_the_running_nodes() {
    check_outdated_catalog(5);
}

/// Unlike [`replace_leader`], this needs no leader while that manager is stopped. A manager that has
/// just restarted rejoins only once both others answer.
fn restart_leader(cluster: &TestCluster) {
    let leader = get_leader_status(cluster).leader;
    for verb in ["stop", "start"] {
        cluster.run_command(&format!("node {verb} {leader}"));
    }
}

/// Reverts the managers to images from before a quarantine and `election_count` elections.
fn check_outdated_catalog(election_count: usize) {
    let cluster =
        TestCluster::start(&format!("{IDLE_OPTIONS} --no-restart --set cluster.machines=3"));
    let (backup, images) = (TestBackup::new(), tempfile::tempdir().unwrap());
    let image_directory = images.path().join("data");
    std::fs::create_dir(&image_directory).unwrap();
    wait_until_idle(&cluster);
    for name in MANAGERS {
        copy_directory(&cluster.get_directory().join("data").join(name), &image_directory);
    }
    cluster.run_command("handler quarantine Loot");
    cluster.run_command("snapshot create --name release");
    backup.push_from(&cluster);
    let id = backup.verify_all_copies().pop().unwrap()["id"].take();
    let expected = get_leader_status(&cluster).placement.unwrap().quarantined.clone();

    (0..election_count).for_each(|_| restart_leader(&cluster));
    revert_managers(&cluster, images.path());
    wait_until(|| get_leader_status(&cluster).is_catalog_stale);
    if election_count > 0 {
        // The stores send their statuses to their last leader, so one of the two leaders gets none.
        restart_leader(&cluster);
        wait_until(|| get_leader_status(&cluster).is_catalog_stale);
    }
    cluster.expect_error(&format!("backup push {backup}"), "catalog");
    let restored = backup.restore_cluster(&id);
    assert_eq!(get_leader_status(&restored).placement.unwrap().quarantined, expected);
    cluster.expect_error("snapshot list", "manager recover");
}
