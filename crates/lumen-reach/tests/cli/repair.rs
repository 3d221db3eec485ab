//! Finding an exploit with `snapshot diff`, `ledger` and `history`, and undoing it with `repair`.

use serde_json::{Value, json};

use crate::support::{TestCluster, wait_until};

const NO_TRANSFERS: &str = "--set load.simulation_messages_per_s=0";

fn get_id(record: &Value) -> &str {
    record["id"].as_str().unwrap()
}

/// Omits the zone objects, whose counters change on every tick.
fn list_changes(cluster: &TestCluster, since: &Value) -> Vec<Value> {
    let diff = cluster.run_json(&format!("snapshot diff {since} --limit 1000"));
    let changes = diff["objects"].as_array().unwrap().iter();
    changes.filter(|change| change["kind"] != "zone").cloned().collect()
}

#[test]
fn an_exploit_is_found_and_undone() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [exploiter, recipient] = cluster.find_characters();
    let (exploiter_id, recipient_id) = (get_id(&exploiter), get_id(&recipient));
    let before = cluster.run_json("snapshot create")["id"].take();
    let player = cluster.connect_player(&exploiter);
    let items = [player.mint_item(), player.mint_item()];
    let minted = cluster.get_gold_gain(&exploiter);
    player.pay_durably(&recipient, 1);
    cluster.run_command(&format!("migrate --object {exploiter_id} --to-server server-3"));

    let ledger = cluster.run_json(&format!("snapshot ledger --since {before}"));
    let expected = json!([
        {"currency": null, "reason": 2, "minted": 2, "destroyed": 0},
        {"currency": 0, "reason": 2, "minted": minted, "destroyed": 0},
    ]);
    assert_eq!(ledger, expected);
    let changes = list_changes(&cluster, &before);
    assert_eq!(Vec::from_iter(changes.iter().map(get_id)), [exploiter_id, recipient_id]);
    let first = &changes[0];
    assert_eq!(first["gold_change"], minted - 1);
    assert_eq!(first["items_gained"].as_array().unwrap().len(), 2);
    let history = cluster.run_json(&format!("snapshot history {exploiter_id} --since {before}"));
    let changes = history.as_array().unwrap().iter().map(|entry| &entry["change"]["gold_change"]);
    assert_eq!(Vec::from_iter(changes)[1..], [&json!(minted), &json!(-1)]);

    let repair = |arguments: String| cluster.run_command(&format!("repair {arguments}"));
    cluster
        .expect_error(&format!("repair destroy {exploiter_id} --amount 99999999"), "not 99999999");
    cluster.expect_error(&format!("repair move {exploiter_id} --amount 1 --to 999424"), "999424");
    repair(format!("move {recipient_id} --amount 1 --to {exploiter_id}"));
    repair(format!("destroy {exploiter_id} --amount {} --items {}", minted + 1, items.join(",")));
    repair(format!("mint {exploiter_id} --amount 1"));
    assert_eq!(list_changes(&cluster, &before), [] as [Value; 0]);
    let ledger = cluster.run_json(&format!("snapshot ledger --since {before}"));
    let expected = json!({"currency": 0, "reason": 65535, "minted": 2, "destroyed": minted + 2});
    assert_eq!(ledger[3], expected);
    cluster.run_command(&format!("snapshot verify {}", cluster.run_json("snapshot create")["id"]));
}

#[test]
fn a_component_returns_to_its_rows_in_an_older_snapshot() {
    // The ledger lists repairs in their order only within one shard.
    let cluster = TestCluster::start(&format!("{NO_TRANSFERS} --set load.migrations_per_min=0"));
    let [offerer, other] = cluster.find_characters();
    let before = cluster.run_json("snapshot create")["id"].take();
    let offer = json!({"kind": "trade_offer", "to": other["id"], "give": {"gold": 1}});
    cluster.connect_player(&offerer).run_action(&offer);
    let after = cluster.run_json("snapshot create")["id"].take();
    let list_changed_tags = |since| list_changes(&cluster, since)[0]["changed_tags"].take();
    assert_eq!(list_changed_tags(&before), json!([60, 61]));
    let command = format!("repair component {} --tag 61 --from-snapshot", get_id(&offerer));
    cluster.run_command(&format!("{command} {before}"));
    assert_eq!(list_changed_tags(&before), json!([60]));
    cluster.run_command(&format!("{command} {after}"));
    assert_eq!(list_changed_tags(&before), json!([60, 61]));
    cluster
        .expect_error(&format!("{} {before}", command.replace("--tag 61", "--tag 999")), "tag 999");
    let component = json!({"object": offerer["id"], "tag": 61});
    let expected = [(0, 1), (1, 0)].map(|(minted, destroyed)| {
        json!({"currency": null, "component": component, "reason": 65535, "minted": minted,
            "destroyed": destroyed})
    });
    assert_eq!(cluster.run_json(&format!("snapshot ledger --since {after}")), json!(expected));
}

