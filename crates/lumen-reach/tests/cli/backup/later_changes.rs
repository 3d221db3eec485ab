//! What happens to a cluster after a snapshot was copied, and must still reach the backup.

use std::fs;

use serde_json::Value;

use super::{IDLE_OPTIONS, TestBackup, get_leader_status, wait_until_idle};
use crate::support::{TestCluster, wait_until};

#[test]
fn a_copy_gets_the_name_that_a_restore_gives_its_snapshot() {
    check_push_after_restore_from_last_store(|_| {});
}

#[test]
fn a_cluster_is_no_clone_if_its_last_store_was_unknown_to_the_leader_at_the_previous_push() {
    check_push_after_restore_from_last_store(|cluster| {
        for verb in ["stop", "start"] {
            (0..3).for_each(|index| {
                drop(cluster.run_command(&format!("node {verb} manager-{index}")))
            });
        }
    });
}

/// Stops store-2, calls `before_push`, and pushes. Then restores an older snapshot from store-2,
/// after the other stores have lost their disks, and pushes again.
fn check_push_after_restore_from_last_store(before_push: impl FnOnce(&TestCluster)) {
    let options = "--set cluster.machines=3 --set snapshot.interval_ms=300000";
    let (cluster, backup) = (TestCluster::start(options), TestBackup::new());
    let old_id = cluster.run_json("snapshot create")["id"].take();
    cluster.run_command(&format!("snapshot verify {old_id}"));
    cluster.run_command("node stop store-2");
    before_push(&cluster);
    // With one store no further snapshot completes, so the copied one stays the newest.
    let replaced_id = loop {
        let id = cluster.run_json("snapshot create")["id"].take();
        cluster.run_command("node stop store-0");
        backup.push_from(&cluster);
        if id == get_leader_status(&cluster).newest_complete_snapshot {
            break id;
        }
        cluster.run_command("node start store-0");
    };
    // A running world would get a new snapshot before the restore, so this one is blocked.
    for node in ["store-1", "server-0"] {
        cluster.run_command(&format!("node stop {node}"));
    }
    for store in ["store-0", "store-1"] {
        fs::remove_dir_all(cluster.get_directory().join("data").join(store)).unwrap();
    }
    (0..3).for_each(|index| drop(cluster.run_command(&format!("node start store-{index}"))));
    let is_blocked = |status: Value| status["reason"].to_string().contains("no store can supply");
    wait_until(|| is_blocked(cluster.run_json("status")));
    cluster.run_command(&format!("snapshot restore {old_id}"));
    let name = format!("before-restore-of-{old_id}");
    let find_named = |snapshots: &[Value]| {
        snapshots.iter().find(|it| it["name"] == *name).map(|it| it["id"].clone())
    };
    let expected = find_named(cluster.run_json("snapshot list").as_array().unwrap());
    assert_eq!(expected, Some(replaced_id));
    backup.push_from(&cluster);
    backup.prune_old_copies();
    assert_eq!(find_named(&backup.verify_all_copies()), expected);
}

#[test]
fn a_restored_cluster_keeps_an_operators_quarantine() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    wait_until_idle(&cluster);
    let id = backup.push_from(&cluster)["snapshots"][0].take();
    cluster.run_command("handler quarantine Loot");
    backup.push_from(&cluster);
    let get_quarantined =
        |it: &TestCluster| get_leader_status(it).placement.unwrap().quarantined.clone();
    let expected = get_quarantined(&cluster);
    assert_eq!(expected.len(), 1);
    assert_eq!(get_quarantined(&backup.restore_cluster(&id)), expected);
}

#[test]
fn a_restored_cluster_keeps_a_ban_from_after_its_snapshot() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    wait_until_idle(&cluster);
    let [banned, other] = cluster.find_characters();
    let id = backup.push_from(&cluster)["snapshots"][0].take();
    cluster.run_command(&format!("player ban {}", banned["id"].as_str().unwrap()));
    backup.push_from(&cluster);
    let restored = backup.restore_cluster(&id);
    assert_eq!([banned, other].map(|it| restored.find_refusal(&it).is_some()), [true, false]);
}

/// Returns a cluster, one that was restored from its backup, that backup, and the id of its newest
/// copy, which is the first cluster's and above the second's ids.
fn push_past_restored_cluster() -> (TestCluster, TestCluster, TestBackup, Value) {
    let (original, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    let base_id = original.run_json("snapshot create")["id"].take();
    backup.push_from(&original);
    let restored = TestCluster::new();
    let generation = restored.run_json(&format!("backup restore {backup}"))["generation"].take();
    // The new cluster's ids start below the least that a restore of the original skips to.
    let claim_path = backup.0.path().join(format!("origins/{generation}.json"));
    let mut origin: Value = serde_json::from_slice(&fs::read(&claim_path).unwrap()).unwrap();
    origin["restore"]["first_epoch"] = (1 << 29).into();
    for path in [claim_path, restored.get_directory().join("origin.json")] {
        fs::write(path, origin.to_string()).unwrap();
    }
    restored.run_command("up --detach");
    original.run_command(&format!("snapshot restore {base_id}"));
    let displaced_id = original.run_json("snapshot create --name late")["id"].take();
    backup.push_from(&original);
    (original, restored, backup, displaced_id)
}

#[test]
fn a_manifest_that_a_paused_push_writes_after_a_take_over_does_not_undo_it() {
    let (original, restored, backup, late_id) = push_past_restored_cluster();
    // The push has written its marker and listed the manifests.
    let path = backup.0.path().join(format!("snapshots/{late_id}.json"));
    let manifest = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    fs::write(backup.0.path().join(format!("pending/{late_id}.0123456789abcdef")), "").unwrap();
    restored.run_command(&format!("backup push {backup} --take-over"));
    let expected = backup.list_copies();

    fs::write(path, manifest).unwrap();
    assert_eq!(backup.list_copies(), expected);
    original.expect_error(&format!("backup push {backup}"), "another cluster's");
    restored.run_command("snapshot create");
    backup.push_from(&restored);
    backup.prune_old_copies();
    restored.run_command(&format!("backup verify {backup} --compare"));
}

#[test]
fn only_an_operator_ends_a_fence() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    backup.push_from(&cluster);
    let id = cluster.run_json("snapshot create --name fenced")["id"].take();
    fs::create_dir_all(backup.0.path().join("fences")).unwrap();
    fs::write(backup.0.path().join(format!("fences/{id}.json")), "{}").unwrap();
    cluster.expect_error(&format!("backup push {backup}"), &format!("fences/{id}.json excludes"));
    fs::remove_dir_all(backup.0.path().join("fences")).unwrap();
    backup.push_from(&cluster);
    backup.restore_cluster(&id);
}

#[test]
fn a_take_over_displaces_the_copies_whose_ids_have_passed_the_new_clusters() {
    let (original, restored, backup, displaced_id) = push_past_restored_cluster();
    let generation = restored.run_json("status")["generation"].take();
    restored.expect_error(&format!("backup push {backup}"), "--take-over");
    restored.run_command(&format!("backup push {backup} --take-over"));
    original.expect_error(&format!("backup push {backup}"), "another cluster's");
    backup.prune_old_copies();
    assert!(
        backup.verify_all_copies().pop().unwrap()["generation"].as_u64() >= generation.as_u64()
    );
    restored.run_command(&format!("backup verify {backup} --snapshot {displaced_id}"));
}
