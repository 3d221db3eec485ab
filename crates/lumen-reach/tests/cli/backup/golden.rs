//! One backup of each format, from `scripts/write-golden-backup`. Never edit or remove one.

use std::path::Path;

use serde_json::Value;

use super::{TestBackup, export_contents};
use crate::support::{TestCluster, copy_directory};

/// From blocks of format 3 on, the copy that the restore has replaced has a name too.
fn is_replaced(name: &Value) -> bool {
    name.as_str().is_some_and(|name| name.starts_with("before-restore-of-"))
}

/// The snapshots are a base, a delta, and a change after a restore of the base.
fn check_golden_backup(name: &str) {
    let source =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/cli/backup/golden/{name}"));
    let backup = TestBackup::new();
    copy_directory(&source.join("backup/."), backup.0.path());
    let mut copies = backup.verify_all_copies();
    copies.retain(|copy| copy["name"].is_string() && !is_replaced(&copy["name"]));
    let names: Vec<_> = copies.iter().map(|copy| copy["name"].as_str().unwrap()).collect();
    assert_eq!(names, ["base", "delta", "restored"]);

    let restore_copy = |index: usize| -> TestCluster {
        let cluster = backup.restore_cluster(&copies[index]["id"]);
        let expected = std::fs::read_to_string(source.join(format!("{}.jsonl", names[index])));
        assert_eq!(export_contents(&cluster), expected.unwrap());
        cluster
    };
    drop(restore_copy(1));
    let cluster = restore_copy(2);
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, 3);
    let id = cluster.run_json("snapshot create")["id"].take();
    let report = cluster.run_json(&format!("backup push {backup} --take-over"));
    assert!(report["snapshots"].as_array().unwrap().contains(&id));
    backup.prune_old_copies();
    let mut names = Vec::from_iter(backup.verify_all_copies().iter().map(|it| it["name"].clone()));
    names.retain(|name| !is_replaced(name));
    assert_eq!(names, ["base".into(), "delta".into(), "restored".into(), Value::Null]);
}

#[test]
fn a_backup_of_format_1_restores_whole_and_takes_further_pushes() {
    check_golden_backup("format-1");
}

#[test]
fn a_backup_of_format_2_restores_whole_and_takes_further_pushes() {
    check_golden_backup("format-2");
}

#[test]
fn a_backup_with_blocks_of_format_2_restores_whole_and_takes_further_pushes() {
    check_golden_backup("format-2-blocks-2");
}

#[test]
fn a_backup_with_blocks_of_format_3_restores_whole_and_takes_further_pushes() {
    check_golden_backup("format-2-blocks-3");
}