#[test]
fn assets_are_destroyed_and_moved_out_of_escrow() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [offerer, other] = cluster.find_characters();
    let (offerer_id, other_id) = (get_id(&offerer), get_id(&other));
    // The offer's expiry after 30 s would empty the escrow.
    cluster.run_command("handler quarantine Expire");
    let offer = json!({"kind": "trade_offer", "to": other["id"], "give": {"gold": 5}});
    cluster.connect_player(&offerer).run_action(&offer);
    let get_escrow = || {
        let id = cluster.run_json("snapshot create")["id"].take();
        cluster.run_json(&format!("snapshot history {offerer_id} --since {id}"))[0]["object"]
            ["escrow"]
            .take()
    };
    let key = get_escrow().as_object().unwrap().keys().next().unwrap().clone();
    let source = format!("{offerer_id} --escrow {key} --amount");
    cluster.expect_error(&format!("repair destroy {source} 6"), "has 5, not 6");
    cluster.expect_error(&format!("repair move {source} 1 --to 999424"), "999424");
    cluster.run_command(&format!("repair destroy {source} 1"));
    cluster.run_command(&format!("repair move {source} 2 --to {other_id}"));
    assert_eq!(get_escrow(), json!({key: {"gold": 2, "items": []}}));
    assert_eq!((cluster.get_gold_gain(&offerer), cluster.get_gold_gain(&other)), (-3, 2));
}

#[test]
fn a_move_out_of_escrow_refuses_a_target_that_was_destroyed_since_the_last_snapshot() {
    let cluster = TestCluster::start(&format!(
        "{NO_TRANSFERS} --set cluster.servers=1 --set cluster.shards_per_server=1 \
         --set snapshot.interval_ms=300000 --set load.spawns_per_s=10 --set load.despawns_per_s=8"
    ));
    let mut records = Vec::new();
    let is_spawn = |record: &&Value| record["kind"] == "chest" && record["gold"] == 100_000;
    wait_until(|| {
        records = cluster.export_world();
        records.iter().any(|record| is_spawn(&record))
    });
    let target_id = get_id(records.iter().rfind(is_spawn).unwrap());
    let source = records.iter().find(|record| record["kind"] == "character").unwrap();
    let player = cluster.connect_player(source);
    wait_until(|| player.is_refused(&json!({"kind": "withdraw", "target": target_id, "gold": 1})));
    let command = format!("repair move {} --escrow 1 --amount 1 --to {target_id}", get_id(source));
    cluster.expect_error(&command, &format!("error: object {target_id} does not exist"));
}

#[test]
fn concurrent_repairs_are_applied_once_between_periodic_snapshots_and_disturb_no_service() {
    let cluster = TestCluster::start(&format!(
        "{NO_TRANSFERS} --set cluster.servers=1 --set cluster.shards_per_server=1 \
         --set snapshot.interval_ms=300000"
    ));
    let records = cluster.export_world();
    let find_record = |kind| records.iter().find(|record| record["kind"] == kind).unwrap();
    let (service, chest) = (cluster.connect_player(find_record("zone")), find_record("chest"));
    let command = format!("repair mint {} --amount 1", get_id(chest));
    std::thread::scope(|scope| {
        (0..12).for_each(|_| _ = scope.spawn(|| cluster.run_command(&command)));
    });
    assert_eq!(cluster.get_gold_gain(chest), 12);
    assert!(service.has_result(&json!({"kind": "inspect"})));
}

#[test]
fn a_component_above_the_size_of_a_client_frame_is_repaired() {
    let sizes = "--set world.payload_mean_bytes=100000 --set world.payload_max_bytes=200000";
    let cluster =
        TestCluster::start(&format!("{sizes} --set world.payload_sigma=0 --set world.objects=40"));
    let [character, _] = cluster.find_characters();
    let (id, before) = (get_id(&character), cluster.run_json("snapshot create")["id"].take());
    let read_payload = || {
        let now = cluster.run_json("snapshot create")["id"].take();
        let mut history = cluster.run_json(&format!("snapshot history {id} --since {now}"));
        history[0]["components"]["Payload"].take()
    };
    let expected = read_payload();
    let rows = expected.as_object().unwrap().values();
    assert!(rows.map(|row| row.as_array().unwrap().len()).sum::<usize>() > 75_000);
    let rewrite = json!({"kind": "rewrite", "fraction": 1, "over_s": 0.1, "size_factor": 2});
    cluster.connect_client("--actor 0 --operator").run_action(&rewrite);
    wait_until(|| read_payload() != expected);
    cluster.run_command(&format!("repair component {id} --tag 41 --from-snapshot {before}"));
    assert!(read_payload() == expected);
}
