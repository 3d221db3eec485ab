//! Edits of `transport.mode` while the cluster runs.

use worldcut::cluster::Cluster;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::admin::ClusterStatus;
use worldcut_protocol::settings::{FailureSettings, TransportMode};

use crate::backup::get_leader_status;
use crate::support::{TestCluster, WORKLOAD, copy_directory, wait_until};

fn wait_for_mode(cluster: &TestCluster, node: NodeId) -> TransportMode {
    let mut routing = None;
    wait_until(|| {
        routing = get_leader_status(cluster).nodes[&node].routing;
        routing.is_some()
    });
    routing.unwrap().0
}

fn wait_until_listening(cluster: &TestCluster, node: &str) {
    let topology = Cluster::open(cluster.get_directory()).unwrap().get_topology();
    let port = topology.nodes[&node.parse().unwrap()].port;
    wait_until(|| std::net::TcpStream::connect(("127.0.0.1", port)).is_ok());
}

/// A node that is cut off reports nothing, so only this record shows its mode.
fn read_routing(host: &TestCluster) -> String {
    std::fs::read_to_string(host.get_directory().join("run/routing.json")).unwrap()
}

/// Returns the directory of the running machines, and that of machine-3.
fn start_three_of_four_hosts() -> (TestCluster, TestCluster) {
    let (cluster, host) = (TestCluster::new(), TestCluster::new());
    let hosts = ["127.0.0.1"; 4].join(",");
    cluster.run_command(&format!("init --workload {WORKLOAD} --hosts {hosts}"));
    copy_directory(&cluster.get_directory(), &host.get_directory());
    for index in 0..3 {
        cluster.run_command(&format!("up --detach --no-wait --machine machine-{index}"));
    }
    (cluster, host)
}

fn restart_edited_host_without_leader() -> (TestCluster, TestCluster) {
    let (cluster, host) = start_three_of_four_hosts();
    host.run_command("up --detach --machine machine-3");
    host.run_command("down --machine machine-3");
    for index in 0..3 {
        cluster.run_command(&format!("node stop manager-{index}"));
    }
    host.run_command("up --detach --no-wait --machine machine-3 --set transport.mode=relay");
    (cluster, host)
}

#[test]
fn a_node_that_crashes_after_an_edit_keeps_the_transport_mode_of_the_others() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    cluster.run_command("up --detach --set transport.mode=relay");
    let store = "store-0".parse().unwrap();
    let get_incarnation =
        |status: ClusterStatus| status.nodes[&store].store.as_ref().map(|it| it.incarnation);
    let old_incarnation = get_incarnation(get_leader_status(&cluster));
    Cluster::open(cluster.get_directory()).unwrap().kill_nodes(&[store]).unwrap();
    wait_until(|| get_incarnation(get_leader_status(&cluster)) != old_incarnation);
    // The next leader has no report of the old process.
    cluster.run_command(&format!("node stop {}", get_leader_status(&cluster).leader));
    assert_eq!(wait_for_mode(&cluster, store), TransportMode::Auto);

    cluster.run_command("down");
    cluster.run_command("up --detach");
    assert_eq!(wait_for_mode(&cluster, store), TransportMode::Relay);
}

#[test]
fn a_host_that_restarts_after_an_edit_keeps_the_transport_mode_of_the_others() {
    let (cluster, host) = start_three_of_four_hosts();
    host.run_command("up --detach --machine machine-3");
    host.run_command("down --machine machine-3");
    wait_for_mode(&cluster, "store-0".parse().unwrap());
    host.run_command("up --detach --machine machine-3 --set transport.mode=relay");
    let store = "store-3".parse().unwrap();
    wait_until(|| get_leader_status(&cluster).nodes[&store].is_up);
    // The next leader has no report of the old process.
    let leader = get_leader_status(&cluster).leader;
    let directory = if leader.to_string() == "manager-3" { &host } else { &cluster };
    directory.run_command(&format!("node stop {leader}"));
    assert_eq!(wait_for_mode(&cluster, store), TransportMode::Auto);
}

#[test]
fn a_host_that_first_starts_after_an_edit_keeps_the_transport_mode_of_the_others() {
    let (cluster, host) = start_three_of_four_hosts();
    wait_until_listening(&cluster, "store-0");
    host.run_command("up --detach --no-wait --machine machine-3 --set transport.mode=relay");
    assert_eq!(read_routing(&host), read_routing(&cluster));
}

