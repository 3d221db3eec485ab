//! `repair apply` and `object restore`.

use serde_json::{Value, json};

use crate::support::TestCluster;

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
