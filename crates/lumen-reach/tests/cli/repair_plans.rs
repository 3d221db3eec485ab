//! `repair apply` and `object restore`.

use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};

use crate::support::{TestCluster, wait_until};

const NO_TRANSFERS: &str = "--set load.simulation_messages_per_s=0";

fn get_plan_path(cluster: &TestCluster, name: &str) -> String {
    cluster.get_directory().with_file_name(name).display().to_string()
}

/// Returns the path of the plan.
fn write_plan(cluster: &TestCluster, ticket: &str, repairs: Value) -> String {
    let path = get_plan_path(cluster, ticket);
    std::fs::write(&path, json!({"ticket": ticket, "repairs": repairs}).to_string()).unwrap();
    path
}

/// Runs `repair apply`, and returns the outcome of each repair.
fn apply_plan(cluster: &TestCluster, arguments: &str) -> Vec<String> {
    let output =
        cluster.build_command(&format!("--json repair apply {arguments}")).output().unwrap();
    let result: Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    let repairs = result["repairs"].as_array().unwrap();
    assert_eq!(output.status.success(), repairs.iter().all(|repair| repair["error"].is_null()));
    repairs.iter().map(|repair| repair["outcome"].as_str().unwrap().into()).collect()
}

#[test]
fn a_plan_is_checked_applied_once_and_recorded() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [source, target] = cluster.find_characters();
    let (id, amount) = (&source["id"], source["gold"].as_u64().unwrap() + 8);
    let get_gains = || [&source, &target].map(|before| cluster.get_gold_gain(before));
    let mint = json!({"mint": {"object": id, "amount": 5}});
    let malformed = write_plan(&cluster, "T-0", json!([mint, {"destroy": {"object": id}}]));
    cluster.expect_error(&format!("repair apply {malformed}"), "repair 2 is invalid");

    let repairs = json!([
        mint,
        mint,
        {"move": {"object": id, "amount": 1, "to": "999424"}},
        {"move": {"object": id, "amount": amount, "to": target["id"]}},
        {"destroy": {"object": id, "amount": 3}},
    ]);
    let path = write_plan(&cluster, "T-1", repairs);
    let dry_run = format!("{path} --dry-run");
    let list_expected = |success, failure| [success, success, failure, success, failure];
    assert_eq!(apply_plan(&cluster, &dry_run), list_expected("would_apply", "would_fail"));
    assert_eq!(get_gains(), [0, 0]);
    assert_eq!(apply_plan(&cluster, &path), list_expected("applied", "failed"));
    let id = id.as_str().unwrap();
    cluster.run_command(&format!("migrate --object {id} --to-server server-3"));
    assert_eq!(apply_plan(&cluster, &dry_run), list_expected("already_applied", "would_fail"));
    assert_eq!(apply_plan(&cluster, &path), list_expected("already_applied", "failed"));
    assert_eq!(get_gains(), [10 - amount as i64, amount as i64]);
    let text = cluster.run_command(&format!("object show {id}"));
    assert_eq!(text.matches(", ticket T-1: ").count(), 3, "{text}");
}

#[test]
fn concurrent_runs_of_a_large_plan_apply_each_repair_once() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let list_characters = || {
        let records = cluster.export_world().into_iter();
        Vec::from_iter(records.filter(|record| record["kind"] == "character"))
    };
    let count_gold =
        || list_characters().iter().map(|it| it["gold"].as_u64().unwrap()).sum::<u64>();
    let (characters, gold) = (list_characters(), count_gold());
    let mints =
        characters.iter().cycle().map(|it| json!({"mint": {"object": it["id"], "amount": 1}}));
    let path = write_plan(&cluster, "T-1", mints.take(10_000).collect());
    let outcomes = std::thread::scope(|scope| {
        let runs = [(); 2].map(|()| scope.spawn(|| apply_plan(&cluster, &path)));
        runs.map(|run| run.join().unwrap()).concat()
    });
    assert_eq!(outcomes.iter().filter(|outcome| *outcome == "applied").count(), 10_000);
    assert_eq!(count_gold(), gold + 10_000);
}

