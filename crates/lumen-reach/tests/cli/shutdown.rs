//! `down` exits with 0 only if every accepted action is saved and every node has stopped.

use std::mem::MaybeUninit;
use std::net::TcpStream;
use std::pin::pin;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::Errno;
use rustix::process::{Pid, kill_process};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};
use worldcut::cluster::{Cluster, Signal};
use worldcut::runtime::Faults;
use worldcut_client::{Client, ClientOptions};
use worldcut_protocol::ids::NodeId;

use crate::hosts::{Hosts, find_supervisor};
use crate::support::{TestCluster, WORKLOAD, expect_failure, expect_success, wait_until};

#[test]
fn down_fails_if_the_world_rolls_back_before_its_first_snapshot() {
    let cluster =
        TestCluster::start("--set snapshot.interval_ms=300000 --set failure.timeout_ms=5000");
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).start_payment(&payee, 7);
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    nodes.signal_node("server-3".parse().unwrap(), Signal::STOP).unwrap();
    cluster.expect_error("down", "rolled back");
}

#[test]
fn down_saves_the_actions_that_a_restarted_gateway_accepts() {
    let cluster = TestCluster::new();
    cluster.run_command(&format!("init --workload {WORKLOAD} --hosts 127.0.0.1"));
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    nodes.enable_fault_hooks().unwrap();
    cluster.run_command("up --detach");
    let [payer, payee] = cluster.find_characters();
    let token = cluster.run_command(&format!("token --actor {}", payer["id"].as_str().unwrap()));
    let options = ClientOptions::new(nodes.list_gateway_urls(), token.trim().into());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::connect(options)).unwrap();
    let store = "store-0".parse().unwrap();
    let faults_path = nodes.get_faults_path(store);
    let faults = Faults { slow_disk_ms: 1000.0, ..Faults::default() };
    faults.write_file(&faults_path, nodes.get_pid(store).unwrap()).unwrap();
    let payment = json!({"kind": "pay", "to": payee["id"], "amount": 1});

    let mut down = cluster.build_command("down").stderr(Stdio::piped()).spawn().unwrap();
    let (mut accepted_count, mut has_restarted) = (0, false);
    runtime.block_on(async {
        while down.try_wait().unwrap().is_none() {
            let mut handle = client.submit(&payment).await.unwrap();
            match timeout(Duration::from_millis(300), handle.wait_for_result()).await {
                Ok(result) => {
                    accepted_count += i64::from(result.is_some_and(|it| it.value.is_ok()))
                }
                Err(_) if std::mem::replace(&mut has_restarted, true) => {}
                Err(_) => nodes.kill_nodes(&["gateway-0".parse().unwrap()]).unwrap(),
            }
            sleep(Duration::from_millis(50)).await;
        }
    });
    drop((client, runtime));
    let output = down.wait_with_output().unwrap();
    cluster.wait_for_fault_effect("store-0", "slow_disk_ms");
    if !output.status.success() {
        return expect_failure(output, "may be lost");
    }
    std::fs::remove_file(faults_path).unwrap();
    cluster.run_command("up --detach");
    // A payment without a result may have taken effect too.
    let saved_count = cluster.get_gold_gain(&payee);
    assert!(saved_count >= accepted_count, "{saved_count} of {accepted_count} payments are saved");
}

#[test]
fn down_fails_and_names_the_nodes_that_it_can_neither_suspend_nor_stop() {
    let hosts = Hosts::start(4, "--no-restart");
    hosts.operator.run_command("machine drain machine-3");
    hosts.signal_machine(3, Signal::STOP);
    hosts.operator.run_command("snapshot create");
    let output = hosts.operator.build_command("down").output().unwrap();
    for expected in ["may be lost", "not stopped: manager-3", "store-3"] {
        expect_failure(output.clone(), expected);
    }
}

#[test]
fn down_stops_other_hosts_even_without_time_for_a_snapshot() {
    let hosts = Hosts::start(3, "");
    hosts.operator.expect_error("down --timeout 0s", "the nodes were stopped");
    hosts.wait_until_stopped();
}

