//! Which admin tokens a revocation ends, and which keep working.

use worldcut::cluster::Cluster;
use worldcut_protocol::ids::NodeId;

use super::revocations::{install_directory, renew_host, start_one_host};
use super::*;

const TOKEN_PATH: &str = "credentials/admin-token";

fn read_token(holder: &TestCluster) -> String {
    fs::read_to_string(holder.get_directory().join(TOKEN_PATH)).unwrap()
}

/// Returns a function that restores a snapshot with a token, and returns the status code.
fn build_restorer(operator: &TestCluster) -> impl Fn(&str) -> u16 + use<> {
    let id = operator.run_json("snapshot create --name kept")["id"].take();
    let url = format!("{}/api/snapshots/{id}/restore", find_endpoint(operator).0);
    move |token| send_request("POST", &url, token, "").0
}

/// Returns the status code with which manager `index` answers a request with `token`.
fn request_snapshots(operator: &TestCluster, index: u32, token: &str) -> u16 {
    let topology = Cluster::open(operator.get_directory()).unwrap().get_topology();
    let node: NodeId = format!("manager-{index}").parse().unwrap();
    let port = topology.nodes[&node].public_port.unwrap();
    // `up` does not wait for the HTTP port of a manager that is not the leader.
    wait_until(|| std::net::TcpStream::connect(("127.0.0.1", port)).is_ok());
    send_request("GET", &format!("http://127.0.0.1:{port}/api/snapshots"), token, "").0
}

/// Replaces the token as under an earlier release, which did not revoke the previous one.
fn replace_without_record(operator: &TestCluster, token: &str) {
    fs::write(operator.get_directory().join(TOKEN_PATH), token).unwrap();
    fs::remove_file(operator.get_directory().join("credentials/known-token.verifier")).unwrap();
}

#[test]
fn a_revoked_operator_cannot_restore_the_world_with_the_admin_token() {
    let (authority, _host) = start_one_host();
    let [alice, bob] =
        ["alice", "bob"].map(|name| issue_directory(&authority, &format!("--operator {name}")));
    let restore_snapshot = build_restorer(&alice);
    let tokens = [&alice, &bob, &authority].map(read_token);
    assert_eq!(restore_snapshot(&tokens[0]), 200);
    authority.run_command("credentials revoke alice");
    assert_eq!(tokens.each_ref().map(|token| restore_snapshot(token)), [401, 200, 200]);
    assert_eq!(restore_snapshot("personal-AAAA"), 401);
}

#[test]
fn a_revocation_replaces_the_token_that_an_earlier_release_gave_every_operator() {
    let (authority, host) = start_one_host();
    let [alice, _bob] =
        ["alice", "bob"].map(|name| issue_directory(&authority, &format!("--operator {name}")));
    let restore_snapshot = build_restorer(&authority);
    let shared_token = "0123456789abcdef0123456789abcdef";
    fs::write(authority.get_directory().join(TOKEN_PATH), shared_token).unwrap();
    renew_host(&authority, &host);
    wait_until(|| restore_snapshot(shared_token) == 200);

    // This directory has never had that token.
    alice.run_command("credentials revoke bob");
    assert_eq!(restore_snapshot(shared_token), 401);
    authority.run_command("credentials list");
    authority.run_command("down");
    renew_host(&authority, &host);
    host.run_command("up --detach --machine machine-0");
    assert_eq!(restore_snapshot(shared_token), 401);
    assert_eq!(restore_snapshot(&read_token(&authority)), 200);
}

