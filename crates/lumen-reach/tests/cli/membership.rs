//! `init`, `server`, `machine` and `manager`.

use std::process::Stdio;

use serde_json::Value;
use worldcut::cluster::Cluster;

use crate::support::{TestCluster, WORKLOAD, copy_directory, expect_success, wait_until};

#[test]
fn servers_are_added_and_drained_without_a_rollback() {
    let cluster = TestCluster::start("");
    assert_eq!(cluster.run_json("server add")["name"], "server-4");
    for index in 0..4 {
        cluster.run_command(&format!("server drain server-{index}"));
    }
    let records = cluster.export_world();
    assert!(
        records.iter().filter_map(|record| record.get("server")).all(|name| name == "server-4")
    );
    assert_eq!(cluster.run_json("status")["generation"], 1);
    cluster.expect_error("server drain server-4", "server");
}

#[test]
fn machines_are_added_replaced_and_removed_without_a_rollback() {
    let cluster = TestCluster::start("");
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, 3);
    assert_eq!(cluster.run_json("machine add")["name"], "machine-4");
    assert_eq!(cluster.run_json("machine replace machine-0")["name"], "machine-5");
    cluster.run_command("machine remove machine-1");
    assert_eq!(cluster.run_json("status")["generation"], 1);

    cluster.run_command("down");
    cluster.run_command("up --detach");
    let is_removed = |machine| ["machine-0", "machine-1"].iter().any(|name| machine == name);
    assert!(cluster.list_nodes().iter().all(|node| !is_removed(&node["machine"])));
    assert_eq!(cluster.get_gold_gain(&payee), 3);
}

#[test]
fn a_cluster_with_three_voters_reaches_five_and_then_starts_without_a_machine() {
    let cluster = TestCluster::start("--set cluster.machines=5 --set manager.voter_count=3");
    let [payer, payee] = cluster.find_characters();
    cluster.run_command("down");
    let generation =
        cluster.run_json("up --detach --set manager.voter_count=5")["generation"].take();
    wait_until(|| cluster.list_nodes().iter().filter(|node| node["voter"] == true).count() == 5);
    cluster.connect_player(&payer).pay_durably(&payee, 3);
    assert_eq!(cluster.run_json("status")["generation"], generation);

    cluster.run_command("up --detach --no-restart");
    let nodes = cluster.list_nodes();
    cluster.kill_nodes(|_| true);
    let survivors = nodes.iter().filter(|node| node["machine"] != "machine-0");
    let survivors = survivors.map(|node| node["name"].as_str().unwrap().parse().unwrap());
    let directory = Cluster::open(cluster.get_directory()).unwrap();
    let directory = directory.with_executable(env!("CARGO_BIN_EXE_worldcut"));
    directory.start_nodes(&Vec::from_iter(survivors)).unwrap();
    wait_until(|| cluster.run_json("status")["state"] == "running");
    assert_eq!(cluster.get_gold_gain(&payee), 3);
}

#[test]
fn one_manager_recovers_a_lost_quorum() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=3");
    let [payer, payee] = cluster.find_characters();
    cluster.expect_error("manager recover", "have a quorum");
    cluster.connect_player(&payer).pay_durably(&payee, 4);
    cluster.kill_nodes(|node| node["leader"] == false);
    wait_until(|| cluster.run_json("status")["state"] == "blocked");
    assert_eq!(cluster.run_json("manager recover")["state"], "running");
    assert_eq!(cluster.get_gold_gain(&payee), 4);
}

#[test]
fn a_named_snapshot_outlives_every_catalog() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=3");
    let [payer, payee] = cluster.find_characters();
    let id = cluster.run_json("snapshot create --name kept")["id"].take();
    let expected = cluster.export_snapshot(&id);
    cluster.connect_player(&payer).pay_durably(&payee, 4);
    let directory = cluster.get_directory();
    cluster.run_command("down");
    for index in 0..3 {
        std::fs::remove_dir_all(directory.join(format!("data/manager-{index}"))).unwrap();
    }
    for node in cluster.list_nodes() {
        cluster.run_command(&format!("node start {}", node["name"].as_str().unwrap()));
    }
    cluster.run_command("manager recover");
    let snapshots = cluster.run_json("snapshot list");
    assert!(snapshots.as_array().unwrap().iter().any(|it| it["id"] == id && it["name"] == "kept"));
    assert_eq!(cluster.export_snapshot(&id), expected);
    assert_eq!(cluster.get_gold_gain(&payee), 4);
}

