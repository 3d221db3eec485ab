//! Recoveries and forks: no durable action is lost unless an operator has chosen that.

use std::net::TcpListener;

use rustix::process::Signal;
use serde_json::Value;
use worldcut::cluster::Cluster;
use worldcut::runtime::Faults;

use crate::support::{TestCluster, copy_directory, wait_until};

fn start_cluster() -> TestCluster {
    TestCluster::start("--no-restart --set cluster.machines=3")
}

fn start_nodes(cluster: &TestCluster, is_target: impl Fn(&Value) -> bool) {
    for node in cluster.list_nodes().iter().filter(|node| is_target(node)) {
        cluster.run_command(&format!("node start {}", node["name"].as_str().unwrap()));
    }
}

fn cut_power(cluster: &TestCluster, is_target: impl Fn(&Value) -> bool) {
    cluster.kill_nodes(|node| is_target(node) && !node["pid"].is_null());
    wait_until(|| cluster.list_nodes().iter().all(|it| !is_target(it) || it["pid"].is_null()));
}

fn is_on_last_machine(node: &Value) -> bool {
    node["machine"] == "machine-2"
}

/// Returns a cluster in which only a machine that missed a payment runs, and the payee.
fn start_outdated_machine() -> (TestCluster, Value) {
    let cluster = start_cluster();
    let [payer, payee] = cluster.find_characters();
    wait_until(|| cluster.run_json("status")["warnings"].as_array().unwrap().is_empty());
    cut_power(&cluster, is_on_last_machine);
    cluster.connect_player(&payer).pay_durably(&payee, 4);
    cut_power(&cluster, |_| true);
    start_nodes(&cluster, is_on_last_machine);
    (cluster, payee)
}

#[test]
fn a_recovery_without_enough_stores_changes_nothing() {
    let (cluster, payee) = start_outdated_machine();
    cluster.expect_error("manager recover", "may be only on store-0, store-1");
    cluster.run_command("up --detach --no-restart");
    assert_eq!(cluster.get_gold_gain(&payee), 4);
}

#[test]
fn a_recovery_changes_nothing_if_the_quorum_returns_while_it_waits_for_stores() {
    let (cluster, payee) = start_outdated_machine();
    let topology = Cluster::open(cluster.get_directory()).unwrap().get_topology();
    let port = topology.nodes[&"store-0".parse().unwrap()].port;
    std::thread::scope(|scope| {
        // Without a leader only the command dials a store, once it has found no quorum.
        let listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
        listener.set_nonblocking(true).unwrap();
        scope.spawn(|| cluster.expect_error("manager recover", "nothing was changed"));
        wait_until(|| listener.accept().is_ok());
        drop(listener);
        cluster.run_command("up --detach --no-restart");
    });
    assert_eq!(cluster.get_gold_gain(&payee), 4);
}

#[test]
fn a_recovery_waits_for_a_store_whose_read_error_ends() {
    let (cluster, payee) = start_outdated_machine();
    cluster.set_faults("store-1", &Faults { fail_reads: true, ..Faults::default() });
    let topology = Cluster::open(cluster.get_directory()).unwrap().get_topology();
    let address = ("127.0.0.1", topology.nodes[&"store-0".parse().unwrap()].port);
    let listener = TcpListener::bind(address).unwrap();
    listener.set_nonblocking(true).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.run_command("manager recover"));
        // The command is polling the stores once it connects to store-0.
        wait_until(|| listener.accept().is_ok());
        drop(listener);
        cluster.run_command("node start store-1");
        cluster.wait_for_fault_effect("store-1", "fail_reads");
        std::thread::sleep(std::time::Duration::from_millis(1_500));
        cluster.set_faults("store-1", &Faults::default());
    });
    assert_eq!(cluster.get_gold_gain(&payee), 4);
}

