//! Edits of `worldcut.toml` while the cluster runs.

use crate::support::{TestCluster, expect_success, wait_until};

#[test]
fn a_typo_disables_no_command_or_restart_of_a_running_cluster() {
    let cluster = TestCluster::start("");
    let path = cluster.get_directory().join("worldcut.toml");
    let valid_text = std::fs::read_to_string(&path).unwrap();
    for (text, expected) in [
        (format!("{valid_text}\n[snapshot\n"), "[snapshot"),
        (format!("{valid_text}\n[snapshot]\ninterval_sm = 50\n"), "interval_sm"),
        (valid_text.replace("payload_sigma", "payload_simga"), "payload_simga"),
    ] {
        std::fs::write(&path, text).unwrap();
        cluster.expect_error("up --detach --set snapshot.interval_ms=40", expected);
        let output = cluster.build_command("status").output().unwrap();
        assert!(String::from_utf8(output.stderr).unwrap().contains(expected));
        let old_pid = cluster.get_node("server-1")["pid"].take();
        cluster.kill_nodes(|node| node["name"] == "server-1");
        wait_until(|| cluster.get_node("server-1")["pid"] != old_pid);
        cluster.run_command("snapshot create");
    }
    assert!(cluster.run_json("down")["final_snapshot"].is_u64());
    cluster.expect_error("up --detach", "payload_simga");
}

#[test]
fn a_machine_restarts_with_the_last_valid_configuration() {
    let cluster = TestCluster::start("--no-restart --set cluster.machines=1");
    std::fs::write(cluster.get_directory().join("worldcut.toml"), "[snapshot").unwrap();
    for (stop, start) in
        [("node stop gateway-0", "up --detach"), ("down", "up --detach --machine machine-0")]
    {
        cluster.run_command(stop);
        let output = cluster.build_command(start).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("[snapshot"));
        expect_success(output);
        assert_eq!(cluster.get_node("gateway-0")["up"], true);
    }
}

#[test]
fn up_records_the_shape_in_a_directory_of_an_earlier_release() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let [shape_path, config_path] =
        ["shape.json", "worldcut.toml"].map(|name| cluster.get_directory().join(name));
    std::fs::remove_file(shape_path).unwrap();
    cluster.run_command("up --detach");
    cluster.run_command("down");
    // Unlike the number of servers, this cannot be derived from `topology.json`.
    let text = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(config_path, text.replace("machines = 3", "machines = 2")).unwrap();
    cluster.expect_error("up --detach", "cluster.machines in worldcut.toml is 2");
}
