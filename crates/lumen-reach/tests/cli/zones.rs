//! `zone split` and `zone merge`.

use serde_json::{Value, json};

use crate::support::{TestCluster, wait_until};

/// Waits until `status` lists the same cells of zone 0 as `expected` does, wherever they run.
fn expect_cells(cluster: &TestCluster, expected: &Value) {
    let list_cells = |split: &Value| {
        let cells = split["cells"].as_array().into_iter().flatten();
        Vec::from_iter(cells.map(|cell| json!([cell["shard"], cell["x"], cell["y"]])))
    };
    wait_until(|| {
        list_cells(&cluster.run_json("status")["split_zones"][0]) == list_cells(expected)
    });
}

#[test]
fn a_split_takes_a_connected_player_along_and_survives_a_restart_and_a_backup() {
    // The background load would move the payer to another zone while it is offline.
    let cluster = TestCluster::start("--set load.migrations_per_min=0");
    cluster.expect_error("zone split 60000", "zone 60000 does not exist");
    cluster.expect_error("zone split 0 --cells 16", "other servers have shards");
    let [payer, payee] = cluster.find_characters();
    let player = cluster.connect_player(&payer);
    player.run_action(&json!({"kind": "move", "x": 90, "y": 50}));
    let split = cluster.run_json("zone split 0");
    let [own, secondary] = [&split["cells"][0], &split["cells"][1]];
    assert_ne!(own["server"], secondary["server"], "{split}");
    assert_eq!((&secondary["x"], &secondary["object_count"]), (&json!([50.0, 100.0]), &json!(1)));
    assert_eq!(cluster.get_object(&payer["id"])["server"], secondary["server"]);
    assert!(cluster.run_command("status").contains("x 50.0 to 100.0, y 0.0 to 100.0"));
    player.pay_durably(&payee, 3);
    assert_eq!(cluster.run_json("status")["generation"], 1);
    drop(player);

    cluster.run_command("down");
    cluster.run_command("up --detach");
    expect_cells(&cluster, &split);
    let directory = tempfile::tempdir().unwrap();
    let location = directory.path().display();
    cluster.run_command("snapshot create");
    cluster.run_command(&format!("backup push {location}"));
    drop(cluster);

    let cluster = TestCluster::new();
    cluster.run_command(&format!("backup restore {location} --servers 2"));
    cluster.run_command("up --detach");
    expect_cells(&cluster, &split);
    assert_eq!(cluster.get_object(&payer["id"])["shard"], secondary["shard"]);
    cluster.run_command("zone merge 0");
    assert_eq!(cluster.run_json("status")["split_zones"], json!([]));
    assert_eq!(
        (cluster.get_object(&payer["id"])["shard"].take(), cluster.get_gold_gain(&payer)),
        (json!(0), -3)
    );
}
