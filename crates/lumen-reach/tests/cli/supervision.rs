//! Errors of `up`, of a supervisor and of the cluster directory.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;
use std::process::Command;

use worldcut::cluster::Cluster;

use crate::hosts::Hosts;
use crate::support::{TestCluster, expect_failure, expect_success, wait_until};

fn expect_restart(nodes: &Cluster, name: &str) {
    let node = name.parse().unwrap();
    nodes.kill_nodes(&[node]).unwrap();
    wait_until(|| nodes.get_pid(node).unwrap().is_some());
}

#[test]
fn a_foreground_up_outlasts_a_node_that_cannot_start_and_a_full_standard_output() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=3");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    let gateway = "gateway-0".parse().unwrap();
    nodes.kill_nodes(&[gateway]).unwrap();
    let _listener = TcpListener::bind(("127.0.0.1", nodes.get_topology().nodes[&gateway].port));
    let log_path = nodes.get_log_path("up");
    let mut command = cluster.build_command("up");
    command.stdout(File::create("/dev/full").unwrap()).stderr(File::create(&log_path).unwrap());
    let mut up = command.spawn().unwrap();
    let has_failed_to_print = || fs::read_to_string(&log_path).unwrap().contains("standard output");
    wait_until(|| has_failed_to_print() || up.try_wait().unwrap().is_some());
    cluster.run_command("snapshot create");
    expect_restart(&nodes, "store-1");
    assert_eq!(up.try_wait().unwrap(), None);
    cluster.run_command("down");
    assert!(up.wait().unwrap().success());
}

#[test]
fn a_supervisor_outlasts_a_file_that_it_cannot_read() {
    let cluster = TestCluster::start("--set cluster.machines=1");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    let path = cluster.get_directory().join("topology.json");
    fs::rename(&path, path.with_extension("moved")).unwrap();
    let log_path = nodes.get_log_path("supervisor");
    wait_until(|| fs::read_to_string(&log_path).unwrap().contains("topology.json"));
    fs::rename(path.with_extension("moved"), &path).unwrap();
    expect_restart(&nodes, "gateway-0");
}

#[test]
fn forced_voters_reach_the_manager_of_a_recovery_and_not_its_restart() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    let read_arguments = || {
        let pid = nodes.get_pid("manager-0".parse().unwrap()).unwrap().unwrap();
        fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap()
    };
    for manager in ["manager-1", "manager-2"] {
        cluster.run_command(&format!("node stop {manager}"));
    }
    cluster.run_command("manager recover --survivors manager-0");
    assert!(read_arguments().contains("--forced-voters=manager-0\0"), "{}", read_arguments());
    expect_restart(&nodes, "manager-0");
    assert!(!read_arguments().contains("--forced-voters"), "{}", read_arguments());
}

#[test]
fn a_damaged_lock_file_keeps_no_node_down() {
    let cluster = TestCluster::start("--set cluster.machines=1");
    cluster.run_command("down");
    fs::write(cluster.get_directory().join("run/manager-0.lock"), [0xb1, b'2']).unwrap();
    cluster.run_command("up --detach");
}

#[test]
fn a_file_that_cannot_be_examined_does_not_count_as_absent() {
    let cluster = Hosts::create(1, "").operator;
    let issue = format!("credentials issue --output {}/issued", cluster.get_directory().display());
    for (name, command) in [("origin.json", &*issue), ("run/store-0.lock", "node stop store-0")] {
        // A link to itself fails with ELOOP.
        let path = cluster.get_directory().join(name);
        std::os::unix::fs::symlink(&path, &path).unwrap();
        cluster.expect_error(command, name);
        fs::remove_file(path).unwrap();
    }
}

#[test]
fn up_fails_on_every_machine_if_all_are_up_and_the_managers_have_no_leader() {
    let hosts = Hosts::start(3, "");
    hosts.operator.run_command("down");
    hosts.wait_until_stopped();
    for (index, machine) in hosts.machines.iter().enumerate() {
        fs::remove_dir_all(machine.get_directory().join(format!("data/manager-{index}"))).unwrap();
    }
    hosts
        .run_up("")
        .into_iter()
        .for_each(|output| expect_failure(output, "the cluster is blocked"));
}

