//! `snapshot history` across restores.

use serde_json::{Value, json};

use crate::support::TestCluster;

#[test]
fn a_history_marks_a_revoked_payment_and_shows_no_refund() {
    let cluster = TestCluster::start("");
    let [payer, payee] = cluster.find_characters();
    let payer_id = payer["id"].as_str().unwrap();
    let pay_and_save = |amount| {
        cluster.connect_player(&payer).pay_durably(&payee, amount);
        cluster.run_json("snapshot create")["id"].take()
    };
    let list_payments = |since: &Value| {
        let history = cluster.run_json(&format!("snapshot history {payer_id} --since {since}"));
        let entries = history.as_array().unwrap().iter().skip(1);
        let payments = entries.filter(|entry| entry["change"]["gold_change"] != 0);
        Value::from_iter(payments.map(|it| json!([it["change"]["gold_change"], it["revoked"]])))
    };
    let [base_id, revoked_id] = [1, 30].map(pay_and_save);
    cluster.run_command(&format!("snapshot restore {base_id}"));
    let get_last_entry = |since: &Value| {
        let mut history = cluster.run_json(&format!("snapshot history {payer_id} --since {since}"));
        history.as_array_mut().unwrap().pop().unwrap()
    };
    // The payer has not changed since the restore, and the last entry is still its current state.
    for entry in [&base_id, &revoked_id].map(get_last_entry) {
        assert_eq!(entry["object"]["gold"], payer["gold"].as_u64().unwrap() - 1);
        assert_eq!(json!([entry["change"]["gold_change"], entry["revoked"]]), json!([0, false]));
    }
    let last_id = pay_and_save(7);
    assert_eq!(list_payments(&base_id), json!([[-30, true], [-7, false]]));
    assert_eq!(list_payments(&revoked_id), json!([[-7, false]]));
    assert!(cluster.run_command(&format!("snapshot history {payer_id}")).contains("revoked"));
    for (from, expected) in [(&base_id, false), (&revoked_id, true)] {
        let mut command = cluster.build_command(&format!("snapshot diff {from} {last_id}"));
        let warnings = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert_eq!(warnings.contains("a restore revoked"), expected, "{warnings}");
    }

    cluster.run_command(&format!("snapshot restore {revoked_id}"));
    assert_eq!(list_payments(&base_id), json!([[-30, false], [-7, true]]));
}
