//! Drains, `machine safe-to-destroy`, and the status of a world that lacks replicas.

use serde_json::Value;

use crate::support::{TestCluster, wait_until};

fn list_risk_kinds(cluster: &TestCluster, machines: &str) -> Vec<Value> {
    let command = format!("--json machine safe-to-destroy {machines}");
    let output = cluster.build_command(&command).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["safe"], output.status.success(), "{report}");
    report["risks"].as_array().unwrap().iter().map(|risk| risk["kind"].clone()).collect()
}

#[test]
fn a_retained_snapshot_outlives_the_disks_of_drained_machines() {
    let cluster = TestCluster::start(
        "--no-restart --set cluster.machines=6 --set cluster.servers=6 --set cluster.machines_per_rack=2",
    );
    let id = cluster.run_json("snapshot create")["id"].clone();
    let expected_records = cluster.export_snapshot(&id);
    // These are the three stores of one group.
    let machines = ["machine-1", "machine-3", "machine-5"];
    let kinds = list_risk_kinds(&cluster, &machines.join(" "));
    assert!(kinds[0] == "snapshots" && kinds.contains(&"shards".into()), "{kinds:?}");
    cluster.expect_error("machine safe-to-destroy machine-5", "run `machine drain`");
    cluster.expect_error("machine safe-to-destroy machine-9", "the cluster has no machine-9");
    cluster.expect_error(
        "machine safe-to-destroy machine-0,machine-1,machine-2,machine-4",
        "no quorum",
    );

    for machine in machines {
        cluster.run_command(&format!("machine drain {machine}"));
    }
    cluster.run_command("machine safe-to-destroy machine-5");
    let kinds = list_risk_kinds(&cluster, &machines.join(" "));
    assert!(kinds.iter().all(|kind| kind == "managers"), "{kinds:?}");
    cluster.kill_nodes(|it| {
        it["role"] != "manager" && machines.iter().any(|name| it["machine"] == *name)
    });
    cluster.run_command("snapshot create");
    assert_eq!(cluster.export_snapshot(&id).len(), expected_records.len());
    assert_eq!(cluster.run_json("status")["generation"], 1);
}

#[test]
fn the_status_of_a_world_that_is_not_saving_begins_with_the_cause_and_the_action() {
    let cluster = TestCluster::start("--no-restart");
    let [payer, payee] = cluster.find_characters();
    let player = cluster.connect_player(&payer);
    player.pay_durably(&payee, 1);
    cluster.kill_nodes(|node| node["role"] == "store" && node["name"] != "store-0");
    let _payment = player.start_payment(&payee, 1);
    // A new leader needs some seconds to detect the stall, so each output is awaited by itself.
    let (mut status, mut text) = (Value::Null, String::new());
    wait_until(|| {
        status = cluster.run_json("status");
        status["stall_cause"] == "stores_down"
    });
    assert_eq!(status["saving"], false);
    wait_until(|| {
        text = cluster.run_command("status");
        text.contains("a group has no quorum without")
    });
    let lines = Vec::from_iter(text.lines());
    assert!(lines[0].ends_with("NOT SAVING") && lines[1].contains("start those stores"), "{text}");
    cluster.run_command("up --detach --no-restart");
    wait_until(|| cluster.run_json("status")["saving"] == true);
}
