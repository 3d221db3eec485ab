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
    let (cluster, host) = (TestCluster::new(), TestCluster::new());
    let hosts = ["127.0.0.1"; 4].join(",");
    cluster.run_command(&format!("init --workload {WORKLOAD} --hosts {hosts}"));
    copy_directory(&cluster.get_directory(), &host.get_directory());
    for index in 0..3 {
        cluster.run_command(&format!("up --detach --no-wait --machine machine-{index}"));
    }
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