#[test]
fn a_machine_that_is_stopped_from_another_host_keeps_no_crashed_or_unknown_node() {
    let hosts = Hosts::start(3, "");
    let path = hosts.operator.get_directory().join("topology.json");
    let mut topology: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    topology["nodes"].as_object_mut().unwrap().remove("store-2");
    std::fs::write(path, topology.to_string()).unwrap();
    let nodes = Cluster::open(hosts.machines[2].get_directory()).unwrap();
    nodes.kill_nodes(&["gateway-2".parse().unwrap()]).unwrap();
    hosts.operator.run_command("down --machine machine-2");
    wait_until(|| !hosts.is_supervised(2));
    assert!(!hosts.is_running(2), "the supervisor has restarted a node");
}

#[test]
fn a_start_in_the_wrong_directory_makes_no_node_local() {
    let hosts = Hosts::start(3, "");
    for command in ["node start server-2", "up --detach --machine machine-1"] {
        hosts.operator.expect_error(command, "cannot listen");
    }
    assert!(hosts.operator.list_nodes().iter().all(|node| node["up"] == true));
    hosts.operator.run_command("down");
    hosts.wait_until_stopped();
}

#[test]
fn down_stops_a_machine_on_which_every_node_waits_for_its_restart() {
    let hosts = Hosts::start(3, "--no-restart");
    hosts.signal_machine(2, Signal::KILL);
    wait_until(|| !hosts.is_running(2) && !hosts.is_supervised(2));
    let mut down = hosts.operator.build_command("down --machine machine-2").spawn().unwrap();
    // This is the supervisor's restart delay.
    std::thread::sleep(Duration::from_secs(2));
    let mut supervisor = hosts.machines[2].build_command("supervise --machine=2").spawn().unwrap();
    assert!(down.wait().unwrap().success());
    // A node may still be exiting, but from now on each has a closed port.
    let nodes = Cluster::open(hosts.machines[2].get_directory()).unwrap();
    wait_until(|| {
        for node in nodes.list_nodes(Some(2)).unwrap() {
            let address = ("127.0.0.1", nodes.get_topology().nodes[&node].port);
            assert!(TcpStream::connect(address).is_err(), "{node} listens after `down`");
        }
        supervisor.try_wait().unwrap().is_some()
    });
    assert!(!hosts.is_running(2), "the supervisor has restarted a node");
    supervisor.wait().unwrap();
}

#[test]
fn down_does_not_succeed_for_a_machine_whose_nodes_restart_after_its_wait() {
    let hosts = Hosts::start(3, "--no-restart");
    hosts.signal_machine(2, Signal::KILL);
    wait_until(|| !hosts.is_running(2) && !hosts.is_supervised(2));
    let down = hosts.operator.build_command("down --machine machine-2").output().unwrap();
    let mut supervisor = hosts.machines[2].build_command("supervise --machine=2").spawn().unwrap();
    wait_until(|| supervisor.try_wait().unwrap().is_some() || hosts.is_running(2));
    let is_running = hosts.is_running(2);
    supervisor.kill().unwrap();
    supervisor.wait().unwrap();
    assert!(!(down.status.success() && is_running), "a node runs although `down` has succeeded");
}

/// Starts `command`, and kills all nodes of machine `index` while it waits for that machine's server.
fn crash_machine_during(hosts: &Hosts, index: usize, command: &str) -> Child {
    let nodes = Cluster::open(hosts.machines[index].get_directory()).unwrap();
    nodes.signal_node(format!("server-{index}").parse().unwrap(), Signal::STOP).unwrap();
    let child = hosts.operator.build_command(command).spawn().unwrap();
    std::thread::sleep(Duration::from_millis(900));
    hosts.signal_machine(index, Signal::KILL);
    child
}

#[test]
fn down_succeeds_only_without_restarts_on_a_machine_that_crashes_after_it_has_answered() {
    let hosts = Hosts::start(3, "");
    if crash_machine_during(&hosts, 2, "down --machine machine-2").wait().unwrap().success() {
        wait_until(|| !hosts.is_supervised(2));
        assert!(!hosts.is_running(2), "the supervisor has restarted a node");
    }
}

#[test]
fn down_names_a_machine_that_does_not_confirm_its_stop_and_stops_the_others() {
    let hosts = Hosts::start(4, "--no-restart");
    hosts.operator.run_command("machine drain machine-3");
    hosts.signal_machine(3, Signal::KILL);
    hosts.operator.run_command("snapshot create");
    let output = hosts.operator.build_command("down").output().unwrap();
    for expected in ["has every accepted action", "no node of machine-3 has answered"] {
        expect_failure(output.clone(), expected);
    }
    hosts.wait_until_stopped();
}

