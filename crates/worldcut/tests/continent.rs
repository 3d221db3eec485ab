//! A continent on a running cluster, with real clients.
//!
//! This binary is both the test and, when a cluster starts it as a node, the game.

mod support;

use std::process::ExitCode;

use anyhow::{Result, ensure};
use libtest_mimic::{Arguments, Trial};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use support::{connect_client, run_action, run_command, verify_snapshot};
use worldcut::cluster::Cluster;
use worldcut::token::Principal;
use worldcut::{Game, Message, ObjectId, Position, ShardId, SpaceOptions};
use worldcut_client::{Client, Event};

const CELL_CAPACITY: u32 = 20;

/// Creates a continent of two cells, whose border is at an x of 200.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, reply = ObjectId)]
struct Open;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2)]
struct Enter {
    continent: ObjectId,
    x: f32,
}

/// Replies with the shard in which the player was before this step.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3, reply = u64)]
struct Walk {
    x: f32,
}

/// Creates a row of deer from an x of 20 on.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 4)]
struct CreateHerd {
    deer_count: u8,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 5)]
struct Close {
    continent: ObjectId,
}

fn build_position(x: f32) -> Position {
    Position { x, y: 50.0 }
}

fn register_game(game: &mut Game) {
    game.enable_views(30.0);
    game.set_genesis(|zone| {
        let center = zone.get_map().get_zone_center(zone.get_shard());
        zone.create_object("player", |cx| cx.set_position(center)).unwrap();
    });
    game.add_action("open", |cx, Open| {
        let options = SpaceOptions::new(400.0, 100.0).with_view_radius(40.0);
        let id = cx.create_space("land", options.with_cells(2, CELL_CAPACITY), |_| Ok(()))?;
        cx.reply(id)
    });
    game.add_action("enter", |cx, enter: Enter| cx.call(enter.continent, enter, &[]));
    game.add_handler("land", |cx, Enter { x, .. }| {
        cx.admit_member(cx.get_sending_object()?, build_position(x))
    });
    game.add_action("walk", |cx, Walk { x }| {
        cx.set_position(build_position(x))?;
        cx.reply(cx.get_host_shard().0.into())
    });
    game.add_action("create_herd", |cx, CreateHerd { deer_count }| {
        for index in 0..deer_count {
            cx.create_member("deer", build_position(20.0 + f32::from(index)), |_| Ok(()))?;
        }
        cx.reply(())
    });
    game.add_action("close", |cx, close: Close| cx.call(close.continent, close, &[]));
    game.add_handler("land", |cx, _: Close| cx.close_space(2).and_then(|()| cx.reply(())));
}

/// Waits for a view of `client` whose objects have exactly the x coordinates `expected`, its own first.
async fn wait_for_view(client: &Client, expected: &[f64]) -> Result<()> {
    loop {
        let Event::Update(frame) = client.receive_event().await? else { continue };
        let frame: Json = serde_json::from_slice(&frame)?;
        let objects = frame["objects"].as_array().into_iter().flatten();
        let mut actual = Vec::from_iter(objects.filter_map(|object| object["x"].as_f64()));
        actual.get_mut(1..).unwrap_or_default().sort_by(f64::total_cmp);
        if actual == expected {
            return Ok(());
        }
    }
}

/// Moves the player of `client` to `x`, and returns the shard that holds it there.
async fn move_player(client: &Client, x: f32) -> Result<Json> {
    run_action(client, &json!({"kind": "walk", "x": x})).await?;
    run_action(client, &json!({"kind": "walk", "x": x})).await
}

async fn check_continent(cluster: &Cluster) -> Result<()> {
    run_command(cluster, "up --detach")?;
    let ids = [0, 1].map(|shard| ObjectId::from_genesis(ShardId(shard), 0));
    let west = connect_client(cluster, ids[0], Principal::Player).await?;
    let east = connect_client(cluster, ids[1], Principal::Player).await?;
    let continent = run_action(&west, &json!({"kind": "open"})).await?;
    let enter = |x| json!({"kind": "enter", "continent": continent, "x": x});
    ensure!(run_action(&west, &enter(190)).await?.is_null());
    ensure!(run_action(&east, &enter(210)).await?.is_null());
    let shards = [move_player(&west, 191.0).await?, move_player(&east, 211.0).await?];
    ensure!(shards[0] != shards[1]);
    wait_for_view(&west, &[191.0, 211.0]).await?;
    wait_for_view(&east, &[211.0, 191.0]).await?;
    ensure!(move_player(&west, 220.0).await? == shards[1]);
    wait_for_view(&west, &[220.0, 211.0]).await?;

    // The herd is above the western cell's capacity, so the third shard gets its eastern half.
    ensure!(move_player(&west, 10.0).await? == shards[0]);
    ensure!(run_action(&west, &json!({"kind": "create_herd", "deer_count": 30})).await?.is_null());
    while shards.contains(&move_player(&east, 59.0).await?) {}
    verify_snapshot(cluster)?;
    run_command(cluster, "down")?;
    run_command(cluster, "up --detach")?;
    move_player(&east, 60.0).await?;
    wait_for_view(&east, &Vec::from_iter([60].into_iter().chain(20..50).map(f64::from))).await?;
    let description = String::from_utf8(run_command(cluster, &format!("object show {}", ids[0]))?)?;
    let expected = format!("It is a member of space {}.", continent.as_str().unwrap_or_default());
    ensure!(description.contains(&expected), "{description}");

    run_action(&west, &json!({"kind": "close", "continent": continent})).await?;
    wait_for_view(&east, &[150.0]).await?;
    while run_action(&east, &enter(0)).await? != "not_found" {}
    verify_snapshot(cluster)
}

fn main() -> ExitCode {
    if std::env::args().any(|argument| argument.starts_with("--dir")) {
        return worldcut::run_cli(register_game);
    }
    let name = "players_see_and_cross_the_cells_of_a_continent_that_splits_restarts_and_closes";
    let trial = Trial::test(name, || support::run_test(check_continent));
    libtest_mimic::run(&Arguments::from_args(), vec![trial]).exit_code()
}
