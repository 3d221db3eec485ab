//! `machine restart` causes no rollback when another command overlaps it.

use std::process::{Child, Stdio};

use worldcut::cluster::Cluster;

use crate::support::{TestCluster, expect_success, wait_until};

/// Returns a cluster, and a restart of machine-1 that has just killed the manager. It then waits for
/// the failure timeout before it kills the server.
fn start_restart() -> (TestCluster, Child) {
    let cluster = TestCluster::start("--set failure.timeout_ms=8000");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    let get_pid = || nodes.get_pid("manager-1".parse().unwrap()).unwrap();
    let old_pid = get_pid();
    let mut command = cluster.build_command("machine restart machine-1");
    let restart = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until(|| get_pid() != old_pid);
    (cluster, restart)
}

#[test]
fn a_second_restart_of_a_machine_is_refused_while_the_first_runs() {
    let (cluster, restart) = start_restart();
    cluster.expect_error("machine restart machine-1", "another restart of machine-1 is running");
    expect_success(restart.wait_with_output().unwrap());
}

#[test]
fn a_restart_drains_a_machine_again_that_an_operator_has_undrained() {
    let (cluster, restart) = start_restart();
    cluster.run_command("machine undrain machine-1");
    expect_success(restart.wait_with_output().unwrap());
    assert_eq!(cluster.run_json("status")["generation"], 1);
}

#[test]
fn a_repeated_restart_does_not_start_a_machine_that_down_has_stopped() {
    let (cluster, mut restart) = start_restart();
    restart.kill().unwrap();
    restart.wait().unwrap();
    cluster.run_command("down --machine machine-1");
    cluster.expect_error("machine restart machine-1", "run `up --machine machine-1` first");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    for node in nodes.list_nodes(Some(1)).unwrap() {
        assert_eq!(nodes.get_pid(node).unwrap(), None, "{node}");
    }
    cluster.run_command("up --detach --machine machine-1");
    cluster.run_command("machine restart machine-1");
    assert_eq!(cluster.get_node("server-1")["drained"], false);
}
