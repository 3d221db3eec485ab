//! `player kick`, `ban` and `unban`, and `gateway.max_players`.

use serde_json::json;
use worldcut_client::protocol::ErrorCode;

use crate::support::TestCluster;

#[test]
fn a_kick_ends_one_session_and_a_ban_outlives_a_restore_and_a_restart() {
    let cluster = TestCluster::start("");
    let [character, other] = cluster.find_characters();
    let (id, inspect) = (character["id"].as_str().unwrap(), json!({"kind": "inspect"}));
    let snapshot_id = cluster.run_json("snapshot create")["id"].take();
    let bystander = cluster.connect_player(&other);
    for command in ["kick", "ban"] {
        let player = cluster.connect_player(&character);
        cluster.run_command(&format!("player {command} {id}"));
        assert!(!player.has_result(&inspect));
        assert!(bystander.has_result(&inspect));
    }
    for command in [&format!("snapshot restore {snapshot_id}"), "down", "up --detach"] {
        cluster.run_command(command);
    }
    assert_eq!(cluster.run_json("player bans"), json!([id]));
    assert_eq!(cluster.find_refusal(&character).unwrap().message, format!("player {id} is banned"));
    assert!(cluster.connect_client(&format!("--actor {id} --operator")).has_result(&inspect));

    cluster.run_command(&format!("player unban {id}"));
    assert_eq!(cluster.find_refusal(&character), None);
    cluster.expect_error(&format!("player unban {id}"), "is not banned");
}

#[test]
fn a_full_world_refuses_logins_and_lets_reconnects_pass() {
    let cluster = TestCluster::start("--set gateway.max_players=0");
    let [character, other] = cluster.find_characters();
    let refusal = cluster.find_refusal(&character).unwrap();
    assert_eq!(refusal.code, ErrorCode::Full);
    assert!((5_000..15_000).contains(&refusal.retry_after_ms.unwrap()));
    let (id, inspect) = (other["id"].as_str().unwrap(), json!({"kind": "inspect"}));
    assert!(cluster.connect_client(&format!("--actor {id} --operator")).has_result(&inspect));

    cluster.run_command("down");
    cluster.run_command("up --detach --set gateway.max_players=1");
    let player = cluster.connect_player(&character);
    assert!((0..4).all(|_| cluster.find_refusal(&other).is_some()));
    cluster.run_command("down");
    cluster.run_command("up --detach --set gateway.max_players=0");
    player.mint_item();
}
