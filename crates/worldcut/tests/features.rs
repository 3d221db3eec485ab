//! The `dungeon` and `market` examples on a running cluster, with real clients.
//!
//! This binary is both the test and, when a cluster starts it as a node, the game.

#[path = "../examples/dungeon.rs"]
#[expect(dead_code, reason = "the example has a `main` of its own")]
mod dungeon;
#[path = "../examples/market.rs"]
#[expect(dead_code, reason = "the example has a `main` of its own")]
mod market;
mod support;

use std::process::ExitCode;

use anyhow::{Result, ensure};
use libtest_mimic::{Arguments, Trial};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use support::{connect_client, run_action, run_command, verify_snapshot};
use worldcut::cluster::Cluster;
use worldcut::token::Principal;
use worldcut::{Game, ItemId, Message, ObjectId, Pocket, ShardId, Stored};
use worldcut_client::{Client, Event};

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 100, reply = Items)]
struct ListItems;

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 101)]
struct Items(Vec<ItemId>);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 102)]
struct ClaimReward;

fn register_game(game: &mut Game) {
    dungeon::register(game);
    market::register(game);
    game.set_genesis(|zone| {
        let center = zone.get_map().get_zone_center(zone.get_shard());
        zone.create_object("player", |cx| market::equip_player(cx).and(cx.set_position(center)))
            .unwrap();
    });
    game.add_action("list_items", |cx, ListItems| {
        cx.reply(Items(cx.list_items(Pocket::Main).collect()))
    });
    game.add_action("claim_reward", |cx, ClaimReward| cx.reply(()));
    game.limit_action_rate("claim_reward", 1, std::time::Duration::from_hours(24));
}

async fn connect_player(cluster: &Cluster, shard: u16) -> Result<Client> {
    connect_client(cluster, ObjectId::from_genesis(ShardId(shard), 0), Principal::Player).await
}

/// Returns the first `Some` that `find_value` returns for an `update` frame of `client`.
async fn wait_for_update<T>(client: &Client, find_value: impl Fn(&Json) -> Option<T>) -> Result<T> {
    loop {
        if let Event::Update(frame) = client.receive_event().await?
            && let Some(value) = find_value(&serde_json::from_slice(&frame)?)
        {
            return Ok(value);
        }
    }
}

/// Waits until `client` sees `monster_count` monsters, and returns one of them once it is in reach.
async fn wait_for_monster(client: &Client, monster_count: usize) -> Result<Json> {
    let find_monster = |frame: &Json| {
        let objects = frame["objects"].as_array()?;
        let monsters = Vec::from_iter(objects.iter().filter(|object| object["kind"] == "monster"));
        let monster = monsters.first().filter(|_| monsters.len() == monster_count)?;
        let is_near =
            ["x", "y"].iter().all(|axis| monster[axis].as_f64().is_some_and(|it| it < 4.0));
        is_near.then(|| monster["id"].clone())
    };
    wait_for_update(client, find_monster).await
}

