//! Backups under damage, forked histories and concurrent commands.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use serde_json::Value;
use worldcut_protocol::archive::{Block, LayerWriter, Tail};
use worldcut_protocol::codec;
use worldcut_protocol::protocol::admin::ClusterState;

use super::{
    IDLE_OPTIONS, TestBackup, export_contents, get_leader_status, list_layers, wait_until_idle,
};
use crate::support::{TestCluster, WORKLOAD, copy_directory, expect_success, wait_until};

/// Flips a bit as a failing medium does, without a change to the file's metadata.
pub(super) fn corrupt_silently(path: &Path) {
    let (mut bytes, time) = (fs::read(path).unwrap(), path.metadata().unwrap().modified().unwrap());
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    File::options().write(true).open(path).unwrap().set_modified(time).unwrap();
}

fn pay_gold(cluster: &TestCluster, amount: u64) {
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, amount);
}

#[test]
fn a_damaged_layer_stops_prune_until_a_push_has_replaced_its_chain() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    let base_id = backup.push_from(&cluster)["snapshots"][0].take();
    let bases = list_layers(backup.0.path(), &base_id);
    let faults: [fn(&Path); 3] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, "").unwrap(),
        corrupt_silently,
    ];
    for (index, damage_file) in faults.into_iter().enumerate() {
        cluster.run_command("snapshot create");
        backup.push_from(&cluster);
        damage_file(&bases[index]);
        let copies = backup.list_copies();
        cluster.expect_error(&format!("backup prune {backup} --keep 1"), "nothing is deleted");
        assert_eq!(backup.list_copies(), copies);
        // The others are repaired without a new snapshot.
        if index == 0 {
            cluster.run_command("snapshot create");
        }
        let warnings = backup.push_from(&cluster)["warnings"].to_string();
        assert!(warnings.contains("has 1 unreadable shard"), "{warnings}");
        backup.prune_old_copies();
        assert_eq!(backup.verify_all_copies().len(), 1);
    }
    backup.assert_newest_copy_equals(&cluster);
}

#[test]
fn a_damaged_manifest_affects_only_its_own_snapshot() {
    let (cluster, backup) = (TestCluster::start(""), TestBackup::new());
    let ids = ["--name kept", "", "", ""]
        .map(|name| cluster.run_json(&format!("snapshot create {name}"))["id"].take());
    backup.push_from(&cluster);
    let [first, .., last] = ids.each_ref().map(|id| format!("{backup}/snapshots/{id}.json"));
    let original = fs::read_to_string(&first).unwrap();
    fs::write(&first, original.replace("seed = 5", "seed = 4")).unwrap();
    fs::write(&last, "{").unwrap();

    cluster.expect_error(&format!("backup verify {backup} --snapshot {}", ids[0]), "checksum");
    TestCluster::new().expect_error(&format!("backup restore {backup}"), "--snapshot");
    assert_eq!(backup.prune_old_copies()["warnings"].as_array().unwrap().len(), 2);
    let listed: Vec<_> = backup.verify_all_copies().iter().map(|it| it["id"].clone()).collect();
    assert_eq!(listed, ids[2..3]);
    TestCluster::new().run_command(&format!("backup restore {backup} --snapshot {}", ids[2]));

    assert_eq!(backup.push_from(&cluster)["snapshots"][0], ids[3]);
    fs::write(&first, original).unwrap();
    assert_eq!(backup.verify_all_copies().len(), 3);
}

#[test]
fn a_comparison_with_the_stores_finds_a_difference_that_passes_the_recount() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    wait_until_idle(&cluster);
    let id = cluster.run_json("snapshot create")["id"].take();
    backup.push_from(&cluster);
    let verify = format!("backup verify {backup} --snapshot {id}");
    cluster.run_command(&format!("{verify} --compare"));

    let path = &list_layers(backup.0.path(), &id)[0];
    let read_layer = |path: &Path| codec::decode::<Vec<Block>>(&fs::read(path).unwrap()).unwrap();
    // A delta may store only a part of its tail, so the shard's earlier layers are needed too.
    let entries = path.parent().unwrap().read_dir().unwrap();
    let mut chain = Vec::from_iter(entries.flat_map(|it| read_layer(&it.unwrap().path())));
    chain.sort_by_key(|block| (block.layer.to, block.index));
    let mut tail = Tail::default();
    chain.iter().filter_map(|it| it.read_tail().unwrap()).for_each(|it| it.apply_to(&mut tail));
    let mut blocks = read_layer(path);
    let block = blocks.last_mut().unwrap();
    tail.summary.counters.objects += 1;
    *block = LayerWriter::new(block.layer).finish(&tail);
    fs::write(path, codec::encode(&blocks)).unwrap();
    cluster.run_command(&verify);
    cluster.expect_error(&format!("{verify} --compare"), "differs from the cluster's");
}

