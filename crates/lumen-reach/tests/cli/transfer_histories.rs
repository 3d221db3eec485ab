//! A consumer's copy of the transfer log, after the world has lost records that it has read.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{io, thread};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{TestCluster, WORKLOAD, copy_directory, expect_success, wait_until};

struct Follower(Child);

impl Drop for Follower {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn build_follower(cluster: &TestCluster, directory: &Path, options: &str) -> Command {
    let cursor = directory.join("cursor");
    let mut command =
        cluster.build_command(&format!("transfers follow --cursor {} {options}", cursor.display()));
    let output = File::options().append(true).create(true).open(directory.join("output"));
    command.stdout(output.unwrap());
    command
}

/// Returns the sorted amounts of the mints in the follower's output that are not revoked.
fn list_kept_mints(directory: &Path) -> Vec<u64> {
    let text = fs::read_to_string(directory.join("output")).unwrap();
    let lines = Vec::from_iter(text.lines().filter_map(|line| line.parse::<Value>().ok()));
    let restore = lines.iter().rfind(|line| line["type"] == "restore");
    let revocations = restore.into_iter().flat_map(|it| it["revocations"].as_array().unwrap());
    let is_revoked = |record: &Value| {
        revocations.clone().any(|it| {
            it["history"] == record["history"]
                && it["after_epoch"].as_u64() < record["epoch"].as_u64()
        })
    };
    let mints = lines.iter().filter(|line| line["kind"] == "mint" && !is_revoked(line));
    let mints = BTreeMap::from_iter(mints.map(|it| (it["gold"].as_u64().unwrap(), it)));
    mints.into_keys().collect()
}

fn mint_gold(cluster: &TestCluster, character: &Value, amount: u64) {
    let id = character["id"].as_str().unwrap();
    cluster.run_command(&format!("repair mint {id} --amount {amount}"));
}

/// The second start leaves the follower with a generation above that of the old disks.
#[test]
fn a_running_follower_continues_after_every_disk_goes_back() {
    let (cluster, directory) = (TestCluster::start(""), tempfile::tempdir().unwrap());
    let (data, image) = (cluster.get_directory().join("data"), directory.path().join("image"));
    let [character, _] = cluster.find_characters();
    mint_gold(&cluster, &character, 1);
    cluster.run_command("down");
    copy_directory(&data, &image);
    cluster.run_command("up --detach");
    cluster.run_command("down");
    cluster.run_command("up --detach");
    let _follower = Follower(build_follower(&cluster, directory.path(), "").spawn().unwrap());
    mint_gold(&cluster, &character, 2);
    wait_until(|| list_kept_mints(directory.path()) == [1, 2]);

    cluster.run_command("down");
    fs::remove_dir_all(&data).unwrap();
    copy_directory(&image, &data);
    cluster.run_command("up --detach");
    mint_gold(&cluster, &character, 3);
    wait_until(|| list_kept_mints(directory.path()) == [1, 3]);
}

#[test]
fn a_running_follower_continues_at_new_addresses() {
    let (cluster, directory) = (TestCluster::new(), tempfile::tempdir().unwrap());
    let mut init = cluster.build_command("init --hosts 127.0.0.1,127.0.0.1,127.0.0.1");
    expect_success(init.args(["--workload", WORKLOAD]).output().unwrap());
    cluster.run_command("up --detach");
    let [character, _] = cluster.find_characters();
    let _follower = Follower(build_follower(&cluster, directory.path(), "").spawn().unwrap());
    mint_gold(&cluster, &character, 1);
    wait_until(|| list_kept_mints(directory.path()) == [1]);

    cluster.run_command("down");
    let command = "machine readdress --hosts 127.0.0.2,127.0.0.3,127.0.0.4";
    wait_until(|| cluster.build_command(command).output().unwrap().status.success());
    cluster.run_command("up --detach");
    mint_gold(&cluster, &character, 2);
    wait_until(|| list_kept_mints(directory.path()) == [1, 2]);
}

#[test]
fn a_follower_keeps_the_stores_that_its_directory_lacks_through_an_outage() {
    check_follower_with_outdated_directory(|nodes| {
        nodes.retain(|name, _| !name.starts_with("store"))
    });
}

#[test]
fn a_follower_whose_directory_has_wrong_addresses_continues_after_an_outage() {
    // It accepts connections, and answers none.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    check_follower_with_outdated_directory(|nodes| {
        for (_, node) in nodes.iter_mut().filter(|(name, _)| name.starts_with("store")) {
            node["port"] = listener.local_addr().unwrap().port().into();
        }
    });
}

