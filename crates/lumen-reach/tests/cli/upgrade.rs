//! Cluster directories that released binaries wrote and exported.
//!
//! The world changed between the snapshots `restored`, `revoked` and `final`, and
//! `restored` was restored after `revoked`. Never regenerate these files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;

use serde_json::Value;

use crate::support::{TestCluster, WORKLOAD, copy_directory, expect_success, wait_until};

/// It also has a transfer log, and a ledger of which deltas store only the changes.
const FORMAT_6: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/format-6");
/// It also has a ban and merged layers.
const FORMAT_5_MERGED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/format-5-merged");
const FORMAT_5: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/format-5");
const FORMAT_4: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/format-4");
const FORMAT_3: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/format-3");
const FORMAT_2: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/format-2");
const FORMAT_1: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/format-1");
const SNAPSHOTS: [(&str, u64); 3] = [("restored", 6), ("revoked", 9), ("final", 30)];

fn parse_export(text: &str) -> Vec<Value> {
    let mut records = Vec::from_iter(text.lines().map(|line| line.parse::<Value>().unwrap()));
    records.sort_by_key(|record| record["id"].to_string());
    records
}

/// Compares every recorded field, except the shard's current owner.
#[track_caller]
fn assert_export_equals(fixture: &str, cluster: &TestCluster, id: &Value, name: &str) {
    let records = parse_export(&cluster.run_command(&format!("snapshot export {id}")));
    let expected = fs::read_to_string(format!("{fixture}/exports/{name}.jsonl")).unwrap();
    let expected = parse_export(&expected);
    assert_eq!(records.len(), expected.len(), "the record count of {name}");
    for (record, expected) in records.iter().zip(&expected) {
        for (key, value) in expected.as_object().unwrap() {
            assert!(key == "server" || record[key] == *value, "{name}: {record} != {expected}");
        }
    }
}

/// Returns a lock and a stopped copy of `fixture`. The catalog fixes the nodes' addresses, so the
/// tests on one host must hold that lock while the copy runs.
fn copy_fixture(fixture: &str) -> (File, TestCluster) {
    let name = Path::new(fixture).file_name().unwrap().display();
    let lock = File::create(std::env::temp_dir().join(format!("worldcut-{name}.lock"))).unwrap();
    lock.lock().unwrap();
    let (cluster, other) = (TestCluster::new(), TestCluster::new());
    let mut init = other.build_command("init --hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1");
    expect_success(init.args(["--workload", WORKLOAD]).output().unwrap());
    copy_directory(&Path::new(fixture).join("cluster"), &cluster.get_directory());
    copy_directory(&other.get_directory().join("credentials"), &cluster.get_directory());
    (lock, cluster)
}

#[test]
fn a_cluster_directory_of_format_1_opens_whole_and_takes_actions() {
    let (_lock, cluster) = copy_fixture(FORMAT_1);

    // The catalog has this restore, so it must not run again.
    cluster.run_command("up --detach --no-restart --restore 6");
    let create_snapshot = || cluster.run_json("snapshot create")["id"].take();
    assert_export_equals(FORMAT_1, &cluster, &create_snapshot(), "final");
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
        assert_export_equals(FORMAT_1, &cluster, &id.into(), name);
    }
    cluster.run_command("snapshot restore 9");
    assert_export_equals(FORMAT_1, &cluster, &create_snapshot(), "revoked");
}

