//! `backup restore --clone`.

use std::process::Command;

use super::{IDLE_OPTIONS, TestBackup, export_contents};
use crate::support::{TestCluster, expect_success};

#[test]
fn a_staging_clone_runs_and_never_changes_the_backup() {
    let (production, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    backup.push_from(&production);
    let list_files = || {
        let mut command = Command::new("find");
        expect_success(command.arg(backup.0.path()).args(["-printf", "%p %C@\n"]).output().unwrap())
    };
    let (expected, clone) = (list_files(), TestCluster::new());
    clone.run_command(&format!("backup restore {backup} --clone"));
    clone.run_command("up --detach");
    assert!(export_contents(&clone) == export_contents(&production));
    let [payer, payee] = clone.find_characters();
    clone.connect_player(&payer).pay_durably(&payee, 3);
    for option in ["", "--take-over"] {
        clone.expect_error(&format!("backup push {backup} {option}"), "another cluster's");
    }
    assert_eq!(list_files(), expected);

    let own_backup = TestBackup::new();
    clone.run_command("snapshot create");
    own_backup.push_from(&clone);
    own_backup.assert_newest_copy_equals(&clone);
}