async fn check_dungeon(cluster: &Cluster) -> Result<()> {
    run_command(cluster, "up --detach")?;
    let (leader, friend) = (connect_player(cluster, 0).await?, connect_player(cluster, 1).await?);
    let dungeon = run_action(&leader, &json!({"kind": "enter"})).await?;
    let enter = json!({"kind": "enter", "dungeon": dungeon});
    ensure!(run_action(&friend, &enter).await? == dungeon);
    let attack = |monster| json!({"kind": "attack", "monster": monster});
    ensure!(run_action(&leader, &attack(wait_for_monster(&leader, 3).await?)).await? == 5);

    let path = cluster.get_directory().join("drops.json");
    let replace_drops = |text: &str| {
        std::fs::write(&path, text)?;
        run_command(cluster, &format!("resource set drops {}", path.display()))
    };
    let error = replace_drops(r#"{"gold": -1}"#).expect_err("the amount is invalid").to_string();
    ensure!(error.contains("gold: invalid value"), "{error}");
    let error =
        replace_drops(r#"{"gold": 1, "gold": 2}"#).expect_err("the key repeats").to_string();
    ensure!(error.contains("duplicate key"), "{error}");
    replace_drops("\u{feff}{\"gold\": 8}")?;
    verify_snapshot(cluster)?;
    run_command(cluster, "down")?;
    run_command(cluster, "up --detach")?;
    let drops: Json = serde_json::from_slice(&run_command(cluster, "--json resource show drops")?)?;
    ensure!(drops == json!({"gold": 8}), "{drops}");
    ensure!(run_action(&friend, &attack(wait_for_monster(&friend, 2).await?)).await? == 8);

    run_action(&leader, &json!({"kind": "leave"})).await?;
    let find_return = |frame: &Json| {
        let own = &frame["objects"][0];
        (own["x"] == 150.0 && own["components"]["worldcut::Space"].is_null()).then_some(())
    };
    // Frames from before the entry have been consumed.
    wait_for_update(&friend, find_return).await?;
    while run_action(&friend, &enter).await? != "not_found" {}
    verify_snapshot(cluster)
}

async fn check_market(cluster: &Cluster) -> Result<()> {
    run_command(cluster, "up --detach")?;
    let (seller, buyer) = (connect_player(cluster, 0).await?, connect_player(cluster, 1).await?);
    let service =
        connect_client(cluster, ObjectId::from_zone(ShardId(2)), Principal::Service(1)).await?;
    run_action(&service, &json!({"kind": "subscribe_events"})).await?;
    let list_items = json!({"kind": "list_items"});
    let items = run_action(&seller, &list_items).await?;
    // The last listing expires while its timer is quarantined, and then while the cluster is down.
    run_command(cluster, "handler quarantine Expire")?;
    for (index, price, duration_s, rank) in [(0, 20, 3_600, 0), (1, 10, 3_600, 0), (2, 30, 1, 2)] {
        let sell =
            json!({"kind": "sell", "item": items[index], "price": price, "duration_s": duration_s});
        ensure!(run_action(&seller, &sell).await? == rank);
    }
    run_command(cluster, "down")?;
    run_command(cluster, "up --detach")?;
    run_command(cluster, "handler release Expire")?;
    while run_action(&seller, &list_items).await? != json!([items[2]]) {}
    let page =
        run_action(&buyer, &json!({"kind": "browse", "goods": "sword", "max_price": 99})).await?;
    ensure!(
        page == json!({"match_count": 2, "offers": [[items[1], 10], [items[0], 20]]}),
        "{page}"
    );

    check_market_description(cluster)?;

    for (index, price) in [(1, 10), (0, 20)] {
        let buy = json!({"kind": "buy", "goods": "sword", "item": items[index], "price": price});
        ensure!(run_action(&buyer, &buy).await?.is_null());
        // A push starts with the oldest event that is not acknowledged.
        let is_next = |push: &Json| push["events"][0]["value"]["price"] == price;
        let push =
            wait_for_update(&service, |it| Some(it["event"]["value"].clone()).filter(is_next))
                .await?;
        let (shard, id) = (&push["shard"], &push["events"][0]["id"]);
        run_action(
            &service,
            &json!({"kind": "acknowledge_events", "shard": shard, "acknowledged": id}),
        )
        .await?;
    }
    verify_snapshot(cluster)
}

fn check_market_description(cluster: &Cluster) -> Result<()> {
    let snapshot: Json = serde_json::from_slice(&run_command(cluster, "--json snapshot create")?)?;
    let export = run_command(cluster, &format!("snapshot export {}", snapshot["id"]))?;
    let mut records = serde_json::Deserializer::from_slice(&export).into_iter::<Json>().flatten();
    let market = records.find(|record| record["key"] == "sword").unwrap_or_default();
    let command = format!("object show {}", market["id"].as_str().unwrap_or_default());
    let text = String::from_utf8(run_command(cluster, &command)?)?;
    ensure!(text.contains("Its key is \"sword\".") && text.contains("index ByPrice: "), "{text}");
    ensure!(!text.contains("ByPrice["), "{text}");
    let command = format!("--json snapshot history {}", market["id"].as_str().unwrap_or_default());
    let history: Vec<Json> = serde_json::from_slice(&run_command(cluster, &command)?)?;
    let entry = history.last().cloned().unwrap_or_default();
    ensure!(entry["indexes"].to_string().contains("index ByPrice: "), "{entry}");
    ensure!(entry["components"]["ByPrice"].is_null(), "{entry}");
    Ok(())
}

async fn check_rate_limit(cluster: &Cluster) -> Result<()> {
    let claim_reward = async || {
        run_action(&connect_player(cluster, 0).await?, &json!({"kind": "claim_reward"})).await
    };
    run_command(cluster, "up --detach")?;
    let snapshot: Json = serde_json::from_slice(&run_command(cluster, "--json snapshot create")?)?;
    ensure!(claim_reward().await?.is_null());
    run_command(cluster, "down")?;
    run_command(cluster, "up --detach")?;
    ensure!(claim_reward().await? == "rate_limited");
    run_command(cluster, &format!("snapshot restore {}", snapshot["id"]))?;
    ensure!(claim_reward().await?.is_null());
    Ok(())
}

fn main() -> ExitCode {
    if std::env::args().any(|argument| argument.starts_with("--dir")) {
        return worldcut::run_cli(register_game);
    }
    let trials = vec![
        Trial::test("a_dungeon_and_a_replaced_resource_outlast_a_restart", || {
            support::run_test(check_dungeon)
        }),
        Trial::test("a_market_outlasts_a_restart_and_pushes_its_sales", || {
            support::run_test(check_market)
        }),
        Trial::test("a_rate_limit_outlasts_a_restart_and_follows_a_restore", || {
            support::run_test(check_rate_limit)
        }),
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
