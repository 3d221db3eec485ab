//! `snapshot` and `migrate`.

use std::collections::BTreeSet;
use std::process::Stdio;

use serde_json::Value;

use crate::support::{TestCluster, WORKLOAD, expect_success, wait_until};

#[test]
fn an_export_balances_and_agrees_with_verify() {
    let cluster = TestCluster::start("");
    let id = cluster.run_json("snapshot create --full --name before-patch")["id"].take();
    let listed = cluster.run_json("snapshot list");
    assert!(
        listed.as_array().unwrap().iter().any(|s| s["id"] == id && s["name"] == "before-patch")
    );

    let newest = &listed.as_array().unwrap().last().unwrap()["id"];
    cluster.run_command("snapshot create");
    cluster.export_snapshot(newest);

    let mut records = cluster.export_snapshot(&id);
    let ledger = records.pop().unwrap();
    let get_net =
        |added, removed| ledger[added].as_u64().unwrap() - ledger[removed].as_u64().unwrap();
    let gold: u64 = records.iter().map(|record| record["gold"].as_u64().unwrap()).sum();
    assert_eq!(gold, get_net("gold_minted", "gold_destroyed"));
    let items = records.iter().flat_map(|record| record["items"].as_array().unwrap());
    let item_count = count_unique(items);
    assert_eq!(item_count, get_net("items_minted", "items_destroyed"));
    let object_count = count_unique(records.iter().filter_map(|record| record.get("id")));
    assert_eq!(object_count, get_net("objects_created", "objects_destroyed"));

    let verification = cluster.run_json(&format!("snapshot verify {id}"));
    let actual = ["gold_supply", "item_count", "object_count", "intact_replica_count"];
    let expected = [gold, item_count, object_count, 3 * 16];
    assert_eq!(actual.map(|key| verification[key].as_u64().unwrap()), expected);
    cluster.expect_error("snapshot verify 999999", "999999");

    let mut command = cluster.build_command(&format!("snapshot export {id}"));
    assert!(expect_success(command.output().unwrap()).contains(r#""payload":[{"tag":"#));
    let mut export = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    drop(export.stdout.take());
    let output = export.wait_with_output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
}

/// Returns the number of `ids`, which must all differ.
fn count_unique<'a>(ids: impl Iterator<Item = &'a Value>) -> u64 {
    let mut seen = BTreeSet::new();
    ids.for_each(|id| assert!(seen.insert(id.as_str().unwrap()), "{id} appears twice"));
    seen.len() as u64
}

#[test]
fn verify_warns_of_a_store_that_is_down_and_fails_below_a_quorum() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let verify = format!("snapshot verify {}", cluster.run_json("snapshot create")["id"]);
    cluster.run_command(&verify);
    cluster.run_command("node stop store-1");
    wait_until(|| {
        let output = cluster.build_command(&verify).output().unwrap();
        output.status.success()
            && String::from_utf8_lossy(&output.stdout).contains("store-1 is down")
    });
    cluster.run_command("node stop store-2");
    cluster.expect_error(&verify, "has 1 intact replicas; expected 2");
}

#[test]
fn restore_undoes_a_durable_payment_and_keeps_later_snapshots() {
    let cluster = TestCluster::start("");
    let [payer, payee] = cluster.find_characters();
    let before = cluster.run_json("snapshot create")["id"].take();
    cluster.connect_player(&payer).pay_durably(&payee, 9);
    let after = cluster.run_json("snapshot create")["id"].take();

    let republished = cluster.run_json(&format!("snapshot restore {before}"));
    assert!(republished["id"].as_u64() > after.as_u64());
    assert_eq!(cluster.get_gold_gain(&payee), 0);
    cluster.run_command(&format!("snapshot restore {after}"));
    assert_eq!(cluster.get_gold_gain(&payee), 9);
}

#[test]
fn migrate_moves_one_object() {
    let cluster = TestCluster::start("--set load.migrations_per_min=0 --set manager.balance=false");
    let [moved, other] = cluster.find_characters();
    let (id, server) = (moved["id"].as_str().unwrap(), other["server"].as_str().unwrap());
    cluster.run_command(&format!("migrate --object {id} --to-server {server}"));
    assert_eq!(cluster.get_object(&moved["id"])["server"], server);
    cluster.expect_error(&format!("migrate --object {id} --to-server server-9"), "server-9");
    cluster.expect_error("migrate --object 163840000 --to-server server-0", "not_found");
}

