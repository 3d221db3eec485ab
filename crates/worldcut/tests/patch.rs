//! Patches of stored types and of code are checked, take effect, and lose nothing.
//!
//! This binary is both the test and the game. A copy of it runs the release that its file name
//! gives, and has that name appended, so that each release is a distinct executable.

#[path = "patch/live.rs"]
mod live;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use libtest_mimic::{Arguments, Trial};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use worldcut::cluster::Cluster;
use worldcut::runtime::{FaultHooks, FileDisk};
use worldcut::{
    Asset, Component, Context, Currency, Game, Message, ObjectId, Outcome, Pocket, ShardId,
    decode_stored,
};
use worldcut_store::ArchiveReader;

const TEST_TIMEOUT: Duration = Duration::from_secs(180);
const GOLD: u64 = 500;
/// With 3 servers, a reader has over 1 GiB of rows before it requests the last shard.
const LARGE_SHARDS_PER_SERVER: u16 = 24;
const LARGE_SHARD_MIB: usize = 18;

/// Passes all the gold between two objects for ever, so every snapshot has one in flight.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1)]
struct OldRelay {
    label: u8,
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 2)]
struct OldHealth(u8);

/// Every stored `OldHealth` decodes as this.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 2)]
struct SignedHealth(i8);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3)]
struct Start;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, version = 1, upgrade = upgrade_relay)]
struct Relay {
    label: String,
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 2, version = 1, upgrade = upgrade_health)]
struct Health {
    current: u64,
    max: u64,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, version = 1)]
struct RelayWithoutUpgrade(String);

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 2)]
struct HealthWithoutVersion(u64, u64);

/// What the patched game has received.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 4)]
struct Label(String);

fn upgrade_relay(_version: u16, bytes: &[u8]) -> worldcut::Result<Relay> {
    Ok(Relay { label: format!("old {}", decode_stored::<OldRelay>(bytes)?.label) })
}

fn upgrade_health(_version: u16, bytes: &[u8]) -> worldcut::Result<Health> {
    Ok(Health { current: decode_stored::<OldHealth>(bytes)?.0.into(), max: 100 })
}

fn get_zone(shard: u16) -> ObjectId {
    ObjectId::from_zone(ShardId(shard))
}

fn pass_gold(context: &mut Context, relay: OldRelay) -> Outcome<OldRelay> {
    context.move_assets(Pocket::Attached, Pocket::Main, &[Asset::All])?;
    context.send(context.get_sending_object()?, relay, &[Asset::All])?;
    context.reply(())
}

fn register_old(game: &mut Game) {
    game.add_component::<OldHealth>();
    game.add_default_handler(pass_gold);
    game.add_operator_action("start", |context, Start| context.call(get_zone(0), Start, &[]));
    game.add_default_handler(|context, Start| {
        context.set((), OldHealth(42));
        context.mint_currency(Currency::GOLD, GOLD, 0)?;
        context.start_timer(u64::MAX, OldRelay { label: 0 });
        context.send(get_zone(1), OldRelay { label: 7 }, &[Asset::All])?;
        context.reply(())
    });
}

/// Delivers the gold to zone 2.
fn register_new(game: &mut Game) {
    game.add_component::<Health>();
    game.add_component::<Label>();
    game.add_default_handler(|context, relay: Relay| {
        context.move_assets(Pocket::Attached, Pocket::Main, &[Asset::All])?;
        match context.get_id() == get_zone(2) {
            true => context.set((), Label(relay.label)),
            false => context.send(get_zone(2), relay, &[Asset::All])?,
        }
        context.reply(())
    });
}

/// Adds a step that creates a singleton, and an action that a client can repeat.
fn register_live(game: &mut Game) {
    register_new(game);
    register_counter(game);
    game.add_patch_step("bank", |context| match context.get_id() == get_zone(1) {
        true => context.mint_currency(Currency(1), 1, 0),
        false => Ok(()),
    });
}

/// An action that replies with the number of its runs.
fn register_counter(game: &mut Game) {
    #[derive(Serialize, Deserialize, Message)]
    #[worldcut(tag = 6, reply = u64)]
    struct Count;

    #[derive(Serialize, Deserialize, Component)]
    #[worldcut(tag = 7)]
    struct RunCount(u64);

    game.add_component::<RunCount>();
    game.add_action("count", |context, Count| {
        let count = context.find::<RunCount>(())?.map_or(1, |it| it.0 + 1);
        context.set((), RunCount(count));
        context.reply(count)
    });
}