/// A second call undoes the first.
fn flip_bit_in_recovery_files(cluster: &TestCluster) {
    for index in 0..3 {
        let path = cluster.get_directory().join(format!("data/store-{index}/recovery"));
        // `snapshot create` does not wait for the slowest store.
        let Ok(mut bytes) = std::fs::read(&path) else { continue };
        let offset = bytes.len() / 2;
        bytes[offset] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
}

/// Returns a cluster without a catalog, and the id of its snapshot named `before-outage`.
fn start_with_invalid_recovery_files() -> (TestCluster, Value) {
    let cluster = start_cluster();
    let id = cluster.run_json("snapshot create --name before-outage")["id"].clone();
    cut_power(&cluster, |_| true);
    for index in 0..3 {
        let directory = cluster.get_directory().join(format!("data/manager-{index}"));
        std::fs::remove_dir_all(directory).unwrap();
    }
    flip_bit_in_recovery_files(&cluster);
    cluster.run_command("up --detach --no-restart --no-wait");
    (cluster, id)
}

#[test]
fn a_recovery_waits_for_misread_recovery_files_and_keeps_snapshot_names() {
    let (cluster, _) = start_with_invalid_recovery_files();
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.run_command("manager recover"));
        std::thread::sleep(std::time::Duration::from_secs(10));
        flip_bit_in_recovery_files(&cluster);
    });
    let snapshots = cluster.run_json("snapshot list").to_string();
    assert!(snapshots.contains("before-outage"), "{snapshots}");
}

#[test]
fn a_silent_store_stops_a_recovery_that_would_give_up_its_checkpoint() {
    let (cluster, _) = start_with_invalid_recovery_files();
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    let store = "store-1".parse().unwrap();
    nodes.signal_node(store, Signal::STOP).unwrap();
    cluster.expect_error("manager recover --accept-data-loss", "store-1 is running");
    nodes.signal_node(store, Signal::CONT).unwrap();
    cluster.run_command("manager recover --accept-data-loss");
}

#[test]
fn a_recovery_keeps_the_snapshots_if_every_recovery_file_is_damaged() {
    let (cluster, id) = start_with_invalid_recovery_files();
    cluster.expect_error("manager recover", "cannot read the file `recovery`");
    cluster.run_command("manager recover --accept-data-loss");
    let snapshots = cluster.run_json("snapshot list").to_string();
    assert!(snapshots.contains(&format!("\"recovered-{id}\"")), "{snapshots}");
    cluster.run_command("snapshot create");
}

#[test]
fn a_recovery_succeeds_on_a_survivor_with_a_slow_disk() {
    let cluster = start_cluster();
    cluster.run_command("snapshot create");
    cut_power(&cluster, |node| node["role"] == "manager");
    cluster.set_faults("manager-0", &Faults { slow_disk_ms: 1500.0, ..Faults::default() });
    cluster.run_command("manager recover --survivors manager-0");
    assert_eq!(cluster.run_json("status")["state"], "running");
    cluster.wait_for_fault_effect("manager-0", "slow_disk_ms");
}