#[test]
fn a_restored_object_gets_back_only_the_items_that_exist_nowhere() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [victim, thief] = cluster.find_characters();
    let [id, thief_id] = [&victim, &thief].map(|record| record["id"].as_str().unwrap());
    let player = cluster.connect_player(&victim);
    let [destroyed, stolen] = [player.mint_item(), player.mint_item()];
    let before = cluster.run_json("snapshot create")["id"].take();
    cluster.run_command(&format!("repair destroy {id} --amount 7 --items {destroyed}"));
    cluster.run_command(&format!("repair move {id} --items {stolen} --to {thief_id}"));
    player.mint_item();
    player.run_action(&json!({"kind": "trade_offer", "to": thief_id, "give": {"gold": 1}}));

    let [first, second] = ["T-1", "T-2"].map(|ticket| {
        let path = get_plan_path(&cluster, ticket);
        let options = format!("--snapshot {before} --ticket {ticket} --output {path}");
        let text = cluster.run_command(&format!("object restore {id} {options}"));
        assert!(
            text.contains(&format!("item {stolen} still exists, in object {thief_id}")),
            "{text}"
        );
        path
    });
    for expected in ["applied", "already_applied"] {
        let outcomes = apply_plan(&cluster, &first);
        assert!(outcomes.iter().all(|outcome| outcome == expected), "{outcomes:?}");
    }
    let diff = cluster.run_json(&format!("snapshot diff {before} --limit 1000"));
    let change = diff["objects"].as_array().unwrap().iter().find(|it| it["id"] == id).unwrap();
    let actual =
        ["gold_change", "items_gained", "items_lost", "changed_tags"].map(|it| &change[it]);
    assert_eq!(json!(actual), json!([0, [], [stolen], []]));

    let cause = format!("item {destroyed} still exists, in object {id}");
    let output = cluster.build_command(&format!("repair apply {second}")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains(&cause), "{output:?}");
    cluster.run_command(&format!("snapshot restore {before} --yes"));
    let output = cluster.build_command(&format!("repair apply {first}")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains(&cause), "{output:?}");
    cluster.run_command(&format!("snapshot verify {}", cluster.run_json("snapshot create")["id"]));
}

#[test]
fn a_recreation_is_decided_after_the_earlier_repairs_of_its_item() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [owner, other] = cluster.find_characters();
    let (id, item) = (&owner["id"], cluster.connect_player(&owner).mint_item());
    let snapshot = cluster.run_json("snapshot create")["id"].take();
    let recreate = |from| json!({"recreate": {"object": id, "item": item, "from_snapshot": from}});
    let destroy = |object| json!({"destroy": {"object": object, "items": [item]}});
    let give = json!({"move": {"object": id, "items": [item], "to": other["id"]}});
    let has_item = |id| cluster.get_object(id)["items"].as_array().unwrap().contains(&json!(item));

    let repairs =
        json!([destroy(id), recreate(&snapshot), give, destroy(&other["id"]), recreate(&snapshot)]);
    let path = write_plan(&cluster, "T-1", repairs);
    assert_eq!(apply_plan(&cluster, &format!("{path} --dry-run")), ["would_apply"; 5]);
    assert_eq!(apply_plan(&cluster, &path), ["applied"; 5]);
    assert_eq!(apply_plan(&cluster, &path), ["already_applied"; 5]);
    assert!(has_item(id));

    let path = write_plan(&cluster, "T-2", json!([destroy(id), recreate(&json!(1 << 30))]));
    assert_eq!(apply_plan(&cluster, &path), ["failed"; 2]);
    assert!(has_item(id));
}

#[test]
fn an_item_is_destroyed_and_recreated_in_one_epoch() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [owner, _] = cluster.find_characters();
    let (id, item) = (&owner["id"], cluster.connect_player(&owner).mint_item());
    let snapshot = cluster.run_json("snapshot create")["id"].take();
    let repairs = json!([
        {"destroy": {"object": id, "items": [item]}},
        {"mint": {"object": id, "amount": 1}},
        {"recreate": {"object": id, "item": item, "from_snapshot": snapshot}},
    ]);
    assert_eq!(apply_plan(&cluster, &write_plan(&cluster, "T-1", repairs)), ["applied"; 3]);
    let trace = cluster.run_json(&format!("item trace {item}"));
    let [.., destruction, mint] = &trace.as_array().unwrap()[..] else { panic!("{trace}") };
    assert_eq!([&destruction["kind"], &mint["kind"]], ["destroy", "mint"], "{trace}");
    assert_eq!(destruction["epoch"], mint["epoch"], "{trace}");
}