fn register_broken(game: &mut Game) {
    game.add_component::<HealthWithoutVersion>();
    game.add_default_handler(|context, _: RelayWithoutUpgrade| context.reply(()));
}

fn register_signed(game: &mut Game) {
    game.add_component::<SignedHealth>();
    game.add_default_handler(pass_gold);
}

fn register_unsigned(game: &mut Game) {
    game.add_component::<OldHealth>();
    game.add_operator_action("start", |context, Start| context.call(get_zone(0), Start, &[]));
    game.add_default_handler(|context, Start| {
        context.set((), OldHealth(25));
        context.reply(())
    });
}

/// Releases with the same types, of which `strict` cannot read the value that each zone gets.
fn register_levels(game: &mut Game) {
    const STORED_LEVEL: u8 = 42;

    #[derive(Serialize, Deserialize, Component)]
    #[worldcut(tag = 2)]
    struct Level(#[serde(deserialize_with = "read_level")] u8);

    fn read_level<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u8, D::Error> {
        match u8::deserialize(deserializer)? {
            STORED_LEVEL if get_release_name().ends_with("strict") => {
                Err(serde::de::Error::custom("the level is out of range"))
            }
            level => Ok(level),
        }
    }

    game.add_component::<Level>();
    if get_release_name().starts_with("cold") {
        game.set_genesis(|zone| {
            let created = zone.create_object("mule", |context| {
                context.set((), Level(STORED_LEVEL));
                Ok(())
            });
            created.expect("the object is small");
        });
    }
    if get_release_name().starts_with("large") {
        struct Payload;
        impl worldcut::Blob for Payload {
            const TAG: u32 = 4;
        }

        game.add_blob::<Payload>();
        game.set_genesis(|zone| {
            let is_last_shard = zone.get_shard().0 == 3 * LARGE_SHARDS_PER_SERVER - 1;
            for _ in 0..LARGE_SHARD_MIB {
                let created = zone.create_object("mule", |context| {
                    context.set_blob::<Payload>(0, &vec![0; 1 << 20]);
                    context.set((), Level(if is_last_shard { STORED_LEVEL } else { 0 }));
                    Ok(())
                });
                created.expect("the object is below the size limit");
            }
        });
    }
    game.add_operator_action("start", |context, Start| {
        (0..3).try_for_each(|shard| context.send(get_zone(shard), Start, &[]))?;
        context.reply(())
    });
    game.add_default_handler(|context, Start| {
        context.set((), Level(STORED_LEVEL));
        context.reply(())
    });
}

/// Releases that differ only in the code of a handler.
fn register_code<const RELEASE: u32>(game: &mut Game) {
    #[derive(Serialize, Deserialize, Message)]
    #[worldcut(tag = 5)]
    struct ExpectRelease {
        release: u32,
    }

    game.add_operator_action("expect_release", |context, ExpectRelease { release }| {
        assert_eq!(release, RELEASE);
        context.reply(())
    });
}

struct Release {
    executable: PathBuf,
    directory: PathBuf,
}

impl Release {
    fn install(root: &Path, name: &str) -> Result<Self> {
        let executable = root.join(name);
        // If this process wrote the file, a child that another test forks could inherit the
        // descriptor, and executing the file would fail with ETXTBSY.
        let mut copy = Command::new("sh");
        copy.args(["-c", r#"cp "$0" "$1" && printf %s "$2" >> "$1""#]);
        let status = copy.arg(std::env::current_exe()?).arg(&executable).arg(name).status()?;
        ensure!(status.success(), "cannot install {}: {status}", executable.display());
        Ok(Self { executable, directory: root.join("cluster") })
    }

    fn hash_executable(&self) -> Result<String> {
        Ok(format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&std::fs::read(&self.executable)?)))
    }

    /// Returns the standard output, and the standard error if the command failed.
    fn run_command(&self, arguments: &str) -> Result<(String, Option<String>)> {
        let mut command = Command::new(&self.executable);
        let output =
            command.arg("--dir").arg(&self.directory).args(arguments.split(' ')).output()?;
        let error = (!output.status.success()).then(|| String::from_utf8(output.stderr));
        Ok((String::from_utf8(output.stdout)?, error.transpose()?))
    }

    fn run_json(&self, arguments: &str) -> Result<Value> {
        let (output, error) = self.run_command(&format!("--json {arguments}"))?;
        ensure!(error.is_none(), "{arguments}: {error:?}");
        Ok(serde_json::from_str(&output)?)
    }

    fn expect_error(&self, arguments: &str, expected: &str) -> Result<String> {
        let (output, error) = self.run_command(arguments)?;
        ensure!(error.as_ref().is_some_and(|e| e.contains(expected)), "{arguments}: {error:?}");
        Ok(output)
    }

    /// Returns the newest entry of a zone object's history.
    fn get_state(&self, shard: u16) -> Result<Value> {
        let history = self.run_json(&format!("snapshot history {}", get_zone(shard)))?;
        history.as_array().and_then(|entries| entries.last()).cloned().context("no history")
    }
}

fn wait_until(description: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !condition()? {
        ensure!(start.elapsed() < TEST_TIMEOUT, "timed out waiting until {description}");
    }
    Ok(())
}

/// A server with the wrong binary starts beside the running world, causes `expected_warning`, and
/// harms nothing.
fn check_wrong_server(old: &Release, broken: &Release, expected_warning: &str) -> Result<()> {
    old.run_json("server drain server-0")?;
    old.run_json("node stop server-0")?;
    broken.run_json("node start server-0")?;
    old.run_json("server undrain server-0")?;
    let get_warnings = || old.run_json("status").map(|status| status["warnings"].to_string());
    wait_until("status warns", || Ok(get_warnings()?.contains(expected_warning)))?;
    ensure!(old.run_json("snapshot create")?["generation"] == 1);

    // As a member, server-0 would get a shard in the rollback, since it has the fewest.
    let victim = "server-1".parse().map_err(anyhow::Error::msg)?;
    Cluster::open(&old.directory)?.kill_nodes(&[victim])?;
    wait_until("a generation starts", || Ok(old.run_json("status")?["generation"] != 1))?;
    ensure!(old.run_json("snapshot create")?["generation"] == 2);
    let status = old.run_json("status")?;
    let mut nodes = status["nodes"].as_array().context("no nodes")?.iter();
    let server = nodes.find(|node| node["name"] == "server-0").context("no server-0")?;
    ensure!(server["shard_count"].as_u64().unwrap_or(0) == 0, "{server}");
    ensure!(get_warnings()?.contains("server-0 cannot take shards"));
    old.run_json("node start server-1")?;
    old.run_json("node stop server-0")?;
    old.run_json("node start server-0").map(drop)
}

/// A server with the world's types is a member, until it fails to read a shard.
fn check_unreadable_values(root: &Path) -> Result<()> {
    let (lenient, strict) = (Release::install(root, "lenient")?, Release::install(root, "strict")?);
    lenient.run_json("up --detach --no-restart --set cluster.shards_per_server=1")?;
    let cluster = Cluster::open(&lenient.directory)?;
    let start = cluster.run_operator_action(json!({"kind": "start"}));
    tokio::runtime::Runtime::new()?.block_on(start)?;
    let expected = json!({"Level": {"0": 42}});
    let has_level = |shard| Ok(lenient.get_state(shard)?["components"] == expected);
    (0..3).try_for_each(|shard| wait_until("the zone has a level", || has_level(shard)))?;
    check_wrong_server(&lenient, &strict, "server-0 is banned")?;
    (0..3).try_for_each(|shard| {
        ensure!(has_level(shard)?, "zone {shard} has lost its level");
        Ok(())
    })
}

/// The only unreadable values are in cold rows, which a lazy load would not fetch.
fn check_unreadable_cold_rows(root: &Path) -> Result<()> {
    let lenient = Release::install(root, "cold-lenient")?;
    lenient.run_json("up --detach --no-restart --set cluster.shards_per_server=1")?;
    lenient.run_json("down")?;
    let strict = Release::install(root, "cold-strict")?;
    strict.expect_error("up --detach --no-restart", "cannot read the stored world").map(drop)
}

/// The only unreadable values are in the last shard, which the restarted server need not take.
fn check_restart_of_large_world(root: &Path) -> Result<()> {
    let lenient = Release::install(root, "large-lenient")?;
    let strict = Release::install(root, "large-strict")?;
    let setting = format!("cluster.shards_per_server={LARGE_SHARDS_PER_SERVER}");
    lenient.run_json(&format!("up --detach --set {setting}"))?;
    let list_pids = || -> Result<Vec<Value>> {
        let status = lenient.run_json("status")?;
        Ok(status["nodes"].as_array().unwrap().iter().map(|node| node["pid"].clone()).collect())
    };
    let expected_pids = list_pids()?;
    strict.expect_error("machine restart machine-0", "cannot read the stored world")?;
    // A restarted server that happens to get the last shard reports the same error, but too late.
    let pids = list_pids()?;
    ensure!(pids == expected_pids, "the pids have changed from {expected_pids:?} to {pids:?}");
    Ok(())
}

/// The `up` of the one machine with a working binary fails, and does not stop its nodes.
fn check_minority_stays_up(broken: &Release, new: &Release) -> Result<()> {
    for machine in ["machine-0", "machine-1"] {
        let (_, error) =
            broken.run_command(&format!("up --detach --no-wait --machine {machine}"))?;
        ensure!(error.is_none(), "{error:?}");
    }
    new.expect_error("up --detach --machine machine-2", "(reported by server-")?;
    let cluster = Cluster::open(&new.directory)?;
    let server = "server-2".parse().map_err(anyhow::Error::msg)?;
    ensure!(cluster.get_pid(server)?.is_some(), "`up` has stopped server-2");
    cluster.stop_all()
}

fn check_upgraded_world(new: &Release) -> Result<()> {
    wait_until("the gold arrives", || Ok(new.get_state(2)?["object"]["gold"] == GOLD))?;
    ensure!(new.get_state(2)?["components"] == json!({"Label": {"0": "old 7"}}));
    ensure!(
        new.get_state(0)?["components"] == json!({"Health": {"0": {"current": 42, "max": 100}}})
    );
    Ok(())
}

fn check_patch(root: &Path) -> Result<()> {
    let [old, new, broken, signed] =
        ["old", "new", "broken", "signed"].map(|name| Release::install(root, name));
    let (old, new, broken, signed) = (old?, new?, broken?, signed?);
    old.run_json("up --detach --no-restart --set cluster.shards_per_server=1")?;
    let cluster = Cluster::open(&old.directory)?;
    let start = cluster.run_operator_action(json!({"kind": "start"}));
    tokio::runtime::Runtime::new()?.block_on(start)?;
    // An open `Cluster` rewrites a missing `trust-copy.json`, so the directory could not be removed.
    drop(cluster);

    let findings = broken.expect_error("snapshot check", "cannot read snapshot")?;
    for expected in [
        "HealthWithoutVersion (tag 2, stored version 0) as Component",
        "RelayWithoutUpgrade (tag 1, stored version 0) as Timer",
        "RelayWithoutUpgrade (tag 1, stored version 0) as Request",
    ] {
        ensure!(findings.contains(expected), "{expected} is not in {findings}");
    }
    let conflict = "changed without a new version: `self` was u8 and is now i8";
    ensure!(signed.expect_error("snapshot check", "cannot read snapshot")?.contains(conflict));
    signed.expect_error("machine restart machine-0", conflict)?;
    ensure!(old.run_json("snapshot check")?["same_types"] == true);
    ensure!(new.run_json("snapshot check")?["same_types"] == false);
    let (advice, _) = new.run_command("snapshot check")?;
    ensure!(
        advice.contains("`patch prepare`") && !advice.contains("`machine restart`"),
        "{advice}"
    );
    new.expect_error("machine restart machine-0", "changes stored types")?;
    check_wrong_server(&old, &broken, "server-0 cannot take shards")?;
    let before_patch = old.run_json("snapshot create --name before-patch")?["id"].take();
    let backup = tempfile::tempdir_in(root)?.keep().display().to_string();
    old.run_json(&format!("backup push {backup}"))?;
    old.run_json("down")?;

    signed.expect_error("up --detach", conflict)?;
    broken.expect_error("up --detach", "Without")?;
    check_minority_stays_up(&broken, &new)?;
    new.run_json("up --detach")?;
    check_upgraded_world(&new)?;
    new.run_json("down")?;

    old.expect_error("up --detach", "an unknown type (tag 4, stored version 0) as Component")?;
    old.run_json(&format!("up --detach --restore {before_patch}"))?;
    ensure!(old.get_state(0)?["components"] == json!({"OldHealth": {"0": 42}}));
    old.run_json("down")?;

    // The message in flight also survives in the backup, and is checked when it is imported.
    std::fs::remove_dir_all(&old.directory)?;
    new.run_json(&format!("backup restore {backup} --servers 2"))?;
    broken.expect_error("up --detach", "Without")?;
    new.run_json("up --detach")?;
    check_upgraded_world(&new)
}

/// The supervisor, which restarts the nodes, keeps running the first release.
fn check_rolling_patch(root: &Path) -> Result<()> {
    let (first, second) = (Release::install(root, "first")?, Release::install(root, "second")?);
    first.run_json("up --detach --set cluster.shards_per_server=1")?;
    let (cluster, runtime) = (Cluster::open(&first.directory)?, tokio::runtime::Runtime::new()?);
    let expect_release = |release: u32| {
        runtime.block_on(
            cluster.run_operator_action(json!({"kind": "expect_release", "release": release})),
        )
    };
    // Returns once the machines below `patched_count` report the second build, and others the first.
    let wait_for_builds = |patched_count: usize| {
        let [old_build, new_build] = [first.hash_executable()?, second.hash_executable()?];
        let first_unpatched = format!("machine-{patched_count}");
        wait_until("every node reports the expected build", || {
            let status = first.run_json("status")?;
            Ok(status["nodes"].as_array().context("no nodes")?.iter().all(|node| {
                let is_patched = node["machine"].as_str() < Some(&first_unpatched);
                node["build"] == *if is_patched { &new_build } else { &old_build }
            }))
        })
    };
    ensure!(expect_release(2).is_err());
    for machine in 0..3 {
        let mut command = Command::new(&second.executable);
        command.arg("--dir").arg(&second.directory).args(["machine", "restart"]);
        let output = command.arg(format!("machine-{machine}")).output()?;
        let notes = String::from_utf8(output.stderr)?;
        ensure!(output.status.success(), "{notes}");
        ensure!(notes.contains("the world is not checked again") == (machine > 0), "{notes}");
        wait_for_builds(machine + 1)?;
    }
    expect_release(2)?;
    ensure!(first.run_json("status")?["generation"] == 1);

    let gateway = "gateway-0".parse().map_err(anyhow::Error::msg)?;
    cluster.kill_nodes(&[gateway])?;
    wait_until("the gateway restarts", || Ok(cluster.get_pid(gateway)?.is_some()))?;
    let pid = cluster.get_pid(gateway)?.context("the gateway exited")?;
    ensure!(std::fs::read_link(format!("/proc/{pid}/exe"))?.ends_with("second"));
    Ok(())
}

/// Two builds give one version of a component different layouts, each in its own history.
fn check_reused_version(root: &Path) -> Result<()> {
    let [original, unsigned, corrected] =
        ["first", "unsigned", "signed"].map(|name| Release::install(root, name));
    let (original, unsigned, corrected) = (original?, unsigned?, corrected?);
    original.run_json("up --detach --no-restart --set cluster.shards_per_server=1")?;
    let before_patch = original.run_json("snapshot create")?["id"].take();
    original.run_json("down")?;
    unsigned.run_json("up --detach --no-restart")?;
    let cluster = Cluster::open(&original.directory)?;
    let start = cluster.run_operator_action(json!({"kind": "start"}));
    tokio::runtime::Runtime::new()?.block_on(start)?;
    let patched = unsigned.run_json("snapshot create")?["id"].take();
    let repair = format!("repair component {} --tag 2 --from-snapshot {patched}", get_zone(0));
    unsigned.run_json(&repair)?;
    unsigned.run_json("down")?;

    corrected.run_json(&format!("up --detach --no-restart --restore {before_patch}"))?;
    corrected.expect_error(&repair, "`self` was u8 and is now i8")?;
    let history = corrected.run_json(&format!("snapshot history {}", get_zone(0)))?;
    let entries = history.as_array().context("no history")?;
    ensure!(entries.iter().all(|entry| entry["components"] == json!({})), "{history}");
    ensure!(entries.iter().any(|entry| entry["object"]["payload"][0]["tag"] == 2), "{history}");
    Ok(())
}

/// Installs a directory of format 1, whose game this is not. Also returns the lock on its addresses.
fn install_old_world(root: &Path) -> Result<(Release, std::fs::File)> {
    const FIXTURE: &str =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../lumen-reach/tests/cli/format-1/cluster/.");
    // Every test of this fixture listens on the addresses in its catalog.
    let lock = std::fs::File::create(std::env::temp_dir().join("worldcut-format-1.lock"))?;
    lock.lock()?;
    let new = Release::install(root, "first")?;
    new.run_json(&format!("init --hosts {}", ["127.0.0.1"; 4].join(",")))?;
    std::fs::remove_file(new.directory.join("shape.json"))?;
    ensure!(Command::new("cp").args(["-R", FIXTURE]).arg(&new.directory).status()?.success());
    let config_path = new.directory.join("worldcut.toml");
    let mut config: toml::Table = std::fs::read_to_string(&config_path)?.parse()?;
    config.retain(|key, _| key == "cluster");
    std::fs::write(config_path, config.to_string())?;
    Ok((new, lock))
}

/// Returns the path and the contents of each file of the managers and stores.
fn read_data_files(release: &Release) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut files = BTreeMap::new();
    for node in release.directory.join("data").read_dir()? {
        for file in node?.path().read_dir()? {
            let path = file?.path();
            files.insert(path.clone(), std::fs::read(path)?);
        }
    }
    Ok(files)
}

