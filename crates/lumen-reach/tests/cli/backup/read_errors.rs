//! A file of a backup that cannot be read is not taken for a missing or damaged one.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use serde_json::Value;

use super::{IDLE_OPTIONS, TestBackup};
use crate::support::{TestCluster, copy_directory};

impl TestBackup {
    fn get_manifest_path(&self, id: &Value) -> PathBuf {
        self.0.path().join(format!("snapshots/{id}.json"))
    }

    /// Runs `action` while `stat` and `open` of manifest `id` fail with `ELOOP`.
    fn run_with_read_error(&self, id: &Value, action: impl FnOnce()) {
        let path = self.get_manifest_path(id);
        let bytes = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        symlink(&path, &path).unwrap();
        action();
        fs::remove_file(&path).unwrap();
        fs::write(&path, bytes).unwrap();
    }
}

/// Pushes a named snapshot, and a newer one that shares no layer with it. Returns their ids.
fn push_independent_copies(cluster: &TestCluster, backup: &TestBackup) -> [Value; 2] {
    let first_id = cluster.run_json("snapshot create")["id"].take();
    let named_id = cluster.run_json("snapshot create --name release")["id"].take();
    backup.push_from(cluster);
    cluster.run_command(&format!("snapshot restore {first_id}"));
    backup.push_from(cluster);
    [named_id, backup.list_copies().pop().unwrap()["id"].take()]
}

#[test]
fn an_unreadable_manifest_keeps_its_layers_and_no_older_copy_replaces_it() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    let [named_id, newest_id] = push_independent_copies(&cluster, &backup);
    // It extends the chains of the named copy.
    let replaced_id = backup.list_copies().into_iter().rev().nth(1).unwrap()["id"].take();
    if replaced_id != named_id {
        fs::remove_file(backup.get_manifest_path(&replaced_id)).unwrap();
    }
    backup.run_with_read_error(&named_id, || drop(backup.prune_old_copies()));
    cluster.run_command(&format!("backup verify {backup} --snapshot {named_id}"));

    backup.run_with_read_error(&newest_id, || {
        TestCluster::new().expect_error(&format!("backup restore {backup}"), "cannot read");
        cluster.expect_error(&format!("backup push {backup}"), "cannot read");
    });
}

#[test]
fn a_prune_keeps_the_layers_of_a_push_that_is_paused_before_it_writes_its_manifest() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    let [id, newest_id] = push_independent_copies(&cluster, &backup);
    let markers = backup.0.path().join("pending");
    fs::create_dir_all(&markers).unwrap();
    assert_eq!(markers.read_dir().unwrap().count(), 0);

    let manifest = fs::read(backup.get_manifest_path(&id)).unwrap();
    for copy in backup.list_copies().iter().filter(|copy| copy["id"] != newest_id) {
        fs::remove_file(backup.get_manifest_path(&copy["id"])).unwrap();
    }
    fs::write(markers.join(format!("{id}.0")), "").unwrap();
    backup.prune_old_copies();
    fs::write(backup.get_manifest_path(&id), manifest).unwrap();
    assert_eq!(backup.verify_all_copies().len(), 2);
}

#[test]
fn a_diverged_clone_is_refused_while_the_newest_manifest_is_damaged() {
    let (cluster, clone, backup) =
        (TestCluster::start(IDLE_OPTIONS), TestCluster::new(), TestBackup::new());
    backup.push_from(&cluster);
    cluster.run_command("down");
    copy_directory(&cluster.get_directory(), &clone.get_directory());
    clone.run_command("up --detach");
    // The original's next snapshot, if its history starts below the clone's.
    let last_id = backup.list_copies().pop().unwrap()["id"].as_u64().unwrap();
    fs::write(backup.get_manifest_path(&(last_id + (1 << 29)).into()), "{").unwrap();
    clone.run_command("snapshot create");
    clone.expect_error(&format!("backup push {backup}"), "not in this cluster's history");
}