#[test]
fn machines_run_from_their_own_copies_and_one_down_stops_all() {
    let copies = [(); 3].map(|()| TestCluster::new());
    let mut init = copies[0].build_command("init --hosts 127.0.0.1,127.0.0.1,127.0.0.1");
    expect_success(init.args(["--workload", WORKLOAD]).output().unwrap());
    for copy in &copies[1..] {
        copy_directory(&copies[0].get_directory(), &copy.get_directory());
    }
    let mut commands = Vec::from_iter(copies.iter().enumerate().map(|(index, copy)| {
        let mut command = copy.build_command(&format!("up --machine machine-{index}"));
        command.stdout(Stdio::null()).spawn().unwrap()
    }));
    wait_until(|| copies[0].list_nodes().iter().all(|node| node["up"] == true));
    wait_until(|| copies[0].run_json("status")["state"] == "running");
    assert!(copies[0].get_node("store-1")["pid"].is_null());
    assert!(copies[1].get_node("store-1")["pid"].is_u64());

    copies[1].run_command("node stop gateway-1");
    copies[1].run_command("up --detach --machine machine-1");
    assert!(copies[1].get_node("gateway-1")["pid"].is_u64());
    assert_eq!(commands[1].try_wait().unwrap(), None, "the foreground `up` has exited");

    copies[2].run_command("down");
    for command in commands {
        expect_success(command.wait_with_output().unwrap());
    }
    for copy in &copies {
        wait_until(|| copy.list_nodes().iter().all(|node| node["pid"].is_null()));
    }
}

#[test]
fn a_rolling_restart_replaces_every_process_without_a_rollback() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let [payer, payee] = cluster.find_characters();
    let player = cluster.connect_player(&payer);
    let before = cluster.list_nodes();
    for machine in 0..3 {
        cluster.run_command(&format!("machine restart machine-{machine}"));
        player.pay_durably(&payee, 1);
    }
    for (old, new) in before.iter().zip(cluster.list_nodes()) {
        assert!(new["up"] == true && new["pid"] != old["pid"] && new["drained"] != true, "{new}");
    }
    assert_eq!(cluster.run_json("status")["generation"], 1);
    assert_eq!(cluster.get_gold_gain(&payee), 3);

    cluster.run_command("node stop store-1");
    crate::support::wait_until(|| cluster.run_command("status").contains("out of service"));
    cluster.expect_error("machine restart machine-0 --timeout 1s", "store-1");
}

/// Leaves `store-0` without a durable payment of 5 gold, empties the other stores' disks, and starts
/// all three. Returns an older snapshot's id and the payee.
fn lose_two_disks(cluster: &TestCluster, lost_servers: &[&str]) -> (Value, Value) {
    let [payer, payee] = cluster.find_characters();
    let id = cluster.run_json("snapshot create")["id"].take();
    cluster.run_command(&format!("snapshot verify {id}"));
    cluster.run_command("node stop store-0");
    cluster.connect_player(&payer).pay_durably(&payee, 5);
    cluster.run_command("snapshot create --name lost");
    for node in ["store-1", "store-2"].iter().chain(lost_servers) {
        cluster.run_command(&format!("node stop {node}"));
        std::fs::remove_dir_all(cluster.get_directory().join("data").join(node)).unwrap();
    }
    for node in ["store-0", "store-1", "store-2"].iter().chain(lost_servers) {
        cluster.run_command(&format!("node start {node}"));
    }
    (id, payee)
}

#[test]
fn servers_repair_two_lost_disks_from_memory() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let (_, payee) = lose_two_disks(&cluster, &[]);
    wait_until(|| cluster.run_command("status").contains("no running store has all of snapshots"));
    cluster.run_command("server drain server-0");
    assert_eq!(cluster.run_json("status")["generation"], 1);
    cluster.run_command("down");
    cluster.run_command("up --detach");
    assert_eq!(cluster.get_gold_gain(&payee), 5);
}

#[test]
fn shards_and_replicas_move_after_the_restore_that_follows_two_lost_disks() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let (id, payee) = lose_two_disks(&cluster, &["server-1"]);
    wait_until(|| cluster.run_command("status").contains("no store can supply"));
    cluster.run_command(&format!("snapshot restore {id} --yes"));
    wait_until(|| !cluster.run_command("status").contains("wait for a quorum"));
    cluster.run_command("server drain server-0");
    cluster.run_command("machine replace machine-2");
    assert_eq!(cluster.get_gold_gain(&payee), 0);
}