fn check_refused_upgrade(root: &Path) -> Result<()> {
    let (new, _lock) = install_old_world(root)?;
    let expected = read_data_files(&new)?;
    for options in
        ["--detach --no-restart", "--detach --no-wait --machine machine-1", "--no-restart"]
    {
        new.expect_error(&format!("up {options}"), "cannot read the stored world")?;
        ensure!(read_data_files(&new)? == expected, "`up {options}` has changed the data");
    }
    Ok(())
}

/// Leaves a stopped world that `first` cannot read, as if an earlier engine had written it. Returns
/// that release, and an older snapshot that it can read. If `is_restored`, that was restored once.
fn prepare_refused_upgrade(root: &Path, is_restored: bool) -> Result<(Release, Value)> {
    let (unsigned, first) = (Release::install(root, "unsigned")?, Release::install(root, "first")?);
    unsigned.run_json("up --detach --no-restart --set cluster.shards_per_server=1")?;
    let id = unsigned.run_json("snapshot create")?["id"].take();
    if is_restored {
        unsigned.run_json(&format!("snapshot restore {id} --yes"))?;
    }
    let cluster = Cluster::open(&first.directory)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        cluster.connect_admin().await?.create_snapshot(false, false, None).await?;
        cluster.run_operator_action(json!({"kind": "start"})).await
    })?;
    unsigned.run_json("down")?;
    (0..3).try_for_each(|index| forget_engine(&first, index))?;
    first.expect_error("up --detach --no-restart", "no node was started")?;
    Ok((first, id))
}

