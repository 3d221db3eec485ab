//! `transfers list`, `transfers follow`, `item trace`, and the same records over HTTP.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};

use crate::http::{find_endpoint, send_request};
use crate::support::{TestCluster, expect_success, wait_until};

fn get_id(object: &Value) -> &str {
    object["id"].as_str().unwrap()
}

fn list_records(cluster: &TestCluster, arguments: &str) -> Vec<Value> {
    serde_json::from_value(cluster.run_json(arguments)).unwrap()
}

fn select_fields<const N: usize>(records: &[Value], names: [&str; N]) -> Value {
    records.iter().map(|record| Value::from_iter(names.map(|name| record[name].clone()))).collect()
}

fn parse_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_payment_and_an_item_can_be_traced_across_a_restart_and_a_restore() {
    let cluster = TestCluster::start("");
    let [payer, payee] = cluster.find_characters();
    let (payer_id, payee_id) = (get_id(&payer), get_id(&payee));
    let player = cluster.connect_player(&payer);
    player.pay_durably(&payee, 5);
    let fields = ["object", "counterparty", "gold", "handler", "revoked"];
    let [sent, received] = [payer_id, payee_id]
        .map(|id| list_records(&cluster, &format!("transfers list --object {id} --since 24h")));
    assert_eq!(select_fields(&sent, fields), json!([[payer_id, payee_id, -5, "Pay", false]]));
    assert_eq!(select_fields(&received, fields), json!([[payee_id, payer_id, 5, "Pay", false]]));
    assert_eq!(sent[0]["transfer"], received[0]["transfer"]);
    let cause = json!({"kind": "action", "actor": payer_id, "session": 1, "seq": 1});
    assert_eq!([&sent[0]["cause"], &received[0]["cause"]], [&cause; 2]);
    assert!(
        list_records(
            &cluster,
            &format!("transfers list --object {payer_id} --since 2999-01-01T00:00:00Z")
        )
        .is_empty()
    );

    let item = player.mint_item();
    let snapshot = cluster.run_json("snapshot create")["id"].take();
    player.run_action(&json!({"kind": "give", "to": payee_id, "item": item}));
    cluster.run_command("down");
    cluster.run_command("up --detach");
    cluster.run_command(&format!("snapshot restore {snapshot}"));
    cluster.run_command(&format!("repair destroy {payer_id} --items {item}"));
    let trace = list_records(&cluster, &format!("item trace {item}"));
    let expected = json!([
        ["mint", payer_id, false],
        ["send", payer_id, true],
        ["receive", payee_id, true],
        ["destroy", payer_id, false],
    ]);
    assert_eq!(select_fields(&trace, ["kind", "object", "revoked"]), expected);
    assert_eq!(trace[3]["cause"]["kind"], "operator");
    assert!(cluster.run_command(&format!("item trace {item}")).contains("revoked by a restore"));

    let (url, token) = find_endpoint(&cluster);
    let get_object =
        |query| send_request("GET", &format!("{url}/api/objects/{payee_id}?{query}"), &token, "");
    let report: Value = serde_json::from_str(&get_object("since=1h").1).unwrap();
    assert_eq!(report["records"], cluster.run_json(&format!("transfers list --object {payee_id}")));
    assert_eq!(report["object"]["gold"], payee["gold"].as_u64().unwrap() + 5);
    assert_eq!(get_object("since=soon").0, 400);
    cluster.expect_error("transfers list --object 1 --since soon", "neither an age");
    cluster.expect_error("transfers list --object 16383", "not an id of this world");
}

#[test]
fn excluded_currency_is_shown_as_an_unrecorded_net_amount() {
    let cluster = TestCluster::start("");
    let snapshots = cluster.run_json("snapshot create");
    let baseline =
        list_records(&cluster, "snapshot list").into_iter().find(|it| it["retained"] == true);
    let before = cluster.export_snapshot(&baseline.unwrap_or(snapshots)["id"]);
    let (url, token) = find_endpoint(&cluster);
    wait_until(|| {
        before.iter().filter(|record| record["kind"] == "chest").take(10).any(|chest| {
            let body =
                send_request("GET", &format!("{url}/api/objects/{}", get_id(chest)), &token, "").1;
            let report: Value = serde_json::from_str(&body).unwrap();
            let gain = report["object"]["gold"].as_i64().unwrap() - chest["gold"].as_i64().unwrap();
            let expected = if gain == 0 { json!([]) } else { json!([["unrecorded", gain]]) };
            assert_eq!(
                select_fields(report["records"].as_array().unwrap(), ["kind", "gold"]),
                expected
            );
            gain != 0
        })
    });
}

