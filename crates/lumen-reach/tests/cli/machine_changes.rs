//! Changes of machines that are concurrent, interrupted or impossible.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;
use worldcut::cluster::{Cluster, Signal};
use worldcut_protocol::ids::Role;
use worldcut_protocol::topology::Topology;

use crate::hosts::Hosts;
use crate::support::{TestCluster, wait_until};

fn run_async<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Runtime::new().unwrap().block_on(future)
}

/// All additions read the topology before one is committed, so the others lose to it, as they would
/// to a standby that the leader adds.
#[test]
fn each_of_several_concurrent_additions_adds_its_own_machine() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=3");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    let hosts = ["127.0.0.7", "127.0.0.8", "127.0.0.9"];
    let (machines, placement) = run_async(async {
        let admin = nodes.connect_admin().await.unwrap();
        let membership = nodes.get_membership();
        let add = |host| membership.add_machine(&admin, Some(host), None, &[Role::Store]);
        let machines = try_join_all(hosts.map(add)).await.unwrap();
        (machines, nodes.refresh_topology(&admin).await.unwrap())
    });
    let added = machines.iter().map(|machine| &placement.topology.machines[machine].host);
    assert_eq!(Vec::from_iter(added), hosts);
}

#[test]
fn the_leader_stops_and_revokes_a_removed_machine_whose_names_are_not_used_again() {
    let hosts = Hosts::start(4, "");
    let operator = Cluster::open(hosts.operator.get_directory()).unwrap();
    let old = operator.get_topology();
    let mut new = Topology::clone(&old);
    new.machines.remove(&3);
    new.nodes.retain(|_, address| address.machine != 3);
    // This is all that an interrupted `machine remove` has done.
    run_async(async {
        let admin = operator.connect_admin().await.unwrap();
        admin.set_topology(old.clone(), new.into()).await.unwrap();
    });
    wait_until(|| !hosts.is_running(3));
    let trust_path = hosts.machines[0].get_directory().join("credentials/trust.json");
    wait_until(|| std::fs::read_to_string(&trust_path).is_ok_and(|it| it.contains("machine-3")));

    let added = hosts.operator.run_json("machine add --host 127.0.0.9 --manager");
    assert_eq!(added["name"], "machine-4");
    let nodes = hosts.operator.list_nodes();
    let added = nodes.iter().filter(|node| node["machine"] == "machine-4");
    let names = BTreeSet::from_iter(added.map(|node| node["name"].as_str().unwrap()));
    assert_eq!(names, ["gateway-4", "manager-4", "server-4", "store-4"].into());
    hosts.operator.run_command("machine remove machine-3");
    hosts.operator.expect_error("machine remove machine-9", "has no machine-9");
}

#[test]
fn a_rolling_restart_refuses_another_transport_mode() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    cluster.run_command("up --detach --set transport.mode=relay");
    wait_until(|| cluster.list_nodes().iter().all(|node| node["build"].is_string()));
    let pid = cluster.get_node("server-0")["pid"].take();
    cluster.expect_error("machine restart machine-0", "needs `down` and `up`");
    assert_eq!(cluster.get_node("server-0")["pid"], pid);
    // In so small a cluster, this is what the default selects.
    cluster.run_command("up --detach --set transport.mode=direct");
    cluster.run_command("machine restart machine-0");
}

#[test]
fn a_rolling_restart_installs_a_higher_voter_count() {
    let cluster = TestCluster::start("--set manager.voter_count=3");
    cluster.run_command("up --detach --set manager.voter_count=4");
    cluster.run_command("machine restart machine-0");
}

#[test]
fn a_drain_that_makes_no_progress_fails() {
    let cluster = TestCluster::start("--set failure.timeout_ms=60000");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    nodes.signal_node("server-0".parse().unwrap(), Signal::STOP).unwrap();
    let result = run_async(async {
        let admin = nodes.connect_admin().await.unwrap().with_step_timeout(Duration::from_secs(1));
        admin.drain_server("server-1".parse().unwrap()).await
    });
    let error = result.unwrap_err().to_string();
    assert!(error.contains("no progress for 1s"), "{error}");
}

#[test]
fn a_removal_names_the_stopped_store_that_it_waits_for() {
    let cluster = TestCluster::start("--set cluster.machines=4 --set manager.voter_count=3");
    cluster.run_command("node stop store-2");
    let log = tempfile::NamedTempFile::new().unwrap();
    let mut command = cluster.build_command("machine remove machine-3");
    let mut removal = command.stderr(log.reopen().unwrap()).spawn().unwrap();
    let expected = "cannot finish removing store-3 until store-2 works";
    wait_until(|| std::fs::read_to_string(log.path()).unwrap().contains(expected));
    wait_until(|| cluster.run_command("status").contains(expected));
    cluster.run_command("node start store-2");
    assert!(removal.wait().unwrap().success());
    assert!(!cluster.run_command("status").contains("cannot finish removing"));
}