fn forget_engine(release: &Release, store_index: u32) -> Result<()> {
    Ok(std::fs::remove_file(release.directory.join(format!("run/store-{store_index}.engine")))?)
}

fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    ensure!(Command::new("cp").arg("-R").args([source, target]).status()?.success());
    Ok(())
}

/// Like [`prepare_refused_upgrade`], and saves the files of store-0 for [`revert_store`].
fn prepare_outdated_store(root: &Path) -> Result<(Release, Value)> {
    let (first, id) = prepare_refused_upgrade(root, false)?;
    copy_directory(&first.directory.join("data/store-0"), &root.join("outdated"))?;
    Ok((first, id))
}

fn revert_store(root: &Path, release: &Release) -> Result<()> {
    let data = release.directory.join("data/store-0");
    release.run_json("node stop store-0")?;
    std::fs::remove_dir_all(&data)?;
    copy_directory(&root.join("outdated"), &data)?;
    forget_engine(release, 0)
}

/// Succeeds while an outdated machine is refused if no other one runs.
fn check_outdated_first_machine(root: &Path) -> Result<()> {
    let (first, id) = prepare_outdated_store(root)?;
    first.run_json(&format!("up --detach --no-restart --restore {id}"))?;
    first.run_json("down")?;
    revert_store(root, &first)?;
    let up = "up --detach --no-wait --no-restart --machine machine-0";
    first.expect_error(up, "start the others first").context("the known issue is fixed").map(drop)
}

