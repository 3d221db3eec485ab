//! `object show`, and the other commands that read only part of a snapshot.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::support::TestCluster;

fn export_with_payload(cluster: &TestCluster, snapshot: &Value) -> Vec<Value> {
    let lines = cluster.run_command(&format!("snapshot export {snapshot}"));
    let records = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    records.filter(|record| record["type"] == "object").collect()
}

#[test]
fn partial_reads_agree_with_a_full_export() {
    let cluster = TestCluster::start("");
    let [payer, payee] = cluster.find_characters();
    let payer_id = payer["id"].as_str().unwrap();
    let before = cluster.run_json("snapshot create");
    cluster.connect_player(&payer).pay_durably(&payee, 5);
    let nodes = cluster.list_nodes();
    let mut names = nodes.iter().map(|node| node["name"].as_str().unwrap());
    let target = names.find(|name| name.starts_with("server") && *name != payer["server"]).unwrap();
    cluster.run_command(&format!("migrate --object {payer_id} --to-server {target}"));
    let after = cluster.run_json("snapshot create");

    let [old_records, new_records] = [&before, &after].map(|snapshot| {
        let records = export_with_payload(&cluster, &snapshot["id"]);
        let samples = records.iter().step_by(records.len() / 3);
        for expected in samples.chain(records.iter().filter(|it| it["id"] == payer_id)) {
            let id = expected["id"].as_str().unwrap();
            let command = format!("object show {id} --snapshot {}", snapshot["id"]);
            assert_eq!(cluster.run_json(&command), *expected);
        }
        let mut actual = cluster.export_snapshot(&snapshot["id"]);
        actual.retain(|record| record["type"] == "object");
        let get_fields = |it: &Value| ["id", "shard", "gold", "items"].map(|name| it[name].clone());
        assert!(actual.iter().map(get_fields).eq(records.iter().map(get_fields)));
        records
    });

    let list_states = |records: &[Value]| {
        let get_state = |record: &Value| {
            ["id", "gold", "items", "currencies", "payload"].map(|name| record[name].to_string())
        };
        BTreeSet::from_iter(records.iter().map(get_state))
    };
    let (old_states, new_states) = (list_states(&old_records), list_states(&new_records));
    let changed = old_states.symmetric_difference(&new_states);
    let expected_ids = BTreeSet::from_iter(changed.map(|[id, ..]| id.clone()));
    assert!(expected_ids.contains(&payer["id"].to_string()));
    // No path of deltas leads backward, so the second command reads both snapshots whole.
    for (from, to) in [(&before, &after), (&after, &before)] {
        let command = format!("snapshot diff {} {} --limit 1000000", from["id"], to["id"]);
        let objects = cluster.run_json(&command)["objects"].take();
        let ids = objects.as_array().unwrap().iter().map(|change| change["id"].to_string());
        assert_eq!(BTreeSet::from_iter(ids), expected_ids);
    }

    let text = cluster.run_command(&format!("object show {payer_id} --at 2999-01-01T00:00:00Z"));
    // The workload's own migrations may have moved the payer since `after`.
    let (newest_id, _) = text.split_once("in snapshot ").unwrap().1.split_once(' ').unwrap();
    assert!(newest_id.parse().ok() >= after["id"].as_u64(), "{text}");
    let record = cluster.run_json(&format!("object show {payer_id} --snapshot {newest_id}"));
    let (server, gold) = (record["server"].as_str().unwrap(), &record["gold"]);
    assert!(text.contains(&format!("on {server}")), "{text}");
    assert!(text.contains(&format!("{gold} gold")), "{text}");
    cluster.expect_error(&format!("object show {payer_id} --at 2001-01-01T00:00:00Z"), "as old as");
    cluster.expect_error("object show 1638400000000", "is not in snapshot");
}
