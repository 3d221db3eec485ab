//! Data directories of another world, whose cluster has the same certificates.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;
use worldcut::cluster::Cluster;

use crate::support::{TestCluster, copy_directory, wait_until};

const FOREIGN_NODES: [&str; 2] = ["manager-0", "store-1"];

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Creates two worlds in turn in one cluster directory. Returns the second, and the id of
/// the first, whose data is in `foreign-data/` and has the longer history.
fn create_two_worlds() -> (TestCluster, String) {
    let cluster = TestCluster::start("--no-restart");
    let directory = cluster.get_directory();
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, 11);
    let snapshot = cluster.run_json("snapshot create --name foreign")["id"].take();
    cluster.run_command(&format!("snapshot restore {snapshot}"));
    let foreign_world = cluster.run_json("status")["world"].as_str().unwrap().to_owned();
    cluster.run_command("down");
    fs::rename(directory.join("data"), directory.join("foreign-data")).unwrap();
    fs::remove_file(directory.join("world-created")).unwrap();
    cluster.run_command("up --detach --no-restart");
    assert_ne!(cluster.run_json("status")["world"], *foreign_world);
    (cluster, foreign_world)
}

fn replace_data_directories(cluster: &TestCluster) {
    let directory = cluster.get_directory();
    for node in FOREIGN_NODES {
        let target = directory.join("data").join(node);
        fs::remove_dir_all(&target).unwrap();
        copy_directory(&directory.join("foreign-data").join(node), &target);
    }
}

fn count_exclusions(status: &Value, foreign_world: &str) -> usize {
    let warnings = status["warnings"].to_string();
    let is_named =
        |node: &&&str| warnings.contains(&format!("{node} belongs to world {foreign_world}"));
    FOREIGN_NODES.iter().filter(is_named).count()
}

/// Starts the cluster from cold, and checks that the world runs without the foreign nodes.
fn check_cold_start(cluster: &TestCluster, foreign_world: &str, [payer, payee]: &[Value; 2]) {
    cluster.run_command("up --detach --no-restart");
    wait_until(|| count_exclusions(&cluster.run_json("status"), foreign_world) == 2);
    for node in FOREIGN_NODES {
        let log = fs::read_to_string(cluster.get_directory().join(format!("logs/{node}.log")));
        assert!(log.unwrap().contains(foreign_world), "{node}");
    }
    cluster.connect_player(payer).pay_durably(payee, 3);
    assert_eq!([payer, payee].map(|object| cluster.get_gold_gain(object)), [-3, 3]);
}

#[test]
fn nodes_with_foreign_data_take_no_part_and_join_once_it_is_moved_away() {
    let (cluster, foreign_world) = create_two_worlds();
    let characters = cluster.find_characters();
    let world = cluster.run_json("status")["world"].take();
    cluster.run_command("down");
    replace_data_directories(&cluster);
    let directories = FOREIGN_NODES.map(|node| cluster.get_directory().join("data").join(node));
    let expected_files = directories.each_ref().map(|directory| read_files(directory));
    check_cold_start(&cluster, &foreign_world, &characters);
    assert!(directories.each_ref().map(|directory| read_files(directory)) == expected_files);

    for (node, directory) in FOREIGN_NODES.iter().zip(&directories) {
        cluster.run_command(&format!("node stop {node}"));
        fs::remove_dir_all(directory).unwrap();
        cluster.run_command(&format!("node start {node}"));
        let read_id = || fs::read_to_string(directory.join("world-id")).unwrap_or_default();
        wait_until(|| read_id().contains(world.as_str().unwrap()));
    }
    wait_until(|| cluster.run_json("status")["warnings"] == Value::Array(Vec::new()));
}

#[test]
fn handshakes_exclude_foreign_data_when_the_cluster_directory_names_no_world() {
    let (cluster, foreign_world) = create_two_worlds();
    let characters = cluster.find_characters();
    cluster.run_command("down");
    replace_data_directories(&cluster);
    fs::write(cluster.get_directory().join("world-created"), "").unwrap();
    check_cold_start(&cluster, &foreign_world, &characters);

    cluster.kill_nodes(|node| node["name"] == "manager-1" || node["name"] == "manager-2");
    cluster.run_command("manager recover");
    assert_eq!(cluster.get_gold_gain(&characters[1]), 3);
}

#[test]
fn an_empty_manager_joins_the_world_of_the_stores_although_a_foreign_manager_starts_first() {
    let (cluster, _) = create_two_worlds();
    let world = cluster.run_json("status")["world"].take();
    cluster.run_command("down");
    replace_data_directories(&cluster);
    let directory = cluster.get_directory();
    fs::remove_dir_all(directory.join("data/manager-3")).unwrap();
    fs::write(directory.join("world-created"), "").unwrap();
    // Each of these waits 3 s for a leader.
    for node in ["store-0", "store-2", "manager-3", "manager-0"] {
        cluster.run_command(&format!("node start {node}"));
    }
    cluster.run_command("up --detach --no-wait --no-restart");
    let read_id = || fs::read_to_string(directory.join("data/manager-3/world-id"));
    wait_until(|| read_id().is_ok());
    assert!(read_id().unwrap().contains(world.as_str().unwrap()), "{:?}", read_id());
}

#[test]
fn manager_recover_takes_the_id_from_the_stores_when_nothing_else_has_it() {
    let cluster = TestCluster::start("--no-restart");
    let world = cluster.run_json("status")["world"].take();
    cluster.run_command("down");
    let directory = cluster.get_directory();
    for index in 0..4 {
        fs::remove_dir_all(directory.join(format!("data/manager-{index}"))).unwrap();
    }
    fs::write(directory.join("world-created"), "").unwrap();
    let processes =
        Cluster::open(directory).unwrap().with_executable(env!("CARGO_BIN_EXE_worldcut"));
    processes.start_nodes(&processes.list_nodes(None).unwrap()).unwrap();
    cluster.run_command("manager recover --survivors manager-0");
    wait_until(|| cluster.run_json("status")["state"] == "running");
    assert_eq!(cluster.run_json("status")["world"], world);
}

#[test]
fn a_cold_start_needs_no_readable_world_id() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=3");
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, 3);
    cluster.run_command("down");
    for node in ["manager-0", "store-0", "store-1"] {
        // Reading a directory fails, as reading a bad sector does.
        let path = cluster.get_directory().join(format!("data/{node}/world-id"));
        fs::remove_file(&path).unwrap();
        fs::create_dir(&path).unwrap();
    }
    cluster.run_command("up --detach --no-restart");
    cluster.connect_player(&payer).pay_durably(&payee, 4);
    assert_eq!(cluster.get_gold_gain(&payee), 7);
}

#[test]
fn a_store_or_manager_whose_data_directory_is_replaced_restarts_on_the_new_one() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let processes = Cluster::open(cluster.get_directory()).unwrap();
    for node in ["store-1", "manager-1"] {
        let get_pid = || processes.get_pid(node.parse().unwrap()).unwrap();
        let directory = cluster.get_directory().join("data").join(node);
        wait_until(|| directory.join("world-id").exists());
        let old_pid = get_pid();
        fs::rename(&directory, directory.with_extension("hidden")).unwrap();
        fs::create_dir_all(&directory).unwrap();
        wait_until(|| get_pid().is_some() && get_pid() != old_pid);
        wait_until(|| directory.join("world-id").exists());
    }
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, 3);
}