fn check_follower_with_outdated_directory(
    edit_nodes: impl Fn(&mut serde_json::Map<String, Value>),
) {
    let (cluster, copy) = (TestCluster::new(), TestCluster::new());
    let mut init = cluster.build_command("init --hosts 127.0.0.1,127.0.0.1,127.0.0.1");
    expect_success(init.args(["--workload", WORKLOAD]).output().unwrap());
    copy_directory(&cluster.get_directory(), &copy.get_directory());
    cluster.run_command("up --detach");
    let path = copy.get_directory().join("topology.json");
    let mut topology: Value = fs::read_to_string(&path).unwrap().parse().unwrap();
    edit_nodes(topology["nodes"].as_object_mut().unwrap());
    fs::write(path, topology.to_string()).unwrap();

    let directory = tempfile::tempdir().unwrap();
    let errors = directory.path().join("errors");
    let mut command = build_follower(&copy, directory.path(), "");
    let _follower = Follower(command.stderr(File::create(&errors).unwrap()).spawn().unwrap());
    let [character, _] = cluster.find_characters();
    mint_gold(&cluster, &character, 1);
    wait_until(|| list_kept_mints(directory.path()) == [1]);

    cluster.run_command("down");
    wait_until(|| fs::read_to_string(&errors).unwrap().contains("no store answers"));
    cluster.run_command("up --detach");
    mint_gold(&cluster, &character, 2);
    wait_until(|| list_kept_mints(directory.path()) == [1, 2]);
}

#[test]
fn a_paused_consumer_does_not_count_as_an_outage() {
    /// It exceeds the follower's timeout for an answer of any store.
    const PAUSE_DURATION: Duration = Duration::from_secs(12);
    let (cluster, directory) = (TestCluster::start(""), tempfile::tempdir().unwrap());
    let errors = directory.path().join("errors");
    let mut command = build_follower(&cluster, directory.path(), "");
    command.stdout(Stdio::piped()).stderr(File::create(&errors).unwrap());
    let mut follower = Follower(command.spawn().unwrap());
    let mut pipe = follower.0.stdout.take().unwrap();
    let [character, _] = cluster.find_characters();
    mint_gold(&cluster, &character, 1);
    wait_until(|| rustix::io::ioctl_fionread(&pipe).unwrap() > 0);
    thread::sleep(PAUSE_DURATION);

    let mut output = File::create(directory.path().join("output")).unwrap();
    thread::spawn(move || io::copy(&mut pipe, &mut output));
    mint_gold(&cluster, &character, 2);
    wait_until(|| list_kept_mints(directory.path()) == [1, 2]);
    let errors = fs::read_to_string(errors).unwrap();
    assert!(!errors.contains("no store answers"), "{errors}");
}

#[test]
fn a_cursor_continues_in_a_world_from_a_backup_and_revokes_what_the_backup_lacks() {
    let [backup, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let read_mints = |cluster: &TestCluster| {
        expect_success(build_follower(cluster, directory.path(), "--once").output().unwrap());
        list_kept_mints(directory.path())
    };
    let original = TestCluster::start("");
    let [character, _] = original.find_characters();
    mint_gold(&original, &character, 1);
    original.run_command("snapshot create");
    original.run_command(&format!("backup push {}", backup.path().display()));
    mint_gold(&original, &character, 2);
    assert_eq!(read_mints(&original), [1, 2]);

    let restored = TestCluster::new();
    restored.run_command(&format!("backup restore {}", backup.path().display()));
    restored.run_command("up --detach");
    mint_gold(&restored, &character, 3);
    assert_eq!(read_mints(&restored), [1, 3]);
    // A cursor that was given to a mere copy of the world by mistake can return.
    assert_eq!(read_mints(&original), [1, 2]);
}

#[test]
fn a_follower_skips_no_record_while_the_stores_run_without_their_volumes() {
    let (cluster, directory) = (TestCluster::start(""), tempfile::tempdir().unwrap());
    let read_file = |name| fs::read_to_string(directory.path().join(name)).unwrap();
    let mut command = build_follower(&cluster, directory.path(), "");
    command.stderr(File::create(directory.path().join("errors")).unwrap());
    let follower = Follower(command.spawn().unwrap());
    let signal_follower = |signal| kill_process(Pid::from_child(&follower.0), signal).unwrap();
    let [character, _] = cluster.find_characters();
    mint_gold(&cluster, &character, 1);
    wait_until(|| list_kept_mints(directory.path()) == [1]);
    signal_follower(Signal::STOP);
    mint_gold(&cluster, &character, 2);

    let stores = cluster.list_nodes().into_iter().filter(|node| node["role"] == "store");
    let paths =
        Vec::from_iter(stores.map(|it| PathBuf::from(it["data_directory"].as_str().unwrap())));
    cluster.stop_nodes();
    paths.iter().for_each(|path| fs::rename(path, path.with_extension("volume")).unwrap());
    cluster.run_command("up --detach --no-wait");
    signal_follower(Signal::CONT);
    let has_gap = || read_file("output").contains(r#""type":"gap""#);
    wait_until(|| has_gap() || read_file("errors").contains("until the world runs"));

    cluster.stop_nodes();
    for path in &paths {
        _ = fs::remove_dir_all(path);
        fs::rename(path.with_extension("volume"), path).unwrap();
    }
    cluster.run_command("up --detach");
    mint_gold(&cluster, &character, 3);
    wait_until(|| list_kept_mints(directory.path()).contains(&3));
    assert_eq!((list_kept_mints(directory.path()), has_gap()), (vec![1, 2, 3], false));
}