#[test]
fn an_item_is_destroyed_and_recreated_in_another_object_in_one_epoch() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [owner, other] = cluster.find_characters();
    let [id, other_id] = [&owner, &other].map(|record| record["id"].as_str().unwrap());
    let item = cluster.connect_player(&owner).mint_item();
    let snapshot = cluster.run_json("snapshot create")["id"].take();
    cluster.run_command(&format!("repair move {id} --items {item} --to {other_id}"));
    let repairs = json!([
        {"destroy": {"object": other_id, "items": [item]}},
        {"recreate": {"object": id, "item": item, "from_snapshot": snapshot}},
    ]);
    let path = write_plan(&cluster, "T-1", repairs);
    assert_eq!(apply_plan(&cluster, &path), ["applied"; 2]);
    assert_eq!(apply_plan(&cluster, &path), ["already_applied"; 2]);
    let trace = cluster.run_json(&format!("item trace {item}"));
    let [.., destruction, mint] = &trace.as_array().unwrap()[..] else { panic!("{trace}") };
    assert_eq!([&destruction["kind"], &mint["kind"], &mint["object"]], ["destroy", "mint", id]);
    assert_eq!(destruction["epoch"], mint["epoch"], "{trace}");
    cluster.run_command(&format!("snapshot verify {}", cluster.run_json("snapshot create")["id"]));
}

#[test]
fn an_item_is_not_destroyed_if_its_recreation_is_already_applied() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [owner, _] = cluster.find_characters();
    let (id, player) = (&owner["id"], cluster.connect_player(&owner));
    let items = [player.mint_item(), player.mint_item()];
    let snapshot = cluster.run_json("snapshot create")["id"].take();
    let write_reset = |ticket, count| {
        let destruction = json!({"destroy": {"object": id, "items": items[..count]}});
        let recreations = items[..count].iter().map(
            |item| json!({"recreate": {"object": id, "item": item, "from_snapshot": snapshot}}),
        );
        write_plan(&cluster, ticket, [destruction].into_iter().chain(recreations).collect())
    };
    assert_eq!(apply_plan(&cluster, &write_reset("T-1", 1)), ["applied"; 2]);
    let expected = cluster.get_object(id)["items"].take();

    let path = write_reset("T-1", 2);
    let predictions = apply_plan(&cluster, &format!("{path} --dry-run"));
    let outcomes = apply_plan(&cluster, &path);
    assert_eq!(cluster.get_object(id)["items"], expected);
    assert_eq!(predictions, ["would_fail", "already_applied", "would_fail"]);
    assert_eq!(outcomes, ["failed", "already_applied", "failed"]);
    assert_eq!(apply_plan(&cluster, &write_reset("T-2", 2)), ["applied"; 3]);
}

#[test]
fn an_item_is_not_destroyed_if_the_target_of_its_recreation_is_gone() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [owner, _] = cluster.find_characters();
    let (id, player) = (owner["id"].as_str().unwrap(), cluster.connect_player(&owner));
    let item = player.mint_item();
    let dungeon = player.run_action(&json!({"kind": "enter_dungeon"}))["dungeon"].take();
    let target = dungeon.as_str().unwrap();
    cluster.run_command(&format!("repair move {id} --items {item} --to {target}"));
    let snapshot = cluster.run_json("snapshot create")["id"].take();
    cluster.run_command(&format!("repair move {target} --items {item} --to {id}"));
    player.run_action(&json!({"kind": "leave_dungeon"}));
    wait_until(|| cluster.export_world().iter().all(|record| record["id"] != target));

    let repairs = json!([
        {"destroy": {"object": id, "items": [item]}},
        {"recreate": {"object": target, "item": item, "from_snapshot": snapshot}},
    ]);
    assert_eq!(apply_plan(&cluster, &write_plan(&cluster, "T-1", repairs)), ["failed"; 2]);
    assert!(cluster.get_object(&owner["id"])["items"].as_array().unwrap().contains(&json!(item)));
}