fn check_outdated_pin(root: &Path) -> Result<()> {
    let (first, id) = prepare_outdated_store(root)?;
    let unsigned =
        Release { executable: root.join("unsigned"), directory: first.directory.clone() };
    unsigned.run_json("up --detach --no-restart")?;
    unsigned.run_json("down")?;
    revert_store(root, &first)?;
    // This replaces `snapshot delete`, since a leader releases no pin in its first minute.
    for index in 1..3 {
        std::fs::remove_file(first.directory.join(format!("data/store-{index}/pins")))?;
        forget_engine(&first, index)?;
    }
    let up = format!("up --detach --no-restart --restore {id}");
    first.expect_error(&up, "no node was started").map(drop)
}

/// Every store has the same complete snapshot, but store-0 has missed a deletion.
fn check_outdated_pin_of_idle_world(root: &Path) -> Result<()> {
    let (first, id) = prepare_refused_upgrade(root, false)?;
    let previous =
        Release { executable: root.join("unsigned"), directory: first.directory.clone() };
    previous.run_json("up --detach --no-restart")?;
    let get_pins_path = |index| first.directory.join(format!("data/store-{index}/pins"));
    let outdated_pins = std::fs::read(get_pins_path(0))?;
    previous.run_json(&format!("snapshot delete {id}"))?;
    let (epoch, copy) = (id.as_u64().context("the id is not a number")?, tempfile::tempdir()?);
    let disk = FileDisk::open(copy.path(), &FaultHooks::default())?;
    let (archive, start) = (ArchiveReader::open(Arc::new(disk))?, Instant::now());
    // A leader releases no pin in its first minute.
    while archive.read_pin_source().is_none() || archive.is_pinned(epoch) {
        ensure!(start.elapsed() < Duration::from_mins(3), "store-1 still pins snapshot {id}");
        std::thread::sleep(Duration::from_millis(500));
        std::fs::copy(get_pins_path(1), copy.path().join("pins"))?;
    }
    Cluster::open(&first.directory)?.stop_all()?;
    std::fs::write(get_pins_path(0), outdated_pins)?;
    (0..3).try_for_each(|index| forget_engine(&first, index))?;
    first.expect_error(&format!("up --detach --restore {id}"), "no node was started").map(drop)
}

