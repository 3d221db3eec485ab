//! Every command judges a backup by what a restore would return.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rustix::process::Signal;

use super::follow::{Follower, list_files, restore_newest};
use super::*;
use crate::support::{copy_directory, expect_success};

/// Returns an idle cluster, two of its characters, its backup, and the follower that has brought
/// that up to date.
fn follow_idle_world() -> (TestCluster, [Value; 2], TestBackup, Follower) {
    follow_idle_world_with_interval(Follower::INTERVAL)
}

fn follow_idle_world_with_interval(
    interval: &str,
) -> (TestCluster, [Value; 2], TestBackup, Follower) {
    let (cluster, backup) = (TestCluster::start(IDLE_OPTIONS), TestBackup::new());
    // This retains a snapshot, which a running follower would push.
    let characters = cluster.find_characters();
    wait_until(|| get_leader_status(&cluster).unchanged_since.is_some());
    let follower = Follower::start_with_interval(&cluster, &backup, interval);
    (cluster, characters, backup, follower)
}

/// Pays `amount`, and returns a snapshot that has the payment, and that a follower will reach.
fn pay_until_idle(cluster: &TestCluster, [payer, payee]: &[Value; 2], amount: u64) -> u64 {
    cluster.connect_player(payer).pay_durably(payee, amount);
    let min_id = get_leader_status(cluster).newest_complete_snapshot;
    let mut unchanged_since = None;
    wait_until(|| {
        unchanged_since = get_leader_status(cluster).unchanged_since;
        unchanged_since.is_some()
    });
    unchanged_since.unwrap().min(min_id)
}

/// Returns the first number in the name of a manifest, a segment or a pack.
fn parse_id(path: &Path) -> u64 {
    path.file_name().unwrap().to_str().unwrap().split(['-', '.']).next().unwrap().parse().unwrap()
}

fn find_newest_copy_id(backup: &TestBackup) -> u64 {
    let copies = backup.0.path().join("snapshots").read_dir().unwrap();
    copies.map(|entry| parse_id(&entry.unwrap().path())).max().unwrap()
}

/// Lists the files under `prefix` that start at or after the newest copy, oldest first.
fn list_required_files(backup: &TestBackup, prefix: &str) -> Vec<PathBuf> {
    let copy_id = find_newest_copy_id(backup);
    let mut paths = list_files(backup, prefix);
    // A killed follower can leave a staging file.
    paths.retain(|path| !path.to_str().unwrap().contains('#'));
    paths.retain(|path| parse_id(path) >= copy_id);
    paths.sort_by_key(|path| parse_id(path));
    paths
}

#[test]
fn a_copy_through_which_no_segment_passes_hides_no_segment() {
    let (cluster, characters, backup, mut follower) = follow_idle_world();
    follower.send_signal(Signal::STOP);
    pay_until_idle(&cluster, &characters, 1);
    // The push commits only after the follower has overtaken its snapshot.
    let copy_id = backup.push_from(&cluster)["snapshots"].as_array().unwrap().last().cloned();
    let path = format!("{backup}/snapshots/{}.json", copy_id.unwrap());
    let manifest = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    let id = pay_until_idle(&cluster, &characters, 2);
    follower.send_signal(Signal::CONT);
    let id = follower.wait_for_snapshot(id);
    drop((follower, cluster));
    fs::write(path, manifest).unwrap();

    let offline = TestCluster::new();
    offline.run_command(&format!(
        "backup prune {backup} --keep 1 --keep-daily 0 --keep-continuous 0s"
    ));
    offline.run_command(&format!("backup verify {backup} --snapshot {id}"));
    assert!(backup.list_copies().pop().unwrap()["id"].as_u64() >= Some(id));
    assert_eq!(restore_newest(&backup, "--clone").get_gold_gain(&characters[1]), 3);
}

#[test]
fn a_missing_or_damaged_part_of_a_segment_fails_a_restore_until_a_push() {
    let (cluster, backup) = (TestCluster::start(""), TestBackup::new());
    let delete_file: fn(&Path) = |path| fs::remove_file(path).unwrap();
    let faults =
        [("segments", delete_file), ("packs", delete_file), ("packs", faults::corrupt_silently)];
    for (prefix, damage_file) in faults {
        let follower = Follower::start(&cluster, &backup);
        wait_until(|| list_required_files(&backup, "segments").len() > 3);
        drop(follower);
        let path = &list_required_files(&backup, prefix)[1];
        let (last_intact_id, _) =
            path.file_name().unwrap().to_str().unwrap().split_once('-').unwrap();
        let option = format!("--snapshot {last_intact_id}");
        damage_file(path);
        for command in ["verify", "restore"] {
            TestCluster::new().expect_error(&format!("backup {command} {backup}"), &option);
        }
        cluster.run_command(&format!("backup verify {backup} {option}"));
        let warnings = backup.push_from(&cluster)["warnings"].to_string();
        assert!(warnings.contains(&option), "{warnings}");
        cluster.run_command(&format!("backup verify {backup}"));
    }
}

