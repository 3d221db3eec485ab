//! Clusters that start from a copy of another's files.

use worldcut::cluster::{Cluster, Signal};

use super::{IDLE_OPTIONS, TestBackup};
use crate::support::{TestCluster, copy_directory};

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
