//! Rotations and renewals that involve several operators' directories, or a damaged host.

use worldcut_protocol::protocol::trust::Trust;

use super::revocations::{install_directory, renew_host, start_one_host};
use super::*;
use crate::support::expect_failure;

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
fn a_directory_with_a_retired_authority_issues_no_certificate() {
    let (authority, host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice");
    alice.run_command("credentials rotate");
    renew_host(&alice, &host);
    alice.run_command("credentials retire");
    let output_directory = tempfile::tempdir().unwrap();
    let mut command = authority.build_command("credentials issue");
    let output = command.arg("--output").arg(output_directory.path()).output().unwrap();
    assert!(!output.status.success(), "a retired authority has issued a certificate");

    // Without a manager to refuse the directory, the host refuses its certificate.
    alice.run_command("down");
    let issued = issue_directory(&authority, "--machine machine-0");
    expect_failure(install_directory(&issued, &host), "which is retired");
    renew_host(&alice, &host);
}

#[test]
fn a_renewal_does_not_take_the_role_manager_from_a_host_that_has_one() {
    let operator = initialize_cluster();
    let [host, issued] = [(); 2].map(|()| issue_directory(&operator, "--machine machine-4"));
    expect_success(install_directory(&issued, &host));
    fs::create_dir_all(host.get_directory().join("data/manager-7")).unwrap();
    expect_failure(install_directory(&issued, &host), "--manager");
    let issued = issue_directory(&operator, "--machine machine-4 --manager");
    expect_success(install_directory(&issued, &host));
}

#[test]
fn credentials_with_byte_order_marks_and_carriage_returns_work_like_clean_ones() {
    let (authority, host) = start_one_host();
    for (holder, name) in
        [(&authority, "authority.key"), (&authority, "identity.pem"), (&host, "ca.pem")]
    {
        let path = holder.get_directory().join("credentials").join(name);
        let text = fs::read_to_string(&path).unwrap().replace('\n', "\r\n");
        fs::write(path, text.replace("-----BEGIN", "\u{feff}-----BEGIN")).unwrap();
    }
    renew_host(&authority, &host);
    authority.run_command("snapshot create");
}

#[test]
fn status_reports_no_blocked_world_to_a_refused_directory() {
    let (authority, host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice");
    authority.run_command("credentials rotate");
    authority.run_command("down");
    renew_host(&authority, &host);
    host.run_command("up --detach --machine machine-0");
    let output = alice.build_command("--json status").output().unwrap();
    assert!(output.stdout.is_empty(), "status reports a state that it cannot know: {output:?}");
    expect_failure(output, "the cluster's state is unknown");
}

#[test]
fn a_revocation_retires_an_authority_that_no_manager_knows() {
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

#[test]
fn a_revocation_fails_while_an_authority_of_an_earlier_release_has_no_owner() {
    let (authority, host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice");
    authority.run_command("down");
    alice.run_command("credentials rotate");
    let trust = Trust { authorities: read_trust(&alice).authorities, ..Trust::default() };
    let text = serde_json::to_string(&trust).unwrap();
    fs::write(host.get_directory().join("credentials/trust.json"), text).unwrap();
    host.run_command("up --detach --machine machine-0");
    authority.expect_error("credentials revoke alice", "a rotation under an earlier release");
    authority.run_command("credentials retire");
    authority.run_command("credentials revoke alice");
}

#[test]
fn a_renewal_does_not_reinstall_a_replaced_token_secret() {
    let operator = initialize_cluster();
    let get_secret_path = |it: &TestCluster| it.get_directory().join("credentials/token.secret");
    fs::write(get_secret_path(&operator), "6".repeat(64)).unwrap();
    let [host, outdated] = [(); 2].map(|()| issue_directory(&operator, "--machine machine-0"));
    let new_secret = "0123456789abcdef".repeat(4);
    fs::write(get_secret_path(&operator), &new_secret).unwrap();
    renew_host(&operator, &host);
    expect_failure(
        install_directory(&outdated, &host),
        "a token.secret that this host has replaced",
    );
    assert_eq!(fs::read_to_string(get_secret_path(&host)).unwrap(), new_secret);
    renew_host(&operator, &host);
}