#[test]
fn commands_name_the_recovery_that_has_not_rebuilt_the_catalog_yet() {
    let cluster = start_cluster();
    cut_power(&cluster, |_| true);
    std::fs::remove_dir_all(cluster.get_directory().join("data/manager-0")).unwrap();
    let mut command = cluster.build_command("node run manager-0 --forced-voters=manager-0");
    let mut manager = command.spawn().unwrap();
    wait_until(|| cluster.get_node("manager-0")["leader"] == true);
    let push = format!("backup push {}", cluster.get_directory().parent().unwrap().display());
    for command in ["machine replace machine-1", "machine remove machine-1", &push, "snapshot list"]
    {
        cluster.expect_error(command, "the cluster is blocked: ");
    }
    manager.kill().unwrap();
    manager.wait().unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn a_recovery_changes_nothing_beside_a_leader_that_accepts_no_connection() {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

    let cluster = start_cluster();
    let list_pids = || Vec::from_iter(cluster.list_nodes().iter().map(|node| node["pid"].clone()));
    let expected_pids = list_pids();
    let leader = cluster.list_nodes().into_iter().find(|node| node["leader"] == true).unwrap();
    let pid = Pid::from_raw(leader["pid"].as_i64().unwrap() as i32);
    let limit = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    let old_limit = prlimit(pid, Resource::Nofile, limit).unwrap();
    cluster.expect_error("manager recover", "the managers have a quorum");
    prlimit(pid, Resource::Nofile, old_limit).unwrap();
    assert_eq!(list_pids(), expected_pids);
}

#[test]
fn an_operator_can_give_up_what_only_lost_disks_had() {
    let (cluster, payee) = start_outdated_machine();
    for store in ["store-0", "store-1"] {
        std::fs::remove_dir_all(cluster.get_directory().join("data").join(store)).unwrap();
        cluster.run_command(&format!("node start {store}"));
    }
    cluster.expect_error("manager recover", "--accept-data-loss");
    cluster.run_command("manager recover --accept-data-loss");
    assert_eq!(cluster.get_gold_gain(&payee), 0);
}

#[test]
fn accepting_data_loss_waits_for_a_local_store_that_runs() {
    let (cluster, payee) = start_outdated_machine();
    cluster.run_command("node start store-0");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    nodes.signal_node("store-0".parse().unwrap(), Signal::STOP).unwrap();
    cluster.expect_error("manager recover --accept-data-loss", "store-0 is running");
    nodes.signal_node("store-0".parse().unwrap(), Signal::CONT).unwrap();
    cluster.run_command("manager recover --accept-data-loss");
    assert!(cluster.get_gold_gain(&payee) > 0);
}

#[test]
fn accepting_data_loss_waits_for_a_local_store_although_a_quorum_is_forced() {
    let (cluster, _) = start_outdated_machine();
    cluster.run_command("node start store-0");
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    nodes.signal_node("store-0".parse().unwrap(), Signal::STOP).unwrap();
    // The forced leader needs contact with half of the servers.
    for name in ["server-0", "server-1"] {
        cluster.run_command(&format!("node start {name}"));
    }
    cluster.run_command("node stop manager-2");
    let mut command = cluster.build_command("node run manager-2 --forced-voters=manager-2");
    let mut child = command.spawn().unwrap();
    wait_until(|| cluster.run_json("status").to_string().contains("--accept-data-loss"));
    cluster.expect_error("manager recover --accept-data-loss", "store-0 is running");
    nodes.signal_node("store-0".parse().unwrap(), Signal::CONT).unwrap();
    _ = child.kill();
    child.wait().unwrap();
}

#[test]
fn restores_connections_and_the_last_payment_outlive_every_catalog_twice() {
    let cluster = start_cluster();
    let [payer, payee] = cluster.find_characters();
    let id = cluster.run_json("snapshot create")["id"].take();
    let restore_command = format!("up --detach --no-restart --restore {id}");
    cluster.run_command(&restore_command);
    for _ in 0..2 {
        cluster.connect_player(&payer).pay_durably(&payee, 2);
        cut_power(&cluster, |node| node["role"] == "manager");
        for index in 0..3 {
            let directory = cluster.get_directory().join(format!("data/manager-{index}"));
            std::fs::remove_dir_all(directory).unwrap();
        }
        cluster.run_command("manager recover --survivors manager-0,manager-1,manager-2");
    }
    cluster.run_command(&restore_command);
    cluster.connect_player(&payer).pay_durably(&payee, 1);
    assert_eq!(cluster.get_gold_gain(&payee), 5);
}

/// Returns a stopped cluster in which only store-2 has a payment, and its payer and payee. The other stores
/// and the managers have copies of their earlier files.
fn stop_with_outdated_copies() -> (TestCluster, [Value; 2]) {
    let cluster = start_cluster();
    let [payer, payee] = cluster.find_characters();
    let [data, images] = ["data", "images"].map(|name| cluster.get_directory().join(name));
    cluster.run_command("down");
    copy_directory(&data, &images);
    cluster.run_command("up --detach --no-restart");
    cluster.connect_player(&payer).pay_durably(&payee, 4);
    cluster.run_command("down");
    for node in ["manager-0", "manager-1", "manager-2", "store-0", "store-1"] {
        std::fs::remove_dir_all(data.join(node)).unwrap();
        std::fs::rename(images.join(node), data.join(node)).unwrap();
    }
    (cluster, [payer, payee])
}

#[test]
fn a_cold_start_from_copied_directories_waits_for_the_other_store_once() {
    let (cluster, [payer, payee]) = stop_with_outdated_copies();
    start_nodes(&cluster, |node| node["name"] != "store-2");
    let get_reason = || cluster.run_json("status")["reason"].to_string();
    wait_until(|| get_reason().contains("the cold start waits for store-2"));
    cluster.run_command("node start store-2");
    wait_until(|| get_reason().contains("but the catalog"));
    cluster.run_command("manager recover");
    assert_eq!(cluster.get_gold_gain(&payee), 4);

    cluster.connect_player(&payer).pay_durably(&payee, 1);
    cluster.run_command("down");
    start_nodes(&cluster, |node| node["name"] != "store-2");
    cluster.connect_player(&payer).pay_durably(&payee, 1);
}

#[test]
fn stores_that_were_never_confirmed_are_no_originals_beside_a_copy() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=4");
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, 4);
    cluster.run_command("down");
    let get_path = |store| cluster.get_directory().join("data").join(store).join("file-id");
    // These have the layers that an empty store gets by a repair, and restart.
    for store in ["store-0", "store-1"] {
        _ = std::fs::remove_file(get_path(store));
    }
    std::fs::write(get_path("store-2"), [0; 8]).unwrap();
    cluster.run_command("node start store-2");
    start_nodes(&cluster, |node| node["name"] != "store-2" && node["name"] != "store-3");
    let get_reason = || cluster.run_json("status")["reason"].to_string();
    wait_until(|| get_reason().contains("the cold start waits for store-3"));
    cluster.run_command("node start store-3");
    cluster.connect_player(&payer).pay_durably(&payee, 1);
    assert_eq!(cluster.get_gold_gain(&payee), 5);
}