#[test]
fn a_repair_from_a_client_records_the_holder_of_its_certificate() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [character, _] = cluster.find_characters();
    let id = character["id"].as_str().unwrap();
    let change = json!({"repair": {"mint": {"currency": 0, "amount": 1}}});
    let repairs = json!([{"id": 1, "object": id, "description": "mint", "change": change}]);
    let action =
        json!({"kind": "apply_repairs", "operator": "alice", "ticket": "T-1", "repairs": repairs});
    cluster.connect_client(&format!("--actor {id} --operator")).run_action(&action);
    cluster.run_command("snapshot create");
    let text = cluster.run_command(&format!("object show {id}"));
    assert!(text.contains("operator, ticket T-1") && !text.contains("alice"), "{text}");
}

#[test]
fn a_plan_may_start_with_a_byte_order_mark() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [character, _] = cluster.find_characters();
    let path =
        write_plan(&cluster, "T-1", json!([{"mint": {"object": character["id"], "amount": 1}}]));
    std::fs::write(&path, format!("\u{feff}{}", std::fs::read_to_string(&path).unwrap())).unwrap();
    assert_eq!(apply_plan(&cluster, &path), ["applied"]);
}

#[test]
fn a_restored_object_takes_its_gold_back_from_the_receiver() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [victim, thief] = cluster.find_characters();
    let before = cluster.run_json("snapshot create")["id"].take();
    cluster.connect_player(&victim).pay_durably(&thief, 5);
    let (id, path) = (victim["id"].as_str().unwrap(), get_plan_path(&cluster, "plan"));
    cluster.run_command(&format!("object restore {id} --snapshot {before} --output {path}"));
    apply_plan(&cluster, &path);
    assert_eq!(cluster.get_gold_gain(&victim), 0);
    assert_eq!(
        cluster.get_gold_gain(&thief),
        0,
        "the plan has minted gold that another object holds"
    );
}

#[test]
#[should_panic(expected = "the second plan was skipped")]
fn known_issue_an_object_can_be_restored_to_one_snapshot_twice_without_a_ticket() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [character, _] = cluster.find_characters();
    let before = cluster.run_json("snapshot create")["id"].take();
    let (id, path) = (character["id"].as_str().unwrap(), get_plan_path(&cluster, "plan"));
    let [first_gain, second_gain] = [(); 2].map(|()| {
        cluster.run_command(&format!("repair mint {id} --amount 5"));
        cluster.run_command(&format!("object restore {id} --snapshot {before} --output {path}"));
        apply_plan(&cluster, &path);
        cluster.get_gold_gain(&character)
    });
    assert_eq!(first_gain, 0);
    assert_eq!(second_gain, 0, "the second plan was skipped");
}

#[test]
fn a_time_after_a_restore_selects_no_snapshot_that_it_revoked() {
    let cluster = TestCluster::start(NO_TRANSFERS);
    let [character, _] = cluster.find_characters();
    let id = character["id"].as_str().unwrap();
    let before = cluster.run_json("snapshot create")["id"].take();
    cluster.run_command(&format!("repair mint {id} --amount 1000"));
    let revoked = cluster.run_json("snapshot create")["id"].take();
    cluster.run_command(&format!("snapshot restore {before} --yes"));
    let last = cluster.run_json("snapshot create");
    let time = UNIX_EPOCH + Duration::from_millis(last["unix_time_ms"].as_u64().unwrap());
    let command = format!("object restore {id} --at {}", humantime::format_rfc3339_millis(time));
    cluster.run_command(&command);

    // The snapshots since the restore expire, and the one from just before it never does.
    cluster.run_command("snapshot create");
    for snapshot in cluster.run_json("snapshot list").as_array().unwrap() {
        if snapshot["generation"] == last["generation"]
            && snapshot["id"].as_u64() <= last["id"].as_u64()
        {
            _ = cluster.build_command(&format!("snapshot delete {}", snapshot["id"])).output();
        }
    }
    cluster.expect_error(&command, "a restore may have revoked it");
    let output = cluster.build_command(&format!("object show {id} --snapshot {revoked}")).output();
    assert!(String::from_utf8(output.unwrap().stderr).unwrap().contains("has revoked actions"));
}