/// The local stores' newest snapshot is not the one that the world will run.
fn check_outdated_stores(root: &Path) -> Result<()> {
    let (first, id) = prepare_outdated_store(root)?;
    first.run_json(&format!("up --detach --no-restart --restore {id}"))?;
    revert_store(root, &first)?;
    first.run_json("up --detach --no-restart --machine machine-0")?;

    // Without a leader, only the other stores know that the world has gone on.
    let cluster = Cluster::open(&first.directory)?;
    let mut managers = cluster.list_nodes(None)?;
    managers.retain(|node| node.to_string().starts_with("manager"));
    cluster.stop_nodes(&managers)?;
    revert_store(root, &first)?;
    let (_, error) = first.run_command("up --detach --no-wait --no-restart --machine machine-0")?;
    ensure!(error.is_none(), "{error:?}");
    cluster.stop_all()
}

fn check_unavoidable_refusal(root: &Path) -> Result<()> {
    let (first, id) = prepare_refused_upgrade(root, false)?;
    // The next snapshot is complete and readable, but not retained.
    for id in [id.as_u64().context("the id is not a number")? + 1, 987_654] {
        let up = format!("up --detach --no-restart --restore {id}");
        first.expect_error(&up, "no node was started")?;
    }
    let stores = (0..3).map(|index| first.directory.join(format!("data/store-{index}")));
    let locks = stores.map(std::fs::File::open).collect::<Result<Vec<_>, _>>()?;
    locks.iter().try_for_each(std::fs::File::lock)?;
    first.expect_error("up --detach --no-restart", "another command is checking").map(drop)
}

