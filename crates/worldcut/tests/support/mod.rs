//! Runs a test on a cluster whose nodes are the test's own binary.

use std::process::Command;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use libtest_mimic::Failed;
use serde_json::Value as Json;
use worldcut::ObjectId;
use worldcut::cluster::{Cluster, Config};
use worldcut::token::Principal;
use worldcut_client::{Client, ClientOptions, Outcome};

const TEST_TIMEOUT: Duration = Duration::from_secs(180);

pub fn run_command(cluster: &Cluster, arguments: &str) -> Result<Vec<u8>> {
    let mut command = Command::new(std::env::current_exe()?);
    let output =
        command.arg("--dir").arg(cluster.get_directory()).args(arguments.split(' ')).output()?;
    ensure!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}

pub fn verify_snapshot(cluster: &Cluster) -> Result<()> {
    let snapshot: Json = serde_json::from_slice(&run_command(cluster, "--json snapshot create")?)?;
    run_command(cluster, &format!("snapshot verify {}", snapshot["id"])).map(drop)
}

pub async fn connect_client(
    cluster: &Cluster,
    actor: ObjectId,
    principal: Principal,
) -> Result<Client> {
    let options =
        ClientOptions::new(cluster.list_gateway_urls(), cluster.issue_token(actor, principal)?);
    Ok(Client::connect(ClientOptions { resubmit_lost: true, ..options }).await?)
}

/// Returns the value of a durable result, or the code of its error.
pub fn parse_outcome(outcome: Outcome) -> Result<Json> {
    let Outcome::Durable(result) = outcome else { bail!("the action ended as {outcome:?}") };
    Ok(result.value.map_or_else(|error| Ok(error.code.into()), |value| value.parse())?)
}

pub async fn run_action(client: &Client, action: &Json) -> Result<Json> {
    parse_outcome(client.submit(action).await?.wait_for_outcome().await)
}

/// Runs `check` on a new cluster directory, and stops that cluster afterwards.
pub fn run_test(check: impl AsyncFnOnce(&Cluster) -> Result<()>) -> Result<(), Failed> {
    let directory = tempfile::tempdir()?;
    let config = Config::parse("cluster = { machines = 3, servers = 3, shards_per_server = 1 }")?;
    let hosts = vec!["localhost".to_owned(); 3];
    let cluster = Cluster::create_on_hosts(directory.path().join("cluster"), &config, &hosts)?;
    let test = async { tokio::time::timeout(TEST_TIMEOUT, check(&cluster)).await? };
    let result = tokio::runtime::Runtime::new()?.block_on(test);
    result.and(run_command(&cluster, "down").map(drop)).map_err(|error| format!("{error:#}").into())
}
