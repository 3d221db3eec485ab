//! Zone labels, the forecast of a zone's loss, and the loss of a third of the machines.

use std::collections::BTreeSet;

use serde_json::Value;
use worldcut::cluster::Cluster;
use worldcut_protocol::ids::Role;

use crate::support::*;

const HOSTS: &str = "127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5,127.0.0.6";

/// Runs `init` for six hosts, and returns its standard error too.
fn initialize_cluster(options: &str) -> (TestCluster, String) {
    let cluster = TestCluster::new();
    let arguments = format!("init --workload {WORKLOAD} --hosts {HOSTS} {options}");
    let output = cluster.build_command(&arguments).output().unwrap();
    let errors = String::from_utf8(output.stderr.clone()).unwrap();
    expect_success(output);
    (cluster, errors)
}

#[test]
fn init_spreads_the_managers_over_the_labelled_zones() {
    let (cluster, errors) = initialize_cluster("--zones b,b,a,c,a,c");
    assert!(!errors.contains("warning"), "{errors}");
    let topology = Cluster::open(cluster.get_directory()).unwrap().get_topology();
    let racks = Vec::from_iter(topology.machines.values().map(|machine| machine.rack));
    assert_eq!(racks, [0, 0, 1, 2, 1, 2]);
    let managers = topology.list_nodes(Role::Manager).take(3);
    let manager_racks = managers.map(|manager| racks[topology.nodes[&manager].machine as usize]);
    assert_eq!(BTreeSet::from_iter(manager_racks).len(), 3);
    cluster.expect_error("machine add --host 127.0.0.7", "needs --zone");
    cluster.expect_error("machine add --host 127.0.0.7 --zone d", r#"["b", "a", "c"]"#);
}

#[test]
fn init_checks_the_zones() {
    for (options, expected) in [
        ("", "name each host's zone with --zones"),
        ("--zones a,a,a,b,b,b", "the zones have 3, 3 hosts"),
        ("--zones a,a,a,a,b,c", "the zones have 1, 1, 4 hosts"),
    ] {
        let errors = initialize_cluster(options).1;
        assert!(errors.contains(expected), "{options}: {errors}");
    }
    let arguments = format!("init --workload {WORKLOAD} --hosts {HOSTS} --zones");
    TestCluster::new().expect_error(&format!("{arguments} a,b,c"), "one for each of the 6 hosts");
    TestCluster::new().expect_error(&format!("{arguments} a,b,c,,b,c"), "empty name for machine-3");
}

#[test]
fn status_reports_that_two_zones_would_not_keep_their_quorums() {
    let cluster = TestCluster::start("--set cluster.machines=4 --set cluster.machines_per_rack=2");
    let report = cluster.run_json("status")["zone_loss"].clone();
    assert_eq!(report["zone_count"], 2, "{report}");
    assert_eq!(report["keeps_manager_quorum"], false, "{report}");
    assert_eq!(report["keeps_replica_quorums"], false, "{report}");
    assert!(cluster.run_command("status").contains("run managers in three zones"));
}

#[test]
fn replicas_and_votes_follow_corrected_zones_without_a_rollback() {
    let cluster = TestCluster::start(
        "--set cluster.machines=6 --set cluster.machines_per_rack=2 --set transport.mode=relay",
    );
    cluster.expect_error("machine set-zone machine-9 --rack 0", "has no machine-9");
    cluster.expect_error("machine set-zone machine-1 --zone a", "manager.zone_names");
    for (names, rack) in
        [("machine-0,machine-3", 0), ("machine-1,machine-4", 1), ("machine-2,machine-5", 2)]
    {
        cluster.run_command(&format!("machine set-zone {names} --rack {rack}"));
    }
    let opened = Cluster::open(cluster.get_directory()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    wait_until(|| {
        let status = runtime.block_on(async { opened.connect_admin().await?.get_status().await });
        let status = status.unwrap();
        let mut groups = status.placement.iter().flat_map(|placement| &placement.groups);
        status.zone_loss.is_some_and(|it| it.keeps_manager_quorum)
            && groups.all(|group| {
                let racks = BTreeSet::from_iter(group.stores.iter().map(|store| store.index % 3));
                racks.len() == 3 && group.list_holders().count() == 3
            })
    });
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, 7);
    assert_eq!(cluster.run_json("status")["generation"], 1);
}

#[test]
fn a_cluster_without_zones_survives_the_loss_of_its_first_four_of_twelve_machines() {
    let cluster = TestCluster::start(
        "--no-restart --set cluster.machines=12 --set cluster.servers=12 \
         --set cluster.machines_per_rack=1 --set snapshot.interval_ms=200",
    );
    let [payer, payee] = cluster.find_characters();
    let is_lost = |node: &Value| (0..4).any(|index| node["machine"] == format!("machine-{index}"));
    cluster.kill_nodes(is_lost);
    wait_until(|| {
        let status = cluster.run_json("status");
        status["state"] == "running" && status["generation"].as_u64() > Some(1)
    });
    cluster.connect_player(&payer).pay_durably(&payee, 7);
    assert_eq!(cluster.get_gold_gain(&payee), 7);
}

#[test]
fn a_new_machine_gets_an_unused_rack_beside_the_highest_number() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    cluster.run_command(&format!("machine set-zone machine-0 --rack {}", u32::MAX));
    cluster.run_command("machine add");
    let topology = Cluster::open(cluster.get_directory()).unwrap().get_topology();
    let racks = Vec::from_iter(topology.machines.values().map(|machine| machine.rack));
    assert_eq!(racks, [u32::MAX, 1, 2, 3]);
}