#[test]
fn a_push_supersedes_damaged_segments_that_have_passed_an_uncopied_snapshot() {
    let (cluster, backup) = (TestCluster::start(""), TestBackup::new());
    let follower = Follower::start(&cluster, &backup);
    let id = cluster.run_json("snapshot create")["id"].as_u64().unwrap();
    wait_until(|| {
        find_newest_copy_id(&backup) == id && list_required_files(&backup, "segments").len() > 3
    });
    drop(follower);
    fs::remove_file(&list_required_files(&backup, "segments")[1]).unwrap();
    // The follower has stopped before its push has committed.
    fs::remove_file(format!("{backup}/snapshots/{id}.json")).unwrap();
    cluster.expect_error(&format!("backup verify {backup}"), "--snapshot");

    let report = backup.push_from(&cluster);
    assert_eq!(report["snapshots"][0], id);
    assert!(report["warnings"].to_string().contains("--snapshot"), "{report}");
    cluster.run_command(&format!("backup verify {backup}"));
}

#[test]
fn a_running_follower_replaces_a_missing_segment_or_pack() {
    let (cluster, characters, backup, mut follower) = follow_idle_world();
    for prefix in ["segments", "packs"] {
        follower.wait_for_snapshot(pay_until_idle(&cluster, &characters, 1));
        follower.send_signal(Signal::STOP);
        list_files(&backup, prefix).iter().for_each(|path| _ = fs::remove_file(path));
        follower.send_signal(Signal::CONT);
        let id = follower.wait_for_snapshot(pay_until_idle(&cluster, &characters, 1));
        let verification = cluster.run_json(&format!("backup verify {backup}"));
        assert!(verification["id"].as_u64() >= Some(id), "{verification}");
    }
}

#[test]
fn a_follower_of_an_idle_world_replaces_a_missing_layer_and_a_damaged_manifest() {
    let (cluster, _, backup, _follower) = follow_idle_world();
    let id = find_newest_copy_id(&backup).into();
    let mut verify = cluster.build_command(&format!("backup verify {backup}"));
    fs::remove_file(&list_layers(backup.0.path(), &id)[0]).unwrap();
    wait_until(|| verify.output().unwrap().status.success());
    fs::write(format!("{backup}/snapshots/{id}.json"), "{").unwrap();
    wait_until(|| verify.output().unwrap().status.success());
}

#[test]
fn a_followers_push_repairs_silent_corruption() {
    let (cluster, _, backup, follower) = follow_idle_world();
    let layers = list_layers(backup.0.path(), &find_newest_copy_id(&backup).into());
    follower.send_signal(Signal::STOP);
    layers.iter().for_each(|path| faults::corrupt_silently(path));
    cluster.expect_error(&format!("backup verify {backup}"), "checksum");
    follower.send_signal(Signal::CONT);
    // Each push reads some shards, from a random one on.
    wait_until(|| {
        let id = cluster.run_json("snapshot create")["id"].take();
        wait_until(|| backup.0.path().join(format!("snapshots/{id}.json")).exists());
        cluster.build_command(&format!("backup verify {backup}")).output().unwrap().status.success()
    });
}

#[test]
fn a_follower_of_an_idle_world_repairs_silent_corruption() {
    let (cluster, characters, backup, mut follower) = follow_idle_world();
    let id = find_newest_copy_id(&backup).into();
    list_layers(backup.0.path(), &id).iter().for_each(|path| faults::corrupt_silently(path));
    follower.wait_for_snapshot(pay_until_idle(&cluster, &characters, 1));
    wait_until(|| follower.read_warnings().contains("checksum"));
    wait_until(|| is_backup_valid(&cluster, &backup));
}

fn is_backup_valid(cluster: &TestCluster, backup: &TestBackup) -> bool {
    cluster.build_command(&format!("backup verify {backup}")).output().unwrap().status.success()
}

