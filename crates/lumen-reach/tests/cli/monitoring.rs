//! Metrics and health checks during faults.

use worldcut::cluster::Cluster;
use worldcut::runtime::Faults;

use crate::http::{find_endpoint, send_request};
use crate::patches::{install_release, run_release};
use crate::support::{TestCluster, WORKLOAD, expect_success, wait_until};

fn read_metrics(cluster: &TestCluster) -> String {
    let leader = cluster.list_nodes().into_iter().find(|node| node["leader"] == true);
    let url = leader.map(|leader| format!("{}/metrics", leader["url"].as_str().unwrap()));
    url.map(|url| send_request("GET", &url, &find_endpoint(cluster).1, "").1).unwrap_or_default()
}

#[test]
fn a_gateway_is_not_ready_without_servers_and_dead_nodes_have_no_values() {
    let cluster = TestCluster::start("--no-restart");
    let url = cluster.get_node("gateway-0")["url"].as_str().unwrap().replace("ws://", "http://");
    let get_readiness = || send_request("GET", &format!("{url}/readyz"), "", "").0;
    wait_until(|| get_readiness() == 200);
    let series = [r#"server_shards{node="server-1""#, r#"gateway_connections{node="gateway-1""#];
    wait_until(|| series.iter().all(|name| read_metrics(&cluster).contains(name)));

    cluster.kill_nodes(|node| node["role"] == "server" || node["name"] == "gateway-1");
    wait_until(|| cluster.run_json("status")["state"] == "blocked");
    wait_until(|| get_readiness() == 503);
    let (manager_url, token) = find_endpoint(&cluster);
    let (code, body) = send_request("POST", &format!("{manager_url}/api/snapshots"), &token, "{}");
    assert_eq!(code, 503, "{body}");
    wait_until(|| {
        let metrics = read_metrics(&cluster);
        metrics.contains(r#"node_up{node="server-1",role="server"} 0"#)
            && !series.iter().any(|name| metrics.contains(name))
    });
    cluster.run_command("up --detach --no-restart");
    wait_until(|| get_readiness() == 200);
}

/// Waits until the metric and the dashboard both have `expected_count` rollbacks in `generation`.
fn wait_for_rollback_count(cluster: &TestCluster, generation: u32, expected_count: usize) {
    let has_value = |metrics: &str, name, value| metrics.contains(&format!("{name} {value}.0\n"));
    let mut metrics = String::new();
    wait_until(|| {
        metrics = read_metrics(cluster);
        has_value(&metrics, "worldcut_generation", generation as usize)
    });
    assert!(has_value(&metrics, "worldcut_recent_rollbacks", expected_count), "{metrics}");
    let (url, token) = find_endpoint(cluster);
    wait_until(|| {
        let (_, overview) = send_request("GET", &format!("{url}/api/overview"), &token, "");
        let overview: serde_json::Value = serde_json::from_str(&overview).unwrap();
        overview["status"]["generation"] == generation
            && overview["rollbacks"].as_array().unwrap().len() == expected_count
    });
}

#[test]
fn only_a_generation_that_may_undo_an_action_counts_as_a_rollback() {
    // No stall of a busy host causes a further rollback.
    let cluster = TestCluster::start("--set failure.timeout_ms=60000");
    let snapshot = cluster.run_json("snapshot create")["id"].take();
    cluster.run_command(&format!("snapshot restore {snapshot}"));
    wait_for_rollback_count(&cluster, 2, 1);
    let release = install_release(&cluster);
    for command in ["patch prepare", "patch activate"] {
        expect_success(run_release(&release, &cluster, command));
    }
    wait_for_rollback_count(&cluster, 3, 1);
}

#[test]
fn full_disks_count_against_a_replica_groups_quorum() {
    let cluster = TestCluster::new();
    cluster.run_command(&format!("init --workload {WORKLOAD} --hosts 127.0.0.1"));
    let nodes = Cluster::open(cluster.get_directory()).unwrap();
    nodes.enable_fault_hooks().unwrap();
    cluster.run_command("up --detach");
    assert!(read_metrics(&cluster).contains("worldcut_replica_groups_below_quorum 0"));
    let store = "store-0".parse().unwrap();
    let faults = Faults { fill_disk: true, ..Faults::default() };
    faults.write_file(&nodes.get_faults_path(store), nodes.get_pid(store).unwrap()).unwrap();
    wait_until(|| {
        let metrics = read_metrics(&cluster);
        let value =
            metrics.lines().find_map(|it| it.strip_prefix("worldcut_replica_groups_below_quorum "));
        value.is_some_and(|value| value.parse::<f64>().unwrap() > 0.0)
    });
}

#[test]
fn a_hung_read_probe_is_a_disk_error_until_it_ends() {
    let cluster = TestCluster::start("--set cluster.machines=3 --set store.scrub_period_ms=600000");
    cluster.run_command("node stop store-0");
    cluster.set_faults("store-0", &Faults::default());
    cluster.run_command("node start store-0");
    let get_warnings = || cluster.run_json("status")["warnings"].to_string();
    cluster.run_command("snapshot create");
    wait_until(|| get_warnings() == "[]");
    cluster.set_faults("store-0", &Faults { hang_reads: true, ..Faults::default() });
    wait_until(|| get_warnings().contains("store-0 is failing: a read probe is taking longer"));
    cluster.set_faults("store-0", &Faults::default());
    wait_until(|| !get_warnings().contains("store-0 is failing"));
}

#[test]
fn a_durable_action_counts_in_its_gateways_histogram() {
    let cluster = TestCluster::start("");
    let [payer, payee] = cluster.find_characters();
    let player = cluster.connect_player(&payer);
    (0..3).for_each(|_| player.pay_durably(&payee, 1));
    let sum_series = |metrics: &str, suffix: &str| -> f64 {
        let prefix = format!("worldcut_gateway_durable_latency_seconds_{suffix}");
        let lines = metrics.lines().filter(|line| line.starts_with(&prefix));
        lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap()).sum()
    };
    // A client that follows an affinity hint may learn of one result at its next gateway.
    wait_until(|| {
        let metrics = read_metrics(&cluster);
        (1.0..=3.0).contains(&sum_series(&metrics, "count")) && sum_series(&metrics, "sum") > 0.0
    });
}

#[test]
fn a_survivor_runs_the_game_logic_of_the_shards_that_it_takes_over() {
    let options = "--no-restart --set cluster.servers=2 --set load.tick_cpu_ms=10";
    for game_logic in ["sliced", "indivisible"] {
        let cluster = TestCluster::start(&format!("{options} --set game_logic={game_logic}"));
        cluster.kill_nodes(|node| node["name"] == "server-1");
        // 20 ms of each 50. Its own zones alone take half of that.
        wait_until(|| {
            let metrics = read_metrics(&cluster);
            let prefix = r#"worldcut_server_busy_ratio{node="server-0",role="server"} "#;
            let ratio = metrics.lines().find_map(|line| line.strip_prefix(prefix));
            ratio.is_some_and(|ratio| ratio.parse::<f64>().unwrap() > 0.38)
        });
    }
}

#[test]
fn the_games_own_counters_and_gauges_are_exported() {
    let cluster = TestCluster::start("--set dungeons.opened_per_s=5 --set dungeons.lifetime_s=0.5");
    for name in ["worldcut_game_expired_dungeons_total ", "worldcut_game_objects_outside_dungeons "]
    {
        wait_until(|| {
            let metrics = read_metrics(&cluster);
            let value = metrics.lines().find_map(|line| line.strip_prefix(name));
            value.is_some_and(|value| value.parse::<f64>().unwrap() > 0.0)
        });
    }
}