#[test]
fn data_of_format_1_takes_no_part_in_another_world_and_is_not_changed() {
    let cluster = TestCluster::start("--no-restart");
    let [payer, payee] = cluster.find_characters();
    cluster.run_command("down");
    let nodes = ["store-0", "manager-0"];
    let get_directories = |node| {
        let source = Path::new(FORMAT_1).join("cluster/data").join(node);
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

/// Compares the whole log, and the records that a query by object finds, with the recorded lines.
fn check_transfer_log(fixture: &str, cluster: &TestCluster) {
    let expected = parse_export(&fs::read_to_string(format!("{fixture}/transfers.jsonl")).unwrap());
    let cursor = cluster.get_directory().join("transfers.cursor");
    let command = format!("transfers follow --once --cursor {}", cursor.display());
    assert_eq!(parse_export(&cluster.run_command(&command)), expected);
    let records: Vec<Value> =
        serde_json::from_value(cluster.run_json("transfers list --object 16384")).unwrap();
    let list_ids = |records: &[Value]| {
        BTreeSet::from_iter(records.iter().filter_map(|it| it["id"].as_str().map(str::to_owned)))
    };
    assert_eq!((records.len(), list_ids(&records)), (16, list_ids(&expected)));
}

/// Checks what `scripts/write-golden-cluster` has left in the world and in the catalog.
fn check_golden_cluster(fixture: &str, cluster: &TestCluster) {
    assert_export_equals(fixture, cluster, &cluster.run_json("snapshot create")["id"], "final");
    let expected = fs::read_to_string(format!("{fixture}/snapshots.json")).unwrap();
    let snapshots = cluster.run_json("snapshot list");
    for expected in expected.parse::<Value>().unwrap().as_array().unwrap() {
        let Some(name) = expected["name"].as_str() else { continue };
        let snapshot = snapshots.as_array().unwrap().iter().find(|it| it["id"] == expected["id"]);
        for (key, value) in expected.as_object().unwrap() {
            assert_eq!(snapshot.unwrap()[key], *value, "{key} of {name}");
        }
        let export_name = if name.starts_with("before-restore") { "revoked" } else { name };
        assert_export_equals(fixture, cluster, &expected["id"], export_name);
    }
    assert_eq!(cluster.get_node("server-2")["drained"], true);
    let bans = Vec::from_iter([FORMAT_5_MERGED, FORMAT_6].contains(&fixture).then_some("1638400"));
    assert_eq!(cluster.run_json("player bans"), Value::from(bans));
    if fixture == FORMAT_6 {
        check_transfer_log(fixture, cluster);
    }
    let handlers = cluster.run_json("status")["quarantined_handlers"].take();
    assert_eq!(handlers[0]["quarantined_by_operator"], true);
    // The leader learns the names of the handlers from the servers.
    wait_until(|| cluster.run_json("status")["quarantined_handlers"][0]["name"] == "Loot");
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, 7);
}

fn check_cold_start(fixture: &str) {
    let (_lock, cluster) = copy_fixture(fixture);
    let snapshots = fs::read_to_string(format!("{fixture}/snapshots.json")).unwrap();
    let snapshots: Vec<Value> = serde_json::from_str(&snapshots).unwrap();
    let restored_id = &snapshots.iter().find(|it| it["name"] == "restored").unwrap()["id"];
    cluster.run_command(&format!("up --detach --no-restart --restore {restored_id}"));
    check_golden_cluster(fixture, &cluster);
}

fn check_catalog_reconstruction(fixture: &str) {
    let (_lock, cluster) = copy_fixture(fixture);
    for index in 0..3 {
        fs::remove_dir_all(cluster.get_directory().join(format!("data/manager-{index}"))).unwrap();
    }
    cluster.run_command("up --detach --no-restart --no-wait");
    cluster.run_command("manager recover");
    check_golden_cluster(fixture, &cluster);
}

#[test]
fn a_cluster_directory_of_format_2_opens_whole_and_takes_actions() {
    check_cold_start(FORMAT_2);
}

#[test]
fn a_cluster_directory_of_format_3_opens_whole_and_takes_actions() {
    check_cold_start(FORMAT_3);
}

#[test]
fn a_cluster_directory_of_format_4_opens_whole_and_takes_actions() {
    check_cold_start(FORMAT_4);
}

#[test]
fn the_stores_of_format_4_suffice_to_reconstruct_the_catalog() {
    check_catalog_reconstruction(FORMAT_4);
}

#[test]
fn a_cluster_directory_of_format_5_opens_whole_and_takes_actions() {
    check_cold_start(FORMAT_5);
}

#[test]
fn the_stores_of_format_5_suffice_to_reconstruct_the_catalog() {
    check_catalog_reconstruction(FORMAT_5);
}

#[test]
fn a_cluster_directory_of_format_5_with_merged_layers_and_a_ban_opens_whole() {
    check_cold_start(FORMAT_5_MERGED);
}

#[test]
fn the_stores_of_format_5_with_merged_layers_and_a_ban_suffice_to_reconstruct_the_catalog() {
    check_catalog_reconstruction(FORMAT_5_MERGED);
}

#[test]
fn a_cluster_directory_of_format_6_opens_whole_with_its_transfer_log() {
    check_cold_start(FORMAT_6);
}

#[test]
fn the_stores_of_format_6_suffice_to_reconstruct_the_catalog() {
    check_catalog_reconstruction(FORMAT_6);
}