#[test]
fn a_cluster_that_returns_to_a_disk_image_is_refused() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    backup.push_from(&cluster);
    cluster.run_command("down");
    let image = TestCluster::new();
    copy_directory(&cluster.get_directory(), &image.get_directory());
    cluster.run_command("up --detach");
    pay_gold(&cluster, 3);
    let expected = export_contents(&cluster);
    backup.push_from(&cluster);
    cluster.stop_nodes();

    image.run_command("up --detach");
    image.run_command("snapshot create");
    image.expect_error(&format!("backup push {backup}"), "not in this cluster's history");
    drop(image);
    let newest = backup.verify_all_copies().pop().unwrap();
    assert_eq!(export_contents(&backup.restore_cluster(&newest["id"])), expected);
}

#[test]
fn a_restored_cluster_takes_over_the_location_only_on_request() {
    let (original, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    let push_new_snapshot = |cluster: &TestCluster| {
        let id = cluster.run_json("snapshot create")["id"].take();
        assert!(backup.push_from(cluster)["snapshots"].as_array().unwrap().contains(&id));
        id
    };
    let restored = backup.restore_cluster(&push_new_snapshot(&original));
    restored.expect_error(&format!("backup push {backup}"), "--take-over");
    push_new_snapshot(&original);

    let original_count = backup.list_copies().len();
    let take_over = format!("backup push {backup} --take-over");
    restored.run_command(&take_over);
    push_new_snapshot(&restored);
    original.expect_error(&take_over, "another location");

    // Deleting the new cluster's manifests undoes a mistaken takeover.
    for copy in &backup.list_copies()[original_count..] {
        fs::remove_file(format!("{backup}/snapshots/{}.json", copy["id"])).unwrap();
    }
    push_new_snapshot(&original);
    restored.expect_error(&format!("backup push {backup}"), "--take-over");
    backup.verify_all_copies();
}

#[test]
fn a_second_world_with_the_same_credentials_is_refused() {
    let (cluster, clone, backup) = (TestCluster::new(), TestCluster::new(), TestBackup::new());
    let hosts = ["127.0.0.1"; 4].join(",");
    cluster.run_command(&format!("init --workload {WORKLOAD} --hosts {hosts}"));
    copy_directory(&cluster.get_directory(), &clone.get_directory());
    cluster.run_command("up --detach");
    backup.push_from(&cluster);
    cluster.stop_nodes();
    clone.run_command("up --detach");
    clone.expect_error(&format!("backup push {backup}"), "another cluster's");
}

#[test]
fn the_last_changes_of_an_idle_world_are_copied_once() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    pay_gold(&cluster, 3);
    wait_until_idle(&cluster);
    backup.push_from(&cluster);
    assert_eq!(backup.push_from(&cluster)["snapshots"], Value::Array(Vec::new()));
    backup.assert_newest_copy_equals(&cluster);
}

#[test]
fn the_age_of_an_idle_worlds_backup_starts_at_each_push_and_survives_a_restart() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    wait_until_idle(&cluster);
    assert_eq!(get_leader_status(&cluster).backup_age_ms, None);
    backup.push_from(&cluster);
    let start = Instant::now();
    backup.push_from(&cluster);
    let age_ms = get_leader_status(&cluster).backup_age_ms.unwrap();
    assert!(u128::from(age_ms) <= start.elapsed().as_millis(), "{age_ms}");
    cluster.run_command("down");
    cluster.run_command("up --detach");
    assert!(get_leader_status(&cluster).backup_age_ms > Some(age_ms));
}