#[test]
fn a_recovery_from_copied_directories_waits_for_the_other_store() {
    let (cluster, [_, payee]) = stop_with_outdated_copies();
    for manager in ["manager-0", "manager-1", "manager-2"] {
        std::fs::remove_dir_all(cluster.get_directory().join("data").join(manager)).unwrap();
    }
    start_nodes(&cluster, |node| node["name"] != "store-2");
    cluster.expect_error("manager recover", "--accept-data-loss");
    cluster.run_command("node start store-2");
    cluster.run_command("manager recover");
    assert_eq!(cluster.get_gold_gain(&payee), 4);
}

#[test]
fn a_late_store_that_proves_a_fork_stops_the_world_until_its_branch_is_chosen() {
    let (cluster, [payer, payee]) = stop_with_outdated_copies();
    // The stores then cannot tell their files from originals, as on the image of a volume.
    for store in ["store-0", "store-1"] {
        _ = std::fs::remove_file(cluster.get_directory().join("data").join(store).join("file-id"));
    }
    start_nodes(&cluster, |node| node["name"] != "store-2");
    cluster.connect_player(&payer).pay_durably(&payee, 10);

    cluster.run_command("node start store-2");
    let mut late_history = None;
    wait_until(|| {
        let status = cluster.run_json("status");
        let branches = status["reason"].as_str().unwrap_or_default().split("history ");
        let late_branch = branches.into_iter().find(|branch| branch.contains("on store-2"));
        late_history = late_branch.map(|branch| branch[..16].to_owned());
        late_history.is_some() && status["reason"].to_string().contains("store-0, store-1")
    });
    cluster.run_command(&format!("manager recover --history {}", late_history.unwrap()));
    assert_eq!(cluster.get_gold_gain(&payee), 4);
    let snapshots = cluster.run_json("snapshot list");
    let mut snapshots = snapshots.as_array().unwrap().iter();
    let abandoned = snapshots.find(|it| it["name"].to_string().contains("abandoned")).unwrap();
    cluster.run_command(&format!("snapshot restore --yes {}", abandoned["id"]));
    assert_eq!(cluster.get_gold_gain(&payee), 10);
}

#[test]
fn a_recovery_polls_the_stores_that_an_outdated_leader_does_not_know() {
    let (cluster, images) = (start_cluster(), tempfile::tempdir().unwrap());
    let data = cluster.get_directory().join("data");
    cluster.run_command("down");
    copy_directory(&data, images.path());
    for command in ["up --detach", "machine add", "machine add", "snapshot create", "down"] {
        cluster.run_command(command);
    }
    for index in 0..5 {
        _ = std::fs::remove_dir_all(data.join(format!("manager-{index}")));
    }
    for index in 0..3 {
        copy_directory(&images.path().join(format!("data/manager-{index}")), &data);
    }
    cluster.run_command("up --detach --no-wait --no-restart");
    wait_until(|| {
        cluster.run_json("status")["reason"].to_string().contains("manager recover")
            && cluster.list_nodes().iter().any(|node| node["leader"] == true)
    });
    cluster.run_command("manager recover");
    cluster.run_command("snapshot create");
}
