//! Live patches of machines that a service manager runs, each from its own directory.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};
use worldcut::cluster::{Cluster, Signal};
use worldcut::runtime::Faults;

use crate::hosts::Hosts;
use crate::support::{TestCluster, expect_failure, expect_success, wait_until};

const SCRIPTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli");

/// Returns a copy of the binary with other stored types. A child process writes it, since a fork of
/// another test's thread would keep a file of this process busy.
pub fn install_release(cluster: &TestCluster) -> PathBuf {
    let path = cluster.get_directory().with_file_name("release");
    let script = r#"cp "$0" "$1" && printf 'RELEASE:\1\0\0\0\0\0\0\0' >>"$1""#;
    let mut command = Command::new("sh");
    command.args(["-c", script, env!("CARGO_BIN_EXE_worldcut")]).arg(&path);
    expect_success(command.output().unwrap());
    path
}

pub fn run_release(release: &Path, cluster: &TestCluster, arguments: &str) -> std::process::Output {
    Command::new(release).args(cluster.build_command(arguments).get_args()).output().unwrap()
}

/// Returns the build of the servers, once all have the same one and own shards.
fn wait_for_common_build(cluster: &TestCluster) -> String {
    let mut builds = Vec::new();
    wait_until(|| {
        let mut servers = cluster.list_nodes();
        servers.retain(|node| node["role"] == "server");
        builds = Vec::from_iter(servers.iter().map(|it| it["build"].as_str().map(String::from)));
        builds.dedup();
        matches!(builds[..], [Some(_)])
            && servers.iter().all(|it| it["shard_count"].as_u64() > Some(0))
    });
    builds.remove(0).unwrap()
}

/// The foreground `up` of each machine, as in the unit and in the pod.
struct Services(Vec<Child>);

impl Services {
    fn start(hosts: &Hosts) -> Self {
        let start_service = |(index, machine): (usize, &TestCluster)| {
            let mut command = machine.build_command(&format!("up --machine machine-{index}"));
            command.stdout(Stdio::null()).spawn().unwrap()
        };
        Self(hosts.machines.iter().enumerate().map(start_service).collect())
    }
}

impl Drop for Services {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|service| _ = (service.kill(), service.wait()));
    }
}

