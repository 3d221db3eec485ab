//! Open bugs of the commands. Each test asserts the correct behaviour, and is expected to fail.

use std::time::{Duration, Instant};

use worldcut::cluster::Cluster;

use crate::support::{TestCluster, wait_until};

#[test]
#[should_panic(expected = "the nodes use different transport modes")]
fn known_issue_a_node_that_crashes_after_an_edit_keeps_the_transport_mode_of_the_others() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    cluster.run_command("up --detach --set transport.mode=relay");
    let (nodes, store) =
        (Cluster::open(cluster.get_directory()).unwrap(), "store-0".parse().unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let admin = runtime.block_on(nodes.connect_admin()).unwrap();
    let get_node = |node| runtime.block_on(admin.get_status()).unwrap().nodes[&node].clone();
    let get_incarnation = || get_node(store).store.map(|status| status.incarnation);
    let mut expected = None;
    wait_until(|| {
        expected = get_node(store).routing;
        expected.is_some()
    });
    let old_incarnation = get_incarnation();
    nodes.kill_nodes(&[store]).unwrap();
    wait_until(|| get_incarnation() != old_incarnation);
    // The leader has the old process's mode until the new one has reported its own.
    let deadline = Instant::now() + Duration::from_secs(60);
    wait_until(|| get_node(store).routing != expected || Instant::now() > deadline);
    assert_eq!(get_node(store).routing, expected, "the nodes use different transport modes");
}

/// An interrupted removal of an earlier release left neither a record nor a revocation.
#[test]
#[should_panic(expected = "the name of a removed machine is used again")]
fn known_issue_a_name_stays_unused_after_a_removal_that_left_no_record() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let removed = cluster.run_json("machine add")["name"].take();
    cluster.run_command(&format!("machine remove {}", removed.as_str().unwrap()));
    cluster.run_command("down");
    let directory = cluster.get_directory();
    for index in 0..3 {
        std::fs::remove_dir_all(directory.join(format!("data/manager-{index}"))).unwrap();
    }
    for name in ["credentials/trust.json", "trust-copy.json"] {
        _ = std::fs::remove_file(directory.join(name));
    }
    cluster.run_command("up --detach --no-wait");
    cluster.run_command("manager recover");
    let added = cluster.run_json("machine add")["name"].take();
    assert_ne!(added, removed, "the name of a removed machine is used again");
}
