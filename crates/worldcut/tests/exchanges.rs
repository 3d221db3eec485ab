//! The `crafting` example on a running cluster, with real clients.
//!
//! This binary is both the test and, when a cluster starts it as a node, the game.

#[path = "../examples/crafting.rs"]
#[expect(dead_code, reason = "the example has a `main` of its own")]
mod crafting;
mod support;

use std::process::ExitCode;

use anyhow::{Result, ensure};
use libtest_mimic::{Arguments, Trial};
use serde::{Deserialize, Serialize};
use serde_json::json;
use support::{connect_client, parse_outcome, run_action, run_command, verify_snapshot};
use worldcut::cluster::Cluster;
use worldcut::token::Principal;
use worldcut::{Currency, Game, Message, ObjectId, Pocket, ShardId, Stored};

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

fn main() -> ExitCode {
    if std::env::args().any(|argument| argument.starts_with("--dir")) {
        return worldcut::run_cli(register_game);
    }
    let trial = Trial::test("a_craft_outlasts_a_quarantine_and_a_restart_of_the_cluster", || {
        support::run_test(check_crafting)
    });
    libtest_mimic::run(&Arguments::from_args(), vec![trial]).exit_code()
}
