//! The `crafting` example on a running cluster, with real clients.
//!
//! This binary is both the test and, when a cluster starts it as a node, the game.

#[path = "../examples/crafting.rs"]
#[expect(dead_code, reason = "the example has a `main` of its own")]
mod crafting;

use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use libtest_mimic::{Arguments, Failed, Trial};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use worldcut::cluster::{Cluster, Config};
use worldcut::token::Principal;
use worldcut::{Currency, Game, Message, ObjectId, Pocket, ShardId, Stored};
use worldcut_client::{Client, ClientOptions, Outcome};

const TEST_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 100, reply = AssetCounts)]
struct CountAssets {
    object: ObjectId,
}

/// The gold, the ore and the number of items in a main pocket.
#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 101)]
struct AssetCounts(u64, u64, usize);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 102)]
struct CreatePet;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 103)]
struct Hatch;

fn register_game(game: &mut Game) {
    crafting::register(game);
    game.add_action("count_assets", |cx, request: CountAssets| {
        cx.call(request.object, request, &[])
    });
    game.add_default_handler(|cx, _: CountAssets| {
        let [gold, ore] = [0, 1].map(|currency| cx.get_balance(Pocket::Main, Currency(currency)));
        cx.reply(AssetCounts(gold, ore, cx.list_items(Pocket::Main).count()))
    });
    game.add_action("create_pet", |cx, CreatePet| {
        cx.create_object("pet", Hatch)?;
        cx.reply(())
    });
    game.add_handler("pet", |cx, Hatch| cx.reply(()));
}

fn run_command(cluster: &Cluster, arguments: &str) -> Result<Vec<u8>> {
    let mut command = Command::new(std::env::current_exe()?);
    let output =
        command.arg("--dir").arg(cluster.get_directory()).args(arguments.split(' ')).output()?;
    ensure!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}

fn verify_snapshot(cluster: &Cluster) -> Result<()> {
    let snapshot: Json = serde_json::from_slice(&run_command(cluster, "--json snapshot create")?)?;
    run_command(cluster, &format!("snapshot verify {}", snapshot["id"])).map(drop)
}

async fn connect_client(
    cluster: &Cluster,
    actor: ObjectId,
    principal: Principal,
) -> Result<Client> {
    let options =
        ClientOptions::new(cluster.list_gateway_urls(), cluster.issue_token(actor, principal)?);
    Ok(Client::connect(ClientOptions { resubmit_lost: true, ..options }).await?)
}

/// Returns the value of a durable result, or the code of its error.
fn parse_outcome(outcome: Outcome) -> Result<Json> {
    let Outcome::Durable(result) = outcome else { bail!("the action ended as {outcome:?}") };
    Ok(result.value.map_or_else(|error| Ok(error.code.into()), |value| value.parse())?)
}

async fn run_action(client: &Client, action: &Json) -> Result<Json> {
    parse_outcome(client.submit(action).await?.wait_for_outcome().await)
}

async fn check_crafting(cluster: &Cluster) -> Result<()> {
    run_command(cluster, "up --detach")?;
    let service =
        connect_client(cluster, ObjectId::from_zone(ShardId(0)), Principal::Service(1)).await?;
    let player = serde_json::from_value(run_action(&service, &json!({"kind": "sign_up"})).await?)?;
    let client = connect_client(cluster, player, Principal::Player).await?;
    let guild = ObjectId::from_genesis(ShardId(1), 0);
    let check_assets = async |object: ObjectId, expected: [u64; 3]| {
        let actual =
            run_action(&client, &json!({"kind": "count_assets", "object": object})).await?;
        ensure!(actual == json!(expected), "object {object} has {actual}, expected {expected:?}");
        Ok(())
    };
    check_assets(player, [100, 0, 0]).await?;

    run_command(cluster, "handler quarantine Forge")?;
    run_command(cluster, "handler quarantine Hatch")?;
    // The placement with the second quarantine has the first one too.
    while run_action(&client, &json!({"kind": "create_pet"})).await? != "quarantined" {}
    let craft = json!({"kind": "craft", "guild": guild});
    let mut first_craft = client.submit(&craft).await?;
    while check_assets(guild, [0, 4, 0]).await.is_err() {}
    check_assets(player, [90, 0, 0]).await?;
    verify_snapshot(cluster)?;
    run_command(cluster, "down")?;
    run_command(cluster, "up --detach")?;
    check_assets(player, [90, 0, 0]).await?;
    run_command(cluster, "handler release Forge")?;
    let sword = parse_outcome(first_craft.wait_for_outcome().await)?;
    ensure!(
        serde_json::from_value::<worldcut::ItemId>(sword.clone()).is_ok(),
        "the result is {sword}"
    );

    ensure!(run_action(&client, &craft).await? == "inventory_full");
    check_assets(player, [90, 0, 1]).await?;
    check_assets(guild, [0, 4, 0]).await?;
    verify_snapshot(cluster)
}

fn run_test() -> Result<(), Failed> {
    let directory = tempfile::tempdir()?;
    let config = Config::parse("cluster = { machines = 3, servers = 3, shards_per_server = 1 }")?;
    let hosts = vec!["localhost".to_owned(); 3];
    let cluster = Cluster::create_on_hosts(directory.path().join("cluster"), &config, &hosts)?;
    let test = async { tokio::time::timeout(TEST_TIMEOUT, check_crafting(&cluster)).await? };
    let result = tokio::runtime::Runtime::new()?.block_on(test);
    result.and(run_command(&cluster, "down").map(drop)).map_err(|error| format!("{error:#}").into())
}

fn main() -> ExitCode {
    if std::env::args().any(|argument| argument.starts_with("--dir")) {
        return worldcut::run_cli(register_game);
    }
    let trial = Trial::test("a_craft_outlasts_a_quarantine_and_a_restart_of_the_cluster", run_test);
    libtest_mimic::run(&Arguments::from_args(), vec![trial]).exit_code()
}