fn check_ignored_restore(root: &Path) -> Result<()> {
    let (first, id) = prepare_refused_upgrade(root, true)?;
    let up = format!("up --detach --no-restart --restore {id}");
    first.expect_error(&up, "no node was started").map(drop)
}

/// Succeeds while the machines that store none of the unreadable shards convert their files.
fn check_partly_refused_upgrade(root: &Path) -> Result<()> {
    let (new, _lock) = install_old_world(root)?;
    let catalog_path = new.directory.join("data/manager-0/catalog.log");
    let old_catalog = std::fs::read(&catalog_path)?;
    new.expect_error("up --detach --machine machine-2", "cannot read the stored world")?;
    for index in 0..2 {
        std::fs::remove_dir_all(new.directory.join(format!("data/store-{index}")))?;
        let up = format!("up --detach --no-wait --no-restart --machine machine-{index}");
        ensure!(new.run_command(&up)?.1.is_none(), "the known issue is fixed");
    }
    // It stands for a third voter whose machine does not store those shards either.
    new.run_json("node start manager-2")?;
    wait_until("the catalog is converted", || Ok(std::fs::read(&catalog_path)? != old_catalog))?;
    Cluster::open(&new.directory)?.stop_all()
}

fn run_test(check: fn(&Path) -> Result<()>) -> Result<()> {
    let root = tempfile::tempdir()?;
    let result = check(root.path());
    result.and(Cluster::open(root.path().join("cluster")).and_then(|cluster| cluster.stop_all()))
}

