//! Commands that are killed part of the way, and repeated.

use std::pin::pin;
use std::process::{Command, Stdio};
use std::time::Duration;

use futures_util::FutureExt;
use worldcut::cluster::Cluster;

use crate::support::{TestCluster, WORKLOAD, expect_success, wait_until};

fn interrupt_command(mut command: Command, is_due: impl FnMut() -> bool) {
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until(is_due);
    child.kill().unwrap();
    child.wait().unwrap();
}

fn list_machines(cluster: &TestCluster) -> Vec<u32> {
    Cluster::open(cluster.get_directory())
        .unwrap()
        .get_topology()
        .list_hosts()
        .into_keys()
        .collect()
}

#[test]
fn a_repeat_finishes_an_interrupted_first_up() {
    let cluster = TestCluster::new();
    let mut command = cluster.build_command("up --detach");
    let mut child = command.args(["--workload", WORKLOAD]).spawn().unwrap();
    // The directory is incomplete for only a few milliseconds.
    while !cluster.get_directory().join("credentials").exists() {
        assert_eq!(child.try_wait().unwrap(), None);
    }
    child.kill().unwrap();
    child.wait().unwrap();
    expect_success(command.output().unwrap());
}

#[test]
fn a_repeat_finishes_an_interrupted_restart() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=3");
    cluster.run_command("server drain server-3");
    let directory = Cluster::open(cluster.get_directory()).unwrap();
    let get_pid = || directory.get_pid("manager-0".parse().unwrap()).unwrap();
    let old_pid = get_pid();
    interrupt_command(cluster.build_command("machine restart machine-0"), || get_pid() != old_pid);
    cluster.run_command("machine restart machine-0");
    assert_eq!(cluster.get_node("server-0")["drained"], false);
    assert_eq!(cluster.get_node("server-3")["drained"], true);
}

#[test]
fn repeats_of_an_interrupted_replacement_leave_one_successor() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=3");
    let mistyped = cluster.build_command("machine replace machine-0 --host 127.0.0.9");
    interrupt_command(mistyped, || list_machines(&cluster).contains(&3));
    let has_started = || cluster.get_directory().join("data/store-4").exists();
    interrupt_command(cluster.build_command("machine replace machine-0"), has_started);
    assert_eq!(cluster.run_json("machine replace machine-0")["name"], "machine-4");
    assert_eq!(list_machines(&cluster), [1, 2, 4]);
}

/// The supervisor's new child may not have acquired its lock yet.
#[test]
fn a_node_whose_start_overlaps_down_exits() {
    let cluster = TestCluster::start("--set cluster.machines=1");
    let (nodes, gateway) =
        (Cluster::open(cluster.get_directory()).unwrap(), "gateway-0".parse().unwrap());
    // In place of the node's executable, a shell records its pid and never takes the lock.
    let [link, script, pid_path] = ["run/gateway-0.executable", "start.sh", "start.pid"]
        .map(|name| cluster.get_directory().join(name));
    let text = format!("#!/bin/sh\necho $$ > {}\nexec sleep 150\n", pid_path.display());
    std::fs::write(script.with_extension("txt"), text).unwrap();
    // A child of another test could inherit a descriptor of this process, and cause ETXTBSY.
    let mut install = Command::new("install");
    expect_success(install.args([&script.with_extension("txt"), &script]).output().unwrap());
    std::fs::remove_file(&link).unwrap();
    std::os::unix::fs::symlink(script, link).unwrap();
    nodes.kill_nodes(&[gateway]).unwrap();
    let read_pid = || std::fs::read_to_string(&pid_path).unwrap_or_default();
    wait_until(|| read_pid().ends_with('\n'));
    let process = std::path::Path::new("/proc").join(read_pid().trim());
    assert!(process.exists());
    nodes.stop_all().unwrap();
    assert!(!process.exists(), "the starting process has outlived the stop");
}

#[test]
fn a_replacement_on_another_host_keeps_an_earlier_successor_that_runs() {
    let cluster = TestCluster::start("--no-restart");
    let first = cluster.build_command("machine replace machine-0 --host 127.0.0.9");
    interrupt_command(first, || list_machines(&cluster).contains(&4));
    cluster.run_command("up --detach --no-restart --machine machine-4");
    wait_until(|| cluster.get_node("store-4")["responsive"] == true);
    cluster.run_command("machine replace machine-0");
    assert_eq!(list_machines(&cluster), [1, 2, 3, 4, 5]);
}

#[test]
fn up_creates_no_world_in_the_directory_of_an_unfinished_backup_restore() {
    let (original, restored) = (TestCluster::start("--set cluster.machines=1"), TestCluster::new());
    let location = original.get_directory().with_file_name("backup");
    std::fs::create_dir(&location).unwrap();
    original.run_command(&format!("backup push {}", location.display()));
    // This ends the restore in the middle of its writes.
    let obstacle = restored.get_directory().join("origin.json");
    std::fs::create_dir_all(&obstacle).unwrap();
    let restore = format!("backup restore {}", location.display());
    restored.expect_error(&restore, "origin.json");
    std::fs::remove_dir(obstacle).unwrap();
    restored.expect_error("up --detach", "unfinished `backup restore`");
    restored.run_command(&restore);
}

#[test]
fn a_restart_keeps_a_drain_that_an_operator_has_requested_since_an_interrupted_one() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=3");
    let directory = Cluster::open(cluster.get_directory()).unwrap();
    let get_pid = || directory.get_pid("manager-0".parse().unwrap()).unwrap();
    let old_pid = get_pid();
    interrupt_command(cluster.build_command("machine restart machine-0"), || get_pid() != old_pid);
    // These requests leave no record in the directory, like those from another host.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let admin = directory.connect_admin().await.unwrap();
        admin.undrain_server("server-0".parse().unwrap()).await.unwrap();
        directory.get_operations().drain_machine(&admin, 0).await.unwrap();
    });
    cluster.run_command("machine restart machine-0");
    for server in ["server-0", "server-3"] {
        assert_eq!(cluster.get_node(server)["drained"], true, "the restart has undrained {server}");
    }
}

#[tokio::test]
async fn a_request_outlasts_a_suspension_that_is_longer_than_its_timeout() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    let timeout = Duration::from_secs(15);
    let admin = nodes.connect_admin().await.unwrap().with_timeout(timeout);
    let mut request = pin!(admin.get_status());
    assert!(request.as_mut().now_or_never().is_none());
    // This also blocks the task that sends the request.
    std::thread::sleep(timeout);
    request.await.unwrap();
}
