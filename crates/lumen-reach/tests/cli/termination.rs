//! SIGTERM drains a machine, and machines without a store come and go without moving a replica.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, kill_process, kill_process_group};
use serde_json::Value;
use worldcut::cluster::{Cluster, Signal};

use crate::hosts::Hosts;
use crate::support::{expect_success, wait_until};

/// Runs machine `index` as its container does, in a process group of its own.
fn start_container(hosts: &Hosts, index: usize) -> Child {
    let up = hosts.machines[index].build_command(&format!("up --machine machine-{index}"));
    let mut command = Command::new("sh");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/run-machine"));
    command.arg(up.get_program()).args(up.get_args());
    command.process_group(0).stdin(Stdio::null()).stdout(Stdio::piped()).spawn().unwrap()
}

fn wait_until_ready(hosts: &Hosts, index: usize) {
    let mut probe = hosts.machines[index].build_command(&format!("machine ready machine-{index}"));
    wait_until(|| probe.output().unwrap().status.success());
}

fn wait_for_shards(hosts: &Hosts, index: usize) {
    let server = format!("server-{index}");
    wait_until(|| hosts.operator.get_node(&server)["shard_count"].as_u64() > Some(0));
}

#[test]
fn sigterm_on_the_leaders_machine_and_another_costs_no_rollback() {
    let hosts = Hosts::start(5, "");
    let [payer, payee] = hosts.operator.find_characters();
    let player = hosts.operator.connect_player(&payer);
    let nodes = hosts.operator.list_nodes();
    let leader = nodes.iter().position(|node| node["leader"] == true).unwrap();
    let other = (leader + 1) % 4;
    hosts.signal_supervisor(leader, Signal::KILL);
    let container = start_container(&hosts, leader);
    wait_until_ready(&hosts, leader);

    kill_process_group(Pid::from_child(&container), Signal::TERM).unwrap();
    // At a reboot without a service manager, every process gets the signal.
    hosts.signal_machine(other, Signal::TERM);
    hosts.signal_supervisor(other, Signal::TERM);
    let mut payment_count = 0;
    wait_until(|| {
        let has_exited = !hosts.is_supervised(leader) && !hosts.is_supervised(other);
        player.pay_durably(&payee, 1);
        payment_count += 1;
        has_exited
    });
    expect_success(container.wait_with_output().unwrap());
    for index in [leader, other] {
        assert!(!hosts.is_running(index));
        let machine = &hosts.machines[index];
        machine.expect_error(&format!("machine ready machine-{index}"), "has no supervisor");
        machine.run_command(&format!("up --detach --machine machine-{index}"));
        wait_until_ready(&hosts, index);
    }
    wait_for_shards(&hosts, other);
    assert_eq!(hosts.operator.get_gold_gain(&payee), payment_count);
    assert_eq!(hosts.operator.run_json("status")["generation"], 1);
}

#[test]
fn sigterm_uses_a_drain_timeout_that_was_raised_after_the_supervisor_started() {
    let hosts = Hosts::start(4, "--set failure.drain_timeout_ms=1");
    hosts.signal_supervisor(3, Signal::KILL);
    let container = start_container(&hosts, 3);
    wait_until_ready(&hosts, 3);
    wait_for_shards(&hosts, 3);
    let mut cluster = Cluster::open(hosts.machines[3].get_directory()).unwrap();
    let mut config = cluster.get_config().clone();
    config.apply_overrides(&["failure.drain_timeout_ms=120000"]).unwrap();
    cluster.save_config(config).unwrap();
    kill_process(Pid::from_child(&container), Signal::TERM).unwrap();
    expect_success(container.wait_with_output().unwrap());
}

#[test]
fn sigterm_on_every_machine_saves_every_accepted_action() {
    let hosts = Hosts::create(3, "--set snapshot.interval_ms=300000");
    let containers = [0, 1, 2].map(|index| start_container(&hosts, index));
    (0..3).for_each(|index| wait_until_ready(&hosts, index));
    let [payer, payee] = hosts.operator.find_characters();
    hosts.operator.connect_player(&payer).start_payment(&payee, 7);
    containers.iter().for_each(|it| kill_process(Pid::from_child(it), Signal::TERM).unwrap());
    for container in containers {
        assert!(expect_success(container.wait_with_output().unwrap()).contains("after snapshot"));
    }
    assert!((0..3).all(|index| !hosts.is_running(index)));
    hosts.run_up("").into_iter().for_each(|output| _ = expect_success(output));
    assert_eq!(hosts.operator.get_gold_gain(&payee), 7);
}

#[test]
fn sighup_ends_neither_a_background_supervisor_nor_a_node() {
    let hosts = Hosts::start(1, "");
    let get_pid = |name| hosts.machines[0].get_node(name)["pid"].take();
    let old_pids = ["store-0", "gateway-0"].map(get_pid);
    hosts.signal_supervisor(0, Signal::HUP);
    hosts.signal_machine(0, Signal::HUP);
    // SIGTERM for one node alone is a crash, which the supervisor repairs.
    let nodes = Cluster::open(hosts.machines[0].get_directory()).unwrap();
    nodes.signal_node("gateway-0".parse().unwrap(), Signal::TERM).unwrap();
    wait_until(|| ![&old_pids[1], &Value::Null].contains(&&get_pid("gateway-0")));
    assert_eq!(get_pid("store-0"), old_pids[0]);
}

#[test]
fn a_machine_without_a_store_takes_shards_and_moves_no_replica() {
    let mut hosts = Hosts::start(3, "");
    let operator = Cluster::open(hosts.operator.get_directory()).unwrap();
    let list_groups = || {
        let get_status = async { operator.connect_admin().await?.get_status().await };
        let status = tokio::runtime::Runtime::new().unwrap().block_on(get_status).unwrap();
        status.placement.unwrap().groups.clone()
    };
    let expected_groups = list_groups();
    hosts.operator.run_command("machine add --no-store --host 127.0.0.1");
    hosts.machines.push(hosts.issue_directory(3));
    hosts.machines[3].run_command("up --detach --machine machine-3");
    // The machine's directory follows the topology.
    let added = hosts.operator.run_json("server add --machine machine-3")["name"].take();
    wait_until(|| {
        hosts.operator.get_node(added.as_str().unwrap())["shard_count"].as_u64() > Some(0)
    });
    hosts.machines[3].run_command("machine restart machine-3");
    hosts.signal_supervisor(3, Signal::TERM);
    wait_until(|| !hosts.is_supervised(3));
    hosts.operator.run_command("machine remove machine-3");
    assert_eq!(list_groups(), expected_groups);
    assert_eq!(hosts.operator.run_json("status")["generation"], 1);
}

#[test]
fn a_machine_without_a_store_that_has_stopped_as_planned_delays_no_restart_and_fails_no_shutdown() {
    let mut hosts = Hosts::start(3, "");
    hosts.operator.run_command("machine add --no-store --host 127.0.0.1");
    hosts.machines.push(hosts.issue_directory(3));
    hosts.machines[3].run_command("up --detach --machine machine-3");
    wait_until(|| hosts.operator.get_node("server-4")["shard_count"].as_u64() > Some(0));
    hosts.signal_supervisor(3, Signal::TERM);
    wait_until(|| !hosts.is_supervised(3) && hosts.operator.get_node("gateway-3")["up"] == false);
    wait_until(|| !hosts.operator.run_json("status")["warnings"].to_string().contains("down"));
    hosts.machines[1].run_command("machine restart machine-1");
    hosts.operator.run_command("down");
}
