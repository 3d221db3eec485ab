//! `machine restart` causes no rollback when another command overlaps it.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use rustix::process::kill_process;
use worldcut::cluster::{Cluster, Signal};

use crate::hosts::find_supervisor;
use crate::support::{TestCluster, WORKLOAD, expect_failure, expect_success, wait_until};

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
fn an_undrain_during_a_restart_causes_no_rollback() {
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

fn get_pid(cluster: &TestCluster, node: &str) -> Option<u32> {
    Cluster::open(cluster.get_directory()).unwrap().get_pid(node.parse().unwrap()).unwrap()
}

#[test]
fn an_undrain_waits_until_a_running_restart_has_replaced_the_server() {
    let (cluster, restart) = start_restart();
    let old_pid = get_pid(&cluster, "server-1");
    cluster.run_command("machine undrain machine-1");
    let pid = get_pid(&cluster, "server-1");
    expect_success(restart.wait_with_output().unwrap());
    assert_ne!(pid, old_pid, "the restart has killed a server that was undrained");
}

#[test]
fn concurrent_restarts_of_two_machines_take_turns() {
    let (cluster, first) = start_restart();
    let list_pids = || ["gateway-1", "manager-2"].map(|node| get_pid(&cluster, node));
    let old_pids = list_pids();
    let second = cluster.build_command("machine restart machine-2").spawn().unwrap();
    wait_until(|| list_pids() != old_pids);
    let pids = list_pids();
    let outputs = [first, second].map(|restart| restart.wait_with_output().unwrap());
    assert_ne!(pids[0], old_pids[0], "manager-2 was killed during the restart of machine-1");
    outputs.into_iter().for_each(|output| _ = expect_success(output));
    assert_eq!(cluster.run_json("status")["generation"], 1);
}

fn send_signal(process: &Child, signal: &str) {
    let script = format!("kill -{signal} {}", process.id());
    expect_success(Command::new("sh").args(["-c", &script]).output().unwrap());
}

#[test]
fn a_paused_restart_loses_its_lease_and_then_kills_no_node() {
    for command in ["machine undrain machine-1", "machine restart machine-2"] {
        let (cluster, restart) = start_restart();
        send_signal(&restart, "STOP");
        let old_pid = get_pid(&cluster, "server-1");
        let output = cluster.build_command(command).output().unwrap();
        send_signal(&restart, "CONT");
        expect_failure(restart.wait_with_output().unwrap(), "has lost its lease");
        expect_success(output);
        assert_eq!(get_pid(&cluster, "server-1"), old_pid);
    }
}

#[test]
fn a_repeated_restart_starts_no_node_of_a_machine_that_has_lost_its_supervisor() {
    let (cluster, mut restart) = start_restart();
    restart.kill().unwrap();
    restart.wait().unwrap();
    kill_process(find_supervisor(&cluster, "supervisor").unwrap(), Signal::KILL).unwrap();
    let store = "store-1".parse().unwrap();
    Cluster::open(cluster.get_directory()).unwrap().kill_nodes(&[store]).unwrap();
    cluster.expect_error("machine restart machine-1", "has lost its supervisor");
    assert_eq!(get_pid(&cluster, "store-1"), None);
    cluster.run_command("up --detach --no-restart");
    cluster.run_command("machine restart machine-1");
}

#[test]
fn a_restart_drains_a_server_again_to_which_a_rollback_has_given_shards() {
    let (cluster, restart) = start_restart();
    for index in [0, 2, 3] {
        cluster.run_command(&format!("node stop server-{index}"));
    }
    cluster.run_command("snapshot create");
    let generation = cluster.run_json("status")["generation"].take();
    // After the failure timeout, the restart waits only for those servers.
    std::thread::sleep(std::time::Duration::from_secs(12));
    for index in [0, 2, 3] {
        cluster.run_command(&format!("node start server-{index}"));
    }
    restart.wait_with_output().unwrap();
    assert_eq!(cluster.run_json("status")["generation"], generation);
}

#[test]
fn a_restart_that_is_paused_just_before_a_kill_omits_it_without_its_lease() {
    let cluster = TestCluster::start("--set failure.timeout_ms=8000");
    let library = compile_library(&cluster, "pause_before_kill");
    let mut command = cluster.build_command("machine restart machine-1");
    let mut restart = command.env("LD_PRELOAD", library).stderr(Stdio::null()).spawn().unwrap();
    let status_path = format!("/proc/{}/status", restart.id());
    wait_until(|| std::fs::read_to_string(&status_path).unwrap().contains("(stopped)"));
    let old_pid = get_pid(&cluster, "server-1");
    let undrain = cluster.build_command("machine undrain machine-1").output().unwrap();
    send_signal(&restart, "CONT");
    restart.wait().unwrap();
    expect_success(undrain);
    let pid = get_pid(&cluster, "server-1");
    assert_eq!(pid, old_pid, "the restart has killed server-1 without its lease");
}

/// Returns the library for `LD_PRELOAD` whose source is `name.c`.
fn compile_library(cluster: &TestCluster, name: &str) -> PathBuf {
    let source = format!("{}/tests/cli/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = cluster.get_directory().with_file_name(format!("{name}.so"));
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", &source, "-o"]).arg(&library);
    expect_success(compiler.output().unwrap());
    library
}

#[test]
#[should_panic(expected = "the supervisor has killed a server with shards")]
fn known_issue_a_supervisor_that_is_paused_just_before_a_kill_causes_no_rollback() {
    let cluster = TestCluster::new();
    let marker = cluster.get_directory().with_file_name("kill-marker");
    let mut up = cluster.build_command("up --detach");
    up.env("LD_PRELOAD", compile_library(&cluster, "delay_server_kill"))
        .env("KILL_MARKER", &marker);
    expect_success(up.args(["--workload", WORKLOAD]).output().unwrap());
    let mut restart = cluster.build_command("machine restart machine-1").spawn().unwrap();
    wait_until(|| marker.exists());
    _ = (restart.kill(), restart.wait());
    cluster.run_command("machine undrain machine-1");
    wait_until(|| cluster.get_node("server-1")["shard_count"].as_u64() > Some(0));
    let generation = cluster.run_json("snapshot create")["generation"].take();
    std::fs::remove_file(&marker).unwrap();
    // The supervisor answers this only after it has resumed.
    cluster.run_command("node start server-1");
    let actual = cluster.run_json("snapshot create")["generation"].take();
    assert_eq!(actual, generation, "the supervisor has killed a server with shards");
}
