//! The `patch` commands, while a client plays.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail, ensure};
use futures_util::FutureExt;
use serde_json::{Value, json};
use worldcut::cluster::Cluster;
use worldcut_client::{Client, ClientOptions, Event, Outcome};

use super::{Release, check_upgraded_world, get_zone, wait_until};

/// Keeps several actions in flight until `is_finished`. Each must run once, in order, and be durable.
async fn submit_actions(options: ClientOptions, is_finished: &AtomicBool) -> Result<()> {
    let (client, mut expected) = (Client::connect(options).await?, 0);
    while !is_finished.load(Ordering::Relaxed) {
        let mut handles = Vec::new();
        for _ in 0..8 {
            handles.push(client.submit(&json!({"kind": "count"})).await?);
        }
        for mut handle in handles {
            expected += 1;
            match handle.wait_for_outcome().await {
                Outcome::Durable(result) => ensure!(
                    result.value.as_ref().is_ok_and(|it| it.as_str() == expected.to_string()),
                    "action {expected} has {result:?}"
                ),
                outcome => bail!("action {expected} is {outcome:?}"),
            }
        }
    }
    // A new connection would add a `sync` to that of each generation.
    let mut generations = Vec::new();
    while let Some(event) = client.receive_event().now_or_never() {
        if let Event::Synced { generation, .. } = event? {
            generations.push(generation);
        }
    }
    ensure!(generations.ends_with(&[2, 3]) && generations.len() <= 3, "{generations:?}");
    Ok(())
}

fn list_servers(release: &Release) -> Result<Vec<Value>> {
    let mut nodes = release.run_json("status")?["nodes"].as_array().context("no nodes")?.clone();
    nodes.retain(|node| node["role"] == "server");
    Ok(nodes)
}

/// Checks that exactly the servers from `first_index` on run, and that they have the build of `release`.
fn check_servers(release: &Release, first_index: u32) -> Result<()> {
    let (cluster, build) = (Cluster::open(&release.directory)?, release.hash_executable()?);
    let servers = list_servers(release)?;
    let names = Vec::from_iter((first_index..first_index + 3).map(|it| format!("server-{it}")));
    ensure!(servers.iter().map(|it| &it["name"]).eq(&names), "{servers:?}");
    wait_until("the servers report their build", || {
        Ok(list_servers(release)?.iter().all(|it| it["build"] == build))
    })?;
    let others = (0..6).map(|it| format!("server-{it}")).filter(|it| !names.contains(it));
    for name in others {
        let server = name.parse().map_err(anyhow::Error::msg)?;
        wait_until("the standby exits", || Ok(cluster.get_pid(server)?.is_none()))?;
    }
    Ok(())
}

fn run_commands(root: &Path, before: &Release) -> Result<()> {
    let [after, corrected, broken] =
        ["after", "corrected", "broken"].map(|name| Release::install(root, name));
    let (after, corrected, broken) = (after?, corrected?, broken?);
    after.expect_error("patch activate", "no patch is prepared")?;
    broken.expect_error("patch prepare", "HealthWithoutVersion (tag 2, stored version 0)")?;
    check_servers(before, 0)?;

    after.run_json("patch prepare --machine machine-0")?;
    after.expect_error("patch activate", "runs for server-1, server-2")?;
    corrected.expect_error("patch prepare", "another binary")?;
    before.expect_error("machine restart machine-0", "a patch is in progress")?;
    let status = before.run_json("patch status")?;
    let states = Vec::from_iter((0..3).map(|index| &status["servers"][index]["state"]));
    ensure!(status["stage"] == "preparing" && states[1..] == ["unprepared"; 2], "{status}");
    before.run_json("patch abort")?;
    check_servers(before, 0)?;
    ensure!(before.run_json("status")?["generation"] == 1);

    for (release, first_index, generation) in [(&after, 3, 2), (&corrected, 0, 3)] {
        for command in ["patch prepare", "patch prepare", "patch activate", "patch prepare"] {
            release.run_json(command)?;
        }
        let status = release.run_json("patch activate")?;
        ensure!(status["stage"] == "none" && status["generation"] == generation, "{status}");
        check_servers(release, first_index)?;
        check_upgraded_world(release)?;
    }
    ensure!(after.run_json("snapshot list")?.to_string().contains("before-patch-2"));
    before.expect_error("patch prepare", "an unknown type (tag 4, stored version 0)").map(drop)
}

pub(super) fn check_live_patch(root: &Path) -> Result<()> {
    let before = Release::install(root, "before")?;
    let gateway =
        before.run_json("up --detach --set cluster.shards_per_server=2")?["gateways"][0].take();
    let (cluster, runtime) = (Cluster::open(&before.directory)?, tokio::runtime::Runtime::new()?);
    runtime.block_on(cluster.run_operator_action(json!({"kind": "start"})))?;
    let token = before.run_json(&format!("token --actor {}", get_zone(3)))?["token"].take();
    let get_text = |value: &Value| value.as_str().map(String::from).context("not a string");
    let options = ClientOptions::new(vec![get_text(&gateway)?], get_text(&token)?);
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let client = scope.spawn(|| runtime.block_on(submit_actions(options, &is_finished)));
        let result = run_commands(root, &before);
        is_finished.store(true, Ordering::Relaxed);
        client.join().expect("the client does not panic").and(result)
    })?;

    // The supervisor is still that of the first release, and restarts a server from the last one.
    let corrected = Release { executable: root.join("corrected"), ..before };
    let server = "server-1".parse().map_err(anyhow::Error::msg)?;
    cluster.kill_nodes(&[server])?;
    wait_until("the server restarts", || Ok(cluster.get_pid(server)?.is_some()))?;
    corrected.run_json("snapshot create")?;
    check_servers(&corrected, 0)?;
    corrected.run_json("down")?;
    corrected.run_json("up --detach")?;
    let ledger = corrected.run_json("snapshot ledger")?;
    let expected = json!({"currency": 1, "destroyed": 0, "minted": 1, "reason": 0});
    ensure!(ledger[1] == expected, "the patch step has not run exactly once: {ledger}");
    Ok(())
}
