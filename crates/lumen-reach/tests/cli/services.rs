//! Machines that a service manager or a container runs.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use worldcut::cluster::Cluster;

use crate::support::{TestCluster, WORKLOAD, expect_failure, expect_success, wait_until};

/// Returns `command`, run by the program and arguments of `wrapper`.
fn wrap_command(wrapper: &[&str], command: &Command) -> Command {
    let mut wrapped = Command::new(wrapper[0]);
    wrapped.args(&wrapper[1..]).arg(command.get_program()).args(command.get_args());
    wrapped
}

#[test]
fn a_container_outlasts_down_until_it_is_terminated() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=1");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/run-machine");
    let mut command =
        wrap_command(&["sh", script], &cluster.build_command("up --machine machine-0"));
    let mut container = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(container.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("running")));
    cluster.run_command("down");
    assert!(lines.any(|line| line.contains("The nodes are stopped")));
    assert!(cluster.list_nodes().iter().all(|node| node["pid"].is_null()));
    assert_eq!(container.try_wait().unwrap(), None);
    let terminate = format!("kill {}", container.id());
    expect_success(Command::new("sh").args(["-c", &terminate]).output().unwrap());
    assert!(container.wait().unwrap().success());
}

#[test]
fn a_host_installs_and_renews_a_machines_directory_and_refuses_an_operators() {
    let [operator, host] = [TestCluster::new(), TestCluster::new()];
    operator.run_command(&format!("init --workload {WORKLOAD} --hosts 127.0.0.1"));
    std::fs::create_dir(host.get_directory()).unwrap();
    let install_directory = |source: &Path| {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/install-directory");
        let mut command = Command::new("sh");
        command.args(["-c", r#"tar -c -C "$1" . | sh "$0" "$2""#, script]);
        command.arg(source).arg(host.get_directory()).output().unwrap()
    };
    expect_failure(install_directory(&operator.get_directory()), "not a machine's directory");
    for name in ["first", "renewed"] {
        let output_directory = operator.get_directory().with_file_name(name);
        operator.run_command(&format!("credentials issue --output {}", output_directory.display()));
        let source = output_directory.join("machine-0");
        expect_success(install_directory(&source));
        host.run_command("up --detach --machine machine-0");
        let expected = Cluster::open(source).unwrap().get_certificates().get_certificate().serial;
        wait_until(|| operator.run_json("credentials list")[0]["serial"] == expected);
    }
    host.expect_error("down", "needs an operator's certificate");
}

#[test]
fn down_stops_the_nodes_of_another_pid_namespace() {
    let wrapper = ["unshare", "--map-root-user", "--pid", "--fork"];
    if !wrap_command(&wrapper, &Command::new("true")).status().is_ok_and(|it| it.success()) {
        return eprintln!("skipped: this host does not permit PID namespaces");
    }
    let cluster = TestCluster::start("");
    let run_isolated =
        |arguments| wrap_command(&wrapper, &cluster.build_command(arguments)).output().unwrap();
    expect_failure(run_isolated("node stop store-0"), "another PID namespace");
    expect_success(run_isolated("down --machine machine-3"));
    wait_until(|| cluster.get_node("store-3")["pid"].is_null());
    wait_until(|| cluster.run_json("status")["generation"].as_u64() > Some(1));
    // `down` exits with 1 during a rollback.
    wait_until(|| cluster.run_json("status")["state"] == "running");
    assert!(expect_success(run_isolated("down")).contains("Stopped after snapshot"));
    wait_until(|| cluster.list_nodes().iter().all(|node| node["pid"].is_null()));
}
