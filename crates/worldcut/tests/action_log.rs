//! An action's id in the logs of a running cluster.
//!
//! This binary is both the test and, when a cluster starts it as a node, the game.

#[expect(dead_code, reason = "this test verifies no snapshot")]
mod support;

use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Result, ensure};
use libtest_mimic::{Arguments, Trial};
use serde::{Deserialize, Serialize};
use serde_json::json;
use support::{connect_client, run_action};
use worldcut::cluster::Cluster;
use worldcut::token::Principal;
use worldcut::{Context, Error, Game, Message, ObjectId, Outcome, ShardId, Stored};

/// Visits the zone of each shard in `route`, last first. The last handler replies, or else fails.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, reply = ActionId)]
struct Visit {
    route: Vec<ShardId>,
    error_code: Option<String>,
}

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 2)]
struct ActionId(Option<String>);

fn visit_zone(cx: &mut Context, mut visit: Visit) -> Outcome<Visit> {
    tracing::info!("the game's own line");
    match (visit.route.pop(), &visit.error_code) {
        (Some(shard), _) => cx.call(ObjectId::from_zone(shard), visit, &[]),
        (None, Some(code)) => Err(Error::new(code.clone(), "a deliberate failure")),
        (None, None) => cx.reply(ActionId(cx.get_action_id())),
    }
}

fn register_game(game: &mut Game) {
    game.add_action("visit", visit_zone);
    game.add_default_handler(visit_zone);
}

/// Waits until a line of the log of `server` has all of `parts`, and returns that log.
async fn wait_for_line(cluster: &Cluster, server: u16, parts: [&str; 2]) -> Result<String> {
    loop {
        let log = std::fs::read_to_string(cluster.get_log_path(format!("server-{server}")))?;
        if log.lines().any(|line| parts.iter().all(|part| line.contains(part))) {
            return Ok(log);
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn check_logs(cluster: &Cluster) -> Result<()> {
    let [traced, other] = [1, 2].map(|shard| ObjectId::from_zone(ShardId(shard)));
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("--dir").arg(cluster.get_directory()).args(["up", "--detach"]);
    command.env("WORLDCUT_LOG", format!("info,[action{{actor={traced}}}]=debug"));
    ensure!(command.output()?.status.success());
    let other_client = connect_client(cluster, other, Principal::Player).await?;
    let visit = json!({"kind": "visit", "route": [2, 0]});
    let other_id = run_action(&other_client, &visit).await?;
    let id = run_action(&connect_client(cluster, traced, Principal::Player).await?, &visit).await?;
    let [id, other_id] = [&id, &other_id].map(|id| id.as_str().unwrap_or_default());
    ensure!(id.starts_with(&format!("action {traced}/")) && !other_id.is_empty(), "{id}");
    for server in 0..3 {
        wait_for_line(cluster, server, [id, "the game's own line"]).await?;
        let log = wait_for_line(cluster, server, [id, "a handler ran"]).await?;
        ensure!(
            !log.lines().any(|it| it.contains(other_id) && it.contains("a handler ran")),
            "{log}"
        );
    }

    let visit = json!({"kind": "visit", "route": [0], "error_code": "too_far"});
    ensure!(run_action(&other_client, &visit).await? == "too_far");
    wait_for_line(cluster, 0, [&format!("action {other}/"), "a handler failed"]).await.map(drop)
}

fn main() -> ExitCode {
    if std::env::args().any(|argument| argument.starts_with("--dir")) {
        return worldcut::run_cli(register_game);
    }
    let name = "every_server_that_a_traced_action_reaches_logs_its_id_and_so_does_any_failure";
    let trial = Trial::test(name, || support::run_test(check_logs));
    libtest_mimic::run(&Arguments::from_args(), vec![trial]).exit_code()
}