#[test]
fn down_stops_a_remote_machine_on_which_only_a_server_runs() {
    let hosts = Hosts::start(3, "--no-restart");
    let nodes = ["manager-2", "store-2", "gateway-2"].map(|name| name.parse().unwrap());
    Cluster::open(hosts.machines[2].get_directory()).unwrap().kill_nodes(&nodes).unwrap();
    hosts.operator.run_command("down --machine machine-2");
    wait_until(|| !hosts.is_running(2));
}

#[test]
fn a_machine_restart_starts_no_node_after_down() {
    let cluster = TestCluster::start("--no-restart");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    let is_running = |node: &NodeId| nodes.get_pid(*node).unwrap().is_some();
    let get_pid = |name: &str| nodes.get_pid(name.parse().unwrap()).unwrap();
    let [manager_pid, gateway_pid] = ["manager-1", "gateway-1"].map(get_pid);
    let mut command = cluster.build_command("machine restart machine-1");
    let mut restart = command.stderr(Stdio::piped()).spawn().unwrap();
    // The command waits for a failure timeout after its first step, which replaces the manager.
    wait_until(|| get_pid("manager-1").is_some_and(|pid| Some(pid) != manager_pid));
    kill_process(Pid::from_child(&restart), Signal::STOP).unwrap();
    let paused_gateway_pid = get_pid("gateway-1");
    let down = cluster.build_command("down --machine machine-1").output().unwrap();
    kill_process(Pid::from_child(&restart), Signal::CONT).unwrap();
    assert_eq!(paused_gateway_pid, gateway_pid, "the restart was paused after its last step");
    expect_success(down);
    let machine_nodes = nodes.list_nodes(Some(1)).unwrap();
    wait_until(|| restart.try_wait().unwrap().is_some() || machine_nodes.iter().any(is_running));
    restart.kill().unwrap();
    let output = restart.wait_with_output().unwrap();
    assert!(!machine_nodes.iter().any(is_running), "a node runs although `down` has succeeded");
    expect_failure(output, "another command has stopped");
}

#[test]
fn a_machine_restart_starts_a_drained_server_that_was_stopped_before_it() {
    let cluster = TestCluster::start("");
    cluster.run_command("server drain server-1");
    cluster.run_command("node stop server-1");
    cluster.run_command("machine restart machine-1");
    assert_eq!(cluster.get_node("server-1")["up"], true);
}

#[test]
fn a_removal_stops_a_machine_on_which_every_node_waits_for_its_restart() {
    let hosts = Hosts::start(4, "--no-restart");
    hosts.signal_machine(3, Signal::KILL);
    let removal = hosts.operator.build_command("machine remove machine-3").spawn().unwrap();
    check_stop_after_removal(&hosts, removal);
}

#[test]
fn a_removal_stops_a_machine_that_crashes_during_it() {
    let hosts = Hosts::start(4, "--no-restart");
    check_stop_after_removal(&hosts, crash_machine_during(&hosts, 3, "machine remove machine-3"));
}

#[test]
fn a_removal_warns_of_nodes_whose_supervisor_hangs() {
    let hosts = Hosts::start(4, "");
    let nodes = Cluster::open(hosts.machines[3].get_directory()).unwrap();
    // Opening a FIFO without a reader blocks, as on a hung disk.
    let log_path = nodes.get_log_path("gateway-3");
    std::fs::remove_file(&log_path).unwrap();
    expect_success(Command::new("mkfifo").arg(&log_path).output().unwrap());
    nodes.kill_nodes(&["gateway-3".parse().unwrap()]).unwrap();
    let output = hosts.operator.build_command("machine remove machine-3").output().unwrap();
    let is_running = hosts.is_running(3);
    hosts.signal_supervisor(3, Signal::KILL);
    assert!(is_running);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && stderr.contains("so not stopped"), "{output:?}");
}

