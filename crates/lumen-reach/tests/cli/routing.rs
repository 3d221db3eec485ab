//! Edits of `transport.mode` while the cluster runs.

use worldcut::cluster::Cluster;
use worldcut_core::ids::NodeId;
use worldcut_core::protocol::admin::ClusterStatus;
use worldcut_core::settings::TransportMode;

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
#[should_panic(expected = "the new host runs with another transport mode")]
fn known_issue_a_host_that_first_starts_after_an_edit_keeps_the_transport_mode_of_the_others() {
    let (cluster, host) = start_three_of_four_hosts();
    host.run_command("up --detach --no-wait --machine machine-3 --set transport.mode=relay");
    // A node that is cut off reports nothing, so only the record shows its mode.
    let [actual, expected] = [&host, &cluster]
        .map(|it| std::fs::read_to_string(it.get_directory().join("run/routing.json")).unwrap());
    assert_eq!(actual, expected, "the new host runs with another transport mode");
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
    }
    for index in 1..3 {
        cluster.run_command(&format!("up --detach --no-wait --machine machine-{index}"));
    }
    cluster.run_command("up --detach --machine machine-3");
    for index in 0..5 {
        wait_for_mode(&cluster, format!("store-{index}").parse().unwrap());
    }
    let read_routing = |host: &TestCluster| {
        std::fs::read_to_string(host.get_directory().join("run/routing.json")).unwrap()
    };

    last.run_command("down --machine machine-4");
    last.run_command("up --detach --machine machine-4 --set transport.mode=auto");
    assert_eq!(read_routing(&last), read_routing(&cluster));

    first.run_command("up --detach --machine machine-0 --set transport.mode=auto");
    first.run_command("machine restart machine-0");
    assert_eq!(read_routing(&first), read_routing(&cluster));
}