#[test]
fn a_follower_misses_no_record_after_a_crash_and_reports_a_restore() {
    let cluster = TestCluster::start("");
    let [payer, payee] = cluster.find_characters();
    let player = cluster.connect_player(&payer);
    let directory = tempfile::tempdir().unwrap();
    let [cursor, output] = ["cursor", "output"].map(|name| directory.path().join(name));
    let build_follower = |options: &str| {
        let mut command = cluster
            .build_command(&format!("transfers follow --cursor {} {options}", cursor.display()));
        command.stdout(File::options().append(true).create(true).open(&output).unwrap());
        command
    };
    let read_output = || fs::read_to_string(&output).unwrap();

    let mut follower = build_follower("").spawn().unwrap();
    player.pay_durably(&payee, 1);
    wait_until(|| read_output().contains(r#""gold":1,"#));
    follower.kill().and_then(|()| follower.wait()).unwrap();
    fs::write(&output, read_output() + r#"{"type":"transfer","id":"#).unwrap();

    // A consumer that exits without reading leaves the cursor where it was.
    player.pay_durably(&payee, 2);
    let mut follower = build_follower("").stdout(Stdio::piped()).spawn().unwrap();
    let mut pipe = follower.stdout.take().unwrap();
    std::io::Read::read_exact(&mut pipe, &mut [0]).unwrap();
    drop(pipe);
    follower.wait().unwrap();

    let snapshot = cluster.run_json("snapshot create")["id"].take();
    player.pay_durably(&payee, 3);
    expect_success(build_follower("--once").output().unwrap());
    cluster.run_command(&format!("snapshot restore {snapshot}"));
    expect_success(build_follower("--once").output().unwrap());
    let mut lines = parse_lines(&read_output());
    let restore = lines.pop().unwrap();
    let revocations = json!([{"history": lines[0]["history"], "after_epoch": snapshot}]);
    assert_eq!(
        restore,
        json!({"type": "restore", "snapshot": snapshot, "revocations": revocations})
    );
    let amounts = BTreeSet::from_iter(lines.iter().map(|line| line["gold"].as_i64().unwrap()));
    assert_eq!(amounts, BTreeSet::from([-3, -2, -1, 1, 2, 3]));

    let saved = fs::read(&cursor).unwrap();
    let mut command = build_follower("--once --print-cursor");
    let lines = parse_lines(&expect_success(command.stdout(Stdio::piped()).output().unwrap()));
    assert!(lines.iter().all(|line| line["type"] == "cursor") && !lines.is_empty());
    assert_eq!(fs::read(&cursor).unwrap(), saved);
    let mut future: Value = serde_json::from_slice(&saved).unwrap();
    for epoch in future["epochs"].as_object_mut().unwrap().values_mut() {
        *epoch = json!(1_u64 << 50);
    }
    fs::write(&cursor, future.to_string()).unwrap();
    let arguments = format!("transfers follow --once --cursor {}", cursor.display());
    cluster.expect_error(&arguments, "would skip the records");
    fs::write(&cursor, r#"{"world":"1","epochs":{},"revocations":[]}"#).unwrap();
    cluster.expect_error(
        &format!("transfers follow --cursor {}", cursor.display()),
        "belongs to world",
    );
}

#[test]
fn a_period_without_a_retained_snapshot_is_compared_with_the_one_before_it() {
    let cluster = TestCluster::start("--set retention.period_s=86400");
    let baseline = cluster.run_json("snapshot create");
    let before = cluster.export_snapshot(&baseline["id"]);
    let since_ms = baseline["unix_time_ms"].as_u64().unwrap() + 1;
    let since = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(since_ms));
    let (url, token) = find_endpoint(&cluster);
    wait_until(|| {
        before.iter().filter(|record| record["kind"] == "chest").take(10).any(|chest| {
            let url = format!("{url}/api/objects/{}?since={since}", get_id(chest));
            let report: Value = send_request("GET", &url, &token, "").1.parse().unwrap();
            let gain = report["object"]["gold"].as_i64().unwrap() - chest["gold"].as_i64().unwrap();
            let records = select_fields(report["records"].as_array().unwrap(), ["kind", "gold"]);
            assert!(gain == 0 || records == json!([["unrecorded", gain]]), "{report}");
            gain != 0
        })
    });

    let arguments = "--json transfers list --object 16384 --since 2999-01-01T00:00:00Z";
    let output = cluster.build_command(arguments).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("no unrecorded amount is known"));
}
