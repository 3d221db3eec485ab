//! `backup follow`, `down --push` and `backup restore --token-key`.

use std::io::{BufRead, BufReader, Lines};
use std::process::{Child, ChildStdout, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::NamedTempFile;

use super::*;

/// Follows until it is dropped, and is then killed.
pub(super) struct Follower {
    process: Child,
    reports: Lines<BufReader<ChildStdout>>,
    warnings: NamedTempFile,
}

impl Follower {
    pub(super) const INTERVAL: &str = "300ms";

    /// Returns once the backup has a snapshot.
    pub(super) fn start(cluster: &TestCluster, location: &impl fmt::Display) -> Self {
        Self::start_with_interval(cluster, location, Self::INTERVAL)
    }

    pub(super) fn start_with_interval(
        cluster: &TestCluster,
        location: &impl fmt::Display,
        interval: &str,
    ) -> Self {
        let mut command = cluster
            .build_command(&format!("backup follow {location} --interval {interval} --json"));
        let warnings = NamedTempFile::new().unwrap();
        command.stderr(warnings.reopen().unwrap());
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let reports = BufReader::new(process.stdout.take().unwrap()).lines();
        let mut follower = Self { process, reports, warnings };
        follower.read_report();
        follower
    }

    fn read_report(&mut self) -> Value {
        let line = self.reports.next();
        let line =
            line.unwrap_or_else(|| panic!("`backup follow` has exited: {}", self.read_warnings()));
        serde_json::from_str(&line.unwrap()).unwrap()
    }

    pub(super) fn read_warnings(&self) -> String {
        std::fs::read_to_string(&self.warnings).unwrap()
    }

    pub(super) fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    /// Returns the next printed snapshot from `min_id` on.
    pub(super) fn wait_for_snapshot(&mut self, min_id: u64) -> u64 {
        let read_id = || self.read_report()["snapshot"].as_u64().unwrap();
        std::iter::repeat_with(read_id).find(|id| *id >= min_id).unwrap()
    }

    /// Waits until the backup has the newest complete snapshot of `cluster`, and returns the reports.
    pub(super) fn wait_for_present(&mut self, cluster: &TestCluster) -> Vec<Value> {
        let id = get_leader_status(cluster).newest_complete_snapshot;
        let mut reports = vec![self.read_report()];
        while reports.last().unwrap()["snapshot"].as_u64().unwrap() < id {
            reports.push(self.read_report());
        }
        reports
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

pub(super) fn restore_newest(location: &impl fmt::Display, options: &str) -> TestCluster {
    let cluster = TestCluster::new();
    cluster.run_command(&format!("backup restore {location} {options}"));
    cluster.run_command("up --detach");
    cluster
}

pub(super) fn list_files(backup: &TestBackup, prefix: &str) -> Vec<PathBuf> {
    let list = |path: PathBuf| path.read_dir().into_iter().flatten().map(|it| it.unwrap().path());
    list(backup.0.path().join(prefix)).flat_map(list).collect()
}

/// The follower outlives a rollback, a change of the leader, a cold start and a restore.
pub(super) fn check_followed_site_loss(location: &str) {
    let original = TestCluster::start("");
    let [payer, payee] = original.find_characters();
    let mut follower = Follower::start(&original, &location);
    let mut pay_and_copy = |amount| {
        original.connect_player(&payer).pay_durably(&payee, amount);
        follower.wait_for_present(&original);
    };
    pay_and_copy(1);
    let leader = get_leader_status(&original).leader.to_string();
    original.kill_nodes(|node| node["name"] == "server-1" || node["name"] == leader);
    pay_and_copy(2);
    original.run_command("down");
    original.run_command("up --detach");
    pay_and_copy(4);
    let id = original.run_json("snapshot create")["id"].take();
    pay_and_copy(8);
    original.run_command(&format!("snapshot restore {id}"));
    pay_and_copy(16);
    let token = original.run_command(&format!("token --actor {}", payer["id"].as_str().unwrap()));
    let key = NamedTempFile::new().unwrap();
    std::fs::copy(original.get_directory().join("credentials/token.key"), &key).unwrap();
    drop((follower, original));

    TestCluster::new().run_command(&format!("backup verify {location}"));
    let restored = restore_newest(&location, &format!("--token-key {}", key.path().display()));
    assert_eq!((restored.get_gold_gain(&payer), restored.get_gold_gain(&payee)), (-23, 23));
    restored.connect_with_token(token.trim()).pay_durably(&payee, 32);

    restored.expect_error(&format!("backup follow {location}"), "--take-over");
    Follower::start(&restored, &format!("{location} --take-over")).wait_for_present(&restored);
    assert_eq!(restore_newest(&location, "--clone").get_gold_gain(&payee), 55);
}

#[test]
fn a_followed_world_is_rebuilt_with_its_last_payment_and_its_tokens() {
    check_followed_site_loss(&TestBackup::new().to_string());
}

#[test]
fn segments_have_only_changes_and_equal_the_stores_snapshots() {
    let cluster =
        TestCluster::start("--set world.payload_mean_bytes=4000 --set world.objects=4000");
    let backup = TestBackup::new();
    let mut follower = Follower::start(&cluster, &backup);
    let compare_newest = || cluster.run_command(&format!("backup verify {backup} --compare"));
    follower.wait_for_present(&cluster);
    compare_newest();

    // The segments pass through a retained snapshot, and then continue its copy.
    let id = cluster.run_json("snapshot create")["id"].take();
    wait_until(|| backup.0.path().join(format!("snapshots/{id}.json")).exists());
    follower.wait_for_present(&cluster);
    // Another process continues them.
    drop(follower);
    Follower::start(&cluster, &backup).wait_for_present(&cluster);
    let copies = backup.verify_all_copies();
    assert!(copies.last().unwrap()["id"].as_u64() > id.as_u64(), "{copies:?}");
    compare_newest();
    let is_base = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with("0-");
    let layers = list_files(&backup, "layers").into_iter().flat_map(|it| it.read_dir().unwrap());
    assert_eq!(layers.filter(|it| is_base(&it.as_ref().unwrap().path())).count(), 16);
    for segment in list_files(&backup, "segments") {
        let segment: Value = serde_json::from_slice(&std::fs::read(segment).unwrap()).unwrap();
        let extents = segment["layers"]["extents"].as_array().unwrap();
        assert!(extents.iter().all(|extent| extent[3] == false), "a base is among {extents:?}");
    }

    // A prune keeps an hour by default, and always the segments after the newest copy.
    let segment_count = list_files(&backup, "segments").len();
    backup.prune_old_copies();
    assert_eq!(list_files(&backup, "segments").len(), segment_count);
    cluster.run_command(&format!("backup prune {backup} --keep-continuous 0s"));
    assert!(list_files(&backup, "segments").len() < segment_count);
    assert_eq!(backup.verify_all_copies().last(), copies.last());
}

#[test]
fn damaged_segments_are_reported_and_no_older_snapshot_stands_in() {
    let (cluster, backup) = (TestCluster::start(""), TestBackup::new());
    Follower::start(&cluster, &backup).wait_for_present(&cluster);
    let copy_id = backup.list_copies()[0]["id"].take();
    for prefix in ["packs", "segments"] {
        for path in list_files(&backup, prefix) {
            let mut bytes = std::fs::read(&path).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            std::fs::write(path, bytes).unwrap();
        }
        cluster.expect_error(&format!("backup verify {backup}"), "checksum");
        cluster.run_command(&format!("backup verify {backup} --snapshot {copy_id}"));
    }
    TestCluster::new().expect_error(&format!("backup restore {backup}"), "--snapshot");
    // A new follower does not extend them.
    Follower::start(&cluster, &backup).wait_for_present(&cluster);
    cluster.run_command(&format!("backup verify {backup}"));
}

#[test]
fn a_follower_passes_over_a_retained_snapshot_that_the_stores_have_lost() {
    let (cluster, backup) = (TestCluster::start("--set cluster.machines=3"), TestBackup::new());
    let [payer, payee] = cluster.find_characters();
    let follower = Follower::start(&cluster, &backup);
    follower.send_signal(Signal::STOP);
    let (_, last_id) = omissions::lose_retained_snapshot(&cluster);
    cluster.connect_player(&payer).pay_durably(&payee, 3);
    let present_id = get_leader_status(&cluster).newest_complete_snapshot;
    follower.send_signal(Signal::CONT);
    wait_until(|| backup.list_copies().last().unwrap()["id"].as_u64() >= Some(present_id));
    wait_until(|| backup.0.path().join(format!("snapshots/{last_id}.json")).exists());
    assert_eq!(restore_newest(&backup, "--clone").get_gold_gain(&payee), 3);
}

#[test]
fn a_stale_image_cannot_hide_the_segments_that_it_lacks() {
    let (cluster, backup) = (TestCluster::start(""), TestBackup::new());
    backup.push_from(&cluster);
    cluster.run_command("down");
    let image = TestCluster::new();
    crate::support::copy_directory(&cluster.get_directory(), &image.get_directory());
    cluster.run_command("up --detach");
    cluster.run_command(&format!("down --push {backup}"));
    let copies = backup.list_copies();
    image.run_command("up --detach");
    for command in ["push", "follow"] {
        let arguments = format!("backup {command} {backup} --take-over");
        image.expect_error(&arguments, "not in this cluster's history");
    }
    assert_eq!(backup.list_copies(), copies);
}

#[test]
fn down_copies_its_final_snapshot_or_stops_nothing() {
    let (cluster, backup) = (TestCluster::start(""), TestBackup::new());
    let [payer, payee] = cluster.find_characters();
    let foreign = TestBackup::new();
    foreign.push_from(&TestCluster::start(""));
    cluster.expect_error(&format!("down --push {foreign}"), "no node was stopped");
    cluster.connect_player(&payer).pay_durably(&payee, 3);
    let id = cluster.run_json(&format!("down --push {backup}"))["final_snapshot"].take();
    assert!(backup.list_copies().last().unwrap()["id"].as_u64() >= id.as_u64());
    assert_eq!(restore_newest(&backup, "").get_gold_gain(&payee), 3);
}
