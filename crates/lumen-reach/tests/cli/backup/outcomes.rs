//! What a client is told when it moves between clusters that continue one backup.

use std::fs;

use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio_tungstenite::tungstenite::Message;

use super::{IDLE_OPTIONS, TestBackup};
use crate::support::{TestCluster, copy_directory};

/// A session that has made one durable payment.
struct Payment {
    payer: Value,
    payee: Value,
    resume: Value,
    epoch: u64,
}

/// Sends `hello`, and then `action` unless it is null. Returns the frames up to the last answer.
fn run_session(
    cluster: &TestCluster,
    actor: &Value,
    mut hello: Value,
    action: Value,
) -> Vec<Value> {
    let token = cluster.run_command(&format!("token --actor {}", actor["id"].as_str().unwrap()));
    (hello["type"], hello["token"]) = ("hello".into(), token.trim().into());
    hello["session"] = "session".into();
    let url = cluster.run_json("status")["gateways"][0].take();
    let exchange_frames = async {
        let (mut socket, _) =
            tokio_tungstenite::connect_async(url.as_str().unwrap()).await.unwrap();
        socket.send(hello.to_string().into()).await.unwrap();
        let mut frames = Vec::new();
        loop {
            let Message::Text(text) = socket.next().await.unwrap().unwrap() else { continue };
            let frame: Value = serde_json::from_str(&text).unwrap();
            frames.push(frame.clone());
            match frame["type"].as_str().unwrap() {
                "sync" if !action.is_null() => {
                    let generation = &frame["generation"];
                    let frame = json!({"type": "action", "generation": generation, "seq": 1, "action": action});
                    socket.send(frame.to_string().into()).await.unwrap();
                }
                "sync" | "durable" | "error" => return frames,
                _ => {}
            }
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(exchange_frames)
}

impl Payment {
    fn submit(cluster: &TestCluster, [payer, payee]: [Value; 2]) -> Self {
        let action = json!({"kind": "pay", "to": payee["id"], "amount": 1});
        let frames = run_session(cluster, &payer, json!({}), action);
        let find_last = |kind: &str| frames.iter().rfind(|it| it["type"] == kind).unwrap();
        let epoch = find_last("result")["epoch"].as_u64().unwrap();
        Self { payer, payee, resume: find_last("sync")["resume"].clone(), epoch }
    }

    /// Resumes the session in `cluster`, whose answer and whose world must both match `is_kept`.
    #[track_caller]
    fn assert_outcome(&self, cluster: &TestCluster, is_kept: bool) {
        assert_eq!(cluster.get_gold_gain(&self.payee), i64::from(is_kept));
        let hello = json!({"resume": self.resume, "ack_seq": 1});
        let sync = run_session(cluster, &self.payer, hello, Value::Null).pop().unwrap();
        let is_durable = sync["restored"].as_u64().map(|id| self.epoch <= id);
        assert_eq!(is_durable, Some(is_kept), "a payment of epoch {} gets {sync}", self.epoch);
    }
}

fn restart_cluster(cluster: &TestCluster) {
    cluster.run_command("down");
    cluster.run_command("up --detach");
}

fn push_new_snapshot(cluster: &TestCluster, backup: &TestBackup) -> Value {
    let id = cluster.run_json("snapshot create")["id"].take();
    backup.push_from(cluster);
    id
}

/// Restores the newest copy, with lower numbers than any other restore or cold start draws.
fn restore_with_low_numbers(backup: &TestBackup) -> TestCluster {
    let cluster = TestCluster::new();
    let generation = cluster.run_json(&format!("backup restore {backup}"))["generation"].take();
    let get_claim_path = |number: &Value| backup.0.path().join(format!("origins/{number}.json"));
    let mut origin: Value =
        serde_json::from_slice(&fs::read(get_claim_path(&generation)).unwrap()).unwrap();
    fs::remove_file(get_claim_path(&generation)).unwrap();
    origin["restore"]["generation"] = 500.into();
    origin["restore"]["first_epoch"] = (1 << 29).into();
    for path in [get_claim_path(&500.into()), cluster.get_directory().join("origin.json")] {
        fs::write(path, origin.to_string()).unwrap();
    }
    cluster.run_command("up --detach");
    cluster
}

#[test]
fn a_client_from_a_cluster_of_a_separate_backup_is_told_that_its_payment_is_revoked() {
    let (original, backup, mirror) =
        (TestCluster::start(IDLE_OPTIONS), TestBackup::new(), TestBackup::new());
    let characters = original.find_characters();
    push_new_snapshot(&original, &backup);
    copy_directory(&backup.0.path().join("."), mirror.0.path());
    let other = restore_with_low_numbers(&mirror);
    let payment = Payment::submit(&other, characters);
    drop(other);
    restart_cluster(&original);
    let id = push_new_snapshot(&original, &backup);
    drop(original);
    payment.assert_outcome(&backup.restore_cluster(&id), false);
}

#[test]
fn clients_of_both_clusters_get_true_outcomes_after_a_take_over_is_undone() {
    let (original, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    let [first, second] = original.find_characters();
    let mut others = original.export_world();
    others.retain(|it| it["kind"] == "character" && ![&first, &second].contains(&it));
    push_new_snapshot(&original, &backup);
    let successor = restore_with_low_numbers(&backup);
    restart_cluster(&original);
    let kept = Payment::submit(&original, [first, second]);
    let id = push_new_snapshot(&original, &backup);
    restart_cluster(&original);
    let unpushed = Payment::submit(&original, [others.pop().unwrap(), others.pop().unwrap()]);
    drop(original);
    let abandoned = Payment::submit(&successor, [others.pop().unwrap(), others.pop().unwrap()]);
    successor.run_command(&format!("backup push {backup} --take-over"));
    drop(successor);

    let restored = backup.restore_cluster(&id);
    kept.assert_outcome(&restored, true);
    unpushed.assert_outcome(&restored, false);
    abandoned.assert_outcome(&restored, false);
}
