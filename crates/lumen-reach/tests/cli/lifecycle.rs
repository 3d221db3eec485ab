//! `up`, `down`, `status` and `node`.

use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use serde_json::Value;
use worldcut::cluster::Cluster;

use crate::support::{TestCluster, WORKLOAD, expect_failure, expect_success, wait_until};

#[test]
fn status_lists_every_node_while_up_and_after_down() {
    let cluster = TestCluster::start("");
    let status = cluster.run_json("status");
    assert_eq!((&status["state"], &status["generation"]), (&"running".into(), &1.into()));
    assert!(status["newest_complete_snapshot"].as_u64().unwrap() > 0);
    assert!(status["gateways"][0].as_str().unwrap().starts_with("ws://127.0.0.1:"));
    let nodes = cluster.list_nodes();
    for role in ["manager", "server", "store", "gateway"] {
        assert_eq!(nodes.iter().filter(|node| node["role"] == role).count(), 4, "{role}");
    }
    assert!(nodes.iter().all(|node| node["up"] == true && node["pid"].is_u64()));
    assert_eq!(nodes.iter().filter(|node| node["leader"] == true).count(), 1);
    for file in std::fs::read_dir(cluster.get_directory().join("credentials")).unwrap() {
        assert_eq!(file.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }

    cluster.run_command("down");
    assert_eq!(cluster.run_json("status")["state"], "blocked");
    assert!(cluster.list_nodes().iter().all(|node| node["up"] == false && node["pid"].is_null()));
    assert_eq!(cluster.run_json("down")["final_snapshot"], Value::Null);
}

#[test]
fn down_saves_an_action_that_no_periodic_snapshot_has() {
    let cluster = TestCluster::start("--set snapshot.interval_ms=300000");
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).start_payment(&payee, 7);
    cluster.run_command("down");
    cluster.run_command("up --detach");
    assert_eq!([&payer, &payee].map(|object| cluster.get_gold_gain(object)), [-7, 7]);
}

#[test]
fn up_resumes_with_every_durable_action_after_all_nodes_are_killed() {
    let cluster = TestCluster::start("--no-restart");
    let [payer, payee] = cluster.find_characters();
    let gateways = cluster.run_json("status")["gateways"].take();
    let player = cluster.connect_player(&payer);
    for round in 1..=3 {
        player.pay_durably(&payee, 5);
        cluster.kill_nodes(|_| true);
        // The last round's `up` replaces the supervisor that the one before it started.
        cluster.run_command(if round == 1 { "up --detach --no-restart" } else { "up --detach" });
        assert_eq!(cluster.run_json("status")["gateways"], gateways);
        assert_eq!(cluster.get_gold_gain(&payee), 5 * round);
    }
}

#[test]
fn a_crashed_node_is_restarted_only_under_a_supervisor() {
    let cluster = TestCluster::start("");
    let old_pid = cluster.get_node("server-1")["pid"].take();
    cluster.kill_nodes(|node| node["name"] == "server-1");
    wait_until(|| ![&old_pid, &Value::Null].contains(&&cluster.get_node("server-1")["pid"]));

    cluster.run_command("up --detach --no-restart");
    cluster.kill_nodes(|node| node["name"] == "server-1");
    assert_eq!(cluster.get_node("server-1")["up"], false);
    wait_until(|| cluster.run_json("status")["state"] == "running");
    cluster.run_command("snapshot create");
    assert_eq!(cluster.get_node("server-1")["up"], false);
    cluster.run_command("node start server-1");
    assert_eq!(cluster.get_node("server-1")["up"], true);
    cluster.expect_error("node start server-9", "no node server-9");
}

#[test]
fn empty_disks_block_the_cluster_instead_of_creating_a_new_world() {
    let cluster = TestCluster::start("--no-restart");
    cluster.run_command("down");
    std::fs::remove_dir_all(cluster.get_directory().join("data")).unwrap();
    cluster.expect_error("up --detach", "blocked");
    let status = cluster.run_json("status");
    assert!(status["state"] == "blocked" && status["reason"].is_string(), "{status}");

    cluster.expect_error("down", "the nodes were stopped");
    assert!(cluster.list_nodes().iter().all(|node| node["up"] == false));
}

