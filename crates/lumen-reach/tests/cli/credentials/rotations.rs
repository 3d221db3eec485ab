//! Rotations and renewals that involve several operators' directories, or a damaged host.

use worldcut_core::protocol::trust::Trust;

use super::revocations::{renew_host, start_one_host};
use super::*;

fn read_trust(holder: &TestCluster) -> Trust {
    let path = holder.get_directory().join("credentials/trust.json");
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

#[test]
fn a_directory_without_the_key_of_its_authority_retires_no_other() {
    let (authority, host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice");
    authority.run_command("credentials rotate");
    alice.expect_error("credentials retire", "does not have the key");
    renew_host(&authority, &host);
    authority.run_command("credentials retire");
    assert_revoked(&alice);
}

#[test]
fn a_renewal_repairs_a_damaged_trust_file() {
    let (authority, host) = start_one_host();
    authority.run_command("down");
    fs::write(host.get_directory().join("credentials/trust.json"), "{\"authorities").unwrap();
    host.expect_error("up --detach --machine machine-0", "trust.json");
    renew_host(&authority, &host);
    host.run_command("up --detach --machine machine-0");
}

#[test]
fn the_first_operator_is_not_revoked_while_its_authority_is_in_use() {
    let (authority, _host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice");
    alice.expect_error("credentials revoke operator", "an authority that is in use");
}

#[test]
#[should_panic(expected = "a retired authority has issued a certificate")]
fn known_issue_a_directory_with_a_retired_authority_issues_no_certificate() {
    let (authority, host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice");
    alice.run_command("credentials rotate");
    renew_host(&alice, &host);
    alice.run_command("credentials retire");
    let output_directory = tempfile::tempdir().unwrap();
    let mut command = authority.build_command("credentials issue");
    let output = command.arg("--output").arg(output_directory.path()).output().unwrap();
    assert!(!output.status.success(), "a retired authority has issued a certificate");
}

#[test]
#[should_panic(expected = "status reports a running world as blocked")]
fn known_issue_status_reports_no_blocked_world_to_a_refused_directory() {
    let (authority, host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice");
    authority.run_command("credentials rotate");
    authority.run_command("down");
    renew_host(&authority, &host);
    host.run_command("up --detach --machine machine-0");
    let output = alice.build_command("--json status").output().unwrap();
    let status = serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default();
    assert_ne!(status["state"], "blocked", "status reports a running world as blocked");
}

#[test]
#[should_panic(expected = "machine-4 accepts an authority of a revoked operator")]
fn known_issue_a_revocation_retires_an_authority_that_no_manager_knows() {
    let operator = initialize_cluster();
    let hosts = [0, 1, 2, 3, 4]
        .map(|index| issue_directory(&operator, &format!("--machine machine-{index}")));
    start_hosts(&hosts);
    let bob = issue_directory(&operator, "--operator bob");
    for (index, host) in hosts[..4].iter().enumerate() {
        host.run_command(&format!("down --machine machine-{index}"));
    }
    // A refusal is also correct.
    bob.build_command("credentials rotate").output().unwrap();
    start_hosts(&hosts[..4]);
    operator.run_command("credentials revoke bob");
    wait_until(|| read_trust(&hosts[4]).revoked_serials.contains_key("bob"));
    let trust = read_trust(&hosts[4]);
    assert!(
        trust.authority_owners.keys().all(|name| trust.retired_authorities.contains(name)),
        "machine-4 accepts an authority of a revoked operator"
    );
}
