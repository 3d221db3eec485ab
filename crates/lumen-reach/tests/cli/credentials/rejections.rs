//! What commands conclude from a manager whose handshake fails.

use super::revocations::{install_directory, start_one_host};
use super::*;

/// Returns the operators' and the hosts' directories. The first of each has missed a rotation.
fn start_with_outdated_host() -> ([TestCluster; 2], [TestCluster; 5]) {
    let outdated = initialize_cluster();
    let issue_host =
        |operator, index| issue_directory(operator, &format!("--machine machine-{index}"));
    let hosts = [0, 1, 2, 3, 4].map(|index| issue_host(&outdated, index));
    start_hosts(&hosts);
    let alice = issue_directory(&outdated, "--operator alice");
    hosts[0].run_command("down --machine machine-0");
    alice.run_command("credentials rotate");
    for (index, host) in hosts.iter().enumerate().skip(1) {
        expect_success(install_directory(&issue_host(&alice, index), host));
    }
    alice.run_command("credentials retire");
    hosts[0].run_command("up --detach --no-wait --machine machine-0");
    ([outdated, alice], hosts)
}

#[test]
fn a_manager_that_missed_a_rotation_confirms_nothing_for_an_outdated_directory() {
    let ([outdated, _alice], _hosts) = start_with_outdated_host();
    outdated.expect_error("credentials revoke bob", "missed a rotation");
    let output_directory = outdated.get_directory().with_file_name("issued");
    let command = format!("credentials issue --output {}", output_directory.display());
    outdated.expect_error(&command, "missed a rotation");
    assert_revoked(&outdated);
}

#[test]
fn another_cluster_at_the_same_addresses_is_not_a_missed_rotation() {
    let ((_old, host), new) = (start_one_host(), TestCluster::new());
    new.run_command(&format!("init --workload {WORKLOAD} --hosts 127.0.0.1"));
    let copy_file =
        |name| fs::copy(host.get_directory().join(name), new.get_directory().join(name)).unwrap();
    copy_file("topology.json");
    issue_directory(&new, "--machine machine-0");

    copy_file("credentials/trust.json");
    new.expect_error("status", "belongs to another cluster");
    fs::remove_file(new.get_directory().join("credentials/trust.json")).unwrap();
}

#[test]
fn a_revocation_fails_if_only_an_excluded_manager_is_reachable() {
    let ([outdated, _alice], hosts) = start_with_outdated_host();
    for (index, host) in hosts.iter().enumerate().skip(1) {
        let cluster = worldcut::cluster::Cluster::open(host.get_directory()).unwrap();
        let manager = format!("manager-{index}");
        if cluster.is_local(manager.parse().unwrap()) {
            host.run_command(&format!("node stop {manager}"));
        }
    }
    let output = outdated.build_command("credentials revoke bob").output().unwrap();
    assert!(!output.status.success(), "only an excluded manager has confirmed the revocation");
}

#[test]
fn a_revoked_operator_cannot_rotate_through_the_manager_of_a_revoked_machine() {
    let operator = initialize_cluster();
    let hosts = [0, 1, 2, 3, 4]
        .map(|index| issue_directory(&operator, &format!("--machine machine-{index}")));
    start_hosts(&hosts);
    let bob = issue_directory(&operator, "--operator bob");
    operator.run_command("credentials revoke machine-0");
    operator.run_command("credentials revoke bob");
    bob.expect_error("credentials rotate", "is revoked");
    assert!(!bob.get_directory().join("credentials/authority.key").exists());
}