#[test]
fn tokens_follow_a_rotation_by_another_operator() {
    let (authority, host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice");
    let restore_snapshot = build_restorer(&alice);
    let old_token = read_token(&alice);
    alice.run_command("credentials rotate");
    renew_host(&alice, &host);
    alice.run_command("credentials retire");
    let tokens = [old_token, read_token(&alice), read_token(&authority)];
    assert_eq!(tokens.each_ref().map(|token| restore_snapshot(token)), [401, 200, 200]);
    alice.run_command("credentials revoke operator");
    assert_eq!(tokens.each_ref().map(|token| restore_snapshot(token)), [401, 200, 401]);
}

#[test]
fn a_renewal_does_not_reinstall_the_token_of_a_revoked_operator() {
    let (authority, host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice");
    let restore_snapshot = build_restorer(&alice);
    alice.run_command("credentials rotate");
    let outdated = issue_directory(&alice, "--machine machine-0");
    replace_without_record(&alice, "operator-second");
    renew_host(&alice, &host);
    alice.run_command("credentials retire");
    alice.run_command("credentials revoke operator");
    for issued in [issue_directory(&alice, "--machine machine-0"), outdated] {
        alice.run_command("down");
        expect_success(install_directory(&issued, &host));
        host.run_command("up --detach --machine machine-0");
        assert_eq!(restore_snapshot(&read_token(&authority)), 401);
    }
    assert_eq!(restore_snapshot(&read_token(&alice)), 200);
}

#[test]
fn a_renewal_by_another_operator_does_not_reinstall_a_replaced_token() {
    let (authority, host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice");
    let restore_snapshot = build_restorer(&alice);
    let (old_token, new_token) = (read_token(&authority), "operator-second");
    replace_without_record(&authority, new_token);
    for issuer in [&authority, &alice] {
        issuer.run_command("credentials rotate");
        renew_host(issuer, &host);
        issuer.run_command("down");
        host.run_command("up --detach --machine machine-0");
        assert_eq!([&old_token, new_token].map(&restore_snapshot), [401, 200]);
        let [source, target] =
            [&host, &alice].map(|it| it.get_directory().join("credentials/trust.json"));
        fs::copy(source, target).unwrap();
    }
}

#[test]
fn a_manager_that_missed_a_revocation_revokes_its_own_older_token() {
    let (operator, old_token) = (initialize_cluster(), "shared-first");
    let issue_host = |index| issue_directory(&operator, &format!("--machine machine-{index}"));
    fs::write(operator.get_directory().join(TOKEN_PATH), old_token).unwrap();
    let hosts = [0, 1, 2, 3, 4].map(issue_host);
    start_hosts(&hosts);
    let get_status_code = |index, token| request_snapshots(&operator, index, token);
    assert_eq!(get_status_code(0, old_token), 200);

    hosts[0].run_command("down --machine machine-0");
    replace_without_record(&operator, "shared-second");
    for (index, host) in hosts.iter().enumerate().skip(1) {
        expect_success(install_directory(&issue_host(index), host));
    }
    for index in 1..4 {
        wait_until(|| get_status_code(index, "shared-second") == 200);
    }
    operator.run_command("credentials revoke bob");
    hosts[0].run_command("up --detach --machine machine-0");
    wait_until(|| get_status_code(0, old_token) == 401);
}

#[test]
fn a_host_keeps_its_token_when_outdated_directories_renew_it() {
    let (authority, host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice");
    alice.run_command("credentials rotate");
    authority.run_command("credentials list");
    let second_copy = TestCluster::new();
    copy_directory(&authority.get_directory(), &second_copy.get_directory());
    let old_output = issue_directory(&authority, "--machine machine-0");
    let (old_token, new_token) = (read_token(&authority), "operator-second");
    fs::write(authority.get_directory().join(TOKEN_PATH), new_token).unwrap();
    renew_host(&authority, &host);
    wait_until(|| request_snapshots(&authority, 0, new_token) == 200);
    let from_copy = issue_directory(&second_copy, "--machine machine-0");
    authority.run_command("down");
    let without_managers = issue_directory(&alice, "--machine machine-0");
    for issued in [old_output, from_copy, without_managers] {
        expect_success(install_directory(&issued, &host));
        host.run_command("up --detach --machine machine-0");
        let codes = [&old_token, new_token].map(|token| request_snapshots(&authority, 0, token));
        assert_eq!(codes, [401, 200]);
        authority.run_command("down");
    }
}

#[test]
fn a_replaced_token_ends_on_a_host_that_missed_its_replacement() {
    let operator = initialize_cluster();
    let issue_host = |issuer, index| issue_directory(issuer, &format!("--machine machine-{index}"));
    let hosts = [0, 1, 2, 3, 4].map(|index| issue_host(&operator, index));
    start_hosts(&hosts);
    let alice = issue_directory(&operator, "--operator alice");
    let (old_token, new_token) = (read_token(&operator), "operator-second");
    hosts[0].run_command("down --machine machine-0");
    fs::write(operator.get_directory().join(TOKEN_PATH), new_token).unwrap();
    for (index, host) in hosts.iter().enumerate().skip(1) {
        expect_success(install_directory(&issue_host(&operator, index), host));
    }
    hosts[0].run_command("up --detach --machine machine-0");
    wait_until(|| request_snapshots(&operator, 0, &old_token) == 401);

    // The inherited verifier of alice is still that of manager-0.
    alice.run_command("credentials rotate");
    expect_success(install_directory(&issue_host(&alice, 0), &hosts[0]));
    wait_until(|| request_snapshots(&operator, 0, new_token) == 200);
}

/// Replaces the cluster's token before the host first starts, and then installs the old one.
fn check_outdated_renewal(prepare_host: impl Fn(&TestCluster, &TestCluster)) {
    let [authority, host] = [(); 2].map(|()| TestCluster::new());
    authority.run_command(&format!("init --workload {WORKLOAD} --hosts 127.0.0.1"));
    copy_directory(&authority.get_directory(), &host.get_directory());
    fs::remove_file(host.get_directory().join("credentials/authority.key")).unwrap();
    let outdated = issue_directory(&authority, "--machine machine-0");
    let tokens = [read_token(&authority), "operator-second".into()];
    fs::write(authority.get_directory().join(TOKEN_PATH), &tokens[1]).unwrap();
    renew_host(&authority, &host);
    prepare_host(&authority, &host);
    expect_success(install_directory(&outdated, &host));
    host.run_command("up --detach --machine machine-0");
    assert_eq!(tokens.map(|token| request_snapshots(&authority, 0, &token)), [401, 200]);
}

#[test]
fn a_host_that_had_a_whole_copy_keeps_the_token_that_replaced_that_copys() {
    check_outdated_renewal(|_, _| {});
}

#[test]
fn a_host_keeps_its_token_if_only_its_revocations_have_the_replaced_one() {
    check_outdated_renewal(|authority, host| {
        let record_path = authority.get_directory().join("credentials/replaced-verifiers");
        host.run_command("up --detach --machine machine-0");
        authority.run_command("credentials list");
        authority.run_command("down");
        fs::remove_file(record_path).unwrap();
        renew_host(authority, host);
    });
}

#[test]
fn a_host_whose_first_directory_has_the_new_token_keeps_it() {
    let authority = TestCluster::new();
    authority.run_command(&format!("init --workload {WORKLOAD} --hosts 127.0.0.1"));
    let second_copy = TestCluster::new();
    copy_directory(&authority.get_directory(), &second_copy.get_directory());
    let tokens = [read_token(&authority), "operator-second".into()];
    fs::write(authority.get_directory().join(TOKEN_PATH), &tokens[1]).unwrap();
    let host = issue_directory(&authority, "--machine machine-0");
    // The second time, the copy has learned of the replacement, and issues no verifier.
    for _ in 0..2 {
        expect_success(install_directory(
            &issue_directory(&second_copy, "--machine machine-0"),
            &host,
        ));
        host.run_command("up --detach --machine machine-0");
        let codes = tokens.each_ref().map(|token| request_snapshots(&authority, 0, token));
        assert_eq!(codes, [401, 200]);
        second_copy.run_command("credentials list");
        authority.run_command("down");
    }
}

#[test]
#[should_panic(expected = "the host accepts a replaced token")]
fn known_issue_a_host_that_missed_a_replacement_does_not_install_the_replaced_token() {
    let hosts = crate::hosts::Hosts::create(1, "");
    let (authority, host) = (&hosts.operator, &hosts.machines[0]);
    let [outdated, _current] = ["operator-second", "operator-third"].map(|token| {
        fs::write(authority.get_directory().join(TOKEN_PATH), token).unwrap();
        hosts.issue_directory(0)
    });
    install_directory(&outdated, host);
    host.run_command("up --detach --machine machine-0");
    let status_code = request_snapshots(authority, 0, "operator-second");
    assert_ne!(status_code, 200, "the host accepts a replaced token");
}
