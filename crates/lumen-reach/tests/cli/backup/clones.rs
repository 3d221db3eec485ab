//! Clusters that start from a copy of another's files.

use std::process::Command;

use worldcut::cluster::{Cluster, Signal};

use super::follow::Follower;
use super::{IDLE_OPTIONS, TestBackup};
use crate::support::{TestCluster, copy_directory, expect_success};

/// Gives the stopped `cluster` the files of `image`. Like a clone of a volume, that keeps the inode
/// of each directory.
pub(super) fn load_volume_image(cluster: &TestCluster, image: &TestCluster) {
    let directory = cluster.get_directory();
    let mut delete_files = Command::new("find");
    delete_files.arg(&directory).args(["!", "-type", "d", "-delete"]);
    expect_success(delete_files.output().unwrap());
    copy_directory(&image.get_directory().join("."), &directory);
}

/// The clone and the original run in the same directories, in turn.
#[test]
fn a_clone_of_the_volumes_that_pushes_first_does_not_expire_the_originals_copies() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    let (original_image, clone_image) = (TestCluster::new(), TestCluster::new());
    let list_shared_ids = || {
        let ids = backup.verify_all_copies().into_iter().map(|it| it["id"].as_u64().unwrap());
        Vec::from_iter(ids.filter(|id| *id < 1 << 30))
    };
    let push_snapshots = |count| {
        (0..count).for_each(|_| drop(cluster.run_command("snapshot create")));
        backup.push_from(&cluster);
    };
    let prune_copies =
        || cluster.run_command(&format!("backup prune {backup} --keep 3 --keep-daily 0"));
    let switch_volumes = |saved: &TestCluster, loaded: &TestCluster| {
        cluster.run_command("down");
        _ = std::fs::remove_dir_all(saved.get_directory());
        copy_directory(&cluster.get_directory(), &saved.get_directory());
        load_volume_image(&cluster, loaded);
        cluster.run_command("up --detach");
    };
    push_snapshots(3);
    let last_id = list_shared_ids().pop().unwrap();
    switch_volumes(&original_image, &original_image);
    push_snapshots(1);

    switch_volumes(&clone_image, &original_image);
    cluster.expect_error(&format!("backup push {backup}"), "not in this cluster's history");
    let mut expected = list_shared_ids();
    expected.drain(..expected.len() - 3);

    switch_volumes(&original_image, &clone_image);
    push_snapshots(3);
    prune_copies();
    assert_eq!(list_shared_ids(), expected);

    // Without the marker, as while the original is down, its last copy stays.
    std::fs::remove_dir_all(backup.0.path().join("forks")).unwrap();
    prune_copies();
    assert_eq!(list_shared_ids(), [last_id]);
}

#[test]
fn a_clone_that_pushes_first_displaces_the_original_only_on_request() {
    let (original, clone, backup) =
        (TestCluster::start(IDLE_OPTIONS), TestCluster::new(), TestBackup::new());
    let push = format!("backup push {backup}");
    let start_cluster = |cluster: &TestCluster| {
        cluster.run_command("up --detach");
        cluster.run_json("snapshot create")["id"].take()
    };
    let copy_original = || {
        original.run_command("down");
        _ = std::fs::remove_dir_all(clone.get_directory());
        copy_directory(&original.get_directory(), &clone.get_directory());
    };
    backup.push_from(&original);
    let expected = backup.list_copies();
    copy_original();
    start_cluster(&clone);
    clone.expect_error(&push, "runs on a copy of the data");
    assert_eq!(backup.list_copies(), expected);
    clone.run_command("down");
    let id = start_cluster(&original);
    assert!(backup.push_from(&original)["snapshots"].as_array().unwrap().contains(&id));

    // The whole cluster moves to other disks.
    copy_original();
    start_cluster(&clone);
    clone.run_command(&format!("{push} --take-over"));
    clone.run_command("down");
    start_cluster(&clone);
    backup.push_from(&clone);
    clone.run_command("down");
    start_cluster(&original);
    original.expect_error(&format!("{push} --take-over"), "not in this cluster's history");
}

/// The clone has no retained snapshot of its own, and the original stays in the pushed history.
#[test]
fn a_take_over_refuses_an_original_that_has_kept_running() {
    let (original, clone, backup) = (TestCluster::start(""), TestCluster::new(), TestBackup::new());
    backup.push_from(&original);
    let nodes = Cluster::open(original.get_directory()).unwrap();
    let signal_nodes = |signal| {
        for node in nodes.list_nodes(None).unwrap() {
            nodes.signal_node(node, signal).unwrap();
        }
    };
    signal_nodes(Signal::STOP);
    copy_directory(&original.get_directory(), &clone.get_directory());
    signal_nodes(Signal::CONT);
    clone.run_command(&format!("machine readdress --hosts {}", ["127.0.0.9"; 4].join(",")));
    clone.run_command("up --detach");
    clone.run_command(&format!("backup push {backup} --take-over"));

    original.run_command("snapshot create");
    original.expect_error(&format!("backup push {backup}"), "not in this cluster's history");
    backup.push_from(&clone);
}

#[test]
fn a_followed_cluster_that_has_replaced_every_machine_since_its_copy_is_no_clone() {
    let (cluster, backup) = (TestCluster::start(""), TestBackup::new());
    // The follower starts its second push only after 60 intervals.
    let mut follower = Follower::start_with_interval(&cluster, &backup, "2s");
    for index in 0..4 {
        cluster.run_command(&format!("machine replace machine-{index}"));
    }
    follower.wait_for_present(&cluster);
    drop(follower);
    cluster.run_command("down");
    cluster.run_command("up --detach");
    backup.push_from(&cluster);
}
