//! `backup`: off-site copies, and new clusters that start from them.

mod clones;
mod configuration;
mod faults;
mod follow;
mod golden;
mod known_issues;
mod later_changes;
mod leader_changes;
mod omissions;
mod outcomes;
mod read_errors;
mod restore_points;
mod staging;

use std::collections::BTreeSet;
use std::fmt;
use std::path::{Path, PathBuf};

use serde_json::Value;
use tempfile::TempDir;
use worldcut::cluster::Cluster;
use worldcut_protocol::protocol::admin::ClusterStatus;

use crate::support::{TestCluster, wait_until};

const IDLE_OPTIONS: &str = "--set load.simulation_messages_per_s=0 --set load.migrations_per_min=0";

/// A backup in a temporary directory. It displays as its location.
struct TestBackup(TempDir);

impl fmt::Display for TestBackup {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.path().display().fmt(formatter)
    }
}

impl TestBackup {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn push_from(&self, cluster: &TestCluster) -> Value {
        cluster.run_json(&format!("backup push {self}"))
    }

    fn prune_old_copies(&self) -> Value {
        TestCluster::new().run_json(&format!("backup prune {self} --keep 1 --keep-daily 0"))
    }

    fn list_copies(&self) -> Vec<Value> {
        serde_json::from_value(TestCluster::new().run_json(&format!("backup list {self}"))).unwrap()
    }

    fn verify_all_copies(&self) -> Vec<Value> {
        let copies = self.list_copies();
        for id in copies.iter().map(|copy| &copy["id"]) {
            TestCluster::new().run_command(&format!("backup verify {self} --snapshot {id}"));
        }
        copies
    }

    fn restore_cluster(&self, id: &Value) -> TestCluster {
        let cluster = TestCluster::new();
        cluster.run_command(&format!("backup restore {self} --snapshot {id}"));
        cluster.run_command("up --detach");
        cluster
    }

    #[track_caller]
    fn assert_newest_copy_equals(&self, idle_cluster: &TestCluster) {
        let restored = self.restore_cluster(&self.list_copies().pop().unwrap()["id"]);
        assert!(export_contents(&restored) == export_contents(idle_cluster));
    }
}

/// Creates a snapshot, and exports it with its payloads.
fn export_contents(cluster: &TestCluster) -> String {
    cluster.run_command(&format!("snapshot export {}", cluster.run_json("snapshot create")["id"]))
}

pub(crate) fn get_leader_status(cluster: &TestCluster) -> ClusterStatus {
    let cluster = Cluster::open(cluster.get_directory()).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { cluster.connect_admin().await?.get_status().await }).unwrap()
}

fn wait_until_idle(cluster: &TestCluster) {
    wait_until(|| get_leader_status(cluster).is_idle);
}

/// Pushes twice, deletes the cluster, and continues the world in clusters of other sizes.
fn check_disaster_recovery(location: &str) {
    let original = TestCluster::start("");
    let [payer, payee] = original.find_characters();
    // The copy then has a higher connection id than the first that a new leader issues.
    (0..3).for_each(|_| drop(original.connect_player(&payer)));
    let player = original.connect_player(&payer);
    player.pay_durably(&payee, 3);
    original.run_command("snapshot create");
    let first = original.run_json(&format!("backup push {location}"));
    player.pay_durably(&payee, 4);
    let id = original.run_json("snapshot create --name last")["id"].take();
    let second = original.run_json(&format!("backup push {location}"));
    assert_eq!(second["snapshots"], Value::from(vec![id.clone()]));
    assert!(first["uploaded_bytes"].as_u64() > Some(0), "{first}");
    assert_eq!(original.run_json(&format!("backup push {location}"))["uploaded_bytes"], 0);
    let expected = original.run_json(&format!("snapshot verify {id}"));
    player.pay_durably(&payee, 5);
    let lost_item = player.mint_item();
    drop((player, original));

    let actual = get_totals(&TestCluster::new().run_json(&format!("backup verify {location}")));
    assert_eq!(actual, get_totals(&expected));

    let (mut items, mut generations) = (BTreeSet::from([lost_item]), BTreeSet::new());
    let mut newest_id = id.as_u64().unwrap();
    for (server_count, machine_count) in [(2, 3), (7, 5)] {
        let cluster = TestCluster::new();
        let options = format!("--servers {server_count} --set cluster.machines={machine_count}");
        cluster.run_command(&format!("backup restore {location} --snapshot {id} {options}"));
        cluster.run_command("up --detach");
        let world = cluster.export_world();
        let servers: BTreeSet<_> = world.iter().filter_map(|r| r["server"].as_str()).collect();
        assert_eq!(servers.len(), server_count);
        assert_eq!((cluster.get_gold_gain(&payer), cluster.get_gold_gain(&payee)), (-7, 7));

        let player = cluster.connect_player(&payer);
        player.pay_durably(&payee, 1);
        assert!(items.insert(player.mint_item()), "an item id was reused");
        let snapshot = cluster.run_json("snapshot create");
        assert!(generations.insert(snapshot["generation"].as_u64()), "{snapshot}");
        assert!(snapshot["id"].as_u64().unwrap() > newest_id + (1 << 31), "{snapshot}");
        newest_id = snapshot["id"].as_u64().unwrap();

        cluster.run_command("down");
        cluster.run_command("up --detach");
        assert_eq!(cluster.get_gold_gain(&payee), 8);
        cluster.run_command(&format!("snapshot verify {newest_id}"));
        if server_count == 7 {
            cluster.run_command(&format!("backup push {location} --take-over"));
            cluster.run_command(&format!("backup prune {location} --keep 1 --keep-daily 0"));
            let copies = cluster.run_json(&format!("backup list {location}"));
            assert_eq!((copies.as_array().unwrap().len(), &copies[0]["id"]), (2, &id));
            cluster.run_command(&format!("backup verify {location} --snapshot {id}"));
            cluster.run_command(&format!("backup verify {location}"));
        }
    }
}