#[test]
fn a_foreground_up_of_the_default_world_ends_with_down() {
    let cluster = TestCluster::new();
    let up = cluster.build_command("up").stdout(Stdio::null()).spawn().unwrap();
    wait_until(|| Cluster::exists(&cluster.get_directory()));
    wait_until(|| cluster.run_json("status")["state"] == "running");
    cluster.run_command("down");
    expect_success(up.wait_with_output().unwrap());
}

#[test]
fn nodes_exit_when_their_directory_is_deleted() {
    let cluster = TestCluster::start("--no-restart");
    let url = cluster.get_node("gateway-0")["url"].take();
    let address = url.as_str().unwrap().strip_prefix("ws://").unwrap();
    TcpStream::connect(address).unwrap();
    wait_until(|| std::fs::remove_dir_all(cluster.get_directory()).is_ok());
    wait_until(|| TcpStream::connect(address).is_err());
}

#[test]
fn up_names_a_port_that_is_taken() {
    let cluster = TestCluster::start("");
    let url = cluster.get_node("gateway-2")["url"].take();
    let address = url.as_str().unwrap().strip_prefix("ws://").unwrap();
    cluster.run_command("down");
    let _listener = TcpListener::bind(address).unwrap();
    cluster.expect_error("up --detach", address);
}

#[test]
fn invalid_input_is_named_and_creates_nothing() {
    let cluster = TestCluster::new();
    for (arguments, expected) in [
        ("up --set load.playerz=3", "playerz"),
        ("up --set snapshots.interval_ms=3", "snapshots"),
        ("up --set snapshot.interval_ms=-1", "snapshot.interval_ms"),
        ("up --machine machine-0", "not a cluster directory"),
        ("init --hosts a,b:7,c,d", "b:7"),
    ] {
        let mut command = cluster.build_command(arguments);
        expect_failure(command.args(["--workload", WORKLOAD]).output().unwrap(), expected);
    }
    cluster.expect_error("up --workload missing.toml", "missing.toml");
    cluster.expect_error("status", "not a cluster directory");
    assert!(!cluster.get_directory().exists());
}

#[test]
fn sigabrt_ends_a_server_and_quarantines_no_handler() {
    let cluster = TestCluster::start("--no-restart --set load.tick_cpu_ms=30");
    let server = "server-1".parse().unwrap();
    let nodes = worldcut::cluster::Cluster::open(cluster.get_directory()).unwrap();
    nodes.signal_node(server, worldcut::cluster::Signal::ABORT).unwrap();
    wait_until(|| nodes.get_pid(server).unwrap().is_none());
    let record = std::fs::read(nodes.get_data_directory(server).join("fatal-handler")).unwrap();
    assert_eq!(record, [0_u8; 0]);
    assert!(!cluster.run_command("status").contains("quarantined"));
}

#[test]
fn a_node_that_is_stopped_while_the_supervisor_restarts_it_stays_down() {
    let cluster = TestCluster::start("");
    let nodes = worldcut::cluster::Cluster::open(cluster.get_directory()).unwrap();
    let [stopped, crashed] = ["gateway-0", "gateway-1"].map(|name| name.parse().unwrap());
    nodes.kill_nodes(&[stopped]).unwrap();
    let read_log = || std::fs::read_to_string(nodes.get_log_path("supervisor")).unwrap();
    // The new process takes its lock within milliseconds, so this polls without sleeping.
    wait_until(|| (0..100_000).any(|_| read_log().contains("restarting node")));
    nodes.stop_nodes(&[stopped]).unwrap();

    // The supervisor finishes one restart before it begins the next.
    nodes.kill_nodes(&[crashed]).unwrap();
    wait_until(|| nodes.get_pid(crashed).unwrap().is_some());
    assert_eq!(nodes.get_pid(stopped).unwrap(), None);
}

#[test]
fn a_cluster_with_its_own_tmpdir_reserves_its_ports_in_the_shared_registry() {
    let (cluster, temporary_directory) = (TestCluster::new(), tempfile::tempdir().unwrap());
    let mut command =
        cluster.build_command(&format!("init --workload {WORKLOAD} --hosts 127.0.0.1"));
    expect_success(command.env("TMPDIR", temporary_directory.path()).output().unwrap());
    let registry = format!("/tmp/worldcut-ports-{}", rustix::process::getuid().as_raw());
    let links = std::fs::read_dir(registry).unwrap().flatten();
    let mut owners = links.filter_map(|link| link.path().canonicalize().ok());
    let directory = cluster.get_directory().canonicalize().unwrap();
    assert!(owners.any(|owner| owner == directory));
}