#[test]
#[should_panic(expected = "the follower has extended a corrupt copy")]
fn known_issue_a_follower_of_an_idle_world_finds_silent_corruption() {
    // The scrub starts after 60 intervals.
    let (cluster, characters, backup, mut follower) = follow_idle_world_with_interval("5s");
    let id = find_newest_copy_id(&backup).into();
    list_layers(backup.0.path(), &id).iter().for_each(|path| faults::corrupt_silently(path));
    follower.wait_for_snapshot(pay_until_idle(&cluster, &characters, 1));
    assert!(is_backup_valid(&cluster, &backup), "the follower has extended a corrupt copy");
}

#[test]
fn a_follower_uploads_the_shards_of_a_full_snapshot_once() {
    let (cluster, characters, backup, mut follower) = follow_idle_world();
    let count_bytes =
        |paths: Vec<PathBuf>| paths.iter().map(|it| it.metadata().unwrap().len()).sum::<u64>();
    let shard_directories = list_files(&backup, "layers").into_iter();
    let layers = shard_directories.flat_map(|path| path.read_dir().unwrap());
    let world_bytes = count_bytes(layers.map(|entry| entry.unwrap().path()).collect());
    follower.send_signal(Signal::STOP);
    let id = cluster.run_json("snapshot create --full")["id"].as_u64().unwrap();
    // A push to a duplicate of the backup shows when the stores have dropped the deltas.
    wait_until(|| {
        let duplicate = TestBackup::new();
        copy_directory(&backup.0.path().join("."), duplicate.0.path());
        duplicate.push_from(&cluster)["uploaded_bytes"].as_u64() > Some(world_bytes * 3 / 4)
    });
    follower.send_signal(Signal::CONT);
    follower.wait_for_snapshot(pay_until_idle(&cluster, &characters, 1));
    wait_until(|| find_newest_copy_id(&backup) == id);
    let pack_bytes = count_bytes(list_files(&backup, "packs"));
    assert!(pack_bytes < world_bytes / 2, "the packs have {pack_bytes} of {world_bytes} bytes");
    assert_eq!(restore_newest(&backup, "--clone").get_gold_gain(&characters[1]), 1);
}

#[test]
fn a_push_supersedes_the_segments_of_a_revoked_branch() {
    let (cluster, backup) = (TestCluster::start("--set cluster.machines=3"), TestBackup::new());
    let [payer, payee] = cluster.find_characters();
    backup.push_from(&cluster);
    let id = cluster.run_json("snapshot create")["id"].take();
    cluster.run_command(&format!("snapshot verify {id}"));
    cluster.run_command("node stop store-2");
    cluster.connect_player(&payer).pay_durably(&payee, 10);
    Follower::start(&cluster, &backup).wait_for_present(&cluster);
    cluster.stop_nodes();
    for node in ["store-0", "store-1", "manager-0", "manager-1", "manager-2"] {
        fs::remove_dir_all(cluster.get_directory().join("data").join(node)).unwrap();
    }
    cluster.run_command("up --detach --no-restart --no-wait");
    cluster.run_command("manager recover --accept-data-loss");
    backup.push_from(&cluster);
    assert_eq!(cluster.get_gold_gain(&payee), 0);
    assert_eq!(restore_newest(&backup, "--clone").get_gold_gain(&payee), 0);
}

#[test]
fn segments_do_not_override_the_bans_of_a_later_push() {
    let (cluster, backup) = (TestCluster::start(""), TestBackup::new());
    let [banned, _] = cluster.find_characters();
    Follower::start(&cluster, &backup).wait_for_present(&cluster);
    cluster.run_command(&format!("player ban {}", banned["id"].as_str().unwrap()));
    backup.push_from(&cluster);
    assert!(restore_newest(&backup, "--clone").find_refusal(&banned).is_some());
}

#[test]
fn a_follower_copies_a_ban_in_an_idle_world() {
    let (cluster, [banned, _], backup, _follower) = follow_idle_world();
    let id = banned["id"].as_str().unwrap();
    cluster.run_command(&format!("player ban {id}"));
    wait_until(|| {
        let clone = TestCluster::new();
        clone.run_command(&format!("backup restore {backup} --clone"));
        let origin = fs::read(clone.get_directory().join("origin.json")).unwrap();
        serde_json::from_slice::<Value>(&origin).unwrap()["banned_actors"][0] == id
    });
}