/// Starts `count` machines, each from its own copy of the directory.
fn start_copies(count: usize) -> Vec<TestCluster> {
    let copies = Vec::from_iter((0..count).map(|_| TestCluster::new()));
    let hosts = vec!["127.0.0.1"; count].join(",");
    let mut init = copies[0].build_command(&format!("init --hosts {hosts}"));
    expect_success(init.args(["--workload", WORKLOAD]).output().unwrap());
    for copy in &copies[1..] {
        copy_directory(&copies[0].get_directory(), &copy.get_directory());
    }
    start_machines(&copies);
    copies
}

fn start_machines(copies: &[TestCluster]) {
    std::thread::scope(|scope| {
        for (index, copy) in copies.iter().enumerate() {
            scope
                .spawn(move || copy.run_command(&format!("up --detach --machine machine-{index}")));
        }
    });
}

fn read_topology(copy: &TestCluster) -> String {
    std::fs::read_to_string(copy.get_directory().join("topology.json")).unwrap()
}

#[test]
fn every_copy_follows_a_topology_change_and_starts_its_new_nodes() {
    let copies = start_copies(3);
    copies[0].run_command("server add --machine machine-1");
    wait_until(|| copies.iter().all(|copy| read_topology(copy).contains("server-4")));
    wait_until(|| copies[2].get_node("server-4")["up"] == true);
    assert!(copies[1].get_node("server-4")["pid"].is_u64());
}

#[test]
fn a_copy_without_nodes_finds_a_leader_that_its_topology_lacks() {
    let (cluster, copy) = (TestCluster::new(), TestCluster::new());
    let mut init = cluster.build_command("init --hosts 127.0.0.1,127.0.0.1,127.0.0.1");
    expect_success(init.args(["--workload", WORKLOAD]).output().unwrap());
    copy_directory(&cluster.get_directory(), &copy.get_directory());
    cluster.run_command("up --detach");
    let leader = cluster.list_nodes().into_iter().find(|node| node["leader"] == true).unwrap();
    let mut topology: Value = serde_json::from_str(&read_topology(&copy)).unwrap();
    topology["nodes"].as_object_mut().unwrap().remove(leader["name"].as_str().unwrap());
    std::fs::write(copy.get_directory().join("topology.json"), topology.to_string()).unwrap();
    copy.run_command("snapshot create");
}

#[test]
fn a_stopped_cluster_resumes_at_new_addresses() {
    let copies = start_copies(3);
    let [payer, payee] = copies[0].find_characters();
    copies[0].connect_player(&payer).pay_durably(&payee, 6);
    let command = "machine readdress --hosts 127.0.0.2,127.0.0.3,127.0.0.4";
    copies[0].expect_error(command, "is running");
    copies[0].run_command("down");
    copies[0].expect_error("machine readdress --hosts 127.0.0.2", "has 3 machines");
    for copy in &copies {
        wait_until(|| copy.build_command(command).output().unwrap().status.success());
    }
    start_machines(&copies);
    assert!(copies[0].run_json("status")["gateways"][1].as_str().unwrap().contains("127.0.0.3"));
    copies[1].connect_player(&payer).pay_durably(&payee, 1);
    assert_eq!(copies[2].get_gold_gain(&payee), 7);
    wait_until(|| copies.iter().all(|copy| !read_topology(copy).contains("has_new_hosts")));
}

#[test]
fn a_machine_whose_topology_lacks_every_other_manager_rejoins() {
    let copies = start_copies(3);
    copies[2].run_command("down --machine machine-2");
    let expected = read_topology(&copies[2]);
    let mut topology: Value = serde_json::from_str(&expected).unwrap();
    let nodes = topology["nodes"].as_object_mut().unwrap();
    nodes.retain(|name, _| !["manager-0", "manager-1"].contains(&name.as_str()));
    std::fs::write(copies[2].get_directory().join("topology.json"), topology.to_string()).unwrap();
    copies[2].run_command("up --detach --machine machine-2");
    wait_until(|| read_topology(&copies[2]) == expected);
    wait_until(|| copies[2].list_nodes().iter().all(|node| node["up"] == true));
}

#[test]
fn a_directory_with_mistyped_hosts_adopts_those_of_the_leader() {
    let copies = start_copies(3);
    copies[2].run_command("down --machine machine-2");
    let expected = read_topology(&copies[2]);
    let leader = copies[0].list_nodes().into_iter().find(|node| node["leader"] == true).unwrap();
    let mut hosts = ["127.0.0.1"; 3];
    hosts[usize::from(leader["name"] == "manager-0")] = "127.0.0.9";
    copies[2].run_command(&format!("machine readdress --hosts {}", hosts.join(",")));
    copies[2].run_command("up --detach --machine machine-2");
    wait_until(|| read_topology(&copies[2]) == expected);
}