fn get_release_name() -> String {
    std::env::current_exe().unwrap().file_name().unwrap().to_string_lossy().into()
}

fn main() -> ExitCode {
    match std::env::current_exe().unwrap().file_name().unwrap().to_str() {
        Some("old") => worldcut::run_cli(register_old),
        Some("new") => worldcut::run_cli(register_new),
        Some("before") => worldcut::run_cli(|game| {
            register_old(game);
            register_counter(game);
        }),
        Some("after" | "corrected") => worldcut::run_cli(register_live),
        Some("signed") => worldcut::run_cli(register_signed),
        Some("unsigned") => worldcut::run_cli(register_unsigned),
        Some("lenient" | "strict" | "cold-lenient" | "cold-strict") => {
            worldcut::run_cli(register_levels)
        }
        Some("large-lenient" | "large-strict") => worldcut::run_cli(register_levels),
        Some("first") => worldcut::run_cli(register_code::<1>),
        Some("second") => worldcut::run_cli(register_code::<2>),
        Some("broken") => worldcut::run_cli(register_broken),
        _ => {
            let build_trial = |name, check| {
                Trial::test(name, move || {
                    run_test(check).map_err(|error| format!("{error:#}").into())
                })
            };
            let trials = vec![
                build_trial("a_patch_is_checked_and_loses_nothing", check_patch),
                build_trial(
                    "a_server_that_cannot_read_its_shard_is_banned",
                    check_unreadable_values,
                ),
                build_trial(
                    "known_issue_a_refused_upgrade_keeps_the_old_format_on_other_machines",
                    check_partly_refused_upgrade,
                ),
                build_trial(
                    "an_outdated_snapshot_does_not_refuse_an_upgrade",
                    check_outdated_stores,
                ),
                build_trial(
                    "an_unknown_snapshot_or_a_second_up_skips_no_check",
                    check_unavoidable_refusal,
                ),
                build_trial(
                    "known_issue_an_outdated_machine_that_starts_first_is_upgraded",
                    check_outdated_first_machine,
                ),
                build_trial("another_build_checks_every_cold_row", check_unreadable_cold_rows),
                build_trial(
                    "a_restart_checks_every_shard_of_a_large_world",
                    check_restart_of_large_world,
                ),
                build_trial("the_pin_of_an_outdated_store_skips_no_check", check_outdated_pin),
                build_trial(
                    "an_outdated_pin_in_an_idle_world_skips_no_check",
                    check_outdated_pin_of_idle_world,
                ),
                build_trial("an_ignored_restore_skips_no_check", check_ignored_restore),
                build_trial("a_refused_upgrade_keeps_the_old_format", check_refused_upgrade),
                build_trial(
                    "a_live_patch_closes_no_connection_and_loses_no_action",
                    live::check_live_patch,
                ),
                build_trial("a_rolling_patch_replaces_every_node", check_rolling_patch),
                build_trial(
                    "a_row_of_another_layout_is_not_repaired_or_shown",
                    check_reused_version,
                ),
            ];
            // A fork during another thread's copy of an executable would keep that file busy.
            let arguments = Arguments { test_threads: Some(1), ..Arguments::from_args() };
            libtest_mimic::run(&arguments, trials).exit_code()
        }
    }
}