#[test]
fn a_scripted_patch_outlasts_a_power_failure_although_the_services_run_the_old_binary() {
    let hosts = Hosts::create(3, "");
    let (operator, services) = (&hosts.operator, Services::start(&hosts));
    wait_until(|| hosts.machines.iter().all(|it| it.run_json("status")["state"] == "running"));
    let (old_build, release) = (wait_for_common_build(operator), install_release(operator));
    let directories = Vec::from_iter(hosts.machines.iter().map(TestCluster::get_directory));
    let apply_patch = |directories: &[PathBuf]| {
        let mut command = Command::new("sh");
        command.arg(format!("{SCRIPTS}/apply-patch")).arg(&release).arg(operator.get_directory());
        command.arg(format!(r#"sh {SCRIPTS}/prepare-patch "$1""#)).args(directories);
        command.output().unwrap()
    };
    expect_failure(apply_patch(&[directories[0].clone(), "/missing".into()]), "is not prepared");
    for _ in 0..2 {
        assert!(expect_success(apply_patch(&directories)).contains("The patch is active"));
    }
    let new_build = wait_for_common_build(operator);
    assert_ne!(new_build, old_build);
    assert_eq!(operator.run_json("status")["generation"], 2);

    drop(services);
    hosts.machines.iter().for_each(TestCluster::stop_nodes);
    let _services = Services::start(&hosts);
    wait_until(|| operator.run_json("status")["state"] == "running");
    assert_eq!(wait_for_common_build(operator), new_build);
    let [payer, payee] = operator.find_characters();
    operator.connect_player(&payer).pay_durably(&payee, 1);
}

#[test]
fn a_binary_with_other_types_starts_the_world_only_after_down() {
    let cluster = TestCluster::start("");
    let (old_build, release) = (wait_for_common_build(&cluster), install_release(&cluster));
    cluster.stop_nodes();
    expect_success(run_release(&release, &cluster, "up --detach --no-wait"));
    let refusal = "other stored types or handlers than the world's";
    wait_until(|| cluster.run_json("status")["reason"].to_string().contains(refusal));
    cluster.expect_error("down", "the nodes were stopped");
    expect_success(run_release(&release, &cluster, "up --detach"));
    assert_ne!(wait_for_common_build(&cluster), old_build);
}

#[test]
fn a_server_that_is_cut_off_during_the_activation_exits() {
    let test_cluster = TestCluster::new();
    std::fs::create_dir_all(test_cluster.get_directory().join("run")).unwrap();
    std::fs::write(test_cluster.get_directory().join("run/fault-hooks"), "").unwrap();
    test_cluster.run_command(&format!("up --detach --workload {}", crate::support::WORKLOAD));
    let release = install_release(&test_cluster);
    expect_success(run_release(&release, &test_cluster, "patch prepare"));
    let partition: Faults = serde_json::from_str(r#"{"partition": "all"}"#).unwrap();
    test_cluster.set_faults("server-0", &partition);
    wait_until(|| test_cluster.run_json("status")["generation"] != 1);
    expect_success(run_release(&release, &test_cluster, "patch activate"));
    let cluster = Cluster::open(test_cluster.get_directory()).unwrap();
    wait_until(|| cluster.get_pid("server-0".parse().unwrap()).unwrap().is_none());
}

#[test]
fn sigterm_to_every_machine_lets_the_next_start_change_the_types() {
    let hosts = Hosts::start(3, "");
    let old_build = wait_for_common_build(&hosts.operator);
    (0..3).for_each(|index| hosts.signal_supervisor(index, Signal::TERM));
    hosts.wait_until_stopped();
    wait_until(|| !(0..3).any(|index| hosts.is_supervised(index)));
    let release = install_release(&hosts.operator);
    for (index, machine) in hosts.machines.iter().enumerate() {
        let arguments = format!("up --detach --no-wait --machine machine-{index}");
        expect_success(run_release(&release, machine, &arguments));
    }
    assert_ne!(wait_for_common_build(&hosts.operator), old_build);
}

#[test]
fn a_catalog_reconstruction_keeps_the_types_against_a_majority() {
    let cluster = TestCluster::start("--no-restart");
    let (old_build, release) = (wait_for_common_build(&cluster), install_release(&cluster));
    // Its reply follows the stores' sync of the catalog's checkpoint.
    cluster.run_command("snapshot create");
    cluster.stop_nodes();
    for manager in cluster.list_nodes().iter().filter(|node| node["role"] == "manager") {
        std::fs::remove_dir_all(manager["data_directory"].as_str().unwrap()).unwrap();
    }
    cluster.run_command("up --detach --no-wait --machine machine-0");
    expect_success(run_release(&release, &cluster, "up --detach --no-wait"));
    cluster.run_command("manager recover");
    let mut owners = cluster.list_nodes();
    owners.retain(|node| node["shard_count"].as_u64() > Some(0));
    assert!(!owners.is_empty() && owners.iter().all(|it| it["build"] == *old_build), "{owners:?}");
}

/// Returns a copy of `source` that has the same types and another hash.
fn install_rebuild(source: &Path, name: &str) -> PathBuf {
    let path = source.with_file_name(name);
    let script =
        r#"{ head -c -16 "$0" && printf %s "$1" && tail -c 16 "$0"; } >"$1" && chmod +x "$1""#;
    expect_success(
        Command::new("sh").args(["-c", script]).arg(source).arg(&path).output().unwrap(),
    );
    path
}

/// Returns a cluster in which the returned release is active after a live patch.
fn start_patched_cluster() -> (TestCluster, PathBuf) {
    let cluster = TestCluster::start("");
    let release = install_release(&cluster);
    for command in ["patch prepare", "patch activate"] {
        expect_success(run_release(&release, &cluster, command));
    }
    (cluster, release)
}

#[test]
fn up_does_not_return_to_a_patch_that_a_later_build_has_replaced() {
    let (cluster, release) = start_patched_cluster();
    cluster.run_command("down");
    expect_success(run_release(&install_rebuild(&release, "rebuild"), &cluster, "up --detach"));
    // After `down`, any types may start the world until a snapshot completes.
    cluster.run_command("snapshot create");
    cluster.stop_nodes();
    cluster.expect_error("up --detach", "other stored types or handlers than the world's");
}

#[test]
fn the_supervisor_of_an_up_that_does_not_wait_restarts_refused_servers() {
    let (cluster, _) = start_patched_cluster();
    let expected = wait_for_common_build(&cluster);
    cluster.stop_nodes();
    cluster.run_command("up --detach --no-wait");
    wait_until(|| cluster.run_json("status")["state"] == "running");
    assert_eq!(wait_for_common_build(&cluster), expected);
}

#[test]
fn up_restarts_no_server_from_the_executable_of_another_engine() {
    let (cluster, release) = start_patched_cluster();
    let path = cluster.get_directory().join("run/patch-executables.json");
    for record in [json!([release]), json!({"engine": "protocol 1, archive 1", "paths": [release]})]
    {
        cluster.stop_nodes();
        std::fs::write(&path, record.to_string()).unwrap();
        cluster.expect_error("up --detach", "change its binary with `down` and then `up`");
    }
}

#[test]
fn up_does_not_return_to_a_patch_whose_replacement_stops_right_after_its_start() {
    let (cluster, release) = start_patched_cluster();
    cluster.run_command("down");
    expect_success(run_release(&install_rebuild(&release, "rebuild"), &cluster, "up --detach"));
    cluster.stop_nodes();
    // The type lock refuses this binary if a snapshot has completed, and else the stored values do.
    cluster.expect_error("up --detach", "stored");
}

#[test]
fn up_restarts_refused_servers_from_the_build_of_machine_restart() {
    let (cluster, release) = start_patched_cluster();
    let rebuild = install_rebuild(&release, "rebuild");
    for index in 0..cluster.list_nodes().iter().filter(|node| node["role"] == "store").count() {
        expect_success(run_release(
            &rebuild,
            &cluster,
            &format!("machine restart machine-{index}"),
        ));
    }
    let expected = wait_for_common_build(&cluster);
    cluster.stop_nodes();
    cluster.run_command("up --detach");
    assert_eq!(wait_for_common_build(&cluster), expected);
}

#[test]
fn a_server_that_is_added_during_a_prepared_patch_runs_the_active_build() {
    let hosts = Hosts::start(3, "");
    let (operator, release) = (&hosts.operator, install_release(&hosts.operator));
    for machine in &hosts.machines {
        expect_success(run_release(&release, machine, "patch prepare"));
    }
    expect_success(run_release(&release, operator, "patch activate"));
    // The standbys of a second patch have lower names than the active servers.
    let (expected, rebuild) =
        (wait_for_common_build(operator), install_rebuild(&release, "rebuild"));
    expect_success(run_release(&rebuild, &hosts.machines[0], "patch prepare"));
    let name = operator.run_json("server add --machine machine-0")["name"].take();
    let get_build = || operator.get_node(name.as_str().unwrap())["build"].take();
    wait_until(|| get_build().is_string());
    assert_eq!(get_build(), expected);
}

#[test]
fn server_add_with_the_prepared_binary_starts_the_active_build() {
    let (cluster, release) = start_patched_cluster();
    let (expected, rebuild) =
        (wait_for_common_build(&cluster), install_rebuild(&release, "rebuild"));
    expect_success(run_release(&rebuild, &cluster, "patch prepare"));
    let output = run_release(&rebuild, &cluster, "server add --machine machine-0 --json");
    let added: serde_json::Value = serde_json::from_str(&expect_success(output)).unwrap();
    assert_eq!(cluster.get_node(added["name"].as_str().unwrap())["build"], expected);
}

#[test]
#[should_panic(expected = "the added server runs the replaced build")]
fn known_issue_the_first_server_of_a_machine_runs_the_build_of_a_live_patch() {
    let hosts = Hosts::create(4, "--set cluster.servers=3");
    hosts.run_up("").into_iter().for_each(|output| _ = expect_success(output));
    let (operator, release) = (&hosts.operator, install_release(&hosts.operator));
    for machine in &hosts.machines[..3] {
        expect_success(run_release(&release, machine, "patch prepare"));
    }
    expect_success(run_release(&release, operator, "patch activate"));
    let expected = wait_for_common_build(operator);
    let name = operator.run_json("server add --machine machine-3")["name"].take();
    let get_build = || operator.get_node(name.as_str().unwrap())["build"].take();
    wait_until(|| get_build().is_string());
    assert_eq!(get_build(), expected, "the added server runs the replaced build");
}

#[test]
fn up_does_not_start_the_build_of_an_aborted_patch() {
    let (cluster, release) = start_patched_cluster();
    let (expected, rebuild) =
        (wait_for_common_build(&cluster), install_rebuild(&release, "rebuild"));
    for command in ["patch prepare", "patch abort"] {
        expect_success(run_release(&rebuild, &cluster, command));
    }
    cluster.stop_nodes();
    cluster.run_command("up --detach");
    assert_eq!(wait_for_common_build(&cluster), expected);
}

#[test]
fn up_restarts_refused_servers_of_a_running_world_despite_a_long_poll_period() {
    /// Hosts without nodes lengthen the period to 12 s, which 200 real hosts would have.
    const HOST_AND_NODE_PAIR_COUNT: usize = 480_000;

    let hosts = Hosts::start(3, "");
    let (release, machine) = (install_release(&hosts.operator), &hosts.machines[2]);
    for machine in &hosts.machines {
        expect_success(run_release(&release, machine, "patch prepare"));
    }
    expect_success(run_release(&release, &hosts.operator, "patch activate"));
    let expected = wait_for_common_build(&hosts.operator);
    machine.stop_nodes();
    wait_until(|| {
        let status = hosts.operator.run_json("status");
        status["state"] == "running" && status["generation"].as_u64() > Some(2)
    });

    let path = machine.get_directory().join("topology.json");
    let mut topology: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    for index in 0..HOST_AND_NODE_PAIR_COUNT / topology["nodes"].as_object().unwrap().len() {
        let host = format!("127.255.{}.{}", index / 250, index % 250 + 1);
        topology["machines"][(100 + index).to_string()] = json!({"host": host, "rack": 0});
    }
    std::fs::write(&path, topology.to_string()).unwrap();
    machine.run_command("up --detach --machine machine-2");
    assert_eq!(wait_for_common_build(&hosts.operator), expected);
}

#[test]
fn machine_restart_updates_a_server_that_the_leader_refuses() {
    let (cluster, release) = start_patched_cluster();
    let expected = wait_for_common_build(&cluster);
    let server = cluster.list_nodes().into_iter().find(|node| node["role"] == "server").unwrap();
    let [name, machine] = ["name", "machine"].map(|key| server[key].as_str().unwrap());
    cluster.run_command(&format!("node stop {name}"));
    cluster.run_command(&format!("node start {name}"));
    let refusal = format!("{name} cannot take shards");
    wait_until(|| cluster.run_json("status")["warnings"].to_string().contains(&refusal));
    expect_success(run_release(&release, &cluster, &format!("machine restart {machine}")));
    assert_eq!(wait_for_common_build(&cluster), expected);
}

#[test]
fn only_a_restart_that_replaces_a_server_admits_a_replaced_build() {
    let (cluster, release) = start_patched_cluster();
    let rebuild = install_rebuild(&release, "rebuild");
    for command in ["patch prepare", "patch activate"] {
        expect_success(run_release(&rebuild, &cluster, command));
    }
    wait_for_common_build(&cluster);
    expect_failure(run_release(&release, &cluster, "machine restart machine-99"), "machine-99");

    // Other parameters give the replaced executable another program hash.
    let server = cluster.list_nodes().into_iter().find(|node| node["role"] == "server").unwrap();
    let [name, machine] = ["name", "machine"].map(|key| server[key].as_str().unwrap());
    cluster.run_command(&format!("node stop {name}"));
    let path = cluster.get_directory().join("worldcut.toml");
    let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    let load = config.entry("load").or_insert(toml::Table::new().into());
    load.as_table_mut().unwrap().insert("simulation_messages_per_s".into(), 61.into());
    std::fs::write(path, config.to_string()).unwrap();
    expect_success(run_release(&release, &cluster, &format!("node start {name}")));
    let refusal = format!("{name} cannot take shards: a patch has replaced its binary");
    wait_until(|| cluster.run_json("status")["warnings"].to_string().contains(&refusal));

    expect_success(run_release(&release, &cluster, &format!("machine restart {machine}")));
    wait_until(|| cluster.get_node(name)["shard_count"].as_u64() > Some(0));
}
