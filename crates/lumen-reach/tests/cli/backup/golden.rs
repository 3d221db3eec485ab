//! One backup of each format, from `scripts/write-golden-backup`. Never edit or remove one.

use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use super::{TestBackup, export_contents};
use crate::support::{TestCluster, copy_directory};

const NAMES: &[&str] = &["base", "delta", "restored"];

fn copy_golden_backup(name: &str) -> (PathBuf, TestBackup) {
    let source =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/cli/backup/golden/{name}"));
    let backup = TestBackup::new();
    copy_directory(&source.join("backup/."), backup.0.path());
    (source, backup)
}

/// The snapshots are a base, a delta, and a change after a restore of the base.
fn check_golden_backup(name: &str, expected_names: &[&str]) {
    let (source, backup) = copy_golden_backup(name);
    let mut copies = backup.verify_all_copies();
    copies.retain(|copy| copy["name"].is_string());
    let names: Vec<_> = copies.iter().map(|copy| copy["name"].as_str().unwrap()).collect();
    assert_eq!(names, expected_names);

    let restore_copy = |index: usize| -> TestCluster {
        let cluster = backup.restore_cluster(&copies[index]["id"]);
        let expected = std::fs::read_to_string(source.join(format!("{}.jsonl", names[index])));
        assert_eq!(export_contents(&cluster), expected.unwrap());
        cluster
    };
    drop(restore_copy(1));
    let cluster = restore_copy(names.len() - 1);
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, 3);
    let id = cluster.run_json("snapshot create")["id"].take();
    let report = cluster.run_json(&format!("backup push {backup} --take-over"));
    assert!(report["snapshots"].as_array().unwrap().contains(&id));
    backup.prune_old_copies();
    let names = Vec::from_iter(backup.verify_all_copies().iter().map(|it| it["name"].clone()));
    let expected = expected_names.iter().map(|name| Value::from(*name)).chain([Value::Null]);
    assert_eq!(names, Vec::from_iter(expected));
}

#[test]
fn a_backup_of_format_1_restores_whole_and_takes_further_pushes() {
    check_golden_backup("format-1", NAMES);
}

#[test]
fn a_backup_of_format_2_restores_whole_and_takes_further_pushes() {
    check_golden_backup("format-2", NAMES);
}

#[test]
fn a_backup_with_blocks_of_format_2_restores_whole_and_takes_further_pushes() {
    check_golden_backup("format-2-blocks-2", NAMES);
}

#[test]
fn a_backup_with_blocks_of_format_3_restores_whole_and_takes_further_pushes() {
    check_golden_backup("format-2-blocks-3", &["base", "delta", "before-restore-of-4", "restored"]);
}

#[test]
fn a_backup_with_blocks_of_format_4_restores_whole_and_takes_further_pushes() {
    check_golden_backup("format-2-blocks-4", &["base", "delta", "before-restore-of-4", "restored"]);
}

#[test]
fn a_backup_with_blocks_of_format_5_restores_whole_and_takes_further_pushes() {
    check_golden_backup("format-2-blocks-5", &["base", "delta", "before-restore-of-4", "restored"]);
}

#[test]
fn the_segments_and_the_ban_of_a_backup_with_blocks_of_format_5_are_restored() {
    check_golden_segments("format-2-blocks-5-segments");
}

#[test]
fn the_segments_and_the_ban_of_a_backup_with_blocks_of_format_6_are_restored() {
    check_golden_segments("format-2-blocks-6");
}

#[test]
fn a_backup_with_blocks_of_format_6_restores_whole_and_takes_further_pushes() {
    check_golden_backup("format-2-blocks-6", &["base", "delta", "before-restore-of-9", "restored"]);
}

fn check_golden_segments(name: &str) {
    let (source, backup) = copy_golden_backup(name);
    let cluster = TestCluster::new();
    cluster.run_command(&format!("backup verify {backup}"));
    cluster.run_command(&format!("backup restore {backup}"));
    cluster.run_command("up --detach");
    let expected = std::fs::read_to_string(source.join("followed.jsonl")).unwrap();
    assert_eq!(export_contents(&cluster), expected);
    assert_eq!(cluster.run_json("player bans"), json!(["1638400"]));
}
