//! Backups of a cluster whose `worldcut.toml` has a typo.

use std::fs;

use super::{IDLE_OPTIONS, TestBackup};
use crate::support::TestCluster;

const MISSPELLED_SECTION: &str = "[snapshots]\ninterval_ms = 70\n";
const UNKNOWN_PARAMETER: &str = "[wrold]\nobjects = 1\n";

/// Omits the default that a restore adds to `[cluster]`.
fn read_config(cluster: &TestCluster) -> String {
    let text = fs::read_to_string(cluster.get_directory().join("worldcut.toml")).unwrap();
    text.replace("serverless_machines = 0\n", "")
}

fn write_config(cluster: &TestCluster, text: &str) {
    fs::write(cluster.get_directory().join("worldcut.toml"), text).unwrap();
}

/// Copies a new snapshot with the invalid configuration `text`, as a push does if the directory
/// has no valid version.
fn push_invalid_config(cluster: &TestCluster, backup: &TestBackup, text: &str) {
    write_config(cluster, text);
    for entry in cluster.get_directory().join("run").read_dir().unwrap().flatten() {
        if entry.file_name().to_string_lossy().contains("config") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    cluster.run_command("snapshot create");
    backup.push_from(cluster);
}

#[test]
fn a_push_copies_the_last_valid_configuration() {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    let expected = read_config(&cluster);
    write_config(&cluster, &format!("{expected}\n{UNKNOWN_PARAMETER}"));
    backup.push_from(&cluster);
    let restored = TestCluster::new();
    restored.run_command(&format!("backup restore {backup}"));
    assert_eq!(read_config(&restored), expected);
}

#[test]
fn a_copy_with_an_invalid_configuration_is_restored() {
    let cluster = TestCluster::start(IDLE_OPTIONS);
    let valid = read_config(&cluster);
    let restore_cluster = |backup: &TestBackup| {
        let restored = TestCluster::new();
        restored.run_command(&format!("backup restore {backup}"));
        restored
    };
    let [with_earlier_copy, misspelled, unknown] = [(); 3].map(|()| TestBackup::new());
    with_earlier_copy.push_from(&cluster);
    push_invalid_config(&cluster, &with_earlier_copy, &format!("{valid}\n{UNKNOWN_PARAMETER}"));
    assert_eq!(read_config(&restore_cluster(&with_earlier_copy)), valid);

    push_invalid_config(&cluster, &misspelled, &format!("{valid}\n{MISSPELLED_SECTION}"));
    assert_eq!(read_config(&restore_cluster(&misspelled)), valid);

    push_invalid_config(&cluster, &unknown, &format!("{valid}\n{UNKNOWN_PARAMETER}"));
    let restored = restore_cluster(&unknown);
    restored.expect_error("up --detach", "wrold");
    write_config(&restored, &valid);
    restored.run_command("up --detach");
}

#[test]
fn a_clone_does_not_advertise_the_originals_gateways() {
    let (cluster, backup) = (
        TestCluster::start("--set gateway.public_url=ws://127.0.0.1:1/old-{index}"),
        TestBackup::new(),
    );
    backup.push_from(&cluster);
    let restore_config = |options: &str| {
        let restored = TestCluster::new();
        restored.run_command(&format!("backup restore {backup} {options}"));
        std::fs::read_to_string(restored.get_directory().join("worldcut.toml")).unwrap()
    };
    assert!(!restore_config("--clone").contains("old-"));
    assert!(
        restore_config("--clone --set gateway.public_url=ws://127.0.0.1:1/new").contains("/new")
    );
    assert!(restore_config("").contains("old-"));
}