#[test]
fn a_host_that_restarts_after_an_edit_without_a_leader_keeps_the_transport_mode_of_the_others() {
    let (cluster, host) = restart_edited_host_without_leader();
    assert_eq!(read_routing(&host), read_routing(&cluster));
}

#[test]
fn a_host_that_missed_an_edit_and_starts_first_does_not_undo_it_for_the_others() {
    let (cluster, host) = start_three_of_four_hosts();
    host.run_command("up --detach --machine machine-3");
    cluster.run_command("down");
    host.run_command("down --machine machine-3");
    host.run_command("up --detach --no-wait --machine machine-3");
    wait_until_listening(&host, "store-3");
    cluster.run_command("up --detach --no-wait --machine machine-0 --set transport.mode=relay");
    assert!(read_routing(&cluster).contains("relay"), "{}", read_routing(&cluster));
}

#[test]
fn a_host_with_a_corrected_transport_mode_restarts_with_that_of_the_majority() {
    let [cluster, first, last] = [(); 3].map(|()| TestCluster::new());
    let hosts = ["127.0.0.1"; 5].join(",");
    cluster.run_command(&format!("init --workload {WORKLOAD} --hosts {hosts}"));
    for (host, index) in [(&first, 0), (&last, 4)] {
        copy_directory(&cluster.get_directory(), &host.get_directory());
        let options = format!("--machine machine-{index} --set transport.mode=direct");
        host.run_command(&format!("up --detach --no-wait {options}"));
        host.run_command(&format!("down --machine machine-{index}"));
    }
    for index in 1..4 {
        cluster.run_command(&format!("up --detach --no-wait --machine machine-{index}"));
    }
    first.run_command("up --detach --no-wait --machine machine-0");
    last.run_command("up --detach --machine machine-4");
    assert_ne!(read_routing(&first), read_routing(&cluster));
    for index in 0..5 {
        wait_for_mode(&cluster, format!("store-{index}").parse().unwrap());
    }

    last.run_command("down --machine machine-4");
    last.run_command("up --detach --machine machine-4 --set transport.mode=auto");
    assert_eq!(read_routing(&last), read_routing(&cluster));

    first.run_command("up --detach --machine machine-0 --set transport.mode=auto");
    first.run_command("machine restart machine-0");
    assert_eq!(read_routing(&first), read_routing(&cluster));
}

#[test]
fn a_host_that_started_with_the_old_transport_mode_changes_to_that_of_the_majority() {
    let (cluster, host) = restart_edited_host_without_leader();
    wait_until_listening(&host, "store-3");
    for index in 0..3 {
        cluster.run_command(&format!("down --machine machine-{index}"));
    }
    for index in 0..3 {
        let options = format!("--machine machine-{index} --set transport.mode=relay");
        cluster.run_command(&format!("up --detach --no-wait {options}"));
    }
    wait_for_common_mode(&cluster, TransportMode::Relay);
}

#[test]
fn hosts_with_different_files_run_with_one_transport_mode() {
    let (cluster, host) = start_three_of_four_hosts();
    host.run_command("up --detach --machine machine-3");
    cluster.run_command("down");
    host.run_command("down --machine machine-3");
    host.run_command("up --detach --no-wait --machine machine-3 --set transport.mode=direct");
    for index in 0..3 {
        cluster.run_command(&format!("up --detach --no-wait --machine machine-{index}"));
    }
    wait_for_common_mode(&cluster, TransportMode::Auto);
}

fn wait_for_common_mode(cluster: &TestCluster, mode: TransportMode) {
    wait_until(|| {
        get_leader_status(cluster).nodes.values().all(|node| node.routing == Some((mode, 0)))
    });
    // A server that is still cut off causes a rollback within this time.
    std::thread::sleep(3 * FailureSettings::default().get_timeout());
    cluster.run_command("snapshot create");
    let status = get_leader_status(cluster);
    let modes = Vec::from_iter(status.nodes.values().filter_map(|node| node.routing));
    assert!(modes.iter().all(|it| *it == (mode, 0)), "a node has changed back: {modes:?}");
    let rollbacks = status.rollbacks;
    let is_cold_start_last = rollbacks.last().is_some_and(|it| it.cause.starts_with("cold start"));
    assert!(is_cold_start_last, "a rollback has followed the cold start: {rollbacks:?}");
}
