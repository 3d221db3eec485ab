//! A cluster directory of format 1, which a released binary wrote and exported.
//!
//! Players paid and looted before each of the snapshots `restored`, `revoked` and `final`, and
//! `restored` was restored after `revoked`. Never regenerate these files.

use std::fs::{self, File};
use std::path::Path;

use serde_json::Value;

use crate::support::{TestCluster, WORKLOAD, copy_directory, expect_success, wait_until};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/format-1");
const SNAPSHOTS: [(&str, u64); 3] = [("restored", 6), ("revoked", 9), ("final", 30)];

fn parse_export(text: &str) -> Vec<Value> {
    let mut records = Vec::from_iter(text.lines().map(|line| line.parse::<Value>().unwrap()));
    records.sort_by_key(|record| record["id"].to_string());
    records
}

/// Compares every recorded field, except the shard's current owner.
#[track_caller]
fn assert_export_equals(cluster: &TestCluster, id: &Value, name: &str) {
    let records = parse_export(&cluster.run_command(&format!("snapshot export {id}")));
    let expected = fs::read_to_string(format!("{FIXTURE}/exports/{name}.jsonl")).unwrap();
    let expected = parse_export(&expected);
    assert_eq!(records.len(), expected.len(), "the record count of {name}");
    for (record, expected) in records.iter().zip(&expected) {
        for (key, value) in expected.as_object().unwrap() {
            assert!(key == "server" || record[key] == *value, "{name}: {record} != {expected}");
        }
    }
}

#[test]
fn a_cluster_directory_of_format_1_opens_whole_and_takes_actions() {
    // The catalog fixes the nodes' addresses, so test runs on one host take turns.
    let lock = File::create(std::env::temp_dir().join("worldcut-format-1.lock")).unwrap();
    lock.lock().unwrap();
    let (cluster, other) = (TestCluster::new(), TestCluster::new());
    let mut init = other.build_command("init --hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1");
    expect_success(init.args(["--workload", WORKLOAD]).output().unwrap());
    copy_directory(&Path::new(FIXTURE).join("cluster"), &cluster.get_directory());
    copy_directory(&other.get_directory().join("credentials"), &cluster.get_directory());

    // The catalog has this restore, so it must not run again.
    cluster.run_command("up --detach --no-restart --restore 6");
    let create_snapshot = || cluster.run_json("snapshot create")["id"].take();
    assert_export_equals(&cluster, &create_snapshot(), "final");
    let world = cluster.run_json("status")["world"].take();
    assert!(world.is_string());
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, 7);

    cluster.kill_nodes(|_| true);
    cluster.run_command("up --detach --no-restart");
    assert_eq!(cluster.run_json("status")["world"], world);
    assert_eq!(cluster.get_gold_gain(&payee), 7);
    let snapshots = cluster.run_json("snapshot list");
    for (name, id) in SNAPSHOTS {
        let snapshot = snapshots.as_array().unwrap().iter().find(|snapshot| snapshot["id"] == id);
        assert_eq!(snapshot.unwrap()["name"], name);
        assert_export_equals(&cluster, &id.into(), name);
    }
    cluster.run_command("snapshot restore 9");
    assert_export_equals(&cluster, &create_snapshot(), "revoked");
}

#[test]
fn data_of_format_1_takes_no_part_in_another_world_and_is_not_changed() {
    let cluster = TestCluster::start("--no-restart");
    let [payer, payee] = cluster.find_characters();
    cluster.run_command("down");
    let nodes = ["store-0", "manager-0"];
    let get_directories = |node| {
        let source = Path::new(FIXTURE).join("cluster/data").join(node);
        (source, cluster.get_directory().join("data").join(node))
    };
    for (source, target) in nodes.map(get_directories) {
        fs::remove_dir_all(&target).unwrap();
        copy_directory(&source, &target);
    }
    cluster.run_command("up --detach --no-restart");
    cluster.connect_player(&payer).pay_durably(&payee, 3);
    for node in nodes {
        let (source, target) = get_directories(node);
        assert_eq!(target.read_dir().unwrap().count(), source.read_dir().unwrap().count());
        let expected = format!("{node} belongs to world 0000000000000000");
        wait_until(|| cluster.run_json("status")["warnings"].to_string().contains(&expected));
    }
}
