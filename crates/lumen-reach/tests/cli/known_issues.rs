//! Open bugs of the commands. Each test asserts the correct behaviour, and is expected to fail.

use crate::support::TestCluster;

/// An interrupted removal of an earlier release left neither a record nor a revocation.
#[test]
#[should_panic(expected = "the name of a removed machine is used again")]
fn known_issue_a_name_stays_unused_after_a_removal_that_left_no_record() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let removed = cluster.run_json("machine add")["name"].take();
    cluster.run_command(&format!("machine remove {}", removed.as_str().unwrap()));
    cluster.run_command("down");
    let directory = cluster.get_directory();
    for index in 0..3 {
        std::fs::remove_dir_all(directory.join(format!("data/manager-{index}"))).unwrap();
    }
    for name in ["credentials/trust.json", "trust-copy.json"] {
        _ = std::fs::remove_file(directory.join(name));
    }
    cluster.run_command("up --detach --no-wait");
    cluster.run_command("manager recover");
    let added = cluster.run_json("machine add")["name"].take();
    assert_ne!(added, removed, "the name of a removed machine is used again");
}