#[test]
fn clusters_from_two_copies_of_a_backup_share_no_id_even_in_one_generation() {
    let original = TestCluster::start("");
    let [character, _] = original.find_characters();
    let backup = tempfile::tempdir().unwrap();
    original.run_command("snapshot create");
    original.run_command(&format!("backup push {}", backup.path().display()));
    drop(original);
    let [first, second] = [(); 2].map(|()| {
        let cluster = TestCluster::new();
        cluster.run_command(&format!("backup restore {}", backup.path().display()));
        // The other copy has no record of this restore.
        std::fs::remove_dir_all(backup.path().join("origins")).unwrap();
        // The worst case: one cluster has rolled back until it reached the other's generation.
        let path = cluster.get_directory().join("origin.json");
        let mut origin: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        origin["restore"]["generation"] = 2_000.into();
        std::fs::write(path, origin.to_string()).unwrap();
        cluster.run_command("up --detach");
        let player = cluster.connect_player(&character);
        BTreeSet::from_iter((0..8).map(|_| player.mint_item()))
    });
    assert!(first.is_disjoint(&second), "{first:?} and {second:?}");
}

fn get_totals(verification: &Value) -> [Value; 5] {
    ["id", "object_count", "item_count", "gold_supply", "in_flight_count"]
        .map(|key| verification[key].clone())
}

#[test]
fn a_world_is_rebuilt_from_a_directory() {
    let directory = tempfile::tempdir().unwrap();
    check_disaster_recovery(directory.path().to_str().unwrap());
}

#[test]
#[ignore = "needs an S3-compatible server; scripts/test-s3 starts one"]
fn a_world_is_rebuilt_from_s3() {
    let credentials = std::env::var("WORLDCUT_TEST_S3_CREDENTIALS").unwrap();
    check_disaster_recovery(&format!("s3://worldcut/test --s3-credentials {credentials}"));
    follow::check_followed_site_loss(&format!(
        "s3://worldcut/follow --s3-credentials {credentials}"
    ));
}

/// Lists the layer files that end at snapshot `id`.
fn list_layers(backup: &Path, id: &Value) -> Vec<PathBuf> {
    let list = |path: PathBuf| path.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let layers = list(backup.join("layers")).flat_map(list).flat_map(list);
    layers.filter(|path| path.to_str().unwrap().contains(&format!("-{id}."))).collect()
}

#[test]
fn a_push_is_incremental_and_resumes_and_damage_is_found() {
    let cluster = TestCluster::start(IDLE_OPTIONS);
    let leader = get_leader_status(&cluster).leader;
    wait_until_idle(&cluster);
    let directory = tempfile::tempdir().unwrap();
    let (backup, location) = (directory.path(), directory.path().display());
    let push = || cluster.run_json(&format!("backup push {location}"));
    push();
    let id = cluster.run_json("snapshot create")["id"].take();
    let is_base = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with("0-");
    // After a change of the leader, a push also copies one later snapshot. This verifies and deletes
    // that copy, and returns the bytes that the push has uploaded besides it.
    let push_up_to_id = || {
        let report = push();
        let mut byte_count = report["uploaded_bytes"].as_u64().unwrap();
        let copied_ids = report["snapshots"].as_array().unwrap().iter();
        let mut later_ids = copied_ids.filter(|it| it.as_u64() > id.as_u64());
        if let Some(later_id) = later_ids.next() {
            assert_eq!(later_ids.next(), None, "{report}");
            assert_ne!(get_leader_status(&cluster).leader, leader, "{report}");
            cluster.run_command(&format!("backup verify {location} --snapshot {later_id}"));
            std::fs::remove_file(backup.join(format!("snapshots/{later_id}.json"))).unwrap();
            for layer in list_layers(backup, later_id) {
                assert!(!is_base(&layer), "{layer:?}");
                byte_count -= layer.metadata().unwrap().len();
                std::fs::remove_file(layer).unwrap();
            }
        }
        byte_count
    };
    push_up_to_id();
    let layers = list_layers(backup, &id);
    assert!(layers.len() == 16 && !layers.iter().any(is_base), "{layers:?}");

    // An interrupted push has written some layers and no manifest.
    std::fs::remove_file(&layers[0]).unwrap();
    std::fs::remove_file(backup.join(format!("snapshots/{id}.json"))).unwrap();
    // The stores may have merged the layer's deltas meanwhile, which changes its size.
    let uploaded_bytes = push_up_to_id();
    assert_eq!(BTreeSet::from_iter(&list_layers(backup, &id)), BTreeSet::from_iter(&layers));
    assert_eq!(uploaded_bytes, layers[0].metadata().unwrap().len());
    cluster.run_command(&format!("backup verify {location} --snapshot {id}"));

    let mut bytes = std::fs::read(&layers[1]).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(&layers[1], bytes).unwrap();
    cluster.expect_error(&format!("backup verify {location}"), "checksum");
    let restored = TestCluster::new();
    restored
        .expect_error(&format!("backup restore {location} --set cluster.servers=2"), "--servers");
    restored.expect_error(&format!("backup restore {location} --servers 17"), "16 shards");
    restored.run_command(&format!("backup restore {location}"));
    restored.expect_error("up --detach", "cannot import shard");

    cluster.expect_error(&format!("backup restore {location}"), "has a cluster");
    cluster.expect_error(&format!("backup verify {location} --snapshot 1"), "no snapshot 1");
    cluster.expect_error("backup push s3://bucket/world", "--s3-credentials");
    TestCluster::start("").expect_error(&format!("backup push {location}"), "another cluster's");
}
