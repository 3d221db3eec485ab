//! Open bugs. Each test asserts the correct behaviour, and is expected to fail.

use std::collections::BTreeSet;
use std::fs;

use serde_json::Value;

use super::clones::load_volume_image;
use super::{IDLE_OPTIONS, TestBackup};
use crate::support::{TestCluster, copy_directory};

/// A clone of a volume keeps every inode, so both clusters run in the same directories, in turn.
#[test]
#[should_panic(expected = "the clone has taken over the location")]
fn known_issue_a_clone_of_the_volumes_that_pushes_first_does_not_displace_the_original() {
    let (cluster, image, backup) =
        (TestCluster::start(IDLE_OPTIONS), TestCluster::new(), TestBackup::new());
    backup.push_from(&cluster);
    cluster.run_command("down");
    copy_directory(&cluster.get_directory(), &image.get_directory());
    let try_push = || {
        cluster.run_command("up --detach");
        cluster.run_command("snapshot create");
        let output = cluster.build_command(&format!("backup push {backup}")).output().unwrap();
        cluster.run_command("down");
        output.status.success()
    };
    try_push();
    load_volume_image(&cluster, &image);
    assert!(try_push(), "the clone has taken over the location");
}

#[test]
#[should_panic(expected = "runs on a copy of the data")]
fn known_issue_a_cluster_that_has_replaced_every_machine_between_two_pushes_is_no_clone() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    backup.push_from(&cluster);
    for index in 0..4 {
        cluster.run_command(&format!("machine replace machine-{index}"));
    }
    cluster.run_command("down");
    cluster.run_command("up --detach");
    backup.push_from(&cluster);
}

#[test]
#[should_panic(expected = "two clusters generated the same item id")]
fn known_issue_restores_of_separate_copies_of_a_backup_never_share_an_id() {
    let (original, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    let [character, _] = original.find_characters();
    backup.push_from(&original);
    drop(original);
    let [first, second] = [0, 1].map(|offset: u64| {
        let cluster = TestCluster::new();
        cluster.run_command(&format!("backup restore {backup}"));
        // The worst case of the random draws: one generation, and adjacent first epochs.
        let path = cluster.get_directory().join("origin.json");
        let mut origin: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        origin["restore"]["generation"] = 2_000.into();
        origin["restore"]["first_epoch"] = ((1 << 39) + offset).into();
        fs::write(path, origin.to_string()).unwrap();
        cluster.run_command("up --detach");
        let player = cluster.connect_player(&character);
        BTreeSet::from_iter((0..8).map(|_| player.mint_item()))
    });
    assert!(first.is_disjoint(&second), "two clusters generated the same item id");
}