#[test]
fn up_restores_a_snapshot_once_however_many_machines_pass_the_flag() {
    let cluster = TestCluster::start("");
    let [payer, payee] = cluster.find_characters();
    let id = cluster.run_json("snapshot create")["id"].take();
    cluster.connect_player(&payer).pay_durably(&payee, 5);
    cluster.run_command("down");

    let build_arguments = |index| format!("up --detach --restore {id} --machine machine-{index}");
    std::thread::scope(|scope| {
        for arguments in (0..4).map(build_arguments) {
            let cluster = &cluster;
            scope.spawn(move || cluster.run_command(&arguments));
        }
    });
    assert_eq!(cluster.get_gold_gain(&payee), 0);

    cluster.connect_player(&payer).pay_durably(&payee, 2);
    cluster.kill_nodes(|node| node["machine"] == "machine-1");
    cluster.run_command(&build_arguments(1));
    assert_eq!(cluster.get_gold_gain(&payee), 2);
    cluster.run_command("down");
    cluster.run_command(&format!("up --detach --restore {id}"));
    assert_eq!(cluster.get_gold_gain(&payee), 2);
}

#[test]
fn a_tools_client_trusts_the_configured_gateway_certificate_and_no_other() {
    let directory = tempfile::tempdir().unwrap();
    let [certificate, key] = ["certificate", "key"].map(|name| directory.path().join(name));
    let write_certificate = || {
        let generated = rcgen::generate_simple_self_signed(["play.example.com".into()]).unwrap();
        std::fs::write(&certificate, generated.cert.pem()).unwrap();
        std::fs::write(&key, generated.signing_key.serialize_pem()).unwrap();
    };
    write_certificate();
    let load = "--set load.players=2 --set load.actions_per_s=10 --set load.action_mix.pay=1";
    let cluster = TestCluster::start(&format!(
        "{load} --set gateway.tls_certificate={certificate:?} --set gateway.tls_key={key:?}"
    ));
    let nodes = worldcut::cluster::Cluster::open(cluster.get_directory()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let connect = || {
        let options =
            nodes.build_client_options(cluster.run_command("token --actor 0").trim().into());
        runtime.block_on(worldcut_client::Client::connect(options.unwrap())).map(drop)
    };
    // This is the only command that connects to gateways.
    let recording = directory.path().join("recording");
    let bench = format!("bench {WORKLOAD} {load} --attach --output {}", recording.display());
    connect().unwrap();
    cluster.run_command(&bench);
    write_certificate();
    let error = connect().unwrap_err().to_string();
    assert!(error.contains("invalid peer certificate"), "{error}");
}

#[test]
fn a_snapshot_is_valid_while_a_new_store_copies_it() {
    let cluster =
        TestCluster::start("--set cluster.machines=3 --set store.repair_bytes_per_s=4000");
    let id = cluster.run_json("snapshot create")["id"].take();
    cluster.run_command("machine add");
    let mut warning = None;
    // Each verification must succeed. There is no warning until the new store is a member.
    wait_until(|| {
        let verification = cluster.run_json(&format!("snapshot verify {id}"));
        warning = verification["warnings"][0].as_str().map(String::from);
        warning.is_some()
    });
    assert!(warning.as_ref().unwrap().contains("store-3 is still copying"), "{warning:?}");
}

#[test]
fn a_blocked_cluster_verifies_a_snapshot_that_has_one_replica() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let id = cluster.run_json("snapshot create")["id"].take();
    cluster.run_command(&format!("snapshot verify {id}"));
    cluster.run_command("node stop store-2");
    let lost_id = cluster.run_json("snapshot create")["id"].take();
    for node in ["store-0", "store-1", "server-0"] {
        cluster.run_command(&format!("node stop {node}"));
    }
    cluster.run_command("node start store-2");
    wait_until(|| cluster.run_json("status")["state"] == "blocked");

    let verification = cluster.run_json(&format!("snapshot verify {id}"));
    assert!(verification["warnings"].to_string().contains("1 intact replicas"), "{verification}");
    cluster.expect_error(&format!("snapshot verify {lost_id}"), "0 intact replicas");
}
