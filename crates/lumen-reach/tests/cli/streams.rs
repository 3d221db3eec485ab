//! Commands whose standard streams are redirected.

use std::fs::File;
use std::io::Read;
use std::process::{Command, Stdio};

use crate::support::{TestCluster, expect_failure, expect_success};

#[test]
fn a_closed_pipe_does_not_change_the_exit_status() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let id = cluster.run_json("snapshot create")["id"].take();
    let run_without_reader = |verb| {
        let (_, writer) = std::io::pipe().unwrap();
        cluster.build_command(&format!("snapshot {verb} {id}")).stdout(writer).output().unwrap()
    };
    expect_success(run_without_reader("verify"));
    expect_success(run_without_reader("export"));
    cluster.run_command("node stop store-1");
    cluster.run_command("node stop store-2");
    expect_failure(run_without_reader("verify"), "fails verification");
}

#[test]
fn a_restore_asks_on_a_terminal_although_its_output_is_redirected() {
    let cluster = TestCluster::start("--set cluster.machines=1");
    let id = cluster.run_json("snapshot create")["id"].take();
    let restore = cluster.build_command(&format!("snapshot restore {id}"));
    // Without a controlling terminal, the question goes to standard error.
    let mut command = Command::new("setsid");
    command.arg(restore.get_program()).args(restore.get_args());
    command.stdin(File::open("/dev/ptmx").unwrap()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut question = String::new();
    child.stderr.take().unwrap().take(12).read_to_string(&mut question).unwrap();
    child.kill().unwrap();
    child.wait().unwrap();
    assert_eq!(question, "This revokes");
    assert_eq!(cluster.run_json("status")["generation"], 1);
}
