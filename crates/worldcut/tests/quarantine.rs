//! A saved timer whose handler ends its server must not end one server after another.
//!
//! This binary is both the test and, when a cluster starts it as a node, the faulty game.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use libtest_mimic::{Arguments, Trial};
use serde::{Deserialize, Serialize};
use serde_json::json;
use worldcut::cluster::{Cluster, Config};
use worldcut::{Context, Game, Message, ObjectId, Outcome, ShardId};
use worldcut_client::{Client, ClientOptions};
use worldcut_core::protocol::session::Principal;

const TEST_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1)]
struct Fail {
    mode: String,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2)]
struct Schedule {
    mode: String,
}

fn fail(_: &mut Context, Fail { mode }: Fail) -> Outcome<Fail> {
    match mode.as_str() {
        "abort" => std::process::abort(),
        "overflow" => panic!("returned {}", recurse(0)),
        "hang" => loop {
            std::thread::sleep(Duration::from_secs(1));
        },
        _ => panic!("a deliberate panic"),
    }
}

fn recurse(depth: u64) -> u64 {
    if depth == u64::MAX { 0 } else { std::hint::black_box(recurse(depth + 1)) + 1 }
}

fn register_game(game: &mut Game) {
    game.add_action("fail", fail);
    game.add_default_handler(fail);
    game.add_action("schedule", |context, Schedule { mode }| {
        context.start_timer(40, Fail { mode });
        context.reply(())
    });
}

/// Returns the error code of the action's durable result, or "ok".
async fn perform_action(client: &Client, kind: &str, mode: &str) -> Result<String> {
    let outcome =
        client.submit(&json!({"kind": kind, "mode": mode})).await?.wait_for_outcome().await;
    let worldcut_client::Outcome::Durable(result) = outcome else {
        anyhow::bail!("{kind} ended as {outcome:?}");
    };
    Ok(result.value.map_or_else(|error| error.code, |_| "ok".into()))
}

async fn check_quarantine(cluster: &Cluster, mode: &str) -> Result<()> {
    cluster.start_all()?;
    cluster.start_supervisor(None)?;
    let admin = cluster.connect_admin().await?;
    cluster.wait_until_running(&admin).await?;
    let token = cluster.issue_token(ObjectId::from_zone(ShardId(0)), Principal::Player)?;
    let options = ClientOptions::new(cluster.list_gateway_urls(), token);
    let client = Client::connect(ClientOptions { resubmit_lost: true, ..options }).await?;

    ensure!(perform_action(&client, "fail", "panic").await? == "internal");
    ensure!(perform_action(&client, "schedule", mode).await? == "ok");
    loop {
        let warnings = admin.get_status().await.map(|status| status.warnings).unwrap_or_default();
        if warnings.iter().any(|warning| warning.contains("quarantined")) {
            break;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    ensure!(perform_action(&client, "fail", mode).await? == "quarantined");
    ensure!(perform_action(&client, "schedule", mode).await? == "ok");
    Ok(())
}

fn run_test(mode: &str) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let config = Config::parse("[cluster]\nmachines = 3\nservers = 3\nshards_per_server = 1\n")?;
    let cluster = Cluster::create(directory.path().join("cluster"), &config)?;
    let test =
        async { tokio::time::timeout(TEST_TIMEOUT, check_quarantine(&cluster, mode)).await? };
    let result = tokio::runtime::Runtime::new()?.block_on(test);
    cluster.stop_all()?;
    result
}

fn main() -> ExitCode {
    if std::env::args().any(|argument| argument.starts_with("--dir")) {
        return worldcut::run_cli(register_game);
    }
    let trials = ["abort", "overflow", "hang"].map(|mode| {
        let name = format!("a_handler_is_quarantined_after_{mode}");
        Trial::test(name, || run_test(mode).map_err(|error| format!("{error:#}").into()))
    });
    libtest_mimic::run(&Arguments::from_args(), trials.into()).exit_code()
}