#[test]
fn a_follower_writes_nothing_to_an_unused_mount_point() {
    let (cluster, characters, backup, mut follower) = follow_idle_world();
    let unmounted = TestBackup::new();
    fs::rename(backup.0.path(), unmounted.0.path()).unwrap();
    let is_empty = || backup.0.path().read_dir().map_or(true, |mut it| it.next().is_none());
    let id = pay_until_idle(&cluster, &characters, 1);
    for has_mount_point in [false, true] {
        if has_mount_point {
            fs::create_dir(backup.0.path()).unwrap();
        }
        let count_warnings =
            || follower.read_warnings().matches("check that it is mounted").count();
        let expected_count = count_warnings() + 3;
        wait_until(|| count_warnings() >= expected_count || !is_empty());
        assert!(is_empty());
    }
    // Another mount of the same files has another inode.
    let remounted = TestBackup::new();
    crate::support::copy_directory(&unmounted.0.path().join("."), remounted.0.path());
    fs::rename(remounted.0.path(), backup.0.path()).unwrap();
    follower.wait_for_snapshot(id);
    assert_eq!(restore_newest(&backup, "--clone").get_gold_gain(&characters[1]), 1);
}

#[test]
fn down_copies_the_final_snapshot_of_an_idle_world() {
    let (cluster, _, backup, _) = follow_idle_world();
    let id = cluster.run_json(&format!("down --push {backup}"))["final_snapshot"].take();
    assert!(backup.list_copies().last().unwrap()["id"].as_u64() >= id.as_u64());
}

#[test]
fn down_stops_nothing_if_the_final_copy_would_time_out() {
    let (cluster, backup) = (TestCluster::start(""), TestBackup::new());
    cluster.expect_error(&format!("down --push {backup} --timeout 10us"), "no node was stopped");
    cluster.run_command("snapshot create");
}

#[test]
fn down_copies_the_changes_since_the_newest_snapshot_before_it_stops_the_world() {
    let cluster = TestCluster::start("--set snapshot.interval_ms=300000");
    let (backup, [payer, payee]) = (TestBackup::new(), cluster.find_characters());
    backup.push_from(&cluster);
    let player = cluster.connect_player(&payer);
    let _payment = player.start_payment(&payee, 3);
    // The timeout ends the command after its preliminary copies.
    cluster.expect_error(&format!("down --push {backup} --timeout 10us"), "no node was stopped");
    assert_eq!(restore_newest(&backup, "--clone").get_gold_gain(&payee), 3);
}

#[test]
fn down_copies_the_newest_snapshot_of_a_world_that_cannot_save() {
    let cluster = TestCluster::start("--no-restart");
    let (backup, [payer, payee]) = (TestBackup::new(), cluster.find_characters());
    backup.push_from(&cluster);
    cluster.connect_player(&payer).pay_durably(&payee, 3);
    cluster.kill_nodes(|node| node["role"] == "server");
    crate::support::wait_until(|| cluster.run_json("status")["state"] == "blocked");
    let output = cluster.build_command(&format!("down --push {backup}")).output().unwrap();
    assert!(!output.status.success(), "there is no final snapshot");
    assert_eq!(restore_newest(&backup, "--clone").get_gold_gain(&payee), 3);
}

/// The programs that the container runs are stubs, which record the secret that they have got.
#[test]
fn the_followers_container_exits_when_its_secret_is_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let path = |name: &str| directory.path().join(name);
    let stubs =
        [("install-directory", "cat >installed"), ("worldcut", "touch started; exec sleep 200")];
    for (name, script) in stubs {
        // Another thread's child could inherit a file that this process writes, and keep it busy.
        let mut write = Command::new("sh");
        write.args(["-c", r#"printf '#!/bin/sh\n%s\n' "$0" >"$1""#, script]).arg(path(name));
        expect_success(write.output().unwrap());
        fs::set_permissions(path(name), fs::Permissions::from_mode(0o755)).unwrap();
    }
    fs::write(path("directory.tar"), "old").unwrap();
    let manifest = include_str!("../../../../../deploy/kubernetes/backup.yaml");
    let script = manifest.split_once("- |\n").unwrap().1.split_once("volumeMounts").unwrap().0;
    // The kubelet replaces `$$` in a command by `$`.
    let script = script.replace("/secret/", "").replace("$$", "$");
    let search_path = format!("{}:{}", directory.path().display(), std::env::var("PATH").unwrap());
    let mut command = Command::new("sh");
    command.args(["-ec", &script]).current_dir(&directory).env("PATH", search_path);
    let mut container = command.spawn().unwrap();
    wait_until(|| path("started").exists());
    assert_eq!(fs::read(path("installed")).unwrap(), b"old");
    assert!(container.try_wait().unwrap().is_none());
    fs::write(path("directory.tar"), "new").unwrap();
    wait_until(|| container.try_wait().unwrap().is_some());
}