#[test]
fn a_push_that_is_overtaken_by_a_push_and_a_prune_leaves_only_whole_copies() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    let ids = [(); 10].map(|()| cluster.run_json("snapshot create")["id"].take());
    let mut command = cluster.build_command(&format!("backup push {backup}"));
    let mut push = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let manifest = backup.0.path().join(format!("snapshots/{}.json", ids[0]));
    while !manifest.exists() && push.try_wait().unwrap().is_none() {
        std::thread::yield_now();
    }
    let mut send_signal = |signal: &str| {
        if push.try_wait().unwrap().is_none() {
            let script = format!("kill -{signal} {}", push.id());
            expect_success(Command::new("sh").args(["-c", &script]).output().unwrap());
        }
    };
    send_signal("STOP");
    // After a restore, the newest copy shares no layer with the paused push.
    cluster.run_command(&format!("snapshot restore {}", ids[0]));
    backup.push_from(&cluster);
    backup.prune_old_copies();
    send_signal("CONT");
    expect_success(push.wait_with_output().unwrap());
    backup.verify_all_copies();
}

#[test]
fn a_push_during_a_restore_waits_for_it() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    let id = cluster.run_json("snapshot create")["id"].take();
    for _ in 0..3 {
        cluster.run_command("snapshot create");
        backup.push_from(&cluster);
        let mut command = cluster.build_command(&format!("snapshot restore {id}"));
        let mut restore = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        while restore.try_wait().unwrap().is_none() {
            backup.push_from(&cluster);
        }
        expect_success(restore.wait_with_output().unwrap());
    }
    backup.verify_all_copies();
}

/// Starts an idle cluster in which each store has every shard, so that one can confirm a restore.
pub(super) fn start_three_machines() -> TestCluster {
    TestCluster::start(&format!("{IDLE_OPTIONS} --set cluster.machines=3"))
}

/// Restores snapshot `id` with two of three stores stopped, and starts them once a push has been refused.
pub(super) fn expect_push_error_during_restore(
    cluster: &TestCluster,
    backup: &TestBackup,
    id: &Value,
) {
    let change_stores = |verb: &str| {
        (1..3).for_each(|index| drop(cluster.run_command(&format!("node {verb} store-{index}"))));
    };
    // With one store, the restore starts but cannot complete its first snapshot.
    change_stores("stop");
    let mut command = cluster.build_command(&format!("snapshot restore {id}"));
    let mut restore = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until(|| {
        if let Some(status) = restore.try_wait().unwrap() {
            let error = std::io::read_to_string(restore.stderr.take().unwrap()).unwrap();
            panic!("`snapshot restore` has ended early, with {status}: {error}");
        }
        *id == get_leader_status(cluster).newest_complete_snapshot
    });
    let is_blocked = || matches!(get_leader_status(cluster).state, ClusterState::Blocked { .. });
    wait_until(is_blocked);
    cluster.expect_error(&format!("backup push {backup}"), "has not finished restoring");
    change_stores("start");
    expect_success(restore.wait_with_output().unwrap());
}

#[test]
fn a_push_during_a_restore_reports_no_fork() {
    let (cluster, backup) = (start_three_machines(), TestBackup::new());
    let id = cluster.run_json("snapshot create")["id"].take();
    cluster.run_command("snapshot create");
    backup.push_from(&cluster);
    expect_push_error_during_restore(&cluster, &backup, &id);
    backup.push_from(&cluster);
    backup.verify_all_copies();
}

#[test]
fn a_prune_deletes_only_abandoned_staging_files() {
    let backup = TestBackup::new();
    let files = [
        ("layers/cluster/0/0-1.ab#1", 3_600, false),
        ("snapshots/1.json#2", 3_600, false),
        ("snapshots/2.json#1", 0, true),
        ("snapshots/notes#draft", 3_600, true),
        ("unrelated#1", 3_600, true),
    ];
    for (name, age_s, _) in files {
        let path = backup.0.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let file = File::create(path).unwrap();
        file.set_len(10).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_secs(age_s)).unwrap();
    }
    assert_eq!(backup.prune_old_copies()["deleted_bytes"], 20);
    for (name, _, is_kept) in files {
        assert_eq!(backup.0.path().join(name).exists(), is_kept, "{name}");
    }
}
