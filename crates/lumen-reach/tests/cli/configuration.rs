//! Edits of `worldcut.toml` while the cluster runs.

use crate::support::{TestCluster, wait_until};

#[test]
fn a_typo_is_refused_by_up_and_disables_nothing_else() {
    let cluster = TestCluster::start("");
    let path = cluster.get_directory().join("worldcut.toml");
    let valid_text = std::fs::read_to_string(&path).unwrap();
    for (text, expected) in [
        (format!("{valid_text}\n[snapshot\n"), "[snapshot"),
        (format!("{valid_text}\n[snapshot]\ninterval_sm = 50\n"), "interval_sm"),
        (valid_text.replace("payload_sigma", "payload_simga"), "payload_simga"),
    ] {
        std::fs::write(&path, text).unwrap();
        cluster.expect_error("up --detach", expected);
        let output = cluster.build_command("status").output().unwrap();
        assert!(String::from_utf8(output.stderr).unwrap().contains(expected));
        let old_pid = cluster.get_node("server-1")["pid"].take();
        cluster.kill_nodes(|node| node["name"] == "server-1");
        wait_until(|| cluster.get_node("server-1")["pid"] != old_pid);
        cluster.run_command("snapshot create");
    }
    assert!(cluster.run_json("down")["final_snapshot"].is_u64());
}