#[test]
fn a_machine_ignores_the_flag_of_a_finished_restore_and_starts_none() {
    let hosts = Hosts::start(1, "");
    let id = hosts.operator.run_json("snapshot create")["id"].take();
    let run_up = || hosts.run_up(&format!("--restore {id}")).remove(0);
    expect_failure(run_up(), "needs an operator's certificate");
    assert_eq!(hosts.operator.run_json("status")["generation"], 1);
    hosts.operator.run_command(&format!("snapshot restore {id} --yes"));
    expect_success(run_up());
    assert_eq!(hosts.operator.run_json("status")["generation"], 2);
}

#[test]
fn a_directory_that_is_issued_again_creates_no_new_world() {
    let has_marker = |cluster: &TestCluster| cluster.get_directory().join("world-created").exists();
    // The operator's directory has never reached a leader.
    let hosts = Hosts::start(1, "");
    hosts.machines[0].run_command("down --machine machine-0");
    assert!(has_marker(&hosts.issue_directory(0)));

    for command in ["status", "snapshot create", "down"] {
        hosts.run_up("").into_iter().for_each(|output| _ = expect_success(output));
        hosts.operator.run_command(command);
        assert!(has_marker(&hosts.operator), "{command}");
        fs::remove_file(hosts.operator.get_directory().join("world-created")).unwrap();
    }
}

#[test]
fn a_server_whose_log_blocks_runs_the_world() {
    let cluster = Hosts::create(1, "").operator;
    let path = Cluster::open(cluster.get_directory()).unwrap().get_log_path("server-0");
    expect_success(Command::new("mkfifo").arg(&path).output().unwrap());
    let mut pipe = File::options().read(true).write(true).open(path).unwrap();
    // Nobody reads the pipe, so this fills it and never returns.
    std::thread::spawn(move || pipe.write_all(&vec![b'\n'; 16 << 20]));
    cluster.run_command("up --detach");
    cluster.run_command("snapshot create");
}

#[test]
fn a_supervisor_starts_an_added_server_with_the_binary_of_a_rolling_patch() {
    let hosts = Hosts::start(3, "");
    let machine = &hosts.machines[1];
    let patch_path = machine.get_directory().with_file_name("patched");
    let append_byte = r#"cp "$0" "$1" && printf x >> "$1""#;
    let mut copy = Command::new("sh");
    copy.args(["-c", append_byte, env!("CARGO_BIN_EXE_worldcut")]).arg(&patch_path);
    expect_success(copy.output().unwrap());
    let restart = machine.build_command("machine restart machine-1");
    expect_success(Command::new(&patch_path).args(restart.get_args()).output().unwrap());
    let added = hosts.operator.run_json("server add --machine machine-1")["name"].take();
    let get_build = |name| hosts.operator.get_node(name)["build"].take();
    wait_until(|| get_build(added.as_str().unwrap()).is_string());
    assert_eq!(get_build(added.as_str().unwrap()), get_build("server-1"));
}

#[test]
fn a_start_reports_the_error_of_a_node_that_fails_after_it_has_its_lock() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=3");
    let (nodes, gateway) = (Cluster::open(cluster.get_directory()).unwrap(), "gateway-0");
    cluster.run_command("node stop gateway-0");
    wait_until(|| cluster.get_node(gateway)["responsive"] == false);
    let port = nodes.get_topology().nodes[&gateway.parse().unwrap()].port;
    let _listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
    for command in ["node start gateway-0", "up --detach"] {
        cluster.expect_error(command, "gateway-0 failed");
    }
}

#[test]
fn a_node_inherits_the_hash_of_its_executable() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=3");
    let node = cluster.get_node("server-0");
    let environment = fs::read(format!("/proc/{}/environ", node["pid"])).unwrap();
    let environment = String::from_utf8_lossy(&environment);
    let variable = environment.split('\0').find(|it| it.starts_with("WORLDCUT_EXECUTABLE_HASH="));
    let hash: u64 = variable.unwrap().rsplit_once('=').unwrap().1.parse().unwrap();
    wait_until(|| cluster.get_node("server-0")["build"] == format!("{hash:016x}"));
}