/// Restarts the crashed nodes of machine-3 once `removal` has taken it out of the topology.
fn check_stop_after_removal(hosts: &Hosts, mut removal: Child) {
    wait_until(|| hosts.operator.list_nodes().iter().all(|node| node["name"] != "store-3"));
    wait_until(|| !hosts.is_supervised(3));
    // This is the supervisor's restart delay.
    std::thread::sleep(Duration::from_secs(2));
    let mut supervisor = hosts.machines[3].build_command("supervise --machine=3").spawn().unwrap();
    assert!(removal.wait().unwrap().success());
    wait_until(|| supervisor.try_wait().unwrap().is_some());
    assert!(!hosts.is_running(3), "the supervisor has restarted the nodes of a removed machine");
}

/// `add_server` blocks this thread during a request, so another one has to receive the reply.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn down_stops_a_node_that_is_added_after_it_has_read_the_topology() {
    let cluster = TestCluster::start("");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    let admin = nodes.connect_admin().await.unwrap();
    let old_topology = nodes.get_topology();
    add_server(&cluster);
    let operations = nodes.get_operations();
    let (mut shutdown, mut server) =
        (pin!(operations.shut_down(&admin, Duration::from_mins(2))), None);
    let shutdown = std::future::poll_fn(|context| {
        if server.is_none() && nodes.get_topology() != old_topology {
            server = Some(add_server(&cluster));
        }
        shutdown.as_mut().poll(context)
    });
    shutdown.await.unwrap();
    assert_eq!(nodes.get_pid(server.unwrap()).unwrap(), None);
}

#[tokio::test]
async fn down_of_one_machine_stops_a_node_that_is_added_after_it_has_read_the_topology() {
    let cluster = TestCluster::start("");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    let server = add_server(&cluster);
    nodes.get_operations().stop_machine(&nodes.connect_admin().await.unwrap(), 0).await.unwrap();
    assert_eq!(nodes.get_pid(server).unwrap(), None);
}

fn add_server(cluster: &TestCluster) -> NodeId {
    cluster.run_json("server add --machine machine-0")["name"].as_str().unwrap().parse().unwrap()
}

/// Runs `stop`, and fails if any process creates or writes a file meanwhile in the directory of
/// `cluster` or in its `run/`. That would fail on a full disk.
#[track_caller]
fn expect_no_file_writes(cluster: &TestCluster, stop: impl FnOnce()) {
    let watcher = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).unwrap();
    for directory in [cluster.get_directory(), cluster.get_directory().join("run")] {
        let flags = WatchFlags::CREATE | WatchFlags::MODIFY | WatchFlags::MOVED_TO;
        inotify::add_watch(&watcher, directory, flags).unwrap();
    }
    stop();
    let mut buffer = [MaybeUninit::uninit(); 1024];
    let mut events = inotify::Reader::new(&watcher, &mut buffer);
    assert_eq!(events.next().map(|event| format!("{event:?}")), Err(Errno::AGAIN));
}

#[test]
fn down_stops_a_remote_machine_without_creating_a_file() {
    let hosts = Hosts::start(3, "");
    assert!(hosts.is_supervised(2));
    expect_no_file_writes(&hosts.machines[2], || {
        hosts.operator.run_command("down --machine machine-2");
        wait_until(|| !hosts.is_supervised(2) && !hosts.is_running(2));
    });
}

#[test]
fn local_stops_create_no_file_and_keep_a_shared_supervisor_until_the_last() {
    let cluster = TestCluster::start("");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    let count_processes = |machine| {
        let ids = nodes.list_nodes(machine).unwrap();
        ids.iter().filter_map(|id| nodes.get_pid(*id).unwrap()).count()
    };
    cluster.run_command("machine drain machine-3");
    expect_no_file_writes(&cluster, || _ = cluster.run_command("down --machine machine-3"));
    let gateway = "gateway-0".parse().unwrap();
    nodes.kill_nodes(&[gateway]).unwrap();
    // The new process has written its files once it listens.
    let address = ("127.0.0.1", nodes.get_topology().nodes[&gateway].port);
    wait_until(|| TcpStream::connect(address).is_ok());
    assert_eq!(count_processes(Some(3)), 0);
    expect_no_file_writes(&cluster, || {
        cluster.run_command("node stop gateway-0");
        cluster.run_command("down");
    });
    assert_eq!((count_processes(None), find_supervisor(&cluster, "supervisor")), (0, None));
}
